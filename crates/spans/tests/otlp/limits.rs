use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, KeyValueList, any_value::Value};
use prost::Message;
use tidewrack_spans::otlp::{self, Invalid, MAX_SPAN_BYTES, Parser, Signal};

use crate::samples::{attribute, field, parse, span_with, to_json, wrap};

fn one_attribute(key: &str, value: Value) -> Vec<u8> {
    wrap(&[span_with(vec![attribute(key, value)]).encode_to_vec()])
}

fn nested(levels: usize) -> Vec<u8> {
    let value = (0..levels).fold(Value::IntValue(1), |inner, level| match level % 2 {
        0 => Value::ArrayValue(ArrayValue { values: vec![AnyValue { value: Some(inner) }] }),
        _ => Value::KvlistValue(KeyValueList { values: vec![attribute("k", inner)] }),
    });
    one_attribute("k", value)
}

#[test]
fn values_nest_24_deep_and_no_more() {
    let spans = parse(nested(24)).unwrap().spans;
    let mut fields = Vec::new();
    spans[0].values(|field, _| fields.push(field.to_owned()));
    assert_eq!(fields, [&["k"; 13].join("."), "name"]);
    assert_eq!(parse(otlp::json_to_protobuf(&to_json(&spans)).unwrap()).unwrap().spans, spans);
    assert_eq!(parse(nested(25)), Err(Invalid::TooDeep));
}

#[test]
fn endless_nesting_is_refused_without_recursion() {
    let start = r#"{"resourceSpans":[{"resource":{"attributes":[{"value":"#;
    let known = start.to_owned() + &r#"{"arrayValue":{"values":["#.repeat(100_000);
    assert_eq!(otlp::json_to_protobuf(known.as_bytes()), Err(Invalid::TooDeep));
    let unknown = r#"{"x":"#.to_owned() + &"[".repeat(100_000);
    assert!(otlp::json_to_protobuf(unknown.as_bytes()).unwrap_err().to_string().contains("nested too deeply"));
    assert!(parse([0xa3, 0x06].repeat(100_000)).unwrap_err().to_string().contains("nested too deeply"));
}

#[test]
fn a_span_may_have_64_mib_and_no_more() {
    let sized = |len: usize| {
        let head = span_with(vec![]).encode_to_vec();
        let name = field(5, &vec![b'a'; len - head.len() - 5]);
        [head, name].concat()
    };
    let request = parse(wrap(&[sized(MAX_SPAN_BYTES + 1), sized(MAX_SPAN_BYTES)])).unwrap();
    assert_eq!(request.spans.iter().map(|span| span.body.len()).collect::<Vec<_>>(), [MAX_SPAN_BYTES]);
    assert_eq!(request.losses.rejected, 1);
    assert!(request.losses.cause.unwrap().contains("64 MiB"));
}

#[test]
fn a_long_key_over_many_entries_is_refused() {
    let list = |entries| Value::KvlistValue(KeyValueList { values: vec![attribute("k", Value::IntValue(1)); entries] });
    assert!(parse(one_attribute(&"k".repeat(100), list(100_000))).is_ok());
    assert_eq!(parse(one_attribute(&"k".repeat(10_000), list(100_000))), Err(Invalid::TooRepetitive));

    let array = Value::ArrayValue(ArrayValue { values: vec![AnyValue { value: Some(Value::IntValue(1)) }; 100_000] });
    assert!(parse(one_attribute(&"k".repeat(1000), array.clone())).is_ok());
    assert_eq!(parse(one_attribute(&"k".repeat(100_000), array)), Err(Invalid::TooRepetitive));
}

