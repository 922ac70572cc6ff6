//! Clients that change things: they save, resend, replace, delete, flush and revoke.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceResponse;
use prost::Message;
use serde_json::{Value, json};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};

use super::{CHAPTER_SPANS, Load, SILENCE, nap};
use crate::client::{Call, Export, Search, Team};
use crate::history::record::{Attempt, Batch, Deletion, KeyLife, NEVER, SECOND, acknowledged};
use crate::history::spans::{self, Draft, Identity, Scope, TRACES};
use crate::rng::Rng;

impl Load {
    /// Draws spans that the team has never sent, in one trace or in many.
    pub(super) fn fresh(&self, team: usize, count: usize, rng: &mut Rng) -> Vec<Draft> {
        let chapters = &mut self.chapters.lock()[team];
        if team == self.fleeting_team() {
            chapters.resize((self.now() / SECOND) as usize + 1, Vec::new());
        } else if chapters[chapters.len() - 1].len() >= CHAPTER_SPANS {
            chapters.push(Vec::new());
        }
        let chapter = chapters.len() - 1;
        let (first, spread) = (rng.below(TRACES.into()), *rng.pick(&[1, 3, usize::from(TRACES)]));
        let draw = |_| {
            let trace = (first + rng.below(spread)) as u8 % TRACES;
            let id =
                Identity { chapter: self.first_chapter + chapter as u32, trace, span: chapters[chapter].len() as u16 };
            chapters[chapter].push(id);
            Draft { id, stage: rng.below(2) as u8, size: rng.between(0, 600) }
        };
        (0..count).map(draw).collect()
    }

    /// Other copies of spans that were drawn before. They may end earlier, later or at the same time.
    fn revisions(&self, team: usize, rng: &mut Rng) -> Vec<Draft> {
        let chapter = self.some_chapter(team, rng);
        let known = &self.chapters.lock()[team][(chapter - self.first_chapter) as usize];
        let count = rng.between(1, 12).min(known.len());
        (0..count)
            .map(|_| Draft { id: *rng.pick(known), stage: rng.below(4) as u8, size: rng.between(0, 600) })
            .collect()
    }

    fn draw(&self, team: usize, rng: &mut Rng) -> Vec<Draft> {
        let count = if rng.chance(0.002) { rng.between(1_500, 6_000) } else { rng.between(1, 50) };
        let mut drafts = self.fresh(team, count, rng);
        if rng.chance(0.003) {
            // Large enough for a node to split the request.
            drafts.iter_mut().take(3).for_each(|draft| draft.size = rng.between(1 << 20, 4 << 20));
        } else if rng.chance(0.04) {
            // The size of a model call, whose text is logged and sealed in another way than a short one's.
            drafts.iter_mut().take(3).for_each(|draft| draft.size = rng.log_normal(60e3, 0.8) as usize);
        }
        if rng.chance(0.35) {
            drafts.extend(self.revisions(team, rng));
        }
        rng.shuffle(&mut drafts);
        drafts
    }

    /// Enters a batch in the record, and returns its number.
    pub(super) fn enter(&self, team: usize, drafts: Vec<Draft>) -> usize {
        let batches = &mut self.history.lock().batches;
        batches.push(Batch { team, drafts, ..Batch::default() });
        batches.len() - 1
    }

    /// The request that sends a batch with some key.
    pub(super) fn export(&self, batch: usize, team: &Team) -> Call {
        let drafts = self.history.lock().batches[batch].drafts.clone();
        let make = || Call::export(team, &Export::new(&spans::records(batch, &drafts), batch.is_multiple_of(2)));
        if drafts.iter().map(|draft| draft.size).sum::<usize>() > 100_000 { block_in_place(make) } else { make() }
    }

    /// Sends a batch once.
    pub(super) async fn send(&self, batch: usize, node: usize, call: &Call, patience: Duration) -> Attempt {
        self.record_send(batch, self.attempt(node, call, patience).await)
    }

    pub(super) fn record_send(&self, batch: usize, (mut attempt, body): (Attempt, Bytes)) -> Attempt {
        match ExportTraceServiceResponse::decode(body).map(|reply| reply.partial_success.unwrap_or_default()) {
            Ok(partial) if partial.rejected_spans >= 0 => attempt.rejected = partial.rejected_spans as u64,
            // This is recorded as a status that the checker won't accept.
            other => (attempt.status, attempt.note) = (206, format!("{other:?}")),
        }
        self.history.lock().batches[batch].attempts.push(attempt.clone());
        attempt
    }

    /// Sends a batch as clients do: some to two nodes at once, some hang up early, and some never try again.
    async fn deliver(&self, batch: usize, team: usize, rng: &mut Rng) {
        let (call, gives_up) = (self.export(batch, &self.teams[team]), rng.chance(0.25));
        loop {
            let node = rng.below(self.nodes());
            let patience = match rng.below(10) {
                0 => Duration::from_millis(rng.below(15) as u64),
                1..7 => Duration::from_secs(1),
                _ => SILENCE,
            };
            let first = self.send(batch, node, &call, patience);
            let attempt = if rng.chance(0.1) {
                tokio::join!(first, self.send(batch, (node + 1) % self.nodes(), &call, patience)).0
            } else {
                first.await
            };
            if !attempt.is_passing_failure() || gives_up || !self.is_running() {
                return;
            }
            nap(rng, 100).await;
        }
    }

