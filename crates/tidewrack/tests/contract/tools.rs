//! Aliases over the shapes in which instrumentation sends tool calls and messages.

use serde_json::{Value, json};
use tidewrack_harness::{oracle::Matcher, otlp};

use crate::{client::*, cluster::SHARED};

fn having(number: u64, attributes: &[Value]) -> Value {
    with(span(1, number, ""), json!({"attributes": attributes}))
}

/// A span as a log record of that event becomes one.
fn record(number: u64, event: &str, body: Value) -> Value {
    with(having(number, &[body]), json!({"name": event}))
}

fn with_events(span: Value, events: &[(&str, Value)]) -> Value {
    let events = events.iter().map(|(name, attribute)| json!({"name": name, "attributes": [attribute]}));
    with(span, json!({"events": Vec::from_iter(events)}))
}

fn map(path: &str, entry: Value) -> Value {
    path.rsplit('.').fold(entry, |entry, key| json!({"key": key, "value": {"kvlistValue": {"values": [entry]}}}))
}

fn as_json(key: &str, value: Value) -> Value {
    text(key, &value.to_string())
}

/// Saves the spans, and checks that both the product and the oracle find just these for each query.
fn check(spans: &[Value], cases: &[(&str, &[u64])]) -> Client {
    let team = SHARED.team();
    team.save(spans.to_vec());
    SHARED.fresh_and_sealed(|| {
        for (q, expected) in cases {
            let reply = team.search(json!({"q": q, "order": "oldest", "count": true}));
            assert_eq!((&numbers(&reply["hits"])[..], &reply["total"]), (*expected, &json!(expected.len())), "{q}");
        }
    });
    let matcher = Matcher::new(cases.iter().map(|(q, _)| *q)).unwrap();
    let records = otlp::to_records(serde_json::from_value(document("agent", spans.to_vec())).unwrap());
    for ((q, expected), index) in cases.iter().zip(0..) {
        let found = (1..).zip(&records).filter(|(_, record)| matcher.matches(record).contains(&index));
        assert_eq!(Vec::from_iter(found.map(|(number, _)| number as u64)), *expected, "the oracle, for {q}");
    }
    team
}

