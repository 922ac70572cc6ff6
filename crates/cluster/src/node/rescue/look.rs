//! Decides what each group goes on from, by reading its copies and its checkpoint. Nothing here changes anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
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
        notes::{self, Evidence, Note, Unlisted},
        root::{Roster, Standing},
        strays::Holdings,
    },
    members::Placement,
    tails::{self, team_of},
    write::Notes,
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
    /// The keys that its checkpoint has as revoked. A log's end may have revocations that were never committed.
    revoked: BTreeMap<TeamId, Arc<BTreeSet<[u8; 32]>>>,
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
            let group = &mut plan.groups[parts.ledger.group_of(team_of(stream)) as usize];
            group.holdings.extents.insert((team_of(stream), stream as u64), held);
        }
        plan.find_strays(parts, roll).boxed().await?;
        Ok(plan)
    }

    /// Reads the notes of the batches that nothing lists, and keeps those that may have been acknowledged.
    async fn find_strays(&mut self, parts: &Parts, roll: &Roll<'_>) -> Outcome<()> {
        let mut teams = BTreeMap::from_iter(self.groups.iter().flat_map(Group::unlisted));
        let mut asked = Vec::new();
        for (&team, batches) in &teams {
            let places = Vec::from_iter(batches.keys().copied());
            let runs = places.chunk_by(|a, b| (a.0, a.1 + 1) == *b);
            asked.extend(runs.map(|run| (tails::stream(team, run[0].0), run[0].1..run[0].1 + run.len() as u32)));
        }
        let call = Notes(asked);
        let replies =
            try_join_all(Vec::from_iter(roll.answering.iter().map(|node| parts.cx.call(node, &call)))).await?;
        // A disk that has a part of a request is no older than that request.
        let (mut trusted, mut witnesses) = (BTreeSet::new(), BTreeSet::new());
        for (node, reply) in roll.answering.iter().zip(replies) {
            trusted.extend(reply.trusts_its_disk.then_some(node));
            for (stream, batch, note) in reply.notes {
                if let Note::Part { request, .. } = note {
                    witnesses.insert((request.id, node));
                }
                let unlisted = teams.get_mut(&team_of(stream)).and_then(|team| team.get_mut(&(stream as u64, batch)));
                unlisted.ok_or_else(Fault::garbled)?.note = Some(note);
            }
        }
        let (holders, minority) = self.possible_holders(parts, &roll.roster);
        let doubted = Vec::from_iter(holders.iter().filter(|node| !trusted.contains(node)));
        for (team, batches) in teams {
            let number = parts.ledger.group_of(team);
            let group = &mut self.groups[number as usize];
            // Holders have dropped what a checkpoint that can't be read had as sealed.
            let is_sound = group.source != Source::Damaged;
            let evidence = Evidence {
                sequence: group.views.get(&team).map_or(0, |view| view.sequence),
                revoked: group.revoked.get(&team).iter().flat_map(|keys| keys.iter().map(notes::tag)).collect(),
                would_be_whole: |request| {
                    is_sound
                        && doubted.iter().filter(|&&node| !witnesses.contains(&(request, node))).count() <= minority
                },
            };
            let strays = notes::sift(&batches, evidence);
            self.unlisted += strays.values().flatten().map(|run| run.batches.len() as u32).sum::<u32>();
            if !strays.is_empty() && !group.views.contains_key(&team) {
                let mut names = (1..).map(|turn| format!("recovered-{team}-{turn}"));
                let name = names.find(|name| parts.group_of_name(name) == number);
                group.holdings.foundlings.extend(name.map(|name| (team, name)));
            }
            group.holdings.strays.extend(strays.into_iter().map(|(extent, runs)| ((team, extent), runs)));
        }
        Ok(())
    }

    /// The nodes that may have held the last extents, and how many of them are too few for an acknowledgment.
    fn possible_holders(&self, parts: &Parts, roster: &Roster) -> (BTreeSet<Addr>, usize) {
        let copies = Placement::new(roster.clone(), parts.bucket.charter.replicas).replicas;
        let members = || roster.members.iter().filter(|(_, member)| member.standing != Standing::Left);
        let are_enough = members().filter(|(_, member)| member.up && member.profile.roles.ingest).count() >= copies;
        let chosen = members().filter(|(_, member)| member.profile.roles.ingest || !are_enough).map(|(node, _)| node);
        let listed = || self.groups.iter().flat_map(|group| &group.extents).map(|held| &held.replicas);
        let unknown = self.silent.iter().filter(|node| !roster.members.contains_key(node));
        let holders = chosen.chain(listed().flatten()).chain(unknown).cloned().collect();
        (holders, listed().map(Vec::len).fold(copies, usize::min) / 2)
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
                    revoked: BTreeMap::new(),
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
        let revoked = checkpoint.as_ref().map(|checkpoint| checkpoint.revoked.clone()).unwrap_or_default();
        let checkpoint = checkpoint.filter(|_| !passed);
        let teams = checkpoint.as_ref().map_or_else(|| state.checkpoint().teams, |checkpoint| checkpoint.teams.clone());
        let views = teams.into_iter().map(|(view, _)| (view.team, view)).collect();
        let holdings = Holdings { has_lost_its_end: true, ..Holdings::default() };
        let mut planned = Self { remains, source, checkpoint, extents: Vec::new(), views, revoked, holdings };
        state.apply(planned.leap(Epoch::MAX))?;
        planned.extents = state.extents(None);
        Ok(planned)
    }

    /// By team, extent and number, the batches that nodes hold and whose commits may be lost. They have no notes yet.
    fn unlisted(&self) -> BTreeMap<TeamId, BTreeMap<(u64, u32), Unlisted>> {
        let mut teams = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (&(team, extent), &(batches, _)) in self.holdings.extents.iter().filter(|_| self.holdings.has_lost_its_end)
        {
            let unknown = View::default();
            for (batch, presumed) in self.views.get(&team).unwrap_or(&unknown).unlisted(extent, batches) {
                teams.entry(team).or_default().insert((extent, batch), Unlisted { note: None, presumed });
            }
        }
        teams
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
