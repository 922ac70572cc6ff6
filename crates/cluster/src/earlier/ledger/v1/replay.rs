//! What each command did to a team group. Nobody waits for its outcome any more, so a refusal is just `None`.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tidewrack_index::Mark;
use tidewrack_mesh::raft::Former;
use tidewrack_spans::SpanKey;

use super::records::*;
use crate::ledger::Copy;

const VOID: u64 = u64::MAX;
const LEAP: u64 = 1 << 40;

/// What a command needs to know of the group.
#[derive(Clone, Copy)]
struct Context {
    clock: u64,
    allowance: u64,
    held: u64,
    deleted: u64,
}

impl Former<crate::ledger::Ledger> for Ledger {
    type Command = Command;

    fn replay(&mut self, command: Command) {
        match command {
            Command::CreateTeam { name, nonce } if !self.names.contains_key(&name) => {
                let team = (self.accounts.len() as u32 + 1) * self.groups + self.group;
                self.names.insert(name.clone(), (team, nonce));
                let view =
                    View { team, next_id: 1, settings: Settings { name, ..Settings::default() }, ..View::default() };
                self.accounts.insert(team, Account { view, ..Account::default() });
                self.durable += 1;
            }
            Command::Team(team, command) => {
                let held = if matches!(command, TeamCommand::Stage { .. }) { self.held().sum() } else { 0 };
                let context = Context { clock: self.clock, allowance: self.allowance, held, deleted: self.deleted() };
                let ends_job = matches!(command, TeamCommand::Abort { .. } | TeamCommand::Finish { .. });
                let durable = self.durable;
                self.edit(team, |account| _ = account.apply(command, context));
                if ends_job && self.durable == durable {
                    (self.abandoned, self.durable) = (self.abandoned + 1, durable + 1);
                }
            }
            Command::Tick(tick) if tick.from == self.clock => self.tick(&tick),
            Command::Leap(checkpoint) => self.leap(checkpoint),
            Command::Compact => self.edit_all(|account| {
                let sealed = account.view.sealed_through();
                account.view.set(|settings| settings.compact_through = sealed);
            }),
            Command::CreateTeam { .. } | Command::Tick(_) => {}
        }
    }

    fn convert(&self) -> crate::ledger::Ledger {
        self.into()
    }
}

impl Ledger {
    fn held(&self) -> impl Iterator<Item = u64> {
        self.accounts.values().map(Account::held)
    }

    fn deleted(&self) -> u64 {
        self.accounts.values().map(|account| account.deleted.len() as u64).sum()
    }

    fn edit(&mut self, team: u32, edit: impl FnOnce(&mut Account)) {
        let Some(account) = self.accounts.get_mut(&team) else { return };
        let state = |view: &View| (view.layout, view.deletions, view.settings.clone());
        let before = state(&account.view);
        edit(account);
        self.durable += u64::from(before != state(&account.view));
        self.retired.extend(account.retired.drain(..).map(|id| (self.clock, id)));
    }

    fn edit_all(&mut self, edit: impl Fn(&mut Account)) {
        Vec::from_iter(self.accounts.keys().copied()).into_iter().for_each(|team| self.edit(team, &edit));
    }

    fn tick(&mut self, tick: &Tick) {
        self.clock += tick.elapsed;
        self.edit_all(|account| account.tick(tick));
        self.retired.retain(|&(at, _)| at + 300_000 >= self.clock);
        let (mut budget, mut each) =
            (tick.budget - (self.deleted() / 6).min(tick.budget / 2), Vec::from_iter(self.held()));
        each.sort_unstable();
        let mut allowance = budget;
        for (at, &held) in each.iter().enumerate() {
            allowance = budget / (each.len() - at) as u64;
            let Some(rest) = budget.checked_sub(held).filter(|_| held <= allowance) else { break };
            budget = rest;
        }
        self.allowance = allowance;
        let held: u64 = each.iter().sum();
        if held > allowance {
            self.edit_all(|account| account.unstage_if(|staged| !fits(staged.spans, held - staged.spans, allowance)));
        }
    }

