//! `/v1/admin/keys`: keys that read several teams.

use std::time::{Duration, SystemTime};

use axum::{Json, http::HeaderMap};
use serde::{Deserialize, Serialize};
use tidewrack_cluster::AcrossKeyStatus;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    admin::request_id,
    audit::{logged, logged_with},
    error::{Error, Result},
    extract::{Admin, InPath, JsonBody},
    log::{Digits, Notes},
    types::Done,
};

const DAY: u64 = 86_400;
const LONGEST_LIFE: u64 = 36_500 * DAY;

/// The teams that a key covers.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "expected a list of teams' names, or \"*\" for all")]
pub enum KeyTeams {
    /// These. One that is deleted and made again is not covered.
    Listed(Vec<String>),
    /// All, later ones too, but none that the request log has gone to.
    All(AllTeams),
}

/// All teams, later ones too, but none that the request log has gone to.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub enum AllTeams {
    /// `"*"`
    #[serde(rename = "*")]
    Star,
}

/// A key across teams to create.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewAcrossKey {
    /// What it is for. Several may have the same name.
    pub name: String,
    /// What it reads.
    pub teams: KeyTeams,
    /// How long it works. The default is a day.
    pub expires_in_s: Option<u64>,
}

/// A key across teams. It only reads.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct AcrossKey {
    /// Names it in a revocation, and in the request log.
    pub id: String,
    /// What it is for.
    pub name: String,
    /// Those of its teams that still exist.
    pub teams: KeyTeams,
    /// RFC 3339.
    pub expires_at: String,
    /// The bearer token, shown only when the key is made.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_key: Option<String>,
}

/// The keys across teams that are neither revoked nor expired.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct AcrossKeyList {
    /// Without their secrets, in the order in which they expire.
    pub keys: Vec<AcrossKey>,
}

pub(super) fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(list_across_keys, create_across_key)).routes(routes!(revoke_across_key))
}

/// Makes a key that reads several teams, or all, until it expires.
#[utoipa::path(post, path = "/v1/admin/keys", request_body = NewAcrossKey, responses((status = OK, body = AcrossKey)))]
async fn create_across_key(
    Admin(node): Admin,
    headers: HeaderMap,
    JsonBody(new): JsonBody<NewAcrossKey>,
) -> Result<Json<AcrossKey>> {
    let teams = if let KeyTeams::Listed(names) = &new.teams { Some(&names[..]) } else { None };
    let life = new.expires_in_s.unwrap_or(DAY);
    if teams.is_some_and(<[_]>::is_empty) {
        return Err(Error::invalid("teams names at least one team, or is \"*\" for all"));
    }
    if !(1..=LONGEST_LIFE).contains(&life) {
        return Err(Error::invalid(format!("expires_in_s is from 1 to {LONGEST_LIFE}")));
    }
    // Any text will do as a key's name, so success confirms nothing about it.
    let name = Notes::current().redactor.clean(&new.name, Digits::Unknown);
    let action = format!("create key {name:?} across teams {} for {life} s", serde_json::json!(new.teams));
    let create = node.create_across_key(&new.name, teams, Duration::from_secs(life), request_id(&headers));
    let (key, api_key) = logged_with(action, create, |(key, _)| format!(", making key {}", key.id)).await?;
    Ok(Json(AcrossKey { api_key: Some(api_key), ..shown(key) }))
}

/// Lists the keys across teams, without their secrets.
#[utoipa::path(get, path = "/v1/admin/keys", responses((status = OK, body = AcrossKeyList)))]
async fn list_across_keys(Admin(node): Admin) -> Result<Json<AcrossKeyList>> {
    Ok(Json(AcrossKeyList { keys: node.across_keys().await?.into_iter().map(shown).collect() }))
}

/// Revokes a key across teams, at once and on every node.
#[utoipa::path(delete, path = "/v1/admin/keys/{id}", params(("id" = String, Path)), responses((status = OK, body = Done)))]
async fn revoke_across_key(Admin(node): Admin, InPath(id): InPath<String>) -> Result<Json<Done>> {
    logged(format!("revoke key {id:?} across teams"), node.revoke_across_key(&id)).await?;
    Ok(Json(Done {}))
}

fn shown(AcrossKeyStatus { id, name, teams, expires }: AcrossKeyStatus) -> AcrossKey {
    let expires_at = humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_nanos(expires));
    let teams = teams.map_or(KeyTeams::All(AllTeams::Star), KeyTeams::Listed);
    AcrossKey { id, name, teams, expires_at: expires_at.to_string(), api_key: None }
}
