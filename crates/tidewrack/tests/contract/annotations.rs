//! Annotations, and the fields `@note.*`.

use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{SHARED, eventually},
    following::snapshot,
    mcp,
};

const PATH: &str = "/v1/annotations";

/// Span 0 is the whole trace.
pub fn note(trace: u64, span: u64, name: &str, value: Value) -> Value {
    json!({"trace_id": trace_id(trace), "span_id": (span > 0).then(|| span_id(span)), "name": name, "value": value})
}

pub fn annotate(team: &Client, notes: impl IntoIterator<Item = Value>) -> Value {
    team.post(PATH, json!({"annotations": Vec::from_iter(notes)})).ok()
}

fn listed(team: &Client, trace: u64) -> Vec<Value> {
    team.get(&(trace_path(trace) + "/annotations")).ok()["annotations"].as_array().unwrap().clone()
}

#[test]
fn a_changed_annotation_does_not_wait_behind_its_own_refused_tries() {
    let (team, mut revision) = (SHARED.team(), "0".to_owned());
    annotate(&team, [note(1, 0, "verdict", json!("fine"))]);
    let body = json!({"annotations": [note(1, 0, "verdict", json!("bad"))]}).to_string();
    let refusals = (0..8).position(|_| {
        let request = team.request(Method::POST, PATH).header("tidewrack-revision", &revision);
        let reply = Reply::of(request.header("content-type", JSON).body(body.clone()));
        if let Some(newer) = reply.headers.get("tidewrack-revision") {
            revision = newer.to_str().unwrap().into();
        }
        reply.status == 200
    });
    assert!(matches!(refusals, Some(1..)), "{refusals:?}");
    assert_eq!(listed(&team, 1)[0]["value"], "bad");
}

