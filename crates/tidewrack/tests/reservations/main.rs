//! Odd spans and requests, at one size and at ten times that, on nodes whose allocations are counted. Each request must
//! be answered, stay within what it has reserved, yield the CPU, and end with its caller.
//!
//! `ODD_SEED` draws other spans and requests, and `ODD_BYTES` sets the smaller size. `--nocapture` shows every figure.
//! The length of steps is judged only with `JUDGE_SPEED=1`.
#![allow(clippy::unwrap_used)]

mod meter;
mod nodes;
mod requests;
mod stretched;

use std::{
    sync::{Mutex, PoisonError, atomic::Ordering::Relaxed},
    time::Duration,
};

use reqwest::Method;
use serde_json::{Value, json};
use tidewrack_engine::Class;
use tidewrack_harness::{
    client::{Call, Client, Team},
    overload::shapes::{Oddity, PHRASE, word},
    rng::Rng,
};
use tokio::time::{sleep, timeout};

use nodes::{ADMIN_TOKEN, Nodes};

/// What three nodes may have without a reservation, whatever the size: about 6 MiB when idle, reads on their way from
/// the store, and the unused room in a small upload's buffer.
const UNRESERVED: usize = 24 << 20;
/// What a span takes in three ledgers, which are charged only a moment after they have grown.
const IN_LEDGERS: usize = 3 * 110;
/// A slice is half a millisecond, but one span is parsed or listed in one step, which takes a third of this at the larger size.
const LONGEST_STEP: Duration = Duration::from_millis(300);
/// How long the nodes of a busy machine may take to notice that a caller has left.
const NOTICED: Duration = Duration::from_millis(100);
/// Only there to end a test that has failed.
const PATIENCE: Duration = Duration::from_secs(120);

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

struct Trial {
    client: Client,
    rng: Rng,
    broken: Vec<String>,
}

/// Runs one test at a time, on this thread alone.
fn trial(number: u64, test: impl AsyncFnOnce(&mut Trial)) {
    static ALONE: Mutex<()> = Mutex::new(());
    static NODES: std::sync::LazyLock<Nodes> = std::sync::LazyLock::new(Nodes::start);
    meter::ignore_this_thread();
    let _alone = ALONE.lock().unwrap_or_else(PoisonError::into_inner);
    let (urls, rng) = (NODES.urls.clone(), Rng::new(&[setting("ODD_SEED", 0), number]));
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut trial = Trial { client: Client::new(urls), rng, broken: Vec::new() };
        for node in 0..3 {
            trial.client.wait_ready(node, PATIENCE).await.unwrap();
        }
        test(&mut trial).await;
        assert!(trial.broken.is_empty(), "{:#?}", trial.broken);
    });
}

impl Trial {
    async fn team(&mut self) -> Team {
        self.client.team(ADMIN_TOKEN, &format!("{}{}", word(&mut self.rng), word(&mut self.rng))).await.unwrap()
    }

    async fn call(&self, call: &Call) -> bytes::Bytes {
        let client = self.client.staying_with(self.client.next_node());
        client.call(call, PATIENCE, PATIENCE).await.result.unwrap_or_else(|error| panic!("{}: {error}", call.path))
    }

