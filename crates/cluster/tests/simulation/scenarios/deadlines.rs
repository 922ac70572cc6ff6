//! A request has one deadline on all nodes, which only real work moves.

use tidewrack_cluster::{Error, Node, Result, Scope, SearchRequest};
use tidewrack_engine::{Class, Permit, Share, Work};
use tidewrack_index::{Filter, Order};
use tidewrack_spans::query::Query;
use tokio::time::Instant;

use super::*;
use crate::{bucket::Verb, spans::trace};

const SEGMENTS: u64 = 3_000;

impl World {
    /// Takes all of each node's memory for steps, but for `left` bytes of the team's own headroom.
    pub(super) async fn take_step_memory(&self, left: usize) -> Vec<[Permit; 2]> {
        let mut permits = Vec::new();
        for machine in self.machines() {
            let key = self.clients.key(TEAM);
            let take = async move |node: Node| {
                let (engine, team) = (node.engine(), node.authenticate(&key, Scope::Read).await.unwrap().team);
                let all = engine.work(team + 1, Class::Search).reserve_step(engine.shares().steps).await.unwrap();
                let own = (all.bytes() / 16).saturating_sub(left);
                [all, engine.work(team, Class::Search).reserve_step(own).await.unwrap()]
            };
            permits.push(machine.ask(take).await.unwrap());
        }
        permits
    }

    /// Counts the team's spans, however long that takes. Each count has a word of its own, so it takes over no earlier one's results.
    async fn count_via(&self, via: &Machine) -> (Result<u64>, Duration) {
        let (key, began) = (self.clients.key(TEAM), Instant::now());
        let request = SearchRequest {
            query: Query::parse(&format!("NOT marker NOT absent{}", self.clients.fresh_name())).unwrap(),
            filter: Filter::default(),
            order: Order::Newest,
            limit: 0,
            count: true,
            snippets: false,
            count_by: Default::default(),
            fields: Vec::new(),
            by_trace: false,
            largest: None,
            cursor: None,
            at: None,
            after: None,
        };
        let count = async move |node: Node| {
            let caller = node.authenticate(&key, Scope::Read).await?;
            let work = node.admit_read(&caller, true).await?;
            Ok(node.search(&caller, &work, request).await?.total.unwrap())
        };
        (via.ask(count).await.unwrap(), began.elapsed())
    }
}

/// Plays a scenario with many segments, no caches and a slow store.
fn play_with_many_segments(segments: u64, scenario: impl AsyncFnOnce(&World)) {
    play(3, Config { segment_max_spans: 1, ..calm() }, async |world| {
        for first in (1..segments).step_by(100) {
            world.save(TEAM, &Vec::from_iter((first..first + 100).map(span))).await;
            world.flush().await;
        }
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        wait(2_000).await;
        world.bucket.set_weather(250..300, 0.0);
        scenario(world).await;
    });
}

#[test]
fn a_scan_that_makes_progress_on_other_nodes_outlasts_the_usual_deadline() {
    // So many that the scan takes well over what a request has without progress.
    let segments = 3 * SEGMENTS / 2;
    play_with_many_segments(segments, async |world| {
        for (at, via) in world.machines().into_iter().enumerate() {
            world.restart_all().await;
            wait(2_000).await;
            // The coordinator is soon done with its own part, and earns nothing after that.
            let mut taken = world.take_step_memory(usize::MAX).await;
            drop(taken.remove(at));
            world.bucket.set_weather(380..400, 0.0);
            let (total, took) = world.count_via(&via).await;
            assert!(total == Ok(segments) && took > seconds(8), "{total:?} after {took:?}");
        }
    });
}

#[test]
fn a_scan_that_cannot_finish_within_its_limit_is_refused_on_its_estimate() {
    play_with_many_segments(SEGMENTS, async |world| {
        let _taken = world.take_step_memory(256 << 10).await;
        let (total, took) = world.count_via(&world.any()).await;
        let names_the_limit = matches!(&total, Err(Error::Invalid(why)) if why.contains("60 s"));
        assert!(names_the_limit && took < seconds(5), "{total:?} after {took:?}");
    });
}

