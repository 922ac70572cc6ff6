//! A store that limits reads, or whose link is full, gets what it will take, and a burst is answered about as soon as its reads allow.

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
    stream::FuturesUnordered,
};
use tidewrack_engine::{Class, Engine, Late, Limits, PAGE, Reuse, Store, StoreError, Work};
use tokio::time::{Instant, sleep, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    limits,
    scripted::{Fate, Judge, Scripted},
    upload,
};

const PAGES: u64 = 4_000;
const SEARCHES: u64 = 600;
const BURST: Duration = Duration::from_secs(3);

fn draw(of: impl std::hash::Hash) -> u64 {
    xxh3_64(&std::hash::BuildHasher::hash_one(&foldhash::fast::FixedState::default(), of).to_le_bytes())
}

async fn read_page(work: &Work, page: u64) -> Result<(), StoreError> {
    let start = page * PAGE as u64;
    work.read(1, PAGES * PAGE as u64, std::slice::from_ref(&(start..start + 1)), Reuse::Never).await.map(drop)
}

/// How a store keeps to its limit.
#[derive(Debug, Clone, Copy)]
enum Keeping {
    /// It saves up the reads of so many seconds, and is as slow to refuse as to answer.
    Slowly(f64),
    /// The same, but it refuses at once.
    Quickly(f64),
    /// The same with 0.1 s, but reads take 30 ms at the median and 200 at the p99, and so do refusals.
    LikeS3,
    /// It takes a second's reads, and refuses all others at once until the next.
    BySecond,
    /// It refuses nothing, and its answers wait their turn on a link. Those that nobody awaits any more pass it too.
    Queuing,
    /// The same, but each answer waits from none to twice the queue, as in a store with many disks.
    Reordering,
    /// It has no limit, but after a second it stands still for so many milliseconds.
    Pausing(u64),
    /// For so many seconds it is like the first, and then takes all reads, each so many milliseconds longer.
    Recovering(&'static Keeping, f64, u64),
    /// It has no limit, but after a second each read takes up to so many milliseconds longer, and at least so many.
    Delaying(u64, u64),
    /// It has no limit, but after a second reads take so many milliseconds longer for so many seconds.
    Spell(u64, f64),
    /// The same with 240 ms for 0.7 s, but that builds up as a queue would.
    Creeping,
}

#[derive(Debug)]
struct Limit {
    rate: f64,
    keeping: Keeping,
    left: f64,
    began: Instant,
    last: f64,
    /// The reads that it got, and those that it refused.
    counts: Arc<[AtomicU64; 2]>,
}

impl Judge for Limit {
    fn fate(&mut self) -> Fate {
        let now = self.began.elapsed().as_secs_f64();
        let (last, number) = (std::mem::replace(&mut self.last, now), self.counts[0].fetch_add(1, Relaxed));
        let mut latency = Duration::from_millis(30 + draw(number) % 70);
        let keeping = match self.keeping {
            Keeping::LikeS3 => {
                let normal = (0..12).map(|at| (draw((number, at, 3)) % 1000) as f64 / 1e3).sum::<f64>() - 6.0;
                latency = Duration::from_secs_f64((0.030 * (0.82 * normal).exp()).max(0.010));
                Keeping::Slowly(0.1)
            }
            Keeping::Recovering(first, until, _) if now < until => *first,
            keeping => keeping,
        };
        self.left = match keeping {
            Keeping::Queuing | Keeping::Reordering => {
                self.left = (self.left + (now - last) * self.rate).min(0.0) - 1.0;
                let luck = if let Keeping::Queuing = keeping { 1.0 } else { (draw((number, 2)) % 2000) as f64 / 1e3 };
                return Fate::Take(latency + Duration::from_secs_f64(-self.left / self.rate * luck));
            }
            Keeping::Recovering(_, _, millis) => return Fate::Take(latency + Duration::from_millis(millis)),
            Keeping::Spell(millis, lasting) => {
                return Fate::Take(
                    latency + Duration::from_millis(millis) * u32::from((1.0..1.0 + lasting).contains(&now)),
                );
            }
            Keeping::Creeping => {
                let delay = if (1.0..1.7).contains(&now) { (now - 1.0).min(0.24) } else { 0.0 };
                return Fate::Take(latency + Duration::from_secs_f64(delay));
            }
            Keeping::Pausing(millis) => {
                let left = if now < 1.0 { 0.0 } else { (1.0 + millis as f64 / 1e3 - now).max(0.0) };
                return Fate::Take(latency + Duration::from_secs_f64(left));
            }
            Keeping::Delaying(most, least) => {
                let delay = if now < 1.0 { 0 } else { least + draw((number, 1)) % (most - least + 1) };
                return Fate::Take(latency + Duration::from_millis(delay));
            }
            Keeping::Slowly(saved) | Keeping::Quickly(saved) => {
                (self.left + (now - last) * self.rate).min(saved * self.rate)
            }
            Keeping::LikeS3 => unreachable!(),
            Keeping::BySecond if now.floor() > last.floor() => self.rate,
            Keeping::BySecond => self.left.min(self.rate),
        };
        if self.left < 1.0 {
            self.counts[1].fetch_add(1, Relaxed);
            let is_slow = matches!(self.keeping, Keeping::Slowly(_) | Keeping::LikeS3);
            return Fate::SlowDown(if is_slow { latency } else { Duration::from_millis(1) });
        }
        self.left -= 1.0;
        if draw((number, 0)).is_multiple_of(200) { Fate::SlowDown(latency) } else { Fate::Take(latency) }
    }
}

/// Nodes without caches, so that a search which is given up or asked twice costs all of its reads again.
struct Cluster {
    nodes: Vec<Engine>,
    counts: Arc<[AtomicU64; 2]>,
    /// How many reads a round of a top-20 search makes.
    width: u64,
    reads: AtomicU64,
    /// Whether reads are sent twice.
    copies: bool,
}

impl Cluster {
    async fn new(nodes: u64, width: u64, rate: f64, keeping: Keeping) -> Self {
        let store = Scripted::new();
        let node = |seed| Engine::new(Limits { seed, ..limits() }, Store::new(vec![store.clone()])).unwrap();
        let (nodes, counts) = (Vec::from_iter((0..nodes).map(node)), Arc::<[AtomicU64; 2]>::default());
        upload(&nodes[0], 1, PAGES as usize * PAGE).await;
        let limit = Limit { rate, keeping, left: f64::MAX, began: Instant::now(), last: 0.0, counts: counts.clone() };
        *store.judge.lock() = Some(Box::new(limit));
        Self { nodes, counts, width, reads: 0.into(), copies: false }
    }

