//! Measures the index alone, on one thread and with the store in memory: the write path, sizes, and searches.
//!
//! ```text
//! tidewrack-harness generate --size 4GB --format protobuf --out /dev/stdout |
//!     cargo run --release -p tidewrack-index --example measure -- [TAIL_MB [FAN_IN [QUERIES [MERGE_MB [WRITERS]]]]]
//! ```
//!
//! The input is OTLP requests, as JSON Lines or as protobuf after 4-byte big-endian lengths. A tail is sealed at
//! `TAIL_MB` of distinct text, and segments are merged `FAN_IN` at a time until one is left; 1 merges nothing.
//! The last merge takes up to twice as many. Traces are dealt to the tails of `WRITERS`.
//! `QUERIES` of each kind are run at the end, and a merge may use `MERGE_MB` of memory.

#![expect(clippy::unwrap_used, reason = "a measurement should stop at the first error")]

mod drain;
mod input;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/index/shelf.rs"]
mod shelf;

use std::collections::BTreeMap;
use std::io::BufReader;
use std::time::Duration;

use drain::Drain;
use input::next_request;
use shelf::{Cost, Shelf, cpu_time};
use tidewrack_index::directory::Directory;
use tidewrack_index::{
    Filter, Io, Keep, Order, Reuse, Search, Segment, Source, Tail, Visible, merge, merge_memory, merge_memory_within,
    seal, seal_memory,
};
use tidewrack_spans::otlp::{self, Span, Value};
use tidewrack_spans::query::{Phrase, Query};
use tidewrack_spans::text::{Mode, Tokenizer};

const MB: f64 = 1e6;

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

#[derive(Default)]
struct Run {
    shelf: Shelf,
    /// By stage: its time, and its longest step.
    times: BTreeMap<String, (Duration, Duration)>,
    input: u64,
    log: u64,
    segments: Vec<Segment>,
    /// By the id of each one's segment.
    filters: Vec<(u128, Directory)>,
    /// The tokens of some values, to draw queries from.
    samples: Vec<Vec<String>>,
}

/// The most that some work adds to the heap, and its longest step. Reads from the shelf are not copies, so they don't count.
fn peak_of<T>(work: impl FnOnce() -> (T, Cost)) -> String {
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    let step = work().1.longest_step;
    format!("peaks at {:.0} MB, longest step {step:.1?}", (HEAP.peak_usage() - before) as f64 / MB)
}

fn timed<T>(
    times: &mut BTreeMap<String, (Duration, Duration)>,
    stage: &str,
    work: impl FnOnce() -> (T, Cost),
) -> (T, Cost) {
    let start = cpu_time();
    let (output, cost) = work();
    let (total, longest) = times.entry(stage.to_owned()).or_default();
    *total += cpu_time() - start;
    *longest = cost.longest_step.max(*longest);
    (output, cost)
}

impl Run {
    fn sample(&mut self, span: &Span, rng: &mut fastrand::Rng) {
        let mut longest = "";
        span.values(|_, value| match value {
            Value::Text { text, .. } if text.len() > longest.len() => longest = text,
            _ => {}
        });
        let mut tokens = Vec::new();
        Tokenizer::new()
            .tokens(longest, Mode::of_whole(longest), |token| tokens.push(String::from_utf8_lossy(token).into()));
        if let Some(last) = tokens.len().checked_sub(200) {
            self.samples.push(tokens[rng.usize(..=last)..][..200].to_vec());
        }
    }

