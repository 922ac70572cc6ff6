//! A store that damages, loses or is slow to list objects costs no span, and status says what is left.

use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use tidewrack_cluster::{Error, Restore, Scope, TeamStatus, backup, restore};

use super::*;
use crate::{
    bucket::{Bucket, Verb},
    random::{examine_restored, flush_now},
    spans::trace,
};

impl World {
    async fn status(&self) -> TeamStatus {
        self.team_statuses().await.remove(0)
    }

    /// Seals a span, and returns its segment and directory.
    pub(super) async fn seal_objects(&self, id: u64) -> [Path; 2] {
        let before = self.bucket.data().await;
        self.seal_each([id]).await;
        let new = self.bucket.data().await.into_iter().filter(|object| !before.contains(object));
        let mut new: Vec<_> = new.map(|object| object.location).collect();
        new.sort_by_key(|path| path.filename().map(String::from));
        new.try_into().unwrap()
    }
}

pub(super) async fn flip(bucket: &Bucket, path: &Path) {
    let mut bytes = bucket.objects().get(path).await.unwrap().bytes().await.unwrap().to_vec();
    bytes[0] ^= 1;
    bucket.objects().put(path, bytes.into()).await.unwrap();
}

pub(super) async fn copy(from: &Bucket, to: &Bucket, path: &Path) {
    let bytes = from.objects().get(path).await.unwrap().bytes().await.unwrap();
    to.objects().put(path, bytes.into()).await.unwrap();
}

async fn names(bucket: &Bucket) -> Vec<Path> {
    futures::StreamExt::collect::<Vec<_>>(bucket.objects().list(None))
        .await
        .into_iter()
        .map(|object| object.unwrap().location)
        .collect()
}

async fn try_restore(bucket: &Bucket) -> Result<String, String> {
    let asked = Restore { confirmed: true, ..Restore::default() };
    restore(&bucket.store(None), "secret", [0; 32], asked).await.map_err(|error| error.to_string())
}

#[test]
fn uploads_that_are_damaged_unnoticed_replace_nothing() {
    play(3, calm(), async |world| {
        world.bucket.corrupt_uploads(0.3);
        for id in 1..=9 {
            world.seal_each([id]).await;
            try_restore(&world.bucket.copy()).await.unwrap();
        }
        wait(60_000).await;
        assert!(world.total("failed_jobs") > 0 && world.total("merges") > 0);
        let (flushed, bucket) = flush_now(world).await;
        world.restart_all().await;
        assert_eq!(world.spans().await, Vec::from_iter((1..=9).map(span)));
        examine_restored(world, flushed, bucket).await;
    });
}

#[test]
fn damage_that_a_search_finds_shows_in_status_and_metrics() {
    play(3, calm(), async |world| {
        let [segment, _] = world.seal_objects(1).await;
        flip(&world.bucket, &segment).await;
        world.restart_all().await;
        assert_eq!(world.spans_via(&world.any()).await, None);
        wait(10_000).await;
        assert_eq!(world.status().await.damaged_objects, [segment.filename().unwrap()]);
        assert!(world.total("damage_found") > 0);
        assert_eq!(world.machines().iter().map(|machine| machine.metric("damaged_objects")).sum::<u64>(), 1);
    });
}

#[test]
fn a_directory_is_dropped_only_if_it_stays_missing_from_a_bucket_that_is_there() {
    // A moment's 404; a long one for everything, as from a proxy; a real loss.
    for (millis, everything, dropped) in [(2_500, false, false), (30_000, true, false), (30_000, false, true)] {
        play(1, calm(), async |world| {
            let [_, directory] = world.seal_objects(1).await;
            world.seal_each([2, 3]).await;
            world.restart_all().await;
            let intact = world.bucket.copy();
            let hidden = if everything { names(&intact).await } else { vec![directory.clone()] };
            for path in &hidden {
                world.bucket.objects().delete(path).await.unwrap();
            }
            let asked = std::sync::Arc::new(std::sync::OnceLock::new());
            let seen = asked.clone();
            world.bucket.hold(move |_, path| {
                if path == directory.as_ref() {
                    seen.get_or_init(|| ());
                }
                false
            });
            let (node, mut question) = (world.any(), Question::everything());
            question.filter.trace = Some(trace(1));
            tokio::join!(world.search(TEAM, &node, question), wait(millis));
            assert!(asked.get().is_some());
            for path in &hidden {
                copy(&intact, &world.bucket, path).await;
            }
            wait(20_000).await;
            assert_eq!((world.total("damage_found"), world.total("merges") > 0), (dropped.into(), dropped));
            assert_eq!(world.total("merged_bytes"), 0, "no segment is written again for its filter");
            assert_eq!(world.spans().await, [1, 2, 3].map(span));
        });
    }
}

