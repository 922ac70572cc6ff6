//! `POST /v1/traces`.

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceResponse;
use prost::Message;
use reqwest::{Method, blocking::Body};
use serde_json::json;

use crate::{client::*, cluster::SHARED};

#[test]
fn both_encodings_are_read_plain_and_compressed() {
    let team = SHARED.team();
    for (number, encoding) in (1..).zip(["identity", "gzip", "deflate", "zstd"]) {
        let json = document("agent", [span(1, number, encoding)]).to_string();
        let reply = team.export("application/json; charset=utf-8", encoding, compress(encoding, json.as_bytes()));
        assert_eq!((reply.ok(), reply.headers["content-type"] == JSON), (json!({}), true));

        let protobuf = protobuf_request(vec![protobuf_text(2, number, encoding)]).encode_to_vec();
        let reply = team.export(PROTOBUF, encoding, compress(encoding, &protobuf));
        assert_eq!((reply.status, reply.body.len(), reply.headers["content-type"] == PROTOBUF), (200, 0, true));
        assert_eq!(team.count(encoding), 2);
    }
}

#[test]
fn a_20_mb_value_of_unstated_length_is_stored_whole_and_found() {
    let (team, value) = (SHARED.team(), "some tool output\n".repeat(1_200_000) + "needle");
    let json = document("agent", [span(1, 1, &value)]).to_string();
    let reply = team.call(Method::POST, "/v1/traces", |request| {
        request.header("content-type", JSON).body(Body::new(std::io::Cursor::new(json.clone())))
    });
    reply.ok();
    SHARED.fresh_and_sealed(|| {
        let hits = &team.search(json!({"q": r#""output needle""#}))["hits"];
        assert!(hits[0]["snippets"][0]["text"].as_str().unwrap().ends_with("output\nneedle"));
        assert!(spans_of(&team.get(&span_path(1, 1)).ok()) == [span(1, 1, &value)]);
    });
}

#[test]
fn the_paths_of_other_sdks_take_spans_and_a_key_as_a_password() {
    let (team, mut saved) = (SHARED.team(), 0);
    let bearer = team.request(Method::GET, "/").build().unwrap().headers()["authorization"].clone();
    let key = bearer.to_str().unwrap().strip_prefix("Bearer ").unwrap();
    let mut send = |path: &str, password: Option<&str>| {
        let request = http().post(team.request(Method::POST, path).build().unwrap().url().clone());
        let request = if password.is_some() { request.basic_auth("pk-1", password) } else { request.bearer_auth(key) };
        let status = Reply::of(request.json(&document("agent", [span(1, saved + 1, "sent")]))).status;
        saved += u64::from(status == 200);
        status
    };
    for path in ["/api/public/otel/v1/traces", "/otel/v1/traces"] {
        assert_eq!([None, Some(key), Some("wrong")].map(|password| send(path, password)), [200, 200, 401]);
    }
    assert_eq!(send("/v1/traces", Some(key)), 401);
    assert_eq!(team.count("sent"), 4);
}

#[test]
fn empty_requests_succeed() {
    let team = SHARED.team();
    assert_eq!(team.export(JSON, "identity", "{}").ok(), json!({}));
    assert_eq!(team.export(JSON, "identity", r#"{"resourceSpans": []}"#).ok(), json!({}));
    assert_eq!(team.export(PROTOBUF, "identity", "").status, 200);
    assert_eq!(team.export(PROTOBUF, "gzip", compress("gzip", b"")).status, 200);
}

#[test]
fn invalid_spans_are_counted_and_the_rest_saved() {
    let team = SHARED.team();
    let spans = [with(span(1, 1, "x"), json!({"traceId": "abcd"})), span(0, 2, "x"), span(1, 0, "x"), span(1, 4, "x")];
    let partial = &team.export(JSON, "identity", document("agent", spans).to_string()).ok()["partialSuccess"];
    assert_eq!(partial["rejectedSpans"], "3");
    assert!(partial["errorMessage"].as_str().unwrap().contains("trace id"));

    let spans = vec![protobuf_text(1, 5, &"x".repeat(64 << 20)), protobuf_text(1, 6, "x")];
    let reply = team.export(PROTOBUF, "identity", protobuf_request(spans).encode_to_vec());
    let partial = ExportTraceServiceResponse::decode(reply.body).unwrap().partial_success.unwrap();
    assert_eq!((partial.rejected_spans, partial.error_message.contains("64 MiB")), (1, true));
    assert_eq!(team.find(json!({})), [4, 6]);
}

#[test]
fn an_unreadable_value_costs_one_span_and_ignored_members_are_named() {
    let team = SHARED.team();
    let odd = with(span(1, 2, "x"), json!({"events": [{"timeUnixNano": "1798761600000000000000"}]}));
    let spans = [span(1, 1, "x"), odd, with(span(1, 3, "x"), json!({"tags": {"a": 1}})), span(0, 4, "x")];
    let partial = &team.export(JSON, "identity", document("agent", spans).to_string()).ok()["partialSuccess"];
    let message = partial["errorMessage"].as_str().unwrap();
    assert!(
        partial["rejectedSpans"] == "2" && message.contains("timeUnixNano") && message.contains("tags"),
        "{partial}"
    );
    assert_eq!(team.find(json!({})), [3, 1]);

    let under = |member| document("agent", [span(1, 5, "x")]).to_string().replace("scopeSpans", member);
    let warning = &team.export(JSON, "identity", under("futureSpans")).ok()["partialSuccess"];
    assert!(warning["errorMessage"].as_str().unwrap().contains("futureSpans"), "{warning}");
    assert_eq!(team.export(JSON, "identity", under("instrumentationLibrarySpans")).ok(), json!({}));
    assert_eq!(team.find(json!({})), [5, 3, 1]);
}

#[test]
fn refusals_are_a_status_in_the_requests_encoding() {
    let team = SHARED.team();
    let reply = team.export(JSON, "identity", r#"{"resourceSpans": 7}"#);
    assert_eq!((reply.status, &reply.json()["code"]), (400, &json!(3)));
    assert!(reply.json()["message"].as_str().unwrap().contains("resourceSpans"));

    for (client, encoding, status, code) in [
        (&team, "identity", 400, 3),
        (&team, "gzip", 400, 3),
        (&team, "zstd", 400, 3),
        (&team, "br", 415, 12),
        (&SHARED.client("wrong"), "identity", 401, 16),
    ] {
        let reply = client.export(PROTOBUF, encoding, &b"\x0a\x7fcut short"[..]);
        assert_eq!((reply.status, reply.headers["content-type"] == PROTOBUF), (status, true));
        assert_eq!(tonic_types::Status::decode(reply.body).unwrap().code, code);
    }
    assert_eq!(team.export("text/plain", "identity", "{}").status, 415);
}

#[test]
fn a_request_that_says_it_is_too_large_is_refused_before_it_is_sent() {
    let headers = format!("content-type: {JSON}\r\nexpect: 100-continue\r\ncontent-length: {}\r\n", (256 << 20) + 1);
    let reply = String::from_utf8(SHARED.team().raw("POST /v1/traces", &headers).rest()).unwrap();
    assert!(reply.starts_with("HTTP/1.1 413") && reply.contains("256 MiB"), "{reply}");
}

#[test]
fn a_request_that_breaks_off_saves_nothing() {
    let (team, protobuf) = (SHARED.team(), protobuf_request(vec![protobuf_text(1, 1, "x")]).encode_to_vec());
    let mut raw = team.raw("POST /v1/traces", &format!("content-type: {PROTOBUF}\r\ntransfer-encoding: chunked\r\n"));
    raw.send([format!("{:x}\r\n", protobuf.len()).as_bytes(), &protobuf, b"\r\n"].concat());
    raw.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
    assert!(!raw.rest().starts_with(b"HTTP/1.1 200"));
    assert_eq!(team.count(""), 0);
}

#[test]
fn a_span_whose_times_are_not_in_nanoseconds_is_saved_with_a_warning() {
    const SECONDS: u64 = 1_790_000_123;
    let team = SHARED.team();
    let (now, micros) = (SECONDS * 1_000_000_000, SECONDS * 1_000_000);
    let cases = [
        (SECONDS, SECONDS + 2, "in seconds"),
        (SECONDS * 1_000, SECONDS * 1_000 + 5, "in milliseconds"),
        (micros, micros + 5, "in microseconds"),
        (now, micros, "the end time"),
        (0, now, "start time is missing"),
    ];
    for (number, (start_time_unix_nano, end_time_unix_nano, words)) in (1..).zip(cases) {
        let (mut wrong, mut right) = (protobuf_text(1, number, "wrong"), protobuf_text(2, number, "right"));
        (wrong.start_time_unix_nano, wrong.end_time_unix_nano) = (start_time_unix_nano, end_time_unix_nano);
        (right.start_time_unix_nano, right.end_time_unix_nano) = (now, now);
        let body = compress("zstd", &protobuf_request(vec![right, wrong]).encode_to_vec());
        let reply = ExportTraceServiceResponse::decode(team.export(PROTOBUF, "zstd", body).body).unwrap();
        let partial = reply.partial_success.unwrap_or_default();
        assert!(partial.rejected_spans == 0 && partial.error_message.contains(words), "{words}: {partial:?}");
    }
    assert_eq!(team.count("wrong"), 5);
    // Times that count from a zero of the sender's own pass through those ranges.
    team.save((1_000..=2_000).step_by(100).map(|number| span(3, number, "")));
}
