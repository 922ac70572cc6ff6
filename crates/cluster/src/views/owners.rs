//! Which of a team's searchers own a segment. That only keeps caches warm: any node can search any segment.

use std::cmp::Reverse;

use tidewrack_index::Object;
use tidewrack_mesh::Addr;

use crate::members::{Placement, mix};

/// A segment has at most one owner for each so many bytes.
const LEAST_SHARE: u64 = 64 << 20;

pub struct Searchers {
    /// Each with its hash, and whether it may be asked.
    nodes: Vec<(u64, Addr, bool)>,
    /// The stored bytes that fall to each.
    share: u64,
}

impl Searchers {
    pub fn new(nodes: impl Iterator<Item = Addr>, stored: u64) -> Self {
        let nodes: Vec<_> = nodes.map(|node| (Placement::hash(&node), node, true)).collect();
        Self { share: (stored / nodes.len().max(1) as u64).max(LEAST_SHARE), nodes }
    }

    /// The same, but only those that pass the test may be asked.
    pub fn only(&self, test: impl Fn(&Addr) -> bool) -> Self {
        let nodes = self.nodes.iter().map(|(hash, node, _)| (*hash, node.clone(), test(node)));
        Self { nodes: nodes.collect(), share: self.share }
    }

    /// Those that may not be asked.
    pub fn failed(&self) -> impl Iterator<Item = &Addr> {
        self.nodes.iter().filter(|(_, _, usable)| !usable).map(|(_, node, _)| node)
    }

    /// Each searcher's rank for a segment, with the searcher if it may be asked.
    fn ranks(&self, segment: Object) -> impl Iterator<Item = (Reverse<u64>, Option<&Addr>)> {
        let key = mix(segment.id as u64, (segment.id >> 64) as u64);
        self.nodes.iter().map(move |(hash, node, usable)| (Reverse(mix(*hash, key)), usable.then_some(node)))
    }

    fn first(&self, segment: Object) -> Option<&Addr> {
        self.ranks(segment).filter(|(_, node)| node.is_some()).min()?.1
    }

    /// A segment has an owner for each share that it holds. Most searches of the team read its largest segments, so a
    /// single owner would limit them however large the cluster is. A stand-in is cold, and comes only if none is left.
    pub fn owners(&self, segment: Object) -> Vec<&Addr> {
        let (count, mut owners) = (segment.len / self.share, Vec::new());
        if count > 1 {
            let mut ranks: Vec<_> = self.ranks(segment).collect();
            ranks.sort_unstable();
            owners.extend(ranks.into_iter().take(count as usize).filter_map(|(_, node)| node));
        }
        if owners.is_empty() {
            owners.extend(self.first(segment));
        }
        owners
    }

    /// The owner whose turn it is.
    pub fn owner(&self, segment: Object, turn: u64) -> Option<&Addr> {
        if segment.len / self.share <= 1 {
            return self.first(segment);
        }
        let owners = self.owners(segment);
        owners.get(turn as usize % owners.len().max(1)).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_segment_has_an_owner_for_each_share_and_a_stand_in_only_when_all_fail() {
        let all = Searchers::new((0..100).map(|node| format!("n{node}:1").into()), 100 << 30);
        let segment = |gib: u64| Object { id: 7, len: gib << 30 };
        assert_eq!([0, 1, 8].map(|gib| all.owners(segment(gib)).len()), [1, 1, 8]);
        let owners = all.owners(segment(8));
        let asked: BTreeSet<_> = (0..16).filter_map(|turn| all.owner(segment(8), turn)).collect();
        assert_eq!(asked, owners.iter().copied().collect());
        assert_eq!(all.only(|node| node != owners[0]).owners(segment(8)), owners[1..]);
        assert_eq!(all.only(|node| !owners.contains(&node)).owners(segment(8)), all.owners(segment(9))[8..]);
        assert_eq!(all.only(|_| false).owner(segment(8), 0), None);
    }
}
