//! Makes merges stand aside while writes wait for the CPU or at the door, but never for long enough to starve them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tidewrack_index::{self as index, Object, Output};
use tokio::{sync::watch, time::sleep};

use super::credit::Credit;
use crate::node::Core;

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

pub async fn defer_merges(core: Arc<Core>) {
    let mut credit = Credit::new(CREDIT, EARNING);
    loop {
        sleep(ROUND).await;
        // A door that has narrowed keeps the writers' queues short, so a lasting overload shows only there.
        let strained = core.writing.at_this_writer.usual() > STRAINED || core.cx.engine.is_ingest_crowded();
        // A merge keeps its memory while it stands aside. If a seal needs that, the writes are waiting for the merge.
        let is_in_the_way = core.upkeep.large_seals_waiting.get() > 0;
        let defers = defers(&mut credit, strained && core.upkeep.is_merging() && !is_in_the_way);
        if defers {
            core.cx.metrics.merge_deferral.inc_by(ROUND.as_millis() as u64);
        }
        core.upkeep.deferring.send_if_modified(|was| std::mem::replace(was, defers) != defers);
    }
}

/// An output that holds up the job which writes to it.
pub struct Deferring<O>(pub O, pub watch::Receiver<bool>);

impl<O: Output> Output for Deferring<O> {
    async fn write(&mut self, bytes: Bytes) -> index::Result<()> {
        self.1.wait_for(|deferring| !deferring).await.ok();
        self.0.write(bytes).await
    }

    async fn finish(&mut self) -> index::Result<Object> {
        self.0.finish().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Bin(usize);

    impl Output for Bin {
        async fn write(&mut self, bytes: Bytes) -> index::Result<()> {
            self.0 += bytes.len();
            Ok(())
        }

        async fn finish(&mut self) -> index::Result<Object> {
            Ok(Object { id: 0, len: self.0 as u64 })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_merge_stops_at_its_next_write_until_it_may_go_on() {
        let deferring = watch::Sender::new(true);
        let mut out = Deferring(Bin(0), deferring.subscribe());
        assert!(tokio::time::timeout(ROUND * CREDIT, out.write("lost".into())).await.is_err());
        deferring.send_replace(false);
        assert!(out.write("ab".into()).await.is_ok() && out.0.0 == 2);
    }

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
