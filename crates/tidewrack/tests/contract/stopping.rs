//! What SIGTERM waits for.

use std::{
    io::{Read, Write},
    thread::sleep,
    time::Duration,
};

use serde_json::Value;

use crate::{
    client::*,
    cluster::{Cluster, eventually, is_running, signal},
};

/// The transfers take a part of 64 KiB in each of so many steps, which come to over 13 s.
const STEPS: usize = 130;
const PART: usize = 64 << 10;

#[test]
fn a_stopping_node_finishes_slow_transfers_but_does_not_wait_for_a_refused_one() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, node) = (cluster.team(), cluster.node(0));
    team.save((1..=40).map(|number| span(1, number, &"word ".repeat(100_000))));
    let body = document("agent", [span(2, 1, &"x".repeat(STEPS * PART))]).to_string();
    let head = |len| format!("content-type: application/json\r\nexpect: 100-continue\r\ncontent-length: {len}\r\n");
    let mut upload = team.raw("POST /v1/traces", &head(body.len()));
    assert_eq!(upload.status(), 100);
    let mut refused = cluster.client("wrong").raw("POST /v1/traces", "content-length: 200000000\r\n");
    assert_eq!(refused.status(), 401);
    let http2 = reqwest::blocking::Client::builder().no_proxy().http2_prior_knowledge().timeout(None).build().unwrap();
    let url = format!("{}{}", node["url"].as_str().unwrap(), trace_path(1));
    let mut download = http2.get(url).bearer_auth(&team.key).send().unwrap();

    signal("TERM", &node["pid"]);
    let mut trace = Vec::new();
    let mut pester = || _ = refused.0.get_mut().write_all(&[0; PART]);
    for part in body.as_bytes().chunks(PART) {
        upload.send(part);
        download.by_ref().take(PART as u64).read_to_end(&mut trace).unwrap();
        pester();
        sleep(Duration::from_millis(100));
    }
    assert_eq!(upload.status(), 200);
    download.read_to_end(&mut trace).unwrap();
    assert_eq!(spans_of(&serde_json::from_slice::<Value>(&trace).unwrap()).len(), 40);
    eventually("the node's exit", || {
        pester();
        (!is_running(&node["pid"])).then_some(())
    });
}
