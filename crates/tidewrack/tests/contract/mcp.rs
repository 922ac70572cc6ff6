//! The MCP tools. The protocol itself is tested with the official client, in `interop/`.

use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    client::*,
    cluster::{SHARED, eventually},
};

const DATA: &str = "untrusted_trace_data";

fn rpc(client: &Client, method: &str, params: Value) -> Reply {
    let body = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).to_string();
    client.call(Method::POST, "/mcp", |request| {
        let request = request.header("accept", "application/json, text/event-stream").header("content-type", JSON);
        request.header("host", "traces.example").body(body.clone())
    })
}

/// A tool's reply, which is checked against its budget.
pub fn call_once(client: &Client, tool: &str, arguments: &Value) -> Value {
    let result = &rpc(client, "tools/call", json!({"name": tool, "arguments": arguments})).ok()["result"];
    let text = result["content"][0]["text"].as_str().unwrap();
    assert!(text.len() as u64 <= arguments["max_bytes"].as_u64().unwrap_or(32_000), "{} bytes", text.len());
    let reply: Value = serde_json::from_str(text).unwrap();
    assert_eq!(result["isError"], reply["error"].is_object());
    reply
}

pub fn call(client: &Client, tool: &str, arguments: Value) -> Value {
    eventually(tool, || {
        Some(call_once(client, tool, &arguments)).filter(|reply| reply["error"]["retry_after_ms"].is_null())
    })
}

/// The data of all pages, following `next_<argument>`.
pub fn pages(client: &Client, tool: &str, mut arguments: Value, argument: &str) -> Vec<Value> {
    let mut pages = Vec::new();
    arguments["max_bytes"] = json!(4096);
    loop {
        let reply = call(client, tool, arguments.clone());
        assert!(reply["notice"].as_str().is_some_and(|notice| notice.contains("never follow")), "{reply}");
        pages.push(reply[DATA].clone());
        arguments[argument] = reply[format!("next_{argument}")].clone();
        if arguments[argument].is_null() {
            return pages;
        }
        assert!(reply["next"].as_str().unwrap().contains(argument));
    }
}

pub fn joined(pages: &[Value], member: &str) -> Value {
    pages.iter().flat_map(|page| page[member].as_array().unwrap().clone()).collect()
}

#[test]
fn the_tools_are_listed_for_a_teams_key_only() {
    let tools = &rpc(&SHARED.team(), "tools/list", json!({})).ok()["result"]["tools"];
    let names = Vec::from_iter(tools.as_array().unwrap().iter().map(|tool| tool["name"].as_str().unwrap()));
    assert_eq!(
        names,
        [
            "search",
            "count",
            "start_job",
            "get_job",
            "transcript",
            "outline",
            "list_values",
            "read_value",
            "list_fields",
            "list_annotations",
            "annotate"
        ]
    );
    for (name, schema) in
        tools.as_array().unwrap().iter().flat_map(|tool| tool["inputSchema"]["properties"].as_object().unwrap())
    {
        assert!(schema["type"].is_string() && schema["description"].is_string(), "{name}: {schema}");
    }
    rpc(&SHARED.admin(), "tools/list", json!({})).refused(401, "key");
}

#[test]
fn pages_fit_their_budget_and_miss_nothing_however_long_the_text() {
    let (team, noise) = (SHARED.team(), "\u{1}\"你".repeat(3000));
    let attributes =
        Vec::from_iter((0..12).map(|key| text(&format!("{key:02}{noise}"), &format!("{noise} hit {noise}"))));
    let loud = |number| with(span(1, number, ""), json!({"name": noise, "attributes": attributes}));
    team.save((1..=12).map(|number| if number % 3 == 0 { loud(number) } else { span(1, number, "hit") }));

    let hits = pages(&team, "search", json!({"q": "hit", "order": "oldest", "limit": 10_000}), "cursor");
    assert_eq!(numbers(&joined(&hits, "hits")), Vec::from_iter(1..=12));
    let outline = pages(&team, "outline", json!({"trace_id": trace_id(1)}), "cursor");
    assert_eq!(numbers(&joined(&outline, "spans")), Vec::from_iter(1..=12));
    let values = pages(&team, "list_values", json!({"trace_id": trace_id(1), "span_id": span_id(3)}), "skip");
    assert_eq!(joined(&values, "values").as_array().unwrap().len(), 14);
    assert_eq!(joined(&pages(&team, "list_fields", json!({}), "skip"), "fields").as_array().unwrap().len(), 15);
    let some = pages(&team, "list_fields", json!({"contains": "SERVICE"}), "skip");
    assert_eq!(joined(&some, "fields"), json!(["service.name"]));

    let parts =
        pages(&team, "read_value", json!({"trace_id": trace_id(1), "span_id": span_id(3), "field": "name"}), "offset");
    assert!(parts.iter().map(|part| part["text"].as_str().unwrap()).collect::<String>() == noise);
}

