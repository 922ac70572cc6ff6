//! Short pages of a tail that is long enough to be sketched, and to have its common phrases scanned for.

use fastrand::Rng;
use tidewrack_index::{Order, Search, Source};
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
