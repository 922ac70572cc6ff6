//! The parts of a request that handlers take: who sent it, and its arguments. Every refusal has the API's error form.

use std::{sync::Arc, time::Duration};

use axum::{
    body::Body,
    extract::{FromRequest, FromRequestParts, Request},
    http::{HeaderMap, StatusCode, header, request::Parts},
};
use futures::TryStreamExt;
use http_body::Body as _;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use tidewrack_cluster::{Caller, Covered, Limit, Node, Scope, Seen};
use tidewrack_engine::{Class, Work};

use super::{
    Api,
    billing::Bill,
    error::{Error, Result},
    log::{Notes, clipped},
    server::SMALL_BODY,
    types::{RESCUE_HEADER, REVISION_HEADER},
};

tokio::task_local! {
    /// When the request whose handler is running came off its socket. It may have waited long for a turn since.
    pub static ARRIVED: tidewrack_cluster::Arrival;
}

/// The bearer token in a value of `Authorization`.
pub fn token(authorization: &str) -> Option<&str> {
    let (scheme, token) = authorization.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

fn bearer(headers: &HeaderMap) -> Result<&str> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| token(value.to_str().ok()?));
    value.ok_or_else(|| Error::new(StatusCode::UNAUTHORIZED, "send the header `Authorization: Bearer <key>`"))
}

/// The revision that a request names.
pub fn revision(headers: &HeaderMap) -> Result<Option<u64>> {
    let Some(value) = headers.get(REVISION_HEADER) else { return Ok(None) };
    let number = value.to_str().ok().and_then(|text| text.parse().ok());
    number.map(Some).ok_or_else(|| Error::invalid("Tidewrack-Revision is 0, or the number that a reply gave in it"))
}

/// The team of a value of `Authorization`, if the node knows already that its key allows such work.
pub fn known_team(node: &Node, authorization: &str, class: Class) -> Option<u32> {
    let needs = if class == Class::Ingest { Scope::Write } else { Scope::Read };
    Some(node.recognize(token(authorization)?, needs)?.ok()?.team)
}

/// The holder of a key that has been checked. As an extractor, the key must allow reading, and come to [one team](super::teams).
#[derive(Clone)]
pub struct Team {
    pub api: Api,
    pub caller: Caller,
    /// The teams of a key across teams, once the request has [found](Self::cover) them.
    pub covered: Option<Arc<Covered>>,
    pub notes: Notes,
    pub bill: Bill,
}

impl Team {
    pub async fn authenticate(api: &Api, headers: &HeaderMap, needs: Scope) -> Result<Team> {
        let (key, arrived) =
            (bearer(headers)?, ARRIVED.try_get().unwrap_or_else(|_| tidewrack_cluster::Arrival::now()));
        let mut caller = match api.node.recognize(key, needs) {
            Some(caller) => {
                api.node.learn_controls().await;
                caller?
            }
            None => {
                let turn = api.key_lookups.enter(Caller::team_named_by(key));
                let _turn = turn.ok_or_else(|| Error::overloaded(Duration::from_secs(1)))?;
                futures::join!(api.node.authenticate(key, needs), api.node.learn_controls()).0?
            }
        };
        caller.arrived = Some(arrived);
        caller.rescuing = headers.contains_key(RESCUE_HEADER);
        Ok(Team { api: api.clone(), caller, covered: None, notes: Notes::current(), bill: Bill::current() })
    }

    pub fn node(&self) -> &Node {
        &self.api.node
    }

    pub async fn admit_write(&self) -> Result<Work> {
        Ok(self.node().admit_write(&self.caller).await?)
    }

    /// A `scan` is a read that can't stop early.
    pub async fn admit_read(&self, scan: bool) -> Result<Work> {
        let (node, meter) = (self.node(), || self.node().engine().meters().of(self.caller.account()));
        node.check_limit(&self.caller, Limit::Search).inspect_err(|_| {
            meter().searched();
            meter().refused();
        })?;
        let work = node.admit_read(&self.caller, scan).await?;
        if let Some(advance) = node.pay_for_read(&self.caller, &work).await.inspect_err(|_| meter().refused())? {
            self.bill.open(advance, &work);
        }
        Ok(work)
    }

    /// Runs a part of a read within the read's deadline, and its limit on waiting.
    pub async fn within<T>(&self, work: &Work, part: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = work.within(part).await.unwrap_or_else(|late| Err(tidewrack_cluster::Error::from(late).into()));
        if outcome.as_ref().is_err_and(|error| error.status == StatusCode::TOO_MANY_REQUESTS) {
            self.node().engine().meters().of(self.caller.account()).refused();
        }
        outcome.inspect_err(|_| work.failed())
    }
}

