//! Counts a query's matches in the columns of a volume.
//!
//! A [`plan`] turns the query into keys. Then come up to three *stages*, and mostly one. Each [`fetch`]es some records in one round, and works out
//! [every column](column) that is still open, with its segment's secret and map. A stage is left out if the open columns' segments are
//! cheaper.

mod column;
mod cover;
mod fetch;
mod passage;
mod paths;
mod plan;
mod runs;
mod tally;
mod turns;
mod walk;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures::future::try_join_all;
use tidewrack_spans::query::Query;

use self::column::Column;
use self::fetch::{Fetched, Located};
use self::plan::{Plan, Stage};
use self::turns::in_turns;
use super::Volume;
use super::cipher::Cipher;
use super::guide::Guide;
use super::key::Tier;
use crate::budget::{Claim, Pace};
use crate::search::Gate;
use crate::threshold::Threshold;
use crate::{Error, Filter, Io, Result, Reuse, Segment, Visible};

/// Prices are in bytes that are read. This is the price of a request.
const REQUEST: Threshold<u64> = Threshold::new(32 << 10, 0);
/// About what a segment's own count costs, with its requests and its CPU, and how many times more if the query has a passage.
const SEGMENT: u64 = 256 << 10;
const PASSAGE: u64 = 4;
/// A passage that so few of a volume's segments may have is no boilerplate.
const FEW_COLUMNS: Threshold = Threshold::new(2, 0);
/// Sets or lists that are no longer than this in each column may have no tallies.
const UNTALLIED: Threshold<u64> = Threshold::new(3 << 10, 0);
/// A stage that may not be the last is tried if it reads so many times less than the last.
const WORTH_A_ROUND: Threshold<u64> = Threshold::new(4, 1);
/// The most that a stage reads, since it holds all that at once.
const MOST_BYTES: u64 = 128 << 20;
/// How many segments are worked on together if their footers must be read, which are megabytes each.
const COLD: usize = 16;
/// About how long a column takes.
const COLUMN_NANOS: usize = 30_000;

/// A column to count in.
#[derive(Debug, Clone, Copy)]
pub struct Asked<'a> {
    /// Its place in the volume.
    pub column: usize,
    /// The segment that it was made from, with the rows that are dead by now.
    pub segment: &'a Segment,
    /// Which of that segment's copies count.
    pub visible: &'a Visible,
}

/// What is known of a column.
#[derive(Debug, Clone)]
struct Outcome {
    matches: RangeInclusive<u64>,
    /// Whether a stage can tell more.
    is_open: bool,
}

impl Outcome {
    fn closed(matches: RangeInclusive<u64>) -> Outcome {
        Outcome { matches, is_open: false }
    }

    fn exact(&self) -> Option<u64> {
        Some(*self.matches.start()).filter(|least| least == self.matches.end())
    }
}

impl Volume {
    /// Whether [`Volume::count`] may answer such a search.
    pub fn can_count(query: &Query, filter: &Filter) -> bool {
        matches!(filter, Filter { trace: None, span: None, min_duration_ns: 0, notes: None, .. })
            && Plan::may_be_exact(query)
    }

    /// How many visible spans match in each column that is asked. It is `None` if the segment must be searched to tell, or if that is cheaper.
    ///
    /// A segment that is gone, damaged or not the column's gives `None` too, so such an error is always about the volume.
    pub async fn count(
        &self,
        io: &impl Io,
        query: &Query,
        filter: &Filter,
        asked: &[Asked<'_>],
    ) -> Result<Vec<Option<u64>>> {
        if !Volume::can_count(query, filter) {
            return Ok(vec![None; asked.len()]);
        }
        let guide = Guide::open(io, self, Reuse::Always).await?;
        let mut counter = Counter::new(&guide, query, filter, asked).await?;
        Box::pin(counter.count()).await?;
        Ok(counter.outcomes.iter().map(Outcome::exact).collect())
    }

    /// The least and the most visible spans that match in each column that is asked, as far as one round of reads tells.
    ///
    /// A passage takes another before it if it is narrowed, and after it if many columns are left that may have no match.
    pub async fn bounds(
        &self,
        io: &impl Io,
        query: &Query,
        filter: &Filter,
        asked: &[Asked<'_>],
    ) -> Result<Vec<RangeInclusive<u64>>> {
        let guide = Guide::open(io, self, Reuse::Always).await?;
        let mut counter = Counter::new(&guide, query, filter, asked).await?;
        // Boilerplate often has no match under a condition, and then its windows alone tell that.
        let is_narrowed = counter.has_labels() || counter.plan.leaves.iter().any(|(_, side)| side.is_some());
        if is_narrowed && counter.plan.has_passages() {
            counter.try_stage(Stage::Sets).await?;
        }
        if counter.price() > 0 {
            Box::pin(counter.plan.choose_lists(&guide)).await?;
        }
        let is_twice_narrowed = counter.has_labels() && counter.plan.lone.is_some_and(|lone| lone.side.is_some());
        let is_tallied = counter.has_tallies().await? && !(is_twice_narrowed && counter.plan.is_exact());
        let stage = if is_tallied { Stage::Sizes } else { Stage::Bounds };
        let located = counter.locate(stage).await?;
        if counter.price() > 0 && located.bytes() <= PASSAGE * SEGMENT * self.columns() as u64 {
            Box::pin(counter.run(stage, located)).await?;
        }
        if counter.plan.has_passages() && counter.plan.is_exact() {
            counter.outcomes.iter_mut().for_each(|outcome| outcome.is_open &= *outcome.matches.start() == 0);
            counter.try_stage(Stage::Whole).await?;
        }
        Ok(counter.outcomes.into_iter().map(|outcome| outcome.matches).collect())
    }
}

struct Counter<'a, I: Io> {
    guide: &'a Guide<'a, I>,
    plan: Plan<'a>,
    filter: &'a Filter,
    /// The same without its name, service and status.
    unlabelled: Filter,
    asked: &'a [Asked<'a>],
    /// One for each that is asked.
    outcomes: Vec<Outcome>,
    /// The same, once a stage has run. A column that is not its segment's has none.
    ciphers: Vec<Option<Cipher>>,
    fetched: Fetched<'a, I>,
    _claim: Claim<'a, I>,
}

