//! Finds which of a request's spans and annotations the team lacks, for a request that must [keep](Keep) what it has.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::FutureExt;
use tidewrack_engine::Work;
use tidewrack_index::{Filter, Order};
use tidewrack_spans::{
    SpanKey,
    otlp::Span,
    query::{Query, Traces},
};

use crate::{
    Caller, Keep, Result,
    base::fault::Outcome,
    ledger::epoch,
    read::{Reading, attempt::Attempt, plan::plain_search},
};

/// The keys that one search looks for, and the hits in its pages.
const AT_ONCE: (usize, usize) = (1_024, 2_048);

/// An identity, after whether it is a note's.
type Key = (bool, SpanKey);
type Ends = BTreeMap<Key, u64>;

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
        let work = &write.reads_beside();
        let find = |attempt: Arc<Attempt>| async move {
            let mut ends = Ends::new();
            for keys in Vec::from_iter(keys.chunk_by(|a, b| a.0 == b.0).flat_map(|kind| kind.chunks(AT_ONCE.0))) {
                ends.extend(attempt.kept_ends(keys, keep, caller.seen.is_some()).boxed().await?);
                write.extend_to(work.deadline());
            }
            Ok((ends, attempt.sequence))
        };
        let mut attempt = work.within(Attempt::take(self, caller, work, None).boxed()).await??;
        attempt.snapshot.numbers_batches = keep == Keep::SinceRestore;
        let (ends, sequence) = work.within(attempt.read_with(true, find).boxed()).await??;
        let is_lacking = move |it: &&Span| ends.get(&(it.is_note(), it.key)).is_none_or(|&end| end < it.end);
        let spans = spans.clone();
        Ok((write.run(async move { spans.iter().filter(is_lacking).cloned().collect() }).await, sequence))
    }
}

impl Attempt {
    /// The ends of the copies that are to be kept. The keys are sorted, and either all of notes or none. A removal is a note too.
    /// A rescue that is not guarded by a revision may be late, so it keeps what other rescues have saved.
    async fn kept_ends(&self, keys: &[Key], keep: Keep, is_guarded: bool) -> Outcome<Ends> {
        let view = &self.current.view;
        let (saved_after, edges): (u64, &[u64]) = match keep {
            Keep::All => (0, &[]),
            Keep::SinceRestore if is_guarded => (epoch::start(view.epoch()), view.settings.rescued.edges()),
            Keep::SinceRestore => (epoch::start(view.epoch()), &[]),
        };
        // A hit has no sequence number. So the edges that some copies may lie among are halved until none is left.
        let (mut kept, mut open) = (Ends::new(), vec![(self.ends_after(keys, saved_after).await?, 0..edges.len())]);
        while let Some((mut ends, among)) = open.pop() {
            if !among.is_empty() && !ends.is_empty() {
                let (middle, keys) = (among.start.midpoint(among.end), Vec::from_iter(ends.keys().copied()));
                let later = self.ends_after(&keys, edges[middle]).await?;
                ends.retain(|key, _| !later.contains_key(key));
                open.extend([(ends, among.start..middle), (later, middle + 1..among.end)]);
            } else if among.start.is_multiple_of(2) {
                kept.extend(ends);
            }
        }
        Ok(kept)
    }

    /// The same for the copies that were saved after a sequence number.
    async fn ends_after(&self, keys: &[Key], saved_after: u64) -> Outcome<Ends> {
        let ((are_notes, first), (_, last)) = (keys[0], keys[keys.len() - 1]);
        let filter = match are_notes {
            true => Filter { notes: Some(first.start..=last.start), saved_after, ..Filter::default() },
            false => Filter { start: first.start, end: last.start.checked_add(1), saved_after, ..Filter::default() },
        };
        let traces = BTreeSet::from_iter(keys.iter().map(|(_, key)| key.trace));
        let query = Query::InTraces(Traces::Among(traces.into_iter().collect()));
        let (mut search, mut ends) = (plain_search(query, filter, Order::Oldest, AT_ONCE.1), Ends::new());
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
