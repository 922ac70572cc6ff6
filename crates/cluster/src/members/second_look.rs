//! Has other nodes look for what this one has stored, before anything is given up for it.
//!
//! The store's name may at any time lead one node to a replica, so a writer's own word does not show where an object is.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Store, StoreError};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep, timeout_at};

use super::Members;
use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    bucket::tokens::Sighting,
    ledger::{Outputs, root::Standing},
};

/// How long nodes have to answer, and how much longer once one has seen it.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(10), Duration::from_millis(250));
const PAUSE: Duration = Duration::from_secs(1);
/// A node on a replica has stood aside well before this.
const GIVE_UP: Duration = Duration::from_secs(30);

/// Asks a node whether its bucket has these.
#[derive(Serialize, Deserialize)]
pub enum Uploaded {
    Objects(Vec<u128>),
    Record(String),
}

impl Uploaded {
    /// Those of a job's objects that could not be made again.
    pub fn by(outputs: &Outputs) -> Self {
        Self::Objects(match outputs {
            Outputs::Segments { segments, .. } => segments.iter().map(|(segment, _)| segment.object.id).collect(),
            Outputs::Leaves { leaves, .. } => leaves.iter().map(|leaf| leaf.object.id).collect(),
            Outputs::Found { found, .. } => found.iter().filter(|it| !it.damaged).map(|it| it.object.id).collect(),
            Outputs::Directory(_) | Outputs::Plan(_) | Outputs::Part(_) | Outputs::Volume(_) => Vec::new(),
        })
    }

    async fn is_in(&self, store: &Store) -> Result<bool, StoreError> {
        match self {
            Self::Objects(ids) => Ok(store.missing(ids.clone()).await?.is_empty()),
            Self::Record(name) => store.has_named(name).await,
        }
    }
}

impl Call for Uploaded {
    const SERVICE: Service = Service::Uploaded;
    type Server = Members;
    type Reply = bool;

    async fn serve(self, members: Arc<Members>, _: Bytes) -> Outcome<(bool, Vec<u8>)> {
        let look = async { Ok(self.is_in(members.cx.engine.store()).await?) };
        members.bucket.is_kept()?;
        let is_there = members.health.needing_bucket(look).await?;
        if !is_there {
            members.bucket.challenged.notify_one();
        }
        Ok((is_there, Vec::new()))
    }
}

impl Members {
    /// Succeeds once another node has seen it and none has missed it, or if there is no other. Nodes that disagree
    /// [compare their buckets](super::same_bucket), after which one side stands aside.
    #[crate::boxed]
    pub async fn show(&self, uploaded: Uploaded) -> Outcome<()> {
        let (began, mut was_missed) = (Instant::now(), false);
        loop {
            match self.do_others_see(&uploaded, was_missed).await? {
                Some(true) => return Ok(()),
                Some(false) if !uploaded.is_in(self.cx.engine.store()).await? => {
                    return Err(Fault::elsewhere("what this node has just stored is not in its bucket"));
                }
                Some(false) => {
                    was_missed = true;
                    self.bucket.challenged.notify_one();
                }
                None => {}
            }
            self.bucket.is_kept()?;
            if began.elapsed() > GIVE_UP {
                return Err(Fault::elsewhere("the other nodes don't find what this one has stored in the bucket"));
            }
            sleep(PAUSE).await;
        }
    }

    /// `None` if none of them can tell. The store may then be down, and have failed over for this node alone. But a single
    /// sick node does not outweigh this one, unless it is known to have another bucket.
    async fn do_others_see(&self, uploaded: &Uploaded, was_missed: bool) -> Outcome<Option<bool>> {
        let (placement, mut peers) = (self.placement(), self.witnesses());
        let members = &placement.roster.members;
        peers.retain(|peer| members.get(peer).is_some_and(|member| member.up));
        let is_alone = !was_missed && matches!(&peers[..], [only] if self.is_sick(&placement, only));
        if !peers.iter().any(|peer| self.healthy(&placement, peer) && !self.is_sick(&placement, peer)) {
            let stays = |voter: &&Addr| members.get(*voter).is_some_and(|member| member.standing != Standing::Left);
            let voters = placement.roster.voters.last().into_iter().flatten().filter(stays);
            peers.extend(Vec::from_iter(voters.filter(|it| **it != self.cx.me && !peers.contains(it)).cloned()));
        }
        if peers.is_empty() || matches!(uploaded, Uploaded::Objects(ids) if ids.is_empty()) {
            return Ok(Some(true));
        }
        let ask = async |peer: Addr| self.cx.call(&peer, uploaded).await;
        if let Some(verdict) = agreed(peers.clone().into_iter().map(ask).collect()).await {
            return Ok(Some(verdict));
        }
        // Nodes of release 0.3.0 can only look for a token.
        let token = self.new_token();
        self.bucket.show_token(token).await?;
        let ask = async |peer: Addr| match self.sighting_by(&peer, token, Vec::new()).await? {
            Sighting { sees: false, has_passed: false } if !is_alone => Err(Fault::elsewhere("it may have a copy")),
            Sighting { sees, .. } => Ok(sees),
        };
        let verdict = agreed(peers.into_iter().map(ask).collect()).await.or(is_alone.then_some(true));
        self.bucket.remove_token(token).await;
        // This node may have been led back to the bucket before it stored the token.
        Ok(if verdict == Some(true) { Some(uploaded.is_in(self.cx.engine.store()).await?) } else { verdict })
    }
}

async fn agreed(mut answers: FuturesUnordered<impl Future<Output = Outcome<bool>>>) -> Option<bool> {
    let (mut verdict, mut until) = (None, Instant::now() + PATIENCE.0);
    while let Ok(Some(answer)) = timeout_at(until, answers.next()).await {
        match answer {
            Ok(true) => (verdict, until) = (Some(true), until.min(Instant::now() + PATIENCE.1)),
            Ok(false) => return Some(false),
            Err(_) => {}
        }
    }
    verdict
}
