//! Which segments and directories to merge. It is a pure function of a team's view.

#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter::repeat_n,
    slice,
};

use serde::{Deserialize, Serialize};
use tidewrack_engine::Upload;
use tidewrack_index::{Segment, directory::Directory, merge_memory};

use super::{Inputs, Listing, Sealed, View};

/// The distinct text of the largest segment. Positions within one are 32 bits.
const MAX_TEXT: u64 = 3 << 30;
const MAX_INPUTS: usize = 32;
/// Tiers of distinct text: each one's upper end, and how many of its segments are merged at once. Small merges cost
/// little and are done early. Sealing makes segments of up to about 40 MB, whose bytes are then merged twice.
const TIERS: [(u64, usize); 4] = [(512 << 10, 4), (4 << 20, 6), (64 << 20, 12), (u64::MAX, 8)];
/// A segment of which fewer than so many fit the caps is in the top tier. That waits until it can fill a segment.
const TOP_INPUTS: usize = 16;
/// The other tiers make segments of which so many fit the caps, so that the top tier's are three quarters full at least.
const TOP_LEAST_INPUTS: usize = 4;
/// Marks that a team may leave in the ledger before the segments that they name are rewritten.
const MAX_MARKS: usize = 1_000;
/// How many directories a team keeps in each level, and of segments that will be merged again. A search reads each.
const DIRECTORIES: (usize, usize) = (3, 10);
/// The sizes at which the levels of directories end. One that is past them all is not merged with others.
const LEVELS: [u64; 3] = [8 << 30, 32 << 30, 128 << 30];
const MAX_DIRECTORY_INPUTS: usize = 64;
/// A merge is one job, and this much takes hours.
const MAX_DIRECTORY_BYTES: u64 = 256 << 30;

/// The limits on one merge.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Caps {
    pub spans: u32,
    pub memory: usize,
}

impl Caps {
    /// Whether so many times these segments can be merged into one.
    fn fit(&self, segments: &[Segment], times: usize) -> bool {
        let sum = |of: fn(&Segment) -> u64| times as u64 * segments.iter().map(of).sum::<u64>();
        segments.len() <= MAX_INPUTS
            && sum(|segment| segment.spans.into()) <= self.spans.into()
            && sum(|segment| segment.text_bytes) <= MAX_TEXT
            && merge_memory(&Vec::from_iter(repeat_n(segments, times).flatten().cloned())) <= self.memory
    }

    /// Whether it is too large to be merged with its like.
    fn is_final(&self, segment: &Segment) -> bool {
        !self.fit(slice::from_ref(segment), 2)
    }
}

/// Which segments are merged with each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    /// An operator has asked for it.
    Compacted,
    /// An index into [`TIERS`].
    Lower(usize),
    Top,
}

/// The merges that are due, most urgent first. No two share an input, with each other or with a running job.
pub fn merges(view: &View, caps: &Caps) -> Vec<Inputs> {
    let mut busy = view.busy();
    let mut due = directory_merges(view, caps, &busy);
    let mut free: Vec<&Sealed> = view.segments.values().map(|sealed| &**sealed).collect();
    free.retain(|sealed| !sealed.damaged && !busy.contains(&sealed.id()));
    let mut outdated: Vec<_> = free.extract_if(.., |sealed| sealed.segment.is_outdated()).collect();
    for run in runs(&free, view.settings.compact_through, caps) {
        busy.extend(&run);
        due.push(Inputs::Segments(run));
    }
    free.retain(|sealed| !busy.contains(&sealed.id()));
    due.extend(rewrites(view, &free).into_iter().map(|id| Inputs::Segments(vec![id])));
    // They come last, so that the small segments which they become don't pile up.
    outdated.sort_by_key(|sealed| Reverse(sealed.segment.last_saved));
    due.extend(outdated.iter().map(|sealed| Inputs::Segments(vec![sealed.id()])));
    due
}

/// Runs of segments of one tier that are neighbours in time. Spans that are dated ahead of the clock stay apart.
fn runs(free: &[&Sealed], compact_through: u64, caps: &Caps) -> Vec<Vec<u128>> {
    let mut tiers = BTreeMap::<(Tier, bool), Vec<&Segment>>::new();
    for segment in free.iter().map(|sealed| &sealed.segment).filter(|segment| !caps.is_final(segment)) {
        let tier = if segment.last_saved <= compact_through {
            Tier::Compacted
        } else if caps.fit(slice::from_ref(segment), TOP_INPUTS) {
            Tier::Lower(TIERS.partition_point(|&(end, _)| end < segment.text_bytes))
        } else {
            Tier::Top
        };
        tiers.entry((tier, segment.is_ahead)).or_default().push(segment);
    }
    let ids = |run: &[Segment]| run.iter().map(|segment| segment.object.id).collect();
    let mut runs = Vec::new();
    for ((tier, _), mut segments) in tiers {
        let (times, enough) = match tier {
            Tier::Compacted => (1, 2),
            Tier::Lower(at) => (TOP_LEAST_INPUTS, TIERS[at].1),
            Tier::Top => (1, MAX_INPUTS),
        };
        segments.sort_by_key(|segment| segment.last_start);
        let mut run = Vec::new();
        for segment in segments {
            run.push(segment.clone());
            if !caps.fit(&run, times) {
                let full: Vec<_> = run.drain(..run.len() - 1).collect();
                runs.extend((full.len() > 1).then(|| ids(&full)));
            }
        }
        runs.extend((run.len() >= enough).then(|| ids(&run)));
    }
    runs
}

