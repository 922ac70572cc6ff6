//! Decides what each group goes on from, by reading its copies and its checkpoint. Nothing here changes anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidewrack_mesh::{
    Addr,
    raft::{Left, Machine, Remains},
};

use super::{Parts, report, roll::Roll};
use crate::{
    Error,
    base::fault::{Fault, Outcome},
    bucket::sound,
    ledger::{
        Answer, Checkpoint, Command, ExtentSummary, Ledger, Query, TeamId, View,
        epoch::{self, Epoch},
        root::Roster,
        strays::Holdings,
    },
    tails::{self, team_of},
};

const GROUPS_AT_ONCE: usize = 8;

pub struct Plan {
    pub root: Remains<Roster>,
    pub groups: Vec<Group>,
    pub silent: BTreeSet<Addr>,
    /// The batches that the groups list, and no node that answers holds.
    pub missing: u32,
    /// The batches that such nodes hold, and whose commits, if they had any, are lost with the ends of the logs.
    pub unlisted: u32,
}

pub struct Group {
    pub remains: Remains<Ledger>,
    pub source: Source,
    /// It takes the place of the state that is left.
    checkpoint: Option<Arc<Checkpoint>>,
    extents: Vec<ExtentSummary>,
    /// What it goes on from, unless it has its majority.
    views: BTreeMap<TeamId, View>,
    pub holdings: Holdings,
}

/// What a group goes on from.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    Majority,
    Log,
    Checkpoint,
    /// Whatever is left, though the newest checkpoint may have had more and can't be read.
    Damaged,
}

impl Plan {
    /// Fails at a checkpoint that is needed and can't be read, unless its group is `given_up`.
    pub async fn make(parts: &Parts, roll: &mut Roll<'_>, given_up: &BTreeSet<u32>) -> Outcome<Self> {
        let formed = parts.bucket.charter.is_formed(parts.cx.engine.store()).await?;
        let (root, groups) = loop {
            let root = roll.inspect_root().await?;
            let look = |group| Group::look(parts, &roll.answering, group, formed, given_up.contains(&group));
            let looks = Vec::from_iter((0..parts.ledger.group_count).map(look));
            let groups: Vec<_> = stream::iter(looks).buffered(GROUPS_AT_ONCE).try_collect().boxed().await?;
            let mut named = BTreeSet::new();
            for group in &groups {
                named
                    .extend(group.extents.iter().flat_map(|held| &held.replicas).chain(&group.remains.voters).cloned());
            }
            if !roll.ask(named).await {
                break (root, groups);
            }
        };
        let silent = roll.silent(groups.iter().flat_map(|group| &group.remains.voters).chain(&root.voters));
        let mut plan = Self { root, groups, silent, missing: 0, unlisted: 0 };
        let damaged = &plan.from(Source::Damaged) - given_up;
        if !damaged.is_empty() {
            return Err(Fault::Final(Error::Invalid(report::damage(&damaged))));
        }
        let journaled = roll.journaled().await?;
        for held in plan.groups.iter().flat_map(|group| &group.extents) {
            let left = journaled.get(&tails::stream(held.team, held.extent));
            plan.missing += held.batches.saturating_sub(left.map_or(0, |&(batches, _)| batches));
        }
        for (stream, held) in journaled {
            let (team, number) = (team_of(stream), parts.ledger.group_of(team_of(stream)));
            let group = &mut plan.groups[number as usize];
            if group.holdings.has_lost_its_end {
                plan.unlisted += group.unlisted(team, stream as u64, held.0);
                if !group.views.contains_key(&team) {
                    let mut names = (1..).map(|turn| format!("recovered-{team}-{turn}"));
                    let name = names.find(|name| parts.group_of_name(name) == number);
                    group.holdings.foundlings.extend(name.map(|name| (team, name)));
                }
            }
            group.holdings.extents.insert((team, stream as u64), held);
        }
        Ok(plan)
    }

    /// The groups that go on from a source.
    pub fn from(&self, source: Source) -> BTreeSet<u32> {
        (0..).zip(&self.groups).filter(|(_, group)| group.source == source).map(|(number, _)| number).collect()
    }
}

