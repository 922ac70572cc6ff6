//! What the members of a group report to one that is starting, and whether that is enough to start safely.
//!
//! Whatever a majority once promised must be known to someone who answered. Of that majority, some may not have
//! answered, and some may have lost it with their disks; together they must be fewer than a majority.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::fence::Fence;
use super::tenure::{Holders, REPORT_LIMIT, Tenure};
use super::types::{LogId, Membership, Meta, Vote, is_genesis, later_vote, names};
use super::wire::{Link, Refusal, Request, refuse};
use super::witness::{Seating, position};
use super::{Groups, Machine};
use crate::{Addr, Lane};

/// How far a member's report can be trusted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// Its files are missing or damaged.
    #[default]
    Lost,
    /// It is starting from files that look whole, but may be old.
    Unproven,
    /// It is starting from the files that it [left](super::parting) when it stopped.
    Current,
    /// It has passed recovery, so it holds all that it ever promised.
    Proven,
}

impl Standing {
    /// That holds for its own tenure, and so for its address unless a later one is known.
    pub fn has_kept_promises(self) -> bool {
        matches!(self, Standing::Current | Standing::Proven)
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Report {
    /// Differs each time that the member loads its files. It is 0 if the node doesn't host the group.
    pub life: u64,
    pub standing: Standing,
    /// It leads, and a majority answers it.
    pub leading: bool,
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// The membership at the end of its log.
    pub membership: Membership,
    /// The latest position that it knows to be committed. It remembers that even after it is removed.
    pub settled: Meta,
    pub fence: Fence,
    pub tenure: Tenure,
    pub holders: Holders,
}

impl Report {
    /// Everyone that this report says has to do with the group.
    fn mentions(&self) -> impl Iterator<Item = Addr> {
        let members =
            self.membership.nodes().chain(self.settled.last_membership.nodes()).map(|(node, ())| node.clone());
        let leader = self.vote.iter().filter(|vote| vote.committed).map(|vote| vote.leader_id.node_id.clone());
        members.chain(leader)
    }
}

/// What a starting member may do.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Start,
    Wait(String),
    /// The group has committed a membership without this node.
    Removed(Meta),
}

/// The reports of one round, this node's own among them.
pub struct Survey {
    pub me: Addr,
    pub reports: BTreeMap<Addr, Report>,
}

impl Survey {
    /// Asks `nodes`, and everyone that their reports mention.
    pub async fn explore(link: &Link, nodes: BTreeSet<Addr>) -> Survey {
        let mut survey = Survey { me: link.me().clone(), reports: BTreeMap::new() };
        let mut asked = nodes;
        asked.insert(link.me().clone());
        let mut calls: FuturesUnordered<_> =
            asked.iter().map(|node| ask(link, node.clone(), Request::Survey(None))).collect();
        while let Some(reply) = calls.next().await {
            let Some((node, report)) = reply else { continue };
            calls.extend(
                report
                    .mentions()
                    .filter(|node| asked.insert(node.clone()))
                    .map(|node| ask(link, node, Request::Survey(None))),
            );
            survey.reports.insert(node, report);
        }
        survey.doubt_the_superseded(link)
    }

    /// A process whose address has passed to another lacks what that one has promised, as an old disk does.
    fn doubt_the_superseded(mut self, link: &Link) -> Survey {
        link.tenures.learn(link.group, self.reports.values().flat_map(|report| &report.holders));
        for (node, report) in &mut self.reports {
            if report.standing.has_kept_promises() && report.tenure < link.tenures.latest(link.group, node) {
                (report.standing, report.leading) = (Standing::Unproven, false);
            }
        }
        self
    }

    /// Has those who answered fence off everyone else, this node's earlier processes too, and report again. It gives `None` unless each does so in the
    /// same life, which shows that there was one instant at which all their reports held.
    pub async fn confirm(&self, link: &Link) -> Option<Survey> {
        let heard: BTreeSet<Addr> = self.reports.keys().cloned().collect();
        link.tenures.claim(link.group);
        let holders = link.tenures.holders(link.group);
        let confirmed = self.again(link, || Request::Survey(Some((heard.clone(), holders.clone())))).await;
        confirmed.filter(|_| !link.tenures.is_superseded(link.group))
    }

