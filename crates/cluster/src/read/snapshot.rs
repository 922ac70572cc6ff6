//! One request's snapshot, and the extents and segments that hold it.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewrack_engine::{LONGEST_READ, Late, Stage, Stats, Wait, Work};
use tidewrack_index::{Filter, Hit, Mark, Search, Segment};
use tidewrack_mesh::Addr;
use tidewrack_spans::{SpanKey, TraceId};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    MARKS, Reading,
    searcher::{Operation, Question},
    spill::Scratch,
    started::Started,
    target::{Batches, Stored, Target},
};
use crate::{
    Caller, Error,
    base::fault::{Fault, Outcome},
    ledger::{Bounds, Content, Extent, Refusal, View, holds::Cutoffs},
    members::Placement,
    views::{Current, Searchers},
};

/// Planning again stops after this long, unless the team's layout keeps changing.
const PATIENCE: Duration = Duration::from_millis(1_500);
const REPLANS: usize = 8;
/// A read that has lost so much time by starting again might have kept to its limit otherwise.
const SETBACK: Duration = Duration::from_secs(2);
/// It gives up so long before that limit, at which the node that took the request would call it too long for good.
const LAST_WORD: Duration = Duration::from_millis(500);
/// A search's place at the door covers this many marks.
const FEW_MARKS: usize = 4_096;

/// The team's spans as of one sequence number, without what one view hides as deleted or expired, and where that view
/// has them. A later view does as well, if it hides no more.
///
/// Sources are numbered: the catalog's segments first, then the extents.
pub struct Snapshot {
    pub reading: Arc<Reading>,
    pub work: Work,
    pub sequence: u64,
    /// Whether its client has chosen that number, so that it must keep it.
    pub is_named: bool,
    pub current: Current,
    /// Whether its view comes from a read barrier that began after the request did. If not, no answer may rest on it.
    pub is_confirmed: bool,
    /// A search that began before the barrier was back, until its plan takes that over.
    pub started: Mutex<Option<(Arc<Search>, Arc<Started>)>>,
    pub placement: Arc<Placement>,
    /// Picks among the owners of a large segment.
    pub turn: u64,
    /// Whether tails are told their batches' sequence numbers, which a search needs if its filter has one.
    pub numbers_batches: bool,
    /// Whether the request has read notes, so that their expiry matters to it.
    pub has_read_notes: Arc<Mutex<bool>>,
    /// The present cutoff, if it goes by an [earlier page's](super::verdicts).
    pub later_cutoff: u64,
    caller: Caller,
    extents: Vec<(u64, Arc<Extent>, Bounds)>,
    /// The objects of the segments that are no part of it.
    left_out: Arc<BTreeSet<u128>>,
    /// If it is of unsealed spans: they were all saved after the first sequence number, and others may have been up to the second.
    pub saved_after: u64,
    others_through: Option<u64>,
    /// The segments that were searched.
    pub read: Mutex<BTreeSet<u32>>,
    /// The tails for which another holder is asked before their late writer.
    pub passed_on: Mutex<BTreeSet<u32>>,
    /// What other nodes have spent.
    pub remote: Arc<Mutex<Stats>>,
    /// For what its scans can't hold in memory.
    pub scratch: Scratch,
    /// The same spans in a later view, once a [step](Self::step) has found that they have moved.
    newer: Mutex<Option<Arc<Snapshot>>>,
}

impl Reading {
    /// A new temporary file.
    pub(super) fn scratch(&self) -> Scratch {
        Scratch::new(&self.cx.config.scratch, &self.spilled, &self.cx.space)
    }
}

impl Snapshot {
    /// Takes the newest snapshot, or an earlier one that a cursor names.
    pub async fn take(reading: &Arc<Reading>, caller: &Caller, work: &Work, sequence: Option<u64>) -> Outcome<Self> {
        let step = work.trail().step();
        let mut current = reading.views.view_for(caller).await?;
        step.was(Stage::Barrier);
        step.waited_for(Wait::Transit);
        // A rescue can't wait for the bucket.
        if !caller.rescuing
            && let Some(oldest) = work.within(reading.views.expiry.oldest_overdue(&current.view)).await??
        {
            current = work.within(reading.views.caught_up(caller.team, oldest)).await??;
        }
        Self::of(reading, caller, work, current, sequence)
    }

