//! A client of the HTTP API, and spans to send with it.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest,
    common::v1::{AnyValue, KeyValue, any_value},
    trace::v1::{ResourceSpans, ScopeSpans, Span},
};
use reqwest::{Method, blocking::RequestBuilder, header::HeaderMap};
use serde_json::{Value, json};

use crate::cluster::eventually;

pub const JSON: &str = "application/json";
pub const PROTOBUF: &str = "application/x-protobuf";

pub fn http() -> &'static reqwest::blocking::Client {
    static HTTP: LazyLock<reqwest::blocking::Client> = LazyLock::new(|| {
        reqwest::blocking::Client::builder().no_proxy().timeout(Duration::from_secs(90)).build().unwrap()
    });
    &HTTP
}

/// Sends each request to the next node, so that every test also checks that any node answers.
pub struct Client {
    urls: Vec<String>,
    pub key: String,
    turn: AtomicUsize,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Reply {
    pub fn of(request: RequestBuilder) -> Reply {
        let reply = request.send().unwrap();
        Reply { status: reply.status().as_u16(), headers: reply.headers().clone(), body: reply.bytes().unwrap() }
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }

    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }

    #[track_caller]
    pub fn ok(&self) -> Value {
        assert_eq!(self.status, 200, "{}", self.text());
        self.json()
    }

    /// Checks that this is an error in the API's form, with this status and these words. Returns its code.
    #[track_caller]
    pub fn refused(&self, status: u16, words: &str) -> String {
        assert_eq!(self.status, status, "{}", self.text());
        let error = &self.json()["error"];
        assert!(error["message"].as_str().unwrap().contains(words), "{error} does not say {words}");
        error["code"].as_str().unwrap().to_owned()
    }
}

impl Client {
    pub fn new(urls: Vec<String>, key: &str) -> Client {
        Client { urls, key: key.to_owned(), turn: AtomicUsize::new(0) }
    }

    /// The same, on one node only.
    pub fn on(&self, node: usize) -> Client {
        Client::new(vec![self.urls[node].clone()], &self.key)
    }

    fn url(&self) -> &str {
        &self.urls[self.turn.fetch_add(1, Ordering::Relaxed) % self.urls.len()]
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        http().request(method, format!("{}{path}", self.url())).bearer_auth(&self.key)
    }

    /// Sends a request, and again while it is refused for now.
    pub fn call(&self, method: Method, path: &str, with: impl Fn(RequestBuilder) -> RequestBuilder) -> Reply {
        eventually(path, || {
            let reply = Reply::of(with(self.request(method.clone(), path)));
            if [429, 503].contains(&reply.status) {
                eprintln!("{path}: {}", reply.text());
                return None;
            }
            Some(reply)
        })
    }

    pub fn get(&self, path: &str) -> Reply {
        self.call(Method::GET, path, |request| request)
    }

    pub fn delete(&self, path: &str) -> Reply {
        self.call(Method::DELETE, path, |request| request)
    }

    pub fn post(&self, path: &str, body: Value) -> Reply {
        self.call(Method::POST, path, |request| request.body(body.to_string()))
    }

    pub fn put(&self, path: &str, body: Value) -> Reply {
        self.call(Method::PUT, path, |request| request.body(body.to_string()))
    }

    pub fn export(&self, content_type: &str, encoding: &str, body: impl Into<Bytes>) -> Reply {
        let body = body.into();
        self.call(Method::POST, "/v1/traces", |request| {
            request.header("content-type", content_type).header("content-encoding", encoding).body(body.clone())
        })
    }

    #[track_caller]
    pub fn save(&self, spans: impl IntoIterator<Item = Value>) {
        assert_eq!(self.export(JSON, "identity", document("agent", spans).to_string()).ok(), json!({}));
    }

    #[track_caller]
    pub fn search(&self, search: Value) -> Value {
        self.post("/v1/search", search).ok()
    }

    /// The numbers of the spans that a search finds.
    #[track_caller]
    pub fn find(&self, search: Value) -> Vec<u64> {
        numbers(&self.search(search)["hits"])
    }

    #[track_caller]
    pub fn count(&self, q: &str) -> u64 {
        self.search(json!({"q": q, "limit": 0, "count": true}))["total"].as_u64().unwrap()
    }

