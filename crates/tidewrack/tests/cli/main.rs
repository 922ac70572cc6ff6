//! The commands, as a user runs them.

mod export;
mod files;
mod investigating;
mod keys;
mod operations;
mod round_trip;
mod running;
mod values;

use std::{fs, os::unix::fs::PermissionsExt};

use running::{Cluster, fails, pid, succeeds, tidewrack, wait_until};
use rustix::process::{Signal, kill_process, test_kill_process};
use serde_json::{Value, json};

const TRACE: &str = "0000000000000000000000000000abcd";

/// A request with one span. Span 1 is the parent of the others.
fn request(id: u64, name: &str, text: &str) -> Value {
    let span = json!({
        "traceId": TRACE, "spanId": format!("{id:016x}"), "parentSpanId": if id > 1 { "0000000000000001" } else { "" },
        "name": name, "startTimeUnixNano": 1_700_000_000_000_000_000 + id, "endTimeUnixNano": "1700000001500000000",
        "attributes": [{"key": "output.value", "value": {"stringValue": text}}],
    });
    json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]})
}

fn total(cluster: &Cluster, query: &str) -> Value {
    cluster.json(&["search", query, "--count"])["total"].clone()
}

#[test]
fn a_cluster_outlives_its_nodes_and_up_itself() {
    let cluster = Cluster::new("3");
    assert_eq!(fs::metadata(cluster.dir.path().join("cluster.json")).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(fails(cluster.run(&["up"])).contains("another `tidewrack up`"));
    cluster.write("a.json", request(1, "first", "").to_string());
    succeeds(cluster.run(&["import", "a.json"]));

    let node = &cluster.described["nodes"][0];
    assert!(!node["argv"].to_string().contains(node["env"]["TIDEWRACK_SECRET"].as_str().unwrap()));
    kill_process(pid(&node["pid"]), Signal::KILL).unwrap();
    wait_until(|| test_kill_process(pid(&node["pid"])).is_err());
    assert_eq!(total(&cluster, "first"), 1);
    let restarted = cluster.restart(0);
    let token = cluster.described["admin_token"].as_str().unwrap();
    let mut status = tidewrack();
    status.args(["status", "--url", node["url"].as_str().unwrap()]).env("TIDEWRACK_ADMIN_TOKEN", token);
    wait_until(|| status.output().unwrap().stdout.starts_with(b"3 of 3 nodes up"));
    drop(restarted);

    let Cluster { up, described, dir } = cluster;
    drop(up);
    for process in described["nodes"].as_array().unwrap().iter().chain([&described["store"]]) {
        assert!(test_kill_process(pid(&process["pid"])).is_err(), "{process} is still running");
    }
    assert_eq!(total(&Cluster::start(dir, &["--cores", "1"]), "first"), 1);
}

#[test]
fn a_command_can_follow_the_start_of_up_at_once() {
    let (dir, port) = (tempfile::tempdir().unwrap(), running::free_ports().to_string());
    let command = |name: &str| {
        let mut command = tidewrack();
        command.args([name, "--dir"]).arg(dir.path());
        command
    };
    for _new_and_resumed in 0..2 {
        let _up = running::Running(command("up").args(["--nodes", "1", "--base-port", &port]).spawn().unwrap());
        assert!(succeeds(command("status").output().unwrap()).contains("1 node"));
    }
}

#[test]
fn import_names_bad_lines_and_keeps_the_order_of_copies() {
    let cluster = Cluster::new("1");
    let mut no_id = request(3, "lost", "");
    no_id["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["spanId"] = "".into();
    let (good, last) = (request(1, "good", ""), request(2, "good", ""));
    cluster.write("bad.jsonl", format!("{good}\n{{\"resourceSpans\": [{{\"sco\n\n{no_id}\n{{\"data\": []}}\n{last}\n"));
    cluster.write("pretty.json", format!("{good:#}").replace("\"good\"", "good"));
    let complaints = fails(cluster.run(&["import", "bad.jsonl", "pretty.json"]));
    let name_line = format!("{good:#}").lines().position(|line| line.contains("good")).unwrap() + 1;
    let pretty = format!("pretty.json: line {name_line}: not OTLP JSON");
    for expected in [
        "bad.jsonl: line 2: not OTLP JSON",
        "line 4: 1 rejected because a span id",
        "line 5: this is not OTLP",
        &pretty,
    ] {
        assert!(complaints.contains(expected), "{expected} is not in {complaints}");
    }
    assert_eq!(total(&cluster, "good"), 2);
    cluster.write("nothing.jsonl", "\n");
    let empty = cluster.run(&["import", "nothing.jsonl"]);
    assert!(empty.status.success() && empty.stderr == b"nothing.jsonl is empty.\n", "{empty:?}");

    // A small last copy would overtake the large ones, each of which is a batch of its own.
    let large = "filler ".repeat(700_000);
    let mut copies = String::from_iter((0..4).map(|n| format!("{}\n", request(9, &format!("copy{n}"), &large))));
    copies += &request(9, "final", "").to_string();
    cluster.write("copies.zst", zstd::encode_all(copies.as_bytes(), 1).unwrap());
    assert!(succeeds(cluster.run(&["import", "copies.zst"])).starts_with("Imported 5 spans"));
    assert_eq!((total(&cluster, "final"), total(&cluster, "filler")), (1.into(), 0.into()));
}

#[test]
fn spans_are_shown_without_their_control_characters_and_exported_whole() {
    let cluster = Cluster::new("1");
    let hostile = "evil\u{1b}]0;title\u{7}\u{9b}2J\rname";
    cluster.write("t.jsonl", format!("{}\n{}", request(2, hostile, hostile), request(1, "root", r#"{"a":"b\nc"}"#)));
    succeeds(cluster.run(&["import", "t.jsonl"]));
    for args in [
        &["search", "evil"][..],
        &["search", "evil", "--json"],
        &["trace", TRACE],
        &["trace", TRACE, "0000000000000002"],
    ] {
        let shown = succeeds(cluster.run(args));
        assert!(
            shown.contains(r"evil\u001b]0;title") && !shown.contains(|c: char| c.is_control() && c != '\n'),
            "{shown}"
        );
    }
    assert!(succeeds(cluster.run(&["trace", TRACE])).contains("\n0000000000000002    evil"));
    let histogram = succeeds(cluster.run(&["search", "--limit", "0", "--histogram", "1h"]));
    assert!(histogram.split_whitespace().take(4).eq(["SPANS", "FROM", "2", "2023-11-14T22:00:00.000Z"]), "{histogram}");
    assert!(histogram.contains("\n0 of 2 spans"), "{histogram}");
    assert_eq!(cluster.json(&["search", "@output:\"b c\""])["hits"][0]["name"], "root");
    let by_field = succeeds(cluster.run(&["search", "--fields", "name", "--count-by", "@name", "--sum", "@name"]));
    assert!(["  name = \"root\"\n", "@name\n", "SUM"].iter().all(|part| by_field.contains(part)), "{by_field}");
    assert!(!by_field.contains(|c: char| c.is_control() && c != '\n'), "{by_field}");
    let table =
        succeeds(cluster.run(&["search", "--by", "@none", "--interval", "1h", "--measure", "spans,min(@name)"]));
    let cells = "@none from spans min(@name) (none) 2023-11-14T22:00:00.000Z 2 - 1 of 1 group";
    assert!(table.split_whitespace().take(12).eq(cells.split(' ')), "{table}");
    assert!(fails(cluster.run(&["search", "ti*me"])).contains("wildcard"));
    assert!(succeeds(cluster.run(&["fields"])).contains("output.value\n"));

    let exported = cluster.json(&["trace", TRACE]);
    cluster.write("exported.json", exported.to_string());
    succeeds(cluster.run(&["import", "exported.json", "--team", "copy"]));
    assert!(fails(cluster.run(&["delete-trace", TRACE])).contains("--yes"));
    assert!(succeeds(cluster.run(&["delete-trace", &"e".repeat(32), "--yes"])).contains("had 0 spans"));
    let deleted = succeeds(cluster.run(&["delete-trace", TRACE, "--yes"]));
    assert!(deleted.starts_with("Deleted ") && deleted.contains(" span"), "{deleted}");
    assert!(fails(cluster.run(&["trace", TRACE])).contains("404"));
    assert_eq!(cluster.json(&["trace", TRACE, "--team", "copy"]), exported);
}

#[test]
fn teams_and_keys_are_managed() {
    let cluster = Cluster::new("1");
    cluster.write("a.json", request(1, "first", "").to_string());
    let first = succeeds(cluster.run(&["team", "create", "acme"]));
    assert!(fails(cluster.run(&["team", "create", "acme"])).contains("409"));
    assert!(fails(cluster.run(&["search", "--team", "acne"])).contains("no team"));
    succeeds(cluster.run(&["import", "a.json", "--key", first.trim()]));

    let text = |key: &Value, member: &str| key[member].as_str().unwrap().to_owned();
    let reader = cluster.json(&["key", "create", "acme", "--scope", "read"]);
    assert!(fails(cluster.run(&["import", "a.json", "--key", &text(&reader, "api_key")])).contains("401"));
    let rotated = cluster.json(&["key", "rotate", "acme", &text(&reader, "id")]);
    assert!(fails(cluster.run(&["search", "--key", &text(&reader, "api_key")])).contains("401"));
    assert!(succeeds(cluster.run(&["search", "--key", &text(&rotated, "api_key")])).contains("first"));
    succeeds(cluster.run(&["key", "revoke", "acme", &text(&rotated, "id")]));
    assert!(!succeeds(cluster.run(&["key", "list", "acme"])).contains("read"));

    succeeds(cluster.run(&["team", "retention", "acme", "36500d"]));
    assert!(succeeds(cluster.run(&["team", "list"])).contains("36500 days"));
}

#[test]
fn without_a_terminal_retention_removes_spans_only_with_yes() {
    let cluster = Cluster::new("1");
    cluster.write("a.json", request(1, "old", "").to_string());
    succeeds(cluster.run(&["import", "a.json"]));
    assert!(fails(cluster.run(&["team", "retention", "default", "30d"])).contains("removes 1 span of default"));
    for unclear in ["3m", "3M", "1h 3m"] {
        assert!(fails(cluster.run(&["team", "retention", "default", unclear, "--yes"])).contains("minutes or months"));
    }
    assert_eq!(total(&cluster, "old"), 1);
    succeeds(cluster.run(&["team", "retention", "default", "3months", "--yes"]));
    assert_eq!(total(&cluster, "old"), 0);
}

#[test]
fn at_a_terminal_retention_counts_what_it_would_remove_and_asks() {
    use std::io::{Read, Write};

    use rustix::pty::{OpenptFlags, openpt, ptsname, unlockpt};

    let cluster = Cluster::new("1");
    cluster.write("a.json", request(1, "old", "").to_string());
    let key = succeeds(cluster.run(&["team", "create", "acme"]));
    succeeds(cluster.run(&["import", "a.json", "--key", key.trim()]));
    for (answer, left) in [("\n", 1), ("y\n", 0)] {
        let mut keyboard = fs::File::from(openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap());
        unlockpt(&keyboard).unwrap();
        let name = ptsname(&keyboard, Vec::new()).unwrap().into_string().unwrap();
        let terminal = fs::File::options().read(true).write(true).open(name).unwrap();
        keyboard.write_all(answer.as_bytes()).unwrap();
        let mut command = tidewrack();
        command.args(["team", "retention", "acme", "30d", "--dir"]).arg(cluster.dir.path());
        let output = command.stdin(terminal.try_clone().unwrap()).stderr(terminal).output().unwrap();
        assert_eq!(output.status.success(), left == 0);
        let mut shown = Vec::new();
        while !shown.ends_with(b"[y/N]") {
            let mut byte = [0];
            keyboard.read_exact(&mut byte).unwrap();
            shown.extend(byte);
        }
        assert!(String::from_utf8_lossy(&shown).contains("removes 1 span of acme"));
        assert_eq!(cluster.json(&["search", "--count", "--key", key.trim()])["total"], left);
    }
}

#[test]
fn restore_acts_only_when_confirmed_and_brings_back_what_was_flushed() {
    let cluster = Cluster::new("1");
    cluster.write("a.json", request(1, "flushed", "").to_string());
    succeeds(cluster.run(&["import", "a.json"]));
    succeeds(cluster.run(&["flush"]));
    let node = &cluster.described["nodes"][0];
    kill_process(pid(&node["pid"]), Signal::KILL).unwrap();
    wait_until(|| test_kill_process(pid(&node["pid"])).is_err());
    fs::remove_dir_all(node["data_dir"].as_str().unwrap()).unwrap();

    let mut restore = cluster.environment_of(0);
    restore.args([
        "restore",
        "--store-url",
        &format!("{}/tidewrack", cluster.described["store"]["url"].as_str().unwrap()),
    ]);
    assert!(fails(restore.output().unwrap()).contains("add --yes"));
    succeeds(restore.arg("--yes").output().unwrap());
    let _node = cluster.restart(0);
    wait_until(|| cluster.run(&["status"]).status.success());
    assert_eq!(total(&cluster, "flushed"), 1);
}

#[test]
fn a_node_starts_only_with_its_secrets() {
    let dir = tempfile::tempdir().unwrap();
    let port = running::free_ports();
    let mut node = tidewrack();
    node.args(["node", "--store-url", &format!("http://127.0.0.1:{port}/bucket"), "--data-dir"]).arg(dir.path());
    assert!(fails(node.output().unwrap()).contains("set TIDEWRACK_SECRET"));
    assert!(fails(node.env("TIDEWRACK_SECRET", "short").output().unwrap()).contains("16 characters"));
    fs::write(dir.path().join("secret"), "long enough to be a secret\n").unwrap();
    node.env_remove("TIDEWRACK_SECRET").env("TIDEWRACK_SECRET_FILE", dir.path().join("secret"));
    node.env("TIDEWRACK_ADMIN_TOKEN", "long enough to be a token");
    assert!(fails(node.output().unwrap()).contains("set AWS_ACCESS_KEY_ID"));
}
