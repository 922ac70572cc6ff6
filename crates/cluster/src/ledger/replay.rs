//! The commands that take spans out of a team's [lost and found](super::found).

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_spans::{SpanKey, TraceId, note};

use super::{
    Done, Part, Refusal, Swap, View,
    account::Account,
    commit::Context,
    found::{Claim, Entry, FoundObject, Stage},
    settle::{Fate, Tie},
};
use crate::Reason;

/// A command about one object. Entries are named by their places in it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FoundCommand {
    /// Does what the object's claim allows with due entries, which are the part's spans. The part is written only if the claim
    /// saves any. The `unchecked` ones need a damaged object, and are listed.
    Replay { entries: Vec<u32>, part: Arc<Part>, unchecked: Vec<(u32, TraceId)> },
    /// Saves listed entries, which are the part's spans. They replace copies of equal end up to this sequence number.
    Import { entries: Vec<u32>, part: Arc<Part>, revision: u64 },
    /// Clears listed entries. Of a damaged object it also clears due ones.
    Discard { entries: Vec<u32> },
    /// The object is whole again. A late one only costs time.
    Mended,
    /// A `Replay` that also expires the snapshots from before it, which lack spans that were acknowledged. From format 6 on.
    ReplayAndExpire { entries: Vec<u32>, part: Arc<Part>, unchecked: Vec<(u32, TraceId)> },
    /// The same for an `Import`, if searches have waited for some of its spans. From format 6 on.
    ImportAndExpire { entries: Vec<u32>, part: Arc<Part>, revision: u64 },
}

impl View {
    /// Whether a search would lack spans that are about to be replayed.
    pub fn is_replaying(&self) -> bool {
        let is_awaited =
            |it: &Arc<FoundObject>| it.stage == Stage::Due && !it.damaged && !matches!(it.claim, Claim::None(_));
        self.found.values().any(is_awaited) || self.settings.awaits_strays()
    }

    /// An object's spans that start before this have expired. They were written before the loss, so every cutoff since then
    /// covers them, even one that has been lifted.
    pub fn cutoff_of(&self, found: &FoundObject) -> u64 {
        self.settings.cutoff_for(found.expires_as())
    }

    /// The same for those that may leave storage.
    pub fn kept_of(&self, found: &FoundObject) -> u64 {
        self.cutoff_of(found).min(self.settings.probation.floor(found.expires_as()))
    }

    /// Whether an object should be written again, for the spans that are cleared, deleted or expired.
    pub fn is_untidy(&self, found: &FoundObject) -> bool {
        let is_behind = found.purged_through < self.deletions && !self.purging.is_empty();
        let may_shrink = found.left() < found.entries.len() || found.starts.0 < self.kept_of(found);
        // Release 0.3.0 dated raw annotations by their keys.
        let is_undated = found.is_raw() && note::STARTS.contains(&found.starts.1);
        found.stage == Stage::Final && !found.damaged && (is_behind || may_shrink || is_undated)
    }
}

impl Account {
    pub(super) fn change_found(&mut self, id: u128, command: FoundCommand, context: Context) -> Result<Done, Refusal> {
        let mut found = FoundObject::clone(self.view.found.get(&id).ok_or(Refusal::Gone)?);
        let all_are = |entries: &[u32], test: &dyn Fn(Entry) -> bool| {
            let are = entries.iter().all(|&at| found.entries.get(at as usize).is_some_and(|&entry| test(entry)));
            are.then_some(()).ok_or(Refusal::Gone)
        };
        let expires = matches!(command, FoundCommand::ReplayAndExpire { .. } | FoundCommand::ImportAndExpire { .. });
        let before = self.view.sequence;
        let changes: Vec<(u32, Entry)> = match command {
            FoundCommand::Replay { entries, part, unchecked }
            | FoundCommand::ReplayAndExpire { entries, part, unchecked } => {
                let all = entries.iter().copied().chain(unchecked.iter().map(|&(at, _)| at));
                all_are(&Vec::from_iter(all), &|entry| entry == Entry::Due)?;
                let outcomes = match (found.claim, found.claim.replaces(found.loss)) {
                    (_, Some(replaces)) => {
                        let outcomes = self.save_found(&found, part, replaces, context)?;
                        // What is replayed after a later restore or loss was still sent before that.
                        let saved = self.view.sequence;
                        if expires && saved > before && found.loss < self.view.epoch() {
                            self.change_settings(|settings| settings.rescued.add(saved));
                        }
                        outcomes
                    }
                    (Claim::None(reason), None) => self.check_found(&found, part, reason)?,
                    (_, None) => return Err(Refusal::Gone),
                };
                let unchecked = unchecked.into_iter().map(|(at, trace)| match self.deleted.contains(&trace) {
                    true => (at, Entry::Cleared),
                    false => (at, Entry::Listed(Reason::Unchecked)),
                });
                entries.into_iter().zip(outcomes).chain(unchecked).collect()
            }
            FoundCommand::Import { entries, part, revision }
            | FoundCommand::ImportAndExpire { entries, part, revision } => {
                all_are(&entries, &|entry| matches!(entry, Entry::Listed(_)))?;
                let outcomes = self.save_found(&found, part, 0..revision + 1, context)?;
                // What stays listed keeps its reason, unless that was that it could not be checked.
                let was_unchecked = |at: u32| found.entries[at as usize] == Entry::Listed(Reason::Unchecked);
                let outcomes = entries.into_iter().zip(outcomes);
                outcomes.filter(|&(at, entry)| entry == Entry::Cleared || was_unchecked(at)).collect()
            }
            FoundCommand::Discard { entries } => {
                all_are(&entries, &|entry| entry != Entry::Due || found.damaged)?;
                entries.into_iter().map(|at| (at, Entry::Cleared)).collect()
            }
            FoundCommand::Mended => {
                found.damaged = false;
                Vec::new()
            }
        };
        let sequence = self.view.sequence;
        if expires && sequence > before {
            self.change_settings(|settings| settings.horizon = sequence);
        }
        changes.into_iter().for_each(|(at, entry)| found.entries[at as usize] = entry);
        if found.stage == Stage::Due && !found.entries.contains(&Entry::Due) {
            found.stage = Stage::Replayed(self.view.sequence);
        }
        let left = found.left();
        self.swap(Swap { new_found: vec![Arc::new(found)], ..Swap::default() });
        Ok(Done::Left(left as u64))
    }

