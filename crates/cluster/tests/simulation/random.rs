//! One seed's run: a cluster of some shape, under load and some mix of faults, then healed and examined.

use std::{cmp::Reverse, time::Duration};

use futures::future::join_all;
use tidewrack_cluster::{Config, Shelving};
use tidewrack_mesh::sim::{Rng, Sim};
use tokio::time::{sleep, timeout};

use crate::{
    bucket::Bucket,
    check::check_restored,
    faults::{self, Nemesis},
    history::Moment,
    spans::Version,
    visitors, volumes, workload,
    world::{World, busy_config, seconds},
};

const CHAOS: Duration = Duration::from_secs(20);
const CURSORS_EXPIRE: Duration = Duration::from_secs(690);
/// The bucket's second sweep, for uploads that land late, comes 200 s after a job was given up.
const TIDY_WITHIN: Duration = Duration::from_secs(300);

/// What a run did. Two runs of one seed give the same.
#[derive(Debug, Default, Clone, PartialEq)]
pub struct Report {
    pub messages_digest: u32,
    pub simulated: Duration,
    pub faults: u64,
    pub overrides: u64,
    pub writes: u64,
    pub acknowledged: u64,
    pub reads: u64,
    pub unjudged_reads: u64,
    /// Segments, by the nodes that run at the end.
    pub counted_in_volumes: u64,
}

impl Report {
    pub fn add(&mut self, other: &Self) {
        self.messages_digest ^= other.messages_digest;
        self.simulated += other.simulated;
        self.faults += other.faults;
        self.overrides += other.overrides;
        self.writes += other.writes;
        self.acknowledged += other.acknowledged;
        self.reads += other.reads;
        self.unjudged_reads += other.unjudged_reads;
        self.counted_in_volumes += other.counted_in_volumes;
    }
}

fn some_config(rng: &mut Rng) -> Config {
    Config {
        ledger_groups: *rng.pick(&[1, 1, 2]),
        segment_max_spans: *rng.pick(&[12, 60, 1_000_000]),
        seal_after: rng.millis(300..4_000),
        replace_after: seconds(*rng.pick(&[4, 30])),
        part_spans: *rng.pick(&[4, 4_096]),
        writer_rate: *rng.pick(&[Some(800), None]),
        ledger_log_bytes: *rng.pick(&[2_000, 50_000, 4 << 20]),
        ..busy_config()
    }
}

pub fn run(seed: u64) -> Report {
    run_with(seed, |config| config)
}

/// Every deleted id goes to the bucket at once.
pub fn run_archiving(seed: u64) -> Report {
    run_with(seed, |config| Config { leaf_ids: Some(2), ..config })
}

/// Its small segments get volumes, of which some rot.
pub fn run_shelving(seed: u64) -> Report {
    tidewrack_index::with_shrunk_thresholds(seed, || run_with(seed, volumes::shelving))
}

fn run_with(seed: u64, adjust: fn(Config) -> Config) -> Report {
    let mut rng = Rng::new(seed);
    let (seeds, config, tick_ms) = (*rng.pick(&[3, 3, 5]), some_config(&mut rng), *rng.pick(&[2, 5, 5]));
    let directory_part = if seed % 4 == 3 { 4_000 } else { config.directory_part };
    let config = adjust(Config { directory_part, ..config });
    // A few kinds of fault at a time go deeper than all at once, which mostly keep the cluster down.
    let kinds: Vec<_> = (0..*rng.pick(&[1, 2, 3, 5, 19])).map(|_| *rng.pick(faults::ALL)).collect();
    let gap_ms = *rng.pick(&[500, 1_500, 3_000]);
    Sim::run_with_tick(seed, tick_ms, async |sim| {
        tracing::info!("{seeds} nodes, {kinds:?} every {gap_ms} ms, {config:?}");
        let world = World::new(&sim, "n", seeds, config, Bucket::new(sim.rng()));
        let nemesis = Nemesis::new(&world);
        world.bucket.set_weather(30..100, 0.005);
        if rng.chance(0.2) {
            world.machines().iter().for_each(|machine| world.boot(machine));
            nemesis.run(&kinds, gap_ms / 4, seconds(2)).await;
        }
        // A founder that has not stored its first state yet looks like one that lost it.
        let overrides = u64::from(revive(&world, world.destroyed_and_more() || nemesis.disks_lost.get() > 0).await);
        add_teams(&world, *rng.pick(&[1, 1, 2])).await;
        if rng.chance(0.01) {
            // Only with age are replaced copies dropped.
            workload::run(&world, seconds(10)).await;
            sleep(CURSORS_EXPIRE).await;
        }
        let chaos = nemesis.run(&kinds, gap_ms, CHAOS);
        let rot = async {
            if world.config.shelving != Shelving::USUAL {
                volumes::rot(&world.bucket, sim.rng(), CHAOS).await;
            }
        };
        let clients = async { tokio::join!(workload::run(&world, CHAOS), visitors::run(&world, CHAOS), rot) };
        let ((), _, backup) = tokio::join!(chaos, clients, flush_and_copy(&world, rng.fork()));

        tracing::info!("the faults have ended");
        world.bucket.set_weather(30..100, 0.0);
        let overrides = overrides + u64::from(revive(&world, world.destroyed_and_more()).await);
        visitors::see_off(&world).await;
        // Together, since a dead member still counts toward the number of replicas that the others must make up.
        join_all(nemesis.leaving.take().iter().map(|machine| world.retire(machine))).await;
        let report = Report { faults: nemesis.struck.get(), overrides, ..examine(&world, rng.chance(0.25)).await };
        match backup {
            Some((flushed, bucket)) if rng.chance(0.8) => examine_restored(&world, flushed, bucket).await,
            _ if rng.chance(0.5) => lose_a_minority(&world).await,
            _ => lose_the_majority(&world, rng).await,
        }
        Report { messages_digest: sim.history(), simulated: sim.now(), ..report }
    })
}

