//! The searches that investigators make about whole runs: patterns, order, tool calls, and traces for each value.

use crate::client::Search;
use crate::oracle::text::{readings, spaced, values};
use crate::otlp::Record;
use crate::rng::Rng;

/// Turns a search into one of those kinds, about what a trace has.
pub fn investigated(mut search: Search, trace: &[Record], rng: &mut Rng) -> Search {
    let (field, stretch) = some_stretch(trace, rng);
    match rng.below(6) {
        0 => search.q = pattern(&stretch, rng),
        1 => search.q = format!("@{}:{}", quoted(&field), pattern(&stretch, rng)),
        2 | 3 => {
            let sides = [(); 2].map(|()| match rng.below(3) {
                0 => format!("@name:={}", quoted(&rng.pick(trace).span.name)),
                _ => words(&some_stretch(trace, rng).1),
            });
            let rest = rng.pick(&["", "", "NOT ", "@name:chat "]);
            search.q = format!("{rest}TRACE({} THEN {})", sides[0], sides[1]);
        }
        4 => {
            let name = rng.pick(trace).span.name.rsplit(' ').next().unwrap_or_default();
            let whole = format!("@tool:={}", quoted(name));
            let alias = rng.pick(&["tool", "tool", "input", "output"]);
            search.q = format!("{whole} OR @{alias}:{}", words(&stretch));
        }
        _ => {
            search = Search { group_by: Some("trace"), ..search.with_facets() };
            search.count_by.push(rng.pick(&["@model", "@tool"]).to_string());
        }
    }
    search
}

/// A field, and up to 40 characters of a value of it, which may start and end inside words.
fn some_stretch(trace: &[Record], rng: &mut Rng) -> (String, String) {
    let mut all = Vec::new();
    values(rng.pick(trace), |field, text| all.extend((!text.is_empty()).then(|| (field.to_owned(), text.to_owned()))));
    let Some((field, text)) = (!all.is_empty()).then(|| rng.pick(&all)) else { return ("name".into(), String::new()) };
    let text = readings(text).last().unwrap_or_default();
    let start = text.floor_char_boundary(rng.below(text.len().max(1)));
    (field.clone(), text[start..].chars().take(2 + rng.below(39)).collect())
}

fn pattern(stretch: &str, rng: &mut Rng) -> String {
    let mut source = String::from(*rng.pick(&["", "(?i)"]));
    for c in stretch.chars() {
        match rng.below(12) {
            0..6 if c.is_ascii_digit() => source += r"\d",
            0..4 if c.is_ascii_whitespace() => source += r"\s+",
            0 => source += "(?s:.)",
            _ => source += &regex::escape(&c.to_string()).replace('"', "\\\""),
        }
    }
    format!("REGEX(\"{source}\")")
}

/// A phrase of its inner words, or any word if it has none.
fn words(stretch: &str) -> String {
    let tokens = spaced(stretch);
    let tokens = Vec::from_iter(tokens.split_whitespace());
    let inner = tokens.get(1..tokens.len().saturating_sub(1).min(4)).filter(|inner| !inner.is_empty());
    quoted(&inner.map_or("the".into(), |inner| inner.join(" ")))
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
}
