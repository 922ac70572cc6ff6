//! Which spans a request sees, and the extents and segments that hold them. It does no I/O, and never changes.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use tidewrack_index::{Filter, Hit, Mark, Segment};
use tidewrack_mesh::Addr;
use tidewrack_spans::{SpanKey, TraceId};

use super::wire::{Batches, Operation, Question, Stored, Target};
use crate::{
    Error,
    base::fault::Outcome,
    ledger::{Bounds, Content, Extent, Refusal, View, holds::Cutoffs},
    views::Current,
};

/// Marks that one search has on its way to searchers at most, unless one source has more.
const MARKS: usize = 250_000;
/// A search's place at the door covers this many marks.
const FEW_MARKS: usize = 4_096;

#[derive(Clone)]
pub struct Snapshot {
    pub sequence: u64,
    /// Whether its client has chosen that number, so that it must keep it.
    pub is_named: bool,
    pub current: Current,
    /// Whether its view comes from a read barrier that began after the request did. If not, no answer may rest on it.
    pub is_confirmed: bool,
    /// Whether tails are told their batches' sequence numbers, which a search needs if its filter has one.
    pub numbers_batches: bool,
    /// The present cutoff, if it goes by an earlier page's.
    pub later_cutoff: u64,
    extents: Vec<(u64, Arc<Extent>, Bounds)>,
    /// The objects of the segments that are no part of it.
    left_out: Arc<BTreeSet<u128>>,
    /// If it is of unsealed spans: they were all saved after the first sequence number, and others may have been up to the second.
    pub saved_after: u64,
    others_through: Option<u64>,
}

impl Snapshot {
    /// The newest that a view has, or the one with a `sequence` number.
    pub fn new(current: Current, sequence: Option<u64>) -> Outcome<Self> {
        let view = &current.view;
        let (is_named, sequence) = (sequence.is_some(), sequence.unwrap_or(view.sequence));
        if !(view.settings.horizon..=view.sequence).contains(&sequence) {
            return Err(Error::CursorExpired.into());
        }
        if !view.settings.lost.is_empty() || view.is_replaying() {
            return Err(Refusal::Repairing.into());
        }
        Ok(Self {
            sequence,
            is_named,
            is_confirmed: true,
            numbers_batches: false,
            later_cutoff: 0,
            extents: view.fresh.extents.bounded().map(|(&id, extent, bounds)| (id, extent.clone(), bounds)).collect(),
            left_out: Arc::default(),
            saved_after: 0,
            others_through: None,
            current,
        })
    }

    /// Narrowed as one of an earlier view was.
    pub fn in_place_of(self, earlier: &Self) -> Self {
        let Self { is_named, numbers_batches, saved_after, others_through, .. } = *earlier;
        Self { left_out: earlier.left_out.clone(), is_named, numbers_batches, saved_after, others_through, ..self }
    }

    /// Only the spans of its view's `current` unsealed part.
    pub fn unsealed(self, current: Current) -> Self {
        let view = &self.current.view;
        let extents = Vec::from_iter(current.view.fresh.extents.iter().map(|(&id, it)| (id, it.clone(), it.bounds())));
        let first =
            extents.iter().filter(|(id, ..)| !view.fresh.extents.contains_key(id)).map(|(.., it)| it.saved.0).min();
        let earlier =
            view.layout.segments.values().filter(|it| first.is_none_or(|first| it.segment.last_saved < first));
        let left_out = Arc::new(earlier.map(|sealed| sealed.id()).collect());
        let saved_after = extents.iter().map(|(.., it)| it.saved.0 - 1).fold(self.sequence, u64::min);
        let others_through =
            view.layout.segments.values().map(|it| it.segment.last_saved).max().filter(|&last| last > saved_after);
        Self { left_out, saved_after, others_through, extents, current, ..self }
    }

    /// Shares out its extents among snapshots that each have up to so many bytes, or one extent. It must have no segments.
    pub fn divided(&self, bytes: u64) -> Vec<Self> {
        let mut held = 0;
        let groups = self.extents.chunk_by(|(_, last, _), (_, next, _)| {
            held += last.content.bytes;
            let fits = held + next.content.bytes <= bytes;
            held *= u64::from(fits);
            fits
        });
        groups.map(|extents| Self { extents: extents.to_vec(), ..self.clone() }).collect()
    }

