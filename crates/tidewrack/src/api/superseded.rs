//! Keeps a cluster that has lost its bucket from acknowledging changes to teams, keys and the log. The one that is restored in its
//! place would not have them.

use std::time::Duration;

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use tokio::time::{Instant, timeout_at};

use super::{
    Api,
    error::{Error, Result},
    extract::Admin,
    types::RESCUE_HEADER,
};

/// The other routes are about the old nodes themselves, or need the bucket and say so.
const SETTINGS: [&str; 3] = ["/v1/admin/teams", "/v1/admin/keys", "/v1/admin/log"];
/// A change keeps to five seconds by itself, unless the look before it has taken longer than this. Both then share one limit.
const PROMPT: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_millis(4_700);

/// A rescue may need a key of the old cluster, and says so in a header.
pub async fn refuse_changes(State(api): State<Api>, _: Admin, request: Request, next: Next) -> Result<Response> {
    let is_change = !request.method().is_safe() && SETTINGS.iter().any(|it| request.uri().path().starts_with(it));
    if !is_change || request.headers().contains_key(RESCUE_HEADER) {
        return Ok(next.run(request).await);
    }
    let arrived = Instant::now();
    // Nodes that only lack their bucket still answer searches, so a revocation must take effect there too.
    match Vec::from_iter(request.uri().path().split('/').skip(3))[..] {
        ["keys", _] | ["teams", _, "keys", _] => api.node.check_not_superseded().await?,
        _ => api.node.check_has_bucket().await?,
    }
    let has_waited = arrived.elapsed() > PROMPT;
    let change = async {
        let response = next.run(request).await;
        // The node may have been paused in between. A 404 counts too, since a client takes it for a success.
        if !response.status().is_server_error() {
            api.node.check_has_bucket().await?;
        }
        Ok(response)
    };
    if !has_waited {
        return change.await;
    }
    let late =
        |_| Error::unavailable("the change has not been confirmed in time, and may have been made; repeat the request");
    timeout_at(arrived + PATIENCE, change).await.map_err(late)?
}
