//! Decides which copies with an equal end a request may replace, if its client has named no revision.
//!
//! The client may have given up and saved a later version elsewhere, and behind a proxy the connection does not show that. So a
//! request has a *horizon*, shortly after it arrived, which never moves:
//!
//! **A request replaces a copy with the same end only if that copy, and each exact resend of it, had reached the ledger by then.**
//!
//! The ledger lets a proposal replace only what it says that it has seen. That is nothing at first, and rises in just two ways: to a
//! sequence number that was heard of before the horizon, or to one up to which a voter has found nothing later for its spans.

use std::{sync::Arc, time::Duration};

use tidewrack_mesh::Addr;
use tokio::time::Instant;

use super::{
    Writing,
    timeline::{Judgment, Timeline},
};
use crate::{Arrival, Caller};

/// A client is taken to wait at least this long.
const GRACE: Duration = Duration::from_millis(800);

pub struct Horizon {
    arrival: Arrival,
    /// The voter that was up to date the last time.
    voter: Option<Addr>,
}

impl Horizon {
    /// The node's own requests have none.
    pub fn of(caller: &Caller) -> Option<Self> {
        Some(Self { arrival: caller.arrived?, voter: None })
    }

    /// What a request's next proposal may say that it has seen, after one with `seen` was overtaken when the team was at `latest`.
    /// `None` means that it must not be saved.
    pub async fn advance(&mut self, writing: &Arc<Writing>, request: &Timeline, seen: u64, latest: u64) -> Option<u64> {
        if latest <= seen {
            // It only waits for its turn.
            return Some(seen);
        }
        let horizon = self.arrival.at + GRACE;
        let (through, is_narrow) = match Instant::now() <= horizon {
            true => (latest, false),
            false => match writing.judge(request, horizon, (seen, latest), &mut self.voter).await {
                Judgment::Clear { through, is_narrow } if through > seen => (through, is_narrow),
                Judgment::Late => return None,
                Judgment::Clear { .. } | Judgment::Unknown => return Some(seen),
            },
        };
        // Both ways go by this node's clock, so this comes last.
        let is_held = writing.may_have_held(self.arrival).await;
        let is_doubted = is_held || (is_narrow && writing.standstills.was_slow_since(horizon));
        (!is_doubted).then_some(through)
    }
}
