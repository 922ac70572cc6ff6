//! Many queries against one span, in one pass over its text.

use std::collections::HashMap;

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use anyhow::Context;

use super::mixed::{Wanted, spots};
use super::query::{Comparison, Leaf, Pattern, Phrase, Query};
use super::text::{readings_at, spaced, spaced_into, uncoloured};
use crate::client::Snippet;
use crate::otlp::Record;
use crate::tables::Having;

const SNIPPET_CHARS: usize = 400;
const SNIPPET_BYTES: usize = 16 << 10;
/// The automaton has only so many bytes of a phrase, which keeps it small.
const HEAD: usize = 40;

/// A list of queries, compiled.
pub struct Matcher {
    queries: Vec<Query>,
    /// These five are the leaves, each with its index.
    phrases: Vec<(usize, Phrase)>,
    patterns: Vec<(usize, Pattern)>,
    comparisons: Vec<(usize, Comparison)>,
    traces: Vec<(usize, Query, Option<Query>)>,
    measured: Vec<(usize, Query, Having)>,
    automaton: AhoCorasick,
    wanted: Wanted,
}

impl Matcher {
    /// Compiles the queries.
    pub fn new<'a>(queries: impl IntoIterator<Item = &'a str>) -> anyhow::Result<Matcher> {
        let (mut phrases, mut comparisons, mut traces, mut known) =
            (Vec::new(), Vec::new(), Vec::new(), HashMap::new());
        let (mut patterns, mut measured) = (Vec::new(), Vec::new());
        let mut index = |leaf: Leaf| {
            let next = phrases.len() + patterns.len() + comparisons.len() + traces.len() + measured.len();
            match leaf {
                Leaf::Phrase(phrase) => *known.entry(phrase.clone()).or_insert_with(|| {
                    phrases.push((next, phrase));
                    next
                }),
                Leaf::Pattern(pattern) => {
                    patterns.push((next, pattern));
                    next
                }
                Leaf::Comparison(comparison) => {
                    comparisons.push((next, comparison));
                    next
                }
                Leaf::Measured(query, having) => {
                    measured.push((next, query, having));
                    next
                }
                Leaf::Trace(first, then) => {
                    traces.push((next, first, then));
                    next
                }
            }
        };
        let parse = |text| Query::parse(text, &mut index).with_context(|| format!("parsing {text:?}"));
        let queries = queries.into_iter().map(parse).collect::<anyhow::Result<_>>()?;
        let heads = phrases.iter().map(|(_, phrase)| &phrase.spaced.as_bytes()[..phrase.spaced.len().min(HEAD)]);
        // The DFA is twice as fast, and takes up to a kilobyte for each byte of the heads.
        let small = heads.clone().map(<[u8]>::len).sum::<usize>() < 400_000;
        let automaton = AhoCorasick::builder()
            .kind(Some(if small { AhoCorasickKind::DFA } else { AhoCorasickKind::ContiguousNFA }))
            .prefilter(false)
            .build(heads)?;
        let named = phrases.iter().map(|(_, it)| &it.field).chain(patterns.iter().map(|(_, it)| &it.field)).flatten();
        let wanted = Wanted::by(named.chain(comparisons.iter().map(|(_, it)| &it.field)));
        Ok(Matcher { queries, phrases, patterns, comparisons, traces, measured, automaton, wanted })
    }

    /// Which leaves match a span, apart from those about its trace.
    pub fn leaves_in(&self, record: &Record) -> Vec<bool> {
        let (mut found, mut tokens) = (
            vec![
                false;
                self.phrases.len()
                    + self.patterns.len()
                    + self.comparisons.len()
                    + self.traces.len()
                    + self.measured.len()
            ],
            Vec::new(),
        );
        // For each leaf, the last value in which its field was judged, counted from 1.
        let (mut judged, mut value) = (vec![0u32; found.len()], 0);
        spots(record, &self.wanted, |spot, text, number| {
            value += 1;
            for reading in text.into_iter().flat_map(|text| readings_at(text, spot.depth)) {
                let shown = if self.patterns.is_empty() { "".into() } else { uncoloured(&reading) };
                for (index, pattern) in &self.patterns {
                    found[*index] = found[*index] || pattern.looks_in(spot) && pattern.regex.is_match(&shown);
                }
                spaced_into(&reading, &mut tokens);
                for occurrence in self.automaton.find_overlapping_iter(&tokens) {
                    let (index, phrase) = &self.phrases[occurrence.pattern().as_usize()];
                    let is_whole = || tokens[occurrence.start()..].starts_with(phrase.spaced.as_bytes());
                    if !found[*index] && judged[*index] != value && is_whole() {
                        (found[*index], judged[*index]) = (phrase.looks_in(spot), value);
                    }
                }
            }
            for (index, comparison) in &self.comparisons {
                found[*index] |= comparison.accepts(spot, text, number);
            }
        });
        found
    }

    /// The fields whose values its `HAVING`s need, without `@`.
    pub fn measured_fields(&self) -> impl Iterator<Item = &str> {
        self.measured.iter().flat_map(|(.., having)| having.table.fields())
    }

    /// Which queries match each span of one whole trace, given their start times and leaves. They must have no `HAVING`.
    pub fn in_trace(&self, spans: Vec<(u64, Vec<bool>)>) -> Vec<Vec<u32>> {
        self.in_measured_trace(spans, |_, _| unreachable!("the caller has no values"))
    }

    /// The same for any queries. `meets` says whether the spans with some indexes meet a `HAVING`.
    pub fn in_measured_trace(
        &self,
        mut spans: Vec<(u64, Vec<bool>)>,
        meets: impl Fn(&Having, &[usize]) -> bool,
    ) -> Vec<Vec<u32>> {
        for (index, query, having) in &self.measured {
            let is_met = meets(having, &Vec::from_iter((0..spans.len()).filter(|&at| query.matches(&spans[at].1))));
            spans.iter_mut().for_each(|(_, found)| found[*index] = is_met);
        }
        for (index, first, then) in &self.traces {
            let starts =
                |query: &Query| Vec::from_iter(spans.iter().filter(|span| query.matches(&span.1)).map(|span| span.0));
            let later = then.as_ref().map(starts);
            let is_met =
                starts(first).iter().any(|start| later.as_ref().is_none_or(|all| all.iter().any(|it| start < it)));
            spans.iter_mut().for_each(|(_, found)| found[*index] = is_met);
        }
        spans.iter().map(|(_, found)| self.queries_matching(found)).collect()
    }

    fn queries_matching(&self, found: &[bool]) -> Vec<u32> {
        (0..self.queries.len() as u32).filter(|&index| self.queries[index as usize].matches(found)).collect()
    }

    /// Which queries match a span that is alone in its trace, in ascending order.
    pub fn matches(&self, record: &Record) -> Vec<u32> {
        self.in_trace(vec![(0, self.leaves_in(record))]).remove(0)
    }

    /// Checks a hit's snippets, given the [leaves](Self::leaves_in) that are `found` in its span.
    pub fn check_snippets(
        &self,
        query: usize,
        found: &[bool],
        record: &Record,
        snippets: &[Snippet],
    ) -> Result<(), String> {
        let phrase = |leaf| Some(&self.phrases[self.phrases.binary_search_by_key(&leaf, |phrase| phrase.0).ok()?].1);
        let mut leaves = self.queries[query].positive_leaves();
        leaves.retain(|&leaf| found[leaf]);
        let positive: Vec<&Phrase> = leaves.iter().copied().filter_map(phrase).collect();
        let patterns = Vec::from_iter(self.patterns.iter().filter(|(leaf, _)| leaves.contains(leaf)).map(|(_, it)| it));
        let allowed = if positive.is_empty() && patterns.is_empty() { 0..=0 } else { 1..=3 };
        if !allowed.contains(&snippets.len()) {
            return Err(format!("has {} snippets, not {allowed:?}", snippets.len()));
        }
        for Snippet { field, text: shown } in snippets {
            let tokens = spaced(shown);
            let (mut of_field, mut is_in_field, mut is_of_pattern) = (Vec::new(), false, false);
            spots(record, &self.wanted, |spot, text, _| {
                for reading in
                    text.filter(|_| spot.field == field).into_iter().flat_map(|text| readings_at(text, spot.depth))
                {
                    of_field.extend(positive.iter().copied().filter(|phrase| phrase.looks_in(spot)));
                    // Its first and last tokens may be cut short.
                    is_in_field = is_in_field || spaced(&reading).contains(tokens.trim());
                    let mut here = patterns.iter().filter(|pattern| pattern.looks_in(spot));
                    is_of_pattern |= here.any(|pattern| shows_match(shown, &uncoloured(&reading), pattern));
                }
            });
            let of_field = of_field.iter();
            if shown.len() > SNIPPET_BYTES {
                return Err(format!("has a snippet of {} bytes", shown.len()));
            }
            if is_of_pattern {
                continue;
            }
            let is_cut = of_field.clone().any(|phrase| is_cut_match(shown, &phrase.spaced));
            let held: Vec<&str> =
                of_field.map(|phrase| phrase.spaced.as_str()).filter(|phrase| tokens.contains(phrase)).collect();
            if held.is_empty() && is_cut {
                continue;
            } else if held.is_empty() {
                return Err(format!("has a snippet without a match: {shown:?}"));
            }
            if !is_in_field {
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

/// Whether a snippet is a short stretch of a value around a pattern's first match, or all of a long match, or its two ends.
fn shows_match(shown: &str, value: &str, pattern: &Pattern) -> bool {
    let Some(found) = pattern.regex.find(value).map(|found| found.as_str()) else { return false };
    let are_its_ends =
        |(at, cut): (usize, &str)| found.starts_with(&shown[..at]) && found.ends_with(&shown[at + cut.len()..]);
    shown == found
        || shown.chars().count() <= SNIPPET_CHARS && shown.contains(found) && value.contains(shown)
        || found.len() > SNIPPET_BYTES && shown.match_indices(" … ").any(are_its_ends)
}

/// Whether a snippet is the two ends of a match that is too long to show. The cut may go through a token.
fn is_cut_match(shown: &str, phrase: &str) -> bool {
    let are_its_ends = |(at, cut): (usize, &str)| {
        let [head, tail] = [&shown[..at], &shown[at + cut.len()..]].map(spaced);
        phrase.starts_with(head.trim_end()) && phrase.ends_with(tail.trim_start())
    };
    shown.len() > SNIPPET_BYTES - 8 && shown.match_indices(" … ").any(are_its_ends)
}

/// The length in characters of the first match in a text that holds one.
fn match_chars(text: &str, phrase: &str) -> usize {
    let cuts: Vec<usize> = text.char_indices().map(|(at, _)| at).chain([text.len()]).collect();
    let end = cuts.partition_point(|&end| !spaced(&text[..end]).contains(phrase)).min(cuts.len() - 1);
    // A prefix matches to the end of its token.
    let more = text[cuts[end]..].chars().take_while(|c| !phrase.ends_with(' ') && c.is_alphanumeric()).count();
    let starts = cuts[..end].partition_point(|&start| spaced(&text[start..cuts[end]]).contains(phrase));
    end + 1 - starts + more
}
