//! Range reads from S3 over HTTP/1.1, plain or in TLS.
//!
//! A burst makes tens of thousands of these in a second, and through the general client they were most of its CPU.
//! This one derives the signing key once a second, writes a request with one system call, reads the reply straight into
//! its buffer, and keeps idle connections without a task or a buffer. See `journal/read-coalescing.md`.

use std::{io, ops::Range, sync::Arc, time::Duration};

use aws_lc_rs::{digest, hmac};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use object_store::{
    aws::{AwsCredential, AwsCredentialProvider},
    path::Path,
};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Url;
use tokio::io::AsyncWriteExt;

use super::{
    SLOW_DOWN, StoreError,
    connections::Connections,
    dial::{Connection, Dialer, queuing, round_trips, socket},
    reply::{self, Reply},
    retry::Backoff,
    s3::within_amazon,
};

/// How long a connection is kept idle. Amazon closes one after about 20 s, and a firewall may forget one after a minute.
const IDLE_LIMITS: (Duration, Duration) = (Duration::from_secs(15), Duration::from_secs(45));
/// What a signed path escapes.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');

/// What all requests signed in one second have in common.
struct Signer {
    second: i64,
    key: hmac::Key,
    /// The canonical request after its path.
    canonical: String,
    /// The string to sign before the request's hash.
    to_sign: String,
    /// The headers, up to the signature itself.
    headers: String,
}

impl Signer {
    fn new(keys: &AwsCredential, region: &str, host: &str, now: DateTime<Utc>) -> Self {
        let time = now.format("%Y%m%dT%H%M%SZ").to_string();
        let scope = [&time[..8], region, "s3", "aws4_request"];
        let secret = hmac::Key::new(hmac::HMAC_SHA256, format!("AWS4{}", keys.secret_key).as_bytes());
        let derive = |key, part: &&str| hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&key, part.as_bytes()).as_ref());
        let (key, scope) = (scope.iter().fold(secret, derive), scope.join("/"));

        let mut signed = vec![("host", host), ("x-amz-content-sha256", "UNSIGNED-PAYLOAD"), ("x-amz-date", &time)];
        signed.extend(keys.token.as_deref().map(|token| ("x-amz-security-token", token)));
        let lines = |end: &str| signed.iter().map(|(name, value)| format!("{name}:{value}{end}")).collect::<String>();
        let names = signed.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(";");
        let credential = format!("Credential={}/{scope}, SignedHeaders={names}", keys.key_id);
        Self {
            second: now.timestamp(),
            key,
            canonical: format!("\n\n{}\n{names}\nUNSIGNED-PAYLOAD", lines("\n")),
            to_sign: format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n"),
            headers: format!("{}authorization:AWS4-HMAC-SHA256 {credential}, Signature=", lines("\r\n")),
        }
    }

    fn request(&self, folder: &str, name: &str, range: &Range<u64>) -> String {
        let canonical = ["GET\n", folder, name, &self.canonical].concat();
        let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
        let signature = hex::encode(hmac::sign(&self.key, [&*self.to_sign, &hash].concat().as_bytes()));
        let range = format!("\r\nrange:bytes={}-{}\r\n\r\n", range.start, range.end - 1);
        ["GET ", folder, name, " HTTP/1.1\r\n", &self.headers, &signature, &range].concat()
    }
}

pub(super) struct Client {
    /// The general client's, so that both use the same keys if those change.
    keys: AwsCredentialProvider,
    region: String,
    /// As the `host` header has it.
    host: String,
    pub connections: Arc<Connections>,
    backoff: Arc<Backoff>,
    /// The bucket and prefix, escaped, between slashes.
    folder: String,
    signer: Mutex<Option<Arc<Signer>>>,
}

