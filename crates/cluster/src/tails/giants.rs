//! Makes room to index a giant text that was saved already. It can't be refused or stopped, and may take most of a node's memory.
//! So it never starts beside another giant tail.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep, timeout},
};

use super::{Entry, SPARE_POLL, SharedTail, Tails, Turn};
use crate::base::fault::{Fault, Outcome};

/// How long it waits for one to go. Then it fails and is tried again, since it may hold what that tail's seal waits for.
const PATIENCE: Duration = Duration::from_secs(30);

fn crowded() -> Fault {
    Fault::elsewhere("another giant span is still in memory")
}

impl Tails {
    /// One that waits for a giant to go doesn't count, or two could wait for each other.
    fn is_in_the_way(&self, entry: &Entry) -> bool {
        self.is_giant(entry) && !entry.held.waiting.load(Relaxed)
    }

    /// Waits for the turn to replay so much text into a tail. Only a giant one waits.
    pub(super) async fn turn_to_replay(&self, held: &SharedTail, text: usize) -> Outcome<Turn> {
        held.waiting.store(self.growth.is_giant(text), Relaxed);
        let alone = self.growth.alone(text).await;
        if alone.is_some() {
            let is_clear = || !self.entries.lock().values().any(|entry| self.is_in_the_way(entry));
            timeout(PATIENCE, self.below_ceiling(is_clear)).await.map_err(|_| crowded())?;
            held.waiting.store(false, Relaxed);
        }
        // A write has its request's reservation beside its turn, and a replay has nothing else.
        let turn = self.growth.charge(text, self.engine.shares().all / 4 * 3, alone);
        if self.growth.is_giant(text) && self.engine.spare_memory() < self.budget {
            self.drop_spare(0);
        }
        Ok(turn)
    }

    /// Makes room for a job to index a giant text in memory of its own. Spare giant tails go as soon as their present readers
    /// are done, and none is built while the result is held.
    pub async fn make_way_for(&self, text: usize) -> Outcome<Option<OwnedSemaphorePermit>> {
        let (Some(alone), began) = (self.growth.alone(text).await, Instant::now()) else { return Ok(None) };
        while self.memory() > self.ceiling() && began.elapsed() < PATIENCE {
            let is_spare = |entry: &Entry| entry.spare_from.is_some_and(|at| at <= Instant::now());
            self.entries.lock().retain(|_, entry| !(self.is_in_the_way(entry) && is_spare(entry)));
            sleep(SPARE_POLL).await;
        }
        if self.memory() > self.ceiling() + self.growth.giant_memory() { Err(crowded()) } else { Ok(Some(alone)) }
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use prometheus_client::metrics::gauge::Gauge;

    use super::*;
    use crate::tails::stream;

    #[tokio::test(start_paused = true)]
    async fn a_giant_is_never_rebuilt_beside_another_and_takes_nothing_while_it_waits() {
        let engine = crate::test_engine();
        let tails = Tails::new(&engine, Gauge::default());
        let [uploading, empty] = [1, 2].map(|team| tails.entry(stream(team, 1), false));
        uploading.memory.set(400 << 20);
        let mut turn = Box::pin(tails.turn_to_replay(&empty, 60 << 20));
        assert!(poll!(&mut turn).is_pending());
        assert_eq!(engine.accounted(), 400 << 20);
        assert!(turn.await.is_err() && tails.make_way_for(60 << 20).await.is_err());
        assert!(tails.turn_to_replay(&empty, 1 << 20).await.is_ok());
        drop(uploading);
        assert!(tails.turn_to_replay(&empty, 60 << 20).await.is_ok());
    }
}
