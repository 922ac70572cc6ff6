//! Changes queries and groupings so that they leave repeats out.

use std::collections::BTreeSet;

use tidewrack_spans::{
    SpanKey, TraceId,
    query::{Condition, Fields, Further, Query, Traces},
};

pub fn not(query: Query) -> Query {
    Query::Not(Box::new(query))
}

pub fn is_of_call(fields: &Fields) -> bool {
    fields.base().call_field().is_some()
}

pub fn names_calls(query: &Query) -> bool {
    query.fields().into_iter().any(is_of_call)
}

/// The query with each leaf changed, those in a `TRACE` too. `by` is told whether the leaf is negated.
pub fn replaced(query: &Query, is_negated: bool, by: &impl Fn(&Query, bool) -> Option<Query>) -> Query {
    let inner = |part: &Query| replaced(part, is_negated, by);
    match query {
        Query::Not(part) => not(replaced(part, !is_negated, by)),
        Query::And(parts) => Query::And(parts.iter().map(inner).collect()),
        Query::Or(parts) => Query::Or(parts.iter().map(inner).collect()),
        Query::Trace(condition) => Query::Trace(Box::new(condition.map(inner))),
        leaf => by(leaf, is_negated).unwrap_or_else(|| leaf.clone()),
    }
}

/// Whether the only effect of a repeat is that it may no longer match.
pub fn only_loses(query: &Query) -> bool {
    match query {
        Query::And(parts) | Query::Or(parts) => parts.iter().all(only_loses),
        Query::Not(_) | Query::Trace(_) => !names_calls(query),
        _ => true,
    }
}

/// Whether only a span with `@call` fields can match.
fn needs_call(query: &Query) -> bool {
    match query {
        Query::And(parts) => parts.iter().any(needs_call),
        Query::Or(parts) => parts.iter().all(needs_call),
        Query::Not(_) | Query::Trace(_) => false,
        leaf => names_calls(leaf),
    }
}

/// The query in which no repeat meets a condition on `@call`. Their list is long, so it stands there as seldom as it can.
pub fn without(query: &Query, repeats: &impl Fn() -> Query) -> Query {
    let inner = |part: &Query| without(part, repeats);
    let conditions = query.fields().into_iter().filter(|it| is_of_call(it)).count();
    let is_of_span = !query.trace_conditions().into_iter().flat_map(Condition::fields).any(is_of_call);
    let of_others = || Query::And(vec![query.clone(), not(repeats())]);
    match query {
        _ if conditions == 0 => query.clone(),
        _ if is_of_span && needs_call(query) => of_others(),
        Query::Not(part) => not(inner(part)),
        Query::Trace(condition) => {
            let mut own = condition.map(inner);
            if let Further::Having(having) = &mut own.further
                && having.fields().any(is_of_call)
                && !needs_call(&condition.first)
            {
                having.repeats = Some(repeats());
            }
            Query::Trace(own.into())
        }
        Query::And(parts) | Query::Or(parts) if is_of_span && parts.iter().filter(|it| names_calls(it)).count() > 1 => {
            let blank = replaced(query, false, &|leaf, _| names_calls(leaf).then(|| Query::Or(Vec::new())));
            Query::Or(vec![of_others(), Query::And(vec![repeats(), blank])])
        }
        Query::And(parts) => Query::And(parts.iter().map(inner).collect()),
        Query::Or(parts) => Query::Or(parts.iter().map(inner).collect()),
        _ => of_others(),
    }
}

/// A query for some spans. Format 6 can only name their ids.
pub fn with_keys(keys: impl Iterator<Item = SpanKey> + Clone) -> Query {
    // Only a set of traces can rule segments out.
    let traces = in_traces(keys.clone().map(|key| key.trace));
    let spans = match tidewrack_format::current() {
        ..7 => Traces::Spans(BTreeSet::from_iter(keys.map(|key| (key.trace, key.span))).into_iter().collect()),
        _ => Traces::Keys(BTreeSet::from_iter(keys).into_iter().collect()),
    };
    Query::And(vec![traces, Query::InTraces(spans)])
}

pub fn in_traces(traces: impl IntoIterator<Item = TraceId>) -> Query {
    Query::InTraces(Traces::Among(BTreeSet::from_iter(traces).into_iter().collect()))
}
