//! Each copy is in exactly one place, nothing that is needed leaves the bucket, and nothing else stays.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering},
};

use object_store::ObjectStoreExt;

use super::*;
use crate::{
    bucket::Verb,
    random::{examine, examine_restored, flush_now},
    spans::trace,
};

/// The job that made an object, which its name tells.
fn job(path: &str) -> &str {
    &path[path.len() - 16..path.len() - 8]
}

impl World {
    /// Flushes, and holds the uploads of the job after that seal.
    pub(super) async fn hold_the_merge_after_one_seal(&self) {
        let seal = OnceLock::new();
        self.bucket.hold(move |verb, path| {
            verb == Verb::Put && path.starts_with("data") && seal.get_or_init(|| job(path).to_owned()) != job(path)
        });
        self.flush().await;
        self.until_held().await;
    }
}

#[test]
fn a_sealer_that_was_presumed_dead_cannot_swap_too() {
    play_every_cast(calm(), async |world, [slow, other, _]| {
        world.save(TEAM, &[span(1)]).await;
        let first = OnceLock::new();
        world.bucket.hold(move |verb, path| {
            verb == Verb::Put && path.starts_with("data") && first.get_or_init(|| job(path).to_owned()) == job(path)
        });
        tokio::join!(world.flush_via(&other), async {
            world.until_held().await;
            world.isolate(&slow);
            wait(6_000).await;
            world.let_everything_pass();
        });
        wait(5_000).await;
        assert_eq!(world.spans().await, [span(1)]);
        assert_eq!(world.team_statuses().await[0].segments, 1);
        // What the loser uploaded is collected.
        examine(world, true).await;
    });
}

#[test]
fn all_that_was_flushed_can_be_restored_at_once() {
    play(3, calm(), async |world| {
        world.save(TEAM, &[span(1), Version::new(2, 1, 0)]).await;
        assert!(world.delete(TEAM, &world.any(), trace(2)).await);
        let (flushed, bucket) = flush_now(world).await;
        examine_restored(world, flushed, bucket).await;
    });
}

#[test]
fn nothing_is_deleted_while_the_stored_checkpoint_needs_it() {
    play(3, calm(), async |world| {
        world.seal_each(1..=3).await;
        let flushed = world.now();
        world.save(TEAM, &[span(4)]).await;
        world.hold_the_merge_after_one_seal().await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.contains("checkpoints"));
        world.until_segments(1).await;
        wait(120_000).await;
        examine_restored(world, flushed, world.bucket.copy()).await;
    });
}

#[test]
fn a_sweep_spares_the_uploads_of_a_job_that_can_still_commit() {
    play(3, calm(), async |world| {
        // A new leader sweeps after 25 s. By then one of the seal's two objects has long been stored.
        wait(12_000).await;
        world.save(TEAM, &[span(1)]).await;
        let (first, sweeps) = (OnceLock::new(), Arc::new(AtomicU64::new(0)));
        let seen = sweeps.clone();
        world.bucket.hold(move |verb, path| {
            seen.fetch_add(u64::from(verb == Verb::List && path == "data"), Ordering::Relaxed);
            verb == Verb::Put && path.starts_with("data") && first.get_or_init(|| path.to_owned()) != path
        });
        tokio::join!(world.flush(), async {
            world.until("the bucket is swept", async || (sweeps.load(Ordering::Relaxed) > 0).then_some(())).await;
            wait(1_000).await;
            world.bucket.release();
        });
        assert_eq!(world.total("failed_jobs"), 0);
        assert_eq!(world.bucket.data_bytes().await, world.team_statuses().await[0].stored_bytes);
    });
}

#[test]
fn a_restore_brings_back_a_span_whose_replacement_was_not_sealed() {
    play(3, calm(), async |world| {
        world.seal_each(1..=3).await;
        let flushed = world.now();
        world.save(TEAM, &[span(4)]).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        // The replacement is in the ledger, and in an open extent, when the merge begins.
        tokio::join!(world.flush(), async {
            world.until_held().await;
            world.save(TEAM, &[finished(span(1))]).await;
            world.bucket.release();
        });
        world.until_segments(1).await;
        wait(10_000).await;
        examine_restored(world, flushed, world.bucket.copy()).await;
    });
}

