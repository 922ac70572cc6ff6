//! Keeps writing and sealing from taking turns when the tails' memory is short.
//!
//! Most of a retired tail's time goes on waits for its last commits and for the store. Writes that stopped for those would leave the cores
//! idle, and those commits may themselves wait for parts that another full writer has stopped. See `journal/bugs/bug-417-backlog-of-writes.md`.

use tokio::time::sleep;

use super::{SPARE_POLL, Tails};

impl Tails {
    /// What all tails may take before writes wait. It stays under the ceiling, which leaves room for quiet teams.
    pub(super) fn limit_for_writes(&self) -> usize {
        let waiting = self.kept(|entry| entry.spare_from.is_some() && !entry.needs_cpu);
        self.budget + waiting.min(self.budget / 3)
    }

    /// Notes that a tail's seal has work for the CPU, until the result is dropped.
    pub fn computing(&self, stream: u128) -> impl Sized {
        let set = move |to| _ = self.entries.lock().entry(stream).and_modify(|entry| entry.needs_cpu = to);
        set(true);
        scopeguard::guard((), move |()| {
            set(false);
            self.freed.notify_waiters();
        })
    }

    /// Ends once the tails that can't be dropped are so large that writes will soon wait for seals.
    pub async fn until_crowded(&self) {
        while self.kept(|_| true) <= self.budget / 4 * 3 {
            sleep(SPARE_POLL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, time::Duration};

    use futures::poll;
    use prometheus_client::metrics::gauge::Gauge;

    use super::*;
    use crate::tails::{SEAL_PATIENCE, stream};

    #[tokio::test(start_paused = true)]
    async fn writes_wait_only_for_seals_that_compute_until_the_tails_are_a_third_over() {
        let tails = Tails::new(&crate::test_engine(), Gauge::default());
        let weigh = |extent, tenths| tails.entry(stream(1, extent), true).memory.set(tails.budget / 10 * tenths);
        (1..=3).for_each(|extent| weigh(extent, 4));
        assert!(!tails.has_room_for(1), "all are open");
        tails.spare(stream(1, 1), SEAL_PATIENCE);
        assert!(tails.has_room_for(1), "one waits for its commits");

        let (computing, mut write) = (tails.computing(stream(1, 1)), pin!(tails.room_for(1)));
        assert!(poll!(&mut write).is_pending());
        drop(computing);
        assert!(poll!(&mut write).is_ready(), "it waits for the store");

        weigh(4, 2);
        let mut write = pin!(tails.room_for(1));
        assert!(poll!(&mut write).is_pending());
        tails.spare(stream(1, 1), Duration::ZERO);
        assert!(poll!(&mut write).is_ready(), "it is sealed");
    }
}
