//! Measures a volume of some large segments that `replay build` made, on one thread and with the store in memory.
//!
//! ```text
//! volumes columns FILE...
//! volumes count WIDTH FILE... [each] < FOLDER/searches.jsonl
//! ```
//!
//! `columns` gives each segment a secret, and writes its column beside it, with the vocabulary of the first. `count` repeats those columns until there are `WIDTH`, counts
//! each search in their volume, and checks every total against its segment's own count. `each` also prints every search's costs.
//! Requests and bytes are counted as a node reads: in pages, across short gaps, and with the segments' essentials and the index cached.

#![expect(clippy::unwrap_used, reason = "a measurement should stop at the first error")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/index/shelf.rs"]
mod shelf;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use shelf::{Shelf, cpu_time};
use tidewrack_index::volume::{Asked, Part, Volume, alias::Aliased};
use tidewrack_index::{Filter, Io, Keep, Object, Result, Reuse, Search, Segment, Source, Visible, merge};
use tidewrack_spans::query::Query;

const PAGE: u64 = 8192;
/// The most pages that a request reads across, and that it has.
const GAP: u64 = 8;
const LONGEST: u64 = 128;
/// The ids of the volume's objects, and of its segments.
const VOLUME: u128 = 1 << 32;
const ALIAS: u128 = 1 << 33;

fn load<T: serde::de::DeserializeOwned>(file: &str) -> T {
    serde_json::from_slice(&std::fs::read(format!("{file}.json")).unwrap()).unwrap()
}

fn save(file: &str, record: &impl serde::Serialize) {
    std::fs::write(format!("{file}.json"), serde_json::to_vec(record).unwrap()).unwrap();
}

fn columns(files: &[String]) {
    let (shelf, mut first) = (Shelf::default(), None);
    for file in files {
        let mut segment: Segment = load(file);
        segment.object.id = 0;
        shelf.put(0, std::fs::read(file).unwrap().into());
        if !Volume::suits(&segment) {
            let keep = Keep { secret: Some([7; 16]), gram_bytes: Some(1 << 30), ..Keep::default() };
            segment = shelf.run(merge(&shelf, &[segment], &keep, &mut shelf.output())).unwrap().segments.remove(0).0;
            std::fs::write(file, shelf.bytes(segment.object)).unwrap();
            save(file, &segment);
        }
        let make = |like: Option<&Volume>| {
            let start = cpu_time();
            let (column, cost) = shelf.measure(Volume::column(&shelf, &segment, like, 1, &mut shelf.output()));
            let (column, share) = (column.unwrap(), |len: u64| 100.0 * len as f64 / segment.input_bytes as f64);
            println!(
                "{file}, {} MB{}: {:.1?}; {} MB claimed of {}; longest step {:.0?}; {} rounds; read {:.1}%; stored {:.2}%, index {:.4}%; misfit {}",
                segment.input_bytes / 1_000_000,
                if like.is_none() { ", with a survey" } else { "" },
                cpu_time() - start,
                cost.memory / 1_000_000,
                Volume::column_memory(&segment) / 1_000_000,
                cost.longest_step,
                cost.rounds,
                share(cost.bytes),
                share(column.stored()),
                share(column.index.len),
                column.is_misfit,
            );
            column
        };
        let like = first.get_or_insert_with(|| make(None));
        let column = make(Some(like));
        for (at, object) in column.objects().enumerate() {
            std::fs::write(format!("{file}.column.{at}"), shelf.bytes(object)).unwrap();
        }
        save(&format!("{file}.column"), &column);
    }
}

type Cached = (Range<u64>, Bytes);

/// A node's view of the store.
struct Store {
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
    /// Requests and bytes.
    spent: Mutex<[u64; 2]>,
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
        let spent = &mut self.spent.lock().unwrap();
        spent[0] += pages.iter().map(|run| (run.end - run.start).div_ceil(LONGEST)).sum::<u64>();
        spent[1] += pages.iter().map(|run| (run.end - run.start) * PAGE).sum::<u64>();
    }

    fn fetch(&self, object: Object, range: &Range<u64>) -> Bytes {
        if let Some(alias) = object.id.checked_sub(ALIAS) {
            return self.shelf.bytes(self.aliases[alias as usize].0).slice(range.start as usize..range.end as usize);
        }
        let start: u64 = self.volume.parts.iter().take_while(|&&part| part != object).map(|part| part.len).sum();
        let (range, originals) = (start + range.start..start + range.end, Originals(&self.shelf));
        let make = || futures::executor::block_on(self.aliased.read(&originals, range.clone())).unwrap().into();
        self.made.lock().unwrap().entry(range.clone()).or_insert_with(make).clone()
    }
}

