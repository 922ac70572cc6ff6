//! Scenarios in which one team sends [odd spans](super::shapes), and then asks for them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rayon::prelude::*;
use serde_json::json;
use tokio::task::block_in_place;

use super::drive::Pace;
use super::loads::{Exports, Load};
use super::scenarios::{at_once, fresh_spans, set_faults};
use super::shapes::{Oddity, PHRASE, YEAR_2100, many_terms};
use super::trials::Stage;
use crate::client::{Call, Export, PATIENCE, Search, Team};
use crate::commands::exact::require_same;
use crate::generate::EPOCH;
use crate::otlp::{self, Record};
use crate::rng::Rng;

/// Spans in a request of a team's history.
const BATCH: usize = 10_000;

async fn save(stage: &Stage<'_>, team: &Team, spans: &[Record]) -> anyhow::Result<()> {
    let call = Call::export(team, &block_in_place(|| Export::new(spans, false)));
    Ok(stage.bench.cluster.client.call(&call, 4 * PATIENCE, 4 * PATIENCE).await.result.map(drop)?)
}

async fn require_count(stage: &Stage<'_>, team: &Team, spans: usize) -> anyhow::Result<()> {
    let total = stage.bench.cluster.client.search(team, &Search::count(format!("\"{PHRASE}\""))).await.result?.total;
    ensure!(total == Some(spans as u64), "{total:?} of {spans} spans were found");
    Ok(())
}

/// A team of a million keys floods with queries of a thousand terms in a field, and then lists its fields.
pub async fn many_keys(stage: &Stage<'_>) -> anyhow::Result<()> {
    let (team, mut rng) = (stage.new_team().await?, Rng::new(&[14]));
    let spans = block_in_place(|| Oddity::Keys.spans(45_000_000, &mut rng));
    for request in spans.chunks(200) {
        save(stage, &team, request).await?;
    }
    stage.bench.cluster.settle().await?;
    require_count(stage, &team, spans.len()).await?;
    let mut search = |field| Call::post("/v1/search", &team.api_key, &Search::new(many_terms(field, &mut rng)));
    let fields = Call::get("/v1/fields", &team.api_key);
    for (what, call, width) in
        [("@input", search("input"), 12), ("@tool.name", search("tool.name"), 12), ("fields", fields, 24)]
    {
        let start = Instant::now();
        let reply = stage.bench.cluster.client.call(&call, PATIENCE, PATIENCE).await.result?;
        println!("  {what}: {} bytes in {:.1?} when alone", reply.len(), start.elapsed());
        at_once(stage, Load::Any(call), width).await?;
    }
    Ok(())
}

/// Tiny spans in order of time, but for one in every `one_in`, which starts at `odd`.
fn dated(request: usize, spans: usize, (one_in, odd): (usize, u64)) -> Vec<Record> {
    let mut records = Oddity::Traces.spans(100 * spans, &mut Rng::new(&[15, request as u64, spans as u64]));
    for (record, number) in records.iter_mut().zip(request * spans..) {
        record.span.start_time_unix_nano = if number % one_in == 0 { odd } else { EPOCH + number as u64 * 1_000 };
    }
    records
}

/// Prints how writes fare, ordinary ones and those with an odd start time, once the team's history has such spans too.
async fn writes_after(stage: &Stage<'_>, spans: usize, odd: (usize, u64), width: usize) -> anyhow::Result<Team> {
    let (team, requests) = (stage.new_team().await?, spans / BATCH);
    let send = async |request| save(stage, &team, &block_in_place(|| dated(request, BATCH, odd))).await;
    stream::iter(0..requests).map(send).buffered(4).try_collect::<()>().await?;
    stage.bench.cluster.settle().await?;
    require_count(stage, &team, spans).await?;
    for (what, one_in) in [("ordinary times", usize::MAX), ("one odd time of two", 2)] {
        let load = Arc::new(Load::Exports(Exports::new(team.clone(), [dated(spans, 2, (one_in, odd.1))])));
        let tally = stage.beside(stage.drive(&load, Pace { rate: None, width }, stage.period())).await?;
        println!("  {what}, {width} at a time: {tally}");
    }
    Ok(team)
}

pub async fn unset_times(stage: &Stage<'_>) -> anyhow::Result<()> {
    writes_after(stage, 10_000_000, (100_000, 0), 64).await.map(drop)
}

