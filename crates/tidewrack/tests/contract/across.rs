//! Keys across teams. One team that has a copy of all their spans says what the answers must be.

use std::sync::LazyLock;

use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{SHARED, eventually},
    mcp,
};

fn key_across(teams: Value) -> (Client, Value) {
    let made = SHARED.admin().post("/v1/admin/keys", json!({"name": "incident", "teams": teams})).ok();
    (SHARED.client(made["api_key"].as_str().unwrap()), made)
}

fn teams_of(hits: &Value) -> Vec<&str> {
    hits.as_array().unwrap().iter().map(|hit| hit["team"].as_str().unwrap()).collect()
}

/// Twenty teams of uneven size that use the same ids and times, their key, and the team with all their spans. There each span names
/// its team in `team`, and its trace's id ends with that team's place.
static TEAMS: LazyLock<(Vec<String>, Client, Client)> = LazyLock::new(|| {
    let (mut teams, union) = (Vec::from_iter((0..20).map(|_| SHARED.named_team())), SHARED.team());
    teams.sort_by_key(|(name, _)| name.clone());
    let mut random = fastrand::Rng::with_seed(1);
    for (place, (name, team)) in (0..).zip(&teams) {
        let numbers = Vec::from_iter((1..=300).filter(|_| place != 5 && random.u64(0..=place * place / 8) == 0));
        let (mut own, mut copies) = (Vec::new(), Vec::new());
        for number in numbers {
            let output = text("output.value", ["red", "red blue", "green", "blue"][random.usize(..4)]);
            let tokens = json!({"key": "tokens", "value": {"intValue": random.u32(..60).to_string()}});
            let attributes = json!({"attributes": [output, tokens, text("team", name)]});
            own.push(with(span(1 + number % 70, number, ""), attributes.clone()));
            copies.push(with(span((1 + number % 70) << 8 | place, number, ""), attributes));
        }
        if !own.is_empty() {
            team.save(own);
            union.save(copies);
        }
        if place == 3 {
            SHARED.flush();
        }
    }
    let names = Vec::from_iter(teams.into_iter().map(|(name, _)| name));
    (names.clone(), key_across(json!(names)).0, union)
});

/// The same search for the team that has all the spans.
fn for_union(search: &Value) -> Value {
    serde_json::from_str(&search.to_string().replace("span.team", "team")).unwrap()
}

#[test]
fn pages_are_those_of_one_team_with_all_the_spans() {
    let (names, across, union) = &*TEAMS;
    let two = format!("red (@span.team:={} OR NOT @span.team:={})", names[0], names[1]);
    let queries = [
        ("green", 23),
        ("blue TRACE(green)", 90),
        ("TRACE(BY @output.value HAVING spans > 1)", 200),
        (&two, 300),
        ("", 1_000),
        ("absent", 20),
    ];
    for ((q, limit), turn) in queries.into_iter().flat_map(|query| (0..8).map(move |turn| (query, turn))) {
        let search = json!({
            "q": q, "limit": limit, "order": (["newest", "oldest"][turn % 2]), "group_by": (turn / 2 % 2 == 1).then_some("trace"),
            "count": turn % 3 == 0, "fields": ["span.team", "tokens"], "largest": (turn >= 4).then_some("@tokens"),
        });
        let (mut ours, mut theirs) = (search.clone(), for_union(&search));
        loop {
            let (found, expected) = (across.search(ours.clone()), union.search(theirs.clone()));
            let shown = |page: &Value, team: &str| {
                let each = |hit: &Value| {
                    json!([hit["span_id"], hit["fields"][team], hit["fields"]["tokens"], hit["snippets"]])
                };
                (Vec::from_iter(page["hits"].as_array().unwrap().iter().map(each)), page["total"].clone())
            };
            assert_eq!(shown(&found, "span.team"), shown(&expected, "team"), "{ours}");
            assert!(found["hits"].as_array().unwrap().iter().all(|hit| hit["team"] == hit["fields"]["span.team"][0]));
            (ours["cursor"], theirs["cursor"]) = (found["next_cursor"].clone(), expected["next_cursor"].clone());
            assert_eq!(ours["cursor"].is_null(), theirs["cursor"].is_null());
            if ours["cursor"].is_null() {
                break;
            }
        }
    }
}

