//! Requests to S3 that the general client has no call for.

use bytes::Bytes;
use http::{HeaderValue, Method, StatusCode};
use object_store::{
    aws::{AwsAuthorizer, AwsCredentialProvider},
    client::{HttpClient, HttpRequest, HttpRequestBody, HttpResponse},
    path::Path,
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::ranged::error_code;

/// What a key must encode in the path that is signed.
const IN_KEY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');
/// The errors that no retry mends: the keys lack the permission, the store lacks the call, or, from MinIO, Object Lock
/// forbids it.
const REFUSALS: [&str; 4] = ["AccessDenied", "NotImplemented", "MethodNotAllowed", "InvalidRequest"];

/// What was asked for, or the code of the error with which the store will go on refusing it.
pub type OrRefusal<T> = Result<T, String>;

type Headers<'a> = &'a [(&'static str, &'a str)];

pub(super) struct Signed {
    pub client: HttpClient,
    pub keys: AwsCredentialProvider,
    pub region: String,
    pub bucket_url: String,
}

/// A key as it follows its bucket in a URL.
pub(super) fn in_url(path: &Path) -> String {
    format!("/{}", utf8_percent_encode(path.as_ref(), IN_KEY))
}

pub(super) fn failure(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source: cause.into() }
}

impl Signed {
    /// Asks for a page of the bucket's `uploads` or `versions`. Parameters that are empty are left out.
    pub async fn list(&self, what: &str, parameters: [(&str, &str); 3]) -> object_store::Result<(StatusCode, Bytes)> {
        let mut target = format!("?{what}=");
        for (name, value) in parameters.into_iter().filter(|(_, value)| !value.is_empty()) {
            target += &format!("&{name}={}", utf8_percent_encode(value, NON_ALPHANUMERIC));
        }
        self.send(Method::GET, &target).await
    }

    /// Deletes an object, or one version of it. It succeeds also if that is missing.
    pub async fn delete(&self, path: &Path, version: Option<&str>) -> object_store::Result<OrRefusal<()>> {
        let query = version.map(|id| format!("?versionId={}", utf8_percent_encode(id, NON_ALPHANUMERIC)));
        let target = in_url(path) + &query.unwrap_or_default();
        match self.send(Method::DELETE, &target).await? {
            // A 404 that is not S3's word for a missing key or version does not get here.
            (status, _) if status.is_success() || status == StatusCode::NOT_FOUND => Ok(Ok(())),
            (status, body) => read_reply("a deletion", status, &body, |_| None),
        }
    }

    async fn send(&self, method: Method, target: &str) -> object_store::Result<(StatusCode, Bytes)> {
        self.send_with(method, target, &[]).await
    }

    pub async fn send_with(
        &self,
        method: Method,
        target: &str,
        headers: Headers<'_>,
    ) -> object_store::Result<(StatusCode, Bytes)> {
        let reply = self.request(method, target, headers).await?;
        Ok((reply.status(), reply.into_body().bytes().await.map_err(failure)?))
    }

    pub async fn request(
        &self,
        method: Method,
        target: &str,
        headers: Headers<'_>,
    ) -> object_store::Result<HttpResponse> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        for &(name, value) in headers {
            request.headers_mut().insert(name, HeaderValue::from_str(value).map_err(failure)?);
        }
        *request.method_mut() = method;
        *request.uri_mut() = format!("{}{target}", self.bucket_url).parse().map_err(failure)?;
        AwsAuthorizer::new(&*self.keys.get_credential().await?, "s3", &self.region)
            .try_authorize(&mut request, None)?;
        self.client.execute(request).await.map_err(failure)
    }
}

/// What `parse` makes of the reply to a `request`. Only the code of an error is passed on, since S3 may quote the credentials.
pub(super) fn read_reply<T>(
    request: &str,
    status: StatusCode,
    body: &[u8],
    parse: impl FnOnce(&[u8]) -> Option<T>,
) -> object_store::Result<OrRefusal<T>> {
    match (error_code(body), parse(body)) {
        (Some(code), _) if REFUSALS.contains(&code) => Ok(Err(code.to_owned())),
        (None, Some(answer)) if status.is_success() => Ok(Ok(answer)),
        (code, _) => {
            let what = code.unwrap_or("a reply that is not S3's");
            Err(failure(format!("{request} got HTTP status {status} with {what}")))
        }
    }
}
