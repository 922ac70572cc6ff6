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
        Answer, Checkpoint, Command, ExtentSummary, Ledger, Query, Resends, TeamId, View,
        epoch::{self, Epoch},
        notes::{self, Evidence, Held, Note, Sifted},
        root::{Roster, Standing},
        strays::{Holdings, StraySummary},
    },
    members::Placement,
    tails::{self, team_of},
    write::Notes,
};

const GROUPS_AT_ONCE: usize = 8;
const NODES_AT_ONCE: usize = 16;
const TEAMS_AT_ONCE: usize = 8;

pub struct Plan {
    pub root: Remains<Roster>,
    pub groups: Vec<Group>,
    pub silent: BTreeSet<Addr>,
    /// The nodes whose drains are called off.
    pub recalled: BTreeSet<Addr>,
    /// The batches that the groups list, and no node that answers holds.
    pub missing: u32,
    /// How many of those are strays of an earlier loss, which the leap itself gives up.
    pub missing_strays: u32,
    /// The batches that such nodes hold, and whose commits, if they had any, are lost with the ends of the logs.
    pub unlisted: u32,
    /// What can't be known of their order, as in [`Sifted`].
    pub left_to_clocks: usize,
    pub may_lack_receipts: bool,
}

pub struct Group {
    pub remains: Remains<Ledger>,
    pub source: Source,
    /// It takes the place of the state that is left.
    checkpoint: Option<Arc<Checkpoint>>,
    extents: Vec<ExtentSummary>,
    /// The strays of an earlier loss that still wait.
    unsaved: Vec<StraySummary>,
    /// What it goes on from, unless it has its majority.
    views: BTreeMap<TeamId, View>,
    /// The same as far as it is known to be committed, as its seals are.
    settled: BTreeMap<TeamId, View>,
    seals: BTreeSet<(TeamId, u64)>,
    resends: BTreeMap<TeamId, Resends>,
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
        roll.refuse_other_releases(&silent)?;
        let recalled = if silent.is_empty() { BTreeSet::new() } else { roll.needed_again() };
        let mut plan = Self {
            root,
            groups,
            silent,
            recalled,
            missing: 0,
            missing_strays: 0,
            unlisted: 0,
            left_to_clocks: 0,
            may_lack_receipts: false,
        };
        let damaged = &plan.from(Source::Damaged) - given_up;
        if !damaged.is_empty() {
            return Err(Fault::Final(Error::Invalid(report::damage(&damaged))));
        }
        let journaled = roll.journaled().await?;
        let left = |team, extent| journaled.get(&tails::stream(team, extent)).map_or(0, |&(batches, _)| batches);
        let unsaved = plan.groups.iter().flat_map(|group| &group.unsaved);
        plan.missing_strays = unsaved.map(|strays| strays.batches_from(left(strays.team, strays.extent))).sum();
        plan.missing = plan.missing_strays;
        for held in plan.groups.iter().flat_map(|group| &group.extents) {
            plan.missing += held.batches.saturating_sub(left(held.team, held.extent));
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
        // The root group's copy may be old or lost. Later calls bring only what is newer than the earlier ones have.
        let (mut roster, mut trusted) = (roll.roster.clone(), BTreeSet::new());
        for nodes in Vec::from_iter(&roll.answering).chunks(NODES_AT_ONCE) {
            let call = Notes { batches: Vec::new(), roster_after: Some(roster.version) };
            let replies = try_join_all(Vec::from_iter(nodes.iter().map(|node| parts.cx.call(node, &call)))).await?;
            for (&node, reply) in nodes.iter().zip(replies) {
                trusted.extend(reply.trusts_its_disk.then(|| node.clone()));
                roster = reply.roster.filter(|its| its.version > roster.version).unwrap_or(roster);
            }
        }
        let (holders, copies) = self.possible_holders(parts, &roster);
        let doubted = &holders - &trusted;
        let members = roster.members.iter().filter(|(_, member)| member.standing != Standing::Left);
        let fill_ins = &members.map(|(node, _)| node.clone()).collect::<BTreeSet<_>>() - &trusted;
        let mut sifts = Vec::new();
        for group in &self.groups {
            let teams = group.in_doubt().into_iter();
            sifts.extend(teams.map(|(team, held)| group.sift(parts, team, held, (doubted.clone(), &fill_ins, copies))));
        }
        let sifted: Vec<_> = stream::iter(sifts).buffered(TEAMS_AT_ONCE).try_collect().boxed().await?;
        for (team, Sifted { runs, left_to_clocks, may_lack_receipts }) in sifted {
            let number = parts.ledger.group_of(team);
            let group = &mut self.groups[number as usize];
            self.unlisted += runs.values().flatten().map(|run| run.batches.len() as u32).sum::<u32>();
            self.left_to_clocks += if runs.is_empty() { 0 } else { left_to_clocks };
            self.may_lack_receipts |= may_lack_receipts;
            if !runs.is_empty() && !group.views.contains_key(&team) {
                let mut names = (1..).map(|turn| format!("recovered-{team}-{turn}"));
                let name = names.find(|name| parts.group_of_name(name) == number);
                group.holdings.foundlings.extend(name.map(|name| (team, name)));
            }
            group.holdings.strays.extend(runs.into_iter().map(|(extent, runs)| ((team, extent), runs)));
        }
        Ok(())
    }

