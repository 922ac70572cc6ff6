//! What is dated or judged by the time of day does not depend on a wrong clock.

use tidewrack_cluster::Scope;

use super::*;
use crate::spans::EPOCH;

const A_YEAR_OFF: [i64; 2] = [365, -365];

impl World {
    async fn restart_with_clock(&self, machine: &Machine, days: i64) {
        set_clock(machine, days);
        self.sim.crash(&machine.addr);
        self.start_all().await;
    }

    /// Returns its id and its secret.
    async fn key_across(&self, via: &Machine, life: Duration) -> (String, String) {
        let made = via.ask(async move |node| node.create_across_key("audit", None, life, None).await).await;
        let (status, secret) = made.unwrap().unwrap();
        assert!(status.expires.abs_diff(EPOCH + (self.sim.now() + life).as_nanos() as u64) < 2_000_000_000);
        (status.id, secret)
    }

    /// How many nodes let a key across teams read.
    async fn accepting(&self, secret: &str) -> usize {
        let mut count = 0;
        for (machine, secret) in self.machines().into_iter().zip(std::iter::repeat(secret.to_owned())) {
            let read = async move |node: Node| {
                let caller = node.authenticate(&secret, Scope::Read).await?;
                node.covered(&caller, &node.admit_read(&caller, false).await?, None).await
            };
            match machine.ask(read).await.unwrap() {
                Ok(_) => count += 1,
                Err(error) => assert!(matches!(error, Error::Unauthorized(_)), "{error}"),
            }
        }
        count
    }
}

#[test]
fn no_retention_that_is_set_while_most_clocks_are_ahead_expires_a_recent_span() {
    for (before, after) in [(Some(7), 30), (Some(7), 7), (Some(30), 7), (None, 7)] {
        for has_restarted in [false, true] {
            play(3, calm(), async |world| {
                world.retain_days(&world.any(), before).await;
                world.offer(&[span(1)]).await;
                world.flush().await;
                world.machines()[..2].iter().for_each(|machine| set_clock(machine, 40));
                if has_restarted {
                    world.stop_for(seconds(1)).await;
                }
                wait(3_000).await;
                world.retain_days(&world.any(), Some(after)).await;
                assert_eq!(world.offer(&[aged(2, u64::from(after) + 1)]).await, 1);
                world.machines().iter().for_each(|machine| set_clock(machine, 0));
                wait(10_000).await;
                assert_eq!(world.retained().await, [span(1)], "{before:?} {after} {has_restarted}");
            });
        }
    }
}

#[test]
fn a_note_lasts_as_long_as_its_retention_whatever_its_nodes_clock_says() {
    for (error, is_beside_dead) in A_YEAR_OFF.into_iter().flat_map(|error| [(error, false), (error, true)]) {
        play_every_cast(calm(), async |world, [wrong, down, right]| {
            world.save_annotated(1).await;
            world.restart_with_clock(&wrong, error).await;
            if is_beside_dead {
                world.sim.crash(&down.addr);
            }
            world.annotate_via(|| wrong.clone(), 1, 2).await;
            world.start_all().await;
            assert_eq!(world.set_retention(TEAM, &right, Some(seconds(40))).await, Some(Ok(())));
            assert_eq!(world.noted(2).await, 1, "{error} {is_beside_dead}");
            wait(45_000).await;
            assert_eq!(world.noted(2).await, 0, "{error} {is_beside_dead}");
        });
    }
}

#[test]
fn a_note_is_saved_and_kept_though_nothing_tells_which_of_two_clocks_is_right() {
    play_every_cast(calm(), async |world, [slow, down, right]| {
        world.save_annotated(1).await;
        world.bucket.hold(|_, path| path.ends_with("clock"));
        world.restart_with_clock(&slow, -365).await;
        world.sim.crash(&down.addr);
        world.annotate_via(|| slow.clone(), 1, 2).await;
        world.start_all().await;
        world.retain_days(&right, Some(1)).await;
        assert_eq!(world.noted(2).await, 1);
    });
}

#[test]
fn a_key_across_teams_is_listed_revoked_and_ended_whatever_one_clock_says() {
    for error in A_YEAR_OFF {
        play_every_cast(calm(), async |world, [wrong, ..]| {
            let (_, brief) = world.key_across(&wrong, seconds(20)).await;
            assert_eq!(world.accepting(&brief).await, 3);
            set_clock(&wrong, error);
            let (id, revoked) = world.key_across(&wrong, DAY).await;
            let listed = async || wrong.ask(async |node| node.across_keys().await).await.unwrap().unwrap().len();
            assert_eq!([listed().await, world.accepting(&brief).await, world.accepting(&revoked).await], [2, 3, 3]);
            assert_eq!(wrong.ask(async move |node| node.revoke_across_key(&id).await).await, Some(Ok(())));
            wait(21_000).await;
            assert_eq!([listed().await, world.accepting(&brief).await, world.accepting(&revoked).await], [0; 3]);
        });
    }
}

