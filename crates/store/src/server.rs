//! Accepts connections, routes requests, and plays out each one's delay and fault.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Context;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    HeaderMap, Method, Request, StatusCode,
    body::{Frame, Incoming},
    header::{CONNECTION, CONTENT_LENGTH, CONTENT_TYPE},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Notify,
    task::{JoinHandle, JoinSet},
    time::{Instant, sleep, sleep_until},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use crate::{
    Args, amazon,
    error::{Error, Result},
    faults::{Call, Fate, Fault, Faults, STALL},
    files::Files,
    limit::Partitions,
    read::{self, Contents},
    request::{Head, Payload, Reply, reply, with_header},
    signature::Account,
    tls,
    write::{Change, copy},
    xml,
};

/// A cold cluster opens thousands of connections at once, and one that is dropped from the queue waits a second.
const BACKLOG: u32 = 65_535;
/// The part of its open files that connections may take. Past that, each new one ends the oldest, once that has no request.
const FOR_CONNECTIONS: f64 = 0.85;
/// Query parameters that leave a request about the object itself. Any other names a part of S3 that is not served.
const OBJECT_PARAMETERS: [&str; 5] = ["x-id", "uploads", "uploadId", "partNumber", "versionId"];

/// A running store. Dropping it closes its port and its connections.
pub struct Server {
    address: SocketAddr,
    store: Arc<Store>,
    accepting: JoinHandle<()>,
}

struct Store {
    files: Arc<Files>,
    contents: Contents,
    account: Option<Account>,
    tls: Option<TlsAcceptor>,
    faults: Mutex<(Faults, fastrand::Rng)>,
    partitions: Mutex<Partitions>,
    stats: Stats,
    /// Tells the oldest connection to end.
    crowded: Notify,
}

#[derive(Default, Serialize)]
struct Stats {
    get: AtomicU64,
    put: AtomicU64,
    bytes_read: AtomicU64,
    bytes_written: AtomicU64,
    /// The reads that were over the limit.
    throttled: AtomicU64,
}

impl Server {
    /// Opens the folder and starts serving in the background.
    pub async fn start(args: Args) -> anyhow::Result<Server> {
        Server::start_with(args, Contents::new()).await
    }

    /// The same, but the bytes of some objects are computed.
    pub async fn start_with(args: Args, contents: Contents) -> anyhow::Result<Server> {
        let files = Files::open(&args.dir).with_context(|| format!("can't use the folder {}", args.dir.display()))?;
        let listener = listen(args.listen).with_context(|| format!("can't listen on {}", args.listen))?;
        make_room_for_connections();
        let store = Arc::new(Store {
            files: Arc::new(files),
            contents,
            account: args.access_key.zip(args.secret_key).map(|(access, secret)| Account::new(access, secret)),
            tls: args.tls.as_deref().map(tls::acceptor).transpose()?,
            faults: Mutex::new((args.faults, fastrand::Rng::with_seed(args.seed))),
            partitions: Mutex::default(),
            stats: Stats::default(),
            crowded: Notify::new(),
        });
        Ok(Server { address: listener.local_addr()?, accepting: tokio::spawn(accept(listener, store.clone())), store })
    }

    /// Its endpoint, without a bucket.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Changes what it injects from the next request on.
    pub fn set_faults(&self, faults: Faults) {
        self.store.faults.lock().0 = faults;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.accepting.abort();
    }
}

