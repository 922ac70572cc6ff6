//! Range reads from S3 over HTTP/1.1, plain or in TLS.
//!
//! A burst makes tens of thousands of these in a second, and through the general client they were most of its CPU.
//! This one derives the signing key once a second, writes a request with one system call, reads the reply straight into
//! its buffer, and keeps idle connections without a task or a buffer. See `journal/read-coalescing.md`.

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use aws_lc_rs::{digest, hmac};
use bytes::{Buf, BufMut, Bytes};
use chrono::{DateTime, Utc};
use object_store::path::Path;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Url;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{
    StoreConfig, StoreError,
    dial::{Connection, Dialer, socket},
    retry::Backoff,
};

/// S3 closes connections that have been idle for about 20 s.
const IDLE_LIMIT: Duration = Duration::from_secs(15);
/// Room for a reply's head, at first and at most.
const USUAL_HEAD: usize = 1024;
const LONGEST_HEAD: usize = 16 << 10;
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
    fn new(config: &StoreConfig, host: &str, now: DateTime<Utc>) -> Self {
        let time = now.format("%Y%m%dT%H%M%SZ").to_string();
        let scope = [&time[..8], &config.region, "s3", "aws4_request"];
        let secret = hmac::Key::new(hmac::HMAC_SHA256, format!("AWS4{}", config.secret_key).as_bytes());
        let derive = |key, part: &&str| hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&key, part.as_bytes()).as_ref());
        let (key, scope) = (scope.iter().fold(secret, derive), scope.join("/"));

        let mut signed = vec![("host", host), ("x-amz-content-sha256", "UNSIGNED-PAYLOAD"), ("x-amz-date", &time)];
        signed.extend(config.session_token.as_deref().map(|token| ("x-amz-security-token", token)));
        let lines = |end: &str| signed.iter().map(|(name, value)| format!("{name}:{value}{end}")).collect::<String>();
        let names = signed.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(";");
        let credential = format!("Credential={}/{scope}, SignedHeaders={names}", config.access_key);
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
    config: StoreConfig,
    /// As the `host` header has it.
    host: String,
    dialer: Dialer,
    backoff: Arc<Backoff>,
    /// The bucket and prefix, escaped, between slashes.
    folder: String,
    signer: Mutex<Arc<Signer>>,
    /// Longest idle first. There are never more than there were requests in flight.
    idle: Mutex<VecDeque<(Instant, Connection)>>,
}

/// A reply's head.
struct Head {
    status: u16,
    len: usize,
    body_len: Option<usize>,
    keep_alive: bool,
}

impl Head {
    fn parse(received: &[u8]) -> io::Result<Option<Head>> {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut reply = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(len) = reply.parse(received).map_err(io::Error::other)? else { return Ok(None) };
        let header = |name: &str| {
            let header = reply.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            str::from_utf8(header.value).ok()
        };
        let closing = header("connection").is_some_and(|value| value.eq_ignore_ascii_case("close"));
        Ok(Some(Head {
            status: reply.code.unwrap_or(0),
            len,
            body_len: header("content-length").and_then(|value| value.parse().ok()),
            keep_alive: reply.version == Some(1) && !closing,
        }))
    }
}

impl Client {
    pub fn new(
        config: &StoreConfig,
        url: &Url,
        bucket: &str,
        prefix: &Path,
        backoff: Arc<Backoff>,
    ) -> io::Result<Self> {
        let host = url.host_str().unwrap_or_default();
        let host = url.port().map_or_else(|| host.to_owned(), |port| format!("{host}:{port}"));
        let prefix = utf8_percent_encode(prefix.as_ref(), ESCAPED).to_string();
        let folder = format!("/{bucket}/{prefix}{}", if prefix.is_empty() { "" } else { "/" });
        let signer = Mutex::new(Arc::new(Signer::new(config, &host, Utc::now())));
        Ok(Self {
            config: config.clone(),
            host,
            dialer: Dialer::new(url)?,
            backoff,
            folder,
            signer,
            idle: Mutex::default(),
        })
    }

    fn signer(&self) -> Arc<Signer> {
        let (now, mut signer) = (Utc::now(), self.signer.lock());
        if signer.second != now.timestamp() {
            *signer = Arc::new(Signer::new(&self.config, &self.host, now));
        }
        signer.clone()
    }

