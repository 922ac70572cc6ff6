//! Gets the first hits of many tails together.
//!
//! A team's writers all hold spans of the same moments, so each has a hit or two of a page. Asking each for a whole page
//! would make it look at twenty times the spans. And nearly every mark of the last minute may name a copy in any of them,
//! so sending those would cost more than searching. So each tail gives a little more than its share, without marks, and one
//! that may have more of the page is asked again in full.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesOrdered};
use scopeguard::ScopeGuard;
use tidewrack_engine::Stage;
use tidewrack_index::{Hit, Search};
use tidewrack_mesh::Addr;
use tidewrack_spans::SpanKey;
use tokio::time::Instant;

use super::{standbys::STANDBYS_AFTER, started::Started};
use crate::{
    base::fault::Outcome,
    read::{
        attempt::Attempt,
        memory::Best,
        scatter::{Hop, Until},
        wire::{Hits, OfTails, Page, Response, TailPage},
    },
};

/// The soonest that a writer which answers pings is so late that its open tails are rebuilt elsewhere.
const REBUILD_AFTER: Duration = Duration::from_millis(400);

enum Answer {
    Writer(Arc<Response>),
    Standbys(Vec<TailPage>),
    StandIns(Hits),
}

/// What some tails have given so far.
#[derive(Default)]
struct Shares {
    /// These are in the snapshot.
    hits: Hits,
    /// The tails that may have others: from a key on, or anywhere.
    doubts: Vec<(u32, Option<SpanKey>)>,
}

fn share(limit: usize, open_tails: usize) -> usize {
    2 * limit.div_ceil(open_tails.max(1)) + 1
}

impl Attempt {
    /// What the first wave asks of each tail.
    pub fn of_tails(&self, search: &Search, tails: &[u32]) -> OfTails {
        let open = tails.iter().filter(|&&tail| self.is_open(tail));
        let open = open.filter_map(|&tail| Some((self.extent_id(tail), self.extent(tail)?.saved.len() as u32)));
        // A few may turn out to be replaced or uncommitted.
        let (open, page) = (Vec::from_iter(open), search.limit + search.limit.div_ceil(4));
        let share = share(search.limit, open.len()).min(page);
        let with_snippets = if search.snippets { page.min(2 * share) } else { 0 };
        OfTails { share, with_snippets, open, first_new: self.current.view.next_id, standby: None }
    }

    /// The page of those tails that their writers answer for in the first wave, and the other tails.
    pub async fn page_of_first_wave(
        &self,
        started: &Started,
        search: &Search,
        tails: &[u32],
    ) -> Outcome<(Hits, Vec<u32>)> {
        let mut by_writer = BTreeMap::<_, Vec<u32>>::new();
        tails.iter().for_each(|&tail| by_writer.entry(self.writer(tail)).or_default().push(tail));
        let answers = by_writer.iter().map(|(&writer, tails)| self.answer_for(writer, tails, started, search));
        let answers: Vec<_> = FuturesOrdered::from_iter(answers).collect().await;
        let (mut shares, mut others) = (Shares::default(), Vec::new());
        for (tails, answer) in by_writer.values().zip(answers) {
            let pages = match &answer {
                Some(Answer::Writer(response)) => &response.tails[..],
                Some(Answer::Standbys(pages)) => pages,
                Some(Answer::StandIns(hits)) => {
                    shares.hits.extend_from_slice(hits);
                    others.extend(tails.iter().filter(|&&tail| !self.is_open(tail)));
                    continue;
                }
                None => &[],
            };
            for &tail in tails {
                let Some(page) = pages.iter().find(|page| page.extent == self.extent_id(tail)) else {
                    others.push(tail);
                    continue;
                };
                self.judge(tail, page, search, &mut shares);
                self.passed_on.lock().extend(matches!(answer, Some(Answer::Standbys(_))).then_some(tail));
            }
        }
        Ok((self.complete(search, shares).await?, others))
    }

