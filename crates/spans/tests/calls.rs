//! Reading the tool calls of an answer.

#![expect(clippy::unwrap_used, reason = "the helpers of tests may fail as loudly as the tests")]

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value::Value};
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span};
use prost::Message;
use tidewrack_spans::otlp;
use tidewrack_spans::query::{Fields, Picker};

fn span_with(attributes: &[(&str, &str)]) -> otlp::Span {
    let attribute = |&(key, text): &(&str, &str)| KeyValue {
        key: key.into(),
        value: Some(AnyValue { value: Some(Value::StringValue(text.into())) }),
        ..KeyValue::default()
    };
    let attributes = attributes.iter().map(attribute).collect();
    let spans = vec![Span { trace_id: vec![1; 16], span_id: vec![1; 8], attributes, ..Span::default() }];
    let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
    let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
    otlp::parse(ExportTraceServiceRequest { resource_spans }.encode_to_vec().into()).unwrap().spans.remove(0)
}

fn picked(span: &otlp::Span, fields: &Fields) -> Vec<String> {
    let fields = [fields];
    let (mut picker, mut texts) = (Picker::of_span(span, &fields), Vec::new());
    while let Some((_, picked)) = picker.step() {
        texts.extend(picked.map(|picked| picked.value.to_text().into_owned()));
    }
    texts
}

#[test]
fn the_aliases_know_the_keys_of_adk_and_mlflow() {
    let check = |attributes: &[(&str, &str)], expected: [&[&str]; 3]| {
        let span = span_with(attributes);
        assert_eq!(["input", "output", "tool"].map(|name| picked(&span, &Fields::new(name))), expected);
    };
    let answer = r#"{"content": {"parts": [{"text": "Sure"}, {"function_call": {"name": "track", "args": {}}}]}}"#;
    let expected: [&[&str]; 3] = [&["question"], &[answer], &["track", "{}"]];
    check(&[("gcp.vertex.agent.llm_request", "question"), ("gcp.vertex.agent.llm_response", answer)], expected);
    let mlflow =
        |kind, output| [("mlflow.spanType", kind), ("mlflow.spanInputs", "question"), ("mlflow.spanOutputs", output)];
    check(&mlflow("\"CHAT_MODEL\"", answer), expected);
    check(&mlflow("\"AGENT\"", answer), [&["question"], &[answer], &[]]);

    let expected: [&[&str]; 3] = [&["question"], &["result"], &["question", "result"]];
    check(&[("gcp.vertex.agent.tool_call_args", "question"), ("gcp.vertex.agent.tool_response", "result")], expected);
    check(&mlflow("\"TOOL\"", "result"), expected);
}

#[test]
fn a_long_array_between_two_calls_takes_few_steps_and_all_are_short() {
    let call = |name| format!(r#"{{"name":"{name}","type":"tool_call"}}"#);
    let array = r#"1, 0,"]",null,"{","#.repeat(200_000);
    let answer = format!("[{},[{array}{},{array}2],{}]", call("first"), call("inside"), call("last"));
    let span = span_with(&[("gen_ai.output.messages", &answer)]);

    let fields = [&Fields::new("tool")];
    let (mut picker, mut steps, mut names) = (Picker::of_span(&span, &fields), Vec::new(), Vec::new());
    while let Some((nanos, picked)) = picker.step() {
        steps.push(nanos);
        names.extend(picked.map(|picked| picked.value.to_text().into_owned()));
    }
    assert_eq!(names, ["first", "inside", "last"]);
    assert!(steps.len() < 1_000 && steps.iter().all(|&nanos| nanos < 1_000_000), "{}", steps.len());
}

#[test]
fn a_long_usage_text_is_read_once_and_in_short_steps() {
    let usage = format!(r#"[{}{{"input_tokens": 7}}]"#, "[],".repeat(200_000));
    let span = span_with(&[("mlflow.chat.tokenUsage", &usage), ("gen_ai.response.model", "m")]);
    let fields = [&Fields::unquoted("call.input_tokens")];
    let mut picker = Picker::of_span(&span, &fields);
    let steps = Vec::from_iter(std::iter::from_fn(|| Some(picker.step()?.0)));
    assert!(steps.iter().all(|&nanos| nanos < 1_000_000) && steps.iter().sum::<usize>() < 30 * usage.len());
    assert_eq!(picked(&span, fields[0]), ["7"]);
}
