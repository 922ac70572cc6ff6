//! What each scenario sends.

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use prost::Message;
use rayon::prelude::*;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout};

use super::drive::Pace;
use super::loads::{Exports, Load, Searches, TraceReads, Turns};
use super::shapes::Oddity;
use super::span_meter::{SpanMeter, Spans};
use super::trials::Stage;
use super::watch::peak_during;
use super::writers::Writers;
use super::{Scenario, oddities};
use crate::client::{Call, Export, Failure, PATIENCE, Search};
use crate::commands::{exact::require_same, ingest::lone_span};
use crate::feed::{self, Shape};
use crate::figures::{self, spread};
use crate::generate::{self, EPOCH, Model, Stream, Writer};
use crate::otlp::{self, Origin, Record};
use crate::queries::{self, Ask, Drawer, Kind};
use crate::rng::Rng;
use crate::volley;

/// The spans in a request of repeated text, and the text in each. It is just too small to be moved on a node's pool.
const REPEATED: (u64, usize) = (18, 50_000);

/// Runs one scenario and prints its figures.
pub async fn run(stage: &Stage<'_>, scenario: Scenario) -> anyhow::Result<()> {
    match scenario {
        Scenario::Cheap | Scenario::Counts | Scenario::Long | Scenario::Wide => {
            let asks = block_in_place(|| largest_teams_searches(stage, scenario))?;
            let busy = if scenario == Scenario::Cheap { 256 } else { 48 };
            stage.flood(Searches::load(&stage.bench.teams, asks), (busy, stage.options.connections)).await
        }
        Scenario::Trace => {
            let (call, spans) = huge_trace(stage).await?;
            stage.flood(TraceReads::load(call.clone(), *spans), (12, 500)).await
        }
        Scenario::BigSpans => stage.flood(fresh_spans(stage, 12, (1, 20_000_000)).await?, (9, 3000)).await,
        Scenario::TinySpans => stage.flood(fresh_spans(stage, 12, (10_000, 10)).await?, (24, 500)).await,
        Scenario::RepeatedText => {
            stage.flood(fresh_spans(stage, 1, REPEATED).await?, (96, 1000)).await?;
            at_once(stage, fresh_spans(stage, 1, REPEATED).await?, 96).await
        }
        Scenario::Turns => turns(stage).await,
        Scenario::Crowd => crowd(stage, incident(stage, 1200, true)?).await,
        Scenario::CostlyCrowd => crowd(stage, block_in_place(|| costly(stage))?).await,
        Scenario::Instant => instant(stage).await,
        Scenario::Stalled => stalled(stage).await,
        Scenario::Deaf => deaf(stage).await,
        Scenario::Huge => at_once(stage, fresh_spans(stage, 1, (265, 1_000_000)).await?, 9).await,
        Scenario::Largest => largest(stage).await,
        Scenario::Resends => resends(stage).await,
        Scenario::Bombs => bombs(stage).await,
        Scenario::Outage => outage(stage).await,
        Scenario::Unavailable => unavailable(stage).await,
        Scenario::ManyKeys => oddities::many_keys(stage).await,
        Scenario::UnsetTimes => oddities::unset_times(stage).await,
        Scenario::FutureTimes => oddities::future_times(stage).await,
        Scenario::GiantArray => oddities::giants(stage, Oddity::Array, (1, 60_000_000)).await,
        Scenario::DistinctWords => oddities::giants(stage, Oddity::Words, (4, 64_000_000)).await,
        Scenario::RandomIds => oddities::random_ids(stage).await,
        Scenario::GiantOrigins => oddities::giant_origins(stage).await,
        Scenario::Teams => {
            let writers = Writers::start(stage, 900, 30_000_000).await?;
            stage.beside(async { Ok(()) }).await?;
            writers.stop(stage).await
        }
    }
}

