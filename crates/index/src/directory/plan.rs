//! Turns a query into a condition on a few keys, which every segment with a match satisfies.

use std::{cmp::Reverse, ops::Range};

use tidewrack_spans::{
    TraceId,
    query::{Fields, Phrase, Query, Traces},
    text::Token,
};

use super::{
    KEYS_PER_ROUND, LONG, SHORT_RUNS,
    key::{self, Key},
};

/// Each key costs a read of every directory, and past a few they rule out little more.
const KEYS_PER_PHRASE: usize = 6;
/// What the phrases of a query share. Only a wide `OR` gets more, since it needs a key for each branch.
const KEYS_PER_QUERY: usize = 16;
/// How many of a phrase's words are looked up as well, for columns that lack runs.
const WORDS_PER_PHRASE: usize = 2;

/// With more traces than this, looking for them in each segment is cheaper.
const TRACES: usize = 64;

/// A longer phrase is a pasted passage, which has rare words and needs no long runs.
const SHORT_PHRASE: usize = 16;

/// A condition on a segment's keys.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Plan {
    Has(Key),
    /// Only for keys that are never found by mistake.
    Lacks(Key),
    All(Vec<Plan>),
    Any(Vec<Plan>),
}

impl Plan {
    pub const ANYTHING: Plan = Plan::All(Vec::new());

    /// It is `with_words` for a directory in which some columns lack runs.
    pub fn new(query: &Query, trace: Option<TraceId>, with_words: bool) -> Plan {
        let text =
            Some(Plan::of(query, false, KEYS_PER_QUERY, with_words)).filter(|plan| plan.keys().len() < KEYS_PER_ROUND);
        Plan::all(text.into_iter().chain(trace.map(|trace| Plan::Has(Key::trace(trace)))))
    }

    fn of(query: &Query, negated: bool, budget: usize, with_words: bool) -> Plan {
        match (query, negated) {
            // That a segment holds a phrase says nothing of its spans without it.
            (Query::Phrase(_) | Query::Equals(_) | Query::Compares(_) | Query::HasField(_), true) => Plan::ANYTHING,
            (Query::InTraces(Traces::Among(traces)), false) if traces.len() <= TRACES => {
                Plan::Any(traces.iter().map(|&trace| Plan::Has(Key::trace(trace))).collect())
            }
            (Query::Trace(_) | Query::InTraces(_), _) => Plan::ANYTHING,
            // Keys are hashes, which know nothing of a token's start or a number's size.
            (Query::Compares(comparison), false) => Plan::field(&comparison.fields),
            (Query::Phrase(phrase), false) if phrase.is_prefix => match phrase.whole_tokens() {
                [] => phrase.fields.as_ref().map_or(Plan::ANYTHING, Plan::field),
                whole => Plan::of(&Query::Phrase(Phrase::new(None, whole.to_vec())), false, budget, with_words),
            },
            (Query::Phrase(phrase), false) => {
                let digests: Vec<u32> =
                    phrase.tokens.iter().map(|token| key::digest(Token::new(token.as_bytes()))).collect();
                let most = budget.min(KEYS_PER_PHRASE);
                let long = long_runs(&digests, most / 2);
                let mut keys =
                    telling_keys(&phrase.tokens, &digests, if long.is_empty() { most } else { most - most / 2 });
                if with_words && budget > WORDS_PER_PHRASE {
                    keys.extend(rarest_words(&phrase.tokens));
                }
                Plan::all(keys.into_iter().map(Plan::Has).chain(long.into_iter().map(Plan::long_run)))
            }
            (Query::Equals(equality), false) => Plan::of(&equality.implied(), false, budget, with_words),
            (Query::HasField(name), false) => Plan::Has(Key::field(name)),
            (Query::Not(inner), _) => Plan::of(inner, !negated, budget, with_words),
            (Query::And(parts), false) | (Query::Or(parts), true) => {
                let share = (budget / parts.len().max(1)).max(1);
                let plans = parts.iter().map(|part| Plan::of(part, negated, share, with_words));
                Plan::all(plans.filter(|plan| *plan != Plan::ANYTHING).take(budget))
            }
            (Query::Or(parts), false) | (Query::And(parts), true) => {
                let share = (budget / parts.len().max(1)).max(1);
                let plans: Vec<_> = parts.iter().map(|part| Plan::of(part, negated, share, with_words)).collect();
                if plans.contains(&Plan::ANYTHING) { Plan::ANYTHING } else { Plan::Any(plans) }
            }
        }
    }

    fn field(fields: &Fields) -> Plan {
        if fields.is_alias() { Plan::ANYTHING } else { Plan::Has(Key::field(fields.name())) }
    }

    /// A segment that holds the run either lists it, or doesn't count all its words as common.
    fn long_run(digests: &[u32]) -> Plan {
        let uncommon = digests.iter().map(|&digest| Plan::Lacks(Key::common(key::class(digest))));
        Plan::Any(uncommon.chain([Plan::Has(Key::long_run(digests))]).collect())
    }

