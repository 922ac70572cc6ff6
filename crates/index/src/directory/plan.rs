//! Turns a query into a condition on keys, which every segment with a match satisfies.
//!
//! The condition has more keys than a directory is worth. So each has a rank, and a look takes those up to some depth.

use tidewrack_spans::{
    SpanId, TraceId,
    query::{Fields, Query, Traces},
};

use super::{
    KEYS_PER_ROUND, LONG, SHORT_RUNS,
    key::{self, Key},
    telling::{Run, Words},
};
use crate::Filter;

/// The most keys of one phrase in a first look. Further ones are for a second.
pub const FIRST_LOOK: usize = 12;
/// The same for a short phrase, whose runs overlap.
const FIRST_LOOK_AT_SHORT: usize = 6;
/// And for one with a long id, which comes first.
const FIRST_LOOK_AT_ID: usize = 2;
/// What the phrases of a query share in a first look. Only a wide `OR` gets more, since it needs a key for each branch.
const KEYS_PER_QUERY: usize = 16;

/// So many traces are looked up in any directory, and up to the second number in one for which that pays.
const TRACES: (usize, usize) = (64, 4096);

/// A longer phrase is a pasted passage, which has rare words and needs no long runs.
const SHORT_PHRASE: usize = 16;

/// What a key is good for. Each has its own ranks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Columns that have runs of every length.
    Runs,
    /// Columns whose only runs are triples.
    Triples,
    /// Columns that lack some runs.
    Words,
    /// A lone pair or triple passes one segment in 256 by mistake, which its parts can tell.
    Doubt,
    /// Columns that don't count all of a short phrase's words as common, and so lack its long runs.
    Uncommon,
}

/// A number for each [`Purpose`].
pub type Ranks = [u16; 5];

/// What directories are asked for one search. It is made once, and serves for all of them.
#[derive(Debug)]
pub struct Lookup {
    pub(super) plan: Plan,
    /// The plan's distinct keys in order, each with its least ranks.
    pub(super) keys: Vec<(Key, Ranks)>,
    /// With the lists of ids that the plan leaves out, since they are too long to ask of every directory.
    pub(super) wide: Option<Box<Wide>>,
}

#[derive(Debug)]
pub(super) struct Wide {
    pub lookup: Lookup,
    /// The keys of its first look, and the phrases that a segment would look up without it.
    pub keys: usize,
    pub phrases: usize,
}

/// The trace and the id that spans must have.
pub struct Ids(Option<TraceId>, Option<SpanId>);

impl From<Option<TraceId>> for Ids {
    fn from(trace: Option<TraceId>) -> Ids {
        Ids(trace, None)
    }
}

impl From<&Filter> for Ids {
    fn from(filter: &Filter) -> Ids {
        Ids(filter.trace, filter.span)
    }
}

impl Lookup {
    /// For the spans that match `query` and have those `ids`. `None` if no directory could rule out any segment.
    pub fn new(query: &Query, ids: impl Into<Ids>) -> Option<Lookup> {
        Self::with_keys(query, ids.into(), KEYS_PER_ROUND)
    }

    /// The same, without the keys that only a second look takes. Those are most of a passage's.
    pub fn for_one_look(query: &Query, ids: impl Into<Ids>) -> Option<Lookup> {
        Self::with_keys(query, ids.into(), 0)
    }

    /// Whether a query has an id or a passage, which few segments are likely to pass.
    pub fn is_telling(query: &Query) -> bool {
        query
            .phrases()
            .iter()
            .any(|phrase| phrase.tokens.len() > *LONG.end() || Words::new(&phrase.tokens).has_long_id())
    }

