//! Whatever a node of 1 GiB acknowledges, it can search, read and delete.

use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest,
    common::v1::{AnyValue, ArrayValue, KeyValue, any_value::Value},
    trace::v1::Span,
};
use prost::Message;
use reqwest::Method;
use serde_json::json;

use crate::{
    client::*,
    cluster::{Cluster, eventually},
};

fn save(team: &Client, spans: Vec<Span>) {
    let request = bytes::Bytes::from(protobuf_request(spans).encode_to_vec());
    eventually("room", || (team.export(PROTOBUF, "identity", request.clone()).status == 200).then_some(()));
}

fn attribute(key: String, value: Value) -> KeyValue {
    KeyValue { key, value: Some(AnyValue { value: Some(value) }), ..KeyValue::default() }
}

/// Sends a span beside an ordinary one, which keeps their segment from simply being dropped.
fn is_found_read_and_deleted(span: Span, query: &str) {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (name, team) = cluster.named_team();
    save(&team, vec![span.clone(), protobuf_text(2, 2, "ordinary")]);
    cluster.flush();
    let found = team.search(json!({"q": query}));
    assert_eq!((numbers(&found["hits"]), found["hits"][0]["snippets"].as_array().unwrap().len()), (vec![1], 1));
    let read = team.call(Method::GET, &trace_path(1), |request| request.header("accept", PROTOBUF));
    assert!(ExportTraceServiceRequest::decode(read.body).unwrap().resource_spans[0].scope_spans[0].spans == [span]);

    team.delete(&trace_path(1)).ok();
    let status = || cluster.admin().get("/v1/admin/status").ok()["teams"][&name].clone();
    eventually("the deletion", || (status()["deletions_pending"] == 0).then_some(()));
    assert_eq!((status()["spans"].as_u64(), team.count("ordinary")), (Some(1), 1));
    assert!(cluster.memory("VmHWM") < 1024, "the peak was {} MiB", cluster.memory("VmHWM"));
}

#[test]
fn an_array_of_forty_megabytes() {
    let values = (0..8_000_000).map(|at| AnyValue { value: Some(Value::IntValue(128 + at % 1000)) }).collect();
    is_found_read_and_deleted(protobuf_span(1, 1, Value::ArrayValue(ArrayValue { values })), "500");
}

#[test]
fn a_token_of_sixty_five_megabytes() {
    is_found_read_and_deleted(protobuf_text(1, 1, &format!("needle {} end", "Ab".repeat(32_500_000))), "needle");
}

#[test]
fn two_and_a_half_million_keys() {
    let attributes = (0..2_500_000).map(|at| attribute(format!("key{at}"), Value::BoolValue(true))).collect();
    is_found_read_and_deleted(Span { attributes, ..protobuf_text(1, 1, "") }, "@key2400000:true");
}

#[test]
fn a_match_of_megabytes_is_cut_in_the_middle() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, text) = (cluster.team(), format!("one {} two", ".".repeat(4_000_000)));
    (1..=20).for_each(|number| save(&team, vec![protobuf_text(number, number, &text)]));
    cluster.fresh_and_sealed(|| {
        let hits = team.search(json!({"q": "\"one two\""}))["hits"].as_array().unwrap().clone();
        let is_cut = |text: &str| text.starts_with("one ...") && text.ends_with("... two") && text.len() <= 16 << 10;
        assert_eq!(hits.iter().filter(|hit| is_cut(hit["snippets"][0]["text"].as_str().unwrap())).count(), 20);
    });
}

#[test]
fn names_and_fields_that_outgrow_a_search_are_still_counted_and_listed() {
    const NAMES: u64 = 16_000;
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, name) = (cluster.team(), |at: u64| format!("{at:05}{}", "-".repeat(4_000)));
    // The last names come twice, so the commonest are in the last pass.
    let named = |(number, at): (u64, u64)| {
        let attributes = vec![attribute(name(at), Value::BoolValue(true))];
        Span { name: name(at), attributes, ..protobuf_text(number, number, "") }
    };
    let spans = Vec::from_iter((1..).zip((0..NAMES).chain(NAMES - 10..NAMES)).map(named));
    spans.chunks(1_000).for_each(|spans| save(&team, spans.to_vec()));
    cluster.fresh_and_sealed(|| {
        let found = team.search(json!({"limit": 0, "count_by": ["name"], "histogram_interval_ms": 1u64 << 40}));
        let commonest = (NAMES - 10..NAMES).map(|at| (at, 2)).chain((0..990).map(|at| (at, 1)));
        let values = Vec::from_iter(commonest.map(|(at, count)| json!({"value": name(at), "count": count})));
        assert!(found["counts"]["name"] == json!({"values": values, "other": NAMES - 1_000}));
        assert_eq!(found["histogram"][0]["count"], NAMES + 10);
        let fields = Vec::from_iter((0..NAMES).map(name).chain(["name".into()]));
        assert!(team.get("/v1/fields").ok() == json!({"fields": fields}));
    });
}

#[test]
fn more_traces_than_one_pass_holds_are_counted_and_paged() {
    const TRACES: u64 = 300_000;
    let cluster = Cluster::start(&["--nodes", "1"]);
    let team = cluster.team();
    let spans = (0..TRACES + 50_000).map(|at| protobuf_text(at % TRACES + 1, at + 1, ""));
    Vec::from_iter(spans).chunks(50_000).for_each(|spans| save(&team, spans.to_vec()));
    let search = json!({"group_by": "trace", "count": true, "limit": 2, "order": "oldest"});
    let first = team.search(search.clone());
    let second = team.search(with(search, json!({"cursor": first["next_cursor"]})));
    assert_eq!((first["total"].as_u64(), numbers(&second["hits"])), (Some(TRACES), vec![3, 4]));
}

#[test]
fn a_trace_of_small_spans_with_large_resources_is_read() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let team = cluster.team();
    let group = |number| {
        let mut group = protobuf_request(vec![protobuf_text(1, number, "small")]).resource_spans.remove(0);
        group.schema_url = format!("{number:8}").repeat(3_000);
        group
    };
    for first in (1..=3_000).step_by(500) {
        let request = ExportTraceServiceRequest { resource_spans: (first..first + 500).map(group).collect() };
        eventually("room", || (team.export(PROTOBUF, "identity", request.encode_to_vec()).status == 200).then_some(()));
    }
    cluster.fresh_and_sealed(|| {
        let read = team.call(Method::GET, &trace_path(1), |request| request.header("accept", PROTOBUF));
        assert_eq!(read.status, 200, "{}", read.text());
        assert_eq!(ExportTraceServiceRequest::decode(read.body).unwrap().resource_spans.len(), 3_000);
    });
}

#[test]
fn long_service_names_are_stored_in_proportion_to_what_was_sent() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (name, team) = cluster.named_team();
    let services = ["a", "b"].map(|letter| letter.repeat(100_000));
    for (first, service) in (1..).zip(&services) {
        let spans =
            (first..=4_000).step_by(2).map(|at| with(span(1, at, "small"), json!({"name": format!("step {at}")})));
        team.export(JSON, "identity", document(service, spans).to_string()).ok();
    }
    cluster.flush();
    let stored = cluster.admin().get("/v1/admin/status").ok()["teams"][&name]["stored_bytes"].as_u64().unwrap();
    assert!(stored < 4 << 20, "{stored} bytes");
    let counts = &team.search(json!({"limit": 0, "count_by": ["service"]}))["counts"]["service"]["values"];
    assert!(*counts == json!(services.map(|service| json!({"value": service, "count": 2_000}))));
}
