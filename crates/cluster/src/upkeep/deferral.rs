//! Makes merges stand aside while writes wait for the CPU or at the door, but never for long enough to starve them.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::{Upkeep, credit::Credit};

const ROUND: Duration = Duration::from_millis(250);
/// Merges stand aside while the usual write waits this long.
const STRAINED: Duration = Duration::from_millis(15);
/// They do so for this many rounds at most, which bounds the debt that an overload leaves.
const CREDIT: u32 = 480;
/// They earn a round of that for each so many in which they may run. In a lasting overload, that is when they do.
const EARNING: u32 = 3;

/// Whether merges stand aside for the next round.
fn defers(credit: &mut Credit, strained: bool) -> bool {
    let defers = strained && credit.spend();
    if !defers {
        credit.earn();
    }
    defers
}

pub async fn defer_merges(upkeep: Arc<Upkeep>) {
    let mut credit = Credit::new(CREDIT, EARNING);
    loop {
        sleep(ROUND).await;
        // A door that has narrowed keeps the writers' queues short, so a lasting overload shows only there.
        let strained = upkeep.writing.at_this_writer.usual() > STRAINED || upkeep.cx.engine.is_ingest_crowded();
        // A merge keeps its memory while it stands aside. If a seal needs that, the writes are waiting for the merge.
        let is_in_the_way = upkeep.worker.large_seals_waiting.get() > 0;
        let defers = defers(&mut credit, strained && upkeep.worker.is_merging() && !is_in_the_way);
        if defers {
            upkeep.cx.metrics.merge_deferral.inc_by(ROUND.as_millis() as u64);
        }
        upkeep.worker.deferring.send_if_modified(|was| std::mem::replace(was, defers) != defers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_stand_aside_for_a_short_overload_and_get_most_of_a_long_one() {
        let mut credit = Credit::new(CREDIT, EARNING);
        let mut deferred = |strained, rounds| (0..rounds).filter(|_| defers(&mut credit, strained)).count();
        assert_eq!(deferred(false, 100), 0);
        assert_eq!(deferred(true, 480), 480);
        assert!((200..=250).contains(&deferred(true, 1_000)));
        deferred(false, 1_500);
        assert_eq!(deferred(true, 480), 480);
    }
}
