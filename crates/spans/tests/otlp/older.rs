//! Requests as OTLP 0.15 to 0.18 could write them, and fields that no version has.

use prost::Message;
use tidewrack_spans::otlp::{self, Request, Signal};

use crate::samples::{field, span_with};

fn read(signal: Signal, protobuf: Vec<u8>) -> Request {
    let request = otlp::parse_as(signal, protobuf.clone().into()).expect("valid protobuf");
    assert!(otlp::count_spans(&protobuf).expect("valid protobuf") >= request.spans.len());
    request
}

fn record(text: &str) -> Vec<u8> {
    [field(5, &field(1, text.as_bytes())), field(9, &[1; 16])].concat()
}

fn scope(number: u32, items: &[Vec<u8>]) -> Vec<u8> {
    let items = items.iter().flat_map(|item| field(2, item));
    field(number, &Vec::from_iter(field(1, &field(1, b"library")).into_iter().chain(items)))
}

#[test]
fn the_field_of_instrumentation_libraries_is_read_like_that_of_scopes() {
    for (signal, item) in [(Signal::Traces, span_with(vec![]).encode_to_vec()), (Signal::Logs, record("a"))] {
        let request = |number| field(1, &[scope(number, std::slice::from_ref(&item)), field(3, b"url")].concat());
        assert_eq!(read(signal, request(1000)), read(signal, request(2)));
    }
}

#[test]
fn so_are_its_names_in_json() {
    let ids = format!(r#""traceId": "{}", "spanId": "{}""#, "01".repeat(16), "02".repeat(8));
    let json = |signal, [resources, scopes, scope, items]: [&str; 4]| {
        let spoilt = format!(r#"{{"{scope}": 7, "{items}": [{{{ids}}}]}}"#);
        let group = format!(r#"{{"{scope}": {{"name": "library"}}, "{items}": [{{{ids}}}]}}"#);
        let json = format!(r#"{{"{resources}": [{{"{scopes}": [{{}}, {spoilt}, {group}]}}]}}"#);
        let (protobuf, losses) = otlp::read_json(signal, json.into()).unwrap();
        assert!(losses.rejected == 1 && !losses.to_string().contains("ignored"), "{losses}");
        read(signal, protobuf)
    };
    assert_eq!(
        json(Signal::Traces, ["resourceSpans", "instrumentationLibrarySpans", "instrumentationLibrary", "spans"]),
        json(Signal::Traces, ["resourceSpans", "scopeSpans", "scope", "spans"])
    );
    for items in ["log_records", "logs"] {
        assert_eq!(
            json(Signal::Logs, ["resource_logs", "instrumentation_library_logs", "instrumentation_library", items]),
            json(Signal::Logs, ["resourceLogs", "scopeLogs", "scope", "logRecords"])
        );
    }
}

#[test]
fn records_that_a_sender_wrote_in_both_fields_count_once() {
    let [a, b, c] = ["a", "b", "c"].map(record);
    let keys = |protobuf| {
        let mut keys = Vec::from_iter(read(Signal::Logs, protobuf).spans.iter().map(|span| span.key));
        keys.sort();
        keys
    };
    let (new, old) = (scope(2, &[a.clone(), a.clone(), b.clone()]), scope(1000, &[a.clone(), c.clone(), a.clone()]));
    let expected = keys(field(1, &scope(2, &[a.clone(), a, b, c])));
    assert_eq!(keys(field(1, &[&new[..], &old].concat())), expected);
    assert_eq!(keys(field(1, &[&old[..], &new].concat())), expected);
    assert_eq!(keys([field(1, &new), field(1, &old)].concat()).len(), 6);
}

#[test]
fn unknown_fields_that_are_not_kept_are_named() {
    let span = span_with(vec![]).encode_to_vec();
    let said = |signal, protobuf| read(signal, protobuf).losses.to_string();
    assert!(said(Signal::Traces, scope(2, std::slice::from_ref(&span))).contains("2 of the request"));
    assert!(said(Signal::Traces, field(1, &scope(7, std::slice::from_ref(&span)))).contains("7 of a resource's group"));
    assert!(said(Signal::Traces, field(1, &field(2, &field(8, &span)))).contains("8 of a scope's group"));
    let odd_record = [record("a"), field(13, b"text")].concat();
    assert!(said(Signal::Logs, field(1, &scope(2, &[odd_record]))).contains("13 of a log record"));
    assert_eq!(said(Signal::Traces, field(1, &[field(7, b"kept"), scope(2, &[span])].concat())), "");
}
