//! Nodes that have a cluster's id, but not its bucket or its history, do it no harm.

use super::*;
use crate::bucket::Verb;

impl World {
    async fn go_on_with(&self, via: &Machine) {
        self.until("the loss is accepted", async || via.ask(async |node| node.accept_loss(true).await).await?.ok())
            .await;
    }

    /// Cuts two nodes off from the third and from the bucket, between a merge and its checkpoint. The third has missed the merge.
    async fn lose_a_zone_after_a_merge(&self) -> (Vec<Rc<Machine>>, Rc<Machine>) {
        self.seal_each(1..=3).await;
        let mut zone = self.machines();
        let third = zone.pop().unwrap();
        self.sim.power_loss(&third.addr);
        wait(10_000).await;
        // The checkpoint of the merge's start comes first. If it were on its way at the cut, it would still land.
        self.bucket.hold(|verb, path| verb == Verb::Put && path.contains("data/"));
        self.admin("a merge begins", async |node| node.compact().await).await;
        self.until_held().await;
        wait(7_000).await;
        let checkpoints = async || named(&self.bucket, "checkpoints").await;
        let before = checkpoints().await;
        self.bucket.release();
        let is_merged = || zone.iter().any(|machine| machine.counter("merged_bytes") > 0);
        while !is_merged() {
            wait(5).await;
        }
        zone.iter().for_each(|machine| self.bucket.set_access(&machine.addr, Access::Expired));
        self.isolate(&third);
        self.boot(&third);
        wait(30_000).await;
        assert_eq!(checkpoints().await.last(), before.last());
        (zone, third)
    }
}

#[test]
fn newcomers_on_a_copy_get_no_place_and_no_spans() {
    for knows_a_seed in [false, true] {
        play(1, calm(), async |world| {
            world.seal_each([1]).await;
            wait(5_000).await;
            let mut staging = world.newcomers(3, calm(), &world.bucket.copy());
            if knows_a_seed {
                staging.config.seeds = world.config.seeds.clone();
            }
            staging.machines().iter().for_each(|machine| staging.boot(machine));
            wait(30_000).await;
            assert_eq!(world.admin("the status is known", async |node| node.status().await).await.nodes.len(), 1);
            assert_eq!(world.spans_via(&staging.any()).await, None);
            staging.stop_all();
            world.seal_each([2]).await;
        });
    }
}

#[test]
fn a_drill_on_a_copy_is_followed_by_no_node_of_the_original() {
    play(3, calm(), async |world| {
        world.add_machine();
        world.start_all().await;
        world.seal_each([1]).await;
        let founder = world.machines()[2].clone();
        world.retire(&founder).await;
        world.stop_all();
        let mut drill = world.newcomers(1, calm(), &world.bucket.copy());
        let spare = drill.any();
        (*spare.name.borrow_mut(), drill.config.seeds) = (founder.addr.clone(), vec![founder.addr.clone()]);
        world.machines().iter().for_each(|caller| world.sim.resolve(&caller.addr, &founder.addr, &spare.addr));
        drill.boot(&spare);
        drill.go_on_with(&spare).await;
        drill.start_all().await;
        drill.stop_all();

        world.start_all().await;
        world.seal_each([2]).await;
        drill.start_all().await;
        for machine in world.machines() {
            world.sim.power_loss(&machine.addr);
            world.start_all().await;
            wait(10_000).await;
            assert_eq!(world.spans_via(&machine).await, Some([1, 2].map(span).into()));
        }

        // Nor does the drill's node change the original bucket, if it is given that.
        world.stop_all();
        drill.stop_all();
        drill.boot_on(&spare, &world.bucket);
        wait(60_000).await;
        assert!(spare.ready().is_err_and(|cause| cause.contains("another copy")));
        drill.stop_all();
        world.start_all().await;
        assert_eq!(world.spans_in(&world.bucket).await, [1, 2].map(span));
    });
}

#[test]
fn a_lost_leader_that_gets_the_bucket_back_deletes_nothing() {
    play(3, calm(), async |world| {
        let (zone, third) = world.lose_a_zone_after_a_merge().await;
        // The numbers of the first epoch start so.
        world.bucket.hold(|verb, path| verb == Verb::Put && path.contains("checkpoints/0/00000281"));
        world.go_on_with(&third).await;
        zone.iter().for_each(|machine| world.bucket.set_access(&machine.addr, Access::Full));
        wait(40_000).await;
        zone.iter().for_each(|machine| world.switch_off(machine));
        world.bucket.release();
        wait(60_000).await;
        assert_eq!(named(&world.bucket, "checkpoints").await.len(), 1);
        assert_eq!(world.spans_in(&world.bucket).await, [1, 2, 3].map(span));
    });
}

#[test]
fn the_fence_of_a_command_that_was_broken_off_goes_once_its_nodes_are_heard() {
    play(3, calm(), async |world| {
        let (zone, third) = world.lose_a_zone_after_a_merge().await;
        let is_fenced = async || named(&world.bucket, "fence").await.pop();
        tokio::select! {
            biased;
            _ = world.until("the group is fenced", is_fenced) => world.sim.power_loss(&third.addr),
            () = world.go_on_with(&third) => panic!("there was no fence"),
        }
        zone.iter().for_each(|machine| world.bucket.set_access(&machine.addr, Access::Full));
        wait(30_000).await;
        assert!(zone[0].ask(async |node| node.flush().await).await.unwrap().is_err());
        world.sim.heal();
        world.start_all().await;
        world.seal_each([4]).await;
        assert_eq!(is_fenced().await, None);
    });
}
