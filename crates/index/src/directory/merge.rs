//! Puts directories side by side, dropping the columns of segments that are gone.
//!
//! All directories have the same rows, so a row of the output is the inputs' rows one after another. The merge reads a
//! window of rows from every input at once, and works through it in steps that fit the CPU's cache while the next is read.

mod in_parts;

use std::ops::Range;

use futures::{
    FutureExt,
    future::{maybe_done, try_join_all},
};

pub use self::in_parts::Part;
use super::{
    Directory, HEADER, ROW_BITS, SECTIONS, corrupt,
    frame::FRAME,
    guide::GuideWriter,
    parts::Parts,
    section::{self, MAX_WIDTH, Reader, Section, WRITE_BYTES, Writer},
};
use crate::threshold::Threshold;
use crate::{Error, Io, Output, Result, Reuse, pause, term::coalesce};

const ROWS: u64 = 1 << ROW_BITS;
/// About how much is read at once, from all inputs together.
const WINDOW_BYTES: Threshold<u64> = Threshold::new(8 << 20, 4 << 10);
/// A damaged window is halved until it has so few rows, and those are lost.
const LEAST_LOST: u64 = ROWS >> 14;
/// About how many positions one step handles.
const STEP_POSITIONS: Threshold<u64> = Threshold::new(32 << 10, 100);
/// If inputs have so many positions in a row, their rows are copied one by one. That then costs less than sorting all positions.
const DENSE_ROW: u64 = 2;
/// A dense row's positions are copied so many at a time, whether or not all belong to it, since a branch on each would often be mispredicted.
const COPIED: usize = 8;
/// What a step's buffers and the writer take, with room for steps of twice the usual size.
const STEP_MEMORY: usize = 64 * STEP_POSITIONS.usual as usize + 3 * WRITE_BYTES;
/// A frame decodes to at most a position a bit.
const READER_MEMORY: usize = 8 * 8 * FRAME;

/// The lengths from which a directory is treated as a long one.
#[derive(Clone, Copy)]
pub(super) struct Lengths {
    /// That of a part.
    pub part: u64,
    /// A section this long gets a guide. In a shorter one the spline is only a few frames off.
    pub guided: u64,
    /// Whether an input's damaged rows are given up. If not, they fail the merge.
    pub outlives_damage: fn(&Directory) -> bool,
}

const PART: Threshold<u64> = Threshold::new(1 << 30, 50);
const GUIDED: Threshold<u64> = Threshold::new(512 << 20, 0);

impl Lengths {
    fn usual() -> Lengths {
        Lengths { part: PART.get(), guided: GUIDED.get(), outlives_damage: Directory::outlives_damage }
    }
}

impl Directory {
    /// Writes a new directory that has the inputs' columns that are marked true, in order.
    pub async fn merge(io: &impl Io, inputs: &[(Directory, Vec<bool>)], out: &mut impl Output) -> Result<Directory> {
        Directory::merge_with(io, inputs, Lengths::usual(), out).await
    }

    pub(super) async fn merge_with(
        io: &impl Io,
        inputs: &[(Directory, Vec<bool>)],
        lengths: Lengths,
        out: &mut impl Output,
    ) -> Result<Directory> {
        let merges = Merge::of_each_section(inputs, lengths)?;
        let memory = Directory::merge_memory(inputs);
        io.claim(memory)?;
        let out = &mut Parts::new(out, lengths.part);
        out.write(HEADER).await?;
        let mut sections = Vec::new();
        for merge in merges {
            sections.push(merge.write(io, section::end(&sections), out).await?);
        }
        io.release(memory);
        let last = out.finish().await?;
        out.full.push(last);
        Ok(Directory { further: out.full.split_off(1), ..Directory::new(out.full[0], sections) })
    }

    /// The memory that [`Directory::merge`] claims for these inputs.
    pub fn merge_memory(inputs: &[(Directory, Vec<bool>)]) -> usize {
        let stored = inputs.iter().map(|(directory, _)| directory.stored()).fold(0, u64::saturating_add);
        // Each read is wider than its rows by the spline's reach, which grows with the root of the length.
        let margins: u64 = inputs.iter().map(|(directory, _)| 4 * directory.stored().isqrt()).sum();
        let windows = stored.min(2 * WINDOW_BYTES.get() + WINDOW_BYTES.get() / 2) + margins;
        windows as usize + GuideWriter::memory(stored / FRAME as u64) + inputs.len() * READER_MEMORY + STEP_MEMORY
    }
}

