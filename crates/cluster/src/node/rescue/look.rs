//! Decides what each group goes on from, by reading its copies and its checkpoint. Nothing here changes anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidewrack_engine::Class;
use tidewrack_mesh::{
    Addr,
    raft::{Left, Machine, Remains},
};

use super::{
    Parts, report,
    roll::{Held, Roll},
};
use crate::{
    Error,
    base::fault::{Fault, Outcome},
    bucket::sound,
    found::{self, Committed, Doubtful, Evidence, Sifted, Terms},
    ledger::{
        Answer, Checkpoint, Command, ExtentSummary, Holdings, Ledger, Query, TeamId, View,
        epoch::{self, Epoch},
        root::Roster,
        v4::Unsaved,
    },
    tails::{self, team_of},
};

const GROUPS_AT_ONCE: usize = 8;
const TEAMS_AT_ONCE: usize = 8;

pub struct Plan {
    pub root: Remains<Roster>,
    pub groups: Vec<Group>,
    pub silent: BTreeSet<Addr>,
    /// The nodes whose drains are called off.
    pub recalled: BTreeSet<Addr>,
    /// The batches that the groups list, and no node that answers holds.
    pub missing: u32,
    /// How many of those are damaged, and not just absent.
    pub holes: usize,
    /// How many of those are format 4's strays, which the leap itself gives up.
    pub missing_strays: u32,
    /// By team, the spans that such nodes hold, and whose commits, if they had any, are lost with the ends of the logs.
    /// Also those that are committed, and lie behind a hole.
    pub doubtful: BTreeMap<TeamId, Sifted>,
    /// For the teams that give up batches, the held copies that may have lost to those.
    pub losers: BTreeMap<TeamId, Sifted>,
    /// The teams that get back a longer retention, of which only receipts are left.
    pub lengthened: BTreeSet<String>,
    /// By stream.
    pub journaled: BTreeMap<u128, Held>,
}

