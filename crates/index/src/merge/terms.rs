//! The terms pass of a merge.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use bytes::Bytes;

use super::feed::{Feed, Inputs};
use super::pairs::Collector;
use super::remap::Remap;
use crate::codec::{Cursor, corrupt};
use crate::segment::pairs::is_pair;
use crate::segment::{Entries, SegmentWriter, Table, TermWriter, decode_positions};
use crate::term::Term;
use crate::{Io, Output, Result};

/// One input's entries, with the next one decoded.
struct Source<'a, I: Io> {
    feed: Feed<'a, I>,
    remap: &'a Remap,
    block: Bytes,
    used: usize,
    term: Term,
    positions: Vec<u32>,
}

impl<I: Io> Source<'_, I> {
    /// Moves to the next entry that has positions in the output. Returns false at the end.
    async fn advance(&mut self) -> Result<bool> {
        while !self.advance_in_block()? {
            let Some((_, block)) = self.feed.next().await? else { return Ok(false) };
            (self.block, self.used) = (block, 0);
        }
        Ok(true)
    }

    #[inline]
    fn advance_in_block(&mut self) -> Result<bool> {
        let mut entries = Entries(Cursor(&self.block[self.used..]));
        self.positions.clear();
        while self.positions.is_empty() && !entries.0.is_empty() {
            let (shared, rest, chunk) = entries.next_entry()?;
            self.term = self.term.with_suffix(shared, rest);
            // The output has pairs of its own words.
            if !is_pair(self.term.as_bytes()) {
                decode_positions(chunk, &mut self.positions)?;
                self.remap.move_positions(&mut self.positions);
            }
        }
        self.used = self.block.len() - entries.0.0.len();
        Ok(!self.positions.is_empty())
    }
}

/// Merges the inputs' lists. The inputs follow each other in the output, so one term's lists are simply joined.
pub(super) async fn merge<I: Io>(
    opened: &Inputs<'_, I>,
    remaps: &[Remap],
    positions: u32,
    pairs: Option<Collector>,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<()> {
    let mut terms = TermWriter::new(positions);
    if let Some(pairs) = pairs {
        pairs.write(&mut terms, writer).await?;
    }
    let (mut sources, mut heap) = (Vec::new(), BinaryHeap::new());
    for (feed, remap) in opened.feeds(Table::Terms).await?.into_iter().zip(remaps) {
        let mut source =
            Source { feed, remap, block: Bytes::new(), used: 0, term: Term::default(), positions: Vec::new() };
        if source.advance().await? {
            heap.push(Reverse((source.term.sort_key(), sources.len())));
        }
        sources.push(source);
    }
    while let Some(mut least) = heap.peek_mut() {
        let source = &mut sources[least.0.1];
        if !source.positions.is_sorted_by(|a, b| a < b) {
            return Err(corrupt("positions are out of order"));
        }
        terms.push(writer, &source.term, &source.positions);
        let nanos = 60 + 4 * source.positions.len();
        if source.advance_in_block()? || source.advance().await? {
            least.0.0 = source.term.sort_key();
            drop(least);
        } else {
            PeekMut::pop(least);
        }
        writer.spent(nanos).await?;
    }
    terms.finish(&mut writer.tables);
    Ok(())
}