/// The merge of one section.
struct Merge<'a> {
    inputs: Vec<Input<'a>>,
    slot_bits: Vec<u8>,
    lengths: Lengths,
}

struct Input<'a> {
    directory: &'a Directory,
    section: &'a Section,
    width: u64,
    /// The stretches of slots that are kept, in order, each with where it starts in the output's rows.
    kept: Vec<(Range<u64>, u64)>,
}

/// A set bit of the output: its row, counted from the step's first, above its slot.
type Bit = u64;
const SLOT_BITS: u32 = MAX_WIDTH.ilog2();

impl<'a> Merge<'a> {
    fn of_each_section(inputs: &'a [(Directory, Vec<bool>)], lengths: Lengths) -> Result<Vec<Merge<'a>>> {
        for (directory, keep) in inputs {
            directory.check()?;
            if keep.len() != directory.columns() {
                return Err(corrupt("its columns are not those of the ledger"));
            }
        }
        let merges = Vec::from_iter((0..SECTIONS).map(|index| Merge::new(inputs, index, lengths)));
        if merges.iter().any(|merge| merge.width() > MAX_WIDTH) {
            return Err(corrupt("too many columns for one directory"));
        }
        Ok(merges)
    }

    fn new(directories: &'a [(Directory, Vec<bool>)], index: usize, lengths: Lengths) -> Merge<'a> {
        let mut merge = Merge { inputs: Vec::new(), slot_bits: Vec::new(), lengths };
        let mut output_width = 0;
        for (directory, keep) in directories.iter().filter(|(_, keep)| keep.contains(&true)) {
            let section = &directory.sections[index];
            let mut input = Input { directory, section, width: 0, kept: Vec::new() };
            for (&bits, &keep) in section.slot_bits.iter().zip(keep) {
                let slots = input.width..input.width + section::slots(bits);
                input.width = slots.end;
                if !keep {
                    continue;
                }
                match input.kept.last_mut() {
                    _ if slots.is_empty() => {}
                    Some((last, _)) if last.end == slots.start => last.end = slots.end,
                    _ => input.kept.push((slots, output_width)),
                }
                output_width += section::slots(bits);
                merge.slot_bits.push(bits);
            }
            merge.inputs.extend((input.width > 0).then_some(input));
        }
        merge
    }

    /// The number of slots in a row of the output.
    fn width(&self) -> u64 {
        section::width(&self.slot_bits)
    }

    /// The length of its inputs.
    fn bytes(&self) -> u64 {
        self.inputs.iter().map(|input| input.section.len()).sum()
    }

    /// The number of bits that are set in them.
    fn positions(&self) -> u64 {
        self.inputs.iter().map(|input| input.section.positions).sum()
    }

    /// About how many frames the output will have, if it is to get a guide.
    fn guided_frames(&self) -> Option<u64> {
        (self.bytes() >= self.lengths.guided).then(|| self.bytes() / FRAME as u64)
    }

    /// The rows that the output lacks, given those that the merge found damaged.
    fn lost(&self, mut damaged: Vec<Range<u32>>) -> Vec<Range<u32>> {
        damaged.extend(self.inputs.iter().flat_map(|input| input.section.lost.iter().cloned()));
        coalesce(&mut damaged, 0);
        damaged
    }

    async fn write(self, io: &impl Io, offset: u64, out: &mut impl Output) -> Result<Section> {
        let mut writer = Writer::new(offset, self.positions());
        writer.guide = self.guided_frames().map(|frames| GuideWriter::new(ROWS * self.width(), frames));
        let damaged = self.write_rows(io, 0..ROWS, &mut writer, out).await?;
        let mut section = writer.finish(self.slot_bits.clone(), out).await?;
        section.lost = self.lost(damaged);
        Ok(section)
    }

    /// Merges some rows, and returns those of them that were damaged.
    async fn write_rows(
        &self,
        io: &impl Io,
        rows: Range<u64>,
        writer: &mut Writer,
        out: &mut impl Output,
    ) -> Result<Vec<Range<u32>>> {
        let window_rows = ROWS.div_ceil(self.bytes().div_ceil(WINDOW_BYTES.get()).max(1));
        let step_rows = ROWS.div_ceil(self.positions().div_ceil(STEP_POSITIONS.get()).max(1));
        let stretches = self.inputs.iter().map(|input| input.kept.len() as u64).sum::<u64>();
        let (is_dense, mut lost) = (self.positions() >= DENSE_ROW * ROWS * stretches, Vec::new());
        let (mut bits, mut windows) = (Vec::new(), Vec::from_iter(split(rows, window_rows)));
        windows.reverse();
        let start = |window: &Range<u64>| maybe_done(self.read(io, window.clone()).boxed());
        let mut next = None;
        while let Some(window) = windows.pop() {
            let mut reading = next.take().unwrap_or_else(|| start(&window));
            (&mut reading).await;
            let read = std::pin::Pin::new(&mut reading).take_output().transpose()?.unwrap_or_default();
            let is_damaged = read.iter().any(Option::is_none);
            if is_damaged && window.end - window.start > LEAST_LOST {
                let middle = window.start.midpoint(window.end);
                windows.extend([middle..window.end, window.start..middle]);
                continue;
            }
            lost.extend(is_damaged.then_some(window.start as u32..window.end as u32));
            let mut readers: Vec<_> = read.into_iter().map(Option::unwrap_or_default).collect();
            // One poll sets a read going.
            next = windows.last().map(start);
            next.iter_mut().for_each(|next| _ = next.now_or_never());
            for rows in split(window, step_rows) {
                if is_dense {
                    self.copy_rows(&mut readers, rows, &mut bits, &mut writer.queue)?;
                } else {
                    self.sort_rows(&mut readers, rows, &mut bits, &mut writer.queue)?;
                }
                writer.drain(out).await?;
                pause().await;
            }
        }
        Ok(lost)
    }

    /// Appends the output's positions in some rows.
    fn sort_rows(
        &self,
        readers: &mut [Reader],
        rows: Range<u64>,
        bits: &mut Vec<Bit>,
        out: &mut Vec<u64>,
    ) -> Result<()> {
        bits.clear();
        for (input, reader) in self.inputs.iter().zip(readers) {
            input.take(reader, rows.clone(), bits)?;
        }
        sort_by_row(bits, rows.end - rows.start, self.inputs.len());
        let width = self.width();
        out.extend(bits.iter().map(|bit| (rows.start + (bit >> SLOT_BITS)) * width + bit % MAX_WIDTH));
        Ok(())
    }

    /// The same, in a time that grows with the number of rows too.
    fn copy_rows(
        &self,
        readers: &mut [Reader],
        rows: Range<u64>,
        all: &mut Vec<u64>,
        out: &mut Vec<u64>,
    ) -> Result<()> {
        let (width, mut nexts) = (self.width(), Vec::with_capacity(readers.len()));
        all.clear();
        for (input, reader) in self.inputs.iter().zip(readers) {
            nexts.push(all.len());
            reader.take_below(rows.end * input.width, |positions| all.extend_from_slice(positions))?;
            all.extend([u64::MAX; COPIED]);
        }
        let mut len = out.len();
        out.resize(len + all.len(), 0);
        for row in rows {
            for (input, next) in self.inputs.iter().zip(&mut nexts) {
                for (slots, moved_to) in &input.kept {
                    let [start, end] = [slots.start, slots.end].map(|slot| row * input.width + slot);
                    while all[*next] < start {
                        *next += 1;
                    }
                    let (shift, mut count) = ((row * width + moved_to).wrapping_sub(start), COPIED);
                    while count == COPIED {
                        let some: [u64; COPIED] = all[*next..].first_chunk().copied().unwrap_or([u64::MAX; COPIED]);
                        out[len..len + COPIED].copy_from_slice(&some.map(|position| position.wrapping_add(shift)));
                        count = some.iter().map(|&position| usize::from(position < end)).sum();
                        (len, *next) = (len + count, *next + count);
                    }
                }
            }
        }
        out.truncate(len);
        Ok(())
    }

    /// Some rows of each input, unless they are damaged.
    async fn read(&self, io: &impl Io, rows: Range<u64>) -> Result<Vec<Option<Reader>>> {
        let mut reads = Vec::new();
        for input in &self.inputs {
            reads.push(input.read(io, rows.clone()).map(|read| match read {
                Err(Error::Corrupt(_)) if (self.lengths.outlives_damage)(input.directory) => Ok(None),
                read => read.map(Some),
            }));
        }
        try_join_all(reads).await
    }
}

impl Input<'_> {
    async fn read(&self, io: &impl Io, rows: Range<u64>) -> Result<Reader> {
        let range = self.section.locate(rows.start * self.width..rows.end * self.width, &[]);
        let frames = self.directory.read(io, &[range], Reuse::Never).await?.pop();
        Reader::new(frames.unwrap_or_default(), rows.start * self.width)
    }

    /// Appends its kept bits in `rows`, in order.
    fn take(&self, reader: &mut Reader, rows: Range<u64>, bits: &mut Vec<Bit>) -> Result<()> {
        let origin = rows.start * self.width;
        reader.take_below(rows.end * self.width, |positions| {
            // Most inputs are one segment's filter, which takes no division and no search.
            if let ([_], [(_, moved_to)]) = (&self.section.slot_bits[..], &self.kept[..]) {
                let (shift, mask) = (self.width.ilog2(), self.width - 1);
                let bit = |position: &u64| (position - origin) >> shift << SLOT_BITS | (moved_to + (position & mask));
                return bits.extend(positions.iter().map(bit));
            }
            bits.extend(positions.iter().filter_map(|position| {
                let (row, slot) = ((position - origin) / self.width, (position - origin) % self.width);
                let (slots, moved_to) = self.kept.get(self.kept.partition_point(|(slots, _)| slots.end <= slot))?;
                Some(row << SLOT_BITS | (moved_to + slot.checked_sub(slots.start)?))
            }));
        })
    }
}

fn split(rows: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    rows.clone().step_by(size as usize).map(move |start| start..rows.end.min(start + size))
}

/// The sort is stable and the inputs' slots follow one another, so it puts the slots of each row in order too.
fn sort_by_row(bits: &mut [Bit], rows: u64, inputs: usize) {
    if inputs < 2 {
        return;
    }
    if rows <= 1 << u16::BITS {
        radsort::sort_by_key(bits, |bit| (bit >> SLOT_BITS) as u16);
    } else {
        radsort::sort_by_key(bits, |bit| (bit >> SLOT_BITS) as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Object;
    use crate::directory::frame::Encoder;

    #[test]
    fn rows_of_any_density_are_copied_as_they_are_sorted() {
        for seed in 0..100 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut inputs, mut frames) = (Vec::new(), Vec::new());
            for _ in 0..rng.usize(1..4) {
                let slot_bits = Vec::from_iter((0..rng.usize(1..5)).map(|_| rng.u8(..6)));
                let (one_in, mut bytes) = (rng.u32(1..20), Vec::new());
                let positions = (0..40 * section::width(&slot_bits)).filter(|_| rng.u32(..one_in) == 0);
                Encoder::new().encode(&Vec::from_iter(positions), true, &mut bytes);
                let keep = Vec::from_iter((0..slot_bits.len()).map(|column| column == 0 || rng.bool()));
                let sections = vec![Section::joined(0, slot_bits, std::iter::empty())];
                inputs.push((Directory::new(Object { id: 0, len: 0 }, sections), keep));
                frames.push(bytes::Bytes::from(bytes));
            }
            let merge = Merge::new(&inputs, 0, Lengths::usual());
            let [copied, sorted] = [Merge::copy_rows, Merge::sort_rows].map(|way| {
                let mut readers = Vec::from_iter(frames.iter().map(|frames| Reader::new(frames.clone(), 0).unwrap()));
                let mut out = Vec::new();
                split(0..40, 7).for_each(|rows| way(&merge, &mut readers, rows, &mut Vec::new(), &mut out).unwrap());
                out
            });
            assert_eq!(copied, sorted, "seed {seed}");
        }
    }
}
