//! Goes through a wave's possible matches in the order of results, and makes hits, counts and facets of them.

use std::ops::Range;

use foldhash::HashSet;
use tidewrack_spans::TraceId;

use super::facets::{self, NoteLister};
use super::findings::Possible;
use super::plan::Plan;
use super::preview::Foreseen;
use super::subjects::RowSet;
use super::{Bits, Findings, Gate, Reader, Subject, count, stretch_of, verify};
use crate::budget::{Claim, Pace};
use crate::progress::Sequence;
use crate::recipe::Owner;
use crate::row::Row;
use crate::threshold::Threshold;
use crate::{Error, Found, Hit, Order, Result, Search};

/// The most rows that are read together.
const MAX_BATCH: Threshold = Threshold::new(4096, 3);
/// The most rows that are read ahead, and so kept until the search ends.
const MOST_AHEAD: Threshold = Threshold::new(1024, 2);
/// Narrowing takes a round, which is worth settling so many unsure rows for a page. A count needs only their recipes.
const LEAST_SETTLED: Threshold = Threshold::new(64, 0);
const LEAST_COUNTED: Threshold = Threshold::new(512, 0);
/// A batch of hits whose names are shorter takes little memory before it is claimed.
const LONG_NAMES: usize = 256;

pub(super) struct Walk<'a, R: Reader> {
    reader: &'a R,
    gate: &'a Gate<'a>,
    plan: &'a Plan,
    tally: Tally<'a>,
    /// How many rows that may match its waves have left.
    untaken: usize,
    /// If it is a preview, which takes rows without reading them.
    foreseen: Option<&'a mut Foreseen>,
    claim: Claim<'a, R::Io>,
}

/// The answer so far.
struct Tally<'a> {
    search: &'a Search,
    found: Found,
    limit: usize,
    traces: HashSet<TraceId>,
    lister: Option<NoteLister<'a>>,
    /// The matches so far, if facets are to be made of them.
    measured: Option<Bits>,
    /// That of the hits.
    memory: usize,
}

impl<'a, R: Reader> Walk<'a, R> {
    pub fn new(
        reader: &'a R,
        search: &'a Search,
        gate: &'a Gate,
        plan: &'a Plan,
        foreseen: Option<&'a mut Foreseen>,
    ) -> Self {
        let (limit, asked) = (search.limit, search.facets.as_ref());
        let (found, traces) = Default::default();
        let lister = asked.and_then(NoteLister::new);
        let measured = asked.filter(|asked| facets::are_asked(asked)).map(|_| Bits::with_size(reader.rows()));
        let tally = Tally { search, found, limit, traces, lister, measured, memory: 0 };
        Walk { reader, gate, plan, tally, untaken: 0, foreseen, claim: Claim::empty(reader.io()) }
    }

    pub fn needs_every_row(&self) -> bool {
        self.tally.search.count || self.tally.search.facets.is_some() || self.tally.limit == usize::MAX
    }

    pub fn wants_more(&self) -> bool {
        let is_full = self.tally.lister.as_ref().is_some_and(NoteLister::is_full);
        (self.needs_every_row() && !is_full) || self.tally.missing() > 0
    }

    /// How many more hits are wanted.
    pub fn missing(&self) -> usize {
        self.tally.missing()
    }

    /// Fails rather than answer without a row that it needs.
    pub async fn finish(self) -> Result<Found> {
        if self.wants_more() && self.untaken > 0 {
            return Err(Error::Unavailable(format!("a search ended while {} rows were waiting", self.untaken)));
        }
        let Tally { search, mut found, lister, measured, .. } = self.tally;
        found.facets.notes = lister.map(NoteLister::finish).unwrap_or_default();
        if let Some(matches) = measured {
            Box::pin(facets::add(self.reader, (search, self.gate), matches, &mut found.facets)).await?;
        }
        Ok(found)
    }

