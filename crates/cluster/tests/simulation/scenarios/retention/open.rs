//! Open bugs. In most, nothing tells the wrong clocks from right ones.

use tokio::time::timeout;

use super::*;
use crate::{bucket::Bucket, spans::EPOCH};

impl World {
    pub(super) fn silence_the_buckets_clock(&self) {
        self.bucket.hold(|_, path| path.ends_with("clock"));
    }
}

#[test]
#[should_panic(expected = "bug 315")]
fn a_date_that_stays_wrong_for_the_whole_probation_erases_nothing() {
    play(1, calm(), async |world| {
        world.offer(&[span(1)]).await;
        world.flush().await;
        assert_eq!(world.set_retention(TEAM, &world.any(), Some(seconds(600))).await, Some(Ok(())));
        world.restart_on_day(0, 40).await;
        wait(200_000).await;
        world.restart_on_day(40, 0).await;
        assert!(world.sim.now() < seconds(600));
        assert_eq!(world.retained().await, [span(1)], "bug 315");
    });
}

#[test]
#[should_panic(expected = "bug 475")]
fn what_expired_in_a_stop_stays_hidden_under_a_date_from_before_it() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(7)).await;
        world.offer(&[span(1)]).await;
        world.restart_on_day(0, 30).await;
        assert_eq!(world.retained().await, []);
        world.restart_on_day(30, 0).await;
        assert_eq!(world.retained().await, [], "bug 475");
    });
}

#[test]
#[should_panic(expected = "bug 479")]
fn two_wrong_dates_in_a_row_erase_nothing() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[span(1)]).await;
        world.flush().await;
        for (from, to) in [(0, 40), (40, 42), (42, 0)] {
            world.restart_on_day(from, to).await;
        }
        assert_eq!(world.retained().await, [span(1)], "bug 479");
    });
}

#[test]
#[should_panic(expected = "bug 482")]
fn a_fast_clock_dates_no_note_on_a_node_that_started_while_the_bucket_was_silent() {
    play(3, calm(), async |world| {
        let [fast, down, right] = [0, 1, 2].map(|at| world.machines()[at].clone());
        world.offer(&[span(1)]).await;
        world.silence_the_buckets_clock();
        set_clock(&fast, 365);
        world.stop_for(seconds(1)).await;
        world.sim.crash(&down.addr);
        wait(40_000).await;
        world.annotate_via(|| right.clone(), 1, 7).await;
        let (team, tomorrow) = (world.team_statuses().await.remove(TEAM).name, EPOCH + DAY.as_nanos() as u64);
        let early = right.ask(async move |node| node.annotations_before(&team, tomorrow).await);
        assert_eq!(early.await.unwrap().unwrap(), 1, "bug 482");
    });
}

#[test]
#[should_panic(expected = "bug 511")]
fn a_note_under_a_date_that_went_back_in_the_clusters_first_seconds_outlasts_a_later_first_retention() {
    play(1, calm(), async |world| {
        world.offer(&[span(1)]).await;
        set_clock(&world.any(), -40);
        world.bucket.turn_clock_back(DAY * 40);
        world.stop_for(seconds(1)).await;
        world.annotate(1, 7).await;
        world.bucket.advance_clock(DAY * 40);
        world.restart_on_day(0, 0).await;
        assert_eq!(world.noted(7).await, 1);
        world.retain_days(&world.any(), Some(30)).await;
        assert_eq!(world.noted(7).await, 1, "bug 511");
    });
}

#[test]
#[should_panic(expected = "bug 669")]
fn a_note_expires_in_time_once_a_date_that_was_taken_for_sure_is_put_right() {
    play(1, calm(), async |world| {
        world.offer(&[span(1)]).await;
        wait(5_000).await;
        // The date that it goes back to is the right one this time.
        set_clock(&world.any(), -40);
        world.bucket.turn_clock_back(DAY * 40);
        world.stop_for(seconds(1)).await;
        world.annotate(1, 7).await;
        assert_eq!(world.set_retention(TEAM, &world.any(), Some(seconds(10))).await, Some(Ok(())));
        wait(30_000).await;
        assert_eq!(world.noted(7).await, 0, "bug 669");
    });
}

#[test]
#[should_panic(expected = "bug 513")]
fn what_an_old_date_brought_back_is_hidden_again_after_a_lifted_retention_and_a_long_stop() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(7)).await;
        world.offer(&[span(1)]).await;
        world.restart_on_day(0, 30).await;
        world.retain_days(&world.any(), None).await;
        assert_eq!(world.retained().await, []);
        world.restart_on_day(30, 0).await;
        world.restart_on_day(0, 31).await;
        assert_eq!(world.retained().await, [], "bug 513");
    });
}

#[test]
#[should_panic(expected = "bug 591")]
fn a_segment_of_notes_that_is_missing_under_a_wrong_date_can_be_put_back() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.annotate(1, 1).await;
        world.flush().await;
        let sound = world.lose_all_objects().await;
        world.restart_on_day(0, 40).await;
        world.annotate(2, 2).await;
        wait(30_000).await;
        world.put_all_back(&sound).await;
        world.restart_on_day(40, 0).await;
        assert_eq!(world.noted(1).await, 1, "bug 591");
    });
}

#[test]
#[should_panic(expected = "bug 618")]
fn a_lost_segment_that_expired_in_a_stop_refuses_no_span_once_the_retention_is_lifted() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[span(1)]).await;
        world.flush().await;
        world.lose_all_objects().await;
        world.restart_on_day(0, 40).await;
        world.retain_days(&world.any(), None).await;
        assert!(timeout(seconds(30), world.offer(&[span(1)])).await.is_ok(), "bug 618");
    });
}

#[test]
#[should_panic(expected = "bug 444")]
fn a_restore_keeps_what_a_retention_that_was_lifted_after_the_backup_was_keeping() {
    play(1, calm(), async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[aged(1, 29)]).await;
        world.flush().await;
        let backup = Bucket::new(world.sim.rng());
        tidewrack_cluster::backup(&world.bucket.store(None), &backup.store(None), 1, false).await.unwrap();
        world.retain_days(&world.any(), None).await;
        world.restart_on_day(0, 2).await;
        assert_eq!(world.retained().await, [aged(1, 29)]);
        let restored = world.restore("r", backup, false).await;
        restored.restart_on_day(0, 2).await;
        assert_eq!(restored.retained().await, [aged(1, 29)], "bug 444");
    });
}

#[test]
#[should_panic(expected = "bug 621")]
fn a_note_has_the_right_date_once_that_of_a_first_retention_without_the_bucket_is_put_right() {
    play(1, calm(), async |world| {
        world.offer(&[span(1)]).await;
        world.silence_the_buckets_clock();
        set_clock(&world.any(), 40);
        world.stop_for(seconds(1)).await;
        world.retain_days(&world.any(), Some(30)).await;
        world.bucket.release();
        world.restart_on_day(0, 0).await;
        world.annotate(1, 7).await;
        let (team, tomorrow) = (world.team_statuses().await.remove(TEAM).name, EPOCH + DAY.as_nanos() as u64);
        let early = world.any().ask(async move |node| node.annotations_before(&team, tomorrow).await).await;
        assert_eq!(early.unwrap().unwrap(), 1, "bug 621");
    });
}
