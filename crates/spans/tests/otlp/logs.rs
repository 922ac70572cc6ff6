//! Log records as spans.

use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    common::v1::{AnyValue, any_value::Value},
    logs::v1::{LogRecord, ResourceLogs, ScopeLogs},
    trace::v1 as trace,
};
use prost::Message;
use tidewrack_spans::otlp::{self, Request, Signal};

use crate::samples::attribute;

fn text(text: &str) -> Value {
    Value::StringValue(text.into())
}

fn record() -> LogRecord {
    LogRecord {
        time_unix_nano: 5,
        observed_time_unix_nano: 6,
        severity_number: 9,
        severity_text: "INFO".into(),
        body: Some(AnyValue { value: Some(text("hello")) }),
        attributes: vec![attribute("event.name", text("older"))],
        dropped_attributes_count: 3,
        flags: 1,
        trace_id: vec![1; 16],
        span_id: vec![2; 8],
        event_name: "gen_ai.user.message".into(),
    }
}

fn read(schema_url: &str, log_records: Vec<LogRecord>) -> Request {
    let scope_logs = vec![ScopeLogs { log_records, ..Default::default() }];
    let resource_logs = vec![ResourceLogs { scope_logs, schema_url: schema_url.into(), resource: None }];
    let protobuf = ExportLogsServiceRequest { resource_logs }.encode_to_vec();
    let request = otlp::parse_as(Signal::Logs, protobuf.clone().into()).expect("valid protobuf");
    assert!(otlp::count_spans(&protobuf).expect("valid protobuf") >= request.spans.len());
    request
}

fn as_span(record: LogRecord) -> trace::Span {
    trace::Span::decode(read("", vec![record]).spans.remove(0).body).expect("valid protobuf")
}

#[test]
fn a_record_is_a_span_of_no_duration_under_the_one_it_names() {
    let expected = trace::Span {
        trace_id: vec![1; 16],
        // Stored spans depend on it, so it never changes.
        span_id: vec![74, 148, 191, 171, 197, 241, 1, 196],
        parent_span_id: vec![2; 8],
        name: "gen_ai.user.message".into(),
        start_time_unix_nano: 5,
        end_time_unix_nano: 5,
        attributes: vec![
            attribute("body", text("hello")),
            attribute("event.name", text("older")),
            attribute("event.name", text("gen_ai.user.message")),
            attribute("severity_text", text("INFO")),
            attribute("severity_number", Value::IntValue(9)),
        ],
        dropped_attributes_count: 3,
        flags: 1,
        ..Default::default()
    };
    assert_eq!(as_span(record()), expected);

    let older = as_span(LogRecord { time_unix_nano: 0, event_name: String::new(), ..record() });
    assert_eq!((older.start_time_unix_nano, &*older.name), (6, "older"));
    assert_eq!(older.attributes.iter().filter(|attribute| attribute.key == "event.name").count(), 1);
    assert_eq!(as_span(LogRecord { span_id: vec![2; 5], ..record() }).parent_span_id, b"");
    let bare = as_span(LogRecord { trace_id: vec![1; 16], ..Default::default() });
    assert_eq!((&*bare.name, bare.parent_span_id.len(), bare.attributes.len()), ("log", 0, 0));
}

#[test]
fn the_id_follows_the_content_and_not_the_encoding() {
    let json = r#"{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"eventName": "gen_ai.user.message",
        "spanId": "0202020202020202", "traceId": "01010101010101010101010101010101", "flags": 1,
        "attributes": [{"key": "event.name", "value": {"stringValue": "older"}}], "droppedAttributesCount": 3,
        "body": {"stringValue": "hello"}, "severityNumber": "SEVERITY_NUMBER_INFO", "severityText": "INFO",
        "observedTimeUnixNano": 6, "timeUnixNano": "5"}]}]}]}"#;
    let (protobuf, losses) = otlp::read_json(Signal::Logs, json.into()).unwrap();
    let original = read("", vec![record()]);
    assert_eq!((&otlp::parse_as(Signal::Logs, protobuf.into()).unwrap(), losses.is_empty()), (&original, true));

    let others = vec![
        LogRecord { body: Some(AnyValue { value: Some(text("hullo")) }), ..record() },
        LogRecord { span_id: vec![3; 8], ..record() },
        LogRecord { observed_time_unix_nano: 7, ..record() },
        LogRecord { attributes: vec![], ..record() },
    ];
    let all = [original.spans, read("", others).spans, read("elsewhere", vec![record()]).spans].concat();
    assert_eq!(std::collections::HashSet::<_>::from_iter(all.iter().map(|span| span.key)).len(), 6);
}

