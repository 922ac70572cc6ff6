//! A team's segments, directories and volumes, arranged for planning. It is made once for each layout, not for each search.

mod outlines;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tidewrack_index::directory::Directory;
use tidewrack_mesh::Addr;
use tokio::time::Instant;

pub use self::outlines::Outlines;
use super::{Searchers, owners::Placed};
use crate::{
    ledger::{Listing, Shelved, TeamId, View},
    members::{Members, Placement},
};

/// Searches share one look at their searchers' health for this long.
const HEALTH_KEPT: Duration = Duration::from_millis(20);

pub struct Catalog {
    pub segments: Outlines,
    pub listings: Vec<Arc<Listing>>,
    pub volumes: Vec<Arc<Shelved>>,
    /// Each node that keeps some of the directories, with those.
    pub keepers: Vec<(Addr, Arc<[Directory]>)>,
    /// For each directory that is kept, the index of its keeper and its own there.
    pub kept: Vec<Option<(usize, usize)>>,
    pub team: TeamId,
    chosen: Mutex<Option<Chosen>>,
}

/// The catalog of one layout, which is made when it is first needed.
#[derive(Default)]
pub struct LazyCatalog {
    made: OnceLock<Arc<Catalog>>,
    /// Until then, the last one that was made.
    earlier: Mutex<Option<Arc<Catalog>>>,
}

impl LazyCatalog {
    pub fn of(&self, view: &View) -> &Catalog {
        self.made.get_or_init(|| {
            let earlier = self.earlier.lock().take();
            Arc::new(Catalog::after(earlier.as_deref(), view))
        })
    }

    /// That of a later layout.
    pub fn next(&self) -> Self {
        let earlier = self.made.get().cloned().or_else(|| self.earlier.lock().clone());
        Self { made: OnceLock::new(), earlier: earlier.into() }
    }
}

struct Chosen {
    searchers: Arc<Searchers>,
    placement: Weak<Placement>,
    /// When their health was looked at.
    checked: Instant,
}

impl Catalog {
    /// A view's, with the help of an earlier view's.
    pub fn after(earlier: Option<&Self>, view: &View) -> Self {
        let segments = earlier.map_or(&Outlines::default(), |earlier| &earlier.segments).updated(view);
        let listings: Vec<_> = view.layout.directories.values().cloned().collect();
        let (mut by_keeper, mut kept) = (BTreeMap::<_, Vec<_>>::new(), vec![None; listings.len()]);
        for (at, listing) in listings.iter().enumerate() {
            if let Some(keeper) = &listing.keeper {
                by_keeper.entry(keeper).or_default().push(at);
            }
        }
        let mut keepers = Vec::new();
        for (node, own) in by_keeper {
            own.iter().enumerate().for_each(|(place, &at)| kept[at] = Some((keepers.len(), place)));
            keepers.push((node.clone(), own.iter().map(|&at| listings[at].directory.clone()).collect()));
        }
        let volumes = view.layout.volumes.values().cloned().collect();
        Self { segments, listings, volumes, keepers, kept, team: view.team, chosen: Mutex::default() }
    }

    /// How some nodes would share the team's segments.
    pub fn shared_by(&self, placement: &Placement, nodes: &[Addr]) -> Searchers {
        let nodes = nodes.iter().map(|node| (node.clone(), placement.zone(node)));
        Searchers::new(nodes, (0..self.segments.len() as u32).map(|segment| self.placed(segment)))
    }

    /// What decides a segment's owners.
    pub fn placed(&self, segment: u32) -> Placed {
        let outline = &self.segments.outlines()[segment as usize];
        let shelf = outline.volume.and_then(|(volume, _)| self.volumes[volume as usize].shelf);
        Placed { object: outline.object, last_start: outline.bounds.starts.1, shelf }
    }

    /// The nodes that share the team's segments. Only the fit ones may be asked.
    pub fn searchers(&self, members: &Members, placement: &Arc<Placement>) -> Arc<Searchers> {
        let mut chosen = self.chosen.lock();
        let weight =
            |node: &_| if members.fit(placement, node) { members.weight_for_searches(placement, node) } else { 0 };
        let searchers = Arc::new(match chosen.as_ref().filter(|it| it.placement.as_ptr() == Arc::as_ptr(placement)) {
            Some(known) if known.checked.elapsed() <= HEALTH_KEPT => return known.searchers.clone(),
            Some(known) => known.searchers.weighted(weight),
            None => self.shared_by(placement, &placement.searchers(self.team)).weighted(weight),
        });
        let placement = Arc::downgrade(placement);
        *chosen = Some(Chosen { searchers: searchers.clone(), placement, checked: Instant::now() });
        searchers
    }
}
