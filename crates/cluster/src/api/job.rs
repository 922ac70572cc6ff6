//! Jobs: searches that may take hours.

use tidewrack_engine::Charge;

use super::{Error, SearchReply};

/// A team may have so many running.
pub const MOST_JOBS: usize = 4;

/// A job, as its team sees it.
pub struct JobStatus {
    /// Names it within its team.
    pub id: u64,
    /// As in [`SearchReply::snapshot`].
    pub snapshot: String,
    /// What it was [started](crate::Node::start_job) with. A list leaves that out.
    pub words: String,
    /// How far it is.
    pub state: JobState,
    /// That of its result, and of what a reply makes of it.
    pub memory: Option<Charge>,
}

/// How far a job is.
#[derive(Debug)]
pub enum JobState {
    /// With the share of its parts that are finished.
    Running(f32),
    /// With what a search of its snapshot would answer now, except in a list.
    Done(Option<Box<SearchReply>>),
    /// No further try could succeed.
    Failed(Error),
}