#[test]
fn a_deletion_is_pending_until_its_objects_have_left_the_bucket() {
    for (listing, held) in [(6, None), (0, Some(Verb::Delete)), (0, Some(Verb::List))] {
        play(3, calm(), async |world| {
            world.save(TEAM, &[Version::new(2, 1, 0)]).await;
            let [segment, _] = world.seal_objects(1).await;
            world.bucket.slow_listings(seconds(listing));
            world.bucket.hold(move |verb, _| Some(verb) == held);
            assert!(world.delete(TEAM, &world.any(), trace(2)).await);
            let release = async {
                // Longer than the ledger remembers replaced objects.
                wait(if held.is_some() { 400_000 } else { 0 }).await;
                world.bucket.release();
            };
            let done = async {
                let finished = async || {
                    wait(1_000).await;
                    (world.status().await.deletions_pending == 0).then_some(())
                };
                world.until_within(seconds(500), "the deletion is done", finished).await;
                assert!(world.bucket.objects().head(&segment).await.is_err());
            };
            tokio::join!(release, done);
        });
    }
}

#[test]
fn a_deletion_also_waits_for_what_a_failed_seal_left_behind() {
    play(1, calm(), async |world| {
        // Past a new leader's first sweep.
        wait(40_000).await;
        world.save(TEAM, &[span(1)]).await;
        world.bucket.corrupt_uploads(1.0);
        tokio::join!(world.flush(), async {
            world.until("a seal fails", async || (world.total("failed_jobs") > 0).then_some(())).await;
            world.bucket.corrupt_uploads(0.0);
        });
        let holding = world.bucket.data().await;
        assert!(holding.len() > 2 && world.delete(TEAM, &world.any(), trace(1)).await);
        world.until("it is done", async || (world.status().await.deletions_pending == 0).then_some(())).await;
        assert!(world.bucket.data().await.iter().all(|object| !holding.contains(object)));
    });
}

#[test]
fn a_restore_goes_on_without_segments_only_when_told() {
    // Every 2 s the leader buries the copies whose replacements are sealed. One of these flushes is done before that.
    assert!([0, 1_000].map(restore_without_segments_after).contains(&true));
}

/// Returns whether the bucket still had the copy that a lost segment replaces.
fn restore_without_segments_after(pause_ms: u64) -> bool {
    play(3, calm(), async |world| {
        let [_, directory] = world.seal_objects(1).await;
        let [missing, _] = world.seal_objects(2).await;
        wait(pause_ms).await;
        world.save(TEAM, &[finished(span(1))]).await;
        let [corrupt, _] = world.seal_objects(3).await;
        let bucket = world.bucket.copy();
        bucket.objects().delete(&directory).await.unwrap();
        let report = try_restore(&bucket.copy()).await.unwrap();
        let has_old_copy = report.contains("about 8 spans");
        assert!(
            report.contains("The bucket is ready") && (has_old_copy || report.contains("about 7 spans")),
            "{report}"
        );

        bucket.objects().delete(&missing).await.unwrap();
        flip(&bucket, &corrupt).await;
        let before = names(&bucket).await;
        let refusal = try_restore(&bucket).await.unwrap_err();
        assert!([missing, corrupt].iter().all(|path| refusal.contains(path.filename().unwrap())), "{refusal}");
        assert_eq!(names(&bucket).await, before);

        let restored = world.restore("restored", bucket, true).await;
        assert_eq!(restored.spans().await, Vec::from_iter(has_old_copy.then_some(span(1))));
        restored.save(TEAM, &[finished(span(1)), span(2)]).await;
        assert_eq!(restored.spans().await, [finished(span(1)), span(2)]);
        has_old_copy
    })
}

