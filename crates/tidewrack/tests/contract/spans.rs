//! What a span is, and what happens to it.

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use prost::Message;
use reqwest::Method;
use serde_json::{Value, json};

use crate::{client::*, cluster::SHARED};

#[test]
fn no_team_sees_anothers_spans_even_with_the_same_ids() {
    let (ours, theirs) = (SHARED.team(), SHARED.team());
    ours.save([span(1, 1, "ours"), span(2, 2, "secret")]);
    theirs.save([span(1, 1, "theirs")]);
    SHARED.fresh_and_sealed(|| {
        assert_eq!([ours.count("ours"), ours.count("theirs"), theirs.count("secret"), theirs.count("")], [1, 0, 0, 1]);
        assert_eq!(spans_of(&theirs.get(&trace_path(1)).ok()), [span(1, 1, "theirs")]);
        for path in [trace_path(2), span_path(2, 2), trace_path(2) + "?view=outline", span_path(2, 2) + "/values"] {
            theirs.get(&path).refused(404, "no such");
        }
    });
}

#[test]
fn every_acknowledged_span_is_in_the_next_search_on_another_node() {
    let team = SHARED.team();
    for number in 1..=30 {
        team.save([span(number, number, "fresh")]);
        assert_eq!(team.count("fresh"), number);
    }
}

#[test]
fn resends_never_make_a_second_span() {
    let team = SHARED.team();
    SHARED.fresh_and_sealed(|| {
        std::thread::scope(|scope| {
            for _ in 0..6 {
                scope.spawn(|| team.save([span(1, 1, "again"), span(1, 2, "again"), span(1, 1, "again")]));
            }
        });
        assert_eq!((team.find(json!({"q": "again"})), team.count("")), (vec![2, 1], 2));
    });
}

#[test]
fn the_start_time_is_part_of_the_identity() {
    let team = SHARED.team();
    let both = [span(1, 1, "first"), with(span(1, 1, "second"), json!({"startTimeUnixNano": "1000000001"}))];
    team.save(both.clone());
    SHARED.fresh_and_sealed(|| assert_eq!(spans_of(&team.get(&span_path(1, 1)).ok()), both));
}

#[test]
fn the_copy_that_ends_later_stands() {
    let team = SHARED.team();
    let running = |number| with(span(1, number, "running"), json!({"endTimeUnixNano": "0"}));
    team.save([running(1), running(2)]);
    team.save([span(1, 1, "done")]);
    SHARED.flush();
    team.save([span(1, 2, "done"), span(1, 3, "done"), running(3)]);
    SHARED.fresh_and_sealed(|| {
        team.save([running(1), running(2), running(3)]);
        assert_eq!([team.count("running"), team.count("done"), team.count("")], [0, 3, 3]);
        assert_eq!(spans_of(&team.get(&trace_path(1)).ok()), [1, 2, 3].map(|number| span(1, number, "done")));
    });
}

#[test]
fn of_copies_that_end_together_the_last_saved_stands() {
    let team = SHARED.team();
    team.save([span(1, 1, "one"), span(1, 1, "two")]);
    assert_eq!([team.count("one"), team.count("two")], [0, 1]);
    for word in ["one", "three", "two", "one"] {
        team.save([span(1, 1, word)]);
        SHARED.fresh_and_sealed(|| assert_eq!([team.count(word), team.count("")], [1, 1], "{word}"));
    }
}

#[test]
fn a_span_comes_back_as_it_was_sent() {
    let attributes = json!([
        text("z", "a\u{0}b"), text("a", ""), text("z", "twice"),
        {"key": "int", "value": {"intValue": "9007199254740993"}},
        {"key": "double", "value": {"doubleValue": 1.0}},
        {"key": "nan", "value": {"doubleValue": "NaN"}},
        {"key": "bool", "value": {"boolValue": false}},
        {"key": "bytes", "value": {"bytesValue": "AP8="}},
        {"key": "empty", "value": {}},
        {"key": "array", "value": {"arrayValue": {"values": [{"intValue": "1"}, {"arrayValue": {}}]}}},
        {"key": "list", "value": {"kvlistValue": {"values": [text("inner", "你好")]}}},
    ]);
    let members = json!({
        "parentSpanId": span_id(9), "traceState": "a=b", "kind": 3, "flags": 257, "attributes": attributes,
        "droppedAttributesCount": 9, "droppedEventsCount": 8, "droppedLinksCount": 7,
        "events": [{"timeUnixNano": "5", "name": "exception", "attributes": attributes}],
        "links": [{"traceId": trace_id(7), "spanId": span_id(7), "attributes": attributes, "flags": 1}],
        "status": {"code": 2, "message": "failed"},
    });
    let scope = json!({"name": "sdk", "version": "1", "attributes": attributes});
    let scopes = json!([{"scope": scope, "schemaUrl": "s", "spans": [with(span(1, 1, ""), members)]}]);
    let sent =
        json!({"resourceSpans": [{"resource": {"attributes": attributes}, "schemaUrl": "r", "scopeSpans": scopes}]});
    let team = SHARED.team();
    team.export(JSON, "identity", sent.to_string()).ok();
    SHARED.fresh_and_sealed(|| {
        assert_eq!(team.get(&trace_path(1)).ok(), sent);
        assert_eq!(team.get(&span_path(1, 1)).ok(), sent);
    });
}

