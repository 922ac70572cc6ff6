//! The override for a majority that is lost for good: a look at what is left of a group, and then the order that goes on
//! from exactly that.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::member::Member;
use super::recovery::{FETCH_LIMIT, fetch_snapshot, found};
use super::store::Store;
use super::survey::{Report, Standing, Survey};
use super::tenure::REPORT_LIMIT;
use super::types::{Command, Entry, LogId, later_vote, vote_for_nobody};
use super::wire::{self, Link, Refusal, Request, refuse};
use super::{Groups, Machine, Unavailable, replay, unavailable};
use crate::{Addr, Lane};

/// An override jumps this many terms, to be above any that the lost voters reached unseen. Each epoch starts
/// at a multiple of the second, which is above all that earlier overrides made, even if nobody remembers them.
const FORCE_TERMS: (u64, u64) = (1 << 20, 1 << 32);
/// How often, and how far apart, a group is asked again while it may be electing a leader.
const ELECTION: (u32, Duration) = (10, Duration::from_millis(300));
const CHANGED: &str = "it has changed since the override was planned";

/// What the nodes that answer have of a group.
pub struct Remains<M> {
    /// Its state, if it has no leader to ask.
    pub left: Left<M>,
    /// Its voters, as far as they are known.
    pub voters: Vec<Addr>,
    /// Whether most of them have logs that look whole. Unless one of those is old, the best then has every commit.
    pub has_most_logs: bool,
    group: u32,
    nodes: BTreeSet<Addr>,
    /// The end of the best log.
    last: Option<LogId>,
}

/// How much is left of a group.
pub enum Left<M> {
    /// It has a leader and a majority.
    Working,
    /// The best log that is left.
    Log {
        /// The state at its end, as if all of it were committed.
        state: M,
        /// The last state that is known to be committed. What follows may be a deposed leader's alone.
        settled: M,
        /// Whether that or an earlier state passed the test.
        passed: bool,
    },
    /// No node has a copy.
    Nothing,
}

/// An operator's override, for the member that carries it out.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub voters: BTreeSet<Addr>,
    term: u64,
    /// The end of the log that it was planned on.
    last: Option<LogId>,
    /// Its sender knows this number for as long as it waits for the outcome.
    ticket: u64,
    /// The encoded command that goes before any new one.
    first: Bytes,
    /// The encoded state to start from, if no copy is left.
    fallback: Option<Bytes>,
}

/// Whether a log is the one that ended at `planned`. A leader without a majority still adds to its own.
fn continues(now: &Option<LogId>, planned: &Option<LogId>) -> bool {
    match (now, planned) {
        (Some(now), Some(planned)) => now.leader_id == planned.leader_id && now.index >= planned.index,
        _ => now == planned,
    }
}

impl<M: Machine> Groups<M> {
    /// Finds what is left of a group on `nodes` and on any that they mention, and changes nothing. It fails unless
    /// all of `nodes` answer, and while a majority is running but has no leader.
    ///
    /// `test` is put to each state that the best log leads through, with whether that is known to be committed.
    pub async fn inspect(
        &self,
        group: u32,
        nodes: &BTreeSet<Addr>,
        test: impl Fn(&M, bool) -> bool + Send + 'static,
    ) -> Result<Remains<M>, Unavailable> {
        let route = self.node().route(group);
        let survey = self.survey_all(group, nodes).await.map_err(unavailable(group))?;
        let (left, report) = match (survey.leader(), survey.best()) {
            (Some((_, leader)), _) => {
                leader.vote.iter().for_each(|vote| route.learn(vote.leader_id.clone()));
                (Left::Working, Some(leader))
            }
            (None, Some((holder, best))) => {
                (read_copy(&route.link, holder, best, test).await.map_err(unavailable(group))?, Some(best))
            }
            (None, None) => (Left::Nothing, None),
        };
        let voters = report.iter().flat_map(|report| report.membership.voter_ids()).collect();
        let (has_most_logs, last) = (survey.has_most(|it| it != Standing::Lost), report.and_then(|it| it.last.clone()));
        Ok(Remains { left, voters, has_most_logs, group, nodes: nodes.clone(), last })
    }

    /// Makes the voters that answer and have a copy the only voters, from the log that was inspected, and returns them.
    /// It fails if that is no longer the best.
    ///
    /// Commands that only the lost voters held are lost, and those voters must not still be running somewhere out of
    /// reach. The group applies `first` before any new command. If no copy is left, it starts again on this node from
    /// `fallback`. A group that has a working leader is left alone.
    ///
    /// `epoch` must be higher than that of any earlier override, and two must not run at once.
    pub async fn force(
        &self,
        remains: &Remains<M>,
        epoch: u16,
        first: &M::Command,
        fallback: &M,
    ) -> Result<Vec<Addr>, Unavailable> {
        self.order(remains, epoch, first, fallback).await.map_err(unavailable(remains.group))
    }

    /// Whether this node leads a group, and none of `nodes` has a log of a later term, as an override leaves. All must answer.
    pub async fn leads_unrivalled(&self, group: u32, nodes: &BTreeSet<Addr>) -> Result<bool, Unavailable> {
        let Survey { me, reports } = self.survey_all(group, nodes).await.map_err(unavailable(group))?;
        let term = |report: &Report| report.last.as_ref().map(|id| id.leader_id.clone());
        Ok(reports.get(&me).is_some_and(|own| own.leading && reports.values().all(|other| term(other) <= term(own))))
    }