/// Brings every node back. If one has died for good and another has restarted since, a group may wait for the operator;
/// the override must then lose nothing, as only a minority is gone. Returns whether it was needed.
async fn revive(world: &World, may_override: bool) -> bool {
    let needed = may_override && timeout(seconds(20), world.start_all()).await.is_err();
    if needed {
        world.admin("the loss is accepted", async |node| node.accept_loss(true).await).await;
    }
    world.start_all().await;
    needed
}

/// Teams keep their spans for a month, which only a wall clock that is believed too readily could cut short.
async fn add_teams(world: &World, count: usize) {
    for _ in 0..count {
        world.add_team().await;
    }
    let set =
        async |node: tidewrack_cluster::Node, name: String| node.set_retention(&name, Some(seconds(30 * 86_400))).await;
    let clocks_agree = || {
        world.machines().iter().all(|machine| machine.clock_error_ms.load(std::sync::atomic::Ordering::Relaxed) == 0)
    };
    for team in world.team_statuses().await.into_iter().filter(|_| clocks_agree()) {
        world.admin("retention is set", |node| set(node, team.name.clone())).await;
    }
}

/// Tries a flush amid the faults, and copies the bucket at some later instant.
async fn flush_and_copy(world: &World, mut rng: Rng) -> Option<(Moment, Bucket)> {
    sleep(rng.millis(0..CHAOS.as_millis() as u64 / 2)).await;
    let (flushed, machine) = (world.now(), world.any());
    timeout(CHAOS / 2, machine.ask(async |node| node.flush().await)).await.ok()??.ok()?;
    sleep(rng.millis(0..CHAOS.as_millis() as u64 / 2) * u32::from(rng.chance(0.7))).await;
    Some((flushed, world.bucket.copy()))
}

pub async fn flush_now(world: &World) -> (Moment, Bucket) {
    let flushed = world.now();
    world.flush().await;
    (flushed, world.bucket.copy())
}

/// Checks that a healed cluster serves on every node, and that its history is right. If `thorough`, it also waits until
/// nothing is left to seal, merge, purge or collect.
pub async fn examine(world: &World, thorough: bool) -> Report {
    let teams = 0..world.clients.teams();
    for team in teams.clone() {
        let traces: Vec<_> = world.clients.history(team).deletions.keys().copied().collect();
        for trace in traces {
            world
                .until("a trace is deleted", async || world.delete(team, &world.any(), trace).await.then_some(()))
                .await;
        }
        for machine in world.machines() {
            let span = [Version::new(1 << 30, 1, 0)];
            world
                .until("each node takes writes", async || world.write(team, &machine, &span).await.then_some(()))
                .await;
        }
        world.audit(team).await;
    }
    if thorough {
        wait_until_tidy(world).await;
    }
    let counted_in_volumes = world.machines().iter().map(|machine| machine.counter("volume_counts")).sum();
    let mut report = Report { unjudged_reads: world.clients.check() as u64, counted_in_volumes, ..Report::default() };
    for history in teams.map(|team| world.clients.history(team)) {
        report.writes += history.writes.len() as u64;
        report.acknowledged += history.writes.iter().filter(|write| write.acknowledged != Moment::MAX).count() as u64;
        report.reads += history.reads.len() as u64;
    }
    report
}

async fn wait_until_tidy(world: &World) {
    if world.config.seal_after > TIDY_WITHIN {
        world.flush().await;
    }
    let is_tidy = async || {
        sleep(seconds(2)).await;
        let teams = world.team_statuses().await;
        let left: u64 =
            teams.iter().map(|team| team.unsealed_bytes + team.compactions_pending + team.deletions_pending).sum();
        let (listed, stored) =
            (teams.iter().map(|team| team.stored_bytes).sum::<u64>(), world.bucket.data_bytes().await);
        let logs = world.machines().into_iter().flat_map(|machine| world.sim.disk(&machine.addr).files().into_keys());
        let logs = logs.filter(|path| path.starts_with("journal/")).count();
        tracing::info!(left, listed, stored, logs, "tidying: {teams:?}");
        (left == 0 && listed == stored && logs == 0).then_some(teams)
    };
    let statuses = world.until_within(TIDY_WITHIN, "no work, orphan or log file is left", is_tidy).await;
    let mut found = 0;
    for team in 0..world.clients.teams() {
        found += world.audit(team).await.len() as u64;
    }
    assert_eq!(statuses.iter().map(|team| team.spans).sum::<u64>(), found, "the status counts the spans");
}