impl Io for Store {
    async fn read(&self, object: Object, ranges: &[Range<u64>], reuse: Reuse) -> Result<Vec<Bytes>> {
        if ranges.iter().any(|range| self.lacks(object, range)) {
            self.spend(object, ranges.iter().filter(|range| self.in_memory(object, range, reuse).is_none()).cloned());
            self.shelf.read(Object { id: 0, len: 1 }, &[0..1; 1], Reuse::Never).await?;
        }
        let read = |range| self.in_memory(object, range, reuse).unwrap_or_else(|| self.fetch(object, range));
        Ok(ranges.iter().map(read).collect())
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        let is_unread = |page| !self.read.lock().unwrap().contains(&(object.id, page));
        self.in_memory(object, range, Reuse::Maybe).is_none() && pages_of(range.clone()).any(is_unread)
    }

    fn in_memory(&self, object: Object, range: &Range<u64>, _: Reuse) -> Option<Bytes> {
        if object == self.volume.index {
            return Some(self.index.slice(range.start as usize..range.end as usize));
        }
        let mut cached = self.aliases[object.id.checked_sub(ALIAS)? as usize].1.iter();
        let (held, bytes) = cached.find(|(held, _)| held.start <= range.start && range.end <= held.end)?;
        Some(bytes.slice((range.start - held.start) as usize..(range.end - held.start) as usize))
    }

    fn claim(&self, bytes: usize) -> Result<()> {
        self.shelf.claim(bytes)
    }

    fn release(&self, bytes: usize) {
        self.shelf.release(bytes);
    }
}

/// Reads the shelf at no cost.
struct Originals<'a>(&'a Shelf);

impl Io for Originals<'_> {
    async fn read(&self, object: Object, ranges: &[Range<u64>], _: Reuse) -> Result<Vec<Bytes>> {
        Ok(ranges.iter().map(|range| self.0.bytes(object).slice(range.start as usize..range.end as usize)).collect())
    }

    fn lacks(&self, _: Object, _: &Range<u64>) -> bool {
        false
    }

    fn claim(&self, _: usize) -> Result<()> {
        Ok(())
    }

    fn release(&self, _: usize) {}
}

/// The store, and the segment of each of so many columns.
fn open(width: usize, files: &[String]) -> (Store, Vec<Segment>) {
    let (shelf, mut originals, mut ids) = (Shelf::default(), Vec::<(Segment, Volume)>::new(), 0..);
    for file in files {
        let (mut segment, mut column): (Segment, Volume) = (load(file), load(&format!("{file}.column")));
        let names = [file.clone(), format!("{file}.column.0"), format!("{file}.column.1")];
        for (object, name) in [&mut segment.object, &mut column.index, &mut column.parts[0]].into_iter().zip(names) {
            object.id = ids.next().unwrap();
            shelf.put(object.id, std::fs::read(name).unwrap().into());
        }
        originals.push((segment, column));
    }
    let picked = Vec::from_iter(originals.iter().cycle().take(width));
    let inputs = Vec::from_iter(picked.iter().map(|(_, column)| (column.clone(), vec![true])));
    let (parts, start) = (shelf.run(Part::plan(&shelf, &inputs, 256 << 20)).unwrap(), cpu_time());
    let (part, cost) = shelf.measure(parts[parts.len() / 2].write(&shelf, &inputs, &mut shelf.output()));
    let written = part.unwrap().objects().next().unwrap();
    println!("a part of {} MB: {:.1?}, {} MB claimed", written.len >> 20, cpu_time() - start, cost.memory >> 20);
    shelf.put(written.id, Bytes::new());

    let columns = Vec::from_iter(picked.iter().map(|(_, column)| column));
    let aliased = shelf.run(Aliased::plan(&shelf, &columns, 2 << 30, &mut shelf.output())).unwrap();
    let (volume, index) = (aliased.record(VOLUME), shelf.bytes(aliased.index()));
    let share = |len: u64| 100.0 * len as f64 / picked.iter().map(|it| it.0.input_bytes).sum::<u64>() as f64;
    println!("{width} columns: stored {:.2}%, index {:.4}%", share(volume.stored()), share(volume.index.len));
    let copy = |(segment, _): &&(Segment, Volume)| {
        let (held, bytes) = (shelf.cache_essentials(segment), shelf.bytes(segment.object));
        let own = |range: Range<u64>| (range.clone(), bytes[range.start as usize..range.end as usize].to_vec().into());
        (segment.object, held.into_iter().map(own).collect())
    };
    let aliases = picked.iter().map(copy).collect();
    shelf.cache_only(None);
    let segments = picked.iter().zip(ALIAS..).map(|((segment, _), id)| segment.alias(id, 0)).collect();
    (
        Store {
            shelf,
            aliased,
            volume,
            aliases,
            index,
            made: Mutex::default(),
            read: Mutex::default(),
            spent: Mutex::default(),
        },
        segments,
    )
}

