//! Copies log records to an extent's holders, and drops them there once the extent is sealed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::extent::Own;
use crate::{
    fault::{Fault, Outcome},
    ledger::{Answer, Query},
    node::Core,
    peer::{Call, Service, frame},
    tails::{stream, team_of},
};

/// A replica is left behind when it takes longer than this, and a second more for each `SLOWEST` bytes before it.
const PATIENCE: Duration = Duration::from_millis(1_500);
const SLOWEST: usize = 8 << 20;
/// It is also left behind when this much is waiting for it, so that a slow one can't fill the writer's memory.
const MAX_LAG: usize = 48 << 20;
const DROP_EVERY: Duration = Duration::from_secs(3);

/// Asks a holder to put the payload on disk as one batch of an extent.
#[derive(Serialize, Deserialize)]
pub struct Append {
    stream: u128,
    batch: u32,
}

impl Call for Append {
    const SERVICE: Service = Service::Append;
    type Reply = ();

    async fn serve(self, core: Arc<Core>, record: Bytes) -> Outcome<((), Vec<u8>)> {
        core.journal.append(self.stream, self.batch, record).await?;
        Ok(((), Vec::new()))
    }
}

/// Asks how many batches of an extent a holder has.
#[derive(Serialize, Deserialize)]
pub struct Holds(pub u128);

impl Call for Holds {
    const SERVICE: Service = Service::Holds;
    type Reply = u32;

    async fn serve(self, core: Arc<Core>, _: Bytes) -> Outcome<(u32, Vec<u8>)> {
        Ok((core.journal.len(self.0), Vec::new()))
    }
}

impl Core {
    /// Returns once a majority of the extent's holders has the record, and all before it, on disk.
    pub(super) async fn replicate(self: &Arc<Self>, own: &Arc<Own>, batch: u32, record: Bytes) -> Outcome<()> {
        let message = frame(&Append { stream: stream(own.team, own.id), batch }, record.into());
        // Tasks of their own, so that the slower holders get the record too.
        let copy = |holder| tokio::spawn(self.clone().copy(own.clone(), holder, message.clone()));
        let mut copies: FuturesUnordered<_> = (0..own.replicas.len()).map(copy).collect();
        let (mut needed, mut cause) = (own.replicas.len() / 2 + 1, String::new());
        while needed > 0 && needed <= copies.len() {
            match copies.next().await {
                Some(Ok(Ok(()))) => needed -= 1,
                Some(Ok(Err(fault))) => cause = fault.to_string(),
                _ => {}
            }
        }
        if needed == 0 { Ok(()) } else { Err(Fault::Moved(format!("no majority of log replicas: {cause}"))) }
    }

    async fn copy(self: Arc<Self>, own: Arc<Own>, holder: usize, message: Bytes) -> Outcome<()> {
        let ((node, lost), bytes) = (&own.replicas[holder], message.len());
        if lost.load(Ordering::Relaxed) {
            return Err(Fault::elsewhere(format!("{node} missed an earlier record")));
        }
        let lag = *self.writing.lag.lock().entry(node.clone()).and_modify(|lag| *lag += bytes).or_insert(bytes);
        let slow = || Err(Fault::elsewhere(format!("{node} is too slow")));
        let outcome = if lag - bytes > MAX_LAG {
            slow()
        } else {
            let patience = PATIENCE + Duration::from_secs((lag / SLOWEST) as u64);
            timeout(patience, self.send::<Append>(node, message)).await.unwrap_or_else(|_| slow())
        };
        self.writing.lag.lock().entry(node.clone()).and_modify(|lag| *lag -= bytes);
        lost.fetch_or(outcome.is_err(), Ordering::Relaxed);
        outcome.map(drop)
    }

    fn drop_extent(self: &Arc<Self>, stream: u128) {
        self.retire_if_own(team_of(stream), stream as u64);
        self.journal.remove(stream);
        self.tails.remove(stream);
    }
}

pub async fn drop_sealed(core: Arc<Core>) {
    let mut sealed = Vec::new();
    loop {
        sleep(DROP_EVERY).await;
        // A round later than it could be, for the searches that planned before the swap.
        sealed.drain(..).for_each(|stream| core.drop_extent(stream));
        let mut groups = BTreeMap::<u32, BTreeSet<_>>::new();
        for stream in core.journal.streams().into_iter().chain(core.tails.streams()) {
            groups.entry(core.group_of(team_of(stream))).or_default().insert((team_of(stream), stream as u64));
        }
        let sealed_in = async |(group, held): (u32, BTreeSet<_>)| match core
            .query(group, Query::Sealed(Vec::from_iter(held)))
            .await
        {
            Ok(Answer::Sealed(extents)) => extents.into_iter().map(|(team, extent)| stream(team, extent)).collect(),
            _ => Vec::new(),
        };
        sealed.extend(futures::future::join_all(groups.into_iter().map(sealed_in)).await.into_iter().flatten());
        core.trim_tails();
        core.views.forget_idle();
        core.metrics.journal_bytes.set(core.journal.bytes() as i64);
    }
}
