//! Pages wait behind no scan, of their own team or another, and scans keep a share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, join_all, try_join_all},
    stream,
};
use parking_lot::Mutex;
use tidewrack_engine::{Cause, Class, Engine, Limits, PAGE, Past, Reuse, Stats, Store, StoreError, Work};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    MIB, engine, limits, metric,
    scripted::{Fate, Judge, LATENCY, Scripted},
    upload,
};

/// Pages are of this team, and scans of each of these lists in turn.
const OWN: u32 = 1;
const SCANNERS: [&[u32]; 3] = [&[OWN], &[2], &[OWN, 2, 3, 4, 5, 6, 7, 8, 9, 10]];
const PAGES: u64 = 8_191;
const LEN: u64 = PAGES * PAGE as u64;
/// The pages in one of a scan's reads.
const RUN: u64 = 8;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The way to a store that takes 30-100 ms. Answers pass it in order.
#[derive(Debug)]
struct Way {
    bytes_a_second: f64,
    /// The same of one connection.
    connection: f64,
    /// Reads beyond so many a second are refused.
    reads_a_second: f64,
    slower_by: Duration,
    free: Instant,
    next_read: Instant,
    requests: u64,
    bytes: u64,
}

#[derive(Debug)]
struct OnWay(Arc<Mutex<Way>>);

impl Judge for OnWay {
    fn fate(&mut self) -> Fate {
        self.fate_of(0)
    }

    fn fate_of(&mut self, bytes: u64) -> Fate {
        let (way, now) = (&mut *self.0.lock(), Instant::now());
        way.requests += 1;
        let luck = xxh3_64(&way.requests.to_le_bytes());
        let latency = ms(30 + luck % 70) + way.slower_by + Duration::from_secs_f64(bytes as f64 / way.connection);
        if way.next_read > now + ms(100) || (luck >> 32).is_multiple_of(200) {
            return Fate::SlowDown(latency);
        }
        way.next_read = way.next_read.max(now) + Duration::from_secs_f64(1.0 / way.reads_a_second);
        way.free = way.free.max(now) + Duration::from_secs_f64(bytes as f64 / way.bytes_a_second);
        way.bytes += bytes;
        Fate::Take(latency + (way.free - now))
    }
}

/// Nodes that share one way to the store.
#[derive(Clone)]
struct Cluster {
    nodes: Vec<Engine>,
    way: Arc<Mutex<Way>>,
    /// Where the next read starts, so that none joins another.
    next: Arc<AtomicU64>,
    scanned: Arc<AtomicU64>,
}

impl Cluster {
    async fn new(nodes: u64, megabytes_a_second: f64) -> Self {
        let store = Scripted::new();
        let node = |seed| Engine::new(Limits { seed, ..limits() }, Store::new(vec![store.clone()])).unwrap();
        let nodes = Vec::from_iter((0..nodes).map(node));
        upload(&nodes[0], 1, LEN as usize).await;
        let (bytes_a_second, now) = (megabytes_a_second * 1e6, Instant::now());
        let way = Way {
            bytes_a_second,
            connection: f64::INFINITY,
            reads_a_second: 1e9,
            slower_by: ms(0),
            free: now,
            next_read: now,
            requests: 0,
            bytes: 0,
        };
        let way = Arc::new(Mutex::new(way));
        *store.judge.lock() = Some(Box::new(OnWay(way.clone())));
        Self { nodes, way, next: Arc::default(), scanned: Arc::default() }
    }

    async fn read(&self, work: &Work, pages: u64) -> Result<(), StoreError> {
        let first = self.next.fetch_add(pages, Relaxed) % (PAGES - pages);
        let range = first * PAGE as u64..(first + pages) * PAGE as u64;
        work.read(1, LEN, std::slice::from_ref(&range), Reuse::Never).await.map(drop)
    }

