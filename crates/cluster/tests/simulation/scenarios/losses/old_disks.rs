//! Nobody serves from a log that a silent peer may know to be old, or that the bucket shows to be.

mod clean_stops;
mod copies;

use tidewrack_mesh::sim::DiskImage;

use super::*;
use crate::bucket::Access;

impl World {
    fn images(&self) -> Vec<DiskImage> {
        self.machines().iter().map(|machine| self.sim.disk(&machine.addr).image()).collect()
    }

    /// Cuts the power, and rolls the first machines back.
    fn roll_back(&self, images: &[DiskImage]) {
        self.cut_the_power();
        self.machines().iter().zip(images).for_each(|(machine, image)| self.sim.disk(&machine.addr).roll_back(image));
    }

    fn set_all_access(&self, access: Access) {
        self.machines().iter().for_each(|machine| self.bucket.set_access(&machine.addr, access));
    }
}

#[test]
fn the_first_node_does_not_go_on_alone_from_a_disk_older_than_the_others() {
    for access in [Access::Full, Access::Unreachable] {
        play(1, calm(), async |world| {
            world.seal_each([1]).await;
            wait(6_000).await;
            let images = world.images();
            // So that only the record of voters shows the disk's age.
            world.hold_checkpoints();
            (0..2).for_each(|_| drop(world.add_machine()));
            world.start_all().await;
            world.save(TEAM, &[span(2)]).await;
            world.roll_back(&images);
            world.set_all_access(access);
            world.boot(&world.machines()[0]);
            world.assert_nobody_serves(&world.machines()[..1]).await;
            world.set_all_access(Access::Full);
            world.bucket.release();
            world.start_all().await;
            assert_eq!(world.spans().await, [1, 2].map(span));
        });
    }
}

#[test]
fn the_report_of_a_loss_names_the_voters_that_an_old_disk_never_knew() {
    play(1, calm(), async |world| {
        let images = world.images();
        let later = [world.add_machine(), world.add_machine()];
        world.start_all().await;
        world.roll_back(&images);
        world.boot(&world.machines()[0]);
        wait(3_000).await;
        let report = world.accept_loss_via(&world.machines()[0], false).await.unwrap();
        assert!(later.iter().all(|machine| report.contains(machine.addr.as_str())), "{report}");
    });
}

#[test]
fn no_voter_is_added_before_the_bucket_knows() {
    play(1, calm(), async |world| {
        wait(3_000).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.contains("voters"));
        let newcomers = [world.add_machine(), world.add_machine()];
        newcomers.iter().for_each(|newcomer| world.boot(newcomer));
        wait(20_000).await;
        assert!(newcomers.iter().all(|newcomer| newcomer.ready().is_err()));
        world.bucket.release();
        world.start_all().await;
    });
}

#[test]
fn disks_older_than_the_checkpoint_do_not_serve_and_the_override_keeps_what_was_flushed() {
    for nodes in [1, 3] {
        play(nodes, calm(), async |world| {
            world.seal_each([1]).await;
            let images = world.images();
            world.seal_each([2, 3]).await;
            world.roll_back(&images);
            world.machines().iter().for_each(|machine| world.boot(machine));
            world.assert_nobody_serves(&world.machines()).await;
            world.accept_loss_via(&world.any(), true).await.unwrap();
            world.start_all().await;
            assert_eq!(world.spans().await, [1, 2, 3].map(span));
        });
    }
}

#[test]
fn old_disks_that_started_without_the_bucket_stop_once_it_answers() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        let images = world.images();
        world.seal_each([2]).await;
        world.roll_back(&images);
        world.set_all_access(Access::Expired);
        world.start_all().await;
        world.set_all_access(Access::Full);
        wait(10_000).await;
        world.assert_nobody_serves(&world.machines()).await;
        world.accept_loss_via(&world.any(), true).await.unwrap();
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}

#[test]
fn four_of_five_wait_for_the_fifth_after_a_power_cut() {
    play(5, calm(), async |world| {
        let (machines, images) = (world.machines(), world.images());
        wait(6_000).await;
        world.hold_checkpoints();
        machines[2..4].iter().for_each(|machine| world.sim.power_loss(&machine.addr));
        world.save(TEAM, &[span(1)]).await;
        world.roll_back(&images[..2]);
        machines[..4].iter().for_each(|machine| world.boot(machine));
        world.assert_nobody_serves(&machines[..4]).await;
        assert!(machines[0].ready().unwrap_err().contains(machines[4].addr.as_str()));
        world.bucket.release();
        world.start_all().await;
        assert_eq!(world.spans().await, [span(1)]);
    });
}

