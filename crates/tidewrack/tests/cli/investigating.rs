//! Following, annotating, tables and transcripts.

use parquet::file::reader::{FileReader, SerializedFileReader};
use serde_json::{Value, json};

use crate::{
    TRACE, request,
    running::{Cluster, fails, succeeds},
    total,
};

fn import(cluster: &Cluster, requests: impl IntoIterator<Item = Value>) {
    cluster.write("in.jsonl", String::from_iter(requests.into_iter().map(|request| format!("{request}\n"))));
    succeeds(cluster.run(&["import", "in.jsonl"]));
}

fn json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| line.parse().expect("JSON")).collect()
}

#[test]
fn new_spans_are_followed_and_a_run_is_a_transcript() {
    let cluster = Cluster::new("1");
    import(&cluster, [request(9, "old", "heron one")]);
    let before = cluster.json(&["search"]);
    let follow = ["search", "heron", "--follow", "--json", "-n", "2", "--after", before["snapshot"].as_str().unwrap()];
    let pages = std::thread::scope(|scope| {
        let follower = scope.spawn(|| json_lines(&succeeds(cluster.run(&follow))));
        import(&cluster, [request(2, "first", "heron two"), request(3, "other", "egret")]);
        import(&cluster, [request(4, "second", "heron\u{7}")]);
        follower.join().unwrap()
    });
    let names = pages.iter().flat_map(|page| page["hits"].as_array().unwrap()).map(|hit| &hit["name"]);
    assert_eq!(Vec::from_iter(names), ["first", "second"]);
    let transcript = succeeds(cluster.run(&["trace", TRACE, "--transcript", "--text-bytes", "6"]));
    assert!(transcript.starts_with("assistant  0000000000000002\n    heron… [9 bytes]\n"), "{transcript}");
    assert!(transcript.contains(r"heron\u0007"), "{transcript}");
}

#[test]
fn annotations_are_saved_listed_exported_and_imported() {
    let cluster = Cluster::new("1");
    import(&cluster, [request(1, "root", "heron"), request(2, "step", "")]);
    succeeds(cluster.run(&["annotate", TRACE, "verdict", "bad", "--comment", "see INC-7"]));
    succeeds(cluster.run(&["annotate", TRACE, "score", "-0.5", "--span-id", "0000000000000002"]));
    assert_eq!(total(&cluster, "@note.verdict:=bad @note.score:<0"), 1);
    assert!(succeeds(cluster.run(&["trace", TRACE])).contains("see INC-7"));
    let spanless = (1..=600).map(|trace| json!({"trace_id": format!("{trace:032x}"), "name": "n", "value": trace}));
    import(&cluster, [json!({"annotations": Vec::from_iter(spanless)})]);

    assert!(!succeeds(cluster.run(&["export"])).contains("verdict"));
    for (team, options, count) in [("some", &["heron"][..], 2), ("all", &[], 602), ("fresh", &["--unsealed"], 602)] {
        cluster.write("out.jsonl", succeeds(cluster.run(&[&["export", "--annotations"], options].concat())));
        let report = succeeds(cluster.run(&["import", "out.jsonl", "--team", team]));
        assert!(report.contains(&format!("2 spans and {count} annotations")), "{report}");
        assert_eq!(
            cluster.json(&["search", "@note.verdict:=bad @note.score:<0", "--count", "--team", team])["total"],
            1
        );
    }
    succeeds(cluster.run(&["annotate", TRACE, "verdict", "--remove"]));
    assert_eq!(total(&cluster, "@note.verdict:*"), 0);
    cluster.write("bad.jsonl", json!({"annotations": [{"trace_id": TRACE, "name": "a b", "value": 1}]}).to_string());
    assert!(fails(cluster.run(&["import", "bad.jsonl"])).contains("line 1: annotations[0]: name"));
}

#[test]
fn a_table_has_typed_columns_and_whole_texts() {
    let (cluster, long) = (Cluster::new("1"), "héron ".repeat(1000));
    let span = |id, text, more: Value| {
        let mut request = request(id, "step", text);
        let more = more.as_object().unwrap().iter().map(|(key, value)| json!({"key": key, "value": value}));
        request["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["attributes"].as_array_mut().unwrap().extend(more);
        request
    };
    let (one, tags) =
        (json!({"intValue": 1}), json!({"arrayValue": {"values": [{"boolValue": true}, {"boolValue": false}]}}));
    import(
        &cluster,
        [
            span(1, &long, json!({"int": one, "cost": one, "status": one, "tags": tags})),
            span(2, "short", json!({"cost": {"doubleValue": 0.5}, "status": {"stringValue": "x"}})),
        ],
    );
    let export = |format| cluster.run(&["export", "--table", format, "--fields", "int,@cost,status,tags,output"]);
    let rows = json_lines(&succeeds(export("jsonl")));
    let cells = |row: &Value| json!(["int", "cost", "@status", "tags", "output", "status"].map(|column| &row[column]));
    assert_eq!(cells(&rows[0]), json!([null, 0.5, "x", [], "short", "unset"]));
    assert_eq!(cells(&rows[1]), json!([1, 1.0, "1", [true, false], long, "unset"]));
    assert_eq!(rows[1]["start_time"], "2023-11-14T22:13:20.000000001Z");

    let file = SerializedFileReader::new(bytes::Bytes::from(export("parquet").stdout)).unwrap();
    let rows = Vec::from_iter(file.get_row_iter(None).unwrap().map(|row| row.unwrap().to_string()));
    assert!(rows[0].ends_with(r#"int: null, cost: 0.5, @status: "x", tags: [], output: "short"}"#), "{}", rows[0]);
    assert!(rows[1].ends_with(&format!(r#"int: 1, cost: 1.0, @status: "1", tags: [true, false], output: "{long}"}}"#)));

    let file = cluster.run(&["export", "--table", "parquet", "--fields", "call.input_tokens"]).stdout;
    let file = SerializedFileReader::new(bytes::Bytes::from(file)).unwrap();
    let tokens = file.metadata().file_metadata().schema_descr().column(9);
    assert_eq!(tokens.physical_type().to_string(), "INT64", "no span has any");
}