    /// The same over HTTP/2.
    async fn call_grpc(&self, call: &Call) {
        let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
        let headers = call.headers.iter().map(|(name, value)| (name.clone(), value.parse().unwrap()));
        let request = http.post(format!("{}{}", self.client.urls()[0], call.path)).headers(headers.collect());
        let send = async || request.try_clone().unwrap().body(call.body.clone()).send().await.unwrap();
        // An error is in the headers, and success in the trailers.
        while let Some(status) = send().await.headers().get("grpc-status") {
            assert_eq!(status, "14");
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Returns once no request holds a place or memory on any node.
    async fn until_idle(&self) {
        let is_held = |line: &str| {
            let budget = line.strip_prefix("tidewrack_budget_used{budget=\"");
            let of_requests =
                ["search_", "scan_", "ingest_", "step_", "reply_", "part_", "indexing_", "mark_", "upkeep_"];
            budget.is_some_and(|it| of_requests.iter().any(|name| it.starts_with(name)) && !it.ends_with(" 0.0"))
        };
        let idle = async {
            for node in 0..3 {
                let metrics = async || self.client.call_at(node, &Call::get("/metrics", "")).await.unwrap();
                while String::from_utf8_lossy(&metrics().await).lines().any(is_held) {
                    sleep(Duration::from_millis(5)).await;
                }
            }
        };
        timeout(PATIENCE, idle).await.expect("a request still holds something");
    }

    /// Returns once no merge runs or is due, since its reservation would hide what others take.
    async fn until_merged(&self) {
        while self.client.status(ADMIN_TOKEN).await.unwrap().compactions_pending > 0 {
            sleep(Duration::from_millis(20)).await;
        }
    }

    async fn judge(&mut self, what: String, new_spans: usize, action: impl AsyncFnOnce(&Self)) {
        let ((), worst) = meter::watch(async {
            action(self).await;
            self.until_idle().await;
            self.until_merged().await;
        })
        .await;
        let figures = format!("{what}: {} KiB unreserved, a step of {:.0?}", worst.unreserved >> 10, worst.step);
        println!("{figures}");
        sleep(Duration::from_millis(if new_spans > 1_000 { 200 } else { 0 })).await;
        let is_slow = worst.step > LONGEST_STEP && std::env::var_os("JUDGE_SPEED").is_some();
        self.broken.extend((worst.unreserved > UNRESERVED + new_spans * IN_LEDGERS || is_slow).then_some(figures));
    }

    async fn every_route(&mut self, oddity: Oddity, bytes: usize) {
        let (team, spans) = (self.team().await, oddity.spans(bytes, &mut self.rng));
        let one = self.rng.pick(&spans).clone();
        let count = requests::search(&team, json!({"q": format!("\"{PHRASE}\""), "limit": 0, "count": true}));
        for state in ["fresh", "sealed"] {
            let label = |what: &str| format!("{oddity:?}, {} KB, {state}, {what}", bytes / 1000);
            let mut calls = requests::exports(&team, &spans);
            calls.truncate(if state == "fresh" { 1 } else { 3 });
            let reads = requests::reads(&team, &one, &mut self.rng);
            let calls = if state == "fresh" { [calls, reads] } else { [reads, calls] };
            for (what, call) in calls.concat() {
                let new_spans = if call.path == "/v1/traces" { spans.len() } else { 0 };
                self.judge(label(what), new_spans, async |trial| drop(trial.call(&call).await)).await;
            }
            let total = serde_json::from_slice::<Value>(&self.call(&count).await).unwrap()["total"].clone();
            assert_eq!(total, spans.len(), "{}", label("count"));
            self.judge(label("flush"), 0, async |trial| trial.client.flush(ADMIN_TOKEN).await.unwrap()).await;
        }
        let label = |what: &str| format!("{oddity:?}, {} KB, {what}", bytes / 1000);
        let (logs, grpc) = (requests::logs(&team, &spans), requests::grpc(&team, &spans));
        let delete =
            Call::new(Method::DELETE, format!("/v1/traces/{}", hex::encode(&one.span.trace_id)), &team.api_key);
        self.judge(label("gRPC"), spans.len(), async |trial| trial.call_grpc(&grpc).await).await;
        self.judge(label("logs"), spans.len(), async |trial| drop(trial.call(&logs).await)).await;
        let purge = async |trial: &Self| {
            trial.call(&delete).await;
            trial.client.flush(ADMIN_TOKEN).await.unwrap();
        };
        self.judge(label("deletion"), 0, purge).await;
    }
}

macro_rules! at_both_sizes {
    ($($name:ident: $oddity:ident,)*) => {$(
        #[test]
        fn $name() {
            trial(Oddity::$oddity as u64, async |trial| {
                let bytes = setting("ODD_BYTES", 500_000) as usize;
                trial.every_route(Oddity::$oddity, bytes).await;
                trial.every_route(Oddity::$oddity, 10 * bytes).await;
            });
        }
    )*};
}

at_both_sizes! {
    many_keys: Keys,
    a_giant_map: Map,
    a_giant_array: Array,
    distinct_words: Words,
    a_giant_word: Word,
    nested_escapes: Escapes,
    many_events: Events,
    many_names: Names,
    giant_names: LongNames,
    many_traces: Traces,
    a_giant_trace: Trace,
    wild_times: Times,
}

fn cpu_of_searches() -> Duration {
    meter::ENGINES.get().unwrap().iter().map(|engine| engine.cpu_spent(Class::Search)).sum()
}

impl Trial {
    async fn tail_replays(&self) -> u64 {
        let mut sum = 0;
        for node in 0..3 {
            let metrics = self.client.call_at(node, &Call::get("/metrics", "")).await.unwrap();
            let metrics = String::from_utf8_lossy(&metrics);
            let count = metrics.lines().find_map(|line| line.strip_prefix("tidewrack_tail_replays_total "));
            sum += count.unwrap().parse::<u64>().unwrap();
        }
        sum
    }

    /// Makes a call and leaves it once it has had so much CPU time. Returns what it had by then, what it took afterwards, and how many
    /// tails the nodes began to rebuild before they could know that.
    async fn leave(&self, call: &Call, cpu: Duration) -> (Duration, Duration, u64) {
        let (replays, before) = (self.tail_replays().await, cpu_of_searches());
        meter::CRAWLING.store(true, Relaxed);
        let begun = async {
            while cpu_of_searches() - before < cpu {
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            () = begun => {}
            _ = self.call(call) => {}
        }
        let left = cpu_of_searches();
        sleep(NOTICED).await;
        let rebuilds = self.tail_replays().await - replays;
        self.until_idle().await;
        meter::CRAWLING.store(false, Relaxed);
        (left - before, cpu_of_searches() - left, rebuilds)
    }
}

#[test]
fn work_ends_with_its_caller_on_every_node() {
    // It counts the CPU time of all teams, so it takes a process whose nodes have no others.
    if setting("ON_NEW_NODES", 0) == 0 {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        alone.args(["--exact", "work_ends_with_its_caller_on_every_node", "--nocapture"]).env("ON_NEW_NODES", "1");
        let output = alone.output().unwrap();
        let [printed, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        println!("{printed}{errors}");
        return assert!(output.status.success() && printed.contains("1 passed"));
    }
    trial(100, async |trial| {
        let (team, mut spans) = (trial.team().await, Oddity::Trace.spans(5_000_000, &mut trial.rng));
        spans.extend(Oddity::Keys.spans(5_000_000, &mut trial.rng));
        for half in spans.chunks(spans.len() / 2 + 1) {
            trial.client.flush(ADMIN_TOKEN).await.unwrap();
            trial.call(&requests::exports(&team, half)[0].1).await;
        }
        let mut judged = 0;
        for (what, call) in requests::reads(&team, &spans[0], &mut trial.rng) {
            let before = cpu_of_searches();
            trial.call(&call).await;
            trial.until_idle().await;
            let whole = cpu_of_searches() - before;
            if whole < Duration::from_millis(40) {
                continue;
            }
            // A long step that is under way is counted whole. On a busy machine that may be the request's last one, or that of a
            // hedge which rebuilds a tail.
            let mut tries = 0;
            let (done, after) = loop {
                let (done, after, rebuilds) = trial.leave(&requests::anew(&call, tries), whole / 20).await;
                tries += 1;
                if (done <= whole / 4 && rebuilds == 0) || tries == 6 {
                    break (done, after);
                }
                println!("{what}: left at {done:.0?}, with {rebuilds} rebuilds, and {after:.0?} came after");
            };
            judged += 1;
            println!("{what}: {after:.0?} of {whole:.0?} after its caller left at {done:.0?}");
            trial.broken.extend((after > whole / 2).then(|| format!("{what} went on for {after:?} of {whole:?}")));
        }
        assert!(judged >= 3, "too few requests were long enough to leave");
    });
}
