//! Counts the receipts for one record, and wakes its writer only when there is something to do about them.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::base::fault::{Fault, Outcome};

pub struct Tally {
    count: Mutex<Count>,
    news: Notify,
}

struct Count {
    /// How many more holders make a majority, and how many have yet to answer.
    needed: usize,
    open: usize,
    last_failure: Option<Fault>,
}

/// What one holder owes. Dropping it counts as a failure.
pub struct Receipt(Option<Arc<Tally>>);

impl Tally {
    /// Each of the `holders` must be [expected](Self::expect) once.
    pub fn of(holders: usize) -> Arc<Self> {
        let count = Count { needed: holders / 2 + 1, open: holders, last_failure: None };
        Arc::new(Self { count: Mutex::new(count), news: Notify::new() })
    }

    pub fn expect(self: &Arc<Self>) -> Receipt {
        Receipt(Some(self.clone()))
    }

    fn add(&self, outcome: Outcome<()>) {
        let count = &mut *self.count.lock();
        if count.needed == 0 {
            return;
        }
        (count.open, count.needed) = (count.open - 1, count.needed - usize::from(outcome.is_ok()));
        if outcome.is_err() || count.needed == 0 {
            self.news.notify_one();
        }
        count.last_failure = outcome.err().or(count.last_failure.take());
    }

    /// Returns once a holder has failed, or a majority has the record.
    pub async fn changed(&self) {
        self.news.notified().await;
    }

    /// `None` while a majority is still possible and not there.
    pub fn outcome(&self) -> Option<Outcome<()>> {
        match &*self.count.lock() {
            Count { needed: 0, .. } => Some(Ok(())),
            Count { needed, open, last_failure: Some(cause) } if needed > open => {
                Some(Err(Fault::Moved(format!("no majority of log replicas: {cause}"))))
            }
            _ => None,
        }
    }
}

impl Receipt {
    pub fn give(mut self, outcome: Outcome<()>) {
        self.0.take().inspect(|tally| tally.add(outcome));
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.0.take().inspect(|tally| tally.add(Err(Fault::elsewhere("the record was not sent"))));
    }
}

#[test]
fn only_a_majority_or_a_failure_wakes_the_writer() {
    use futures::FutureExt;
    let play = |answers: &str| {
        let tally = Tally::of(5);
        String::from_iter(answers.chars().map(|answer| {
            match (answer, tally.expect()) {
                ('+', receipt) => receipt.give(Ok(())),
                ('-', receipt) => receipt.give(Err(Fault::garbled())),
                (_, receipt) => drop(receipt),
            }
            match (tally.changed().now_or_never(), tally.outcome()) {
                (None, _) => '.',
                (_, None) => '?',
                (_, Some(outcome)) => char::from(b"ny"[usize::from(outcome.is_ok())]),
            }
        }))
    };
    assert_eq!(["+++-+", "+-+-+", "+- +-"].map(play), ["..y..", ".?.?y", ".??.n"]);
}
