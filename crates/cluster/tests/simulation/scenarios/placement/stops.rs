//! An operator asks whether nodes may stop, and drains a zone.

use futures::future::join_all;
use tidewrack_cluster::{Error, Nodes, Seen};

use super::*;
use crate::bucket::Verb;

fn node(machine: &Machine) -> Nodes {
    Nodes::One(machine.addr.to_string())
}

fn zone(machine: &Machine) -> Nodes {
    Nodes::Zone(machine.zone.borrow().clone())
}

impl World {
    /// Stops these nodes together, in good order.
    pub async fn shut_down(&self, machines: &[Rc<Machine>]) {
        let stop = async |machine: &Rc<Machine>| {
            machine.ask(async |node| node.shutdown().await).await.unwrap();
            self.sim.crash(&machine.addr);
        };
        join_all(machines.iter().map(stop)).await;
    }
}

impl Machine {
    /// Asks once, and gives the cause of a no.
    async fn may_stop(&self, nodes: Nodes) -> Result<(), String> {
        match self.ask(async move |node| node.reserve_stop(&nodes, None).await).await.unwrap() {
            Err(Error::Conflict(cause)) => Err(cause),
            answer => answer.map(drop).map_err(|error| panic!("{error}")),
        }
    }
}

#[test]
fn of_all_who_ask_at_once_a_minority_may_stop_until_those_are_ready_again() {
    play(5, calm(), async |world| {
        let machines = world.machines();
        let answers = join_all(machines.iter().map(|machine| machine.may_stop(node(machine)))).await;
        let of =
            |may| Vec::from_iter(machines.iter().zip(&answers).filter(|it| it.1.is_ok() == may).map(|it| it.0.clone()));
        let (granted, refused) = (of(true), of(false));
        assert_eq!(granted.len(), 2, "{answers:?}");
        let next = async || refused[0].may_stop(node(&refused[0])).await;
        assert!(next().await.unwrap_err().contains("has reserved a stop"));
        let leaving = refused[1].addr.clone();
        let drained = refused[0].ask(async move |node| node.drain(leaving.as_str()).await).await.unwrap();
        assert!(matches!(drained, Err(Error::Conflict(_))), "four nodes can't spare two: {drained:?}");

        world.shut_down(&granted).await;
        world.save_via(&refused[0], &[span(1)]).await;
        assert!(next().await.unwrap_err().contains("is down"));
        // They can neither copy the span that they have missed, nor see it sealed.
        world.bucket.hold(|_, path| path.contains("data/"));
        world.sim.intercept(|message| only_if(is(message, Service::Records), Verdict::Hold));
        granted.iter().for_each(|machine| world.boot(machine));
        wait(3_000).await;
        assert!(next().await.unwrap_err().contains("is not ready"));
        world.let_everything_pass();
        world.start_all().await;
        assert_eq!(next().await, Ok(()));
    });
}

#[test]
fn a_reservation_is_cancelled_but_not_by_a_late_try() {
    play(3, calm(), async |world| {
        let [via, first, second] = &world.machines()[..] else { unreachable!() };
        let cancel = async |seen| {
            let first = node(first);
            via.ask(async move |node| node.having_seen(Seen(Some(seen))).cancel_stop(&first).await).await.unwrap()
        };
        via.may_stop(node(first)).await.unwrap();
        let Err(Error::Stale(revision)) = cancel(0).await else { panic!("no revision is named") };
        cancel(revision).await.unwrap();
        via.may_stop(node(first)).await.unwrap();
        let Err(Error::Stale(revision)) = cancel(revision).await else { panic!("a late try took effect") };
        assert!(via.may_stop(node(second)).await.is_err());
        cancel(revision).await.unwrap();
        assert_eq!(via.may_stop(node(second)).await, Ok(()));
    });
}

#[test]
fn a_zone_may_stop_only_alone_and_is_drained_whole() {
    let place = |at: usize, machine: &Machine| drop(machine.zone.replace((at / 3).to_string()));
    play_placed(9, calm(), place, async |world| {
        let machines = world.machines();
        let (via, first) = (&machines[8], zone(&machines[0]));
        world.save(TEAM, &[span(1)]).await;
        via.may_stop(first.clone()).await.unwrap();
        assert!(via.may_stop(node(via)).await.is_err());
        world.shut_down(&machines[..3]).await;
        world.save_via(via, &[span(2)]).await;
        assert!(via.may_stop(zone(via)).await.is_err());
        world.start_all().await;

        world.save(TEAM, &[span(3)]).await;
        via.ask(async move |node| node.drain_all(&first).await).await.unwrap().unwrap();
        machines[..5].iter().for_each(|machine| world.switch_off(machine));
        world.save_via(via, &[span(4)]).await;
        assert_eq!(world.spans().await, [1, 2, 3, 4].map(span));
    });
}

