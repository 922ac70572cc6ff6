//! Decides which copies with an equal end a request may replace, if its client has named no revision.
//!
//! The client may have given up and saved a later version elsewhere, and behind a proxy the connection does not show that. So a
//! request replaces only what was saved until shortly after it arrived, and what goes ahead of it while it keeps its place in line.

use std::time::Duration;

use tokio::time::Instant;

use super::Writing;
use crate::{Arrival, Caller, ledger::TeamId};

/// A client is taken to wait at least this long. A request keeps its place in line for longer.
const GRACE: Duration = Duration::from_millis(800);

#[derive(Clone, Copy)]
pub struct Horizon {
    team: TeamId,
    arrival: Arrival,
    /// Until then, what others commit counts as earlier than the request.
    until: Instant,
    /// A sequence number that was reached by then.
    reached: u64,
}

impl Horizon {
    /// `known` is the last sequence number that this node has heard of. Its own requests have no horizon.
    pub fn of(caller: &Caller, known: u64) -> Option<Self> {
        let arrival = caller.arrived?;
        let until = arrival.at + GRACE;
        Some(Self { team: caller.team, arrival, until, reached: if Instant::now() <= until { known } else { 0 } })
    }

    /// What the next proposal may say that it has seen, after one that had `seen` less was overtaken by the `latest` commit.
    pub async fn advance(&mut self, writing: &Writing, seen: u64, latest: u64) -> Option<u64> {
        let heard = Instant::now();
        if heard <= self.until {
            (self.reached, self.until) = (latest, heard + GRACE);
        } else {
            // Voters of release 0.3.0 can't tell.
            let untold = if tidewrack_format::current() < 6 { latest } else { 0 };
            self.reached = self.reached.max(writing.sequence_by(self.team, self.until).await.unwrap_or(untold));
            if self.reached <= seen {
                return None;
            }
        }
        (!writing.may_have_held(self.arrival).await).then_some(self.reached)
    }
}