/// Segments that should be written again by themselves.
fn rewrites(view: &View, free: &[&Sealed]) -> Vec<u128> {
    let settings = &view.settings;
    let listed: BTreeSet<u128> =
        view.directories.values().flat_map(|listing| listing.segments.iter().copied()).collect();
    // Expired spans are hidden at once. They leave a segment that is only partly expired this much later.
    let slack = settings.retention.map_or(0, |retention| (retention.as_secs() / 4).clamp(60, 86_400) * 1_000_000_000);
    let stale = |sealed: &Sealed| {
        let segment = &sealed.segment;
        let mostly_replaced =
            segment.standing < segment.spans - segment.spans / 4 && segment.last_replaced <= settings.horizon;
        mostly_replaced
            || segment.first_start.saturating_add(slack) < settings.retain_from
            || settings.former_cutoffs.iter().any(|&(to, from)| segment.last_saved <= to && segment.first_start < from)
            || !listed.contains(&sealed.id())
    };
    let mut due: BTreeSet<_> = free.iter().filter(|sealed| stale(sealed)).map(|sealed| sealed.id()).collect();
    if view.marks.len() > MAX_MARKS {
        let sealed_through = view.sealed_through();
        let marks = |sealed: &Sealed| {
            let new = |replaced| replaced > sealed.marked_through && replaced <= sealed_through;
            view.marks_within(sealed.bounds()).filter(|mark| new(mark.replaced) && mark.replaced != mark.saved).count()
        };
        let mut marked: Vec<_> =
            free.iter().map(|sealed| (marks(sealed), sealed.id())).filter(|&(marks, _)| marks > 0).collect();
        marked.sort_unstable();
        let mut left: usize = marked.iter().map(|&(marks, _)| marks).sum();
        while let Some((marks, id)) = marked.pop().filter(|_| left > MAX_MARKS) {
            due.insert(id);
            left -= marks;
        }
    }
    due.into_iter().collect()
}

/// Directories of final segments are merged within levels that grow fourfold. The higher its level, the older one is.
fn directory_merges(view: &View, caps: &Caps, busy: &BTreeSet<u128>) -> Vec<Inputs> {
    let (mut due, mut pools) = (Vec::new(), BTreeMap::<Option<usize>, Vec<_>>::new());
    for (&id, listing) in view.directories.iter().filter(|(id, _)| !busy.contains(id)) {
        let live: Vec<_> = listing.segments.iter().filter_map(|id| Some(&view.segments.get(id)?.segment)).collect();
        let len = listing.directory.object.len;
        let level = LEVELS.partition_point(|&end| end <= len);
        if 2 * live.len() <= listing.segments.len() {
            due.push(Inputs::Directories(vec![id]));
        } else if level < LEVELS.len() {
            let is_settled = level > 0 || 2 * live.iter().filter(|segment| caps.is_final(segment)).count() > live.len();
            // Those of about one size go by time, in case there are too many for one merge.
            let rank = (len.max(1).ilog2(), live.iter().map(|segment| segment.last_start).max());
            pools.entry(is_settled.then_some(level)).or_default().push((rank, &**listing));
        }
    }
    for (level, mut pool) in pools {
        let most = if level.is_some() { DIRECTORIES.0 } else { DIRECTORIES.1 };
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
        let len = listing.directory.object.len;
        inputs.push(live_columns(view, listing));
        let worthwhile = inputs.len() <= wanted || len <= bytes.max(256 << 10);
        if !worthwhile || bytes + len > MAX_DIRECTORY_BYTES || directory_memory(&inputs) > caps.memory {
            return inputs.len() - 1;
        }
        bytes += len;
    }
    inputs.len()
}

/// What merging these directories takes, beyond a usual upload.
pub fn directory_memory(inputs: &[(Directory, Vec<bool>)]) -> usize {
    let len = inputs.iter().map(|(directory, _)| directory.object.len).sum();
    Directory::merge_memory(inputs) + Upload::memory(len) - Upload::MEMORY
}

/// The least [`Caps::memory`] of a node that can do a merge.
pub fn memory(view: &View, inputs: &Inputs) -> usize {
    let ids = inputs.ids().into_iter();
    if let Inputs::Directories(_) = inputs {
        directory_memory(&Vec::from_iter(ids.filter_map(|id| Some(live_columns(view, view.directories.get(&id)?)))))
    } else {
        merge_memory(&Vec::from_iter(ids.filter_map(|id| Some(view.segments.get(&id)?.segment.clone()))))
    }
}

/// A directory, and which of its columns still have a segment.
pub fn live_columns(view: &View, listing: &Listing) -> (Directory, Vec<bool>) {
    (listing.directory.clone(), listing.segments.iter().map(|id| view.segments.contains_key(id)).collect())
}
