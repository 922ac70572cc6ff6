//! One node that is alive but can't do its work costs the others nothing.

mod endpoints;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use futures::future::join_all;
use tidewrack_cluster::Service;
use tokio::time::Instant;

use super::*;
use crate::{bucket::Access, spans::trace};

/// Two reads of the bucket.
const SLACK: Duration = Duration::from_millis(200);

/// Two groups, and segments of one span that no node caches. So every node has a part in every count.
fn play_with_cold_segments(nodes: usize, scenario: impl AsyncFn(&World, Rc<Machine>)) {
    for victim in 0..nodes {
        play(nodes, Config { ledger_groups: 2, segment_max_spans: 1, ..calm() }, async |world| {
            world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
            world.restart_all().await;
            world.save(TEAM, &[1, 2, 3, 4, 5, 6].map(span)).await;
            world.flush().await;
            wait(8_000).await;
            scenario(world, world.machines()[victim].clone()).await;
        });
    }
}

impl World {
    /// Sends a count, a trace read and a resend through each other node four times a second, and requires an answer to
    /// all. Returns the longest that one took.
    async fn load_beside(&self, victim: &Machine, length: Duration) -> Duration {
        let others: Vec<_> = self.machines().into_iter().filter(|other| other.addr != victim.addr).collect();
        let round = async |number: u64| {
            wait(250 * number).await;
            let (via, began) = (&others[number as usize % others.len()], Instant::now());
            let spans = [span(1 + number % 6), Version::new(2, self.clients.fresh_name(), 1 << 40)];
            let question = Question { limit: 0, ..Question::everything() };
            let answered = tokio::join!(
                self.search(TEAM, via, question),
                self.read_trace(TEAM, via, trace(1)),
                self.write(TEAM, via, &spans)
            );
            assert!(matches!(answered, (Some(_), true, true)), "round {number} via {}: {answered:?}", via.addr);
            began.elapsed()
        };
        join_all((0..length.as_millis() as u64 / 250).map(round)).await.into_iter().max().unwrap()
    }

    /// Requires the others to refuse nothing, and after 3 s to be as quick as without the fault, and the victim to say why.
    async fn shrugs_off(&self, victim: &Machine, symptom: &str, fault: impl FnOnce()) {
        let usual = self.load_beside(victim, seconds(3)).await;
        fault();
        let after = async {
            wait(3_000).await;
            let said = victim.ready().unwrap_err();
            assert!(said.contains(symptom), "{said}");
            let appends = self.count_raft_appends_from(victim);
            let took = self.load_beside(victim, seconds(8)).await;
            assert!(took <= usual + SLACK, "{took:?}, and {usual:?} before the fault");
            // A leader sends ten heartbeats a second to each follower.
            assert_eq!(appends.load(Relaxed), 0, "it still leads");
        };
        tokio::join!(self.load_beside(victim, seconds(3)), after);
        assert!(self.machines().iter().all(|other| other.ready().is_ok() == (other.addr != victim.addr)));
        let via = self.machines().into_iter().find(|other| other.addr != victim.addr).unwrap();
        let began = Instant::now();
        assert_eq!(via.ask(async |node| node.flush().await.map(drop)).await, Some(Ok(())));
        assert!(began.elapsed() < seconds(10), "a flush took {:?}", began.elapsed());
    }

    fn count_raft_appends_from(&self, machine: &Machine) -> Arc<AtomicU64> {
        let (count, from) = (Arc::new(AtomicU64::new(0)), machine.addr.clone());
        let counter = count.clone();
        self.sim.intercept(move |message| {
            let is_raft = is(message, Service::TeamGroups) || is(message, Service::RootGroup);
            counter.fetch_add(u64::from(is_raft && message.from == from && message.is_raft_append()), Relaxed);
            Verdict::Pass
        });
        count
    }

    async fn recovers(&self, victim: &Machine) {
        self.until_within(seconds(5), "it is ready again", async || victim.ready().ok()).await;
        self.save_via(victim, &[span(7)]).await;
        self.spans_via(victim).await.unwrap();
    }
}

