//! An update with an equal end replaces what was sent before it, and nothing that came much later.

use std::{
    cell::Cell,
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewrack_cluster::{Arrival, Caller, Error, Result};
use tidewrack_mesh::Lane;
use tidewrack_spans::note::Annotation;
use tokio::time::Instant;

use super::*;

fn named(id: u64, name: u64) -> Version {
    Version { name, ..span(id) }
}

/// How a request comes.
#[derive(Clone, Copy, Default)]
struct Sent {
    /// For how long it has been on its node.
    age: Duration,
    revision: Option<u64>,
}

impl Sent {
    fn caller(self, mut caller: Caller) -> Caller {
        let at = Instant::now() - self.age;
        (caller.arrived, caller.seen) = (Some(Arrival { at, queued_since: at }), self.revision);
        caller
    }
}

impl World {
    async fn send_as(&self, via: &Machine, spans: &[Version], sent: Sent) -> Option<Result<u64>> {
        let origin = Arc::default();
        let request = spans.iter().map(|span| span.span(&origin)).collect();
        let ingest = async move |node: Node, caller, work| node.ingest(&sent.caller(caller), &work, request).await;
        self.request((TEAM, via), Class::Ingest, ingest).await
    }

    async fn update(&self, via: &Machine, spans: &[Version]) -> bool {
        self.send_as(via, spans, Sent::default()).await == Some(Ok(0))
    }

    async fn set_state(&self, via: &Machine, value: u64, revision: Option<u64>) -> Option<Result<u64>> {
        let (name, key_id, sent) = ("state".into(), String::new(), Sent { revision, ..Sent::default() });
        let note =
            Annotation { trace: trace(1), span: None, name, value: value.into(), comment: None, key_id, time: 0 };
        let save = async move |node: Node, caller, work| node.annotate(&sent.caller(caller), &work, vec![note]).await;
        self.request((TEAM, via), Class::Ingest, save).await
    }

    /// The name of the version that stands.
    async fn name_of(&self, id: u64) -> u64 {
        let search =
            async |node: Node, caller, work| node.search(&caller, &work, Question::everything().request()).await;
        let reply =
            self.until("a search is answered", async || self.request((TEAM, &self.any()), Class::Search, search).await);
        let hits = reply.await.unwrap().hits;
        hits.iter().find(|(hit, _)| hit.key == span(id).key).unwrap().0.name.parse().unwrap()
    }

    async fn add_gateway(&self) -> Rc<Machine> {
        let gateway = self.add_machine();
        gateway.roles.set(Roles { ingest: false, search: false, compact: false, ledger: false });
        self.start_all().await;
        wait(1_500).await;
        gateway
    }
}

#[test]
fn a_write_that_waits_behind_a_dead_gateways_undoes_no_later_version_of_another_span() {
    let refusals = [0, 250, 500, 750].map(|phase| {
        play(3, calm(), async |world| {
            let (machines, gateway) = (world.machines(), world.add_gateway().await);
            assert!(world.update(&gateway, &[span(1), span(2)]).await);
            wait(phase).await;
            // It asks the time between its first proposal and its second.
            let addr = gateway.addr.clone();
            world
                .sim
                .intercept(move |message| only_if(message.from == addr && is(message, Service::Uptime), Verdict::Hold));
            let (abandoned, older) = ([named(1, 1)], [named(1, 2), named(2, 2)]);
            tokio::join!(world.update(&gateway, &abandoned), async {
                wait(150).await;
                world.sim.power_loss(&gateway.addr);
            });
            let (is_saved, ()) = tokio::join!(world.update(&machines[0], &older), async {
                wait(900).await;
                assert!(world.update(&machines[1], &[named(2, 3)]).await);
            });
            assert_eq!((world.name_of(1).await, world.name_of(2).await), (if is_saved { 2 } else { 0 }, 3));
            !is_saved
        })
    });
    assert!(refusals.contains(&true), "no write has waited for long enough");
}

#[test]
fn writes_of_several_spans_may_wait_for_their_turns_past_their_horizons() {
    play(3, calm(), async |world| {
        let (machines, longest) = (world.machines(), Cell::new(Duration::ZERO));
        assert!(world.update(&machines[0], &[span(1), span(2)]).await);
        let client = async |at: u64| {
            wait(10 * at).await;
            for _ in 0..3 {
                let (began, name) = (Instant::now(), world.clients.fresh_name());
                assert!(world.update(&machines[at as usize % 3], &[named(1, name), named(2, name)]).await);
                longest.set(longest.get().max(began.elapsed()));
            }
        };
        join_all((0..40).map(client)).await;
        assert!(longest.get() > seconds(1), "the line took only {:?}", longest.get());
        assert_eq!(world.name_of(1).await, world.name_of(2).await);
    });
}

#[test]
fn a_slow_update_is_refused_for_a_later_version_or_resend_of_its_own_span_alone() {
    let many = |first| Vec::from_iter((first..530).map(span));
    let cases =
        [(many(2), true), (vec![span(2)], true), (many(1), false), (vec![span(1)], false), (vec![named(1, 1)], false)];
    for (meanwhile, is_saved) in cases {
        for upload in [4_000, 30_000] {
            play(3, calm(), async |world| {
                let via = world.any();
                assert!(world.update(&via, &many(1)).await);
                world.flush().await;
                let began = Instant::now();
                wait(1_000).await;
                assert!(world.update(&via, &meanwhile).await);
                // So that a seal lets the ledger forget that.
                assert!(world.update(&via, &[span(1_000)]).await);
                world.flush().await;
                wait(upload).await;
                let (before, sent) = (world.name_of(1).await, Sent { age: began.elapsed(), revision: None });
                let outcome = world.send_as(&via, &[named(1, 2)], sent).await;
                let expected = if is_saved { (Some(Ok(0)), 2) } else { (None, before) };
                assert_eq!((outcome, world.name_of(1).await), expected, "{} spans, {upload} ms", meanwhile.len());
            });
        }
    }
}

/// Returns whether an update is refused, though the only witness that has counted more answers so many milliseconds late.
/// To the gateway this is also what two freezes in turn look like, of itself and of the witness that answers first.
fn believes_a_late_witness(delay: u64) -> [bool; 6] {
    play_every_cast(calm(), async |world, [gateway, fast, _]| {
        assert!(world.update(&gateway, &[span(1)]).await);
        wait(10_000).await;
        world.sim.jump_clock(&fast.addr, Duration::from_millis(700));
        let mut first = None;
        world.sim.intercept({
            let fast = fast.addr.clone();
            move |message| {
                let now = tidewrack_mesh::sim::turn().0;
                let is_asked = message.to == fast && is(message, Service::Uptime);
                only_if(is_asked && now < *first.get_or_insert(now) + Duration::from_millis(delay), Verdict::Hold)
            }
        });
        let is_refused = !world.update(&gateway, &[named(1, 1)]).await;
        wait(2_000).await;
        assert!(world.update(&gateway, &[named(1, 1)]).await);
        is_refused
    })
}

#[test]
fn one_witness_that_has_counted_more_is_believed_though_it_answers_last() {
    assert_eq!(believes_a_late_witness(100), [true; 6]);
}

#[test]
#[should_panic(expected = "bug 657")]
fn one_witness_that_has_counted_more_is_believed_though_it_is_slow() {
    assert_eq!(believes_a_late_witness(400), [true; 6], "bug 657: the pause is missed");
}

#[test]
fn a_slow_witness_is_seldom_waited_for() {
    play_every_cast(calm(), async |world, [gateway, silent, _]| {
        assert!(world.update(&gateway, &[span(1)]).await);
        let (silent, mut times) = (silent.addr.clone(), Vec::new());
        world
            .sim
            .intercept(move |message| only_if(message.to == silent && is(message, Service::Uptime), Verdict::Hold));
        for name in 1..=10 {
            let began = Instant::now();
            assert!(world.update(&gateway, &[named(1, name)]).await);
            times.push(began.elapsed());
        }
        let slow = times.iter().filter(|&&time| time >= Duration::from_millis(200)).count();
        assert!(times[0] >= Duration::from_millis(200) && slow <= 3, "{times:?}");
    });
}

#[test]
#[should_panic(expected = "bug 543")]
fn a_clock_that_begins_to_run_slow_gets_no_update_refused() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        assert!(world.update(&machines[0], &[span(1)]).await);
        wait(10_000).await;
        machines[1..].iter().for_each(|other| world.sim.jump_clock(&other.addr, Duration::from_millis(700)));
        assert!(world.update(&machines[0], &[named(1, 1)]).await, "bug 543");
    });
}

