//! Remembers when each team's requests reached the ledger, as this voter saw them. That is no part of the replicated state.
//!
//! A gateway asks for a request which has been slow, to tell the copies from before its [horizon](super::horizon) from later ones.
//! A voter that lacks a fact takes the copy for later, so one voter's leave is enough, unless it is so narrow that a slewed clock could explain it.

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
/// A clock that is being slewed gains less than one part in so many. chrony's most is a twelfth.
const WORST_SLEW: u32 = 8;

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
    /// Whether that is only how far back the voter remembers.
    is_forgotten: bool,
}

/// What one voter's answer says of them.
#[derive(Clone, Copy, PartialEq)]
enum Finding {
    /// They came before the horizon.
    Clear,
    /// So they did, if its clock and this node's run alike.
    Narrow,
    Late,
    Forgotten,
}

#[derive(Debug, PartialEq)]
pub enum Judgment {
    /// Up to this sequence number, all that it would replace is from before its horizon.
    Clear {
        through: u64,
        is_narrow: bool,
    },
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
        let (staged, mut last, mut is_forgotten) = (progress.staged(self.request), None, false);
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
                is_forgotten = last.is_some_and(|last| line.has_forgotten(last));
            }
            if !staged.is_empty() {
                yield_now().await;
            }
        }
        Ok((Rivals { through: progress.sequence(), age: last.map(|last| last.elapsed()), is_forgotten }, Vec::new()))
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
    /// It is cleared up to `seen` already.
    pub(super) async fn judge(
        &self,
        request: &Timeline,
        horizon: Instant,
        (seen, latest): (u64, u64),
        favourite: &mut Option<Addr>,
    ) -> Judgment {
        let (placement, group) = (self.members.placement(), self.ledger.group_of(request.team));
        let roster = &placement.roster;
        let voters = roster.voters.get(group as usize).map_or(&[][..], Vec::as_slice);
        let patience = PATIENCE.0 + PATIENCE.1 * request.staged as u32;
        let ask = |voter: Addr| async move {
            let rivals = timeout(patience, self.cx.call(&voter, request)).await.ok()?.ok()?;
            let finding = rivals.finding(horizon, voter == self.cx.me);
            Some((voter, rivals.through, finding))
        };
        let (mut findings, majority) = (BTreeMap::new(), 2.max(voters.len() / 2 + 1));
        for mut asked in [Vec::from_iter(favourite.take()), voters.to_vec()] {
            asked.retain(|voter| !self.cx.network.suspect(voter));
            let mut answers = FuturesUnordered::from_iter(asked.into_iter().map(ask));
            while let Some(answer) = answers.next().await {
                let Some((voter, through, finding)) = answer else { continue };
                if finding == Finding::Clear && through >= latest {
                    *favourite = Some(voter);
                    return Judgment::Clear { through, is_narrow: false };
                }
                findings.insert(voter, (finding, through));
                let narrow = findings.values().filter(|&&(it, through)| it == Finding::Narrow && through >= latest);
                if narrow.count() >= majority {
                    return Judgment::Clear { through: latest, is_narrow: true };
                }
            }
        }
        weigh(&Vec::from_iter(findings.into_values()), majority, seen)
    }
}

impl Rivals {
    /// A slew can't change the order of two times by one clock.
    fn finding(&self, horizon: Instant, is_own: bool) -> Finding {
        match self.age {
            None => Finding::Clear,
            Some(age) if age - age / WORST_SLEW >= horizon.elapsed() => Finding::Clear,
            Some(age) if age >= horizon.elapsed() && is_own => Finding::Clear,
            Some(age) if age >= horizon.elapsed() => Finding::Narrow,
            Some(_) if self.is_forgotten => Finding::Forgotten,
            Some(_) => Finding::Late,
        }
    }
}

/// Judges by the voters' findings, each with the sequence number that its voter has reached.
///
/// A voter that was away takes all that it has caught up on for late. So one that is further overrules another's leave only
/// once the request has used that up, and was overtaken again.
fn weigh(findings: &[(Finding, u64)], majority: usize, seen: u64) -> Judgment {
    let of = |wanted| findings.iter().filter(move |(finding, _)| *finding == wanted).map(|&(_, through)| through);
    let (late, clear) = (of(Finding::Late).max(), of(Finding::Clear).max());
    let narrow = of(Finding::Narrow).max().filter(|_| late.is_none() || of(Finding::Narrow).count() >= majority);
    match clear.max(narrow) {
        leave if late > leave && leave <= Some(seen) => Judgment::Late,
        Some(through) => Judgment::Clear { through, is_narrow: narrow > clear },
        None if findings.is_empty() => Judgment::Unknown,
        None => Judgment::Late,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voter_that_is_further_overrules_only_a_leave_that_is_used_up() {
        let findings = [(Finding::Late, 8), (Finding::Clear, 7), (Finding::Clear, 7)];
        assert_eq!(weigh(&findings, 2, 0), Judgment::Clear { through: 7, is_narrow: false });
        assert_eq!(weigh(&findings, 2, 7), Judgment::Late);
    }
}
