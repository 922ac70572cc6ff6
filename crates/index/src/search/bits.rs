//! A set of small numbers.

use std::ops::{BitAnd, BitOr, Not, Range};

use wide::u64x4;

use crate::codec::decompress;
use crate::{Order, Result};

/// How many words of 64 bits a query is evaluated for at once, when it is for all.
pub(super) const WIDE: usize = 16;

/// Bits that are worked on together.
pub(super) trait Word:
    Copy + Default + BitAnd<Output = Self> + BitOr<Output = Self> + Not<Output = Self>
{
}

impl Word for u64 {}
impl Word for Wide {}

#[derive(Clone, Copy, Default)]
pub(super) struct Wide(pub [u64; WIDE]);

impl BitAnd for Wide {
    type Output = Wide;

    #[inline]
    fn bitand(self, other: Wide) -> Wide {
        Wide(std::array::from_fn(|at| self.0[at] & other.0[at]))
    }
}

impl BitOr for Wide {
    type Output = Wide;

    #[inline]
    fn bitor(self, other: Wide) -> Wide {
        Wide(std::array::from_fn(|at| self.0[at] | other.0[at]))
    }
}

impl Not for Wide {
    type Output = Wide;

    #[inline]
    fn not(self) -> Wide {
        Wide(std::array::from_fn(|at| !self.0[at]))
    }
}

/// How many bits are set. Not every x86-64 can count those of a word, so eight words are first added up bit by bit (Harley and Seal).
fn ones(words: &[u64]) -> usize {
    let count = |words: &[u64]| words.iter().map(|word| word.count_ones() as usize).sum::<usize>();
    let add = |sum: &mut u64x4, a: u64x4, b: u64x4| {
        let (odd, both) = (*sum ^ a, *sum & a);
        *sum = odd ^ b;
        both | (odd & b)
    };
    let ((blocks, rest), [mut ones, mut twos, mut fours], mut eights) = (words.as_chunks::<32>(), [u64x4::ZERO; 3], 0);
    for block in blocks {
        let lanes = |at: usize| u64x4::from(block.as_chunks().0[at]);
        let mut half = |at| {
            let (a, b) = (add(&mut ones, lanes(at), lanes(at + 1)), add(&mut ones, lanes(at + 2), lanes(at + 3)));
            add(&mut twos, a, b)
        };
        eights += count(&add(&mut fours, half(0), half(4)).to_array());
    }
    8 * eights + 4 * count(&fours.to_array()) + 2 * count(&twos.to_array()) + count(&ones.to_array()) + count(rest)
}

/// Numbers past its size are never in it, so an empty set costs nothing.
#[derive(Debug, Clone, Default)]
pub(crate) struct Bits(pub Vec<u64>);

impl Bits {
    pub fn with_size(size: u32) -> Bits {
        Bits(vec![0; size.div_ceil(64) as usize])
    }

    /// The set that is stored as little-endian words.
    pub fn of_bytes(bytes: &[u8]) -> Bits {
        Bits(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    /// The set of numbers below `size` whose bytes a zstd frame holds.
    pub fn of_compressed(frame: &[u8], size: u32) -> Result<Bits> {
        let mut raw = Vec::new();
        decompress(frame, size.div_ceil(64) as usize * size_of::<u64>(), &mut raw)?;
        Ok(Bits::of_bytes(&raw))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(|word| word.to_le_bytes()).collect()
    }

    /// The numbers below `size` that it lacks.
    pub fn others(&self, size: u32) -> Bits {
        let mut others = Bits(vec![u64::MAX; size.div_ceil(64) as usize]);
        others.subtract(self);
        others.cut(size);
        others
    }

    /// Drops the numbers from `size` on.
    pub fn cut(&mut self, size: u32) {
        self.0.truncate(size.div_ceil(64) as usize);
        self.0.get_mut(size as usize / 64).into_iter().for_each(|word| *word &= !(u64::MAX << (size % 64)));
    }

    /// The first number of a range that is a member, or that is not.
    #[inline]
    pub fn first_in(&self, Range { start, end }: Range<u32>, is_member: bool) -> Option<u32> {
        if start >= end {
            return None;
        }
        let flip = if is_member { 0 } else { u64::MAX };
        let (mut index, mut word) =
            (start as usize / 64, (self.word(start as usize / 64) ^ flip) & u64::MAX << (start % 64));
        while word == 0 && 64 * (index + 1) < end as usize {
            index += 1;
            word = self.word(index) ^ flip;
        }
        Some(64 * index as u32 + word.trailing_zeros()).filter(|&first| first < end)
    }

    /// The first run of such numbers in a range.
    #[inline]
    pub fn first_run_in(&self, range: Range<u32>, is_member: bool) -> Option<Range<u32>> {
        let start = self.first_in(range.clone(), is_member)?;
        Some(start..self.first_in(start..range.end, !is_member).unwrap_or(range.end))
    }

    /// Its members, in order.
    pub fn runs(&self) -> impl Iterator<Item = Range<u32>> {
        let from = |first| self.first_run_in(first..64 * self.0.len() as u32, true);
        std::iter::successors(from(0), move |run| from(run.end))
    }

    /// The words from this one on.
    #[inline]
    pub(super) fn wide(&self, word: usize) -> Wide {
        match self.0.get(word..).and_then(<[u64]>::first_chunk) {
            Some(words) => Wide(*words),
            None if self.0.is_empty() => Wide::default(),
            None => Wide(std::array::from_fn(|at| self.word(word.wrapping_add(at)))),
        }
    }

    /// The numbers of some ranges that are below `size`.
    pub fn of_ranges(ranges: &[Range<u32>], size: u32) -> Bits {
        let mut bits = Bits::with_size(size);
        ranges.iter().for_each(|range| bits.fill(range.start..range.end.min(size)));
        bits
    }

    /// Adds a range of numbers, which must be within its size.
    pub fn fill(&mut self, Range { start, end }: Range<u32>) {
        if start < end {
            let words = &mut self.0[start as usize / 64..=(end - 1) as usize / 64];
            let (head, tail) = (u64::MAX << (start % 64), u64::MAX >> (63 - (end - 1) % 64));
            match words {
                [only] => *only |= head & tail,
                [first, middle @ .., last] => {
                    (*first, *last) = (*first | head, *last | tail);
                    middle.fill(u64::MAX);
                }
                [] => {}
            }
        }
    }

    /// The words that overlap a range, each without the numbers outside it, and after its first number.
    #[inline]
    fn words_in(&self, Range { start, end }: Range<u32>) -> impl Iterator<Item = (u32, u64)> {
        let words = self.0.iter().take(end.div_ceil(64) as usize).enumerate().skip(start as usize / 64);
        words.map(move |(index, word)| {
            let first = 64 * index as u32;
            (first, word & u64::MAX << start.saturating_sub(first) & !u64::MAX.unbounded_shl(end - first))
        })
    }

    pub fn has_any_in(&self, range: Range<u32>) -> bool {
        self.words_in(range).any(|(_, word)| word != 0)
    }

    pub fn count_in(&self, Range { start, end }: Range<u32>) -> usize {
        let of_words = |range| self.words_in(range).map(|(_, word)| word.count_ones() as usize).sum::<usize>();
        let (first, last) = (start.div_ceil(64), (end / 64).min(self.0.len() as u32));
        if first >= last {
            return of_words(start..end);
        }
        of_words(start..64 * first) + ones(&self.0[first as usize..last as usize]) + of_words(64 * last..end)
    }

    /// Calls `each` with its numbers in a range, ascending.
    #[inline]
    pub fn each_in(&self, range: Range<u32>, mut each: impl FnMut(u32)) {
        for (first, mut word) in self.words_in(range) {
            while word != 0 {
                each(first + word.trailing_zeros());
                word &= word - 1;
            }
        }
    }

    /// Keeps the numbers that are also in another set.
    pub fn keep(&mut self, other: &Bits) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word &= other);
        self.0.iter_mut().skip(other.0.len()).for_each(|word| *word = 0);
    }

