//! Runs a job: tries its search until that has an answer, and holds the answer while the team hides nothing more.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Cause, Charge, Past, Permit, Reused, Share};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};

use super::ROUND;
use crate::{
    Error, SearchReply, SearchRequest,
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Reserved, Service},
    },
    ledger::{
        Refusal, TeamCommand, TeamId,
        searches::{SearchCommand, SearchJob},
    },
    node::Parts,
    read::{Course, Hidden, JobName},
};

/// The pause after a try that has failed: at first, and at most.
const PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));
/// An answer stays so long in any case, for those who were waiting for it.
const FRESH: Duration = Duration::from_secs(5);

/// The jobs that this node runs, or has the answers of.
#[derive(Default)]
pub struct Runs(Mutex<BTreeMap<JobName, Run>>);

struct Run {
    /// Its job's start and snapshot, since a later job may have the same id.
    of: (u64, u64),
    /// It is closed once the task has ended.
    answer: watch::Receiver<Option<Arc<Answer>>>,
    _task: JoinSet<()>,
}

struct Answer {
    encoded: Vec<u8>,
    snapshot: u64,
    /// When its try began, what was hidden then, and when it ended.
    began: Instant,
    hidden: Hidden,
    ended: Instant,
    /// Set while it is a result that was worked out again, and that nobody has got.
    is_awaited: AtomicBool,
    _charge: Charge,
}

#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Tend {
    pub(super) job: JobName,
    pub(super) step: Step,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    Tell,
    Run(Arc<SearchJob>),
    /// Runs it, and waits so long for an answer that is right for a request of this `age`. That is then the payload.
    Wait {
        job: Arc<SearchJob>,
        age: Duration,
        wait: Duration,
    },
    Stop,
    Forget,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Standing {
    pub is_runner: bool,
    /// How many of its finished parts the node has.
    pub held: u64,
    pub progress: f32,
    /// Whether its result was last worked out again for nobody, since that had gone before anyone came for it.
    pub was_in_vain: bool,
}

impl Call for Tend {
    const SERVICE: Service = Service::TendJob;
    type Server = Parts;
    type Reply = Reserved<Standing>;

    fn permit(reply: &mut Self::Reply) -> Option<Permit> {
        reply.1.take()
    }

    async fn serve(self, parts: Arc<Parts>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let (name, mut answer) = (self.job, None);
        match self.step {
            Step::Tell => {}
            Step::Run(job) => _ = parts.run_job(name.0, &job),
            Step::Wait { job, age, wait } => answer = parts.answer_of(name.0, &job, age, Instant::now() + wait).await,
            Step::Stop => drop(parts.runs.0.lock().remove(&name)),
            Step::Forget => parts.drop_job(name),
        }
        let of = |course: Arc<Course>| (course.held(), course.progress(), course.was_in_vain.load(Relaxed));
        let (held, progress, was_in_vain) = parts.reading.kept.known_course(name).map(of).unwrap_or_default();
        let is_runner = parts.runs.0.lock().get(&name).is_some_and(Run::is_alive);
        let standing = Standing { is_runner, held, progress, was_in_vain };
        let Some(answer) = answer else { return Ok((Reserved(standing, None), Vec::new())) };
        let work = parts.cx.engine.work(name.0, Cause::Scan);
        let reply = Reserved::new(&work, (Share::Replies, None), standing, &answer.encoded).await?;
        answer.is_awaited.store(false, Relaxed);
        Ok((reply, answer.encoded.clone()))
    }
}

/// The reply in the payload of a [`Step::Wait`], if it has one.
pub(super) fn decoded(payload: &[u8]) -> Option<Box<SearchReply>> {
    let (mut reply, reused): (Box<SearchReply>, Reused) = tidewrack_format::decode(payload).ok()?;
    reply.stats.reused = reused;
    Some(reply)
}

impl Run {
    fn is_alive(&self) -> bool {
        self.answer.has_changed().is_ok() || self.answer.borrow().is_some()
    }
}

impl Parts {
    /// Starts a job here, unless it is running or has its answer.
    fn run_job(self: &Arc<Self>, team: TeamId, job: &Arc<SearchJob>) -> watch::Receiver<Option<Arc<Answer>>> {
        let (mut runs, of) = (self.runs.0.lock(), (job.started, job.snapshot));
        if let Some(run) = runs.get(&(team, job.id)).filter(|run| run.of == of && run.is_alive()) {
            return run.answer.clone();
        }
        let ((sender, answer), mut task) = (watch::channel(None), JoinSet::new());
        let (parts, job, id, course) = (self.clone(), job.clone(), job.id, self.reading.kept.course((team, job.id)));
        task.spawn(async move { _ = sender.send_replace(parts.until_ended(team, &job, &course).await.map(Arc::new)) });
        runs.insert((team, id), Run { of, answer: answer.clone(), _task: task });
        answer
    }

    async fn answer_of(
        self: &Arc<Self>,
        team: TeamId,
        job: &Arc<SearchJob>,
        age: Duration,
        end: Instant,
    ) -> Option<Arc<Answer>> {
        let arrived = Instant::now().checked_sub(age).unwrap_or_else(Instant::now);
        loop {
            let mut news = self.run_job(team, job);
            let answer = timeout_at(end, async { news.wait_for(Option::is_some).await.ok()?.clone() }).await;
            let answer = answer.ok()??;
            if answer.began >= arrived || self.still_stands(team, &answer).await {
                return Some(answer);
            }
            self.drop_answer((team, job.id), &answer);
        }
    }

    async fn still_stands(&self, team: TeamId, answer: &Answer) -> bool {
        self.reading.hidden(team, answer.snapshot, true).await.is_ok_and(|now| answer.hidden.is_as(&now))
    }

