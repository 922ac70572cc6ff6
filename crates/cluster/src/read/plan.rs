//! Decides which segments a search reads, and in how many waves. Most must not be read at all.

use std::{collections::BTreeSet, ops::RangeInclusive, pin::pin, sync::Arc, time::Duration};

use futures::{TryStreamExt, future::try_join_all, stream::FuturesUnordered};
use tidewrack_index::{Breakdown, Facets, Hit, Order, Search, Segment, directory::can_prune};
use tidewrack_spans::{SpanKey, Status};
use tokio::{sync::OnceCell, time::timeout};

use super::{
    best::Best,
    gathered::{Room, hits_memory},
    searcher::Operation,
    snapshot::Snapshot,
};
use crate::{
    fault::{Fault, Outcome},
    ledger::Listing,
    objects::{USUAL_MEMORY, metered},
};

/// Tails often hold the whole page, and answer in a small part of one store read. They get this much head start.
const TAILS_FIRST: Duration = Duration::from_millis(10);
/// So many tails are all asked at once.
const FEW_TAILS: usize = 5;
/// The first segments are searched beside the directory read: this many at most, and fewer if they hold enough spans.
const PROBE: (usize, u64) = (3, 2_000);
/// If the tails show that those won't fill the page, a team's large segments join them, unless it has more than this.
/// Directories rule a large segment out for few phrases, so waiting for them would only add a round.
const FEW_LARGE: usize = 4;
/// A wave has at least this many segments, because another wave costs far more time than a few more reads.
const WAVE: usize = 32;
/// The same for phrases of these lengths, whose candidates often hold no match.
const VAGUE_WAVE: usize = 160;
const VAGUE_TOKENS: RangeInclusive<usize> = 4..=8;
/// Directories know nothing of errors and durations, which few spans have. With such a filter a wave has this many spans
/// for each missing hit, in this many segments at most.
const FILTERED: (u64, usize) = (1_000, 512);
/// In a wave, a segment counts once more for each so much text. A large one costs megabytes, and holds more hits.
const TEXT_PER_SEGMENT: u64 = 512 << 20;

/// One search of one snapshot.
pub struct Plan<'a> {
    snapshot: &'a Snapshot,
    search: Search,
    extents: Vec<u32>,
    segments: Vec<u32>,
    /// For each of the catalog's segments, whether the directories leave it in.
    candidates: OnceCell<Vec<bool>>,
}

impl<'a> Plan<'a> {
    pub fn new(snapshot: &'a Snapshot, mut search: Search) -> Self {
        snapshot.warm_stand_ins();
        search.filter = snapshot.retained(&search.filter);
        let (extents, segments) = snapshot.sources(&search.filter, search.order);
        Self { snapshot, search, extents, segments, candidates: OnceCell::new() }
    }

    /// The page of hits, each with its source.
    pub async fn page(&self) -> Outcome<Vec<(u32, Hit)>> {
        let mut search = Search { count: false, facets: None, ..self.search.clone() };
        let (order, limit) = (search.order, search.limit);
        let Some(after) = search.after.take_if(|_| search.by_trace) else { return self.first_hits(search).await };
        // A trace's first match decides its page, so a later page is found by listing those before it again.
        search.limit = limit.saturating_mul(8);
        loop {
            let hits = self.first_hits(search.clone()).await?;
            let passed = hits.partition_point(|(_, hit)| order.compare(&hit.key, &after).is_le());
            if hits.len() < search.limit || passed + limit <= hits.len() {
                return Ok(hits.into_iter().skip(passed).take(limit).collect());
            }
            search.limit = if passed < hits.len() { passed + limit } else { 2 * search.limit };
        }
    }