fn largest_teams_searches(stage: &Stage, scenario: Scenario) -> anyhow::Result<Vec<Ask>> {
    let mut rng = Rng::new(&[stage.bench.run, scenario as u64]);
    let drawer = Drawer::new(&stage.bench.spans[0], &mut rng)?;
    let searches: Vec<Search> = match scenario {
        Scenario::Cheap => {
            drawer.choose(&[Kind::Id, Kind::Absent].repeat(100), &mut rng)?.iter().map(Search::new).collect()
        }
        Scenario::Counts => drawer.choose(&[Kind::CommonPhrase; 24], &mut rng)?.iter().map(Search::count).collect(),
        Scenario::Wide => {
            let phrases = drawer.choose(&[Kind::CommonPhrase; 6], &mut rng)?;
            phrases.iter().map(|phrase| Search { limit: 10_000, ..Search::new(phrase) }).collect()
        }
        _ => {
            // Half are one phrase, which the directory can rule out. Half are 512 pairs, of which any may match.
            let text = drawer.choose(&[Kind::CommonPhrase; 24], &mut rng)?.join(" ");
            let words: Vec<&str> =
                text.split(|c: char| !c.is_ascii_alphanumeric()).filter(|word| !word.is_empty()).collect();
            ensure!(!words.is_empty(), "the largest team has no common words");
            let mut phrase =
                |len: usize| queries::quote(&(0..len).map(|_| *rng.pick(&words)).collect::<Vec<_>>().join(" "));
            let query = |len: usize| Search::new((0..1024 / len).map(|_| phrase(len)).collect::<Vec<_>>().join(" OR "));
            [1024, 2].repeat(6).into_iter().map(query).collect()
        }
    };
    Ok(searches.into_iter().map(|search| Ask { team: 0, label: "flood", search }).collect())
}

/// So many different requests for a new team, each of so many spans with so much text.
async fn exports(stage: &Stage<'_>, requests: u64, (spans, text): (u64, usize)) -> anyhow::Result<Exports> {
    let origin = Origin::service("harness");
    let span = |request: u64, index: u64| {
        let mut rng = Rng::new(&[request, index, text as u64]);
        let output = Writer::text(&mut rng, 1, generate::Kind::Log, text);
        let output = output[..output.floor_char_boundary(text)].to_owned();
        Record { origin: origin.clone(), ..lone_span(&mut rng, EPOCH + index, output) }
    };
    let batch = |request| (0..spans).into_par_iter().map(|index| span(request, index)).collect();
    let batches: Vec<Vec<Record>> = block_in_place(|| (0..requests).into_par_iter().map(batch).collect());
    Ok(Exports::new(stage.new_team().await?, batches))
}

pub(super) async fn fresh_spans(stage: &Stage<'_>, requests: u64, shape: (u64, usize)) -> anyhow::Result<Load> {
    exports(stage, requests, shape).await.map(Load::Exports)
}

/// Finds how many requests of a team that takes turns can be in flight with none refused, and floods with so many.
async fn turns(stage: &Stage<'_>) -> anyhow::Result<()> {
    let (exports, mut rng) = (exports(stage, 1, REPEATED).await?, Rng::new(&[2]));
    let landmark = |index: u64| {
        let (word, text) = (format!("landmark{index}"), Writer::text(&mut rng, index, generate::Kind::Log, 200_000));
        // No log repeats a word so often, but only its positions tell, which keeps a node's pool busy.
        let words = text.split(|c: char| !c.is_alphanumeric()).filter(|word| word.starts_with(char::is_alphabetic));
        let absent: String = words.take(12).map(|word| format!(" OR \"{}\"", [word; 8].join(" "))).collect();
        (format!("{word}{absent}"), lone_span(&mut rng, EPOCH, format!("{text} {word}")))
    };
    let saved: Vec<(String, Record)> = block_in_place(|| (0..100).map(landmark).collect());
    let records: Vec<Record> = saved.iter().map(|(_, record)| record.clone()).collect();
    feed::send_all(&stage.bench.cluster.client, &exports.team, &records, Shape::BULK).await?;
    stage.bench.cluster.settle().await?;
    let (load, mut pace) = (Arc::new(Turns::load(exports, &saved)), Pace { rate: None, width: 256 });
    stage.wait_until_alone().await;
    let pinned = stage.bench.cluster.pin_load()?;
    loop {
        let tally = stage.drive(&load, pace, 2 * Turns::TURN).await?;
        println!("  alone, {} at a time: {tally}", pace.width);
        if tally.unanswered() == 0 || pace.width == 1 {
            break;
        }
        pace.width /= 2;
    }
    drop(pinned);
    stage.bench.cluster.settle().await?;
    // Half of that, because a flood that is made to rest backs up further.
    at_once(stage, load, pace.width.div_ceil(2)).await
}

