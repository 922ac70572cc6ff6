//! Conditions and measures on short values, which a segment answers from its sheet.

mod tools;

use fastrand::Rng;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, KeyValue, any_value::Value};
use tidewrack_index::directory::{Directory, Lookup};
use tidewrack_index::{
    Breakdown, Dimension, Filter, Grouping, Keep, Order, Part, Search, Segment, Sighting, Sightings, Source, merge,
    seal, with_shrunk_thresholds,
};
use tidewrack_spans::SpanId;
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Fields, Query};

use crate::corpus::{attribute, draft, prose, sealed, spans, tail_of, text, with_resource};
use crate::exact::seeds;
use crate::oracle::{Copy, by_fields, check, everything};
use crate::shelf::Shelf;

const KEYS: [&str; 7] = ["user", "cost", "host", "session.id", "gen_ai.conversation.id", "status.message", "rare"];
const TEXTS: [&str; 9] = ["red", "Red", "red fox", "", "7", "7.0", "true", r"one\ntwo", "--"];

fn any<T: Clone>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())].clone()
}

fn value(rng: &mut Rng, depth: u8) -> Value {
    match rng.u8(..24) {
        0 => Value::StringValue("red ".repeat(any(rng, &[63, 64, 65, 500]))),
        1 => Value::BoolValue(rng.bool()),
        2 if depth == 0 => {
            let values = (0..any(rng, &[0, 2, 3, 9, 20])).map(|_| AnyValue { value: Some(value(rng, 1)) });
            Value::ArrayValue(ArrayValue { values: values.collect() })
        }
        3..7 => Value::IntValue(rng.i64(-2..9)),
        7..10 => Value::DoubleValue(any(rng, &[7.0, 0.5, -2.25, 0.0, f64::NAN])),
        _ => Value::StringValue(any(rng, &TEXTS).into()),
    }
}

fn attributes(rng: &mut Rng, keys: &[&str], most: u8) -> Vec<KeyValue> {
    (0..rng.u8(..=most)).map(|_| attribute(any(rng, keys), value(rng, 0))).collect()
}

fn batch(rng: &mut Rng, first: u64) -> Vec<Span> {
    let keys = &KEYS[..rng.usize(3..=KEYS.len())];
    let of_resource = |part: u64| {
        let starts = (first + part..first + 90).step_by(3);
        let drafts = starts.map(|start| draft(rng.u64(..9), start, attributes(rng, keys, 4))).collect();
        with_resource(attributes(rng, &keys[2..], 2), drafts)
    };
    (0..3).flat_map(of_resource).collect()
}

fn query(rng: &mut Rng, depth: u8) -> String {
    let field = if rng.u8(..6) == 0 { "session" } else { any(rng, &KEYS) };
    match rng.u8(..if depth == 0 { 9 } else { 13 }) {
        0 => format!("@{field}:*"),
        1 | 2 => {
            format!("@{field}:{}{}", any(rng, &[">", ">=", "<", "<="]), any(rng, &["7", "0.5", "-2", "0", "8", "99"]))
        }
        3 | 4 => format!("@{field}:={}", any(rng, &["7", "7.0", "0.5", "-2", "0", "true", "red"])),
        5 | 6 => format!("@{field}:=\"{}\"", any(rng, &TEXTS).replace('\\', "\\\\")),
        7 => format!("@{field}:REGEX(\"{}\")", any(rng, &["^red$", "d f", "7", "^$", "two"])),
        8 => any(rng, &["fox", "red", "two"]).into(),
        9 => format!("NOT {}", query(rng, depth - 1)),
        10 | 11 => format!("({} {})", query(rng, depth - 1), query(rng, depth - 1)),
        _ => format!("({} OR {})", query(rng, depth - 1), query(rng, depth - 1)),
    }
}