    /// It stops as soon as no unread segment can hold one of them.
    async fn first_hits(&self, search: Search) -> Outcome<Vec<(u32, Hit)>> {
        let mut best = Best::new(&search);
        if search.limit == 0 {
            return Ok(Vec::new());
        }
        let wave = async |sources: Vec<u32>, (until, spacing)| {
            let search = Search { until, spacing, ..search.clone() };
            let told = self.snapshot.scatter(Operation::Search(search), &sources).await?;
            Outcome::Ok((sources, told.hits))
        };
        let may_enter = |best: &Best<u32>, source: u32| {
            self.may_match(source) && best.may_enter(self.snapshot.bounds(source).starts)
        };
        let any_may_enter = |best: &Best<u32>, sources: &BTreeSet<u32>| sources.iter().any(|&at| may_enter(best, at));
        // The sources of the waves that are running. A wave is not waited for once none of its own can matter.
        let mut awaited: BTreeSet<u32> = self.extents.iter().copied().filter(|&at| may_enter(&best, at)).collect();
        let (mut running, asked) = (FuturesUnordered::new(), awaited.len());
        for mut tails in self.steps(&awaited) {
            if best.until().is_some() {
                tails.retain(|&tail| may_enter(&best, tail) || !awaited.remove(&tail));
            }
            // Without a hit in the first step, the second is unlikely to fill the page.
            let is_promising = running.is_empty() && (awaited.len() == asked || !best.kept().is_empty());
            running.push(wave(tails, (best.until(), 0)));
            if is_promising && let Ok(done) = timeout(TAILS_FIRST, running.try_next()).await {
                land(done?, &mut best, &mut awaited);
            }
        }

        let mut unread = self.segments.clone();
        let (mut probe, probed_spans) = self.take_probe(&mut unread, |segment| may_enter(&best, segment));
        let (_, spacing) = self.hints(&best, &awaited, &self.segments);
        if u64::from(spacing) * best.missing() as u64 > probed_spans {
            let others = unread.iter().filter(|&&segment| may_enter(&best, segment));
            probe.extend(few_large(others.map(|&segment| (segment, self.segment(segment).text_bytes))));
            unread.retain(|segment| !probe.contains(segment));
        }
        awaited.extend(&probe);
        running.push(wave(probe, self.hints(&best, &awaited, &unread)));
        let mut pruning = pin!(self.candidates());
        while unread.iter().any(|&segment| may_enter(&best, segment)) && self.candidates.get().is_none() {
            tokio::select! {
                biased;
                done = running.try_next(), if !running.is_empty() => land(done?, &mut best, &mut awaited),
                candidates = &mut pruning => drop(candidates?),
            }
        }
        unread.retain(|&segment| self.may_match(segment));
        // If most segments pass, a probe of many spans is likely to fill the page. Otherwise waiting only adds rounds.
        let dense = 2 * unread.len() > self.segments.len();
        let weights: usize = unread.iter().map(|&segment| weight(self.segment(segment).text_bytes)).sum();
        let mut wait = dense && weights > 2 * WAVE && probed_spans >= PROBE.1;
        let (mut searched, missing_before) = (0, best.missing());
        let mut room = Room::new(&self.snapshot.core.engine, &self.snapshot.work, self.search.limit);
        loop {
            while wait && any_may_enter(&best, &awaited) {
                land(running.try_next().await?, &mut best, &mut awaited);
            }
            room.cover(hits_memory(best.kept()))?;
            let size = wave_size(searched, missing_before.saturating_sub(best.missing()), best.missing());
            let size = size.max(self.least_wave(&unread, best.missing()));
            // The others stay: by trace, a page can lose a hit again, and then reaches further.
            let next = unread.iter().copied().filter(|&segment| may_enter(&best, segment));
            let (next, taken) = take_wave(next.map(|segment| (segment, self.segment(segment).text_bytes)), size);
            if next.is_empty() && !any_may_enter(&best, &awaited) {
                return Ok(best.into_hits());
            }
            searched += taken;
            awaited.extend(&next);
            unread.retain(|segment| !awaited.contains(segment));
            running.push(wave(next, self.hints(&best, &awaited, &unread)));
            wait = true;
        }
    }

    /// The tails in one step, or many in two. A few then fill the page of a common phrase, and the rest need to look
    /// only at their spans that could still enter it.
    fn steps(&self, tails: &BTreeSet<u32>) -> Vec<Vec<u32>> {
        let mut first = Vec::from_iter(tails.iter().copied());
        if first.len() <= FEW_TAILS {
            return vec![first];
        }
        first.sort_by_key(|&tail| match (self.search.order, self.snapshot.bounds(tail).starts) {
            (Order::Newest, (_, last)) => u64::MAX - last,
            (Order::Oldest, (first, _)) => first,
        });
        let rest = first.split_off(first.len().isqrt());
        vec![first, rest]
    }

