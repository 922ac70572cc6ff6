//! Whether a node counts as a working member, and if not, why.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, Lane};
use tokio::time::{Instant, timeout};

use super::{HEARTBEAT, Members, Placement, founding::other_setting, health::Echo};
use crate::{
    base::{
        fault::Outcome,
        peer::{Call, Service, frame},
    },
    ledger::{
        Query,
        epoch::{self, Epoch},
    },
};

/// How long a voter has to answer. Probes of `/readyz` often give up after a second.
const PATIENCE: Duration = Duration::from_millis(400);
/// The file in which a data folder names its node.
pub const ADDRESS: &str = "address";
const WATCH: Duration = Duration::from_millis(500);
const REPLACE: &str = "start a node with an empty data folder under each such address, which gives up nothing that the \
                       others hold";
const LOST: &str = "if a majority has lost its data for good, see `tidewrack accept-loss`, and if every data folder is \
                    lost, `tidewrack restore`";

/// A command that has brought no new roster for this long has been broken off.
const LEAP: Duration = Duration::from_secs(30);

/// Tells a node that groups are about to be forced into this epoch. They may then have one voter, which its roster does not show.
#[derive(Serialize, Deserialize)]
pub struct Leaping(pub Epoch);

impl Call for Leaping {
    const SERVICE: Service = Service::Leaping;
    type Server = Members;
    type Reply = ();

    async fn serve(self, members: Arc<Members>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        members.open_to_ledger();
        let mut leaping = members.leaping.lock();
        *leaping = leaping.max(Some((self.0, Instant::now())));
        Ok(((), Vec::new()))
    }
}

impl Members {
    pub fn note_started(&self) {
        *self.starting.lock() = None;
    }

    /// Whether a loss is being accepted, and the roster still has the lost nodes.
    pub fn is_leaping(&self) -> bool {
        let leaping = *self.leaping.lock();
        leaping.is_some_and(|(next, told)| epoch::of(self.placement().roster.version) < next && told.elapsed() < LEAP)
    }

    pub fn note_starting(&self, step: String) {
        *self.starting.lock() = Some(step);
    }

    fn ledger_waits_for(&self, reached: &[u32]) -> Option<String> {
        let taken = self.seats_taken.lock().clone();
        let counts = |group| !reached.contains(&group) && taken.as_ref().is_none_or(|taken| taken.contains(&group));
        let root = self.ledger.root.waiting_for(|_| counts(self.ledger.group_count));
        root.or_else(|| self.ledger.groups.waiting_for(counts))
    }

    /// What an operator can do while a ledger group lacks its majority. The roster can't say who is down then, so this asks.
    pub async fn advice(&self) -> Option<String> {
        // One that the root leader answers only waits for its turn, and a crowd of those would keep the voters busy with echoes.
        let has_roster = self.placement().roster.version > 0 || self.applied_to.lock().is_some();
        let is_queued = has_roster && self.answered.lock().elapsed() < 3 * HEARTBEAT;
        let is_joining = *self.formed.borrow() && !self.is_listed() && !is_queued;
        let waits = self.ledger_waits_for(&[]).is_some() || is_joining;
        if !waits && !self.is_cut_off() {
            return None;
        }
        let placement = self.placement();
        let mut voters = BTreeSet::from_iter(placement.roster.voters.iter().flatten());
        if voters.is_empty() {
            voters.extend(&self.cx.config.seeds);
        }
        voters.remove(&self.cx.me);
        // Not on the lane of an `Echo`, which would make a handshake with each voter for each probe.
        let service = Echo::SERVICE.number(self.cx.cluster);
        let echo = |voter| self.cx.network.call(voter, service, Lane::Control, frame(&Echo, Vec::new()));
        let answers = join_all(voters.iter().map(|voter| timeout(PATIENCE, echo(voter)))).await;
        if let Some(cause) = answers.iter().flatten().filter_map(|answer| answer.as_ref().err()).find_map(other_setting)
        {
            return Some(cause);
        }
        let silent = voters.into_iter().zip(answers).filter(|(_, answer)| !matches!(answer, Ok(Ok(_))));
        let silent = Vec::from_iter(silent.map(|(voter, _)| voter.as_str()));
        let is_spared = |voters: &Vec<Addr>| {
            2 * voters.iter().filter(|voter| silent.contains(&voter.as_str())).count() < voters.len()
        };
        let way_on =
            if placement.roster.voters.iter().all(is_spared) { REPLACE } else { "docs/recovery.md says how to go on" };
        match silent.join(", ") {
            none if none.is_empty() => waits.then(|| LOST.into()),
            silent => Some(format!("start or reconnect {silent}. If that can't be done, {way_on}")),
        }
    }

