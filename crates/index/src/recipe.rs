//! Recipes: how a span or an origin is made of pieces.
//!
//! The protobuf message is split into its text values and a *skeleton*, which is all the rest. Each value is a list
//! of runs of the position stream; a conversation that is sent again is mostly one long run. The skeleton is stored
//! as blank pieces:
//!
//! ```text
//! skeleton = count:varint  gap:varint*count  literal bytes
//! ```
//!
//! with a gap for each value: 0 if it is not in the message as text (numbers, a boolean or a second reading), else one more than the
//! literal bytes between it and the text value before it. An origin's message is its resource followed by its scope,
//! and its skeleton starts with the resource's length.
//!
//! In a segment, a recipe is:
//!
//! ```text
//! recipe = run*
//! run    = kind:varint  start:step from the previous run's end  len:varint
//! kind   = 0 for more of the same value, 1 for skeleton, else 2 + the step from the previous value's field
//! ```
//!
//! A span can have millions of values, so a long recipe is stored, read and worked on in *parts* of whole values.

use std::ops::Range;

use crate::budget::{Claim, Pace};
use crate::codec::{Cursor, after_step, corrupt, put_len, put_varint, step};
use crate::term::MAX_POSITIONS;
use crate::threshold::Threshold;
use crate::{Io, Result};

/// The field of the runs that hold a skeleton. They come last in a recipe.
pub(crate) const SKELETON: u32 = u32::MAX;

/// A part of a recipe ends with the first value that takes it to so many runs.
const PART_RUNS: Threshold = Threshold::new(4096, 2);

/// Pieces that follow each other both in a value and in the stream, with no lead between them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Run {
    /// The position of the first piece's first token.
    pub start: u32,
    /// The number of tokens. A run without any is one blank piece.
    pub len: u32,
    pub field: u32,
    /// Whether it is the first of its value.
    pub opens: bool,
}

impl Run {
    #[inline]
    pub fn end(&self) -> u32 {
        self.start + self.len
    }

    /// The positions that its pieces take.
    #[inline]
    pub fn extent(&self) -> Range<u32> {
        self.start..self.start + self.len.max(1)
    }

    /// Adds the run to a recipe, as part of the last one if it goes on from there.
    #[inline]
    pub fn push_to(self, runs: &mut Vec<Run>) {
        match runs.last_mut() {
            Some(last) if !self.opens && last.end() == self.start && last.len > 0 && self.len > 0 => {
                last.len += self.len;
            }
            _ => runs.push(self),
        }
    }
}

/// Codes each run's field, and whether it opens a value, as one small number.
#[derive(Debug, Default)]
pub(crate) struct Kinds {
    field: u32,
}

impl Kinds {
    #[inline]
    pub fn encode(&mut self, field: u32, opens: bool) -> u64 {
        match (field, opens) {
            (SKELETON, _) => 1,
            (_, false) => 0,
            _ => 2 + u64::from(step(std::mem::replace(&mut self.field, field), field)),
        }
    }

    #[inline]
    pub fn decode(&mut self, kind: u64) -> (u32, bool) {
        if kind >= 2 {
            self.field = after_step(self.field, (kind - 2) as u32);
        }
        (if kind == 1 { SKELETON } else { self.field }, kind != 0)
    }
}

/// Who a recipe makes: a span or an origin, by the number of its recipe.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Span(u32),
    Origin(u32),
}

/// A recipe's parts, of which there is at least one, each with whether it is the last.
pub(crate) fn parts_of(runs: &[Run]) -> impl Iterator<Item = (&[Run], bool)> {
    let mut rest = Some(runs);
    std::iter::from_fn(move || {
        let runs = rest?;
        let (part, later) =
            runs.split_at((PART_RUNS.get()..runs.len()).find(|&at| runs[at].opens).unwrap_or(runs.len()));
        rest = Some(later).filter(|later| !later.is_empty());
        Some((part, rest.is_none()))
    })
}

/// The runs of each value in a part of a recipe.
pub(crate) fn values_of(runs: &[Run]) -> impl Iterator<Item = &[Run]> {
    runs.chunk_by(|_, next| !next.opens).filter(|value| value[0].field != SKELETON)
}

pub(crate) fn write_recipe(runs: &[Run], out: &mut Vec<u8>) {
    let (mut kinds, mut end) = (Kinds::default(), 0);
    for run in runs {
        put_varint(out, kinds.encode(run.field, run.opens));
        put_varint(out, step(end, run.start));
        put_varint(out, run.len);
        end = run.end();
    }
}

pub(crate) fn read_recipe(bytes: &[u8]) -> impl Iterator<Item = Result<Run>> {
    let (mut bytes, mut kinds, mut end) = (Cursor(bytes), Kinds::default(), 0);
    let mut read = move |bytes: &mut Cursor| {
        let (field, opens) = kinds.decode(bytes.u64()?);
        let (start, len) = (after_step(end, bytes.u32()?), bytes.u32()?);
        end = start.saturating_add(len);
        if end >= MAX_POSITIONS {
            return Err(corrupt("a run is too long"));
        }
        Ok(Run { start, len, field, opens })
    };
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| read(&mut bytes)))
}

/// Calls `each` with the parts of what is stored as one, which in format 1 is a whole recipe. `claim` covers `runs`.
pub(crate) fn read_parts(
    bytes: &[u8],
    runs: &mut Vec<Run>,
    claim: &mut Claim<impl Io>,
    mut each: impl FnMut(&[Run]) -> Result<()>,
) -> Result<()> {
    runs.clear();
    for run in read_recipe(bytes) {
        let run = run?;
        if run.opens && runs.len() >= PART_RUNS.get() {
            each(runs)?;
            runs.clear();
        }
        claim.reserve(runs, 1)?;
        runs.push(run);
    }
    each(runs)
}

