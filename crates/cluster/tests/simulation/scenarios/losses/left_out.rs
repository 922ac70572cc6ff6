//! A stray that needs a damaged segment holds up only the reads that its doubtful spans could change.

use object_store::ObjectStoreExt;
use tidewrack_index::Filter;

use super::*;
use crate::spans::trace;

/// The last of three strays updates span 1, whose segment is missing. The scenario is given what puts that back.
fn play_with_a_missing_segment(scenario: impl AsyncFnOnce(&World, &Machine, &dyn Fn() -> PutBack)) {
    play_with_more_strays(&[], async |world, machines, put_back| scenario(world, &machines[3], put_back).await);
}

/// The first stray has `more` spans. The first three machines are lost, and the others are the holders.
fn play_with_more_strays(more: &[Version], scenario: impl AsyncFnOnce(&World, &[Rc<Machine>], &dyn Fn() -> PutBack)) {
    play_with_ledger_nodes(async |world, machines| {
        let [segment, _] = world.seal_objects(1).await;
        world.checkpoint_no_more().await;
        world.save(TEAM, &[&[recent(2)], more].concat()).await;
        world.save(TEAM, &[renamed(span(1), 70)]).await;
        world.save(TEAM, &[renamed(span(1), 71), recent(3)]).await;
        world.cut_the_power();
        let objects = world.bucket.objects();
        let whole = objects.get(&segment).await.unwrap().bytes().await.unwrap();
        objects.delete(&segment).await.unwrap();
        machines[3..].iter().for_each(|holder| world.boot(holder));
        wait(2_000).await;
        world.lose_the_voters(&machines).await;
        world.bucket.release();
        let question = || Question {
            filter: Filter { start: recent(2).key.start, ..Filter::default() },
            ..Question::everything()
        };
        let found =
            world.until("recent spans are found", async || world.search(TEAM, &machines[3], question()).await).await;
        assert!(found.contains(&recent(2)) && found.contains(&recent(3)));
        assert_eq!(world.spans_via(&machines[3]).await, None);
        assert!(machines[3].ask(async |node| node.flush().await).await.unwrap().is_err());
        wait(30_000).await;
        let put_back = || {
            let (objects, segment, whole) = (world.bucket.objects().clone(), segment.clone(), whole.clone());
            Box::pin(async move { drop(objects.put(&segment, whole.into()).await.unwrap()) }) as PutBack
        };
        scenario(world, &machines, &put_back).await;
    });
}

type PutBack = futures::future::LocalBoxFuture<'static, ()>;

/// It starts after the markers, one of which is in the segment.
fn recent(id: u64) -> Version {
    Version::new(2, id, (1 << 40) + id)
}

#[test]
fn spans_that_were_left_out_are_saved_once_their_segment_is_back() {
    play_with_a_missing_segment(async |world, via, put_back| {
        put_back().await;
        assert_eq!(world.spans().await, [renamed(span(1), 71), recent(2), recent(3)]);
        world.flush_via(via).await;
    });
}

#[test]
fn nothing_waits_for_spans_that_were_left_out_once_their_trace_is_deleted() {
    play_with_a_missing_segment(async |world, via, put_back| {
        assert!(world.delete(TEAM, via, trace(1)).await);
        put_back().await;
        assert_eq!(world.spans_via(via).await, Some(vec![recent(2), recent(3)]));
    });
}

#[test]
fn a_restore_without_the_segment_has_all_other_spans_of_the_strays() {
    play_with_a_missing_segment(async |world, _, _| {
        let restored = world.restore("r", world.bucket.copy(), true).await;
        assert_eq!(restored.spans().await, [recent(2), recent(3)]);
    });
}

impl World {
    async fn replace_disk(&self, machine: &Machine) {
        self.sim.power_loss(&machine.addr);
        self.sim.disk(&machine.addr).wipe();
        self.start_all().await;
    }

    async fn assert_left_out_spans_return(&self) {
        let spans = self.until("left-out spans are back", async || self.spans_via(&self.any()).await).await;
        assert_eq!(spans, [renamed(span(1), 71), recent(2), recent(3)]);
    }
}

#[test]
fn spans_that_were_left_out_outlast_a_new_disk_in_each_holder() {
    play_with_more_strays(&[], async |world, machines, put_back| {
        for holder in &machines[3..] {
            world.replace_disk(holder).await;
        }
        put_back().await;
        world.assert_left_out_spans_return().await;
    });
}

