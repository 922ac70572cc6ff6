//! Long phrases that thousands of spans nearly hold, so that a search rules most of them out together.

use fastrand::Rng;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use tidewrack_index::{Filter, Order, Search, Source};
use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::Query;

use crate::corpus::{attribute, draft, sealed, spans, tail_of, text, with_resource};
use crate::oracle::{Copy, breakdown, check, check_as_cached, everything};
use crate::shelf::Shelf;

fn sentence(word: &str) -> String {
    format!(
        "the deployment pipeline reported that after checking every replica of the billing database the migration runner \
         was {word} able to acquire the advisory lock and continue with the remaining schema changes before the window closed"
    )
}

/// Checks searches against a tail and a segment of some spans, cold and then warm. Each must have a match.
fn check_both(spans: Vec<Span>, searches: &[Search]) {
    let (shelf, copies) = (Shelf::default(), Vec::from_iter(spans.iter().map(|span| Copy::new(span, 1))));
    let (tail, _) = tail_of(&shelf, std::slice::from_ref(&spans));
    let segment = sealed(&shelf, spans, 1);
    for search in searches {
        for source in [Source::Segment(&segment), Source::Tail { tail: &tail, saved: &[1] }] {
            assert!(check(&shelf, source, &copies, search, &everything()) > 0);
            shelf.cache_only(Some((segment.object, 0..segment.object.len)));
            check_as_cached(&shelf, source, &copies, search, &everything());
        }
    }
}

#[test]
fn a_page_that_is_cut_down_to_the_newest_rows_keeps_the_matches_of_a_long_phrase() {
    let mut rng = Rng::with_seed(1);
    let span = |start: u64| {
        let word = if rng.u8(..10) < 6 { sentence("not") } else { ["timeout", "fine", "fine"][rng.usize(..3)].into() };
        let mut span = draft(start / 25, start, vec![text("note", format!("job {start}: {word} done"))]);
        span.end_time_unix_nano += if rng.u8(..20) == 0 { 100 } else { 0 };
        span
    };
    let mut searches = Vec::new();
    for text in [format!("timeo* OR \"{}\"", sentence("not")), format!("don* NOT \"{}\"", sentence("not"))] {
        for order in [Order::Newest, Order::Oldest] {
            let search = Search { order, ..Search::new(Query::parse(&text).unwrap(), 20) };
            searches.push(Search { filter: Filter { min_duration_ns: 50, ..Filter::default() }, ..search.clone() });
            searches.push(Search { by_trace: true, ..search });
        }
    }
    check_both(spans((1..=20_000).map(span).collect()), &searches);
}

#[test]
fn sums_take_in_the_first_matches_when_all_other_rows_are_ruled_out() {
    let span = |start: u64| {
        let said = format!("job {start}: {}", sentence(if start > 6000 { "not" } else { "now" }));
        let task = format!("task {start}: do not stop, do not ask, and do not guess; it is not optional");
        draft(start, start, vec![text("output", said), text("note", task), attribute("tokens", Value::IntValue(10))])
    };
    let query = Query::parse(&format!("\"{}\"", sentence("not"))).unwrap();
    let search = Search { count: true, facets: Some(breakdown(1000)), ..Search::new(query, 0) };
    check_both(spans((1..=6200).map(span).collect()), &[search]);
}

#[test]
fn a_branch_of_equalities_is_tried_only_on_the_owners_of_its_own_words() {
    let tags = |key, at: u64| Vec::from_iter((0..5).map(|tag| text(key, format!("t{}", (at * 7 + tag * 101) % 600))));
    let span = |at| {
        let own = [tags("tags", at), vec![text("gen_ai.tool.name", format!("t{}", at % 600))]].concat();
        with_resource(tags("hosts", at + 3), vec![draft(at, at, own)])
    };
    let spans = Vec::from_iter((1..=3000).flat_map(span));
    let (shelf, copies) = (Shelf::default(), Vec::from_iter(spans.iter().map(|span| Copy::new(span, 1))));
    let (segment, visible) = (sealed(&shelf, spans, 1), everything());
    let source = Source::Segment(&segment);
    let pauses = ["tags", "hosts", "tool"].map(|field| {
        let branches = Vec::from_iter((0..300).map(|tag| format!("@{field}:=t{tag}")));
        let search = Search { count: true, ..Search::new(Query::parse(&branches.join(" OR ")).unwrap(), 0) };
        assert!(check(&shelf, source, &copies, &search, &visible) >= 1500);
        shelf.measure(source.search(&shelf, &search, &visible)).1.pauses
    });
    assert!(pauses.iter().all(|&pauses| pauses < 200), "{pauses:?}");
}