    /// One search in ten is a count, with nine times the reads.
    fn width(width: u64, search: u64) -> u64 {
        if search.is_multiple_of(10) { 9 * width } else { width }
    }

    /// Three rounds of reads: the first on the coordinator, and the others on up to eight searchers each.
    async fn search(&self, search: u64, team: u32, attempt: u64) -> Result<(), Duration> {
        let node = |of| &self.nodes[draw((search, of)) as usize % self.nodes.len()];
        let (coordinator, is_count) = (node((0, attempt)), search.is_multiple_of(10));
        let work =
            if is_count { coordinator.admit_scan(team).await } else { coordinator.admit(team, Class::Search).await };
        let work = &work.map_err(|refusal| refusal.retry_after)?;
        let hint =
            |late| if let Late::Overloaded(refusal) = late { refusal.retry_after } else { Duration::from_secs(1) };
        let part = async |node: &Engine, reads: u64| {
            let part = node.work(team, Class::Search).inherit(work.past());
            let part = if self.copies { part.urgent() } else { part };
            let read = async |_| read_page(&part, self.reads.fetch_add(1, Relaxed) % PAGES).await;
            let read = part.within(try_join_all((0..reads).map(read))).await.map_err(hint)?;
            work.charge_remote(part.stats());
            read.map_err(|_| Duration::from_secs(1))
        };
        let rounds = async {
            part(coordinator, self.width).await?;
            for round in 1..3 {
                let (reads, searchers) = (Self::width(self.width, search), self.width.min(8));
                try_join_all((0..searchers).map(|at| part(node((round, at)), reads / searchers))).await?;
            }
            Ok(())
        };
        work.within(rounds).await.map_err(hint)?
    }

