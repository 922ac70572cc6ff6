//! Times here are simulated.

use std::time::Duration;

use futures::FutureExt;
use tidewrack_engine::{Class, Limits, Share};
use tokio::time::{Instant, sleep, timeout};

use crate::{MIB, engine, limits, metric};

#[tokio::test]
async fn shares_fit_the_largest_request_and_leave_slack() {
    for memory in [1 << 30, 3 << 29, 4 << 30, 64 << 30] {
        let shares = engine(Limits { memory, ..limits() }).shares();
        assert!(shares.ingest >= 256 * MIB * 13 / 10 && shares.steps >= 128 * MIB && shares.upkeep >= 150_000_000);
        let headroom = shares.steps / 8 + shares.search / 5 + shares.ingest / 21;
        let all =
            shares.steps + shares.search + shares.ingest + shares.upkeep + shares.tails + shares.ledger + shares.cache;
        assert!(all + headroom <= memory / 10 * 9);
    }
}

#[tokio::test(start_paused = true)]
async fn a_team_alone_has_the_whole_share_yet_a_quiet_one_never_waits() {
    let engine = engine(limits());
    let flood = engine.work(1, Class::Search);
    let mut all = flood.reserve(usize::MAX).await.unwrap();
    assert_eq!(all.bytes(), engine.shares().search);
    assert!(!all.try_grow(1) && !all.try_grow(usize::MAX));
    let mut more = Box::pin(flood.reserve(1));
    assert!((&mut more).now_or_never().is_none());
    assert!(engine.work(2, Class::Search).reserve(4 * MIB).now_or_never().unwrap().is_ok());
    assert!(engine.work(1, Class::Upkeep).reserve(100 * MIB).now_or_never().unwrap().is_ok());
    assert!(flood.reserve_step(100 * MIB).now_or_never().unwrap().is_ok());
    all.shrink_to(MIB);
    assert!(more.now_or_never().unwrap().is_ok());
    assert!(all.try_grow(engine.shares().search - MIB));
}

