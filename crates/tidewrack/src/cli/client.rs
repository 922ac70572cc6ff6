//! How commands find a cluster, prove who they are, and ask again when told to.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use prost::Message;
use reqwest::{Body, Method, RequestBuilder, Response, StatusCode, Url, header};
use serde::{Serialize, de::DeserializeOwned};
use tidewrack_cluster::{Keep, Limit, SUPERSEDED, Scope};

use super::{
    link::{Link, Tries},
    nodes::{Failure, Node, Nodes},
    settings,
    terminal::note,
    up::files,
};
use crate::api::types::{CreatedTeam, ErrorReply, Key, NewKey, NewTeam, RESCUE_HEADER, REVISION_HEADER};

const API_KEY: &str = "TIDEWRACK_API_KEY";
const DEFAULT_URL: &str = "http://127.0.0.1:4318";
/// Longer than a node may work on a search, or on one part of a reply.
const SILENCE: Duration = tidewrack_engine::LONGEST_READ.saturating_add(Duration::from_secs(15));
/// How often a reply may break off, beside once for each node.
const BREAKS: usize = 2;
/// How often a request may have to learn a newer revision before that counts as a failure.
const REVISIONS: usize = 8;
/// An upload adds the time that it takes at so many bytes a second, up to what a node allows it.
const SLOW_UPLOAD: (u64, Duration) = (100_000, Duration::from_secs(120));
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);

/// Which cluster to ask.
#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Target {
    /// Nodes to ask, separated by commas [env: TIDEWRACK_URL] [default: http://127.0.0.1:4318]
    #[arg(long, value_delimiter = ',', global = true)]
    url: Vec<String>,
    /// Take the URLs and credentials from the folder of `tidewrack up` [env: TIDEWRACK_DIR]
    #[arg(long, global = true, conflicts_with = "url")]
    dir: Option<PathBuf>,
    /// Trust this PEM certificate for https
    #[arg(long, env = "TIDEWRACK_CA_CERT", value_name = "FILE", global = true)]
    ca_cert: Option<PathBuf>,
    /// How long to keep asking a cluster that is overloaded or unavailable
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = humantime::parse_duration, global = true)]
    retry_for: Duration,
    /// Whether to read a cluster that a restore has replaced.
    #[arg(skip)]
    may_rescue: bool,
}

/// A cluster and the admin token.
#[derive(Debug, clap::Args)]
pub struct AsAdmin {
    #[command(flatten)]
    target: Target,
    /// The admin token. Other users can see arguments, so prefer TIDEWRACK_ADMIN_TOKEN
    #[arg(long, value_name = "TOKEN", global = true)]
    admin_token: Option<String>,
}

/// A cluster and a team's key.
#[derive(Debug, clap::Args)]
pub struct AsTeam {
    #[command(flatten)]
    target: Target,
    /// The team's API key. Other users can see arguments, so prefer TIDEWRACK_API_KEY
    #[arg(long, visible_alias = "api-key")]
    key: Option<String>,
    /// With a key across teams: read only this team. With --dir and no --key: act as it, with a key that is made once and kept in the folder [default: default]
    #[arg(long, value_name = "NAME")]
    team: Option<String>,
}

impl Target {
    /// The cluster that `tidewrack up` runs in `dir`.
    pub fn local(dir: &Path) -> Target {
        let retry_for = Duration::from_secs(60);
        Target { url: Vec::new(), dir: Some(dir.to_owned()), ca_cert: None, retry_for, may_rescue: false }
    }

    fn dir(&self) -> Option<PathBuf> {
        self.dir.clone().or_else(|| std::env::var_os("TIDEWRACK_DIR").filter(|_| self.url.is_empty()).map(Into::into))
    }

