//! The root leader's duty of keeping the roster true.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join;
use tidewrack_engine::Class;
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Demand, Members, Placement,
    heartbeat::HEARTBEAT,
    homes, voters,
    weights::{Laggards, Weights},
};
use crate::ledger::{
    TeamId,
    assignment::{Assignment, Reassignment},
    root::{RootCommand, Roster},
};

const ROUND: Duration = Duration::from_millis(250);
/// A node that has not reported for this long is listed as down.
const SILENCE: Duration = Duration::from_millis(3_500);
/// Voters move for balance once no member has changed for this long.
const CALM: Duration = Duration::from_secs(5);
/// One round lists so many nodes that have just started, and fewer if their checks would come to more than the second. Each
/// asks every group, and hundreds would swamp the voters.
const NEWCOMERS: (u32, u32) = (8, 128);
/// A plan is proposed so often at most, if new weights keep overtaking it.
const TRIES: usize = 3;

/// What the root leader remembers from round to round.
struct Term {
    began: Instant,
    /// The roster version at which a member last changed, and when that was noticed.
    changed: (u64, Instant),
    /// The roster version for which voters were last chosen, and when.
    chosen: (u64, Instant),
    /// The last report on each large team. It stands while the team's group elects a leader.
    demands: BTreeMap<TeamId, Demand>,
    /// Since when every group has been known to have a leader.
    all_led: Option<Instant>,
    weights: Weights,
    laggards: Laggards,
    planning: Option<AbortOnDropHandle<()>>,
}

pub async fn keep_roster(members: Arc<Members>) {
    let mut term = None;
    loop {
        let round = Instant::now();
        tokio::select! {
            biased;
            () = members.cx.tasks.pause_until_awake(ROUND) => {}
            _ = join(members.must_weigh.notified(), sleep(ROUND / 4)) => {}
        }
        let Some(roster) = members.ledger.root.leading(0) else {
            term = None;
            continue;
        };
        // After a stall of its own, the leader can't tell who was silent.
        if round.elapsed() > ROUND + HEARTBEAT {
            term = None;
        }
        let now = Instant::now();
        let term = term.get_or_insert(Term {
            began: now,
            changed: (0, now),
            chosen: (0, now),
            demands: BTreeMap::new(),
            all_led: None,
            weights: Weights::default(),
            laggards: Laggards::default(),
            planning: None,
        });
        if term.began.elapsed() > SILENCE && term.planning.as_ref().is_none_or(|task| task.is_finished()) {
            term.planning = Some(AbortOnDropHandle::new(tokio::spawn(members.clone().plan_homes(&roster, term))));
        }
        let change = members.liveness(&roster, term).or_else(|| members.better_voters(&roster, term));
        let change = change.or_else(|| members.forget_departed(&roster));
        for command in change.into_iter().chain(members.better_weights(&roster, term)) {
            members.ledger.root.propose(0, command).await.ok();
        }
        members.announce_cuts(&roster.assignment);
    }
}

impl Members {
    fn better_weights(&self, roster: &Roster, term: &mut Term) -> Option<RootCommand> {
        let heard = self.heard.lock();
        let recent = |node: &Addr| heard.get(node).filter(|heard| heard.at.elapsed() < SILENCE);
        let weights = term.weights.weigh(roster, |node| recent(node).map(|heard| (heard.heartbeat.pace, heard.at)));
        self.delays.lock().1 = term.weights.median_delay;
        let reports = roster.members.keys().filter_map(|node| recent(node).map(|it| (node, it.heartbeat.pace, it.at)));
        *self.health.laggards.lock() = term.laggards.judge(reports);
        (weights != *roster.assignment.weights).then_some(RootCommand::Reassign {
            seen_at: roster.assignment.version,
            change: Reassignment::Weights(weights),
        })
    }

    fn forget_departed(&self, roster: &Roster) -> Option<RootCommand> {
        let through = roster.forgettable()?;
        self.heard.lock().retain(|node, _| roster.members.contains_key(node));
        Some(RootCommand::Forget { seen_at: roster.version, through })
    }

    fn silence(&self, node: &Addr, term: &Term) -> Duration {
        self.heard.lock().get(node).map_or(term.began, |heard| heard.at.max(term.began)).elapsed()
    }

    fn is_dead(&self, node: &Addr, term: &Term) -> bool {
        self.silence(node, term) > self.cx.config.replace_after.max(SILENCE)
    }