/// The output, and then rounds, requests, bytes, nanoseconds and bytes claimed.
fn measure<T>(store: &Store, operation: impl Future<Output = Result<T>> + Send) -> (T, [f64; 5]) {
    store.read.lock().unwrap().clear();
    let start = cpu_time();
    let (output, cost) = store.shelf.measure(operation);
    let (nanos, [requests, bytes]) =
        ((cpu_time() - start).as_nanos(), std::mem::take(&mut *store.spent.lock().unwrap()));
    (output.unwrap(), [cost.rounds as f64, requests as f64, bytes as f64, nanos as f64, cost.memory as f64])
}

fn count(width: usize, files: &[String], each: bool) {
    let (store, segments) = open(width, files);
    let (visible, filter) = (Visible { snapshot: 1, ..Visible::default() }, Filter::default());
    let asked = Vec::from_iter(segments.iter().enumerate().map(|(column, segment)| Asked {
        column,
        segment,
        visible: &visible,
    }));
    let mut costs = BTreeMap::<(String, &str), Vec<[f64; 6]>>::new();
    let shots = Vec::from_iter(std::io::stdin().lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()));
    for shots in shots.chunks(60) {
        let query = |shot: &serde_json::Value| Query::parse(shot["search"]["q"].as_str().unwrap()).unwrap();
        let counted = |query: &Query| measure(&store, store.volume.count(&store, query, &filter, &asked));
        let bounded = |query: &Query| measure(&store, store.volume.bounds(&store, query, &filter, &asked));
        store.made.lock().unwrap().clear();
        shots.iter().map(query).for_each(|query| drop((counted(&query), bounded(&query))));
        for shot in shots {
            let (query, kind) = (query(shot), shot["kind"].as_str().unwrap());
            let ((counts, mut cost), (bounds, of_bounds)) = (counted(&query), bounded(&query));
            let search = Search { count: true, ..Search::new(query, 0) };
            let alone =
                |segment| measure(&store, async { Source::Segment(segment).search(&store, &search, &visible).await });
            let own = Vec::from_iter(segments.iter().take(files.len()).map(alone));
            assert!(files.len() > 1 || shot["total"].as_u64().is_none_or(|total| total == own[0].0.total), "{shot}");
            let (mut today, mut left, mut vain) = ([0.0; 5], 0.0, 0.0);
            for ((count, bounds), (found, own)) in counts.iter().zip(bounds).zip(own.iter().cycle()) {
                assert!(count.is_none_or(|count| count == found.total) && bounds.contains(&found.total), "{shot}");
                for (sum, times) in [(&mut today, 1.0), (&mut cost, f64::from(count.is_none()))] {
                    (1..4).for_each(|at| sum[at] += times * own[at]);
                }
                (today[0], today[4]) = (own[0], own[4]);
                left += f64::from(count.is_none());
                vain += f64::from(found.total == 0 && *bounds.end() > 0);
            }
            // Only text that many traces have is in every segment. The directories keep other passages from a volume.
            let is_common = kind == "passage" && own[0].0.total >= 300;
            let kind = if is_common { "passage, 300+" } else { kind };
            for (way, cost, left) in [("segments", today, 0.0), ("volume", cost, left), ("bounds", of_bounds, vain)] {
                let [rounds, requests, bytes, nanos, memory] = cost;
                let [requests, bytes, nanos, left] = [requests, bytes, nanos, left].map(|sum| sum / width as f64);
                let row = [rounds, requests, bytes / 1e3, nanos / 1e3, memory / 1e6, 100.0 * left];
                each.then(|| println!("{kind} {way} {row:.2?} {} {}", own[0].0.total, shot["search"]["q"]));
                costs.entry((kind.into(), way)).or_default().push(row);
            }
        }
    }
    println!(
        "mean / most of rounds; for each segment requests, KB and µs; MB claimed; % left to segments, or passed in vain"
    );
    for ((kind, way), rows) in costs {
        print!("{kind:14} {:4} {way:9}", rows.len());
        for at in 0..6 {
            let all = rows.iter().map(|row| row[at]);
            print!(" {:8.2} / {:<8.1}", all.clone().sum::<f64>() / rows.len() as f64, all.fold(0.0, f64::max));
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
