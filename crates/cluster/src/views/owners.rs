//! Which of a team's searchers own a segment. That only keeps caches warm: any node can search any segment.
//!
//! A search of a segment costs a node that lacks its tables a round more, and a count there reads tens of times the bytes. So
//! weights only choose among a segment's owners, and another node stands in only when none of those may be asked.
//!
//! A count through a volume needs the tables of all its segments, so those have one first owner, which their shelf chooses.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use tidewrack_index::{Object, Segment};
use tidewrack_mesh::Addr;

use crate::{
    ledger::{TeamId, assignment::FULL_WEIGHT, object_maker},
    members::{Placement, mix, takes},
};

/// A segment has at most one owner for each so many bytes.
const LEAST_SHARE: u64 = 64 << 20;
/// Nearly every search starts on the team's newest segments, of which up to this many are hot. Those of under half the mean length
/// don't count: a team that is sending has dozens, and searches go on past them.
const HOT_SEGMENTS: usize = 16;
/// A hot segment has an owner for each so many searchers, and two at least.
const SEARCHERS_PER_COPY: usize = 16;
/// Their further copies may add this part to what the team's tables take in the caches.
const HOT_PART: u64 = 8;
/// A team with so many searchers has many writers, whose seals hold the same moments and are searched together. So the
/// segments of up to [`LEAST_SHARE`] that so many jobs in a row have made get the same owners, and take one call. Every other
/// number is an extent's.
const SLICES: (usize, u64) = (16, 16);

/// What decides a segment's owners.
#[derive(Clone, Copy)]
pub struct Placed {
    pub(super) object: Object,
    pub(super) last_start: u64,
    pub(super) shelf: Option<u32>,
}

impl From<&Segment> for Placed {
    fn from(segment: &Segment) -> Self {
        Self { object: segment.object, last_start: segment.last_start, shelf: None }
    }
}

impl Placed {
    /// The same once it is in a volume.
    pub fn on(self, shelf: Option<u32>) -> Self {
        Self { shelf, ..self }
    }

    /// What decides the owners of its volume. A single column has those of its segment, and any other has one.
    pub fn volume(self) -> Self {
        if self.shelf.is_some() {
            Self { object: Object { len: 0, ..self.object }, last_start: 0, ..self }
        } else {
            self
        }
    }

    fn team(&self) -> TeamId {
        object_maker(self.object.id).0
    }
}

#[derive(Clone)]
struct Searcher {
    node: Addr,
    hash: u64,
    zone: usize,
    /// It may not be asked if this is 0.
    weight: u8,
}

#[derive(Clone)]
pub struct Searchers {
    nodes: Vec<Searcher>,
    /// The stored bytes that fall to each.
    share: u64,
    /// A segment is hot if it reaches past this time, and is no longer than this. So is one that is not listed yet.
    hot: (u64, u64),
    hot_owners: usize,
    /// The searcher of each shelf, up to the last that is in use.
    seats: Arc<[usize]>,
}

impl Searchers {
    /// Each node comes with its zone. The segments are the team's, newest first.
    pub fn new<Z: Ord>(nodes: impl Iterator<Item = (Addr, Z)>, segments: impl Iterator<Item = Placed> + Clone) -> Self {
        let mut zones = BTreeMap::new();
        let nodes = Vec::from_iter(nodes.map(|(node, zone)| {
            let next = zones.len();
            let zone = *zones.entry(zone).or_insert(next);
            Searcher { hash: Placement::hash(&node), node, zone, weight: FULL_WEIGHT }
        }));
        let stored: u64 = segments.clone().map(|segment| segment.object.len).sum();
        let last_shelf = segments.clone().filter_map(|segment| Some((segment.shelf?, segment.team()))).max();
        let seats =
            last_shelf.into_iter().flat_map(|(last, team)| seats(&nodes, team).take(last as usize + 1)).collect();
        let hot_owners = (nodes.len() / SEARCHERS_PER_COPY).max(2);
        let (room, mean) =
            (stored / HOT_PART / (hot_owners as u64 - 1), stored / segments.clone().count().max(1) as u64);
        let (mut taken, mut large) = (0, 0);
        let first_cold = segments.filter(|segment| segment.object.len <= room).find(|segment| {
            taken += segment.object.len;
            large += usize::from(segment.object.len >= mean / 2);
            large > HOT_SEGMENTS || taken > room
        });
        let hot = (first_cold.map_or(0, |segment| segment.last_start), room);
        Self { share: (stored / nodes.len().max(1) as u64).max(LEAST_SHARE), nodes, hot, hot_owners, seats }
    }

    /// The same with new weights.
    pub fn weighted(&self, weight: impl Fn(&Addr) -> u8) -> Self {
        let mut searchers = self.clone();
        searchers.nodes.iter_mut().for_each(|searcher| searcher.weight = weight(&searcher.node));
        searchers
    }

    /// The same, but exactly those that pass the test may be asked.
    pub fn only(&self, test: impl Fn(&Addr) -> bool) -> Self {
        self.weighted(|node| if test(node) { FULL_WEIGHT } else { 0 })
    }

