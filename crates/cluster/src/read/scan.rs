//! Counts all matches of a search by any keys, in steps of bounded size. Every long count goes through here.
//!
//! The first step asks for everything, and is mostly the only one. If its keys don't fit, the rest are asked for in windows
//! of start times, a few at once, which are cut so that each is likely to fit. A window means the same wherever its spans
//! are stored, so data that moves costs only the steps under way. The steps' keys are added up in a [`Spill`].
//! Long keys that recur throughout a window would be in each of its parts again, so such a window is paged by key.
//! See `journal/scans.md`.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Serialize, de::DeserializeOwned};
use tidewrack_engine::Work;
use tidewrack_index::{
    Amount, Breakdown, CallListing, CallSummary, Counts, Dimension, Facets, Filter, Group, GroupKey, Grouping, Groups,
    Key, Search, Sighting, Sightings,
};
use tidewrack_spans::TraceId;

use super::{attempt::Attempt, memory::Spill, plan::Plan, serve::Pace};
use crate::{
    Error,
    base::fault::{Fault, Outcome},
};

/// Windows that are under way at once. Each has its share of the room.
const AT_ONCE: usize = 4;
/// If so many more pages of keys would finish a window, it is cheaper to read it again for each than to cut it up.
const FEW_PAGES: f64 = 2.0;
/// Reading a span again takes about as long as gathering, sending and spilling so many bytes of keys.
const SPAN_BYTES: f64 = 128.0;
/// The most windows that one is cut into, and how finely its matches are surveyed for that.
const MOST_WINDOWS: u64 = 256;
const BUCKETS: u64 = 4_096;

const MAX_BUCKETS: usize = 10_000;

/// Refuses a histogram that is too long.
pub fn check_buckets(count: usize) -> Outcome<()> {
    let cause = "the histogram has over 10,000 buckets; make histogram_interval_ms longer";
    if count > MAX_BUCKETS { Err(Error::Invalid(cause.into()).into()) } else { Ok(()) }
}

/// The start times of a step.
type Window = RangeInclusive<u64>;

/// The counts that a scan adds up. There can be any number of keys.
pub struct Keyed<'a> {
    pub trace: Spill<'a, TraceId>,
    pub sightings: Spill<'a, Sighting>,
    pub calls: Spill<'a, CallSummary>,
    pub groups: BTreeMap<Grouping, Spill<'a, GroupKey, Group>>,
    /// The scan ends as soon as this one has too many buckets.
    pub histogram: Option<Grouping>,
}

/// What a step left to do.
struct Rest {
    window: Window,
    /// The spans that match there.
    spans: u64,
    asked: Breakdown,
    /// About how many more steps of the same room it would take.
    pages: f64,
    /// About how many bytes of keys those have, and would have if no two spans had the same.
    distinct: f64,
    repeated: f64,
}

impl Rest {
    /// Whether paging by key would be cheaper than windows that all have the same keys.
    fn may_be_paged(&self) -> bool {
        self.repeated > 4.0 * self.distinct && self.repeated > self.pages * self.spans as f64 * SPAN_BYTES
    }
}

impl<'a> Keyed<'a> {
    pub fn new(attempt: &'a Attempt, asked: &Breakdown) -> Self {
        let scratch = &attempt.scratch;
        Self {
            trace: Spill::new(scratch, attempt.room()),
            sightings: Spill::new(scratch, attempt.room()),
            calls: Spill::new(scratch, attempt.room()),
            groups: asked
                .groups
                .keys()
                .map(|grouping| (grouping.clone(), Spill::new(scratch, attempt.room())))
                .collect(),
            histogram: None,
        }
    }

