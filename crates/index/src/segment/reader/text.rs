//! A segment's text and field names.

use std::ops::Range;

use tidewrack_spans::query::Words;

use crate::budget::Claim;
use crate::search::{Check, Pieces, Sweep, Text};
use crate::segment::ahead::BULKY_BLOCK;
use crate::segment::{SegmentReader, Table};
use crate::term::Term;
use crate::{Io, Result};

impl<I: Io> Text for SegmentReader<'_, I> {
    async fn visit_fields(
        &self,
        numbers: &[Range<u32>],
        each: impl FnMut(u32, &str) -> Result<usize> + Send,
    ) -> Result<()> {
        self.visit_field_blocks(numbers, each).await
    }

    async fn spells(&self, phrase: &[Term], checks: &[Check]) -> Result<Vec<bool>> {
        self.check_text(phrase, checks).await
    }

    async fn pieces(&self, ranges: &[Range<u32>]) -> Result<Pieces<'_, I>> {
        self.read_text(ranges).await
    }

    async fn sweep(&self, ranges: &[Range<u32>], sweep: &mut impl Sweep) -> Result<()> {
        self.sweep_text(ranges, sweep).await
    }

    fn words_len(&self) -> Option<u64> {
        self.stored_words()
    }

    async fn places_of(&self, words: &Words, claim: &mut Claim<'_, I>) -> Result<Option<Vec<Range<u32>>>> {
        self.find_words(words, claim).await
    }

    fn text_blocks(&self) -> u32 {
        self.footer.index(Table::Text).blocks()
    }

    fn is_bulky(&self, range: &Range<u32>) -> bool {
        let index = self.footer.index(Table::Text);
        index
            .covering(std::slice::from_ref(range))
            .into_iter()
            .any(|block| index.first_extra(block) > BULKY_BLOCK.get())
    }

    fn is_costly(&self, range: &Range<u32>) -> bool {
        let (index, ahead) = (self.footer.index(Table::Text), self.ahead.lock());
        let is_unread = |block| ahead.has_hits && !ahead.blocks.contains_key(&(Table::Text, block));
        self.is_bulky(range) || index.covering(std::slice::from_ref(range)).into_iter().any(is_unread)
    }

    async fn warm(&self, ranges: &[Range<u32>]) -> Result<()> {
        if self.resident(&self.segment.hot()).is_some() {
            return Ok(());
        }
        let index = self.footer.index(Table::Text);
        let mut blocks = index.covering(ranges);
        blocks.retain(|&block| index.first_extra(block) <= BULKY_BLOCK.get());
        self.visit(Table::Text, &blocks, |_, _| Ok(())).await
    }
}
