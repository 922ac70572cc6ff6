//! The tools for jobs.

use serde::Deserialize;
use serde_json::json;

use super::{
    clip::{Answer, clip, fitting},
    tools::{Rows, too_many, totals, with_short_snippets},
};
use crate::api::{
    error::{Error, Result},
    extract::Team,
    jobs::{self, Job},
    reply::json_len,
    types::Search,
};

/// Clients often give up on a call after 30 s.
const DEFAULT_WAIT_MS: u64 = 20_000;

#[derive(Deserialize)]
pub struct GetArguments {
    id: String,
    wait_ms: Option<u64>,
}

pub async fn start(team: &Team, mut search: Search) -> Result<Answer> {
    let totals = [search.aggregate.is_some(), search.count_by.is_some(), search.sum.is_some()];
    if search.limit.is_none() && (totals.contains(&true) || search.histogram_interval_ms.is_some()) {
        search.limit = Some(0);
    }
    search.count = search.count.or(Some(search.limit == Some(0)));
    let next = Some("Call get_job with this id.".into());
    Ok(Answer { about: json!(jobs::start(team, search, None).await?), next, data: json!({}) })
}

pub async fn get(team: &Team, given: GetArguments, rows: Rows, room: usize) -> Result<Answer> {
    let (work, job) = jobs::get(team, &given.id, given.wait_ms.or(Some(DEFAULT_WAIT_MS))).await?;
    let Job { id, state, progress, search, result, error, .. } = job;
    let mut answer = match (search.zip(result), error) {
        (Some((search, mut results)), _) => {
            let (hits, cursor) = (std::mem::take(&mut results.hits), results.next_cursor.take());
            let mut answer = totals(results, &search, rows, if hits.is_empty() { room } else { room / 2 })?;
            let left = room.saturating_sub(json_len(&answer.data) + json_len(&answer.about) + json_len(&cursor));
            let mut hits = with_short_snippets(team, &work, &search, hits, left).await?;
            too_many(&mut hits, left);
            let (found, shown) = (hits.len(), fitting(&hits, left));
            if found > 0 && shown == 0 {
                return Err(Error::invalid("one hit doesn't fit max_bytes; raise that"));
            }
            // A cursor leads on from the end of its page.
            let cursor = cursor.filter(|_| shown == found);
            let more = match &cursor {
                Some(_) => Some("For more hits, call search with the job's arguments and cursor = next_cursor.".into()),
                None => (shown < found).then(|| format!("Only {shown} of the job's {found} hits fit max_bytes.")),
            };
            answer.next = answer.next.into_iter().chain(more).reduce(|first, second| format!("{first} {second}"));
            (answer.about["next_cursor"], answer.data["hits"]) = (json!(cursor), json!(hits[..shown]));
            answer
        }
        (None, Some(mut error)) => {
            clip(&mut error.message, 1000);
            Answer { about: json!({"error": error}), next: None, data: json!({}) }
        }
        (None, None) => {
            Answer { about: json!({}), next: Some("It is running. Repeat this call.".into()), data: json!({}) }
        }
    };
    (answer.about["id"], answer.about["state"], answer.about["progress"]) = (json!(id), json!(state), json!(progress));
    Ok(answer)
}
