//! Measures what filters and fields add to searches of one large segment that `replay build` made, with only its essentials cached.
//!
//! ```text
//! narrowed rewrite FILE NEW_FILE FORMAT
//! narrowed search FILE FORM... < FOLDER/searches.jsonl
//! ```
//!
//! A form is `status=error`, `service=NAME`, `name=NAME`, `ms=N`, or a query in which `{}` stands for the search. Two segments of the
//! same spans print the same digests of their answers.

#![expect(clippy::unwrap_used, reason = "a measurement should stop at the first error")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/index/shelf.rs"]
mod shelf;

use std::collections::BTreeMap;

use shelf::{Shelf, cpu_time};
use tidewrack_index::{Filter, Keep, Search, Segment, Source, Visible, merge};
use tidewrack_spans::{Status, query::Query};
use xxhash_rust::xxh3::Xxh3;

fn open(file: &str) -> (Shelf, Segment) {
    let (shelf, record) = (Shelf::default(), std::fs::read(format!("{file}.json")).unwrap());
    let segment: Segment = serde_json::from_slice(&record).unwrap();
    shelf.put(segment.object.id, std::fs::read(file).unwrap().into());
    (shelf, segment)
}

fn rewrite(file: &str, new_file: &str, format: u8) {
    let (shelf, old) = open(file);
    let gram_bytes = Some((old.input_bytes / 16) as usize);
    let (keep, before) = (Keep { has_parts: format >= 7, gram_bytes, ..Keep::default() }, cpu_time());
    let (segment, _) = shelf.run(merge(&shelf, &[old], &keep, &mut shelf.output())).unwrap().segments.remove(0);
    println!("{:.1?} to merge {} spans of {} MB", cpu_time() - before, segment.spans, segment.input_bytes / 1_000_000);
    let share = |len: u64| 100.0 * len as f64 / segment.input_bytes as f64;
    for (table, len) in shelf.run(segment.table_sizes(&shelf)).unwrap() {
        print!("{table} {:.4}%, ", share(len));
    }
    println!("cached {:.4}%", share(shelf.cache_essentials(&segment).iter().map(|it| it.end - it.start).sum()));
    std::fs::write(new_file, shelf.bytes(segment.object)).unwrap();
    std::fs::write(format!("{new_file}.json"), serde_json::to_vec(&segment).unwrap()).unwrap();
}

/// `None` if the form names a field, and the query is not one phrase.
fn narrowed(form: &str, query: &str) -> Option<Search> {
    let (mut filter, mut form) = (Filter::default(), form);
    if let Some((name, value)) = form.split_once('=').filter(|_| !form.contains("{}")) {
        match name {
            "status" => {
                filter.status = [Status::Unset, Status::Ok, Status::Error].into_iter().find(|it| it.name() == value)
            }
            "service" => filter.service = Some(value.into()),
            "name" => filter.name = Some(value.into()),
            _ => filter.min_duration_ns = 1_000_000 * value.parse::<u64>().unwrap(),
        }
        form = "{}";
    }
    let fits = !form.contains(":{}") || matches!(Query::parse(query), Ok(Query::Phrase(_)));
    fits.then(|| Search {
        filter,
        snippets: true,
        ..Search::new(Query::parse(&form.replace("{}", query)).unwrap().with_mixed_fields(), 20)
    })
}

fn search(file: &str, forms: &[String]) {
    let ((shelf, segment), visible) = (open(file), Visible { snapshot: 1, ..Visible::default() });
    let (source, mut kinds) = (Source::Segment(&segment), BTreeMap::<String, Vec<String>>::new());
    for line in std::io::stdin().lines() {
        let shot: serde_json::Value = serde_json::from_str(&line.unwrap()).unwrap();
        kinds
            .entry(shot["kind"].as_str().unwrap().into())
            .or_default()
            .push(shot["search"]["q"].as_str().unwrap().into());
    }
    println!("{:40} | top 20: mean rounds, requests, KB, µs | count: the same | digest", "");
    for ((kind, queries), form) in kinds.iter().flat_map(|kind| forms.iter().map(move |form| (kind, form))) {
        let (pages, mut digest) =
            (Vec::from_iter(queries.iter().filter_map(|query| narrowed(form, query))), Xxh3::new());
        if pages.is_empty() {
            continue;
        }
        print!("{kind:14} {form:25.25}");
        for count in [false, true] {
            let mut sums = [0.0; 4];
            for page in &pages {
                let search = Search { count, limit: if count { 0 } else { 20 }, ..page.clone() };
                shelf.cache_essentials(&segment);
                let start = cpu_time();
                let (found, cost) = shelf.measure(async {
                    let found = source.search(&shelf, &search, &visible).await.unwrap();
                    let lacking = found.hits.iter().filter(|hit| hit.snippets.is_none());
                    let places = Vec::from_iter(lacking.map(|hit| hit.place.clone()));
                    source.snippets(&shelf, &search.query, &places).await.unwrap();
                    found
                });
                let micros = (cpu_time() - start).as_secs_f64() * 1e6;
                let costs = [cost.rounds as f64, cost.requests as f64, cost.bytes as f64 / 1e3, micros];
                sums.iter_mut().zip(costs).for_each(|(sum, cost)| *sum += cost / pages.len() as f64);
                digest.update(&found.total.to_le_bytes());
                found.hits.iter().for_each(|hit| digest.update(&hit.key.span.0));
            }
            print!(" | {:4.1} {:6.1} {:6.0} {:7.0}", sums[0], sums[1], sums[2], sums[3]);
        }
        println!(" | {:04x}", digest.digest() as u16);
    }
}

fn main() {
    match &std::env::args().collect::<Vec<_>>()[1..] {
        [command, file, new_file, format] if command == "rewrite" => rewrite(file, new_file, format.parse().unwrap()),
        [command, file, forms @ ..] if command == "search" => search(file, forms),
        _ => eprintln!("usage: narrowed rewrite FILE NEW_FILE FORMAT, or narrowed search FILE FORM... < SEARCHES"),
    }
}
