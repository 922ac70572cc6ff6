//! Asks many teams at once, within a bound on what their answers can take.

use std::collections::VecDeque;

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};

use crate::{
    Error, NamedTeam,
    base::fault::{Fault, Outcome},
};

/// In hits or their like: the most that is asked for at once, and the least that one team counts for.
pub const MOST: usize = 16_384;
pub const LEAST_COST: usize = 16;

pub type Asking<'a, T> = BoxFuture<'a, Outcome<T>>;

/// A scan can find as many keys as its team has spans, so it counts for a hit in each MiB, up to 64 teams at once.
pub fn cost(team: &NamedTeam, hits: usize, is_scan: bool) -> usize {
    let keys = if is_scan { (team.ingested_bytes >> 20).min(MOST as u64 / 64) as usize } else { 0 };
    hits.max(keys).clamp(LEAST_COST, MOST)
}

/// `waiting` has each team with its [`cost`]. One that has just been deleted has no answer. One whose answer did not fit beside the
/// others is asked again alone.
pub async fn fan_out<'a, T>(
    mut waiting: VecDeque<(usize, usize)>,
    ask: impl Fn(usize) -> Asking<'a, T>,
    mut take: impl FnMut(usize, Option<T>) -> Outcome<()>,
) -> Outcome<()> {
    let (mut running, mut free) = (FuturesUnordered::new(), MOST);
    loop {
        while let Some((team, cost)) = waiting.pop_front_if(|(_, cost)| *cost <= free) {
            free -= cost;
            running.push(ask(team).map(move |outcome| (team, cost, outcome)));
        }
        let Some((team, cost, outcome)) = running.next().await else { return Ok(()) };
        free += cost;
        match outcome {
            Err(Fault::Final(Error::NotFound(_))) => take(team, None)?,
            Err(Fault::Final(error)) if error.may_be_for_size() && cost < MOST => waiting.push_back((team, MOST)),
            outcome => take(team, Some(outcome?))?,
        }
    }
}
