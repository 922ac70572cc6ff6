//! The fields `@note.name`. No span holds their values, so a search finds the [notes](crate::note) first, and puts the spans that
//! they are for in the place of each condition.

use super::computed::{Computed, NOTE};
use super::guard::ANYTHING;
use super::parse::group;
use super::path::{self, Walk};
use super::{Equality, Fields, Inspection, Phrase, Query, Test, Tester, Unpaced};
use crate::note::{self, VALUE};
use crate::otlp::Value;

/// A condition on an annotation.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OnNotes {
    /// Its name.
    pub name: String,
    /// Finds the notes whose values pass, and perhaps those that have none.
    pub query: Query,
}

impl Fields {
    /// The name of the annotation that its values come from.
    pub fn note(&self) -> Option<&str> {
        self.base().name().strip_prefix(NOTE).filter(|_| self.base().computed() == Some(Computed::Note))
    }

    /// Calls `each` with what it selects of that annotation's value, which is given as JSON.
    pub fn pick_from_note(&self, json: &str, each: impl FnMut(Value)) {
        let (json, mut each) = (json.parse().unwrap_or_default(), self.passing_on(each));
        match (note::value_of(&json), self.path()) {
            (Some(value), None) => each(value),
            (Some(Value::Text { text, .. }), Some(steps)) => {
                let mut walk = Walk::default();
                while let Some((_, scalar)) = walk.step(text, steps) {
                    scalar.into_iter().for_each(|scalar| each(path::value_of(scalar).value()));
                }
            }
            _ => {}
        }
    }
}

impl Inspection {
    /// The same condition as notes are asked it, if it is about an annotation.
    fn on_notes(&self) -> Option<OnNotes> {
        let (name, fields) = (self.fields.note()?.to_owned(), Fields::new(VALUE));
        let has = |phrase: &Phrase| Query::Phrase(Phrase { fields: Some(fields.clone()), ..phrase.clone() });
        let equals = |equality: &Equality| Query::Equals(Equality { fields: fields.clone(), ..equality.clone() });
        let query = match (&self.test, self.fields.path()) {
            (test, Some(steps)) => Inspection::of(fields.with_path(steps.to_vec()), test.clone()).with_mixed_fields(),
            (Test::Phrase(_) | Test::Compares(_), None) => self.test.implied(fields),
            (Test::Equals(equality), None) => equals(equality),
            (Test::AnyPhrase(phrases), None) => Query::Or(phrases.iter().map(has).collect()),
            (Test::AnyEqual(equalities), None) => Query::Or(equalities.iter().map(equals).collect()),
            (Test::Pattern(pattern), None) => Inspection::of_pattern(Some(fields), pattern.clone()),
            (Test::Exists, None) => ANYTHING,
        };
        Some(OnNotes { name, query })
    }

    /// The text around its first match in an annotation's value, which is given as JSON.
    pub fn snippet_of_note(&self, json: &str) -> Option<String> {
        let (mut tester, mut first) = (Tester::new(&self.test), None);
        self.fields.pick_from_note(json, |value| {
            first = first.take().or_else(|| Unpaced::finish(tester.snippet(value, &mut Unpaced)));
        });
        first
    }
}

impl Query {
    /// The query with something else for each condition on an annotation, those in a `TRACE(...)` too.
    pub fn with_notes(&self, mut by: impl FnMut(OnNotes) -> Query) -> Query {
        self.replace_notes(false, &mut |condition, _| by(condition))
    }

    /// Whether it has any such condition.
    pub fn has_notes(&self) -> bool {
        self.leaves().any(|leaf| match leaf {
            Query::Trace(inner) => inner.queries().any(Query::has_notes),
            leaf => leaf.fields().iter().any(|fields| fields.note().is_some()),
        })
    }

    /// Its conditions on annotations that give snippets.
    pub fn shown_notes(&self) -> Vec<&Inspection> {
        match self {
            Query::Inspects(it) if it.test.is_shown() && it.fields.note().is_some() => vec![it],
            Query::And(parts) | Query::Or(parts) => parts.iter().flat_map(Query::shown_notes).collect(),
            _ => Vec::new(),
        }
    }

    /// The branches of an `OR` that are about one annotation make one condition, and so one search of the notes.
    pub(super) fn replace_notes(&self, is_negated: bool, by: &mut dyn FnMut(OnNotes, bool) -> Query) -> Query {
        match self {
            Query::Inspects(inspection) if let Some(condition) = inspection.on_notes() => by(condition, is_negated),
            Query::Trace(inner) => Query::Trace(inner.map(|query| query.replace_notes(is_negated, by)).into()),
            Query::Not(inner) => Query::Not(Box::new(inner.replace_notes(!is_negated, by))),
            Query::And(parts) => Query::And(parts.iter().map(|part| part.replace_notes(is_negated, by)).collect()),
            Query::Or(parts) => {
                let (mut either, mut by_name) = (Vec::new(), std::collections::BTreeMap::<_, Vec<_>>::new());
                for part in parts {
                    match part {
                        Query::Inspects(it) if let Some(OnNotes { name, query }) = it.on_notes() => {
                            by_name.entry(name).or_default().push(query);
                        }
                        _ => either.push(part.replace_notes(is_negated, by)),
                    }
                }
                for (name, queries) in by_name {
                    either.push(by(OnNotes { name, query: group(queries, Query::Or) }, is_negated));
                }
                group(either, Query::Or)
            }
            _ => self.clone(),
        }
    }
}
