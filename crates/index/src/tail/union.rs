//! Finds where a tail has any term of a range. Its terms are in no order, so it looks at them all, and then at the stream.

use super::TailReader;
use crate::budget::{Claim, Pace};
use crate::search::{Opened, Union};
use crate::term::TermRange;
use crate::{Io, Result};

/// Terms or positions in one step.
const STEP: u32 = 1 << 14;

impl<I: Io> TailReader<'_, I> {
    pub(super) async fn find_union(&self, range: &TermRange, claim: &mut Claim<'_, I>) -> Result<Union> {
        let numbers = self.tail().stream.dictionary.len();
        let (mut union, mut pace) = (Union::default(), Pace::default());
        let _claim = Claim::new(self.io(), numbers)?;
        let mut verdicts = Vec::with_capacity(numbers);
        for first in (0..numbers as u32).step_by(STEP as usize) {
            let ids = first..(first + STEP).min(numbers as u32);
            self.with(|tail| verdicts.extend(ids.map(|id| range.has_term(tail.stream.dictionary.term(id).bytes))));
            pace.spent(15 * STEP as usize).await;
        }
        if self.tail().stream.dictionary.spilled().terms == 0 && verdicts.iter().all(|verdict| *verdict == Some(false))
        {
            return Ok(union);
        }
        for start in (0..self.positions()).step_by(STEP as usize) {
            for (first, ids) in self.tail().stream.terms.parts(start..self.positions().min(start + STEP)) {
                for (&id, position) in ids.iter().zip(first..) {
                    // A spilled term has no number.
                    let positions = match verdicts.get(id as usize).copied().flatten() {
                        Some(false) => continue,
                        Some(true) => &mut union.positions,
                        None => &mut union.unsure,
                    };
                    claim.reserve(positions, 1)?;
                    positions.push(position);
                }
            }
            pace.spent(2 * STEP as usize).await;
        }
        Ok(union)
    }
}
