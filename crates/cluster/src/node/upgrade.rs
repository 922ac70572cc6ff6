//! Raises the cluster's [format](tidewrack_format) while it serves.
//!
//! The bucket's charter changes first, since every build looks there. That is the point of no return. The ledger and the data
//! folders follow, also if the operator's request gets no further.

use std::{sync::Arc, time::Duration};

use tidewrack_format::{OLDEST, current, latest};
use tokio::time::sleep;

use super::Parts;
use crate::{
    Error, Node, Result,
    base::fault::Fault,
    ledger::root::{RootCommand, Roster, Standing},
};

const ROUND: Duration = Duration::from_secs(1);

impl Node {
    /// Moves the cluster on to a format, if every member knows it. Nodes of earlier releases can't run in it afterwards.
    #[crate::boxed]
    pub async fn raise_format(&self, format: u8) -> Result<()> {
        let Parts { ledger, bucket, cx, .. } = &*self.0;
        self.0.has_formed()?;
        let roster = ledger.root.query(0, ()).await.map_err(Fault::from)?;
        if format < current() {
            return Err(Error::Invalid(format!("the cluster has format {}, and there is no way back", current())));
        }
        if format > current() {
            all_know(&roster, format)?;
            if format > latest() {
                return Err(Error::Conflict(format!("this node does not know format {format}")));
            }
            let raise = async {
                bucket.check().await?;
                bucket.refuse_to_hide_a_restore(&*cx.network, roster.members.keys().cloned().collect()).await?;
                bucket.charter.raise(cx.engine.store(), format).await
            };
            bucket.while_reachable(raise).await?;
        }
        ledger.root.propose(0, RootCommand::Raise(format)).await.map_err(Fault::from)?;
        Ok(())
    }
}

/// A member that is stopped counts too, with the build that it last ran.
fn all_know(roster: &Roster, format: u8) -> Result<()> {
    let behind = roster.members.iter().filter(|(_, it)| it.standing != Standing::Left && it.profile.format < format);
    let behind = Vec::from_iter(behind.map(|(node, _)| node.as_str()));
    if behind.is_empty() {
        return Ok(());
    }
    Err(Error::Conflict(format!(
        "nothing was changed: format {format} is unknown to {} of the nodes, such as {}. Start each with a release that \
         knows it, or drain it",
        behind.len(),
        behind[..behind.len().min(5)].join(", ")
    )))
}

/// Notes a later format in the data folder, which keeps earlier releases out while the bucket is down, and in the ledger.
pub(super) async fn follow(parts: Arc<Parts>) {
    let mut kept = OLDEST;
    loop {
        let format = current();
        if kept < format && parts.bucket.charter.keep(&parts.disk).await.is_ok() {
            tracing::info!(format, "the cluster's format");
            kept = format;
        }
        if parts.ledger.root.leading(0).is_some_and(|roster| roster.format < format) {
            parts.ledger.root.propose(0, RootCommand::Raise(format)).await.ok();
        }
        sleep(ROUND).await;
    }
}