    fn save_found(
        &mut self,
        found: &FoundObject,
        part: Arc<Part>,
        replaces: Range<u64>,
        context: Context,
    ) -> Result<Vec<Entry>, Refusal> {
        let parts = vec![part];
        self.may_commit(&parts, false, context)?;
        let decide = |tie: Tie| Some(if replaces.contains(&tie.standing) { Fate::Stands } else { Fate::Yields });
        let settled = self.settle(&parts, self.view.cutoff_of(found), Some(&decide)).ok_or(Refusal::Stale)?;
        let entry = |(fate, (key, _)): (&Fate, &(SpanKey, _))| match fate {
            Fate::Yields => Entry::Listed(Reason::Conflict),
            _ if self.is_only_hidden(found, &parts[0], key) => Entry::Listed(Reason::Unchecked),
            _ => Entry::Cleared,
        };
        let entries = settled.fates[0].iter().zip(&parts[0].spans).map(entry).collect();
        self.note_inherited();
        self.save(parts, settled);
        Ok(entries)
    }

    /// Lists only the spans whose import could change something.
    fn check_found(&self, found: &FoundObject, part: Arc<Part>, reason: Reason) -> Result<Vec<Entry>, Refusal> {
        if !self.view.settings.lost.is_empty() {
            return Err(Refusal::Repairing);
        }
        self.is_checked(&part)?;
        let parts = [part];
        let settled = self.settle(&parts, self.view.cutoff_of(found), None).ok_or(Refusal::Stale)?;
        let entry = |(fate, (key, _)): (&Fate, &(SpanKey, _))| {
            let stays = *fate == Fate::Stands || self.is_only_hidden(found, &parts[0], key);
            if stays { Entry::Listed(reason) } else { Entry::Cleared }
        };
        Ok(settled.fates[0].iter().zip(&parts[0].spans).map(entry).collect())
    }

    /// Whether a span of the part loses only to a date on [probation](super::probation). It must stay, in case that is wrong.
    fn is_only_hidden(&self, found: &FoundObject, part: &Part, key: &SpanKey) -> bool {
        (self.view.kept_of(found)..self.view.cutoff_of(found)).contains(&key.start)
            && !self.deleted.contains(&key.trace)
            && part.deleted.binary_search(&key.trace).is_err()
    }

    /// Makes the objects final whose replay is sealed, and drops those that have nothing left.
    pub(super) fn age_found(&mut self) {
        let (view, mut swap) = (&self.view, Swap::default());
        for (&id, found) in view.found.iter() {
            let is_sealed = matches!(found.stage, Stage::Replayed(through) if through <= view.sealed_through());
            if (found.stage == Stage::Final && found.left() == 0) || found.starts.1 < view.kept_of(found) {
                swap.objects.push(id);
            } else if is_sealed && view.settings.lost.is_empty() {
                swap.new_found.push(Arc::new(FoundObject { stage: Stage::Final, ..FoundObject::clone(found) }));
            }
        }
        if swap != Swap::default() {
            self.swap(swap);
        }
    }
}
