//! Streams a segment's text, in large reads that run ahead of the work.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};

use super::{SegmentReader, StoredPiece, Table, TextBlock};
use crate::budget::{Claim, Pace};
use crate::form::Form;
use crate::progress::Stint;
use crate::search::{PieceText, Sweep};
use crate::threshold::Threshold;
use crate::{Io, Result, Reuse};

/// So many bytes are asked for together, and so many such reads are under way.
const READ: Threshold<u64> = Threshold::new(4 << 20, 100);
const AHEAD: usize = 3;
/// A sweep of more would only push other searches' pages out of the cache.
const MOST_CACHED: u64 = 16 << 20;

impl<I: Io> SegmentReader<'_, I> {
    /// See [`Text::sweep`](crate::search::Text::sweep).
    pub(super) async fn sweep_text(&self, ranges: &[Range<u32>], sweep: &mut impl Sweep) -> Result<()> {
        let index = self.footer.index(Table::Text);
        let (blocks, mut reads, mut len, mut full) = (index.covering(ranges), Vec::<Range<usize>>::new(), 0, 0);
        for (at, &block) in blocks.iter().enumerate() {
            match reads.last_mut() {
                Some(read) if len < full => read.end += 1,
                _ => {
                    reads.push(at..at + 1);
                    full = len + READ.get();
                }
            }
            len += index.place(block).map(|place| place.end - place.start)?;
        }
        let (blocks, reuse) = (&blocks, if len > MOST_CACHED { Reuse::Never } else { Reuse::Maybe });
        let read = |read: Range<usize>| async move {
            let mut claim = Claim::empty(self.io);
            let frames = self.blocks_for(reuse, Table::Text, &blocks[read.clone()], &mut claim).await?;
            Result::Ok((read, frames, claim))
        };
        let mut reads = stream::iter(reads).map(read).buffered(AHEAD);
        let (mut block, mut claim, mut pace) = (TextBlock::default(), Claim::empty(self.io), Pace::default());
        let mut stint = Stint::new(self.io, blocks.len());
        while let Some((read, frames, _claim)) = reads.try_next().await? {
            for (at, frame) in read.zip(frames) {
                let number = blocks[at];
                let raw_len = index.raw_len(number)?;
                claim.cover(2 * raw_len)?;
                block.load(&frame, raw_len, index.key(number))?;
                let mut ranges = &ranges[ranges.partition_point(|range| range.end <= index.key(number))..];
                let is_wanted = |piece: &StoredPiece| piece.overlaps_next(&mut ranges) && !is_skeleton(piece);
                let pieces = block.pieces()?.into_iter().filter(is_wanted);
                let pieces = pieces.map(|it| PieceText { extent: it.extent(), form: it.form, text: it.text.into() });
                sweep.look(&Vec::from_iter(pieces)).await?;
                stint.add(1);
                pace.spent(2 * raw_len).await;
            }
        }
        Ok(())
    }
}

/// True of most skeletons, and of no text: that has a token if it has two letters in a row.
#[inline]
fn is_skeleton(piece: &StoredPiece) -> bool {
    let is_word = |pair: &[u8; 2]| pair.iter().all(u8::is_ascii_alphabetic);
    piece.tokens == 0 && piece.form == Form::default() && piece.text.array_windows().rev().any(is_word)
}
