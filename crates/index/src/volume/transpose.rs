//! Lays the columns of some volumes side by side, in parts that may be written in any order and on any nodes.
//!
//! It copies cells as they are, so it needs no segment and no secret.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::guide::{Guide, IndexWriter};
use super::key::Key;
use super::table::{Block, PartWriter, Records, WRITE};
use super::{MOST_COLUMNS, Volume, corrupt};
use crate::budget::{Claim, Pace};
use crate::threshold::Threshold;
use crate::{Error, Io, Object, Output, Result, Reuse};

/// How much of all its inputs a part reads in a round.
const READ_AHEAD: Threshold<u64> = Threshold::new(48 << 20, 100);

/// A column of the output: the index of an input, and one of its columns.
pub(super) type Pick = (usize, usize);

/// Some keys of a volume that is being made.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub(super) heads: Range<u64>,
    is_written: bool,
    /// Its records and the list of their blocks, if it has any.
    objects: Option<[Object; 2]>,
}

/// The kept columns.
fn picks(inputs: &[(Volume, Vec<bool>)]) -> Result<Vec<Pick>> {
    let of_each = inputs.iter().enumerate().flat_map(|(input, (volume, kept))| {
        (0..volume.columns()).zip(kept).filter(|(_, is_kept)| **is_kept).map(move |(column, _)| (input, column))
    });
    let picks = Vec::from_iter(of_each);
    let agree = inputs.windows(2).all(|two| two[0].0.vocabulary == two[1].0.vocabulary);
    if !agree || !(1..=MOST_COLUMNS).contains(&picks.len()) {
        return Err(Error::UnknownFormat(format!("a volume takes 1 to {MOST_COLUMNS} columns of one vocabulary")));
    }
    Ok(picks)
}

async fn open<'a, I: Io>(io: &'a I, inputs: &'a [(Volume, Vec<bool>)]) -> Result<Vec<Guide<'a, I>>> {
    try_join_all(Vec::from_iter(inputs.iter().map(|(volume, _)| Guide::open(io, volume, Reuse::Never)))).await
}

impl Part {
    /// About the most memory that planning, writing or joining takes. A very long list takes more.
    pub fn memory(inputs: &[(Volume, Vec<bool>)]) -> usize {
        let sum = |of: fn(&Volume) -> u64| inputs.iter().map(|(volume, _)| of(volume)).sum::<u64>();
        (3 * READ_AHEAD.usual.min(sum(Volume::stored)) + 2 * sum(|volume| volume.index.len)) as usize + 4 * WRITE
    }

    /// Divides the volume of the inputs' kept columns into parts that each read about so many bytes.
    pub async fn plan(io: &impl Io, inputs: &[(Volume, Vec<bool>)], bytes: u64) -> Result<Vec<Part>> {
        picks(inputs)?;
        let mut leaves = Vec::from_iter(open(io, inputs).await?.iter().flat_map(Guide::outline));
        leaves.sort_unstable();
        let (mut cuts, mut len) = (vec![0], 0u64);
        for (head, more) in leaves {
            if len >= bytes && cuts.last() < Some(&Key::first_tier(head)) {
                cuts.push(Key::first_tier(head));
                len = 0;
            }
            len = len.saturating_add(more);
        }
        cuts.push(Key::END.head);
        Ok(cuts.windows(2).map(|two| Part { heads: two[0]..two[1], is_written: false, objects: None }).collect())
    }

    /// Whether it came from [`Part::write`].
    pub fn is_written(&self) -> bool {
        self.is_written
    }

