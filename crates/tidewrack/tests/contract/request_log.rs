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
    let (third, _) = cluster.named_team();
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
    let made = admin.post(&format!("/v1/admin/teams/{name}/keys"), json!({"scope": "full"})).ok();
    let (own, key_id) = (format!("@tidewrack.team:={name}"), across["id"].as_str().unwrap());
    let expected = [
        "@tidewrack.query:during @http.route:=\"/v1/search\" @http.response.status_code:=200 @stats.took_ms:>=0",
        "@tidewrack.query:unclosed @http.response.status_code:=400 @span.status:=error",
        &format!("@http.request.method:=GET @http.route:=\"/v1/traces/{{trace_id}}\" {}", trace_id(1)),
        &format!("@http.request.method:=DELETE {}", trace_id(2)),
        "@http.route:=\"/v1/admin/status\" @http.response.status_code:=401",
        "@tidewrack.query:=asked @tidewrack.tool:=count",
        &format!("@tidewrack.query:=everywhere @tidewrack.key_id:=\"{key_id}\" @tidewrack.team:={third}"),
        &format!("@tidewrack.key_id:=admin @tidewrack.action:{}", made["id"].as_str().unwrap()),
        "@name:=usage @spans:>0 @ingested_bytes:>0",
    ];
    for entry in expected {
        eventually(entry, || (ops.count(&format!("{own} {entry}")) > 0).then_some(()));
    }
    assert_eq!(ops.count(&format!("@tidewrack.query:=everywhere @tidewrack.team:={ops_name}")), 0);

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
    let revoked =
        [("/v1/admin/keys", across(1000)), (&format!("/v1/admin/teams/{name}/keys"), json!({"scope": "full"}))];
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
    admin.put(&path, json!({"ingest_bytes_per_s": null, "search_cpu_ms_per_s": null})).ok();
    team.save([span(1, 1, "")]);
    assert_eq!(team.count(""), 1);
}

#[test]
fn a_limit_that_is_not_named_stays() {
    let path = format!("/v1/admin/teams/{}/limits", SHARED.named_team().0);
    for (change, ingest, search) in [
        (json!({"ingest_bytes_per_s": 5}), json!(5), json!(null)),
        (json!({"search_cpu_ms_per_s": 7}), json!(5), json!(7)),
        (json!({}), json!(5), json!(7)),
        (json!({"ingest_bytes_per_s": null}), json!(null), json!(7)),
    ] {
        let both = json!({"ingest_bytes_per_s": ingest, "search_cpu_ms_per_s": search});
        assert_eq!(SHARED.admin().put(&path, change).ok(), both);
    }
}

#[test]
fn a_new_key_needs_a_scope() {
    let path = format!("/v1/admin/teams/{}/keys", SHARED.named_team().0);
    SHARED.admin().post(&path, json!({})).refused(400, "scope");
}

#[test]
fn a_key_for_all_teams_reads_none_that_the_log_has_gone_to() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (admin, (ops_name, ops), team) = (cluster.admin(), cluster.named_team(), cluster.team());
    [&ops, &team].iter().for_each(|it| it.save([span(1, 1, "needle")]));
    let [all, listed] = [json!("*"), json!([ops_name])].map(|teams| {
        let key = admin.post("/v1/admin/keys", json!({"name": "wide", "teams": teams})).ok();
        cluster.client(key["api_key"].as_str().unwrap())
    });
    let needle = "@output.value:needle";
    assert_eq!(all.count(needle), 2);
    // They are more changes than the ledger lists.
    for log in [json!(ops_name)].into_iter().chain(vec![json!(null); 20]) {
        admin.put("/v1/admin/log", json!({"team": log})).ok();
        assert_eq!((all.count(needle), listed.count(needle)), (1, 1));
        all.get(&format!("{}?team={ops_name}", trace_path(1))).refused(400, "covers no team");
    }
}

