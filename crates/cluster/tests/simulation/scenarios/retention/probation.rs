//! A date that every clock has wrong at a start hides spans, but only until it is put right.

use super::*;

impl World {
    async fn start_40_days_ahead(&self) {
        self.machines().iter().for_each(|machine| set_clock(machine, 40));
        self.bucket.advance_clock(DAY * 40);
        self.stop_for(seconds(1)).await;
        assert_eq!(self.retained().await, []);
    }

    fn put_the_date_right(&self) {
        self.machines().iter().for_each(|machine| set_clock(machine, 0));
        self.bucket.turn_clock_back(DAY * 40);
    }

    async fn seal_and_merge(&self) {
        self.flush().await;
        self.admin("merging starts", async |node| node.compact().await).await;
        wait(90_000).await;
    }
}

#[test]
fn what_a_wrong_date_has_hidden_is_back_once_it_is_right() {
    for (nodes, meanwhile, restarts) in
        [(1, Some(30), false), (3, Some(30), true), (3, Some(60), false), (3, None, true)]
    {
        play(nodes, calm(), async |world| {
            world.offer(&[aged(1, 31), aged(2, 29), span(3)]).await;
            world.annotate(1, 7).await;
            world.flush().await;
            world.retain_days(&world.any(), Some(30)).await;
            world.offer(&[span(4)]).await;
            world.start_40_days_ahead().await;

            // What is rejected stays so, and what is saved again stands once.
            let future = span(6).starting(span(6).key.start + (DAY * 40).as_nanos() as u64);
            assert_eq!(world.offer(&[finished(span(3)), span(5), future]).await, 2);
            world.retain_days(&world.any(), meanwhile).await;
            let fourth = if world.offer(&[finished(span(4))]).await == 0 { finished(span(4)) } else { span(4) };
            world.seal_and_merge().await;

            world.put_the_date_right();
            if restarts {
                world.stop_for(seconds(100)).await;
            }
            wait(10_000).await;
            for _ in 0..2 {
                assert_eq!(world.retained().await, [aged(2, 29), span(3), fourth, future], "{meanwhile:?}");
                assert_eq!(world.noted(7).await, 4);
                world.seal_and_merge().await;
            }
        });
    }
}

#[test]
fn a_first_retention_that_only_wrong_clocks_have_dated_is_put_right_with_them() {
    play(3, calm(), async |world| {
        world.offer(&[aged(1, 31), span(2)]).await;
        world.machines().iter().for_each(|machine| set_clock(machine, 40));
        world.bucket.advance_clock(DAY * 40);
        world.retain_days(&world.any(), Some(30)).await;
        world.seal_and_merge().await;
        world.put_the_date_right();
        wait(10_000).await;
        assert_eq!(world.retained().await, [span(2)]);
    });
}

#[test]
fn what_expired_in_a_real_stop_is_erased_in_time_and_the_nodes_clocks_alone_do_not_bring_it_back() {
    play(3, calm(), async |world| {
        world.offer(&[span(1)]).await;
        world.flush().await;
        assert_eq!(world.set_retention(TEAM, &world.any(), Some(seconds(200))).await, Some(Ok(())));
        world.stop_for(seconds(600)).await;
        for days in [0, -1, 0] {
            world.machines().iter().for_each(|machine| set_clock(machine, days));
            wait(10_000).await;
            assert_eq!(world.retained().await, []);
        }
        wait(65_000).await;
        assert_eq!(world.team_statuses().await[0].segments, 0);
    });
}
