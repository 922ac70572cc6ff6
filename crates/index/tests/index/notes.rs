//! What the join of annotations asks of a source: lists of notes, and sets of traces that confine each other.

use std::collections::HashMap;

use fastrand::Rng;
use serde_json::json;
use tidewrack_index::{Breakdown, Filter, Keep, NoteListing, Order, Search, Source, seal, with_shrunk_thresholds};
use tidewrack_spans::note::{Annotation, Keys, POSITIONS};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Query, Traces};
use tidewrack_spans::{SpanId, SpanKey, TraceId};

use crate::corpus::tail_of;
use crate::exact::seeds;
use crate::oracle::everything;
use crate::shelf::Shelf;

fn notes(rng: &mut Rng) -> Vec<Span> {
    let mut origins = HashMap::new();
    let note = |number: u8| {
        let (trace, span) = (TraceId([1 + number / 6; 16]), Some(SpanId([number % 3; 8])).filter(|id| id.0[0] > 0));
        let (name, value) = (["a", "b"][usize::from(number % 2)].into(), json!(rng.u8(..5).checked_sub(1)));
        let note = Annotation { trace, span, name, value, comment: None, key_id: String::new(), time: 1 };
        note.to_note(&mut origins).unwrap()
    };
    (0..240).map(note).collect()
}

fn query(rng: &mut Rng, depth: u8) -> Query {
    let ids = Vec::from_iter((1..=40).filter(|_| rng.u8(..4) > 0).map(|byte| TraceId([byte; 16])));
    match rng.u8(..if depth == 0 { 3 } else { 8 }) {
        0 => Query::InTraces(Traces::Among(ids.into())),
        1 => Query::InTraces(Traces::At(rng.u64(POSITIONS) / 2..POSITIONS.end)),
        2 => Query::InTraces(Traces::Spans(
            ids.into_iter().map(|id| (id, Keys::of("a").mixed(SpanId([1; 8])))).collect(),
        )),
        3 => Query::Not(Box::new(query(rng, depth - 1))),
        4 => Query::Or(vec![query(rng, depth - 1), query(rng, depth - 1)]),
        _ => Query::And(vec![query(rng, depth - 1), query(rng, depth - 1)]),
    }
}

fn passes(query: &Query, key: &SpanKey) -> bool {
    match query {
        Query::InTraces(Traces::Among(traces)) => traces.contains(&key.trace),
        Query::InTraces(traces) => traces.contains(key),
        Query::Not(inner) => !passes(inner, key),
        Query::And(parts) => parts.iter().all(|part| passes(part, key)),
        Query::Or(parts) => parts.iter().any(|part| passes(part, key)),
        _ => unreachable!(),
    }
}

#[test]
fn pages_of_any_room_list_each_matching_note_once() {
    for seed in seeds(0, 4) {
        let (shelf, rng) = (Shelf::default(), &mut Rng::with_seed(seed));
        let mut notes = notes(rng);
        let (tail, saved, keep) = (tail_of(&shelf, std::slice::from_ref(&notes)).0, [1], Keep::default());
        let sealed = with_shrunk_thresholds(seed, || shelf.run(seal(&tail, &saved, &keep, &mut shelf.output())));
        let (segment, _) = sealed.unwrap().segments.remove(0);
        notes.retain(|note| note.origin.service() == "a" && note.name() != "null");
        notes.sort_by_key(|note| note.key);
        let (service, starts) = (Some("a".into()), Keys::of("a").starts(&POSITIONS));
        let filter = Filter { service, notes: Some(starts), ..Filter::default() };
        for source in [Source::Tail { tail: &tail, saved: &saved }, Source::Segment(&segment)].repeat(20) {
            let search = Search { filter: filter.clone(), order: Order::Oldest, ..Search::new(query(rng, 3), 0) };
            let (mut listed, mut next) = (Vec::new(), Some(SpanKey::default()));
            while let Some(first) = next {
                let (notes, room) = (Some(NoteListing { first, with_values: true }), rng.usize(..1_000));
                let search =
                    Search { facets: Some(Breakdown { notes, room, ..Breakdown::default() }), ..search.clone() };
                let found =
                    with_shrunk_thresholds(rng.u64(..), || shelf.run(source.search(&shelf, &search, &everything())));
                let (page, cut) = found.unwrap().facets.notes.into_page();
                listed.extend(page.into_iter().map(|(note, _)| (note.key, note.value.into_string())));
                next = cut.map(|note| note.key);
            }
            let expected = notes.iter().filter(|note| passes(&search.query, &note.key));
            assert_eq!(
                listed,
                Vec::from_iter(expected.map(|note| (note.key, note.name().to_owned()))),
                "{}",
                search.query
            );
        }
    }
}
