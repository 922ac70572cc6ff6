//! A volume's counts and bounds agree with the oracle, cost few reads, and need its segments' secrets.

use std::ops::Range;

use fastrand::Rng;
use opentelemetry_proto::tonic::trace::v1::{self as proto, span::Event};
use tidewrack_index::volume::{Asked, MOST_COLUMNS, Part, Volume};
use tidewrack_index::{
    Error, Filter, Keep, Mark, Search, Segment, Source, Tail, Visible, merge, seal, with_shrunk_thresholds,
};
use tidewrack_spans::Status;
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Fields, Phrase, Query};

use crate::corpus::{Author, FIELDS, draft, json_array, sealed, spans, text, with_resource};
use crate::exact::seeds;
use crate::oracle::{Copy, check, everything, phrase};
use crate::shelf::{Cost, Shelf};

/// Spans are saved at 1 and 2, and replaced from 3 up to this.
const LAST: u64 = 6;

struct Case {
    shelf: Shelf,
    rng: Rng,
    /// Of each column.
    segments: Vec<(Segment, Vec<Copy>)>,
    columns: Vec<Volume>,
    volume: Volume,
}

fn marks(rng: &mut Rng, copies: &[Copy], one_in: u32) -> Vec<Mark> {
    let mark = |copy: &Copy| {
        let mark = Mark { key: copy.span.key, saved: copy.saved, replaced: rng.u64(3..=LAST) };
        (rng.u32(..one_in) == 0).then_some(mark)
    };
    let mut marks = Vec::from_iter(copies.iter().filter_map(mark));
    marks.sort();
    marks
}

fn shrunk<T>(seed: u64, work: impl FnOnce() -> T) -> T {
    if seed == 0 { work() } else { with_shrunk_thresholds(seed, work) }
}

fn merged(shelf: &Shelf, inputs: &[Segment], keep: Keep, secret: u8) -> Segment {
    let keep = Keep { gram_bytes: Some(1 << 20), secret: Some([secret; 16]), ..keep };
    shelf.run(merge(shelf, inputs, &keep, &mut shelf.output())).unwrap().segments.remove(0).0
}

fn transposed(shelf: &Shelf, inputs: &[(Volume, Vec<bool>)], bytes: u64) -> Volume {
    let parts = shelf.run(Part::plan(shelf, inputs, bytes)).unwrap();
    let parts =
        Vec::from_iter(parts.iter().map(|part| shelf.run(part.write(shelf, inputs, &mut shelf.output())).unwrap()));
    shelf.run(Part::join(shelf, inputs, &parts, &mut shelf.output())).unwrap()
}

impl Case {
    /// Each segment is a merge of two batches, in which one copy in so many is replaced. Seeds from 1 on shrink the thresholds.
    fn new(seed: u64, width: u8, one_in: u32, mut batch: impl FnMut(&mut Rng) -> Vec<Span>) -> Case {
        let (shelf, mut rng, mut segments, mut columns) =
            (Shelf::default(), Rng::with_seed(seed), Vec::new(), Vec::new());
        for secret in 0..width {
            let (mut inputs, mut copies) = (Vec::new(), Vec::new());
            for saved in 1..=2 {
                let batch = batch(&mut rng);
                copies.extend(batch.iter().map(|span| Copy::new(span, saved)));
                inputs.push(sealed(&shelf, batch, saved));
            }
            let keep = Keep { marks: marks(&mut rng, &copies, one_in), ..Keep::default() };
            let copies = Vec::from_iter(copies.iter().filter_map(|copy| copy.kept(&keep)));
            // Shrunk ones often leave a segment without a map.
            let segment = shrunk(if seed % 4 == 3 { seed } else { 0 }, || merged(&shelf, &inputs, keep, secret));
            let (column, cost) = shrunk(seed, || {
                shelf.measure(Volume::column(&shelf, &segment, columns.first(), 9, &mut shelf.output()))
            });
            assert!(cost.memory <= Volume::column_memory(&segment), "{cost:?}");
            columns.push(column.unwrap());
            segments.push((segment, copies));
        }
        let inputs = Vec::from_iter(columns.iter().map(|column| (column.clone(), vec![true])));
        let volume = shrunk(seed, || transposed(&shelf, &inputs, 1 << rng.u32(12..22)));
        Case { shelf, rng, segments, columns, volume }
    }

    fn any_copy(&mut self) -> Copy {
        let (_, copies) = self.rng.choice(&self.segments).unwrap();
        self.rng.choice(copies).unwrap().clone()
    }

