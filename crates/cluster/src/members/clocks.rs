//! The time of day, which only retention needs. No one node's clock is believed, unless it is the cluster's only node.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, Lane};
use tokio::time::timeout;

use super::Members;
use crate::{
    base::{
        Context,
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    ledger::{
        retention::{Now, SKEW, STALE},
        root::{Member, Standing},
    },
};

/// How many nodes are asked, and for how long.
const WITNESSES: usize = 5;
const PATIENCE: Duration = Duration::from_millis(900);

/// Asks a node for its Unix time in nanoseconds.
#[derive(Serialize, Deserialize)]
pub enum ReadClock {
    Wall,
    Steady,
}

impl Call for ReadClock {
    const SERVICE: Service = Service::Clock;
    const LANE: Lane = Lane::Control;
    type Server = Context;
    type Reply = u64;

    async fn serve(self, cx: Arc<Context>, _: Bytes) -> Outcome<(u64, Vec<u8>)> {
        let time = match self {
            Self::Wall => (cx.wall_clock)(),
            Self::Steady => cx.steady_clock(),
        };
        Ok((time, Vec::new()))
    }
}

/// A single node needs its gateways for nothing else, and its cutoffs move on while they are down.
fn is_needed(member: &Member) -> bool {
    member.up || !member.profile.roles.is_gateway()
}

impl Members {
    /// What most of a few members' clocks vouch for.
    pub async fn now(&self) -> Option<Now> {
        self.read_clocks(ReadClock::Wall, is_needed).await
    }

    /// The same without the jumps that they have made while their nodes ran.
    pub async fn steady_now(&self) -> Option<Now> {
        self.read_clocks(ReadClock::Steady, is_needed).await
    }

    async fn read_clocks(&self, clock: ReadClock, is_witness: fn(&Member) -> bool) -> Option<Now> {
        let placement = self.placement();
        let counts = |member: &Member| member.standing != Standing::Left && is_witness(member);
        let members = placement.roster.members.iter().filter(|(_, member)| counts(member));
        let mut witnesses = self.healthy_first(&placement, members.map(|(node, _)| node.clone()).collect());
        witnesses.truncate(WITNESSES);
        let read = async |node: &Addr| timeout(PATIENCE, self.cx.call(node, &clock)).await.ok()?.ok();
        let readings = join_all(witnesses.iter().map(read)).await.into_iter().flatten().collect();
        // A roster that is only assumed from the seeds may have a single one of many members.
        Now::agreed(readings, witnesses.len().min(2)).filter(|_| placement.roster.version > 0)
    }

    /// The time for a new retention, if there is no doubt about it. It can expire all spans at once, so any member is a witness.
    /// Between two clocks that differ, the time that the team's present cutoff has `reached` decides.
    pub async fn agreed_time(&self, reached: Option<u64>) -> Outcome<u64> {
        let now = self
            .read_clocks(ReadClock::Wall, |_| true)
            .await
            .ok_or_else(|| Fault::unavailable("too few nodes answer to tell the time"))?;
        if now.latest - now.earliest > if reached.is_some() { SKEW } else { STALE } {
            let apart = (now.latest - now.earliest) / 1_000_000_000;
            return Err(Fault::unavailable(format!("the clocks of the nodes that answer are {apart} s apart")));
        }
        Ok(reached.unwrap_or(0).clamp(now.earliest, now.latest))
    }
}
