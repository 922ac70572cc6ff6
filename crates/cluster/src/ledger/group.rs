//! A team group's state machine, and the part of it that is checkpointed to the object store.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, raft::Machine};

use super::{
    Answer, Change, Command, Done, ExtentSummary, Holdings, Query, Refusal, TeamCommand, TeamId, Tick, View,
    account::{Account, Deleted, Resends, Revoked},
    accounts::Accounts,
    allowance::Terms,
    commit::Context,
    common::Common,
    epoch::{self, Epoch},
    object_maker,
    policy::{self, Caps},
    removals::{Removals, Removed},
    room::Records,
};
use crate::TeamStatus;

/// How long the names of replaced objects are kept for the collector. What it misses, a sweep of the bucket finds.
pub const RETIRED_MS: u64 = 5 * 60_000;
/// So many ids of deleted traces take the memory of one identity.
pub(super) const DELETED_PER_IDENTITY: u64 = 6;
/// In logs of format 2, which set no room, a group's deleted ids may be so many times its allowance.
const DELETED_WITHOUT_ROOM: u64 = 8;

/// The state of one team group. Cloning it is cheap.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub(super) group: u32,
    pub(super) groups: u32,
    pub epoch: Epoch,
    /// Milliseconds of ticks.
    pub clock: u64,
    /// Counts the changes that a checkpoint must cover.
    pub durable: u64,
    /// Counts the times that a job may have left objects behind.
    pub abandoned: u64,
    /// Objects that swaps replaced, with the clock at that time.
    pub retired: Arc<VecDeque<(u64, u128)>>,
    /// How many identities and marks a team may hold.
    pub allowance: u64,
    pub(super) names: Arc<BTreeMap<String, (TeamId, u64)>>,
    pub(super) accounts: Accounts,
    /// The bound on its lasting records, once a leader has set one.
    #[serde(with = "tidewrack_index::stored::since_3")]
    pub room: Option<Records>,
    /// Which holders are enough, once a node has said so.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub(super) rule: Option<Arc<super::rule::Rule>>,
    /// Objects that a late upload may bring back, with the clock when their jobs ended.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub may_return: Arc<VecDeque<(u64, u128)>>,
    /// The newest checkpoint that a leader has reported to be in the bucket.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub secured: Option<u64>,
    /// The seals since then.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub(super) unsecured: Vec<Arc<super::unsecured::Unsecured>>,
    /// The last epoch of a [`Command::Forgo`].
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub forgone: Epoch,
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub(super) common: Common,
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub terms: Option<Terms>,
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub calendar: super::calendar::Calendar,
    /// Oldest first.
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub(super) successions: Arc<VecDeque<Arc<super::successions::Succession>>>,
    #[serde(skip)]
    pub(super) removals: Removals,
}

/// What a cluster can be rebuilt from.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub durable: u64,
    pub teams: Vec<(View, Deleted)>,
    /// The hashes of the keys that were revoked, for the teams that have any.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub revoked: BTreeMap<TeamId, Revoked>,
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub resends: BTreeMap<TeamId, Resends>,
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub common: Common,
    /// The seals whose segments had not been seen beside an earlier one.
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub seals: Vec<super::unsecured::Unsecured>,
}

impl Ledger {
    pub fn new(group: u32, groups: u32) -> Self {
        Self { group, groups, allowance: u64::MAX, ..Self::default() }
    }

    /// The state that a checkpoint holds. Extents' bytes were with their replicas, so they are given up.
    pub fn restored(group: u32, groups: u32, epoch: Epoch, checkpoint: Option<Checkpoint>) -> Self {
        let mut ledger = Self::new(group, groups);
        ledger.leap(epoch, checkpoint, &Holdings::default());
        for ExtentSummary { team, extent, .. } in ledger.extents(None) {
            ledger.edit(team, |account| account.give_up(extent, 0));
        }
        ledger
    }

