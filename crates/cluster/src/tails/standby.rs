//! A second tail for each open extent of a team that is being searched or is very wide, so that its writer's failure costs no whole rebuild.
//!
//! The writer sees the searches, and marks the records that it sends to the first holder in its succession. That holder then replays
//! them as upkeep, many at a time. It is a cache like any rebuilt tail: a search has it catch up from the journal, or is
//! refused. See `journal/warm-second.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewrack_engine::Work;
use tidewrack_mesh::Addr;
use tokio::{sync::Notify, time::Instant};

use super::{Pinned, Recent, Replica, stream, team_of};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::TeamId,
    members::{LATE, Placement},
};

/// A team gets standbys once two of its searches come within this time. A burst has only three for a team whose tail takes a second to rebuild.
const AGAIN: Duration = Duration::from_secs(3);
/// It keeps its standbys for so long afterwards, since an incident has many bursts.
const KEPT: Duration = Duration::from_secs(60);

/// A team with so many writers always has them. Many of its pages meet a late writer, and a burst leaves no CPU to begin standbys.
const WIDE: u32 = 6;

/// A standby is begun once its extent has the first so many bytes of records, and then falls behind by the second at most.
const LAG: (usize, usize) = (1 << 20, 256 << 10);
/// Marked records wait in memory for their round for so long, in so small a part of the memory for tails. Others are read from the journal.
const WAITING: (Duration, usize) = (Duration::from_secs(8), 64);

/// The order in which an extent's other holders stand in for its writer, who is the first. Records, the standby, searches and the seal
/// all follow it, so the first has every batch, and is the only one to rebuild the tail.
///
/// Those of other zones go first, and of them the two that were chosen first. So all of a writer's extents hurry the same holders.
pub fn succession(placement: &Placement, (extent, holders): (u64, &[Addr]), holder: &Addr) -> (bool, bool, u64) {
    let is_later = !holders.iter().take(3).any(|early| early == holder);
    (placement.zone(holder) == placement.zone(&holders[0]), is_later, Placement::succession(holder, extent))
}

pub struct Standbys {
    /// On a writer: until when each team's next search earns standbys, and when those end.
    searched: Mutex<BTreeMap<TeamId, [Instant; 2]>>,
    /// On a holder: the extents that may have a round to replay, each with its last marked batch.
    due: Mutex<BTreeMap<u128, u32>>,
    marked: Notify,
    pub records: Recent,
}

impl Standbys {
    /// For tails that may take so much memory.
    pub fn new(budget: usize) -> Self {
        let (searched, due, marked) = Default::default();
        Self { searched, due, marked, records: Recent::new((WAITING.0, budget / WAITING.1)) }
    }

    pub(super) fn note_search(&self, team: TeamId) {
        let (mut searched, now) = (self.searched.lock(), Instant::now());
        let [earns, wanted] = searched.entry(team).or_insert([now; 2]);
        if std::mem::replace(earns, now + AGAIN) > now {
            *wanted = now + KEPT;
        }
    }

    /// Notes a write of a team with so many writers.
    pub fn note_width(&self, team: TeamId, width: u32) {
        if width >= WIDE {
            let now = Instant::now();
            self.searched.lock().entry(team).or_insert([now; 2])[1] = now + KEPT;
        }
    }

    pub fn are_wanted_by(&self, team: TeamId) -> bool {
        self.searched.lock().get(&team).is_some_and(|&[_, wanted]| wanted > Instant::now())
    }

    pub fn note_marked(&self, stream: u128, batch: u32, record: &[u8]) {
        if record.len() <= LAG.0 {
            // A slice would keep all of its call in memory.
            self.records.keep((stream, batch), Bytes::copy_from_slice(record));
        }
        self.due.lock().insert(stream, batch);
        self.marked.notify_one();
    }
}

impl Replica {
    /// Takes one turn to rebuild at most, and so leaves the others to searches.
    pub async fn keep_standbys(self: Arc<Self>) {
        let Standbys { due, marked, .. } = &self.tails.standbys;
        let mut begun = BTreeSet::new();
        loop {
            begun.retain(|&stream| self.journal.len(stream) > 0);
            marked.notified().await;
            let extents = std::mem::take(&mut *due.lock());
            for (stream, batch) in extents {
                if self.advance_standby(stream, batch, &mut begun).await {
                    due.lock().entry(stream).or_insert(batch);
                    marked.notify_one();
                }
            }
        }
    }

    /// Replays a round if enough records come before `batch`, and the node has memory and CPU to spare.
    async fn advance_standby(self: &Arc<Self>, stream: u128, batch: u32, begun: &mut BTreeSet<u128>) -> bool {
        let held = self.tails.entry(stream, false);
        let Ok(next) = held.tail.try_read().map(|tail| tail.batches()) else { return false };
        // One that was dropped for want of room would be again. It can't be during a round, so writes are left some.
        let has_room = (next > 0 || !begun.contains(&stream)) && self.tails.memory() < self.tails.budget / 8 * 7;
        if !has_room || self.bytes_of(stream, next..batch) < if next == 0 { LAG.0 } else { LAG.1 } {
            return false;
        }
        if self.cx.engine.pace().delay > LATE {
            return false;
        }
        begun.insert(stream);
        held.is_standby.store(true, Ordering::Relaxed);
        let (work, counter) = (self.cx.engine.sealing(team_of(stream)), self.cx.metrics.standby_rounds.clone());
        self.clone().replay(work, stream, held, next + 1, counter).await.is_ok()
    }

    /// The same as [`Self::pin_tail`], unless that would rebuild more than a tail which is too small for a standby.
    pub async fn pin_standby(self: &Arc<Self>, work: &Work, extent: u64, batches: u32) -> Outcome<Pinned> {
        let stream = stream(work.team(), extent);
        if self.bytes_of(stream, self.tails.batches_of(stream)..batches) > LAG.0 {
            return Err(Fault::elsewhere(format!("{} has no standby for extent {extent}", self.cx.me)));
        }
        self.pin_tail(work, extent, batches).await
    }

    fn bytes_of(&self, stream: u128, batches: Range<u32>) -> usize {
        self.journal.record_lengths(stream, batches.start).into_iter().zip(batches).map(|(len, _)| len).sum()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_very_wide_team_has_standbys_without_a_search() {
        let standbys = Standbys::new(0);
        standbys.note_width(1, WIDE - 1);
        standbys.note_width(2, WIDE);
        assert_eq!([1, 2].map(|team| standbys.are_wanted_by(team)), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn two_searches_earn_standbys_for_a_minute_and_lone_ones_none() {
        let standbys = Standbys::new(0);
        (0..2).for_each(|_| standbys.note_search(1));
        let mut seconds = [0; 2];
        for second in 0..100 {
            if second % 4 == 0 {
                standbys.note_search(2);
            }
            (1..).zip(&mut seconds).for_each(|(team, seconds)| *seconds += u32::from(standbys.are_wanted_by(team)));
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(seconds, [60, 0]);
    }
}
