//! The queue in front of every budget: fair by class, then by team, then by request.
//!
//! Classes and teams take turns by start-time fair queueing. Each has a total of the service it was charged for, and
//! the least served goes next. One that was idle resumes just short of the clock, so idleness can't be saved up.
//!
//! Within a team the request that has had least goes first, so its counts don't delay its top-20s. Service is compared
//! in coarse levels, oldest first within a level: long requests then finish one after another instead of all together
//! at the end, and one that gives up has wasted little. Every few turns go to the oldest request, whatever it has had.
//!
//! Writes wait for seals, and nothing waits for a merge. So a team's seals queue as a team of their own, which pays little.

mod pressing;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub(crate) use self::pressing::Pressing;
use crate::Map;

/// What a request is for. Each class has its own memory, and a share of the CPU and of the store's requests.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Searches and reads of traces.
    Search,
    /// Saving spans.
    Ingest,
    /// Sealing, compaction and prefetch.
    Upkeep,
}

impl Class {
    pub(crate) const ALL: [Class; 3] = [Class::Search, Class::Ingest, Class::Upkeep];
}

/// One turn in this many goes to a team's oldest request.
const OLDEST_EVERY: u32 = 4;
/// A team's seals get this many times the service of any team's other upkeep.
const SEAL_WEIGHT: u128 = 16;

/// Whose an item is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Flow {
    pub class: Class,
    pub team: u32,
    /// The request. Older ones have lower numbers.
    pub work: u64,
    /// How much service the request has had, coarsely.
    pub level: u8,
    /// What a unit of its service counts for against its class. Busy classes share in inverse proportion to this.
    pub price: u8,
    pub is_seal: bool,
}

impl Flow {
    /// The same work as a seal. Should a team have the number that it then queues under, the two only share their turns.
    pub fn sealing(self) -> Self {
        Self { team: !self.team, is_seal: true, ..self }
    }
}

/// Names a queued item. Earlier ones sort first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    number: u64,
    pub class: Class,
    pub team: u32,
    work: u64,
}

struct Team<T> {
    served: u128,
    turns: u32,
    /// By request, then by number.
    items: BTreeMap<(u64, u64), T>,
    /// The level of each request with items.
    levels: Map<u64, u8>,
    ranking: BTreeSet<(u8, u64)>,
}

impl<T> Team<T> {
    fn new(served: u128) -> Self {
        Self { served, turns: 0, items: BTreeMap::new(), levels: Map::default(), ranking: BTreeSet::new() }
    }

    fn rank(&mut self, work: u64, level: u8) {
        match self.levels.insert(work, level) {
            Some(old) if old == level => return,
            Some(old) => _ = self.ranking.remove(&(old, work)),
            None => {}
        }
        self.ranking.insert((level, work));
    }

    fn first_of(&self, work: u64) -> Option<(&(u64, u64), &T)> {
        self.items.range((work, 0)..=(work, u64::MAX)).next()
    }

    fn head(&self) -> Option<(&(u64, u64), &T)> {
        if self.turns % OLDEST_EVERY == OLDEST_EVERY - 1 {
            return self.items.first_key_value();
        }
        self.first_of(self.ranking.first()?.1)
    }
}

struct Lane<T> {
    served: u128,
    clock: u128,
    teams: Map<u32, Team<T>>,
    /// Teams with items, least served first.
    waiting: BTreeSet<(u128, u32)>,
    sweep_at: usize,
}

impl<T> Lane<T> {
    /// Idle teams are remembered only while they are ahead of where a newcomer starts.
    fn team(&mut self, team: u32, credit: u128) -> &mut Team<T> {
        let start = self.clock.saturating_sub(credit);
        if self.teams.len() >= self.sweep_at {
            self.teams.retain(|_, team| !team.items.is_empty() || team.served > start);
            self.sweep_at = 2 * self.teams.len() + 64;
        }
        let team = self.teams.entry(team).or_insert_with(|| Team::new(start));
        if team.items.is_empty() {
            team.served = team.served.max(start);
        }
        team
    }
}

/// Items waiting for one resource. It has no clock and no lock: its owner takes items and says what they cost.
pub(crate) struct FairQueue<T> {
    lanes: [Lane<T>; 3],
    clock: u128,
    /// How far behind the busy ones a newcomer starts.
    credit: u128,
    next: u64,
    len: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self::new(0)
    }
}

