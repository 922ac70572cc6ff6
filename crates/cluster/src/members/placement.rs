//! Which nodes a team's work goes to. Every node works that out alone, from the roster.
//!
//! A team has one lasting ranking of the nodes: those of its [home](super::homes) if it is large, and then the others by
//! rendezvous hashing, over the zones. Its searchers are the first of that. For its writers and compactors, its listed writers go
//! before all, and a slow node may fall back.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tidewrack_mesh::Addr;
use xxhash_rust::xxh3::xxh3_64;

use super::{contacts::Contacts, weights::LEADING_WEIGHT};
use crate::{
    Roles,
    ledger::{
        TeamId,
        assignment::{Assignment, FULL_WEIGHT},
        root::{Roster, Standing},
        rule::Rule,
    },
};

/// The searchers and coordinators of a small team.
pub const SMALLEST_HOME: usize = 6;
/// A larger home has a coordinator for each so many nodes. Each keeps the team's view, and pages of its directories.
const NODES_PER_COORDINATOR: usize = 3;
const CACHED_RANKINGS: usize = 4_000;

/// A roster, prepared for ranking its members.
pub struct Placement {
    /// Version 0 is only assumed from the seeds.
    pub roster: Roster,
    pub rule: Arc<Rule>,
    /// The rule's number of copies.
    pub replicas: usize,
    /// In order of address.
    pub(super) serving: Arc<Vec<Node>>,
    pub(super) contacts: Arc<OnceLock<Contacts>>,
    rankings: Mutex<Cache<(TeamId, Basis), Ranking>>,
    /// Whether the serving nodes that are not gateways can take all copies.
    spares_gateways: bool,
    /// Those of the median node that ingests, once any has said.
    pub writers_cores: Option<usize>,
}

/// Indexes into [`Placement::serving`].
type Ranking = Arc<[u32]>;

/// What a ranking follows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Basis {
    /// Only the members and the homes, so that it moves no tables.
    Lasting,
    /// The weights and the listed writers too.
    Present,
}

impl Basis {
    fn weight(self, node: &Node) -> u8 {
        if self == Self::Lasting { FULL_WEIGHT } else { node.weight }
    }
}

#[derive(Clone)]
pub(super) struct Node {
    pub addr: Addr,
    pub roles: Roles,
    /// Zones are numbered from 0.
    pub zone: usize,
    pub weight: u8,
    pub hash: u64,
    pub up: bool,
    pub sick: bool,
}

impl Node {
    /// Takes on what the assignment says of it.
    fn follow(&mut self, Roster { members, assignment, .. }: &Roster) {
        let is_listed = assignment.ingesters().is_none_or(|nodes| nodes.binary_search(&self.addr).is_ok());
        self.roles.ingest = is_listed && members[&self.addr].profile.roles.ingest;
        self.weight = assignment.weight(&self.addr);
    }

    /// Whether the roster lets it have work that others could do as well.
    pub fn is_fit(&self) -> bool {
        self.up && !self.sick && self.weight > 0
    }
}

/// Whether a node of some weight takes a piece of work, given the score of the two. It takes that part of what falls to
/// it, and a change of its weight moves nothing between other nodes.
pub fn takes(weight: u8, score: u64) -> bool {
    score % u64::from(FULL_WEIGHT) < weight.into()
}