#[test]
fn updates_do_not_wait_for_each_others_comparisons_of_clocks() {
    play(3, calm(), async |world| {
        let via = &world.any();
        assert!(world.update(via, &Vec::from_iter((1..=4).map(span))).await);
        world.sim.intercept(|message| only_if(is(message, Service::Uptime), Verdict::Hold));
        let began = Instant::now();
        join_all((1..=4).map(async |id| world.update(via, &[named(id, 1)]).await)).await;
        assert!((seconds(1)..seconds(3)).contains(&began.elapsed()), "{:?}", began.elapsed());
    });
}

/// A jump of all other clocks stands in for the time that the frozen ones have lost.
#[test]
fn two_nodes_that_freeze_together_do_not_vouch_for_each_other() {
    for (running, is_saved) in [(3, false), (0, true)] {
        play(5, calm(), async |world| {
            let machines = world.machines();
            assert!(world.update(&machines[4], &[span(1)]).await);
            wait(10_000).await;
            machines[..running].iter().for_each(|other| world.sim.jump_clock(&other.addr, Duration::from_millis(700)));
            assert_eq!(world.update(&machines[4], &[named(1, 1)]).await, is_saved, "{running} clocks ran on");
        });
    }
}

/// These clocks gain for so many seconds, in steps that are too small for a standstill.
async fn slew(world: &World, fast: &[Rc<Machine>], seconds: u64) {
    for _ in 0..seconds {
        wait(1_000).await;
        fast.iter().for_each(|it| world.sim.jump_clock(&it.addr, Duration::from_millis(80)));
    }
}