    /// Proposes better homes, and waits until all have heard of them.
    fn plan_homes(self: Arc<Self>, roster: &Roster, term: &mut Term) -> impl Future<Output = ()> + use<> {
        term.demands.retain(|&team, _| roster.assignment.lists(team));
        let mut led = BTreeMap::new();
        for (node, heard) in self.heard.lock().iter().filter(|(_, heard)| heard.at.elapsed() < SILENCE) {
            term.demands.extend(heard.heartbeat.demands.iter().cloned());
            led.extend(heard.heartbeat.led.iter().map(|&(group, _)| (group, node.clone())));
        }
        // Homes are sized and balanced against each other, so a missing report would move them.
        term.all_led = term.all_led.or((led.len() >= self.ledger.group_count as usize).then(Instant::now));
        let has_all = term.all_led.is_some_and(|since| since.elapsed() > 3 * HEARTBEAT);
        let is_gone = |node: &&Addr| self.silence(node, term) > self.patience_with_owners();
        let gone = BTreeSet::from_iter(roster.members.keys().filter(is_gone).cloned());
        let (roster, demands, replicas) = (roster.clone(), term.demands.clone(), self.charter.replicas);
        async move {
            if !demands.is_empty() || roster.assignment.ingesters().is_some() {
                let (planned_on, ledger) = (roster.assignment.clone(), self.ledger.clone());
                let on_few = self.cx.config.ingests_on_few;
                let plan = async move {
                    let placement = Placement::new(roster, replicas);
                    let homes =
                        has_all.then(|| homes::next_searchers(&placement, &demands, |node| gone.contains(node)));
                    let writers = homes::next_writers(&placement, &demands, |team| led.get(&ledger.group_of(team)));
                    let ingesters = homes::next_ingesters(&placement, &demands, on_few).filter(|_| has_all);
                    [homes.unwrap_or_default(), writers, Vec::from_iter(ingesters)].concat()
                };
                let homes = self.cx.engine.work(0, Class::Upkeep).run(plan).await;
                if !homes.is_empty() {
                    tracing::debug!(?homes, "teams move");
                    self.propose_homes(&planned_on, Reassignment::Homes(homes)).await;
                }
            }
            sleep(HEARTBEAT).await;
        }
    }

    /// In a large cluster under load some weight changes in nearly every round, and so while any plan is made. That does not void it.
    async fn propose_homes(&self, planned_on: &Assignment, change: Reassignment) {
        for _ in 0..TRIES {
            let now = self.ledger.root.leading(0).map(|roster| roster.assignment);
            let Some(now) = now.filter(|now| now.has_same_homes(planned_on)) else { return };
            tracing::debug!(planned_on = planned_on.version, now = now.version, "homes are proposed");
            let command = RootCommand::Reassign { seen_at: now.version, change: change.clone() };
            if self.ledger.root.propose(0, command).await != Ok(false) {
                return;
            }
        }
    }

    fn liveness(&self, roster: &Roster, term: &Term) -> Option<RootCommand> {
        let silent = roster.members.iter().filter(|(node, member)| member.up && self.silence(node, term) > SILENCE);
        let mut nodes: Vec<_> = silent.map(|(node, _)| (node.clone(), None)).collect();
        let heard = self.heard.lock();
        let recent = heard.iter().filter(|(_, it)| it.at.elapsed() < SILENCE / 2 && it.heartbeat.is_current(roster));
        let mut newcomers = 0;
        for (node, heard) in recent {
            let (listed, profile) = (roster.members.get(node), heard.heartbeat.profile.clone());
            if listed.is_none_or(|member| member.profile.boot != profile.boot) {
                newcomers += 1;
                if newcomers > (NEWCOMERS.1 / self.ledger.group_count).clamp(1, NEWCOMERS.0) {
                    continue;
                }
            }
            if !listed.is_some_and(|member| member.up && member.profile == profile) {
                nodes.push((node.clone(), Some(profile)));
            }
        }
        (!nodes.is_empty()).then_some(RootCommand::Liveness { seen_at: roster.version, nodes, ends_drains: true })
    }

    fn better_voters(&self, roster: &Roster, term: &mut Term) -> Option<RootCommand> {
        let changed = roster.last_change();
        if changed != term.changed.0 {
            term.changed = (changed, Instant::now());
        }
        // Choosing weighs every member for every seat, so a large cluster that is at rest does it less often.
        let at_rest =
            term.chosen.0 == roster.version && term.changed.1.elapsed() > self.cx.config.replace_after + 4 * CALM;
        if term.chosen.1.elapsed() < if at_rest { 4 * CALM } else { HEARTBEAT } {
            return None;
        }
        term.chosen = (roster.version, Instant::now());
        let mut led = Vec::from_iter(self.ledger.root.settled_voters(0).map(|own| (self.ledger.group_count, own)));
        let heard = self.heard.lock();
        led.extend(
            heard.values().filter(|heard| heard.at.elapsed() < SILENCE).flat_map(|heard| heard.heartbeat.led.clone()),
        );
        drop(heard);
        let dead = |node: &Addr| self.is_dead(node, term);
        let placement = Placement::new(roster.clone(), self.charter.replicas);
        let voters = voters::next(&placement, &led, dead, term.changed.1.elapsed() > CALM);
        (voters != *roster.voters).then_some(RootCommand::Voters { seen_at: roster.version, voters })
    }
}
