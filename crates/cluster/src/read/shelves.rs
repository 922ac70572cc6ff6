//! The ids of traces that a cursor has no room for. They are kept in the bucket while it lasts.
//!
//! A shelf is the named object `cursors/{number}`, with a random number. It holds ids of 16 bytes, and never changes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewrack_spans::TraceId;
use tokio::time::sleep;

use crate::{
    Error,
    base::{Context, fault::Outcome},
};

const FOLDER: &str = "cursors/";
/// A shelf is kept for this long at least, which outlasts its cursor, and for about twice that at most.
const KEPT: Duration = Duration::from_secs(12 * 60);
const DELETED_AT_ONCE: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Shelf {
    number: u64,
    pub traces: usize,
    /// Where the first hit of those started, or earlier.
    pub first: u64,
}

/// What a shelf holds.
pub struct Ids(Bytes);

impl Ids {
    pub fn has(&self, trace: &TraceId) -> bool {
        self.0.as_chunks().0.binary_search(&trace.0).is_ok()
    }

    pub fn iter(&self) -> impl Iterator<Item = TraceId> {
        self.0.as_chunks().0.iter().copied().map(TraceId)
    }
}

impl Shelf {
    /// [`Ids::has`] needs the traces in order.
    pub async fn write(cx: &Context, traces: &[TraceId], first: u64) -> Outcome<Self> {
        let shelf = Self { number: cx.random.number(), traces: traces.len(), first };
        cx.engine.store().put_named(&shelf.name(), traces.iter().flat_map(|trace| trace.0).collect()).await?;
        Ok(shelf)
    }

    pub async fn read(self, cx: &Context) -> Outcome<Ids> {
        Ok(Ids(cx.engine.store().get_named(&self.name()).await?.ok_or(Error::CursorExpired)?))
    }

    fn name(&self) -> String {
        format!("{FOLDER}{:016x}", self.number)
    }
}

/// Deletes the shelves that two listings in a row have. That needs no clock to be right, and no leader to last.
pub async fn sweep(cx: Arc<Context>) {
    let (store, mut before) = (cx.engine.store(), BTreeSet::new());
    loop {
        sleep(KEPT).await;
        let Ok(names) = store.list_named(FOLDER).await else { continue };
        let old = Vec::from_iter(names.iter().filter(|&name| before.contains(name)).cloned());
        // What stays is listed again.
        let delete = |name: String| async move { _ = store.delete_named(&name).await };
        stream::iter(old).for_each_concurrent(DELETED_AT_ONCE, delete).await;
        before = BTreeSet::from_iter(names);
    }
}
