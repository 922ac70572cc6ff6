//! Sends spans in batches, several at a time.
//!
//! Of two copies of a span with the same end time, the one saved last stands. So a batch waits for every earlier one
//! that holds a copy of any of its spans, and the result is as if the file had been sent one span at a time.

use std::collections::{HashSet, VecDeque};

use anyhow::{Context, Result};
use bytes::Bytes;
use prost::Message;
use reqwest::{Method, header};
use tidewrack_spans::{
    SpanKey,
    otlp::{self, Losses, Span},
};
use tokio::task::JoinHandle;

use crate::{api::ExportResponse, cli::client::Client};

const BATCH_BYTES: usize = 4 << 20;
const BATCH_SPANS: usize = 10_000;

/// How many spans a batch had, and those that the node rejected.
type Sent = Result<(u64, Losses)>;

pub struct Sender {
    client: Client,
    concurrency: usize,
    batch: Vec<Span>,
    batch_bytes: usize,
    /// Oldest first.
    in_flight: VecDeque<(HashSet<SpanKey>, JoinHandle<Sent>)>,
    saved: u64,
    refused: Losses,
}

impl Sender {
    pub fn new(client: Client, concurrency: usize) -> Sender {
        Sender {
            client,
            concurrency,
            batch: Vec::new(),
            batch_bytes: 0,
            in_flight: VecDeque::new(),
            saved: 0,
            refused: Losses::default(),
        }
    }

    /// The spans acknowledged so far.
    pub fn saved(&self) -> u64 {
        self.saved
    }

    /// Valid spans that the cluster would not take, such as those past the team's retention.
    pub fn refused(&self) -> &Losses {
        &self.refused
    }

    pub async fn push(&mut self, span: Span) -> Result<()> {
        let shares_origin = self.batch.last().is_some_and(|last| last.origin == span.origin);
        self.batch_bytes +=
            span.body.len() + if shares_origin { 0 } else { span.origin.resource.len() + span.origin.scope.len() };
        self.batch.push(span);
        if self.batch_bytes >= BATCH_BYTES || self.batch.len() >= BATCH_SPANS {
            self.dispatch().await?;
        }
        Ok(())
    }

    /// Returns once every span pushed is saved.
    pub async fn flush(&mut self) -> Result<()> {
        if !self.batch.is_empty() {
            self.dispatch().await?;
        }
        self.wait_while(|sender| !sender.in_flight.is_empty()).await
    }

    async fn dispatch(&mut self) -> Result<()> {
        let keys: HashSet<SpanKey> = self.batch.iter().map(|span| span.key).collect();
        self.wait_while(|Sender { in_flight, concurrency, .. }| {
            in_flight.len() >= *concurrency || in_flight.iter().any(|(earlier, _)| !earlier.is_disjoint(&keys))
        })
        .await?;
        self.batch_bytes = 0;
        self.in_flight.push_back((keys, tokio::spawn(send(self.client.clone(), std::mem::take(&mut self.batch)))));
        Ok(())
    }

    async fn wait_while(&mut self, condition: impl Fn(&Sender) -> bool) -> Result<()> {
        while condition(self)
            && let Some((_, oldest)) = self.in_flight.pop_front()
        {
            let (sent, refused) = oldest.await??;
            self.saved += sent.saturating_sub(refused.rejected);
            self.refused.add(refused);
        }
        Ok(())
    }
}

async fn send(client: Client, spans: Vec<Span>) -> Sent {
    let count = spans.len() as u64;
    let body = Bytes::from(tokio::task::spawn_blocking(move || zstd::bulk::compress(&otlp::encode(&spans), 1)).await??);
    let reply = client.send(Method::POST, &["traces"], |request| {
        let request = request.header(header::CONTENT_TYPE, "application/x-protobuf");
        request.header(header::CONTENT_ENCODING, "zstd").body(body.clone())
    });
    let reply = ExportResponse::decode(reply.await?.bytes().await?).context("the reply is not OTLP")?;
    let mut refused = Losses::default();
    if let Some(partial) = reply.partial_success {
        refused.reject(partial.rejected.unsigned_abs(), partial.error_message);
    }
    Ok((count, refused))
}
