//! OTLP ingest: what its two transports share.
//!
//! A request reserves all the memory that it is likely to need before its body is read. It asks for more only when it
//! turns out to be unusual: of unknown length, highly compressed, or made of very many spans.

mod decompress;
mod grpc;
mod http;
mod messages;
mod receive;
pub mod sdks;

use std::sync::Arc;

use axum::{Router, http::HeaderMap, routing::post};
use bytes::Bytes;
use tidewrack_cluster::{Codec, Connection, Limit, Node, Packed, Scope};
use tidewrack_engine::{Permit, Work};
use tidewrack_index::pause;
use tidewrack_spans::otlp::{self, JsonReader, Losses, Parser, Rejection, Signal};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    error::{Error, Result},
    extract::Team,
};
use decompress::Compression;
pub use messages::ExportResponse;
use messages::PartialSuccess;
pub use receive::receive_any;

pub const TRACES_PATH: &str = "/v1/traces";
pub const LOGS_PATH: &str = "/v1/logs";
/// What the first reservation assumes.
const USUAL_SPAN_BYTES: usize = 2048;
const USUAL_COMPRESSION: usize = 6;
/// A longer body is kept off the event loop, as is one that may inflate to that: a span is parsed in one step.
const LARGE_BODY: usize = 1 << 20;

pub fn routes() -> OpenApiRouter<Api> {
    let router = OpenApiRouter::new().routes(routes!(http::export_traces)).routes(routes!(http::export_logs));
    grpc::PATHS.into_iter().fold(router, |router, (path, signal)| {
        router.route(path, post(move |api, from, headers, body| grpc::export(signal, api, from, headers, body)))
    })
}

/// Whether requests to this path are writes.
pub fn is_path(path: &str) -> bool {
    [[TRACES_PATH, LOGS_PATH], sdks::PATHS].as_flattened().contains(&path)
        || grpc::PATHS.iter().any(|(own, _)| *own == path)
}

/// The same routes, which give every request this error in the form of its transport.
pub fn refusing(error: &Error) -> Router {
    let (for_http, for_grpc) = (error.clone(), error.clone());
    let over_http = post(async move |headers: HeaderMap| http::refusal(&headers, for_http));
    let over_grpc = post(async move || grpc::respond(Err(for_grpc)));
    let router = Router::new().route(TRACES_PATH, over_http.clone()).route(LOGS_PATH, over_http);
    grpc::PATHS.into_iter().fold(router, |router, (path, _)| router.route(path, over_grpc.clone()))
}

/// How a body is written.
#[derive(Clone, Copy)]
struct Format {
    signal: Signal,
    json: bool,
    compression: Option<Compression>,
}

impl Format {
    /// The body, if a writer could decode it.
    fn packed(self, body: &Bytes) -> Option<Packed> {
        let codec = match self.compression.filter(|_| !self.json && self.signal == Signal::Traces)? {
            Compression::Gzip => Codec::Gzip,
            Compression::Zstd => Codec::Zstd,
            Compression::Deflate => return None,
        };
        Packed::new(codec, body.clone())
    }

    /// The memory that a body of this length is likely to need in all.
    fn estimate(self, len: usize) -> usize {
        match self.compression {
            None => memory_for(len),
            Some(_) => len + memory_for((len * USUAL_COMPRESSION).min(decompress::ONE_PASS_BYTES)),
        }
    }
}

/// The memory that an uncompressed body of this length is likely to need in all.
fn memory_for(len: usize) -> usize {
    len + Node::ingest_memory(len, len / USUAL_SPAN_BYTES + 1)
}

async fn authenticate(api: &Api, from: &Connection, headers: &HeaderMap) -> Result<Team> {
    let (is_patient, mut team) =
        (api.node.is_patient(from), Team::authenticate(api, headers, super::keep::scope(headers, Scope::Write)).await?);
    team.caller.is_patient = is_patient;
    api.node.check_limit(&team.caller, Limit::Ingest)?;
    Ok(team)
}

/// Decodes a body that `hold` covers, and saves its spans.
async fn save(
    (team, from): (&Team, &Arc<Connection>),
    work: &Work,
    body: Vec<u8>,
    format: Format,
    hold: Permit,
) -> Result<ExportResponse> {
    scopeguard::defer!(from.answered());
    let (team, from, inner) = (team.clone(), from.clone(), work.clone());
    work.in_turn(Box::pin(async move { save_in_turn((&team, from), &inner, body, format, hold).await })).await
}