fn loses_the_bucket(nodes: usize, access: Access, symptom: &str) {
    play_with_cold_segments(nodes, async |world, victim| {
        world.shrugs_off(&victim, symptom, || world.bucket.set_access(&victim.addr, access)).await;
        let status = world.admin("the status is known", async |node| node.status().await).await;
        assert!(status.nodes.iter().all(|node| node.sick == (node.address == victim.addr.as_str())));
        world.bucket.set_access(&victim.addr, Access::Full);
        world.recovers(&victim).await;
    });
}

#[test]
fn a_node_that_cannot_reach_the_bucket_stands_aside() {
    loses_the_bucket(3, Access::Unreachable, "can't reach the bucket");
}

#[test]
fn a_node_whose_keys_have_expired_stands_aside() {
    loses_the_bucket(5, Access::Expired, "ExpiredToken");
}

/// It finds out only if it has something to write, as a writer or as a leader.
#[test]
fn a_node_whose_keys_may_only_read_stands_aside() {
    let found_out = play_every_cast(calm(), async |world, [victim, other, _]| {
        world.bucket.set_access(&victim.addr, Access::ReadOnly);
        world.save(TEAM, &[span(1)]).await;
        world.flush_via(&other).await;
        wait(3_000).await;
        let said = victim.ready().err();
        assert!(said.as_ref().is_none_or(|said| said.contains("may not write to the bucket")), "{said:?}");
        assert!(said.is_some() || victim.counter("failed_jobs") == 0);
        world.bucket.set_access(&victim.addr, Access::Full);
        world.recovers(&victim).await;
        said.is_some()
    });
    assert!(found_out.contains(&true));
}

/// A flush through it works too, since the others can write.
#[test]
fn a_node_whose_uploads_keep_failing_stands_aside() {
    let found_out = play_every_cast(calm(), async |world, [victim, ..]| {
        world.save(TEAM, &[span(1)]).await;
        world.bucket.set_access(&victim.addr, Access::WritesFail);
        let flushed = tokio::time::timeout(seconds(20), victim.ask(async |node| node.flush().await)).await;
        assert!(matches!(flushed, Ok(Some(Ok(_)))), "{flushed:?}");
        wait(3_000).await;
        let said = victim.ready().err();
        assert!(said.as_ref().is_none_or(|said| said.contains("may not write to the bucket")), "{said:?}");
        world.bucket.set_access(&victim.addr, Access::Full);
        world.recovers(&victim).await;
        said.is_some()
    });
    assert!(found_out.contains(&true));
}

#[test]
fn a_node_that_gets_only_short_answers_from_the_bucket_stands_aside() {
    play_with_cold_segments(3, async |world, victim| {
        // Only real reads show this fault, so the victim must own some segments.
        world.save(TEAM, &Vec::from_iter((10..30).map(span))).await;
        world.flush().await;
        wait(8_000).await;
        let fault = || world.bucket.set_access(&victim.addr, Access::SmallOnly);
        world.shrugs_off(&victim, "can't reach the bucket", fault).await;
        world.bucket.set_access(&victim.addr, Access::Full);
        world.recovers(&victim).await;
    });
}

#[test]
fn a_node_whose_disk_hangs_stands_aside() {
    play_with_cold_segments(3, async |world, victim| {
        let disk = world.sim.disk(&victim.addr);
        disk.set_sync_ms(30_000..30_001);
        world.load_beside(&victim, seconds(5)).await;
        world.shrugs_off(&victim, "disk", || ()).await;
        disk.set_sync_ms(1..4);
        wait(30_000).await;
        world.recovers(&victim).await;
    });
}

#[test]
fn two_nodes_that_pass_large_packets_only_to_each_other_withdraw() {
    for first in 0..5 {
        play(5, calm(), async |world| {
            world.seal_each([1]).await;
            let mut machines = world.machines();
            machines.rotate_left(first);
            let (pair, others) = machines.split_at(2);
            world.narrow_around(&[pair[0].addr.clone(), pair[1].addr.clone()], 100);
            wait(6_000).await;
            assert!(pair.iter().all(|sick| sick.ready().is_err_and(|said| said.contains("large packets"))));
            for (id, via) in (2..).zip(others) {
                assert_eq!(via.ready(), Ok(()));
                assert!(world.write(TEAM, via, &[span(id)]).await);
                assert_eq!(world.spans_via(via).await.map(|spans| spans.len() as u64), Some(id));
            }
            world.sim.heal();
            world.recovers(&pair[0]).await;
        });
    }
}