    /// Makes so many reads, so many at once, unless it is refused.
    async fn scan(&self, node: usize, team: u32, (reads, at_once): (u64, usize)) -> Option<()> {
        let work = self.nodes[node].admit_scan(team).await.ok()?;
        let read =
            async |_| self.read(&work, RUN).await.inspect(|()| _ = self.scanned.fetch_add(RUN * PAGE as u64, Relaxed));
        work.within(stream::iter(0..reads).map(read).buffer_unordered(at_once).try_collect()).await.ok()?.ok()
    }

    /// Scans of these teams that go on for good, and ask each node for far more than it should have in flight.
    fn scans(&self, teams: &[u32]) -> JoinSet<()> {
        let at_once = 500 / teams.len();
        let scan = |cluster: Self, node, team| async move {
            loop {
                cluster.scan(node, team, (u64::MAX, at_once)).await;
                sleep(ms(100)).await;
            }
        };
        (0..self.nodes.len()).flat_map(|node| teams.iter().map(move |&team| scan(self.clone(), node, team))).collect()
    }

    /// How long three rounds of four reads take, unless the page is refused.
    async fn page(&self, node: usize) -> Option<Duration> {
        let (began, work) = (Instant::now(), self.nodes[node].admit(OWN, Class::Search).await.ok()?.urgent());
        for _ in 0..3 {
            try_join_all((0..4).map(|_| self.read(&work, 1))).await.ok()?;
        }
        Some(began.elapsed())
    }

    /// The times of pages that come ten a second, quickest first. Refusals are last.
    async fn pages(&self, count: u32) -> Vec<Duration> {
        let page = async |number: u32| {
            sleep(ms(100) * number).await;
            self.page(number as usize % self.nodes.len()).await.unwrap_or(Duration::MAX)
        };
        let mut times = join_all((0..count).map(page)).await;
        times.sort();
        times
    }

    /// The megabytes a second that scans get meanwhile.
    async fn rate_of_scans<T>(&self, meanwhile: impl Future<Output = T>) -> (f64, T) {
        let (began, before) = (Instant::now(), self.scanned.load(Relaxed));
        let output = meanwhile.await;
        ((self.scanned.load(Relaxed) - before) as f64 / 1e6 / began.elapsed().as_secs_f64(), output)
    }
}

