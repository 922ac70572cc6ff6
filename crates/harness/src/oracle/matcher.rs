//! Many queries against one span, in one pass over its text.

use std::collections::HashMap;

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use anyhow::Context;

use super::query::{Phrase, Query};
use super::text::{decoded, spaced, spaced_into, values};
use crate::client::Snippet;
use crate::otlp::Record;

const SNIPPET_CHARS: usize = 400;

/// A list of queries, compiled.
pub struct Matcher {
    queries: Vec<Query>,
    phrases: Vec<Phrase>,
    automaton: AhoCorasick,
}

impl Matcher {
    /// Compiles the queries.
    pub fn new<'a>(queries: impl IntoIterator<Item = &'a str>) -> anyhow::Result<Matcher> {
        let (mut phrases, mut numbers) = (Vec::new(), HashMap::new());
        let mut number = |phrase: Phrase| {
            *numbers.entry(phrase.clone()).or_insert_with(|| {
                phrases.push(phrase);
                phrases.len() - 1
            })
        };
        let parse = |text| Query::parse(text, &mut number).with_context(|| format!("parsing {text:?}"));
        let queries = queries.into_iter().map(parse).collect::<anyhow::Result<_>>()?;
        // The DFA is twice as fast, and takes up to a kilobyte for each byte of the phrases.
        let small = phrases.iter().map(|phrase| phrase.spaced.len()).sum::<usize>() < 400_000;
        let automaton = AhoCorasick::builder()
            .kind(Some(if small { AhoCorasickKind::DFA } else { AhoCorasickKind::ContiguousNFA }))
            .prefilter(false)
            .build(phrases.iter().map(|phrase| &phrase.spaced))?;
        Ok(Matcher { queries, phrases, automaton })
    }

    /// Which phrases a span holds.
    pub fn phrases_in(&self, record: &Record) -> Vec<bool> {
        let (mut found, mut tokens) = (vec![false; self.phrases.len()], Vec::new());
        values(record, |field, value| {
            spaced_into(&decoded(value), &mut tokens);
            for occurrence in self.automaton.find_overlapping_iter(&tokens) {
                let index = occurrence.pattern().as_usize();
                found[index] |= self.phrases[index].looks_in(field);
            }
        });
        found
    }

    /// Which queries match a span that holds the `found` phrases, in ascending order.
    pub fn queries_matching(&self, found: &[bool]) -> Vec<u32> {
        (0..self.queries.len() as u32).filter(|&index| self.queries[index as usize].matches(found)).collect()
    }

    /// Which queries match a span, in ascending order.
    pub fn matches(&self, record: &Record) -> Vec<u32> {
        self.queries_matching(&self.phrases_in(record))
    }

    /// Checks a hit's snippets. `text` is each of the span's values as (field, spaced tokens).
    pub(super) fn check_snippets(
        &self,
        query: usize,
        found: &[bool],
        text: &[(String, String)],
        snippets: &[Snippet],
    ) -> Result<(), String> {
        let positive = self.queries[query].positive_phrases().into_iter().filter(|&index| found[index]);
        let positive: Vec<&Phrase> = positive.map(|index| &self.phrases[index]).collect();
        let allowed = if positive.is_empty() { 0..=0 } else { 1..=3 };
        if !allowed.contains(&snippets.len()) {
            return Err(format!("has {} snippets, not {allowed:?}", snippets.len()));
        }
        for Snippet { field, text: shown } in snippets {
            let tokens = spaced(shown);
            let of_field = positive.iter().filter(|phrase| phrase.looks_in(field));
            let held: Vec<&str> =
                of_field.map(|phrase| phrase.spaced.as_str()).filter(|phrase| tokens.contains(phrase)).collect();
            if held.is_empty() {
                return Err(format!("has a snippet without a match: {shown:?}"));
            }
            // Its first and last tokens may be cut short.
            if !text.iter().any(|(name, value)| name == field && value.contains(tokens.trim())) {
                return Err(format!("has a snippet that is not in its field {field:?}: {shown:?}"));
            }
            let too_long = |phrase: &&str| match_chars(shown, phrase) <= SNIPPET_CHARS;
            if shown.chars().count() > SNIPPET_CHARS && held.iter().all(too_long) {
                return Err(format!("has a snippet of over {SNIPPET_CHARS} characters: {shown:?}"));
            }
        }
        Ok(())
    }
}

/// The length in characters of the first match in a text that holds one.
fn match_chars(text: &str, phrase: &str) -> usize {
    let cuts: Vec<usize> = text.char_indices().map(|(at, _)| at).chain([text.len()]).collect();
    let end = cuts.partition_point(|&end| !spaced(&text[..end]).contains(phrase)).min(cuts.len() - 1);
    let starts = cuts[..end].partition_point(|&start| spaced(&text[start..cuts[end]]).contains(phrase));
    end + 1 - starts
}
