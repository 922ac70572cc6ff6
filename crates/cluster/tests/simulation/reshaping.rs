//! One seed's other run: a cluster under load changes its shape, and then at once has the worst failure that it may.
//!
//! Meanwhile some nodes get no roster with their heartbeats, and requests between nodes arrive again minutes later.

use std::{cell::Cell, collections::BTreeMap, rc::Rc, time::Duration};

use futures::future::join_all;
use tidewrack_cluster::{Config, Error, Node, Roles, Service};
use tidewrack_mesh::sim::{NetFaults, Rng, Sim, Verdict};
use tokio::time::sleep;

use crate::{
    bucket::Bucket,
    faults::LATE_MS,
    random::{Report, examine},
    visitors::delete_team,
    workload,
    world::{DAY, Machine, World, addresses, busy_config, seconds},
};

const ZONES: [&str; 3] = ["a", "b", "c"];
const MOST_MACHINES: usize = 10;
const TEAMS: usize = 2;

type Machines = Vec<Rc<Machine>>;

pub fn run(seed: u64) -> Report {
    let mut rng = Rng::new(!seed);
    let config = Config {
        ledger_groups: *rng.pick(&[1, 2]),
        replicas: *rng.pick(&[None, None, Some(3)]),
        seal_after: seconds(*rng.pick(&[2, 60, 60])),
        replace_after: seconds(30),
        ..busy_config()
    };
    let (seeds, has_late_copies) = (*rng.pick(&[3, 3, 5]), rng.chance(0.25));
    Sim::run_with_tick(seed, 5, async |sim| {
        let world = World::new(&sim, "n", seeds, config, Bucket::new(sim.rng()));
        let zones = *rng.pick(&[1, 3]);
        for (at, founder) in world.machines().iter().enumerate() {
            founder.zone.replace(ZONES[at % zones].into());
        }
        world.start_all().await;
        for _ in 0..TEAMS {
            world.add_team().await;
        }
        let repeat = if has_late_copies { 0.2 } else { 0.0 };
        sim.set_faults(NetFaults { repeat, late_ms: LATE_MS, ..NetFaults::default() });
        let changes = rng.range(2..4);
        for _ in 0..changes {
            under_load(&world, change_and_fail(&world, &mut rng)).await;
        }
        if has_late_copies {
            outlast_late_copies(&world).await;
        }
        let members = world.admin("the status is known", async |node| node.status().await).await.nodes;
        let serving = members.iter().filter(|member| !member.draining).count();
        assert_eq!(serving, world.machines().len(), "every machine is a working member: {members:?}");
        Report { messages_digest: sim.history(), simulated: sim.now(), faults: changes, ..examine(&world, false).await }
    })
}

async fn under_load(world: &World, change: impl Future<Output = ()>) {
    let done = Cell::new(false);
    let load = async {
        while !done.get() {
            workload::run(world, seconds(2)).await;
        }
    };
    tokio::join!(load, async {
        change.await;
        done.set(true);
    });
}

async fn change_and_fail(world: &World, rng: &mut Rng) {
    sleep(rng.millis(500..2_000)).await;
    let (before, share) = (world.machines(), *rng.pick(&[0.0, 0.5, 1.0]));
    let lagging: Machines = before.iter().filter(|_| rng.chance(share)).cloned().collect();
    hinder(world, &lagging, None);
    let spare = before.len().saturating_sub(world.config.replicas.unwrap_or(3));
    let drained = if spare > 0 && (before.len() == MOST_MACHINES || rng.chance(0.6)) {
        let leaving = some_of(before, 1 + rng.index(spare.min(3)), rng);
        join_all(leaving.iter().map(|machine| world.drain(machine))).await;
        leaving
    } else {
        grow(world, rng).await;
        Vec::new()
    };
    let victims = worst_failure(world, &drained, rng);
    tracing::info!("{:?} are drained, and {:?} lose their disks", addresses(&drained), addresses(&victims));
    let doomed = [drained, victims.clone()].concat();
    hinder(world, &lagging, Some(&doomed));
    sleep(rng.millis(0..1_000)).await;
    for machine in &doomed {
        world.switch_off(machine);
        world.sim.disk(&machine.addr).wipe();
    }
    world.sim.intercept(|_| Verdict::Pass);
    for team in 0..TEAMS {
        world.audit(team).await;
    }
    // Some drained machines are replaced under their old names.
    for machine in doomed.iter().filter(|_| rng.chance(0.3)).chain(&victims) {
        machine.retired.set(false);
    }
    world.start_all().await;
}

