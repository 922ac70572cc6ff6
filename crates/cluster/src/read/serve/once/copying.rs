//! Copies a job's finished parts from one node to another.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Reused, Share};
use tidewrack_mesh::Addr;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Course, JobName, Kept,
    basis::{Asked, Basis, Subject, encoded},
    kept::Finished,
};
use crate::{
    base::{
        Context,
        fault::{Fault, Outcome},
        peer::{Call, Service, frame},
    },
    read::wire::{Question, Target},
};

/// So many parts are named in one call, and so many are on their way together.
const NAMED: usize = 16 << 10;
const AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
pub enum KeepPart {
    /// Asks how many parts of each job the node has got.
    Held(Vec<JobName>),
    /// Asks which of these parts it has never got.
    Lacks(JobName, Vec<u64>),
    /// One segment's result, which is the payload. Its question is encoded.
    Part { job: JobName, question: Vec<u8>, subject: Subject, cost: Reused, progress: f32 },
    /// Parts that the sender has dropped. They are not to be asked for again.
    Lost(JobName, Vec<u64>),
}

impl Basis {
    /// Names a part within its job.
    fn number(&self) -> u64 {
        xxh3_64(&encoded(&(self.asked.name.1, self.subject)))
    }
}

impl KeepPart {
    /// The message with a part.
    pub fn part(job: JobName, course: &Course, Finished { basis, response, cost }: &Finished) -> Bytes {
        let (question, progress) = (basis.asked.question.clone().unwrap_or_default(), course.progress());
        frame(&Self::Part { job, question, subject: basis.subject, cost: *cost, progress }, response.clone())
    }
}

impl Call for KeepPart {
    const SERVICE: Service = Service::KeepPart;
    type Server = Kept;
    type Reply = Vec<u64>;

    async fn serve(self, kept: Arc<Kept>, response: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let mut reply = Vec::new();
        match self {
            Self::Held(jobs) => reply.extend(jobs.iter().map(|&job| kept.known_course(job).map_or(0, |it| it.held()))),
            Self::Lacks(job, numbers) => {
                let course = kept.known_course(job);
                reply.extend(numbers.into_iter().filter(|&number| course.as_ref().is_none_or(|it| !it.has(number))));
            }
            Self::Part { job, question, subject, cost, progress } => {
                let (course, read) = (kept.course(job), tidewrack_format::decode(&question).ok());
                let asked = read.and_then(|read| asked_by(&course, &read, question)).ok_or_else(Fault::garbled)?;
                let basis = Basis { asked, subject };
                kept.adopt(&course, Finished { basis, response: response.to_vec(), cost }, progress);
            }
            Self::Lost(job, numbers) => kept.course(job).got(&numbers, 0.0),
        }
        Ok((reply, Vec::new()))
    }
}

fn asked_by(course: &Course, question: &Question, encoded: Vec<u8>) -> Option<Arc<Asked>> {
    let mut asked = Asked::new(question, question.operation.search()?, 0);
    (asked.bytes, asked.question) = (asked.bytes + encoded.len(), Some(encoded));
    Some(course.known(Arc::new(asked)))
}

impl Kept {
    /// Keeps a target's encoded result for a job that this node runs.
    pub fn keep_part(
        &self,
        job: JobName,
        (question, target): (&Question, &Target),
        response: Vec<u8>,
        cost: Reused,
    ) -> Option<Arc<Finished>> {
        let course = self.course(job);
        let asked = asked_by(&course, question, tidewrack_format::encode(question, Vec::new()).ok()?)?;
        let basis = Basis::new(&asked, (question.snapshot, question.operation.search()?), target)?;
        Some(self.adopt(&course, Finished { basis, response, cost }, 0.0))
    }

    fn adopt(&self, course: &Course, finished: Finished, progress: f32) -> Arc<Finished> {
        let finished = Arc::new(finished);
        self.keep(finished.clone());
        course.got(&[finished.basis.number()], progress);
        finished
    }

    /// How many parts of each job another node has got.
    pub async fn held_by(cx: &Context, node: &Addr, jobs: Vec<JobName>) -> Outcome<Vec<u64>> {
        cx.call(node, &KeepPart::Held(jobs)).await
    }

    /// Sends a node the parts of a job that it has never got.
    pub async fn bring_level(&self, cx: &Context, node: &Addr, job: JobName) -> Outcome<()> {
        let Some(course) = self.known_course(job) else { return Ok(()) };
        let mut lacking = BTreeSet::new();
        for numbers in course.numbers().chunks(NAMED) {
            lacking.extend(cx.call(node, &KeepPart::Lacks(job, numbers.to_vec())).await?);
        }
        for name in course.names() {
            let mut parts = self.results_of((job.0, name));
            parts.retain(|part| part.basis.asked.question.is_some() && lacking.remove(&part.basis.number()));
            let send = |part: Arc<Finished>| {
                let course = course.clone();
                async move {
                    let _copy = self.engine.charge(Share::Calls, part.response.len());
                    cx.send::<KeepPart>(node, KeepPart::part(job, &course, &part)).await.map(drop)
                }
            };
            stream::iter(Vec::from_iter(parts.into_iter().map(send)))
                .buffer_unordered(AT_ONCE)
                .try_collect::<()>()
                .await?;
        }
        for numbers in Vec::from_iter(lacking).chunks(NAMED) {
            cx.call(node, &KeepPart::Lost(job, numbers.to_vec())).await?;
        }
        Ok(())
    }
}