    fn leap(&mut self, epoch: Epoch, checkpoint: Option<Checkpoint>, holdings: &Holdings) {
        if let Some(checkpoint) = checkpoint.filter(|checkpoint| checkpoint.durable > self.durable) {
            *self = Self {
                durable: checkpoint.durable,
                clock: self.clock,
                rule: self.rule.take(),
                calendar: self.calendar,
                common: checkpoint.common,
                ..Self::new(self.group, self.groups)
            };
            self.recall_seals(checkpoint.seals, holdings);
            for (view, deleted) in checkpoint.teams {
                if !view.settings.deleted {
                    Arc::make_mut(&mut self.names).insert(view.settings.name.clone(), (view.team, 0));
                }
                let mut account = Account::restored(view, deleted);
                account.revoked = checkpoint.revoked.get(&account.view.team).cloned().unwrap_or_default();
                account.recall(checkpoint.resends.get(&account.view.team).cloned().unwrap_or_default());
                self.accounts.insert(account.view.team, Arc::new(account));
            }
        }
        self.accounts.recall();
        self.take_in(holdings);
        self.accounts.values_mut().for_each(|account| Arc::make_mut(account).leap(epoch));
        self.epoch = epoch;
        self.removals = Removals::default();
        self.abandoned += 1;
        epoch::advance(&mut self.durable, epoch);
    }

    pub fn checkpoint(&self) -> Checkpoint {
        let teams = self.accounts.every().map(|(_, account)| (account.view.clone(), account.deleted.clone()));
        let revoked = self.accounts.iter().map(|(&team, account)| (team, account.revoked.clone()));
        let revoked = revoked.filter(|(_, keys)| keys.len() > 0).collect();
        let resends = self.accounts.iter().map(|(&team, account)| (team, account.resends()));
        let resends = resends.filter(|(_, resends)| *resends != Resends::default()).collect();
        Checkpoint {
            durable: self.durable,
            teams: teams.collect(),
            revoked,
            resends,
            common: self.common.clone(),
            seals: self.seals_to_store(),
        }
    }

    /// Each team's view, and how many identities and marks it holds.
    pub fn views(&self) -> impl Iterator<Item = (&View, u64)> {
        let living = self.accounts.values().filter(|account| !account.view.settings.deleted);
        living.map(|account| (&account.view, account.held()))
    }

    /// A team's last sequence number. That of a deleted team is past all.
    pub fn sequence_of(&self, team: TeamId) -> u64 {
        self.accounts.find(team).map_or(0, |it| if it.view.settings.deleted { u64::MAX } else { it.view.sequence })
    }

    /// Whether the bucket may have objects of this group.
    pub fn has_had_teams(&self) -> bool {
        self.accounts.last().is_some() || self.epoch > 0
    }

    pub(super) fn living(&self, team: TeamId) -> Result<&Account, Refusal> {
        self.accounts
            .get(&team)
            .map(|account| &**account)
            .filter(|account| !account.view.settings.deleted)
            .ok_or(Refusal::NoTeam)
    }

    /// All that the group holds, in identities or their like.
    pub fn weight(&self) -> u64 {
        self.held() + self.deleted() / DELETED_PER_IDENTITY
    }

    fn held(&self) -> u64 {
        self.views().map(|(_, held)| held).sum()
    }

    pub(super) fn deleted(&self) -> u64 {
        self.accounts.values().map(|account| account.deleted.len() as u64).sum()
    }

