//! Which segments, directories and volumes to merge. It is a pure function of a team's view.

mod directories;
mod long_merges;
mod rewrites;
#[cfg(test)]
mod tests;
mod volumes;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter::repeat_n,
    slice,
};

use serde::{Deserialize, Serialize};
use tidewrack_index::{
    Part, Segment,
    directory::Directory,
    merge_memory,
    volume::{self, Volume},
};
use tidewrack_mesh::Addr;

pub use self::directories::{forget_keepers, is_keepable};
pub use self::rewrites::MOST_DEAD;
pub(super) use self::volumes::volume_jobs;
use self::{directories::directory_merges, long_merges::long_merge_jobs, rewrites::rewrites};
use super::{Inputs, Sealed, View};
use crate::Shelving;

/// The distinct text of the largest segment. Positions within one are 32 bits.
const MAX_TEXT: u64 = 3 << 30;
const MAX_INPUTS: usize = 32;
/// Tiers of distinct text: each one's upper end, and how many of its segments, with how much text together, are merged at once. Small merges
/// cost little and are done early. Seals have up to about 40 MB. Their merge indexes them, and leaves these tiers even if it drops a third as
/// repeats. So the next is their last, and takes that index over. See `journal/index-once.md`.
const TIERS: [(u64, usize, u64); 3] = [(512 << 10, 4, 0), (4 << 20, 6, 0), (64 << 20, 12, 96 << 20)];
/// Those tiers merge no more text than this, so that the filter is small enough for a
/// [keeper](super::Listing::keeper).
const KEPT_TEXT: u64 = 300 << 20;
/// A segment is in the top tier if it is past those, or if fewer than so many fit the caps. That waits until it can fill a segment.
const TOP_INPUTS: usize = 16;
/// The other tiers make segments of which so many fit the caps, so that the top tier's are three quarters full at least.
const TOP_LEAST_INPUTS: usize = 4;

/// The limits on one merge.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Caps {
    pub spans: u32,
    pub memory: usize,
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub shelving: Shelving,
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
    merges_keeping_apart(view, caps, &BTreeSet::new())
}

/// The same, if some segments may only be rewritten by themselves, and get no column.
pub fn merges_keeping_apart(view: &View, caps: &Caps, apart: &BTreeSet<u128>) -> Vec<Inputs> {
    let mut busy = view.busy();
    let mut free: Vec<&Sealed> = view.layout.segments.values().map(|sealed| &**sealed).collect();
    free.retain(|sealed| !sealed.damaged && !busy.contains(&sealed.id()));
    let mut outdated: Vec<_> = free.extract_if(.., |sealed| sealed.segment.is_outdated()).collect();
    let may_join = |sealed: &&Sealed| !view.settings.keeps_apart(sealed.expiring()) && !apart.contains(&sealed.id());
    let together = Vec::from_iter(free.iter().copied().filter(may_join));
    let runs = runs(&together, view, caps);
    busy.extend(runs.iter().flatten());
    // A merge of segments reads their filters, and leaves them of no use.
    let read = view
        .layout
        .directories
        .iter()
        .filter(|(_, listing)| matches!(listing.segments[..], [only] if busy.contains(&only)));
    busy.extend(Vec::from_iter(read.map(|(id, _)| id)));
    let (mut due, [urgent, further]) = (directory_merges(view, caps, &busy), long_merge_jobs(view, &busy));
    due.extend(urgent);
    due.extend(runs.into_iter().map(Inputs::Segments));
    free.retain(|sealed| !busy.contains(&sealed.id()));
    let rewritten = rewrites(view, &free);
    busy.extend(&rewritten);
    due.extend(rewritten.into_iter().map(|id| Inputs::Segments(vec![id])));
    due.extend(volume_jobs(view, caps, [&busy, apart]));
    due.extend(further);
    // They come last, so that the small segments which they become don't pile up.
    outdated.sort_by_key(|sealed| Reverse(sealed.segment.last_saved));
    due.extend(outdated.iter().map(|sealed| Inputs::Segments(vec![sealed.id()])));
    due
}