    /// The last view that this node had, if the caller's key was valid then.
    pub fn unconfirmed(reading: &Arc<Reading>, caller: &Caller, work: &Work) -> Option<Self> {
        let last = Self::of(reading, caller, work, reading.views.last_for(caller)?, None).ok()?;
        Some(Self { is_confirmed: false, ..last })
    }

    fn of(
        reading: &Arc<Reading>,
        caller: &Caller,
        work: &Work,
        current: Current,
        sequence: Option<u64>,
    ) -> Outcome<Self> {
        let (view, placement) = (&current.view, reading.members.placement());
        let (is_named, sequence) = (sequence.is_some(), sequence.unwrap_or(view.sequence));
        if !(view.settings.horizon..=view.sequence).contains(&sequence) {
            return Err(Error::CursorExpired.into());
        }
        if !view.settings.lost.is_empty() || view.is_replaying() {
            return Err(Refusal::Repairing.into());
        }
        Ok(Self {
            reading: reading.clone(),
            work: work.clone(),
            sequence,
            is_named,
            is_confirmed: true,
            numbers_batches: false,
            started: Mutex::default(),
            turn: reading.cx.random.number(),
            extents: view.extents.bounded().map(|(&id, extent, bounds)| (id, extent.clone(), bounds)).collect(),
            caller: *caller,
            left_out: Arc::default(),
            saved_after: 0,
            others_through: None,
            read: Mutex::default(),
            passed_on: Mutex::default(),
            remote: Arc::default(),
            scratch: reading.scratch(),
            has_read_notes: Arc::default(),
            later_cutoff: 0,
            newer: Mutex::default(),
            placement,
            current,
        })
    }

    /// Only the spans that are unsealed, or whose seals a restore may lack. They can be read without the bucket. If it is
    /// planned again, the segments that may hold them are read too, and have others.
    pub async fn unsealed(self) -> Outcome<Self> {
        let view = &self.current.view;
        let current = self.reading.views.unsealed_part(view).await?;
        let extents = Vec::from_iter(current.view.extents.iter().map(|(&id, it)| (id, it.clone(), it.bounds())));
        let first = extents.iter().filter(|(id, ..)| !view.extents.contains_key(id)).map(|(.., it)| it.saved.0).min();
        let earlier = view.segments.values().filter(|it| first.is_none_or(|first| it.segment.last_saved < first));
        let left_out = Arc::new(earlier.map(|sealed| sealed.id()).collect());
        let saved_after = extents.iter().map(|(.., it)| it.saved.0 - 1).fold(self.sequence, u64::min);
        let others_through =
            view.segments.values().map(|it| it.segment.last_saved).max().filter(|&last| last > saved_after);
        Ok(Self { left_out, saved_after, others_through, extents, current, ..self })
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
        let whole = || self.by_cutoffs(self.current.view.settings.cutoffs());
        groups.map(|extents| Self { extents: extents.to_vec(), ..whole() }).collect()
    }

    /// Takes a snapshot and reads it, again whenever data has moved meanwhile.
    pub async fn read<T, F: Future<Output = Outcome<T>>>(
        reading: &Arc<Reading>,
        caller: &Caller,
        work: &Work,
        sequence: Option<u64>,
        read: impl Fn(Arc<Self>) -> F,
    ) -> Outcome<T> {
        Self::take(reading, caller, work, sequence).await?.read_with(sequence.is_none(), read).await
    }