    /// A stretch of some value, perhaps spoiled by a word or spliced to another.
    fn tokens(&mut self) -> Vec<String> {
        let copy = self.any_copy();
        let value = (0..3).filter_map(|_| self.rng.choice(&copy.values)).max_by_key(|value| value.spaced.len());
        let all = Vec::from_iter(value.into_iter().flat_map(|value| value.spaced.split_whitespace()).map(String::from));
        let len = [1, 1, 2, 2, 3, 4, 5, 6, 7, 8, 12, 30, 150, 1000][self.rng.usize(..14)].min(all.len());
        let mut tokens = all[self.rng.usize(..=all.len() - len)..][..len].to_vec();
        match self.rng.u8(..8) {
            _ if tokens.is_empty() => tokens.push("w0".into()),
            0 => tokens[self.rng.usize(..len)] = "w1".into(),
            1 if len < 20 => tokens.extend(self.tokens().into_iter().take(6)),
            2 if len > 2 => _ = tokens.remove(self.rng.usize(..len)),
            _ => {}
        }
        tokens
    }

    fn query(&mut self, depth: u8) -> Query {
        match self.rng.u8(..if depth == 0 { 28 } else { 44 }) {
            0 => Query::parse(["@note:=w1", "prefixed*", "absent"][self.rng.usize(..3)]).unwrap(),
            1..8 => {
                let name = ["input", "output", FIELDS[0], FIELDS[2], "note"][self.rng.usize(..5)];
                Query::Phrase(Phrase::new(Some(Fields::new(name)), self.tokens()))
            }
            28..34 => Query::Not(Box::new(self.query(depth - 1))),
            34..39 => Query::And((0..self.rng.usize(..4)).map(|_| self.query(depth - 1)).collect()),
            39.. => Query::Or((0..self.rng.usize(1..4)).map(|_| self.query(depth - 1)).collect()),
            _ => phrase(self.tokens()),
        }
    }

    fn sometimes<T>(&mut self, draw: impl FnOnce(Copy) -> T) -> Option<T> {
        (self.rng.u8(..10) == 0).then(|| draw(self.any_copy()))
    }

    fn narrowing(&mut self) -> (Filter, Visible) {
        let filter = Filter {
            start: self.sometimes(|copy| copy.span.key.start).unwrap_or(0),
            end: self.sometimes(|copy| copy.span.key.start),
            status: self.sometimes(|_| Status::Error),
            service: self.sometimes(|copy| copy.span.origin.service().to_owned()),
            ..Filter::default()
        };
        let snapshot = if self.rng.u8(..4) == 0 { self.rng.u64(1..=LAST) } else { LAST };
        let marks = self.sometimes(|_| ()).map(|()| marks(&mut self.rng, &self.segments[0].1, 9)).unwrap_or_default();
        (filter, Visible { snapshot, marks, deleted: self.sometimes(|copy| copy.span.key.trace).into_iter().collect() })
    }

    /// Replaces some spans of the last segment and deletes a trace, and tells only its record.
    fn bury(&mut self) {
        let (shelf, (segment, copies)) = (&self.shelf, self.segments.last_mut().unwrap());
        let keep =
            Keep { marks: marks(&mut self.rng, copies, 7), deleted: vec![copies[0].span.key.trace], ..Keep::default() };
        *segment = segment.after(&shelf.run(segment.burial(shelf, &keep.marks, &keep.deleted)).unwrap(), 0).unwrap();
        let kept = Vec::from_iter(copies.iter().filter_map(|copy| copy.kept(&keep)));
        match kept.is_empty() {
            true => drop(self.segments.pop()),
            false => *copies = kept,
        }
    }

    fn asked<'a>(&'a self, visible: &'a Visible) -> Vec<Asked<'a>> {
        self.segments.iter().enumerate().map(|(column, (segment, _))| Asked { column, segment, visible }).collect()
    }

    /// With only what a searcher holds in the cache.
    fn count(&self, query: &Query, filter: &Filter, visible: &Visible) -> (Vec<Option<u64>>, Cost) {
        let held = Vec::from_iter(
            self.segments.iter().map(|(segment, _)| (segment.object, self.shelf.cache_essentials(segment))),
        );
        self.shelf.cache_only(Some((self.volume.index, 0..self.volume.index.len)));
        for (object, ranges) in held {
            ranges.into_iter().for_each(|range| self.shelf.cache_too(object, range));
        }
        let (counts, cost) = self.shelf.measure(self.volume.count(&self.shelf, query, filter, &self.asked(visible)));
        (counts.unwrap(), cost)
    }

