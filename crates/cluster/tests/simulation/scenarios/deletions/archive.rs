//! A deleted trace stays deleted once its id has left the ledger for the bucket.

use super::*;
use crate::{
    bucket::{Bucket, Verb},
    scenarios::damage::{copy, flip},
    spans::trace,
};

fn eager() -> Config {
    Config { leaf_ids: Some(2), ..busy_config() }
}

fn spans_of(traces: impl IntoIterator<Item = u64>) -> Vec<Version> {
    traces.into_iter().map(|number| Version::new(number, 1, number)).collect()
}

impl World {
    /// Returns once the ledger has forgotten them.
    pub(crate) async fn delete_and_archive(&self, traces: &[u64]) {
        for &number in traces {
            self.until("a trace is deleted", async || {
                self.delete(TEAM, &self.any(), trace(number)).await.then_some(())
            })
            .await;
        }
        let is_purged = async || (self.team_statuses().await[0].deletions_pending == 0).then_some(());
        self.until_within(seconds(120), "the deletions are done", is_purged).await;
        wait(30_000).await;
    }
}

#[test]
fn archived_ids_outlast_restarts_sweeps_and_a_restore() {
    play(3, eager(), async |world| {
        world.delete_and_archive(&[4, 6, 8]).await;
        world.delete_and_archive(&[2, 5, 6, 10]).await;
        assert_eq!(world.bucket.data().await.len(), 3, "the leaves, and none that was replaced");
        world.restart_all().await;
        wait(300_000).await;
        world.save(TEAM, &spans_of(1..=11)).await;
        assert_eq!(world.spans().await, spans_of([1, 3, 7, 9, 11]));

        world.flush().await;
        let restored = world.restore("restored", world.bucket.copy(), false).await;
        restored.save(TEAM, &spans_of(1..=11)).await;
        let found = restored.audit(TEAM).await.into_iter().filter(|span| !Version::is_marker(&span.key));
        assert_eq!(Vec::from_iter(found), spans_of([1, 3, 7, 9, 11]));
    });
}

#[test]
fn writers_that_know_no_leaf_yet_revive_no_trace() {
    play(3, eager(), async |world| {
        // These writes seal nothing, so only the floor tells their writers of the leaf.
        assert!(world.delete(TEAM, &world.any(), trace(1)).await);
        for _ in 0..300 {
            let write = async |node: tidewrack_cluster::Node, caller, work| {
                node.ingest(&caller, &work, vec![span(1).span(&Default::default())].into_iter().collect()).await
            };
            world.request((TEAM, &world.any()), tidewrack_engine::Class::Ingest, write).await;
            wait(200).await;
        }
        assert_eq!((world.bucket.data().await.len(), world.spans().await), (1, Vec::new()));
    });
}

#[test]
fn a_write_is_refused_while_its_leaf_cannot_be_read_and_a_flush_names_a_missing_one() {
    play(3, eager(), async |world| {
        world.delete_and_archive(&[1]).await;
        world.restart_all().await;
        world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("data"));
        assert!(!world.write(TEAM, &world.any(), &spans_of([1, 2])).await);
        world.bucket.release();
        world.save(TEAM, &spans_of([1, 2])).await;
        assert_eq!(world.spans().await, spans_of([2]));

        let leaf = world.bucket.data().await.into_iter().min_by_key(|object| object.size).unwrap().location;
        object_store::ObjectStoreExt::delete(world.bucket.objects(), &leaf).await.unwrap();
        let flushed = world.any().ask(async |node| node.flush().await).await.unwrap();
        assert!(flushed.is_err_and(|error| error.to_string().contains(leaf.filename().unwrap())));
    });
}

#[test]
fn a_damaged_leaf_is_reported_and_holds_up_only_its_range_until_it_is_put_back() {
    for (is_missing, is_found_by_a_write) in [(false, true), (true, true), (false, false)] {
        play(3, eager(), async |world| {
            world.delete_and_archive(&[2, 4, 12, 14]).await;
            let (intact, mut leaves) = (world.bucket.copy(), world.bucket.data().await);
            assert_eq!(leaves.len(), 2);
            leaves.sort_by_key(|object| object.location.filename().map(String::from));
            let (leaf, name) = (&leaves[0].location, leaves[0].location.filename().unwrap());
            match is_missing {
                true => object_store::ObjectStoreExt::delete(world.bucket.objects(), leaf).await.unwrap(),
                false => flip(&world.bucket, leaf).await,
            }
            world.restart_all().await;
            let is_reported = async || {
                let metric: u64 = world.machines().iter().map(|machine| machine.metric("damaged_objects")).sum();
                let listed = world.team_statuses().await.remove(0).damaged_objects;
                assert!(listed.len() as u64 == metric && listed.iter().all(|it| it == name), "{listed:?}, {metric}");
                metric == 1
            };
            if is_found_by_a_write {
                assert!(!world.write(TEAM, &world.any(), &spans_of([2])).await);
                wait(15_000).await;
                assert!(is_reported().await);
            }
            world.delete_and_archive(&[3, 13]).await;
            assert!(is_reported().await);
            let flushed = world.any().ask(async |node| node.flush().await).await.unwrap();
            assert!(flushed.is_err_and(|error| error.to_string().contains(name)));
            let backup = Bucket::new(world.sim.rng());
            let backed_up = tidewrack_cluster::backup(&world.bucket.store(None), &backup.store(None), 1, false).await;
            assert!(backed_up.is_err_and(|error| error.to_string().contains(name)));

            // The other leaf has taken its id, and no job is tried in vain.
            let failed = world.total("failed_jobs");
            wait(60_000).await;
            let stored = world.bucket.data().await;
            assert!(world.total("failed_jobs") == failed && !stored.contains(&leaves[1]));

            copy(&intact, &world.bucket, leaf).await;
            wait(60_000).await;
            assert!(!is_reported().await);
            assert!(world.bucket.data().await.iter().all(|object| object.location != *leaf), "its id is archived");
            world.save(TEAM, &spans_of([1, 2, 3, 4, 12, 13, 14, 15])).await;
            assert_eq!(world.spans().await, spans_of([1, 15]));
            world.flush().await;
        });
    }
}

#[test]
fn a_restore_gives_up_the_ids_of_a_damaged_leaf_when_told() {
    play(1, eager(), async |world| {
        world.delete_and_archive(&[2, 4, 12, 14]).await;
        world.flush().await;
        let (bucket, leaves) = (world.bucket.copy(), world.bucket.data().await);
        flip(&bucket, &leaves.iter().min_by_key(|object| object.location.filename()).unwrap().location).await;
        let restored = world.restore("restored", bucket, true).await;
        restored.save(TEAM, &spans_of([2, 12, 13])).await;
        let found = restored.audit(TEAM).await.into_iter().filter(|span| !Version::is_marker(&span.key));
        assert_eq!(Vec::from_iter(found), spans_of([2, 13]));
    });
}
