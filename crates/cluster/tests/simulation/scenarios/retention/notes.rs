//! Annotations expire by when they were saved, while their spans stay.

use object_store::ObjectStoreExt;
use tidewrack_cluster::{CountBy, SearchRequest};
use tidewrack_index::Dimension;
use tidewrack_spans::query::{Fields, Query};

use super::*;

impl World {
    /// Saves a span that no retention expires, in a trace with an annotation.
    pub(super) async fn save_annotated(&self, trace: u64) {
        let mut span = Version::new(trace, 1, trace);
        span.key.start += DAY.as_nanos() as u64;
        self.offer(&[span]).await;
        self.annotate(trace, 1).await;
    }

    async fn expire_notes(&self) {
        assert_eq!(self.set_retention(TEAM, &self.any(), Some(seconds(1))).await, Some(Ok(())));
    }
}

#[test]
fn a_note_that_is_saved_on_a_slow_clock_does_not_expire_at_once() {
    play_every_cast(calm(), async |world, [slow, right, _]| {
        world.retain_days(&right, Some(1)).await;
        world.save_annotated(1).await;
        set_clock(&slow, -2);
        world.annotate_via(|| slow.clone(), 1, 2).await;
        wait(60_000).await;
        assert_eq!([world.noted(1).await, world.noted(2).await], [0, 1]);
    });
}

#[test]
fn later_pages_see_expired_notes_only_inside_trace() {
    for (query, later_hits) in [("TRACE(@note.n:*)", 2), ("@note.n:* TRACE(@span.root:*)", 0), ("@note.n:*", 0)] {
        play(3, calm(), async |world| {
            for trace in 1..=4 {
                world.save_annotated(trace).await;
            }
            world.flush().await;
            let (hits, cursor) = world.page_of(query, None).await.unwrap();
            wait(5_000).await;
            world.expire_notes().await;
            wait(60_000).await;
            let later = world.page_of(query, cursor).await.unwrap().0;
            assert_eq!((hits.len(), later.len(), world.noted(1).await), (2, later_hits, 0), "{query}");
        });
    }
}

/// The search reads the notes for its condition, and again for its count. They expire and move after some of its calls.
#[test]
fn a_count_that_is_planned_again_judges_all_notes_by_one_cutoff() {
    let cases = (0..4).flat_map(|reader| (2..5).map(move |calls| (reader, calls)));
    let totals = cases.map(|(reader, calls)| {
        play(3, calm(), async |world| {
            world.add_machine();
            world.start_all().await;
            world.save_annotated(1).await;
            wait(5_000).await;
            let (reader, began, mut seen) = (world.machines()[reader].clone(), world.sim.now(), Vec::new());
            world.sim.intercept(move |message| {
                let is_call = is(message, Service::Ask) && !message.is_reply;
                if is_call && seen.len() < calls && !seen.contains(&message.body) {
                    seen.push(message.body.clone());
                }
                let is_sealed = tidewrack_mesh::sim::turn().0 > began + seconds(1);
                only_if(is_call && !seen.contains(&message.body), if is_sealed { Verdict::Lose } else { Verdict::Hold })
            });
            let by = Dimension::Fields(Fields::unquoted("note.n"));
            let request = SearchRequest {
                query: Query::parse("@note.n:*").unwrap(),
                count_by: CountBy { values: [by.clone()].into(), ..CountBy::default() },
                limit: 0,
                count: true,
                ..Question::everything().request()
            };
            let search = async |node: Node, caller, work| node.search(&caller, &work, request).await;
            let change = async {
                wait(200).await;
                world.expire_notes().await;
                world.flush().await;
            };
            let reply = tokio::join!(world.request((TEAM, &reader), Class::Search, search), change).0?.unwrap();
            let counted = reply.counts.values[&by].values.iter().map(|(_, count)| count).sum();
            assert_eq!(reply.total, Some(counted), "after {calls} calls");
            Some(counted)
        })
    });
    assert!(Vec::from_iter(totals).contains(&Some(0)), "no search started again");
}

