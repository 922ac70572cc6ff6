//! Searches each segment once for a question, however many requests ask it.
//!
//! A retry, a client's copy, a hedge and a search that is planned again all take over what is finished, and join what is under
//! way. See `journal/work-done-once.md`.

mod basis;
mod copying;
mod course;
mod kept;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tidewrack_engine::{Reused, Stats, Wait, Work};
use tidewrack_index::Search;
use tokio::time::{Instant, sleep, timeout};

use self::{
    basis::{Asked, Basis, Likeness},
    kept::{Begun, Earlier, Finished, News},
};
pub use self::{
    copying::KeepPart,
    course::{Course, JobName, Leave},
    kept::Kept,
};
use super::pace::Pace;
use crate::{
    base::{
        cpu::cpu_if,
        fault::{Fault, Outcome},
    },
    read::wire::{Question, Response, Target, keep_if_long, memory},
};

/// A segment that nobody waits for any more has this long to finish, since its request is likely to come again. That is to save
/// its reads, so it gets only this much more CPU time, which is looked at so often.
const GRACE: Duration = Duration::from_secs(3);
const GRACE_CPU: Duration = Duration::from_millis(5);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How often a request that waits for another's work takes on the time that this has earned.
const KEEP_UP_EVERY: Duration = Duration::from_millis(250);
/// A larger result is encoded on the pool.
const SMALL: usize = 16 << 10;

/// A search of one segment that may begin now.
pub type Ready = BoxFuture<'static, Outcome<Response>>;

/// One request's use of what is kept, for one question.
pub struct Once<'a> {
    kept: &'a Arc<Kept>,
    work: &'a Work,
    question: &'a Arc<Question>,
    search: &'a Search,
    asked: Arc<Asked>,
    /// Whether its segments take little CPU time. Only those get a [`GRACE`].
    is_cheap: bool,
    /// How it stands to the earlier searches that it has met. Most segments share one.
    met: Mutex<Vec<(Arc<Asked>, Likeness)>>,
    /// How much of the request's cost is put down to segments so far. Each that is under way has a copy.
    spent: Arc<Mutex<Stats>>,
}

impl<'a> Once<'a> {
    pub fn new(
        kept: &'a Arc<Kept>,
        work: &'a Work,
        (question, search): (&'a Arc<Question>, &'a Search),
        is_cheap: bool,
    ) -> Self {
        let (asked, spent) = (Arc::new(Asked::new(question, search, work.request())), Arc::new(work.stats().into()));
        Self { kept, work, question, search, asked, is_cheap, met: Mutex::default(), spent }
    }

    /// Whether this node has results for the question, or is working on some.
    pub fn was_asked_before(&self) -> bool {
        self.kept.knows(&self.asked)
    }

    /// Notes that the request's own figures have what was done here, so that it won't count that again as reused.
    pub fn reported(&self) {
        self.asked.is_reported.store(true, Relaxed);
    }

    /// A target's result. It has a `place` in its part's order, and `prepare` waits until a question may be put to it.
    pub async fn answer<F: Future<Output = Ready>>(
        &self,
        target: &Target,
        place: (&Arc<Pace>, usize),
        prepare: impl Fn(Arc<Question>) -> F,
    ) -> Outcome<Response> {
        let Some(basis) = Basis::new(&self.asked, (self.question.snapshot, self.search), target) else {
            return prepare(self.question.clone()).await.await;
        };
        let (mut earlier, mut may_join) = (self.kept.find(&basis), true);
        loop {
            if let Some(earlier) = earlier {
                // If the other search fails, those who waited for it begin one between them.
                may_join = self.holds(earlier.asked(), target, &prepare).await?;
                if may_join && let Some(finished) = self.finished(earlier).await {
                    return self.take_over(&finished, target);
                }
            }
            let ready = prepare(self.question.clone()).await;
            match self.kept.begin(&basis, self.work, may_join) {
                Ok(begun) => return self.run(begun, ready, place).await,
                Err(other) => earlier = Some(other),
            }
        }
    }

    /// A target's result, if this node has it. `ask` puts a question to the target. One that is no job's yet comes with its cost.
    pub async fn finished_before<F: Future<Output = Outcome<Response>>>(
        &self,
        target: &Target,
        ask: impl Fn(Arc<Question>) -> F,
    ) -> Outcome<Option<(Response, Option<Reused>)>> {
        let basis = Basis::new(&self.asked, (self.question.snapshot, self.search), target);
        let Some(Earlier::Finished(finished)) = basis.and_then(|basis| self.kept.find(&basis)) else { return Ok(None) };
        let prepare = |question| ask(question).map(|outcome| std::future::ready(outcome).boxed());
        let holds = self.holds(&finished.basis.asked, target, prepare).await?;
        let cost = finished.basis.asked.question.is_none().then_some(finished.cost);
        holds.then(|| Ok((self.take_over(&finished, target)?, cost))).transpose()
    }

    /// A result, and the same as it is kept unless it is too large.
    pub async fn encoded(&self, response: Response) -> (Response, Option<Vec<u8>>) {
        to_keep(response, self.kept.room, self.work).await
    }

