//! Cuts a long directory into objects. Its offsets count through all of them, so each holds a range of keys.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;

use super::{COMMON_WORDS, Directory, section};
use crate::{Io, Object, Output, Result, Reuse};

/// A range of one of a directory's objects.
struct Piece {
    /// How many objects come before it.
    part: usize,
    object: Object,
    range: Range<u64>,
}

impl Directory {
    /// The objects that it is stored in. Each has a range of its bytes, in this order.
    pub fn objects(&self) -> impl Iterator<Item = Object> + '_ {
        std::iter::once(self.object).chain(self.further.iter().copied())
    }

    /// The length of all its objects.
    pub fn stored(&self) -> u64 {
        self.objects().map(|object| object.len).fold(0, u64::saturating_add)
    }

    /// The ranges of its objects that make up one of its own.
    fn pieces(&self, range: &Range<u64>) -> impl Iterator<Item = Piece> {
        let mut rest = range.clone();
        self.objects().enumerate().filter_map(move |(part, object)| {
            let piece = rest.start.min(object.len)..rest.end.min(object.len);
            rest = rest.start - piece.start..rest.end - piece.end;
            (!piece.is_empty()).then_some(Piece { part, object, range: piece })
        })
    }

    pub(super) fn lacks(&self, io: &impl Io, range: &Range<u64>) -> bool {
        self.pieces(range).any(|piece| io.lacks(piece.object, &piece.range))
    }

    /// A range that lies in one of its objects, if it is in memory.
    pub(super) fn in_memory(&self, io: &impl Io, range: &Range<u64>) -> Option<Bytes> {
        let Piece { object, range: piece, .. } = self.pieces(range).next()?;
        io.in_memory(object, &piece, Reuse::Maybe).filter(|bytes| bytes.len() as u64 == range.end - range.start)
    }

    /// The ranges of its objects that spare a look requests or bytes if they are cached: the guides, and the common words.
    pub fn tables(&self) -> impl Iterator<Item = (Object, Range<u64>)> {
        let guides = self.sections.iter().filter_map(|section| Some(section.guide.as_ref()?.bytes.clone()));
        let common =
            section::end(self.sections.get(..COMMON_WORDS).unwrap_or(&self.sections))..section::end(&self.sections);
        guides.chain([common]).flat_map(|range| Vec::from_iter(self.pieces(&range))).map(|it| (it.object, it.range))
    }

    /// Reads some ranges in one round.
    pub(super) async fn read(&self, io: &impl Io, ranges: &[Range<u64>], reuse: Reuse) -> Result<Vec<Bytes>> {
        let numbered = ranges.iter().enumerate();
        let mut pieces: Vec<_> = numbered.flat_map(|(at, range)| self.pieces(range).map(move |it| (at, it))).collect();
        pieces.sort_by_key(|(_, piece)| piece.part);
        let mut reads = Vec::new();
        for pieces in pieces.chunk_by(|(_, left), (_, right)| left.part == right.part) {
            let (object, ranges) = (pieces[0].1.object, Vec::from_iter(pieces.iter().map(|(_, it)| it.range.clone())));
            reads.push(async move { io.read(object, &ranges, reuse).await });
        }
        let mut whole = vec![Bytes::new(); ranges.len()];
        for (&(at, _), bytes) in pieces.iter().zip(try_join_all(reads).await?.into_iter().flatten()) {
            whole[at] = if whole[at].is_empty() { bytes } else { [&whole[at][..], &bytes].concat().into() };
        }
        Ok(whole)
    }
}

/// An output that starts another object whenever one has grown to `most` bytes.
pub struct Parts<'a, O> {
    out: &'a mut O,
    most: u64,
    open: u64,
    /// The objects before the open one.
    pub full: Vec<Object>,
}

impl<'a, O> Parts<'a, O> {
    pub fn new(out: &'a mut O, most: u64) -> Self {
        Parts { out, most, open: 0, full: Vec::new() }
    }
}

impl<O: Output> Output for Parts<'_, O> {
    async fn write(&mut self, bytes: Bytes) -> Result<()> {
        if self.open >= self.most {
            self.full.push(self.out.finish().await?);
            self.open = 0;
        }
        self.open += bytes.len() as u64;
        self.out.write(bytes).await
    }

    async fn finish(&mut self) -> Result<Object> {
        self.out.finish().await
    }
}
