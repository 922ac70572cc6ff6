//! Says which blocks of a tail's stream may hold a run of terms, so that a search scans few of them.
//!
//! Without this, every phrase of common words would cost a scan of all that its team has not
//! sealed, which for a large team is gigabytes.

use std::ops::Range;

use super::grains::Grains;
use super::terms::{GROUP, Terms};
use crate::prefetch::prefetch_all;
use crate::term::CONTEXT;
use crate::threshold::Threshold;

/// The positions of a block. A group has one block for each bit of a row.
const BLOCK: usize = GROUP / 64;
/// A group has two to this power of rows, which is a byte for each position. About a fifth of its bits are set.
const ROW_BITS: u32 = 15;

/// A shorter stream is quick to scan, and its rows would take more memory than its terms.
const SHORTEST: Threshold = Threshold::new(GROUP / 4, 0);

#[derive(Debug, Default)]
pub(super) struct Sketch {
    /// For each group, and each hash of two or three neighbouring terms, the blocks in which a window that holds them
    /// may end.
    groups: Vec<Box<[u64; 1 << ROW_BITS]>>,
    /// How many blocks it has. Any window may end in a later one.
    blocks: usize,
}

/// Calls `each` with the row of every run of two or three terms.
#[inline]
fn rows_of(terms: &[u32], mut each: impl FnMut(usize)) {
    let (mut one, mut two) = (0_u32, 0_u32);
    for (at, &term) in terms.iter().enumerate() {
        let runs = [0, one, two].map(|before| (before.rotate_left(13) ^ term).wrapping_mul(0x9e37_79b1));
        runs.iter().take(at + 1).skip(1).for_each(|hash| each((hash >> (32 - ROW_BITS)) as usize));
        [one, two, _] = runs;
    }
}

impl Sketch {
    pub fn memory(&self) -> usize {
        (self.groups.len() * size_of::<u64>()) << ROW_BITS
    }

    /// Adds the whole blocks that the stream has gained, once they are worth fetching a group's rows for.
    pub fn extend(&mut self, terms: &Terms) {
        if terms.len() < self.blocks * BLOCK + SHORTEST.get() / 2 {
            return;
        }
        let mut in_block = Vec::new();
        while terms.len() >= SHORTEST.get().max((self.blocks + 1) * BLOCK) {
            self.groups.resize_with(self.blocks / 64 + 1, || Box::new([0; 1 << ROW_BITS]));
            let (start, rows, bit) = (self.blocks * BLOCK, &mut self.groups[self.blocks / 64], 1 << (self.blocks % 64));
            let parts = terms.parts(start.saturating_sub(CONTEXT) as u32..(start + BLOCK) as u32);
            if in_block.is_empty() {
                prefetch_all(&rows[..]);
            }
            in_block.clear();
            parts.for_each(|(_, part)| in_block.extend_from_slice(part));
            rows_of(&in_block, |row| rows[row] |= bit);
            self.blocks += 1;
        }
    }

    /// The blocks of a group that have all these rows, or are not sketched.
    fn blocks_in(&self, group: usize, rows: &[usize]) -> u64 {
        let Some(table) = self.groups.get(group) else { return u64::MAX };
        let later = u64::MAX.checked_shl((self.blocks - 64 * group) as u32).unwrap_or(0);
        rows.iter().fold(u64::MAX, |all, &row| all & table[row]) | later
    }

    /// The blocks of a stream of so many positions in which a `window` of at most [`CONTEXT`] + 1 terms may end.
    pub fn blocks(&self, window: &[u32], positions: usize) -> Grains {
        let mut rows = Vec::new();
        rows_of(window, |row| rows.push(row));
        let mut words: Vec<_> = (0..=positions / GROUP).map(|group| self.blocks_in(group, &rows)).collect();
        words[positions / GROUP] &= u64::MAX >> (63 - positions % GROUP / BLOCK);
        Grains { shift: BLOCK.ilog2(), words }
    }

    /// The parts of `ranges` in which such a window may end.
    pub fn narrow(&self, window: &[u32], ranges: &[Range<u32>]) -> Vec<Range<u32>> {
        let blocks = self.blocks(window, ranges.last().map_or(0, |last| last.end as usize));
        let mut kept: Vec<Range<u32>> = Vec::new();
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            let starts = (range.start / BLOCK as u32 * BLOCK as u32..range.end).step_by(BLOCK);
            for block in starts.filter(|&block| blocks.has(block)) {
                let part = block.max(range.start)..range.end.min(block + BLOCK as u32);
                match kept.last_mut() {
                    Some(last) if last.end == part.start => last.end = part.end,
                    _ => kept.push(part),
                }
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
        let terms: Vec<u32> = (0..3 * GROUP + 2 * BLOCK + 100).map(term).collect();
        let (mut sketch, mut stream) = (Sketch::default(), Terms::default());
        stream.open.clone_from(&terms);
        stream.close_groups();
        sketch.extend(&stream);
        let ranges = [3..GROUP as u32 + 7, GROUP as u32 + 9..terms.len() as u32];
        let edges = [0, BLOCK, GROUP, GROUP + BLOCK, 2 * GROUP, 3 * GROUP, 3 * GROUP + 2 * BLOCK];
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