    /// A writer's part of the first wave, or what other holders find in its open tails, if it is late and they are sooner.
    async fn answer_for(
        &self,
        writer: Option<&Addr>,
        tails: &[u32],
        started: &Started,
        search: &Search,
    ) -> Option<Answer> {
        let (reading, node) = (&self.reading, writer?);
        let (own, step) = (started.tails_of(node)?, self.work.trail().step());
        let of_standbys = async {
            reading.first_waves.until_late(writer, Instant::now(), STANDBYS_AFTER).await;
            Box::pin(self.ask_standbys(search, tails)).await
        };
        let first = async {
            let answer = tokio::select! {
                biased;
                response = own => response.ok().map(Answer::Writer),
                Some(pages) = of_standbys => Some(Answer::Standbys(pages)),
            };
            Ok((answer, Duration::ZERO))
        };
        let open = || tails.iter().copied().filter(|&tail| self.is_open(tail));
        let second = || {
            Box::pin(async {
                self.passed_on.lock().extend(open());
                let undo = scopeguard::guard((), |()| self.passed_on.lock().retain(|tail| !tails.contains(tail)));
                let found = self.scatter(Page(search.clone()), &Vec::from_iter(open())).await?;
                ScopeGuard::into_inner(undo);
                Ok(Some(Answer::StandIns(found)))
            })
        };
        let until = open().next().map_or(Until::Quiet, |_| Until::Late(&reading.awaiting_writers, REBUILD_AFTER, None));
        let answer = reading.hedged(Hop { node, work: &self.work, until }, first, second).await;
        step.was(Stage::Tails);
        answer.ok()?
    }

    /// Keeps the hits that are in this snapshot.
    fn judge(&self, tail: u32, page: &TailPage, search: &Search, shares: &mut Shares) {
        let (view, saved) = (&self.current.view, self.extent(tail).map_or(&[][..], |extent| &extent.saved));
        let is_past = |sequence: &u64| (1..=self.sequence).contains(sequence);
        let start = search.filter.start.max(view.settings.cutoff_for(self.bounds(tail).saved.1));
        let stands = |(batch, Hit { key, .. }): &&(u32, Hit)| {
            let is_replaced = |saved| view.fresh.marks.get(&(*key, saved)).is_some_and(|at| is_past(&at));
            saved.get(*batch as usize).is_some_and(|saved| is_past(saved) && !is_replaced(*saved))
                && key.start >= start
                && !self.is_deleted(&key.trace)
        };
        shares.hits.extend(page.hits.iter().filter(stands).map(|(_, hit)| (tail, hit.clone())));
        if saved.iter().skip(page.batches as usize).any(is_past) {
            shares.doubts.push((tail, None));
        } else if page.more_after.is_some() {
            shares.doubts.push((tail, page.more_after));
        }
    }

    /// The page of any tails, which their holders rebuild if need be.
    pub async fn page_of_tails(&self, search: Search, tails: &[u32]) -> Outcome<Hits> {
        let share = share(search.limit, tails.iter().filter(|&&tail| self.is_open(tail)).count());
        if share >= search.limit || search.by_trace {
            return self.scatter(Page(search), tails).await;
        }
        let (mut shares, mut found) = (Shares::default(), BTreeMap::<u32, usize>::new());
        for (tail, hit) in self.first_of_each(Search { limit: share, ..search.clone() }, tails).await? {
            let (count, is_doubtful) = (found.entry(tail).or_default(), self.is_marked(&hit.key));
            *count += 1;
            shares.doubts.extend((is_doubtful || *count >= share).then_some((tail, Some(hit.key))));
            shares.hits.extend((!is_doubtful).then_some((tail, hit)));
        }
        self.complete(&search, shares).await
    }

    /// Asks again where a doubt begins before the page ends.
    async fn complete(&self, search: &Search, Shares { mut hits, doubts }: Shares) -> Outcome<Hits> {
        hits.sort_by(|a, b| search.order.compare(&a.1.key, &b.1.key));
        let until = hits.get(search.limit - 1).map(|(_, hit)| hit.key);
        let matters = |from: Option<SpanKey>| from.zip(until).is_none_or(|(a, b)| search.order.compare(&a, &b).is_lt());
        let again = BTreeSet::from_iter(doubts.into_iter().filter(|&(_, from)| matters(from)).map(|(tail, _)| tail));
        let mut best = Best::new(search);
        best.add(hits.into_iter().filter(|(tail, _)| !again.contains(tail)));
        if !again.is_empty() {
            let search = Search { until: until.or(search.until), ..search.clone() };
            best.add(Box::pin(self.scatter(Page(search), &Vec::from_iter(again))).await?);
        }
        Ok(best.into_hits())
    }
}
