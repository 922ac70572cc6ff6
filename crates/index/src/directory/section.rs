//! One section's layout, and the reading and writing of its positions.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    HEADER, ROW_BITS, corrupt,
    frame::{self, Encoder, FRAME, POSITION_BITS},
    guide::{Guide, GuideWriter},
    key::Key,
    spline::{Fitter, Spline},
};
use crate::{Output, Result};

/// The most slots that a row can have.
pub const MAX_WIDTH: u64 = 1 << (POSITION_BITS - ROW_BITS);
/// Frames go to the output once there are this many bytes of them.
pub const WRITE_BYTES: usize = 256 << 10;

/// In place of a column's slot bits: it has no slots in this section, and may hold any key.
pub const LEFT_OUT: u8 = u8::MAX;

/// Where a section lies in its object, and how its rows are divided.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    bytes: Range<u64>,
    /// How many bits are set.
    pub positions: u64,
    /// Each column has two to this power of slots in every row, unless it is [`LEFT_OUT`].
    pub slot_bits: Vec<u8>,
    spline: Spline,
    #[serde(with = "crate::stored::since_3")]
    pub guide: Option<Guide>,
    /// The rows that an input of some merge had lost to damage, in order. Every column may hold their keys.
    #[serde(with = "crate::stored::since_3")]
    pub lost: Vec<Range<u32>>,
}

/// The number of slots that a column has in a row.
#[inline]
pub fn slots(bits: u8) -> u64 {
    1u64.unbounded_shl(bits.into())
}

/// The number of slots in a row.
pub fn width(slot_bits: &[u8]) -> u64 {
    slot_bits.iter().copied().map(slots).sum()
}

/// The offset at which the section after these starts.
pub fn end(sections: &[Section]) -> u64 {
    sections
        .last()
        .map_or(HEADER.len() as u64, |last| last.guide.as_ref().map_or(&last.bytes, |guide| &guide.bytes).end)
}

/// The whole frames that a [part](super::Part) of a section consists of.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frames {
    pub count: u32,
    positions: u64,
    spline: Spline,
}

impl Section {
    /// The section whose parts follow each other from `offset` on.
    pub fn joined<'a>(offset: u64, slot_bits: Vec<u8>, parts: impl Iterator<Item = &'a Frames>) -> Section {
        let (mut spline, mut frames, mut positions) = (Spline::default(), 0, 0);
        for part in parts {
            spline.append(&part.spline, frames);
            (frames, positions) = (frames + part.count, positions + part.positions);
        }
        let bytes = offset..offset + u64::from(frames) * FRAME as u64;
        Section { bytes, positions, slot_bits, spline, guide: None, lost: Vec::new() }
    }

    pub fn columns(&self) -> usize {
        self.slot_bits.len()
    }

    pub fn len(&self) -> u64 {
        self.bytes.end.saturating_sub(self.bytes.start)
    }

    pub fn is_sound(&self, object_len: u64) -> bool {
        self.bytes.start <= self.bytes.end
            && self.bytes.end <= object_len
            && self.guide.iter().all(|Guide { bytes, .. }| bytes.start <= bytes.end && bytes.end <= object_len)
            && self.positions / 8 <= self.len()
            && self.slot_bits.iter().all(|&bits| bits == LEFT_OUT || u32::from(bits) <= MAX_WIDTH.ilog2())
            && width(&self.slot_bits) <= MAX_WIDTH
    }

    pub fn width(&self) -> u64 {
        width(&self.slot_bits)
    }

    pub fn lost_rows(&self) -> u64 {
        self.lost.iter().map(|rows| rows.len() as u64).sum()
    }

    /// The whole frames that hold the positions, as a range of the directory. `cells` are theirs in the guide, or empty.
    pub fn locate(&self, positions: Range<u64>, cells: &[u8]) -> Range<u64> {
        let near = self.guide.as_ref().map_or(0..u64::MAX, |guide| guide.frames(&positions, cells));
        let wide = self.spline.frames(positions);
        let frames = wide.start.max(near.start).min(wide.end)..wide.end.min(near.end);
        let frames = frames.start..frames.end.max(frames.start);
        let offset = |frame: u64| self.bytes.start + frame.saturating_mul(FRAME as u64).min(self.len());
        offset(frames.start)..offset(frames.end)
    }

    /// For each column, whether it has the key's bit set. `frames` are those located for the key's row, which is not lost.
    pub fn holders(&self, key: Key, frames: &[u8]) -> Result<Vec<bool>> {
        let width = width(&self.slot_bits);
        let mut run = key.row() * width;
        let (wanted, mut row) = (run..run + width, Vec::with_capacity(64));
        let frames = frames.chunks(FRAME).skip(frames_before(frames, run));
        for frame in frames.take_while(|frame| frame::first(frame) < wanted.end) {
            frame::decode_near(frame, &wanted, &mut row)?;
        }
        let mut row = row.into_iter().peekable();
        let holds = |&bits: &u8| {
            if bits == LEFT_OUT {
                return true;
            }
            let wanted = run + key.slot(bits);
            run += 1 << bits;
            while row.next_if(|&position| position < wanted).is_some() {}
            row.peek() == Some(&wanted)
        };
        Ok(self.slot_bits.iter().map(holds).collect())
    }
}

