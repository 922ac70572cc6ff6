//! Which of a team's copies are its own, and which are from before its last restore or accepted loss.
//!
//! A [rescue](crate::Keep::SinceRestore) brings copies from before then. It replaces the restored ones and those of an earlier
//! rescue, and none of the team's own. A copy's sequence number tells them apart, since the ledger lists the commits of rescues.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{View, epoch};

/// Past so many runs the oldest is forgotten, and its copies are kept as the team's own.
const MOST_RUNS: usize = 1 << 14;

/// Whose copies a commit has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Sender {
    /// Formats before 6 don't say.
    #[default]
    Unnamed,
    /// What it sends is the team's own. So it is saved anew if it equals a copy that is not.
    Client,
    Rescue,
}

/// The runs of commits in which rescues have saved something in this epoch. Each is given by the sequence number before it, and its last.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Rescued(Arc<Vec<u64>>);

impl Rescued {
    pub(super) fn add(&mut self, saved: u64) {
        let edges = Arc::make_mut(&mut self.0);
        match edges.last_mut() {
            Some(last) if *last + 1 == saved => *last = saved,
            _ => edges.extend([saved - 1, saved]),
        }
        edges.drain(..edges.len().saturating_sub(2 * MOST_RUNS));
    }

    /// A commit is a rescue's if it comes after an odd number of these.
    pub fn edges(&self) -> &[u64] {
        &self.0
    }
}

impl View {
    /// Whether the copies with this sequence number are the team's own.
    pub(super) fn owns(&self, saved: u64) -> bool {
        let passed = self.settings.rescued.edges().partition_point(|&edge| edge < saved);
        saved > epoch::start(self.epoch()) && passed.is_multiple_of(2)
    }
}
