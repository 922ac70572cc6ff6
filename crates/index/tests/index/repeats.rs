//! Calls that two spans record. The oracle judges all of a trace's spans together, so this checks the clusters, the columns and the windows.
//! What makes two spans one call is checked through the API.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::trace::v1 as proto;
use tidewrack_index::{
    Breakdown, CallFacets, CallListing, CallRecord, CallSummary, CallWindow, Facets, Keep, Search, Source, Visible,
    merge, seal, verdicts, with_shrunk_thresholds,
};
use tidewrack_spans::SpanKey;
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Pairing, Query, Sides, Traces};

use crate::corpus::{attribute, draft, sealed, spans, tail_of, text};
use crate::exact::seeds;
use crate::oracle::everything;
use crate::shelf::Shelf;

const SECOND: u64 = 1_000_000_000;
const BOTH: Sides = Sides { models: true, tools: true };

type Ids = BTreeSet<SpanKey>;

fn any<T: Clone>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())].clone()
}

/// Calls of models and tools, many of them inside one of the last few, and some with the id of an earlier one.
fn trace(rng: &mut Rng, trace: u64) -> Vec<proto::Span> {
    let (mut drafts, mut start) = (Vec::<proto::Span>::new(), 1000 * SECOND + trace);
    for _ in 0..rng.usize(1..40) {
        start += any(rng, &[100, SECOND / 2, 3 * SECOND, 9 * SECOND]);
        let mut span = draft(trace, start, Vec::new());
        span.end_time_unix_nano =
            any(rng, &[start, 0, start + SECOND, start + SECOND, start + 2 * SECOND, start + 5 * SECOND]);
        span.end_time_unix_nano =
            if rng.u8(..4) > 0 { span.end_time_unix_nano.max(start + SECOND) } else { span.end_time_unix_nano };
        if let Some(namesake) = drafts.get(rng.usize(..4 * drafts.len().max(1))) {
            span.span_id = namesake.span_id.clone();
        }
        let parent = drafts.iter().rev().nth(rng.usize(..3));
        span.parent_span_id = parent.map(|parent| parent.span_id.clone()).unwrap_or_default();
        let mut add = |one_in: u8, rng: &mut Rng, key: &str, values: &[&str]| {
            span.attributes.extend((rng.u8(..one_in) == 0).then(|| text(key, any(rng, values))));
        };
        if rng.bool() {
            add(1, rng, "gen_ai.response.model", &["m", "m", "m", "n", &"long".repeat(100)]);
            add(2, rng, "gen_ai.response.id", &["a", "b", "", &"id".repeat(200)]);
            span.name = any(rng, &["chat", "ChatCompletion", "anthropic.messages.create"]).into();
            for key in
                ["gen_ai.usage.input_tokens", "gen_ai.usage.output_tokens"].into_iter().filter(|_| rng.u8(..4) > 0)
            {
                span.attributes.push(attribute(key, Value::IntValue(5)));
            }
        } else {
            add(1, rng, "mcp.method.name", &["tools/call", "tools/call", "tools/list"]);
            span.attributes.truncate(rng.usize(..2));
            span.attributes
                .extend((rng.u8(..4) > 0).then(|| text("gen_ai.tool.name", any(rng, &["pay", "pay", "ask"]))));
        }
        drafts.push(span);
    }
    drafts
}

fn search(shelf: &Shelf, source: Source, query: Query, visible: &Visible) -> Vec<tidewrack_index::Hit> {
    shelf.run(source.search(shelf, &Search::new(query, usize::MAX), visible)).unwrap().hits
}

/// The records of all a source's spans, from each whole span.
fn records(shelf: &Shelf, source: Source, visible: &Visible) -> Vec<CallRecord> {
    let hits = search(shelf, source, Query::And(Vec::new()), visible);
    let places = Vec::from_iter(hits.iter().map(|hit| hit.place.clone()));
    let values = shelf.run(source.values(shelf, CallRecord::fields(), &places)).unwrap();
    hits.iter().zip(&values).flat_map(|(hit, values)| CallRecord::of_hit(hit, values, BOTH)).collect()
}

fn repeats_among(shelf: &Shelf, mut records: Vec<CallRecord>) -> Ids {
    records.sort();
    let judged = records.iter().zip(shelf.run(verdicts(&records)));
    judged.filter(|(_, verdict)| verdict.is_repeat).map(|(it, _)| it.key()).collect()
}

fn repeats_in(shelf: &Shelf, source: Source, visible: &Visible) -> Ids {
    let query = Query::InTraces(Traces::Repeats(Box::new(Pairing { sides: BOTH, from: 0, among: None })));
    search(shelf, source, query, visible).iter().map(|hit| hit.key).collect()
}

