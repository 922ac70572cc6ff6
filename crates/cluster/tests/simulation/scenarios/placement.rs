//! Clusters whose nodes have zones and roles.

mod readiness;
mod stops;

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use tidewrack_cluster::{Caller, Node, Roles};
use tidewrack_engine::Class;

use super::{operations::time_until, *};
use crate::{bucket::Bucket, random::examine, workload, world::addresses};

/// Long enough for every group's voters to move to where they belong.
const SETTLING_MS: u64 = 20_000;

/// Plays a scenario on `nodes` machines that `place` has told apart. The first three are the founders.
pub(super) fn play_placed(
    nodes: usize,
    config: Config,
    place: impl Fn(usize, &Machine),
    scenario: impl AsyncFnOnce(&World),
) {
    crate::show_logs();
    Sim::run_with_tick(0, 5, async |sim| {
        let world = World::new(&sim, "n", 3, config, Bucket::new(sim.rng()));
        (3..nodes).for_each(|_| drop(world.add_machine()));
        world.machines().iter().enumerate().for_each(|(at, machine)| place(at, machine));
        world.start_all().await;
        world.add_team().await;
        wait(SETTLING_MS).await;
        scenario(&world).await;
        world.clients.check();
    });
}

/// Nine nodes in three zones. The founders share one, so every group starts out wholly in it.
pub(super) fn play_in_zones(config: Config, scenario: impl AsyncFn(&World, &[&[Rc<Machine>]])) {
    for first in 0..3 {
        let place = |at: usize, machine: &Machine| drop(machine.zone.replace((at / 3).to_string()));
        play_placed(9, config.clone(), place, async |world| {
            let mut machines = world.machines();
            machines.rotate_left(3 * first);
            scenario(world, &Vec::from_iter(machines.chunks(3))).await;
        });
    }
}

/// Saves a span of which only `zone` gets copies, if those are enough for an acknowledgment. Then destroys the zone.
pub(super) async fn destroy_with_all_that_it_alone_has(
    world: &World,
    zone: &[Rc<Machine>],
    via: &Machine,
    span: Version,
) {
    let inside = addresses(zone);
    world.sim.intercept(move |message| {
        only_if(is(message, Service::Append) && !message.is_reply && !inside.contains(&message.to), Verdict::Lose)
    });
    world.write(TEAM, via, &[span]).await;
    zone.iter().for_each(|machine| world.switch_off(machine));
    world.let_everything_pass();
}

#[test]
fn any_zone_can_be_destroyed() {
    play_in_zones(calm(), async |world, zones| {
        let gateway = &zones[1][0];
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        destroy_with_all_that_it_alone_has(world, zones[0], gateway, span(3)).await;
        let (searches, writes) = tokio::join!(
            time_until(async || world.spans_via(gateway).await.is_some()),
            time_until(async || world.write(TEAM, gateway, &[span(4)]).await),
        );
        assert!(searches <= Duration::from_millis(1_500) && writes <= seconds(3), "{searches:?}, {writes:?}");
        examine(world, true).await;
    });
}

#[test]
fn any_zone_can_be_cut_off_under_load() {
    play_in_zones(busy_config(), async |world, zones| {
        let outage = async {
            wait(2_000).await;
            world.sim.partition(&addresses(zones[0]), &addresses(&zones[1..].concat()));
            let writes =
                time_until(async || world.write(TEAM, &zones[1][0], &[Version::new(1 << 29, 1, 0)]).await).await;
            assert!(writes <= seconds(3), "{writes:?}");
            wait(8_000).await;
            world.sim.heal();
        };
        tokio::join!(outage, workload::run(world, seconds(14)));
        world.start_all().await;
        examine(world, false).await;
    });
}

/// While one zone is away, three of five copies must share another.
#[test]
fn after_a_zone_has_returned_any_other_can_be_destroyed() {
    for next in [1, 2] {
        play_in_zones(Config { replace_after: seconds(5), ..calm() }, async |world, zones| {
            zones[0].iter().for_each(|machine| world.sim.power_loss(&machine.addr));
            wait(SETTLING_MS).await;
            world.save_via(&zones[1][0], &[span(1)]).await;
            world.start_all().await;
            wait(SETTLING_MS).await;
            destroy_with_all_that_it_alone_has(world, zones[next], &zones[0][0], span(2)).await;
            examine(world, false).await;
        });
    }
}

