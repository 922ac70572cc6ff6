//! What a node holds follows from the segments and the lasting members, and is fetched once.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use parking_lot::Mutex;

use super::*;
use crate::{bucket::Verb, scenarios::placement::play_placed};

fn give_cache(machine: &Machine, bytes: usize) {
    machine.caches.set(Some(true));
    machine.cache_bytes.set(Some(bytes));
}

/// Each span gets a segment of its own, and none is merged.
fn play_with_caches(nodes: usize, cache: usize, scenario: impl AsyncFnOnce(&World)) {
    let config = Config { segment_max_spans: 1, replace_after: seconds(30), ..calm() };
    play_placed(nodes, config, |_, machine| give_cache(machine, cache), scenario);
}

impl World {
    async fn seal_segments(&self, ids: Range<u64>) {
        for first in ids.step_by(100) {
            self.save(TEAM, &Vec::from_iter((first + 1..=first + 100).map(span))).await;
            self.flush().await;
        }
    }

    /// How often segments and directories are read from the store meanwhile.
    async fn reads_during(&self, meanwhile: impl AsyncFnOnce()) -> usize {
        let reads = Arc::new(Mutex::new(0));
        let counted = reads.clone();
        self.bucket.hold(move |verb, path| {
            *counted.lock() += usize::from(verb == Verb::Get && path.starts_with("data/"));
            false
        });
        meanwhile().await;
        self.bucket.release();
        *reads.lock()
    }

    async fn search_newest(&self, limit: usize, via: &Machine) {
        let ask = async || self.search(TEAM, via, Question { limit, ..Question::everything() }).await;
        self.until("a search is answered", ask).await;
    }

    async fn while_starved(&self, victim: &Machine, meanwhile: impl AsyncFnOnce()) {
        self.sim.starve(&victim.addr, 40);
        self.until("it has no weight", async || (victim.metric("weight") == 0).then_some(())).await;
        meanwhile().await;
        self.sim.starve(&victim.addr, 1);
    }
}

#[test]
fn a_slow_nodes_searches_go_to_others_without_warming_them() {
    play_with_caches(6, usize::MAX, async |world| {
        world.seal_segments(0..600).await;
        wait(30_000).await;
        let (machines, fetched) = (world.machines(), world.total("tables_fetched_bytes"));
        let search = async || {
            wait(2_000).await;
            world.search_newest(5, &machines[0]).await;
            wait(20_000).await;
        };
        let reads = world.reads_during(async || world.while_starved(&machines[4], search).await).await;
        assert!(reads < 40, "{reads} reads, where the slow node has a hundred segments");
        assert!(fetched > 0 && world.total("tables_fetched_bytes") == fetched);
    });
}

#[test]
fn a_node_that_starts_again_is_the_only_one_to_be_told_its_lists() {
    play_with_caches(8, usize::MAX, async |world| {
        world.seal_segments(0..300).await;
        wait(30_000).await;
        let holds = |machine: &Rc<Machine>| machine.metric("tables_held_bytes");
        let victim = world.machines().into_iter().rfind(|machine| holds(machine) > 0).unwrap();
        let (told, held) = (Arc::new(Mutex::new(BTreeSet::new())), holds(&victim));
        let noted = told.clone();
        world.sim.intercept(move |message| {
            noted.lock().extend(
                [Service::Lists, Service::Warm].iter().filter(|it| is(message, **it)).map(|_| message.to.clone()),
            );
            Verdict::Pass
        });
        world.sim.power_loss(&victim.addr);
        world.start_all().await;
        wait(60_000).await;
        assert!(told.lock().contains(&victim.addr) && told.lock().len() <= 2, "only it and the leader: {told:?}");
        assert_eq!(holds(&victim), held);
    });
}

#[test]
fn others_hold_the_tables_of_a_node_that_stays_away() {
    play_with_caches(5, usize::MAX, async |world| {
        world.seal_segments(0..100).await;
        wait(30_000).await;
        world.switch_off(&world.machines()[4]);
        wait(330_000).await;
        let reads = world.reads_during(async || world.search_newest(2_000, &world.machines()[0]).await).await;
        assert_eq!(reads, 0);
    });
}

/// A thousand segments are enough for eight searchers.
#[test]
fn a_home_grows_with_its_team_and_new_searchers_serve_once_they_are_warm() {
    play_with_caches(12, usize::MAX, async |world| {
        let asked = Arc::new(Mutex::new(BTreeSet::new()));
        let noted = asked.clone();
        world.sim.intercept(move |message| {
            if is(message, Service::Ask) {
                noted.lock().extend([message.from.clone(), message.to.clone()]);
            }
            Verdict::Pass
        });
        let searchers = async || {
            wait(15_000).await;
            world.bucket.release();
            asked.lock().clear();
            world.search_newest(2_000, &world.any()).await;
            asked.lock().len()
        };
        world.seal_segments(0..800).await;
        wait(10_000).await;
        let old = BTreeSet::from_iter(world.bucket.data().await.into_iter().map(|object| object.location.to_string()));
        world.bucket.hold(move |verb, path| verb == Verb::Get && old.contains(path));
        world.seal_segments(800..1_000).await;
        assert_eq!(searchers().await, 6);
        assert_eq!(searchers().await, 8);
    });
}

#[test]
fn a_writer_loads_no_fingerprints_of_old_segments_that_its_writes_do_not_reach() {
    play_with_caches(3, 0, async |world| {
        world.seal_segments(0..100).await;
        wait(30_000).await;
        world.restart_all().await;
        wait(10_000).await;
        let write = async || {
            world.save(TEAM, &[span(1_000)]).await;
            wait(5_000).await;
        };
        assert_eq!(world.reads_during(write).await, 0);
    });
}