    fn create_team(&mut self, name: String, nonce: u64) -> Result<Done, Refusal> {
        if let Some(&(team, first)) = self.names.get(&name) {
            // A team that never got a key is one whose creation failed halfway.
            let unused = self.accounts.get(&team).is_some_and(|account| account.view.version == 0);
            return if first == nonce || unused { Ok(Done::Id(team.into())) } else { Err(Refusal::Taken) };
        }
        if self.accounts.values().any(|account| account.view.settings.deleted && account.was_applied(nonce)) {
            return Err(Refusal::Taken);
        }
        let last = self.accounts.last();
        let team = epoch::next_team(last, (self.group, self.groups), self.epoch);
        let team = team.filter(|_| self.has_room_for_a_team()).ok_or(Refusal::TooManyTeams)?;
        Arc::make_mut(&mut self.names).insert(name.clone(), (team, nonce));
        self.accounts.insert(team, Arc::new(Account::new(team, name)));
        self.durable += 1;
        Ok(Done::Id(team.into()))
    }

    fn delete_team(&mut self, team: TeamId) {
        let Ok(name) = self.living(team).map(|account| account.view.settings.name.clone()) else { return };
        let creation = Arc::make_mut(&mut self.names).remove(&name);
        self.edit(team, |account| {
            account.erase();
            // So that a late copy of its creation does not make it again.
            creation.into_iter().for_each(|(_, nonce)| account.remember(nonce));
        });
        self.note_removal(Removed::team(&name));
        // Its jobs may still upload.
        self.abandoned += 1;
    }

    fn tick(&mut self, tick: &Tick) {
        if tick.from != self.clock {
            return;
        }
        self.clock += tick.elapsed;
        let (is_dated, has_terms) = (self.calendar.is_kept(), self.terms.is_some());
        self.edit_all(|account| {
            if is_dated {
                account.note_setback(tick);
                account.date_lost_notes(tick);
            }
            account.age_turns(tick, has_terms);
            account.tick(tick)
        });
        if self.retired.front().is_some_and(|&(at, _)| at + RETIRED_MS < self.clock) {
            Arc::make_mut(&mut self.retired).retain(|&(at, _)| at + RETIRED_MS >= self.clock);
        }
        self.forget_leftovers();
        self.accounts.retire();
        self.allowance = self.allowances()(tick.budget);
        let (held, allowance) = (self.held(), self.allowance);
        if held > allowance {
            self.edit_all(|account| account.shed(held, allowance));
        }
    }

    /// Edits an account, and notes what that means for checkpoints and the collector.
    pub(super) fn edit<T>(&mut self, team: TeamId, edit: impl FnOnce(&mut Account) -> T) -> Option<T> {
        let account = Arc::make_mut(self.accounts.get_mut(&team)?);
        let state = |view: &View| (view.layout.version, view.deletions, view.settings.clone());
        let before = state(&account.view);
        let outcome = edit(account);
        self.durable += u64::from(before != state(&account.view));
        let (retired, swaps) = (std::mem::take(&mut account.retired), std::mem::take(&mut account.swaps));
        if !retired.is_empty() {
            Arc::make_mut(&mut self.retired).extend(retired.iter().map(|&id| (self.clock, id)));
            self.note_succession(retired, &swaps);
        }
        self.note_swaps(team, swaps);
        Some(outcome)
    }

    fn edit_all(&mut self, edit: impl Fn(&mut Account)) {
        for team in self.accounts.keys().copied().collect::<Vec<_>>() {
            self.edit(team, &edit);
        }
    }

