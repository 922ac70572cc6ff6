//! Finds a search's page: asks the sources and the directories that [`Waves`] names, and tells it what they answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::{pending, ready},
    mem::take,
    ops::RangeInclusive,
    pin::pin,
    sync::Arc,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tidewrack_engine::Work;
use tidewrack_index::{self as index, Order, Search, volume::Volume};
use tidewrack_spans::{SpanId, SpanKey, TraceId};

use super::{
    Early, Plan,
    directories::{Directories, Sifting},
    early_snippets::EarlySnippets,
    failures::{Failed, Failures},
    waves::{Matches, Previewing, Source, Step, Waves},
};
use crate::{
    Caller,
    base::fault::{Fault, Outcome},
    read::{
        Reading,
        attempt::Attempt,
        memory::{Best, Room, hits_memory},
        wire::{Bounds, Hits, Operation, Page, Preview, Previewed, Question, Response, SHORT_PAGE, is_plain},
    },
};

/// What a search learns.
enum Event<'a> {
    /// The hits of some sources.
    Searched(Vec<u32>, Hits),
    /// What some segments' lists say.
    Previewed(Vec<(u32, index::Preview)>),
    /// The hits of the tails of the first wave, of which some were not answered for.
    FirstWave {
        tails: Vec<u32>,
        hits: Hits,
        unanswered: Vec<u32>,
    },
    /// A call has failed. The other sources are those that it failed for, but that have no match by their directories.
    Failed(Box<Failed>, Vec<u32>),
    Listed(u32, &'a [bool]),
    Narrowed(u32, Vec<bool>),
    /// A keeper has answered, or has been given up.
    Sifted(Option<Arc<Response>>, Sifting),
    KeepersAnswered,
    /// Some segments, and what their volumes say.
    Bounded(Vec<u32>, Vec<(u32, RangeInclusive<u64>)>),
}

type Coming<'a> = BoxFuture<'a, Outcome<Event<'a>>>;

/// Whether the tails' part of its page is so little work that it can be done on the chance of being needed. The first wave
/// knows no sequence numbers, and judges only spans.
fn is_short(search: &Search) -> bool {
    (1..=SHORT_PAGE).contains(&search.limit)
        && !search.by_trace
        && is_plain(&search.query)
        && search.filter.saved_after == 0
        && search.filter.notes.is_none()
}

impl Attempt {
    /// Takes the newest snapshot, and meanwhile starts a search's page on the last view.
    pub async fn take_for(
        reading: &Arc<Reading>,
        caller: &Caller,
        work: &Work,
        search: &Search,
    ) -> Outcome<(Self, Option<Early>)> {
        let may_start = is_short(search) && search.query.trace_conditions().is_empty();
        let last = may_start.then(|| Self::unconfirmed(reading, caller, work)).flatten().map(Arc::new);
        let plan = last.as_ref().map(|last| Plan { early: Some(last), ..Plan::new(last, search.clone()) });
        let mut confirmed = tokio::select! {
            biased;
            confirmed = Self::take(reading, caller, work, None) => confirmed?,
            Some(never) = async { Some(plan.as_ref()?.start().await) } => never,
        };
        let Some(Plan { attempt: last, search, started, .. }) = plan else { return Ok((confirmed, None)) };
        (confirmed.turn, confirmed.remote) = (last.turn, last.remote.clone());
        Ok((confirmed, Some(Early(search, started))))
    }

    /// A page and its limit, which is lower than the search's if the names are too long for that.
    pub async fn fitting_page(&self, mut search: Search) -> Outcome<(Hits, usize)> {
        loop {
            match Plan::new(self, search.clone()).page().await {
                Err(Fault::Final(error)) if error.may_be_for_size() && search.limit > 1 => {
                    search.limit = search.limit.div_ceil(8);
                }
                hits => return Ok((hits?, search.limit)),
            }
        }
    }
}