/// Saves one huge trace, searches it, and reads it back.
async fn huge_trace<'a>(stage: &'a Stage<'_>) -> anyhow::Result<&'a (Call, Spans)> {
    let save = || async {
        let (client, team) = (&stage.bench.cluster.client, stage.new_team().await?);
        let model = Model { agents: 1, ..stage.options.recipe.model };
        let mut spans = block_in_place(|| Stream::new(model, 3000).batch(stage.options.trace_size, u64::MAX).spans);
        let id = spans[0].span.trace_id.clone();
        spans.iter_mut().for_each(|record| record.span.trace_id.clone_from(&id));
        feed::send_all(client, &team, &spans, Shape { in_flight: 8, ..Shape::BULK }).await?;
        let total =
            client.search(&team, &Search { trace_id: Some(hex::encode(&id)), ..Search::count("") }).await.result?.total;
        ensure!(total == Some(spans.len() as u64), "{total:?} of a trace's {} spans were found", spans.len());
        stage.bench.cluster.settle().await?;
        let call = Call::trace(&team, &id);
        let body = client.call(&call, 10 * PATIENCE, 10 * PATIENCE).await.result?;
        let mut meter = SpanMeter::default();
        meter.push(&body);
        block_in_place(|| require_same(otlp::to_records(otlp::Request::decode(body)?), spans))?;
        Ok((call, meter.finish().context("the trace is cut")?))
    };
    stage.trace.get_or_try_init(save).await
}

fn incident(stage: &Stage, searches: usize, even: bool) -> anyhow::Result<Vec<Ask>> {
    let (spans, seed): (Vec<_>, _) = (stage.bench.spans.iter().collect(), stage.bench.run * 1000 + 7);
    block_in_place(|| match even {
        true => queries::mix(&spans, &vec![1.0 / spans.len() as f64; spans.len()], &Kind::ALL, (searches, 10), seed),
        false => queries::incident(&spans, &Kind::ALL, searches, seed),
    })
}

/// For each team, a few counts of any of many common phrases. No client could send 50 times too many of anything cheap.
fn costly(stage: &Stage) -> anyhow::Result<Vec<Ask>> {
    let of_team = |(team, spans)| {
        let mut rng = Rng::new(&[stage.bench.run, team as u64, 8]);
        let phrases = Drawer::new(spans, &mut rng)?.choose(&[Kind::CommonPhrase; 12], &mut rng)?.join(" ");
        let words: Vec<&str> = phrases.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect();
        let mut query =
            || (0..60).map(|_| format!("\"{} {}\"", rng.pick(&words), rng.pick(&words))).collect::<Vec<_>>();
        let ask = |_| Ask { team, label: "crowd", search: Search { count: true, ..Search::new(query().join(" OR ")) } };
        Ok((0..3).map(ask).collect::<Vec<_>>())
    };
    let mut asks = stage.bench.spans.par_iter().enumerate().map(of_team).collect::<anyhow::Result<Vec<_>>>()?.concat();
    Rng::new(&[9]).shuffle(&mut asks);
    Ok(asks)
}

