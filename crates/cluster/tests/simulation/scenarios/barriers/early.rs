//! What a short page begins before its barrier is back, and what it asks of tails.

use std::sync::Arc;

use tidewrack_cluster::SearchReply;
use tidewrack_index::Order;

use super::*;
use crate::{spans::Words, world::DAY};

fn newest(limit: usize) -> Question {
    Question { limit, order: Order::Newest, count: false, ..Question::everything() }
}

fn of_span(id: u64) -> Question {
    Question { words: Words::Phrase(format!("id{id}")), snippets: true, ..newest(20) }
}

impl World {
    /// A reply that the history check is not told of, with how long it took and how many calls.
    async fn timed(&self, via: &Machine, question: Question) -> (SearchReply, Duration, u32) {
        let search = async move |node: Node, caller, work: Work| {
            let reply = node.search(&caller, &work, question.request()).await?;
            Ok((reply, work.arrived().elapsed(), work.trail().path().calls))
        };
        self.request((TEAM, via), Class::Search, search).await.unwrap().unwrap()
    }

    /// Saves spans without a marker, which the history check is not told of either.
    async fn send(&self, via: &Machine, spans: &[Version]) {
        let spans = spans.iter().map(|span| span.span(&Arc::default())).collect();
        let ingest = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
        assert_eq!(self.request((TEAM, via), Class::Ingest, ingest).await, Some(Ok(0)));
    }

    async fn followers(&self) -> Vec<Rc<Machine>> {
        let leader = self.leader().await;
        self.machines().into_iter().filter(|machine| machine.addr != leader).collect()
    }
}

fn assert_hits(reply: &SearchReply, expected: &[Version]) {
    let found = Vec::from_iter(reply.hits.iter().map(|(hit, _)| (hit.key, hit.end)));
    assert_eq!(found, Vec::from_iter(expected.iter().map(|span| (span.key, span.end))));
}

#[test]
fn the_store_is_read_while_the_barrier_is_late_and_not_again() {
    play(3, calm(), async |world| {
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        world.seal_each(1..=2).await;
        world.bucket.set_weather(100..101, 0.0);
        let (reader, question) = (&world.followers().await[0], Question { snippets: false, ..of_span(1) });
        let (_, usual, _) = world.timed(reader, question.clone()).await;
        assert!(usual >= Duration::from_millis(200), "{usual:?}");
        // The barrier is back amid each round of reads, and after the last.
        for held in [70, 170, 1_000].map(Duration::from_millis) {
            world.save(TEAM, &[span(100 + world.clients.fresh_name())]).await;
            world.hold_barriers(vec![reader.addr.clone()], Hold::Request);
            let release = async {
                sleep(held).await;
                world.let_everything_pass();
            };
            let (reply, took, _) = tokio::join!(world.timed(reader, question.clone()), release).0;
            assert_hits(&reply, &[span(1)]);
            assert!(took < usual.max(held) + Duration::from_millis(60), "{took:?}, held {held:?}, usually {usual:?}");
        }
    });
}

#[test]
fn a_page_that_tails_fill_reads_nothing_unless_they_are_very_late() {
    play(3, calm(), async |world| {
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        world.seal_each(1..=2).await;
        let spans = [61, 60].map(|second| Version::new(1, second, second * 1_000_000_000));
        world.send(&world.any(), &spans).await;
        for (held, reads) in [(30, false), (90, true)] {
            let mut segments = 0;
            for via in world.machines() {
                world.timed(&via, newest(2)).await;
                world.sim.intercept(|message| only_if(is(message, Service::Ask), Verdict::Hold));
                let release = async {
                    wait(held).await;
                    world.let_everything_pass();
                };
                let (reply, ..) = tokio::join!(world.timed(&via, newest(2)), release).0;
                assert_hits(&reply, &spans);
                segments += reply.segments_read;
            }
            assert_eq!(segments > 0, reads, "held {held} ms");
        }
    });
}

#[test]
fn one_call_gets_a_tails_hits_with_their_snippets_and_asks_its_nodes_directories() {
    play(3, calm(), async |world| {
        world.seal_each(1..=2).await;
        world.save(TEAM, &[span(3)]).await;
        // Without a last view, and with one that lacks a batch.
        for id in [4, 5] {
            world.save(TEAM, &[span(id)]).await;
            let mut calls = Vec::new();
            for via in world.machines() {
                let (reply, _, made) = world.timed(&via, of_span(id)).await;
                assert_hits(&reply, &[span(id)]);
                assert!(reply.hits[0].1[0].text.contains(&format!("id{id}")));
                calls.push(made);
            }
            calls.sort_unstable();
            assert_eq!(calls, [0, 1, 1]);
        }
    });
}

#[test]
fn copies_that_are_uncommitted_or_replaced_neither_enter_a_page_nor_push_others_out() {
    play(3, calm(), async |world| {
        let gateway = &world.followers().await[0];
        let all_find = async |expected: &[Version]| {
            for via in world.machines().iter().filter(|via| via.addr != gateway.addr) {
                assert_hits(&world.timed(via, newest(2)).await.0, expected);
            }
        };
        let mut last = span(2);
        world.send(gateway, &[span(1), last]).await;
        for _ in 0..8 {
            last = finished(last);
            world.send(gateway, &[last]).await;
            all_find(&[last, span(1)]).await;
        }
        let from = gateway.addr.clone();
        world.sim.intercept(move |message| {
            only_if(is(message, Service::TeamGroups) && message.from == from && !message.is_reply, Verdict::Hold)
        });
        let meanwhile = async {
            wait(200).await;
            all_find(&[last, span(1)]).await;
            world.let_everything_pass();
        };
        let more = Vec::from_iter((3..=20).map(span));
        tokio::join!(world.send(gateway, &more), meanwhile);
        all_find(&[span(20), span(19)]).await;
    });
}

