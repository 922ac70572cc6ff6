//! One of twelve endpoints is slow or asks for less. Only what needs it waits.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use tidewrack_engine::{Class, Engine, PAGE, Reuse, Store, StoreError, Work};
use tokio::time::{Instant, sleep};

use crate::{
    limits, metric,
    scripted::{Fate, Judge, LATENCY, Scripted},
    upload,
};

const ENDPOINTS: usize = 12;
const PAGES: u64 = 1_000;
/// The endpoint that is in trouble.
const BAD: usize = 5;

/// Answers so many reads a second, in order. Beyond that it refuses, or has them queue.
#[derive(Debug)]
struct Narrow {
    rate: u32,
    refuses: bool,
    free: Instant,
}

impl Judge for Narrow {
    fn fate(&mut self) -> Fate {
        let now = Instant::now();
        if self.refuses && self.free > now + LATENCY {
            return Fate::SlowDown(LATENCY);
        }
        self.free = self.free.max(now) + Duration::from_secs(1) / self.rate;
        Fate::Take(LATENCY + (self.free - now))
    }
}

struct Node {
    engine: Engine,
    endpoints: Vec<Arc<Scripted>>,
    /// An object on each.
    objects: Vec<u128>,
    /// Where the next read of each starts, so that none joins another.
    next: [AtomicU64; ENDPOINTS],
}

impl Node {
    async fn new() -> Self {
        let endpoints = Vec::from_iter((0..ENDPOINTS).map(|_| Scripted::new()));
        let store = Store::new(endpoints.iter().map(|endpoint| endpoint.clone() as _).collect());
        let objects = Vec::from_iter((0..ENDPOINTS).map(|at| (1..).find(|&id| store.endpoint_of(id) == at).unwrap()));
        let engine = Engine::new(limits(), store).unwrap();
        for &id in &objects {
            upload(&engine, id, PAGES as usize * PAGE).await;
        }
        Self { engine, endpoints, objects, next: Default::default() }
    }

    fn narrow(&self, endpoint: usize, rate: u32, refuses: bool) {
        *self.endpoints[endpoint].judge.lock() = Some(Box::new(Narrow { rate, refuses, free: Instant::now() }));
    }

    async fn read(&self, work: &Work, endpoint: usize) -> Result<(), StoreError> {
        let start = self.next[endpoint].fetch_add(1, Relaxed) % PAGES * PAGE as u64;
        let (id, range) = (self.objects[endpoint], start..start + 1);
        work.read(id, PAGES * PAGE as u64, std::slice::from_ref(&range), Reuse::Never).await.map(drop)
    }

    /// Sends a hundred pages a second for five. Each makes three rounds of four reads of one endpoint, and gives its time if it is let in.
    async fn burst(&self) -> Vec<Option<(usize, Duration)>> {
        let page = async |number: u32| {
            sleep(Duration::from_millis(10) * number).await;
            let (began, endpoint) = (Instant::now(), number as usize % ENDPOINTS);
            let work = self.engine.admit(number % 7, Class::Search).await.ok()?.urgent();
            for _ in 0..3 {
                try_join_all((0..4).map(|_| self.read(&work, endpoint))).await.ok();
            }
            Some((endpoint, began.elapsed()))
        };
        join_all((0..500).map(page)).await
    }
}

