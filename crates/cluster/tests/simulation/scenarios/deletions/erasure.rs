//! Deleted and expired spans leave the bucket in the stated time, and whatever holds up one deletion holds up no other.

use object_store::{ObjectStoreExt, path::Path};

use super::*;
use crate::{bucket::Bucket, world::DAY};

/// Longer than the sweeps that follow an election.
const SETTLED_MS: u64 = 1_100_000;

impl World {
    async fn pending(&self) -> u64 {
        self.team_statuses().await[0].deletions_pending
    }

    async fn until_pending(&self, count: u64) {
        let is_done = async || (self.pending().await == count).then_some(());
        self.until_within(seconds(60), "deletions are done", is_done).await;
    }

    async fn delete_trace(&self, number: u64) {
        self.until("it is deleted", async || self.delete(TEAM, &self.any(), trace(number)).await.then_some(())).await;
    }

    /// Seals two traces from this number on, and returns their segment.
    async fn seal_pair(&self, first: u64) -> Path {
        let before = self.bucket.data().await;
        self.save(TEAM, &[first, first + 1].map(|number| Version::new(number, 1, number))).await;
        self.flush().await;
        let new = self.bucket.data().await.into_iter().filter(|object| !before.contains(object));
        new.map(|object| object.location).min_by_key(|path| path.filename().map(String::from)).unwrap()
    }

    async fn has(&self, path: &Path) -> bool {
        self.bucket.objects().head(path).await.is_ok()
    }

    async fn until_gone(&self, path: &Path, within: u64) {
        self.until_within(seconds(within), "an object is gone", async || (!self.has(path).await).then_some(())).await;
    }

    async fn put_back(&self, from: &Bucket, path: &Path) {
        let bytes = from.objects().get(path).await.unwrap().bytes().await.unwrap();
        self.bucket.objects().put(path, bytes.into()).await.unwrap();
    }

    async fn obstacle(&self) -> Option<String> {
        self.admin("the status is known", async |node| node.status().await).await.erasure_refused
    }

    async fn hang_reads_of(&self, object: &Path) {
        self.any().caches.set(Some(false));
        self.restart_all().await;
        let name = object.to_string();
        self.bucket.hold(move |verb, path| verb == Verb::Get && path == name);
    }

    /// Removes a segment that holds this trace, which is then deleted. Returns the bucket as it was.
    async fn lose(&self, segment: &Path, number: u64) -> Bucket {
        let intact = self.bucket.copy();
        self.bucket.objects().delete(segment).await.unwrap();
        self.restart_all().await;
        self.delete_trace(number).await;
        self.until("the damage is listed", async || self.team_statuses().await[0].damaged_objects.pop()).await;
        intact
    }
}

#[test]
fn an_upload_without_an_answer_is_looked_for_before_a_deletion_ends_and_long_after() {
    play(1, calm(), async |world| {
        wait(SETTLED_MS).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        let (segment, ()) = tokio::join!(world.seal_pair(1), async {
            world.until_held().await;
            wait(1_500).await;
            world.bucket.release();
        });
        let sent = world.bucket.copy();
        world.delete_trace(1).await;
        world.until_gone(&segment, 60).await;
        world.put_back(&sent, &segment).await;
        world.until_pending(0).await;
        assert!(!world.has(&segment).await);
        for _ in 0..3 {
            world.restart_all().await;
            wait(250_000).await;
            world.put_back(&sent, &segment).await;
            world.until_gone(&segment, 25).await;
        }
    });
}

#[test]
fn a_sweep_that_hangs_holds_up_no_deletion_that_needs_none() {
    play(1, calm(), async |world| {
        let segment = world.seal_pair(1).await;
        wait(100_000).await;
        world.bucket.hold(|verb, path| verb == Verb::List && path == "data");
        let is_held = async || {
            wait(1_000).await;
            world.bucket.is_holding().then_some(())
        };
        world.until_within(seconds(200), "a sweep begins", is_held).await;
        world.delete_trace(1).await;
        world.until_pending(0).await;
        assert!(!world.has(&segment).await);
    });
}

#[test]
fn what_was_retired_just_before_a_long_outage_is_deleted_after_it() {
    play(1, calm(), async |world| {
        wait(SETTLED_MS).await;
        let segment = world.seal_pair(1).await;
        world.seal_each(2..=4).await;
        world.until_segments(1).await;
        // The merge of their directories must not fail in the outage, and have the bucket swept.
        world
            .until("merges end", async || (world.team_statuses().await[0].compactions_pending == 0).then_some(()))
            .await;
        world.bucket.outage(seconds(400)).await;
        assert!(world.has(&segment).await && world.total("failed_jobs") == 0);
        world.until_gone(&segment, 60).await;
    });
}

