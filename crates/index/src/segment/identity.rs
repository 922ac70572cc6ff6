//! Finds out whether a segment already holds a span, which is how resends are settled.
//!
//! ```text
//! fingerprints = stretch*                  one for each in the segment's record (stretch.rs)
//! stretch      = fence*  block*            a fence for each block but the first
//! fence        = start:8  hash:4           the block's least fingerprint
//! block        = hash:4*                   of the next 1,024 distinct fingerprints, sorted by hash
//! ```
//!
//! A key is looked for in one block, which follows from the record and the fences, so the footer is not needed. Numbers
//! are little-endian. The table of format 1 is not read: its rows are asked instead.

use std::ops::Range;

use bytes::Bytes;
use tidewrack_spans::SpanKey;

use super::grid::partition_point;
use super::stretch::{Stretch, stretches};
use super::{Segment, SegmentReader, SegmentWriter, Table};
use crate::budget::{self, Claim, Pace};
use crate::codec::corrupt;
use crate::{Io, Output, Result, Reuse, Saved};

const BLOCK_KEYS: usize = 1_024;
const HASH: usize = 4;
const FENCE: usize = 8 + HASH;
/// The most blocks that are read in one round.
const ROUND_BLOCKS: usize = 32;

/// A key's start time and hash, to look it up in many segments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(4))]
pub struct Fingerprint {
    start: u64,
    hash: u32,
}

impl Fingerprint {
    /// Hashes a key. The hash is part of the stored format.
    pub fn of(key: &SpanKey) -> Fingerprint {
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(&key.start.to_le_bytes());
        bytes[8..24].copy_from_slice(&key.trace.0);
        bytes[24..].copy_from_slice(&key.span.0);
        Fingerprint { start: key.start, hash: xxhash_rust::xxh3::xxh3_64(&bytes) as u32 }
    }

    fn of_fence(&[start @ .., a, b, c, d]: &[u8; FENCE]) -> Fingerprint {
        Fingerprint { start: u64::from_le_bytes(start), hash: u32::from_le_bytes([a, b, c, d]) }
    }

    pub(crate) async fn write_all(
        mut all: Vec<Fingerprint>,
        writer: &mut SegmentWriter<'_, impl Output>,
    ) -> Result<()> {
        budget::sort(&mut all).await;
        all.dedup();
        let (stretches, mut rest) = (stretches(all.len(), |at| all[at].start), &mut all[..]);
        writer.tables.segment.layout.fingerprints_at = writer.tables.len();
        for stretch in &stretches {
            let own;
            (own, rest) = rest.split_at_mut(stretch.keys as usize);
            let mut fences = Vec::new();
            for fence in own.iter().step_by(BLOCK_KEYS).skip(1) {
                fences.extend(fence.start.to_le_bytes().into_iter().chain(fence.hash.to_le_bytes()));
            }
            // Nothing is found through the footer, so it lists many blocks as one.
            for blocks in own.chunks_mut(16 * BLOCK_KEYS) {
                blocks.chunks_mut(BLOCK_KEYS).for_each(|block| block.sort_unstable_by_key(|key| key.hash));
                writer.tables.add(Table::Fingerprints, 0, [0, 0], |out| {
                    out.append(&mut fences);
                    out.extend(blocks.iter().flat_map(|key| key.hash.to_le_bytes()));
                });
                writer.spent(20 * blocks.len()).await?;
            }
        }
        writer.tables.segment.stretches = stretches;
        Ok(())
    }
}

/// Where a stretch's fingerprints are in the object.
#[derive(Clone, Copy)]
struct Stored {
    stretch: Stretch,
    at: u64,
}

impl Stored {
    fn blocks(&self) -> usize {
        (self.stretch.keys as usize).div_ceil(BLOCK_KEYS)
    }

    fn fences(&self) -> Range<u64> {
        self.at..self.at + (FENCE * self.blocks().saturating_sub(1)) as u64
    }

    fn block(&self, block: usize) -> Range<u64> {
        let place = |block: usize| (HASH * (BLOCK_KEYS * block).min(self.stretch.keys as usize)) as u64;
        self.fences().end + place(block)..self.fences().end + place(block + 1)
    }
}

impl Segment {
    fn stored_stretches(&self) -> impl Iterator<Item = Stored> {
        self.stretches.iter().scan(self.layout.fingerprints_at, |at, &stretch| {
            let stored = Stored { stretch, at: *at };
            *at = stored.block(stored.blocks()).end;
            Some(stored)
        })
    }

