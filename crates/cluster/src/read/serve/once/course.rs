//! What a node knows of a job's finished parts. Its runner keeps them, and copies each to the nodes that would take over.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak, atomic::AtomicBool},
};

use parking_lot::Mutex;
use tidewrack_engine::{Charge, Share, Work};
use tidewrack_mesh::Addr;
use tokio::sync::watch;

use super::{Kept, basis::Asked};
use crate::ledger::TeamId;

/// The memory of a part's number in a set.
const NUMBER: usize = 16;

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

pub struct Course {
    pub leave: watch::Sender<Leave>,
    /// Is held by the part that is under way, if there may be only one.
    pub alone: tokio::sync::Mutex<()>,
    /// The nodes that get copies.
    pub followers: Mutex<Vec<Addr>>,
    /// Whether its last answer was worked out again, and dropped before anyone had got it.
    pub was_in_vain: AtomicBool,
    tally: Mutex<Tally>,
    memory: Charge,
}

#[derive(Default)]
struct Tally {
    /// The request of the present try, the parts that it has come to, and those that it has finished.
    request: Option<u32>,
    known: u64,
    finished: u64,
    progress: f32,
    /// The numbers of the parts that this node has been given. One that it has dropped stays among them, so that it is never sent again.
    held: BTreeSet<u64>,
    /// The last search of each name that they were for.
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
        self.tally.lock().held.len() as u64
    }

    pub(super) fn numbers(&self) -> Vec<u64> {
        self.tally.lock().held.iter().copied().collect()
    }

    pub(super) fn has(&self, number: u64) -> bool {
        self.tally.lock().held.contains(&number)
    }

    /// Notes parts that it has got from a node which had come so far.
    pub(super) fn got(&self, numbers: &[u64], progress: f32) {
        let mut tally = self.tally.lock();
        tally.held.extend(numbers);
        tally.progress = tally.progress.max(progress);
        self.memory.set(NUMBER * tally.held.len());
    }

    /// Those of its searches.
    pub(super) fn names(&self) -> Vec<u128> {
        self.tally.lock().asked.keys().copied().collect()
    }

    /// The same search as it is known here.
    pub(super) fn known(&self, asked: Arc<Asked>) -> Arc<Asked> {
        let mut tally = self.tally.lock();
        let last = tally.asked.entry(asked.name.1).or_default();
        let known = last.upgrade().filter(|last| last.has_sets_of(&asked)).unwrap_or(asked);
        *last = Arc::downgrade(&known);
        known
    }
}

impl Kept {
    pub fn course(&self, job: JobName) -> Arc<Course> {
        self.known_course(job).unwrap_or_else(|| {
            let (leave, alone, followers, was_in_vain, tally) = Default::default();
            let memory = self.engine.charge(Share::Kept, 0);
            let mut course = Arc::new(Course { leave, alone, followers, was_in_vain, tally, memory });
            self.courses.send_modify(|courses| course = courses.entry(job).or_insert(course.clone()).clone());
            course
        })
    }

    pub fn known_course(&self, job: JobName) -> Option<Arc<Course>> {
        self.courses.borrow().get(&job).cloned()
    }

    /// The job of which this is a try.
    pub fn course_of(&self, work: &Work) -> Option<(JobName, Arc<Course>)> {
        let courses = self.courses.borrow();
        let mut own = courses.range((work.team(), 0)..=(work.team(), u64::MAX));
        own.find(|(_, it)| it.tally.lock().request == Some(work.request())).map(|(&job, it)| (job, it.clone()))
    }

    pub fn jobs(&self) -> Vec<JobName> {
        self.courses.borrow().keys().copied().collect()
    }

    pub async fn until_it_has_jobs(&self) {
        _ = self.courses.subscribe().wait_for(|courses| !courses.is_empty()).await;
    }

    /// Its results then go as those of any search do.
    pub fn forget_job(&self, job: JobName) {
        self.courses.send_if_modified(|courses| courses.remove(&job).is_some());
    }

    /// The questions whose results stay however long nobody asks for them.
    pub(super) fn of_jobs(&self) -> BTreeSet<(TeamId, u128)> {
        let mut names = BTreeSet::new();
        for (&(team, _), course) in self.courses.borrow().iter() {
            names.extend(course.names().into_iter().map(|name| (team, name)));
        }
        names
    }
}
