//! A segment knows exactly which traces it holds.

use tidewrack_spans::TraceId;

use crate::corpus::{draft, sealed, spans};
use crate::shelf::Shelf;

#[test]
fn a_segment_holds_its_own_traces_and_none_that_only_hash_alike() {
    let (shelf, batch) = (Shelf::default(), spans((0..30_000).map(|at| draft(at, at, Vec::new())).collect()));
    let segment = sealed(&shelf, batch.clone(), 1);
    // About five of these have the same 32-bit hash as one of its own.
    let others: Vec<TraceId> = (100_000..800_000_u128).map(|number| TraceId(number.to_be_bytes())).collect();
    let holds = |traces: &[TraceId]| shelf.run(segment.burial(&shelf, &[], traces)).unwrap().rows.has_deleted();
    assert!(!holds(&others) && !holds(&[]));
    for span in [&batch[0], &batch[17_000], &batch[29_999]] {
        assert!(holds(&[span.key.trace]) && holds(&[&[span.key.trace], &others[..]].concat()));
    }
}
