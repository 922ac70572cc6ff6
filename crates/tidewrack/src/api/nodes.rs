//! `/v1/admin`: taking nodes out of the cluster, for a while or for good.

use axum::{Json, http::HeaderMap};
use serde::{Deserialize, Serialize};
use tidewrack_cluster as cluster;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    admin::request_id,
    audit::logged,
    error::{Error, Result},
    extract::{Admin, JsonBody},
    types::Done,
};

/// One node, or all of a zone. Give one of the two.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[group(required = true, multiple = false)]
pub struct Nodes {
    /// The node's URL or peer address, as the status shows it
    pub node: Option<String>,
    /// Every node of this zone, in place of one node
    #[arg(long)]
    pub zone: Option<String>,
}

/// A stop that is reserved.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ReservedStop {
    /// The peer addresses of the nodes that may stop.
    pub nodes: Vec<String>,
}

impl Nodes {
    fn meant(self) -> Result<cluster::Nodes> {
        match (self.node, self.zone) {
            (Some(node), None) => Ok(cluster::Nodes::One(node)),
            (None, Some(zone)) => Ok(cluster::Nodes::Zone(zone)),
            _ => Err(Error::invalid("give either `node` or `zone`")),
        }
    }
}

pub(super) fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(drain)).routes(routes!(reserve_stop)).routes(routes!(cancel_stop))
}

/// Moves the work of a node or a zone to others, and returns once it can be switched off.
#[utoipa::path(post, path = "/v1/admin/drain", request_body = Nodes, responses((status = OK, body = Done)))]
async fn drain(Admin(node): Admin, JsonBody(nodes): JsonBody<Nodes>) -> Result<Json<Done>> {
    let nodes = nodes.meant()?;
    logged(format!("drain {nodes}"), node.drain_all(&nodes)).await?;
    Ok(Json(Done {}))
}

/// Reserves a stop of a node or a zone if the cluster serves without it, and otherwise answers 409 with the cause.
///
/// A stop that is reserved already gets a 409 too, unless both requests have the same `Idempotency-Key`.
#[utoipa::path(post, path = "/v1/admin/may-stop", request_body = Nodes, responses((status = OK, body = ReservedStop)))]
async fn reserve_stop(
    Admin(node): Admin,
    headers: HeaderMap,
    JsonBody(nodes): JsonBody<Nodes>,
) -> Result<Json<ReservedStop>> {
    let nodes = nodes.meant()?;
    let reserved = node.reserve_stop(&nodes, request_id(&headers));
    Ok(Json(ReservedStop { nodes: logged(format!("reserve a stop of {nodes}"), reserved).await? }))
}

/// Takes back a reserved stop that will not be made.
#[utoipa::path(post, path = "/v1/admin/may-stop/cancel", request_body = Nodes, responses((status = OK, body = Done)))]
async fn cancel_stop(Admin(node): Admin, JsonBody(nodes): JsonBody<Nodes>) -> Result<Json<Done>> {
    let nodes = nodes.meant()?;
    logged(format!("cancel the stop of {nodes}"), node.cancel_stop(&nodes)).await?;
    Ok(Json(Done {}))
}
