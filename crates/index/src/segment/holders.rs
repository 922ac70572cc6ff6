//! The holders table, which takes a position to the spans and fields that hold it. It is the recipes, inverted.
//!
//! ```text
//! block = zstd(entry*)        format 1 has it plain
//! entry = start:varint, from the entry before  len:varint  field:varint  first owner:step from the entry before  more:bytes
//! more  = delta:varint*       an owner is a row, or the number of rows plus an origin
//! ```
//!
//! An entry is a run, and entries are in order of start. A block has every run that overlaps its positions, so a long
//! run is repeated. Listing runs rather than pieces keeps a conversation of `n` turns at `n` entries, not `n` squared.
//! Before format 3 the first owner stands whole at the start of `more`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use super::{SegmentWriter, Table, Tables};
use crate::budget;
use crate::codec::{Cursor, after_step, compress, corrupt, put_bytes, put_varint, step};
use crate::recipe::Run;
use crate::term::MAX_POSITIONS;
use crate::threshold::Threshold;
use crate::{Output, Result};

const BLOCK: Threshold = Threshold::new(2 << 10, 30);
/// Neighbouring runs have much the same owners. This level finds that, and leaves the rest as it is, so it is quick to undo.
const LEVEL: i32 = -1;
/// A shorter table is read whole with the footer, and copying the rest of it costs far less than decompressing a block.
const SMALL_TABLE: usize = 16 << 10;
/// This level leaves a block as it is.
const STORING: i32 = -1_000;
/// A block is also the grain at which a search tells which positions its rows hold.
const BLOCK_POSITIONS: Threshold<u32> = Threshold::new(32 << 10, 50);
/// How many uses are held unsorted, at 16 bytes each. Sorted, they take two or three.
const UNSORTED: Threshold = Threshold::new(1 << 18, 100);

/// One value in many fields has as many entries with one start. More than these are never held twice.
const CROWD: usize = 1 << 10;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry<'a> {
    pub start: u32,
    len: u32,
    field: u32,
    first_owner: u32,
    more: &'a [u8],
}

/// The owners that follow one by some deltas.
#[inline]
pub(super) fn owners_after(mut owner: u32, deltas: &[u8]) -> impl Iterator<Item = u32> {
    let mut bytes = deltas.iter();
    std::iter::from_fn(move || {
        let mut byte = *bytes.next()?;
        let (mut delta, mut shift) = (u32::from(byte & 0x7f), 7);
        while byte >= 0x80 {
            byte = *bytes.next()?;
            delta |= u32::from(byte & 0x7f).wrapping_shl(shift);
            shift = shift.wrapping_add(7);
        }
        owner = owner.wrapping_add(delta);
        Some(owner)
    })
}

