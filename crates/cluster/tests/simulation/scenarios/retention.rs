//! No one clock decides what expires, and a span is judged by the retention in force when it arrives.

mod cursors;
mod dates;
mod kinds;
mod notes;
mod open;
mod probation;
mod skew;

use std::sync::{Arc, atomic::Ordering};

use tidewrack_cluster::{Error, Node};
use tidewrack_engine::Class;
use tidewrack_index::Order;

use super::*;
use crate::world::DAY;

/// A span that started so many days before the simulation.
fn aged(id: u64, days: u64) -> Version {
    let mut span = span(id);
    span.key.start -= (DAY * days as u32).as_nanos() as u64;
    span
}

fn set_clock(machine: &Machine, days: i64) {
    machine.clock_error_ms.store(days * DAY.as_millis() as i64, Ordering::Relaxed);
}

impl World {
    /// Sends spans that the checker, which knows nothing of retention, is not told of. Returns how many were rejected.
    async fn offer(&self, spans: &[Version]) -> u64 {
        self.offer_via(|| self.any(), spans).await
    }

    async fn offer_via(&self, via: impl Fn() -> Rc<Machine>, spans: &[Version]) -> u64 {
        let origin = Arc::default();
        let attempt = async || {
            let request = spans.iter().map(|span| span.span(&origin)).collect();
            let ingest = async |node: Node, caller, work| node.ingest(&caller, &work, request).await;
            self.request((TEAM, &via()), Class::Ingest, ingest).await
        };
        self.until("a write is acknowledged", attempt).await.unwrap()
    }

    async fn retained(&self) -> Vec<Version> {
        let spans = self.spans().await;
        self.clients.history(TEAM).reads.clear();
        spans
    }

    async fn retain_days(&self, via: &Machine, days: Option<u32>) {
        assert_eq!(self.set_retention(TEAM, via, days.map(|days| DAY * days)).await, Some(Ok(())));
    }
}

#[test]
fn one_wrong_clock_neither_expires_a_span_nor_keeps_one() {
    for error in [40, -2] {
        play_every_cast(calm(), async |world, [wrong, ..]| {
            world.offer(&[aged(1, 31), aged(2, 29)]).await;
            world.flush().await;
            set_clock(&wrong, error);
            world.retain_days(&wrong, Some(30)).await;
            assert_eq!((world.offer(&[span(3)]).await, world.retained().await), (0, vec![aged(2, 29), span(3)]));

            // The cutoff goes on moving with the others' time.
            let now = world.sim.now().as_nanos() as u64;
            let soon = |id, after: Duration| {
                let mut span = aged(id, 30);
                span.key.start += now + after.as_nanos() as u64;
                span
            };
            assert_eq!(world.offer(&[soon(4, seconds(10)), soon(5, seconds(25))]).await, 0);
            wait(20_000).await;
            assert_eq!(world.retained().await, [soon(5, seconds(25)), aged(2, 29), span(3)]);
        });
    }
}

#[test]
fn beside_a_dead_node_one_wrong_clock_neither_expires_a_span_nor_keeps_one() {
    for error in [40, -2] {
        play_every_cast(calm(), async |world, [wrong, down, _]| {
            let soon = world.save_two_that_expire().await;
            set_clock(&wrong, error);
            // Only a clock that is ahead from the start passes for steady.
            world.sim.crash(&wrong.addr);
            world.start_all().await;
            world.switch_off(&down);
            let left = soon.key.start - aged(1, 30).key.start - world.sim.now().as_nanos() as u64;
            tokio::time::sleep(Duration::from_nanos(left) - seconds(3)).await;
            assert_eq!(world.retained().await, [soon, aged(2, 29)]);
            wait(20_000).await;
            assert_eq!(world.retained().await, [aged(2, 29)]);
        });
    }
}

