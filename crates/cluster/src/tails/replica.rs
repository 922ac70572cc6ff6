//! This node's copies of extents: their records in the journal, and the tails that it builds from those on demand.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    task::Poll,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use scopeguard::ScopeGuard;
use tidewrack_engine::{Class, Share, Work};
use tidewrack_index::Tail;
use tidewrack_mesh::Journal;
use tokio::sync::OwnedRwLockWriteGuard;
use tokio_util::task::AbortOnDropHandle;

use super::{InUse, NAMES_PER_BYTE, Pinned, SharedTail, Tails, Turn, replays::Size, stream};
use crate::base::{
    Context,
    fault::{Fault, Outcome},
    metrics::Margins,
};

/// How much of the journal a replay reads at a time.
const REPLAY_BYTES: usize = 2 << 20;

pub struct Replica {
    pub cx: Arc<Context>,
    pub journal: Journal,
    pub tails: Arc<Tails>,
    /// What is left of each team's [share](super::share) of the disk.
    pub(super) margins: Mutex<Margins>,
    /// Taken while it copies an extent at a leader's request, since a record may be as long as a span.
    pub(super) copying: tokio::sync::Mutex<()>,
}

impl Replica {
    pub fn new(cx: Arc<Context>, journal: Journal, tails: Arc<Tails>) -> Self {
        Self { cx, journal, tails, margins: Mutex::default(), copying: Default::default() }
    }

    /// One of a stream's records, if the journal has it and can read it.
    pub async fn record(&self, stream: u128, batch: u32) -> Option<Bytes> {
        self.journal.read(stream, batch, 1).await.ok()?.into_iter().next()
    }

    /// The same as [`Self::pin_tail`], for a seal.
    pub async fn tail(self: &Arc<Self>, work: &Work, extent: u64, batches: u32) -> Outcome<InUse> {
        Ok(self.pin_tail(work, extent, batches).await?.hold().await?)
    }

    /// An extent's tail with at least its first `batches`, or an error: never just what this node happens to have.
    pub async fn pin_tail(self: &Arc<Self>, work: &Work, extent: u64, batches: u32) -> Outcome<Pinned> {
        let stream = stream(work.team(), extent);
        let held = self.tails.entry(stream, false);
        let _waits = (work.class() == Class::Search).then(|| held.searches.clone());
        if held.read().await.indexed_batches() < batches {
            if self.journal.len(stream) < batches {
                return Err(Fault::elsewhere(format!("{} lacks part of extent {extent}", self.cx.me)));
            }
            // A task of its own, which needs no turn on the pool to take the lock and the turns that it is given.
            let counter = self.cx.metrics.tail_replays.clone();
            let replay = self.clone().replay(work.without_place(), stream, held.clone(), batches, counter);
            AbortOnDropHandle::new(tokio::spawn(replay)).await.map_err(Fault::elsewhere)??;
        }
        Ok(Pinned::new(held, batches, self.tails.released.clone()))
    }

    /// It may be dropped at any time. The next one goes on from there.
    pub(super) async fn replay(
        self: Arc<Self>,
        work: Work,
        stream: u128,
        held: Arc<SharedTail>,
        batches: u32,
        counter: Counter,
    ) -> Outcome<()> {
        let mut tail = held.tail.clone().write_owned().await;
        if tail.indexed_batches() >= batches {
            return Ok(());
        }
        counter.inc();
        scopeguard::defer!(held.waiting.store(false, Ordering::Relaxed));
        // Records are compressed, so their text may turn out to call for another turn.
        let stored = self.journal.record_lengths(stream, tail.batches());
        let mut size = self.tails.size_of_replay(stored.iter().sum(), stored.iter().copied().max().unwrap_or(0));
        let (mut turn, mut read, mut text) = (None, Vec::new(), 0);
        while tail.indexed_batches() < batches {
            if turn.is_none() {
                held.waiting.store(true, Ordering::Relaxed);
                let mut asked = pin!(self.tails.turn_to_rebuild(work.team(), size));
                turn = asked.as_mut().now_or_never();
                if turn.is_none() {
                    // What a dropped replay left would stay in memory beside the giant that has the turn.
                    if size == Size::Giant && held.memory.bytes() > self.tails.growth.giant_memory() {
                        self.tails.empty(&held, &mut tail);
                    }
                    turn = Some(asked.await);
                }
                held.waiting.store(false, Ordering::Relaxed);
            }
            if tail.is_indexed() && read.is_empty() {
                read = self.read_records(stream, tail.batches()).await?;
            }
            let (records, more) = match tail.is_indexed() {
                true => self.next_round(&mut read),
                false => (Vec::new(), held.round_text.load(Ordering::Relaxed)),
            };
            if self.tails.size_of_replay(text + more, more) > size {
                (size, turn, read) = (self.tails.size_of_replay(text + more, more), None, Vec::new());
                continue;
            }
            text += more;
            held.round_text.store(more, Ordering::Relaxed);
            let growth = self.tails.turn_to_replay(&held, more).await?;
            let round = self.tails.clone().add_round(held.clone(), (tail, growth), records, batches);
            tail = self.at_due_priority(&work, &held, round.boxed()).await?;
        }
        Ok(())
    }

