//! Finds where a tail has any term of a range. Its terms are in no order, so it looks at them all, and then at the stream.

use super::Tail;
use crate::budget::{Claim, Pace};
use crate::search::Union;
use crate::term::TermRange;
use crate::{Io, Result};

/// Terms or positions in one step.
const STEP: u32 = 1 << 14;

impl Tail {
    pub(super) async fn union(&self, range: &TermRange, claim: &mut Claim<'_, impl Io>) -> Result<Union> {
        let (dictionary, terms) = (&self.stream.dictionary, &self.stream.terms);
        let (mut union, mut pace) = (Union::default(), Pace::default());
        claim.grow(dictionary.len())?;
        let mut verdicts = Vec::with_capacity(dictionary.len());
        for first in (0..dictionary.len() as u32).step_by(STEP as usize) {
            let ids = first..(first + STEP).min(dictionary.len() as u32);
            verdicts.extend(ids.map(|id| range.has_term(dictionary.term(id).bytes)));
            pace.spent(15 * STEP as usize).await;
        }
        if dictionary.spilled().terms == 0 && verdicts.iter().all(|verdict| *verdict == Some(false)) {
            return Ok(union);
        }
        for start in (0..terms.len() as u32).step_by(STEP as usize) {
            for (first, ids) in terms.parts(start..start + STEP) {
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