/// One node whose log is on, and the log's team.
fn logging() -> (Cluster, Client) {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (name, ops) = cluster.named_team();
    cluster.admin().put("/v1/admin/log", json!({"team": name})).ok();
    (cluster, ops)
}

#[test]
fn the_log_has_no_secret_in_any_spelling_and_no_unknown_method() {
    let (cluster, ops) = logging();
    let (team, token) = (cluster.team(), cluster.admin().key);
    let secret = team.key.rsplit('_').next().unwrap();
    let (front, back) = secret.split_at(20);
    let spellings = [
        team.key.replace('_', "%5F"),
        team.key[3..].to_owned(),
        format!("key:\\n{secret}"),
        format!("{front}-{back}"),
        String::from_iter(secret.bytes().map(|byte| format!("%{byte:x}"))),
        String::from_iter(secret.bytes().map(|byte| format!("\\u{byte:04x}"))),
        base64::Engine::encode(&base64::engine::general_purpose::STANDARD, format!("user:{}", team.key)),
        token.to_uppercase(),
    ];
    spellings.iter().for_each(|spelling| _ = team.count(&format!("\"{spelling}\" hunt")));
    team.get(&format!("/v1/traces/{}", spellings[0])).refused(400, "");
    assert_eq!(team.call(team.key.parse().unwrap(), "/v1/search", |request| request).status, 405);
    eventually("the last entry", || (ops.count("@http.response.status_code:=405") > 0).then_some(()));
    assert_eq!(ops.count("@tidewrack.query:\"redacted hunt\""), spellings.len() as u64);
    assert_eq!((ops.count(&format!("REGEX(\"{back}\")")), ops.count("@http.request.method:=_OTHER")), (0, 1));
}

