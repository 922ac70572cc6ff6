//! `/v1/admin`: teams, keys and the cluster.

use std::time::Duration;

use axum::{
    Json,
    http::{HeaderMap, HeaderValue},
};
use tidewrack_cluster::{self as cluster, NodeStatus, TeamStatus};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    audit::{logged, logged_with},
    backup::Flushed,
    error::{Error, Result},
    extract::{Admin, InPath, JsonBody},
    log::{Notes, clipped},
    types::{
        AcceptLoss, ClusterReport, CreatedTeam, Done, Key, KeyList, LossReport, NewKey, NewTeam, NodeReport, Retention,
        RetentionPreview, TeamList, TeamReport, Upgrade,
    },
};

/// Times are 64-bit nanoseconds.
const MAX_RETENTION_SECONDS: u64 = u64::MAX / 1_000_000_000;

/// The id by which a client may repeat a request that makes a key, and get the same key.
pub fn request_id(headers: &HeaderMap) -> Option<&[u8]> {
    headers.get("idempotency-key").map(HeaderValue::as_bytes).filter(|id| !id.is_empty())
}

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(list_teams, create_team))
        .routes(routes!(delete_team))
        .routes(routes!(set_retention))
        .routes(routes!(preview_retention))
        .routes(routes!(list_keys, create_key))
        .routes(routes!(revoke_key))
        .routes(routes!(rotate_key))
        .routes(routes!(status))
        .routes(routes!(flush))
        .routes(routes!(compact))
        .routes(routes!(upgrade))
        .routes(routes!(accept_loss))
}

/// Creates a team with its first key.
#[utoipa::path(post, path = "/v1/admin/teams", request_body = NewTeam, responses((status = OK, body = CreatedTeam)))]
async fn create_team(
    Admin(node): Admin,
    headers: HeaderMap,
    JsonBody(team): JsonBody<NewTeam>,
) -> Result<Json<CreatedTeam>> {
    Notes::current().edit().teams = vec![clipped(&team.name)];
    let create = node.create_team_once(&team.name, request_id(&headers));
    let key = logged_with(format!("create team {:?}", team.name), create, made).await?;
    Ok(Json(CreatedTeam { name: team.name, api_key: key.api_key, key_id: key.id }))
}

/// Deletes a team for good. Its keys stop at once, its name is free, and its data then leaves storage.
#[utoipa::path(
    delete,
    path = "/v1/admin/teams/{team}",
    params(("team" = String, Path)),
    responses((status = OK, body = Done))
)]
async fn delete_team(Admin(node): Admin, InPath(team): InPath<String>) -> Result<Json<Done>> {
    logged(format!("delete team {team:?}"), node.delete_team(&team)).await?;
    Ok(Json(Done {}))
}

/// Lists the teams.
#[utoipa::path(get, path = "/v1/admin/teams", responses((status = OK, body = TeamList)))]
async fn list_teams(Admin(node): Admin) -> Result<Json<TeamList>> {
    Ok(Json(TeamList { teams: node.status().await?.teams.into_iter().map(team_report).collect() }))
}

/// Sets how long a team's spans are kept.
#[utoipa::path(
    put,
    path = "/v1/admin/teams/{team}/retention",
    params(("team" = String, Path)),
    request_body = Retention,
    responses((status = OK, body = Retention))
)]
async fn set_retention(
    Admin(node): Admin,
    InPath(team): InPath<String>,
    JsonBody(retention): JsonBody<Retention>,
) -> Result<Json<Retention>> {
    let kept = retention.seconds.map_or("forever".into(), |seconds| format!("{seconds} s"));
    logged(format!("set retention of team {team:?} to {kept}"), node.set_retention(&team, length(&retention)?)).await?;
    Ok(Json(retention))
}