#[test]
fn a_merge_that_was_planned_before_a_retention_was_lifted_keeps_held_notes_apart() {
    play(1, calm(), async |world| {
        world.save_annotated(1).await;
        for trace in 2..=3 {
            world.annotate(trace, 1).await;
            world.flush().await;
        }
        wait(5_000).await;
        world.page_of("TRACE(@note.n:*)", None).await.unwrap();
        world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Put && path.starts_with("data"));
        world.admin("merging starts", async |node| node.compact().await).await;
        world.until_held().await;
        world.expire_notes().await;
        world.retain_days(&world.any(), None).await;
        // The job starts again, on a view that has the former cutoff.
        world.restart_all().await;
        world.bucket.release();
        wait(60_000).await;
        assert_eq!((world.noted(1).await, world.team_statuses().await[0].segments), (0, 3));
        wait(740_000).await;
        assert_eq!((world.noted(1).await, world.team_statuses().await[0].segments), (0, 1));
    });
}

/// The leaders do no jobs themselves, so their offers can be held.
fn play_with_workers_apart(scenario: impl AsyncFnOnce(&World)) {
    let only = |ledger: bool| tidewrack_cluster::Roles { ledger, ingest: !ledger, search: !ledger, compact: !ledger };
    play(3, Config { replicas: Some(3), roles: only(true), ..calm() }, async |world| {
        (0..3).for_each(|_| world.add_machine().roles.set(only(false)));
        world.start_all().await;
        wait(1_500).await;
        scenario(world).await;
    });
}

/// A rewrite would show that they are back. At some timings a leader does one itself, before it sees that the workers have started.
#[test]
fn a_wrong_date_erases_no_segment_that_was_put_back_though_no_job_has_seen_that() {
    [10_000, 10_130, 10_260, 10_390].into_iter().for_each(put_back_before_a_wrong_date);
}

fn put_back_before_a_wrong_date(after_millis: u64) {
    play_with_workers_apart(async |world| {
        world.retain_days(&world.any(), Some(30)).await;
        world.offer(&[span(1)]).await;
        world.annotate(1, 1).await;
        world.flush().await;
        let (backup, objects) = (world.bucket.copy(), world.bucket.objects());
        for object in backup.data().await {
            objects.delete(&object.location).await.unwrap();
        }
        world.restart_all().await;
        // The deletion has both segments read.
        let other = crate::spans::trace(2);
        world.until("it is deleted", async || world.delete(TEAM, &world.any(), other).await.then_some(())).await;
        let both = async || (world.team_statuses().await[TEAM].damaged_objects.len() == 2).then_some(());
        world.until("the damage is listed", both).await;
        world.sim.intercept(|message| only_if(is(message, Service::Assign), Verdict::Hold));
        wait(after_millis).await;
        for object in backup.data().await {
            let bytes = backup.objects().get(&object.location).await.unwrap().bytes().await.unwrap();
            objects.put(&object.location, bytes.into()).await.unwrap();
        }
        world.restart_on_day(0, 40).await;
        assert_eq!(world.retained().await, []);
        world.restart_on_day(40, 0).await;
        world.let_everything_pass();
        wait(20_000).await;
        assert_eq!((world.retained().await, world.noted(1).await), (vec![span(1)], 1));
    });
}

#[test]
fn a_merge_whose_offer_arrives_after_a_retention_was_lifted_keeps_held_notes_apart() {
    play_with_workers_apart(async |world| {
        world.save_annotated(1).await;
        for trace in 2..=3 {
            world.annotate(trace, 1).await;
            world.flush().await;
        }
        wait(5_000).await;
        world.page_of("TRACE(@note.n:*)", None).await.unwrap();
        let is_offered = Arc::new(std::sync::atomic::AtomicBool::new(false));
        let noted = is_offered.clone();
        world.sim.intercept(move |message| {
            noted.fetch_or(is(message, Service::Assign), Ordering::Relaxed);
            only_if(is(message, Service::Assign), Verdict::Hold)
        });
        world.admin("merging starts", async |node| node.compact().await).await;
        world.until("a merge is offered", async || is_offered.load(Ordering::Relaxed).then_some(())).await;
        world.expire_notes().await;
        world.retain_days(&world.any(), None).await;
        world.let_everything_pass();
        wait(60_000).await;
        assert_eq!((world.noted(1).await, world.team_statuses().await[0].segments), (0, 3));
    });
}