    /// With all of the segments in the cache, so that only the volume's reads count. It may repeat their columns.
    fn count_in(&self, volume: &Volume, query: &Query, filter: &Filter) -> (Vec<Option<u64>>, Cost) {
        self.shelf.cache_only(Some((volume.index, 0..volume.index.len)));
        self.segments.iter().for_each(|(segment, _)| self.shelf.cache_too(segment.object, 0..segment.object.len));
        let visible = everything();
        let repeated = self.asked(&visible).into_iter().cycle().zip(0..volume.columns());
        let asked = Vec::from_iter(repeated.map(|(asked, column)| Asked { column, ..asked }));
        let (counts, cost) = self.shelf.measure(volume.count(&self.shelf, query, filter, &asked));
        (counts.unwrap(), cost)
    }

    /// Asks for one column as often as a volume can have any, so that no stage is too dear.
    fn count_as_if_in_all(&self, volume: &Volume, column: usize, query: &Query) -> (Option<u64>, Cost) {
        let (visible, segment) = (everything(), &self.segments[column].0);
        self.shelf.cache_essentials(segment);
        self.shelf.cache_too(volume.index, 0..volume.index.len);
        let asked = [Asked { column, segment, visible: &visible }; MOST_COLUMNS];
        let (counts, cost) = self.shelf.measure(volume.count(&self.shelf, query, &Filter::default(), &asked));
        (counts.unwrap()[0], cost)
    }

    /// The same volume, in which each key takes a request as in a large one.
    fn with_short_blocks(&self) -> Volume {
        shrunk(1, || transposed(&self.shelf, &[(self.volume.clone(), vec![true; self.columns.len()])], u64::MAX))
    }

    /// Returns how many columns had a count, and how many of those a match.
    fn check(&self, query: &Query, filter: &Filter, visible: &Visible) -> [usize; 2] {
        let (counts, _) = self.count(query, filter, visible);
        let bounds = self.shelf.run(self.volume.bounds(&self.shelf, query, filter, &self.asked(visible))).unwrap();
        let search = Search { count: true, filter: filter.clone(), ..Search::new(query.clone(), 0) };
        for (((segment, copies), count), bounds) in self.segments.iter().zip(&counts).zip(bounds) {
            let total = check(&self.shelf, Source::Segment(segment), copies, &search, visible) as u64;
            assert!(count.is_none_or(|count| count == total), "{count:?}, not {total}: {query} {filter:?} {visible:?}");
            assert!(bounds.contains(&total), "{bounds:?}, not {total}: {query} {filter:?} {visible:?}");
        }
        [counts.iter().flatten().count(), counts.iter().flatten().filter(|&&count| count > 0).count()]
    }
}

fn authored(seed: u64) -> Case {
    let mut author = Author::new(seed);
    Case::new(seed, 3, [u32::MAX, 5][seed as usize % 2], |_| {
        [spans(vec![draft(9, 99, vec![text("note", "w0")])]), author.batch(0..60, 25)].concat()
    })
}

#[test]
fn counts_and_bounds_are_exact_whatever_is_visible() {
    let (mut asked, mut counted, mut matched) = (0, 0, 0);
    for seed in seeds(0, 24) {
        let mut case = authored(seed);
        shrunk(seed, || {
            for round in 0..60 {
                (round == 40).then(|| case.bury());
                let (query, (filter, visible)) = (case.query(2), case.narrowing());
                let [with_count, with_match] = case.check(&query, &filter, &visible);
                (asked, counted, matched) = (asked + case.segments.len(), counted + with_count, matched + with_match);
            }
        });
    }
    assert!(2 * counted > asked && 5 * matched > asked, "{asked} {counted} {matched}");
}

/// A message that is one piece whatever stands before it, since all end in the same words. Some have equally many.
fn message(number: usize) -> String {
    let own = Vec::from_iter(
        (0..[0, 1, 1, 0, 2, 1][number]).map(|at| format!("m{}{}", "xyzuvw".split_at(number).0, ["a", "b", "c"][at])),
    );
    format!("{} {} and so it ends here", "-".repeat(140 + number), own.join(" "))
}

/// Spans hold the same few messages several times and in any order, so their walks join and part all the time. The passages are other
/// sequences of those.
#[test]
fn a_passage_must_follow_one_value_through_all_its_seams() {
    let (mut counted, mut matched) = (0, 0);
    for seed in seeds(0, 16) {
        let sequence =
            |rng: &mut Rng| Vec::from_iter((0..rng.usize(1..6)).map(|_| message(rng.usize(1..4 + seed as usize % 3))));
        let batch = |rng: &mut Rng| {
            let span = |start| {
                let mut value = |_| text(["note", "remark"][rng.usize(..2)], json_array(&sequence(rng)));
                let (of_resource, own) = (if start % 9 == 0 { start % 2 + 1 } else { 0 }, start % 5);
                with_resource(
                    (0..of_resource).map(&mut value).collect(),
                    vec![draft(start / 3, start, (0..own).map(value).collect())],
                )
            };
            (1..40).flat_map(span).collect()
        };
        let mut case = Case::new(seed, 2, u32::MAX, batch);
        shrunk(seed, || {
            for _ in 0..80 {
                let text = sequence(&mut case.rng).join(" ").replace('-', "");
                let tokens = Vec::from_iter(text.split_whitespace());
                let tokens = &tokens[case.rng.usize(..3)..tokens.len() - case.rng.usize(..3)];
                let fields = case.rng.bool().then(|| Fields::new("note"));
                let passage = Query::Phrase(Phrase::new(fields, tokens.iter().map(|&it| it.into()).collect()));
                let [with_count, with_match] = case.check(&passage, &Filter::default(), &everything());
                (counted, matched) = (counted + with_count, matched + with_match);
            }
        });
    }
    assert!(counted > 1500 && matched > 1000, "{counted} {matched}");
}

