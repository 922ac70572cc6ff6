//! The one exception to fair order: work that was let in is finished.
//!
//! Among many teams, a fair share may be too little for the busiest team's searches to end within their limit on waiting. All that
//! they had done would be lost, and done again. So once several teams' searches are late, the one that has waited longest
//! goes first, and its team is charged as usual. One team's flood makes only its own late, and passes nobody. See `journal/large-burst.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::Instant;

use super::{FairQueue, Ticket, Tier};

/// A search is pressing once its waits on all nodes add up to this.
const PRESSING_AFTER: Duration = Duration::from_millis(300);
/// There is a crowd if so many teams have brought a pressing search within this long.
const CROWD: (usize, Duration) = (4, Duration::from_secs(1));
/// One of the searches' turns in so many goes by fair order all the same.
const FAIR_EVERY: u64 = 4;

/// The pages in a [`FairQueue`], by when each would have begun to wait if all its waits had come in a row.
#[derive(Default)]
pub(crate) struct Pressing {
    order: BTreeSet<(Instant, Ticket)>,
    since: BTreeMap<Ticket, Instant>,
    /// The last few teams that brought a pressing search, and when. The latest is first.
    teams: Vec<(u32, Instant)>,
    turns: u64,
}

impl Pressing {
    /// Notes a new item, whose request has already `waited` so long.
    pub fn insert(&mut self, ticket: Ticket, waited: Duration) {
        let now = Instant::now();
        let Some(since) = now.checked_sub(waited).filter(|_| ticket.tier == Tier::Pages) else { return };
        self.order.insert((since, ticket));
        self.since.insert(ticket, since);
        if waited > PRESSING_AFTER {
            self.teams.retain(|&(team, _)| team != ticket.team);
            self.teams.insert(0, (ticket.team, now));
            self.teams.truncate(CROWD.0);
        }
    }

    /// Notes that an item has left the queue unserved.
    pub fn withdraw(&mut self, ticket: Ticket) {
        self.since.remove(&ticket).inspect(|&since| _ = self.order.remove(&(since, ticket)));
    }

    /// Notes that an item has had its turn.
    pub fn take(&mut self, ticket: Ticket) {
        self.turns += u64::from(ticket.tier == Tier::Pages);
        self.withdraw(ticket);
    }

    /// The item that gets the searches' next turn, if fair order does not decide that.
    pub fn first<'a, T>(&self, queue: &'a FairQueue<T>) -> Option<(Ticket, &'a T)> {
        let is_crowded = self.teams.get(CROWD.0 - 1).is_some_and(|(_, at)| at.elapsed() < CROWD.1);
        let has_turn = is_crowded && !self.turns.is_multiple_of(FAIR_EVERY);
        let &(_, ticket) = self.order.first().filter(|(since, _)| has_turn && since.elapsed() > PRESSING_AFTER)?;
        Some((ticket, queue.get(ticket)?))
    }
}