    /// Takes these counts out of the answer to a step, and returns what is still to be asked of its window. Groups may stay in memory
    /// if there is a request `to_charge` for that.
    async fn take(
        &self,
        (window, asked): (Window, &Breakdown),
        (spans, facets): (u64, &mut Facets),
        to_charge: Option<&Work>,
    ) -> Outcome<Option<Rest>> {
        let (mut rest, mut pages) = (Breakdown::default(), 0.0);
        let is_cut = facets.groups.iter_mut().any(|groups| groups.cut().is_some());
        let [distinct, repeated] = if is_cut { key_bytes(facets) } else { [0.0; 2] };
        rest.trace = take_page(&self.trace, &mut facets.trace, &mut pages, None).await?;
        rest.having = rest.trace.and_then(|_| asked.having.clone());
        let first = take_page(&self.sightings, &mut facets.sightings, &mut pages, None).await?;
        rest.sightings = first.zip(asked.sightings).map(|(first, asked)| Sightings { first, ..asked });
        if let (Some(&CallListing::Summaries(sides, _)), Some(calls)) = (asked.calls.as_deref(), &mut facets.calls) {
            let first = take_page(&self.calls, &mut calls.summaries, &mut pages, to_charge).await?;
            rest.calls = first.map(|first| CallListing::Summaries(sides, first).into());
        }
        for (grouping, groups) in asked.groups.keys().zip(&mut facets.groups) {
            if self.histogram.as_ref() == Some(grouping) {
                check_buckets(groups.keys())?;
            }
            let first = groups.cut().cloned();
            // If the page is empty, only a shorter window gets any further.
            let least = if first.is_some() && groups.keys() == 0 { FEW_PAGES + 1.0 } else { 0.0 };
            pages = groups.pages_left().max(pages).max(least);
            self.groups[grouping].add_groups(std::mem::take(groups), to_charge.filter(|_| first.is_none())).await?;
            rest.groups.extend(first.map(|first| (grouping.clone(), first)));
        }
        Ok((rest != Breakdown::default()).then_some(Rest { window, spans, asked: rest, pages, distinct, repeated }))
    }
}

/// The sums of [`Counts::key_bytes`] of a step's groups. They are 0 if only a shorter window gets any further.
fn key_bytes(facets: &mut Facets) -> [f64; 2] {
    let add = |[a, b]: [f64; 2], groups: &mut Groups| groups.key_bytes().map(|[more, also]| [a + more, b + also]);
    facets.groups.iter_mut().try_fold([0.0; 2], add).unwrap_or_default()
}

/// Returns the first key that was left out, and raises `pages` to what the rest would take.
async fn take_page<K, V>(
    spill: &Spill<'_, K, V>,
    counts: &mut Counts<K, V>,
    pages: &mut f64,
    to_charge: Option<&Work>,
) -> Outcome<Option<K>>
where
    K: Key + Serialize + DeserializeOwned,
    V: Amount + Serialize + DeserializeOwned,
{
    *pages = pages.max(counts.pages_left());
    let (memory, (page, cut)) = (counts.memory(), std::mem::take(counts).into_page());
    match to_charge.filter(|_| cut.is_none()) {
        Some(work) => spill.keep(page, work.charge(memory)).await?,
        None => spill.add(page).await?,
    }
    Ok(cut)
}

impl Attempt {
    /// How many spans the team's segments have.
    pub fn stored_spans(&self) -> u64 {
        self.current.catalog().segments.outlines().iter().map(|outline| u64::from(outline.spans)).sum()
    }
}

/// One scan of a search that has no `TRACE(...)`.
pub struct Scan<'a> {
    pub attempt: &'a Arc<Attempt>,
    pub search: &'a Search,
    pub into: &'a Keyed<'a>,
}

