//! Refuses a search straight from the bytes that have arrived, for a third of what the way through the router costs.
//!
//! It knows one plain form of request, and can only refuse. Anything else goes the usual way, to the same door.

use std::time::{Duration, Instant, SystemTime};

use axum::http::HeaderValue;
use futures::{FutureExt, future::BoxFuture};
use tidewrack_engine::Class;

use super::{
    Api,
    error::Error,
    extract::{known_team, token},
    health::Timings,
    ingest, search,
    types::Search,
};

/// Headers that change how a request is framed or answered.
const UNUSUAL: [&str; 3] = ["transfer-encoding", "expect", "upgrade"];

pub struct Bouncer {
    pub api: Api,
    pub timings: Timings,
}

/// What a door that is refusing searches would do with one more.
pub enum Verdict {
    /// The whole reply, and how long to hold it back.
    Refused(Vec<u8>, Duration),
    /// It must reach the door at once. Until it has, all who come after it are promised the same room.
    HasRoom,
}

impl Bouncer {
    /// There is a verdict only if `bytes` are exactly one search, and others have just been refused.
    pub fn judge(&self, bytes: &[u8]) -> Option<Verdict> {
        let ((authorization, team, scan), start) = (self.identify(bytes)?, Instant::now());
        let Some((refusal, linger)) = self.api.node.engine().refusal(team, scan) else { return Some(Verdict::HasRoom) };
        let (error, meter) = (Error::from(refusal), self.api.node.engine().meters().of(team));
        meter.searched();
        meter.refused();
        self.api.node.doubt_key(token(authorization)?);
        self.api.log_refusal(authorization, search::PATH, error.status);
        self.timings.observe(search::PATH.into(), error.status, start);
        let (status, seconds, body) =
            (error.status, error.retry_seconds()?, serde_json::to_string(&error.body()).ok()?);
        let (date, len) = (httpdate::HttpDate::from(SystemTime::now()), body.len());
        let reply = format!(
            "HTTP/1.1 {status}\r\ncontent-type: application/json\r\nretry-after: {seconds}\r\n\
             content-length: {len}\r\ndate: {date}\r\n\r\n{body}"
        );
        Some(Verdict::Refused(reply.into_bytes(), linger))
    }

    /// Has an exchange run in the turns of whoever sent its request. The operator is no team, and waits for none.
    pub fn in_turn<T: Send + 'static>(
        &self,
        (path, authorization): (&str, Option<&[u8]>),
        exchange: BoxFuture<'static, T>,
    ) -> BoxFuture<'static, T> {
        let class = if ingest::is_path(path) { Class::Ingest } else { Class::Search };
        let bearer = authorization.and_then(|value| ingest::sdks::bearer(path, value));
        let authorization = bearer.as_ref().map(HeaderValue::as_bytes).or(authorization);
        let authorization = authorization.and_then(|value| str::from_utf8(value).ok());
        let team = authorization.and_then(|value| known_team(&self.api.node, value, class));
        if team.is_none() && authorization.and_then(token).is_some_and(|token| self.api.is_admin(token)) {
            return exchange;
        }
        let engine = self.api.node.engine().clone();
        async move { engine.exchange(team, class, exchange).await }.boxed()
    }

    /// The team whose key this is, whatever it allows, if the node knows the key already.
    pub fn team(&self, authorization: &HeaderValue) -> Option<u32> {
        let authorization = authorization.to_str().ok()?;
        [Class::Search, Class::Ingest].into_iter().find_map(|class| known_team(&self.api.node, authorization, class))
    }

    /// A valid search's `Authorization`, its team, and whether it is a scan.
    fn identify<'a>(&self, bytes: &'a [u8]) -> Option<(&'a str, u32, bool)> {
        let (authorization, body) = self.api.node.engine().is_refusing_searches().then(|| plain_search(bytes))??;
        let team = known_team(&self.api.node, authorization, Class::Search)?;
        let search: Search = serde_json::from_slice(body).ok().filter(|_| body.starts_with(b"{"))?;
        Some((authorization, team, search::request(&search).ok()?.is_scan()))
    }
}

/// The `Authorization` and the body of one whole search, after which the connection stays open.
fn plain_search(bytes: &[u8]) -> Option<(&str, &[u8])> {
    let fields = bytes.strip_prefix(b"POST ")?.strip_prefix(search::PATH.as_bytes())?.strip_prefix(b" HTTP/1.1\r\n")?;
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let httparse::Status::Complete((len, headers)) = httparse::parse_headers(fields, &mut headers).ok()? else {
        return None;
    };
    let all = |name| headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
    let only = |name| all(name).next().filter(|_| all(name).count() == 1).and_then(|it| str::from_utf8(it.value).ok());
    let body = &fields[len..];
    let plain = only("content-length")? == body.len().to_string()
        && UNUSUAL.iter().all(|name| all(name).next().is_none())
        && all("connection").all(|header| header.value.eq_ignore_ascii_case(b"keep-alive"));
    plain.then_some((only("authorization")?, body))
}

#[cfg(test)]
mod tests {
    use super::plain_search;

    #[test]
    fn only_one_whole_plain_search_is_recognized() {
        let search = "POST /v1/search HTTP/1.1\r\nAuthorization: Bearer k\r\nContent-Length: 2\r\nHost: a\r\n\r\n{}";
        assert_eq!(plain_search(search.as_bytes()), Some(("Bearer k", &b"{}"[..])));
        assert!((0..search.len()).all(|cut| plain_search(&search.as_bytes()[..cut]).is_none()));
        for (plain, other) in [
            ("{}", "{}GET / HTTP/1.1\r\n\r\n"),
            ("1.1", "1.0"),
            ("search", "search/"),
            ("Length: 2", "Length: +2"),
            ("Host: a", "content-length: 3"),
            ("Host: a", "authorization: Bearer other"),
            ("Host: a", "Transfer-Encoding: chunked"),
            ("Host: a", "Expect: 100-continue"),
            ("Host: a", "Connection: close"),
        ] {
            assert_eq!(plain_search(search.replace(plain, other).as_bytes()), None, "{other}");
        }
    }
}
