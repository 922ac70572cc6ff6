//! Sends spans in batches, several at a time.
//!
//! Of two copies of a span with the same end time, the one saved last stands. So a batch waits for every earlier one
//! that holds a copy of any of its spans, and the result is as if the file had been sent one span at a time. A try that was
//! given up may arrive later still, so each is [guarded](Client::guarded).

use std::collections::{HashSet, VecDeque};

use anyhow::{Context, Result};
use bytes::Bytes;
use prost::Message;
use reqwest::{Method, StatusCode, header};
use tidewrack_spans::{
    SpanKey,
    otlp::{self, Signal, Span},
};
use tokio::task::JoinHandle;

use crate::{
    api::ExportResponse,
    cli::client::{Client, status_of},
};

pub const BATCH_BYTES: usize = 4 << 20;
const BATCH_SPANS: usize = 10_000;
/// Several spans or annotations are halved once they have been overtaken so often. A whole batch outlasts other commands, which each win once.
/// Its halves are up against a sender that keeps on, so they give up sooner.
const MOST_OVERTAKEN: (usize, usize) = (10, 3);
/// The refusals that fewer of them may be spared.
const FOR_HALVES: [StatusCode; 3] =
    [StatusCode::BAD_REQUEST, StatusCode::PRECONDITION_FAILED, StatusCode::PAYLOAD_TOO_LARGE];

/// How many spans a batch had, and those that the node rejected.
type Sent = Result<(u64, Refused)>;

/// Spans that the cluster did not take.
#[derive(Default)]
pub struct Refused {
    pub rejected: u64,
    /// What it said of the first.
    pub cause: Option<String>,
}

impl Refused {
    fn add(&mut self, count: u64, cause: String) {
        self.rejected += count;
        self.cause = self.cause.take().or((count > 0).then_some(cause));
    }
}

/// Spans that wait for more. For logs, each has its record in place of its body, so that they are encoded as logs.
#[derive(Default)]
struct Batch {
    spans: Vec<Span>,
    keys: HashSet<SpanKey>,
    bytes: usize,
    /// How many were pushed.
    count: u64,
}

pub struct Sender {
    client: Client,
    concurrency: usize,
    /// By signal.
    batches: [Batch; 2],
    /// Oldest first.
    in_flight: VecDeque<(HashSet<SpanKey>, JoinHandle<Sent>)>,
    saved: u64,
    refused: Refused,
}

impl Sender {
    pub fn new(client: Client, concurrency: usize) -> Sender {
        Sender {
            client: client.guarded(),
            concurrency,
            batches: Default::default(),
            in_flight: VecDeque::new(),
            saved: 0,
            refused: Refused::default(),
        }
    }

    /// The spans acknowledged so far.
    pub fn saved(&self) -> u64 {
        self.saved
    }

    /// Valid spans that the cluster would not take, such as those past the team's retention.
    pub fn refused(&self) -> &Refused {
        &self.refused
    }

    pub async fn push(&mut self, span: Span) -> Result<()> {
        self.add(Signal::Traces, span).await
    }

    /// Sends a log record in place of its span.
    pub async fn push_record(&mut self, span: Span, record: Bytes) -> Result<()> {
        self.add(Signal::Logs, Span { body: record, ..span }).await
    }

    async fn add(&mut self, signal: Signal, span: Span) -> Result<()> {
        let batch = &mut self.batches[signal as usize];
        batch.count += 1;
        // In one request, a record that is sent again would be a second span.
        if !batch.keys.insert(span.key) && signal == Signal::Logs {
            return Ok(());
        }
        let (last, origin) = (batch.spans.last().map(|last| &last.origin), &span.origin);
        if last != Some(origin) {
            let shares_resource = last.is_some_and(|last| std::ptr::eq(&*last.resource, &*origin.resource));
            batch.bytes += origin.scope.len() + if shares_resource { 0 } else { origin.resource.len() };
        }
        batch.bytes += span.body.len();
        batch.spans.push(span);
        if batch.bytes >= BATCH_BYTES || batch.spans.len() >= BATCH_SPANS {
            self.dispatch(signal).await?;
        }
        Ok(())
    }