#[test]
fn a_bucket_that_fails_most_requests_of_all_makes_no_node_sick() {
    // A request can fail before and after it takes effect, so these fail 51%, 75% and 95%.
    for trouble in [0.3, 0.5, 0.78] {
        play(5, calm(), async |world| {
            world.bucket.set_weather(30..100, trouble);
            for _ in 0..600 {
                world.machines().iter().for_each(|machine| assert_eq!(machine.ready(), Ok(()), "{trouble}"));
                wait(100).await;
            }
        });
    }
}

#[test]
fn a_node_whose_links_drop_large_packets_withdraws() {
    play_with_cold_segments(3, async |world, victim| {
        world.shrugs_off(&victim, "large packets", || world.sim.narrow_links(&victim.addr, 100)).await;
        world.sim.heal();
        world.recovers(&victim).await;
    });
}

#[test]
fn a_node_without_the_bucket_still_counts_toward_the_majority() {
    play_every_cast(calm(), async |world, [sick, down, well]| {
        world.bucket.set_access(&sick.addr, Access::Expired);
        wait(3_000).await;
        world.sim.power_loss(&down.addr);
        world.save_via(&well, &[span(1)]).await;
        world.flush_via(&well).await;
        assert!(sick.ready().is_err() && world.spans_via(&well).await == Some(vec![span(1)]));
    });
}

#[test]
fn a_fault_that_all_share_makes_no_node_sick() {
    for fault in ["outage", "slow store", "cpu", "large packets"] {
        play(3, calm(), async |world| {
            let strike = async {
                match fault {
                    "outage" => return world.bucket.outage(seconds(15)).await,
                    "slow store" => world.bucket.set_weather(800..3_000, 0.0),
                    "cpu" => world.machines().iter().for_each(|machine| world.sim.starve(&machine.addr, 15)),
                    _ => world.machines().iter().for_each(|machine| world.sim.narrow_links(&machine.addr, 1_400)),
                }
                wait(15_000).await;
                world.bucket.set_weather(30..100, 0.0);
                world.machines().iter().for_each(|machine| world.sim.starve(&machine.addr, 1));
                world.sim.heal();
            };
            let watch = async {
                for _ in 0..400 {
                    world.machines().iter().for_each(|machine| assert_eq!(machine.ready(), Ok(()), "{fault}"));
                    wait(50).await;
                }
            };
            tokio::join!(strike, watch);
        });
    }
}

#[test]
fn a_starved_node_is_not_sick_for_the_lucky_moments_of_starved_peers() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        world.sim.starve(&machines[0].addr, 15);
        for _ in 0..50 {
            for (slowdown, millis) in [(15, 170), (1, 130)] {
                machines[1..].iter().for_each(|machine| world.sim.starve(&machine.addr, slowdown));
                wait(millis).await;
                assert_eq!(machines[0].ready(), Ok(()));
            }
        }
        world.sim.starve(&machines[0].addr, 1);
    });
}

#[test]
fn a_node_that_is_starved_of_cpu_stands_aside() {
    play_with_cold_segments(3, async |world, victim| {
        let usual = world.load_beside(&victim, seconds(3)).await;
        world.sim.starve(&victim.addr, 40);
        world.load_beside(&victim, seconds(6)).await;
        assert!(victim.ready().unwrap_err().contains("CPU"));
        let took = world.load_beside(&victim, seconds(8)).await;
        assert!(took <= usual + SLACK, "{took:?}, and {usual:?} before the fault");
        world.sim.starve(&victim.addr, 1);
        world.recovers(&victim).await;
    });
}