    /// How many owners it has. Most searches of the team read its newest and its largest segments, so a single owner would
    /// limit them however large the cluster is, and its loss would find all of them cold.
    pub fn count(&self, Placed { object, last_start, .. }: Placed) -> usize {
        let is_hot = last_start > self.hot.0 && object.len <= self.hot.1;
        ((object.len / self.share) as usize).max(if is_hot { self.hot_owners } else { 1 })
    }

    /// What ranks the searchers for a segment. Segments with one key have the same owners.
    fn key(&self, Object { id, len }: Object) -> u64 {
        let (team, job) = object_maker(id);
        match self.nodes.len() >= SLICES.0 && len <= LEAST_SHARE {
            true => mix(job / SLICES.1, team.into()),
            false => mix(id as u64, (id >> 64) as u64),
        }
    }

    fn seat(&self, segment: Placed) -> Option<&Searcher> {
        let shelf = segment.shelf? as usize;
        let seat = self.seats.get(shelf).copied().or_else(|| seats(&self.nodes, segment.team()).nth(shelf))?;
        Some(&self.nodes[seat])
    }

    /// The owners that may be asked, in as many zones as there are. A stand-in is cold, and comes only if none is left.
    fn usable(&self, segment: Placed) -> Vec<&Searcher> {
        let (count, seat) = (self.count(segment), self.seat(segment));
        let key = match segment.shelf {
            Some(shelf) if count == 1 => shelf_key(segment.team(), shelf),
            _ => self.key(segment.object),
        };
        if count == 1
            && let Some(first) = seat.or_else(|| self.nodes.iter().min_by_key(|searcher| searcher.rank(key)))
            && first.weight > 0
        {
            return vec![first];
        }
        let mut ranked = Vec::from_iter(&self.nodes);
        ranked.sort_by_cached_key(|searcher| (seat.is_none_or(|seat| seat.node != searcher.node), searcher.rank(key)));
        let mut taken = vec![0; ranked.len()];
        let mut ranked = Vec::from_iter(ranked.into_iter().map(|searcher| {
            taken[searcher.zone] += 1;
            (taken[searcher.zone], searcher)
        }));
        ranked.sort_by_key(|&(place_in_zone, _)| place_in_zone);
        let mut owners = Vec::new();
        for (at, (_, searcher)) in ranked.into_iter().enumerate() {
            if searcher.weight > 0 && (at < count || owners.is_empty()) {
                owners.push(searcher);
            }
        }
        owners
    }

    pub fn owners(&self, segment: Placed) -> Vec<&Addr> {
        self.usable(segment).into_iter().map(|searcher| &searcher.node).collect()
    }

    /// The owner whose turn it is, which passes on as many of its turns as it lacks weight.
    pub fn owner(&self, segment: Placed, turn: u64) -> Option<&Addr> {
        let owners = self.usable(segment);
        let at = turn as usize % owners.len().max(1);
        let (own, next) = (owners.get(at)?, owners[(at + 1) % owners.len()]);
        Some(if takes(own.weight, mix(own.hash, turn)) { &own.node } else { &next.node })
    }
}

fn shelf_key(team: TeamId, shelf: u32) -> u64 {
    mix(shelf.into(), team.into())
}

/// The searcher of each of a team's shelves. A volume is too large to be dealt out by chance, so each shelf takes its first choice
/// among the searchers that have fewest. No shelf depends on which others are in use, and a change of searchers moves few.
fn seats(nodes: &[Searcher], team: TeamId) -> impl Iterator<Item = usize> {
    let mut free = Vec::new();
    (0..).map_while(move |shelf| {
        if free.is_empty() {
            free.extend(0..nodes.len());
        }
        let key = shelf_key(team, shelf);
        let first = (0..free.len()).min_by_key(|&at| nodes[free[at]].rank(key))?;
        Some(free.swap_remove(first))
    })
}

