//! Passages of templated text, which many spans nearly hold, against the oracle.

use fastrand::Rng;
use tidewrack_index::{Filter, Keep, Order, Preview, Search, Segment, Source, merge, with_shrunk_thresholds};
use tidewrack_spans::{otlp::Span, query::Query};

use crate::corpus::{draft, json_array, prose, sealed, spans, tail_of, text};
use crate::oracle::{Copy, check, everything, phrase};
use crate::shelf::Shelf;

/// Each message is a piece. It is one of a few variants of a template, some far rarer than others.
fn conversation(templates: &[Vec<String>], rng: &mut Rng) -> String {
    let message = |template: &Vec<String>| {
        let (mut words, variant) = (template.clone(), rng.u64(1..600).leading_zeros() as usize);
        words[variant * 37 % template.len()] = format!("word{}", variant % 3);
        words.join(" ")
    };
    json_array(&Vec::from_iter(templates.iter().map(message)))
}

fn conversations(count: u64, rng: &mut Rng) -> Vec<Span> {
    let template = |_| Vec::from_iter((0..70).map(|_| format!("word{}", rng.u32(..40) / rng.u32(1..4))));
    let templates: Vec<_> = (0..3).map(template).collect();
    let span = |start| draft(start, start, vec![text("input.value", conversation(&templates, rng))]);
    spans((0..count).map(span).collect())
}

/// The same spans with a map from places to rows.
fn mapped(shelf: &Shelf, segment: &Segment) -> Segment {
    let keep = Keep { has_parts: true, gram_bytes: Some(4 << 20), ..Keep::default() };
    shelf.run(merge(shelf, std::slice::from_ref(segment), &keep, &mut shelf.output())).unwrap().segments.remove(0).0
}

#[test]
fn passages_across_the_seams_of_templates_are_found_exactly() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(9));
    let spans = conversations(1500, &mut rng);
    let copies: Vec<Copy> = spans.iter().map(|span| Copy::new(span, 1)).collect();
    let (tail, _) = tail_of(&shelf, std::slice::from_ref(&spans));
    let segment = sealed(&shelf, spans, 1);
    let mapped = mapped(&shelf, &segment);
    let mut matched = [0; 3];
    for _ in 0..120 {
        let copy = rng.choice(&copies).unwrap();
        let value = copy.values.iter().find(|value| value.field == "input.value").unwrap();
        let len = [8, 13, 40, 100, 200][rng.usize(..5)];
        let mut tokens: Vec<_> = value.spaced.split_whitespace().skip(rng.usize(..=210 - len)).take(len).collect();
        if rng.u8(..3) == 0 {
            tokens[rng.usize(..len)] = "word1";
        }
        let query = if rng.u8(..5) == 0 { Query::Not(Box::new(phrase(tokens))) } else { phrase(tokens) };
        let search = Search {
            order: if rng.bool() { Order::Newest } else { Order::Oldest },
            count: rng.u8(..3) == 0,
            snippets: rng.bool(),
            filter: Filter { end: rng.bool().then_some(copy.span.key.start + 1), ..Filter::default() },
            ..Search::new(query, [0, 5, 20, 60][rng.usize(..4)])
        };
        for source in [Source::Segment(&segment), Source::Tail { tail: &tail, saved: &[1] }] {
            let matches = check(&shelf, source, &copies, &search, &everything());
            matched[usize::from(matches > 0) + usize::from(matches > 60)] += 1;
        }
        // With shrunk thresholds, the segment counts as large.
        with_shrunk_thresholds(rng.u64(..), || {
            check(&shelf, Source::Segment(&mapped), &copies, &search, &everything())
        });
    }
    assert!(matched.iter().all(|&searches| searches >= 20), "none, few and many matches: {matched:?}");
}

/// Each message is in many rows, and only their combination is rare.
#[test]
fn a_passage_of_common_parts_takes_one_round_to_preview_and_few_more_to_find() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(3));
    let messages = Vec::from_iter((0..900).map(|seed| prose(seed, 400)));
    let mut span = |start| {
        let own = (0..3).map(|_| rng.choice(&messages).unwrap().clone()).chain([prose(1000 + start, 800)]);
        draft(start, start, vec![text("input.value", json_array(&Vec::from_iter(own)))])
    };
    let spans = spans((0..6000).map(&mut span).collect());
    let copies: Vec<Copy> = spans.iter().step_by(300).map(|span| Copy::new(span, 1)).collect();
    let segment = mapped(&shelf, &sealed(&shelf, spans, 1));
    for copy in &copies {
        let value = copy.values.iter().find(|value| value.field == "input.value").unwrap();
        let search =
            Search { snippets: true, ..Search::new(phrase(value.spaced.split_whitespace().skip(20).take(100)), 20) };
        shelf.cache_essentials(&segment);
        let (preview, first) = shelf.measure(segment.preview(&shelf, &search, &everything()));
        let (found, second) = shelf.measure(segment.search_previewed(&shelf, &search, &everything()));
        let Preview { first: start, cost, .. } = preview.unwrap();
        assert!((first.requests / 2..=first.requests + 2).contains(&(cost as usize)), "{cost}: {first:?}");
        assert!(start.is_some() && found.unwrap().hits.iter().any(|hit| hit.key == copy.span.key));
        assert!(first.rounds == 1 && second.rounds <= 2 && second.requests <= 12, "{first:?} {second:?}");
    }
}

#[test]
fn the_text_beyond_a_seam_is_read_with_the_rows() {
    let shelf = Shelf::default();
    // Each value goes on from text that twenty share, which is stored elsewhere, to text of its own.
    let shared = Vec::from_iter((0..200).map(|seed| prose(seed, 6000)));
    let span = |start: u64| {
        let value = format!("{} junction {}", shared[start as usize % 200], prose(1000 + start, 2000));
        draft(start, start, vec![text("input.value", value)])
    };
    let spans = spans((0..4000).map(span).collect());
    let copies: Vec<Copy> = spans.iter().step_by(97).map(|span| Copy::new(span, 1)).collect();
    let segment = mapped(&shelf, &sealed(&shelf, spans, 1));
    let is_late = |copy: &&Copy| {
        let value = copy.values.iter().find(|value| value.field == "input.value").unwrap();
        let tokens = Vec::from_iter(value.spaced.split_whitespace());
        let end = tokens.iter().position(|&token| token == "junction").unwrap() + 20;
        let search = Search { snippets: true, ..Search::new(phrase(tokens[end - 200..end].iter().copied()), 20) };
        shelf.cache_essentials(&segment);
        shelf.run(segment.preview(&shelf, &search, &everything())).unwrap();
        let (found, cost) = shelf.measure(segment.search_previewed(&shelf, &search, &everything()));
        assert_eq!(Vec::from_iter(found.unwrap().hits.iter().map(|hit| hit.key)), [copy.span.key]);
        cost.rounds > 1
    };
    let late = copies.iter().filter(is_late).count();
    assert!(late <= copies.len() / 5, "{late} of {}", copies.len());
}
