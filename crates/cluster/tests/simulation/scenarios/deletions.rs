//! A deletion costs the segments that hold its trace, and no others. A late replacement costs none.

mod archive;
mod erasure;

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures::future::join_all;

use super::*;
use crate::{bucket::Verb, spans::trace};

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

/// The longest call that a search of everything makes, and what it finds.
async fn asked_and_found(world: &World) -> (usize, Vec<Version>) {
    let asked = Arc::new(AtomicUsize::new(0));
    let sum = asked.clone();
    world.sim.intercept(move |message| {
        sum.fetch_max(if is(message, Service::Ask) && !message.is_reply { message.body.len() } else { 0 }, Relaxed);
        Verdict::Pass
    });
    let mut found = Vec::new();
    for via in world.machines() {
        found = world.spans_via(&via).await.unwrap();
    }
    world.let_everything_pass();
    (asked.load(Relaxed), found)
}

#[test]
fn late_replacements_become_dead_rows_that_a_cursor_still_sees_and_rewrite_nothing() {
    play(3, Config { segment_max_spans: 500, ..calm() }, async |world| {
        let mut spans = Vec::from_iter((1..=6_000).map(|number| Version::new(number, 1, number)));
        world.save(TEAM, &spans).await;
        world.flush().await;
        wait(60_000).await;
        let (objects, before) = (world.bucket.data().await, spans.clone());
        let mut pager = world.pager(TEAM, Question { limit: 1_000, ..Question::everything() });
        assert!(pager.next(&world.any()).await);

        spans.iter_mut().step_by(5).for_each(|span| *span = finished(*span));
        world.save(TEAM, &Vec::from_iter(spans.iter().step_by(5).copied())).await;
        let (with_marks, found) = asked_and_found(world).await;
        assert_eq!(found, spans);
        let standing = world.team_statuses().await[0].spans;
        world.flush().await;
        wait(10_000).await;
        assert_eq!(world.team_statuses().await[0].spans, standing);
        let (with_dead_rows, found) = asked_and_found(world).await;
        assert!(found == spans && with_dead_rows < with_marks / 3, "{with_dead_rows} bytes, and {with_marks} before");
        pager.fetch(20, Duration::ZERO).await;
        assert!(pager.read.complete && pager.read.hits[..6_000] == before);

        wait(900_000).await;
        assert!(world.spans().await == spans);
        let now = world.bucket.data().await;
        let segments = objects.iter().filter(|object| now.iter().any(|other| other.location == object.location));
        assert!(segments.count() >= 12, "segments were rewritten");
    });
}

#[test]
fn a_deleted_trace_stays_hidden_and_pending_while_its_segment_waits_to_be_rewritten() {
    play(3, calm(), async |world| {
        world.save(TEAM, &Vec::from_iter((1..=400).map(|number| Version::new(number, 1, number)))).await;
        world.flush().await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        let via = world.any();
        join_all((1..=300).map(|number| world.delete(TEAM, &via, trace(1_000 + number)))).await;
        assert!(world.delete(TEAM, &via, trace(7)).await);
        world.until_held().await;
        wait(3_000).await;
        let (asked, found) = asked_and_found(world).await;
        assert!(asked < 1_000 && found.len() == 399, "{asked} bytes, {} spans", found.len());
        assert!(world.team_statuses().await[0].deletions_pending > 0);
        world.bucket.release();
        world
            .until("it is purged", async || (world.team_statuses().await[0].deletions_pending == 0).then_some(()))
            .await;
        assert_eq!(world.spans().await, found);
    });
}
