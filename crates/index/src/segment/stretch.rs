//! The ranges of start times that a segment occupies.
//!
//! A span without a start time, or from a wrong clock, widens the least or the greatest start by decades. So the record
//! also names the few gaps that matter: those that are long for their distance from the bulk of the spans. The longest
//! gaps would not do, since they may all lie between wild times.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Segment;

const MOST_GAPS: usize = 7;
/// A gap counts as at least this far from the median, in nanoseconds, so that a steady stream of spans has none.
const NEAREST: u64 = 10_000_000_000;
/// A gap must be at least so many sixteenths of that distance.
const LEAST_SIXTEENTHS: u128 = 4;

/// Start times from `first` to `last`, with so many distinct fingerprints.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub first: u64,
    pub last: u64,
    pub keys: u32,
}

/// Divides `count` start times, which are in order.
pub(super) fn stretches(count: usize, start: impl Fn(usize) -> u64) -> Vec<Stretch> {
    if count == 0 {
        return Vec::new();
    }
    let (median, mut gaps) = (start(count / 2), Vec::new());
    for at in 1..count {
        let (before, after) = (start(at - 1), start(at));
        let distance = u128::from(median.abs_diff(before).min(median.abs_diff(after)).max(NEAREST));
        let length = 16 * u128::from(after - before);
        // Each such gap adds a quarter to the distance, so there are two hundred at most.
        if length >= LEAST_SIXTEENTHS * distance {
            gaps.push((Reverse(length / distance), at));
        }
    }
    gaps.sort_unstable();
    let mut bounds: Vec<_> = gaps.iter().take(MOST_GAPS).map(|&(_, at)| at).chain([0, count]).collect();
    bounds.sort_unstable();
    let stretch = |at: &[usize]| Stretch { first: start(at[0]), last: start(at[1] - 1), keys: (at[1] - at[0]) as u32 };
    bounds.windows(2).map(stretch).collect()
}

impl Segment {
    /// Ranges, in order, within which all of its spans start.
    pub fn starts(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        let whole = self.stretches.is_empty().then_some(self.first_start..=self.last_start);
        self.stretches.iter().map(|stretch| stretch.first..=stretch.last).chain(whole)
    }

    /// The length of the range that has the most spans, which wild times don't widen.
    pub fn bulk_length(&self) -> u64 {
        let fullest = self.stretches.iter().max_by_key(|stretch| stretch.keys);
        fullest.map_or(self.last_start.saturating_sub(self.first_start), |stretch| stretch.last - stretch.first)
    }

    /// False only if none of its spans starts within these times.
    pub fn may_start_within(&self, times: &RangeInclusive<u64>) -> bool {
        self.starts().any(|own| own.start().max(times.start()) <= own.end().min(times.end()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;
    const NOW: u64 = 1_800_000_000 * SECOND;

    /// A minute of spans, and some others.
    fn divided(others: impl IntoIterator<Item = u64>) -> Vec<Stretch> {
        let mut starts: Vec<u64> = (0..6_000).map(|at| NOW + at * SECOND / 100).chain(others).collect();
        starts.sort_unstable();
        let stretches = stretches(starts.len(), |at| starts[at]);
        assert!(starts.iter().all(|start| stretches.iter().any(|it| (it.first..=it.last).contains(start))));
        assert_eq!(stretches.iter().map(|stretch| stretch.keys as usize).sum::<usize>(), starts.len());
        stretches
    }

    #[test]
    fn the_bulk_is_told_from_wild_times_however_they_are_spread() {
        let bulk = divided([]);
        assert_eq!(bulk.len(), 1);
        let garbage = Vec::from_iter((0..500u64).map(|at| xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes())));
        let doubling = Vec::from_iter((10..33).map(|power| NOW + (SECOND << power)));
        for wild in [vec![0, 0], vec![u64::MAX], vec![0, NOW - 3 * 3_600 * SECOND, 2 * NOW], garbage, doubling] {
            let stretches = divided(wild);
            assert!(stretches.len() <= MOST_GAPS + 1 && stretches.contains(&bulk[0]), "{stretches:?}");
        }
    }
}
