//! OTLP/HTTP.

use std::sync::Arc;

use axum::{
    Extension, Json,
    body::Body,
    extract::State,
    http::{HeaderMap, HeaderValue, StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http_body::Body as _;
use prost::Message;
use serde_json::json;
use tidewrack_cluster::Connection;
use tidewrack_spans::otlp::Signal;

use super::{
    Format, authenticate,
    decompress::Compression,
    messages::{ExportResponse, for_senders},
    receive::{check_len, receive},
    save,
};
use crate::api::{
    Api,
    error::{Error, Result},
    grpc::Status,
    keep,
    reply::{JSON, PROTOBUF},
    types::REVISION_HEADER,
};

/// Saves spans (OTLP/HTTP). Success means that they are durable and searchable.
///
/// The body is an ExportTraceServiceRequest, plain or with a `Content-Encoding` of gzip, deflate or zstd.
/// `/api/public/otel/v1/traces` and `/otel/v1/traces` do the same, and also take the key as the password of Basic authentication.
#[utoipa::path(
    post,
    path = super::TRACES_PATH,
    request_body(content((Object = "application/json"), ("application/x-protobuf"))),
    responses(
        (
            status = OK,
            description = "An ExportTraceServiceResponse, in the request's content type.",
            content((Object = "application/json"), ("application/x-protobuf"))
        ),
        (
            status = "default",
            description = "A google.rpc.Status. After a 503, wait `Retry-After` and send it again.",
            content((Object = "application/json"), ("application/x-protobuf"))
        )
    )
)]
pub async fn export_traces(
    State(api): State<Api>,
    Extension(from): Extension<Arc<Connection>>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Response {
    respond(&headers, "rejectedSpans", accept(Signal::Traces, &api, &from, &uri, &headers, body).await)
}

/// Saves log records (OTLP/HTTP), each as a span of no duration under the span that it names.
///
/// The body is an ExportLogsServiceRequest, compressed like one of spans. A record that names no trace is rejected.
#[utoipa::path(
    post,
    path = super::LOGS_PATH,
    request_body(content((Object = "application/json"), ("application/x-protobuf"))),
    responses(
        (
            status = OK,
            description = "An ExportLogsServiceResponse, in the request's content type.",
            content((Object = "application/json"), ("application/x-protobuf"))
        ),
        (
            status = "default",
            description = "A google.rpc.Status, as for spans.",
            content((Object = "application/json"), ("application/x-protobuf"))
        )
    )
)]
pub async fn export_logs(
    State(api): State<Api>,
    Extension(from): Extension<Arc<Connection>>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Response {
    respond(&headers, "rejectedLogRecords", accept(Signal::Logs, &api, &from, &uri, &headers, body).await)
}

/// `None` if the content type is neither JSON nor protobuf.
fn is_json(headers: &HeaderMap) -> Option<bool> {
    let content_type = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    match content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase().as_str() {
        JSON => Some(true),
        PROTOBUF | "application/protobuf" => Some(false),
        _ => None,
    }
}

/// `rejected` is the JSON name of the count in a partial success.
fn respond(headers: &HeaderMap, rejected: &str, outcome: Result<(ExportResponse, Option<u64>)>) -> Response {
    let (response, revision) = match outcome {
        Ok(saved) => saved,
        Err(error) => return refusal(headers, error),
    };
    let body = match response {
        response if is_json(headers) == Some(false) => as_protobuf(&response).into_response(),
        ExportResponse { partial_success: None } => Json(json!({})).into_response(),
        ExportResponse { partial_success: Some(partial) } => {
            let partial = json!({rejected: partial.rejected.to_string(), "errorMessage": partial.error_message});
            Json(json!({"partialSuccess": partial})).into_response()
        }
    };
    (revision.map(|revision| [(REVISION_HEADER, revision)]), body).into_response()
}

pub fn refusal(headers: &HeaderMap, error: Error) -> Response {
    let error = for_senders(error);
    let status = Status::of(&error);
    match is_json(headers) {
        Some(false) => error.with_body(as_protobuf(&status)),
        _ => error.with_body(Json(json!({"code": status.code, "message": status.message}))),
    }
}

fn as_protobuf(message: &impl Message) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, PROTOBUF)], message.encode_to_vec())
}

/// Also returns the next revision, for a request that names one.
async fn accept(
    signal: Signal,
    api: &Api,
    from: &Arc<Connection>,
    uri: &Uri,
    headers: &HeaderMap,
    body: Body,
) -> Result<(ExportResponse, Option<u64>)> {
    let mut team = authenticate(api, from, headers).await?;
    team.enter_to_write(uri).await?;
    keep::guard(&mut team.caller, headers)?;
    let unsupported = |message: String| Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message);
    let json = is_json(headers).ok_or_else(|| unsupported(format!("Content-Type must be {PROTOBUF} or {JSON}")))?;
    let compression = Compression::named(headers.get(header::CONTENT_ENCODING).map_or(&[], HeaderValue::as_bytes))
        .ok_or_else(|| unsupported(format!("Content-Encoding must be one of {}", Compression::NAMES)))?;
    let format = Format { signal, json, compression };
    let declared = body.size_hint().exact().map(|len| check_len(len, format)).transpose()?;

    let work = team.admit_write().await?;
    let mut parts = body.into_data_stream();
    let (body, hold) = receive(Bytes::new(), &mut parts, declared, format, &work).await?;
    // No bytes at all are an empty request in any format.
    let format = if body.is_empty() { Format { signal, json: false, compression: None } } else { format };
    let saved = save((&team, from), &work, body, format, hold).await;
    Ok((saved?, team.caller.seen.map(|seen| seen.max(team.node().last_sequence(&team.caller)))))
}