impl Client {
    pub fn new(
        keys: AwsCredentialProvider,
        region: &str,
        url: &Url,
        bucket: &str,
        prefix: &Path,
        backoff: Arc<Backoff>,
    ) -> io::Result<Self> {
        let host = url.host_str().unwrap_or_default();
        let idle_limit = if within_amazon(host).is_some() { IDLE_LIMITS.0 } else { IDLE_LIMITS.1 };
        let host = url.port().map_or_else(|| host.to_owned(), |port| format!("{host}:{port}"));
        let prefix = utf8_percent_encode(prefix.as_ref(), ESCAPED).to_string();
        let folder = format!("/{bucket}/{prefix}{}", if prefix.is_empty() { "" } else { "/" });
        let (region, connections) = (region.to_owned(), Connections::new(Dialer::new(url)?, idle_limit));
        Ok(Self { keys, region, host, connections, backoff, folder, signer: Mutex::default() })
    }

    async fn signer(&self) -> io::Result<Arc<Signer>> {
        let second = Utc::now().timestamp();
        if let Some(signer) = self.signer.lock().as_ref().filter(|signer| signer.second == second) {
            return Ok(signer.clone());
        }
        let keys = self.keys.get_credential().await?;
        let signer = Arc::new(Signer::new(&keys, &self.region, &self.host, Utc::now()));
        Ok(self.signer.lock().insert(signer).clone())
    }

    #[cfg(test)]
    pub async fn scope(&self) -> String {
        self.signer().await.unwrap().to_sign.clone()
    }

    /// One try at a range of an object. The reply is as long as the range, unless the object ends before it.
    /// With it comes how long packets queue on the way. It calls `sending` once it has a connection.
    pub async fn get(
        &self,
        (id, name): (u128, &str),
        range: Range<u64>,
        sending: impl FnOnce(),
    ) -> Result<(Bytes, Duration), StoreError> {
        let connection = self.connections.take().await.map_err(StoreError::failed)?;
        sending();
        let (status, body, queued) = self.exchange(connection, name, &range).await.map_err(StoreError::failed)?;
        self.backoff.observe(status);
        match (status, body) {
            (200 | 206, body) => Ok((body, queued)),
            // Any other 404 is about the bucket, or comes from a proxy.
            (404, body) if error_code(&body) == Some("NoSuchKey") => Err(StoreError::Gone(id)),
            (416, _) => Err(StoreError::Corrupt(format!("object {id:032x} is shorter than it was written"))),
            (status, body) => {
                let code = if asks_for_less(status, &body) { Some(SLOW_DOWN) } else { error_code(&body) };
                let code = code.map(|code| format!(" ({code})")).unwrap_or_default();
                Err(StoreError::failed(io::Error::other(format!("a read got HTTP status {status}{code}"))))
            }
        }
    }

    async fn exchange(
        &self,
        mut connection: Connection,
        name: &str,
        range: &Range<u64>,
    ) -> io::Result<(u16, Bytes, Duration)> {
        let request = self.signer().await?.request(&self.folder, name, range);
        let before = round_trips(&connection);
        connection.write_all(request.as_bytes()).await?;
        drop(request);
        connection.flush().await?;
        // The buffer is not needed for most of the wait.
        socket(&connection).readable().await?;
        let Reply { status, body, reusable } = reply::read(&mut connection, (range.end - range.start) as usize).await?;
        let queued = queuing(&connection, before);
        // S3 asks for a new connection after an error of its own, which then reaches another of its servers. Its limit on
        // reads is the same on all of them.
        if reusable && (status < 500 || asks_for_less(status, &body)) {
            self.connections.keep(connection);
        }
        Ok((status, body, queued))
    }
}

/// Some stores say it with a 429, and a proxy has no code for it. MinIO's code is `SlowDownRead`.
fn asks_for_less(status: u16, body: &[u8]) -> bool {
    status == 429 || (status == 503 && error_code(body).is_none_or(|code| code.starts_with(SLOW_DOWN)))
}

