//! What is measured of a field's integers and doubles. Nothing is rounded before the end, so the order of adding doesn't matter.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tidewrack_spans::SpanKey;
use tidewrack_spans::query::{Having, SpanField, Statistic};
use tidewrack_spans::text::Number;

use crate::codec::{Cursor, put_len, put_varint};
use crate::column::tokens;
use crate::{Result, Sum};

/// A number in a form that sorts: the double that is nearest to it, and how far an integer of over 53 bits is from that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sortable {
    /// The double's bits, changed so that they sort as it does.
    pub nearest: u64,
    /// At most [`Sortable::MOST_REST`] either way.
    pub rest: i16,
}

impl Sortable {
    /// An integer of 64 bits is no further from its nearest double.
    pub const MOST_REST: i16 = 512;

    /// `None` for NaN. Zero has no sign.
    #[inline]
    pub(crate) fn of(number: Number) -> Option<Sortable> {
        let (nearest, rest) = match number {
            Number::Int(int) if int.unsigned_abs() <= 1 << 53 => (int as f64, 0),
            Number::Int(int) => (int as f64, (i128::from(int) - int as f64 as i128) as i16),
            Number::Double(double) if double.is_nan() => return None,
            Number::Double(double) => (double + 0.0, 0),
        };
        let bits = nearest.to_bits();
        Some(Sortable { nearest: if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }, rest })
    }

    /// The same for a double that has no sign.
    #[inline]
    fn of_unsigned(double: f64) -> Sortable {
        Sortable { nearest: double.to_bits() | 1 << 63, rest: 0 }
    }

    #[inline]
    fn write(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.nearest.to_le_bytes());
        out.extend_from_slice(&self.rest.to_le_bytes());
    }

    #[inline]
    fn read(bytes: &mut Cursor) -> Result<Sortable> {
        Ok(Sortable { nearest: u64::from_le_bytes(bytes.array()?), rest: i16::from_le_bytes(bytes.array()?) })
    }

    fn double(self) -> f64 {
        f64::from_bits(if self.nearest >> 63 == 1 { self.nearest ^ 1 << 63 } else { !self.nearest })
    }
}

/// Numbers in no order, for finding one by its rank.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberList {
    /// [`Sortable::nearest`] of each.
    #[serde(with = "words")]
    pub nearest: Vec<u64>,
    /// Those again that have a rest.
    pub inexact: Vec<Sortable>,
}

/// Serializes words as bytes. As varints they would be longer, and take most of a percentile's time.
mod words {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(words: &[u64], out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(Vec::from_iter(words.iter().map(|word| word.to_le_bytes())).as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u64>, D::Error> {
        Ok(<&[u8]>::deserialize(from)?.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }
}

impl NumberList {
    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        size_of_val(&self.nearest[..]) + size_of_val(&self.inexact[..])
    }

    /// Adds the numbers of another.
    pub fn add(&mut self, other: &NumberList) {
        self.nearest.extend_from_slice(&other.nearest);
        self.inexact.extend_from_slice(&other.inexact);
    }

    /// The one that would have so many before it, if they were sorted.
    pub(crate) fn nth(&self, before: usize) -> Option<Sortable> {
        let mut all = self.nearest.clone();
        let nearest = (before < all.len()).then(|| *all.select_nth_unstable(before).1)?;
        let mut rests = Vec::from_iter(self.inexact.iter().filter(|it| it.nearest == nearest).map(|it| it.rest));
        rests.resize(all.iter().filter(|&&it| it == nearest).count(), 0);
        let lesser = all.iter().filter(|&&it| it < nearest).count();
        Some(Sortable { nearest, rest: *rests.select_nth_unstable(before - lesser).1 })
    }

    /// Takes up to so many bytes out of each of its lists. The parts mean something only once they are added up again.
    pub(crate) fn split_off(&mut self, bytes: usize) -> NumberList {
        fn last<T>(items: &mut Vec<T>, bytes: usize) -> Vec<T> {
            items.split_off(items.len().saturating_sub(bytes.div_ceil(size_of::<T>())))
        }
        NumberList { nearest: last(&mut self.nearest, bytes), inexact: last(&mut self.inexact, bytes) }
    }
}

/// What is known of some numbers. NaN is none.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers {
    /// How many they are.
    pub count: u64,
    /// Their sum.
    pub sum: Sum,
    least: Sortable,
    most: Sortable,
    /// All of them, if that was asked for.
    pub list: NumberList,
}

impl Default for Numbers {
    fn default() -> Self {
        let [least, most] = [u64::MAX, 0].map(|nearest| Sortable { nearest, rest: 0 });
        Numbers { count: 0, sum: Sum::default(), least, most, list: NumberList::default() }
    }
}

impl Numbers {
    /// Those of some cells of [`tokens`]. Which have any can't be predicted, so it takes no branch on that.
    pub(crate) fn of_tokens(cells: &[u32], is_listed: bool) -> Numbers {
        let (mut count, mut total, mut below_least, mut most) = (0, 0, u32::MAX, 0);
        for &cell in cells {
            (count, total) = (count + u32::from(cell > 0), total + u64::from(cell));
            (below_least, most) = (below_least.min(cell.wrapping_sub(1)), most.max(cell));
        }
        let sortable = |cell| tokens(cell).and_then(Sortable::of);
        let Some((least, most)) = sortable(below_least.wrapping_add(1)).zip(sortable(most)) else {
            return Numbers::default();
        };
        let mut numbers = Numbers { count: count.into(), least, most, ..Numbers::default() };
        numbers.sum.push(Number::Int((total - numbers.count) as i64));
        if is_listed {
            let (list, mut kept) = (&mut numbers.list.nearest, 0);
            list.resize(count as usize + 1, 0);
            for &cell in cells {
                list[kept] = Sortable::of_unsigned(cell.wrapping_sub(1).into()).nearest;
                kept += usize::from(cell > 0);
            }
            list.pop();
        }
        numbers
    }

