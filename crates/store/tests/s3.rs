//! The store as a real S3 client sees it.
#![expect(clippy::unwrap_used, reason = "the helpers of tests fail by panicking too")]

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use object_store::{
    BackoffConfig, Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
    path::Path,
};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewrack_store::{Args, Fault, Faults, Server};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

fn keyed(dir: &TempDir) -> Args {
    Args { access_key: Some("access".into()), secret_key: Some("secret".into()), ..Args::local(dir.path()) }
}

fn client(server: &Server, access: &str, secret: &str, max_retries: usize) -> AmazonS3 {
    let backoff = BackoffConfig { max_backoff: Duration::from_millis(101), ..Default::default() };
    AmazonS3Builder::new()
        .with_endpoint(server.url())
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_access_key_id(access)
        .with_secret_access_key(secret)
        .with_retry(RetryConfig { max_retries, backoff, ..Default::default() })
        .build()
        .unwrap()
}

async fn start() -> (TempDir, Server, AmazonS3) {
    let dir = TempDir::new().unwrap();
    let server = Server::start(keyed(&dir)).await.unwrap();
    let s3 = client(&server, "access", "secret", 0);
    (dir, server, s3)
}

async fn read(s3: &AmazonS3, key: &str) -> object_store::Result<Bytes> {
    s3.get(&key.into()).await?.bytes().await
}

/// Sends one unsigned request, and returns the reply's status and body.
async fn raw(server: &Server, request_line: &str, headers: &str, body: &str) -> (u16, String) {
    let mut socket = TcpStream::connect(server.url().trim_start_matches("http://")).await.unwrap();
    let length = body.len();
    let request =
        format!("{request_line} HTTP/1.1\r\nconnection: close\r\ncontent-length: {length}\r\n{headers}\r\n{body}");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut reply = String::new();
    socket.read_to_string(&mut reply).await.unwrap();
    (reply[9..12].parse().unwrap(), reply.split_once("\r\n\r\n").unwrap().1.to_owned())
}

fn noise(len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    bytes.into()
}

