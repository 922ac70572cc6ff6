//! Reading and deleting a trace, and reading one span or all that are unsealed.

use axum::{
    Json,
    extract::State,
    http::{HeaderMap, Uri, header},
    response::{IntoResponse, Response},
};
use tidewrack_cluster::{Scope, TraceChunk, TraceReader};
use tidewrack_engine::Work;
use tidewrack_index::{Order, pause};
use tidewrack_spans::{
    SpanId, TraceId,
    otlp::{self, JsonWriter},
};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api, audit,
    error::{Error, Result},
    export::SNAPSHOT_HEADER,
    extract::{InPath, InUrl, Team, parse},
    reply::{self, JSON, PART, PROTOBUF, Parts},
    search::{self, MAX_LIMIT, hits_size},
    types::{Deletion, Hit, Outline, Search, TraceOptions},
};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(read_trace, delete_trace))
        .routes(routes!(read_span))
        .routes(routes!(read_unsealed))
}

/// Only a chunk with a giant span or origin takes more memory.
const GIANT_CHUNK: usize = 16 << 20;
/// While a chunk waits on disk it keeps one part in so many of its memory or of its file, so that its team's share bounds the files too.
const DISK_PER_MEMORY: usize = 16;

/// What stands before, between and after the chunks of a reply in JSON.
type Layout = [&'static str; 3];
const ONE_REQUEST: Layout = [r#"{"resourceSpans":["#, ",", "]}"];
const REQUESTS: Layout = [r#"[{"resourceSpans":["#, "]},\n{\"resourceSpans\":[", "]}]"];

/// A trace as OTLP, or its outline.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "it only describes a reply that is streamed")]
enum TraceReply {
    Outline(Outline),
    Otlp(OtlpTrace),
}

/// An OTLP ExportTraceServiceRequest.
#[derive(serde::Serialize, ToSchema)]
#[serde(rename_all = "camelCase")]
struct OtlpTrace {
    #[schema(value_type = Vec<Object>)]
    resource_spans: Vec<serde_json::Value>,
}

/// Streams a trace as OTLP, or its outline.
///
/// A failure midway breaks the connection, and what came until then can't be parsed.
#[utoipa::path(
    get,
    path = "/v1/traces/{trace_id}",
    params(("trace_id" = String, Path), TraceOptions),
    responses((
        status = OK,
        description = "An OTLP ExportTraceServiceRequest; with `view=outline`, the outline.",
        content((TraceReply = "application/json"), ("application/x-protobuf"))
    ))
)]
async fn read_trace(
    team: Team,
    InPath(trace): InPath<String>,
    InUrl(options): InUrl<TraceOptions>,
    headers: HeaderMap,
) -> Result<Response> {
    let trace = parse(&trace)?;
    let paged = options.limit.is_some() || options.cursor.is_some();
    match options.view {
        None if paged => Err(Error::invalid("limit and cursor go with view=outline")),
        None => otlp_reply(&team, trace, None, &headers).await,
        Some(_) if paged => {
            let work = team.admit_read(options.limit.is_none_or(|limit| limit > 1000)).await?;
            let page = outline(&team, &work, trace, options.limit.unwrap_or(MAX_LIMIT), options.cursor).await?;
            reply::encode(&work, hits_size(&page.spans), page).await.map(reply::json)
        }
        Some(_) => whole_outline(&team, trace).await,
    }
}

/// Streams the spans with this id as OTLP. There are several only if their start times differ.
#[utoipa::path(
    get,
    path = "/v1/traces/{trace_id}/spans/{span_id}",
    params(("trace_id" = String, Path), ("span_id" = String, Path)),
    responses((
        status = OK,
        description = "An OTLP ExportTraceServiceRequest.",
        content((Object = "application/json"), ("application/x-protobuf"))
    ))
)]
async fn read_span(
    team: Team,
    InPath((trace, span)): InPath<(String, String)>,
    headers: HeaderMap,
) -> Result<Response> {
    otlp_reply(&team, parse(&trace)?, Some(parse(&span)?), &headers).await
}

/// Streams the spans that are not yet in the bucket, and needs nothing from there.
///
/// The header `Tidewrack-Snapshot` names their snapshot.
#[utoipa::path(
    get,
    path = "/v1/unsealed",
    responses((status = OK, description = "An array of OTLP ExportTraceServiceRequests.", body = Vec<Object>))
)]
async fn read_unsealed(team: Team, headers: HeaderMap) -> Result<Response> {
    let work = team.admit_read(true).await?;
    let mut reader = team.node().read_unsealed(&team.caller, &work).await?;
    audit::export(&team.caller);
    let (first, keeps_unknown) = (reader.next().await?, keeps_unknown(&headers));
    let snapshot = [(SNAPSHOT_HEADER, reader.snapshot())];
    let spans = reply::streamed(work, JSON, |parts| send_json(reader, first, REQUESTS, keeps_unknown, parts));
    Ok((snapshot, spans).into_response())
}

