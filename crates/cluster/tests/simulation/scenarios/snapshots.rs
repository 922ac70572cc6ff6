//! A search sees one snapshot, which is never stale, and its cursor keeps seeing it.

mod needless;
mod streams;

use std::sync::atomic::Ordering;

use futures::future::join_all;
use tidewrack_cluster::{Error, Node};
use tidewrack_engine::Class;

use super::*;
use crate::{bucket::Verb, clients::Pager};

#[test]
fn a_node_that_is_cut_off_refuses_rather_than_answers_from_the_past() {
    play_every_cast(calm(), async |world, [lonely, other, _]| {
        world.seal_each([1]).await;
        assert!(world.spans_via(&lonely).await.is_some());
        // Paused first, so that a leader wakes up still believing that it leads.
        world.sim.pause(&lonely.addr);
        world.isolate(&lonely);
        world.save_via(&other, &[span(2)]).await;
        world.sim.resume(&lonely.addr);
        assert_eq!(world.spans_via(&lonely).await, None);
    });
}

#[test]
fn a_search_does_not_share_a_barrier_that_began_before_it() {
    play_every_cast(calm(), async |world, [reader, other, _]| {
        world.save_via(&other, &[span(1)]).await;
        world.spans_via(&reader).await.unwrap();
        let (addr, mut first) = (reader.addr.clone(), None);
        world.sim.intercept(move |message| {
            let is_answer = is(message, Service::TeamGroups) && message.from == addr && message.is_reply;
            only_if(is_answer && *first.get_or_insert_with(|| message.body.clone()) == message.body, Verdict::Hold)
        });
        let second = async {
            wait(50).await;
            world.save_via(&other, &[span(2)]).await;
            let release = async {
                wait(20).await;
                world.let_everything_pass();
            };
            tokio::join!(world.spans_via(&reader), release).0
        };
        assert_eq!(tokio::join!(world.spans_via(&reader), second).1, Some(vec![span(1), span(2)]));
    });
}

/// Starts paging through four spans, and then replaces them all and has everything merged.
async fn page_and_replace(world: &World) -> Pager<'_> {
    world.save(TEAM, &[1, 2, 3, 4].map(span)).await;
    let mut pager = world.pager(TEAM, Question { limit: 1, ..Question::everything() });
    assert!(pager.next(&world.any()).await);
    world.save(TEAM, &[1, 2, 3, 4].map(span).map(finished)).await;
    world.seal_each(5..=8).await;
    world.until_segments(1).await;
    pager
}

#[test]
fn a_cursor_keeps_its_snapshot_through_seals_merges_and_clock_jumps() {
    for nodes in [1, 3] {
        play(nodes, calm(), async |world| {
            let mut pager = page_and_replace(world).await;
            for _ in 0..3 {
                world.machines().iter().for_each(|machine| world.sim.jump_clock(&machine.addr, seconds(3_600)));
                wait(3_000).await;
            }
            pager.fetch(20, Duration::ZERO).await;
            assert!(pager.read.complete);
            assert_eq!(pager.read.hits[..4], [1, 2, 3, 4].map(span));
        });
    }
}

#[test]
fn a_cursor_lasts_ten_minutes_and_then_expires_rather_than_lies() {
    play(1, calm(), async |world| {
        let mut pager = page_and_replace(world).await;
        wait(590_000).await;
        assert!(pager.next(&world.any()).await);
        assert_eq!(pager.read.hits, [span(1), span(2)]);
        wait(300_000).await;
        assert_eq!(pager.try_next(&world.any()).await, Some(Err(Error::CursorExpired)));
    });
}

#[test]
fn a_search_whose_extent_is_sealed_under_it_plans_again() {
    play(3, calm(), async |world| {
        world.add_machine();
        world.start_all().await;
        let mut expected = Vec::new();
        // One of the four holds no copy of the extent.
        for (id, reader) in (1..).zip(world.machines()) {
            world.save(TEAM, &[span(id)]).await;
            expected.push(span(id));
            let began = world.sim.now();
            world.sim.intercept(move |message| {
                let names_extent = is(message, Service::Ask) && !message.is_reply && message.body.len() < 80;
                let sealed = tidewrack_mesh::sim::turn().0 > began + seconds(1);
                only_if(names_extent, if sealed { Verdict::Lose } else { Verdict::Hold })
            });
            let seal = async {
                wait(50).await;
                world.flush().await;
            };
            assert_eq!(tokio::join!(world.spans_via(&reader), seal).0, Some(expected.clone()));
            world.let_everything_pass();
            wait(1_000).await;
        }
        assert!(world.total("search_replans") > 0);
    });
}

