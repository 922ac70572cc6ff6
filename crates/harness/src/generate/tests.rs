use std::collections::HashSet;

use prost::Message;

use super::*;
use crate::otlp::{self, Record, Request};

fn keys(records: &[Record]) -> Vec<(u64, Vec<u8>)> {
    records.iter().map(|record| (record.span.end_time_unix_nano, record.span.span_id.clone())).collect()
}

#[test]
fn a_stream_is_its_traces_in_order_of_end() {
    let model = Model::typical(7);
    let batch = Stream::new(model, 3).batch(20_000_000, u64::MAX);
    let traces = (0..model.traces_before(batch.ends.end)).map(|number| Trace::new(model, 3, number));
    let mut expected: Vec<Record> = traces.flat_map(|trace| trace.before(batch.ends.end)).collect();
    expected.sort_by_key(|record| record.span.end_time_unix_nano);
    assert!(batch.spans == expected);
    let recent: HashSet<_> = batch.spans.iter().rev().take(40).map(|record| &record.span.trace_id).collect();
    assert!(recent.len() > 10, "traces are interleaved");
}

#[test]
fn a_stream_resumes_and_splits_into_lanes() {
    let model = Model::typical(8);
    let mut stream = Stream::new(model, 0);
    let cut = stream.batch(10_000_000, u64::MAX).ends.end;
    let rest = stream.batch(5_000_000, u64::MAX);
    assert!(Stream::new(model, 0).from(cut).batch(5_000_000, u64::MAX).spans == rest.spans);
    let lane = |lane| keys(&Stream::lane(model, 0, lane, 3).from(cut).batch(u64::MAX, rest.ends.end).spans);
    let mut joined: Vec<_> = (0..3).flat_map(lane).collect();
    joined.sort();
    assert_eq!(joined, keys(&rest.spans));
}

#[test]
fn the_root_comes_last_and_covers_the_trace() {
    let spans: Vec<_> = Trace::new(Model::typical(1), 0, 5).map(|record| record.span).collect();
    let (root, children) = spans.split_last().unwrap();
    assert!(root.parent_span_id.is_empty() && !children.is_empty());
    for child in children {
        assert_eq!(child.parent_span_id, root.span_id);
        assert!(root.start_time_unix_nano < child.start_time_unix_nano);
        assert!(child.end_time_unix_nano < root.end_time_unix_nano);
    }
}

#[test]
fn spans_have_the_size_that_was_asked_for() {
    for span_size in [4_000, 50_000] {
        let model = Model { span_size, ..Model::typical(4) };
        let size: crate::corpus::Size =
            (0..600).map(|number| crate::corpus::Size::of(&Vec::from_iter(Trace::new(model, 0, number)))).sum();
        assert!((size.bytes / size.spans).abs_diff(span_size) < span_size / 6, "{size:?}");
    }
}

#[test]
fn requests_decode_to_their_spans() {
    let spans = Stream::new(Model::typical(2), 1).batch(2_000_000, u64::MAX).spans;
    assert!(otlp::to_records(Request::decode(&otlp::encode(&spans)[..]).unwrap()) == spans);
}

#[test]
fn repetition_decides_how_much_is_distinct() {
    // Long-range zstd sees through re-sent history, though not through a change of escaping.
    let compressed_share = |repetition| {
        let model = Model { repetition, ..Model::typical(3) };
        let spans: Vec<Record> = (0..20).flat_map(|number| Trace::new(model, 0, number)).collect();
        let body = otlp::encode(&spans);
        zstd::bulk::compress(&body, 3).unwrap().len() as f64 / body.len() as f64
    };
    let (typical, unrepeated) = (compressed_share(1.0), compressed_share(0.0));
    assert!((0.03..0.12).contains(&typical), "{typical}");
    assert!((0.25..0.45).contains(&unrepeated), "{unrepeated}");
}

#[test]
fn second_copies_come_later_with_other_text_and_change_no_other_span() {
    let (plain, revised) = (Model::typical(3), Model { replaced: 0.2, ..Model::typical(3) });
    let mut copies = 0;
    for number in 0..20 {
        let mut spans: Vec<_> = Trace::new(revised, 0, number).map(|record| record.span).collect();
        assert!(spans.is_sorted_by_key(|span| span.end_time_unix_nano));
        for (original, (end, again)) in Trace::new(plain, 0, number).zip(Trace::new(revised, 0, number).ends()) {
            let versions: Vec<_> = spans.extract_if(.., |span| span.span_id == original.span.span_id).collect();
            assert!(versions.iter().map(|span| span.end_time_unix_nano).eq([end].into_iter().chain(again)));
            assert_eq!(versions[0], original.span);
            assert!(versions[1..].iter().all(|copy| copy.attributes != original.span.attributes));
            copies += versions.len() - 1;
        }
        assert_eq!(spans, []);
    }
    assert!((30..90).contains(&copies), "{copies}");
}
