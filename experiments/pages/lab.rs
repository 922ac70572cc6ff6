//! Plays the pages of a rig's largest team on one thread each: the real planner and index, and a model of the store's times.
//!
//! ```text
//! lab RIG dump [narrowed] > SEARCHES     the rig's own searches
//! lab RIG segments < SEARCHES            each search's rounds in each original
//! lab RIG team SEGMENTS [log] < SEARCHES one line for each page
//! ```
#![allow(warnings, clippy::all)]

#[path = "../../cluster/src/read/plan"]
mod plan {
    pub mod waves;
}

mod members {
    pub fn mix(a: u64, b: u64) -> u64 {
        let mut x = a ^ b.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ x >> 31
    }
}

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt::Write;
use std::fs::File;
use std::future::poll_fn;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use bytes::Bytes;
use plan::waves::{self, Matches, Previewing, Waves};
use serde::Deserialize;
use tidewrack_index::directory::{Directory, Lookup};
use tidewrack_index::volume::{Asked, Volume};
use tidewrack_index::{Filter, Io, Object, Result, Reuse, Search, Segment, Source, Visible};
use tidewrack_spans::{SpanId, SpanKey, Status, TraceId, query::Query};

const PAGE: u64 = 8192;

#[derive(Deserialize)]
struct Original(Segment, Directory, Vec<u64>);
#[derive(Deserialize)]
struct Originals(u8, (u64, f64, u32, u64, f64), Option<String>, u64, Vec<Original>, Vec<usize>, Vec<usize>);
#[derive(Deserialize)]
struct Question(String, bool, Option<String>);

struct Rig {
    folder: String,
    originals: Originals,
    columns: HashMap<usize, Volume>,
    files: Mutex<HashMap<u128, Arc<File>>>,
    held: HashMap<u128, Vec<(Range<u64>, Bytes)>>,
    tables: HashMap<u128, Vec<(String, u64)>>,
}

fn micros() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

impl Rig {
    fn bytes(&self, id: u128, range: &Range<u64>) -> Bytes {
        let path = || match id {
            ..0x1_0000_0000_0000_0000 => format!("{}/filters/{id}", self.folder),
            _ if id < 1 << 96 => format!("{}/volumes/{id:x}", self.folder),
            _ => format!(
                "{}/real/store/tidewrack/data%2F{:02x}%2F{id:032x}",
                self.folder,
                xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()) as u8
            ),
        };
        let file =
            self.files.lock().unwrap().entry(id).or_insert_with(|| Arc::new(File::open(path()).unwrap())).clone();
        let (mut bytes, mut at) = (vec![0; (range.end - range.start) as usize], range.start);
        while at < range.end {
            let (end, stored) = if id < 1 << 96 {
                (range.end, at)
            } else {
                (range.end.min((at / PAGE + 1) * PAGE), at + at / PAGE * 4)
            };
            file.read_exact_at(&mut bytes[(at - range.start) as usize..(end - range.start) as usize], stored).unwrap();
            at = end;
        }
        bytes.into()
    }

    fn held(&self, id: u128, range: &Range<u64>) -> Option<Bytes> {
        let (own, bytes) =
            self.held.get(&id)?.iter().find(|(own, _)| own.start <= range.start && range.end <= own.end)?;
        Some(bytes.slice((range.start - own.start) as usize..(range.end - own.start) as usize))
    }
}

/// The requests and bytes of each table in each round, and the CPU time.
#[derive(Default, Clone)]
struct Cost(Vec<BTreeMap<String, (u64, u64)>>, f64);

impl Cost {
    fn rounds(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter().map(|it| it.values().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1)))
    }
    fn sum(&self) -> (u64, u64) {
        self.rounds().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
    }
    fn show(&self) -> String {
        let round = |it: &BTreeMap<String, (u64, u64)>| {
            Vec::from_iter(it.iter().map(|(table, (n, bytes))| format!("{table} {n}/{}K", bytes / 1000))).join("+")
        };
        format!("[{}] {:.1}ms", Vec::from_iter(self.0.iter().map(round)).join(" > "), self.1 / 1e3)
    }
}

