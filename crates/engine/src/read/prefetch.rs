//! Fetches planned ranges ahead of searches. Its reads are in the background, so they take what searches and writes leave.

use std::{
    fmt,
    slice::from_ref,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use prometheus_client::{collector::Collector, encoding::DescriptorEncoder, metrics::MetricType};
use tokio::{sync::Semaphore, time::sleep};

use super::{Reader, Reuse};
use crate::{PAGE, StoreError, account::Account, cache::Piece, page::pages_of, room_taken};

/// The longest piece is a sixteenth of the room in memory, within these bounds. The second holds a full segment's map.
const PIECE: (u64, u64) = (512 << 10, 8 << 20);
/// Two such pieces are read at once, or so many bytes. That bounds the slots and the memory that prefetch takes.
const LEAST_AT_ONCE: u64 = 4 << 20;
/// The bytes a second that come back from the disk. They pass the event loop, and a merge can have displaced a gigabyte.
const RESTORED: f64 = 32e6;
/// A piece counts as at least this long.
const SHORTEST: u64 = 32 << 10;

pub(crate) struct Prefetch {
    reader: Arc<Reader>,
    longest: u64,
    at_once: u64,
    window: Semaphore,
    fetched: AtomicU64,
}

impl Prefetch {
    pub fn new(reader: Arc<Reader>) -> Arc<Self> {
        let longest = (reader.memory.room_for_plan() / 16).clamp(PIECE.0, PIECE.1).next_multiple_of(PAGE as u64);
        let at_once = LEAST_AT_ONCE.max(2 * longest);
        Arc::new(Self {
            reader,
            longest,
            at_once,
            window: Semaphore::new(at_once as usize),
            fetched: AtomicU64::new(0),
        })
    }

    /// Reads what the caches lack of a range, and what memory has room for.
    pub async fn range(&self, account: &Arc<Account>, all: Piece) -> Result<(), StoreError> {
        let all = &in_pages(all);
        let pieces = stream::iter(all.range.clone().step_by(self.longest as usize)).map(|start| async move {
            let piece = Piece { range: start..all.range.end.min(start + self.longest), ..all.clone() };
            if self.reader.lacks(piece.object.0, &piece.range) || self.reader.memory.has_room_for(&piece) {
                self.read(account, piece).await?;
            } else {
                self.reader.memory.offer_piece(piece, None);
            }
            Ok(())
        });
        pieces.buffer_unordered((self.at_once / self.longest) as usize).try_collect().await
    }

    /// Reads a range that searches read whole, and so must be one piece.
    pub async fn whole(&self, account: &Arc<Account>, piece: Piece) -> Result<Bytes, StoreError> {
        let (asked, piece) = (piece.range.clone(), in_pages(piece));
        let (start, bytes) = (piece.range.start, self.read(account, piece).await?);
        let at = |place: u64| bytes.len().min(place.saturating_sub(start) as usize);
        Ok(bytes.slice(at(asked.start)..at(asked.end).max(at(asked.start))))
    }

    /// Brings pieces back from the disk to memory, as far as that has room again.
    pub async fn restore(&self, account_of: impl Fn(u32) -> Arc<Account>) {
        for piece in self.reader.memory.absent() {
            if self.reader.is_on_disk(piece.object.0, &piece.range) && self.reader.memory.has_room_for(&piece) {
                let pause = Duration::from_secs_f64(piece.len() as f64 / RESTORED);
                _ = self.read(&account_of(piece.team), piece).await;
                sleep(pause).await;
            }
        }
    }

    async fn read(&self, account: &Arc<Account>, piece: Piece) -> Result<Bytes, StoreError> {
        let (reader, Piece { object, range, .. }, len) = (&self.reader, &piece, piece.len() as u64);
        let _turn = self.window.acquire_many(len.clamp(SHORTEST, self.at_once) as u32).await;
        let is_fetched = reader.lacks(object.0, range);
        let in_pages = if reader.plan.covers(object.0, range) { Reuse::Never } else { Reuse::Maybe };
        let read = reader.read_pages(account, *object, from_ref(range), (in_pages, Reuse::Ahead), false);
        let bytes = read.await?.pop().unwrap_or_default();
        self.fetched.fetch_add(if is_fetched { len } else { 0 }, Relaxed);
        reader.memory.offer_piece(piece, Some(bytes.clone()));
        Ok(bytes)
    }
}

/// The same with all of its first page and its last.
fn in_pages(piece: Piece) -> Piece {
    let pages = pages_of(&piece.range);
    let [start, end] = [pages.start, pages.end].map(|page| piece.object.1.min(page.saturating_mul(PAGE as u64)));
    Piece { range: start..end, ..piece }
}

/// The plan's figures for `/metrics`.
#[derive(Debug)]
pub(crate) struct PlanMetrics(pub Weak<Prefetch>);

impl Collector for PlanMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(prefetch) = self.0.upgrade() else { return Ok(()) };
        let reader = &prefetch.reader;
        let held = reader.plan.ranges().into_iter().filter(|(id, range)| !reader.lacks(*id, range));
        for (name, about, bytes) in [
            ("tables_room_bytes", "What the caches can set aside for planned tables.", reader.room_for_plan()),
            ("tables_planned_bytes", "The tables that this node has set room aside for.", reader.plan.bytes()),
            ("tables_held_bytes", "Those of them that are cached.", held.map(|(_, it)| room_taken(&[it])).sum()),
            ("tables_in_memory_bytes", "Those that are in memory.", reader.memory.piece_bytes() as u64),
        ] {
            encoder.encode_descriptor(name, about, None, MetricType::Gauge)?.encode_gauge(&(bytes as i64))?;
        }
        let about = "Planned tables that were read from the store ahead of searches.";
        let mut fetched = encoder.encode_descriptor("tables_fetched_bytes", about, None, MetricType::Counter)?;
        fetched.encode_counter::<[(&str, &str); 0], _, u64>(&prefetch.fetched.load(Relaxed), None)
    }
}
