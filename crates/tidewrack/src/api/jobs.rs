//! `/v1/jobs`: searches that may take hours.

use std::time::{Duration, Instant};

use axum::{
    Json,
    body::Body,
    http::{HeaderMap, StatusCode},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tidewrack_cluster::{JobState, JobStatus, MOST_JOBS};
use tidewrack_engine::{Charge, Class, Share, Work};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    error::{Error, Result},
    extract::{InPath, InUrl, Team, json_object, small_body},
    extracted,
    follow::MAX_WAIT_MS,
    log::clipped,
    reply, search,
    teams::Teams,
    types::{ErrorBody, Search, SearchResults},
};

/// The refusal of a search that takes too long names it.
pub const PATH: &str = "/v1/jobs";
/// How long a team that has all its jobs is told to wait.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(10);

/// What a job is to do.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewJob {
    /// Any search without `cursor`, `after` or `wait_ms`.
    pub search: Search,
}

/// A job that has been accepted.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct StartedJob {
    /// Names it within its team.
    pub id: String,
    /// What it searches. That lasts until the job is forgotten.
    pub snapshot: String,
}

/// How far a job is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[schema(as = JobState)]
pub enum State {
    /// It has no result yet.
    Running,
    /// It has a result.
    Done,
    /// It will have none.
    Failed,
}

/// A search that is not given up.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Job {
    /// Names it within its team.
    pub id: String,
    /// How far it is.
    pub state: State,
    /// The share of its parts that are finished, from 0 to 1.
    pub progress: f64,
    /// What it searches.
    pub snapshot: String,
    /// What was asked. A list leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub search: Option<Search>,
    /// Once it is done: what its search would answer now with `at` that snapshot. A list leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub result: Option<SearchResults>,
    /// Why it has failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<ErrorBody>,
}

/// A team's jobs.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct JobList {
    /// Oldest first.
    pub jobs: Vec<Job>,
}

/// How long to wait for a job.
#[derive(Debug, Clone, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Wait {
    /// Wait this long for its end, up to 30,000.
    wait_ms: Option<u64>,
}

pub(super) fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(start_job, list_jobs)).routes(routes!(get_job, delete_job))
}

/// Starts a search that may take hours.
#[utoipa::path(post, path = PATH, request_body = NewJob, responses((status = OK, body = StartedJob)),
    params(("Idempotency-Key" = Option<String>, Header, description = "Requests with the same one start one job.")))]
async fn start_job(Teams(mut team): Teams, headers: HeaderMap, body: Body) -> Result<Json<StartedJob>> {
    let read = async |body: Vec<u8>| json_object(&body).map(|NewJob { search }| search::compact(search));
    let search = team.read_json(small_body(body).await?, read).await?;
    let hash = headers.get("idempotency-key").map(|key| blake3::hash(key.as_bytes()));
    let id = hash.and_then(|hash| hash.as_bytes().first_chunk().copied()).map(u64::from_le_bytes);
    start(&team, search, id).await.map(Json)
}

/// Lists the team's jobs, without their results.
#[utoipa::path(get, path = PATH, responses((status = OK, body = JobList)))]
async fn list_jobs(Teams(team): Teams) -> Result<Response> {
    let work = admit(&team).await?;
    let jobs = Vec::from_iter(team.node().jobs(&team.caller, &work).await?.iter().map(outline));
    reply::encode(&work, size_of_val(&jobs[..]), JobList { jobs }).await.map(reply::json)
}

/// Tells how far a job is, with its result once it is done.
#[utoipa::path(get, path = "/v1/jobs/{id}", params(("id" = String, Path), Wait), responses((status = OK, body = Job)))]
async fn get_job(Teams(team): Teams, InPath(id): InPath<String>, InUrl(wait): InUrl<Wait>) -> Result<Response> {
    let (work, job) = get(&team, &id, wait.wait_ms).await?;
    reply::encode(&work, job.result.as_ref().map_or(0, search::size), job).await.map(reply::json)
}

