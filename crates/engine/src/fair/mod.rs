//! The queue in front of every budget: fair by class, then by team, then by request.
//!
//! Classes and teams take turns by start-time fair queueing. Each has a total of the service it was charged for, and
//! the least served goes next. One that was idle resumes just short of the clock, so idleness can't be saved up.
//!
//! Searches queue in two [tiers](Tier), and pages have a [lead](Lead) over scans.
//!
//! Within a team the request that has had least goes first. Service is compared in coarse levels, oldest first within a
//! level: requests then finish one after another instead of all together at the end, and one that gives up has wasted
//! little. Every few turns go to the oldest request, whatever it has had. Where waits have no limit,
//! those turns can go round all requests instead, so that each gets on.
//!
//! Writes wait for seals, and nothing waits for a merge. So a team's seals queue as a team of their own, which pays little.

mod lead;
mod pressing;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::lead::{Lead, MOST_TO_ONE};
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

/// A class, with the searches parted in two.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Tier {
    Scans,
    /// With all other searches that are no scans.
    Pages,
    Ingest,
    Upkeep,
}

impl Tier {
    pub const ALL: [Tier; 4] = [Tier::Scans, Tier::Pages, Tier::Ingest, Tier::Upkeep];

    fn class(self) -> Class {
        match self {
            Tier::Scans | Tier::Pages => Class::Search,
            Tier::Ingest => Class::Ingest,
            Tier::Upkeep => Class::Upkeep,
        }
    }
}

impl From<Class> for Tier {
    fn from(class: Class) -> Self {
        match class {
            Class::Search => Tier::Pages,
            Class::Ingest => Tier::Ingest,
            Class::Upkeep => Tier::Upkeep,
        }
    }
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
    pub is_scan: bool,
}

impl Flow {
    pub fn tier(self) -> Tier {
        if self.is_scan { Tier::Scans } else { self.class.into() }
    }

    /// The same work as a seal. Should a team have the number that it then queues under, the two only share their turns.
    pub fn sealing(self) -> Self {
        Self { team: !self.team, is_seal: true, ..self }
    }
}

/// Names a queued item. Earlier ones sort first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    number: u64,
    pub tier: Tier,
    pub team: u32,
    work: u64,
}

struct Team<T> {
    served: u128,
    turns: u32,
    /// The request that had the last of the turns which go round.
    last: u64,
    /// By request, then by number.
    items: BTreeMap<(u64, u64), T>,
    /// The level of each request with items.
    levels: Map<u64, u8>,
    ranking: BTreeSet<(u8, u64)>,
}

impl<T> Team<T> {
    fn new(served: u128) -> Self {
        Self { served, turns: 0, last: 0, items: BTreeMap::new(), levels: Map::default(), ranking: BTreeSet::new() }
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

    fn is_turn_of_least_served(&self) -> bool {
        self.turns % OLDEST_EVERY != OLDEST_EVERY - 1
    }

    fn head(&self, goes_round: bool) -> Option<(&(u64, u64), &T)> {
        if self.is_turn_of_least_served() {
            return self.first_of(self.ranking.first()?.1);
        }
        let next = goes_round.then(|| self.items.range((self.last + 1, 0)..).next());
        next.flatten().or(self.items.first_key_value())
    }
}

struct Lane<T> {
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

    fn charge(&mut self, team: u32, cost: u128, credit: u128) -> &mut Team<T> {
        let before = self.team(team, credit).served;
        if self.waiting.remove(&(before, team)) {
            self.waiting.insert((before + cost, team));
        }
        let team = self.teams.entry(team).or_insert_with(|| Team::new(before));
        team.served += cost;
        team
    }
}

/// Items waiting for one resource. It has no clock and no lock: its owner takes items and says what they cost.
pub(crate) struct FairQueue<T> {
    lanes: [Lane<T>; Tier::ALL.len()],
    /// By class.
    served: [u128; 3],
    lead: Lead,
    /// Whether the turns of a team's oldest request go round all its requests instead.
    pub goes_round: bool,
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
        let lane = |_| Lane { clock: credit, teams: Map::default(), waiting: BTreeSet::new(), sweep_at: 64 };
        Self {
            lanes: Tier::ALL.map(lane),
            served: [0; 3],
            lead: Lead::new(credit),
            goes_round: false,
            clock: credit,
            credit,
            next: 0,
            len: 0,
        }
    }

