//! OTLP/gRPC.
//!
//! Each service is one unary call: a five-byte prefix, a message, and a status in the trailers. It is framed here, since
//! a gRPC library buffers and decompresses the message on the runtime's threads, before a handler can reserve anything.

use axum::{
    body::{Body, BodyDataStream},
    extract::State,
    http::{HeaderMap, HeaderValue, StatusCode, header},
    response::Response,
};
use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD};
use bytes::Bytes;
use http_body::Frame;
use http_body_util::StreamBody;
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use prost::Message;
use tidewrack_cluster::Scope;
use tidewrack_spans::otlp::Signal;

use super::{
    Format,
    decompress::Compression,
    messages::{ExportResponse, Status, for_senders},
    receive::{check_len, next_part, receive},
    save,
};
use crate::api::{
    Api,
    error::{Error, Result},
    extract::Team,
    health::Outcome,
};

pub const PATHS: [(&str, Signal); 2] = [
    ("/opentelemetry.proto.collector.trace.v1.TraceService/Export", Signal::Traces),
    ("/opentelemetry.proto.collector.logs.v1.LogsService/Export", Signal::Logs),
];
const ESCAPED_IN_MESSAGE: &AsciiSet = &CONTROLS.add(b'%');

pub async fn export(signal: Signal, State(api): State<Api>, headers: HeaderMap, body: Body) -> Response {
    respond(accept(signal, &api, &headers, body).await)
}

pub fn respond(outcome: Result<ExportResponse>) -> Response {
    let mut response = match outcome.map_err(for_senders) {
        Ok(reply) => {
            let message = [&[0][..], &(reply.encoded_len() as u32).to_be_bytes(), &reply.encode_to_vec()].concat();
            let mut trailers = HeaderMap::new();
            trailers.insert("grpc-status", 0.into());
            let frames = [Frame::data(Bytes::from(message)), Frame::trailers(trailers)].map(Ok::<_, Error>);
            Response::new(Body::new(StreamBody::new(futures::stream::iter(frames))))
        }
        Err(error) => refusal(&error),
    };
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response.headers_mut().insert("grpc-accept-encoding", HeaderValue::from_static("identity,gzip,deflate,zstd"));
    response
}

/// A reply without a message, whose headers are its trailers.
fn refusal(error: &Error) -> Response {
    let status = Status::of(error);
    let mut fields = vec![
        ("grpc-status", status.code.to_string()),
        ("grpc-message", utf8_percent_encode(&status.message, ESCAPED_IN_MESSAGE).to_string()),
        ("grpc-status-details-bin", BASE64_STANDARD_NO_PAD.encode(status.encode_to_vec())),
    ];
    // The Python SDK looks for the hint only here.
    fields.extend(
        status.details.first().map(|hint| ("google.rpc.retryinfo-bin", BASE64_STANDARD_NO_PAD.encode(&hint.value))),
    );
    let mut response = Response::new(Body::empty());
    for (name, value) in fields {
        if let Ok(value) = HeaderValue::try_from(value) {
            response.headers_mut().insert(name, value);
        }
    }
    response.extensions_mut().insert(Outcome(error.status));
    response
}

async fn accept(signal: Signal, api: &Api, headers: &HeaderMap, body: Body) -> Result<ExportResponse> {
    let team = Team::authenticate(api, headers, Scope::Write).await?;
    let work = team.admit_write().await?;
    let mut parts = body.into_data_stream();
    let ([compressed, len @ ..], first) = prefix(&mut parts).await?;
    let encoding = Compression::named(headers.get("grpc-encoding").map_or(&[], HeaderValue::as_bytes));
    let compression = match (compressed, encoding) {
        (0, _) => None,
        (1, Some(Some(compression))) => Some(compression),
        (1, None) => {
            let message = format!("grpc-encoding must be one of {}", Compression::NAMES);
            return Err(Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
        }
        _ => return Err(Error::invalid("the message's compression flag does not fit grpc-encoding")),
    };
    let format = Format { signal, json: false, compression };
    let declared = check_len(u32::from_be_bytes(len).into(), format)?;
    let (message, hold) = receive(first, &mut parts, Some(declared), format, &work).await?;
    save(&team, &work, message, format, hold).await
}

/// The message's prefix, and the bytes that arrived with it.
async fn prefix(parts: &mut BodyDataStream) -> Result<([u8; 5], Bytes)> {
    let (mut prefix, mut len) = ([0; 5], 0);
    while let Some(mut part) = next_part(parts).await? {
        let head = part.split_to(part.len().min(prefix.len() - len));
        prefix[len..len + head.len()].copy_from_slice(&head);
        len += head.len();
        if len == prefix.len() {
            return Ok((prefix, part));
        }
    }
    Err(Error::invalid("the call has no message"))
}
