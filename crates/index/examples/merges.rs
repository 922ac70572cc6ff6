//! Times each level of seals and merges by itself, on one thread and with the store in memory. A level is kept in `FILE` and `FILE.json`.
//!
//! ```text
//! merges mix AGENTS < TRACES.jsonl > REQUESTS       one trace a line; so many are in progress, each at the same rate
//! merges seal FILE WRITERS TAIL_MB LAG < REQUESTS   a tail is indexed once LAG of its batches wait
//! merges merge FILE FAN_IN OUT FORMAT               a FAN_IN of 0 makes one full segment, also as `OUT.last` for `replay search`
//! merges directories FILE FAN_IN LEVELS             so many copies of the first filter side by side, and then of that
//! merges peak FILE                                  the memory of that last merge
//! merges passes FILE < QUERIES                      how many the first filter lets pass in vain
//! ```

#![expect(clippy::unwrap_used, reason = "a measurement should stop at the first error")]

mod drain;
mod input;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/index/shelf.rs"]
mod shelf;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::io::{BufReader, Write};
use std::time::Duration;

use drain::Drain;
use shelf::{Shelf, cpu_time};
use tidewrack_index::directory::{Directory, Lookup};
use tidewrack_index::{
    Keep, Object, Output, Search, Segment, Source, Tail, Visible, merge, merge_memory_within, seal, stack_memory,
    try_stack,
};
use tidewrack_spans::otlp;
use tidewrack_spans::query::Query;

type Level = Vec<(Segment, Directory)>;

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

/// An output that counts its own time. Its copies would be a tenth of a merge.
struct Untimed<'a>(&'a Shelf, Duration);

impl Output for Untimed<'_> {
    async fn write(&mut self, bytes: bytes::Bytes) -> tidewrack_index::Result<()> {
        let start = cpu_time();
        self.0.write(bytes).await.map(|()| self.1 += cpu_time() - start)
    }

    async fn finish(&mut self) -> tidewrack_index::Result<Object> {
        self.0.finish().await
    }
}

/// Adds what a job makes to a level, and returns its time.
fn timed(shelf: &Shelf, level: &mut Level, job: impl FnOnce(&mut Untimed) -> Level) -> Duration {
    let (start, mut out) = (cpu_time(), Untimed(shelf.output(), Duration::ZERO));
    level.extend(job(&mut out));
    cpu_time() - start - out.1
}

fn mix(agents: usize) {
    let parse = |line: String| otlp::parse(otlp::json_to_protobuf(line.as_bytes()).unwrap().into()).unwrap().spans;
    let mut traces = Vec::from_iter(std::io::stdin().lines().map(|line| parse(line.unwrap())));
    fastrand::Rng::with_seed(1).shuffle(&mut traces);
    traces.iter_mut().for_each(|spans| spans.sort_by_key(|span| Reverse(span.end)));
    let (mut due, mut open) = (BinaryHeap::from_iter((0..agents).map(|at| Reverse((0, at)))), vec![Vec::new(); agents]);
    let (mut request, mut len, mut out) = (Vec::new(), 0, std::io::stdout().lock());
    while let Some(Reverse((clock, at))) = due.pop() {
        if open[at].is_empty() {
            open[at] = traces.pop().unwrap_or_default();
        }
        if let Some(span) = open[at].pop() {
            due.push(Reverse((clock + span.body.len(), at)));
            len += span.body.len();
            request.push(span);
        }
        if len >= 250_000 || (due.is_empty() && len > 0) {
            let bytes = otlp::encode(&std::mem::take(&mut request));
            out.write_all(&(bytes.len() as u32).to_be_bytes()).unwrap();
            out.write_all(&bytes).unwrap();
            len = 0;
        }
    }
}

