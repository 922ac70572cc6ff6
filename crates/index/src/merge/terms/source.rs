//! Reads an input's lists, as the output will have them.

use std::ops::Range;

use bytes::Bytes;

use crate::budget::Pace;
use crate::codec::{Cursor, corrupt};
use crate::merge::feed::Feed;
use crate::merge::remap::Remap;
use crate::merge::stack::Ranks;
use crate::segment::grams::{is_gram, ranks};
use crate::segment::{Entries, decode_positions};
use crate::term::Term;
use crate::threshold::Threshold;
use crate::{Io, Result};

/// Entries are decoded and moved in batches. One ends when it has so many, or so many positions.
const BATCH: (Threshold, Threshold) = (Threshold::new(128, 1), Threshold::new(1024, 2));

pub(super) struct Source<'a, I: Io> {
    feed: Feed<'a, I>,
    remap: &'a Remap,
    /// Without them, the output has grams of its own words, or none.
    ranks: Option<&'a Ranks>,
    block: Bytes,
    used: usize,
    /// The last term that was decoded, as the input has it.
    stored: Term,
    /// The batch's entries that have positions in the output, and which of them is next.
    entries: Vec<(Term, Range<u32>)>,
    next: usize,
    positions: Vec<u32>,
    marks: Vec<u32>,
}

impl<'a, I: Io> Source<'a, I> {
    /// It has no entry until it is [filled](Self::fill).
    pub fn new(feed: Feed<'a, I>, remap: &'a Remap, ranks: Option<&'a Ranks>) -> Self {
        let (block, stored, entries, positions, marks) = Default::default();
        Source { feed, remap, ranks, block, used: 0, stored, entries, next: 0, positions, marks }
    }

    /// The next entry's term, unless the batch is used up.
    #[inline]
    pub fn term(&self) -> Option<&Term> {
        self.entries.get(self.next).map(|(term, _)| term)
    }

    /// Takes that entry's positions.
    #[inline]
    pub fn take(&mut self) -> &[u32] {
        let Range { start, end } = self.entries[self.next].1;
        self.next += 1;
        &self.positions[start as usize..end as usize]
    }

    /// Reads on until it has an entry, or to the end.
    pub async fn fill(&mut self) -> Result<()> {
        // All of a deleted span's terms may be passed over here.
        let mut pace = Pace::default();
        while self.term().is_none() {
            if self.used == self.block.len() {
                pace.spent(10 * self.block.len()).await;
                let Some((_, block)) = self.feed.next().await? else { break };
                (self.block, self.used) = (block, 0);
            }
            self.read_batch()?;
        }
        Ok(())
    }

    fn read_batch(&mut self) -> Result<()> {
        let Source { entries, positions, marks, .. } = self;
        let (mut rest, most) = (Entries(Cursor(&self.block[self.used..])), (BATCH.0.get(), BATCH.1.get()));
        // Where a list starts, a position need not be above the one before.
        let mut restarts = 0;
        entries.clear();
        positions.clear();
        marks.clear();
        self.next = 0;
        while !rest.0.is_empty() && entries.len() < most.0 && positions.len() < most.1 {
            let (shared, suffix, chunk) = rest.next_entry()?;
            self.stored = self.stored.with_suffix(shared, suffix);
            let term = match is_gram(self.stored.as_bytes()).then(|| self.ranks?.gram(&self.stored)) {
                Some(Some(gram)) => gram,
                Some(None) => continue,
                None => self.stored,
            };
            let first = positions.len();
            decode_positions(chunk, positions)?;
            restarts += usize::from(first > 0 && positions[first - 1] >= positions[first]);
            if let before @ 1.. = ranks(&term).skip(1).count() as u32 {
                marks.resize(first, 0);
                marks.resize(positions.len(), before);
            }
            entries.push((term, first as u32..positions.len() as u32));
        }
        self.used = self.block.len() - rest.0.0.len();
        let steps_back = positions.array_windows().map(|[a, b]| u32::from(a >= b)).sum::<u32>();
        if steps_back as usize != restarts {
            return Err(corrupt("positions are out of order"));
        }
        marks.resize(positions.len(), 0);
        self.remap.move_lists(positions, marks);
        let mut start = 0;
        entries.retain_mut(|(_, own)| {
            let end = marks[own.end as usize - 1];
            *own = std::mem::replace(&mut start, end)..end;
            own.start < end
        });
        Ok(())
    }
}
