//! Spans at the limits, and what is and isn't stored.

use opentelemetry_proto::tonic::common::v1::any_value::Value;
use tidewrack_index::directory::Lookup;
use tidewrack_index::{Filter, Keep, Search, Segment, Source, Tail, merge, seal};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::Query;

use crate::corpus::{attribute, draft, json_array, prose, sealed, spans, tail_of, text, with_resource};
use crate::oracle::{Copy, breakdown, check, everything, phrase};
use crate::shelf::Shelf;

fn merged(shelf: &Shelf, inputs: &[Segment], keep: &Keep) -> Segment {
    shelf.run(merge(shelf, inputs, keep, &mut shelf.output())).unwrap().segments.remove(0).0
}

#[test]
fn a_span_of_sixty_megabytes_comes_back_and_its_snippet_reads_little() {
    let (token, long) = ("a1".repeat(5 << 20), prose(1, 10 << 20));
    let word = &token[..16_000];
    let attributes = vec![
        text("plain", format!("{long} the needle {token} after {word} last")),
        text("json", json_array(&[long, "second needle".into()])),
        attribute("blob", Value::BytesValue(vec![7; 28 << 20])),
    ];
    let batch = spans(vec![draft(1, 1, attributes)]);
    let (shelf, copies) = (Shelf::default(), [Copy::new(&batch[0], 1)]);
    let segment = merged(&shelf, &[sealed(&shelf, batch, 1)], &Keep::default());
    let source = Source::Segment(&segment);
    assert_eq!(check(&shelf, source, &copies, &Search::new(phrase(["after", word, "last"]), 1), &everything()), 1);
    for other in [vec!["needle", "after"], vec!["needle", word], vec![&token[..16_001]]] {
        assert_eq!(check(&shelf, source, &copies, &Search::new(phrase(other), 1), &everything()), 0);
    }

    let search = Search::new(phrase(["second", "needle"]), 1);
    let hit = shelf.run(source.search(&shelf, &search, &everything())).unwrap().hits.remove(0);
    shelf.cache_only(None);
    let (snippets, cost) = shelf.measure(source.snippets(&shelf, &search.query, &[hit.place]));
    assert!(snippets.unwrap()[0][0].text.contains("second needle"));
    assert!(cost.bytes < 300_000 && cost.memory < 1_000_000, "{cost:?}");
}

#[test]
fn long_services_that_take_turns_are_stored_once() {
    for (services, len) in [(12, 400_000), (150, 1_000)] {
        let (shelf, name) = (Shelf::default(), |service: u64| format!("{service}{}", "-".repeat(len)));
        let batch = |saved: u64| {
            let turns = |service| (0..600 / services).map(move |turn| 2 * (turn * services + service) + saved);
            let drafts = |service| turns(service).map(|start| draft(start / 300, start, Vec::new())).collect();
            Vec::from_iter((0..services).flat_map(|at| with_resource(vec![text("service.name", name(at))], drafts(at))))
        };
        let batches = [1, 2].map(|saved| (batch(saved), saved));
        let copies = batches.iter().flat_map(|(spans, saved)| spans.iter().map(|span| Copy::new(span, *saved)));
        // The first rows go, which are those that hold the services.
        let keep = Keep { deleted: vec![batches[0].0[0].key.trace], ..Keep::default() };
        let copies = Vec::from_iter(copies.filter_map(|copy| copy.kept(&keep)));
        let inputs = batches.map(|(spans, saved)| sealed(&shelf, spans, saved));
        let segment = merged(&shelf, &inputs, &keep);
        for stored in inputs.iter().chain([&segment]).map(|segment| segment.object.len) {
            assert!(stored < services * len as u64 + 400_000, "{stored} bytes");
        }
        for service in [None, Some(name(services - 1))] {
            let (filter, facets) = (Filter { service, ..Filter::default() }, Some(breakdown(100)));
            let search = Search { count: true, filter, facets, ..Search::new(Query::parse("").unwrap(), 5) };
            assert!(check(&shelf, Source::Segment(&segment), &copies, &search, &everything()) > 0);
        }
    }
}

#[test]
fn tiny_spans_share_their_resource_and_take_little_room() {
    const SPANS: u64 = 200_000;
    let resource =
        |host: u64| (0..200).map(|key| text(&format!("key{key}"), format!("host{host} value{key}"))).collect();
    let batch = |host: u64| {
        with_resource(resource(host), (0..SPANS / 2).map(|at| draft(at / 1000, 2 * at + host, Vec::new())).collect())
    };
    let shelf = Shelf::default();
    let (tail, records) = tail_of(&shelf, &[batch(0), batch(1)]);
    assert!(tail.memory() < 400 * SPANS as usize, "{}", tail.memory());
    assert!(records.iter().map(|record| record.len()).sum::<usize>() < 60 * SPANS as usize);
    let keep = Keep { max_spans: 70_000, ..Keep::default() };
    let written = shelf.run(seal(&tail, &[1, 2], &keep, &mut shelf.output())).unwrap();
    let inputs: Vec<Segment> = written.segments.into_iter().map(|(segment, _)| segment).collect();
    assert!(inputs.len() == 3 && inputs.windows(2).all(|pair| pair[0].last_start < pair[1].first_start));
    let segment = merged(&shelf, &inputs, &Keep::default());
    assert!(segment.object.len < 80 * SPANS, "{}", segment.object.len);
    for source in [Source::Tail { tail: &tail, saved: &[1, 2] }, Source::Segment(&segment)] {
        let search = Search { count: true, ..Search::new(Query::parse("\"host1 value7\" step").unwrap(), 2) };
        let (found, cost) = shelf.measure(source.search(&shelf, &search, &everything()));
        let found = found.unwrap();
        assert_eq!((found.total, found.hits[1].key.start), (SPANS / 2, SPANS - 3));
        assert!(cost.memory < 64 * SPANS as usize, "{cost:?}");
    }
}

