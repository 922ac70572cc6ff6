//! A client that behaves as the API asks: it obeys retry hints, and turns to another node after a broken connection,
//! or after a second without a reply to a search for a first few hits.
//!
//! Methods that end in `_at` make one attempt on one node, for checks that must see every failure.

mod metrics;
#[cfg(test)]
mod tests;
mod types;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use bytes::{Buf, Bytes, buf::Chain};
use futures::stream::{FuturesUnordered, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Method, header};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceResponse;
use parking_lot::Mutex;
use prost::Message;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

pub use metrics::Metrics;
pub use types::*;

use crate::otlp::{self, Record};

/// How long a client keeps trying. A search that fails counts as having taken this long.
pub const PATIENCE: Duration = Duration::from_secs(30);
const TOP_SEARCH_SILENCE: Duration = Duration::from_secs(1);
/// For counts and writes: longer than a node may take to say that it can't serve.
const LONG_SILENCE: Duration = Duration::from_secs(6);
const INGEST_PATH: &str = "/v1/traces";
/// The media type of OTLP protobuf.
pub const PROTOBUF: &str = "application/x-protobuf";

/// The body of an ingest request.
#[derive(Debug, Clone)]
pub struct Export {
    /// Protobuf, perhaps compressed.
    pub body: Bytes,
    /// Its `Content-Encoding`.
    pub encoding: &'static str,
}

impl Export {
    /// The records as protobuf, compressed with zstd if asked.
    pub fn new(records: &[Record], compress: bool) -> Export {
        let plain = otlp::encode(records);
        if !compress {
            return Export { body: plain.into(), encoding: "identity" };
        }
        let body = zstd::bulk::compress(&plain, 1).expect("compressing to memory can't fail");
        Export { body: body.into(), encoding: "zstd" }
    }
}

/// One HTTP request, not yet aimed at a node.
#[derive(Debug, Clone)]
pub struct Call {
    /// Its method.
    pub method: Method,
    /// Its path and query.
    pub path: String,
    /// Its headers, the bearer token among them.
    pub headers: Vec<(header::HeaderName, String)>,
    /// Its body.
    pub body: Bytes,
    /// More of it, which many calls can share.
    pub rest: Bytes,
}

impl Call {
    /// A request without a body.
    pub fn new(method: Method, path: impl Into<String>, token: &str) -> Call {
        let headers = vec![(header::AUTHORIZATION, format!("Bearer {token}"))];
        Call { method, path: path.into(), headers, body: Bytes::new(), rest: Bytes::new() }
    }

    /// A `GET`.
    pub fn get(path: impl Into<String>, token: &str) -> Call {
        Call::new(Method::GET, path, token)
    }

    /// A `POST` of JSON.
    pub fn post(path: impl Into<String>, token: &str, body: &impl serde::Serialize) -> Call {
        let body = serde_json::to_vec(body).expect("requests have only string keys").into();
        Call { body, ..Call::new(Method::POST, path, token) }.with(header::CONTENT_TYPE, "application/json")
    }

    /// An ingest request.
    pub fn export(team: &Team, export: &Export) -> Call {
        let call = Call { body: export.body.clone(), ..Call::new(Method::POST, INGEST_PATH, &team.api_key) };
        let call = call.with(header::CONTENT_TYPE, PROTOBUF);
        if export.encoding == "identity" { call } else { call.with(header::CONTENT_ENCODING, export.encoding) }
    }

    /// A read of a whole trace as protobuf.
    pub fn trace(team: &Team, trace_id: &[u8]) -> Call {
        Call::get(format!("/v1/traces/{}", hex::encode(trace_id)), &team.api_key).with(header::ACCEPT, PROTOBUF)
    }

    /// The same request with another header.
    pub fn with(mut self, name: header::HeaderName, value: &str) -> Call {
        self.headers.push((name, value.into()));
        self
    }
}

type Http = legacy::Client<HttpConnector, Full<Chain<Bytes, Bytes>>>;

