//! What a replay does not save stays in the bucket, where the operator, deletions, retention and backups all reach it.

use object_store::{ObjectStoreExt, path::Path};
use tidewrack_index::Filter;

use super::*;
use crate::spans::trace;

pub(super) type PutBack = futures::future::LocalBoxFuture<'static, ()>;

/// It starts after the markers, one of which is in the segment.
fn recent(id: u64) -> Version {
    Version::new(2, id, (1 << 40) + id)
}

/// The last version of span 1, whose segment is missing.
fn update() -> Version {
    renamed(span(1), 71)
}

impl World {
    /// Deletes an object, and returns what puts it back.
    pub(super) async fn take_away(&self, path: &Path) -> PutBack {
        let (objects, path) = (self.bucket.objects().clone(), path.clone());
        let whole = objects.get(&path).await.unwrap().bytes().await.unwrap();
        objects.delete(&path).await.unwrap();
        Box::pin(async move { drop(objects.put(&path, whole.into()).await.unwrap()) })
    }

    async fn lose_the_voters_in_a_power_cut(&self, machines: &[Rc<Machine>], missing: &Path) -> PutBack {
        self.cut_the_power();
        let put_back = self.take_away(missing).await;
        machines[3..].iter().for_each(|holder| self.boot(holder));
        wait(2_000).await;
        self.lose_the_voters(machines).await;
        self.bucket.release();
        put_back
    }

    /// The bucket's objects of the lost and found, each with what it holds.
    pub(super) async fn found_objects(&self) -> Vec<(Path, Vec<u8>)> {
        let mut found = Vec::new();
        for object in self.bucket.data().await {
            let Ok(stored) = self.bucket.objects().get(&object.location).await else { continue };
            let stored = stored.bytes().await.unwrap();
            // Each is one page, so a frame and then a checksum.
            let frame = zstd::zstd_safe::find_frame_compressed_size(&stored).ok().filter(|len| len + 8 >= stored.len());
            found.extend(frame.map(|len| (object.location, zstd::decode_all(&stored[..len]).unwrap())));
        }
        found
    }

    pub(super) async fn bucket_has(&self, span: Version) -> bool {
        let body = span.span(&Default::default()).body;
        self.found_objects().await.iter().any(|(_, content)| content.windows(body.len()).any(|it| it == body))
    }

    async fn spans_from(&self, start: u64) -> Vec<Version> {
        let question = || Question { filter: Filter { start, ..Filter::default() }, ..Question::everything() };
        self.until("recent spans are found", async || self.search(TEAM, &self.any(), question()).await).await
    }

    pub(super) async fn until_erased(&self, span: Version) {
        self.until("the span has left the bucket", async || (!self.bucket_has(span).await).then_some(())).await;
    }

    async fn assert_the_update_is_replayed(&self) {
        assert_eq!(self.spans().await, [update(), recent(2), recent(3)]);
    }
}

/// Three requests are lost with the ledger's nodes. The first has `more` spans, and the others update span 1.
fn play_with_a_missing_segment(more: &[Version], scenario: impl AsyncFnOnce(&World, &[Rc<Machine>], PutBack)) {
    play_with_ledger_nodes(async |world, machines| {
        let [segment, _] = world.seal_objects(1).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[&[recent(2)], more].concat()).await;
        world.save(TEAM, &[renamed(span(1), 70)]).await;
        world.save(TEAM, &[update(), recent(3)]).await;
        let put_back = world.lose_the_voters_in_a_power_cut(&machines, &segment).await;
        let found = world.spans_from(recent(2).key.start).await;
        assert!(found.contains(&recent(2)) && found.contains(&recent(3)));
        assert!(world.listed().await.contains(&(update(), Reason::Unchecked)) && world.bucket_has(update()).await);
        // It seals the new copies.
        assert!(machines[3].ask(async |node| node.flush().await).await.unwrap().is_err());
        wait(30_000).await;
        scenario(world, &machines, put_back).await;
        // The checker takes no acknowledged span for listed.
        world.forget_reads();
    });
}

#[test]
fn no_search_lacks_an_unchecked_version_once_its_segment_is_back() {
    play_with_a_missing_segment(&[], async |world, machines, put_back| {
        assert_eq!(world.team_statuses().await[TEAM].lost_and_found, 1);
        assert_eq!(world.import(named(update())).await, Handled { cleared: 0, left: 1, next_cursor: None });
        put_back.await;
        world.assert_the_update_is_replayed().await;
        assert_eq!(world.team_statuses().await[TEAM].lost_and_found, 0);
        world.flush_via(&machines[3]).await;
        world.until("no object is left", async || world.found_objects().await.is_empty().then_some(())).await;
    });
}

