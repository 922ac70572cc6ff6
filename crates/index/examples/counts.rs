//! Measures counts on one large segment that `replay build` made, on one thread and with the store in memory.
//!
//! ```text
//! counts replace FILE NEW_FILE
//! counts search FILE [late] [each] < FOLDER/searches.jsonl
//! ```
//!
//! `replace` writes the segment again with one span in a hundred replaced. `search` counts each search, and checks the total
//! against a count that reads the rows. `late` first buries one more span in a thousand. `each` prints every cost, and checks nothing.

#![expect(clippy::unwrap_used, reason = "a measurement should stop at the first error")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/index/shelf.rs"]
mod shelf;

use std::collections::BTreeMap;

use shelf::{Shelf, cpu_time};
use tidewrack_index::{
    Breakdown, Dimension, Filter, Grouping, Keep, Mark, Order, Search, Segment, Source, Visible, merge,
};
use tidewrack_spans::query::Query;

/// The sequence numbers that saved every span, and that replaced some.
const SAVED: u64 = 1;
const REPLACED: u64 = 2;

fn open(file: &str) -> (Shelf, Segment) {
    let (shelf, record) = (Shelf::default(), std::fs::read(format!("{file}.json")).unwrap());
    let segment: Segment = serde_json::from_slice(&record).unwrap();
    shelf.put(segment.object.id, std::fs::read(file).unwrap().into());
    (shelf, segment)
}

fn at(snapshot: u64) -> Visible {
    Visible { snapshot, ..Visible::default() }
}

/// Marks for one standing span in so many.
fn marks(shelf: &Shelf, segment: &Segment, one_in: u32) -> Vec<Mark> {
    let all = Search { order: Order::Oldest, ..Search::new(Query::And(Vec::new()), usize::MAX) };
    let hits = shelf.run(Source::Segment(segment).search(shelf, &all, &at(REPLACED))).unwrap().hits;
    let mut rng = fastrand::Rng::with_seed(1);
    let replaced = hits.iter().filter(|_| rng.u32(..one_in) == 0);
    replaced.map(|hit| Mark { key: hit.key, saved: SAVED, replaced: REPLACED }).collect()
}

fn replace(file: &str, new_file: &str) {
    let (shelf, old) = open(file);
    let marks = marks(&shelf, &old, 100);
    let (keep, before) = (Keep { marks, ..Keep::default() }, cpu_time());
    let (segment, filter) = shelf.run(merge(&shelf, &[old], &keep, &mut shelf.output())).unwrap().segments.remove(0);
    let share = |len: u64| 100.0 * len as f64 / segment.input_bytes as f64;
    println!("{:.1?} to merge; stored {:.2}%", cpu_time() - before, share(segment.object.len + filter.object.len));
    for (table, len) in shelf.run(segment.table_sizes(&shelf)).unwrap() {
        print!("{table} {:.4}%, ", share(len));
    }
    println!(
        "must be cached {:.4}%",
        share(shelf.cache_essentials(&segment).iter().map(|range| range.end - range.start).sum())
    );
    std::fs::write(new_file, shelf.bytes(segment.object)).unwrap();
    std::fs::write(format!("{new_file}.json"), serde_json::to_vec(&segment).unwrap()).unwrap();
}

/// What the page asks for.
fn facets(segment: &Segment) -> Breakdown {
    let time = Dimension::Time((segment.last_start - segment.first_start).max(1));
    Breakdown::of(
        [time, Dimension::Service, Dimension::Name, Dimension::status()].map(|it| Grouping::by([it])),
        1 << 20,
    )
}

fn search(file: &str, options: &[String]) {
    let [late, each] = ["late", "each"].map(|name| options.iter().any(|option| option == name));
    let (shelf, mut segment) = open(file);
    if late {
        let burial = shelf.run(segment.burial(&shelf, &marks(&shelf, &segment, 1_000), &[])).unwrap();
        segment = segment.after(&burial, 0).unwrap();
    }
    let run = |search: &Search, snapshot| {
        shelf.cache_only(Some((segment.object, segment.hot())));
        let start = cpu_time();
        let visible = at(snapshot);
        let (found, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, search, &visible));
        (
            found.unwrap(),
            [cost.rounds as u64, cost.requests as u64, cost.bytes, (cpu_time() - start).as_micros() as u64],
        )
    };
    let mut costs = BTreeMap::<(&str, String), Vec<[u64; 4]>>::new();
    let shots = std::io::stdin().lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap());
    let shots: Vec<serde_json::Value> = shots.collect();
    let count = |shot: &serde_json::Value| Search {
        count: true,
        ..Search::new(Query::parse(shot["search"]["q"].as_str().unwrap()).unwrap(), 0)
    };
    for (name, facets) in [("count", None), ("facets", Some(facets(&segment)))] {
        let found = Vec::from_iter(shots.iter().map(|shot| {
            let (found, cost) = run(&Search { facets: facets.clone(), ..count(shot) }, REPLACED);
            if each {
                println!("{name} {} {cost:?} {} {}", shot["kind"], found.total, shot["search"]["q"]);
            }
            costs.entry((name, shot["kind"].as_str().unwrap().into())).or_default().push(cost);
            found
        }));
        for (shot, found) in shots.iter().zip(found).filter(|_| !each) {
            // No span of the corpus is shorter, but only its row can tell.
            let filter = Filter { min_duration_ns: 1, ..Filter::default() };
            assert_eq!(found, run(&Search { filter, facets: facets.clone(), ..count(shot) }, REPLACED).0, "{shot}");
            assert!(shot["total"].as_u64().is_none_or(|total| total == run(&count(shot), SAVED).0.total), "{shot}");
        }
    }
    println!("mean / p99 of rounds, requests, KB and µs");
    for ((name, kind), costs) in costs {
        print!("{name:7} {kind:14}");
        for (column, unit) in [1.0, 1.0, 1000.0, 1.0].into_iter().enumerate() {
            let mut all = Vec::from_iter(costs.iter().map(|cost| cost[column]));
            all.sort_unstable();
            let mean = all.iter().sum::<u64>() as f64 / all.len() as f64;
            print!(" {:8.1} / {:<7.0}", mean / unit, all[all.len() * 99 / 100] as f64 / unit);
        }
        println!();
    }
}

fn main() {
    match &std::env::args().collect::<Vec<_>>()[1..] {
        [command, file, new_file] if command == "replace" => replace(file, new_file),
        [command, file, rest @ ..] if command == "search" => search(file, rest),
        _ => eprintln!("usage: counts replace FILE NEW_FILE, or counts search FILE [late] [each] < SEARCHES"),
    }
}
