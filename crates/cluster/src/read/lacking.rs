//! Finds which of a request's spans and annotations the team lacks, for a request that must [keep](Keep) what it has.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::FutureExt;
use tidewrack_engine::{Class, Past, Work};
use tidewrack_index::{Filter, Order};
use tidewrack_spans::{
    SpanKey,
    otlp::Span,
    query::{Query, Traces},
};

use super::{Reading, coordinator::plain_search, snapshot::Snapshot};
use crate::{Caller, Keep, Result, base::fault::Outcome, ledger::epoch};

/// The keys that one search looks for, and the hits in its pages.
const AT_ONCE: (usize, usize) = (1_024, 2_048);

impl Reading {
    /// Those that would replace no copy that is to be kept, unless they end later, and the sequence number at which that is so.
    pub async fn lacking(
        self: &Arc<Self>,
        caller: &Caller,
        write: &Work,
        spans: &Arc<Vec<Span>>,
        keep: Keep,
    ) -> Result<(Vec<Span>, u64)> {
        let shared = spans.clone();
        let sort = async move { Vec::from_iter(BTreeSet::from_iter(shared.iter().map(|it| (it.is_note(), it.key)))) };
        let keys = &write.run(sort).await;
        // The request holds ingest memory meanwhile, so these reads must not need any.
        let work = &self.cx.engine.work(caller.team, Class::Search).inherit(Past::aged(write.arrived().elapsed()));
        let find = |snapshot: Arc<Snapshot>| async move {
            let mut ends = BTreeMap::new();
            for keys in Vec::from_iter(keys.chunk_by(|a, b| a.0 == b.0).flat_map(|kind| kind.chunks(AT_ONCE.0))) {
                ends.extend(snapshot.kept_ends(keys, keep).boxed().await?);
                write.extend_to(work.deadline());
            }
            Ok((ends, snapshot.sequence))
        };
        let mut snapshot = work.within(Snapshot::take(self, caller, work, None).boxed()).await??;
        snapshot.numbers_batches = keep == Keep::SinceRestore;
        let (ends, sequence) = work.within(snapshot.read_with(true, find).boxed()).await??;
        let is_lacking = move |it: &&Span| ends.get(&(it.is_note(), it.key)).is_none_or(|&end| end < it.end);
        let spans = spans.clone();
        Ok((write.run(async move { spans.iter().filter(is_lacking).cloned().collect() }).await, sequence))
    }
}

impl Snapshot {
    /// The ends of the copies that are to be kept. The keys are sorted, and either all of notes or none. A removal is a note too.
    async fn kept_ends(&self, keys: &[(bool, SpanKey)], keep: Keep) -> Outcome<Vec<((bool, SpanKey), u64)>> {
        let ((are_notes, first), (_, last)) = (keys[0], keys[keys.len() - 1]);
        let saved_after = match keep {
            Keep::All => 0,
            Keep::SinceRestore => epoch::start(self.current.view.epoch()),
        };
        let filter = match are_notes {
            true => Filter { notes: Some(first.start..=last.start), saved_after, ..Filter::default() },
            false => Filter { start: first.start, end: last.start.checked_add(1), saved_after, ..Filter::default() },
        };
        let traces = BTreeSet::from_iter(keys.iter().map(|(_, key)| key.trace));
        let query = Query::InTraces(Traces::Among(traces.into_iter().collect()));
        let (mut search, mut ends) = (plain_search(query, filter, Order::Oldest, AT_ONCE.1), Vec::new());
        loop {
            let (hits, limit) = self.fitting_page(search.clone()).await?;
            let found = hits.iter().map(|(_, hit)| ((are_notes, hit.key), hit.end));
            ends.extend(found.filter(|(key, _)| keys.binary_search(key).is_ok()));
            search.after = hits.last().map(|(_, hit)| hit.key).filter(|&key| hits.len() >= limit && key < last);
            if search.after.is_none() {
                return Ok(ends);
            }
        }
    }
}