    fn team_command(&mut self, team: TeamId, mut command: TeamCommand) -> Result<Done, Refusal> {
        if let TeamCommand::Finish { leftovers, .. } = &mut command {
            self.note_leftovers(std::mem::take(leftovers));
        }
        self.living(team)?;
        if let TeamCommand::OnProbation { time, sure, command } = command {
            // A team with a retention has its cutoff to go by.
            let has_cutoff = self.living(team)?.view.settings.retention.is_some();
            let clock = self.clock;
            let known = if has_cutoff { sure } else { sure.min(self.open_calendar().sure_at(clock)) };
            self.edit(team, |account| account.begin_probation_in_steps([known, sure, time]));
            return self.team_command(team, *command);
        }
        if let TeamCommand::Open { replicas, roster, .. } = &command {
            self.admit(replicas, *roster)?;
        }
        let (held, is_full) = match command {
            _ if self.overflows(team, &command) => return Err(Refusal::Backlog),
            TeamCommand::Stage { spans, .. } if spans > self.allowance => (self.held(), false),
            TeamCommand::Delete { .. } if self.room.is_none() => {
                (0, self.deleted() >= self.allowance.saturating_mul(DELETED_WITHOUT_ROOM))
            }
            TeamCommand::Delete { .. } => (0, self.is_full_for(team, |all| all.deleted)),
            TeamCommand::Open { .. } if self.is_full_for(team, |all| all.catalog) => return Err(Refusal::Full),
            TeamCommand::Open { .. } if self.is_full_of_extents_for(team) => return Err(Refusal::Backlog),
            _ => (0, false),
        };
        let counts_extents = self.room_for_extents().is_none();
        let (counts_dropped, sender) = match command {
            TeamCommand::Commit { counts_dropped, sender, .. } => (counts_dropped, sender),
            _ => Default::default(),
        };
        let context =
            Context { clock: self.clock, allowance: self.allowance, held, counts_extents, counts_dropped, sender };
        let ends_job = matches!(command, TeamCommand::Abort { .. } | TeamCommand::Finish { .. });
        let revoked = if let TeamCommand::Keys { revoke, .. } = command { revoke } else { None };
        let durable = self.durable;
        let outcome = self.edit(team, |account| match command {
            TeamCommand::Keys { add, revoke, first } => account.change_keys(add, revoke, first),
            TeamCommand::Retention { retention, now, nonce } => Ok(account.set_retention(retention, now, nonce)),
            TeamCommand::Open { replicas, roster, nonce } => Ok(account.open(replicas, roster, nonce, context.clock)),
            TeamCommand::Close { extent } => Ok(account.close(extent)),
            TeamCommand::Avoid { writer } => {
                account.spread.avoid(writer, context.clock);
                Ok(Done::Plain)
            }
            TeamCommand::Offered { rate, writer_rate } => {
                account.spread.offered(rate, writer_rate);
                Ok(Done::Plain)
            }
            TeamCommand::Stage { request, spans, parts, lets_floor_rise } => {
                let floor = if lets_floor_rise { account.due_floor(context.clock) } else { account.floor };
                account.stage(request, (spans, floor), parts, context)
            }
            TeamCommand::Unstage { request } => {
                account.unstage(request);
                account.turns.leave(request);
                Ok(Done::Plain)
            }
            TeamCommand::Commit { request, key, parts, staged, seen: None, .. } => {
                account.commit(request, &key, (parts, staged), None, context)
            }
            TeamCommand::Commit { request, key, parts, staged, seen: Some(seen), print, .. } => {
                account.note_inherited();
                account.in_turn((request, seen, print), parts.clone(), context.clock, |account| {
                    account.commit(request, &key, (parts, staged), Some(seen), context)
                })
            }
            TeamCommand::Delete { key, trace } => account.delete(&key, trace, is_full),
            TeamCommand::Begin(job) => account.begin(job),
            TeamCommand::Abort { job } => account.abort(job).map(|_| Done::Plain).ok_or(Refusal::Gone),
            TeamCommand::Finish { job, outputs, keeper, .. } => account.finish(job, outputs, keeper),
            TeamCommand::Damaged { objects } => Ok(account.damaged(&objects)),
            TeamCommand::Purged { through, except } => {
                account.change(Change::Purged(through, except));
                Ok(Done::Plain)
            }
            TeamCommand::GiveUp { extent, batches } => Ok(account.give_up(extent, batches)),
            TeamCommand::Repaired { marks, last } => account.repaired(marks, last),
            TeamCommand::Bury { epoch, segment, burial, clean_through } => {
                account.bury(epoch, segment, burial, clean_through)
            }
            TeamCommand::Found { object, command } => account.change_found(object, command, context),
            TeamCommand::Salvage { stray, part, left_out } => account.salvage(stray, part, left_out, context),
            TeamCommand::Refute { stray } => account.refute(stray),
            TeamCommand::Extract { epoch, extent, seen, extract } => account.extract((epoch, extent, &seen), extract),
            TeamCommand::Relist => Ok(account.relist_strays()),
            TeamCommand::MoveOriginals { extent, seen, holders } => Ok(account.move_originals(extent, &seen, holders)),
            TeamCommand::Postpone { undecided } => {
                account.change_settings(|settings| settings.undecided.extend(undecided));
                Ok(Done::Plain)
            }
            TeamCommand::Resolve { epoch, marks, decided } => account.resolve(epoch, marks, &decided),
            TeamCommand::Buried { epoch, through } => account.buried(epoch, through),
            TeamCommand::Inherit { last_start } => Ok(account.inherit(last_start)),
            TeamCommand::Hold => Ok(account.hold(context.clock)),
            TeamCommand::Prolong { snapshot } => Ok(account.prolong(snapshot, context.clock)),
            TeamCommand::CatchUp { time } => Ok(account.catch_up(time)),
            TeamCommand::TakeBack { error, has_stopped } => Ok(account.correct_date(error, has_stopped)),
            TeamCommand::Reinstate => Ok(account.reinstate()),
            TeamCommand::Search(command) => account.change_searches(command, context.clock),
            TeamCommand::OnProbation { .. } => unreachable!("it was unwrapped above"),
        });
        if let Some(key) = revoked.filter(|_| self.durable > durable) {
            self.note_removal(Removed::key(&key));
        }
        if ends_job && self.durable == durable {
            self.abandoned += 1;
            self.durable += 1;
        }
        outcome.unwrap_or(Err(Refusal::NoTeam))
    }

