//! A count reads each segment once, however often it is asked, and what is kept for that never makes an answer wrong.

mod jobs;

use std::{
    cell::Cell,
    sync::{Arc, OnceLock},
};

use futures::future::join_all;
use tidewrack_cluster::{Error, Node, Result, Scope, SearchReply, SearchRequest};
use tidewrack_engine::{Class, Share};
use tidewrack_spans::query::Query;
use tokio::time::{sleep, timeout};

use super::*;
use crate::{spans::trace, world::DAY};

const SEGMENTS: u64 = 120;
const SPANS: u64 = 2 * SEGMENTS;

/// Each has a trace of its own, and they start an hour apart, over the last ten days.
fn dated(id: u64) -> Version {
    let span = Version::new(id, id, 0);
    span.starting(span.key.start - (seconds(3_600) * id as u32).as_nanos() as u64)
}

/// Every number gives another question with the same answer and the same cost.
fn count(number: u64) -> SearchRequest {
    let query = Query::parse(&format!("NOT absent{number}")).unwrap();
    SearchRequest { query, limit: 0, ..Question::everything().request() }
}

impl World {
    /// Saves spans without a marker.
    async fn save_unmarked(&self, spans: impl IntoIterator<Item = Version>) {
        let origin = Arc::default();
        let spans = Vec::from_iter(spans.into_iter().map(|span| span.span(&origin)));
        let ingest = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
        self.request((TEAM, &self.machines()[0]), Class::Ingest, ingest).await.unwrap().unwrap();
    }

    async fn scan(&self, via: &Machine, request: SearchRequest) -> Result<SearchReply> {
        let key = self.clients.key(TEAM);
        let scan = async move |node: Node| {
            let caller = node.authenticate(&key, Scope::Read).await?;
            node.search(&caller, &node.admit_read(&caller, true).await?, request).await
        };
        via.ask(scan).await.unwrap()
    }

    /// The pages that searches take from the store meanwhile, and until all that was begun has ended.
    async fn pages_for<T>(&self, what: impl Future<Output = T>) -> (u64, T) {
        let read = || self.machines().iter().map(|it| it.metric("pages_read_total{source=\"store\"}")).sum::<u64>();
        let (before, outcome) = (read(), what.await);
        wait(2_000).await;
        (read() - before, outcome)
    }
}

/// No node caches a page, and each has memory for two segments at a time, so a count takes seconds. The scenario is told the pages that one reads.
fn play_slow_counts(scenario: impl AsyncFnOnce(&World, u64)) {
    play(3, Config { segment_max_spans: 2, ..calm() }, async |world| {
        world.save_unmarked((1..=SPANS).map(dated)).await;
        world.flush().await;
        world.add_machine().roles.set(Default::default());
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        wait(5_000).await;
        world.bucket.set_weather(100..110, 0.0);
        let _taken = world.take_step_memory(400 << 10).await;
        let (pages, alone) = world.pages_for(world.scan(&world.machines()[0], count(0))).await;
        assert_eq!(alone.map(|reply| (reply.total, reply.stats.reused.segments)), Ok((Some(SPANS), 0)));
        assert!(pages >= SEGMENTS);
        scenario(world, pages).await;
    });
}

#[test]
fn a_second_try_at_another_coordinator_and_a_later_snapshot_reads_nothing_again() {
    play_slow_counts(async |world, _| {
        // The write reads pages too.
        let requests =
            || world.machines().iter().map(|it| it.metric("cause_store_requests_total{cause=\"scan\"}")).sum::<u64>();
        let alone = requests();
        let both = async {
            assert!(timeout(seconds(1), world.scan(&world.machines()[0], count(1))).await.is_err());
            world.save_unmarked([span(SPANS + 1)]).await;
            world.scan(&world.machines()[1], count(1)).await.unwrap()
        };
        let (_, SearchReply { total, stats, .. }) = world.pages_for(both).await;
        assert_eq!((total, requests()), (Some(SPANS + 1), 2 * alone));
        assert!(stats.reused.segments >= 10 && stats.reused.store_bytes > 0, "{stats:?}");
    });
}

#[test]
fn copies_that_are_sent_meanwhile_share_the_work() {
    play_slow_counts(async |world, alone| {
        let copy = async |(at, via): (u64, Rc<Machine>)| {
            wait(400 * at).await;
            world.scan(&via, count(1)).await.map(|reply| reply.total)
        };
        let (pages, totals) = world.pages_for(join_all((0..).zip(world.machines()).map(copy))).await;
        assert_eq!((totals, pages), (vec![Ok(Some(SPANS)); 4], alone));
    });
}

#[test]
fn a_hedge_at_a_second_coordinator_joins_the_first() {
    play_slow_counts(async |world, alone| {
        let (gateway, first) = (world.machines()[3].clone(), Arc::new(OnceLock::new()));
        let seen = first.clone();
        world.sim.intercept(move |message| {
            if is(message, Service::Coordinate) && !message.is_reply {
                seen.get_or_init(|| message.to.clone());
            }
            Verdict::Pass
        });
        let cut = async {
            wait(1_000).await;
            world.sim.block_calls(&gateway.addr, first.get().unwrap());
        };
        let (pages, (reply, ())) = world.pages_for(async { tokio::join!(world.scan(&gateway, count(1)), cut) }).await;
        let reply = reply.unwrap();
        assert_eq!((reply.total, pages, gateway.counter("search_hedges")), (Some(SPANS), alone, 1));
        assert!(reply.stats.reused.segments > 0, "the gateway is told what was reused");
    });
}

