//! Replays searches against one large segment, on one thread and with the store in memory, and counts their rounds.
//!
//! ```text
//! tidewrack-harness export --size 5GB --teams 1 --out FOLDER
//! replay build FILE [PAIR_BYTES | interim] < FOLDER/*.spans
//! replay search FILE [SETTING] < FOLDER/searches.jsonl
//! ```
//!
//! `build` merges OTLP requests, as JSON Lines or each after its 4-byte big-endian length, into one segment. `search` repeats the searches
//! with their snippets, and checks their totals.

#![expect(clippy::unwrap_used, reason = "a measurement should stop at the first error")]

mod input;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/index/shelf.rs"]
mod shelf;

use std::collections::BTreeMap;
use std::io::BufReader;
use std::ops::Range;

use shelf::{Cost, Shelf, cpu_time};
use tidewrack_index::{Keep, Order, Search, Segment, Source, Tail, Visible, merge, seal};
use tidewrack_spans::{otlp, query::Query};

const TAIL_TEXT: usize = 40 << 20;

fn build(file: &str, option: Option<&str>) {
    let is_interim = option == Some("interim");
    let gram_bytes = option.filter(|_| !is_interim).map(|bytes| bytes.parse().unwrap());
    let keep = Keep { gram_bytes, is_interim, ..Keep::default() };
    let (shelf, mut input) = (Shelf::default(), BufReader::new(std::io::stdin().lock()));
    let (mut tail, mut sealed) = (Tail::with_roles(), Vec::new());
    let mut more = true;
    while more {
        let request = input::next_request(&mut input);
        more = request.is_some();
        if let Some(request) = request {
            shelf.run(tail.append(&otlp::parse(request.into()).unwrap().spans));
            shelf.run(tail.index());
        }
        if !more || tail.text_bytes() >= TAIL_TEXT {
            let tail = std::mem::replace(&mut tail, Tail::with_roles());
            let written = shelf.run(seal(&tail, &vec![1; tail.batches() as usize], &keep, &mut shelf.output()));
            sealed.extend(written.unwrap().segments.into_iter().map(|(segment, _)| segment));
        }
    }
    let before = cpu_time();
    let (segment, filter) = shelf.run(merge(&shelf, &sealed, &keep, &mut shelf.output())).unwrap().segments.remove(0);
    println!("{before:.1?} to index and seal, {:.1?} to merge {} segments", cpu_time() - before, sealed.len());
    let share = |len: u64| 100.0 * len as f64 / segment.input_bytes as f64;
    println!(
        "stored: {:.2}% of the input, {:.2}% with the filter",
        share(segment.object.len),
        share(segment.object.len + filter.object.len)
    );
    for (table, len) in shelf.run(segment.table_sizes(&shelf)).unwrap() {
        print!("{table} {:.3}%, ", share(len));
    }
    println!("filter {:.3}%", share(filter.object.len));
    std::fs::write(file, shelf.bytes(segment.object)).unwrap();
    std::fs::write(format!("{file}.json"), serde_json::to_vec(&segment).unwrap()).unwrap();
}

fn visible() -> Visible {
    Visible { snapshot: 1, ..Visible::default() }
}

/// The cost of a search and its snippets, and their CPU time in microseconds. Without a `cached` range, the essentials are cached.
fn cost(shelf: &Shelf, segment: &Segment, search: &Search, cached: &Option<Range<u64>>) -> (Cost, u64) {
    match cached {
        Some(cached) => shelf.cache_only(Some((segment.object, cached.clone()))),
        None => drop(shelf.cache_essentials(segment)),
    }
    let (source, start) = (Source::Segment(segment), cpu_time());
    let ((), cost) = shelf.measure(async {
        let found = source.search(shelf, search, &visible()).await.unwrap();
        let places: Vec<_> = found.hits.into_iter().filter(|hit| hit.snippets.is_none()).map(|hit| hit.place).collect();
        source.snippets(shelf, &search.query, &places).await.unwrap();
    });
    (cost, (cpu_time() - start).as_micros() as u64)
}

fn search(file: &str, only: Option<&String>) {
    let (shelf, record) = (Shelf::default(), std::fs::read(format!("{file}.json")).unwrap());
    let segment: Segment = serde_json::from_slice(&record).unwrap();
    shelf.put(segment.object.id, std::fs::read(file).unwrap().into());
    let mut kinds = BTreeMap::<String, Vec<Query>>::new();
    for line in std::io::stdin().lines() {
        let shot: serde_json::Value = serde_json::from_str(&line.unwrap()).unwrap();
        let query = Query::parse(shot["search"]["q"].as_str().unwrap()).unwrap();
        let count = Search { count: true, ..Search::new(query.clone(), 0) };
        let total = shelf.run(Source::Segment(&segment).search(&shelf, &count, &visible())).unwrap().total;
        assert!(shot["total"].as_u64().is_none_or(|expected| total == expected), "{query} has {total} matches");
        kinds.entry(shot["kind"].as_str().unwrap().into()).or_default().push(query);
    }
    println!("searches by rounds (0, 1, 2, ...), then mean / p99 of requests, KB read, KB claimed and µs");
    for (name, limit, order, cached) in [
        ("newest", 20, Order::Newest, None),
        ("hot", 20, Order::Newest, Some(segment.hot())),
        ("cold", 20, Order::Newest, Some(0..0)),
        ("oldest", 20, Order::Oldest, None),
        ("1000", 1000, Order::Newest, None),
        ("count", 0, Order::Newest, None),
    ] {
        for (kind, queries) in kinds.iter().filter(|_| only.is_none_or(|only| only == name)) {
            let search = |query: &Query| Search {
                count: limit == 0,
                order,
                snippets: true,
                ..Search::new(query.clone(), limit)
            };
            let costs: Vec<_> = queries.iter().map(|query| cost(&shelf, &segment, &search(query), &cached)).collect();
            let mut rounds = vec![0; costs.iter().map(|(cost, _)| cost.rounds + 1).max().unwrap()];
            costs.iter().for_each(|(cost, _)| rounds[cost.rounds] += 1);
            let spread = |of: fn(&(Cost, u64)) -> u64| {
                let mut all: Vec<u64> = costs.iter().map(of).collect();
                all.sort_unstable();
                format!("{:>6} / {:<6}", all.iter().sum::<u64>() / all.len() as u64, all[all.len() * 99 / 100])
            };
            println!(
                "{name:7} {kind:13} {:40} {} {} {} {}",
                format!("{rounds:?}"),
                spread(|(cost, _)| cost.requests as u64),
                spread(|(cost, _)| cost.bytes / 1000),
                spread(|(cost, _)| cost.memory as u64 / 1000),
                spread(|&(_, micros)| micros),
            );
        }
    }
}

fn main() {
    match &std::env::args().collect::<Vec<_>>()[1..] {
        [command, file, rest @ ..] if command == "build" => build(file, rest.first().map(String::as_str)),
        [command, file, rest @ ..] if command == "search" => search(file, rest.first()),
        _ => eprintln!(
            "usage: replay build FILE [PAIR_BYTES | interim] < REQUESTS, or replay search FILE [SETTING] < SEARCHES"
        ),
    }
}