/// Runs of segments of one tier that are neighbours in time. Spans with odd times stay apart, as do notes.
fn runs(free: &[&Sealed], view: &View, caps: &Caps) -> Vec<Vec<u128>> {
    let mut tiers = BTreeMap::<(Tier, bool, bool), Vec<&Segment>>::new();
    for segment in free.iter().map(|sealed| &sealed.segment).filter(|segment| !caps.is_final(segment)) {
        let lower = TIERS.partition_point(|&(end, ..)| end < segment.text_bytes);
        let tier = if segment.last_saved <= view.settings.compact_through {
            Tier::Compacted
        } else if lower < TIERS.len() && caps.fit(slice::from_ref(segment), TOP_INPUTS) {
            Tier::Lower(lower)
        } else {
            Tier::Top
        };
        tiers.entry((tier, segment.is_ahead, segment.has_notes())).or_default().push(segment);
    }
    let ids = |run: &[Segment]| run.iter().map(|segment| segment.object.id).collect();
    let text = |run: &[Segment]| run.iter().map(|segment| segment.text_bytes).sum::<u64>();
    let mut runs = Vec::new();
    for ((tier, ..), mut segments) in tiers {
        let (times, enough, least_text, most_text) = match tier {
            Tier::Compacted if compaction_gets_more(view, caps) => (1, MAX_INPUTS, 0, MAX_TEXT),
            Tier::Compacted => (1, 2, 0, MAX_TEXT),
            Tier::Lower(at) => (TOP_LEAST_INPUTS, TIERS[at].1, TIERS[at].2, KEPT_TEXT),
            Tier::Top => (1, MAX_INPUTS, 0, MAX_TEXT),
        };
        segments.sort_by_key(|segment| segment.last_start);
        let mut run = Vec::new();
        for segment in segments {
            run.push(segment.clone());
            if !caps.fit(&run, times) || text(&run) > most_text {
                let full: Vec<_> = run.drain(..run.len() - 1).collect();
                runs.extend((full.len() > 1).then(|| ids(&full)));
            }
        }
        runs.extend((run.len() >= enough && text(&run) >= least_text).then(|| ids(&run)));
    }
    runs
}

/// Whether a merge is under way whose output a compaction will merge again. What it has merged meanwhile would be, too.
fn compaction_gets_more(view: &View, caps: &Caps) -> bool {
    view.jobs.values().any(|job| {
        let Inputs::Segments(ids) = &job.inputs else { return false };
        let inputs = Vec::from_iter(ids.iter().filter_map(|id| Some(view.layout.segments.get(id)?.segment.clone())));
        let is_compacted = inputs.iter().all(|segment| segment.last_saved <= view.settings.compact_through);
        inputs.len() > 1 && is_compacted && caps.fit(&inputs, 2)
    })
}

fn writers(view: &View) -> BTreeSet<&Addr> {
    view.fresh.extents.open().filter_map(|(_, extent)| extent.replicas.first()).collect()
}

/// Whether a merge of these segments will itself be merged, and not lie idle for long. A team that has no
/// full segment and has stopped writing may never send that much.
pub fn is_interim(view: &View, segments: &[Segment], caps: &Caps) -> bool {
    let is_growing =
        !writers(view).is_empty() || view.layout.segments.values().any(|sealed| caps.is_final(&sealed.segment));
    let is_compacted = segments.iter().all(|segment| segment.last_saved <= view.settings.compact_through);
    is_growing && !is_compacted && caps.fit(segments, TOP_LEAST_INPUTS)
}