    /// A connection on which a request's head has been sent.
    pub fn raw(&self, request_line: &str, headers: &str) -> Raw {
        let mut raw = self.connect();
        raw.send(format!("{request_line} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {}\r\n{headers}\r\n", self.key));
        raw
    }

    pub fn connect(&self) -> Raw {
        let stream = TcpStream::connect(self.url().trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
        Raw(BufReader::new(stream))
    }
}

/// An HTTP/1 connection under the test's own control.
pub struct Raw(pub BufReader<TcpStream>);

impl Raw {
    pub fn send(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.get_mut().write_all(bytes.as_ref()).unwrap();
    }

    /// Reads a reply that states its length, and returns its status.
    pub fn status(&mut self) -> u16 {
        let head: Vec<_> = (&mut self.0).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
        let len = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        self.0.read_exact(&mut vec![0; len.unwrap_or(0)]).unwrap();
        head.first().expect("the connection was closed")[9..12].parse().unwrap()
    }

    /// All that arrives until the server closes or resets the connection.
    pub fn rest(&mut self) -> Vec<u8> {
        let mut rest = Vec::new();
        if let Err(error) = self.0.read_to_end(&mut rest) {
            assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
        }
        rest
    }
}

pub fn trace_id(trace: u64) -> String {
    format!("{trace:032x}")
}

pub fn span_id(span: u64) -> String {
    format!("{span:016x}")
}

pub fn trace_path(trace: u64) -> String {
    format!("/v1/traces/{}", trace_id(trace))
}

pub fn span_path(trace: u64, span: u64) -> String {
    format!("{}/spans/{}", trace_path(trace), span_id(span))
}

pub fn numbers(hits: &Value) -> Vec<u64> {
    let number = |hit: &Value| u64::from_str_radix(hit["span_id"].as_str().unwrap(), 16).unwrap();
    hits.as_array().unwrap().iter().map(number).collect()
}

pub fn text(key: &str, value: &str) -> Value {
    json!({"key": key, "value": {"stringValue": value}})
}

/// Span `number` starts at that many seconds and lasts one millisecond.
pub fn span(trace: u64, number: u64, output: &str) -> Value {
    let start = number * 1_000_000_000;
    json!({
        "traceId": trace_id(trace), "spanId": span_id(number), "name": "step",
        "startTimeUnixNano": start.to_string(), "endTimeUnixNano": (start + 1_000_000).to_string(),
        "attributes": [text("output.value", output)],
    })
}

/// An object with some members replaced.
pub fn with(mut object: Value, members: Value) -> Value {
    object.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    object
}

pub fn document(service: &str, spans: impl IntoIterator<Item = Value>) -> Value {
    let resource = json!({"attributes": [text("service.name", service)]});
    json!({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": Vec::from_iter(spans)}]}]})
}

/// The spans of an OTLP/JSON document.
pub fn spans_of(document: &Value) -> Vec<Value> {
    let each = |list: &Value| list.as_array().unwrap().clone();
    let scopes = each(&document["resourceSpans"]).into_iter().flat_map(|group| each(&group["scopeSpans"]));
    scopes.flat_map(|scope| each(&scope["spans"])).collect()
}

pub fn protobuf_span(trace: u64, number: u64, value: any_value::Value) -> Span {
    let value = Some(AnyValue { value: Some(value) });
    Span {
        trace_id: u128::from(trace).to_be_bytes().into(),
        span_id: number.to_be_bytes().into(),
        start_time_unix_nano: number,
        attributes: vec![KeyValue { key: "output.value".into(), value, ..KeyValue::default() }],
        ..Span::default()
    }
}

pub fn protobuf_text(trace: u64, number: u64, output: &str) -> Span {
    protobuf_span(trace, number, any_value::Value::StringValue(output.into()))
}

pub fn protobuf_request(spans: Vec<Span>) -> ExportTraceServiceRequest {
    let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
    ExportTraceServiceRequest { resource_spans: vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }] }
}

pub fn compress(encoding: &str, bytes: &[u8]) -> Vec<u8> {
    let (level, mut out) = (flate2::Compression::fast(), Vec::new());
    match encoding {
        "gzip" => flate2::read::GzEncoder::new(bytes, level).read_to_end(&mut out).unwrap(),
        "deflate" => flate2::read::ZlibEncoder::new(bytes, level).read_to_end(&mut out).unwrap(),
        "zstd" => return zstd::encode_all(bytes, 1).unwrap(),
        _ => return bytes.to_vec(),
    };
    out
}