    /// The objects that it was written to. The volume takes over only the first.
    pub fn objects(&self) -> impl Iterator<Item = Object> + '_ {
        self.objects.into_iter().flatten()
    }

    /// Writes it from the inputs that it was planned for.
    pub async fn write(&self, io: &impl Io, inputs: &[(Volume, Vec<bool>)], out: &mut impl Output) -> Result<Part> {
        let (picks, volumes) = (picks(inputs)?, Vec::from_iter(inputs.iter().map(|(volume, _)| volume)));
        let mut transposer = Transposer::new(io, &volumes, &picks, self.heads.clone(), READ_AHEAD.get()).await?;
        let (mut writer, mut claim) = (PartWriter::new(), Claim::empty(io));
        while let Some(key) = transposer.next().await? {
            writer.add(key, transposer.cells());
            claim.cover(writer.memory())?;
            writer.flush(out).await?;
        }
        let mut objects = None;
        if let Some((records, list)) = writer.finish(out).await? {
            out.write(list.into()).await?;
            objects = Some([records, out.finish().await?]);
        }
        Ok(Part { heads: self.heads.clone(), is_written: true, objects })
    }

    /// Makes the volume of a plan's parts, once all are written. It takes over their records, and writes only its index.
    pub async fn join(
        io: &impl Io,
        inputs: &[(Volume, Vec<bool>)],
        parts: &[Part],
        out: &mut impl Output,
    ) -> Result<Volume> {
        let next = |head, part: &Part| (part.is_written && part.heads.start == head).then_some(part.heads.end);
        if parts.iter().try_fold(0, next) != Some(Key::END.head) {
            return Err(corrupt("a part is not written"));
        }
        let written = Vec::from_iter(parts.iter().filter_map(|part| part.objects));
        let _claim = Claim::new(io, 3 * written.iter().map(|[_, list]| list.len as usize).sum::<usize>())?;
        let lists = try_join_all(Vec::from_iter(written.iter().map(|&objects| read_list(io, objects))));
        let (picks, (guides, lists)) = (picks(inputs)?, futures::try_join!(open(io, inputs), lists)?);
        let (mut index, mut pace) = (IndexWriter::new(), Pace::default());
        for ([records, _], list) in written.into_iter().zip(lists) {
            index.add(records, &list)?;
            pace.spent(5 * list.len()).await;
        }
        let seals = Vec::from_iter(picks.iter().map(|&(input, column)| guides[input].seals()[column]));
        index.finish(&guides[0].vocabulary, &seals, out).await
    }
}

/// It also reads the end of the records. The inputs must not give way to a volume that has lost an object meanwhile.
async fn read_list(io: &impl Io, [records, list]: [Object; 2]) -> Result<Bytes> {
    let (end, all) = (records.len.saturating_sub(1)..records.len, 0..list.len);
    let reads = [(records, &end), (list, &all)]
        .map(|(object, range)| io.read(object, std::slice::from_ref(range), Reuse::Never));
    Ok(try_join_all(reads).await?.into_iter().flatten().last().unwrap_or_default())
}

/// Goes through some keys of several volumes at once.
pub(super) struct Transposer<'a, I: Io> {
    io: &'a I,
    inputs: Vec<Input<'a>>,
    picks: &'a [Pick],
    heads: Range<u64>,
    /// How much of each input is read at a time.
    read_ahead: u64,
    /// The key that was given last.
    key: Option<Key>,
    pace: Pace,
    _blocks: Claim<'a, I>,
    held: Claim<'a, I>,
}

struct Input<'a> {
    volume: &'a Volume,
    unread: VecDeque<Block>,
    ready: VecDeque<Records>,
    /// The length of those.
    held: u64,
    records: Records,
    /// Its next record's key, and where that has each column's cell. `None` until that record is found.
    key: Option<Key>,
    cells: Vec<Range<usize>>,
}

impl Input<'_> {
    /// Finds its next record, unless that must be read first.
    #[inline]
    fn advance(&mut self) -> Result<()> {
        while self.key.is_none() {
            if let Some((key, body)) = self.records.next()? {
                self.records.find_cells(body, &mut self.cells)?;
                self.key = Some(key);
            } else if let Some(records) = self.ready.pop_front() {
                self.held -= records.block.len() as u64;
                self.records = records;
            } else if self.unread.is_empty() {
                self.key = Some(Key::END);
            } else {
                break;
            }
        }
        Ok(())
    }

    /// The blocks to read now, so that it holds so many bytes.
    fn wanted(&mut self, bytes: u64) -> Vec<Block> {
        let mut blocks = Vec::new();
        while let Some(block) = self.unread.pop_front_if(|_| self.held < bytes) {
            self.held = self.held.saturating_add(block.len());
            blocks.push(block);
        }
        blocks
    }
}

