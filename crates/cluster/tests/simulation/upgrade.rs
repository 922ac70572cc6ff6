//! Starts today's nodes on what three nodes of an earlier release left, and goes on with their clients' history.
//!
//! Each sample comes from this simulation at its release. Two teams had the usual workload, with resends and deletions.
//! The power was cut in the middle of it, when one node had been cut off for some seconds, so the three have snapshots
//! and logs that end at different entries. A third team has a revoked key, one sealed span and one unsealed.
//! The samples from format 4 on also have a retention, a deleted team, requests in several parts, and deleted ids in the bucket.

use std::collections::BTreeMap;

use object_store::ObjectStoreExt;
use serde::Deserialize;
use tidewrack_cluster::{Config, Error, Node, Scope, SearchRequest};
use tidewrack_mesh::sim::Sim;
use tidewrack_spans::{SpanKey, TraceId, query::Query};

use crate::{
    bucket::Bucket,
    faults::{Fault, Nemesis},
    history::{History, Moment, Write},
    random::{examine, examine_restored, flush_now},
    spans::Version,
    workload,
    world::{World, busy_config, seconds},
};

const FORMAT_1: &[u8] = include_bytes!("../samples/simulation-v1");
const FORMAT_2: &[u8] = include_bytes!("../samples/simulation-v2");
const FORMAT_3: &[u8] = include_bytes!("../samples/simulation-v3");
const FORMAT_4: &[u8] = include_bytes!("../samples/simulation-v4");
const FORMAT_5: &[u8] = include_bytes!("../samples/simulation-v5");
const FORMAT_6: &[u8] = include_bytes!("../samples/simulation-v6");

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Deserialize)]
struct Sample {
    disks: Vec<Files>,
    objects: Files,
    teams: Vec<Team>,
    /// The last moment, and the last name that was given out.
    moments: Moment,
    names: u64,
    /// Of the third team.
    key: String,
    revoked_key: String,
}

#[derive(Deserialize)]
struct Team {
    key: String,
    writes: Vec<(Vec<StoredVersion>, Moment, Moment)>,
    deletions: BTreeMap<TraceId, (Moment, Moment)>,
}

type StoredVersion = (SpanKey, u64, u64);

/// A world whose machines are switched off.
async fn left_in(format: &[u8], sim: &Sim, config: Config) -> (World, Sample) {
    let stored = zstd::decode_all(format).unwrap();
    let sample: Sample = postcard::from_bytes(&stored).unwrap();
    let world = World::new(sim, "n", 3, Config { ledger_groups: 2, ..config }, Bucket::new(sim.rng()));
    for (machine, files) in world.machines().iter().zip(&sample.disks) {
        files.iter().for_each(|(path, content)| sim.disk(&machine.addr).overwrite(path, content.clone()));
    }
    for (path, content) in &sample.objects {
        world.bucket.objects().put(&path.as_str().into(), content.clone().into()).await.unwrap();
    }
    for team in &sample.teams {
        let writes = team.writes.iter().map(|&(ref spans, sent, acknowledged)| {
            let spans = spans.iter().map(|&(key, end, name)| Version { key, end, name }).collect();
            Write { spans, sent, acknowledged }
        });
        let history = History { writes: writes.collect(), deletions: team.deletions.clone(), ..History::default() };
        world.clients.adopt(team.key.clone(), history);
    }
    while world.now() < sample.moments {}
    while world.clients.fresh_name() < sample.names {}
    (world, sample)
}

async fn left_to_rewrite(world: &World) -> u64 {
    world.team_statuses().await.iter().map(|team| team.upgrade_pending_bytes).sum()
}

async fn count(world: &World, key: &str, query: &str) -> Option<u64> {
    let search = |node: Node| {
        let (key, query) = (key.to_owned(), Query::parse(query).unwrap());
        async move {
            let caller = node.authenticate(&key, Scope::Full).await?;
            let work = node.admit_read(&caller, false).await?;
            let request = SearchRequest {
                query,
                filter: Default::default(),
                order: Default::default(),
                limit: 5,
                count: true,
                snippets: true,
                count_by: Default::default(),
                fields: Vec::new(),
                by_trace: false,
                largest: None,
                at: None,
                after: None,
                cursor: None,
            };
            node.search(&caller, &work, request).await
        }
    };
    world.admin("a search is answered", search).await.total
}

/// Waits for the rewriting to end, and checks the third team again.
async fn check_rewritten(world: &World, sample: &Sample) {
    world.until("nothing is left to rewrite", async || (left_to_rewrite(world).await == 0).then_some(())).await;
    check_todays_rules(world, sample).await;
}

