//! Measures a volume of some large segments, on one thread. Each FILE is a segment's object, and has its record in `FILE.json`.
//!
//! ```text
//! volumes columns FILE...
//! volumes count WIDTH FILE... [each] < SEARCHES
//! ```
//!
//! `columns` writes each segment's column beside it, with the vocabulary of the first. `count` repeats those columns until there are `WIDTH`, and counts
//! each search in their volume. A search is a line of JSON with its `kind`, its `search` and, by the name of each file, its `totals`. Without those
//! the segments' own counts are the check. `each` also prints every search's costs.
//! Requests and bytes are counted as a node reads: in pages, across short gaps, and with the segments' essentials and the index cached.

#![expect(clippy::unwrap_used, reason = "a measurement should stop at the first error")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/index/shelf.rs"]
mod shelf;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, RwLock};

use bytes::Bytes;
use futures::executor::block_on;
use serde_json::Value;
use shelf::{Shelf, cpu_time};
use tidewrack_index::volume::{Asked, Volume, alias::Aliased};
use tidewrack_index::{Filter, Io, Object, Output, Result, Reuse, Search, Segment, Source, Visible};
use tidewrack_spans::{Status, query::Query};

const PAGE: u64 = 8192;
const CHECKSUM: u64 = 4;
/// The most pages that a request reads across, and that it has.
const GAP: u64 = 8;
const LONGEST: u64 = 128;
/// The ids of the volume's objects, and of its segments.
const VOLUME: u128 = 1 << 32;
const ALIAS: u128 = 1 << 33;

fn load<T: serde::de::DeserializeOwned>(file: &str) -> Option<T> {
    Some(serde_json::from_slice(&std::fs::read(format!("{file}.json")).ok()?).unwrap())
}

fn save(file: &str, record: &impl serde::Serialize) {
    std::fs::write(format!("{file}.json"), serde_json::to_vec(record).unwrap()).unwrap();
}

/// Objects in files, each with whether it has a bucket's checksums. Reads cost nothing, and the shelf counts claims.
#[derive(Default)]
struct Files(RwLock<Vec<(File, bool)>>, Shelf);

impl Files {
    fn open(&self, name: &str, object: &mut Object) {
        let (file, mut files) = (File::open(name).unwrap(), self.0.write().unwrap());
        let has_checksums = file.metadata().unwrap().len() > object.len;
        object.id = files.len() as u128;
        files.push((file, has_checksums));
    }

    fn segment(&self, name: &str) -> Segment {
        let mut segment: Segment = load(name).unwrap();
        self.open(name, &mut segment.object);
        segment
    }

    fn column(&self, name: &str) -> Volume {
        let mut column: Volume = load(&format!("{name}.column")).unwrap();
        for (at, object) in column.parts.iter_mut().chain([&mut column.index]).enumerate() {
            self.open(&format!("{name}.column.{at}"), object);
        }
        column
    }

    fn bytes(&self, object: Object, range: &Range<u64>) -> Bytes {
        let (file, has_checksums) = &self.0.read().unwrap()[object.id as usize];
        let (mut bytes, mut at) = (vec![0; (range.end - range.start) as usize], range.start);
        while at < range.end {
            let end = if *has_checksums { range.end.min((at + 1).next_multiple_of(PAGE)) } else { range.end };
            let stored_at = at + u64::from(*has_checksums) * (at / PAGE) * CHECKSUM;
            file.read_exact_at(&mut bytes[(at - range.start) as usize..(end - range.start) as usize], stored_at)
                .unwrap();
            at = end;
        }
        bytes.into()
    }
}

impl Io for Files {
    async fn read(&self, object: Object, ranges: &[Range<u64>], _: Reuse) -> Result<Vec<Bytes>> {
        Ok(ranges.iter().map(|range| self.bytes(object, range)).collect())
    }

    fn lacks(&self, _: Object, _: &Range<u64>) -> bool {
        false
    }

    fn claim(&self, bytes: usize) -> Result<()> {
        self.1.claim(bytes)
    }

    fn release(&self, bytes: usize) {
        self.1.release(bytes);
    }
}

/// Writes objects to files with this name and their numbers.
struct Numbered<'a>(String, u32, Option<File>, &'a Files);

impl Output for Numbered<'_> {
    async fn write(&mut self, bytes: Bytes) -> Result<()> {
        let name = format!("{}.{}", self.0, self.1);
        // It may be a link to another's file.
        let create = || (std::fs::remove_file(&name), File::create(&name).unwrap()).1;
        self.2.get_or_insert_with(create).write_all(&bytes).unwrap();
        Ok(())
    }

    async fn finish(&mut self) -> Result<Object> {
        let mut object = Object { id: 0, len: self.2.take().unwrap().metadata().unwrap().len() };
        self.3.open(&format!("{}.{}", self.0, self.1), &mut object);
        self.1 += 1;
        Ok(object)
    }
}

