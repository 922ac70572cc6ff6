//! Spans with odd times are sealed and merged apart. One of them in each segment would have searches by time read every segment.
//! See `journal/odd-times.md`.

use std::ops::RangeInclusive;

/// The bulk's times are judged by about so many spans. Fewer than the second number are not worth a second segment.
const SAMPLE: (usize, usize) = (1024, 64);
/// A time is odd if it lies further from the median than so many nanoseconds, and than so many times the middle half's width.
const FENCE: (u64, u64) = (15 * 60 * 1_000_000_000, 8);

/// The times at which the bulk of some spans end. A span is odd only if it lies wholly outside them, so a long one stays with its trace.
pub(super) fn usual_times(spans: &[u32], end: impl Fn(u32) -> u64) -> RangeInclusive<u64> {
    if spans.len() < SAMPLE.1 {
        return 0..=u64::MAX;
    }
    let mut ends = Vec::from_iter(spans.iter().step_by(spans.len().div_ceil(SAMPLE.0)).map(|&span| end(span)));
    ends.sort_unstable();
    let [low, median, high] = [1, 2, 3].map(|quarter| ends[ends.len() * quarter / 4]);
    let reach = FENCE.0.max((high - low).saturating_mul(FENCE.1));
    median.saturating_sub(reach)..=median.saturating_add(reach)
}