/// A client of some nodes. Clones share their connections.
#[derive(Debug, Clone)]
pub struct Client {
    http: Http,
    /// The node that it stays with, and its own connections to that one. If thousands of such clients each kept one to every node
    /// that they had ever tried, they would run out of files.
    own: Option<(usize, Http)>,
    urls: Arc<[String]>,
    turn: Arc<AtomicUsize>,
    /// How far the turn moves with each request: 0 for a client that stays with one node.
    step: usize,
    /// A node, and when it freezes. Only writes take notice.
    freeze: Arc<Mutex<Option<(usize, Instant)>>>,
}

fn broken(error: impl Into<anyhow::Error>) -> Failure {
    Failure::Broken(format!("{:#}", error.into()))
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(body).map_err(|error| Failure::Rejected { status: 200, message: error.to_string() })
}

impl Client {
    /// A client that takes turns among the nodes at these `http://` URLs.
    pub fn new(urls: impl IntoIterator<Item = String>) -> Client {
        Client::with_keepalive(urls, None)
    }

    /// The same, with connections that send a TCP probe after each `idle` of silence. A machine that loses power closes
    /// none of its connections, and resets one only when something arrives on it. So without probes, a request that it
    /// had already received looks as if the node were hanging. A node that really hangs still answers probes.
    pub fn with_keepalive(urls: impl IntoIterator<Item = String>, idle: Option<Duration>) -> Client {
        let mut connector = HttpConnector::new();
        connector.set_keepalive(idle);
        connector.set_keepalive_interval(idle);
        // Enough that a partition ends no request before its caller's patience does.
        connector.set_keepalive_retries(idle.map(|_| 120));
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(Duration::from_secs(3)));
        let http = legacy::Client::builder(hyper_util::rt::TokioExecutor::new()).build(connector);
        let urls = urls.into_iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        Client { http, own: None, urls, turn: Arc::default(), step: 1, freeze: Arc::default() }
    }

    /// A client with connections of its own that asks one node first, as an agent's SDK would.
    pub fn staying_with(&self, node: usize) -> Client {
        let own = Some((node % self.urls.len(), Client::new([]).http));
        Client { own, turn: Arc::new(node.into()), step: 0, freeze: Arc::default(), ..self.clone() }
    }

    /// A client with the same connections that takes turns by itself, beginning with one node.
    pub fn starting_at(&self, node: usize) -> Client {
        Client { turn: Arc::new(node.into()), ..self.clone() }
    }

    /// A client with the same connections that asks only the nodes at these URLs.
    pub fn among(&self, urls: impl Iterator<Item = String>) -> Client {
        Client { urls: urls.collect(), ..self.clone() }
    }

    /// Says which node freezes, and when. A write that has waited on it for a second since then goes to the next node
    /// as well, because a longer wait would time only the client. All other requests are treated as before.
    pub fn expect_freeze(&self, freeze: Option<(usize, Instant)>) {
        *self.freeze.lock() = freeze;
    }

    /// The nodes' URLs.
    pub fn urls(&self) -> &[String] {
        &self.urls
    }

    /// The node whose turn it is.
    pub fn next_node(&self) -> usize {
        self.turn.fetch_add(self.step, Ordering::Relaxed) % self.urls.len()
    }

    /// Sends a request to one node, and returns the body of a successful reply unread. There is no time limit.
    pub async fn open_at(&self, node: usize, call: &Call) -> Result<Incoming, Failure> {
        let url = format!("{}{}", self.urls[node % self.urls.len()], call.path);
        let mut request = hyper::Request::builder().method(call.method.clone()).uri(url);
        for (name, value) in &call.headers {
            request = request.header(name, value);
        }
        let request = request.body(Full::new(call.body.clone().chain(call.rest.clone()))).map_err(broken)?;
        let own = self.own.as_ref().filter(|(own, _)| *own == node % self.urls.len());
        let (head, body) =
            own.map_or(&self.http, |(_, http)| http).request(request).await.map_err(broken)?.into_parts();
        if head.status.is_success() {
            return Ok(body);
        }
        let body = body.collect().await.map_err(broken)?.to_bytes();
        // Escaped, because a reply can quote a query, and this text ends up on terminals.
        let message = String::from_utf8_lossy(&body).replace(char::is_control, " ");
        let status = head.status.as_u16();
        if !matches!(status, 429 | 503) {
            return Err(Failure::Rejected { status, message });
        }
        let in_body = parse::<Value>(&body).ok().and_then(|reply| reply["error"]["retry_after_ms"].as_u64());
        let in_header = head.headers.get(header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let retry_after = in_body.map(Duration::from_millis).or(in_header.map(Duration::from_secs));
        match retry_after {
            Some(retry_after) => Err(Failure::Refused { status, retry_after, message }),
            None => Err(Failure::Rejected { status, message: format!("no retry hint: {message}") }),
        }
    }

    /// Sends a request to one node and reads the reply. There is no time limit.
    pub async fn call_at(&self, node: usize, call: &Call) -> Result<Bytes, Failure> {
        Ok(self.open_at(node, call).await?.collect().await.map_err(broken)?.to_bytes())
    }

    /// Sends a request until it is answered or rejected, for at most `patience`. After `silence` without a reply it
    /// asks the next node as well, and takes whichever answers first.
    pub async fn call(&self, call: &Call, silence: Duration, patience: Duration) -> Tried<Bytes> {
        let mut tried =
            Tried { result: Err(Failure::Broken("timed out".into())), attempts: 0, refusals: 0, first_refusal: None };
        let (first, deadline) = (self.next_node(), Instant::now() + patience);
        let (mut waiting, mut next_try) = (FuturesUnordered::new(), Instant::now());
        let attempts = async {
            loop {
                tokio::select! {
                    biased;
                    Some(result) = waiting.next() => {
                        tried.result = result;
                        next_try = Instant::now() + match &tried.result {
                            Ok(_) | Err(Failure::Rejected { .. }) => return,
                            Err(refusal @ Failure::Refused { retry_after, .. }) => {
                                tried.first_refusal.get_or_insert_with(|| refusal.to_string());
                                tried.refusals += 1;
                                *retry_after
                            }
                            // The first few come at once; more mean that much of the cluster is down.
                            Err(Failure::Broken(_)) => Duration::from_millis(if tried.attempts < 3 { 0 } else { 100 }),
                        };
                    }
                    () = ready_at(next_try), if waiting.len() < self.urls.len().min(3) => {
                        let node = (first + tried.attempts as usize) % self.urls.len();
                        waiting.push(self.call_at(node, call));
                        tried.attempts += 1;
                        next_try = Instant::now() + silence;
                        let freeze = self.freeze.lock().filter(|_| call.path == INGEST_PATH);
                        if let Some((_, at)) = freeze.filter(|&(frozen, _)| frozen == node) {
                            next_try = next_try.min(at.max(Instant::now()) + TOP_SEARCH_SILENCE);
                        }
                    }
                }
            }
        };
        // On a timeout the result is the last failure.
        let _ = timeout_at(deadline, attempts).await;
        tried
    }

    /// One attempt at a search.
    pub async fn search_at(&self, node: usize, team: &Team, search: &Search) -> Result<Reply, Failure> {
        parse(&self.call_at(node, &Call::post("/v1/search", &team.api_key, search)).await?)
    }

    /// A search, with retries.
    pub async fn search(&self, team: &Team, search: &Search) -> Tried<Reply> {
        let silence = if search.count || search.limit > 100 { LONG_SILENCE } else { TOP_SEARCH_SILENCE };
        let tried = self.call(&Call::post("/v1/search", &team.api_key, search), silence, PATIENCE).await;
        tried.and_then(|body| parse(&body))
    }

    /// One attempt at saving spans. A partial success is a rejection.
    pub async fn send_at(&self, node: usize, export: &Call) -> Result<(), Failure> {
        all_saved(self.call_at(node, export).await?)
    }

    /// Saves spans, with retries. A partial success is a rejection.
    pub async fn send(&self, team: &Team, export: &Export) -> Tried<()> {
        self.call(&Call::export(team, export), LONG_SILENCE, 4 * PATIENCE).await.and_then(all_saved)
    }

    /// Reads a whole trace, with retries.
    pub async fn trace(&self, team: &Team, trace_id: &[u8]) -> anyhow::Result<Vec<Record>> {
        let body = self.call(&Call::trace(team, trace_id), PATIENCE, 4 * PATIENCE).await.result?;
        Ok(otlp::to_records(otlp::Request::decode(body)?))
    }

    /// Deletes a trace, with retries.
    pub async fn delete_trace(&self, team: &Team, trace_id: &[u8]) -> anyhow::Result<()> {
        let call = Call { method: Method::DELETE, ..Call::trace(team, trace_id) };
        self.call(&call, LONG_SILENCE, 4 * PATIENCE).await.result.map(drop).context("deleting a trace")
    }

    /// Makes a request with retries, and reads its reply as JSON.
    pub async fn json<T: DeserializeOwned>(&self, call: &Call) -> Result<T, Failure> {
        parse(&self.call(call, PATIENCE, 4 * PATIENCE).await.result?)
    }

    /// Creates a team. If the name is taken, as it is when a reply was lost, it makes another key for that team.
    pub async fn team(&self, admin_token: &str, name: &str) -> anyhow::Result<Team> {
        let made = match self.json(&Call::post("/v1/admin/teams", admin_token, &json!({ "name": name }))).await {
            Err(Failure::Rejected { status: 409, .. }) => {
                self.json(&Call::post(format!("/v1/admin/teams/{name}/keys"), admin_token, &json!({"scope": "full"})))
                    .await
            }
            made => made,
        };
        let made: Value = made.with_context(|| format!("creating team {name}"))?;
        let api_key = made["api_key"].as_str().context("the reply has no api_key")?.to_owned();
        Ok(Team { name: name.to_owned(), api_key })
    }

    /// Waits until everything saved so far is on object storage.
    pub async fn flush(&self, admin_token: &str) -> anyhow::Result<()> {
        let call = Call::new(Method::POST, "/v1/admin/flush", admin_token);
        self.call(&call, 20 * PATIENCE, 40 * PATIENCE).await.result.map(drop).context("flushing")
    }

    /// Starts merging every team's segments as far as the caps allow.
    pub async fn compact(&self, admin_token: &str) -> anyhow::Result<()> {
        let call = Call::new(Method::POST, "/v1/admin/compact", admin_token);
        self.call(&call, 20 * PATIENCE, 40 * PATIENCE).await.result.map(drop).context("compacting")
    }

    /// The cluster's status.
    pub async fn status(&self, admin_token: &str) -> anyhow::Result<Status> {
        self.json(&Call::get("/v1/admin/status", admin_token)).await.context("reading the status")
    }

    /// Waits until a node says that it is ready.
    pub async fn wait_ready(&self, node: usize, patience: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + patience;
        let ready = async {
            while !self.is_ready(node).await {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout_at(deadline, ready).await.with_context(|| format!("{} did not become ready", self.urls[node]))
    }

    /// Asks a node's `/readyz` once.
    pub async fn is_ready(&self, node: usize) -> bool {
        matches!(tokio::time::timeout(LONG_SILENCE, self.call_at(node, &Call::get("/readyz", ""))).await, Ok(Ok(_)))
    }
}

/// Like `sleep_until`, which would round a time already past up to the timer's next millisecond.
async fn ready_at(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

fn all_saved(body: Bytes) -> Result<(), Failure> {
    let rejected = |message| Failure::Rejected { status: 200, message };
    let reply = ExportTraceServiceResponse::decode(body).map_err(|error| rejected(error.to_string()))?;
    match reply.partial_success {
        Some(partial) if partial.rejected_spans > 0 => Err(rejected(format!("{partial:?}"))),
        _ => Ok(()),
    }
}

impl<T> Tried<T> {
    fn and_then<U>(self, next: impl FnOnce(T) -> Result<U, Failure>) -> Tried<U> {
        let Tried { result, attempts, refusals, first_refusal } = self;
        Tried { result: result.and_then(next), attempts, refusals, first_refusal }
    }
}
