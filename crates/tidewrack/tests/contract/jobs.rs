//! Jobs, through HTTP, MCP and the command line. Faults are in the simulation.

use std::process::Command;

use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{BINARY, SHARED, eventually},
    mcp,
};

const KEY: &str = r#"REGEX("AKIA[0-9A-Z]{16}")"#;

/// Every third of its 30 spans has a key, and half of them are sealed.
fn team_with_keys() -> Client {
    let team = SHARED.team();
    let text = |at: u64| if at.is_multiple_of(3) { format!("key=AKIA{at:016}") } else { "AKIA only".into() };
    team.save((1..=15).map(|at| span(at, at, &text(at))));
    SHARED.flush();
    team.save((16..=30).map(|at| span(at, at, &text(at))));
    team
}

fn start(team: &Client, search: Value) -> (String, Value) {
    let started = team.post("/v1/jobs", json!({"search": search})).ok();
    (format!("/v1/jobs/{}", started["id"].as_str().unwrap()), started["snapshot"].clone())
}

fn ended(team: &Client, path: &str) -> Value {
    eventually("the job ends", || {
        Some(team.get(&format!("{path}?wait_ms=5000")).ok()).filter(|job| job["state"] != "running")
    })
}

#[test]
fn a_result_is_what_a_search_of_its_snapshot_answers_now() {
    let team = team_with_keys();
    let searches = [
        json!({"q": KEY, "limit": 4, "count": true, "fields": ["output"], "count_by": ["name"], "histogram_interval_ms": 1}),
        json!({"q": "TRACE(key)", "group_by": "trace", "count": true, "order": "oldest", "name": "step"}),
        json!({"q": KEY, "limit": 0, "aggregate": {"by": ["@output"], "measures": ["traces"]}}),
    ];
    let jobs = searches.clone().map(|search| start(&team, search));
    let compare = || {
        for (search, (path, snapshot)) in searches.iter().zip(&jobs) {
            let mut direct = team.search(with(search.clone(), json!({"at": snapshot})));
            for node in 0..3 {
                let mut job = ended(&team.on(node), path);
                assert_eq!((&job["state"], &job["progress"]), (&json!("done"), &json!(1.0)), "{job}");
                (job["result"]["stats"], direct["stats"]) = Default::default();
                assert_eq!(job["result"], direct);
            }
        }
    };
    team.save([span(31, 31, "key=AKIA0000000000000031")]);
    compare();
    team.delete(&trace_path(30)).ok();
    compare();
    let first = &ended(&team, &jobs[0].0)["result"];
    assert_eq!((&first["total"], numbers(&first["hits"])), (&json!(9), vec![27, 24, 21, 18]));
    assert_eq!(
        team.find(with(searches[0].clone(), json!({"cursor": first["next_cursor"], "limit": 20}))),
        [15, 12, 9, 6, 3]
    );

    let listed = team.get("/v1/jobs").ok();
    assert!(listed["jobs"].as_array().unwrap().iter().map(|job| job["result"].is_null()).eq([true; 3]));
    SHARED.team().get(&jobs[0].0).refused(404, "no such job");
    assert_eq!(team.delete(&jobs[0].0).status, 204);
    team.get(&jobs[0].0).refused(404, "no such job");
}

#[test]
fn mistakes_are_refused_at_once_and_a_second_try_starts_nothing() {
    let team = SHARED.team();
    for (search, words) in [
        (json!({"q": "REGEX(\"(\")"}), "pattern"),
        (json!({"limit": 10_001}), "limit"),
        (json!({"after": "x"}), "no cursor, after or wait_ms"),
        (json!({"at": "x"}), "at"),
        (json!({"teams": []}), "teams"),
    ] {
        team.post("/v1/jobs", json!({"search": search})).refused(400, words);
    }
    team.get("/v1/jobs/nonsense").refused(404, "no such job");
    team.get("/v1/jobs/0000000000000001?wait_ms=30001").refused(400, "wait_ms");
    let send =
        || team.call(Method::POST, "/v1/jobs", |it| it.header("idempotency-key", "one").body(r#"{"search":{}}"#));
    assert_eq!(send().ok(), send().ok());
    let other = r#"{"search":{"q":"other"}}"#;
    team.call(Method::POST, "/v1/jobs", |it| it.header("idempotency-key", "one").body(other))
        .refused(409, "another search");
    assert_eq!(team.get("/v1/jobs").ok()["jobs"].as_array().unwrap().len(), 1);
}

#[test]
fn a_model_starts_a_job_and_gets_its_result_within_its_budget() {
    let team = team_with_keys();
    let result = |arguments: Value, max_bytes: usize| {
        let id = mcp::call(&team, "start_job", arguments)["id"].clone();
        let get = || mcp::call(&team, "get_job", json!({"id": id, "max_bytes": max_bytes}));
        eventually("the job ends", || Some(get()).filter(|job| job["state"] != "running"))
    };
    let counted = result(json!({"q": KEY, "count_by": ["status"]}), 32_000);
    assert_eq!((&counted["total"], &counted["untrusted_trace_data"]["hits"]), (&json!(10), &json!([])));
    let page = result(json!({"q": KEY, "limit": 8}), 32_000);
    assert_eq!(numbers(&page["untrusted_trace_data"]["hits"]).len(), 8);
    let rest = mcp::call(&team, "search", json!({"q": KEY, "cursor": page["next_cursor"]}));
    assert_eq!(numbers(&rest["untrusted_trace_data"]["hits"]), [6, 3]);
    let cut = result(json!({"limit": 25}), 4_096);
    assert!(cut["next_cursor"].is_null() && cut["next"].as_str().unwrap().contains("of the job's 25 hits"), "{cut}");
}

#[test]
fn the_command_starts_shows_lists_and_cancels() {
    let team = team_with_keys();
    let run = |arguments: &[&str]| {
        let mut command = Command::new(BINARY);
        command.arg("job").args(arguments).args(["--url", SHARED.node(0)["url"].as_str().unwrap(), "--key", &team.key]);
        let output = command.output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let id = run(&["start", KEY, "--count", "-n", "2"]).1.trim().to_owned();
    let shown = run(&["show", &id]);
    assert!(shown.0 && shown.1.contains("AKIA0000000000000030") && shown.1.contains("2 of 10 spans"), "{shown:?}");
    assert!(run(&["list"]).1.contains(&format!("{id}  done")));
    assert_eq!([run(&["cancel", &id]).0, run(&["cancel", &id]).0, run(&["show", &id]).0], [true, false, false]);
}
