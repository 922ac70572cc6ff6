//! Short pages of a tail that is long enough to be sketched, and to have its common phrases scanned for, and searches of one that grows.

use std::{future::poll_fn, pin::pin, sync::Arc};

use fastrand::Rng;
use tidewrack_index::{Lender, Order, Search, Snippet, Source};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Fields, Phrase, Query};

use crate::corpus::{draft, json_array, tail_of, text, with_resource};
use crate::exact::seeds;
use crate::oracle::{Copy, check, everything, phrase};
use crate::shelf::Shelf;

fn words(rng: &mut Rng, count: usize) -> String {
    (0..count).map(|_| format!("w{} ", 3000f64.powf(rng.f64()) as u32)).collect()
}

/// Mostly words that stand together in some span, and otherwise a boolean of such.
fn query(rng: &mut Rng, copies: &[Copy], depth: u8) -> Query {
    let kind = rng.u8(..6 + 8 * depth * depth);
    let mut part = || query(rng, copies, depth + 1);
    match kind {
        0 => return Query::And(vec![part(), part()]),
        1 => return Query::Or(vec![part(), part()]),
        2 => return Query::And(vec![part(), Query::Not(part().into())]),
        _ => {}
    }
    let values = &copies[rng.usize(..copies.len())].values;
    let tokens: Vec<&str> = values[rng.usize(..values.len())].spaced.split_whitespace().collect();
    let len = [1, 1, 2, 2, 3, 4, 5, 9, 40][rng.usize(..9)].min(tokens.len()).max(1);
    let mut tokens = rng.choice(tokens.windows(len)).unwrap_or(&["w1"]).to_vec();
    if rng.u8(..4) == 0 {
        tokens[rng.usize(..len)] = ["w1", "w2", "w40", "absent"][rng.usize(..4)];
    }
    let Query::Phrase(found) = phrase(tokens) else { unreachable!() };
    Query::Phrase(Phrase { fields: (rng.u8(..8) == 0).then(|| Fields::new("note")), ..found })
}

#[test]
fn short_pages_of_a_long_tail_match_the_oracle() {
    for seed in seeds(0, 3) {
        let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(seed));
        let mut conversations = vec![vec![words(&mut rng, 80)]; 30];
        let mut batch = |first: u64| {
            let resource = vec![text("host", words(&mut rng, 6))];
            let span = |start: u64| {
                let (trace, len) = (rng.usize(..conversations.len()), [2, 40, 2500][rng.usize(..3)]);
                conversations[trace].push(words(&mut rng, len) + &"-".repeat(200));
                let values = vec![text("input", json_array(&conversations[trace])), text("note", words(&mut rng, 30))];
                draft(trace as u64, start + rng.u64(..50), values)
            };
            with_resource(resource, (first..first + 20).map(|at| at * 50).map(span).collect())
        };
        let batches: Vec<_> = (0..16).map(|at| batch(1 + 20 * at)).collect();
        let ((tail, _), saved) = (tail_of(&shelf, &batches), [1; 16]);
        let copies: Vec<Copy> = batches.iter().flatten().map(|span| Copy::new(span, 1)).collect();
        let mut matched = 0;
        for _ in 0..150 {
            let order = if rng.bool() { Order::Newest } else { Order::Oldest };
            let after = (rng.u8(..4) == 0).then(|| copies[rng.usize(..copies.len())].span.key);
            let search = Search { order, after, ..Search::new(query(&mut rng, &copies, 0), rng.usize(1..6)) };
            let source = Source::Tail { tail: &tail, saved: &saved };
            matched += usize::from(check(&shelf, source, &copies, &search, &everything()) > 0);
        }
        assert!((60..140).contains(&matched), "{matched}");
    }
}

/// Spans with start times all over the range, with some words and fields that earlier batches have and some that they lack.
fn scattered(rng: &mut Rng, number: u64, spans: u64, len: usize) -> Vec<Span> {
    let span = |at| {
        let note = format!("{}new{number}", words(rng, len));
        draft(number * 1_000 + at, rng.u64(1..1 << 40), vec![text("note", note), text(&format!("f{number}"), "w1 w2")])
    };
    with_resource(vec![text("host", format!("w1 host{number}"))], (0..spans).map(span).collect())
}

/// All that a search gives, and that can be read at its hits.
async fn answer(shelf: &Shelf, source: Source<'_>, search: &Search) -> (u64, Vec<Span>, Vec<Vec<Snippet>>) {
    let found = source.search(shelf, search, &everything()).await.unwrap();
    let places = Vec::from_iter(found.hits.iter().map(|hit| hit.place.clone()));
    let snippets = source.snippets(shelf, &search.query, &places).await.unwrap();
    (found.total, source.spans(shelf, &places).await.unwrap(), snippets)
}

#[test]
fn a_search_answers_for_its_batches_though_the_tail_grows_at_every_pause() {
    let (shelf, mut rng) = (Shelf::default(), Rng::with_seed(1));
    let batches = Vec::from_iter((1..=4).map(|number| scattered(&mut rng, number, 100, 1_500)));
    let copies = Vec::from_iter(batches.iter().flatten().map(|span| Copy::new(span, 1)));
    let (mut tail, saved) = (Arc::new(tail_of(&shelf, &batches).0), &[1; 4]);
    for query in [
        "w1",
        "w290 NOT w291",
        r#""w1 w2 w1 w1 w1" OR new2"#,
        "new* w299",
        "host3 OR new5 OR new9",
        "@note:w280* NOT @f2:w1",
        r#"REGEX("w29\d w1 w2")"#,
        r#"REGEX("w29\d( w\d+){1,30} w2\b")"#,
        r#"REGEX("^(w29\d.*)?$")"#,
        r#"@note:REGEX("w1 new\d+$") OR @f1:="w1 w2""#,
    ] {
        for (order, count) in [(Order::Newest, false), (Order::Oldest, true)] {
            let search = Search { order, count, ..Search::new(Query::parse(query).unwrap(), 200) };
            assert!(
                check(&shelf, Source::Tail { tail: &*tail, saved }, &copies, &search, &everything()) > 0,
                "{query}"
            );
            let (total, spans, snippets) = shelf.run(answer(&shelf, Source::Tail { tail: &*tail, saved }, &search));
            let lender = Lender::default();
            let mut growing = pin!(answer(&shelf, Source::Tail { tail: &lender, saved }, &search));
            let grown = shelf.run(poll_fn(|context| {
                let own = Arc::get_mut(&mut tail).expect("the search has let go of it");
                own.index_some();
                let more = scattered(&mut rng, u64::from(own.batches()) + 1, 3, 20);
                Shelf::default().run(own.append(&more));
                lender.during(tail.clone(), || growing.as_mut().poll(context))
            }));
            assert!(grown.0 == total && grown.1 == spans, "{query}");
            assert!(grown.2.iter().map(Vec::is_empty).eq(snippets.iter().map(Vec::is_empty)), "{query}");
        }
    }
    assert!(tail.batches() > 100, "the searches paused {} times", tail.batches());
}
