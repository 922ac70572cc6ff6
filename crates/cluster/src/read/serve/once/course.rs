//! What a node knows of a job's finished parts. Its runner keeps them, and copies each to the nodes that would take over.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Reused, Work};
use tidewrack_mesh::Addr;
use tokio::sync::watch;

use super::{
    Kept,
    basis::{Asked, Basis},
};
use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    ledger::TeamId,
    read::wire::{Question, Target},
};

/// A job's team and its id.
pub type JobName = (TeamId, u64);

/// How many parts a job may have under way.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Leave {
    /// Its team's limit is used up.
    #[default]
    None,
    One,
    Any,
}

#[derive(Default)]
pub struct Course {
    pub leave: watch::Sender<Leave>,
    /// Is held by the part that is under way, if there may be only one.
    pub alone: tokio::sync::Mutex<()>,
    /// The nodes that get copies.
    pub followers: Mutex<Vec<Addr>>,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    /// The request of the present try, the parts that it has come to, and those that it has finished.
    request: Option<u32>,
    known: u64,
    finished: u64,
    progress: f32,
    /// How many results this node has been given, and the last search of each name that they were for.
    held: u64,
    asked: BTreeMap<u128, Weak<Asked>>,
}

impl Course {
    pub fn begin_try(&self, work: &Work) {
        let mut tally = self.tally.lock();
        (tally.request, tally.known, tally.finished) = (Some(work.request()), 0, 0);
    }

    pub fn expect(&self, parts: usize) {
        self.tally.lock().known += parts as u64;
    }

    /// A search comes to its parts in stages, so it is taken to have `at_least` so many.
    pub fn finish_part(&self, at_least: u64) {
        let mut tally = self.tally.lock();
        tally.finished += 1;
        tally.progress = tally.progress.max(tally.finished as f32 / (tally.known.max(at_least) + 1) as f32);
    }

    /// It never falls, and stays below 1.
    pub fn progress(&self) -> f32 {
        self.tally.lock().progress
    }

    /// How many finished parts this node has got.
    pub fn held(&self) -> u64 {
        self.tally.lock().held
    }

    /// Counts a result, and returns the same search as it is known here.
    pub(super) fn note(&self, asked: Arc<Asked>) -> Arc<Asked> {
        let mut tally = self.tally.lock();
        tally.held += 1;
        let last = tally.asked.entry(asked.name.1).or_default();
        let known = last.upgrade().filter(|last| last.has_sets_of(&asked)).unwrap_or(asked);
        *last = Arc::downgrade(&known);
        known
    }
}

impl Kept {
    pub fn course(&self, job: JobName) -> Arc<Course> {
        self.courses.lock().entry(job).or_default().clone()
    }

    pub fn known_course(&self, job: JobName) -> Option<Arc<Course>> {
        self.courses.lock().get(&job).cloned()
    }

    /// The job of which this is a try.
    pub fn course_of(&self, work: &Work) -> Option<(JobName, Arc<Course>)> {
        let courses = self.courses.lock();
        let mut own = courses.range((work.team(), 0)..=(work.team(), u64::MAX));
        own.find(|(_, it)| it.tally.lock().request == Some(work.request())).map(|(&job, it)| (job, it.clone()))
    }

    pub fn jobs(&self) -> Vec<JobName> {
        self.courses.lock().keys().copied().collect()
    }

    /// Its results then go as those of any search do.
    pub fn forget_job(&self, job: JobName) {
        self.courses.lock().remove(&job);
    }

    /// The questions whose results stay however long nobody asks for them.
    pub(super) fn of_jobs(&self) -> BTreeSet<(TeamId, u128)> {
        let mut names = BTreeSet::new();
        for (&(team, _), course) in self.courses.lock().iter() {
            names.extend(course.tally.lock().asked.keys().map(|&name| (team, name)));
        }
        names
    }
}

/// One segment's result for a job. It travels encoded, as the payload.
#[derive(Serialize, Deserialize)]
pub struct KeepPart {
    pub job: JobName,
    pub question: Arc<Question>,
    pub target: Arc<Target>,
    pub cost: Reused,
}

impl KeepPart {
    pub fn keep(&self, kept: &Kept, response: Vec<u8>) -> Option<()> {
        let search = self.question.operation.search()?;
        let asked = kept.course(self.job).note(Arc::new(Asked::new(&self.question, search, 0)));
        kept.adopt(Basis::new(&asked, (self.question.snapshot, search), &self.target)?, response, self.cost);
        Some(())
    }
}

impl Call for KeepPart {
    const SERVICE: Service = Service::KeepPart;
    type Server = Kept;
    type Reply = ();

    async fn serve(self, kept: Arc<Kept>, response: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        self.keep(&kept, response.to_vec()).map(|()| ((), Vec::new())).ok_or_else(Fault::garbled)
    }
}
