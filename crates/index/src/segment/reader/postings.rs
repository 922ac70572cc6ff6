//! A segment's lists and sets, and the owners of its positions.

use std::ops::Range;

use crate::budget::{Claim, Pace};
use crate::search::{Bits, Blocks, Findings, Gate, Judge, List, NumberTerms, Opened, Postings, Union};
use crate::segment::terms::decode_term;
use crate::segment::{SegmentReader, Table};
use crate::term::{Term, TermRange, coalesce};
use crate::{Io, Result};

impl<I: Io> Postings for SegmentReader<'_, I> {
    fn lists_numbers(&self) -> bool {
        self.footer.version > 1
    }

    async fn number_terms(&self, values: usize, claim: &mut Claim<'_, I>) -> Result<Option<NumberTerms>> {
        self.read_numbers(values, claim).await
    }

    fn zones(&self, rows: &[Range<u32>]) -> Vec<Range<u32>> {
        if rows.first().is_some_and(|rows| rows.len() == self.rows() as usize) {
            return std::iter::once(0..self.positions()).collect();
        }
        let index = self.footer.index(Table::Holders);
        let Some(lowest) = rows.first().map(|rows| u64::from(rows.start)) else { return Vec::new() };
        let mut ranges = Vec::new();
        // There are thousands of blocks, and the newest rows are in few.
        index.each_second_extra(|block, last| {
            if last >= lowest {
                let next = rows.get(rows.partition_point(|rows| u64::from(rows.end) <= index.first_extra(block)));
                ranges.extend(
                    next.filter(|rows| u64::from(rows.start) <= last).map(|_| index.keys(block, self.positions())),
                );
            }
        });
        coalesce(&mut ranges, self.hole());
        ranges
    }

    fn list(&self, term: Term) -> Option<List> {
        self.footer.list(term)
    }

    async fn union(&self, range: &TermRange, zones: &[Range<u32>], claim: &mut Claim<'_, I>) -> Result<Union> {
        self.read_union(range, zones, claim).await
    }

    fn gram(&self, words: &[List]) -> Option<List> {
        self.footer.gram_list(words, self.positions())
    }

    fn set(&self, words: &[List]) -> Option<u32> {
        self.find_set(words)
    }

    async fn stored_count(&self, set: u32, gate: &Gate<'_>) -> Result<Option<u64>> {
        Ok(self.admits_counted(gate).await?.then(|| self.footer.index(Table::Sets).second_extra(set)))
    }

    async fn sets(&self, sets: &[u32], claim: &mut Claim<'_, I>) -> Result<Vec<Bits>> {
        self.read_sets(sets, claim).await
    }

    async fn load(&self, wanted: &[(&List, &[Range<u32>])], blocks: &mut Blocks<'_, I>) -> Result<()> {
        let (mut numbers, mut pace) = (Vec::new(), Pace::default());
        for (list, ranges) in wanted {
            let mut next = 0;
            for chunks in ranges.iter().map(|range| self.footer.chunks(list, range)) {
                numbers
                    .extend((chunks.start.max(next)..chunks.end).filter(|block| !blocks.by_number.contains_key(block)));
                next = next.max(chunks.end);
            }
            pace.spent(50 * ranges.len()).await;
        }
        numbers.sort_unstable();
        numbers.dedup();
        self.ahead.lock().lists.iter_mut().for_each(|lists| lists.extend(&numbers));
        let read = self.blocks(Table::Terms, &numbers, &mut blocks.claim).await?;
        blocks.by_number.extend(numbers.into_iter().zip(read));
        Ok(())
    }

    fn decode(
        &self,
        blocks: &Blocks<I>,
        list: &List,
        ranges: &[Range<u32>],
        out: &mut Vec<u32>,
        claim: &mut Claim<I>,
    ) -> Result<()> {
        let (term, mut decoded, mut positions) = (self.footer.stem(&list.term).unwrap_or(list.term), None, Vec::new());
        for range in ranges {
            for number in self.footer.chunks(list, range) {
                if decoded.replace(number) != Some(number) {
                    positions.clear();
                    decode_term(blocks.get(number)?, &term, None, &mut positions)?;
                }
                let from = &positions[positions.partition_point(|&position| position < range.start)..];
                let within = &from[..from.partition_point(|&position| position < range.end)];
                claim.reserve(out, within.len())?;
                out.extend_from_slice(within);
            }
        }
        Ok(())
    }

    fn probe(&self, blocks: &Blocks<I>, list: &List, anchors: &[u32], shift: i32, found: &mut [bool]) -> Result<()> {
        let index = self.footer.index(Table::Terms);
        let wanted = |anchor: u32| anchor.saturating_add_signed(shift);
        let (term, mut positions, mut here) =
            (self.footer.stem(&list.term).unwrap_or(list.term), Vec::new(), Vec::new());
        // Position 0 is always empty, and nothing is before it.
        let mut done = anchors.partition_point(|&anchor| wanted(anchor) == 0);
        while let Some(first) = anchors.get(done).map(|&anchor| wanted(anchor)).filter(|&first| first < u32::MAX) {
            let number = self.footer.chunks(list, &(first..first + 1)).start;
            let end = if number < list.at.1 { index.key(number + 1) } else { u32::MAX };
            let count = anchors[done..].partition_point(|&anchor| wanted(anchor) < end).max(1);
            positions.clear();
            here.clear();
            here.extend(anchors[done..done + count].iter().map(|&anchor| wanted(anchor)));
            decode_term(blocks.get(number)?, &term, Some(&here), &mut positions)?;
            intersect(&here, &positions, &mut found[done..done + count]);
            done += count;
        }
        Ok(())
    }

    async fn holders(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        self.note_owners(judges, findings).await
    }

    fn may_match_in_leads(&self) -> bool {
        self.has_row_map() && self.slotted().is_none()
    }

    fn lacks_holders(&self, zones: &[Range<u32>], are_plain: bool) -> bool {
        self.lacks_owners_in(zones, are_plain)
    }
}

/// Sets `found[i]` if `positions` has `wanted[i]`. Both are in order, and the wanted may repeat.
fn intersect(wanted: &[u32], positions: &[u32], found: &mut [bool]) {
    // Each is compared with this many positions at once, which compiles to SIMD.
    const WIDTH: usize = 16;
    let mut rest = positions;
    for (&wanted, found) in wanted.iter().zip(found) {
        while rest.get(WIDTH - 1).is_some_and(|&last| last < wanted) {
            rest = &rest[WIDTH..];
        }
        *found = match rest.first_chunk::<WIDTH>() {
            Some(near) => near.iter().fold(false, |found, &position| found | (position == wanted)),
            None => rest.contains(&wanted),
        };
    }
}