#[test]
fn counts_and_measures_are_exact() {
    let (_, across, union) = &*TEAMS;
    let measures = [
        "p90(@tokens)",
        "traces",
        "distinct(@tokens)",
        "distinct(@span.team)",
        "avg(@tokens)",
        "sum(@span.team)",
        "duration_ms",
    ];
    let keys =
        [json!([]), json!(["@output.value", "@span.team"]), json!(["@span.team", "TRACE(@output.value)", "name"])];
    for (by, limit) in
        keys.into_iter().chain([json!(["TRACE(@tokens)"]), json!(["TRACE(@span.team)"])]).zip([0, 20, 0, 50, 0])
    {
        let search = json!({
            "q": "blue", "limit": limit, "count": true, "group_by": "trace", "histogram_interval_ms": 50_000, "sum": ["@tokens"],
            "count_by": ["@tokens", "@span.team"], "aggregate": {"by": by, "measures": measures, "interval_ms": 200_000},
        });
        let (found, expected) = (for_union(&across.search(search.clone())), union.search(for_union(&search)));
        for member in ["total", "histogram", "sums", "counts", "aggregate"] {
            assert!(!found[member].is_null());
            assert_eq!(found[member], expected[member], "{member} of {search}");
        }
    }
    let page = json!({"limit": 0, "aggregate": {"by": ["@tokens"], "measures": ["spans", "first", "last"], "offset": 7, "limit": 3}});
    let [found, expected] = [across, union].map(|team| team.search(page.clone())["aggregate"].take());
    for member in ["/2/by", "/2/values/0", "/0/values/1/span_id", "/1/values/2/start_time_unix_nano"] {
        assert_eq!(found["rows"].pointer(member).unwrap(), expected["rows"].pointer(member).unwrap());
    }
    let ids = across.search(json!({"limit": 0, "aggregate": {"measures": ["distinct(@span.trace_id)"]}}));
    assert_eq!(ids["aggregate"]["rows"][0]["values"], json!([70]));
}

#[test]
fn a_key_reads_only_its_teams_and_writes_nothing() {
    let [(a, own), (b, second), (c, outsider)] = [(); 3].map(|()| SHARED.named_team());
    for (team, word) in [(&own, "first"), (&second, "second"), (&outsider, "secret")] {
        team.save([with(span(1, 1, ""), json!({"attributes": [text("output.value", word), text(word, "x")]}))]);
    }
    let (across, _) = key_across(json!([a, b]));
    assert_eq!([across.count(""), across.count("secret"), across.count("first TRACE(second)")], [2, 0, 0]);
    assert_eq!(teams_of(&across.search(json!({"teams": [b]}))["hits"]), [&b]);
    let fields = across.get("/v1/fields").ok().to_string();
    assert!(fields.contains("first") && fields.contains("second") && !fields.contains("secret"), "{fields}");
    let named = across.search(json!({"q": "first", "limit": 200, "fields": ["second", "secret"]}));
    assert_eq!(named["unknown_fields"], json!(["secret"]));
    assert_eq!(own.count(&format!("@span.team:={a}")), 1);

    let paths = ["?", "?view=outline&", "?view=outline&limit=1&", "/annotations?", "/transcript?"]
        .map(|rest| trace_path(1) + rest)
        .into_iter();
    for path in paths.chain(["?", "/values?", "/value?field=name&"].map(|rest| span_path(1, 1) + rest)) {
        assert_eq!(across.get(&format!("{path}team={b}")).ok(), second.get(&path).ok());
        across.get(&path).refused(400, "team");
        across.get(&format!("{path}team={c}")).refused(400, "covers no team");
        own.get(&format!("{path}team={b}")).refused(400, "covers no team");
    }
    for client in [&across, &own] {
        client.post("/v1/search", json!({"teams": [c]})).refused(400, "covers no team");
        for path in ["unsealed", "annotations", "fields"] {
            client.get(&format!("/v1/{path}?team={c}")).refused(400, "covers no team");
        }
        client.post(&format!("{}/matches?team={c}", span_path(1, 1)), json!({"q": "secret"})).refused(400, "covers");
    }
    across.delete(&format!("{}?team={a}", trace_path(1))).refused(401, "read-only");
    assert_eq!(across.export(JSON, "identity", document("x", [span(2, 2, "")]).to_string()).status, 401);
    across.get("/v1/admin/keys").refused(401, "admin");

    let cursor_of = |client: &Client| json!({"limit": 1, "cursor": client.search(json!({"limit": 1}))["next_cursor"]});
    let (other, _) = key_across(json!([a, c]));
    for (maker, user) in [(&across, &other), (&across, &own), (&outsider, &across)] {
        user.post("/v1/search", cursor_of(maker)).refused(400, "cursor");
    }

    let value =
        |team: Value| json!({"team": team, "trace_id": trace_id(1), "span_id": span_id(1), "field": "output.value"});
    assert_eq!(mcp::call(&across, "read_value", value(json!(b)))["untrusted_trace_data"]["text"], "second");
    for team in [json!(c), Value::Null] {
        assert_eq!(mcp::call(&across, "read_value", value(team))["error"]["code"], "invalid_request");
    }
    assert_eq!(teams_of(&mcp::call(&across, "search", json!({"teams": [a]}))["untrusted_trace_data"]["hits"]), [&a]);
    assert_eq!(mcp::call(&across, "count", json!({}))["total"], 2);
}

