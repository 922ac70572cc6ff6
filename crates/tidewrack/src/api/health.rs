//! What monitors ask for. It needs no key and names no team.

use std::time::Instant;

use axum::{
    extract::{MatchedPath, Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use prometheus_client::{
    encoding::EncodeLabelSet,
    metrics::{
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Registry, Unit},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    error::{Error, Result},
};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(alive)).routes(routes!(ready)).routes(routes!(metrics))
}

/// Answers while the process runs.
#[utoipa::path(get, path = "/healthz", responses((status = OK, body = String)))]
pub async fn alive() -> &'static str {
    "ok\n"
}

/// Answers 200 once the node has caught up and serves, and otherwise says what it is waiting for.
#[utoipa::path(get, path = "/readyz", responses((status = OK, body = String)))]
async fn ready(State(api): State<Api>) -> Result<&'static str> {
    let Err(cause) = api.node.ready() else { return Ok("ready\n") };
    Err(Error::unavailable(api.node.advice().await.map_or(cause.clone(), |advice| format!("{cause}; {advice}"))))
}

/// The node's metrics, for Prometheus.
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String)))]
async fn metrics(State(api): State<Api>) -> Result<impl IntoResponse> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &api.registry).map_err(Error::unavailable)?;
    Ok(([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Labels {
    /// The route's pattern, never the path itself, which may hold a team's name.
    route: String,
    status: u16,
}

/// How long requests take until their reply starts.
#[derive(Clone)]
pub struct Timings(Family<Labels, Histogram>);

/// The HTTP status that stands for the outcome of a gRPC or MCP call, whose own is always 200.
#[derive(Clone, Copy)]
pub struct Outcome(pub StatusCode);

impl Timings {
    pub fn register(registry: &mut Registry) -> Timings {
        let family = Family::<_, _>::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 15)));
        registry.register_with_unit("request", "Time until a reply starts", Unit::Seconds, family.clone());
        Timings(family)
    }

    pub fn observe(&self, route: String, status: StatusCode, start: Instant) {
        self.0.get_or_create(&Labels { route, status: status.as_u16() }).observe(start.elapsed().as_secs_f64());
    }
}

pub async fn time(State(timings): State<Timings>, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().map_or("other", MatchedPath::as_str).to_owned();
    let start = Instant::now();
    let response = next.run(request).await;
    timings.observe(route, status(&response), start);
    response
}

/// The HTTP status that stands for a reply's outcome.
pub fn status(response: &Response) -> StatusCode {
    response.extensions().get::<Outcome>().map_or(response.status(), |outcome| outcome.0)
}
