//! For the rig: a volume whose columns repeat a few real ones, and whose parts are made when they are read.
//!
//! A [transposing](Part) copies cells, and cuts blocks by their lengths alone. So one pass that only adds up lengths gives the
//! volume's index, and any block can then be made by itself. Both are, byte for byte, what a transposing would write.

use std::iter::repeat_n;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::guide::{Guide, IndexWriter};
use super::key::Key;
use super::table::{Cutter, body_len, put_body};
use super::transpose::{Pick, Transposer};
use super::{Part, Volume, corrupt};
use crate::budget::Claim;
use crate::{Io, Object, Output, Result, Reuse};

/// How much of the originals is read at a time.
const READ_AHEAD: u64 = 8 << 20;

/// The plan of such a volume.
#[derive(Debug, Serialize, Deserialize)]
pub struct Aliased {
    originals: Vec<Volume>,
    picks: Vec<Pick>,
    /// Only its index is stored.
    volume: Volume,
    /// The first head and the offset of each leaf, and then where all ends.
    leaves: Vec<(u64, u64)>,
}

impl Aliased {
    /// Writes the index of the volume with these `columns`, in parts that each read about so many `bytes`.
    pub async fn plan(io: &impl Io, columns: &[&Volume], bytes: u64, out: &mut impl Output) -> Result<Aliased> {
        let (mut originals, mut picks, mut seals) = (Vec::new(), Vec::new(), Vec::new());
        for &column in columns {
            let known = originals.iter().position(|&original| original == column);
            picks.push((known.unwrap_or(originals.len()), 0));
            originals.extend(known.is_none().then_some(column));
            seals.push(Guide::open(io, column, Reuse::Never).await?.seals()[0]);
        }
        let inputs = Vec::from_iter(columns.iter().map(|&column| (column.clone(), vec![true])));
        let (mut index, mut prefix) = (IndexWriter::new(), Vec::new());
        for part in Part::plan(io, &inputs, bytes).await? {
            let mut transposer = Transposer::new(io, &originals, &picks, part.heads, READ_AHEAD).await?;
            let (mut cutter, mut len) = (Cutter::new(), 0);
            while let Some(key) = transposer.next().await? {
                let body = body_len(transposer.cells());
                prefix.clear();
                cutter.add(key, body, &mut prefix);
                len += (prefix.len() + body) as u64;
            }
            if len > 0 {
                index.add(Object { id: 0, len }, &cutter.finish())?;
            }
        }
        let volume = index.finish(&Guide::open(io, columns[0], Reuse::Never).await?.vocabulary, &seals, out).await?;
        let (mut leaves, mut end) = (Vec::new(), 0);
        for (head, len) in Guide::open(io, &volume, Reuse::Never).await?.outline() {
            leaves.push((head, end));
            end += len;
        }
        leaves.push((Key::END.head, end));
        Ok(Aliased { originals: originals.into_iter().cloned().collect(), picks, volume, leaves })
    }

    /// The object that its index was written to.
    pub fn index(&self) -> Object {
        self.volume.index
    }

    /// The columns that it repeats.
    pub fn originals(&self) -> &[Volume] {
        &self.originals
    }

    /// Those and itself, whose openings every [read](Self::read) needs.
    pub fn volumes(&self) -> impl Iterator<Item = &Volume> {
        self.originals.iter().chain([&self.volume])
    }

    /// Its record, with ids that count up from `first_id`. As in a real one, the index has the last.
    pub fn record(&self, first_id: u128) -> Volume {
        let mut volume = self.volume.clone();
        (first_id..).zip(volume.parts.iter_mut().chain([&mut volume.index])).for_each(|(id, object)| object.id = id);
        volume
    }

    /// Makes a range of one of its parts, counted through all of them.
    pub async fn read(&self, io: &impl Io, range: Range<u64>) -> Result<Vec<u8>> {
        let (heads, at) = self.around(io, &range).await?;
        let originals = Vec::from_iter(&self.originals);
        let mut transposer = Transposer::new(io, &originals, &self.picks, heads, READ_AHEAD).await?;
        let mut window = Window { bytes: Vec::with_capacity((range.end - range.start) as usize), range, at };
        let (mut cutter, mut piece) = (Cutter::new(), Vec::new());
        while window.at < window.range.end {
            let key = transposer.next().await?.ok_or_else(|| corrupt("its plan is of other columns"))?;
            cutter.add(key, body_len(transposer.cells()), &mut piece);
            window.take(&mut piece);
            // A record may be megabytes long, and only touch the range.
            let mut skipped = 0;
            for cell in transposer.cells() {
                if cell.is_empty() {
                    skipped += 1;
                    continue;
                }
                let alone = repeat_n(&[][..], std::mem::take(&mut skipped)).chain([cell]);
                if !window.passes_over(body_len(alone.clone())) {
                    put_body(alone, &mut piece);
                    window.take(&mut piece);
                }
            }
        }
        Ok(window.bytes)
    }