    /// Takes rows in growing batches, until it has enough.
    pub async fn through(&mut self, mut findings: Findings<'a, R::Io>, mut rows_left: Possible) -> Result<()> {
        if let Some(foreseen) = &mut self.foreseen {
            let taken = foreseen.add::<R>((self.tally.search, self.plan), &findings, rows_left);
            self.tally.limit = self.tally.limit.saturating_sub(taken);
            return Ok(());
        }
        let is_last = self.drop_unwanted(&findings.scope, &mut rows_left.all).await?;
        let mut pace = Pace::default();
        let (mut spare, mut counted_unread, mut tried) = (4, false, 0);
        let (known, mut batches) = (self.tally.found.hits.len(), None::<Sequence>);
        while self.wants_more() {
            let hits = self.tally.found.hits.len() - known;
            if self.tally.missing() == 0 && !counted_unread {
                self.narrow(&mut findings, &mut rows_left, LEAST_COUNTED.get()..usize::MAX).await?;
            } else if tried > 0 {
                // So many rows should fill the page, at the rate so far.
                let needed = self.tally.missing().saturating_mul(2 * tried + 1) / (2 * hits + 1);
                self.narrow(&mut findings, &mut rows_left, LEAST_SETTLED.get()..needed).await?;
            }
            let missing = self.tally.missing();
            if missing == 0 && self.tally.lister.is_none() && !std::mem::replace(&mut counted_unread, true) {
                batches = None;
                let (asked, measured) = ((self.plan, self.gate), self.tally.measured.as_mut());
                let count = count::unread(self.reader, asked, &mut findings, &mut rows_left, measured).await?;
                self.tally.found.total += if self.tally.search.count { count } else { 0 };
                self.claim.cover(self.tally.memory())?;
            }
            let Possible { all: possible, sure } = &mut rows_left;
            let wanted =
                if missing == 0 { MAX_BATCH.get() } else { missing.saturating_add(spare).min(MAX_BATCH.get()) };
            spare = (32 * spare).min(MAX_BATCH.get());
            let mut rows = possible.take(wanted, self.tally.search.order);
            // Unsure rows may fail, and settling a second batch would cost a round.
            let unsure = rows.iter().filter(|&&row| missing > 0 && !sure.has(row)).count();
            let is_cheap = findings.leaves.iter().all(|owners| owners.candidates.need_no_text());
            let more = unsure.min(MAX_BATCH.get() / 8) * if is_cheap { 8 } else { 2 };
            let takes_all = unsure > 0 && possible.count() <= (4 * more).min(MOST_AHEAD.get() / 4);
            rows.extend(possible.take(if takes_all { usize::MAX } else { more }, self.tally.search.order));
            if rows.is_empty() {
                break;
            }
            let taken = rows.len();
            tried += taken;
            // A page may be full at any row, and a short batch shares less of its text than the others will.
            if self.needs_every_row() && self.tally.lister.is_none() && taken >= MAX_BATCH.get() {
                let left = taken + possible.count();
                batches.take_if(|batches| batches.left() != left);
                batches.get_or_insert_with(|| Sequence::new(self.reader.io(), left)).begin(taken);
            }
            if self.tally.search.snippets && missing > 0 && rows.len() <= MOST_AHEAD.get() {
                Box::pin(self.reader.read_ahead(&rows, &findings.likely_text(self.plan, &rows, missing))).await?;
            }
            // A hit that is sure through a NOT still needs the phrases that it may hold, for its snippets.
            let is_open = |&row: &u32| !sure.has(row) || (missing > 0 && findings.is_unsure(Subject::Row(row)));
            if rows.iter().any(is_open) {
                rows = Box::pin(self.settle(&rows, sure, &mut findings)).await?;
            }
            let (gate, tally, claim, mut covered) = (self.gate, &mut self.tally, &mut self.claim, Ok(()));
            let visit = |number: u32, row: &Row| {
                if covered.is_ok() && gate.admits(row) {
                    // Each hit has its own copy of a name, however long, so a batch can't wait for its end to ask.
                    if row.name.len() + row.service.len() > LONG_NAMES && tally.missing() > 0 {
                        covered = claim.cover(tally.memory() + row.name.len() + row.service.len());
                    }
                    if covered.is_ok() {
                        tally.measured.iter_mut().for_each(|measured| _ = measured.insert(number));
                        tally.add(row, || findings.witnesses(number, Some(row.origin)));
                    }
                }
            };
            self.reader.visit_rows(&rows, visit).await?;
            covered?;
            self.claim.cover(self.tally.memory())?;
            batches.iter_mut().for_each(|batches| batches.end(taken));
            pace.spent(100 * rows.len()).await;
        }
        self.untaken += if rows_left.all.is_empty() { 0 } else { rows_left.count() };
        self.tally.limit *= usize::from(!is_last);
        Ok(())
    }

