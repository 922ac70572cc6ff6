//! Opens the committed samples of each stored format. If a test here fails, data that users have no longer opens:
//! keep reading the old version, and add samples of the new one.

use bytes::Bytes;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use tidewrack_index::directory::{Directory, Lookup};
use tidewrack_index::{Error, Fingerprint, Keep, Mark, Search, Segment, Source, Tail, merge, stored, v1};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Fields, Query};

use crate::corpus::{attribute, draft, json_array, spans, text, with_resource};
use crate::oracle::{Copy, check, check_fields, everything, phrase};
use crate::shelf::Shelf;

const RECORDS: [&[u8]; 2] = [include_bytes!("../samples/v1-record-0"), include_bytes!("../samples/v1-record-1")];
const SEGMENT: &[u8] = include_bytes!("../samples/v1-segment");
/// The [`Segment`] as the ledger stores it.
const SEGMENT_RECORD: &[u8] = include_bytes!("../samples/v1-segment-record");
/// The same for a segment with lists of pairs.
const PAIRS: &[u8] = include_bytes!("../samples/v1-pairs");
const PAIRS_RECORD: &[u8] = include_bytes!("../samples/v1-pairs-record");

fn record(sample: &[u8]) -> Segment {
    (&postcard::from_bytes::<v1::Segment>(sample).unwrap()).into()
}

/// They use every part of the formats: frames of positions and of text, leads, long tokens, each style of lifted string, numbers and bytes.
fn batches() -> [Vec<Span>; 2] {
    let output: String = (0..300).map(|line| format!("line {line}: the café said \"<ok>\"\n")).collect();
    let quoted = json_array(&["tool".into(), output.clone(), "f".repeat(70), "then more".into()]);
    let noise: String = (1..3_000u64).map(|at| format!("{:05} ", at.pow(5) % 99_991)).collect();
    let first = vec![
        draft(
            1,
            10,
            vec![text("output.value", output), attribute("tokens", Value::IntValue(-42)), text("long", noise)],
        ),
        draft(1, 11, vec![text("input.value", &quoted), attribute("blob", Value::BytesValue(vec![0, 255]))]),
    ];
    let second = vec![
        draft(1, 11, vec![text("input.value", quoted.replace('é', "\\u00e9"))]),
        draft(2, 12, vec![text("input.value", quoted.replace("<ok>", "\\u003cok\\u003e"))]),
    ];
    [spans(first), with_resource(vec![text("host.name", "second host")], second)]
}

fn keep(batches: &[Vec<Span>; 2]) -> Keep {
    Keep { marks: vec![Mark { key: batches[0][1].key, saved: 1, replaced: 2 }], ..Keep::default() }
}

fn copies(batches: &[Vec<Span>; 2]) -> Vec<Copy> {
    batches.iter().zip(1..).flat_map(|(batch, saved)| batch.iter().map(move |span| Copy::new(span, saved))).collect()
}

fn check_answers(shelf: &Shelf, source: Source, copies: &[Copy], snapshot: u64, matches: [usize; 6]) {
    let queries = ["", "\"the café said\"", "\"line 299 the café said ok\"", "@tokens:42", "\"second host\""];
    let queries = queries.map(|query| Query::parse(query).unwrap());
    let visible = tidewrack_index::Visible { snapshot, ..everything() };
    let found = queries.into_iter().chain([phrase(["ok", &"f".repeat(70), "then", "more"])]).map(|query| {
        check(
            shelf,
            source,
            copies,
            &Search { count: true, facets: Some(crate::oracle::breakdown(2)), ..Search::new(query, 10) },
            &visible,
        )
    });
    assert_eq!(found.collect::<Vec<_>>(), matches);
    // Its numbers have no terms that sort.
    for query in
        ["@tokens:<0", "NOT @tokens:>=-42", "@tokens:>-42", "line_299_the_caf*", &format!("ok_{}*", "f".repeat(40))]
    {
        check(
            shelf,
            source,
            copies,
            &Search { count: true, ..Search::new(Query::parse(query).unwrap(), 10) },
            &visible,
        );
    }
    for query in
        ["@span.root:=true NOT @span.status:=error", "@span.trace_id:000*", "@tokens:*", "@input:* NOT @call.model:*"]
    {
        let fields = ["span.duration_ms", "call.tool", "input->a"].map(|name| Fields::parse(name).unwrap());
        let facets = Some(crate::oracle::by_fields(&fields));
        let search = Search::new(Query::parse(query).unwrap().with_mixed_fields(), 10);
        check(shelf, source, copies, &Search { count: true, facets, ..search }, &visible);
    }
    check_fields(shelf, source, copies, &visible);
}