    /// The same for one that has been taken. If it `may_move_on`, it need not keep its sequence number.
    pub async fn read_with<T, F: Future<Output = Outcome<T>>>(
        self,
        may_move_on: bool,
        read: impl Fn(Arc<Self>) -> F,
    ) -> Outcome<T> {
        let (mut snapshot, began) = (Arc::new(self), Instant::now());
        for replans in 0.. {
            let outcome = match replans > 0 && began.elapsed() >= SETBACK {
                true => Box::pin(after_setback(&snapshot.work, read(snapshot.clone()))).await,
                false => read(snapshot.clone()).await,
            };
            match outcome {
                Err(fault) if may_move_on => snapshot = Arc::new(snapshot.start_again(fault, replans).await?),
                Err(fault) => snapshot = Arc::new(snapshot.replan(fault, replans).await?),
                done => return done,
            }
        }
        unreachable!("replanning gives up")
    }

    /// Takes one step of a long read. If data has moved, only this step is taken again, and later ones start from the new view.
    /// So what it returns must not name sources.
    pub async fn step<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        step: impl Fn(Arc<Self>) -> F,
    ) -> Outcome<T> {
        for replans in 0.. {
            let latest = self.newer.lock().clone().unwrap_or_else(|| self.clone());
            let fault = match step(latest.clone()).await {
                Err(fault) => fault,
                done => return done,
            };
            // If the earlier steps have counted spans that are now gone, the whole read has to start again.
            let newer = latest.replan(fault.clone(), replans).await?.back_to(self).ok_or(fault)?;
            *self.newer.lock() = Some(Arc::new(newer));
        }
        unreachable!("replanning gives up")
    }

    /// With the spans of an earlier view, if they are all still stored.
    fn back_to(self, earlier: &Self) -> Option<Self> {
        if self.has_all_of(earlier) {
            return Some(self);
        }
        let (view, before) = (&self.current.view, &earlier.current.view);
        let is_stored = view.deletions == before.deletions
            && stores_expired(view, before)
            && (!*earlier.has_read_notes.lock() || stores_expired_notes(view, before));
        is_stored.then(|| self.by_cutoffs(before.settings.cutoffs()))
    }

    /// With as many of the spans that have expired since an earlier view as are still stored, if it can tell which of those stood.
    pub fn reaching_back_to(self, earlier: &Self) -> Self {
        let before = &earlier.current.view;
        if can_judge_expired(&self.current.view, before) { self.by_cutoffs(before.settings.cutoffs()) } else { self }
    }

    /// Whether it was to be of [unsealed](Self::unsealed) spans, and now has segments that may hold others.
    pub fn may_have_others(&self) -> bool {
        let mut read = self.current.view.segments.values().filter(|sealed| !self.left_out.contains(&sealed.id()));
        self.others_through.is_some_and(|last| read.any(|sealed| sealed.segment.first_saved <= last))
    }

    /// With the spans that have expired since these cutoffs. They must all be stored still.
    pub fn by_cutoffs(&self, Cutoffs { retain_from, former }: Cutoffs) -> Self {
        // Other requests share the catalog, which must come from the real view.
        self.current.catalog();
        let (mut current, reading) = (self.current.clone(), &self.reading);
        let settings = Arc::make_mut(&mut Arc::make_mut(&mut current.view).settings);
        (settings.retain_from, settings.former_cutoffs) = (retain_from, former);
        Self {
            reading: reading.clone(),
            work: self.work.clone(),
            placement: self.placement.clone(),
            started: Mutex::default(),
            extents: self.extents.clone(),
            left_out: self.left_out.clone(),
            has_read_notes: self.has_read_notes.clone(),
            read: Mutex::default(),
            passed_on: Mutex::default(),
            remote: self.remote.clone(),
            scratch: reading.scratch(),
            newer: Mutex::default(),
            current,
            ..*self
        }
    }

    /// Whether no span has been deleted, has expired or has come back since an earlier view.
    fn has_all_of(&self, earlier: &Self) -> bool {
        self.has_all_from(earlier, 0)
    }

    /// The same, but spans that start before this time may have expired.
    pub fn has_all_from(&self, earlier: &Self, start: u64) -> bool {
        let first = if *earlier.has_read_notes.lock() { 0 } else { *earlier.starts(&Filter::default()).start() };
        let changes = |it: &Self| (it.current.view.deletions, it.current.view.settings.probation.corrections);
        changes(self) == changes(earlier) && self.cutoff() <= earlier.cutoff().max(first).max(start)
    }

    /// Like [`Self::replan`], for a read that has given out nothing yet. An old sequence number without what was deleted
    /// or has expired since is a state that the team never had, so the snapshot then moves on as a whole.
    pub async fn start_again(&self, fault: Fault, replans: usize) -> Outcome<Self> {
        let newer = self.replan(fault, replans).await?;
        Ok(if newer.has_all_of(self) { newer } else { Self { sequence: newer.current.view.sequence, ..newer } })
    }

    /// Called with the fault of a read. If the data may only have moved, it returns the same sequence number in a newer
    /// view, which hides what was deleted or has expired since.
    pub async fn replan(&self, fault: Fault, replans: usize) -> Outcome<Self> {
        if !matches!(fault, Fault::Moved(_)) || replans >= REPLANS {
            return Err(self.lasting(fault).await);
        }
        self.reading.cx.metrics.replans.inc();
        let newer = Self::take(&self.reading, &self.caller, &self.work, Some(self.sequence)).await?;
        if newer.current.view.layout == self.current.view.layout {
            if self.work.arrived().elapsed() > PATIENCE {
                return Err(self.lasting(fault).await);
            }
            sleep(Duration::from_millis(100)).await;
        }
        // With the same turn it asks the same searchers, who have [kept](super::once) what they have found.
        let Self { turn, is_named, numbers_batches, saved_after, others_through, .. } = *self;
        Ok(Self {
            remote: self.remote.clone(),
            left_out: self.left_out.clone(),
            has_read_notes: self.has_read_notes.clone(),
            turn,
            is_named,
            numbers_batches,
            saved_after,
            others_through,
            ..newer
        })
    }

    /// A segment that is gone or corrupt, though the team still has it, is not worth asking for again.
    async fn lasting(&self, fault: Fault) -> Fault {
        let (Fault::Moved(cause) | Fault::Corrupt(cause)) = &fault else { return fault };
        let Ok(Current { view, .. }) = self.reading.views.latest(self.caller.team).await else { return fault };
        match fault.objects().into_iter().any(|id| view.segments.contains_key(&id)) {
            true => Error::Damaged(format!("{cause}; an operator must put it back into the bucket")).into(),
            false => fault,
        }
    }

    /// The team's searchers, of which the fit ones may be asked.
    pub fn searchers(&self) -> Arc<Searchers> {
        self.current.catalog().searchers(&self.reading.members, &self.placement)
    }

    pub fn segments(&self) -> u32 {
        self.current.catalog().segments.len() as u32
    }

    pub fn extent(&self, source: u32) -> Option<&Extent> {
        Some(&self.extents[source.checked_sub(self.segments())? as usize].1)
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

    /// The memory for one page of keys. A search holds a few at a time, and so does each searcher for it.
    pub fn room_for_keys(&self) -> usize {
        self.reading.cx.engine.shares().search / 10
    }

    /// The deleted traces that its sources may still show, in order.
    pub fn deleted(&self) -> Arc<[TraceId]> {
        self.current.view.deleted_since(self.current.view.settings.buried_through).into()
    }

    pub fn is_deleted(&self, trace: &TraceId) -> bool {
        let view = &self.current.view;
        view.purging.get(trace).is_some_and(|&number| number > view.settings.buried_through)
    }

    pub fn question(&self, operation: Operation) -> Arc<Question> {
        let view = &self.current.view;
        Arc::new(Question { team: view.team, snapshot: self.sequence, deleted: self.deleted(), operation })
    }

    /// Cuts sources into groups whose marks may be copied at once, each with their number. Only a mass of replacements
    /// makes more than one, or leaves enough marks to be counted.
    pub fn by_marks<'a>(&self, sources: &'a [u32]) -> Vec<(&'a [u32], usize)> {
        let (view, mut groups, mut first, mut marks) = (&self.current.view, Vec::new(), 0, 0);
        for (at, &source) in sources.iter().enumerate().filter(|_| view.marks.len() > FEW_MARKS) {
            let more = view.marks_within(self.bounds(source)).count();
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
        let marks = self.current.view.marks_within(self.bounds(source)).filter(|mark| mark.replaced <= self.sequence);
        self.target_with(source, marks.collect(), &[])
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
        self.current.view.marks.starting_at(&(*key, 0)).next().is_some_and(|((marked, _), _)| marked == key)
    }

    /// What the request has cost on all nodes.
    pub fn stats(&self) -> Stats {
        let mut stats = Stats { queued: self.work.past().waited, ..self.work.stats() };
        stats.add(*self.remote.lock());
        stats
    }
}

