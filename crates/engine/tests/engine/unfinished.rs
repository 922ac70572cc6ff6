//! What uploads can leave in the bucket, or bring there later.

use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewrack_engine::{Class, Engine, Store, UploadListing};
use tidewrack_store::{Args, Faults, Server};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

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

/// The URL of a proxy that lets `edit` change the target of each GET.
async fn proxy(server: &Server, edit: impl Fn(&str) -> String + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, address) = (format!("http://{}", listener.local_addr().unwrap()), server.url().replace("http://", ""));
    tokio::spawn(async move {
        loop {
            let (mut requests, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let (mut replies, mut to_server) = TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut replies, &mut to_client).await });
            let edit = edit.clone();
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(len @ 1..) = requests.read(&mut buffer).await {
                    let get =
                        str::from_utf8(&buffer[..len]).ok().and_then(|it| it.strip_prefix("GET ")?.split_once(' '));
                    let edited = get.map(|(target, rest)| format!("GET {} {rest}", edit(target)));
                    _ = to_server.write_all(edited.as_ref().map_or(&buffer[..len], String::as_bytes)).await;
                }
            });
        }
    });
    url
}

/// MinIO lists an upload under its whole key. Until it restarts, it also does if it is asked without a prefix.
#[tokio::test]
async fn an_upload_is_found_though_the_store_lists_it_only_under_its_whole_key() {
    for place in ["bucket/prod", "bucket"] {
        let (folder, has_restarted) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(false)));
        let (server, has_forgotten) = (Server::start(Args::local(folder.path())).await.unwrap(), has_restarted.clone());
        let as_minio = move |target: &str| {
            let url = reqwest::Url::parse(&format!("http://store{target}")).unwrap();
            let value = |name| url.query_pairs().find(|(key, _)| key == name).map(|(_, value)| value.into_owned());
            let prefix = value("prefix").unwrap_or_default();
            let is_told = if prefix.is_empty() { !*has_forgotten.lock() } else { prefix.len() > 32 };
            if value("uploads").is_none() || is_told { target.into() } else { "/bucket?uploads&prefix=none".into() }
        };
        let open = |url: &str| Store::s3(&config(vec![format!("{url}/{place}")], "secret")).unwrap();
        let engine = Engine::new(limits(), open(&proxy(&server, as_minio).await)).unwrap();
        crate::upload(&engine, 1, 6 * MIB).await;
        abandon(&engine, 2).await;
        *has_restarted.lock() = true;
        let uploads = engine.store().unfinished().await.unwrap().uploads;
        assert_eq!(Vec::from_iter(uploads.iter().map(|upload| upload.object)), [2], "{place}");
        engine.store().abort(&uploads[0]).await.unwrap();
        assert_eq!(open(&server.url()).unfinished().await, Ok(UploadListing::default()));
    }
}

#[tokio::test]
async fn what_is_no_note_of_an_upload_is_not_read() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start(Args::local(folder.path())).await.unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let (film, note) = (format!("{:032x}.mp4", 1), format!("{:032x}-{:016x}", 1, 2));
    for under in ["uploads", "tidewrack-uploads"] {
        for (name, len) in [(&film, 1), (&format!("{note}.mp4"), 1), (&format!("old/{note}"), 1), (&note, MIB)] {
            let put = client.put(format!("{}/bucket/{under}/{name}", server.url())).body(vec![0; len]);
            put.send().await.unwrap().error_for_status().unwrap();
        }
    }
    let asked = Arc::new(Mutex::new(Vec::new()));
    let record = {
        let asked = asked.clone();
        move |target: &str| {
            asked.lock().push(target.to_owned());
            target.to_owned()
        }
    };
    let store = Store::s3(&config(vec![format!("{}/bucket", proxy(&server, record).await)], "secret")).unwrap();
    assert_eq!(store.unfinished().await, Ok(UploadListing::default()));
    let asked = asked.lock();
    let is_own_listing = |target: &String| target.contains('?') && !target.contains("prefix=uploads");
    assert!(!asked.is_empty() && asked.iter().all(is_own_listing), "{asked:?}");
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

#[tokio::test]
#[should_panic(expected = "bug 386")]
async fn an_upload_is_found_though_the_permission_to_list_it_is_taken_away() {
    let (folder, is_denied) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(false)));
    let (server, denies) = (Server::start(Args::local(folder.path())).await.unwrap(), is_denied.clone());
    let hide = move |target: &str| match target.contains("?uploads") && *denies.lock() {
        true => "/bucket?uploads&prefix=none".into(),
        false => target.into(),
    };
    let store = Store::s3(&config(vec![format!("{}/bucket", proxy(&server, hide).await)], "secret")).unwrap();
    let engine = Engine::new(limits(), store).unwrap();
    abandon(&engine, 1).await;
    assert!(!engine.store().unfinished().await.unwrap().uploads.is_empty());
    *is_denied.lock() = true;
    assert!(!engine.store().unfinished().await.unwrap().uploads.is_empty(), "bug 386: it has left no note");
}
