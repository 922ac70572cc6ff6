//! Requests that can be sent any number of times, and the checks of their answers.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use http_body_util::BodyExt;
use parking_lot::Mutex;

use super::span_meter::{SpanMeter, Spans};
use crate::bench::Bench;
use crate::client::{Call, Client, Export, Failure, Reply, Search, Stats, Team, Tried};
use crate::oracle::key_of;
use crate::otlp::{self, Record};
use crate::queries::Ask;
use crate::volley::Shot;

/// Stands for the first half of a trace id until a request is sent.
const PLACEHOLDER: [u8; 8] = *b"\xf7\x01TRACE\xf8";

fn wrong(message: impl ToString) -> Failure {
    Failure::Rejected { status: 200, message: message.to_string() }
}

/// Makes one attempt at a search whose request is ready. A count is made [anew](Search::anew).
async fn search_at(client: &Client, node: usize, search: &Search, call: &Call) -> Result<Reply, Failure> {
    let body = if search.count { serde_json::to_vec(&search.anew()).map_err(wrong)?.into() } else { call.body.clone() };
    serde_json::from_slice(&client.call_at(node, &Call { body, ..call.clone() }).await?).map_err(wrong)
}

/// One kind of request.
pub enum Load {
    /// Searches of spans that don't change meanwhile.
    Searches(Searches),
    /// Searches of teams that are writing.
    Live(LiveSearches),
    /// New spans.
    Exports(Exports),
    /// New spans and searches, by turns.
    Turns(Turns),
    /// Reads of one trace.
    Trace(TraceReads),
    /// A request that has to be rejected with this status, if it is not refused.
    Bad(Call, u16),
    /// A request whose reply is read to its end, and not kept.
    Any(Call),
}

impl Load {
    /// Makes one attempt at the request with this number. Only a search tells what it cost.
    pub async fn attempt(&self, client: &Client, number: usize) -> Result<Stats, Failure> {
        let node = client.next_node();
        let outcome = match self {
            Load::Searches(searches) => return searches.attempt(client, node, number).await,
            Load::Live(searches) => return searches.attempt(client, node, number).await,
            Load::Exports(exports) => exports.attempt(client, node, number).await,
            Load::Turns(turns) => return turns.attempt(client, node, number).await,
            Load::Trace(reads) => reads.attempt(client, node).await,
            Load::Any(call) => receive(client, node, call, |_| ()).await,
            Load::Bad(call, expected) => match client.call_at(node, call).await {
                Err(Failure::Rejected { status, .. }) if status == *expected => Ok(()),
                result => result.and(Err(wrong("a bad request succeeded"))),
            },
        };
        outcome.map(|()| Stats::default())
    }

    /// How many requests' worth has been served so far, if parts of one count.
    pub fn progress(&self) -> Option<f64> {
        let Load::Trace(reads) = self else { return None };
        Some(reads.received.load(Relaxed) as f64 / reads.spans.bytes as f64)
    }

    /// The new spans that it sends, if any.
    pub fn exports(&self) -> Option<&Exports> {
        match self {
            Load::Exports(exports) | Load::Turns(Turns { exports, .. }) => Some(exports),
            Load::Searches(_) | Load::Live(_) | Load::Trace(_) | Load::Bad(..) | Load::Any(_) => None,
        }
    }

    /// Checks what could not be checked as the answers came.
    pub async fn verify(&self, bench: &Bench) -> anyhow::Result<()> {
        match self {
            Load::Searches(searches) => searches.verify(bench),
            Load::Live(searches) => require_right(bench, &searches.kept.lock()),
            Load::Exports(exports) => exports.verify(&bench.cluster.client, 0).await,
            Load::Turns(turns) => turns.exports.verify(&bench.cluster.client, turns.finds.len() as u64).await,
            Load::Trace(_) | Load::Bad(..) | Load::Any(_) => Ok(()),
        }
    }
}

/// Searches that take turns. The oracle judges each one's first answer, and later ones have to agree with that.
pub struct Searches(Vec<(Ask, Call, OnceLock<Reply>)>);

impl Searches {
    /// The searches, made by these teams.
    pub fn load(teams: &[Team], asks: Vec<Ask>) -> Load {
        let prepare = |ask: Ask| {
            let call = Call::post("/v1/search", &teams[ask.team].api_key, &ask.search);
            (ask, call, OnceLock::new())
        };
        Load::Searches(Searches(asks.into_iter().map(prepare).collect()))
    }

