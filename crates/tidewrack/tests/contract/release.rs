//! Opens the folder that a cluster of each release left when it was killed. It has every stored format at once,
//! with the names of files and objects, and the hashes of keys and spans, which samples of single formats lack.
//!
//! If this fails, users' data no longer opens. `TIDEWRACK_WRITE_SAMPLES=<folder>` has today's code make a new sample.

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    net::TcpListener,
    path::{Path, PathBuf},
    process::Command,
};

use opentelemetry_proto::tonic::{common::v1::KeyValue, trace::v1 as trace};
use prost::Message;
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    client::*,
    cluster::{BINARY, Cluster, Ports, Process, eventually, until_ready_at, up_argv},
};

/// A node's peer port is its identity, so the sample needs the ports that it was made with.
const BASE_PORT: u16 = 22_816;
const OPTIONS: [&str; 4] = ["--nodes", "1", "--ledger-groups", "1"];

fn finished(number: u64, output: &str) -> Value {
    with(span(1, number, output), json!({"endTimeUnixNano": "99000000000"}))
}

fn first_request() -> [Value; 3] {
    [span(1, 1, "sealed café"), span(1, 2, "still running"), span(2, 3, "deleted")]
}

fn start(dir: &Path) -> (Process, Cluster) {
    start_at(BASE_PORT, dir)
}

fn start_at(base_port: u16, dir: &Path) -> (Process, Cluster) {
    let ports = Ports::claim_within(base_port..base_port + 1);
    (Process::spawn(&up_argv(dir, &ports, &OPTIONS), &Value::Null, None), Cluster::attach(dir.into(), ports))
}

/// Leaves sealed and unsealed spans, a replacement of a sealed one, and a deleted trace.
fn make(dir: &Path) {
    let (up, cluster) = start(dir);
    let created = cluster.admin().post("/v1/admin/teams", json!({"name": "acme"})).ok();
    let team = cluster.client(created["api_key"].as_str().unwrap());
    let objects = || fs::read_dir(dir.join("store/tidewrack")).unwrap().flatten();
    eventually("the list of voters", || objects().find(|file| file.file_name().to_string_lossy().contains("voters")));
    team.save(first_request());
    cluster.flush();
    team.save([finished(2, "replaced at last"), span(1, 4, "unsealed 你好")]);
    team.delete(&trace_path(2)).ok();
    cluster.kill(0);
    drop(up);
    fs::write(dir.join("api-key"), &team.key).unwrap();
    fs::remove_dir_all(dir.join("node-0/cache")).unwrap();
    for transient in ["cluster.json", "node-0.log", "store.log", "up.lock", "node-0/.lock", "store/.lock"] {
        fs::remove_file(dir.join(transient)).unwrap();
    }
}

fn committed_sample(format: u8) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/cluster-v{format}"))
}

fn copy_of(sample: &Path) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    assert!(Command::new("cp").arg("-R").arg(sample.join(".")).arg(dir.path()).status().unwrap().success());
    dir
}

#[test]
fn a_cluster_of_each_release_resumes() {
    if let Some(folder) = std::env::var_os("TIDEWRACK_WRITE_SAMPLES") {
        let sample = Path::new(&folder).join("cluster");
        make(&sample);
        resume(&sample);
    }
    (1..=4).for_each(|format| resume(&committed_sample(format)));
}

fn resume(sample: &Path) {
    let dir = copy_of(sample);
    let (_up, cluster) = start(dir.path());
    let team = cluster.client(&fs::read_to_string(sample.join("api-key")).unwrap());
    let standing = [span(1, 1, "sealed café"), finished(2, "replaced at last"), span(1, 4, "unsealed 你好")];
    let check = || {
        assert_eq!(spans_of(&team.get(&trace_path(1)).ok()), standing);
        let queries = ["", "\"sealed café\"", "\"at last\"", "你好", "running OR deleted"];
        assert_eq!(queries.map(|q| team.count(q)), [3, 1, 1, 1, 0]);
    };
    check();
    cluster.kill(0);
    let _node = cluster.revive(0, &[]);
    until_ready_at(cluster.node(0)["url"].as_str().unwrap());
    check();
    let left = || cluster.admin().get("/v1/admin/status").ok()["upgrade_pending_bytes"].clone();
    eventually("the end of the rewriting", || (left() == 0).then_some(()));
    check();
    team.save(first_request());
    cluster.fresh_and_sealed(check);
    let admin = cluster.admin();
    admin.post("/v1/admin/compact", json!({})).ok();
    eventually("one segment", || (admin.get("/v1/admin/status").ok()["teams"]["acme"]["segments"] == 1).then_some(()));
    check();
}