    /// Its parts stay, so it is soon worked out again.
    fn drop_answer(&self, job: JobName, answer: &Arc<Answer>) {
        let mut runs = self.runs.0.lock();
        if runs.get(&job).is_some_and(|run| run.answer.borrow().as_ref().is_some_and(|it| Arc::ptr_eq(it, answer))) {
            runs.remove(&job);
            let course = self.reading.kept.known_course(job);
            course.iter().for_each(|course| course.was_in_vain.store(answer.is_awaited.load(Relaxed), Relaxed));
        }
    }

    pub(super) fn drop_job(&self, job: JobName) {
        self.runs.0.lock().remove(&job);
        self.reading.kept.forget_job(job);
    }

    /// The ids of a team's jobs whose parts may still be needed, if the ledger answers.
    pub(super) async fn unfailed_jobs(&self, team: TeamId) -> Option<BTreeSet<u64>> {
        match self.listed_jobs(team, None).await {
            Ok(jobs) => Some(jobs.iter().filter(|job| job.error.is_none()).map(|job| job.id).collect()),
            Err(Fault::Ledger(Refusal::NoTeam)) => Some(BTreeSet::new()),
            Err(_) => None,
        }
    }

    /// Drops the jobs that the ledger has forgotten, and the answers that no longer stand or that take too much room.
    pub(super) async fn tidy_jobs(&self) {
        let mut known = BTreeMap::<TeamId, Vec<u64>>::new();
        self.reading.kept.jobs().into_iter().for_each(|(team, id)| known.entry(team).or_default().push(id));
        let forget = async |(team, ids): (TeamId, Vec<u64>)| {
            let Some(listed) = self.unfailed_jobs(team).await else { return };
            ids.into_iter().filter(|id| !listed.contains(id)).for_each(|id| self.drop_job((team, id)));
        };
        join_all(Vec::from_iter(known.into_iter().map(forget))).await;

        let mut answers =
            Vec::from_iter(self.runs.0.lock().iter().flat_map(|(&job, run)| Some((job, run.answer.borrow().clone()?))));
        answers.sort_by_key(|(_, answer)| std::cmp::Reverse(answer.ended));
        let mut bytes = 0;
        let judge = |(job, answer): (JobName, Arc<Answer>)| {
            bytes += answer.encoded.len();
            let fits = bytes <= self.reading.kept.room / 4;
            async move {
                if answer.ended.elapsed() > FRESH && !(fits && self.still_stands(job.0, &answer).await) {
                    self.drop_answer(job, &answer);
                }
            }
        };
        join_all(Vec::from_iter(answers.into_iter().map(judge))).await;
    }

    /// Returns once the ledger knows of the job's end, with its answer unless it has failed.
    async fn until_ended(self: &Arc<Self>, team: TeamId, job: &SearchJob, course: &Course) -> Option<Answer> {
        let mut pause = PAUSE.0;
        let outcome = loop {
            let held = course.held();
            match self.try_job(team, job, course).boxed().await.map_err(Error::from) {
                Err(error @ (Error::Overloaded(_) | Error::Limited(..) | Error::Unavailable(_))) => {
                    tracing::debug!(team, job = job.id, %error, "a job tries again");
                    pause = if course.held() > held { PAUSE.0 } else { (2 * pause).min(PAUSE.1) };
                    sleep(pause).await;
                }
                outcome => break outcome,
            }
        };
        while job.ended.is_none() || outcome.is_err() {
            let end = SearchCommand::End(job.id, outcome.as_ref().err().cloned());
            match self.ledger.propose(team, TeamCommand::Search(end)).await {
                Ok(_) => break,
                Err(Fault::Ledger(_)) => return None,
                Err(_) => sleep(ROUND).await,
            }
        }
        outcome.ok()
    }

    async fn try_job(self: &Arc<Self>, team: TeamId, job: &SearchJob, course: &Course) -> Outcome<Answer> {
        let unreadable = |_| Error::Invalid("the job is of another release; start it again".into());
        let request: Arc<SearchRequest> = tidewrack_format::decode(&job.request).map_err(unreadable)?;
        let (began, work) = (Instant::now(), self.cx.engine.work(team, Cause::Scan));
        let work = work.inherit(Past { is_job: true, ..Past::default() });
        let mut fields = request.query.fields().into_iter().chain(request.fields_beside_query());
        let hidden = self.reading.hidden(team, job.snapshot, fields.any(|it| it.note().is_some())).await?;
        course.begin_try(&work);
        let follow = async {
            loop {
                *course.followers.lock() = self.followers((team, job.id));
                sleep(ROUND / 4).await;
            }
        };
        let reply = tokio::select! {
            biased;
            never = follow => never,
            never = self.pace_job(&work, course) => never,
            reply = self.reading.try_job(&work, request.clone()) => reply?,
        };
        let charge = self.cx.engine.charge(Share::Kept, 0);
        let encode = async move {
            let whole = (&reply, reply.stats.reused);
            let len = postcard::serialize_with_flavor(&whole, postcard::ser_flavors::Size::default()).unwrap_or(0);
            charge.set(len);
            (tidewrack_format::encode(&whole, Vec::with_capacity(len + 1)), charge)
        };
        let (encoded, charge) = work.run(encode).await;
        let encoded = encoded.map_err(Fault::unavailable)?;
        let (ended, is_awaited) = (Instant::now(), job.ended.is_some().into());
        Ok(Answer { encoded, snapshot: job.snapshot, began, hidden, ended, is_awaited, _charge: charge })
    }
}
