//! One team's load is its own: at the doors, on the threads, and when it writes.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use tidewrack_engine::{Class, Engine, Limits, Reuse, Stage, Stats};
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{MIB, engine, limits, metric, upload};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Debug, Clone, Copy)]
enum Request {
    Page,
    Scan,
    Write,
}

/// Stays so long, of which it has `queued` some. A refusal gives its hint.
async fn ask(engine: &Engine, team: u32, request: Request, stay: Duration, queued: Duration) -> Result<(), Duration> {
    let work = match request {
        Request::Page => engine.admit(team, Class::Search).await,
        Request::Scan => engine.admit_scan(team).await,
        Request::Write => engine.admit(team, Class::Ingest).await,
    };
    let work = work.map_err(|refusal| refusal.retry_after)?;
    let step = work.trail().step();
    sleep(stay).await;
    step.was(Stage::Segments);
    work.charge_remote(Stats { queued: work.past().waited + queued, ..Stats::default() });
    Ok(())
}

/// So many of team 1's clients, which obey their hints.
fn flood(engine: &Engine, clients: u32, request: Request, stay: Duration, queued: Duration) -> JoinSet<()> {
    flood_of(engine, 1, clients, request, (stay, queued))
}

fn flood_of(
    engine: &Engine,
    team: u32,
    clients: u32,
    request: Request,
    (stay, queued): (Duration, Duration),
) -> JoinSet<()> {
    let client = |engine: Engine, number: u32| async move {
        sleep(stay * number / clients).await;
        loop {
            if let Err(hint) = ask(&engine, team, request, stay, queued).await {
                sleep(hint).await;
            }
        }
    };
    JoinSet::from_iter((0..clients).map(|number| client(engine.clone(), number)))
}

