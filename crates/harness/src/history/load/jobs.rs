//! Clients of jobs. They ask any node for a result, and again after deletions and faults.

use std::sync::Arc;

use hyper::{Method, header::HeaderName};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{Load, SETTLED_WITHIN, SILENCE, nap};
use crate::client::{Call, Search};
use crate::history::questions::{Newer, Question, Tallies};
use crate::history::record::{Attempt, Inquiry, Job, Read};
use crate::history::spans::{Scope, TRACES};
use crate::rng::Rng;

/// A job that was accepted.
struct Started {
    /// Its place in the record.
    number: usize,
    team: usize,
    chapter: u32,
    /// The reply to its start.
    reply: Value,
    search: Search,
    asked: Asked,
}

enum Asked {
    Question(Question),
    /// With the first read of its result, which all later ones must agree with.
    Pages(Scope, Option<usize>),
}

impl Started {
    fn path(&self) -> String {
        format!("/v1/jobs/{}", self.reply["id"].as_str().unwrap_or_default())
    }
}

impl Load {
    /// Keeps some of its jobs for the whole run.
    pub(super) async fn run_jobs_forever(self: Arc<Self>, team: usize, mut rng: Rng) {
        let mut kept = Vec::new();
        while self.is_running() {
            nap(&mut rng, 1_000).await;
            let Some(mut job) = self.start_job(team, &mut rng).await else { continue };
            if rng.chance(0.7) {
                self.read_result(&mut job, &mut rng).await;
            }
            if rng.chance(0.3) {
                self.delete_trace(team, (job.chapter, rng.below(TRACES.into()) as u8), &mut rng).await;
                self.read_result(&mut job, &mut rng).await;
            }
            kept.push(job);
            nap(&mut rng, 1_000).await;
            let mut job = kept.swap_remove(rng.below(kept.len()));
            self.read_result(&mut job, &mut rng).await;
            self.look_in_list(&job, &mut rng).await;
            if rng.chance(0.5) { self.delete_job(&job, &mut rng).await } else { kept.push(job) }
        }
    }

    async fn start_job(&self, team: usize, rng: &mut Rng) -> Option<Started> {
        let chapter = self.has_format(7).then(|| self.some_chapter(team, rng))?;
        let (search, asked) = if self.may_inquire(team) && rng.chance(0.5) {
            let question = Question { newer: Newer::draw(rng), ..Question::draw(chapter, rng) };
            (question.search(), Asked::Question(question))
        } else {
            let scope = rng.pick(&[Scope::around, Scope::around_in_time])(chapter, rng);
            (scope.search(*rng.pick(&[300, 301, 10_000])), Asked::Pages(scope, None))
        };
        let call = Call::post("/v1/jobs", &self.teams[team].api_key, &json!({ "search": search }));
        let call = call.with(HeaderName::from_static("idempotency-key"), &format!("{:032x}", rng.bits()));
        let (starts, body) = self.insist(&call, rng).await;
        if starts.iter().any(|attempt| self.came_too_soon(attempt)) {
            return None;
        }
        let is_accepted = starts.iter().any(Attempt::succeeded);
        let jobs = &mut self.history.lock().jobs;
        jobs.push(Job { starts, ..Job::default() });
        let reply = serde_json::from_slice(&body).unwrap_or_default();
        is_accepted.then(|| Started { number: jobs.len() - 1, team, chapter, reply, search, asked })
    }

    fn note_flaw(&self, job: &Started, flaw: String) {
        self.history.lock().jobs[job.number].flaws.push(flaw);
    }

    /// Asks one node for a job. That it does not know of it is an answer to check like any other.
    async fn look(&self, job: &Started, node: usize, wait_ms: usize) -> (Attempt, Option<Value>) {
        let call = Call::get(format!("{}?wait_ms={wait_ms}", job.path()), &self.teams[job.team].api_key);
        let (mut attempt, body) = self.attempt(node, &call, SILENCE).await;
        let reply = attempt.succeeded().then(|| serde_json::from_slice::<Value>(&body).unwrap_or_default());
        if attempt.status == 404 {
            attempt.status = 200;
        }
        self.history.lock().jobs[job.number].looks.push((attempt.clone(), reply.is_some()));
        (attempt, reply)
    }