impl<'a, I: Io> Transposer<'a, I> {
    /// An input may be picked any number of times, and is read once.
    pub async fn new(
        io: &'a I,
        volumes: &[&'a Volume],
        picks: &'a [Pick],
        heads: Range<u64>,
        read_ahead: u64,
    ) -> Result<Self> {
        let open = async |volume: &'a Volume| {
            let (guide, mut claim) = (Guide::open(io, volume, Reuse::Never).await?, Claim::empty(io));
            let unread = guide.locate(std::slice::from_ref(&heads), &mut claim).await?.swap_remove(0).into();
            let (ready, records, cells) = (VecDeque::new(), Records::default(), vec![0..0; volume.columns()]);
            Result::Ok(Input { volume, unread, ready, held: 0, records, key: None, cells })
        };
        let inputs = try_join_all(Vec::from_iter(volumes.iter().map(|volume| open(volume)))).await?;
        let _blocks = Claim::new(io, inputs.iter().map(|input| input.unread.capacity() * size_of::<Block>()).sum())?;
        let (read_ahead, pace, held) = (read_ahead.div_ceil(volumes.len() as u64), Pace::default(), Claim::empty(io));
        Ok(Transposer { io, inputs, picks, heads, read_ahead, key: None, pace, _blocks, held })
    }

    /// The next key that any input has. The picked columns may all lack it.
    pub async fn next(&mut self) -> Result<Option<Key>> {
        loop {
            let (mut least, mut nanos) = (Some(Key::END), 0);
            for input in &mut self.inputs {
                if input.key == self.key {
                    nanos += 20 + input.cells.iter().map(Range::len).sum::<usize>() / 4;
                    input.key = None;
                }
                input.advance()?;
                least = least.min(input.key);
            }
            let before = std::mem::replace(&mut self.key, least);
            self.pace.spent(nanos + 4 * self.picks.len()).await;
            match least {
                None => Box::pin(self.read(before)).await?,
                Some(key) if key.head >= self.heads.end => return Ok(None),
                Some(_) if least <= before => return Err(corrupt("its keys are out of order")),
                Some(key) if key.head >= self.heads.start => return Ok(least),
                Some(_) => {}
            }
        }
    }

    /// Reads on in all inputs at once, until each has its next record.
    async fn read(&mut self, before: Option<Key>) -> Result<()> {
        while self.inputs.iter().any(|input| input.key.is_none()) {
            let wanted = Vec::from_iter(self.inputs.iter_mut().map(|input| input.wanted(self.read_ahead)));
            // What is left of an earlier read holds all of it.
            let held = self.inputs.iter().map(|input| input.held.min(input.volume.stored()) as usize).sum::<usize>();
            self.held.cover(2 * held)?;
            let (io, inputs) = (self.io, self.inputs.iter().zip(&wanted));
            let reads = Vec::from_iter(inputs.map(|(input, blocks)| input.volume.read(io, blocks, Reuse::Never)));
            for ((read, blocks), input) in try_join_all(reads).await?.into_iter().zip(&wanted).zip(&mut self.inputs) {
                input.ready.extend(blocks.iter().zip(read).map(|(block, bytes)| Records::new(block.first, bytes)));
                input.advance()?;
            }
        }
        self.key = before;
        Ok(())
    }

