//! The store's name leads running nodes to a replica, and no last copy of a span goes.

use super::*;

#[test]
fn nothing_is_given_up_for_what_one_node_has_stored_in_a_replica() {
    for stray in 0..3 {
        play(3, calm(), async |world| {
            world.seal_each([1]).await;
            wait(25_000).await;
            let (stray, other) = (world.machines()[stray].addr.clone(), world.machines()[(stray + 1) % 3].clone());
            world.bucket.lead(&stray, &world.bucket.copy());
            world.save_via(&other, &[span(2)]).await;
            world.flush_via(&other).await;
            assert_eq!(world.spans_in(&world.bucket).await, [1, 2].map(span));
            world.bucket.lead(&stray, &world.bucket);
            world.start_all().await;
        });
    }
}

impl World {
    /// Returns a replica from before the merge, and the objects that it lacks.
    async fn merge_three_seals(&self) -> (Bucket, Vec<Path>) {
        self.seal_each(1..=3).await;
        let replica = self.bucket.copy();
        self.admin("a merge begins", async |node| node.compact().await).await;
        self.until_segments(1).await;
        self.flush().await;
        let (old, mut new) = (named(&replica, "data/").await, named(&self.bucket, "data/").await);
        new.retain(|path| !old.contains(path));
        (replica, new)
    }

    fn fail_over_to(&self, replica: &Bucket) {
        self.machines().iter().for_each(|machine| self.bucket.lead(&machine.addr, replica));
    }
}

#[test]
fn a_replica_that_lacks_a_merge_can_still_be_restored() {
    for restarts in [false, true] {
        play(3, calm(), async |world| {
            let (replica, _) = world.merge_three_seals().await;
            world.fail_over_to(&replica);
            if restarts {
                world.restart_all().await;
            }
            wait(120_000).await;
            assert_eq!(world.spans_in(&replica).await, [1, 2, 3].map(span));
        });
    }
}

#[test]
fn a_merges_inputs_stay_until_its_output_has_followed_its_checkpoint() {
    play(3, calm(), async |world| {
        let (before, outputs) = world.merge_three_seals().await;
        let replica = world.bucket.copy();
        let catch_up = take_away(&replica, outputs.clone()).await;
        world.fail_over_to(&replica);
        wait(120_000).await;
        assert_eq!(named(&replica, "data/").await, named(&before, "data/").await);
        catch_up.await;
        let inputs = named(&before, "data/").await;
        let are_gone = async || named(&replica, "data/").await.iter().all(|it| !inputs.contains(it)).then_some(());
        world.until("the inputs are deleted", are_gone).await;
    });
}

#[test]
#[should_panic(expected = "bug 675")]
fn a_restore_takes_a_merges_inputs_if_only_its_checkpoint_has_followed() {
    play(3, calm(), async |world| {
        let (before, outputs) = world.merge_three_seals().await;
        let (replica, spans) = (world.bucket.copy(), world.spans().await);
        drop(take_away(&replica, outputs).await);
        assert_eq!((named(&replica, "data/").await, spans.len()), (named(&before, "data/").await, 3));
        let restored = world.restore("r", replica, true).await;
        assert_eq!(restored.spans().await, spans, "bug 675: they are given up");
    });
}

#[test]
fn no_seal_into_a_replica_counts_while_a_third_node_is_down() {
    // It is a matter of chance which of the two compares first.
    for round in 0..8 {
        play(3, calm(), async |world| {
            world.seal_each([1]).await;
            world.sim.power_loss(&world.machines()[2].addr);
            wait(25_000 + 1_300 * round).await;
            world.save(TEAM, &[span(2)]).await;
            let stray = world.machines()[round as usize % 2].clone();
            world.bucket.lead(&stray.addr, &world.bucket.copy());
            for _ in 0..3 {
                stray.ask(async |node| node.flush().await).await;
                wait(5_000).await;
            }
            world.bucket.lead(&stray.addr, &world.bucket);
            world.start_all().await;
            world.flush().await;
            assert_eq!(world.spans_in(&world.bucket).await, [1, 2].map(span));
        });
    }
}

#[test]
#[should_panic(expected = "bug 303")]
fn what_all_nodes_have_sealed_in_a_replica_is_found_once_they_are_led_back() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.fail_over_to(&world.bucket.copy());
        world.seal_each([2]).await;
        wait(30_000).await;
        world.fail_over_to(&world.bucket);
        world.restart_all().await;
        wait(30_000).await;
        let flushed = world.any().ask(async |node| node.flush().await.map(drop)).await.unwrap();
        assert!(!matches!(flushed, Err(tidewrack_cluster::Error::Damaged(_))), "bug 303: {flushed:?}");
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}
