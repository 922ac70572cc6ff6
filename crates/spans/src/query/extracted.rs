//! `@field~"pattern"`: the matches of a pattern in some fields, as values of their own.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use super::lex::quoted;
use super::{Extractor, Fields, Inspection, Pattern, Query, QueryError, Unpaced};
use crate::otlp::Value;

/// The pattern of some extracted values, once it is needed. Their name has its text, so it takes no part in comparing them.
#[derive(Debug, Clone, Default)]
pub(super) struct Cached(pub Arc<OnceLock<Pattern>>);

impl PartialEq for Cached {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Cached {}

impl PartialOrd for Cached {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Cached {
    fn cmp(&self, _: &Self) -> Ordering {
        Ordering::Equal
    }
}

impl Hash for Cached {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// What stands before the `~` of a name that ends with a pattern, and between that pattern's quotes.
pub(super) fn split(name: &str) -> Option<(&str, &str)> {
    name.match_indices("~\"").find_map(|(at, _)| match quoted(&name[at + 1..])? {
        (typed, "") => Some((&name[..at], typed)),
        _ => None,
    })
}

impl Fields {
    /// Each item is one step of checking and compiling its pattern, if it has one, and gives the memory that it keeps from then on.
    /// They must all succeed before anything is extracted.
    pub fn compile(&self) -> impl Iterator<Item = Result<usize, QueryError>> {
        let team = (self.pattern().is_some() && self.source().is_team()).then_some(Err(QueryError::ExtractedFromTeam));
        team.into_iter().chain(self.pattern().into_iter().flat_map(Pattern::compile_to_extract))
    }

    /// Itself, unless its values can't be numbers for being extracted.
    pub fn for_numbers(self) -> Result<Fields, QueryError> {
        if self.pattern().is_some() { Err(QueryError::ExtractedAsNumbers) } else { Ok(self) }
    }

    /// The condition that every span with one of its extracted values meets.
    pub fn has_extracted(&self) -> Option<Query> {
        Some(Inspection::of_pattern(Some(self.source().clone()), self.pattern()?.clone()).with_mixed_fields())
    }

    /// Returns what passes its values on to `each`, given those of its [source](Self::source). It never pauses.
    pub fn passing_on(&self, mut each: impl FnMut(Value)) -> impl FnMut(Value) {
        let mut extractor = self.pattern().map(Extractor::new);
        move |value| {
            let Some(extractor) = &mut extractor else { return each(value) };
            extractor.begin(value);
            while let Some(text) = Unpaced::finish(extractor.next(&mut Unpaced)) {
                each(Value::Text { text, at: Value::UNESCAPED });
            }
        }
    }
}