#[test]
fn later_pages_keep_each_teams_snapshot_and_hide_what_was_deleted() {
    let [(a, first), (b, second)] = [(); 2].map(|()| SHARED.named_team());
    first.save([span(1, 9, ""), span(2, 5, ""), span(3, 3, "")]);
    let (across, _) = key_across(json!([a, b]));
    let cursor = &across.search(json!({"limit": 1}))["next_cursor"];
    first.save([span(4, 4, "")]);
    second.save([span(4, 6, "")]);
    first.delete(&trace_path(2)).ok();
    assert_eq!((across.find(json!({"cursor": cursor})), across.find(json!({}))), (vec![3], vec![9, 6, 4, 3]));
}

#[test]
fn a_key_ends_with_its_time_or_its_revocation_and_covers_no_team_that_is_made_again() {
    let (admin, (name, team)) = (SHARED.admin(), SHARED.named_team());
    team.save([span(1, 1, "old")]);
    let ((listed, _), (all, made)) = (key_across(json!([name])), key_across(json!("*")));
    admin.delete(&format!("/v1/admin/teams/{name}"));
    let again = SHARED.client(admin.post("/v1/admin/teams", json!({"name": name})).ok()["api_key"].as_str().unwrap());
    again.save([span(2, 2, "new")]);
    assert_eq!((listed.count(""), all.find(json!({"teams": [name]}))), (0, vec![2]));
    listed.get(&format!("{}?team={name}", trace_path(2))).refused(400, "covers no team");

    let list = || admin.get("/v1/admin/keys").text();
    let id = made["id"].as_str().unwrap();
    assert!(list().contains(id) && !list().contains(&all.key));
    (0..3).for_each(|node| _ = all.on(node).search(json!({"teams": [name]})));
    admin.delete(&format!("/v1/admin/keys/{id}"));
    for (node, path) in
        ["/v1/fields".into(), format!("{}?team={name}", trace_path(2)), trace_path(2)].iter().enumerate()
    {
        all.on(node).get(path).refused(401, "unknown API key");
    }
    assert!(!list().contains(id));

    let brief = admin.post("/v1/admin/keys", json!({"name": "brief", "teams": [name], "expires_in_s": 1})).ok();
    let brief = SHARED.client(brief["api_key"].as_str().unwrap());
    eventually("the key's end", || (brief.post("/v1/search", json!({})).status == 401).then_some(()));
    for (teams, status) in [(json!([]), 400), (json!("all"), 400), (json!(["nobody"]), 404)] {
        admin.post("/v1/admin/keys", json!({"name": "wrong", "teams": teams})).refused(status, "team");
    }
}