/// It answers pings and leads on, but its queue of work does not move. The victims include the writer and the root leader.
#[test]
fn a_node_that_suddenly_starves_has_its_work_taken_back() {
    play_with_cold_segments(3, async |world, victim| {
        world.load_beside(&victim, seconds(1)).await;
        world.sim.starve(&victim.addr, 8);
        let slow = victim.addr.clone();
        world.sim.intercept(move |message| {
            let is_work = is(message, Service::Ask) || is(message, Service::Write);
            if is_work && message.to == slow { Verdict::Hold } else { Verdict::Pass }
        });
        let took = world.load_beside(&victim, seconds(3)).await;
        assert!(took < Duration::from_millis(1_500), "{took:?}");
        world.sim.intercept(|_| Verdict::Pass);
        world.sim.starve(&victim.addr, 1);
    });
}

#[test]
fn a_single_stall_costs_a_node_no_weight() {
    play_every_cast(calm(), async |world, [victim, ..]| {
        for millis in [50, 150, 400, 1_500] {
            wait(3_000).await;
            world.sim.pause(&victim.addr);
            wait(millis).await;
            world.sim.resume(&victim.addr);
        }
        wait(3_000).await;
        assert_eq!(victim.metric("weight"), 16);
    });
}

/// It runs every 40 ms, which misses no deadline. The victims include the writer and the root leader.
#[test]
fn a_slow_node_loses_its_work_and_gets_it_back_by_steps() {
    play_with_cold_segments(3, async |world, victim| {
        world.load_beside(&victim, seconds(1)).await;
        world.sim.starve(&victim.addr, 8);
        world.load_beside(&victim, seconds(14)).await;
        let (calls, slow) = (Arc::new(AtomicU64::new(0)), victim.addr.clone());
        let counter = calls.clone();
        world.sim.intercept(move |message| {
            let is_any = |services: [Service; 2]| services.into_iter().any(|service| is(message, service));
            let leads = is_any([Service::TeamGroups, Service::RootGroup]) && message.is_raft_append();
            let works = is_any([Service::Ask, Service::Write]) && message.to == slow;
            counter.fetch_add(u64::from(works || (leads && message.from == slow)), Relaxed);
            Verdict::Pass
        });
        world.load_beside(&victim, seconds(8)).await;
        assert_eq!((calls.load(Relaxed), victim.metric("weight")), (0, 0));

        world.sim.starve(&victim.addr, 1);
        wait(10_000).await;
        assert!((1..8).contains(&victim.metric("weight")));
        wait(30_000).await;
        assert!(world.machines().iter().all(|machine| machine.metric("weight") == 16));
    });
}

/// No acknowledgment waits for the slowest disk, even the leader's.
#[test]
fn a_slow_disk_slows_nobody_else() {
    play_with_cold_segments(3, async |world, victim| {
        let usual = world.load_beside(&victim, seconds(3)).await;
        world.sim.disk(&victim.addr).set_sync_ms(800..1_200);
        let took = world.load_beside(&victim, seconds(10)).await;
        assert!(took <= usual + SLACK, "{took:?}, and {usual:?} before the fault");
    });
}

impl World {
    /// The requests that all nodes make of the bucket in 20 s.
    async fn requests_of_bucket(&self) -> usize {
        self.bucket.take_requests();
        wait(20_000).await;
        self.bucket.take_requests().values().sum()
    }
}

/// All five have a vote, so none is relieved of looking at the bucket.
#[test]
fn a_bucket_in_trouble_gets_no_more_requests_from_tests_than_a_sound_one() {
    for fault in ["refusing", "hanging", "slow"] {
        play(5, Config { ledger_groups: 1, ..calm() }, async |world| {
            wait(10_000).await;
            let usual = world.requests_of_bucket().await;
            let set_access = |access| world.machines().iter().for_each(|it| world.bucket.set_access(&it.addr, access));
            match fault {
                "refusing" => set_access(Access::Expired),
                "hanging" => set_access(Access::Unreachable),
                _ => world.bucket.set_weather(300..400, 0.0),
            }
            wait(5_000).await;
            let troubled = world.requests_of_bucket().await;
            assert!(troubled <= usual * 3 / 2, "{fault}: {troubled} requests, and {usual} before");
            set_access(Access::Full);
            world.bucket.set_weather(30..100, 0.0);
            wait(30_000).await;
        });
    }
}