/// Says what a retention would remove at once, and changes nothing.
#[utoipa::path(
    post,
    path = "/v1/admin/teams/{team}/retention/preview",
    params(("team" = String, Path)),
    request_body = Retention,
    responses((status = OK, body = RetentionPreview))
)]
async fn preview_retention(
    Admin(node): Admin,
    InPath(team): InPath<String>,
    JsonBody(retention): JsonBody<Retention>,
) -> Result<Json<RetentionPreview>> {
    let (cutoff, spans) = node.preview_retention(&team, length(&retention)?).await?;
    let (annotations, listed) = match cutoff {
        0 => (0, 0),
        _ => futures::try_join!(node.annotations_before(&team, cutoff), node.listed_before(&team, cutoff))?,
    };
    Ok(Json(RetentionPreview { spans, annotations, listed, before_unix_nano: cutoff.to_string() }))
}

fn length(retention: &Retention) -> Result<Option<Duration>> {
    if retention.seconds.is_some_and(|seconds| !(1..=MAX_RETENTION_SECONDS).contains(&seconds)) {
        return Err(Error::invalid(format!(
            "seconds is from 1 to {MAX_RETENTION_SECONDS}, or null to keep everything"
        )));
    }
    Ok(retention.seconds.map(Duration::from_secs))
}

/// Lists a team's keys, without their secrets.
#[utoipa::path(
    get,
    path = "/v1/admin/teams/{team}/keys",
    params(("team" = String, Path)),
    responses((status = OK, body = KeyList))
)]
async fn list_keys(Admin(node): Admin, InPath(team): InPath<String>) -> Result<Json<KeyList>> {
    let keys = node.keys(&team).await?.into_iter().map(|key| Key { id: key.id, scope: key.scope, api_key: None });
    Ok(Json(KeyList { keys: keys.collect() }))
}

/// Gives a team another key.
#[utoipa::path(
    post,
    path = "/v1/admin/teams/{team}/keys",
    params(("team" = String, Path)),
    request_body = NewKey,
    responses((status = OK, body = Key))
)]
async fn create_key(
    Admin(node): Admin,
    InPath(team): InPath<String>,
    headers: HeaderMap,
    JsonBody(key): JsonBody<NewKey>,
) -> Result<Json<Key>> {
    let create = node.create_key_once(&team, key.scope, request_id(&headers));
    Ok(new_key(logged_with(format!("create key of team {team:?}"), create, made).await?))
}

/// Revokes a key, at once and on every node.
#[utoipa::path(
    delete,
    path = "/v1/admin/teams/{team}/keys/{id}",
    params(("team" = String, Path), ("id" = String, Path)),
    responses((status = OK, body = Done))
)]
async fn revoke_key(Admin(node): Admin, InPath((team, id)): InPath<(String, String)>) -> Result<Json<Done>> {
    logged(format!("revoke key {id:?} of team {team:?}"), node.revoke_key(&team, &id)).await?;
    Ok(Json(Done {}))
}

/// Replaces a key with a new one of the same scope.
#[utoipa::path(
    post,
    path = "/v1/admin/teams/{team}/keys/{id}/rotate",
    params(("team" = String, Path), ("id" = String, Path)),
    responses((status = OK, body = Key))
)]
async fn rotate_key(
    Admin(node): Admin,
    InPath((team, id)): InPath<(String, String)>,
    headers: HeaderMap,
) -> Result<Json<Key>> {
    let rotate = node.rotate_key_once(&team, &id, request_id(&headers));
    Ok(new_key(logged_with(format!("rotate key {id:?} of team {team:?}"), rotate, made).await?))
}

/// Reports the nodes, the teams and the backlog.
#[utoipa::path(get, path = "/v1/admin/status", responses((status = OK, body = ClusterReport)))]
async fn status(Admin(node): Admin) -> Result<Json<ClusterReport>> {
    let status = node.status().await?;
    Ok(Json(ClusterReport {
        nodes: status.nodes.into_iter().map(node_report).collect(),
        cluster_id: format!("{:016x}", status.id),
        format: status.format,
        bucket_reachable: status.bucket_reachable,
        erasure_refused: status.erasure_refused,
        unsealed_bytes: status.teams.iter().map(|team| team.unsealed_bytes).sum(),
        compactions_pending: status.teams.iter().map(|team| team.compactions_pending).sum(),
        upgrade_pending_bytes: status.teams.iter().map(|team| team.upgrade_pending_bytes).sum(),
        teams: status.teams.into_iter().map(|team| (team.name.clone(), team_report(team))).collect(),
    }))
}

