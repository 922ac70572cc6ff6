//! Charges whoever sent a request for what handling it costs the event loop, whether or not it comes to a door.

use axum::{
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::Response,
};
use http_body::Body;
use tidewrack_cluster::Node;
use tidewrack_engine::Class;

use super::{extract::known_team, health, ingest, server::STRETCH};

pub async fn charge(State(node): State<Node>, request: Request, next: Next) -> Response {
    let class = if ingest::is_path(request.uri().path()) { Class::Ingest } else { Class::Search };
    let authorization = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let mut tab = node.engine().tab(authorization.and_then(|value| known_team(&node, value, class)), class);
    tab.add_bytes(untolled(request.body()));
    let response = tab.run(next.run(request)).await;
    tab.add_bytes(untolled(response.body()));
    match health::status(&response) {
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => tab.refused(),
        status if status.is_client_error() => tab.mistaken().await,
        _ => {}
    }
    response
}

/// The end of a body, which is too short for the toll.
fn untolled(body: &impl Body) -> usize {
    body.size_hint().lower() as usize % STRETCH
}
