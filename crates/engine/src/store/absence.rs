//! Which replies may say that something is not in the store.
//!
//! The general client takes any 404 for a missing object, and any XML for a listing. But a proxy without its backend
//! says 404 too, and S3 may put an error inside a 200. Here those become failures, and so are tried again.
//!
//! It also fails a whole listing for one key that is no path, such as `data//x`. None of ours is like that, so those are left out.

use bytes::Bytes;
use http::{Method, StatusCode};
use object_store::{
    client::{HttpError, HttpRequest, HttpResponse},
    path::Path,
};
use serde::{Deserialize, de::IgnoredAny};

use super::{ranged::error_code, redaction::failure};

/// What a request is about.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Subject {
    Listing,
    /// A deletion of several objects, which succeeds also for those that are missing.
    Deletion,
    Object,
    /// The reply has no body, so callers don't take a 404 for proof.
    Head,
}

#[derive(Deserialize)]
enum Page {
    #[serde(rename_all = "PascalCase")]
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        next_continuation_token: Option<String>,
        error: Option<IgnoredAny>,
    },
}

impl Subject {
    pub fn of(request: &HttpRequest) -> Self {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        let subject = parameters.find_map(|parameter| match parameter.split('=').next() {
            Some("list-type") => Some(Self::Listing),
            Some("delete") => Some(Self::Deletion),
            _ => None,
        });
        subject.unwrap_or(if request.method() == Method::HEAD { Self::Head } else { Self::Object })
    }

    /// Passes a reply on, unless it claims an absence that is not the store's own word.
    pub async fn vet(self, reply: HttpResponse) -> Result<HttpResponse, HttpError> {
        let status = reply.status();
        let is_page = self == Self::Listing && status.is_success();
        if !is_page && (status != StatusCode::NOT_FOUND || self == Self::Head) {
            return Ok(reply);
        }
        let (head, body) = reply.into_parts();
        let body = body.bytes().await?;
        let body = if is_page { without_foreign_keys(body) } else { body };
        let is_absent =
            self == Self::Object && matches!(error_code(&body), Some("NoSuchKey" | "NoSuchUpload" | "NoSuchVersion"));
        if (is_page && is_listing(&body)) || is_absent {
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        Err(failure(status, &body))
    }
}

fn without_foreign_keys(page: Bytes) -> Bytes {
    const END: &str = "</Contents>";
    let is_foreign = |entry: &str| {
        let key = entry.split_once("<Key>").and_then(|(_, rest)| rest.split_once("</Key>"));
        let is_path = |key| quick_xml::escape::unescape(key).is_ok_and(|key| Path::parse(key).is_ok());
        entry.ends_with(END) && key.is_some_and(|(key, _)| !is_path(key))
    };
    let text = String::from_utf8_lossy(&page);
    if !text.split_inclusive(END).any(is_foreign) {
        return page;
    }
    let kept = text.split_inclusive(END).map(|entry| match entry.split_once("<Contents>") {
        Some((before, _)) if is_foreign(entry) => before,
        _ => entry,
    });
    String::from_iter(kept).into()
}

/// Whether this is a whole page, after which the rest can be asked for.
fn is_listing(body: &[u8]) -> bool {
    quick_xml::de::from_reader(body).is_ok_and(|page| {
        let Page::ListBucketResult { is_truncated, next_continuation_token, error } = page;
        error.is_none() && (!is_truncated || next_continuation_token.is_some_and(|token| !token.is_empty()))
    })
}
