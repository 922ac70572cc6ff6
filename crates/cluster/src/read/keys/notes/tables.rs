//! Counts and measures by annotations. Each source is sent their values, and treats them as one more column.

use std::{collections::BTreeSet, sync::Arc};

use futures::FutureExt;
use tidewrack_index::{Breakdown, Facets, Grouping, Search};

use super::{
    find::{Wanted, table},
    parts::Parts,
};
use crate::{
    base::fault::Outcome,
    read::{keys::matches::FEW, plan::Plan, scan::Scan},
};

/// The annotations among a breakdown's keys and numbers.
fn named_by(asked: &Breakdown) -> BTreeSet<&str> {
    let measured = asked.having.iter().flat_map(|it| it.fields()).chain(asked.ranking.iter().map(|it| &it.fields));
    let fields = asked.groups.keys().flat_map(Grouping::fields).chain(measured);
    fields.filter_map(|fields| fields.note()).collect()
}

impl Scan<'_> {
    /// Like [`Scan::run`], and it finds the annotations that `asked` names.
    pub async fn run_with_notes(&self, plan: Option<&Plan<'_>>, asked: &Breakdown) -> Outcome<(u64, Facets)> {
        match named_by(asked) {
            names if names.is_empty() => self.run(plan, asked).await,
            names => self.run_in_parts(names, asked).boxed().await,
        }
    }

    async fn run_in_parts(&self, names: BTreeSet<&str>, asked: &Breakdown) -> Outcome<(u64, Facets)> {
        let mut parts = Parts::new(
            names.iter().map(|name| Wanted::values(name).unexpired(self.attempt, self.search.filter.start)).collect(),
            self.search,
        );
        for few in FEW {
            if parts.narrow(self.attempt, (self.search, true), few).await?.is_none() {
                break;
            }
        }
        let (mut total, mut facets, mut turns) = (0, Facets::default(), parts.turns(self.attempt));
        while let Some(part) = turns.next().await? {
            let notes =
                names.iter().zip(&part.found).map(|(name, found)| Arc::new(table(name, &found.notes))).collect();
            let query = parts.confined(&part, self.search.query.clone());
            let search = &Search { query, notes, ..self.search.clone() };
            let (spans, more) = Scan { search, ..*self }.run(None, asked).boxed().await?;
            total += spans;
            facets.add(more);
        }
        Ok((total, facets))
    }
}
