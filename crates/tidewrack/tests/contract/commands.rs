//! `tidewrack up`, `node` and `store`, and clusters that lose nodes.

use std::{
    os::unix::fs::PermissionsExt,
    process::{Command, Stdio},
};

use prost::Message;
use reqwest::Method;
use serde_json::{Value, json};
use tonic_types::{RetryInfo, StatusExt};

use crate::{
    client::*,
    cluster::{BINARY, Cluster, Ports, Process, SHARED, eventually, is_running, signal, up_argv},
    grpc, mcp,
};

fn store_stats(url: &str) -> Value {
    Reply::of(http().get(format!("{url}/_stats"))).ok()
}

fn pids(cluster: &Cluster) -> Vec<Value> {
    let processes = cluster.file["nodes"].as_array().unwrap().iter().chain([&cluster.file["store"]]);
    processes.map(|process| process["pid"].clone()).collect()
}

#[test]
fn up_describes_three_nodes_and_a_store_in_a_private_file() {
    let mode = std::fs::metadata(SHARED.dir.join("cluster.json")).unwrap().permissions().mode();
    assert_eq!((mode & 0o777, pids(&SHARED).iter().filter(|pid| is_running(pid)).count()), (0o600, 4));
    assert_eq!(SHARED.node(0)["url"], format!("http://127.0.0.1:{}", SHARED.ports.base));
    let nodes = SHARED.file["nodes"].as_array().unwrap();
    for url in nodes.iter().flat_map(|node| [&node["url"], &node["grpc_url"]]).chain([&SHARED.file["store"]["url"]]) {
        let port = url.as_str().unwrap().strip_prefix("http://127.0.0.1:").unwrap().parse().unwrap();
        assert!((SHARED.ports.base..=SHARED.ports.base + 16).contains(&port));
    }

    SHARED.team().save([span(1, 1, "x")]);
    SHARED.flush();
    let stats = store_stats(SHARED.file["store"]["url"].as_str().unwrap());
    assert!(["get", "put", "bytes_read", "bytes_written"].iter().all(|name| stats[name].as_u64() > Some(0)), "{stats}");
}

/// What is open to other users, among a folder and all that is in it.
fn open_to_others(folder: &std::path::Path, depth: &str) -> String {
    let found = Command::new("find").arg(folder).args(["-maxdepth", depth, "-perm", "/077"]).output().unwrap();
    String::from_utf8(found.stdout).unwrap()
}

#[test]
fn all_that_is_written_is_private_and_open_folders_are_closed_at_the_next_start() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim());
    let usual = ["sh", "-c", r#"umask 022; exec "$0" "$@""#].map(String::from);
    let argv = [&usual[..], &up_argv(dir.path(), &ports, &["--nodes", "1"])].concat();
    let up = Process::spawn(&argv, &Value::Null, None);
    let cluster = Cluster::attach(dir.path().into(), ports);
    let team = cluster.team();
    team.save([span(1, 1, "sealed")]);
    cluster.flush();
    team.save([span(1, 2, "unsealed")]);
    assert_eq!(open_to_others(dir.path(), "9"), "");

    drop(up);
    assert!(Command::new("chmod").args(["-R", "go+rX"]).arg(dir.path()).status().unwrap().success());
    let _up = Process::spawn(&argv, &Value::Null, None);
    cluster.until_ready(0);
    for (folder, depth) in [("", "0"), ("store", "0"), ("node-0", "0"), ("node-0/journal", "1"), ("node-0/ledger", "1")]
    {
        assert_eq!(open_to_others(&dir.path().join(folder), depth), "");
    }
}

#[test]
fn up_refuses_less_than_a_gibibyte() {
    let dir = tempfile::tempdir().unwrap();
    let output =
        Command::new(BINARY).args(["up", "--memory-limit", "512MiB", "--dir"]).arg(dir.path()).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("1GiB"));
}