    /// A client with `token`, or with the folder's admin token.
    fn client(&self, token: Option<String>) -> Result<Client> {
        let mut http = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let (urls, token) = match self.dir() {
            Some(dir) => {
                let cluster = files::Cluster::once_serving(&dir)?;
                (cluster.nodes.into_iter().map(|node| node.url).collect(), token.unwrap_or(cluster.admin_token))
            }
            None if self.url.is_empty() => {
                let urls = std::env::var("TIDEWRACK_URL").unwrap_or_else(|_| DEFAULT_URL.to_owned());
                (urls.split(',').map(str::to_owned).collect(), token.unwrap_or_default())
            }
            None => (self.url.clone(), token.unwrap_or_default()),
        };
        let nodes = urls.iter().map(|url: &String| base_url(url)).collect::<Result<Vec<_>>>()?;
        ensure!(!nodes.is_empty(), "there is no node to ask");
        if nodes.iter().all(|node| matches!(node.host_str(), Some("127.0.0.1" | "localhost" | "[::1]"))) {
            http = http.no_proxy();
        }
        if let Some(path) = &self.ca_cert {
            let pem = fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
            http = http.tls_certs_only(reqwest::Certificate::from_pem_bundle(&pem)?);
        } else if nodes.iter().all(|node| node.scheme() == "http") {
            // Plain HTTP must work on a machine that has no certificate store.
            http = http.tls_certs_only([]);
        }
        let http = http.connect_timeout(Duration::from_secs(5)).build()?;
        let rescuing = self.may_rescue.then(AtomicBool::default);
        let (reached, is_limited, link) = Default::default();
        let shared = Arc::new(Shared { nodes: Nodes::new(nodes, &http), reached, rescuing, is_limited, link });
        Ok(Client {
            http,
            shared,
            token,
            retry_for: self.retry_for,
            silence: SILENCE,
            seen: None,
            team: None,
            most_revisions: None,
            keeps: None,
        })
    }

    /// A client with the key of `team` that is kept in the folder. If there is none that works, it makes one.
    pub async fn as_team(&self, team: &str, create: bool) -> Result<Client> {
        let dir = self.dir().with_context(|| format!("give a key with {API_KEY} or --key, or a folder with --dir"))?;
        let path = files::key_path(&dir, team);
        if let Ok(key) = fs::read_to_string(&path) {
            let client = self.client(Some(key.trim().to_owned()))?;
            match client.post::<serde_json::Value>(&["search"], &serde_json::json!({"limit": 0})).await {
                Err(error) if status_of(&error) == Some(StatusCode::UNAUTHORIZED) => {}
                outcome => return outcome.map(|_| client),
            }
        }
        let (admin, id) = (self.client(None)?, request_id()?);
        let (keys, scope) = (["admin", "teams", team, "keys"], NewKey { scope: Scope::Full });
        let add_key =
            async || admin.post_once::<Key>(&keys, &scope, &id).await?.api_key.context("the reply holds no key");
        let key = match add_key().await {
            Err(error) if status_of(&error) == Some(StatusCode::NOT_FOUND) => {
                ensure!(create, "there is no team {team:?}; name one with --team, or import some traces first");
                match admin.post_once::<CreatedTeam>(&keys[..2], &NewTeam { name: team.to_owned() }, &id).await {
                    // Another command has just made it.
                    Err(error) if status_of(&error) == Some(StatusCode::CONFLICT) => add_key().await?,
                    created => created?.api_key,
                }
            }
            key => key?,
        };
        files::write_private(&path, key.as_bytes())?;
        Ok(Client { token: key, ..admin })
    }
}

/// A new id for [`Client::post_once`].
pub fn request_id() -> Result<String> {
    Ok(format!("{:016x}{:016x}", getrandom::u64()?, getrandom::u64()?))
}

fn revision_in(response: &Response) -> Option<u64> {
    response.headers().get(REVISION_HEADER)?.to_str().ok()?.parse().ok()
}

