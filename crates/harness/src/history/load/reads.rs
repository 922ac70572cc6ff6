//! Clients that read: searches, pages, counts, outlines, traces and transcripts, and the last look at everything.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use prost::Message;
use serde::Deserialize;
use tokio::task::block_in_place;
use tokio::time::Instant;

use super::{Load, SILENCE, nap};
use crate::client::{Call, Hit, Reply, Search, Snapshot, Transcript};
use crate::history::questions::{Newer, Question, Tallies};
use crate::history::record::{Attempt, CopyId, Count, Inquiry, Page, Read};
use crate::history::spans::{self, Draft, INDEXED_WORDINGS, LOTS, Quote, Scope, TRACES, WHILE_RUNNING};
use crate::otlp;
use crate::rng::Rng;

/// Readers stop resting when their cursor is this old, and so finish within the ten minutes that it must last.
const LONGEST_REST: Duration = Duration::from_secs(530);
/// How long a page may keep failing.
const PAGE_PATIENCE: Duration = Duration::from_secs(90);

#[derive(Deserialize)]
struct Outline {
    spans: Vec<Hit>,
}

/// A way to read a trace.
#[derive(Clone, Copy)]
enum View {
    Whole,
    Outline,
    /// Its errors name the finished spans, since all of those have failed.
    Transcript,
}

impl Load {
    /// The copy that was sent under this name.
    fn named(&self, name: &str) -> Option<(Draft, CopyId)> {
        let copy = spans::copy_named(name)?;
        Some((*self.history.lock().batches.get(copy.0)?.drafts.get(copy.1)?, copy))
    }

    /// Adds a span of a reply to a page: as the copy that it names if it equals that, and otherwise as garbled.
    fn identify(&self, page: &mut Page, name: &str, equals: impl FnOnce(&Draft, CopyId) -> bool) {
        match self.named(name).filter(|(draft, copy)| equals(draft, *copy)) {
            Some((_, copy)) => page.hits.push(copy),
            None => page.garbled.push(format!("the span {name:?} is not as it was sent")),
        }
    }

    fn add_hits(&self, page: &mut Page, hits: &[Hit], has_fields: bool) {
        for hit in hits {
            self.identify(page, &hit.name, |draft, copy| {
                draft.is_hit(copy, hit) && (!has_fields || draft.has_cells(hit))
            });
        }
    }

    /// One attempt at one page, and the reply.
    pub(super) async fn page(&self, team: usize, search: &Search, node: usize, patience: Duration) -> (Page, Reply) {
        self.page_for(&self.teams[team].api_key, search, node, patience).await
    }

    async fn page_for(&self, key: &str, search: &Search, node: usize, patience: Duration) -> (Page, Reply) {
        let call = Call::post("/v1/search", key, search);
        let (attempt, body) = self.attempt(node, &call, patience).await;
        self.page_of(key, search, attempt, serde_json::from_slice(&body))
    }

    /// The page that a request has brought.
    pub(super) fn page_of(
        &self,
        key: &str,
        search: &Search,
        attempt: Attempt,
        reply: serde_json::Result<Reply>,
    ) -> (Page, Reply) {
        let mut page = Page { attempt, ..Page::default() };
        if !page.attempt.succeeded() {
            return (page, Reply::default());
        }
        let reply = reply.unwrap_or_else(|error| {
            page.garbled.push(error.to_string());
            Reply::default()
        });
        self.add_hits(&mut page, &reply.hits, search.fields == spans::COLUMNS);
        let is_across = self.teams.iter().all(|team| team.api_key != key);
        let team_of = |copy: &CopyId| Some(&self.teams[self.history.lock().batches[copy.0].team].name);
        if is_across && !reply.hits.iter().map(|hit| hit.team.as_ref()).eq(page.hits.iter().map(team_of)) {
            page.garbled.push("a hit does not name its team".into());
        }
        page.garbled.extend(reply.snapshot.is_empty().then(|| "the reply has no snapshot".into()));
        if reply.hits.len() > search.limit || reply.total.is_some() != search.count {
            page.garbled.push(format!("{} hits and total {:?} for {search:?}", reply.hits.len(), reply.total));
        }
        (page.total, page.more) = (reply.total, reply.hits.len() == search.limit && reply.next_cursor.is_some());
        (page, reply)
    }