#[test]
fn a_huge_resource_is_shared_by_spans_but_not_by_endless_scopes() {
    let resource = field(1, &field(1, &attribute("k", Value::StringValue("v".repeat(1 << 20))).encode_to_vec()));
    let span = field(2, &span_with(vec![]).encode_to_vec());

    let one_scope = field(1, &[resource.clone(), field(2, &span.repeat(10_000))].concat());
    let spans = parse(one_scope.clone()).unwrap().spans;
    assert_eq!(otlp::encode(&spans), one_scope);

    let with_scopes = |distinct: usize| {
        let scope = |n: usize| field(2, &[field(3, (n % distinct).to_string().as_bytes()), span.clone()].concat());
        parse(field(1, &[resource.clone(), Vec::from_iter((0..10_000).flat_map(scope))].concat()))
    };
    assert_eq!(with_scopes(10_000), Err(Invalid::TooRepetitive));
    let spans = with_scopes(2).unwrap().spans;
    assert!(spans.iter().zip(&spans[2..]).all(|(span, later)| std::sync::Arc::ptr_eq(&span.origin, &later.origin)));
}

#[test]
fn a_large_request_takes_many_steps_and_reports_its_memory() {
    let broken_name = [span_with(vec![]).encode_to_vec(), field(5, &[0xff; 1000])].concat();
    let mut parser = Parser::new(Signal::Traces, wrap(&vec![broken_name; 5000]).into()).unwrap();
    let mut steps = 1;
    while parser.step().unwrap().is_none() {
        steps += 1;
    }
    assert!(steps >= 5);
    assert!(parser.memory() >= 5000 * 3000);
}

/// A map whose field names come to so many MiB.
fn names(key: &[u8], mib: usize) -> Vec<u8> {
    let entries = field(1, &attribute("k", Value::IntValue(1)).encode_to_vec()).repeat((mib << 20) / key.len());
    [field(1, key), field(2, &field(6, &entries))].concat()
}

#[test]
fn a_span_borrows_no_more_names_from_its_request_than_a_node_can_hold() {
    let span = |attribute: &[u8]| [span_with(vec![]).encode_to_vec(), field(9, attribute)].concat();
    let padding = field(2, &span_with(vec![attribute("k", Value::BytesValue(vec![0; 50 << 20]))]).encode_to_vec());
    let is_taken = |resource: &[u8], attribute: &[u8]| {
        let spans = [field(2, &span(attribute)), padding.repeat(2)].concat();
        parse(field(1, &[field(1, &field(1, resource)), field(2, &spans)].concat())).is_ok()
    };
    let key = [b'k'; 2000];
    assert!(is_taken(&[], &names(&key, 200)) && is_taken(&names(&key, 200), &[]));
    assert!(!is_taken(&[], &names(&key, 400)));
    assert!(!is_taken(&names(&key, 200), &names(&key, 200)));
    assert!(!is_taken(&[], &names(&[b'k'; 1 << 20], 200)));
    // Each byte of this key becomes three.
    assert!(!is_taken(&[], &names(&[0xff; 2000], 200)));
}

#[test]
fn a_span_with_millions_of_keys_has_less_room_for_their_names() {
    let parsed = |keys| {
        let entries = field(1, &attribute("abcd", Value::IntValue(1)).encode_to_vec()).repeat(keys);
        let list = [field(1, &[b'k'; 45]), field(2, &field(6, &entries))].concat();
        parse(wrap(&[[span_with(vec![]).encode_to_vec(), field(9, &list)].concat()])).map(drop)
    };
    assert!(matches!([4_500_000, 5_550_000].map(parsed), [Ok(()), Err(Invalid::TooManyNames(_))]));
}

#[test]
fn spans_that_were_let_in_are_read_again_however_they_are_grouped() {
    let alone = wrap(&[[span_with(vec![]).encode_to_vec(), field(9, &names(&[b'k'; 2000], 10))].concat()]);
    let spans = vec![parse(alone).unwrap().spans.remove(0); 5];
    assert_eq!(parse(otlp::encode(&spans)), Err(Invalid::TooRepetitive));
    assert_eq!(otlp::parse_saved(otlp::encode(&spans).into()), Ok(spans));
}
