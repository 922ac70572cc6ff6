//! The door in front of a simulated node, in simulated time.
//!
//! A search waits for the store, then needs one of two cores for a while. Each core is half of the memory share, since
//! that budget runs on the simulated clock and reports its queueing just as the pool does.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use tidewrack_engine::{Class, Engine, Limits, Overloaded, Past, Stats};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{engine, limits};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Clone, Copy)]
struct Search {
    team: u32,
    scan: bool,
    store: Duration,
    cpu: Duration,
}

struct Outcome {
    search: Search,
    sent: Duration,
    took: Duration,
    queued: Result<Duration, Overloaded>,
}

async fn serve(engine: &Engine, search: Search) -> Result<Duration, Overloaded> {
    let Search { team, scan, store, cpu } = search;
    let work = if scan { engine.admit_scan(team).await? } else { engine.admit(team, Class::Search).await? };
    sleep(store).await;
    for _ in 0..cpu.as_millis() / 5 {
        let _core = work.reserve(engine.shares().search / 2).await?;
        sleep(ms(5)).await;
        work.charge_remote(Stats { cpu: ms(5), ..Stats::default() });
    }
    Ok(work.stats().queued)
}

/// Sends `count` searches evenly over `period`, open loop.
async fn send(engine: &Engine, count: u32, period: Duration, search: impl Fn(u32) -> Search) -> Vec<Outcome> {
    let (start, mut sent) = (Instant::now(), Vec::new());
    for index in 0..count {
        sleep_until(start + period * index / count).await;
        let (engine, search) = (engine.clone(), search(index));
        sent.push(tokio::spawn(async move {
            let sent = start.elapsed();
            let queued = serve(&engine, search).await;
            Outcome { search, sent, took: start.elapsed() - sent, queued }
        }));
    }
    join_all(sent).await.into_iter().map(Result::unwrap).collect()
}

/// Spreads teams unevenly in time, as real clients are.
fn one_of_forty(index: u32) -> u32 {
    (xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()) % 40) as u32
}

fn burst_search(index: u32) -> Search {
    let (team, scan) = (if index % 13 < 3 { 0 } else { one_of_forty(index) }, index.is_multiple_of(10));
    Search { team, scan, store: ms(300), cpu: if scan { ms(50) } else { ms(5) } }
}

