//! What a node holds follows from the segments and the lasting members, and is fetched once.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use parking_lot::Mutex;

use super::*;
use crate::{bucket::Verb, scenarios::placement::play_placed};

/// A cache that has room for the tables of about 150 segments.
const SMALL: usize = 2 << 20;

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

    fn assert_plans_are_held(&self) {
        for machine in self.machines() {
            let [room, planned, held] =
                ["room", "planned", "held"].map(|it| machine.metric(&format!("tables_{it}_bytes")));
            assert!(held == planned && planned <= room, "{}: {held} of {planned} in {room}", machine.addr);
        }
    }

    async fn while_starved(&self, victim: &Machine, meanwhile: impl AsyncFnOnce()) {
        self.sim.starve(&victim.addr, 40);
        self.until("it has no weight", async || (victim.metric("weight") == 0).then_some(())).await;
        meanwhile().await;
        self.sim.starve(&victim.addr, 1);
    }
}

#[test]
fn nothing_is_fetched_while_weights_change_or_a_node_is_away_for_a_minute() {
    play_with_caches(8, usize::MAX, async |world| {
        world.seal_segments(0..300).await;
        wait(30_000).await;
        let machines = world.machines();
        let changes = async || {
            for victim in &machines[2..6] {
                world.while_starved(victim, async || wait(10_000).await).await;
                world.until("it has weight again", async || (victim.metric("weight") > 0).then_some(())).await;
            }
            world.isolate(&machines[7]);
            wait(60_000).await;
            world.sim.heal();
            wait(70_000).await;
        };
        assert_eq!(world.reads_during(changes).await, 0);
        world.assert_plans_are_held();
    });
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
fn a_plan_that_does_not_fit_is_fetched_once_and_searches_push_nothing_out() {
    play_with_caches(3, SMALL, async |world| {
        world.seal_segments(0..900).await;
        wait(30_000).await;
        let fetched = world.total("tables_fetched_bytes");
        for machine in world.machines() {
            assert!(machine.metric("tables_listed_bytes") > machine.metric("tables_room_bytes"));
            world.search_newest(2_000, &machine).await;
        }
        assert_eq!(world.reads_during(async || wait(200_000).await).await, 0);
        assert!(fetched > 0 && world.total("tables_fetched_bytes") == fetched);
        world.assert_plans_are_held();
    });
}

#[test]
fn a_former_owners_room_goes_to_what_it_still_owns() {
    play_with_caches(3, SMALL, async |world| {
        world.seal_segments(0..600).await;
        wait(30_000).await;
        let is_cut =
            |machine: &Rc<Machine>| machine.metric("tables_listed_bytes") > machine.metric("tables_room_bytes");
        assert!(world.machines().iter().all(is_cut));
        (0..3).for_each(|_| give_cache(&world.add_machine(), SMALL));
        world.start_all().await;
        wait(40_000).await;
        assert!(!world.machines().iter().any(is_cut));
        world.assert_plans_are_held();
        let reads = world.reads_during(async || world.search_newest(2_000, &world.any()).await).await;
        assert_eq!(reads, 0, "such small segments are all in their openings");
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
