//! Questions whose answers, or whose steps, are too large for a node of 1 GiB to hold at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, ArrayValue, KeyValue, any_value::Value as Any},
    resource::v1::Resource,
    trace::v1::Span,
};
use prost::Message;
use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{Cluster, SHARED, eventually},
};

fn attribute(key: &str, value: Any) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..KeyValue::default() }
}

fn save_under(team: &Client, attributes: Vec<KeyValue>, spans: Vec<Span>) {
    let mut request = protobuf_request(spans);
    request.resource_spans[0].resource = Some(Resource { attributes, ..Resource::default() });
    assert_eq!(team.export(PROTOBUF, "identity", request.encode_to_vec()).status, 200);
}

fn save(team: &Client, spans: impl Iterator<Item = Span>) {
    Vec::from_iter(spans).chunks(2_000).for_each(|spans| save_under(team, Vec::new(), spans.to_vec()));
}

/// Spreads small numbers, so that their order says nothing of their time.
fn scrambled(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[test]
fn counts_by_many_distinct_values_are_exact_while_data_moves() {
    let cluster = Cluster::start(&[]);
    let (team, spans) = (cluster.team(), 1..=20_000);
    let value = |field: u64, at: u64| format!("{:016x}{:>200}", scrambled(at % (9_000 + 1_500 * field) + field), "");
    let span = |at: u64| Span {
        // Some start together, and one far from all others.
        start_time_unix_nano: if at == 7 { u64::MAX - 1 } else { at.max(2_500) },
        attributes: (0..8).map(|field| attribute(&format!("id{field}"), Any::StringValue(value(field, at)))).collect(),
        ..protobuf_text(1 + at % 3_000, at, "")
    };
    save(&team, spans.clone().map(span));
    let fields = Vec::from_iter((0..8).map(|field| format!("@id{field}")));
    let (search, done) = (
        json!({"count_by": fields, "group_by": "trace", "count": true, "limit": 0, "start": "100"}),
        AtomicBool::new(false),
    );
    let reply = thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                save(&team, [protobuf_text(1, 1, "too early to match")].into_iter());
                cluster.flush();
            }
        });
        let _stop = scopeguard::guard((), |()| done.store(true, Relaxed));
        team.search(search)
    });
    assert_eq!(reply["total"], 3_000);
    for (field, name) in (0..).zip(&fields) {
        let mut traces = BTreeMap::<String, Vec<u64>>::new();
        spans.clone().for_each(|at| traces.entry(value(field, at)).or_default().push(at % 3_000));
        let mut traces = Vec::from_iter(traces);
        traces.sort_by_key(|(_, of)| std::cmp::Reverse(of.len()));
        let other: usize = traces.drain(1_000..).map(|(_, of)| of.len()).sum();
        let count = |(value, of): &(String, Vec<u64>)| json!({"value": value, "count": of.len(), "traces": BTreeSet::from_iter(of).len()});
        assert!(
            reply["counts"][name] == json!({"values": Vec::from_iter(traces.iter().map(count)), "other": other}),
            "{name}"
        );
    }
}

#[test]
fn a_resources_array_counts_once_for_each_span() {
    let team = SHARED.team();
    let values = (0..3_000).map(|at| AnyValue { value: Some(Any::IntValue(at)) }).collect();
    let span =
        |at: u64| Span { attributes: vec![attribute("list", Any::IntValue(at as i64))], ..protobuf_text(at, at, "") };
    save_under(&team, vec![attribute("list", Any::ArrayValue(ArrayValue { values }))], (1..=5_000).map(span).collect());
    let reply = team.search(json!({"count_by": ["@list"], "sum": ["@list"], "limit": 0}));
    assert_eq!(reply["counts"]["@list"]["values"][999]["count"], 5_000);
    assert_eq!(reply["counts"]["@list"]["other"], 2_000 * 5_000 + 2_001);
    assert_eq!(reply["sums"]["@list"], 5_000 * (0..3_000).sum::<u64>() + (1..=5_000).sum::<u64>());
}