/// The positions of consecutive tokens of a value, with its blank pieces as empty ranges.
#[derive(Debug, Default)]
pub(crate) struct Path {
    pub parts: Vec<Range<u32>>,
    /// The run of the last part.
    pub last_run: usize,
    /// False if the value ended first.
    pub whole: bool,
}

impl Path {
    /// From `before` tokens before the one at `position` of `runs[run]`, to `after` tokens after it.
    pub fn around(runs: &[Run], run: usize, position: u32, mut before: u32, mut after: u32) -> Path {
        let mut backward = |from: &Run, end: u32| {
            let taken = before.min(end - from.start);
            before -= taken;
            (end - taken..end, before)
        };
        let (mut part, mut left) = backward(&runs[run], position);
        let mut parts = Vec::new();
        parts.push(part.start..position + 1);
        let mut first = run;
        while left > 0 && !runs[first].opens && first > 0 {
            first -= 1;
            (part, left) = backward(&runs[first], runs[first].end());
            parts.push(part);
        }
        parts.reverse();

        let taken = after.min(runs[run].end() - position - 1);
        after -= taken;
        parts[run - first].end += taken;
        let mut last_run = run;
        while let Some(next) = runs.get(last_run + 1).filter(|next| after > 0 && !next.opens) {
            let taken = after.min(next.len);
            after -= taken;
            parts.push(next.start..next.start + taken);
            last_run += 1;
        }
        Path { parts, last_run, whole: left == 0 && after == 0 }
    }
}

/// Makes the skeleton of a message from the places of its values.
#[derive(Debug, Default)]
pub(crate) struct Skeleton {
    values: usize,
    gaps: Vec<u8>,
    literals: Vec<Range<usize>>,
    end: usize,
}

impl Skeleton {
    /// Notes the next value, and where in the message its text is.
    #[inline]
    pub fn value(&mut self, text: Option<Range<usize>>) {
        self.values += 1;
        // An empty text may be one that protobuf left out, so it has no place.
        match text.filter(|text| !text.is_empty() && text.start >= self.end) {
            Some(text) => {
                put_len(&mut self.gaps, text.start - self.end + 1);
                self.literals.push(self.end..text.start);
                self.end = text.end;
            }
            None => self.gaps.push(0),
        }
    }

    /// Appends the skeleton, and starts afresh.
    pub fn finish(&mut self, message: &[u8], out: &mut Vec<u8>) {
        let len = self.literals.iter().map(Range::len).sum::<usize>() + message.len() - self.end + self.gaps.len() + 10;
        // Doubling is for small things.
        out.reserve_exact(if len > out.len() / 4 { len } else { 0 });
        put_len(out, std::mem::take(&mut self.values));
        out.append(&mut self.gaps);
        self.literals.drain(..).for_each(|literal| out.extend_from_slice(&message[literal]));
        out.extend_from_slice(&message[std::mem::take(&mut self.end)..]);
    }
}

/// Bytes that are stored in parts.
#[derive(Clone, Copy)]
struct Chain<'a> {
    part: &'a [u8],
    later: &'a [&'a [u8]],
}

impl<'a> Chain<'a> {
    /// The next bytes: at least one, and at most `len`.
    #[inline]
    fn take(&mut self, len: usize) -> Result<&'a [u8]> {
        while self.part.is_empty() {
            self.part = self.later.split_off_first().ok_or_else(|| corrupt("a skeleton is cut short"))?;
        }
        let taken;
        (taken, self.part) = self.part.split_at(len.min(self.part.len()));
        Ok(taken)
    }

    #[inline]
    fn varint(&mut self) -> Result<usize> {
        let mut value = 0;
        for shift in (0..35).step_by(7) {
            let byte = self.take(1)?[0];
            value |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(corrupt("a varint does not end"))
    }
}

/// Gives back the parts of a message that stand between its values.
#[derive(Clone)]
pub(crate) struct SkeletonReader<'a> {
    /// 0 for a span.
    pub resource_len: usize,
    values: usize,
    gaps: Chain<'a>,
    literals: Chain<'a>,
}

impl<'a> SkeletonReader<'a> {
    pub async fn new(parts: &'a [&'a [u8]], is_origin: bool) -> Result<Self> {
        let (mut literals, mut pace) = (Chain { part: &[], later: parts }, Pace::default());
        let resource_len = if is_origin { literals.varint()? } else { 0 };
        let values = literals.varint()?;
        let gaps = literals;
        for _ in 0..values {
            literals.varint()?;
            pace.spent(5).await;
        }
        Ok(SkeletonReader { resource_len, values, gaps, literals })
    }

    /// How many literal bytes stand before the next value. `None` if that is not in the message as text.
    #[inline]
    pub fn next_gap(&mut self) -> Result<Option<usize>> {
        self.values = self.values.checked_sub(1).ok_or_else(|| corrupt("a skeleton has too few values"))?;
        Ok(self.gaps.varint()?.checked_sub(1))
    }

    /// The next literal bytes: at least one, and at most `len`.
    pub fn literal(&mut self, len: usize) -> Result<&'a [u8]> {
        self.literals.take(len)
    }

    /// How many literal bytes are left.
    pub fn literal_len(&self) -> usize {
        self.literals.part.len() + self.literals.later.iter().map(|part| part.len()).sum::<usize>()
    }
}