#[derive(Default)]
struct State {
    cached: HashSet<(u128, u64)>,
    coming: HashSet<(u128, u64)>,
    round: BTreeMap<String, (u64, u64)>,
    cost: Cost,
    waiting: Vec<Waker>,
}

struct Cache<'a>(&'a Rig, Mutex<State>, bool);
struct Woken(AtomicBool);
impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl<'a> Cache<'a> {
    fn new(rig: &'a Rig) -> Self {
        Cache(rig, Mutex::default(), false)
    }
    fn warm(rig: &'a Rig) -> Self {
        Cache(rig, Mutex::default(), true)
    }
    fn run<T>(&self, operation: impl Future<Output = Result<T>>) -> (T, Cost) {
        let woken = Arc::new(Woken(AtomicBool::new(false)));
        let (waker, mut operation, start) = (Waker::from(woken.clone()), Box::pin(operation), micros());
        loop {
            let step = operation.as_mut().poll(&mut Context::from_waker(&waker));
            let state = &mut *self.1.lock().unwrap();
            if let Poll::Ready(output) = step {
                state.cost.1 += micros() - start;
                return (output.unwrap(), std::mem::take(&mut state.cost));
            }
            if !woken.0.swap(false, Relaxed) {
                state.cost.0.push(std::mem::take(&mut state.round));
                state.cached.extend(state.coming.drain());
                state.waiting.drain(..).for_each(Waker::wake);
            }
        }
    }
}

impl Io for Cache<'_> {
    async fn read(&self, object: Object, ranges: &[Range<u64>], _: Reuse) -> Result<Vec<Bytes>> {
        let due = {
            let state = &mut *self.1.lock().unwrap();
            let lacking = ranges.iter().filter(|it| !self.2 && !it.is_empty() && self.0.held(object.id, it).is_none());
            let pages = BTreeSet::from_iter(
                lacking
                    .flat_map(|it| it.start / PAGE..it.end.div_ceil(PAGE))
                    .filter(|&it| !state.cached.contains(&(object.id, it))),
            );
            let mut runs = Vec::<Range<u64>>::new();
            for &page in pages.iter().filter(|&&page| state.coming.insert((object.id, page))) {
                match runs.last_mut() {
                    Some(run) if page - run.end <= 8 && page - run.start < 128 => run.end = page + 1,
                    _ => runs.push(page..page + 1),
                }
            }
            for run in runs {
                let table =
                    self.0.tables.get(&object.id).and_then(|it| it.iter().find(|(_, end)| ranges[0].start < *end));
                let sum = state
                    .round
                    .entry(table.map_or("other".into(), |it| {
                        if it.0 == "text" && state.cost.0.len() > 0 {
                            format!("text@{}of{}", run.start, it.1 / PAGE)
                        } else {
                            it.0.clone()
                        }
                    }))
                    .or_default();
                *sum = (sum.0 + 1, sum.1 + (run.end - run.start) * PAGE);
            }
            state.cost.0.len() + usize::from(!pages.is_empty())
        };
        poll_fn(|context| {
            let mut state = self.1.lock().unwrap();
            if state.cost.0.len() >= due {
                return Poll::Ready(());
            }
            state.waiting.push(context.waker().clone());
            Poll::Pending
        })
        .await;
        let start = micros();
        let bytes =
            ranges.iter().map(|it| self.0.held(object.id, it).unwrap_or_else(|| self.0.bytes(object.id, it))).collect();
        self.1.lock().unwrap().cost.1 -= micros() - start;
        Ok(bytes)
    }
    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        let state = self.1.lock().unwrap();
        !self.2
            && self.0.held(object.id, range).is_none()
            && (range.start / PAGE..range.end.div_ceil(PAGE)).any(|it| !state.cached.contains(&(object.id, it)))
    }
    fn in_memory(&self, object: Object, range: &Range<u64>, _: Reuse) -> Option<Bytes> {
        self.0.held(object.id, range)
    }
    fn claim(&self, _: usize) -> Result<()> {
        Ok(())
    }
    fn release(&self, _: usize) {}
}