/// S3's name for an error, such as `ExpiredToken`, which is a 400 like many others.
pub(super) fn error_code(body: &[u8]) -> Option<&str> {
    let (_, rest) = body.utf8_chunks().next()?.valid().split_once("<Code>")?;
    rest.split_once('<').map(|(code, _)| code).filter(|code| code.bytes().all(|byte| byte.is_ascii_alphanumeric()))
}

#[cfg(test)]
mod tests {
    use object_store::{CredentialProvider, StaticCredentialProvider};
    use tidewrack_store::{Args, Server};
    use tokio::{io::AsyncReadExt, net::TcpListener};

    use super::*;

    fn client(keys: AwsCredentialProvider, url: &Url) -> Client {
        Client::new(keys, "eu-west-1", url, "bucket", &Path::default(), Arc::default()).unwrap()
    }

    /// Gives expired keys once, and then good ones.
    #[derive(Debug)]
    struct Renewing(Mutex<&'static str>);

    #[async_trait::async_trait]
    impl CredentialProvider for Renewing {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            let key_id = std::mem::replace(&mut *self.0.lock(), "new").into();
            Ok(Arc::new(AwsCredential { key_id, secret_key: "secret".into(), token: Some("token".into()) }))
        }
    }

    #[tokio::test]
    async fn renewed_keys_are_used_within_a_second() {
        let folder = tempfile::tempdir().unwrap();
        let args =
            Args { access_key: Some("new".into()), secret_key: Some("secret".into()), ..Args::local(folder.path()) };
        let server = Server::start(args).await.unwrap();
        let client = client(Arc::new(Renewing("old".into())), &server.url().parse().unwrap());
        assert!(client.get((7, "name"), 0..1, || ()).await.unwrap_err().to_string().contains("InvalidAccessKeyId"));
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(client.get((7, "name"), 0..1, || ()).await, Err(StoreError::Gone(7)));
    }

    /// Reads from a server that gives this error as S3 does.
    async fn refused_with(status: u16, code: &str) -> StoreError {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = Url::parse(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let keys = AwsCredential { key_id: "a".into(), secret_key: "s".into(), token: None };
        let client = client(Arc::new(StaticCredentialProvider::new(keys)), &url);
        let body = format!("<Error><Code>{code}</Code></Error>");
        let reply = format!(
            "HTTP/1.1 {status} No\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n",
            body.len()
        );
        let serve = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.write_all(reply.as_bytes()).await.unwrap();
            stream
        };
        tokio::join!(serve, client.get((7, "name"), 0..1, || ())).1.unwrap_err()
    }

    #[tokio::test]
    async fn connections_are_opened_ahead_replaced_when_closed_and_kept_after_a_slow_down() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = Url::parse(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let keys = AwsCredential { key_id: "a".into(), secret_key: "s".into(), token: None };
        let client = client(Arc::new(StaticCredentialProvider::new(keys)), &url);
        client.connections.tend(1).await;
        drop(listener.accept().await.unwrap());
        let mut stream = loop {
            client.connections.tend(1).await;
            if let Ok(accepted) = tokio::time::timeout(Duration::from_millis(10), listener.accept()).await {
                break accepted.unwrap().0;
            }
        };
        drop(listener);
        for _ in 0..2 {
            let serve = async {
                assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
                stream.write_all(b"HTTP/1.1 503 No\r\ncontent-length: 21\r\n\r\n<Code>SlowDown</Code>").await.unwrap();
            };
            assert!(
                tokio::join!(serve, client.get((7, "name"), 0..1, || ()))
                    .1
                    .unwrap_err()
                    .to_string()
                    .contains(SLOW_DOWN)
            );
        }
    }

    #[tokio::test]
    async fn a_refusal_is_named_and_only_a_missing_object_is_gone() {
        assert_eq!(refused_with(404, "NoSuchKey").await, StoreError::Gone(7));
        for (status, code) in [(404, "NoSuchBucket"), (404, ""), (400, "ExpiredToken")] {
            let error = refused_with(status, code).await;
            assert!(matches!(&error, StoreError::Unavailable(cause) if cause.contains(code)), "{error}");
        }
    }
}
