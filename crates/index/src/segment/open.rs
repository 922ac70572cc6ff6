//! Opens a segment, and reads its blocks in as few rounds as memory allows.

use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::Mutex;

use super::ahead::Ahead;
use super::footer::Footer;
use super::grid::partition_point;
use super::{Layout, Segment, Table};
use crate::budget::{Claim, Pace};
use crate::codec::corrupt;
use crate::prefetch::prefetch_all;
use crate::threshold::Threshold;
use crate::{Io, Result, Reuse};

/// Tables up to this long are read with the footer. That saves a cold search two rounds, and costs a warm one a copy.
pub(super) const SMALL_TABLES: Threshold<u64> = Threshold::new(96 << 10, 1000);
/// The same for the names of fields alone.
const SMALL_FIELDS: Threshold<u32> = Threshold::new(16 << 10, 0);
/// The most that one round of a visit reads, unless a single block is longer.
const ROUND_BYTES: Threshold<u64> = Threshold::new(8 << 20, 200);
/// A block up to this long needs no claim while it alone is looked at.
const SHORT_BLOCK: u64 = 8 << 10;

pub(crate) struct SegmentReader<'a, I: Io> {
    pub io: &'a I,
    pub segment: &'a Segment,
    pub footer: Footer,
    /// The end of the object, as it was read with the footer.
    resident: Bytes,
    pub(super) ahead: Mutex<Ahead>,
    /// The record's dead rows, once a block of rows has needed them.
    pub(super) dead: OnceLock<Vec<(u32, u64)>>,
    _claim: Claim<'a, I>,
}

impl Segment {
    /// What every search of it reads first, [whole](Reuse::Whole): the end of its hottest tables.
    pub fn opening(&self) -> Range<u64> {
        let Layout { hot_len, footer_len, fields_len, .. } = self.layout;
        let with_fields = u64::from(footer_len) + if fields_len <= SMALL_FIELDS.get() { fields_len.into() } else { 0 };
        self.object.len.saturating_sub(if hot_len <= SMALL_TABLES.get() { hot_len } else { with_fields })
            ..self.object.len
    }
}

impl<'a, I: Io> SegmentReader<'a, I> {
    pub async fn open(io: &'a I, segment: &'a Segment) -> Result<Self> {
        let opening = segment.opening();
        Self::open_with(io, segment, opening.end - opening.start, Reuse::Whole).await
    }

    /// Opens a segment by reading at least its last `len` bytes.
    pub async fn open_with(io: &'a I, segment: &'a Segment, len: u64, reuse: Reuse) -> Result<Self> {
        let (object, footer_len) = (segment.object, segment.layout.footer_len);
        let range = object.len.saturating_sub(len.max(footer_len.into()))..object.len;
        let mut claim = Claim::new(io, segment.dead.memory())?;
        let resident = match (reuse == Reuse::Whole).then(|| io.in_memory(object, &range, reuse)).flatten() {
            Some(shared) => shared,
            None => {
                claim.grow((range.end - range.start) as usize)?;
                io.read(object, &[range], reuse).await?.pop().unwrap_or_default()
            }
        };
        let footer = Footer::read(resident.slice(resident.len().saturating_sub(footer_len as usize)..), object.len)?;
        if footer.origins > segment.spans {
            return Err(corrupt("a segment has more origins than spans"));
        }
        Ok(SegmentReader {
            io,
            segment,
            footer,
            resident,
            ahead: Mutex::default(),
            dead: OnceLock::new(),
            _claim: claim,
        })
    }

    fn reuse(&self, table: Table) -> Reuse {
        if self.footer.is_essential(table) { Reuse::Always } else { Reuse::Maybe }
    }

    /// A range, if it came with the footer.
    #[inline]
    pub fn resident(&self, range: &Range<u64>) -> Option<Bytes> {
        let first = self.segment.object.len - self.resident.len() as u64;
        (range.start >= first)
            .then(|| self.resident.slice((range.start - first) as usize..(range.end - first) as usize))
    }

    /// A block, if it takes no read.
    #[inline]
    pub(super) fn at_hand(&self, table: Table, block: u32, place: &Range<u64>) -> Option<Bytes> {
        self.resident(place).or_else(|| self.ahead.lock().blocks.get(&(table, block)).cloned())
    }

    /// A short block, if it is in memory.
    #[inline]
    fn short_in_memory(&self, table: Table, block: u32) -> Option<Bytes> {
        let place =
            self.footer.index(table).place(block).ok().filter(|place| place.end - place.start <= SHORT_BLOCK)?;
        self.at_hand(table, block, &place).or_else(|| self.io.in_memory(self.segment.object, &place, self.reuse(table)))
    }