/// Format 2 saved the sample's two requests, of which the first is sealed. Each has four records, whose ids depended on
/// how they are written.
#[test]
fn log_records_of_format_2_are_found_by_event_name_and_never_doubled() {
    let sample = committed_sample(2).with_file_name("logs-v2");
    let dir = copy_of(&sample);
    let (_up, cluster) = start_at(13_216, dir.path());
    let team = cluster.client(&fs::read_to_string(sample.join("api-key")).unwrap());
    let as_sent = fs::read_to_string(sample.join("requests.json")).unwrap();
    let post = |logs: &Value| {
        team.call(Method::POST, "/v1/logs", |request| request.header("content-type", JSON).body(logs.to_string())).ok();
    };
    let send = |requests: &str| {
        let requests: Vec<Value> = serde_json::from_str(requests).unwrap();
        requests.iter().for_each(post);
    };
    let tidy = as_sent.replace(r#""scope": {}, "#, "").replace(r#""spanId": "0000000000000000", "#, "");
    // It has all of a record's shape, but is none.
    let alike = trace::Span {
        attributes: vec![KeyValue { key: "body".into(), ..KeyValue::default() }],
        name: "gen_ai.choice".into(),
        trace_id: vec![3; 16],
        span_id: vec![3; 8],
        ..trace::Span::default()
    };
    assert_eq!(team.export(PROTOBUF, "identity", protobuf_request(vec![alike]).encode_to_vec()).status, 200);

    cluster.fresh_and_sealed(|| {
        send(&as_sent);
        send(&tidy);
        assert_eq!(team.count("heron"), 8);
        let queries =
            ["@event.name:choice", "@event.name:=gen_ai.choice", "@event.name:REGEX(\"^gen\")", "@event.name:log"];
        assert_eq!(queries.map(|q| team.count(q)), [4, 4, 4, 0]);
        assert_eq!(team.count("@event.name:*"), 4);
        let counts = &team.search(json!({"count_by": ["@event.name"]}))["counts"]["@event.name"]["values"];
        assert_eq!(counts, &json!([{"value": "gen_ai.choice", "count": 4}]));
    });

    std::fs::write(dir.path().join("again.json"), &as_sent).unwrap();
    let import = Command::new(BINARY)
        .args(["import", "again.json", "--dir", ".", "--key", &team.key])
        .current_dir(&dir)
        .output();
    assert!(import.unwrap().status.success());
    assert_eq!(team.count("heron"), 8);

    // A record that was observed at another time is another, and so is an equal one in the same request.
    send(&as_sent.replace("1000004321", "1000004322"));
    assert_eq!(team.count("heron"), 10);
    let mut twice: Value = serde_json::from_str::<Value>(&as_sent).unwrap()[0].clone();
    twice["resourceLogs"] = json!([twice["resourceLogs"][0], twice["resourceLogs"][0]]);
    (0..2).for_each(|_| post(&twice));
    assert_eq!(team.count("heron"), 14);
}

#[test]
fn log_records_of_format_2_are_not_doubled_in_a_team_that_imported_them() {
    assert_eq!(count_after_moving_records_of_format_2(false), 8, "they are doubled");
}

#[test]
#[should_panic(expected = "bug 655")]
fn log_records_of_format_2_are_not_doubled_by_an_import_into_a_team_that_was_sent_them() {
    assert_eq!(count_after_moving_records_of_format_2(true), 8, "bug 655");
}

/// A new team gets the sample's eight records both ways: as they were sent, and as its export.
fn count_after_moving_records_of_format_2(sent_first: bool) -> u64 {
    let sample = committed_sample(2).with_file_name("logs-v2");
    let dir = copy_of(&sample);
    let (_up, cluster) = start_at(13_216, dir.path());
    let (old, new) = (fs::read_to_string(sample.join("api-key")).unwrap(), cluster.team());
    let run = |key: &str, args: &[&str]| {
        let output =
            Command::new(BINARY).args(args).args(["--dir", ".", "--key", key]).current_dir(&dir).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        output.stdout
    };
    fs::write(dir.path().join("moved.jsonl"), run(&old, &["export", "heron"])).unwrap();
    let import = || _ = run(&new.key, &["import", "moved.jsonl"]);
    let send = || {
        for logs in serde_json::from_slice::<Vec<Value>>(&fs::read(sample.join("requests.json")).unwrap()).unwrap() {
            new.call(Method::POST, "/v1/logs", |request| request.header("content-type", JSON).body(logs.to_string()))
                .ok();
        }
    };
    let [first, second]: [&dyn Fn(); 2] = if sent_first { [&send, &import] } else { [&import, &send] };
    first();
    assert_eq!(new.count("heron"), 8);
    second();
    new.count("heron")
}

#[test]
fn the_folder_of_a_later_release_is_refused_and_left_alone() {
    let mut charter = fs::read(committed_sample(1).join("node-0/charter")).unwrap();
    charter.truncate(charter.len() - 8);
    charter[0] = 9;
    charter.extend(xxhash_rust::xxh3::xxh3_64(&charter).to_le_bytes());
    let founding =
        fs::read_to_string(committed_sample(1).join("founding.json")).unwrap().replace('{', r#"{"later": 1,"#);
    for (file, content, cause) in [("node-0/charter", charter, "format 9"), ("founding.json", founding.into(), "later")]
    {
        let (dir, ports) = (copy_of(&committed_sample(1)), Ports::claim_within(BASE_PORT..BASE_PORT + 1));
        fs::write(dir.path().join(file), &content).unwrap();
        let up = Command::new("timeout").arg("90").args(up_argv(dir.path(), &ports, &OPTIONS)).output().unwrap();
        let said = String::from_utf8(up.stderr).unwrap();
        assert!(up.status.code() == Some(1) && said.contains(cause), "{said}");
        assert_eq!(fs::read(dir.path().join(file)).unwrap(), content);
    }
}

#[test]
fn a_node_does_not_start_beside_a_seed_of_the_first_release() {
    let (cluster, seed) = (Cluster::start(&OPTIONS), TcpListener::bind("127.0.0.1:0").unwrap());
    cluster.kill(0);
    let mut argv: Vec<String> = serde_json::from_value(cluster.node(0)["argv"].clone()).unwrap();
    let seeds = argv.iter().position(|argument| argument == "--seeds").unwrap();
    argv[seeds + 1] = seed.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut stream in seed.incoming().flatten() {
            _ = stream.write_all(&[&b"tidewrk\x01"[..], &[0; 33]].concat());
        }
    });
    let env: BTreeMap<String, String> = serde_json::from_value(cluster.node(0)["env"].clone()).unwrap();
    // The killed node may hold its folder and its ports for a moment.
    eventually("the refusal", || {
        let node = Command::new("timeout").arg("90").args(&argv).envs(&env).output().unwrap();
        let said = String::from_utf8(node.stderr).unwrap();
        assert_eq!(node.status.code(), Some(1), "{said}");
        said.contains("protocol 1, not 7; stop every node").then_some(())
    });
}

