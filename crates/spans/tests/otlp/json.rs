use opentelemetry_proto::tonic::{
    common::v1::{ArrayValue, KeyValueList, any_value::Value},
    trace::v1 as trace,
};
use proptest::prelude::*;
use prost::Message;
use serde_json::json;
use tidewrack_spans::otlp::{Invalid, JsonWriter, Signal, json_to_protobuf, read_json};

use crate::samples::{self, attribute, flatten, parse, span_with, to_json, wrap};

const IDS: &str = r#""traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"a1a2a3a4a5a6a7a8""#;

fn document(span_members: &str) -> String {
    format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{{{span_members}}}]}}]}}]}}"#)
}

fn read(span_members: &str) -> Result<trace::Span, Invalid> {
    let protobuf = json_to_protobuf(document(span_members).as_bytes())?;
    Ok(flatten(&protobuf).expect("valid protobuf").remove(0).2)
}

fn value(any_value: &str) -> Result<Option<Value>, Invalid> {
    let mut span = read(&format!(r#""attributes":[{{"value":{any_value}}}]"#))?;
    Ok(span.attributes.remove(0).value.and_then(|value| value.value))
}

fn json_request() -> impl Strategy<Value = Vec<u8>> {
    samples::request().prop_map(|protobuf| to_json(&parse(protobuf).expect("a valid request").spans))
}

proptest! {
    #![proptest_config(samples::seeded(300))]

    #[test]
    fn a_span_is_the_same_bytes_after_a_trip_through_json(protobuf in samples::request()) {
        let spans = parse(protobuf).unwrap().spans;
        let json = to_json(&spans);
        let converted = json_to_protobuf(&json).unwrap();
        prop_assert!(converted.len() <= json.len());
        prop_assert_eq!(&parse(converted).unwrap().spans, &spans);
    }

    #[test]
    fn white_space_and_member_order_do_not_matter(json in json_request()) {
        let tree: serde_json::Value = serde_json::from_slice(&json).unwrap();
        let (compact, pretty) = (serde_json::to_vec(&tree).unwrap(), serde_json::to_vec_pretty(&tree).unwrap());
        prop_assert_eq!(json_to_protobuf(&pretty).unwrap(), json_to_protobuf(&compact).unwrap());
        let shape = |json: &[u8]| parse(json_to_protobuf(json).unwrap()).unwrap().spans.iter().map(|s| (s.key, s.body.len())).collect::<Vec<_>>();
        prop_assert_eq!(shape(&pretty), shape(&json));
    }

    #[test]
    fn every_character_may_be_escaped(text in "\\PC{0,80}", escape in any::<u128>()) {
        let unit = |unit: &u16| format!("\\u{unit:04X}");
        let quoted: String = text.chars().enumerate().map(|(i, char)| match escape >> i & 1 == 1 || "\"\\".contains(char) {
            true => char.encode_utf16(&mut [0; 2]).iter().map(unit).collect(),
            false => char.to_string(),
        }).collect();
        prop_assert_eq!(read(&format!(r#""na\u006de":"{quoted}""#)).unwrap().name, text);
    }
}

proptest! {
    #![proptest_config(samples::seeded(3000))]

    #[test]
    fn damaged_json_is_refused_or_gives_valid_protobuf(json in samples::damaged(json_request())) {
        if let Ok((protobuf, _)) = read_json(Signal::Traces, json) {
            let cause = parse(protobuf).unwrap().losses.cause.unwrap_or_default();
            prop_assert!(!cause.contains("protobuf"), "{cause}");
        }
    }
}

#[test]
fn output_follows_the_otlp_mapping() {
    let span = json!({
        "traceId": "0102030405060708090a0b0c0d0e0f10", "spanId": "a1a2a3a4a5a6a7a8", "name": "a\u{0}\"b", "kind": 2,
        "startTimeUnixNano": "18446744073709551615", "flags": 257, "droppedAttributesCount": 9, "status": {"code": 2},
        "links": [{"traceId": "ff02030405060708090a0b0c0d0e0f10", "spanId": "0102030405060708"}],
        "attributes": [
            {"key": "int", "value": {"intValue": "-9007199254740993"}},
            {"key": "nan", "value": {"doubleValue": "NaN"}},
            {"key": "double", "value": {"doubleValue": 0.1}},
            {"key": "bytes", "value": {"bytesValue": "+/8="}},
            {"key": "false", "value": {"boolValue": false}},
            {"key": "empty", "value": {"stringValue": ""}},
            {"key": "none", "value": {}},
        ],
    });
    let sent = json!({"resourceSpans": [{"resource": {}, "schemaUrl": "r", "scopeSpans": [{"scope": {"name": "s"}, "spans": [span]}]}]});
    let spans = parse(json_to_protobuf(sent.to_string().as_bytes()).unwrap()).unwrap().spans;
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&to_json(&spans)).unwrap(), sent);
}

#[test]
fn values_may_take_every_form_of_the_mapping() {
    for (json, expected) in [
        (r#"{"intValue":9007199254740993}"#, Value::IntValue(9007199254740993)),
        (r#"{"intValue":"-9223372036854775808"}"#, Value::IntValue(i64::MIN)),
        (r#"{"intValue":1.234567890123456789e18}"#, Value::IntValue(1234567890123456789)),
        (r#"{"intValue":"100.0e-2"}"#, Value::IntValue(1)),
        (r#"{"intValue":0e999999999999999999999}"#, Value::IntValue(0)),
        (r#"{"doubleValue":"1.5"}"#, Value::DoubleValue(1.5)),
        (r#"{"doubleValue":"-Infinity"}"#, Value::DoubleValue(f64::NEG_INFINITY)),
        (r#"{"arrayValue":{}}"#, Value::ArrayValue(ArrayValue::default())),
        (r#"{"kvlistValue":{"values":null}}"#, Value::KvlistValue(KeyValueList::default())),
        (r#"{"bytesValue":"-_8"}"#, Value::BytesValue(vec![0xfb, 0xff])),
        (&format!(r#"{{"bytesValue":"{}"}}"#, "AAAA".repeat(700)), Value::BytesValue(vec![0; 2100])),
        (
            r#"{"stringValue":"x\ud83e \udc00\ud83e\udd14\u0000\/"}"#,
            Value::StringValue("x\u{fffd} \u{fffd}🤔\0/".into()),
        ),
        (r#"{"intValue":null,"bool_value":true,"future":[{"a":[1,-2.5e3,"\n",null]}]}"#, Value::BoolValue(true)),
    ] {
        assert_eq!(value(json), Ok(Some(expected)), "{json}");
    }
}

#[test]
fn values_of_the_wrong_type_are_refused_by_name() {
    for (member, json) in [
        ("intValue", "1.5"),
        ("intValue", "9223372036854775808"),
        ("intValue", "\"\""),
        ("intValue", "1e400"),
        ("doubleValue", "\"inf\""),
        ("boolValue", "1"),
        ("stringValue", "7"),
        ("bytesValue", "\"a\""),
        ("arrayValue", "[]"),
    ] {
        let error = value(&format!(r#"{{"{member}":{json}}}"#)).unwrap_err().to_string();
        assert!(error.contains(member), "{error}");
    }
}

#[test]
fn ids_are_hex_in_either_case_or_base64() {
    let lower = read(IDS).unwrap();
    assert_eq!(lower.trace_id, (1..=16).collect::<Vec<u8>>());
    assert_eq!(read(r#""traceId":"0102030405060708090A0B0C0D0E0F10","spanId":"A1A2A3A4A5A6A7A8""#).unwrap(), lower);
    assert_eq!(
        read(r#""traceId":"AQIDBAUGBwgJCgsMDQ4PEA==","spanId":"oaKjpKWmp6g=","parentSpanId":null"#).unwrap(),
        lower
    );
    for bad in ["a1a2a3a4a5a", "a1a2a3a4a5a6", "zzzzzzzzzzzzzzzz", ""] {
        let json = document(&format!(r#"{IDS}}},{{"traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"{bad}""#));
        let (protobuf, losses) = read_json(Signal::Traces, json.into()).unwrap();
        let request = parse(protobuf).unwrap();
        assert_eq!((request.spans.len(), losses.rejected + request.losses.rejected), (1, 1), "{bad}");
    }
}

#[test]
fn enums_may_be_names_and_small_integers_strings() {
    let span = read(r#""kind":"SPAN_KIND_CLIENT","status":{"code":"STATUS_CODE_ERROR"},"flags":"1""#).unwrap();
    assert_eq!((span.kind, span.status.unwrap().code, span.flags), (3, 2, 1));
}

#[test]
fn a_byte_order_mark_and_invalid_utf8_are_accepted() {
    let json = [b"\xef\xbb\xbf", document(&format!(r#"{IDS},"name":"a~b""#)).as_bytes(), b"\n"].concat();
    let json: Vec<u8> = json.into_iter().map(|byte| if byte == b'~' { 0xff } else { byte }).collect();
    assert_eq!(parse(json_to_protobuf(&json).unwrap()).unwrap().spans[0].name(), "a\u{fffd}b");
}

#[test]
fn broken_syntax_is_refused_with_its_offset() {
    for json in [
        "",
        "[]",
        "{",
        "{}{}",
        "{,}",
        r#"{"a":1,}"#,
        r#"{"a":[1,]}"#,
        r#"{"a":nul}"#,
        r#"{"a" 1}"#,
        r#"{"a":"\q"}"#,
        r#"{"a":"\u12"#,
        r#"{"a":[1}"#,
    ] {
        assert!(matches!(json_to_protobuf(json.as_bytes()), Err(Invalid::Json { .. })), "{json}");
    }
    assert!(matches!(json_to_protobuf(br#"{"a":1 "b":2}"#), Err(Invalid::Json { at: 7, .. })));
    assert_eq!(json_to_protobuf(b"{}"), Ok(vec![]));
}

#[test]
fn output_may_outgrow_the_json_read_so_far() {
    let keys = vec!["k".repeat(20_000); 300];
    let json = format!(
        r#"{{"resourceSpans":[{{"resource":{{"entityRefs":[{{"idKeys":{}}}]}},"scopeSpans":[{{"spans":[{{}}]}}]}}]}}"#,
        json!(keys)
    );
    let group = flatten(&json_to_protobuf(json.as_bytes()).unwrap()).unwrap().remove(0).0;
    assert_eq!(group.resource.unwrap().entity_refs[0].id_keys, keys);
}

#[test]
fn long_values_are_written_in_bounded_parts() {
    let (text, bytes) = ("\0é\"".repeat(200_000), (0..100_000).map(|i| i as u8).collect());
    let attributes = vec![attribute("text", Value::StringValue(text)), attribute("bytes", Value::BytesValue(bytes))];
    let spans = parse(wrap(&[span_with(attributes).encode_to_vec()])).unwrap().spans;
    let (mut writer, mut json, mut more) = (JsonWriter::new(&spans), br#"{"resourceSpans":["#.to_vec(), true);
    while more {
        let mut part = Vec::new();
        more = writer.fill(&mut part, 1000);
        assert!(part.len() < 100_000);
        json.extend(part);
    }
    json.extend(b"]}");
    assert_eq!(parse(json_to_protobuf(&json).unwrap()).unwrap().spans, spans);
}