    fn leap(&mut self, checkpoint: Option<Checkpoint>) {
        if let Some(Checkpoint { durable, teams }) = checkpoint.filter(|checkpoint| checkpoint.durable > self.durable) {
            let Self { group, groups, clock, .. } = *self;
            *self = Self { group, groups, clock, durable, allowance: u64::MAX, ..Self::default() };
            for (mut view, deleted) in teams {
                self.names.insert(view.settings.name.clone(), (view.team, 0));
                (view.jobs, view.staging) = Default::default();
                view.settings.lost.insert(view.sequence + 1);
                self.accounts.insert(view.team, Account { view, deleted, ..Account::default() });
            }
        }
        for Account { view, .. } in self.accounts.values_mut() {
            let sequence = view.sequence + LEAP;
            (view.version, view.sequence, view.next_id) = (view.version + LEAP, sequence, view.next_id + LEAP);
            view.set(|settings| settings.horizon = sequence);
        }
        self.durable += 1;
    }
}

impl Account {
    fn apply(&mut self, command: TeamCommand, context: Context) -> Option<()> {
        let view = &mut self.view;
        match command {
            TeamCommand::Keys { add, revoke, first } => {
                ensure(
                    !first || view.version == 0 || add.is_some_and(|(key, _)| view.settings.keys.contains_key(&key)),
                )?;
                self.revoked.extend(revoke);
                view.set(|settings| {
                    settings.keys.extend(add.filter(|(key, _)| !self.revoked.contains(key)));
                    settings.keys.retain(|key, _| Some(*key) != revoke);
                });
            }
            TeamCommand::Retention { retention, now, nonce } => {
                ensure(!self.applied[1].contains(&nonce) && self.applied[0].insert(nonce))?;
                let retain_from = view.settings.retain_from.max(cutoff(retention, now));
                view.set(|settings| (settings.retention, settings.retain_from) = (retention, retain_from));
            }
            TeamCommand::Open { replicas, roster, nonce } => {
                let (id, opened, deletions) = (view.new_id(nonce), context.clock, view.deletions);
                let (closed, saved, spans, bytes, first_start, last_start) = (false, Vec::new(), 0, 0, u64::MAX, 0);
                let extent = Extent {
                    replicas,
                    roster,
                    opened,
                    deletions,
                    closed,
                    saved,
                    spans,
                    bytes,
                    first_start,
                    last_start,
                };
                view.extents.insert(id, extent);
            }
            TeamCommand::Close { extent } => view.close(extent),
            TeamCommand::Avoid { writer } => {
                let avoided = &mut self.spread.avoided;
                avoided.retain(|&(other, _)| other != writer);
                avoided.push_back((writer, context.clock));
                avoided.drain(..avoided.len().saturating_sub(32));
            }
            TeamCommand::Offered { rate, writer_rate } => {
                self.spread.resize(self.spread.rate.max(rate.min(1_024 * writer_rate)), writer_rate);
            }
            TeamCommand::Stage { request, spans, parts } => {
                if !self.staged.contains_key(&request) {
                    ensure(parts.is_empty() && !self.was_applied(request))?;
                    ensure(self.has_room(context) && fits(spans, context.held, context.allowance))?;
                    self.view.version += 1;
                    self.view.staging.insert(request);
                }
                let new = Staged { floor: self.floor, spans, touched: 0, parts: Default::default() };
                let staged = self.staged.entry(request).or_insert(new);
                staged.touched = context.clock;
                staged.parts.extend(parts.into_iter().map(|part| ((part.extent, part.batch), part)));
            }
            TeamCommand::Unstage { request } => _ = self.unstage(request),
            TeamCommand::Commit { request, key, mut parts, staged } => {
                ensure(!self.was_applied(request))?;
                let earlier = self.unstage(request);
                ensure(
                    earlier.as_ref().map_or(0, Vec::len) == staged && (earlier.is_some() || self.has_room(context)),
                )?;
                ensure(self.view.settings.keys.contains_key(&key) && self.view.settings.lost.is_empty())?;
                parts.extend(earlier.unwrap_or_default());
                self.commit(parts)?;
                self.applied[0].insert(request);
            }
            TeamCommand::Delete { key, trace } => {
                ensure(view.settings.keys.contains_key(&key) && !self.deleted.contains(&trace))?;
                ensure(view.purging.len() < 50_000)?;
                ensure(self.deleted.len() < 10_000 || context.deleted < context.allowance.saturating_mul(8))?;
                self.deleted.insert(trace, ());
                (view.version, view.deletions) = (view.version + 1, view.deletions + 1);
                view.purging.insert(trace, view.deletions);
            }
            TeamCommand::Begin(job) => {
                let busy = view.busy();
                ensure(!view.jobs.values().any(|listed| *listed == job) && view.has(&job.inputs))?;
                ensure(!job.inputs.ids().iter().any(|id| busy.contains(id)))?;
                if let Inputs::Extent(extent) = job.inputs {
                    view.close(extent);
                }
                let id = view.new_id(job.ticket);
                view.jobs.insert(id, job);
            }
            TeamCommand::Abort { job } => _ = view.end(job)?,
            TeamCommand::Finish { job, outputs } => self.finish(job, outputs)?,
            TeamCommand::Damaged { mut objects } => {
                for id in &objects {
                    view.segments.entry(*id).and_modify(|sealed| sealed.damaged = true);
                }
                objects.retain(|id| view.directories.contains_key(id));
                self.swap(objects, &[]);
            }
            TeamCommand::Purged { through } => {
                view.version += 1;
                let gone = |trace| view.purging.get(&trace).is_some_and(|&number| number <= through);
                for (mark, replaced) in view.marks.clone().iter() {
                    if mark.1 != *replaced && gone(mark.0.trace) {
                        view.marks.remove(mark);
                    }
                }
                view.purging.retain(|_, number| *number > through);
            }
            TeamCommand::GiveUp { extent: id, batches } => {
                let extent = view.extents.get_mut(&id)?;
                extent.closed = true;
                let lost = extent.saved.split_off(extent.saved.len().min(batches as usize));
                while extent.saved.pop_if(|saved| *saved == 0).is_some() {}
                let is_empty = extent.saved.is_empty();
                view.set(|settings| settings.lost.extend(lost.into_iter().filter(is_sequence)));
                if is_empty {
                    view.extents.remove(&id);
                    self.swap(Vec::new(), &[]);
                } else {
                    view.version += 1;
                }
            }
            TeamCommand::Repaired { marks, last } => {
                ensure(!view.settings.lost.is_empty() && view.sealed_through() >= view.sequence)?;
                self.swap(Vec::new(), &marks);
                if last {
                    (self.floor, self.few, self.runs) = (self.view.sequence, Default::default(), Vec::new());
                    self.view.set(|settings| settings.lost.clear());
                }
            }
        }
        Some(())
    }