#[test]
fn a_damaged_segment_keeps_only_its_own_deletions_pending() {
    play(1, calm(), async |world| {
        let (damaged, sound) = (world.seal_pair(1).await, world.seal_pair(3).await);
        let intact = world.lose(&damaged, 1).await;
        for number in [3, 2].into_iter().chain(100..140) {
            world.delete_trace(number).await;
        }
        world.until_pending(2).await;
        assert!(!world.has(&sound).await);
        wait(100_000).await;
        assert_eq!(world.pending().await, 2);
        world.put_back(&intact, &damaged).await;
        assert_eq!(world.spans().await, [Version::new(4, 1, 4)]);
        world.until_gone(&damaged, 360).await;
        world.until_pending(0).await;
        assert_eq!(world.spans().await, [Version::new(4, 1, 4)]);
    });
}

#[test]
fn a_segment_whose_rewrite_keeps_failing_keeps_only_its_own_deletions_pending() {
    play(1, calm(), async |world| {
        let (failing, sound) = (world.seal_pair(1).await, world.seal_pair(3).await);
        world.any().caches.set(Some(false));
        world.restart_all().await;
        // Its first rewrite fails for the upload, and all later ones for its reads.
        world.bucket.corrupt_uploads(1.0);
        world.delete_trace(1).await;
        world.until("a rewrite fails", async || (world.total("failed_jobs") > 0).then_some(())).await;
        let name = failing.to_string();
        world.bucket.hold(move |verb, path| verb == Verb::Get && path == name);
        world.bucket.corrupt_uploads(0.0);
        world.delete_trace(3).await;
        let is_done = async || (world.pending().await == 1).then_some(());
        world.until_within(seconds(120), "the later deletion is done", is_done).await;
        assert!(world.has(&failing).await && !world.has(&sound).await);
        world.bucket.release();
        world.until_gone(&failing, 120).await;
        world.until_pending(0).await;
        assert_eq!(world.spans().await, [2, 4].map(|number| Version::new(number, 1, number)));
    });
}

#[test]
fn restarts_do_not_put_off_the_retry_of_a_damaged_segment() {
    play(1, calm(), async |world| {
        let segment = world.seal_pair(1).await;
        world.put_back(&world.lose(&segment, 1).await, &segment).await;
        for _ in 0..5 {
            world.restart_all().await;
            wait(60_000).await;
        }
        assert!(!world.has(&segment).await && world.pending().await == 0);
    });
}

#[test]
fn an_object_that_cannot_be_read_delays_no_deletion_of_other_objects() {
    for is_directory in [false, true] {
        play(1, calm(), async |world| {
            let old = world.seal_pair(1).await;
            let mut objects = world.bucket.data().await.into_iter().map(|object| object.location);
            let unreadable = objects.find(|path| (*path != old) == is_directory).unwrap();
            let sound = world.seal_pair(3).await;
            world.hang_reads_of(&unreadable).await;
            wait(30_000).await;
            world.delete_trace(1).await;
            wait(3_000).await;
            world.delete_trace(3).await;
            world.until_gone(&sound, 25).await;
            world.until_pending(u64::from(!is_directory)).await;
        });
    }
}

#[test]
fn a_merge_that_keeps_failing_keeps_no_expired_span_in_its_sound_inputs() {
    play(1, calm(), async |world| {
        let (failing, _) = (world.seal_pair(1).await, world.seal_pair(3).await);
        let mut old = Version::new(9, 1, 9);
        old.key.start -= (DAY * 10).as_nanos() as u64;
        world.save(TEAM, &[old]).await;
        let sound = world.seal_pair(5).await;
        world.hang_reads_of(&failing).await;
        world.save(TEAM, &[Version::new(7, 1, 7)]).await;
        // It seals, though it can't vouch for every segment.
        world.any().ask(async |node| node.flush().await).await;
        world.until_held().await;
        assert_eq!(world.set_retention(TEAM, &world.any(), Some(seconds(240))).await, Some(Ok(())));
        world.until_gone(&sound, 123).await;
    });
}

#[test]
fn an_object_that_cannot_be_deleted_is_named_and_keeps_no_earlier_deletion_pending() {
    play(1, calm(), async |world| {
        let first = world.seal_pair(1).await;
        world.bucket.lock(vec![first.clone()]);
        world.delete_trace(1).await;
        wait(60_000).await;
        assert!(world.obstacle().await.is_some_and(|it| it.contains(first.filename().unwrap())));

        // These were written after that deletion, so only the next one has to wait for them.
        let mut locked = Vec::from_iter(world.bucket.data().await.into_iter().map(|object| object.location));
        world.bucket.lock(locked.clone());
        world.delete_trace(2).await;
        wait(60_000).await;
        assert_eq!(world.pending().await, 2);
        locked.retain(|path| *path != first);
        world.bucket.lock(locked.clone());
        wait(60_000).await;
        assert_eq!((world.pending().await, world.has(&first).await), (1, false));

        world.bucket.lock(Vec::new());
        world.until_pending(0).await;
        assert_eq!(world.obstacle().await, None);
        assert!(world.bucket.data().await.iter().all(|object| !locked.contains(&object.location)));
    });
}

