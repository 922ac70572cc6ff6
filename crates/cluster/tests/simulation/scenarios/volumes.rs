//! Volumes are built, erased, expired, lost and left out of backups, and no count changes.

use std::sync::LazyLock;

use object_store::ObjectStoreExt;
use tidewrack_cluster::{Node, TeamStatus, backup};
use tidewrack_index::{Filter, Order, with_shrunk_thresholds};

use super::{damage::flip, *};
use crate::{
    bucket::Bucket,
    spans::{EPOCH, Words, trace},
    volumes::{shelving, volume_objects},
};

/// Each round of writes is a trace.
const ROUNDS: u64 = 40;

/// Under most seeds, the shrunk thresholds leave small segments without slots or without a map.
static SHRINKING: LazyLock<u64> = LazyLock::new(|| {
    let counts_all = async |world: &World| {
        world.seal_rounds(0..12).await;
        world.until_tidy().await;
        matches!(world.count_all().await, [(1..), 0])
    };
    let suits = |seed: &u64| with_shrunk_thresholds(*seed, || play(1, shelving(calm()), counts_all));
    (11..60).find(suits).expect("small segments never get volumes that count them")
});

/// The scenario starts once the team's full segments are in volumes.
fn play_with_volumes(scenario: impl AsyncFnOnce(&World, TeamStatus)) {
    with_shrunk_thresholds(*SHRINKING, || {
        play(3, shelving(calm()), async |world| {
            world.seal_rounds(0..ROUNDS).await;
            let status = world.until_tidy().await;
            assert!(status.segments_in_volumes >= 8 && status.volume_bytes > 0, "{status:?}");
            scenario(world, status).await;
        });
    });
}

impl World {
    async fn seal_rounds(&self, rounds: std::ops::Range<u64>) {
        for round in rounds {
            let start = self.sim.now().as_nanos() as u64;
            self.save(TEAM, &[1, 2, 3].map(|id| Version::new(1 + round, 3 * round + id, start + id))).await;
            self.flush().await;
            wait(1_000).await;
        }
    }

    async fn until_tidy(&self) -> TeamStatus {
        let is_tidy = async || {
            wait(1_000).await;
            let status = self.team_statuses().await.remove(0);
            let pending = status.compactions_pending + status.deletions_pending;
            (pending == 0 && status.stored_bytes == self.bucket.data_bytes().await).then_some(status)
        };
        self.until_within(seconds(600), "no job or garbage is left", is_tidy).await
    }

    /// Counts phrases and booleans, which the history's check compares with a scan. Returns the segments that volumes counted, and left.
    async fn count(&self, filter: Filter) -> [u64; 2] {
        let totals = || ["volume_counts", "volume_misses"].map(|name| self.total(name));
        let (before, phrases) = (totals(), ["red", "green blue", "red white red"].map(|it| Words::Phrase(it.into())));
        for words in phrases.into_iter().chain([Words::Either("marker", "red"), Words::Without("red", "black")]) {
            let question =
                Question { words, filter: filter.clone(), order: Order::Newest, limit: 5, ..Question::everything() };
            self.until("a count is answered", async || self.search(TEAM, &self.any(), question.clone()).await).await;
        }
        [0, 1].map(|at| totals()[at] - before[at])
    }

    async fn count_all(&self) -> [u64; 2] {
        self.count(Filter::default()).await
    }

    async fn assert_counted_in_volumes(&self, status: &TeamStatus) {
        let [counted, left] = self.count_all().await;
        assert!(counted >= status.segments_in_volumes && left == 0, "{counted} counted and {left} left of {status:?}");
    }
}

#[test]
fn volumes_count_their_segments_with_replaced_spans_and_within_times() {
    play_with_volumes(async |world, status| {
        world.assert_counted_in_volumes(&status).await;
        let spans = world.spans().await;
        world.save(TEAM, &Vec::from_iter(spans.iter().copied().step_by(7).map(finished))).await;
        // First the replaced copies have marks, and then they are dead rows.
        for _ in 0..2 {
            assert!(world.count_all().await[0] > 0);
            let (start, end) = (spans[20].key.start, Some(spans[100].key.start));
            assert!(world.count(Filter { start, end, ..Filter::default() }).await[0] > 0);
            world.flush().await;
            wait(30_000).await;
        }
    });
}