#[test]
fn slewed_clocks_let_no_slow_update_undo_a_later_version() {
    for (fast, is_later) in [(1..2, true), (1..3, true), (1..2, false), (1..3, false)] {
        play(3, calm(), async |world| {
            let machines = world.machines();
            let slew = async |seconds| slew(world, &machines[fast.clone()], seconds).await;
            assert!(world.update(&machines[1], &[span(1)]).await);
            slew(40).await;
            let began = Instant::now();
            slew(2).await;
            assert!(!is_later || world.update(&machines[1], &[named(1, 2)]).await);
            slew(22).await;
            world.send_as(&machines[0], &[named(1, 1)], Sent { age: began.elapsed(), revision: None }).await;
            assert_eq!(world.name_of(1).await, if is_later { 2 } else { 1 }, "{fast:?} are fast");
        });
    }
}

/// The outcome of a slow update of a span that was just saved. Three nodes vote, and the fourth does not.
fn update_slowly_beside(fast: Range<usize>, via: usize) -> Option<Result<u64>> {
    play(3, calm(), async |world| {
        world.add_gateway().await;
        let machines = world.machines();
        slew(world, &machines[fast.clone()], 40).await;
        assert!(world.update(&machines[1], &[span(1)]).await);
        let began = Instant::now();
        slew(world, &machines[fast], 24).await;
        let slow = world.send_as(&machines[via], &[named(1, 1)], Sent { age: began.elapsed(), revision: None }).await;
        assert!(world.update(&machines[via], &[named(1, 1)]).await, "a retry is refused");
        slow
    })
}

#[test]
fn a_slow_update_of_a_span_that_was_just_saved_is_taken_beside_one_fast_clock_and_by_a_slowed_voter() {
    for (fast, via) in [(1..2, 0), (1..2, 3), (1..4, 0)] {
        assert_eq!(update_slowly_beside(fast.clone(), via), Some(Ok(0)), "{fast:?} are fast, via {via}");
    }
}

