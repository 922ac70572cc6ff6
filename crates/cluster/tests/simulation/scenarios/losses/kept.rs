//! The extent of a seal whose segment is missing outlasts its first holders.

use object_store::ObjectStoreExt;

use super::*;

impl World {
    /// It leaves the checkpoints held.
    async fn lose_a_fresh_seal(&self) {
        self.save(TEAM, &[span(1)]).await;
        self.checkpoint_no_more().await;
        self.admin("a seal begins", async |node| node.compact().await).await;
        self.until_segments(1).await;
        for object in self.bucket.data().await {
            self.bucket.objects().delete(&object.location).await.unwrap();
        }
    }

    async fn lose_a_seal_before_its_checkpoint(&self) {
        self.lose_a_fresh_seal().await;
        self.bucket.release();
        wait(20_000).await;
        assert_eq!(self.unsealed().await, [span(1)]);
    }

    async fn unsealed(&self) -> Vec<Version> {
        let read = async |node: Node, caller, work| {
            let (mut reader, mut spans) = (node.read_unsealed(&caller, &work).await?, Vec::new());
            while let Some(chunk) = reader.next().await? {
                spans.extend(chunk.spans.iter().map(crate::clients::version).filter(|it| !Version::is_marker(&it.key)));
            }
            Ok(spans)
        };
        let rescue = async || self.request((TEAM, &self.any()), tidewrack_engine::Class::Search, read).await?.ok();
        self.until("the rescue is answered", rescue).await
    }
}

#[test]
fn a_kept_extent_outlasts_the_replacement_of_each_disk() {
    play(3, calm(), async |world| {
        world.lose_a_seal_before_its_checkpoint().await;
        for machine in world.machines() {
            world.sim.power_loss(&machine.addr);
            world.sim.disk(&machine.addr).wipe();
            world.start_all().await;
        }
        assert_eq!(world.unsealed().await, [span(1)]);
    });
}

#[test]
fn a_kept_extent_outlasts_the_drain_of_each_holder() {
    for nodes in [1, 3] {
        play(nodes, Config { replicas: Some(nodes), ..calm() }, async |world| {
            world.lose_a_seal_before_its_checkpoint().await;
            for machine in world.machines() {
                world.add_machine();
                world.start_all().await;
                world.retire(&machine).await;
            }
            assert_eq!(world.unsealed().await, [span(1)]);
        });
    }
}

#[test]
fn a_kept_extent_outlasts_a_drain_just_after_its_seal() {
    play(1, Config { replicas: Some(1), ..calm() }, async |world| {
        let old = world.any();
        world.lose_a_fresh_seal().await;
        world.add_machine();
        world.start_all().await;
        world.retire(&old).await;
        world.bucket.release();
        assert_eq!(world.unsealed().await, [span(1)]);
    });
}

#[test]
#[should_panic(expected = "bug 674")]
fn a_kept_extent_outlasts_new_disks_just_after_its_seal() {
    play_with_ledger_nodes(async |world, machines| {
        world.lose_a_fresh_seal().await;
        for holder in &machines[3..] {
            world.sim.power_loss(&holder.addr);
            world.sim.disk(&holder.addr).wipe();
            world.start_all().await;
        }
        world.bucket.release();
        let spans = tokio::time::timeout(seconds(60), world.unsealed()).await;
        assert_eq!(spans, Ok(vec![span(1)]), "bug 674: no node has it");
    });
}

#[test]
fn a_kept_extent_that_no_node_has_any_more_keeps_none_from_being_ready() {
    play_with_ledger_nodes(async |world, machines| {
        world.lose_a_seal_before_its_checkpoint().await;
        for holder in &machines[3..] {
            world.sim.power_loss(&holder.addr);
            world.sim.disk(&holder.addr).wipe();
        }
        world.start_all().await;
        world.add_machine();
        world.start_all().await;
        world.retire(&machines[3]).await;
    });
}

#[test]
fn a_kept_extent_outlasts_the_loss_of_every_voter() {
    play_with_ledger_nodes(async |world, machines| {
        world.lose_a_seal_before_its_checkpoint().await;
        world.switch_off(&machines[5]);
        world.lose_the_voters(&machines).await;
        wait(60_000).await;
        assert_eq!(world.unsealed().await, [span(1)]);
    });
}

#[test]
fn a_seal_whose_segment_is_there_is_let_go_after_the_loss_of_every_voter() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.lose_the_voters(&machines).await;
        wait(30_000).await;
        assert_eq!((world.unsealed().await, world.spans().await), (vec![], vec![span(1)]));
    });
}

/// Since its last checkpoint the team has had a merge, and then a seal of span 5. The objects of one of the two are gone.
/// A second team has a sealed span.
fn play_with_a_merge(lacks_merge: bool, scenario: impl AsyncFnOnce(&World)) {
    play(3, Config { ledger_groups: 1, ..calm() }, async |world| {
        world.add_team().await;
        world.save(1, &[span(1)]).await;
        world.seal_each(1..=3).await;
        wait(7_000).await;
        // A write that is held would land in the end, with the merge and without the seal. So they stop at the listing before it.
        world.bucket.hold(|verb, path| verb == Verb::List && path.contains("checkpoints"));
        for id in [4, 5] {
            let before = world.bucket.data().await;
            world.save(TEAM, &[span(id)]).await;
            tokio::time::timeout(seconds(3), world.any().ask(async |node| node.flush().await)).await.ok();
            world.until_segments(id - 3).await;
            let new = world.bucket.data().await.into_iter().filter(|object| !before.contains(object));
            for object in new.filter(|_| lacks_merge == (id == 4)) {
                world.bucket.objects().delete(&object.location).await.unwrap();
            }
        }
        world.cut_the_power();
        world.bucket.release();
        world.start_all().await;
        wait(30_000).await;
        scenario(world).await;
    });
}

#[test]
fn a_kept_extent_beside_a_merge_outlasts_the_replacement_of_each_disk() {
    for lacks_merge in [false, true] {
        play_with_a_merge(lacks_merge, async |world| {
            for machine in world.machines() {
                world.sim.power_loss(&machine.addr);
                world.sim.disk(&machine.addr).wipe();
                world.start_all().await;
            }
            assert_eq!(world.unsealed().await, [4, 5].map(span)[usize::from(!lacks_merge)..]);
        });
    }
}

#[test]
fn a_missing_seal_beside_a_merge_keeps_no_deletion_of_another_team_pending() {
    play_with_a_merge(false, async |world| {
        assert!(world.delete(1, &world.any(), span(1).key.trace).await);
        let is_purged = async || (world.team_statuses().await[1].deletions_pending == 0).then_some(());
        world.until("the deletion is done", is_purged).await;
    });
}

#[test]
fn a_missing_merge_that_stops_the_checkpoints_is_named_as_keeping_deleted_spans() {
    play_with_a_merge(true, async |world| {
        let cause = world.admin("the status is known", async |node| node.status().await).await.erasure_refused;
        assert!(cause.is_some_and(|cause| cause.contains("stores no other")));
    });
}
