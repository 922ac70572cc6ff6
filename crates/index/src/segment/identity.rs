//! Finds out whether a segment already holds a span, which is how resends are settled.
//!
//! The fingerprints table is a 64-bit hash of each row's key, sorted, as little-endian bytes.

use tidewrack_spans::SpanKey;

use super::grid::partition_point;
use super::open::SMALL_TABLES;
use super::{RowBlock, Segment, SegmentReader, SegmentWriter, Table};
use crate::budget::{self, Claim};
use crate::{Io, Output, Result, Reuse, Saved};

const BLOCK_KEYS: usize = 64 << 10;
/// How far a guess at a fingerprint's place is usually off, at most.
const NEAR: usize = 8;

/// The hash of a key, to look it up in many segments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// Hashes a key. The hash is part of the stored format.
    pub fn of(key: &SpanKey) -> Fingerprint {
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(&key.start.to_le_bytes());
        bytes[8..24].copy_from_slice(&key.trace.0);
        bytes[24..].copy_from_slice(&key.span.0);
        Fingerprint(xxhash_rust::xxh3::xxh3_64(&bytes))
    }

    pub(crate) async fn write_all(
        mut all: Vec<Fingerprint>,
        writer: &mut SegmentWriter<'_, impl Output>,
    ) -> Result<()> {
        budget::sort(&mut all).await;
        for block in all.chunks(BLOCK_KEYS) {
            writer.tables.add(Table::Fingerprints, 0, [0, 0], |out| {
                out.extend(block.iter().flat_map(|key| key.0.to_le_bytes()))
            });
            writer.spent(4 * block.len()).await?;
        }
        Ok(())
    }
}

/// The fingerprints of one segment's spans.
#[derive(Debug, Clone, Default)]
pub struct Fingerprints(Vec<Fingerprint>);

impl Fingerprints {
    /// False only if the segment holds no copy of this span. A wrong true is rarer than one in 2^32.
    pub fn may_hold(&self, key: &SpanKey) -> bool {
        self.contains(Fingerprint::of(key))
    }

    /// [`Fingerprints::may_hold`], for a key that is already hashed.
    pub fn contains(&self, fingerprint: Fingerprint) -> bool {
        // Hashes are spread evenly, so two corrected guesses come near it, where halving would miss the cache ten times.
        let (all, mut at) = (&self.0[..], 0);
        let Some(last) = all.len().checked_sub(1) else { return false };
        let place = |Fingerprint(hash)| ((u128::from(hash) * all.len() as u128) >> 64) as usize;
        for _ in 0..3 {
            at = (at + place(fingerprint)).saturating_sub(place(all[at])).min(last);
        }
        let (from, to) = (at.saturating_sub(NEAR), last.min(at + NEAR));
        let is_near = (all[from]..=all[to]).contains(&fingerprint);
        if is_near { &all[from..=to] } else { all }.binary_search(&fingerprint).is_ok()
    }

    /// The memory that they take.
    pub fn memory(&self) -> usize {
        budget::heap(&self.0)
    }
}

impl Segment {
    /// Reads the fingerprints, which take 8 bytes a span.
    pub async fn fingerprints(&self, io: &impl Io) -> Result<Fingerprints> {
        // They lie just before the tables, so a small segment's come with one read. A writer has no use for the rest.
        let with_tables = self.layout.hot_len + 8 * u64::from(self.spans);
        let len = if with_tables <= SMALL_TABLES { with_tables } else { 0 };
        let reader = SegmentReader::open_with(io, self, len, Reuse::Never).await?;
        let _claim = Claim::new(io, 8 * self.spans as usize)?;
        let mut all = Vec::with_capacity(self.spans as usize);
        let blocks: Vec<u32> = (0..reader.footer.index(Table::Fingerprints).blocks()).collect();
        let add = |_, bytes: &bytes::Bytes| {
            all.extend(bytes.as_chunks().0.iter().map(|&key| Fingerprint(u64::from_le_bytes(key))));
            Ok(())
        };
        reader.visit(Table::Fingerprints, &blocks, add).await?;
        Ok(Fingerprints(all))
    }

    /// For each key, the copy with the greatest end time and then sequence number, if the segment holds any.
    pub async fn standing(&self, io: &impl Io, keys: &[SpanKey]) -> Result<Vec<Option<Saved>>> {
        let mut standing: Vec<Option<Saved>> = vec![None; keys.len()];
        let in_range = |(key, _): &(SpanKey, usize)| (self.first_start..=self.last_start).contains(&key.start);
        let mut wanted: Vec<_> = keys.iter().copied().zip(0..).filter(in_range).collect();
        if wanted.is_empty() {
            return Ok(standing);
        }
        budget::sort(&mut wanted).await;
        let reader = SegmentReader::open(io, self).await?;
        let mut blocks: Vec<u32> = Vec::new();
        for (key, _) in &wanted {
            let holding = reader.row_blocks(&(key.start..=key.start));
            blocks.extend(holding.start.max(blocks.last().map_or(0, |last| last + 1))..holding.end);
        }
        let look = |_, bytes: &bytes::Bytes| {
            let block = RowBlock::read(bytes)?;
            for row in (0..block.rows()).map(|row| block.row(row)) {
                let row = row?;
                let first = partition_point(wanted.len() as u32, |at| wanted[at as usize].0 < row.key) as usize;
                for &(_, index) in wanted[first..].iter().take_while(|(key, _)| *key == row.key) {
                    if standing[index].is_none_or(|best| (best.end, best.saved) < (row.end, row.saved)) {
                        standing[index] = Some(Saved { end: row.end, saved: row.saved, digest: row.digest });
                    }
                }
            }
            Ok(())
        };
        reader.visit(Table::Rows, &blocks, look).await?;
        Ok(standing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fingerprints_are_found_however_they_are_spread() {
        let spreads: [fn(u64) -> u64; 3] = [|at| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()), |at| at, |at| !at];
        for (spread, len) in spreads.into_iter().flat_map(|spread| [0, 1, 9, 5_000].map(|len| (spread, len))) {
            let mut all = Fingerprints((0..len).map(|at| Fingerprint(spread(2 * at))).collect());
            all.0.sort();
            assert!((0..2 * len + 9).all(|at| all.contains(Fingerprint(spread(at))) == (at % 2 == 0 && at < 2 * len)));
        }
    }
}
