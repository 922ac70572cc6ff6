//! Finds the sealed copies of a part's spans. The ledger knows the unsealed ones itself.
//!
//! Only segments whose start times cover a span can hold it, and one block of fingerprints rules each of those out. So
//! the store is read before an acknowledgment only for a true resend, or for a block that is in no cache. Start times that are
//! scattered, as in a backfill, would meet one such block after another. So the first has its whole segment's loaded, into
//! the disk cache too, which keeps what memory can't. A new segment's are loaded before writes are checked against it, and no others are.

mod deleted;
mod fingerprints;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewrack_engine::{Cause, Past, Share, Work};
use tidewrack_index::{Fingerprint, Io, Object, Reuse, Saved, pause};
use tidewrack_spans::{SpanKey, note};
use tokio::time::Instant;

pub use self::deleted::among;
use self::fingerprints::{Cached, Fingerprints, cost};
use crate::{
    base::{
        Context,
        cpu::step_unless,
        fault::{Fault, Outcome},
        objects::{Reader, USUAL_MEMORY, metered},
    },
    ledger::{Advice, Copy, Part, Sealed, TeamId, Version, View, epoch, object_maker},
    views::{Outlines, Views},
};

/// Fingerprints get this part of the memory for tails, on top of it.
const SHARE_OF_TAILS: usize = 6;
const READS_AT_ONCE: usize = 64;
/// One read ahead has this many blocks at most.
const BLOCKS_AHEAD: usize = 128;
/// What it takes to ask a segment's rows for one key.
const SUSPECT_MEMORY: usize = 192;
/// So many looks at fingerprints take less than counting their cost would.
const FEW_PROBES: usize = 256;
/// The reads of a part that comes late in a long request have this long to make some progress.
const LEAST_PATIENCE: Duration = Duration::from_millis(1_500);
/// A team that has not written here for this long loses its checker and its fingerprints.
const IDLE: Duration = Duration::from_secs(5 * 60);

/// Segments that hold every copy saved up to a sequence number. They need not be the newest.
pub struct Checker {
    /// A view's [sealed part](View::sealed_part).
    sealed: Arc<View>,
    /// Its segments in order of time, which spares a write a look at each.
    outlines: Outlines,
    /// The segments that are not new to the node: those of its first checker of the team, or of its last load ahead.
    met: Arc<Mutex<Segments>>,
}

type Segments = Arc<BTreeMap<u128, Arc<Sealed>>>;

pub struct Checkers {
    cx: Arc<Context>,
    views: Arc<Views>,
    /// Each with the time that a write last used it.
    published: Mutex<BTreeMap<TeamId, (Arc<Checker>, Instant)>>,
    refreshing: Mutex<BTreeSet<TeamId>>,
    fingerprints: Fingerprints,
}

impl Checkers {
    pub fn new(cx: &Arc<Context>, views: &Arc<Views>) -> Self {
        let engine = &cx.engine;
        let (budget, charge) = (engine.shares().tails / SHARE_OF_TAILS, engine.charge(Share::Ledger, 0));
        Self {
            fingerprints: Fingerprints::new(budget, charge),
            cx: cx.clone(),
            views: views.clone(),
            published: Mutex::default(),
            refreshing: Mutex::default(),
        }
    }

    /// Returns the team's newest checker, which may be of a later view.
    pub fn publish(&self, view: &View) -> Arc<Checker> {
        let progress = |view: &View| (view.layout.version, view.sealed_through());
        let known = match self.get(view.team) {
            Some(known) if progress(&known.sealed) >= progress(view) => return known,
            known => known,
        };
        let new = Arc::new(Checker {
            sealed: Arc::new(view.sealed_part()),
            outlines: known.as_ref().map_or(&Outlines::default(), |known| &known.outlines).updated(view),
            met: known
                .as_ref()
                .map_or_else(|| Arc::new(Mutex::new(view.layout.segments.clone())), |known| known.met.clone()),
        });
        let mut published = self.published.lock();
        let (checker, _) = published.entry(view.team).or_insert_with(|| (new.clone(), Instant::now()));
        if progress(view) > progress(&checker.sealed) {
            *checker = new;
        }
        checker.clone()
    }

    fn get(&self, team: TeamId) -> Option<Arc<Checker>> {
        self.published.lock().get(&team).map(|(checker, _)| checker.clone())
    }

    fn for_write(&self, team: TeamId) -> Option<Arc<Checker>> {
        let mut published = self.published.lock();
        let (checker, used) = published.get_mut(&team)?;
        *used = Instant::now();
        Some(checker.clone())
    }