    fn held(&self) -> u64 {
        let runs: usize = self.runs.iter().map(|(_, part)| part.spans.len()).sum();
        let staged: u64 = self.staged.values().map(|staged| staged.spans).sum();
        (self.few.len() + runs + self.view.marks.len()) as u64 + staged
    }

    fn has_room(&self, context: Context) -> bool {
        let unsealed = self.view.extents.values().filter(|extent| !extent.saved.is_empty()).count();
        self.held() <= context.allowance && unsealed <= 24 * self.spread.width.max(1) as usize
    }

    fn was_applied(&self, request: u64) -> bool {
        self.applied.iter().any(|generation| generation.contains(&request))
    }

    fn unstage(&mut self, request: u64) -> Option<Vec<Arc<Part>>> {
        let staged = self.staged.remove(&request)?;
        self.view.version += 1;
        self.view.staging.remove(&request);
        Some(staged.parts.into_values().collect())
    }

    fn unstage_if(&mut self, is_due: impl Fn(&Staged) -> bool) {
        let due = self.staged.iter().filter(|(_, staged)| is_due(staged)).map(|(&request, _)| request);
        Vec::from_iter(due).into_iter().for_each(|request| _ = self.unstage(request));
    }

    fn commit(&mut self, parts: Vec<Arc<Part>>) -> Option<()> {
        for part in &parts {
            let extent = self.view.extents.get(&part.extent).filter(|extent| !extent.closed)?;
            ensure(extent.saved.get(part.batch as usize).is_none_or(|&saved| saved == 0))?;
            ensure(part.checked_through >= self.floor)?;
        }
        let saved = self.view.sequence + 1;
        (self.view.version, self.view.sequence) = (self.view.version + 1, saved);
        let settled: Vec<_> = parts.iter().map(|part| self.settle(part, saved)).collect();
        for (part, (stood, marks)) in parts.iter().zip(settled) {
            let (extent, batch) = (self.view.extents.get_mut(&part.extent)?, part.batch as usize);
            extent.saved.resize(extent.saved.len().max(batch + 1), 0);
            extent.saved[batch] = if stood.spans.is_empty() { VOID } else { saved };
            extent.bytes += part.bytes;
            self.spread.inflow += part.bytes;
            if !stood.spans.is_empty() {
                extent.spans += part.spans.len() as u64;
                extent.first_start = extent.first_start.min(part.spans.first()?.0.start);
                extent.last_start = extent.last_start.max(part.spans.last()?.0.start);
                marks.iter().for_each(|mark| self.view.marks.insert((mark.key, mark.saved), mark.replaced));
            }
            if stood.spans.len() >= 512 {
                self.runs.push((saved, Arc::new(stood)));
            } else {
                self.few.extend(stood.spans.iter().map(|&(key, version)| (key, Copy { saved, version })));
            }
        }
        Some(())
    }