/// Words under Zipf's law, of which none is like an id.
fn words(rng: &mut Rng, count: usize) -> String {
    (0..count).map(|_| format!("w{} ", 99f64.powf(rng.f64()) as u32)).collect()
}

fn prompt() -> String {
    words(&mut Rng::with_seed(7), 200)
}

/// Sixteen segments of conversations that start with one prompt.
fn conversations() -> Case {
    Case::new(0, 16, u32::MAX, |rng| {
        let (mut drafts, first) = (Vec::new(), rng.u64(..1 << 40));
        for trace in first..first + 50 {
            let mut messages = vec![prompt()];
            for turn in 0..3 {
                messages.push(words(rng, 50));
                drafts.push(draft(trace, 3 * trace + turn, vec![text("input.value", json_array(&messages))]));
            }
        }
        spans(drafts)
    })
}

/// Makes some tables of every segment unreadable.
fn wipe(case: &Case, tables: &[&str]) {
    for (segment, _) in &case.segments {
        let (mut bytes, mut at) = (case.shelf.bytes(segment.object).to_vec(), 0);
        for (table, len) in case.shelf.run(segment.table_sizes(&case.shelf)).unwrap() {
            tables.contains(&&*table).then(|| bytes[at..][..len as usize].fill(0xff));
            at += len as usize;
        }
        case.shelf.put(segment.object.id, bytes.into());
    }
}

