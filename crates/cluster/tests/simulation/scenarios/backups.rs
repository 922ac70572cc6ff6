//! A backup is whole however the source changes under it, and never harms a bucket or an earlier backup.

use futures::{FutureExt, TryStreamExt};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use tidewrack_cluster::{Restore, StartError, backup, restore, undo_restore};

use super::*;
use crate::{
    bucket::{Bucket, Verb},
    faults::{self, Nemesis},
    random::examine_restored,
    workload,
    world::SECRET,
};

async fn back_up(from: &Bucket, to: &Bucket, without_damaged: bool) -> Result<String, StartError> {
    // Any number will do that differs from one destination to the next.
    let random = std::ptr::from_ref(to.objects()).addr() as u64;
    backup(&from.store(None), &to.store(None), random, without_damaged).await
}

async fn is_whole(bucket: &Bucket) -> bool {
    restore(&bucket.store(None), SECRET, [0; 32], Restore::default()).await.is_ok()
}

#[test]
fn a_backup_amid_ingest_merges_deletions_and_faults_can_be_restored() {
    crate::show_logs();
    for seed in 0..3 {
        Sim::run_with_tick(seed, 5, async |sim| {
            let world = World::serving(&sim, 3, Config { ledger_groups: 2, ..busy_config() }).await;
            world.add_team().await;
            let copy = Bucket::new(sim.rng());
            copy.set_weather(30..400, 0.01);
            let backups = async {
                wait(3_000).await;
                back_up(&world.bucket, &copy, false).await.unwrap();
                let flushed = world.now();
                world.flush().await;
                back_up(&world.bucket, &copy, false).await.unwrap();
                (flushed, copy.copy())
            };
            let (nemesis, kinds) = (Nemesis::new(&world), &faults::CRASHES);
            let ((), (), (flushed, copy)) = tokio::join!(
                workload::run(&world, seconds(20)),
                nemesis.run(kinds, 3_000, seconds(8)).then(|()| world.start_all()),
                backups
            );
            examine_restored(&world, flushed, copy).await;
        });
    }
}

#[test]
fn a_backup_follows_a_merge_that_deletes_what_it_was_copying() {
    play(3, calm(), async |world| {
        // So many objects take several turns, and the later ones are gone by then.
        for _ in 0..8 {
            world.add_team().await;
        }
        for id in 1..=3 {
            for team in 0..world.clients.teams() {
                world.save(team, &[span(id)]).await;
            }
            world.flush().await;
        }
        let (copy, flushed) = (Bucket::new(world.sim.rng()), world.now());
        copy.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        let before = world.total("deleted_objects");
        let merge = async {
            world.until("the backup is under way", async || copy.is_holding().then_some(())).await;
            // A deletion shortens the time for which replaced objects stay.
            for team in 0..world.clients.teams() {
                assert!(world.delete(team, &world.any(), crate::spans::trace(9)).await);
            }
            world.admin("a merge starts", async |node| node.compact().await).await;
            world
                .until("objects are deleted", async || (world.total("deleted_objects") > before + 30).then_some(()))
                .await;
            copy.release();
        };
        tokio::join!(back_up(&world.bucket, &copy, false), merge).0.unwrap();
        let (first, updated) = (copy.copy(), copy);
        back_up(&world.bucket, &updated, false).await.unwrap();
        let stored: u64 = world.team_statuses().await.iter().map(|team| team.stored_bytes).sum();
        assert_eq!(updated.data_bytes().await, stored, "what is no longer needed is deleted");
        examine_restored(world, flushed, first).await;
    });
}

#[test]
fn an_earlier_backup_outlives_a_run_that_is_cut_short_or_meets_damage() {
    play(1, calm(), async |world| {
        let copy = Bucket::new(world.sim.rng());
        world.seal_each(1..=3).await;
        back_up(&world.bucket, &copy, false).await.unwrap();
        world.seal_each([4]).await;
        world.until_segments(1).await;
        wait(30_000).await;
        let earlier = copy.copy();
        for millis in (100..).step_by(50) {
            let copy = earlier.copy();
            let run = tokio::time::timeout(Duration::from_millis(millis), back_up(&world.bucket, &copy, false)).await;
            wait(200).await;
            assert!(is_whole(&copy).await, "cut short after {millis} ms");
            if run.is_ok_and(|outcome| outcome.is_ok()) {
                break;
            }
        }

        for object in world.bucket.data().await {
            world.bucket.objects().delete(&object.location).await.unwrap();
        }
        let refusal = back_up(&world.bucket, &copy, false).await.unwrap_err().to_string();
        assert!(refusal.contains("--without-damaged"), "{refusal}");
        let lacking = copy.copy();
        assert!(back_up(&world.bucket, &lacking, true).await.unwrap().contains("missing or corrupt"));
        assert!(!is_whole(&lacking).await);
        assert_eq!(world.restore("restored", copy, false).await.spans().await, [1, 2, 3].map(span));
    });
}