impl Plan<'_> {
    /// Does what it can for the page until it is dropped. Most barriers are back before the store would be read.
    async fn start<T>(&self) -> T {
        self.send_first_wave();
        let page = async {
            self.started.head_start(&self.search).await;
            _ = Box::pin(self.find_page()).await;
        };
        futures::join!(self.started.all_tails(), page);
        pending().await
    }

    /// The page of hits, each with its source. By trace, only the first page can be had here; [`Attempt::page`] has the others.
    pub async fn page(&self) -> Outcome<Hits> {
        if self.search.limit == 0 {
            return Ok(Vec::new());
        }
        self.attempt.refuse_if_awaited(&self.search.filter).await?;
        let _calls = scopeguard::guard((), |()| self.started.drop_unanswered());
        let others = self.started.all_tails().then(|_| pending());
        tokio::select! {
            biased;
            page = self.find_page() => page,
            // A call that only the last view needed must not keep its memory meanwhile.
            never = others => never,
        }
    }

    /// Makes one call to each writer and keeper, and returns the tails that they are asked for.
    fn send_first_wave(&self) -> Vec<u32> {
        let Attempt { reading, placement, .. } = self.attempt;
        let of_tails = is_short(&self.search).then(|| Arc::new(self.attempt.of_tails(&self.search, &self.extents)));
        let (mut nodes, mut tails) = (BTreeMap::new(), Vec::new());
        for &tail in self.extents.iter().filter(|_| of_tails.is_some()) {
            let is_up = |node: &&_| {
                nodes.contains_key(node) || (reading.members.healthy(placement, node) && placement.weight(node) > 0)
            };
            if let Some(writer) = self.attempt.writer(tail).filter(is_up) {
                nodes.insert(writer, None);
                tails.push(tail);
            }
        }
        let keepers = self.directories.iter().flat_map(|directories| directories.keepers_of(&self.segments));
        nodes.extend(keepers.map(|(node, directories)| (node, Some(directories))));
        for (node, directories) in nodes {
            self.started.call((self.attempt, &self.search), node, of_tails.as_ref(), directories);
        }
        tails
    }

    /// Sends the first wave, and takes over what was started on the last view.
    fn open(&self, waves: &mut Waves) -> FuturesUnordered<Coming<'_>> {
        let (Self { attempt, search, started, .. }, tails) = (self, self.send_first_wave());
        let others = self.extents.iter().copied().filter(|tail| tails.binary_search(tail).is_err());
        let mut events = FuturesUnordered::from_iter(self.ask_open_tails(others, waves));
        waves.asked(&tails);
        let first_wave = async move {
            if self.early.is_none() {
                let (hits, unanswered) = attempt.page_of_first_wave(started, search, &tails).await?;
                return Ok(Event::FirstWave { tails, hits, unanswered });
            }
            // Most will prove to be in the snapshot, and they show which segments the page is likely to need.
            let answers = started.all_tails().await;
            let hits = answers.iter().flat_map(|answer| &answer.tails).flat_map(|page| page.hits.clone());
            Ok(Event::Searched(tails, hits.collect()))
        };
        events.push(first_wave.boxed());
        if let Some(directories) = &self.directories {
            events.extend(directories.read_early().into_iter().map(|at| look(directories, at)));
        }
        for (sources, wave) in started.take_waves(attempt, search) {
            let spacing = wave.preview().map(|search| search.spacing);
            match spacing {
                Some(spacing) => waves.asked_for_previews(&sources, spacing),
                None => waves.asked(&sources),
            }
            attempt.read.lock().extend(&sources);
            let hits = async move {
                match wave.reply(&sources).await {
                    Some(reply) if spacing.is_some() => previewed(&sources, reply.previews),
                    Some(reply) => Ok(Event::Searched(sources, reply.hits)),
                    None => self.ask(attempt.question(Page((**search).clone())), sources).await,
                }
            };
            events.push(hits.boxed());
        }
        events
    }

    /// Open tails hold the same moments, so they are asked together. The others are asked as the page needs them.
    fn ask_open_tails(&self, tails: impl Iterator<Item = u32>, waves: &mut Waves) -> Option<Coming<'_>> {
        let open = Vec::from_iter(tails.filter(|&tail| self.attempt.is_open(tail)));
        waves.asked(&open);
        (!open.is_empty()).then(|| self.ask_tails((*self.search).clone(), open))
    }

    fn ask_tails(&self, search: Search, tails: Vec<u32>) -> Coming<'_> {
        async move {
            // One of the last view may have been sealed since, and is not to be rebuilt.
            let hits =
                if self.early.is_some() { Ok(Vec::new()) } else { self.attempt.page_of_tails(search, &tails).await };
            self.searched(tails, hits).await
        }
        .boxed()
    }

    fn ask(&self, question: Arc<Question>, sources: Vec<u32>) -> Coming<'_> {
        async move {
            let reply = match self.early {
                Some(last) => {
                    let reply = self.started.wave(last, &question, &sources).await?;
                    Ok((reply.hits.clone(), reply.previews.clone()))
                }
                None => self.attempt.scatter_question(&question, &sources).await.map(|it| (it.hits, it.previews)),
            };
            match reply {
                Ok((_, previews)) if matches!(question.operation, Operation::Preview(_)) => {
                    previewed(&sources, previews)
                }
                reply => self.searched(sources, reply.map(|(hits, _)| hits)).await,
            }
        }
        .boxed()
    }

    /// Makes a step's calls for segments. Each searcher's answer counts as it comes, so the page waits for no segment that it turns out not to need.
    fn ask_segments(&self, step: &mut Step, until: Option<SpanKey>) -> Vec<Coming<'_>> {
        let (search, spacing, mut calls) = (&*self.search, step.spacing, Vec::new());
        let mut ask = |operation: Operation, segments| {
            let question = self.attempt.question(operation);
            let parts = self.attempt.by_searcher(&question, segments);
            calls.extend(parts.map(|segments| match question.operation {
                Operation::Bounds(_) => self.ask_volumes(question.clone(), segments),
                _ => self.ask(question.clone(), segments),
            }));
        };
        let cut = step.cut.map(|rank| last_key(search.order, rank));
        let cut = cut.into_iter().chain(until).min_by(|a, b| search.order.compare(a, b));
        for (spacing, segments) in take(&mut step.previewed) {
            ask(Previewed(Search { until: cut, spacing, ..search.clone() }).into(), segments);
        }
        if !step.wave.is_empty() {
            let search = Search { until, spacing: if until.is_some() { 0 } else { spacing }, ..search.clone() };
            // Where there are previews, a segment goes without one only if its hits are likely to stay.
            let has_previews = self.previewing() != Previewing::Never;
            ask(if has_previews { Previewed(search).into() } else { Page(search).into() }, take(&mut step.wave));
        }
        if !step.previews.is_empty() {
            ask(Preview(Search { spacing, ..search.clone() }).into(), take(&mut step.previews));
        }
        if !step.volumes.is_empty() {
            ask(Bounds(search.clone()).into(), take(&mut step.volumes));
        }
        calls
    }

    /// Previews are for short pages of what lists can tell.
    fn previewing(&self) -> Previewing {
        let Search { query, filter, limit, by_trace, .. } = &*self.search;
        match self.early {
            _ if tidewrack_format::current() < 7 || *by_trace || *limit > SHORT_PAGE => Previewing::Never,
            _ if !Volume::can_count(query, filter) => Previewing::Never,
            Some(_) => Previewing::Uncut,
            None => Previewing::Cut,
        }
    }

    /// The page does without an answer that fails.
    fn ask_volumes(&self, question: Arc<Question>, segments: Vec<u32>) -> Coming<'_> {
        async move {
            let bounds = self.attempt.ask_volumes(&question, &segments).await.unwrap_or_default();
            Ok(Event::Bounded(segments, bounds))
        }
        .boxed()
    }

    async fn searched(&self, sources: Vec<u32>, hits: Outcome<Hits>) -> Outcome<Event<'_>> {
        let failed = match hits {
            Ok(hits) => return Ok(Event::Searched(sources, hits)),
            Err(fault) => Box::new(Failed::new(self.attempt, sources, fault)?),
        };
        let mut ruled_out = Vec::new();
        if let Some(directories) = &self.directories {
            let candidates = directories.candidates(&failed.named).boxed().await?;
            ruled_out.extend(failed.named.iter().filter(|segment| !candidates.contains(segment)));
        }
        Ok(Event::Failed(failed, ruled_out))
    }

    async fn find_page(&self) -> Outcome<Hits> {
        let search = &*self.search;
        // What volumes rule out in the last view may be in the confirmed one.
        let has_volumes = self.early.is_none() && Volume::can_count(&search.query, &search.filter);
        let sources = self.extents.iter().chain(&self.segments).filter_map(|&id| self.source(id, search, has_volumes));
        let (mut waves, mut best) = (Waves::new(search, sources.collect(), self.previewing()), Best::new(search));
        let mut room = Room::new(&self.attempt.reading.cx.engine, &self.attempt.work, search.limit);
        let (mut snippets, mut events) = (EarlySnippets::new(self.attempt, search), self.open(&mut waves));
        let mut head_start = pin!(self.started.head_start(search));
        // The calls to keepers that are awaited, and the directories that are left alone meanwhile.
        let (mut keepers, mut kept) = (0, BTreeSet::new());
        let mut failures = Failures::default();
        while let Some(mut step) = waves.step() {
            // The hits of the last view may be gone from the confirmed one, so nothing that outlasts it may rest on them.
            let (until, page) = if self.early.is_some() { (None, &[][..]) } else { (best.until(), best.kept()) };
            snippets.fetch(page, waves.likely_to_stay());
            events.extend(self.ask_segments(&mut step, until));
            if !step.tails.is_empty() {
                events.push(self.ask_tails(Search { until, spacing: step.spacing, ..search.clone() }, step.tails));
            }
            if let Some(directories) = self.directories.as_ref().filter(|_| !step.directories.is_empty()) {
                let others: BTreeSet<_>;
                (kept, others) = step.directories.iter().partition(|&&at| directories.waits_for_keeper(at));
                events.extend(others.into_iter().map(|at| look(directories, at)));
                for call in directories.by_call(step.directories) {
                    events.push(async { Ok(Event::Sifted(directories.sifted(&call).await, call)) }.boxed());
                    keepers += 1;
                }
                if keepers == 0 {
                    events.push(ready(Ok(Event::KeepersAnswered)).boxed());
                }
            }
            let mut event = tokio::select! {
                biased;
                Some(event) = events.next() => Some(event),
                Some(()) = snippets.next() => None,
                () = &mut head_start, if step.is_head_start => {
                    waves.end_head_start();
                    None
                }
            };
            // What has come meanwhile makes the next step wiser.
            while let Some(next) = event {
                match next? {
                    Event::FirstWave { mut tails, hits, mut unanswered } => {
                        unanswered.sort_unstable();
                        tails.retain(|tail| unanswered.binary_search(tail).is_err());
                        waves.unanswered(&unanswered);
                        events.extend(self.ask_open_tails(unanswered.into_iter(), &mut waves));
                        event = Some(Ok(Event::Searched(tails, hits)));
                        continue;
                    }
                    Event::Previewed(previews) => {
                        for (segment, mut preview) in previews {
                            let starts = preview.first.iter_mut().chain(&mut preview.likely);
                            starts.for_each(|start| *start = rank(search.order, *start));
                            waves.previewed(segment, &preview);
                        }
                    }
                    Event::Searched(sources, mut hits) => {
                        // A segment that was cut too early is read again.
                        if search.limit <= SHORT_PAGE {
                            hits.retain(|(source, hit)| {
                                !best.kept().iter().any(|it| (it.0, it.1.key) == (*source, hit.key))
                            });
                        }
                        best.add(hits);
                        room.cover(hits_memory(best.kept()))?;
                        let page = best.kept().iter().map(|(_, hit)| rank(search.order, hit.key.start));
                        waves.landed(&sources, page.collect());
                    }
                    Event::Failed(failed, ruled_out) => {
                        waves.rule_out(&ruled_out);
                        let again = failures.add(*failed, &mut waves, self.attempt.work.arrived().elapsed())?;
                        events.extend(again.first().copied().map(|first| match self.attempt.extent(first) {
                            Some(_) => self.ask_tails(search.clone(), again),
                            None => self.ask(self.attempt.question(Page(search.clone())), again),
                        }));
                    }
                    Event::Listed(directory, passes) => waves.listed(directory, passes),
                    Event::Narrowed(directory, passes) => waves.narrowed(directory, &passes),
                    Event::Sifted(response, call) => {
                        for (directory, at) in call.directories {
                            match (response.as_ref().and_then(|it| it.sifted.get(at)?.as_ref()), &self.directories) {
                                (Some(passes), _) => waves.listed(directory, passes),
                                (None, Some(directories)) if kept.contains(&directory) => {
                                    events.push(look(directories, directory));
                                }
                                (None, _) => {}
                            }
                        }
                        keepers -= 1;
                        if keepers == 0 {
                            // After the looks that caches answer, or segments that those rule out would be searched on the off chance.
                            events.push(ready(Ok(Event::KeepersAnswered)).boxed());
                        }
                    }
                    Event::KeepersAnswered => waves.keepers_answered(),
                    Event::Bounded(segments, bounds) => waves.bounded(&segments, &bounds),
                }
                event = events.next().now_or_never().flatten();
            }
            if let Some(directories) = &self.directories {
                for (at, stake) in waves.doubted(|stake| directories.lookup.is_worth_again(stake)) {
                    let again = directories.look_again(at, stake);
                    events.push(again.map(move |passes| Ok(Event::Narrowed(at, passes?))).boxed());
                }
            }
        }
        failures.check(&waves)?;
        Ok(snippets.finish(best.into_hits()).await)
    }

    /// `None` if it has no span within the search's times and past its cursor.
    fn source(&self, id: u32, search: &Search, has_volumes: bool) -> Option<Source> {
        if let Some(extent) = self.attempt.extent(id) {
            let (first, last) = self.attempt.bounds(id).starts;
            let (edge, end) = ranks(search, first..=last)?;
            let (spans, matches) = (extent.content.spans, Matches::Unknown);
            return Some(Source { id, edge, end, bulk: 0, spans, text: None, column: None, is_kept: false, matches });
        }
        let catalog = self.attempt.current.catalog();
        let segments = &catalog.segments;
        let outline = &segments.outlines()[id as usize];
        let (first, last) = outline.bounds.starts;
        let (mut edge, mut end) = ranks(search, first..=last)?;
        if end - edge < last - first {
            // The search's times may begin or end in a gap.
            let stretches = segments[id as usize].segment.starts().filter_map(|starts| ranks(search, starts));
            (edge, end) = stretches.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
        }
        Some(Source {
            id,
            edge,
            end,
            bulk: outline.bulk_length,
            spans: outline.spans.into(),
            text: Some(outline.text_bytes),
            column: outline.column.filter(|_| self.directories.is_some()),
            is_kept: outline.column.is_some_and(|(directory, _)| catalog.kept[directory as usize].is_some()),
            matches: outline
                .volume
                .filter(|_| has_volumes)
                .map_or(Matches::Unknown, |(volume, _)| Matches::Unasked(volume)),
        })
    }
}

