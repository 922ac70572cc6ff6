//! Connections: reuse, refusals in mid-upload, and TLS.

use serde_json::json;

use crate::{
    client::*,
    cluster::{Cluster, SHARED, eventually, signal},
};

#[test]
fn requests_may_be_pipelined_and_split_at_any_byte() {
    let team = SHARED.team();
    let request =
        format!("POST /v1/search HTTP/1.1\r\nauthorization: Bearer {}\r\ncontent-length: 2\r\n\r\n{{}}", team.key);
    let mut raw = team.connect();
    for split in 0..request.len() {
        raw.send(format!("GET /healthz HTTP/1.1\r\n\r\n{}", &request[..split]));
        assert_eq!(raw.status(), 200);
        raw.send(&request[split..]);
        assert_eq!(raw.status(), 200, "split at {split}");
    }
}

#[test]
fn a_client_that_sends_everything_first_still_hears_its_refusal_and_keeps_its_connection() {
    let smuggled = "GET /nothing HTTP/1.1\r\n\r\n".repeat(2 << 20);
    let headers = format!("content-type: {PROTOBUF}\r\ncontent-length: {}\r\n", smuggled.len());
    let mut raw = SHARED.client("wrong").raw("POST /v1/traces", &headers);
    raw.send(smuggled);
    assert_eq!(raw.status(), 401);
    raw.send("GET /healthz HTTP/1.1\r\n\r\n");
    assert_eq!(raw.status(), 200);
}

#[test]
fn a_refused_body_is_read_in_its_teams_turns_and_its_connection_comes_back() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (team, charged) = (cluster.team(), || cluster.metric(r#"tidewrack_pool_cpu_seconds_total{class="ingest"}"#));
    let mut raw = team.connect();
    for len in [100_000, 20_000_000, 20_000_000] {
        let (before, key) = (charged(), &team.key);
        raw.send(format!("POST /v1/traces HTTP/1.1\r\nauthorization: Bearer {key}\r\ncontent-length: {len}\r\n\r\n"));
        raw.send(vec![0; len]);
        assert_eq!(raw.status(), 415);
        raw.send("GET /healthz HTTP/1.1\r\n\r\n");
        assert_eq!(raw.status(), 200);
        eventually("a charge for the body", || (charged() > before).then_some(()));
    }
}

#[test]
fn the_operator_waits_for_no_turn_among_those_who_have_no_key() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let turns_of = |worker| cluster.metric(&format!(r#"tidewrack_pool_slices_total{{worker="{worker}"}}"#));
    let turns = || turns_of("thread") + turns_of("loop");
    for (client, status, takes_turns) in [(cluster.admin(), 404, false), (cluster.client("no key"), 401, true)] {
        let before = turns();
        (0..200).for_each(|_| {
            assert_eq!(client.post("/v1/admin/teams/absent/keys", json!({"scope": "full"})).status, status)
        });
        assert_eq!(turns() >= before + 100.0, takes_turns);
    }
}

#[test]
fn a_refusal_does_not_wait_for_the_body() {
    let mut raw = SHARED.client("wrong").raw("POST /v1/traces", "content-length: 1000000\r\n");
    assert_eq!(raw.status(), 401);
}

#[test]
fn a_connection_outlives_its_refusals_and_only_the_full_door_refuses() {
    let cluster = Cluster::start(&["--nodes", "1", "--cores", "1", "--memory-cache", "0", "--disk-cache", "0"]);
    let team = cluster.team();
    team.save([span(1, 1, "sealed")]);
    cluster.flush();
    let search = |key: &str, body: &str| {
        format!(
            "POST /v1/search HTTP/1.1\r\nauthorization: Bearer {key}\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        )
    };
    let count = search(&team.key, r#"{"q": "sealed", "count": true}"#);
    signal("STOP", &cluster.file["store"]["pid"]);
    let mut stuck = Vec::from_iter((0..99).map(|_| team.connect()));
    stuck.iter_mut().for_each(|raw| raw.send(&count));
    let (mut last, mut raw) = (team.connect(), team.connect());
    // Requests on different connections reach the door in any order, so the last is sent once it is known to be full.
    eventually("a full door", || (cluster.metric(r#"tidewrack_door_refusals_total{door="scan"}"#) > 0.0).then_some(()));
    last.send(&count);
    assert_eq!(last.status(), 429);
    for (request, status) in [
        (&count, 429),
        (&count, 429),
        (&search(&team.key, r#"{"end": "0"}"#), 200),
        (&search(&team.key, r#"{"count": true, "unknown": 1}"#), 400),
        (&search("wrong", r#"{"count": true}"#), 401),
    ] {
        raw.send(request);
        assert_eq!(raw.status(), status, "{request}");
    }
    signal("CONT", &cluster.file["store"]["pid"]);
}

#[test]
fn with_a_certificate_a_node_speaks_tls_over_both_versions_of_http() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let team = cluster.team();
    team.save([span(1, 1, &"long ".repeat(1 << 20))]);
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (cert, key) = (cluster.dir.join("cert.pem"), cluster.dir.join("key.pem"));
    std::fs::write(&cert, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    cluster.kill(0);
    let _node = cluster.revive(0, &["--tls-cert", cert.to_str().unwrap(), "--tls-key", key.to_str().unwrap()]);

    let url = format!("https://127.0.0.1:{}", cluster.ports.base);
    let trusting = || {
        let root = reqwest::Certificate::from_der(made.cert.der()).unwrap();
        reqwest::blocking::Client::builder().no_proxy().tls_certs_only([root])
    };
    for (client, version) in [(trusting().http1_only(), "HTTP/1.1"), (trusting(), "HTTP/2.0")] {
        let client = client.build().unwrap();
        for _ in 0..3 {
            let request = || client.get(url.clone() + &trace_path(1)).bearer_auth(&team.key).send().ok();
            let reply = eventually("a trace over TLS", || request().filter(|reply| reply.status() == 200));
            assert_eq!(format!("{:?}", reply.version()), version);
            assert_eq!(spans_of(&serde_json::from_slice(&reply.bytes().unwrap()).unwrap())[0]["name"], json!("step"));
        }
    }
    assert!(http().get(url.replace("https", "http") + "/healthz").send().is_err());
}
