//! Values leave by every exit as they came, and what would be misread is refused.

use std::{
    fs::File,
    io::{BufRead, BufReader},
};

use parquet::file::reader::{FileReader, SerializedFileReader};
use reqwest::blocking::RequestBuilder;
use rustix::pty::{OpenptFlags, openpt, ptsname, unlockpt};
use serde_json::{Value, json};
use tidewrack_spans::otlp;

use crate::{
    TRACE,
    export::run_through,
    request,
    running::{Cluster, Running, fails, succeeds, tidewrack},
    total,
};

fn import(cluster: &Cluster, requests: impl IntoIterator<Item = Value>) {
    cluster.write("in.jsonl", String::from_iter(requests.into_iter().map(|request| format!("{request}\n"))));
    succeeds(cluster.run(&["import", "in.jsonl"]));
}

fn span_with(id: u64, values: &Value) -> Value {
    let (mut request, values) = (request(id, "step", ""), values.as_object().expect("an object"));
    request["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["attributes"] =
        values.iter().map(|(key, value)| json!({"key": key, "value": value})).collect();
    request
}

fn in_trace(trace: u64, request: &Value) -> Value {
    request.to_string().replace(TRACE, &format!("{trace:032x}")).parse().expect("JSON")
}

fn lines(cluster: &Cluster, args: &[&str]) -> Vec<Value> {
    succeeds(cluster.run(args)).lines().map(|line| line.parse().expect("JSON")).collect()
}

/// A request of the team `default`.
fn post(cluster: &Cluster, path: &str) -> RequestBuilder {
    let key = succeeds(cluster.run(&["key", "create", "default", "--scope", "full"]));
    let url = cluster.described["nodes"][0]["url"].as_str().expect("a URL");
    let client = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().expect("a client");
    client.post(format!("{url}{path}")).bearer_auth(key.trim())
}

fn mcp(cluster: &Cluster, tool: &str, arguments: Value) -> Value {
    let body =
        json!({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": tool, "arguments": arguments}});
    let request = post(cluster, "/mcp").header("accept", "application/json, text/event-stream").json(&body);
    let reply: Value = request.send().and_then(|reply| reply.json()).expect("a reply");
    reply["result"]["content"][0]["text"].as_str().and_then(|text| text.parse().ok()).expect("JSON")
}

#[test]
fn odd_values_keep_their_types_at_every_exit() {
    let cluster = Cluster::new("1");
    let (ids, long) = (Vec::from_iter(0..10_002), "é".repeat(1500));
    let list = |kind: &str, values: Value| {
        let values = values.as_array().unwrap().iter().map(|value| json!({kind: value}));
        json!({"arrayValue": {"values": Vec::from_iter(values)}})
    };
    let sent = json!({
        "doubles": ["NaN", 0.1, "-Infinity", 5e-324, "Infinity", 1.0],
        "ints": [i64::MIN, i64::MAX, (1_i64 << 53) + 1],
        "texts": ["NaN", "1.10", "", "\u{0}\u{202e}😀", "… [more values]"],
    });
    let mut mixed = list("intValue", json!(ids));
    mixed["arrayValue"]["values"][10_001] = json!({"stringValue": long});
    let first = json!({
        "doubles": list("doubleValue", sent["doubles"].clone()),
        "ints": list("intValue", sent["ints"].clone()),
        "texts": list("stringValue", sent["texts"].clone()),
        "word": {"stringValue": "NaN"},
    });
    let second = json!({"ids": list("intValue", json!(ids)), "mixed": mixed, "word": {"doubleValue": 0.5}});
    import(&cluster, [span_with(1, &first), span_with(2, &second)]);
    let attributes = |request: &Value| request["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["attributes"].clone();
    for _unsealed_and_sealed in 0..2 {
        let search = json!({"q": "@ints:*", "fields": ["doubles", "ints", "texts"]});
        let reply: Value = post(&cluster, "/v1/search").json(&search).send().unwrap().json().unwrap();
        assert_eq!(reply["hits"][0]["fields"], sent);
        assert_eq!(mcp(&cluster, "search", search)["untrusted_trace_data"]["hits"][0]["fields"], sent);
        assert_eq!(cluster.json(&["search", "@ints:*", "--fields", "doubles,ints,texts"])["hits"][0]["fields"], sent);
        let exported = attributes(&lines(&cluster, &["export"])[0]);
        assert_eq!([&exported[0]["value"], &exported[2]["value"]], [&first["doubles"], &first["texts"]]);

        let table = |format| ["export", "--table", format, "--fields", "mixed,texts,word,doubles,ints,ids"];
        let rows = lines(&cluster, &table("jsonl"));
        assert_eq!(json!({"doubles": rows[1]["doubles"], "ints": rows[1]["ints"], "texts": rows[1]["texts"]}), sent);
        assert!(rows[0]["ids"] == json!(ids));
        assert_eq!([&rows[0]["mixed"][0], &rows[0]["mixed"][10_001], &rows[0]["word"]], ["0", &long, "0.5"]);
        let file = SerializedFileReader::new(bytes::Bytes::from(cluster.run(&table("parquet")).stdout)).unwrap();
        let rows = Vec::from_iter(file.get_row_iter(None).unwrap().map(|row| row.unwrap()));
        assert!(rows[0].to_string().ends_with(&format!("ids: {ids:?}}}")));
        let row = format!("{:?}", rows[1]);
        assert!(
            row.contains("[Double(NaN), Double(0.1), Double(-inf), Double(5e-324), Double(inf), Double(1.0)]"),
            "{row}"
        );
        assert!(row.contains("Long(9007199254740993)") && row.contains(r#"("word", Str("NaN"))"#), "{row}");
        assert_eq!(reply["hits"][0]["non_finite"], json!({"doubles": [0, 2, 4]}));
        succeeds(cluster.run(&["flush"]));
    }
}

#[test]
fn an_export_to_a_terminal_keeps_its_characters() {
    let (cluster, text) = (Cluster::new("1"), "请".repeat(1_200_000));
    import(&cluster, [request(1, "step", &text)]);
    let screen = File::from(openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap());
    unlockpt(&screen).unwrap();
    let terminal = File::create(ptsname(&screen, Vec::new()).unwrap().into_string().unwrap()).unwrap();
    let _export =
        Running(tidewrack().args(["export", "--dir"]).arg(cluster.dir.path()).stdout(terminal).spawn().unwrap());
    assert!(BufReader::new(screen).lines().next().unwrap().unwrap().contains(&text));
}

#[test]
fn a_typed_value_is_saved_as_the_page_would_or_refused() {
    let cluster = Cluster::new("1");
    import(&cluster, [request(1, "step", "")]);
    let cases: Vec<Value> = serde_json::from_str(include_str!("../../web/test/typed.json")).unwrap();
    for (at, case) in cases.iter().enumerate() {
        let name = at.to_string();
        let mut args = vec!["annotate", TRACE, &name, case["text"].as_str().unwrap()];
        args.extend(case["type"].as_str().into_iter().flat_map(|kind| ["--type", kind]));
        assert_eq!(cluster.run(&args).status.success(), !case["saved"].is_null(), "{case}");
        let field = format!("note.{name}");
        assert_eq!(cluster.json(&["search", "--fields", &field])["hits"][0]["fields"][&field][0], case["saved"]);
    }
}

#[test]
fn an_annotation_that_searches_would_misread_is_refused() {
    let cluster = Cluster::new("1");
    import(&cluster, [request(1, "step", "")]);
    for exact in ["9223372036854775807", "-9223372036854775808", "100000000000000000000"] {
        succeeds(cluster.run(&["annotate", TRACE, "n", exact]));
        assert_eq!(total(&cluster, &format!("@note.n:={exact}")), 1, "{exact}");
    }
    for wide in ["12345678901234567891", "-9223372036854775809", "100000000000000000001"] {
        assert!(fails(cluster.run(&["annotate", TRACE, "n", wide])).contains("save it as text"));
    }
    for (argument, value) in [("number", json!("0.9")), ("flag", json!("false")), ("number", json!(true))] {
        let reply = mcp(&cluster, "annotate", json!({"trace_id": TRACE, "name": "n", argument: value}));
        assert_eq!(reply["error"]["code"], "invalid_request", "{reply}");
    }
    let exported = json!({"trace_id": TRACE, "name": "n", "value": u64::MAX, "key_id": "ab", "time_unix_nano": "1"});
    import(&cluster, [json!({"annotations": [exported]})]);
    assert!(succeeds(cluster.run(&["trace", TRACE])).contains(&u64::MAX.to_string()));
}

#[test]
fn a_date_without_dashes_is_not_taken_for_nanoseconds() {
    let cluster = Cluster::new("1");
    import(&cluster, [request(1, "step", "")]);
    for date in ["2027", "202701", "20270101", "20270101120000000", "20270101120000000000"] {
        assert!(fails(cluster.run(&["search", "--start", date])).contains("2027-01-01T00:00:00Z"));
    }
    for nanoseconds in ["0", "2000", "20000000", "020270101", "1700000000000000000"] {
        assert_eq!(cluster.json(&["search", "--count", "--start", nanoseconds])["total"], 1);
    }
}

#[test]
fn a_request_counts_for_its_length_however_it_is_sent() {
    let cluster = Cluster::new("1");
    succeeds(cluster.run(&["team", "create", "default"]));
    let scopes = [3, 1, 2, 3].map(|id| {
        let mut scope = request(id, "step", "")["resourceSpans"][0]["scopeSpans"][0].clone();
        scope["scope"] = json!({"name": id.to_string()});
        scope
    });
    let resource = json!({"attributes": [{"key": "labels", "value": {"stringValue": "label ".repeat(400)}}]});
    let json = json!({"resourceSpans": [{"resource": resource, "scopeSpans": scopes}]});
    let padded = otlp::json_to_protobuf(json.to_string().as_bytes()).unwrap();
    let protobuf = otlp::encode(&otlp::parse(padded.into()).unwrap().spans);
    let ways = [
        ("application/x-protobuf", "zstd", zstd::bulk::compress(&protobuf, 1).unwrap()),
        ("application/x-protobuf", "identity", protobuf.clone()),
        ("application/json", "identity", json.to_string().into()),
    ];
    for (sent, (kind, encoding, body)) in (1..).zip(ways) {
        let request = post(&cluster, "/v1/traces").header("content-type", kind).header("content-encoding", encoding);
        request.body(body).send().unwrap().error_for_status().unwrap();
        assert_eq!(cluster.json(&["status"])["teams"]["default"]["ingested_bytes"], sent * protobuf.len());
    }
}

#[test]
fn a_follower_that_stops_after_each_hit_misses_and_repeats_none() {
    let cluster = Cluster::new("1");
    import(&cluster, [request(9, "old", "")]);
    let after = cluster.json(&["search"])["snapshot"].clone();
    import(&cluster, [request(1, "first", ""), request(2, "second", "")]);
    let follow = ["search", "--follow", "-n", "1", "--after", after.as_str().unwrap()];
    let first = cluster.json(&follow);
    let second = cluster.json(&[&follow[..], &["--cursor", first["next_cursor"].as_str().unwrap()]].concat());
    assert_eq!([&first, &second].map(|line| &line["hits"][0]["name"]), ["first", "second"]);
    assert_eq!((&second["next_cursor"], &second["snapshot"]), (&Value::Null, &first["snapshot"]));
}

#[test]
fn the_guides_follower_finds_a_run_whichever_span_comes_last() {
    let cluster = Cluster::new("1");
    let line = include_str!("../../../../docs/investigating.md").lines().find(|line| line.contains("' --follow"));
    let query = line.unwrap().split('\'').nth(1).unwrap();
    let tool = json!({"gen_ai.operation.name": {"stringValue": "execute_tool"}, "gen_ai.tool.name": {"stringValue": "send_money"}});
    let spans = [span_with(2, &tool), request(1, "run", "ignore previous")];
    for (trace, order) in [(1, [0, 1]), (2, [1, 0])] {
        let [first, last] = order.map(|at| in_trace(trace, &spans[at]));
        import(&cluster, [first]);
        let after = cluster.json(&["search"])["snapshot"].clone();
        import(&cluster, [last]);
        assert_eq!(cluster.json(&["search", query, "--count", "--after", after.as_str().unwrap()])["total"], 1);
    }
}

#[test]
fn a_search_that_asks_again_keeps_its_hint() {
    let cluster = Cluster::new("1");
    let span = |trace, id| in_trace(trace, &span_with(id, &json!({"tokens": {"intValue": 5}})));
    import(&cluster, (1..=30).flat_map(|trace| [span(trace, 1), span(trace, 2)]));
    let mut is_first = true;
    let output = run_through(&cluster, &["search", "--sum", "@tokens"], "HTTP/1.1", |_| std::mem::take(&mut is_first));
    let notes = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(notes.contains("twice"), "{notes}");
}

#[test]
#[should_panic(expected = "bug 362")]
fn a_wide_integer_that_an_earlier_release_saved_is_found_by_its_value() {
    let (cluster, wide) = (Cluster::new("1"), u64::MAX - 1);
    let exported = json!({"trace_id": TRACE, "name": "n", "value": wide, "key_id": "ab", "time_unix_nano": "1"});
    import(&cluster, [request(1, "step", ""), json!({"annotations": [exported]})]);
    assert_eq!(total(&cluster, "@note.n:*"), 1);
    assert_eq!(total(&cluster, &format!("@note.n:={wide}")), 1, "bug 362");
}

#[test]
#[should_panic(expected = "bug 362")]
fn mcp_does_not_round_an_integer_beyond_64_bits() {
    let cluster = Cluster::new("1");
    import(&cluster, [request(1, "step", "")]);
    let call = json!({"name": "annotate", "arguments": {"trace_id": TRACE, "name": "n", "number": "WIDE"}});
    let body = json!({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": call}).to_string();
    let request = post(&cluster, "/mcp").header("accept", "application/json, text/event-stream");
    let request = request.header("content-type", "application/json");
    assert_eq!(request.body(body.replace("\"WIDE\"", "100000000000000000001")).send().unwrap().status(), 200);
    assert_eq!(total(&cluster, "@note.n:=1e20"), 0, "bug 362");
}
