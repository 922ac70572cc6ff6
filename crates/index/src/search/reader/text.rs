//! A source's text, and the names of its fields.

use std::borrow::Cow;
use std::ops::Range;

use tidewrack_spans::query::Words;
use tidewrack_spans::text::{Mode, Tokenizer, strings};

use super::Opened;
use crate::budget::Claim;
use crate::codec::utf8;
use crate::form::Form;
use crate::term::{Term, groups};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// So many positions of text that is in memory are swept at a time.
const SWEPT: Threshold<u32> = Threshold::new(16 << 10, 5);

/// Asks whether these positions hold a phrase's tokens, from the one at `offset` on. No positions stand for a
/// blank piece, which has nothing to check but is worth reading along: a snippet will need it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Check {
    pub positions: Range<u32>,
    pub offset: u32,
}

impl Check {
    /// Where it looks for one of the phrase's tokens, if it does.
    pub fn position_of(&self, token: u32) -> Option<u32> {
        self.positions.clone().nth(token.checked_sub(self.offset)? as usize)
    }
}

pub(crate) struct PieceText<'a> {
    /// The positions that it takes, without its lead.
    pub extent: Range<u32>,
    pub form: Form,
    pub text: Cow<'a, [u8]>,
}

impl PieceText<'_> {
    /// The values of a [`Mode::STRINGS`] piece that overlap these positions, each with its mode.
    pub fn strings_in(&self, positions: &Range<u32>, tokenizer: &mut Tokenizer) -> Result<Vec<(&str, Mode)>> {
        let (mut position, mut found) = (self.extent.start, Vec::new());
        for (value, mode) in strings(utf8(&self.text)?) {
            let start = position;
            position += 1;
            tokenizer.tokens(value, mode, |_| position += 1);
            found.extend((start < positions.end && positions.start < position).then_some((value, mode)));
        }
        Ok(found)
    }
}

/// The text of some pieces, in order of position.
pub(crate) struct Pieces<'a, I: Io> {
    pub list: Vec<PieceText<'a>>,
    pub claim: Claim<'a, I>,
}

impl<'a, I: Io> Pieces<'a, I> {
    pub fn overlapping(&self, positions: Range<u32>) -> impl Iterator<Item = &PieceText<'a>> {
        let first = self.list.partition_point(|piece| piece.extent.end <= positions.start);
        self.list[first..].iter().take_while(move |piece| piece.extent.start < positions.end)
    }
}

/// Looks at text that is streamed, and may pause inside it.
pub(crate) trait Sweep: Send {
    /// Takes the next pieces.
    fn look(&mut self, pieces: &[PieceText<'_>]) -> impl Future<Output = Result<()>> + Send;
}

/// Text by position, to check a phrase or to show it.
pub(crate) trait Text: Opened {
    /// Calls `each` with the number and name of these fields, and perhaps of others, in order. It returns about how many
    /// nanoseconds it took.
    fn visit_fields(
        &self,
        numbers: &[Range<u32>],
        each: impl FnMut(u32, &str) -> Result<usize> + Send,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Answers checks of one phrase. They may overlap and come in any order.
    fn spells(&self, phrase: &[Term], checks: &[Check]) -> impl Future<Output = Result<Vec<bool>>> + Send;

    /// The text of the pieces that overlap these positions.
    fn pieces(&self, ranges: &[Range<u32>]) -> impl Future<Output = Result<Pieces<'_, Self::Io>>> + Send;

    /// Shows each of those pieces once, in order, and keeps none. It may leave skeletons out.
    fn sweep(&self, ranges: &[Range<u32>], sweep: &mut impl Sweep) -> impl Future<Output = Result<()>> + Send {
        async move {
            let mut end = 0;
            for ranges in groups(ranges.to_vec(), SWEPT.get()) {
                let pieces = self.pieces(&ranges).await?;
                sweep.look(&pieces.list[pieces.list.partition_point(|piece| piece.extent.start < end)..]).await?;
                end = pieces.list.last().map_or(end, |last| last.extent.end);
            }
            Ok(())
        }
    }

    /// The stored length of its list of words, if it has one.
    fn words_len(&self) -> Option<u64> {
        None
    }

    /// Positions that overlap every piece with one of some words, if that list tells and they are few. They are added to `claim`.
    fn places_of(
        &self,
        _words: &Words,
        _claim: &mut Claim<'_, Self::Io>,
    ) -> impl Future<Output = Result<Option<Vec<Range<u32>>>>> + Send {
        async { Ok(None) }
    }

    /// How many blocks its text is stored in, if it is stored.
    fn text_blocks(&self) -> u32 {
        0
    }

    /// Whether the text at these positions is much more than a snippet needs.
    fn is_bulky(&self, range: &Range<u32>) -> bool;

    /// Whether it is bulky, or would take a round more than what was read ahead.
    fn is_costly(&self, range: &Range<u32>) -> bool {
        self.is_bulky(range)
    }

    /// Starts the reads that [`Text::pieces`] will need, so that on a cold node they share a round with others.
    fn warm(&self, ranges: &[Range<u32>]) -> impl Future<Output = Result<()>> + Send;
}