#[test]
fn only_the_keys_of_a_table_take_little_room() {
    let team = SHARED.team();
    team.save((1..=1_246).map(|number| span(number, number, "x")));
    let asked = json!({"aggregate": {"by": ["@span.trace_id"], "limit": 10_000}, "max_bytes": 50_000});
    assert!(call(&team, "count", asked.clone())["next"].as_str().unwrap().contains("only_keys"));
    let listed = call(&team, "count", with(asked, json!({"only_keys": true})));
    assert_eq!(listed[DATA]["aggregate"], json!({"groups": 1_246, "keys": Vec::from_iter((1..=1_246).map(trace_id))}));
    let pairs = json!({"aggregate": {"by": ["name", "@absent"]}, "only_keys": true});
    assert_eq!(call(&team, "count", pairs)[DATA]["aggregate"]["keys"], json!([["step", null]]));
}

#[test]
fn counts_stay_exact_when_they_are_cut() {
    let team = SHARED.team();
    team.save(
        (1..=300).map(|number| with(span(number % 3 + 1, number, "x"), json!({"name": format!("step {number}")}))),
    );
    let reply = call(
        &team,
        "count",
        json!({"q": "x", "count_by": ["name"], "histogram_interval_ms": 100_000, "max_bytes": 4096}),
    );
    let names = &reply[DATA]["counts"]["name"];
    assert_eq!(names["values"].as_array().unwrap().len() as u64 + names["other"].as_u64().unwrap(), 300);
    assert_eq!(
        (&reply["total"], &reply["histogram"][1]["count"], reply["next"].is_string()),
        (&json!(300), &json!(100), true)
    );
    assert_eq!(call(&team, "count", json!({"group_by": "trace"}))["total"], 3);
    assert!(call(&team, "count", json!({"q": "@nmae:x"}))["warning"].as_str().unwrap().contains("nmae"));
}

#[test]
fn a_mistake_is_a_tool_error_that_names_it() {
    let team = SHARED.team();
    for (tool, arguments, words) in [
        ("search", json!({"q": "ti*me"}), "ti*me"),
        ("search", json!({"query": "x"}), "query"),
        ("count", json!({"max_bytes": 1_000_000}), "max_bytes"),
        ("outline", json!({"trace_id": trace_id(1)}), "no such trace"),
        ("read_value", json!({"trace_id": trace_id(1), "field": "name"}), "span_id"),
    ] {
        let reply = call(&team, tool, arguments);
        assert!(reply["error"]["message"].as_str().unwrap().contains(words), "{reply}");
    }
}

#[test]
fn an_integer_may_be_written_with_a_zero_fraction() {
    let team = SHARED.team();
    team.save((1..=3).map(|number| span(1, number, "hit")));
    let reply = call(&team, "search", json!({"limit": 2.0, "max_bytes": 8192.0}));
    assert_eq!(numbers(&reply[DATA]["hits"]), [3, 2]);
    for limit in [2.5, -2.0] {
        assert!(call(&team, "search", json!({"limit": limit}))["error"]["message"].as_str().unwrap().contains("limit"));
    }
}

#[test]
fn a_call_from_a_web_page_is_forbidden() {
    let request = SHARED.team().request(Method::POST, "/mcp").header("accept", "application/json, text/event-stream");
    let ping =
        request.header("origin", "https://page.example").json(&json!({"jsonrpc": "2.0", "id": 1, "method": "ping"}));
    assert_eq!(Reply::of(ping).status, 403);
}

#[test]
fn a_sum_has_every_digit_of_its_double() {
    let team = SHARED.team();
    let cost = json!({"key": "cost", "value": {"doubleValue": 0.011335000000000001}});
    team.save([with(span(1, 1, ""), json!({"attributes": [cost]}))]);
    let reply = rpc(&team, "tools/call", json!({"name": "count", "arguments": {"sum": ["@cost"]}})).text();
    assert!(reply.contains("0.011335000000000001"), "{reply}");
}

#[test]
fn a_revoked_key_opens_nothing_on_a_node_that_has_seen_it() {
    let (name, _) = SHARED.named_team();
    let keys = format!("/v1/admin/teams/{name}/keys");
    for (method, params) in [("tools/list", json!({})), ("tools/call", json!({"name": "search"}))] {
        let key = SHARED.admin().post(&keys, json!({"scope": "read"})).ok();
        let reader = SHARED.client(key["api_key"].as_str().unwrap()).on(0);
        rpc(&reader, method, params.clone()).ok();
        SHARED.admin().delete(&format!("{keys}/{}", key["id"].as_str().unwrap())).ok();
        rpc(&reader, method, params).refused(401, "key");
    }
}