#[test]
fn a_key_uses_up_nothing_of_its_teams() {
    let (admin, (name, team)) = (SHARED.admin(), SHARED.named_team());
    team.save((1..=2_000).map(|number| span(number, number, "some text")));
    admin.put(&format!("/v1/admin/teams/{name}/limits"), json!({"search_cpu_ms_per_s": 0})).ok();
    let (across, _) = key_across(json!([name]));
    for _ in 0..6 {
        assert_eq!(across.find(json!({"q": "text", "limit": 2_000})).len(), 2_000);
        across.get(&format!("{}?team={name}", trace_path(1))).ok();
    }
    let status = &admin.get("/v1/admin/status").ok()["teams"][&name];
    assert_eq!([&status["searches"], &status["search_cpu_ms"], &status["search_cpu_ms_per_s"]], [0; 3]);
}

#[test]
fn a_key_that_is_revoked_while_it_waits_sees_no_later_span() {
    let (name, team) = SHARED.named_team();
    for path in ["/v1/search".into(), format!("/v1/search?team={name}")] {
        let (across, made) = key_across(json!([name]));
        let search = json!({"after": across.post(&path, json!({})).ok()["snapshot"], "wait_ms": 30_000});
        std::thread::scope(|scope| {
            let waiting = scope.spawn(|| across.post(&path, search));
            std::thread::sleep(std::time::Duration::from_millis(300));
            SHARED.admin().delete(&format!("/v1/admin/keys/{}", made["id"].as_str().unwrap()));
            team.save([span(1, path.len() as u64, "later")]);
            waiting.join().unwrap().refused(401, "unknown API key");
        });
    }
}

#[test]
fn a_key_follows_its_teams_and_sees_their_annotations() {
    let [(a, first), (b, second), (c, outsider)] = [(); 3].map(|()| SHARED.named_team());
    [&first, &second].into_iter().for_each(|team| team.save([span(1, 9, "old")]));
    let (across, _) = key_across(json!([a, b]));
    let page = across.search(json!({"limit": 1}));
    let snapshot = &page["snapshot"];
    assert_eq!(across.search(json!({"limit": 1, "cursor": page["next_cursor"]}))["snapshot"], *snapshot);
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| across.search(json!({"q": "new", "after": snapshot, "wait_ms": 30_000})));
        std::thread::sleep(std::time::Duration::from_millis(300));
        second.save([span(2, 2, "new")]);
        assert_eq!(teams_of(&waiting.join().unwrap()["hits"]), [&b]);
    });
    first.save([span(3, 3, "new")]);
    assert_eq!([across.find(json!({"at": snapshot})), across.find(json!({"after": snapshot}))], [[9, 9], [3, 2]]);
    assert_eq!(across.find(json!({"after": snapshot, "teams": [b]})), [2]);
    assert_eq!(key_across(json!([a, b])).0.find(json!({"after": snapshot})), [3, 2]);
    let other = key_across(json!([a, c])).0;
    for (maker, user) in [(&across, &other), (&across, &first), (&outsider, &across)] {
        for member in ["at", "after"] {
            user.post("/v1/search", json!({member: maker.search(json!({}))["snapshot"]})).refused(400, member);
        }
    }
    across.post("/v1/search", json!({"at": across.search(json!({"teams": [a]}))["snapshot"]})).refused(400, "at");

    let note =
        json!({"annotations": [{"trace_id": trace_id(1), "span_id": null, "name": "incident", "value": "INC-7"}]});
    across.post(&format!("/v1/annotations?team={a}"), note.clone()).refused(401, "read-only");
    first.post("/v1/annotations", note).ok();
    let noted = across.search(json!({"q": "@note.incident:*", "aggregate": {"by": ["@span.team", "@note.incident"]}}));
    assert_eq!(teams_of(&noted["hits"]), [&a]);
    assert_eq!(noted["aggregate"]["rows"], json!([{"by": [a, "INC-7"], "values": [1]}]));
}