#[test]
fn a_missing_segment_keeps_no_object_that_it_has_not_replaced() {
    for is_sealed_later in [false, true] {
        play(1, calm(), async |world| {
            let (sound, mut missing) = (world.seal_pair(1).await, world.seal_pair(3).await);
            wait(6_000).await;
            let before = world.bucket.data().await.len();
            world.delete_trace(1).await;
            world.until("it is rewritten", async || (world.bucket.data().await.len() > before).then_some(())).await;
            wait(500).await;
            if is_sealed_later {
                missing = world.seal_pair(5).await;
            }
            world.bucket.objects().delete(&missing).await.unwrap();
            assert!(world.has(&sound).await);
            world.restart_all().await;
            world.until_gone(&sound, 120).await;
        });
    }
}

#[test]
#[should_panic(expected = "bug 588")]
fn a_missing_segment_keeps_no_upload_of_a_failed_job() {
    play(1, calm(), async |world| {
        world.save(TEAM, &[Version::new(1, 1, 1)]).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        tokio::time::timeout(seconds(1), world.any().ask(async |node| node.compact().await)).await.ok();
        world.until_held().await;
        world.sim.power_loss(&world.any().addr);
        world.bucket.release();
        wait(1_000).await;
        let orphan = world.bucket.data().await.remove(0).location;
        world.start_all().await;
        world.flush().await;
        world.bucket.objects().delete(&world.seal_pair(3).await).await.unwrap();
        assert!(world.has(&orphan).await);
        world.delete_trace(1).await;
        wait(300_000).await;
        assert!(!world.has(&orphan).await, "bug 588: {:?}", world.obstacle().await);
    });
}

#[test]
#[should_panic(expected = "bug 585")]
fn a_missing_segment_of_a_fresh_seal_keeps_only_its_own_deletions_pending() {
    play(1, calm(), async |world| {
        world.save(TEAM, &[Version::new(1, 1, 1)]).await;
        wait(7_000).await;
        world.bucket.hold(|verb, path| verb == Verb::Put && path.contains("checkpoints"));
        world.admin("a seal begins", async |node| node.compact().await).await;
        world.until_segments(1).await;
        let objects = world.bucket.data().await.into_iter().map(|object| object.location);
        let segment = objects.min_by_key(|path| path.filename().map(String::from)).unwrap();
        world.bucket.objects().delete(&segment).await.unwrap();
        world.bucket.release();
        world.delete_trace(3).await;
        wait(300_000).await;
        assert_eq!(world.pending().await, 0, "bug 585");
    });
}

/// Whichever of the two traces is deleted, the ledger and the bucket tell the same of it.
fn delete_beside_a_segment_that_is_lost_with_its_directory(number: u64, check: impl AsyncFnOnce(&World, Bucket)) {
    play(1, calm(), async |world| {
        let segment = world.seal_pair(1).await;
        let intact = world.bucket.copy();
        for object in world.bucket.data().await.into_iter().filter(|object| object.location != segment) {
            world.bucket.objects().delete(&object.location).await.unwrap();
        }
        world.any().caches.set(Some(false));
        world.lose(&segment, number).await;
        wait(300_000).await;
        check(world, intact).await;
    });
}

#[test]
#[should_panic(expected = "bug 451")]
fn a_segment_that_is_lost_with_its_directory_keeps_only_its_own_deletions_pending() {
    delete_beside_a_segment_that_is_lost_with_its_directory(3, async |world, _| {
        assert_eq!(world.pending().await, 0, "bug 451");
    });
}

#[test]
fn a_segment_that_was_lost_with_its_directory_brings_no_deleted_trace_back() {
    delete_beside_a_segment_that_is_lost_with_its_directory(1, async |world, intact| {
        for object in intact.data().await {
            world.put_back(&intact, &object.location).await;
        }
        assert_eq!(world.spans().await, [Version::new(2, 1, 2)]);
        assert_eq!(world.pending().await, 1);
    });
}

/// The first trace's segment is replaced, and can't be deleted. Then a trace that only a later seal has in its view is deleted.
fn pending_beside_a_locked_segment(number: u64) -> u64 {
    play(1, calm(), async |world| {
        let (running, other) = (Version::new(1, 1, 1), Version::new(2, 1, 2));
        world.save(TEAM, &[running]).await;
        world.flush().await;
        world.bucket.lock(world.bucket.data().await.into_iter().map(|object| object.location).collect());
        wait(5_000).await;
        world.save(TEAM, &[finished(running), other]).await;
        world.flush().await;
        world
            .until_within(seconds(3_000), "the first segment is garbage", async || {
                wait(10_000).await;
                world.obstacle().await
            })
            .await;
        world.delete_trace(number).await;
        wait(120_000).await;
        world.pending().await
    })
}

#[test]
#[should_panic(expected = "bug 411")]
fn a_locked_segment_keeps_only_its_own_deletions_pending() {
    assert_eq!(pending_beside_a_locked_segment(2), 0, "bug 411");
}

#[test]
fn a_locked_segment_with_a_replaced_span_keeps_its_deletion_pending() {
    assert_eq!(pending_beside_a_locked_segment(1), 1);
}
