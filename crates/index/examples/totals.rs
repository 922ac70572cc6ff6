//! Measures conditions and totals on short values, with and without a sheet, on one thread and with the store in memory.
//!
//! ```text
//! totals build FILE < REQUESTS
//! totals ask FILE... < QUESTIONS
//! ```
//!
//! `build` makes one segment of each format. A question is a line `QUERY | KEYS | NUMBERS | LIMIT`, of which the last three may be missing. Its
//! keys may also be `traces`, `sightings` or `calls`. It is asked with only the essentials cached, and both formats must give the same answer.

#![expect(clippy::unwrap_used, reason = "a measurement should stop at the first error")]

mod input;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/index/shelf.rs"]
mod shelf;

use std::io::BufReader;
use std::time::Duration;

use shelf::{Shelf, cpu_time};
use tidewrack_index::{
    Breakdown, CallListing, Dimension, Grouping, Keep, Order, Search, Segment, Sightings, Source, Tail, Visible, merge,
    seal,
};
use tidewrack_spans::otlp;
use tidewrack_spans::query::{Fields, Query, Sides};

const FORMATS: [u8; 2] = [6, 7];
const TAIL_BYTES: usize = 16 << 20;

fn build(file: &str) {
    let (shelf, mut input, mut tail) =
        (Shelf::default(), BufReader::with_capacity(1 << 20, std::io::stdin().lock()), Tail::new());
    let keep = |format| Keep { has_parts: format >= 7, ..Keep::default() };
    let (mut sealed, mut next) = (FORMATS.map(|_| (Vec::new(), Duration::ZERO)), input::next_request(&mut input));
    while let Some(request) = next {
        shelf.run(tail.append(&otlp::parse(request.into()).unwrap().spans));
        shelf.run(tail.index());
        next = input::next_request(&mut input);
        if tail.text_bytes() >= TAIL_BYTES || next.is_none() {
            let (saved, tail) = (vec![1; tail.batches() as usize], std::mem::take(&mut tail));
            for (format, (segments, time)) in FORMATS.into_iter().zip(&mut sealed) {
                let start = cpu_time();
                let written = shelf.run(seal(&tail, &saved, &keep(format), &mut shelf.output())).unwrap();
                *time += cpu_time() - start;
                segments.extend(written.segments.into_iter().map(|(segment, _)| segment));
            }
        }
    }
    for (format, (segments, sealing)) in FORMATS.into_iter().zip(sealed) {
        let start = cpu_time();
        let segment =
            shelf.run(merge(&shelf, &segments, &keep(format), &mut shelf.output())).unwrap().segments.remove(0).0;
        let (merging, mb) = (cpu_time() - start, segment.input_bytes / 1_000_000);
        print!("format {format}: {} spans, {mb} MB; {sealing:.2?} to seal, {merging:.2?} to merge; KB:", segment.spans);
        shelf
            .run(segment.table_sizes(&shelf))
            .unwrap()
            .iter()
            .for_each(|(table, len)| print!(" {table} {}", len / 1000));
        println!();
        std::fs::write(format!("{file}.{format}"), shelf.bytes(segment.object)).unwrap();
        std::fs::write(format!("{file}.{format}.json"), serde_json::to_vec(&segment).unwrap()).unwrap();
    }
}

fn search_of(question: &str) -> Search {
    let mut parts = question.split(" |").map(str::trim);
    let [query, keys, numbers, limit] = [(); 4].map(|()| parts.next().unwrap_or_default());
    let fields = |names: &str| Vec::from_iter(names.split_whitespace().map(|name| Fields::parse(name).unwrap()));
    let none = Breakdown::of([], usize::MAX);
    let facets = match keys {
        "" if numbers.is_empty() => None,
        "traces" => Some(Breakdown { trace: Some(Default::default()), ..none }),
        "sightings" => {
            Some(Breakdown { sightings: Some(Sightings { first: Default::default(), order: Order::Oldest }), ..none })
        }
        "calls" => {
            let listing = CallListing::Summaries(Sides { models: true, tools: false }, Default::default());
            Some(Breakdown { calls: Some(listing.into()), ..none })
        }
        _ => {
            let by = fields(keys).into_iter().map(Dimension::Fields).collect();
            let numbers = fields(numbers).into_iter().map(|fields| (fields, false)).collect();
            Some(Breakdown::of([Grouping { by, numbers, ..Grouping::default() }], usize::MAX))
        }
    };
    let (query, limit) = (Query::parse(query).unwrap().with_mixed_fields(), limit.parse().unwrap_or(0));
    Search { facets, count: limit == 0, snippets: limit > 0, ..Search::new(query, limit) }
}

fn ask(files: &[String]) {
    let open = |file: &String, format| {
        let (shelf, record) = (Shelf::default(), std::fs::read(format!("{file}.{format}.json")).unwrap());
        let segment: Segment = serde_json::from_slice(&record).unwrap();
        shelf.put(segment.object.id, std::fs::read(format!("{file}.{format}")).unwrap().into());
        (shelf, segment)
    };
    let opened = FORMATS.map(|format| Vec::from_iter(files.iter().map(|file| open(file, format))));
    let visible = Visible { snapshot: 1, ..Visible::default() };
    println!("{:60} | for each format: least CPU-ms of three, most rounds, KB", "");
    for question in std::io::stdin().lines().map(Result::unwrap) {
        print!("{question:60}");
        let (search, mut answers) = (search_of(&question), FORMATS.map(|_| Vec::new()));
        for (segments, answers) in opened.iter().zip(&mut answers) {
            let (mut time, mut rounds, mut bytes) = (Duration::ZERO, 0, 0);
            for (shelf, segment) in segments {
                let runs = [(); 3].map(|()| {
                    shelf.cache_essentials(segment);
                    let start = cpu_time();
                    let (found, cost) = shelf.measure(Source::Segment(segment).search(shelf, &search, &visible));
                    (cpu_time() - start, cost, found.unwrap())
                });
                let (least, cost, found) = runs.into_iter().min_by_key(|run| run.0).unwrap();
                (time, rounds, bytes) = (time + least, rounds.max(cost.rounds), bytes + cost.bytes);
                answers.push((found.total, found.facets, Vec::from_iter(found.hits.iter().map(|hit| hit.key))));
            }
            print!(" | {:8.2} {rounds:3} {:6}", 1e3 * time.as_secs_f64(), bytes / 1000);
        }
        let total = answers[0].iter().map(|(total, _, hits)| total + hits.len() as u64).sum::<u64>();
        println!(" | {total}{}", if answers[0] == answers[1] { "" } else { " DIFFERS" });
    }
}

fn main() {
    match &std::env::args().collect::<Vec<_>>()[1..] {
        [command, file] if command == "build" => build(file),
        [command, files @ ..] if command == "ask" => ask(files),
        _ => eprintln!("usage: totals build FILE < REQUESTS, or totals ask FILE... < QUESTIONS"),
    }
}