    async fn attempt(&self, client: &Client, node: usize, number: usize) -> Result<Stats, Failure> {
        let (ask, call, first) = &self.0[number % self.0.len()];
        let reply = search_at(client, node, &ask.search, call).await?;
        let first = first.get_or_init(|| reply.clone());
        if reply.total != first.total || !reply.hits.iter().map(key_of).eq(first.hits.iter().map(key_of)) {
            return Err(wrong(format!("two answers to {:?} differ", ask.search.q)));
        }
        Ok(reply.stats)
    }

    fn verify(&self, bench: &Bench) -> anyhow::Result<()> {
        let now = Instant::now();
        let shot = |(ask, _, first): &(Ask, Call, OnceLock<Reply>)| {
            let tried = Tried { result: Ok(first.get()?.clone()), attempts: 1, refusals: 0, first_refusal: None };
            Some(Shot { ask: ask.clone(), due: now, sent: now, received: now, tried })
        };
        require_right(bench, &self.0.iter().filter_map(shot).collect::<Vec<_>>())
    }
}

/// Has the oracle judge the answers. A search that got none is not wrong.
pub fn require_right(bench: &Bench, shots: &[Shot]) -> anyhow::Result<()> {
    let wrong = bench.judge(shots)?.into_iter().find_map(|sample| sample.wrong);
    wrong.map_or(Ok(()), |why| Err(anyhow::anyhow!("a wrong answer: {why:?}")))
}

/// Searches that take turns while their answers change. The oracle judges a sample, once the writing has stopped.
pub struct LiveSearches {
    asks: Vec<(Ask, Call)>,
    answered: AtomicU64,
    kept: Mutex<Vec<Shot>>,
}

impl LiveSearches {
    /// One answer in so many is judged.
    const SAMPLE: u64 = 101;

    /// The searches, made by these teams.
    pub fn load(teams: &[Team], asks: &[Ask]) -> Load {
        let prepare = |ask: &Ask| (ask.clone(), Call::post("/v1/search", &teams[ask.team].api_key, &ask.search));
        let (answered, kept) = Default::default();
        Load::Live(LiveSearches { asks: asks.iter().map(prepare).collect(), answered, kept })
    }

    async fn attempt(&self, client: &Client, node: usize, number: usize) -> Result<Stats, Failure> {
        let ((ask, call), sent) = (&self.asks[number % self.asks.len()], Instant::now());
        let reply = search_at(client, node, &ask.search, call).await?;
        let stats = reply.stats;
        if self.answered.fetch_add(1, Relaxed).is_multiple_of(Self::SAMPLE) {
            let tried = Tried { result: Ok(reply), attempts: 1, refusals: 0, first_refusal: None };
            self.kept.lock().push(Shot { ask: ask.clone(), due: sent, sent, received: Instant::now(), tried });
        }
        Ok(stats)
    }
}

/// A request's body, and where its trace ids are.
struct Template {
    body: Bytes,
    ids: Vec<usize>,
}

/// Ingest requests of a new team. The bodies take turns, and each time their spans get new trace ids.
pub struct Exports {
    /// Who sends them.
    pub team: Team,
    templates: Vec<Template>,
    spans_each: u64,
    sent: AtomicU64,
    /// Requests that were acknowledged.
    saved: AtomicU64,
}

impl Exports {
    /// Each batch is one request. They all have the same number of spans.
    pub fn new(team: Team, batches: impl IntoIterator<Item = Vec<Record>>) -> Exports {
        let template = |mut records: Vec<Record>| {
            records.iter_mut().for_each(|record| record.span.trace_id[..8].copy_from_slice(&PLACEHOLDER));
            let body = Bytes::from(otlp::encode(&records));
            Template { ids: memchr::memmem::find_iter(&body, &PLACEHOLDER).collect(), body }
        };
        let templates: Vec<Template> = batches.into_iter().map(template).collect();
        let (spans_each, (sent, saved)) = (templates[0].ids.len() as u64, Default::default());
        Exports { team, templates, spans_each, sent, saved }
    }

