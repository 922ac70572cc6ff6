//! Says that the team has an attribute whose name, without quotes, means a computed field or a path.

use tidewrack_index::Filter;
use tidewrack_spans::query::{Fields, Query};

use super::{Answered, hint};
use crate::api::types::Hint;

impl Answered<'_> {
    pub(super) async fn shadowed(&self) -> Option<Hint> {
        let named = self.request.query.fields().into_iter().chain(&self.request.fields);
        let mut computed = Vec::from_iter(named.chain(self.request.count_by.fields()).filter(|it| it.is_computed()));
        computed.sort_unstable();
        computed.dedup();
        let has = |some: &[&Fields]| Query::Or(some.iter().map(|it| Query::HasField(it.name().into())).collect());
        let (mut left, all) = (&computed[..], Filter::default());
        if left.is_empty() || !self.finds(has(left), &all).await? {
            return None;
        }
        while left.len() > 1 {
            let (first, second) = left.split_at(left.len() / 2);
            left = if self.finds(has(first), &all).await? { first } else { second };
        }
        let (bare, quoted) = (left[0].to_string(), Fields::new(left[0].name()).to_string());
        let message = format!(
            "{} is a computed field, but spans also have an attribute of that name. For the attribute, write {}.",
            bare.trim_end_matches(':'),
            quoted.trim_end_matches(':')
        );
        Some(hint(message, &self.results.query.replace(&bare, &quoted)))
    }
}
