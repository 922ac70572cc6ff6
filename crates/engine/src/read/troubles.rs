//! What has lately become of a node's reads: whether they keep landing, and why those fail that do.

use std::collections::BTreeMap;

use tokio::time::Instant;

use crate::{StoreError, deadline::LONGEST_ROUND};

#[derive(Default)]
pub(super) struct Troubles {
    /// The first and the last of the reads that have landed with no long gap between them.
    landing: Option<(Instant, Instant)>,
    /// The last failure of each object that is being tried again.
    failing: BTreeMap<u128, String>,
}

impl Troubles {
    pub fn landed(&mut self, now: Instant) {
        self.landing = Some((self.landing_since(now).unwrap_or(now), now));
    }

    pub fn landing_since(&self, now: Instant) -> Option<Instant> {
        self.landing.filter(|&(_, last)| now - last <= LONGEST_ROUND).map(|(first, _)| first)
    }

    pub fn failed(&mut self, id: u128, cause: String) {
        self.failing.insert(id, cause);
    }

    pub fn forget(&mut self, id: u128) {
        self.failing.remove(&id);
    }

    /// Why a read that began at `since` may have got no answer. Other objects' failures explain that only if nothing has landed.
    pub fn of(&self, id: u128, since: Instant) -> StoreError {
        let any = self.failing.values().next().filter(|_| self.landing.is_none_or(|(_, last)| last <= since));
        let cause = self.failing.get(&id).or(any).map_or("the object store did not answer in time", String::as_str);
        StoreError::Unavailable(cause.into())
    }
}
