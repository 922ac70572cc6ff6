//! How commands find a cluster, prove who they are, and ask again when told to.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url, header};
use serde::{Serialize, de::DeserializeOwned};

use super::{settings, up::files};
use crate::api::types::{CreatedTeam, ErrorReply, Key, NewKey, NewTeam};

const API_KEY: &str = "TIDEWRACK_API_KEY";
const DEFAULT_URL: &str = "http://127.0.0.1:4318";
/// A node that has said nothing for this long is frozen or cut off.
const SILENCE: Duration = Duration::from_secs(30);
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
    /// With --dir: act as this team, with a key that is made once and kept in the folder [default: default]
    #[arg(long, value_name = "NAME", conflicts_with = "key")]
    team: Option<String>,
}

impl Target {
    /// The cluster that `tidewrack up` runs in `dir`.
    pub fn local(dir: &Path) -> Target {
        Target { url: Vec::new(), dir: Some(dir.to_owned()), ca_cert: None, retry_for: Duration::from_secs(60) }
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
        let shared = Arc::new(Shared { nodes, next: AtomicUsize::new(0), reached: AtomicBool::new(false) });
        Ok(Client { http, shared, token, retry_for: self.retry_for, silence: SILENCE })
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
        let admin = self.client(None)?;
        let key = match admin.post::<Key>(&["admin", "teams", team, "keys"], &NewKey::default()).await {
            Err(error) if status_of(&error) == Some(StatusCode::NOT_FOUND) => {
                ensure!(create, "there is no team {team:?}; name one with --team, or import some traces first");
                admin.post::<CreatedTeam>(&["admin", "teams"], &NewTeam { name: team.to_owned() }).await?.api_key
            }
            outcome => outcome?.api_key.context("the reply holds no key")?,
        };
        files::write_private(&path, key.as_bytes())?;
        Ok(Client { token: key, ..admin })
    }
}

fn base_url(text: &str) -> Result<Url> {
    let url = Url::parse(text.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.with_context(|| format!("{text:?} is not a URL such as {DEFAULT_URL}"))
}

impl AsAdmin {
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
    /// With `create`, a team that is named by `--team` and does not exist is created.
    pub async fn connect(&self, create: bool) -> Result<Client> {
        match (&self.team, self.key.clone().or(settings::variable(API_KEY)?)) {
            (None, Some(key)) => self.target.client(Some(key)),
            (Some(_), _) if self.target.dir().is_none() => {
                bail!("--team needs --dir; elsewhere the key decides the team")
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
    async fn read(response: Response) -> Refusal {
        let status = response.status();
        let seconds = response.headers().get(header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let passing = matches!(status.as_u16(), 429 | 502..=504);
        let usual = passing.then(|| Duration::from_secs(seconds.unwrap_or(1)));
        let body = response.bytes().await.unwrap_or_default();
        let (message, hint) = match serde_json::from_slice::<ErrorReply>(&body) {
            Ok(ErrorReply { error }) => (error.message, error.retry_after_ms.map(Duration::from_millis)),
            Err(_) => (OtlpError::decode(body).map_or_else(|_| "refused".into(), |reply| reply.message), None),
        };
        Refusal { status, message, retry_after: hint.or(usual) }
    }
}

struct Shared {
    nodes: Vec<Url>,
    /// Requests take the nodes in turn.
    next: AtomicUsize,
    /// Until some node has answered, a failure to connect means a wrong address rather than a passing fault.
    reached: AtomicBool,
}

/// Sends requests to a cluster.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    shared: Arc<Shared>,
    token: String,
    retry_for: Duration,
    silence: Duration,
}

impl Client {
    /// For requests that answer only when long work is done.
    pub fn patient(self) -> Client {
        Client { silence: Duration::MAX, ..self }
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    /// Sends a request to `/v1/` and `path` until it succeeds, fails for good, or the time for retries is over.
    pub async fn send(
        &self,
        method: Method,
        path: &[&str],
        with: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response> {
        ensure!(!path.iter().any(|part| matches!(*part, "" | "." | "..")), "a name or id can't be empty, . or ..");
        // The URL would drop tabs and line ends, and so name another team.
        ensure!(!path.concat().contains(char::is_control), "a name or id has no control characters");
        let Shared { nodes, next, reached } = &*self.shared;
        let (began, first) = (Instant::now(), next.fetch_add(1, Relaxed));
        let mut tries = 0;
        loop {
            let node = &nodes[(first + tries) % nodes.len()];
            tries += 1;
            let mut url = node.clone();
            if let Ok(mut segments) = url.path_segments_mut() {
                segments.pop_if_empty().push("v1").extend(path);
            }
            let request = with(self.http.request(method.clone(), url).bearer_auth(&self.token)).build()?;
            let outcome = tokio::time::timeout(self.silence, self.http.execute(request)).await;
            let (error, wait) = match outcome.map_err(anyhow::Error::new).and_then(|sent| Ok(sent?)) {
                Ok(response) => {
                    reached.store(true, Relaxed);
                    if response.status().is_success() {
                        return Ok(response);
                    }
                    let refusal = Refusal::read(response).await;
                    let wait = refusal.retry_after;
                    (refusal.into(), wait)
                }
                Err(_) if tries < nodes.len() => continue,
                Err(error) => {
                    let error = anyhow::anyhow!("no answer from {node}: {}", error.root_cause());
                    (error, reached.load(Relaxed).then_some(PAUSE_AFTER_FAILURE))
                }
            };
            match wait {
                Some(wait) if began.elapsed().saturating_add(wait) < self.retry_for => tokio::time::sleep(wait).await,
                _ => return Err(error),
            }
        }
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T> {
        json(self.send(Method::GET, path, |request| request).await?).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &[&str], body: &impl Serialize) -> Result<T> {
        json(self.send(Method::POST, path, |request| request.json(body)).await?).await
    }
}

/// The body of a reply.
pub async fn json<T: DeserializeOwned>(response: Response) -> Result<T> {
    response.json().await.context("the reply is cut short, or is not from a Tidewrack node")
}