#[test]
fn two_clocks_that_disagree_set_no_retention() {
    play_every_cast(calm(), async |world, [wrong, down, _]| {
        world.save(TEAM, &[span(1)]).await;
        set_clock(&wrong, 40);
        world.sim.crash(&down.addr);
        wait(2_000).await;
        let refusal = world.set_retention(TEAM, &wrong, Some(DAY * 30)).await.unwrap();
        assert!(matches!(&refusal, Err(Error::Unavailable(why)) if why.contains("clocks")), "{refusal:?}");
        assert_eq!(world.spans().await, [span(1)]);
    });
}

#[test]
fn writes_are_kept_again_once_the_only_clock_is_put_right() {
    play(1, calm(), async |world| {
        let node = world.any();
        set_clock(&node, 40);
        world.bucket.advance_clock(DAY * 40);
        world.retain_days(&node, Some(30)).await;
        assert_eq!(world.offer(&[span(1)]).await, 1);
        set_clock(&node, 0);
        wait(3_000).await;
        assert_eq!((world.offer(&[span(1)]).await, world.retained().await), (0, vec![span(1)]));
    });
}

#[test]
fn a_longer_retention_takes_old_spans_but_brings_none_back() {
    for sealed in [false, true] {
        play(3, calm(), async |world| {
            let [gone, resent, rejected, new, fresh] = [aged(1, 50), aged(2, 49), aged(3, 48), aged(4, 47), span(5)];
            world.offer(&[gone, finished(resent), fresh]).await;
            if sealed {
                world.flush().await;
                wait(6_000).await;
            }
            // The expired copies stay in storage until the store is released.
            world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Put && path.starts_with("data"));
            world.retain_days(&world.any(), Some(30)).await;
            assert_eq!(world.offer(&[rejected, rejected, span(6)]).await, 2);
            world.retain_days(&world.any(), None).await;
            assert_eq!(world.retained().await, [fresh, span(6)]);

            assert_eq!(world.offer(&[resent, new]).await, 0);
            let kept = [resent, new, fresh, span(6)];
            assert_eq!(world.retained().await, kept);
            world.bucket.release();
            world.admin("merging starts", async |node| node.compact().await).await;
            world.until_segments(1).await;
            assert_eq!((world.retained().await, world.team_statuses().await[0].spans), (kept.to_vec(), 4));
        });
    }
}

#[test]
fn what_expired_leaves_the_bucket_though_the_retention_is_lifted() {
    play(1, calm(), async |world| {
        world.offer(&[aged(1, 50), span(2)]).await;
        world.flush().await;
        let name = world.team_statuses().await.remove(0).name;
        let preview = world.any().ask(async move |node| node.preview_retention(&name, Some(DAY * 30)).await).await;
        assert_eq!((preview.unwrap().unwrap().1, world.retained().await.len()), (1, 2));
        world.bucket.hold(|_, path| path.starts_with("data"));
        world.retain_days(&world.any(), Some(50)).await;
        world.retain_days(&world.any(), None).await;
        world.bucket.release();
        wait(10_000).await;
        let status = world.team_statuses().await.remove(0);
        assert_eq!((status.spans, status.compactions_pending), (1, 0));
    });
}

impl World {
    /// Keeps 30 days, and saves a span that has a minute left and one that has a day.
    async fn save_two_that_expire(&self) -> Version {
        let mut soon = aged(1, 30);
        soon.key.start += (self.sim.now() + seconds(60)).as_nanos() as u64;
        self.retain_days(&self.any(), Some(30)).await;
        assert_eq!(self.offer(&[soon, aged(2, 29)]).await, 0);
        soon
    }

    async fn stop_for(&self, length: Duration) {
        self.machines().iter().for_each(|machine| self.sim.power_loss(&machine.addr));
        tokio::time::sleep(length).await;
        self.start_all().await;
    }
}

#[test]
fn what_expired_during_a_stop_is_gone_after_it_whatever_one_clock_says() {
    for (nodes, error, is_lifted) in [(1, 0, false), (1, 0, true), (3, 40, false), (3, -2, false), (3, -2, true)] {
        play(nodes, calm(), async |world| {
            let soon = world.save_two_that_expire().await;
            set_clock(&world.machines()[0], error);
            world.stop_for(seconds(600)).await;
            if is_lifted {
                world.retain_days(&world.machines()[0], None).await;
            } else {
                wait(3_000).await;
                assert_eq!(world.offer(&[soon]).await, 1);
            }
            assert_eq!(world.retained().await, [aged(2, 29)]);
        });
    }
}

