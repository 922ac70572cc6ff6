//! Reads the part of the terms table that a range of terms covers.

use bytes::Bytes;

use super::grid::partition_point;
use super::terms::{Entries, decode_positions};
use super::{SegmentReader, Table};
use crate::budget::Claim;
use crate::codec::Cursor;
use crate::search::Union;
use crate::term::{Term, TermRange};
use crate::{Io, Result};

impl<I: Io> SegmentReader<'_, I> {
    pub(super) async fn read_union(&self, range: &TermRange, claim: &mut Claim<'_, I>) -> Result<Union> {
        let (footer, terms) = (&self.footer, range.terms());
        let index = footer.index(Table::Terms);
        let before = |term: &[u8]| partition_point(index.blocks(), |block| footer.term_key(block) < term);
        let goes_on = |block: u32| block < index.blocks() && index.key(block) > 0;

        let (mut union, mut blocks) = (Union::default(), Vec::new());
        for block in before(terms.start).saturating_sub(1)..before(terms.end) {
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
            let (mut entries, mut term, mut is_long) = (Entries(Cursor(bytes)), Term::default(), goes_on(block));
            while !entries.0.is_empty() {
                let (shared, rest, chunk) = entries.next_entry()?;
                term = term.with_suffix(shared, rest);
                let positions = match (range.has_term(term.as_bytes()), std::mem::take(&mut is_long)) {
                    (None, _) => &mut union.unsure,
                    (Some(true), false) => &mut union.positions,
                    _ => continue,
                };
                decoded.clear();
                decode_positions(chunk, &mut decoded)?;
                claim.reserve(positions, decoded.len())?;
                positions.extend_from_slice(&decoded);
            }
            Ok(10 * bytes.len())
        };
        self.visit_paced(Table::Terms, &blocks, add).await?;
        Ok(union)
    }
}