fn look<'a>(directories: &'a Directories<'_>, at: u32) -> Coming<'a> {
    directories.look(at).map(move |passes| Ok(Event::Listed(at, passes?))).boxed()
}

/// A searcher must answer for each segment.
fn previewed<'a>(segments: &[u32], previews: Vec<(u32, index::Preview)>) -> Outcome<Event<'a>> {
    if previews.len() == segments.len() { Ok(Event::Previewed(previews)) } else { Err(Fault::garbled()) }
}

/// The last key with a rank.
fn last_key(order: Order, last: u64) -> SpanKey {
    let byte = if order == Order::Newest { 0 } else { u8::MAX };
    SpanKey { start: rank(order, last), trace: TraceId([byte; 16]), span: SpanId([byte; 8]) }
}

/// A start time, counted in the order of results.
fn rank(order: Order, start: u64) -> u64 {
    if order == Order::Newest { !start } else { start }
}

/// The least and the greatest rank of those of these start times that a hit can have.
fn ranks(search: &Search, starts: RangeInclusive<u64>) -> Option<(u64, u64)> {
    let Search { filter, order, after, .. } = search;
    let latest = filter.end.map_or(Some(u64::MAX), |end| end.checked_sub(1))?;
    let (first, last) = (filter.start.max(*starts.start()), latest.min(*starts.end()));
    let (near, far) = if *order == Order::Newest { (!last, !first) } else { (first, last) };
    let near = near.max(after.map_or(0, |after| rank(*order, after.start)));
    (near <= far).then_some((near, far))
}

#[cfg(test)]
mod tests {
    use tidewrack_index::Filter;
    use tidewrack_spans::query::Query;

    use super::*;

    #[test]
    fn an_edge_lies_within_the_times_and_not_before_the_cursor() {
        let edges = |order, after: Option<u64>| {
            let filter = Filter { start: 10, end: Some(20), ..Filter::default() };
            let after = after.map(|start| SpanKey { start, trace: Default::default(), span: Default::default() });
            let search = Search { filter, order, after, ..Search::new(Query::And(Vec::new()), 1) };
            [0..=9, 0..=10, 12..=15, 19..=30, 20..=30]
                .map(|starts| ranks(&search, starts).map(|(edge, _)| rank(order, edge)))
        };
        assert_eq!(edges(Order::Newest, None), [None, Some(10), Some(15), Some(19), None]);
        assert_eq!(edges(Order::Oldest, None), [None, Some(10), Some(12), Some(19), None]);
        assert_eq!(edges(Order::Newest, Some(12)), [None, Some(10), Some(12), None, None]);
        assert_eq!(edges(Order::Oldest, Some(15)), [None, None, Some(15), Some(19), None]);
    }
}