    /// Returns the first tail.
    fn ingest(&mut self, tail_bytes: usize, writers: usize) -> Tail {
        let mut input = BufReader::with_capacity(1 << 20, std::io::stdin().lock());
        let mut tails = Vec::from_iter((0..writers).map(|_| Tail::new()));
        let (mut first, mut rng) = (None, fastrand::Rng::with_seed(1));
        let mut next = next_request(&mut input);
        while let Some(request) = next {
            self.input += request.len() as u64;
            let spans = otlp::parse(request.into()).unwrap().spans;
            if rng.usize(..=self.samples.len() / 50) == 0 {
                self.sample(&spans[rng.usize(..spans.len())], &mut rng);
            }
            let mut parts = vec![Vec::new(); writers];
            spans.into_iter().for_each(|span| parts[usize::from(span.key.trace.0[0]) % writers].push(span));
            for (tail, part) in tails.iter_mut().zip(parts).filter(|(_, part)| !part.is_empty()) {
                self.log +=
                    timed(&mut self.times, "1 append", || self.shelf.measure(tail.append(&part))).0.len() as u64;
                timed(&mut self.times, "2 index", || self.shelf.measure(tail.index()));
            }
            next = next_request(&mut input);
            let is_due = |tail: &&mut Tail| tail.text_bytes() >= tail_bytes || (next.is_none() && tail.spans() > 0);
            for tail in tails.iter_mut().filter(is_due) {
                let saved = vec![1; tail.batches() as usize];
                let sealing = || self.shelf.measure(seal(tail, &saved, &Keep::default(), &mut self.shelf.output()));
                for (segment, filter) in timed(&mut self.times, "3 seal", sealing).0.unwrap().segments {
                    self.filters.push((segment.object.id, filter));
                    self.segments.push(segment);
                }
                first.get_or_insert(std::mem::take(tail));
            }
        }
        first.unwrap()
    }

    fn merge(&mut self, fan_in: usize, level: usize, memory: usize) {
        let is_interim = self.segments.len() > 2 * fan_in;
        let keep = Keep { memory, is_interim, filters: std::mem::take(&mut self.filters), ..Keep::default() };
        let fan_in = if is_interim { fan_in } else { self.segments.len() };
        for (number, inputs) in std::mem::take(&mut self.segments).chunks(fan_in).enumerate() {
            let merging = || self.shelf.measure(merge(&self.shelf, inputs, &keep, &mut self.shelf.output()));
            let (written, cost) = timed(&mut self.times, &format!("4 merge {level}"), merging);
            let (segment, filter) = written.unwrap().segments.remove(0);
            if number == 0 {
                let [least, most] =
                    [merge_memory(inputs), merge_memory_within(inputs, memory)].map(|bytes| bytes as f64 / MB);
                let peak = peak_of(|| self.shelf.measure(merge(&self.shelf, inputs, &keep, &mut Drain)));
                print!("merge of {}: {} requests, at most {} rounds; ", inputs.len(), cost.requests, cost.rounds);
                println!("needs {least:.0} MB, reserves {most:.0}, {peak}");
            }
            inputs.iter().for_each(|input| self.shelf.put(input.object.id, Default::default()));
            self.filters.push((segment.object.id, filter));
            self.segments.push(segment);
        }
    }

    fn print_sizes(&self) {
        let mut tables: Vec<(String, u64)> = Vec::new();
        for segment in &self.segments {
            let sizes = self.shelf.run(segment.table_sizes(&self.shelf)).unwrap();
            tables.resize(sizes.len(), Default::default());
            tables.iter_mut().zip(sizes).for_each(|(sum, (name, len))| *sum = (name, sum.1 + len));
        }
        let sum = |of: fn(&Segment) -> u64| self.segments.iter().map(of).sum::<u64>();
        let share = |bytes: u64| 100.0 * bytes as f64 / self.input as f64;
        let filters: u64 = self.filters.iter().map(|(_, filter)| filter.stored()).sum();
        print!("{} segments: stored {:.2}% =", self.segments.len(), share(sum(|segment| segment.object.len) + filters));
        tables
            .iter()
            .filter(|(_, len)| share(*len) >= 0.005)
            .for_each(|(name, len)| print!(" {name} {:.2}", share(*len)));
        let (hot, distinct) =
            (sum(|segment| segment.hot().end - segment.hot().start), sum(|segment| segment.text_bytes));
        println!(" filters {:.2}; hot {:.2}%, distinct {:.1}%", share(filters), share(hot), share(distinct));
        // Two builds that store the same bytes print the same.
        let mut digest = xxhash_rust::xxh3::Xxh3::new();
        let filters = self.filters.iter().map(|(_, filter)| filter.object);
        for object in self.segments.iter().map(|segment| segment.object).chain(filters) {
            let whole = 0..object.len;
            digest.update(&self.shelf.run(self.shelf.read(object, &[whole], Reuse::Never)).unwrap()[0]);
        }
        println!("digest {:016x}", digest.digest());
    }