#[test]
fn records_of_each_release_replay() {
    check_replay(RECORDS);
    check_replay([include_bytes!("../samples/v2-record-0"), include_bytes!("../samples/v2-record-1")]);
    check_replay([include_bytes!("../samples/v3-record-0"), include_bytes!("../samples/v3-record-1")]);
    let fourth: [&[u8]; 2] = [include_bytes!("../samples/v4-record-0"), include_bytes!("../samples/v4-record-1")];
    for with_notes in [fourth, [include_bytes!("../samples/v5-record-0"), include_bytes!("../samples/v5-record-1")]] {
        check_replay(with_notes);
        assert_eq!(with_notes.map(Tail::note_of), [b"note 0", b"note 1"]);
    }
}

fn check_replay(records: [&[u8]; 2]) {
    let (shelf, mut tail) = (Shelf::default(), Tail::new());
    records.iter().for_each(|record| shelf.run(tail.replay(record)).unwrap());
    shelf.run(tail.index());
    let copies = copies(&batches());
    check_answers(&shelf, Source::Tail { tail: &tail, saved: &[1, 0] }, &copies[..2], 1, [2, 2, 2, 1, 0, 1]);
    check_answers(&shelf, Source::Tail { tail: &tail, saved: &[0, 2] }, &copies[2..], 2, [2, 2, 2, 0, 2, 2]);
}

#[test]
fn a_version_1_segment_opens_and_is_rewritten_but_never_merged() {
    let (shelf, batches) = (Shelf::default(), batches());
    let segment = record(SEGMENT_RECORD);
    shelf.put(segment.object.id, Bytes::from_static(SEGMENT));
    let copies: Vec<Copy> = copies(&batches).iter().filter_map(|copy| copy.kept(&keep(&batches))).collect();
    let merged = shelf.run(merge(&shelf, std::slice::from_ref(&segment), &Keep::default(), &mut shelf.output()));
    assert!(matches!(merged, Err(Error::UnknownFormat(_))));
    let rewritten =
        shelf.run(Source::Segment(&segment).rewrite(&shelf, &Keep::default(), usize::MAX, &mut shelf.output()));
    for segment in [&segment, &rewritten.unwrap().segments[0].0] {
        check_answers(&shelf, Source::Segment(segment), &copies, 1, [2, 2, 2, 1, 0, 1]);
        check_answers(&shelf, Source::Segment(segment), &copies, 2, [3, 3, 3, 1, 2, 2]);
        let span = &batches[1][1];
        assert_eq!(shelf.run(segment.suspects(&shelf, &[Fingerprint::of(&span.key)])), Ok(vec![0]));
        assert_eq!(shelf.run(segment.standing(&shelf, &[span.key])).unwrap()[0].unwrap().digest, span.digest());
    }
}

#[test]
fn a_large_version_1_segment_is_searched_by_its_words() {
    let (shelf, mut segment) = (Shelf::default(), record(SEGMENT_RECORD));
    shelf.put(segment.object.id, Bytes::from_static(SEGMENT));
    segment.input_bytes = 1 << 30;
    let ask = |query| {
        let search = Search::new(Query::parse(query).unwrap(), 10);
        shelf.run(Source::Segment(&segment).search(&shelf, &search, &everything())).map(|found| found.hits.len())
    };
    assert_eq!(ask(""), Ok(3));
    let (with, without) = (ask("café").unwrap(), ask("NOT café").unwrap());
    assert!(with > 0 && with + without == 3, "{with} {without}");
}