    /// The blocks that the next writes are likely to need, unless they are in memory: those of segments that are new or were missed.
    /// Each segment's are named once, so a node whose teams' fingerprints don't fit loads none again ahead of need.
    fn missing(&self, segments: &Segments, known: &Checker) -> Vec<(Object, Vec<Range<u64>>)> {
        let (missed, mut missing) = (self.fingerprints.take_wanted(|id| segments.contains_key(&id)), Vec::new());
        let met = std::mem::replace(&mut *known.met.lock(), segments.clone());
        let mut known = met.keys().peekable();
        for (id, sealed) in segments.iter() {
            while known.next_if(|other| *other < id).is_some() {}
            if known.peek() != Some(&id) || missed.contains(id) {
                let ranges = sealed.segment.fingerprint_ranges();
                let ranges = Vec::from_iter(ranges.filter(|range| self.fingerprints.get(*id, range).is_none()));
                missing.extend(ranges.chunks(BLOCKS_AHEAD).map(|ranges| (sealed.segment.object, ranges.to_vec())));
            }
        }
        missing
    }

    /// The memory that fingerprints take.
    pub fn memory(&self) -> usize {
        self.fingerprints.memory()
    }

    /// Drops the checkers of idle teams, and the fingerprints that no checker has or is about to have.
    pub fn forget_idle(&self) {
        let (mut published, refreshing) = (self.published.lock(), self.refreshing.lock());
        published.retain(|_, (_, used)| used.elapsed() < IDLE);
        self.fingerprints.retain(|segment| {
            let (team, _) = object_maker(segment);
            refreshing.contains(&team)
                || published
                    .get(&team)
                    .is_some_and(|(checker, _)| checker.sealed.layout.segments.contains_key(&segment))
        });
    }

    /// Returns a part that has only the results of the check.
    pub async fn find_sealed(self: &Arc<Self>, part: &Work, advice: &Advice, keys: Arc<[SpanKey]>) -> Outcome<Part> {
        let (team, past) = (part.team(), Past::aged(part.arrived().elapsed()));
        // The request's gateway holds ingest memory while it waits for this, so these reads must not need any.
        let work = &self.cx.engine.work(team, Cause::Lookup).inherit(past);
        if let Some(checker) = self.for_write(team).filter(|checker| checker.sealed.sealed_through() >= advice.floor) {
            if checker.sealed.layout.version < advice.layout {
                self.refresh(team);
            }
            match self.check(&checker, (&keys, 0), part, work).await {
                Err(Fault::Moved(_) | Fault::Corrupt(_)) => {}
                outcome => return outcome,
            }
        }
        let view = self.views.latest(team).await?.view;
        let (checker, cutoff) = (self.publish(&view), view.settings.retain_from);
        drop(view);
        self.refresh(team);
        // A segment that has expired may be kept for a day, and is not missed if it is lost.
        let skips = keys.first().is_some_and(|key| key.start < cutoff);
        self.check(&checker, (&keys, if skips { cutoff } else { 0 }), part, work).await
    }

    /// Keys that start before `from` may be left out. The `part` is charged for the probes, and `work` makes the reads.
    async fn check(
        self: &Arc<Self>,
        checker: &Checker,
        (keys, from): (&Arc<[SpanKey]>, u64),
        part: &Work,
        work: &Work,
    ) -> Outcome<Part> {
        work.extend_to(Instant::now() + LEAST_PATIENCE);
        let deleted = deleted::archived(&checker.sealed.leaves, keys, work).await?;
        let sealed = self.copies(checker, (keys, from), part, work).await?;
        let (checked_through, checked_in) = (checker.sealed.sealed_through(), epoch::of(checker.sealed.layout.version));
        Ok(Part { checked_through, checked_in, checked_from: from, sealed, deleted, ..Part::default() })
    }

    async fn copies(
        self: &Arc<Self>,
        checker: &Checker,
        (keys, from): (&Arc<[SpanKey]>, u64),
        part: &Work,
        work: &Work,
    ) -> Outcome<Vec<(u32, Copy)>> {
        let wanted = &keys[keys.partition_point(|key| key.start < from)..];
        let covers = |starts: RangeInclusive<u64>| {
            wanted
                .get(wanted.partition_point(|key| key.start < *starts.start()))
                .is_some_and(|key| key.start <= *starts.end())
        };
        let Some((first, last)) = wanted.first().zip(wanted.last()) else { return Ok(Vec::new()) };
        let near = checker.outlines.within(first.start..=last.start).map(|(at, _)| &checker.outlines[at as usize]);
        let near: Vec<_> = near.filter(|sealed| sealed.segment.starts().any(covers)).cloned().collect();
        if near.is_empty() {
            return Ok(Vec::new());
        }
        let (checkers, shared) = (self.clone(), keys.clone());
        let (looks, large) = (near.len() * keys.len(), keys.len() > FEW_PROBES);
        let probing = async move {
            let (probes, in_memory) =
                (Probes::new(shared), Cached { kept: &checkers.fingerprints, reader: None, is_urgent: true });
            let (mut doubtful, mut looks) = (Vec::new(), 0);
            for sealed in near {
                if !sealed.segment.suspects(&in_memory, &probes.fingerprints).await.is_ok_and(|it| it.is_empty()) {
                    doubtful.push(sealed);
                }
                looks += 1 + probes.keys.len();
                if looks > FEW_PROBES {
                    looks = 0;
                    pause().await;
                }
            }
            (Arc::new(probes), doubtful)
        };
        let (probes, doubtful) =
            if looks > FEW_PROBES { step_unless(large, part, probing).await } else { probing.await };
        let lookups = stream::iter(&doubtful).map(|sealed| self.look_up(sealed, &probes, work));
        let (mut lookups, mut found) = (lookups.buffer_unordered(READS_AT_ONCE).boxed(), BTreeMap::<u32, Copy>::new());
        // The time that the request's other parts have earned is no reason to wait longer for a silent store.
        work.extend_to(Instant::now() + LEAST_PATIENCE);
        while let Some(copies) = work.within(lookups.try_next()).await?? {
            for (at, copy) in copies {
                let standing = found.entry(at).or_insert(copy);
                *standing = std::cmp::max_by_key(*standing, copy, |copy| copy.saved);
            }
        }
        if doubtful.iter().any(|sealed| self.fingerprints.is_wanted(sealed.segment.object.id)) {
            self.refresh(part.team());
        }
        Ok(found.into_iter().collect())
    }

