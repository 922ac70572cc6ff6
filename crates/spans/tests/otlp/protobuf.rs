use std::sync::Arc;

use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, KeyValue, any_value::Value as Any},
    trace::v1 as trace,
};
use proptest::prelude::*;
use prost::Message;
use tidewrack_spans::{
    Status,
    otlp::{self, Origin, Span, Value},
};

use crate::samples::{self, attribute, field, flatten, parse, span_with, to_json, wrap};

type Values = Vec<(String, String)>;

fn expected_any(field: &str, value: Option<&AnyValue>, out: &mut Values) {
    match value.and_then(|value| value.value.as_ref()) {
        Some(Any::StringValue(text)) => out.push((field.into(), format!("{text:?}"))),
        Some(Any::IntValue(int)) => out.push((field.into(), int.to_string())),
        Some(Any::BoolValue(bool)) => out.push((field.into(), bool.to_string())),
        Some(Any::DoubleValue(double)) => out.push((field.into(), format!("{:#x}", double.to_bits()))),
        Some(Any::ArrayValue(array)) => array.values.iter().for_each(|value| expected_any(field, Some(value), out)),
        Some(Any::KvlistValue(list)) => {
            list.values
                .iter()
                .for_each(|entry| expected_any(&format!("{field}.{}", entry.key), entry.value.as_ref(), out));
        }
        _ => {}
    }
}

fn expected_attributes(attributes: &[KeyValue], out: &mut Values) {
    attributes.iter().for_each(|entry| expected_any(&entry.key, entry.value.as_ref(), out));
}

