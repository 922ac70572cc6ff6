//! Works through one node's part of a question: which of its sources begin when, and adding up their results.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidewrack_engine::{Entrance, InLine, Pass, Work};
use tidewrack_index::Source;

use super::{
    once::{Once, Ready},
    pace::Pace,
};
use crate::{
    Error,
    base::{
        fault::{Fault, Outcome},
        objects::{Reader, USUAL_MEMORY, metered_where},
    },
    read::{
        Reading,
        wire::{
            Ask, Cost, Gathered, Kind, Question, Response, Stored, Target, Visit, VolumeVisit, is_plain, keep_if_long,
            places,
        },
    },
    tails::Lender,
};

/// Sources that anything but a scan has under way on one node. The engine's budgets decide how many of them really run.
const SOURCES_AT_ONCE: usize = 512;
/// A page that has been served for less than this loses little by starting again, so its results are not kept.
const LONG: Duration = Duration::from_secs(1);
/// What a scan's segments are taken to need until one has finished: if the index decides, and if values are read.
const FIRST_GUESS: (usize, usize) = (1 << 20, 4 << 20);
/// A small segment is taken to need no more than so many times its stored size. The gate leaves room for steps to grow, which
/// the smallest never do, so those count for less than they reserve.
const INFLATION: usize = 8;
const SMALLEST: usize = USUAL_MEMORY / 3 * 2;

/// What the searches of a part's sources share. They may outlast its request.
struct Part {
    reading: Arc<Reading>,
    work: Work,
    is_light: bool,
    pace: Arc<Pace>,
    /// A scan's. Only one of its segments waits there at a time, so that scans take turns.
    entrance: Option<(Entrance, tokio::sync::Mutex<()>)>,
    /// A moving mean of the memory that its sources have taken.
    memory: AtomicUsize,
}

impl Reading {
    pub(super) async fn answer_targets(
        self: &Arc<Self>,
        (ask, cost): (&Ask, Cost),
        work: &Work,
        is_own: bool,
    ) -> Outcome<Response> {
        let (question, search, is_scan) = (&ask.question, ask.question.operation.search(), cost.kind == Kind::Scan);
        let work = &if cost.kind == Kind::Page { work.urgent() } else { work.clone() };
        // Small sources are the next to be merged away, so a long count takes them while they are still there.
        let mut targets = Vec::from_iter(&ask.targets);
        if search.is_some_and(|search| search.count) {
            targets.sort_by_key(|target| target.stored_bytes());
        }
        let mean = targets.iter().map(|target| target.stored_bytes()).sum::<u64>() / targets.len().max(1) as u64;
        let describe = |target: &&Arc<Target>| (target.stored_bytes() < mean / 4, target.tag.into());
        let pace = Pace::order(&mut targets, self.cx.config.cores, describe);
        let is_by_index = search.is_some_and(|search| search.facets.is_none() && is_plain(&search.query));
        let part = &Arc::new(Part {
            reading: self.clone(),
            work: work.without_place(),
            is_light: cost.is_light,
            pace,
            entrance: is_scan.then(|| (self.gate.entrance(work), Default::default())),
            memory: if is_by_index { FIRST_GUESS.0 } else { FIRST_GUESS.1 }.into(),
        });
        let (past, has_segments) = (work.past(), ask.segments().next().is_some());
        // A job's runner keeps its results.
        let is_kept = has_segments && !past.is_job && (is_scan || past.age.saturating_sub(past.waited) >= LONG);
        let once =
            &search.filter(|_| is_kept).map(|search| Once::new(&self.kept, work, (question, search), is_by_index));
        // Under overload, a scan that is likely to pass the limit on its waits is better refused now. One that goes on from
        // an earlier try has been let in before.
        let is_new_scan = is_scan && !past.is_job && !once.as_ref().is_some_and(Once::was_asked_before);
        let in_line = is_new_scan.then(|| work.join_line(true)).transpose()?;
        once.iter().filter(|_| is_own).for_each(Once::reported);
        let targets = &targets;
        let each = stream::iter(0..targets.len()).map(|at| async move {
            let prepare = |question| part.prepare(question, targets[at], at);
            let response = match once {
                Some(once) => once.answer(targets[at], (&part.pace, at), prepare).boxed().await?,
                None => prepare(question.clone()).await.await?,
            };
            part.pace.finished();
            Outcome::Ok(response)
        });
        let mut each = each.buffer_unordered(if is_scan { self.gate.most() } else { SOURCES_AT_ONCE }).boxed();
        let mut gathered = Gathered::new(&self.cx.engine, work, &question.operation, places(&ask.targets));
        let all = async {
            while let Some(one) = each.try_next().await? {
                gathered.add(one)?;
            }
            once.iter().for_each(Once::reported);
            in_line.into_iter().for_each(InLine::done);
            Ok(gathered.finish())
        };
        // Tails need no bucket, and this node may be the only one to hold them.
        let all = async { if has_segments { self.members.health.needing_bucket(all).await } else { all.await } };
        tokio::select! {
            biased;
            response = all => response,
            fault = part.pace.too_slow(&self.cx.engine, work) => Err(fault),
        }
    }
}

