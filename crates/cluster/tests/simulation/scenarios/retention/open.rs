//! Open bugs. In each, nothing tells the wrong clocks from right ones.

use super::*;

impl World {
    fn silence_the_buckets_clock(&self) {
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
#[should_panic(expected = "bug 478")]
fn a_first_retention_follows_clocks_that_were_put_right_while_the_bucket_is_silent() {
    play(3, calm(), async |world| {
        world.offer(&[aged(1, 2), span(2)]).await;
        world.silence_the_buckets_clock();
        world.machines().iter().for_each(|machine| set_clock(machine, -3));
        world.stop_for(seconds(1)).await;
        world.machines().iter().for_each(|machine| set_clock(machine, 0));
        world.retain_days(&world.any(), Some(1)).await;
        assert_eq!(world.retained().await, [span(2)], "bug 478");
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
fn a_fast_clock_ends_no_key_on_a_node_that_started_while_the_bucket_was_silent() {
    play(3, calm(), async |world| {
        let [fast, down, right] = [0, 1, 2].map(|at| world.machines()[at].clone());
        down.ask(async |node| node.create_across_key("audit", None, DAY, None).await).await.unwrap().unwrap();
        world.silence_the_buckets_clock();
        set_clock(&fast, 365);
        world.stop_for(seconds(1)).await;
        world.sim.crash(&down.addr);
        wait(40_000).await;
        let keys = right.ask(async |node| node.across_keys().await).await.unwrap().unwrap();
        assert_eq!(keys.len(), 1, "bug 482");
    });
}

#[test]
#[should_panic(expected = "bug 511")]
fn a_note_that_is_saved_under_an_old_date_outlasts_a_later_first_retention() {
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