    /// Those of some durations in nanoseconds. Each loop is simple enough for vector instructions.
    pub(crate) fn of_durations(cells: &[u64], is_listed: bool) -> Numbers {
        let mut numbers = Numbers { count: cells.len() as u64, ..Numbers::default() };
        numbers.list.nearest.reserve_exact(if is_listed { cells.len() } else { 0 });
        let mut doubles = [0.0; 128];
        for cells in cells.chunks(doubles.len()) {
            let doubles = &mut doubles[..cells.len()];
            doubles.iter_mut().zip(cells).for_each(|(double, &cell)| *double = SpanField::milliseconds(cell));
            numbers.sum.push_durations(doubles);
            let [least, most] = extremes(doubles).map(Sortable::of_unsigned);
            (numbers.least, numbers.most) = (numbers.least.min(least), numbers.most.max(most));
            if is_listed {
                numbers.list.nearest.extend(doubles.iter().map(|&double| Sortable::of_unsigned(double).nearest));
            }
        }
        numbers
    }

    /// Adds a number.
    #[inline(always)]
    pub fn push(&mut self, number: Number, is_listed: bool) {
        let Some(sortable) = Sortable::of(number) else { return };
        self.count += 1;
        self.sum.push(number);
        if sortable.nearest <= self.least.nearest || sortable.nearest >= self.most.nearest {
            (self.least, self.most) = (self.least.min(sortable), self.most.max(sortable));
        }
        if is_listed {
            self.list.nearest.push(sortable.nearest);
            if sortable.rest != 0 {
                self.list.inexact.push(sortable);
            }
        }
    }

    /// Adds other numbers.
    pub fn add(&mut self, other: &Numbers) {
        self.count += other.count;
        self.sum.add(&other.sum);
        (self.least, self.most) = (self.least.min(other.least), self.most.max(other.most));
        self.list.add(&other.list);
    }

    #[inline]
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        put_varint(out, self.count);
        if self.count > 0 {
            self.sum.write(out);
            [self.least, self.most].into_iter().for_each(|it| it.write(out));
        }
        put_len(out, self.list.nearest.len());
        out.extend(self.list.nearest.iter().flat_map(|word| word.to_le_bytes()));
        put_len(out, self.list.inexact.len());
        self.list.inexact.iter().for_each(|it| it.write(out));
    }

    #[inline]
    pub(crate) fn read(bytes: &mut Cursor) -> Result<Numbers> {
        let mut numbers = Numbers { count: bytes.u64()?, ..Numbers::default() };
        if numbers.count > 0 {
            (numbers.sum, numbers.least, numbers.most) =
                (Sum::read(bytes)?, Sortable::read(bytes)?, Sortable::read(bytes)?);
        }
        let listed = bytes.count()?;
        numbers.list.nearest.extend(bytes.take(8 * listed)?.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        for _ in 0..bytes.count()? {
            numbers.list.inexact.push(Sortable::read(bytes)?);
        }
        Ok(numbers)
    }

    /// `None` without numbers. For a quantile they must all be in its list.
    pub fn statistic(&self, statistic: Statistic) -> Option<Measured> {
        match statistic {
            _ if self.count == 0 => None,
            Statistic::Sum => Some(self.sum.value()),
            Statistic::Min => self.min(),
            Statistic::Max => self.max(),
            Statistic::Avg => Some(self.sum.mean(self.count)),
            Statistic::Quantile(..) => Some(self.measured(self.list.nth(statistic.place_among(self.count)? as usize)?)),
        }
    }

    pub(crate) fn greatest(&self) -> Option<Sortable> {
        (self.count > 0).then_some(self.most)
    }

    /// The least, if there is any.
    pub fn min(&self) -> Option<Measured> {
        (self.count > 0).then(|| self.measured(self.least))
    }

    /// The greatest, if there is any.
    pub fn max(&self) -> Option<Measured> {
        (self.count > 0).then(|| self.measured(self.most))
    }

    /// One of them. It is an integer if all are, or if no double is equal to it.
    pub fn measured(&self, one: Sortable) -> Measured {
        if self.sum.has_doubles() && one.rest == 0 {
            return Measured::Double(one.double());
        }
        Measured::Int(one.double() as i128 + i128::from(one.rest))
    }
}

/// The least and the greatest of one or more doubles, of which none is NaN.
fn extremes(doubles: &[f64]) -> [f64; 2] {
    let (mut least, mut most) = ([doubles[0]; 4], [doubles[0]; 4]);
    let mut note = |some: &[f64]| {
        for ((least, most), &double) in least.iter_mut().zip(&mut most).zip(some) {
            *least = if *least < double { *least } else { double };
            *most = if *most > double { *most } else { double };
        }
    };
    let (fours, rest) = doubles.as_chunks::<4>();
    fours.iter().for_each(|four| note(four));
    note(rest);
    [least.into_iter().fold(f64::MAX, f64::min), most.into_iter().fold(f64::MIN, f64::max)]
}

/// The value of a measure.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Measured {
    /// An integer.
    Int(i128),
    /// A double.
    Double(f64),
    /// The whole part of a sum that is too large for a double.
    Huge(num_bigint::BigInt),
    /// A span, which orders nothing. Format 7 added it.
    Span(SpanKey),
}

