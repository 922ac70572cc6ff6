//! Fetches planned ranges ahead of searches. Its reads are in the background, so they take what searches and writes leave.

use std::{
    fmt,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use prometheus_client::{collector::Collector, encoding::DescriptorEncoder, metrics::MetricType};
use tokio::sync::Semaphore;

use super::{Reader, Reuse};
use crate::{StoreError, account::Account, room_taken};

/// So many bytes are read at once, in steps of up to so many. That bounds the slots and the memory that prefetch takes.
const BYTES: u64 = 4 << 20;
const STEP: u64 = 512 << 10;
/// A step counts as at least this long.
const SHORTEST: u64 = 32 << 10;

pub(crate) struct Prefetch {
    reader: Arc<Reader>,
    window: Semaphore,
    fetched: AtomicU64,
}

impl Prefetch {
    pub fn new(reader: Arc<Reader>) -> Arc<Self> {
        Arc::new(Self { reader, window: Semaphore::new(BYTES as usize), fetched: AtomicU64::new(0) })
    }

    /// Reads the steps of a range that the caches lack.
    pub async fn range(
        &self,
        account: &Arc<Account>,
        object: (u128, u64),
        range: Range<u64>,
    ) -> Result<(), StoreError> {
        let end = range.end;
        let steps = stream::iter(range.step_by(STEP as usize)).map(|start| async move {
            let step = start..end.min(start + STEP);
            match self.reader.lacks(object.0, &step) {
                true => self.read(account, object, step, Reuse::Ahead).await.map(drop),
                false => Ok(()),
            }
        });
        steps.buffer_unordered((BYTES / STEP) as usize).try_collect().await
    }

    /// Reads a range that searches read whole. Putting it together from pages takes several times as long as a count of its
    /// segment, so memory keeps it in one piece if it can.
    pub async fn whole(
        &self,
        account: &Arc<Account>,
        object: (u128, u64),
        range: Range<u64>,
    ) -> Result<Bytes, StoreError> {
        self.read(account, object, range, Reuse::Whole).await
    }

    async fn read(
        &self,
        account: &Arc<Account>,
        object: (u128, u64),
        range: Range<u64>,
        reuse: Reuse,
    ) -> Result<Bytes, StoreError> {
        let len = range.end.saturating_sub(range.start);
        let _turn = self.window.acquire_many(len.clamp(SHORTEST, BYTES) as u32).await;
        let is_fetched = !self.reader.holds(object.0, &range);
        let bytes = self.reader.read_ahead(account, object, range, reuse).await?;
        self.fetched.fetch_add(if is_fetched { len } else { 0 }, Relaxed);
        Ok(bytes)
    }
}

/// The plan's figures for `/metrics`.
#[derive(Debug)]
pub(crate) struct PlanMetrics(pub Weak<Prefetch>);

impl Collector for PlanMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(prefetch) = self.0.upgrade() else { return Ok(()) };
        let reader = &prefetch.reader;
        let held = reader.plan.ranges().into_iter().filter(|(id, range)| reader.holds(*id, range));
        for (name, about, bytes) in [
            ("tables_room_bytes", "What the caches can set aside for planned tables.", reader.room_for_plan()),
            ("tables_planned_bytes", "The tables that this node has set room aside for.", reader.plan.bytes()),
            ("tables_held_bytes", "Those of them that are cached.", held.map(|(_, it)| room_taken(&[it])).sum()),
        ] {
            encoder.encode_descriptor(name, about, None, MetricType::Gauge)?.encode_gauge(&(bytes as i64))?;
        }
        let about = "Planned tables that were read from the store ahead of searches.";
        let mut fetched = encoder.encode_descriptor("tables_fetched_bytes", about, None, MetricType::Counter)?;
        fetched.encode_counter::<[(&str, &str); 0], _, u64>(&prefetch.fetched.load(Relaxed), None)
    }
}
