//! Requests built from the official types.

use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest,
    common::v1::{AnyValue, ArrayValue, EntityRef, InstrumentationScope, KeyValue, KeyValueList, any_value::Value},
    resource::v1::Resource,
    trace::v1::{self as trace, ResourceSpans, ScopeSpans, span},
};
use proptest::{
    collection::vec,
    option,
    prelude::*,
    test_runner::{Config, RngSeed},
};
use prost::Message;
use tidewrack_spans::otlp;

pub fn seeded(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(7), failure_persistence: None, ..Config::default() }
}

pub fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..Default::default() }
}

pub fn span_with(attributes: Vec<KeyValue>) -> trace::Span {
    trace::Span { trace_id: vec![1; 16], span_id: vec![2; 8], attributes, ..Default::default() }
}

/// A length-delimited field.
pub fn field(number: u32, payload: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    prost::encoding::bytes::encode(number, &payload.to_vec(), &mut out);
    out
}

/// A request of these encoded spans.
pub fn wrap(spans: &[Vec<u8>]) -> Vec<u8> {
    field(1, &field(2, &spans.iter().map(|span| field(2, span)).collect::<Vec<_>>().concat()))
}

pub fn parse(protobuf: Vec<u8>) -> Result<otlp::Request, otlp::Invalid> {
    otlp::parse(protobuf.into())
}

pub fn to_json(spans: &[otlp::Span]) -> Vec<u8> {
    let mut json = br#"{"resourceSpans":["#.to_vec();
    otlp::write_json(spans, &mut json);
    json.extend_from_slice(b"]}");
    json
}

/// Each span of an encoded request with its resource and scope, as the official decoder sees them.
pub fn flatten(protobuf: &[u8]) -> Result<Vec<(ResourceSpans, ScopeSpans, trace::Span)>, prost::DecodeError> {
    let mut flat = Vec::new();
    for mut group in ExportTraceServiceRequest::decode(protobuf)?.resource_spans {
        for mut scope in std::mem::take(&mut group.scope_spans) {
            flat.extend(std::mem::take(&mut scope.spans).into_iter().map(|span| (group.clone(), scope.clone(), span)));
        }
    }
    Ok(flat)
}

fn text() -> impl Strategy<Value = String> + Clone {
    let char = prop_oneof![8 => proptest::char::range('a', 'z'), 2 => Just('"'), 1 => Just('\\'), 1 => any::<char>()];
    prop_oneof![4 => vec(char.clone(), 0..8).prop_map(String::from_iter), 1 => vec(char, 0..200).prop_map(String::from_iter), 1 => (0..300usize).prop_map(|n| "x".repeat(n))]
}

fn entries(value: impl Strategy<Value = AnyValue>) -> impl Strategy<Value = Vec<KeyValue>> {
    let entry = (text(), option::weighted(0.9, value));
    vec(entry.prop_map(|(key, value)| KeyValue { key, value, ..Default::default() }), 0..4)
}

fn attributes() -> BoxedStrategy<Vec<KeyValue>> {
    let scalar = prop_oneof![
        3 => text().prop_map(Value::StringValue),
        1 => any::<bool>().prop_map(Value::BoolValue),
        1 => prop_oneof![any::<i64>(), -1..2i64].prop_map(Value::IntValue),
        1 => prop_oneof![any::<f64>(), Just(f64::INFINITY), Just(0.0)].prop_map(Value::DoubleValue),
        1 => vec(any::<u8>(), 0..40).prop_map(Value::BytesValue),
    ];
    let value = option::weighted(0.9, scalar).prop_map(|value| AnyValue { value }).prop_recursive(3, 12, 3, |inner| {
        let array = vec(inner.clone(), 0..4).prop_map(|values| Value::ArrayValue(ArrayValue { values }));
        let list = entries(inner).prop_map(|values| Value::KvlistValue(KeyValueList { values }));
        prop_oneof![array, list].prop_map(|value| AnyValue { value: Some(value) })
    });
    entries(value).boxed()
}

pub fn span() -> impl Strategy<Value = trace::Span> {
    let ids = || (vec(1..=255u8, 16), vec(1..=255u8, 8), text(), any::<u32>());
    let event =
        (any::<u64>(), text(), attributes(), 0..3u32).prop_map(|(time_unix_nano, name, attributes, dropped)| {
            span::Event { time_unix_nano, name, attributes, dropped_attributes_count: dropped }
        });
    let link = (ids(), attributes(), 0..3u32).prop_map(|((trace_id, span_id, trace_state, flags), attributes, n)| {
        span::Link { trace_id, span_id, trace_state, attributes, dropped_attributes_count: n, flags }
    });
    let status = (text(), -1..4).prop_map(|(message, code)| trace::Status { message, code });
    let head = (ids(), option::of(vec(1..=255u8, 8)), text(), 0..7, any::<[u64; 2]>(), any::<[u32; 3]>());
    (head, attributes(), vec(event, 0..3), vec(link, 0..2), option::of(status)).prop_map(
        |((ids, parent, name, kind, times, dropped), attributes, events, links, status)| trace::Span {
            trace_id: ids.0,
            span_id: ids.1,
            trace_state: ids.2,
            flags: ids.3,
            parent_span_id: parent.unwrap_or_default(),
            name,
            kind,
            start_time_unix_nano: times[0],
            end_time_unix_nano: times[1],
            attributes,
            dropped_attributes_count: dropped[0],
            events,
            dropped_events_count: dropped[1],
            links,
            dropped_links_count: dropped[2],
            status,
        },
    )
}

/// An encoded request whose spans are all valid.
pub fn request() -> impl Strategy<Value = Vec<u8>> {
    let scope = (text(), text(), attributes(), 0..2u32).prop_map(|(name, version, attributes, dropped)| {
        InstrumentationScope { name, version, attributes, dropped_attributes_count: dropped }
    });
    let scopes = (option::of(scope), vec(span(), 0..3), text()).prop_map(|(scope, spans, schema_url)| ScopeSpans {
        scope,
        spans,
        schema_url,
    });
    let entity = (text(), text(), vec(text(), 0..3), vec(text(), 0..2)).prop_map(
        |(schema_url, r#type, id_keys, description_keys)| EntityRef { schema_url, r#type, id_keys, description_keys },
    );
    let resource = (attributes(), 0..2u32, vec(entity, 0..2)).prop_map(|(attributes, dropped, entity_refs)| Resource {
        attributes,
        dropped_attributes_count: dropped,
        entity_refs,
    });
    let group = (option::of(resource), vec(scopes, 0..3), text())
        .prop_map(|(resource, scope_spans, schema_url)| ResourceSpans { resource, scope_spans, schema_url });
    vec(group, 0..3).prop_map(|resource_spans| ExportTraceServiceRequest { resource_spans }.encode_to_vec())
}

/// A few bytes of `original` changed, removed or repeated.
pub fn damaged(original: impl Strategy<Value = Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    (original, vec((any::<prop::sample::Index>(), 0..8, any::<u8>()), 1..3)).prop_map(|(mut bytes, edits)| {
        for (at, kind, byte) in edits {
            let at = at.index(bytes.len() + 1);
            match kind {
                _ if at == bytes.len() => bytes.push(byte),
                0 => drop(bytes.remove(at)),
                1 => bytes.insert(at, bytes[at]),
                2..5 => bytes[at] ^= 1 << (byte % 8),
                _ => bytes[at] = byte,
            }
        }
        bytes
    })
}