    /// The part with only the spans that stand, and the marks of the copies that lose.
    fn settle(&self, part: &Part, saved: u64) -> (Part, Vec<Mark>) {
        let (mut sealed, mut spans, mut marks) = (part.sealed.iter().peekable(), Vec::new(), Vec::new());
        for (index, &(key, version)) in (0..).zip(&part.spans) {
            let sealed = sealed.next_if(|(at, _)| *at == index).map(|&(_, copy)| copy);
            if key.start >= self.view.settings.retain_from {
                let earlier = self.recent(&key).or(sealed);
                let loses = self.deleted.contains(&key.trace)
                    || earlier.is_some_and(|copy| copy.version.end > version.end || copy.version == version);
                let loser = if loses { Some(saved) } else { earlier.map(|copy| copy.saved) };
                marks.extend(loser.map(|loser| Mark { key, saved: loser, replaced: saved }));
                spans.extend((!loses).then_some((key, version)));
            }
        }
        (Part { spans, sealed: Vec::new(), ..*part }, marks)
    }

    fn recent(&self, key: &SpanKey) -> Option<Copy> {
        let in_runs = self.runs.iter().rev().find_map(|(saved, part)| {
            let at = part.spans.binary_search_by_key(key, |(key, _)| *key).ok()?;
            Some(Copy { saved: *saved, version: part.spans[at].1 })
        });
        self.few.get(key).copied().into_iter().chain(in_runs).max_by_key(|copy| copy.saved)
    }

    fn finish(&mut self, job: u64, outputs: Outputs) -> Option<()> {
        let inputs = self.view.end(job).filter(|inputs| self.view.has(inputs))?;
        let objects = match inputs {
            Inputs::Extent(extent) => self.view.extents.remove(&extent).map(|_| Vec::new())?,
            Inputs::Segments(ids) | Inputs::Directories(ids) => ids,
        };
        match outputs {
            Outputs::Directory(listing) => {
                self.swap(objects, &[]);
                self.view.directories.extend(listing.map(|listing| (listing.directory.object.id, listing)));
            }
            Outputs::Segments { segments, applied, marked_through, purged_through } => {
                self.swap(objects, &applied);
                for (segment, directory) in segments {
                    let id = segment.object.id;
                    self.view
                        .directories
                        .insert(directory.object.id, Arc::new(Listing { directory, segments: vec![id] }));
                    self.view.segments.insert(id, Sealed { segment, marked_through, purged_through, damaged: false });
                }
            }
        }
        Some(())
    }

    /// Removes objects and marks, and the directories that are then left without a segment.
    fn swap(&mut self, objects: Vec<u128>, marks: &[Mark]) {
        let view = &mut self.view;
        view.version += 1;
        view.layout = view.version;
        for id in &objects {
            view.segments.remove(id);
            view.directories.remove(id);
        }
        self.retired.extend(objects);
        let busy = view.busy();
        view.directories.retain(|id, listing| {
            let stays = busy.contains(id) || listing.segments.iter().any(|id| view.segments.contains_key(id));
            self.retired.extend((!stays).then_some(id));
            stays
        });
        marks.iter().for_each(|mark| view.marks.remove(&(mark.key, mark.saved)));
    }

    fn tick(&mut self, tick: &Tick) {
        let now = tick.from + tick.elapsed;
        if now / 10_000 != tick.from / 10_000 {
            self.applied = [BTreeSet::new(), std::mem::take(&mut self.applied[0])];
        }
        self.unstage_if(|staged| staged.touched + 20_000 < now);
        self.raise_floor(now);
        self.raise_cutoffs(tick, now);

        let spread = &mut self.spread;
        let (latest, rate) = (std::mem::take(&mut spread.inflow) * 1_000 / tick.elapsed.max(1_000), spread.rate);
        let sustained = latest.min(std::mem::replace(&mut spread.latest, latest));
        let rate = if sustained > rate { (rate + sustained) / 2 } else { (15 * rate + latest.min(2 * rate)) / 16 };
        spread.resize(rate, tick.writer_rate);
        spread.avoided.retain(|&(_, at)| at + 1_800_000 > tick.from);
    }