#[test]
fn up_stops_its_processes_on_a_signal_and_resumes_its_folder() {
    let (dir, mut ports, mut key) = (tempfile::tempdir().unwrap(), Ports::claim(), None);
    for (number, stop) in (1..).zip(["INT", "TERM"]) {
        let argv = up_argv(dir.path(), &ports, &["--latency-ms", "1-5", "--fail-rate", "0.005"]);
        let mut up = scopeguard::guard(
            Command::new(BINARY).args(&argv[1..]).stderr(Stdio::null()).spawn().unwrap(),
            |mut up| {
                if up.try_wait().unwrap().is_none() {
                    signal("TERM", &json!(up.id()));
                }
            },
        );
        let cluster = Cluster::attach(dir.path().to_owned(), ports);
        let team = cluster.client(key.get_or_insert_with(|| cluster.team().key));
        team.save([span(1, number, "kept")]);
        assert_eq!(team.count("kept"), number);

        signal(stop, &json!(up.id()));
        assert!(up.wait().unwrap().success());
        assert!(!pids(&cluster).iter().any(is_running));
        std::fs::remove_file(dir.path().join("cluster.json")).unwrap();
        ports = cluster.ports;
    }
}

#[test]
fn up_uses_a_store_of_ours_whose_failed_requests_count_too() {
    let (ports, dirs) = (Ports::claim(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let store = |index: usize, fail_rate: &str| {
        let address = format!("127.0.0.1:{}", usize::from(ports.base) + 20 + index);
        let argv = [
            BINARY,
            "store",
            "--dir",
            dirs[index].path().to_str().unwrap(),
            "--listen",
            &address,
            "--fail-rate",
            fail_rate,
        ];
        let process = Process::spawn(
            &[&argv[..], &["--fail-with", "slow-down"]].concat().into_iter().map(String::from).collect::<Vec<_>>(),
            &Value::Null,
            None,
        );
        eventually("the store", || http().get(format!("http://{address}/_stats")).send().ok());
        (format!("http://{address}"), process)
    };
    let ((broken, _first), (working, _second)) = (store(0, "1"), store(1, "0"));
    assert_eq!(Reply::of(http().get(format!("{broken}/bucket/key"))).status, 503);
    assert_eq!(Reply::of(http().put(format!("{broken}/bucket/key"))).status, 503);
    assert_eq!((&store_stats(&broken)["get"], &store_stats(&broken)["put"]), (&json!(1), &json!(1)));

    let dir = tempfile::tempdir().unwrap().keep();
    let argv = up_argv(&dir, &ports, &["--nodes", "1", "--store-url", &format!("{working}/bucket")]);
    let keys = json!({"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1"});
    let up = Process::spawn(&argv, &keys, Some(&dir));
    let cluster = Cluster::attach(dir, ports);
    let before = store_stats(&working)["bytes_written"].as_u64();
    cluster.team().save([span(1, 1, "x")]);
    cluster.flush();
    assert!(store_stats(&working)["bytes_written"].as_u64() > before);
    drop(up);
}

#[test]
fn three_nodes_outlive_one_and_it_returns_without_its_disk() {
    let cluster = Cluster::start(&[]);
    let team = cluster.team();
    team.save([span(1, 1, "saved")]);
    cluster.kill(0);
    team.on(1).save([span(2, 2, "saved")]);
    assert_eq!(team.on(2).count("saved"), 2);
    eventually("status to show the node down", || {
        let nodes = cluster.admin().on(1).get("/v1/admin/status").ok()["nodes"].take();
        nodes.as_array().unwrap().iter().all(|node| node["up"] == (node["url"] != cluster.node(0)["url"])).then_some(())
    });
    assert!(
        http().get(format!("{}/healthz", cluster.node(0)["url"].as_str().unwrap())).send().is_err(),
        "it was restarted"
    );

    std::fs::remove_dir_all(cluster.node(0)["data_dir"].as_str().unwrap()).unwrap();
    let _node = cluster.revive(0, &[]);
    cluster.until_ready(0);
    cluster.kill(1);
    team.on(0).save([span(3, 3, "saved")]);
    assert_eq!(team.on(0).count("saved"), 3);
}

#[test]
fn five_nodes_outlive_two() {
    let cluster = Cluster::start(&["--nodes", "5"]);
    let team = cluster.team();
    team.save((1..=20).map(|number| span(number, number, "saved")));
    cluster.kill(0);
    cluster.kill(3);
    team.on(1).save([span(21, 21, "saved")]);
    assert_eq!(team.on(4).count("saved"), 21);
}

#[test]
fn a_drained_node_can_be_switched_off_with_one_more_failure_to_spare() {
    let cluster = Cluster::start(&["--nodes", "4"]);
    let (team, admin) = (cluster.team(), cluster.admin().on(3));
    team.save((1..=20).map(|number| span(number, number, "saved")));
    admin.post("/v1/admin/drain", json!({"node": "http://127.0.0.1:1"})).refused(404, "no node");
    admin.post("/v1/admin/drain", json!({"node": cluster.node(0)["url"]})).ok();
    admin.post("/v1/admin/drain", json!({"node": cluster.node(1)["url"]})).refused(400, "too few");
    cluster.kill(0);
    cluster.kill(1);
    team.on(2).save([span(21, 21, "saved")]);
    assert_eq!(team.on(3).count("saved"), 21);
}

#[test]
fn the_last_of_three_nodes_accepts_the_loss_and_passes_everything_on_to_new_ones() {
    let cluster = Cluster::start(&[]);
    let (team, survivor) = (cluster.team(), cluster.node(2)["url"].as_str().unwrap());
    team.save([span(1, 1, "saved")]);
    cluster.flush();
    cluster.kill(0);
    cluster.kill(1);
    let run = |words: &[&str]| {
        let mut command = Command::new(BINARY);
        command.env("TIDEWRACK_ADMIN_TOKEN", cluster.file["admin_token"].as_str().unwrap());
        command.args(words).args(["--url", survivor]).output().unwrap().status.success()
    };
    assert!(!run(&["accept-loss"]));
    assert_eq!(Reply::of(team.on(2).request(Method::POST, "/v1/search")).status, 503);
    assert!(run(&["accept-loss", "--yes"]));
    team.on(2).save([span(2, 2, "saved")]);

    let newcomers = [20, 23, 26].map(|offset| cluster.add_node(offset));
    let team = Client::new(newcomers.iter().map(|(url, _)| url.clone()).collect(), &team.key);
    assert!(run(&["drain", survivor]));
    cluster.kill(2);
    team.save([span(3, 3, "saved")]);
    assert_eq!(team.count("saved"), 3);
}

#[test]
fn without_a_majority_every_transport_refuses_with_a_retry_hint() {
    let cluster = Cluster::start(&[]);
    let team = cluster.team().on(0);
    team.save([span(1, 1, "saved")]);
    cluster.kill(1);
    cluster.kill(2);
    let read = |method, path: &str| {
        let reply = Reply::of(team.request(method, path));
        assert_eq!(reply.refused(503, ""), "unavailable");
        assert!(reply.json()["error"]["retry_after_ms"].is_u64() && reply.headers.contains_key("retry-after"));
    };
    std::thread::scope(|scope| {
        scope.spawn(|| read(Method::POST, "/v1/search"));
        scope.spawn(|| read(Method::GET, &trace_path(1)));
        scope.spawn(|| assert!(mcp::call_once(&team, "search", &json!({}))["error"]["retry_after_ms"].is_u64()));
        scope.spawn(|| {
            let request = team.request(Method::POST, "/v1/traces").header("content-type", JSON);
            let reply = Reply::of(request.body(document("agent", [span(2, 2, "refused")]).to_string()));
            assert_eq!((reply.status, &reply.json()["code"]), (503, &json!(14)));
            assert!(["1", "2"].iter().any(|wait| reply.headers["retry-after"] == wait));
        });
        let spans = vec![protobuf_text(3, 3, "refused")];
        let status = grpc::export_once(&cluster.node(0)["grpc_url"], &team.key, None, spans).unwrap_err();
        let trailer = status.metadata().get_bin("google.rpc.retryinfo-bin").unwrap().to_bytes().unwrap();
        let wait = status.get_details_retry_info().unwrap().retry_delay.unwrap();
        assert_eq!((status.code(), (1..=2).contains(&wait.as_secs())), (tonic::Code::Unavailable, true));
        assert_eq!(RetryInfo::from(tonic_types::pb::RetryInfo::decode(trailer).unwrap()).retry_delay, Some(wait));
    });
    let ready = || Reply::of(team.request(Method::GET, "/readyz")).status;
    eventually("the node to be unready", || (ready() == 503).then_some(()));
    assert_eq!(team.get("/healthz").status, 200);

    let _nodes = [cluster.revive(1, &[]), cluster.revive(2, &[])];
    assert_eq!(team.count("saved"), 1);
}
