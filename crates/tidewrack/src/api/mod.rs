//! The public API over a [`Node`]: HTTP, OTLP/gRPC and MCP, all on every listener.
//!
//! A request is authenticated, passes the engine's door, and only then gets memory and CPU, both through its `Work`.
//! Every poll of it, from its first bytes to its reply, takes a turn of its team's. Dropping a handler, as happens when its
//! client leaves, stops all of its work.

pub mod across;
mod admin;
pub mod aggregate;
pub mod annotations;
mod audit;
pub mod backup;
mod billing;
mod bouncer;
pub mod controls;
mod crowd;
mod error;
pub mod export;
mod extract;
mod extracted;
mod follow;
pub mod found;
mod grpc;
mod health;
mod hints;
mod ingest;
pub mod jobs;
pub mod keep;
mod log;
mod matches;
mod mcp;
pub mod nodes;
mod openapi;
mod parameters;
mod reply;
mod search;
mod server;
mod starting;
mod stats;
mod superseded;
mod teams;
mod traces;
pub mod transcript;
mod trees;
pub mod types;
mod values;

use std::{io, net::TcpListener, sync::Arc};

use axum::{
    Router,
    http::{HeaderMap, StatusCode},
    middleware,
};
use futures::FutureExt;
use prometheus_client::registry::Registry;
use tidewrack_cluster::Node;
use tokio_util::sync::CancellationToken;
use utoipa_axum::router::OpenApiRouter;

use error::Error;
pub(crate) use ingest::ExportResponse;
pub use server::Tls;
pub use starting::refuse_while_starting;

/// Marks the searches of an export, so that the node logs it.
pub(crate) const EXPORT_HEADER: &str = "tidewrack-export";

/// How a node meets its clients.
pub struct Config {
    /// Each of them serves everything, over HTTP/1 and HTTP/2.
    pub listeners: Vec<TcpListener>,
    /// The bearer token of `/v1/admin`.
    pub admin_token: String,
    /// With it, every listener speaks TLS only.
    pub tls: Option<Tls>,
    /// What `/metrics` shows, besides the API's own.
    pub registry: Registry,
}

/// What handlers share.
#[derive(Clone)]
struct Api {
    node: Node,
    admin_token: blake3::Hash,
    registry: Arc<Registry>,
    key_lookups: Arc<crowd::KeyLookups>,
    followers: Arc<crowd::Followers>,
    /// Ends their waits when the server stops.
    stopping: CancellationToken,
    log: Arc<log::Log>,
}

impl Api {
    fn is_admin(&self, token: &str) -> bool {
        // These hashes compare in constant time.
        !token.is_empty() && blake3::hash(token.as_bytes()) == self.admin_token
    }
}

/// Serves until `shutdown` ends, then stops accepting and lets the requests in flight finish.
pub async fn serve(node: Node, config: Config, shutdown: impl Future<Output = ()>) -> io::Result<()> {
    let Config { listeners, admin_token, tls, mut registry } = config;
    let own = registry.sub_registry_with_prefix("tidewrack_http");
    let (timings, metrics) = (health::Timings::register(own), server::Metrics::default());
    metrics.register(own);

    let shares = node.engine().shares();
    let api = Api {
        node,
        admin_token: blake3::hash(admin_token.as_bytes()),
        registry: Arc::new(registry),
        key_lookups: Arc::default(),
        followers: Arc::default(),
        stopping: CancellationToken::new(),
        log: log::Log::new(&admin_token).into(),
    };
    let stopping = api.stopping.clone();
    let shutdown = shutdown.map(move |()| stopping.cancel());
    let bouncer = bouncer::Bouncer { api: api.clone(), timings: timings.clone() };
    let (writer, record) =
        (log::writer::Writer::new(api.clone())?, middleware::from_fn_with_state(api.clone(), log::record));
    let billing = middleware::from_fn_with_state(api.clone(), billing::close);
    let router = router(api).layer(billing).layer(record).layer(middleware::from_fn_with_state(timings, health::time));
    // About half of what the shares leave: enough for 30,000 parked connections on the smallest node.
    let server = server::Server::new(router, Some(bouncer), tls, shares.steps / 20 * 9, metrics);
    writer.beside(server.run(listeners, shutdown)).await
}

fn router(api: Api) -> Router {
    let settings = admin::routes().merge(across::routes()).merge(controls::routes());
    let (router, description) = OpenApiRouter::new()
        .merge(ingest::routes())
        .merge(search::routes())
        .merge(jobs::routes())
        .merge(traces::routes())
        .merge(annotations::routes())
        .merge(export::routes())
        .merge(transcript::routes())
        .merge(values::routes())
        .merge(matches::routes())
        .merge(settings.route_layer(middleware::from_fn_with_state(api.clone(), superseded::refuse_changes)))
        .merge(nodes::routes())
        .merge(found::routes())
        .merge(backup::routes())
        .merge(health::routes())
        .split_for_parts();
    let description = openapi::complete(description);
    router
        .route_layer(middleware::from_fn_with_state(
            parameters::Parameters::of(&description),
            parameters::refuse_unknown,
        ))
        .merge(mcp::routes())
        .merge(openapi::routes(description))
        .with_state(api)
        .merge(crate::web::router())
        .fallback(async |headers: HeaderMap| {
            grpc::unrouted(&headers, Error::not_found("there is no such path; /openapi.json lists them"))
        })
        .method_not_allowed_fallback(async |headers: HeaderMap| {
            grpc::unrouted(&headers, Error::new(StatusCode::METHOD_NOT_ALLOWED, "this path has no such method"))
        })
}
