//! Times here are simulated, so they are exact.

// Reads take a list of ranges, and often there is one.
#![allow(clippy::single_range_in_vec_init)]

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use proptest::prelude::*;
use tidewrack_engine::{Class, Engine, Limits, PAGE, Reuse, Store, StoreError, Work};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    MIB, content, limits,
    scripted::{Fate, LATENCY, Scripted},
    upload,
};

const LEN: u64 = 20 * MIB as u64 + 5;
const STORED_PAGE: u64 = PAGE as u64 + 4;

async fn start(limits: Limits) -> (Engine, Arc<Scripted>, Work) {
    let store = Scripted::new();
    let engine = Engine::new(limits, Store::new(vec![store.clone()])).unwrap();
    upload(&engine, 1, LEN as usize).await;
    let work = engine.work(1, Class::Search);
    (engine, store, work)
}

/// Reads a byte from each page, checks them, and returns the time taken.
async fn read(work: &Work, pages: &[u64], reuse: Reuse) -> Result<Duration, StoreError> {
    let ranges: Vec<_> = pages.iter().map(|page| page * PAGE as u64..page * PAGE as u64 + 1).collect();
    let start = Instant::now();
    let bytes = work.read(1, LEN, &ranges, reuse).await?;
    for (page, bytes) in pages.iter().zip(bytes) {
        assert_eq!(bytes[..], [(page * PAGE as u64 % 251 + page + 1) as u8]);
    }
    Ok(start.elapsed())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn any_ranges_come_back_as_written(
        len in prop_oneof![0..100_000u64, (0..5u64).prop_map(|pages| pages * PAGE as u64)],
        reads in prop::collection::vec(prop::collection::vec((any::<u64>(), 0..30_000u64), 0..6), 1..5),
    ) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async {
            let engine = crate::engine(limits());
            let bytes = upload(&engine, 7, len as usize).await;
            for read in reads {
                let range = |(start, size): (u64, u64)| start % (len + 1)..len.min(start % (len + 1) + size);
                let ranges: Vec<Range<u64>> = read.into_iter().map(range).collect();
                let found = engine.work(1, Class::Search).read(7, len, &ranges, Reuse::Maybe).await.unwrap();
                let expected: Vec<_> = ranges.iter().map(|range| &bytes[range.start as usize..range.end as usize]).collect();
                assert_eq!(found, expected);
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn near_pages_share_a_request_and_huge_ranges_are_split() {
    let (engine, store, _) = start(limits()).await;
    // A page that asks for so much is paced.
    let work = engine.work(1, tidewrack_engine::Cause::Lookup);
    assert_eq!(read(&work, &[100, 3, 0], Reuse::Never).await, Ok(LATENCY));
    assert_eq!(store.take_reads(), [0..4 * STORED_PAGE, 100 * STORED_PAGE..101 * STORED_PAGE]);
    let start = Instant::now();
    assert!(work.read(1, LEN, &[0..LEN], Reuse::Never).await.unwrap()[0] == content(1, LEN as usize));
    assert_eq!((store.take_reads().len(), start.elapsed()), (21, LATENCY));
    assert_eq!((work.stats().store_requests, work.stats().read_rounds), (23, 2));
}

#[tokio::test(start_paused = true)]
async fn a_planned_range_is_fetched_once_and_outlasts_what_searches_read() {
    let (engine, store, work) = start(Limits { memory_cache: Some(4 << 20), ..limits() }).await;
    let planned = 0..engine.room_for_plan() / 4 * 3;
    engine.plan(vec![(1, vec![planned.clone()])]);
    engine.prefetch(1, (1, LEN), planned.clone(), 1).await.unwrap();
    for first in (4..20).map(|mib| mib * MIB as u64) {
        work.read(1, LEN, &[first..first + MIB as u64], Reuse::Always).await.unwrap();
    }
    store.take_reads();
    engine.prefetch(1, (1, LEN), planned.clone(), 1).await.unwrap();
    assert!(store.take_reads().is_empty() && !work.lacks(1, &planned));
}

#[tokio::test(start_paused = true)]
async fn a_footer_is_prefetched_in_one_piece_and_takes_no_pages() {
    let (engine, store, work) = start(limits()).await;
    let (tables, footer) = (LEN - 3 * MIB as u64..LEN - MIB as u64, LEN - MIB as u64..LEN);
    engine.plan(vec![(1, vec![footer.clone(), tables.clone()])]);
    let prefetch = async || {
        assert_eq!(engine.prefetch_whole(1, (1, LEN), footer.clone(), 1).await.unwrap().len(), MIB);
        engine.prefetch(1, (1, LEN), tables.clone(), 1).await.unwrap();
        store.take_reads().len()
    };
    prefetch().await;
    assert!(!work.lacks(1, &(tables.start..LEN)));
    assert!(crate::metric(&engine, "cache_bytes{cache=\"memory\"}") < 3.02 * MIB as f64);
    let across = tables.start + 3..LEN - 5;
    let bytes = work.read(1, LEN, std::slice::from_ref(&across), Reuse::Maybe).now_or_never().unwrap().unwrap();
    assert!(bytes[0] == content(1, LEN as usize)[across.start as usize..across.end as usize]);
    let read = || work.read(1, LEN, std::slice::from_ref(&footer), Reuse::Whole).now_or_never().unwrap().unwrap();
    let [first, second] = [read(), read()];
    assert_eq!((first[0].as_ptr(), first[0].len()), (second[0].as_ptr(), MIB));
    let shared = |range| work.in_memory(1, range, Reuse::Whole).map(|bytes| bytes.as_ptr());
    assert_eq!([&footer, &across].map(shared), [Some(first[0].as_ptr()), None]);
    assert!(shared(&tables).is_some());
    assert_eq!(prefetch().await, 0);
}

#[tokio::test]
async fn a_plan_that_gave_way_comes_back_to_memory_from_the_disk() {
    let folder = tempfile::tempdir().unwrap();
    let disk_cache = Some((folder.path().to_owned(), 64 * MIB as u64));
    let (engine, store, work) = start(Limits { disk_cache, inline: false, ..limits() }).await;
    let (planned, last) = (0..LEN, LEN - 9..LEN);
    engine.plan(vec![(1, vec![planned.clone()])]);
    engine.prefetch(1, (1, LEN), planned.clone(), 1).await.unwrap();
    drop(engine.charge(tidewrack_engine::Share::Tails, 1 << 30));
    assert!(crate::metric(&engine, "tables_in_memory_bytes") < 9.0 * MIB as f64);
    store.take_reads();
    while crate::metric(&engine, "tables_in_memory_bytes") < LEN as f64 {
        engine.restore_plan().await;
        sleep(Duration::from_millis(1)).await;
    }
    assert!(work.in_memory(1, &last, Reuse::Always).unwrap() == content(1, LEN as usize)[last.start as usize..]);
    assert_eq!(store.take_reads(), []);
}

#[tokio::test(start_paused = true)]
async fn a_range_comes_from_memory_only_if_all_its_pages_are_there() {
    let (_engine, _store, work) = start(limits()).await;
    let page = PAGE as u64;
    let first = work.read(1, LEN, &[0..3 * page], Reuse::Always).await.unwrap().remove(0);
    for range in [5..9, page - 1..page, page - 1..page + 1, 7..3 * page] {
        let expected = first.slice(range.start as usize..range.end as usize);
        assert_eq!(work.in_memory(1, &range, Reuse::Maybe), Some(expected));
    }
    assert_eq!(work.in_memory(1, &(3 * page - 1..3 * page + 1), Reuse::Maybe), None);
}

#[tokio::test(start_paused = true)]
async fn cached_pages_need_no_wait_until_they_are_forgotten() {
    let (engine, store, work) = start(limits()).await;
    read(&work, &[1], Reuse::Never).await.unwrap();
    assert_eq!(read(&work, &[1], Reuse::Maybe).await, Ok(LATENCY));
    let began = Instant::now();
    engine.prefetch(1, (1, LEN), 10 * PAGE as u64..200 * PAGE as u64, 1).await.unwrap();
    assert!(
        began.elapsed() <= 2 * LATENCY,
        "a new node learns the store's time in one round, and the rest comes in another"
    );
    store.take_reads();
    assert_eq!(read(&work, &[1, 10, 199], Reuse::Maybe).now_or_never(), Some(Ok(Duration::ZERO)));
    assert_eq!(engine.cached_objects(), [1].into());
    engine.forget(&[1].into());
    assert!(engine.cached_objects().is_empty());
    assert_eq!(read(&work, &[1], Reuse::Maybe).await, Ok(LATENCY));
    assert_eq!(store.take_reads().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_read_in_flight_is_shared_and_outlives_the_one_who_began_it() {
    let (engine, store, work) = start(limits()).await;
    let other = engine.work(2, Class::Search);
    let impatient = timeout(LATENCY / 2, read(&work, &[5, 6, 7], Reuse::Never));
    let (first, second) = tokio::join!(biased; impatient, read(&other, &[6], Reuse::Never));
    assert!(first.is_err());
    assert_eq!((second, store.take_reads().len()), (Ok(LATENCY), 1));
}

#[tokio::test(start_paused = true)]
async fn a_quiet_team_waits_neither_for_slots_nor_for_the_same_page_in_a_floods_queue() {
    let (engine, store, work) = start(limits()).await;
    let pages: Vec<u64> = (0..2500).collect();
    let flood =
        tokio::spawn(async move { join_all(pages.chunks(1).map(|page| read(&work, page, Reuse::Never))).await });
    sleep(Duration::from_millis(10)).await;
    assert!((500..=1024).contains(&store.take_reads().len()));
    assert_eq!(read(&engine.work(2, Class::Search), &[2499, 2400], Reuse::Never).await, Ok(LATENCY));
    assert!(flood.await.unwrap().iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn failures_and_damage_are_retried_at_once() {
    let (_engine, store, work) = start(limits()).await;
    store.next.lock().extend([Fate::Fail, Fate::Damage]);
    assert_eq!(read(&work, &[0], Reuse::Maybe).await, Ok(3 * LATENCY));
}

#[tokio::test(start_paused = true)]
async fn a_stalled_read_is_hedged_just_after_the_usual_latency() {
    let (_engine, store, work) = start(limits()).await;
    read(&work, &(0..200).map(|page| page * 12).collect::<Vec<_>>(), Reuse::Never).await.unwrap();
    assert_eq!(store.take_reads().len(), 200);
    store.next.lock().push_back(Fate::Take(Duration::from_secs(3600)));
    assert!(read(&work, &[0], Reuse::Never).await.unwrap() < LATENCY * 9 / 4);
}

#[tokio::test(start_paused = true)]
async fn an_urgent_read_is_sent_twice_and_the_slower_copy_is_left_to_land() {
    let (_engine, store, work) = start(limits()).await;
    store.next.lock().extend([Fate::Take(2 * LATENCY), Fate::Take(LATENCY / 2)]);
    assert_eq!(read(&work.urgent(), &[0], Reuse::Never).await, Ok(LATENCY / 2));
    let first = work.stats();
    assert_eq!((first.store_requests, first.store_copies, first.read_rounds), (2, 1, 1));
    sleep(2 * LATENCY).await;
    assert_eq!(work.stats().store_bytes, 2 * first.store_bytes);
    read(&work.urgent(), &Vec::from_iter(0..100), Reuse::Never).await.unwrap();
    assert_eq!(work.stats().store_copies, 1, "a long read is sent once");
}

/// Dropping it would close its connection, and a slow store would get a new one for nearly every read.
#[tokio::test(start_paused = true)]
async fn a_copy_that_loses_by_far_lands_too() {
    let (_engine, store, work) = start(limits()).await;
    store.next.lock().extend([Fate::Take(20 * LATENCY), Fate::Take(LATENCY)]);
    read(&work.urgent(), &[0], Reuse::Never).await.unwrap();
    let first = work.stats().store_bytes;
    sleep(20 * LATENCY).await;
    assert_eq!(work.stats().store_bytes, 2 * first);
}

#[tokio::test(start_paused = true)]
async fn reads_are_sent_once_while_the_store_is_slower_than_usual() {
    let (_engine, store, work) = start(limits()).await;
    let copies_after = async |latency| {
        *store.always.lock() = Some(Fate::Take(latency));
        for _ in 0..300 {
            read(&work, &[0], Reuse::Never).await.unwrap();
        }
        let before = work.stats().store_copies;
        read(&work.urgent(), &[0], Reuse::Never).await.unwrap();
        work.stats().store_copies - before
    };
    assert_eq!(copies_after(LATENCY).await, 1);
    assert_eq!(copies_after(2 * LATENCY).await, 0);
    assert_eq!(copies_after(LATENCY).await, 1);
}

#[tokio::test(start_paused = true)]
async fn hedges_add_little_load_when_the_whole_store_slows_down() {
    let (_engine, store, work) = start(limits()).await;
    *store.always.lock() = Some(Fate::Take(Duration::from_millis(800)));
    let pages: Vec<u64> = (0..2500).collect();
    assert!(join_all(pages.chunks(1).map(|page| read(&work, page, Reuse::Never))).await.iter().all(Result::is_ok));
    assert!((2501..2900).contains(&store.take_reads().len()));
}

#[tokio::test(start_paused = true)]
async fn bad_objects_and_bad_ranges_give_typed_errors() {
    let (_engine, store, work) = start(limits()).await;
    assert_eq!(work.read(2, 10, &[0..1], Reuse::Maybe).await, Err(StoreError::Gone(2)));
    assert!(matches!(work.read(1, LEN, &[0..LEN + 1], Reuse::Maybe).await, Err(StoreError::Corrupt(_))));
    assert!(matches!(work.read(1, LEN + 1, &[LEN..LEN + 1], Reuse::Maybe).await, Err(StoreError::Corrupt(_))));
    *store.always.lock() = Some(Fate::Damage);
    assert!(matches!(read(&work, &[0], Reuse::Maybe).await, Err(StoreError::Corrupt(_))));
    *store.always.lock() = None;
    assert_eq!(read(&work, &[0], Reuse::Maybe).await, Ok(LATENCY));
}

#[tokio::test(start_paused = true)]
async fn in_an_outage_searches_give_up_in_time_while_upkeep_waits() {
    let (engine, store, work) = start(limits()).await;
    let upkeep = engine.work(1, Class::Upkeep);
    for fate in [Fate::Fail, Fate::Take(Duration::from_secs(3600))] {
        *store.always.lock() = Some(fate);
        let search = async {
            let result = timeout(Duration::from_secs(4), read(&work, &[0], Reuse::Never)).await;
            assert!(matches!(result, Ok(Err(StoreError::Unavailable(_)))));
            sleep(Duration::from_secs(10)).await;
            *store.always.lock() = None;
        };
        assert!(tokio::join!(search, read(&upkeep, &[0], Reuse::Never)).1.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn retries_stop_when_the_caller_leaves() {
    let (_engine, store, work) = start(limits()).await;
    *store.always.lock() = Some(Fate::Fail);
    assert!(timeout(LATENCY, read(&work, &[0], Reuse::Never)).await.is_err());
    sleep(Duration::from_secs(1)).await;
    store.take_reads();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(store.take_reads(), []);
}

#[tokio::test]
async fn the_disk_cache_saves_requests_and_its_damage_costs_only_those() {
    let folder = tempfile::tempdir().unwrap();
    let disk_cache = Some((folder.path().to_owned(), 8 * MIB as u64));
    let (_engine, store, work) = start(Limits { disk_cache, memory_cache: Some(0), inline: false, ..limits() }).await;
    let pages = [3, 4, 90, LEN / PAGE as u64];
    let cached = async { while read(&work, &pages, Reuse::Maybe).await.is_ok() && !store.take_reads().is_empty() {} };
    timeout(Duration::from_secs(30), cached).await.unwrap();
    std::fs::write(folder.path().join("pages"), vec![0; 3 * PAGE]).unwrap();
    read(&work, &pages, Reuse::Maybe).await.unwrap();
    assert!(!store.take_reads().is_empty());
}

#[tokio::test]
async fn the_disk_cache_survives_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let disk_cache = Some((folder.path().to_owned(), 8 * MIB as u64));
    let limits = Limits { disk_cache, memory_cache: Some(0), inline: false, ..limits() };
    let (_, store, work) = start(limits.clone()).await;
    let cached = async { while read(&work, &[3], Reuse::Maybe).await.is_ok() && !store.take_reads().is_empty() {} };
    timeout(Duration::from_secs(30), cached).await.unwrap();
    let index = || std::fs::read(folder.path().join("index")).unwrap_or_default();
    assert!(!index().is_empty(), "the first write to a zone comes after an index that names it");
    let (engine, store, work) = start(limits).await;
    assert_eq!(engine.cached_objects().len(), 1, "it is there to be swept");
    let cached = async { while read(&work, &[3], Reuse::Never).await.is_ok() && !store.take_reads().is_empty() {} };
    timeout(Duration::from_secs(30), cached).await.unwrap();
}

#[tokio::test]
async fn a_forgotten_object_leaves_the_disk_caches_file() {
    let folder = tempfile::tempdir().unwrap();
    let on_disk = |size| Limits { disk_cache: Some((folder.path().to_owned(), size)), inline: false, ..limits() };
    let until_file = async |has_pages: bool| {
        while std::fs::read(folder.path().join("pages")).unwrap().iter().any(|&byte| byte != 0) != has_pages {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let (engine, _store, work) = start(on_disk(8 * MIB as u64)).await;
    read(&work, &[3, 4, 90], Reuse::Maybe).await.unwrap();
    timeout(Duration::from_secs(30), until_file(true)).await.unwrap();
    let forget = async {
        loop {
            engine.forget(&engine.cached_objects());
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! { erased = timeout(Duration::from_secs(30), until_file(false)) => erased.unwrap(), _ = forget => {} }
    start(on_disk(0)).await;
    assert!(!folder.path().join("pages").exists(), "a node without a cache would never erase it");
}

#[tokio::test]
async fn the_disk_cache_gives_its_space_back_and_takes_it_again() {
    let folder = tempfile::tempdir().unwrap();
    let disk_cache = Some((folder.path().to_owned(), 8 * MIB as u64));
    let (engine, _store, work) = start(Limits { disk_cache, memory_cache: Some(0), inline: false, ..limits() }).await;
    for (leave_free, has_pages) in [(0, true), (u64::MAX, false), (0, true)] {
        engine.leave_disk_free(leave_free);
        let settled = async {
            while (std::fs::metadata(folder.path().join("pages")).unwrap().len() > 0) != has_pages {
                read(&work, &[3, 4, 90], Reuse::Maybe).await.unwrap();
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(Duration::from_secs(30), settled).await.unwrap();
    }
}

#[tokio::test]
async fn a_disk_cache_that_cannot_open_is_done_without() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let disk_cache = Some((file.path().to_owned(), 8 * MIB as u64));
    let (_engine, _store, work) = start(Limits { disk_cache, inline: false, ..limits() }).await;
    assert!(read(&work, &[3], Reuse::Maybe).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_request_that_meets_a_silent_store_late_is_still_refused_in_time() {
    for age in [3_000, 3_600, 4_000, 4_400, 4_650] {
        for fate in [Fate::Fail, Fate::Take(Duration::MAX)] {
            let (_engine, store, work) = start(limits()).await;
            *store.always.lock() = Some(fate);
            sleep(Duration::from_millis(age)).await;
            assert_eq!(work.within(read(&work, &[0], Reuse::Never)).await, Err(tidewrack_engine::Late::Stalled));
            assert_eq!(work.arrived().elapsed(), Duration::from_millis(4_700));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_request_outlasts_a_slow_read_and_its_usual_deadline() {
    let (_engine, store, work) = start(limits()).await;
    let request = async {
        while work.arrived().elapsed() < Duration::from_secs(20) {
            let pages = Vec::from_iter((0..20).map(|page| page * 20));
            read(&work, &pages, Reuse::Never).await?;
        }
        *store.always.lock() = Some(Fate::Take(Duration::from_secs(2)));
        read(&work, &[0], Reuse::Never).await
    };
    assert_eq!(work.within(request).await, Ok(Ok(Duration::from_secs(2))));
}

#[tokio::test(start_paused = true)]
async fn one_stalled_read_gets_a_request_refused_in_time_or_only_once_no_other_lands() {
    let seconds = Duration::from_secs;
    // From when the read stalls, whether it ever lands, and when the request ends. The others land until 12 s.
    for (from, lands, ends) in [(1, true, 4..5), (6, true, 12..14), (6, false, 14..16)] {
        let (_engine, store, work) = start(limits()).await;
        *store.always.lock() = Some(Fate::Fail);
        let others = async {
            while work.arrived().elapsed() < seconds(12) {
                store.next.lock().push_back(Fate::Take(LATENCY));
                read(&work, &[0], Reuse::Never).await?;
            }
            store.always.lock().take_if(|_| lands);
            Ok(())
        };
        let stalled = sleep(seconds(from)).then(|()| read(&work, &[100], Reuse::Never));
        let outcome = work.within(async { tokio::try_join!(others, stalled) }).await;
        let took = work.arrived().elapsed();
        assert!(matches!(outcome, Ok(Ok(_))) == (lands && from > 1), "{outcome:?} after {took:?}");
        assert!(ends.contains(&took.as_secs()), "{outcome:?} after {took:?}");
    }
}
