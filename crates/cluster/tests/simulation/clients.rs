//! A team's requests, each of which is recorded for the checker and held to promise 4.

use std::{
    cell::{Cell, RefCell, RefMut},
    sync::{Arc, OnceLock},
    time::Duration,
};

use tidewrack_cluster::{Caller, Codec, Error, Node, Packed, Result, Scope, SearchReply, SearchRequest};
use tidewrack_engine::{Class, Work};
use tidewrack_index::Filter;
use tidewrack_spans::{TraceId, otlp::Span, query::Query};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    check,
    history::{Clock, History, Moment, NEVER, Read, Write},
    spans::{Question, Version, Words},
    world::{Machine, World},
};

/// Promise 4, and a few ticks.
const ANSWER_WITHIN: Duration = Duration::from_millis(5_050);
/// A search whose reads keep landing is not refused (promise 5). So while the store throttles, it may be answered as late as
/// its own work has earned, up to this.
const WHILE_THROTTLED: Duration = Duration::from_secs(8);
/// Nor is one whose work has earned it more than this from a slow store, if it never then goes 3 s without progress.
const USUAL: Duration = Duration::from_millis(4_700);

/// What a search had done for its time when it was answered.
#[derive(Debug, Clone, Copy)]
struct Progress {
    earned: Duration,
    never_stalled: bool,
}

/// Returns once a search has let a deadline pass: the later of what it has earned, and 3 s after its last read.
async fn stall(work: &Work) {
    loop {
        let due = work.deadline();
        sleep_until(due + (ANSWER_WITHIN - USUAL)).await;
        if work.deadline() <= due {
            return;
        }
    }
}

#[derive(Default)]
pub struct Clients {
    clock: RefCell<Clock>,
    keys: RefCell<Vec<String>>,
    histories: RefCell<Vec<History>>,
    names: Cell<u64>,
    /// Whether they read even a cluster that a restore has replaced.
    pub rescuing: Cell<bool>,
}

impl Clients {
    pub fn teams(&self) -> usize {
        self.keys.borrow().len()
    }

    pub fn key(&self, team: usize) -> String {
        self.keys.borrow()[team].clone()
    }

    pub fn history(&self, team: usize) -> RefMut<'_, History> {
        RefMut::map(self.histories.borrow_mut(), |histories| &mut histories[team])
    }

    pub fn inherit_keys(&self, other: &Self) {
        self.keys.replace(other.keys.borrow().clone());
        self.histories.replace(vec![History::default(); self.teams()]);
    }

    /// Goes on with a team that an earlier run had.
    pub fn adopt(&self, key: String, history: History) {
        self.keys.borrow_mut().push(key);
        self.histories.borrow_mut().push(history);
    }

    /// Panics if any team's history breaks a promise. Returns how many reads could not be judged.
    pub fn check(&self) -> usize {
        let check = |(team, history)| {
            check::check(history, &self.clock.borrow()).unwrap_or_else(|why| panic!("team {team}: {why}"))
        };
        self.histories.borrow().iter().enumerate().map(check).sum()
    }

    /// A number that was not given out before.
    pub fn fresh_name(&self) -> u64 {
        self.names.replace(self.names.get() + 1) + 1
    }
}

pub fn version(span: &Span) -> Version {
    let version = Version { key: span.key, end: span.end, name: span.name().parse().unwrap() };
    assert_eq!(span.body, version.span(&span.origin).body, "a span comes back as it was sent");
    version
}

impl Question {
    /// The request for its first page.
    pub fn request(&self) -> SearchRequest {
        SearchRequest {
            query: Query::parse(&self.words.syntax()).unwrap(),
            filter: self.filter.clone(),
            order: self.order,
            limit: self.limit,
            count: self.count,
            snippets: self.snippets,
            count_by: Default::default(),
            fields: Vec::new(),
            by_trace: self.by_trace,
            largest: None,
            at: None,
            after: None,
            cursor: None,
        }
    }
}

impl World {
    pub fn now(&self) -> Moment {
        self.clients.clock.borrow_mut().tick(self.sim.now())
    }

    pub async fn add_team(&self) {
        // A creation that reports failure may have taken its name.
        let create = |node: Node| {
            let name = format!("team {:04}", self.clients.fresh_name());
            async move { node.create_team(&name).await }
        };
        let key = self.admin("a team is created", create).await;
        self.clients.keys.borrow_mut().push(key.api_key);
        self.clients.histories.borrow_mut().push(History::default());
    }

