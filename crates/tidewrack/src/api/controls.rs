//! `/v1/admin`: a team's limits, and where requests are logged.

use axum::Json;
use serde::{Deserialize, Deserializer, Serialize};
use tidewrack_cluster::TeamLimits;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    audit::logged,
    error::Result,
    extract::{Admin, InPath, JsonBody},
};

/// What a team may use of the whole cluster, on average over a minute. Null is no limit, and 0 refuses everything.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// Bytes count as in `ingested_bytes`. Spans beyond it get a 503.
    pub ingest_bytes_per_s: Option<u64>,
    /// CPU time counts as in `stats.cpu_ms`. Reads beyond it get a 429.
    pub search_cpu_ms_per_s: Option<u64>,
}

/// New limits. One that is absent stays as it is, null lifts it, and 0 refuses everything.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewLimits {
    /// Bytes count as in `ingested_bytes`. Spans beyond it get a 503.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub ingest_bytes_per_s: Option<Option<u64>>,
    /// CPU time counts as in `stats.cpu_ms`. Reads beyond it get a 429.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub search_cpu_ms_per_s: Option<Option<u64>>,
}

fn present<'de, D: Deserializer<'de>>(member: D) -> std::result::Result<Option<Option<u64>>, D::Error> {
    Option::deserialize(member).map(Some)
}

/// Where requests are logged.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LogSetting {
    /// The team that gets a span for each. Null is none.
    // Naming a deserializer makes the member required, so that an empty body can't switch the log off.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    pub team: Option<String>,
}

pub(super) fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(set_limits)).routes(routes!(show_log, set_log))
}

/// Sets the limits that it names, and returns both.
#[utoipa::path(
    put,
    path = "/v1/admin/teams/{team}/limits",
    params(("team" = String, Path)),
    request_body = NewLimits,
    responses((status = OK, body = Limits))
)]
async fn set_limits(
    Admin(node): Admin,
    InPath(team): InPath<String>,
    JsonBody(new): JsonBody<NewLimits>,
) -> Result<Json<Limits>> {
    let change = |old: TeamLimits| TeamLimits {
        ingest_bytes_per_s: new.ingest_bytes_per_s.unwrap_or(old.ingest_bytes_per_s),
        search_cpu_ms_per_s: new.search_cpu_ms_per_s.unwrap_or(old.search_cpu_ms_per_s),
    };
    let action = format!("set limits of team {team:?} to {}", serde_json::json!(new));
    let TeamLimits { ingest_bytes_per_s, search_cpu_ms_per_s } =
        logged(action, node.change_limits(&team, &change)).await?;
    Ok(Json(Limits { ingest_bytes_per_s, search_cpu_ms_per_s }))
}

/// Says which team requests are logged in.
#[utoipa::path(get, path = "/v1/admin/log", responses((status = OK, body = LogSetting)))]
async fn show_log(Admin(node): Admin) -> Result<Json<LogSetting>> {
    Ok(Json(LogSetting { team: node.log_setting().await? }))
}

// The log answers who read what, why a search was slow and what to bill. It is off because it copies every team's queries
// into one team. Turn it on wherever several teams share a cluster. See `journal/limits-and-log.md`.
/// Has each read, deletion, annotation and administrative call saved as a span of a team, with every team's hourly usage.
#[utoipa::path(put, path = "/v1/admin/log", request_body = LogSetting, responses((status = OK, body = LogSetting)))]
async fn set_log(Admin(node): Admin, JsonBody(log): JsonBody<LogSetting>) -> Result<Json<LogSetting>> {
    let action =
        log.team.as_ref().map_or("stop logging requests".into(), |team| format!("log requests in team {team:?}"));
    logged(action, node.set_log(log.team.as_deref())).await?;
    Ok(Json(log))
}