/// The last view's page is full, but its hits are gone from the confirmed view.
#[test]
fn what_was_found_on_the_last_view_cuts_no_other_source_short() {
    play(3, calm(), async |world| {
        let (reader, doomed) = (&world.followers().await[0], Version::new(2, 9, 5_000));
        // Its times reach past those of the tail, but its only match is before them.
        world.send(reader, &[Version::new(1, 9, 1_000), span(8)]).await;
        world.flush().await;
        world.send(reader, &[doomed]).await;
        world.change(Change::Deletion, doomed, reader).await;
        let question = Question { limit: 1, ..of_span(9) };
        world.timed(reader, question.clone()).await;
        let (reply, ..) = world.while_held(reader, Hold::Request, world.timed(reader, question)).await;
        assert_hits(&reply, &[Version::new(1, 9, 1_000)]);
    });
}

#[test]
fn a_late_barrier_brings_a_deletion_that_has_not_changed_the_segment_yet() {
    play(3, calm(), async |world| {
        let (followers, doomed) = (world.followers().await, Version::new(2, 9, 5_000));
        let (reader, other) = (&followers[0], &followers[1]);
        world.send(other, &[span(1), doomed]).await;
        world.flush().await;
        world.timed(reader, newest(20)).await;
        world.hold_barriers(vec![reader.addr.clone()], Hold::Request);
        let meanwhile = async {
            wait(800).await;
            world.change(Change::Deletion, doomed, other).await;
            world.let_everything_pass();
        };
        assert_hits(&tokio::join!(world.timed(reader, newest(20)), meanwhile).0.0, &[span(1)]);
    });
}

#[test]
fn a_late_barrier_brings_a_cutoff_that_has_moved_either_way() {
    let aged = |id, days: u32| span(id).starting(span(id).key.start - (DAY * days).as_nanos() as u64);
    // A writer may bring its view up to date by itself, so each follower reads in turn.
    for (is_sealed, reader) in [(false, 0), (false, 1), (true, 0)] {
        play(3, calm(), async |world| {
            let followers = world.followers().await;
            let (reader, other) = (&followers[reader], &followers[1 - reader]);
            let retain =
                async |days| assert_eq!(world.set_retention(TEAM, other, Some(DAY * days)).await, Some(Ok(())));
            let late = async || world.while_held(reader, Hold::Reply, world.timed(reader, newest(20))).await.0;
            world.send(other, &[aged(1, 20), span(2)]).await;
            if is_sealed {
                world.flush().await;
            }
            assert_hits(&late().await, &[span(2), aged(1, 20)]);
            retain(10_u32).await;
            assert_hits(&late().await, &[span(2)]);
            world.send(other, &[span(4)]).await;
            late().await;
            retain(30).await;
            world.send(other, &[aged(3, 15)]).await;
            assert_hits(&late().await, &[span(4), span(2), aged(3, 15)]);
        });
    }
}

#[test]
fn tails_of_one_node_that_overlap_give_every_page_exactly() {
    play(3, Config { seal_after: seconds(1), ..calm() }, async |world| {
        let (via, mut all) = (&world.any(), Vec::new());
        let searches = async {
            for tail in 0..3 {
                let mut spans = Vec::from_iter((1..=6).map(|id| span(3 * id + tail)));
                world.send(via, &spans).await;
                // Replaced copies fill the tail's share in either order.
                for at in [0, 5].repeat(4) {
                    spans[at] = finished(spans[at]);
                    world.send(via, &spans[at..=at]).await;
                }
                all.extend(spans);
                for order in [Order::Oldest, Order::Newest] {
                    all.sort_by(|a, b| order.compare(&a.key, &b.key));
                    for limit in 1..=all.len() {
                        assert_hits(&world.timed(via, Question { order, ..newest(limit) }).await.0, &all[..limit]);
                    }
                }
                wait(2_500).await;
            }
        };
        tokio::join!(world.bucket.outage(seconds(20)), searches);
    });
}

#[test]
fn a_page_of_recent_spans_rebuilds_no_old_tail() {
    let rebuilt = [0, 1, 2].map(|lost| {
        play(3, Config { seal_after: seconds(1), ..calm() }, async |world| {
            let via = &world.machines()[(lost + 1) % 3];
            let searches = async {
                for id in 1..=8 {
                    world.send(via, &[span(id)]).await;
                    wait(2_500).await;
                }
                world.sim.crash(&world.machines()[lost].addr);
                wait(5_000).await;
                let before = world.total("tail_replays");
                assert_hits(&world.timed(via, newest(1)).await.0, &[span(8)]);
                let recent = world.total("tail_replays") - before;
                assert_hits(&world.timed(via, newest(20)).await.0, &Vec::from_iter((1..=8).rev().map(span)));
                (recent, world.total("tail_replays") - before)
            };
            tokio::join!(world.bucket.outage(seconds(40)), searches).1
        })
    });
    // One of the three was the writer.
    assert!(rebuilt.iter().all(|it| it.0 <= 1) && rebuilt.iter().any(|it| it.1 >= 3), "{rebuilt:?}");
}