#[test]
fn only_a_backup_of_the_same_cluster_is_written_over_and_no_node_runs_on_one() {
    play(1, calm(), async |world| {
        world.seal_each([1]).await;
        let [copy, second] = [(); 2].map(|()| Bucket::new(world.sim.rng()));
        back_up(&world.bucket, &copy, false).await.unwrap();
        back_up(&copy, &second, false).await.unwrap();
        for machine in [world.any(), world.add_machine()] {
            world.sim.power_loss(&machine.addr);
            world.boot_on(&machine, &copy);
            world.until("the node refuses", async || machine.mismatch()).await;
        }
        let restored = world.restore("restored", second, false).await;
        assert_eq!(restored.spans().await, [span(1)]);
        let (live, other) = (&world.bucket, &restored.bucket);
        for (from, to) in [(live, live), (&copy, &copy), (&copy, live), (live, other), (other, &copy)] {
            let refusal = back_up(from, to, false).await.unwrap_err().to_string();
            assert!(refusal.contains("must be empty"), "{refusal}");
        }
    });
}

async fn contents(bucket: &Bucket) -> Vec<ObjectMeta> {
    bucket.objects().list(None).try_collect().await.unwrap()
}

#[test]
fn no_mistyped_list_of_endpoints_changes_anything() {
    play(1, calm(), async |world| {
        world.seal_each(1..=3).await;
        let [a, b, c, d, empty, other] = &[(); 6].map(|()| Bucket::new(world.sim.rng()));
        let run = async |from: &[&Bucket], to: &[&Bucket]| {
            backup(&Bucket::spread(from), &Bucket::spread(to), world.random(|rng| rng.bits()), false).await
        };
        let confirmed = Restore { confirmed: true, ..Restore::default() };
        run(&[&world.bucket], &[a, b]).await.unwrap();
        run(&[a, b], &[c, d]).await.unwrap();
        let all = async || futures::future::join_all([a, b, c, d, empty, other].map(contents)).await;
        let before = all().await;
        for list in [&[c, b][..], &[a, d], &[d, c], &[c], &[d], &[c, empty], &[empty, b], &[empty, a], &[c, d, empty]] {
            assert!(run(&[a, b], list).await.is_err() && run(list, &[other]).await.is_err());
            assert!(restore(&Bucket::spread(list), SECRET, [0; 32], confirmed).await.is_err());
            assert!(all().await == before);
        }
        run(&[a, b], &[c, d]).await.unwrap();
    });
}

#[test]
fn runs_on_a_store_that_damages_uploads_leave_the_backup_whole_wherever_they_end() {
    play(1, calm(), async |world| {
        let copy = Bucket::new(world.sim.rng());
        world.seal_each([1]).await;
        back_up(&world.bucket, &copy, false).await.unwrap();
        for id in 2..40 {
            // Every other run finds the source as the last one left it.
            world.seal_each((id % 2 == 0).then_some(id)).await;
            copy.corrupt_uploads(0.6);
            let limit = world.random(|rng| rng.millis(500..5_000));
            _ = tokio::time::timeout(limit, back_up(&world.bucket, &copy, false)).await;
            wait(200).await;
            assert!(is_whole(&copy).await, "after run {id}");
            copy.corrupt_uploads(0.0);
            back_up(&world.bucket, &copy, false).await.unwrap();
            assert!(is_whole(&copy).await, "after the run that followed {id}");
        }
    });
}

#[test]
fn neither_an_older_source_nor_a_run_that_was_overtaken_sets_a_backup_back() {
    play(1, calm(), async |world| {
        let [older, copy] = [(); 2].map(|()| Bucket::new(world.sim.rng()));
        world.seal_each([1]).await;
        back_up(&world.bucket, &older, false).await.unwrap();
        back_up(&world.bucket, &copy, false).await.unwrap();
        world.seal_each([2]).await;
        let mut slow = std::pin::pin!(back_up(&world.bucket, &copy, false));
        copy.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        let is_held = world.until("it is under way", async || copy.is_holding().then_some(()));
        tokio::select! { biased; _ = &mut slow => unreachable!(), () = is_held => copy.release() }
        world.seal_each(3..=4).await;
        world.until_segments(1).await;
        world.flush().await;
        back_up(&world.bucket, &copy, false).await.unwrap();
        assert!(slow.await.unwrap_err().to_string().contains("another backup"));
        assert!(back_up(&older, &copy, false).await.unwrap_err().to_string().contains("newer than the source"));
        assert_eq!(world.restore("restored", copy.copy(), false).await.spans().await, [1, 2, 3, 4].map(span));
    });
}

#[test]
fn a_backup_that_was_restored_by_mistake_becomes_a_backup_again() {
    play(1, calm(), async |world| {
        let copy = Bucket::new(world.sim.rng());
        world.seal_each([1]).await;
        back_up(&world.bucket, &copy, false).await.unwrap();
        restore(&copy.store(None), SECRET, [0; 32], Restore { confirmed: true, ..Restore::default() }).await.unwrap();
        undo_restore(&copy.store(None), 0).await.unwrap();
        world.seal_each([2]).await;
        assert!(back_up(&world.bucket, &copy, false).await.unwrap().contains(" 2 objects were copied"));
        assert_eq!(world.restore("restored", copy, false).await.spans().await, [1, 2].map(span));
    });
}