    /// Returns once every span pushed is saved.
    pub async fn flush(&mut self) -> Result<()> {
        for signal in [Signal::Traces, Signal::Logs] {
            if self.batches[signal as usize].count > 0 {
                self.dispatch(signal).await?;
            }
        }
        self.wait_while(|sender| !sender.in_flight.is_empty()).await
    }

    /// Counts a copy that is not sent, since another of the same span is.
    pub fn pass_over(&mut self) {
        self.saved += 1;
    }

    async fn dispatch(&mut self, signal: Signal) -> Result<()> {
        let Batch { spans, keys, count, .. } = std::mem::take(&mut self.batches[signal as usize]);
        self.wait_while(|Sender { in_flight, concurrency, .. }| {
            in_flight.len() >= *concurrency || in_flight.iter().any(|(earlier, _)| !earlier.is_disjoint(&keys))
        })
        .await?;
        self.in_flight.push_back((keys, tokio::spawn(send(self.client.clone(), signal, spans, count))));
        Ok(())
    }

    async fn wait_while(&mut self, condition: impl Fn(&Sender) -> bool) -> Result<()> {
        while condition(self)
            && let Some((_, oldest)) = self.in_flight.pop_front()
        {
            let (sent, refused) = oldest.await??;
            self.saved += sent.saturating_sub(refused.rejected);
            self.refused.add(refused.rejected, refused.cause.unwrap_or_default());
        }
        Ok(())
    }
}

/// Sends what passes a limit together, or what other senders keep overtaking, in halves, in order, until one that is refused is alone.
/// `note` hears of each reply, and of each such refusal.
pub async fn in_halves<T: Clone, R, F: Future<Output = Result<R>>>(
    client: &Client,
    all: Vec<T>,
    post: impl Fn(Client, Vec<T>) -> F,
    mut note: impl FnMut(Result<R, (&T, anyhow::Error)>) -> Result<()>,
) -> Result<()> {
    let (mut parts, mut most) = (vec![all], MOST_OVERTAKEN.0);
    while let Some(mut part) = parts.pop() {
        // A single one keeps its place in line between tries, so only that is sure to get its turn.
        let client = if part.len() > 1 { client.overtaken_at_most(most) } else { client.clone() };
        most = MOST_OVERTAKEN.1;
        match (post(client, part.clone()).await, &part[..]) {
            (Ok(reply), _) => note(Ok(reply))?,
            (Err(error), _) if !status_of(&error).is_some_and(|status| FOR_HALVES.contains(&status)) => {
                return Err(error);
            }
            (Err(error), [alone]) => note(Err((alone, error)))?,
            (Err(_), _) => parts.extend([part.split_off(part.len() / 2), part]),
        }
    }
    Ok(())
}

async fn send(client: Client, signal: Signal, spans: Vec<Span>, count: u64) -> Sent {
    let mut refused = Refused::default();
    let note = |outcome: Result<ExportResponse, (&Span, anyhow::Error)>| {
        match outcome {
            Ok(ExportResponse { partial_success }) => {
                partial_success.into_iter().for_each(|it| refused.add(it.rejected.unsigned_abs(), it.error_message));
            }
            Err((Span { key, .. }, error)) => {
                refused.add(1, format!("span {} of trace {}: {error}", key.span, key.trace))
            }
        }
        Ok(())
    };
    in_halves(&client, spans, move |client, spans| post(client, signal, spans), note).await?;
    Ok((count, refused))
}

async fn post(client: Client, signal: Signal, spans: Vec<Span>) -> Result<ExportResponse> {
    let path = [if signal == Signal::Logs { "logs" } else { "traces" }];
    let compress = move || {
        let mut request = otlp::encode(&spans);
        if let [alone] = &spans[..] {
            request.extend(otlp::padding(signal, alone));
        }
        zstd::bulk::compress(&request, 1)
    };
    let body = Bytes::from(tokio::task::spawn_blocking(compress).await??);
    let reply = client.send(Method::POST, &path, |request| {
        let request = request.header(header::CONTENT_TYPE, "application/x-protobuf");
        request.header(header::CONTENT_ENCODING, "zstd").body(body.clone())
    });
    ExportResponse::decode(reply.await?).context("the reply is not OTLP")
}