    async fn attempt(&self, client: &Client, node: usize, number: usize) -> Result<(), Failure> {
        let (template, id) = (&self.templates[number % self.templates.len()], self.sent.fetch_add(1, Relaxed) + 1);
        // Only as much is copied as holds ids, so that a thousand large spans can be in flight.
        let changed = template.ids.last().map_or(0, |at| at + PLACEHOLDER.len());
        let (mut body, rest) = (template.body[..changed].to_vec(), template.body.slice(changed..));
        template.ids.iter().for_each(|&at| body[at..at + 8].copy_from_slice(&id.to_be_bytes()));
        let call = Call::export(&self.team, &Export { body: body.into(), encoding: "identity" });
        client.send_at(node, &Call { rest, ..call }).await?;
        self.saved.fetch_add(1, Relaxed);
        Ok(())
    }

    /// A request that was not acknowledged may have been saved too, but only whole. The team has so many `others` too.
    async fn verify(&self, client: &Client, others: u64) -> anyhow::Result<()> {
        let all = client.search(&self.team, &Search::count("")).await.result?.total.unwrap_or(0);
        let total = all.checked_sub(others).context("spans from before the flood are lost")?;
        let [least, most] = [&self.saved, &self.sent].map(|requests| requests.load(Relaxed) * self.spans_each);
        let is_right = (least..=most).contains(&total) && total.is_multiple_of(self.spans_each);
        ensure!(is_right, "{total} spans are saved, of {most} sent and {least} acknowledged");
        Ok(())
    }
}

/// One team's ingest requests and searches. All that start in one turn are of the same kind.
pub struct Turns {
    exports: Exports,
    /// A search for each span that the team had before, and that span's id.
    finds: Vec<(Call, String)>,
    start: Instant,
}

impl Turns {
    /// The length of a turn.
    pub const TURN: Duration = Duration::from_secs(2);

    /// The team has already saved these spans and no others, each with a query that no other span will match.
    pub fn load(exports: Exports, saved: &[(String, Record)]) -> Load {
        let find = |(query, record): &(String, Record)| {
            (Call::post("/v1/search", &exports.team.api_key, &Search::new(query)), hex::encode(&record.span.span_id))
        };
        Load::Turns(Turns { finds: saved.iter().map(find).collect(), exports, start: Instant::now() })
    }

    async fn attempt(&self, client: &Client, node: usize, number: usize) -> Result<Stats, Failure> {
        if (self.start.elapsed().as_millis() / Self::TURN.as_millis()).is_multiple_of(2) {
            return self.exports.attempt(client, node, number).await.map(|()| Stats::default());
        }
        let (call, id) = &self.finds[number % self.finds.len()];
        let reply: Reply = serde_json::from_slice(&client.call_at(node, call).await?).map_err(wrong)?;
        if !reply.hits.iter().map(|hit| &hit.span_id).eq([id]) {
            return Err(wrong(format!("a search for span {id} found {:?}", reply.hits)));
        }
        Ok(reply.stats)
    }
}

/// Reads of a whole trace. One read has been compared span by span, and the others must have as many spans, of as many bytes.
pub struct TraceReads {
    call: Call,
    spans: Spans,
    received: AtomicU64,
}

impl TraceReads {
    /// Reads whose replies have these spans.
    pub fn load(call: Call, spans: Spans) -> Load {
        Load::Trace(TraceReads { call, spans, received: AtomicU64::new(0) })
    }

    async fn attempt(&self, client: &Client, node: usize) -> Result<(), Failure> {
        let mut meter = SpanMeter::default();
        let take = |bytes: &Bytes| {
            self.received.fetch_add(bytes.len() as u64, Relaxed);
            meter.push(bytes);
        };
        receive(client, node, &self.call, take).await?;
        match meter.finish() {
            Some(spans) if spans == self.spans => Ok(()),
            other => Err(wrong(format!("a trace of {:?} came as {other:?}", self.spans))),
        }
    }
}

/// Reads a reply, and gives it to `take` as it comes.
async fn receive(client: &Client, node: usize, call: &Call, mut take: impl FnMut(&Bytes)) -> Result<(), Failure> {
    let mut body = client.open_at(node, call).await?;
    while let Some(frame) = body.frame().await {
        frame.map_err(|error| Failure::Broken(error.to_string()))?.data_ref().into_iter().for_each(&mut take);
    }
    Ok(())
}