    fn queries(&self, count: usize) -> Vec<(&'static str, Vec<Query>)> {
        let phrase = |tokens: &[String]| Query::Phrase(Phrase::new(None, tokens.to_vec()));
        let commonest = |len: usize| {
            let mut counts: BTreeMap<&[String], usize> = BTreeMap::new();
            self.samples
                .iter()
                .flat_map(|sample| sample.windows(len))
                .for_each(|run| *counts.entry(run).or_default() += 1);
            let mut runs: Vec<_> = counts.into_iter().collect();
            runs.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
            runs.into_iter().take(count).map(|(run, _)| run).collect::<Vec<_>>()
        };
        let (words, pairs) = (commonest(1), commonest(2));
        let word = |at: usize| words[at % words.len()][0].clone();
        let drawn = |len: usize| self.samples.iter().rev().take(count).map(|sample| phrase(&sample[..len])).collect();
        let is_id = |token: &&String| token.len() >= 12 && token.bytes().any(|byte| byte.is_ascii_digit());
        let ids: Vec<Query> = self
            .samples
            .iter()
            .filter_map(|sample| sample.iter().find(is_id))
            .map(|id| phrase(std::slice::from_ref(id)))
            .take(count)
            .collect();
        vec![
            ("absent term", (0..count).map(|at| phrase(&[format!("{}{at}zq", word(at))])).collect()),
            (
                "id and word",
                ids.iter().zip(&words).map(|(id, word)| Query::And(vec![id.clone(), phrase(word)])).collect(),
            ),
            ("id", ids),
            ("common word", words.iter().map(|word| phrase(word)).collect()),
            ("common pair", pairs.iter().map(|pair| phrase(pair)).collect()),
            ("common six", commonest(6).into_iter().map(phrase).collect()),
            ("4 common words", (0..count).map(|at| phrase(&[0, 7, 13, 3].map(|step| word(at + step)))).collect()),
            ("drawn 3", drawn(3)),
            ("drawn 8", drawn(8)),
            ("drawn 100", drawn(100)),
        ]
    }

    /// The time and cost of one search with its snippets.
    fn search(&self, source: Source, search: &Search, is_hot: bool) -> (Duration, Cost) {
        self.shelf.cache_only(match source {
            Source::Segment(segment) if is_hot => Some((segment.object, segment.hot())),
            _ => None,
        });
        let start = cpu_time();
        let ((), cost) = self.shelf.measure(async {
            let found =
                source.search(&self.shelf, search, &Visible { snapshot: 1, ..Visible::default() }).await.unwrap();
            let places: Vec<_> = found.hits.into_iter().map(|hit| hit.place).collect();
            source.snippets(&self.shelf, &search.query, &places).await.unwrap();
        });
        (cpu_time() - start, cost)
    }

    /// Reads back the traces of the newest spans, 8 MB at a time.
    fn print_traces(&self, segment: &Segment) {
        let (shelf, source, visible) =
            (&self.shelf, Source::Segment(segment), Visible { snapshot: 1, ..Visible::default() });
        let all = Search { order: Order::Oldest, ..Search::new(Query::And(Vec::new()), 10_000) };
        let traces = shelf.run(source.search(shelf, &Search { by_trace: true, limit: 200, ..all.clone() }, &visible));
        let (start, mut bytes, mut calls, mut read) = (cpu_time(), 0, 0, Cost::default());
        for trace in traces.unwrap().hits.iter().map(|hit| hit.key.trace) {
            let search = Search { filter: Filter { trace: Some(trace), ..Filter::default() }, ..all.clone() };
            let mut hits = shelf.run(source.search(shelf, &search, &visible)).unwrap().hits.into_iter().peekable();
            while hits.peek().is_some() {
                let end = bytes + 8_000_000;
                let part = std::iter::from_fn(|| hits.next_if(|_| bytes < end).inspect(|hit| bytes += hit.size));
                let places: Vec<_> = part.map(|hit| hit.place).collect();
                shelf.cache_only(Some((segment.object, segment.hot())));
                let cost = shelf.measure(source.spans(shelf, &places)).1;
                (calls, read.requests, read.bytes) =
                    (calls + 1, read.requests + cost.requests, read.bytes + cost.bytes);
            }
        }
        let (mb, seconds) = (bytes as f64 / MB, (cpu_time() - start).as_secs_f64());
        print!("traces: {mb:.0} MB in {calls} calls at {:.0} MB a second; ", mb / seconds);
        println!("{} requests and {:.2} MB a call", read.requests / calls, read.bytes as f64 / MB / calls as f64);
    }

