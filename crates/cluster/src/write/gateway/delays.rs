//! Says what kept a slow acknowledgment, and why a write failed, for `/metrics`.

use std::time::Duration;

use tokio::time::Instant;

use crate::{
    Error,
    base::fault::Fault,
    ledger::Refusal,
    write::{limits::LONGEST_PASSED, writer::Stages},
};

/// An acknowledgment should take no longer.
const GOAL: Duration = Duration::from_millis(150);

/// Where one try's time went.
pub struct Delays {
    began: Instant,
    /// What its slowest part took, in all and at its writer, and when its last was written.
    part: (Duration, Stages),
    written: Instant,
}

impl Delays {
    pub fn start() -> Self {
        Self { began: Instant::now(), part: Default::default(), written: Instant::now() }
    }

    pub fn note_part(&mut self, took: Duration, stages: Stages) {
        (self.part, self.written) = (std::cmp::max_by_key(self.part, (took, stages), |part| part.0), Instant::now());
    }

    /// What took longest, if a request of so many bytes that is saved now has been slow.
    pub fn cause(&self, arrived: Instant, bytes: usize) -> Option<&'static str> {
        let (took, Stages { lane, opening, cutting, indexing, replicating, checking, .. }) = self.part;
        let appending = lane + opening + cutting + indexing + replicating;
        let times = [
            (self.began - arrived, "receiving"),
            ((self.written - self.began).saturating_sub(took), "routing"),
            (took.saturating_sub(appending.max(checking)), "transit"),
            (lane, "lane"),
            (opening, "opening"),
            (cutting + indexing, "indexing"),
            (if checking > appending { Duration::ZERO } else { replicating }, "holders"),
            (if checking > appending { checking } else { Duration::ZERO }, "lookup"),
            (self.written.elapsed(), "commit"),
        ];
        let longest = times.into_iter().max().filter(|_| arrived.elapsed() > GOAL)?;
        Some(if bytes > LONGEST_PASSED { "size" } else { longest.1 })
    }
}

/// `None` if the client is to blame, or the gateway tries another way.
pub fn cause_of_failure(fault: &Fault) -> Option<&'static str> {
    match fault {
        Fault::Ledger(Refusal::Backlog | Refusal::Full) => Some("ledger"),
        Fault::Final(Error::Overloaded(_)) => Some("overloaded"),
        _ => matches!(fault.clone().into(), Error::Unavailable(_)).then_some("unavailable"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_is_put_down_to_the_longest_stage_of_its_slowest_part() {
    let ms = Duration::from_millis;
    let cause = async |[receiving, part, checking, commit]: [u64; 4], bytes| {
        let arrived = Instant::now();
        tokio::time::sleep(ms(receiving)).await;
        let mut delays = Delays::start();
        tokio::time::sleep(ms(part)).await;
        delays.note_part(ms(part), Stages { replicating: ms(30), checking: ms(checking), ..Stages::default() });
        delays.note_part(ms(1), Stages::default());
        tokio::time::sleep(ms(commit)).await;
        delays.cause(arrived, bytes)
    };
    assert_eq!(cause([10, 40, 0, 90], 1).await, None);
    assert_eq!(cause([10, 40, 0, 110], 1).await, Some("commit"));
    assert_eq!(cause([90, 60, 0, 10], 1).await, Some("receiving"));
    assert_eq!(cause([10, 150, 0, 10], 1).await, Some("transit"));
    assert_eq!(cause([10, 150, 140, 10], 1).await, Some("lookup"));
    assert_eq!(cause([10, 150, 140, 10], 3 << 20).await, Some("size"));
}
