//! S3's errors.

use std::{borrow::Cow, io};

use hyper::StatusCode;
use serde::Serialize;

/// A refusal, in the form of S3's `Error` element.
#[derive(Debug, Serialize)]
#[serde(rename_all = "PascalCase")]
pub struct Error {
    #[serde(skip)]
    pub status: StatusCode,
    code: &'static str,
    message: Cow<'static, str>,
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    pub const NO_SUCH_KEY: Error = Error::new(StatusCode::NOT_FOUND, "NoSuchKey", "the key does not exist");
    pub const NO_SUCH_UPLOAD: Error = Error::new(StatusCode::NOT_FOUND, "NoSuchUpload", "the upload does not exist");
    pub const PRECONDITION: Error =
        Error::new(StatusCode::PRECONDITION_FAILED, "PreconditionFailed", "a precondition does not hold");
    pub const RANGE: Error =
        Error::new(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange", "the range starts past the object's end");
    pub const SLOW_DOWN: Error =
        Error::new(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", "Please reduce your request rate.");
    pub const INTERNAL: Error = Error::new(StatusCode::INTERNAL_SERVER_ERROR, "InternalError", "an injected failure");
    pub const OUTAGE: Error = Error::new(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable", "an injected outage");
    pub const UNSUPPORTED: Error =
        Error::new(StatusCode::NOT_IMPLEMENTED, "NotImplemented", "the test store does not serve this request");

    const fn new(status: StatusCode, code: &'static str, message: &'static str) -> Error {
        Error { status, code, message: Cow::Borrowed(message) }
    }

    pub fn bad(code: &'static str, message: impl ToString) -> Error {
        Error { status: StatusCode::BAD_REQUEST, code, message: message.to_string().into() }
    }

    pub const fn forbidden(code: &'static str, message: &'static str) -> Error {
        Error::new(StatusCode::FORBIDDEN, code, message)
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        tracing::warn!(%error, "the test store's disk failed");
        Error { message: error.to_string().into(), ..Error::INTERNAL }
    }
}

/// Gives a missing file its meaning in S3.
pub fn if_missing(missing: Error) -> impl FnOnce(io::Error) -> Error {
    |error| if error.kind() == io::ErrorKind::NotFound { missing } else { error.into() }
}