fn save(shelf: &Shelf, level: &Level, file: &str, time: Duration) {
    let mut out = std::fs::File::create(file).unwrap();
    let mut tables = BTreeMap::<_, u64>::new();
    for (segment, filter) in level {
        [segment.object, filter.object].into_iter().for_each(|it| out.write_all(&shelf.bytes(it)).unwrap());
        for (name, len) in shelf.run(segment.table_sizes(shelf)).unwrap() {
            *tables.entry(name).or_default() += len;
        }
        *tables.entry("filter".into()).or_default() += filter.stored();
    }
    std::fs::write(format!("{file}.json"), serde_json::to_vec(level).unwrap()).unwrap();
    let sum = |of: fn(&Segment) -> u64| level.iter().map(|(segment, _)| of(segment)).sum::<u64>();
    let input = sum(|segment| segment.input_bytes) as f64;
    let share = |bytes: u64| 100.0 * bytes as f64 / input;
    print!(
        "{file}: {:.2} CPU-ms a MB; {} segments of {:.0} MB, ",
        time.as_nanos() as f64 / input,
        level.len(),
        input / 1e6
    );
    print!("distinct {:.2}%, stored {:.2}% =", share(sum(|it| it.text_bytes)), share(tables.values().sum()));
    tables.iter().filter(|(_, len)| share(**len) >= 0.015).for_each(|(name, len)| print!(" {name} {:.2}", share(*len)));
    println!();
}

fn load(shelf: &Shelf, file: &str) -> Level {
    let level: Level = serde_json::from_slice(&std::fs::read(format!("{file}.json")).unwrap()).unwrap();
    let mut bytes = bytes::Bytes::from(std::fs::read(file).unwrap());
    for object in level.iter().flat_map(|(segment, filter)| [segment.object, filter.object]) {
        shelf.put(object.id, bytes.split_to(object.len as usize));
    }
    level
}

fn keep() -> Keep {
    Keep { memory: 1_380_000_000, max_spans: 1 << 20, ..Keep::default() }
}

fn seal_all(file: &str, [writers, tail_mb, lag]: [usize; 3]) {
    let (shelf, mut level, mut more) = (Shelf::default(), Vec::new(), true);
    let (mut stdin, mut times) = (BufReader::with_capacity(1 << 20, std::io::stdin().lock()), [Duration::ZERO; 2]);
    let (mut tails, mut input) = (Vec::from_iter((0..writers).map(|_| Tail::new())), 0);
    while more {
        let (request, mut parts) = (input::next_request(&mut stdin), vec![Vec::new(); writers]);
        (more, input) = (request.is_some(), input + request.as_ref().map_or(0, Vec::len));
        let spans = request.into_iter().flat_map(|request| otlp::parse(request.into()).unwrap().spans);
        spans.for_each(|span| parts[usize::from(span.key.trace.0[0]) % writers].push(span));
        for (tail, part) in tails.iter_mut().zip(parts) {
            if !part.is_empty() {
                shelf.run(tail.append(&part));
            }
            let (is_due, start) = (tail.text_bytes() >= tail_mb << 20 || (!more && tail.spans() > 0), cpu_time());
            if is_due || (tail.batches() - tail.indexed_batches()) as usize >= lag {
                shelf.run(tail.index());
                times[0] += cpu_time() - start;
            }
            if is_due {
                let saved = vec![1; tail.batches() as usize];
                times[1] +=
                    timed(&shelf, &mut level, |out| shelf.run(seal(tail, &saved, &keep(), out)).unwrap().segments);
                *tail = Tail::new();
            }
        }
    }
    println!("indexing tails: {:.2} CPU-ms a MB", times[0].as_nanos() as f64 / input as f64);
    save(&shelf, &level, file, times[1]);
}

/// The segments of a level, and how to merge them with their filters.
fn inputs_of(level: &[(Segment, Directory)]) -> (Vec<Segment>, Keep) {
    let filters = level.iter().map(|(segment, filter)| (segment.object.id, filter.clone())).collect();
    (level.iter().map(|(segment, _)| segment.clone()).collect(), Keep { filters, ..keep() })
}

