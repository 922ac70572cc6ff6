//! A search's first call to a node. It names no sources, since [the node answers](crate::read::serve) for those that it has in memory.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use tidewrack_index::{self as index, Search, directory::Directory};

use super::{Cost, Kind, Operation, Operator, Visit};
use crate::{
    ledger::TeamId,
    read::wire::{Ask, Question, Response, shared_traces},
};

#[derive(Serialize, Deserialize)]
pub struct FirstWave {
    #[serde(with = "shared_traces::since_7")]
    pub search: Arc<Search>,
    pub tails: Option<Arc<OfTails>>,
    /// The node gives no answer for one that it would have to read.
    pub directories: Arc<[Directory]>,
    /// Whether they are from a confirmed view, in which case release 0.4.0 fetches those that it lacks.
    pub is_confirmed: bool,
}

/// How many hits are wanted of the tails. All of it is advice: an answer says itself what it covers.
#[derive(Serialize, Deserialize)]
pub struct OfTails {
    /// So many of each, from batches that are known to be committed, or twice as many from any.
    pub share: usize,
    /// The node's first so many come with their snippets, which saves a second call.
    pub with_snippets: usize,
    /// The open extents, with how many batches each has committed, and the number from which extents are new to the caller.
    pub open: Vec<(u64, u32)>,
    pub first_new: u64,
    /// Asks for another writer's extent in place of the node's own, with so many batches, if that needs next to no rebuilding.
    #[serde(with = "index::stored::since_7")]
    pub standby: Option<(u64, u32)>,
}

impl FirstWave {
    pub fn ask(self: Arc<Self>, team: TeamId) -> Ask {
        let question = Question { team, snapshot: 0, deleted: Arc::default(), operation: Operation::FirstWave(self) };
        Ask { question: Arc::new(question), targets: Vec::new(), is_first_choice: true }
    }
}

impl Operator for Arc<FirstWave> {
    type Reply = Response;

    fn cost(&self, _: usize) -> Cost {
        Cost::of(if self.tails.is_some() { Kind::Page } else { Kind::Fetch })
    }

    fn on<'a>(&'a self, _: Visit<'a>) -> BoxFuture<'a, index::Result<Response>> {
        std::future::ready(Ok(Response::default())).boxed()
    }

    fn reply(response: Response) -> Response {
        response
    }
}
