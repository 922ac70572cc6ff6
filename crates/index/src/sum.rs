//! Sums of integers and doubles that neither overflow nor round, so the order of adding doesn't matter.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};
use tidewrack_spans::text::Number;

use crate::codec::{Cursor, put_bytes, put_varint};
use crate::{Measured, Result};

/// Every finite double is a multiple of two to minus this power.
const SCALE: u32 = 1074;
/// Most are a multiple of two to minus this one, as all durations are, and are added without allocating.
const USUAL_SCALE: u32 = 72;

/// The sum of some numbers. NaN is none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    integers: i128,
    /// The finite doubles, scaled up: those that fit with the usual scale, and the others.
    usual: i128,
    others: Option<Box<BigInt>>,
    has_doubles: bool,
    /// Whether there was a negative infinity, and a positive one.
    infinities: [bool; 2],
}

impl Sum {
    /// Adds a number.
    #[inline(always)]
    pub fn push(&mut self, number: Number) {
        let double = match number {
            Number::Int(int) => return self.integers += i128::from(int),
            Number::Double(double) if double.is_nan() => return,
            Number::Double(double) => double,
        };
        self.has_doubles = true;
        let (exponent, fraction) = (double.abs().to_bits() >> 52, double.to_bits() & ((1 << 52) - 1));
        let (size, shift) = (i128::from(fraction | exponent.min(1) << 52), exponent.saturating_sub(1) as u32);
        let signed = if double < 0.0 { -size } else { size };
        match shift.checked_sub(SCALE - USUAL_SCALE) {
            Some(shift) if shift < i128::BITS - 1 - f64::MANTISSA_DIGITS => self.add_usual(signed << shift),
            _ if size == 0 => {}
            _ if double.is_infinite() => self.infinities[usize::from(double > 0.0)] = true,
            _ => self.add_other(signed, shift),
        }
    }

    /// Adds up to 256 values of `@span.duration_ms`.
    ///
    /// Each is a multiple of 2⁻⁷² below 2⁴⁵. So it can be cut into three doubles of 39 bits, whose sums are never rounded.
    pub(crate) fn push_durations(&mut self, durations: &[f64]) {
        assert!(durations.len() <= 256);
        // Adding one of these and taking it off again rounds to a multiple of 2⁶, or of 2⁻³³.
        const ROUNDING: [f64; 2] = [(3_u64 << 57) as f64, (3 << 18) as f64];
        let mut sums = [[0.0; 4]; 3];
        let mut add = |some: &[f64]| {
            for (lane, &duration) in some.iter().enumerate() {
                let high = duration + ROUNDING[0] - ROUNDING[0];
                let middle = duration - high + ROUNDING[1] - ROUNDING[1];
                sums[0][lane] += high;
                sums[1][lane] += middle;
                sums[2][lane] += duration - high - middle;
            }
        };
        let (fours, rest) = durations.as_chunks::<4>();
        fours.iter().for_each(|four| add(four));
        add(rest);
        let [high, middle, low] = sums.map(|lanes| lanes.into_iter().sum::<f64>());
        self.push(Number::Double(high));
        let scaled =
            |part: f64, scale: u32| i128::from((part * (1_u128 << scale) as f64) as i64) << (USUAL_SCALE - scale);
        self.add_usual(scaled(middle, 33) + scaled(low, USUAL_SCALE));
    }

    #[inline]
    fn add_usual(&mut self, scaled: i128) {
        match self.usual.checked_add(scaled) {
            Some(sum) => self.usual = sum,
            None => self.add_other(scaled, SCALE - USUAL_SCALE),
        }
    }

    #[cold]
    fn add_other(&mut self, signed: i128, shift: u32) {
        **self.others.get_or_insert_default() += BigInt::from(signed) << shift;
    }

    /// Adds another sum.
    pub fn add(&mut self, other: &Sum) {
        self.integers += other.integers;
        self.add_usual(other.usual);
        if let Some(more) = &other.others {
            **self.others.get_or_insert_default() += &**more;
        }
        self.has_doubles |= other.has_doubles;
        self.infinities = [0, 1].map(|sign| self.infinities[sign] || other.infinities[sign]);
    }

