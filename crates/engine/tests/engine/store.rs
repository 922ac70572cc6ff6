#![allow(clippy::single_range_in_vec_init)]

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory, path::Path};
use tidewrack_engine::{Class, Credentials, Engine, Limits, Reuse, Store, StoreConfig, StoreError, Upload};
use tidewrack_store::{Args, Fault, Faults, Server};

use crate::{
    MIB, content, limits,
    scripted::{Fate, Scripted},
    upload,
};

pub fn config(urls: Vec<String>, secret_key: &str) -> StoreConfig {
    let (access_key, secret_key, session_token) = ("tester".into(), secret_key.into(), Some("token".into()));
    StoreConfig {
        urls,
        credentials: Credentials::Keys { access_key, secret_key, session_token },
        region: "us-east-1".into(),
    }
}

async fn sorted_ids(store: &Store) -> Vec<u128> {
    let mut ids: Vec<u128> = store.list().try_collect().await.unwrap();
    ids.sort_unstable();
    ids
}

#[tokio::test]
async fn the_sample_of_version_1_opens_under_its_own_id_only() {
    const SAMPLE: &[u8] = include_bytes!("../samples/object-v1");
    let (backend, len) = (Arc::new(InMemory::new()), 8300);
    let engine = Engine::new(limits(), Store::new(vec![backend.clone()])).unwrap();
    for id in [1, 2] {
        upload(&engine, id, 1).await;
    }
    let paths: Vec<Path> = backend.list(None).map(|object| object.unwrap().location).collect().await;
    assert!(paths.contains(&Path::from("data/11/00000000000000000000000000000001")), "{paths:?}");
    for path in paths {
        backend.put(&path, SAMPLE.into()).await.unwrap();
    }
    let work = engine.work(1, Class::Search);
    assert_eq!(work.read(1, len, &[0..len], Reuse::Never).await.unwrap(), [content(1, len as usize)]);
    assert!(matches!(work.read(2, len, &[0..1], Reuse::Never).await, Err(StoreError::Corrupt(_))));
}

#[tokio::test(start_paused = true)]
async fn objects_spread_over_backends_and_a_broken_listing_resumes() {
    let backends = [Scripted::new(), Scripted::new()];
    let store = Store::new(backends.iter().map(|backend| backend.clone() as _).collect());
    let engine = Engine::new(limits(), store.clone()).unwrap();
    for id in 0..40 {
        upload(&engine, id, 10).await;
    }
    store.put_named("a", Bytes::new()).await.unwrap();
    for backend in &backends {
        assert!(backend.objects.list(None).count().await > 10);
        backend.next.lock().push_back(Fate::Fail);
    }
    store.delete(&[0, 1, 2, 99]).await.unwrap();
    assert_eq!(sorted_ids(&store).await, (3..40).collect::<Vec<_>>());
}