/// Deletes a trace for good. It needs a key of full scope.
#[utoipa::path(
    delete,
    path = "/v1/traces/{trace_id}",
    params(("trace_id" = String, Path)),
    responses((status = OK, body = Deletion))
)]
async fn delete_trace(
    State(api): State<Api>,
    uri: Uri,
    headers: HeaderMap,
    trace: Result<InPath<String>>,
) -> Result<Json<Deletion>> {
    let mut team = Team::authenticate(&api, &headers, Scope::Full).await?;
    team.enter_to_write(&uri).await?;
    let trace = parse(&trace?.0)?;
    let work = team.admit_write().await?;
    let spans = team.node().count_trace(&team.caller, trace).await;
    let action = format!("delete trace {trace} of team number {}, by key {}", team.caller.team, team.caller.key_id());
    audit::logged(action, team.node().delete_trace(&team.caller, &work, trace)).await?;
    Ok(Json(Deletion { spans }))
}

/// One page of a trace's outline. It is shorter than `limit` if its names are very long.
pub async fn outline(
    team: &Team,
    work: &Work,
    trace: TraceId,
    limit: usize,
    cursor: Option<String>,
) -> Result<Outline> {
    if !(1..=MAX_LIMIT).contains(&limit) {
        return Err(Error::invalid("limit is from 1 to 10,000"));
    }
    let first = cursor.is_none();
    let search =
        Search { limit: Some(limit), order: Some(Order::Oldest), snippets: Some(false), cursor, ..Search::default() };
    let mut request = search::request(&search)?;
    request.filter.trace = Some(trace);
    let reply = loop {
        match team.node().search(&team.caller, work, request.clone()).await {
            Err(error) if error.may_be_for_size() && request.limit > 1 => request.limit = request.limit.div_ceil(8),
            reply => break reply?,
        }
    };
    if first && reply.hits.is_empty() {
        return Err(Error::not_found("there is no such trace"));
    }
    let spans = outlined(work, reply.hits.into_iter().map(|(hit, _)| hit).collect()).await;
    Ok(Outline { spans, next_cursor: reply.next_cursor })
}

async fn outlined(work: &Work, hits: Vec<tidewrack_index::Hit>) -> Vec<Hit> {
    let spans = hits.into_iter().map(|hit| Hit { size_bytes: Some(hit.size), ..search::hit(hit) });
    work.run(async move { spans.collect() }).await
}

