//! Turns a query into a condition on a few keys, which every segment with a match satisfies.

use std::{cmp::Reverse, ops::Range};

use tidewrack_spans::{TraceId, query::Query};

use super::{
    KEYS_PER_ROUND,
    key::{self, Key},
};

/// Each key costs a read of every directory, and past a few they rule out little more.
const KEYS_PER_PHRASE: usize = 4;
/// What the phrases of a query share. Only a wide `OR` gets more, since it needs a key for each branch.
const KEYS_PER_QUERY: usize = 12;

/// A condition on a segment's keys.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Plan {
    Has(Key),
    All(Vec<Plan>),
    Any(Vec<Plan>),
}

impl Plan {
    pub const ANYTHING: Plan = Plan::All(Vec::new());

    pub fn new(query: &Query, trace: Option<TraceId>) -> Plan {
        let text = Some(Plan::of(query, false, KEYS_PER_QUERY)).filter(|plan| plan.keys().len() < KEYS_PER_ROUND);
        Plan::all(text.into_iter().chain(trace.map(|trace| Plan::Has(Key::trace(trace)))))
    }

    fn of(query: &Query, negated: bool, budget: usize) -> Plan {
        match (query, negated) {
            // That a segment holds a phrase says nothing of its spans without it.
            (Query::Phrase(_) | Query::HasField(_), true) => Plan::ANYTHING,
            (Query::Phrase(phrase), false) => {
                Plan::all(telling_keys(&phrase.tokens).into_iter().take(budget.min(KEYS_PER_PHRASE)).map(Plan::Has))
            }
            (Query::HasField(name), false) => Plan::Has(Key::field(name)),
            (Query::Not(inner), _) => Plan::of(inner, !negated, budget),
            (Query::And(parts), false) | (Query::Or(parts), true) => {
                let share = (budget / parts.len().max(1)).max(1);
                let plans = parts.iter().map(|part| Plan::of(part, negated, share));
                Plan::all(plans.filter(|plan| *plan != Plan::ANYTHING).take(budget))
            }
            (Query::Or(parts), false) | (Query::And(parts), true) => {
                let share = (budget / parts.len().max(1)).max(1);
                let plans: Vec<_> = parts.iter().map(|part| Plan::of(part, negated, share)).collect();
                if plans.contains(&Plan::ANYTHING) { Plan::ANYTHING } else { Plan::Any(plans) }
            }
        }
    }

    fn all(plans: impl Iterator<Item = Plan>) -> Plan {
        Plan::All(plans.filter(|plan| *plan != Plan::ANYTHING).collect())
    }

    /// Its distinct keys, sorted.
    pub fn keys(&self) -> Vec<Key> {
        let mut keys = match self {
            Plan::Has(key) => vec![*key],
            Plan::All(plans) | Plan::Any(plans) => plans.iter().flat_map(Plan::keys).collect(),
        };
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Which columns satisfy it, given which ones hold each of its `keys`.
    pub fn evaluate(&self, keys: &[Key], holders: &[Vec<bool>], columns: usize) -> Vec<bool> {
        let (plans, all) = match self {
            Plan::Has(key) => return holders[keys.partition_point(|other| other < key)].clone(),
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

/// Keys that a segment with this phrase must hold, the likeliest to be rare first.
fn telling_keys(tokens: &[String]) -> Vec<Key> {
    let digests: Vec<u64> = tokens.iter().map(|token| key::digest(token.as_bytes())).collect();
    // Nothing here knows how common a word is, but longer ones tend to be rarer.
    let longest_first = |len: usize, ids: bool| {
        let mut runs: Vec<Range<usize>> = (len..=tokens.len()).map(|end| end - len..end).collect();
        runs.retain(|run| digests[run.clone()].iter().all(|&digest| key::is_id(digest) == ids));
        runs.sort_by_cached_key(|run| Reverse(tokens[run.clone()].iter().map(String::len).sum::<usize>()));
        runs
    };
    let ids = longest_first(1, true);
    let (best_ids, other_ids) = ids.split_at(ids.len().min(2));
    let triples = longest_first(3, false);
    // Triples from different places say more than triples that overlap.
    let mut apart: Vec<Range<usize>> = Vec::new();
    for run in &triples {
        if apart.len() < KEYS_PER_PHRASE && apart.iter().all(|other| other.end <= run.start || run.end <= other.start) {
            apart.push(run.clone());
        }
    }
    let ranked = [best_ids, &apart, &triples, &longest_first(2, false), other_ids, &longest_first(1, false)].concat();
    let mut keys = Vec::new();
    for run in ranked {
        let key = match digests[run] {
            [first, second, third] => Key::triple(first, second, third),
            [first, second] => Key::pair(first, second),
            [word] => Key::word(word),
            _ => continue,
        };
        if keys.len() < KEYS_PER_PHRASE && !keys.contains(&key) {
            keys.push(key);
        }
    }
    keys
}