#[test]
fn an_unchecked_span_stays_in_the_bucket_until_its_replay_is_sealed() {
    play_with_a_missing_segment(&[], async |world, _, put_back| {
        put_back.await;
        world.assert_the_update_is_replayed().await;
        wait(7_000).await;
        world.cut_the_power();
        let restored = world.restore("r", world.bucket.clone(), true).await;
        restored.assert_the_update_is_replayed().await;
        restored.forget_reads();
    });
}

#[test]
#[should_panic(expected = "bug 530")]
fn an_imported_span_stays_in_the_bucket_until_it_is_sealed() {
    // The leader replays it by itself if it looks first, which it does every 5 s. One of these imports is ahead of that.
    for delay in [0, 2_500] {
        play_with_a_missing_segment(&[], async |world, _, put_back| {
            wait(delay).await;
            put_back.await;
            let is_imported = world.import(named(update())).await.cleared == 1;
            wait(7_000).await;
            world.cut_the_power();
            let restored = world.restore("r", world.bucket.clone(), true).await;
            let is_listed = restored.listed().await.iter().any(|(span, _)| *span == update());
            let is_kept = is_listed || restored.spans().await.contains(&update());
            assert!(is_kept || is_imported, "the leader's replay has lost it");
            assert!(is_kept, "bug 530: it neither stands nor is listed");
            restored.forget_reads();
        });
    }
}

#[test]
fn a_snapshot_from_before_the_replay_of_an_unchecked_span_expires() {
    save_an_unchecked_span_after_a_snapshot(false);
}

#[test]
fn a_snapshot_from_before_the_import_of_an_unchecked_span_expires() {
    save_an_unchecked_span_after_a_snapshot(true);
}

fn save_an_unchecked_span_after_a_snapshot(is_imported: bool) {
    play_with_a_missing_segment(&[], async |world, machines, put_back| {
        let search = async |start, at: Option<String>, after: Option<String>| {
            let filter = Filter { start, ..Filter::default() };
            let request = tidewrack_cluster::SearchRequest { filter, at, after, ..Question::everything().request() };
            let search =
                async move |node: tidewrack_cluster::Node, caller, work| node.search(&caller, &work, request).await;
            world.request((TEAM, &machines[3]), tidewrack_engine::Class::Search, search).await.unwrap()
        };
        let snapshot = search(recent(2).key.start, None, None).await.unwrap().snapshot;
        put_back.await;
        if is_imported {
            assert_eq!(world.import(named(update())).await.cleared, 1);
        }
        world.assert_the_update_is_replayed().await;
        assert_eq!(search(0, Some(snapshot.clone()), None).await.err(), Some(tidewrack_cluster::Error::CursorExpired));
        assert!(search(0, None, Some(snapshot)).await.unwrap().hits.iter().any(|(hit, _)| hit.key == update().key));
    });
}

#[test]
fn a_discarded_span_leaves_the_bucket_and_the_others_stay() {
    let other = Version::new(3, 1, 1_000);
    play_with_a_missing_segment(&[other], async |world, machines, put_back| {
        let (name, selection) = (world.team_name().await, Selection { trace: Some(trace(3)), ..Selection::default() });
        let discarded = machines[3].ask(async move |node| node.discard_found(&name, &selection).await).await;
        assert_eq!(discarded.unwrap().unwrap().cleared, 1);
        assert_eq!(world.listed().await, [(update(), Reason::Unchecked)]);
        world.until_erased(other).await;
        put_back.await;
        world.assert_the_update_is_replayed().await;
    });
}

#[test]
fn what_was_discarded_is_not_listed_again_after_a_second_loss() {
    play_with_a_missing_segment(&[], async |world, machines, _| {
        let name = world.team_name().await;
        let discarded = machines[3].ask(async move |node| node.discard_found(&name, &Selection::default()).await).await;
        assert_eq!(discarded.unwrap().unwrap().cleared, 1);
        world.cut_the_power();
        let restored = world.restore("r", world.bucket.clone(), true).await;
        assert_eq!(restored.listed().await, []);
        assert_eq!(restored.spans().await, [recent(2), recent(3)]);
        restored.forget_reads();
    });
}

