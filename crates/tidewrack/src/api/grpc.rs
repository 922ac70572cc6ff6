//! The form of gRPC replies.
//!
//! Each method is one unary call: a five-byte prefix, a message, and a status in the trailers. It is framed here, since
//! a gRPC library buffers and decompresses the message on the runtime's threads, before a handler can reserve anything.

use axum::{
    body::Body,
    http::{HeaderMap, HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD};
use bytes::Bytes;
use http_body::Frame;
use http_body_util::StreamBody;
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use prost::Message;

use super::error::{Error, Result};

/// The HTTP status that stands for the outcome of a gRPC or MCP call, whose own is always 200.
#[derive(Clone, Copy)]
pub struct Outcome(pub StatusCode);

const CONTENT_TYPE: &str = "application/grpc";
const ESCAPED_IN_MESSAGE: &AsciiSet = &CONTROLS.add(b'%');
const UNIMPLEMENTED: i32 = 12;

/// `google.rpc.Status`.
#[derive(Message)]
pub struct Status {
    #[prost(int32, tag = "1")]
    pub code: i32,
    #[prost(string, tag = "2")]
    pub message: String,
    #[prost(message, repeated, tag = "3")]
    pub details: Vec<Any>,
}

/// `google.protobuf.Any`.
#[derive(Message)]
pub struct Any {
    #[prost(string, tag = "1")]
    pub type_url: String,
    #[prost(bytes = "vec", tag = "2")]
    pub value: Vec<u8>,
}

/// `google.rpc.RetryInfo`.
#[derive(Message)]
struct RetryInfo {
    #[prost(message, optional, tag = "1")]
    retry_delay: Option<Duration>,
}

/// `google.protobuf.Duration`, in whole seconds.
#[derive(Message)]
struct Duration {
    #[prost(int64, tag = "1")]
    seconds: i64,
}

impl Status {
    /// Its only detail, if any, is a RetryInfo.
    pub fn of(error: &Error) -> Status {
        let code = match error.status {
            StatusCode::NOT_FOUND => 5,           // NOT_FOUND
            StatusCode::PAYLOAD_TOO_LARGE => 8,   // RESOURCE_EXHAUSTED, which is final without a RetryInfo
            StatusCode::PRECONDITION_FAILED => 9, // FAILED_PRECONDITION
            StatusCode::UNSUPPORTED_MEDIA_TYPE => UNIMPLEMENTED,
            StatusCode::SERVICE_UNAVAILABLE => 14, // UNAVAILABLE
            StatusCode::UNAUTHORIZED => 16,        // UNAUTHENTICATED
            _ => 3,                                // INVALID_ARGUMENT
        };
        let retry_info = error.retry_seconds().map(|seconds| Any {
            type_url: "type.googleapis.com/google.rpc.RetryInfo".into(),
            value: RetryInfo { retry_delay: Some(Duration { seconds: seconds as i64 }) }.encode_to_vec(),
        });
        Status { code, message: error.message.clone(), details: retry_info.into_iter().collect() }
    }
}

/// The reply to a call.
pub fn respond(outcome: Result<impl Message>) -> Response {
    let reply = match outcome {
        Ok(reply) => reply,
        Err(error) => return refusal(&error, Status::of(&error)),
    };
    let message = [&[0][..], &(reply.encoded_len() as u32).to_be_bytes(), &reply.encode_to_vec()].concat();
    let mut trailers = HeaderMap::new();
    trailers.insert("grpc-status", 0.into());
    let frames = [Frame::data(Bytes::from(message)), Frame::trailers(trailers)].map(Ok::<_, Error>);
    with_headers(Body::new(StreamBody::new(futures::stream::iter(frames))))
}

/// The reply to a request that has no route: the error, or for a gRPC call the status of an unknown method.
pub fn unrouted(headers: &HeaderMap, error: Error) -> Response {
    if !headers.get(header::CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(CONTENT_TYPE.as_bytes())) {
        return error.into_response();
    }
    let message = "the methods here are OTLP's Export of traces and of logs, and grpc.health.v1.Health/Check";
    refusal(&error, Status { code: UNIMPLEMENTED, message: message.into(), details: Vec::new() })
}

fn with_headers(body: Body) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(CONTENT_TYPE));
    response.headers_mut().insert("grpc-accept-encoding", HeaderValue::from_static("identity,gzip,deflate,zstd"));
    response
}

/// A reply without a message, whose headers are its trailers.
fn refusal(error: &Error, status: Status) -> Response {
    let mut fields = vec![
        ("grpc-status", status.code.to_string()),
        ("grpc-message", utf8_percent_encode(&status.message, ESCAPED_IN_MESSAGE).to_string()),
        ("grpc-status-details-bin", BASE64_STANDARD_NO_PAD.encode(status.encode_to_vec())),
    ];
    // The Python SDK looks for the hint only here.
    fields.extend(
        status.details.first().map(|hint| ("google.rpc.retryinfo-bin", BASE64_STANDARD_NO_PAD.encode(&hint.value))),
    );
    let mut response = with_headers(Body::empty());
    for (name, value) in fields {
        if let Ok(value) = HeaderValue::try_from(value) {
            response.headers_mut().insert(name, value);
        }
    }
    response.extensions_mut().insert(Outcome(error.status));
    response
}
