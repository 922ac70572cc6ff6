//! Handles the sets of 64 terms at once, as a word for each member with a bit for each term.

use crate::budget::Pace;
use crate::search::Bits;

/// So many sets make a square.
pub(crate) const SIDE: usize = 64;

/// Bit `j` of word `i` becomes bit `i` of word `j`, by swapping ever smaller squares.
#[inline]
pub(super) fn transposed(mut words: [u64; SIDE]) -> [u64; SIDE] {
    #[inline(always)]
    fn swap<const SIZE: usize>(words: &mut [u64; SIDE]) {
        let low_halves = u64::MAX / ((1 << SIZE) + 1);
        for [upper, lower] in words.as_chunks_mut::<SIZE>().0.as_chunks_mut().0 {
            for (upper, lower) in upper.iter_mut().zip(lower) {
                let differ = (*upper >> SIZE ^ *lower) & low_halves;
                (*upper, *lower) = (*upper ^ differ << SIZE, *lower ^ differ);
            }
        }
    }
    swap::<32>(&mut words);
    swap::<16>(&mut words);
    swap::<8>(&mut words);
    swap::<4>(&mut words);
    swap::<2>(&mut words);
    swap::<1>(&mut words);
    words
}

/// Gives the members of up to [`SIDE`] sets new numbers.
pub(crate) struct Mover {
    /// By new number.
    terms: Vec<u64>,
    pace: Pace,
}

impl Mover {
    /// The memory for each member: its word, and its bits in the sets that go in or come out.
    pub const MEMORY: usize = 2 * size_of::<u64>();

    /// For new numbers below this.
    pub fn new(members: u32) -> Mover {
        Mover { terms: vec![0; (members as usize).next_multiple_of(SIDE)], pace: Pace::default() }
    }

    /// Adds an input's sets. `moved` has each member's new number, which is past the end if it is dropped.
    pub async fn add(&mut self, sets: Vec<Bits>, moved: &[u32]) {
        for (word, moved) in moved.chunks(SIDE).enumerate() {
            let square = std::array::from_fn(|at| sets.get(at).map_or(0, |set| set.word(word)));
            for (&new, terms) in moved.iter().zip(transposed(square)) {
                self.terms.get_mut(new as usize).into_iter().for_each(|own| *own |= terms);
            }
            self.pace.spent(300).await;
        }
    }

    /// Returns the unions of all that were added, in the same order, and starts again.
    pub async fn take(&mut self) -> Vec<Bits> {
        let mut sets = vec![Bits::with_size(self.terms.len() as u32); SIDE];
        for (word, square) in self.terms.as_chunks_mut().0.iter_mut().enumerate() {
            let square = transposed(std::mem::replace(square, [0; SIDE]));
            sets.iter_mut().zip(square).for_each(|(set, bits)| set.0[word] = bits);
            self.pace.spent(200).await;
        }
        sets
    }
}
