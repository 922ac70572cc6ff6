//! Notes and spans share their keys, their ledger and their segments' format, and must not be taken for each other.

use object_store::ObjectStoreExt;
use tidewrack_cluster::SearchRequest;
use tidewrack_spans::{
    note::{self, Annotation, Keys},
    query::Query,
};

use super::*;
use crate::spans::trace;

impl World {
    /// Returns how many were dropped.
    async fn annotate_all(&self, traces: impl IntoIterator<Item = u64>) -> u64 {
        let note = |id| {
            let (span, comment, key_id, time) = Default::default();
            Annotation { trace: trace(id), span, name: "n".into(), value: 1.into(), comment, key_id, time }
        };
        let notes = traces.into_iter().map(note).collect();
        let annotate = async |node: Node, caller, work| node.annotate(&caller, &work, notes).await;
        self.request((TEAM, &self.any()), Class::Ingest, annotate).await.unwrap().unwrap()
    }

    async fn retain_seconds(&self, length: u64) {
        assert_eq!(self.set_retention(TEAM, &self.any(), Some(seconds(length))).await, Some(Ok(())));
    }
}

#[test]
fn a_stored_span_with_a_notes_key_neither_blocks_that_note_nor_is_replaced_by_it() {
    for end in [0, u64::MAX] {
        play(3, calm(), async |world| {
            let (mut forged, keys) = (Version { end, ..span(1) }, Keys::of("n"));
            let position = note::position(&forged.key.trace);
            forged.key.start = *keys.starts(&(position..position + 1)).start();
            forged.key.span = keys.mixed(Default::default());
            world.offer(&[forged]).await;
            for value in [1, 2] {
                world.flush().await;
                wait(10_000).await;
                world.annotate(1, value).await;
                assert_eq!([world.noted(value - 1).await, world.noted(value).await], [0, 1], "{end}");
            }
        });
    }
}

#[test]
fn a_stored_span_with_the_end_of_notes_is_a_span() {
    play(3, calm(), async |world| {
        let odd = Version { end: note::END, ..span(2).starting(u64::MAX - 1) };
        world.offer(&[span(1), odd]).await;
        assert_eq!(world.retained().await, [span(1), odd]);
        world.seal_each(3..=6).await;
        world.admin("merging starts", async |node| node.compact().await).await;
        wait(30_000).await;
        assert!(world.total("merges") > 0);
        assert_eq!(world.retained().await, [span(1), span(3), span(4), span(5), span(6), odd]);
    });
}

#[test]
fn the_marks_of_notes_that_expire_before_their_replacements_are_sealed_leave_the_ledger() {
    play(1, calm(), async |world| {
        let held = || world.any().metric("budget_used{budget=\"ledger_bytes\"}");
        let mut after = Vec::new();
        for round in 0..2 {
            for is_first in [true, false] {
                for some in 0..20 {
                    world.annotate_all((1..=500).map(|id| 500 * (20 * round + some) + id)).await;
                }
                if !is_first {
                    world.retain_seconds(1).await;
                    wait(90_000).await;
                }
                world.flush().await;
                wait(30_000).await;
            }
            world.retain_days(&world.any(), None).await;
            after.push(held());
        }
        assert!(after[1] < after[0] + 500_000, "{after:?}");
    });
}

#[test]
fn a_lost_segment_of_notes_is_not_missed_once_they_have_expired() {
    for is_held in [false, true] {
        play(3, calm(), async |world| {
            world.annotate(1, 1).await;
            world.flush().await;
            for object in world.bucket.data().await {
                world.bucket.objects().delete(&object.location).await.unwrap();
            }
            world.restart_all().await;
            if is_held {
                world.page_of("TRACE(red)", None).await.unwrap();
            }
            world.retain_seconds(30).await;
            wait(60_000).await;
            assert_eq!(world.noted(1).await, 0);
            if !is_held {
                world.save_annotated(1).await;
                world.flush().await;
                assert_eq!(world.noted(1).await, 1);
            }
        });
    }
}

#[test]
fn pages_by_trace_list_each_trace_once_though_its_note_expires_between_them() {
    for order in [Order::Newest, Order::Oldest] {
        for query in ["@name:=2 OR @note.n:*", "@name:=2 OR NOT @note.n:*"] {
            play(3, calm(), async |world| {
                for (id, name) in (1..=4).flat_map(|id| [(id, 1), (id, 2), (id, 3)]) {
                    let start = DAY.as_nanos() as u64 + 100 * name + id;
                    world.offer(&[Version { name, ..Version::new(id, name, start) }]).await;
                }
                world.annotate_all(1..=4).await;
                let (query, mut listed, mut cursor) = (Query::parse(query).unwrap(), Vec::new(), None);
                loop {
                    let (query, all) = (query.clone(), Question::everything().request());
                    let request = SearchRequest { query, order, limit: 2, by_trace: true, cursor, ..all };
                    let search = async |node: Node, caller, work| node.search(&caller, &work, request).await;
                    let reply = world.request((TEAM, &world.any()), Class::Search, search).await.unwrap().unwrap();
                    listed.extend(reply.hits.iter().map(|(hit, _)| hit.key.trace));
                    cursor = reply.next_cursor;
                    if cursor.is_none() {
                        break;
                    }
                    world.retain_seconds(1).await;
                    wait(5_000).await;
                }
                listed.sort();
                assert_eq!(listed, [1, 2, 3, 4].map(trace), "{order:?} {query:?}");
            });
        }
    }
}

#[test]
fn a_note_that_a_deletion_overtakes_is_counted_as_dropped() {
    play(3, calm(), async |world| {
        world.annotate(3, 1).await;
        world.sim.intercept(|message| only_if(is(message, Service::Append), Verdict::Hold));
        let delete = async {
            wait(200).await;
            assert!(world.delete(TEAM, &world.any(), trace(1)).await);
            world.let_everything_pass();
        };
        assert_eq!(futures::join!(world.annotate_all([1, 2]), delete).0, 1);
    });
}
