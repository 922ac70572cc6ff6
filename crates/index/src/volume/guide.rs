//! A volume's index, which leads from a key to its block. It is searched in place.
//!
//! ```text
//! index   = leaf*  opening
//! leaf    = a list of blocks, from the head and the offset in its row
//! opening = version:u8  vocabulary:bytes  seals:bytes  row*  a last row, for where all ends
//! row     = first head:8  offset of its first block:8  offset of its leaf:8
//! ```

use std::ops::Range;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::key::Key;
use super::table::Block;
use super::{VERSION, Volume, corrupt};
use crate::budget::{Claim, Pace};
use crate::codec::{Cursor, check_version, put_bytes};
use crate::threshold::Threshold;
use crate::{Io, Object, Output, Result, Reuse};

/// How many blocks a leaf has.
const LEAF: Threshold = Threshold::new(256, 1);

/// What ties a column to its segment's secret.
pub(super) type Seal = [u8; 20];

type Row = [[u8; 8]; 3];

/// Makes a volume of its parts.
pub(super) struct IndexWriter {
    parts: Vec<Object>,
    leaves: Vec<u8>,
    rows: Vec<Row>,
    last: Block,
    /// For how many more blocks the last leaf has room.
    room: usize,
}

impl IndexWriter {
    pub fn new() -> IndexWriter {
        IndexWriter { parts: Vec::new(), leaves: Vec::new(), rows: Vec::new(), last: Block::before(0, 0), room: 0 }
    }

    /// Adds the next part, with the list of its blocks.
    pub fn add(&mut self, part: Object, list: &[u8]) -> Result<()> {
        let start = self.last.place.end;
        let (mut block, mut list) = (Block::before(0, start), Cursor(list));
        while !list.is_empty() {
            block = block.next(&mut list)?;
            if block.first < self.last.first {
                return Err(corrupt("its parts are out of order"));
            }
            if self.room == 0 {
                self.rows.push([block.first, block.place.start, self.leaves.len() as u64].map(u64::to_le_bytes));
                (self.last.first, self.room) = (block.first, LEAF.get());
            }
            block.write(self.last.first, &mut self.leaves);
            (self.last, self.room) = (block.clone(), self.room - 1);
        }
        self.parts.push(part);
        if block.place.end - start == part.len { Ok(()) } else { Err(corrupt("a part has other blocks than its list")) }
    }

    /// Writes the index. There is a seal for each column.
    pub async fn finish(mut self, vocabulary: &[u8], seals: &[Seal], out: &mut impl Output) -> Result<Volume> {
        self.rows.push([Key::END.head, self.last.place.end, self.leaves.len() as u64].map(u64::to_le_bytes));
        let mut opening = vec![VERSION];
        put_bytes(&mut opening, vocabulary);
        put_bytes(&mut opening, seals.as_flattened());
        opening.extend_from_slice(self.rows.as_flattened().as_flattened());
        let len = opening.len() as u32;
        out.write(self.leaves.into()).await?;
        out.write(opening.into()).await?;
        let (index, vocabulary, columns) = (out.finish().await?, xxh3_64(vocabulary), seals.len() as u8);
        Ok(Volume { index, parts: self.parts, vocabulary, is_misfit: false, columns, opening: len })
    }
}

/// A volume, opened.
pub(super) struct Guide<'a, I: Io> {
    pub io: &'a I,
    pub volume: &'a Volume,
    pub vocabulary: Bytes,
    seals: Bytes,
    rows: Bytes,
    /// How its leaves are read.
    reuse: Reuse,
    _claim: Claim<'a, I>,
}

impl<'a, I: Io> Guide<'a, I> {
    /// `reuse` is [`Reuse::Always`] for a search, and [`Reuse::Never`] for a job.
    pub async fn open(io: &'a I, volume: &'a Volume, reuse: Reuse) -> Result<Self> {
        let (range, mut claim) = (volume.opening(), Claim::empty(io));
        let whole = if reuse == Reuse::Never { reuse } else { Reuse::Whole };
        let opening = match (whole == Reuse::Whole).then(|| io.in_memory(volume.index, &range, whole)).flatten() {
            Some(shared) => shared,
            None => {
                claim.grow((range.end - range.start) as usize)?;
                io.read(volume.index, &[range], whole).await?.pop().unwrap_or_default()
            }
        };
        let mut rest = Cursor(&opening);
        check_version("a volume", rest.byte()?, VERSION)?;
        let [vocabulary, seals, rows] = [rest.bytes()?, rest.bytes()?, rest.0].map(|bytes| opening.slice_ref(bytes));
        if seals.len() != size_of::<Seal>() * volume.columns() || rows.len() < size_of::<Row>() {
            return Err(corrupt("its opening is cut short"));
        }
        Ok(Guide { io, volume, vocabulary, seals, rows, reuse, _claim: claim })
    }