    /// An extent that this log has not reached is not sealed: a checkpoint may list it once a loss is accepted.
    fn is_sealed(&self, team: TeamId, extent: u64) -> bool {
        let account = self.accounts.find(team);
        let view = account.as_ref().map(|account| &account.view);
        let needs =
            |view: &View| view.fresh.extents.contains_key(&extent) || view.settings.originals.all.contains_key(&extent);
        view.is_none_or(|view| !view.may_issue(extent) && !needs(view))
    }

    /// For a team that the group does not have: whether it never will, since its number is of an earlier epoch.
    fn is_lost(&self, team: TeamId) -> bool {
        team % self.groups == self.group && epoch::of_team(team, self.groups) < self.epoch
    }

    /// Whether no view lists the object and no job can commit it. That stays true in every later state.
    pub fn is_garbage(&self, object: u128) -> bool {
        let (team, job) = object_maker(object);
        let claimed = epoch::of(job).saturating_add(1);
        let is_forgone = job == epoch::job_before(claimed) && claimed <= self.forgone;
        match self.accounts.find(team).as_ref().map(|account| &account.view) {
            Some(view) => !view.may_need(object) || (is_forgone && !view.found.contains_key(&object)),
            None => self.is_lost(team) || (is_forgone && team % self.groups == self.group),
        }
    }

    pub fn extents(&self, holder: Option<&Addr>) -> Vec<ExtentSummary> {
        let all =
            self.views().flat_map(|(view, _)| view.fresh.extents.iter().map(|(&id, extent)| (view.team, id, extent)));
        all.filter(|(_, _, extent)| holder.is_none_or(|holder| extent.replicas.contains(holder)))
            .map(|(team, id, extent)| ExtentSummary {
                team,
                extent: id,
                replicas: extent.replicas.clone(),
                closed: extent.closed,
                batches: extent.saved.len() as u32,
            })
            .collect()
    }
}

impl Machine for Ledger {
    type Command = Command;
    type Outcome = Result<Done, Refusal>;
    type Query = Query;
    type Answer = Result<Answer, Refusal>;
    type Former = super::v1::Ledger;

