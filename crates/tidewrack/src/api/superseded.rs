//! Keeps a cluster that has lost its bucket from acknowledging changes to teams, keys and the log. The one that is restored in its
//! place would not have them.

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};

use super::{Api, error::Result, extract::Admin, types::RESCUE_HEADER};

/// The other routes are about the old nodes themselves, or need the bucket and say so.
const SETTINGS: [&str; 3] = ["/v1/admin/teams", "/v1/admin/keys", "/v1/admin/log"];

/// A rescue may need a key of the old cluster, and says so in a header.
pub async fn refuse_changes(State(api): State<Api>, _: Admin, request: Request, next: Next) -> Result<Response> {
    let is_change = !request.method().is_safe() && SETTINGS.iter().any(|it| request.uri().path().starts_with(it));
    if !is_change || request.headers().contains_key(RESCUE_HEADER) {
        return Ok(next.run(request).await);
    }
    // Nodes that only lack their bucket still answer searches, so a revocation must take effect there too.
    match Vec::from_iter(request.uri().path().split('/').skip(3))[..] {
        ["keys", _] | ["teams", _, "keys", _] => api.node.check_not_superseded().await?,
        _ => api.node.check_has_bucket().await?,
    }
    let response = next.run(request).await;
    // The node may have been paused in between. A 404 counts too, since a client takes it for a success.
    api.node.check_has_bucket().await?;
    Ok(response)
}
