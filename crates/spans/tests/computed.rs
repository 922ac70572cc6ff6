//! What computed fields mean. The spans have the shapes that each SDK's source gives them.

#![expect(clippy::unwrap_used, reason = "the helpers of tests may fail as loudly as the tests")]

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, KeyValue, KeyValueList, any_value::Value};
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, span};
use prost::Message;
use serde_json::{Value as Json, json};
use tidewrack_spans::otlp;
use tidewrack_spans::query::{Fields, Picker, Query, QueryError};

fn any_value(json: &Json) -> AnyValue {
    let value = match json {
        Json::String(text) => Value::StringValue(text.clone()),
        Json::Number(number) => number.as_i64().map_or(Value::DoubleValue(number.as_f64().unwrap()), Value::IntValue),
        Json::Array(items) => Value::ArrayValue(ArrayValue { values: items.iter().map(any_value).collect() }),
        _ => Value::KvlistValue(KeyValueList { values: attributes(json) }),
    };
    AnyValue { value: Some(value) }
}

fn attributes(object: &Json) -> Vec<KeyValue> {
    let attribute =
        |(key, json): (&String, _)| KeyValue { key: key.clone(), value: Some(any_value(json)), ..KeyValue::default() };
    object.as_object().unwrap().iter().map(attribute).collect()
}

fn named(name: &str, own: Json) -> Span {
    let (trace_id, span_id, attributes) = (vec![0xab; 16], vec![1; 8], attributes(&own));
    Span { trace_id, span_id, name: name.into(), end_time_unix_nano: 1_500_000, attributes, ..Span::default() }
}

fn parsed(span: &Span) -> otlp::Span {
    let scope_spans = vec![ScopeSpans { spans: vec![span.clone()], ..ScopeSpans::default() }];
    let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
    otlp::parse(ExportTraceServiceRequest { resource_spans }.encode_to_vec().into()).unwrap().spans.remove(0)
}

/// Its values in some fields, between spaces, with texts in quotes.
fn values(span: &Span, names: &[&str]) -> String {
    let span = parsed(span);
    let fields = Vec::from_iter(names.iter().map(|name| Fields::parse(name).unwrap()));
    let fields = Vec::from_iter(&fields);
    let (mut picker, mut found) = (Picker::of_span(&span, &fields), Vec::new());
    while let Some((_, picked)) = picker.step() {
        found.extend(picked.map(|picked| match picked.value {
            otlp::Value::Text { text, .. } => format!("'{text}'"),
            other => other.to_text().into_owned(),
        }));
    }
    found.join(" ")
}

fn call(span: &Span) -> String {
    values(span, &["call.model", "call.input_tokens", "call.output_tokens", "call.tool"])
}

fn merged(mut object: Json, more: &Json) -> Json {
    object.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    object
}

fn gen_ai(more: Json) -> Json {
    merged(json!({"gen_ai.request.model": "m", "gen_ai.usage.input_tokens": 7, "gen_ai.usage.output_tokens": 3}), &more)
}