fn visible() -> Visible {
    Visible { snapshot: u64::MAX, ..Visible::default() }
}

fn open(folder: &str) -> Rig {
    let originals: Originals =
        tidewrack_format::decode_foreign(&std::fs::read(format!("{folder}/originals")).unwrap()).unwrap();
    let columns = std::fs::read(format!("{folder}/columns"))
        .map(|it| tidewrack_format::decode_foreign(&it).unwrap())
        .unwrap_or_default();
    let mut rig = Rig {
        folder: folder.into(),
        originals,
        columns,
        files: Mutex::default(),
        held: HashMap::new(),
        tables: HashMap::new(),
    };
    for at in 0..rig.originals.4.len() {
        let segment = rig.originals.4[at].0.clone();
        let (id, essentials, io) = (segment.object.id, segment.essentials(), Cache::warm(&rig));
        let (mut tables, mut end) = (io.run(segment.table_sizes(&io)).0, 0);
        tables.iter_mut().for_each(|it| (end, it.1) = (end + it.1, end + it.1));
        let mut ranges = essentials.tables(&rig.bytes(id, &essentials.opening())).unwrap();
        ranges.push(essentials.opening());
        let held = ranges.into_iter().map(|it| (it.clone(), rig.bytes(id, &it))).collect();
        rig.held.insert(id, held);
        rig.tables.insert(id, tables);
    }
    for Volume { index, .. } in rig.columns.clone().values() {
        rig.held.insert(index.id, vec![(0..index.len, rig.bytes(index.id, &(0..index.len)))]);
    }
    rig
}

fn search_of(line: &serde_json::Value) -> Search {
    let asked = &line["search"];
    let filter = Filter {
        status: asked["status"].as_str().map(|_| Status::Error),
        service: asked["service"].as_str().map(Into::into),
        ..Filter::default()
    };
    Search {
        filter,
        snippets: true,
        ..Search::new(Query::parse(asked["q"].as_str().unwrap()).unwrap().with_mixed_fields(), 20)
    }
}

fn passes(rig: &Rig, lookup: &Option<Lookup>, original: usize, stake: Option<f64>) -> bool {
    let (io, filter, Some(lookup)) = (Cache::warm(rig), &rig.originals.4[original].1, lookup) else { return true };
    match stake {
        None => io.run(filter.candidates(&io, lookup)).0[0],
        Some(stake) => io.run(filter.look_again(&io, lookup, &[true], stake)).0[0],
    }
}

fn in_segments(rig: &Rig, line: &serde_json::Value) -> String {
    let (search, mut out) = (search_of(line), String::new());
    let lookup = Lookup::new(&search.query, &search.filter);
    for &original in rig.originals.5.iter().chain(&rig.originals.6).filter(|&&it| passes(rig, &lookup, it, None)) {
        let (io, segment) = (Cache::new(rig), &rig.originals.4[original].0);
        let (preview, first) = io.run(segment.preview(&io, &search, &visible()));
        let (found, second) = match preview.first {
            Some(_) => io.run(segment.search_previewed(&io, &search, &visible())),
            None => Default::default(),
        };
        let digest = found.hits.iter().fold(0u16, |sum, hit| sum.wrapping_mul(31) ^ hit.key.start as u16);
        let (a, b) = (first.sum(), second.sum());
        let row = serde_json::json!({"label": line["label"], "search": line["search"], "original": original, "rounds": [first.0.len(), second.0.len()],
            "reads": [a.0, b.0], "bytes": [a.1, b.1], "cpu": [first.1, second.1], "likely": preview.likely.len(), "hits": found.hits.len(), "digest": digest,
            "again": passes(rig, &lookup, original, Some(1e4)), "show": format!("{} || {}", first.show(), second.show())});
        writeln!(out, "{row}").unwrap();
    }
    out
}

