//! Charges whoever sent a request for what handling it costs the event loop, whether or not it comes to a door.

use axum::{
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::Response,
};
use http_body::Body;
use tidewrack_engine::Class;

use super::{
    Api,
    extract::{known_team, token},
    health, ingest,
    server::STRETCH,
};

pub async fn charge(State(api): State<Api>, request: Request, next: Next) -> Response {
    let class = if ingest::is_path(request.uri().path()) { Class::Ingest } else { Class::Search };
    let authorization = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let team = authorization.and_then(|value| known_team(&api.node, value, class));
    // The operator is no team, and must not answer for those who have no key.
    if team.is_none() && authorization.and_then(token).is_some_and(|token| api.is_admin(token)) {
        return next.run(request).await;
    }
    let mut tab = api.node.engine().tab(team, class);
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
