//! Finds those of a part's traces whose deletion the ledger may have [archived](crate::ledger::archive).

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidewrack_engine::Work;
use tidewrack_spans::{SpanKey, TraceId};

use super::READS_AT_ONCE;
use crate::{
    base::{
        fault::{Fault, Outcome},
        leaves,
        objects::{Reader, USUAL_MEMORY, metered},
    },
    ledger::{
        Answer, Query,
        archive::{Leaf, by_leaf},
    },
    ledger_client::LedgerClient,
};

/// Those of some spans' traces that were deleted, whether archived or not. They come sorted.
pub async fn among(ledger: &LedgerClient, keys: &[SpanKey], work: &Work) -> Outcome<Vec<TraceId>> {
    let (team, traces) = (work.team(), keys.iter().map(|key| key.trace).collect());
    let answer = work.within(ledger.query(ledger.group_of(team), Query::Deleted { team, traces })).await??;
    let Answer::Deleted(mut deleted, leaves) = answer else { return Err(Fault::garbled()) };
    deleted.extend(archived(&leaves, keys, work).await?);
    deleted.sort_unstable();
    Ok(deleted)
}

/// They come sorted.
pub async fn archived(leaves: &[Leaf], keys: &[SpanKey], work: &Work) -> Outcome<Vec<TraceId>> {
    if leaves.is_empty() {
        return Ok(Vec::new());
    }
    let mut traces = Vec::from_iter(keys.iter().map(|key| key.trace));
    traces.sort_unstable();
    traces.dedup();
    let runs = by_leaf(leaves, &traces).into_iter().filter_map(|(leaf, run)| Some((leaf?, Arc::from(run))));
    let look = |(leaf, run): (Leaf, Arc<[TraceId]>)| {
        metered(work, USUAL_MEMORY, move |io: Arc<Reader>| {
            let run = run.clone();
            async move { leaves::find(&*io, leaf, &run).await }
        })
    };
    let mut looks = stream::iter(Vec::from_iter(runs.map(look))).buffered(READS_AT_ONCE).boxed();
    let mut found = Vec::new();
    while let Some(more) = work.within(looks.try_next()).await?? {
        found.extend(more);
    }
    Ok(found)
}
