//! Remembers how far each team's commits had come in the last seconds, as this voter applied them.
//!
//! A gateway asks that for a request which has been slow, to tell the copies from before it from those that were saved since.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Lane;
use tokio::time::{Instant, timeout};

use super::Writing;
use crate::{
    base::{
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::TeamId,
};

const ROUND: Duration = Duration::from_millis(200);
/// What was committed longer ago counts as older than any request.
const KEPT: Duration = Duration::from_secs(15);
/// How long a voter has to answer.
const PATIENCE: Duration = Duration::from_millis(500);

/// Sequence numbers, each with a time by which it had been reached, oldest first.
#[derive(Default)]
pub struct Timelines(Mutex<BTreeMap<TeamId, VecDeque<(u64, Instant)>>>);

/// Asks a voter for a team's sequence numbers, each with how long ago it had been reached.
#[derive(Serialize, Deserialize)]
pub struct Timeline(TeamId);

impl Call for Timeline {
    const SERVICE: Service = Service::Timeline;
    const LANE: Lane = Lane::Control;
    type Server = Writing;
    type Reply = Vec<(u64, Duration)>;

    async fn serve(self, writing: Arc<Writing>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let all = writing.timelines.0.lock();
        Ok((
            all.get(&self.0).into_iter().flatten().map(|&(sequence, at)| (sequence, at.elapsed())).collect(),
            Vec::new(),
        ))
    }
}

pub async fn record(writing: Arc<Writing>) {
    loop {
        let ledgers =
            Vec::from_iter((0..writing.ledger.group_count).filter_map(|group| writing.ledger.groups.local(group)));
        let views = ledgers.iter().flat_map(|ledger| ledger.views());
        writing.timelines.note(views.map(|(view, _)| (view.team, view.sequence)).collect());
        drop(ledgers);
        writing.cx.tasks.pause_until_awake(ROUND).await;
    }
}

impl Timelines {
    fn note(&self, sequences: BTreeMap<TeamId, u64>) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        all.retain(|team, _| sequences.contains_key(team));
        for (team, sequence) in sequences {
            let line = all.entry(team).or_default();
            if line.back().is_none_or(|&(last, _)| last != sequence) {
                line.push_back((sequence, now));
            }
            while line.get(1).is_some_and(|&(_, at)| now - at > KEPT) {
                line.pop_front();
            }
            line.shrink_to(2 * line.len());
        }
    }
}

impl Writing {
    /// A sequence number that the team had reached by an instant, unless none of its voters answers.
    pub(super) async fn sequence_by(&self, team: TeamId, instant: Instant) -> Option<u64> {
        let (placement, call) = (self.members.placement(), Timeline(team));
        let voters = placement.roster.voters.get(self.ledger.group_of(team) as usize)?;
        let ask = |voter| {
            timeout(PATIENCE, self.cx.call(voter, &call)).map(|line| {
                let earlier = line.ok()?.ok()?.into_iter().rfind(|&(_, age)| age >= KEPT.min(instant.elapsed()));
                Some(earlier.map_or(0, |(sequence, _)| sequence))
            })
        };
        join_all(voters.iter().filter(|voter| !self.cx.network.suspect(voter)).map(ask)).await.into_iter().max()?
    }
}
