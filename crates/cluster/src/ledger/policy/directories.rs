//! Which directories to merge.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewrack_index::directory::Directory;
use tidewrack_mesh::Addr;

use super::Caps;
use crate::ledger::{Inputs, Listing, View};

/// The largest directory that its maker keeps in its caches.
const KEPT_BYTES: u64 = 96 << 20;
/// The sizes at which the levels of directories end. One that is past them all is not merged with others.
const LEVELS: [u64; 4] = [8 << 30, 32 << 30, 128 << 30, 512 << 30];
const MAX_DIRECTORY_INPUTS: usize = 64;
/// A merge's inputs and its output are all stored until it ends.
const MAX_DIRECTORY_BYTES: u64 = 1 << 40;

/// Whether a directory is small enough to have a [keeper](Listing::keeper).
pub fn is_keepable(directory: &Directory) -> bool {
    directory.further.is_empty() && directory.object.len <= KEPT_BYTES
}

/// Readies a copy of a view for planning. Searches read the directories of a keeper that is gone, so those count as any other.
pub fn forget_keepers(view: &mut View, is_gone: impl Fn(&Addr) -> bool) {
    let is_orphan = |listing: &Listing| listing.keeper.as_ref().is_some_and(&is_gone);
    if view.layout.directories.values().any(|listing| is_orphan(listing)) {
        let orphans = Arc::make_mut(&mut view.layout.directories).values_mut().filter(|listing| is_orphan(listing));
        orphans.for_each(|listing| Arc::make_mut(listing).keeper = None);
    }
}

/// Which directories are merged with each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pool {
    /// Their segments will be merged again, and till then their keepers answer for them.
    Kept,
    /// The same, without keepers.
    Interim,
    /// An index into [`LEVELS`].
    Level(usize),
}

impl Pool {
    /// How many of its directories a team may have. A search reads each that has no keeper.
    fn most(self) -> usize {
        match self {
            Pool::Kept => 96,
            Pool::Interim => 10,
            // It spans sizes from one filter to forty, so with fewer its bytes would be merged twice as often.
            Pool::Level(0) => 3,
            Pool::Level(_) => 2,
        }
    }
}

/// Directories of final segments are merged within levels that grow fourfold. The higher its level, the older one is.
pub(super) fn directory_merges(view: &View, caps: &Caps, busy: &BTreeSet<u128>) -> Vec<Inputs> {
    let (mut due, mut pools) = (Vec::new(), BTreeMap::<Pool, Vec<_>>::new());
    for (&id, listing) in view.layout.directories.iter().filter(|(id, _)| !busy.contains(id)) {
        let live: Vec<_> =
            listing.segments.iter().filter_map(|id| Some(&view.layout.segments.get(id)?.segment)).collect();
        let len = listing.directory.stored();
        let level = LEVELS.partition_point(|&end| end <= len);
        if 2 * live.len() <= listing.segments.len() {
            due.push(Inputs::Directories(vec![id]));
        } else if level < LEVELS.len() {
            let is_settled = level > 0 || 2 * live.iter().filter(|segment| caps.is_final(segment)).count() > live.len();
            // Those of about one size go by time, in case there are too many for one merge.
            let rank = (len.max(1).ilog2(), live.iter().map(|segment| segment.last_start).max());
            let unsettled = if listing.keeper.is_some() { Pool::Kept } else { Pool::Interim };
            pools.entry(if is_settled { Pool::Level(level) } else { unsettled }).or_default().push((rank, &**listing));
        }
    }
    for (kind, mut pool) in pools {
        let most = kind.most();
        pool.sort_by_key(|&(rank, _)| rank);
        let pool: Vec<_> = pool.into_iter().map(|(_, listing)| listing).collect();
        let mut pool = &pool[..];
        while pool.len() > most {
            let count = smallest(view, pool, pool.len() - most + 1, caps);
            if count < 2 {
                break;
            }
            due.push(Inputs::Directories(pool[..count].iter().map(|listing| listing.directory.object.id).collect()));
            pool = &pool[count..];
        }
    }
    due
}

/// How many of the smallest directories to merge: `wanted`, and more while the next is no larger than those together.
fn smallest(view: &View, pool: &[&Listing], wanted: usize, caps: &Caps) -> usize {
    let (mut inputs, mut bytes) = (Vec::new(), 0);
    for listing in pool.iter().take(MAX_DIRECTORY_INPUTS) {
        let len = listing.directory.stored();
        inputs.push(live_columns(view, listing));
        let worthwhile = inputs.len() <= wanted || len <= bytes.max(256 << 10);
        if !worthwhile || bytes + len > MAX_DIRECTORY_BYTES || Directory::merge_memory(&inputs) > caps.memory {
            return inputs.len() - 1;
        }
        bytes += len;
    }
    inputs.len()
}

/// A directory, and which of its columns still have a segment.
fn live_columns(view: &View, listing: &Listing) -> (Directory, Vec<bool>) {
    (listing.directory.clone(), view.layout.live(&listing.segments))
}