fn make_room_for_connections() {
    let allowed = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: allowed, maximum: allowed }) {
        tracing::warn!(%error, "can't raise the limit on open files, which caps the number of connections");
    }
    // Linux stalls a process each time it doubles its table of files. Using one high number does that now.
    _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), allowed.unwrap_or(u64::MAX).min(16_384) as i32 - 1);
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn accept(listener: TcpListener, store: Arc<Store>) {
    let mut connections = JoinSet::new();
    let most = FOR_CONNECTIONS * getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as f64;
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() as f64 > most {
            store.crowded.notify_one();
        }
        match listener.accept().await {
            Ok((socket, _)) => _ = connections.spawn(store.clone().converse(socket)),
            Err(error) => {
                tracing::warn!(%error, "can't accept a connection");
                sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

impl Store {
    /// Serves one connection until it ends.
    async fn converse(self: Arc<Self>, socket: TcpStream) -> anyhow::Result<()> {
        let (like_s3, round_trip) = {
            let (faults, _) = &*self.faults.lock();
            (faults.like_s3, faults.round_trip() + amazon::ROUND_TRIP * u32::from(faults.like_s3))
        };
        let (mut first, mut http, requests) = ([0], http1::Builder::new(), AtomicU32::new(0));
        if !round_trip.is_zero() {
            sleep(round_trip).await;
        }
        let stream = match &self.tls {
            Some(tls) if socket.peek(&mut first).await? == 1 && first == [tls::HANDSHAKE] => {
                sleep(round_trip).await;
                Either::Left(Box::new(tls.accept(socket).await?))
            }
            _ => Either::Right(socket),
        };
        if like_s3 {
            http.timer(TokioTimer::new()).header_read_timeout(amazon::IDLE_LIMIT);
        }
        let serve = |request| {
            let (store, number) = (self.clone(), requests.fetch_add(1, Relaxed) + 1);
            async move {
                let reply = store.serve(request).await?;
                let is_last = number >= amazon::MOST_REQUESTS || reply.status().is_server_error();
                io::Result::Ok(if like_s3 && is_last { with_header(reply, CONNECTION, "close") } else { reply })
            }
        };
        let mut connection = std::pin::pin!(http.serve_connection(TokioIo::new(stream), service_fn(serve)));
        tokio::select! {
            ended = &mut connection => return Ok(ended?),
            () = self.crowded.notified() => connection.as_mut().graceful_shutdown(),
        }
        Ok(connection.await?)
    }

    /// An error closes the connection without a reply.
    async fn serve(self: Arc<Self>, request: Request<Incoming>) -> io::Result<Reply> {
        let (parts, body) = request.into_parts();
        let head = Head::new(parts);
        if head.parts.uri.path().starts_with("/_") {
            return Ok(self.control(&head, body).await.unwrap_or_else(refusal));
        }
        let reads = matches!(head.parts.method, Method::GET | Method::HEAD);
        (if reads { &self.stats.get } else { &self.stats.put }).fetch_add(1, Relaxed);
        let (mut fate, limit) = {
            let (faults, random) = &mut *self.faults.lock();
            (faults.draw(reads, random), (faults.reads_a_second(), faults.partition_prefix))
        };
        if reads && limit.0 > 0 && !self.partitions.lock().takes(head.parts.uri.path(), limit, Instant::now()) {
            self.stats.throttled.fetch_add(1, Relaxed);
            fate.fault = Some(Fault::SlowDown);
        }
        // A write takes effect midway, so that others can see it before its own client hears of it.
        let (due, mut before) = (Instant::now() + fate.delay, if reads { fate.delay } else { fate.delay / 2 });
        if reads && !self.contents.is_empty() {
            // Making an object's bytes must not add to the delay.
            before = Duration::ZERO;
        }
        if !before.is_zero() {
            sleep(before).await;
        }
        let answer = if fate.outage || matches!(fate.fault, Some(Fault::SlowDown | Fault::Stall)) {
            Payload::new(&head, body).discard().await;
            refusal(if fate.outage { Error::OUTAGE } else { Error::SLOW_DOWN })
        } else {
            let reply = self.route(&head, body, &fate).await;
            reply.and_then(|reply| copy::with_checksum(reply, &self.files, &head)).unwrap_or_else(refusal)
        };
        let moved = match head.parts.method {
            Method::GET => length(answer.headers()),
            _ => length(&head.parts.headers),
        };
        let due = due + fate.pace.map_or(Duration::ZERO, |pace| pace.transfer(moved));
        if Instant::now() < due {
            sleep_until(due).await;
        }
        match fate.fault.filter(|_| !fate.outage) {
            None | Some(Fault::SlowDown) => Ok(answer),
            Some(Fault::FalseError) => Ok(refusal(Error::INTERNAL)),
            Some(Fault::Cut) => cut(answer).await,
            Some(Fault::Stall) => {
                sleep(STALL).await;
                Err(io::ErrorKind::TimedOut.into())
            }
        }
    }

    async fn route(&self, head: &Head, body: Incoming, fate: &Fate) -> Result<Reply> {
        self.account.as_ref().map_or(Ok(()), |account| account.check(head))?;
        let (bucket, key) = head.target()?;
        let has = |name| head.parameter(name).is_some();
        let count = |counter: &AtomicU64, (reply, bytes)| {
            counter.fetch_add(bytes, Relaxed);
            reply
        };
        let of_object = !key.is_empty();
        if of_object && head.query.iter().any(|(name, _)| !OBJECT_PARAMETERS.contains(&name.as_str())) {
            return Err(Error::UNSUPPORTED);
        }
        let upload = head.parameter("uploadId").map(str::to_owned);
        let change = |bucket, key| Change { files: self.files.clone(), head, fate, bucket, key };
        let allow = |call| self.faults.lock().0.allow(call);
        if let Some(id) = head.parameter("versionId") {
            allow(Call::DeleteVersion)?;
            return match head.parts.method {
                Method::DELETE => change(bucket, key).delete_version(id.to_owned()).await,
                _ => Err(Error::UNSUPPORTED),
            };
        }
        match (head.parts.method.as_str(), of_object, upload) {
            ("GET" | "HEAD", true, None) => {
                let (path, content) = (self.files.path(&bucket, &key)?, self.contents.get(&key).cloned());
                Ok(count(&self.stats.bytes_read, read::get(&path, content, head, fate.chunked)?))
            }
            ("GET", false, None) if has("list-type") => {
                sleep(fate.listing).await;
                read::list(self.files.clone(), head, bucket).await
            }
            ("GET", false, None) if has("uploads") => {
                sleep(fate.listing).await;
                read::list_uploads(&self.files, head, bucket)
            }
            ("GET", false, None) if has("versions") => {
                allow(Call::ListVersions)?;
                sleep(fate.listing).await;
                read::list_versions(self.files.clone(), head, bucket).await
            }
            ("HEAD" | "PUT", false, None) if head.query.is_empty() => Ok(reply(StatusCode::OK, "")),
            ("PUT", true, _) if head.header(copy::SOURCE).is_some() => {
                allow(Call::CopyObject)?;
                change(bucket, key).copy().await
            }
            ("PUT", true, _) => {
                let payload = Payload::of_upload(head, body, fate);
                Ok(count(&self.stats.bytes_written, change(bucket, key).put(payload).await?))
            }
            ("POST", true, None) if has("uploads") => change(bucket, key).begin_upload().await,
            ("POST", true, Some(upload)) => change(bucket, key).complete_upload(upload, Payload::new(head, body)).await,
            ("POST", false, None) if has("delete") => {
                allow(Call::DeleteObjects)?;
                change(bucket, key).delete_many(Payload::new(head, body)).await
            }
            ("DELETE", true, Some(upload)) => change(bucket, key).abort_upload(upload).await,
            ("DELETE", true, None) => change(bucket, key).delete().await,
            _ => Err(Error::UNSUPPORTED),
        }
    }

    /// `/_stats` and `/_faults`, which are never delayed, failed or counted.
    async fn control(&self, head: &Head, body: Incoming) -> Result<Reply> {
        if let Some(account) = self.account.as_ref().filter(|_| head.parts.uri.path() != "/_stats") {
            account.check_bearer(head)?;
        }
        let json = match (head.parts.method.as_str(), head.parts.uri.path()) {
            ("GET", "/_stats") => serde_json::to_vec(&self.stats),
            ("GET", "/_faults") => serde_json::to_vec(&self.faults.lock().0),
            ("PUT", "/_faults") => {
                let change = Payload::new(head, body).document().await?;
                let (faults, _) = &mut *self.faults.lock();
                *faults = faults.changed(&change).map_err(|cause| Error::bad("InvalidArgument", cause))?;
                serde_json::to_vec(faults)
            }
            _ => return Err(Error::UNSUPPORTED),
        };
        Ok(with_header(reply(StatusCode::OK, json.map_err(io::Error::from)?), CONTENT_TYPE, "application/json"))
    }
}

/// That of a body, if it is stated.
fn length(headers: &HeaderMap) -> u64 {
    headers.get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok()).unwrap_or(0)
}

fn refusal(error: Error) -> Reply {
    xml::send(error.status, &error)
}

/// The reply's headers and the start of its body, or nothing at all if it has no body.
async fn cut(mut whole: Reply) -> io::Result<Reply> {
    let broken = || io::Error::from(io::ErrorKind::ConnectionAborted);
    let first = whole.body_mut().frame().await.ok_or_else(broken)??.into_data().unwrap_or_default();
    let start = stream::iter([Ok(Frame::data(first.slice(..first.len() / 2)))]);
    let end = stream::once(async move {
        // This lets hyper send what it has before the error closes the connection.
        tokio::task::yield_now().await;
        Err(broken())
    });
    Ok(whole.map(|_| StreamBody::new(start.chain(end)).boxed_unsync()))
}