#[test]
#[should_panic(expected = "bug 658")]
fn a_gateway_whose_clock_is_slowed_takes_a_slow_update_of_a_span_that_was_just_saved() {
    assert_eq!(update_slowly_beside(0..3, 3), Some(Ok(0)), "bug 658: it is refused");
}

/// The outcomes of a slow update without a rival, after one voter was away and another has restarted.
fn update_slowly_after_absences(is_via_a_voter: bool) -> [Option<Result<u64>>; 6] {
    play_every_cast(calm(), async |world, [voter, away, restarted]| {
        let via = if is_via_a_voter { voter } else { world.add_gateway().await };
        world.sim.pause(&away.addr);
        wait(3_000).await;
        assert!(world.update(&via, &[span(1)]).await);
        let began = Instant::now();
        wait(2_000).await;
        world.sim.resume(&away.addr);
        wait(5_000).await;
        world.sim.crash(&restarted.addr);
        world.start_all().await;
        wait(15_000).await;
        world.send_as(&via, &[named(1, 1)], Sent { age: began.elapsed(), revision: None }).await
    })
}

#[test]
fn a_voter_saves_a_slow_update_though_one_other_was_away_and_one_has_restarted() {
    assert_eq!(update_slowly_after_absences(true), [const { Some(Ok(0)) }; 6]);
}

#[test]
#[should_panic(expected = "bug 681")]
fn a_gateway_saves_a_slow_update_though_one_voter_was_away_and_one_has_restarted() {
    assert_eq!(update_slowly_after_absences(false), [const { Some(Ok(0)) }; 6], "bug 681");
}

#[test]
fn a_rolling_restart_of_an_idle_cluster_gets_no_update_refused() {
    play_every_cast(calm(), async |world, [via, first, second]| {
        assert!(world.update(&via, &[span(1)]).await);
        wait(100_000).await;
        world.sim.crash(&first.addr);
        world.start_all().await;
        world.sim.crash(&second.addr);
        wait(2_500).await;
        assert!(world.update(&via, &[named(1, 1)]).await);
    });
}

#[test]
fn a_request_gets_its_412_though_each_of_its_proposals_is_sent_twice() {
    play(3, calm(), async |world| {
        let gateway = world.add_gateway().await;
        assert!(world.update(&gateway, &[span(1)]).await);
        let (from, mut sent) = (gateway.addr.clone(), 0);
        world.sim.intercept(move |it| {
            let is_proposal = it.from == from && it.is_reply && is(it, Service::TeamGroups) && !it.is_raft_query();
            // Questions for the leader are shorter.
            let is_commit = is_proposal && it.body.len() > 100;
            sent += u32::from(is_commit);
            only_if(is_commit && sent % 2 == 1, Verdict::Lose)
        });
        let outcome = world.send_as(&gateway, &[named(1, 1)], Sent { revision: Some(0), ..Sent::default() }).await;
        assert_eq!((outcome, gateway.counter("write_retries")), (Some(Err(Error::Stale(1))), 0));
    });
}

/// Returns the update's outcome, having checked that it was committed once.
fn lose_the_writer_before_its_receipt(is_guarded: bool, is_replaced: bool) -> Option<Result<u64>> {
    play(3, calm(), async |world| {
        let (machines, gateway) = (world.machines(), world.add_gateway().await);
        assert!(world.update(&gateway, &[span(1)]).await);
        let (writer, from) = (Arc::new(Mutex::new(None)), gateway.addr.clone());
        let noted = writer.clone();
        world.sim.intercept(move |message| {
            let is_receipt = message.from == from && is(message, Service::Receipt);
            only_if(is_receipt && *noted.lock().get_or_insert(message.to.clone()) == message.to, Verdict::Hold)
        });
        let (update, sent) = ([named(1, 1)], Sent { revision: is_guarded.then_some(1), ..Sent::default() });
        let (outcome, ()) = tokio::join!(world.send_as(&gateway, &update, sent), async {
            let writer = world.until("the receipt is asked for", async || writer.lock().clone()).await;
            assert!(!is_replaced || world.update(&machines[0], &[named(1, 2)]).await);
            world.sim.crash(&writer);
            world.let_everything_pass();
        });
        let updates = 1 + u64::from(is_replaced);
        assert_eq!(world.name_of(1).await, updates);
        let probe =
            async || world.send_as(&gateway, &[named(1, 3)], Sent { revision: Some(0), ..Sent::default() }).await;
        assert_eq!(world.until("the revision is told", probe).await, Err(Error::Stale(1 + updates)));
        outcome
    })
}

