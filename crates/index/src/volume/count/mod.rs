//! Counts a query's matches in the columns of a volume.
//!
//! A [`plan`] turns the query into keys. Then come up to three *stages*, and mostly one. Each [`fetch`]es some records in one round, and works out
//! [every column](column) that is still open, with its segment's secret and map. A stage is left out if the open columns' segments are
//! cheaper.

mod column;
mod cover;
mod fetch;
mod paths;
mod plan;
mod runs;
mod turns;
mod walk;

use std::ops::RangeInclusive;

use tidewrack_spans::query::Query;

use self::fetch::{Fetched, Located};
use self::plan::{Plan, Stage};
use self::turns::in_turns;
use super::Volume;
use super::guide::Guide;
use crate::budget::Claim;
use crate::search::Gate;
use crate::threshold::Threshold;
use crate::{Error, Filter, Io, Result, Reuse, Segment, Visible};

/// Prices are in bytes that are read. This is the price of a request.
const REQUEST: Threshold<u64> = Threshold::new(32 << 10, 0);
/// About what a segment's own count costs, with its requests and its CPU, and how many times more if the query has a passage.
const SEGMENT: u64 = 256 << 10;
const PASSAGE: u64 = 4;
/// Once it is known how many slots may have the passage, it takes a request for so many of those, up to so many requests.
const DOUBTS: u64 = 4;
const MOST_REQUESTS: u64 = 256;
/// A stage that may not be the last is tried if it reads so many times less than the last.
const WORTH_A_ROUND: Threshold<u64> = Threshold::new(4, 1);
/// The most that a stage reads, since it holds all that at once.
const MOST_BYTES: u64 = 128 << 20;
/// How many segments are worked on together if their footers must be read, which are megabytes each.
const COLD: usize = 16;
/// About how long a column takes.
const COLUMN_NANOS: usize = 100_000;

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
    /// What its segment's own count would cost. It is 0 if no stage can tell more.
    price: u64,
}

impl Outcome {
    fn closed(matches: RangeInclusive<u64>) -> Outcome {
        Outcome { matches, price: 0 }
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
        if counter.plan.is_exact() {
            Box::pin(counter.count()).await?;
        }
        Ok(counter.outcomes.iter().map(Outcome::exact).collect())
    }