    /// The heads of the blocks that hold a range, and where the first of those starts.
    async fn around(&self, io: &impl Io, range: &Range<u64>) -> Result<(Range<u64>, u64)> {
        let outside = || corrupt("a range is outside it");
        let first = self.leaves.partition_point(|leaf| leaf.1 <= range.start) - 1;
        let end = self.leaves.get(self.leaves.partition_point(|leaf| leaf.1 < range.end)).ok_or_else(outside)?.0;
        let (guide, heads) = (Guide::open(io, &self.volume, Reuse::Never).await?, self.leaves[first].0..end);
        let blocks = guide.locate(&[heads], &mut Claim::empty(io)).await?.swap_remove(0);
        let first = blocks.iter().find(|block| block.place.end > range.start).ok_or_else(outside)?;
        let after = blocks.iter().find(|block| block.place.start >= range.end);
        Ok((first.first..after.map_or(end, |block| block.first), first.place.start))
    }
}

/// Keeps one range of the bytes that go by.
struct Window {
    range: Range<u64>,
    at: u64,
    bytes: Vec<u8>,
}

impl Window {
    /// Lets so many bytes go by, if it wants none of them.
    #[inline]
    fn passes_over(&mut self, len: usize) -> bool {
        let is_outside = self.at + len as u64 <= self.range.start || self.at >= self.range.end;
        self.at += if is_outside { len as u64 } else { 0 };
        is_outside
    }

    #[inline]
    fn take(&mut self, piece: &mut Vec<u8>) {
        let [start, end] = [self.range.start, self.range.end].map(|edge| edge.saturating_sub(self.at) as usize);
        self.bytes.extend_from_slice(&piece[start.min(piece.len())..end.min(piece.len())]);
        self.at += piece.len() as u64;
        piece.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use futures::executor::block_on;

    use super::*;
    use crate::volume::guide::Seal;
    use crate::volume::table::PartWriter;
    use crate::volume::tests::Objects;
    use crate::with_shrunk_thresholds;

    /// It shares about half of its keys with any other, and some cells are longer than a block.
    async fn column(mut objects: &Objects, rng: &mut fastrand::Rng) -> Result<Volume> {
        let key = |_| {
            let head = (rng.u64(..2) << 62) + (rng.u64(..30) << (20 * rng.u32(..3)));
            Key { head, check: if Key::has_check(head) { rng.u64(..2) } else { 0 } }
        };
        let (mut writer, mut index) = (PartWriter::new(), IndexWriter::new());
        for key in BTreeSet::from_iter((0..150).map(key)) {
            let cell = Vec::from_iter((0..[1, 5, 63, 64, 900][rng.usize(..5)]).map(|_| rng.u8(..)));
            writer.add(key, [&cell[..]].into_iter());
        }
        let (records, list) = writer.finish(&mut objects).await?.unwrap();
        index.add(records, &list)?;
        index.finish(b"words", &[[rng.u8(..); size_of::<Seal>()]], &mut objects).await
    }

    async fn whole(objects: &Objects, object: Object) -> Result<bytes::Bytes> {
        Ok(objects.read(object, std::slice::from_ref(&(0..object.len)), Reuse::Never).await?.remove(0))
    }

    async fn compare(rng: &mut fastrand::Rng) -> Result<()> {
        let (objects, mut originals, bytes) = (&Objects::default(), Vec::new(), 1 << rng.u32(12..22));
        for _ in 0..4 {
            originals.push(column(objects, rng).await?);
        }
        let columns = Vec::from_iter((0..[1, 3, 16, 64][rng.usize(..4)]).map(|_| &originals[rng.usize(..4)]));
        let inputs = Vec::from_iter(columns.iter().map(|&column| (column.clone(), vec![true])));
        let mut parts = Part::plan(objects, &inputs, bytes).await?;
        for part in &mut parts {
            *part = part.write(objects, &inputs, &mut &*objects).await?;
        }
        let real = Part::join(objects, &inputs, &parts, &mut &*objects).await?;

        let aliased = Aliased::plan(objects, &columns, bytes, &mut &*objects).await?;
        assert_eq!(whole(objects, aliased.index()).await?, whole(objects, real.index).await?);
        let lens = |volume: &Volume| (Vec::from_iter(volume.objects().map(|it| it.len)), volume.opening());
        assert_eq!(lens(&aliased.record(9)), lens(&real));
        let mut at = 0;
        for &part in &real.parts {
            let expected = whole(objects, part).await?;
            let starts = Vec::from_iter((0..12).map(|_| rng.u64(..part.len)));
            let some = starts.into_iter().map(|start| start..part.len.min(start + (1 << rng.u32(..16))));
            for Range { start, end } in some.chain(std::iter::once(0..part.len)) {
                assert!(aliased.read(objects, at + start..at + end).await? == expected[start as usize..end as usize]);
            }
            at += part.len;
        }
        assert!(aliased.read(objects, at..at + 1).await.is_err());
        Ok(())
    }

    #[test]
    fn every_byte_is_what_a_transposing_writes() -> Result<()> {
        (0..24).try_for_each(|seed| {
            with_shrunk_thresholds(seed, || block_on(compare(&mut fastrand::Rng::with_seed(seed))))
        })
    }
}
