//! Sums of integers and doubles that neither overflow nor round, so the order of adding doesn't matter.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};
use tidewrack_spans::text::Number;

/// Every finite double is a multiple of two to minus this power.
const SCALE: u32 = 1074;

/// The sum of some numbers. NaN is none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    integers: i128,
    /// The finite doubles, scaled up, if there was any.
    doubles: Option<BigInt>,
    /// Whether there was a negative infinity, and a positive one.
    infinities: [bool; 2],
}

impl Sum {
    /// Adds a number.
    pub fn push(&mut self, number: Number) {
        match number {
            Number::Int(int) => self.integers += i128::from(int),
            Number::Double(double) if double.is_nan() => {}
            Number::Double(double) if double.is_infinite() => self.infinities[usize::from(double > 0.0)] = true,
            Number::Double(double) => {
                let (exponent, fraction) = (double.abs().to_bits() >> 52, double.to_bits() & ((1 << 52) - 1));
                let size = BigInt::from(fraction | exponent.min(1) << 52) << exponent.saturating_sub(1);
                *self.doubles.get_or_insert_default() += if double < 0.0 { -size } else { size };
            }
        }
    }

    /// Adds another sum.
    pub fn add(&mut self, other: &Sum) {
        self.integers += other.integers;
        if let Some(more) = &other.doubles {
            *self.doubles.get_or_insert_default() += more;
        }
        self.infinities = [0, 1].map(|sign| self.infinities[sign] || other.infinities[sign]);
    }

    /// As JSON: an integer if only those were added or if no double is that large, and else the nearest double. What is
    /// not finite is a string, as in OTLP.
    pub fn to_json(&self) -> String {
        match (self.infinities, &self.doubles) {
            ([true, true], _) => r#""NaN""#.into(),
            ([true, false], _) => r#""-Infinity""#.into(),
            ([false, true], _) => r#""Infinity""#.into(),
            (_, None) => self.integers.to_string(),
            (_, Some(doubles)) => {
                let scaled = doubles + (BigInt::from(self.integers) << SCALE);
                // That is its exact decimal form, which the parser rounds correctly.
                let nearest = format!("{}e-{SCALE}", &scaled * BigInt::from(5).pow(SCALE)).parse::<f64>().ok();
                let finite = nearest.filter(|nearest| nearest.is_finite());
                finite.map_or_else(|| (scaled >> SCALE).to_string(), |nearest| format!("{nearest:?}"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use Number::{Double, Int};

    use super::*;

    #[test]
    fn nothing_is_lost_on_the_way() {
        let cases: [(&[Number], &str); 8] = [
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