    fn with_keys(query: &Query, Ids(trace, span): Ids, further: usize) -> Option<Lookup> {
        let is_first = |(_, ranks): &&(Key, Ranks)| ranks[Purpose::Runs as usize] == 0;
        let first_keys = |plan: &Plan| plan.keys().iter().filter(is_first).count();
        let text = Plan::of(query, false, KEYS_PER_QUERY, (further, TRACES.0));
        let lists = query.leaves().filter_map(|leaf| match leaf {
            Query::InTraces(Traces::Among(traces)) => Some(traces.len()).filter(|&len| len <= TRACES.1),
            _ => None,
        });
        let lists = Vec::from_iter(lists);
        let has_more = lists.iter().any(|&len| len > TRACES.0) || first_keys(&text) >= KEYS_PER_ROUND;
        // A list that stands many times takes a plan's memory each time.
        let fits = lists.iter().sum::<usize>() <= 2 * TRACES.1;
        let whole =
            (trace.is_none() && has_more && fits).then(|| Plan::of(query, false, KEYS_PER_QUERY, (0, TRACES.1)));
        let text = Some(text).filter(|plan| first_keys(plan) < KEYS_PER_ROUND);
        let of_ids = trace.map(|trace| Plan::Has(Key::trace(trace))).or(span.map(Plan::span));
        let plan = Plan::all(text.into_iter().chain(of_ids));
        let wide = whole
            .map(|whole| Wide { keys: first_keys(&whole), phrases: query.phrases().len(), lookup: Lookup::of(whole) })
            .filter(|wide| (1..=2 * TRACES.1).contains(&wide.keys));
        (plan != Plan::ANYTHING || wide.is_some()).then(|| Lookup { wide: wide.map(Box::new), ..Lookup::of(plan) })
    }

    /// For the spans of any of some traces.
    pub(super) fn of_traces(traces: &[TraceId]) -> Lookup {
        Lookup::of(Plan::traces(traces))
    }

    pub(super) fn of(plan: Plan) -> Lookup {
        Lookup { keys: plan.keys(), plan, wide: None }
    }
}

/// A condition on a segment's keys.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Plan {
    Has(Key),
    /// Only for keys that are never found by mistake.
    Lacks(Key),
    /// Gives a rank to the keys in it. Other keys come first for every column.
    Ranked(Purpose, u16, Box<Plan>),
    All(Vec<Plan>),
    Any(Vec<Plan>),
}

impl Plan {
    const ANYTHING: Plan = Plan::All(Vec::new());

    /// It has `budget` of a whole query's keys for a first look, and as great a share of the further ones that `most` allows. That
    /// also has the length of the longest list of traces that it takes.
    fn of(query: &Query, negated: bool, budget: usize, most: (usize, usize)) -> Plan {
        match (query, negated) {
            // That a segment holds a phrase says nothing of its spans without it.
            (Query::Phrase(_) | Query::Equals(_) | Query::Compares(_) | Query::HasField(_), true) => Plan::ANYTHING,
            (Query::InTraces(Traces::Among(traces)), false) if traces.len() <= most.1 => Plan::traces(traces),
            (Query::Inspects(inspection), false) => Plan::of(&inspection.guard, false, budget, most),
            (Query::Inspects(_) | Query::Trace(_) | Query::InTraces(_), _) => Plan::ANYTHING,
            // Keys are hashes, which know nothing of a token's start or a number's size.
            (Query::Compares(comparison), false) => Plan::field(&comparison.fields),
            (Query::Phrase(phrase), false) => match phrase.whole_tokens() {
                [] => phrase.fields.as_ref().map_or(Plan::ANYTHING, Plan::field),
                [token] => Plan::Has(Key::word(token.as_bytes())),
                tokens => Plan::phrase(tokens, budget, most.0),
            },
            (Query::Equals(equality), false) => Plan::of(&equality.implied(), false, budget, most),
            (Query::HasField(name), false) => Plan::Has(Key::field(name)),
            (Query::Not(inner), _) => Plan::of(inner, !negated, budget, most),
            (Query::And(parts), false) | (Query::Or(parts), true) => {
                let share = (budget / parts.len().max(1)).max(1);
                let plans = parts.iter().map(|part| Plan::of(part, negated, share, most));
                Plan::all(plans.filter(|plan| *plan != Plan::ANYTHING).take(budget))
            }
            (Query::Or(parts), false) | (Query::And(parts), true) => {
                let share = (budget / parts.len().max(1)).max(1);
                let plans: Vec<_> = parts.iter().map(|part| Plan::of(part, negated, share, most)).collect();
                if plans.contains(&Plan::ANYTHING) { Plan::ANYTHING } else { Plan::Any(plans) }
            }
        }
    }