#[test]
fn a_searcher_that_falls_quiet_for_a_moment_keeps_its_part() {
    play_slow_counts(async |world, alone| {
        let machines = world.machines();
        let hiccup = async {
            wait(500).await;
            world.sim.pause(&machines[1].addr);
            wait(300).await;
            world.sim.resume(&machines[1].addr);
        };
        let (pages, (reply, ())) =
            world.pages_for(async { tokio::join!(world.scan(&machines[0], count(1)), hiccup) }).await;
        assert_eq!((reply.unwrap().total, pages, world.total("search_hedges")), (Some(SPANS), alone, 0));
    });
}

#[test]
fn a_searcher_that_dies_costs_only_its_own_part() {
    play_slow_counts(async |world, _| {
        let machines = world.machines();
        let crash = async {
            wait(500).await;
            world.sim.power_loss(&machines[1].addr);
        };
        let reply = tokio::join!(world.scan(&machines[0], count(1)), crash).0.unwrap();
        assert_eq!((reply.total, reply.stats.reused.segments), (Some(SPANS), 0));
    });
}

#[test]
fn a_deletion_a_replacement_and_an_expiry_between_two_counts_change_only_their_segments() {
    play_slow_counts(async |world, _| {
        // Only spans that have not been replaced are this short.
        let unfinished = |at: Option<String>| {
            let query = Query::parse("@span.duration_ms:<1").unwrap();
            SearchRequest { query, at, ..count(0) }
        };
        let counted = async |at| {
            let reply = world.scan(&world.any(), unfinished(at)).await.unwrap();
            (reply.total.unwrap(), reply.stats.reused.segments, reply.snapshot)
        };
        let (total, reused, first) = counted(None).await;
        assert_eq!((total, reused), (SPANS, 0));
        let (total, reused, _) = counted(None).await;
        assert_eq!((total, reused), (SPANS, SEGMENTS));

        world.save_unmarked([Version { end: dated(7).end + 5_000_000, ..dated(7) }]).await;
        let (total, reused, _) = counted(None).await;
        assert_eq!((total, reused), (SPANS - 1, SEGMENTS - 1));
        assert_eq!(counted(Some(first.clone())).await.0, SPANS);

        assert!(world.delete(TEAM, &world.any(), trace(20)).await);
        let (total, reused, _) = counted(None).await;
        assert!(total == SPANS - 2 && (SEGMENTS - 2..SEGMENTS).contains(&reused), "{total}, with {reused} reused");
        assert_eq!(counted(Some(first)).await.0, SPANS - 1);

        // The cutoff falls between the two spans of a segment. With half of them gone, a few have other owners.
        assert_eq!(world.set_retention(TEAM, &world.any(), Some(DAY * 5 + seconds(5_400))).await, Some(Ok(())));
        let (total, reused, _) = counted(None).await;
        assert!(total == 121 - 2 && (45..=60).contains(&reused), "{total}, with {reused} reused");
    });
}

#[test]
fn results_are_erased_with_their_segment_though_they_are_still_asked_for() {
    play(1, calm(), async |world| {
        let (via, name) = (world.any(), vec![b'x'; 1 << 20]);
        let (long, origin) = (dated(1), Arc::default());
        let spans = vec![long.span_with_name(&origin, &name), dated(2).span(&origin)];
        let ingest = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
        world.request((TEAM, &via), Class::Ingest, ingest).await.unwrap().unwrap();
        world.flush().await;
        let query = Query::parse("REGEX(\"x+|.\")").unwrap();
        let page = || world.scan(&via, SearchRequest { query: query.clone(), limit: 10, count: false, ..count(0) });
        let kept = async || via.ask(async |node: Node| node.engine().charged(Share::Kept)).await.unwrap();
        assert_eq!(page().await.unwrap().hits.len(), 2);
        wait(1_000).await;
        assert!(kept().await > name.len());
        assert!(world.delete(TEAM, &via, trace(1)).await);
        let is_erased = async || {
            wait(1_000).await;
            assert_eq!(page().await.unwrap().hits.len(), 1);
            (kept().await < name.len()).then_some(())
        };
        world.until("the hit is gone", is_erased).await;
    });
}

/// They wait for each other's memory, so some pass the limit on waits.
#[test]
fn counts_that_are_refused_for_their_waits_lose_nothing() {
    play_slow_counts(async |world, alone| {
        let refusals = &Cell::new(0);
        let persist = async |number| loop {
            match world.scan(&world.any(), count(number)).await {
                Err(Error::Overloaded(hint)) => sleep(hint).await,
                answer => return answer.map(|reply| reply.total),
            }
            refusals.set(refusals.get() + 1);
        };
        let (pages, totals) = world.pages_for(join_all((1..=6).map(persist))).await;
        assert_eq!((totals, pages), (vec![Ok(Some(SPANS)); 6], 6 * alone));
        assert!(refusals.get() > 0);
    });
}
