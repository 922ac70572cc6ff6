//! Memory for a request's results.
//!
//! A step's reservation ends with the step, and its results live on. Usually they are one page of short hits. But names
//! can be megabytes long, and a page of counts by trace or by name is too.

use futures::FutureExt;
use tidewrack_engine::{Charge, Engine, Permit, Share, Work};
use tidewrack_index::{Hit, Scalar, Snippet, Values};

use crate::{Error, base::fault::Outcome};

/// What a hit and its snippets usually take, while it is merged and sent.
pub const HIT_MEMORY: usize = 1536;
/// What a request's place at the door, and its reservation for each hit of its page, cover.
pub const COVERED: (usize, usize) = (1 << 20, 1 << 10);

/// The most that a hit counts for when it is alone, so that any span can be found.
const LONE_HIT: usize = 24 << 20;

/// Memory for results that are larger than usual.
pub struct Room<'a> {
    work: &'a Work,
    covered: usize,
    most: usize,
    permit: Option<Permit>,
}

/// Memory that is held until this is dropped.
pub type Taken = (Option<Permit>, Charge);

impl<'a> Room<'a> {
    pub fn new(engine: &Engine, work: &'a Work, hits: usize) -> Self {
        // What the request has reserved for its page is not to be had again.
        let most = engine.shares().search - (hits * HIT_MEMORY).min(engine.shares().search / 4);
        Self { work, covered: COVERED.0 + hits * COVERED.1, most, permit: None }
    }

    /// An empty one for the same request.
    pub fn another(&self) -> Self {
        Self { permit: None, ..*self }
    }

    /// Takes memory for the same request, apart from this room. What is beyond `divisible` no smaller question would spare, so it is
    /// only charged.
    pub fn take(&self, bytes: usize, divisible: usize) -> Outcome<Taken> {
        let mut own = self.another();
        own.cover(bytes.min(divisible).min(self.most))?;
        Ok((own.permit, self.work.charge(bytes.saturating_sub(divisible))))
    }

    /// Charges the request for what two rooms cover, and for the copy that its reply is made from.
    pub fn keep_with(self, other: Self) {
        self.work.keep_results(2 * self.permit.iter().chain(&other.permit).map(Permit::bytes).sum::<usize>());
    }

    /// Charges the request for what it covers, until the request ends.
    pub fn keep(self) {
        self.permit.iter().for_each(|permit| self.work.keep_results(permit.bytes()));
    }

    /// The most that it can cover.
    pub fn most(&self) -> usize {
        self.most
    }

    /// It never waits, because more results would pile up meanwhile.
    pub fn cover(&mut self, bytes: usize) -> Outcome<()> {
        let (needed, held) = (bytes.saturating_sub(self.covered), self.permit.as_ref().map_or(0, Permit::bytes));
        if needed > self.most {
            let cause = format!(
                "the results take over {} MiB, which is the most that --memory-limit allows a search; narrow it, or ask for fewer hits",
                self.most >> 20
            );
            return Err(Error::Invalid(cause).into());
        }
        if needed <= held {
            return Ok(());
        }
        if self.permit.is_none() {
            // A small start waits its turn, unless the request has had one.
            let start = if self.work.holds(Share::Search) { 0 } else { needed.min(COVERED.0) };
            self.permit = self.work.reserve(start).now_or_never().and_then(Result::ok);
        }
        Ok(self.permit.as_mut().ok_or(Error::BUSY)?.try_ensure_beside_own(needed)?)
    }
}

pub fn hits_memory(hits: &[(u32, Hit)]) -> usize {
    let own = |hit: &Hit| hit.name.len() + hit.service.len() + snippets_memory(hit.snippets.iter().flatten());
    let all: usize = hits.iter().map(|(_, hit)| own(hit)).sum();
    size_of_val(hits) + if hits.len() == 1 { all.min(LONE_HIT) } else { all }
}

pub fn snippets_memory<'a>(snippets: impl Iterator<Item = &'a Snippet>) -> usize {
    snippets.map(|snippet| size_of_val(snippet) + snippet.field.len() + snippet.text.len()).sum()
}

pub fn values_memory(places: &[Values]) -> usize {
    let lists = places.iter().flatten();
    lists.map(|list| size_of_val(list) + list.iter().map(Scalar::memory).sum::<usize>()).sum()
}
