//! Puts a job's question to one source at a time, a few on each node, and keeps each answer here and on the job's followers.
//!
//! So a searcher that fails takes only its unfinished parts with it, and so does the runner. See `journal/search-jobs.md`.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt, future::join_all, stream};
use tidewrack_engine::{Reused, Stats};
use tokio::time::timeout;

use crate::{
    base::fault::{Fault, Outcome},
    read::{
        Reading,
        attempt::Attempt,
        serve::{Course, JobName, KeepPart, Leave, Once},
        wire::{Gathered, Kind, Question, Response, Target},
    },
};

/// A node has so many parts under way for each core, since they also wait for the store.
const PER_CORE: usize = 2;
/// After a deletion, so many segments at a time are asked whether they had those traces.
const DOUBTS: usize = 64;
/// If a follower takes longer, or a result is longer, the copy is made later and the job goes on.
const COPYING: Duration = Duration::from_secs(1);
const LONGEST_COPY: usize = 256 << 10;

impl Attempt {
    /// The job that this is a try of, if the question is worth asking in parts.
    pub(super) fn job_for(&self, question: &Question) -> Option<(JobName, Arc<Course>)> {
        let is_long = || question.operation.search().is_some() && question.operation.cost(0).kind == Kind::Scan;
        (self.work.past().is_job && is_long()).then(|| self.reading.kept.course_of(&self.work))?
    }

    pub(super) async fn send_in_parts(
        &self,
        (job, course): (JobName, Arc<Course>),
        question: &Arc<Question>,
        targets: Vec<Arc<Target>>,
    ) -> Outcome<Response> {
        let search = question.operation.search().ok_or_else(Fault::garbled)?;
        let (once, course) = (&Once::new(&self.reading.kept, &self.work, (question, search), false), &*course);
        course.expect(targets.len());
        let mut gathered = Gathered::new(&self.reading.cx.engine, &self.work, &question.operation, 0);
        let mut add = |part| gathered.add(part).inspect(|()| course.finish_part(self.segments().into()));
        let earlier = targets.into_iter().map(|target| self.earlier((job, course), once, question, target).boxed());
        let (mut earlier, mut left) = (stream::iter(Vec::from_iter(earlier)).buffered(DOUBTS), Vec::new());
        while let Some(outcome) = earlier.try_next().await? {
            match outcome {
                Ok(part) => add(part)?,
                Err(target) => left.push(target),
            }
        }
        let of_node = |(_, mut targets): (_, Vec<Arc<Target>>)| {
            // Small sources are the next to be merged away.
            targets.sort_by_key(|target| target.stored_bytes());
            let parts = targets.into_iter().map(|target| self.part((job, course), once, question, target).boxed());
            stream::iter(Vec::from_iter(parts)).buffer_unordered(PER_CORE * self.reading.cx.config.cores.max(2)).boxed()
        };
        let mut parts = stream::select_all(Vec::from_iter(self.assign(question, left, &[])?.into_iter().map(of_node)));
        while let Some(part) = parts.try_next().await? {
            add(part)?;
        }
        Ok(gathered.finish())
    }

    /// A target's result, if an earlier try or search has left one that holds, and else the target.
    async fn earlier(
        &self,
        (job, course): (JobName, &Course),
        once: &Once<'_>,
        question: &Arc<Question>,
        target: Arc<Target>,
    ) -> Outcome<Result<Response, Arc<Target>>> {
        let ask = |question| self.send(question, vec![target.clone()], Vec::new());
        Ok(match once.finished_before(&target, ask).await? {
            Some((response, None)) => Ok(response),
            Some((response, Some(cost))) => {
                Ok(self.keep((job, course), once, (question, &target), response, cost).await)
            }
            None => Err(target),
        })
    }

    async fn part(
        &self,
        (job, course): (JobName, &Course),
        once: &Once<'_>,
        question: &Arc<Question>,
        target: Arc<Target>,
    ) -> Outcome<Response> {
        let is_free = *course.leave.borrow() == Leave::Any;
        let _alone = if is_free { None } else { Some(course.alone.lock().await) };
        course.leave.subscribe().wait_for(|&leave| leave != Leave::None).await.map_err(Fault::elsewhere)?;
        let mut response = self.send(question.clone(), vec![target.clone()], Vec::new()).await?;
        if target.stored_bytes() == 0 {
            return Ok(response);
        }
        let remote = std::mem::take(&mut response.remote);
        let cost = Reused::between(&Stats::default(), &remote);
        Ok(Response { remote, ..self.keep((job, course), once, (question, &target), response, cost).await })
    }

    /// Keeps a result as a part of the job.
    async fn keep(
        &self,
        (job, course): (JobName, &Course),
        once: &Once<'_>,
        (question, target): (&Question, &Target),
        response: Response,
        cost: Reused,
    ) -> Response {
        let ((response, encoded), Reading { cx, kept, .. }) = (once.encoded(response).await, &*self.reading);
        let part = encoded.and_then(|encoded| kept.keep_part(job, (question, target), encoded, cost));
        if let Some(part) = part.filter(|part| part.response.len() <= LONGEST_COPY) {
            let (copy, followers) = (KeepPart::part(job, course, &part), course.followers.lock().clone());
            let copies = followers.iter().map(|node| timeout(COPYING, cx.send::<KeepPart>(node, copy.clone())));
            join_all(Vec::from_iter(copies)).await;
        }
        response
    }
}