    /// The connection used last, if the server has not closed it.
    fn reuse(&self) -> Option<Connection> {
        loop {
            let (since, connection) = self.idle.lock().pop_back()?;
            let is_quiet =
                || socket(&connection).try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
            if since.elapsed() < IDLE_LIMIT && is_quiet() {
                return Some(connection);
            }
        }
    }

    fn keep(&self, connection: Connection) {
        let mut idle = self.idle.lock();
        idle.push_back((Instant::now(), connection));
        let _closed_outside_the_lock = idle.pop_front_if(|(since, _)| since.elapsed() > IDLE_LIMIT);
        drop(idle);
    }

    /// One try at a range of an object. The reply is as long as the range, unless the object ends before it.
    pub async fn get(&self, id: u128, name: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        let (status, body) = self.exchange(name, &range).await.map_err(StoreError::failed)?;
        self.backoff.observe(status);
        match (status, body) {
            (200 | 206, body) => Ok(body),
            // Any other 404 is about the bucket, or comes from a proxy.
            (404, body) if error_code(&body) == Some("NoSuchKey") => Err(StoreError::Gone(id)),
            (416, _) => Err(StoreError::Corrupt(format!("object {id:032x} is shorter than it was written"))),
            (status, body) => {
                let code = error_code(&body).map(|code| format!(" ({code})")).unwrap_or_default();
                Err(StoreError::failed(io::Error::other(format!("a read got HTTP status {status}{code}"))))
            }
        }
    }

    async fn exchange(&self, name: &str, range: &Range<u64>) -> io::Result<(u16, Bytes)> {
        let mut connection = match self.reuse() {
            Some(connection) => connection,
            None => self.dialer.connect().await?,
        };
        connection.write_all(self.signer().request(&self.folder, name, range).as_bytes()).await?;
        connection.flush().await?;
        // The buffer is not needed for most of the wait.
        socket(&connection).readable().await?;
        let wanted = (range.end - range.start) as usize;
        let mut received = Vec::with_capacity(USUAL_HEAD + wanted);
        let head = loop {
            receive(&mut connection, &mut received, LONGEST_HEAD + wanted).await?;
            if let Some(head) = Head::parse(&received)? {
                break head;
            }
        };
        let Some(body_len) = head.body_len.filter(|len| *len <= wanted.max(LONGEST_HEAD)) else {
            return match head.status {
                200 | 206 => Err(io::Error::other("a reply has no length, or is longer than the range asked for")),
                // S3 sends its errors in chunks. What came with the head usually has the code.
                status => Ok((status, Bytes::from(received).slice(head.len..))),
            };
        };
        let end = head.len + body_len;
        received.reserve_exact(end.saturating_sub(received.len()));
        while received.len() < end {
            receive(&mut connection, &mut received, end + 1).await?;
        }
        // S3 asks for a new connection after an error of its own, which then reaches another of its servers.
        if head.keep_alive && head.status < 500 && received.len() == end {
            self.keep(connection);
        }
        let mut body = Bytes::from(received);
        body.advance(head.len);
        Ok((head.status, body))
    }
}

/// S3's name for an error, such as `ExpiredToken`, which is a 400 like many others.
fn error_code(body: &[u8]) -> Option<&str> {
    let (_, rest) = body.utf8_chunks().next()?.valid().split_once("<Code>")?;
    rest.split_once('<').map(|(code, _)| code).filter(|code| code.bytes().all(|byte| byte.is_ascii_alphanumeric()))
}

/// Reads more, up to `most` in all. A read that leaves room tells the runtime that the socket is drained.
async fn receive(connection: &mut Connection, received: &mut Vec<u8>, most: usize) -> io::Result<()> {
    let room = most.saturating_sub(received.len());
    match connection.read_buf(&mut received.limit(room)).await? {
        0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "a reply was cut short")),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// Reads from a server that gives this error as S3 does.
    async fn refused_with(status: u16, code: &str) -> StoreError {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = Url::parse(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let (access_key, secret_key, region) = ("a".into(), "s".into(), "eu-west-1".into());
        let config = StoreConfig { urls: Vec::new(), access_key, secret_key, session_token: None, region };
        let client = Client::new(&config, &url, "bucket", &Path::default(), Arc::default()).unwrap();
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
        tokio::join!(serve, client.get(7, "name", 0..1)).1.unwrap_err()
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