async fn crowd(stage: &Stage<'_>, asks: Vec<Ask>) -> anyhow::Result<()> {
    let load = Arc::new(Searches::load(&stage.bench.teams, asks));
    // The first fills the caches. Too few at a time leave cores idle, and too many spend them on refusals.
    let mut capacity = 0.0;
    for width in [32, 8, 32, 512] {
        capacity = stage.capacity(&load, width).await?.max(capacity);
    }
    let pinned = stage.bench.cluster.pin_load()?;
    for times in [2.0, 10.0, 50.0] {
        let tally = stage
            .drive(&load, Pace { rate: Some(capacity * times), width: stage.options.connections }, stage.period())
            .await?;
        let (offered, share) = (tally.offered() / capacity, 100.0 * tally.goodput() / capacity);
        println!("  asked for {times}x, sent {offered:.1}x: {share:.0}% of capacity; {tally}");
    }
    drop(pinned);
    stage.verify(&load).await
}

/// Changes the faults of the cluster's own test store.
pub(super) async fn set_faults(stage: &Stage<'_>, faults: serde_json::Value) -> anyhow::Result<()> {
    stage.bench.cluster.set_faults(faults).await
}

async fn instant(stage: &Stage<'_>) -> anyhow::Result<()> {
    let asks = incident(stage, 600, false)?;
    set_faults(stage, json!({"latency_ms": "300"})).await?;
    let shots = volley::open_loop(&stage.client(), &stage.bench.teams, &asks, Duration::ZERO).await;
    set_faults(stage, json!({"latency_ms": stage.options.setup.latency_ms})).await?;
    let samples = stage.bench.judge(&shots?)?;
    let times: Vec<f64> = samples.iter().map(|sample| sample.latency_ms).collect();
    print!(
        "  {}; {} store reads\n  ",
        spread(&times),
        samples.iter().map(|sample| sample.stats.store_requests).sum::<u64>()
    );
    figures::require_exact(&samples)
}

/// Opens many connections, and on each sends a call that claims a body of some length, then does nothing more.
async fn abandon(stage: &Stage<'_>, calls: Vec<(Call, usize)>) -> anyhow::Result<()> {
    let (urls, mut connections) = (stage.bench.cluster.client.urls(), JoinSet::new());
    for ((call, claimed), url) in calls.into_iter().zip(urls.iter().cycle()) {
        let address = url.trim_start_matches("http://").to_owned();
        let headers: String = call.headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        let head = format!(
            "{} {} HTTP/1.1\r\nhost: {address}\r\ncontent-length: {claimed}\r\n{headers}\r\n",
            call.method, call.path
        );
        let mut connection = TcpStream::connect(address).await?;
        connections.spawn(async move {
            // The node may refuse it and hang up.
            _ = connection.write_all(head.as_bytes()).await;
            _ = connection.write_all(&call.body).await;
            std::future::pending::<()>().await;
        });
    }
    sleep(stage.lead_in() + stage.period()).await;
    Ok(())
}

async fn stalled(stage: &Stage<'_>) -> anyhow::Result<()> {
    let (team, zeros) = (stage.new_team().await?, bytes::Bytes::from(vec![0; 250 << 20]));
    let upload =
        |size: usize| (Call::export(&team, &Export { body: zeros.slice(..size * 9 / 10), encoding: "identity" }), size);
    let uploads = [100_000, 1_000_000, 20_000_000, 250_000_000].repeat(250).into_iter().rev().map(upload).collect();
    let writes = Arc::new(fresh_spans(stage, 8, (20, 10_000)).await?);
    let writing = stage.drive(&writes, Pace { rate: Some(20.0), width: 1000 }, stage.period());
    let (tally, ()) = stage.beside(async { tokio::try_join!(writing, abandon(stage, uploads)) }).await?;
    println!("  another team's writes: {tally}");
    stage.verify(&writes).await
}

async fn deaf(stage: &Stage<'_>) -> anyhow::Result<()> {
    let wide = Call::post("/v1/search", &stage.bench.teams[0].api_key, &Search { limit: 10_000, ..Search::new("") });
    let calls = [huge_trace(stage).await?.0.clone(), wide].map(|call| (call.clone(), call.body.len()));
    stage.beside(abandon(stage, calls.iter().cycle().take(1000).cloned().collect())).await
}