/// The segment from which a merge of these should take its words, unless it is their last. It must seldom change, since the top merge
/// takes over only the grams that all its inputs have. So it is the newest full one, or else the oldest that has grams.
pub fn lexicon<'a>(view: &'a View, segments: &[Segment], caps: &Caps) -> Option<&'a Segment> {
    if segments.len() < 2 || !caps.fit(segments, 2) {
        return None;
    }
    let whole = view.layout.segments.values().filter(|sealed| !sealed.damaged).map(|sealed| &sealed.segment);
    let mut indexed = Vec::from_iter(whole.filter(|segment| segment.parts.has(Part::Slots) && !segment.has_notes()));
    indexed.sort_by_key(|segment| segment.last_saved);
    indexed.iter().rfind(|segment| caps.is_final(segment)).or(indexed.first()).copied()
}

/// The nodes that had best do a merge, best first. Its output's filter will be small enough to keep. In format 6 it stays with its maker, and
/// a search asks the team's writers anyway. Those go first that keep the least.
pub fn keepers<'a>(view: &'a View, inputs: &Inputs) -> Vec<&'a Addr> {
    let Inputs::Segments(ids) = inputs else { return Vec::new() };
    let text: u64 =
        ids.iter().filter_map(|id| view.layout.segments.get(id)).map(|sealed| sealed.segment.text_bytes).sum();
    let mut writers = Vec::from_iter(writers(view).into_iter().filter(|_| ids.len() > 1 && text <= KEPT_TEXT));
    writers.sort_by_cached_key(|&writer| {
        let kept = view.layout.directories.values().filter(|listing| listing.keeper.as_ref() == Some(writer));
        let running =
            view.jobs.values().filter(|job| job.worker == *writer && matches!(job.inputs, Inputs::Segments(_)));
        (running.count(), kept.map(|listing| listing.directory.object.len).sum::<u64>())
    });
    writers
}

/// The least [`Caps::memory`] of a node that can do a merge.
pub fn memory(view: &View, inputs: &Inputs) -> usize {
    let of_columns = |inputs: &[(u128, Vec<bool>)]| {
        let of_volumes = || view.volumes_of(inputs).map(|columns| volume::Part::memory(&columns.inputs));
        view.columns_of(inputs).map(|columns| Directory::merge_memory(&columns.inputs)).or_else(of_volumes)
    };
    let segment = |id: &u128| view.layout.segments.get(id).map(|sealed| &sealed.segment);
    let memory = match inputs {
        Inputs::Directories(ids) | Inputs::Volumes(ids) => view.live_inputs(ids).and_then(|inputs| of_columns(&inputs)),
        Inputs::Part { merge, .. } | Inputs::Join(merge) => {
            view.merges.get(merge).and_then(|it| of_columns(&it.inputs))
        }
        Inputs::Column(id) => segment(id).map(Volume::column_memory),
        _ => Some(merge_memory(&Vec::from_iter(inputs.ids().iter().filter_map(segment).cloned()))),
    };
    memory.unwrap_or(0)
}

/// The stored length of a merge's inputs.
pub fn stored(view: &View, inputs: &Inputs) -> u64 {
    let of_segment = |id| view.layout.segments.get(id).map(|sealed| sealed.segment.object.len);
    let of_directory = |id| view.layout.directories.get(id).map(|listing| listing.directory.stored());
    let of_volume = |id| view.layout.volumes.get(id).map(|shelved| shelved.volume.stored());
    match inputs {
        Inputs::Part { merge, .. } => view.merges.get(merge).map_or(0, |merge| {
            let all = merge.inputs.iter().filter_map(|(id, _)| of_directory(id).or_else(|| of_volume(id)));
            all.sum::<u64>() / merge.parts.len() as u64
        }),
        Inputs::Segments(ids) | Inputs::Directories(ids) => {
            ids.iter().filter_map(|id| of_segment(id).or_else(|| of_directory(id))).sum()
        }
        Inputs::Column(id) => of_segment(id).unwrap_or(0),
        // A job that claims volumes only plans.
        Inputs::Extent(_) | Inputs::DeletedIds | Inputs::Found | Inputs::Join(_) | Inputs::Volumes(_) => 0,
    }
}
