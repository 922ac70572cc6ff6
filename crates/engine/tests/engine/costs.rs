//! Every byte and CPU-second has an owner, and work that served nobody is counted as such.

use std::time::Duration;

use futures::FutureExt;
use tidewrack_engine::{Cause, Class, Engine, Limits, PAGE, Reuse, STORED_PAGE, Stats, Store, Work};
use tokio::time::{sleep, timeout};

use crate::{
    MIB, limits, metric,
    scripted::{LATENCY, Scripted},
    upload,
};

async fn start(limits: Limits) -> Engine {
    let engine = Engine::new(limits, Store::new(vec![Scripted::new()])).unwrap();
    upload(&engine, 1, MIB).await;
    engine
}

async fn read(work: &Work, pages: usize) {
    work.read(1, MIB as u64, std::slice::from_ref(&(0..(pages * PAGE) as u64)), Reuse::Never).await.unwrap();
}

/// The requests and the pages that two families of metrics have under a label.
fn reads(engine: &Engine, family: &str, label: &str) -> (f64, f64) {
    let total = |of| metric(engine, &format!("{family}_store_{of}_total{{{label}}}"));
    (total("requests"), total("bytes") / STORED_PAGE as f64)
}

#[tokio::test(start_paused = true)]
async fn each_read_has_one_cause() {
    let engine = start(limits()).await;
    read(&engine.work(1, Class::Search).urgent(), 1).await;
    read(&engine.admit_scan(1).await.unwrap(), 2).await;
    read(&engine.work(1, Class::Ingest).reads_beside(), 3).await;
    read(&engine.sealing(1), 4).await;
    read(&engine.work(1, Cause::Prefetch), 5).await;
    engine.store().check(1, MIB as u64, 0..6 * PAGE as u64).await.unwrap();
    let causes = ["copy", "page", "scan", "lookup", "seal", "prefetch", "upkeep"];
    let found = causes.map(|cause| reads(&engine, "cause", &format!("cause=\"{cause}\"")));
    assert_eq!(found, [1.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0].map(|pages| (1.0, pages)));
    assert_eq!(metric(&engine, "store_bytes_total{direction=\"read\"}"), 22.0 * STORED_PAGE as f64);
}

#[tokio::test]
async fn a_request_pays_for_the_cpu_of_its_reads_and_the_causes_add_up_to_the_process() {
    let engine = start(Limits { inline: false, ..limits() }).await;
    let scan = engine.admit_scan(1).await.unwrap();
    read(&scan, 100).await;
    assert!(!scan.stats().cpu.is_zero() && scan.stats().cpu == engine.meters().read()[0].1.cpu);
    let cpu = |cause| metric(&engine, &format!("cause_cpu_seconds_total{{cause=\"{cause}\"}}"));
    let process = || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime)).unwrap();
    let (before, all, after) = (process().as_secs_f64(), cpu("scan") + cpu("other"), process().as_secs_f64());
    assert_eq!(cpu("scan"), scan.stats().cpu.as_secs_f64());
    assert!((before..after).contains(&all), "{all} s are not between {before} and {after}");
}

#[tokio::test(start_paused = true)]
async fn work_is_in_vain_if_its_request_is_refused_or_left_or_does_not_wait_for_it() {
    let engine = start(limits()).await;
    let ask = async |ending: &str| {
        let work = engine.work(1, Class::Search);
        let request = async {
            // What a stream has delivered was not in vain.
            read(&work, 50).await;
            work.delivered();
            read(&work, 1).await;
            work.charge_remote(Stats { store_requests: 1, store_bytes: 2 * STORED_PAGE as u64, ..Stats::default() });
            match ending {
                "answered" => {}
                "unused" => _ = timeout(LATENCY / 2, read(&work, 7)).await,
                _ => std::future::pending().await,
            }
        };
        let patience = Duration::from_secs(if ending == "dropped" { 1 } else { 9 });
        timeout(patience, work.within(request)).map(drop).await;
    };
    for ending in ["answered", "refused", "dropped", "dropped", "unused"] {
        ask(ending).await;
        sleep(2 * LATENCY).await;
    }
    let lost = ["refused", "dropped", "unused"].map(|reason| reads(&engine, "vain", &format!("reason=\"{reason}\"")));
    assert_eq!(lost, [(2.0, 3.0), (4.0, 6.0), (1.0, 7.0)]);
}
