//! The request log. Each request of a known key leaves an entry in memory, which the [`writer`] later saves as a span.
//!
//! Entries are made whether or not the log is on, since a node hears of that only afterwards. No request waits for them: once they
//! are too many, they are only counted. See `journal/limits-and-log.md`.

mod leftovers;
mod spans;
pub mod writer;

use std::{collections::BTreeMap, sync::Arc};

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

use super::{Api, extract::token, health, ingest, types::SearchStats};

/// The memory for whole entries on one node. The writer is woken at a quarter of it.
const MEMORY: usize = 4 << 20;
/// So many of one kind of refusal are kept whole between two writes.
const WHOLE_REFUSALS: u64 = 100;
/// The status of a request whose client left before the reply, as nginx has it.
const ABANDONED: u16 = 499;

/// What a request's handler adds to its entry.
#[derive(Clone, Default)]
pub struct Notes(Arc<Mutex<Details>>);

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
        self.0.lock()
    }
}

/// As much of a client's text as an entry keeps.
pub fn clipped(text: &str) -> String {
    text[..text.floor_char_boundary(query::MAX_BYTES)].to_owned()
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

impl Entry {
    fn memory(&self) -> usize {
        let Details { teams, query, trace, action, path, .. } = &self.details;
        let texts = teams.iter().chain(query).chain(trace).chain(action).chain([path, &self.kind.route]);
        size_of::<Self>() + texts.map(|text| text.len() + size_of::<String>()).sum::<usize>()
    }
}

#[derive(Default)]
pub struct Log {
    unsaved: Mutex<Unsaved>,
    filling: Notify,
}

#[derive(Default)]
struct Unsaved {
    entries: Vec<Entry>,
    memory: usize,
    /// How many entries each kind has, and which of them sums up the rest.
    kinds: BTreeMap<Kind, (u64, Option<usize>)>,
    numbered: u64,
}

impl Log {
    fn add(&self, kind: Kind, began: Instant, mut details: Details) {
        let (Unsaved { entries, memory, kinds, numbered }, ended) = (&mut *self.unsaved.lock(), Instant::now());
        let (count, sum) = kinds.entry(kind.clone()).or_default();
        if let Some(sum) = sum.map(|at| &mut entries[at]) {
            (sum.requests, sum.ended) = (sum.requests + 1, ended);
            return;
        }
        // The second half of the memory is kept from those who have filled the first.
        let is_many = *count >= WHOLE_REFUSALS && (kind.status >= 400 || *memory > MEMORY / 2);
        if is_many || *memory > MEMORY {
            (*sum, details) = (Some(entries.len()), Details::default());
        }
        let entry = Entry { number: *numbered, kind, began, ended, requests: 1, details };
        (*count, *numbered, *memory) = (*count + 1, *numbered + 1, *memory + entry.memory());
        entries.push(entry);
        if *memory > MEMORY / 4 {
            self.filling.notify_one();
        }
    }

    fn take(&self) -> Vec<Entry> {
        let mut unsaved = self.unsaved.lock();
        let next = Unsaved { numbered: unsaved.numbered, ..Unsaved::default() };
        std::mem::replace(&mut *unsaved, next).entries
    }
}

impl Api {
    /// Whose token this is, whatever it allows and even if it no longer works, if the node knows.
    fn sender(&self, authorization: &str) -> Option<Sender> {
        let token = token(authorization)?;
        let of_key = |it: Caller| Sender { key_id: it.key_id(), team: (!it.is_across()).then_some(it.team) };
        self.node
            .identify(token)
            .map(of_key)
            .or_else(|| self.is_admin(token).then(|| Sender { key_id: "admin".into(), team: None }))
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
    let (began, notes) = (Instant::now(), Notes::default());
    let (method, route, path) = (request.method().to_string(), route.to_owned(), clipped(request.uri().path()));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_counted_in_bounded_memory_and_leaves_other_keys_their_entries() {
        let log = Log::default();
        let add = |key: &str, status, query: &str| {
            let (sender, route) = (Sender { key_id: key.into(), team: None }, "/v1/search".into());
            let details = Details { query: Some(query.into()), ..Details::default() };
            log.add(Kind { sender, method: "POST".into(), route, status }, Instant::now(), details);
        };
        (0..20_000).for_each(|turn| add("flood", [200, 429][turn % 2], &"x".repeat(1_000)));
        add("other", 429, "mine");
        let entries = log.take();
        assert!(entries.iter().map(Entry::memory).sum::<usize>() < MEMORY);
        assert_eq!(entries.iter().map(|entry| entry.requests).sum::<u64>(), 20_001);
        assert_eq!(entries.last().and_then(|entry| entry.details.query.as_deref()), Some("mine"));
    }
}
