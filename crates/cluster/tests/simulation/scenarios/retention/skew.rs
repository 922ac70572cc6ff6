//! Clocks that are off by too little to be taken for broken.

use super::*;

#[test]
fn a_longer_retention_beside_a_dead_node_and_a_wrong_clock_counts_from_the_right_time() {
    for error_ms in [50_000, -50_000] {
        play_every_cast(calm(), async |world, [wrong, down, right]| {
            world.retain_days(&right, Some(1)).await;
            wrong.clock_error_ms.store(error_ms, Ordering::Relaxed);
            world.sim.crash(&wrong.addr);
            world.start_all().await;
            world.switch_off(&down);
            wait(10_000).await;
            world.retain_days(&right, Some(30)).await;

            let mut soon = aged(1, 30);
            soon.key.start += (world.sim.now() + seconds(10)).as_nanos() as u64;
            assert_eq!((world.offer(&[soon]).await, world.retained().await), (0, vec![soon]), "{error_ms}");
            wait(30_000).await;
            assert_eq!(world.retained().await, [], "{error_ms}");
        });
    }
}

#[test]
fn a_bucket_whose_clock_is_minutes_behind_lets_nothing_that_expired_during_a_stop_be_kept_read_or_saved() {
    for first_request in ["lift", "read", "write"] {
        play(3, calm(), async |world| {
            let ahead = seconds(300);
            for machine in world.machines() {
                machine.clock_error_ms.store(ahead.as_millis() as i64, Ordering::Relaxed);
            }
            world.stop_for(seconds(1)).await;
            world.retain_days(&world.any(), Some(30)).await;
            let mut soon = aged(1, 30);
            soon.key.start += (world.sim.now() + ahead + seconds(10)).as_nanos() as u64;
            assert_eq!(world.offer(&[soon, aged(2, 29)]).await, 0);

            world.stop_for(seconds(50)).await;
            let lift = async || world.set_retention(TEAM, &world.any(), None).await?.ok();
            match first_request {
                "lift" => world.until("it is lifted", lift).await,
                "write" => assert_eq!(world.offer(&[finished(soon)]).await, 1),
                _ => {}
            }
            assert_eq!(world.retained().await, [aged(2, 29)], "{first_request}");
        });
    }
}

#[test]
fn beside_a_dead_node_and_a_slow_clock_a_retention_is_shortened_on_time_and_a_first_one_is_refused() {
    for first in [Some(40), None] {
        play_every_cast(calm(), async |world, [wrong, down, right]| {
            world.retain_days(&right, first).await;
            wrong.clock_error_ms.store(-50_000, Ordering::Relaxed);
            world.sim.crash(&wrong.addr);
            world.start_all().await;
            world.switch_off(&down);
            wait(10_000).await;
            let mut past = aged(1, 30);
            past.key.start += (world.sim.now() - seconds(10)).as_nanos() as u64;
            assert_eq!(world.offer(&[past]).await, 0);

            match world.set_retention(TEAM, &right, Some(DAY * 30)).await.unwrap() {
                Ok(()) => assert_eq!(world.retained().await, [], "{first:?}"),
                Err(refusal) => assert!(first.is_none() && refusal.to_string().contains("s apart"), "{refusal}"),
            }
            world.clients.history(TEAM).reads.clear();
        });
    }
}