fn search(rng: &mut Rng) -> Search {
    let facets = rng.bool().then(|| {
        let fields = [any(rng, &KEYS), any(rng, &["session", "host", "absent", "span.trace_id"]), any(rng, &KEYS)];
        Breakdown { trace: Some(Default::default()), ..by_fields(&fields.map(Fields::unquoted)) }
    });
    let text = if facets.is_some() && rng.bool() { String::new() } else { query(rng, 2) };
    Search {
        filter: Filter { start: any(rng, &[0, 0, 130]), end: any(rng, &[None, None, Some(170)]), ..Filter::default() },
        facets,
        count: rng.bool(),
        snippets: true,
        ..Search::new(Query::parse(&text).unwrap().with_mixed_fields(), any(rng, &[0, 3, 20]))
    }
}

fn merged(shelf: &Shelf, inputs: &[Segment], keep: &Keep) -> Segment {
    shelf.run(merge(shelf, inputs, keep, &mut shelf.output())).unwrap().segments.remove(0).0
}

#[test]
fn seals_and_merges_of_any_formats_agree_with_the_oracle() {
    let mut matched = 0;
    for seed in seeds(0, 24) {
        println!("seed {seed}");
        let (shelf, rng) = (Shelf::default(), &mut Rng::with_seed(seed));
        let (mut copies, mut inputs) = (Vec::new(), Vec::new());
        for saved in 1..=3 {
            let mut batch = batch(rng, 50 * saved);
            batch.retain(|span| copies.iter().all(|it: &Copy| it.span.key != span.key));
            copies.extend(batch.iter().map(|span| Copy::new(span, saved)));
            let (tail, keep) = (tail_of(&shelf, &[batch]).0, Keep { has_parts: rng.u8(..6) > 0, ..Keep::default() });
            let sealing = || shelf.run(seal(&tail, &[saved], &keep, &mut shelf.output()));
            inputs.push(with_shrunk_thresholds(rng.u64(..), sealing).unwrap().segments.remove(0).0);
        }
        let deleted = Vec::from_iter(rng.bool().then(|| copies[0].span.key.trace));
        let keep = Keep { deleted, retain_from: any(rng, &[0, 70]), ..Keep::default() };
        let first = with_shrunk_thresholds(rng.u64(..), || merged(&shelf, &inputs[..2], &keep));
        let all = with_shrunk_thresholds(rng.u64(..), || merged(&shelf, &[first, inputs[2].clone()], &keep));
        let kept = Vec::from_iter(copies.iter().filter_map(|copy| copy.kept(&keep)));
        copies.retain(|copy| copy.saved == 1);
        for _ in 0..100 {
            let search = search(rng);
            for (segment, copies) in [(&inputs[0], &copies), (&all, &kept)] {
                let check = || check(&shelf, Source::Segment(segment), copies, &search, &everything());
                matched += usize::from(with_shrunk_thresholds(rng.u64(..), check) > 0);
            }
        }
    }
    assert!(matched > 2000, "{matched}");
}

/// Spans with long conversations, and short values between them.
fn conversations(starts: std::ops::Range<u64>) -> Vec<Span> {
    let span = |start: u64| {
        let (user, cost) = (format!("user-{}", start % 50), Value::DoubleValue((start % 100) as f64 / 4.0));
        let big = attribute("big", Value::IntValue((1 << 60) + start as i64 % 3));
        draft(
            start / 10,
            start,
            vec![text("note", prose(start, 4000)), text("user", user), attribute("cost", cost), big],
        )
    };
    spans(starts.map(span).collect())
}