fn columns(names: &[String]) {
    let (files, mut first) = (Files::default(), None);
    for name in names {
        let (segment, start, mut out) =
            (files.segment(name), cpu_time(), Numbered(format!("{name}.column"), 0, None, &files));
        let (column, cost) = files.1.measure(Volume::column(&files, &segment, first.as_ref(), 1, &mut out));
        let (column, share) = (column.unwrap(), |len: u64| 100.0 * len as f64 / segment.input_bytes as f64);
        println!(
            "{name}, {} MB{}: {:.1?}; {} MB claimed of {}; longest step {:.0?}; stored {:.2}%, index {:.4}%; misfit {}",
            segment.input_bytes / 1_000_000,
            if first.is_none() { ", with a survey" } else { "" },
            cpu_time() - start,
            cost.memory / 1_000_000,
            Volume::column_memory(&segment) / 1_000_000,
            cost.longest_step,
            share(column.stored()),
            share(column.index.len),
            column.is_misfit,
        );
        save(&out.0, &column);
        first.get_or_insert(column);
    }
}

type Cached = (Range<u64>, Bytes);

/// A node's view of the store.
struct Store {
    files: Files,
    /// It counts rounds and claims.
    shelf: Shelf,
    aliased: Aliased,
    volume: Volume,
    /// The object of each alias, and its own copy of what it has cached.
    aliases: Vec<(Object, Vec<Cached>)>,
    index: Bytes,
    /// What has been made of the volume's parts, so that a second run times only the count.
    made: Mutex<HashMap<Range<u64>, Bytes>>,
    /// The pages that this operation has read, by their objects.
    read: Mutex<HashSet<(u128, u64)>>,
    /// Requests, bytes, and looks into the cache.
    spent: [AtomicU64; 3],
}

fn pages_of(range: Range<u64>) -> Range<u64> {
    range.start / PAGE..range.end.div_ceil(PAGE)
}

impl Store {
    fn spend(&self, object: Object, ranges: impl Iterator<Item = Range<u64>>) {
        let mut read = self.read.lock().unwrap();
        let unread = ranges.flat_map(pages_of).filter(|&page| !read.contains(&(object.id, page)));
        let mut pages = Vec::from_iter(unread.map(|page| page..page + 1));
        pages.sort_by_key(|pages| pages.start);
        pages.dedup_by(|next, run| (next.start <= run.end + GAP).then(|| run.end = run.end.max(next.end)).is_some());
        read.extend(pages.iter().cloned().flatten().map(|page| (object.id, page)));
        self.spent[0].fetch_add(pages.iter().map(|run| (run.end - run.start).div_ceil(LONGEST)).sum(), Relaxed);
        self.spent[1].fetch_add(pages.iter().map(|run| (run.end - run.start) * PAGE).sum(), Relaxed);
    }

    fn fetch(&self, object: Object, range: &Range<u64>) -> Bytes {
        if let Some(alias) = object.id.checked_sub(ALIAS) {
            return self.files.bytes(self.aliases[alias as usize].0, range);
        }
        let start: u64 = self.volume.parts.iter().take_while(|&&part| part != object).map(|part| part.len).sum();
        let range = start + range.start..start + range.end;
        let make = || block_on(self.aliased.read(&self.files, range.clone())).unwrap().into();
        self.made.lock().unwrap().entry(range.clone()).or_insert_with(make).clone()
    }

    fn cached(&self, object: Object, range: &Range<u64>) -> Option<Bytes> {
        if object == self.volume.index {
            return Some(self.index.slice(range.start as usize..range.end as usize));
        }
        let mut cached = self.aliases[object.id.checked_sub(ALIAS)? as usize].1.iter();
        let (held, bytes) = cached.find(|(held, _)| held.start <= range.start && range.end <= held.end)?;
        Some(bytes.slice((range.start - held.start) as usize..(range.end - held.start) as usize))
    }
}