impl Measured {
    /// As JSON. What is not finite is a string, as in OTLP.
    pub fn to_json(&self) -> String {
        match self {
            Measured::Int(int) => int.to_string(),
            Measured::Huge(int) => int.to_string(),
            Measured::Span(SpanKey { start, trace, span }) => {
                format!(r#"{{"start_time_unix_nano":"{start}","trace_id":"{trace}","span_id":"{span}"}}"#)
            }
            Measured::Double(double) if double.is_finite() => format!("{double:?}"),
            Measured::Double(double) => format!("\"{double}\"").replace("inf", "Infinity"),
        }
    }

    /// The number that a query has typed.
    pub fn typed(number: &str) -> Measured {
        number.parse().map_or_else(|_| Measured::Double(number.parse().unwrap_or(f64::NAN)), Measured::Int)
    }

    /// Whether it meets a `HAVING` whose number is `typed`. NaN meets none.
    pub fn meets(&self, having: &Having, typed: &Measured) -> bool {
        !matches!(self, Measured::Double(double) if double.is_nan()) && having.accepts(self.compare(typed))
    }

    /// The exact order of the numbers, with NaN below all.
    pub fn compare(&self, other: &Measured) -> Ordering {
        // The nearest double, and what tells apart the numbers that share it.
        let parts = |number: &Measured| match number {
            Measured::Int(int) => (*int as f64, int - *int as f64 as i128),
            Measured::Double(double) if double.is_nan() => (f64::NEG_INFINITY, -1),
            Measured::Double(double) => (double + 0.0, 0),
            Measured::Huge(int) if int.sign() == num_bigint::Sign::Minus => (f64::MIN, -1),
            Measured::Huge(_) => (f64::MAX, 1),
            Measured::Span(_) => (f64::NEG_INFINITY, -1),
        };
        match (self, other) {
            (Measured::Int(a), Measured::Int(b)) => a.cmp(b),
            (Measured::Double(a), Measured::Double(b)) if let Some(order) = a.partial_cmp(b) => order,
            (Measured::Huge(a), Measured::Huge(b)) => a.cmp(b),
            _ => {
                let (a, b) = (parts(self), parts(other));
                a.0.total_cmp(&b.0).then(a.1.cmp(&b.1))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::column::milliseconds;

    /// Equal sums may be held in different ways, so they are compared by taking each number off again.
    fn check(mut found: Numbers, each: impl Iterator<Item = Number>, is_listed: bool) {
        let mut expected = Numbers::default();
        for number in each {
            expected.push(number, is_listed);
            for sum in [&mut found.sum, &mut expected.sum] {
                sum.push(match number {
                    Number::Int(int) => Number::Int(-int),
                    Number::Double(double) => Number::Double(-double),
                });
            }
        }
        assert_eq!(std::mem::take(&mut found.sum).value(), std::mem::take(&mut expected.sum).value());
        assert_eq!(found, expected);
    }

    proptest! {
        #[test]
        fn a_column_gives_what_its_numbers_give_one_by_one(
            cells in vec((prop_oneof![any::<u64>(), Just(u64::MAX)], 0..=64_u32), 0..300),
            (widest, is_listed) in (0..=64_u32, any::<bool>()),
        ) {
            for bound in [u32::min, u32::max] {
                let cells = Vec::from_iter(cells.iter().map(|&(cell, shift)| cell.unbounded_shr(bound(shift, widest))));
                check(Numbers::of_durations(&cells, is_listed), cells.iter().copied().map(milliseconds), is_listed);
                let cells = Vec::from_iter(cells.iter().map(|cell| (cell >> 32) as u32));
                check(Numbers::of_tokens(&cells, is_listed), cells.iter().copied().filter_map(tokens), is_listed);
            }
        }
    }
}
