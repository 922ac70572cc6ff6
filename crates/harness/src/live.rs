//! What makes a team live: its agents, its replaced spans and its deletions.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::time::timeout_at;

use crate::client::{Client, Team};
use crate::corpus::{Deletion, Spans};
use crate::feed::Feed;
use crate::generate::EPOCH;
use crate::rng::Rng;

/// Streams start this far in, where traces of every age are in progress.
pub const FROM: u64 = EPOCH + 1_200_000_000_000;
/// The share of spans that are replaced.
pub const REPLACED: f64 = 0.01;

/// So many clients, each with a connection of its own to a random node.
pub fn agents(client: &Client, count: usize, rng: &mut Rng) -> Vec<Client> {
    (0..count).map(|_| client.staying_with(rng.below(client.urls().len()))).collect()
}

/// Deletes traces of one of a feed's streams.
pub struct Deleter<'a> {
    /// Sends the requests.
    pub client: &'a Client,
    /// The stream's team.
    pub team: &'a Team,
    /// Its model, lane and start.
    pub spans: &'a Spans,
    /// The feed, and the stream's index in it.
    pub feed: (&'a Feed, usize),
    /// The mean time between deletions. If it is zero there are none.
    pub every: Duration,
}

impl Deleter<'_> {
    /// Deletes traces that have begun, old or in progress, until `end` is ready. It gives up no request halfway.
    pub async fn until(&self, end: impl Future<Output = ()>) -> anyhow::Result<BTreeMap<u128, Deletion>> {
        let (Spans { model, team, lane, ends, .. }, (feed, source)) = (self.spans, self.feed);
        let (mut rng, mut deleted) = (Rng::new(&[model.seed, u64::from(*team), lane.0, 2]), BTreeMap::new());
        let (mut end, mut due) = (std::pin::pin!(end), Instant::now() + self.every.mul_f64(rng.unit()));
        while !self.every.is_zero() && timeout_at(due.into(), &mut end).await.is_err() {
            due += self.every.mul_f64(0.5 + rng.unit());
            let begun = |time| Spans { ends: time..time, ..self.spans.clone() }.traces();
            let index = rng.between(begun(ends.start), begun(feed.position(source).unwrap_or(ends.start)));
            let (id, sent) = (self.spans.generated(index).id(), Instant::now());
            self.client.delete_trace(self.team, &id).await?;
            deleted.entry(u128::from_be_bytes(id)).or_insert(Deletion { sent, acknowledged: Instant::now() });
        }
        Ok(deleted)
    }
}
