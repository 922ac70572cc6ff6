//! No request that lands late, and no command that was paused, costs a flushed span.

use std::pin::{Pin, pin};

use futures::{FutureExt, future::LocalBoxFuture};
use tokio::time::timeout;

use super::*;

/// Runs a command for so long, and says how it ended if it has.
async fn run_for<T>(millis: u64, command: Pin<&mut impl Future<Output = T>>) -> Option<T> {
    timeout(Duration::from_millis(millis), command).await.ok()
}

impl World {
    /// Flushes a span, merges it with the others, and waits until the objects that had those are gone.
    async fn replace_all_objects(&self, id: u64) {
        let before = self.bucket.data().await;
        self.seal_each([id]).await;
        self.admin("a merge starts", async |node| node.compact().await).await;
        let are_gone = async || self.bucket.data().await.iter().all(|object| !before.contains(object)).then_some(());
        self.until("the old objects are deleted", are_gone).await;
    }

    /// Stops the cluster, and sees that it starts and that a restore is whole after any one of the requests so far.
    async fn survives_each_echo(&self, spans: &[Version]) {
        self.stop_all();
        for bucket in self.bucket.after_each_echo().await {
            assert_eq!(self.spans_in(&bucket).await, spans);
            self.boot_on(&self.any(), &bucket);
            assert_eq!(self.spans().await, spans);
            self.stop_all();
        }
    }
}

#[test]
fn no_request_of_a_restore_or_its_undo_does_harm_later() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        world.stop_all();
        world.bucket.keep_echoes();
        world.try_restore().await.unwrap();
        world.try_undo().await.unwrap();
        world.survives_each_echo(&[span(1)]).await;
    });
}

#[test]
fn no_request_of_a_restore_that_gave_up_harms_the_cluster_of_the_next() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        world.stop_all();
        world.bucket.keep_echoes();
        for _ in 0..2 {
            world.try_restore().await.unwrap();
        }
        let new = world.newcomers(1, calm(), &world.bucket);
        new.start_all().await;
        new.replace_all_objects(2).await;
        new.survives_each_echo(&[1, 2].map(span)).await;
    });
}

#[test]
fn no_request_of_a_backup_that_mends_damaged_uploads_does_harm_later() {
    play(1, calm(), async |world| {
        world.seal_each(1..=3).await;
        let copy = Bucket::new(world.sim.rng());
        copy.keep_echoes();
        copy.corrupt_uploads(0.5);
        world.until("a backup succeeds", async || world.try_backup(&copy).await.ok()).await;
        for bucket in copy.after_each_echo().await {
            assert_eq!(world.spans_in(&bucket).await, [1, 2, 3].map(span));
        }
    });
}

/// Plays a race once for each stage at which a command can be paused, until `race` says that it had already ended.
/// Nothing happens in the first `from` milliseconds.
fn at_each_stage(from: u64, race: impl AsyncFn(&World, u64) -> bool) {
    let has_ended = |&millis: &u64| {
        play(1, calm(), async |world| {
            world.seal_each([1]).await;
            race(world, millis).await
        })
    };
    assert!((from..).step_by(60).find(has_ended) > Some(from));
}

/// The same for a restore of a stopped cluster, which `race` gets while it is paused.
fn at_each_stage_of_a_restore(race: impl AsyncFn(&World, LocalBoxFuture<'_, Result<String, String>>)) {
    at_each_stage(6_000, async |world, millis| {
        world.stop_all();
        let mut paused = world.try_restore().boxed_local();
        if run_for(millis, Pin::new(&mut paused)).await.is_some() {
            return true;
        }
        wait(200).await;
        race(world, paused).await;
        false
    });
}

#[test]
fn a_paused_restore_loses_to_the_old_cluster_that_has_gone_on() {
    at_each_stage_of_a_restore(async |world, paused| {
        let node = world.any();
        world.boot(&node);
        let has_started = async || node.ready().is_ok().then_some(true).or(node.mismatch().map(|_| false));
        if world.until("it starts or is refused", has_started).await {
            world.replace_all_objects(2).await;
            world.stop_all();
            assert!(paused.await.is_err());
            assert_eq!(world.spans_in(&world.bucket).await, [1, 2].map(span));
        } else {
            paused.await.unwrap();
            assert_eq!(world.spans_of_restored(&world.bucket).await, [span(1)]);
        }
    });
}

#[test]
fn a_paused_restore_loses_to_the_cluster_of_a_later_one() {
    at_each_stage_of_a_restore(async |world, paused| {
        let new = world.restore("new", world.bucket.clone(), false).await;
        new.replace_all_objects(2).await;
        _ = paused.await;
        new.restart_all().await;
        assert_eq!(world.spans_in(&world.bucket).await, [1, 2].map(span));
    });
}

#[test]
fn of_an_undo_and_the_new_clusters_founders_only_one_succeeds() {
    at_each_stage(6_000, async |world, millis| {
        world.stop_all();
        world.try_restore().await.unwrap();
        let mut paused = pin!(world.try_undo());
        if run_for(millis, paused.as_mut()).await.is_some() {
            return true;
        }
        let new = world.newcomers(1, calm(), &world.bucket);
        let has_started = timeout(seconds(20), new.start_all()).await.is_ok();
        if has_started {
            new.seal_each([2]).await;
        }
        new.stop_all();
        assert_eq!(paused.await.is_err(), has_started);
        assert_eq!(world.spans_in(&world.bucket).await, [1, 2].map(span)[..=usize::from(has_started)]);
        false
    });
}

#[test]
fn a_backup_beside_a_restore_of_its_destination_leaves_that_whole() {
    for is_backup_paused in [false, true] {
        at_each_stage(0, async |world, millis| {
            let copy = Bucket::new(world.sim.rng());
            world.try_backup(&copy).await.unwrap();
            world.replace_all_objects(2).await;
            let (mut backup, mut restore) =
                (pin!(world.try_backup(&copy)), pin!(world.try_restore_of(&copy, CONFIRMED)));
            let (backed_up, restored) = if is_backup_paused {
                let None = run_for(millis, backup.as_mut()).await else { return true };
                let restored = restore.await;
                (backup.await, restored)
            } else {
                let None = run_for(millis, restore.as_mut()).await else { return true };
                (backup.await, restore.await)
            };
            let spans =
                if restored.is_ok() { world.spans_of_restored(&copy).await } else { world.spans_in(&copy).await };
            assert!(spans == [1, 2].map(span) || (spans == [span(1)] && backed_up.is_err()), "{spans:?}");
            false
        });
    }
}