impl Io for Store {
    async fn read(&self, object: Object, ranges: &[Range<u64>], reuse: Reuse) -> Result<Vec<Bytes>> {
        if ranges.iter().any(|range| self.lacks(object, range)) {
            self.spend(object, ranges.iter().filter(|range| self.cached(object, range).is_none()).cloned());
            self.shelf.read(Object { id: 0, len: 1 }, &[0..1; 1], Reuse::Never).await?;
        }
        let read = |range| self.in_memory(object, range, reuse).unwrap_or_else(|| self.fetch(object, range));
        Ok(ranges.iter().map(read).collect())
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        let is_unread = |page| !self.read.lock().unwrap().contains(&(object.id, page));
        self.cached(object, range).is_none() && pages_of(range.clone()).any(is_unread)
    }

    fn in_memory(&self, object: Object, range: &Range<u64>, reuse: Reuse) -> Option<Bytes> {
        let looks = if reuse == Reuse::Whole { 1 } else { pages_of(range.clone()).count() as u64 };
        self.cached(object, range).inspect(|_| _ = self.spent[2].fetch_add(looks, Relaxed))
    }

    fn claim(&self, bytes: usize) -> Result<()> {
        self.shelf.claim(bytes)
    }

    fn release(&self, bytes: usize) {
        self.shelf.release(bytes);
    }
}

/// The store, and the segment of each of so many columns. The volume's plan is kept beside the first file.
fn open(width: usize, names: &[String]) -> (Store, Vec<Segment>) {
    let (files, shelf) = (Files::default(), Shelf::default());
    let originals = Vec::from_iter(names.iter().map(|name| (files.segment(name), files.column(name))));
    let picked = Vec::from_iter(originals.iter().cycle().take(width));
    let columns = Vec::from_iter(picked.iter().map(|(_, column)| column));
    let name = format!("{}.volume.{width}.{}", names[0], columns.iter().map(|it| it.stored()).sum::<u64>());
    let mut plan: Value = load(&name).unwrap_or_else(|| {
        let plan =
            block_on(Aliased::plan(&files, &columns, 2 << 30, &mut Numbered(name.clone(), 0, None, &files))).unwrap();
        save(&name, &plan);
        load(&name).unwrap()
    });
    let mut index: Object = serde_json::from_value(plan["volume"]["index"].take()).unwrap();
    files.open(&format!("{name}.0"), &mut index);
    plan["volume"]["index"] = serde_json::to_value(index).unwrap();
    let aliased: Aliased = serde_json::from_value(plan).unwrap();
    let (volume, index) = (aliased.record(VOLUME), files.bytes(index, &(0..index.len)));
    let share = |len: u64| 100.0 * len as f64 / picked.iter().map(|it| it.0.input_bytes).sum::<u64>() as f64;
    println!("{width} columns: stored {:.2}%, index {:.4}%", share(volume.stored()), share(volume.index.len));
    let copy = |(segment, _): &&(Segment, Volume)| {
        let (essentials, own) =
            (segment.essentials(), |range| (Range::clone(&range), files.bytes(segment.object, &range)));
        let opening = own(essentials.opening());
        let tables = essentials.tables(&opening.1).unwrap().into_iter().map(own);
        (segment.object, [opening].into_iter().chain(tables).collect())
    };
    let aliases = picked.iter().map(copy).collect();
    let segments = picked.iter().zip(ALIAS..).map(|((segment, _), id)| segment.alias(id, 0)).collect();
    shelf.put(0, Bytes::from_static(&[0]));
    let (made, read, spent) = Default::default();
    (Store { files, shelf, aliased, volume, aliases, index, made, read, spent }, segments)
}

/// The output, and then rounds, requests, KB, µs, looks into the cache, and MB claimed.
fn measure<T>(store: &Store, operation: impl Future<Output = Result<T>> + Send) -> (T, [f64; 6]) {
    store.read.lock().unwrap().clear();
    let start = cpu_time();
    let (output, cost) = store.shelf.measure(operation);
    let micros = (cpu_time() - start).as_secs_f64() * 1e6;
    let [requests, bytes, looks] = store.spent.each_ref().map(|spent| spent.swap(0, Relaxed) as f64);
    (output.unwrap(), [cost.rounds as f64, requests, bytes / 1e3, micros, looks, cost.memory as f64 / 1e6])
}

/// One line of the input.
struct Shot<'a> {
    kind: String,
    search: Search,
    line: Value,
    /// Of each file.
    totals: Vec<u64>,
    /// Those that the directories would pass.
    asked: Vec<Asked<'a>>,
}

