//! Requests that take far more memory than they seem to. Each of these once took a node of 1 GiB past its limit.

use std::{
    sync::RwLock,
    thread,
    time::{Duration, Instant},
};

use prost::Message;
use reqwest::Method;
use serde_json::json;

use crate::{
    client::*,
    cluster::{Cluster, eventually},
};

fn assert_inside_limit(cluster: &Cluster, nodes: usize) {
    for node in 0..nodes {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node(node)["pid"])).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()).unwrap();
        assert!(peak.parse::<u64>().unwrap() < 1 << 20, "node {node} had a peak of {peak} KiB");
    }
}

/// Floods share this. They starve the nodes of other tests, so a costly request that is sent only once waits for them.
pub static FLOODS: RwLock<()> = RwLock::new(());

/// Has each client repeat a request for some seconds. It may be refused or broken off, but not rejected.
fn flood(clients: usize, request: impl Fn() -> reqwest::blocking::RequestBuilder + Sync) {
    let _flooding = FLOODS.read().unwrap();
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
fn a_flood_of_mcp_calls_that_carry_many_small_objects() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, objects) = (cluster.team(), vec![json!({"a": 0}); 15_700]);
    let span = protobuf_text(1, 1, &String::from_iter((0..2_000_000).map(|at| format!("w{at} "))));
    assert_eq!(team.export(PROTOBUF, "identity", protobuf_request(vec![span]).encode_to_vec()).status, 200);
    let arguments = json!({"trace_id": trace_id(1), "span_id": span_id(1), "field": "output.value"});
    let params = json!({"name": "read_value", "arguments": arguments, "_meta": {"notes": objects}});
    let body = json!({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params}).to_string();
    let request = || {
        let request = team.request(Method::POST, "/mcp").header("accept", "application/json, text/event-stream");
        request.header("content-type", JSON).body(body.clone())
    };
    flood(200, request);
    eventually("a call", || (Reply::of(request()).json()["result"]["isError"] == false).then_some(()));
    assert_inside_limit(&cluster, 1);
}