fn expected_values(span: &trace::Span) -> Values {
    let named = |field: &str, text: &str| (!text.is_empty()).then(|| (field.to_owned(), format!("{text:?}")));
    let empty = |field: &str| (field.to_owned(), r#""""#.to_owned());
    let mut out = Values::from_iter(named("name", &span.name));
    expected_attributes(&span.attributes, &mut out);
    for event in &span.events {
        out.extend(named("event.name", &event.name));
        expected_attributes(&event.attributes, &mut out);
        out.extend(event.name.is_empty().then(|| empty("event.name")));
    }
    span.links.iter().for_each(|link| expected_attributes(&link.attributes, &mut out));
    out.extend(span.status.as_ref().and_then(|status| named("status.message", &status.message)));
    out.extend(span.name.is_empty().then(|| empty("name")));
    out
}

/// Collects values, and checks that each text is at its offset and after the one before.
fn collector<'a>(whole: &'a [u8], out: &'a mut Values) -> impl FnMut(&str, Value) + 'a {
    let mut end = 0;
    move |field, value| {
        let shown = match value {
            Value::Text { text, at } => {
                assert!(at >= end && whole[at..].starts_with(text.as_bytes()));
                end = at + text.len();
                format!("{text:?}")
            }
            Value::Int(int) => int.to_string(),
            Value::Bool(bool) => bool.to_string(),
            Value::Omitted => r#""""#.into(),
            Value::Double(double) => format!("{:#x}", double.to_bits()),
        };
        out.push((field.into(), shown));
    }
}

fn values(span: &Span) -> Values {
    let mut out = Vec::new();
    span.values(collector(&span.body, &mut out));
    out
}

fn only_span(body: Vec<u8>) -> Span {
    parse(wrap(&[body])).expect("a valid request").spans.remove(0)
}

proptest! {
    #![proptest_config(samples::seeded(300))]

    #[test]
    fn spans_say_what_the_official_decoder_says(protobuf in samples::request()) {
        let expected = flatten(&protobuf).unwrap();
        let bytes = bytes::Bytes::from(protobuf);
        let spans = otlp::parse(bytes.clone()).unwrap().spans;
        prop_assert_eq!(otlp::count_spans(&bytes).unwrap(), expected.len());
        prop_assert_eq!(&flatten(&otlp::encode(&spans)).unwrap(), &expected);
        for (span, (group, _, official)) in spans.iter().zip(&expected) {
            prop_assert!(bytes.as_ptr_range().contains(&span.body.as_ptr()), "the body was copied");
            prop_assert_eq!((&span.key.trace.0[..], &span.key.span.0[..]), (&official.trace_id[..], &official.span_id[..]));
            prop_assert_eq!((span.key.start, span.end), (official.start_time_unix_nano, official.end_time_unix_nano));
            prop_assert_eq!(span.parent.map_or(vec![], |id| id.0.to_vec()), official.parent_span_id.clone());
            prop_assert_eq!(span.status == Status::Error, official.status.as_ref().is_some_and(|status| status.code == 2));
            prop_assert_eq!(span.name(), &official.name);
            prop_assert_eq!(values(span), expected_values(official));

            let (mut found, mut wanted) = (Vec::new(), Vec::new());
            span.origin.values(collector(&span.origin.resource, &mut found));
            expected_attributes(&group.resource.clone().unwrap_or_default().attributes, &mut wanted);
            prop_assert_eq!(found, wanted);

            let origin = Origin::new(span.origin.resource.clone(), span.origin.scope.clone()).unwrap();
            let rebuilt = Span::new(Arc::new(origin), span.body.clone()).unwrap();
            prop_assert_eq!((&rebuilt, rebuilt.digest()), (span, span.digest()));
        }
    }

    #[test]
    fn repeated_fields_merge_as_in_protobuf(first in samples::span(), second in samples::span(), picks in any::<[u8; 4]>()) {
        // One attribute whose value comes four times over, with whatever types the spans' own attributes have.
        let pool: Vec<_> = first.attributes.iter().chain(&second.attributes).collect();
        let entries = picks.iter().filter_map(|&pick| pool.get(usize::from(pick) % pool.len().max(1)));
        let merged = field(9, &entries.flat_map(|entry| entry.encode_to_vec()).collect::<Vec<_>>());
        let body = [first.encode_to_vec(), merged, second.encode_to_vec()].concat();
        let official = trace::Span::decode(&body[..]).unwrap();

        let span = only_span(body);
        prop_assert_eq!(&trace::Span::decode(span.body.clone()).unwrap(), &official);
        let (mut found, mut wanted) = (values(&span), expected_values(&official));
        found.sort();
        wanted.sort();
        prop_assert_eq!(found, wanted);
        let through_json = otlp::json_to_protobuf(&to_json(&[span])).unwrap();
        prop_assert_eq!(&flatten(&through_json).unwrap()[0].2, &official);
    }
}

proptest! {
    #![proptest_config(samples::seeded(3000))]

    #[test]
    fn damaged_requests_are_refused_or_read_rightly(protobuf in samples::damaged(samples::request())) {
        let official = flatten(&protobuf);
        let Ok(request) = parse(protobuf.clone()) else {
            prop_assert!(official.is_err(), "refused what the official decoder reads");
            return Ok(());
        };
        prop_assert!(otlp::count_spans(&protobuf).unwrap() >= request.spans.len());
        prop_assert!(serde_json::from_slice::<serde::de::IgnoredAny>(&to_json(&request.spans)).is_ok());
        request.spans.iter().for_each(|span| drop(values(span)));
        let encoded = otlp::encode(&request.spans);
        prop_assert_eq!(&parse(encoded.clone()).unwrap().spans, &request.spans);
        if let Ok(official) = official.as_ref().map_err(drop).and_then(|all| if request.losses.rejected == 0 { Ok(all) } else { Err(()) }) {
            // Compared as text, since damage can make a NaN.
            prop_assert_eq!(format!("{:?}", flatten(&encoded).unwrap()), format!("{official:?}"));
        }
    }
}

#[test]
fn invalid_utf8_and_encoded_surrogates_become_replacement_characters() {
    let long = [&[b'a'; 126][..], b"\xff"].concat();
    let entry = [field(1, b"k\xc3"), field(2, &field(1, &long))].concat();
    let span =
        only_span([span_with(vec![]).encode_to_vec(), field(5, b"x\xed\xa0\xbey\xf0\x9f"), field(9, &entry)].concat());
    let repaired = trace::Span::decode(span.body).unwrap();
    assert_eq!(repaired.name, "x\u{fffd}y\u{fffd}");
    assert_eq!(repaired.attributes, [attribute("k\u{fffd}", Any::StringValue("a".repeat(126) + "\u{fffd}"))]);
}

#[test]
fn unknown_fields_are_kept_even_through_a_repair() {
    let group = [0xa3, 0x06, 0x08, 0x01, 0xa4, 0x06];
    let unknown = [&field(99, b"\xff")[..], &group].concat();
    let body = [span_with(vec![]).encode_to_vec(), unknown.clone()].concat();
    assert_eq!(only_span(body.clone()).body, body);
    assert!(only_span([field(5, b"\xff"), body].concat()).body.ends_with(&unknown));
}

#[test]
fn spans_with_bad_ids_are_counted_and_the_rest_kept() {
    let good = span_with(vec![]);
    let spans = [
        trace::Span { trace_id: vec![1; 15], ..good.clone() },
        trace::Span { trace_id: vec![0; 16], ..good.clone() },
        trace::Span { span_id: vec![], ..good.clone() },
        trace::Span { span_id: vec![0; 8], ..good.clone() },
        trace::Span { parent_span_id: vec![1; 3], ..good.clone() },
        trace::Span { parent_span_id: vec![0; 8], ..good },
    ];
    let request = parse(wrap(&spans.map(|span| span.encode_to_vec()))).unwrap();
    assert_eq!(
        (request.losses.rejected, request.losses.cause.as_deref()),
        (5, Some("a trace id is not 16 bytes long"))
    );
    assert_eq!(request.spans.iter().map(|span| span.parent).collect::<Vec<_>>(), [None]);
}

#[test]
fn the_service_is_the_resources_service_name() {
    let named = |value| field(1, &field(1, &attribute("service.name", value).encode_to_vec()));
    let service = |resource: Vec<u8>| Origin::new(resource.into(), Default::default()).unwrap().service().to_owned();
    assert_eq!(service(named(Any::StringValue("planner".into()))), "planner");
    assert_eq!(service(named(Any::IntValue(7))), "");
    assert_eq!(service(vec![]), "");
}

#[test]
fn the_digest_covers_body_resource_and_scope_and_never_changes() {
    let digest = |resource: &str, scope: &str, name: &str| {
        let origin = Origin::new(field(3, resource.as_bytes()).into(), field(3, scope.as_bytes()).into()).unwrap();
        let body = trace::Span { name: name.into(), ..span_with(vec![]) }.encode_to_vec();
        Span::new(Arc::new(origin), body.into()).unwrap().digest()
    };
    let all = [
        digest("a", "b", "c"),
        digest("x", "b", "c"),
        digest("a", "x", "c"),
        digest("a", "b", "x"),
        digest("b", "a", "c"),
    ];
    assert_eq!(std::collections::BTreeSet::from(all).len(), all.len());
    assert_eq!(all[0], 191203276490256448168209392563712828826);
}
