//! A cluster that has changed its shape can spare what it promises as soon as it says so, whatever rosters its nodes have.

use futures::future::join_all;
use tidewrack_cluster::{Error, NodeStatus, Roles};
use tokio::time::timeout;

use super::{
    placement::{destroy_with_all_that_it_alone_has, play_in_zones, play_placed},
    *,
};
use crate::{random::examine, reshaping::hinder, world::addresses};

pub(super) async fn members(world: &World) -> Vec<NodeStatus> {
    world.admin("the status is known", async |node| node.status().await).await.nodes
}

async fn drain_via(via: &Machine, name: &str) -> Result<(), Error> {
    let name = name.to_owned();
    via.ask(async move |node| node.drain(&name).await).await.unwrap()
}

#[test]
fn drained_nodes_get_no_spans_from_writers_that_have_not_heard() {
    let place = |at: usize, machine: &Machine| {
        machine.roles.set(Roles { ledger: at < 3, ingest: at >= 3, search: true, compact: true })
    };
    play_placed(8, Config { replicas: Some(3), ..calm() }, place, async |world| {
        let machines = world.machines();
        let (founders, writers) = machines.split_at(3);
        world.save(TEAM, &[span(1)]).await;
        hinder(world, &machines, None);
        join_all(writers.iter().map(|writer| drain_via(writer, writer.addr.as_str()))).await;
        for (id, gateway) in (2..).zip(founders) {
            assert!(world.write(TEAM, gateway, &[span(id)]).await, "the write goes to other nodes at once");
        }
        writers.iter().for_each(|writer| world.switch_off(writer));
        world.let_everything_pass();
        assert_eq!(world.spans().await, [1, 2, 3, 4].map(span));
    });
}

#[test]
fn a_writer_that_has_not_heard_of_growth_makes_five_copies() {
    play_every_cast(calm(), async |world, [lagging, other, _]| {
        hinder(world, std::slice::from_ref(&lagging), None);
        (0..2).for_each(|_| drop(world.add_machine()));
        world.start_all().await;
        world.save_via(&lagging, &[span(1)]).await;
        destroy_with_all_that_it_alone_has(world, &[lagging.clone(), other], &lagging, span(2)).await;
        examine(world, false).await;
    });
}

#[test]
fn the_first_zone_can_be_destroyed_once_the_nodes_of_two_more_are_ready() {
    for (founders, replicas) in [(3, Some(3)), (5, None)] {
        play(founders, Config { replicas, ..calm() }, async |world| {
            let first = world.machines();
            world.save(TEAM, &[span(1)]).await;
            (0..2 * founders).for_each(|at| drop(world.add_machine().zone.replace((at % 2).to_string())));
            world.start_all().await;
            destroy_with_all_that_it_alone_has(world, &first, &first[0], span(2)).await;
            examine(world, false).await;
        });
    }
}

/// The root group's newcomers can't catch up until its leader has left the team groups, and has given up a first try.
#[test]
fn a_root_leader_that_has_no_other_duty_left_still_moves_its_group() {
    play(3, Config { replicas: Some(3), ..calm() }, async |world| {
        let (founders, heirs) = (world.machines(), addresses(&[(); 3].map(|()| world.add_machine())));
        world.sim.intercept(move |message| {
            only_if(is(message, Service::RootGroup) && !message.is_reply && heirs.contains(&message.to), Verdict::Lose)
        });
        world.start_all().await;
        for founder in &founders {
            let addr = founder.addr.clone();
            let drain = founder.ask(async move |node| timeout(seconds(1), node.drain(addr.as_str())).await);
            assert!(drain.await.unwrap().is_err());
        }
        wait(80_000).await;
        world.let_everything_pass();
        join_all(founders.iter().map(|founder| world.drain(founder))).await;
        founders.iter().for_each(|founder| world.switch_off(founder));
        world.save(TEAM, &[span(1)]).await;
        assert_eq!(members(world).await.len(), 3);
    });
}

/// The zone is away for so long that its votes go to the others. Its nodes return with a restart, or without.
#[test]
fn a_zone_can_be_destroyed_once_the_nodes_of_one_that_returned_are_ready() {
    for (next, restarts) in [(1, false), (2, true)] {
        play_in_zones(Config { replace_after: seconds(5), ..calm() }, async |world, zones| {
            world.sim.partition(&addresses(zones[0]), &addresses(&zones[1..].concat()));
            wait(20_000).await;
            world.save_via(&zones[1][0], &[span(1)]).await;
            zones[0].iter().filter(|_| restarts).for_each(|machine| world.sim.crash(&machine.addr));
            world.sim.heal();
            world.start_all().await;
            destroy_with_all_that_it_alone_has(world, zones[next], &zones[0][0], span(2)).await;
            examine(world, false).await;
        });
    }
}

/// The only node of its zone has lost its votes, and returns unable to take them back.
#[test]
fn a_node_that_cannot_catch_up_keeps_no_other_from_being_ready() {
    let place = |at: usize, machine: &Machine| drop(machine.zone.replace("aabbca"[at..=at].into()));
    play_placed(6, Config { replace_after: seconds(5), ..calm() }, place, async |world| {
        let machines = world.machines();
        let stuck = &machines[4];
        world.sim.crash(&stuck.addr);
        wait(20_000).await;
        let addr = stuck.addr.clone();
        world.sim.intercept(move |message| {
            let is_raft = is(message, Service::RootGroup) || is(message, Service::TeamGroups);
            only_if(is_raft && !message.is_reply && message.to == addr, Verdict::Lose)
        });
        world.boot(stuck);
        wait(10_000).await;
        for machine in [&machines[0], &machines[2], &machines[5]] {
            world.sim.crash(&machine.addr);
            world.boot(machine);
            world.until_within(seconds(20), "it is ready", async || machine.ready().ok()).await;
        }
        assert!(stuck.ready().is_err());
        world.let_everything_pass();
        world.start_all().await;
    });
}

