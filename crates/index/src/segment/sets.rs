//! The sets table: for each frequent word or gram of a large segment, the rows that hold it in any field.
//!
//! ```text
//! block = zstd(one bit for each row, in little-endian words of 64)       or, in a segment with slots, a set of those (slots/set.rs)
//! ```
//!
//! A set is what a term's list and the holders would give together, so a search that needs no snippet of the term reads
//! neither. Any term may be without one. The footer has the size of each, so counting one term takes no read at all.

use super::grid::partition_point;
use super::slots::{read_set, write_set};
use super::{Part, SegmentReader, Table, Tables};
use crate::budget::{Claim, Pace};
use crate::codec::compress;
use crate::search::{Bits, List};
use crate::term::Term;
use crate::{Io, Result};

const LEVEL: i32 = 1;

/// Appends a set's block, for a segment with slots or without.
pub(crate) fn encode_set(set: &Bits, has_slots: bool, out: &mut Vec<u8>) {
    if has_slots { write_set(set, out) } else { compress(&set.to_bytes(), LEVEL, out) }
}

impl Tables {
    /// Adds a set that is compressed already. Sets come in order of term, after all the terms' lists.
    pub fn add_set(&mut self, term: &Term, rows: u32, block: &[u8]) {
        self.term_keys.extend_from_slice(term.as_bytes());
        let key = (term.as_bytes().len() as u32, self.term_keys.len() as u64);
        self.add(Table::Sets, key.0, [key.1, rows.into()], |out| out.extend_from_slice(block));
    }
}

impl<I: Io> SegmentReader<'_, I> {
    fn set_key(&self, block: u32) -> &[u8] {
        let index = self.footer.index(Table::Sets);
        let end = index.first_extra(block);
        self.footer.keys(end.saturating_sub(index.key(block).into())..end)
    }

    pub fn set_term(&self, block: u32) -> Term {
        Term::stored(self.set_key(block))
    }

    /// The length of a set, uncompressed.
    pub fn set_len(&self) -> usize {
        self.segment.spans.div_ceil(64) as usize * size_of::<u64>()
    }

    /// The set in a block: of slots if the segment has those, or else of rows.
    pub fn decode_set(&self, block: &[u8]) -> Result<Bits> {
        match self.footer.part(Part::Slots) {
            Some(_) => read_set(block, self.segment.spans),
            None => Bits::of_compressed(block, self.segment.spans),
        }
    }

    /// The block that has the set of a phrase, given by its words' lists.
    pub(super) fn find_set(&self, words: &[List]) -> Option<u32> {
        let term = if let [word] = words { word.term } else { self.footer.gram(words)?.0 };
        let index = self.footer.index(Table::Sets);
        let key = |block| self.set_key(block);
        let block = partition_point(index.blocks(), |block| key(block) < term.as_bytes());
        (block < index.blocks() && key(block) == term.as_bytes()).then_some(block)
    }

    /// Reads some sets in one round, and adds them to `claim`.
    pub(super) async fn read_sets(&self, blocks: &[u32], claim: &mut Claim<'_, I>) -> Result<Vec<Bits>> {
        let len = self.set_len();
        let mut stored = Claim::new(self.io, len)?;
        claim.grow(len * blocks.len())?;
        let (mut sets, mut pace) = (Vec::new(), Pace::default());
        for block in self.blocks(Table::Sets, blocks, &mut stored).await? {
            sets.push(self.decode_set(&block)?);
            pace.spent(2 * len).await;
        }
        Ok(sets)
    }
}
