//! Why a sum or a count may have some calls twice.
//!
//! That comes from how an SDK records every call, so the newest matches show it. To rule it out among all of them would
//! cost several times what the total did; see `journal/hints.md`.

use std::collections::HashSet;

use tidewrack_cluster::SearchRequest;
use tidewrack_index::{Filter, Hit};
use tidewrack_spans::query::{Fields, Query};

use super::{Answered, hint, suggestion};
use crate::api::types::Hint;

/// The GenAI event that has the attributes of its span again.
const DETAILS: &str = r#"@name:="gen_ai.client.inference.operation.details""#;
/// The span that made a model call.
const CALL: &str = "(@call.model:* OR @call.input_tokens:* OR @call.output_tokens:*)";
/// How many matches are looked at, by default and if a hint was asked for.
const SAMPLE: (usize, usize) = (64, 512);

/// For a reply that may have some calls twice. It is given whatever the request's `hint` is.
pub fn uncompared_calls(q: &str) -> Hint {
    let message = "Some of these calls may count twice: two spans look like one call but share no response id, or there \
                   were too many to compare. Turn one of two instrumentations off, or search a shorter time range.";
    hint(message, q)
}

/// The newest of the matches that add to a total.
pub struct Sample {
    q: String,
    hits: Vec<Hit>,
    /// The request's, from the oldest of them on.
    pub filter: Filter,
}

impl Sample {
    fn has_two_of_a_trace(&self) -> bool {
        let mut traces = HashSet::new();
        !self.hits.iter().all(|hit| traces.insert(hit.key.trace))
    }

    /// Whether it has a span with its parent, or with its trace's root.
    fn is_nested(&self) -> bool {
        let above =
            HashSet::<_>::from_iter(self.hits.iter().map(|hit| (hit.key.trace, hit.parent.map(|_| hit.key.span))));
        let is_below = |hit: &Hit| [hit.parent, None].iter().any(|&parent| above.contains(&(hit.key.trace, parent)));
        self.hits.iter().any(|hit| hit.parent.is_some() && is_below(hit))
    }
}

impl Answered<'_> {
    /// `adding` is the condition on the matches that add to the total.
    pub(super) async fn sample(&self, adding: &str) -> Option<Sample> {
        let (q, mut filter) = (format!("{}{adding}", self.matches()), self.request.filter.clone());
        let limit = if self.asked == Some(true) { SAMPLE.1 } else { SAMPLE.0 };
        let found = self.run(SearchRequest { limit, ..self.trial(Query::parse(&q).ok()?, &filter) }).await?;
        let hits = Vec::from_iter(found.hits.into_iter().map(|(hit, _)| hit));
        filter.start = hits.get(limit - 1).map_or(filter.start, |oldest| oldest.key.start);
        Some(Sample { q, hits, filter })
    }

    /// Whether some of its spans are of a kind and some are not. Two records of one call are in one trace.
    async fn has_both(&self, sample: &Sample, kind: &str) -> Option<bool> {
        let has =
            async |kind: &str| self.finds(Query::parse(&format!("{} {kind}", sample.q)).ok()?, &sample.filter).await;
        Some(sample.has_two_of_a_trace() && has(kind).await? && has(&format!("NOT {kind}")).await?)
    }

    pub(super) async fn summed_twice(&self, field: &Fields, sample: &Sample) -> Option<Hint> {
        // What is computed from the span is on no event or wrapper.
        if !field.is_only_of_spans() {
            let (by_event, by_wrapper) = futures::join!(self.has_both(sample, DETAILS), self.has_both(sample, CALL));
            if by_event? {
                let cause = "An event repeats the numbers of its span, so this sum may count them twice.";
                return Some(suggestion(cause, &format!("{}NOT {DETAILS}", self.matches())));
            }
            if by_wrapper? {
                let cause = "Spans other than model calls have this number too. An agent's or a chain's span often \
                             repeats its calls' total, which then counts twice. @call.input_tokens and \
                             @call.output_tokens count each call once.";
                return Some(suggestion(cause, &format!("{}{CALL}", self.matches())));
            }
        }
        // Some conventions say nothing of which spans are calls.
        let message = format!(
            "Both a span and one above it have {}. If that repeats its children's total, this sum counts it twice; \
             add a condition that only one of them meets, such as its name.",
            field.name()
        );
        sample.is_nested().then(|| hint(message, self.text))
    }

    pub(super) async fn tools_twice(&self) -> Option<Hint> {
        let cause = "@tool counts both a model's request for a tool and the span that ran it. \
                     @call.tool counts each call once.";
        let q = format!("{}@call.tool:*", self.matches());
        self.has_both(&self.sample("").await?, "@call.tool:*").await?.then(|| suggestion(cause, &q))
    }
}