/// How many of some consecutive frames end before a position.
fn frames_before(frames: &[u8], position: u64) -> usize {
    frames.chunks(FRAME).skip(1).take_while(|frame| frame::first(frame) <= position).count()
}

/// Goes through the positions in consecutive frames.
#[derive(Default)]
pub struct Reader {
    frames: Bytes,
    decoded: Vec<u64>,
    taken: usize,
}

impl Reader {
    /// Starts at the first position that is at least `from`.
    pub fn new(mut frames: Bytes, from: u64) -> Result<Reader> {
        let before = frames_before(&frames, from);
        let mut reader = Reader { frames: frames.split_off(before * FRAME), decoded: Vec::new(), taken: 0 };
        reader.take_below(from, |_| ())?;
        Ok(reader)
    }

    /// Whether all its positions have been handed over.
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.taken == self.decoded.len()
    }

    /// Hands over the next positions, up to `end`. They rise strictly, whatever the bytes.
    pub fn take_below(&mut self, end: u64, mut each: impl FnMut(&[u64])) -> Result<()> {
        loop {
            let rest = &self.decoded[self.taken..];
            let below = rest.partition_point(|&position| position < end);
            each(&rest[..below]);
            self.taken += below;
            if below < rest.len() || frame::first(&self.frames) >= end {
                return Ok(());
            }
            if self.decoded.last().is_some_and(|&last| last >= frame::first(&self.frames)) {
                return Err(corrupt("frames are out of order"));
            }
            self.decoded.clear();
            self.taken = 0;
            frame::decode(&self.frames.split_to(self.frames.len().min(FRAME)), &mut self.decoded)?;
        }
    }
}

/// Streams one section to the output.
pub struct Writer {
    /// Positions that are not coded yet. The caller appends to it, in strictly rising order, and then calls `drain`.
    pub queue: Vec<u64>,
    encoder: Encoder,
    fitter: Fitter,
    pub guide: Option<GuideWriter>,
    frames: Vec<u8>,
    bytes: Range<u64>,
    positions: u64,
}

impl Writer {
    /// A section that starts at `offset` in its object and will have about `positions` bits set.
    pub fn new(offset: u64, positions: u64) -> Writer {
        // Frame numbers stray from a line as a random walk does. A reach that grows with the root of the length keeps
        // the number of knots, which the ledger has to hold, in proportion to the number of columns.
        let reach = (positions.isqrt() / (4 * FRAME as u64)).max(2) as u32;
        Writer {
            queue: Vec::new(),
            encoder: Encoder::new(),
            fitter: Fitter::new(reach),
            guide: None,
            frames: Vec::new(),
            bytes: offset..offset,
            positions: 0,
        }
    }

    /// Codes what is queued.
    pub async fn drain(&mut self, out: &mut impl Output) -> Result<()> {
        self.encode(false, out).await
    }

    /// Counts a frame that starts at this position, and is written by someone else.
    #[inline]
    pub fn skip_frame(&mut self, first: u64) {
        self.fitter.push(first);
        self.guide.iter_mut().for_each(|guide| guide.push(first));
        self.bytes.end += FRAME as u64;
    }

    /// Ends the section, and returns its layout.
    pub async fn finish(mut self, slot_bits: Vec<u8>, out: &mut impl Output) -> Result<Section> {
        self.encode(true, out).await?;
        let (guide, cells) = self.guide.map(|guide| guide.finish(self.bytes.end)).unzip();
        if let Some(cells) = cells {
            out.write(cells.into()).await?;
        }
        let (positions, spline) = (self.positions, self.fitter.finish());
        Ok(Section { bytes: self.bytes, positions, slot_bits, spline, guide, lost: Vec::new() })
    }

    /// Ends a part of a section with a whole frame, and returns its layout and the cells of its guide.
    pub async fn finish_part(mut self, out: &mut impl Output) -> Result<(Frames, Option<Vec<u8>>)> {
        self.encode(true, out).await?;
        let len = (self.bytes.end - self.bytes.start) as usize;
        if !len.is_multiple_of(FRAME) {
            out.write(vec![0; FRAME - len % FRAME].into()).await?;
        }
        let (count, spline) = (len.div_ceil(FRAME) as u32, self.fitter.finish());
        Ok((Frames { count, positions: self.positions, spline }, self.guide.map(GuideWriter::finish_part)))
    }

    async fn encode(&mut self, last: bool, out: &mut impl Output) -> Result<()> {
        let taken = self.encoder.encode(&self.queue, last, &mut self.frames);
        self.queue.drain(..taken);
        self.positions += taken as u64;
        if self.frames.len() >= WRITE_BYTES || (last && !self.frames.is_empty()) {
            for first in self.frames.chunks(FRAME).map(frame::first) {
                self.fitter.push(first);
                self.guide.iter_mut().for_each(|guide| guide.push(first));
            }
            self.bytes.end += self.frames.len() as u64;
            out.write(Bytes::copy_from_slice(&self.frames)).await?;
            self.frames.clear();
        }
        Ok(())
    }
}
