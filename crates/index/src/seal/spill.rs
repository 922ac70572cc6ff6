//! Sorts the terms that a tail's dictionary had no room for, in little more memory than their bytes.
//!
//! They are sorted a batch at a time, each batch is packed, and the batches are merged as the table of terms is written.
//!
//! ```text
//! batch = entry*
//! entry = (32 * bytes shared with the term before + length of the rest - 1):u8  rest  position:varint
//! ```
//!
//! A position is counted from the batch's least.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use crate::codec::{Cursor, put_varint};
use crate::segment::{SegmentWriter, TermWriter};
use crate::tail::Spilled;
use crate::term::{MAX_SHARED, Term};
use crate::{Output, Result};

const BATCH: usize = 1 << 15;

/// The most memory that sorting takes in a stream of this length.
pub(super) fn memory(spilled: Spilled, positions: usize) -> usize {
    // A position takes three bytes, except in the few batches that span over two million.
    spilled.bytes + 4 * spilled.terms + (positions / 16).min(2 * spilled.terms) + 256 * spilled.terms.min(BATCH)
}

#[derive(Default)]
pub(super) struct Spill {
    open: Vec<(Term, u32)>,
    /// Each after its least position.
    batches: Vec<(u32, Vec<u8>)>,
}

impl Spill {
    /// Adds a term at a later position than any so far.
    pub fn push(&mut self, term: Term, position: u32) {
        self.open.push((term, position));
        if self.open.len() == BATCH {
            self.pack();
        }
    }

    fn pack(&mut self) {
        let Some(&(_, least)) = self.open.first() else { return };
        self.open.sort_unstable_by_key(|(term, position)| (term.sort_key(), *position));
        let (mut batch, mut previous) = (Vec::new(), Term::default());
        for (term, position) in self.open.drain(..) {
            let bytes = term.as_bytes();
            let shared = bytes.iter().zip(previous.as_bytes()).take_while(|(a, b)| a == b).count();
            let shared = shared.min(MAX_SHARED).min(bytes.len() - 1);
            batch.push((shared << 5 | (bytes.len() - shared - 1)) as u8);
            batch.extend_from_slice(&bytes[shared..]);
            put_varint(&mut batch, position - least);
            previous = term;
        }
        batch.shrink_to_fit();
        self.batches.push((least, batch));
    }

    pub fn sorted(&mut self) -> Result<Sorted<'_>> {
        self.pack();
        let mut sorted = Sorted { batches: Vec::new(), heap: BinaryHeap::new() };
        for (least, bytes) in &self.batches {
            let mut batch = Batch { rest: Cursor(bytes), least: *least, term: Term::default(), position: 0 };
            batch.advance()?;
            sorted.heap.push(Reverse((batch.term.sort_key(), sorted.batches.len())));
            sorted.batches.push(batch);
        }
        Ok(sorted)
    }
}

/// A batch, with its next entry read.
struct Batch<'a> {
    rest: Cursor<'a>,
    least: u32,
    term: Term,
    position: u32,
}

impl Batch<'_> {
    fn advance(&mut self) -> Result<()> {
        let flags = usize::from(self.rest.byte()?);
        self.term = self.term.with_suffix(flags / 32, self.rest.take(flags % 32 + 1)?);
        self.position = self.least + self.rest.u32()?;
        Ok(())
    }
}

pub(super) struct Sorted<'a> {
    batches: Vec<Batch<'a>>,
    heap: BinaryHeap<Reverse<((u128, u128), usize)>>,
}

impl Sorted<'_> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.heap.is_empty()
    }

    /// Writes the terms that come before `end`, or all that are left.
    pub async fn write_until(
        &mut self,
        end: Option<&Term>,
        terms: &mut TermWriter,
        writer: &mut SegmentWriter<'_, impl Output>,
    ) -> Result<()> {
        let end = end.map(Term::sort_key);
        while let Some(mut least) = self.heap.peek_mut().filter(|least| end.is_none_or(|end| least.0.0 < end)) {
            let batch = &mut self.batches[least.0.1];
            terms.push(writer, &batch.term, &[batch.position]);
            if batch.rest.is_empty() {
                PeekMut::pop(least);
            } else {
                batch.advance()?;
                least.0.0 = batch.term.sort_key();
                drop(least);
            }
            writer.spent(200).await?;
        }
        Ok(())
    }
}