/// A zone is away for so long that it loses its votes. One of its two nodes returns with a full disk.
#[test]
fn a_node_with_a_full_disk_holds_up_neither_its_zone_nor_a_drain() {
    for (full, sound) in [(5, 6), (6, 5)] {
        let place = |at: usize, machine: &Machine| drop(machine.zone.replace("aabbacc"[at..=at].into()));
        play_placed(7, Config { replace_after: seconds(5), ..calm() }, place, async |world| {
            let machines = world.machines();
            let (full, sound) = (&machines[full], &machines[sound]);
            [full, sound].iter().for_each(|machine| world.sim.crash(&machine.addr));
            wait(20_000).await;
            world.sim.disk(&full.addr).set_free_bytes(0);
            world.boot(full);
            wait(4_000).await;
            world.boot(sound);
            world.until_within(seconds(40), "the sound node is ready", async || sound.ready().ok()).await;
            drain_via(&machines[1], machines[0].addr.as_str()).await.unwrap();
            world.switch_off(&machines[0]);
            assert!(full.ready().is_err());
            world.sim.disk(&full.addr).set_free_bytes(u64::MAX / 2);
            world.start_all().await;
            destroy_with_all_that_it_alone_has(world, &machines[2..4], &machines[2], span(1)).await;
            examine(world, false).await;
        });
    }
}

#[test]
fn any_zone_of_an_even_layout_can_be_destroyed_though_some_have_only_gateways() {
    for workers in [3, 6] {
        let place = |at: usize, machine: &Machine| {
            machine.zone.replace((at / 3).to_string());
            machine.roles.set(if at < workers { machine.roles.get() } else { Roles::default() });
        };
        play_placed(9, calm(), place, async |world| {
            let machines = world.machines();
            destroy_with_all_that_it_alone_has(world, &machines[..3], &machines[0], span(1)).await;
            examine(world, false).await;
        });
    }
}

/// The node that makes five holds an extent of three copies itself, which can't be sealed.
#[test]
fn a_restart_that_ends_a_drain_and_makes_five_waits_for_short_extents() {
    play(3, calm(), async |world| {
        world.add_machine();
        world.start_all().await;
        world.bucket.hold(|_, path| path.starts_with("data"));
        world.save(TEAM, &[span(1)]).await;
        wait(2_000).await;
        let mut holders = world.machines();
        holders.retain(|machine| world.sim.disk(&machine.addr).files().iter().any(has_batches));
        let (leaving, addr) = (holders[0].clone(), holders[0].addr.clone());
        let drain = holders[1].ask(async move |node| timeout(seconds(1), node.drain(addr.as_str())).await);
        assert!(drain.await.unwrap().is_err() && holders.len() == 3);
        let spare = world.add_machine();
        world.boot(&spare);
        world.until("the spare is ready", async || spare.ready().ok()).await;
        for _ in 0..2 {
            world.sim.crash(&leaving.addr);
            world.boot(&leaving);
            wait(20_000).await;
            assert!(leaving.ready().is_err_and(|cause| cause.contains("too few replicas")), "{:?}", leaving.ready());
        }
        world.let_everything_pass();
        world.start_all().await;
        holders[1..].iter().for_each(|machine| world.switch_off(machine));
        examine(world, false).await;
    });
}

fn has_batches((path, content): (&String, &Vec<u8>)) -> bool {
    path.starts_with("journal/") && content.len() > 100
}

#[test]
fn a_node_that_is_drained_just_after_a_restart_stays_out() {
    for was_drained in [false, true] {
        play(3, calm(), async |world| {
            let machine = world.add_machine();
            world.start_all().await;
            if was_drained {
                world.drain(&machine).await;
            }
            hinder(world, std::slice::from_ref(&machine), None);
            world.sim.crash(&machine.addr);
            world.boot(&machine);
            wait(1_000).await;
            drain_via(&world.machines()[0], machine.addr.as_str()).await.unwrap();
            world.let_everything_pass();
            wait(5_000).await;
            assert_eq!(members(world).await.len(), 3);
        });
    }
}

/// No extent can be sealed, so the drain can't end before its caller leaves.
async fn break_off_a_drain(world: &World) -> Rc<Machine> {
    let (via, leaving) = (world.machines()[0].clone(), world.machines()[4].clone());
    world.save(TEAM, &[span(1)]).await;
    world.bucket.hold(|_, path| path.starts_with("data"));
    let addr = leaving.addr.clone();
    let drain = via.ask(async move |node| timeout(seconds(1), node.drain(addr.as_str())).await);
    assert!(drain.await.unwrap().is_err());
    leaving
}

#[test]
fn a_drain_that_is_broken_off_is_finished() {
    play(5, calm(), async |world| {
        break_off_a_drain(world).await;
        world.let_everything_pass();
        world.until("the node has left", async || (members(world).await.len() == 4).then_some(())).await;
    });
}

#[test]
fn a_restart_ends_a_drain_which_then_says_so() {
    play(5, calm(), async |world| {
        let leaving = break_off_a_drain(world).await;
        let restart = async {
            wait(500).await;
            world.sim.crash(&leaving.addr);
            world.boot(&leaving);
            wait(3_000).await;
            world.let_everything_pass();
        };
        let via = world.machines()[0].clone();
        let (outcome, ()) = tokio::join!(drain_via(&via, leaving.addr.as_str()), restart);
        assert!(matches!(outcome, Err(Error::Conflict(_))), "{outcome:?}");
        world.start_all().await;
        world.machines()[..2].iter().for_each(|machine| world.switch_off(machine));
        examine(world, false).await;
    });
}