    fn print_searches(&self, sources: &[Source], count: usize) {
        println!(
            "  each of {} sources: median/max µs, mean/max rounds (cold max), mean requests, KB, max claim KB",
            sources.len()
        );
        for (kind, queries) in self.queries(count).into_iter().filter(|(_, queries)| !queries.is_empty()) {
            print!("  {kind:15}");
            for (name, limit, order) in
                [("newest", 20, Order::Newest), ("oldest", 20, Order::Oldest), ("count", 0, Order::Newest)]
            {
                let (mut runs, mut cold) = (Vec::new(), 0);
                for query in &queries {
                    let search = Search { count: limit == 0, order, ..Search::new(query.clone(), limit) };
                    cold = cold.max(self.search(sources[0], &search, false).1.rounds);
                    runs.extend(sources.iter().map(|&source| self.search(source, &search, true)));
                }
                runs.sort_by_key(|run| run.0);
                let mean = |of: fn(&Cost) -> f64| runs.iter().map(|run| of(&run.1)).sum::<f64>() / runs.len() as f64;
                let most = |of: fn(&Cost) -> usize| runs.iter().map(|run| of(&run.1)).max().unwrap();
                print!(" | {name} {:5}/{:<6}", runs[runs.len() / 2].0.as_micros(), runs[runs.len() - 1].0.as_micros());
                print!(" {:.1}/{}({cold})", mean(|cost| cost.rounds as f64), most(|cost| cost.rounds));
                print!(" {:3.0} {:5.0}", mean(|cost| cost.requests as f64), mean(|cost| cost.bytes as f64) / 1e3);
                print!(" {:5}", most(|cost| cost.memory) / 1000);
            }
            println!();
        }
    }
}

fn main() {
    let argument = |at: usize, default: f64| std::env::args().nth(at).map_or(default, |number| number.parse().unwrap());
    let (tail_bytes, fan_in, queries) =
        ((argument(1, 16.0) * MB) as usize, argument(2, 8.0) as usize, argument(3, 20.0) as usize);
    let mut run = Run::default();
    let tail = run.ingest(tail_bytes, argument(5, 1.0) as usize);
    println!("input {:.0} MB, log {:.2}%", run.input as f64 / MB, 100.0 * run.log as f64 / run.input as f64);
    let saved = vec![1; tail.batches() as usize];
    let [text, memory, reserved] =
        [tail.text_bytes(), tail.memory(), seal_memory(&tail)].map(|bytes| bytes as f64 / MB);
    let peak = peak_of(|| run.shelf.measure(seal(&tail, &saved, &Keep::default(), &mut Drain)));
    print!("first tail: {} spans and {text:.0} MB of text in {memory:.0} MB; ", tail.spans());
    println!("sealing reserves {reserved:.0}, {peak}");
    run.print_sizes();
    for level in (1..).take_while(|_| fan_in > 1) {
        if run.segments.len() == 1 {
            break;
        }
        run.merge(fan_in, level, (argument(4, 1e4) * MB) as usize);
        run.print_sizes();
    }
    for (stage, (time, longest)) in &run.times {
        // The steps of seals and merges include the shelf's growing, so theirs are printed above.
        let step = if stage.as_str() < "3" { format!(", longest step {longest:.1?}") } else { String::new() };
        println!("{stage:10} {:5.2} ns a byte{step}", time.as_nanos() as f64 / run.input as f64);
    }
    println!(
        "in all {:.0} MB a second",
        run.input as f64 / MB / run.times.values().map(|time| time.0).sum::<Duration>().as_secs_f64()
    );
    if queries > 0 && !run.samples.is_empty() {
        run.print_traces(&run.segments[0]);
        println!("tail");
        run.print_searches(&[Source::Tail { tail: &tail, saved: &saved }], queries);
        println!("segments");
        run.print_searches(&run.segments.iter().map(Source::Segment).collect::<Vec<_>>(), queries);
    }
}
