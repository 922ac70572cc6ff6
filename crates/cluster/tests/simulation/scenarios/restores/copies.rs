//! A plain copy of the bucket has all of its records, and still no node takes it for the one that the others have.

mod histories;
mod replicas;

use super::*;

impl World {
    /// Starts a machine again, on a copy of the bucket.
    fn stray_to_a_copy(&self, machine: &Machine) -> Bucket {
        let copy = self.bucket.copy();
        self.sim.power_loss(&machine.addr);
        self.boot_on(machine, &copy);
        copy
    }

    /// Has spans sealed and merged. None of that may happen in the copy.
    async fn work_without(&self, strays: &[Rc<Machine>], copy: &Bucket) {
        let before = (named(copy, "data/").await, named(copy, "checkpoints").await);
        wait(15_000).await;
        self.seal_each(2..=6).await;
        wait(60_000).await;
        assert_eq!((named(copy, "data/").await, named(copy, "checkpoints").await), before);
        for machine in self.machines() {
            match strays.iter().any(|stray| stray.addr == machine.addr) {
                true => assert!(machine.ready().is_err_and(|cause| cause.contains("copy")), "{:?}", machine.ready()),
                false => assert_eq!(machine.ready(), Ok(())),
            }
        }
        assert_eq!(self.spans_in(&self.bucket).await, Vec::from_iter((1..=6).map(span)));
    }
}

#[test]
fn a_node_on_a_copy_of_the_bucket_stands_aside() {
    for (stray, with_the_others) in (0..3).flat_map(|stray| [(stray, false), (stray, true)]) {
        play(3, calm(), async |world| {
            world.seal_each([1]).await;
            let stray = world.machines()[stray].clone();
            if with_the_others {
                world.stop_all();
            }
            let copy = world.stray_to_a_copy(&stray);
            world.machines().iter().for_each(|machine| world.boot(machine));
            world.work_without(std::slice::from_ref(&stray), &copy).await;
            world.sim.power_loss(&stray.addr);
            world.start_all().await;
            // A node is ready once its token was seen, and deletes it then.
            wait(200).await;
            assert!(named(&world.bucket, "tokens/").await.is_empty());
        });
    }
}

#[test]
fn nodes_that_keep_running_keep_their_bucket_though_the_voters_move_to_a_copy() {
    for (nodes, replicas, moved) in [(3, 3, 2), (3, 1, 1), (6, 3, 3)] {
        play(replicas, Config { replicas: Some(replicas), ..calm() }, async |world| {
            for _ in replicas..nodes {
                world.add_machine().roles.set(tidewrack_cluster::Roles { ledger: false, ..world.config.roles });
            }
            world.start_all().await;
            world.seal_each([1]).await;
            let (copy, machines) = (world.bucket.copy(), world.machines());
            let before = named(&copy, "data/").await;
            for machine in &machines[..moved] {
                world.sim.power_loss(&machine.addr);
                world.boot_on(machine, &copy);
                wait(10_000).await;
            }
            world.save(TEAM, &[span(2)]).await;
            tokio::time::timeout(seconds(30), machines[nodes - 1].ask(async |node| node.flush().await)).await.ok();
            assert_eq!(named(&copy, "data/").await, before);
            assert!(machines[..moved].iter().all(|machine| machine.ready().is_err()));
        });
    }
}

#[test]
fn a_silence_of_the_node_that_kept_running_does_not_move_the_cluster_to_a_copy() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        let (copy, machines) = (world.bucket.copy(), world.machines());
        for machine in &machines[..2] {
            world.sim.power_loss(&machine.addr);
            world.boot_on(machine, &copy);
            wait(10_000).await;
        }
        world.isolate(&machines[2]);
        wait(15_000).await;
        world.sim.heal();
        wait(30_000).await;
        assert!(machines[..2].iter().all(|machine| machine.ready().is_err_and(|cause| cause.contains("copy"))));
        assert_eq!(machines[2].ready(), Ok(()));
    });
}

#[test]
fn a_single_node_is_not_drained_onto_a_copy() {
    for (newcomers, replicas) in [(1, None), (2, Some(1)), (3, None)] {
        play(1, Config { replicas, ..calm() }, async |world| {
            world.seal_each([1]).await;
            let (old, copy) = (world.any(), world.bucket.copy());
            (0..newcomers).for_each(|_| world.boot_on(&world.add_machine(), &copy));
            for _ in 0..200 {
                let name = old.addr.clone();
                assert!(old.ask(async move |node| node.drain(name.as_str()).await).await.unwrap().is_err());
                wait(50).await;
            }
        });
    }
}

#[test]
fn a_node_stores_nothing_in_a_copy_while_the_bucket_is_down() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        let machines = world.machines();
        machines.iter().for_each(|machine| world.bucket.set_access(&machine.addr, Access::Unreachable));
        let copy = world.stray_to_a_copy(&machines[0]);
        let before = named(&copy, "data/").await;
        wait(60_000).await;
        assert_eq!(named(&copy, "data/").await, before);
        machines.iter().for_each(|machine| world.bucket.set_access(&machine.addr, Access::Full));
        world.work_without(&machines[..1], &copy).await;
    });
}

#[test]
fn a_cluster_that_was_stopped_moves_to_a_copy_of_its_bucket() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.stop_all();
        let copy = world.bucket.copy();
        world.machines().iter().for_each(|machine| world.boot_on(machine, &copy));
        world.start_all().await;
        world.seal_each([2]).await;
        assert_eq!(world.spans_in(&copy).await, [1, 2].map(span));
    });
}
