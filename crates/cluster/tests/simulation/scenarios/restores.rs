//! A restore takes no bucket from a cluster that is running, and one that has lost its bucket loses nothing more.

mod copies;
mod given_up;
mod late;
mod races;
mod records;
mod relieved;
mod unawares;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use tidewrack_cluster::{Restore, backup, restore, undo_restore};

use super::*;
use crate::{
    bucket::{Access, Bucket},
    random::examine,
    spans::trace,
    world::SECRET,
};

const CONFIRMED: Restore =
    Restore { confirmed: true, without_damaged: false, quick: false, without_retention: false, unshared: false };

/// The bucket's objects with this in their names.
async fn named(bucket: &Bucket, part: &str) -> Vec<Path> {
    let all: Vec<_> = bucket.objects().list(None).map_ok(|object| object.location).try_collect().await.unwrap();
    all.into_iter().filter(|path| path.as_ref().contains(part)).collect()
}

/// Removes objects, and returns what puts them back.
async fn take_away(bucket: &Bucket, paths: Vec<Path>) -> impl Future<Output = ()> {
    let mut taken = Vec::<(Path, Bytes)>::new();
    for path in paths {
        taken.push((path.clone(), bucket.objects().get(&path).await.unwrap().bytes().await.unwrap()));
        bucket.objects().delete(&path).await.unwrap();
    }
    async move {
        for (path, bytes) in taken {
            bucket.objects().put(&path, bytes.into()).await.unwrap();
        }
    }
}

impl World {
    async fn try_restore_of(&self, bucket: &Bucket, asked: Restore) -> Result<String, String> {
        let seed = self.random(|rng| std::array::from_fn(|_| rng.bits() as u8));
        restore(&bucket.store(None), SECRET, seed, asked).await.map_err(|error| error.to_string())
    }

    async fn try_restore(&self) -> Result<String, String> {
        self.try_restore_of(&self.bucket, CONFIRMED).await
    }

    async fn try_undo_of(&self, bucket: &Bucket) -> Result<String, String> {
        undo_restore(&bucket.store(None), self.random(|rng| rng.bits())).await.map_err(|error| error.to_string())
    }

    async fn try_undo(&self) -> Result<String, String> {
        self.try_undo_of(&self.bucket).await
    }

    async fn try_backup(&self, to: &Bucket) -> Result<String, String> {
        let (from, random) = (self.bucket.store(None), self.random(|rng| rng.bits()));
        backup(&from, &to.store(None), random, false).await.map_err(|error| error.to_string())
    }

    fn stop_all(&self) {
        self.machines().iter().for_each(|machine| self.sim.power_loss(&machine.addr));
    }

    /// New machines for this bucket, which are not switched on yet. Clients keep their keys.
    fn newcomers(&self, seeds: usize, config: Config, bucket: &Bucket) -> Self {
        let prefix = format!("new{:x}-", self.random(|rng| rng.bits())).leak();
        let world = Self::new(&self.sim, prefix, seeds, config, bucket.clone());
        world.clients.inherit_keys(&self.clients);
        world
    }

    /// The spans that a new node finds, on a copy of a bucket that a restore has made ready.
    async fn spans_of_restored(&self, bucket: &Bucket) -> Vec<Version> {
        let world = self.newcomers(1, self.config.clone(), &bucket.copy());
        world.start_all().await;
        let spans = world.spans().await;
        world.stop_all();
        spans
    }

    /// The spans that a restore of a copy of the bucket brings back.
    async fn spans_in(&self, bucket: &Bucket) -> Vec<Version> {
        let copy = bucket.copy();
        self.try_restore_of(&copy, CONFIRMED).await.unwrap();
        self.spans_of_restored(&copy).await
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
            let others = machine.ask(async |node| {
                let team = &node.status().await.unwrap().teams[TEAM].name;
                let expiry = node.set_retention(team, Some(seconds(1))).await;
                [node.flush().await.map(drop), node.compact().await, expiry, node.delete_team(team).await]
            });
            for outcome in others.await.unwrap() {
                assert!(outcome.unwrap_err().to_string().contains("lost its bucket"));
            }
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
        assert_eq!(world.spans_via(&world.any()).await, None);
        world.clients.rescuing.set(true);
        assert_eq!((world.spans().await, restored.spans().await), (vec![span(1), span(2)], vec![span(1)]));
    });
}

#[test]
fn a_cluster_whose_bucket_was_emptied_saves_nothing_until_it_is_put_back() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        wait(10_000).await;
        let (kept, objects) = (world.bucket.copy(), world.bucket.objects());
        let all = named(&world.bucket, "").await;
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