#[test]
fn spans_that_were_left_out_move_on_when_their_holders_are_drained() {
    play_with_more_strays(&[], async |world, machines, put_back| {
        for heir in &machines[..3] {
            world.sim.disk(&heir.addr).wipe();
            heir.roles.set(machines[3].roles.get());
            heir.retired.set(false);
        }
        world.start_all().await;
        world.retire(&machines[3]).await;
        world.retire(&machines[4]).await;
        world.replace_disk(&machines[5]).await;
        put_back().await;
        world.assert_left_out_spans_return().await;
        world.retire(&machines[5]).await;
    });
}

#[test]
fn a_segment_that_is_put_back_revives_no_expired_stray() {
    const DAY: u64 = 86_400;
    let days_ago = |days: u64| crate::spans::EPOCH - days * DAY * 1_000_000_000;
    let [expired, kept] = [(8, 10), (9, 2)].map(|(id, days)| recent(id).starting(days_ago(days)));
    play_with_more_strays(&[expired, kept], async |world, machines, put_back| {
        for retention in [Some(seconds(3 * DAY)), None] {
            assert_eq!(world.set_retention(TEAM, &machines[3], retention).await, Some(Ok(())));
        }
        put_back().await;
        assert_eq!(world.spans().await, [kept, renamed(span(1), 71), recent(2), recent(3)]);
        world.flush().await;
        assert_eq!(world.spans().await, [kept, renamed(span(1), 71), recent(2), recent(3)]);
        // The checker knows nothing of retention.
        world.clients.history(TEAM).reads.clear();
    });
}

#[test]
fn a_trace_is_deleted_for_good_while_the_spans_of_another_stay_left_out() {
    // It starts with the other, so it is left out too.
    let deleted = Version::new(3, 1, 1_000);
    play_with_more_strays(&[deleted], async |world, machines, put_back| {
        assert!(world.delete(TEAM, &machines[3], trace(3)).await);
        let is_purged = async || (world.team_statuses().await[TEAM].deletions_pending == 0).then_some(());
        world.until("the deletion is done", is_purged).await;
        assert_eq!(world.spans_via(&machines[3]).await, None);
        put_back().await;
        world.assert_left_out_spans_return().await;
    });
}

#[test]
fn a_missing_leaf_holds_up_only_the_strays_in_its_range_and_revives_no_trace() {
    play_with_ledger_nodes_in(Config { leaf_ids: Some(2), ..calm() }, async |world, machines| {
        world.delete_and_archive(&[2, 4, 12, 14]).await;
        let leaves = world.bucket.data().await.into_iter().map(|object| object.location);
        let leaf = leaves.min_by_key(|path| path.filename().map(String::from)).unwrap();
        world.checkpoint_no_more().await;
        let [deleted, waiting, free] = [2, 3, 13].map(|number| Version::new(number, 1, number << 40));
        world.save(TEAM, &[deleted, waiting, free]).await;
        world.cut_the_power();
        let objects = world.bucket.objects();
        let whole = objects.get(&leaf).await.unwrap().bytes().await.unwrap();
        objects.delete(&leaf).await.unwrap();
        machines[3..].iter().for_each(|holder| world.boot(holder));
        wait(2_000).await;
        world.lose_the_voters(&machines).await;
        world.bucket.release();
        let filter = Filter { trace: Some(trace(13)), ..Filter::default() };
        let question = || Question { filter: filter.clone(), ..Question::everything() };
        let found = world.until("a trace is found", async || world.search(TEAM, &machines[3], question()).await).await;
        assert_eq!((found, world.spans_via(&machines[3]).await), (vec![free], None));
        objects.put(&leaf, whole.into()).await.unwrap();
        assert_eq!(world.spans().await, [waiting, free]);
        world.forget_reads();
    });
}

#[test]
fn the_report_counts_the_batches_that_were_left_out_if_their_holders_are_lost() {
    play_with_more_strays(&[], async |world, machines, put_back| {
        for heir in &machines[..3] {
            world.sim.disk(&heir.addr).wipe();
            heir.retired.set(false);
        }
        world.start_all().await;
        wait(10_000).await;
        machines[3..].iter().for_each(|holder| world.switch_off(holder));
        let foreseen = world.accept_loss_via(&machines[0], false).await.unwrap();
        assert!(foreseen.contains("give up 2 unsealed batches"), "{foreseen}");
        let told = world.accept_loss_via(&machines[0], true).await.unwrap();
        assert!(told.contains("Gave up 2 unsealed batches"), "{told}");
        put_back().await;
        world.clients.history(TEAM).writes.iter_mut().for_each(|write| write.acknowledged = NEVER);
        assert_eq!(world.spans().await, [span(1), recent(2), recent(3)]);
    });
}