    /// What the sources that are done with say to the next ones: [`Search::until`] and [`Search::spacing`].
    fn hints(&self, best: &Best<u32>, awaited: &BTreeSet<u32>, unread: &[u32]) -> (Option<SpanKey>, u32) {
        if best.missing() == 0 || self.search.after.is_some() {
            return (best.until(), 0);
        }
        let spans = |&source: &u32| match self.snapshot.extent(source) {
            Some(extent) => extent.content.spans,
            None => self.segment(source).spans.into(),
        };
        let all: u64 = self.extents.iter().chain(&self.segments).map(spans).sum();
        let open: u64 = awaited.iter().chain(unread).map(spans).sum();
        (best.until(), u32::try_from(all.saturating_sub(open) / (best.kept().len() as u64 + 1)).unwrap_or(u32::MAX))
    }

    fn segment(&self, source: u32) -> &Segment {
        &self.snapshot.current.catalog().segments[source as usize].segment
    }

    /// False once the directories have ruled the source out.
    fn may_match(&self, source: u32) -> bool {
        self.candidates.get().and_then(|candidates| candidates.get(source as usize)) != Some(&false)
    }

    /// How wide a wave must be because many of its candidates may hold no hit.
    fn least_wave(&self, unread: &[u32], missing: usize) -> usize {
        let Search { query, filter, .. } = &self.search;
        // Keys of a long phrase can lie apart, but a pasted passage has rare ones.
        let is_vague = query.positive_phrases().iter().any(|phrase| VAGUE_TOKENS.contains(&phrase.tokens.len()));
        let is_filtered = filter.status == Some(Status::Error) || filter.min_duration_ns > 0;
        // Without text to look for, a segment is searched in its tables, and another wave costs no round.
        let wanted = if is_filtered && !query.phrases().is_empty() { FILTERED.0 * missing as u64 } else { 0 };
        let spans = unread.iter().take(FILTERED.1).map(|&segment| self.segment(segment).spans);
        holding(spans, wanted).max(if is_vague { VAGUE_WAVE } else { 0 })
    }

    /// The segments of the probe, and their number of spans.
    fn take_probe(&self, unread: &mut Vec<u32>, may_enter: impl Fn(u32) -> bool) -> (Vec<u32>, u64) {
        // One trace is rarely in the first segments. But with only a few, reading them all saves a round.
        let most = if self.search.filter.trace.is_some() && unread.len() > PROBE.0 { 0 } else { PROBE.0 };
        let mut spans = 0;
        let probe = unread.iter().copied().filter(|&segment| may_enter(segment)).take(most).take_while(|&segment| {
            let wanted = spans < PROBE.1;
            spans += if wanted { u64::from(self.segment(segment).spans) } else { 0 };
            wanted
        });
        let probe: Vec<_> = probe.collect();
        unread.retain(|segment| !probe.contains(segment));
        (probe, spans)
    }

    /// The number of matching spans, and their facets. Every candidate is read.
    pub async fn tally(&self, facets: Option<Breakdown>) -> Outcome<(u64, Facets)> {
        let search = Search { limit: 0, after: None, count: true, by_trace: false, facets, ..self.search.clone() };
        let count = async |sources: &[u32]| self.snapshot.scatter(Operation::Search(search.clone()), sources).await;
        let segments = async {
            let candidates = self.candidates().await?;
            count(&self.segments.iter().copied().filter(|&segment| candidates[segment as usize]).collect::<Vec<_>>())
                .await
        };
        let (mut told, more) = futures::try_join!(count(&self.extents), segments)?;
        told.add(more);
        Ok((told.total, told.facets))
    }

    async fn candidates(&self) -> Outcome<&Vec<bool>> {
        let prune = async || {
            let catalog = self.snapshot.current.catalog();
            let mut candidates = vec![false; catalog.segments.len()];
            self.segments.iter().for_each(|&segment| candidates[segment as usize] = true);
            if can_prune(&self.search.query, self.search.filter.trace) {
                let useful = catalog
                    .listings
                    .iter()
                    .filter(|(_, columns)| columns.iter().flatten().any(|&at| candidates[at as usize]));
                let useful: Vec<_> = useful.collect();
                let search = Arc::new(self.search.clone());
                let answers = try_join_all(useful.iter().map(|(listing, _)| self.look_up(listing, &search))).await?;
                for ((_, columns), passed) in useful.into_iter().zip(answers) {
                    let ruled_out =
                        columns.iter().zip(passed).filter_map(|(segment, passed)| segment.filter(|_| !passed));
                    ruled_out.for_each(|segment| candidates[segment as usize] = false);
                }
            }
            Ok(candidates)
        };
        self.candidates.get_or_try_init(prune).await
    }

