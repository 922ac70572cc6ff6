//! A tail's rows and recipes.

use std::ops::Range;

use super::TailReader;
use crate::budget::Pace;
use crate::codec::corrupt;
use crate::recipe::{Owner, Run, parts_of};
use crate::row::Row;
use crate::search::{Gate, Opened, Rows};
use crate::{Io, Result};

impl<I: Io> TailReader<'_, I> {
    /// The numbers of the spans in some rows.
    fn spans_in(&self, rows: &Range<u32>) -> &[u32] {
        &self.order[rows.start as usize..rows.end as usize]
    }
}

impl<I: Io> Rows for TailReader<'_, I> {
    async fn scope(&self, gate: &Gate<'_>) -> Result<Vec<Range<u32>>> {
        let tail = self.tail();
        let (order, spans) = (&self.order, &tail.spans);
        let Range { start: mut first, mut end } = tail.within(order, &gate.times);
        if let Some(trace) = gate.filter.trace {
            let is_other = |&&span: &&u32| spans[span as usize].key.trace != trace;
            first += order[first..end].iter().take_while(is_other).count();
            end -= order[first..end].iter().rev().take_while(is_other).count();
        }
        Ok(Some(first as u32..end as u32).into_iter().filter(|rows| !rows.is_empty()).collect())
    }

    async fn origins_of(&self, rows: Range<u32>) -> Result<Vec<u32>> {
        let tail = self.tail();
        Ok(self.spans_in(&rows).iter().map(|&span| tail.spans[span as usize].origin).collect())
    }

    async fn visit_rows(&self, rows: &[u32], mut each: impl FnMut(u32, &Row) + Send) -> Result<()> {
        let tail = self.tail();
        rows.iter().for_each(|&row| each(row, &tail.row(self.order[row as usize], self.saved)));
        Ok(())
    }

    async fn visit_recipes(
        &self,
        owners: &[Owner],
        mut each: impl FnMut(usize, usize, &[Run]) -> Result<()> + Send,
    ) -> Result<()> {
        let mut pace = Pace::default();
        for (index, &owner) in owners.iter().enumerate() {
            let (Owner::Span(number) | Owner::Origin(number)) = owner;
            if number >= if owner == Owner::Span(number) { self.rows() } else { self.origins() } {
                return Err(corrupt("a place is of another source"));
            }
            let (mut first, mut is_last) = (0, false);
            while !is_last {
                let len = self.with(|tail| {
                    let runs;
                    (runs, is_last) = parts_of(&tail.recipe(owner)[first..]).next().expect("a recipe has a part");
                    each(index, first, runs).map(|()| runs.len())
                })?;
                first += len;
                pace.spent(200 + 40 * len).await;
            }
        }
        Ok(())
    }
}