    fn raise_floor(&mut self, now: u64) {
        let sealed = self.view.sealed_through();
        if sealed > self.floors.back().map_or(self.floor, |&(_, floor)| floor) {
            self.floors.push_back((now, sealed));
        }
        let pinned = self.staged.values().map(|staged| staged.floor).min().unwrap_or(u64::MAX);
        while let Some((_, floor)) = self.floors.pop_front_if(|(at, floor)| *at + 4_000 <= now && *floor <= pinned) {
            if floor > self.floor {
                self.floor = floor;
                self.few.retain(|_, copy| copy.saved > floor);
                self.runs.retain(|(saved, _)| *saved > floor);
            }
        }
    }

    fn raise_cutoffs(&mut self, tick: &Tick, now: u64) {
        let view = &mut self.view;
        let (before, sequence) = ((view.settings.horizon, view.settings.retain_from), view.sequence);
        if self.horizons.back().map_or(sequence > before.0, |&(at, last)| sequence > last && at + 30_000 <= now) {
            self.horizons.push_back((now, sequence));
        }
        let mut horizon = before.0;
        while let Some((_, sequence)) = self.horizons.pop_front_if(|(at, _)| *at + 660_000 <= now) {
            horizon = horizon.max(sequence);
        }
        let fastest = before.1.saturating_add(2_000_000 * tick.elapsed);
        let retain_from = cutoff(view.settings.retention, tick.wall).clamp(before.1, fastest);
        if (horizon, retain_from) == before {
            return;
        }
        view.set(|settings| (settings.horizon, settings.retain_from) = (horizon, retain_from));
        let busy = view.busy();
        let expired = view.segments.iter().filter(|(id, it)| it.segment.last_start < retain_from && !busy.contains(id));
        let objects: Vec<_> = expired.map(|(&id, _)| id).collect();
        let marks = view.marks.iter().take_while(|((key, _), _)| key.start < retain_from);
        let marks: Vec<_> = marks.map(|(&(key, saved), &replaced)| Mark { key, saved, replaced }).collect();
        if !objects.is_empty() || !marks.is_empty() {
            self.swap(objects, &marks);
        }
    }
}

impl View {
    fn set(&mut self, edit: impl FnOnce(&mut Settings)) {
        let before = self.settings.clone();
        edit(&mut self.settings);
        self.version += u64::from(self.settings != before);
    }

    /// Takes the number for an extent or job that is about to be listed.
    fn new_id(&mut self, nonce: u64) -> u64 {
        (self.version, self.next_id) = (self.version + 1, self.next_id + nonce % (1 << 24) + 1);
        self.next_id - 1
    }

    fn close(&mut self, id: u64) {
        if let Some(extent) = self.extents.get_mut(&id) {
            self.version += u64::from(!std::mem::replace(&mut extent.closed, true));
        }
    }

    fn end(&mut self, job: u64) -> Option<Inputs> {
        self.jobs.remove(&job).map(|job| job.inputs).inspect(|_| self.version += 1)
    }

    fn has(&self, inputs: &Inputs) -> bool {
        match inputs {
            Inputs::Extent(extent) => self.extents.contains_key(extent),
            Inputs::Segments(ids) => ids.iter().all(|id| self.segments.contains_key(id)),
            Inputs::Directories(ids) => ids.iter().all(|id| self.directories.contains_key(id)),
        }
    }

    fn busy(&self) -> BTreeSet<u128> {
        self.jobs.values().flat_map(|job| job.inputs.ids()).collect()
    }

    fn sealed_through(&self) -> u64 {
        let unsealed = self.extents.values().flat_map(|extent| &extent.saved).copied().filter(is_sequence);
        unsealed.min().map_or(self.sequence, |first| first - 1)
    }
}

impl Inputs {
    fn ids(&self) -> Vec<u128> {
        match self {
            Self::Extent(extent) => vec![(*extent).into()],
            Self::Segments(ids) | Self::Directories(ids) => ids.clone(),
        }
    }
}

impl Spread {
    fn resize(&mut self, rate: u64, writer_rate: u64) {
        self.rate = rate;
        let needed = rate.div_ceil(writer_rate.max(1)).clamp(1, 1_024) as u32;
        if needed > self.width || 3 * needed <= 2 * self.width {
            self.width = needed;
        }
    }
}

fn ensure(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn is_sequence(saved: &u64) -> bool {
    ![0, VOID].contains(saved)
}

fn fits(spans: u64, beside: u64, allowance: u64) -> bool {
    spans <= allowance || (beside <= allowance && spans <= 3 * allowance)
}

fn cutoff(retention: Option<Duration>, now: u64) -> u64 {
    retention.map_or(0, |retention| u128::from(now).saturating_sub(retention.as_nanos()) as u64)
}
