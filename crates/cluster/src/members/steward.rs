//! The root leader's duty of keeping the roster true, and every leader's duty of following it.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{
    Addr,
    raft::{Groups, Machine},
};
use tokio::time::{Instant, sleep};

use super::{Placement, beat::BEAT, voters};
use crate::{
    fault::Outcome,
    ledger::root::{RootCommand, Roster},
    node::Core,
    peer::{Call, Service},
};

const ROUND: Duration = Duration::from_millis(250);
/// A node that has not reported for this long is listed as down.
pub const SILENCE: Duration = Duration::from_millis(3_500);
/// Voters move for balance once no member has changed for this long.
const CALM: Duration = Duration::from_secs(5);
/// The nodes that have just started which one round lists. Each then asks every group, and hundreds would swamp them.
const NEWCOMERS: usize = 8;

/// What the root leader remembers from round to round.
struct Term {
    began: Instant,
    /// The roster version at which a member last changed, and when that was noticed.
    changed: (u64, Instant),
    /// The roster version for which voters were last chosen, and when.
    chosen: (u64, Instant),
}

pub async fn steward(core: Arc<Core>) {
    let mut term = None;
    loop {
        let round = Instant::now();
        sleep(ROUND).await;
        let Some(roster) = core.root.leading(0) else {
            term = None;
            continue;
        };
        // After a stall of its own, the leader can't tell who was silent.
        if round.elapsed() > ROUND + BEAT {
            term = None;
        }
        core.find_norms();
        let now = Instant::now();
        let term = term.get_or_insert(Term { began: now, changed: (0, now), chosen: (0, now) });
        if let Some(command) = core.liveness(&roster, term).or_else(|| core.better_voters(&roster, term)) {
            core.root.propose(0, command).await.ok();
        }
    }
}

/// Asks a node for the voters that it knows a group to have. The root group is numbered last.
#[derive(Serialize, Deserialize)]
pub struct Seats(u32);

impl Call for Seats {
    const SERVICE: Service = Service::Seats;
    type Reply = Option<Vec<Addr>>;

    async fn serve(self, core: Arc<Core>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        Ok((if self.0 == core.charter.groups { core.root.voters(0) } else { core.ledgers.voters(self.0) }, Vec::new()))
    }
}

impl Core {
    /// Whether every group has reached these voters.
    pub async fn groups_have(&self, wanted: &[Vec<Addr>]) -> bool {
        let reached = async |(group, wanted): (u32, &Vec<Addr>)| {
            let Some(voter) = self.healthy_first(&self.placement(), wanted.clone()).into_iter().next() else {
                return false;
            };
            matches!(self.call(&voter, &Seats(group)).await, Ok(Some(voters)) if same(&voters, wanted))
        };
        join_all((0..).zip(wanted).map(reached)).await.into_iter().all(|reached| reached)
    }

    /// Works out what is normal among the nodes that take writes.
    fn find_norms(&self) {
        let heard = self.members.heard.lock();
        let beats = heard.values().filter(|heard| heard.at.elapsed() < SILENCE).map(|heard| &heard.beat);
        let writers: Vec<_> = beats.filter(|beat| beat.profile.roles.ingest && !beat.profile.resting).collect();
        let mean = writers.iter().map(|beat| beat.load).sum::<u32>() / writers.len().max(1) as u32;
        self.writing.balance.mean.store(mean, Ordering::Relaxed);
        let mut lags: Vec<_> = writers.iter().map(|beat| beat.lag).filter(|&lag| lag > 0).collect();
        lags.sort_unstable();
        self.members.lag.median.store(lags.get(lags.len() / 2).copied().unwrap_or(0), Ordering::Relaxed);
    }

    fn silence(&self, node: &Addr, term: &Term) -> Duration {
        self.members.heard.lock().get(node).map_or(term.began, |heard| heard.at.max(term.began)).elapsed()
    }