/// Keeps the replies to heartbeats from the `lagging`, and log records from all but the `holders`.
pub fn hinder(world: &World, lagging: &[Rc<Machine>], holders: Option<&[Rc<Machine>]>) {
    let (lagging, holders) = (addresses(lagging), holders.map(addresses));
    world.sim.intercept(move |message| {
        let is_lost = match message.is_reply {
            true => Service::Beat.is_numbered(message.service) && lagging.contains(&message.from),
            false => {
                Service::Append.is_numbered(message.service)
                    && holders.as_ref().is_some_and(|holders| !holders.contains(&message.to))
            }
        };
        if is_lost { Verdict::Lose } else { Verdict::Pass }
    });
}

async fn grow(world: &World, rng: &mut Rng) {
    let (all, none) = (world.config.roles, Roles::default());
    let kinds = [all, all, Roles { ingest: true, ..none }, Roles { ledger: true, search: true, ..none }, none];
    let (room, zones) =
        (MOST_MACHINES - world.machines().len(), *rng.pick(&[&ZONES[..1], &ZONES[1..], &ZONES[1..], &ZONES]));
    for at in 0..room.min(*rng.pick(&[1, 2, 2, 4])) {
        let machine = world.add_machine();
        machine.zone.replace(zones[at % zones.len()].into());
        machine.roles.set(*rng.pick(&kinds));
    }
    world.start_all().await;
}

/// A whole zone, if the others have enough nodes for no zone to need a majority of the copies. Otherwise any minority.
fn worst_failure(world: &World, drained: &[Rc<Machine>], rng: &mut Rng) -> Machines {
    let mut machines = world.machines();
    machines.retain(|machine| !addresses(drained).contains(&machine.addr));
    let replicas = world.config.replicas.unwrap_or(if machines.len() >= 5 { 5 } else { 3 });
    let mut zones = BTreeMap::<String, Machines>::new();
    machines.iter().for_each(|machine| zones.entry(machine.zone.borrow().clone()).or_default().push(machine.clone()));
    let places: usize = zones.values().map(|zone| zone.len().min(replicas / 2)).sum();
    // Unless the zones are even, gateways take only the copies that the others are too few for.
    let is_even = zones.values().all(|zone| zones.values().all(|other| zone.len() <= other.len() + 1));
    let workers = zones.values().map(|zone| zone.iter().filter(|machine| !machine.roles.get().is_gateway()).count());
    let fit = workers.clone().map(|count| count.min(replicas / 2)).sum::<usize>() >= replicas.min(workers.sum());
    if places >= replicas && (fit || is_even) && rng.chance(0.7) {
        return rng.pick(&Vec::from_iter(zones.into_values())).clone();
    }
    some_of(machines, replicas / 2, rng)
}

/// Has an operator change their mind while every request is copied, and checks that the copies undo nothing.
async fn outlast_late_copies(world: &World) {
    const GONE: &str = "visitor";
    world.sim.set_faults(NetFaults { repeat: 1.0, late_ms: LATE_MS, ..NetFaults::default() });
    for team in 0..TEAMS {
        for retention in [Some(DAY), Some(30 * DAY), None] {
            world.until("it is set", async || world.set_retention(team, &world.any(), retention).await?.ok()).await;
        }
    }
    let create = async |node: Node| match node.create_team(GONE).await {
        // A try that reported failure has succeeded.
        Ok(_) | Err(Error::Conflict(_)) => Ok(()),
        Err(error) => Err(error),
    };
    world.admin("a team is created", create).await;
    delete_team(world, GONE).await;
    world.sim.set_faults(NetFaults::default());
    sleep(Duration::from_millis(LATE_MS.end)).await;
    let teams = world.team_statuses().await;
    assert!(teams.iter().all(|team| team.retention.is_none()), "a lifted retention is back: {teams:?}");
    assert_eq!(teams.len(), TEAMS, "a deleted team is back");
}

fn some_of(mut machines: Machines, count: usize, rng: &mut Rng) -> Machines {
    (0..count).map(|_| machines.swap_remove(rng.index(machines.len()))).collect()
}