#[test]
fn a_deletion_is_pending_until_its_trace_has_left_the_lost_and_found() {
    // It starts with span 1, so it is listed too.
    let deleted = Version::new(3, 1, 1_000);
    play_with_a_missing_segment(&[deleted], async |world, machines, put_back| {
        assert!(world.bucket_has(deleted).await && world.delete(TEAM, &machines[3], trace(3)).await);
        assert_eq!(world.listed().await, [(update(), Reason::Unchecked)]);
        let is_purged = async || (world.team_statuses().await[TEAM].deletions_pending == 0).then_some(());
        world.until("the deletion is done", is_purged).await;
        assert!(!world.bucket_has(deleted).await);
        put_back.await;
        world.assert_the_update_is_replayed().await;
    });
}

#[test]
fn a_listed_span_that_has_expired_stays_so_and_leaves_the_bucket() {
    play_with_a_missing_segment(&[], async |world, machines, put_back| {
        put_back.await;
        for retention in [Some(seconds(1)), None] {
            assert_eq!(world.set_retention(TEAM, &machines[3], retention).await, Some(Ok(())));
        }
        assert_eq!(world.import(named(update())).await, Handled::default());
        assert_eq!(world.spans().await, [recent(2), recent(3)]);
        world.until_erased(update()).await;
    });
}

#[test]
fn a_deleted_team_takes_its_lost_and_found_with_it() {
    play_with_a_missing_segment(&[], async |world, machines, _| {
        let name = world.team_name().await;
        machines[3].ask(async move |node| node.delete_team(&name).await).await.unwrap().unwrap();
        world.until_erased(update()).await;
    });
}

#[test]
fn a_backup_without_the_segment_is_restored_with_the_listed_spans() {
    play_with_a_missing_segment(&[], async |world, _, _| {
        let backup = crate::bucket::Bucket::new(world.sim.rng());
        tidewrack_cluster::backup(&world.bucket.store(None), &backup.store(None), 1, true).await.unwrap();
        let restored = world.restore("r", backup, true).await;
        assert_eq!(restored.spans().await, [update(), recent(2), recent(3)]);
        restored.forget_reads();
    });
}

#[test]
fn listed_spans_outlast_all_of_their_holders() {
    play_with_a_missing_segment(&[], async |world, machines, put_back| {
        for heir in &machines[..3] {
            world.sim.disk(&heir.addr).wipe();
            heir.roles.set(machines[3].roles.get());
            heir.retired.set(false);
        }
        world.start_all().await;
        wait(10_000).await;
        machines[3..].iter().for_each(|holder| world.switch_off(holder));
        put_back.await;
        let told = world.accept_loss_via(&machines[0], true).await.unwrap();
        assert!(told.contains("Gave up 0 unsealed batches"), "{told}");
        world.assert_the_update_is_replayed().await;
    });
}

#[test]
fn a_missing_leaf_has_only_the_spans_in_its_range_listed_and_revives_no_trace() {
    play_with_ledger_nodes_in(Config { leaf_ids: Some(2), ..calm() }, async |world, machines| {
        world.delete_and_archive(&[2, 4, 12, 14]).await;
        let leaves = world.bucket.data().await.into_iter().map(|object| object.location);
        let leaf = leaves.min_by_key(|path| path.filename().map(String::from)).unwrap();
        world.checkpoint_no_more().await;
        let [deleted, waiting, free] = [2, 3, 13].map(|number| Version::new(number, 1, number << 40));
        world.save(TEAM, &[deleted, waiting, free]).await;
        let put_back = world.lose_the_voters_in_a_power_cut(&machines, &leaf).await;
        assert_eq!(world.spans_from(free.key.start).await, [free]);
        assert_eq!(world.spans_via(&machines[3]).await, None);
        assert!(world.listed().await.contains(&(waiting, Reason::Unchecked)));
        put_back.await;
        assert_eq!(world.spans().await, [waiting, free]);
        world.forget_reads();
    });
}

#[test]
fn a_missing_object_of_the_lost_and_found_refuses_only_the_searches_that_need_it_and_is_replayed_once_it_is_back() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[span(2)]).await;
        world.go_on_without_a_replay(&machines).await;
        let put_back = world.take_away(&world.found_objects().await[0].0).await;
        world.restart_all().await;
        world.let_everything_pass();
        assert_eq!(world.spans_from(recent(2).key.start).await, []);
        assert_eq!(world.spans_via(&machines[3]).await, None);
        assert_eq!(world.team_statuses().await[TEAM].damaged_objects.len(), 1);
        assert!(machines[3].ask(async |node| node.flush().await).await.unwrap().is_err());
        put_back.await;
        world.until("it is replayed", async || (world.spans().await == [1, 2].map(span)).then_some(())).await;
        world.forget_reads();
    });
}

