//! Tool calls in fields that hold other things too. `@tool:` looks there only in spans that show they have one.

use super::{Fields, Phrase, Query};

/// Keys to look in, and the field and phrase that the span must have.
const MIXED: [(&[&str], &str, &str); 3] = [
    (&["gen_ai.output.messages"], "gen_ai.output.messages", "\"type tool_call\""),
    (&["input.value", "output.value"], "openinference.span.kind", "tool"),
    (&["traceloop.entity.input", "traceloop.entity.output"], "traceloop.span.kind", "tool"),
];

/// Adds those places to one operand of a query, if it is a word or phrase after `@tool:`.
pub(super) fn widen(operand: Query) -> Query {
    if operand.phrases().first().and_then(|phrase| phrase.fields.as_ref()).is_none_or(|fields| fields.name() != "tool")
    {
        return operand;
    }
    let places = MIXED.iter().filter_map(|&(keys, field, sign)| {
        let sign = within(&Query::parse(sign).ok()?, &[field]);
        // Negated twice, it has no snippet.
        Some(Query::And(vec![within(&operand, keys), Query::Not(Box::new(Query::Not(Box::new(sign))))]))
    });
    Query::Or([operand.clone()].into_iter().chain(places).collect())
}

/// A phrase, or its two readings, in other fields.
fn within(operand: &Query, keys: &[&str]) -> Query {
    match operand {
        Query::Phrase(phrase) => Query::Phrase(Phrase { fields: Some(Fields::of_keys(keys)), ..phrase.clone() }),
        Query::Or(readings) => Query::Or(readings.iter().map(|reading| within(reading, keys)).collect()),
        other => other.clone(),
    }
}