#[tokio::test(start_paused = true)]
async fn one_teams_queue_takes_no_places_from_a_team_that_asks_in_parallel() {
    for (request, clients) in [(Request::Scan, 6), (Request::Scan, 100), (Request::Page, 600), (Request::Write, 600)] {
        let engine = engine(limits());
        let _flood = flood(&engine, clients, request, ms(1_000), ms(900));
        for team in 2..20 {
            sleep(ms(700)).await;
            let began = Instant::now();
            let outcomes = join_all((0..30).map(|_| ask(&engine, team, request, ms(5), ms(0)))).await;
            let (refused, took) = (outcomes.iter().filter(|outcome| outcome.is_err()).count(), began.elapsed());
            assert!(refused == 0 && took <= ms(15), "{refused} refused, {took:?} beside {clients} of {request:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 416")]
async fn three_teams_queues_take_no_places_from_a_team_that_asks_in_parallel() {
    let engine = engine(limits());
    let _floods = [1, 2, 3].map(|team| flood_of(&engine, team, 6, Request::Scan, (ms(1_000), ms(900))));
    sleep(ms(10_000)).await;
    let outcomes = join_all((0..30).map(|_| ask(&engine, 4, Request::Scan, ms(5), ms(0)))).await;
    let refused = outcomes.iter().filter(|outcome| outcome.is_err()).count();
    assert!(refused == 0, "bug 416: {refused} of 30 were refused");
}

#[tokio::test(start_paused = true)]
async fn a_team_comes_back_to_the_common_door_once_its_load_has_gone() {
    let engine = engine(limits());
    let places = || metric(&engine, "budget_limit{budget=\"scan_places\"}");
    let (usual, flood) = (places(), flood(&engine, 6, Request::Scan, ms(1_000), ms(900)));
    sleep(ms(10_000)).await;
    assert!(places() < usual / 2.0, "{} places", places());
    drop(flood);
    sleep(ms(3_000)).await;
    let (_own, _other) = (engine.admit_scan(1).await.unwrap(), engine.admit_scan(2).await.unwrap());
    assert_eq!(places(), usual);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_writes_is_limited_for_scans_and_for_searches_in_parallel() {
    for (request, at_once) in [(Request::Scan, 1), (Request::Scan, 12), (Request::Page, 30)] {
        let engine = engine(limits());
        let _flood = flood(&engine, 32, Request::Write, ms(30), ms(20));
        sleep(ms(1_000)).await;
        let inside = || metric(&engine, "budget_used{budget=\"ingest_places\"}");
        for _ in 0..6 {
            let took = ms(1 + inside() as u64);
            join_all((0..at_once).map(|_| ask(&engine, 2, request, took, ms(0)))).await;
            sleep(ms(60)).await;
        }
        let inside = inside();
        assert!(inside < 8.0, "{inside} writes beside {at_once} of {request:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_searches_gets_no_writes_of_another_team_limited() {
    for request in [Request::Scan, Request::Page] {
        let (engine, mut writes) = (engine(limits()), Vec::new());
        join_all((0..100).map(|_| ask(&engine, 2, Request::Write, ms(30), ms(20)))).await;
        for _ in 0..32 {
            writes.push(engine.admit(2, Class::Ingest).await.unwrap());
        }
        let _flood = flood(&engine, 20, request, ms(1_000), ms(900));
        sleep(ms(5_000)).await;
        assert!(matches!(engine.admit(2, Class::Ingest).now_or_never(), Some(Ok(_))), "beside {request:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_writers_own_slow_searches_do_not_keep_its_flood_from_being_limited() {
    let (engine, mut writes) = (engine(limits()), Vec::new());
    for _ in 0..32 {
        writes.push(engine.admit(1, Class::Ingest).await.unwrap());
    }
    for _ in 0..100 {
        ask(&engine, 1, Request::Page, ms(50), ms(0)).await.unwrap();
    }
    join_all((0..100).map(|_| ask(&engine, 1, Request::Write, ms(30), ms(20)))).await;
    ask(&engine, 2, Request::Page, ms(10), ms(0)).await.unwrap();
    assert!(engine.admit(1, Class::Ingest).now_or_never().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_rush_of_large_writes_is_limited_once_it_queues_if_others_are_searching() {
    for (searched_before, queued, is_limited) in [(100, 50, true), (1_000, 50, false), (100, 5, false)] {
        let (engine, mut writes) = (engine(limits()), Vec::new());
        ask(&engine, 2, Request::Page, ms(1), ms(0)).await.unwrap();
        sleep(ms(searched_before)).await;
        for _ in 0..40 {
            let work = engine.admit(1, Class::Ingest).await.unwrap();
            work.charge_remote(Stats { queued: ms(queued), ..Stats::default() });
            writes.push((work.reserve(2 << 20).await.unwrap(), work));
        }
        writes.truncate(32);
        assert_eq!(engine.admit(1, Class::Ingest).now_or_never().is_none(), is_limited);
    }
}

#[tokio::test(start_paused = true)]
async fn large_writes_that_hardly_queue_are_limited_by_two_slow_searches_in_a_row() {
    for (bytes, searches, let_in) in [(2 << 20, [9, 1, 9], 32), (2 << 20, [1, 9, 9], 2), (1 << 16, [9, 9, 9], 32)] {
        let (engine, mut writes) = (engine(limits()), Vec::new());
        join_all((0..100).map(|_| ask(&engine, 1, Request::Write, ms(10), ms(4)))).await;
        for _ in 0..32 {
            let work = engine.admit(1, Class::Ingest).await.unwrap();
            writes.push((work.reserve(bytes).await.unwrap(), work));
        }
        for took in searches {
            ask(&engine, 2, Request::Page, ms(took), ms(0)).await.unwrap();
        }
        drop(writes);
        let tries = join_all((0..32).map(|_| timeout(ms(1), engine.admit(1, Class::Ingest)))).await;
        assert_eq!(tries.iter().flatten().flatten().count(), let_in, "{bytes} bytes beside {searches:?}");
    }
}

#[tokio::test]
async fn a_long_step_goes_on_while_another_team_holds_every_thread() {
    let engine = engine(Limits { inline: false, cores: 1, ..limits() });
    let ((go_on, stall), (stalled, has_stalled)) = (std::sync::mpsc::channel::<()>(), oneshot::channel());
    let (loud, quiet) = (engine.work(1, Class::Search), engine.work(2, Class::Search));
    // A quiet team starts behind those that have computed lately.
    for _ in 0..3 {
        let work = loud.clone();
        let slice = async move {
            let enough = work.thread_cpu() + ms(20);
            while work.thread_cpu() < enough {}
        };
        loud.run(slice).await;
    }
    let blocked = loud.run(async move {
        stalled.send(()).unwrap();
        _ = stall.recv();
    });
    let step = async {
        has_stalled.await.unwrap();
        let step = timeout(ms(20_000), quiet.run(async {})).await;
        drop(go_on);
        step
    };
    assert!(tokio::join!(blocked, step).1.is_ok());
}

#[tokio::test]
async fn a_search_is_charged_for_taking_in_its_reads() {
    let (engine, all) = (engine(Limits { inline: false, ..limits() }), 0..MIB as u64);
    upload(&engine, 1, MIB).await;
    engine.work(1, Class::Search).read(1, all.end, &[all], Reuse::Never).await.unwrap();
    assert!(!engine.cpu_spent(Class::Search).is_zero());
}

#[tokio::test]
async fn a_handshake_keeps_off_the_event_loop_and_is_charged() {
    let (engine, here) = (engine(Limits { inline: false, ..limits() }), std::thread::current().id());
    assert!(engine.handshake(async move { std::thread::current().id() != here }.boxed()).await);
    while engine.cpu_spent(Class::Search).is_zero() {
        sleep(ms(1)).await;
    }
}

#[tokio::test]
async fn a_handshake_that_has_begun_ends_before_later_ones_begin() {
    let (engine, (tell, told)) = (engine(Limits { inline: false, cores: 1, ..limits() }), std::sync::mpsc::channel());
    let handshake = |number: u32| {
        let (work, tell) = (engine.work(1, Class::Search), tell.clone());
        let steps = async move {
            tell.send(number).unwrap();
            let signed = work.thread_cpu() + ms(3);
            while work.thread_cpu() < signed {}
            tokio::task::yield_now().await;
            tell.send(number).unwrap();
        };
        engine.handshake(steps.boxed())
    };
    join_all((0..8).map(handshake)).await;
    assert!(told.try_iter().is_sorted());
}
