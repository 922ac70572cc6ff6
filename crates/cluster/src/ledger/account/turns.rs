//! Gives requests that overtake each other their turns.
//!
//! Of the commits that replace one copy with an equal end, one wins and the others are [overtaken](Done::Overtaken). The
//! winner's gateway is the first to hear of it, and so would win again. Here an overtaken request takes a place in line for its
//! spans, and later ones are overtaken until it has been saved or has left. A client that names a revision has to send
//! its request again, so the place of a single span goes to the next request that is just that copy. Each try of a note has
//! a new time, so those are known by a *print* of the rest.
//!
//! That only puts commits off. What one may replace is still decided by `ledger/settle.rs` alone.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewrack_spans::SpanKey;

use super::Account;
use crate::ledger::{Done, Ledger, Part, Refusal, Tick, Version};

/// The most requests in a team's line, and the most spans that each waits for. Any others race.
const MOST: (usize, usize) = (256, 32);
/// A request loses its place when it has not been proposed for this long, since its gateway may be gone.
const PATIENCE_MS: u64 = 1_000;

/// The requests that wait, first come first.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Turns(Vec<Waiting>);

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Waiting {
    request: u64,
    /// Each with its end.
    spans: Vec<(SpanKey, u64)>,
    /// All of the request, if that is one span.
    only: Option<(SpanKey, Version)>,
    /// The group's clock at its last try.
    tried: u64,
    /// It is a note's first try, and holds up nobody until its client has come back.
    #[serde(with = "tidewrack_index::stored::since_6")]
    is_tentative: bool,
}

impl Turns {
    /// Those of a request's spans for which an earlier one waits.
    fn taken(&self, request: u64, parts: &[Arc<Part>]) -> Vec<(SpanKey, u64)> {
        let has = |(key, end): &(SpanKey, u64), part: &Part| {
            part.spans.binary_search_by_key(key, |(key, _)| *key).is_ok_and(|at| part.spans[at].1.end == *end)
        };
        let ahead = self.0.iter().take_while(|waiting| waiting.request != request);
        let ahead = ahead.filter(|waiting| !waiting.is_tentative).flat_map(|waiting| &waiting.spans);
        ahead.copied().filter(|span| parts.iter().any(|part| has(span, part))).collect()
    }

    pub fn requests(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|waiting| waiting.request)
    }

    fn has(&self, request: u64) -> bool {
        self.0.iter().any(|waiting| waiting.request == request)
    }

    /// Gives a request of one span the place of an earlier try.
    fn inherit(&mut self, request: u64, only: Option<(SpanKey, Version)>) {
        if only.is_some()
            && !self.has(request)
            && let Some(waiting) = self.0.iter_mut().find(|waiting| waiting.only == only)
        {
            (waiting.request, waiting.is_tentative) = (request, false);
        }
    }

    /// Adds spans to a request's place, which is this `new` one unless it has one.
    fn wait(&mut self, new: Waiting, spans: Vec<(SpanKey, u64)>) {
        let Waiting { request, tried, .. } = new;
        if self.0.len() < MOST.0 && !self.has(request) {
            self.0.push(new);
        }
        let Some(waiting) = self.0.iter_mut().find(|waiting| waiting.request == request) else { return };
        waiting.tried = tried;
        for span in spans {
            if waiting.spans.len() < MOST.1 && !waiting.spans.contains(&span) {
                waiting.spans.push(span);
            }
        }
    }

    pub fn leave(&mut self, request: u64) {
        self.0.retain(|waiting| waiting.request != request);
    }
}

impl Ledger {
    /// How much of so many milliseconds the next tick may count. Without terms, a longer one would empty every line.
    pub fn tickable(&self, elapsed: u64) -> u64 {
        if self.terms.is_some() { elapsed } else { elapsed.min(PATIENCE_MS) }
    }
}

impl Account {
    /// A try bears the time of the tick before it, so one tick alone must take no place, however long it is.
    /// Until the group has terms, its leader [sees to that](Ledger::tickable), since ticks must apply as in release 0.3.0.
    pub fn age_turns(&mut self, tick: &Tick, has_terms: bool) {
        let clock = tick.from + if has_terms { tick.elapsed.min(PATIENCE_MS) } else { tick.elapsed };
        self.turns.0.retain(|waiting| clock <= waiting.tried + PATIENCE_MS);
    }

    /// Has a request of today's format committed, unless it must wait for another.
    pub fn in_turn(
        &mut self,
        (request, seen, print): (u64, u64, Option<[u8; 16]>),
        mut parts: Vec<Arc<Part>>,
        clock: u64,
        commit: impl FnOnce(&mut Self) -> Result<Done, Refusal>,
    ) -> Result<Done, Refusal> {
        parts.extend(self.staged.get(&request).into_iter().flat_map(|stage| stage.parts.values().cloned()));
        let mut all = parts.iter().flat_map(|part| part.spans.iter().copied());
        let only = all.next().filter(|_| all.next().is_none());
        let only = only.map(|(key, version)| (key, Version { digest: print.unwrap_or(version.digest), ..version }));
        self.turns.inherit(request, only);
        let mut spans = self.turns.taken(request, &parts);
        if spans.is_empty() || self.was_applied(request) {
            let outcome = commit(self);
            if !matches!(outcome, Ok(Done::Overtaken(_))) {
                self.turns.leave(request);
                return outcome;
            }
            spans = parts.iter().flat_map(|part| self.overtaken(part, seen)).take(MOST.1).collect();
        }
        let place = Waiting { request, spans: Vec::new(), only, tried: clock, is_tentative: print.is_some() };
        self.turns.wait(place, spans);
        Ok(Done::Overtaken(self.advice()))
    }

    /// The spans of a part that have been sent with an equal end since the sequence number `seen`.
    fn overtaken<'a>(&'a self, part: &'a Part, seen: u64) -> impl Iterator<Item = (SpanKey, u64)> + use<'a> {
        let sent = self.recent.standing(part).into_iter().zip(self.repeats.standing(part));
        part.spans.iter().zip(sent).filter_map(move |(&(key, version), (saved, repeated))| {
            let mut copies = saved.into_iter().chain(repeated);
            let is_sent = copies.any(|copy| copy.saved > seen && copy.version.end == version.end);
            (is_sent || self.repeated_in_bulk.has_since(seen, &key)).then_some((key, version.end))
        })
    }
}
