//! What can't be read costs no more than the spans that it belongs to, and nothing is left out in silence.

use proptest::prelude::*;
use prost::Message;
use serde_json::{Value, json};
use tidewrack_spans::otlp::{Invalid, Losses, Signal, Span, read_json};

use crate::samples::{self, field, parse, span_with, to_json, wrap};

fn read(json: &str) -> Result<(Vec<Span>, Losses), Invalid> {
    let (protobuf, mut losses) = read_json(Signal::Traces, json.into())?;
    let request = parse(protobuf)?;
    losses.add(request.losses);
    Ok((request.spans, losses))
}

fn span(name: &str, more: &str) -> String {
    format!(r#"{{{more}"traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"a1a2a3a4a5a6a7a8","name":"{name}"}}"#)
}

fn document(spans: &[String]) -> String {
    format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{}]}}]}}]}}"#, spans.join(","))
}

/// The JSON pointers of all strings, numbers and booleans.
fn leaves(value: &Value, path: String, out: &mut Vec<String>) {
    match value {
        Value::Array(items) => items.iter().enumerate().for_each(|(i, item)| leaves(item, format!("{path}/{i}"), out)),
        Value::Object(members) => members.iter().for_each(|(key, item)| leaves(item, format!("{path}/{key}"), out)),
        _ => out.push(path),
    }
}

proptest! {
    #![proptest_config(samples::seeded(500))]

    #[test]
    fn a_bad_value_anywhere_is_as_if_its_owner_had_not_been_sent(protobuf in samples::request(), pick in any::<prop::sample::Index>()) {
        let spans = parse(protobuf).unwrap().spans;
        let mut spoiled: Value = serde_json::from_slice(&to_json(&spans)).unwrap();
        let (mut without, mut paths) = (spoiled.clone(), Vec::new());
        leaves(&spoiled, String::new(), &mut paths);
        prop_assume!(!paths.is_empty());
        let path = pick.get(&paths);
        *spoiled.pointer_mut(path).unwrap() = json!({"a": [1, "}"]});

        let steps = Vec::from_iter(path.split('/').skip(1));
        let depth = steps.chunks(2).zip(["resourceSpans", "scopeSpans", "spans"]).take_while(|(step, list)| step[0] == *list).count() * 2;
        let list = without.pointer_mut(&format!("/{}", steps[..depth - 1].join("/"))).unwrap();
        list.as_array_mut().unwrap().remove(steps[depth - 1].parse().unwrap());

        let (kept, losses) = read(&spoiled.to_string()).unwrap();
        prop_assert_eq!(&kept, &read(&without.to_string()).unwrap().0);
        prop_assert_eq!(losses.rejected as usize, spans.len() - kept.len());
    }
}

#[test]
fn each_kind_of_unreadable_value_is_named() {
    let attribute = |value: &str| format!(r#""attributes":[{{"key":"k","value":{value}}}],"#);
    for (named, odd) in [
        ("intValue", span("odd", &attribute(r#"{"intValue":18446744073709551616}"#))),
        ("intValue", span("odd", &attribute(r#"{"intValue":1e+21}"#))),
        ("stringValue", span("odd", &attribute(r#"{"stringValue":7}"#))),
        ("values", span("odd", &attribute(r#"{"arrayValue":{"values":[null]}}"#))),
        ("value", span("odd", &attribute(r#""bare""#))),
        ("attributes", span("odd", r#""attributes":{"k":"v"},"#)),
        ("timeUnixNano", span("odd", r#""events":[{"timeUnixNano":"1798761600000000000000"}],"#)),
        ("startTimeUnixNano", span("odd", r#""startTimeUnixNano":"NaN","#)),
        ("kind", span("odd", r#""kind":"client","#)),
        ("spanId", span("odd", r#""links":[{"spanId":"xyz"}],"#)),
        ("spans", "null".to_owned()),
    ] {
        let (spans, losses) = read(&document(&[span("a", ""), odd, span("b", "")])).unwrap();
        assert_eq!((Vec::from_iter(spans.iter().map(Span::name)), losses.rejected), (vec!["a", "b"], 1), "{named}");
        assert!(losses.to_string().contains(&format!(" {named} is not")), "{losses}");
    }
}

#[test]
fn what_hides_the_number_of_spans_fails_the_request() {
    let (no_list, no_json) =
        (r#"{"resourceSpans":[{"scopeSpans":[{"spans":{}}]}]}"#, document(&[span("a", r#""kind":x,"#)]));
    for json in [no_list, r#"{"resourceSpans":[7]}"#, &no_json] {
        assert!(matches!(read(json), Err(Invalid::Json { .. })), "{json}");
    }
}

#[test]
fn ignored_members_are_named_once_and_in_bounded_space() {
    let twice = r#""name":"first","attributes":[{"value":{"stringValue":"lost","intValue":1}}],"#;
    let tags = r#""tags":{"inner":1},"#;
    let (spans, losses) = read(&document(&[span("a", tags), span("b", tags), span("", twice)])).unwrap();
    assert_eq!((Vec::from_iter(spans.iter().map(Span::name)), losses.rejected), (vec!["a", "b", ""], 0));
    assert!(losses.to_string().ends_with(r#"ignored: "tags", "stringValue", "name""#), "{losses}");

    let many = String::from_iter((0..1000).map(|n| format!(r#""{n}\n{}":1,"#, "x".repeat(1000))));
    let message = read(&document(&[span("a", &many)])).unwrap().1.to_string();
    assert!(message.len() < 2000 && message.ends_with("and more") && !message.contains('\n'), "{message}");
}

#[test]
fn broken_protobuf_inside_a_span_or_resource_costs_only_its_spans() {
    let good = span_with(vec![]).encode_to_vec();
    for odd in [field(7, b"now"), field(9, b"\x0a\x7fcut short")] {
        let request = parse(wrap(&[good.clone(), [good.clone(), odd].concat(), good.clone()])).unwrap();
        assert_eq!((request.spans.len(), request.losses.rejected), (2, 1));
    }
    let broken = field(1, &[field(1, b"\x0a\x7f"), field(2, &field(2, &good).repeat(3))].concat());
    let request = parse([broken, wrap(&[good])].concat()).unwrap();
    assert_eq!((request.spans.len(), request.losses.rejected), (1, 3));
    assert!(request.losses.to_string().contains("its resource is not OTLP protobuf"));
}