    /// Has those who answered end every term up to this one, and report again in the same life. So whatever they have
    /// helped to commit is in those reports, or in a later term.
    pub async fn close_through(&self, link: &Link, term: u64) -> Option<Survey> {
        self.again(link, || Request::Close(term)).await
    }

    async fn again(&self, link: &Link, request: impl Fn() -> Request) -> Option<Survey> {
        let calls = self.reports.keys().map(|node| ask(link, node.clone(), request()));
        let reports: BTreeMap<_, _> = futures::future::join_all(calls).await.into_iter().flatten().collect();
        let again = Survey { me: self.me.clone(), reports }.doubt_the_superseded(link);
        (again.lives() == self.lives()).then_some(again)
    }

    fn lives(&self) -> Vec<(Addr, u64)> {
        self.reports.iter().map(|(node, report)| (node.clone(), report.life)).collect()
    }

    /// The member with the best log, if anyone has one. Among equals it is this node.
    pub fn best(&self) -> Option<(&Addr, &Report)> {
        // Founders may propose different first states. One that someone has started on beats any other.
        let rank = |(node, report): &(&Addr, &Report)| {
            let progress = report.last.clone().filter(|_| !is_genesis(&report.last));
            (progress, report.standing != Standing::Lost, report.last.clone(), **node == self.me)
        };
        self.reports.iter().filter(|(_, report)| report.last.is_some()).max_by_key(rank)
    }

    /// A member that leads a majority.
    pub fn leader(&self) -> Option<(&Addr, &Report)> {
        self.reports.iter().find(|(_, report)| report.leading)
    }

    /// Whether enough voters are running to elect a leader.
    pub fn has_majority(&self) -> bool {
        self.has_most(|standing| standing == Standing::Proven)
    }

    /// Whether most of the best log's voters have such a standing.
    pub fn has_most(&self, test: impl Fn(Standing) -> bool) -> bool {
        let runs = |node: &&Addr| self.reports.get(node).is_some_and(|report| test(report.standing));
        let is_enough = |voters: &BTreeSet<Addr>| voters.iter().filter(runs).count() > voters.len() / 2;
        self.best().is_some_and(|(_, best)| best.membership.get_joint_config().iter().all(is_enough))
    }

    /// How many voters are running, or starting from files that look whole.
    pub fn whole(&self) -> usize {
        let is_whole = |node: &Addr| self.reports.get(node).is_some_and(|it| it.standing != Standing::Lost);
        self.best().map_or(0, |(_, best)| best.membership.voter_ids().filter(is_whole).count())
    }

    pub fn latest_vote(&self) -> Option<Vote> {
        self.reports.values().map(|report| report.vote.clone()).fold(None, later_vote)
    }

    /// The committed position that leaves this node out, once the group is seen to work without this node's copy.
    /// That the copy does not name this node proves nothing: it may be another address's, and be needed there.
    pub fn removal(&self) -> Option<Meta> {
        let is_spare = self.reports.get(&self.me)?.last.is_none() || self.leader().is_some();
        self.exclusion().filter(|_| is_spare)
    }

    /// The committed position that leaves this node out, if nothing in its own log or the best could bring it back.
    fn exclusion(&self) -> Option<Meta> {
        let own = self.reports.get(&self.me)?;
        let settled = self.settled()?;
        let listed = |membership: &Membership| membership.get_node(&self.me).is_some();
        let in_best = self.best().is_some_and(|(_, best)| best.last >= settled.last_log_id && listed(&best.membership));
        let removed = !listed(&settled.last_membership) && !in_best && settled.last_log_id >= *own.membership.log_id();
        removed.then(|| settled.clone())
    }