    fn liveness(&self, roster: &Roster, term: &Term) -> Option<RootCommand> {
        let silent = roster.members.iter().filter(|(node, member)| member.up && self.silence(node, term) > SILENCE);
        let mut nodes: Vec<_> = silent.map(|(node, _)| (node.clone(), None)).collect();
        let heard = self.members.heard.lock();
        let mut recent: Vec<_> = heard.iter().filter(|(_, heard)| heard.at.elapsed() < SILENCE / 2).collect();
        // Of those that ask to rest, the slowest may.
        recent.sort_by_key(|(_, heard)| Reverse(heard.beat.lag));
        let (mut spare, mut newcomers) = (None, 0);
        for (node, heard) in recent {
            let (listed, mut profile) = (roster.members.get(node), heard.beat.profile.clone());
            if listed.is_none_or(|member| member.profile.boot != profile.boot) {
                newcomers += 1;
                if newcomers > NEWCOMERS {
                    continue;
                }
            }
            if profile.resting && !listed.is_some_and(|member| member.profile.resting) {
                let spare =
                    spare.get_or_insert_with(|| Placement::new(roster.clone(), self.charter.replicas).can_spare());
                profile.resting = *spare > 0;
                *spare = spare.saturating_sub(1);
            }
            if !listed.is_some_and(|member| member.up && member.profile == profile) {
                nodes.push((node.clone(), Some(profile)));
            }
        }
        (!nodes.is_empty()).then_some(RootCommand::Liveness { seen_at: roster.version, nodes })
    }

    fn better_voters(&self, roster: &Roster, term: &mut Term) -> Option<RootCommand> {
        let changed = roster.members.values().map(|member| member.changed).max()?;
        if changed != term.changed.0 {
            term.changed = (changed, Instant::now());
        }
        // Choosing weighs every member for every seat, so a large cluster that is at rest does it less often.
        let at_rest =
            term.chosen.0 == roster.version && term.changed.1.elapsed() > self.config.replace_after + 4 * CALM;
        if term.chosen.1.elapsed() < if at_rest { 4 * CALM } else { BEAT } {
            return None;
        }
        term.chosen = (roster.version, Instant::now());
        let mut led = vec![(self.charter.groups, self.root.voters(0)?)];
        let heard = self.members.heard.lock();
        led.extend(
            heard.values().filter(|heard| heard.at.elapsed() < SILENCE).flat_map(|heard| heard.beat.led.clone()),
        );
        drop(heard);
        let settled = |group: usize| {
            led.iter().any(|(led, voters)| *led as usize == group && same(voters, &roster.voters[group]))
        };
        let dead = |node: &Addr| self.silence(node, term) > self.config.replace_after.max(SILENCE);
        let placement = Placement::new(roster.clone(), self.charter.replicas);
        let voters = voters::next(&placement, settled, dead, term.changed.1.elapsed() > CALM);
        (voters != *roster.voters).then_some(RootCommand::Voters { seen_at: roster.version, voters })
    }

    /// Moves each group that this node leads toward the voters that the roster gives it.
    pub(super) async fn follow_roster(&self) {
        loop {
            sleep(BEAT / 2).await;
            let roster = self.placement().roster.clone();
            let Some((root, groups)) = roster.voters.split_last().filter(|_| roster.version > 0) else { continue };
            let groups =
                (0..).zip(groups).map(|(group, voters)| self.follow(&self.ledgers, group, group as usize, voters));
            futures::join!(join_all(groups), self.follow(&self.root, 0, self.charter.groups as usize, root));
        }
    }

    async fn follow<M: Machine>(&self, groups: &Groups<M>, group: u32, listed_at: usize, wanted: &[Addr]) {
        if groups.voters(group).is_none_or(|voters| same(&voters, wanted)) || !groups.leads(group) {
            return;
        }
        // This node's roster may be old, and must not undo a move.
        if self.root.query(0, ()).await.is_ok_and(|roster| same(&roster.voters[listed_at], wanted))
            && let Err(cause) = groups.reconfigure(group, wanted).await
        {
            tracing::warn!(group = listed_at, %cause, "could not change a group's voters yet");
        }
    }

    pub async fn hand_over_all(&self) {
        let groups = (0..self.charter.groups).map(|group| self.hand_over(&self.ledgers, group));
        futures::join!(join_all(groups), self.hand_over(&self.root, 0));
    }

    async fn hand_over<M: Machine>(&self, groups: &Groups<M>, group: u32) {
        let (placement, mut others) = (self.placement(), groups.voters(group).unwrap_or_default());
        others.retain(|voter| *voter != self.me && self.healthy(&placement, voter));
        if others.iter().any(|voter| self.fit(&placement, voter)) {
            others.retain(|voter| self.fit(&placement, voter));
        }
        if groups.leads(group) && !others.is_empty() {
            groups.hand_over(group, &others[group as usize % others.len()]).await;
        }
    }
}

fn same(a: &[Addr], b: &[Addr]) -> bool {
    BTreeSet::from_iter(a) == BTreeSet::from_iter(b)
}
