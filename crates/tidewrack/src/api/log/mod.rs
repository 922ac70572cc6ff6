//! The request log. Each request of a known key leaves an entry in memory, which the [`writer`] later saves as a span.
//!
//! Entries are made whether or not the log is on, since a node hears of that only afterwards. No request waits for them: once they
//! are too many, they are only counted. See `journal/limits-and-log.md`.

mod leftovers;
mod names;
mod secrets;
mod spans;
mod unsaved;
pub mod writer;

use std::sync::Arc;

use axum::{
    extract::{MatchedPath, Request, State},
    http::{Method, StatusCode, header},
    middleware::Next,
    response::Response,
};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tidewrack_cluster::Caller;
use tidewrack_spans::query;
use tokio::{sync::Notify, time::Instant};

pub use self::secrets::{Digits, Redactor};
use self::unsaved::Unsaved;
use super::{Api, extract::token, health, ingest, types::SearchStats};

/// The methods that are logged by name. Any other may be as long, and as secret, as its client likes.
const METHODS: [&str; 9] = ["GET", "HEAD", "POST", "PUT", "DELETE", "CONNECT", "OPTIONS", "TRACE", "PATCH"];
/// What stands for the rest, as in OpenTelemetry's conventions.
const OTHER: &str = "_OTHER";
/// No path that names something is longer.
const PATH_BYTES: usize = 1 << 10;
/// The status of a request whose client left before the reply, as nginx has it.
const ABANDONED: u16 = 499;

/// What a request's handler adds to its entry.
#[derive(Clone, Default)]
pub struct Notes {
    details: Arc<Mutex<Details>>,
    pub redactor: Arc<Redactor>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Details {
    /// The teams that it named or searched. Without any, the key's own is logged.
    pub teams: Vec<String>,
    pub query: Option<String>,
    pub stats: Option<SearchStats>,
    /// Of an MCP call.
    pub tool: Option<String>,
    pub trace: Option<String>,
    /// The [audit](super::audit) line of a change.
    pub action: Option<String>,
    path: String,
}

tokio::task_local!(static NOTES: Notes);

impl Notes {
    /// Those of the request whose handler is running. Work on the pool has to bring them along.
    pub fn current() -> Self {
        NOTES.try_with(Self::clone).unwrap_or_default()
    }

    pub fn edit(&self) -> MutexGuard<'_, Details> {
        self.details.lock()
    }
}

/// As much of a client's text as an entry keeps.
pub fn clipped(text: &str) -> String {
    cut(text, query::MAX_BYTES)
}

/// A word is not cut, since most of a secret would not be known for one.
fn cut(text: &str, bytes: usize) -> String {
    let kept = &text[..text.floor_char_boundary(bytes)];
    if kept.len() < text.len() { kept.trim_end_matches(|it: char| it.is_ascii_alphanumeric()) } else { kept }.to_owned()
}

/// What entries are summed up by.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Kind {
    sender: Sender,
    method: String,
    route: String,
    status: u16,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Sender {
    key_id: String,
    /// That of a team's own key.
    team: Option<u32>,
    team_name: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    /// Unique in this run of the node. Its span's ids come from it, so one that is saved twice stands once.
    number: u64,
    kind: Kind,
    #[serde(skip, default = "Instant::now")]
    began: Instant,
    #[serde(skip, default = "Instant::now")]
    ended: Instant,
    /// How many it stands for.
    requests: u64,
    details: Details,
}

/// An entry with its start and end in Unix nanoseconds.
type Dated = (Entry, (u64, u64));

pub struct Log {
    redactor: Arc<Redactor>,
    unsaved: Mutex<Unsaved>,
    filling: Notify,
}

impl Log {
    pub fn new(admin_token: &str) -> Self {
        Self { redactor: Redactor::new(admin_token).into(), unsaved: Mutex::default(), filling: Notify::new() }
    }

    fn add(&self, kind: Kind, began: Instant, details: Details) {
        let mut unsaved = self.unsaved.lock();
        unsaved.add(kind, began, details);
        if unsaved.is_filling() {
            self.filling.notify_one();
        }
    }

    fn take(&self) -> Vec<Entry> {
        self.unsaved.lock().take()
    }
}

impl Api {
    /// Whose token this is, whatever it allows and even if it no longer works, if the node knows.
    fn sender(&self, authorization: &str) -> Option<Sender> {
        let token = token(authorization)?;
        let of_key = |it: Caller| {
            let team = (!it.is_across()).then_some(it.team);
            Sender { key_id: it.key_id(), team, team_name: team.and_then(|team| self.node.known_name(team)) }
        };
        self.node
            .identify(token)
            .map(of_key)
            .or_else(|| self.is_admin(token).then(|| Sender { key_id: "admin".into(), team: None, team_name: None }))
    }

    /// Logs a search that was refused before it reached the router.
    pub(super) fn log_refusal(&self, authorization: &str, route: &str, status: StatusCode) {
        let Some(sender) = self.sender(authorization) else { return };
        let kind = Kind { sender, method: Method::POST.to_string(), route: route.into(), status: status.as_u16() };
        self.log.add(kind, Instant::now(), Details::default());
    }
}

/// Logs a request, unless it only sends spans or needs no key.
pub(super) async fn record(State(api): State<Api>, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    let is_logged = (route.starts_with("/v1/") || route == "/mcp") && !ingest::is_path(route);
    let Some(authorization) = request.headers().get(header::AUTHORIZATION).filter(|_| is_logged).cloned() else {
        return next.run(request).await;
    };
    let (began, notes) = (Instant::now(), Notes { details: Arc::default(), redactor: api.log.redactor.clone() });
    let method = METHODS.into_iter().find(|known| request.method() == known).unwrap_or(OTHER).to_owned();
    let (route, path) = (route.to_owned(), cut(request.uri().path(), PATH_BYTES));
    let mut status = scopeguard::guard(ABANDONED, |status| {
        let details = Details { path, ..std::mem::take(&mut *notes.edit()) };
        // By now the handler has looked the key up, if it was new to this node.
        if let Some(sender) = authorization.to_str().ok().and_then(|it| api.sender(it)) {
            api.log.add(Kind { sender, method, route, status }, began, details);
        }
    });
    let response = NOTES.scope(notes.clone(), next.run(request)).await;
    *status = health::status(&response).as_u16();
    response
}