#[tokio::test(start_paused = true)]
async fn a_create_that_succeeds_but_reports_failure_is_ours() {
    let backend = Scripted::new();
    let store = Store::new(vec![backend.clone()]);
    backend.next.lock().push_back(Fate::Fail);
    assert_eq!(store.create_named("cluster", "ours".into()).await, Ok(true));
    assert_eq!(store.create_named("cluster", "theirs".into()).await, Ok(false));
    backend.next.lock().push_back(Fate::Damage);
    assert_eq!(store.get_named("cluster").await, Ok(Some("ours".into())));
    *backend.always.lock() = Some(Fate::Damage);
    assert!(matches!(store.get_named("cluster").await, Err(StoreError::Corrupt(_))));
    *backend.always.lock() = Some(Fate::Fail);
    assert!(matches!(store.get_named("cluster").await, Err(StoreError::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_meets_a_conflict_is_sent_again() {
    let backend = Scripted::new();
    let engine = Engine::new(limits(), Store::new(vec![backend.clone()])).unwrap();
    backend.next.lock().push_back(Fate::Conflict);
    upload(&engine, 1, 100).await;
    assert_eq!(engine.store().check(1, 100, 0..100).await, Ok(()));
}

#[tokio::test]
async fn a_store_under_a_longer_prefix_is_not_taken_for_part_of_this_one() {
    let (_folder, server, outer) = on_s3(Faults::default()).await;
    let inner = Store::s3(&config(vec![format!("{}/bucket/data", server.url())], "secret")).unwrap();
    upload(&Engine::new(limits(), inner).unwrap(), 1, 100).await;
    assert_eq!(sorted_ids(outer.store()).await, [0; 0]);
}

/// The object ends early, as if it were cut short. Until then its copy is sent in the parts that its length calls for.
#[tokio::test]
async fn a_copy_of_a_very_long_object_goes_in_few_enough_parts() {
    let (_source_folder, _source_server, source) = on_s3(Faults::default()).await;
    let (_folder, server, destination) = on_s3(Faults::default()).await;
    upload(&source, 1, 18 * MIB).await;
    assert!(source.store().copy_to(destination.store(), 1, 256 << 30).await.is_err());
    assert_eq!(requests(&server).await[1], 0, "18 MiB are less than one part of 10,000");
}

#[tokio::test(flavor = "multi_thread")]
async fn everything_works_over_s3_while_a_fifth_of_requests_fail() {
    let folder = tempfile::tempdir().unwrap();
    let keys =
        Args { access_key: Some("tester".into()), secret_key: Some("secret".into()), ..Args::local(folder.path()) };
    let server = Server::start(keys).await.unwrap();
    let urls = vec![format!("{}/one/some pre+fix", server.url()), format!("{}/two", server.url())];
    let store = Store::s3(&config(urls.clone(), "secret")).unwrap();
    let engine = Engine::new(Limits { inline: false, ..limits() }, store.clone()).unwrap();
    let work = engine.work(1, Class::Upkeep);
    let fail_with = vec![Fault::SlowDown, Fault::Cut, Fault::FalseError];
    server.set_faults(Faults { fail_rate: 0.2, fail_with, ..Faults::default() });
    for (id, len) in (0..).zip([0, 1, 8192, 5 * MIB, 5 * MIB + 1, 10 * MIB, 16 * MIB + 77]) {
        let bytes = upload(&engine, id, len).await;
        assert!(work.read(id, len as u64, &[0..len as u64], Reuse::Never).await.unwrap() == [bytes]);
    }
    store.delete(&[0, 1, 2]).await.unwrap();
    assert_eq!(sorted_ids(&store).await, [3, 4, 5, 6]);
    assert_eq!(work.read(2, 8192, &[0..1], Reuse::Never).await, Err(StoreError::Gone(2)));
    assert!(matches!(work.read(3, 9 << 20, &[8 << 20..9 << 20], Reuse::Never).await, Err(StoreError::Corrupt(_))));
    for name in ["ledger/1/b", "ledger/1/a", "ledger/10/a", "other"] {
        assert_eq!(store.create_named(name, name.into()).await, Ok(true));
    }
    store.delete_named("ledger/1/b").await.unwrap();
    assert_eq!(store.get_named("ledger/1/b").await, Ok(None));
    assert_eq!(store.list_named("ledger/1").await.unwrap(), ["ledger/1/a", "ledger/10/a"]);

    server.set_faults(Faults::default());
    let stranger = Engine::new(limits(), Store::s3(&config(urls, "wrong")).unwrap()).unwrap();
    assert!(stranger.store().get_named("other").await.is_err());
    let refused = stranger.work(1, Class::Search).read(3, 5 << 20, &[0..1], Reuse::Never).await;
    assert!(refused.unwrap_err().to_string().contains("403"));
}

/// An engine on a test store with these faults.
async fn on_s3(faults: Faults) -> (tempfile::TempDir, Server, Engine) {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(Args { faults, ..Args::local(folder.path()) }).await.unwrap();
    let store = Store::s3(&config(vec![format!("{}/bucket", server.url())], "secret")).unwrap();
    (folder, server, Engine::new(limits(), store).unwrap())
}

/// How many GETs the store has had.
async fn gets(server: &Server) -> u64 {
    requests(server).await[0]
}

/// How many reads and how many writes it has had.
async fn requests(server: &Server) -> [u64; 2] {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let stats = client.get(format!("{}/_stats", server.url())).send().await.unwrap().text().await.unwrap();
    [1, 3].map(|at| stats.split([':', ',']).nth(at).unwrap().parse().unwrap())
}

#[tokio::test]
async fn a_store_that_checks_checksums_gets_damaged_uploads_again_and_is_not_read_back() {
    let (_folder, server, engine) = on_s3(Faults { corrupt_rate: 0.5, ..Faults::default() }).await;
    let (store, lens) = (engine.store(), [1, 100, 9000, 70_000, 6 * MIB, 11 * MIB]);
    for (id, len) in (0..).zip(lens) {
        upload(&engine, id, len).await;
        store.put_named(&format!("put/{id}"), "bytes".into()).await.unwrap();
        assert_eq!(store.create_named(&format!("created/{id}"), "bytes".into()).await, Ok(true));
    }
    assert!(gets(&server).await <= 2, "only the two uploads in parts ask anything: whether they would be listed");
    for (id, len) in (0..).zip(lens) {
        assert_eq!(store.check(id, len as u64, 0..len as u64).await, Ok(()));
        for name in [format!("put/{id}"), format!("created/{id}")] {
            assert_eq!(store.get_named(&name).await, Ok(Some("bytes".into())));
        }
    }
}

#[tokio::test]
async fn no_write_succeeds_that_a_store_without_checksums_has_damaged() {
    let trusting = Faults { ignore_checksums: true, ..Faults::default() };
    let (_folder, server, engine) = on_s3(Faults { corrupt_rate: 1.0, ..trusting.clone() }).await;
    for (id, len) in [(1, 100), (2, 6 * MIB)] {
        let mut upload = engine.work(0, Class::Upkeep).upload(id);
        upload.write(content(id, len).into()).await.unwrap();
        assert!(upload.finish().await.unwrap_err().to_string().contains("damaged on its way"));
    }
    assert!(engine.store().put_named("put", "bytes".into()).await.is_err());
    assert!(engine.store().create_named("created", "bytes".into()).await.is_err());
    server.set_faults(trusting);
    upload(&engine, 3, 6 * MIB).await;
    assert_eq!(engine.store().create_named("created", "bytes".into()).await, Ok(true));
    assert_eq!(engine.store().get_named("created").await, Ok(Some("bytes".into())));
}

#[tokio::test]
async fn an_object_that_may_be_very_long_goes_in_few_enough_parts() {
    let (_folder, server, engine) = on_s3(Faults::default()).await;
    let (expected, work) = (256 << 30, engine.work(0, Class::Upkeep));
    let part = Upload::memory(expected) / 3;
    assert!(part as u64 * 9_000 > expected && Upload::memory(30 << 30) == Upload::MEMORY);
    let (mut upload, len) = (work.upload(1).expecting(expected), part + MIB);
    upload.write(content(1, len).into()).await.unwrap();
    assert_eq!(upload.finish().await, Ok(len as u64));
    assert!(requests(&server).await[1] <= 4, "two parts, with a start and an end");
    assert_eq!(engine.store().check(1, len as u64, 0..len as u64).await, Ok(()));
}

#[tokio::test]
async fn ranges_may_come_in_chunks_and_a_completion_may_be_slow() {
    let faults = Faults { chunked: true, complete_ms: "2500".parse().unwrap(), ..Faults::default() };
    let (_folder, _server, engine) = on_s3(faults).await;
    let (bytes, len, work) = (upload(&engine, 1, 6 * MIB).await, 6 * MIB as u64, engine.work(1, Class::Upkeep));
    assert!(work.read(1, len, &[0..len], Reuse::Never).await.unwrap() == [bytes]);
    engine.store().put_named("name", "bytes".into()).await.unwrap();
    assert_eq!(engine.store().get_named("name").await, Ok(Some("bytes".into())));
}

#[tokio::test]
async fn a_listing_that_takes_six_seconds_finishes() {
    let (_folder, _server, engine) = on_s3(Faults { list_ms: "6000".parse().unwrap(), ..Faults::default() }).await;
    upload(&engine, 1, 1).await;
    assert_eq!(sorted_ids(engine.store()).await, [1]);
}

#[tokio::test]
async fn a_store_that_asks_for_less_load_gets_few_retries() {
    let slow_down = Faults { fail_rate: 1.0, fail_with: vec![Fault::SlowDown], ..Faults::default() };
    let (_folder, server, engine) = on_s3(slow_down).await;
    let work = engine.work(1, Class::Search);
    let reads = futures::future::join_all((0..4).map(async |id| work.read(id, 10, &[0..1], Reuse::Never).await)).await;
    assert!(reads.iter().all(|read| matches!(read, Err(StoreError::Unavailable(_)))));
    let sent = gets(&server).await;
    println!("{sent} requests");
    assert!((4..=32).contains(&sent), "{sent}");
}

#[test]
fn bad_settings_are_named_and_the_secret_is_never_shown() {
    for url in ["127.0.0.1:1/bucket", "http://127.0.0.1:1", "ftp://127.0.0.1:1/bucket"] {
        assert!(Store::s3(&config(vec![url.into()], "secret")).err().unwrap().to_string().contains(url));
    }
    assert!(Store::s3(&config(vec!["http://127.0.0.1:1/bucket".into()], "")).is_err());
    assert!(!format!("{:?}", config(vec![], "hunter2")).contains("hunter2"));
}
