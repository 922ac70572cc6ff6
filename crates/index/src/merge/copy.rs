//! Copies the grams and the sets of a segment that is rewritten alone, where a merge of several makes them anew.
//!
//! Such a rewrite only drops positions and rows. A piece keeps its context, so no gram arises, and rows and slots keep their order, so a
//! set only loses bits. That takes next to no memory, so a lean rewrite keeps them too.

use std::ops::Range;

use super::feed::Inputs;
use super::tables::Slots;
use crate::budget::Pace;
use crate::codec::corrupt;
use crate::keep::Keeper;
use crate::search::{Bits, Opened};
use crate::segment::grams::{Grams, Word};
use crate::segment::{Part, SegmentWriter, Table, encode_set};
use crate::{Io, Keep, Output, Result};

/// The grams of the only input, as they go by in the terms pass.
pub(super) struct CopiedGrams<'a> {
    of: &'a Grams,
    /// By rank, whether the word still has a gram.
    is_used: [bool; 1 << u8::BITS],
}

impl<'a> CopiedGrams<'a> {
    /// `None` unless there is one input, and it has the grams that the output should.
    pub fn new<I: Io>(opened: &'a Inputs<'_, I>, keep: &Keep) -> Option<CopiedGrams<'a>> {
        let [reader] = &opened.readers[..] else { return None };
        if reader.segment.parts.has(Part::Slots) && !keep.has_parts {
            return None;
        }
        // Format 2 has only some of the pairs.
        let of = reader.footer.grams().filter(|_| reader.segment.format > 2 && keep.gram_bytes.is_none())?;
        (of.has_triples || keep.is_interim || keep.is_lean).then_some(CopiedGrams { of, is_used: [false; _] })
    }

    /// Notes that a gram of words with these ranks stays.
    pub fn keep(&mut self, ranks: impl Iterator<Item = u8>) {
        ranks.for_each(|rank| self.is_used[usize::from(rank)] = true);
    }

    /// What the footer says of them. It names no word that only dropped text had.
    pub fn finish(self) -> Grams {
        let words = self.of.words.as_chunks().0.iter().zip(self.is_used);
        let named = words.flat_map(|(&word, is_used)| if is_used { word } else { Word::default() });
        Grams { words: named.collect(), ..*self.of }
    }
}

/// Writes the sets of the only input, without the dropped rows. One that has no other row goes, and with it its term. Returns the slots that they are in.
pub(super) async fn sets<I: Io>(
    opened: &Inputs<'_, I>,
    keeper: &Keeper,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<Slots> {
    let (reader, mut sets) = (&opened.readers[0], opened.feed(0, Table::Sets).await?);
    let (mut kept, mut replaced) = kept_rows(opened, keeper).await?;
    let mut slots = None;
    if let Some(slotted) = reader.slotted() {
        let mut old = Vec::with_capacity(kept.count());
        slotted.visit_slots(&kept, |_, slot| old.push(slot)).await?;
        (kept, replaced) = (Bits::with_size(reader.rows()), slotted.slots_of(&replaced).await?);
        if !old.iter().all(|&slot| kept.insert(slot)) {
            return Err(corrupt("two rows have one slot"));
        }
        let mut new = vec![0; reader.rows() as usize];
        kept.from(0).zip(0..).for_each(|(old, slot)| new[old as usize] = slot);
        old.iter_mut().for_each(|slot| *slot = new[*slot as usize]);
        slots = Some(old);
    }
    let (kept, mut block) = (Vec::from_iter(kept.runs()), Vec::new());
    let replaced = squeezed(&replaced, &kept);
    while let Some((number, stored)) = sets.next().await? {
        let set = squeezed(&reader.decode_set(&stored)?, &kept);
        if !set.is_empty() {
            block.clear();
            encode_set(&set, slots.is_some(), &mut block);
            writer.tables.add_set(&reader.set_term(number), set.count_outside(&replaced) as u32, &block);
        }
        writer.spent(1000 + 5 * reader.set_len() + 5 * kept.len()).await?;
    }
    Ok(slots.map_or(Slots::None, Slots::Given))
}

/// The rows of the only input that stay, and those of them that are replaced.
async fn kept_rows<I: Io>(opened: &Inputs<'_, I>, keeper: &Keeper) -> Result<(Bits, Bits)> {
    let (reader, mut feed) = (&opened.readers[0], opened.feed(0, Table::Rows).await?);
    let (mut kept, mut replaced) = (Bits::with_size(reader.rows()), Bits::with_size(reader.rows()));
    let (mut numbers, mut pace) = (0..reader.rows(), Pace::default());
    while let Some((number, bytes)) = feed.next().await? {
        let block = reader.row_block(number, bytes)?;
        for at in 0..block.rows() {
            let number = numbers.next().ok_or_else(|| corrupt("a segment has more rows than its record says"))?;
            let Some(row) = keeper.kept(block.row(at)?) else { continue };
            kept.insert(number);
            if row.replaced != 0 {
                replaced.insert(number);
            }
        }
        pace.spent(60 * block.rows() as usize).await;
    }
    Ok((kept, replaced))
}

/// The bits in some ranges, end to end.
fn squeezed(bits: &Bits, ranges: &[Range<u32>]) -> Bits {
    let (mut words, mut open, mut held) = (Vec::with_capacity(bits.0.len()), 0u128, 0);
    for range in ranges {
        for first in range.clone().step_by(64) {
            let (at, len) = (first as usize / 64, 64.min(range.end - first));
            let both = u128::from(bits.word(at + 1)) << 64 | u128::from(bits.word(at));
            open |= u128::from((both >> (first % 64)) as u64 & u64::MAX >> (64 - len)) << held;
            held += len;
            if held >= 64 {
                words.push(open as u64);
                (open, held) = (open >> 64, held - 64);
            }
        }
    }
    words.extend((held > 0).then_some(open as u64));
    Bits(words)
}