#[test]
fn a_scan_that_only_a_slow_store_makes_too_long_may_be_tried_again() {
    play_with_many_segments(SEGMENTS, async |world| {
        let _taken = world.take_step_memory(256 << 10).await;
        world.bucket.set_weather(510..530, 0.0);
        let (total, took) = world.count_via(&world.any()).await;
        assert!(matches!(total, Err(Error::Unavailable(_))) && took < seconds(5), "{total:?} after {took:?}");
        world.bucket.set_weather(5..10, 0.0);
        assert_eq!(world.count_via(&world.any()).await.0, Ok(SEGMENTS));
    });
}

/// It is too little over its limit to be refused on its estimate.
#[test]
fn a_node_that_reads_nothing_itself_does_not_refuse_a_scan_of_a_slow_store_for_good() {
    let segments = 200;
    play_with_many_segments(segments, async |world| {
        let gateway = world.add_machine();
        gateway.roles.set(Default::default());
        world.start_all().await;
        let _taken = world.take_step_memory(256 << 10).await;
        world.bucket.set_weather(380..400, 0.0);
        let slow_down = async {
            wait(10_000).await;
            world.bucket.set_weather(510..530, 0.0);
        };
        let (total, took) = tokio::join!(world.count_via(&gateway), slow_down).0;
        assert!(matches!(total, Err(Error::Unavailable(_))) && took > seconds(55), "{total:?} after {took:?}");
        world.bucket.set_weather(5..10, 0.0);
        assert_eq!(world.count_via(&gateway).await.0, Ok(segments));
    });
}

#[test]
fn a_large_team_gets_no_more_time_for_searchers_that_do_not_answer() {
    play_with_many_segments(SEGMENTS, async |world| {
        world.sim.intercept(|message| only_if(is(message, Service::Ask), Verdict::Hold));
        let (total, took) = world.count_via(&world.any()).await;
        assert!(matches!(total, Err(Error::Unavailable(_))) && took < seconds(5), "{total:?} after {took:?}");
    });
}

#[test]
fn a_scan_of_a_store_that_takes_seconds_is_refused_in_time_or_only_once_no_read_lands() {
    let segments = 1_200;
    play_with_many_segments(segments, async |world| {
        // The count of bytes would include second copies, which land after their read has ended.
        let read = || world.machines().iter().map(|it| it.metric("pages_read_total{source=\"store\"}")).sum::<u64>();
        let mut long_answers = 0;
        for (delay_ms, trouble) in [(200..1_900, 0.005), (200..2_500, 0.0), (200..2_500, 0.05), (1_500..4_000, 0.0)] {
            for (via, slow_after) in world.machines().iter().zip([0, 1_500, 3_000]) {
                world.bucket.set_weather(30..100, 0.0);
                world.restart_all().await;
                wait(2_000).await;
                let (_taken, mut landed) = (world.take_step_memory(4 << 20).await, (0, Instant::now()));
                let slow_down = async {
                    world.bucket.set_weather(380..400, 0.0);
                    wait(slow_after).await;
                    world.bucket.set_weather(delay_ms.clone(), trouble);
                    loop {
                        landed = Some((read(), Instant::now())).filter(|now| now.0 > landed.0).unwrap_or(landed);
                        wait(100).await;
                    }
                };
                let (total, took) =
                    tokio::select! { biased; counted = world.count_via(via) => counted, never = slow_down => never };
                let silence = landed.1.elapsed();
                let may_refuse = !(seconds(5)..seconds(60)).contains(&took) || silence.as_millis() >= 2_800;
                let is_right = total == Ok(segments) || (matches!(total, Err(Error::Unavailable(_))) && may_refuse);
                assert!(is_right && landed.0 > 0, "{delay_ms:?}: {total:?} after {took:?}, {silence:?} after a read");
                long_answers += u32::from(total.is_ok() && took > seconds(5));
            }
        }
        assert!(long_answers > 0);
    });
}

