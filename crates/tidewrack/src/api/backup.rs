//! `/v1/admin/backup-object`: the nodes' part in `tidewrack backup`.

use axum::Json;
use serde::{Deserialize, Serialize};
use tidewrack_cluster::{Transfer, Transferred};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    error::Result,
    extract::{Admin, JsonBody},
};

/// An object of the cluster's bucket that a backup needs.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupObject {
    /// The backup's URLs. They must be on the service of the cluster's bucket, or among the nodes' `--backup-hosts`.
    pub to: Vec<String>,
    /// The number that the backup was given when it was first made.
    pub backup: u64,
    /// The object's id, as 32 hex digits.
    pub object: String,
    /// Its length, without the checksums of its pages.
    pub bytes: u64,
    /// Whether to read it in the backup first, which may have it whole.
    pub may_be_there: bool,
}

/// What became of it.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct BackedUp {
    /// `kept` or `copied` if the backup has it whole, and `unreadable` if the cluster's own is missing or corrupt.
    #[schema(value_type = String)]
    pub outcome: Transferred,
}

/// The reply to a flush.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Flushed {
    /// For each ledger group, the number of a checkpoint that has all of it. `tidewrack backup` tells the cluster's bucket from a
    /// copy by these. Nodes of 0.3.0 send none.
    #[serde(default)]
    pub checkpoints: Vec<u64>,
}

pub(super) fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(backup_object))
}

/// Has a node copy one object to a backup of this cluster, with that node's own keys. `tidewrack backup` calls it.
#[utoipa::path(post, path = "/v1/admin/backup-object", request_body = BackupObject, responses((status = OK, body = BackedUp)))]
async fn backup_object(Admin(node): Admin, JsonBody(asked): JsonBody<BackupObject>) -> Result<Json<BackedUp>> {
    let id = u128::from_str_radix(&asked.object, 16);
    let id = id.map_err(|_| tidewrack_cluster::Error::Invalid("`object` must be 32 hex digits".into()))?;
    let transfer = Transfer { backup: asked.backup, id, len: asked.bytes, may_be_there: asked.may_be_there };
    Ok(Json(BackedUp { outcome: node.back_up(asked.to, transfer).await? }))
}
