//! Does one seal or merge: claims the inputs, uploads under fresh names, and swaps.

mod columns;

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::Either};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Cause, Charge, Permit, Share, Work};
use tidewrack_index::{self as index, Keep, Mark, Part, Source, Written, directory::Directory};
use tokio::time::{Instant, sleep};

use super::Worker;
use crate::{
    Error,
    base::{
        fault::{Fault, Outcome},
        leaves::{self, LEAF_IDS},
        objects::{UPLOAD_MEMORY, Uploader, metered},
        peer::{Call, Service},
    },
    found,
    ledger::{
        Answer, Bounds, Command, Extent, Inputs, Job, Leftovers, Listing, Outputs, Query, Refusal, Sealed, TeamCommand,
        TeamId, View, archive::by_leaf, policy,
    },
    members::Uploaded,
    tables::announce,
    tails::stream,
};

/// A node does not take a job again for this long after it failed there, so that another gets its turn.
const REST: Duration = Duration::from_secs(3);
/// Spans that are dated further ahead of the clock are sealed apart. A wrong clock here costs only a segment more.
const AHEAD: Duration = Duration::from_secs(3_600);
/// How often a job makes sure that the ledger still lists it.
const LISTED_CHECK: Duration = Duration::from_secs(1);
/// How often a seal that waits for memory looks whether the node has some to spare.
const SPARE_POLL: Duration = Duration::from_millis(50);
const HEAVY_BYTES: u64 = 16 << 20;
/// For a batch of deleted ids and one leaf, with their copies.
const ARCHIVE_MEMORY: usize = 10 << 20;
/// Their names in metrics.
const PARTS: [(Part, &str); 5] = [
    (Part::Slots, "slots"),
    (Part::Sheet, "sheet"),
    (Part::Roles, "roles"),
    (Part::Words, "words"),
    (Part::Noise, "noise"),
];

/// How segments are written again.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// A merge that indexes nothing, and so leaves most of a merge's memory to the caches. Not all segments allow it.
    Stack,
    Merge,
    /// A merge without what only makes searches faster.
    LeanMerge,
    /// The spans are read and indexed anew, a part at a time.
    Anew,
}

/// Asks a node to do a job. It answers once the job has begun, or will begin by itself.
#[derive(Serialize, Deserialize)]
pub struct Assign {
    pub team: TeamId,
    pub inputs: Inputs,
    /// Whether it is a merge that will keep a core busy, and not mostly wait for the store.
    pub heavy: bool,
    /// What a merge needs of a node's memory for merging.
    pub memory: usize,
    /// Whether it is the seal of a closed extent without commits, which needs neither a tail nor the bucket.
    pub is_empty: bool,
}

impl Assign {
    pub fn seal(team: TeamId, extent: u64) -> Self {
        Self { team, inputs: Inputs::Extent(extent), heavy: false, memory: 0, is_empty: false }
    }

    pub fn merge(view: &View, inputs: Inputs) -> Self {
        let heavy = policy::stored(view, &inputs) > HEAVY_BYTES;
        Self { team: view.team, memory: policy::memory(view, &inputs), inputs, heavy, is_empty: false }
    }
}

/// Asks a node for the tickets of its jobs.
#[derive(Serialize, Deserialize)]
pub struct Running;

impl Call for Running {
    const SERVICE: Service = Service::Running;
    type Server = Worker;
    type Reply = BTreeSet<u64>;

    async fn serve(self, worker: Arc<Worker>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        Ok((worker.running.lock().values().copied().collect(), Vec::new()))
    }
}

/// A job that this node answers for, until this is dropped.
struct RunningJob {
    worker: Arc<Worker>,
    team: TeamId,
    inputs: Inputs,
    work: Work,
    leftovers: Arc<Mutex<Leftovers>>,
}

impl Drop for RunningJob {
    fn drop(&mut self) {
        self.worker.running.lock().remove(&(self.team, self.inputs.clone()));
    }
}

