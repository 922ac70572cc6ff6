//! A span is visible exactly when it is committed, and committed only once a majority has it on disk.

use std::collections::BTreeSet;
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use super::{operations::time_until, *};
use crate::bucket::Verb;

#[test]
fn no_acknowledgment_without_a_majority_of_replicas() {
    play(3, calm(), async |world| {
        world.sim.intercept(|message| only_if(is(message, Service::Append), Verdict::Lose));
        for machine in world.machines() {
            assert!(!world.write(TEAM, &machine, &[span(1)]).await);
        }
        assert_eq!(world.spans().await, []);
    });
}

#[test]
fn an_acknowledged_span_survives_a_power_cut_to_all() {
    play(3, calm(), async |world| {
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        for id in 1..=5 {
            world.save(TEAM, &[span(id)]).await;
            world.restart_all().await;
            assert_eq!(world.spans().await, Vec::from_iter((1..=id).map(span)));
        }
    });
}

#[test]
fn a_batch_that_was_never_committed_stays_invisible() {
    let orphaned = play_every_cast(calm(), async |world, [gateway, other, _]| {
        world.sim.intercept(|message| only_if(is(message, Service::Write) && message.is_reply, Verdict::Hold));
        // The gateway gives up waiting for the writer's reply, unless it is the writer itself.
        let saved = world.write(TEAM, &gateway, &[span(1)]).await;
        world.let_everything_pass();
        world.save_via(&other, &[span(2)]).await;
        let expected = if saved { vec![span(1), span(2)] } else { vec![span(2)] };
        assert_eq!(world.spans().await, expected);
        world.flush().await;
        assert_eq!(world.spans().await, expected);
        !saved
    });
    assert!(orphaned.contains(&true));
}

#[test]
fn a_closed_extent_takes_no_more_commits() {
    let retried = play_every_cast(calm(), async |world, [gateway, other, _]| {
        world.save(TEAM, &[span(1)]).await;
        world.sim.intercept(|message| only_if(is(message, Service::Write) && message.is_reply, Verdict::Hold));
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        let late_commit = async {
            world.save_via(&gateway, &[span(2)]).await;
            world.bucket.release();
        };
        let seal = async {
            wait(100).await;
            world.flush_via(&other).await;
        };
        let let_it_commit = async {
            wait(1_500).await;
            world.sim.intercept(|_| Verdict::Pass);
        };
        tokio::join!(late_commit, seal, let_it_commit);
        assert_eq!(world.spans().await, [span(1), span(2)]);
        world.total("write_retries") > 0
    });
    assert!(retried.contains(&true));
}

#[test]
fn a_holder_that_lacks_a_batch_says_so() {
    play_every_cast(calm(), async |world, [dying, behind, whole]| {
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        world.save_via(&whole, &[span(1)]).await;
        let addr = behind.addr.clone();
        world.sim.intercept(move |message| only_if(is(message, Service::Append) && message.to == addr, Verdict::Lose));
        world.save_via(&whole, &[span(2)]).await;
        world.sim.crash(&dying.addr);
        assert_eq!(world.spans().await, [span(1), span(2)]);
    });
}

#[test]
fn a_corrupt_log_record_is_read_from_another_holder() {
    play_every_cast(calm(), async |world, [dying, damaged, _]| {
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        world.save(TEAM, &[span(1), span(2)]).await;
        wait(100).await;
        let disk = world.sim.disk(&damaged.addr);
        for (path, mut content) in disk.files().into_iter().filter(|(path, _)| path.starts_with("journal/")) {
            let at = content.len() - 10;
            content[at] ^= 1;
            disk.overwrite(&path, content);
        }
        world.sim.crash(&dying.addr);
        assert_eq!(world.spans().await, [span(1), span(2)]);
        world.bucket.release();
        world.flush().await;
        assert_eq!(world.spans().await, [span(1), span(2)]);
    });
}

