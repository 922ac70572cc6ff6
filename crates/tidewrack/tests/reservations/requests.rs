//! A request for every route that reads or writes spans, as large and as odd as its limits allow.

use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    logs::v1::{LogRecord, ResourceLogs, ScopeLogs},
};
use prost::Message;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use serde_json::{Value, json};
use tidewrack_harness::{
    client::{Call, Export, Team},
    otlp::{Format, Record},
    overload::shapes::{PHRASE, many_terms, word},
    rng::Rng,
};

pub type Named = (&'static str, Call);

/// The same spans in every form. All but the first are resends.
pub fn exports(team: &Team, spans: &[Record]) -> Vec<Named> {
    let mut json = Vec::new();
    Format::Jsonl.write(spans, &mut json).unwrap();
    vec![
        ("protobuf", Call::export(team, &Export::new(spans, false))),
        ("zstd", Call::export(team, &Export::new(spans, true))),
        ("JSON", Call { body: json.into(), ..Call::post("/v1/traces", &team.api_key, &()) }),
    ]
}

/// A log record for each span, with its attributes.
pub fn logs(team: &Team, spans: &[Record]) -> Call {
    let record = |Record { span, .. }: &Record| LogRecord {
        time_unix_nano: span.start_time_unix_nano,
        trace_id: span.trace_id.clone(),
        span_id: span.span_id.clone(),
        body: span.attributes.last().and_then(|attribute| attribute.value.clone()),
        attributes: span.attributes[..span.attributes.len() - 1].to_vec(),
        ..LogRecord::default()
    };
    let scope_logs = vec![ScopeLogs { log_records: spans.iter().map(record).collect(), ..ScopeLogs::default() }];
    let request =
        ExportLogsServiceRequest { resource_logs: vec![ResourceLogs { scope_logs, ..ResourceLogs::default() }] };
    let export = Export { body: request.encode_to_vec().into(), encoding: "identity" };
    Call { path: "/v1/logs".into(), ..Call::export(team, &export) }
}

/// The body of a gRPC export, over an HTTP/2 connection of the caller's.
pub fn grpc(team: &Team, spans: &[Record]) -> Call {
    let message = Export::new(spans, false).body;
    let body = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat().into();
    let path = "/opentelemetry.proto.collector.trace.v1.TraceService/Export";
    Call { body, ..Call::new(reqwest::Method::POST, path, &team.api_key) }.with(CONTENT_TYPE, "application/grpc")
}

/// The same work as a search that was made before, but with an end of its own, so that it takes over none of that one's results.
pub fn anew(call: &Call, number: u64) -> Call {
    if call.path != "/v1/search" {
        return call.clone();
    }
    let mut search: Value = serde_json::from_slice(&call.body).unwrap();
    search["end"] = ((1 << 62) + number).to_string().into();
    Call { body: search.to_string().into(), ..call.clone() }
}

pub fn search(team: &Team, search: Value) -> Call {
    Call::post("/v1/search", &team.api_key, &search)
}

pub fn reads(team: &Team, one: &Record, rng: &mut Rng) -> Vec<Named> {
    let (key, q) = (&team.api_key, format!("\"{PHRASE}\""));
    let (trace, span) = (hex::encode(&one.span.trace_id), hex::encode(&one.span.span_id));
    let field = &one.span.attributes.last().unwrap().key;
    let mut words = |between: &str| Vec::from_iter((0..1_000).map(|_| word(rng))).join(between);
    let (any, phrase) = (words(" OR ") + " OR odd", format!("\"{}\"", words(" ")));
    let get = |path: String| Call::get(format!("/v1/traces/{trace}{path}"), key);
    let tool = |name: &str, arguments: Value| {
        let body = json!({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": name, "arguments": arguments}});
        Call::post("/mcp", key, &body).with(ACCEPT, "application/json, text/event-stream")
    };
    let facets = ["service", "name", "status"];
    let note = |at: u64| json!({"trace_id": trace, "span_id": format!("{at:016x}"), "name": "n", "value": format!("{at:4096}")});
    let notes = json!({"annotations": Vec::from_iter((1..=200).map(note))});
    vec![
        ("annotations", Call::post("/v1/annotations", key, &notes)),
        ("their list", get("/annotations".into())),
        ("by a note", search(team, json!({"q": "NOT @note.n:7", "count_by": ["@note.n"], "fields": ["note.n"]}))),
        ("top 20", search(team, json!({"q": q}))),
        ("10,000 hits", search(team, json!({"q": q, "limit": 10_000, "order": "oldest"}))),
        ("facets", search(team, json!({"limit": 0, "count_by": facets, "histogram_interval_ms": 1u64 << 32}))),
        ("by trace", search(team, json!({"q": q, "count": true, "group_by": "trace"}))),
        ("any of many words", search(team, json!({"q": any, "count": true}))),
        ("a long phrase", search(team, json!({"q": phrase, "count": true}))),
        ("terms in an alias", search(team, json!({"q": many_terms("input", rng)}))),
        ("terms in a field", search(team, json!({"q": many_terms("tool.name", rng)}))),
        ("an exact value", search(team, json!({"q": format!("@{field}:=odd OR NOT @output:odd"), "count": true}))),
        ("fields", Call::get("/v1/fields", key)),
        ("a trace as JSON", get(String::new())),
        ("a trace as protobuf", Call::trace(team, &one.span.trace_id)),
        ("an outline", get("?view=outline".into())),
        ("a transcript", get("/transcript?text_bytes=1048576".into())),
        ("an export", Call::post("/v1/export", key, &json!({"trace_ids": [trace]}))),
        ("a span", get(format!("/spans/{span}"))),
        ("messages", get(format!("/spans/{span}/messages"))),
        ("values", get(format!("/spans/{span}/values?skip={}", rng.below(50_000)))),
        ("a value", get(format!("/spans/{span}/value?field=output.value&decode=true&find=odd"))),
        ("search tool", tool("search", json!({"q": q, "limit": 100}))),
        ("count tool", tool("count", json!({"count_by": facets}))),
        ("outline tool", tool("outline", json!({"trace_id": trace}))),
        ("list_values tool", tool("list_values", json!({"trace_id": trace, "span_id": span}))),
        (
            "read_value tool",
            tool(
                "read_value",
                json!({"trace_id": trace, "span_id": span, "field": field, "decode": true, "find": word(rng)}),
            ),
        ),
        ("list_fields tool", tool("list_fields", json!({"contains": word(rng)}))),
    ]
}