impl FromRequestParts<Api> for Team {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Team> {
        super::teams::Teams::from_request_parts(parts, api).await?.0.only_one().await
    }
}

/// Whether `tidewrack export` says that the request is its own.
pub struct IsExport(pub bool);

impl FromRequestParts<Api> for IsExport {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<IsExport> {
        Ok(IsExport(parts.headers.contains_key(super::EXPORT_HEADER)))
    }
}

/// The node, for the holder of the admin token.
pub struct Admin(pub Node);

impl FromRequestParts<Api> for Admin {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Admin> {
        if !api.is_admin(bearer(&parts.headers)?) {
            return Err(Error::new(StatusCode::UNAUTHORIZED, "that is not the admin token"));
        }
        if let Ok(path) = axum::extract::RawPathParams::from_request_parts(parts, api).await {
            let teams = path.iter().filter(|(name, _)| *name == "team").map(|(_, team)| clipped(team));
            Notes::current().edit().teams = teams.collect();
        }
        Ok(Admin(api.node.having_seen(Seen(revision(&parts.headers)?))))
    }
}

/// Reads a body of arguments. It is small enough for the connection's own allowance, and so needs no permit.
pub async fn small_body(body: Body) -> Result<Vec<u8>> {
    let within_limit = |len: u64| match len <= SMALL_BODY as u64 {
        true => Ok(()),
        false => Err(Error::invalid("the body is over the limit of 128 KiB, and a query's limit is 16 KiB")),
    };
    within_limit(body.size_hint().lower())?;
    let (mut parts, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(part) = parts.try_next().await.map_err(|_| Error::invalid("the body broke off"))? {
        within_limit((bytes.len() + part.len()) as u64)?;
        // Keeping the parts would keep the whole buffers that they arrived in.
        bytes.extend_from_slice(&part);
    }
    Ok(bytes)
}

/// Reads arguments from a JSON object, naming the member at fault.
pub fn arguments<T: DeserializeOwned>(object: Map<String, Value>) -> Result<T> {
    serde_path_to_error::deserialize(Value::Object(object)).map_err(Error::invalid)
}

/// In JSON Schema 20.0 and 1e6 are integers, and clients that hold all numbers as doubles send them so.
pub fn make_whole(argument: &mut Value) {
    if let Value::Object(members) = argument {
        members.values_mut().for_each(make_whole);
    } else if let Some(whole) = argument.as_f64().filter(|&it| argument.is_f64() && it as u64 as f64 == it) {
        *argument = (whole as u64).into();
    }
}

/// Reads a JSON object from a body, whatever the content type says, since `curl -d` sends a wrong one. No body is `{}`.
pub fn json_object<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    let mut object: Map<_, _> = serde_json::from_slice(if body.is_empty() { b"{}" } else { body })
        .map_err(|error| Error::invalid(format!("the body is not a JSON object: {error}")))?;
    object.values_mut().for_each(make_whole);
    arguments(object)
}

/// The [`json_object`] of an operator, who has no account. A team's goes through [`Team::read_json`].
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Api> for JsonBody<T> {
    type Rejection = Error;

    async fn from_request(request: Request, _: &Api) -> Result<Self> {
        json_object(&small_body(request.into_body()).await?).map(JsonBody)
    }
}

/// The variable parts of the path.
pub struct InPath<T>(pub T);

impl<T: DeserializeOwned + Send> FromRequestParts<Api> for InPath<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let path = axum::extract::Path::from_request_parts(parts, api).await;
        path.map(|path| InPath(path.0)).map_err(|rejection| Error::invalid(rejection.body_text()))
    }
}

/// The query string, apart from its [`team`](super::teams).
pub struct InUrl<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<Api> for InUrl<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        let pairs = parts.uri.query().unwrap_or_default().split('&').filter(|pair| !pair.starts_with("team="));
        let query = axum::extract::Query::try_from_uri(&parse(&format!("/?{}", Vec::from_iter(pairs).join("&")))?);
        query.map(|query| InUrl(query.0)).map_err(|rejection| Error::invalid(rejection.body_text()))
    }
}

/// Reads an id, or anything else that has a text form.
pub fn parse<T: std::str::FromStr<Err: std::fmt::Display>>(text: &str) -> Result<T> {
    text.parse().map_err(Error::invalid)
}
