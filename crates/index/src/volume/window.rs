//! Where six words stand in text that many traces share. Two of those cells prove a passage of any length.
//!
//! ```text
//! cell  = (2 * places + 1 if others follow):varint  place*  [the other positions where words of those classes end:list]
//! place = step from the position before:varint  before:8  through:61 bits  unlinked:3
//! ```
//!
//! A place has the *prints* of its stretch of shared text before its first word and through its last. A print is a polynomial in the words'
//! keys, so the print of all between two places follows from theirs. Its base is the column's secret, so nobody can make two texts agree, and
//! those of `n` words do by chance once in `2^60 / n`.
//!
//! It also says where [links](super::link) lead into it, so that a passage with a seam reads only those.

use super::cipher::Cipher;
use super::key::Key;
use super::list::{read_list, write_list};
use crate::budget::Claim;
use crate::codec::{Cursor, put_len, put_varint};
use crate::{Io, Result};

const PRINT_BITS: u32 = 61;
const PRIME: u64 = (1 << PRINT_BITS) - 1;

/// `a * b + c`, which are all below `2^61`.
#[inline]
fn multiply_add(a: u64, b: u64, c: u64) -> u64 {
    let whole = u128::from(a) * u128::from(b) + u128::from(c);
    let folded = (whole as u64 & PRIME) + (whole >> 61) as u64;
    let folded = (folded & PRIME) + (folded >> 61);
    folded.min(folded.wrapping_sub(PRIME))
}

/// Makes one column's prints.
#[derive(Debug, Clone, Copy)]
pub(super) struct Printer {
    base: u64,
    square: u64,
}

/// Some words, to be sought between places.
#[derive(Debug, Clone, Copy)]
pub(super) struct Print {
    own: u64,
    /// What they multiply the print before them by.
    factor: u64,
}

impl Printer {
    pub fn new(cipher: &Cipher) -> Printer {
        let mut random = [0; 8];
        cipher.apply(Key::END, &mut random);
        let base = u64::from_le_bytes(random) % PRIME;
        Printer { base, square: multiply_add(base, base, 0) }
    }

    /// The print of a text with one more word, which is two coefficients.
    #[inline]
    pub fn extend(self, print: u64, word: Key) -> u64 {
        multiply_add(print, self.square, multiply_add(word.stem() & PRIME, self.base, word.check & PRIME))
    }

    pub fn print(self, words: &[Key]) -> Print {
        let add = |Print { own, factor }, &word| Print {
            own: self.extend(own, word),
            factor: multiply_add(factor, self.square, 0),
        };
        words.iter().fold(Print { own: 0, factor: 1 }, add)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// That of its last word.
    pub position: u32,
    pub before: u64,
    pub through: u64,
    /// No link leads to any of so many of its last positions.
    pub unlinked: u8,
}

impl Print {
    /// Whether one stretch has just those words from the start of a place to the end of another.
    pub fn is_between(self, first: &Place, last: &Place) -> bool {
        multiply_add(first.before, self.factor, self.own) == last.through
    }
}

#[derive(Debug, Default)]
pub(super) struct Window {
    /// In order.
    pub places: Vec<Place>,
    /// `None` if they are many, or unknown.
    pub others: Option<Vec<u32>>,
}

impl Window {
    pub fn write(places: impl ExactSizeIterator<Item = Place>, others: Option<&[u32]>, out: &mut Vec<u8>) {
        put_len(out, 2 * places.len() + usize::from(others.is_some()));
        let mut last = 0;
        for Place { position, before, through, unlinked } in places {
            put_varint(out, position - std::mem::replace(&mut last, position));
            let through = through | u64::from(unlinked) << PRINT_BITS;
            out.extend_from_slice([before, through].map(u64::to_le_bytes).as_flattened());
        }
        others.into_iter().filter(|others| !others.is_empty()).for_each(|others| write_list(others, out));
    }

    /// No bytes are a window that is in no shared text. It is added to `claim`.
    pub fn read(cell: &[u8], claim: &mut Claim<impl Io>) -> Result<Window> {
        let (mut rest, mut places, mut position) = (Cursor(cell), Vec::new(), 0u32);
        let head = if cell.is_empty() { 0 } else { rest.count()? };
        claim.grow(3 * cell.len())?;
        for _ in 0..head / 2 {
            position = position.saturating_add(rest.u32()?);
            let [before, through] = [rest.array()?, rest.array()?].map(u64::from_le_bytes);
            let unlinked = (through >> PRINT_BITS) as u8;
            places.push(Place { position, before: before & PRIME, through: through & PRIME, unlinked });
        }
        Ok(Window { places, others: (head % 2 == 1).then(|| read_list(rest.0, 0, claim)).transpose()? })
    }

    pub fn at(&self, position: u32) -> Option<&Place> {
        self.places.binary_search_by_key(&position, |place| place.position).ok().map(|at| &self.places[at])
    }

    /// The places that have just these six words.
    pub fn spelling(&self, print: Print) -> impl Iterator<Item = &Place> {
        self.places.iter().filter(move |place| print.is_between(place, place))
    }
}
