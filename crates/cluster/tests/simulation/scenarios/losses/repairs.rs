//! After a loss, a team goes on with what is left of it, and nothing is left of a team or a key that is gone.

use object_store::ObjectStoreExt;
use tidewrack_cluster::{Node, Scope};

use super::*;
use crate::bucket::Access;

impl World {
    /// Replaces the nodes that have these disks with empty ones.
    async fn lose_the_disks(&self, machines: &[Rc<Machine>]) {
        machines.iter().for_each(|machine| self.sim.disk(&machine.addr).wipe());
        machines.iter().for_each(|machine| self.boot(machine));
        wait(3_000).await;
    }

    async fn accept_loss(&self) {
        self.admin("the loss is accepted", async |node| node.accept_loss(true).await).await;
    }

    /// The checker of histories knows nothing of losses.
    fn forget_reads(&self) {
        self.clients.history(TEAM).reads.clear();
    }
}

#[test]
fn a_missing_segment_that_may_have_a_lost_replacement_stops_no_write_and_decides_it_once_back() {
    for is_in_segment in [false, true] {
        play_with_ledger_nodes(async |world, machines| {
            world.seal_each([1]).await;
            let before = world.bucket.data().await;
            world.save(TEAM, &[finished(span(1))]).await;
            // Its extent is lost, and a later one is sealed that covers the span's start.
            machines[3..].iter().for_each(|holder| world.switch_off(holder));
            let others = [(); 3].map(|()| world.add_machine());
            for other in &others {
                other.roles.set(machines[3].roles.get());
                other.caches.set(Some(false));
                world.boot(other);
            }
            wait(8_000).await;
            let later = Version { end: span(1).end + 2, ..span(1) };
            let around = [Version::new(1, 8, 0), span(9)];
            world.save(TEAM, &[&around[..], &[later][..usize::from(is_in_segment)]].concat()).await;
            tokio::time::timeout(seconds(5), machines[0].ask(async |node| node.flush().await)).await.ok();
            let (intact, mut new) = (world.bucket.copy(), world.bucket.data().await);
            new.retain(|object| !before.contains(object));
            assert!(!new.is_empty());
            for object in &new {
                world.bucket.objects().delete(&object.location).await.unwrap();
            }
            world.cut_the_power();
            world.machines().iter().for_each(|machine| world.boot(machine));
            wait(3_000).await;
            world.accept_loss().await;

            // A marker would start among the missing spans, and have to be checked against them.
            let far = Version::new(3, 1, 1 << 50).span(&Default::default());
            let send = async || {
                let (far, via) = (far.clone(), world.any());
                let ingest = async |node: Node, caller, work| node.ingest(&caller, &work, vec![far]).await;
                world.request((TEAM, &via), tidewrack_engine::Class::Ingest, ingest).await?.ok()
            };
            world.until("a write is acknowledged", send).await;
            wait(30_000).await;
            for object in &new {
                let bytes = intact.objects().get(&object.location).await.unwrap().bytes().await.unwrap();
                world.bucket.objects().put(&object.location, bytes.into()).await.unwrap();
            }
            wait(330_000).await;
            let found = Vec::from_iter(world.spans().await.into_iter().filter(|found| found.key == span(1).key));
            assert_eq!(found, [if is_in_segment { later } else { span(1) }]);
            world.forget_reads();
        });
    }
}

#[test]
fn a_mark_whose_own_copy_was_lost_is_not_counted() {
    play_with_ledger_nodes(async |world, machines| {
        world.save(TEAM, &[span(1), span(2)]).await;
        world.lose_the_disks(&machines[3..]).await;
        world.save(TEAM, &[span(1), span(2)].map(finished)).await;
        world.accept_loss().await;
        let found = world.audit(TEAM).await.len() as u64;
        world.flush().await;
        assert_eq!(world.team_statuses().await[TEAM].spans, found);
        world.forget_reads();
    });
}

#[test]
fn a_loss_brings_back_no_key_that_was_revoked_just_before() {
    for (way, is_restored) in ["revoke", "rotate", "delete"].into_iter().flat_map(|way| [(way, false), (way, true)]) {
        play(1, calm(), async |world| {
            world.seal_each([1]).await;
            let (machines, key) = (world.machines(), world.clients.key(TEAM));
            let revoke = async move |node: Node| {
                let team = node.status().await?.teams.remove(0).name;
                let id = node.keys(&team).await?.remove(0).id;
                match way {
                    "revoke" => node.revoke_key(&team, &id).await,
                    "rotate" => node.rotate_key(&team, &id).await.map(drop),
                    _ => node.delete_team(&team).await,
                }
            };
            machines[0].ask(revoke).await.unwrap().unwrap();
            if is_restored {
                let new = world.restore("new", world.bucket.copy(), false).await;
                assert!(new.is_shut_out(&key, &new.any()).await, "{way}");
            } else {
                world.lose_the_disks(&machines).await;
                world.accept_loss().await;
                assert!(world.is_shut_out(&key, &machines[0]).await, "{way}");
            }
        });
    }
}

#[test]
fn a_key_is_revoked_while_the_bucket_is_down() {
    play(1, calm(), async |world| {
        let (node, key) = (world.any(), world.clients.key(TEAM));
        world.bucket.set_access(&node.addr, Access::Unreachable);
        let (began, known) = (world.sim.now(), key.clone());
        let revoke = async move |node: Node| {
            let id = node.authenticate(&known, Scope::Full).await?.key_id();
            node.revoke_key(&node.status().await?.teams[TEAM].name, &id).await
        };
        node.ask(revoke).await.unwrap().unwrap();
        assert!(world.sim.now() - began < seconds(5) && world.is_shut_out(&key, &node).await);
    });
}

#[test]
fn the_objects_of_a_lost_team_leave_the_bucket_and_those_of_a_later_one_stay() {
    for is_restored in [false, true] {
        play(1, Config { ledger_groups: 2, seal_after: seconds(1), ..calm() }, async |world| {
            world.seal_each([1]).await;
            let kept = world.bucket.data().await;
            world.hold_checkpoints();
            for team in 1..5 {
                world.add_team().await;
                world.save(team, &[span(1)]).await;
            }
            wait(5_000).await;
            assert!(world.bucket.data().await.len() >= kept.len() + 8);
            // The held checkpoints never land.
            let (bucket, new) = (world.bucket.copy(), std::cell::OnceCell::new());
            let world = if is_restored {
                let restored = world.restore("new", bucket.clone(), false).await;
                new.get_or_init(|| restored)
            } else {
                let node = world.any();
                world.sim.disk(&node.addr).wipe();
                world.boot_on(&node, &bucket);
                wait(3_000).await;
                world.accept_loss().await;
                world
            };
            wait(40_000).await;
            assert_eq!(bucket.data().await, kept);
            world.add_team().await;
            world.save(5, &[span(2)]).await;
            world.flush().await;
            wait(240_000).await;
            assert_eq!(bucket.data().await.len(), kept.len() + 2);
        });
    }
}
