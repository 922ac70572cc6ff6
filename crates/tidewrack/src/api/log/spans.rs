//! The spans that the log's entries and the teams' usage are saved as.

use prost::Message;
use serde_json::{Value, json};

use super::{Dated, Details, Entry, Kind, Redactor, names::Names};
use crate::api::types::TeamReport;

const SERVER: i32 = 2;
const ERROR: i32 = 2;

/// These are OTLP's messages, with only the fields that are used.
#[derive(Message)]
struct ExportRequest {
    #[prost(message, required, tag = "1")]
    resource_spans: ResourceSpans,
}

#[derive(Message)]
struct ResourceSpans {
    #[prost(message, required, tag = "1")]
    resource: Attributes,
    #[prost(message, required, tag = "2")]
    scope_spans: ScopeSpans,
}

#[derive(Message)]
struct ScopeSpans {
    #[prost(message, repeated, tag = "2")]
    spans: Vec<Span>,
}

#[derive(Message)]
pub struct Span {
    #[prost(bytes, tag = "1")]
    trace_id: Vec<u8>,
    #[prost(bytes, tag = "2")]
    span_id: Vec<u8>,
    #[prost(string, tag = "5")]
    name: String,
    #[prost(int32, tag = "6")]
    kind: i32,
    #[prost(fixed64, tag = "7")]
    start: u64,
    #[prost(fixed64, tag = "8")]
    end: u64,
    #[prost(message, repeated, tag = "9")]
    attributes: Vec<KeyValue>,
    #[prost(message, optional, tag = "15")]
    status: Option<Status>,
}

#[derive(Message)]
struct Status {
    #[prost(int32, tag = "3")]
    code: i32,
}

#[derive(Message)]
struct Attributes {
    #[prost(message, repeated, tag = "1")]
    all: Vec<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(message, required, tag = "2")]
    value: AnyValue,
}

#[derive(Message)]
struct AnyValue {
    #[prost(string, optional, tag = "1")]
    text: Option<String>,
    #[prost(int64, optional, tag = "3")]
    int: Option<i64>,
    #[prost(double, optional, tag = "4")]
    double: Option<f64>,
    #[prost(message, optional, tag = "5")]
    array: Option<ArrayValue>,
}

#[derive(Message)]
struct ArrayValue {
    #[prost(message, repeated, tag = "1")]
    values: Vec<AnyValue>,
}

impl From<Value> for AnyValue {
    fn from(value: Value) -> Self {
        match value {
            Value::String(text) => Self { text: Some(text), ..Self::default() },
            Value::Array(all) => Self {
                array: Some(ArrayValue { values: all.into_iter().map(Self::from).collect() }),
                ..Self::default()
            },
            _ => Self { int: value.as_i64(), double: value.as_f64().filter(|_| !value.is_i64()), ..Self::default() },
        }
    }
}

impl Attributes {
    /// An object's members become attributes of their own.
    fn add(&mut self, key: impl Into<String>, value: impl Into<Value>) {
        match (key.into(), value.into()) {
            (_, Value::Null) => {}
            (key, Value::Object(all)) => all.into_iter().for_each(|(name, it)| self.add([&*key, &name].join("."), it)),
            (key, value) => self.all.push(KeyValue { key, value: value.into() }),
        }
    }
}

impl Span {
    /// One that is alone in its trace. Both ids follow from `identity`.
    fn new(identity: &[&[u8]], name: String, (start, end): (u64, u64), attributes: Attributes) -> Self {
        let ids = blake3::hash(&identity.concat());
        let (trace_id, span_id) = (ids.as_bytes()[..16].to_vec(), ids.as_bytes()[24..].to_vec());
        Self { trace_id, span_id, name, start, end, attributes: attributes.all, ..Self::default() }
    }

    /// `run` tells this run of the node from all others.
    pub(super) fn of_entry((entry, times): &Dated, run: &[u8], names: &Names, redactor: &Redactor) -> Self {
        let Entry { number, kind: Kind { sender, method, route, status }, requests, .. } = entry;
        let Details { teams, query, stats, tool, trace, action, path } = names.clean(entry, redactor);
        let mut attributes = Attributes::default();
        match (sender.team, &teams[..]) {
            (Some(own), _) => attributes.add("tidewrack.team", sender.team_name.as_ref().or(names.of(own)).cloned()),
            (None, [] | [_]) => attributes.add("tidewrack.team", teams.first().cloned()),
            (None, _) => attributes.add("tidewrack.team", teams),
        }
        attributes.add("tidewrack.key_id", &*sender.key_id);
        attributes.add("tidewrack.requests", *requests);
        attributes.add("http.request.method", &**method);
        attributes.add("http.route", &**route);
        attributes.add("http.response.status_code", *status);
        attributes.add("url.path", Some(path).filter(|path| !path.is_empty() && path != route));
        for (key, text) in [("query", query), ("tool", tool), ("trace_id", trace), ("action", action)] {
            attributes.add(format!("tidewrack.{key}"), text);
        }
        attributes.add("stats", json!(stats));
        let span = Self::new(&[run, &number.to_le_bytes()], format!("{method} {route}"), *times, attributes);
        Self { kind: SERVER, status: (*status >= 400).then_some(Status { code: ERROR }), ..span }
    }

    /// It runs from the start of the hour until the numbers were read. So if two nodes save one, the later stands.
    pub fn of_usage(team: &TeamReport, times: (u64, u64)) -> Self {
        let mut attributes = Attributes::default();
        attributes.add("tidewrack.team", &*team.name);
        let members = json!(team).as_object().cloned().unwrap_or_default();
        let numbers = members.into_iter().filter(|(_, value)| value.is_number() || value.is_object());
        numbers.for_each(|(key, value)| attributes.add(key, value));
        Self::new(&[&times.0.to_le_bytes(), team.name.as_bytes()], "usage".into(), times, attributes)
    }
}

/// An OTLP request.
pub fn request(spans: Vec<Span>) -> Vec<u8> {
    let mut resource = Attributes::default();
    resource.add("service.name", "tidewrack");
    ExportRequest { resource_spans: ResourceSpans { resource, scope_spans: ScopeSpans { spans } } }.encode_to_vec()
}
