//! `exact`: varied searches and trace reads give the oracle's answers wherever the spans are.

use std::path::PathBuf;

use anyhow::ensure;
use rayon::prelude::*;
use tokio::task::block_in_place;

use crate::annotations;
use crate::bench::Bench;
use crate::client::{Client, Search, Snapshot, Team, Tried};
use crate::cluster::Setup;
use crate::corpus::{Recipe, Spans};
use crate::feed::{self, Shape};
use crate::figures;
use crate::investigations::{investigated, with_computed_fields, with_measures};
use crate::oracle::{hit_of, key_of, reference};
use crate::otlp::Record;
use crate::queries::{Ask, Drawer};
use crate::rng::{Rng, zipf_shares};
use crate::volley::{self, Shot};

/// Options of `exact`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("teams", |arg| arg.default_value("2")), mut_arg("size", |arg| arg.default_value("200MB")))]
pub struct Options {
    /// How many searches to make at each stage. A third as many about computed fields come on top, and as many again about annotations and about measures.
    #[arg(long, default_value_t = 300)]
    pub searches: usize,
    /// How many flushes make the segments that compaction merges.
    #[arg(long, default_value_t = 24)]
    pub slices: usize,
    /// A Python implementation of matching, to check the oracle itself against on the same spans and queries.
    #[arg(long, env = reference::VARIABLE)]
    pub reference: Option<PathBuf>,
    /// The corpus.
    #[command(flatten)]
    pub recipe: Recipe,
    /// The cluster.
    #[command(flatten)]
    pub setup: Setup,
}

fn draw(teams: &[Spans], searches: usize, seed: u64) -> anyhow::Result<Vec<Ask>> {
    let drawers = teams.iter().map(|spans| Drawer::new(spans, &mut Rng::new(&[seed])));
    let (drawers, shares) = (drawers.collect::<anyhow::Result<Vec<_>>>()?, zipf_shares(teams.len()));
    let ask = |number: usize| {
        let mut rng = Rng::new(&[seed, number as u64]);
        let team = rng.weighted(&shares);
        let search = drawers[team].varied(&mut rng)?;
        let search = match number % 4 {
            _ if number >= searches + searches / 3 * 2 => with_measures(search, &mut rng),
            _ if number >= searches + searches / 3 => annotations::with_notes(search, &mut rng),
            _ if number >= searches => with_computed_fields(search, &teams[team].any_trace(&mut rng)?, &mut rng),
            3 => investigated(search, &teams[team].any_trace(&mut rng)?, &mut rng),
            _ => search,
        };
        Ok(Ask { team, label: "varied", search })
    };
    (0..searches + searches / 3 * 3).into_par_iter().map(ask).collect()
}

/// Makes a search in pages of `page` hits, and returns them as if they were one reply.
pub async fn paged(client: &Client, team: &Team, ask: &Ask, page: usize) -> Shot {
    let first = Ask { search: Search { limit: page, ..ask.search.clone() }, ..ask.clone() };
    let mut shot = Shot::fire(client, team, first, std::time::Instant::now()).await;
    while let Ok(whole) = &mut shot.tried.result
        && whole.hits.len() < ask.search.limit
        && let Some(cursor) = whole.next_cursor.take()
    {
        let next = client.search(team, &Search { cursor: Some(cursor), ..shot.ask.search.clone() }).await;
        match next.result {
            Ok(reply) => {
                whole.hits.extend(reply.hits);
                (whole.next_cursor, whole.total) = (reply.next_cursor, reply.total);
            }
            Err(_) => shot.tried = Tried { attempts: shot.tried.attempts + next.attempts, ..next },
        }
    }
    shot.tried.result.iter_mut().for_each(|whole| whole.hits.truncate(ask.search.limit));
    Shot { ask: ask.clone(), received: std::time::Instant::now(), ..shot }
}

/// Fails unless a trace came back as it was sent, in any order.
pub fn require_same(mut got: Vec<Record>, mut sent: Vec<Record>) -> anyhow::Result<()> {
    [&mut got, &mut sent].into_iter().for_each(|spans| spans.sort_by_cached_key(|record| key_of(&hit_of(record))));
    ensure!(got.len() == sent.len(), "a trace of {} spans came back with {}", sent.len(), got.len());
    match got.iter().zip(&sent).find(|(got, sent)| got != sent) {
        Some((_, sent)) => anyhow::bail!("this span came back changed: {:?}", hit_of(sent)),
        None => Ok(()),
    }
}

async fn check_stage(bench: &Bench, stage: &str, asks: &[Ask]) -> anyhow::Result<()> {
    let (client, status) = (&bench.cluster.client, bench.cluster.status().await?);
    let segments: u64 = bench.teams.iter().filter_map(|team| Some(status.teams.get(&team.name)?.segments)).sum();
    println!("{stage}: {segments} segments, {:.0} MB unsealed", figures::mb(status.unsealed_bytes));
    let mut shots = volley::closed_loop(client, &bench.teams, asks, 24).await;
    let to_page = asks.iter().filter(|ask| ask.search.limit == 20).take(16);
    shots.extend(futures::future::join_all(to_page.map(|ask| paged(client, &bench.teams[ask.team], ask, 7))).await);
    figures::require_exact(&bench.judge(&shots)?)?;
    let read = |number: usize| async move {
        let team = number % bench.teams.len();
        let sent = bench.spans[team].any_trace(&mut Rng::new(&[number as u64]))?;
        require_same(client.trace(&bench.teams[team], &sent[0].span.trace_id).await?, sent)
    };
    futures::future::try_join_all((0..16).map(read)).await?;
    bench.cluster.check_health()
}