#[test]
fn conditions_on_more_traces_than_one_part_holds() {
    let cluster = Cluster::start(&[]);
    let (team, traces) = (cluster.team(), 1..=30_000_u64);
    let words = |at: u64| {
        Vec::from_iter((7..17).filter(|&step| !at.is_multiple_of(step)).map(|step| format!("w{step}"))).join(" ")
    };
    let trace = |at: u64| {
        [protobuf_text(scrambled(at), 2 * at, &words(at)), protobuf_text(scrambled(at), 2 * at + 1 - at % 2 * 2, "end")]
    };
    save(&team, traces.clone().flat_map(trace));
    let all = Vec::from_iter((7..17).map(|step| format!("TRACE(w{step})"))).join(" ");
    let expected = Vec::from_iter(traces.rev().filter(|at| at % 2 == 0 && (7..17).all(|step| at % step != 0)));
    let reply = team.search(json!({"q": format!("end {all} TRACE(w7 THEN end)"), "count": true}));
    assert_eq!(reply["total"], expected.len());
    assert_eq!(numbers(&reply["hits"]), Vec::from_iter(expected[..20].iter().map(|at| 2 * at + 1)));
}

#[test]
fn pages_by_trace_show_each_trace_at_its_first_match() {
    let team = SHARED.team();
    // Traces overlap for long, and their spans start in crowds.
    let spans = Vec::from_iter((1..=3_000).map(|at| (1 + at / 200, 1 + at / 10 + (scrambled(at) >> 57), at)));
    save(
        &team,
        spans.iter().map(|&(start, trace, at)| Span { start_time_unix_nano: start, ..protobuf_text(trace, at, "x") }),
    );
    for order in ["oldest", "newest"] {
        let (mut expected, mut seen) = (spans.clone(), BTreeSet::new());
        expected.sort_by(|a, b| if order == "oldest" { a.cmp(b) } else { b.cmp(a) });
        expected.retain(|&(_, trace, _)| seen.insert(trace));
        let (mut search, mut found) = (json!({"q": "x", "group_by": "trace", "order": order, "limit": 23}), Vec::new());
        while search.get("cursor") != Some(&Value::Null) {
            let mut page = team.search(search.clone());
            found.extend(numbers(&page["hits"]));
            search["cursor"] = page["next_cursor"].take();
        }
        assert_eq!(found, Vec::from_iter(expected.iter().map(|&(.., at)| at)), "{order}");
    }
}

#[test]
fn long_names_keys_and_resources_can_be_read_back() {
    let cluster = Cluster::start(&[]);
    let (team, text) = (cluster.team(), |len| Any::StringValue("-".repeat(len)));
    save(&team, (1..=9_000).map(|at| Span { name: format!("{at:8192}"), ..protobuf_text(1, at, "") }));
    save(
        &team,
        [1, 2].into_iter().map(|start| Span {
            start_time_unix_nano: start,
            ..protobuf_span(2, 1, text(20_000_000 + start as usize))
        }),
    );
    save_under(&team, vec![attribute("r", text(58_000_000))], (1..=2_000).map(|at| protobuf_text(3, at, "")).collect());
    save(
        &team,
        [Span { attributes: vec![attribute(&"p".repeat(60_000_000), text(1))], ..protobuf_text(4, 1, "") }].into_iter(),
    );
    for node in 0..2 {
        let get = |path: String| team.on(node).get(&path).ok();
        assert_eq!(spans_of(&get(trace_path(1))).len(), 9_000);
        assert_eq!(get(trace_path(1) + "?view=outline")["spans"].as_array().unwrap().len(), 9_000);
        let value = |more: &str| get(span_path(2, 1) + "/value?field=output.value" + more)["size_bytes"].take();
        assert_eq!([value(""), value("&start_time_unix_nano=1")], [20_000_002, 20_000_001]);
        assert_eq!(spans_of(&get(trace_path(3))).len(), 2_000);
        let fields = get("/v1/fields".into())["fields"].take();
        assert!(fields.as_array().unwrap().iter().any(|name| name.as_str().unwrap().len() == 60_000_000));
        cluster.flush();
    }
}

