//! Rules hits out without reading all the calls around them. Two spans of a model's call overlap, and a tool's repeat is below it.

use std::collections::BTreeSet;

use tidewrack_index::{Filter, Search};
use tidewrack_spans::{SpanId, SpanKey, TraceId, query::Query};

use super::{
    MOST_JUDGED, PAGES, Repeats, any_of, id, in_traces,
    pairs::{self, MOST_BETWEEN, NEAR, Record},
    starts, with_ids,
};
use crate::base::fault::Outcome;

const SECOND: u64 = 1_000_000_000;
/// A span that started between two of these before another can only overlap it if it lasted for the first.
const LEADS: [u64; 4] = [SECOND, 8 * SECOND, 64 * SECOND, NEAR];
/// Hits that lie far apart are read in up to so many parts.
const MOST_PARTS: usize = 32;

type Ids = BTreeSet<(TraceId, SpanId)>;
/// A call, and the last start of a span that overlaps it.
type Reach = (SpanKey, u64);

impl Repeats<'_> {
    /// Notes those of some hits as judged that nothing can pair with, beside so many in all, and with so many calls `around` them.
    /// Returns the others.
    pub(super) async fn rule_out(&mut self, keys: &[SpanKey], hits: usize, around: usize) -> Outcome<Vec<SpanKey>> {
        let (Some(starts), read_before) = (starts(keys), self.records) else { return Ok(Vec::new()) };
        let filter = self.around(*starts.start(), Some(*starts.end()));
        let (mut records, mut open) = (Vec::new(), Ids::new());
        let mut is_read = self.read_among(with_ids(keys.iter().map(id)), filter, &mut records, hits).await?;
        let own = Ids::from_iter(records.iter().map(|it| id(&it.key)));
        let mut calls = Vec::from_iter(records.iter().filter_map(|it| Some((it.key, it.reach()?))));
        if is_read && self.sides.contains(&1) {
            is_read = self.read_above(&mut records, hits).await?;
            open.extend(related(&mut records).await);
        }
        drop(records);
        calls.sort_unstable();
        let parts = if is_read { self.parts(&calls).await? } else { Vec::new() };
        // Where most of those overlap a hit, nothing would be saved.
        let is_worth_it = parts.iter().map(|(_, total)| total).sum::<usize>() <= around / 3;
        for (part, _) in parts {
            let (mut records, ids) = (Vec::new(), Ids::from_iter(part.iter().map(|(key, _)| id(key))));
            let mut is_read = is_worth_it && self.records - read_before <= (around / 2).min(2 * MOST_JUDGED);
            for (query, filter) in overlapping(part) {
                is_read = is_read && self.read_among(query, filter, &mut records, hits).await?;
            }
            if is_read { open.extend(related(&mut records).await.intersection(&ids)) } else { open.extend(ids) }
        }
        // This takes nothing from what may be read for the others.
        self.records = read_before;
        if !is_read {
            return Ok(keys.to_vec());
        }
        for &alone in own.difference(&open) {
            self.hits += 1;
            self.judged.entry(alone).or_default();
        }
        Ok(keys.iter().copied().filter(|key| open.contains(&id(key))).collect())
    }

    /// Divides some calls by time, and says how many spans start among each part.
    async fn parts<'c>(&self, calls: &'c [Reach]) -> Outcome<Vec<(&'c [Reach], usize)>> {
        let (mut parts, mut left) = (Vec::new(), Vec::from_iter((!calls.is_empty()).then_some((calls, 1))));
        while let Some((part, of)) = left.pop() {
            let (query, filter) = overlapping(part).swap_remove(0);
            let total = self.count(&self.search_among(query, filter)).await?;
            if total > 2 * part.len() + PAGES.0 && part.len() > 1 && of < MOST_PARTS {
                left.extend(part.chunks(part.len().div_ceil(2)).map(|half| (half, 2 * of)));
            } else {
                parts.push((part, total));
            }
        }
        Ok(parts)
    }

    /// Adds the spans above those of MCP, up to the nearest tool's. Returns false if there was no room for them.
    async fn read_above(&mut self, records: &mut Vec<Record>, hits: usize) -> Outcome<bool> {
        let mut known = Ids::from_iter(records.iter().map(|it| id(&it.key)));
        for _ in 0..=MOST_BETWEEN {
            let parents = Vec::from_iter(records.iter().filter_map(Record::leads_to).filter(|&it| known.insert(it)));
            if !parents.is_empty()
                && !self.read_among(with_ids(parents.iter().copied()), Filter::default(), records, hits).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn read_among(
        &mut self,
        among: Query,
        filter: Filter,
        records: &mut Vec<Record>,
        hits: usize,
    ) -> Outcome<bool> {
        let mut search = self.search_among(among, filter);
        self.read_all(&mut search, records, hits).await
    }

    fn search_among(&self, among: Query, filter: Filter) -> Box<Search> {
        Box::new(Search { filter, ..Search::new(Query::And(vec![among, self.of_sides()]), PAGES.1) })
    }
}

/// Those that may be one call with another of them.
async fn related(records: &mut [Record]) -> Ids {
    let verdicts = pairs::verdicts(records).await;
    records.iter().zip(verdicts).filter(|(_, verdict)| verdict.is_related).map(|(it, _)| id(&it.key)).collect()
}

/// Searches that find, once each, all spans that overlap some calls, which are in order. The first has those that start among them.
fn overlapping(calls: &[Reach]) -> Vec<(Query, Filter)> {
    let traces = in_traces(calls.iter().map(|(key, _)| key.trace));
    let before = |lead| calls[0].0.start.saturating_sub(lead);
    let end = calls.iter().map(|&(_, last)| last).max().and_then(|last| last.checked_add(1));
    let earlier = LEADS.windows(2).filter(|leads| before(leads[0]) > 0).map(|leads| {
        // A span that is still running has no duration.
        let lasts = any_of([&*format!("@span.duration_ms:>={}", leads[0] / 1_000_000), "@span.duration_ms:<=0"]);
        let filter = Filter { start: before(leads[1]), end: Some(before(leads[0])), ..Filter::default() };
        (Query::And(vec![traces.clone(), lasts]), filter)
    });
    let among = (traces.clone(), Filter { start: before(LEADS[0]), end, ..Filter::default() });
    [among].into_iter().chain(earlier).collect()
}
