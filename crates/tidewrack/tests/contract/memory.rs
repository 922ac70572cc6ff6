//! A node of 1 GiB stays inside it, and keeps serving, whatever clients do.

use std::{
    sync::{LazyLock, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use bytes::Bytes;
use opentelemetry_proto::tonic::{common::v1::any_value::Value::BytesValue, trace::v1::Span};
use prost::Message;
use reqwest::Method;
use serde_json::json;

use crate::{
    client::*,
    cluster::{Cluster, eventually},
};

/// One test at a time has the node.
fn node() -> MutexGuard<'static, Cluster> {
    static NODE: LazyLock<Mutex<Cluster>> = LazyLock::new(|| Mutex::new(Cluster::start(&["--nodes", "1"])));
    NODE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn assert_inside_limit(cluster: &Cluster) {
    assert!(cluster.memory("VmHWM") < 1024, "the peak was {} MiB", cluster.memory("VmHWM"));
}

/// Sends the same request from several clients at once, without retries.
fn all_at_once(team: &Client, clients: usize, encoding: &str, body: &Bytes) -> Vec<Reply> {
    let send = || {
        let request = team.request(Method::POST, "/v1/traces").header("content-type", PROTOBUF);
        Reply::of(request.header("content-encoding", encoding).body(body.clone()))
    };
    std::thread::scope(|scope| {
        let clients = Vec::from_iter((0..clients).map(|_| scope.spawn(send)));
        clients.into_iter().map(|client| client.join().unwrap()).collect()
    })
}

#[test]
fn of_many_requests_of_256_mib_at_least_one_is_saved_and_the_rest_may_retry() {
    let cluster = node();
    let spans = (1..=256).map(|number| protobuf_span(number, number, BytesValue(vec![number as u8; (1 << 20) - 100])));
    let plain = protobuf_request(spans.collect()).encode_to_vec();
    for (encoding, body) in [("zstd", compress("zstd", &plain)), ("identity", plain)] {
        let team = cluster.team();
        let replies = all_at_once(&team, 6, encoding, &body.into());
        assert!(replies.iter().any(|reply| reply.status == 200), "{replies:?}");
        for reply in replies.iter().filter(|reply| reply.status != 200) {
            assert!(
                reply.status == 503 && ["1", "2"].iter().any(|wait| reply.headers["retry-after"] == wait),
                "{reply:?}"
            );
        }
        assert_eq!(team.count(""), 256);
    }
    assert_inside_limit(&cluster);
}

#[test]
fn a_request_of_256_mib_of_log_records_is_saved() {
    use opentelemetry_proto::tonic::{collector::logs::v1 as collector, common::v1::AnyValue, logs::v1 as logs};
    let cluster = node();
    for (records, encoding) in [(4, "identity"), (4, "zstd"), (4, "gzip"), (4_096, "identity")] {
        let record = |number: usize| logs::LogRecord {
            trace_id: (number as u128).to_be_bytes().into(),
            body: Some(AnyValue { value: Some(BytesValue(vec![number as u8; (256 << 20) / records - 100])) }),
            ..Default::default()
        };
        let scope_logs =
            vec![logs::ScopeLogs { log_records: (1..=records).map(record).collect(), ..Default::default() }];
        let resource_logs = vec![logs::ResourceLogs { scope_logs, ..Default::default() }];
        let body =
            Bytes::from(compress(encoding, &collector::ExportLogsServiceRequest { resource_logs }.encode_to_vec()));
        let team = cluster.team();
        let reply = team.call(Method::POST, "/v1/logs", |request| {
            request.header("content-type", PROTOBUF).header("content-encoding", encoding).body(body.clone())
        });
        assert_eq!((reply.status, team.count("")), (200, records as u64), "{encoding}: {}", reply.text());
    }
    assert_inside_limit(&cluster);
}

#[test]
fn compression_bombs_are_refused() {
    let cluster = node();
    let team = cluster.team();
    for encoding in ["gzip", "zstd"] {
        let bomb = Bytes::from(compress(encoding, &vec![0; 16 << 20]).repeat(64));
        assert!(all_at_once(&team, 12, encoding, &bomb).iter().all(|reply| [413, 503].contains(&reply.status)));
        let reply = team.export(PROTOBUF, encoding, bomb);
        assert_eq!((reply.status, reply.text().contains("256 MiB")), (413, true));
    }
    assert_inside_limit(&cluster);
}

#[test]
fn clients_that_stall_hold_nobody_up_and_are_cut_off() {
    let cluster = node();
    let (rude, polite) = (cluster.team(), cluster.team());
    let spans = (1..=40).map(|number| protobuf_span(1, number, BytesValue(vec![number as u8; 1 << 20])));
    assert_eq!(rude.export(PROTOBUF, "identity", protobuf_request(spans.collect()).encode_to_vec()).status, 200);
    let stalled_before = cluster.metric("tidewrack_http_stalled_total");

    let mut deaf = rude.raw(&format!("GET {}", trace_path(1)), "");
    let upload = format!("content-type: {PROTOBUF}\r\ncontent-length: {}\r\n", 200 << 20);
    let mut mute = Vec::from_iter((0..20).map(|_| rude.raw("POST /v1/traces", &upload)));
    mute.extend((0..20).map(|_| rude.raw("POST /v1/search", "content-length: 100\r\n")));
    mute.extend((0..20).map(|_| rude.connect()));
    mute[40..].iter_mut().for_each(|raw| raw.send("GET /healthz HTTP/1.1\r\nunfinished: "));
    polite.save([span(1, 1, "served")]);
    assert_eq!(polite.count("served"), 1);

    eventually("all to be cut off", || {
        (cluster.metric("tidewrack_http_stalled_total") >= stalled_before + 61.0).then_some(())
    });
    mute.iter_mut().for_each(|raw| drop(raw.rest()));
    let cut = deaf.rest();
    assert!(cut.starts_with(b"HTTP/1.1 200") && !cut.ends_with(b"\r\n0\r\n\r\n"), "a cut reply looks whole");
    assert_eq!(rude.find(json!({"limit": 1})), [40]);
    assert_inside_limit(&cluster);
}

#[test]
fn all_that_a_request_held_is_free_once_its_client_leaves() {
    let cluster = node();
    let team = cluster.team();
    let spans = (1..=40).map(|number| protobuf_span(1, number, BytesValue(vec![number as u8; 1 << 20])));
    assert_eq!(team.export(PROTOBUF, "identity", protobuf_request(spans.collect()).encode_to_vec()).status, 200);
    let used = |name: &str| cluster.metric(&format!(r#"tidewrack_budget_used{{budget="{name}"}}"#));
    let budgets = || ["download_bytes", "ingest_places", "ingest_bytes", "scan_places", "search_bytes"].map(used);
    let stalled_before = cluster.metric("tidewrack_http_stalled_total");

    let download = team.raw(&format!("GET {}", trace_path(1)), "");
    let mut upload = team.raw("POST /v1/traces", &format!("content-type: {PROTOBUF}\r\ncontent-length: 900000\r\n"));
    upload.send([0; 1000]);
    // A download that is not read keeps its place for only a second.
    eventually("both to hold something", || budgets()[..3].iter().all(|&used| used > 0.0).then_some(()));
    drop((download, upload));
    let until_free = || eventually("all to be free", || (budgets() == [0.0; 5]).then_some(()));
    until_free();
    // So only a place that is free within that second was freed by the leaving. A slow try shows nothing.
    eventually("a place to be freed at once", || {
        let (sent, mut download) = (Instant::now(), team.raw(&format!("GET {}", trace_path(1)), ""));
        let is_early = || sent.elapsed() < Duration::from_secs(1);
        let had_a_place = download.status() == 200 && used("scan_places") > 0.0;
        drop(download);
        eventually("the place", || (used("scan_places") == 0.0).then_some(()));
        let was_freed = had_a_place && is_early();
        until_free();
        was_freed.then_some(())
    });
    assert_eq!(cluster.metric("tidewrack_http_stalled_total"), stalled_before, "it took a timeout");
}

#[test]
fn idle_connections_are_parked_and_still_work() {
    let cluster = node();
    let client = cluster.client("");
    let mut idle = Vec::from_iter((0..400).map(|_| client.connect()));
    for _ in 0..2 {
        for raw in &mut idle {
            raw.send("GET /healthz HTTP/1.1\r\n\r\n");
            assert_eq!(raw.status(), 200);
        }
        eventually("all to be parked", || (cluster.metric("tidewrack_http_parked") >= 400.0).then_some(()));
    }
}

#[test]
fn a_long_name_that_every_hit_repeats_is_refused_before_it_fills_memory() {
    let cluster = node();
    let team = cluster.team();
    let spans = document(&"-".repeat(400_000), (1..=4_000).map(|number| span(1, number, "short")));
    assert_eq!(team.export("application/json", "identity", spans.to_string()).status, 200);
    let search = json!({"limit": 4_000});
    // Beside other tests' floods the node may starve, and ask for a retry. Without them the first answer must be final.
    let retried = team.post("/v1/search", search.clone());
    let calm = crate::appetites::FLOODS.write().unwrap();
    let first = Reply::of(team.request(Method::POST, "/v1/search").json(&search));
    drop(calm);
    for reply in [retried, first] {
        assert_eq!((reply.status, reply.text().contains("--memory-limit")), (400, true), "{}", reply.text());
    }
    assert_eq!(team.find(json!({"limit": 2})), [4_000, 3_999]);
    assert_inside_limit(&cluster);
}

#[test]
fn more_marks_than_a_search_sends_at_once_all_apply() {
    const SPANS: u64 = 300_000;
    let cluster = node();
    let team = cluster.team();
    for (end, text) in [(1 << 30, "running"), (2 << 30, "finished")] {
        cluster.flush();
        let spans = (1..=SPANS).map(|number| Span { end_time_unix_nano: end, ..protobuf_text(1, number, text) });
        let request = protobuf_request(spans.collect()).encode_to_vec();
        eventually("room", || (team.export(PROTOBUF, "identity", request.clone()).status == 200).then_some(()));
    }
    assert_eq!([team.count(""), team.count("running"), team.count("finished")], [SPANS, 0, SPANS]);
    assert_eq!(team.find(json!({"limit": 2, "order": "oldest"})), [1, 2]);
    assert_inside_limit(&cluster);
}

/// Such text takes many times its size to index.
#[test]
fn many_teams_may_send_nothing_but_distinct_words_at_once() {
    let cluster = Cluster::start(&["--nodes", "1"]);
    let text: String = (1 << 16..10 << 16).map(|number| format!("{number:x} ")).collect();
    let body = Bytes::from(protobuf_request(vec![protobuf_text(1, 1, &text)]).encode_to_vec());
    let teams = Vec::from_iter((0..80).map(|_| cluster.team()));
    let statuses: Vec<_> = std::thread::scope(|scope| {
        let sending = teams.iter().map(|team| scope.spawn(|| all_at_once(team, 1, "identity", &body)[0].status));
        Vec::from_iter(sending).into_iter().map(|client| client.join().unwrap()).collect()
    });
    assert!(statuses.iter().all(|status| [200, 503].contains(status)), "{statuses:?}");
    eventually("room", || (teams[0].export(PROTOBUF, "identity", body.clone()).status == 200).then_some(()));
    cluster.flush();
    assert_eq!(teams[0].count("\"9fffe 9ffff\""), 1);
    assert_inside_limit(&cluster);
}