pub async fn future_times(stage: &Stage<'_>) -> anyhow::Result<()> {
    let team = writes_after(stage, 2_000_000, (10_000, YEAR_2100), 1).await?;
    let load = Arc::new(Load::Exports(Exports::new(team, [dated(3_000_000, 2, (usize::MAX, 0))])));
    set_faults(stage, json!({"outage": true})).await?;
    let tally = stage.drive(&load, Pace { rate: None, width: 1 }, stage.period()).await;
    set_faults(stage, json!({"outage": false})).await?;
    let tally = tally?;
    println!("  ordinary times, in an outage of the store: {tally}");
    ensure!(tally.goodput() > 0.0, "nothing was saved");
    stage.bench.cluster.settle().await.map(drop)
}

/// Saves so many spans of an odd shape in one request. Then finds and reads them, fresh and sealed.
pub async fn giants(stage: &Stage<'_>, oddity: Oddity, (spans, bytes): (u64, usize)) -> anyhow::Result<()> {
    let (client, team) = (&stage.bench.cluster.client, stage.new_team().await?);
    let make = |seed| oddity.spans(bytes, &mut Rng::new(&[16, seed]));
    let spans: Vec<Record> = block_in_place(|| (0..spans).into_par_iter().flat_map(make).collect());
    let mut start = Instant::now();
    save(stage, &team, &spans).await?;
    for state in ["saved", "sealed"] {
        let done = start.elapsed();
        require_count(stage, &team, spans.len()).await?;
        let hits = client.search(&team, &Search::new(format!("\"{PHRASE}\""))).await.result?.hits;
        ensure!(hits.len() == spans.len() && hits.iter().all(|hit| !hit.snippets.is_empty()), "a hit is missing");
        let read = client.call(&Call::trace(&team, &spans[0].span.trace_id), PATIENCE, PATIENCE).await.result?;
        println!("  {state} in {done:.1?}, then found and read in {:.1?}", start.elapsed() - done);
        block_in_place(|| require_same(otlp::to_records(prost::Message::decode(read)?), spans[..1].to_vec()))?;
        start = Instant::now();
        stage.bench.cluster.settle().await?;
    }
    Ok(())
}

/// Eight teams at once save the largest span that there can be: its resource and its scope are as large as its body.
pub async fn giant_origins(stage: &Stage<'_>) -> anyhow::Result<()> {
    let ids = |seed| Oddity::Words.spans(63_000_000, &mut Rng::new(&[18, seed])).remove(0);
    let export = block_in_place(|| {
        let (mut record, mut origin) = (ids(0), otlp::Origin::default());
        origin.resource.attributes.extend(ids(1).span.attributes.pop());
        origin.scope.attributes.extend(ids(2).span.attributes.pop());
        record.origin = Arc::new(origin);
        Export::new(&[record], false)
    });
    let (teams, start) = (try_join_all((0..8).map(|_| stage.new_team())).await?, Instant::now());
    // A node has room for one or two at a time, and each takes many seconds to seal.
    let (client, patience) = (&stage.bench.cluster.client, 20 * PATIENCE);
    let save = async |team| client.call(&Call::export(team, &export), patience, patience).await.result;
    try_join_all(teams.iter().map(save)).await?;
    println!("  all were saved in {:.1?}", start.elapsed());
    stage.bench.cluster.settle().await?;
    try_join_all(teams.iter().map(|team| require_count(stage, team, 1))).await.map(drop)
}

/// One team sends spans of 20 MB of random ids, and searches after each, while another writes as usual.
pub async fn random_ids(stage: &Stage<'_>) -> anyhow::Result<()> {
    let (client, team) = (stage.client(), stage.new_team().await?);
    let make = |seed| Oddity::Words.spans(20_000_000, &mut Rng::new(&[17, seed]));
    let spans: Vec<Vec<Record>> = block_in_place(|| (0..12).into_par_iter().map(make).collect());
    let (flood, writes) =
        (Load::Exports(Exports::new(team.clone(), spans)), fresh_spans(stage, 8, (20, 10_000)).await?);
    let (writes, length) = (Arc::new(writes), stage.lead_in() + 3 * stage.period());
    let flooding = async {
        let (start, mut saved) = (Instant::now(), 0);
        while start.elapsed() < length {
            match flood.attempt(&client, saved).await {
                Ok(_) => saved += 1,
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
            client.search(&team, &Search::new(format!("\"{PHRASE}\""))).await.result?;
        }
        anyhow::Ok(saved)
    };
    let writing = stage.drive(&writes, Pace { rate: Some(50.0), width: 1000 }, 3 * stage.period());
    let (tally, saved) = stage.beside(async { tokio::try_join!(writing, flooding) }).await?;
    println!("  {saved} were saved; another team's writes: {tally}");
    stage.verify(&flood).await?;
    stage.verify(&writes).await
}