    /// With the spans of an earlier view, and `with_notes` its notes, if they are all still stored.
    pub fn back_to(self, earlier: &Self, with_notes: bool) -> Option<Self> {
        if self.has_all_of(earlier, 0, with_notes) {
            return Some(self);
        }
        let (view, before) = (&self.current.view, &earlier.current.view);
        let is_stored = view.deletions == before.deletions
            && stores_expired(view, before)
            && (!with_notes || stores_expired_notes(view, before));
        is_stored.then(|| self.by_cutoffs(before.settings.cutoffs()))
    }

    /// With as many of the spans that have expired since an earlier view as are still stored, if it can tell which of those stood.
    pub fn reaching_back_to(self, earlier: &Self) -> Self {
        let before = &earlier.current.view;
        if can_judge_expired(&self.current.view, before) { self.by_cutoffs(before.settings.cutoffs()) } else { self }
    }

    /// Whether it was to be of [unsealed](Self::unsealed) spans, and now has segments that may hold others.
    pub fn may_have_others(&self) -> bool {
        let mut read =
            self.current.view.layout.segments.values().filter(|sealed| !self.left_out.contains(&sealed.id()));
        self.others_through.is_some_and(|last| read.any(|sealed| sealed.segment.first_saved <= last))
    }

    /// With the spans that have expired since these cutoffs. They must all be stored still.
    pub fn by_cutoffs(&self, Cutoffs { retain_from, former }: Cutoffs) -> Self {
        // Other requests share the catalog, which must come from the real view.
        self.current.catalog();
        let mut snapshot = self.clone();
        let settings = Arc::make_mut(&mut Arc::make_mut(&mut snapshot.current.view).settings);
        (settings.retain_from, settings.former_cutoffs) = (retain_from, former);
        snapshot
    }

    /// Whether no span from a `start` on, and `with_notes` no note, has been deleted, has expired or has come back since an earlier view.
    pub fn has_all_of(&self, earlier: &Self, start: u64, with_notes: bool) -> bool {
        let first = if with_notes { 0 } else { *earlier.starts(&Filter::default()).start() };
        let changes = |it: &Self| (it.current.view.deletions, it.current.view.settings.probation.corrections);
        changes(self) == changes(earlier) && self.cutoff() <= earlier.cutoff().max(first).max(start)
    }

    pub fn segments(&self) -> u32 {
        self.current.catalog().segments.len() as u32
    }

    pub fn extent(&self, source: u32) -> Option<&Extent> {
        Some(&self.extents[source.checked_sub(self.segments())? as usize].1)
    }

    pub fn is_open(&self, tail: u32) -> bool {
        self.extent(tail).is_some_and(|extent| !extent.closed)
    }

    pub fn extent_id(&self, tail: u32) -> u64 {
        self.extents[(tail - self.segments()) as usize].0
    }

    pub fn writer(&self, tail: u32) -> Option<&Addr> {
        self.extent(tail)?.replicas.first()
    }

    pub fn bounds(&self, source: u32) -> Bounds {
        match source.checked_sub(self.segments()) {
            Some(extent) => self.extents[extent as usize].2,
            None => self.current.catalog().segments.outlines()[source as usize].bounds,
        }
    }

    /// All of its spans that start before this have expired, and none that was visible and starts later.
    pub fn cutoff(&self) -> u64 {
        self.current.view.settings.cutoff_for(self.sequence)
    }

    /// The filter, without the times that have expired.
    pub fn retained(&self, filter: &Filter) -> Filter {
        Filter { start: filter.start.max(self.current.view.settings.retain_from), ..filter.clone() }
    }