    pub fn subtract(&mut self, other: &Bits) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word &= !other);
    }

    /// Adds the numbers of a set that is no larger.
    pub fn unite(&mut self, other: &Bits) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    pub fn is_empty(&self) -> bool {
        // Looking at many words between branches is several times faster.
        self.0.chunks(4 * WIDE).all(|words| words.iter().fold(0, |any, word| any | word) == 0)
    }

    #[inline]
    pub fn word(&self, index: usize) -> u64 {
        self.0.get(index).map_or(0, |&word| word)
    }

    #[inline]
    pub fn has(&self, number: u32) -> bool {
        self.word(number as usize / 64) >> (number % 64) & 1 == 1
    }

    /// Returns whether the number is new.
    #[inline]
    pub fn insert(&mut self, number: u32) -> bool {
        let bit = 1 << (number % 64);
        self.0.get_mut(number as usize / 64).is_some_and(|word| std::mem::replace(word, *word | bit) & bit == 0)
    }

    #[inline]
    pub fn remove(&mut self, number: u32) {
        if let Some(word) = self.0.get_mut(number as usize / 64) {
            *word &= !(1 << (number % 64));
        }
    }

    pub fn count(&self) -> usize {
        ones(&self.0)
    }

    /// How many of its members another set lacks.
    pub fn count_outside(&self, other: &Bits) -> usize {
        self.0.iter().enumerate().map(|(at, word)| (word & !other.word(at)).count_ones() as usize).sum()
    }

    /// The members from `first` on, ascending.
    pub fn from(&self, first: u32) -> impl Iterator<Item = u32> {
        let words = self.0.iter().zip((0..).step_by(64)).skip(first as usize / 64);
        let members = words.flat_map(|(&word, base)| {
            let rest = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
            rest.take_while(|&word| word != 0).map(move |word| base + word.trailing_zeros())
        });
        members.filter(move |&member| member >= first)
    }

    /// The first `count` of those.
    pub fn some_from(&self, first: u32, count: usize) -> Vec<u32> {
        let mut members = Vec::with_capacity(count.min(self.count_in(first..u32::MAX)));
        for (base, mut word) in self.words_in(first..u32::MAX) {
            let room = (count - members.len()).min(64) as u32;
            match word {
                _ if room == 0 => break,
                u64::MAX => members.extend(base..base + room),
                _ => members.extend((0..word.count_ones().min(room)).map(|_| {
                    let least = word.trailing_zeros();
                    word &= word - 1;
                    base + least
                })),
            }
        }
        members
    }

    /// Removes and returns up to `count` members: the greatest for [`Order::Newest`], else the least.
    pub fn take(&mut self, count: usize, order: Order) -> Vec<u32> {
        let mut taken = Vec::new();
        let words = if self.is_empty() { 0 } else { self.0.len() };
        for step in 0..words {
            let index = if order == Order::Newest { words - 1 - step } else { step };
            let word = &mut self.0[index];
            while *word != 0 {
                if taken.len() == count {
                    return taken;
                }
                let bit = if order == Order::Newest { word.ilog2() } else { word.trailing_zeros() };
                *word &= !(1 << bit);
                taken.push(64 * index as u32 + bit);
            }
        }
        taken
    }
}
