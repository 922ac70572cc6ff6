//! Requests that take far more memory than they seem to. Each of these once took a node of 1 GiB past its limit.

use std::{
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value::Value::StringValue},
    resource::v1::Resource,
};
use prost::Message;
use reqwest::Method;
use serde_json::json;

use crate::{client::*, cluster::Cluster};

fn assert_inside_limit(cluster: &Cluster, nodes: usize) {
    for node in 0..nodes {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node(node)["pid"])).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()).unwrap();
        assert!(peak.parse::<u64>().unwrap() < 1 << 20, "node {node} had a peak of {peak} KiB");
    }
}

/// Has each client repeat a request for some seconds. It may be refused or broken off, but not rejected.
fn flood(clients: usize, request: impl Fn() -> reqwest::blocking::RequestBuilder + Sync) {
    let until = Instant::now() + Duration::from_secs(6);
    let client = || {
        while Instant::now() < until {
            let Ok(mut reply) = request().send() else { continue };
            assert!([200, 429, 503].contains(&reply.status().as_u16()), "{:?}", reply.text());
            reply.copy_to(&mut std::io::sink()).ok();
            thread::sleep(Duration::from_millis(200));
        }
    };
    thread::scope(|scope| (0..clients).for_each(|_| drop(scope.spawn(client))));
}

/// Saves traces of one span, each with `hello` and one of a thousand words.
fn save_words(team: &Client, traces: u64) {
    let spans = Vec::from_iter((1..=traces).map(|at| protobuf_text(at, at, &format!("hello w{}", at % 1_000))));
    for spans in spans.chunks(20_000) {
        assert_eq!(team.export(PROTOBUF, "identity", protobuf_request(spans.to_vec()).encode_to_vec()).status, 200);
    }
}

fn any_of(count: usize, part: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(part)).join(" OR ")
}

#[test]
fn one_condition_on_many_traces_that_stands_five_hundred_times() {
    let cluster = Cluster::start(&[]);
    let team = cluster.team();
    save_words(&team, 200_000);
    cluster.flush();
    assert_eq!(team.count(&any_of(500, |at| format!("(w{at} TRACE(hello))"))), 100_000);
    assert_inside_limit(&cluster, 3);
}

/// With more cores the door lets more requests in at once.
#[test]
fn a_flood_of_queries_that_expand() {
    let cluster = Cluster::start(&["--nodes", "1", "--cores", "32"]);
    let (team, search) = (cluster.team(), json!({"q": any_of(1_000, |at| format!("@tool:w{at}"))}));
    save_words(&team, 2_000);
    flood(200, || team.request(Method::POST, "/v1/search").json(&search));
    assert_eq!(team.count("w7"), 2);
    assert_inside_limit(&cluster, 1);
}

#[test]
fn a_flood_of_reads_of_a_trace_with_a_long_service_name() {
    let cluster = Cluster::start(&["--cores", "32"]);
    let team = cluster.team();
    let spans = document(&"s".repeat(3_000), (1..=9_000).map(|number| span(1, number, "short")));
    assert_eq!(team.export("application/json", "identity", spans.to_string()).status, 200);
    flood(500, || team.request(Method::GET, &trace_path(1)));
    assert_eq!(spans_of(&team.get(&trace_path(1)).ok()).len(), 9_000);
    assert_inside_limit(&cluster, 3);
}

#[test]
#[ignore = "takes minutes, and can still fail: see journal/counted-memory.md"]
fn eight_teams_with_ids_in_their_resource_scope_and_span() {
    let ids = |seed: u64| -> String {
        let id = |at: u64| (at + (seed << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
        (0..9_000_000).map(|at| format!("{:06x} ", id(at))).collect()
    };
    let attributes = |seed| {
        let value = Some(AnyValue { value: Some(StringValue(ids(seed))) });
        vec![KeyValue { key: "ids".into(), value, ..KeyValue::default() }]
    };
    let mut request = protobuf_request(vec![protobuf_text(1, 1, &format!("needle {}", ids(1)))]);
    let origin = &mut request.resource_spans[0];
    origin.resource = Some(Resource { attributes: attributes(2), ..Resource::default() });
    origin.scope_spans[0].scope = Some(InstrumentationScope { attributes: attributes(3), ..Default::default() });
    let (cluster, body) = (Cluster::start(&[]), Bytes::from(request.encode_to_vec()));
    let teams = Vec::from_iter((0..8).map(|node| cluster.team().on(node % 3)));
    let save = |team: &Client| {
        let send =
            || team.request(Method::POST, "/v1/traces").header("content-type", PROTOBUF).body(body.clone()).send();
        let deadline = Instant::now() + Duration::from_secs(600);
        while !send().is_ok_and(|reply| reply.status() == 200) {
            assert!(Instant::now() < deadline, "it was never saved");
            thread::sleep(Duration::from_secs(1));
        }
    };
    thread::scope(|scope| teams.iter().for_each(|team| drop(scope.spawn(move || save(team)))));
    cluster.flush();
    assert!(teams.iter().all(|team| team.count("needle") == 1));
    assert_inside_limit(&cluster, 3);
}