#[test]
fn broken_text_becomes_replacement_characters() {
    let team = SHARED.team();
    let json = document("agent", [span(1, 1, "half~emoji")]).to_string().replace('~', r"\ud83e");
    team.export(JSON, "identity", json).ok();
    let protobuf = protobuf_request(vec![protobuf_text(2, 2, "half~emoji")]).encode_to_vec();
    let protobuf: Vec<u8> = protobuf.into_iter().map(|byte| if byte == b'~' { 0xff } else { byte }).collect();
    assert_eq!(team.export(PROTOBUF, "identity", protobuf).status, 200);

    assert_eq!(team.count(r#""half emoji""#), 2);
    assert_eq!(spans_of(&team.get(&trace_path(1)).ok()), [span(1, 1, "half\u{fffd}emoji")]);
    let reply = team.call(Method::GET, &trace_path(2), |request| request.header("accept", PROTOBUF));
    let expected = protobuf_request(vec![protobuf_text(2, 2, "half\u{fffd}emoji")]);
    assert_eq!(ExportTraceServiceRequest::decode(reply.body).unwrap(), expected);
}

#[test]
fn spans_may_have_any_times_and_any_parents() {
    let odd = |number, start: u64, end: u64, parent| {
        let members = json!({"startTimeUnixNano": start.to_string(), "endTimeUnixNano": end.to_string()});
        with(with(span(1, number, "odd"), members), json!({"parentSpanId": span_id(parent)}))
    };
    let team = SHARED.team();
    for span in [odd(4, u64::MAX, 0, 3), odd(3, 1 << 63, u64::MAX, 4), odd(1, 0, 0, 1), odd(2, 7, 3, 99)] {
        team.save([span]);
    }
    SHARED.fresh_and_sealed(|| {
        assert_eq!(team.find(json!({"q": "odd"})), [4, 3, 2, 1]);
        assert_eq!(team.find(json!({"min_duration_ms": 1})), [3]);
        assert_eq!(team.find(json!({"start": "1900-01-01T00:00:00Z", "end": "9999-01-01T00:00:00Z"})), [4, 3, 2, 1]);
        assert_eq!(numbers(&team.get(&(trace_path(1) + "?view=outline")).ok()["spans"]), [1, 2, 3, 4]);
    });
}

#[test]
fn a_search_never_sees_part_of_a_request() {
    let team = SHARED.team();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for batch in 0..10 {
                team.save((1..=50).map(|number| span(batch * 50 + number, number, "whole")));
            }
        });
        let mut last = 0;
        while !writer.is_finished() {
            let total = team.count("whole");
            assert!(total.is_multiple_of(50) && total >= last, "{total} after {last}");
            last = total;
        }
    });
    assert_eq!(team.count("whole"), 500);
}

#[test]
fn values_nest_24_deep_and_a_deeper_one_refuses_its_whole_request() {
    let nested = |number, levels| {
        let wrap = |inner: Value, _| json!({"arrayValue": {"values": [inner]}});
        let value = (0..levels).fold(json!({"stringValue": "deep"}), wrap);
        with(span(1, number, ""), json!({"attributes": [{"key": "k", "value": value}]}))
    };
    let team = SHARED.team();
    team.save([nested(1, 24)]);
    let reply = team.export(JSON, "identity", document("agent", [span(1, 2, "deep"), nested(3, 25)]).to_string());
    assert_eq!((reply.status, reply.text().contains("24")), (400, true));
    assert_eq!(team.find(json!({"q": "@k:deep OR deep"})), [1]);
}
