//! Asks a late writer's standbys for their shares of a page.
//!
//! A holder without one is left alone. Rebuilding a large tail takes a core about a second, and a writer that is only late has
//! nearly always answered by then.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tidewrack_index::Search;

use crate::{
    read::{
        attempt::Attempt,
        wire::{FirstWave, OfTails, TailPage},
    },
    tails::succession,
};

/// The soonest that a writer is late. Its standbys can then still answer within a search's first round of reads.
pub const STANDBYS_AFTER: Duration = Duration::from_millis(50);
/// A writer with more tails has a backlog of seals, and the older ones have no standbys.
const MOST: usize = 3;

impl Attempt {
    /// What the standbys of one writer's tails have, if that covers those that are open.
    pub(super) async fn ask_standbys(&self, search: &Search, tails: &[u32]) -> Option<Vec<TailPage>> {
        if tidewrack_format::current() < 7 || !self.work.may_hedge() {
            return None;
        }
        self.reading.cx.metrics.hedges.inc();
        let (search, all) = (Arc::new(search.clone()), self.sources(&search.filter).0);
        let ask =
            async |&tail: &u32| Some((tail, self.ask_standby(&search, self.of_tails(&search, &all), tail).await?));
        let (answered, pages): (Vec<_>, Vec<_>) =
            join_all(Vec::from_iter(tails.iter().rev().take(MOST).map(ask))).await.into_iter().flatten().unzip();
        if answered.is_empty() || tails.iter().any(|tail| self.is_open(*tail) && !answered.contains(tail)) {
            return None;
        }
        Some(pages)
    }

    async fn ask_standby(&self, search: &Arc<Search>, wanted: OfTails, tail: u32) -> Option<TailPage> {
        let (id, extent) = (self.extent_id(tail), self.extent(tail)?);
        let (placement, holders) = (&self.placement, &extent.replicas[..]);
        let first = holders.get(1..)?.iter().min_by_key(|holder| succession(placement, (id, holders), holder));
        let holder = first.filter(|holder| self.reading.members.healthy(placement, holder))?;
        let tails = Some(Arc::new(OfTails { standby: Some((id, extent.saved.len() as u32)), ..wanted }));
        let wave = FirstWave { search: search.clone(), tails, directories: Arc::default(), is_confirmed: true };
        let ask = Arc::new(wave).ask(self.current.view.team);
        let response = self.reading.ask(holder, &ask, &self.work.repeated()).await.ok()?;
        self.remote.lock().add(response.remote);
        response.tails.into_iter().find(|page| page.extent == id)
    }
}