#[test]
fn neither_order_nor_defaults_change_the_id_at_any_depth() {
    let id = |json: String| {
        let (protobuf, _) = otlp::read_json(Signal::Logs, json.into()).unwrap();
        otlp::parse_as(Signal::Logs, protobuf.into()).unwrap().spans[0].key.span.to_string()
    };
    let request = |resource: &str, scope: &str, record: &str| {
        let record = format!(r#"{{"traceId": "{}", {record}}}"#, "01".repeat(16));
        id(format!(r#"{{"resourceLogs": [{{{resource}, "scopeLogs": [{{{scope}, "logRecords": [{record}]}}]}}]}}"#))
    };
    let long = "x".repeat(300);
    let entry = format!(r#"{{"key": "a", "value": {{"stringValue": "{long}"}}}}"#);
    let turned = format!(r#"{{"value": {{"stringValue": "{long}"}}, "key": "a"}}"#);
    let resource = |entry: &str| format!(r#""resource": {{"attributes": [{entry}]}}, "schemaUrl": "u""#);
    let record =
        |entry: &str| format!(r#""body": {{"kvlistValue": {{"values": [{entry}]}}}}, "attributes": [{entry}]"#);
    let scope = r#""scope": {"name": "n", "version": "1"}"#;
    let usual = request(&resource(&entry), scope, &record(&entry));
    // What format 2 stored for it.
    assert_eq!(usual, "b5a4ffdf20d98888");
    let spelt_out =
        format!(r#""schemaUrl": "u", "resource": {{"droppedAttributesCount": 0, "attributes": [{entry}]}}"#);
    for other in [
        request(&resource(&turned), scope, &record(&turned)),
        request(&spelt_out, r#""schemaUrl": "", "scope": {"version": "1", "name": "n"}"#, &record(&entry)),
        request(&resource(&entry), scope, &(record(&entry) + r#", "spanId": "0000000000000000", "flags": 0"#)),
    ] {
        assert_eq!(other, usual);
    }
    let valued =
        |value: &str| request(r#""resource": {}"#, r#""scope": {}"#, &record(&format!(r#"{{"key": "a"{value}}}"#)));
    assert_eq!(
        valued(r#", "value": {}"#),
        request(r#""schemaUrl": """#, r#""schemaUrl": """#, &record(r#"{"key": "a"}"#))
    );
    let empties =
        ["", r#""intValue": 0"#, r#""stringValue": """#, r#""arrayValue": {}"#, r#""arrayValue": {"values": [{}]}"#];
    let ids = std::collections::HashSet::from(empties.map(|value| valued(&format!(r#", "value": {{{value}}}"#))));
    assert_eq!(ids.len(), empties.len());
}

#[test]
fn unknown_fields_deep_in_a_body_do_not_change_the_id() {
    let field = |number, bytes: Vec<u8>| {
        let mut field = Vec::new();
        prost::encoding::bytes::encode(number, &bytes, &mut field);
        field
    };
    let id = |unknown: Vec<u8>| {
        let value = [field(1, "x".into()), unknown].concat();
        let body = (0..20).fold(value, |value, _| field(5, field(1, value)));
        let request = field(1, field(2, field(2, [field(5, body), field(9, vec![1; 16])].concat())));
        otlp::parse_as(Signal::Logs, request.into()).unwrap().spans[0].key
    };
    // The lengths around it take one, two and three bytes.
    for len in [1, 200, 20_000] {
        assert_eq!(id(field(99, vec![7; len])), id(Vec::new()));
    }
}

#[test]
fn a_record_without_a_trace_is_rejected() {
    let in_trace = |trace_id| LogRecord { trace_id, ..record() };
    let request = read("", [vec![], vec![0; 16], vec![1; 15], vec![1; 16]].map(in_trace).into());
    assert_eq!((request.spans.len(), request.losses.rejected), (1, 3));
    assert_eq!(request.losses.cause.as_deref(), Some("a log record names no trace"));
}

#[test]
fn spans_take_the_place_of_their_records() {
    let sized = |len: usize| LogRecord { body: Some(AnyValue { value: Some(text(&"x".repeat(len))) }), ..record() };
    let records =
        Vec::from_iter((0..300).map(|number| sized(if number == 0 { 2 << 20 } else { number * 7_919 % 20_000 })));
    let scope = |log_records: &[LogRecord]| ScopeLogs { log_records: log_records.into(), ..Default::default() };
    let group = |records: &[LogRecord]| ResourceLogs {
        scope_logs: records.chunks(30).map(scope).collect(),
        schema_url: "after the records".into(),
        resource: None,
    };
    let mut protobuf =
        ExportLogsServiceRequest { resource_logs: records.chunks(100).map(group).collect() }.encode_to_vec();
    protobuf.reserve(otlp::SPARE_BYTES);
    let (len, mut parser) = (protobuf.len(), otlp::Parser::new(Signal::Logs, protobuf.into()).unwrap());
    let request = std::iter::repeat_with(|| parser.step().unwrap()).flatten().next().unwrap();
    let each_alone = records.into_iter().flat_map(|record| read("after the records", vec![record]).spans);
    assert!(request.spans == Vec::from_iter(each_alone));
    assert!(parser.memory() < len / 10, "{} bytes beside {len}", parser.memory());
}

#[test]
fn spans_that_look_like_former_records_are_told_apart_without_copies() {
    let span = |id: u8| trace::Span {
        trace_id: vec![1; 16],
        span_id: vec![id; 8],
        name: "step".into(),
        attributes: vec![attribute(if id.is_multiple_of(9) { "other" } else { "body" }, text(&"x".repeat(20_000)))],
        ..trace::Span::default()
    };
    let spans = Vec::from_iter((1..=200).map(span));
    let scope_spans = vec![trace::ScopeSpans { spans: spans.clone(), ..Default::default() }];
    let resource_spans = vec![trace::ResourceSpans { scope_spans, ..Default::default() }];
    let protobuf = trace::TracesData { resource_spans }.encode_to_vec();
    let (buffer, mut parser) = (protobuf.as_ptr_range(), otlp::Parser::new(Signal::Traces, protobuf.into()).unwrap());
    let request = std::iter::repeat_with(|| parser.step().unwrap()).flatten().next().unwrap();
    assert!(request.spans.iter().all(|span| !span.is_former_event()));
    assert!(request.spans.iter().all(|span| buffer.contains(&span.body.as_ptr())), "some were copied");
    assert!(parser.memory() < 100_000, "{} bytes", parser.memory());
    assert!(request.spans.into_iter().map(|span| trace::Span::decode(span.body).unwrap()).eq(spans));
}

#[test]
fn equal_records_in_one_request_are_as_many_spans() {
    let keys = |resources: usize, scopes: usize, records: usize| {
        let scope_logs = vec![ScopeLogs { log_records: vec![record(); records], ..Default::default() }; scopes];
        let resource_logs = vec![ResourceLogs { scope_logs, ..Default::default() }; resources];
        let request = otlp::parse_as(Signal::Logs, ExportLogsServiceRequest { resource_logs }.encode_to_vec().into());
        Vec::from_iter(request.unwrap().spans.iter().map(|span| span.key))
    };
    let all = keys(1, 1, 12);
    assert_eq!(std::collections::HashSet::<_>::from_iter(&all).len(), 12);
    assert_eq!([keys(2, 3, 2), keys(12, 1, 1), keys(1, 1, 1)], [&all[..], &all, &all[..1]]);
}

#[test]
fn spans_that_may_be_exported_records_of_format_2_are_noticed() {
    let last_former = |name: &str, key: &str, kind, end_time_unix_nano| {
        let span = trace::Span {
            trace_id: vec![1; 16],
            span_id: vec![2; 8],
            name: name.into(),
            kind,
            start_time_unix_nano: 1000,
            end_time_unix_nano,
            attributes: vec![attribute(key, text("x"))],
            ..trace::Span::default()
        };
        let scope_spans = vec![trace::ScopeSpans { spans: vec![span], ..Default::default() }];
        let resource_spans = vec![trace::ResourceSpans { scope_spans, ..Default::default() }];
        otlp::parse(trace::TracesData { resource_spans }.encode_to_vec().into()).unwrap().last_former
    };
    let records = [("choice", "body"), ("choice", "severity_text"), ("log", "other")];
    assert_eq!(records.map(|(name, key)| last_former(name, key, 0, 1000)), [Some(1000); 3]);
    let spans = [("choice", "other", 0, 1000), ("log", "body", 1, 1000), ("log", "body", 0, 1001)];
    assert_eq!(spans.map(|(name, key, kind, end)| last_former(name, key, kind, end)), [None; 3]);
}

/// This is what format 2 made of a record with the times 1000 and 1234, and an event's name.
#[test]
#[should_panic(expected = "bug 117")]
fn a_record_of_format_2_with_neither_body_nor_severity_is_known_as_an_event() {
    let span = trace::Span {
        trace_id: vec![1; 16],
        span_id: 0x1da0_aab4_7fc6_5357_u64.to_be_bytes().into(),
        name: "gen_ai.choice".into(),
        start_time_unix_nano: 1000,
        end_time_unix_nano: 1000,
        ..trace::Span::default()
    };
    let span = otlp::Span::new(Default::default(), span.encode_to_vec().into()).unwrap();
    assert!(span.is_former_event(), "bug 117: it is taken for a span");
}