    /// The extents and the segments that can hold a span of this snapshot, or a note if the filter asks for those, within its times.
    pub fn sources(&self, filter: &Filter) -> (Vec<u32>, Vec<u32>) {
        let (times, wants_notes) = (filter.starts(), filter.notes.is_some());
        let relevant = |&source: &u32| {
            let Bounds { starts, saved } = self.bounds(source);
            let start = self.current.view.settings.cutoff_for(saved.1).max(*times.start());
            saved.0 <= self.sequence && saved.1 > filter.saved_after && starts.1 >= start && starts.0 <= *times.end()
        };
        // The starts of notes are no times.
        let has_expired =
            |segment: &Segment| segment.last_time() < self.current.view.settings.cutoff_for(segment.last_saved);
        let segments = self.current.catalog().segments.within(times.clone()).filter(|(at, outline)| {
            outline.has_notes == wants_notes
                && relevant(at)
                && !(wants_notes && has_expired(&self.current.catalog().segments[*at as usize].segment))
                && !self.left_out.contains(&outline.object.id)
        });
        let segments = segments.map(|(at, _)| at).collect();
        let has_any = |content: &Content| 0 < if wants_notes { content.notes } else { content.without_notes() };
        let extents = (self.segments()..).zip(&self.extents).filter(|(_, (_, extent, _))| has_any(&extent.content));
        (extents.map(|(source, _)| source).filter(relevant).collect(), segments)
    }

    /// Start times that take in those of all the [sources](Self::sources).
    pub fn starts(&self, filter: &Filter) -> RangeInclusive<u64> {
        let (extents, segments) = self.sources(filter);
        let each = extents.into_iter().chain(segments).map(|source| self.bounds(source).starts);
        let (first, last) = each.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or_default();
        first..=last
    }

    /// The deleted traces that its sources may still show, in order.
    pub fn deleted(&self) -> Arc<[TraceId]> {
        self.current.view.deleted_since(self.current.view.settings.buried_through).into()
    }

    pub fn is_deleted(&self, trace: &TraceId) -> bool {
        let view = &self.current.view;
        view.purging.get(trace).is_some_and(|&number| number > view.settings.buried_through)
    }

    pub fn question(&self, operator: impl Into<Operation>) -> Arc<Question> {
        let (view, operation) = (&self.current.view, operator.into());
        Arc::new(Question { team: view.team, snapshot: self.sequence, deleted: self.deleted(), operation })
    }

    /// Cuts sources into groups whose marks may be copied at once, each with their number. Only a mass of replacements
    /// makes more than one, or leaves enough marks to be counted.
    pub fn by_marks<'a>(&self, sources: &'a [u32]) -> Vec<(&'a [u32], usize)> {
        let (view, mut groups, mut first, mut marks) = (&self.current.view, Vec::new(), 0, 0);
        for (at, &source) in sources.iter().enumerate().filter(|_| view.fresh.marks.len() > FEW_MARKS) {
            let more = view.fresh.marks_within(self.bounds(source)).count();
            if marks > 0 && marks + more > MARKS {
                groups.push((&sources[first..at], marks));
                (first, marks) = (at, 0);
            }
            marks += more;
        }
        groups.push((&sources[first..], if marks > FEW_MARKS { marks } else { 0 }));
        groups
    }

    pub fn target(&self, source: u32) -> Arc<Target> {
        let marks =
            self.current.view.fresh.marks_within(self.bounds(source)).filter(|mark| mark.replaced <= self.sequence);
        self.target_with(source, marks.collect(), &[])
    }

    /// One for each volume of these segments.
    pub fn volume_targets(&self, segments: &[u32]) -> Vec<Arc<Target>> {
        let (catalog, mut by_volume) = (self.current.catalog(), BTreeMap::<u32, Vec<_>>::new());
        for &segment in segments {
            if let Some((volume, column)) = catalog.segments.outlines()[segment as usize].volume {
                by_volume.entry(volume).or_default().push((column, self.target(segment)));
            }
        }
        let target = |(volume, columns): (u32, Vec<(u32, Arc<Target>)>)| {
            let (tag, volume) = (columns[0].1.tag, catalog.volumes[volume as usize].volume.clone());
            let stored = Stored::Volume { volume, columns };
            Arc::new(Target { tag, stored, marks: Vec::new(), retain_from: 0, places: Vec::new(), span_bytes: 0 })
        };
        by_volume.into_iter().map(target).collect()
    }

    /// A target that may take replaced copies for standing ones. That is no matter if it names its hits.
    pub fn unmarked_target(&self, source: u32, hits: &[&Hit]) -> Arc<Target> {
        self.target_with(source, Vec::new(), hits)
    }

    fn target_with(&self, source: u32, marks: Vec<Mark>, hits: &[&Hit]) -> Arc<Target> {
        let stored = match source.checked_sub(self.segments()) {
            Some(extent) => {
                let (id, extent, _) = &self.extents[extent as usize];
                let batches = match marks.is_empty() && !self.numbers_batches {
                    true => Batches::counted(extent, self.sequence),
                    false => Batches::Numbered(extent.visible()),
                };
                Stored::Extent { id: *id, batches }
            }
            None => Stored::Segment(self.current.catalog().segments[source as usize].segment.clone()),
        };
        let retain_from = self.current.view.settings.cutoff_for(self.bounds(source).saved.1);
        let (places, span_bytes) =
            (hits.iter().map(|hit| hit.place.clone()).collect(), hits.iter().map(|hit| hit.size).sum());
        Arc::new(Target { tag: source, stored, marks, retain_from, places, span_bytes })
    }

    /// Whether some copy of a span has a mark that its source must be told of.
    pub fn is_marked(&self, key: &SpanKey) -> bool {
        self.current.view.fresh.marks.starting_at(&(*key, 0)).next().is_some_and(|((marked, _), _)| marked == key)
    }
}