#[test]
fn a_reservation_is_for_one_request_which_may_be_repeated() {
    play(5, calm(), async |world| {
        let machines = world.machines();
        let ask = async |at: usize, request: Option<&'static str>| {
            let nodes = node(&machines[at]);
            machines[4]
                .ask(async move |node| node.reserve_stop(&nodes, request.map(str::as_bytes)).await)
                .await
                .unwrap()
        };
        ask(0, Some("first")).await.unwrap();
        ask(1, None).await.unwrap();
        for (at, request) in [(0, Some("second")), (0, None), (1, Some("first")), (1, None)] {
            assert!(matches!(ask(at, request).await, Err(Error::Conflict(_))), "node {at} for {request:?}");
        }
        ask(0, Some("first")).await.unwrap();
        world.shut_down(&machines[..1]).await;
        world.start_all().await;
        world.until("the next has its turn", async || ask(0, Some("second")).await.ok()).await;
    });
}

#[test]
fn a_late_try_reserves_nothing_after_a_cancel_whether_or_not_its_retry_got_a_yes() {
    play(3, calm(), async |world| {
        let [via, first, second] = &world.machines()[..] else { unreachable!() };
        let reserve = async |seen| {
            let first = node(first);
            via.ask(async move |node| node.having_seen(Seen(Some(seen))).reserve_stop(&first, None).await)
                .await
                .unwrap()
        };
        for is_retried in [true, false] {
            let Err(Error::Stale(revision)) = reserve(0).await else { panic!("no revision is named") };
            if is_retried {
                reserve(revision).await.unwrap();
            }
            let first = node(first);
            via.ask(async move |node| node.cancel_stop(&first).await).await.unwrap().unwrap();
            assert!(matches!(reserve(revision).await, Err(Error::Stale(_))));
        }
        assert_eq!(via.may_stop(node(second)).await, Ok(()));
    });
}

/// With a dead node, a draining one and a zone stopped, two of a new extent's five holders would run.
#[test]
fn a_drain_and_a_stop_that_would_together_end_writes_are_not_both_allowed() {
    for drains_first in [false, true] {
        let place = |at: usize, machine: &Machine| drop(machine.zone.replace((at % 3).to_string()));
        play_placed(6, Config { replace_after: seconds(5), ..calm() }, place, async |world| {
            let machines = world.machines();
            let (via, leaving) = (&machines[1], machines[4].addr.clone());
            world.switch_off(&machines[5]);
            wait(SETTLING_MS).await;
            let drain = via.ask(async move |node| node.drain(leaving.as_str()).await);
            let drain = tokio::time::timeout(seconds(10), drain);
            if drains_first {
                drain.await.unwrap_err();
                assert!(via.may_stop(zone(&machines[0])).await.is_err());
            } else {
                via.may_stop(zone(&machines[0])).await.unwrap();
                assert!(matches!(drain.await, Ok(Some(Err(Error::Conflict(_))))));
                world.shut_down(&[machines[0].clone(), machines[3].clone()]).await;
                world.save_via(via, &[span(1)]).await;
            }
        });
    }
}

#[test]
fn a_drain_succeeds_though_the_roster_forgets_its_first_nodes_before_the_last_have_left() {
    let place = |at: usize, machine: &Machine| {
        machine.zone.replace(usize::from(at >= 3).to_string());
        machine.roles.set(if at >= 5 { Roles::default() } else { machine.roles.get() });
    };
    play_placed(71, calm(), place, async |world| {
        let machines = world.machines();
        world.save_via(&machines[0], &[span(1)]).await;
        // Five nodes hold that span, so two of them stay until it is sealed.
        world.bucket.hold(|_, path| path.contains("data/"));
        machines[3..].iter().for_each(|machine| world.switch_off(machine));
        wait(5_000).await;
        let dead = zone(&machines[3]);
        let release = async {
            wait(5_000).await;
            world.bucket.release();
        };
        let (drained, ()) = tokio::join!(machines[0].ask(async move |node| node.drain_all(&dead).await), release);
        assert_eq!(drained, Some(Ok(())));
    });
}

#[test]
fn a_record_that_announces_a_drained_node_as_a_voter_holds_up_no_start() {
    play(3, Config { ledger_groups: 3, ..calm() }, async |world| {
        world.save(TEAM, &[span(1)]).await;
        wait(5_000).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.contains("voters"));
        let newcomer = world.add_machine();
        world.boot(&newcomer);
        world.until_held().await;
        world.retire(&newcomer).await;
        world.machines().iter().for_each(|machine| world.sim.power_loss(&machine.addr));
        world.bucket.release();
        wait(1_000).await;
        world.start_all().await;
        assert_eq!(world.spans().await, [span(1)]);
    });
}