fn gate<'a>(filter: &'a Filter, asked: &Asked<'a>) -> Gate<'a> {
    Gate { filter, visible: asked.visible, times: filter.starts() }
}

impl<'a, I: Io> Counter<'a, I> {
    async fn new(
        guide: &'a Guide<'a, I>,
        query: &'a Query,
        filter: &'a Filter,
        asked: &'a [Asked<'a>],
    ) -> Result<Self> {
        let query = filter.without_implied(query);
        let _claim = Claim::new(guide.io, Plan::memory(query) + asked.len() * 4 * size_of::<Cipher>())?;
        let unlabelled = Filter { name: None, service: None, status: None, ..filter.clone() };
        let plan = Box::pin(Plan::new(guide, query, unlabelled != *filter)).await?;
        let outcome = |asked: &Asked| match 0..=asked.segment.spans.into() {
            _ if gate(filter, asked).shuts_out(asked.segment) => Outcome::closed(0..=0),
            matches if asked.column < guide.volume.columns() => Outcome { matches, is_open: true },
            matches => Outcome::closed(matches),
        };
        let (outcomes, fetched) = (asked.iter().map(outcome).collect(), Fetched::new(guide));
        Ok(Counter { guide, plan, filter, unlabelled, asked, outcomes, ciphers: Vec::new(), fetched, _claim })
    }

    fn has_labels(&self) -> bool {
        self.unlabelled != *self.filter
    }

    fn open(&self) -> impl Iterator<Item = (&Asked<'a>, &Outcome)> {
        self.asked.iter().zip(&self.outcomes).filter(|(_, outcome)| outcome.is_open)
    }

    /// What the open columns' segments would cost.
    fn price(&self) -> u64 {
        self.open().count() as u64 * if self.plan.has_passages() { PASSAGE * SEGMENT } else { SEGMENT }
    }

    async fn locate(&self, stage: Stage) -> Result<Located<'a, I>> {
        self.fetched.locate(self.plan.wanted(stage)).await
    }

    async fn count(&mut self) -> Result<()> {
        if self.has_tallies().await?
            && (!self.plan.is_exact() || self.locate(Stage::Sets).await?.price() > self.price_of_masked())
        {
            self.try_stage(Stage::Sizes).await?;
        }
        if !self.plan.is_exact() {
            return Ok(());
        } else if !self.plan.has_passages() {
            return self.try_stage(Stage::Sets).await;
        }
        if self.open().count() > FEW_COLUMNS.get().min(self.guide.volume.columns() - 1) {
            self.try_stage(Stage::Sets).await?;
        }
        if self.price() > 0 {
            Box::pin(self.plan.choose_lists(self.guide)).await?;
            // Boilerplate that its windows have bounded has a seam in the slots that are in doubt, as a rule.
            if self.open().all(|(asked, outcome)| outcome.matches != (0..=asked.segment.spans.into()))
                && self.locate(Stage::Whole).await?.bytes() / WORTH_A_ROUND.get()
                    > self.locate(Stage::Links).await?.bytes()
            {
                self.try_stage(Stage::Links).await?;
            }
        }
        self.try_stage(Stage::Whole).await
    }

    /// Whether it is one key, and the columns are likely to have the tallies that it needs.
    async fn has_tallies(&self) -> Result<bool> {
        let Some(lone) = self.plan.lone.filter(|lone| lone.is_whole) else { return Ok(false) };
        if !self.plan.is_exact() || (lone.side.is_none() && !self.has_labels()) {
            return Ok(true);
        }
        let columns = self.guide.volume.columns() as u64;
        Ok(self.locate(Stage::Sets).await?.bytes() > UNTALLIED.get() * columns + REQUEST.get())
    }

    /// Runs a stage, unless the open columns' segments are cheaper.
    async fn try_stage(&mut self, stage: Stage) -> Result<()> {
        if self.price() > 0 {
            let located = self.locate(stage).await?;
            if self.is_worth(&located) {
                Box::pin(self.run(stage, located)).await?;
            }
        }
        Ok(())
    }

    fn is_worth(&self, located: &Located<'a, I>) -> bool {
        located.price() <= self.price() && located.bytes() <= MOST_BYTES
    }

    /// The links that the open columns' windows call for.
    async fn locate_links(&self) -> Result<Located<'a, I>> {
        let (mut keys, mut pace) = (BTreeSet::new(), Pace::default());
        for at in (0..self.asked.len()).filter(|&at| self.outcomes[at].is_open) {
            let Some(mut column) = self.column(at) else { continue };
            for passage in self.plan.passages() {
                keys.extend(unless_lost(column.links_in_shared_text(passage).await)?.into_iter().flatten().flatten());
                pace.spent(COLUMN_NANOS).await;
            }
        }
        self.fetched.locate(keys.into_iter().map(|key| (key, Tier::Links..=Tier::Links)).collect()).await
    }

    fn column(&self, at: usize) -> Option<Column<'_, I>> {
        Some(Column::new(&self.fetched, self.ciphers[at].as_ref()?, &self.asked[at]))
    }

    /// What those segments would cost in which a tally is likely to count too many.
    fn price_of_masked(&self) -> u64 {
        let is_twice_narrowed = self.has_labels() && self.plan.lone.is_some_and(|lone| lone.side.is_some());
        let is_masked = |(Asked { segment, .. }, _): &(&Asked, _)| {
            let is_cut = [segment.first_start, segment.last_start].iter().any(|it| !self.filter.starts().contains(it));
            is_cut || is_twice_narrowed || segment.dead.rows() > 0
        };
        SEGMENT * self.open().filter(is_masked).count() as u64
    }

    async fn run(&mut self, stage: Stage, located: Located<'a, I>) -> Result<()> {
        let (guide, unopened) = (self.guide, &self.asked[self.ciphers.len()..]);
        let open = async |asked: &Asked<'_>, outcome: &Outcome| {
            let Some(seal) = guide.seals().get(asked.column).filter(|_| outcome.is_open) else { return Ok(None) };
            unless_lost(Cipher::open(guide.io, asked.segment, seal).await).map(Option::flatten)
        };
        let ciphers = Vec::from_iter(unopened.iter().zip(&self.outcomes).map(|(asked, outcome)| open(asked, outcome)));
        let (ciphers, ()) = futures::try_join!(try_join_all(ciphers), self.fetched.load(located))?;
        self.ciphers.extend(ciphers);
        if stage == Stage::Links {
            let located = Box::pin(self.locate_links()).await?;
            if !self.is_worth(&located) {
                return Ok(());
            }
            self.fetched.load(located).await?;
        }
        let (io, open) = (self.guide.io, Vec::from_iter((0..self.asked.len()).filter(|&at| self.outcomes[at].is_open)));
        let is_cold = |&at: &usize| io.lacks(self.asked[at].segment.object, &self.asked[at].segment.opening());
        let most = if open.iter().any(is_cold) { COLD } else { usize::MAX };
        let outcomes = in_turns(open.iter().map(|&at| self.work_out(at, stage)).collect(), most, COLUMN_NANOS).await?;
        open.into_iter().zip(outcomes).for_each(|(at, outcome)| self.outcomes[at] = outcome);
        Ok(())
    }

    async fn work_out(&self, at: usize, stage: Stage) -> Result<Outcome> {
        let (asked, known) = (&self.asked[at], &self.outcomes[at]);
        let (Some(column), gate) = (self.column(at), gate(self.filter, asked)) else {
            return Ok(Outcome::closed(known.matches.clone()));
        };
        let found = column::count(column, (&self.plan, stage), (&gate, &self.unlabelled));
        let Some(found) = unless_lost(Box::pin(found).await)? else {
            return Ok(Outcome::closed(known.matches.clone()));
        };
        let matches = *found.start().max(known.matches.start())..=*found.end().min(known.matches.end());
        Ok(Outcome { is_open: matches.start() < matches.end(), matches })
    }
}

/// `None` if a segment is gone or damaged.
fn unless_lost<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::Gone(_) | Error::Corrupt(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}
