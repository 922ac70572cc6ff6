//! What one voter knows of when one team's copies were sent. Each time here is one *by* which something had happened.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::Duration,
};

use tokio::time::Instant;

use crate::ledger::Progress;

/// Longer than a request may take, with its upload.
const KEPT: Duration = Duration::from_secs(180);
/// How often resends that are older than that are dropped.
const SWEEP: Duration = Duration::from_secs(10);
/// The most commits of which it is remembered that they had waited.
const MOST_WAITED: usize = 1_024;

pub struct Line {
    /// Sequence numbers, each with a time by which it had been reached, oldest first. It is never empty.
    reached: VecDeque<(u64, Instant)>,
    /// The requests that wait for their turns, and since when.
    waiting: BTreeMap<u64, Instant>,
    /// The same by sequence number, for those that have been committed.
    waited: BTreeMap<u64, Instant>,
    /// By the hash of its key, when a span was last resent exactly.
    resent: HashMap<u64, Instant>,
    /// Any span may have been resent until then.
    forgotten: Instant,
}

impl Line {
    pub fn new(sequence: u64) -> Self {
        let (now, (waiting, waited, resent)) = (Instant::now(), Default::default());
        Self { reached: [(sequence, now)].into(), waiting, waited, resent, forgotten: now }
    }

    pub fn follow(&mut self, progress: Progress) {
        let (now, sequence) = (Instant::now(), progress.sequence());
        let last = self.reached.back().map_or(0, |&(last, _)| last);
        if sequence < last {
            return;
        }
        let mut before = std::mem::take(&mut self.waiting);
        self.waiting.extend(progress.waiting().map(|request| (request, before.remove(&request).unwrap_or(now))));
        self.waited.extend(before.into_iter().filter_map(|(request, since)| Some((progress.saved(request)?, since))));
        if sequence > last {
            self.reached.push_back((sequence, now));
        }
        let Some(resends) = progress.resends_after(last) else { return self.forget_resent(now) };
        for (saved, keys) in resends {
            let proposed = self.proposed(*saved);
            for &key in keys.iter() {
                self.resent.entry(key).and_modify(|last| *last = proposed.max(*last)).or_insert(proposed);
            }
        }
    }

    /// When the commit with this sequence number was first proposed.
    fn proposed(&self, saved: u64) -> Instant {
        let reached = self.reached.get(self.reached.partition_point(|&(reached, _)| reached < saved));
        self.waited.get(&saved).or(reached.map(|(_, at)| at)).copied().unwrap_or_else(Instant::now)
    }

    /// When a span's copy with this sequence number, and each exact resend of it, had been proposed.
    pub fn sent_by(&self, key: u64, saved: u64) -> Instant {
        self.proposed(saved).max(*self.resent.get(&key).unwrap_or(&self.forgotten)).max(self.forgotten)
    }

    /// Whether a time that it has given only says how far back it remembers.
    pub fn has_forgotten(&self, sent_by: Instant) -> bool {
        sent_by <= self.forgotten
    }

    pub fn age(&mut self) {
        while self.reached.get(1).is_some_and(|(_, at)| at.elapsed() > KEPT) {
            self.reached.pop_front();
        }
        self.reached.shrink_to(2 * self.reached.len());
        let oldest = self.reached.front().map_or(0, |&(oldest, _)| oldest);
        while let Some((&saved, _)) = self.waited.first_key_value()
            && (saved < oldest || self.waited.len() > MOST_WAITED)
        {
            self.waited.pop_first();
        }
        if self.forgotten.elapsed() > KEPT + SWEEP {
            self.forget_resent(Instant::now() - KEPT);
        }
    }

    /// How many resent spans it remembers.
    pub fn resent(&self) -> usize {
        self.resent.len()
    }

    /// About how much memory it takes. A hash table has an eighth more slots than its capacity, and a byte for each.
    pub fn bytes(&self) -> usize {
        let (times, resent) = (self.reached.capacity() + 2 * self.waited.len(), self.resent.capacity() * 8 / 7);
        times * size_of::<(u64, Instant)>() + resent * (size_of::<(u64, Instant)>() + 1)
    }

    /// Forgets at least half of them.
    pub fn halve_resent(&mut self) {
        let mut times = Vec::from_iter(self.resent.values().copied());
        if let Some(last) = times.len().checked_sub(1) {
            self.forget_resent(*times.select_nth_unstable(last / 2).1);
        }
    }

    fn forget_resent(&mut self, through: Instant) {
        self.resent.retain(|_, sent| *sent > through);
        self.resent.shrink_to_fit();
        self.forgotten = self.forgotten.max(through);
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_mesh::raft::Machine;

    use super::{
        super::{MOST_RESENT, Timelines},
        *,
    };
    use crate::ledger::{Command, Ledger};

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "bug 542")]
    async fn no_number_of_resends_of_other_spans_makes_a_copy_seem_later() {
        let (timelines, mut ledgers, sent) = (Timelines::default(), [Ledger::new(0, 1)], Instant::now());
        ledgers[0].apply(Command::CreateTeam { name: "acme".into(), nonce: 1 }).unwrap();
        timelines.note(&ledgers);
        tokio::time::advance(Duration::from_secs(1)).await;
        for (keys, cause) in [(MOST_RESENT, "there is room for these"), (MOST_RESENT + 1, "bug 542")] {
            let resent = (1..=keys as u64).map(|key| (key, Instant::now()));
            timelines.0.lock().values_mut().next().unwrap().resent.extend(resent);
            timelines.note(&ledgers);
            assert_eq!(timelines.0.lock().values().next().unwrap().sent_by(0, 0), sent, "{cause}");
        }
    }
}