    fn all(plans: impl Iterator<Item = Plan>) -> Plan {
        Plan::All(plans.filter(|plan| *plan != Plan::ANYTHING).collect())
    }

    /// Its distinct keys, sorted.
    pub fn keys(&self) -> Vec<Key> {
        let mut keys = match self {
            Plan::Has(key) | Plan::Lacks(key) => vec![*key],
            Plan::All(plans) | Plan::Any(plans) => plans.iter().flat_map(Plan::keys).collect(),
        };
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Which columns satisfy it, given which ones hold each of its `keys`.
    pub fn evaluate(&self, keys: &[Key], holders: &[Vec<bool>], columns: usize) -> Vec<bool> {
        let holders_of = |key| &holders[keys.partition_point(|other| other < key)];
        let (plans, all) = match self {
            Plan::Has(key) => return holders_of(key).clone(),
            Plan::Lacks(key) => return holders_of(key).iter().map(|has| !has).collect(),
            Plan::All(plans) => (plans, true),
            Plan::Any(plans) => (plans, false),
        };
        let mut found = vec![all; columns];
        for plan in plans {
            for (found, part) in found.iter_mut().zip(plan.evaluate(keys, holders, columns)) {
                *found = if all { *found & part } else { *found | part };
            }
        }
        found
    }
}

/// Up to `most` keys that a segment with this phrase must hold, chosen to rule out as many other segments as can be.
fn telling_keys(tokens: &[String], digests: &[u32], most: usize) -> Vec<Key> {
    let (mut chosen, mut covered) = (Vec::new(), vec![0u32; tokens.len()]);
    let mut runs = useful_runs(digests);
    while chosen.len() < most {
        // Runs from different places say more than runs that overlap, so each use of a token halves its worth.
        let worth = |run: &Range<usize>| {
            let tokens: usize = run.clone().map(|at| (surprise(&tokens[at], digests[at]) << 8) >> covered[at]).sum();
            // The longest runs are stored coarsely, and rule out much only together with a triple.
            if run.len() == SHORT_RUNS { tokens * 2 / 3 } else { tokens }
        };
        let Some(best) = runs.iter().min_by_key(|run| Reverse(worth(run))).cloned() else { break };
        runs.retain(|run| digests[run.clone()] != digests[best.clone()]);
        covered[best.clone()].iter_mut().for_each(|uses| *uses += 1);
        chosen.push(match &tokens[best.clone()] {
            [token] => Key::word(token.as_bytes()),
            _ => Key::run(&digests[best]),
        });
    }
    chosen
}

/// Up to `most` of the longest runs that a segment could list of a phrase, spread evenly over it.
fn long_runs(digests: &[u32], most: usize) -> Vec<&[u32]> {
    if !(*LONG.start()..=SHORT_PHRASE).contains(&digests.len()) || digests.iter().any(|&digest| key::is_id(digest)) {
        return Vec::new();
    }
    let runs: Vec<_> = digests.windows(digests.len().min(*LONG.end())).collect();
    let count = most.min(runs.len());
    (0..count).map(|at| runs[at * (runs.len() - 1) / (count - 1).max(1)]).collect()
}

fn rarest_words(tokens: &[String]) -> impl Iterator<Item = Key> {
    let mut words: Vec<&String> = tokens.iter().collect();
    words.sort_by_cached_key(|&word| (Reverse(surprise(word, key::digest(Token::new(word.as_bytes())))), word));
    words.dedup();
    words.into_iter().take(WORDS_PER_PHRASE).map(|word| Key::word(word.as_bytes()))
}

/// The stored runs of a phrase that are worth a read: id-like tokens, and the longest runs between them.
fn useful_runs(digests: &[u32]) -> Vec<Range<usize>> {
    let (mut runs, mut start) = (Vec::new(), 0);
    for stretch in digests.chunk_by(|&left, &right| !key::is_id(left) && !key::is_id(right)) {
        let lengths = match stretch.len() {
            // A lone pair or triple would leave one segment in 256, so its parts are looked up too.
            len @ 2..SHORT_RUNS if len == digests.len() => len - 1..=len,
            len => len.min(SHORT_RUNS - 1)..=len.min(SHORT_RUNS),
        };
        runs.extend(lengths.flat_map(|len| (start..=start + stretch.len() - len).map(move |at| at..at + len)));
        start += stretch.len();
    }
    runs
}

/// A guess at how rare a token is. Long words tend to be rare, and numbers are what varies in boilerplate.
fn surprise(token: &str, digest: u32) -> usize {
    match token.len() {
        len if key::is_id(digest) => 8 * len.min(12),
        len if token.starts_with(|first: char| first.is_ascii_digit()) => 5 * len.min(5),
        len => 2 + len.min(10),
    }
}
