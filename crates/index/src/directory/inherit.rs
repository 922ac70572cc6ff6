//! Hands the runs of a merge's inputs down to its filter.
//!
//! A filter lists its hashes in order, and the output has no run that its inputs lack. So their lists are joined as they
//! stream by, where runs from the text would be hashed and sorted again, several times over in the memory of a merge.
//! See `journal/merge-cost.md`.

use std::{ops::Range, pin::Pin};

use futures::{
    FutureExt,
    future::{BoxFuture, MaybeDone, maybe_done, try_join_all},
};

use super::{
    COMMON_WORDS, Directory, LONG_RUNS, ROW_BITS, VERSION,
    common::Common,
    frame::FRAME,
    key_set::precision_for,
    keys::RARITY,
    section::{LEFT_OUT, Reader, Section},
};
use crate::{Io, Result, Reuse};

/// How many bits a filter may lack, if the inputs share no key. They share enough to give about half a bit back.
const TOLERATED_BITS: u32 = 2;
/// How much of all the inputs' sections is read at a time. As much again is on its way.
const WINDOW_BYTES: usize = 6 << 20;

/// The filters whose runs a new one takes over.
#[derive(Default)]
pub struct Inheritance<'a>(pub(super) Vec<&'a Directory>);

impl Directory {
    /// Whether it is one segment's filter with all its runs, and is sharp enough for a segment so many times as large.
    pub fn is_heritable(&self, growth: u64) -> bool {
        let serves = |(section, rarity): (&Section, u32)| match section.slot_bits[..] {
            [bits] if bits != LEFT_OUT && section.lost.is_empty() => {
                let needed = precision_for(section.positions.saturating_mul(growth), rarity);
                precision(section) + TOLERATED_BITS >= needed
            }
            _ => false,
        };
        (3..=VERSION).contains(&self.version)
            && self.check().is_ok()
            && self.sections.iter().zip(RARITY).skip(1).all(serves)
            && self.sections[COMMON_WORDS].slot_bits == [0]
            && self.sections[COMMON_WORDS].lost.is_empty()
    }
}

/// How many bits of each hash a section of one column has.
fn precision(section: &Section) -> u32 {
    ROW_BITS + u32::from(section.slot_bits[0])
}

fn whole(section: &Section) -> Range<u64> {
    section.locate(0..section.width() << ROW_BITS, &[])
}

impl<'a> Inheritance<'a> {
    /// The memory that writing a filter takes for this, beyond the filter's own.
    pub const MEMORY: usize = 3 * WINDOW_BYTES;

    /// Takes over some [heritable](Directory::is_heritable) filters, and leaves of the `common` words those that are
    /// common in all of them, since they list no long runs of others. It takes none if that leaves too few.
    pub async fn new(io: &impl Io, filters: Vec<&'a Directory>, common: &mut Vec<&[u8]>) -> Result<Inheritance<'a>> {
        let read = async |filter: &Directory| {
            let frames = filter.read(io, &[whole(&filter.sections[COMMON_WORDS])], Reuse::Never).await?.pop();
            Common::read(frames.unwrap_or_default())
        };
        let theirs = try_join_all(Vec::from_iter(filters.iter().map(|filter| read(filter)))).await?;
        let mut shared = common.clone();
        shared.retain(|word| theirs.iter().all(|theirs| theirs.has_word(word)));
        if 2 * shared.len() < common.len() {
            return Ok(Inheritance::default());
        }
        *common = shared;
        Ok(Inheritance(filters))
    }

    /// Whether there is nothing to inherit.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Starts reading one section of each filter. Words are not inherited: the merged terms name them exactly.
    pub(super) fn hashes<I: Io>(&self, io: &'a I, section: usize) -> Vec<Hashes<'a>> {
        let filters = if (1..=LONG_RUNS).contains(&section) { &self.0[..] } else { &[] };
        let window = (WINDOW_BYTES / filters.len().max(1)).next_multiple_of(FRAME) as u64;
        let start = |&filter: &&'a Directory| {
            let section = &filter.sections[section];
            let read = move |range: Range<u64>| {
                async move { Ok(filter.read(io, &[range], Reuse::Never).await?.pop().unwrap_or_default()) }.boxed()
            };
            let mut hashes = Hashes {
                count: section.positions,
                precision: precision(section),
                reader: Reader::default(),
                unread: whole(section),
                window,
                read: Box::new(read),
                ahead: None,
            };
            hashes.read_ahead();
            hashes
        };
        filters.iter().map(start).collect()
    }
}

type Read<'a> = BoxFuture<'a, Result<bytes::Bytes>>;

/// The hashes of one section, in order.
pub(super) struct Hashes<'a> {
    pub count: u64,
    /// How many top bits of each are known.
    pub precision: u32,
    reader: Reader,
    unread: Range<u64>,
    window: u64,
    read: Box<dyn Fn(Range<u64>) -> Read<'a> + Send + Sync + 'a>,
    ahead: Option<MaybeDone<Read<'a>>>,
}

impl Hashes<'_> {
    fn read_ahead(&mut self) {
        let range = self.unread.start..self.unread.end.min(self.unread.start + self.window);
        self.unread.start = range.end;
        self.ahead = (!range.is_empty()).then(|| maybe_done((self.read)(range)));
    }

    /// Lets the read ahead make progress, without waiting for it.
    pub async fn nudge(&mut self) {
        if let Some(read) = &mut self.ahead {
            let _ = futures::poll!(read);
        }
    }

    /// Appends the hashes that are in `range` once they are cut to `precision` bits, counted from its start. Each range
    /// must start where the last one ended.
    pub async fn take(&mut self, range: Range<u64>, precision: u32, out: &mut Vec<u32>) -> Result<()> {
        let cut = self.precision - precision;
        // A damaged filter may have its frames in any order, and a hash outside the range would break the sort.
        let mask = (range.end - range.start - 1) as u32;
        loop {
            let end = range.end << cut;
            self.reader.take_below(end, |hashes| out.extend(hashes.iter().map(|hash| (hash >> cut) as u32 & mask)))?;
            let Some(read) = self.ahead.as_mut().filter(|_| self.reader.is_empty()) else { return Ok(()) };
            (&mut *read).await;
            let frames = Pin::new(read).take_output().transpose()?.unwrap_or_default();
            self.reader = Reader::new(frames, 0)?;
            self.read_ahead();
            self.nudge().await;
        }
    }
}
