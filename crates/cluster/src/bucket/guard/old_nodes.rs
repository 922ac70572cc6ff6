//! Asks the founders and voters of a cluster that is being replaced whether they run without its bucket.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use tidewrack_engine::Store;
use tidewrack_mesh::{Addr, Network};
use tokio::time::timeout;

use super::{Bucket, lease::Sees};
use crate::{
    Error, StartError,
    base::{
        fault::Outcome,
        peer::{call_from_outside, is_other_release},
    },
    bucket::{Charter, deed::Stage, voters::founders_and_voters},
};

const PATIENCE: Duration = Duration::from_secs(2);

/// For a restore whose roll call has stood for its time. It fails if a node runs that may not have heard that.
pub async fn refuse_if_cut_off(
    store: &Store,
    charter: &Charter,
    networks: &[Arc<dyn Network>],
) -> Result<(), StartError> {
    let obstacle = async |node: Addr| {
        for network in networks {
            match call_from_outside(&**network, charter.id, &node, &Sees(None)).await {
                Ok(seen) if seen.loss.is_some() => break,
                Ok(_) => {
                    return Some(format!(
                        "node {node} is running, though it can't reach the bucket, so nothing was changed. It may hold spans \
                         that the bucket lacks: reconnect it and run `tidewrack flush`, and stop every node first"
                    ));
                }
                Err(fault) if is_other_release(&fault) => {
                    return Some(format!(
                        "node {node}, of another release, is running and can't be asked about its bucket, so nothing was \
                         changed. Run `tidewrack flush`, and stop every node first. To restore beside it, make a copy with \
                         `tidewrack backup`"
                    ));
                }
                Err(_) => {}
            }
        }
        None
    };
    let nodes = founders_and_voters(store, charter).await?;
    let obstacles = join_all(Vec::from_iter(nodes.into_iter().map(obstacle))).await;
    obstacles.into_iter().flatten().next().map_or(Ok(()), |cause| Err(StartError::Mismatch(cause)))
}

impl Bucket {
    /// For the upgrade of a restored cluster, which has these `members`. It fails if a node of the old one may not know of the restore,
    /// since an earlier release may take a bucket of a later format for an outage, and serve on.
    pub async fn refuse_to_hide_a_restore(&self, network: &dyn Network, members: BTreeSet<Addr>) -> Outcome<()> {
        // The last look may be from before the cluster formed.
        self.confirm().await?;
        let stage = self.deed.lock().as_ref().map(|deed| deed.title.stage.clone());
        let Some(Stage::Succeeded(old)) = stage else { return Ok(()) };
        let is_unaware = async |node: Addr| {
            let ask = timeout(PATIENCE, call_from_outside(network, old.id, &node, &Sees(None)));
            match futures::join!(ask, network.is_stalled(&node)) {
                (Ok(Ok(seen)), _) => seen.loss.is_none().then(|| node.clone()),
                (_, is_stalled) => is_stalled.then(|| node.clone()),
            }
        };
        let nodes = &founders_and_voters(&self.store, &old).await? - &members;
        let unaware = join_all(Vec::from_iter(nodes.into_iter().map(is_unaware))).await;
        let Some(node) = unaware.into_iter().flatten().next() else { return Ok(()) };
        Err(Error::Conflict(format!(
            "nothing was changed: node {node}, of the cluster that this one was restored from, is paused or runs without the \
             bucket. After an upgrade it would never learn of the restore. Stop it, or let it reach the bucket"
        ))
        .into())
    }
}
