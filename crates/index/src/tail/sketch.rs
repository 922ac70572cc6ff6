//! Says which blocks of a tail's stream may hold a run of terms, so that a search scans few of them.
//!
//! A tail has no postings. Without this, every phrase of known words would cost a scan of all that its team has not
//! sealed, which for a large team is gigabytes.

use std::ops::Range;

use super::terms::{GROUP, Terms};
use crate::term::CONTEXT;

/// The positions of a block. A group has one block for each bit of a row.
const BLOCK: usize = GROUP / 64;
/// A group has two to this power of rows, which is a byte for each position. About a quarter of its bits are set.
const ROW_BITS: u32 = 15;

/// For each whole group, and each hash of one, two or three neighbouring terms, the blocks in which a window that holds
/// them may end.
#[derive(Debug, Default)]
pub(super) struct Sketch(Vec<Box<[u64; 1 << ROW_BITS]>>);

/// Calls `each` with the row of every run of up to three terms.
#[inline]
fn rows_of(terms: &[u32], mut each: impl FnMut(usize)) {
    let (mut one, mut two) = (0_u32, 0_u32);
    for (at, &term) in terms.iter().enumerate() {
        let runs = [0, one, two].map(|before| (before.rotate_left(13) ^ term).wrapping_mul(0x9e37_79b1));
        runs.iter().take(at + 1).for_each(|hash| each((hash >> (32 - ROW_BITS)) as usize));
        [one, two, _] = runs;
    }
}

impl Sketch {
    pub fn memory(&self) -> usize {
        (self.0.len() * size_of::<u64>()) << ROW_BITS
    }

    /// Adds the next group if the stream has all of it, which takes about half a millisecond.
    pub fn extend(&mut self, terms: &Terms) -> bool {
        let first = self.0.len() * GROUP;
        if terms.len() < first + GROUP {
            return false;
        }
        let (mut rows, mut in_block) = (Box::new([0; 1 << ROW_BITS]), Vec::new());
        for (block, start) in (first..first + GROUP).step_by(BLOCK).enumerate() {
            let parts = terms.parts(start.saturating_sub(CONTEXT) as u32..(start + BLOCK) as u32);
            in_block.clear();
            parts.for_each(|(_, part)| in_block.extend_from_slice(part));
            rows_of(&in_block, |row| rows[row] |= 1 << block);
        }
        self.0.push(rows);
        true
    }

    /// The parts of `ranges` in which a `window` of at most [`CONTEXT`] + 1 terms may end.
    pub fn narrow(&self, window: &[u32], ranges: &[Range<u32>]) -> Vec<Range<u32>> {
        let mut rows = Vec::new();
        rows_of(window, |row| rows.push(row));
        let mut kept: Vec<Range<u32>> = Vec::new();
        let mut keep = |part: Range<usize>| match kept.last_mut() {
            Some(last) if last.end as usize == part.start => last.end = part.end as u32,
            _ => kept.push(part.start as u32..part.end as u32),
        };
        for range in ranges {
            let (mut start, end) = (range.start as usize, range.end as usize);
            while start < end {
                let Some(group) = self.0.get(start / GROUP) else {
                    keep(start..end);
                    break;
                };
                let first = start / GROUP * GROUP;
                let mut blocks = rows.iter().fold(u64::MAX << (start % GROUP / BLOCK), |all, &row| all & group[row]);
                while blocks != 0 {
                    let block = first + blocks.trailing_zeros() as usize * BLOCK;
                    if block < end {
                        keep(block.max(start)..end.min(block + BLOCK));
                    }
                    blocks &= blocks - 1;
                }
                start = first + GROUP;
            }
        }
        kept
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn it_keeps_every_place_where_a_window_ends_and_little_else() {
        let term = |at: usize| (xxh3_64(&at.to_le_bytes()) % 200) as u32;
        let terms: Vec<u32> = (0..3 * GROUP + 100).map(term).collect();
        let (mut sketch, mut stream) = (Sketch::default(), Terms::default());
        stream.open.clone_from(&terms);
        stream.close_groups();
        while sketch.extend(&stream) {}
        let ranges = [3..GROUP as u32 + 7, GROUP as u32 + 9..terms.len() as u32];
        let edges = [0, BLOCK, GROUP, GROUP + BLOCK, 2 * GROUP, 3 * GROUP];
        for (last, len) in edges.iter().flat_map(|edge| edge.saturating_sub(4)..edge + 12).zip((1..=4).cycle()) {
            for len in [len, CONTEXT + 1] {
                let window = &terms[(last + 1).saturating_sub(len)..=last];
                let kept = sketch.narrow(window, &ranges);
                let within = |ranges: &[Range<u32>], at: usize| ranges.iter().any(|range| range.contains(&(at as u32)));
                let ends = terms.windows(window.len()).zip(window.len() - 1..).filter(|(run, _)| *run == window);
                ends.for_each(|(_, end)| assert_eq!(within(&kept, end), within(&ranges, end), "{window:?} at {end}"));
                assert!(window.len() <= CONTEXT || kept.iter().map(|range| range.len()).sum::<usize>() < 8 * BLOCK);
            }
        }
    }
}