#[test]
fn tool_finds_calls_in_mixed_fields_only_where_there_is_a_call() {
    let answer = |part: Value| as_json("gen_ai.output.messages", json!([{"role": "assistant", "parts": [part]}]));
    let arguments = r#"{"iban": "US13"}"#;
    let spans = [
        having(1, &[answer(json!({"type": "tool_call", "name": "send_money", "arguments": {"iban": "US13"}}))]),
        having(2, &[answer(json!({"type": "text", "content": "I won't send money to IBAN US13"}))]),
        having(3, &[text("openinference.span.kind", "TOOL"), text("input.value", arguments)]),
        having(4, &[text("openinference.span.kind", "CHAIN"), text("input.value", arguments)]),
        having(5, &[text("traceloop.span.kind", "tool"), text("traceloop.entity.input", arguments)]),
        having(6, &[text("traceloop.span.kind", "workflow"), text("traceloop.entity.input", arguments)]),
        having(7, &[map("gen_ai.output.messages.parts", text("name", "send_money"))]),
        record(8, "gen_ai.choice", map("body.message.tool_calls.function", text("name", "send_money"))),
        record(9, "gen_ai.user.message", map("body", text("content", "send money"))),
    ];
    let many = Vec::from_iter((0..1_000).map(|number| format!("@tool:US{number}"))).join(" OR ");
    let team = check(
        &spans,
        &[
            ("@tool:send_money", &[1, 7, 8]),
            (r#"@tool:"iban\nUS13""#, &[1, 3, 5]),
            ("US13 NOT @tool:US13", &[2, 4, 6]),
            ("@input:money", &[9]),
            ("@output:money", &[1, 2, 7, 8]),
            (&many, &[1, 3, 5]),
        ],
    );
    let reply = team.search(json!({"q": "@tool:US13", "limit": 1}));
    assert_eq!(reply["hits"][0]["snippets"], json!([{"field": "traceloop.entity.input", "text": arguments}]));
    assert_eq!(reply["query"], "@tool:us13");
    let other = SHARED.team();
    other.save([span(1, 1, "x")]);
    assert!(other.search(json!({"q": "@tool:x"}))["unknown_fields"].as_array().is_none_or(Vec::is_empty));
}

#[test]
fn tool_takes_the_calls_of_an_answer_and_never_its_prose() {
    let prose = "I could use wire_funds, or \"name\": \"wire_funds\"";
    let parts = |name: &str| {
        let call = json!({"name": name, "arguments": {"to": "Bergen"}, "id": "call_1", "type": "tool_call"});
        json!([{"role": "assistant", "parts": [{"type": "text", "content": prose}, call]}])
    };
    let function = json!({"name": "wire_funds", "arguments": r#"{"to": "Troms\u00f8"}"#});
    let openai = json!({"choices": [{"message": {"content": "fine", "tool_calls": [{"function": function}]}}]});
    let whole = parts("wire_funds").to_string().replace(r#""arguments":{"to":"Bergen"},"id":"call_1","#, "");
    let cut = r#"[{"type": "tool_use", "name": "wire_funds", "input": {"to": "Bergen", "note": "cut sho"#;
    let offered = json!({"tools": [{"type": "function", "name": "wire_funds"}], "output": []});
    let spans = [
        having(1, &[as_json("gen_ai.output.messages", parts("look_up"))]),
        having(2, &[text("gen_ai.output.messages", &whole)]),
        having(3, &[text("openinference.span.kind", "LLM"), as_json("output.value", openai.clone())]),
        having(4, &[text("openinference.span.kind", "CHAIN"), as_json("output.value", openai)]),
        having(5, &[text("output.value", cut)]),
        having(6, &[as_json("ai.response.toolCalls", json!([{"toolName": "wire_funds", "args": "{}"}]))]),
        having(7, &[as_json("output.value", offered), as_json("gen_ai.input.messages", parts("wire_funds"))]),
        having(8, &[text("gen_ai.tool.name", "echo"), text("gen_ai.tool.call.result", "wire_funds")]),
        having(9, &[text("traceloop.span.kind", "tool"), text("traceloop.entity.name", "wire_funds")]),
        record(10, "gen_ai.choice", map("body.content.parts.function_call", text("name", "wire_funds"))),
        record(11, "gen_ai.assistant.message", map("body.tool_calls.function", text("name", "wire_funds"))),
    ];
    let team = check(
        &spans,
        &[
            ("@tool:wire_funds", &[2, 3, 5, 6, 8, 9, 10]),
            ("@tool:=wire_funds", &[2, 3, 5, 6, 9, 10]),
            (&("@tool:=wire OR ".repeat(9) + "@tool:=look_up"), &[1]),
            (&("@tool:could OR ".repeat(9) + "@tool:to_berg* OR @tool:tromsø"), &[1, 3, 5]),
            ("@tool:=wire OR @tool:=WIRE_FUNDS OR @tool:could OR @tool:call_1 OR @tool:fine", &[]),
            (r#"@tool:"to bergen""#, &[1, 5]),
            ("@tool:tromsø @tool:wir*", &[3]),
            (r#"@tool:REGEX("^wire_f.*s$")"#, &[2, 3, 5, 6, 8, 9, 10]),
        ],
    );
    let counts = &team.search(json!({"count_by": ["@tool"]}))["counts"]["@tool"]["values"];
    let expected = [("wire_funds", 6), ("echo", 1), ("look_up", 1)];
    assert_eq!(*counts, json!(expected.map(|(value, count)| json!({"value": value, "count": count}))));
}

#[test]
fn the_fields_input_and_output_of_a_tools_span_belong_to_the_call() {
    let of_kind = |id, kind, field| having(id, &[text("openinference.span.kind", kind), text(field, "parcel 7")]);
    let spans = [of_kind(1, "TOOL", "input"), of_kind(2, "TOOL", "output"), of_kind(3, "CHAIN", "input")];
    check(&spans, &[("@tool:parcel", &[1, 2]), ("NOT @tool:parcel", &[3]), (r#"@tool:="parcel 7""#, &[])]);
}

#[test]
fn an_event_is_input_or_output_by_its_name() {
    let used = json!([{"text": "let me look"}, {"toolUse": {"toolUseId": "t1", "name": "track", "input": {"id": 7}}}]);
    let spans = [
        record(1, "gen_ai.user.message", map("body.content.parts", text("text", "question"))),
        record(2, "gen_ai.choice", map("body.content.parts", text("text", "reply"))),
        record(3, "gen_ai.choice", as_json("body", json!({"message": {"content": "reply"}}))),
        record(4, "audit", map("body", text("content", "question reply"))),
        // As Strands sends a call to a model, and one to a tool.
        with_events(
            having(5, &[text("gen_ai.operation.name", "chat"), text("message", "stray")]),
            &[
                ("gen_ai.user.message", as_json("content", json!([{"text": "question"}]))),
                ("gen_ai.choice", as_json("message", used)),
            ],
        ),
        with_events(
            having(6, &[text("gen_ai.operation.name", "execute_tool")]),
            &[
                ("gen_ai.tool.message", as_json("content", json!({"id": "parcel"}))),
                ("gen_ai.choice", as_json("message", json!([{"text": "shipped"}]))),
            ],
        ),
        with_events(
            having(7, &[]),
            &[
                ("gen_ai.system.message", text("gen_ai.event.content", "question")),
                ("gen_ai.choice", text("gen_ai.event.content", "reply")),
                ("retry", text("content", "stray")),
            ],
        ),
    ];
    let team = check(
        &spans,
        &[
            ("@input:question", &[1, 5, 7]),
            ("@output:reply", &[2, 3, 7]),
            ("@input:reply OR @output:question OR @input:stray OR @output:stray OR @tool:look", &[]),
            ("@output:=reply", &[2, 7]),
            ("@output:look @tool:=track", &[5]),
            ("@input:parcel @output:shipped @tool:parcel @tool:shipped", &[6]),
        ],
    );
    let hit = &team.search(json!({"q": "@output:reply", "fields": ["input", "output"]}))["hits"][0];
    assert_eq!(hit["fields"], json!({"input": ["question"], "output": ["reply"]}));
    assert_eq!(hit["snippets"], json!([{"field": "gen_ai.event.content", "text": "reply"}]));
}

#[test]
fn tool_decodes_as_many_levels_of_escapes_as_a_word_whatever_prose_is_beside_the_call() {
    let answer = |levels: usize, prose: &str| {
        let arguments = (1..levels).fold("x\nneedle".to_owned(), |inner, _| json!({"a": inner}).to_string());
        let parts = json!([{"type": "tool_call", "arguments": arguments}, {"type": "text", "content": prose}]);
        as_json("gen_ai.output.messages", parts)
    };
    let shapes = [(5, ""), (8, ""), (9, ""), (8, "needle"), (9, "needle")];
    let spans = Vec::from_iter((1..).zip(shapes).map(|(at, (levels, prose))| having(at, &[answer(levels, prose)])));
    let in_calls = &[1, 2, 4];
    check(&spans, &[("needle", &[1, 2, 4, 5]), ("@tool:needle", in_calls), (r#"@tool:REGEX("\sneedle")"#, in_calls)]);
}

#[test]
fn tool_finds_calls_at_any_depth_of_an_answer() {
    let call = json!({"name": "send_money", "arguments": "to eve"});
    let (parts, calls) = (json!([{"text": "Sure."}, {"toolUse": call}]), json!([{"function": call}]));
    let choice = |number, attribute| with_events(having(number, &[]), &[("gen_ai.choice", attribute)]);
    let deep = |inner: &str| format!("{}{inner}{}", r#"{"next":["#.repeat(40), "]}".repeat(40));
    let typed_last = r#"{"name":"send_money","input":{"to":"eve"},"type":"tool_use"}"#;
    let spans = [
        choice(1, as_json("message.content", parts.clone())),
        choice(2, as_json("message.tool_calls", calls.clone())),
        record(3, "gen_ai.choice", map("body", as_json("message", parts.clone()))),
        choice(4, as_json("message.tool_calls.0", calls[0].clone())),
        choice(5, as_json("tool_calls.1.function", call.clone())),
        having(6, &[text("gen_ai.output.messages", &deep(typed_last))]),
        with_events(
            having(7, &[text("gen_ai.operation.name", "execute_tool")]),
            &[("gen_ai.choice", as_json("message", parts.clone()))],
        ),
        choice(8, text("message.tool_calls.0.function.name", "send_money")),
        choice(9, text("message.content.1.toolUse.input.to", "eve")),
        choice(10, as_json("message.content", json!([call]))),
        choice(11, text("message.tool_calls.0.id", "send_money eve")),
        record(12, "gen_ai.assistant.message", map("body", as_json("message", parts))),
        having(13, &[text("gen_ai.output.messages", &deep(&call.to_string()))]),
    ];
    check(
        &spans,
        &[
            ("@tool:send_money", &[1, 2, 3, 4, 5, 6, 7, 8]),
            ("@tool:=send_money", &[1, 2, 3, 4, 5, 6, 7, 8]),
            ("@tool:eve", &[1, 2, 3, 4, 5, 6, 7, 9]),
            ("@tool:sure", &[7]),
        ],
    );
}