#[tokio::test(start_paused = true)]
async fn no_page_is_refused_for_one_endpoint_and_the_others_keep_their_second_copies() {
    for refuses in [false, true] {
        let node = Node::new().await;
        node.narrow(BAD, 40, refuses);
        let pages = node.burst().await;
        assert_eq!(pages.iter().flatten().count(), 500, "if it refuses: {refuses}");
        let others = Vec::from_iter(pages.into_iter().flatten().filter(|&(endpoint, _)| endpoint != BAD));
        assert!(others.iter().all(|&(_, took)| took < 4 * LATENCY));
        let sent = |(at, endpoint): (usize, &Arc<Scripted>)| if at == BAD { 0 } else { endpoint.take_reads().len() };
        assert_eq!(node.endpoints.iter().enumerate().map(sent).sum::<usize>(), 2 * 12 * others.len());
        assert!(metric(&node.engine, "uncopied_reads_total{reason=\"endpoint\"}") > 300.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_waits_for_a_slow_endpoint_only_once_in_each_round() {
    for millis in [250, 1_200] {
        let (node, takes) = (Node::new().await, Duration::from_millis(millis));
        node.burst().await;
        *node.endpoints[BAD].always.lock() = Some(Fate::Take(takes));
        let page = async |number: u32| {
            sleep(takes * number * 5 / 3).await;
            let (began, work) = (Instant::now(), node.engine.admit(number, Class::Search).await.unwrap());
            for _ in 0..3 {
                try_join_all((0..16).map(|_| node.read(&work, BAD))).await.unwrap();
            }
            began.elapsed()
        };
        let slowest = join_all((0..20).map(page)).await.into_iter().max().unwrap();
        assert!(slowest < 3 * takes + LATENCY, "{slowest:?} at {millis} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn pages_are_still_refused_when_all_endpoints_are_the_limit() {
    for refuses in [false, true] {
        let node = Node::new().await;
        (0..ENDPOINTS).for_each(|endpoint| node.narrow(endpoint, 25, refuses));
        assert!(node.burst().await.iter().filter(|page| page.is_none()).count() > 100, "if they refuse: {refuses}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_sends_an_endpoint_that_lags_little_and_goes_on_with_the_others() {
    let node = Node::new().await;
    *node.endpoints[BAD].always.lock() = Some(Fate::Take(Duration::from_secs(1)));
    node.burst().await;
    let scan = &node.engine.admit_scan(1).await.unwrap();
    let (node, sent) = (&node, |endpoint: usize| node.endpoints[endpoint].take_reads().len());
    (0..ENDPOINTS).for_each(|endpoint| _ = sent(endpoint));
    let of = |endpoint| stream::iter(0..500).map(move |_| node.read(scan, endpoint)).buffer_unordered(500).count();
    tokio::select! {
        biased;
        _ = of(BAD) => unreachable!(),
        _ = of(0) => {}
    }
    let (good, bad) = (sent(0), sent(BAD));
    assert!(good == 500 && bad < 60, "{good} and {bad}");
}

#[tokio::test(start_paused = true)]
async fn new_objects_avoid_an_endpoint_while_it_lags() {
    let node = Node::new().await;
    let store = node.engine.store();
    let on_it = || (0..1_200).filter(|&first| store.endpoint_of(store.prompt_id(first)) == BAD).count();
    for (takes, is_used) in [(LATENCY, true), (6 * LATENCY, false), (LATENCY, true)] {
        *node.endpoints[BAD].always.lock() = Some(Fate::Take(takes));
        node.burst().await;
        assert_eq!(on_it() > 0, is_used);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_is_not_given_up_while_its_reader_still_waits() {
    let (node, takes) = (Node::new().await, Duration::from_millis(2_500));
    *node.endpoints[BAD].always.lock() = Some(Fate::Take(takes));
    let (began, work) = (Instant::now(), node.engine.work(1, Class::Search));
    assert_eq!((node.read(&work, BAD).await, began.elapsed()), (Ok(()), takes));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_times_out_is_not_blamed_on_another_ones_failure() {
    let node = Node::new().await;
    *node.endpoints[BAD].always.lock() = Some(Fate::Take(Duration::from_secs(3_600)));
    node.endpoints[0].next.lock().push_back(Fate::SlowDown(LATENCY));
    let work = node.engine.work(1, Class::Search);
    let (late, other) = tokio::join!(node.read(&work, BAD), node.read(&work, 0));
    assert_eq!((late, other), (Err(StoreError::Unavailable("the object store did not answer in time".into())), Ok(())));
}