    fn progress(&self) -> u64 {
        self.durable
    }

    fn may_grow_much(command: &Command) -> bool {
        matches!(command, Command::Team(_, TeamCommand::Commit { staged: 1.., .. }))
    }

    fn is_long(answer: &Self::Answer) -> bool {
        matches!(answer, Ok(Answer::View(update)) if update.is_long())
    }

    fn apply(&mut self, command: Command) -> Self::Outcome {
        self.watch_removals();
        match command {
            Command::CreateTeam { name, nonce } => return self.create_team(name, nonce),
            Command::Team(team, command) => return self.team_command(team, command),
            Command::Common(command) => return self.change_common(command),
            Command::DeleteTeam(team) => self.delete_team(team),
            Command::Tick(tick) => self.tick(&tick),
            Command::Rule(rule) => self.adopt(rule),
            Command::Amend(amendment) => self.amend(*amendment)?,
            Command::At { subject, seen, command } => return self.apply_at(subject, seen, *command),
            Command::Room(room) => self.room = Some(room),
            Command::Leap { epoch, checkpoint } if epoch > self.epoch => {
                self.leap(epoch, checkpoint, &Holdings::default())
            }
            Command::GoOn { epoch, checkpoint, holdings } if epoch > self.epoch => {
                self.leap(epoch, checkpoint, &holdings)
            }
            Command::Leap { .. } | Command::GoOn { .. } => {}
            Command::Stopped => self.abandoned += 1,
            Command::Secured(durable) => self.secure(durable, &[]),
            Command::SecuredBut(durable, unseen) => self.secure(durable, &unseen),
            Command::Date(time) => {
                let clock = self.clock;
                self.open_calendar().note(time, clock);
            }
            Command::BucketDate(time) => self.calendar.confirm(time, self.clock),
            Command::Kept { team, extent, holders, roster } => self.move_kept((team, extent), holders, roster),
            Command::Forgo(epoch) => (self.forgone, self.abandoned) = (self.forgone.max(epoch), self.abandoned + 1),
            Command::Count => self.durable += 1,
            Command::Terms(terms) => self.terms = Some(terms),
            Command::Compact => {
                self.accounts.recall();
                self.edit_all(|account| {
                    let sealed = account.view.sealed_through();
                    account.change_settings(|settings| settings.compact_through = sealed);
                });
            }
        }
        Ok(Done::Plain)
    }