enum Event {
    Listed(u32),
    Narrowed(u32, f64),
    Previewed(u32, tidewrack_index::Preview),
    Searched(u32, Vec<u64>),
    Bounded(Vec<u32>, Vec<(u32, RangeInclusive<u64>)>),
}

fn in_team(rig: &Rig, count: usize, (number, line): (usize, &serde_json::Value), logs: bool) -> String {
    let (search, mut rng, mut log) = (search_of(line), fastrand::Rng::with_seed(number as u64), String::new());
    let (Originals(_, _, _, end, all, needles, haystack), lookup) =
        (&rig.originals, Lookup::new(&search.query, &search.filter));
    let (mut bounds, mut left) = (BTreeSet::from([0, count]), count);
    for columns in [2752, 688, 172, 43] {
        while left >= columns {
            left -= columns;
            bounds.extend((columns == 2752 || left < 2 * columns).then_some(left));
        }
    }
    bounds.extend([left / 3, left / 9]);
    let bounds = Vec::from_iter(bounds);
    let place = |needle: usize| (2 * needle + 1) * count / (2 * needles.len());
    let original = |id: u32| {
        (0..needles.len())
            .find(|&it| place(it) == id as usize)
            .map_or(haystack[id as usize % haystack.len()], |it| needles[it])
    };
    let segment = |id: u32| &all[original(id)].0;
    let gap = (all[needles[0]].0.last_start - all[*haystack.last().unwrap()].0.last_start)
        / (needles.len() + haystack.len() - 1) as u64;
    let shift = |id: u32| (end - u64::from(id) * gap).wrapping_sub(segment(id).last_start);
    let rank = |id: u32, start: u64| !start.wrapping_add(shift(id));
    let width = if count > 2000 { 64 } else { 16 };
    let sources = (0..count as u32).map(|id| {
        let (own, directory) = (segment(id), bounds.partition_point(|&it| it <= id as usize) - 1);
        let volume = if (id as usize) < count % width { 1000 + id } else { (count as u32 - 1 - id) / width as u32 };
        let (column, matches) = (
            Some((directory as u32, id - bounds[directory] as u32)).filter(|_| lookup.is_some()),
            Matches::Unasked(volume),
        );
        let bulk = own.last_start - own.first_start;
        waves::Source {
            id,
            edge: rank(id, own.last_start),
            end: rank(id, own.first_start),
            bulk,
            spans: own.spans.into(),
            text: Some(own.text_bytes),
            column,
            is_kept: false,
            matches,
        }
    });
    let sources = Vec::from_iter(sources);
    let mut waves = Waves::new(&search, sources.clone(), Previewing::Cut);
    waves.keepers_answered();
    let (mut events, mut now, mut round) = (Vec::<(f64, usize, Event)>::new(), 0.0, 0);
    let (mut caches, mut found, mut sums) = (HashMap::<u32, Cache>::new(), BTreeMap::<u32, Vec<u64>>::new(), [0.0; 5]);
    let mut of_columns = HashMap::<usize, (RangeInclusive<u64>, Cost)>::new();
    let mut spend = |cost: &Cost| {
        let (reads, bytes) = cost.sum();
        (sums[0], sums[1], sums[2]) = (sums[0] + reads as f64, sums[1] + bytes as f64 / 1e6, sums[2] + cost.1 / 1e3);
        let slowest = |(reads, bytes): (u64, u64)| {
            (0..reads).map(|_| 30.0 + 70.0 * rng.f64().min(rng.f64())).fold(0.0, f64::max) + bytes as f64 / 2e5
        };
        (cost.rounds().map(slowest).sum::<f64>() + 2.0 * cost.1 / 1e3 + 6.0, cost.0.len())
    };
    let plain = |reads: u64| Cost(vec![[(String::new(), (reads, reads * 24_000))].into()], 0.0);
    let (mut page, mut bounded, mut doubted) = (Vec::new(), 0, Vec::<(u32, f64)>::new());
    while let Some(step) = waves.step() {
        let mut start = |cost: &Cost, event| {
            let (took, rounds) = spend(cost);
            events.push((now + took, round + rounds, event));
        };
        if step.previews.len() + step.wave.len() + step.previewed.len() + step.volumes.len() > 0 {
            writeln!(
                log,
                "  {now:4.0} r{round}: previews {:?} wave {:?} read {:?} volumes {} spacing {}",
                step.previews,
                step.wave,
                step.previewed,
                step.volumes.len(),
                step.spacing
            )
            .unwrap();
        }
        let keys = search.query.phrases().iter().map(|it| it.tokens.len().div_ceil(2).min(12) as u64).sum();
        step.directories.iter().for_each(|&directory| start(&plain(keys), Event::Listed(directory)));
        for (directory, stake) in std::mem::take(&mut doubted) {
            writeln!(log, "  {now:4.0} r{round}: again {directory}").unwrap();
            start(
                &plain((stake as u64 / 3).min(search.query.phrases()[0].tokens.len() as u64)),
                Event::Narrowed(directory, stake),
            );
        }
        for &id in &step.previews {
            let io = caches.entry(id).or_insert_with(|| Cache::new(rig));
            let (preview, cost) =
                io.run(segment(id).preview(io, &Search { spacing: step.spacing, ..search.clone() }, &visible()));
            writeln!(
                log,
                "       preview {id}: {} {} ${} {}",
                preview.first.is_some(),
                preview.likely.len(),
                preview.cost,
                cost.show()
            )
            .unwrap();
            start(&cost, Event::Previewed(id, preview));
        }
        let until = page.last().copied().filter(|_| page.len() == 20);
        let cut = step.cut.into_iter().chain(until).min();
        let reads = step.previewed.iter().flat_map(|(&spacing, ids)| ids.iter().map(move |&id| (id, spacing, cut)));
        for (id, spacing, cut) in
            reads.chain(step.wave.iter().map(|&id| (id, if until.is_some() { 0 } else { step.spacing }, until)))
        {
            let until = cut.map(|cut: u64| SpanKey {
                start: (!cut).wrapping_sub(shift(id)),
                trace: TraceId([0; 16]),
                span: SpanId([0; 8]),
            });
            let io = caches.entry(id).or_insert_with(|| Cache::new(rig));
            let (hits, cost) =
                io.run(segment(id).search_previewed(io, &Search { spacing, until, ..search.clone() }, &visible()));
            writeln!(log, "       read {id}: {} {}", hits.hits.len(), cost.show()).unwrap();
            start(&cost, Event::Searched(id, hits.hits.iter().map(|hit| rank(id, hit.key.start)).collect()));
        }
        bounded += step.volumes.len();
        for ids in step.volumes.chunk_by(|a, b| sources[*a as usize].matches == sources[*b as usize].matches) {
            let mut each = |id: u32| {
                let bound = || {
                    let (io, segment, visible) = (Cache::new(rig), segment(id), &visible());
                    // As wide a volume would price its stages like this.
                    let asked = [Asked { column: 0, segment, visible }; 16];
                    let (bounds, mut cost) =
                        io.run(rig.columns[&original(id)].bounds(&io, &search.query, &search.filter, &asked));
                    cost.1 /= 16.0;
                    (bounds[0].clone(), cost)
                };
                of_columns.entry(original(id)).or_insert_with(bound).clone()
            };
            let (bounds, mut cost) = (Vec::from_iter(ids.iter().map(|&id| (id, each(id).0))), each(ids[0]).1);
            cost.0
                .iter_mut()
                .flatten()
                .for_each(|(_, it)| it.1 = (it.1 - it.0 * PAGE) * ids.len() as u64 / 2 + it.0 * PAGE);
            cost.1 *= ids.len() as f64;
            writeln!(log, "       volume of {}: {:?} {}", ids.len(), &bounds[..bounds.len().min(3)], cost.show())
                .unwrap();
            start(&cost, Event::Bounded(ids.to_vec(), bounds));
        }
        let next = (0..events.len()).min_by(|&a, &b| events[a].0.total_cmp(&events[b].0)).unwrap();
        let (due, rounds, event) = events.remove(next);
        (now, round) = (due, round.max(rounds));
        let column = |directory: u32, stake| {
            let each = Vec::from_iter((0..all.len()).map(|it| passes(rig, &lookup, it, stake)));
            Vec::from_iter(
                (bounds[directory as usize]..bounds[directory as usize + 1]).map(|id| each[original(id as u32)]),
            )
        };
        match event {
            Event::Listed(directory) => waves.listed(directory, &column(directory, None)),
            Event::Narrowed(directory, stake) => waves.narrowed(directory, &column(directory, Some(stake))),
            Event::Previewed(id, preview) => waves.previewed(
                id,
                &tidewrack_index::Preview {
                    first: preview.first.map(|it| rank(id, it)),
                    likely: Vec::from_iter(preview.likely.iter().map(|&it| rank(id, it))),
                    ..preview
                },
            ),
            Event::Searched(id, hits) => {
                found.insert(id, hits);
                page = found.values().flatten().copied().collect();
                page.sort_unstable();
                page.truncate(20);
                waves.landed(&[id], page.clone());
            }
            Event::Bounded(ids, bounds) => waves.bounded(&ids, &bounds),
        }
        doubted = waves.doubted(|stake| lookup.as_ref().is_some_and(|it| it.is_worth_again(stake)));
    }
    let digest = page.iter().fold(0u16, |sum, &rank| sum.wrapping_mul(31) ^ rank as u16);
    let row = serde_json::json!({"label": line["label"], "search": line["search"], "ms": now, "rounds": round, "segments": caches.len(), "bounded": bounded,
        "reads": sums[0], "mb": sums[1], "cpu": sums[2], "hits": page.len(), "digest": digest, "log": if logs { log } else { String::new() }});
    format!("{row}\n")
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    if args[2] == "dump" {
        let bytes = std::fs::read(format!("{}/answers", args[1])).unwrap();
        let (drawn, _): (Vec<(u32, bool, Question, Option<(u32, Question)>)>, _) =
            postcard::take_from_bytes(&bytes).unwrap();
        for (kind, _, plain, narrowed) in drawn {
            let kind = ["id", "absent", "rare-phrase", "passage", "common-phrase", "boolean"][kind as usize];
            let narrowed = narrowed
                .map(|(how, it)| (format!("{}/{kind}", ["status", "service", "tool", "field"][how as usize]), it));
            let Some((label, it)) = (if args.len() > 3 { narrowed } else { Some((kind.into(), plain)) }) else {
                continue;
            };
            println!(
                "{}",
                serde_json::json!({"label": label, "search": {"q": it.0, "status": it.1.then_some("error"), "service": it.2}})
            );
        }
        return;
    }
    let rig = open(&args[1]);
    let lines = Vec::from_iter(
        std::io::stdin().lines().map(|it| serde_json::from_str::<serde_json::Value>(&it.unwrap()).unwrap()),
    );
    let next = AtomicUsize::new(0);
    let work = || {
        while let Some((number, line)) = Some(next.fetch_add(1, Relaxed)).and_then(|at| Some((at, lines.get(at)?))) {
            print!(
                "{}",
                if args[2] == "segments" {
                    in_segments(&rig, line)
                } else {
                    in_team(&rig, args[3].parse().unwrap(), (number, line), args.len() > 4)
                }
            );
        }
    };
    std::thread::scope(|scope| (0..6).for_each(|_| _ = scope.spawn(work)));
}
