//! What a request costs the event loop apart from its steps and the bulk of its bodies: its socket, its handler, its calls
//! to other nodes and its commit.
//!
//! For a small request that is most of its cost. It counts toward its team's being a [flood](crate::restraint), whose
//! requests then start no faster than its share of the loop pays for them. A request that fails by its sender's mistake
//! may never come to a door, so its reply is held back instead.

use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

use tokio::time::{Instant, sleep_until};

use crate::{
    Class, Engine, Map,
    pool::{Pool, own_cpu},
};

/// Reading a request's head, and writing its reply.
const EXCHANGE: Duration = Duration::from_micros(80);
/// One end of a call between nodes.
pub(crate) const CALL: Duration = Duration::from_micros(30);
/// A write's copies on their holders, and its record in the ledger, on all nodes together.
const COMMIT: Duration = Duration::from_micros(300);
/// About what the event loop spends on a byte of a body: half of this on loopback, and twice through a tunnel.
pub(crate) const SOCKET_BYTE: Duration = Duration::from_nanos(1);

/// One team's mistakes get one part in so many of the loop, but for a stretch of this length that may come together.
const MISTAKES_SHARE: u32 = 16;
const MISTAKES_BURST: Duration = Duration::from_millis(250);
/// No reply is held back past this age of its request, and no more than so many at once. Each has a connection's buffers.
const LONGEST_HOLD: Duration = Duration::from_secs(2);
pub(crate) const MOST_HELD: usize = 2048;

/// What an admitted request is certain to cost, though no account sees it.
pub(crate) fn of_admitted(class: Class) -> Duration {
    EXCHANGE + if class == Class::Ingest { COMMIT } else { 2 * CALL }
}

/// The time by which each sender's mistakes are paid for. All who have no valid key are one sender.
pub(crate) struct Mistakes {
    threads: u32,
    paid: Map<Option<u32>, Instant>,
}

impl Mistakes {
    pub fn new(threads: usize) -> Self {
        Self { threads: threads as u32, paid: Map::default() }
    }

    /// Charges for one, and returns when its reply may leave.
    fn book(&mut self, team: Option<u32>, cost: Duration, now: Instant) -> Instant {
        if !self.paid.contains_key(&team) {
            self.paid.retain(|_, paid| *paid > now);
        }
        let paid = self.paid.entry(team).or_insert(now);
        *paid = (now.max(*paid) + cost * MISTAKES_SHARE / self.threads).min(now + MISTAKES_BURST + LONGEST_HOLD);
        now + (*paid - now).saturating_sub(MISTAKES_BURST)
    }
}

/// What one client's request has cost the event loop. Its team is charged when this is dropped.
pub struct Tab {
    pool: Option<Arc<Pool>>,
    team: Option<u32>,
    class: Class,
    opened: Instant,
    cost: Duration,
}

impl Engine {
    /// Opens a tab for a request that has just arrived. It has no `team` if its key is missing, or not known to be valid.
    pub fn tab(&self, team: Option<u32>, class: Class) -> Tab {
        Tab { pool: self.0.pool.clone(), team, class, opened: Instant::now(), cost: Duration::ZERO }
    }
}

impl Tab {
    /// Runs the request's handler on the caller's thread, and adds what that takes beside its steps.
    pub async fn run<T>(&mut self, handler: impl Future<Output = T>) -> T {
        let mut handler = pin!(handler);
        poll_fn(|context| {
            let before = own_cpu();
            let polled = handler.as_mut().poll(context);
            self.cost += own_cpu().saturating_sub(before);
            polled
        })
        .await
    }

    /// Adds bytes of a body that have not been [paid for](crate::Work::pay_for_sockets).
    pub fn add_bytes(&mut self, bytes: usize) {
        self.cost += SOCKET_BYTE * bytes as u32;
    }

    /// Ends a request that was refused for overload. Its door paces those, and they must not use up the share of the admitted.
    pub fn refused(mut self) {
        self.team = None;
    }

    /// Ends a request that failed by its sender's mistake. If there are many, and another team searches, this takes a while.
    pub async fn mistaken(mut self) {
        let (Some(pool), team) = (self.pool.take(), self.team) else { return };
        if !pool.restraint().has_others(team, Instant::now()) {
            return;
        }
        // An unknown key was looked up in the ledger.
        let cost = self.cost + EXCHANGE + if team.is_none() { 4 * CALL } else { Duration::ZERO };
        let due = pool.mistakes.lock().book(team, cost, Instant::now()).min(self.opened + LONGEST_HOLD);
        if due > Instant::now()
            && let Ok(_room) = pool.held.try_acquire()
        {
            sleep_until(due).await;
        }
    }
}

impl Drop for Tab {
    fn drop(&mut self) {
        if let (Some(pool), Some(team)) = (&self.pool, self.team) {
            pool.charge_overhead(self.class, team, self.cost);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sender_of_many_mistakes_is_held_back_and_to_its_share() {
        let (mut mistakes, start, cost) = (Mistakes::new(1), Instant::now(), Duration::from_micros(250));
        let (mut now, mut made) = (start, 0);
        while now < start + Duration::from_secs(10) {
            now = mistakes.book(None, cost, now) + cost;
            made += 1;
            assert!(made > 50 || now == start + cost * made, "a few may come together");
        }
        assert!((2_500..2_600).contains(&made), "{made}");
        assert_eq!(mistakes.book(Some(1), cost, now), now);
    }
}
