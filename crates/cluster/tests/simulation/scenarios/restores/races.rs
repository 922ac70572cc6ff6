//! Restores, undos, backups and clusters race at random, each paused or broken off at any point, on a store that fails
//! and does requests again minutes later. No flushed span may be missing afterwards.

use std::{cell::RefCell, pin::pin};

use futures::FutureExt;
use tidewrack_mesh::sim::Rng;
use tokio::time::{sleep, timeout};

use super::*;

const RACE: Duration = Duration::from_secs(300);
const SEEDS: u64 = 12;

/// Runs a command in fits and starts. `None` if it was killed.
async fn fitfully<T>(rng: &mut Rng, command: impl Future<Output = T>) -> Option<T> {
    let mut command = pin!(command);
    while !rng.chance(0.01) {
        if let Ok(outcome) = timeout(rng.millis(0..1_000), command.as_mut()).await {
            return Some(outcome);
        }
        sleep(rng.millis(0..25_000) * u32::from(rng.chance(0.06))).await;
    }
    None
}

async fn restore_and_undo(world: &World, bucket: &Bucket, undoing: f64) {
    let mut rng = world.sim.rng();
    loop {
        sleep(rng.millis(0..20_000)).await;
        let command = match rng.chance(undoing) {
            true => world.try_undo_of(bucket).left_future(),
            false => world.try_restore_of(bucket, CONFIRMED).right_future(),
        };
        let outcome = fitfully(&mut rng, command).await;
        tracing::info!("a command has ended: {outcome:?}");
    }
}

/// Saves one more span, flushes it, and sets off a merge, which deletes objects.
async fn add_span(world: &World, flushed: &RefCell<Vec<Version>>) {
    let id = world.random(|rng| rng.range(2..1 << 20));
    world.seal_each([id]).await;
    flushed.borrow_mut().push(span(id));
    world.any().ask(async |node| node.compact().await).await;
}

/// Starts and stops new nodes, and those of any earlier cluster.
async fn run_clusters(world: &World, others: &RefCell<Vec<Rc<World>>>, flushed: &RefCell<Vec<Version>>) {
    let mut rng = world.sim.rng();
    loop {
        sleep(rng.millis(0..20_000)).await;
        if rng.chance(0.4) {
            others.borrow_mut().push(world.newcomers(1, calm(), &world.bucket).into());
        }
        let count = others.borrow().len();
        let other = if rng.chance(0.6) { others.borrow().last().cloned() } else { None };
        let other = other.or_else(|| others.borrow().get(rng.index(count + 1)).cloned());
        let cluster = other.as_deref().unwrap_or(world);
        cluster.boot(&cluster.any());
        if timeout(seconds(6), add_span(cluster, flushed)).await.is_ok() {
            sleep(rng.millis(0..25_000)).await;
        }
        cluster.stop_all();
    }
}

/// Plays a race on many seeds. It returns a bucket, and the spans that a restore of that must find.
fn check(race: impl AsyncFn(&World) -> (Bucket, Vec<Version>)) {
    crate::show_logs();
    let flushed = (0..SEEDS).map(|seed| {
        Sim::run_with_tick(seed, 5, async |sim| {
            let world = World::serving(&sim, 1, Config { ledger_groups: 2, ..calm() }).await;
            world.seal_each([1]).await;
            let (bucket, flushed) = race(&world).await;
            world.stop_all();
            for _ in 0..3 {
                let found = world.spans_in(&bucket).await;
                assert_eq!(flushed.iter().find(|span| !found.contains(span)), None, "seed {seed}");
                wait(60_000).await;
            }
            flushed.len() as u64
        })
    });
    assert!(flushed.sum::<u64>() > 2 * SEEDS, "too little got through to show anything");
}

fn unsettle(bucket: &Bucket) {
    bucket.set_weather(30..100, 0.005);
    bucket.double_requests(0.3);
}

#[test]
fn restores_undos_and_clusters_on_one_bucket_lose_nothing_that_was_flushed() {
    check(async |world| {
        let (others, flushed) = (RefCell::default(), RefCell::new(vec![span(1)]));
        world.stop_all();
        unsettle(&world.bucket);
        let operators = [0.2, 0.6].map(|undoing| restore_and_undo(world, &world.bucket, undoing));
        let race = futures::future::join(futures::future::join_all(operators), run_clusters(world, &others, &flushed));
        timeout(RACE, race).await.ok();
        others.borrow().iter().for_each(|other| other.stop_all());
        (world.bucket.clone(), flushed.take())
    });
}

#[test]
fn backups_restores_and_undos_on_one_destination_lose_nothing_that_was_backed_up() {
    check(async |world| {
        let (copy, flushed) = (Bucket::new(world.sim.rng()), RefCell::new(vec![span(1)]));
        let backed_up = flushed.clone();
        world.try_backup(&copy).await.unwrap();
        unsettle(&copy);
        let write = async {
            loop {
                add_span(world, &flushed).await;
                wait(10_000).await;
            }
        };
        let back_up = async || {
            let mut rng = world.sim.rng();
            loop {
                sleep(rng.millis(0..10_000)).await;
                let before = flushed.borrow().clone();
                if let Some(Ok(_)) = fitfully(&mut rng, world.try_backup(&copy)).await {
                    backed_up.borrow_mut().extend(before);
                }
            }
        };
        let race = async { tokio::join!(write, back_up(), back_up(), restore_and_undo(world, &copy, 0.6)) };
        timeout(RACE, race).await.ok();
        (copy, backed_up.take())
    });
}