#[tokio::test]
async fn objects_and_their_ranges_come_back_after_a_restart() {
    let (dir, server, s3) = start().await;
    let (path, bytes) = (Path::from("a b/é+&=/.x"), noise(1_300_000));
    s3.put(&path, bytes.clone().into()).await.unwrap();
    s3.put(&"empty".into(), "".into()).await.unwrap();
    assert!(Server::start(keyed(&dir)).await.is_err(), "two stores can't share a folder");
    drop((server, s3));
    let server = loop {
        // The old server's tasks end, and free the folder, as the runtime gets to them.
        if let Ok(server) = Server::start(keyed(&dir)).await {
            break server;
        }
        tokio::task::yield_now().await;
    };
    let s3 = client(&server, "access", "secret", 0);
    assert_eq!(s3.head(&path).await.unwrap().size, 1_300_000);
    assert_eq!(read(&s3, "empty").await.unwrap(), "");
    let get = async |range| s3.get_opts(&path, GetOptions::new().with_range(Some(range))).await?.bytes().await;
    assert_eq!(get(GetRange::Bounded(5..900_000)).await.unwrap(), bytes[5..900_000]);
    assert_eq!(get(GetRange::Bounded(1_299_990..2_000_000)).await.unwrap(), bytes[1_299_990..]);
    assert_eq!(get(GetRange::Offset(7)).await.unwrap(), bytes[7..]);
    assert_eq!(get(GetRange::Suffix(3)).await.unwrap(), bytes[1_299_997..]);
    assert_eq!(get(GetRange::Suffix(2_000_000)).await.unwrap(), bytes);
    assert!(get(GetRange::Offset(1_300_000)).await.unwrap_err().to_string().contains("416"));
    assert!(matches!(read(&s3, "absent").await, Err(Error::NotFound { .. })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_conditional_puts_have_one_winner() {
    let (_dir, _server, s3) = start().await;
    for round in 0..10 {
        let key = format!("race/{round}");
        let (path, mut mode) = (Path::from(key.as_str()), PutMode::Create);
        for _ in 0..2 {
            let puts = (0..8u8).map(|racer| s3.put_opts(&path, vec![racer].into(), mode.clone().into()));
            let results = (0..8u8).zip(join_all(puts).await);
            let winners: Vec<_> = results.filter_map(|(racer, put)| Some((racer, put.ok()?))).collect();
            let [(racer, put)] = &winners[..] else { panic!("{} winners", winners.len()) };
            assert_eq!(read(&s3, &key).await.unwrap(), [*racer][..]);
            mode = PutMode::Update(put.clone().into());
        }
        let late = s3.put_opts(&path, "late".into(), PutMode::Create.into()).await;
        assert!(matches!(late, Err(Error::AlreadyExists { .. })));
    }
}

#[tokio::test]
async fn a_multipart_upload_appears_only_when_it_is_complete_and_valid() {
    let (dir, _server, s3) = start().await;
    let bytes = noise(11 << 20);
    let upload = async |part_len: usize| {
        let mut upload = s3.put_multipart(&"large".into()).await.unwrap();
        let parts = bytes.chunks(part_len).map(|part| upload.put_part(bytes.slice_ref(part).into()));
        assert!(join_all(parts).await.iter().all(Result::is_ok));
        upload
    };
    let mut small = upload(4 << 20).await;
    assert!(small.complete().await.unwrap_err().to_string().contains("EntityTooSmall"));
    small.abort().await.unwrap();
    let mut good = upload(5 << 20).await;
    assert!(read(&s3, "large").await.is_err());
    good.complete().await.unwrap();
    assert_eq!(read(&s3, "large").await.unwrap(), bytes);
    assert_eq!(std::fs::read_dir(dir.path().join(".partial")).unwrap().count(), 0);
}

#[tokio::test]
async fn listing_and_deleting_go_past_one_page() {
    let (dir, _server, s3) = start().await;
    s3.put(&"other & <more>".into(), "".into()).await.unwrap();
    let keys: Vec<_> = (0..2100).map(|index| Path::from(format!("many/{}/{index:04}", index / 700))).collect();
    for key in &keys {
        std::fs::write(dir.path().join("bucket").join(key.as_ref().replace('/', "%2F")), "x").unwrap();
    }
    let names = |listed: stream::BoxStream<'static, object_store::Result<object_store::ObjectMeta>>| {
        listed.map_ok(|object| object.location).try_collect::<Vec<_>>()
    };
    assert_eq!(names(s3.list(Some(&"many".into()))).await.unwrap(), keys);
    assert_eq!(names(s3.list_with_offset(Some(&"many".into()), &keys[49])).await.unwrap(), keys[50..]);
    let top = s3.list_with_delimiter(Some(&"many".into())).await.unwrap();
    assert_eq!((top.common_prefixes, top.objects.len()), (["many/0", "many/1", "many/2"].map(Path::from).into(), 0));
    let doomed = stream::iter(keys.into_iter().chain(["absent".into()]).map(Ok)).boxed();
    assert_eq!(s3.delete_stream(doomed).try_collect::<Vec<_>>().await.unwrap().len(), 2101);
    assert_eq!(names(s3.list(None)).await.unwrap(), [Path::from("other & <more>")]);
}

#[tokio::test]
async fn signatures_are_checked_only_when_there_are_keys() {
    let (_dir, server, _) = start().await;
    for (access, secret, code) in [("other", "secret", "InvalidAccessKeyId"), ("access", "x", "SignatureDoesNotMatch")]
    {
        assert!(read(&client(&server, access, secret, 0), "key").await.unwrap_err().to_string().contains(code));
    }
    assert_eq!(raw(&server, "PUT /bucket/key", "", "text").await.0, 403);

    let dir = TempDir::new().unwrap();
    let open = Server::start(Args::local(dir.path())).await.unwrap();
    assert_eq!(raw(&open, "PUT /bucket/key", "", "text").await.0, 200);
    assert_eq!(read(&client(&open, "any", "key", 0), "key").await.unwrap(), "text");
}

#[tokio::test]
async fn bodies_are_verified_and_names_stay_inside_the_folder() {
    let dir = TempDir::new().unwrap();
    let server = Server::start(Args::local(dir.path().join("store"))).await.unwrap();
    let wrong_hash = format!("x-amz-content-sha256: {}\r\n", "0".repeat(64));
    assert_eq!(raw(&server, "PUT /bucket/key", &wrong_hash, "text").await.0, 400);
    let streaming = "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\n";
    assert_eq!(raw(&server, "PUT /bucket/key", streaming, "9\r\nte").await.0, 400);
    assert_eq!(raw(&server, "GET /bucket/key", "", "").await.0, 404);
    assert_eq!(
        raw(&server, "PUT /bucket/key", streaming, "2\r\nte\r\n2\r\nxt\r\n0\r\nname:value\r\n\r\n").await.0,
        200
    );
    assert_eq!(raw(&server, "PUT /bucket/key?tagging", "", "tags").await.0, 501);
    assert_eq!(raw(&server, "GET /bucket/key", "", "").await, (200, "text".into()));

    assert_eq!(raw(&server, "PUT /../key", "", "").await.0, 400);
    assert_eq!(raw(&server, "PUT /bucket/../../key", "", "").await.0, 200);
    assert_eq!(raw(&server, "PUT /bucket/key?uploadId=..&partNumber=1", "", "").await.0, 404);
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn each_fault_fails_the_request_and_only_some_let_it_take_effect() {
    let (_dir, server, s3) = start().await;
    s3.put(&"old".into(), noise(10_000).into()).await.unwrap();
    for (fault, saved) in
        [(Fault::SlowDown, false), (Fault::Stall, false), (Fault::Cut, true), (Fault::FalseError, true)]
    {
        let key = format!("{fault:?}");
        let path = Path::from(key.as_str());
        server.set_faults(Faults { fail_rate: 1.0, fail_with: vec![fault], ..Faults::default() });
        let old = Path::from("old");
        let (put, get) = tokio::join!(s3.put(&path, "new".into()), s3.get(&old));
        assert!(put.is_err());
        assert_eq!(get.is_ok(), fault == Fault::Cut, "only a cut reply starts well");
        assert!(async { get?.bytes().await }.await.is_err());
        server.set_faults(Faults::default());
        assert_eq!(read(&s3, &key).await.is_ok(), saved, "{fault:?}");
    }
}

#[tokio::test]
async fn only_the_stats_of_a_store_with_a_key_are_open_to_all() {
    let (_dir, server, s3) = start().await;
    for headers in ["", "authorization: Bearer \r\n", "authorization: Bearer access\r\n"] {
        assert_eq!(raw(&server, "PUT /_faults", headers, r#"{"outage": true}"#).await.0, 403);
        assert_eq!(raw(&server, "GET /_faults", headers, "").await.0, 403);
        assert_eq!(raw(&server, "GET /_stats", headers, "").await.0, 200);
    }
    s3.put(&"key".into(), "text".into()).await.unwrap();
}

#[tokio::test]
async fn faults_change_while_it_runs_and_failed_requests_are_counted() {
    let (_dir, server, s3) = start().await;
    let control = async |line, body: Value| {
        let (status, reply) = raw(&server, line, "authorization: Bearer secret\r\n", &body.to_string()).await;
        (status == 200).then(|| serde_json::from_str::<Value>(&reply).unwrap())
    };
    s3.put(&"key".into(), "text".into()).await.unwrap();
    assert_eq!(read(&s3, "key").await.unwrap(), "text");
    control("PUT /_faults", json!({"outage": true, "latency_ms": "1-2"})).await.unwrap();
    assert!(read(&s3, "key").await.is_err() && s3.put(&"key".into(), "lost".into()).await.is_err());
    let stats = json!({"get": 2, "put": 2, "bytes_read": 4, "bytes_written": 4, "throttled": 0});
    assert_eq!(control("GET /_stats", json!({})).await, Some(stats));
    for bad in [json!({"fail_rate": 2}), json!({"latency_ms": "9-1"}), json!({"latency": "5"})] {
        assert_eq!(control("PUT /_faults", bad).await, None);
    }
    let now = control("PUT /_faults", json!({"outage": false, "fail_rate": 0.25, "fail_with": ["slow-down"]})).await;
    assert_eq!(now.unwrap()["latency_ms"], "1-2");
    let reads = stream::iter(0..1000).map(|_| read(&s3, "key")).buffered(50).collect::<Vec<_>>().await;
    assert!((200..300).contains(&reads.iter().filter(|read| read.is_err()).count()));
    assert_eq!(read(&client(&server, "access", "secret", 20), "key").await.unwrap(), "text");
}

#[tokio::test]
async fn like_s3_it_closes_a_connection_after_a_refusal_and_after_a_hundred_requests() {
    let (_dir, server, _) = start().await;
    let replies_to_many = async |faults| {
        server.set_faults(faults);
        let mut socket = TcpStream::connect(server.url().trim_start_matches("http://")).await.unwrap();
        let request = "GET /bucket/key HTTP/1.1\r\n\r\n";
        let requests = request.repeat(100) + "GET /bucket/key HTTP/1.1\r\nconnection: close\r\n\r\n";
        socket.write_all(requests.as_bytes()).await.unwrap();
        let mut replies = String::new();
        socket.read_to_string(&mut replies).await.unwrap();
        replies.matches("HTTP/1.1 ").count()
    };
    let refusing = Faults { fail_rate: 1.0, fail_with: vec![Fault::SlowDown], ..Faults::default() };
    assert_eq!(replies_to_many(refusing.clone()).await, 101);
    assert_eq!(replies_to_many(Faults { like_s3: true, ..refusing }).await, 1);
    assert_eq!(replies_to_many(Faults { like_s3: true, ..Faults::default() }).await, 100);
}
