//! The paths to which the SDKs of Langfuse and Braintrust send spans, whatever their host is. Langfuse's has the key as a password.

use axum::http::{HeaderValue, Request, Uri, header::AUTHORIZATION};
use base64::{Engine, prelude::BASE64_STANDARD};

use super::TRACES_PATH;

pub const PATHS: [&str; 2] = ["/api/public/otel/v1/traces", "/otel/v1/traces"];

/// The usual form of an `Authorization`, if it is Basic and for one of the paths.
pub fn bearer(path: &str, authorization: &[u8]) -> Option<HeaderValue> {
    let (scheme, encoded) = str::from_utf8(authorization).ok().filter(|_| PATHS.contains(&path))?.split_once(' ')?;
    let pair = BASE64_STANDARD.decode(encoded.trim()).ok().filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
    let (_, password) = str::from_utf8(&pair).ok()?.split_once(':')?;
    format!("Bearer {password}").try_into().ok()
}

/// Turns a request to one of the paths into one to the usual path.
pub fn redirect<B>(request: &mut Request<B>) {
    if !PATHS.contains(&request.uri().path()) {
        return;
    }
    let sent = request.headers().get(AUTHORIZATION);
    if let Some(bearer) = sent.and_then(|sent| bearer(request.uri().path(), sent.as_bytes())) {
        request.headers_mut().insert(AUTHORIZATION, bearer);
    }
    let query = request.uri().query().map_or(String::new(), |query| format!("?{query}"));
    *request.uri_mut() = Uri::try_from(format!("{TRACES_PATH}{query}")).expect("it is no longer than it was");
}