#[test]
fn a_node_that_stays_without_the_bucket_costs_its_witnesses_few_requests() {
    play(5, Config { ledger_groups: 1, ..calm() }, async |world| {
        wait(10_000).await;
        let (usual, victim) = (world.requests_of_bucket().await, world.machines()[0].clone());
        world.bucket.set_access(&victim.addr, Access::Expired);
        wait(5_000).await;
        let troubled = world.requests_of_bucket().await;
        assert!(troubled <= usual * 3 / 2, "{troubled} requests, and {usual} before");
        assert!(victim.ready().is_err());
        world.bucket.set_access(&victim.addr, Access::Full);
        world.recovers(&victim).await;
    });
}

/// The store takes so many times what the nodes need while the leader relieves them. Otherwise they ask for six times that.
/// Gives how many reads it can take in ten seconds, and how many it takes and refuses from 20 s after an outage.
fn a_small_store_after_an_outage(margin: u32, delay_ms: u64) -> [u64; 3] {
    play(3, Config { replicas: Some(3), ledger_groups: 1, ..calm() }, async |world| {
        let roles = tidewrack_cluster::Roles { ledger: false, ..world.config.roles };
        (0..17).for_each(|_| world.add_machine().roles.set(roles));
        world.start_all().await;
        wait(15_000 + delay_ms).await;
        let rate = margin * world.requests_of_bucket().await as u32 / 20;
        world.bucket.throttle(Some(rate));
        world.bucket.outage(seconds(8)).await;
        wait(20_000).await;
        world.bucket.throttle(Some(rate));
        wait(10_000).await;
        let [taken, refused] = world.bucket.throttle(None);
        [10 * u64::from(rate), taken, refused]
    })
}

#[test]
fn the_nodes_own_looks_do_not_keep_a_small_store_throttling_after_an_outage() {
    let [most, taken, refused] = a_small_store_after_an_outage(4, 0);
    assert!(refused < taken, "{refused} reads were refused and {taken} taken, of {most} that it can take");
}

/// The leader's rounds must get through in time to relieve the others. Even without an outage this store refuses about half of
/// the reads, since the nodes' pings come together. So it is judged by the room that it has left.
#[test]
fn the_nodes_own_looks_do_not_keep_a_tiny_store_throttling_after_an_outage() {
    for [most, taken, refused] in (0..6).map(|step| a_small_store_after_an_outage(2, 700 * step)) {
        assert!(taken < most * 9 / 10, "{refused} reads were refused and {taken} taken, of {most} that it can take");
    }
}

/// A node that is awake tests its links twice a second, and a dozing one every four seconds.
#[test]
fn a_node_without_a_vote_or_work_dozes_on_while_the_bucket_or_the_voters_are_away() {
    play(3, Config { replicas: Some(3), ..calm() }, async |world| {
        let (voters, idle) = (world.machines(), [(); 3].map(|()| world.add_machine()));
        idle.iter().for_each(|it| it.roles.set(tidewrack_cluster::Roles { ledger: false, ..world.config.roles }));
        world.start_all().await;
        wait(25_000).await;
        let (echoes, from) = (Arc::new(AtomicU64::new(0)), idle[0].addr.clone());
        let counter = echoes.clone();
        world.sim.intercept(move |message| {
            counter
                .fetch_add((is(message, Service::Echo) && message.from == from && !message.is_reply).into(), Relaxed);
            Verdict::Pass
        });
        world.bucket.outage(seconds(20)).await;
        assert!(echoes.load(Relaxed) <= 6, "{echoes:?} in an outage");
        wait(15_000).await;
        voters[1..].iter().for_each(|voter| world.sim.pause(&voter.addr));
        echoes.store(0, Relaxed);
        wait(20_000).await;
        assert!(echoes.load(Relaxed) <= 6 * 5, "{echoes:?} without a leader");
        voters[1..].iter().for_each(|voter| world.sim.resume(&voter.addr));
        wait(15_000).await;
    });
}