/// Checks the third team, whose spans only today's rules find.
async fn check_todays_rules(world: &World, sample: &Sample) {
    assert_eq!(count(world, &sample.key, "NOT AssertionError").await, Some(0));
    for query in ["failed", "AssertionError", "istanbul", "@tokens:=512", "@cost:=0.25"] {
        assert_eq!(count(world, &sample.key, query).await, Some(2), "{query}");
    }
}

#[test]
fn the_first_release_is_searched_while_it_waits_to_be_rewritten() {
    crate::show_logs();
    Sim::run_with_tick(0, 5, async |sim| {
        let (world, sample) = left_in(FORMAT_1, &sim, busy_config()).await;
        world.bucket.hold(|verb, path| verb == crate::bucket::Verb::Put && path.starts_with("data"));
        world.machines().iter().for_each(|machine| world.boot(machine));
        let left = left_to_rewrite(&world).await;
        assert!(world.audit(0).await.len() > 400 && world.audit(1).await.len() > 300);
        check_todays_rules(&world, &sample).await;
        assert!(left > 0 && left == left_to_rewrite(&world).await);
        let revoked = sample.revoked_key.clone();
        let refusal = world.any().ask(async move |node| node.authenticate(&revoked, Scope::Full).await).await;
        assert!(matches!(refusal, Some(Err(Error::Unauthorized(..)))), "{refusal:?}");

        world.bucket.release();
        world.start_all().await;
        check_rewritten(&world, &sample).await;
        assert_eq!(examine(&world, false).await.unjudged_reads, 0);
        let is_old = |path: &str| sample.objects.contains_key(path);
        let all_gone = async || world.bucket.data().await.iter().all(|it| !is_old(it.location.as_ref())).then_some(());
        world.until("the old segments and directories are deleted", all_gone).await;
    });
}

#[test]
fn the_first_release_is_rewritten_through_faults() {
    upgrade_through_faults(FORMAT_1);
}

#[test]
fn the_second_release_is_upgraded_through_faults() {
    upgrade_through_faults(FORMAT_2);
}

#[test]
fn the_third_release_is_upgraded_through_faults() {
    upgrade_through_faults(FORMAT_3);
}

#[test]
fn the_fourth_release_is_upgraded_through_faults() {
    upgrade_through_faults(FORMAT_4);
}

#[test]
fn the_fifth_release_is_upgraded_through_faults() {
    upgrade_through_faults(FORMAT_5);
}

#[test]
fn the_sixth_release_is_upgraded_through_faults() {
    upgrade_through_faults(FORMAT_6);
}

fn upgrade_through_faults(format: &[u8]) {
    crate::show_logs();
    for seed in 0..4 {
        Sim::run_with_tick(seed, 5, async |sim| {
            // With the short log, snapshots are taken before any command of today's format.
            let config = Config { ledger_log_bytes: [2_000, 4 << 20][seed as usize % 2], ..busy_config() };
            let (world, sample) = left_in(format, &sim, config).await;
            world.bucket.set_weather(300..1_000, 0.02);
            world.machines().iter().for_each(|machine| world.boot(machine));
            let (nemesis, faults) =
                (Nemesis::new(&world), [Fault::Crash, Fault::PowerLoss, Fault::PowerLossToAll, Fault::Pause]);
            tokio::join!(nemesis.run(&faults, 700, seconds(12)), workload::run(&world, seconds(12)));
            world.bucket.set_weather(30..100, 0.0);
            world.start_all().await;
            check_rewritten(&world, &sample).await;
            examine(&world, false).await;
            let (flushed, bucket) = flush_now(&world).await;
            examine_restored(&world, flushed, bucket).await;
        });
    }
}

#[test]
fn a_bucket_of_each_release_is_restored_and_rewritten() {
    [FORMAT_1, FORMAT_2, FORMAT_3, FORMAT_4, FORMAT_5, FORMAT_6].into_iter().for_each(restore_and_rewrite);
}

fn restore_and_rewrite(format: &[u8]) {
    Sim::run_with_tick(0, 5, async |sim| {
        let (world, sample) = left_in(format, &sim, busy_config()).await;
        let restored = world.restore("restored", world.bucket.copy(), false).await;
        restored
            .until("nothing is left to rewrite", async || (left_to_rewrite(&restored).await == 0).then_some(()))
            .await;
        assert_eq!(count(&restored, &sample.key, "failed").await, Some(1));
        let found = restored.audit(0).await;
        crate::check::check_restored(&world.clients.history(0), 0, &found).unwrap();
    });
}