pub(super) async fn at_once(stage: &Stage<'_>, load: impl Into<Arc<Load>>, width: usize) -> anyhow::Result<()> {
    let load = load.into();
    let tally = stage.beside(stage.drive(&load, Pace { rate: None, width }, stage.period())).await?;
    println!("  {width} at a time: {tally}");
    stage.verify(&load).await
}

/// Saves four of the largest spans in one request, and again once they are sealed. Then every node reads them at once.
async fn largest(stage: &Stage<'_>) -> anyhow::Result<()> {
    let (client, team, mut rng) = (&stage.bench.cluster.client, stage.new_team().await?, Rng::new(&[64]));
    let mut span = |index: u64| {
        let mut text = Writer::text(&mut rng, index, generate::Kind::Log, 64 << 20);
        text.truncate(text.floor_char_boundary((64 << 20) - 1000));
        lone_span(&mut rng, EPOCH + index, text + " the very last words")
    };
    let spans: Vec<Record> = block_in_place(|| (0..4).map(&mut span).collect());
    let (export, call) = (Export::new(&spans, false), Call::trace(&team, &spans[0].span.trace_id));
    for state in ["fresh", "sealed, then sent again"] {
        let start = Instant::now();
        client.call(&Call::export(&team, &export), PATIENCE, PATIENCE).await.result?;
        let saved = start.elapsed();
        let hits = client.search(&team, &Search::new("\"the very last words\"")).await.result?.hits;
        ensure!(hits.len() == 4 && hits.iter().all(|hit| !hit.snippets.is_empty()), "{} of 4 were found", hits.len());
        for read in join_all((0..6).map(|_| client.call(&call, PATIENCE, PATIENCE))).await {
            require_same(otlp::to_records(otlp::Request::decode(read.result?)?), spans[..1].to_vec())?;
        }
        println!("  {state}: saved in {saved:.1?}, then found and read 6 times in {:.1?}", start.elapsed() - saved);
        stage.bench.cluster.settle().await?;
    }
    Ok(())
}

async fn resends(stage: &Stage<'_>) -> anyhow::Result<()> {
    let (cluster, team, mut rng) = (&stage.bench.cluster, stage.new_team().await?, Rng::new(&[3]));
    let first = lone_span(&mut rng, EPOCH, String::new());
    let mut span = |index: u64| {
        let span = lone_span(&mut rng, EPOCH + index * 1000, format!("step {index}")).span;
        Record { origin: first.origin.clone(), span: otlp::Span { trace_id: first.span.trace_id.clone(), ..span } }
    };
    let mut spans: Vec<Record> = block_in_place(|| (0..1_000_000).map(&mut span).collect());
    let start = Instant::now();
    feed::send_all(&cluster.client, &team, &spans, Shape { in_flight: 8, ..Shape::BULK }).await?;
    println!("  saved in {:.1?}, in requests of 1 MB", start.elapsed());
    let others = try_join_all(cluster.nodes().iter().map(|_| stage.new_team())).await?;
    let same = vec![team; others.len()];
    for (state, teams, millis) in [
        ("sent again as it was", &same, 1),
        ("saved by other teams", &others, 1),
        ("sent again with later ends", &same, 2),
        ("the other teams' too", &others, 2),
    ] {
        cluster.settle().await?;
        spans.iter_mut().for_each(|it| it.span.end_time_unix_nano = it.span.start_time_unix_nano + millis * 1_000_000);
        let (export, start) = (block_in_place(|| Export::new(&spans, false)), Instant::now());
        let all = spans.len() as u64;
        let send = async |(node, team)| {
            let client = cluster.client.staying_with(node);
            client.call(&Call::export(team, &export), 10 * PATIENCE, 10 * PATIENCE).await.result?;
            for (millis, expected) in [(0, all), (millis, all), (millis + 1, 0)] {
                let search = Search { min_duration_ms: Some(millis), ..Search::count("step") };
                let total = client.search(team, &search).await.result?.total;
                ensure!(total == Some(expected), "{total:?} spans last {millis} ms or more, and not {expected}");
            }
            Ok(())
        };
        let (saved, peak) = peak_during(cluster, try_join_all(teams.iter().enumerate().map(send))).await;
        println!("  {state}: {:.1?}, with a peak of {} MiB", start.elapsed(), peak >> 20);
        saved?;
    }
    cluster.settle().await.map(drop)
}