    /// The least and the most visible spans that match in each column that is asked, as far as one round of reads tells.
    pub async fn bounds(
        &self,
        io: &impl Io,
        query: &Query,
        filter: &Filter,
        asked: &[Asked<'_>],
    ) -> Result<Vec<RangeInclusive<u64>>> {
        let guide = Guide::open(io, self, Reuse::Always).await?;
        let mut counter = Counter::new(&guide, query, filter, asked).await?;
        // A set's size says nothing of its rows with some label.
        let has_labels = asked.first().is_some_and(|asked| gate(filter, asked).asks_for_labels());
        let stage = if counter.plan.is_one_key() && !has_labels { Stage::Sizes } else { Stage::Bounds };
        let located = counter.locate(stage).await?;
        if counter.price() > 0 && located.bytes() <= PASSAGE * SEGMENT * self.columns() as u64 {
            Box::pin(counter.run(stage, located)).await?;
        }
        Ok(counter.outcomes.into_iter().map(|outcome| outcome.matches).collect())
    }
}

struct Counter<'a, I: Io> {
    guide: &'a Guide<'a, I>,
    plan: Plan<'a>,
    filter: &'a Filter,
    asked: &'a [Asked<'a>],
    /// One for each that is asked.
    outcomes: Vec<Outcome>,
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
        let _claim = Claim::new(guide.io, Plan::memory(query))?;
        let plan = Box::pin(Plan::new(guide, query)).await?;
        let price = if plan.has_passages() { PASSAGE * SEGMENT } else { SEGMENT };
        let outcome = |asked: &Asked| match 0..=asked.segment.spans.into() {
            _ if gate(filter, asked).shuts_out(asked.segment) => Outcome::closed(0..=0),
            matches if asked.column < guide.volume.columns() => Outcome { matches, price },
            matches => Outcome::closed(matches),
        };
        let (outcomes, fetched) = (asked.iter().map(outcome).collect(), Fetched::new(guide));
        Ok(Counter { guide, plan, filter, asked, outcomes, fetched, _claim })
    }

    /// What the open columns' segments would cost.
    fn price(&self) -> u64 {
        self.outcomes.iter().map(|outcome| outcome.price).sum()
    }

    async fn locate(&self, stage: Stage) -> Result<Located<'a, I>> {
        self.fetched.locate(self.plan.wanted(stage)).await
    }

    async fn count(&mut self) -> Result<()> {
        if self.plan.has_passages() {
            self.try_stage(Stage::Shared).await?;
            // Boilerplate that is known to match in most slots has a seam in the others, as a rule.
            let is_mostly_sure = |it: &Outcome| it.price == 0 || 2 * it.matches.start() >= *it.matches.end();
            if self.price() > 0
                && self.outcomes.iter().all(is_mostly_sure)
                && self.locate(Stage::Whole).await?.bytes() / WORTH_A_ROUND.get()
                    > self.locate(Stage::Links).await?.bytes()
            {
                self.try_stage(Stage::Links).await?;
            }
            return self.try_stage(Stage::Whole).await;
        }
        if self.plan.is_one_key() && self.locate(Stage::Sets).await?.price() > self.price_of_masked() {
            self.try_stage(Stage::Sizes).await?;
        }
        self.try_stage(Stage::Sets).await
    }

    /// Runs a stage, unless the open columns' segments are cheaper.
    async fn try_stage(&mut self, stage: Stage) -> Result<()> {
        if self.price() > 0 {
            let located = self.locate(stage).await?;
            if located.price() <= self.price() && located.bytes() <= MOST_BYTES {
                Box::pin(self.run(stage, located)).await?;
            }
        }
        Ok(())
    }

    /// What those segments would cost in which a set's size is likely to count too many.
    fn price_of_masked(&self) -> u64 {
        let is_masked = |asked: &Asked| {
            let (segment, gate) = (asked.segment, gate(self.filter, asked));
            let is_cut = [segment.first_start, segment.last_start].iter().any(|start| !gate.times.contains(start));
            is_cut || gate.asks_for_labels() || segment.dead.rows() > 0
        };
        self.asked.iter().zip(&self.outcomes).filter(|(asked, _)| is_masked(asked)).map(|(_, it)| it.price).sum()
    }

    async fn run(&mut self, stage: Stage, located: Located<'a, I>) -> Result<()> {
        self.fetched.load(located).await?;
        let (io, open) =
            (self.guide.io, Vec::from_iter((0..self.asked.len()).filter(|&at| self.outcomes[at].price > 0)));
        let is_cold = |&at: &usize| io.lacks(self.asked[at].segment.object, &self.asked[at].segment.opening());
        let most = if open.iter().any(is_cold) { COLD } else { usize::MAX };
        let outcomes = in_turns(open.iter().map(|&at| self.work_out(at, stage)).collect(), most, COLUMN_NANOS).await?;
        open.into_iter().zip(outcomes).for_each(|(at, outcome)| self.outcomes[at] = outcome);
        Ok(())
    }

    async fn work_out(&self, at: usize, stage: Stage) -> Result<Outcome> {
        let (asked, known) = (&self.asked[at], &self.outcomes[at]);
        let gate = gate(self.filter, asked);
        match Box::pin(column::count(&self.fetched, (&self.plan, stage), asked, &gate)).await {
            Ok(Some(matches)) if matches.start() == matches.end() => Ok(Outcome::closed(matches)),
            Ok(Some(matches)) => {
                let doubted = if self.plan.has_passages() { matches.end().saturating_sub(*matches.start()) } else { 0 };
                Ok(Outcome { matches, price: SEGMENT + REQUEST.usual * (doubted / DOUBTS).min(MOST_REQUESTS) })
            }
            Ok(None) | Err(Error::Gone(_) | Error::Corrupt(_)) => Ok(Outcome::closed(known.matches.clone())),
            Err(error) => Err(error),
        }
    }
}