    pub fn verdict(&self) -> Verdict {
        if let Some(settled) = self.removal() {
            return Verdict::Removed(settled);
        }
        if let Some(settled) = self.exclusion() {
            let voters = names(&Vec::from_iter(settled.last_membership.voter_ids()));
            return Verdict::Wait(format!(
                "this node, {}, is none of its voters {voters}, and none of them leads it. If the data folder was one \
                 of theirs, start it under that address",
                self.me
            ));
        }
        let Some((_, best)) = self.best().filter(|_| self.reports.contains_key(&self.me)) else {
            return Verdict::Wait("no node that answers has a copy of it".to_owned());
        };
        if let Some(settled) = self.settled().filter(|settled| settled.last_log_id > best.last)
            && !is_genesis(&settled.last_log_id)
        {
            let voters: Vec<Addr> = settled.last_membership.voter_ids().collect();
            return Verdict::Wait(format!("it has moved to {}, and none of them has reported its log", names(&voters)));
        }
        if is_genesis(&best.last) && self.reports.values().all(|report| report.standing == Standing::Lost) {
            return self.founding_verdict(best);
        }
        // In the middle of a change of voters, both the old and the new must be accounted for.
        let (configs, is_new) = (best.membership.get_joint_config(), is_genesis(&best.last));
        configs
            .iter()
            .map(|voters| self.count(voters, is_new))
            .find(|verdict| *verdict != Verdict::Start)
            .unwrap_or(Verdict::Start)
    }

    /// Refuses if the best log ends before a seating, or if the voters that it announces may have a better one.
    pub fn accounts_for(&self, seating: &Seating) -> Result<(), Refusal> {
        let Some((_, best)) = self.best() else { return Ok(()) };
        let voters = BTreeSet::from_iter(seating.voters.iter().cloned());
        let may_follow = position(best.membership.log_id()) <= seating.at;
        if position(&best.last) < seating.at || (may_follow && self.count(&voters, false) != Verdict::Start) {
            return refuse(format!(
                "the bucket shows that {} may have a newer log than any that answers",
                names(&voters)
            ));
        }
        Ok(())
    }

    fn settled(&self) -> Option<&Meta> {
        let known = self.reports.values().map(|report| &report.settled).filter(|meta| meta.last_log_id.is_some());
        known.max_by_key(|meta| &meta.last_log_id)
    }

    /// A new group needs every founder, since one that is missing might know that the group isn't new.
    fn founding_verdict(&self, best: &Report) -> Verdict {
        let has_founded = |node: &Addr| self.reports.get(node).is_some_and(|report| report.last.is_some());
        let missing: Vec<Addr> = best.membership.voter_ids().filter(|node| !has_founded(node)).collect();
        match missing.is_empty() {
            true => Verdict::Start,
            false => Verdict::Wait(format!("it is new, and needs its founders {}", names(&missing))),
        }
    }

    fn count(&self, voters: &BTreeSet<Addr>, is_new: bool) -> Verdict {
        let standing = |standing: Option<Standing>| -> Vec<&Addr> {
            voters.iter().filter(|node| self.reports.get(node).map(|report| report.standing) == standing).collect()
        };
        let (silent, lost) = (standing(None), standing(Some(Standing::Lost)));
        let doubtful = lost.len() + standing(Some(Standing::Unproven)).len();
        let majority = voters.len() / 2 + 1;
        let minority = if voters.len() == 2 { 1 } else { voters.len() - majority };
        // How many of the doubtful may really have forgotten, if only a minority of disks fails at a time.
        let forgetful = lost.len().max(doubtful.min(minority));
        if silent.len() + forgetful < majority || (is_new && silent.is_empty()) {
            return Verdict::Start;
        }
        let mut causes = Vec::new();
        if !silent.is_empty() {
            causes.push(format!("there is no answer from {}", names(silent.iter().copied())));
        }
        if !lost.is_empty() {
            causes.push(format!("the copy on {} is missing or damaged", names(lost.iter().copied())));
        }
        Verdict::Wait(format!("of its {} voters, {}", voters.len(), causes.join(", and ")))
    }
}

impl<M: Machine> Groups<M> {
    /// Whether every voter of each group on this node has passed recovery. It asks them.
    pub async fn have_all_voters(&self) -> bool {
        for member in self.node().members() {
            let Ok(running) = member.running() else { return false };
            for voter in running.voters() {
                let report = ask(&member.link, voter, Request::Survey(None)).await;
                if report.is_none_or(|(_, report)| report.standing != Standing::Proven) {
                    return false;
                }
            }
        }
        true
    }
}

async fn ask(link: &Link, node: Addr, request: Request) -> Option<(Addr, Report)> {
    let report = link.call(&node, Lane::Control, REPORT_LIMIT, request).await.ok()?;
    Some((node, report))
}