fn count(width: usize, names: &[String], each: bool) {
    let (store, segments) = open(width, names);
    let visible = Visible { snapshot: u64::MAX, ..Visible::default() };
    let alone = |search: &Search, at: usize| {
        measure(&store, async { Ok(Source::Segment(&segments[at]).search(&store, search, &visible).await?.total) })
    };
    let shot = |line: String| {
        let line: Value = serde_json::from_str(&line).unwrap();
        let (asked, mut kind) = (&line["search"], line["kind"].as_str().unwrap().to_owned());
        let q = asked["q"].as_str().unwrap();
        let (status, service) = (asked["status"].as_str().map(|_| Status::Error), asked["service"].as_str());
        let filter = Filter { status, service: service.map(String::from), ..Filter::default() };
        let query = filter.with_implied(Query::parse(q).unwrap()).with_mixed_fields();
        let search = Search { count: true, filter, ..Search::new(query, 0) };
        let of_scan = |key: &str, at: usize| line[key][names[at].rsplit('/').next().unwrap()].as_u64();
        let totals =
            Vec::from_iter((0..names.len()).map(|at| of_scan("totals", at).unwrap_or_else(|| alone(&search, at).0)));
        // The directories know words and runs of them, but neither fields nor filters.
        let is_always_passed = kind.starts_with("boolean") && !q.contains(|it: char| it.is_ascii_digit());
        let passes = |at: usize| is_always_passed || of_scan("unnarrowed", at).unwrap_or(totals[at]) > 0;
        let asked = segments.iter().enumerate().filter(|(column, _)| passes(column % names.len()));
        let asked = Vec::from_iter(asked.map(|(column, segment)| Asked { column, segment, visible: &visible }));
        kind += if asked.len() == width { "" } else { ", in some" };
        (!asked.is_empty()).then_some(Shot { kind, search, line, totals, asked })
    };
    let shots = Vec::from_iter(std::io::stdin().lines().filter_map(|line| shot(line.unwrap())));
    let mut costs = BTreeMap::<(&str, &str), Vec<[f64; 7]>>::new();
    for shots in shots.chunks(30) {
        let (volume, store) = (&store.volume, &store);
        let counted = |it: &Shot| measure(store, volume.count(store, &it.search.query, &it.search.filter, &it.asked));
        let bounded = |it: &Shot| measure(store, volume.bounds(store, &it.search.query, &it.search.filter, &it.asked));
        store.made.lock().unwrap().clear();
        shots.iter().for_each(|shot| drop((counted(shot), bounded(shot))));
        let all_counts = Vec::from_iter(shots.iter().map(counted));
        for (shot, (counts, mut cost)) in shots.iter().zip(all_counts) {
            let ((bounds, of_bounds), mut own, mut left, mut vain) = (bounded(shot), HashMap::new(), 0.0, 0.0);
            for ((count, bounds), asked) in counts.iter().zip(bounds).zip(&shot.asked) {
                let at = asked.column % names.len();
                let total = shot.totals[at];
                assert!(
                    count.is_none_or(|count| count == total) && bounds.contains(&total),
                    "{count:?} {bounds:?} {}",
                    shot.line
                );
                if count.is_none() {
                    let (_, own) = *own.entry(at).or_insert_with(|| alone(&shot.search, at));
                    (1..5).for_each(|at| cost[at] += own[at]);
                    left += 100.0;
                }
                vain += 100.0 * f64::from(total == 0 && *bounds.end() > 0);
            }
            for (way, [rounds, requests, kb, micros, looks, mb], left) in
                [("count", cost, left), ("bounds", of_bounds, vain)]
            {
                let [kb, micros, looks, left] = [kb, micros, looks, left].map(|sum| sum / shot.asked.len() as f64);
                let row = [rounds, requests, kb, micros, looks, mb, left];
                each.then(|| println!("{way}\t{}\t{row:.1?}\t{}", shot.kind, shot.line));
                costs.entry((way, &shot.kind)).or_default().push(row);
            }
        }
    }
    println!(
        "mean / most: rounds, requests; for each segment KB, µs, looks; MB claimed; % left to segments, or in vain"
    );
    for ((way, kind), rows) in costs {
        print!("{way:6} {kind:36} {:4}", rows.len());
        for at in 0..7 {
            let all = rows.iter().map(|row| row[at]);
            print!(" {:7.1}/{:<6.0}", all.clone().sum::<f64>() / rows.len() as f64, all.fold(0.0, f64::max));
        }
        println!();
    }
}

fn main() {
    match &Vec::from_iter(std::env::args())[1..] {
        [command, files @ ..] if command == "columns" => columns(files),
        [command, width, files @ .., each] if command == "count" && each == "each" => {
            count(width.parse().unwrap(), files, true)
        }
        [command, width, files @ ..] if command == "count" => count(width.parse().unwrap(), files, false),
        _ => eprintln!("usage: volumes columns FILE..., or volumes count WIDTH FILE... [each] < SEARCHES"),
    }
}