impl Group {
    async fn look(parts: &Parts, nodes: &BTreeSet<Addr>, group: u32, formed: bool, given_up: bool) -> Outcome<Self> {
        let (store, charter, ledger) = (parts.cx.engine.store(), &parts.bucket.charter, &parts.ledger);
        let newest = charter.checkpoints(store, group).await?.pop();
        // A working group needs none, and may be replacing it.
        let read = sound(charter.newest_checkpoint(store, group).await).map(|checkpoint| checkpoint.map(Arc::new));
        let checkpoint = read.clone().ok().flatten();
        let is_whole = checkpoint.as_ref().is_some_and(|checkpoint| Some(checkpoint.durable) >= newest);
        let wanted = checkpoint.clone().filter(|_| is_whole || given_up);
        let covers = move |state: &Ledger, committed| match &wanted {
            Some(checkpoint) => state.has_reached(checkpoint, committed),
            None => newest.is_some_and(|number| state.has_counted_to(number, committed)),
        };
        let remains = ledger.groups.inspect(group, nodes, covers).await?;
        let (mut state, passed) = match &remains.left {
            Left::Working => {
                // Its leap would carry it past the checkpoint, which would then be deleted.
                if !matches!(ledger.query(group, Query::Durable).await?, Answer::Durable(now) if Some(now) >= newest) {
                    return Err(Fault::unavailable(format!(
                        "ledger group {group} is about to find that its log is old"
                    )));
                }
                let extents = ledger.extents_in(group, None).await?;
                return Ok(Self {
                    remains,
                    source: Source::Majority,
                    checkpoint: None,
                    extents,
                    views: BTreeMap::new(),
                    holdings: Holdings::default(),
                });
            }
            Left::Log { state, passed } => (state.clone(), *passed),
            Left::Nothing if !formed => return Err(Fault::unavailable("the seeds have not founded the cluster yet")),
            Left::Nothing => (Ledger::new(group, ledger.group_count), false),
        };
        read?;
        let source = match (is_whole, passed) {
            (true, false) => Source::Checkpoint,
            (false, _) if formed && (!passed || (given_up && checkpoint.is_some())) => Source::Damaged,
            _ => Source::Log,
        };
        let checkpoint = checkpoint.filter(|_| !passed);
        let teams = checkpoint.as_ref().map_or_else(|| state.checkpoint().teams, |checkpoint| checkpoint.teams.clone());
        let views = teams.into_iter().map(|(view, _)| (view.team, view)).collect();
        let holdings = Holdings { has_lost_its_end: true, ..Holdings::default() };
        let mut planned = Self { remains, source, checkpoint, extents: Vec::new(), views, holdings };
        state.apply(planned.leap(Epoch::MAX))?;
        planned.extents = state.extents(None);
        Ok(planned)
    }

    /// How many of an extent's first `batches` the group knows nothing of.
    fn unlisted(&self, team: TeamId, extent: u64, batches: u32) -> u32 {
        let runs = self.views.get(&team).map(|view| view.unlisted(extent, batches));
        runs.map_or(batches, |runs| runs.iter().map(|(run, _)| run.end - run.start).sum())
    }

    /// The command that the group goes on with.
    pub fn leap(&self, epoch: Epoch) -> Command {
        // A log may have counted further than the checkpoint, with entries that were never committed.
        let outranking = |checkpoint: &Arc<Checkpoint>| {
            let mut checkpoint = Checkpoint::clone(checkpoint);
            epoch::advance(&mut checkpoint.durable, epoch);
            checkpoint.durable -= 1;
            checkpoint
        };
        let checkpoint = self.checkpoint.as_ref().map(outranking);
        Command::GoOn { epoch, checkpoint, holdings: Arc::new(self.holdings.clone()) }
    }

    /// The same if it turns out to have its majority.
    pub fn leap_intact(&self, epoch: Epoch) -> Command {
        let holdings = Holdings { extents: self.holdings.extents.clone(), ..Holdings::default() };
        Command::GoOn { epoch, checkpoint: None, holdings: Arc::new(holdings) }
    }
}