    /// Whether a segment's result for an earlier search is that of this one.
    async fn holds<F: Future<Output = Ready>>(
        &self,
        earlier: &Arc<Asked>,
        target: &Target,
        prepare: impl Fn(Arc<Question>) -> F,
    ) -> Outcome<bool> {
        Ok(match self.likeness(earlier) {
            Likeness::Same => true,
            Likeness::Unless(doubt) if target.columns().is_empty() => prepare(doubt).await.await?.hits.is_empty(),
            // Counting in a volume again costs less than asking each of its segments.
            Likeness::Unless(_) | Likeness::Other => false,
        })
    }

    fn take_over(&self, finished: &Finished, target: &Target) -> Outcome<Response> {
        let Asked { request, is_reported, .. } = &*finished.basis.asked;
        if *request != self.asked.request || !is_reported.load(Relaxed) {
            self.work.reuse(finished.cost);
        }
        let mut response: Response = postcard::from_bytes(&finished.response).map_err(Fault::elsewhere)?;
        keep_if_long(self.work, &mut response);
        // Sources have other numbers in another view.
        response.hits.iter_mut().for_each(|(tag, _)| *tag = target.tag);
        response.bounds.iter_mut().zip(target.columns()).for_each(|((tag, _), (_, segment))| *tag = segment.tag);
        Ok(response)
    }

    fn likeness(&self, earlier: &Arc<Asked>) -> Likeness {
        let mut met = self.met.lock();
        if let Some((_, likeness)) = met.iter().find(|(asked, _)| Arc::ptr_eq(asked, earlier)) {
            return likeness.clone();
        }
        let likeness = self.asked.compare(earlier, self.question);
        met.push((earlier.clone(), likeness.clone()));
        likeness
    }

    /// While it waits, the other request's progress counts as its own.
    async fn finished(&self, earlier: Earlier) -> Option<Arc<Finished>> {
        let (mut news, other) = match earlier {
            Earlier::Finished(finished) => return Some(finished),
            Earlier::UnderWay(_, news, other) => (news, other),
        };
        let step = self.work.trail().step();
        loop {
            let heard = timeout(KEEP_UP_EVERY, async { news.wait_for(Option::is_some).await.ok()?.clone() }).await;
            self.work.extend_to(other.earned_until());
            if let Ok(finished) = heard {
                step.waited_for(Wait::Store);
                return finished;
            }
        }
    }

    /// Searches a segment in a task of its own, which outlasts the request.
    async fn run(&self, begun: Begun, ready: Ready, (pace, at): (&Arc<Pace>, usize)) -> Outcome<Response> {
        let (work, spent, room) = (self.work.without_place(), self.spent.clone(), self.kept.room);
        // One that still waits for its memory has nothing to lose, and would keep other searches waiting.
        let (pace, is_cheap) = (pace.clone(), self.is_cheap);
        let grace = move || if is_cheap && pace.has_started(at) { GRACE } else { Duration::ZERO };
        let _waiting = begun.news.subscribe();
        let task = tokio::spawn(async move {
            let response = tokio::select! {
                biased;
                response = ready => response?,
                cause = work.stopped() => return Err(cause.into()),
                () = abandoned(&begun.news, grace, &work, &spent) => return Err(Fault::unavailable("nobody waits for it")),
            };
            let (response, encoded) = to_keep(response, room, &work).await;
            let Some(encoded) = encoded else { return Ok(response) };
            // Segments share one account, so each is given what has been spent since the last one ended.
            let cost = {
                let (mut spent, now) = (spent.lock(), work.stats());
                Reused::between(&std::mem::replace(&mut *spent, now), &now)
            };
            begun.finish(encoded, cost);
            Ok(response)
        });
        task.await.unwrap_or_else(|error| match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            Err(_) => Err(Fault::elsewhere("the node has stopped")),
        })
    }
}

async fn to_keep(response: Response, room: usize, work: &Work) -> (Response, Option<Vec<u8>>) {
    let bytes = memory(&response);
    if bytes > room / 4 {
        return (response, None);
    }
    let copy = (bytes > SMALL).then(|| work.charge(bytes));
    let encode = async move {
        let (len, _copy) = (postcard::serialize_with_flavor(&response, postcard::ser_flavors::Size::default()), copy);
        let encoded = len.and_then(|len| postcard::to_extend(&response, Vec::with_capacity(len))).ok();
        (response, encoded)
    };
    cpu_if(bytes > SMALL, work, encode).await
}

/// Ends once nobody waits for a segment, and it has had its `grace`. The request's segments share their CPU time.
async fn abandoned(news: &News, grace: impl Fn() -> Duration, work: &Work, segments: &Arc<Mutex<Stats>>) {
    loop {
        news.closed().await;
        let (end, most) = (Instant::now() + grace(), work.stats().cpu + GRACE_CPU * Arc::strong_count(segments) as u32);
        while news.is_closed() {
            if Instant::now() >= end || work.stats().cpu > most {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
