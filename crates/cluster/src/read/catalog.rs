//! A team's segments and directories, arranged for planning. It is made once for each layout, not for each search.

use std::{cmp::Reverse, collections::HashMap, sync::Arc};

use tidewrack_index::Order;
use tidewrack_mesh::Addr;

use crate::{
    ledger::{Listing, Sealed, View},
    members::{Placement, mix},
};

/// A team gets one searcher for this many segments, and one for this many stored bytes.
const PER_SEARCHER: (u64, u64) = (128, 128 << 20);
const FEWEST_SEARCHERS: usize = 4;

pub struct Catalog {
    /// By last start, newest first.
    pub segments: Vec<Arc<Sealed>>,
    /// Their indexes by first start, oldest first.
    oldest: Vec<u32>,
    /// Each directory, with the index of the segment behind each of its columns that still has one.
    pub listings: Vec<(Arc<Listing>, Vec<Option<u32>>)>,
    /// The size of all the segments.
    pub stored: u64,
    searchers: usize,
}

impl Catalog {
    pub fn new(view: &View) -> Self {
        let mut segments: Vec<_> = view.segments.values().cloned().collect();
        segments.sort_by_key(|sealed| Reverse(sealed.segment.last_start));
        let mut oldest: Vec<u32> = (0..segments.len() as u32).collect();
        oldest.sort_by_key(|&at| segments[at as usize].segment.first_start);
        let index: HashMap<u128, u32> = segments.iter().map(|sealed| sealed.id()).zip(0..).collect();
        let columns = |listing: &Listing| listing.segments.iter().map(|id| index.get(id).copied()).collect();
        let listings = view.directories.values().map(|listing| (listing.clone(), columns(listing))).collect();
        let stored: u64 = segments.iter().map(|sealed| sealed.segment.object.len).sum();
        // Powers of two, so that a growing team's segments rarely move.
        let searchers =
            ((segments.len() as u64 / PER_SEARCHER.0 + stored / PER_SEARCHER.1) as usize).next_power_of_two();
        Self { segments, oldest, listings, stored, searchers: searchers.max(FEWEST_SEARCHERS) }
    }

    /// The segments' indexes, by how early in `order` their spans can come.
    pub fn in_order(&self, order: Order) -> Vec<u32> {
        match order {
            Order::Newest => (0..self.segments.len() as u32).collect(),
            Order::Oldest => self.oldest.clone(),
        }
    }

    /// The nodes that share the team's segments. It only keeps caches warm: any node can search any segment.
    pub fn searchers(&self, placement: &Placement, view: &View) -> Searchers {
        let nodes = placement.searchers(view.team).into_iter().take(self.searchers);
        Searchers(nodes.map(|node| (Placement::hash(&node), node)).collect())
    }
}

pub struct Searchers(Vec<(u64, Addr)>);

impl Searchers {
    /// Those that pass the test, or `None` if none does.
    pub fn only(&self, test: impl Fn(&Addr) -> bool) -> Option<Self> {
        let passed: Vec<_> = self.0.iter().filter(|(_, node)| test(node)).cloned().collect();
        (!passed.is_empty()).then_some(Self(passed))
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Addr> {
        self.0.iter().map(|(_, node)| node)
    }

    pub fn owner(&self, segment: u128) -> Option<&Addr> {
        let key = mix(segment as u64, (segment >> 64) as u64);
        self.0.iter().max_by_key(|(hash, _)| mix(*hash, key)).map(|(_, node)| node)
    }
}