fn base_url(text: &str) -> Result<Url> {
    let url = Url::parse(text.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.with_context(|| format!("{text:?} is not a URL such as {DEFAULT_URL}"))
}

impl AsAdmin {
    /// Whether an option or a variable says where the cluster is.
    pub fn is_named(&self) -> bool {
        !self.target.url.is_empty() || self.target.dir().is_some() || std::env::var_os("TIDEWRACK_URL").is_some()
    }

    pub fn connect(&self) -> Result<Client> {
        let token = match (&self.admin_token, self.target.dir()) {
            (Some(token), _) => Some(token.clone()),
            (None, Some(_)) => None,
            (None, None) => Some(settings::required(settings::ADMIN_TOKEN).context("give --dir, or the admin token")?),
        };
        self.target.client(token)
    }
}

impl AsTeam {
    /// Has it read even a cluster that a restore has replaced, and say so.
    pub fn or_replaced(mut self) -> Self {
        self.target.may_rescue = true;
        self
    }

    /// With `create`, a team that is named by `--team` and does not exist is created.
    pub async fn connect(&self, create: bool) -> Result<Client> {
        match (&self.team, self.key.clone().or(settings::variable(API_KEY)?)) {
            (None, Some(key)) => self.target.client(Some(key)),
            (Some(team), Some(key)) if self.key.is_some() || self.target.dir().is_none() => {
                let client = Client { team: Some(team.clone()), ..self.target.client(Some(key))? };
                client.check_team().await.map(|()| client)
            }
            (team, _) => self.target.as_team(team.as_deref().unwrap_or("default"), create).await,
        }
    }
}

/// A node's answer other than success.
#[derive(Debug, thiserror::Error)]
#[error("{message} ({status})")]
struct Refusal {
    status: StatusCode,
    message: String,
    retry_after: Option<Duration>,
}

/// The message of a `google.rpc.Status`, which is OTLP's error body.
#[derive(Message)]
struct OtlpError {
    #[prost(string, tag = "2")]
    message: String,
}

/// The status with which a node refused the request, if that is the error.
pub fn status_of(error: &anyhow::Error) -> Option<StatusCode> {
    error.downcast_ref::<Refusal>().map(|refusal| refusal.status)
}

impl Refusal {
    async fn read(reply: Reply) -> Refusal {
        let status = reply.response.status();
        let seconds =
            reply.response.headers().get(header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let passing = matches!(status.as_u16(), 429 | 502..=504);
        let usual = passing.then(|| Duration::from_secs(seconds.unwrap_or(1)));
        let body = reply.bytes().await.unwrap_or_default();
        let (message, retry_after) = match serde_json::from_slice::<ErrorReply>(&body) {
            Ok(ErrorReply { error }) => (error.message, error.retry_after_ms.map(Duration::from_millis)),
            Err(_) => (OtlpError::decode(body).map_or_else(|_| "refused".into(), |reply| reply.message), usual),
        };
        Refusal { status, message, retry_after }
    }
}

/// A reply that is not whole, and is worth asking for again.
#[derive(Debug, thiserror::Error)]
#[error("the reply broke off: {0}")]
pub struct Broken(pub String);

/// A reply whose body is still to be read.
pub struct Reply {
    response: Response,
    node: Arc<Node>,
    silence: Duration,
}

impl Reply {
    pub fn header(&self, name: &str) -> Option<String> {
        Some(self.response.headers().get(name)?.to_str().ok()?.to_owned())
    }

    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Broken> {
        self.node.wait_for(self.silence, self.response.chunk()).await.map_err(|error| Broken(error.to_string()))
    }

    pub async fn bytes(mut self) -> Result<Bytes> {
        let mut body = Vec::new();
        while let Some(chunk) = self.chunk().await? {
            body.extend_from_slice(&chunk);
        }
        Ok(body.into())
    }

    pub async fn json<T: DeserializeOwned>(self) -> Result<T> {
        serde_json::from_slice(&self.bytes().await?).map_err(unreadable)
    }
}

/// A proxy may end a reply in good order though its source broke off, so only the text itself can tell.
pub fn unreadable(error: serde_json::Error) -> anyhow::Error {
    match error.is_eof() {
        true => Broken(error.to_string()).into(),
        false => anyhow::Error::new(error).context("the reply is not from a Tidewrack node"),
    }
}

struct Shared {
    nodes: Nodes,
    /// Until some node has taken a connection, a failure to connect means a wrong address rather than a passing fault.
    reached: AtomicBool,
    /// If it may read a cluster that a restore has replaced: whether it has met one.
    rescuing: Option<AtomicBool>,
    /// Whether the last refusal was for the limit of its team's reads.
    is_limited: AtomicBool,
    link: Link,
}

/// Sends requests to a cluster.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    shared: Arc<Shared>,
    token: String,
    /// The team that its requests name, if any.
    team: Option<String>,
    retry_for: Duration,
    silence: Duration,
    /// The revision that its requests name, if they share one.
    seen: Option<Arc<AtomicU64>>,
    /// How many refusals for its revision end a request, however much time for retries is left.
    most_revisions: Option<usize>,
    /// What its writes must not replace. They say so in place of a revision.
    keeps: Option<Keep>,
}

impl Client {
    /// For a series of requests that change the same thing. Each starts from the revision that the last was told, and not from 0.
    pub fn guarded(&self) -> Client {
        Client { seen: Some(Arc::default()), ..self.clone() }
    }

    /// For a request that is better changed than sent again, once it has been refused so often for its revision.
    pub fn overtaken_at_most(&self, times: usize) -> Client {
        Client { most_revisions: Some(times), ..self.clone() }
    }

    /// For requests about a hit, which has a team if the key is across teams.
    pub fn in_team(&self, team: Option<&String>) -> Client {
        Client { team: team.or(self.team.as_ref()).cloned(), ..self.clone() }
    }

    /// For writes that only add what the team lacks.
    pub fn keeping(self, keeps: Option<Keep>) -> Client {
        Client { keeps, ..self }
    }

    /// Fails unless the key covers the team that is named. Nodes of 0.3.0 check that only for a read, which not every key may make.
    async fn check_team(&self) -> Result<()> {
        match self.post::<serde_json::Value>(&["search"], &serde_json::json!({"limit": 0})).await {
            Err(error) if status_of(&error) == Some(StatusCode::UNAUTHORIZED) => {
                self.post::<serde_json::Value>(&["traces"], &serde_json::json!({})).await.map(drop)
            }
            outcome => outcome.map(drop),
        }
    }

    /// For requests that answer only when long work is done.
    pub fn patient(self) -> Client {
        Client { silence: Duration::MAX, ..self }
    }

    /// Whether the last refusal was for the limit of the team's reads, which says nothing about the request.
    pub fn was_limited(&self) -> bool {
        self.shared.is_limited.load(Relaxed)
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    /// Sends a request to `/v1/` and `path` and reads the reply, until that succeeds, fails for good, or the time for retries is over.
    ///
    /// Each try that may change something names the revision of it that was seen last, so that one which is given up can't undo a
    /// later change, however late it arrives.
    pub async fn ask<T, F: Future<Output = Result<T>>>(
        &self,
        method: Method,
        path: &[&str],
        with: impl Fn(RequestBuilder) -> RequestBuilder,
        read: impl Fn(Reply) -> F,
    ) -> Result<T> {
        ensure!(!path.iter().any(|part| matches!(*part, "" | "." | "..")), "a name or id can't be empty, . or ..");
        // The URL would drop tabs and line ends, and so name another team.
        ensure!(!path.concat().contains(char::is_control), "a name or id has no control characters");
        let Shared { nodes, reached, rescuing, is_limited, link } = &*self.shared;
        let (mut next_node, mut tries, mut unanswered, mut breaks) = (nodes.in_turn(), Tries::default(), 0, 0);
        let (mut revisions, mut same_node, seen) = (0, None, self.seen.clone().unwrap_or_default());
        loop {
            let mut turn = tries.turn(link).await;
            let node = same_node.take().unwrap_or_else(&mut next_node);
            let url = node.url(["v1"].into_iter().chain(path.iter().copied()));
            let mut request = with(self.http.request(method.clone(), url).bearer_auth(&self.token)).build()?;
            if let Some(team) = &self.team {
                request.url_mut().query_pairs_mut().append_pair("team", team);
            }
            if rescuing.as_ref().is_some_and(|rescuing| rescuing.load(Relaxed)) {
                request.headers_mut().insert(RESCUE_HEADER, 1.into());
            }
            if let Some(keep) = self.keeps {
                let seen = self.seen.as_ref().map(|seen| seen.load(Relaxed));
                request.headers_mut().insert(REVISION_HEADER, crate::api::keep::value_of(keep, seen).parse()?);
            } else if !method.is_safe() {
                request.headers_mut().insert(REVISION_HEADER, seen.load(Relaxed).into());
            }
            let bytes = request.body().and_then(Body::as_bytes).map_or(0, <[u8]>::len);
            let upload = Duration::from_secs(bytes as u64 / SLOW_UPLOAD.0).min(SLOW_UPLOAD.1);
            let (error, wait) =
                match node.wait_for(self.silence.saturating_add(upload), self.http.execute(request)).await {
                    Ok(response) => {
                        reached.store(true, Relaxed);
                        let has_learnt = revision_in(&response).map(|told| seen.store(told, Relaxed)).is_some();
                        let reply = Reply { response, node: node.clone(), silence: self.silence };
                        if reply.response.status().is_success() {
                            match read(reply).await {
                                Err(error) if error.is::<Broken>() => {
                                    breaks += 1;
                                    turn.broke_off();
                                    nodes.pass_over(node);
                                    if breaks < nodes.len() {
                                        continue;
                                    }
                                    (error, (breaks < nodes.len() + BREAKS).then_some(PAUSE_AFTER_FAILURE))
                                }
                                outcome => return outcome,
                            }
                        } else if has_learnt && reply.response.status() == StatusCode::PRECONDITION_FAILED {
                            let refusal = Refusal::read(reply).await;
                            // The command's other requests may be what keeps overtaking it.
                            turn.broke_off();
                            revisions += 1;
                            // It has just answered, and only it remembers the report that `accept-loss` gave.
                            same_node = Some(node);
                            if self.most_revisions.is_some_and(|most| revisions >= most) {
                                return Err(refusal.into());
                            }
                            if revisions <= REVISIONS {
                                continue;
                            }
                            (refusal.into(), Some(Duration::ZERO))
                        } else {
                            let refusal = Refusal::read(reply).await;
                            if let Some(rescuing) = rescuing.as_ref().filter(|_| refusal.message == SUPERSEDED)
                                && !rescuing.swap(true, Relaxed)
                            {
                                note("A restore has replaced this cluster. What follows is what it had until then.");
                                continue;
                            }
                            is_limited.store(refusal.message.contains(&Limit::Search.to_string()), Relaxed);
                            let wait = refusal.retry_after;
                            (refusal.into(), wait)
                        }
                    }
                    Err(error) => {
                        unanswered += 1;
                        let is_there = matches!(error, Failure::Dropped(_) | Failure::Silent);
                        reached.fetch_or(is_there, Relaxed);
                        let is_passing = is_there || matches!(error, Failure::Unreachable(_)) && turn.was_shared();
                        if is_passing {
                            turn.broke_off();
                        }
                        let error = anyhow::anyhow!("no answer from {}: {error}", node.url([""]));
                        nodes.pass_over(node);
                        if unanswered < nodes.len() {
                            continue;
                        }
                        (error, (is_passing || reached.load(Relaxed)).then_some(PAUSE_AFTER_FAILURE))
                    }
                };
            drop(turn);
            let spent = tries.spent();
            match wait {
                Some(wait) if spent.saturating_add(wait) < self.retry_for => tokio::time::sleep(wait).await,
                _ => return Err(error),
            }
        }
    }

    pub async fn send(
        &self,
        method: Method,
        path: &[&str],
        with: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes> {
        self.ask(method, path, with, Reply::bytes).await
    }

    /// Deletes something. If that takes several tries, a 404 may be the work of an earlier one, and counts as success if the
    /// thing `existed`. A mistyped name must not.
    pub async fn remove(&self, path: &[&str], existed: bool) -> Result<()> {
        match self.send(Method::DELETE, path, |request| request).await {
            Err(error) if existed && status_of(&error) == Some(StatusCode::NOT_FOUND) => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// Posts a request that makes a key or a reservation. However often it is sent under one id, it makes the same.
    pub async fn post_once<T: DeserializeOwned>(&self, path: &[&str], body: &impl Serialize, id: &str) -> Result<T> {
        self.ask(Method::POST, path, |request| request.header("idempotency-key", id).json(body), Reply::json).await
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T> {
        self.ask(Method::GET, path, |request| request, Reply::json).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &[&str], body: &impl Serialize) -> Result<T> {
        self.ask(Method::POST, path, |request| request.json(body), Reply::json).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use axum::{
        Router,
        extract::State,
        http::header,
        response::IntoResponse,
        routing::{any, post},
    };
    use futures::future::try_join_all;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::sleep,
    };

    use super::*;

    async fn client_of(router: Router) -> Client {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = client_at(&listener);
        tokio::spawn(axum::serve(listener, router).into_future());
        client
    }

    fn client_at(listener: &TcpListener) -> Client {
        let url = vec![format!("http://{}", listener.local_addr().unwrap())];
        Target { url, dir: None, ..Target::local(Path::new("")) }.client(None).unwrap()
    }

    #[tokio::test]
    async fn every_request_that_may_change_something_starts_at_revision_0_and_repeats_what_it_is_told() {
        async fn check(State(named): State<Arc<AtomicUsize>>, headers: header::HeaderMap) -> impl IntoResponse {
            named.fetch_add(usize::from(headers[REVISION_HEADER] == "0"), Relaxed);
            let status = if headers[REVISION_HEADER] == "7" { StatusCode::OK } else { StatusCode::PRECONDITION_FAILED };
            (status, [(REVISION_HEADER, "7")])
        }
        let named = Arc::<AtomicUsize>::default();
        let client = client_of(Router::new().route("/v1/change", any(check)).with_state(named.clone())).await;
        let client = Client { retry_for: Duration::ZERO, ..client };
        for method in [Method::POST, Method::PUT, Method::DELETE] {
            client.send(method, &["change"], |request| request).await.unwrap();
        }
        assert_eq!(named.load(Relaxed), 3);
    }

    #[tokio::test]
    async fn the_wait_for_a_reply_allows_for_the_upload() {
        let slow = async |_body: Bytes| sleep(Duration::from_millis(500)).await;
        let client = client_of(Router::new().route("/v1/slow", post(slow))).await;
        let client = Client { silence: Duration::from_millis(50), retry_for: Duration::ZERO, ..client };
        let send = async |len| client.send(Method::POST, &["slow"], |request| request.body(vec![0; len])).await;
        assert!(send(10).await.is_err());
        send(2_000_000).await.unwrap();
    }

    #[tokio::test]
    async fn requests_that_break_each_other_off_go_alone() {
        // How many requests have begun, and how many have ended.
        let only_alone = async |State(counts): State<Arc<[AtomicUsize; 2]>>| {
            let (earlier, ended) = (counts[0].fetch_add(1, Relaxed), counts[1].load(Relaxed));
            sleep(Duration::from_millis(300)).await;
            let was_alone = earlier == ended && counts[0].load(Relaxed) == earlier + 1;
            counts[1].fetch_add(1, Relaxed);
            if was_alone { "[]" } else { "[" }
        };
        let client = client_of(Router::new().route("/v1/read", post(only_alone)).with_state(Arc::default())).await;
        try_join_all((0..4).map(|_| client.post::<Vec<u8>>(&["read"], &()))).await.unwrap();
    }

    /// Its node takes `time` over each request, and then sends what `reply` makes of the request's number and whether it was alone.
    async fn client_of_raw(time: Duration, reply: fn(usize, bool) -> &'static str) -> Client {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (client, counts) = (client_at(&listener), Arc::<[AtomicUsize; 2]>::default());
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let (earlier, ended, counts) =
                    (counts[0].fetch_add(1, Relaxed), counts[1].load(Relaxed), counts.clone());
                tokio::spawn(async move {
                    _ = stream.read(&mut [0; 4096]).await;
                    sleep(time).await;
                    let was_alone = earlier == ended && counts[0].load(Relaxed) == earlier + 1;
                    counts[1].fetch_add(1, Relaxed);
                    _ = stream.write_all(reply(earlier, was_alone).as_bytes()).await;
                });
            }
        });
        client
    }

    const EMPTY_LIST: &str = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n[]";

    #[tokio::test]
    async fn a_first_connection_that_drops_is_no_wrong_address() {
        let client = client_of_raw(Duration::ZERO, |number, _| if number == 0 { "" } else { EMPTY_LIST }).await;
        client.get::<Vec<u8>>(&["read"]).await.unwrap();
        let client =
            client_of_raw(Duration::ZERO, |number, _| if number == 0 { "SSH-2.0\r\n" } else { EMPTY_LIST }).await;
        client.get::<Vec<u8>>(&["read"]).await.unwrap_err();
    }

    #[tokio::test]
    async fn requests_that_are_dropped_in_a_crowd_go_alone_though_that_outlasts_the_time_for_retries() {
        let time = Duration::from_secs(2);
        let client = client_of_raw(time, |_, was_alone| if was_alone { EMPTY_LIST } else { "" }).await;
        let client = Client { retry_for: time, ..client };
        client.shared.reached.store(true, Relaxed);
        try_join_all((0..2).map(|_| client.get::<Vec<u8>>(&["read"]))).await.unwrap();
    }
}