async fn save_in_turn(
    (team, from): (&Team, Arc<Connection>),
    work: &Work,
    body: Vec<u8>,
    format: Format,
    mut hold: Permit,
) -> Result<ExportResponse> {
    let body = Bytes::from(body);
    if let Some(packed) = format.packed(&body)
        && let Some(expired) = team.node().pass_on(&team.caller, work, packed.sent_on(from)).await?
    {
        return Ok(response(team, Losses::default(), expired));
    }
    let (body, format) = match inflate_short(&body, format, work, &mut hold).await {
        Some(plain) => {
            drop(body);
            (plain, Format { compression: None, ..format })
        }
        None => (Vec::from(body), format),
    };
    let (node, inner, large) =
        (team.node().clone(), work.clone(), body.len() > LARGE_BODY || format.compression.is_some());
    let decoding = async move { decode(body, format, (&node, &inner), &mut hold).await.map(|request| (request, hold)) };
    let (request, _hold) = if large { work.run(decoding).await } else { work.step(decoding).await }?;
    let otlp::Request { spans, losses, records, last_former, .. } = request;
    if let Some(last_start) = last_former {
        team.node().expect_former_records(&team.caller, work, last_start).await?;
    }
    let expired = match format.signal {
        Signal::Traces => team.node().ingest(&team.caller, work, spans).await,
        Signal::Logs => team.node().ingest_logs(&team.caller, work, spans, records).await,
    };
    Ok(response(team, losses, expired?))
}

/// Inflates a body that says it is short in one step, which needs no window, no copy and no other thread.
async fn inflate_short(body: &Bytes, format: Format, work: &Work, hold: &mut Permit) -> Option<Vec<u8>> {
    let packed = format.packed(body).filter(|packed| packed.inflated_len() <= LARGE_BODY)?;
    let fits = body.len() <= LARGE_BODY / 4 && hold.try_ensure(body.len() + memory_for(packed.inflated_len()));
    if fits { work.step(async move { packed.inflate() }).await } else { None }
}

fn response(team: &Team, mut losses: Losses, expired: u64) -> ExportResponse {
    losses.reject(expired, Rejection::Expired, "its start time is past the team's retention");
    team.node().note_rejected(&team.caller, &losses);
    let partial_success = (!losses.is_empty())
        .then(|| PartialSuccess { rejected: losses.rejected as i64, error_message: losses.to_string() });
    ExportResponse { partial_success }
}

async fn decode(
    mut body: Vec<u8>,
    format: Format,
    (node, work): (&Node, &Work),
    hold: &mut Permit,
) -> Result<otlp::Request> {
    if let Some(compression) = format.compression {
        body = decompress::decompress(compression, body, work, hold).await?;
    }
    let buffer = body.len();
    let mut losses = Losses::default();
    if format.json {
        (body, losses) = convert(format.signal, body).await?;
        // The limit on a span's names counts on a request taking no more than its protobuf.
        if buffer > otlp::MAX_SPAN_BYTES {
            body.shrink_to(body.len() + otlp::SPARE_BYTES);
        }
    }
    let spans = otlp::count_spans(&body)?;
    let need = buffer + Node::ingest_memory(body.len(), spans);
    let limit = hold.limit();
    let beyond_limit = || {
        let limit = limit >> 20;
        Error::too_large(format!(
            "saving these {spans} spans takes more than the {limit} MiB of this node's --memory-limit that is for \
             ingest; send them in smaller requests"
        ))
    };
    if need > limit {
        return Err(beyond_limit());
    }
    node.has_room_for(spans)?;
    hold.ensure(work, need, buffer).await?;
    hold.shrink_to(need);

    let mut parser = Parser::new(format.signal, Bytes::from(body))?;
    loop {
        let request = parser.step()?;
        // The reservation covers the spans themselves, but not their origins or the copies that repairs make.
        let extra = parser.memory().saturating_sub(spans * size_of::<otlp::Span>());
        if need + extra > limit {
            return Err(beyond_limit());
        }
        if extra > 64 << 10 {
            hold.ensure(work, need + extra, buffer + parser.memory()).await?;
        }
        match request {
            Some(request) => {
                losses.add(request.losses);
                return Ok(otlp::Request { losses, ..request });
            }
            None => pause().await,
        }
    }
}

async fn convert(signal: Signal, json: Vec<u8>) -> Result<(Vec<u8>, Losses)> {
    let mut reader = JsonReader::new(signal, json)?;
    loop {
        match reader.step()? {
            Some(converted) => return Ok(converted),
            None => pause().await,
        }
    }
}
