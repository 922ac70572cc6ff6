//! An errand that many requests need, such as a read barrier, made once for all who wait.
//!
//! A lock around it would be handed to a request that then waits for its team's turn, with all other teams behind it. So each
//! round is a task of its own, and needs no caller's turn.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

use super::fault::{Fault, Outcome};

type Round<T> = watch::Receiver<Option<Outcome<T>>>;

/// One round runs at a time, and at most one waits to begin.
#[derive(Clone)]
pub struct Rounds<T> {
    next: Arc<Mutex<Option<Round<T>>>>,
    running: Arc<tokio::sync::Mutex<()>>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self { next: Arc::default(), running: Arc::default() }
    }
}

impl<T: Clone + Send + Sync + 'static> Rounds<T> {
    /// The outcome of a round that begins after this call, with the errand of its first caller. It runs to its end even if all leave.
    pub async fn join<F>(&self, errand: impl FnOnce() -> F) -> Outcome<T>
    where
        F: Future<Output = Outcome<T>> + Send + 'static,
    {
        let plan = || {
            let (rounds, errand, (tell, round)) = (self.clone(), errand(), watch::channel(None));
            tokio::spawn(async move {
                let _running = rounds.running.lock().await;
                rounds.next.lock().take();
                tell.send_replace(Some(errand.await));
            });
            round
        };
        let mut round = self.next.lock().get_or_insert_with(plan).clone();
        let outcome = round.wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        outcome.unwrap_or_else(|| Err(Fault::unavailable("the node is stopping")))
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        sync::atomic::{AtomicU32, Ordering::Relaxed},
        time::Duration,
    };

    use futures::poll;
    use tokio::time::{sleep, timeout};

    use super::*;

    const ROUND: Duration = Duration::from_millis(10);

    #[tokio::test(start_paused = true)]
    async fn callers_share_a_later_round_and_wait_for_nobody_who_gets_no_turn() {
        let (rounds, begun) = (Rounds::default(), Arc::new(AtomicU32::new(0)));
        let errand = || {
            let begun = begun.clone();
            async move {
                let number = begun.fetch_add(1, Relaxed) + 1;
                sleep(ROUND).await;
                Ok(number)
            }
        };
        let (mut first, mut second) = (pin!(rounds.join(errand)), pin!(rounds.join(errand)));
        assert!(poll!(&mut first).is_pending());
        sleep(ROUND / 2).await;
        assert!(poll!(&mut second).is_pending());
        assert_eq!(timeout(2 * ROUND, rounds.join(errand)).await, Ok(Ok(2)));
        assert_eq!((first.await, second.await, begun.load(Relaxed)), (Ok(1), Ok(2), 2));
    }
}
