//! Searches of the burst that ask for less: with a filter, or in a field.

use anyhow::Context;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::client::Search;
use crate::corpus::Spans;
use crate::oracle::hit_of;
use crate::otlp::Record;
use crate::queries::{Ask, Kind, longest_value, quote};
use crate::rng::Rng;

/// One search of a narrowed burst in this many is narrowed.
pub const EVERY: usize = 3;

/// What a search of the burst asks, in a form that can be stored and sent.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    /// The query.
    pub q: String,
    only_errors: bool,
    service: Option<String>,
}

impl Question {
    /// That of a search of the burst.
    pub fn of(search: &Search) -> Question {
        Question { q: search.q.clone(), only_errors: search.status == Some("error"), service: search.service.clone() }
    }

    /// The search for its newest 20.
    pub fn search(&self, count: bool) -> Search {
        let (status, service) = (self.only_errors.then_some("error"), self.service.clone());
        Search { count, status, service, ..Search::new(&self.q) }
    }
}

/// How a search is narrowed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Narrowing {
    /// To spans that failed.
    Status,
    /// To one service.
    Service,
    /// To the names, arguments and results of tool calls.
    Tool,
    /// To `@input`, `@output` or one attribute.
    Field,
}

impl Narrowing {
    /// Its row in reports.
    pub fn name(self) -> &'static str {
        ["by status", "by service", "by @tool", "by field"][self as usize]
    }

    /// Narrows a query by what some span has. That need not be one which matches, so many answers are empty, as an
    /// investigator's are. Those are the dear ones, since no page fills early.
    pub fn draw(query: &str, is_boolean: bool, spans: &Spans, rng: &mut Rng) -> anyhow::Result<(Narrowing, Question)> {
        use Narrowing::*;
        let trace = spans.any_trace(rng)?;
        let (span, mut question): (&Record, _) =
            (rng.pick(&trace), Question { q: query.into(), ..Question::default() });
        // A field goes before one word or phrase.
        let narrowing = *rng.pick(if is_boolean { &[Status, Service] } else { &[Status, Service, Tool, Field] });
        match narrowing {
            Status => question.only_errors = true,
            Service => question.service = Some(hit_of(span).service),
            Tool => question.q = format!("@tool:{query}"),
            Field => {
                let fields = ["input".into(), "output".into(), quote(&longest_value(span).0)];
                question.q = format!("@{}:{query}", rng.pick(&fields));
            }
        }
        Ok((narrowing, question))
    }
}

/// Narrows a third of a burst's searches, each by its own team's spans.
pub fn narrow(asks: &mut [Ask], teams: &[&Spans], seed: u64) -> anyhow::Result<()> {
    asks.par_iter_mut().enumerate().step_by(EVERY).try_for_each(|(number, ask)| {
        let (spans, mut rng) = (teams.get(ask.team).context("a search has no team")?, Rng::new(&[seed, number as u64]));
        let (how, question) = Narrowing::draw(&ask.search.q, ask.label == Kind::Boolean.name(), spans, &mut rng)?;
        (ask.label, ask.search) = (how.name(), question.search(ask.search.count));
        Ok(())
    })
}

#[test]
fn a_third_is_narrowed_in_four_ways_and_each_way_keeps_some_matches_and_drops_others() -> anyhow::Result<()> {
    use std::collections::BTreeMap;

    use crate::oracle::{Matcher, passes};

    let (spans, _) = crate::corpus::generated(crate::generate::Model::typical(1), 0, 20_000_000);
    let plain = crate::queries::incident(&[&spans], &[Kind::CommonPhrase, Kind::Boolean], 150, 1)?;
    let mut asks = plain.clone();
    narrow(&mut asks, &[&spans], 1)?;
    let pairs = Vec::from_iter(plain.iter().zip(&asks).filter(|(plain, ask)| plain.search != ask.search));
    assert_eq!(pairs.len(), 50);
    let matcher = Matcher::new(pairs.iter().flat_map(|(plain, ask)| [&*plain.search.q, &*ask.search.q]))?;
    let mut kept_and_dropped = BTreeMap::<_, [u32; 2]>::new();
    for span in spans.all() {
        let (matches, hit) = (matcher.matches(&span), hit_of(&span));
        for (at, (_, ask)) in (0..).step_by(2).zip(&pairs).filter(|(at, _)| matches.contains(at)) {
            let is_kept = matches.contains(&(at + 1)) && passes(&Question::of(&ask.search).search(false), &hit);
            kept_and_dropped.entry(ask.label).or_default()[usize::from(is_kept)] += 1;
        }
    }
    assert!(
        kept_and_dropped.len() == 4 && kept_and_dropped.values().all(|it| !it.contains(&0)),
        "{kept_and_dropped:?}"
    );
    Ok(())
}
