//! A node's own stop, and the operator's commands that take nodes out for a while or for good.

use std::{sync::atomic::Ordering, time::Duration};

use futures::FutureExt;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::Node;
use crate::{Nodes, Result};

/// How long a stopping node tries to leave nothing for others to repair.
const PATIENCE: Duration = Duration::from_secs(8);

impl Node {
    /// Hands over what the node leads, and has the others pass it over. It still finishes the requests that it has.
    pub fn stand_down(&self) {
        self.0.members.stand_down();
    }

    /// [Stands down](Self::stand_down), seals what the node was writing, and stops. None of that is needed for safety.
    #[crate::boxed]
    pub async fn shutdown(&self) {
        let parts = &self.0;
        parts.cx.stopping.store(true, Ordering::Relaxed);
        self.stand_down();
        // When all nodes stop together, the last have no majority to seal with. Any group shows that.
        let seal = parts.members.unless_cut_off(0, parts.writing.retire_all().map(Ok));
        let (sealed, ()) = futures::join!(timeout(PATIENCE, seal), parts.members.until_reported());
        if !matches!(sealed, Ok(Ok(()))) {
            tracing::warn!("stopping with unsealed extents, which their other holders will seal");
        }
        parts.members.hand_over_all().await;
        parts.cx.tasks.abort_all();
        parts.ledger.close().await;
    }

    /// Moves a node's work to others. Once this returns, the node can be switched off for good.
    pub async fn drain(&self, node: &str) -> Result<()> {
        self.drain_all(&Nodes::One(node.into())).await
    }

    /// The same for any nodes.
    #[crate::boxed]
    pub async fn drain_all(&self, nodes: &Nodes) -> Result<()> {
        Ok(self.0.members.drain(nodes, self.1).await?)
    }

    /// Reserves a stop of these nodes, if the cluster serves without them, and gives their peer addresses. Each counts as
    /// failed for later answers until it has started again and is ready. Only a repeat of the same `request` gets a second yes for it.
    #[crate::boxed]
    pub async fn reserve_stop(&self, nodes: &Nodes, request: Option<&[u8]>) -> Result<Vec<String>> {
        Ok(self
            .0
            .members
            .reserve_stop(nodes, request.map(xxh3_64), self.1)
            .await?
            .iter()
            .map(ToString::to_string)
            .collect())
    }

    /// Takes that back.
    #[crate::boxed]
    pub async fn cancel_stop(&self, nodes: &Nodes) -> Result<()> {
        Ok(self.0.members.cancel_stop(nodes, self.1).await?)
    }
}