    /// Sends a request as the HTTP layer would. `None` is a broken connection, or a refusal to try again after.
    pub async fn request<T, F>(
        &self,
        (team, via): (usize, &Machine),
        class: Class,
        serve: impl FnOnce(Node, Caller, Work) -> F + Send + 'static,
    ) -> Option<Result<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send,
    {
        let (key, rescuing) = (self.clients.key(team), self.clients.rescuing.get());
        let earned = Arc::new(OnceLock::new());
        let noted = earned.clone();
        let request = async move |node: Node| {
            let mut caller = node.authenticate(&key, Scope::Full).await?;
            caller.rescuing = rescuing;
            let work = match class {
                Class::Search => node.admit_read(&caller, false).await?,
                _ => node.admit_write(&caller).await?,
            };
            let search = (class == Class::Search).then(|| work.clone());
            let mut serving = Box::pin(serve(node, caller, work));
            let Some(work) = search else { return serving.await };
            let prompt = tokio::select! {
                biased;
                outcome = &mut serving => Some(outcome),
                () = stall(&work) => None,
            };
            let never_stalled = prompt.is_some();
            let outcome = if let Some(outcome) = prompt { outcome } else { serving.await };
            outcome.inspect(|_| _ = noted.set(Progress { earned: work.past().earned, never_stalled }))
        };
        self.in_time(via, class, &earned, request).await
    }

    /// `earned` is set by a search that is answered.
    async fn in_time<T, F>(
        &self,
        via: &Machine,
        class: Class,
        earned: &OnceLock<Progress>,
        request: impl FnOnce(Node) -> F,
    ) -> Option<Result<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (began, pauses) = (Instant::now(), via.pauses.get());
        let outcome = via.ask(request).await?;
        let (took, error) = (began.elapsed(), outcome.as_ref().err());
        let paused = pauses % 2 == 1 || pauses != via.pauses.get();
        let limit = match earned.get() {
            Some(it) if self.bucket.has_throttled_since(began) => it.earned.clamp(ANSWER_WITHIN, WHILE_THROTTLED),
            Some(it) if it.earned > USUAL && it.never_stalled && self.bucket.has_been_slow_since(began) => {
                if took > ANSWER_WITHIN {
                    tracing::info!("a slow store made a search take {took:?}: {it:?}");
                }
                WHILE_THROTTLED
            }
            _ => ANSWER_WITHIN,
        };
        assert!(
            took <= limit || paused,
            "{} took {took:?} over a request of {class:?}: {error:?}, {earned:?}",
            via.addr
        );
        let is_final = matches!(error, Some(Error::Damaged(_)));
        assert!(!is_final || self.bucket.may_be_damaged(), "a passing failure got no retry hint: {error:?}");
        match outcome {
            Err(error @ (Error::Unavailable(_) | Error::Damaged(_) | Error::Overloaded(_))) => {
                tracing::info!(%error, "{} refused a request of {class:?} after {took:?}", via.addr);
                None
            }
            other => Some(other),
        }
    }

    /// Whether the node says that a key is unknown, and not that it reads a team.
    pub async fn is_shut_out(&self, key: &str, via: &Machine) -> bool {
        let attempt = async || {
            let key = key.to_owned();
            let read = async move |node: Node| {
                let caller = node.authenticate(&key, Scope::Full).await?;
                node.read_trace(&caller, &node.admit_read(&caller, false).await?, TraceId([1; 16]), None)
                    .await
                    .map(drop)
            };
            self.in_time(via, Class::Search, &OnceLock::new(), read).await
        };
        matches!(self.until("a key is judged", attempt).await, Err(Error::Unauthorized(_)))
    }

    /// Sends the spans once, with a marker of their own. Returns whether they were acknowledged.
    pub async fn write(&self, team: usize, via: &Machine, spans: &[Version]) -> bool {
        let (number, sent) = (self.clients.history(team).writes.len(), self.now());
        let spans = [&[Version::marker(number as u64, self.sim.now().as_nanos() as u64)], spans].concat();
        let origin = Arc::default();
        let request: Vec<_> = spans.iter().map(|span| span.span(&origin)).collect();
        // Every other client compresses.
        let plain = tidewrack_spans::otlp::encode(&request);
        let packed =
            Packed::new(Codec::Zstd, zstd::bulk::compress(&plain, 1).unwrap().into()).filter(|_| number % 2 == 0);
        self.clients.history(team).writes.push(Write { spans, sent, acknowledged: NEVER });
        let ingest = async move |node: Node, mut caller: Caller, work| {
            caller.is_patient = number % 7 >= 5;
            if let Some(packed) = packed
                && let Some(expired) = node.pass_on(&caller, &work, packed).await?
            {
                return Ok(expired);
            }
            node.ingest(&caller, &work, request).await
        };
        let saved = self.request((team, via), Class::Ingest, ingest).await.map(Result::unwrap).is_some();
        tracing::debug!(team, number, saved, "a write to {} ended", via.addr);
        if saved {
            self.clients.history(team).writes[number].acknowledged = self.now();
        }
        saved
    }

    /// Sends the spans to any node until they are acknowledged.
    pub async fn save(&self, team: usize, spans: &[Version]) {
        self.until("a write is acknowledged", async || self.write(team, &self.any(), spans).await.then_some(())).await;
    }

    pub async fn delete(&self, team: usize, via: &Machine, trace: TraceId) -> bool {
        let sent = self.now();
        self.clients.history(team).deletions.entry(trace).or_insert((sent, NEVER));
        let delete = async move |node: Node, caller, work| node.delete_trace(&caller, &work, trace).await;
        let deleted = self.request((team, via), Class::Ingest, delete).await.map(Result::unwrap).is_some();
        if deleted {
            let now = self.now();
            self.clients.history(team).deletions.entry(trace).and_modify(|(_, done)| *done = now.min(*done));
        }
        deleted
    }

    fn begin_read(&self, question: Question) -> Read {
        let (hits, totals) = Default::default();
        Read { question, sent: self.now(), begun: NEVER, ended: NEVER, hits, totals, complete: false }
    }

    /// Starts a search whose pages are fetched one by one.
    pub fn pager(&self, team: usize, question: Question) -> Pager<'_> {
        Pager { world: self, team, read: self.begin_read(question), cursor: None }
    }

    /// Fetches one page. Returns its hits, unless it was refused.
    pub async fn search(&self, team: usize, via: &Machine, question: Question) -> Option<Vec<Version>> {
        let mut pager = self.pager(team, question);
        pager.next(via).await.then(|| pager.read.hits.clone())
    }

    /// Searches for everything until some node answers.
    pub async fn audit(&self, team: usize) -> Vec<Version> {
        self.until("a search is answered", async || self.search(team, &self.any(), Question::everything()).await).await
    }

    /// Returns whether it was answered.
    pub async fn read_trace(&self, team: usize, via: &Machine, trace: TraceId) -> bool {
        let mut read = self.begin_read(Question {
            filter: Filter { trace: Some(trace), ..Filter::default() },
            ..Question::everything()
        });
        let fetch = async move |node: Node, caller, work| {
            let (mut reader, mut spans) = (node.read_trace(&caller, &work, trace, None).await?, Vec::new());
            while let Some(chunk) = reader.next().await? {
                spans.extend(chunk.spans.iter().map(version));
            }
            Ok(spans)
        };
        let Some(hits) = self.request((team, via), Class::Search, fetch).await.map(Result::unwrap) else {
            return false;
        };
        let now = self.now();
        (read.begun, read.ended, read.hits, read.complete) = (now, now, hits, true);
        self.clients.history(team).reads.push(read);
        true
    }
}