#[test]
fn conditions_and_measures_take_one_round_and_leave_text_rows_and_recipes_unread() {
    let shelf = Shelf::default();
    let inputs = [sealed(&shelf, conversations(0..1500), 1), sealed(&shelf, conversations(1500..3000), 2)];
    let [new, old] = [true, false].map(|has_parts| merged(&shelf, &inputs, &Keep { has_parts, ..Keep::default() }));
    assert!(new.parts.has(Part::Sheet) && !old.parts.has(Part::Sheet));
    let count = |text: &str| Search { count: true, ..Search::new(Query::parse(text).unwrap().with_mixed_fields(), 0) };
    let by_user = Grouping {
        by: vec![Dimension::Fields(Fields::new("user"))],
        numbers: vec![(Fields::new("cost"), false)],
        ..Grouping::default()
    };
    let by_trace = Breakdown { trace: Some(Default::default()), room: usize::MAX, ..Breakdown::default() };
    for (search, total, rounds) in [
        (count("@user:=user-7"), 60, 1),
        (count("@cost:>=20 @user:*"), 600, 1),
        (count("@cost:>25"), 0, 0),
        (count("@big:>1152921504606846977"), 1000, 1),
        (count("@big:=1152921504606846977"), 1000, 1),
        (Search { facets: Some(Breakdown::of([by_user], usize::MAX)), ..count("") }, 3000, 1),
        (Search { facets: Some(by_trace), ..count("") }, 3000, 1),
    ] {
        let [(found, cost), (expected, _)] = [&new, &old].map(|segment| {
            shelf.cache_essentials(segment);
            shelf.measure(Source::Segment(segment).search(&shelf, &search, &everything()))
        });
        assert_eq!((found.as_ref().unwrap().total, &found), (total, &expected), "{}", search.query);
        assert!(cost.rounds <= rounds && cost.bytes < 12_000, "{}: {cost:?}", search.query);
    }
}

