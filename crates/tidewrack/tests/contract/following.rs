//! `snapshot`, `at`, `after` and `wait_ms`.

use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{Cluster, SHARED, eventually},
};

pub fn snapshot(team: &Client) -> Value {
    team.search(json!({"limit": 0}))["snapshot"].clone()
}

#[test]
fn at_shows_a_snapshot_to_any_query_but_for_what_was_deleted() {
    let team = SHARED.team();
    let empty = snapshot(&team);
    team.save([span(1, 1, "first"), span(2, 2, "first"), span(3, 3, "first")]);
    let at = snapshot(&team);
    team.save([span(1, 1, "second"), span(2, 4, "second")]);
    team.delete(&trace_path(3)).ok();
    SHARED.fresh_and_sealed(|| {
        assert_eq!(team.find(json!({"at": at, "q": "first"})), [2, 1]);
        assert_eq!(team.find(json!({"at": at, "q": "second OR TRACE(second)"})), [0; 0]);
        assert_eq!(team.find(json!({"at": empty})), [0; 0]);
        assert_eq!(team.find(json!({"at": at, "after": empty})), [2, 1]);
        let reply = team.search(json!({"at": at, "count": true}));
        assert_eq!((&reply["total"], &reply["snapshot"]), (&json!(2), &at));
    });
}

#[test]
fn after_keeps_the_spans_whose_standing_copy_is_newer_whatever_their_times() {
    let team = SHARED.team();
    let running = |number| with(span(1, number, "running"), json!({"endTimeUnixNano": "0"}));
    team.save((10..1210).map(|number| span(number, number, "old")).chain([running(5), span(1, 6, "cause")]));
    SHARED.flush();
    team.save([span(2, 7, "old")]);
    let after = snapshot(&team);
    team.save([span(3, 1, "late"), span(1, 5, "done"), running(6), span(3, 2000, "new")]);
    SHARED.fresh_and_sealed(|| {
        let search = |more| with(json!({"after": after}), more);
        assert_eq!(team.find(search(json!({}))), [2000, 5, 1]);
        assert_eq!(team.find(search(json!({"q": "TRACE(cause)"}))), [5]);
        let counted = team.search(search(json!({"limit": 0, "count": true, "count_by": ["name"], "aggregate": {}})));
        assert_eq!(counted["total"], 3);
        assert_eq!(counted["counts"]["name"]["values"][0]["count"], 3);
        assert_eq!(counted["aggregate"]["rows"][0]["values"], json!([3]));
        assert_eq!(team.find(search(json!({"group_by": "trace"}))), [2000, 5]);
        assert_eq!(team.find(json!({"after": counted["snapshot"]})), [0; 0]);
    });
}

#[test]
fn a_follower_sees_each_span_once() {
    let team = SHARED.team();
    let (mut after, mut seen) = (snapshot(&team), Vec::new());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for batch in (0..20).rev() {
                team.save((1..=5).map(|at| span(batch + 1, 5 * batch + at, "")));
                if batch == 10 {
                    SHARED.flush();
                }
            }
        });
        while seen.len() < 100 {
            let mut page = team.search(json!({"after": after, "wait_ms": 30_000, "limit": 4}));
            assert_ne!(page["hits"], json!([]));
            let next = page["snapshot"].clone();
            seen.extend(numbers(&page["hits"]));
            while page["next_cursor"].is_string() {
                page = team.search(json!({"after": after, "limit": 4, "cursor": page["next_cursor"]}));
                assert_eq!(page["snapshot"], next);
                seen.extend(numbers(&page["hits"]));
            }
            after = next;
        }
    });
    seen.sort_unstable();
    assert_eq!(seen, Vec::from_iter(1..=100));
}

#[test]
fn waiting_searches_hold_no_place_and_wake_only_for_a_match() {
    let team = SHARED.team();
    let search = json!({"q": "wanted", "after": snapshot(&team), "wait_ms": 30_000});
    std::thread::scope(|scope| {
        let waiters = Vec::from_iter((0..150).map(|_| scope.spawn(|| team.find(search.clone()))));
        team.save([span(1, 1, "other")]);
        let began = Instant::now();
        assert_eq!(team.find(with(search.clone(), json!({"wait_ms": 500}))), [0; 0]);
        assert!(began.elapsed() >= Duration::from_millis(500));
        assert_eq!(team.count("other"), 1);
        assert!(!waiters.iter().any(|waiter| waiter.is_finished()));
        team.save([span(1, 2, "wanted")]);
        waiters.into_iter().for_each(|waiter| assert_eq!(waiter.join().unwrap(), [2]));
    });
}

#[test]
fn wrong_tokens_and_waits_are_refused() {
    let team = SHARED.team();
    let (ours, theirs) = (snapshot(&team), snapshot(&SHARED.team()));
    for member in ["at", "after"] {
        for token in [theirs.clone(), json!(""), json!("yesterday"), json!(ours.as_str().unwrap()[2..])] {
            team.post("/v1/search", json!({member: token})).refused(400, "snapshot");
        }
    }
    team.post("/v1/search", json!({"after": ours, "wait_ms": 30_001})).refused(400, "30,000");
    team.post("/v1/search", json!({"wait_ms": 1})).refused(400, "after");
    team.save([span(1, 1, ""), span(1, 2, "")]);
    let cursor = &team.search(json!({"after": ours, "limit": 1}))["next_cursor"];
    team.post("/v1/search", json!({"limit": 1, "cursor": cursor})).refused(400, "cursor");
}

/// Starts a request, and returns once the node counts so many more bytes for the searches that wait.
fn start_waiting(cluster: &Cluster, team: &Client, (path, head): (&str, &str), body: &Value, bytes: usize) -> Raw {
    let charged = || cluster.metric(r#"tidewrack_budget_used{budget="call_bytes"}"#) as usize;
    let (before, body) = (charged(), body.to_string());
    let mut raw = team.on(0).raw(&format!("POST {path}"), &format!("{head}content-length: {}\r\n", body.len()));
    raw.send(body);
    eventually("a charge for the search", || (charged() >= before + bytes).then_some(()));
    raw
}

#[test]
fn a_waiting_search_is_charged_for_all_that_it_keeps_of_its_request() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let team = cluster.team();
    let search = json!({"after": snapshot(&team), "wait_ms": 30_000});
    let params = json!({"name": "search", "arguments": search});
    let call = json!({"jsonrpc": "2.0", "id": "x".repeat(100_000), "method": "tools/call", "params": params});
    let of_mcp = "content-type: application/json\r\naccept: application/json, text/event-stream\r\n";
    let _long_id = start_waiting(&cluster, &team, ("/mcp", of_mcp), &call, 100_000);
    start_waiting(&cluster, &team, ("/v1/search", &format!("cookie: {}\r\n", "c".repeat(60_000))), &search, 60_000);
}

#[test]
fn a_waiting_search_is_refused_once_its_node_has_no_majority() {
    let cluster = Cluster::start(&[]);
    let team = cluster.team();
    let key = cluster.admin().post("/v1/admin/keys", json!({"name": "all", "teams": "*"})).ok();
    let waiting = [team, cluster.client(key["api_key"].as_str().unwrap())].map(|client| {
        let search = json!({"after": snapshot(&client.on(0)), "wait_ms": 30_000});
        start_waiting(&cluster, &client, ("/v1/search", ""), &search, 32 << 10)
    });
    (1..3).for_each(|node| cluster.kill(node));
    assert_eq!(waiting.map(|mut raw| raw.status()), [503; 2]);
}
