//! A request between nodes that arrives again, long after it was answered, undoes nothing that has happened since.

use tidewrack_mesh::sim::NetFaults;

use super::{shapes::members, *};
use crate::{visitors::delete_team, world::DAY};

const LATE_MS: u64 = 45_000;

/// Every request that is sent during `step` arrives a second time, much later.
async fn with_late_copies<T>(world: &World, step: impl Future<Output = T>) -> T {
    world.sim.set_faults(NetFaults { repeat: 1.0, late_ms: LATE_MS..LATE_MS + 1, ..NetFaults::default() });
    let outcome = step.await;
    world.sim.set_faults(NetFaults::default());
    outcome
}

#[test]
fn a_lifted_retention_stays_lifted() {
    play_every_cast(calm(), async |world, [first, second, _]| {
        with_late_copies(world, world.set_retention(TEAM, &first, Some(DAY))).await.unwrap().unwrap();
        world.set_retention(TEAM, &second, None).await.unwrap().unwrap();
        let old = span(1).starting(1);
        world.save(TEAM, &[old]).await;
        wait(LATE_MS + 1_000).await;
        assert_eq!((world.team_statuses().await[0].retention, world.spans().await), (None, vec![old]));
    });
}

#[test]
fn a_deleted_team_stays_deleted() {
    play_every_cast(calm(), async |world, [via, ..]| {
        with_late_copies(world, via.ask(async |node| node.create_team("visitor").await)).await.unwrap().unwrap();
        delete_team(world, "visitor").await;
        wait(LATE_MS + 1_000).await;
        assert_eq!(world.team_statuses().await.len(), 1);
    });
}

#[test]
fn the_replacement_of_a_drained_machine_stays() {
    for via in 0..2 {
        play(5, calm(), async |world| {
            let (via, replaced) = (world.machines()[via].clone(), world.machines()[4].clone());
            let addr = replaced.addr.clone();
            with_late_copies(world, via.ask(async move |node| node.drain(addr.as_str()).await)).await.unwrap().unwrap();
            world.sim.crash(&replaced.addr);
            world.sim.disk(&replaced.addr).wipe();
            world.start_all().await;
            wait(LATE_MS + 1_000).await;
            assert_eq!(members(world).await.iter().filter(|member| !member.draining).count(), 5);
        });
    }
}

#[test]
fn a_heartbeat_from_before_a_restart_undoes_no_drain() {
    play(3, calm(), async |world| {
        let machine = world.add_machine();
        world.start_all().await;
        with_late_copies(world, wait(3_000)).await;
        world.sim.crash(&machine.addr);
        world.start_all().await;
        world.retire(&machine).await;
        wait(LATE_MS + 1_000).await;
        assert_eq!(members(world).await.len(), 3);
    });
}
