//! The simulation does what tests that rely on it assume.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tidewrack_mesh::sim::{NetFaults, Process, Sim, Verdict};
use tidewrack_mesh::{Lane, NetError};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

/// Two processes; the second counts the calls that it handles.
fn pair(sim: &Sim) -> (Process, Process, Arc<AtomicU64>) {
    let (a, b, handled) = (sim.boot(&"a:1".into()), sim.boot(&"b:1".into()), Arc::new(AtomicU64::new(0)));
    let count = handled.clone();
    let handler = move |_| {
        futures::FutureExt::boxed(std::future::ready(count.fetch_add(1, Ordering::Relaxed).to_string().into()))
    };
    b.net().serve(1, Arc::new(handler));
    (a, b, handled)
}

async fn call(from: &Process, to: &Process) -> Result<Bytes, NetError> {
    from.run(from.net().call(to.addr(), 1, Lane::Call, Bytes::new())).await.unwrap()
}

#[test]
fn silent_faults_take_400_ms_to_notice_and_a_crash_does_not() {
    for fault in 0..5 {
        Sim::run(0, async |sim| {
            let (a, b, _) = pair(&sim);
            match fault {
                0 => sim.crash(b.addr()),
                1 => sim.pause(b.addr()),
                2 => sim.power_loss(b.addr()),
                3 => sim.cut(a.addr(), b.addr()),
                _ => sim.cut(b.addr(), a.addr()),
            }
            assert!(call(&a, &b).await.is_err() && a.net().suspect(b.addr()));
            assert_eq!(sim.now().as_millis() / 100, if fault == 0 { 0 } else { 4 });
            sim.heal();
            sim.boot(b.addr());
            sleep(SECOND / 5).await;
            assert!(!a.net().suspect(b.addr()));
        });
    }
}

#[test]
fn tasks_freeze_with_their_process_and_die_with_it() {
    Sim::run(0, async |sim| {
        let (node, clock) = (sim.boot(&"a:1".into()), Arc::new(AtomicU64::new(0)));
        let shown = clock.clone();
        let ticking = async move {
            let start = Instant::now();
            loop {
                shown.store(start.elapsed().as_secs(), Ordering::Relaxed);
                sleep(SECOND / 100).await;
            }
        };
        node.run(async { drop(tokio::spawn(ticking)) }).await;
        sleep(SECOND / 2).await;
        let mut seen = Vec::new();
        for step in [Sim::pause, Sim::resume, |sim: &Sim, addr: &_| sim.jump_clock(addr, 10 * SECOND), Sim::crash] {
            step(&sim, node.addr());
            sleep(2 * SECOND).await;
            seen.push(clock.load(Ordering::Relaxed));
        }
        assert_eq!(seen, [0, 4, 16, 16]);
        assert_eq!(Arc::strong_count(&clock), 1);
        assert_eq!(node.run(async {}).await, None);
    });
}

#[test]
fn a_held_reply_keeps_its_caller_waiting() {
    Sim::run(0, async |sim| {
        let (a, b, handled) = pair(&sim);
        sim.intercept(|message| if message.is_reply { Verdict::Hold } else { Verdict::Pass });
        let (reply, ()) = tokio::join!(call(&a, &b), async {
            sleep(5 * SECOND).await;
            assert_eq!(handled.load(Ordering::Relaxed), 1);
            sim.intercept(|_| Verdict::Pass);
        });
        assert!(reply.is_ok() && sim.now() >= 5 * SECOND);
    });
}

#[test]
fn a_seed_fixes_which_messages_are_lost_late_and_repeated() {
    let run = |seed| {
        Sim::run(seed, async |sim| {
            let (a, b, handled) = pair(&sim);
            sim.set_faults(NetFaults { lose: 0.1, late: 0.3, repeat: 0.3, ..NetFaults::default() });
            let replies = futures::future::join_all((0..200).map(|_| call(&a, &b))).await;
            sleep(2 * SECOND).await;
            assert!(replies.iter().any(Result::is_err) && handled.load(Ordering::Relaxed) > 200);
            (replies, sim.history())
        })
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

#[test]
#[should_panic(expected = "nobody is waiting")]
fn a_panic_in_any_task_fails_the_run() {
    Sim::run(0, async |sim| {
        drop(sim.boot(&"a:1".into()).run(async { panic!("nobody is waiting") }));
        sleep(SECOND).await;
    });
}