#[test]
fn a_search_that_waits_for_memory_keeps_no_write_waiting() {
    play(3, calm(), async |world| {
        let via = world.any();
        world.save_via(&via, &[span(1)]).await;
        let _taken = world.take_step_memory(0).await;
        let write = async {
            wait(100).await;
            let began = Instant::now();
            (world.write(TEAM, &via, &[span(2)]).await, began.elapsed())
        };
        let (found, (saved, took)) = tokio::join!(world.spans_via(&via), write);
        assert!(found.is_none() && saved && took.as_millis() < 300, "{found:?} {saved} {took:?}");
    });
}

#[test]
#[should_panic(expected = "bug 401")]
fn a_long_count_is_answered_beside_the_deletion_of_a_trace_that_all_its_segments_have() {
    play(3, Config { segment_max_spans: 2, ..calm() }, async |world| {
        let spans = Vec::from_iter((1..=300).map(|id| Version::new(1 + id % 2, id, 1_000 * id)));
        world.save(TEAM, &spans).await;
        world.flush().await;
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        wait(2_000).await;
        let (via, _taken) = (world.any(), world.take_step_memory(256 << 10).await);
        world.bucket.set_weather(380..400, 0.0);
        let alone = world.count_via(&via).await;
        assert_eq!(alone.0, Ok(spans.len() as u64));
        let delete = async {
            wait(10_000).await;
            assert!(world.delete(TEAM, &via, trace(2)).await);
        };
        let (total, took) = tokio::join!(world.count_via(&via), delete).0;
        assert!(total.is_ok(), "bug 401: {total:?} after {took:?}, and alone it took {:?}", alone.1);
    });
}

#[test]
#[should_panic(expected = "bug 397")]
fn a_flush_whose_writes_are_ignored_is_refused_in_time_though_one_was_answered_late() {
    play(1, calm(), async |world| {
        let time_to_refuse = async |id| {
            world.save(TEAM, &[span(id)]).await;
            world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
            let began = Instant::now();
            world.any().ask(async |node| node.flush().await).await.unwrap().unwrap_err();
            world.bucket.release();
            began.elapsed()
        };
        assert!(time_to_refuse(1).await <= seconds(6));
        world.flush().await;
        let took = time_to_refuse(2).await;
        assert!(took <= seconds(6), "bug 397: it took {took:?}");
    });
}

/// The wait for room stands for that of another of its questions, while the first is at another node.
#[test]
fn a_search_is_not_overdue_for_waiting_on_the_room_that_its_own_marks_have() {
    play(3, calm(), async |world| {
        world.save(TEAM, &Vec::from_iter((1..=5_000).map(span))).await;
        world.flush().await;
        world.save(TEAM, &Vec::from_iter((1..=5_000).map(span).map(finished))).await;
        let mut has_waited = false;
        for via in world.machines() {
            wait(5_000).await;
            world.sim.intercept(|message| only_if(is(message, Service::Ask), Verdict::Hold));
            let request = SearchRequest { limit: 0, count: true, ..Question::everything().request() };
            let search = async |node: Node, caller, work: Work| {
                let wait_for_room = async {
                    wait(200).await;
                    let is_taken = work.holds(Share::Marks);
                    work.reserve_from(Share::Marks, node.engine().shares().search / 5).await.map(|_| is_taken)
                };
                let (reply, room) = tokio::join!(node.search(&caller, &work, request), wait_for_room);
                reply.map(|_| room)
            };
            let answer = async {
                wait(2_800).await;
                world.let_everything_pass();
            };
            let (outcome, ()) = tokio::join!(world.request((TEAM, &via), Class::Search, search), answer);
            has_waited |= outcome.expect("it is answered").unwrap().expect("it gets the room");
        }
        assert!(has_waited);
    });
}
