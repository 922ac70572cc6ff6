//! Makes searches on a schedule, whatever the cluster does, and has the oracle judge the answers.

use std::time::{Duration, Instant};

use rayon::prelude::*;

use crate::client::{Client, PATIENCE, Reply, Team, Tried};
use crate::figures::Sample;
use crate::oracle::{self, Answered, History};
use crate::queries::Ask;

/// A search that has been made.
#[derive(Debug, Clone)]
pub struct Shot {
    /// What was asked.
    pub ask: Ask,
    /// When it should have been sent. Its latency counts from here.
    pub due: Instant,
    /// When it was.
    pub sent: Instant,
    /// When it was answered or given up.
    pub received: Instant,
    /// How it went.
    pub tried: Tried<Reply>,
}

impl Shot {
    /// Makes one search.
    pub async fn fire(client: &Client, team: &Team, ask: Ask, due: Instant) -> Shot {
        let sent = Instant::now();
        let tried = client.search(team, &ask.search).await;
        Shot { ask, due, sent, received: Instant::now(), tried }
    }

    /// From its scheduled send to its answer. A failure counts as the client's whole patience.
    pub fn latency(&self) -> Duration {
        if self.tried.result.is_ok() { self.received - self.due } else { PATIENCE }
    }

    /// Says what went wrong, with what is needed to ask again.
    pub fn describe(&self, why: &str) -> String {
        let search = serde_json::to_string(&self.ask.search).unwrap_or_default();
        format!("team {}: {why}; the search was {search}", self.ask.team)
    }

    /// Its figures, not yet judged.
    pub fn sample(&self) -> Sample {
        Sample {
            label: self.ask.label.to_owned(),
            count: self.ask.search.count,
            team: self.ask.team,
            latency_ms: self.latency().as_secs_f64() * 1e3,
            late_ms: (self.sent - self.due).as_secs_f64() * 1e3,
            attempts: self.tried.attempts,
            refusals: self.tried.refusals,
            first_refusal: self.tried.first_refusal.as_ref().map(|refusal| self.describe(refusal)),
            stats: self.tried.result.as_ref().map(|reply| reply.stats.with_reused()).unwrap_or_default(),
            matches: None,
            failed: self.tried.result.as_ref().err().map(|failure| self.describe(&failure.to_string())),
            wrong: None,
        }
    }
}

/// Sends the searches evenly over a window that starts now, without waiting for answers in between. They take
/// the client's nodes in their order.
pub async fn open_loop(client: &Client, teams: &[Team], asks: &[Ask], window: Duration) -> anyhow::Result<Vec<Shot>> {
    let (start, mut tasks) = (Instant::now(), Vec::new());
    for (index, ask) in asks.iter().cloned().enumerate() {
        let due = start + window.mul_f64(index as f64 / asks.len() as f64);
        let (client, team) = (client.starting_at(client.next_node()), teams[ask.team].clone());
        tokio::time::sleep_until(due.into()).await;
        tasks.push(tokio::spawn(async move { Shot::fire(&client, &team, ask, due).await }));
    }
    Ok(futures::future::try_join_all(tasks).await?)
}

/// Sends the searches with at most `width` in flight, each as soon as there is room.
pub async fn closed_loop(client: &Client, teams: &[Team], asks: &[Ask], width: usize) -> Vec<Shot> {
    use futures::StreamExt;
    let fire = |ask: &Ask| Shot::fire(client, &teams[ask.team], ask.clone(), Instant::now());
    futures::stream::iter(asks).map(fire).buffered(width).collect().await
}

/// Judges every shot against its team's history, and returns the samples in the shots' order. Shots of a team that
/// has no history are left unchecked.
pub fn judge(histories: &[Option<History>], shots: &[Shot]) -> anyhow::Result<Vec<Sample>> {
    let mut samples: Vec<Sample> = shots.iter().map(Shot::sample).collect();
    let of_team = |(team, history): (usize, &Option<History>)| {
        let Some(history) = history else { return Ok(Vec::new()) };
        let answered =
            shots.iter().enumerate().filter(|(_, shot)| shot.ask.team == team).filter_map(|(index, shot)| {
                let reply = shot.tried.result.as_ref().ok()?;
                Some((index, Answered { search: &shot.ask.search, reply, sent: shot.sent, received: shot.received }))
            });
        let (indexes, answers): (Vec<usize>, Vec<Answered>) = answered.unzip();
        Ok(indexes.into_iter().zip(oracle::check(*history, &answers)?).collect())
    };
    let verdicts = histories.par_iter().enumerate().with_max_len(1).map(of_team).collect::<anyhow::Result<Vec<_>>>()?;
    for (index, verdict) in verdicts.into_iter().flatten() {
        samples[index].matches = Some(verdict.matches);
        samples[index].wrong = verdict.wrong.map(|why| shots[index].describe(&why));
    }
    Ok(samples)
}

/// Writes each search with its figures, as JSON Lines.
pub fn write_samples(path: &std::path::Path, shots: &[Shot], samples: &[Sample]) -> std::io::Result<()> {
    let line = |(sample, shot): (&Sample, &Shot)| {
        format!("{}\n", serde_json::json!({"search": shot.ask.search, "sample": sample}))
    };
    std::fs::write(path, samples.iter().zip(shots).map(line).collect::<String>())
}