/// Runs a read that has started again. If it then takes too long, that says nothing about another try.
async fn after_setback<T>(work: &Work, read: impl Future<Output = Outcome<T>>) -> Outcome<T> {
    let mut read = std::pin::pin!(read);
    // A read in several parts has a new limit for each.
    while let Some(end) = Some(work.arrived() + LONGEST_READ - LAST_WORD).filter(|&end| end > Instant::now()) {
        match timeout_at(end, &mut read).await {
            Ok(Err(fault)) if fault == Late::TooLong(LONGEST_READ).into() => break,
            Ok(outcome) => return outcome,
            Err(_) => {}
        }
    }
    Err(Fault::unavailable("the search had to start again, since spans were deleted or expired, and ran out of time"))
}

/// Whether the spans that have expired since an earlier view go by one cutoff, and had no marks to lose.
fn can_judge_expired(view: &View, earlier: &View) -> bool {
    [view, earlier].iter().all(|view| view.settings.former_cutoffs.is_empty())
        && earlier.marks.iter().next().is_none_or(|((key, _), _)| key.start >= view.settings.retain_from)
}

/// Whether they are also still stored as they were.
fn stores_expired(view: &View, earlier: &View) -> bool {
    let (old, new) = (earlier.settings.retain_from, view.settings.retain_from);
    let has_none = |Bounds { starts, .. }| starts.1 < old || starts.0 >= new;
    can_judge_expired(view, earlier)
        && earlier.extents.iter().all(|(id, extent)| has_none(extent.bounds()) || view.extents.contains_key(id))
        && earlier.segments.iter().all(|(id, sealed)| has_none(sealed.bounds()) || view.segments.contains_key(id))
}

