//! Reads a run's numbers from their terms. A segment's numbers are scattered over all its text, but their terms lie together.

use std::ops::Range;

use tidewrack_spans::text::Number;

/// Each position that has the key of a number, in order. The marks of unlisted doubles and of packed strings are `None`.
#[derive(Debug, Default)]
pub(crate) struct NumberTerms(pub Vec<(u32, Option<Number>)>);

impl NumberTerms {
    /// The numbers of the value that takes these positions: none if it is text, and `None` if the terms don't tell.
    pub(super) fn of(&self, extents: &[Range<u32>]) -> Option<Vec<Number>> {
        let mut numbers = Vec::new();
        for extent in extents {
            let from = &self.0[self.0.partition_point(|&(position, _)| position < extent.start)..];
            let mut next = extent.start;
            for &(position, number) in from.iter().take_while(|&&(position, _)| position < extent.end) {
                // An integer's digits stand before its key.
                numbers.push(match number? {
                    Number::Double(double) if position > next => Number::Int(double as i64),
                    number => number,
                });
                next = position + 1;
            }
        }
        Some(numbers)
    }
}
