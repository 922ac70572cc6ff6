//! Patterns that are tried on pieces: across seams, in both readings, and by the list of words.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use regex::Regex;
use tidewrack_index::{
    Breakdown, Dimension, Grouping, Io, Keep, Part, Scalar, Search, Segment, Source, merge, with_shrunk_thresholds,
};
use tidewrack_spans::otlp::{self, Span};
use tidewrack_spans::query::{Fields, Query};
use tidewrack_spans::text::{Mode, Reading, Tokenizer, cut};

use crate::corpus::{attribute, draft, json_array, prose, sealed, spans, tail_of, text, with_resource};
use crate::exact::seeds;
use crate::oracle::{Copy, check, everything};
use crate::shelf::{Cost, Shelf};

const BETWEEN: [&str; 24] = [
    " ", " ", " ", "\n", "-", "_", ", ", "\"", "\\", "\\n", "\\\\", "\\'", "@", ".", "中", "é", "e\u{301}", "ſ",
    "\u{212a}", "๓", "\x1b[31m", "", "", "\\u0041",
];

fn any_text(rng: &mut Rng, words: usize) -> String {
    let word = |rng: &mut Rng| match rng.u8(..40) {
        0 => format!("{:x}Z{:x}", rng.u128(..), rng.u64(..)),
        1 => ["=-", "_", "中文", "\\"][rng.usize(..4)].repeat(rng.usize(..700)),
        2..14 => rng.u16(..).to_string(),
        _ => String::from_iter((0..rng.usize(1..7)).map(|_| char::from(*rng.choice(b"abcdeksKST").unwrap()))),
    };
    (0..words).map(|_| word(rng) + BETWEEN[rng.usize(..BETWEEN.len())]).collect()
}

/// Values that share their stretches in several orders, bare and inside JSON.
pub fn any_values(rng: &mut Rng) -> Vec<String> {
    let pool = Vec::from_iter([1, 2, 3, 8, 60, 60, 70, 80, 300, 400].map(|words| any_text(rng, words)));
    let value = |_| {
        let parts = Vec::from_iter((0..rng.usize(1..4)).map(|_| rng.choice(&pool).unwrap().clone()));
        match rng.u8(..5) {
            0 | 1 => parts.concat(),
            2 | 3 => json_array(&parts),
            _ => json_array(&[json_array(&parts), parts[0].clone()]),
        }
    };
    (0..30).map(value).collect()
}

/// Some text near a seam or an end of a value, in either reading, with parts of it made vaguer.
pub fn any_pattern(rng: &mut Rng, value: &str) -> String {
    let (mut seams, mut decoded, reading) = (vec![0], String::new(), Reading::BOTH[rng.usize(..2)]);
    cut(value, |piece, mode| {
        Tokenizer::new().decode(&value[piece], mode.read_as(reading), &mut decoded);
        seams.push(decoded.len());
    });
    seams.push(rng.usize(..=decoded.len()));
    decoded.clear();
    Tokenizer::new().decode(value, Mode::of_whole(value).read_as(reading), &mut decoded);
    let (seam, reach) = (rng.choice(seams).unwrap(), [3, 8, 20][rng.usize(..3)]);
    let [start, end] = [seam.saturating_sub(rng.usize(..reach)), seam + rng.usize(..reach)];
    let mut pattern = ["", "", "", "(?i)", r"\b", "^", "(?m)^", r"\B"][rng.usize(..8)].to_owned();
    for c in decoded[decoded.floor_char_boundary(start)..decoded.floor_char_boundary(end)].chars() {
        let literal = format!("\\x{{{:x}}}", u32::from(c));
        pattern += &match rng.u8(..36) {
            0 => ["(?s:.)", "(?s:.{0,40})", "[^q]+", r"\S"][rng.usize(..4)].into(),
            1 => literal + ["?", "+", "*", "{1,3}"][rng.usize(..4)],
            2 => format!("(?:{literal}|zz )"),
            3 => format!(r"{literal}\b"),
            4..12 if c.is_numeric() => [r"\d", "[0-9]", r"\w"][rng.usize(..3)].into(),
            _ => literal,
        };
    }
    pattern + ["", "", "", "", r"\b", "$", "(?m)$"][rng.usize(..7)]
}