    async fn order(
        &self,
        remains: &Remains<M>,
        epoch: u16,
        first: &M::Command,
        fallback: &M,
    ) -> Result<Vec<Addr>, Refusal> {
        let route = self.node().route(remains.group);
        let survey = self.survey_all(remains.group, &remains.nodes).await?;
        if let Some((_, leader)) = survey.leader() {
            return Ok(leader.membership.voter_ids().collect());
        }
        let end = |survey: &Survey| survey.best().and_then(|(_, best)| best.last.clone());
        if matches!(remains.left, Left::Working) || !continues(&end(&survey), &remains.last) {
            return refuse(CHANGED);
        }
        let logged = remains.last.as_ref().map(|id| id.leader_id.term);
        let seen = survey.latest_vote().map(|vote| vote.leader_id.term).max(logged).unwrap_or(0);
        let term = (seen + FORCE_TERMS.0).max(u64::from(epoch) * FORCE_TERMS.1);
        // Members may be starting. What they commit from here on must outrank the order, which would otherwise erase it.
        let closed = survey.close_through(&route.link, term).await;
        let Some(survey) = closed.filter(|closed| continues(&end(closed), &remains.last)) else {
            return refuse(CHANGED);
        };
        let survives = |node: &Addr| survey.reports.get(node).is_some_and(|report| report.standing != Standing::Lost);
        let (holder, voters, fallback) = match survey.best() {
            Some((holder, best)) => (holder, best.membership.voter_ids().filter(survives).collect(), None),
            None => {
                self.node().host(remains.group);
                (&survey.me, BTreeSet::new(), Some(wire::encode(fallback)?))
            }
        };
        let voters: BTreeSet<Addr> = voters.into_iter().chain([holder.clone()]).collect();
        let ticket = Arc::new(self.node().fresh_number());
        *route.ticket.lock() = Arc::downgrade(&ticket);
        let (first, last) = (wire::encode(first)?, remains.last.clone());
        let order = Order { voters: voters.clone(), term, last, ticket: *ticket, first, fallback };
        route.link.call::<()>(holder, Lane::Bulk, FETCH_LIMIT, Request::Force(order)).await?;
        route.add_hints(voters.iter().cloned());
        Ok(voters.into_iter().collect())
    }

    /// A survey that all of `nodes` have answered, of a group that has a leader or can't elect one.
    async fn survey_all(&self, group: u32, nodes: &BTreeSet<Addr>) -> Result<Survey, Refusal> {
        let route = self.node().route(group);
        for _ in 0..ELECTION.0 {
            let survey = Survey::explore(&route.link, &route.leads() | nodes).await;
            if let Some(silent) = nodes.iter().find(|node| !survey.reports.contains_key(node)) {
                return refuse(format!("{silent} has not said what it has of it"));
            }
            if survey.leader().is_some() || !survey.has_majority() {
                return Ok(survey);
            }
            sleep(ELECTION.1).await;
        }
        refuse("most of its voters are running, and must elect a leader themselves; check the links between them")
    }
}

/// Replays the log that a member has reported.
async fn read_copy<M: Machine>(
    link: &Link,
    holder: &Addr,
    report: &Report,
    test: impl Fn(&M, bool) -> bool + Send + 'static,
) -> Result<Left<M>, Refusal> {
    let (meta, file) = fetch_snapshot(link, holder).await?;
    let (mut entries, mut last) = (Vec::new(), meta.last_log_id);
    while let Some(after) = last.clone().filter(|_| last < report.last) {
        let batch: Option<Vec<Entry>> = link.call(holder, Lane::Bulk, FETCH_LIMIT, Request::Entries(after)).await?;
        let Some(batch) = batch.filter(|batch| !batch.is_empty()) else { return refuse(CHANGED) };
        last = batch.last().map(|entry| entry.log_id.clone());
        entries.extend(batch);
    }
    let replay::Replayed { state, settled, passed } =
        replay::replay(file, entries, report.settled.last_log_id.clone(), test).await?;
    Ok(Left::Log { state, settled, passed })
}

impl Order {
    /// Refuses an order that comes late or twice, before it disturbs the member.
    pub async fn check<M: Machine>(&self, member: &Member<M>, sender: &Addr) -> Result<(), Refusal> {
        let awaited: Option<u64> = member.link.call(sender, Lane::Control, REPORT_LIMIT, Request::Ticket).await?;
        if awaited != Some(self.ticket) {
            return refuse("nobody waits for this override any more");
        }
        match member.report() {
            Ok(report) if report.leading || !continues(&report.last, &self.last) => refuse(CHANGED),
            _ => Ok(()),
        }
    }

    /// Ends the log with the order's command and voters, in a term that makes it the best log of all.
    pub async fn impose<M: Machine>(self, store: &Store) -> io::Result<()> {
        if !store.read(|held| continues(&held.last(), &self.last)) {
            return Err(io::Error::other(CHANGED));
        }
        if let Some(fallback) = self.fallback {
            found(store, self.voters.clone(), wire::decode::<M>(&fallback)?).await?;
        }
        let (mut log, vote) = (store.read(|held| held.log.clone()), vote_for_nobody(self.term));
        let first = EntryPayload::Normal(Command(self.first.clone()));
        for payload in [first, EntryPayload::Membership(self.voters.into())] {
            log.push(Entry { log_id: LogId::new(vote.leader_id.clone(), log.next_index()), payload });
        }
        log.vote = later_vote(log.vote, Some(vote));
        store.adopt(log).await
    }
}
