//! A page in the order of a field's numbers. A scan of that column finds its spans' keys, and an ordinary search then reads those.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::FutureExt;
use tidewrack_index::{Breakdown, Rank, Ranking, Search};
use tidewrack_spans::query::{Query, Traces};

use super::{among, matches::Matches};
use crate::{
    base::fault::Outcome,
    read::{attempt::Attempt, scan::Keyed, wire::Hits},
};

/// The fewest and the most traces that a later page looks at in one round.
const CANDIDATES: (usize, usize) = (256, 16_384);

impl Matches<'_> {
    async fn leaders(&self, attempt: &Attempt, ranking: Ranking) -> Outcome<Vec<Rank>> {
        let asked = Breakdown { ranking: Some(ranking.into()), ..Breakdown::default() };
        let (_, facets) = self.tally(&asked, &Keyed::new(attempt, &asked)).boxed().await?;
        Ok(facets.leaders.map(|leaders| leaders.ranks).unwrap_or_default())
    }

    /// Those of the page of a search, whose matches these are. They must have been made to be counted.
    pub async fn ranks(&self, attempt: &Arc<Attempt>, search: &Search, ranking: &Ranking) -> Outcome<Vec<Rank>> {
        if ranking.limit == 0 {
            return Ok(Vec::new());
        }
        if !ranking.by_trace || ranking.after.is_none() {
            return self.leaders(attempt, ranking.clone()).await;
        }
        // A trace's first hit decides its page, and may come before the cursor.
        let (mut page, mut next) =
            (Vec::new(), Ranking { limit: (4 * ranking.limit).clamp(CANDIDATES.0, CANDIDATES.1), ..ranking.clone() });
        loop {
            let later = self.leaders(attempt, next.clone()).await?;
            let search = &Search { query: among([&traces_of(&later)], search.query.clone()), ..search.clone() };
            let firsts = Matches::new(attempt, search, true).boxed().await?;
            let firsts = firsts.leaders(attempt, Ranking { after: None, ..next.clone() }).await?;
            let firsts = BTreeSet::from_iter(firsts.iter().map(|first| first.key));
            page.extend(later.iter().filter(|rank| firsts.contains(&rank.key)));
            if page.len() >= ranking.limit || later.len() < next.limit {
                page.truncate(ranking.limit);
                return Ok(page);
            }
            (next.after, next.limit) = (later.last().copied(), (4 * next.limit).min(CANDIDATES.1));
        }
    }
}

impl Attempt {
    /// The hits of some of a search's matches, in the same order.
    pub async fn hits_of(&self, search: &Search, ranks: &[Rank]) -> Outcome<Hits> {
        if ranks.is_empty() {
            return Ok(Vec::new());
        }
        let places = BTreeMap::from_iter(ranks.iter().enumerate().map(|(at, rank)| (rank.key, at)));
        let (traces, keys) = (traces_of(ranks), Traces::Keys(places.keys().copied().collect()));
        // They are known to match, so the query is only there for their snippets.
        let query = if search.snippets { search.query.within_spans() } else { Query::And(Vec::new()) };
        let query = among([&traces, &keys], query);
        let mut hits = self.page(Search { query, limit: ranks.len(), by_trace: false, ..search.clone() }).await?;
        hits.sort_by_key(|(_, hit)| places.get(&hit.key).copied());
        Ok(hits)
    }
}

fn traces_of(ranks: &[Rank]) -> Traces {
    Traces::Among(BTreeSet::from_iter(ranks.iter().map(|rank| rank.key.trace)).into_iter().collect())
}