pub fn spans_of(rng: &mut Rng, values: &[String]) -> Vec<Span> {
    let span = |(start, value): (u64, &String)| {
        let number = attribute("note", Value::IntValue(rng.i64(-99_999..99_999)));
        draft(start % 7, start, vec![text(["input.value", "output.value"][rng.usize(..2)], value), number])
    };
    with_resource(vec![text("note", &values[0])], (1..).zip(&values[1..]).map(span).collect())
}

fn merged(shelf: &Shelf, batches: &[Vec<Span>], keep: &Keep) -> Segment {
    let inputs = Vec::from_iter(batches.iter().map(|batch| sealed(shelf, batch.clone(), 1)));
    shelf.run(merge(shelf, &inputs, keep, &mut shelf.output())).unwrap().segments.remove(0).0
}

fn parsed(query: &str) -> Query {
    Query::parse(query).unwrap().with_mixed_fields()
}

#[test]
fn patterns_have_the_matches_of_a_scan_across_seams_and_in_both_readings() {
    let (mut listed, mut matched) = (0, 0);
    for seed in seeds(0, 24) {
        with_shrunk_thresholds(seed, || {
            let (shelf, rng) = (Shelf::default(), &mut Rng::with_seed(seed));
            let values = any_values(rng);
            let mut first = spans_of(rng, &values);
            first.truncate(if seed % 2 == 0 { usize::MAX } else { 0 });
            let later = |(start, value)| draft(9, start, vec![text("output.value", value)]);
            let batches = [first, spans((100..).zip(&values).map(later).collect())];
            let batches = &batches[usize::from(batches[0].is_empty())..];
            let copies = Vec::from_iter(batches.iter().flatten().map(|span| Copy::new(span, 1)));
            let keep =
                Keep { has_parts: seed % 4 != 3, gram_bytes: (seed % 3 == 0).then_some(1 << 20), ..Keep::default() };
            let ((tail, _), segment) = (tail_of(&shelf, batches), merged(&shelf, batches, &keep));
            listed += usize::from(segment.parts.has(Part::Words));
            for _ in 0..120 {
                let mut leaf = || {
                    let (value, field) = (rng.choice(&values).unwrap(), ["", "", "@output:", "@note:"][rng.usize(..4)]);
                    format!("{field}REGEX(\"{}\")", any_pattern(rng, value))
                };
                let (a, b) = (leaf(), leaf());
                let query = [a.clone(), a.clone(), format!("{a} OR {b}"), format!("{a} NOT {b}")];
                let limit = [0, 0, 3][rng.usize(..3)];
                let search = Search { count: limit == 0, ..Search::new(parsed(&query[rng.usize(..4)]), limit) };
                for source in [Source::Tail { tail: &tail, saved: &[1, 1][..batches.len()] }, Source::Segment(&segment)]
                {
                    matched += usize::from(check(&shelf, source, &copies, &search, &everything()) > 0);
                }
            }
        });
    }
    assert!(listed > 3 && matched > 1000, "{listed} lists, {matched} searches with a match");
}

/// A pattern's values in a copy, by the `regex` crate.
fn extracted(copy: &Copy, source: &Fields, regex: &Regex) -> Vec<String> {
    let mut values = Vec::new();
    copy.pick(source, |_, value| {
        if let otlp::Value::Text { text, .. } = value {
            let mut decoded = String::new();
            Tokenizer::new().decode(text, Mode::of_whole(text), &mut decoded);
            let found = regex.captures_iter(&decoded).filter_map(|it| it.get(regex.captures_len() - 1));
            values.extend(found.filter(|it| !it.is_empty()).map(|it| it.as_str().to_owned()));
        }
    });
    values
}

