//! Remembers when each team's requests reached the ledger, as this voter saw them. That is no part of the replicated state.
//!
//! A gateway asks for a request which has been slow, to tell the copies from before its [horizon](super::horizon) from later ones.
//! A voter that lacks a fact takes the copy for later, so any one voter's leave is enough.

mod line;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Share;
use tidewrack_mesh::Addr;
use tokio::{
    task::yield_now,
    time::{Instant, timeout},
};

use self::line::Line;
use super::Writing;
use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    ledger::{Ledger, Part, TeamId},
};

const ROUND: Duration = Duration::from_millis(200);
/// How long a voter has to answer, and how much longer for each staged part.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(20));
/// The most resent spans that a node remembers.
const MOST_RESENT: usize = 1 << 18;

#[derive(Default)]
pub struct Timelines(Mutex<BTreeMap<TeamId, Line>>);

/// Asks a voter about the copies with an equal end that a request would replace.
#[derive(Serialize, Deserialize)]
pub struct Timeline {
    pub team: TeamId,
    pub request: u64,
    /// As in its commit.
    pub parts: Vec<Arc<Part>>,
    pub staged: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Rivals {
    /// The sequence number at which they stand.
    through: u64,
    /// All of them had reached the ledger so long ago. An age only grows on its way, so a slow reply errs on the safe side.
    age: Option<Duration>,
}

pub enum Judgment {
    /// Up to this sequence number, all that it would replace is from before its horizon.
    Clear(u64),
    Late,
    /// No voter can tell just now.
    Unknown,
}

impl Call for Timeline {
    const SERVICE: Service = Service::Timeline;
    type Server = Writing;
    type Reply = Rivals;

    async fn serve(self, writing: Arc<Writing>, _: Bytes) -> Outcome<(Rivals, Vec<u8>)> {
        let behind = || Fault::elsewhere("this node's copy of the ledger is behind");
        let ledger = writing.ledger.groups.local(writing.ledger.group_of(self.team)).ok_or_else(behind)?;
        let progress = ledger.progress_of(self.team).ok_or_else(behind)?;
        let (staged, mut last) = (progress.staged(self.request), None);
        if staged.len() != self.staged {
            return Err(behind());
        }
        for part in self.parts.iter().chain(&staged) {
            let ties = progress.ties(part);
            {
                let mut all = writing.timelines.0.lock();
                let line = all.entry(self.team).or_insert_with(|| Line::new(progress.sequence()));
                line.follow(progress);
                last = ties.into_iter().map(|(key, standing)| line.sent_by(key, standing)).max().max(last);
            }
            if !staged.is_empty() {
                yield_now().await;
            }
        }
        Ok((Rivals { through: progress.sequence(), age: last.map(|last| last.elapsed()) }, Vec::new()))
    }
}

pub async fn record(writing: Arc<Writing>) {
    let charge = writing.cx.engine.charge(Share::Ledger, 0);
    loop {
        let ledgers = (0..writing.ledger.group_count).filter_map(|group| writing.ledger.groups.local(group));
        writing.timelines.note(&Vec::from_iter(ledgers));
        charge.set(writing.timelines.0.lock().values().map(Line::bytes).sum());
        writing.cx.tasks.pause_until_awake(ROUND).await;
    }
}

impl Timelines {
    fn note(&self, ledgers: &[Ledger]) {
        let teams = BTreeMap::from_iter(ledgers.iter().flat_map(Ledger::progress));
        let mut all = self.0.lock();
        all.retain(|team, _| teams.contains_key(team));
        for (team, progress) in teams {
            let line = all.entry(team).or_insert_with(|| Line::new(progress.sequence()));
            line.follow(progress);
            line.age();
        }
        while all.values().map(Line::resent).sum::<usize>() > MOST_RESENT {
            all.values_mut().max_by_key(|line| line.resent()).into_iter().for_each(Line::halve_resent);
        }
    }
}

impl Writing {
    /// Asks the `favourite` voter, and all of them unless that one clears the request up to the `latest` sequence number.
    pub(super) async fn judge(
        &self,
        request: &Timeline,
        horizon: Instant,
        latest: u64,
        favourite: &mut Option<Addr>,
    ) -> Judgment {
        let (placement, group) = (self.members.placement(), self.ledger.group_of(request.team));
        let roster = &placement.roster;
        let voters = roster.voters.get(group as usize).map_or(&[][..], Vec::as_slice);
        let patience = PATIENCE.0 + PATIENCE.1 * request.staged as u32;
        let ask = |voter: Addr| async move {
            let Rivals { through, age } = timeout(patience, self.cx.call(&voter, request)).await.ok()?.ok()?;
            Some((voter, through, age.is_none_or(|age| age >= horizon.elapsed())))
        };
        // The furthest that a voter has come, and that one has cleared it.
        let (mut known, mut clear) = (None, None);
        for mut asked in [Vec::from_iter(favourite.take()), voters.to_vec()] {
            asked.retain(|voter| !self.cx.network.suspect(voter));
            let mut answers = FuturesUnordered::from_iter(asked.into_iter().map(ask));
            while let Some(answer) = answers.next().await {
                let Some((voter, through, is_clear)) = answer else { continue };
                if is_clear && through >= latest {
                    *favourite = Some(voter);
                    return Judgment::Clear(through);
                }
                (known, clear) = (known.max(Some(through)), clear.max(is_clear.then_some(through)));
            }
        }
        let is_of_0_3 = |voter| roster.members.get(voter).is_some_and(|member| member.profile.format < 6);
        match clear {
            _ if known > clear => Judgment::Late,
            Some(through) => Judgment::Clear(through),
            // Voters of that release can't tell.
            None if tidewrack_format::current() < 6 && voters.iter().any(is_of_0_3) => Judgment::Clear(latest),
            None => Judgment::Unknown,
        }
    }
}