impl<'a> Entry<'a> {
    /// Reads the entry after this one. The default stands before the first.
    #[inline]
    pub fn next(&self, bytes: &mut Cursor<'a>) -> Result<Entry<'a>> {
        let run = self.next_run(bytes)?;
        Ok(Entry { first_owner: after_step(self.first_owner, bytes.u32()?), more: bytes.bytes()?, ..run })
    }

    #[inline]
    pub fn next_before_3(&self, bytes: &mut Cursor<'a>) -> Result<Entry<'a>> {
        let (run, mut owners) = (self.next_run(bytes)?, Cursor(bytes.bytes()?));
        Ok(Entry { first_owner: owners.u32()?, more: owners.0, ..run })
    }

    #[inline]
    fn next_run(&self, bytes: &mut Cursor<'a>) -> Result<Entry<'a>> {
        let (start, len, field) = (self.start.saturating_add(bytes.u32()?), bytes.u32()?, bytes.u32()?);
        if start.saturating_add(len) >= MAX_POSITIONS {
            return Err(corrupt("a run is too long"));
        }
        Ok(Entry { start, len, field, ..Entry::default() })
    }

    #[inline]
    pub fn end(&self) -> u32 {
        self.start + self.len
    }

    #[inline]
    pub fn run(&self) -> Run {
        Run { start: self.start, len: self.len, field: self.field, opens: true }
    }

    /// Writes it after an entry with this start and first owner, and puts its own in their place.
    fn write(&self, previous: &mut (u32, u32), out: &mut Vec<u8>) {
        let (start, first_owner) = std::mem::replace(previous, (self.start, self.first_owner));
        let numbers = [self.start - start, self.len, self.field, step(first_owner, self.first_owner)];
        numbers.into_iter().for_each(|number| put_varint(out, number));
        put_bytes(out, self.more);
    }

    #[inline]
    pub fn owners(&self) -> impl Iterator<Item = u32> {
        std::iter::once(self.first_owner).chain(owners_after(self.first_owner, self.more))
    }

    fn size(&self) -> usize {
        7 + self.more.len()
    }
}

/// Takes recipes in any order.
#[derive(Debug, Default)]
pub(crate) struct HolderWriter {
    /// Start, length, field and owner, from the high bits down.
    uses: Vec<u128>,
    /// Each is a sorted sequence of entries.
    sorted: Vec<Vec<u8>>,
}

impl HolderWriter {
    /// The memory that it needs beyond the length of the table.
    pub const MEMORY: usize = 2 * 16 * UNSORTED.usual;

    pub async fn add(&mut self, owner: u32, runs: &[Run]) {
        for runs in runs.chunks(UNSORTED.get() / 4) {
            let packed = |run: &Run| {
                [run.start, run.len, run.field, owner].into_iter().fold(0, |all, part| all << 32 | u128::from(part))
            };
            self.uses.extend(runs.iter().filter(|run| run.len > 0).map(packed));
            if self.uses.len() >= UNSORTED.get() {
                self.sort().await;
            }
        }
    }

    /// All that was added before the last [`HolderWriter::sort`], in order of start.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> + Clone {
        let mut sources = Vec::from_iter(self.sorted.iter().map(|entries| (Cursor(entries), Entry::default())));
        // These bytes never left memory, so reading fails only at their end.
        fn advance<'a>((bytes, entry): &mut (Cursor<'a>, Entry<'a>)) -> bool {
            !bytes.is_empty() && entry.next(bytes).map(|next| *entry = next).is_ok()
        }
        let firsts = sources.iter_mut().enumerate();
        let mut heap: BinaryHeap<_> =
            firsts.filter_map(|(at, source)| advance(source).then_some(Reverse((source.1.start, at)))).collect();
        std::iter::from_fn(move || {
            let mut least = heap.peek_mut()?;
            let source = &mut sources[least.0.1];
            let entry = source.1;
            if advance(source) {
                least.0.0 = source.1.start;
            } else {
                PeekMut::pop(least);
            }
            Some(entry)
        })
    }

    pub async fn sort(&mut self) {
        budget::sort(&mut self.uses).await;
        self.uses.dedup();
        let (mut entries, mut more, mut previous) = (Vec::new(), Vec::new(), (0, 0));
        for uses in self.uses.chunk_by(|a, b| a >> 32 == b >> 32) {
            let [start, len, field, first_owner] = [96, 64, 32, 0].map(|shift| (uses[0] >> shift) as u32);
            more.clear();
            uses.windows(2).for_each(|pair| put_varint(&mut more, (pair[1] - pair[0]) as u32));
            Entry { start, len, field, first_owner, more: &more }.write(&mut previous, &mut entries);
        }
        entries.shrink_to_fit();
        self.sorted.push(entries);
        self.uses.clear();
    }

    /// Writes the table. `origin_rows` has the first and last row of each origin.
    pub async fn finish(
        mut self,
        writer: &mut SegmentWriter<'_, impl Output>,
        origin_rows: &[(u32, u32)],
    ) -> Result<()> {
        self.sort().await;
        self.uses = Vec::new();
        let level = if self.sorted.iter().map(Vec::len).sum::<usize>() < SMALL_TABLE { STORING } else { LEVEL };
        let mut block = OpenBlock { entries: Vec::new(), start: 0, fresh: 0, next_try: 0, origin_rows, level };
        let (mut entries, mut group) = (self.entries().peekable(), Vec::new());
        while let Some(entry) = entries.next() {
            if group.len() == CROWD {
                let more = entries.clone().take_while(|next| next.start == entry.start).count();
                group.reserve_exact(1 + more + block.entries.len());
            }
            group.push(entry);
            if entries.peek().is_none_or(|next| next.start > entry.start) {
                let size = group.iter().map(Entry::size).sum();
                block.add(&mut writer.tables, entry.start, size, &mut group);
                writer.spent(8 * size).await?;
            }
        }
        block.write(&mut writer.tables);
        Ok(())
    }
}

struct OpenBlock<'a> {
    entries: Vec<Entry<'a>>,
    start: u32,
    /// The size of the entries that start in it.
    fresh: usize,
    /// How large it must be before closing it is considered again.
    next_try: usize,
    origin_rows: &'a [(u32, u32)],
    level: i32,
}

impl<'a> OpenBlock<'a> {
    /// Adds all the entries that have one start.
    fn add(&mut self, tables: &mut Tables, start: u32, size: usize, group: &mut Vec<Entry<'a>>) {
        let grown = self.fresh + size;
        let is_full = grown >= BLOCK.get() || start - self.start >= BLOCK_POSITIONS.get();
        if self.fresh > 0 && is_full && grown >= self.next_try {
            // Runs that go on are written again, so a block closes only when they are the smaller part.
            let goes_on = |entry: &Entry| entry.end() > start;
            if 2 * self.entries.iter().filter(|entry| goes_on(entry)).map(Entry::size).sum::<usize>() <= grown {
                self.write(tables);
                self.entries.retain(goes_on);
                (self.start, self.fresh, self.next_try) = (start, 0, 0);
            } else {
                self.next_try = grown + self.entries.len() / 8;
            }
        }
        self.fresh += size;
        if group.len() > CROWD {
            budget::append(&mut self.entries, std::mem::take(group));
        } else {
            self.entries.append(group);
        }
    }

    fn write(&self, tables: &mut Tables) {
        let (rows, mut first, mut last) = (tables.segment.spans, u32::MAX, 0);
        for owner in self.entries.iter().flat_map(Entry::owners) {
            let reach = owner.checked_sub(rows).map_or((owner, owner), |origin| self.origin_rows[origin as usize]);
            (first, last) = (first.min(reach.0), last.max(reach.1));
        }
        if !self.entries.is_empty() {
            let (mut raw, mut previous) = (Vec::new(), (0, 0));
            self.entries.iter().for_each(|entry| entry.write(&mut previous, &mut raw));
            tables.segment.layout.resident_len += raw.len() as u64;
            tables.add(Table::Holders, self.start, [first.into(), last.into()], |out| compress(&raw, self.level, out));
            tables.nanos += 3 * raw.len();
        }
    }
}