/// The holders' logs end with a record that can't be decoded. It must stay in the bucket until `remove` has run, and no longer.
fn play_with_a_raw_record(remove: impl AsyncFnOnce(&World, &Machine)) {
    play_with_ledger_nodes(async |world, machines| {
        const GARBAGE: &[u8] = b"no record of any format";
        world.seal_each([1]).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[span(2)]).await;
        wait(1_000).await;
        world.cut_the_power();
        for holder in &machines[3..] {
            let journal =
                tidewrack_mesh::Journal::open(world.sim.disk(&holder.addr).open().folder("journal")).await.unwrap();
            let stream = journal.streams().into_iter().max().unwrap();
            journal.append(stream, journal.len(stream), GARBAGE.into()).await.unwrap();
            drop(journal);
            world.boot(holder);
        }
        wait(2_000).await;
        world.lose_the_voters(&machines).await;
        assert_eq!(world.spans().await, [1, 2].map(span));
        let is_kept = async || world.found_objects().await.iter().any(|(_, content)| content.ends_with(GARBAGE));
        assert!(is_kept().await);
        world.bucket.release();
        wait(60_000).await;
        assert!(is_kept().await);
        remove(world, &machines[3]).await;
        world.until("it has left the bucket", async || (!is_kept().await).then_some(())).await;
    });
}

#[test]
fn a_record_that_can_not_become_spans_is_kept_raw_until_it_is_discarded() {
    play_with_a_raw_record(async |world, via| {
        let name = world.team_name().await;
        let discard = async move |node: Node| {
            let listed = node.list_found(&name, &Selection::default()).await?;
            node.discard_found(&name, &Selection::default()).await.map(|_| listed.unreadable.len())
        };
        assert_eq!(via.ask(discard).await, Some(Ok(1)));
    });
}

#[test]
fn a_raw_record_expires() {
    play_with_a_raw_record(async |world, via| {
        assert_eq!(world.set_retention(TEAM, via, Some(seconds(1))).await, Some(Ok(())));
    });
}

#[test]
fn the_copies_of_a_command_that_was_broken_off_leave_the_bucket_once_the_voters_are_back() {
    play_with_ledger_nodes(async |world, machines| {
        world.seal_each([1]).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[span(2)]).await;
        machines[..3].iter().for_each(|voter| world.sim.crash(&voter.addr));
        world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("data"));
        let accept = machines[3].ask(async |node| node.accept_loss(true).await);
        assert!(tokio::time::timeout(seconds(20), accept).await.is_err() && world.bucket_has(span(2)).await);
        world.cut_the_power();
        world.bucket.release();
        world.start_all().await;
        world.until_erased(span(2)).await;
        assert_eq!(world.spans().await, [1, 2].map(span));
    });
}

#[test]
fn a_seal_that_keeps_its_losers_leaves_out_those_of_deleted_traces() {
    let mut has_kept = false;
    for down in 3..6 {
        play_with_ledger_nodes(async |world, machines| {
            let (late, via) = (Version::new(3, 1, 1_000), &machines[3 + (down + 1) % 3]);
            assert!(world.delete(TEAM, via, trace(3)).await);
            world.save_via(via, &[finished(span(1))]).await;
            world.save_via(via, &[late]).await;
            world.save_via(via, &[span(1), span(2), finished(late)]).await;
            // The seal begins again beside a second extent, which one holder lacks and the others don't tell of.
            world.sim.intercept(|message| only_if(is(message, Service::HoldsSound), Verdict::Lose));
            world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
            tokio::time::timeout(seconds(1), via.ask(async |node| node.compact().await)).await.ok();
            world.until_held().await;
            world.sim.crash(&machines[down].addr);
            world.save_via(via, &[span(4)]).await;
            world.cut_the_power();
            world.bucket.release();
            machines.iter().for_each(|machine| world.boot(machine));
            for _ in 0..30 {
                wait(1_000).await;
                has_kept |= world.bucket_has(span(1)).await;
                assert!(!world.bucket_has(late).await && !world.bucket_has(finished(late)).await);
            }
            world.let_everything_pass();
        });
    }
    assert!(has_kept);
}