#[test]
fn a_retention_that_is_lifted_while_the_nodes_start_keeps_nothing_that_expired_during_the_stop() {
    for nodes in [1, 3] {
        play(nodes, calm(), async |world| {
            world.save_two_that_expire().await;
            let name = world.team_statuses().await.remove(0).name;
            world.machines().iter().for_each(|machine| world.sim.power_loss(&machine.addr));
            wait(600_000).await;
            world.machines().iter().for_each(|machine| world.boot(machine));
            let lift = async |machine: Rc<Machine>| loop {
                let name = name.clone();
                if let Some(Ok(())) = machine.ask(async move |node| node.set_retention(&name, None).await).await {
                    break;
                }
                wait(5).await;
            };
            futures::future::join_all(world.machines().into_iter().map(lift)).await;
            assert_eq!(world.retained().await, [aged(2, 29)]);
        });
    }
}

#[test]
fn a_slow_bucket_lets_nothing_that_expired_during_a_stop_be_kept_read_or_saved() {
    // With clocks that are ahead, the cutoff stays behind them, so every try needs the bucket's.
    for (nodes, latency, error) in [(1, 1_100, 0), (3, 1_100, 0), (3, 2_500, 0), (3, 2_500, 40)] {
        for first_request in ["lift", "lengthen", "read", "write"] {
            play(nodes, calm(), async |world| {
                let soon = world.save_two_that_expire().await;
                world.machines().iter().for_each(|machine| world.sim.power_loss(&machine.addr));
                world.machines().iter().for_each(|machine| set_clock(machine, error));
                wait(600_000).await;
                world.bucket.set_weather(latency..latency + 1, 0.0);
                world.machines().iter().for_each(|machine| world.boot(machine));
                let set = async |to| world.set_retention(TEAM, &world.machines()[0], to).await?.ok();
                match first_request {
                    "lift" => world.until("it is lifted", async || set(None).await).await,
                    "lengthen" if error == 0 => world.until("it is set", async || set(Some(DAY * 60)).await).await,
                    "write" => assert_eq!(world.offer(&[finished(soon)]).await, 1),
                    _ => {}
                }
                assert_eq!(world.retained().await, [aged(2, 29)], "{nodes} {latency} {error} {first_request}");
            });
        }
    }
}

#[test]
fn after_a_stop_a_node_whose_clock_is_behind_serves_and_saves_nothing_that_has_expired() {
    for is_write in [false, true] {
        play_every_cast(calm(), async |world, [behind, ..]| {
            let soon = world.save_two_that_expire().await;
            world.machines().iter().for_each(|machine| world.sim.power_loss(&machine.addr));
            set_clock(&behind, -2);
            wait(600_000).await;
            world.bucket.set_weather(1_100..1_101, 0.0);
            world.machines().iter().for_each(|machine| world.boot(machine));
            if is_write {
                assert_eq!(world.offer_via(|| behind.clone(), &[finished(soon)]).await, 1);
            }
            assert_eq!(world.until("it answers", async || world.spans_via(&behind).await).await, [aged(2, 29)]);
            world.forget_reads();
        });
    }
}

#[test]
fn after_a_stop_an_outage_of_the_bucket_refuses_only_what_depends_on_the_cutoff() {
    play(3, calm(), async |world| {
        let soon = world.save_two_that_expire().await;
        world.bucket.hold(|_, path| path.ends_with("clock"));
        world.stop_for(seconds(600)).await;
        let (node, began) = (world.any(), world.sim.now());
        let (lifted, read) = futures::join!(world.set_retention(TEAM, &node, None), world.spans_via(&node));
        assert!(matches!((&lifted, &read), (Some(Err(Error::Unavailable(_))), None)), "{lifted:?} {read:?}");
        assert!(world.sim.now() - began < seconds(5));
        assert_eq!(world.offer(&[aged(3, 31), span(4)]).await, 1);

        // Ticks catch up without the bucket, and then nothing needs it.
        wait(700_000).await;
        world.retain_days(&node, None).await;
        assert!(!world.retained().await.contains(&soon));
    });
}

