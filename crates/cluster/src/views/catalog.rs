//! A team's segments and directories, arranged for planning. It is made once for each layout, not for each search.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tidewrack_index::directory::Directory;
use tidewrack_mesh::Addr;
use tokio::time::Instant;

use super::Searchers;
use crate::{
    ledger::{Listing, Sealed, TeamId, View},
    members::{Members, Placement},
};

/// A team gets one searcher for this many segments, and one for this many stored bytes.
const PER_SEARCHER: (u64, u64) = (128, 128 << 20);
const FEWEST_SEARCHERS: usize = 4;
/// Searches share one look at their searchers' health for this long.
const HEALTH_KEPT: Duration = Duration::from_millis(20);

pub struct Catalog {
    /// By last start, newest first.
    pub segments: Vec<Arc<Sealed>>,
    pub listings: Vec<Arc<Listing>>,
    /// For each segment, the index of the directory that lists it, and its column there.
    pub columns: Vec<Option<(u32, u32)>>,
    /// Each node that keeps some of the directories, with those.
    pub keepers: Vec<(Addr, Arc<[Directory]>)>,
    /// For each directory that is kept, the index of its keeper and its own there.
    pub kept: Vec<Option<(usize, usize)>>,
    team: TeamId,
    searchers: usize,
    /// Choosing the searchers means sorting all nodes, which is too much to do for each search.
    chosen: Mutex<Option<Chosen>>,
}

struct Chosen {
    searchers: Arc<Searchers>,
    placement: Weak<Placement>,
    /// When their health was looked at.
    checked: Instant,
}

impl Catalog {
    pub fn new(view: &View) -> Self {
        let mut segments: Vec<_> = view.segments.values().cloned().collect();
        segments.sort_by_key(|sealed| Reverse(sealed.segment.last_start));
        let listings: Vec<_> = view.directories.values().cloned().collect();
        let mut listed = HashMap::new();
        for (listing, directory) in listings.iter().zip(0..) {
            listed.extend(listing.segments.iter().zip(0..).map(|(&id, column)| (id, (directory, column))));
        }
        let columns = segments.iter().map(|sealed| listed.get(&sealed.id()).copied()).collect();
        let (mut by_keeper, mut kept) = (BTreeMap::<_, Vec<_>>::new(), vec![None; listings.len()]);
        for (at, listing) in listings.iter().enumerate() {
            listing.keeper.iter().for_each(|node| by_keeper.entry(node).or_default().push(at));
        }
        let mut keepers = Vec::new();
        for (node, own) in by_keeper {
            own.iter().enumerate().for_each(|(place, &at)| kept[at] = Some((keepers.len(), place)));
            keepers.push((node.clone(), own.iter().map(|&at| listings[at].directory.clone()).collect()));
        }
        let stored: u64 = segments.iter().map(|sealed| sealed.segment.object.len).sum();
        // Powers of two, so that a growing team's segments rarely move.
        let searchers =
            ((segments.len() as u64 / PER_SEARCHER.0 + stored / PER_SEARCHER.1) as usize).next_power_of_two();
        let searchers = searchers.max(FEWEST_SEARCHERS);
        Self { segments, listings, columns, keepers, kept, team: view.team, searchers, chosen: Mutex::default() }
    }

    /// The nodes that share the team's segments. Only the fit ones may be asked.
    pub fn searchers(&self, members: &Members, placement: &Arc<Placement>) -> Arc<Searchers> {
        let (mut chosen, cost) =
            (self.chosen.lock(), |node: &_| members.fit(placement, node).then(|| members.fares.cost(node)));
        let searchers = Arc::new(match chosen.as_ref().filter(|it| it.placement.as_ptr() == Arc::as_ptr(placement)) {
            Some(known) if known.checked.elapsed() <= HEALTH_KEPT => return known.searchers.clone(),
            Some(known) => known.searchers.costing(cost),
            None => {
                let nodes = placement.searchers(self.team).into_iter().take(self.searchers);
                let nodes = nodes.map(|node| (node.clone(), placement.zone(&node)));
                Searchers::new(nodes, self.segments.iter().map(|sealed| (&sealed.segment).into())).costing(cost)
            }
        });
        let placement = Arc::downgrade(placement);
        *chosen = Some(Chosen { searchers: searchers.clone(), placement, checked: Instant::now() });
        searchers
    }
}
