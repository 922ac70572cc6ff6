//! A tail's columns.

use super::{STRETCH, TailReader};
use crate::budget::Pace;
use crate::call::CallEntry;
use crate::column::Intrinsic;
use crate::search::{Bits, Columns, Opened};
use crate::{Io, Result};

impl<I: Io> Columns for TailReader<'_, I> {
    fn has_column(&self, field: Intrinsic) -> bool {
        matches!(field, Intrinsic::Call(_))
    }

    async fn unkept_calls(&self, rows: &Bits) -> Result<Bits> {
        let (mut unkept, mut pace) = (Bits::with_size(self.rows()), Pace::default());
        for first in (0..self.rows()).step_by(STRETCH) {
            self.with(|tail| {
                let is_unkept =
                    |row: u32| tail.spans[self.order[row as usize] as usize].call.code == CallEntry::NOT_KEPT;
                rows.each_in(first..self.rows().min(first + STRETCH as u32), |row| {
                    _ = is_unkept(row) && unkept.insert(row)
                });
            });
            pace.spent(10 * STRETCH).await;
        }
        Ok(unkept)
    }
}