impl Part {
    /// Waits until the source at this place in the order may begin.
    async fn prepare(self: &Arc<Self>, question: Arc<Question>, target: &Arc<Target>, at: usize) -> Ready {
        let pass = match (&self.entrance, &target.stored) {
            (Some((entrance, first)), Stored::Segment(_) | Stored::Volume { .. }) => {
                let _first = first.lock().await;
                let most = INFLATION.saturating_mul(target.stored_bytes() as usize).max(SMALLEST);
                let pass = entrance.pass(self.memory.load(Relaxed).min(most)).await;
                if entrance.is_crowded() {
                    self.pace.crowded();
                }
                Some(pass)
            }
            _ => None,
        };
        self.clone().search(question, target.clone(), at, pass).boxed()
    }

    async fn search(
        self: Arc<Self>,
        question: Arc<Question>,
        target: Arc<Target>,
        at: usize,
        _pass: Option<Pass>,
    ) -> Outcome<Response> {
        let tail = match &target.stored {
            Stored::Extent { id, batches } => Some(Arc::new((
                self.reading.replica.pin_tail(&self.work, *id, batches.count()).await?,
                batches.saved(),
            ))),
            Stored::Segment(_) | Stored::Volume { .. } => None,
        };
        let operation = |io: Arc<Reader>| {
            let (part, question, target, tail) = (self.clone(), question.clone(), target.clone(), tail.clone());
            self.pace.started(at);
            let progress = io.progress.clone();
            let operation = async move {
                let (snapshot, deleted, lender) = (question.snapshot, &question.deleted, &Lender::default());
                let on = |source| question.operation.on(Visit { source, io: &io, target: &target, snapshot, deleted });
                let mut response = match (&target.stored, tail.as_deref()) {
                    (Stored::Extent { .. }, Some((pinned, saved))) => {
                        pinned.lend(lender, on(Source::Tail { tail: lender, saved })).await?
                    }
                    (Stored::Segment(segment), _) => on(Source::Segment(segment)).await?,
                    (Stored::Volume { volume, columns }, _) => {
                        question
                            .operation
                            .on_volume(VolumeVisit { volume, columns, io: &io, snapshot, deleted })
                            .await?
                    }
                    (Stored::Extent { .. }, None) => unreachable!("an extent's tail was just fetched"),
                };
                keep_if_long(&part.work, &mut response);
                part.memory.store((part.memory.load(Relaxed) * 7 + io.reserved()) / 8, Relaxed);
                Ok(response)
            };
            self.pace.clone().measure(self.work.clone(), (at, progress), operation)
        };
        match metered_where(!self.is_light, &self.work, USUAL_MEMORY, operation).await {
            // The segments of a volume that is gone, damaged or too large for this node can answer for themselves.
            Err(Fault::Moved(_) | Fault::Corrupt(_) | Fault::Final(Error::Invalid(_)))
                if !target.columns().is_empty() =>
            {
                Ok(Response::default())
            }
            outcome => outcome,
        }
    }
}
