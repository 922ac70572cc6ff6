//! Counts and measures by annotations. Each source is sent their values, and treats them as one more column.

use std::{collections::BTreeSet, sync::Arc};

use futures::FutureExt;
use tidewrack_index::{Breakdown, Dimension, Facets, Search};

use super::{
    find::{Wanted, table},
    parts::Parts,
};
use crate::{
    base::fault::Outcome,
    read::{matches::FEW, scan::Scan},
};

/// The annotations among a breakdown's keys and numbers.
pub fn named_by(asked: &Breakdown) -> BTreeSet<&str> {
    let fields = asked.groups.keys().flat_map(|grouping| {
        let keys = grouping.by.iter().filter_map(|by| if let Dimension::Fields(it) = by { Some(it) } else { None });
        keys.chain(grouping.numbers.iter().map(|(fields, _)| fields))
    });
    fields.filter_map(|fields| fields.note()).collect()
}

impl Scan<'_> {
    /// See [`Scan::run`].
    pub async fn run_with_notes(&self, names: BTreeSet<&str>, asked: &Breakdown) -> Outcome<(u64, Facets)> {
        let mut parts = Parts::new(
            names.iter().map(|name| Wanted::values(name).unexpired(self.snapshot, self.search.filter.start)).collect(),
            self.search,
        );
        for few in FEW {
            if parts.narrow(self.snapshot, (self.search, true), few).await?.is_none() {
                break;
            }
        }
        let (mut total, mut facets, mut turns) = (0, Facets::default(), parts.turns(self.snapshot));
        while let Some(part) = turns.next().await? {
            let notes =
                names.iter().zip(&part.found).map(|(name, found)| Arc::new(table(name, &found.notes))).collect();
            let query = parts.confined(&part, self.search.query.clone());
            let search = &Search { query, notes, ..self.search.clone() };
            let (spans, more) = Scan { search, ..*self }.run_as_it_is(None, asked).boxed().await?;
            total += spans;
            facets.add(more);
        }
        Ok((total, facets))
    }
}
