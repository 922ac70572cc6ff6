//! A data folder that is moved or copied loses nothing.

use std::collections::BTreeMap;

use super::*;

impl World {
    /// Puts a copy of a machine's folder on a new machine.
    fn copy_folder(&self, from: &Machine) -> Rc<Machine> {
        let other = self.add_machine();
        self.sim.disk(&other.addr).roll_back(&self.sim.disk(&from.addr).image());
        other
    }

    fn files(&self, machine: &Machine) -> BTreeMap<String, Vec<u8>> {
        self.sim.disk(&machine.addr).files()
    }
}

#[test]
fn another_nodes_folder_is_refused_and_left_as_it_was() {
    play(3, calm(), async |world| {
        world.save(TEAM, &[span(1)]).await;
        let owner = world.any();
        world.sim.power_loss(&owner.addr);
        let other = world.copy_folder(&owner);
        world.boot(&other);
        wait(10_000).await;
        let refusal = other.mismatch().expect("it is refused");
        assert!(refusal.contains(owner.addr.as_str()) && refusal.contains(other.addr.as_str()), "{refusal}");
        assert!(world.files(&other) == world.files(&owner));
    });
}

#[test]
fn folders_that_name_no_node_outlast_a_start_under_other_addresses() {
    for nodes in [1, 3] {
        play(nodes, calm(), async |world| {
            world.save(TEAM, &[span(1)]).await;
            world.cut_the_power();
            let owners = world.machines();
            for owner in &owners {
                // As an earlier release left it.
                world.sim.disk(&owner.addr).open().remove("address").await.unwrap();
            }
            let others = Vec::from_iter(owners.iter().map(|owner| world.copy_folder(owner)));
            others.iter().for_each(|other| world.boot(other));
            wait(15_000).await;
            for (owner, other) in owners.iter().zip(&others) {
                world.switch_off(other);
                world.sim.disk(&owner.addr).roll_back(&world.sim.disk(&other.addr).image());
            }
            world.start_all().await;
            assert_eq!(world.spans().await, [span(1)]);
            assert!(owners.iter().all(|owner| world.files(owner).contains_key("address")));
        });
    }
}

#[test]
fn a_folder_that_was_just_copied_back_outlasts_a_power_cut() {
    play(3, calm(), async |world| {
        for machine in &world.machines()[..2] {
            world.sim.power_loss(&machine.addr);
            let (disk, files) = (world.sim.disk(&machine.addr), world.files(machine));
            disk.wipe();
            let unsynced = disk.open();
            for (path, content) in files {
                unsynced.append(&path, vec![content.into()]).await.unwrap();
            }
            world.start_all().await;
        }
        world.save(TEAM, &[span(1)]).await;
        let outside_logs = |machine: &Rc<Machine>| {
            BTreeMap::from_iter(world.files(machine).into_iter().filter(|(path, _)| !path.ends_with(".log")))
        };
        let before = Vec::from_iter(world.machines().iter().map(outside_logs));
        world.cut_the_power();
        assert!(world.machines().iter().map(outside_logs).eq(before), "a file was not synced");
        world.start_all().await;
        assert_eq!(world.spans().await, [span(1)]);
    });
}

#[test]
fn a_node_finds_the_cluster_again_without_its_seeds_or_the_bucket() {
    play(3, Config { replicas: Some(3), ..calm() }, async |world| {
        let seeds = world.machines();
        (0..3).for_each(|_| drop(world.add_machine()));
        let bystander = world.add_machine();
        bystander.roles.set(tidewrack_cluster::Roles { ledger: false, ..world.config.roles });
        world.start_all().await;
        for seed in &seeds {
            world.retire(seed).await;
        }
        wait(3_000).await;
        world
            .machines()
            .iter()
            .for_each(|machine| world.bucket.set_access(&machine.addr, crate::bucket::Access::Expired));
        world.sim.power_loss(&bystander.addr);
        world.start_all().await;
    });
}