/// Ends a job, and forgets it.
#[utoipa::path(delete, path = "/v1/jobs/{id}", params(("id" = String, Path)), responses((status = NO_CONTENT)))]
async fn delete_job(Teams(team): Teams, InPath(id): InPath<String>) -> Result<StatusCode> {
    team.node().forget_job(&team.caller, &admit(&team).await?, number(&id)?).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// A team's limit does not keep it from its jobs, which pay as they go.
async fn admit(team: &Team) -> Result<Work> {
    Ok(team.node().admit_read(&team.caller, false).await?)
}

fn number(id: &str) -> Result<u64> {
    let number = hex::decode(id).ok().and_then(|bytes| bytes.try_into().ok()).map(u64::from_be_bytes);
    number.ok_or_else(|| Error::not_found("there is no such job; an id is 16 hex digits"))
}

/// Checks a search and starts it as a job, unless the team has one with this `id` already.
pub(super) async fn start(team: &Team, search: Search, id: Option<u64>) -> Result<StartedJob> {
    team.notes.edit().query = Some(clipped(search.q.as_deref().unwrap_or_default()));
    if search.cursor.is_some() || search.after.is_some() || search.wait_ms.is_some() {
        return Err(Error::invalid("a job's search has no cursor, after or wait_ms"));
    }
    let (mut request, work) = (search::request(&search)?, team.admit_read(false).await?);
    let compiling =
        search::compiled(search.q.clone().unwrap_or_default(), team.node().engine().charge(Share::Search, 0));
    let (query, _patterns) = team.within(&work, work.run(compiling)).await?;
    let _extractions = extracted::compile(team, &work, extracted::of(&request)).await?;
    team.clone().cover(&work, search.teams.as_deref()).await?;
    let words = serde_json::to_string(&(&search, query.to_string())).map_err(Error::unavailable)?;
    request.query = request.filter.with_implied(query);
    match team.node().start_job(&team.caller, &work, id, (request, words)).await? {
        Some(status) => Ok(StartedJob { id: outline(&status).id, snapshot: status.snapshot }),
        None => Err(Error {
            message: format!(
                "a team may have {MOST_JOBS} jobs running, and 1 MiB of searches in all; wait, or delete one"
            ),
            ..Error::overloaded(WAIT_FOR_ROOM)
        }),
    }
}

/// A job, once it has ended, or the wait is over, or the server stops.
pub(super) async fn get(team: &Team, id: &str, wait_ms: Option<u64>) -> Result<(Work, Job)> {
    if wait_ms > Some(MAX_WAIT_MS) {
        return Err(Error::invalid("wait_ms is from 0 to 30,000"));
    }
    let (arrived, id, wait) = (Instant::now(), number(id)?, Duration::from_millis(wait_ms.unwrap_or(0)));
    let (api, account) = (&team.api, team.caller.account());
    let _seat = api.followers.enter(account, 0).ok_or_else(|| Error::overloaded(Duration::from_secs(1)))?;
    let status = api.stopping.run_until_cancelled(api.node.job(&team.caller, admit(team).await?, id, wait)).await;
    let status = status.ok_or_else(|| Error::unavailable("this node is stopping"))??;

    let work = api.node.engine().work(account, Class::Search);
    let inner = work.clone();
    work.keep_results(status.memory.as_ref().map_or(0, Charge::bytes));
    let present = async move {
        let mut job = outline(&status);
        let (search, query): (Search, String) = serde_json::from_str(&status.words).map_err(Error::unavailable)?;
        if let JobState::Done(Some(reply)) = status.state {
            job.result = Some(search::results(*reply, &search, query, (&inner, arrived)));
        }
        Result::Ok(Job { search: Some(search), ..job })
    };
    let job = work.run(present).await?;
    team.notes.edit().query = job.result.as_ref().map(|result| clipped(&result.query));
    Ok((work, job))
}

/// Without its search and its result.
fn outline(status: &JobStatus) -> Job {
    let (state, progress, error) = match &status.state {
        JobState::Running(share) => (State::Running, (f64::from(*share) * 1e4).floor() / 1e4, None),
        JobState::Done(_) => (State::Done, 1.0, None),
        JobState::Failed(error) => (State::Failed, 0.0, Some(Error::from(error.clone()).body().error)),
    };
    let (id, snapshot) = (format!("{:016x}", status.id), status.snapshot.clone());
    Job { id, state, progress, snapshot, search: None, result: None, error }
}