impl Scan<'_> {
    /// Returns the number of matches, and the facets that are not [`Keyed`]. The first step uses a `plan` that has been made
    /// already, unless its data has moved. The search must have the annotations that `asked` names.
    pub async fn run(&self, plan: Option<&Plan<'_>>, asked: &Breakdown) -> Outcome<(u64, Facets)> {
        let page = self.with_room(asked, 1);
        if let Some(fitting) = page.as_ref().and_then(|page| self.may_overflow(page)) {
            let (spans, facets) = self.step_of_all(plan, &None).boxed().await?;
            let pages = spans as f64 / fitting;
            if pages > FEW_PAGES + 1.0 {
                let rest =
                    Rest { window: 0..=u64::MAX, spans, asked: asked.clone(), pages, distinct: 0.0, repeated: 0.0 };
                self.finish(rest).boxed().await?;
                return Ok((spans, facets));
            }
        }
        let (spans, mut facets) = self.step_of_all(plan, &page).await?;
        if let Some(rest) =
            self.into.take((0..=u64::MAX, asked), (spans, &mut facets), Some(&self.attempt.work)).await?
        {
            self.finish(rest).boxed().await?;
        }
        Ok((spans, facets))
    }

    /// How many spans have their numbers listed in a page, if the segments have far more. The first step would then be made in vain,
    /// so it is worth counting the matches first. Only without a query is that sure to cost much less.
    fn may_overflow(&self, page: &Breakdown) -> Option<f64> {
        let lists = page.groups.keys().map(Grouping::listed_columns).max().filter(|&lists| lists > 0)?;
        let fitting = (page.room / size_of::<f64>() / lists).max(1) as f64;
        let stored = self.attempt.stored_spans() as f64;
        (self.search.query.leaves().next().is_none() && stored / fitting > FEW_PAGES + 1.0).then_some(fitting)
    }

    async fn step_of_all(&self, plan: Option<&Plan<'_>>, asked: &Option<Breakdown>) -> Outcome<(u64, Facets)> {
        let tally = move |attempt: Arc<Attempt>| async move {
            match plan.filter(|_| Arc::ptr_eq(&attempt, self.attempt)) {
                Some(plan) => plan.tally(asked.clone()).await,
                None => Box::pin(Plan::new(&attempt, self.search.clone()).tally(asked.clone())).await,
            }
        };
        self.attempt.step(tally).await
    }

    async fn finish(&self, rest: Rest) -> Outcome<()> {
        let Attempt { reading, work, .. } = &**self.attempt;
        let rest = Rest { window: self.attempt.starts(&self.search.filter), ..rest };
        let (windows, asked) = self.page_or_cut(rest, (1, AT_ONCE)).await?;
        let asked = &asked;
        // The newest spans are the next to be sealed or merged, so their windows go first.
        let (older, ways) = (windows.len() - windows.len().div_ceil(4), windows.len().min(AT_ONCE));
        let mut windows = Vec::from_iter(windows.into_iter().enumerate().rev());
        let pace = &Pace::order(&mut windows, AT_ONCE, |&(at, _)| (at >= older, at as u64));
        let drain = |(at, (_, window))| async move {
            pace.started(at);
            self.drain(window, asked, ways).await.inspect(|()| pace.finished())
        };
        let each = Vec::from_iter(windows.into_iter().enumerate().map(drain));
        tokio::select! {
            biased;
            done = stream::iter(each).buffer_unordered(AT_ONCE).boxed().try_collect::<()>() => done,
            fault = pace.too_slow(&reading.cx.engine, work) => Err(fault),
        }
    }

    /// Takes all the keys of a window, with one of so many `ways` of the room.
    async fn drain(&self, window: Window, asked: &Breakdown, ways: usize) -> Outcome<()> {
        let mut steps = vec![(window, asked.clone())];
        while let Some((window, asked)) = steps.pop() {
            let (spans, mut facets) = self.step(&window, self.with_room(&asked, ways)).await?;
            if let Some(rest) = self.into.take((window, &asked), (spans, &mut facets), None).await? {
                let (windows, asked) = self.page_or_cut(rest, (ways, 1)).boxed().await?;
                steps.extend(windows.into_iter().map(|window| (window, asked.clone())));
            }
        }
        Ok(())
    }

    /// Returns the windows that are left of a step, with what to ask of them. Its room was one of so many `ways`, and theirs is so many
    /// times `less`. If they would each have most of its keys again, it first takes pages of those, for as long as they last as foreseen.
    async fn page_or_cut(&self, mut rest: Rest, (ways, less): (usize, usize)) -> Outcome<(Vec<Window>, Breakdown)> {
        loop {
            let windows = self.cut(&rest, less).await?;
            if windows.len() <= 1 || !rest.may_be_paged() {
                return Ok((windows, rest.asked));
            }
            let sample = self.step(&windows[windows.len() / 2], self.with_room(&rest.asked, ways));
            let [distinct, _] = key_bytes(&mut sample.await?.1);
            if distinct < rest.distinct / 2.0 {
                return Ok((windows, rest.asked));
            }
            let mut foreseen = 2.0 * rest.pages;
            while rest.pages <= foreseen && rest.distinct > 0.0 {
                let (spans, mut facets) = self.step(&rest.window, self.with_room(&rest.asked, ways)).await?;
                let next = self.into.take((rest.window, &rest.asked), (spans, &mut facets), None).await?;
                let Some(next) = next else { return Ok(Default::default()) };
                (rest, foreseen) = (next, foreseen - 1.0);
            }
        }
    }

    /// Cuts a window into those whose keys are likely to fit in one of so many `ways` of the room that it had.
    async fn cut(&self, rest: &Rest, ways: usize) -> Outcome<Vec<Window>> {
        if rest.pages <= FEW_PAGES {
            return Ok(vec![rest.window.clone()]);
        }
        let count = ((1.5 * rest.pages) as u64).saturating_mul(ways as u64).min(MOST_WINDOWS);
        let most = rest.spans.div_ceil(count);
        let (mut crowded, mut stretches) = (vec![rest.window.clone()], Vec::new());
        while let Some(window) = crowded.pop() {
            let interval = (window.end() - window.start()) / BUCKETS + 1;
            let asked = Breakdown::of([Grouping::by([Dimension::Time(interval)])], usize::MAX);
            let buckets = self.step(&window, Some(asked)).await?.1.groups.pop().unwrap_or_default();
            for (key, Group { spans, .. }) in buckets.into_groups()? {
                let start = key.time().ok_or_else(Fault::garbled)?;
                let stretch = start.max(*window.start())..=start.saturating_add(interval - 1).min(*window.end());
                if spans > most && interval > 1 { crowded.push(stretch) } else { stretches.push((stretch, spans)) }
            }
        }
        Ok(join_stretches(stretches, most))
    }

    async fn step(&self, window: &Window, asked: Option<Breakdown>) -> Outcome<(u64, Facets)> {
        let asked = asked.map(|asked| Breakdown { is_indivisible: window.start() == window.end(), ..asked });
        let (whole, asked) = (&self.search.filter, &asked);
        let end = whole.end.into_iter().chain(window.end().checked_add(1)).min();
        let filter = &Filter { start: whole.start.max(*window.start()), end, ..whole.clone() };
        let tally = move |attempt: Arc<Attempt>| async move {
            Plan::new(&attempt, Search { filter: filter.clone(), ..self.search.clone() }).tally(asked.clone()).await
        };
        self.attempt.step(tally).await
    }

    /// `None` if only the number of matches is wanted.
    fn with_room(&self, asked: &Breakdown, ways: usize) -> Option<Breakdown> {
        let lists = usize::from(asked.trace.is_some()) + usize::from(asked.sightings.is_some()) + asked.groups.len();
        let room = self.attempt.room_for_keys() / lists.max(1) / ways;
        (*asked != Breakdown::default()).then(|| Breakdown { room, ..asked.clone() })
    }
}

/// Joins neighbours into windows of no more than `most` spans, unless one stretch has more.
fn join_stretches(mut stretches: Vec<(Window, u64)>, most: u64) -> Vec<Window> {
    stretches.sort_unstable_by_key(|(stretch, _)| *stretch.start());
    stretches.dedup_by(|(next, more), (window, spans)| {
        let fits = *spans + *more <= most;
        if fits {
            (*window, *spans) = (*window.start()..=*next.end(), *spans + *more);
        }
        fits
    });
    stretches.into_iter().map(|(window, _)| window).collect()
}