#[test]
fn a_note_is_a_field_of_its_spans_or_of_all_of_its_trace() {
    let team = SHARED.team();
    team.save([span(1, 1, "a"), span(1, 2, "b"), span(2, 3, "a"), span(3, 4, "a")]);
    let notes = [
        note(1, 0, "verdict", json!("Prompt injection")),
        note(1, 2, "verdict", json!("fine")),
        note(2, 3, "score", json!(0.5)),
        note(3, 0, "score", json!(7)),
        note(4, 0, "seen", json!(true)),
    ];
    assert_eq!(annotate(&team, notes), json!({"saved": 5, "dropped": 0}));
    team.save([span(1, 5, "later"), span(4, 6, "later")]);
    SHARED.fresh_and_sealed(|| {
        for (q, expected) in [
            ("@note.verdict:injection", &[5, 1][..]),
            (r#"@note.verdict:"prompt injection" a"#, &[1]),
            ("@note.verdict:=fine", &[2]),
            ("@note.verdict:inj*", &[5, 1]),
            (r#"@note.verdict:REGEX("^f")"#, &[2]),
            ("@note.verdict:*", &[5, 2, 1]),
            ("NOT @note.verdict:injection", &[6, 4, 3, 2]),
            ("@note.score:>0.25", &[4, 3]),
            ("@note.score:=7 OR @note.seen:true", &[6, 4]),
            ("TRACE(@note.verdict:fine)", &[5, 2, 1]),
            ("TRACE(@note.verdict:fine THEN later)", &[5, 2, 1]),
            ("TRACE(later THEN @note.verdict:fine)", &[]),
            (r#"@"note.verdict":fine OR @note.other:*"#, &[]),
        ] {
            assert_eq!(team.find(json!({"q": q})), expected, "{q}");
            assert_eq!(team.count(q), expected.len() as u64, "{q}");
        }
        let reply = team.search(json!({
            "fields": ["note.verdict", "note.score"], "count_by": ["@note.verdict"], "sum": ["@note.score"],
            "aggregate": {"by": ["@note.verdict"], "measures": ["spans", "max(@note.score)"]},
        }));
        let values = |field: &str| Value::from_iter((0..6).map(|at| reply["hits"][at]["fields"][field].clone()));
        assert_eq!(values("note.verdict"), json!([[], ["Prompt injection"], [], [], ["fine"], ["Prompt injection"]]));
        assert_eq!(values("note.score"), json!([[], [], [7], [0.5], [], []]));
        let counts = json!([{"value": "Prompt injection", "count": 2}, {"value": "fine", "count": 1}]);
        assert_eq!(reply["counts"]["@note.verdict"]["values"], counts);
        assert_eq!(reply["sums"]["@note.score"], 7.5);
        assert_eq!(reply["aggregate"]["rows"][0], json!({"by": [null], "values": [3, 7.0]}));
        assert_eq!(reply["unknown_fields"], json!([]));
        let misspelt = json!({"q": "@note.verdcit:fine OR @note.seen:true", "count_by": ["@note.scor"]});
        assert_eq!(team.search(misspelt)["unknown_fields"], json!(["note.scor", "note.verdcit"]));
        let by_trace = team.search(json!({"q": "a", "aggregate": {"by": ["TRACE(@note.score)"]}}));
        assert_eq!(by_trace["aggregate"]["groups"], 3);
    });
}

#[test]
fn the_one_saved_last_stands_and_null_removes_it() {
    let team = SHARED.team();
    team.save([span(1, 1, ""), span(1, 2, "")]);
    annotate(&team, [note(1, 0, "x", json!("one")), note(1, 2, "x", json!("own")), note(1, 0, "x", json!("two"))]);
    let at = snapshot(&team);
    for word in ["three", "one"] {
        annotate(&team, [with(note(1, 0, "x", json!(word)), json!({"comment": "why"})), note(1, 2, "x", Value::Null)]);
        SHARED.fresh_and_sealed(|| {
            assert_eq!([team.count(&format!("@note.x:{word}")), team.count("@note.x:two OR @note.x:own")], [2, 0]);
            assert_eq!(team.find(json!({"q": "@note.x:two", "at": at})), [1]);
            assert_eq!(team.find(json!({"q": "@note.x:*", "after": at})), [0; 0]);
            let [only] = &listed(&team, 1)[..] else { panic!("not one") };
            let more = json!({"comment": "why", "key_id": only["key_id"], "time_unix_nano": only["time_unix_nano"]});
            assert_eq!(only, &with(note(1, 0, "x", json!(word)), more));
            assert!(only["key_id"].is_string() && only["time_unix_nano"].as_str().unwrap().len() == 19);
        });
    }
    annotate(&team, [note(1, 0, "x", Value::Null)]);
    SHARED.fresh_and_sealed(|| assert_eq!((team.count("@note.x:*"), listed(&team, 1).len()), (0, 0)));
}

#[test]
fn nothing_that_does_not_name_a_note_changes() {
    let (name, team) = SHARED.named_team();
    let after = snapshot(&team);
    team.save([span(1, 1, "heron"), span(2, 2, "egret")]);
    let all = || {
        let measures = json!({
            "count": true, "count_by": ["name", "service", "status", "@span.root", "@value"], "sum": ["@span.duration_ms"],
            "histogram_interval_ms": 1000, "aggregate": {"by": ["TRACE(@name)"], "measures": ["spans", "traces"]},
        });
        let queries =
            ["", "heron", "NOT heron", "TRACE(secret)", "NOT TRACE(NOT heron)", r#"REGEX("ecre")"#, "@name:*"];
        let others = [json!({}), measures, json!({"group_by": "trace", "count": true}), json!({"after": after})];
        let others = others.into_iter().chain([json!({"trace_id": trace_id(3)}), json!({"limit": 0, "count": true})]);
        let searches = others.flat_map(|other| queries.map(|q| with(json!({"q": q}), other.clone())));
        let replies = searches.map(|search| with(team.search(search), json!({"stats": null, "snapshot": null})));
        let paths =
            ["/v1/fields".into(), trace_path(1), trace_path(1) + "?view=outline", span_path(1, 1), trace_path(3)];
        let spans = SHARED.admin().get("/v1/admin/status").ok()["teams"][&name]["spans"].clone();
        Vec::from_iter(replies.chain(paths.map(|path| team.get(&path).json())).chain([spans]))
    };
    let before = all();
    annotate(&team, [(1, 0), (1, 1), (3, 0)].map(|(trace, span)| note(trace, span, "name", json!("secret heron"))));
    assert!(!team.get("/v1/unsealed").text().contains("secret"));
    SHARED.fresh_and_sealed(|| all().iter().zip(&before).for_each(|(now, before)| assert_eq!(now, before)));
    assert_eq!(team.delete(&trace_path(1)).ok()["spans"], 1);
}

#[test]
fn notes_go_with_their_trace() {
    let team = SHARED.team();
    annotate(&team, [1, 2].map(|trace| note(trace, 0, "x", json!(1))));
    SHARED.flush();
    annotate(&team, [note(1, 1, "y", json!(1))]);
    team.delete(&trace_path(1)).ok();
    SHARED.fresh_and_sealed(|| {
        assert_eq!(
            annotate(&team, [1, 2].map(|trace| note(trace, 0, "z", json!(1)))),
            json!({"saved": 1, "dropped": 1})
        );
        assert_eq!([1, 2].map(|trace| listed(&team, trace).len()), [0, 2]);
        assert_eq!(team.get(PATH).ok()["annotations"], json!(listed(&team, 2)));
    });
}

#[test]
fn a_note_expires_from_when_it_was_saved() {
    let (name, team) = SHARED.named_team();
    team.save([with(span(1, 1, ""), json!({"startTimeUnixNano": "9000000000000000000"}))]);
    annotate(&team, [note(1, 0, "sealed", json!(1))]);
    SHARED.flush();
    annotate(&team, [note(1, 0, "fresh", json!(1))]);
    let keep =
        |seconds| SHARED.admin().put(&format!("/v1/admin/teams/{name}/retention"), json!({"seconds": seconds})).ok();
    keep(json!(3600));
    assert_eq!(team.count("@note.sealed:1 @note.fresh:1"), 1);
    keep(json!(1));
    eventually("their expiry", || listed(&team, 1).is_empty().then_some(()));
    keep(Value::Null);
    SHARED.fresh_and_sealed(|| assert_eq!([team.count("@note.sealed:* OR @note.fresh:*"), team.count("")], [0, 1]));
    annotate(&team, [note(1, 0, "sealed", json!(2))]);
    SHARED.fresh_and_sealed(|| assert_eq!(team.count("@note.sealed:2"), 1));
}

#[test]
fn every_trace_may_have_one() {
    let team = SHARED.team();
    team.save((1..=10_000).map(|number| span(number, number, "")));
    annotate(&team, (1..=10_000).map(|trace| note(trace, 0, "n", json!(trace))));
    SHARED.fresh_and_sealed(|| {
        let reply = team.search(json!({"q": "@note.n:>5000", "count": true, "sum": ["@note.n"], "limit": 1}));
        assert_eq!((&reply["total"], &reply["sums"]["@note.n"]), (&json!(5000), &json!(37_502_500)));
        assert_eq!(listed(&team, 77)[0]["value"], 77);
    });
    assert_eq!(team.get(PATH).ok()["annotations"].as_array().unwrap().len(), 10_000);
}

#[test]
fn keys_and_limits_are_checked_and_a_request_is_refused_whole() {
    let (name, team) = SHARED.named_team();
    let [reader, writer, annotator] = ["read", "write", "annotate"].map(|scope| {
        let key = SHARED.admin().post(&format!("/v1/admin/teams/{name}/keys"), json!({"scope": scope})).ok();
        SHARED.client(key["api_key"].as_str().unwrap())
    });
    let good = note(1, 0, &"n".repeat(128), json!("é".repeat(2048)));
    for client in [reader, writer] {
        client.post(PATH, json!({"annotations": [good]})).refused(401, "key");
    }
    for (wrong, words) in [
        (json!({"name": "n".repeat(129)}), "128"),
        (json!({"name": "a b"}), "letters"),
        (json!({"name": ""}), "name"),
        (json!({"value": "x".repeat(4097)}), "4 KiB"),
        (json!({"comment": "x".repeat(4097)}), "4 KiB"),
        (json!({"value": [1]}), "value"),
        (json!({"trace_id": trace_id(0)}), "trace_id"),
        (json!({"span_id": "12"}), "span_id"),
        (json!({"score": 1}), "score"),
    ] {
        team.post(PATH, json!({"annotations": [good, with(good.clone(), wrong)]})).refused(400, words);
    }
    team.post(PATH, json!({"annotations": vec![note(1, 0, "n", json!(1)); 10_001]})).refused(400, "10,000");
    team.post(PATH, json!({"annotations": vec![good.clone(); 4000]})).refused(400, "16 MiB");
    assert_eq!(listed(&team, 1).len(), 0);
    annotate(&annotator, [good]);
    assert_eq!([listed(&annotator, 1).len(), listed(&SHARED.team(), 1).len()], [1, 0]);
    annotator.delete(&trace_path(1)).refused(401, "key");
    assert_eq!(annotator.export(JSON, "identity", "{}").status, 401);
}

#[test]
fn a_model_annotates_with_a_key_that_may_and_follows_new_spans() {
    let (name, team) = SHARED.named_team();
    let after = mcp::call(&team, "count", json!({}))["snapshot"].clone();
    team.save([span(1, 1, "")]);
    let annotate = |client, more| mcp::call(client, "annotate", with(json!({"trace_id": trace_id(1)}), more));
    let long = "\"".repeat(4096);
    for more in [json!({"name": "a", "value": long, "comment": long}), json!({"name": "b", "number": 7.0, "value": ""})]
    {
        assert_eq!(annotate(&team, more)["saved"], 1);
    }
    annotate(&team, json!({"name": "c", "flag": false, "span_id": span_id(1), "comment": long}));
    let found = mcp::call(&team, "count", json!({"q": "@note.b:=7 @note.c:false", "after": after, "wait_ms": 30_000}));
    assert_eq!(found["total"], 1);
    assert!(listed(&team, 1).iter().any(|note| note["value"].is_f64()), "7.0 is a double");
    let pages = mcp::pages(&team, "list_annotations", json!({"trace_id": trace_id(1)}), "skip");
    assert_eq!((pages.len(), mcp::joined(&pages, "annotations").as_array().unwrap().len()), (2, 3));
    annotate(&team, json!({"name": "b", "remove": true}));
    assert_eq!(team.count("@note.b:*"), 0);
    assert_eq!(mcp::call(&team, "count", json!({"q": "@note.b:*", "at": found["snapshot"]}))["total"], 1);
    assert!(annotate(&team, json!({"name": "a"}))["error"].to_string().contains("exactly one"));
    let key = SHARED.admin().post(&format!("/v1/admin/teams/{name}/keys"), json!({"scope": "read"})).ok();
    let reader = SHARED.client(key["api_key"].as_str().unwrap());
    assert!(annotate(&reader, json!({"name": "a", "remove": true}))["error"].to_string().contains("scope annotate"));
    assert_eq!(team.count("@note.a:*"), 1);
}
