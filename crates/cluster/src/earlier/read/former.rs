//! Finds the log records of a request that format 2 has saved under other ids than today's.
//!
//! Nothing stored says which spans those are. But they are among what the team has inherited from earlier releases, or has
//! imported from a team that had.

use std::{
    collections::{BTreeSet, HashSet},
    ops::RangeInclusive,
    sync::Arc,
};

use parking_lot::Mutex;
use tidewrack_engine::Work;
use tidewrack_index::{Filter, Hit, pause};
use tidewrack_spans::{
    SpanId, SpanKey,
    otlp::{Record, Resends, Span},
    query::{Query, Traces},
};

use super::{stream::Stream, trace::TraceReader};
use crate::{
    Caller, Result,
    base::fault::Outcome,
    read::{Reading, attempt::Attempt},
};

impl Reading {
    /// Leaves out the spans of the `records` that are saved already under a former id.
    pub async fn without_former(
        self: &Arc<Self>,
        caller: &Caller,
        write: &Work,
        mut spans: Vec<Span>,
        records: Vec<Record>,
    ) -> Result<Vec<Span>> {
        let first = spans.iter().map(|span| span.key.start).min().unwrap_or(u64::MAX);
        if write.within(self.views.last_inherited(caller.team)).await?? < first {
            return Ok(spans);
        }
        let work = write.reads_beside();
        let (attempt, starts) = work.within(self.earlier_starts(caller, &work)).await??;
        let sort = async move {
            let is_early = |start| {
                let next = starts.get(starts.partition_point(|starts| *starts.end() < start));
                next.is_some_and(|starts| starts.contains(&start))
            };
            let early = || spans.iter().zip(&records).filter(|(span, _)| is_early(span.key.start));
            let mut keys = Vec::from_iter(early().map(|(span, _)| span.key));
            keys.sort_unstable();
            let resends = Resends::new(early().map(|(_, &record)| record));
            (spans, Arc::<[SpanKey]>::from(keys), Arc::new(resends))
        };
        let (keys, resends);
        (spans, keys, resends) = write.run(sort).await;
        let Some((first, last)) = keys.first().zip(keys.last()) else { return Ok(spans) };

        let filter = Filter { start: first.start, end: last.start.checked_add(1), ..Filter::default() };
        let traces = BTreeSet::from_iter(keys.iter().map(|key| key.trace));
        let (saved, mut originals) = (Arc::new(Mutex::new(HashSet::new())), Vec::new());
        let sieve = {
            let (keys, saved, write, work) = (keys.clone(), saved.clone(), write.clone(), work.clone());
            move |hits: &mut Vec<(u32, Hit)>| {
                write.extend_to(work.deadline());
                let saved = &mut *saved.lock();
                hits.retain(|(_, hit)| {
                    let alike =
                        &keys[keys.partition_point(|key| *key < SpanKey { span: SpanId::default(), ..hit.key })..];
                    let is_alike =
                        alike.first().is_some_and(|it| (it.start, it.trace) == (hit.key.start, hit.key.trace));
                    let is_sent = is_alike && alike.binary_search(&hit.key).is_ok();
                    saved.extend(is_sent.then_some(hit.key));
                    is_alike && !is_sent && hit.end == hit.key.start
                });
            }
        };
        let query = Query::InTraces(Traces::Among(traces.into_iter().collect()));
        let mut reader = TraceReader::sifting(Stream::new(attempt, query, filter, None), Box::new(sieve));
        while let Some(chunk) = reader.next().await? {
            let resends = resends.clone();
            let tell = async move {
                let mut found = Vec::new();
                for span in &chunk.spans {
                    found.extend(resends.original(span).map(|record| (span.key, record)));
                    pause().await;
                }
                found
            };
            originals.extend(work.within(work.run(tell)).await?);
            write.extend_to(work.deadline());
        }

        // Each stands for one of the equal records in the request: the first that nothing else does.
        let (mut saved, mut former) = (std::mem::take(&mut *saved.lock()), HashSet::new());
        for (key, record) in originals {
            let copies = (0..).map(|earlier| SpanKey { span: record.id(earlier), ..key });
            former.extend(copies.take_while(|key| keys.binary_search(key).is_ok()).find(|&key| saved.insert(key)));
        }
        spans.retain(|span| !former.contains(&span.key));
        Ok(spans)
    }

    /// A snapshot, and start times that take in those of all that the team has inherited. They are apart and in order.
    async fn earlier_starts(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
    ) -> Outcome<(Attempt, Vec<RangeInclusive<u64>>)> {
        let attempt = Attempt::take(self, caller, work, None).await?;
        let view = &attempt.current.view;
        let segments = view.layout.segments.values().map(|sealed| &sealed.segment);
        let sealed = segments.flat_map(|segment| segment.starts().map(|starts| (segment.first_saved, starts)));
        let unsealed = view.fresh.extents.bounded().map(|(.., bounds)| bounds);
        let all = sealed.chain(unsealed.map(|bounds| (bounds.saved.0, bounds.starts.0..=bounds.starts.1)));
        let mut all = Vec::from_iter(all.filter(|(_, starts)| !starts.is_empty()));
        let (sequence, last) = view.inherited();
        all.retain(|(saved, starts)| *saved <= sequence && *starts.start() <= last);
        all.sort_unstable_by_key(|(_, starts)| *starts.start());
        let mut apart = Vec::<RangeInclusive<u64>>::new();
        for (first, end) in all.into_iter().map(|(_, starts)| (*starts.start(), last.min(*starts.end()))) {
            match apart.last_mut().filter(|before| first <= *before.end()) {
                Some(before) => *before = *before.start()..=end.max(*before.end()),
                None => apart.push(first..=end),
            }
        }
        Ok((attempt, apart))
    }
}