#[test]
fn a_later_version_is_refused_and_not_taken_for_damage() {
    let (shelf, segment) = (Shelf::default(), record(SEGMENT_RECORD));
    shelf.put(segment.object.id, Bytes::from_static(SEGMENT));
    let footer_len = shelf.run(segment.table_sizes(&shelf)).unwrap().pop().unwrap().1 as usize;
    let later = |sample: &[u8], at: usize| Bytes::from([&sample[..at], &[8], &sample[at + 1..]].concat());
    shelf.put(segment.object.id, later(SEGMENT, SEGMENT.len() - footer_len));
    shelf.cache_only(None);
    let read = shelf.run(Source::Segment(&segment).rewrite(&shelf, &Keep::default(), usize::MAX, &mut shelf.output()));
    for error in [read.err(), shelf.run(Tail::new().replay(&later(RECORDS[0], 0))).err()] {
        assert!(matches!(&error, Some(Error::UnknownFormat(cause)) if cause.contains("format 8")), "{error:?}");
    }
}

fn paired_batch() -> Vec<Span> {
    let numbers =
        |step: u64| (0..2000u64).map(|at| format!("{} ", (at + 2000 * step).pow(3) % 99_991 % 5)).collect::<String>();
    spans((1..4).map(|start| draft(1, start, vec![text("note", numbers(start) + &format!("{start} end"))])).collect())
}

#[test]
fn a_version_1_segment_with_grams_opens() {
    let (shelf, segment) = (Shelf::default(), record(PAIRS_RECORD));
    shelf.put(segment.object.id, Bytes::from_static(PAIRS));
    let copies: Vec<Copy> = paired_batch().iter().map(|span| Copy::new(span, 1)).collect();
    let count = |number: u32| {
        let search = Search { count: true, ..Search::new(phrase([number / 25, number / 5 % 5, number % 5]), 1) };
        check(&shelf, Source::Segment(&segment), &copies, &search, &everything())
    };
    assert!((0..125).map(count).all(|matches| matches > 0));
}

/// The second batch replaces the end of the first. Their segment has lists of grams and sets of rows.
fn large_batches() -> [Vec<Span>; 2] {
    let span = |start: u64| {
        let words: String =
            (0..40u64).map(|at| format!("w{} ", (at + 40 * start).pow(3) % 99_991 % (2 + at))).collect();
        draft(start % 9, start, vec![text("note", words), attribute("tokens", Value::IntValue(start as i64 % 50))])
    };
    [spans((1..400).map(span).collect()), spans((390..500).map(span).collect())]
}

/// Their services are too long for every block of rows to have copies.
fn long_services() -> Vec<Span> {
    let of_service = |service: u64| {
        let name = text("service.name", format!("service{service} {}", "long ".repeat(600)));
        with_resource(vec![name], (0..150).map(|at| draft(at % 7, 1 + service + 12 * at, Vec::new())).collect())
    };
    (0..12).flat_map(of_service).collect()
}

/// Puts the small and the large segment of a format on a shelf, with their directory.
macro_rules! shelved {
    ($format:literal) => {{
        let shelf = Shelf::default();
        let [small, large] = [shelved!(shelf, $format, "segment", Segment), shelved!(shelf, $format, "large", Segment)];
        let directory = shelved!(shelf, $format, "directory", Directory);
        (shelf, [small, large], directory)
    }};
    ($shelf:ident, $format:literal, $name:literal, $kind:ty) => {{
        let record = include_bytes!(concat!("../samples/v", $format, "-", $name, "-record"));
        let record: $kind = stored::in_format($format, || postcard::from_bytes(record)).unwrap();
        $shelf.put(record.object.id, Bytes::from_static(include_bytes!(concat!("../samples/v", $format, "-", $name))));
        record
    }};
}

#[test]
fn segments_and_directories_of_later_releases_are_searched_and_merged() {
    for (shelf, segments, directory) in [shelved!(2), shelved!(3), shelved!(4), shelved!(5)] {
        check_directory(&shelf, &directory);
        check_segments(shelf, segments);
    }
}