impl Worker {
    /// Claims the inputs in the ledger, and leaves the rest of the job running.
    pub async fn begin_job(self: &Arc<Self>, Assign { team, inputs, heavy, memory, is_empty }: Assign) -> Outcome<()> {
        let (key, ticket) = ((team, inputs.clone()), self.cx.random.number());
        self.failed.lock().retain(|_, at| at.elapsed() < REST);
        if self.failed.lock().contains_key(&key) {
            return Err(Fault::elsewhere("the job has just failed here"));
        }
        self.members.health.has_bucket()?;
        if *self.running.lock().entry(key).or_insert(ticket) != ticket {
            return Ok(());
        }
        let taken = RunningJob {
            worker: self.clone(),
            team,
            inputs: inputs.clone(),
            work: match inputs {
                Inputs::Extent(_) => self.cx.engine.sealing(team),
                _ => self.cx.engine.work(team, Cause::Merge),
            },
            leftovers: Arc::default(),
        };
        let slot = match inputs {
            Inputs::Extent(_) if is_empty => None,
            Inputs::Extent(extent) => self.take_seal(team, extent)?.map(|slot| vec![slot]),
            _ if heavy && self.members.is_late() => {
                return Err(Fault::elsewhere("busy with writes or searches"));
            }
            _ => Some(self.merge_slots.take(heavy, memory).ok_or_else(|| Fault::elsewhere("busy with merges"))?),
        };
        let job = self
            .ledger
            .propose_new(team, TeamCommand::Begin(Job { inputs, worker: self.cx.me.clone(), ticket }))
            .await?;
        tokio::spawn(async move {
            if let Err(fault) = taken.worker.members.health.needing_bucket(taken.run(job)).await {
                taken.fail(job, fault).await;
            }
            drop(slot);
        });
        Ok(())
    }
}

impl RunningJob {
    async fn run(&self, job: u64) -> Outcome<()> {
        let worker = &self.worker;
        let current = worker.view_for_job(self.team, &self.inputs).await?;
        let view = &current.view;
        let work = async {
            match &self.inputs {
                Inputs::Extent(extent) => {
                    let outputs = self.seal(job, view, *extent).await?;
                    worker.keep_losers(view, job, *extent).boxed().await.map(|()| outputs)
                }
                Inputs::Segments(ids) => self.merge_segments(job, view, ids).await,
                Inputs::DeletedIds => self.archive(job, view).await,
                Inputs::Found if view.settings.awaits_strays() => {
                    // Holders upload its objects, and may do so in vain.
                    self.leftovers.lock().has_orphans = true;
                    found::move_strays(&worker.cx, view, job).boxed().await
                }
                Inputs::Found => found::tidy(&worker.cx, view, &self.work, self.uploader(job)).boxed().await,
                Inputs::Directories(ids) => self.merge_directories(job, view, ids).await,
                Inputs::Column(id) => self.make_column(job, view, *id).boxed().await,
                Inputs::Volumes(ids) => self.plan_volume(job, view, ids).boxed().await,
                Inputs::Part { merge, part } => self.write_part(job, view, *merge, *part).boxed().await,
                Inputs::Join(merge) => self.join_parts(job, view, *merge).boxed().await,
            }
        };
        let shown = async {
            let mut outputs = work.await?;
            let keeper = worker.choose_keeper(view, job, &mut outputs);
            let warm = announce(&worker.members, &worker.cx, current.catalog(), (&outputs, &keeper)).map(Ok);
            futures::try_join!(worker.members.show(Uploaded::by(&outputs)), warm)?;
            Outcome::Ok((outputs, Some(keeper).filter(|keeper| *keeper != worker.cx.me)))
        };
        let (outputs, keeper) = tokio::select! {
            biased;
            outputs = shown => outputs?,
            never = worker.spare_tail_if_stuck(self.team, &self.inputs) => match never {},
            never = self.hasten_if_crowded() => match never {},
            () = self.given_up(job) => {
                tracing::warn!(team = self.team, job, "a seal or merge was given up by the ledger, and is stopped");
                worker.cx.metrics.failed_jobs.inc();
                self.report_stop().await;
                return Ok(());
            }
        };
        // The work is worth keeping through a change of leader.
        let finish =
            TeamCommand::Finish { job, outputs: outputs.clone(), leftovers: self.leftovers.lock().clone(), keeper };
        while let Err(fault) = worker.ledger.propose(self.team, finish.clone()).await {
            match fault {
                Fault::Final(Error::Unavailable(_)) => sleep(Duration::from_millis(200)).await,
                // An earlier try got through, or the job was given up.
                Fault::Ledger(Refusal::Gone) => return Ok(()),
                other => return Err(other),
            }
        }
        if let Inputs::Extent(_) = self.inputs {
            worker.cx.metrics.seals.inc();
            // One that wrote nothing does not show that the others get anywhere.
            let has_stored = matches!(&outputs, Outputs::Segments { segments, .. } if !segments.is_empty());
            for (team, inputs) in worker.running.lock().keys().filter(|_| has_stored) {
                if let Inputs::Extent(waiting) = inputs {
                    worker.replica.tails.keep_for_seal(*team, *waiting);
                }
            }
            // Searches that planned before the swap are still to come. Without the tail, another holder would rebuild it.
            worker.spare_tail(self.team, &self.inputs);
        } else {
            worker.cx.metrics.merges.inc();
        }
        self.count_made(&outputs);
        if let Outputs::Segments { segments, .. } = outputs {
            if !matches!(self.inputs, Inputs::Extent(_)) {
                worker.cx.metrics.merged_bytes.inc_by(segments.iter().map(|(segment, _)| segment.object.len).sum());
            }
            worker.checkers.refresh(self.team);
        }
        Ok(())
    }