#[test]
fn a_restore_notices_a_lost_checkpoint_and_passes_over_a_damaged_one_only_if_nothing_has_relied_on_it() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        let (flushed, bucket) = flush_now(world).await;
        let checkpoint = names(&bucket).await.into_iter().find(|path| path.as_ref().contains("checkpoints")).unwrap();
        let lost = bucket.copy();
        lost.objects().delete(&checkpoint).await.unwrap();
        assert!(try_restore(&lost).await.unwrap_err().contains("no whole checkpoint"));

        let (folder, _) = checkpoint.as_ref().rsplit_once('/').unwrap();
        bucket.objects().put(&format!("{folder}/{:020}", 1_000).into(), "damaged".into()).await.unwrap();
        // Without any record of what was relied on, it may have been.
        let unrecorded = bucket.copy();
        for record in names(&bucket).await.into_iter().filter(|path| path.as_ref().contains("/relied/")) {
            unrecorded.objects().delete(&record).await.unwrap();
        }
        assert!(try_restore(&unrecorded).await.unwrap_err().contains("newest checkpoint of ledger group 0 is corrupt"));
        crate::random::examine_remains(world, flushed, &world.restore("restored", bucket, false).await).await;
    });
}

#[test]
fn no_late_write_makes_an_older_checkpoint_pass_for_a_corrupt_one() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        let earlier = world.bucket.copy();
        world.seal_each([2]).await;
        let (bucket, kept) = (world.bucket.copy(), names(&world.bucket).await);
        assert_eq!(kept.iter().filter(|path| path.as_ref().contains("/relied/0/")).count(), 1);
        flip(&bucket, kept.iter().find(|path| path.as_ref().contains("/checkpoints/0/")).unwrap()).await;
        for path in names(&earlier).await.into_iter().filter(|path| !kept.contains(path)) {
            let bytes = earlier.objects().get(&path).await.unwrap().bytes().await.unwrap();
            bucket.objects().put(&path, bytes.into()).await.unwrap();
        }
        assert!(try_restore(&bucket).await.unwrap_err().contains("newest checkpoint of ledger group 0 is corrupt"));
    });
}

#[test]
fn only_a_refusal_for_a_damaged_segment_says_that_retrying_cannot_help() {
    for damage in ["missing", "corrupt", "out of reach"] {
        play(3, calm(), async |world| {
            let [segment, _] = world.seal_objects(1).await;
            match damage {
                "missing" => world.bucket.objects().delete(&segment).await.unwrap(),
                "corrupt" => flip(&world.bucket, &segment).await,
                _ => world.bucket.hold(move |_, path| path == segment.as_ref()),
            }
            world.restart_all().await;
            for machine in world.machines() {
                let key = world.clients.key(TEAM);
                let read = machine.ask(async move |node| {
                    let caller = node.authenticate(&key, Scope::Read).await?;
                    let work = node.admit_read(&caller, false).await?;
                    node.read_trace(&caller, &work, trace(1), None).await?.next().await.map(drop)
                });
                let refusal = read.await.unwrap().unwrap_err();
                assert_eq!(matches!(refusal, Error::Damaged(_)), damage != "out of reach", "{damage}: {refusal:?}");
            }
        });
    }
}

#[test]
fn a_backup_replaces_its_copies_that_have_decayed_and_fails_if_it_cannot() {
    play(1, calm(), async |world| {
        let ([segment, _], kept) = (world.seal_objects(1).await, Bucket::new(world.sim.rng()));
        let back_up = async || backup(&world.bucket.store(None), &kept.store(None), 1, false).await;
        back_up().await.unwrap();
        flip(&kept, &segment).await;
        let report = back_up().await.unwrap();
        assert!(report.contains(" 1 objects were copied"), "{report}");
        try_restore(&kept.copy()).await.unwrap();

        flip(&kept, &segment).await;
        flip(&world.bucket, &segment).await;
        assert!(back_up().await.unwrap_err().to_string().contains(segment.filename().unwrap()));
    });
}
