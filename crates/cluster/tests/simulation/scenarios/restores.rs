//! A restore takes no bucket from a cluster that is running, and one that has lost its bucket loses nothing more.

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use tidewrack_cluster::{Restore, restore, undo_restore};

use super::*;
use crate::{bucket::Access, random::examine, spans::trace, world::SECRET};

impl World {
    async fn try_restore(&self) -> Result<String, String> {
        let asked = Restore { confirmed: true, ..Restore::default() };
        let seed = self.random(|rng| std::array::from_fn(|_| rng.bits() as u8));
        restore(&self.bucket.store(None), SECRET, seed, asked).await.map_err(|error| error.to_string())
    }

    async fn try_undo(&self) -> Result<String, String> {
        undo_restore(&self.bucket.store(None), 1).await.map_err(|error| error.to_string())
    }

    /// Restores while no node can know of it.
    async fn restore_unnoticed(&self) {
        self.machines().iter().for_each(|machine| self.bucket.set_access(&machine.addr, Access::Expired));
        self.try_restore().await.unwrap();
    }

    async fn assert_shut(&self, advice: &str) {
        self.machines().iter().for_each(|machine| self.bucket.set_access(&machine.addr, Access::Full));
        wait(3_000).await;
        for machine in self.machines() {
            assert!(machine.ready().is_err_and(|cause| cause.contains(advice)), "{:?}", machine.ready());
            assert!(!self.write(TEAM, &machine, &[span(1)]).await && !self.delete(TEAM, &machine, trace(7)).await);
            assert!(machine.ask(async |node| node.flush().await).await.unwrap().is_err());
        }
    }
}

#[test]
fn a_restore_is_refused_while_any_node_runs() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        for machine in world.machines() {
            let refusal = world.try_restore().await.unwrap_err();
            assert!(refusal.contains("is running on this bucket"), "{refusal}");
            world.sim.power_loss(&machine.addr);
        }
        world.start_all().await;
        assert_eq!(world.spans().await, [1, 2].map(span));
        examine(world, true).await;
    });
}

#[test]
fn a_cluster_whose_bucket_was_taken_stops_acknowledging_and_gets_it_back_whole() {
    play(3, calm(), async |world| {
        assert!(world.try_undo().await.unwrap_err().contains("no restore to undo"));
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        world.restore_unnoticed().await;
        world.restore_unnoticed().await;
        world.assert_shut("restore --undo").await;
        let stopped = world.any();
        world.sim.power_loss(&stopped.addr);
        world.boot(&stopped);
        assert!(world.until("it refuses to start", async || stopped.mismatch()).await.contains("restore --undo"));

        world.try_undo().await.unwrap();
        world.boot(&stopped);
        world.start_all().await;
        world.seal_each([3]).await;
        assert_eq!(world.spans().await, [1, 2, 3].map(span));
        assert_eq!(world.restore("restored", world.bucket.copy(), false).await.spans().await, [1, 2, 3].map(span));
    });
}

#[test]
fn once_the_restored_cluster_has_started_the_old_one_still_gives_out_its_spans() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.save(TEAM, &[span(2)]).await;
        let restored = world.restore("restored", world.bucket.clone(), false).await;
        assert!(world.try_undo().await.is_err());
        world.machines().iter().for_each(|machine| world.boot(machine));
        world.assert_shut("tidewrack export").await;
        assert_eq!((world.spans().await, restored.spans().await), (vec![span(1), span(2)], vec![span(1)]));
    });
}

#[test]
fn a_cluster_whose_bucket_was_emptied_saves_nothing_until_it_is_put_back() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        wait(10_000).await;
        let (kept, objects) = (world.bucket.copy(), world.bucket.objects());
        let all: Vec<_> = objects.list(None).map_ok(|object| object.location).try_collect().await.unwrap();
        for path in &all {
            objects.delete(path).await.unwrap();
        }
        world.assert_shut("put the bucket's objects back").await;
        for path in &all {
            objects.put(path, kept.objects().get(path).await.unwrap().bytes().await.unwrap().into()).await.unwrap();
        }
        world.seal_each([2]).await;
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}