/// Two nodes save a span, and then one is unreachable and the other has forgotten it.
#[test]
fn an_old_or_empty_disk_does_not_make_a_majority() {
    for wiped in [false, true] {
        play_every_cast(calm(), async |world, [witness, forgetful, absent]| {
            world.save(TEAM, &[span(1)]).await;
            world.flush().await;
            world.isolate(&absent);
            let disk = world.sim.disk(&forgetful.addr);
            let before = disk.image();
            world.save_via(&witness, &[span(2)]).await;

            world.sim.heal();
            world.isolate(&witness);
            if wiped {
                disk.wipe()
            } else {
                disk.roll_back(&before)
            }
            world.boot(&forgetful);
            wait(8_000).await;
            for machine in [&forgetful, &absent] {
                assert_eq!(world.spans_via(machine).await, None);
                assert!(!world.write(TEAM, machine, &[finished(span(1))]).await);
            }
            assert!(forgetful.ready().is_err_and(|why| why.contains("there is no answer from")));
            world.sim.heal();
            assert!(world.spans().await.contains(&span(2)));
        });
    }
}

#[test]
fn a_node_is_not_ready_until_what_its_disk_lost_is_safe() {
    play(3, calm(), async |world| {
        world.save(TEAM, &[span(1)]).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        // A copy from another holder would make it safe too.
        world.sim.intercept(|message| only_if(is(message, Service::Records), Verdict::Lose));
        let machines = world.machines();
        world.sim.disk(&machines[0].addr).wipe();
        world.boot(&machines[0]);
        wait(10_000).await;
        assert!(machines[0].ready().is_err());
        world.bucket.release();
        for machine in machines {
            world.start_all().await;
            world.sim.disk(&machine.addr).wipe();
        }
        world.start_all().await;
        assert_eq!(world.spans().await, [span(1)]);
    });
}

impl World {
    /// Runs `then` in a burst that has just begun: every node searches some hundred segments all the time.
    async fn in_a_burst<T>(&self, then: impl Future<Output = T>) -> T {
        let search = async |via: Rc<Machine>| loop {
            let question = Question { limit: 0, ..Question::everything() };
            self.search(TEAM, &via, question).await;
            wait(20).await;
        };
        tokio::select! {
            biased;
            _ = futures::future::join_all(self.machines().into_iter().map(search)) => unreachable!(),
            done = async { wait(400).await; then.await } => done,
        }
    }

    async fn seal_many_segments(&self) {
        self.save(TEAM, &Vec::from_iter((1..=200).map(span))).await;
        self.flush().await;
    }
}

#[test]
fn a_burst_holds_up_neither_a_flush_nor_a_node_that_has_lost_its_disk() {
    play_every_cast(Config { segment_max_spans: 1, ..calm() }, async |world, [wiped, other, _]| {
        world.seal_many_segments().await;
        world.save(TEAM, &[span(201)]).await;
        let flush = world.in_a_burst(time_until(async || other.ask(async |node| node.flush().await).await.is_some()));
        assert!(flush.await < Duration::from_millis(2_500));

        wait(5_000).await;
        world.save(TEAM, &[span(202)]).await;
        world.sim.disk(&wiped.addr).wipe();
        world.boot(&wiped);
        let ready = world.in_a_burst(time_until(async || wiped.ready().is_ok())).await;
        assert!(ready < Duration::from_millis(2_500), "{ready:?}");
    });
}

#[test]
fn a_burst_does_not_hold_up_the_seal_of_an_extent_that_has_lost_a_holder() {
    play_every_cast(Config { segment_max_spans: 1, ..calm() }, async |world, [lost, other, _]| {
        world.seal_many_segments().await;
        world.save(TEAM, &[span(201)]).await;
        let seals = world.total("seals") - lost.counter("seals");
        world.sim.power_loss(&lost.addr);
        wait(3_000).await;
        let is_down = async || {
            let status = other.ask(async |node| node.status().await).await?.ok()?;
            status.nodes.iter().any(|node| !node.up).then_some(())
        };
        let sealing = async {
            world.until("the node is listed as down", is_down).await;
            time_until(async || world.total("seals") > seals).await
        };
        let took = world.in_a_burst(sealing).await;
        // A beat to hear of it, two of the leader's rounds, and the seal itself.
        assert!(took < seconds(3), "{took:?}");
        assert!(world.spans_via(&other).await.unwrap().contains(&span(201)));
    });
}