#[tokio::test(start_paused = true)]
async fn stalled_requests_of_one_team_leave_a_quarter_for_others() {
    let engine = engine(limits());
    let (stalled, other) = (engine.work(1, Class::Ingest), engine.work(2, Class::Ingest));
    let mut requests: Vec<_> = (0..100).map(|_| Box::pin(stalled.reserve(10 * MIB))).collect();
    let _held: Vec<_> = requests.iter_mut().filter_map(|request| request.now_or_never()).collect();
    assert!(other.reserve(engine.shares().ingest / 4).now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn growth_passes_a_waiter_that_needs_what_the_grower_holds() {
    let engine = engine(limits());
    let [grower, brief, waiter] = [1, 2, 3].map(|team| engine.work(team, Class::Ingest));
    let (mut permit, passing) = (grower.reserve(20 * MIB).await.unwrap(), brief.reserve(20 * MIB).await.unwrap());
    let mut large = Box::pin(waiter.reserve(usize::MAX));
    assert!((&mut large).now_or_never().is_none());
    let release = sleep(Duration::from_millis(5)).map(|()| drop(passing));
    assert!(tokio::join!(grower.grow(&mut permit, usize::MAX), release).0.is_ok());
    assert_eq!(permit.bytes(), engine.shares().ingest);
    drop(permit);
    assert!(large.now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn small_reservations_do_not_starve_a_large_one() {
    let engine = engine(limits());
    for client in 0..400 {
        let work = engine.work(client % 4, Class::Upkeep);
        tokio::spawn(async move {
            loop {
                let _permit = work.reserve(MIB).await;
                sleep(Duration::from_millis(50 + u64::from(client) % 50)).await;
            }
        });
    }
    sleep(Duration::from_secs(1)).await;
    assert!(timeout(Duration::from_millis(101), engine.work(9, Class::Upkeep).reserve(usize::MAX)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_request_waits_under_two_seconds_in_all_but_upkeep_waits_on() {
    let engine = engine(limits());
    let (holder, work, start) = (engine.work(1, Class::Ingest), engine.work(1, Class::Ingest), Instant::now());
    let held = holder.reserve(usize::MAX).await.unwrap();
    let release = sleep(Duration::from_millis(1500)).map(|()| drop(held));
    drop(tokio::join!(work.reserve(MIB), release).0.unwrap());
    let _held = holder.reserve(usize::MAX).await.unwrap();
    assert!(work.reserve(MIB).await.is_err());
    assert!((1800..2000).contains(&start.elapsed().as_millis()));
    assert_eq!(work.stats().queued, start.elapsed());

    work.delivered();
    assert!(timeout(Duration::from_millis(1800), work.reserve(MIB)).await.is_err());

    let upkeep = engine.work(1, Class::Upkeep);
    let _held = upkeep.reserve(usize::MAX).await.unwrap();
    assert!(timeout(Duration::from_secs(3600), upkeep.reserve(MIB)).await.is_err());

    assert_eq!(metric(&engine, r#"overdue_refusals_total{class="ingest"}"#), 1.0);
    assert_eq!(metric(&engine, r#"budget_waiting{budget="upkeep_bytes"}"#), 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_waiter_that_leaves_takes_nothing_and_blocks_nobody() {
    let engine = engine(limits());
    let work = engine.work(1, Class::Upkeep);
    let held = work.reserve(MIB).await.unwrap();
    let (mut large, mut small) = (Box::pin(work.reserve(usize::MAX)), Box::pin(work.reserve(MIB)));
    assert!((&mut large).now_or_never().is_none() && (&mut small).now_or_never().is_none());
    drop(large);
    assert!(small.now_or_never().is_some());
    let mut granted_but_gone = Box::pin(work.reserve(usize::MAX));
    assert!((&mut granted_but_gone).now_or_never().is_none());
    drop((held, granted_but_gone));
    assert!(work.reserve(usize::MAX).now_or_never().is_some());
}

#[tokio::test]
async fn the_cache_gives_way_to_a_charge_while_it_lasts() {
    let engine = engine(limits());
    let [usual, less, again] = [0, 100 * MIB, 0].map(|charged| {
        let _charge = engine.charge(Share::Ledger, charged);
        metric(&engine, r#"cache_limit_bytes{cache="memory"}"#) as usize
    });
    assert_eq!((usual - less, again), (100 * MIB, usual));
}

#[tokio::test(start_paused = true)]
async fn waits_on_all_nodes_have_one_limit() {
    let (here, there, start) = (engine(limits()), engine(limits()), Instant::now());
    let work = here.work(1, Class::Search);
    // Parts that wait side by side count once, and those that follow them add to it.
    let part = async |millis| {
        let (holder, part) = (there.work(1, Class::Search), there.work(1, Class::Search).inherit(work.past()));
        let held = holder.reserve(usize::MAX).now_or_never();
        let release = sleep(Duration::from_millis(millis)).map(|()| drop(held));
        let granted = tokio::join!(part.reserve(MIB).map(|permit| permit.is_ok()), release).0;
        assert_eq!(part.arrived(), start);
        work.charge_remote(part.stats());
        granted
    };
    let parts = async {
        assert_eq!(tokio::join!(part(700), part(700)), (true, true));
        assert!(part(700).await);
        assert_eq!(work.stats().queued, Duration::from_millis(1400));
        assert!(!part(700).await);
    };
    tokio::join!(parts, work.overdue());
    assert_eq!((work.stats().queued.as_millis(), start.elapsed().as_millis()), (1900, 2100));
}

#[tokio::test(start_paused = true)]
async fn a_part_that_waits_for_its_own_request_is_not_overdue() {
    for (team, name, is_granted) in [(1, 7, true), (1, 8, false), (2, 7, false)] {
        let (engine, requests) = (engine(limits()), tidewrack_engine::Requests::default());
        let (first, second) = (requests.part(&engine, 1, 7), requests.part(&engine, team, name));
        let at_work = (first.reserve_step(engine.shares().steps).await.unwrap(), first.served());
        let finish = sleep(Duration::from_secs(3)).map(|()| drop(at_work));
        assert_eq!(tokio::join!(second.reserve_step(50 * MIB), finish).0.is_ok(), is_granted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_does_not_wait_for_the_memory_of_another_to_the_same_request() {
    for (name, is_granted) in [(7, true), (8, false)] {
        let (engine, requests) = (engine(limits()), tidewrack_engine::Requests::default());
        let (first, second) = (requests.part(&engine, 1, 7), requests.part(&engine, 1, name));
        let most = engine.shares().search / 3 * 2;
        let _on_its_way = first.reserve_from(Share::Replies, most).await.unwrap();
        let mut reply = second.reserve_from(Share::Replies, 1).await.unwrap();
        assert_eq!(reply.ensure(&second, most, 1).await.is_ok(), is_granted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_teams_streams_take_turns() {
    let engine = engine(limits());
    let stream = async |_| {
        let work = engine.work(1, Class::Search);
        for _ in 0..100 {
            let _part = work.reserve(8 * MIB).await?;
            sleep(Duration::from_millis(200)).await;
            work.delivered();
        }
        Ok::<_, tidewrack_engine::Overloaded>(())
    };
    futures::future::try_join_all((0..20).map(stream)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn new_work_waits_for_what_other_shares_hold_but_quiet_teams_and_upkeep_do_not() {
    let engine = engine(limits());
    let (work, tails) = (engine.work(1, Class::Ingest), engine.charge(Share::Tails, 700 * MIB));
    let mut held = work.reserve(100 * MIB).now_or_never().unwrap().unwrap();
    assert!(!held.try_grow(140 * MIB));
    let mut more = Box::pin(work.reserve(140 * MIB));
    assert!((&mut more).now_or_never().is_none());
    let upkeep = engine.work(1, Class::Upkeep).reserve(140 * MIB).now_or_never().unwrap();
    assert!(engine.work(2, Class::Ingest).reserve(MIB).now_or_never().is_some());
    assert!(engine.work(2, Class::Search).reserve_step(20 * MIB).now_or_never().is_some());
    drop(upkeep);
    assert!((&mut more).now_or_never().is_none());
    tails.set(600 * MIB);
    assert!(more.now_or_never().is_some());
    drop((held, tails));
    assert_eq!(engine.accounted(), 0);
}

#[tokio::test(start_paused = true)]
async fn one_step_at_a_time_borrows_more_than_its_share_once_there_is_room() {
    let engine = engine(limits());
    let [search, ingest, upkeep] = [Class::Search, Class::Ingest, Class::Upkeep].map(|class| engine.work(1, class));
    let step = search.reserve_step(usize::MAX).await.unwrap();
    assert_eq!((step.bytes(), engine.accounted()), (engine.shares().largest, engine.shares().largest));
    assert!(engine.work(2, Class::Search).reserve_step(200 * MIB).now_or_never().is_none());
    drop(step);

    let (_tails, request) = (engine.charge(Share::Tails, 600 * MIB), ingest.reserve(200 * MIB).await.unwrap());
    assert!(search.reserve_step(400 * MIB).await.is_err(), "the node has no such room");
    let mut seal = Box::pin(upkeep.reserve_step(400 * MIB));
    assert!(timeout(Duration::from_secs(60), &mut seal).await.is_err());
    drop(request);
    assert_eq!(seal.await.unwrap().bytes(), 400 * MIB, "nothing else would free the tails");
}

#[tokio::test(start_paused = true)]
async fn a_rewrite_that_borrows_leaves_seals_their_memory() {
    let engine = engine(limits());
    let (work, sealing) = (|| engine.work(1, Class::Upkeep), engine.shares().sealing);
    let rewrite = work().reserve_step(300 * MIB).await.unwrap();
    let seal = work().reserve_step(sealing).now_or_never().unwrap().unwrap();
    assert_eq!((rewrite.bytes(), seal.bytes()), (300 * MIB, sealing));
    drop(seal);
    assert!(work().reserve_step(300 * MIB).now_or_never().is_none(), "one borrows at a time");
}
