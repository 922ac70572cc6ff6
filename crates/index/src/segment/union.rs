//! Reads the part of the terms table that a range of terms covers.

use std::ops::Range;

use bytes::Bytes;
use tidewrack_spans::text::Number;

use super::grid::partition_point;
use super::terms::{Chunk, Entries, decode_positions};
use super::{SegmentReader, Table};
use crate::budget::{Claim, sort_by};
use crate::codec::Cursor;
use crate::search::{NumberTerms, Union};
use crate::term::{Term, TermRange};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// Reading this many bytes of numbers' terms costs about as much as the text of one value, and more than the second are never read.
const NUMBER_BYTES: (Threshold<u64>, u64) = (Threshold::new(4 << 10, 1), 4 << 20);

/// Calls `each` with the term and the positions of each entry of a block.
fn visit_entries(block: &[u8], mut each: impl FnMut(&[u8], Chunk) -> Result<()>) -> Result<()> {
    let (mut entries, mut term) = (Entries(Cursor(block)), Term::default());
    while !entries.0.is_empty() {
        let (shared, rest, chunk) = entries.next_entry()?;
        term = term.with_suffix(shared, rest);
        each(term.as_bytes(), chunk)?;
    }
    Ok(())
}

impl<I: Io> SegmentReader<'_, I> {
    fn term_blocks(&self, terms: Range<&[u8]>) -> Range<u32> {
        let blocks = self.footer.index(Table::Terms).blocks();
        let before = |term: &[u8]| partition_point(blocks, |block| self.footer.term_key(block) < term);
        before(terms.start).saturating_sub(1)..before(terms.end)
    }

    pub(super) async fn read_numbers(&self, values: usize, claim: &mut Claim<'_, I>) -> Result<Option<NumberTerms>> {
        let (index, blocks) = (self.footer.index(Table::Terms), Vec::from_iter(self.term_blocks(Number::MARKS)));
        let bytes = blocks.iter().map(|&block| index.place(block).map(|place| place.end - place.start));
        if bytes.sum::<Result<u64>>()? > (NUMBER_BYTES.0.get() * values as u64).min(NUMBER_BYTES.1) {
            return Ok(None);
        }
        let (mut numbers, mut decoded) = (Vec::new(), Vec::new());
        let add = |_, bytes: &Bytes| {
            let known = numbers.len();
            visit_entries(bytes, |term, chunk| {
                if Number::MARKS.contains(&term) {
                    decoded.clear();
                    decode_positions(chunk, &mut decoded)?;
                    claim.reserve(&mut numbers, decoded.len())?;
                    let number = Number::of_key(term);
                    numbers.extend(decoded.iter().map(|&position| (position, number)));
                }
                Ok(())
            })?;
            Ok(10 * (bytes.len() + numbers.len() - known))
        };
        self.visit_paced(Table::Terms, &blocks, add).await?;
        sort_by(&mut numbers, |a, b| a.0.cmp(&b.0)).await;
        Ok(Some(NumberTerms(numbers)))
    }

    pub(super) async fn read_union(
        &self,
        range: &TermRange,
        zones: &[Range<u32>],
        claim: &mut Claim<'_, I>,
    ) -> Result<Union> {
        let (footer, index) = (&self.footer, self.footer.index(Table::Terms));
        let goes_on = |block: u32| block < index.blocks() && index.key(block) > 0;

        let (mut union, mut blocks) = (Union::default(), Vec::new());
        let covering = range
            .terms(footer.has_stems())
            .into_iter()
            .flat_map(|terms| self.term_blocks(&terms.start[..]..&terms.end[..]));
        let mut covering = Vec::from_iter(covering);
        covering.sort_unstable();
        covering.dedup();
        for block in covering {
            // Each block of a long list but the last holds nothing else.
            let key = footer.term_key(block);
            match range.has_term(key).filter(|_| goes_on(block + 1)) {
                None => blocks.push(block),
                Some(true) if !goes_on(block) => {
                    claim.reserve(&mut union.long, 1)?;
                    union.long.extend(footer.list(Term::stored(key)));
                }
                Some(_) => {}
            }
        }
        let mut decoded = Vec::new();
        let add = |block, bytes: &Bytes| {
            let mut is_long = goes_on(block);
            visit_entries(bytes, |term, chunk| {
                let positions = match (range.has_term(term), std::mem::take(&mut is_long)) {
                    (None, _) => &mut union.unsure,
                    (Some(true), false) => &mut union.positions,
                    _ => return Ok(()),
                };
                decoded.clear();
                decode_positions(chunk, &mut decoded)?;
                decoded.retain(|position| {
                    let next = zones.get(zones.partition_point(|zone| zone.end <= *position));
                    next.is_some_and(|zone| zone.contains(position))
                });
                claim.reserve(positions, decoded.len())?;
                positions.extend_from_slice(&decoded);
                Ok(())
            })?;
            Ok(10 * bytes.len())
        };
        self.visit_paced(Table::Terms, &blocks, add).await?;
        Ok(union)
    }
}