    fn count_made(&self, outputs: &Outputs) {
        let count = |kind| self.worker.cx.metrics.count_made(kind);
        match (&self.inputs, outputs) {
            (Inputs::Segments(ids), Outputs::Segments { .. }) if ids.len() == 1 => count("rewrite"),
            (Inputs::Column(_), Outputs::Volume(Some(_))) => count("column"),
            (_, Outputs::Volume(Some(_))) => count("volume"),
            _ => {}
        }
        if let Outputs::Segments { segments, .. } = outputs {
            for (segment, _) in segments {
                PARTS.into_iter().filter(|&(part, _)| segment.parts.has(part)).for_each(|(_, kind)| count(kind));
            }
        }
    }

    /// Runs beside a job. A seal gives way to other work only while writes have room to go on without it.
    async fn hasten_if_crowded(&self) -> Infallible {
        if let Inputs::Extent(_) = self.inputs {
            self.worker.replica.tails.until_crowded().await;
            self.work.hasten();
        }
        std::future::pending().await
    }

    /// Ends once the ledger no longer lists the job, which then can never commit.
    async fn given_up(&self, job: u64) {
        loop {
            sleep(LISTED_CHECK).await;
            if self.worker.views.latest(self.team).await.is_ok_and(|current| !current.view.jobs.contains_key(&job)) {
                return;
            }
        }
    }

    async fn fail(&self, job: u64, fault: Fault) {
        let worker = &self.worker;
        tracing::warn!(team = self.team, job, %fault, "a seal or merge failed, and will be tried again");
        worker.cx.metrics.failed_jobs.inc();
        worker.spare_tail(self.team, &self.inputs);
        worker.failed.lock().insert((self.team, self.inputs.clone()), Instant::now());
        if let Err(Fault::Ledger(Refusal::NoTeam)) = worker.ledger.propose(self.team, TeamCommand::Abort { job }).await
        {
            self.report_stop().await;
        }
    }

    /// A node that was paused or cut off uploads long after the sweeps that followed the end of its job, or of its team.
    async fn report_stop(&self) {
        let ledger = &self.worker.ledger;
        ledger.groups.propose(ledger.group_of(self.team), Command::Stopped).await.ok();
    }

    fn uploader(&self, job: u64) -> Uploader {
        Uploader::new(&self.work, self.team, job, self.worker.cx.random.number(), self.leftovers.clone())
    }

    /// What a job on sources with these bounds keeps, and the sequence number through which it applies all marks.
    ///
    /// A replacement that is itself unsealed is not applied, so that a restore from the bucket can bring the old copy back.
    fn keep(&self, view: &View, bounds: &[Bounds], own_extent: Option<u64>) -> (Keep, u64) {
        let (is_other, lost) = (|id| Some(id) != own_extent, &view.settings.lost | &view.settings.undecided);
        let mut is_unsealed = view.fresh.extents.having(is_other);
        let mut applies =
            |Mark { saved, replaced, .. }| replaced == saved || !(lost.contains(&replaced) || is_unsealed(replaced));
        let marks = bounds.iter().flat_map(|&bounds| view.fresh.marks_within(bounds));
        let mut marks: Vec<_> = marks.filter(|&mark| applies(mark)).collect();
        marks.sort_by_key(|mark| (mark.key, mark.saved));
        marks.dedup();
        let kept = view.settings.kept();
        let keep = Keep {
            marks,
            deleted: view.deleted_since(0),
            horizon: view.settings.horizon,
            retain_from: kept.retain_from,
            former_cutoffs: kept.former,
            ahead_after: (self.worker.cx.wall_clock)().saturating_add(AHEAD.as_nanos() as u64),
            max_spans: self.worker.caps.spans,
            memory: self.worker.caps.memory,
            has_parts: tidewrack_format::current() >= 7,
            secret: Some(self.worker.cx.random.bytes()),
            ..Keep::default()
        };
        let others = view.fresh.extents.bounded().filter(|(id, ..)| is_other(**id)).map(|(.., bounds)| bounds.saved);
        let first = others.filter(|(first, last)| first <= last).map(|(first, _)| first).chain(lost).min();
        (keep, first.map_or(view.sequence, |first| first - 1))
    }

