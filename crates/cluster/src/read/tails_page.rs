//! Gets the first hits of many tails together.
//!
//! A team's writers all hold spans of the same moments, so each has a hit or two of a page. Asking each for a whole page
//! would make it look at twenty times the spans. And nearly every mark of the last minute may name a copy in any of them,
//! so sending those would cost more than searching.

use std::collections::{BTreeMap, BTreeSet};

use tidewrack_index::{Hit, Search};
use tidewrack_spans::SpanKey;

use super::{best::Best, searcher::Operation, snapshot::Snapshot};
use crate::base::fault::Outcome;

impl Snapshot {
    /// Asks each tail for a little more than its share of the page, without marks. One that may have more of the page,
    /// or has given a span that was replaced, is asked again in full.
    pub async fn page_of_tails(&self, search: Search, tails: &[u32]) -> Outcome<Vec<(u32, Hit)>> {
        let open = tails.iter().filter(|&&tail| self.extent(tail).is_some_and(|extent| !extent.closed)).count();
        let share = 2 * search.limit.div_ceil(open.max(1)) + 1;
        if share >= search.limit || search.by_trace {
            return Ok(self.scatter(Operation::Search(search), tails).await?.hits);
        }
        let hits = self.first_of_each(Search { limit: share, ..search.clone() }, tails).await?;
        let again = unfinished(&search, share, &hits, |hit| self.is_marked(&hit.key));
        let mut best = Best::new(&search);
        best.add(hits.into_iter().filter(|(tail, _)| !again.tails.contains(tail)));
        if !again.tails.is_empty() {
            let search = Search { until: again.until.or(search.until), ..search };
            best.add(self.scatter(Operation::Search(search), &Vec::from_iter(again.tails)).await?.hits);
        }
        Ok(best.into_hits())
    }
}

struct Unfinished {
    tails: BTreeSet<u32>,
    /// The page ends here or sooner.
    until: Option<SpanKey>,
}

/// `hits` are in order, and have all of each tail's first `share`.
fn unfinished(search: &Search, share: usize, hits: &[(u32, Hit)], is_marked: impl Fn(&Hit) -> bool) -> Unfinished {
    let (mut tails, mut found, mut sure) = (BTreeSet::new(), BTreeMap::<u32, usize>::new(), 0);
    for (tail, hit) in hits {
        let (count, is_doubtful) = (found.entry(*tail).or_default(), is_marked(hit));
        *count += 1;
        if is_doubtful || *count >= share {
            tails.insert(*tail);
        }
        sure += usize::from(!is_doubtful);
        if sure == search.limit {
            return Unfinished { tails, until: Some(hit.key) };
        }
    }
    Unfinished { tails, until: None }
}