    /// Bounds the service that pages can have in a row while scans wait.
    pub fn limit_lead(&mut self, most: u128) {
        self.lead.limit(most);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many items one team has waiting.
    pub fn len_of(&self, tier: Tier, team: u32) -> usize {
        self.lanes[tier as usize].teams.get(&team).map_or(0, |team| team.items.len())
    }

    /// Whether a tier has any item waiting.
    pub fn has_any(&self, tier: Tier) -> bool {
        !self.lanes[tier as usize].waiting.is_empty()
    }

    fn waiting_classes(&self) -> impl Iterator<Item = Class> {
        Tier::ALL.into_iter().filter(|&tier| self.has_any(tier)).map(Tier::class)
    }

    /// How many items would be served up to and including one more of this team's, if all cost the same.
    pub fn turns_until(&self, tier: Tier, team: u32) -> usize {
        let lane = &self.lanes[tier as usize];
        let own = self.len_of(tier, team) + 1;
        let others = lane.waiting.iter().filter(|(_, other)| *other != team);
        own + others.map(|&(_, other)| self.len_of(tier, other).min(own)).sum::<usize>()
    }

    pub fn push(&mut self, flow: Flow, item: T) -> Ticket {
        self.next += 1;
        self.insert(flow, self.next, item)
    }

    /// For a queue whose owner numbers the items. No two that are queued may have the same number.
    pub fn insert(&mut self, flow: Flow, number: u64, item: T) -> Ticket {
        if self.waiting_classes().all(|class| class != flow.class) {
            let served = &mut self.served[flow.class as usize];
            *served = self.clock.saturating_sub(self.credit).max(*served);
        }
        self.len += 1;
        let lane = &mut self.lanes[flow.tier() as usize];
        let team = lane.team(flow.team, self.credit);
        team.items.insert((flow.work, number), item);
        team.rank(flow.work, flow.level);
        let served = team.served;
        lane.waiting.insert((served, flow.team));
        Ticket { tier: flow.tier(), team: flow.team, work: flow.work, number }
    }

    pub fn get(&self, ticket: Ticket) -> Option<&T> {
        self.lanes[ticket.tier as usize].teams.get(&ticket.team)?.items.get(&(ticket.work, ticket.number))
    }

    /// Pages also have their lead over the other classes, or they would wait while those catch up with the scans.
    fn tiers(&self) -> [Tier; 4] {
        let mut tiers = Tier::ALL;
        let lead = |tier| if tier == Tier::Pages { self.lead.get() as i128 } else { 0 };
        tiers.sort_by_key(|&tier| self.served[tier.class() as usize] as i128 - lead(tier));
        tiers
    }

    /// Each waiting team's next item in one tier, the most deserving first.
    pub fn heads_in(&self, tier: Tier) -> impl Iterator<Item = (Ticket, &T)> {
        let lane = &self.lanes[tier as usize];
        lane.waiting.iter().filter_map(move |&(_, team)| {
            let (&(work, number), item) = lane.teams.get(&team)?.head(self.goes_round)?;
            Some((Ticket { tier, team, work, number }, item))
        })
    }

    /// The same in all tiers.
    pub fn heads(&self) -> impl Iterator<Item = (Ticket, &T)> {
        self.first_heads(usize::MAX)
    }

    /// The same for only so many teams of each.
    pub fn first_heads(&self, teams: usize) -> impl Iterator<Item = (Ticket, &T)> {
        self.tiers().into_iter().flat_map(move |tier| self.heads_in(tier).take(teams))
    }

    /// Whether the team, or its whole class, has lately had less than those that keep the resource busy.
    pub fn is_behind(&self, tier: impl Into<Tier>, team: u32) -> bool {
        let tier = tier.into();
        let lane = &self.lanes[tier as usize];
        self.served[tier.class() as usize] < self.clock
            || lane.teams.get(&team).is_none_or(|team| team.served < lane.clock)
    }

    /// Takes an item in order to serve it.
    pub fn take(&mut self, ticket: Ticket) -> Option<T> {
        self.clock = self.clock.max(self.waiting_classes().map(|class| self.served[class as usize]).min()?);
        let lane = &mut self.lanes[ticket.tier as usize];
        lane.clock = lane.clock.max(lane.waiting.first()?.0);
        let team = lane.teams.get_mut(&ticket.team)?;
        if !team.is_turn_of_least_served() {
            team.last = ticket.work;
        }
        team.turns = team.turns.wrapping_add(1);
        self.withdraw(ticket)
    }

    /// Takes an item out unserved, if it is still there.
    pub fn withdraw(&mut self, ticket: Ticket) -> Option<T> {
        let lane = &mut self.lanes[ticket.tier as usize];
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
        self.served[flow.class as usize] += cost * u128::from(flow.price);
        match flow.tier() {
            Tier::Scans => self.lead.scan_served(cost),
            Tier::Pages => self.charge_page(flow.team, cost),
            Tier::Ingest | Tier::Upkeep => {}
        }
        let cost = if flow.is_seal { cost.div_ceil(SEAL_WEIGHT) } else { cost };
        let team = self.lanes[flow.tier() as usize].charge(flow.team, cost, self.credit);
        if team.levels.contains_key(&flow.work) {
            team.rank(flow.work, flow.level);
        }
    }

    /// A team's scans pay for most of its pages, so that it gets little more with both than another team with one.
    fn charge_page(&mut self, team: u32, cost: u128) {
        let teams_in = |tier: Tier| self.lanes[tier as usize].waiting.len();
        let has_scans = self.len_of(Tier::Scans, team) > 0;
        let is_at_own_cost = has_scans && teams_in(Tier::Scans) == 1;
        let with_pages = teams_in(Tier::Pages) + usize::from(self.len_of(Tier::Pages, team) == 0);
        self.lead.page_served(cost, if is_at_own_cost { MOST_TO_ONE } else { with_pages });
        if has_scans {
            self.lanes[Tier::Scans as usize].charge(
                team,
                cost * MOST_TO_ONE as u128 / (MOST_TO_ONE as u128 + 1),
                self.credit,
            );
        }
    }
}

#[cfg(test)]
mod tests;
