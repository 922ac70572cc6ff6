//! What the status report needs from every node, because the ledger doesn't have it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Demand;
use tokio::time::{sleep, timeout};

use super::Parts;
use crate::{
    base::{
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::{TeamId, root::Roster},
};

/// A node that takes longer is left out.
const PATIENCE: Duration = Duration::from_millis(500);
const GAUGE_EVERY: Duration = Duration::from_secs(2);

/// Asks a node for its [`Figures`].
#[derive(Serialize, Deserialize)]
pub(super) struct Census;

/// Those of one node, or of several together.
#[derive(Serialize, Deserialize)]
pub(super) struct Figures {
    pub teams: BTreeMap<TeamId, Demand>,
    /// Whether any of the nodes reaches the bucket.
    pub has_bucket: bool,
}

impl Call for Census {
    const SERVICE: Service = Service::Census;
    type Server = Parts;
    type Reply = Figures;

    async fn serve(self, parts: Arc<Parts>, _: Bytes) -> Outcome<(Figures, Vec<u8>)> {
        Ok((parts.figures(), Vec::new()))
    }
}

impl Parts {
    fn figures(&self) -> Figures {
        Figures { teams: self.cx.engine.meters().read().into_iter().collect(), has_bucket: self.bucket.answers() }
    }

    /// The figures of all nodes that answer.
    pub(super) async fn census(&self, roster: &Roster) -> Figures {
        let others = roster.members.iter().filter(|(node, member)| member.up && **node != self.cx.me);
        let answers = join_all(others.map(|(node, _)| timeout(PATIENCE, self.cx.call(node, &Census)))).await;
        let mut all = self.figures();
        for one in answers.into_iter().flatten().flatten() {
            one.teams.into_iter().for_each(|(team, demand)| *all.teams.entry(team).or_default() += demand);
            all.has_bucket |= one.has_bucket;
        }
        all
    }
}

/// Keeps the metric of the bucket current.
pub(super) async fn watch_bucket(parts: Arc<Parts>) {
    loop {
        parts.cx.metrics.bucket_reachable.set(parts.bucket.answers().into());
        sleep(GAUGE_EVERY).await;
    }
}
