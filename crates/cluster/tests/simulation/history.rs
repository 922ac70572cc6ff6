//! What clients asked and were told, and when.

use std::{collections::BTreeMap, time::Duration};

use tidewrack_spans::TraceId;

use crate::spans::{Question, Version};

/// Clients' sends and receipts are numbered in the order in which they happen.
pub type Moment = u64;
pub const NEVER: Moment = Moment::MAX;

#[derive(Debug, Clone)]
pub struct Write {
    /// Its marker comes first.
    pub spans: Vec<Version>,
    pub sent: Moment,
    /// Without an acknowledgment it may be saved at any later moment, or not at all.
    pub acknowledged: Moment,
}

#[derive(Debug, Clone)]
pub struct Read {
    pub question: Question,
    pub sent: Moment,
    /// When the first page came, and when the last.
    pub begun: Moment,
    pub ended: Moment,
    /// The hits of all pages.
    pub hits: Vec<Version>,
    /// Each page's total.
    pub totals: Vec<u64>,
    /// Whether there was no further page.
    pub complete: bool,
}

/// One team's history.
#[derive(Debug, Clone, Default)]
pub struct History {
    pub writes: Vec<Write>,
    /// When each deletion was first sent, and first acknowledged.
    pub deletions: BTreeMap<TraceId, (Moment, Moment)>,
    pub reads: Vec<Read>,
}

/// Gives out moments, and remembers the simulated time of each for reports.
#[derive(Default)]
pub struct Clock(Vec<Duration>);

impl Clock {
    pub fn tick(&mut self, now: Duration) -> Moment {
        self.0.push(now);
        self.0.len() as Moment
    }

    pub fn show(&self, moment: Moment) -> String {
        let time = self.0.get((moment as usize).wrapping_sub(1));
        time.map_or_else(|| "never".into(), |time| format!("{:.3} s", time.as_secs_f64()))
    }
}