    /// Writes which of its parts it has, and then those.
    #[inline]
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        let (small, [below, above]) = (u64::try_from(self.integers).ok(), self.infinities);
        let flags = [small.is_none(), self.usual != 0, self.others.is_some(), self.has_doubles, below, above];
        out.push(flags.iter().rev().fold(0, |byte, &flag| byte << 1 | u8::from(flag)));
        match small {
            Some(small) => put_varint(out, small),
            None => out.extend_from_slice(&self.integers.to_le_bytes()),
        }
        if self.usual != 0 {
            out.extend_from_slice(&self.usual.to_le_bytes());
        }
        self.others.iter().for_each(|others| put_bytes(out, &others.to_signed_bytes_le()));
    }

    #[inline]
    pub(crate) fn read(bytes: &mut Cursor) -> Result<Sum> {
        let byte = bytes.byte()?;
        let [is_large, has_usual, has_others, has_doubles, below, above] =
            std::array::from_fn(|at| byte >> at & 1 == 1);
        let integers = if is_large { i128::from_le_bytes(bytes.array()?) } else { bytes.u64()?.into() };
        let usual = if has_usual { i128::from_le_bytes(bytes.array()?) } else { 0 };
        let others = if has_others { Some(BigInt::from_signed_bytes_le(bytes.bytes()?).into()) } else { None };
        Ok(Sum { integers, usual, others, has_doubles, infinities: [below, above] })
    }

    pub(crate) fn has_doubles(&self) -> bool {
        self.has_doubles
    }

    /// An integer if only those were added or if no double is that large, and else the nearest double.
    pub fn value(&self) -> Measured {
        match self {
            Sum { has_doubles: false, .. } => Measured::Int(self.integers),
            Sum { infinities: [true, true], .. } => Measured::Double(f64::NAN),
            Sum { infinities: [true, false], .. } => Measured::Double(f64::NEG_INFINITY),
            Sum { infinities: [false, true], .. } => Measured::Double(f64::INFINITY),
            Sum { integers: 0, others: None, .. } => {
                Measured::Double(self.usual as f64 / (1_u128 << USUAL_SCALE) as f64)
            }
            _ => self.divided_by(1),
        }
    }

    /// The double that is nearest to the mean of so many numbers, which are at least one.
    pub fn mean(&self, count: u64) -> Measured {
        let scaled = || self.integers.checked_mul(1 << USUAL_SCALE)?.checked_add(self.usual);
        match self {
            _ if self.infinities.contains(&true) => self.value(),
            Sum { has_doubles: false, .. } => Measured::Double(quotient(self.integers, count)),
            _ => match scaled().filter(|_| self.others.is_none()) {
                Some(scaled) => Measured::Double(quotient(scaled, count) / (1_u128 << USUAL_SCALE) as f64),
                None => self.divided_by(count),
            },
        }
    }

    fn divided_by(&self, count: u64) -> Measured {
        let usual = (BigInt::from(self.integers) << USUAL_SCALE) + self.usual;
        // One more bit tells on which side of a half it is, and another that something remains.
        const FINE: u32 = SCALE + 2;
        let twice = ((usual << (SCALE - USUAL_SCALE)) + self.others.as_deref().unwrap_or(&BigInt::ZERO)) << 1_u32;
        let scaled: BigInt = ((&twice / count) << 1_u32) + (twice % count).clamp(BigInt::from(-1), BigInt::from(1));
        let scale = FINE - scaled.trailing_zeros().map_or(FINE, |zeros| FINE.min(zeros as u32));
        // That is its exact decimal form, which the parser rounds correctly.
        let digits = (&scaled >> (FINE - scale)) * BigInt::from(5).pow(scale);
        let nearest = format!("{digits}e-{scale}").parse::<f64>().ok().filter(|nearest| nearest.is_finite());
        nearest.map_or_else(|| Measured::Huge(scaled >> FINE), Measured::Double)
    }

    /// Its [value](Sum::value) as JSON.
    pub fn to_json(&self) -> String {
        self.value().to_json()
    }
}

/// The nearest double to that quotient.
fn quotient(sum: i128, count: u64) -> f64 {
    let shift = sum.unsigned_abs().leading_zeros().min(u128::BITS - 1);
    let (size, count) = (sum.unsigned_abs() << shift, u128::from(count));
    // It has 64 bits or more, so the last can stand for the remainder.
    let rounded = ((size / count) | u128::from(!size.is_multiple_of(count))) as f64;
    rounded / (1_u128 << shift) as f64 * sum.signum() as f64
}

#[cfg(test)]
mod tests {
    use Number::{Double, Int};

    use super::*;

    #[test]
    fn a_mean_is_rounded_once() {
        let mean = |numbers: &[Number]| {
            let mut sum = Sum::default();
            numbers.iter().for_each(|&number| sum.push(number));
            sum.mean(numbers.len() as u64).to_json().parse::<f64>().unwrap()
        };
        for count in 1..50 {
            for double in [0.0, 0.1, -0.7, 1.1e-30, 1.3e40, 5e-324, f64::MAX] {
                assert_eq!(mean(&vec![Double(double); count]), double, "{count}");
            }
            assert_eq!(mean(&vec![Int(1 - (1 << 53)); count]), -9_007_199_254_740_991.0, "{count}");
        }
        assert_eq!(mean(&[Double(5e-324), Double(5e-324), Int(0)]), 5e-324);
        assert_eq!(mean(&[Int(1), Double(0.5), Int(-7)]), -5.5 / 3.0);
    }

    #[test]
    fn nothing_is_lost_on_the_way() {
        let cases: [(&[Number], &str); 10] = [
            (&[Double(1e16); 9], "9e16"),
            (&[Double(0.25), Double(-0.0), Int(2), Double(1e-30), Double(-1e-30)], "2.25"),
            (&[], "0"),
            (&[Int(i64::MAX); 3], "27670116110564327421"),
            (&[Double(0.1); 10], "1.0"),
            (&[Double(1e308), Int(-3), Double(1e308), Double(-1e308), Double(0.5), Double(-1e308)], "-2.5"),
            (&[Double(5e-324), Double(f64::NAN), Double(5e-324)], "1e-323"),
            (&[Double(f64::MAX); 2], &(BigInt::from((1_u64 << 53) - 1) << 972_u32).to_string()),
            (&[Double(f64::NEG_INFINITY), Int(1)], r#""-Infinity""#),
            (&[Double(f64::NEG_INFINITY), Double(f64::INFINITY)], r#""NaN""#),
        ];
        for (numbers, expected) in cases {
            let mut halves = [Sum::default(), Sum::default()];
            numbers.iter().enumerate().for_each(|(at, &number)| halves[at % 2].push(number));
            let [mut sum, other] = halves;
            sum.add(&other);
            assert_eq!(sum.to_json(), expected);
        }
    }
}