fn merge_all(file: &str, fan_in: usize, out: &str, format: usize) {
    let (shelf, mut time, mut level, mut lexicon) = (Shelf::default(), Duration::ZERO, Level::new(), None);
    for (inputs, keep) in load(&shelf, file).chunks(if fan_in == 0 { usize::MAX } else { fan_in }).map(inputs_of) {
        let keep = Keep { is_interim: fan_in > 0, has_parts: format >= 7, ..keep };
        let merged = |keep: &Keep, out: &mut Untimed| shelf.run(merge(&shelf, &inputs, keep, out)).unwrap().segments;
        // This stands for the team's earlier segments.
        if lexicon.is_none() && keep.is_interim && keep.has_parts {
            lexicon = Some(merged(&keep, &mut Untimed(shelf.output(), Duration::ZERO)).remove(0).0);
        }
        time += timed(&shelf, &mut level, |out| merged(&Keep { lexicon: lexicon.clone(), ..keep }, out));
    }
    save(&shelf, &level, out, time);
    if fan_in == 0 {
        std::fs::write(format!("{out}.last"), shelf.bytes(level[0].0.object)).unwrap();
        std::fs::write(format!("{out}.last.json"), serde_json::to_vec(&level[0].0).unwrap()).unwrap();
    }
}

fn directories(file: &str, fan_in: usize, levels: usize) {
    let shelf = Shelf::default();
    let (segment, mut directory) = load(&shelf, file).remove(0);
    for _ in 0..levels {
        let inputs = vec![(directory.clone(), vec![true; directory.columns()]); fan_in];
        let (start, mut out) = (cpu_time(), Untimed(shelf.output(), Duration::ZERO));
        directory = shelf.run(Directory::merge(&shelf, &inputs, &mut out)).unwrap();
        let (time, input) = (cpu_time() - start - out.1, segment.input_bytes * directory.columns() as u64);
        let hash = blake3::hash(&shelf.bytes(directory.object));
        println!(
            "{} columns: {:.2} CPU-ms a MB, {hash:.8}",
            directory.columns(),
            time.as_nanos() as f64 / input as f64
        );
    }
}

fn peak(file: &str) {
    let shelf = Shelf::default();
    let (inputs, keep) = inputs_of(&load(&shelf, file));
    HEAP.reset_peak_usage();
    let (before, mut reserved) = (HEAP.current_usage(), stack_memory(&inputs, keep.memory));
    if reserved.and_then(|_| shelf.run(try_stack(&shelf, &inputs, &keep, &mut Drain)).unwrap()).is_none() {
        shelf.run(merge(&shelf, &inputs, &keep, &mut Drain)).unwrap();
        reserved = None;
    }
    let (peak, for_merge) = (HEAP.peak_usage() - before, merge_memory_within(&inputs, keep.memory));
    println!("{file}: peaks at {peak} bytes; a stack reserves {reserved:?}, and any other merge {for_merge}");
}

fn passes(file: &str) {
    let (shelf, mut counts) = (Shelf::default(), BTreeMap::<_, [u32; 3]>::new());
    let (segment, filter) = load(&shelf, file).remove(0);
    for line in std::io::stdin().lines().map(Result::unwrap) {
        let query = Query::parse(&line).unwrap();
        let lookup = Lookup::new(&query, None).unwrap();
        let first = shelf.run(filter.candidates(&shelf, &lookup)).unwrap();
        let passes = shelf.run(filter.look_again(&shelf, &lookup, &first, 1e4)).unwrap() == [true];
        let search = Search::new(query, 1);
        let visible = Visible { snapshot: 1, ..Default::default() };
        let has =
            passes && !shelf.run(Source::Segment(&segment).search(&shelf, &search, &visible)).unwrap().hits.is_empty();
        let count = counts.entry(line.split(' ').count()).or_default();
        *count = [count[0] + 1, count[1] + u32::from(has), count[2] + u32::from(passes && !has)];
        shelf.cache_only(None);
    }
    println!("{file}: by words: asked, present, passed in vain {counts:?}");
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |at: usize| arguments[at].parse().unwrap();
    match arguments[0].as_str() {
        "mix" => mix(number(1)),
        "seal" => seal_all(&arguments[1], [2, 3, 4].map(number)),
        "directories" => directories(&arguments[1], number(2), number(3)),
        "peak" => peak(&arguments[1]),
        "passes" => passes(&arguments[1]),
        _ => merge_all(&arguments[1], number(2), &arguments[3], number(4)),
    }
}
