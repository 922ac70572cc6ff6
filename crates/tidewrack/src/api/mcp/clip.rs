//! A tool's reply, and cutting it to a number of bytes of JSON.

use std::ops::Range;

use serde::Serialize;
use serde_json::Value;
use tidewrack_spans::query::{Inspection, Query, Tester};

use crate::api::{error::Result, matches::Slices, reply::json_len, types::Snippet};

pub const CUT: &str = "…[cut]";
const CUT_BEFORE: &str = "[cut]…";

fn width(char: char) -> usize {
    match char {
        '"' | '\\' | '\n' | '\r' | '\t' => 2,
        '\0'..='\x1f' => 6,
        _ => char.len_utf8(),
    }
}

fn text_width(text: &str) -> usize {
    text.chars().map(width).sum()
}

/// The length of the first characters that fit in `room` bytes of JSON.
fn fitting_chars(chars: impl Iterator<Item = char>, room: usize) -> usize {
    let mut used = 0;
    let fits = |&char: &char| {
        used += width(char);
        used <= room
    };
    chars.take_while(fits).map(char::len_utf8).sum()
}

/// The length of the longest start of `text` that fits in `room` bytes of JSON.
pub fn fitting_text(text: &str, room: usize) -> usize {
    fitting_chars(text.chars(), room)
}

/// Cuts text to about `room` bytes of JSON, and marks the cut.
pub fn clip(text: &mut String, room: usize) {
    let keep = fitting_text(text, room);
    if keep < text.len() {
        *text = [&text[..keep], CUT].concat();
    }
}

/// The same, but keeps `found` and what is nearest to it. Of a match that is too long it keeps the start.
fn clip_around(text: &mut String, found: Range<usize>, room: usize) {
    let spare = room.saturating_sub(text_width(&text[found.clone()]));
    // What one side cannot use goes to the other.
    let left = spare - text_width(&text[found.end..]).min(spare / 2);
    let before = &text[..found.start];
    if text_width(before) <= left {
        return clip(text, room);
    }
    let start = found.start - fitting_chars(before.chars().rev(), left.saturating_sub(CUT_BEFORE.len()));
    text.replace_range(..start, CUT_BEFORE);
    clip(text, room + CUT_BEFORE.len().saturating_sub(left));
}

/// The conditions of a query that give snippets.
pub fn shown_conditions(query: &Query) -> Vec<Inspection> {
    query.positive_conditions().into_iter().filter(|condition| condition.test.is_shown()).collect()
}

/// Cuts each of a hit's snippets around a match. That is of a condition that no earlier one shows, if it has such a match.
pub async fn clip_snippets(
    snippets: &mut [Snippet],
    conditions: &[Inspection],
    room: usize,
    slices: &mut Slices,
) -> Result<()> {
    if !are_too_long(snippets, room) {
        return Ok(());
    }
    let mut waiting = Vec::from_iter(conditions);
    for Snippet { field, text } in snippets {
        let mut found = 0..0;
        for (at, Inspection { fields, test, .. }) in waiting.iter().copied().enumerate() {
            if (fields.contains(field) || fields.mixed_fields().is_some_and(|mixed| mixed.contains(field)))
                && let Some(place) = Tester::new(test).find(text, slices).await?
            {
                found = place;
                waiting[at..].rotate_left(1);
                break;
            }
        }
        if text_width(text) > room {
            clip_around(text, found, room);
        }
    }
    Ok(())
}

pub fn are_too_long(snippets: &[Snippet], room: usize) -> bool {
    snippets.iter().any(|snippet| text_width(&snippet.text) > room)
}

/// A reply. Only `data` has text from spans.
pub struct Answer {
    pub about: Value,
    pub next: Option<String>,
    pub data: Value,
}

/// How many of the first items fit in `room` bytes of JSON.
pub fn fitting<T: Serialize>(items: &[T], room: usize) -> usize {
    within(items.iter(), room).count()
}

/// The first items, as far as they fit in `room` bytes of JSON.
pub fn within<T: Serialize>(items: impl Iterator<Item = T>, room: usize) -> impl Iterator<Item = T> {
    let mut used = 0;
    items.take_while(move |item| {
        used += json_len(item) + 1;
        used <= room
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_match_that_fits_is_kept_wherever_it_is() {
        for filler in ["x", "\"", "你", "\u{1}"] {
            for (before, len) in (0..=120).flat_map(|before| [1, 50, 95, 100].map(|len| (before, len))) {
                let (start, found) = (before * filler.len(), "m".repeat(len));
                let mut text = [filler.repeat(before), found.clone(), filler.repeat(120 - before)].concat();
                clip_around(&mut text, start..start + len, 100);
                assert!(text.contains(&found) && text.contains("[cut]"), "{text}");
                assert!(text_width(&text) <= 100 + CUT_BEFORE.len() + CUT.len(), "{text}");
            }
        }
    }
}
