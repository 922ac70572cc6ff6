//! Spans as the OpenTelemetry project's own types, and requests made of them.

use std::io::Write;
use std::sync::Arc;

pub use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest as Request;
pub use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value::Value};
pub use opentelemetry_proto::tonic::resource::v1::Resource;
pub use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status, span::Event};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint, message};

/// Where spans come from.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Origin {
    /// The process that made them.
    pub resource: Resource,
    /// The instrumentation that made them.
    pub scope: InstrumentationScope,
}

impl Origin {
    /// An origin with only a service name.
    pub fn service(name: &str) -> Arc<Origin> {
        let resource = Resource { attributes: vec![text("service.name", name)], ..Resource::default() };
        Arc::new(Origin { resource, scope: InstrumentationScope::default() })
    }
}

/// A span with its origin.
#[derive(Debug, Clone, PartialEq)]
pub struct Record {
    /// Shared by the spans of one process.
    pub origin: Arc<Origin>,
    /// The span itself.
    pub span: Span,
}

/// A string attribute.
pub fn text(key: impl Into<String>, value: impl Into<String>) -> KeyValue {
    attribute(key, Value::StringValue(value.into()))
}

/// An attribute of any type.
pub fn attribute(key: impl Into<String>, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..KeyValue::default() }
}

fn runs(records: &[Record]) -> impl Iterator<Item = &[Record]> {
    records.chunk_by(|a, b| Arc::ptr_eq(&a.origin, &b.origin))
}

/// The records as one protobuf request. It is written in place, since building a [`Request`] would copy every span.
pub fn encode(records: &[Record]) -> Vec<u8> {
    let field_len = |len: usize| 1 + prost::length_delimiter_len(len) + len;
    let mut out = Vec::with_capacity(records.iter().map(|record| record.span.encoded_len() + 512).sum());
    for run in runs(records) {
        let Origin { resource, scope } = &*run[0].origin;
        let spans_len: usize = run.iter().map(|record| message::encoded_len(2, &record.span)).sum();
        let scope_len = message::encoded_len(1, scope) + spans_len;
        encode_key(1, WireType::LengthDelimited, &mut out);
        encode_varint((message::encoded_len(1, resource) + field_len(scope_len)) as u64, &mut out);
        message::encode(1, resource, &mut out);
        encode_key(2, WireType::LengthDelimited, &mut out);
        encode_varint(scope_len as u64, &mut out);
        message::encode(1, scope, &mut out);
        run.iter().for_each(|record| message::encode(2, &record.span, &mut out));
    }
    out
}

fn to_request(records: &[Record]) -> Request {
    let group = |run: &[Record]| {
        let Origin { resource, scope } = (*run[0].origin).clone();
        // A missing status would be written as `null`, which some readers of OTLP/JSON refuse.
        let with_status = |span: &Span| Span { status: Some(span.status.clone().unwrap_or_default()), ..span.clone() };
        let spans = run.iter().map(|record| with_status(&record.span)).collect();
        let scope_spans = vec![ScopeSpans { scope: Some(scope), spans, ..ScopeSpans::default() }];
        ResourceSpans { resource: Some(resource), scope_spans, ..ResourceSpans::default() }
    };
    Request { resource_spans: runs(records).map(group).collect() }
}

/// The spans of a request, in order.
pub fn to_records(request: Request) -> Vec<Record> {
    let mut records = Vec::new();
    for group in request.resource_spans {
        let resource = group.resource.unwrap_or_default();
        for scoped in group.scope_spans {
            let origin = Arc::new(Origin { resource: resource.clone(), scope: scoped.scope.unwrap_or_default() });
            records.extend(scoped.spans.into_iter().map(|span| Record { origin: origin.clone(), span }));
        }
    }
    records
}

/// How requests are laid out in a file. Both are formats of the OpenTelemetry Collector's file exporter.
#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// Each request as protobuf, after its length in four big-endian bytes.
    Protobuf,
    /// Each request as one line of OTLP/JSON.
    Jsonl,
}

impl Format {
    /// Appends the records as one request.
    pub fn write(self, records: &[Record], out: &mut impl Write) -> anyhow::Result<()> {
        match self {
            Format::Protobuf => {
                let body = encode(records);
                out.write_all(&u32::try_from(body.len())?.to_be_bytes())?;
                out.write_all(&body)?;
            }
            Format::Jsonl => {
                serde_json::to_writer(&mut *out, &to_request(records))?;
                out.write_all(b"\n")?;
            }
        }
        Ok(())
    }
}