/// Each node has one role, or none. With three replicas, three nodes of a role need no others to fill in.
#[test]
fn roles_keep_kinds_of_work_apart() {
    let none = Roles::default();
    let (ingest, ledger) = (Roles { ingest: true, ..none }, Roles { ledger: true, ..none });
    let (search, compact) = (Roles { search: true, ..none }, Roles { compact: true, ..none });
    let kinds = [ingest, ledger, search, compact, none];
    let config = Config { replicas: Some(3), segment_max_spans: 60, ..busy_config() };
    let place = |at: usize, machine: &Machine| machine.roles.set(kinds[at / 3]);
    play_placed(13, config, place, async |world| {
        let with = |roles: Roles| {
            let machines = world.machines().into_iter().filter(|machine| machine.roles.get() == roles);
            BTreeSet::from_iter(machines.map(|machine| machine.addr.clone()))
        };
        let (calls, services) =
            (Arc::new(Mutex::new(BTreeSet::new())), [Service::Write, Service::Append, Service::Coordinate]);
        let seen = calls.clone();
        world.sim.intercept(move |message| {
            seen.lock().extend(services.iter().position(|&service| is(message, service)).zip(Some(message.to.clone())));
            Verdict::Pass
        });
        workload::run(world, seconds(10)).await;
        for (service, roles) in [ingest, ingest, search].into_iter().enumerate() {
            let called =
                BTreeSet::from_iter(calls.lock().iter().filter(|(of, _)| *of == service).map(|(_, to)| to.clone()));
            assert!(!called.is_empty() && called.is_subset(&with(roles)), "{called:?} got the work of {roles:?}");
        }
        let those = |test: &dyn Fn(&Machine) -> bool| {
            BTreeSet::from_iter(
                world.machines().iter().filter(|machine| test(machine)).map(|machine| machine.addr.clone()),
            )
        };
        let has_log = |machine: &Machine, folder: &str| {
            world.sim.disk(&machine.addr).files().keys().any(|path| path.starts_with(folder) && path.ends_with(".log"))
        };
        assert_eq!(those(&|machine| has_log(machine, "root/") || has_log(machine, "ledger/")), with(ledger));
        for (counter, roles) in [("seals", ingest), ("merges", compact)] {
            let workers = those(&|machine| machine.counter(counter) > 0);
            assert!(!workers.is_empty() && workers.is_subset(&with(roles)), "{workers:?} made {counter}");
        }

        // Others fill in for a role whose nodes are all gone.
        let searchers_and_compactors = &world.machines()[6..12];
        searchers_and_compactors.iter().for_each(|machine| world.switch_off(machine));
        workload::run(world, seconds(5)).await;
        examine(world, true).await;
    });
}

/// The ledger's nodes, and one compactor of three, have too little memory for the merge.
#[test]
fn segments_grow_as_large_as_most_compactors_can_make_them() {
    let config = Config { replicas: Some(3), ..busy_config() };
    let place = |at: usize, machine: &Machine| {
        let compact = at >= 3;
        machine.roles.set(Roles { ledger: !compact, ingest: !compact, search: !compact, compact });
        machine.memory.set(if at >= 4 { 8 << 30 } else { 1 << 30 });
    };
    play_placed(6, config, place, async |world| {
        let machines = world.machines();
        for number in 1..=5 {
            let large = vec![span(number).span_with_long_name(&Arc::default(), 12 << 20)];
            let save = async |node: Node, caller: Caller, work| node.ingest(&caller, &work, large).await;
            assert_eq!(world.request((TEAM, &machines[0]), Class::Ingest, save).await, Some(Ok(0)));
            world.flush().await;
            world.admin("compaction", async |node| node.compact().await).await;
            world.until("one segment", async || (world.team_statuses().await[0].segments == 1).then_some(())).await;
        }
        assert!(machines[..4].iter().all(|machine| machine.counter("merged_bytes") == 0));
    });
}