/// Scores a pair of hashes.
pub fn mix(a: u64, b: u64) -> u64 {
    let mut x = a ^ b.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

impl Placement {
    pub fn new(roster: Roster, replicas: Option<usize>) -> Self {
        let serving = roster.members.iter().filter(|(_, member)| member.standing == Standing::Serving);
        let mut zones = BTreeMap::new();
        let mut serving = Vec::from_iter(serving.map(|(addr, member)| {
            let (next, profile, weight) = (zones.len(), &member.profile, FULL_WEIGHT);
            let (zone, hash) = (*zones.entry(&profile.zone).or_insert(next), Self::hash(addr));
            Node { addr: addr.clone(), roles: profile.roles, zone, weight, hash, up: member.up, sick: profile.sick }
        }));
        let rule = Arc::new(Rule::of(&roster, replicas));
        let workers = serving.iter().filter(|node| !node.roles.is_gateway());
        let spares_gateways = rule.fits_on(workers.map(|node| &node.addr));
        let writers = serving.iter().filter(|node| node.roles.ingest);
        let mut cores = Vec::from_iter(writers.map(|node| roster.members[&node.addr].profile.cores));
        cores.sort_unstable();
        serving.iter_mut().for_each(|node| node.follow(&roster));
        Self {
            writers_cores: cores.get(cores.len().saturating_sub(1) / 2).copied().filter(|&cores| cores > 0),
            roster,
            replicas: rule.copies,
            rule,
            serving: Arc::new(serving),
            contacts: Arc::default(),
            rankings: Cache::new(CACHED_RANKINGS).into(),
            spares_gateways,
        }
    }

    /// The same after news of the assignment. That comes often, and to every node, so new homes cost no look at the members.
    pub(super) fn reassigned(&self, news: Assignment) -> Self {
        let (mut roster, mut serving) = (self.roster.clone(), self.serving.clone());
        roster.assignment.absorb(news);
        let (now, before) = (&roster.assignment, &self.roster.assignment);
        if (&now.weights, now.ingesters()) != (&before.weights, before.ingesters()) {
            Arc::make_mut(&mut serving).iter_mut().for_each(|node| node.follow(&roster));
        }
        let (rule, contacts, rankings) = (self.rule.clone(), self.contacts.clone(), Cache::new(CACHED_RANKINGS).into());
        Self { roster, rule, serving, contacts, rankings, ..*self }
    }

    /// Whether the node is a gateway, and the others are enough for all copies. It then takes none for its zone's sake.
    pub fn is_spare(&self, node: &Addr) -> bool {
        self.spares_gateways && self.roster.members.get(node).is_some_and(|it| it.profile.roles.is_gateway())
    }

    pub fn hash(node: &Addr) -> u64 {
        xxh3_64(node.as_str().as_bytes())
    }

    fn is_up(&self, node: &Addr) -> bool {
        self.roster.members.get(node).is_some_and(|member| member.up)
    }

    pub fn weight(&self, node: &Addr) -> u8 {
        self.roster.assignment.weight(node)
    }

    /// See [`Node::is_fit`].
    pub fn is_fit(&self, node: &Addr) -> bool {
        self.index(node).is_some_and(|node| self.serving[node].is_fit())
    }

    pub(super) fn index(&self, node: &Addr) -> Option<usize> {
        self.serving.binary_search_by(|other| other.addr.cmp(node)).ok()
    }

    pub(super) fn addresses(&self, nodes: impl Iterator<Item = usize>) -> Vec<Addr> {
        nodes.map(|node| self.serving[node].addr.clone()).collect()
    }

    /// All serving nodes in their order for `key`. Zones take turns, each as often as its number of nodes gives it.
    fn order(&self, key: u64, basis: Basis) -> Vec<u32> {
        let mut scored = Vec::from_iter(self.serving.iter().zip(0..).map(|(node, at)| (mix(node.hash, key), at, node)));
        scored.sort_unstable_by_key(|&(score, ..)| score);
        // Each zone's nodes, and how many of them have a place.
        let mut zones = vec![(0, 0); scored.len()];
        self.serving.iter().for_each(|node| zones[node.zone].0 += 1);
        let mut placed = Vec::from_iter(scored.into_iter().map(|(score, at, node)| {
            let (size, placed) = &mut zones[node.zone];
            let turn: u64 = (*placed << 32 | mix(key, node.zone as u64) >> 32) / *size;
            *placed += 1;
            (!takes(basis.weight(node), score), turn, at)
        }));
        placed.sort_unstable();
        placed.into_iter().map(|(.., at)| at).collect()
    }

    /// All serving nodes, in one order for all teams.
    pub(super) fn common_order(&self) -> impl Iterator<Item = &Node> {
        self.order(0, Basis::Lasting).into_iter().map(|node| &self.serving[node as usize])
    }

    /// All serving nodes in their order as holders for a writer. Each zone's nodes stand evenly on a circle, and the nearest after the
    /// writer go first. So every node holds for as many writers as any other, where hashing would give some three times their share.
    fn circle(&self, writer: &Addr) -> Vec<u32> {
        let mut rings = BTreeMap::<_, Vec<usize>>::new();
        for (at, node) in self.serving.iter().enumerate() {
            rings.entry((node.zone, node.roles.ingest)).or_default().push(at);
        }
        let mut places = vec![0; self.serving.len()];
        for ring in rings.values_mut() {
            ring.sort_unstable_by_key(|&node| self.serving[node].hash);
            ring.iter().zip(0_u64..).for_each(|(&node, rank)| places[node] = ((rank << 32) / ring.len() as u64) as u32);
        }
        let hash = Self::hash(writer);
        let (place, zone) = self.index(writer).map_or((hash as u32, 0), |at| (places[at], self.serving[at].zone));
        let mut order = Vec::from_iter(0..self.serving.len() as u32);
        order.sort_by_cached_key(|&at| {
            let (node, distance) = (&self.serving[at as usize], places[at as usize].wrapping_sub(place));
            (!takes(node.weight, mix(node.hash, hash)), distance, node.zone.wrapping_sub(zone))
        });
        order
    }

    /// Those of some nodes that should do a role's work: those with the role, followed by others if too few are up and
    /// have any weight to survive failures. Nodes that are down keep their rank, so that their return changes little.
    fn for_role(&self, nodes: Arc<[u32]>, role: fn(Roles) -> bool, basis: Basis) -> impl Iterator<Item = usize> {
        let (nodes, mut up) = ((0..nodes.len()).map(move |at| nodes[at] as usize), 0);
        let has_role = move |node: &usize| role(self.serving[*node].roles);
        nodes.clone().filter(has_role).chain(nodes.filter(move |node| !has_role(node))).take_while(move |node| {
            let is_needed = has_role(node) || up < self.replicas;
            up += usize::from(self.serving[*node].up && basis.weight(&self.serving[*node]) > 0);
            is_needed
        })
    }

    fn ranking(&self, team: TeamId, role: fn(Roles) -> bool, basis: Basis) -> impl Iterator<Item = usize> {
        let (mut rankings, assignment) = (self.rankings.lock(), &self.roster.assignment);
        let ranking = rankings.get(&(team, basis)).cloned().unwrap_or_else(|| {
            let (mut nodes, mut places) = (self.order(team.into(), basis), vec![usize::MAX; self.serving.len()]);
            let writers = assignment.writers(team).filter(|_| basis == Basis::Present).into_iter().flatten();
            let home = assignment.home(team).into_iter().flat_map(|home| &home.nodes).filter_map(|it| self.index(it));
            let takes_it =
                |&node: &usize| takes(basis.weight(&self.serving[node]), mix(self.serving[node].hash, team.into()));
            for (place, node) in writers.filter_map(|node| self.index(node)).chain(home.filter(takes_it)).enumerate() {
                places[node] = place.min(places[node]);
            }
            nodes.sort_by_key(|&node| places[node as usize]);
            let ranking = Arc::<[u32]>::from(nodes);
            rankings.insert((team, basis), ranking.clone());
            ranking
        });
        self.for_role(ranking, role, basis)
    }

    /// The team's ranking for a role's work that can move at any time.
    pub(super) fn ranked(&self, team: TeamId, role: fn(Roles) -> bool) -> impl Iterator<Item = usize> {
        self.ranking(team, role, Basis::Present)
    }

    /// The same whatever the weights and rates.
    pub(super) fn lasting(&self, team: TeamId, role: fn(Roles) -> bool) -> impl Iterator<Item = usize> {
        self.ranking(team, role, Basis::Lasting)
    }

    /// Those of the listed nodes that search. If there are none, the first in the team's ranking.
    fn searchers_among(&self, team: TeamId, listed: Option<&Vec<Addr>>) -> impl Iterator<Item = usize> + use<> {
        let listed = listed.into_iter().flatten().filter_map(|node| self.index(node));
        let mut nodes = Vec::from_iter(listed.filter(|&node| self.serving[node].roles.search));
        if nodes.is_empty() {
            nodes.extend(self.lasting(team, |roles| roles.search).take(SMALLEST_HOME));
        }
        nodes.into_iter()
    }

    /// The searchers of the team's home, warm or not.
    pub(super) fn home(&self, team: TeamId) -> impl Iterator<Item = usize> + use<> {
        self.searchers_among(team, self.roster.assignment.home(team).map(|home| &home.nodes))
    }

    /// The team's writers are the first of these that are fit.
    pub fn writers(&self, team: TeamId) -> impl Iterator<Item = &Addr> {
        self.ranked(team, |roles| roles.ingest).map(|node| &self.serving[node].addr)
    }

    /// The nodes that share the team's segments.
    pub fn searchers(&self, team: TeamId) -> Vec<Addr> {
        let warm = self.roster.assignment.home(team).map(|home| home.until_warm.as_ref().unwrap_or(&home.nodes));
        self.addresses(self.searchers_among(team, warm))
    }

    /// Those that will, once they have their tables.
    pub fn next_searchers(&self, team: TeamId) -> Option<Vec<Addr>> {
        self.roster.assignment.home(team)?.until_warm.as_ref().map(|_| self.addresses(self.home(team)))
    }

    pub fn coordinators(&self, team: TeamId) -> Vec<Addr> {
        Self::coordinators_among(&self.searchers(team)).to_vec()
    }

    /// The last of a team's searchers. Its writers begin as the first, and have a part in every search already.
    pub fn coordinators_among(searchers: &[Addr]) -> &[Addr] {
        &searchers[searchers.len().saturating_sub(searchers.len().div_ceil(NODES_PER_COORDINATOR).max(SMALLEST_HOME))..]
    }

    /// The nodes for a merge that needs this much memory: as many as the team has searchers or writers, and then the others, each in an
    /// order that `random` decides. One that is too large for most goes to the larger half.
    pub fn compactors(&self, team: TeamId, random: u64, memory: usize) -> Vec<Addr> {
        let home = self.home(team).count().max(self.roster.assignment.writers(team).map_or(0, Vec::len));
        let needed = memory.min(self.merge_memory().unwrap_or(0));
        let mut nodes = Vec::from_iter(self.ranked(team, |roles| roles.compact).enumerate());
        nodes.sort_by_cached_key(|&(rank, node)| {
            let score = mix(self.serving[node].hash, random);
            (!takes(self.serving[node].weight, score), rank >= home, score)
        });
        let mut nodes = self.addresses(nodes.into_iter().map(|(_, node)| node));
        nodes.retain(|node| self.roster.members[node].profile.merge_memory >= needed);
        nodes
    }

    /// The memory for a merge that half of the working compactors have, or half of all nodes if there is none.
    pub fn merge_memory(&self) -> Option<usize> {
        let working = self.roster.members.values().filter(|member| member.takes_work());
        let mut profiles: Vec<_> = working.map(|member| &member.profile).filter(|it| it.merge_memory > 0).collect();
        if profiles.iter().any(|profile| profile.roles.compact) {
            profiles.retain(|profile| profile.roles.compact);
        }
        profiles.sort_by_key(|profile| profile.merge_memory);
        profiles.get(profiles.len() / 2).map(|profile| profile.merge_memory)
    }

    /// The holders of a new extent: its writer, then healthy nodes in as many zones as there are.
    ///
    /// Nodes without the role, and then nodes that are down, fill the list if need be, or if one zone would otherwise have a
    /// majority, and so could be alone in holding an acknowledged span. Those that are down won't hold the extent, but they
    /// count toward its majority. A [spare](Self::is_spare) gateway fills in only for a role with too few nodes up.
    pub fn holders(&self, writer: &Addr, healthy: impl Fn(&Addr) -> bool) -> Vec<Addr> {
        // A writer has one set of peers for all its teams, so their records share calls and fsyncs.
        let order = Arc::<[u32]>::from(self.circle(writer));
        let mut is_meant = vec![false; order.len()];
        self.for_role(order.clone(), |roles| roles.ingest, Basis::Present).for_each(|node| is_meant[node] = true);
        let others = order.iter().map(|&node| (is_meant[node as usize], &self.serving[node as usize].addr));
        let mut holders = vec![writer.clone()];
        while holders.len() < self.replicas {
            let cost = |&(is_meant, node): &(bool, &Addr)| {
                let near = self.neighbours(node, &holders);
                let unfit = (!is_meant && self.is_spare(node), self.rule.crowds(near));
                let (is_slow, is_far) = (self.weight(node) < LEADING_WEIGHT, self.zone(node) != self.zone(writer));
                (unfit, !self.is_up(node), !is_meant, !healthy(node), near, is_slow, is_far)
            };
            let best = others.clone().filter(|(_, node)| !holders.contains(node)).min_by_key(cost);
            let Some((_, best)) = best else { break };
            holders.push(best.clone());
        }
        holders
    }

    /// The order in which an extent's other holders stand in for its writer. Records, searches and the seal all follow
    /// it, so the first has every batch, and is the only one to rebuild the tail.
    pub fn succession(holder: &Addr, extent: u64) -> u64 {
        mix(Self::hash(holder), extent)
    }

    /// How many of `others` share the node's zone.
    pub fn neighbours(&self, node: &Addr, others: &[Addr]) -> usize {
        others.iter().filter(|other| *other != node && self.zone(other) == self.zone(node)).count()
    }

    /// How many zones have serving nodes.
    pub fn zones(&self) -> usize {
        self.serving.iter().map(|node| node.zone + 1).max().unwrap_or(0)
    }

    pub fn zone(&self, node: &Addr) -> Option<&str> {
        self.roster.members.get(node).map(|member| member.profile.zone.as_str())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tidewrack_mesh::sim::Rng;

    use super::*;
    use crate::ledger::root::{Member, Profile};

    /// `nodes` members that are up, in `zones` zones, with the first three as every group's voters.
    pub fn placement(nodes: usize, zones: usize, groups: u32) -> Placement {
        let addr = |node: usize| Addr::from(format!("n{node:04}"));
        let mut roster = Roster::founding(&[addr(0), addr(1), addr(2)], groups);
        let roles = Roles { ledger: true, ingest: true, search: true, compact: true };
        let members = (0..nodes).map(|node| {
            let profile = Profile { zone: (node % zones).to_string(), roles, ..Profile::default() };
            (addr(node), Member { profile, up: true, ..Member::default() })
        });
        roster.members = Arc::new(members.collect());
        Placement::new(roster, None)
    }

    pub fn weighed(placement: Placement, node: &Addr, weight: u8) -> Placement {
        let mut roster = placement.roster;
        Arc::make_mut(&mut roster.assignment.weights).insert(node.clone(), weight);
        Placement::new(roster, None)
    }

    #[test]
    fn a_small_teams_writer_is_among_its_searchers_which_are_in_every_zone() {
        let placement = placement(30, 3, 1);
        for team in 0..100 {
            let searchers = placement.searchers(team);
            assert!(searchers.first() == placement.writers(team).next() && searchers == placement.coordinators(team));
            assert!(searchers.iter().all(|node| placement.neighbours(node, &searchers) == 1), "{searchers:?}");
        }
    }

    #[test]
    fn a_nodes_share_of_small_teams_follows_its_weight_and_is_no_larger_in_a_zone_of_its_own() {
        let (mut roster, node) = (placement(20, 2, 1).roster, Addr::from("n0004"));
        for (zone, weight, share) in [("0", 16, 340..460), ("0", 4, 70..130), ("0", 0, 0..1), ("own", 16, 200..400)] {
            Arc::make_mut(&mut roster.members).get_mut(&node).unwrap().profile.zone = zone.into();
            let placement = weighed(Placement::new(roster.clone(), None), &node, weight);
            let teams = (0..8_000).filter(|&team| placement.writers(team).next() == Some(&node)).count();
            assert!(share.contains(&teams), "{teams} at {weight}");
        }
    }

    #[test]
    fn other_nodes_write_if_those_with_the_role_have_no_weight() {
        let (mut roster, only) = (placement(15, 3, 1).roster, Addr::from("n0004"));
        for (node, member) in Arc::make_mut(&mut roster.members) {
            member.profile.roles.ingest = *node == only;
        }
        let placement = weighed(Placement::new(roster, None), &only, 0);
        assert_eq!(placement.writers(1).filter(|node| **node != only).count(), placement.replicas);
    }

    /// One node in ten has two cores, and the others one.
    pub fn of_two_sizes(nodes: usize) -> Placement {
        let mut roster = placement(nodes, 3, 16).roster;
        for (at, member) in Arc::make_mut(&mut roster.members).values_mut().enumerate() {
            member.profile.cores = 1 + usize::from(at < nodes / 10);
        }
        Placement::new(roster, None)
    }

    #[test]
    fn writers_are_sized_by_the_usual_node() {
        assert_eq!([of_two_sizes(100).writers_cores, placement(3, 1, 1).writers_cores], [Some(1), None]);
    }

    #[test]
    fn no_zone_holds_a_majority_of_an_extent() {
        let placement = placement(30, 3, 1);
        for writer in placement.roster.members.keys() {
            let holders = placement.holders(writer, |_| true);
            assert_eq!((holders.len(), &holders[0]), (5, writer));
            assert!(holders.iter().all(|holder| placement.neighbours(holder, &holders) < 2));
        }
    }

    #[test]
    fn every_node_holds_for_about_as_many_writers_and_each_has_a_holder_in_its_own_zone() {
        for (nodes, zones, most) in [(99, 3, 1), (100, 3, 2), (100, 1, 1), (20, 20, 1)] {
            let (placement, mut loads) = (placement(nodes, zones, 1), BTreeMap::new());
            for writer in placement.roster.members.keys() {
                let holders = placement.holders(writer, |_| true);
                assert!(zones > 3 || placement.neighbours(writer, &holders) > 0);
                holders.into_iter().enumerate().for_each(|holder| *loads.entry(holder).or_insert(0) += 1);
            }
            assert_eq!(loads.into_values().max(), Some(most), "{nodes} in {zones}");
        }
    }

    #[test]
    fn a_zone_gets_a_majority_only_when_all_others_are_listed_as_down() {
        let (mut placement, writer) = (placement(9, 3, 1), Addr::from("n0000"));
        let in_its_zone = |placement: &Placement| {
            let holders = placement.holders(&writer, |node| placement.roster.members[node].profile.zone == "0");
            1 + placement.neighbours(&writer, &holders)
        };
        assert_eq!(in_its_zone(&placement), 2);
        Arc::make_mut(&mut placement.roster.members).values_mut().for_each(|node| node.up = node.profile.zone == "0");
        assert_eq!(in_its_zone(&Placement::new(placement.roster, None)), 3);
    }

    #[test]
    fn nodes_that_fill_in_give_no_zone_a_majority() {
        let mut roster = placement(9, 3, 1).roster;
        Arc::make_mut(&mut roster.members).values_mut().skip(3).for_each(|node| node.profile.roles.ingest = false);
        let placement = Placement::new(roster, None);
        for writer in placement.roster.members.keys() {
            let holders = placement.holders(writer, |_| true);
            assert!(holders.iter().all(|holder| placement.neighbours(holder, &holders) < 2), "{holders:?}");
        }
    }

    /// Nine nodes: one with every role for each letter, which is its zone, and then gateways in two other zones.
    pub fn with_gateways(workers: &str) -> Placement {
        let mut roster = placement(9, 2, 1).roster;
        for (at, member) in Arc::make_mut(&mut roster.members).values_mut().enumerate() {
            match workers.get(at..=at) {
                Some(zone) => member.profile.zone = zone.into(),
                None => member.profile.roles = Roles::default(),
            }
        }
        Placement::new(roster, None)
    }

    pub fn gateways_among(placement: &Placement, nodes: &[Addr]) -> usize {
        nodes.iter().filter(|node| placement.roster.members[*node].profile.roles.is_gateway()).count()
    }

    #[test]
    fn gateways_hold_only_the_copies_that_the_others_are_too_few_for() {
        for (workers, gateways) in [("aaaaa", 0), ("aaabbc", 0), ("aaaa", 1), ("abc", 2)] {
            let mut roster = with_gateways(workers).roster;
            Arc::make_mut(&mut roster.members).values_mut().take(6).skip(5).for_each(|node| node.up = false);
            let placement = Placement::new(roster, None);
            let holders = placement.holders(&"n0000".into(), |_| true);
            assert!(placement.rule.admits(&holders), "{workers}");
            assert_eq!(gateways_among(&placement, &holders), gateways, "{workers}");
        }
    }

    #[test]
    fn in_any_cluster_holders_are_admitted_and_have_a_majority_that_is_up() {
        for mut rng in (0..2_000).map(Rng::new) {
            let mut roster = placement(1 + rng.index(12), 1, 1).roster;
            for member in Arc::make_mut(&mut roster.members).values_mut().skip(1) {
                (member.profile.zone, member.profile.roles.ingest) = (rng.index(4).to_string(), rng.chance(0.6));
                member.profile.roles = if rng.chance(0.3) { Roles::default() } else { member.profile.roles };
                member.up = rng.chance(0.6);
                member.standing = if rng.chance(0.9) { Standing::Serving } else { Standing::Draining };
            }
            let placement = Placement::new(roster, *rng.pick(&[None, Some(3)]));
            let holders = placement.holders(&"n0000".into(), |node| Placement::hash(node).is_multiple_of(2));
            let working = placement.roster.members.values().filter(|member| member.takes_work()).count();
            let up = holders.iter().filter(|holder| placement.is_up(holder)).count();
            assert!(placement.rule.admits(&holders) && up >= working.min(holders.len() / 2 + 1), "{holders:?}");
        }
    }

    #[test]
    fn a_node_that_is_down_still_counts_toward_the_majority() {
        let (writer, down) = (Addr::from("n0000"), Addr::from("n0001"));
        assert_eq!(placement(3, 1, 1).holders(&writer, |node| *node != down).len(), 3);
        assert!(!placement(4, 1, 1).holders(&writer, |node| *node != down).contains(&down));
    }

    #[test]
    fn a_new_node_takes_only_its_share_of_teams() {
        let (before, after) = (placement(20, 1, 1), placement(21, 1, 1));
        let moved = (0..2_100).filter(|&team| before.writers(team).next() != after.writers(team).next()).count();
        assert!((60..150).contains(&moved), "{moved}");
    }
}