/// Its round trips are too long for it to lead, and too short for its peers to take it for dead.
#[test]
fn a_node_behind_slow_links_gives_up_its_groups_and_its_work() {
    play_with_cold_segments(3, async |world, victim| {
        let usual = world.load_beside(&victim, seconds(3)).await;
        world.sim.delay_links(&victim.addr, 160);
        wait(5_000).await;
        let appends = world.count_raft_appends_from(&victim);
        let took = world.load_beside(&victim, seconds(8)).await;
        assert!(took <= usual + SLACK, "{took:?}, and {usual:?} before the fault");
        assert_eq!((appends.load(Relaxed), victim.metric("weight")), (0, 0));
        assert!(world.machines().iter().all(|it| it.addr == victim.addr || it.metric("weight") == 16));
        world.sim.heal();
        wait(45_000).await;
        assert_eq!(victim.metric("weight"), 16);
    });
}

#[test]
#[should_panic(expected = "bug 439")]
fn a_node_behind_slow_links_gives_up_its_groups_though_all_are_short_of_cpu() {
    play(3, calm(), async |world| {
        wait(10_000).await;
        let leader = world.leader().await;
        world.machines().iter().for_each(|machine| world.sim.starve(&machine.addr, 15));
        wait(10_000).await;
        world.sim.delay_links(&leader, 160);
        wait(10_000).await;
        assert_ne!(world.leader().await, leader, "bug 439: it still leads");
    });
}

/// Its echoes wait behind its logs until they are given up, while new connections still carry them.
#[test]
fn a_node_behind_a_full_link_gives_up_its_work() {
    play(3, calm(), async |world| {
        wait(10_000).await;
        let victim = world.machines()[0].clone();
        let from = victim.addr.clone();
        world.sim.intercept(move |message| match message.from == from && message.lane == tidewrack_mesh::Lane::Bulk {
            true => Verdict::Hold,
            false => Verdict::Pass,
        });
        wait(4_500).await;
        assert_eq!(Vec::from_iter(world.machines().iter().map(|it| it.metric("weight"))), [0, 16, 16]);
        assert!(victim.ready().is_ok());
        world.sim.intercept(|_| Verdict::Pass);
        wait(50_000).await;
        assert_eq!(victim.metric("weight"), 16);
    });
}

#[test]
fn slow_links_between_all_nodes_move_no_work() {
    play(3, calm(), async |world| {
        world.machines().iter().for_each(|machine| world.sim.delay_links(&machine.addr, 65));
        wait(20_000).await;
        assert!(world.machines().iter().all(|machine| machine.ready().is_ok() && machine.metric("weight") == 16));
        world.sim.heal();
    });
}

/// It is slow for five seconds at a time, which costs no weight. The victims include the root leader.
#[test]
fn a_laggard_keeps_its_weight_but_neither_leads_nor_coordinates() {
    play_with_cold_segments(3, async |world, victim| {
        let dips = async {
            loop {
                for (ticks, millis) in [(5, 5_000), (1, 2_000)] {
                    world.sim.starve(&victim.addr, ticks);
                    wait(millis).await;
                }
            }
        };
        let check = async {
            wait(30_000).await;
            let (calls, slow) = (Arc::new([0, 0].map(AtomicU64::new)), victim.addr.clone());
            let counters = calls.clone();
            world.sim.intercept(move |message| {
                let is_raft = is(message, Service::TeamGroups) || is(message, Service::RootGroup);
                let kinds = [is_raft && message.is_raft_append(), is(message, Service::Coordinate)];
                for (counter, is_one) in counters.iter().zip(kinds) {
                    counter.fetch_add(u64::from(is_one && message.from == slow && !message.is_reply), Relaxed);
                }
                Verdict::Pass
            });
            for _ in 0..20 {
                world.spans_via(&victim).await.unwrap();
            }
            let [appends, passed_on] = calls.each_ref().map(|calls| calls.load(Relaxed));
            assert!(
                (appends, victim.metric("weight")) == (0, 16) && passed_on > 15,
                "{appends}, {passed_on}, {}",
                victim.metric("weight")
            );
        };
        tokio::select! {
            biased;
            () = check => world.sim.starve(&victim.addr, 1),
            () = dips => {}
        }
    });
}