    /// One attempt at the first page of a search.
    pub(super) async fn search_once(
        &self,
        team: usize,
        scope: Scope,
        limit: usize,
        node: usize,
        patience: Duration,
    ) -> Attempt {
        let search = scope.search(limit);
        let (mut page, reply) = self.page(team, &search, node, patience).await;
        for hit in reply.hits.iter().filter(|_| search.snippets) {
            // The text of a giant takes too long to make again.
            let is_right = |(draft, copy): (Draft, CopyId)| {
                scope.is_shown(&draft, &hit.snippets) && (draft.size > 100_000 || draft.has_texts(copy, &hit.snippets))
            };
            if !self.named(&hit.name).is_none_or(is_right) {
                let (name, snippets) = (&hit.name, &hit.snippets);
                page.garbled.push(format!("the hit {name:?} of {:?} has the snippets {snippets:?}", search.q));
            }
        }
        let attempt = page.attempt.clone();
        self.enter_read(Read { team, scope, pages: vec![page], ..Read::default() });
        attempt
    }

    /// Reads and records all pages of a scope. Returns whether it reached the end.
    async fn search_all(&self, team: usize, scope: Scope, limit: usize, rest: usize, rng: &mut Rng) -> bool {
        let fields = if rng.chance(0.3) { spans::COLUMNS.map(String::from).into() } else { Vec::new() };
        let search = Search { fields, ..scope.search(limit) };
        self.read_all(Read { team, scope, ..Read::default() }, search, rest, rng).await.is_some()
    }

    /// Records a read with all pages of its search. If it reached the end, this returns its number and its snapshot.
    pub(super) async fn read_all(
        &self,
        read: Read,
        search: Search,
        rest: usize,
        rng: &mut Rng,
    ) -> Option<(usize, Snapshot)> {
        let (pages, snapshot) = self.pages(&self.teams[read.team].api_key, search, rest, rng).await;
        Some(self.enter_read(Read { pages, ..read })).zip(snapshot)
    }

    /// Enters a read in the record, and returns its number.
    pub(super) fn enter_read(&self, read: Read) -> usize {
        let reads = &mut self.history.lock().reads;
        reads.push(read);
        reads.len() - 1
    }

    /// Follows cursors from node to node, resting up to `rest` ms between pages. The first page's snapshot is returned too, if
    /// it reached the end.
    pub(super) async fn pages(
        &self,
        key: &str,
        mut search: Search,
        rest: usize,
        rng: &mut Rng,
    ) -> (Vec<Page>, Option<Snapshot>) {
        let (mut pages, mut snapshot) = (Vec::new(), None);
        let (opened, mut deadline) = (Instant::now(), Instant::now() + PAGE_PATIENCE);
        let finished = loop {
            let (page, reply) = self.page_for(key, &search, rng.below(self.nodes()), SILENCE).await;
            snapshot = snapshot.or(page.attempt.succeeded().then(|| Snapshot::named(reply.snapshot)));
            let (answered, again, more) = (page.attempt.succeeded(), page.attempt.is_passing_failure(), page.more);
            pages.push(page);
            if !(more || again) || Instant::now() > deadline {
                break answered && !more;
            }
            if answered {
                search.cursor = reply.next_cursor;
                let rested = Instant::now() + Duration::from_millis(rng.below(rest + 1) as u64);
                while self.is_running() && Instant::now() < rested.min(opened + LONGEST_REST) {
                    nap(rng, rest.min(200)).await;
                }
                deadline = Instant::now() + PAGE_PATIENCE;
            } else {
                nap(rng, 200).await;
            }
        };
        (pages, snapshot.filter(|_| finished))
    }