/// A second trace is saved before the first is deleted, so the team is never without a span.
#[test]
fn a_search_that_starts_again_does_not_join_its_old_snapshot_to_new_deletions() {
    let answers = (0..4).map(|reader| {
        play(3, calm(), async |world| {
            world.add_machine();
            world.start_all().await;
            let (reader, second) = (world.machines()[reader].clone(), Version::new(2, 2, 2_000));
            world.save(TEAM, &[span(1)]).await;
            let (began, addr) = (world.sim.now(), reader.addr.clone());
            world.sim.intercept(move |message| {
                let names_extent = is(message, Service::Ask) && message.from == addr && !message.is_reply;
                let sealed = tidewrack_mesh::sim::turn().0 > began + seconds(1);
                only_if(names_extent && message.body.len() < 80, if sealed { Verdict::Lose } else { Verdict::Hold })
            });
            let change = async {
                wait(50).await;
                world.save(TEAM, &[second]).await;
                assert!(world.delete(TEAM, &world.any(), span(1).key.trace).await);
                world.flush().await;
            };
            let found = tokio::join!(world.spans_via(&reader), change).0.unwrap();
            assert!(found == [span(1)] || found == [second], "{found:?}");
            found == [second]
        })
    });
    assert!(Vec::from_iter(answers).contains(&true), "no search started again");
}

/// How many spans a slow reader gets of a trace of three chunks, which is sealed meanwhile, after a deletion.
fn read_beside_deletion_of(deleted: u64) -> Result<usize, Error> {
    play(1, calm(), async |world| {
        let origin = std::sync::Arc::default();
        for id in 1..=3 {
            let spans = vec![span(id).span_with_long_name(&origin, 3 << 20)];
            let save = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
            world.request((TEAM, &world.any()), Class::Ingest, save).await.unwrap().unwrap();
        }
        let key = world.clients.key(TEAM);
        let read = async move |node: Node| {
            let caller = node.authenticate(&key, tidewrack_cluster::Scope::Read).await?;
            let work = node.admit_read(&caller, true).await?;
            let (mut reader, mut spans) = (node.read_trace(&caller, &work, span(1).key.trace, None).await?, 0);
            while let Some(more) = reader.next().await?.map(|chunk| chunk.spans.len()) {
                spans += more;
                wait(20_000).await;
            }
            Ok(spans)
        };
        let change = async {
            wait(2_000).await;
            assert!(world.delete(TEAM, &world.any(), crate::spans::trace(deleted)).await);
            world.flush().await;
        };
        let machine = world.any();
        tokio::join!(machine.ask(read), change).0.unwrap()
    })
}

#[test]
fn a_trace_that_moves_while_it_is_read_breaks_off_only_for_its_own_deletion() {
    assert_eq!(read_beside_deletion_of(2), Ok(3));
    assert!(matches!(read_beside_deletion_of(1), Err(Error::Unavailable(_))));
}

/// The trace has three chunks. Its last span is replaced once the first is read, and the old copy would be gone after 12 minutes.
#[test]
fn a_download_keeps_its_snapshot_while_it_lasts_and_delays_no_erasure() {
    play(1, calm(), async |world| {
        let save = async |version: Version| {
            let spans = vec![version.span_with_long_name(&Default::default(), 3 << 20)];
            let save = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
            world.request((TEAM, &world.any()), Class::Ingest, save).await.unwrap().unwrap();
        };
        for version in [span(1), span(2), span(3), Version::new(2, 1, 1_500)] {
            save(version).await;
        }
        world.flush().await;
        let key = world.clients.key(TEAM);
        let read = async move |node: Node| {
            let caller = node.authenticate(&key, tidewrack_cluster::Scope::Read).await?;
            let work = node.admit_read(&caller, true).await?;
            let (mut reader, mut ends) = (node.read_trace(&caller, &work, span(1).key.trace, None).await?, Vec::new());
            while let Some(chunk) = reader.next().await? {
                ends.extend(chunk.spans.iter().map(|span| span.end));
                drop(chunk);
                wait(if ends.len() == 1 { 1_200_000 } else { 0 }).await;
            }
            Ok::<_, Error>(ends)
        };
        let stored = async || world.bucket.data().await.into_iter().map(|object| object.location).collect::<Vec<_>>();
        let change = async {
            wait(2_000).await;
            let before = stored().await;
            save(finished(span(3))).await;
            world.flush().await;
            wait(1_000_000).await;
            assert!(world.delete(TEAM, &world.any(), crate::spans::trace(2)).await);
            wait(60_000).await;
            assert_eq!(world.team_statuses().await[0].deletions_pending, 0);
            assert!(stored().await.iter().all(|object| !before.contains(object)), "its segment was not rewritten");
        };
        let machine = world.any();
        assert_eq!(tokio::join!(machine.ask(read), change).0.unwrap(), Ok([1, 2, 3].map(|id| span(id).end).to_vec()));

        // Once it has ended, the old copy leaves too.
        let before = stored().await;
        wait(720_000).await;
        assert_ne!(stored().await, before);
    });
}

