//! A try that its client has given up changes nothing, on any route.

use reqwest::Method;
use serde_json::{Value, json};

use crate::{client::*, cluster::Cluster};

/// These only read, or start or end a read.
const READS: [&str; 8] = [
    "POST /v1/jobs",
    "DELETE /v1/jobs/{id}",
    "POST /v1/search",
    "POST /v1/fields",
    "POST /v1/export",
    "POST /v1/export/annotations",
    "POST /v1/traces/{trace_id}/spans/{span_id}/matches",
    "POST /v1/admin/teams/{team}/retention/preview",
];

/// No later request takes back what these do, so they have nothing to undo.
const FINAL: [&str; 9] = [
    "DELETE /v1/traces/{trace_id}",
    "DELETE /v1/admin/keys/{id}",
    "DELETE /v1/admin/teams/{team}/keys/{id}",
    "POST /v1/admin/teams/{team}/keys/{id}/rotate",
    "POST /v1/admin/flush",
    "POST /v1/admin/compact",
    "POST /v1/admin/upgrade",
    "POST /v1/admin/backup-object",
    // Nobody learns the key of a try that was given up, and a revoked one is not made again.
    "POST /v1/admin/keys",
];

/// A request that would change something. A write replaces what the same with another `word` has saved.
fn body(route: &str, (team, node): (&str, &Value), word: &str) -> Value {
    match route {
        "POST /v1/traces" => document("agent", [span(1, 1, word)]),
        "POST /v1/annotations" => json!({"annotations": [{"trace_id": trace_id(1), "name": "verdict", "value": word}]}),
        "POST /v1/admin/teams" => json!({"name": word}),
        "POST /v1/admin/teams/{team}/keys" => json!({"scope": "read"}),
        "PUT /v1/admin/teams/{team}/retention" => json!({"seconds": 3600}),
        "PUT /v1/admin/teams/{team}/limits" => json!({"ingest_bytes_per_s": 1_000_000}),
        "PUT /v1/admin/log" => json!({"team": team}),
        "POST /v1/admin/drain" | "POST /v1/admin/may-stop" | "POST /v1/admin/may-stop/cancel" => json!({"node": node}),
        "POST /v1/admin/accept-loss" => json!({"confirm": true}),
        "POST /v1/admin/teams/{team}/lost-and-found/import"
        | "POST /v1/admin/teams/{team}/lost-and-found/discard"
        | "DELETE /v1/admin/teams/{team}" => json!({}),
        _ => panic!("{route} must refuse a late try, or be listed as having nothing to undo"),
    }
}

#[test]
fn every_described_route_that_could_undo_a_change_refuses_revision_0() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let ((name, team), admin, mut refused) = (cluster.named_team(), cluster.admin(), 0);
    for (path, operations) in cluster.client("").get("/openapi.json").ok()["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let method = Method::from_bytes(method.to_uppercase().as_bytes()).unwrap();
            let route = format!("{method} {path}");
            // A log record's id comes from its content, so it replaces no other.
            if method.is_safe() || READS.iter().chain(&FINAL).chain(&["POST /v1/logs"]).any(|it| *it == route) {
                continue;
            }
            let (path, is_admin) = (path.replace("{team}", &name), path.starts_with("/v1/admin"));
            let body = |word| body(&route, (&name, &cluster.node(0)["url"]), word);
            if !is_admin {
                team.call(Method::POST, &path, |request| request.json(&body("later"))).ok();
            }
            let client = if is_admin { &admin } else { &team };
            let reply =
                client.call(method, &path, |request| request.header("tidewrack-revision", 0).json(&body("late")));
            assert_eq!(reply.status, 412, "{route}: {}", reply.text());
            assert!(reply.headers.contains_key("tidewrack-revision"), "{route}");
            refused += 1;
        }
    }
    assert!(refused >= 14);
}