    /// A client that obeys hints, and asks again after a second without a reply to a top-20 search.
    async fn ask(&self, search: u64, team: u32) {
        let silence = Duration::from_secs(if search.is_multiple_of(10) { 6 } else { 1 });
        let (mut waiting, mut next, mut attempts) = (FuturesUnordered::new(), Instant::now(), 0..);
        loop {
            tokio::select! {
                biased;
                Some(outcome) = waiting.next() => match outcome {
                    Ok(()) => return,
                    Err(hint) => next = Instant::now() + hint,
                },
                () = sleep_until(next), if waiting.len() < 3 => {
                    waiting.push(self.search(search, team, attempts.next().unwrap()));
                    next = Instant::now() + silence;
                }
            }
        }
    }

    fn refused(&self) -> f64 {
        self.counts[1].load(Relaxed) as f64 / self.counts[0].load(Relaxed) as f64
    }
}

/// Sends a burst to a store that takes one `part` of its rate of reads.
async fn burst(nodes: u64, width: u64, part: u32, keeping: Keeping) {
    let reads: u64 = (0..SEARCHES).map(|search| width + 2 * Cluster::width(width, search)).sum();
    let (needed, start) = (BURST * part, Instant::now());
    let cluster = Cluster::new(nodes, width, reads as f64 / needed.as_secs_f64(), keeping).await;
    let cluster = Arc::new(Cluster { copies: matches!(keeping, Keeping::LikeS3), ..cluster });
    let ask = |search| {
        let cluster = cluster.clone();
        tokio::spawn(async move {
            sleep(BURST * search as u32 / SEARCHES as u32).await;
            // The teams are of Zipf's sizes.
            cluster.ask(search, 40_f64.powf((draw(search) % 1000) as f64 / 1000.0) as u32).await;
        })
    };
    // A store that counts by the second is idle for part of each, unless it is sent far too much.
    // A queue is noticed only once it is long, and later still if it keeps no order.
    let allowed = match keeping {
        Keeping::Reordering => 3.0,
        Keeping::BySecond | Keeping::Queuing => 1.5,
        Keeping::LikeS3 => 1.2,
        _ => 1.3,
    };
    tokio::time::timeout(needed.mul_f64(allowed + 0.5), try_join_all((0..SEARCHES).map(ask))).await.unwrap().unwrap();
    let (took, refused) = (start.elapsed().div_duration_f64(needed), cluster.refused());
    println!("{nodes} nodes, 1/{part}, {keeping:?}: {took:.2} times as long, {refused:.2} refused");
    assert!(took < allowed && refused < 0.2);
}

/// How many nodes there are, and how many reads a round makes. Large clusters take a minute, so `.ci/run` asks for them.
fn size() -> (u64, u64) {
    let Ok(text) = std::env::var("THROTTLING_SIZE") else { return (3, 4) };
    let size = text.split_once('x').and_then(|(nodes, width)| nodes.parse().ok().zip(width.parse().ok()));
    size.expect("THROTTLING_SIZE is the nodes and the reads of a round, such as 100x56")
}

#[tokio::test(start_paused = true)]
async fn a_burst_takes_little_longer_than_its_reads_need_and_few_are_refused() {
    let (nodes, width) = size();
    for part in [2, 9] {
        for keeping in [Keeping::Slowly(0.1), Keeping::Quickly(0.1), Keeping::Quickly(1.0), Keeping::BySecond] {
            burst(nodes, width, part, keeping).await;
        }
    }
    burst(5, 1, 2, Keeping::Slowly(0.1)).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_with_second_copies_on_a_store_with_a_heavy_tail() {
    let (nodes, width) = size();
    for part in [2, 4, 9] {
        burst(nodes, width, part, Keeping::LikeS3).await;
    }
}

/// Tokio wakes those who share a read in random order, so only a seeded run can be repeated. This seed showed bug 220.
#[test]
fn a_crowd_that_fills_the_link_takes_little_longer_than_its_reads_need() {
    let (nodes, width) = size();
    for part in [2, 4, 9] {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        #[cfg(tokio_unstable)]
        runtime.rng_seed(tokio::runtime::RngSeed::from_bytes(&[4]));
        runtime.enable_time().start_paused(true).build().unwrap().block_on(burst(nodes, width, part, Keeping::Queuing));
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_keeps_no_order_is_found_too() {
    for part in [2, 4, 9] {
        burst(3, 4, part, Keeping::Reordering).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_stood_still_for_a_moment_is_not_limited_afterwards() {
    for millis in [120, 250, 500, 1_000] {
        let cluster = Cluster::new(3, 16, 1e9, Keeping::Pausing(millis)).await;
        let search = async |number: u64| {
            sleep(Duration::from_millis(10 * number)).await;
            let start = Instant::now();
            assert_eq!(cluster.search(10 * number + 1, number as u32 % 20, 0).await, Ok(()), "after {millis} ms");
            let (is_later, took) = (10 * number > 1_300 + millis, start.elapsed());
            assert!(!is_later || took < Duration::from_millis(500), "{took:?} after {millis} ms");
        };
        join_all((0..400).map(search)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_spell_of_the_store_holds_back_no_read_and_gets_no_search_refused() {
    for (millis, lasting) in [(150, 0.3), (240, 0.7), (400, 0.5), (400, 2.0), (700, 0.9)] {
        let cluster = Cluster::new(3, 16, 1e9, Keeping::Spell(millis, lasting)).await;
        let search = async |number: u64| {
            sleep(Duration::from_millis(5 * number)).await;
            cluster.search(10 * number + 1, number as u32 % 20, 0).await
        };
        let refused = join_all((0..1_000).map(search)).await.iter().filter(|outcome| outcome.is_err()).count();
        let limits = cluster.nodes.iter().map(|node| crate::metric(node, "store_limits_total{proof=\"probe\"}"));
        assert_eq!((refused, limits.sum()), (0, 0.0), "{millis} ms more for {lasting} s");
    }
}

#[tokio::test(start_paused = true)]
async fn second_copies_are_given_up_before_any_read_or_search_is_held_back() {
    // The store takes a third more than the first reads.
    let cluster = Cluster { copies: true, ..Cluster::new(3, 16, 12_800.0, Keeping::Quickly(0.1)).await };
    let search = async |number: u64| {
        sleep(Duration::from_millis(5 * number + 10_000 * (number / 600))).await;
        cluster.search(10 * number + 1, number as u32 % 20, 0).await
    };
    let refused = join_all((0..1_200).map(search)).await.iter().filter(|outcome| outcome.is_err()).count();
    let limits = cluster.nodes.iter().map(|node| crate::metric(node, "store_limits_total{proof=\"refusals\"}"));
    assert_eq!((refused, limits.sum()), (0, 0.0));
    assert!(cluster.refused() < 0.02, "{}", cluster.refused());
}

/// How many searches are refused. A slow spell of the store ends during a probe, and so passes for a queue. From then on the
/// node's host takes its cores for 150 ms in each 400.
async fn refused_beside_a_busy_host(knows_its_pace: bool) -> usize {
    let cluster = Cluster::new(1, 16, 1e9, Keeping::Creeping).await;
    let began = Instant::now();
    let _pace = knows_its_pace.then(|| tokio::spawn(cluster.nodes[0].clone().measure_pace(|| false, || ())));
    let stalls = async {
        sleep_until(began + Duration::from_millis(2_300)).await;
        for _ in 0..32 {
            tokio::time::advance(Duration::from_millis(150)).await;
            sleep(Duration::from_millis(250)).await;
        }
    };
    let search = async |number: u64| {
        sleep(Duration::from_millis(15 * number)).await;
        cluster.search(10 * number + 1, number as u32 % 20, 0).await
    };
    let (outcomes, ()) = tokio::join!(join_all((0..1_000).map(search)), stalls);
    assert!(crate::metric(&cluster.nodes[0], "store_limits_total{proof=\"probe\"}") > 0.0);
    outcomes.iter().filter(|outcome| outcome.is_err()).count()
}

#[tokio::test(start_paused = true)]
async fn a_nodes_own_stalls_do_not_keep_its_reads_limited() {
    let (knowing, unawares) = (refused_beside_a_busy_host(true).await, refused_beside_a_busy_host(false).await);
    assert!(2 * knowing < unawares, "{knowing}, and {unawares} without its timers");
}

/// A read that is given up hides how long it would have taken, so such a hang can't be told from a queue while it lasts.
#[tokio::test(start_paused = true)]
async fn bursts_are_let_in_again_within_five_seconds_of_a_hang() {
    for millis in [2_500, 3_000, 5_000, 8_000] {
        let cluster = Cluster::new(3, 4, 1e9, Keeping::Pausing(millis)).await;
        let search = async |(number, due): (u64, u64)| {
            sleep(Duration::from_millis(due)).await;
            let outcome = cluster.search(10 * number + 1, number as u32 % 4, 0).await;
            assert!(outcome.is_ok() || due < 1_000 + millis + 5_000, "at {due} ms, after a hang of {millis} ms");
        };
        let bursts = (0..8).flat_map(|burst| [4_000 + millis + 2_100 * burst; 60]);
        join_all((0..).zip((0..450).map(|number| 66 * number).chain(bursts)).map(search)).await;
    }
}

/// Reads that get lost begin a probe. Its own stay out for seconds after the store is back.
#[tokio::test(start_paused = true)]
async fn reads_that_were_lost_do_not_keep_the_others_to_a_trickle() {
    for outage in [1_500, 2_500, 3_500, 4_500, 5_500].map(Duration::from_millis) {
        let store = Scripted::new();
        let engine = Engine::new(limits(), Store::new(vec![store.clone()])).unwrap();
        upload(&engine, 1, PAGES as usize * PAGE).await;
        let work = &engine.work(1, Class::Upkeep);
        let read = async |page: u64| {
            sleep(Duration::from_millis(10 * page)).await;
            read_page(work, page).await.unwrap();
        };
        *store.always.lock() = Some(Fate::Take(Duration::from_secs(3_600)));
        let afterwards = async {
            sleep(outage).await;
            *store.always.lock() = None;
            let (began, page) = (Instant::now(), engine.work(2, Class::Search));
            try_join_all((1_000..1_040).map(|at| read_page(&page, at))).await.map(|_| began.elapsed())
        };
        let (_, took) = tokio::join!(join_all((0..300).map(read)), afterwards);
        assert!(took.clone().is_ok_and(|took| took < Duration::from_millis(500)), "{took:?} after {outage:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn searches_are_let_in_again_within_five_seconds_of_the_end_of_a_limit() {
    for (first, width) in [(&Keeping::Slowly(0.1), 1), (&Keeping::Quickly(1.0), 1), (&Keeping::BySecond, 4)] {
        let cluster = Cluster::new(3, width, 60.0, Keeping::Recovering(first, 8.0, 20)).await;
        let search = async |number: u64| {
            sleep(Duration::from_millis(5 * number)).await;
            cluster.search(10 * number + 1, number as u32 % 8, 0).await
        };
        let last = join_all((0..200 * 20).map(search)).await.iter().rposition(Result::is_err).unwrap();
        assert!(last < 200 * 13, "after {first:?}, searches were still refused at {} s", last / 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_limit_ends_though_the_store_stays_slower() {
    for (first, millis, within) in [(&Keeping::Slowly(0.1), 150, 30), (&Keeping::Queuing, 200, 80)] {
        let cluster = Cluster::new(3, 4, 200.0, Keeping::Recovering(first, 8.0, millis)).await;
        let search = async |number: u64| {
            sleep(Duration::from_millis(20 * number)).await;
            cluster.search(10 * number + 1, number as u32 % 20, 0).await
        };
        let last = join_all((0..50 * (within + 5)).map(search)).await.iter().rposition(Result::is_err).unwrap();
        assert!(last < 50 * within as usize, "after {first:?}, searches were still refused at {} s", last / 50);
    }
}

#[tokio::test(start_paused = true)]
async fn one_long_request_that_fills_the_link_is_finished_and_gets_no_search_refused() {
    for (class, team) in [(Class::Search, 1), (Class::Search, 2), (Class::Upkeep, 1)] {
        let cluster = Cluster::new(1, 4, 300.0, Keeping::Queuing).await;
        let long = cluster.nodes[0].work(team, class);
        let read = |at| read_page(&long, at);
        let reads = futures::stream::iter((0..PAGES).rev()).map(read).buffer_unordered(512);
        let quick = join_all((0..20).map(async |number| {
            sleep(Duration::from_millis(3_000 + 400 * number)).await;
            cluster.search(10 * number + 1, 1, 0).await
        }));
        let (whole, quick) = tokio::join!(long.within(reads.all(async |read| read.is_ok())), quick);
        assert_eq!((whole, quick), (Ok(true), vec![Ok(()); 20]), "beside {class:?} of team {team}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_only_slow_gets_no_search_refused() {
    for (most, least) in [(300, 300), (800, 800), (500, 200), (700, 0)] {
        let cluster = Cluster::new(3, 4, 1e9, Keeping::Delaying(most, least)).await;
        let search = async |number: u64| {
            sleep(Duration::from_millis(10 * number)).await;
            cluster.search(10 * number + 1, number as u32 % 20, 0).await
        };
        let refused = join_all((0..1_000).map(search)).await.iter().filter(|outcome| outcome.is_err()).count();
        assert_eq!(refused, 0, "at {least} to {most} ms more");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_times_scatter_gets_no_search_refused_on_a_node_that_was_nearly_idle() {
    let mut refusals = Vec::new();
    for (most, least) in [(500, 70), (650, 0), (900, 70), (1_400, 0), (400, 130), (270, 220), (500, 230)] {
        // The reads of a round, the milliseconds between searches, and when the first comes.
        for (width, gap, first) in [(56, 500, 1_000), (56, 500, 0), (24, 3_000, 0), (24, 100, 1_000), (4, 10, 1_000)] {
            let cluster = Cluster::new(3, width, 1e9, Keeping::Delaying(most, least)).await;
            let search = async |number: u64| {
                sleep(Duration::from_millis(first + gap * number)).await;
                cluster.search(10 * number + 1, number as u32 % 6, 0).await
            };
            let outcomes = join_all((0..(3_000 / gap).max(20)).map(search)).await;
            let refused = outcomes.iter().filter(|outcome| outcome.is_err()).count();
            refusals.extend((refused > 0).then_some(((least, most), (width, gap, first), refused)));
        }
    }
    assert_eq!(refusals, []);
}

/// How many searches the door refuses in 6 s, if the store takes so many milliseconds more after its first second.
/// Most of the others run out of time.
async fn refused_by_a_very_slow_store((least, most): (u64, u64), width: u64, gap: u64, first: u64) -> usize {
    let cluster = Cluster::new(3, width, 1e9, Keeping::Delaying(most, least)).await;
    let search = async |number: u64| {
        sleep(Duration::from_millis(first + gap * number)).await;
        cluster.search(10 * number + 1, number as u32 % 6, 0).await
    };
    let outcomes = join_all((0..6_000 / gap).map(search)).await;
    outcomes.iter().filter(|outcome| outcome.is_err_and(|hint| hint != Duration::from_secs(1))).count()
}

#[tokio::test(start_paused = true)]
async fn a_very_slow_store_whose_reads_overtake_each_other_gets_no_search_refused() {
    for delays in [(0, 3_000), (500, 2_000)] {
        for (width, gap) in [(24, 100), (4, 10)] {
            assert_eq!(refused_by_a_very_slow_store(delays, width, gap, 1_000).await, 0, "{delays:?}, {width} wide");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_turns_very_slow_during_a_wide_search_gets_no_search_refused() {
    assert_eq!(refused_by_a_very_slow_store((1_500, 1_700), 56, 500, 0).await, 0, "it is taken for a full link");
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_times_begin_to_scatter_on_a_busy_node_gets_no_search_refused() {
    assert_eq!(refused_by_a_very_slow_store((0, 700), 24, 100, 0).await, 0, "it is taken for a full link");
}

#[tokio::test(start_paused = true)]
async fn a_quiet_team_is_served_beside_a_flood_that_has_the_store_throttling() {
    let cluster = Cluster::new(3, 4, 1_000.0, Keeping::Slowly(0.1)).await;
    let flood = join_all((0..200).map(async |client| {
        for search in 0.. {
            cluster.ask(1_000 * search + client, 1).await;
        }
    }));
    let quiet = async {
        let mut times = Vec::new();
        sleep(Duration::from_secs(2)).await;
        for search in 0..41 {
            let start = Instant::now();
            cluster.ask(10 * search + 1, 2).await;
            times.push(start.elapsed());
        }
        times.sort();
        times[20]
    };
    let median = tokio::select! { median = quiet => median, _ = flood => unreachable!() };
    assert!(cluster.nodes[0].store().is_pushing_back());
    assert!(median < Duration::from_millis(400), "{median:?}, and 260 ms alone");
    sleep(Duration::from_secs(6)).await;
    assert!(!cluster.nodes[0].store().is_pushing_back(), "it ends with its cause");
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_the_same_pages_share_one_request() {
    let cluster = Cluster::new(1, 4, 200.0, Keeping::Slowly(0.1)).await;
    let work = cluster.nodes[0].work(1, Class::Upkeep);
    let read = async |at: u64| read_page(&work, at).await.unwrap();
    let taken = || cluster.counts[0].load(Relaxed) - cluster.counts[1].load(Relaxed);
    join_all((0..200).map(read)).await;
    assert!(cluster.nodes[0].store().is_pushing_back());
    let before = taken();
    join_all((0..600).map(|number| read(number % 200))).await;
    assert!(taken() - before < 210, "{}", taken() - before);
}

#[tokio::test(start_paused = true)]
async fn a_team_that_reads_nothing_is_let_in_while_others_are_throttled() {
    let cluster = Cluster::new(1, 4, 100.0, Keeping::Slowly(0.1)).await;
    let cold = join_all((0..12).map(async |client| {
        sleep(Duration::from_secs(1)).await;
        for search in 0.. {
            cluster.ask(1_000 * search + 10 * client + 1, client as u32 % 3).await;
        }
    }));
    let fresh = async {
        for number in 0..100 {
            assert!(cluster.nodes[0].admit(9, Class::Search).await.is_ok(), "search {number}");
            sleep(Duration::from_millis(100)).await;
        }
        // Searches that come together have yet to show what they read.
        let burst = join_all((0..200).map(|_| cluster.nodes[0].admit(9, Class::Search))).await;
        let admitted = burst.iter().flatten().count();
        assert!((8..20).contains(&admitted), "{admitted} of a burst were let in");
    };
    tokio::select! { () = fresh => {}, _ = cold => unreachable!() }
    assert!(cluster.nodes[0].store().is_pushing_back());
}

#[tokio::test(start_paused = true)]
async fn chance_failures_hold_nothing_back() {
    let cluster = Cluster::new(1, 56, 1e9, Keeping::Slowly(1.0)).await;
    for search in 0..100 {
        cluster.ask(search, 1).await;
        assert!(!cluster.nodes[0].store().is_pushing_back());
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_takes_nothing_is_said_to_be_down_and_not_busy() {
    let cluster = Cluster::new(1, 4, 0.0, Keeping::Slowly(1.0)).await;
    let search = async |number: u64| {
        sleep(Duration::from_millis(100 * number)).await;
        let work = cluster.nodes[0].admit(1, Class::Search).await.ok()?;
        let range = number * PAGE as u64..(number + 1) * PAGE as u64;
        work.within(work.read(1, PAGES * PAGE as u64, &[range], Reuse::Never)).await.ok()
    };
    let outcomes = join_all((0..100).map(search)).await;
    assert!(outcomes[30..].iter().all(|outcome| matches!(outcome, Some(Err(StoreError::Unavailable(_))))));
}