#[test]
fn a_node_without_a_second_clock_saves_notes_without_the_bucket_and_keeps_to_no_wrong_date() {
    play(1, Config { replicas: Some(1), ..calm() }, async |world| {
        let (node, other) = (world.any(), world.add_machine());
        other.roles.set(tidewrack_cluster::Roles { search: true, ..Default::default() });
        world.start_all().await;
        world.offer(&[span(1)]).await;
        world.sim.crash(&other.addr);
        world.bucket.hold(|_, path| path.ends_with("clock"));
        wait(40_000).await;
        world.annotate_via(|| node.clone(), 1, 1).await;
        world.bucket.release();

        set_clock(&node, 1);
        world.bucket.advance_clock(DAY);
        wait(40_000).await;
        world.annotate_via(|| node.clone(), 1, 2).await;
        let mut today = span(2);
        today.key.start += DAY.as_nanos() as u64;
        world.offer_via(|| node.clone(), &[today]).await;
        set_clock(&other, 1);
        world.boot(&other);
        wait(10_000).await;
        assert_eq!(world.set_retention(TEAM, &node, Some(seconds(3_600))).await, Some(Ok(())));
        assert_eq!(world.noted(2).await, 1);
    });
}

#[test]
fn a_fast_clock_beside_a_dead_node_and_a_silent_bucket_ends_no_key() {
    play_every_cast(calm(), async |world, [fast, down, right]| {
        world.key_across(&down, DAY).await;
        world.bucket.hold(|_, path| path.ends_with("clock"));
        set_clock(&fast, 365);
        world.sim.crash(&down.addr);
        wait(40_000).await;
        assert_eq!(right.ask(async |node| node.across_keys().await).await.unwrap().unwrap().len(), 1);
    });
}

#[test]
fn a_key_and_a_retention_work_after_clocks_started_behind_without_the_bucket() {
    play(3, calm(), async |world| {
        world.offer(&[aged(1, 2), span(2)]).await;
        world.bucket.hold(|_, path| path.ends_with("clock"));
        world.machines().iter().for_each(|machine| set_clock(machine, -3));
        world.stop_for(seconds(1)).await;
        world.retain_days(&world.any(), Some(1)).await;
        world.machines().iter().for_each(|machine| set_clock(machine, 0));
        let (_, secret) = world.key_across(&world.any(), DAY).await;
        assert_eq!(world.accepting(&secret).await, 3);
        world.retain_days(&world.any(), Some(1)).await;
        world.bucket.release();
        wait(10_000).await;
        world.retain_days(&world.any(), Some(1)).await;
        assert_eq!(world.retained().await, [span(2)]);
    });
}

#[test]
fn a_first_retention_waits_for_the_bucket_to_judge_a_jump_of_the_clocks() {
    for (from, to) in [(-3, 0), (0, 3)] {
        play(3, calm(), async |world| {
            world.offer(&[aged(1, 2), span(2)]).await;
            world.silence_the_buckets_clock();
            world.machines().iter().for_each(|machine| set_clock(machine, from));
            world.stop_for(seconds(1)).await;
            world.machines().iter().for_each(|machine| set_clock(machine, to));
            let refusal = world.set_retention(TEAM, &world.any(), Some(DAY)).await.unwrap();
            assert!(matches!(&refusal, Err(Error::Unavailable(why)) if why.contains("jumped")), "{refusal:?}");
            world.bucket.release();
            wait(10_000).await;
            world.retain_days(&world.any(), Some(1)).await;
            assert_eq!(world.retained().await, [span(2)]);
        });
    }
}

#[test]
fn a_key_that_only_one_of_two_clocks_has_ended_is_in_doubt_until_a_third_answers() {
    play_every_cast(calm(), async |world, [fast, down, right]| {
        world.key_across(&down, DAY * 30).await;
        world.silence_the_buckets_clock();
        set_clock(&fast, 365);
        world.stop_for(seconds(1)).await;
        world.sim.crash(&down.addr);
        wait(40_000).await;
        let listed = async |via: &Machine| via.ask(async |node| node.across_keys().await).await.unwrap();
        for via in [&fast, &right] {
            let refusal = listed(via).await;
            assert!(matches!(&refusal, Err(Error::Unavailable(why)) if why.contains("clocks")), "{refusal:?}");
        }
        world.bucket.release();
        wait(10_000).await;
        assert_eq!([listed(&fast).await.unwrap().len(), listed(&right).await.unwrap().len()], [1, 1]);
    });
}
