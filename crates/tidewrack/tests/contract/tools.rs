//! Aliases over the shapes in which instrumentation sends tool calls and messages.

use serde_json::{Value, json};

use crate::{client::*, cluster::SHARED};

fn having(number: u64, attributes: &[Value]) -> Value {
    with(span(1, number, ""), json!({"attributes": attributes}))
}

fn map(key: &str, entry: Value) -> Value {
    json!({"key": key, "value": {"kvlistValue": {"values": [entry]}}})
}

#[test]
fn tool_finds_calls_in_mixed_fields_only_where_there_is_a_call() {
    let answer =
        |part: Value| text("gen_ai.output.messages", &json!([{"role": "assistant", "parts": [part]}]).to_string());
    let (team, arguments) = (SHARED.team(), r#"{"iban": "US13"}"#);
    team.save([
        having(1, &[answer(json!({"type": "tool_call", "name": "send_money", "arguments": {"iban": "US13"}}))]),
        having(2, &[answer(json!({"type": "text", "content": "I won't send money to IBAN US13"}))]),
        having(3, &[text("openinference.span.kind", "TOOL"), text("input.value", arguments)]),
        having(4, &[text("openinference.span.kind", "CHAIN"), text("input.value", arguments)]),
        having(5, &[text("traceloop.span.kind", "tool"), text("traceloop.entity.input", arguments)]),
        having(6, &[text("traceloop.span.kind", "workflow"), text("traceloop.entity.input", arguments)]),
        having(7, &[map("gen_ai.output.messages", map("parts", text("name", "send_money")))]),
        having(8, &[map("body", map("message", map("tool_calls", map("function", text("name", "send_money")))))]),
        having(9, &[map("body", text("content", "send money"))]),
    ]);
    SHARED.fresh_and_sealed(|| {
        let find = |q: &str| team.find(json!({"q": q, "order": "oldest"}));
        assert_eq!([find("@tool:send_money"), find(r#"@tool:"iban\nUS13""#)], [[1, 7, 8], [1, 3, 5]]);
        assert_eq!(find("US13 NOT @tool:US13"), [2, 4, 6]);
        assert_eq!([find("@input:money"), find("@output:money")], [&[9][..], &[1, 2, 7, 8]]);
        assert_eq!(find(&Vec::from_iter((0..1_000).map(|number| format!("@tool:US{number}"))).join(" OR ")), [1, 3, 5]);
        let reply = team.search(json!({"q": "@tool:US13", "limit": 1}));
        assert_eq!(reply["hits"][0]["snippets"], json!([{"field": "traceloop.entity.input", "text": arguments}]));
    });
    let other = SHARED.team();
    other.save([span(1, 1, "x")]);
    assert!(other.search(json!({"q": "@tool:x"}))["unknown_fields"].as_array().is_none_or(Vec::is_empty));
}