#[tokio::test(start_paused = true)]
async fn a_normal_burst_is_absorbed_even_just_after_an_overload() {
    let engine = engine(limits());
    let flood = |index| Search { team: 1, scan: index % 2 == 0, store: ms(0), cpu: ms(200) };
    assert!(send(&engine, 1000, ms(10_000), flood).await.iter().any(|outcome| outcome.queued.is_err()));
    sleep(ms(3000)).await;
    for outcome in send(&engine, 600, ms(3000), burst_search).await {
        assert!(outcome.queued.is_ok() && (outcome.search.scan || outcome.took < ms(500)), "{:?}", outcome.took);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_counts_gets_none_of_the_teams_top_twenties_refused() {
    let engine = engine(limits());
    let search =
        |index| Search { team: 1, scan: index % 2 == 0, store: ms(300), cpu: ms([2000, 5][index as usize % 2]) };
    let outcomes = send(&engine, 400, ms(10_000), search).await;
    assert!(outcomes.iter().any(|outcome| outcome.queued.is_err()));
    assert!(outcomes.iter().all(|outcome| outcome.search.scan || outcome.took < ms(400) && outcome.queued.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn a_flood_gets_no_quiet_team_refused_or_slowed_much() {
    for (scan, cpu, rate) in [(false, 5, 4000), (false, 200, 100), (true, 1000, 20)] {
        let engine = engine(limits());
        let flood = send(&engine, rate * 10, ms(10_000), |_| Search { team: 1, scan, store: ms(100), cpu: ms(cpu) });
        let quiet =
            send(&engine, 100, ms(10_000), |index| Search { team: 2 + index % 3, scan, store: ms(100), cpu: ms(5) });
        for outcome in tokio::join!(flood, quiet).1 {
            assert!(outcome.queued.is_ok() && outcome.took < ms(150), "{:?} beside {cpu} ms", outcome.took);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn overload_keeps_goodput_bounds_waits_and_is_refused_at_once() {
    for (scan, cpu) in [(false, 50), (false, 100), (true, 500)] {
        for overload in [2, 10, 50] {
            let (engine, capacity) = (engine(limits()), 2000 / cpu as u32);
            let search = |index| Search { team: one_of_forty(index), scan, store: ms(200), cpu: ms(cpu) };
            let outcomes = send(&engine, capacity * overload * 30, ms(30_000), search).await;
            assert!(outcomes.iter().all(|outcome| outcome.queued.map_or(true, |queued| queued <= ms(2000))));
            let settled = |time| (ms(10_000)..ms(30_000)).contains(&time);
            let answered = outcomes.iter().filter(|it| it.queued.is_ok() && settled(it.sent + it.took)).count() as u32;
            let refused: Vec<_> = outcomes.iter().filter(|it| it.queued.is_err() && settled(it.sent)).collect();
            let late = refused.iter().filter(|outcome| !outcome.took.is_zero()).count();
            let case =
                format!("{overload}x of {cpu} ms: {answered} of {}, {late} of {} late", capacity * 20, refused.len());
            assert!(answered * 10 >= capacity * 20 * 9 && late * 20 <= refused.len(), "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lasting_overload_of_uneven_searches_leaves_no_long_queue_outside() {
    let engine = engine(limits());
    let search = |index: u32| {
        let (store, cpu) = [(0, 0), (0, 0), (0, 0), (0, 0), (60, 0), (60, 5), (200, 5), (200, 30)][index as usize % 8];
        Search { team: one_of_forty(index).min(one_of_forty(!index)), scan: false, store: ms(store), cpu: ms(cpu) }
    };
    let mut outcomes = send(&engine, 49_000, ms(14_000), search).await;
    outcomes.retain(|outcome| outcome.sent > ms(4_000));
    let useful: Duration = outcomes.iter().filter(|it| it.queued.is_ok()).map(|it| it.search.cpu).sum();
    let late = outcomes.iter().filter(|outcome| outcome.queued.is_err() && !outcome.took.is_zero()).count();
    let free = outcomes.iter().filter(|outcome| outcome.search.cpu.is_zero());
    let mut waits = Vec::from_iter(free.filter_map(|outcome| outcome.queued.ok()));
    waits.sort();
    let wait = waits[waits.len() * 9 / 10];
    assert!(useful >= ms(18_000) && late == 0 && wait < ms(500), "{useful:?} of 20 s, {late} late, a p90 of {wait:?}");
}

#[tokio::test(start_paused = true)]
async fn a_burst_ends_when_its_work_does_though_some_searches_wait_on_a_slow_node() {
    // The cores do 400 a second.
    for (count, floor) in [(1_600, ms(4_000)), (2_400, ms(6_000)), (4_800, ms(12_000))] {
        let (engine, start) = (engine(limits()), Instant::now());
        let client = async |engine: Engine, index: u32, due| {
            let search = async || {
                let work = engine.admit(one_of_forty(index).min(one_of_forty(!index)), Class::Search).await?;
                let queued = work.past().waited + ms(if index.is_multiple_of(8) { 400 } else { 0 });
                sleep(ms(250) + queued - work.past().waited).await;
                work.charge_remote(Stats { queued, ..Stats::default() });
                let _core = work.reserve(engine.shares().search / 2).await?;
                sleep(ms(5)).await;
                Ok(())
            };
            sleep_until(due).await;
            while let Err(Overloaded { retry_after }) = search().await {
                sleep(retry_after).await;
            }
            Instant::now()
        };
        let send = |index| tokio::spawn(client(engine.clone(), index, start + ms(3_000) * index / count));
        let mut ends = Vec::from_iter(join_all((0..count).map(send)).await.into_iter().map(|end| end.unwrap() - start));
        let end = *ends.select_nth_unstable(count as usize * 99 / 100).1;
        assert!(end < floor + ms(1_000), "{end:?} for {floor:?} of work");
    }
}

#[tokio::test(start_paused = true)]
async fn hints_spread_a_refused_crowd_over_the_time_that_it_needs() {
    let engine = engine(limits());
    let search = |_| Search { team: 1, scan: false, store: ms(100), cpu: ms(5) };
    let outcomes = send(&engine, 3000, ms(0), search).await;
    let hints: Vec<Duration> = outcomes.iter().filter_map(|outcome| Some(outcome.queued.err()?.retry_after)).collect();
    let mut by_tenth_of_a_second = [0; 101];
    hints.iter().for_each(|hint| by_tenth_of_a_second[hint.as_millis() as usize / 100] += 1);
    assert!(
        hints.len() > 2000 && by_tenth_of_a_second.iter().all(|due| *due < hints.len() / 8),
        "{by_tenth_of_a_second:?}"
    );
    assert!(hints[0] < hints[hints.len() - 1]);
}

#[tokio::test(start_paused = true)]
async fn only_a_storm_of_refusals_is_slowed_down() {
    let search = |_| Search { team: 1, scan: false, store: ms(100), cpu: ms(5) };
    for (rate, slowed) in [(3000, false), (8000, true)] {
        let outcomes = send(&engine(limits()), rate * 2, ms(2000), search).await;
        let refused: Vec<_> = outcomes.iter().filter(|outcome| outcome.queued.is_err()).collect();
        let late = refused.iter().filter(|outcome| !outcome.took.is_zero()).count();
        assert_eq!(late * 20 > refused.len(), slowed, "{late} of {} at {rate} a second", refused.len());
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_that_were_held_back_stay_so_until_they_are_far_fewer() {
    let (engine, mut inside) = (engine(limits()), Vec::new());
    while let Ok(work) = engine.admit(1, Class::Search).await {
        inside.push(work);
    }
    let mut waiting = tokio::task::JoinSet::new();
    // Two cores give a team 4 refusals a millisecond at once, and a third as many when held back.
    for (each_ms, held) in [(3, false), (8, true), (3, true), (1, false)] {
        let mut last = None;
        for _ in 0..10_000 {
            for _ in 0..each_ms {
                let engine = engine.clone();
                match engine.refusal(1, false) {
                    Some((_, linger)) => last = Some(linger),
                    None => _ = waiting.spawn(async move { engine.admit(1, Class::Search).await.is_ok() }),
                }
            }
            tokio::time::advance(ms(1)).await;
        }
        assert_eq!(last.map(|linger| !linger.is_zero()), Some(held), "{each_ms} a millisecond");
    }
}

#[tokio::test(start_paused = true)]
async fn one_team_is_held_back_sooner_than_a_crowd_and_however_many_wait() {
    for (teams, held) in [(40, false), (1, true)] {
        let (engine, mut inside) = (engine(limits()), Vec::new());
        for team in 0..teams {
            while let Ok(work) = engine.admit(team, Class::Search).await {
                inside.push(work);
            }
        }
        let (mut waiting, mut longest) = (tokio::task::JoinSet::new(), Duration::ZERO);
        for index in 0..24_000 {
            let (engine, team) = (engine.clone(), index % teams);
            match engine.refusal(team, false) {
                Some((_, linger)) => longest = longest.max(linger),
                None => _ = waiting.spawn(async move { engine.admit(team, Class::Search).await.is_ok() }),
            }
            if index % 8 == 0 {
                sleep(ms(1)).await;
            }
        }
        assert_eq!(longest, if held { ms(2000) } else { ms(0) }, "{teams} teams");
    }
}

#[tokio::test(start_paused = true)]
async fn another_nodes_reads_earn_time_but_its_retries_do_not() {
    let work = engine(limits()).admit(1, Class::Search).await.unwrap();
    let usual = work.deadline();
    sleep(ms(4_000)).await;
    work.charge_remote(Stats { store_requests: 1_000, ..Stats::default() });
    assert_eq!(work.deadline(), usual);
    work.charge_remote(Stats { store_requests: 1_000, reads_landed: 1_000, ..Stats::default() });
    assert!(work.deadline() > usual);
}

/// Team 1 keeps 100 writes under way, which each wait `queued` for their turns. Each of a `searcher`'s searches takes 2 ms, and
/// 1 ms more for every four writes that are inside. Gives the median number of those, once `others` have begun searches too.
async fn writes_let_in(queued: Duration, searcher: u32, others: u32) -> usize {
    let (engine, inside, mut writers) = (engine(limits()), Arc::new(()), tokio::task::JoinSet::new());
    let median = async || {
        let mut seen = Vec::new();
        for _ in 0..50 {
            sleep(ms(100)).await;
            let (_work, writes) =
                (engine.admit(searcher, Class::Search).await.unwrap(), Arc::strong_count(&inside) - 1);
            sleep(ms(2 + writes as u64 / 4)).await;
            seen.push(writes);
        }
        *seen.select_nth_unstable(25).1
    };
    median().await;
    let _others = join_all((0..others).map(|team| engine.admit(10 + team, Class::Search))).await;
    for _ in 0..100 {
        let (engine, inside) = (engine.clone(), Arc::downgrade(&inside));
        writers.spawn(async move {
            while let Ok(work) = engine.admit(1, Class::Ingest).await {
                let _counted = inside.upgrade();
                sleep(ms(30)).await;
                work.charge_remote(Stats { queued, ..Stats::default() });
            }
        });
    }
    let writes = median().await;
    sleep(ms(11_000)).await;
    assert_eq!(Arc::strong_count(&inside) - 1, 100, "none was refused, and all are let in once nobody searches");
    writes
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_writes_is_let_in_only_as_far_as_other_teams_searches_stay_quick() {
    let writes = writes_let_in(ms(20), 2, 0).await;
    assert!((3..8).contains(&writes), "{writes}");
}

#[tokio::test(start_paused = true)]
async fn one_slow_search_limits_a_flood_of_large_writes_and_only_halves_one_of_small() {
    for (cpu, limit) in [(ms(3), 2), (ms(0), 16)] {
        let (engine, mut writes) = (engine(limits()), Vec::new());
        drop(engine.admit(2, Class::Search).await);
        for _ in 0..48 {
            writes.push(engine.admit(1, Class::Ingest).await.unwrap());
        }
        writes.drain(32..).for_each(|work| work.charge_remote(Stats { queued: ms(50), cpu, ..Stats::default() }));
        let search = engine.admit(2, Class::Search).await;
        sleep(ms(10)).await;
        drop((search, writes));
        let tries = join_all((0..32).map(|_| tokio::time::timeout(ms(1), engine.admit(1, Class::Ingest)))).await;
        assert_eq!(tries.iter().flatten().flatten().count(), limit);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_writer_is_no_flood_without_a_queue_or_beside_a_burst_or_to_itself() {
    assert_eq!(writes_let_in(ms(2), 2, 0).await, 100);
    assert_eq!(writes_let_in(ms(20), 2, 40).await, 100);
    assert_eq!(writes_let_in(ms(20), 1, 0).await, 100);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_cheap_scans_is_not_refused_for_costly_ones_that_have_left() {
    let engine = engine(limits());
    send(&engine, 10, ms(0), |_| Search { team: 1, scan: true, store: ms(0), cpu: ms(1000) }).await;
    sleep(ms(2000)).await;
    let outcomes = send(&engine, 100, ms(50), |_| Search { team: 1, scan: true, store: ms(0), cpu: ms(5) }).await;
    assert_eq!(outcomes.iter().filter(|outcome| outcome.queued.is_err()).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_hedged_while_searches_wait_at_the_door() {
    let engine = engine(Limits { inline: false, ..limits() });
    let inside = Vec::from_iter(std::iter::from_fn(|| engine.admit(1, Class::Search).now_or_never()?.ok()));
    let mut waiting = Box::pin(engine.admit(1, Class::Search));
    assert!(futures::poll!(&mut waiting).is_pending() && !inside[0].may_hedge());
    drop(waiting);
    assert!(inside[0].may_hedge());
}

#[tokio::test(start_paused = true)]
async fn a_door_narrows_when_other_nodes_refuse_its_searches() {
    let engine = engine(limits());
    let search = async |_| {
        let work = engine.admit(1, Class::Search).await.unwrap();
        sleep(ms(1900)).await;
        work.refused_elsewhere(ms(1900));
    };
    join_all((0..100).map(search)).await;
    let places = crate::metric(&engine, "budget_limit{budget=\"search_places\"}");
    assert!(places < 25.0, "{places} places");
}

#[tokio::test(start_paused = true)]
async fn a_searcher_refuses_only_the_new_searches_of_the_team_and_kind_that_wait_too_long() {
    let engine = engine(limits());
    let part = |team| engine.work(team, Class::Search);
    let late = Vec::from_iter((0..8).map(|_| part(1)));
    let _in_line = Vec::from_iter(late.iter().map(|work| work.join_line(true).unwrap()));
    let wait = |queued| late.iter().for_each(|work| work.charge_remote(Stats { queued, ..Stats::default() }));
    wait(ms(700));
    assert!(part(1).join_line(true).is_ok(), "all will end in time");
    wait(ms(1000));
    assert!(part(1).join_line(true).is_err());
    assert!(part(1).join_line(false).is_ok() && part(2).join_line(true).is_ok());
    let half_done = part(1).inherit(Past { earned: ms(2000), ..Past::default() });
    assert!(half_done.join_line(true).is_ok() && late[0].join_line(true).is_ok());
}
