//! Jobs: searches that are not given up. See `journal/search-jobs.md`.
//!
//! The [ledger](crate::ledger::searches) lists them. Each has a few *candidates* among its team's searchers. One of those is its [`runner`], and the next
//! ones get a copy of every finished part. Nobody records which is which: the group's leader, or whoever is asked for the job, asks them all, and
//! picks the one that has most. Two runners can waste work and nothing more.

mod copies;
mod runner;

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use tidewrack_engine::{Cause, Charge, Share, Work};
use tidewrack_mesh::{Addr, Lane};
use tokio::time::{Instant, sleep, timeout};

pub(super) use self::runner::{Runs, Tend};
use self::runner::{Standing, Step};
use super::{Node, Parts};
use crate::{
    Caller, Error, JobState, JobStatus, Result, SearchReply, SearchRequest,
    base::fault::{Fault, Outcome},
    ledger::{
        Answer, Query, Refusal, TeamCommand, TeamId,
        searches::{SearchCommand, SearchJob},
    },
    members::{Placement, mix},
    read::JobName,
};

const CANDIDATES: usize = 5;
/// With the runner, so many nodes that have its parts outlast any minority of five.
const FOLLOWERS: usize = 2;
const ROUND: Duration = Duration::from_secs(1);
/// A candidate that takes longer is passed over.
const PATIENCE: Duration = Duration::from_millis(800);
/// The runner is waited for so long at a time, and then chosen again.
const LOOK: Duration = Duration::from_secs(2);
/// The result of a job that is done is waited for so long, if it has to be worked out again. If that has once been
/// [in vain](Standing::was_in_vain), it is waited for to its end.
const RENEWAL: Duration = Duration::from_secs(25);

fn unknown() -> Error {
    Error::NotFound("there is no such job; one is forgotten an hour after its end".into())
}

impl Node {
    /// Starts a job unless one has this `id`, and keeps the client's own `words` for its search. `None` if the team has all the jobs that it may.
    #[crate::boxed]
    pub async fn start_job(
        &self,
        caller: &Caller,
        work: &Work,
        id: Option<u64>,
        (request, words): (SearchRequest, String),
    ) -> Result<Option<JobStatus>> {
        let parts = &self.0;
        let newest = self.newest_for_jobs(caller, work).await?;
        if tidewrack_format::current() < 7 {
            return Err(Error::Conflict("jobs need format 7; an operator raises it with `tidewrack upgrade`".into()));
        }
        let snapshot = request.at.as_ref().map_or(Ok(newest), |at| parts.reading.sequence_at(caller, at))?;
        if snapshot > newest {
            return Err(Error::CursorExpired);
        }
        let request = SearchRequest { at: Some(parts.reading.name_of_snapshot(caller.team, snapshot)), ..request };
        let request = tidewrack_format::encode(&request, Vec::new()).map_err(Fault::unavailable)?;
        let id = id.unwrap_or_else(|| parts.cx.random.number());
        let job = SearchJob { id, snapshot, request, words: words.clone(), started: 0, ended: None, error: None };
        let start = TeamCommand::Search(SearchCommand::Start(Box::new(job)));
        match work.within(parts.ledger.propose(caller.team, start)).await? {
            Err(Fault::Ledger(Refusal::Full)) => return Ok(None),
            Err(Fault::Ledger(Refusal::Gone)) => return Err(Error::CursorExpired),
            started => started?,
        };
        let job = work.within(parts.listed_jobs(caller.team, Some(id))).await??.pop().filter(|job| job.words == words);
        let taken = "that Idempotency-Key is of another search, or of a job that was just deleted; use a new one";
        let job = job.ok_or_else(|| Error::Conflict(taken.into()))?;
        let status = parts.status_of(caller.team, &job, JobState::Running(0.0));
        // The leader would see to it within a round.
        if job.ended.is_none() {
            parts.keep_running(caller.team, job).await;
        }
        Ok(Some(status))
    }