/// A search in progress. What it has fetched is recorded when it is dropped.
pub struct Pager<'a> {
    world: &'a World,
    team: usize,
    pub read: Read,
    cursor: Option<String>,
}

impl Pager<'_> {
    /// Fetches the next page, and returns whether it was answered.
    pub async fn next(&mut self, via: &Machine) -> bool {
        self.try_next(via).await.map(Result::unwrap).is_some()
    }

    pub async fn try_next(&mut self, via: &Machine) -> Option<Result<()>> {
        let request = SearchRequest { cursor: self.cursor.clone(), ..self.read.question.request() };
        if self.cursor.is_none() {
            self.read.sent = self.world.now();
        }
        let search = async |node: Node, caller, work| node.search(&caller, &work, request).await;
        let reply = self.world.request((self.team, via), Class::Search, search).await;
        Some(reply?.map(|reply| self.record(reply)))
    }

    /// Fetches up to `pages` more pages, each from any node, and gives up after as many refusals.
    pub async fn fetch(&mut self, pages: usize, between: Duration) {
        for _ in 0..pages {
            self.next(&self.world.any()).await;
            if self.read.complete {
                return;
            }
            sleep(between).await;
        }
    }

    fn record(&mut self, reply: SearchReply) {
        let (read, now) = (&mut self.read, self.world.now());
        let (question, hits) = (&read.question, reply.hits.len());
        assert!(
            hits == question.limit || (hits < question.limit && reply.next_cursor.is_none()),
            "a page of {hits} hits"
        );
        assert_eq!(reply.total.is_some(), question.count);
        for (hit, snippets) in reply.hits {
            let hit = Version { key: hit.key, end: hit.end, name: hit.name.parse().unwrap() };
            assert_eq!(
                snippets.is_empty(),
                !question.snippets || question.words == Words::Anything,
                "{hit:?} {question:?}"
            );
            assert!(snippets.iter().all(|snippet| hit.text().contains(&snippet.text)), "{hit:?} has {snippets:?}");
            read.hits.push(hit);
        }
        read.totals.extend(reply.total);
        (read.begun, read.ended) = (read.begun.min(now), now);
        read.complete = reply.next_cursor.is_none() && question.limit > 0;
        self.cursor = reply.next_cursor;
    }
}

impl Drop for Pager<'_> {
    fn drop(&mut self) {
        if self.read.begun != NEVER {
            self.world.clients.history(self.team).reads.push(self.read.clone());
        }
    }
}
