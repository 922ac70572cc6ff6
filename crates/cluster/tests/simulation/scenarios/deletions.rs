//! A deletion costs the segments that hold its trace, and no others.

use futures::future::join_all;

use super::*;
use crate::spans::trace;

#[test]
fn only_segments_that_hold_a_deleted_trace_are_rewritten() {
    // So many that a directory has false positives, and too large to be merged.
    play(1, Config { segment_max_spans: 500, ..calm() }, async |world| {
        world.save(TEAM, &Vec::from_iter((1..=8_000).map(|number| Version::new(number, 1, number)))).await;
        world.flush().await;
        let segments = async || {
            world
                .until("merges end", async || (world.team_statuses().await[0].compactions_pending == 0).then_some(()))
                .await;
            wait(60_000).await;
            std::collections::BTreeSet::from_iter(world.bucket.data().await.into_iter().map(|object| object.location))
        };
        let (before, via) = (segments().await, world.any());
        for hundred in 100..160 {
            let deletions = (0..100).map(|number| world.delete(TEAM, &via, trace(100 * hundred + number)));
            assert!(join_all(deletions).await.into_iter().all(|deleted| deleted));
            wait(2_000).await;
        }
        let done = async || (world.team_statuses().await[0].deletions_pending == 0).then_some(());
        world.until("absent traces are deleted", done).await;
        assert_eq!(segments().await, before);

        assert!(world.delete(TEAM, &via, trace(500)).await);
        world.until("a present one is", done).await;
        assert_eq!(before.difference(&segments().await).count(), 1);
        assert_eq!(world.spans().await.len(), 7_999);
    });
}
