//! Which word stands at each position of a stream, as far as grams and frequent phrases tell words apart.

use std::ops::Range;

use crate::budget::{Claim, Pace};
use crate::prefetch::prefetch;
use crate::search::Bits;
use crate::term::CONTEXT;
use crate::volume::vocabulary::{Class, NO_WORD};
use crate::{Io, Result, pause};

/// How many positions take about a millisecond.
const STEP: usize = 1 << 17;
/// How far ahead of its use a position is fetched.
const AHEAD: usize = 48;
/// The bits of a filter for each window that it passes.
const FILTER_BITS: usize = 64;

/// A word's class, or a number past the classes that stands for just that word.
pub(super) type Id = u16;

pub(super) struct Classes<'a, I: Io> {
    pub io: &'a I,
    ids: Vec<Id>,
    /// Of each id.
    classes: Vec<Class>,
    _claim: Claim<'a, I>,
}

impl<'a, I: Io> Classes<'a, I> {
    /// For a stream of this length, and so many classes.
    pub fn new(io: &'a I, positions: u32, classes: usize) -> Result<Self> {
        let _claim = Claim::new(io, (positions as usize + (2 << Id::BITS)) * size_of::<Id>())?;
        Ok(Classes { io, ids: vec![NO_WORD; positions as usize], classes: (0..classes as Class).collect(), _claim })
    }

    /// A new id for a word of this class, unless none is left.
    pub fn add_id(&mut self, class: Class) -> Option<Id> {
        let id = self.classes.len().try_into().ok()?;
        self.classes.push(class);
        Some(id)
    }

    #[inline]
    pub fn class(&self, id: Id) -> Class {
        self.classes[usize::from(id)]
    }

    #[inline]
    pub fn id(&self, position: usize) -> Id {
        self.ids.get(position).copied().unwrap_or(NO_WORD)
    }

    pub async fn note(&mut self, id: Id, positions: &[u32]) {
        for some in positions.chunks(STEP) {
            for (at, &position) in some.iter().enumerate() {
                prefetch(&self.ids, some[(at + AHEAD).min(some.len() - 1)] as usize);
                self.ids[position as usize] = id;
            }
            if some.len() == STEP {
                pause().await;
            }
        }
    }

    /// Those of the words that end at a position, if none is missing.
    pub fn window(&self, last: u32) -> Option<[Class; CONTEXT + 1]> {
        let ids = self.ids.get(..=last as usize)?.last_chunk().filter(|ids| !ids.contains(&NO_WORD))?;
        Some(ids.map(|id| self.class(id)))
    }

    /// Calls `each` with every position whose [window](Self::window) is that of one of some others, and with a few more, in order.
    pub async fn visit_like(
        &self,
        positions: impl ExactSizeIterator<Item = u32>,
        mut each: impl FnMut(u32) -> Result<()>,
    ) -> Result<()> {
        // A word has left a hash once six more have come.
        const SHIFT: u32 = u64::BITS.div_ceil(CONTEXT as u32 + 1);
        const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
        if positions.len() == 0 {
            return Ok(());
        }
        let bits = (FILTER_BITS * positions.len()).next_power_of_two().min(1 << 24);
        let _claim = Claim::new(self.io, bits / 8)?;
        let roll = |hash: u64, id: Id| hash << SHIFT ^ u64::from(self.class(id));
        let bit = |hash: u64| (hash.wrapping_mul(SCATTER) >> (u64::BITS - bits.ilog2())) as u32;
        let (mut filter, mut hash, mut pace) = (Bits::with_size(bits as u32), 0, Pace::default());
        for last in positions {
            filter.insert(bit(self.ids[last as usize - CONTEXT..=last as usize].iter().copied().fold(0, roll)));
            pace.spent(30).await;
        }
        let mut passed = [0; 1 << 10];
        for (ids, first) in self.ids.chunks(passed.len()).zip((0u32..).step_by(passed.len())) {
            let mut count = 0;
            for (&id, position) in ids.iter().zip(first..) {
                hash = roll(hash, id);
                passed[count % passed.len()] = position;
                count += usize::from(filter.has(bit(hash)));
            }
            passed[..count].iter().try_for_each(|&position| each(position))?;
            pace.spent(2 * ids.len() + 100 * count).await;
        }
        Ok(())
    }

    /// The words before and after the places where so many end.
    pub async fn neighbours<'p>(&'p self, words: usize, positions: &'p [u32]) -> Result<Neighbours<'a, 'p, I>> {
        let _claim = Claim::new(self.io, 2 * size_of_val(positions))?;
        let mut ids = Vec::with_capacity(positions.len());
        for some in positions.chunks(STEP) {
            ids.extend(some.iter().enumerate().map(|(at, &position)| {
                prefetch(&self.ids, some[(at + AHEAD).min(some.len() - 1)] as usize);
                [self.id((position as usize).wrapping_sub(words)), self.id(position as usize + 1)]
            }));
            pause().await;
        }
        Ok(Neighbours { positions, ids, classes: &self.classes, sorted: vec![0; positions.len()], _claim })
    }
}

pub(super) struct Neighbours<'a, 'p, I: Io> {
    positions: &'p [u32],
    /// Before and after each.
    pub ids: Vec<[Id; 2]>,
    classes: &'p [Class],
    /// Where the longer grams end, by the class that each adds.
    pub sorted: Vec<u32>,
    _claim: Claim<'a, I>,
}

impl<I: Io> Neighbours<'_, '_, I> {
    /// Sorts them by the word before or after, of which there are so many classes. Returns each class with its part of `sorted`.
    pub async fn sort(&mut self, is_at_end: bool, classes: usize) -> Vec<(Class, Range<usize>)> {
        let (side, mut places, mut pace) = (usize::from(is_at_end), vec![0u32; classes], Pace::default());
        let class = |near: &[Id; 2]| usize::from(self.classes[usize::from(near[side])]);
        for some in self.ids.chunks(STEP) {
            some.iter().for_each(|near| places[class(near)] += 1);
            pace.spent(some.len()).await;
        }
        places.iter_mut().fold(0, |before, place| before + std::mem::replace(place, before));
        for (some, positions) in self.ids.chunks(STEP).zip(self.positions.chunks(STEP)) {
            for (near, &position) in some.iter().zip(positions) {
                let place = &mut places[class(near)];
                self.sorted[*place as usize] = position + side as u32;
                *place += 1;
            }
            pace.spent(4 * some.len()).await;
        }
        let parts = (NO_WORD + 1..).zip(places.windows(2).map(|two| two[0] as usize..two[1] as usize));
        parts.filter(|(_, part)| !part.is_empty()).collect()
    }
}