    async fn look_in_list(&self, job: &Started, rng: &mut Rng) {
        let call = Call::get("/v1/jobs", &self.teams[job.team].api_key);
        let (attempt, body) = self.attempt(rng.below(self.nodes()), &call, SILENCE).await;
        let list: Value = serde_json::from_slice(&body).unwrap_or_default();
        let is_listed = list["jobs"].as_array().into_iter().flatten().any(|it| it["id"] == job.reply["id"]);
        self.history.lock().jobs[job.number].looks.push((attempt, is_listed));
    }

    /// Waits for its end, and returns the request that showed it, with the result.
    async fn wait_for_result(&self, job: &Started, rng: &mut Rng) -> Option<(Attempt, Value)> {
        let began = Instant::now();
        while began.elapsed() < SETTLED_WITHIN {
            match self.look(job, rng.below(self.nodes()), *rng.pick(&[0, 1_000])).await {
                (attempt, None) if !attempt.is_passing_failure() => return None,
                (_, None) => {}
                (_, Some(reply)) if reply["state"] == "running" => {}
                (attempt, Some(mut reply)) => {
                    let snapshots = [&reply["snapshot"], &reply["result"]["snapshot"]];
                    if reply["state"] == "done" && snapshots == [&job.reply["snapshot"]; 2] {
                        return Some((attempt, reply["result"].take()));
                    }
                    self.note_flaw(job, format!("began as {}, and is {:.1000}", job.reply, reply.to_string()));
                    return None;
                }
            }
            nap(rng, 200).await;
        }
        self.note_flaw(job, "never ended".into());
        None
    }

    async fn read_result(&self, job: &mut Started, rng: &mut Rng) {
        let Some((attempt, result)) = self.wait_for_result(job, rng).await else { return };
        let (team, key, number) = (job.team, &self.teams[job.team].api_key, Some(job.number));
        let (page, reply) = self.page_of(key, &job.search, attempt, serde_json::from_value(result));
        match &mut job.asked {
            Asked::Question(question) => {
                let inquiry =
                    Inquiry { team, question: question.clone(), page, tallies: Tallies::of(&reply), job: number };
                self.history.lock().inquiries.push(inquiry);
            }
            Asked::Pages(scope, first) => {
                let mut pages = vec![page];
                if pages[0].more {
                    pages.extend(
                        self.pages(key, Search { cursor: reply.next_cursor, ..job.search.clone() }, 0, rng).await.0,
                    );
                }
                let read =
                    self.enter_read(Read { team, scope: *scope, pages, at: *first, job: number, ..Read::default() });
                first.get_or_insert(read);
            }
        }
    }

    /// Another team tries first.
    async fn delete_job(&self, job: &Started, rng: &mut Rng) {
        let other = &self.teams[(job.team + 1) % self.teams.len()].api_key;
        for method in [Method::GET, Method::DELETE] {
            let (attempt, _) =
                self.attempt(rng.below(self.nodes()), &Call::new(method, job.path(), other), SILENCE).await;
            if attempt.status != 404 && !attempt.is_passing_failure() {
                self.note_flaw(job, format!("answers another team: {attempt:?}"));
            }
        }
        let call = Call::new(Method::DELETE, job.path(), &self.teams[job.team].api_key);
        let (mut deletions, _) = self.insist(&call, rng).await;
        // An earlier try has got through.
        deletions.iter_mut().skip(1).filter(|attempt| attempt.status == 404).for_each(|attempt| attempt.status = 200);
        self.history.lock().jobs[job.number].deletions = deletions;
        futures::future::join_all((0..self.nodes()).map(|node| self.look(job, node, 0))).await;
    }
}
