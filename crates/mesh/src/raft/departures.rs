//! Hands a leader's commands to Raft in batches.
//!
//! A round costs a majority an fsync and two messages each, however many commands it carries. So while commands overlap
//! they leave together, on a tick. A lone caller would gain nothing by waiting, and does not.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use openraft::Raft;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Machine;
use super::quorum::Quorum;
use super::state::State;
use super::types::{Command, Types};
use super::wire::{Refusal, refuse};

pub const TICK_MS: u64 = 10;
/// The tick of a [thrifty](super::Groups::set_thrifty) leader.
pub const LONG_TICK_MS: u64 = 2 * TICK_MS;
/// Commands wait for the tick for this long after two of them met.
const BUSY: Duration = Duration::from_millis(5 * TICK_MS);

/// A command, and where its outcome goes.
pub type Proposal = (Command, oneshot::Sender<Result<Bytes, Refusal>>);

/// The next whole multiple of `millis` from `epoch`. All of a node's groups use one epoch, so it wakes once for them.
pub fn next_tick(epoch: Instant, millis: u64) -> Instant {
    crate::ticks::next_tick(epoch, Duration::from_millis(millis), Duration::ZERO)
}

pub async fn run<M: Machine>(
    raft: Raft<Types, State<M>>,
    quorum: Arc<Quorum>,
    epoch: Instant,
    is_thrifty: Arc<AtomicBool>,
    mut waiting: mpsc::UnboundedReceiver<Proposal>,
) {
    let (mut batch, mut under_way, mut busy_until) = (Vec::new(), JoinSet::new(), epoch);
    while waiting.recv_many(&mut batch, usize::MAX).await > 0 {
        while under_way.try_join_next().is_some() {}
        let overlaps = !under_way.is_empty();
        if overlaps || Instant::now() < busy_until {
            let tick = if is_thrifty.load(Ordering::Relaxed) { LONG_TICK_MS } else { TICK_MS };
            sleep_until(next_tick(epoch, tick)).await;
            batch.extend(std::iter::from_fn(|| waiting.try_recv().ok()));
        }
        if overlaps || batch.len() > 1 {
            busy_until = Instant::now() + BUSY;
        }
        let (commands, callers): (Vec<_>, Vec<_>) = batch.drain(..).filter(|(_, caller)| !caller.is_closed()).unzip();
        if !commands.is_empty() {
            let (raft, quorum) = (raft.clone(), quorum.clone());
            under_way.spawn(async move { quorum.commit(commit(&raft, commands, callers)).await });
        }
    }
}

/// If Raft stops, the callers are dropped, which tells them so.
async fn commit<M: Machine>(
    raft: &Raft<Types, State<M>>,
    commands: Vec<Command>,
    callers: Vec<oneshot::Sender<Result<Bytes, Refusal>>>,
) {
    let Ok(mut outcomes) = raft.client_write_many(commands, Default::default()).await else { return };
    for caller in callers {
        let Some(Ok(outcome)) = outcomes.next().await else { return };
        _ = caller.send(match outcome {
            Ok(written) => Ok(written.response),
            Err(_) => refuse("it no longer leads a majority"),
        });
    }
}
