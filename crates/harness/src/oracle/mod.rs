//! A brute-force scan that says whether a search's answer was right.
//!
//! Answers are collected first and judged afterwards, so that one pass over a team's spans serves all its searches
//! and the scan never competes with the cluster for CPU. Spans acknowledged before a search was sent must count in
//! it, spans sent after its answer must not, and any request in between may count, but only as a whole. The same goes for
//! the deletion of a trace, and for a copy of a span that ends later and so replaces it. `TRACE(...)` is
//! judged by all the spans of a trace, so it is not for searches that run beside requests.

mod aliases;
mod computed;
mod extracted;
mod fields;
mod judge;
mod matcher;
mod messages;
mod mixed;
mod query;
pub mod reference;
#[cfg(test)]
mod tests;
pub mod text;

use std::collections::{BTreeSet, HashMap};
use std::time::Instant;

use rayon::prelude::*;

pub use judge::{Verdict, passes};
pub use matcher::Matcher;

use crate::client::{Hit, Reply, Search};
use crate::corpus::Spans;
use crate::feed::Sent;
use crate::otlp::{Record, Value};

/// The order of hits: (start, trace id, span id).
pub type Key = (u64, u128, u64);

/// A search and its answer.
#[derive(Debug, Clone, Copy)]
pub struct Answered<'a> {
    /// What was asked.
    pub search: &'a Search,
    /// What came back.
    pub reply: &'a Reply,
    /// No later than the first attempt was sent.
    pub sent: Instant,
    /// No earlier than the answer arrived.
    pub received: Instant,
}

/// What a team has been sent.
#[derive(Debug, Clone, Copy)]
pub struct History<'a> {
    /// Every span.
    pub spans: &'a Spans,
    /// The requests that ran beside the searches, in order. All other spans were saved before any search.
    pub live: &'a [Sent],
    /// Whether others have sent the team spans too. Then hits that are not among `spans` are passed over, and a total
    /// can be too low but not too high.
    pub shared: bool,
}

/// What the scan keeps of a span.
struct Row {
    key: Key,
    /// The span as a hit without snippets.
    hit: Hit,
    /// The live request that carried it.
    request: Option<usize>,
    /// The live request that carried a copy which replaces it.
    replaced_by: Option<usize>,
    /// The searches whose query matches it.
    matches: Vec<u32>,
    /// Its values in the fields that any search asks about.
    values: Vec<fields::Named>,
    /// The searches that returned it with wrong snippets.
    wrong_snippets: Vec<(usize, String)>,
}

/// A span as a hit without snippets.
pub fn hit_of(record: &Record) -> Hit {
    let span = &record.span;
    let service = record.origin.resource.attributes.iter().find(|attribute| attribute.key == "service.name");
    Hit {
        team: None,
        trace_id: hex::encode(&span.trace_id),
        span_id: hex::encode(&span.span_id),
        parent_span_id: Some(hex::encode(&span.parent_span_id)).filter(|id| !id.is_empty()),
        name: span.name.clone(),
        service: match service.and_then(|attribute| attribute.value.as_ref()?.value.as_ref()) {
            Some(Value::StringValue(name)) => name.clone(),
            _ => String::new(),
        },
        start_time_unix_nano: span.start_time_unix_nano,
        end_time_unix_nano: span.end_time_unix_nano,
        status: match span.status.as_ref().map(|status| status.code) {
            Some(1) => "ok".into(),
            Some(2) => "error".into(),
            _ => "unset".into(),
        },
        snippets: Vec::new(),
        fields: Default::default(),
    }
}

/// A hit's place in the order. An id that is not hex counts as zero, which no span has.
pub fn key_of(hit: &Hit) -> Key {
    let (trace, span) = (u128::from_str_radix(&hit.trace_id, 16), u64::from_str_radix(&hit.span_id, 16));
    (hit.start_time_unix_nano, trace.unwrap_or(0), span.unwrap_or(0))
}

/// Judges one team's answers, on all cores. It fails only if it can't read a query.
pub fn check(history: History, answers: &[Answered]) -> anyhow::Result<Vec<Verdict>> {
    if answers.is_empty() {
        return Ok(Vec::new());
    }
    let matcher = Matcher::new(answers.iter().map(|answer| answer.search.q.as_str()))?;
    let mut claims: HashMap<Key, Vec<(usize, &Hit)>> = HashMap::new();
    for (index, answer) in answers.iter().enumerate().filter(|(_, answer)| answer.search.snippets) {
        answer.reply.hits.iter().for_each(|hit| claims.entry(key_of(hit)).or_default().push((index, hit)));
    }
    let names = answers.iter().flat_map(|answer| fields::names(answer.search)).chain(matcher.measured_fields());
    let names = Vec::from_iter(BTreeSet::from_iter(names));
    let parsed = Vec::from_iter(names.iter().map(|name| extracted::Member::of(name)));
    let row = |record: &Record| {
        let (hit, found) = (hit_of(record), matcher.leaves_in(record));
        let (key, end) = (key_of(&hit), hit.end_time_unix_nano);
        let mut wrong_snippets = Vec::new();
        if let Some(claims) = claims.get(&key) {
            for &(index, claim) in claims {
                let checked = matcher.check_snippets(index, &found, record, &claim.snippets);
                wrong_snippets.extend(checked.err().map(|why| (index, why)));
            }
        }
        let values = if names.is_empty() { Vec::new() } else { fields::named_values(record, &parsed) };
        let request = history.live.partition_point(|sent| sent.ends.end <= end);
        let request = history.live.get(request).filter(|sent| sent.ends.contains(&end)).map(|_| request);
        (Row { key, hit, request, replaced_by: None, matches: Vec::new(), values, wrong_snippets }, found)
    };
    let rows_of = |index| {
        let mut spans = history.spans.map_trace(index, row);
        spans.sort_by_key(|(row, _)| row.key.1);
        for trace in spans.chunk_by_mut(|a, b| a.0.key.1 == b.0.key.1) {
            let leaves = trace.iter_mut().map(|(row, found)| (row.key.0, std::mem::take(found))).collect();
            let meets = |having: &_, own: &[usize]| fields::meet(having, own.iter().map(|&at| &trace[at].0), &names);
            let matches = matcher.in_measured_trace(leaves, meets);
            trace.iter_mut().zip(matches).for_each(|((row, _), matches)| row.matches = matches);
        }
        spans.into_iter().map(|(row, _)| row)
    };
    let traces = (0..history.spans.traces()).into_par_iter().with_max_len(4);
    let mut rows: Vec<Row> = traces.flat_map_iter(rows_of).collect();
    rows.par_sort_unstable_by_key(|row| (row.key, row.hit.end_time_unix_nano));
    for at in 1..rows.len() {
        if rows[at - 1].key == rows[at].key {
            rows[at - 1].replaced_by = rows[at].request;
        }
    }
    Ok(answers
        .par_iter()
        .enumerate()
        .map(|(index, answer)| judge::judge((&rows, &names), history, index, answer))
        .collect())
}
