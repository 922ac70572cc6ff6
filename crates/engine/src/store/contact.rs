//! What real reads show of whether this node gets through to an endpoint.
//!
//! A path that drops large packets still carries short replies. So an answer counts only if no longer read has been left
//! without one, and that read is what a test of the endpoint tries again.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::unreadable::Unreadable;

/// More than a jumbo frame. Longer reads show no more.
const TELLING: u64 = 16 << 10;

/// The start of a read that got neither its bytes nor an error.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Unanswered {
    pub(super) id: u128,
    pub(super) range: Range<u64>,
}

impl Unanswered {
    pub(super) fn new(id: u128, range: &Range<u64>) -> Self {
        Self { id, range: range.start..range.end.min(range.start + TELLING) }
    }

    fn len(&self) -> u64 {
        self.range.end - self.range.start
    }
}

#[derive(Default)]
pub(super) struct Contact {
    /// When the last read of pages was sent.
    pub asked: Option<Instant>,
    pub answered: Option<Instant>,
    pub unanswered: Option<Unanswered>,
    /// Whether it has forbidden a write, or failed one again and again, since it last passed a test of that.
    pub has_refused: bool,
    pub honours_conditions: bool,
    pub unreadable: Unreadable,
}

impl Contact {
    fn is_telling(&self, read: &Unanswered) -> bool {
        self.unanswered.as_ref().is_none_or(|longest| read.len() >= longest.len())
    }

    pub fn sent(&mut self, read: &Unanswered) {
        self.asked = Some(Instant::now());
        if self.is_telling(read) {
            self.unanswered = Some(read.clone());
        }
    }

    pub fn ended(&mut self, read: &Unanswered, succeeded: bool) {
        if succeeded && self.is_telling(read) {
            (self.answered, self.unanswered) = (Some(Instant::now()), None);
        } else {
            self.unanswered.take_if(|longest| longest == read);
        }
    }
}