#[test]
fn log_records_of_format_2_keep_their_event_names_when_they_are_posted_again() {
    let sample = committed_sample(2).with_file_name("logs-v2");
    let dir = copy_of(&sample);
    let (_up, cluster) = start_at(13_216, dir.path());
    let team = cluster.client(&fs::read_to_string(sample.join("api-key")).unwrap());
    assert_eq!(team.count("@event.name:choice"), 4);
    for hit in team.search(json!({"group_by": "trace"}))["hits"].as_array().unwrap() {
        let trace = team.get(&format!("/v1/traces/{}", hit["trace_id"].as_str().unwrap()));
        team.export(JSON, "identity", trace.body).ok();
    }
    assert!(team.count("@event.name:choice") == 4, "the names are lost");

    let run = |arguments: &[&str], key: &str| {
        let output = Command::new(BINARY).args(arguments).args(["--dir", ".", "--key", key]).current_dir(&dir).output();
        Some(output.unwrap()).filter(|output| output.status.success()).unwrap().stdout
    };
    let other = cluster.team();
    fs::write(dir.path().join("export.jsonl"), run(&["export", ""], &team.key)).unwrap();
    run(&["import", "export.jsonl"], &other.key);
    assert_eq!([other.count("@event.name:choice"), other.count("heron")], [4, 8]);

    // They are still known when the records themselves are sent again.
    run(&["import", sample.join("requests.json").to_str().unwrap()], &team.key);
    assert_eq!(team.count("heron"), 8);
}
