//! What a voter reads from its copy of the ledger to tell when a team's copies were sent (`write/timeline.rs`).
//!
//! No command's effect depends on it, and snapshots leave it out.

use std::{cell::RefCell, sync::Arc};

use tidewrack_spans::SpanKey;

use super::Account;
use crate::ledger::{
    Ledger, Part, TeamId,
    recent::probe,
    settle::{Fate, Tie},
};

/// A resend is kept for one or two of these.
const GENERATION_MS: u64 = 2_000;

/// A sequence number, and the hashes of the keys that its commit has resent exactly.
type Resend = (u64, Arc<[u64]>);

/// The exact resends of the last seconds.
#[derive(Debug, Clone, Default)]
pub struct LastResends {
    /// The older one first.
    generations: [Arc<Vec<Resend>>; 2],
    /// All after this sequence number are here. It is unknown until the first commit.
    after: Option<u64>,
}

impl LastResends {
    /// Comes for each part of each commit.
    pub fn note(&mut self, saved: u64, part: &Part, repeats: &[bool]) {
        self.after.get_or_insert(saved - 1);
        if repeats.contains(&true) {
            let resent = part.spans.iter().zip(repeats).filter(|(_, repeats)| **repeats);
            Arc::make_mut(&mut self.generations[1]).push((saved, resent.map(|((key, _), _)| probe(key)).collect()));
        }
    }

    pub fn tick(&mut self, from: u64, now: u64) {
        if now / GENERATION_MS != from / GENERATION_MS && self.generations.iter().any(|it| !it.is_empty()) {
            self.after = self.generations[0].last().map(|&(saved, _)| saved).or(self.after);
            self.generations = [std::mem::take(&mut self.generations[1]), Arc::default()];
        }
    }
}

/// One team in one copy of the ledger.
#[derive(Clone, Copy)]
pub struct Progress<'a>(&'a Account);

impl Ledger {
    pub fn progress(&self) -> impl Iterator<Item = (TeamId, Progress<'_>)> {
        let living = self.accounts.values().filter(|account| !account.view.settings.deleted);
        living.map(|account| (account.view.team, Progress(account)))
    }

    pub fn progress_of(&self, team: TeamId) -> Option<Progress<'_>> {
        self.living(team).ok().map(Progress)
    }
}

impl<'a> Progress<'a> {
    pub fn sequence(self) -> u64 {
        self.0.view.sequence
    }

    /// The requests that wait for their turns.
    pub fn waiting(self) -> impl Iterator<Item = u64> + 'a {
        self.0.turns.requests()
    }

    /// The sequence number of a request that was committed lately.
    pub fn saved(self, request: u64) -> Option<u64> {
        self.0.outcome_of(request).map(|applied| applied.saved)
    }

    /// The exact resends after a sequence number, oldest first, unless some of them are no longer known.
    pub fn resends_after(self, sequence: u64) -> Option<impl Iterator<Item = &'a Resend>> {
        let LastResends { generations, after } = &self.0.last_resends;
        let later = move |all: &'a Arc<Vec<Resend>>| &all[all.partition_point(|&(saved, _)| saved <= sequence)..];
        (after.unwrap_or(self.sequence()) <= sequence).then(|| generations.iter().flat_map(later))
    }

    pub fn staged(self, request: u64) -> Vec<Arc<Part>> {
        Vec::from_iter(self.0.staged.get(&request).into_iter().flat_map(|stage| stage.parts.values().cloned()))
    }

    /// For each copy with the same end that a part would replace, the hash of its key and its sequence number.
    pub fn ties(self, part: &Arc<Part>) -> Vec<(u64, u64)> {
        let ties = RefCell::<Vec<(SpanKey, u64)>>::default();
        let note = |Tie { key, standing, .. }| {
            ties.borrow_mut().push((key, standing));
            Some(Fate::Stands)
        };
        self.0.settle(std::slice::from_ref(part), 0, Some(&note));
        ties.into_inner().iter().map(|(key, standing)| (probe(key), *standing)).collect()
    }
}
