use std::{
    future::{pending, poll_fn},
    panic::AssertUnwindSafe,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use tidewrack_engine::{Class, Engine, Limits, Past};
use tokio::{sync::oneshot, task::JoinSet};

use crate::{engine, limits};

fn threaded() -> Engine {
    engine(Limits { inline: false, cores: 1, ..limits() })
}

/// Does so many equal steps, yielding after each, and counts them.
async fn compute(steps: u64, done: Arc<AtomicU64>) {
    let mut left = steps;
    poll_fn(|context| {
        (0..20_000u64).for_each(|n| _ = std::hint::black_box(n));
        done.fetch_add(1, Relaxed);
        left -= 1;
        context.waker().wake_by_ref();
        if left == 0 { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

#[tokio::test]
async fn futures_run_off_the_runtime_but_can_use_it_and_are_charged() {
    let work = threaded().work(1, Class::Search);
    let (inner, caller) = (work.clone(), std::thread::current().id());
    let answer = work.run(async move {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let _permit = inner.reserve(1).await;
        inner.run(compute(200, Arc::default())).await;
        (tokio::spawn(async { 7 }).await.unwrap(), std::thread::current().id() == caller)
    });
    assert_eq!(answer.await, (7, false));
    assert!(!work.stats().cpu.is_zero());
}

#[tokio::test(start_paused = true)]
async fn a_slice_earns_time_while_it_computes_but_not_while_it_is_blocked() {
    let work = threaded().work(1, Class::Ingest);
    let ((tell, told), (go_on, may_go_on)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    let inner = work.clone();
    let mut slice = std::pin::pin!(work.run(async move {
        let enough = inner.thread_cpu() + Duration::from_millis(400);
        while inner.thread_cpu() < enough {}
        tell.send(()).unwrap();
        may_go_on.recv().unwrap()
    }));
    assert!(futures::poll!(&mut slice).is_pending());
    told.recv().unwrap();
    tokio::time::advance(Duration::from_secs(3)).await;
    let first = work.deadline() - work.arrived();
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!([first, work.deadline() - work.arrived()], [Duration::from_secs(6); 2]);
    go_on.send(()).unwrap();
}

#[tokio::test]
async fn a_step_runs_on_the_event_loop_unless_it_is_upkeep() {
    let (engine, here) = (threaded(), std::thread::current().id());
    for (class, stays) in [(Class::Search, true), (Class::Ingest, true), (Class::Upkeep, false)] {
        // A thread that is awake takes a short step before the loop can, and new threads are awake.
        let mut has_stayed = false;
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(10)).await;
            has_stayed |= engine.work(1, class).step(async move { std::thread::current().id() == here }).await;
        }
        assert_eq!(has_stayed, stays);
    }
}

#[tokio::test]
async fn a_quiet_teams_page_stays_in_front_while_another_teams_has_all_of_it() {
    let (engine, (go_on, stall)) = (threaded(), std::sync::mpsc::channel::<()>());
    let ((stalled, has_stalled), loud) = (oneshot::channel(), engine.work(1, Class::Search));
    let thread = || std::thread::current().name().unwrap().to_owned();
    // A quiet team starts behind those that have computed lately.
    for _ in 0..3 {
        let work = loud.clone();
        let slice = async move {
            let enough = work.thread_cpu() + Duration::from_millis(20);
            while work.thread_cpu() < enough {}
        };
        loud.run(slice).await;
    }
    let blocked = loud.run(async move {
        stalled.send(()).unwrap();
        _ = stall.recv();
        thread()
    });
    let quiet = async {
        has_stalled.await.unwrap();
        let _go_on = go_on;
        engine.work(2, Class::Search).run(async move { thread() }).await
    };
    assert_eq!(<[_; 2]>::from(tokio::join!(blocked, quiet)), ["front"; 2]);
}

#[tokio::test]
async fn work_that_is_repeated_keeps_off_the_event_loop_on_every_node() {
    let here = std::thread::current().id();
    let first = threaded().work(1, Class::Search);
    let repeated = first.repeated();
    let [part, part_of_repeated] =
        [&first, &repeated].map(|work| threaded().work(1, Class::Search).inherit(work.past()));
    for (work, stays) in [(first, true), (part, true), (repeated, false), (part_of_repeated.urgent(), false)] {
        // A thread that is still awake from its start or its last step takes any.
        let mut has_stayed = false;
        for _ in 0..if stays { 10_000 } else { 20 } {
            tokio::time::sleep(Duration::from_millis(1)).await;
            has_stayed = work.step(async move { std::thread::current().id() == here }).await;
            if has_stayed {
                break;
            }
        }
        assert_eq!(has_stayed, stays);
    }
}

#[tokio::test]
async fn a_large_step_does_not_make_its_callers_future_large() {
    let work = threaded().work(1, Class::Search);
    let large = || std::future::ready([0u8; 100_000]).map(drop);
    assert!(size_of_val(&work.run(large())).max(size_of_val(&work.step(large()))) < 2_000);
}

#[tokio::test]
async fn a_seal_that_writes_will_wait_for_gets_as_much_cpu_as_they_do() {
    let (engine, written) = (threaded(), Arc::new(AtomicU64::new(0)));
    let (write, seal) = (engine.work(1, Class::Ingest), engine.sealing(1));
    seal.hasten();
    tokio::select! {
        () = write.run(compute(u64::MAX, written.clone())) => unreachable!(),
        () = seal.run(compute(5_000, Arc::default())) => {}
    }
    assert!(written.load(Relaxed) < 20_000, "writes made {written:?} steps beside the seal's 5,000");
}

#[tokio::test]
async fn upkeep_leaves_a_thread_free() {
    let (engine, running) = (engine(Limits { inline: false, cores: 2, ..limits() }), Arc::new(AtomicU64::new(0)));
    let job = async |team| {
        let running = running.clone();
        let slice = async move {
            let beside = running.fetch_add(1, Relaxed);
            std::thread::sleep(Duration::from_millis(20));
            running.fetch_sub(1, Relaxed);
            beside
        };
        engine.work(team, Class::Upkeep).run(slice).await
    };
    assert_eq!(join_all((0..4).map(job)).await, [0; 4]);
}

/// Over the thousands of steps of a lone count, such waits would add up to a refusal.
#[tokio::test]
async fn a_step_for_which_a_thread_only_has_to_wake_has_not_queued() {
    let work = threaded().work(1, Class::Search);
    work.run(async {}).await;
    assert_eq!(work.stats().queued, Duration::ZERO);
}

#[tokio::test]
async fn a_panic_reaches_the_caller_and_spares_the_pool() {
    let work = threaded().work(1, Class::Search);
    for _ in 0..4 {
        let panic = AssertUnwindSafe(work.run(async { panic!("broken") })).catch_unwind().await.unwrap_err();
        assert_eq!(panic.downcast_ref(), Some(&"broken"));
    }
    assert_eq!(work.run(async { 1 }).await, 1);
}

#[tokio::test]
async fn work_is_dropped_when_its_caller_leaves() {
    let work = threaded().work(1, Class::Search);
    for busy in [false, true] {
        let ((start, started), (alive, dropped)) = (oneshot::channel(), oneshot::channel::<()>());
        let endless = work.run(async move {
            let _alive = alive;
            _ = start.send(());
            if busy { compute(u64::MAX, Arc::default()).await } else { pending().await }
        });
        tokio::select! { _ = endless => unreachable!(), _ = started => {} }
        assert!(dropped.await.is_err());
    }
}

#[tokio::test]
async fn work_that_waits_is_dropped_at_once_though_the_threads_are_stalled() {
    let (work, (go_on, stall)) = (threaded().work(1, Class::Search), std::sync::mpsc::channel::<()>());
    let ((start, started), (stalled, has_stalled)) = (oneshot::channel(), oneshot::channel());
    let call = Arc::new(());
    let held = call.clone();
    let mut waiting = Box::pin(work.run(async move {
        let _held = held;
        _ = start.send(());
        pending::<()>().await
    }));
    tokio::select! { () = &mut waiting => unreachable!(), _ = started => {} }
    let mut blocked = Box::pin(work.run(async move {
        _ = stalled.send(());
        _ = stall.recv();
    }));
    tokio::select! { () = &mut blocked => unreachable!(), _ = has_stalled => {} }
    drop(waiting);
    let holders = Arc::strong_count(&call);
    drop(go_on);
    assert_eq!(holders, 1);
}

#[tokio::test]
async fn a_team_with_one_task_gets_as_much_as_one_with_two_hundred() {
    let (engine, flood_steps) = (threaded(), Arc::new(AtomicU64::new(0)));
    let mut flood = JoinSet::new();
    for _ in 0..200 {
        let (work, steps) = (engine.work(1, Class::Search), flood_steps.clone());
        flood.spawn(async move { work.run(compute(u64::MAX, steps)).await });
    }
    tokio::task::yield_now().await;
    let counted = async move {
        let before = flood_steps.load(Relaxed);
        compute(20_000, Arc::default()).await;
        flood_steps.load(Relaxed) - before
    };
    // In order of arrival the flood would get 200 steps for each of ours.
    assert!(engine.work(2, Class::Search).run(counted).await < 10 * 20_000);
}

#[tokio::test(start_paused = true)]
async fn a_search_that_has_waited_long_goes_first_but_only_if_several_teams_are_late() {
    let waited = |millis| Past { waited: Duration::from_millis(millis), ..Past::default() };
    for (teams, their_wait, others_steps) in [(2, 400, 1.0..4.0), (8, 0, 4.0..16.0), (8, 400, 0.1..1.0)] {
        let (engine, steps, mut others) = (threaded(), Arc::new(AtomicU64::new(0)), JoinSet::new());
        for team in 1..=teams {
            for _ in 0..4 {
                let (work, steps) = (engine.work(team, Class::Search).inherit(waited(their_wait)), steps.clone());
                others.spawn(async move { work.run(compute(u64::MAX, steps)).await });
            }
        }
        tokio::task::yield_now().await;
        let late = engine.work(0, Class::Search).inherit(waited(1_000));
        let counted = async move {
            let before = steps.load(Relaxed);
            compute(20_000, Arc::default()).await;
            steps.load(Relaxed) - before
        };
        let for_each_of_its_own = late.run(counted).await as f64 / 20_000.0;
        assert!(others_steps.contains(&for_each_of_its_own), "{for_each_of_its_own} beside {teams} teams");
    }
}

#[tokio::test(start_paused = true)]
async fn hedges_return_once_the_queue_has_gone() {
    let (work, (go_on, stall)) = (threaded().work(1, Class::Search), std::sync::mpsc::channel::<()>());
    let mut both = Box::pin(futures::future::join(work.run(async move { _ = stall.recv() }), work.run(async {})));
    assert!(futures::poll!(&mut both).is_pending());
    tokio::time::advance(Duration::from_secs(1)).await;
    drop(go_on);
    both.await;
    assert!(!work.may_hedge());
    tokio::time::advance(Duration::from_secs(1)).await;
    assert!(work.may_hedge());
}

#[tokio::test]
async fn short_steps_go_on_while_the_threads_are_stalled() {
    let (engine, (go_on, stall), (stalled, has_stalled)) =
        (threaded(), std::sync::mpsc::channel::<()>(), oneshot::channel());
    let work = engine.work(1, Class::Ingest);
    work.run(compute(5_000, Arc::default())).await;
    let blocked = work.run(async move {
        stalled.send(()).unwrap();
        _ = stall.recv();
    });
    let steps = async {
        has_stalled.await.unwrap();
        let steps = tokio::time::timeout(Duration::from_secs(20), join_all((0..10).map(|_| work.step(async {})))).await;
        drop(go_on);
        steps
    };
    assert!(tokio::join!(blocked, steps).1.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_wake_up_is_lost() {
    let engine = engine(Limits { inline: false, ..limits() });
    let clients = (0..8).map(|team| {
        let work = engine.work(team, [Class::Search, Class::Ingest, Class::Upkeep][team as usize % 3]);
        tokio::spawn(async move {
            let done = Arc::new(AtomicU64::new(0));
            for _ in 0..500 {
                work.run(compute(2, done.clone())).await;
            }
            done.load(Relaxed)
        })
    });
    assert!(join_all(clients).await.into_iter().all(|done| done.unwrap() == 1000));
}

#[tokio::test]
async fn inline_cost_is_counted_in_polls() {
    let work = engine(limits()).work(1, Class::Search);
    work.run(compute(30, Arc::default())).await;
    assert_eq!(work.stats().cpu, Duration::from_millis(3));
}