#[test]
fn an_update_whose_writer_dies_before_its_receipt_is_committed_once_and_never_denied() {
    for (is_guarded, is_replaced) in [(false, false), (true, false), (false, true), (true, true)] {
        let outcome = lose_the_writer_before_its_receipt(is_guarded, is_replaced);
        assert!(matches!(outcome, None | Some(Ok(0))), "guarded: {is_guarded}, {outcome:?}");
    }
}

#[test]
#[should_panic(expected = "bug 407")]
fn an_update_whose_writer_dies_before_its_receipt_is_acknowledged() {
    assert_eq!(lose_the_writer_before_its_receipt(false, false), Some(Ok(0)), "bug 407");
}

#[test]
fn an_annotation_that_names_a_revision_gets_its_turn_beside_steady_writers() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        let writer = async |via: usize| {
            loop {
                assert_eq!(world.set_state(&machines[via % 3], world.clients.fresh_name(), None).await, Some(Ok(0)));
            }
        };
        let command = async {
            let mut revision = 0;
            for via in 0..12 {
                wait(100).await;
                match world.set_state(&machines[via % 3], 0, Some(revision)).await {
                    Some(Err(Error::Stale(latest))) => revision = latest,
                    outcome => return outcome,
                }
            }
            None
        };
        tokio::select! { biased; outcome = command => assert_eq!(outcome, Some(Ok(0))), _ = join_all((0..4).map(writer)) => {} }
    });
}

#[test]
fn an_annotation_that_is_refused_for_its_revision_once_holds_up_no_other() {
    play(3, calm(), async |world| {
        assert_eq!(world.set_state(&world.any(), 1, None).await, Some(Ok(0)));
        let Some(Err(Error::Stale(revision))) = world.set_state(&world.any(), 2, Some(0)).await else {
            panic!("it was saved")
        };
        assert_eq!(world.set_state(&world.any(), 3, Some(revision)).await, Some(Ok(0)));
    });
}

#[test]
fn witnesses_that_have_all_restarted_still_tell_whether_a_node_was_frozen() {
    for (is_frozen, setback_ms) in [(true, 0), (false, 0), (false, 2_000)] {
        play(3, calm(), async |world| {
            let (voters, gateway) = (world.machines(), world.add_gateway().await);
            assert!(world.update(&gateway, &[span(1)]).await);
            wait(10_000).await;
            let (from, began) = (gateway.addr.clone(), Instant::now());
            world.sim.intercept(move |it| only_if(it.from == from && is(it, Service::Uptime), Verdict::Hold));
            if is_frozen {
                world.sim.pause(&gateway.addr);
            }
            for witness in &voters {
                world.sim.crash(&witness.addr);
                witness.clock_error_ms.fetch_sub(setback_ms, Ordering::Relaxed);
                world.boot(witness);
                world.until("it is ready", async || witness.ready().ok()).await;
            }
            wait(3_000).await;
            world.let_everything_pass();
            if is_frozen {
                gateway.clock_error_ms.fetch_sub(began.elapsed().as_millis() as i64, Ordering::Relaxed);
                world.sim.thaw(&gateway.addr);
            }
            wait(500).await;
            assert_eq!(world.update(&gateway, &[named(1, 1)]).await, !is_frozen && setback_ms == 0);
            wait(2_500).await;
            assert!(world.update(&gateway, &[named(1, 2)]).await);
        });
    }
}

