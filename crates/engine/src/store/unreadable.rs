//! Tells an object that the store can't give out from a store that fails.
//!
//! A store that checks its own bytes sends no decayed ones: it ends the connection, or answers with an error. So does one that has
//! archived the object. A read that has failed for all its time is therefore narrowed to one byte, which no slow or narrow link
//! can be blamed for. If that goes on failing while reads of a neighbour pass in between, the object counts as corrupt.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectMeta, ObjectStoreExt, path::Path};
use tokio::time::{Instant, timeout};

use super::{Endpoint, StoreError};

const TRY: Duration = Duration::from_secs(2);
/// How many objects are looked through for one that can be read.
const NEIGHBOURS: usize = 32;
/// The byte must fail so often in a row, and the neighbour pass so often meanwhile.
const ROUNDS: (usize, usize) = (16, 12);
/// For so long after its last failure, the next one needs no new proof.
const REMEMBERED: Duration = Duration::from_secs(600);

/// The bytes of an endpoint that are known to be unreadable, by object and position, and when each last failed.
#[derive(Default)]
pub(super) struct Unreadable(BTreeMap<(u128, u64), Instant>);

impl Unreadable {
    pub fn note(&mut self, id: u128, at: u64) {
        self.0.retain(|_, failed| failed.elapsed() < REMEMBERED);
        self.0.insert((id, at), Instant::now());
    }

    /// What the outcome of a read means. A success shows that the object has been put back.
    pub fn judge<T>(&mut self, id: u128, range: &Range<u64>, read: Result<T, StoreError>) -> Result<T, StoreError> {
        let Some((&byte, failed)) = self.0.range_mut((id, range.start)..(id, range.end)).next() else { return read };
        match read {
            Err(StoreError::Unavailable(cause)) if failed.elapsed() < REMEMBERED => {
                *failed = Instant::now();
                Err(StoreError::Corrupt(format!("object {id:032x} can't be read, though others can: {cause}")))
            }
            read => {
                self.0.remove(&byte);
                read
            }
        }
    }
}

impl Endpoint {
    /// For a range that has kept failing: a byte of it that is to blame. The `folder` has objects under the same permissions.
    pub(super) async fn unreadable_byte(&self, folder: &str, path: &Path, range: Range<u64>) -> Option<u64> {
        let neighbour = self.readable_neighbour(folder, path).await?;
        let at = self.narrow(path, range).await;
        let mut passes = 0;
        for _ in 0..ROUNDS.0 {
            passes += usize::from(match &neighbour {
                Some(neighbour) => self.gives(neighbour, 0..1).await,
                None => self.some_of(folder).await.is_some(),
            });
            if self.gives(path, at..at + 1).await {
                return None;
            }
        }
        (passes >= ROUNDS.1).then_some(at)
    }

    /// It is `Some(None)` if the object is the only one, and `None` if the others fail too.
    async fn readable_neighbour(&self, folder: &str, path: &Path) -> Option<Option<Path>> {
        let mut others = match self.some_of(folder).await {
            Some(listed) => listed,
            None => self.some_of(folder).await?,
        };
        others.retain(|other| other.location != *path && other.size > 0);
        let (is_alone, began) = (others.is_empty(), Instant::now());
        for other in others {
            if began.elapsed() < 4 * TRY && self.gives(&other.location, 0..1).await {
                return Some(Some(other.location));
            }
        }
        is_alone.then_some(None)
    }

    async fn some_of(&self, folder: &str) -> Option<Vec<ObjectMeta>> {
        timeout(TRY, self.objects.list(Some(&self.path(folder))).take(NEIGHBOURS).try_collect()).await.ok()?.ok()
    }

    /// The first byte of the range that fails, or else its last. Most often that is the very first.
    async fn narrow(&self, path: &Path, Range { mut start, mut end }: Range<u64>) -> u64 {
        let mut middle = start + 1;
        while start + 1 < end {
            if self.gives(path, start..middle).await || self.gives(path, start..middle).await {
                start = middle;
            } else {
                end = middle;
            }
            middle = start.midpoint(end);
        }
        start
    }

    async fn gives(&self, path: &Path, range: Range<u64>) -> bool {
        matches!(timeout(TRY, self.objects.get_range(path, range)).await, Ok(Ok(_)))
    }
}
