//! The request log, and the refusals of limits. `faults/test_operators.py` checks the limits' rates.

use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{Cluster, SHARED, eventually},
    mcp,
};

#[test]
fn each_request_of_a_known_key_is_logged_while_the_log_is_on() {
    let cluster = Cluster::start(&[]);
    let (admin, (ops_name, ops), (name, team)) = (cluster.admin(), cluster.named_team(), cluster.named_team());
    let across = admin.post("/v1/admin/keys", json!({"name": "all", "teams": "*"})).ok();
    team.search(json!({"q": "before"}));
    team.save([span(1, 1, "text"), span(2, 2, "text")]);
    admin.put("/v1/admin/log", json!({"team": "nobody"})).refused(404, "no team");
    admin.put("/v1/admin/log", json!({"team": ops_name})).ok();

    team.search(json!({"q": format!("during {} {}", team.key, admin.key)}));
    team.post("/v1/search", json!({"q": "(unclosed"})).refused(400, "bracket");
    team.get(&trace_path(1)).ok();
    team.delete(&trace_path(2)).ok();
    team.get("/v1/admin/status").refused(401, "admin");
    team.save([span(3, 3, "text")]);
    mcp::call(&team, "count", json!({"q": "asked"}));
    cluster.client(across["api_key"].as_str().unwrap()).search(json!({"q": "everywhere"}));
    cluster.client("tw_9_unknown").post("/v1/search", json!({"q": "stranger"})).refused(401, "key");
    let made = admin.post(&format!("/v1/admin/teams/{name}/keys"), json!({})).ok();
    let (own, key_id) = (format!("@tidewrack.team:={name}"), across["id"].as_str().unwrap());
    let expected = [
        "@tidewrack.query:during @http.route:=\"/v1/search\" @http.response.status_code:=200 @stats.took_ms:>=0",
        "@tidewrack.query:unclosed @http.response.status_code:=400 @span.status:=error",
        &format!("@http.request.method:=GET @http.route:=\"/v1/traces/{{trace_id}}\" {}", trace_id(1)),
        &format!("@http.request.method:=DELETE {}", trace_id(2)),
        "@http.route:=\"/v1/admin/status\" @http.response.status_code:=401",
        "@tidewrack.query:=asked @tidewrack.tool:=count",
        &format!("@tidewrack.query:=everywhere @tidewrack.key_id:=\"{key_id}\" @tidewrack.team:={ops_name}"),
        &format!("@tidewrack.key_id:=admin @tidewrack.action:{}", made["id"].as_str().unwrap()),
        "@name:=usage @spans:>0 @ingested_bytes:>0",
    ];
    for entry in expected {
        eventually(entry, || (ops.count(&format!("{own} {entry}")) > 0).then_some(()));
    }

    admin.put("/v1/admin/log", json!({"team": null})).ok();
    team.on(0).search(json!({"q": "afterwards"}));
    admin.put("/v1/admin/log", json!({"team": ops_name})).ok();
    team.on(0).search(json!({"q": "again"}));
    for entry in ["@tidewrack.query:again", "\"stop logging\""] {
        eventually(entry, || (ops.count(entry) > 0).then_some(()));
    }
    let secrets = [&team.key, &admin.key, made["api_key"].as_str().unwrap()];
    for absent in ["before", "afterwards", "stranger", "@http.route:=\"/v1/traces\""].into_iter().chain(secrets) {
        assert_eq!(ops.count(&format!("{absent} {own}")), 0, "{absent}");
    }
}

#[test]
fn keys_that_no_longer_work_are_logged_by_every_node_each_time() {
    let cluster = Cluster::start(&[]);
    let (admin, (ops_name, ops), (name, _)) = (cluster.admin(), cluster.named_team(), cluster.named_team());
    let client = |key: &Value| cluster.client(key["api_key"].as_str().unwrap());
    let across = |seconds| json!({"name": "all", "teams": "*", "expires_in_s": seconds});
    let expired = admin.post("/v1/admin/keys", across(1)).ok();
    eventually("its end", || (client(&expired).on(0).get("/v1/fields").status == 401).then_some(()));
    let revoked = [("/v1/admin/keys", across(1000)), (&format!("/v1/admin/teams/{name}/keys"), json!({}))];
    let revoked = revoked.map(|(path, body)| {
        let key = admin.post(path, body).ok();
        client(&key).on(0).get("/v1/fields").ok();
        admin.delete(&format!("{path}/{}", key["id"].as_str().unwrap())).ok();
        key
    });
    admin.put("/v1/admin/log", json!({"team": ops_name})).ok();

    let keys = Vec::from_iter(revoked.into_iter().chain([expired]));
    for (key, node) in keys.iter().flat_map(|key| [0, 0, 1, 1, 2, 2].map(|node| (key, node))) {
        cluster.client(&format!("{}0", client(key).key)).on(node).post("/v1/search", json!({})).refused(401, "key");
        client(key).on(node).post("/v1/search", json!({})).refused(401, "key");
    }
    let refused = "@http.route:=\"/v1/search\" @http.response.status_code:=401";
    for key in &keys {
        let entry = format!("{refused} @tidewrack.key_id:={}", key["id"]);
        eventually(&entry, || (ops.count(&entry) == 6).then_some(()));
    }
    assert_eq!(ops.count(refused), 18, "keys that were never made are logged");
}

#[test]
fn a_limit_holds_on_every_node_and_names_itself() {
    let (admin, (name, team)) = (SHARED.admin(), SHARED.named_team());
    let path = format!("/v1/admin/teams/{name}/limits");
    (0..3).for_each(|node| _ = team.on(node).count(""));
    for wrong in [json!(-1), json!(0.5), json!(1e30)] {
        admin.put(&path, json!({"ingest_bytes_per_s": wrong})).refused(400, "ingest_bytes_per_s");
    }
    assert_eq!(admin.put(&path, json!({"ingest_bytes_per_s": 1e6})).ok()["ingest_bytes_per_s"], 1_000_000);
    admin.put(&path, json!({"ingest_bytes_per_s": 0, "search_cpu_ms_per_s": 0})).ok();
    let spans = document("agent", [span(1, 1, "")]).to_string();
    let requests =
        [("/v1/traces", &*spans, 503, "ingest_bytes_per_s"), ("/v1/search", "{}", 429, "search_cpu_ms_per_s")];
    for ((path, body, status, member), node) in requests.into_iter().cycle().zip([0, 0, 1, 1, 2, 2]) {
        let send = || team.on(node).request(Method::POST, path).header("content-type", JSON).body(body.to_owned());
        let reply = eventually(member, || Some(Reply::of(send())).filter(|reply| reply.text().contains(member)));
        assert!(reply.status == status && reply.headers.contains_key("retry-after"), "{reply:?}");
    }
    admin.put(&path, json!({})).ok();
    team.save([span(1, 1, "")]);
    assert_eq!(team.count(""), 1);
}
