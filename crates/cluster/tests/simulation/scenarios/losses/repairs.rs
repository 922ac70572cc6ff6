//! After a loss, a team goes on with what is left of it, and nothing is left of a team or a key that is gone.

use object_store::ObjectStoreExt;
use tidewrack_cluster::{Error, Node, Scope};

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
    pub(crate) fn forget_reads(&self) {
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

impl World {
    /// Puts the team's key out of use in one of three ways.
    async fn revoke_via(&self, via: &Machine, way: &'static str) -> tidewrack_cluster::Result<()> {
        let revoke = async move |node: Node| {
            let team = node.status().await?.teams.remove(0).name;
            let id = node.keys(&team).await?.remove(0).id;
            match way {
                "revoke" => node.revoke_key(&team, &id).await,
                "rotate" => node.rotate_key(&team, &id).await.map(drop),
                _ => node.delete_team(&team).await,
            }
        };
        via.ask(revoke).await.unwrap()
    }

    async fn assert_a_restore_shuts_the_key_out(&self) {
        let (key, new) = (self.clients.key(TEAM), self.restore("new", self.bucket.copy(), false).await);
        assert!(new.is_shut_out(&key, &new.any()).await);
    }
}

#[test]
fn a_loss_brings_back_no_key_that_was_revoked_just_before() {
    for (way, is_restored) in ["revoke", "rotate", "delete"].into_iter().flat_map(|way| [(way, false), (way, true)]) {
        play(1, calm(), async |world| {
            world.seal_each([1]).await;
            let (machines, key) = (world.machines(), world.clients.key(TEAM));
            world.revoke_via(&machines[0], way).await.unwrap();
            if is_restored {
                world.assert_a_restore_shuts_the_key_out().await;
            } else {
                world.lose_the_disks(&machines).await;
                world.accept_loss().await;
                assert!(world.is_shut_out(&key, &machines[0]).await, "{way}");
            }
        });
    }
}

#[test]
fn a_restore_undoes_no_revocation_though_one_node_was_without_the_bucket() {
    // That node may have led the group until a moment ago, and may be the one that is asked.
    let cases = [("revoke", 0), ("rotate", 13_000), ("delete", 13_000)];
    for ((way, since), is_asked) in cases.into_iter().flat_map(|case| [(case, true), (case, false)]) {
        for (cut, access) in (0..3).flat_map(|cut| [(cut, Access::Unreachable), (cut, Access::ReadOnly)]) {
            play(3, calm(), async |world| {
                world.seal_each([1]).await;
                let machines = world.machines();
                world.bucket.set_access(&machines[cut].addr, access);
                wait(since).await;
                world.revoke_via(&machines[if is_asked { cut } else { (cut + 1) % 3 }], way).await.unwrap();
                world.assert_a_restore_shuts_the_key_out().await;
            });
        }
    }
}

#[test]
fn a_restore_undoes_no_revocation_from_just_after_an_outage() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.bucket.outage(seconds(13)).await;
        world.revoke_via(&world.any(), "revoke").await.unwrap();
        world.assert_a_restore_shuts_the_key_out().await;
    });
}

#[test]
fn a_removal_that_the_bucket_lacks_is_not_confirmed_when_it_is_repeated_either() {
    for is_team in [false, true] {
        play(1, calm(), async |world| {
            world.seal_each([1]).await;
            let team = world.team_statuses().await.remove(TEAM).name;
            let (node, name) = (world.any(), team.clone());
            let id = node.ask(async move |node| node.keys(&name).await).await.unwrap().unwrap().remove(0).id;
            let remove = async || {
                let (team, id) = (team.clone(), id.clone());
                node.ask(async move |node| match is_team {
                    true => node.delete_team(&team).await,
                    false => node.revoke_key(&team, &id).await,
                })
                .await
            };
            world.hold_checkpoints();
            for _ in 0..2 {
                assert!(matches!(remove().await, Some(Err(Error::Unavailable(_)))));
                assert!(world.is_shut_out(&world.clients.key(TEAM), &node).await);
            }
            world.bucket.release();
            assert!(matches!(remove().await, Some(Err(Error::NotFound(_)))));
            world.assert_a_restore_shuts_the_key_out().await;
        });
    }
}

#[test]
fn a_revocation_while_the_bucket_is_down_takes_effect_and_is_not_confirmed() {
    play(1, calm(), async |world| {
        let (node, key) = (world.any(), world.clients.key(TEAM));
        world.bucket.set_access(&node.addr, Access::Unreachable);
        let (began, known) = (world.sim.now(), key.clone());
        let revoke = async move |node: Node| {
            let id = node.authenticate(&known, Scope::Full).await?.key_id();
            node.revoke_key(&node.status().await?.teams[TEAM].name, &id).await
        };
        let outcome = node.ask(revoke).await.unwrap();
        assert!(matches!(&outcome, Err(Error::Unavailable(cause)) if cause.contains("out of use")), "{outcome:?}");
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