#[test]
fn a_crash_loop_under_searches_piles_up_no_extents() {
    play(3, Config { segment_max_spans: 1, ..calm() }, async |world| {
        world.seal_many_segments().await;
        for id in 201..240 {
            // A node's first job checks whose bucket it is, so no seal gets ahead of the searches.
            world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("named"));
            world.restart_all().await;
            let life = async {
                world.let_everything_pass();
                assert!(world.write(TEAM, &world.any(), &[span(id)]).await, "write {id} was refused");
                wait(2_000).await;
            };
            world.in_a_burst(life).await;
        }
    });
}

/// An extent is closed under a staged request, and the refusal of its commit is lost. Its repeat has no parts.
#[test]
fn a_staged_request_whose_parts_were_dropped_is_not_acknowledged() {
    let retried = play_every_cast(Config { part_spans: 2, ..calm() }, async |world, [gateway, other, _]| {
        world.save_via(&gateway, &[]).await;
        world.sim.intercept(|message| only_if(is(message, Service::Write) && message.is_reply, Verdict::Hold));
        let close = async {
            wait(100).await;
            // A holder that restarts closes its extents.
            world.sim.crash(&other.addr);
            world.start_all().await;
            // From now on, each answer that the gateway gets from the ledger is lost the first time.
            let (addr, mut seen) = (gateway.addr.clone(), BTreeSet::new());
            world.sim.intercept(move |message| {
                let is_answer = is(message, Service::TeamGroups) && message.from == addr && message.is_reply;
                only_if(is_answer && seen.insert(message.body.clone()), Verdict::Lose)
            });
        };
        let spans = [1, 2, 3, 4].map(span);
        tokio::join!(world.save_via(&gateway, &spans), close);
        world.let_everything_pass();
        assert_eq!(world.spans().await, spans);
        gateway.counter("write_retries") > 0
    });
    assert!(retried.contains(&true));
}

#[test]
fn a_request_of_very_many_spans_is_staged_and_appears_at_once() {
    const SPANS: u64 = 3_000;
    play(3, Config { part_spans: 50, ..calm() }, async |world| {
        // An identity takes over 32 bytes.
        let (leader, proposed) = (world.leader().await, Arc::new(parking_lot::Mutex::new(Vec::new())));
        let (gateway, seen) = (world.machines().into_iter().find(|it| it.addr != leader).unwrap(), proposed.clone());
        // A follower that has rested gets many records at once, but the leader gets each by itself.
        world.sim.intercept(move |message| {
            if is(message, Service::TeamGroups) && !message.is_reply && message.to == leader {
                seen.lock().push(message.body.len());
            }
            Verdict::Pass
        });
        let spans: Vec<_> = (1..=SPANS).map(span).collect();
        let watch = async {
            let mut empty = 0;
            while world.spans().await.is_empty() {
                empty += 1;
            }
            empty
        };
        let ((), empty) = tokio::join!(world.save_via(&gateway, &spans), watch);
        assert!(empty > 3, "searches ran while it was staged");
        let proposed = proposed.lock();
        assert!(proposed.iter().sum::<usize>() > SPANS as usize * 32, "the identities took another way");
        assert!(proposed.iter().all(|&bytes| bytes < SPANS as usize * 8), "one record had many of the identities");
    });
}

#[test]
fn of_three_holders_one_gets_its_records_in_batches() {
    crate::show_logs();
    Sim::run(0, async |sim| {
        let world = World::serving(&sim, 3, calm()).await;
        wait(1_500).await;
        world.machines().iter().for_each(|machine| sim.disk(&machine.addr).set_sync_ms(1..2));
        let (gateway, calls) = (world.any(), Arc::new(AtomicUsize::new(0)));
        world.save_via(&gateway, &[span(1)]).await;
        let counted = calls.clone();
        sim.intercept(move |message| {
            let is_call = is(message, Service::Append) && !message.is_reply && message.from != message.to;
            counted.fetch_add(is_call.into(), Ordering::Relaxed);
            Verdict::Pass
        });
        for id in 2..102 {
            world.save_via(&gateway, &[span(id)]).await;
        }
        let calls = calls.load(Ordering::Relaxed);
        assert!((100..150).contains(&calls), "100 writes took {calls} calls");
    });
}
