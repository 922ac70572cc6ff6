//! What monitors ask for. It needs no key and names no team.

use std::time::Instant;

use axum::{
    body::Body,
    extract::{MatchedPath, Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
    routing::post,
};
use prometheus_client::{
    encoding::EncodeLabelSet,
    metrics::{
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Registry, Unit},
};
use prost::Message;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    error::{Error, Result},
    extract::small_body,
    grpc::{self, Outcome},
    ingest,
};

pub const GRPC_PATH: &str = "/grpc.health.v1.Health/Check";

pub fn routes() -> OpenApiRouter<Api> {
    let router = OpenApiRouter::new().routes(routes!(alive)).routes(routes!(ready)).routes(routes!(metrics));
    router.route(GRPC_PATH, post(async |api, body| grpc::respond(check(api, body).await)))
}

/// Answers while the process runs.
#[utoipa::path(get, path = "/healthz", responses((status = OK, body = String)))]
pub async fn alive() -> &'static str {
    "ok\n"
}

/// Answers 200 once the node has caught up and serves, and otherwise says what it is waiting for.
#[utoipa::path(get, path = "/readyz", responses((status = OK, body = String)))]
async fn ready(State(api): State<Api>) -> Result<&'static str> {
    let Err(cause) = api.node.serving().await else { return Ok("ready\n") };
    Err(Error::unavailable(api.node.advice().await.map_or(cause.clone(), |advice| format!("{cause}; {advice}"))))
}

/// `grpc.health.v1.HealthCheckRequest`.
#[derive(Message)]
struct CheckRequest {
    #[prost(string, tag = "1")]
    service: String,
}

/// `grpc.health.v1.HealthCheckResponse`.
#[derive(Message)]
struct CheckResponse {
    #[prost(int32, tag = "1")]
    status: i32,
}

/// `/readyz` over gRPC. An unready node fails the call, since some load balancers read only its status.
async fn check(api: State<Api>, body: Body) -> Result<CheckResponse> {
    const SERVING: i32 = 1;
    let body = small_body(body).await?;
    let message = match body.split_first_chunk::<5>() {
        Some(([0, ..], message)) => message,
        Some(_) => return Err(Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send a health check uncompressed")),
        None => &body,
    };
    let CheckRequest { service } = CheckRequest::decode(message).map_err(Error::invalid)?;
    if !service.is_empty() && !ingest::is_path(&format!("/{service}/Export")) {
        return Err(Error::not_found("there is no such service; name none, or one of OTLP's"));
    }
    ready(api).await.map(|_| CheckResponse { status: SERVING })
}

/// The node's metrics, for Prometheus.
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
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