#[test]
fn a_deleted_trace_is_not_counted_and_its_segment_gets_a_new_column() {
    play_with_volumes(async |world, status| {
        let before = volume_objects(&world.bucket).await;
        for number in (1..=ROUNDS).step_by(4) {
            assert!(world.delete(TEAM, &world.any(), trace(number)).await);
            world.count_all().await;
            wait(1_500).await;
        }
        let after = world.until_tidy().await;
        assert!(after.segments_in_volumes >= status.segments_in_volumes / 2, "{after:?}");
        assert!(world.count_all().await[0] >= after.segments_in_volumes);
        let now = volume_objects(&world.bucket).await;
        assert!(before.iter().filter(|object| now.contains(object)).count() < before.len() / 2);
    });
}

#[test]
fn volumes_expire_with_their_segments() {
    play_with_volumes(async |world, status| {
        let spans = world.spans().await;
        wait(120_000).await;
        let retention = world.sim.now() - Duration::from_nanos(spans[30].key.start - EPOCH);
        assert_eq!(world.set_retention(TEAM, &world.any(), Some(retention)).await, Some(Ok(())));
        // The history's check knows nothing of retention, so this asks only for what stays a while.
        let [counted, _] = world.count(Filter { start: spans[90].key.start, ..Filter::default() }).await;
        assert!((1..5 * status.segments_in_volumes / 2).contains(&counted), "{counted} of {status:?}");
        let is_gone = async || {
            wait(10_000).await;
            (world.bucket.data_bytes().await == 0).then_some(())
        };
        world.until_within(seconds(1_500), "all has expired", is_gone).await;
    });
}

#[test]
fn a_volume_that_is_missing_or_corrupt_fails_no_count_and_is_built_again() {
    for is_missing in [true, false] {
        play_with_volumes(async |world, status| {
            let lost = volume_objects(&world.bucket).await;
            for path in &lost {
                if is_missing {
                    world.bucket.objects().delete(path).await.unwrap()
                } else {
                    flip(&world.bucket, path).await
                }
            }
            world.restart_all().await;
            assert!(matches!(world.count_all().await, [0, (1..)]));
            let is_replaced = async || {
                world.count_all().await;
                wait(3_000).await;
                volume_objects(&world.bucket).await.iter().all(|path| !lost.contains(path)).then_some(())
            };
            world.until("the volumes are dropped", is_replaced).await;
            let after = world.until_tidy().await;
            assert_eq!((after.segments_in_volumes, after.damaged_objects), (status.segments_in_volumes, Vec::new()));
            world.assert_counted_in_volumes(&status).await;
        });
    }
}

#[test]
fn building_volumes_goes_on_through_restarts_and_deletions() {
    build_through_restarts(30..100);
}

/// Bug 705.
#[test]
fn a_count_in_volumes_is_in_time_just_after_a_restart_beside_a_slow_store() {
    build_through_restarts(200..600);
}

fn build_through_restarts(latency_ms: std::ops::Range<u64>) {
    play_with_volumes(async |world, status| {
        world.bucket.set_weather(latency_ms, 0.01);
        for step in 0..8 {
            world.seal_rounds(ROUNDS + 4 * step..ROUNDS + 4 * step + 4).await;
            assert!(world.delete(TEAM, &world.any(), trace(ROUNDS + 4 * step - 2)).await);
            wait(700 * step).await;
            world.restart_all().await;
            world.count_all().await;
        }
        world.bucket.set_weather(30..100, 0.0);
        let after = world.until_tidy().await;
        assert!(after.segments_in_volumes > status.segments_in_volumes);
        assert!(world.count_all().await[0] >= after.segments_in_volumes);
    });
}

#[test]
fn a_backup_leaves_volumes_out_and_a_restore_keeps_those_that_are_there() {
    play_with_volumes(async |world, status| {
        world.flush().await;
        let (copy, volumes) = (Bucket::new(world.sim.rng()), volume_objects(&world.bucket).await);
        backup(&world.bucket.store(None), &copy.store(None), 1, false).await.unwrap();
        assert_eq!(copy.data_bytes().await, status.stored_bytes - status.volume_bytes);
        for (name, bucket, keeps) in [("whole", world.bucket.copy(), true), ("backed-up", copy, false)] {
            let restored = world.restore(name, bucket, false).await;
            assert_eq!(restored.until_tidy().await.segments_in_volumes, status.segments_in_volumes);
            assert_eq!(volume_objects(&restored.bucket).await == volumes, keeps);
            restored.assert_counted_in_volumes(&status).await;
            restored.machines().iter().for_each(|machine| restored.switch_off(machine));
        }
    });
}

#[test]
fn a_deleted_team_leaves_no_volume() {
    play_with_volumes(async |world, status| {
        world
            .admin("the team is deleted", |node: Node| {
                let name = status.name.clone();
                async move { node.delete_team(&name).await }
            })
            .await;
        world.until("its objects are gone", async || (world.bucket.data_bytes().await == 0).then_some(())).await;
    });
}
