//! The entries that wait for the writer, within a bound on their memory and a share of it for each key.
//!
//! A request that has no room for an entry of its own is summed up with those of its kind, which keeps only their teams. Once the sums
//! are too many, those of a team's keys are put together.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use super::{Details, Entry, Kind, OTHER, Sender};

/// The memory for whole entries on one node. Sums may take as much again.
const MEMORY: usize = 8 << 20;
/// The second half is kept from a key that has this much, and from the refusals of one that has a sixteenth of that.
const SHARE: usize = MEMORY / 8;
/// In each such time, so many of one kind of refusal are kept whole, and so many bytes of one key's.
const WINDOW: Duration = Duration::from_secs(3);
const WHOLE_REFUSALS: (usize, usize) = (100, 512 << 10);
/// A sum of refusals keeps so many names of teams, of up to this length. They are whatever a client has sent.
const CLAIMED_TEAMS: (usize, usize) = (100, 128);

#[derive(Default)]
pub(super) struct Unsaved {
    entries: Vec<Entry>,
    memory: usize,
    /// That of each key's whole entries.
    shares: BTreeMap<Sender, usize>,
    /// The entry that sums up each kind.
    sums: BTreeMap<Kind, usize>,
    refusals: Refusals,
    numbered: u64,
}

/// Those that were kept whole in this window, whether or not they have been saved since.
#[derive(Default)]
struct Refusals {
    since: Option<Instant>,
    counts: BTreeMap<Kind, usize>,
    bytes: BTreeMap<Sender, usize>,
}

fn memory_of<'a>(texts: impl IntoIterator<Item = &'a String>) -> usize {
    texts.into_iter().map(|text| text.len() + size_of::<String>()).sum()
}

impl Entry {
    /// With the copies of its kind in the tables.
    fn memory(&self) -> usize {
        let Details { teams, query, stats: _, tool, trace, action, path } = &self.details;
        let Kind { sender: Sender { key_id, team: _, team_name }, method, route, status: _ } = &self.kind;
        let kind = size_of::<Kind>() + memory_of(team_name.iter().chain([key_id, method, route]));
        let texts = teams.iter().chain(query).chain(tool).chain(trace).chain(action).chain([path]);
        size_of::<Self>() + kind + memory_of(texts)
    }
}

impl Kind {
    fn is_refusal(&self) -> bool {
        self.status >= 400
    }
}

impl Unsaved {
    pub fn add(&mut self, kind: Kind, began: Instant, details: Details) {
        if self.refusals.since.is_none_or(|since| since.elapsed() >= WINDOW) {
            self.refusals = Refusals { since: Some(Instant::now()), ..Refusals::default() };
        }
        if !self.has_room_for(&kind) {
            return self.sum_up(kind, began, details.teams);
        }
        let bytes = self.push(kind.clone(), began, details, 1);
        *self.shares.entry(kind.sender.clone()).or_default() += bytes;
        if kind.is_refusal() {
            *self.refusals.bytes.entry(kind.sender.clone()).or_default() += bytes;
            *self.refusals.counts.entry(kind).or_default() += 1;
        }
    }

    fn has_room_for(&self, kind: &Kind) -> bool {
        let is_under = |used: Option<&usize>, limit| used.is_none_or(|&used| used < limit);
        let is_no_flood = is_under(self.refusals.counts.get(kind), WHOLE_REFUSALS.0)
            && is_under(self.refusals.bytes.get(&kind.sender), WHOLE_REFUSALS.1);
        let has_little = is_under(self.shares.get(&kind.sender), if kind.is_refusal() { SHARE / 16 } else { SHARE });
        (is_no_flood || !kind.is_refusal()) && self.memory < if has_little { MEMORY } else { MEMORY / 2 }
    }

    /// Returns the entry's memory.
    fn push(&mut self, kind: Kind, began: Instant, details: Details, requests: u64) -> usize {
        let entry = Entry { number: self.numbered, kind, began, ended: Instant::now(), requests, details };
        let bytes = entry.memory();
        (self.numbered, self.memory) = (self.numbered + 1, self.memory + bytes);
        self.entries.push(entry);
        bytes
    }

    fn sum_up(&mut self, mut kind: Kind, began: Instant, teams: Vec<String>) {
        if self.memory >= 2 * MEMORY {
            (kind.sender.key_id, kind.method, kind.route) = (OTHER.into(), OTHER.into(), OTHER.into());
        }
        let at = *self.sums.entry(kind.clone()).or_insert(self.entries.len());
        if at == self.entries.len() {
            self.push(kind, began, Details::default(), 0);
        }
        let Entry { kind, ended, requests, details, .. } = &mut self.entries[at];
        (*requests, *ended) = (*requests + 1, Instant::now());
        for team in teams.into_iter().filter(|_| kind.sender.team.is_none()) {
            let fits = !kind.is_refusal() || (details.teams.len() < CLAIMED_TEAMS.0 && team.len() <= CLAIMED_TEAMS.1);
            if fits && let Err(place) = details.teams.binary_search(&team) {
                self.memory += memory_of([&team]);
                details.teams.insert(place, team);
            }
        }
    }

    /// Whether the writer should not wait for its next round.
    pub fn is_filling(&self) -> bool {
        self.memory > MEMORY / 4
    }

    pub fn take(&mut self) -> Vec<Entry> {
        let next = Self { numbered: self.numbered, refusals: std::mem::take(&mut self.refusals), ..Self::default() };
        std::mem::replace(self, next).entries
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(log: &mut Unsaved, key: &str, status: u16, team: &str, query: &str) {
        let (sender, route) = (Sender { key_id: key.into(), team: None, team_name: None }, "/v1/search".into());
        let details = Details { teams: vec![team.into()], query: Some(query.into()), ..Details::default() };
        log.add(Kind { sender, method: "POST".into(), route, status }, Instant::now(), details);
    }

    #[test]
    fn a_flood_is_counted_with_its_teams_and_leaves_other_keys_their_entries() {
        let mut log = Unsaved::default();
        (0..20_000).for_each(|turn| add(&mut log, "flood", [200, 429][turn % 2], "acme", &"x".repeat(1_000)));
        add(&mut log, "flood", 200, "globex", "");
        add(&mut log, "other", 429, "acme", "mine");
        let entries = log.take();
        assert!(entries.iter().map(Entry::memory).sum::<usize>() < MEMORY);
        assert_eq!(entries.iter().map(|entry| entry.requests).sum::<u64>(), 20_002);
        assert!(entries.iter().any(|entry| entry.details.teams == ["acme", "globex"]));
        assert_eq!(entries.last().and_then(|entry| entry.details.query.as_deref()), Some("mine"));
    }

    #[test]
    fn the_sums_of_any_number_of_keys_take_bounded_memory() {
        let mut log = Unsaved::default();
        (0..100_000).for_each(|key: u32| add(&mut log, &key.to_string(), 400, &key.to_string(), ""));
        let entries = log.take();
        assert!(entries.iter().map(Entry::memory).sum::<usize>() < 3 * MEMORY);
        assert_eq!(entries.iter().map(|entry| entry.requests).sum::<u64>(), 100_000);
    }
}
