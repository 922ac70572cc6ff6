//! A team's jobs, which are searches that are not given up. The ledger has what was asked and whether it has ended, and no result.
//!
//! They are in no view and no checkpoint, so a restore forgets them. Format 7.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{Done, Ledger, Refusal, TeamId, account::Account};
use crate::{Error, MOST_JOBS};

/// One is forgotten so long after its end.
const KEPT_MS: u64 = 3_600_000;
/// The memory of a team's, and what one takes beside what was asked.
const ROOM: usize = 1 << 20;
const RECORD: usize = 256;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SearchJob {
    pub id: u64,
    pub snapshot: u64,
    /// The encoded request, and its client's own words for it.
    pub request: Vec<u8>,
    pub words: String,
    /// The group's clock at its start and at its end.
    pub started: u64,
    pub ended: Option<u64>,
    pub error: Option<Error>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SearchCommand {
    Start(Box<SearchJob>),
    /// One that was done may fail later, when its result is worked out again.
    End(u64, Option<Error>),
    Forget(u64),
}

pub type Searches = Arc<BTreeMap<u64, Arc<SearchJob>>>;

impl SearchJob {
    fn bytes(&self) -> usize {
        RECORD + self.request.len() + self.words.len()
    }

    fn without_request(&self) -> SearchJob {
        SearchJob { request: Vec::new(), words: String::new(), error: self.error.clone(), ..*self }
    }
}

impl Account {
    pub(super) fn change_searches(&mut self, command: SearchCommand, now: u64) -> Result<Done, Refusal> {
        match command {
            SearchCommand::Start(job) if self.searches.contains_key(&job.id) || self.was_applied(job.id) => {}
            SearchCommand::Start(job) if job.snapshot < self.view.settings.horizon => return Err(Refusal::Gone),
            SearchCommand::Start(job) => {
                let running = self.searches.values().filter(|it| it.ended.is_none()).count();
                let bytes = self.searches.values().map(|it| it.bytes()).sum::<usize>();
                if running >= MOST_JOBS || bytes >= ROOM {
                    return Err(Refusal::Full);
                }
                self.remember(job.id);
                self.prolong(job.snapshot, now);
                Arc::make_mut(&mut self.searches).insert(job.id, Arc::new(SearchJob { started: now, ..*job }));
            }
            SearchCommand::End(id, error) => {
                let job = Arc::make_mut(Arc::make_mut(&mut self.searches).get_mut(&id).ok_or(Refusal::Gone)?);
                (job.ended, job.error) = (job.ended.or(Some(now)), job.error.take().or(error));
            }
            SearchCommand::Forget(id) => _ = Arc::make_mut(&mut self.searches).remove(&id),
        }
        Ok(Done::Plain)
    }

    /// Forgets those that are due, and keeps the others' snapshots readable.
    pub(super) fn age_searches(&mut self, now: u64) {
        let is_due = |job: &SearchJob| job.ended.is_some_and(|ended| ended + KEPT_MS <= now);
        if self.searches.values().any(|job| is_due(job)) {
            Arc::make_mut(&mut self.searches).retain(|_, job| !is_due(job));
        }
        let snapshots = self.searches.values().map(|job| job.snapshot);
        if let Some(oldest) = snapshots.filter(|&snapshot| snapshot >= self.view.settings.horizon).min() {
            self.prolong(oldest, now);
        }
    }

    /// The one with this id, or else all without their requests.
    pub(super) fn list_searches(&self, only: Option<u64>) -> Vec<Arc<SearchJob>> {
        match only {
            Some(id) => Vec::from_iter(self.searches.get(&id).cloned()),
            None => self.searches.values().map(|job| Arc::new(job.without_request())).collect(),
        }
    }
}

impl Ledger {
    pub fn running_searches(&self) -> Vec<(TeamId, Arc<SearchJob>)> {
        let all = self.accounts.iter().flat_map(|(&team, account)| account.searches.values().map(move |it| (team, it)));
        all.filter(|(_, job)| job.ended.is_none()).map(|(team, job)| (team, job.clone())).collect()
    }
}
