//! Sorts uniform hashes of a known width.
//!
//! General radix sorts take a pass for each byte. Digits of up to twelve bits halve that, and still fit the CPU's cache.
//! Two of them sort all but a few numbers of any width, and those are put right as repeats are dropped.
//! Dense numbers are not sorted at all, but marked in a bitmap and read off it.

use std::ops::Range;

const MAX_DIGIT_BITS: u32 = 12;
/// This bounds how far a number is moved afterwards, whatever the hashes.
const MAX_UNSORTED_BITS: u32 = 8;
const DIGITS: usize = 1 << MAX_DIGIT_BITS;
/// Numbers are dense if there is one for every so many values.
const DENSE: usize = 32;
const MAX_BITMAP: usize = 1 << 22;

/// Buffers for sorting.
#[derive(Default)]
pub(crate) struct Sorter {
    spare: Vec<u32>,
    counts: Vec<[u32; DIGITS]>,
    bitmap: Vec<u64>,
}

impl Sorter {
    /// Sorts numbers of at most `bits` bits, and drops the repeats.
    pub fn sort_distinct(&mut self, numbers: &mut Vec<u32>, bits: u32) {
        match numbers.len() {
            0..256 => numbers.sort_unstable(),
            len if 1u64 << bits <= (DENSE * len).min(MAX_BITMAP) as u64 => return self.sort_dense(numbers, bits),
            len => {
                // Few of the numbers agree in seven bits more than it takes to count them.
                let unsorted = bits.saturating_sub(len.ilog2() + 7).min(MAX_UNSORTED_BITS);
                self.sort(numbers, unsorted.max(bits.saturating_sub(2 * MAX_DIGIT_BITS))..bits);
            }
        }
        dedup(numbers);
    }

    fn sort_dense(&mut self, numbers: &mut Vec<u32>, bits: u32) {
        self.bitmap.clear();
        self.bitmap.resize((1usize << bits).div_ceil(64), 0);
        mark(numbers, &mut self.bitmap);
        read_marks(&self.bitmap, numbers);
    }

    /// Sorts by some of the bits.
    fn sort(&mut self, numbers: &mut Vec<u32>, bits: Range<u32>) {
        const PASSES: usize = 2;
        let width = (bits.end - bits.start).div_ceil(PASSES as u32);
        let mask = ((1 << width) - 1) % DIGITS;
        let digit = |number: u32, pass: usize| (number >> (bits.start + pass as u32 * width)) as usize & mask;
        self.counts.resize(PASSES, [0; DIGITS]);
        let counts = &mut self.counts[..PASSES];
        counts.iter_mut().for_each(|counts| counts[..=mask].fill(0));
        for &number in &*numbers {
            (0..PASSES).for_each(|pass| counts[pass][digit(number, pass)] += 1);
        }
        self.spare.resize(numbers.len(), 0);
        for (pass, next) in counts.iter_mut().enumerate() {
            next[..=mask].iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
            let sorted = &mut self.spare[..];
            for &number in &*numbers {
                let next = &mut next[digit(number, pass)];
                sorted[*next as usize] = number;
                *next += 1;
            }
            std::mem::swap(numbers, &mut self.spare);
        }
    }
}

/// Sets the bit of each number.
pub(crate) fn mark(numbers: &[u32], bitmap: &mut [u64]) {
    numbers.iter().for_each(|&number| bitmap[number as usize / 64] |= 1 << (number % 64));
}

/// Replaces `numbers` by those whose bits are set, which are no more.
pub(crate) fn read_marks(bitmap: &[u64], numbers: &mut Vec<u32>) {
    // Eight are written whatever a word holds, since a branch on each bit would often be mispredicted.
    numbers.reserve_exact(8);
    numbers.extend_from_slice(&[0; 8]);
    let mut len = 0;
    for (mut word, first) in bitmap.iter().copied().zip((0..).step_by(64)) {
        let mut at = len;
        len += word.count_ones() as usize;
        loop {
            for number in &mut numbers[at..at + 8] {
                *number = first + word.trailing_zeros();
                word &= word.wrapping_sub(1);
            }
            at += 8;
            if word == 0 {
                break;
            }
        }
    }
    numbers.truncate(len);
}

/// [`Vec::dedup`] without its branch, which repeats at random would keep mispredicting. A few numbers may be out of order.
pub(crate) fn dedup(sorted: &mut Vec<u32>) {
    let Some(mut before) = sorted.first().copied() else { return };
    let (numbers, mut last) = (&mut sorted[..], 0);
    for at in 1..numbers.len() {
        let next = numbers[at];
        if next < before {
            last += usize::from(insert(&mut numbers[..last + 2], next));
            continue;
        }
        last += usize::from(next != before);
        (numbers[last], before) = (next, next);
    }
    sorted.truncate(last + 1);
}

/// Adds a number to sorted ones that have a spare place after them, unless they have it.
#[cold]
fn insert(numbers: &mut [u32], number: u32) -> bool {
    let len = numbers.len() - 1;
    let at = len - numbers[..len].iter().rev().take_while(|&&other| other >= number).count();
    let is_new = numbers[at] != number;
    if is_new {
        numbers[len] = number;
        numbers[at..].rotate_right(1);
    }
    is_new
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn numbers_of_any_width_come_out_sorted_and_distinct(lists in vec((1..=32u32, vec(any::<u32>(), 0..900)), 3)) {
            let mut sorter = Sorter::default();
            for (bits, mut numbers) in lists {
                numbers.iter_mut().for_each(|number| *number >>= 32 - bits);
                let expected = Vec::from_iter(BTreeSet::from_iter(numbers.iter().copied()));
                sorter.sort_distinct(&mut numbers, bits);
                prop_assert_eq!(numbers, expected);
            }
        }
    }
}