/// The barrier and the store are each slow, and each within its own limit. `World::search` checks the five seconds.
#[test]
fn slow_steps_do_not_add_up_to_a_late_refusal() {
    play_every_cast(calm(), async |world, [reader, first, second]| {
        world.seal_each([1]).await;
        world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("data"));
        world.restart_all().await;
        assert_eq!(world.spans_via(&reader).await, None);
        wait(30_000).await;
        [&first, &second].into_iter().for_each(|other| world.sim.pause(&other.addr));
        let resume = async {
            wait(2_200).await;
            [&first, &second].into_iter().for_each(|other| world.sim.resume(&other.addr));
        };
        assert_eq!(tokio::join!(world.spans_via(&reader), resume).0, None);
    });
}

/// Plays a scenario with a large team, whose deadline is far off, and a store that answers no read.
fn play_large_and_silent(nodes: usize, scenario: impl AsyncFnOnce(&World)) {
    play(nodes, Config { segment_max_spans: 1, ..calm() }, async |world| {
        for first in (1..1_500).step_by(100) {
            world.save(TEAM, &Vec::from_iter((first..first + 100).map(span))).await;
            world.flush().await;
        }
        world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("data"));
        scenario(world).await;
    });
}

impl World {
    /// Whether a trace is refused that is asked for after other waits. `World::request` checks the five seconds.
    async fn refuses_trace_after(&self, via: &Machine, waited_ms: u64) -> bool {
        let read = async move |node: Node, caller, work| {
            wait(waited_ms).await;
            node.read_trace(&caller, &work, span(1).key.trace, None).await?.next().await.map(drop)
        };
        self.request((TEAM, via), Class::Search, read).await.is_none()
    }
}

#[test]
fn a_large_team_that_needs_a_silent_store_only_late_is_refused_in_time() {
    play_large_and_silent(3, async |world| {
        for waited_ms in [3_600, 4_000, 4_400] {
            world.restart_all().await;
            assert!(world.refuses_trace_after(&world.any(), waited_ms).await);
        }
    });
}

#[test]
fn the_lookup_of_a_new_key_counts_toward_the_five_seconds() {
    play(3, calm(), async |world| {
        world.seal_each([1]).await;
        world.bucket.hold(|verb, path| verb == Verb::Get && path.starts_with("data"));
        for via in world.machines() {
            world.restart_all().await;
            world.sim.intercept(|message| only_if(is(message, Service::TeamGroups), Verdict::Hold));
            let resume = async {
                wait(2_200).await;
                world.sim.intercept(|_| Verdict::Pass);
            };
            assert_eq!(tokio::join!(world.spans_via(&via), resume).0, None);
        }
    });
}

#[test]
fn a_read_or_deletion_of_a_trace_that_has_waited_is_refused_in_time_without_a_majority() {
    play_every_cast(calm(), async |world, [lonely, _, _]| {
        world.save_via(&lonely, &[span(1)]).await;
        world.isolate(&lonely);
        assert!(world.refuses_trace_after(&lonely, 3_000).await);
        let delete = async |node: Node, caller, work| {
            wait(3_000).await;
            node.delete_trace(&caller, &work, Version::new(2, 1, 0).key.trace).await
        };
        assert_eq!(world.request((TEAM, &lonely), Class::Ingest, delete).await, None);
    });
}

#[test]
fn a_searcher_that_takes_over_does_not_wait_for_the_store_all_over_again() {
    play_large_and_silent(5, async |world| {
        let mut one_segment = Question::everything();
        (one_segment.filter.start, one_segment.filter.end) = (span(700).key.start, Some(span(701).key.start));
        let machines = world.machines();
        for (victim, after_ms) in machines.iter().flat_map(|victim| [(victim, 2_200), (victim, 2_950)]) {
            world.restart_all().await;
            wait(2_000).await;
            let others = machines.iter().filter(|other| other.addr != victim.addr);
            let searches = join_all(others.map(|via| world.search(TEAM, via, one_segment.clone())));
            let fail = async {
                wait(after_ms).await;
                world.sim.power_loss(&victim.addr);
            };
            assert!(tokio::join!(searches, fail).0.iter().all(Option::is_none));
        }
    });
}

#[test]
fn a_wall_clock_that_jumps_ahead_expires_nothing() {
    play(3, calm(), async |world| {
        let name = world.team_statuses().await.remove(0).name;
        let set = world.any().ask(async move |node| node.set_retention(&name, Some(seconds(86_400))).await).await;
        assert_eq!(set, Some(Ok(())));
        world.seal_each([1]).await;
        world.machines().iter().for_each(|machine| machine.clock_error_ms.store(365 * 86_400_000, Ordering::Relaxed));
        wait(20_000).await;
        assert_eq!(world.spans().await, [span(1)]);
    });
}