fn list(shelf: &Shelf, sources: &[Source], listing: CallListing, visible: &Visible) -> CallFacets {
    let facets = Some(Breakdown { calls: Some(listing.into()), room: usize::MAX, ..Breakdown::default() });
    let (search, mut all) = (Search { facets, ..Search::new(Query::And(Vec::new()), 0) }, Facets::default());
    sources.iter().for_each(|source| all.add(shelf.run(source.search(shelf, &search, visible)).unwrap().facets));
    *all.calls.unwrap_or_default()
}

#[test]
fn sources_and_their_windows_find_the_repeats_of_whole_traces() {
    let (mut in_sources, mut across) = (0, 0);
    for seed in seeds(0, 40) {
        println!("seed {seed}");
        let (shelf, rng) = (Shelf::default(), &mut Rng::with_seed(seed));
        // A trace mostly stays in its part for some spans.
        let (mut parts, mut part) = (vec![Vec::<Span>::new(); 6], 0);
        for span in spans((0..20).flat_map(|number| trace(rng, number)).collect()) {
            part = if rng.u8(..6) == 0 { rng.usize(..parts.len()) } else { part };
            parts[part].push(span);
        }
        let visible = Visible { snapshot: any(rng, &[1, 2, 2]), ..everything() };
        let tails = [0, 2, 4].map(|first| tail_of(&shelf, &parts[first..first + 2]).0);
        let segments = with_shrunk_thresholds(seed, || {
            [(&tails[1], false), (&tails[2], true)].map(|(tail, has_parts)| {
                let keep = Keep { has_parts, ..Keep::default() };
                let sealed = shelf.run(seal(tail, &[1, 2], &keep, &mut shelf.output())).unwrap().segments.remove(0).0;
                shelf.run(merge(&shelf, &[sealed], &keep, &mut shelf.output())).unwrap().segments.remove(0).0
            })
        });
        let sources = [
            Source::Tail { tail: &tails[0], saved: &[1, 2] },
            Source::Segment(&segments[0]),
            Source::Segment(&segments[1]),
        ];
        let own = sources.map(|source| records(&shelf, source, &visible));
        with_shrunk_thresholds(rng.u64(..), || {
            let mut found = Ids::new();
            for (source, own) in sources.into_iter().zip(own.clone()) {
                let repeats = repeats_in(&shelf, source, &visible);
                assert_eq!(repeats, repeats_among(&shelf, own));
                found.extend(repeats);
            }
            in_sources += found.len();
            let summaries = list(&shelf, &sources, CallListing::Summaries(BOTH, CallSummary::default()), &visible);
            let summaries = summaries.summaries.into_page().0;
            let with_repeats = summaries.iter().filter(|(it, _)| it.has_repeats).map(|(it, _)| it.trace);
            assert_eq!(BTreeSet::from_iter(with_repeats), found.iter().map(|key| key.trace).collect());

            let windows = summaries.chunk_by(|a, b| a.0.trace == b.0.trace).filter_map(CallWindow::of).collect();
            let listed = list(&shelf, &sources, CallListing::Records(windows, CallRecord::default()), &visible);
            let listed = Vec::from_iter(listed.records.into_page().0.into_iter().map(|(record, _)| record));
            let ids = BTreeMap::from_iter(listed.iter().map(|it| (it.key(), it.is_repeat_in_source)));
            let repeats = repeats_among(&shelf, listed);
            for (id, is_repeat_in_source) in ids {
                assert_eq!(found.remove(&id), is_repeat_in_source);
                across += usize::from(repeats.contains(&id) != is_repeat_in_source);
            }
            assert_eq!(&found | &repeats, repeats_among(&shelf, own.concat()));
        });
    }
    assert!(in_sources > 400 && across > 100, "{in_sources}, {across}");
}

#[test]
fn calls_that_overlap_no_other_are_judged_without_their_rows() {
    let shelf = Shelf::default();
    let call = |at: u64| {
        let attributes =
            vec![text("gen_ai.response.model", "m"), text("gen_ai.response.id", format!("{:x}", at * 0x9e37_79b9))];
        draft(at % 30, 10 * at + 10, attributes)
    };
    let segment = sealed(&shelf, spans((0..6000).map(call).collect()), 1);
    let calls = Some(CallListing::Summaries(BOTH, CallSummary::default()).into());
    let facets = Some(Breakdown { calls, room: usize::MAX, ..Breakdown::default() });
    let search = Search { facets, ..Search::new(Query::And(Vec::new()), 0) };
    shelf.cache_essentials(&segment);
    let (found, cost) = shelf.measure(Source::Segment(&segment).search(&shelf, &search, &everything()));
    assert_eq!(found.unwrap().facets.calls.unwrap().summaries.keys(), 30);
    assert!(cost.rounds <= 2 && cost.bytes < 8 * 6000, "{cost:?}");
}
