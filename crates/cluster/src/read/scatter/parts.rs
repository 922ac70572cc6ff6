//! Puts a job's question to one source at a time, a few on each node, and keeps each answer here and on the job's followers.
//!
//! So a searcher that fails takes only its unfinished parts with it, and so does the runner. See `journal/search-jobs.md`.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt, future::join_all, stream};
use tidewrack_engine::Stats;
use tokio::time::timeout;

use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::frame,
    },
    read::{
        attempt::Attempt,
        serve::{Course, JobName, KeepPart, Leave, Once},
        wire::{Gathered, Kind, Question, Response, Target},
    },
};

/// A node has so many parts under way for each core, since they also wait for the store.
const PER_CORE: usize = 2;
/// A follower that takes longer goes without that copy, and a longer result is copied to none.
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
        let of_node = |(_, mut targets): (_, Vec<Arc<Target>>)| {
            // Small sources are the next to be merged away.
            targets.sort_by_key(|target| target.stored_bytes());
            let parts = targets.into_iter().map(|target| self.part((job, course), once, question, target).boxed());
            stream::iter(Vec::from_iter(parts)).buffer_unordered(PER_CORE * self.reading.cx.config.cores.max(2)).boxed()
        };
        let mut parts =
            stream::select_all(Vec::from_iter(self.assign(question, targets, &[])?.into_iter().map(of_node)));
        let mut gathered = Gathered::new(&self.reading.cx.engine, &self.work, &question.operation, 0);
        while let Some(part) = parts.try_next().await? {
            gathered.add(part)?;
            course.finish_part(self.segments().into());
        }
        Ok(gathered.finish())
    }

    async fn part(
        &self,
        (job, course): (JobName, &Course),
        once: &Once<'_>,
        question: &Arc<Question>,
        target: Arc<Target>,
    ) -> Outcome<Response> {
        let ask = |question| self.send(question, vec![target.clone()], Vec::new());
        if let Some(response) = once.finished_before(&target, ask).await? {
            return Ok(response);
        }
        let is_free = *course.leave.borrow() == Leave::Any;
        let _alone = if is_free { None } else { Some(course.alone.lock().await) };
        course.leave.subscribe().wait_for(|&leave| leave != Leave::None).await.map_err(Fault::elsewhere)?;
        let (mut response, before) = (ask(question.clone()).await?, Stats::default());
        if target.stored_bytes() == 0 {
            return Ok(response);
        }
        let remote = std::mem::take(&mut response.remote);
        let (mut response, encoded) = once.encoded(response).await;
        if let Some(encoded) = encoded {
            let cost = tidewrack_engine::Reused::between(&before, &remote);
            let (part, cx) =
                (KeepPart { job, question: question.clone(), target: target.clone(), cost }, &self.reading.cx);
            let copy = (encoded.len() <= LONGEST_COPY).then(|| frame(&part, encoded.clone()));
            part.keep(&self.reading.kept, encoded);
            let followers = course.followers.lock().clone();
            let copies =
                followers.iter().flat_map(|node| Some(timeout(COPYING, cx.send::<KeepPart>(node, copy.clone()?))));
            join_all(Vec::from_iter(copies)).await;
        }
        response.remote = remote;
        Ok(response)
    }
}