#[test]
fn a_models_call_has_one_model_and_its_tokens_in_each_convention() {
    let usage = r#"{"input_tokens": 7, "output_tokens": 3, "details": {"input_tokens": 1}}"#;
    for (name, own) in [
        ("chat m", gen_ai(json!({"gen_ai.operation.name": "chat"}))),
        ("anything", gen_ai(json!({}))),
        ("dated", gen_ai(json!({"gen_ai.request.model": "latest", "gen_ai.response.model": "m"}))),
        ("unanswered", gen_ai(json!({"gen_ai.response.model": "", "openinference.span.kind": "UNKNOWN"}))),
        ("strings", gen_ai(json!({"gen_ai.usage.input_tokens": "007", "gen_ai.usage.output_tokens": 3.0}))),
        ("unusable", gen_ai(json!({"gen_ai.usage.input_tokens": "7 or so", "gen_ai.usage.prompt_tokens": 7}))),
        (
            "both",
            gen_ai(json!({"gen_ai.usage.prompt_tokens": 7, "llm.token_count.completion": 3, "llm.model_name": "m"})),
        ),
        ("with a tool", gen_ai(json!({"gen_ai.tool.name": "asked for"}))),
        (
            "openai.chat",
            json!({"llm.request.type": "chat", "gen_ai.request.model": "m", "gen_ai.usage.prompt_tokens": 7, "gen_ai.usage.completion_tokens": 3}),
        ),
        (
            "ChatCompletion",
            json!({"openinference.span.kind": "LLM", "llm.model_name": "m", "llm.token_count.prompt": 7, "llm.token_count.completion": 3}),
        ),
        (
            "ai.streamText.doStream",
            json!({"ai.operationId": "ai.streamText.doStream", "ai.model.id": "m", "ai.usage.inputTokens": 7, "ai.usage.outputTokens": 3}),
        ),
        (
            "ai.generateText.doGenerate",
            json!({"ai.model.id": "m", "ai.usage.promptTokens": 7, "ai.usage.completionTokens": 3}),
        ),
        (
            "OpenAI-generation",
            json!({"langfuse.observation.type": "generation", "langfuse.observation.model.name": "m", "langfuse.observation.usage_details": r#"{"input": 7, "completion_tokens": 3}"#}),
        ),
        ("ChatOpenAI", gen_ai(json!({"langsmith.span.kind": "llm", "gen_ai.operation.name": "chat"}))),
        (
            "Completions",
            json!({"mlflow.spanType": "\"CHAT_MODEL\"", "mlflow.llm.model": "\"m\"", "mlflow.chat.tokenUsage": usage}),
        ),
        (
            "Completions",
            json!({"mlflow.spanType": "LLM", "model": "m", "mlflow.chat.tokenUsage": {"input_tokens": 7, "output_tokens": 3}}),
        ),
        ("call_llm", gen_ai(json!({"gen_ai.system": "gcp.vertex.agent", "gcp.vertex.agent.event_id": "e"}))),
        (
            "generate_content m",
            gen_ai(
                json!({"gen_ai.operation.name": "generate_content", "gen_ai.system": "gemini", "gen_ai.provider.name": "gcp.gemini", "gcp.vertex.agent.event_id": "e"}),
            ),
        ),
    ] {
        let span = named(name, own);
        assert_eq!(call(&span), "'m' 7 3", "{name}");
        assert_eq!(call(&Span { end_time_unix_nano: 0, ..span }), "'m' 7 3", "{name}, with no duration");
    }
    // Calls that failed have no tokens.
    assert_eq!(call(&named("chat m", json!({"gen_ai.request.model": "m"}))), "'m'");
    assert_eq!(call(&named("x", json!({"gen_ai.operation.name": "embeddings", "gen_ai.request.model": "m"}))), "'m'");
}

#[test]
fn what_only_repeats_a_call_has_none() {
    let totals = json!({"ai.model.id": "m", "ai.usage.promptTokens": 7, "ai.usage.completionTokens": 3});
    for (name, own) in [
        ("invoke_agent a", gen_ai(json!({"gen_ai.operation.name": "invoke_agent", "gen_ai.tool.name": "t"}))),
        ("invoke_agent a", gen_ai(json!({}))),
        ("agent run", gen_ai(json!({}))),
        ("run", json!({"model_name": "m", "gen_ai.usage.input_tokens": 7})),
        ("labelled", json!({"gen_ai.request.model": "m"})),
        ("renamed", merged(json!({"ai.operationId": "ai.generateText"}), &totals)),
        ("ai.generateText", totals),
        ("chain", gen_ai(json!({"openinference.span.kind": "CHAIN"}))),
        ("flow", gen_ai(json!({"traceloop.span.kind": "workflow"}))),
        ("agent", gen_ai(json!({"langfuse.observation.type": "agent"}))),
        ("template", gen_ai(json!({"langsmith.span.kind": "prompt", "gen_ai.operation.name": "chat"}))),
        ("agent", gen_ai(json!({"mlflow.spanType": "\"AGENT\""}))),
        ("chat m", gen_ai(json!({"gen_ai.operation.name": "chat", "logfire.span_type": "pending_span"}))),
        ("gen_ai.client.inference.operation.details", gen_ai(json!({"gen_ai.operation.name": "chat"}))),
        (
            "generate_content m",
            gen_ai(
                json!({"gen_ai.operation.name": "generate_content", "gen_ai.system": "gemini", "gcp.vertex.agent.event_id": "e"}),
            ),
        ),
        (
            "execute_tool (merged)",
            json!({"gen_ai.operation.name": "execute_tool", "gen_ai.tool.name": "(merged tools)"}),
        ),
    ] {
        assert_eq!(call(&named(name, own)), "", "{name}");
    }
    let chat = gen_ai(json!({"gen_ai.operation.name": "chat"}));
    for (name, more) in [
        ("log", json!({})),
        ("gen_ai.choice", json!({})),
        ("x", json!({"event.name": "x"})),
        ("x", json!({"body": {"a": {"b": 1}}})),
    ] {
        let span = named(name, merged(more, &chat));
        assert_eq!([call(&span), call(&Span { end_time_unix_nano: 0, ..span })], ["'m' 7 3", ""], "{name}");
    }
    let events = vec![span::Event { attributes: attributes(&chat), ..Default::default() }];
    let links = vec![span::Link { attributes: attributes(&chat), ..Default::default() }];
    assert_eq!(call(&Span { events, links, ..named("chat", json!({})) }), "");
}

#[test]
fn a_tool_is_named_only_by_the_span_that_ran_it() {
    for (name, own) in [
        ("x", gen_ai(json!({"gen_ai.operation.name": "execute_tool", "gen_ai.tool.name": "t"}))),
        ("execute_tool t", json!({"gen_ai.operation.name": "execute_tool"})),
        ("running tool", json!({"gen_ai.tool.name": "t"})),
        ("x", json!({"openinference.span.kind": "TOOL", "tool.name": "t"})),
        ("t.tool", json!({"traceloop.span.kind": "tool", "traceloop.entity.name": "t"})),
        ("ai.toolCall", json!({"ai.operationId": "ai.toolCall", "ai.toolCall.name": "t"})),
        ("t", json!({"langfuse.observation.type": "tool"})),
        ("t", json!({"mlflow.spanType": "\"TOOL\""})),
    ] {
        assert_eq!(call(&named(name, own)), "'t'", "{name}");
    }
    let answer = r#"[{"parts": [{"type": "tool_call", "name": "t"}]}]"#;
    assert_eq!(call(&named("chat", json!({"gen_ai.output.messages": answer}))), "");
    assert_eq!(call(&named("t.task", json!({"traceloop.span.kind": "task", "traceloop.entity.name": "t"}))), "");
}

#[test]
fn span_fields_hide_attributes_of_their_names_unless_those_are_quoted() {
    let (span, all) =
        (named("x", json!({"span.status": "own"})), ["span.status", "span.duration_ms", "span.root", "span.trace_id"]);
    assert_eq!(values(&span, &all), format!("'unset' 1.5 true '{}'", "ab".repeat(16)));
    assert_eq!(values(&span, &["\"span.status\""]), "'own'");
    let child = Span { parent_span_id: vec![1; 8], start_time_unix_nano: 2_000_000, ..span };
    assert_eq!(values(&child, &all[1..3]), "0.0 false");
}

#[test]
fn a_path_gives_the_scalars_of_valid_json() {
    let at = |json: &str| values(&named("x", json!({"input.value": json})), &["input->a.b"]);
    assert_eq!(at(r#" {"x": {"a": {"b": 1}}, "b": 2, "\u0061" : { "b" : "c\n\ud800" }} "#), "'c\n\u{fffd}'");
    assert_eq!(
        at(r#"[1, [{"a": [{"b": ["]", [2.0, null]]}, 3, {"b": true}]}], {"a": {"b": {"c": 4}}}]"#),
        "']' 2.0 true"
    );
    assert_eq!(
        at(r#"{"a": {"b": [-0, 1e2, 9223372036854775807, 9223372036854775808]}}"#),
        "0 100.0 9223372036854775807 9.223372036854776e18"
    );
    assert_eq!(at(&format!(r#"{}{{"a": {{"b": 1}}}}{}"#, "[".repeat(100_000), "]".repeat(100_000))), "1");
    let whole = r#"{"a": {"b": 1}, "é": "é"}"#;
    (0..whole.len()).filter_map(|end| whole.get(..end)).for_each(|start| assert_eq!(at(start), "", "{start}"));
    for other in [
        r#"{"a": {"b": 1}} x"#,
        r#"{"a": {"b": 1,}}"#,
        r#"{"a": {"b": NaN}}"#,
        "{'a': {'b': 1}}",
        r#"{"a": "{\"b\": 1}"}"#,
        r#"{"a.b": 1}"#,
        "]}",
        "5",
        r#"{"a":}"#,
    ] {
        assert_eq!(at(other), "", "{other}");
    }

    let answer = json!({"tool_calls": [{"function": {"name": "pay", "arguments": r#"{"to": "a\nb"}"#}}]}).to_string();
    let span =
        named("x", json!({"output.value": answer, "a->b": "own", "my field": [r#"{"a.b": 1}"#, "{", r#"{"a.b": 2}"#]}));
    assert_eq!(values(&span, &["tool->to"]), "'a\nb'");
    assert_eq!(values(&span, &["\"a->b\"", "a->b", "my field->\"a.b\""]), "'own' 1 2");
    assert_eq!(values(&span, &["\"tool\""]), "'pay'");
}

#[test]
fn very_many_messages_fit_a_step_of_the_smallest_node() {
    let prompt = json!(vec![json!({"role": "user", "content": "x"}); 200_000]).to_string();
    let span = parsed(&named("chat", gen_ai(json!({"gen_ai.input.messages": prompt}))));
    let fields = [&Fields::parse("said.user").unwrap()];
    let (mut picker, mut found, mut memory) = (Picker::of_span(&span, &fields), 0, 0);
    while let Some((_, picked)) = picker.step() {
        found += usize::from(picked.is_some());
        memory = memory.max(picker.memory());
    }
    assert!(found == 200_000 && memory < 200 << 20, "{found} in {memory} bytes");
}

#[test]
fn names_are_echoed_as_they_were_meant() {
    for text in [
        r#"@span.status:=error AND @"span.status":=error AND @span.other:x"#,
        r#"@input->a.b:>5 AND @"a->b":* AND @"my field"->"a.b"."":REGEX("x") AND @call.tool:sen*"#,
        "TRACE(@call.model:* THEN NOT @span.root:true)",
    ] {
        assert_eq!(Query::parse(text).unwrap().to_string(), text);
    }
    let path = |steps| format!("f->{}", vec!["a"; steps].join("."));
    assert!(Fields::parse(&path(16)).is_ok() && Query::parse(&format!("@{}:x", path(16))).is_ok());
    assert_eq!(
        [Fields::parse(&path(17)).err(), Query::parse(&format!("@{}:x", path(17))).err()],
        [const { Some(QueryError::TooManySteps) }; 2]
    );
    for name in ["f->", "f->a.", "f->a..b", "->a"] {
        let expected = Some(QueryError::EmptyStep(name.into()));
        assert_eq!(
            [Fields::parse(name).err(), Query::parse(&format!("@{name}:x")).err()],
            [expected.clone(), expected]
        );
    }
}

#[test]
fn a_wide_or_of_a_computed_field_reads_each_span_once() {
    let words = Vec::from_iter((0..500).map(|number| format!("@call.tool:=w{number}")));
    let query = Query::parse(&words.join(" OR ")).unwrap().with_mixed_fields();
    assert_eq!(query.leaves().filter(|leaf| matches!(leaf, Query::Inspects(_))).count(), 1);
}
