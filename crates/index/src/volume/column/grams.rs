//! Splits heavy words and grams by their neighbours, in order of key.

use std::ops::Range;

use futures::future::BoxFuture;

use super::records::{Kept, Recorder};
use crate::budget::{Claim, Pace};
use crate::prefetch::prefetch;
use crate::term::CONTEXT;
use crate::threshold::Threshold;
use crate::volume::key::Key;
use crate::volume::table::PartWriter;
use crate::volume::vocabulary::{Class, LONGEST, NO_WORD, Vocabulary};
use crate::{Io, Output, Result, pause};

/// The least positions of a gram that has a set.
const GRAM_SET: Threshold = Threshold::new(512, 1);
/// How many positions take about a millisecond.
const STEP: usize = 1 << 17;
/// How far ahead of its use a position's class is fetched.
const AHEAD: usize = 48;

/// The class of the word at each position.
pub(super) struct Classes<'a, I: Io> {
    io: &'a I,
    classes: Vec<Class>,
    _claim: Claim<'a, I>,
}

impl<'a, I: Io> Classes<'a, I> {
    pub fn new(io: &'a I, positions: u32) -> Result<Self> {
        let _claim = Claim::new(io, (positions as usize + 1) * size_of::<Class>())?;
        Ok(Classes { io, classes: vec![NO_WORD; positions as usize + 1], _claim })
    }

    pub async fn note(&mut self, class: Class, positions: &[u32]) {
        for some in positions.chunks(STEP) {
            for (at, &position) in some.iter().enumerate() {
                prefetch(&self.classes, some[(at + AHEAD).min(some.len() - 1)] as usize);
                self.classes[position as usize] = class;
            }
            if some.len() == STEP {
                pause().await;
            }
        }
    }

    /// Those of the words that end at a position, if none is missing.
    pub fn window(&self, last: u32) -> Option<&[Class; CONTEXT + 1]> {
        self.classes.get(..=last as usize)?.last_chunk().filter(|window| !window.contains(&NO_WORD))
    }

    /// The classes before and after the places where so many words end.
    pub async fn neighbours<'p>(&self, words: usize, positions: &'p [u32]) -> Result<Neighbours<'a, 'p, I>> {
        let claim = Claim::new(self.io, 2 * size_of_val(positions))?;
        let (classes, mut found) = (&self.classes[..], Vec::with_capacity(positions.len()));
        for some in positions.chunks(STEP) {
            found.extend(some.iter().enumerate().map(|(at, &position)| {
                prefetch(classes, some[(at + AHEAD).min(some.len() - 1)] as usize);
                let class = |at: usize| classes.get(at).copied().unwrap_or(NO_WORD);
                [class((position as usize).wrapping_sub(words)), class(position as usize + 1)]
            }));
            pause().await;
        }
        Ok(Neighbours { positions, classes: found, sorted: vec![0; positions.len()], _claim: claim })
    }
}

pub(super) struct Neighbours<'a, 'p, I: Io> {
    positions: &'p [u32],
    classes: Vec<[Class; 2]>,
    /// Where the longer grams end, by the class that each adds.
    pub sorted: Vec<u32>,
    _claim: Claim<'a, I>,
}

impl<I: Io> Neighbours<'_, '_, I> {
    /// Sorts them by the word before or after, of which there are so many classes. Returns each class with its part of `sorted`.
    pub async fn sort(&mut self, is_at_end: bool, classes: usize) -> Vec<(Class, Range<usize>)> {
        let (side, mut places, mut pace) = (usize::from(is_at_end), vec![0u32; classes], Pace::default());
        for some in self.classes.chunks(STEP) {
            some.iter().for_each(|near| places[usize::from(near[side])] += 1);
            pace.spent(some.len()).await;
        }
        places.iter_mut().fold(0, |before, place| before + std::mem::replace(place, before));
        for (some, positions) in self.classes.chunks(STEP).zip(self.positions.chunks(STEP)) {
            for (near, &position) in some.iter().zip(positions) {
                let place = &mut places[usize::from(near[side])];
                self.sorted[*place as usize] = position + side as u32;
                *place += 1;
            }
            pace.spent(4 * some.len()).await;
        }
        let parts = (NO_WORD + 1..).zip(places.windows(2).map(|two| two[0] as usize..two[1] as usize));
        parts.filter(|(_, part)| !part.is_empty()).collect()
    }
}

pub(super) struct Splitter<'s, 'a, I: Io, O: Output> {
    vocabulary: Vocabulary<'s>,
    classes: &'s Classes<'a, I>,
    recorder: &'s mut Recorder<'a, I>,
    writer: &'s mut PartWriter,
    out: &'s mut O,
    claim: Claim<'a, I>,
}

impl<'s, 'a, I: Io, O: Output> Splitter<'s, 'a, I, O> {
    pub fn new(
        vocabulary: Vocabulary<'s>,
        classes: &'s Classes<'a, I>,
        recorder: &'s mut Recorder<'a, I>,
        (writer, out): (&'s mut PartWriter, &'s mut O),
    ) -> Self {
        Splitter { vocabulary, classes, recorder, writer, out, claim: Claim::empty(classes.io) }
    }

    /// Writes the grams that extend a heavy one, which ends at these positions, and then splits those that are heavy too.
    pub async fn split(&mut self, gram: &[Class], positions: &[u32]) -> Result<()> {
        let (mut neighbours, mut heavy) = (self.classes.neighbours(gram.len(), positions).await?, Vec::new());
        for is_at_end in [false, true] {
            for (class, part) in neighbours.sort(is_at_end, self.vocabulary.classes()).await {
                let mut room = [class; LONGEST];
                room[usize::from(!is_at_end)..][..gram.len()].copy_from_slice(gram);
                let longer = &room[..=gram.len()];
                // A gram with a heavy start is made from that.
                if !is_at_end && self.vocabulary.is_heavy(&longer[..gram.len()]) {
                    continue;
                }
                let (is_heavy, own) = (self.vocabulary.is_heavy(longer), &neighbours.sorted[part.clone()]);
                let is_exact = Vocabulary::is_exact(longer);
                let has_set = is_heavy || (is_exact && own.len() >= GRAM_SET.get());
                let kept = Kept { has_list: !is_heavy, has_set, may_be_heavy: is_exact && longer.len() < LONGEST };
                for (key, cell) in self.recorder.records(Key::gram(gram, is_at_end, class), own, kept).await? {
                    self.writer.add(key, std::iter::once(cell));
                }
                self.claim.cover(self.writer.memory())?;
                self.writer.flush(self.out).await?;
                heavy.extend((is_heavy && is_at_end).then(|| (longer.to_vec(), part)));
            }
        }
        for (longer, part) in heavy {
            self.split_boxed(&longer, &neighbours.sorted[part]).await?;
        }
        Ok(())
    }

    fn split_boxed<'f>(&'f mut self, gram: &'f [Class], positions: &'f [u32]) -> BoxFuture<'f, Result<()>> {
        Box::pin(self.split(gram, positions))
    }
}
