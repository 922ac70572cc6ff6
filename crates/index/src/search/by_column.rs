//! Decides a condition on a `@span` or `@call` field for all rows at once, from its column.

use foldhash::HashMap;
use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::{Inspection, Pacer, SpanField, Test, Tester};
use tidewrack_spans::text::Number;

use super::batches::COLUMN_ROWS;
use super::inspect::Slices;
use super::{Bits, Gate, Reader, Sifted, by_row};
use crate::Result;
use crate::budget::Claim;
use crate::column::{Column, Intrinsic, milliseconds, tokens};

/// The rows that pass, and those that must be read to tell. `None` if it is better to try only the rows that the search comes to.
pub(super) async fn sift<R: Reader>(reader: &R, gate: &Gate<'_>, inspection: &Inspection) -> Result<Option<Sifted>> {
    let test = &inspection.test;
    let is_bound = matches!(test, Test::Compares(_) | Test::Exists);
    let field = match Intrinsic::of(&inspection.fields) {
        Some(Intrinsic::Span(SpanField::Status)) => return by_row::sift_statuses(reader, gate, test).await,
        Some(Intrinsic::Span(SpanField::Duration)) if !is_bound => return Ok(None),
        Some(field) if reader.has_column(field) => field,
        _ => return Ok(None),
    };
    let (mut left, mut admitted) =
        (Bits::of_ranges(&reader.scope(gate).await?, reader.rows()), Bits::with_size(reader.rows()));
    let unknown = if let Intrinsic::Call(_) = field { reader.unkept_calls(&left).await? } else { admitted.clone() };
    left.subtract(&unknown);
    let (mut tester, mut slices, mut first) = (Tester::new(test), Slices::new(reader.io()), 0);
    while let rows = left.some_from(first, COLUMN_ROWS.get())
        && let Some(last) = rows.last()
    {
        first = last + 1;
        let mut claim = Claim::new(reader.io(), 32 * rows.len())?;
        let mut admit = |row: u32, passes: bool| admitted.0[row as usize / 64] |= u64::from(passes) << (row % 64);
        match reader.column(&rows, field, &mut claim).await? {
            Column::Texts(items, texts) => {
                let mut passes = vec![false];
                for text in (0..texts.len()).map(|number| texts.get(number)) {
                    let is_root = field == Intrinsic::Span(SpanField::Root);
                    let value = if is_root { Value::Bool(text == "true") } else { Value::Text { text, at: 0 } };
                    passes.push(tester.accepts(value, &mut slices).await?);
                }
                rows.iter().zip(items).for_each(|(&row, item)| admit(row, passes[item as usize]));
            }
            Column::Durations(items) => {
                let passes = bound(test, u64::MAX, milliseconds);
                rows.iter().zip(items).for_each(|(&row, item)| admit(row, passes(item)));
            }
            Column::Tokens(items) if is_bound => {
                let passes = bound(test, u32::MAX.into(), |count| Number::Int(count as i64));
                let passes = |item: u32| (item > 0) & passes(item.wrapping_sub(1).into());
                rows.iter().zip(items).for_each(|(&row, item)| admit(row, passes(item)));
            }
            Column::Tokens(items) => {
                let mut known = HashMap::default();
                for (&row, item) in rows.iter().zip(items) {
                    if let Some(number) = tokens(item).filter(|_| !known.contains_key(&item)) {
                        known.insert(item, tester.accepts(number.into(), &mut slices).await?);
                        slices.spent(300, 0).await?;
                    }
                    admit(row, known.get(&item) == Some(&true));
                }
            }
        }
        slices.spent(5 * rows.len(), 0).await?;
    }
    Ok(Some(Sifted { admitted, unknown }))
}

/// A quick form of a test that changes its answer at most once as the items rise to `most`.
fn bound(test: &Test, most: u64, number: impl Fn(u64) -> Number) -> impl Fn(u64) -> bool {
    let passes = |item| test.accepts(number(item).into());
    let (at_first, mut low, mut high) = (passes(0), 0, most);
    while low < high {
        let middle = high - (high - low) / 2;
        if passes(middle) == at_first { low = middle } else { high = middle - 1 }
    }
    move |item| (item <= low) == at_first
}