#[tokio::test(start_paused = true)]
async fn scans_fill_a_narrow_link_and_hardly_delay_pages() {
    for (nodes, rate) in [(1, 15.0), (1, 40.0), (6, 100.0)] {
        for teams in SCANNERS {
            let cluster = Cluster::new(nodes, rate).await;
            let alone = cluster.pages(60).await;
            let _scans = cluster.scans(teams);
            let (scanned, beside) = cluster.rate_of_scans(cluster.pages(100)).await;
            let told = format!(
                "{nodes} nodes at {rate} MB/s, {} teams: scans get {scanned:.0}; pages take {:?} and {:?}, and {:?} alone",
                teams.len(),
                beside[50],
                beside[99],
                alone[30]
            );
            println!("{told}");
            assert!(scanned > 0.7 * rate && beside[50] < alone[30] + ms(150) && beside[99] < ms(700), "{told}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_share_a_link_do_not_come_to_take_its_queue_for_usual() {
    let cluster = Cluster::new(4, 50.0).await;
    let (alone, _scans) = (cluster.pages(40).await, cluster.scans(&[2]));
    cluster.pages(800).await;
    let (scanned, beside) = cluster.rate_of_scans(cluster.pages(100)).await;
    println!("{scanned} MB/s; {:?}, and {:?} alone", beside[50], alone[20]);
    assert!(scanned > 40.0 && beside[50] < alone[20] + ms(200));
}

#[tokio::test(start_paused = true)]
async fn a_lone_scan_starts_with_little_and_soon_has_all_of_a_fast_link() {
    let cluster = Cluster::new(1, 300.0).await;
    let _scans = cluster.scans(&[OWN]);
    sleep(ms(20)).await;
    assert!(cluster.way.lock().bytes < 3 * MIB as u64);
    sleep(ms(600)).await;
    let (scanned, ()) = cluster.rate_of_scans(sleep(ms(2_000))).await;
    println!("{scanned} MB/s");
    assert!(scanned > 270.0);
}

/// Pages of other nodes would wait behind it.
#[tokio::test(start_paused = true)]
async fn a_lone_scans_window_stays_within_a_few_round_trips_of_the_link() {
    let cluster = Cluster::new(1, 40.0).await;
    let (scan, mut widest) = (cluster.nodes[0].admit_scan(OWN).await.unwrap(), 0.0_f64);
    let reads = stream::iter(0..400).map(|_| cluster.read(&scan, 60)).buffer_unordered(200);
    let note = |_| widest = widest.max(metric(&cluster.nodes[0], "budget_limit{budget=\"link_bytes\"}"));
    reads.map(note).count().await;
    assert!(widest < 18e6, "{widest} bytes, where 2.6 MB fill the link");
}

#[tokio::test(start_paused = true)]
async fn a_new_nodes_first_scan_of_many_small_segments_takes_few_rounds_more_than_it_needs() {
    let cluster = Cluster::new(1, 1e6).await;
    cluster.way.lock().slower_by = ms(210);
    let (began, scan) = (Instant::now(), cluster.nodes[0].admit_scan(OWN).await.unwrap());
    let segment = async |_| cluster.read(&scan, 1).await.and(cluster.read(&scan, 1).await);
    let mut segments = stream::iter(0..1_000).map(segment).buffer_unordered(512);
    // The last few have had a read fail.
    for _ in 0..980 {
        segments.next().await.unwrap().unwrap();
    }
    assert!(began.elapsed() < ms(1_800), "{:?} for four rounds of 275 ms", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn what_one_scan_had_to_itself_is_not_given_to_the_next_beside_pages() {
    let cluster = Cluster::new(1, 300.0).await;
    cluster.scan(0, OWN, (5_000, 500)).await.unwrap();
    sleep(ms(1_200)).await;
    cluster.page(0).await.unwrap();
    let (before, _scans) = (cluster.way.lock().bytes, cluster.scans(&[OWN]));
    sleep(ms(20)).await;
    assert!(cluster.way.lock().bytes - before < 3 * MIB as u64);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_turns_slower_for_good_slows_scans_only_for_a_while() {
    for slower_by in [40, 250] {
        let cluster = Cluster::new(1, 40.0).await;
        let _scans = cluster.scans(&[OWN]);
        sleep(ms(2_000)).await;
        cluster.way.lock().slower_by = ms(slower_by);
        sleep(ms(12_000)).await;
        let (scanned, ()) = cluster.rate_of_scans(sleep(ms(3_000))).await;
        println!("{scanned} MB/s at {slower_by} ms more");
        assert!(scanned > 25.0);
    }
}

#[tokio::test(start_paused = true)]
async fn scans_that_the_link_holds_back_all_make_progress_and_are_finished() {
    let cluster = Cluster::new(1, 10.0).await;
    let began = Instant::now();
    let outcomes = join_all((0..14).map(|_| cluster.scan(0, OWN, (200, 50)))).await;
    assert_eq!(outcomes, [Some(()); 14], "after {:?}", began.elapsed());
}

/// Bug 705.
#[tokio::test(start_paused = true)]
async fn a_scan_does_not_wait_for_the_tables_that_a_new_node_is_fetching() {
    let cluster = Cluster::new(1, 10.0).await;
    upload(&cluster.nodes[0], 2, LEN as usize).await;
    cluster.way.lock().slower_by = ms(400);
    let step = 64 * PAGE as u64;
    let fetch = |at: u64| cluster.nodes[0].prefetch(at as u32 % 8, (2, LEN), at * step..(at + 1) * step, 1);
    let count = async {
        sleep(ms(100)).await;
        let (began, work) = (Instant::now(), cluster.nodes[0].admit_scan(OWN).await.unwrap());
        for _ in 0..5 {
            try_join_all((0..4).map(|_| cluster.read(&work, 8))).await.unwrap();
        }
        began.elapsed()
    };
    let (took, _) = tokio::join!(count, join_all((0..LEN / step).map(fetch)));
    assert!(took < 5 * ms(620), "{took:?} for five rounds of 430 to 500 ms");
}

#[tokio::test(start_paused = true)]
async fn a_short_count_passes_its_teams_long_ones_on_the_link() {
    let (cluster, cpu) = (Cluster::new(1, 10.0).await, Stats { cpu: ms(20), ..Stats::default() });
    let _scans = cluster.scans(&[OWN; 8]);
    sleep(ms(30_000)).await;
    let (began, count) = (Instant::now(), cluster.nodes[0].admit_scan(OWN).await.unwrap());
    count.charge_remote(cpu);
    try_join_all((0..30).map(|_| cluster.read(&count, RUN))).await.unwrap();
    assert!(began.elapsed() < ms(600), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_count_of_a_few_reads_does_not_wait_for_its_teams_long_reads_to_land() {
    let cluster = Cluster::new(1, 300.0).await;
    cluster.way.lock().connection = 3e6;
    let [long, count] = [(); 2].map(|()| cluster.nodes[0].work(OWN, Cause::Scan));
    let few = async {
        sleep(ms(1)).await;
        let began = Instant::now();
        try_join_all((0..6).map(|_| cluster.read(&count, 1))).await.map(|_| began.elapsed())
    };
    let (_, took) = tokio::join!(join_all((0..20).map(|_| cluster.read(&long, 128))), few);
    assert!(*took.as_ref().unwrap() < ms(110), "{took:?} for one round");
}

/// So do a busy store and a busy host, however little is read.
#[tokio::test(start_paused = true)]
async fn a_scan_beside_pages_yields_only_in_proportion_to_a_delay_that_is_not_its_doing() {
    for (slower_by, least_rate) in [(30, 20.0), (60, 8.0)] {
        let cluster = Cluster::new(1, 300.0).await;
        cluster.pages(40).await;
        cluster.way.lock().slower_by = ms(slower_by);
        let _scans = cluster.scans(&[2]);
        let (scanned, _) = cluster.rate_of_scans(cluster.pages(30)).await;
        println!("{scanned} MB/s at {slower_by} ms more");
        assert!(scanned > least_rate, "{scanned} MB/s at {slower_by} ms more");
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_earns_no_time_behind_reads_that_hang() {
    let (engine, store) = scripted().await;
    let [first, second] = [(); 2].map(|()| engine.work(OWN, Cause::Scan));
    *store.always.lock() = Some(Fate::Take(ms(3_600_000)));
    let behind = async {
        sleep(ms(1)).await;
        second
            .read(1, 20 * MIB as u64, std::slice::from_ref(&(MIB as u64..2 * MIB as u64)), Reuse::Never)
            .await
            .unwrap();
    };
    let mend = sleep(ms(1_500)).map(|()| *store.always.lock() = None);
    let (hung, (), ()) = tokio::join!(time_to_read(first, MIB), behind, mend);
    assert!(hung > ms(1_500) && second.past().earned < ms(500), "{hung:?}, {:?}", second.past());
}

#[tokio::test(start_paused = true)]
async fn long_reads_on_slow_connections_are_not_taken_for_a_queue() {
    for (slower_by, pages) in [(0, 60), (30, 0)] {
        let cluster = Cluster::new(1, 100.0).await;
        cluster.pages(100).await;
        let way = &cluster.way;
        (way.lock().connection, way.lock().slower_by) = (15e6, ms(slower_by));
        let scan = cluster.nodes[0].admit_scan(OWN).await.unwrap();
        let reads = stream::iter(0..800).map(|_| cluster.read(&scan, 80)).buffer_unordered(90).try_collect::<()>();
        let began = Instant::now();
        let (took, _) = tokio::join!(reads.map(|read| read.map(|()| began.elapsed())), cluster.pages(pages));
        assert!(took.as_ref().unwrap() < &ms(9_000), "{took:?} for 5.2 s of the link, at {slower_by} ms more");
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_pages_made_is_not_taken_for_usual() {
    let cluster = Cluster::new(1, 20.0).await;
    let (alone, mut scans) = (cluster.pages(40).await, JoinSet::new());
    let crowd = join_all((0..2_000).map(async |number| {
        sleep(ms(3) * number).await;
        let page = cluster.nodes[0].admit(10 + number % 20, Class::Search).await.ok()?;
        try_join_all((0..4).map(|_| cluster.read(&page, 4))).await.ok()
    }));
    let begin = sleep(ms(3_000)).map(|()| scans = cluster.scans(&[2]));
    assert!(tokio::join!(crowd, begin).0.contains(&None), "it was no overload");
    let after = cluster.pages(60).await;
    assert!(after[30] < alone[20] + ms(110), "pages then took {:?}", after[30]);
}

#[tokio::test(start_paused = true)]
async fn a_quiet_teams_count_takes_under_twice_as_long_beside_another_teams_scans() {
    let cluster = Cluster::new(1, 40.0).await;
    let median = async || {
        let mut times = Vec::new();
        for _ in 0..21 {
            let began = Instant::now();
            cluster.scan(0, OWN, (24, 8)).await.unwrap();
            times.push(began.elapsed());
            sleep(ms(100)).await;
        }
        times.sort();
        times[10]
    };
    let (alone, _scans) = (median().await, cluster.scans(&[2; 5]));
    let beside = median().await;
    println!("{beside:?}, and {alone:?} alone");
    assert!(beside < 2 * alone);
}

#[tokio::test(start_paused = true)]
async fn scans_that_have_the_store_throttling_get_no_page_refused_at_its_door() {
    for teams in SCANNERS {
        let cluster = Cluster::new(1, 1e6).await;
        cluster.way.lock().reads_a_second = 600.0;
        let _scans = cluster.scans(teams);
        sleep(ms(2_000)).await;
        let pages = async { join_all((0..2).map(|_| cluster.pages(60))).await.concat() };
        let (scanned, pages) = cluster.rate_of_scans(pages).await;
        assert!(cluster.nodes[0].store().is_pushing_back());
        let slowest = pages.iter().max().unwrap();
        assert!(*slowest < ms(800) && scanned > 15.0, "{slowest:?} beside {teams:?}, which got {scanned} MB/s");
    }
}

#[tokio::test(start_paused = true)]
async fn scans_leave_memory_for_pages_even_as_they_grow_and_one_alone_may_have_it_all() {
    for teams in SCANNERS {
        let engine = engine(limits());
        let scans = try_join_all(teams.iter().map(|&team| engine.admit_scan(team))).await.unwrap();
        let mut steps = Vec::from_iter(scans.iter().cycle().take(500).map(|scan| scan.reserve_step(MIB).boxed()));
        let mut held = Vec::new();
        steps.retain_mut(|step| step.now_or_never().map(|permit| held.push(permit.unwrap())).is_none());
        assert!(held.len() * MIB > engine.shares().steps / 2);
        while held[0].try_grow(MIB) {}
        let page = engine.admit(OWN, Class::Search).await.unwrap();
        assert!(page.reserve_step(engine.shares().steps / 10).now_or_never().is_some(), "beside {teams:?}");
        drop((steps, held));
        let all = scans[0].reserve_step(engine.shares().steps).now_or_never();
        assert_eq!(all.unwrap().unwrap().bytes(), engine.shares().steps);
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_gets_memory_beside_a_flood_of_pages() {
    for team in [OWN, 2] {
        let engine = engine(limits());
        let step = |work: Work, held: Arc<AtomicU64>| async move {
            let _permit = work.reserve_step(8 * MIB).await.unwrap();
            held.fetch_add(1, Relaxed);
            sleep(ms(10)).await;
            work.delivered();
        };
        let (scan, [pages, scans]) = (engine.admit_scan(team).await.unwrap(), <[Arc<AtomicU64>; 2]>::default());
        let mut tasks = JoinSet::new();
        for (work, held) in (0..50).flat_map(|_| [(engine.work(OWN, Class::Search), &pages), (scan.clone(), &scans)]) {
            let held = held.clone();
            tasks.spawn(async move {
                loop {
                    step(work.clone(), held.clone()).await;
                }
            });
        }
        sleep(ms(5_000)).await;
        let share = scans.load(Relaxed) as f64 / (scans.load(Relaxed) + pages.load(Relaxed)) as f64;
        assert!(if team == OWN { 0.1..0.2 } else { 0.45..0.55 }.contains(&share), "team {team} got {share}");
    }
}

/// Counts steps of equal CPU time, until told to stop.
fn compute(
    work: &Work,
    steps: &Arc<AtomicU64>,
    is_done: impl Fn(u64) -> bool + Send + 'static,
) -> BoxFuture<'static, ()> {
    let (work, steps) = (work.clone(), steps.clone());
    let clock = work.clone();
    let all = async move {
        while !is_done(steps.fetch_add(1, Relaxed)) {
            let end = clock.thread_cpu() + ms(1);
            while clock.thread_cpu() < end {}
            tokio::task::yield_now().await;
        }
    };
    async move { work.run(all.boxed()).await }.boxed()
}

/// The steps that scans get while pages have so many after their `first`, once the scans have had some to themselves.
async fn steps_of_scans_beside(teams: &[u32], first: u64, of_pages: u64) -> u64 {
    let (engine, [scanned, paged]) =
        (engine(Limits { inline: false, cores: 1, ..limits() }), <[Arc<AtomicU64>; 2]>::default());
    let (is_over, mut scans) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
    for &team in teams {
        let (scan, is_over) = (engine.admit_scan(team).await.unwrap(), is_over.clone());
        scans.spawn(compute(&scan, &scanned, move |_| is_over.load(Relaxed)));
    }
    while scanned.load(Relaxed) < 300 {
        sleep(ms(5)).await;
    }
    let marks = Arc::new([const { AtomicU64::new(0) }; 2]);
    let page = |_| {
        let (marks, scanned, work) = (marks.clone(), scanned.clone(), engine.work(OWN, Class::Search));
        compute(&work.clone(), &paged, move |step| {
            // Each step stands for a page, since a long one would become a scan.
            work.delivered();
            [first, first + of_pages]
                .iter()
                .zip(&*marks)
                .filter(|(at, _)| **at == step)
                .for_each(|(_, mark)| mark.store(scanned.load(Relaxed), Relaxed));
            step >= first + of_pages
        })
    };
    join_all((0..8).map(page)).await;
    is_over.store(true, Relaxed);
    scans.join_all().await;
    marks[1].load(Relaxed) - marks[0].load(Relaxed)
}

#[tokio::test]
async fn pages_have_the_cpu_before_scans_until_they_flood_it() {
    for teams in SCANNERS {
        // The first steps run before all pages are in the queue.
        let steps = steps_of_scans_beside(teams, 20, 400).await;
        assert!(steps < 5, "scans of {teams:?} had {steps} steps beside 400 of pages");
    }
    for (team, expected) in [(OWN, 30..150), (2, 700..1_300)] {
        let steps = steps_of_scans_beside(&[team], 1_000, 1_000).await;
        assert!(expected.contains(&steps), "a scan of team {team} had {steps} steps beside 1,000 of pages");
    }
}

/// The steps that writes get while pages or scans have so many after their `first`.
async fn steps_of_writes_beside(cause: Cause, first: u64, of_pages: u64) -> u64 {
    let (engine, [written, paged]) =
        (engine(Limits { inline: false, cores: 1, ..limits() }), <[Arc<AtomicU64>; 2]>::default());
    let (is_over, marks) = (Arc::new(AtomicBool::new(false)), Arc::new(Mutex::new(Vec::new())));
    let write = |_| {
        let is_over = is_over.clone();
        compute(&engine.work(2, Class::Ingest), &written, move |_| is_over.load(Relaxed))
    };
    let page = |_| {
        let (is_over, marks, written) = (is_over.clone(), marks.clone(), written.clone());
        let (work, last) = (engine.work(OWN, cause), first + of_pages);
        compute(&work.clone(), &paged, move |step| {
            work.delivered();
            marks.lock().extend([first, last].contains(&step).then(|| written.load(Relaxed)));
            is_over.store(step >= last, Relaxed);
            step >= last
        })
    };
    join_all((0..4).map(write).chain((0..4).map(page))).await;
    let marks = marks.lock();
    marks[1] - marks[0]
}

#[tokio::test]
async fn pages_have_the_cpu_before_writes_until_they_flood_it() {
    let in_burst = steps_of_writes_beside(Cause::Page, 30, 300).await;
    let in_flood = steps_of_writes_beside(Cause::Page, 1_000, 500).await;
    assert!(in_burst < 30, "{in_burst} steps of writes beside 300 of pages");
    assert!(in_flood > 500, "{in_flood} steps of writes beside 500 of a flood");
}

#[tokio::test]
async fn so_have_scans_for_half_as_long() {
    let in_burst = steps_of_writes_beside(Cause::Scan, 30, 120).await;
    let in_flood = steps_of_writes_beside(Cause::Scan, 500, 300).await;
    assert!(in_burst < 30, "{in_burst} steps of writes beside 120 of scans");
    assert!(in_flood > 600, "{in_flood} steps of writes beside 300 of a flood");
}

async fn scripted() -> (Engine, Arc<Scripted>) {
    let store = Scripted::new();
    let engine = Engine::new(limits(), Store::new(vec![store.clone()])).unwrap();
    upload(&engine, 1, 20 * MIB).await;
    (engine, store)
}

async fn time_to_read(work: Work, bytes: usize) -> Duration {
    let began = Instant::now();
    work.read(1, 20 * MIB as u64, std::slice::from_ref(&(0..bytes as u64)), Reuse::Never).await.unwrap();
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_page_does_not_wait_for_a_scans_read_of_the_same_bytes_but_a_scan_shares_a_pages() {
    let (engine, store) = scripted().await;
    let (scan, page) = (engine.admit_scan(OWN).await.unwrap(), engine.work(OWN, Class::Search));
    let later = |work| sleep(ms(1)).then(|()| time_to_read(work, 1));
    store.next.lock().push_back(Fate::Take(ms(3_000)));
    assert_eq!(tokio::join!(time_to_read(scan.clone(), 1), later(page.clone())).1, LATENCY);
    store.take_reads();
    tokio::join!(time_to_read(page, 1), later(scan));
    assert_eq!(store.take_reads().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_scans_read_is_sent_again_only_if_it_is_stuck() {
    let (engine, store) = scripted().await;
    let scan = engine.admit_scan(OWN).await.unwrap().urgent();
    for (takes, requests) in [(LATENCY, 1), (5 * LATENCY, 1), (ms(3_000), 2)] {
        store.next.lock().push_back(Fate::Take(takes));
        assert!(time_to_read(scan.clone(), 1).await < ms(600));
        assert_eq!(store.take_reads().len(), requests, "if it takes {takes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_that_turns_out_long_reads_as_a_scan_here_and_on_other_nodes() {
    let (engine, _store) = scripted().await;
    let page = engine.admit(OWN, Class::Search).await.unwrap();
    let bytes_at_once = async |past: Past| {
        let (other, store) = scripted().await;
        let part = other.work(OWN, Class::Search).inherit(past);
        let sent =
            sleep(LATENCY / 2).map(|()| store.take_reads().iter().map(|read| read.end - read.start).sum::<u64>());
        tokio::join!(time_to_read(part, 20 * MIB), sent).1 / MIB as u64
    };
    assert!((7..=10).contains(&bytes_at_once(page.past()).await));
    for _ in 0..30 {
        time_to_read(page.clone(), 20 * MIB).await;
    }
    assert!(bytes_at_once(page.past()).await <= 2);
    assert_eq!(page.cause(), Cause::Scan);
}
