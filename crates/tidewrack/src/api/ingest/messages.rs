//! The few protobuf messages that OTLP replies are made of.

use axum::http::StatusCode;
use prost::Message;

use crate::api::error::Error;

/// SDKs drop a batch when told to wait much longer.
const LONGEST_WAIT_SECONDS: u64 = 2;

/// `opentelemetry.proto.collector.trace.v1.ExportTraceServiceResponse`. The one for logs has the same fields.
#[derive(Message)]
pub struct ExportResponse {
    #[prost(message, optional, tag = "1")]
    pub partial_success: Option<PartialSuccess>,
}

#[derive(Message)]
pub struct PartialSuccess {
    #[prost(int64, tag = "1")]
    pub rejected: i64,
    #[prost(string, tag = "2")]
    pub error_message: String,
}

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

/// An error as senders must see it: every passing failure is a 503 with a short wait, since some drop a batch on a 429.
pub fn for_senders(error: Error) -> Error {
    let Some(seconds) = error.retry_seconds() else { return error };
    let wait = std::time::Duration::from_secs(seconds.min(LONGEST_WAIT_SECONDS));
    Error { status: StatusCode::SERVICE_UNAVAILABLE, retry_after: Some(wait), ..error }
}

impl Status {
    /// Its only detail, if any, is a RetryInfo.
    pub fn of(error: &Error) -> Status {
        let code = match error.status {
            StatusCode::PAYLOAD_TOO_LARGE => 8, // RESOURCE_EXHAUSTED, which is final without a RetryInfo
            StatusCode::PRECONDITION_FAILED => 9, // FAILED_PRECONDITION
            StatusCode::UNSUPPORTED_MEDIA_TYPE => 12, // UNIMPLEMENTED
            StatusCode::SERVICE_UNAVAILABLE => 14, // UNAVAILABLE
            StatusCode::UNAUTHORIZED => 16,     // UNAUTHENTICATED
            _ => 3,                             // INVALID_ARGUMENT
        };
        let retry_info = error.retry_seconds().map(|seconds| Any {
            type_url: "type.googleapis.com/google.rpc.RetryInfo".into(),
            value: RetryInfo { retry_delay: Some(Duration { seconds: seconds as i64 }) }.encode_to_vec(),
        });
        Status { code, message: error.message.clone(), details: retry_info.into_iter().collect() }
    }
}