    /// Each range that [`Segment::suspects`] may read, in order of start time. They take 4 bytes a span.
    pub fn fingerprint_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let ranges =
            |stored: Stored| (0..stored.blocks()).map(move |block| stored.block(block)).chain([stored.fences()]);
        self.stored_stretches().flat_map(ranges).filter(|range| !range.is_empty())
    }

    /// The indexes, among sorted fingerprints, of those whose spans it may hold. One in four million is wrongly listed.
    pub async fn suspects(&self, io: &impl Io, wanted: &[Fingerprint]) -> Result<Vec<usize>> {
        let within = |first: u64, last: u64| {
            wanted.partition_point(|key| key.start < first)..wanted.partition_point(|key| key.start <= last)
        };
        if self.is_outdated() {
            return Ok(within(self.first_start, self.last_start).collect());
        }
        let (mut suspects, mut pace) = (Vec::new(), Pace::default());
        for stored in self.stored_stretches() {
            let asked = within(stored.stretch.first, stored.stretch.last);
            for round in self.blocks_of(io, stored, wanted, asked).await?.chunks(ROUND_BLOCKS) {
                let _claim = Claim::new(io, HASH * BLOCK_KEYS * round.len())?;
                let ranges: Vec<_> = round.iter().map(|(block, _)| stored.block(*block)).collect();
                for ((_, asked), block) in round.iter().zip(io.read(self.object, &ranges, Reuse::Maybe).await?) {
                    let hashes = block.as_chunks::<HASH>().0;
                    let holds = |hash: u32| hashes.binary_search_by_key(&hash, |&own| u32::from_le_bytes(own)).is_ok();
                    suspects.extend(asked.clone().filter(|&at| holds(wanted[at].hash)));
                    pace.spent(100 + 20 * asked.len()).await;
                }
            }
        }
        Ok(suspects)
    }

    /// Divides some of the `wanted` among the blocks of a stretch.
    async fn blocks_of(
        &self,
        io: &impl Io,
        stored: Stored,
        wanted: &[Fingerprint],
        mut asked: Range<usize>,
    ) -> Result<Vec<(usize, Range<usize>)>> {
        let (mut fences, mut claim) = (Bytes::new(), Claim::empty(io));
        if !asked.is_empty() && stored.blocks() > 1 {
            claim.grow(FENCE * stored.blocks())?;
            fences = io.read(self.object, &[stored.fences()], Reuse::Maybe).await?.pop().unwrap_or_default();
        }
        let (fences, mut blocks) = (fences.as_chunks().0, Vec::new());
        while !asked.is_empty() {
            let block = fences.partition_point(|fence| Fingerprint::of_fence(fence) <= wanted[asked.start]);
            let next = fences.get(block).map(Fingerprint::of_fence);
            let count = wanted[asked.clone()].partition_point(|key| next.is_none_or(|next| *key < next));
            if count == 0 {
                return Err(corrupt("fingerprints are out of order"));
            }
            blocks.push((block, asked.start..asked.start + count));
            asked.start += count;
        }
        Ok(blocks)
    }

    /// For each key, the copy with the greatest end time and then sequence number, of those that are not known to be replaced.
    /// A replacement may have been given up since, and then nothing stands.
    pub async fn standing(&self, io: &impl Io, keys: &[SpanKey]) -> Result<Vec<Option<Saved>>> {
        let mut standing: Vec<Option<Saved>> = vec![None; keys.len()];
        let in_range = |(key, _): &(SpanKey, usize)| self.may_start_within(&(key.start..=key.start));
        let mut wanted: Vec<_> = keys.iter().copied().zip(0..).filter(in_range).collect();
        if wanted.is_empty() {
            return Ok(standing);
        }
        budget::sort(&mut wanted).await;
        let reader = SegmentReader::open(io, self).await?;
        let blocks = reader.blocks_at(wanted.iter().map(|(key, _)| key.start));
        let _claim = Claim::new(io, self.dead.memory())?;
        let dead = Vec::from_iter(self.dead.iter().map(|(row, _)| row));
        let look = |number, bytes: &Bytes| {
            let (block, before) = (reader.row_block(number, bytes)?, reader.footer.index(Table::Rows).key(number));
            for place in 0..block.rows() {
                let row = block.row(place)?;
                let stands = || row.replaced == 0 && dead.binary_search(&(before + place)).is_err();
                let first = partition_point(wanted.len() as u32, |at| wanted[at as usize].0 < row.key) as usize;
                for &(_, index) in wanted[first..].iter().take_while(|(key, _)| *key == row.key) {
                    if stands() && standing[index].is_none_or(|best| (best.end, best.saved) < (row.end, row.saved)) {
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
