//! The extent of a seal whose segment is missing outlasts its first holders.

use object_store::ObjectStoreExt;

use super::*;

impl World {
    async fn lose_a_seal_before_its_checkpoint(&self) {
        self.save(TEAM, &[span(1)]).await;
        self.checkpoint_no_more().await;
        self.admin("a seal begins", async |node| node.compact().await).await;
        self.until_segments(1).await;
        for object in self.bucket.data().await {
            self.bucket.objects().delete(&object.location).await.unwrap();
        }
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