#[test]
fn a_count_takes_one_round_and_a_few_requests_for_all_segments() {
    let (case, all, prompt) = (conversations(), Filter::default(), prompt());
    let passage = format!("\"{}\"", Vec::from_iter(prompt.split(' ').skip(20).take(60)).join(" "));
    let queries =
        [("w1", 1), (r#""w1 w1""#, 1), (r#""w1 w2 w1 w3""#, 4), (r#"w40 NOT (w50 OR "w1 w60")"#, 4), (&passage, 3)];
    let queries = queries.map(|(text, requests)| (Query::parse(text).unwrap(), requests));
    let expected = queries.each_ref().map(|(query, _)| {
        assert_eq!(case.check(query, &all, &everything())[0], 16, "{query}");
        case.count(query, &all, &everything()).0
    });
    assert_eq!(expected[4], [Some(300); 16]);
    wipe(&case, &["text", "terms", "sets", "rows", "recipes"]);
    for ((query, requests), expected) in queries.into_iter().zip(expected) {
        let (counts, cost) = case.count(&query, &all, &everything());
        assert!(counts == expected && cost.rounds == 1 && cost.requests <= requests, "{query}: {cost:?}");
    }
}

/// One segment of many short spans, and a volume that has its column in every place.
fn with_long_sets(name: impl Fn(u64) -> String) -> (Case, Volume) {
    let case = Case::new(0, 1, u32::MAX, |rng| {
        let span = |start: u64| {
            let values = ["note", "remark"].map(|field| text(field, format!("{}{}", words(rng, 2), rng.u64(..))));
            let status = start.is_multiple_of(7).then(|| proto::Status { code: 2, ..Default::default() });
            proto::Span { status, name: name(start), ..draft(start, start, values.into()) }
        };
        spans((1..24_000).map(span).collect())
    });
    let inputs = vec![(case.columns[0].clone(), vec![true]); MOST_COLUMNS];
    let volume = transposed(&case.shelf, &inputs, u64::MAX);
    (case, volume)
}

#[test]
fn a_frequent_phrase_is_counted_in_a_field_or_under_a_filter_without_its_set_or_the_map() {
    let ((case, volume), all) = (with_long_sets(|_| "step".into()), Filter::default());
    let errors = Filter { status: Some(Status::Error), ..Filter::default() };
    let service = Filter { service: Some("agent".into()), ..Filter::default() };
    let searches = [("@note:w1", &all), (r#"@remark:"w1 w1""#, &all), ("w1", &errors), ("w1", &service)];
    let searches = searches.map(|(text, filter)| (filter.with_implied(Query::parse(text).unwrap()), filter));
    let expected = searches.each_ref().map(|(query, filter)| {
        assert_eq!(case.check(query, filter, &everything()), [1, 1], "{query}");
        case.count(query, filter, &everything()).0[0]
    });
    let (_, of_set) = case.count_in(&volume, &Query::parse("NOT w1").unwrap(), &all);
    wipe(&case, &["rowmap", "terms", "sets"]);
    for ((query, filter), expected) in searches.into_iter().zip(expected) {
        let (counts, cost) = case.count_in(&volume, &query, filter);
        assert!(
            counts[0] == expected && cost.rounds == 1 && 4 * cost.bytes < of_set.bytes,
            "{query}: {cost:?} {of_set:?}"
        );
    }
}

#[test]
fn a_tally_does_not_count_spans_whose_labels_only_their_rows_tell() {
    let (case, volume) = with_long_sets(|start| "step".repeat(if start.is_multiple_of(100) { 100 } else { 1 }));
    let (query, errors) = (Query::parse("w1").unwrap(), Filter { status: Some(Status::Error), ..Filter::default() });
    assert_eq!(case.check(&query, &errors, &everything()), [1, 1]);
    assert_eq!(case.count_in(&volume, &query, &errors).0[0], case.count(&query, &errors, &everything()).0[0]);
}

#[test]
fn a_field_that_has_both_halves_of_another_fields_passage_does_not_have_it() {
    let all = words(&mut Rng::with_seed(1), 12_000);
    let part = |tokens: Range<usize>| Vec::from_iter(all.split(' ').take(tokens.end).skip(tokens.start)).join(" ");
    let values =
        || vec![text("first", part(0..12_000)), text("second", part(0..10_000)), text("second", part(2000..12_000))];
    let case = Case::new(0, 1, u32::MAX, |_| spans((1..70).map(|start| draft(start, start, values())).collect()));
    let count = |field| {
        let tokens = part(1000..11_000).split(' ').map(String::from).collect();
        let query = Query::Phrase(Phrase::new(Some(Fields::new(field)), tokens));
        case.count_as_if_in_all(&case.volume, 0, &query).0
    };
    assert!(matches!(["first", "second"].map(count), [Some(138), Some(0) | None]));
}

#[test]
fn a_count_of_sets_reads_only_the_secret_of_a_segment_that_is_not_cached() {
    let (case, visible, query) = (conversations(), everything(), Query::parse("w5 NOT w9").unwrap());
    let (expected, warm) = case.count(&query, &Filter::default(), &visible);
    case.shelf.cache_only(Some((case.volume.index, 0..case.volume.index.len)));
    let (counts, cold) =
        case.shelf.measure(case.volume.count(&case.shelf, &query, &Filter::default(), &case.asked(&visible)));
    assert!(expected.iter().all(Option::is_some) && counts.unwrap() == expected);
    assert_eq!((cold.rounds, cold.bytes), (1, warm.bytes + 16 * 16));
}

#[test]
fn no_list_of_a_phrase_is_long_however_frequent_its_parts_are() {
    let value = |rng: &mut Rng| (0..20).map(|_| words(rng, 1) + "to be or not to ").collect::<String>();
    let case = Case::new(0, 2, u32::MAX, |rng| {
        spans((1..1000).map(|start| draft(start, start, vec![text("note", value(rng))])).collect())
    });
    let query = Query::parse(r#""to be or not to w90""#).unwrap();
    assert_eq!(case.check(&query, &Filter::default(), &everything()), [2, 2]);
    let (_, cost) = case.count_in(&case.with_short_blocks(), &query, &Filter::default());
    // Each of its grams of four words but the last has 40,000 positions in a column.
    assert!(cost.bytes < 8000, "{cost:?}");
}

#[test]
fn a_passage_across_a_seam_takes_a_second_round_and_no_text() {
    let case = conversations();
    let value = &case.segments[3].1[2].values.iter().max_by_key(|value| value.spaced.len()).unwrap().spaced;
    let passage = phrase(value.split_whitespace().skip(190).take(80));
    wipe(&case, &["text", "terms", "sets", "rows", "recipes"]);
    let bounds =
        case.shelf.run(case.volume.bounds(&case.shelf, &passage, &Filter::default(), &case.asked(&everything())));
    let open = Vec::from_iter(bounds.unwrap().into_iter().enumerate().filter(|(_, bounds)| *bounds.end() > 0));
    assert!(matches!(&open[..], [(3, bounds)] if *bounds.end() == 2), "{open:?}");
    let (counts, cost) = case.count(&passage, &Filter::default(), &everything());
    assert!(counts.into_iter().eq((0..16).map(|column| Some(if column == 3 { 2 } else { 0 }))));
    assert_eq!(cost.rounds, 2);
}

#[test]
fn bounds_rule_out_a_passage_whose_windows_are_all_there() {
    let passage = Vec::from_iter(prompt().split_whitespace().take(60).map(String::from));
    let variant = |changed: usize| [&passage[..changed], &["other".into()], &passage[changed + 1..]].concat().join(" ");
    let case = Case::new(0, 4, u32::MAX, |_| {
        spans((0..60).map(|at| draft(1, 1 + at as u64, vec![text("note", variant(at))])).collect())
    });
    let (query, visible) = (phrase(&passage), everything());
    let bounds = case.shelf.run(case.volume.bounds(&case.shelf, &query, &Filter::default(), &case.asked(&visible)));
    assert_eq!(bounds.unwrap(), [0..=0, 0..=0, 0..=0, 0..=0]);
}

#[test]
fn boilerplate_with_a_seam_in_a_few_traces_needs_only_shared_text_and_links() {
    let messages = [1, 2, 3].map(|seed| words(&mut Rng::with_seed(seed), 40) + "and so it ends here");
    let case = Case::new(0, 8, u32::MAX, |rng| {
        let first = rng.u64(..1 << 40);
        let span = |trace: u64| {
            // The stream has the last two in this order, and these traces have the other.
            let order = if trace < first + 3 { [1, 2, 0] } else { [0, 1, 2] };
            let own = [&order.map(|at| messages[at].clone())[..], &[words(rng, 2000)]].concat();
            draft(trace, trace, vec![text("input.value", json_array(&own))])
        };
        spans((first..first + 70).map(span).collect())
    });
    let passage = phrase([&messages[1][..], &messages[2]].join(" ").split_whitespace());
    let value = &case.segments[0].1[9].values.iter().max_by_key(|value| value.spaced.len()).unwrap().spaced;
    let unshared = phrase(value.split_whitespace().skip(500).take(90));
    let volume = case.with_short_blocks();
    let [shared, unshared] = [passage, unshared].map(|passage| case.count_as_if_in_all(&volume, 0, &passage));
    assert_eq!([shared.0, unshared.0], [Some(140), Some(1)]);
    assert!(shared.1.rounds == 3 && 4 * shared.1.bytes < unshared.1.bytes, "{shared:?} {unshared:?}");
    assert!(shared.1.requests < 90 / 3, "{shared:?} for 90 words");
}

#[test]
fn a_phrase_that_is_frequent_needs_no_map() {
    // Its words are light, since the first segment has none of them.
    let mut batches = 0..;
    let case = Case::new(0, 3, u32::MAX, |rng| {
        let phrase = if batches.next() < Some(2) { "" } else { "one two three four five " };
        let mut value =
            |start| (0..30).map(|_| words(rng, 3) + if start % 3 == 0 { "" } else { phrase }).collect::<String>();
        spans((1..100).map(|start| draft(start, start, vec![text("note", value(start))])).collect())
    });
    wipe(&case, &["rowmap"]);
    for query in [r#""one two""#, r#""two three four five" NOT "five one""#] {
        let (counts, _) = case.count(&Query::parse(query).unwrap(), &Filter::default(), &everything());
        assert_eq!(counts, [0, 132, 132].map(Some));
    }
}

#[test]
fn columns_are_counted_one_at_a_time_unless_they_wait() {
    let (case, visible, query) = (conversations(), everything(), Query::parse(r#""w1 w2 w1" OR "w30 w1""#).unwrap());
    let (counts, warm) = case.count(&query, &Filter::default(), &visible);
    assert!(counts.iter().all(|count| count.is_some_and(|count| count > 0)));
    case.shelf.cache_only(None);
    let (again, cold) =
        case.shelf.measure(case.volume.count(&case.shelf, &query, &Filter::default(), &case.asked(&visible)));
    assert!(again.unwrap() == counts && cold.rounds <= 6 && cold.memory > 2 * warm.memory, "{warm:?} {cold:?}");
}

#[test]
fn a_few_columns_are_left_to_their_segments_unread() {
    let (case, visible, passage) = (conversations(), everything(), phrase(prompt().split_whitespace()));
    let (shelf, asked) = (&case.shelf, case.asked(&visible));
    let volume = case.with_short_blocks();
    shelf.cache_only(Some((volume.index, 0..volume.index.len)));
    let [one, all] = [1, 16].map(|few| shelf.measure(volume.count(shelf, &passage, &Filter::default(), &asked[..few])));
    assert_eq!((one.0.unwrap(), one.1.requests), (vec![None], 0));
    assert_eq!(all.0.unwrap(), [Some(300); 16]);
}

#[test]
fn a_column_tells_nothing_without_its_segments_secret() {
    let (case, visible, query) = (conversations(), everything(), Query::parse("w40").unwrap());
    let (shelf, (segment, _)) = (&case.shelf, &case.segments[0]);
    let count = |volume: &Volume, segment| {
        shelf
            .run(volume.count(shelf, &query, &Filter::default(), &[Asked { column: 0, segment, visible: &visible }]))
            .unwrap()[0]
    };
    let column = |segment, nonce| {
        shelf.run(Volume::column(shelf, segment, Some(&case.volume), nonce, &mut shelf.output())).unwrap()
    };
    // These two differ only in their secrets.
    let [one, other] = [1, 2].map(|secret| merged(shelf, std::slice::from_ref(segment), Keep::default(), secret));
    let columns = [column(&one, 1), column(&other, 1), column(&one, 2)];
    assert!(count(&case.columns[0], segment).is_some_and(|count| count > 0));
    assert_eq!([count(&columns[0], &one), count(&columns[1], &other)], [count(&case.columns[0], segment); 2]);
    assert_eq!([count(&columns[0], &other), count(&columns[1], &one), count(&case.volume, &one)], [None; 3]);

    // Only the keys and the lengths are the same, and no part of a key's stream is used twice.
    let [ours, theirs, again] = columns.map(|column| shelf.bytes(column.parts[0]));
    for other in [theirs, again] {
        let differences = Vec::from_iter(ours.iter().zip(&other).map(|(a, b)| a ^ b));
        assert_eq!(ours.len(), other.len());
        assert!(5 * differences.iter().filter(|&&byte| byte == 0).count() < ours.len());
        let streams = Vec::from_iter(differences.windows(12).filter(|bytes| !bytes.contains(&0)));
        assert_eq!(streams.len(), std::collections::HashSet::<_>::from_iter(&streams).len());
    }
}

#[test]
fn a_phrase_in_an_alias_is_counted_if_the_spans_have_roles() {
    let span = |start: u64| {
        let event =
            |name: &str| Event { name: name.into(), attributes: vec![text("content", "red fox")], ..Event::default() };
        match start {
            1..4 => draft(start, start, vec![text("input.value", "a red fox")]),
            4..6 => proto::Span { events: vec![event("gen_ai.user.message")], ..draft(start, start, Vec::new()) },
            6 => proto::Span { events: vec![event("gen_ai.choice")], ..draft(start, start, Vec::new()) },
            _ => draft(start, start, vec![text("output.value", "red fox")]),
        }
    };
    let (shelf, visible) = (Shelf::default(), everything());
    for (mut tail, expected) in [(Tail::with_roles(), [Some(5), Some(4)]), (Tail::new(), [None; 2])] {
        shelf.run(tail.append(&spans((1..10).map(span).collect())));
        shelf.run(tail.index());
        let sealed = shelf.run(seal(&tail, &[1], &Keep::default(), &mut shelf.output())).unwrap().segments.remove(0).0;
        let segment = &merged(&shelf, &[sealed], Keep::default(), 1);
        let column = shelf.run(Volume::column(&shelf, segment, None, 1, &mut shelf.output())).unwrap();
        let count = |query| {
            let (query, asked) =
                (Query::parse(query).unwrap().with_mixed_fields(), [Asked { column: 0, segment, visible: &visible }]);
            shelf.run(column.count(&shelf, &query, &Filter::default(), &asked)).unwrap()[0]
        };
        assert_eq!([r#"@input:"red fox""#, "@output:fox"].map(count), expected);
    }
}

#[test]
fn only_a_rare_id_is_left_to_the_segments() {
    let values = |start| vec![text("note", ["w1 internationalizations a1b2c3", "w1"][start as usize % 2])];
    let case = Case::new(0, 1, u32::MAX, |_| spans((1..5).map(|start| draft(1, start, values(start))).collect()));
    let count = |query| case.count(&Query::parse(query).unwrap(), &Filter::default(), &everything()).0[0];
    let queries = ["w1 NOT internationalizations", "w1 NOT counterrevolutionaries", "w1 NOT a1b2c3", "absent a1b2c3"];
    assert_eq!(queries.map(count), [Some(4), Some(8), None, Some(0)]);
}

#[test]
fn a_segment_with_few_ids_has_them_all_in_its_column() {
    let passage = |id| format!("the call {id} has failed for the third time");
    let case = Case::new(0, 1, u32::MAX, |rng| {
        spans(vec![draft(1, 1, vec![text("note", words(rng, 5000) + &passage("a1b2c3"))])])
    });
    let count = |id| case.count(&phrase(passage(id).split(' ')), &Filter::default(), &everything()).0[0];
    assert_eq!(["a1b2c3", "d4e5f6"].map(count), [Some(2), Some(0)]);
}

/// Of so many ids, some have the class of the shared one.
#[test]
fn a_window_of_shared_text_vouches_for_no_other_words() {
    let value = |id: u64| format!("one two three four five id{id}x six seven eight");
    let case = Case::new(0, 1, u32::MAX, |_| {
        spans((1..1500).map(|start| draft(start, start, vec![text("note", value(start.saturating_sub(70)))])).collect())
    });
    for id in 0..1400 {
        let (count, _) = case.count(&phrase(value(id).split(' ')), &Filter::default(), &everything());
        assert!(count[0].is_none_or(|count| count == if id == 0 { 140 } else { 2 }), "{id}: {count:?}");
        assert!(id > 0 || count[0].is_some());
    }
}

#[test]
fn boilerplate_differs_from_a_passage_by_any_one_word() {
    let (case, prompt) = (conversations(), prompt());
    for changed in 0..40 {
        let mut tokens = Vec::from_iter(prompt.split(' ').skip(20).take(40));
        tokens[changed] = if tokens[changed] == "w1" { "w2" } else { "w1" };
        assert_eq!(case.count(&phrase(tokens), &Filter::default(), &everything()).0, [Some(0); 16], "{changed}");
    }
}

#[test]
fn a_volume_spells_no_word() {
    let case = Case::new(0, 1, u32::MAX, |_| {
        spans(vec![draft(1, 1, vec![text("note", "confidential ".repeat(3000) + "zebrafish")])])
    });
    assert_eq!(case.check(&phrase(["confidential", "zebrafish"]), &Filter::default(), &everything()), [1, 1]);
    for bytes in case.volume.objects().map(|object| case.shelf.bytes(object)) {
        assert!(!bytes.windows(5).any(|word| word == b"confi" || word == b"zebra"));
    }
}

#[test]
fn a_column_says_when_its_vocabulary_no_longer_fits() {
    let mut segments = 0..;
    let case = Case::new(0, 3, u32::MAX, |rng| {
        let letter = if segments.next() < Some(4) { "w" } else { "v" };
        spans(
            (1..100)
                .map(|start| draft(start, start, vec![text("note", words(rng, 200).replace('w', letter))]))
                .collect(),
        )
    });
    assert_eq!(Vec::from_iter(case.columns.iter().map(|column| column.is_misfit)), [false, false, true]);
    assert_eq!(case.check(&phrase(["v1", "v1", "v2"]), &Filter::default(), &everything()), [3, 1]);
}

#[test]
fn damaged_bytes_give_an_error_or_an_answer_and_never_a_panic() {
    let is_expected = |error: &Error| matches!(error, Error::Corrupt(_) | Error::UnknownFormat(_) | Error::Outgrown(_));
    let mut errors = 0;
    for seed in seeds(0, 4) {
        let (mut case, visible) = (authored(seed), everything());
        shrunk(seed, || {
            case.shelf.limit_memory(1 << 30);
            let inputs = Vec::from_iter(case.columns.iter().map(|column| (column.clone(), vec![true])));
            let objects = case.volume.objects().chain(case.columns[0].objects()).chain([case.segments[0].0.object]);
            for object in Vec::from_iter(objects).into_iter().cycle().take(150) {
                let sound = case.shelf.bytes(object);
                let mut bytes = sound.to_vec();
                for _ in 0..1 + bytes.len() / [30, 300, 30_000][case.rng.usize(..3)] {
                    bytes[case.rng.usize(..sound.len())] = case.rng.u8(..);
                }
                let queries = [(); 4].map(|()| case.query(1));
                let (shelf, asked, filter) = (&case.shelf, case.asked(&visible), Filter::default());
                shelf.put(object.id, bytes.into());
                let mut outcomes = Vec::new();
                for query in &queries {
                    outcomes.push(shelf.run(case.volume.count(shelf, query, &filter, &asked)).err());
                    outcomes.push(shelf.run(case.volume.bounds(shelf, query, &filter, &asked)).err());
                }
                let like = Some(&case.columns[0]);
                outcomes.push(shelf.run(Volume::column(shelf, asked[0].segment, like, 1, &mut shelf.output())).err());
                outcomes.push(
                    shelf
                        .run(async {
                            let part = Part::plan(shelf, &inputs, u64::MAX).await?.remove(0);
                            let part = part.write(shelf, &inputs, &mut shelf.output()).await?;
                            Part::join(shelf, &inputs, &[part], &mut shelf.output()).await
                        })
                        .err(),
                );
                assert!(outcomes.iter().flatten().all(is_expected), "{outcomes:?}");
                errors += outcomes.iter().flatten().count();
                shelf.put(object.id, sound);
            }
        });
    }
    assert!(errors > 100);
}
