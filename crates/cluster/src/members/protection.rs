//! Whether the cluster can bear the failures that its roster promises: every group enforces the roster's rule, has
//! sealed what it took under an earlier one, and has voters that are enough.
//!
//! A node that arrives may raise what is promised, so it is not ready until then.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use tidewrack_mesh::Addr;
use tokio::time::sleep;

use super::{Members, Placement, mix, voters};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Answer, Command, Query, rule::Spread},
};

const RETRY: Duration = Duration::from_millis(200);
const GROUPS_AT_ONCE: usize = 4;

/// How many nodes are asked whether they wait for an extent.
const MOST_ASKED: usize = 8;

/// The number of copies, and whether they must be spread over zones.
pub type Level = (usize, bool);

fn level(placement: &Placement) -> Level {
    (placement.replicas, placement.rule.spread == Spread::Required)
}

/// What a node that has arrived still waits for.
pub struct Arrival {
    /// It must have seen this roster version, or a later one, in force.
    roster: u64,
    /// What the extents of other nodes must have.
    level: Option<Level>,
    cause: String,
}

impl Arrival {
    pub fn at(roster: u64) -> Self {
        Self { roster, level: None, cause: "waiting for the ledger's groups to count this node in".into() }
    }
}

/// Whether the node may have been away or sick between two rosters, and been missed. It then arrives anew.
pub fn is_return(node: &Addr, before: &Placement, now: &Placement) -> bool {
    let was_away = match (before.roster.members.get(node), now.roster.members.get(node)) {
        (Some(was), Some(is)) if was.up && is.up => {
            (was.profile.sick && !is.profile.sick) || (was.changed != is.changed && was.profile == is.profile)
        }
        _ => true,
    };
    was_away && (is_weakened(before) || is_weakened(now))
}

fn is_weakened(placement: &Placement) -> bool {
    let rule = &placement.rule;
    let is_weak = |voters: &Vec<Addr>| voters.len() < rule.copies || rule.is_crowded(voters);
    rule.spread == Spread::TooManyDown || placement.roster.voters.iter().any(is_weak)
}

pub async fn see_arrivals_through(members: Arc<Members>) {
    // One that is listed as down is not waited for by the groups, so it can only tell that they need nobody.
    let can_tell = || members.is_listed() || (members.starting.lock().is_none() && !is_weakened(&members.placement()));
    loop {
        members.cx.tasks.pause_until_awake(RETRY / 4).await;
        if members.check_growth().is_ok() || !can_tell() {
            continue;
        }
        let (placement, mut groups) = (members.placement(), Vec::from_iter(0..members.ledger.group_count));
        members.arrival.lock().iter_mut().for_each(|arrival| arrival.level = Some(level(&placement)));
        // In an order of its own, so that nodes which arrive together don't all hand each group the same rule.
        groups.sort_by_key(|&group| mix(members.boot, group.into()));
        stream::iter(groups)
            .for_each_concurrent(GROUPS_AT_ONCE, |group| members.wait_for_seals(&placement, group))
            .await;
        members.wait_for_voters().await;
        if members.arrival.lock().take_if(|arrival| arrival.roster <= placement.roster.version).is_some() {
            *members.rule_found.lock() = Some(placement.rule.clone());
        }
    }
}

impl Members {
    /// Fails until the cluster can bear the failures that it promises with this node.
    pub fn check_growth(&self) -> Outcome<()> {
        self.arrival.lock().as_ref().map_or(Ok(()), |arrival| Err(Fault::elsewhere(&arrival.cause)))
    }

    /// Whether the roster still lists this node as sick, and so may keep a seat from it that it is needed for.
    pub(super) fn is_passed_over(&self, placement: &Placement) -> bool {
        placement.roster.members.get(&self.cx.me).is_some_and(|member| member.profile.sick) && is_weakened(placement)
    }

    pub(super) fn awaited(&self) -> Option<Level> {
        self.arrival.lock().as_ref()?.level
    }

    async fn wait_because(&self, cause: impl ToString) {
        self.arrival.lock().iter_mut().for_each(|arrival| arrival.cause = cause.to_string());
        sleep(RETRY).await;
    }

