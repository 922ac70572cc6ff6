//! Replies that S3, or a proxy before it, gives now and then, from a server that follows a script.

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use object_store::{ObjectStoreExt, memory::InMemory};
use parking_lot::Mutex;
use tidewrack_engine::{Credentials, Store, StoreConfig};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

use crate::scripted::{Fate, Scripted};

const STRAY: [&str; 3] = ["404 page not found", "", "<Error><Code>NoSuchBucket</Code></Error>"];
const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

/// A store whose requests get these replies in turn, and the number of those that are left.
async fn answering(replies: &[(u16, &[u8])]) -> (Store, impl Fn() -> usize + use<>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = vec![format!("http://{}/bucket", listener.local_addr().unwrap())];
    let script = Arc::new(Mutex::new(Vec::from_iter(replies.iter().rev().map(|&(code, body)| (code, body.to_vec())))));
    let left = script.clone();
    tokio::spawn(async move {
        loop {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            let (mut line, mut len) = (String::new(), 0);
            while stream.read_line(&mut line).await.unwrap() > 2 {
                len = line.strip_prefix("content-length:").map_or(len, |len| len.trim().parse().unwrap());
                line.clear();
            }
            stream.read_exact(&mut vec![0; len]).await.unwrap();
            // The last reply is given again to a request that was doubled for being slow.
            let (status, body) = {
                let mut script = script.lock();
                let reply = script.last().unwrap().clone();
                let rest = script.len().max(2) - 1;
                script.truncate(rest);
                reply
            };
            let head = format!("HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
            _ = stream.write_all(&[head.as_bytes(), &body].concat()).await;
        }
    });
    let config = StoreConfig { urls, credentials: Credentials::keys("a", "s"), region: "us-east-1".into() };
    (Store::s3(&config).unwrap(), move || left.lock().len() - 1)
}

/// A named object as the store keeps it.
async fn stored(name: &str, content: &'static str) -> bytes::Bytes {
    let objects = Arc::new(InMemory::new());
    Store::new(vec![objects.clone()]).put_named(name, content.into()).await.unwrap();
    objects.get(&format!("named/{name}").into()).await.unwrap().bytes().await.unwrap()
}

#[tokio::test]
async fn only_no_such_key_says_that_a_record_is_absent() {
    let record = stored("name", "content").await;
    for stray in STRAY {
        let (store, _) = answering(&[(404, stray.as_bytes()), (200, &record)]).await;
        assert_eq!(store.get_named("name").await, Ok(Some("content".into())), "{stray}");
        assert!(answering(&[(404, stray.as_bytes())]).await.0.ping("name", None).await.is_err(), "{stray}");
    }
    let (store, _) = answering(&[(404, NO_SUCH_KEY.as_bytes())]).await;
    assert_eq!((store.get_named("name").await, store.ping("name", None).await), (Ok(None), Ok(())));
}

/// With this code, a failure is soon given up.
#[tokio::test]
async fn of_a_failure_only_the_code_is_passed_on() {
    let error = "<Error><Key>named/name</Key><Code>NoSuchBucket</Code><Message>for the token zqx</Message></Error>";
    let failures = [(400, error.into()), (403, error.into()), (200, format!("<DeleteResult>{error}</DeleteResult>"))];
    let checks = failures.map(async |(status, body): (u16, String)| {
        let said = answering(&[(status, body.as_bytes())]).await.0.delete_named("name").await.unwrap_err().to_string();
        assert!(said.contains("NoSuchBucket") && !said.contains("zqx"), "{said}");
    });
    futures::future::join_all(checks).await;
}

#[tokio::test]
async fn no_404_ends_a_deletion() {
    let done = b"<DeleteResult><Deleted><Key>named/name</Key></Deleted></DeleteResult>";
    for stray in STRAY.into_iter().chain([NO_SUCH_KEY]) {
        let (store, left) = answering(&[(404, stray.as_bytes()), (500, b""), (200, done)]).await;
        assert_eq!((store.delete_named("name").await, left()), (Ok(()), 0), "{stray}");
    }
}

#[tokio::test]
async fn only_a_whole_listing_is_one() {
    let page = "<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">\
                <IsTruncated>false</IsTruncated><Contents><Key>named/name</Key><Size>4</Size>\
                <LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";
    for odd in [
        "<Error><Code>InternalError</Code></Error>",
        "<html><body>Back soon</body></html>",
        "<ListBucketResult><Name>bucket</Name>",
        "<ListBucketResult><Error><Code>InternalError</Code></Error></ListBucketResult>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "",
    ] {
        let (store, _) = answering(&[(200, odd.as_bytes()), (200, page.as_bytes())]).await;
        assert_eq!(store.list_named("").await, Ok(vec!["name".into()]), "{odd}");
    }
    let (store, _) = answering(&[(200, b"<ListBucketResult><KeyCount>0</KeyCount></ListBucketResult>")]).await;
    assert_eq!(store.list().try_collect().await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_listing_passes_over_keys_that_are_no_paths() {
    let entry = |key| {
        format!(
            "<Contents><Key>named/{key}</Key><Size>4</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
        )
    };
    let entries = ["/x", "a", "../x", "x&#x9;y", "b&amp;c", "./x"].map(entry).concat();
    let page = format!("<ListBucketResult><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>");
    let (store, _) = answering(&[(200, page.as_bytes())]).await;
    assert_eq!(store.list_named("").await, Ok(vec!["a".into(), "b&c".into()]));
}

#[tokio::test(start_paused = true)]
async fn a_record_is_read_once_however_slowly_it_flows_and_again_if_it_stops() {
    let backend = Scripted::new();
    let store = Store::new(vec![backend.clone()]);
    store.put_named("name", vec![7; 200].into()).await.unwrap();
    let [slow, stuck] = [500, 100_000].map(|millis| Fate::Trickle(Duration::from_millis(millis)));
    backend.next.lock().extend([stuck, slow]);
    *backend.always.lock() = Some(Fate::Fail);
    assert_eq!(store.get_named("name").await, Ok(Some(vec![7; 200].into())));
}