    pub fn readiness(&self) -> Result<(), String> {
        self.readiness_with(&[])
    }

    /// Whether the node lacks only its links to some leaders, which it reaches through other nodes. It then serves, though those
    /// groups can't count on its vote.
    pub async fn serves_around_links(&self) -> bool {
        let (ledger, root) = (&self.ledger, self.ledger.group_count);
        let mut unheard = Vec::from_iter(self.seats_taken.lock().iter().flatten().copied());
        unheard.retain(|&group| matches!(self.seat_in(group), (false, true)));
        let answers = |group| async move {
            match group == root {
                true => ledger.root.query(0, ()).await.is_ok(),
                false => ledger.query(group, Query::Durable).await.is_ok(),
            }
        };
        let asked = join_all(Vec::from_iter(unheard.iter().copied().map(answers)));
        self.readiness_with(&unheard).is_ok() && timeout(PATIENCE, asked).await.is_ok_and(|all| !all.contains(&false))
    }

    /// Whether this node has caught up with a group, and whether it has a vote there. A newcomer has the state before the vote.
    fn seat_in(&self, group: u32) -> (bool, bool) {
        let (caught_up, voters) = if group == self.ledger.group_count {
            (self.ledger.root.caught_up(0), self.ledger.root.voters(0))
        } else {
            (self.ledger.groups.caught_up(group), self.ledger.groups.voters(group))
        };
        (caught_up, voters.is_some_and(|voters| voters.contains(&self.cx.me)))
    }

    /// The node need not hear from the leaders of the groups that it has `reached`.
    fn readiness_with(&self, reached: &[u32]) -> Result<(), String> {
        if let Some(cause) = self.health.sickness().or_else(|| self.starvation()) {
            return Err(cause);
        }
        if let Some(cause) = self.ledger_waits_for(reached) {
            return Err(cause);
        }
        if let Some(step) = self.starting.lock().clone() {
            return Err(step);
        }
        if self.is_cut_off() {
            return Err("this node reaches no leader of a ledger group".into());
        }
        let placement = self.placement();
        if self.is_leaping() {
            return Err("a loss is being accepted".into());
        }
        if self.is_passed_over(&placement) {
            return Err("waiting for the roster to list this node as healthy".into());
        }
        self.check_growth().map_err(|fault| fault.to_string())?;
        self.check_seats(&placement, reached)
    }

    /// Getting a seat takes the bucket. So a node that arrives waits only for those that it has already, or that their groups
    /// need filled. One that is ready stays so while it is given more.
    fn check_seats(&self, placement: &Placement, reached: &[u32]) -> Result<(), String> {
        let (taken_before, mut taken) = (self.seats_taken.lock().clone(), BTreeSet::new());
        let serving = placement.roster.members.get(&self.cx.me).is_some_and(|member| member.takes_work());
        for (group, voters) in (0..).zip(placement.roster.voters.iter()) {
            if !voters.contains(&self.cx.me) {
                if taken_before.is_none() && serving && voters.len() < placement.replicas {
                    return Err(format!("waiting for group {group} to get its voters"));
                }
                continue;
            }
            let is_awaited = || match &taken_before {
                Some(taken) => taken.contains(&group),
                None => !self.spared_by.lock().contains(&group),
            };
            if reached.contains(&group) || self.seat_in(group) == (true, true) {
                taken.insert(group);
            } else if is_awaited() {
                return Err(format!("catching up with group {group}"));
            }
        }
        *self.seats_taken.lock() = Some(taken);
        Ok(())
    }
}

/// Keeps what the node has been ready with from depending on when it is asked.
pub async fn watch_seats(members: Arc<Members>) {
    loop {
        members.cx.tasks.pause_until_awake(WATCH).await;
        members.readiness().ok();
    }
}