    async fn wait_for_seals(&self, placement: &Placement, group: u32) {
        let is_weak = |holders: &Vec<Addr>| holders.len() < placement.replicas || placement.rule.is_crowded(holders);
        let must_wait = async || {
            let weak = Vec::from_iter(self.enforce(placement, group).await?.into_iter().filter(is_weak));
            Outcome::Ok(!weak.is_empty() && !self.can_leave_to_others(placement, &weak).await)
        };
        loop {
            match must_wait().await {
                Ok(false) => return,
                Ok(true) => self.wait_because("waiting for extents with too few replicas or zones to be sealed").await,
                Err(fault) => self.wait_because(fault).await,
            }
        }
    }

    /// Whether this node holds all these extents, and for each a node that doesn't is kept from being ready. Usually that is the
    /// newcomer who raised the rule. But a holder raises it itself if its start ends its drain.
    async fn can_leave_to_others(&self, placement: &Placement, weak: &[Vec<Addr>]) -> bool {
        if !weak.iter().all(|holders| holders.contains(&self.cx.me)) {
            return false;
        }
        let roster = self.placement().roster.clone();
        let mut latest = Vec::from_iter(roster.members.iter().filter(|(_, member)| member.takes_work()));
        latest.sort_by_key(|(_, member)| Reverse(member.changed));
        let waits = async |node| (self.ask_seats(node).await?.awaited == Some(level(placement))).then_some(node);
        let waiting = join_all(latest.into_iter().take(MOST_ASKED).map(|(node, _)| waits(node))).await;
        weak.iter().all(|holders| waiting.iter().flatten().any(|node| !holders.contains(node)))
    }

    /// Once a group's voters are enough, moves for balance keep them so.
    ///
    /// A node that is up may never catch up, as behind a bad link. So only those wait that raised the rule, can mend the group, or
    /// have crowded it by taking their vote to another zone.
    async fn wait_for_voters(&self) {
        let mut groups = Vec::from_iter(0..=self.ledger.group_count);
        self.spared_by.lock().clear();
        loop {
            let placement = self.placement();
            let seated = self.seated(&placement).await;
            let found = self.rule_found.lock().clone();
            let is_cause = |voters: &[Addr]| {
                found.as_ref().is_none_or(|found| {
                    let is_newly_crowded = placement.rule.is_crowded(voters) && !found.is_crowded(voters);
                    placement.rule.exceeds(found) || (is_newly_crowded && voters.contains(&self.cx.me))
                })
            };
            let fall_short = |voters: &[Addr]| match is_cause(voters) {
                true => voters::can_be_mended(&placement, voters),
                false => voters::can_mend(&placement, &self.cx.me, voters),
            };
            let spares = |voters: &[Addr]| {
                !voters.contains(&self.cx.me)
                    && voters.len() >= placement.replicas
                    && !voters::can_be_mended(&placement, voters)
            };
            self.spared_by.lock().extend(seated.iter().filter(|(_, it)| spares(&it.voters)).map(|(group, _)| group));
            groups.retain(|group| {
                fall_short(&placement.roster.voters[*group as usize])
                    || seated.get(group).is_none_or(|seated| fall_short(&seated.voters))
            });
            let Some(group) = groups.first() else { return };
            self.wait_because(format!("waiting for group {group} to get its voters")).await;
        }
    }

    /// Makes sure that a team group has this rule or a later one. Returns the holders of each extent that the group
    /// would no longer admit, and has not sealed yet.
    pub async fn enforce(&self, placement: &Placement, group: u32) -> Outcome<Vec<Vec<Addr>>> {
        loop {
            match self.ledger.query(group, Query::Rule).await? {
                Answer::Rule { version, outlawed } if version >= placement.rule.version => return Ok(outlawed),
                Answer::Rule { version, .. } => self.hand_rule(placement, group, version).await?,
                _ => return Err(Fault::garbled()),
            }
        }
    }

    /// Every group logs this at each change of any member, so it is sent only what has changed `since` its own version.
    async fn hand_rule(&self, placement: &Placement, group: u32, since: u64) -> Outcome<()> {
        if let Some(amendment) = placement.rule.amendment(&placement.roster, since)
            && self.ledger.groups.propose(group, Command::Amend(Box::new(amendment))).await?.is_ok()
        {
            return Ok(());
        }
        self.ledger.groups.propose(group, Command::Rule(placement.rule.clone())).await??;
        Ok(())
    }

    /// Brings this node or the group up to date, whichever is behind, given the version of the group's rule.
    pub async fn compare_rules(&self, group: u32, version: u64) -> Outcome<()> {
        let placement = self.placement();
        match placement.rule.version.cmp(&version) {
            std::cmp::Ordering::Less => self.refresh_roster().await,
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => self.hand_rule(&placement, group, version).await,
        }
    }
}
