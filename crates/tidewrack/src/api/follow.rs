//! `wait_ms`: a search that found nothing is made again whenever its team has saved something. In between it holds no place at the door.

use std::{cell::Cell, time::Duration};

use axum::http::StatusCode;
use tidewrack_engine::{Class, Share, Work};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{
    error::{Error, Result},
    extract::Team,
    reply::json_len,
    search::run_once,
    types::{Search, SearchResults},
};

pub const MAX_WAIT_MS: u64 = 30_000;
/// A busy team's follower starts its searches no closer together than this, nor than so many times their CPU time.
const PACE: (Duration, u32) = (Duration::from_millis(100), 10);
/// About what a search takes while it waits, with its connection's buffers.
const MEMORY: usize = 32 << 10;
/// The part of that which is for what it has [`kept`].
const USUALLY_KEPT: usize = 8 << 10;

tokio::task_local! {
    /// The bytes of the head and the arguments of the request whose handler is running.
    pub static RECEIVED: Cell<usize>;
}

/// About what a search keeps of its request and its last answer while it waits. A text has its copy and a buffer that may have doubled, and a snapshot is decoded.
fn kept(team: &Team, search: &Search, results: &SearchResults) -> usize {
    let names = |names: &[String]| names.iter().map(|name| size_of_val(name) + name.len()).sum::<usize>();
    let texts = RECEIVED.try_with(Cell::get).unwrap_or(0) + json_len(search) + results.query.len();
    3 * texts + 8 * results.snapshot.len() + names(&team.notes.edit().teams) + search.teams.as_deref().map_or(0, names)
}

/// A search that finds nothing is paid for before the wait.
async fn run_and_settle(team: &Team, search: Search) -> Result<(Work, SearchResults)> {
    let answer = run_once(team, search).await?;
    if answer.1.hits.is_empty() {
        team.bill.settle(&team.api).await?;
    }
    Ok(answer)
}

/// Answers once there is a match, or the time is up, or the server stops.
pub async fn run(team: &Team, mut search: Search, wait: Duration) -> Result<(Work, SearchResults)> {
    let (arrived, engine) = (Instant::now(), team.node().engine());
    // Without hits, only a total tells.
    let wants_total = search.count == Some(true);
    search.count = Some(wants_total || search.limit == Some(0));
    let has_match = |results: &mut SearchResults| {
        let has_match = !results.hits.is_empty() || results.total > Some(0);
        results.total.take_if(|_| !wants_total);
        has_match
    };
    let (work, mut results) = Box::pin(run_and_settle(team, search.clone())).await?;
    if has_match(&mut results) {
        return Ok((work, results));
    }
    drop(work);
    let excess = kept(team, &search, &results).saturating_sub(USUALLY_KEPT);
    let seat = team.api.followers.enter(team.caller.account(), excess);
    let _held =
        (seat.ok_or_else(|| Error::overloaded(Duration::from_secs(1)))?, engine.charge(Share::Calls, MEMORY + excess));
    let afresh = || engine.work(team.caller.account(), Class::Search);
    let pause = |results: &SearchResults| PACE.0.max(PACE.1 * Duration::from_millis(results.stats.cpu_ms));
    let (mut team, mut next) = (team.clone(), arrived + pause(&results));
    team.caller = team.caller.after(&afresh());
    loop {
        let changed = async {
            sleep_until(next).await;
            team.node().changed_since(&team.caller, &results.snapshot).await
        };
        match team.api.stopping.run_until_cancelled(timeout_at(arrived + wait, changed)).await {
            Some(Ok(changed)) => changed?,
            // The last answer still holds for its snapshot.
            _ => return Ok((afresh(), results)),
        }
        let began = Instant::now();
        match Box::pin(run_and_settle(&team, search.clone())).await {
            Ok((work, mut found)) => {
                if has_match(&mut found) {
                    return Ok((work, found));
                }
                (next, results) = (began + pause(&found), found);
            }
            Err(Error { status: StatusCode::TOO_MANY_REQUESTS, retry_after: Some(hint), .. }) => {
                next = Instant::now() + hint.max(PACE.0);
            }
            Err(error) => return Err(error),
        }
    }
}