    pub(super) async fn write_forever(self: Arc<Self>, team: usize, rate: f64, mut rng: Rng) {
        let (mut sent, mut due) = (Vec::new(), Instant::now());
        while self.is_running() {
            let drafts = self.draw(team, &mut rng);
            let Identity { chapter, trace, .. } = drafts[0].id;
            due = Instant::now().max(due + Duration::from_secs_f64(drafts.len().min(100) as f64 / rate));
            let batch = self.enter(team, drafts);
            self.deliver(batch, team, &mut rng).await;
            sent.push(batch);
            if rng.chance(0.3) {
                // The moment after an acknowledgment is when another node is likeliest to be behind.
                let node = rng.below(self.nodes());
                self.search_once(team, Scope::trace(chapter, trace), 999, node, Duration::from_secs(1)).await;
            }
            if rng.chance(0.15) {
                let age = if rng.chance(0.5) { rng.below(sent.len().min(30)) } else { rng.below(sent.len()) };
                self.deliver(sent[sent.len() - 1 - age], team, &mut rng).await;
            }
            sleep_until(due).await;
        }
    }

    pub(super) async fn delete_trace(&self, team: usize, trace: (u32, u8), rng: &mut Rng) {
        let path = format!("/v1/traces/{:032x}", spans::trace_id(trace.0, trace.1));
        let (attempts, _) = self.insist(&Call::new(Method::DELETE, path, &self.teams[team].api_key), rng).await;
        self.history.lock().deletions.push(Deletion { team, trace, attempts });
    }

    pub(super) async fn delete_forever(self: Arc<Self>, team: usize, mut rng: Rng) {
        while self.is_running() {
            nap(&mut rng, 4_000).await;
            let (chapter, trace) = (self.some_chapter(team, &mut rng), rng.below(TRACES.into()) as u8);
            self.delete_trace(team, (chapter, trace), &mut rng).await;
            let ask = |node| self.search_once(team, Scope::trace(chapter, trace), 999, node, SILENCE);
            futures::future::join_all((0..self.nodes()).map(ask)).await;
        }
    }

    /// Makes a key, has every node accept it, revokes it, and then offers it to every node again.
    pub(super) async fn revoke_forever(self: Arc<Self>, mut rng: Rng) {
        while self.is_running() {
            nap(&mut rng, 2_000).await;
            let team = rng.below(self.teams.len());
            let keys = format!("/v1/admin/teams/{}/keys", self.teams[team].name);
            let (_, body) =
                self.insist(&Call::post(&keys, &self.admin_token, &json!({"scope": "full"})), &mut rng).await;
            let made: Value = serde_json::from_slice(&body).unwrap_or_default();
            let (Some(id), Some(api_key)) = (made["id"].as_str(), made["api_key"].as_str()) else { continue };
            let search = Call::post("/v1/search", api_key, &Search { limit: 1, ..Search::new("c0") });
            let mut uses = self.offer_to_all(&search, Duration::from_millis(500)).await;
            nap(&mut rng, 2_000).await;
            let revoke = Call::new(Method::DELETE, format!("{keys}/{id}"), &self.admin_token);
            let (revocations, _) = self.insist(&revoke, &mut rng).await;
            let revoked = acknowledged(&revocations) != NEVER;
            let write = async { if revoked { Some(self.send_forbidden(team, api_key, &mut rng).await) } else { None } };
            let (searches, write) = tokio::join!(self.offer_to_all(&search, SILENCE), write);
            uses.extend(searches.into_iter().chain(write));
            self.history.lock().keys.push(KeyLife { uses, revocations });
        }
    }

    pub(super) async fn offer_to_all(&self, call: &Call, patience: Duration) -> Vec<Attempt> {
        let ask = async |node| self.attempt(node, call, patience).await.0;
        futures::future::join_all((0..self.nodes()).map(ask)).await
    }

    /// Sends new spans with a key that must not save them.
    pub(super) async fn send_forbidden(&self, team: usize, key: &str, rng: &mut Rng) -> Attempt {
        let batch = self.enter(team, self.fresh(team, 2, rng));
        self.history.lock().batches[batch].forbidden = true;
        let call = self.export(batch, &Team { name: String::new(), api_key: key.to_owned() });
        self.send(batch, rng.below(self.nodes()), &call, SILENCE).await
    }

    /// Asks a node to flush, and waits for at most `patience`. Whether it succeeds is no matter here.
    pub async fn flush(&self, node: usize, patience: Duration) {
        self.attempt(node, &Call::new(Method::POST, "/v1/admin/flush", &self.admin_token), patience).await;
    }

    /// Flushes make seals that race with writes.
    pub(super) async fn flush_forever(self: Arc<Self>, mut rng: Rng) {
        while self.is_running() {
            nap(&mut rng, 12_000).await;
            self.flush(rng.below(self.nodes()), Duration::from_secs(3)).await;
        }
    }
}