    /// The nodes that may have held the last extents, and the fewest that one of those had.
    fn possible_holders(&self, parts: &Parts, roster: &Roster) -> (BTreeSet<Addr>, usize) {
        let copies = Placement::new(roster.clone(), parts.bucket.charter.replicas).replicas;
        let members = || roster.members.iter().filter(|(_, member)| member.standing != Standing::Left);
        let are_enough = members().filter(|(_, member)| member.up && member.profile.roles.ingest).count() >= copies;
        let chosen = members().filter(|(_, member)| member.profile.roles.ingest || !are_enough).map(|(node, _)| node);
        let listed = || self.groups.iter().flat_map(|group| &group.extents).map(|held| &held.replicas);
        let unknown = self.silent.iter().filter(|node| !roster.members.contains_key(node));
        let holders = chosen.chain(listed().flatten()).chain(unknown).cloned().collect();
        (holders, listed().map(Vec::len).fold(copies, usize::min))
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
        let (mut state, settled, passed) = match &remains.left {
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
                    unsaved: ledger.strays_in(group).await?,
                    views: BTreeMap::new(),
                    settled: BTreeMap::new(),
                    seals: BTreeSet::new(),
                    resends: BTreeMap::new(),
                    revoked: BTreeMap::new(),
                    holdings: Holdings::default(),
                });
            }
            Left::Log { state, settled, passed } => (state.clone(), settled.checkpoint().teams, *passed),
            Left::Nothing if !formed => return Err(Fault::unavailable("the seeds have not founded the cluster yet")),
            Left::Nothing => (Ledger::new(group, ledger.group_count), Vec::new(), false),
        };
        read?;
        let source = match (is_whole, passed) {
            (true, false) => Source::Checkpoint,
            (false, _) if formed && (!passed || (given_up && checkpoint.is_some())) => Source::Damaged,
            _ => Source::Log,
        };
        let revoked = checkpoint.as_ref().map(|checkpoint| checkpoint.revoked.clone()).unwrap_or_default();
        let mut settled = Vec::from_iter(settled.into_iter().filter(|_| passed || checkpoint.is_none()));
        settled.extend(checkpoint.iter().flat_map(|checkpoint| checkpoint.teams.clone()));
        settled.sort_by_key(|(view, _)| view.version);
        let settled = settled.into_iter().map(|(view, _)| (view.team, view)).collect();
        let checkpoint = checkpoint.filter(|_| !passed);
        let Checkpoint { teams, resends, .. } = checkpoint.as_deref().map_or_else(|| state.checkpoint(), Clone::clone);
        let unsaved = teams.iter().flat_map(|(view, _)| view.unsaved()).collect();
        let views = teams.into_iter().map(|(view, _)| (view.team, view)).collect();
        let seals = state.unsecured_seals().filter(|_| checkpoint.is_none()).collect();
        let (extents, holdings) = (Vec::new(), Holdings { has_lost_its_end: true, ..Holdings::default() });
        let mut planned =
            Self { remains, source, checkpoint, extents, unsaved, views, settled, seals, resends, revoked, holdings };
        state.apply(planned.leap(Epoch::MAX))?;
        planned.extents = state.extents(None);
        Ok(planned)
    }

    /// A team's view, and the last that is known to be committed.
    fn views_of(&self, team: TeamId) -> (View, View) {
        let [view, settled] = [&self.views, &self.settled].map(|views| views.get(&team).cloned().unwrap_or_default());
        // What came before an earlier leap has been dealt with.
        let settled =
            if settled.epoch() < view.epoch() && self.settled.contains_key(&team) { view.clone() } else { settled };
        (view, settled)
    }

    /// By team, extent and number, the batches that nodes hold and that are not known to be committed. They have no notes yet.
    fn in_doubt(&self) -> BTreeMap<TeamId, BTreeMap<(u64, u32), Held>> {
        let mut teams = BTreeMap::<_, BTreeMap<_, _>>::new();
        let held =
            self.holdings.extents.iter().filter(|(id, _)| self.holdings.has_lost_its_end && !self.seals.contains(id));
        for (&(team, extent), &(batches, _)) in held {
            let (view, settled) = self.views_of(team);
            for (batch, state) in view.in_doubt(&settled, extent, batches) {
                teams.entry(team).or_default().insert((extent, batch), Held { state, note: None, spans: Vec::new() });
            }
        }
        teams.retain(|_, held| held.values().any(|held| matches!(held.state, notes::State::Unlisted { .. })));
        teams
    }

    /// Reads the notes of a team's batches. The `doubted` nodes may lack what they had, and an extent had `copies`.
    /// So may the `fill_ins`, of which no record need say whether they held anything.
    async fn sift(
        &self,
        parts: &Parts,
        team: TeamId,
        mut batches: BTreeMap<(u64, u32), Held>,
        (mut doubted, fill_ins, copies): (BTreeSet<Addr>, &BTreeSet<Addr>, usize),
    ) -> Outcome<(TeamId, Sifted)> {
        let places = Vec::from_iter(batches.keys().copied());
        let runs = places.chunk_by(|a, b| (a.0, a.1 + 1) == *b);
        let runs = runs.map(|run| (tails::stream(team, run[0].0), run[0].1..run[0].1 + run.len() as u32));
        let call = Notes { batches: runs.collect(), roster_after: None };
        let held = self.holdings.extents.range((team, 0)..=(team, u64::MAX));
        // A disk that has a part of a request is no older than that request.
        let mut witnesses = BTreeSet::new();
        for node in BTreeSet::from_iter(held.flat_map(|(_, (_, holders))| holders)) {
            let reply = parts.cx.call(node, &call).await?;
            doubted.extend((!reply.trusts_its_disk).then(|| node.clone()));
            for (stream, batch, note, spans) in reply.notes {
                if let Note::Part { request, .. } = note {
                    witnesses.insert((request.id, node));
                }
                let held = batches.get_mut(&(stream as u64, batch)).ok_or_else(Fault::garbled)?;
                (held.note, held.spans) = (Some(note), spans);
            }
        }
        // A fill-in can have made a majority with a doubted holder, or with others if a holder was away and lacks an extent.
        let is_thin = |extent| self.holdings.extents.get(&(team, extent)).is_none_or(|(_, on)| on.len() < copies);
        if !doubted.is_empty() || places.iter().any(|&(extent, _)| is_thin(extent)) {
            doubted.extend(fill_ins.iter().cloned());
        }
        let minority = copies / 2;
        let (view, settled) = self.views_of(team);
        // Holders have dropped what a checkpoint that can't be read had as sealed.
        let is_sound = self.source != Source::Damaged;
        // A listed copy that nobody holds may have been given up in the lost end, and then called for no receipt.
        let left = |extent| self.holdings.extents.get(&(team, extent)).map_or(0, |&(batches, _)| batches);
        let has_all_listed = self.extents.iter().all(|it| it.team != team || left(it.extent) >= it.batches);
        let evidence = Evidence {
            sequence: view.sequence,
            settled: view.segments.values().map(|sealed| sealed.segment.last_saved).fold(settled.sequence, u64::max),
            resent: self.resends.get(&team).map_or(0, |resends| resends.unnamed_through),
            revoked: self.revoked.get(&team).iter().flat_map(|keys| keys.iter().map(notes::tag)).collect(),
            would_be_whole: |request| {
                is_sound && doubted.iter().filter(|&node| !witnesses.contains(&(request, node))).count() <= minority
            },
            has_all_receipts: is_sound && has_all_listed && doubted.len() <= minority,
        };
        Ok((team, notes::sift(&batches, &evidence)))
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
