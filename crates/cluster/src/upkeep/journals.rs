//! Drops sealed extents from this node's memory and journal.
//!
//! A seal that no checkpoint has is lost with its group's majority, and its segment is then garbage. So the journal keeps an
//! extent until the bucket has such a checkpoint.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use tokio::time::sleep;

use super::Upkeep;
use crate::{
    ledger::{Answer, Query, TeamId, epoch},
    tails::{stream, team_of},
};

const ROUND: Duration = Duration::from_secs(3);

/// Streams, each with the number of a checkpoint that has its seal.
type Sealed = BTreeMap<u128, u64>;

pub async fn drop_sealed(upkeep: Arc<Upkeep>) {
    let mut sealed = Sealed::new();
    loop {
        sleep(ROUND).await;
        // A round later than it could be, for the searches that planned before the swap.
        sealed.keys().for_each(|&stream| upkeep.writing.drop_tail(stream));
        let mut groups = BTreeMap::<u32, BTreeSet<_>>::new();
        for stream in upkeep.writing.streams() {
            let team = team_of(stream);
            groups.entry(upkeep.ledger.group_of(team)).or_default().insert((team, stream as u64));
        }
        let rounds = groups.into_iter().map(|(group, held)| upkeep.drop_checkpointed(group, held, &sealed));
        let left = Sealed::from_iter(join_all(rounds).await.into_iter().flatten());
        // A writer that had no write to learn of the new segments from would load their fingerprints during the next.
        let news = left.keys().filter(|stream| !sealed.contains_key(stream)).map(|&stream| team_of(stream));
        BTreeSet::from_iter(news).into_iter().for_each(|team| upkeep.checkers.refresh(team));
        sealed = left;
        upkeep.writing.tidy();
    }
}

impl Upkeep {
    /// Of a group's extents, drops those that were `known` to be sealed and are checkpointed. Returns the other sealed ones.
    async fn drop_checkpointed(&self, group: u32, held: BTreeSet<(TeamId, u64)>, known: &Sealed) -> Sealed {
        let Ok(Answer::Sealed { extents, durable, secured }) =
            self.ledger.query(group, Query::Sealed(Vec::from_iter(held))).await
        else {
            return Sealed::new();
        };
        // A loss may have undone the seal that was seen before it.
        let seen = |stream| known.get(&stream).copied().filter(|&seen| epoch::of(seen) == epoch::of(durable));
        let streams = Vec::from_iter(extents.into_iter().map(|(team, extent)| stream(team, extent)));
        let stored = secured.filter(|&stored| epoch::of(stored) == epoch::of(durable));
        let mut left = Sealed::new();
        for stream in streams {
            match seen(stream) {
                Some(seen) if Some(seen) <= stored => self.writing.drop_records(stream),
                seen => drop(left.insert(stream, seen.unwrap_or(durable))),
            }
        }
        left
    }
}