/// Returns once all that was saved before is sealed on object storage.
#[utoipa::path(post, path = "/v1/admin/flush", responses((status = OK, body = Flushed)))]
async fn flush(Admin(node): Admin) -> Result<Json<Flushed>> {
    Ok(Json(Flushed { checkpoints: logged("flush".into(), node.flush()).await? }))
}

/// Starts merging each team's spans into as few segments as the caps allow. `compactions_pending` shows the progress.
#[utoipa::path(post, path = "/v1/admin/compact", responses((status = OK, body = Done)))]
async fn compact(Admin(node): Admin) -> Result<Json<Done>> {
    logged("compact".into(), node.compact()).await?;
    Ok(Json(Done {}))
}

/// Raises the cluster's format, once every node knows the new one. After that no node can go back to an earlier release.
#[utoipa::path(post, path = "/v1/admin/upgrade", request_body = Upgrade, responses((status = OK, body = Upgrade)))]
async fn upgrade(Admin(node): Admin, JsonBody(to): JsonBody<Upgrade>) -> Result<Json<Upgrade>> {
    logged(format!("upgrade to format {}", to.format), node.raise_format(to.format)).await?;
    Ok(Json(to))
}

/// Carries on without a majority that is lost for good, or reports what that would lose.
#[utoipa::path(
    post,
    path = "/v1/admin/accept-loss",
    request_body = AcceptLoss,
    responses((status = OK, body = LossReport))
)]
async fn accept_loss(Admin(node): Admin, JsonBody(request): JsonBody<AcceptLoss>) -> Result<Json<LossReport>> {
    let accept = node.accept_loss_giving_up(request.confirm, request.give_up_groups.into_iter().collect());
    let report = if request.confirm { logged("accept loss".into(), accept).await? } else { accept.await? };
    Ok(Json(LossReport { report }))
}

fn made(key: &cluster::NewKey) -> String {
    format!(", making key {} of scope {}", key.id, format!("{:?}", key.scope).to_lowercase())
}

fn new_key(key: cluster::NewKey) -> Json<Key> {
    Json(Key { id: key.id, scope: key.scope, api_key: Some(key.api_key) })
}

fn node_report(node: NodeStatus) -> NodeReport {
    let NodeStatus { url, address, zone, roles, up, sick, draining, may_stop, latest_format } = node;
    NodeReport { url, up, sick, address, zone, roles, draining, may_stop, latest_format }
}

pub fn team_report(team: TeamStatus) -> TeamReport {
    let cluster::TeamLimits { ingest_bytes_per_s, search_cpu_ms_per_s } = team.limits;
    TeamReport {
        name: team.name,
        spans: team.spans,
        segments: team.segments,
        segments_in_volumes: team.segments_in_volumes,
        stored_bytes: team.stored_bytes,
        volume_bytes: team.volume_bytes,
        ingested_bytes: team.ingested_bytes,
        unsealed_bytes: team.unsealed_bytes,
        compactions_pending: team.compactions_pending,
        upgrade_pending_bytes: team.upgrade_pending_bytes,
        deletions_pending: team.deletions_pending,
        searches: team.demand.searches,
        refusals: team.demand.refusals,
        search_cpu_ms: team.demand.cpu.as_millis() as u64,
        rejected: team.demand.rejected,
        damaged_objects: team.damaged_objects,
        lost_and_found: team.lost_and_found,
        ingest_bytes_per_s,
        search_cpu_ms_per_s,
        retention_seconds: team.retention.map(|retention| retention.as_secs()),
    }
}