    async fn seal(&self, job: u64, view: &View, id: u64) -> Outcome<Outputs> {
        let extent = view.fresh.extents.get(&id).ok_or(Refusal::Gone)?.clone();
        let (keep, marked_through) = self.keep(view, &[extent.bounds()], Some(id));
        if extent.sequences().next().is_none() {
            return Ok(outputs(Written { segments: Vec::new(), applied: Vec::new() }, marked_through, view));
        }
        self.worker
            .replica
            .complete(&self.worker.cx, stream(self.team, id), extent.saved.len() as u32, &extent.replicas)
            .await?;
        let computing = self.worker.replica.tails.computing(stream(self.team, id));
        let slot = self.worker.seal_slots[usize::from(extent.content.bytes > HEAVY_BYTES)].acquire().await;
        if extent.outdated {
            return Ok(outputs(self.rewrite_tail(job, id, &extent, keep).await?, marked_through, view));
        }
        let tail = async || self.worker.replica.tail(&self.work, id, extent.saved.len() as u32).await;
        // The tail is let go in between, so that it can be dropped while this waits for memory.
        let memory = index::seal_memory(&*tail().await?);
        let _memory = self.memory_to_seal(memory + UPLOAD_MEMORY.min(memory)).await?;
        let (tail, mut out) = (tail().await?, self.uploader(job));
        let seal = async move { index::seal(&tail, &extent.visible(), &keep, &mut out).await.map(|it| (it, out)) };
        let (written, out) = self.work.run(seal).await?;
        drop((computing, slot));
        out.stored().await?;
        Ok(outputs(written, marked_through, view))
    }

    /// Beside a large merge, upkeep's share has room for one small seal. So that the others don't wait for all of that merge,
    /// they borrow what the node has to spare, up to the size of the tails that they free.
    async fn memory_to_seal(&self, bytes: usize) -> Outcome<Either<Permit, Charge>> {
        let engine = &self.worker.cx.engine;
        let borrow = async {
            while engine.charged(Share::Upkeep) + bytes > engine.shares().tails || engine.spare_memory() < bytes {
                sleep(SPARE_POLL).await;
            }
            engine.charge(Share::Upkeep, bytes)
        };
        Ok(tokio::select! {
            biased;
            own = self.work.reserve_step(bytes) => Either::Left(own?),
            borrowed = borrow => Either::Right(borrowed),
        })
    }

    /// Seals an extent of an earlier release, in sealing's own memory. It holds the old tail only while it reads from it, since
    /// that of a giant span does not fit in memory beside the new one, or beside another job's.
    async fn rewrite_tail(&self, job: u64, id: u64, extent: &Extent, keep: Keep) -> Outcome<Written> {
        let (replica, batches) = (&self.worker.replica, extent.saved.len() as u32);
        let own = self.worker.cx.engine.shares().sealing.saturating_sub(UPLOAD_MEMORY);
        let sized = replica.tail(&self.work, id, batches).await;
        let memory = sized.map(|tail| index::rewrite_memory(tail.spans(), tail.text_bytes(), own))?;
        let inputs = Arc::new((replica.clone(), extent.visible(), keep, self.work.clone()));
        let rewrite = |io: Arc<_>| {
            let (inputs, mut out) = (inputs.clone(), self.uploader(job));
            async move {
                let (replica, saved, keep, work) = &*inputs;
                let tail = replica.tail(work, id, batches).await;
                let tail = tail.map_err(|fault| index::Error::Unavailable(fault.to_string()))?;
                let rest = Source::Tail { tail: &*tail, saved }.begin_rewrite(&*io, keep, memory, &mut out).await?;
                drop(tail);
                let alone = replica.tails.make_way_for(rest.bytes_left()).await;
                let alone = alone.map_err(|fault| index::Error::Unavailable(fault.to_string()))?;
                let written = rest.finish(&mut out).await?;
                drop(alone);
                out.stored().await.map(|()| written)
            }
        };
        metered(&self.work, memory + UPLOAD_MEMORY.min(memory), rewrite).await
    }

