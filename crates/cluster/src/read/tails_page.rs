//! Gets the first hits of many tails together.
//!
//! A team's writers all hold spans of the same moments, so each has a hit or two of a page. Asking each for a whole page
//! would make it look at twenty times the spans.

use std::collections::BTreeMap;

use tidewrack_index::{Hit, Search};

use super::{best::Best, searcher::Operation, snapshot::Snapshot};
use crate::base::fault::Outcome;

impl Snapshot {
    /// Asks each tail for a little more than its share of the page, and then those that may have more for the rest.
    pub async fn page_of_tails(&self, search: Search, tails: &[u32]) -> Outcome<Vec<(u32, Hit)>> {
        let open = tails.iter().filter(|&&tail| self.extent(tail).is_some_and(|extent| !extent.closed)).count();
        let share = 2 * search.limit.div_ceil(open.max(1)) + 1;
        if share >= search.limit || search.by_trace {
            return Ok(self.scatter(Operation::Search(search), tails).await?.hits);
        }
        let (mut best, mut found) = (Best::new(&search), BTreeMap::<u32, usize>::new());
        let first = Search { share: Some(share), ..search.clone() };
        let mut hits = self.scatter(Operation::Search(first), tails).await?.hits;
        hits.iter().for_each(|(tail, _)| *found.entry(*tail).or_default() += 1);
        // Any other tail has no more, or has a hit that is past the page already.
        let unfinished: Vec<_> = found.into_iter().filter(|&(_, hits)| hits >= share).map(|(tail, _)| tail).collect();
        if !unfinished.is_empty() {
            let until = hits.get(search.limit - 1).map(|(_, hit)| hit.key).or(search.until);
            hits.retain(|(tail, _)| !unfinished.contains(tail));
            hits.extend(self.scatter(Operation::Search(Search { until, ..search }), &unfinished).await?.hits);
        }
        best.add(hits);
        Ok(best.into_hits())
    }
}
