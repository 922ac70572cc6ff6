//! Stores a list of positions.
//!
//! ```text
//! list = count:varint  frame*  delta:varint*      128 to a frame
//! ```

use super::corrupt;
use crate::budget::Claim;
use crate::codec::{Cursor, put_len, put_varints};
use crate::segment::frame::{self, FRAME, Frame};
use crate::{Io, Result};

pub(super) fn write_list(positions: &[u32], out: &mut Vec<u8>) {
    put_len(out, positions.len());
    let ((frames, rest), mut last) = (positions.as_chunks::<FRAME>(), 0);
    frames.iter().for_each(|full| frame::pack(std::mem::replace(&mut last, full[FRAME - 1]), full, out));
    put_varints(out, rest.iter().map(|&position| position - std::mem::replace(&mut last, position)));
}

/// Reads a list in pieces.
struct Pieces<'a> {
    rest: Cursor<'a>,
    left: usize,
    last: u32,
    frame: Frame,
    loose: [u32; FRAME],
}

impl<'a> Pieces<'a> {
    /// No bytes are an empty list.
    fn new(list: &'a [u8]) -> Result<Self> {
        let mut rest = Cursor(list);
        let left = if list.is_empty() { 0 } else { rest.u32()? as usize };
        if left > 8 * list.len() {
            return Err(corrupt("a list is cut short"));
        }
        Ok(Pieces { rest, left, last: 0, frame: Frame::new(), loose: [0; FRAME] })
    }

    /// The next piece. It may pass over those that end before a position.
    #[inline]
    fn next(&mut self, from: Option<u32>) -> Result<Option<&[u32]>> {
        while self.left >= FRAME {
            self.left -= FRAME;
            self.frame.load(&mut self.rest)?;
            if let Some(last) = from.and_then(|from| Some(self.frame.last(self.last)).filter(|&last| last < from)) {
                self.last = last;
                continue;
            }
            let positions = self.frame.positions(self.last);
            self.last = positions[FRAME - 1];
            return Ok(Some(positions));
        }
        let loose = &mut self.loose[..std::mem::take(&mut self.left)];
        for position in &mut *loose {
            self.last = self.last.wrapping_add(self.rest.u32()?);
            *position = self.last;
        }
        Ok((!loose.is_empty()).then_some(loose))
    }
}

/// A list's positions, each with `shift` added. They are added to `claim`.
pub(super) fn read_list(list: &[u8], shift: u32, claim: &mut Claim<impl Io>) -> Result<Vec<u32>> {
    let (mut pieces, mut positions) = (Pieces::new(list)?, Vec::new());
    claim.reserve(&mut positions, pieces.left)?;
    while let Some(piece) = pieces.next(None)? {
        positions.extend(piece.iter().map(|position| position.wrapping_add(shift)));
    }
    if positions.is_sorted() { Ok(positions) } else { Err(corrupt("a list is out of order")) }
}

/// Keeps those of some sorted numbers that are a list's positions with `shift` added.
pub(super) fn keep_listed(list: &[u8], shift: u32, numbers: &mut Vec<u32>) -> Result<()> {
    // Each is compared with so many positions at once, which compiles to SIMD.
    const WIDTH: usize = 16;
    let mut pieces = Pieces::new(list)?;
    let (mut next, mut kept) = (numbers.partition_point(|&number| number < shift), 0);
    let are_few = numbers.len() <= pieces.left / FRAME;
    while next < numbers.len()
        && let Some(mut piece) = pieces.next(are_few.then(|| numbers[next] - shift))?
    {
        let last = piece[piece.len() - 1];
        while let Some(&number) = numbers.get(next).filter(|&&number| number - shift <= last) {
            let wanted = number - shift;
            while piece.get(WIDTH - 1).is_some_and(|&position| position < wanted) {
                piece = &piece[WIDTH..];
            }
            let is_listed = match piece.first_chunk::<WIDTH>() {
                Some(near) => near.iter().fold(false, |found, &position| found | (position == wanted)),
                None => piece.contains(&wanted),
            };
            numbers[kept] = number;
            (next, kept) = (next + 1, kept + usize::from(is_listed));
        }
    }
    numbers.truncate(kept);
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::{collection::btree_set, prelude::*};

    use super::*;
    use crate::volume::tests::Objects;

    proptest! {
        #[test]
        fn a_list_keeps_just_its_own_positions(
            positions in btree_set(0..3000u32, 0..900),
            numbers in prop_oneof![btree_set(0..3100u32, 0..5), btree_set(0..3100u32, 0..900)],
            shift in 0..50u32,
        ) {
            let (mut list, mut kept) = (Vec::new(), Vec::from_iter(numbers.iter().copied()));
            write_list(&Vec::from_iter(positions.iter().copied()), &mut list);
            let mut shifted = read_list(&list, shift, &mut Claim::empty(&Objects::default())).unwrap();
            prop_assert!(shifted.iter().map(|number| number - shift).eq(positions));
            keep_listed(&list, shift, &mut kept).unwrap();
            shifted.retain(|number| numbers.contains(number));
            prop_assert_eq!(kept, shifted);
        }
    }
}