#[test]
fn a_table_by_long_names_stays_inside_the_memory_limit() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, name) = (cluster.team(), |at: u64| format!("{at:03}{}", "-".repeat(300_000)));
    for first in (1..=500).step_by(10) {
        save(&team, (first..first + 10).map(|at| Span { name: name(at), ..protobuf_text(at, at, "") }));
    }
    let measures = ["traces", "distinct(@span.status)", "distinct(@call.model)", "distinct(@output.value)"];
    let reply = team.search(json!({"limit": 0, "aggregate": {"by": ["name"], "limit": 1, "measures": measures}}));
    let table = &reply["aggregate"];
    assert!(table["groups"] == 500 && table["rows"][0]["by"][0] == name(1));
    assert_eq!(table["rows"][0]["values"], json!([1, 1, 0, 1]));
    assert!(cluster.memory("VmHWM") < 1024, "the peak was {} MiB", cluster.memory("VmHWM"));
}

#[test]
fn long_groups_that_recur_through_all_time_are_counted() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, prompts) = (cluster.team(), Vec::from_iter((0..900).map(|at| format!("{at:03}{}", "-".repeat(1_950)))));
    save(&team, (1..=135_000).map(|at| protobuf_text(at, at, &prompts[at as usize % 900])));
    let distinct = (0..15).map(|field| format!("distinct(@f{field})"));
    let measures = Vec::from_iter(["spans".to_owned()].into_iter().chain(distinct));
    let reply =
        team.search(json!({"limit": 0, "aggregate": {"by": ["@output.value"], "limit": 900, "measures": measures}}));
    let rows = reply["aggregate"]["rows"].as_array().unwrap().iter();
    assert!(rows.map(|row| json!([row["by"][0], row["values"][0]])).eq(prompts.iter().map(|text| json!([text, 150]))));
}

#[test]
fn a_percentile_of_long_arrays_is_answered() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let team = cluster.team();
    let array =
        |at: u64| (0..1_000).map(move |item| AnyValue { value: Some(Any::DoubleValue((item + at % 2) as f64 + 0.5)) });
    for first in (1..=12_000).step_by(500) {
        let span = |at| protobuf_span(at, at, Any::ArrayValue(ArrayValue { values: array(at).collect() }));
        save(&team, (first..first + 500).map(span));
    }
    cluster.flush();
    cluster.admin().post("/v1/admin/compact", json!({})).ok();
    eventually("the merges", || {
        (cluster.admin().get("/v1/admin/status").ok()["compactions_pending"] == 0).then_some(())
    });
    let reply = team.search(json!({"limit": 0, "aggregate": {"measures": ["p50(@output.value)"]}}));
    assert_eq!(reply["aggregate"]["rows"][0]["values"], json!([500.5]));
}

#[test]
#[should_panic(expected = "bug 378")]
fn a_percentile_of_long_arrays_with_one_start_time_is_answered() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, number) = (cluster.team(), |item: i64| AnyValue { value: Some(Any::IntValue(item % 100)) });
    let array = Any::ArrayValue(ArrayValue { values: (0..1_000).map(number).collect() });
    for first in (1..=8_000).step_by(500) {
        save(
            &team,
            (first..first + 500).map(|at| Span { start_time_unix_nano: 1, ..protobuf_span(at, at, array.clone()) }),
        );
    }
    let search = json!({"limit": 0, "aggregate": {"measures": ["p50(@output.value)"]}});
    let status = eventually("an answer", || {
        Some(team.post("/v1/search", search.clone()).status).filter(|it| [200, 400].contains(it))
    });
    assert_eq!(status, 200, "bug 378");
}

#[test]
fn only_the_rows_that_are_left_at_the_end_count_as_results() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, named) = (cluster.team(), |at, name| Span { name, ..protobuf_text(at, at, "") });
    // The long names sort first, and lead until the short ones come.
    save(&team, (1..=1_000).map(|at| named(at, format!("a{at}{}", "-".repeat(70_000)))));
    save(&team, (2_000..4_000).map(|at| named(at, format!("b{}", at / 2))));
    let reply = team.search(json!({"limit": 0, "count_by": ["name"], "aggregate": {"by": ["name"], "limit": 1_500}}));
    assert_eq!(reply["counts"]["name"]["values"][999], json!({"value": "b1999", "count": 2}));
    assert_eq!(reply["counts"]["name"]["other"], 1_000);
    let rows = reply["aggregate"]["rows"].as_array().unwrap().iter();
    assert!(rows.map(|row| row["by"][0].as_str().unwrap().len() > 70_000).eq((0..1_500).map(|at| at >= 1_000)));
}