    async fn read_trace(&self, team: usize, chapter: u32, trace: u8, view: View, node: usize) {
        let whole = Call::trace(&self.teams[team], &spans::trace_id(chapter, trace).to_be_bytes());
        let get = |rest| Call::get(format!("{}{rest}", whole.path), &self.teams[team].api_key);
        let (call, running) = match view {
            View::Whole => (whole, None),
            View::Outline => (get("?view=outline"), None),
            View::Transcript => (get("/transcript?text_bytes=20"), Some(false)),
        };
        let (attempt, body) = self.attempt(node, &call, SILENCE).await;
        let mut page = Page { attempt, ..Page::default() };
        if page.attempt.status == 404 {
            // This says that the trace has no spans, which is an answer to check like any other.
            page.attempt.status = 200;
        } else if page.attempt.succeeded()
            && let Err(error) = block_in_place(|| self.add_spans(&mut page, view, &body))
        {
            page.garbled.push(error.to_string());
        }
        let scope = Scope { running, ..Scope::trace(chapter, trace) };
        self.enter_read(Read { team, scope, pages: vec![page], ..Read::default() });
    }

    fn add_spans(&self, page: &mut Page, view: View, body: &[u8]) -> anyhow::Result<()> {
        match view {
            View::Whole => otlp::to_records(otlp::Request::decode(body)?).iter().for_each(|record| {
                self.identify(page, &record.span.name, |draft, copy| draft.is_record(copy, record));
            }),
            View::Outline => self.add_hits(page, &serde_json::from_slice::<Outline>(body)?.spans, false),
            View::Transcript => {
                let Transcript { entries, next_cursor } = serde_json::from_slice(body)?;
                if next_cursor.is_some() {
                    // It is not in the order of starts, so a part of it proves nothing.
                    (page.attempt.status, page.attempt.note) = (0, "over a page".into());
                    return Ok(());
                }
                let mut errors = Vec::from_iter(entries.iter().filter(|entry| entry.kind == "error"));
                errors.sort_by_cached_key(|entry| self.named(&entry.name).map(|(draft, _)| draft.id.key()));
                for entry in errors {
                    self.identify(page, &entry.name, |draft, _| entry.span_id == format!("{:016x}", draft.id.key().2));
                }
            }
        }
        Ok(())
    }

    async fn count(&self, team: usize, (query, running): (&str, Option<bool>), node: usize) {
        let (Page { attempt, total, .. }, _) = self.page(team, &Search::count(query), node, SILENCE).await;
        self.history.lock().counts.push(Count { team, running, attempt, total });
    }

    async fn count_state(&self, team: usize, (running, wording): (bool, usize), node: usize) {
        let query = Scope { running: Some(running), wording, ..Scope::default() }.search(0).q;
        self.count(team, (&query, Some(running)), node).await;
    }

    /// A reader with a `rest` only pages, and keeps its cursors open across seals, merges and faults.
    pub(super) async fn read_forever(self: Arc<Self>, team: usize, rest: Option<usize>, mut rng: Rng) {
        while self.is_running() {
            nap(&mut rng, 200).await;
            let (chapter, node) = (self.some_chapter(team, &mut rng), rng.below(self.nodes()));
            let scope = Scope::around(chapter, &mut rng);
            match rng.below(14) {
                _ if let Some(rest) = rest => {
                    _ = self.search_all(team, scope, rng.between(100, 300), rest, &mut rng).await;
                }
                0..3 => _ = self.search_once(team, scope, *rng.pick(&[20, 10_000, 10_000]), node, SILENCE).await,
                3 => _ = self.search_all(team, scope, rng.between(100, 300), 10, &mut rng).await,
                4 => _ = self.search_once(team, Scope { chapters: None, ..scope }, 200, node, SILENCE).await,
                5..7 => self.count(team, (rng.pick::<&str>(&spans::ALWAYS), None), node).await,
                7 => {
                    // Only a run that is about their paths can afford to count by those that read spans.
                    let wordings =
                        if self.is_shrunk && rng.chance(0.5) { WHILE_RUNNING.len() } else { INDEXED_WORDINGS };
                    self.count_state(team, (rng.chance(0.5), rng.below(wordings)), node).await;
                }
                8 => {
                    let scope = Scope { chapters: None, lot: Some(rng.below(LOTS.into()) as u8), ..scope };
                    self.search_once(team, scope, 20, node, SILENCE).await;
                }
                9 => {
                    let scope = Scope::around_in_time(chapter, &mut rng);
                    self.search_all(team, scope, *rng.pick(&[300, 301, 10_000]), 0, &mut rng).await;
                }
                _ => {
                    let view = *rng.pick(&[View::Whole, View::Whole, View::Outline, View::Transcript]);
                    self.read_trace(team, chapter, rng.below(TRACES.into()) as u8, view, node).await;
                }
            }
        }
    }