#[test]
fn the_log_has_no_key_in_two_pieces() {
    let (cluster, ops) = logging();
    let team = cluster.team();
    let secret = team.key.rsplit('_').next().unwrap();
    for (front, back) in (1..secret.len()).map(|at| secret.split_at(at)) {
        team.count(&format!("alone \"{front} {back}\""));
        team.count(&format!("beside 1 \"{front} {back}\" 00f067aa0ba902b7"));
    }
    let all = "@tidewrack.query:alone OR @tidewrack.query:beside";
    eventually("all entries", || (ops.count(&format!("({all}) NOT @tidewrack.query:tidewrack")) == 94).then_some(()));
    assert_eq!(ops.count(r#"@tidewrack.query:REGEX("^(alone|beside).*[0-9a-f]{20}")"#), 0);
}

#[test]
fn the_log_keeps_the_names_of_teams_that_look_like_secrets_and_no_secret_that_is_given_as_one() {
    let (cluster, ops) = logging();
    let (admin, name, key) = (cluster.admin(), "5e".repeat(32), cluster.team().key);
    let secret = key.rsplit('_').next().unwrap();
    admin.post("/v1/admin/teams", json!({"name": name})).ok();
    let wide = admin.post("/v1/admin/keys", json!({"name": secret, "teams": "*"})).ok();
    let wide = cluster.client(wide["api_key"].as_str().unwrap());
    wide.search(json!({"teams": [name]}));
    wide.get(&format!("{}?team={name}", trace_path(1))).refused(404, "");
    admin.delete(&format!("/v1/admin/teams/{name}/keys/{secret}")).refused(404, "");
    admin.get(&format!("/v1/admin/teams/{secret}/keys")).refused(404, "");
    wide.post("/v1/search", json!({"teams": [name, secret]})).refused(400, "covers no team");
    eventually("the last entry", || (ops.count("@http.response.status_code:=400") > 0).then_some(()));
    let named = ["tidewrack.team", "tidewrack.action", "url.path"].map(|it| format!("@{it}:{name} NOT @name:=usage"));
    assert_eq!((named.map(|query| ops.count(&query)), ops.count(secret)), ([5, 2, 1], 0));
}

#[test]
fn a_flood_of_long_refusals_is_summed_up_and_a_deleted_team_keeps_its_name() {
    let (cluster, ops) = logging();
    let ((name, gone), flood, began) = (cluster.named_team(), cluster.team(), std::time::Instant::now());
    gone.count("last");
    cluster.admin().delete(&format!("/v1/admin/teams/{name}")).ok();
    let long = json!({"q": "x ".repeat(8_000), "limit": 20_000});
    (0..1_000).for_each(|_| _ = flood.post("/v1/search", long.clone()).refused(400, "limit"));
    let windows = 2 + began.elapsed().as_secs() / 3;
    let refusals =
        json!({"q": "@http.response.status_code:=400", "limit": 0, "count": true, "sum": ["@tidewrack.requests"]});
    let has_all = |reply: &Value| reply["sums"]["@tidewrack.requests"] == 1_000;
    let spans = eventually("all refusals", || Some(ops.search(refusals.clone())).filter(has_all))["total"].as_u64();
    let named = ops.count(&format!("@tidewrack.query:=last @tidewrack.team:={name}"));
    assert!(spans <= Some(101 * windows) && named == 1, "{spans:?} spans in {windows} windows, and {named} named");
}

#[test]
fn a_revoked_key_is_found_out_though_its_requests_are_wrong() {
    let keys = format!("/v1/admin/teams/{}/keys", SHARED.named_team().0);
    let key = SHARED.admin().post(&keys, json!({"scope": "read"})).ok();
    let reader = SHARED.client(key["api_key"].as_str().unwrap()).on(0);
    reader.count("");
    SHARED.admin().delete(&format!("{keys}/{}", key["id"].as_str().unwrap()));
    eventually("a 401", || (reader.post("/v1/search", json!({"cursor": "x"})).status == 401).then_some(()));
}

#[test]
fn the_stats_of_searches_have_the_cpu_time_of_encoding_their_replies() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (name, team) = cluster.named_team();
    team.save((1..3_000).map(|number| span(number, number, &"\"\n".repeat(1_000))));
    let used = || cluster.admin().get("/v1/admin/status").ok()["teams"][&name]["search_cpu_ms"].as_u64().unwrap();
    let (before, search) = (used(), json!({"limit": 3_000, "fields": ["output.value"]}));
    let told: u64 = (0..5).map(|_| team.search(search.clone())["stats"]["cpu_ms"].as_u64().unwrap()).sum();
    let used = used() - before;
    assert!(3 * told >= 2 * used, "the stats have {told} ms of {used}");
}

#[test]
fn the_stats_of_searches_have_the_cpu_time_of_their_hints() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let (name, team) = cluster.named_team();
    team.save((1..3_000).map(|number| span(number, number, &format!("step {number} of many ").repeat(20))));
    let used = || cluster.admin().get("/v1/admin/status").ok()["teams"][&name]["search_cpu_ms"].as_u64().unwrap();
    let (before, search) = (used(), json!({"q": "@name:absent REGEX(\"z\\w+q q\")", "hint": true}));
    let told: u64 = (0..10).map(|_| team.search(search.clone())["stats"]["cpu_ms"].as_u64().unwrap()).sum();
    let used = used() - before;
    assert!(2 * told >= used, "the stats have {told} ms of {used}");
}

#[test]
#[should_panic(expected = "bug 536")]
fn the_log_keeps_a_query_for_the_name_of_a_team_that_looks_like_a_secret() {
    let ((cluster, ops), name) = (logging(), "5e".repeat(32));
    cluster.admin().post("/v1/admin/teams", json!({"name": name})).ok();
    cluster.team().count(&format!("readers {name}"));
    let entry = "@tidewrack.query:readers NOT @tidewrack.query:tidewrack";
    eventually("the entry", || (ops.count(entry) > 0).then_some(()));
    assert_eq!(ops.count(&format!("{entry} @tidewrack.query:{name}")), 1, "bug 536");
}
