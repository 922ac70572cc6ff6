//! Which nodes a team's work goes to. Every node works that out alone, by rendezvous hashing over the roster.

use std::sync::Arc;

use tidewrack_mesh::Addr;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Roles,
    ledger::{
        TeamId,
        root::{Roster, Standing},
        rule::Rule,
    },
};

/// A roster, prepared for ranking its members.
pub struct Placement {
    /// Version 0 is only assumed from the seeds.
    pub roster: Roster,
    pub rule: Arc<Rule>,
    /// The rule's number of copies.
    pub replicas: usize,
    serving: Vec<(Addr, u64, Roles)>,
    /// Whether the serving nodes that are not gateways can take all copies.
    spares_gateways: bool,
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
        let serving: Vec<_> =
            serving.map(|(addr, member)| (addr.clone(), Self::hash(addr), member.profile.roles)).collect();
        let rule = Arc::new(Rule::of(&roster, replicas));
        let workers = serving.iter().filter(|(_, _, roles)| !roles.is_gateway());
        let spares_gateways = rule.fits_on(workers.map(|(node, ..)| node));
        Self { roster, replicas: rule.copies, rule, serving, spares_gateways }
    }

    /// Whether the node is a gateway, and the others are enough for all copies. It then takes none for its zone's sake.
    pub fn is_spare(&self, node: &Addr) -> bool {
        self.spares_gateways && self.roster.members.get(node).is_some_and(|it| it.profile.roles.is_gateway())
    }

    /// How many more nodes may rest: a tenth in all, since the others must take over their work.
    pub fn can_spare(&self) -> usize {
        let working = self
            .roster
            .members
            .values()
            .filter(|member| member.takes_work() && !member.profile.resting && !member.profile.sick)
            .count();
        let needed = (self.serving.len() - self.serving.len().div_ceil(10)).max(self.replicas + 1);
        working.saturating_sub(needed)
    }

    pub fn hash(node: &Addr) -> u64 {
        xxh3_64(node.as_str().as_bytes())
    }

    fn is_up(&self, node: &Addr) -> bool {
        self.roster.members.get(node).is_some_and(|member| member.up)
    }

    /// All serving nodes in their order for `key`, and how many of them should do a role's work: those with the role, followed
    /// by others if too few are up to survive failures. Nodes that are down keep their rank, so that their return changes little.
    fn order(&self, key: u64, role: fn(Roles) -> bool) -> (Vec<&Addr>, usize) {
        let mut nodes: Vec<_> =
            self.serving.iter().map(|(addr, hash, roles)| (!role(*roles), mix(*hash, key), addr)).collect();
        nodes.sort_unstable();
        let with_role = nodes.partition_point(|&(lacks_role, _, _)| !lacks_role);
        let mut up = nodes.iter().zip(1..).filter(|((_, _, addr), _)| self.is_up(addr));
        let enough = up.nth(self.replicas - 1).map_or(nodes.len(), |(_, count)| count);
        (nodes.into_iter().map(|(_, _, addr)| addr).collect(), with_role.max(enough))
    }

    fn ranked(&self, key: u64, role: fn(Roles) -> bool) -> Vec<Addr> {
        let (nodes, meant) = self.order(key, role);
        nodes.into_iter().take(meant).cloned().collect()
    }

    pub fn writers(&self, team: TeamId) -> Vec<Addr> {
        self.ranked(team.into(), |roles| roles.ingest)
    }

    pub fn searchers(&self, team: TeamId) -> Vec<Addr> {
        self.ranked(mix(team.into(), 1), |roles| roles.search)
    }

    /// The nodes for a merge that needs this much memory. One that is too large for most goes to the larger half.
    pub fn compactors(&self, random: u64, memory: usize) -> Vec<Addr> {
        let needed = memory.min(self.merge_memory().unwrap_or(0));
        let mut nodes = self.ranked(random, |roles| roles.compact);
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
    pub fn holders(&self, writer: &Addr, team: TeamId, healthy: impl Fn(&Addr) -> bool) -> Vec<Addr> {
        let resting = |node: &Addr| self.roster.members.get(node).is_some_and(|member| member.profile.resting);
        // A writer has only a few sets of peers, so its connections don't grow with the cluster.
        let (others, meant) = self.order(mix(Self::hash(writer), u64::from(team % 3)), |roles| roles.ingest);
        let mut holders = vec![writer.clone()];
        while holders.len() < self.replicas {
            let cost = |&(rank, node): &(usize, &&Addr)| {
                let near = self.neighbours(node, &holders);
                let unfit = (rank >= meant && self.is_spare(node), self.rule.crowds(near));
                (unfit, !self.is_up(node), rank >= meant, !healthy(node), near, resting(node))
            };
            let best = others.iter().enumerate().filter(|(_, node)| !holders.contains(node)).min_by_key(cost);
            let Some((_, &best)) = best else { break };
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

    #[test]
    fn no_zone_holds_a_majority_of_an_extent() {
        let placement = placement(30, 3, 1);
        for writer in placement.roster.members.keys() {
            let holders = placement.holders(writer, 7, |_| true);
            assert_eq!((holders.len(), &holders[0]), (5, writer));
            assert!(holders.iter().all(|holder| placement.neighbours(holder, &holders) < 2));
        }
    }

    #[test]
    fn a_zone_gets_a_majority_only_when_all_others_are_listed_as_down() {
        let (mut placement, writer) = (placement(9, 3, 1), Addr::from("n0000"));
        let in_its_zone = |placement: &Placement| {
            let holders = placement.holders(&writer, 7, |node| placement.roster.members[node].profile.zone == "0");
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
        for (writer, team) in placement.roster.members.keys().flat_map(|writer| [0, 1, 2].map(|team| (writer, team))) {
            let holders = placement.holders(writer, team, |_| true);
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
            let holders = placement.holders(&"n0000".into(), 7, |_| true);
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
            let holders = placement.holders(&"n0000".into(), 7, |node| Placement::hash(node).is_multiple_of(2));
            let working = placement.roster.members.values().filter(|member| member.takes_work()).count();
            let up = holders.iter().filter(|holder| placement.is_up(holder)).count();
            assert!(placement.rule.admits(&holders) && up >= working.min(holders.len() / 2 + 1), "{holders:?}");
        }
    }

    #[test]
    fn a_node_that_is_down_still_counts_toward_the_majority() {
        let (writer, down) = (Addr::from("n0000"), Addr::from("n0001"));
        assert_eq!(placement(3, 1, 1).holders(&writer, 7, |node| *node != down).len(), 3);
        assert!(!placement(4, 1, 1).holders(&writer, 7, |node| *node != down).contains(&down));
    }

    #[test]
    fn a_new_node_takes_only_its_share_of_teams() {
        let (before, after) = (placement(20, 1, 1), placement(21, 1, 1));
        let moved = (0..2_100).filter(|&team| before.writers(team)[0] != after.writers(team)[0]).count();
        assert!((60..150).contains(&moved), "{moved}");
    }
}
