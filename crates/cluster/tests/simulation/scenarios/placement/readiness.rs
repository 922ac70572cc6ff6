//! A node is ready exactly when it serves, and the cluster bears the failures that it promises with that node.

use super::*;
use crate::bucket::{Access, Verb};

fn in_three_zones(at: usize, machine: &Machine) {
    machine.zone.replace((at % 3).to_string());
}

impl World {
    async fn add_without_vote(&self) -> Rc<Machine> {
        let machine = self.add_machine();
        machine.roles.set(Roles { ledger: false, ..self.config.roles });
        self.start_all().await;
        machine
    }

    async fn all_pass_the_probe(&self) -> bool {
        for machine in self.machines() {
            if machine.ask(async |node| node.serving().await).await != Some(Ok(())) {
                return false;
            }
        }
        true
    }

    fn part(&self, one: &Machine, other: &Machine) {
        self.sim.partition(std::slice::from_ref(&one.addr), std::slice::from_ref(&other.addr));
    }
}

#[test]
fn a_node_without_a_vote_is_not_ready_while_it_is_cut_off() {
    play(3, calm(), async |world| {
        let node = world.add_without_vote().await;
        wait(5_000).await;
        world.isolate(&node);
        wait(5_100).await;
        assert!(node.ask(async |node| node.serving().await).await.unwrap().is_err());
        let advice = node.ask(async |node| node.advice().await).await.flatten().unwrap();
        assert!(advice.contains("reconnect n0, n1, n2"), "{advice}");
        world.sim.heal();
        world.until_within(seconds(5), "it is ready again", async || node.ready().ok()).await;
    });
}

#[test]
fn with_any_one_link_cut_all_nodes_stay_ready_and_serve() {
    for (one, other) in (0..4).flat_map(|one| (0..one).map(move |other| (one, other))) {
        play(3, calm(), async |world| {
            world.add_without_vote().await;
            let machines = world.machines();
            wait(5_000).await;
            world.part(&machines[one], &machines[other]);
            wait(3_000).await;
            for (id, via) in (1..=24).zip(machines.iter().cycle()) {
                wait(400).await;
                assert!(world.all_pass_the_probe().await, "n{one} and n{other} are parted");
                assert!(world.write(TEAM, via, &[span(id)]).await, "{} with n{one} and n{other} parted", via.addr);
                assert_eq!(world.spans_via(via).await.map(|spans| spans.len()), Some(id as usize));
            }
        });
    }
}

#[test]
fn five_ready_nodes_bear_two_failures_though_one_had_no_link_to_the_root_leader() {
    for first in 0..3 {
        play(3, calm(), async |world| {
            let (founders, fourth) = (world.machines(), world.add_without_vote().await);
            world.part(&fourth, &founders[first]);
            wait(5_000).await;
            world.boot(&world.add_machine());
            wait(15_000).await;
            if !world.all_pass_the_probe().await {
                world.sim.heal();
                world.start_all().await;
            }
            [first, (first + 1) % 3].into_iter().for_each(|at| world.switch_off(&founders[at]));
            world.sim.heal();
            world.save_via(&fourth, &[span(1)]).await;
            world.admin("the root group answers", async |node| node.status().await).await;
        });
    }
}

#[test]
fn a_node_that_returns_in_another_zone_is_ready_only_once_that_zone_may_fail() {
    play_placed(7, Config { ledger_groups: 4, ..calm() }, in_three_zones, async |world| {
        let machines = world.machines();
        world.sim.power_loss(&machines[0].addr);
        world.sim.disk(&machines[0].addr).wipe();
        machines[0].zone.replace("1".into());
        world.bucket.hold(|verb, path| verb == Verb::Put && path.contains("voters"));
        world.boot(&machines[0]);
        wait(10_000).await;
        assert!(world.bucket.is_holding(), "no vote has to move");
        if !world.all_pass_the_probe().await {
            world.bucket.release();
            world.start_all().await;
        }
        [0, 1, 4].into_iter().for_each(|at| world.switch_off(&machines[at]));
        wait(2_000).await;
        world.start_all().await;
    });
}