    /// A job, once it has ended or this long has passed. `work` is only for finding it, so the wait holds no place at the door.
    #[crate::boxed]
    pub async fn job(&self, caller: &Caller, work: Work, id: u64, wait: Duration) -> Result<JobStatus> {
        let (parts, arrived) = (&self.0, Instant::now());
        let mut job = self.known_job(caller, &work, id).await?;
        let mut end = arrived + if job.ended.is_some() { wait.max(RENEWAL) } else { wait };
        drop(work);
        loop {
            if let Some(error) = job.error.clone() {
                return Ok(parts.status_of(caller.team, &job, JobState::Failed(error)));
            }
            let (standing, result) = parts.look_at(caller.team, &job, arrived, end).await;
            if standing.was_in_vain {
                end = end.max(Instant::now() + RENEWAL);
            }
            let is_last = result.is_some() || Instant::now() >= end;
            // Its key may have been revoked meanwhile, and the job forgotten.
            let again = parts.cx.engine.work(caller.team, tidewrack_engine::Class::Search);
            job = self.known_job(caller, &again, id).await?;
            if is_last && job.error.is_none() {
                let (reply, memory) = result.unzip();
                let state = reply.map_or(JobState::Running(standing.progress), |reply| JobState::Done(Some(reply)));
                return Ok(JobStatus { memory, ..parts.status_of(caller.team, &job, state) });
            }
        }
    }

    /// The team's jobs, oldest first.
    #[crate::boxed]
    pub async fn jobs(&self, caller: &Caller, work: &Work) -> Result<Vec<JobStatus>> {
        self.newest_for_jobs(caller, work).await?;
        let mut jobs = work.within(self.0.listed_jobs(caller.team, None)).await??;
        jobs.sort_by_key(|job| job.started);
        let status = async |job: Arc<SearchJob>| {
            let state = match (&job.error, job.ended) {
                (Some(error), _) => JobState::Failed(error.clone()),
                (None, Some(_)) => JobState::Done(None),
                (None, None) => {
                    JobState::Running(self.0.runner_of((caller.team, job.id)).await.map_or(0.0, |(_, it)| it.progress))
                }
            };
            self.0.status_of(caller.team, &job, state)
        };
        Ok(join_all(Vec::from_iter(jobs.into_iter().map(status))).await)
    }

    /// Ends a job, and forgets it.
    #[crate::boxed]
    pub async fn forget_job(&self, caller: &Caller, work: &Work, id: u64) -> Result<()> {
        self.known_job(caller, work, id).await?;
        work.within(self.0.ledger.propose(caller.team, TeamCommand::Search(SearchCommand::Forget(id)))).await??;
        // One that does not hear this will miss the job in the ledger.
        let job = (caller.team, id);
        join_all(Vec::from_iter(self.0.candidates(job).iter().map(|node| self.0.tend(node, job, Step::Forget)))).await;
        Ok(())
    }

    /// The team's last sequence number, if the caller may have jobs.
    async fn newest_for_jobs(&self, caller: &Caller, work: &Work) -> Result<u64> {
        self.may_answer(caller, work).await?;
        if caller.is_across() || caller.account() != caller.team {
            self.check_key(caller).await?;
            return Err(Error::Invalid("a job takes a key of its team, and not one across teams".into()));
        }
        let current = work.within(self.0.views.view_for(caller)).await?.map_err(Error::from);
        Ok(current.inspect_err(|error| self.0.views.keys.heed(caller, error))?.view.sequence)
    }

    async fn known_job(&self, caller: &Caller, work: &Work, id: u64) -> Result<Arc<SearchJob>> {
        self.newest_for_jobs(caller, work).await?;
        work.within(self.0.listed_jobs(caller.team, Some(id))).await??.pop().ok_or_else(unknown)
    }
}

impl Parts {
    fn status_of(&self, team: TeamId, job: &SearchJob, state: JobState) -> JobStatus {
        let snapshot = self.reading.name_of_snapshot(team, job.snapshot);
        JobStatus { id: job.id, snapshot, words: job.words.clone(), state, memory: None }
    }

    pub(super) async fn listed_jobs(&self, team: TeamId, only: Option<u64>) -> Outcome<Vec<Arc<SearchJob>>> {
        if tidewrack_format::current() < 7 {
            return Ok(Vec::new());
        }
        match self.ledger.query(self.ledger.group_of(team), Query::Searches { team, only }).await? {
            Answer::Searches(jobs) => Ok(jobs),
            _ => Err(Fault::garbled()),
        }
    }