/// Restores a copy of the bucket, and checks what it holds.
pub async fn examine_restored(world: &World, flushed: Moment, bucket: Bucket) {
    tracing::info!("restoring from the bucket");
    let without_damaged = is_refused_for_damaged_uploads(&bucket, world.config.ledger_groups).await;
    examine_remains(world, flushed, &world.restore("restored", bucket, without_damaged).await).await;
}

/// Until a group has recorded a checkpoint that it relies on, a restore must be told to pass over one that arrived damaged.
async fn is_refused_for_damaged_uploads(bucket: &Bucket, groups: u32) -> bool {
    let damaged = bucket.groups_with_damaged_uploads(groups).await;
    if damaged.is_empty() {
        return false;
    }
    let look = tidewrack_cluster::restore(&bucket.store(None), crate::world::SECRET, [0; 32], Default::default()).await;
    let refusal = look.unwrap_err().to_string();
    let is_named = |group: &u32| refusal.contains(&format!("checkpoint of ledger group {group} is corrupt"));
    assert!((0..groups).filter(is_named).eq(damaged), "{refusal}");
    assert!(!refusal.contains("missing or corrupt") && !refusal.contains("no whole checkpoint"), "{refusal}");
    true
}

/// Whatever it has been through, a cluster whose nodes are all ready can spare its minority again.
async fn lose_a_minority(world: &World) {
    world.start_all().await;
    (0..world.config.seeds.len() / 2).for_each(|_| world.switch_off(&world.any()));
    workload::run(world, seconds(3)).await;
    examine(world, false).await;
    world.flush().await;
}

/// Under load, leaves one node behind and then destroys all the others. The operator goes on with that one.
async fn lose_the_majority(world: &World, mut rng: Rng) {
    let (flushed, _) = flush_now(world).await;
    let survivor = world.any();
    let disaster = async {
        sleep(rng.millis(0..4_000)).await;
        world.isolate(&survivor);
        sleep(rng.millis(0..8_000)).await;
        let via = world.any();
        let create = via.ask(async |node| node.create_team("doomed").await);
        let doomed = timeout(seconds(1), create).await.ok().flatten().and_then(Result::ok);
        tracing::info!("only {} survives", survivor.addr);
        world.machines().iter().filter(|other| other.addr != survivor.addr).for_each(|other| world.switch_off(other));
        world.sim.heal();
        doomed
    };
    let (doomed, ()) = tokio::join!(disaster, workload::run(world, seconds(10)));
    world.clients.check();
    sleep(seconds(2)).await;
    let accept = || world.admin("the loss is accepted", async |node| node.accept_loss(true).await);
    join_all((0..*rng.pick(&[1, 2])).map(|_| accept())).await;
    examine_remains(world, flushed, world).await;

    // A team that only the lost nodes knew leaves its number to no other.
    let kept = world.team_statuses().await.iter().any(|team| team.name == "doomed");
    if let Some(doomed) = doomed {
        let number = |key: &str| key.split('_').nth(1).map(str::to_owned);
        world.add_team().await;
        assert_ne!(number(&world.clients.key(world.clients.teams() - 1)), number(&doomed.api_key));
        assert!(kept || world.is_shut_out(&doomed.api_key, &survivor).await);
    }
}

/// Checks that what is left of a cluster has all that was flushed, and still settles resends.
pub async fn examine_remains(world: &World, flushed: Moment, remains: &World) {
    for team in 0..world.clients.teams() {
        let found = remains.audit(team).await;
        let history = world.clients.history(team).clone();
        check_restored(&history, flushed, &found).unwrap_or_else(|why| panic!("team {team}: {why}"));
        // Of all that was ever sent, the latest end must now stand, once.
        let mut all: Vec<_> = history.writes.iter().flat_map(|write| write.spans[1..].to_vec()).collect();
        all.retain(|span| !history.deletions.contains_key(&span.key.trace));
        for spans in all.chunks(40) {
            remains.save(team, spans).await;
        }
        all.sort_by_key(|span| (span.key, Reverse(span.end)));
        all.dedup_by_key(|span| span.key);
        let mut after = remains.audit(team).await;
        after.retain(|span| !Version::is_marker(&span.key) && !history.deletions.contains_key(&span.key.trace));
        let differ = all.iter().zip(&after).find(|(sent, found)| (sent.key, sent.end) != (found.key, found.end));
        assert!(differ.is_none() && all.len() == after.len(), "after resending everything: {differ:?}");
    }
}
