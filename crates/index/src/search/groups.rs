//! Divides values into groups, each of which has its text read in one round.

use std::ops::Range;

use super::Pieces;
use crate::budget::{Claim, Pace};
use crate::term::coalesce;
use crate::threshold::Threshold;
use crate::{Io, Result};

/// About how many tokens of text are in memory together.
const GROUP_TOKENS: Threshold = Threshold::new(2 << 20, 20);

/// Sizes groups of items whose text is of unknown length. Each group costs a round of reads, so they grow while they are light.
pub(super) struct Stride(usize);

impl Stride {
    const FIRST: Threshold = Threshold::new(256, 1);
    const LONGEST: usize = 8 << 10;
    /// The text that a group should come to.
    const BYTES: usize = 2 << 20;

    pub fn new() -> Self {
        Stride(Self::FIRST.get())
    }

    /// Takes the next group off the front of `items`.
    pub fn next<'a, T>(&self, items: &mut &'a [T]) -> Option<&'a [T]> {
        items.split_off(..self.0.min(items.len())).filter(|group| !group.is_empty())
    }

    /// Learns from the text of the last group.
    pub fn had(&mut self, pieces: &Pieces<impl Io>) {
        let bytes = pieces.list.iter().map(|piece| size_of_val(piece) + piece.text.len()).sum::<usize>();
        self.0 = (self.0 * Self::BYTES / bytes.max(1)).clamp(Self::FIRST.get(), (4 * self.0).min(Self::LONGEST));
    }
}

/// How many of the first values make a group, at least one, and the positions of their text, which `claim` grows to cover.
///
/// Text that they share counts once: each call to a model repeats the conversation so far. A value counts for `extra`
/// more tokens than it has.
pub(super) async fn next_group<'a>(
    values: impl Iterator<Item = &'a [Range<u32>]>,
    extra: usize,
    claim: &mut Claim<'_, impl Io>,
) -> Result<(usize, Vec<Range<u32>>)> {
    let len = |ranges: &[Range<u32>]| ranges.iter().map(Range::len).sum::<usize>();
    let (mut count, mut ranges, mut tokens, mut pace) = (0, Vec::new(), 0, Pace::default());
    for extents in values {
        let more = extra + len(extents);
        if count > 0 && tokens + more > GROUP_TOKENS.get() {
            pace.spent(30 * ranges.len()).await;
            coalesce(&mut ranges, 0);
            tokens = count * extra + len(&ranges);
            // The last of the room isn't worth sorting again for.
            if tokens + more > GROUP_TOKENS.get() / 8 * 7 {
                break;
            }
        }
        claim.reserve(&mut ranges, extents.len())?;
        ranges.extend_from_slice(extents);
        (count, tokens) = (count + 1, tokens + more);
    }
    coalesce(&mut ranges, 0);
    Ok((count, ranges))
}