    /// The segment's copies of the keys, by their index. All that it reads is let go within its reservation.
    async fn look_up(
        self: &Arc<Self>,
        sealed: &Arc<Sealed>,
        probes: &Arc<Probes>,
        work: &Work,
    ) -> Outcome<Vec<(u32, Copy)>> {
        let look_up = |io: Arc<Reader>| {
            let (checkers, sealed, probes) = (self.clone(), sealed.clone(), probes.clone());
            async move {
                let cached = Cached { kept: &checkers.fingerprints, reader: Some(io.clone()), is_urgent: true };
                let suspects = sealed.segment.suspects(&cached, &probes.fingerprints).await?;
                io.claim(suspects.len() * SUSPECT_MEMORY)?;
                let indexes: Vec<_> = suspects.into_iter().map(|at| probes.indexes[at]).collect();
                let keys: Vec<_> = indexes.iter().map(|&at| probes.keys[at as usize]).collect();
                let copies = indexes.into_iter().zip(sealed.segment.standing(&*io, &keys).await?);
                let copies = copies.filter_map(|(at, saved)| Some((at, copy_of(saved?))));
                Ok(copies
                    .filter(|(at, copy)| !note::is_impostor(&probes.keys[*at as usize], copy.version.end))
                    .collect())
            }
        };
        metered(work, USUAL_MEMORY, look_up).await
    }

    async fn load_ahead(self: &Arc<Self>, view: &View, known: Arc<Checker>) -> Outcome<()> {
        let (checkers, segments, work) =
            (self.clone(), view.layout.segments.clone(), self.cx.engine.work(view.team, Cause::Lookup));
        let missing = work.run(async move { checkers.missing(&segments, &known) }).await;
        let load = async |(object, ranges): (Object, Vec<Range<u64>>)| {
            let read = |io| {
                let (checkers, ranges) = (self.clone(), ranges.clone());
                async move {
                    let cached = Cached { kept: &checkers.fingerprints, reader: Some(io), is_urgent: false };
                    cached.read(object, &ranges, Reuse::Maybe).await.map(drop)
                }
            };
            metered(&work, 2 * ranges.iter().map(cost).sum::<usize>(), read).await
        };
        stream::iter(missing).map(load).buffer_unordered(READS_AT_ONCE).boxed().try_collect().await
    }

    /// Loads the fingerprints of the team's new segments in the background, and only then checks against them.
    pub fn refresh(self: &Arc<Self>, team: TeamId) {
        let Some(known) = self.get(team).filter(|_| self.refreshing.lock().insert(team)) else { return };
        let checkers = self.clone();
        tokio::spawn(async move {
            if let Ok(view) = checkers.views.sealed_part(known.sealed.clone()).await {
                checkers.load_ahead(&view, known).await.ok();
                checkers.publish(&view);
            }
            checkers.refreshing.lock().remove(&team);
        });
    }
}

/// A part's keys, and their fingerprints in order, each with the index of its key.
struct Probes {
    keys: Arc<[SpanKey]>,
    fingerprints: Vec<Fingerprint>,
    indexes: Vec<u32>,
}

impl Probes {
    fn new(keys: Arc<[SpanKey]>) -> Self {
        let mut pairs: Vec<_> = keys.iter().map(Fingerprint::of).zip(0..).collect();
        pairs.sort_unstable();
        let (fingerprints, indexes) = pairs.into_iter().unzip();
        Self { keys, fingerprints, indexes }
    }
}

fn copy_of(Saved { end, saved, digest }: Saved) -> Copy {
    Copy { saved, version: Version { end, digest: digest.to_le_bytes() } }
}

/// For each key, the newest copy in the segment.
pub async fn sealed_copies(sealed: &Arc<Sealed>, keys: Vec<SpanKey>, work: &Work) -> Outcome<Vec<Option<Copy>>> {
    let standing = |io: Arc<_>| {
        let (sealed, keys) = (sealed.clone(), keys.clone());
        async move { sealed.segment.standing(&*io, &keys).await }
    };
    Ok(metered(work, USUAL_MEMORY, standing).await?.into_iter().map(|saved| saved.map(copy_of)).collect())
}
