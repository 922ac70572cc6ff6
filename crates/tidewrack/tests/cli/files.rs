//! The layouts that `import` reads, and what `export` writes.

use serde_json::{Value, json};
use tidewrack_spans::otlp::{Signal, json_to_protobuf, read_json};

use crate::{
    TRACE, request,
    running::{Cluster, fails, succeeds},
    total,
};

fn prefixed(records: &[Vec<u8>]) -> Vec<u8> {
    records.iter().flat_map(|record| [&(record.len() as u32).to_be_bytes()[..], record].concat()).collect()
}

#[test]
fn import_reads_protobuf_and_the_collectors_files() {
    let cluster = Cluster::new("1");
    let zstd = |bytes: Vec<u8>| zstd::encode_all(&bytes[..], 1).unwrap();
    let json = |id| request(id, "step", "heron").to_string().into_bytes();
    let protobuf = |id| json_to_protobuf(&json(id)).unwrap();
    let record = json!({"traceId": TRACE, "body": {"stringValue": "heron"}});
    let logs = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]});
    for (name, bytes, spans) in [
        ("compressed json", prefixed(&[zstd(json(1)), zstd(json(2))]), 2),
        ("proto", prefixed(&[protobuf(3), vec![], protobuf(4)]), 2),
        ("compressed proto", prefixed(&[zstd(protobuf(5)), zstd(protobuf(6))]), 2),
        ("proto compressed as a whole", zstd(prefixed(&[protobuf(7), protobuf(8)])), 2),
        ("one request", [protobuf(9), protobuf(10)].concat(), 2),
        ("one compressed request", zstd(protobuf(11)), 1),
        ("logs", logs.to_string().into_bytes(), 1),
        ("proto logs", prefixed(&[read_json(Signal::Logs, logs.to_string().into()).unwrap().0]), 1),
        ("logs after another member", logs.to_string().replacen('{', r#"{"a": null,"#, 1).into(), 1),
        ("lines after a hole", [vec![0; 701], json(1), json(2)].concat(), 2),
        ("proto after a hole", [vec![0; 701], prefixed(&[protobuf(3), protobuf(4)])].concat(), 2),
        ("compressed json after a hole", [vec![0; 702], prefixed(&[zstd(json(1))])].concat(), 1),
    ] {
        cluster.write(name, bytes);
        assert!(succeeds(cluster.run(&["import", name])).starts_with(&format!("Imported {spans} span")), "{name}");
    }
    assert_eq!(total(&cluster, "heron"), 12);

    let damaged = prefixed(&[zstd(json(12))[..40].into(), protobuf(13), protobuf(14)]);
    cluster.write("damaged", &damaged[..damaged.len() - 1]);
    let complaints = fails(cluster.run(&["import", "damaged"]));
    assert!(complaints.contains("record 1: ") && complaints.contains("record 3: unreadable"), "{complaints}");
    assert_eq!(total(&cluster, "heron"), 13);
}

#[test]
fn import_saves_the_neighbours_of_an_unreadable_span_and_names_what_it_ignored() {
    let cluster = Cluster::new("1");
    let mut batch = request(1, "good", "");
    let spans = &mut batch["resourceSpans"][0]["scopeSpans"][0]["spans"];
    *spans = json!([{"kind": 1.5}, spans[0]]);
    spans[1]["tags"] = json!({"a": "b"});
    cluster.write("odd.json", batch.to_string());
    let complaints = fails(cluster.run(&["import", "odd.json"]));
    assert!(complaints.contains("1 rejected because kind") && complaints.contains("\"tags\""), "{complaints}");
    assert_eq!(total(&cluster, "good"), 1);

    let mut newer = request(2, "good", "");
    newer["future"] = 1.into();
    cluster.write("newer.jsonl", format!("{newer}\n").repeat(3));
    let warned = cluster.run(&["import", "newer.jsonl"]);
    let warning = String::from_utf8(warned.stderr).unwrap();
    assert!(warned.status.success() && warning.matches("\"future\"").count() == 1, "{warning}");
}

#[test]
fn export_writes_each_matching_trace_whole_and_once() {
    let cluster = Cluster::new("1");
    let line = |trace: u64, id, text: &str| {
        format!("{}\n", request(id, "step", text)).replace(TRACE, &format!("{trace:032x}"))
    };
    let large = "filler\n".repeat(2_500_000);
    let spans = [(1, 1, "heron"), (1, 2, "heron"), (1, 3, &large), (2, 1, "egret"), (3, 1, "root"), (3, 4, "heron")];
    cluster.write("all.jsonl", String::from_iter(spans.map(|(trace, id, text)| line(trace, id, text))));
    succeeds(cluster.run(&["import", "all.jsonl"]));

    let exported = succeeds(cluster.run(&["export", "heron"]));
    let traces = Vec::from_iter(exported.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert!(traces == [3, 1].map(|trace| cluster.json(&["trace", &format!("{trace:032x}")])));
    cluster.write("exported.jsonl", &exported);
    assert!(succeeds(cluster.run(&["import", "exported.jsonl", "--team", "copy"])).starts_with("Imported 5 spans"));

    assert_eq!(succeeds(cluster.run(&["export", "-n", "1", "egret OR root"])).lines().count(), 1);
    assert_eq!(succeeds(cluster.run(&["export", "heron", "--status", "error"])), "");
    assert!(fails(cluster.run(&["export", "\"unclosed"])).contains("quote"));
}

#[test]
fn import_saves_equal_log_records_of_one_request_as_as_many_spans() {
    let cluster = Cluster::new("1");
    let record = json!({"traceId": TRACE, "body": {"stringValue": "heron"}});
    let group = json!({"scopeLogs": [{"logRecords": [record, record]}]});
    let json = json!({"resourceLogs": [group, group, group]}).to_string();
    // A file of protobuf is read a resource at a time.
    cluster.write("protobuf", read_json(Signal::Logs, json.clone().into()).unwrap().0);
    cluster.write("twice", format!("{json}\n{json}\n"));
    for name in ["protobuf", "twice", "protobuf"] {
        succeeds(cluster.run(&["import", name]));
        assert_eq!(total(&cluster, "heron"), 6, "{name}");
    }
}

#[test]
fn import_fails_for_what_is_out_of_place() {
    let cluster = Cluster::new("1");
    let spans = &request(2, "lost", "")["resourceSpans"][0]["scopeSpans"][0]["spans"];
    let sound = &request(1, "good", "")["resourceSpans"][0];
    let logs = json!([{"scopeLogs": [{"logRecords": [{"traceId": TRACE, "body": {"stringValue": "good"}}]}]}]);
    let inside = |member: &str| {
        let mut outer = sound.clone();
        outer["scopeSpans"][0]["spans"][0][member] = spans.clone();
        outer
    };
    let slips = [
        json!({"scopespans": [{"spans": spans}]}),
        json!({"spans": spans}),
        json!({"scopeSpans": spans}),
        json!({"resource": spans}),
        json!({"scopeSpans": [{"scope": {"spans": spans}}]}),
        logs[0].clone(),
        inside("children"),
        inside("events"),
        inside("attributes"),
        inside("links"),
    ];
    let mut lines = Vec::from(slips.map(|slip| json!({"resourceSpans": [sound, slip]}).to_string()));
    lines.push(format!(r#"{{"resourceSpans": [{sound}], "annotations": [{{"trace_id": "{TRACE}"}}]}}"#));
    lines.push(json!({"resourceSpans": [sound], "parent": spans[0]}).to_string());
    for time in ["start_time", "startTime"] {
        let stray = json!({"traceId": TRACE, "spanId": "0000000000000002", "name": "lost", time: 1});
        lines.push(json!({"resourceSpans": [sound], "more": {"first": stray}}).to_string());
    }
    let body = json!({"stringValue": "lost"});
    let (timed, graded) = (json!({"timeUnixNano": "1", "body": body}), json!({"severityText": "INFO", "body": body}));
    for (member, record) in
        [("logs", &timed), ("logs", &graded), ("events", &timed), ("events", &json!({"body": body}))]
    {
        let mut logged = sound.clone();
        logged["scopeSpans"][0]["spans"][0][member] = json!([record]);
        lines.push(json!({"resourceSpans": [logged]}).to_string());
    }
    let timeless = json!({"traceId": TRACE, "spanId": "0000000000000002", "name": "lost", "attributes": []});
    lines.extend([timeless, graded].map(|stray| json!({"resourceSpans": [sound], "more": stray}).to_string()));
    for line in lines {
        cluster.write("slip", &line);
        assert!(fails(cluster.run(&["import", "slip"])).contains("line 1: 1 rejected"), "{line}");
    }
    cluster.write("both", json!({"resourceSpans": [sound], "resourceLogs": logs}).to_string());
    assert!(succeeds(cluster.run(&["import", "both"])).starts_with("Imported 2 spans"));
}

#[test]
fn a_label_beside_the_spans_is_no_span() {
    let (cluster, ids) = (Cluster::new("1"), json!({"trace_id": TRACE, "span_id": "0000000000000001"}));
    let labelled = |path: &str, member: &str, label: &serde_json::Value| {
        let mut line = request(1, "good", "");
        line.pointer_mut(path).unwrap()[member] = label.clone();
        format!("{line}\n")
    };
    let run = json!({"trace_id": TRACE, "attributes": {"env": "prod"}});
    let more = |name: &str, value: &str| json!({"trace_id": TRACE, "span_id": ids["span_id"], name: value});
    let mut scope = more("name", "tracer");
    scope["attributes"] = json!([]);
    let lines = [
        labelled("", "metadata", &more("name", "nightly")),
        labelled("/resourceSpans/0/scopeSpans/0", "scope", &scope),
        labelled("/resourceSpans/0/scopeSpans/0/spans/0", "links", &json!([more("startTimeUnixNano", "1")])),
        labelled("/resourceSpans/0/scopeSpans/0/spans/0", "events", &json!([{"timeUnixNano": "1", "body": null}])),
        labelled("", "metadata", &run),
        labelled("", "runs", &json!([run])),
        labelled("", "metadata", &json!({"body": "nightly", "attributes": {}})),
        labelled("", "span_id", &ids["span_id"]),
        labelled("", "parent", &ids),
        labelled("/resourceSpans/0", "span_id", &ids["span_id"]),
        labelled("/resourceSpans/0", "resource", &json!({"trace_id": TRACE, "attributes": []})),
        labelled("/resourceSpans/0/scopeSpans/0", "context", &ids),
        labelled("/resourceSpans/0/scopeSpans/0/spans/0", "context", &ids),
        labelled("/resourceSpans/0/scopeSpans/0/spans/0", "links", &json!([ids])),
    ];
    cluster.write("labelled", lines.concat());
    assert!(succeeds(cluster.run(&["import", "labelled"])).starts_with("Imported 14 spans"));
}

#[test]
#[should_panic(expected = "bug 576")]
fn import_fails_for_a_lone_span_that_has_only_ids_and_a_name() {
    let (cluster, mut line) = (Cluster::new("1"), request(1, "good", ""));
    line["more"] = json!({"traceId": TRACE, "spanId": "0000000000000002", "name": "lost"});
    cluster.write("slip", line.to_string());
    let output = cluster.run(&["import", "slip"]);
    assert_eq!(crate::total(&cluster, "good"), 1);
    assert!(!output.status.success(), "bug 576");
}

#[test]
fn an_import_that_keeps_replaces_nothing_of_the_teams_and_adds_each_winner() {
    let cluster = Cluster::new("1");
    let span = |id, text: &str| format!("{}\n", request(id, "step", text));
    let running = |id, text| span(id, text).replace("1700000001500000000", "1700000001000000000");
    let note =
        |name, value| format!("{}\n", json!({"annotations": [{"trace_id": TRACE, "name": name, "value": value}]}));
    let own = span(1, "own") + &running(2, "running") + &note("a", "own");
    cluster.write("own", &own);
    succeeds(cluster.run(&["import", "own"]));
    // Its resource fills a request.
    let mut large = request(2, "step", "loser");
    let padding = json!({"key": "padding", "value": {"stringValue": "filler ".repeat(700_000)}});
    large["resourceSpans"][0]["resource"] = json!({"attributes": [padding]});
    let first = [
        span(1, "own"),
        running(2, "loser"),
        format!("{large}\n"),
        span(3, "winner"),
        note("a", "own"),
        note("b", "loser"),
    ];
    let second = [span(1, "loser"), span(2, "winner"), running(3, "loser"), note("a", "loser"), note("b", "winner")];
    cluster.write("first", first.concat());
    cluster.write("second", second.concat());
    let report = succeeds(cluster.run(&["import", "first", "second", "--keep", "all"]));
    assert!(report.starts_with("Imported 7 spans and 4 annotations"), "{report}");
    assert_eq!(["own", "winner", "@note.a:=own @note.b:=winner"].map(|query| total(&cluster, query)), [1, 2, 3]);
}
