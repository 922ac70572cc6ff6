//! Founding a cluster's groups exactly once, and keeping a node out of another cluster.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::join_all};
use tidewrack_mesh::{Addr, Lane, NetError, Network};
use tokio::time::timeout;

use super::Members;
use crate::{
    Config, StartError,
    base::fault::{Fault, Outcome},
    bucket::{self, Charter, FORMED},
    ledger::{Ledger, Query, root::Roster},
};

/// The one service whose number is the same in every cluster. It answers with the cluster's id.
const HELLO: u16 = 0;
const HELLO_PATIENCE: Duration = Duration::from_millis(300);

pub fn serve_hello(members: &Members) {
    let id = Bytes::copy_from_slice(&members.cx.cluster.to_le_bytes());
    members.cx.network.serve(HELLO, Arc::new(move |_| std::future::ready(id.clone()).boxed()));
}

/// Refuses seeds that run with another secret or protocol or, given the charter, as another cluster. Silent ones pass.
pub async fn check_seeds(
    config: &Config,
    network: &Arc<dyn Network>,
    charter: Option<&Charter>,
) -> Result<(), StartError> {
    if ![1, 3, 5].contains(&config.seeds.len()) {
        return Err(StartError::Mismatch("a cluster has one, three or five seeds".into()));
    }
    let others = config.seeds.iter().filter(|seed| *seed != network.local());
    let hello =
        async |seed: &Addr| match timeout(HELLO_PATIENCE, network.call(seed, HELLO, Lane::Control, Bytes::new())).await
        {
            Ok(Ok(id)) if charter.is_some_and(|charter| *id != charter.id.to_le_bytes()) => {
                Err(format!("{seed} belongs to another cluster than this node's bucket"))
            }
            Ok(Err(NetError::Refused(cause))) if cause.contains("secret") => Err(cause),
            // Starting would convert this node's data, and stop the others from changing the bucket.
            Ok(Err(NetError::Refused(cause))) if cause.contains("speaks protocol") => {
                Err(format!("{cause}; stop every node before starting one of this release"))
            }
            _ => Ok(()),
        };
    join_all(others.map(hello)).await.into_iter().collect::<Result<(), _>>().map_err(StartError::Mismatch)
}

impl Members {
    /// Succeeds once the bucket says that the groups exist. Until then founders found them, and nothing is saved: so
    /// a founder whose disk is empty later on can tell that it must join, and never starts a second history.
    pub async fn form(&self) -> Outcome<()> {
        let store = self.cx.engine.store();
        if self.disk.read(FORMED, 0..1).await.is_ok() {
            return Ok(());
        }
        if !self.charter.is_formed(store).await? {
            if !self.cx.config.seeds.contains(&self.cx.me) {
                return Err(Fault::unavailable("waiting for the seeds to found the cluster"));
            }
            self.found().await?;
            futures::try_join!(
                self.ledger.query_all(Query::Durable),
                self.ledger.root.query(0, ()).map(|roster| Ok(roster?))
            )?;
            self.charter.mark_formed(store).await?;
        }
        // The copy only lets the node start while the store is down.
        self.disk.write_atomic(FORMED, Bytes::new()).await.ok();
        Ok(())
    }

    async fn found(&self) -> Outcome<()> {
        let (store, groups) = (self.cx.engine.store(), self.ledger.group_count);
        let mut founders = self.cx.config.seeds.clone();
        founders.sort();
        if !bucket::agree(store, &self.charter.name("founders"), &founders).await? {
            return Err(Fault::unavailable("the cluster is being founded with other seeds; give every node the same"));
        }
        let seat = (founders.partition_point(|founder| *founder < self.cx.me), founders.len());
        let (states, epoch, ()) = futures::try_join!(
            self.charter.first_states(store),
            bucket::epochs::last(store).err_into(),
            bucket::endpoints::agree_as_founder(store, &self.charter, self.cx.random.number(), seat),
        )?;
        for (group, checkpoint) in (0..).zip(states) {
            self.ledger.groups.found(group, &founders, Ledger::restored(group, groups, epoch, checkpoint));
        }
        self.ledger.root.found(0, &founders, Roster::founding(&founders, groups));
        Ok(())
    }
}