    /// One for each column.
    pub fn seals(&self) -> &[Seal] {
        self.seals.as_chunks().0
    }

    fn rows(&self) -> &[Row] {
        self.rows.as_chunks().0.as_chunks().0
    }

    /// The first head of each leaf, and the length of its blocks.
    pub fn outline(&self) -> impl Iterator<Item = (u64, u64)> {
        self.rows().windows(2).map(|two| {
            let [[head, start, _], [_, end, _]] = [two[0], two[1]].map(|row| row.map(u64::from_le_bytes));
            (head, end.saturating_sub(start))
        })
    }

    /// The leaves that may lead to some heads.
    fn leaves_of(&self, heads: &Range<u64>) -> Range<usize> {
        let rows = &self.rows()[..self.rows().len() - 1];
        let reaching = |head| rows.partition_point(|row| u64::from_le_bytes(row[0]) <= head);
        if heads.is_empty() { 0..0 } else { reaching(heads.start).saturating_sub(1)..reaching(heads.end - 1) }
    }

    /// Reads some leaves in one round, and adds them to `claim`.
    async fn leaves(&self, numbers: &[usize], claim: &mut Claim<'_, I>) -> Result<Vec<Bytes>> {
        let (mut leaves, mut missing) = (Vec::with_capacity(numbers.len()), Vec::<(usize, Range<u64>)>::new());
        for &number in numbers {
            let [start, end] = [number, number + 1].map(|row| u64::from_le_bytes(self.rows()[row][2]));
            if start >= end || end > self.volume.opening().start {
                return Err(corrupt("a leaf is outside its index"));
            }
            claim.grow((end - start) as usize)?;
            let held = self.io.in_memory(self.volume.index, &(start..end), self.reuse);
            missing.extend(held.is_none().then_some((leaves.len(), start..end)));
            leaves.push(held.unwrap_or_default());
        }
        let neighbours = Vec::from_iter(missing.chunk_by(|(_, a), (_, b)| a.end == b.start));
        let ranges = Vec::from_iter(neighbours.iter().map(|own| own[0].1.start..own[own.len() - 1].1.end));
        if !ranges.is_empty() {
            for (own, mut bytes) in
                neighbours.into_iter().zip(self.io.read(self.volume.index, &ranges, self.reuse).await?)
            {
                own.iter().for_each(|(at, place)| leaves[*at] = bytes.split_to((place.end - place.start) as usize));
            }
        }
        Ok(leaves)
    }

    /// For each of some ranges of heads, the blocks that may have its records, in order. They are added to `claim`.
    pub async fn locate(&self, wanted: &[Range<u64>], claim: &mut Claim<'_, I>) -> Result<Vec<Vec<Block>>> {
        let of_each = Vec::from_iter(wanted.iter().map(|heads| self.leaves_of(heads)));
        let mut numbers = Vec::from_iter(of_each.iter().cloned().flatten());
        numbers.sort_unstable();
        numbers.dedup();
        let (mut held, mut pace) = (Claim::empty(self.io), Pace::default());
        let leaves = self.leaves(&numbers, &mut held).await?;
        let mut located = Vec::with_capacity(wanted.len());
        for (heads, own) in wanted.iter().zip(of_each) {
            let (mut blocks, mut before) = (Vec::new(), None);
            for number in own {
                let [first, start, _] = self.rows()[number].map(u64::from_le_bytes);
                let leaf = &leaves[numbers.partition_point(|&other| other < number)];
                let (mut block, mut list) = (Block::before(first, start), Cursor(leaf));
                while !list.is_empty() {
                    block = block.next(&mut list)?;
                    if block.first >= heads.end {
                        break;
                    } else if block.first > heads.start {
                        blocks.push(block.clone());
                    } else {
                        before = Some(block.clone());
                    }
                }
                pace.spent(500 + leaf.len()).await;
            }
            blocks.splice(..0, before.filter(|block| !block.is_single || block.first == heads.start));
            claim.grow(blocks.capacity() * size_of::<Block>())?;
            located.push(blocks);
        }
        Ok(located)
    }
}
