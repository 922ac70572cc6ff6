//! Stretches a member's timeouts while its node is short of CPU, by as much as the network stretches its own.
//!
//! Its peers then mostly are too. A new leader would be as late as the old, and each election takes CPU that is short. openraft's
//! timeouts are fixed, so its timer is switched off meanwhile, and the member campaigns when this says so. It only delays elections,
//! so safety can't depend on it.

use std::time::Duration;

use openraft::Instant as _;
use tokio::time::Instant;

use super::Machine;
use super::running::{ELECTION_MS, Running};
use super::types::Vote;
use super::wire::Refusal;

/// A heartbeat has been missed. There is still time to try whether the node is starved, before an election would begin.
const OVERDUE: Duration = Duration::from_millis(ELECTION_MS.0);
/// The soonest that a follower campaigns by openraft's timer.
const USUAL: Duration = Duration::from_millis(ELECTION_MS.0 + ELECTION_MS.1);

/// A member's vote at its last beat, and when that changed or the member last campaigned, unless it has just started.
pub struct Patience(Vote, Option<Instant>);

impl<M: Machine> Running<M> {
    pub(super) fn new_patience(&self) -> Patience {
        Patience(self.metrics(|metrics| metrics.vote.clone()), None)
    }

    pub(super) async fn stretch_timeouts(&self, Patience(vote, since): &mut Patience) -> Result<(), Refusal> {
        let (leader, heard) = self.metrics(|metrics| {
            if *vote != metrics.vote {
                (*vote, *since) = (metrics.vote.clone(), Some(Instant::now()));
            }
            let heard = metrics.last_leader_contact.or(metrics.last_quorum_acked);
            (metrics.current_leader.clone(), heard.map(|at| at.elapsed()))
        });
        let (net, silence) = (&self.link.net, heard.into_iter().chain(since.map(|at| at.elapsed())).min());
        let allowance = match silence {
            // The network has waited that long before it suspects a peer.
            Some(silence) if !leader.is_some_and(|leader| net.suspect(&leader)) => {
                net.allowance((OVERDUE..USUAL).contains(&silence))
            }
            _ => Duration::ZERO,
        };
        *self.allowance.lock() = allowance;
        let (timer, is_held) = (self.raft.runtime_config(), !allowance.is_zero() && !self.raft.is_leader());
        if timer.is_elect_enabled() == is_held {
            timer.elect(!is_held);
        }
        if is_held && silence > Some(USUAL + allowance) {
            *since = Some(Instant::now());
            self.raft.trigger().elect(true).await?;
        }
        Ok(())
    }
}