    /// Drops a wave's rows that lie past the search's `until`, if the gate has left those in. Returns whether its scope has any.
    async fn drop_unwanted(&self, scope: &[Range<u32>], rows: &mut RowSet) -> Result<bool> {
        let wanted = Gate::new(self.tally.search, self.gate.visible);
        if wanted.times == self.gate.times {
            return Ok(false);
        }
        let wanted = stretch_of(&self.reader.scope(&wanted).await?);
        let within = RowSet::of_ranges(std::slice::from_ref(&wanted));
        rows.keep(|word| within.word(word));
        let scope = stretch_of(scope);
        Ok(if self.tally.search.order == Order::Newest { scope.start < wanted.start } else { scope.end > wanted.end })
    }

    /// Rules unsure rows out together, if at least `worth.start` are left. No more than `worth.end` would be settled.
    async fn narrow(&self, findings: &mut Findings<'a, R::Io>, left: &mut Possible, worth: Range<usize>) -> Result<()> {
        let is_plain = self.plan.phrases().all(|(_, phrase)| phrase.is_one_window());
        let is_in_vain = worth.is_empty() || is_plain && self.plan.patterns().next().is_none();
        let stake = if is_in_vain { 0 } else { (left.count() - left.sure_count()).min(worth.end) };
        if stake > worth.start {
            Box::pin(findings.narrow(self.reader, (self.plan, self.gate), &left.all, stake)).await?;
            let possible = findings.possible(self.plan).await;
            left.all.keep(|word| possible.all.word(word));
            left.sure = possible.sure;
        }
        Ok(())
    }

    /// The rows that pass the gate and match.
    async fn settle(&self, rows: &[u32], sure: &RowSet, findings: &mut Findings<'_, R::Io>) -> Result<Vec<u32>> {
        let (mut admitted, mut unsure) = (Vec::new(), Vec::new());
        let shows = self.tally.missing() > 0;
        let visit = |number: u32, row: &Row| {
            if self.gate.admits(row) {
                admitted.push(number);
                if !sure.has(number) || (shows && findings.witnesses(number, Some(row.origin)).is_empty()) {
                    unsure.push((Subject::Row(number), Owner::Span(row.recipe)));
                }
            }
        };
        self.reader.visit_rows(rows, visit).await?;
        verify::settle(self.reader, self.plan, findings, &unsure).await?;
        findings.matching(self.plan, &admitted).await
    }
}

impl Tally<'_> {
    /// How many more hits are wanted.
    fn missing(&self) -> usize {
        self.limit.saturating_sub(self.found.hits.len())
    }

    fn memory(&self) -> usize {
        self.memory
            + self.lister.as_ref().map_or(0, NoteLister::memory)
            + self.measured.as_ref().map_or(0, |measured| size_of_val(&measured.0[..]))
    }

    /// Adds the next match.
    fn add(&mut self, row: &Row, witnesses: impl FnOnce() -> Vec<crate::model::Witness>) {
        let Search { order, after, until, count, by_trace, .. } = *self.search;
        self.found.total += u64::from(count);
        self.lister.iter_mut().for_each(|lister| lister.add(row));
        if self.missing() == 0 {
            return;
        }
        if until.is_some_and(|until| order.compare(&row.key, &until).is_gt()) {
            self.limit = 0;
            return;
        }
        let is_hit = if by_trace {
            self.traces.insert(row.key.trace)
        } else {
            after.is_none_or(|after| order.compare(&row.key, &after).is_gt())
        };
        if is_hit {
            self.memory += 2 * size_of::<Hit>() + row.name.len() + row.service.len();
            self.found.hits.push(Hit::of(row, witnesses()));
        }
    }
}
