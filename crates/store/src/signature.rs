//! Checks AWS Signature Version 4 in the `Authorization` header.
//!
//! A request's date is not compared with the clock, so that tests may skew the clocks of nodes.

use aws_lc_rs::{
    constant_time::verify_slices_are_equal,
    digest::{SHA256, digest},
    hmac::{self, HMAC_SHA256},
};
use parking_lot::RwLock;
use percent_encoding::utf8_percent_encode;

use crate::{
    error::{Error, Result},
    files::RESERVED,
    request::Head,
};

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const UNSIGNED: Error = Error::forbidden("AccessDenied", "the request needs a version 4 signature in its headers");

/// The one key that the store accepts.
pub struct Account {
    access_key: String,
    secret_key: String,
    /// The last scope (day, region and service) and its signing key, which takes four HMACs to derive.
    derived: RwLock<Option<(String, hmac::Key)>>,
}

impl Account {
    pub fn new(access_key: String, secret_key: String) -> Account {
        Account { access_key, secret_key, derived: RwLock::new(None) }
    }

    pub fn check(&self, head: &Head) -> Result<()> {
        let members = head.header("authorization").and_then(|value| value.strip_prefix(ALGORITHM)).ok_or(UNSIGNED)?;
        let member = |name| members.split(',').find_map(|member| member.trim().strip_prefix(name)).ok_or(UNSIGNED);
        let (access_key, scope) = member("Credential=")?.split_once('/').ok_or(UNSIGNED)?;
        if access_key != self.access_key {
            return Err(Error::forbidden("InvalidAccessKeyId", "the access key is not known"));
        }
        let payload = head.header("x-amz-content-sha256").ok_or(UNSIGNED)?;
        if payload.starts_with("STREAMING-AWS4") {
            // Each chunk would have a signature of its own to check.
            return Err(Error::UNSUPPORTED);
        }
        let date = head.header("x-amz-date").ok_or(UNSIGNED)?;
        let request = digest(&SHA256, canonical(head, member("SignedHeaders=")?, payload).as_bytes());
        let signed = [ALGORITHM, date, scope, &hex::encode(request)].join("\n");
        let signature = hex::decode(member("Signature=")?).map_err(|_| UNSIGNED)?;
        hmac::verify(&self.signing_key(scope), signed.as_bytes(), &signature)
            .map_err(|_| Error::forbidden("SignatureDoesNotMatch", "the signature is wrong"))
    }

    /// Checks a request that is not S3's, and so carries the secret key as it is.
    pub fn check_bearer(&self, head: &Head) -> Result<()> {
        let shown = head.header("authorization").and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default();
        verify_slices_are_equal(shown.as_bytes(), self.secret_key.as_bytes())
            .map_err(|_| Error::forbidden("AccessDenied", "this needs `Authorization: Bearer` with the secret key"))
    }

    fn signing_key(&self, scope: &str) -> hmac::Key {
        if let Some((_, key)) = self.derived.read().as_ref().filter(|(known, _)| known == scope) {
            return key.clone();
        }
        let secret = hmac::Key::new(HMAC_SHA256, format!("AWS4{}", self.secret_key).as_bytes());
        let derive = |key, part: &str| hmac::Key::new(HMAC_SHA256, hmac::sign(&key, part.as_bytes()).as_ref());
        let key = scope.split('/').fold(secret, derive);
        *self.derived.write() = Some((scope.to_owned(), key.clone()));
        key
    }
}

/// The text that stands for the request in its signature.
fn canonical(head: &Head, signed_headers: &str, payload: &str) -> String {
    let encode = |text| utf8_percent_encode(text, RESERVED).to_string();
    let mut query: Vec<_> = head.query.iter().map(|(name, value)| [encode(name), encode(value)]).collect();
    query.sort_unstable();
    let query = query.iter().map(|pair| pair.join("=")).collect::<Vec<_>>().join("&");
    let mut text = String::with_capacity(512);
    text.extend([head.parts.method.as_str(), "\n", head.parts.uri.path(), "\n", &query, "\n"]);
    for name in signed_headers.split(';') {
        text.extend([name, ":"]);
        for (index, value) in head.parts.headers.get_all(name).iter().enumerate() {
            let mut words = value.to_str().unwrap_or("").split_ascii_whitespace();
            text.extend([if index > 0 { "," } else { "" }, words.next().unwrap_or("")]);
            text.extend(words.flat_map(|word| [" ", word]));
        }
        text.push('\n');
    }
    text.extend(["\n", signed_headers, "\n", payload]);
    text
}
