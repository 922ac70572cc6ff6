//! Spares the followers that a majority can do without: they take their entries in batches, and no part in reads.
//!
//! A call costs both nodes far more than its entries do, and the follower an fsync. So a follower whose answer came too
//! late to count rests, and then gets all that was added meanwhile. Those that are furthest on never rest, so the quickest
//! carry the commits, and nobody rests while a command is overdue. It only delays calls, so safety can't depend on it.
//!
//! A read has the leader confirm that it leads, with a round of heartbeats. That goes only to the followers who were the
//! first to answer the last roll call, which is a round to all: each regular heartbeat, and another when a read is overdue.
//! A regular heartbeat also leaves out the followers that entries keep in touch. Raft takes those that are left out for lost.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::Addr;

/// The longest that a follower rests.
pub const REST: Duration = Duration::from_millis(100);
/// A follower that took entries so lately needs no heartbeat.
pub const JUST_NOW: Duration = Duration::from_millis(40);
/// A command or a read that has taken this long may be waiting for a follower that has failed.
pub const OVERDUE: Duration = Duration::from_millis(8);
/// Between machines most commands take that long. So they get this many times what they usually take, up to this.
const PATIENCE: (u32, Duration) = (2, Duration::from_millis(40));

/// What a leader's streams of entries know of each other.
#[derive(Default)]
pub struct Quorum {
    /// The last index that each follower confirmed, and when.
    confirmed: Mutex<BTreeMap<Addr, (u64, Instant)>>,
    /// As of the last heartbeat. Until the first, nobody rests.
    voters: Mutex<Vec<Addr>>,
    /// About the median of what commands take.
    usual: Mutex<Duration>,
    /// How many callers need every follower.
    urgent: watch::Sender<usize>,
    roll: Mutex<Roll>,
}

/// The last roll call.
#[derive(Default)]
struct Roll {
    number: u64,
    /// The followers that have answered since, in order.
    answered: Vec<Addr>,
    /// Those that it leaves out.
    excused: Vec<Addr>,
}

/// No follower rests until this is dropped.
pub struct Urgent<'a>(&'a Quorum);

impl Drop for Urgent<'_> {
    fn drop(&mut self) {
        self.0.urgent.send_modify(|urgent| *urgent -= 1);
    }
}

impl Quorum {
    pub fn set_voters(&self, voters: Vec<Addr>) {
        *self.voters.lock() = voters;
    }

    /// Notes that a follower holds the log through `index`. Returns whether a majority did without it.
    pub fn confirm(&self, follower: &Addr, index: u64) -> bool {
        self.heard(follower);
        let (voters, mut confirmed) = (self.voters.lock(), self.confirmed.lock());
        confirmed.retain(|other, _| other != follower && voters.contains(other));
        let ahead = confirmed.values().filter(|&&(other, _)| other >= index).count();
        confirmed.insert(follower.clone(), (index, Instant::now()));
        // The leader is one of the majority. A newcomer is being waited for.
        ahead >= voters.len() / 2 && voters.contains(follower)
    }

    /// Forgets what a follower confirmed, as its log or the leader's may be cut back before its next stream.
    pub fn forget(&self, follower: &Addr) {
        self.confirmed.lock().remove(follower);
    }

    /// Has the next heartbeat go to every follower.
    pub fn call_roll(&self) {
        self.call_all_but(Vec::new());
    }

    /// The same for a regular one, without those that have just had entries, or get more when their rest ends.
    pub fn beat(&self) {
        let confirmed = self.confirmed.lock().clone();
        let furthest = confirmed.values().map(|&(index, _)| index).max();
        let is_in_touch =
            |(index, at): (u64, Instant)| at.elapsed() < if Some(index) < furthest { REST } else { JUST_NOW };
        self.call_all_but(confirmed.into_iter().filter(|&(_, last)| is_in_touch(last)).map(|(node, _)| node).collect());
    }

    fn call_all_but(&self, excused: Vec<Addr>) {
        let roll = &mut *self.roll.lock();
        *roll = Roll { number: roll.number + 1, answered: Vec::new(), excused };
    }

    /// Whether a follower has just taken entries, so that more are likely to come.
    pub fn has_commands(&self) -> bool {
        self.confirmed.lock().values().any(|(_, at)| at.elapsed() < JUST_NOW)
    }

    /// Whether to send a follower a heartbeat. `called` is the last roll call that it was sent.
    pub fn needs_heartbeat(&self, follower: &Addr, called: &mut Option<u64>) -> bool {
        let (voters, Roll { number, answered, excused }) = (self.voters.lock(), &*self.roll.lock());
        let quickest = answered.get(..voters.len() / 2).filter(|quickest| !quickest.is_empty());
        match called.replace(*number) == Some(*number) {
            true => quickest.is_none_or(|quickest| quickest.contains(follower)),
            false => !excused.contains(follower),
        }
    }

    pub fn heard(&self, follower: &Addr) {
        let (voters, answered) = (self.voters.lock(), &mut self.roll.lock().answered);
        if voters.contains(follower) && !answered.contains(follower) {
            answered.push(follower.clone());
        }
    }

    pub async fn rest(&self) {
        _ = timeout(REST, self.urgent.subscribe().wait_for(|&urgent| urgent > 0)).await;
    }

    pub fn urge(&self) -> Urgent<'_> {
        self.urgent.send_modify(|urgent| *urgent += 1);
        Urgent(self)
    }

    /// Waits for a command to commit, with the help of every follower once it is overdue.
    pub async fn commit<T>(&self, command: impl Future<Output = T>) -> T {
        let (mut command, began) = (pin!(command), Instant::now());
        let patience = (PATIENCE.0 * *self.usual.lock()).max(OVERDUE);
        let outcome = match timeout(patience, &mut command).await {
            Ok(outcome) => outcome,
            Err(_) => {
                let _urgent = self.urge();
                command.await
            }
        };
        let mut usual = self.usual.lock();
        let next = if began.elapsed() > *usual { *usual + *usual / 16 } else { *usual - *usual / 16 };
        *usual = next.clamp(OVERDUE / PATIENCE.0, PATIENCE.1 / PATIENCE.0);
        outcome
    }
}

#[tokio::test(start_paused = true)]
async fn only_commands_that_take_much_longer_than_usual_call_on_every_follower() {
    let quorum = Quorum::default();
    let urgent_among = async |commands, millis| {
        let mut urgent = 0;
        for _ in 0..commands {
            let command = async {
                tokio::time::sleep(Duration::from_millis(millis)).await;
                *quorum.urgent.borrow()
            };
            urgent += quorum.commit(command).await;
        }
        urgent
    };
    assert!((1..10).contains(&urgent_among(200, 10).await));
    assert_eq!(urgent_among(1, 25).await, 1);
    assert_eq!((urgent_among(200, 1).await, urgent_among(1, 10).await), (0, 1));
    assert_eq!(urgent_among(200, 50).await, 200);
}