fn count_by(fields: &Fields) -> Search {
    let facets = Some(Breakdown::of([Grouping::by([Dimension::Fields(fields.clone())])], 64 << 20));
    Search { facets, ..Search::new(parsed(""), 0) }
}

/// How many spans have each key, and how many have none.
fn counted(shelf: &Shelf, source: Source, fields: &Fields) -> BTreeMap<Option<String>, u64> {
    let mut found = shelf.run(source.search(shelf, &count_by(fields), &everything())).unwrap().facets.groups;
    let groups = found.pop().map(|groups| groups.into_groups().unwrap()).unwrap_or_default();
    groups.into_iter().map(|(key, group)| (key.parts().next().flatten().map(Scalar::of_key), group.spans)).collect()
}

#[test]
fn extracted_values_are_those_of_a_scan_across_seams() {
    let (mut values_found, general) =
        (0, [r"\d+ \w+", r"(\w+)@", r"(?s)a.{0,200}", r"(?s)ke(.*)Z", r"\b\w{4}\b", "^..", r"\d*", "true"]);
    for seed in seeds(0, 24) {
        with_shrunk_thresholds(seed, || {
            let (shelf, rng) = (Shelf::default(), &mut Rng::with_seed(seed));
            let values = any_values(rng);
            let odd = vec![
                attribute("note", Value::BoolValue(true)),
                text("output.value", &values[1]),
                text("output.value", &values[2]),
            ];
            let batches =
                [spans_of(rng, &values), spans(vec![draft(9, 100, odd), draft(9, 101, vec![text("note", "true")])])];
            let copies = Vec::from_iter(batches.iter().flatten().map(|span| Copy::new(span, 1)));
            let keep = Keep { has_parts: seed % 4 != 3, ..Keep::default() };
            let ((tail, _), segment) = (tail_of(&shelf, &batches), merged(&shelf, &batches, &keep));
            for at in 0..60 {
                let value = rng.choice(&values).unwrap();
                let pattern = general.get(at).map_or_else(|| any_pattern(rng, value), |&it| it.into());
                let fields =
                    Fields::parse(&format!("{}~\"{pattern}\"", ["", "", "output", "note"][rng.usize(..4)])).unwrap();
                assert!(fields.compile().all(|step| step.is_ok()));
                let (regex, mut expected) = (Regex::new(&pattern).unwrap(), BTreeMap::new());
                for copy in &copies {
                    let own = BTreeSet::from_iter(extracted(copy, fields.source(), &regex));
                    let shown = |text: &String| match Scalar::of(otlp::Value::Text { text, at: 0 }) {
                        Scalar::Text(text) => Some(text),
                        _ => None,
                    };
                    let keys = own.iter().map(shown).chain(own.is_empty().then_some(None));
                    keys.for_each(|key| *expected.entry(key).or_default() += 1);
                    values_found += own.len();
                }
                // Long texts that are cut alike are counted apart.
                expected.retain(|key, _| key.as_ref().is_none_or(|key| key.len() <= 2000));
                for source in [Source::Tail { tail: &tail, saved: &[1, 1] }, Source::Segment(&segment)] {
                    let mut got = counted(&shelf, source, &fields);
                    got.retain(|key, _| key.as_ref().is_none_or(|key| key.len() <= 2000));
                    assert!(
                        got == expected,
                        "seed {seed}, {fields}: {:?}",
                        got.iter().zip(&expected).find(|(a, b)| a != b)
                    );
                }
            }
        });
    }
    assert!(values_found > 10_000, "{values_found}");
}

