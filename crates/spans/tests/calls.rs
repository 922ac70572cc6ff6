//! Reading the tool calls of an answer.

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value::Value};
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span};
use prost::Message;
use tidewrack_spans::otlp;
use tidewrack_spans::query::{Fields, Picker};

#[test]
fn a_long_array_between_two_calls_takes_few_steps_and_all_are_short() {
    let call = |name| format!(r#"{{"name":"{name}","type":"tool_call"}}"#);
    let array = r#"1, 0,"]",null,"{","#.repeat(200_000);
    let answer = format!("[{},[{array}{},{array}2],{}]", call("first"), call("inside"), call("last"));
    let value = Some(AnyValue { value: Some(Value::StringValue(answer)) });
    let attributes = vec![KeyValue { key: "gen_ai.output.messages".into(), value, ..KeyValue::default() }];
    let spans = vec![Span { trace_id: vec![1; 16], span_id: vec![1; 8], attributes, ..Span::default() }];
    let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
    let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
    let span =
        otlp::parse(ExportTraceServiceRequest { resource_spans }.encode_to_vec().into()).unwrap().spans.remove(0);

    let fields = [&Fields::new("tool")];
    let (mut picker, mut steps, mut names) = (Picker::of_span(&span, &fields), Vec::new(), Vec::new());
    while let Some((nanos, picked)) = picker.step() {
        steps.push(nanos);
        names.extend(picked.map(|picked| picked.value.to_text().into_owned()));
    }
    assert_eq!(names, ["first", "inside", "last"]);
    assert!(steps.len() < 1_000 && steps.iter().all(|&nanos| nanos < 1_000_000), "{}", steps.len());
}