#[test]
fn nodes_that_all_start_with_clocks_far_ahead_expire_only_what_the_bucket_vouches_for() {
    for nodes in [1, 3] {
        play(nodes, calm(), async |world| {
            world.save_two_that_expire().await;
            world.machines().iter().for_each(|machine| set_clock(machine, 40));
            world.stop_for(seconds(600)).await;
            wait(5_000).await;
            world.retain_days(&world.any(), None).await;
            assert_eq!(world.retained().await, [aged(2, 29)]);
        });
    }
}

#[test]
fn clocks_that_start_behind_and_are_put_right_do_not_switch_a_retention_off() {
    for nodes in [1, 3] {
        play(nodes, calm(), async |world| {
            world.retain_days(&world.any(), Some(30)).await;
            world.machines().iter().for_each(|machine| set_clock(machine, -20));
            world.stop_for(seconds(10)).await;
            wait(5_000).await;
            world.machines().iter().for_each(|machine| set_clock(machine, 0));
            wait(5_000).await;
            assert_eq!(world.offer(&[aged(1, 31), aged(2, 29)]).await, 1);
            assert_eq!(world.retained().await, [aged(2, 29)]);
        });
    }
}

#[test]
fn a_single_node_tells_the_time_without_its_gateway() {
    play(1, Config { replicas: Some(1), ..calm() }, async |world| {
        let gateway = world.add_machine();
        gateway.roles.set(tidewrack_cluster::Roles::default());
        world.start_all().await;
        world.offer(&[span(1)]).await;
        assert_eq!(world.set_retention(TEAM, &world.any(), Some(seconds(60))).await, Some(Ok(())));
        world.switch_off(&gateway);
        wait(5_000).await;
        assert_eq!(world.retained().await, [span(1)]);
        let set = world.set_retention(TEAM, &world.any(), Some(seconds(1))).await;
        assert!(matches!(set, Some(Err(_))), "one clock of two expired spans at once: {set:?}");
        wait(60_000).await;
        assert_eq!(world.retained().await, []);
    });
}

#[test]
fn a_jump_of_every_clock_is_not_taken_for_a_stop_by_the_next_leader() {
    play_every_cast(calm(), async |world, [restarted, ..]| {
        let soon = world.save_two_that_expire().await;
        world.machines().iter().for_each(|machine| set_clock(machine, 40));
        world.bucket.advance_clock(DAY * 40);
        world.sim.crash(&restarted.addr);
        wait(5_000).await;
        world.boot(&restarted);
        wait(10_000).await;
        assert_eq!(world.retained().await, [soon, aged(2, 29)]);
    });
}

#[test]
fn the_status_counts_no_replaced_deleted_or_expired_span() {
    for is_sealed in [false, true] {
        play(3, calm(), async |world| {
            let counts = async || [world.team_statuses().await[0].spans, world.retained().await.len() as u64];
            let deleted = Version::new(2, 4, 0);
            world.offer(&[aged(1, 40), aged(2, 40), span(3), deleted]).await;
            if is_sealed {
                world.flush().await;
            }
            world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Put && path.starts_with("data"));
            world.offer(&[finished(aged(1, 40)), finished(span(3)), finished(deleted)]).await;
            assert_eq!(counts().await, [4; 2]);
            assert!(world.delete(TEAM, &world.any(), deleted.key.trace).await);
            assert_eq!(counts().await, [3; 2]);
            for days in [Some(30), None] {
                world.retain_days(&world.any(), days).await;
                assert_eq!(counts().await, [1; 2]);
            }
        });
    }
}

#[test]
fn what_cursors_of_format_4_kept_in_the_bucket_goes() {
    play(3, calm(), async |world| {
        let store = world.bucket.store(None);
        store.put_named("cursors/00000000000000ab", vec![7; 16].into()).await.unwrap();
        wait(120_000).await;
        assert_eq!(store.list_named("cursors/").await.unwrap(), [""; 0]);
    });
}