    /// In order. They stay much the same while nodes come and go.
    fn candidates(&self, (team, id): JobName) -> Vec<Addr> {
        let placement = self.members.placement();
        let mut nodes = placement.searchers(team);
        nodes.retain(|node| self.members.healthy(&placement, node));
        nodes.sort_by_cached_key(|node| mix(Placement::hash(node), id));
        nodes.truncate(CANDIDATES);
        nodes
    }

    /// Those that get a copy of each finished part that this node has.
    fn followers(&self, job: JobName) -> Vec<Addr> {
        self.candidates(job).into_iter().filter(|node| *node != self.cx.me).take(FOLLOWERS).collect()
    }

    async fn tend(&self, node: &Addr, job: JobName, step: Step) -> Option<Standing> {
        timeout(PATIENCE, self.cx.call(node, &Tend { job, step })).await.ok()?.ok().map(|reply| reply.0)
    }

    /// The candidate that runs a job or should. Any other that does is stopped.
    async fn runner_of(&self, job: JobName) -> Option<(Addr, Standing)> {
        let (placement, nodes) = (self.members.placement(), self.candidates(job));
        let standings = join_all(Vec::from_iter(nodes.iter().map(|node| self.tend(node, job, Step::Tell)))).await;
        let mut all = Vec::from_iter(nodes.into_iter().zip(standings).filter_map(|(node, it)| Some((node, it?))));
        all.sort_by_key(|(node, it)| Reverse((self.members.fit(&placement, node), it.is_runner, it.held)));
        let rivals = all.iter().skip(1).filter(|(_, it)| it.is_runner);
        join_all(Vec::from_iter(rivals.map(|(node, _)| self.tend(node, job, Step::Stop)))).await;
        all.into_iter().next()
    }

    async fn keep_running(&self, team: TeamId, job: Arc<SearchJob>) {
        if let Some((node, _)) = self.runner_of((team, job.id)).await.filter(|(_, it)| !it.is_runner) {
            self.tend(&node, (team, job.id), Step::Run(job)).await;
        }
    }

    /// Waits a little for a job's runner. Returns how it stands, and its reply if that is right for an instant since the request `arrived`.
    async fn look_at(
        &self,
        team: TeamId,
        job: &Arc<SearchJob>,
        arrived: Instant,
        end: Instant,
    ) -> (Standing, Option<(Box<SearchReply>, Charge)>) {
        let runner = self.runner_of((team, job.id)).await;
        let look = async {
            let wait = end.saturating_duration_since(Instant::now()).min(LOOK);
            let call =
                Tend { job: (team, job.id), step: Step::Wait { job: job.clone(), age: arrived.elapsed(), wait } };
            let work = self.cx.engine.work(team, Cause::Scan);
            let sent = self.cx.call_for(&work, &runner.as_ref()?.0, Lane::Bulk, &call);
            let (standing, reply) = timeout(wait + LOOK, sent).await.ok()?.ok()?;
            if reply.is_empty() {
                return Some((standing.0, None));
            }
            let memory = self.cx.engine.charge(Share::Search, 2 * reply.len());
            Some((standing.0, work.run(async move { runner::decoded(&reply) }).await.zip(Some(memory))))
        };
        match look.await {
            Some(looked) => looked,
            None => {
                sleep(end.saturating_duration_since(Instant::now()).min(ROUND / 4)).await;
                (runner.map(|(_, it)| it).unwrap_or_default(), None)
            }
        }
    }
}

/// All that a node does for jobs in the background.
pub(super) async fn oversee(parts: Arc<Parts>) {
    futures::join!(keep_jobs_running(&parts), copies::level(&parts));
}

/// Sees that the jobs of the groups that this node leads have runners, and drops what it has of jobs that are gone.
async fn keep_jobs_running(parts: &Parts) {
    for round in 0_u64.. {
        parts.cx.tasks.pause(ROUND).await;
        let led = (0..parts.ledger.group_count).filter_map(|group| parts.ledger.groups.leading(group));
        let running = Vec::from_iter(led.flat_map(|ledger| ledger.running_searches()));
        let each = Vec::from_iter(running.into_iter().map(|(team, job)| parts.keep_running(team, job)));
        stream::iter(each).buffer_unordered(64).count().await;
        if round.is_multiple_of(3) {
            parts.tidy_jobs().await;
        }
    }
}