    /// Which columns may match. A directory that is damaged rules nothing out.
    async fn look_up(&self, listing: &Arc<Listing>, search: &Arc<Search>) -> Outcome<Vec<bool>> {
        let look_up = |io: Arc<_>| {
            let (listing, search) = (listing.clone(), search.clone());
            async move { listing.directory.candidates(&*io, &search.query, search.filter.trace).await }
        };
        match metered(&self.snapshot.work, USUAL_MEMORY, look_up).await {
            Err(Fault::Moved(_) | Fault::Corrupt(_)) => Ok(Vec::new()),
            outcome => outcome,
        }
    }
}

/// A finished wave's sources and hits.
type Wave = (Vec<u32>, Vec<(u32, Hit)>);

fn land(wave: Option<Wave>, best: &mut Best<u32>, awaited: &mut BTreeSet<u32>) {
    let (sources, hits) = wave.unwrap_or_default();
    sources.iter().for_each(|source| _ = awaited.remove(source));
    best.add(hits);
}

/// What a segment with this much text counts for in a wave.
fn weight(text: u64) -> usize {
    1 + (text / TEXT_PER_SEGMENT) as usize
}

/// The large ones among some segments, given with their text, or none if they are many.
fn few_large(segments: impl Iterator<Item = (u32, u64)>) -> Vec<u32> {
    let large = segments.filter(|&(_, text)| weight(text) > 1).map(|(segment, _)| segment);
    Some(Vec::from_iter(large.take(FEW_LARGE + 1))).filter(|large| large.len() <= FEW_LARGE).unwrap_or_default()
}

/// How many of the first segments, given by their spans, it takes to hold `wanted` spans.
fn holding(spans: impl Iterator<Item = u32>, wanted: u64) -> usize {
    let before = spans.scan(0, |sum, spans| Some(std::mem::replace(sum, *sum + u64::from(spans))));
    before.take_while(|&before| before < wanted).count()
}

/// The first of some segments, given with their text, that weigh `size` together, and what they do weigh.
fn take_wave(mut segments: impl Iterator<Item = (u32, u64)>, size: usize) -> (Vec<u32>, usize) {
    let (mut wave, mut taken) = (Vec::new(), 0);
    while taken < size
        && let Some((segment, text)) = segments.next()
    {
        wave.push(segment);
        taken += weight(text);
    }
    (wave, taken)
}

/// How many candidates to search next, given that `searched` of them gave `found` hits and the page lacks `missing`.
fn wave_size(searched: usize, found: usize, missing: usize) -> usize {
    match (searched, missing) {
        // Nearly every candidate holds a hit, and most hold several.
        (0, _) => (WAVE + missing.min(8 * WAVE)).max(2 * WAVE * usize::from(missing == 0)),
        // The page is full, but these overlap it in time.
        (_, 0) => 8 * searched,
        // Twice what the rate so far suggests. But matches come in clumps, and the last few can be far off.
        _ => (WAVE + 4 * missing * searched / (2 * found).max(1)).max(2 * searched),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wave_has_fewer_segments_if_they_are_large_and_never_none() {
        let wave = |text, size| take_wave((0..3000).map(|segment| (segment, text)), size).0.len();
        assert_eq!([wave(1 << 20, VAGUE_WAVE), wave(2 << 30, VAGUE_WAVE), wave(3 << 30, 1)], [160, 32, 1]);
    }

    #[test]
    fn large_segments_join_the_probe_only_if_they_are_few() {
        let every =
            |step| few_large((0..100).map(|segment| (segment, if segment % step == 9 { 1 << 30 } else { 1 << 20 })));
        assert_eq!([every(50), every(10), every(9)], [vec![9, 59], vec![], vec![]]);
    }

    #[test]
    fn a_page_that_always_lacks_one_hit_takes_few_waves() {
        let totals =
            std::iter::successors(Some(wave_size(0, 0, 20)), |&searched| Some(searched + wave_size(searched, 19, 1)));
        assert_eq!(totals.take_while(|&searched| searched < 3000).count(), 4);
    }

    #[test]
    fn it_takes_many_small_segments_or_one_large_to_hold_some_spans() {
        let count = |spans, wanted| holding(std::iter::repeat_n(spans, 500), wanted);
        assert_eq!([count(50, 0), count(50, 20_000), count(3, 20_000), count(1 << 20, 20_000)], [0, 400, 500, 1]);
    }
}