impl<T> FairQueue<T> {
    pub fn new(credit: u128) -> Self {
        let lane = |_| Lane { served: 0, clock: credit, teams: Map::default(), waiting: BTreeSet::new(), sweep_at: 64 };
        Self { lanes: Class::ALL.map(lane), clock: credit, credit, next: 0, len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many items one team has waiting.
    pub fn len_of(&self, class: Class, team: u32) -> usize {
        self.lanes[class as usize].teams.get(&team).map_or(0, |team| team.items.len())
    }

    /// Whether a class has any item waiting.
    pub fn has_any(&self, class: Class) -> bool {
        !self.lanes[class as usize].waiting.is_empty()
    }

    /// How many items would be served up to and including one more of this team's, if all cost the same.
    pub fn turns_until(&self, class: Class, team: u32) -> usize {
        let lane = &self.lanes[class as usize];
        let own = self.len_of(class, team) + 1;
        let others = lane.waiting.iter().filter(|(_, other)| *other != team);
        own + others.map(|&(_, other)| self.len_of(class, other).min(own)).sum::<usize>()
    }

    pub fn push(&mut self, flow: Flow, item: T) -> Ticket {
        self.next += 1;
        self.insert(flow, self.next, item)
    }

    /// For a queue whose owner numbers the items. No two that are queued may have the same number.
    pub fn insert(&mut self, flow: Flow, number: u64, item: T) -> Ticket {
        let lane = &mut self.lanes[flow.class as usize];
        if lane.waiting.is_empty() {
            lane.served = lane.served.max(self.clock.saturating_sub(self.credit));
        }
        self.len += 1;
        let team = lane.team(flow.team, self.credit);
        team.items.insert((flow.work, number), item);
        team.rank(flow.work, flow.level);
        let served = team.served;
        lane.waiting.insert((served, flow.team));
        Ticket { class: flow.class, team: flow.team, work: flow.work, number }
    }

    pub fn get(&self, ticket: Ticket) -> Option<&T> {
        self.lanes[ticket.class as usize].teams.get(&ticket.team)?.items.get(&(ticket.work, ticket.number))
    }

    fn classes(&self) -> [Class; 3] {
        let mut classes = Class::ALL;
        classes.sort_by_key(|class| self.lanes[*class as usize].served);
        classes
    }

    fn head(&self, class: Class, team: u32) -> Option<(Ticket, &T)> {
        let (&(work, number), item) = self.lanes[class as usize].teams.get(&team)?.head()?;
        Some((Ticket { class, team, work, number }, item))
    }

    /// Each waiting team's next item, the most deserving first.
    pub fn heads(&self) -> impl Iterator<Item = (Ticket, &T)> {
        self.first_heads(usize::MAX)
    }

    /// The same for only so many teams of each class.
    pub fn first_heads(&self, teams: usize) -> impl Iterator<Item = (Ticket, &T)> {
        self.classes().into_iter().flat_map(move |class| {
            self.lanes[class as usize].waiting.iter().take(teams).filter_map(move |&(_, team)| self.head(class, team))
        })
    }

    /// Whether the team, or its whole class, has lately had less than those that keep the resource busy.
    pub fn is_behind(&self, class: Class, team: u32) -> bool {
        let lane = &self.lanes[class as usize];
        lane.served < self.clock || lane.teams.get(&team).is_none_or(|team| team.served < lane.clock)
    }

    /// Takes an item in order to serve it.
    pub fn take(&mut self, ticket: Ticket) -> Option<T> {
        let least_served_class =
            self.lanes.iter().filter(|lane| !lane.waiting.is_empty()).map(|lane| lane.served).min();
        self.clock = self.clock.max(least_served_class?);
        let lane = &mut self.lanes[ticket.class as usize];
        lane.clock = lane.clock.max(lane.waiting.first()?.0);
        let team = lane.teams.get_mut(&ticket.team)?;
        team.turns = team.turns.wrapping_add(1);
        self.withdraw(ticket)
    }

    /// Takes an item out unserved, if it is still there.
    pub fn withdraw(&mut self, ticket: Ticket) -> Option<T> {
        let lane = &mut self.lanes[ticket.class as usize];
        let team = lane.teams.get_mut(&ticket.team)?;
        let item = team.items.remove(&(ticket.work, ticket.number))?;
        self.len -= 1;
        if team.first_of(ticket.work).is_none()
            && let Some(level) = team.levels.remove(&ticket.work)
        {
            team.ranking.remove(&(level, ticket.work));
        }
        if team.items.is_empty() {
            lane.waiting.remove(&(team.served, ticket.team));
        }
        Some(item)
    }

    /// Records service given, and the request's new level.
    pub fn charge(&mut self, flow: Flow, cost: u128) {
        let lane = &mut self.lanes[flow.class as usize];
        lane.served += cost * u128::from(flow.price);
        let cost = if flow.is_seal { cost.div_ceil(SEAL_WEIGHT) } else { cost };
        let team = lane.team(flow.team, self.credit);
        let before = team.served;
        team.served += cost;
        if team.levels.contains_key(&flow.work) {
            team.rank(flow.work, flow.level);
        }
        if lane.waiting.remove(&(before, flow.team)) {
            lane.waiting.insert((before + cost, flow.team));
        }
    }
}

#[cfg(test)]
mod tests;
