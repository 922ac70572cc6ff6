//! What it costs to find out whether a segment holds a span.

use tidewrack_index::{Fingerprint, Keep, Segment, merge, seal};
use tidewrack_spans::otlp::Span;

use crate::corpus::{draft, sealed, spans, tail_of};
use crate::shelf::Shelf;

const NOW: u64 = 1_800_000_000_000_000_000;
const YEAR_2100: u64 = 4_102_444_800_000_000_000;

/// One span for each start, in traces of their own from `trace` on.
fn starting(trace: u64, starts: impl IntoIterator<Item = u64>) -> Vec<Span> {
    spans(starts.into_iter().zip(trace..).map(|(start, trace)| draft(trace, start, Vec::new())).collect())
}

fn fingerprints(spans: &[Span]) -> Vec<Fingerprint> {
    let mut all: Vec<_> = spans.iter().map(|span| Fingerprint::of(&span.key)).collect();
    all.sort();
    all
}

#[test]
fn a_key_costs_one_block_and_a_wild_time_a_few_bytes() {
    // A third of them start at one instant.
    let starts = || (0..60_000).map(|at| NOW + at.max(20_000) * 1_000_000).chain([0, 0, YEAR_2100]);
    let (shelf, held) = (Shelf::default(), starting(0, starts()));
    let (timely, wild) = held.split_at(60_000);
    let half = |half| Vec::from_iter(timely.iter().skip(half).step_by(2).cloned());
    let inputs = [half(0), half(1), wild.to_vec()].map(|batch| sealed(&shelf, batch, 1));
    let segment =
        shelf.run(merge(&shelf, &inputs, &Keep::default(), &mut shelf.output())).unwrap().segments.remove(0).0;
    shelf.limit_memory(192 << 10);
    let ask = |spans: &[Span]| {
        shelf.cache_only(None);
        let (suspects, cost) = shelf.measure(segment.suspects(&shelf, &fingerprints(spans)));
        (suspects.unwrap().len(), cost.bytes)
    };
    let stored = segment.fingerprint_ranges().map(|range| range.end - range.start).sum();
    assert_eq!((ask(&held), ask(&starting(1 << 20, starts())).0), ((held.len(), stored), 0));
    for (start, most) in
        [(NOW + 20_000_000_000, 5_000), (NOW + 50_000_000_001, 5_000), (0, 8), (YEAR_2100, 4), (2 * NOW, 0), (1, 0)]
    {
        let (suspects, bytes) = ask(&starting(1 << 20, [start]));
        assert!(suspects == 0 && bytes <= most, "{start}: {bytes} bytes");
    }
    assert!(!segment.may_start_within(&(NOW + 60_000_000_000..=YEAR_2100 - 1)));
}

#[test]
fn spans_that_are_ahead_of_the_clock_are_sealed_apart() {
    let (shelf, keep) = (Shelf::default(), Keep { ahead_after: NOW, ..Keep::default() });
    let (tail, _) = tail_of(&shelf, &[starting(0, [0, YEAR_2100, NOW, NOW + 1])]);
    let written = shelf.run(seal(&tail, &[1], &keep, &mut shelf.output())).unwrap();
    let segments: Vec<Segment> = written.segments.into_iter().map(|(segment, _)| segment).collect();
    let merged = shelf.run(merge(&shelf, &segments[1..], &keep, &mut shelf.output())).unwrap().segments.remove(0).0;
    let summary = [&segments[0], &segments[1], &merged].map(|it| (it.first_start, it.last_start, it.is_ahead));
    assert_eq!(summary, [(0, NOW, false), (NOW + 1, YEAR_2100, true), (NOW + 1, YEAR_2100, true)]);
}

#[test]
fn spans_that_lie_far_from_the_bulk_are_sealed_apart_unless_they_last_until_it() {
    const HOUR: u64 = 3_600_000_000_000;
    let summary = |batch: Vec<Span>| {
        let shelf = Shelf::default();
        let (tail, _) = tail_of(&shelf, &[batch]);
        let written = shelf.run(seal(&tail, &[1], &Keep::default(), &mut shelf.output())).unwrap();
        Vec::from_iter(written.segments.iter().map(|(it, _)| (it.spans, it.first_start, it.last_start, it.is_ahead)))
    };
    let mut long = draft(500, NOW - 2 * HOUR, Vec::new());
    long.end_time_unix_nano = NOW;
    let odd = [NOW - 6 * HOUR, NOW - HOUR, NOW + 24 * HOUR];
    let live = [starting(0, (NOW..NOW + 100).chain(odd)), spans(vec![long])].concat();
    assert_eq!(summary(live), [(101, NOW - 2 * HOUR, NOW + 99, false), (3, odd[0], odd[2], true)]);
    // A backfill in no order has no bulk to keep narrow, and a few spans are not worth two segments.
    assert_eq!(summary(starting(0, (0..100).map(|hours| NOW - hours * HOUR))).len(), 1);
    assert_eq!(summary(starting(0, (NOW..NOW + 20).chain(odd))).len(), 1);
}