    /// Reads some blocks of a table in one round, and adds them to `claim`.
    pub async fn blocks(&self, table: Table, blocks: &[u32], claim: &mut Claim<'_, I>) -> Result<Vec<Bytes>> {
        self.blocks_for(self.reuse(table), table, blocks, claim).await
    }

    /// The same, for a caller that knows better how they should be cached.
    pub async fn blocks_for(
        &self,
        reuse: Reuse,
        table: Table,
        blocks: &[u32],
        claim: &mut Claim<'_, I>,
    ) -> Result<Vec<Bytes>> {
        let (index, mut found, mut missing) = (self.footer.index(table), Vec::with_capacity(blocks.len()), Vec::new());
        for &block in blocks {
            let place = index.place(block)?;
            found.push(self.at_hand(table, block, &place).unwrap_or_else(|| {
                missing.push((found.len(), place));
                Bytes::new()
            }));
        }
        // Neighbours are asked for as one range.
        let neighbours = || missing.chunk_by(|(_, a), (_, b)| a.end == b.start);
        let ranges: Vec<_> = neighbours().map(|places| places[0].1.start..places[places.len() - 1].1.end).collect();
        if !ranges.is_empty() {
            claim.grow(ranges.iter().map(|range| (range.end - range.start) as usize).sum())?;
            for (places, mut bytes) in neighbours().zip(self.io.read(self.segment.object, &ranges, reuse).await?) {
                places.iter().for_each(|(at, place)| found[*at] = bytes.split_to((place.end - place.start) as usize));
            }
        }
        Ok(found)
    }

    /// Calls `each` with the number and the bytes of some blocks, in the order given.
    pub async fn visit(
        &self,
        table: Table,
        blocks: &[u32],
        mut each: impl FnMut(u32, &Bytes) -> Result<()> + Send,
    ) -> Result<()> {
        self.visit_paced(table, blocks, |block, bytes| each(block, bytes).map(|()| 4 * bytes.len())).await
    }

    /// The same for work that a block's stored length says little about. `each` returns its nanoseconds, roughly.
    pub async fn visit_paced(
        &self,
        table: Table,
        mut blocks: &[u32],
        mut each: impl FnMut(u32, &Bytes) -> Result<usize> + Send,
    ) -> Result<()> {
        let index = self.footer.index(table);
        let (mut pace, mut next) = (Pace::default(), None);
        while !blocks.is_empty() {
            // A count looks at a few bytes in each of hundreds of blocks, so copying them all first would be most of its work.
            if let Some(bytes) = next.take().or_else(|| self.short_in_memory(table, blocks[0])) {
                // The next block comes from main memory while this one is searched.
                next =
                    blocks.get(1).and_then(|&block| self.short_in_memory(table, block)).inspect(|it| prefetch_all(it));
                pace.spent(500 + each(blocks[0], &bytes)?).await;
                blocks = &blocks[1..];
                continue;
            }
            // A long block among short ones that are held is no reason to copy those.
            let (first, mut count, mut len) = (index.place(blocks[0])?, 0, 0);
            let is_alone = first.end - first.start > SHORT_BLOCK
                && table == Table::RowMap
                && !self.io.lacks(self.segment.object, &first);
            while count < blocks.len() && len < if is_alone { 1 } else { ROUND_BYTES.get() } {
                len += index.place(blocks[count]).map(|place| place.end - place.start)?;
                count += 1;
            }
            let (now, later) = blocks.split_at(count);
            let mut claim = Claim::empty(self.io);
            for (&block, bytes) in now.iter().zip(self.blocks(table, now, &mut claim).await?) {
                pace.spent(500 + each(block, &bytes)?).await;
            }
            blocks = later;
        }
        Ok(())
    }

    /// The blocks of rows that may start at any of some sorted times, in order.
    pub(super) fn blocks_at(&self, starts: impl Iterator<Item = u64>) -> Vec<u32> {
        let mut blocks: Vec<u32> = Vec::new();
        for holding in starts.map(|start| self.row_blocks(&(start..=start))) {
            blocks.extend(holding.start.max(blocks.last().map_or(0, |last| last + 1))..holding.end);
        }
        blocks
    }

    /// The blocks of rows that may start within some times.
    pub(super) fn row_blocks(&self, times: &RangeInclusive<u64>) -> Range<u32> {
        let index = self.footer.index(Table::Rows);
        let first = partition_point(index.blocks(), |block| index.first_extra(block) < *times.start());
        first.saturating_sub(1)..partition_point(index.blocks(), |block| index.first_extra(block) <= *times.end())
    }
}
