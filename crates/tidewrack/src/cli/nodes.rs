//! Which node a command asks next, and how long it waits for one.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use reqwest::Url;
use tokio::time::{sleep, timeout};

/// A node that has said nothing for this long is asked whether it is alive, and has [`ANSWER`] to say so.
const QUIET: Duration = Duration::from_secs(5);
const ANSWER: Duration = Duration::from_secs(10);

/// Why the next part of a reply did not come.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Nothing listens at the address, or nothing that speaks its protocol.
    #[error("{0}")]
    Absent(String),
    /// No connection was made in time.
    #[error("{0}")]
    Unreachable(String),
    /// A connection was made, and ended early.
    #[error("{0}")]
    Dropped(String),
    /// The node is frozen or cut off.
    #[error("it has fallen silent")]
    Silent,
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Failure {
        let (is_connect, is_timeout, error) = (error.is_connect(), error.is_timeout(), anyhow::Error::new(error));
        let is_foreign = error.chain().any(|cause| cause.downcast_ref().is_some_and(hyper::Error::is_parse));
        let cause = error.root_cause().to_string();
        if is_connect && is_timeout {
            Failure::Unreachable(cause)
        } else if is_connect || is_foreign {
            Failure::Absent(cause)
        } else {
            Failure::Dropped(cause)
        }
    }
}

pub struct Node {
    url: Url,
    http: reqwest::Client,
    /// It failed a request, and has not answered since.
    is_away: AtomicBool,
}

impl Node {
    pub fn url(&self, path: impl IntoIterator<Item = impl AsRef<str>>) -> Url {
        let mut url = self.url.clone();
        if let Ok(mut segments) = url.path_segments_mut() {
            segments.pop_if_empty().extend(path);
        }
        url
    }

    /// Whether it answers at all, or `None` if it is silent. One that refuses connections may still be finishing its requests.
    async fn answers(&self) -> Option<bool> {
        match self.http.get(self.url(["healthz"])).timeout(ANSWER).send().await {
            Err(error) if error.is_timeout() => None,
            outcome => Some(outcome.is_ok()),
        }
    }

    /// Waits for the next part of its reply while it is alive. That is no more than `longest`, since behind a load balancer
    /// another node may be the one that answers.
    pub async fn wait_for<T>(
        &self,
        longest: Duration,
        part: impl Future<Output = reqwest::Result<T>>,
    ) -> Result<T, Failure> {
        let while_alive = async {
            sleep(QUIET).await;
            while self.answers().await.is_some() {
                sleep(QUIET).await;
            }
        };
        tokio::select! {
            biased;
            part = part => Ok(part?),
            _ = timeout(longest, while_alive) => Err(Failure::Silent),
        }
    }
}

pub struct Nodes {
    all: Vec<Arc<Node>>,
    turn: AtomicUsize,
}

impl Nodes {
    pub fn new(urls: Vec<Url>, http: &reqwest::Client) -> Nodes {
        let node = |url| Arc::new(Node { url, http: http.clone(), is_away: AtomicBool::new(false) });
        Nodes { all: urls.into_iter().map(node).collect(), turn: AtomicUsize::new(0) }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The nodes for one request's tries. Requests start at each in turn, and pass over those that are away, unless all are.
    pub fn in_turn(&self) -> impl FnMut() -> Arc<Node> {
        let mut next = self.turn.fetch_add(1, Relaxed);
        move || {
            let node = |at: usize| &self.all[at % self.len()];
            let at = (next..next + self.len()).find(|&at| !node(at).is_away.load(Relaxed)).unwrap_or(next);
            next = at + 1;
            node(at).clone()
        }
    }

    /// Spares later requests a node that has failed, until it answers again.
    pub fn pass_over(&self, node: Arc<Node>) {
        if self.len() > 1 && !node.is_away.swap(true, Relaxed) {
            tokio::spawn(async move {
                sleep(QUIET).await;
                while node.answers().await != Some(true) {
                    sleep(QUIET).await;
                }
                node.is_away.store(false, Relaxed);
            });
        }
    }
}