#[test]
fn rows_that_point_to_the_services_of_other_blocks_are_searched_and_merged() {
    let shelf = Shelf::default();
    let segment = shelved!(shelf, 4, "services", Segment);
    let merged = shelf.run(merge(&shelf, std::slice::from_ref(&segment), &Keep::default(), &mut shelf.output()));
    let copies: Vec<Copy> = long_services().iter().map(|span| Copy::new(span, 1)).collect();
    for segment in [&segment, &merged.unwrap().segments[0].0] {
        for (query, matches) in [("", 1800), ("service11", 150)] {
            let facets = Some(crate::oracle::breakdown(500));
            let search = Search { count: true, facets, ..Search::new(Query::parse(query).unwrap(), 30) };
            assert_eq!(check(&shelf, Source::Segment(segment), &copies, &search, &everything()), matches);
        }
    }
}

fn check_segments(shelf: Shelf, [small, large]: [Segment; 2]) {
    let (batches, large_batches) = (batches(), large_batches());
    let merged = |inputs: &[Segment]| {
        let keep = Keep { gram_bytes: Some(1 << 20), ..Keep::default() };
        shelf.run(merge(&shelf, inputs, &keep, &mut shelf.output())).unwrap().segments.remove(0).0
    };
    let mut copies: Vec<Copy> = copies(&batches).iter().filter_map(|copy| copy.kept(&keep(&batches))).collect();
    for segment in [&small, &merged(std::slice::from_ref(&small))] {
        check_answers(&shelf, Source::Segment(segment), &copies, 1, [2, 2, 2, 1, 0, 1]);
        check_answers(&shelf, Source::Segment(segment), &copies, 2, [3, 3, 3, 1, 2, 2]);
        let span = &batches[1][1];
        assert_eq!(shelf.run(segment.suspects(&shelf, &[Fingerprint::of(&span.key)])), Ok(vec![0]));
        assert_eq!(shelf.run(segment.standing(&shelf, &[span.key])).unwrap()[0].unwrap().digest, span.digest());
    }

    let marks = large_batches[0][389..].iter().map(|span| Mark { key: span.key, saved: 3, replaced: 4 }).collect();
    let keep = Keep { marks, ..Keep::default() };
    let of_large = large_batches.iter().zip(3..).flat_map(|(batch, saved)| batch.iter().map(move |it| (it, saved)));
    let of_large: Vec<Copy> = of_large.filter_map(|(span, saved)| Copy::new(span, saved).kept(&keep)).collect();
    copies.extend(of_large.iter().cloned());
    for (segment, copies) in [(&large, &of_large), (&merged(&[small, large.clone()]), &copies)] {
        for query in ["w1", "\"w1 w0\"", "\"w0 w1 w2\"", "w30 NOT w20", "@note:w35 OR \"w3 w3\"", "@tokens:>40"] {
            for (snapshot, facets) in [(3, None), (4, None), (4, Some(crate::oracle::breakdown(2)))] {
                let search = Search { count: true, facets, ..Search::new(Query::parse(query).unwrap(), 10) };
                let visible = tidewrack_index::Visible { snapshot, ..everything() };
                assert!(check(&shelf, Source::Segment(segment), copies, &search, &visible) > 0, "{query}");
            }
        }
    }
}

fn check_directory(shelf: &Shelf, directory: &Directory) {
    let copy = Copy::new(&large_batches()[0][7], 3);
    let note = copy.values.iter().find(|value| value.field == "note").unwrap();
    let passage = format!("\"{}\"", note.spaced);
    for (query, columns) in [
        ("\"line 299 the café said ok\"", [true, false]),
        (&passage, [false, true]),
        ("absent", [false; 2]),
        ("café OR w30", [true; 2]),
    ] {
        let query = Query::parse(query).unwrap();
        assert_eq!(
            shelf.run(directory.candidates(shelf, &Lookup::new(&query, None).unwrap())).unwrap(),
            columns,
            "{query:?}"
        );
    }
}
