//! Passages of templated text, which many spans nearly hold, against the oracle.

use fastrand::Rng;
use tidewrack_index::{Filter, Order, Search, Source};
use tidewrack_spans::query::Query;

use crate::corpus::{draft, json_array, sealed, spans, tail_of, text};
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

#[test]
fn passages_across_the_seams_of_templates_are_found_exactly() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(9));
    let template = |_| Vec::from_iter((0..70).map(|_| format!("word{}", rng.u32(..40) / rng.u32(1..4))));
    let templates: Vec<_> = (0..3).map(template).collect();
    let span = |start| draft(start, start, vec![text("input.value", conversation(&templates, &mut rng))]);
    let spans = spans((0..1500).map(span).collect());
    let copies: Vec<Copy> = spans.iter().map(|span| Copy::new(span, 1)).collect();
    let (tail, _) = tail_of(&shelf, std::slice::from_ref(&spans));
    let segment = sealed(&shelf, spans, 1);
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
    }
    assert!(matched.iter().all(|&searches| searches >= 20), "none, few and many matches: {matched:?}");
}