/// A tool's output, and then the conversations that quote it in each style of JSON, two levels deep too.
fn quoted_again(output: &str) -> Vec<Span> {
    let once = json_array(&["tool".into(), output.into()]);
    let values = [
        output.to_owned(),
        once.replace('é', "\\u00e9"),
        once.replace("<end>", "\\u003cend\\u003e"),
        json_array(std::slice::from_ref(&once)),
        once,
    ];
    spans(values.into_iter().zip(1..).map(|(value, start)| draft(1, start, vec![text("note", value)])).collect())
}

#[test]
fn text_is_stored_once_however_it_is_escaped() {
    let output = prose(2, 200_000) + "<end>";
    let (shelf, batch) = (Shelf::default(), quoted_again(&output));
    let batches: Vec<Vec<Span>> = batch.iter().map(|span| vec![span.clone()]).collect();
    let (tail, records) = tail_of(&shelf, &batches);
    assert!(tail.text_bytes() < output.len() + 2000, "{}", tail.text_bytes());
    assert!(records[1..].iter().all(|record| record.len() < 500));

    let inputs: Vec<Segment> = batches.into_iter().map(|batch| sealed(&shelf, batch, 1)).collect();
    let segment = merged(&shelf, &inputs, &Keep::default());
    assert!(segment.text_bytes < output.len() as u64 + 2000, "{}", segment.text_bytes);
    let copies: Vec<Copy> = batch.iter().map(|span| Copy::new(span, 1)).collect();
    assert_eq!(check(&shelf, Source::Segment(&segment), &copies, &Search::new(phrase(["end"]), 9), &everything()), 5);
}

#[test]
fn a_deleted_trace_leaves_no_text_and_no_term() {
    let shared = prose(3, 3000);
    let span = |trace, own: &str| {
        draft(trace, trace, vec![text("note", json_array(&[shared.clone(), own.into(), shared.clone()]))])
    };
    let (kept, gone) = (span(1, &prose(4, 3000)), span(2, &"secret ".repeat(500)));
    let shelf = Shelf::default();
    let alone = sealed(&shelf, spans(vec![kept.clone()]), 1);
    let both = spans(vec![kept, gone]);
    let keep = Keep { deleted: vec![both[1].key.trace], ..Keep::default() };
    let (tail, _) = tail_of(&shelf, std::slice::from_ref(&both));
    let by_seal = shelf.run(seal(&tail, &[1], &keep, &mut shelf.output())).unwrap().segments.remove(0).0;
    let by_merge = merged(&shelf, &[sealed(&shelf, both, 1)], &keep);
    for segment in [by_seal, by_merge] {
        assert_eq!(segment.text_bytes, alone.text_bytes);
        assert!(!shelf.bytes(segment.object).windows(5).any(|bytes| bytes == b"ecret"));
    }
}

#[test]
fn a_tail_of_a_million_tokens_finds_phrases_wherever_they_stand() {
    let texts: Vec<String> = (0..100).map(|seed| prose(seed, 64 << 10)).collect();
    let batch =
        spans((0..).zip(&texts).map(|(at, prose)| draft(1, at + 1, vec![text("text", prose.clone())])).collect());
    let (shelf, copies) = (Shelf::default(), batch.iter().map(|span| Copy::new(span, 1)).collect::<Vec<_>>());
    let (tail, _) = tail_of(&shelf, &[batch]);
    let mut rng = fastrand::Rng::with_seed(1);
    for (text, len) in texts.iter().zip([1, 2, 3, 4, 5, 20].into_iter().cycle()) {
        let words = text.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty());
        let search = Search::new(phrase(words.skip(rng.usize(..9_000)).take(len).collect::<Vec<_>>()), 100);
        assert!(check(&shelf, Source::Tail { tail: &tail, saved: &[1] }, &copies, &search, &everything()) > 0);
    }
}