#[test]
fn the_way_on_without_the_fifth_loses_nothing() {
    play(5, calm(), async |world| {
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        world.cut_the_power();
        world.switch_off(&world.any());
        world.machines().iter().for_each(|machine| world.boot(machine));
        wait(2_000).await;
        world.accept_loss_via(&world.any(), true).await.unwrap();
        world.start_all().await;
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}

#[test]
fn a_late_record_of_voters_does_not_strand_new_nodes() {
    use futures::TryStreamExt;
    use object_store::{ObjectStore, ObjectStoreExt};

    play(3, Config { replicas: Some(3), ..calm() }, async |world| {
        wait(3_000).await;
        let (objects, seeds) = (world.bucket.objects(), world.machines());
        let mut early = Vec::new();
        for object in objects.list(None).try_collect::<Vec<_>>().await.unwrap() {
            if object.location.as_ref().contains("voters") {
                early.push((objects.get(&object.location).await.unwrap().bytes().await.unwrap(), object.location));
            }
        }
        (0..3).for_each(|_| drop(world.add_machine()));
        world.start_all().await;
        for seed in &seeds {
            world.retire(seed).await;
        }
        wait(4_000).await;
        assert!(!early.is_empty());
        for (bytes, path) in early {
            objects.put(&path, bytes.into()).await.unwrap();
        }
        world.add_machine();
        world.start_all().await;
    });
}

#[test]
fn two_old_disks_do_not_revive_the_founders_groups() {
    for access in [Access::Full, Access::Expired] {
        play(3, Config { replicas: Some(3), ..calm() }, async |world| {
            let (founders, images) = (world.machines(), world.images());
            (0..3).for_each(|_| drop(world.add_machine()));
            for founder in &founders {
                founder.roles.set(tidewrack_cluster::Roles { ledger: false, ..world.config.roles });
            }
            world.restart_all().await;
            wait(40_000).await;
            // The third forgets that it ever voted.
            world.sim.disk(&founders[2].addr).wipe();
            world.start_all().await;
            world.seal_each([1]).await;
            let addrs = Vec::from_iter(world.machines().iter().map(|machine| machine.addr.clone()));
            world.sim.partition(&addrs[..3], &addrs[3..]);
            world.set_all_access(access);
            for (founder, image) in founders.iter().zip(&images).take(2) {
                world.sim.disk(&founder.addr).roll_back(image);
                world.boot(founder);
            }
            world.assert_nobody_serves(&founders[..2]).await;
            world.set_all_access(Access::Full);
            world.sim.heal();
            world.start_all().await;
            assert_eq!(world.spans().await, [span(1)]);
        });
    }
}

/// One founder sleeps through the change of voters, so it still runs the founding groups when it wakes.
#[test]
fn a_founder_that_was_paused_does_not_vouch_for_an_old_disk() {
    let roles = tidewrack_cluster::Roles { ledger: false, ..calm().roles };
    for access in [Access::Full, Access::Expired] {
        play(3, Config { replicas: Some(3), roles, replace_after: seconds(5), ..calm() }, async |world| {
            let (founders, images) = (world.machines(), world.images());
            world.sim.pause(&founders[1].addr);
            let later = [(); 3].map(|()| world.add_machine());
            for machine in &later {
                machine.roles.set(tidewrack_cluster::Roles { ledger: true, ..roles });
                world.boot(machine);
            }
            wait(60_000).await;
            world.sim.crash(&founders[2].addr);
            world.sim.disk(&founders[2].addr).wipe();
            world.boot(&founders[2]);
            world.save_via(&later[0], &[span(1)]).await;
            world.flush_via(&later[0]).await;
            wait(5_000).await;
            let addrs = Vec::from_iter(world.machines().iter().map(|machine| machine.addr.clone()));
            world.sim.partition(&addrs[..3], &addrs[3..]);
            world.sim.partition(&addrs[1..2], &addrs[2..3]);
            world.set_all_access(access);
            world.sim.power_loss(&founders[0].addr);
            world.sim.disk(&founders[0].addr).roll_back(&images[0]);
            world.boot(&founders[0]);
            world.sim.resume(&founders[1].addr);
            world.assert_nobody_serves(&founders[..1]).await;
            world.set_all_access(Access::Full);
            world.sim.heal();
            world.start_all().await;
            assert_eq!(world.spans().await, [span(1)]);
        });
    }
}
