//! Long stretches of a batch's new text are compressed apart in its log record, and a seal stores those frames as they are.
//!
//! A seal orders text by trace, so a stretch stays within one span.

use std::ops::Range;
use std::sync::OnceLock;

use parking_lot::Mutex;

use super::{Tail, Text};
use crate::budget::heap;

/// A span's new text is cut into equal stretches up to the end of this range, unless it is shorter than the start.
const STRETCH: Range<usize> = 16 << 10..56 << 10;
/// A stretch ends with a whole text, which may be long.
pub(super) const LONGEST_STRETCH: usize = 256 << 10;

/// A longer chunk fills its tail, and has no memory to spare for frames.
const LONGEST_CHUNK: usize = 32 << 20;

/// A stretch of a batch's chunk as one zstd frame.
#[derive(Debug)]
pub(crate) struct Frame {
    pub bytes: Range<usize>,
    pub zstd: Vec<u8>,
}

/// A batch's frames in order, and their memory. They are set once its record is made, which may be after it was added.
#[derive(Debug, Default)]
pub(super) struct Frames(OnceLock<(Vec<Frame>, usize)>);

impl Frames {
    /// Keeps those that a seal should reuse. Text that compresses very well gains more from its longer blocks.
    pub fn set(&self, mut frames: Vec<Frame>) {
        frames.retain(|frame| frame.bytes.len() < 4 * frame.zstd.len());
        let memory = heap(&frames) + frames.iter().map(|frame| heap(&frame.zstd)).sum::<usize>();
        self.0.get_or_init(|| (frames, memory));
    }

    fn memory(&self) -> Option<usize> {
        self.0.get().map(|(_, memory)| *memory)
    }
}

/// How many of a tail's first batches have had their frames counted, and the memory of those.
#[derive(Debug, Default)]
pub(super) struct Counted(Mutex<(usize, usize)>);

/// The parts of a chunk that get frames of their own.
pub(super) fn stretches(texts: &[Text]) -> Vec<Range<usize>> {
    let mut stretches = Vec::new();
    if texts.last().is_some_and(|last| last.place().end > LONGEST_CHUNK) {
        return stretches;
    }
    // A span's texts end with its skeleton.
    for texts in texts.chunk_by(|a, b| a.form.is_some() == b.form.is_some()).filter(|texts| texts[0].form.is_some()) {
        let (mut start, end) = (texts[0].place().start, texts[texts.len() - 1].place().end);
        if end - start < STRETCH.start {
            continue;
        }
        let each = (end - start).div_ceil((end - start).div_ceil(STRETCH.end));
        for until in texts.iter().map(|text| text.place().end) {
            if until - start >= each || until == end {
                stretches.extend((STRETCH.start..=LONGEST_STRETCH).contains(&(until - start)).then_some(start..until));
                start = until;
            }
        }
    }
    stretches
}

impl Tail {
    /// A writer asks after each batch, so only those since are looked at.
    pub(super) fn frames_memory(&self) -> usize {
        let (batches, sum) = &mut *self.counted.0.lock();
        let memory = |frames: &Option<std::sync::Arc<Frames>>| frames.as_ref().map_or(Some(0), |it| it.memory());
        while let Some(more) = self.frames.get(*batches).and_then(memory) {
            (*batches, *sum) = (*batches + 1, *sum + more);
        }
        *sum + self.frames[*batches..].iter().filter_map(memory).sum::<usize>()
    }

    /// The frame that starts where a text does.
    pub(crate) fn frame_from(&self, text: u32) -> Option<&Frame> {
        let (batch, place) = self.place_of(text);
        let (frames, _) = self.frames[batch as usize].as_ref()?.0.get()?;
        Some(&frames[frames.binary_search_by_key(&place.start, |frame| frame.bytes.start).ok()?])
    }

    /// The batch that added a text, and where the text is in its chunk.
    #[inline]
    pub(crate) fn place_of(&self, text: u32) -> (u32, Range<usize>) {
        let text = &self.texts[text as usize];
        (text.chunk, text.place())
    }
}