#[test]
fn only_a_segment_that_can_be_merged_gets_a_coarser_filter() {
    let mut rng = fastrand::Rng::with_seed(5);
    let words: Vec<String> = (0..200_000).map(|_| format!("w{}", rng.u32(..99))).collect();
    let shelf = Shelf::default();
    let (tail, _) = tail_of(&shelf, &[spans(vec![draft(1, 1, vec![text("note", words.join(" "))])])]);
    let seal_with = |keep| shelf.run(seal(&tail, &[1], &keep, &mut shelf.output())).unwrap().segments.remove(0);
    let (segment, interim) = seal_with(Keep::default());
    let inputs = [segment];
    let merge_with = |keep| shelf.run(merge(&shelf, &inputs, &keep, &mut shelf.output())).unwrap().segments.remove(0);
    assert!(merge_with(Keep::default()).1.object.len.abs_diff(interim.object.len) < interim.object.len / 8);
    let finals = [Keep { max_spans: 1, ..Keep::default() }, Keep { memory: 0, ..Keep::default() }];
    for (_, filter) in [finals.clone().map(seal_with), finals.map(merge_with)].concat() {
        assert!(filter.object.len > 2 * interim.object.len);
    }
    let remade = shelf.run(tidewrack_index::filter(&shelf, &inputs[0], usize::MAX, &mut shelf.output())).unwrap();
    let (_, full) = merge_with(Keep { max_spans: 1, ..Keep::default() });
    assert_eq!(shelf.bytes(remade.object), shelf.bytes(full.object));
    for tokens in words.windows(4).step_by(97) {
        assert_eq!(
            shelf.run(interim.candidates(&shelf, &Lookup::new(&phrase(tokens), None).unwrap())).unwrap(),
            [true]
        );
    }
}

#[test]
fn a_merge_drops_repeats_unless_they_are_a_small_part_of_a_block() {
    let shelf = Shelf::default();
    for (shared_len, is_dropped) in [(1_000, false), (20_000, true)] {
        let shared = prose(1, shared_len);
        let span = |trace| draft(trace, trace, vec![text("shared", &shared), text("own", prose(trace + 1, 200_000))]);
        let batches = [1, 2].map(|trace| spans(vec![span(trace)]));
        let copies: Vec<Copy> = batches.iter().flatten().map(|span| Copy::new(span, 1)).collect();
        let inputs = batches.map(|batch| sealed(&shelf, batch, 1));
        let segment = merged(&shelf, &inputs, &Keep::default());
        let saved = inputs[0].text_bytes + inputs[1].text_bytes - segment.text_bytes;
        assert_eq!(saved >= shared_len as u64 * 9 / 10, is_dropped, "{saved}");
        let words = shared.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty());
        let search = Search::new(phrase(words.take(100).collect::<Vec<_>>()), 9);
        assert_eq!(check(&shelf, Source::Segment(&segment), &copies, &search, &everything()), 2);
    }
}

#[test]
fn a_seal_reuses_the_frames_of_the_log_only_for_text_that_stays_and_keeps_its_order() {
    let parts: Vec<String> = (0..8).map(|seed| prose(seed, [30_000, 300, 150_000, 9_000][seed as usize % 4])).collect();
    let span = |trace, start, used: &[usize]| {
        let messages: Vec<_> = used.iter().flat_map(|&part| ["role".into(), parts[part].clone()]).collect();
        draft(trace, start, vec![text("messages", json_array(&messages))])
    };
    // The second trace is laid out first, and takes text from the middle of the first one's frames.
    let batches = [
        spans(vec![span(1, 1, &[0, 1, 3, 2]), span(3, 2, &[6])]),
        spans(vec![span(2, 9, &[3, 4, 1, 5, 7]), span(1, 3, &[0, 1, 7])]),
    ];
    let (shelf, mut replica) = (Shelf::default(), Tail::new());
    let (tail, records) = tail_of(&shelf, &batches);
    records.iter().for_each(|record| shelf.run(replica.replay(record)).unwrap());
    shelf.run(replica.index());
    let in_log = |bytes: &[u8]| records.iter().any(|record| memchr::memmem::find(record, bytes).is_some());
    let mut reused = Vec::new();
    for deleted in [vec![], vec![batches[0][1].key.trace]] {
        let keep = Keep { deleted, ..Keep::default() };
        let seal = |tail| shelf.run(seal(tail, &[1, 1], &keep, &mut shelf.output())).unwrap().segments.remove(0).0;
        let [segment, twin] = [&tail, &replica].map(seal);
        assert_eq!(shelf.bytes(segment.object), shelf.bytes(twin.object));
        reused.push(shelf.bytes(segment.object).chunks_exact(1000).filter(|bytes| in_log(bytes)).count());
        let copies: Vec<Copy> = batches.iter().flatten().filter_map(|span| Copy::new(span, 1).kept(&keep)).collect();
        for segment in [merged(&shelf, &[twin], &Keep::default()), segment] {
            for part in &parts {
                let words = part.split(|letter: char| !letter.is_alphanumeric()).filter(|word| !word.is_empty());
                let search = Search::new(phrase(words.skip(part.len() / 20).take(30).collect::<Vec<_>>()), 9);
                check(&shelf, Source::Segment(&segment), &copies, &search, &everything());
            }
        }
    }
    assert!(reused[1] > 30 && reused[0] > reused[1] + 30, "{reused:?} KB");
}
