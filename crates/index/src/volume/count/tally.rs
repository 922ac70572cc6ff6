//! Counts a query of one key from its tallies, with no set.

use std::ops::RangeInclusive;

use super::column::{Column, Mask};
use super::plan::Lone;
use crate::codec::Cursor;
use crate::volume::key::{Key, Tier};
use crate::{Io, Result};

impl<I: Io> Column<'_, I> {
    /// The least and the most matches, if the key has a set and its size was read.
    pub fn tallied(&mut self, lone: Lone, mask: &Mask) -> Result<Option<RangeInclusive<u64>>> {
        let Some(size) = self.tally(lone.key.at(Tier::Size))? else { return Ok(None) };
        let (mut most, mut is_exact, all) = (Cursor(&size).u64()?, mask.is_tallied, 0..=self.rows().into());
        if let Some(side) = &lone.side {
            match (self.side(side)?, self.tally(lone.key.at(Tier::BySide))?) {
                (Some((place, _)), Some(tally)) => {
                    let mut rest = Cursor(&tally);
                    most = (0..=place).try_fold(0, |_, _| rest.u64())?;
                }
                // Its mixed fields may have matches that the key lacks.
                (None, _) if side.fields.is_alias() => return Ok(Some(all)),
                _ => is_exact = false,
            }
        }
        if let Some(labels) = &mask.labels {
            let tally = self.tally(lone.key.at(Tier::ByLabel))?;
            is_exact &= tally.is_some() && lone.side.is_none();
            if let Some(tally) = tally {
                let (mut rest, mut sum) = (Cursor(&tally), 0u64);
                for &(_, is_wanted) in labels {
                    let count = rest.u64()?;
                    sum = sum.saturating_add(if is_wanted == Some(false) { 0 } else { count });
                    is_exact &= is_wanted.is_some() || count == 0;
                }
                most = most.min(sum);
            }
        }
        Ok(Some(match (is_exact, mask.is_within_tallies) {
            (true, _) => most..=most,
            (false, true) => 0..=most,
            (false, false) => all,
        }))
    }

    fn tally(&mut self, key: Key) -> Result<Option<Vec<u8>>> {
        (self.fetched.has(key) && self.has(key)).then(|| self.open(key)).transpose()
    }
}