async fn whole_outline(team: &Team, trace: TraceId) -> Result<Response> {
    let work = team.admit_read(true).await?;
    let mut reader = team.node().read_trace(&team.caller, &work, trace, None).await?;
    let hits = reader.next_hits().await?;
    if hits.is_empty() {
        return Err(Error::not_found("there is no such trace"));
    }
    let mut spans = outlined(&work, hits).await;
    if !reader.has_more() {
        return reply::encode(&work, hits_size(&spans), Outline { spans, next_cursor: None }).await.map(reply::json);
    }
    let send = async move |work: Work, parts: Parts| {
        let mut before: &[u8] = br#"{"spans":["#;
        loop {
            if !spans.is_empty() {
                let array = reply::encode(&work, hits_size(&spans), spans).await?;
                parts.send(std::mem::replace(&mut before, b",")).await?;
                parts.send(array.slice(1..array.len() - 1)).await?;
            }
            if !reader.has_more() {
                return parts.send(r#"],"next_cursor":null}"#).await;
            }
            spans = outlined(&work, reader.next_hits().await?).await;
        }
    };
    Ok(reply::streamed(work.clone(), JSON, |parts| send(work.without_place(), parts)))
}

/// Starts reading a trace or span, and gets its first chunk.
async fn open(team: &Team, work: &Work, trace: TraceId, span: Option<SpanId>) -> Result<(TraceReader, TraceChunk)> {
    let mut reader = team.node().read_trace(&team.caller, work, trace, span).await?;
    let missing = || Error::not_found(if span.is_some() { "there is no such span" } else { "there is no such trace" });
    let first = reader.next().await?.ok_or_else(missing)?;
    Ok((reader, first))
}

async fn otlp_reply(team: &Team, trace: TraceId, span: Option<SpanId>, headers: &HeaderMap) -> Result<Response> {
    let work = team.admit_read(span.is_none()).await?;
    let (reader, first) = open(team, &work, trace, span).await?;
    Ok(match wants_protobuf(headers) {
        true => reply::streamed(work, PROTOBUF, |parts| send_protobuf(reader, first, parts)),
        false => reply::streamed(work, JSON, |parts| {
            send_json(reader, Some(first), ONE_REQUEST, keeps_unknown(headers), parts)
        }),
    })
}

fn keeps_unknown(headers: &HeaderMap) -> bool {
    headers.get("tidewrack-unknown-fields").is_some_and(|value| value == "keep")
}

/// Whether `Accept` ranks protobuf above JSON, or first of the two.
fn wants_protobuf(headers: &HeaderMap) -> bool {
    let ranges =
        headers.get_all(header::ACCEPT).iter().filter_map(|value| value.to_str().ok()).flat_map(|v| v.split(','));
    let mut best = (0.0, false);
    for range in ranges.map(str::to_ascii_lowercase) {
        let mut words = range.split(';').map(str::trim);
        let protobuf = match words.next() {
            Some(PROTOBUF | "application/protobuf") => true,
            Some(JSON) => false,
            _ => continue,
        };
        let quality = words.find_map(|word| word.strip_prefix("q=")?.parse().ok()).unwrap_or(1.0);
        if quality > best.0 {
            best = (quality, protobuf);
        }
    }
    best.1
}

/// Sends a part of a chunk. If that is giant and the client slow, the part waits on disk, so that the chunk's memory is soon free.
async fn send_part(reader: &mut TraceReader, chunk: &TraceChunk, part: Vec<u8>, parts: &Parts) -> Result<()> {
    // Spans that alternate between large origins repeat them without bound.
    let may_wait = chunk.permit.bytes() > GIANT_CHUNK.max(reader.bytes_aside() / DISK_PER_MEMORY);
    if !may_wait || parts.client_keeps_up().await || !reader.put_aside(&part) {
        send_waiting_parts(reader, parts).await?;
        parts.send(part).await?;
    }
    pause().await;
    Ok(())
}

async fn send_waiting_parts(reader: &mut TraceReader, parts: &Parts) -> Result<()> {
    while let Some(part) = reader.take_back()? {
        parts.send(part).await?;
        pause().await;
    }
    Ok(())
}

async fn end_chunk(reader: &mut TraceReader, chunk: TraceChunk, parts: &Parts) -> Result<()> {
    let TraceChunk { spans, mut permit } = chunk;
    drop(spans);
    permit.shrink_to(permit.bytes().max(reader.bytes_aside()) / DISK_PER_MEMORY);
    send_waiting_parts(reader, parts).await
}

/// What has been sent ends inside a message until the trace is whole, since anything that ends between two is valid.
pub async fn send_protobuf(mut reader: TraceReader, mut chunk: TraceChunk, parts: Parts) -> Result<()> {
    let mut part = Vec::new();
    let all_but_a_byte = |part: &mut Vec<u8>| {
        let mut next = Vec::with_capacity(PART);
        next.extend(part.pop());
        std::mem::replace(part, next)
    };
    loop {
        chunk.spans.iter_mut().for_each(otlp::Span::keep_recognizable);
        // One origin at a time: spans that alternate between two large resources are far longer once encoded.
        for run in chunk.spans.chunk_by(|a, b| a.origin == b.origin) {
            // The parts are copies, so that the chunk's memory is free before the next one asks for its own.
            for bytes in otlp::encode(run).chunks(PART / 2) {
                part.extend_from_slice(bytes);
                if part.len() > PART / 2 {
                    send_part(&mut reader, &chunk, all_but_a_byte(&mut part), &parts).await?;
                }
            }
        }
        end_chunk(&mut reader, chunk, &parts).await?;
        // An empty body is valid too.
        if reader.has_more() {
            parts.send(all_but_a_byte(&mut part)).await?;
        }
        let Some(next) = reader.next().await? else { return parts.send(part).await };
        chunk = next;
    }
}

async fn send_json(
    mut reader: TraceReader,
    mut next: Option<TraceChunk>,
    [before, between, after]: Layout,
    keeps_unknown: bool,
    parts: Parts,
) -> Result<()> {
    let (mut part, mut any) = (before.as_bytes().to_vec(), false);
    while let Some(mut chunk) = next {
        if !chunk.spans.is_empty() && std::mem::replace(&mut any, true) {
            part.extend_from_slice(between.as_bytes());
        }
        chunk.spans.iter_mut().for_each(otlp::Span::keep_recognizable);
        let mut writer = JsonWriter::new(&chunk.spans).keeping_unknown(keeps_unknown);
        while writer.fill(&mut part, PART - PART / 8) {
            send_part(&mut reader, &chunk, std::mem::replace(&mut part, Vec::with_capacity(PART)), &parts).await?;
        }
        drop(writer);
        end_chunk(&mut reader, chunk, &parts).await?;
        next = reader.next().await?;
    }
    part.extend_from_slice(after.as_bytes());
    parts.send(part).await
}
