//! Keeps a node in touch with the ledger while its heartbeats go unanswered, or finds that it is cut off.
//!
//! Heartbeats go straight to the root leader, while a query may go through other nodes. Without those a node would not learn that
//! the groups need it, and one that has no vote would take itself for ready whatever became of the others.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::select_ok};
use tokio::time::{Instant, sleep};

use super::{HEARTBEAT, Members};
use crate::ledger::Query;

/// A node makes up for its heartbeats once none has been answered for this long.
const UNANSWERED: Duration = Duration::from_secs(2);
/// It is cut off once no group has answered for this long.
const CUT_OFF: Duration = Duration::from_secs(5);
/// How many team groups it tries while the root group does not answer.
const GROUPS_TRIED: u32 = 3;
/// After a query in vain, a node rests this long for each member, up to the second. A large cluster would swamp groups that are in trouble.
const REST: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(30));

pub async fn keep(members: Arc<Members>) {
    let (tasks, ledger) = (&members.cx.tasks, &members.ledger);
    let has_started = || members.starting.lock().is_none();
    let leads = || (0..ledger.group_count).any(|group| ledger.groups.leads(group));
    let rest = || sleep(REST.1.min(REST.0 * members.placement().roster.members.len() as u32));
    // The heartbeats of a node that was paused, or is short of CPU, are late and not lost. Queries would only make them later.
    let next_turn = async || loop {
        let began = Instant::now();
        tasks.tick(HEARTBEAT).await;
        if began.elapsed() > UNANSWERED {
            sleep(UNANSWERED).await;
        }
        if !members.is_short_of_cpu() || leads() {
            return;
        }
    };
    let root = async {
        loop {
            next_turn().await;
            if members.answered.lock().elapsed() <= UNANSWERED || !(has_started() || leads()) {
                continue;
            }
            if members.refresh_roster().await.is_ok() {
                *members.reached.lock() = Instant::now();
            } else if !leads() {
                rest().await;
            }
        }
    };
    // The teams of other groups are served without the root group.
    let teams = async {
        let first = (members.boot % u64::from(ledger.group_count)) as u32;
        loop {
            next_turn().await;
            if members.out_of_touch_for() > UNANSWERED && has_started() {
                let groups = (first..).take(GROUPS_TRIED.min(ledger.group_count) as usize);
                let asks = Vec::from_iter(
                    groups.map(|group| ledger.query(group % ledger.group_count, Query::Durable).boxed()),
                );
                if select_ok(asks).await.is_ok() {
                    *members.reached.lock() = Instant::now();
                } else {
                    rest().await;
                }
            }
        }
    };
    futures::join!(root, teams);
}

impl Members {
    pub(super) fn is_short_of_cpu(&self) -> bool {
        !self.cx.network.allowance(false).is_zero()
    }

    fn out_of_touch_for(&self) -> Duration {
        let answered = *self.answered.lock();
        answered.max(*self.reached.lock()).elapsed()
    }

    pub(super) fn is_cut_off(&self) -> bool {
        self.out_of_touch_for() > CUT_OFF
    }
}