#[test]
fn counting_by_a_rare_pattern_reads_little_text() {
    let shelf = Shelf::default();
    let ((segment, _), fields) =
        (haystack(&shelf, &Keep::default()), Fields::parse(r#"~"ConnectionReset([A-Z]\w+)""#).unwrap());
    shelf.cache_essentials(&segment);
    let cost = shelf.measure(Source::Segment(&segment).search(&shelf, &count_by(&fields), &everything())).1;
    assert!(cost.bytes < text_bytes(&shelf, &segment) / 10, "{cost:?}");
    assert_eq!(counted(&shelf, Source::Segment(&segment), &fields), [(None, 4999), (Some("Error".into()), 1)].into());
}

/// 10 MB of text in 5,000 spans, of which a few have something to find.
fn haystack(shelf: &Shelf, keep: &Keep) -> (Segment, Vec<Copy>) {
    let span = |at: u64| {
        let needle = match at {
            7 => "a ConnectionResetError".into(),
            900 => format!("{0}ConnectionReset{0}", "x".repeat(20)),
            1800 => "connectionreset, and card 4111 1111 1111 1111".into(),
            _ => String::new(),
        };
        draft(at, at + 1, vec![text("note", prose(at, 2000) + &needle)])
    };
    let batch = spans((0..5000).map(span).collect());
    (merged(shelf, std::slice::from_ref(&batch), keep), batch.iter().map(|span| Copy::new(span, 1)).collect())
}

fn cost(
    shelf: &Shelf,
    (segment, copies): &(Segment, Vec<Copy>),
    query: &str,
    (limit, matches): (usize, usize),
) -> Cost {
    let search = Search { count: limit == 0, ..Search::new(parsed(query), limit) };
    assert_eq!(check(shelf, Source::Segment(segment), copies, &search, &everything()), matches, "{query}");
    shelf.cache_essentials(segment);
    shelf.measure(Source::Segment(segment).search(shelf, &search, &everything())).1
}

fn text_bytes(shelf: &Shelf, segment: &Segment) -> u64 {
    shelf.run(segment.table_sizes(shelf)).unwrap().into_iter().find(|(table, _)| table == "text").unwrap().1
}

#[test]
fn a_rare_substring_reads_the_list_of_words_and_little_text() {
    let shelf = Shelf::default();
    let held = haystack(&shelf, &Keep::default());
    for (query, matches) in [(r#"REGEX("nnectionReset")"#, 2), (r#"REGEX("(?i)zqxjk")"#, 0)] {
        let count = cost(&shelf, &held, query, (0, matches));
        assert!(count.bytes < text_bytes(&shelf, &held.0) / 20 && count.rounds <= 6, "{query}: {count:?}");
        let page = cost(&shelf, &held, query, (20, matches));
        assert!(page.bytes < text_bytes(&shelf, &held.0) / 8, "{query}: {page:?}");
    }
}

#[test]
fn patterns_share_one_pass_and_a_page_of_a_common_one_makes_none() {
    let shelf = Shelf::default();
    let held = haystack(&shelf, &Keep { has_parts: false, ..Keep::default() });
    let one = cost(&shelf, &held, r#"REGEX("\b(\d{4} ){3}\d{4}\b")"#, (0, 1));
    let both = cost(&shelf, &held, r#"REGEX("\b(\d{4} ){3}\d{4}\b") OR REGEX("nReset")"#, (0, 3));
    assert!(one.rounds <= 4 && one.memory < 16 << 20 && one.pauses >= 10, "{one:?}");
    assert!(both.rounds <= one.rounds + 1 && both.pauses < 3 * one.pauses / 2, "{both:?} against {one:?}");
    assert!(cost(&shelf, &held, r#"REGEX("\d é")"#, (20, 5000)).bytes < text_bytes(&shelf, &held.0) / 20);
}

#[test]
fn text_that_cannot_be_cut_is_read_only_if_it_has_the_word() {
    let uncut = |seed, len| prose(seed, len).replace([' ', '\n', '"'], "—");
    let needles = ["xConnectionResetx", r"Connection\u0052eset", "connectionreset", "", "", "", "", "", "", ""];
    let values = (0..).zip(needles).map(|(at, needle)| [uncut(at, 300_000), uncut(99, 5_000)].join(needle));
    let abridged = format!("{0}zqConnectionReset{0}", "x".repeat(150_000));
    let batch =
        spans((1..).zip(values.chain([abridged])).map(|(at, it)| draft(at, at, vec![text("note", &it)])).collect());
    let (shelf, copies) = (Shelf::default(), Vec::from_iter(batch.iter().map(|span| Copy::new(span, 1))));
    let held = (merged(&shelf, std::slice::from_ref(&batch), &Keep::default()), copies);
    cost(&shelf, &held, r#"REGEX("nnectionReset")"#, (0, 3));
    let rare = cost(&shelf, &held, r#"REGEX("zqConnect")"#, (0, 1));
    assert!(rare.bytes < text_bytes(&shelf, &held.0) / 8, "{rare:?}");
}

#[test]
fn a_long_count_foresees_its_steps() {
    const STEP: usize = 1_000_000;
    let shelf = Shelf::default();
    let batch = spans((0..20_000).map(|at| draft(at, at + 1, vec![text("note", prose(at, 1_500))])).collect());
    let batches = std::slice::from_ref(&batch);
    let ((tail, _), segment) = (tail_of(&shelf, batches), merged(&shelf, batches, &Keep::default()));
    let count = |any: Vec<String>| Search { count: true, ..Search::new(parsed(&any.join(" OR ")), 0) };
    let wide = [1, 8].map(|n| Vec::from_iter((0..n).map(|at| format!(r#"REGEX("(?s)\d.{{20{at}}}\d{{7}}")"#))));
    let by = count_by(&Fields::parse(r#"note~"(?s)\d.{200}(\d{7})""#).unwrap());
    for (number, search) in wide.map(count).into_iter().chain([by]).enumerate() {
        for source in [Source::Tail { tail: &tail, saved: &[1] }, Source::Segment(&segment)] {
            let (visible, mut foreseen) = (everything(), Vec::new());
            let mut searching = Box::pin(source.search(&shelf, &search, &visible));
            let watched = std::future::poll_fn(|context| {
                foreseen.push(shelf.progress().unwrap().foresee((STEP * foreseen.len()) as u64) as usize / STEP);
                searching.as_mut().poll(context)
            });
            shelf.run(watched).unwrap();
            let steps = foreseen.len();
            let (early, most) = (foreseen[steps / 2], *foreseen.iter().max().unwrap());
            assert!(early > steps * 3 / 4 && most < 2 * steps, "{number}: {early}, then {most}, of {steps}");
        }
    }
}

#[test]
fn a_list_of_words_has_nothing_of_a_deleted_trace() {
    let (shelf, search) = (Shelf::default(), Search { count: true, ..Search::new(parsed(r#"REGEX("nReset")"#), 0) });
    let (segment, copies) = haystack(&shelf, &Keep::default());
    let keep = Keep { deleted: Vec::from([7, 900, 1800].map(|at| copies[at].span.key.trace)), ..Keep::default() };
    let lists_it = |segment: &Segment| {
        let sizes = shelf.run(segment.table_sizes(&shelf)).unwrap();
        let start = sizes.iter().take_while(|(table, _)| table != "words").map(|(_, len)| *len as usize).sum::<usize>();
        let len = sizes.iter().find(|(table, _)| table == "words").unwrap().1 as usize;
        let words = zstd::decode_all(&shelf.bytes(segment.object)[start..start + len]).unwrap();
        String::from_utf8_lossy(&words).matches("connectionreset").count()
    };
    let erased = shelf
        .run(merge(&shelf, std::slice::from_ref(&segment), &keep, &mut shelf.output()))
        .unwrap()
        .segments
        .remove(0)
        .0;
    assert_eq!((lists_it(&segment), lists_it(&erased)), (3, 0));
    assert_eq!(shelf.run(Source::Segment(&erased).search(&shelf, &search, &everything())).unwrap().total, 0);
}