    /// What each picked column has of the last key.
    #[inline]
    pub fn cells(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.picks.iter().map(|&(input, column)| match &self.inputs[input] {
            input if input.key == self.key => &input.records.block[input.cells[column].clone()],
            _ => &[],
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use futures::executor::block_on;

    use super::*;
    use crate::volume::guide::Seal;
    use crate::volume::tests::Objects;
    use crate::with_shrunk_thresholds;

    type Model = BTreeMap<Key, Vec<Vec<u8>>>;

    /// Keys that share heads and stems, with cells of up to several blocks.
    fn drawn(rng: &mut fastrand::Rng, columns: usize) -> Model {
        let record = |_| {
            let head = (rng.u64(..2) << 62) + (rng.u64(..40) << (20 * rng.u32(..3)));
            let check = if Key::has_check(head) { rng.u64(..3) } else { 0 };
            let mut cell = |_| Vec::from_iter((0..[0, 0, 1, 5, 70, 900][rng.usize(..6)]).map(|_| rng.u8(..)));
            (Key { head, check }, Vec::from_iter((0..columns).map(&mut cell)))
        };
        let mut model = Model::from_iter((0..120).map(record));
        model.retain(|_, cells| cells.iter().any(|cell| !cell.is_empty()));
        model
    }

    async fn write(mut objects: &Objects, model: &Model, columns: usize, seal: u8) -> Result<Volume> {
        let (mut writer, mut index) = (PartWriter::new(), IndexWriter::new());
        model.iter().for_each(|(&key, cells)| writer.add(key, cells.iter().map(Vec::as_slice)));
        let (records, list) = writer.finish(&mut objects).await?.unwrap();
        index.add(records, &list)?;
        index
            .finish(
                b"words",
                &Vec::from_iter((0..columns).map(|at| [seal + at as u8; size_of::<Seal>()])),
                &mut objects,
            )
            .await
    }

    /// The cells of one key, found as a search finds them.
    async fn look_up(guide: &Guide<'_, Objects>, key: Key) -> Result<Option<Vec<Vec<u8>>>> {
        let heads = key.head..key.head + 1;
        let blocks = guide.locate(&[heads], &mut Claim::empty(guide.io)).await?.remove(0);
        assert!(blocks.len() <= 1);
        for (block, bytes) in blocks.iter().zip(guide.volume.read(guide.io, &blocks, Reuse::Maybe).await?) {
            let (mut records, mut cells) = (Records::new(block.first, bytes), vec![0..0; guide.volume.columns()]);
            while let Some((found, body)) = records.next()? {
                if found == key {
                    records.find_cells(body, &mut cells)?;
                    return Ok(Some(cells.into_iter().map(|cell| records.block[cell].to_vec()).collect()));
                }
            }
        }
        Ok(None)
    }

    async fn transpose(rng: &mut fastrand::Rng) -> Result<()> {
        let (objects, mut inputs, mut models, mut seals) = (Objects::default(), Vec::new(), Vec::new(), Vec::new());
        for input in 0..rng.u8(1..9) {
            let columns = rng.usize(1..5);
            let kept = Vec::from_iter((0..columns).map(|column| seals.is_empty() && column == 0 || rng.u8(..4) > 0));
            seals.extend((0..columns).filter(|&at| kept[at]).map(|at| [8 * input + at as u8; size_of::<Seal>()]));
            models.push(drawn(rng, columns));
            inputs.push((write(&objects, &models[models.len() - 1], columns, 8 * input).await?, kept));
        }
        let mut parts = Part::plan(&objects, &inputs, 1 << rng.u32(8..20)).await?;
        assert!(Part::join(&objects, &inputs, &parts, &mut &objects).await.is_err());
        for part in parts.iter_mut().rev() {
            *part = part.write(&objects, &inputs, &mut &objects).await?;
        }
        assert!(Part::join(&objects, &inputs, &parts[1..], &mut &objects).await.is_err());
        let volume = Part::join(&objects, &inputs, &parts, &mut &objects).await?;
        let (guide, picks) = (Guide::open(&objects, &volume, Reuse::Always).await?, picks(&inputs)?);
        assert_eq!((guide.seals(), &guide.vocabulary[..]), (&seals[..], &b"words"[..]));
        for &key in models.iter().flat_map(Model::keys).chain(drawn(rng, 1).keys()) {
            let cell = |&(input, column): &Pick| models[input].get(&key).map_or(Vec::new(), |it| it[column].clone());
            let expected = Some(Vec::from_iter(picks.iter().map(cell)));
            assert_eq!(look_up(&guide, key).await?, expected.filter(|cells| !cells.concat().is_empty()));
        }
        Ok(())
    }

    #[test]
    fn a_volume_has_just_the_cells_of_the_kept_columns() -> Result<()> {
        (0..60).try_for_each(|seed| {
            with_shrunk_thresholds(seed, || block_on(transpose(&mut fastrand::Rng::with_seed(seed))))
        })
    }
}