async fn bombs(stage: &Stage<'_>) -> anyhow::Result<()> {
    let team = stage.new_team().await?;
    // Both formats allow members to be joined, so each of these inflates to 16 GiB.
    let (zeros, mut gzip) = (vec![0; 64 << 20], flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best()));
    gzip.write_all(&zeros)?;
    for (encoding, member) in [("zstd", zstd::bulk::compress(&zeros, 1)?), ("gzip", gzip.finish()?)] {
        let bomb = Export { body: member.repeat(256).into(), encoding };
        at_once(stage, Load::Bad(Call::export(&team, &bomb), 413), 48).await?;
    }
    at_once(stage, fresh_spans(stage, 1, (1_000_000, 0)).await?, 9).await
}

async fn outage(stage: &Stage<'_>) -> anyhow::Result<()> {
    let load = Arc::new(fresh_spans(stage, 300, (10, 100_000)).await?);
    set_faults(stage, json!({"outage": true})).await?;
    let tally = stage.drive(&load, Pace { rate: None, width: 32 }, 3 * stage.period()).await;
    set_faults(stage, json!({"outage": false})).await?;
    let ended = Instant::now();
    println!("  writes during the outage: {}", tally?);
    stage.bench.cluster.flush().await?;
    println!("  all sealed {:.1} s after it ended", ended.elapsed().as_secs_f64());
    stage.verify(&load).await
}

async fn unavailable(stage: &Stage<'_>) -> anyhow::Result<()> {
    let (cluster, client) = (&stage.bench.cluster, stage.client().staying_with(0));
    let searches = Searches::load(&stage.bench.teams, incident(stage, 1200, false)?);
    let (small, large) = (fresh_spans(stage, 1, (10, 1000)).await?, fresh_spans(stage, 1, (1, 20_000_000)).await?);
    let crowd = async |state: &str| {
        let attempt = async |number: usize| {
            let load = if number % 200 == 1 { &large } else { [&searches, &small][number % 2] };
            sleep(Duration::from_millis(2 * number as u64)).await;
            let sent = Instant::now();
            match timeout(PATIENCE, load.attempt(&client, number)).await? {
                Ok(_) => Ok(None),
                Err(Failure::Refused { status, .. }) => Ok(Some((sent.elapsed(), status))),
                Err(failure) => Err(anyhow::Error::from(failure)),
            }
        };
        let refusals: Vec<_> = try_join_all((0..2400).map(attempt)).await?.into_iter().flatten().collect();
        let unavailable = refusals.iter().filter(|(_, status)| *status == 503).count();
        let slowest = refusals.iter().map(|(took, _)| *took).max().unwrap_or_default();
        println!("  {state}: {} of 2400 refused, {unavailable} with 503, the slowest in {slowest:.2?}", refusals.len());
        ensure!(slowest < Duration::from_secs(5), "a refusal took over 5 s");
        Ok(refusals.len())
    };
    set_faults(stage, json!({"latency_ms": "20000"})).await?;
    let refused = crowd("without the store").await;
    set_faults(stage, json!({"latency_ms": stage.options.setup.latency_ms})).await?;
    refused?;
    let mut others = 1..cluster.nodes().len();
    others.clone().try_for_each(|node| cluster.pause(node))?;
    let refused = crowd("without a majority").await;
    others.try_for_each(|node| cluster.resume(node))?;
    ensure!(refused? == 2400, "a node answered without a majority");
    for load in [&searches, &small, &large] {
        stage.verify(load).await?;
    }
    Ok(())
}