/// The same for notes. The ledger does not know when an extent's were saved.
fn stores_expired_notes(view: &View, earlier: &View) -> bool {
    let has_none = |first: Option<u64>| first.is_none_or(|first| first >= view.settings.retain_from);
    earlier.extents.iter().all(|(id, extent)| extent.content.notes == 0 || view.extents.contains_key(id))
        && earlier.segments.iter().all(|(id, it)| has_none(it.segment.first_noted) || view.segments.contains_key(id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Settings;

    #[tokio::test(start_paused = true)]
    async fn a_read_that_started_again_is_not_refused_for_good_for_its_length() {
        let work = crate::test_engine().work(1, tidewrack_engine::Class::Search);
        let is_passing = |outcome: Outcome<()>| matches!(outcome, Err(Fault::Final(Error::Unavailable(_))));
        assert!(is_passing(after_setback(&work, async { Err(Late::TooLong(LONGEST_READ).into()) }).await));
        assert!(!is_passing(after_setback(&work, async { Err(Late::TooLarge.into()) }).await));
        assert!(is_passing(after_setback(&work, std::future::pending()).await));
        assert!(work.arrived().elapsed() < LONGEST_READ);
    }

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
            View { settings, extents: extents.iter().map(extent).collect(), ..View::default() }
        };
        let mut earlier = view(12, &[0, 10, 20]);
        assert!(stores_expired(&view(15, &[10]), &earlier));
        assert!(!stores_expired(&view(15, &[0, 20]), &earlier));
        assert!(!stores_expired(&view(21, &[10]), &earlier));
        earlier.marks.insert((SpanKey { start: 13, ..SpanKey::default() }, 1), 2);
        assert!(!stores_expired(&view(15, &[10]), &earlier));
    }
}
