//! Finds the calls whose two spans may lie in different sources, from the sources' summaries of their traces, and judges only those.

use std::{collections::BTreeSet, sync::Arc};

use futures::FutureExt;
use tidewrack_index::{Breakdown, CallListing, CallRecord, CallSummary, CallWindow, Filter, Search};
use tidewrack_spans::SpanId;

use super::{Among, Repeats, query_of, rewriting::in_traces};
use crate::{
    base::fault::Outcome,
    read::{
        attempt::Attempt,
        plan::Plan,
        scan::{Keyed, Scan},
    },
};

/// The most windows that are asked for together. A source reads them all again for each page of records.
const MOST_WINDOWS: usize = 32 << 10;
/// What one adds to a question, with its trace.
const WINDOW_BYTES: usize = 64;

impl Repeats<'_> {
    pub(super) async fn find_across(&mut self, among: &Among, filter: &Filter) -> Outcome<()> {
        let listing = CallListing::Summaries(self.sides, CallSummary::default());
        let (attempt, asked) = (self.attempt, Breakdown { calls: Some(listing.into()), ..Breakdown::default() });
        let (into, search) =
            (&Keyed::new(attempt, &asked), &Search { filter: filter.clone(), ..Search::new(query_of(among), 0) });
        Scan { attempt, search, into }.run(None, &asked).boxed().await?;

        let (mut summaries, mut of_trace, mut windows) = (into.calls.merged().await?, Vec::new(), Vec::new());
        let most = (attempt.room_for_part() / WINDOW_BYTES).min(MOST_WINDOWS);
        while let Some((summary, times)) = summaries.next().await? {
            self.may_remain |= summary.has_doubts;
            if summary.has_repeats {
                self.note_paired(summary.trace);
            }
            of_trace.push((summary, times));
            let next = summaries.peek().map(|next| next.trace);
            if next != Some(summary.trace) {
                windows.extend(CallWindow::of(&of_trace));
                of_trace.clear();
            }
            if windows.len() >= if next.is_some() { most } else { 1 } {
                self.judge_windows(&std::mem::take(&mut windows), filter).boxed().await?;
            }
        }
        Ok(())
    }

    async fn judge_windows(&mut self, windows: &[CallWindow], filter: &Filter) -> Outcome<()> {
        let (mut records, mut next) = (Vec::new(), Some(CallRecord::default()));
        // The last trace whose records did not fit, and its callers.
        let (mut crowded, mut callers) = (None, BTreeSet::new());
        while let Some(first) = next {
            let page;
            (page, next) = self.list(windows, filter, first, records.len()).await?;
            records.extend(page.into_iter().filter(|it| crowded != Some(it.trace) || it.matters(&callers)));
            let mut whole =
                records.partition_point(|record| next.as_ref().is_none_or(|next| record.trace < next.trace));
            if let Some(trace) = records.get(whole + self.most_records()).map(|it| it.trace)
                && crowded.replace(trace) != Some(trace)
            {
                let own = &windows[trace.place_in(windows, |it| it.trace)..][..1];
                callers = self.callers(own, filter, records.len()).boxed().await?;
                records.retain(|it| it.trace != trace || it.matters(&callers));
            }
            if records.len() - whole > self.most_records() {
                (whole, self.may_remain) = (records.len(), true);
            }
            self.compare(&records[..whole]).await;
            records.drain(..whole);
        }
        Ok(())
    }

    /// Those of one window. It stops once they are too many for their records to fit.
    async fn callers(&mut self, window: &[CallWindow], filter: &Filter, held: usize) -> Outcome<BTreeSet<SpanId>> {
        let (mut callers, mut next) = (BTreeSet::new(), Some(CallRecord::default()));
        while let Some(first) = next.filter(|_| window[0].tools && callers.len() <= self.most_records()) {
            let page;
            (page, next) = self.list(window, filter, first, held).await?;
            callers.extend(page.iter().filter_map(CallRecord::caller));
        }
        Ok(callers)
    }

    /// A page of some windows' records, and the first of the next. So many others are `held` meanwhile.
    async fn list(
        &mut self,
        windows: &[CallWindow],
        filter: &Filter,
        mut first: CallRecord,
        held: usize,
    ) -> Outcome<(Vec<CallRecord>, Option<CallRecord>)> {
        let search = &Search { filter: filter.clone(), ..Search::new(in_traces(windows.iter().map(|it| it.trace)), 0) };
        let (of_windows, room) =
            (windows.len() * WINDOW_BYTES * (1 + self.attempt.copies()), self.attempt.room_for_keys() / 4);
        // Its source may be another by now.
        first.is_repeat_in_source = false;
        let calls = Some(CallListing::Records(windows.to_vec(), first).into());
        let asked = &Breakdown { calls, room, ..Breakdown::default() };
        let list = move |attempt: Arc<Attempt>| async move {
            Plan::new(&attempt, search.clone()).tally(Some(asked.clone())).await
        };
        self.cover(of_windows + held * CallRecord::MEMORY)?;
        let (_, facets) = self.attempt.step(list).boxed().await?;
        let (page, next) = facets.calls.unwrap_or_default().records.into_page();
        self.cover(of_windows + (held + page.len()) * CallRecord::MEMORY)?;
        Ok((page.into_iter().map(|(record, _)| record).collect(), next))
    }
}