#[test]
fn two_slewed_clocks_of_five_let_no_slow_update_undo_a_later_version() {
    for (fast, is_later) in [(3..5, true), (2..5, true), (3..5, false), (2..5, false)] {
        play(5, calm(), async |world| {
            let machines = world.machines();
            assert!(world.update(&machines[1], &[span(1)]).await);
            slew(world, &machines[fast.clone()], 40).await;
            let began = Instant::now();
            slew(world, &machines[fast.clone()], 2).await;
            assert!(!is_later || world.update(&machines[4], &[named(1, 2)]).await);
            slew(world, &machines[fast.clone()], 22).await;
            world.send_as(&machines[0], &[named(1, 1)], Sent { age: began.elapsed(), revision: None }).await;
            assert_eq!(world.name_of(1).await, if is_later { 2 } else { 1 }, "{fast:?} are fast");
        });
    }
}

/// The first copy of its proposal sticks in a link that breaks, and the second goes round that.
#[test]
fn a_request_that_was_refused_for_its_revision_is_not_saved_by_a_late_copy_of_its_proposal() {
    play(3, calm(), async |world| {
        let gateway = world.add_gateway().await;
        assert!(world.update(&gateway, &[span(1)]).await);
        let (leader, seen) = (world.leader().await, Arc::new(Mutex::new((None, false))));
        let (from, noted) = (gateway.addr.clone(), seen.clone());
        world.sim.intercept(move |it| {
            if it.from != from || !is(it, Service::TeamGroups) || it.is_raft_query() {
                return Verdict::Pass;
            }
            let (first, is_relayed) = &mut *noted.lock();
            *is_relayed |= it.lane == Lane::Bulk;
            only_if(*first.get_or_insert(it.body.clone()) == it.body, Verdict::Hold)
        });
        let request = [named(1, 1), span(2)];
        let (outcome, ()) =
            tokio::join!(world.send_as(&gateway, &request, Sent { revision: Some(0), ..Sent::default() }), async {
                world.until("it is proposed", async || seen.lock().0.as_ref().map(drop)).await;
                world.sim.cut(&leader, &gateway.addr);
                world.until("it is proposed again", async || seen.lock().1.then_some(())).await;
                world.sim.heal();
            });
        assert_eq!(outcome, Some(Err(Error::Stale(1))));
        assert!(world.update(&world.machines()[0], &[finished(span(1))]).await);
        world.let_everything_pass();
        wait(1_000).await;
        assert!(world.update(&gateway, &[span(3)]).await);
        let probe = world.send_as(&gateway, &[named(3, 1)], Sent { revision: Some(0), ..Sent::default() }).await;
        assert_eq!(probe, Some(Err(Error::Stale(3))), "there were three commits");
    });
}

/// Meanwhile the ledger forgets the outcome.
#[test]
fn a_gateway_that_froze_before_it_heard_of_a_commit_does_not_commit_again() {
    play(3, calm(), async |world| {
        let (machines, gateway) = (world.machines(), world.add_gateway().await);
        assert!(world.update(&gateway, &[span(1)]).await);
        wait(10_000).await;
        let (from, first) = (gateway.addr.clone(), Arc::new(Mutex::new((None, Verdict::Hold))));
        let noted = first.clone();
        world.sim.intercept(move |it| {
            if it.from != from || !it.is_reply || !is(it, Service::TeamGroups) || it.is_raft_query() {
                return Verdict::Pass;
            }
            let (body, verdict) = &mut *noted.lock();
            only_if(*body.get_or_insert(it.body.clone()) == it.body, *verdict)
        });
        let request = [span(2)];
        let (outcome, ()) = tokio::join!(world.send_as(&gateway, &request, Sent::default()), async {
            world.until("it is committed", async || first.lock().0.as_ref().map(drop)).await;
            world.sim.pause(&gateway.addr);
            gateway.pauses.set(gateway.pauses.get() + 2);
            first.lock().1 = Verdict::Lose;
            wait(25_000).await;
            world.let_everything_pass();
            world.sim.thaw(&gateway.addr);
        });
        let probe = world.send_as(&machines[0], &[named(2, 1)], Sent { revision: Some(0), ..Sent::default() }).await;
        assert_eq!((outcome, probe), (None, Some(Err(Error::Stale(2)))));
    });
}