    /// A lone segment may come from a node with more memory, or have a giant span. It must be rewritten all the same, to be rid of
    /// what was deleted.
    async fn merge_segments(&self, job: u64, view: &View, ids: &[u128]) -> Outcome<Outputs> {
        let inputs: Vec<_> =
            ids.iter().map(|id| view.layout.segments.get(id).ok_or(Refusal::Gone)).collect::<Result<_, _>>()?;
        // It was planned before the cutoff moved back.
        if inputs.len() > 1 && inputs.iter().any(|sealed| view.settings.keeps_apart(sealed.expiring())) {
            return Err(Refusal::Gone.into());
        }
        let is_listed = |id| view.layout.directories.values().any(|listing| listing.segments.contains(id));
        let (mut outcome, further): (_, &[Way]) = match inputs[..] {
            [old] if old.segment.is_outdated() || old.segment.hides_spans() => {
                return self.write_again(job, view, &inputs, Way::Anew).await;
            }
            // Only a rewrite clears `damaged`, once its object is back.
            [only] if !only.damaged && !is_listed(&ids[0]) => {
                (self.remake_filter(job, &only.segment).await, &[Way::LeanMerge, Way::Anew])
            }
            [_] => (self.write_again(job, view, &inputs, Way::Merge).await, &[Way::LeanMerge, Way::Anew]),
            _ => (self.write_again(job, view, &inputs, Way::Stack).await, &[Way::Merge]),
        };
        for &way in further {
            if let Err(Fault::Final(Error::Invalid(_))) = outcome {
                if way != Way::Merge {
                    tracing::info!(team = self.team, job, "a segment is rewritten in a way that takes less memory");
                }
                outcome = self.write_again(job, view, &inputs, way).await;
            }
        }
        outcome
    }

    async fn write_again(&self, job: u64, view: &View, inputs: &[&Arc<Sealed>], way: Way) -> Outcome<Outputs> {
        let ids: Vec<_> = inputs.iter().map(|sealed| sealed.id()).collect();
        let bounds: Vec<_> = inputs.iter().map(|sealed| sealed.bounds()).collect();
        let segments: Arc<[_]> = inputs.iter().map(|sealed| sealed.segment.clone()).collect();
        let stored = segments.iter().map(|segment| segment.object.len).sum();
        // The marks are gathered, sorted and reported, which makes three copies.
        let marks: usize = bounds.iter().map(|&bounds| view.fresh.marks_within(bounds).count()).sum();
        let allowance = match way {
            // What it has to spare goes to its filter.
            Way::LeanMerge => self.worker.cx.engine.shares().largest / 3 * 2,
            _ => self.worker.caps.memory,
        };
        let unfit = || Error::Invalid("these segments can't be stacked".into());
        let memory = match way {
            Way::Stack => index::stack_memory(&segments, allowance).ok_or_else(unfit)?,
            Way::Merge => index::merge_memory_within(&segments, allowance),
            Way::LeanMerge => index::lean_merge_memory(&segments, allowance),
            Way::Anew => index::rewrite_memory(segments[0].spans as usize, segments[0].text_bytes as usize, allowance),
        };
        let merge = |io: Arc<_>| {
            let (segments, (mut keep, marked_through)) = (segments.clone(), self.keep(view, &bounds, None));
            (keep.memory, keep.is_lean) = (allowance, way == Way::LeanMerge);
            keep.filters = own_filters(view, &ids);
            keep.is_interim = policy::is_interim(view, &segments, &self.worker.caps);
            keep.lexicon = policy::lexicon(view, &segments, &self.worker.caps).cloned();
            let mut out = self.uploader(job);
            async move {
                let written = match way {
                    Way::Stack => index::try_stack(&*io, &segments, &keep, &mut out).await?,
                    Way::Anew => Some(Source::Segment(&segments[0]).rewrite(&*io, &keep, memory, &mut out).await?),
                    _ => Some(index::merge(&*io, &segments, &keep, &mut out).await?),
                };
                out.stored().await.map(|()| (written, marked_through))
            }
        };
        let (written, marked_through) = self.merge(memory + 3 * marks * size_of::<Mark>(), stored, merge).await?;
        let written = written.ok_or_else(unfit)?;
        if way == Way::Stack {
            self.worker.cx.metrics.count_made("stack");
        }
        Ok(outputs(written, marked_through, view))
    }

