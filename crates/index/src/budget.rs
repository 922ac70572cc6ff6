//! Keeps an operation inside its memory and its time slices.

use std::cmp::Ordering;

use futures::TryFutureExt;
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;

use crate::{Io, Result, pause};

/// Memory claimed from an [`Io`], and given back on drop.
pub(crate) struct Claim<'a, I: Io> {
    io: &'a I,
    bytes: usize,
}

impl<'a, I: Io> Claim<'a, I> {
    pub fn empty(io: &'a I) -> Self {
        Claim { io, bytes: 0 }
    }

    pub fn new(io: &'a I, bytes: usize) -> Result<Self> {
        let mut claim = Claim::empty(io);
        claim.grow(bytes)?;
        Ok(claim)
    }

    pub fn grow(&mut self, more: usize) -> Result<()> {
        if more > 0 {
            self.io.claim(more)?;
            self.bytes += more;
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Leaves it to the caller to release its bytes.
    pub fn hand_over(mut self) -> usize {
        std::mem::take(&mut self.bytes)
    }

    /// Makes room in a vector for `more` items, claiming it first. Its capacity so far must be part of this claim.
    #[inline]
    pub fn reserve<T>(&mut self, items: &mut Vec<T>, more: usize) -> Result<()> {
        if items.capacity() - items.len() < more {
            let (old, more) = (heap(items), more.max(items.len() / 2).max(16));
            self.grow((items.len() + more) * size_of::<T>())?;
            items.reserve_exact(more);
            let old = old.min(self.bytes);
            self.io.release(old);
            self.bytes -= old;
        }
        Ok(())
    }

    /// Grows to `total`, if it is smaller.
    pub fn cover(&mut self, total: usize) -> Result<()> {
        self.grow(total.saturating_sub(self.bytes))
    }

    /// The same by [`Io::insist`].
    pub fn insist_on(&mut self, total: usize) -> Result<()> {
        if total > self.bytes {
            self.io.insist(total - self.bytes)?;
            self.bytes = total;
        }
        Ok(())
    }

    pub fn clear(&mut self) {
        *self = Claim::empty(self.io);
    }
}

impl<I: Io> Drop for Claim<'_, I> {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.io.release(self.bytes);
        }
    }
}

/// Pauses a loop about once a millisecond. It counts work rather than reading a clock, so simulations repeat.
#[derive(Debug, Default)]
pub(crate) struct Pace(usize);

impl Pace {
    /// Notes work that took roughly this many nanoseconds.
    #[inline]
    pub async fn spent(&mut self, nanos: usize) {
        if self.is_due(nanos) {
            pause().await;
        }
    }

    /// Like [`Pace::spent`], for a caller that has more to do before it pauses.
    #[inline]
    pub fn is_due(&mut self, nanos: usize) -> bool {
        self.0 += nanos;
        let due = self.0 >= 1_000_000;
        if due {
            self.0 = 0;
        }
        due
    }
}

/// Runs operations together, so that their reads share rounds, and gives their outputs in order.
///
/// Each pauses only for its own work, and a query can ask for a thousand that are just too short to. So this pauses for them.
pub(crate) async fn together<T, F: Future<Output = Result<T>>>(
    io: &impl Io,
    operations: impl ExactSizeIterator<Item = F>,
) -> Result<Vec<T>> {
    let _claim = Claim::new(io, operations.len() * (size_of::<F>() + 2 * size_of::<T>() + 128))?;
    let numbered = operations.enumerate().map(|(at, operation)| operation.map_ok(move |it| (at, it)));
    let (mut running, mut outputs, mut pace) = (FuturesUnordered::from_iter(numbered), Vec::new(), Pace::default());
    while let Some(output) = running.try_next().await? {
        outputs.push(output);
        pace.spent(200_000).await;
    }
    outputs.sort_unstable_by_key(|&(at, _)| at);
    Ok(outputs.into_iter().map(|(_, output)| output).collect())
}

/// An unstable sort in steps: it partitions until the parts are small enough to sort within a slice.
pub(crate) async fn sort<T: Ord + Send>(items: &mut [T]) {
    sort_by(items, T::cmp).await;
}

pub(crate) async fn sort_by<T: Send>(items: &mut [T], compare: impl Fn(&T, &T) -> Ordering + Copy) {
    const STEP: usize = 1 << 16;
    if items.len() <= STEP {
        return items.sort_unstable_by(compare);
    }
    let mut parts = vec![items];
    while let Some(part) = parts.pop() {
        if part.len() <= STEP {
            part.sort_unstable_by(compare);
        } else if !part.is_sorted_by(|a, b| compare(a, b).is_le()) {
            let (low, _, high) = part.select_nth_unstable_by(part.len() / 2, compare);
            parts.extend([high, low]);
        }
        if !parts.is_empty() {
            pause().await;
        }
    }
}

/// Appends in the longer of the two if that has room, so that a giant batch is not held twice.
pub(crate) fn append<T: Copy>(items: &mut Vec<T>, mut more: Vec<T>) {
    if more.len() > items.len() && more.capacity() - more.len() >= items.len() {
        more.splice(..0, items.iter().copied());
        *items = more;
    } else {
        items.append(&mut more);
    }
}

/// Like [`Vec::reserve`], but it leaves at most a fifth unused.
#[inline]
pub(crate) fn reserve_tightly<T>(items: &mut Vec<T>, more: usize) {
    if items.capacity() - items.len() < more {
        items.reserve_exact(more.max(items.len() / 4));
    }
}

/// The heap memory of a vector.
pub(crate) fn heap<T>(items: &Vec<T>) -> usize {
    items.capacity() * size_of::<T>()
}
