//! Wakes the searches that wait for their teams to save something.
//!
//! A voter looks at its own copy of the ledger, once a tick for all who wait. Any other node asks a voter, which holds its answer back.
//! So a quiet team costs no barrier. No answer rests on any of this: it only says when to search again. See `journal/following.md`.

mod across;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, OnceCell, watch},
    time::{sleep, timeout},
};

use crate::{
    Caller, Error, Result,
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    ledger::TeamId,
    read::Reading,
};

const TICK: Duration = Duration::from_millis(50);
/// How long a node that can't tell is left alone before another is asked.
const PAUSE: Duration = Duration::from_millis(500);
/// Calls in progress share a bounded room, which other calls need too. Past so many, the callers have to keep asking.
const MOST_HELD: usize = 4_096;

/// The sequence numbers of the teams that somebody waits for, by group.
#[derive(Default)]
pub struct Awaited {
    groups: Mutex<BTreeMap<u32, BTreeMap<TeamId, watch::Sender<u64>>>>,
    has_any: Notify,
    /// Each call that is held back has a copy.
    held: Arc<()>,
    /// Those who wait for the same thing in the same team's turns share one call, which any of them makes. Each has their number.
    shared: Mutex<BTreeMap<(TeamId, Changed), Shared>>,
    across: across::Watched,
}

type Shared = (usize, Arc<OnceCell<()>>);

/// Is answered once the team's sequence number is past this.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Changed(TeamId, u64);

impl Call for Changed {
    const SERVICE: Service = Service::Changed;
    type Server = Reading;
    type Reply = ();

    async fn serve(self, reading: Arc<Reading>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        let held = reading.awaited.held.clone();
        let patience = if Arc::strong_count(&held) > MOST_HELD { TICK } else { Duration::MAX };
        Ok((timeout(patience, reading.changed_here(self)).await.map_err(|_| Error::BUSY)??, Vec::new()))
    }
}

impl Reading {
    /// See [`Node::changed_since`](crate::Node::changed_since).
    pub async fn changed_since(&self, caller: &Caller, snapshot: &str) -> Result<()> {
        if caller.is_across() {
            return Box::pin(self.changed_across(caller, snapshot)).await;
        }
        let call = Changed(caller.team, self.tokens(caller.team).read("after", snapshot)?);
        let key = (caller.account(), call);
        let answer = {
            let mut shared = self.awaited.shared.lock();
            let (count, answer) = shared.entry(key).or_default();
            *count += 1;
            if answer.initialized() {
                *answer = Arc::default();
            }
            answer.clone()
        };
        scopeguard::defer! {
            let mut shared = self.awaited.shared.lock();
            let left = shared.remove(&key).filter(|(count, _)| *count > 1);
            shared.extend(left.map(|(count, answer)| (key, (count - 1, answer))));
        }
        answer.get_or_init(|| Box::pin(self.changed_or_unknown(call))).await;
        Ok(())
    }

    /// Also returns if no voter can tell. The search that follows then passes a barrier, or is refused.
    async fn changed_or_unknown(&self, call: Changed) {
        let mut has_failed = false;
        while self.changed_here(call).await.is_err() {
            match self.changed_elsewhere(call).await {
                Err(Fault::Final(Error::Overloaded(_))) => has_failed = false,
                Err(_) if !has_failed => has_failed = true,
                _ => return,
            }
            sleep(PAUSE).await;
        }
    }

    /// Fails unless this node's copy of the group keeps up.
    async fn changed_here(&self, Changed(team, since): Changed) -> Outcome<()> {
        let (group, behind) = (self.views.ledger.group_of(team), || Fault::elsewhere("the node is not caught up"));
        if !self.views.ledger.groups.caught_up(group) {
            return Err(behind());
        }
        let mut sequence = self.awaited.groups.lock().entry(group).or_default().entry(team).or_default().subscribe();
        self.awaited.has_any.notify_one();
        sequence.wait_for(|&sequence| sequence > since).await.map(drop).map_err(|_| behind())
    }

    async fn changed_elsewhere(&self, call: Changed) -> Outcome<()> {
        let voter = {
            let placement = self.members.placement();
            let voters = placement.roster.voters.get(self.views.ledger.group_of(call.0) as usize);
            let fit =
                voters.into_iter().flatten().filter(|&node| *node != self.cx.me && self.members.fit(&placement, node));
            fit.max_by_key(|_| self.cx.random.number()).ok_or_else(|| Fault::elsewhere("no voter answers"))?.clone()
        };
        self.cx.call(&voter, &call).await
    }
}

pub async fn watch(reading: Arc<Reading>) {
    futures::join!(watch_own_groups(&reading), across::watch(&reading));
}

async fn watch_own_groups(reading: &Reading) {
    let (awaited, groups) = (&reading.awaited, &reading.views.ledger.groups);
    loop {
        if awaited.groups.lock().is_empty() {
            awaited.has_any.notified().await;
        }
        awaited.groups.lock().retain(|&group, teams| {
            let Some(ledger) = groups.local(group).filter(|_| groups.caught_up(group)) else { return false };
            teams.retain(|&team, known| {
                let sequence = ledger.sequence_of(team);
                known.send_if_modified(|known| std::mem::replace(known, sequence) != sequence);
                !known.is_closed()
            });
            !teams.is_empty()
        });
        sleep(TICK).await;
    }
}
