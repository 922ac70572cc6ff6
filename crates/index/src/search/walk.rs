//! Goes through a wave's possible matches in the order of results, and makes hits, counts and facets of them.

use std::ops::Range;

use foldhash::HashSet;
use tidewrack_spans::TraceId;

use super::by_field::FieldTally;
use super::findings::Possible;
use super::plan::Plan;
use super::slots::RowSet;
use super::{Findings, Gate, Reader, Slot, count, verify};
use crate::budget::{Claim, Pace};
use crate::counts::FacetCounter;
use crate::recipe::Owner;
use crate::row::Row;
use crate::threshold::Threshold;
use crate::{Error, Found, Hit, Result, Search};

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
    claim: Claim<'a, R::Io>,
    selections: Claim<'a, R::Io>,
}

/// The answer so far.
struct Tally<'a> {
    search: &'a Search,
    found: Found,
    limit: usize,
    traces: HashSet<TraceId>,
    facets: Option<FacetCounter>,
    by_field: Option<FieldTally<'a>>,
    /// That of the hits.
    memory: usize,
    /// The work since it was last paced.
    nanos: usize,
}

impl<'a, R: Reader> Walk<'a, R> {
    pub fn new(reader: &'a R, search: &'a Search, gate: &'a Gate, plan: &'a Plan) -> Self {
        let (limit, facets) = (search.limit, search.facets.as_ref().map(FacetCounter::new));
        let (found, traces) = Default::default();
        let by_field = search.facets.as_ref().and_then(FieldTally::new);
        let tally = Tally { search, found, limit, traces, facets, by_field, memory: 0, nanos: 0 };
        let (claim, selections) = (Claim::empty(reader.io()), Claim::empty(reader.io()));
        Walk { reader, gate, plan, tally, untaken: 0, claim, selections }
    }

    pub fn needs_every_row(&self) -> bool {
        self.tally.search.count || self.tally.search.facets.is_some() || self.tally.limit == usize::MAX
    }

    pub fn wants_more(&self) -> bool {
        self.needs_every_row() || self.tally.missing() > 0
    }

    /// How many more hits are wanted.
    pub fn missing(&self) -> usize {
        self.tally.missing()
    }

    /// Fails rather than answer without a row that it needs or a match that it has found.
    pub fn finish(self) -> Result<Found> {
        let waiting = self.tally.by_field.as_ref().map_or(0, FieldTally::waiting)
            + if self.wants_more() { self.untaken } else { 0 };
        if waiting > 0 {
            return Err(Error::Unavailable(format!("a search ended while {waiting} rows were waiting")));
        }
        let mut facets = self.tally.facets.map(FacetCounter::finish).unwrap_or_default();
        self.tally.by_field.into_iter().for_each(|by_field| by_field.finish(&mut facets));
        Ok(Found { facets, ..self.tally.found })
    }

    /// Takes rows in growing batches, until it has enough.
    pub async fn through(&mut self, mut findings: Findings<'a, R::Io>, mut rows_left: Possible) -> Result<()> {
        let mut pace = Pace::default();
        let (mut spare, mut counted_unread, mut tried) = (4, false, 0);
        let known = self.tally.found.hits.len();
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
            if missing == 0 && self.tally.by_field.is_none() && !std::mem::replace(&mut counted_unread, true) {
                let (asked, facets) = ((self.plan, self.gate), self.tally.facets.as_mut());
                let count = count::unread(self.reader, asked, &mut findings, &mut rows_left, facets).await?;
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
            let is_last = unsure > 0 && possible.count() <= (4 * more).min(MOST_AHEAD.get() / 4);
            rows.extend(possible.take(if is_last { usize::MAX } else { more }, self.tally.search.order));
            if rows.is_empty() {
                break;
            }
            tried += rows.len();
            if self.tally.search.snippets && missing > 0 && rows.len() <= MOST_AHEAD.get() {
                Box::pin(self.reader.read_ahead(&rows, &findings.likely_text(self.plan, &rows, missing))).await?;
            }
            // A hit that is sure through a NOT still needs the phrases that it may hold, for its snippets.
            let is_open = |&row: &u32| !sure.has(row) || (missing > 0 && findings.is_unsure(Slot::Row(row)));
            if rows.iter().any(is_open) {
                rows = Box::pin(self.settle(&rows, sure, &mut findings)).await?;
            }
            let (gate, tally, claim, mut covered) = (self.gate, &mut self.tally, &mut self.claim, Ok(()));
            let visit = |number: u32, row: &Row| {
                if covered.is_ok() && gate.admits(row) {
                    // Each hit has its own copy of a name, however long, so a batch can't wait for its end to ask.
                    if row.name.len() + row.service.len() > LONG_NAMES {
                        let copies = usize::from(tally.missing() > 0) + usize::from(tally.facets.is_some());
                        covered = claim.cover(tally.memory() + copies * (row.name.len() + row.service.len()));
                    }
                    if covered.is_ok() {
                        tally.add(row, || findings.witnesses(number, Some(row.origin)));
                    }
                }
            };
            self.reader.visit_rows(&rows, visit).await?;
            covered?;
            if self.tally.by_field.as_ref().is_some_and(FieldTally::is_full) {
                self.settle_fields().await?;
            }
            self.claim.cover(self.tally.memory())?;
            pace.spent(100 * rows.len() + std::mem::take(&mut self.tally.nanos)).await;
        }
        self.untaken += rows_left.count();
        self.settle_fields().await
    }

    /// Takes in the matches that wait for their fields' values.
    async fn settle_fields(&mut self) -> Result<()> {
        if let Some(by_field) = &mut self.tally.by_field {
            Box::pin(by_field.settle(self.reader, &mut self.selections)).await?;
        }
        self.claim.cover(self.tally.memory())
    }

    /// Rules unsure rows out together, if at least `worth.start` are left. No more than `worth.end` would be settled.
    async fn narrow(&self, findings: &mut Findings<'a, R::Io>, left: &mut Possible, worth: Range<usize>) -> Result<()> {
        let stake = if worth.is_empty() { 0 } else { (left.count() - left.sure_count()).min(worth.end) };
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
                    unsure.push((Slot::Row(number), Owner::Span(row.recipe)));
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
            + self.facets.as_ref().map_or(0, FacetCounter::memory)
            + self.by_field.as_ref().map_or(0, FieldTally::memory)
    }

    /// Adds the next match.
    fn add(&mut self, row: &Row, witnesses: impl FnOnce() -> Vec<crate::model::Witness>) {
        let Search { order, after, until, count, by_trace, .. } = *self.search;
        self.found.total += u64::from(count);
        self.nanos += self.facets.as_mut().map_or(0, |facets| facets.count(row));
        self.by_field.iter_mut().for_each(|by_field| by_field.add(row));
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