#[test]
#[should_panic(expected = "bug 504")]
fn a_node_that_starts_twice_in_another_zone_is_ready_only_once_that_zone_may_fail() {
    play_placed(7, Config { ledger_groups: 4, ..calm() }, in_three_zones, async |world| {
        let moved = &world.machines()[0];
        world.bucket.hold(|verb, path| verb == Verb::Put && path.contains("voters"));
        moved.zone.replace("1".into());
        for start in ["the first start", "bug 504"] {
            world.sim.crash(&moved.addr);
            world.boot(moved);
            wait(10_000).await;
            assert!(world.bucket.is_holding(), "no vote has to move");
            assert!(!world.all_pass_the_probe().await, "{start}");
        }
    });
}

#[test]
#[should_panic(expected = "bug 506")]
fn moves_of_votes_that_wait_for_the_bucket_keep_no_node_from_stopping() {
    let config = Config { ledger_groups: 4, replace_after: seconds(5), ..calm() };
    play_placed(6, config, in_three_zones, async |world| {
        let machines = world.machines();
        let may_stop = async || {
            let nodes = tidewrack_cluster::Nodes::One(machines[0].addr.to_string());
            let ask = async move |node: Node| node.reserve_stop(&nodes, None).await.and(node.cancel_stop(&nodes).await);
            machines[1].ask(ask).await.unwrap().map(drop)
        };
        machines.iter().for_each(|machine| world.bucket.set_access(&machine.addr, Access::Unreachable));
        wait(10_000).await;
        may_stop().await.unwrap();
        [2, 5].into_iter().for_each(|at| world.sim.pause(&machines[at].addr));
        wait(12_000).await;
        [2, 5].into_iter().for_each(|at| world.sim.resume(&machines[at].addr));
        wait(60_000).await;
        assert!(world.all_pass_the_probe().await);
        assert_eq!(may_stop().await, Ok(()), "bug 506");
    });
}

/// With six nodes the zone's votes go to nodes that spread them as well, and with nine they would crowd another zone.
#[test]
fn moves_of_votes_that_wait_for_the_bucket_keep_no_node_unready() {
    for nodes in [6, 9] {
        let config = Config { ledger_groups: 4, replace_after: seconds(5), ..calm() };
        play_placed(nodes, config, in_three_zones, async |world| {
            let (away, others): (Vec<_>, Vec<_>) =
                world.machines().into_iter().partition(|it| *it.zone.borrow() == "2");
            world.machines().iter().for_each(|machine| world.bucket.set_access(&machine.addr, Access::Unreachable));
            away.iter().for_each(|machine| world.sim.pause(&machine.addr));
            wait(12_000).await;
            away.iter().for_each(|machine| world.sim.resume(&machine.addr));
            wait(2_000).await;
            world.start_all().await;
            for machine in others {
                world.sim.crash(&machine.addr);
                world.start_all().await;
            }
        });
    }
}

#[test]
fn a_newcomer_on_a_copy_of_the_bucket_passes_on_no_request_however_long_it_gets_no_roster() {
    assert!(!newcomer_on_a_copy_makes_a_team(false));
}

#[test]
#[should_panic(expected = "bug 488")]
fn a_newcomer_on_a_copy_of_the_bucket_passes_on_no_request_after_a_report_of_accept_loss() {
    assert!(!newcomer_on_a_copy_makes_a_team(true), "bug 488");
}

fn newcomer_on_a_copy_makes_a_team(after_a_report: bool) -> bool {
    play(3, calm(), async |world| {
        let newcomer = world.add_machine();
        let addr = newcomer.addr.clone();
        world.sim.intercept(move |message| {
            only_if(message.from == addr && (is(message, Service::Beat) || is(message, Service::Sees)), Verdict::Lose)
        });
        world.boot_on(&newcomer, &world.bucket.copy());
        wait(10_000).await;
        if after_a_report {
            newcomer.ask(async |node| node.accept_loss(false).await).await.unwrap().ok();
            wait(5_000).await;
        }
        let created = newcomer.ask(async |node| node.create_team("staging").await.map(drop)).await.unwrap();
        let status = world.machines()[0].ask(async |node| node.status().await).await.unwrap().unwrap();
        created.is_ok() || status.teams.len() > 1
    })
}
