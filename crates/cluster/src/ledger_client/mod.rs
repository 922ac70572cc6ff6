//! A node's way to the ledger: the Raft groups that it hosts, and proposals and queries to any group.

mod clean_stop;
mod common;
mod memory;

use std::{io, sync::Arc};

pub use clean_stop::copies::check_copy;
use futures::future::try_join_all;
use tidewrack_mesh::{
    Addr, Disk,
    raft::{Groups, Options},
};

use crate::{
    base::{
        Context,
        fault::{Fault, Outcome},
        peer::Service,
    },
    bucket::{Bucket, voters::Voters},
    ledger::{
        Answer, Command, Done, ExtentSummary, Ledger, Query, Refusal, TeamCommand, TeamId, View,
        revision::{Revision, Subject},
        root::Roster,
        v4::Unsaved,
    },
};

pub struct LedgerClient {
    cx: Arc<Context>,
    disk: Arc<dyn Disk>,
    bucket: Arc<Bucket>,
    /// The root group, whose number is 0.
    pub root: Groups<Roster>,
    /// The teams' groups, numbered from 0 up to `group_count`.
    pub groups: Groups<Ledger>,
    pub group_count: u32,
    pub root_voters: Arc<Voters>,
    pub group_voters: Arc<Voters>,
    spending: clean_stop::Spending,
}

impl LedgerClient {
    /// Reopens the groups on this node's disk, without waiting for their other voters.
    pub async fn open(cx: Arc<Context>, disk: &Arc<dyn Disk>, bucket: &Arc<Bucket>) -> io::Result<Self> {
        let witness = |of_root| Arc::new(Voters { bucket: bucket.clone(), store: cx.engine.store().clone(), of_root });
        let [root_voters, group_voters] = [true, false].map(witness);
        let options =
            |witness: &Arc<Voters>| Options { log_bytes: cx.config.ledger_log_bytes, witness: Some(witness.clone()) };
        let [root, groups] = [Service::RootGroup, Service::TeamGroups].map(|service| service.number(cx.cluster));
        let (root, groups) = futures::try_join!(
            Groups::open_with(disk.folder("root"), cx.network.clone(), root, cx.random.number(), options(&root_voters)),
            Groups::open_with(
                disk.folder("ledger"),
                cx.network.clone(),
                groups,
                cx.random.number(),
                options(&group_voters)
            ),
        )?;
        let (disk, bucket, group_count) = (disk.clone(), bucket.clone(), bucket.charter.groups);
        Ok(Self {
            cx,
            disk,
            bucket,
            root,
            groups,
            group_count,
            root_voters,
            group_voters,
            spending: Default::default(),
        })
    }

    pub fn start(self: &Arc<Self>) {
        self.cx.tasks.keep_running(clean_stop::resume(self.clone()));
        self.cx.tasks.keep_running(memory::make_room(self.clone()));
    }

    pub fn group_of(&self, team: TeamId) -> u32 {
        team % self.group_count
    }

    pub async fn propose(&self, team: TeamId, command: TeamCommand) -> Outcome<Done> {
        self.propose_with_repeats(team, command).await.0
    }

    /// Also tells whether the command was sent more than once, so that a copy may still be applied after the outcome.
    pub async fn propose_with_repeats(&self, team: TeamId, command: TeamCommand) -> (Outcome<Done>, bool) {
        match self.groups.propose_with_repeats(self.group_of(team), Command::Team(team, command)).await {
            Ok((outcome, is_repeated)) => (outcome.map_err(Fault::from), is_repeated),
            Err(unavailable) => (Err(unavailable.into()), true),
        }
    }

    /// Proposes a step of a duty that covers many teams. For a team that has been deleted there is nothing left to do.
    pub async fn tend(&self, team: TeamId, command: TeamCommand) -> Outcome<()> {
        match self.propose(team, command).await {
            Ok(_) | Err(Fault::Ledger(Refusal::NoTeam)) => Ok(()),
            Err(fault) => Err(fault),
        }
    }

    /// Proposes a command that does nothing once its subject is no longer as it was `seen`.
    pub async fn propose_at(
        &self,
        team: TeamId,
        subject: Subject,
        seen: Revision,
        command: TeamCommand,
    ) -> Outcome<Done> {
        let command = Command::At { subject, seen, command: Box::new(Command::Team(team, command)) };
        Ok(self.groups.propose(self.group_of(team), command).await??)
    }

    /// Proposes a command that numbers something.
    pub async fn propose_new(&self, team: TeamId, command: TeamCommand) -> Outcome<u64> {
        let Done::Id(id) = self.propose(team, command).await? else { return Err(Fault::garbled()) };
        Ok(id)
    }

    /// Asks a group's leader. The answer reflects every command that was acknowledged before the call.
    pub async fn query(&self, group: u32, query: Query) -> Outcome<Answer> {
        match query.is_routine() {
            true => Ok(self.groups.query_patiently(group, query).await??),
            false => Ok(self.groups.query(group, query).await??),
        }
    }

    /// Asks every group at once.
    pub async fn query_all(&self, query: Query) -> Outcome<Vec<Answer>> {
        try_join_all((0..self.group_count).map(|group| self.query(group, query.clone()))).await
    }

    /// Every group's extents, or those of one holder.
    pub async fn extents(&self, holder: Option<Addr>) -> Outcome<Vec<ExtentSummary>> {
        let each = try_join_all((0..self.group_count).map(|group| self.extents_in(group, holder.clone()))).await?;
        Ok(each.into_iter().flatten().collect())
    }

    pub async fn extents_in(&self, group: u32, holder: Option<Addr>) -> Outcome<Vec<ExtentSummary>> {
        let Answer::Extents(extents) = self.query(group, Query::Extents { holder }).await? else {
            return Err(Fault::garbled());
        };
        Ok(extents)
    }

    /// Those of an unfinished recovery of format 4.
    pub async fn strays(&self) -> Outcome<Vec<Unsaved>> {
        Ok(try_join_all((0..self.group_count).map(|group| self.strays_in(group))).await?.concat())
    }

    pub async fn strays_in(&self, group: u32) -> Outcome<Vec<Unsaved>> {
        let Answer::Strays(strays) = self.query(group, Query::Strays).await? else { return Err(Fault::garbled()) };
        Ok(strays)
    }

    /// The views of a group's teams, or none if this node doesn't lead it.
    pub fn led_views(&self, group: u32) -> Vec<View> {
        self.groups
            .leading(group)
            .map_or_else(Vec::new, |ledger| ledger.views().map(|(view, _)| view.clone()).collect())
    }
}