pub struct Group {
    pub remains: Remains<Ledger>,
    pub source: Source,
    /// It takes the place of the state that is left.
    checkpoint: Option<Arc<Checkpoint>>,
    extents: Vec<ExtentSummary>,
    unsaved: Vec<Unsaved>,
    /// What it goes on from, unless it has its majority.
    views: BTreeMap<TeamId, View>,
    /// The same as far as it is known to be committed, as its seals are.
    settled: BTreeMap<TeamId, View>,
    seals: BTreeSet<(TeamId, u64)>,
    /// The keys that its checkpoint has as revoked. A log's end may have revocations that were never committed.
    revoked: BTreeMap<TeamId, crate::ledger::Revoked>,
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
        // The bucket may have lost that record, and only the root's leader writes it again.
        let formed = parts.has_formed().is_ok() || parts.bucket.charter.is_formed(parts.cx.engine.store()).await?;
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
        let (doubtful, losers, lengthened, journaled) = Default::default();
        let mut plan = Self {
            root,
            groups,
            silent,
            recalled,
            missing: 0,
            holes: 0,
            missing_strays: 0,
            doubtful,
            losers,
            lengthened,
            journaled,
        };
        let damaged = &plan.from(Source::Damaged) - given_up;
        if !damaged.is_empty() {
            return Err(Fault::Final(Error::Invalid(report::damage(&damaged))));
        }
        let journaled = roll.journaled().await?;
        let nothing = Held::default();
        let left = |team, extent| journaled.get(&tails::stream(team, extent)).unwrap_or(&nothing);
        let unsaved = plan.groups.iter().flat_map(|group| &group.unsaved);
        let is_missing = unsaved.flat_map(|it| it.batches.iter().map(|&batch| batch >= left(it.team, it.extent).end));
        plan.missing_strays = is_missing.map(u32::from).sum();
        plan.missing = plan.missing_strays;
        let mut bereft = BTreeSet::new();
        for held in plan.groups.iter().flat_map(|group| &group.extents) {
            let missing = left(held.team, held.extent).missing(held.batches);
            plan.missing += missing;
            plan.holes += left(held.team, held.extent).holes.range(..held.batches).count();
            bereft.extend((missing > 0).then_some(held.team));
        }
        for (&stream, held) in &journaled {
            let group = &mut plan.groups[parts.ledger.group_of(team_of(stream)) as usize];
            group.holdings.extents.insert((team_of(stream), stream as u64), (held.end, held.holders.clone()));
        }
        plan.sift(parts).boxed().await?;
        let sifts = Vec::from_iter(bereft.into_iter().map(|team| {
            let group = &plan.groups[parts.ledger.group_of(team) as usize];
            group.sift_committed(parts, team, plan.doubtful.remove(&team).unwrap_or_default(), &journaled)
        }));
        let sifted: Vec<_> = stream::iter(sifts).buffered(TEAMS_AT_ONCE).try_collect().boxed().await?;
        for (team, doubtful, losers) in sifted {
            plan.doubtful.extend((!doubtful.wanted.is_empty()).then_some((team, doubtful)));
            plan.losers.insert(team, losers);
        }
        plan.journaled = journaled;
        Ok(plan)
    }

    async fn sift(&mut self, parts: &Parts) -> Outcome<()> {
        let mut sifts = Vec::new();
        for group in self.groups.iter().filter(|group| group.holdings.has_lost_its_end) {
            let teams = BTreeSet::from_iter(group.holdings.extents.keys().map(|&(team, _)| team));
            sifts.extend(teams.into_iter().map(|team| group.sift(parts, team)));
        }
        self.doubtful = stream::iter(sifts).buffered(TEAMS_AT_ONCE).try_collect().boxed().await?;
        for (&team, sifted) in &self.doubtful {
            let group = &mut self.groups[parts.ledger.group_of(team) as usize];
            self.lengthened.extend(sifted.longer.as_ref().and_then(|terms| group.lengthen(team, terms)));
        }
        self.doubtful.retain(|_, sifted| !sifted.wanted.is_empty());
        for &team in self.doubtful.keys() {
            let number = parts.ledger.group_of(team);
            let group = &mut self.groups[number as usize];
            if !group.views.contains_key(&team) {
                let mut names = (1..).map(|turn| format!("recovered-{team}-{turn}"));
                let name = names.find(|name| parts.group_of_name(name) == number);
                group.holdings.names.extend(name.map(|name| (team, name)));
            }
        }
        Ok(())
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
        let Checkpoint { teams, .. } = checkpoint.as_deref().map_or_else(|| state.checkpoint(), Clone::clone);
        let unsaved = teams.iter().flat_map(|(view, _)| view.unsaved_strays()).collect();
        let views = teams.into_iter().map(|(view, _)| (view.team, view)).collect();
        let seals = state.unsecured_seals().filter(|_| checkpoint.is_none()).collect();
        let (extents, holdings) = (Vec::new(), Holdings { has_lost_its_end: true, ..Holdings::default() });
        let mut planned =
            Self { remains, source, checkpoint, extents, unsaved, views, settled, seals, revoked, holdings };
        state.apply(planned.leap(Epoch::MAX))?;
        planned.extents = state.extents(None);
        Ok(planned)
    }

    /// Reads the notes of the team's batches that nodes hold and that are not known to be committed, and judges by those.
    async fn sift(&self, parts: &Parts, team: TeamId) -> Outcome<(TeamId, Sifted)> {
        let [view, settled] = [&self.views, &self.settled].map(|views| views.get(&team).cloned().unwrap_or_default());
        let mut batches = Doubtful::new();
        for (extent, (held, holders)) in self.holdings.of(team).filter(|&(id, _)| !self.seals.contains(&(team, id))) {
            let states = found::doubtful(&view, &settled, extent, *held);
            batches.extend(found::with_notes(&parts.cx, (team, extent), states, holders).await?);
        }
        let committed = settled.sequence.max(epoch::start(view.epoch()));
        let evidence = Evidence {
            loss: view.epoch() + 1,
            sequence: view.sequence,
            view: view.clone(),
            settled: view.layout.segments.values().map(|sealed| sealed.segment.last_saved).fold(committed, u64::max),
            has_most_logs: self.source == Source::Log && self.remains.has_most_logs,
            revoked: self
                .revoked
                .get(&team)
                .iter()
                .flat_map(|keys| keys.iter().map(|(key, ())| found::tag(key)))
                .collect(),
        };
        let work = parts.cx.engine.work(team, Class::Upkeep);
        Ok((team, work.run(async move { found::sift(batches, &evidence) }).await))
    }

    /// For a team that gives up batches: adds the copies behind holes to the `doubtful` ones, and returns those and its losers.
    async fn sift_committed(
        &self,
        parts: &Parts,
        team: TeamId,
        doubtful: Sifted,
        journaled: &BTreeMap<u128, Held>,
    ) -> Outcome<(TeamId, Sifted, Sifted)> {
        let takes_writes = self.source == Source::Majority;
        let view = match takes_writes {
            true => View::clone(&parts.views.latest(team).await?.view),
            false => self.views.get(&team).cloned().unwrap_or_default(),
        };
        let whole = |id| journaled.get(&tails::stream(team, id)).map_or(0, Held::whole);
        let (committed, mut batches) = (Committed::of(&view, &doubtful, whole), Doubtful::new());
        for (id, (held, holders)) in self.holdings.of(team) {
            batches.extend(found::with_notes(&parts.cx, (team, id), committed.batches(id, *held), holders).await?);
        }
        let sift =
            async move { (team, committed.cut_off(&batches, doubtful, takes_writes), committed.losers(&batches)) };
        Ok(parts.cx.engine.work(team, Class::Upkeep).run(sift).await)
    }

    /// Has a team go on with a longer retention, and returns its name. The first tick would expire spans by the old one, so
    /// the leap itself must bring it, in a checkpoint. If need be, that is made of the log's end.
    fn lengthen(&mut self, team: TeamId, terms: &Terms) -> Option<String> {
        if let (None, Left::Log { state, .. }) = (&self.checkpoint, &self.remains.left) {
            self.checkpoint = Some(Arc::new(state.checkpoint()));
        }
        let (view, _) = Arc::make_mut(self.checkpoint.as_mut()?).teams.iter_mut().find(|(it, _)| it.team == team)?;
        terms.lengthen(Arc::make_mut(&mut view.settings), view.sequence);
        Some(view.settings.name.clone())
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
        let holdings = match self.source {
            Source::Majority => self.holdings.clone(),
            _ => Holdings { extents: self.holdings.extents.clone(), ..Holdings::default() },
        };
        Command::GoOn { epoch, checkpoint: None, holdings: Arc::new(holdings) }
    }
}
