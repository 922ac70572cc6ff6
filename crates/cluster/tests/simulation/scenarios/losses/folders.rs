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

    /// Stops all machines, and gives each the folder of the one that is `by` places further.
    fn shift_folders(&self, machines: &[Rc<Machine>], by: usize) {
        self.cut_the_power();
        let images = Vec::from_iter(machines.iter().map(|machine| self.sim.disk(&machine.addr).image()));
        for (at, machine) in machines.iter().enumerate() {
            self.sim.disk(&machine.addr).roll_back(&images[(at + by) % images.len()]);
        }
    }

    /// Saves a span for each of some teams, and leaves the folders as an earlier release would.
    async fn save_before_an_upgrade(&self, teams: usize) {
        for _ in 1..teams {
            self.add_team().await;
        }
        join_all((0..teams).map(async |team| self.save(team, &[span(1)]).await)).await;
        self.cut_the_power();
        for machine in self.machines() {
            self.sim.disk(&machine.addr).open().remove("address").await.unwrap();
        }
    }

    async fn assert_every_team_has_its_span(&self) {
        for team in 0..self.clients.teams() {
            assert!(self.audit(team).await.contains(&span(1)), "team {team}");
        }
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
                assert!(!world.files(other).contains_key("address"), "{} took the folder", other.addr);
                world.switch_off(other);
                world.sim.disk(&owner.addr).roll_back(&world.sim.disk(&other.addr).image());
            }
            world.start_all().await;
            assert_eq!(world.spans().await, [span(1)]);
            // A folder is claimed once the extents that it may hold are sealed, which its node's start sets off.
            let is_claimed = |owner: &Rc<Machine>| {
                world.files(owner).get("address").is_some_and(|file| file.starts_with(owner.addr.as_str().as_bytes()))
            };
            let claimed = async || owners.iter().all(is_claimed).then_some(());
            world.until_within(seconds(5), "the folders are claimed", claimed).await;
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
            // The power may fail in the middle of a write to those, or to the disk's probe.
            let is_at_rest = |path: &String| !path.ends_with(".log") && path != "probe";
            BTreeMap::from_iter(world.files(machine).into_iter().filter(|(path, _)| is_at_rest(path)))
        };
        let before = Vec::from_iter(world.machines().iter().map(outside_logs));
        world.cut_the_power();
        for (machine, before) in world.machines().iter().zip(before) {
            let after = outside_logs(machine);
            let changed = before.keys().chain(after.keys()).find(|path| before.get(*path) != after.get(*path));
            assert_eq!(changed, None, "a file of {} was not synced", machine.addr);
        }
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

#[test]
fn folders_that_are_mixed_up_at_an_upgrade_lose_nothing() {
    // The voters' folders are mixed up too, or they are left as they are.
    for (first, by, is_accepted) in [(0, 1), (0, 3), (0, 4), (3, 2), (3, 3)]
        .into_iter()
        .flat_map(|(first, by)| [(first, by, false), (first, by, true)])
    {
        play_with_bystanders(6, async |world, machines| {
            world.save_before_an_upgrade(8).await;
            let mixed = &machines[first..];
            world.shift_folders(mixed, by);
            machines.iter().for_each(|machine| world.boot(machine));
            wait(40_000).await;
            if is_accepted {
                let report = world.admin("the loss is accepted", async |node| node.accept_loss(true).await).await;
                assert!(report.contains("Gave up 0 "), "{first}, {by}: {report}");
            } else if machines.iter().any(|machine| machine.ready().is_err()) {
                world.shift_folders(mixed, mixed.len() - by);
            }
            world.start_all().await;
            world.assert_every_team_has_its_span().await;
        });
    }
}

#[test]
fn a_folder_of_an_earlier_release_gets_no_address_while_another_may_need_it() {
    play_with_bystanders(6, async |world, machines| {
        world.save_before_an_upgrade(8).await;
        world.shift_folders(&machines[3..], 3);
        world.bucket.hold(|verb, path| verb == Verb::Put && path.contains("data/"));
        machines.iter().for_each(|machine| world.boot(machine));
        wait(4_000).await;
        world.shift_folders(&machines[3..], 3);
        world.start_all().await;
        world.assert_every_team_has_its_span().await;
    });
}

#[test]
fn an_accepted_loss_keeps_the_batches_that_only_a_node_of_another_address_holds() {
    play_with_ledger_nodes(async |world, machines| {
        world.save_before_an_upgrade(1).await;
        for holder in &machines[3..] {
            world.switch_off(holder);
            world.copy_folder(holder).roles.set(holder.roles.get());
        }
        world.machines().iter().for_each(|machine| world.boot(machine));
        wait(10_000).await;
        let report = world.admin("the loss is accepted", async |node| node.accept_loss(true).await).await;
        assert!(report.contains("Gave up 0 "), "{report}");
        world.flush().await;
        world.assert_every_team_has_its_span().await;
    });
}

#[test]
fn a_single_node_is_moved_by_adding_another_and_draining_it() {
    for replicas in [None, Some(1)] {
        play(1, Config { replicas, ..calm() }, async |world| {
            world.seal_each([1]).await;
            world.save(TEAM, &[span(2)]).await;
            let (old, new) = (world.any(), world.add_machine());
            let drain = async |machine: &Machine| {
                let name = machine.addr.clone();
                machine.ask(async move |node| node.drain(name.as_str()).await).await.unwrap()
            };
            assert!(drain(&old).await.is_err(), "the only node was drained");
            world.start_all().await;
            drain(&old).await.unwrap();
            world.switch_off(&old);
            world.save(TEAM, &[span(3)]).await;
            assert!(drain(&new).await.is_err(), "the only node was drained");
            world.restart_all().await;
            assert_eq!(world.spans().await, [1, 2, 3].map(span));
        });
    }
}
