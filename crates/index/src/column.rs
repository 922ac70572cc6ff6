//! What some rows have in a field that a source can tell without reading their spans.

use tidewrack_spans::query::{CallField, Fields, SpanField};
use tidewrack_spans::text::Number;

use crate::budget::{Claim, Pace};
use crate::codec::utf8;
use crate::names::{NameList, Names};
use crate::row::Row;
use crate::search::{Columns, RowTraces, Rows};
use crate::{Dimension, Result};

/// So many rows are visited between two chances to pause.
const STEP: usize = 4096;

/// A field of which a span has at most one value, and which sources keep.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Intrinsic {
    Name,
    Service,
    Span(SpanField),
    /// Only for rows that are not among the [`Columns::unkept_calls`].
    Call(CallField),
}

impl Intrinsic {
    pub fn of_dimension(dimension: &Dimension) -> Option<Intrinsic> {
        match dimension {
            Dimension::Service => Some(Intrinsic::Service),
            Dimension::Name => Some(Intrinsic::Name),
            Dimension::Time(_) => None,
            Dimension::Fields(fields) => Intrinsic::of(fields),
        }
    }

    pub fn of(fields: &Fields) -> Option<Intrinsic> {
        fields.span_field().map(Intrinsic::Span).or_else(|| fields.call_field().map(Intrinsic::Call))
    }
}

/// An item for each of the rows that it was read for.
#[derive(Debug)]
pub(crate) enum Column {
    /// 0 for no value, or else one more than the number of its text. A text may have several numbers.
    Texts(Vec<u32>, NameList),
    /// See [`tokens`].
    Tokens(Vec<u32>),
    /// See [`milliseconds`].
    Durations(Vec<u64>),
}

#[inline]
pub(crate) fn tokens(item: u32) -> Option<Number> {
    item.checked_sub(1).map(|tokens| Number::Int(tokens.into()))
}

#[inline]
pub(crate) fn milliseconds(nanoseconds: u64) -> Number {
    Number::Double(SpanField::milliseconds(nanoseconds))
}

impl Column {
    /// [`Columns::column`], from the rows themselves.
    pub async fn of_rows<R: Columns + ?Sized>(
        reader: &R,
        rows: &[u32],
        field: Intrinsic,
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<Column> {
        if field == Intrinsic::Span(SpanField::TraceId) {
            return Column::of_traces(reader, rows, claim).await;
        }
        let (mut items, mut durations, mut texts) = (Vec::new(), Vec::new(), Names::default());
        let (mut pace, mut covered, mut last) = (Pace::default(), Ok(()), None);
        for rows in rows.chunks(STEP) {
            let mut nanos = 100 * rows.len();
            let mut item = |text: &str| {
                nanos += text.len() / 4;
                let known = texts.find(text).or_else(|| {
                    // The first text is allocated to fit. After it the list is copied as it doubles.
                    let copied = if texts.list.len() == 1 { 2 * texts.list.bytes() } else { 0 };
                    let own = if texts.list.len() == 0 { text.len() } else { 3 * text.len() };
                    covered = covered.clone().and_then(|()| claim.grow(copied + own + 80));
                    covered.is_ok().then(|| texts.push(text))
                });
                known.map_or(0, |number| number + 1)
            };
            let add = |_, row: &Row| {
                let tokens = row.call.map_or([0; 2], |call| call.tokens);
                let named = |is_tool| row.call.filter(|call| call.is_tool == is_tool && !call.name.is_empty());
                items.push(match field {
                    Intrinsic::Name => item(row.name),
                    Intrinsic::Service => {
                        let known = last.filter(|&(origin, _)| origin == row.origin);
                        last.insert(known.unwrap_or_else(|| (row.origin, item(row.service)))).1
                    }
                    Intrinsic::Span(SpanField::Duration) => {
                        return durations.push(row.end.saturating_sub(row.key.start));
                    }
                    Intrinsic::Span(field) => item(&field.of(row.header()).value().to_text()),
                    Intrinsic::Call(CallField::Model) => named(false).map_or(0, |call| item(call.name)),
                    Intrinsic::Call(CallField::Tool) => named(true).map_or(0, |call| item(call.name)),
                    Intrinsic::Call(CallField::InputTokens) => tokens[0],
                    Intrinsic::Call(CallField::OutputTokens) => tokens[1],
                });
            };
            reader.visit_rows(rows, add).await?;
            covered.clone()?;
            pace.spent(nanos).await;
        }
        Ok(match field {
            Intrinsic::Span(SpanField::Duration) => Column::Durations(durations),
            Intrinsic::Call(CallField::InputTokens | CallField::OutputTokens) => Column::Tokens(items),
            _ => Column::Texts(items, texts.list),
        })
    }

    async fn of_traces<R: Columns + ?Sized>(reader: &R, rows: &[u32], claim: &mut Claim<'_, R::Io>) -> Result<Column> {
        let RowTraces { mut numbers, ids } = RowTraces::read(reader, rows, claim).await?;
        claim.grow(100 * ids.len())?;
        let (mut texts, mut pace) = (NameList::default(), Pace::default());
        for trace in ids {
            texts.push(utf8(&trace.hex())?);
            pace.spent(30).await;
        }
        numbers.iter_mut().for_each(|number| *number += 1);
        Ok(Column::Texts(numbers, texts))
    }
}

/// [`Columns::starts`], from the rows themselves.
pub(crate) async fn starts_of_rows(reader: &(impl Rows + ?Sized), rows: &[u32]) -> Result<Vec<u64>> {
    let (mut starts, mut pace) = (Vec::with_capacity(rows.len()), Pace::default());
    for rows in rows.chunks(STEP) {
        reader.visit_keys(rows, |_, key| starts.push(key.start)).await?;
        pace.spent(30 * rows.len()).await;
    }
    Ok(starts)
}

/// How many of some rows start in each interval of time that has any, after that interval's start. Rows are in order of time.
#[derive(Debug)]
pub(crate) struct Buckets {
    interval: u64,
    pub runs: Vec<(u64, usize)>,
}

impl Buckets {
    pub fn new(interval: u64) -> Buckets {
        Buckets { interval: interval.max(1), runs: Vec::new() }
    }

    pub fn are_together(&self, first: u64, last: u64) -> bool {
        first / self.interval == last / self.interval
    }

    #[inline]
    pub fn add(&mut self, start: u64, rows: usize) {
        match self.runs.last_mut() {
            Some((bucket, count)) if start.wrapping_sub(*bucket) < self.interval => *count += rows,
            _ => self.runs.push((start - start % self.interval, rows)),
        }
    }

    /// [`Columns::buckets`], from the rows themselves.
    pub async fn of_rows(reader: &(impl Rows + ?Sized), rows: &[u32], interval: u64) -> Result<Buckets> {
        let (mut buckets, mut pace) = (Buckets::new(interval), Pace::default());
        for rows in rows.chunks(STEP) {
            reader.visit_rows(rows, |_, row: &Row| buckets.add(row.key.start, 1)).await?;
            pace.spent(30 * rows.len()).await;
        }
        Ok(buckets)
    }
}