impl Searcher {
    fn rank(&self, key: u64) -> Reverse<u64> {
        Reverse(mix(self.hash, key))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn segment(gib: u64, last_start: u64) -> Placed {
        Placed { object: Object { id: 7 + u128::from(last_start), len: gib << 30 }, last_start, shelf: None }
    }

    /// A node's zone is the first letter of its name. The team's segments end at the times 1 to `segments`.
    fn searchers(nodes: usize, segments: u64) -> Searchers {
        let nodes = (0..nodes).map(|node| (format!("{}-{node}:1", node % 3).into(), node % 3));
        Searchers::new(nodes, (1..=segments).rev().map(|time| segment(1, time)))
    }

    #[test]
    fn a_segment_has_an_owner_for_each_share_and_a_stand_in_only_when_all_fail() {
        let (all, segment) = (searchers(100, 100), |gib| segment(gib, 0));
        assert_eq!([0, 1, 8].map(|gib| all.owners(segment(gib)).len()), [1, 1, 8]);
        let owners = all.owners(segment(8));
        let asked: BTreeSet<_> = (0..16).filter_map(|turn| all.owner(segment(8), turn)).collect();
        assert_eq!(asked, owners.iter().copied().collect());
        assert_eq!(all.only(|node| node != owners[0]).owners(segment(8)), owners[1..]);
        assert_eq!(all.only(|node| !owners.contains(&node)).owners(segment(8)), all.owners(segment(9))[8..]);
        assert_eq!(all.only(|_| false).owner(segment(8), 0), None);
    }

    #[test]
    fn the_newest_segments_have_owners_in_several_zones_and_more_in_a_larger_cluster() {
        for (nodes, copies) in [(6, 2), (96, 6)] {
            let all = searchers(nodes, 5_000);
            for time in 4_985..5_010 {
                let owners = all.owners(segment(1, time));
                let zones = BTreeSet::from_iter(owners.iter().map(|node| &node.as_str()[..1]));
                assert_eq!((owners.len(), zones.len()), (copies, copies.min(3)));
            }
            assert_eq!(all.owners(segment(1, 4_984)).len(), 1);
        }
        let few = searchers(6, 16);
        assert_eq!([16, 15, 14].map(|time| few.owners(segment(1, time)).len()), [2, 2, 1]);
    }

    #[test]
    fn the_small_segments_of_a_team_that_is_sending_take_no_owners_from_its_newest_large_ones() {
        let small = |time| Placed { object: Object { id: u128::from(time), len: 100 << 20 }, ..segment(0, time) };
        let segments = (5_001..=5_040).rev().map(small).chain((1..=5_000).rev().map(|time| segment(1, time)));
        let all = Searchers::new((0..96).map(|node| (format!("{node}:1").into(), node % 3)), segments);
        assert_eq!([small(5_001), segment(1, 4_985), segment(1, 4_984)].map(|it| all.count(it)), [6, 6, 1]);
    }

    #[test]
    fn a_wide_teams_seals_of_one_time_share_their_owners_and_its_large_segments_do_not() {
        for (nodes, len, expected) in [(60, 40 << 20, 2..4), (60, 400 << 20, 15..25), (12, 40 << 20, 8..13)] {
            let all = searchers(nodes, 5_000);
            let seal = |job| Placed {
                object: Object { id: crate::ledger::object_id(1, job, 7), len },
                last_start: 1,
                shelf: None,
            };
            let asked = BTreeSet::from_iter((0..48).step_by(2).map(|job| all.owner(seal(job), 0)));
            assert!(expected.contains(&asked.len()), "{} of {nodes}", asked.len());
        }
    }

    /// The searcher of each of so many shelves, among nodes with these numbers.
    fn shelved(nodes: impl Iterator<Item = usize>, shelves: u32) -> Vec<Addr> {
        let segments = (1..=64 * shelves).rev().map(|time| segment(1, time.into()).on(Some((time - 1) / 64)));
        let all = Searchers::new(nodes.map(|node| (format!("{node}:1").into(), node % 3)), segments.clone());
        let stand_ins = |first: &Addr| all.only(|node| node != first);
        for segment in segments {
            let owners = all.owners(segment);
            assert_eq!(all.owners(segment.volume()), owners[..1]);
            if owners.len() == 1 {
                assert_eq!(stand_ins(owners[0]).owners(segment), stand_ins(owners[0]).owners(segment.volume()));
            }
        }
        (0..shelves).map(|shelf| all.owners(segment(1, 0).on(Some(shelf)))[0].clone()).collect()
    }

    #[test]
    fn shelves_are_dealt_evenly_and_stay_when_others_come_and_most_when_a_searcher_does() {
        let before = shelved(0..40, 100);
        let loads = BTreeSet::from_iter(before.iter().map(|node| before.iter().filter(|it| *it == node).count()));
        assert_eq!((loads, BTreeSet::from_iter(&before).len()), ([2, 3].into(), 40));
        assert_eq!(shelved((0..40).rev(), 70), before[..70]);
        let moved = shelved(1..41, 100).iter().zip(&before).filter(|(now, before)| now != before).count();
        assert!(moved <= 20, "{moved}");
    }

    #[test]
    fn a_searcher_with_any_weight_keeps_all_its_segments() {
        let all = searchers(3, 3_000);
        let weighted = all.weighted(|node| if *node == all.nodes[0].node { 1 } else { FULL_WEIGHT });
        assert!((1..=3_000).all(|time| weighted.owners(segment(1, time)) == all.owners(segment(1, time))));
    }

    #[test]
    fn a_slow_owner_loses_its_turns_in_proportion() {
        let (all, hot) = (searchers(6, 100), segment(1, 100));
        let slow = all.owners(hot)[0];
        for (weight, share) in [(FULL_WEIGHT, 800..801), (FULL_WEIGHT / 2, 350..450)] {
            let weighted = all.weighted(|node| if node == slow { weight } else { FULL_WEIGHT });
            assert!(share.contains(&(0..1_600).filter(|&turn| weighted.owner(hot, turn) == Some(slow)).count()));
            assert!((0..1_600).all(|turn| [Some(slow), Some(all.owners(hot)[1])].contains(&weighted.owner(hot, turn))));
        }
    }
}