#[test]
fn a_page_or_a_rare_word_spares_most_of_a_column_of_ids() {
    let (shelf, rng) = (Shelf::default(), &mut Rng::with_seed(1));
    let span = |start: u64| {
        let word = if start == 777 { "zebra" } else { "ant" };
        draft(start / 10, start, vec![text("request", format!("req_{:032x}", rng.u128(..))), text("word", word)])
    };
    let segment = sealed(&shelf, spans((0..100_000).map(span).collect()), 1);
    let segment = merged(&shelf, &[segment], &Keep::default());
    let cost = |text: &str, limit: usize, expected: usize| {
        let search =
            Search { count: limit == 0, ..Search::new(Query::parse(text).unwrap().with_mixed_fields(), limit) };
        shelf.cache_essentials(&segment);
        let (found, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &search, &everything()));
        assert_eq!(found.map(|found| found.total as usize + found.hits.len()), Ok(expected), "{text}");
        cost.bytes
    };
    let all = cost(r#"@request:REGEX("^req_[0-9a-f]+$")"#, 0, 100_000);
    assert!(cost(r#"@request:REGEX("_[0-9a-f]+$")"#, 20, 20) < all / 2);
    assert!(cost("@request:*", 20, 20) < all / 2);
    assert!(cost(r#"zebra @request:REGEX("_[0-9a-f]+$")"#, 0, 1) < all / 4);
}

#[test]
fn a_key_that_starts_like_a_roles_field_is_a_key_like_any_other() {
    let (shelf, keys) = (Shelf::default(), ["\u{ffff}\0icontent", "\u{ffff}\0?i", "\u{ffff}\0=\u{ffff}\0x"]);
    let mut asked = draft(9, 9, vec![text("content", "fox")]);
    asked.name = "gen_ai.user.message".into();
    let odd =
        |at: usize| draft(1, at as u64, vec![text(keys[at], "fox"), attribute(keys[at], Value::DoubleValue(0.5))]);
    let batch = spans((0..3).map(odd).chain([asked]).collect());
    let tail = tail_of(&shelf, &[batch]).0;
    let segment = shelf.run(seal(&tail, &[1], &Keep::default(), &mut shelf.output())).unwrap().segments.remove(0).0;
    assert!(segment.parts.has(Part::Roles));
    for source in [Source::Tail { tail: &tail, saved: &[1] }, Source::Segment(&segment)] {
        let starts = |text: &str| {
            let search = Search::new(Query::parse(text).unwrap().with_mixed_fields(), 9);
            let hits = shelf.run(source.search(&shelf, &search, &everything())).unwrap().hits;
            Vec::from_iter(hits.iter().map(|hit| hit.key.start))
        };
        assert_eq!(starts("@input:fox"), [9]);
        let names = shelf.run(source.fields(&shelf, &everything(), 0, "", usize::MAX)).unwrap().into_page().0;
        for (key, start) in keys.into_iter().zip(0..) {
            assert!(names.iter().any(|(name, _)| name == key));
            for condition in ["fox", "*", "=fox", ">0.25"] {
                assert_eq!(starts(&format!("@\"{key}\":{condition}")), [start], "{condition}");
            }
        }
    }
}

#[test]
fn sightings_have_each_traces_first_start_in_either_order() {
    let shelf = Shelf::default();
    let segment = sealed(&shelf, conversations(0..300), 1);
    for (order, offset) in [(Order::Oldest, 0), (Order::Newest, 9)] {
        let sightings = Some(Sightings { first: Sighting::default(), order });
        let facets = Some(Breakdown { sightings, room: usize::MAX, ..Breakdown::default() });
        let search = Search { facets, ..Search::new(Query::And(Vec::new()), 0) };
        let found = shelf.run(Source::Segment(&segment).search(&shelf, &search, &everything())).unwrap();
        let starts = found.facets.sightings.into_page().0.into_iter().map(|(sighting, _)| sighting.start);
        assert!(starts.eq((0..30).map(|trace| 10 * trace + offset)));
    }
}

#[test]
fn a_rewrite_leaves_no_value_or_bound_of_a_deleted_trace() {
    const SECRET: f64 = 987_654.321;
    let shelf = Shelf::default();
    let span = |trace: u64, user: &str, cost| {
        draft(trace, trace, vec![text("user", user), attribute("cost", Value::DoubleValue(cost))])
    };
    let batch = spans(vec![span(1, "ann", 1.0), span(2, "q8Zk3vXw", SECRET), span(3, "bob", 2.0)]);
    let (deleted, before) = (vec![batch[1].key.trace], sealed(&shelf, batch, 1));
    let after = merged(&shelf, std::slice::from_ref(&before), &Keep { deleted, ..Keep::default() });
    // So few entries are stored as they are.
    let has = |segment: &Segment, bytes: &[u8]| {
        let hot = shelf.bytes(segment.object).slice(segment.hot().start as usize..);
        hot.windows(bytes.len()).filter(|it| *it == bytes).count()
    };
    assert_eq!([has(&before, b"q8Zk3vXw"), has(&before, &SECRET.to_le_bytes())], [1, 2]);
    assert_eq!([has(&after, b"q8Zk3vXw"), has(&after, &SECRET.to_le_bytes()), has(&after, b"bob")], [0, 0, 1]);
}

#[test]
fn a_spans_id_rules_out_the_segments_that_list_others() {
    let shelf = Shelf::default();
    let batch = |first: u64| spans((first..first + 100).map(|at| draft(1, at, Vec::new())).collect());
    let seal_of = |first: u64, has_parts: bool| {
        let (tail, keep) = (tail_of(&shelf, &[batch(first)]).0, Keep { has_parts, ..Keep::default() });
        shelf.run(seal(&tail, &[1], &keep, &mut shelf.output())).unwrap().segments.remove(0)
    };
    let (old, new, other) = (seal_of(100, false), seal_of(200, true), seal_of(300, true));
    let inputs = [old.0, new.0];
    let both = shelf.run(merge(&shelf, &inputs, &Keep::default(), &mut shelf.output())).unwrap().segments.remove(0);
    let columns = [old.1, new.1, other.1, both.1].map(|filter| (filter, vec![true]));
    let directory = shelf.run(Directory::merge(&shelf, &columns, &mut shelf.output())).unwrap();
    let passes = |span: SpanId| {
        let lookup = Lookup::new(&Query::And(Vec::new()), &Filter { span: Some(span), ..Filter::default() }).unwrap();
        shelf.run(directory.candidates(&shelf, &lookup)).unwrap()
    };
    assert_eq!(passes(batch(100)[0].key.span), [true, false, false, true]);
    assert_eq!(passes(batch(300)[99].key.span), [true, false, true, false]);
    assert_eq!(passes(batch(400)[0].key.span), [true, false, false, false]);
}
