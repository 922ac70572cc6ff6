//! `@field~"pattern"`, through HTTP, MCP and the command line.

use std::process::Command;

use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{BINARY, SHARED},
    mcp,
};

const KIND: &str = r#"@output~"(\w{1,20}Error): ""#;

fn team_with_errors() -> Client {
    let team = SHARED.team();
    let outputs = ["KeyError: a\nKeyError: b, OSError: c", r#"{"log": "x\nKeyError: \u00e9"}"#, "fine", "OSError"];
    team.save((1..).zip(outputs).map(|(at, output)| span(at, at, output)));
    team
}

#[test]
fn matches_are_listed_counted_and_grouped() {
    let team = team_with_errors();
    let note = json!({"trace_id": trace_id(3), "name": "ticket", "value": "see INC-7 and INC-8"});
    team.post("/v1/annotations", json!({"annotations": [note]})).ok();
    SHARED.fresh_and_sealed(|| {
        let fields = [&KIND[1..], r#"output->log~": (.)""#, r#"~"\bf\w+""#, r#"note.ticket~"INC-(\d)""#];
        let hits = team.search(json!({"fields": fields, "order": "oldest"}))["hits"].take();
        let listed = |at: usize| Value::from_iter(fields.map(|field| hits[at]["fields"][field].clone()));
        assert_eq!(listed(0), json!([["KeyError", "KeyError", "OSError"], [], [], []]));
        assert_eq!(
            (listed(1), listed(2)),
            (json!([["KeyError"], ["é"], [], []]), json!([[], [], ["fine"], ["7", "8"]]))
        );

        let (bare, status) = (r#"~"(?:Key|OS)Error""#, r#"@span.status~"^un""#);
        let aggregate = json!({"by": [KIND], "measures": ["spans", format!("distinct({bare})")]});
        let reply = team.search(json!({"limit": 0, "count_by": [KIND, bare, status], "aggregate": aggregate}));
        let counts = |key: &str| {
            Vec::from_iter(reply["counts"][key]["values"].as_array().unwrap().iter().map(|it| it["count"].clone()))
        };
        assert_eq!(
            (counts(KIND), counts(bare), counts(status)),
            (vec![json!(2), json!(1)], vec![json!(2); 2], vec![json!(4)])
        );
        assert_eq!(reply["aggregate"]["rows"][0], json!({"by": ["KeyError"], "values": [2, 2]}));
        assert_eq!((&reply["aggregate"]["groups"], &reply["unknown_fields"]), (&json!(3), &json!([])));
        assert_eq!(team.find(json!({"q": format!("TRACE(HAVING distinct({KIND}) > 1)")})), [1]);
    });
}

#[test]
fn a_model_and_the_command_count_by_them() {
    let team = team_with_errors();
    let counted = mcp::call(&team, "count", json!({"count_by": [KIND]}));
    assert_eq!(counted["untrusted_trace_data"]["counts"][KIND]["values"][0], json!({"value": "KeyError", "count": 2}));
    let target = ["--url", SHARED.node(0)["url"].as_str().unwrap(), "--key", &team.key];
    let output =
        Command::new(BINARY).args(["search", "-n", "0", "--count-by", &format!("name,{KIND}")]).args(target).output();
    let printed = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(printed.lines().any(|line| line.split_whitespace().eq(["2", "KeyError"])), "{printed}");
}

#[test]
fn mistakes_are_named() {
    let team = team_with_errors();
    for (search, words) in [
        (json!({"fields": [r#"output~"(a)(b){0}""#]}), "one capturing group"),
        (json!({"count_by": [r#"@output~"(""#]}), "invalid pattern"),
        (json!({"q": r#"TRACE(BY @a~"[" HAVING spans > 1)"#}), "invalid pattern"),
        (json!({"count_by": [r#"~"\w{5000}""#]}), "10 MiB"),
        (json!({"sum": [KIND]}), "no numbers"),
        (json!({"aggregate": {"measures": [format!("max({KIND})")]}}), "no numbers"),
        (json!({"fields": vec![&KIND[1..]; 9]}), "up to 8 patterns"),
    ] {
        team.post("/v1/search", search.clone()).refused(400, words);
        team.post("/v1/jobs", json!({"search": search})).refused(400, words);
    }
}
