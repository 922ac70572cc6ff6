//! Samples a team's resources and scopes. Nothing lists them, so it reads one of the newest spans of each.

use std::{collections::BTreeSet, sync::Arc};

use tidewrack_engine::{Share, Work};
use tidewrack_index::{Filter, Order};
use tidewrack_spans::query::Query;

use crate::{
    Caller, Result, TraceChunk,
    base::fault::Outcome,
    read::{
        Reading,
        attempt::Attempt,
        plan::{Plan, plain_search},
        wire::Spans,
    },
};

/// Among how many spans it looks. In a team that is sending, those are mostly unsealed.
const NEWEST: usize = 256;
/// How many of them it reads, and their bytes in all.
const READ: (usize, u64) = (32, 1 << 20);

impl Reading {
    /// See [`Node::newest_origins`](crate::Node::newest_origins).
    pub async fn newest_origins(self: &Arc<Self>, caller: &Caller, work: &Work, filter: Filter) -> Result<TraceChunk> {
        let search = &plain_search(Query::And(Vec::new()), filter, Order::Newest, NEWEST);
        let sample = move |attempt: Arc<Attempt>| async move {
            let mut hits = Plan::new(&attempt, search.clone()).page().await?;
            hits.sort_by_key(|(_, hit)| hit.size);
            let (mut seen, mut bytes) = (BTreeSet::new(), 0);
            let distinct = hits.iter().filter(|(source, hit)| seen.insert((*source, hit.place.origin()))).take(READ.0);
            let chosen = Vec::from_iter(distinct.take_while(|(_, hit)| {
                bytes += hit.size;
                bytes <= READ.1
            }));
            let permit = work.reserve_from(Share::Downloads, bytes.min(READ.1) as usize).await?;
            Outcome::Ok(TraceChunk { spans: attempt.scatter_hits(Spans, &chosen).await?, permit })
        };
        Ok(Attempt::read(self, caller, work, None, sample).await?)
    }
}