#[test]
fn a_corrupt_or_missing_object_gives_an_error_or_the_right_answer() {
    play(1, calm(), async |world| {
        world.save(TEAM, &[1, 2, 3].map(span)).await;
        world.flush().await;
        let (objects, node) = (world.bucket.objects(), world.any());
        let mut refused = 0;
        for path in world.bucket.data().await.into_iter().map(|object| object.location) {
            let Ok(intact) = objects.get(&path).await else { continue };
            let intact = intact.bytes().await.unwrap();
            for at in (0..intact.len()).step_by(intact.len() / 60 + 1).map(Some).chain([None]) {
                let mut damaged = intact.to_vec();
                at.inspect(|&at| damaged[at] ^= 2);
                objects.put(&path, damaged.into()).await.unwrap();
                if at.is_none() {
                    objects.delete(&path).await.unwrap();
                }
                world.restart_all().await;
                refused += u32::from(world.spans_via(&node).await.is_none());
                world.read_trace(TEAM, &node, trace(1)).await;
            }
            objects.put(&path, intact.into()).await.unwrap();
        }
        assert!(refused > 0);
        assert_eq!(world.spans().await, [1, 2, 3].map(span));
    });
}

#[test]
fn expired_spans_leave_searches_and_then_the_bucket() {
    play(3, busy_config(), async |world| {
        world.seal_each([1, 2]).await;
        let name = world.team_statuses().await.remove(0).name;
        let set = world.any().ask(async move |node| node.set_retention(&name, Some(seconds(30))).await).await;
        assert_eq!((set, world.spans().await.len()), (Some(Ok(())), 2));
        wait(40_000).await;
        world.save(TEAM, &[span(1)]).await;
        assert_eq!(world.spans().await, []);
        world.until("the bucket is empty", async || world.bucket.data().await.is_empty().then_some(())).await;
        // The checker knows nothing of retention.
        world.clients.history(TEAM).reads.clear();
    });
}

#[test]
fn a_store_that_is_down_for_minutes_loses_nothing() {
    play(3, busy_config(), async |world| {
        world.seal_each([1]).await;
        let write = async {
            let mut refused = 0;
            for id in 2..180 {
                refused += u32::from(!world.write(TEAM, &world.any(), &[Version::new(2, id, id << 32)]).await);
                world.spans_via(&world.any()).await;
                wait(1_000).await;
            }
            refused
        };
        let ((), refused) = tokio::join!(world.bucket.outage(seconds(180)), write);
        assert_eq!(refused, 0, "the disks and the ledger have room");
        examine(world, true).await;
    });
}

#[test]
fn a_flush_is_refused_in_time_while_the_store_is_down() {
    play(3, calm(), async |world| {
        world.save(TEAM, &[span(1)]).await;
        let flush = async { tokio::time::timeout(seconds(5), world.any().ask(async |node| node.flush().await)).await };
        let refusal = tokio::join!(world.bucket.outage(seconds(10)), flush).1.unwrap().unwrap().unwrap_err();
        assert!(refusal.to_string().contains("the bucket does not answer"), "{refusal}");
        world.flush().await;
    });
}

#[test]
fn an_object_that_is_put_back_is_merged_and_purged_again() {
    play(1, calm(), async |world| {
        world.save(TEAM, &[span(1), Version::new(2, 1, 0)]).await;
        world.flush().await;
        let (backup, objects) = (world.bucket.copy(), world.bucket.objects());
        for object in backup.data().await {
            objects.delete(&object.location).await.unwrap();
        }
        world.restart_all().await;
        world.until("it is deleted", async || world.delete(TEAM, &world.any(), trace(2)).await.then_some(())).await;
        let status = async || world.team_statuses().await.remove(0);
        world.until("the damage is listed", async || status().await.damaged_objects.pop()).await;
        wait(310_000).await;
        for object in backup.data().await {
            let bytes = backup.objects().get(&object.location).await.unwrap().bytes().await.unwrap();
            objects.put(&object.location, bytes.into()).await.unwrap();
        }
        wait(310_000).await;
        assert_eq!((status().await.damaged_objects.len(), status().await.deletions_pending), (0, 0));
        assert_eq!(world.spans().await, [span(1)]);
    });
}

#[test]
fn deletions_finish_while_more_keep_coming() {
    play(1, calm(), async |world| {
        world.save(TEAM, &Vec::from_iter((1..=200).map(|number| Version::new(number, 1, 0)))).await;
        world.flush().await;
        for number in 1..=200 {
            assert!(world.delete(TEAM, &world.any(), trace(number)).await);
            wait(300).await;
        }
        let pending = world.team_statuses().await[0].deletions_pending;
        assert!(pending < 50, "every search is sent {pending} deleted traces");
    });
}
