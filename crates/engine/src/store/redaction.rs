//! What is passed on of a store's errors.
//!
//! The general client puts a failed reply's body in its error, and so in logs. S3 and STS quote the request there, with
//! its session token, and not always as it was written. So only the error's code is kept.

use bytes::Bytes;
use http::{Method, StatusCode, header::CONTENT_LENGTH};
use object_store::client::{HttpError, HttpErrorKind, HttpResponse};

use super::ranged::error_code;

/// Cuts a failure's body down to its code. The failure of a POST, or of one of its deletions, may come inside a 200.
pub(super) async fn redact(method: &Method, reply: HttpResponse) -> Result<HttpResponse, HttpError> {
    let status = reply.status();
    if status.is_success() && method != Method::POST {
        return Ok(reply);
    }
    let (mut head, body) = reply.into_parts();
    let mut body = body.bytes().await?;
    if !status.is_success() {
        body = error_code(&body).map_or(Bytes::new(), |code| format!("<Error><Code>{code}</Code></Error>").into());
        head.headers.insert(CONTENT_LENGTH, body.len().into());
    } else if String::from_utf8_lossy(&body).contains("<Error") {
        return Err(failure(status, &body));
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// A reply that is a failure whatever its status says, and so is tried again.
pub(super) fn failure(status: StatusCode, body: &[u8]) -> HttpError {
    let what = error_code(body).unwrap_or("a reply that is not S3's");
    HttpError::new(HttpErrorKind::Decode, std::io::Error::other(format!("HTTP status {status} with {what}")))
}