    /// Counts words, phrases and booleans in all of a team's segments, which is what volumes are for.
    pub(super) async fn count_forever(self: Arc<Self>, team: usize, mut rng: Rng) {
        while self.is_running() {
            nap(&mut rng, 400).await;
            let wording = *rng.pick(&[0, 1, 2, 6]);
            self.count_state(team, (rng.chance(0.5), wording), rng.below(self.nodes())).await;
        }
    }

    /// Searches for phrases from inside spans: mostly long ones, and mostly those that are not sealed yet.
    pub(super) async fn quote_forever(self: Arc<Self>, team: usize, mut rng: Rng) {
        while self.is_running() {
            nap(&mut rng, 100).await;
            let least = *rng.pick(&[Quote::LEAST_SIZE, 30_000, 30_000, 1 << 20]);
            let draft = {
                let batches = &self.history.lock().batches;
                let reach = if rng.chance(0.6) { batches.len().min(300) } else { batches.len() };
                let earlier = batches.iter().rev().skip(rng.below(reach + 1)).filter(|batch| batch.team == team);
                earlier.flat_map(|batch| &batch.drafts).find(|draft| draft.size >= least).copied()
            };
            let Some(draft) = draft else { continue };
            let scope = Scope::quote(Quote { draft, seed: rng.bits() });
            self.search_once(team, scope, *rng.pick(&[19, 20, 99, 100]), rng.below(self.nodes()), SILENCE).await;
        }
    }

    async fn inquire(&self, team: usize, chapter: u32, rng: &mut Rng) {
        let mut question = Question::draw(chapter, rng);
        question.newer = if self.has_format(7) { Newer::draw(rng) } else { Newer::default() };
        let (page, reply) = self.page(team, &question.search(), rng.below(self.nodes()), SILENCE).await;
        if question.newer != Newer::default() && self.came_too_soon(&page.attempt) {
            return;
        }
        self.history.lock().inquiries.push(Inquiry { team, question, page, tallies: Tallies::of(&reply), job: None });
    }

    pub(super) async fn inquire_forever(self: Arc<Self>, team: usize, mut rng: Rng) {
        while self.is_running() {
            nap(&mut rng, 100).await;
            self.inquire(team, self.some_chapter(team, &mut rng), &mut rng).await;
        }
    }

    /// Counts every team's spans on every node, and then reads them all.
    pub async fn sweep(&self) {
        futures::future::join_all((0..self.nodes()).map(|node| self.read_status(node))).await;
        for team in 0..self.teams.len() {
            let count = |wording| self.count_state(team, (wording % 3 > 0, wording), wording % self.nodes());
            stream::iter(0..INDEXED_WORDINGS).for_each_concurrent(4, count).await;
            for query in spans::ALWAYS {
                futures::future::join_all((0..self.nodes()).map(|node| self.count(team, (query, None), node))).await;
            }
            let read = async |first: u32| {
                let (scope, mut rng) =
                    (Scope { chapters: Some((first, first + 7)), ..Scope::default() }, Rng::new(&[first.into()]));
                self.inquire(team, first, &mut rng).await;
                if !self.search_all(team, scope, 10_000, 0, &mut rng).await {
                    self.history.lock().breakdowns.push(format!("team {team} could not read {scope:?} at the end"));
                }
            };
            stream::iter((self.first_chapter..=self.last_chapter(team)).step_by(8)).for_each_concurrent(4, read).await;
        }
    }
}