    /// Reads at least one. Each is charged for as long as it is held.
    async fn read_records(&self, stream: u128, from: u32) -> Outcome<Vec<Bytes>> {
        let charge = |bytes| self.cx.engine.charge(Share::Calls, bytes);
        let lengths = self.journal.record_lengths(stream, from);
        let _being_read = charge(lengths.first().unwrap_or(&0) + REPLAY_BYTES);
        let (mut records, mut bytes) = (Vec::new(), 0);
        for (len, batch) in lengths.into_iter().zip(from..) {
            bytes += len;
            let fits = bytes <= REPLAY_BYTES;
            let Some(record) = fits.then(|| self.tails.standbys.records.take((stream, batch))).flatten() else { break };
            records.push(record);
        }
        if records.is_empty() {
            records = self.journal.read(stream, from, REPLAY_BYTES).await?;
        }
        if records.is_empty() {
            return Err(Fault::elsewhere("the extent has left the journal"));
        }
        Ok(records.into_iter().map(|record| charge(record.len()).cover(record)).collect())
    }

    /// Runs a round as `work`. If that is upkeep, it runs as a search during the slices in which one waits for the tail.
    async fn at_due_priority<T: Send + 'static>(
        &self,
        work: &Work,
        held: &Arc<SharedTail>,
        mut round: BoxFuture<'static, T>,
    ) -> T {
        if work.class() != Class::Upkeep {
            return work.run(round).await;
        }
        let works = [work.clone(), self.cx.engine.work(work.team(), Class::Search)];
        loop {
            let (is_wanted, held) = (held.is_wanted(), held.clone());
            let part = works[usize::from(is_wanted)].run(async move {
                let unless_changed = poll_fn(|context| match held.is_wanted() == is_wanted {
                    true => round.poll_unpin(context).map(Some),
                    false => Poll::Ready(None),
                });
                unless_changed.await.ok_or(round)
            });
            match part.await {
                Ok(outcome) => return outcome,
                Err(rest) => round = rest,
            }
        }
    }

    /// Takes the first records, and says how much text they have. Only a single record is ever giant.
    fn next_round(&self, read: &mut Vec<Bytes>) -> (Vec<Bytes>, usize) {
        let (mut count, mut text) = (0, 0);
        for record in read.iter() {
            let more = Tail::text_bytes_of(record) + Tail::entry_bytes(record) / NAMES_PER_BYTE;
            if count > 0 && self.tails.growth.is_giant(text + more) {
                break;
            }
            (count, text) = (count + 1, text + more);
        }
        (read.drain(..count).collect(), text)
    }
}

impl Tails {
    fn empty(&self, held: &SharedTail, tail: &mut Tail) {
        *tail = Tail::new();
        held.emptied.fetch_add(1, Ordering::Relaxed);
        self.weigh(held, tail);
    }

    /// Adds records to a tail, and indexes all that it has. Only its first `batches` are needed.
    async fn add_round(
        self: Arc<Self>,
        held: Arc<SharedTail>,
        (tail, _turn): (OwnedRwLockWriteGuard<Tail>, Turn),
        records: Vec<Bytes>,
        batches: u32,
    ) -> Outcome<OwnedRwLockWriteGuard<Tail>> {
        let mut tail = scopeguard::guard(tail, |tail| self.weigh(&held, &tail));
        for record in records {
            if let Err(error) = tail.replay(&record).await {
                if tail.batches() >= batches {
                    break;
                }
                self.empty(&held, &mut tail);
                return Err(Fault::elsewhere(error));
            }
        }
        self.weigh(&held, &tail);
        tail.index().await;
        self.weigh(&held, &tail);
        Ok(ScopeGuard::into_inner(tail))
    }
}
