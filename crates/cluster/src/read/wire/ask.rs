//! What a coordinator asks of a searcher.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewrack_index::Segment;
use tidewrack_spans::TraceId;

use super::{
    operators::{Cost, Operation},
    target::{Target, places},
};
use crate::ledger::TeamId;

/// What is asked of every target.
#[derive(Serialize, Deserialize)]
pub struct Question {
    pub team: TeamId,
    pub snapshot: u64,
    pub deleted: Arc<[TraceId]>,
    pub operation: Operation,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Ask {
    pub question: Arc<Question>,
    pub targets: Vec<Arc<Target>>,
    /// Whether it goes where the next such question will go too, in which case release 0.4.0 fetches tables for it.
    pub is_first_choice: bool,
}

impl Ask {
    pub fn cost(&self) -> Cost {
        self.question.operation.cost(places(&self.targets))
    }

    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.targets.iter().flat_map(|target| target.segments())
    }
}
