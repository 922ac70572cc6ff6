//! What uploads can leave in the bucket, or bring there later.

use futures::{StreamExt, stream};
use tidewrack_engine::{Class, Engine, Store, UploadListing};
use tidewrack_store::{Args, Faults, Server};

use crate::{
    MIB, content, limits,
    scripted::{Fate, Scripted},
    store::config,
};

/// Begins an upload in parts, and ends as a process that is killed does.
async fn abandon(engine: &Engine, id: u128) {
    let mut upload = engine.work(0, Class::Upkeep).upload(id);
    upload.write(content(id, 6 * MIB).into()).await.unwrap();
    std::mem::forget(upload);
}

#[tokio::test]
async fn a_stores_own_unfinished_uploads_are_listed_and_aborted() {
    let folder = tempfile::tempdir().unwrap();
    let (access_key, secret_key) = (Some("tester".into()), Some("secret".into()));
    let faults = Faults { fail_rate: 0.05, ..Faults::default() };
    let server = Server::start(Args { access_key, secret_key, faults, ..Args::local(folder.path()) }).await.unwrap();
    let open = |place: &str| {
        let store = Store::s3(&config(vec![format!("{}/{place}", server.url())], "secret")).unwrap();
        Engine::new(limits(), store).unwrap()
    };
    let engines = ["bucket", "bucket/a b+c", "bucket/a b+c/backup", "other"].map(open);
    for (id, engine) in (0..).zip(&engines) {
        abandon(engine, id).await;
    }
    for (id, store) in (0..).zip(engines.iter().map(Engine::store)) {
        let UploadListing { uploads, refusal } = store.unfinished().await.unwrap();
        assert!(refusal.is_none() && !uploads.is_empty() && uploads.iter().all(|upload| upload.object == id));
        for upload in uploads.iter().chain(&uploads) {
            store.abort(upload).await.unwrap();
        }
        assert_eq!(store.unfinished().await, Ok(UploadListing::default()));
    }
}

#[tokio::test]
async fn a_listing_of_uploads_goes_on_within_one_key() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(Args::local(folder.path())).await.unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let begin = async |_| {
        let url = format!("{}/bucket/data/11/{:032x}?uploads", server.url(), 1);
        client.post(url).send().await.unwrap().error_for_status().unwrap();
    };
    stream::iter(0..2_001).for_each_concurrent(8, begin).await;
    let store = Store::s3(&config(vec![format!("{}/bucket", server.url())], "secret")).unwrap();
    let uploads = store.unfinished().await.unwrap().uploads;
    assert_eq!((uploads.len(), std::collections::BTreeSet::from_iter(&uploads).len()), (2_001, 2_001));
}

#[tokio::test(start_paused = true)]
async fn an_object_may_return_if_it_was_sent_twice() {
    let backend = Scripted::new();
    let engine = Engine::new(limits(), Store::new(vec![backend.clone()])).unwrap();
    for (id, fate) in [(1, None), (2, Some(Fate::Fail))] {
        backend.next.lock().extend(fate);
        let mut upload = engine.work(0, Class::Upkeep).upload(id);
        upload.write(content(id, 100).into()).await.unwrap();
        assert_eq!(upload.finish_with_report().await.unwrap().may_return, fate.is_some());
    }
}