    fn phrase(tokens: &[String], budget: usize, further: usize) -> Plan {
        let words = Words::new(tokens);
        let having = |runs: Vec<Run>| Vec::from_iter(runs.into_iter().map(|run| Plan::Has(words.key(run))));
        let (most, again) = (budget.min(FIRST_LOOK), budget * further / KEYS_PER_QUERY);
        let (mut first, mut second, mut has_long_runs) = (Vec::new(), Vec::new(), false);
        if tokens.len() > SHORT_PHRASE {
            (first, second) = (having(words.spread(SHORT_RUNS, most)), having(words.tiling(again)));
        } else {
            let mut long = words.long_runs().into_iter().filter(|_| most > 1).map(Plan::long_run).peekable();
            has_long_runs = long.peek().is_some();
            for short in having(words.overlapping(again.max(FIRST_LOOK_AT_SHORT))) {
                first.extend(long.next().into_iter().chain([short]));
            }
            let enough = if words.has_long_id() { FIRST_LOOK_AT_ID } else { FIRST_LOOK_AT_SHORT };
            second.extend(first.drain(first.len().min(most).min(enough)..));
        }
        let ranked = |purpose, from: usize, plans: Vec<Plan>| {
            (from as u16..).zip(plans).map(move |(rank, plan)| Plan::Ranked(purpose, rank, Box::new(plan)))
        };
        // A branch of a wide query has one key, and no more for any other purpose.
        let spare = most - 1;
        let parts = if tokens.len() < SHORT_RUNS { words.spread(tokens.len() - 1, spare) } else { Vec::new() };
        let first = (0..).zip(first).map(|(rank, plan)| {
            let is_beside_long = has_long_runs && matches!(plan, Plan::Has(_));
            Plan::Ranked(if is_beside_long { Purpose::Uncommon } else { Purpose::Runs }, rank, Box::new(plan))
        });
        let plans = first
            .chain(ranked(Purpose::Words, 0, having(words.spread(1, spare))))
            .chain(ranked(Purpose::Triples, 0, having(words.spread(SHORT_RUNS - 1, spare))))
            .chain(ranked(Purpose::Doubt, 0, having(parts)))
            .chain(ranked(Purpose::Runs, FIRST_LOOK, second));
        Plan::all(plans)
    }

    /// A segment that holds the span lists it, or lists no spans, or is left out of the section that says so.
    fn span(span: SpanId) -> Plan {
        let [lists_spans, never] = [Key::LISTS_SPANS, Key::NEVER].map(Key::common);
        Plan::Any(vec![Plan::Has(Key::span(span)), Plan::Lacks(lists_spans), Plan::Has(never)])
    }

    fn traces(traces: &[TraceId]) -> Plan {
        Plan::Any(traces.iter().map(|&trace| Plan::Has(Key::trace(trace))).collect())
    }

    fn field(fields: &Fields) -> Plan {
        if fields.is_alias() { Plan::ANYTHING } else { Plan::Has(Key::field(fields.name())) }
    }

    /// A segment that holds the run either lists it, or doesn't count all its words as common.
    fn long_run(digests: &[u32]) -> Plan {
        let uncommon = digests.iter().map(|&digest| Plan::Lacks(Key::common(key::class(digest))));
        Plan::Any(std::iter::once(Plan::Has(Key::long_run(digests))).chain(uncommon).collect())
    }

    fn all(plans: impl Iterator<Item = Plan>) -> Plan {
        Plan::All(plans.filter(|plan| *plan != Plan::ANYTHING).collect())
    }

    fn keys(&self) -> Vec<(Key, Ranks)> {
        let mut keys = Vec::new();
        self.add_keys((Purpose::Runs, 0), &mut keys);
        keys.sort_unstable();
        keys.dedup_by(|(key, ranks), (kept, least)| {
            if key == kept {
                *least = std::array::from_fn(|at| least[at].min(ranks[at]));
            }
            key == kept
        });
        keys
    }

    fn add_keys(&self, (purpose, rank): (Purpose, u16), keys: &mut Vec<(Key, Ranks)>) {
        match self {
            Plan::Has(key) | Plan::Lacks(key) => {
                keys.push((*key, std::array::from_fn(|at| if at == purpose as usize { rank } else { u16::MAX })));
            }
            Plan::Ranked(purpose, rank, plan) => plan.add_keys((*purpose, *rank), keys),
            Plan::All(plans) | Plan::Any(plans) => plans.iter().for_each(|plan| plan.add_keys((purpose, rank), keys)),
        }
    }
}