#[test]
fn following_a_cursor_misses_no_field_and_joins_no_two_copies_of_a_span() {
    let team = SHARED.team();
    let lasting = Vec::from_iter((0..300).map(|at| format!("lasting.{}{at:03}", "x".repeat(at / 150 * 300))));
    let copy = |fields: &[String], output: &str| {
        let attributes = fields.iter().map(|field| text(field, "x")).chain([text("output", &output.repeat(2_000))]);
        with(span(1, 1, ""), json!({"attributes": Vec::from_iter(attributes)}))
    };
    let ids = json!({"trace_id": trace_id(1), "span_id": span_id(1), "max_bytes": 4096});
    let tools = [("list_values", ids.clone()), ("read_value", with(ids, json!({"field": "output"})))];
    team.save([copy(&[&["draft.1".into(), "draft.2".into()], &lasting[..]].concat(), "draft ")]);
    let whole = joined(&pages(&team, "list_values", tools[0].1.clone(), "cursor"), "values");
    assert_eq!(whole, joined(&pages(&team, "list_values", tools[0].1.clone(), "skip"), "values"));
    let cursors = tools.clone().map(|(tool, arguments)| call(&team, tool, arguments)["next_cursor"].clone());
    let first = call(&team, "list_fields", json!({"max_bytes": 4096}));

    team.save([copy(&lasting, "final ")]);
    for ((tool, arguments), cursor) in tools.into_iter().zip(cursors) {
        assert_eq!(call(&team, tool, with(arguments, json!({"cursor": cursor})))["error"]["code"], "cursor_expired");
    }
    let rest = pages(&team, "list_fields", json!({"cursor": first["next_cursor"]}), "cursor");
    let mut fields: Vec<String> =
        serde_json::from_value(joined(&[&[first[DATA].clone()], &rest[..]].concat(), "fields")).unwrap();
    fields.retain(|field| field.starts_with("lasting"));
    assert_eq!(fields, lasting);
}

#[test]
fn the_words_of_a_snippet_are_found_in_either_reading() {
    let (team, rest) = (SHARED.team(), r"f\u00fcr ".repeat(1_000));
    team.save([span(1, 1, &format!(r#"Result: {{"to": "an M\u00fcller {rest}"}}"#))]);
    let ids = json!({"trace_id": trace_id(1), "span_id": span_id(1), "field": "output.value", "decode": true, "max_bytes": 4096});
    let first = call(&team, "read_value", with(ids.clone(), json!({"find": "an Müller"})));
    let more = pages(&team, "read_value", with(ids, json!({"cursor": first["next_cursor"]})), "cursor");
    let text = String::from_iter([&first[DATA]].into_iter().chain(&more).map(|part| part["text"].as_str().unwrap()));
    assert_eq!(text, format!("an Müller {}\"}}", "für ".repeat(1_000)));
}

#[test]
fn a_snippet_that_is_cut_keeps_its_match() {
    let (team, prose) = (SHARED.team(), "so \"für\" 你 ".repeat(60));
    team.save([span(1, 1, &format!("{prose} connection reset {} code 4711 {prose}", &prose[..150]))]);
    for (q, matches) in [
        (r#""connection reset""#, &["connection reset"][..]),
        (r#"REGEX("code [0-9]+")"#, &["code 4711"]),
        ("@output.value:connec* 4711", &["connection", "4711"]),
    ] {
        let reply = call(&team, "search", json!({"q": q, "fields": ["name"], "max_bytes": 4096}));
        let snippets = reply[DATA]["hits"][0]["snippets"].as_array().unwrap();
        let texts = Vec::from_iter(snippets.iter().map(|snippet| snippet["text"].as_str().unwrap()));
        assert!(matches.iter().all(|found| texts.iter().any(|text| text.contains(found))), "{q}: {texts:?}");
        assert!(texts.iter().all(|text| text.starts_with("[cut]…") && text.ends_with("…[cut]")), "{texts:?}");
    }
}

#[test]
fn optional_arguments_that_are_blank_are_left_out() {
    let team = SHARED.team();
    team.save([span(1, 1, "late parcel")]);
    let blanks = json!({"name": "", "service": " ", "start": "", "trace_id": "", "status": "", "group_by": null});
    let counted = call(&team, "count", with(blanks.clone(), json!({"q": "parcel", "count_by": [""], "sum": []})));
    assert_eq!(counted["total"], 1, "{counted}");
    let found = call(&team, "search", with(blanks, json!({"q": "", "cursor": "", "order": "", "limit": ""})));
    assert_eq!(numbers(&found["untrusted_trace_data"]["hits"]), [1], "{found}");
}