/// Whether the spans that have expired since an earlier view go by one cutoff, and had no marks to lose.
fn can_judge_expired(view: &View, earlier: &View) -> bool {
    [view, earlier].iter().all(|view| view.settings.former_cutoffs.is_empty())
        && earlier.fresh.marks.iter().next().is_none_or(|((key, _), _)| key.start >= view.settings.retain_from)
}

/// Whether they are also still stored as they were.
fn stores_expired(view: &View, earlier: &View) -> bool {
    let (old, new) = (earlier.settings.retain_from, view.settings.retain_from);
    let has_none = |Bounds { starts, .. }| starts.1 < old || starts.0 >= new;
    can_judge_expired(view, earlier)
        && earlier
            .fresh
            .extents
            .iter()
            .all(|(id, extent)| has_none(extent.bounds()) || view.fresh.extents.contains_key(id))
        && earlier
            .layout
            .segments
            .iter()
            .all(|(id, sealed)| has_none(sealed.bounds()) || view.layout.segments.contains_key(id))
}

/// The same for notes. The ledger does not know when an extent's were saved.
fn stores_expired_notes(view: &View, earlier: &View) -> bool {
    let has_none = |first: Option<u64>| first.is_none_or(|first| first >= view.settings.retain_from);
    earlier.fresh.extents.iter().all(|(id, extent)| extent.content.notes == 0 || view.fresh.extents.contains_key(id))
        && earlier
            .layout
            .segments
            .iter()
            .all(|(id, it)| has_none(it.segment.first_noted) || view.layout.segments.contains_key(id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Settings;

    #[test]
    fn an_earlier_cutoff_can_be_kept_while_the_spans_between_have_not_moved() {
        let view = |retain_from, extents: &[u64]| {
            let extent = |&first_start: &u64| {
                let content = Content { spans: 2, bytes: 1, first_start, last_start: first_start + 9, notes: 0 };
                let (replicas, saved, closed, outdated) = (Vec::new(), vec![1], false, false);
                let extent = Extent { replicas, roster: 0, opened: 0, deletions: 0, closed, saved, content, outdated };
                (first_start, Arc::new(extent))
            };
            let settings = Arc::new(Settings { retain_from, ..Settings::default() });
            View {
                settings,
                fresh: crate::ledger::Fresh { extents: extents.iter().map(extent).collect(), ..Default::default() },
                ..View::default()
            }
        };
        let mut earlier = view(12, &[0, 10, 20]);
        assert!(stores_expired(&view(15, &[10]), &earlier));
        assert!(!stores_expired(&view(15, &[0, 20]), &earlier));
        assert!(!stores_expired(&view(21, &[10]), &earlier));
        earlier.fresh.marks.insert((SpanKey { start: 13, ..SpanKey::default() }, 1), 2);
        assert!(!stores_expired(&view(15, &[10]), &earlier));
    }
}
