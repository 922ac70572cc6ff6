//! Counts the matches of a search.

use tidewrack_index::{Breakdown, Facets, Search};

use super::Plan;
use crate::{base::fault::Outcome, read::wire::Count};

impl Plan<'_> {
    /// The number of matching spans, and their facets. Every candidate is read.
    pub async fn tally(&self, facets: Option<Breakdown>) -> Outcome<(u64, Facets)> {
        self.attempt.refuse_if_awaited(&self.search.filter).await?;
        let search = Search {
            limit: 0,
            after: None,
            count: true,
            by_trace: false,
            facets,
            spacing: 0,
            ..(*self.search).clone()
        };
        let count = async |sources: &[u32]| self.attempt.scatter(Count(search.clone()), sources).await;
        let segments = async {
            match &self.directories {
                Some(directories) => count(&directories.candidates(&self.segments).await?).await,
                None => count(&self.segments).await,
            }
        };
        let ((total, mut facets), more) = futures::try_join!(count(&self.extents), segments)?;
        facets.add(more.1);
        Ok((total + more.0, facets))
    }
}