/// One flush leaves too few segments to merge. So new teams get the corpus in slices that are each flushed, and that
/// mostly begin by sending some spans of the slice before again. Returns each team's snapshots from before the others.
async fn send_again_in_slices(bench: &mut Bench, options: &Options) -> anyhow::Result<Vec<Vec<Snapshot>>> {
    let (mut teams, mut snapshots) = (Vec::new(), vec![Vec::new(); bench.teams.len()]);
    for (team, spans) in bench.teams.iter_mut().zip(&bench.spans) {
        *team = bench.cluster.team(&format!("{}-sliced", team.name)).await?;
        let mut records = spans.all();
        records.sort_by_cached_key(|record| (record.span.end_time_unix_nano, record.span.span_id.clone()));
        annotations::send(&bench.cluster.client, team, &records, 1).await?;
        teams.push(records);
    }
    for slice in 0..options.slices {
        for ((team, records), snapshots) in bench.teams.iter().zip(&teams).zip(&mut snapshots) {
            let [from, to] = [slice, slice + 1].map(|cut| records.len() * cut / options.slices);
            let (client, mut resent) = (&bench.cluster.client, 2);
            if let Some(last) = records[..from].last().filter(|_| slice % 3 == 2).map(hit_of) {
                let token = client.search(team, &Search::new("")).await.result?.snapshot;
                snapshots.push(Snapshot { token, last: (last.end_time_unix_nano, last.span_id) });
                resent = 0;
            }
            feed::send_all(client, team, &records[from.saturating_sub(resent)..to], Shape::BULK).await?;
            annotations::send(client, team, &records[from..to], 0).await?;
        }
        bench.cluster.flush().await?;
    }
    let segments = bench.settle().await?.sum().segments as usize;
    let capped = options.setup.segment_max_spans.is_some();
    ensure!(capped || segments < options.slices * teams.len(), "compaction merged nothing: use more --slices");
    Ok(snapshots)
}

/// The same search between two snapshots. The oracle judges traces and annotations only as they are at the end.
fn between_snapshots(mut ask: Ask, snapshots: &[Snapshot], rng: &mut Rng) -> Ask {
    let asked = serde_json::json!(ask.search).to_string();
    let (earlier, later) = snapshots.split_at(snapshots.len() / 2);
    let mut any = |some: &[Snapshot]| (!some.is_empty() && rng.chance(0.7)).then(|| rng.pick(some).clone());
    ask.search.after = any(earlier);
    ask.search.at = any(later).filter(|_| !asked.contains("TRACE(") && !asked.contains("note."));
    ask
}

/// Runs the check. It stops at the first stage with a wrong answer.
pub async fn run(options: &Options) -> anyhow::Result<()> {
    // Drawn before loading, so that the first stage runs before the tails are sealed by age.
    let (spans, asks) = block_in_place(|| {
        let spans: Vec<Spans> = options.recipe.build()?.into_iter().map(|(spans, _)| spans).collect();
        draw(&spans, options.searches, options.recipe.model.seed).map(|asks| (spans, asks))
    })?;
    let mut bench = Bench::open(&options.setup, &options.recipe, None).await?;
    for (team, spans) in bench.teams.iter().zip(&spans) {
        annotations::send(&bench.cluster.client, team, &block_in_place(|| spans.all()), 0).await?;
    }
    check_stage(&bench, "fresh", &asks).await?;
    bench.cluster.flush().await?;
    check_stage(&bench, "after a flush", &asks).await?;
    let (snapshots, mut rng) =
        (send_again_in_slices(&mut bench, options).await?, Rng::new(&[options.recipe.model.seed]));
    let followers = asks.iter().step_by(3).map(|ask| between_snapshots(ask.clone(), &snapshots[ask.team], &mut rng));
    let asks = Vec::from_iter(asks.iter().cloned().chain(followers));
    check_stage(&bench, "after compaction", &asks).await?;
    bench.cluster.restart_all(true).await?;
    check_stage(&bench, "after a restart", &asks).await?;
    drop(bench);
    if let Some(path) = &options.reference {
        let queries: Vec<&str> = asks[..options.searches].iter().map(|ask| ask.search.q.as_str()).collect();
        let all: Vec<Record> = spans.iter().flat_map(Spans::all).collect();
        let matches = block_in_place(|| reference::compare(path, &queries, &all))?;
        println!("the oracle agrees with the reference on all {} spans: {matches} matches", all.len());
    }
    println!("every answer was exact");
    Ok(())
}
