//! The text around a phrase.

use std::borrow::Cow;
use std::collections::HashSet;
use std::ops::{ControlFlow, Range};

use super::normal::{normal, source_of};
use super::split::Splitter;
use crate::query::Phrase;

const MAX_CHARS: usize = 400;
/// A snippet gives up this many bytes at each edge, at most, to start and end with a whole word.
const TRIM: usize = 24;

/// The part of `decoded` around the first match of a phrase: at most 400 characters, unless the match
/// alone is longer. `None` if the phrase is empty or does not occur.
pub fn snippet(decoded: &str, phrase: &Phrase) -> Option<String> {
    let found = first_match(decoded, phrase)?;
    let matched = &decoded[found.clone()];
    let length = matched.chars().count();
    if length > MAX_CHARS
        && let Cow::Owned(normal) = normal(matched)
    {
        // Normalising may shorten the match, or part it from a long stretch of marks.
        return snippet(&normal, phrase);
    }
    Some(around(decoded, found))
}

/// The part of `decoded` around a match: at most 400 characters, unless the match alone is longer.
pub(crate) fn around(decoded: &str, found: Range<usize>) -> String {
    let length = decoded[found.clone()].chars().count();
    let (before, after) = (&decoded[..found.start], &decoded[found.end..]);
    let spare = MAX_CHARS.saturating_sub(length);
    // What one side cannot use goes to the other.
    let left = before.chars().rev().take(spare - after.chars().take(spare - spare / 2).count()).count();
    let mut start = before.char_indices().rev().take(left).last().map_or(found.start, |(at, _)| at);
    let mut end = found.end + after.char_indices().nth(spare - left).map_or(after.len(), |(at, _)| at);
    let bytes = decoded.as_bytes();
    if start > 0 {
        start += bytes[start..found.start].iter().take(TRIM).position(u8::is_ascii_whitespace).map_or(0, |n| n + 1);
    }
    if end < bytes.len() {
        end -= bytes[found.end..end].iter().rev().take(TRIM).position(u8::is_ascii_whitespace).map_or(0, |n| n + 1);
    }
    decoded[start..end].to_owned()
}

/// Where `phrase` first occurs in decoded text.
pub fn first_match(text: &str, phrase: &Phrase) -> Option<Range<usize>> {
    let wide = first_runs(text, phrase)?;
    let runs = &text[wide.clone()];
    let Cow::Owned(normal) = normal(runs) else { return Some(wide) };
    let exact = first_runs(&normal, phrase).map_or(0..runs.len(), |found| source_of(runs, &normal, found));
    Some(wide.start + exact.start..wide.start + exact.end)
}

/// The same, but it takes in the whole of a run that is not in NFC.
fn first_runs(text: &str, phrase: &Phrase) -> Option<Range<usize>> {
    let (whole, phrase) = (phrase.whole_tokens().len(), &phrase.tokens);
    // Knuth-Morris-Pratt over tokens, since both the text and the phrase may be long and periodic.
    if phrase.is_empty() {
        return None;
    }
    let fits = |at: usize, token: &[u8]| {
        if at < whole { token == phrase[at].as_bytes() } else { token.starts_with(phrase[at].as_bytes()) }
    };
    let advance = |fallback: &[usize], mut matched: usize, token: &[u8]| {
        while matched > 0 && !fits(matched, token) {
            matched = fallback[matched - 1];
        }
        matched + usize::from(fits(matched, token))
    };
    let mut fallback = vec![0; phrase.len()];
    for i in 1..phrase.len() {
        fallback[i] = advance(&fallback, fallback[i - 1], phrase[i].as_bytes());
    }
    // The starts of the latest tokens, as a ring.
    let mut starts = vec![0; phrase.len()];
    let (mut slot, mut matched, mut end) = (0, 0, 0);
    let outcome = Splitter::default().split(text, |token, place| {
        starts[slot] = place.start;
        slot = if slot + 1 == starts.len() { 0 } else { slot + 1 };
        end = place.end;
        matched = advance(&fallback, matched, token.bytes);
        if matched == phrase.len() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    outcome.is_break().then(|| starts[slot]..end)
}

/// Those of some phrases whose whole tokens are all somewhere in decoded text.
pub(crate) fn likely_phrases<'a>(text: &str, phrases: &'a [Phrase]) -> Vec<&'a Phrase> {
    let mut absent = HashSet::<_>::from_iter(phrases.iter().flat_map(Phrase::whole_tokens).map(String::as_bytes));
    let _ = Splitter::default().split(text, |token, _| {
        absent.remove(token.bytes);
        ControlFlow::Continue(())
    });
    let is_likely = |phrase: &&Phrase| phrase.whole_tokens().iter().all(|token| !absent.contains(token.as_bytes()));
    phrases.iter().filter(is_likely).collect()
}