    /// Lists a segment whose directory was lost. If it is also due to be rewritten, that is another job.
    async fn remake_filter(&self, job: u64, segment: &index::Segment) -> Outcome<Outputs> {
        let allowance = self.worker.caps.memory;
        let remake = |io: Arc<_>| {
            let (segment, mut out) = (segment.clone(), self.uploader(job));
            async move {
                let filter = index::filter(&*io, &segment, allowance, &mut out).await?;
                out.stored().await.map(|()| filter)
            }
        };
        let filter = self.merge(index::filter_memory(segment, allowance), segment.object.len, remake).await?;
        Ok(self.listed(filter, vec![segment.object.id]))
    }

    /// Leaves the segments unlisted if damage has made their directory of little use. They then get new filters.
    fn listed(&self, directory: Directory, segments: Vec<u128>) -> Outputs {
        let directory = Some(directory).filter(|directory| !directory.has_lost_too_much());
        Outputs::Directory(directory.map(|it| Arc::new(Listing::new(it, segments, Some(&self.worker.cx.me)))))
    }

    /// Adds a batch of deleted ids to the leaves. It starts at any of those, so one whose damage is not yet known does not stop
    /// every job. If damaged ones are whole again, it only says so.
    async fn archive(&self, job: u64, view: &View) -> Outcome<Outputs> {
        let Worker { cx, ledger, .. } = &*self.worker;
        let leaves = leaves::mended(cx.engine.store(), &view.leaves).await;
        if !leaves.is_empty() {
            return Ok(Outputs::Leaves { ids: Arc::default(), replaced: Vec::new(), leaves });
        }
        let leaf = view.leaves.get(cx.random.number() as usize % view.leaves.len().max(1));
        let query = Query::ToArchive { team: self.team, from: leaf.map(|leaf| leaf.first).unwrap_or_default() };
        let Answer::ToArchive(ids) = ledger.query(ledger.group_of(self.team), query).await? else {
            return Err(Fault::garbled());
        };
        let (ids, most) = (Arc::<[_]>::from(ids), cx.config.leaf_ids.unwrap_or(LEAF_IDS));
        let add = |io: Arc<_>| {
            let (ids, old, mut out) = (ids.clone(), view.leaves.clone(), self.uploader(job));
            async move {
                let (mut replaced, mut leaves) = (Vec::new(), Vec::new());
                for (leaf, more) in by_leaf(&old, &ids) {
                    replaced.extend(leaf.map(|leaf| leaf.object.id));
                    leaves.extend(leaves::add(&*io, &mut out, leaf, more, most).await?);
                }
                out.stored().await.map(|()| Outputs::Leaves { ids, replaced, leaves })
            }
        };
        self.merge(ARCHIVE_MEMORY, UPLOAD_MEMORY as u64, add).await
    }

    /// Runs a merge of `stored` bytes within the part of upkeep's memory that merges may take.
    async fn merge<T, F>(
        &self,
        memory: usize,
        stored: u64,
        merge: impl Fn(Arc<crate::base::objects::Reader>) -> F,
    ) -> Outcome<T>
    where
        T: Send + 'static,
        F: Future<Output = index::Result<T>> + Send + 'static,
    {
        let memory = memory + UPLOAD_MEMORY.min(2 * stored as usize);
        let _share = self.worker.merge_slots.memory(memory).await;
        metered(&self.work, memory, merge).await
    }
}

/// The filters of those segments that have one to themselves, unless a merge of directories is about to remove it.
fn own_filters(view: &View, segments: &[u128]) -> Vec<(u128, Directory)> {
    let busy = view.busy();
    let own = |(id, listing): (&u128, &Arc<Listing>)| match listing.segments[..] {
        [only] if segments.contains(&only) && !busy.contains(id) => Some((only, listing.directory.clone())),
        _ => None,
    };
    view.layout.directories.iter().filter_map(own).collect()
}

fn outputs(written: Written, marked_through: u64, view: &View) -> Outputs {
    Outputs::Segments {
        segments: written.segments,
        applied: written.applied,
        marked_through,
        purged_through: view.deletions,
    }
}