    fn answer(&self, query: &Query) -> Self::Answer {
        let account = |team: &TeamId| self.accounts.find(*team).ok_or(Refusal::NoTeam);
        Ok(match query {
            Query::View { team, since } => Answer::View(account(team)?.update_from(*since)),
            Query::SealedPart { team, since } => Answer::View(account(team)?.sealed_from(*since)),
            Query::Key { team, key } if account(team)?.revoked.contains(key) => Answer::Key(None),
            Query::Key { team, key } => Answer::Key(Some(account(team)?.check_key(key)?)),
            // A gateway asks after each refusal. What it wrote now would only fill the journals.
            Query::Advice { team }
                if self.living(*team)?.held() > self.allowance || self.is_full_of_extents_for(*team) =>
            {
                return Err(Refusal::Backlog);
            }
            Query::Advice { team } => Answer::Advice(self.living(*team)?.advice()),
            Query::Inherited { team } => Answer::Inherited(account(team)?.view.inherited().1),
            Query::Deleted { team, traces } => {
                let Account { deleted, view, .. } = self.living(*team)?;
                Answer::Deleted(traces.iter().copied().filter(|it| deleted.contains(it)).collect(), view.leaves.clone())
            }
            Query::Find { name } => Answer::Find(self.names.get(name).ok_or(Refusal::NoTeam)?.0),
            Query::Teams(caps) => {
                Answer::Teams(self.views().map(|(view, _)| (status(view, caps), hides_spans(view))).collect())
            }
            Query::Extents { holder } => {
                let held = |holder| self.views().flat_map(move |(view, _)| view.strays_held_by(holder));
                let originals = holder.iter().flat_map(held);
                Answer::Extents(self.extents(holder.as_ref()).into_iter().chain(originals).collect())
            }
            Query::Sealed(extents) => {
                let (unseen, mut extents) = (self.unseen_seals(), extents.clone());
                extents.retain(|&(team, id)| self.is_sealed(team, id) && !unseen.contains(&(team, id)));
                Answer::Sealed { extents, durable: self.durable, secured: self.secured }
            }
            Query::Unsecured { team } => Answer::Unsecured(self.unsecured_of(*team)),
            Query::Garbage(objects) => {
                Answer::Garbage(objects.iter().copied().filter(|&id| self.is_garbage(id)).collect())
            }
            Query::Strays => Answer::Strays(self.views().flat_map(|(view, _)| view.unsaved_strays()).collect()),
            Query::ToArchive { team, from } => Answer::ToArchive(self.living(*team)?.to_archive(*from)),
            Query::Common(query) => self.answer_common(query)?,
            Query::Rule => self.answer_rule(),
            Query::Revision(subject) => Answer::Revision(self.revision(*subject)?),
            Query::RoomForKey { team, key } => Answer::RoomForKey(self.has_room_for_key(*team, key)?),
            Query::EndsElsewhere { team, part } => Answer::EndsElsewhere(self.living(*team)?.ends_elsewhere(part)?),
            Query::Date => Answer::Date(self.calendar.dates_at(self.clock)),
            Query::Searches { team, only } => Answer::Searches(self.living(*team)?.list_searches(*only)),
            Query::Load => Answer::Load(self.load()),
            Query::Durable => Answer::Durable(self.durable),
        })
    }
}

/// Whether its extents' and segments' records may count copies that are replaced, deleted or expired.
fn hides_spans(view: &View) -> bool {
    let (settings, segments) = (&view.settings, view.layout.segments.values().map(|sealed| sealed.bounds()));
    view.fresh.marks.len() > 0
        || view.purging.values().any(|&number| number > settings.buried_through)
        || segments
            .chain(view.fresh.extents.bounded().map(|(.., bounds)| bounds))
            .any(|bounds| settings.hides_some(bounds))
}

fn status(view: &View, caps: &Caps) -> TeamStatus {
    let segments = || view.layout.segments.values().map(|sealed| &sealed.segment);
    let contents = || view.fresh.extents.values().map(|extent| extent.content);
    let copies = segments()
        .filter(|segment| !segment.has_notes())
        .map(|segment| u64::from(segment.standing))
        .chain(contents().map(|content| content.without_notes()))
        .sum::<u64>();
    let merging = view.jobs.values().filter(|job| !matches!(job.inputs, super::Inputs::Extent(_))).count();
    TeamStatus {
        number: view.team,
        demand: Default::default(),
        limits: Default::default(),
        name: view.settings.name.clone(),
        spans: copies.saturating_sub(view.fresh.marks.len() as u64),
        segments: view.layout.segments.len() as u64,
        stored_bytes: view.objects().map(|object| object.len).sum(),
        ingested_bytes: view.ingested_bytes,
        unsealed_bytes: contents().map(|content| content.bytes).sum(),
        compactions_pending: (merging + policy::merges(view, caps).len()) as u64,
        upgrade_pending_bytes: view.outdated_bytes(),
        deletions_pending: view.purging.len() as u64,
        damaged_objects: view.damaged().map(|id| format!("{id:032x}")).collect(),
        lost_and_found: view.found.values().map(|found| found.left() as u64).sum(),
        retention: view.settings.retention,
        segments_in_volumes: view.layout.shelved().count() as u64,
        volume_bytes: view.layout.volumes.values().map(|shelved| shelved.volume.stored()).sum(),
    }
}
