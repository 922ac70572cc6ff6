//! Odd queries for any odd spans. They are made of the spans' own words, so nearly every position is a candidate.

use fastrand::Rng;
use tidewrack_spans::otlp::{Span, Value};
use tidewrack_spans::query::{Phrase, Query};
use tidewrack_spans::text::{Mode, Reading, Tokenizer};

/// The tokens of each reading of each value, between spaces, with a line for each.
fn spaced(span: &Span) -> String {
    let (mut spaced, mut tokenizer) = (String::new(), Tokenizer::new());
    let mut add = |_: &str, value: Value| {
        let text = if matches!(value, Value::Double(_)) { "".into() } else { value.to_text() };
        for reading in Reading::BOTH.into_iter().take(1 + usize::from(text.contains('\\'))) {
            spaced.push_str("\n ");
            let mode = Mode::of_whole(&text).read_as(reading);
            tokenizer.tokens(&text, mode, |token| spaced.extend([str::from_utf8(token).unwrap(), " "]));
        }
    };
    span.values(&mut add);
    span.origin.values(&mut add);
    spaced
}

/// Stretches of the longest value, and near misses of them, each with how many of the spans match.
pub fn queries(rng: &mut Rng, spans: &[Span]) -> Vec<(String, usize)> {
    let texts = Vec::from_iter(spans.iter().map(spaced));
    let longest = texts.iter().flat_map(|text| text.lines()).max_by_key(|line| line.len()).unwrap();
    let tokens = Vec::from_iter(longest.split_whitespace().filter(|token| token.len() < 15));
    let mut queries = Vec::new();
    for len in [8, 31, 1000].into_iter().filter(|&len| len <= tokens.len()) {
        let ending = Vec::from_iter(tokens[tokens.len() - len..].iter().map(|token| token.to_string()));
        let middle = Vec::from_iter(tokens[(tokens.len() - len) / 2..][..len].iter().map(|token| token.to_string()));
        let mut spoiled = middle.clone();
        spoiled[rng.usize(..len)] = rng.choice(&tokens).unwrap().to_string();
        let mut cut = spoiled.clone();
        let last = &mut cut[len - 1];
        last.truncate(last.ceil_char_boundary(3));
        for (tokens, is_prefix) in [(ending, false), (middle, false), (spoiled, false), (cut, true)] {
            let needle = format!(" {}{}", tokens.join(" "), if is_prefix { "" } else { " " });
            let query = Query::Phrase(Phrase { fields: None, tokens, is_prefix }).to_string();
            // A prefix may be too short.
            if Query::parse(&query).is_ok() {
                queries.push((query, texts.iter().filter(|text| text.contains(&needle)).count()));
            }
        }
    }
    queries
}
