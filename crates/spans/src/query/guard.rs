//! What the index must show of a span for an inspection to be true of it. Only such spans are read.

use super::computed::{CallField, Computed, SpanField};
use super::equality::TELLING_TOKENS;
use super::fields::Keys;
use super::parse::group;
use super::{Comparison, Equality, Fields, Phrase, Query, Test, Traces};
use crate::text::{Key, Mode, Tokenizer};

pub(super) const ANYTHING: Query = Query::And(Vec::new());

/// The guard for passing one of some tests in what is computed for these fields, or else in their mixed ones.
pub(super) fn guard(fields: &Fields, tests: &[&Test]) -> Query {
    let any = |implied: &dyn Fn(&Test) -> Query| group(tests.iter().map(|test| implied(test)).collect(), Query::Or);
    let inside = |keys: &Fields| any(&|test| test.implied_inside(keys));
    let base = fields.base();
    match (base.computed(), fields.path()) {
        (None, None) => fields.guard(|keys| any(&|test| test.implied(keys.clone()))),
        (None, Some(steps)) => {
            // The ends of a path are enough, and keep the guard short.
            let ends = steps.iter().take(1).chain(steps[1..].last());
            let within =
                |keys: Fields| Query::And(ends.clone().map(|it| words(it, &keys)).chain([inside(&keys)]).collect());
            let entries = Vec::from_iter(fields.entries().map(Query::HasField));
            let listed = (!entries.is_empty()).then(|| Query::And(vec![Query::Or(entries), inside(base)]));
            let mixed = base.mixed().map(|_| base.guard(within));
            Query::Or([within(base.clone())].into_iter().chain(mixed).chain(listed).collect())
        }
        (Some(Computed::Call(CallField::Model)), None) => inside(&Fields::of_keys(Keys::NeededFor(CallField::Model))),
        (Some(Computed::Call(CallField::Tool)), None) => inside(&Fields::of_keys(Keys::NamesOfToolsRun)),
        (Some(Computed::Span(SpanField::TraceId)), None) => traces(tests).map_or(ANYTHING, Query::InTraces),
        (Some(Computed::Messages(messages)), _) => messages.guard(inside),
        // A count of tokens may have been sent as a string, which the index can't compare.
        _ => ANYTHING,
    }
}

/// The traces whose ids may pass, if each test asks for a whole id.
fn traces(tests: &[&Test]) -> Option<Traces> {
    let mut traces = Vec::new();
    for test in tests {
        let id = match test {
            Test::Equals(equality) => &equality.text,
            Test::Phrase(phrase) => phrase.whole_tokens().first()?,
            _ => return None,
        };
        traces.extend(id.parse::<crate::TraceId>());
    }
    traces.sort_unstable();
    traces.dedup();
    Some(Traces::Among(traces.into()))
}

/// What a value of these fields holds if this text is all of it, or of a string in its JSON.
fn words(text: &str, fields: &Fields) -> Query {
    let mut tokens = Tokenizer::new().words(text, Mode::PLAIN);
    tokens.truncate(TELLING_TOKENS);
    // How escapes are read depends on how deep in JSON they are.
    if tokens.is_empty() || text.contains('\\') {
        ANYTHING
    } else {
        Query::Phrase(Phrase::new(Some(fields.clone()), tokens))
    }
}

impl Test {
    /// A query of the index that every span satisfies which has a passing value in these fields.
    pub(super) fn implied(&self, fields: Fields) -> Query {
        match self {
            Test::Phrase(phrase) => Query::Phrase(Phrase { fields: Some(fields), ..phrase.clone() }),
            Test::Pattern(pattern) => pattern.implied(Some(fields).filter(|fields| *fields != Fields::all())),
            Test::Equals(equality) => Equality { fields, ..equality.clone() }.implied(),
            Test::Compares(comparison) => Query::Compares(Comparison { fields, ..comparison.clone() }),
            Test::AnyPhrase(_) | Test::AnyEqual(_) | Test::Exists => ANYTHING,
        }
    }

    /// The same if what passes may be inside a text of these fields. A number there is only words, and has many spellings.
    fn implied_inside(&self, fields: &Fields) -> Query {
        match self {
            Test::Equals(Equality { text, is_quoted, .. }) if *is_quoted || Key::parse(text).is_none() => {
                words(text, fields)
            }
            Test::Equals(_) | Test::Compares(_) => ANYTHING,
            _ => self.implied(fields.clone()),
        }
    }
}
