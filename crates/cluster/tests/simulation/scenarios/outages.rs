//! Long outages of the bucket, and the full disks that they lead to.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures::future::join_all;
use tidewrack_cluster::Node;
use tidewrack_engine::Class;

use super::*;
use crate::{
    bucket::{Access, Verb},
    world::SECRET,
};

/// What a simulated disk keeps for the ledger.
const RESERVE: u64 = 512 << 20;
const ROOMY: u64 = 100 << 30;

impl World {
    /// Fails every request to the bucket until the work is done, which must be within `length`, and waits for the rest of that.
    async fn without_the_bucket(&self, length: Duration, work: impl Future<Output = ()>) {
        let work = tokio::time::timeout(length, work);
        tokio::join!(self.bucket.outage(length), work).1.expect("the outage outlasts the work");
    }

    fn leave_free(&self, machines: &[Rc<Machine>], bytes: u64) {
        machines.iter().for_each(|machine| self.sim.disk(&machine.addr).set_free_bytes(bytes));
    }

    /// Counts a service's calls and replies from now on.
    pub(super) fn count_messages(&self, service: Service) -> Arc<AtomicU64> {
        let messages = Arc::new(AtomicU64::new(0));
        let counter = messages.clone();
        self.sim.intercept(move |message| {
            counter.fetch_add(is(message, service).into(), Relaxed);
            Verdict::Pass
        });
        messages
    }

    fn unready(&self) -> Vec<usize> {
        self.machines().iter().enumerate().filter(|(_, machine)| machine.ready().is_err()).map(|(at, _)| at).collect()
    }

    /// Returns how many spans of 4 KiB were saved. The history does not have them.
    async fn write_until_refused(&self) -> u64 {
        let mut saved = 0;
        while self.write_noise(self.clients.fresh_name(), 450).await {
            saved += 1;
            wait(500).await;
        }
        saved
    }

    pub(super) async fn write_noise(&self, id: u64, words: usize) -> bool {
        let words = self.random(|rng| String::from_iter((0..words).map(|_| format!("{:x} ", rng.bits()))));
        let spans = vec![span(id).span_with_name(&Arc::default(), words.as_bytes())];
        let save = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
        self.request((TEAM, &self.any()), Class::Ingest, save).await == Some(Ok(0))
    }

    async fn write_new(&self) -> bool {
        let id = self.clients.fresh_name();
        self.write(TEAM, &self.any(), &[Version::new(2, id, 1 << 40)]).await
    }
}

#[test]
fn refused_writes_leave_no_extents_behind_whatever_keeps_the_majority_away() {
    for cause in ["full disks", "lost records"] {
        play(3, calm(), async |world| {
            world.save(TEAM, &[span(1)]).await;
            let mut sealed = 0;
            let refusals = async {
                wait(11_000).await;
                match cause {
                    "full disks" => world.leave_free(&world.machines(), RESERVE / 2),
                    _ => world.sim.intercept(|message| only_if(is(message, Service::Append), Verdict::Lose)),
                }
                wait(1_000).await;
                let write = async |number: u64| {
                    wait(50 * number).await;
                    assert!(!world.write_new().await);
                };
                join_all((0..400).map(write)).await;
                wait(10_000).await;
                sealed = world.total("seals");
            };
            world.without_the_bucket(seconds(50), refusals).await;
            world.let_everything_pass();
            world.leave_free(&world.machines(), ROOMY);
            world.flush().await;
            assert_eq!(world.total("seals") - sealed, 1, "with {cause}, only the first extent waits for the bucket");
            assert!(
                sealed <= 3 * 2 * 25,
                "with {cause}, {sealed} extents were opened, or over two a second on each writer"
            );
            assert_eq!(world.spans().await, [span(1)]);
        });
    }
}

#[test]
fn writes_go_on_while_extents_pile_up_and_a_node_loses_its_power() {
    play(3, Config { seal_after: seconds(1), ..calm() }, async |world| {
        let writes = async {
            let mut failed = Vec::new();
            for write in 0..150 {
                if write == 142 {
                    failed.push(world.total("failed_jobs"));
                }
                if write == 100 {
                    world.sim.power_loss(&world.machines()[0].addr);
                    wait(3_000).await;
                    world.save(TEAM, &[span(1)]).await;
                    world.start_all().await;
                }
                assert!(world.write_new().await, "write {write}");
                wait(500).await;
            }
            // A seal that fails makes room for another, and offers then come in every round for a few seconds.
            let offers = loop {
                failed.push(world.total("failed_jobs"));
                let offers = world.count_messages(Service::Assign);
                wait(4_000).await;
                let offers = offers.load(Relaxed);
                assert!(offers < 1_500, "{offers} messages offer seals for one free place");
                if world.total("failed_jobs") == failed[failed.len() - 2] {
                    break offers;
                }
            };
            assert!(offers < 600, "{offers} messages offer seals that no node has room for");
            let sealed = world.total("seals");
            world.sim.intercept(|message| only_if(is(message, Service::Append), Verdict::Lose));
            assert!(!world.write_new().await);
            world.sim.intercept(|_| Verdict::Pass);
            wait(3_000).await;
            assert!(world.total("seals") > sealed, "an extent without commits waits behind the backlog");
        };
        world.without_the_bucket(seconds(130), writes).await;
        assert!(world.write_new().await);
        let is_sealed = async || (world.team_statuses().await[0].unsealed_bytes == 0).then_some(());
        world.until_within(seconds(20), "the backlog is sealed", is_sealed).await;
        assert!(world.total("seals") > 60);
        assert_eq!(world.spans().await.len(), 152);
    });
}

#[test]
fn holders_with_less_room_than_the_writer_keep_some_for_other_teams() {
    for roomy in 0..3 {
        play(3, Config { seal_after: seconds(1), ..calm() }, async |world| {
            world.add_team().await;
            world.leave_free(&world.machines(), RESERVE + (200 << 10));
            world.leave_free(&world.machines()[roomy..=roomy], RESERVE + (10 << 20));
            world.bucket.hold(|_, _| true);
            let saved = world.write_until_refused().await;
            assert!((10..34).contains(&saved), "{saved} spans of 4 KiB");
            for _ in 0..30 {
                assert_eq!(world.write_until_refused().await, 0);
                wait(200).await;
            }
            assert!(world.write(1, &world.any(), &[span(1)]).await);
            world.bucket.release();
        });
    }
}

#[test]
fn a_team_at_its_share_of_the_disks_adds_nothing_to_the_journals() {
    play(3, Config { seal_after: seconds(1), ..calm() }, async |world| {
        world.add_team().await;
        world.leave_free(&world.machines(), RESERVE + (100 << 10));
        let runway = || world.machines()[0].metric("write_runway_seconds{limit=\"disk\"}");
        let refusals = async {
            let (began, mut foretold) = (world.sim.now(), None);
            while world.write_new().await {
                wait(200).await;
                let time = (world.sim.now() - began).as_secs();
                foretold = foretold.or((time > 22).then(|| time + runway()));
            }
            let lasted = (world.sim.now() - began).as_secs();
            assert!(foretold.is_some_and(|it| it.abs_diff(lasted) <= 12), "{foretold:?} s foretold, of {lasted}");
            wait(2_000).await;
            // Each gateway finds out for itself.
            for via in world.machines() {
                assert!(!world.write(TEAM, &via, &[span(1)]).await);
            }
            wait(1_000).await;
            let appends = world.count_messages(Service::Append);
            for _ in 0..30 {
                assert!(!world.write_new().await);
                wait(200).await;
            }
            assert_eq!(appends.load(Relaxed), 0);
            assert!(world.write(1, &world.any(), &[span(1)]).await, "another team has room");
        };
        world.without_the_bucket(seconds(100), refusals).await;
        world.save(TEAM, &[span(1)]).await;
    });
}

/// The tails of these extents take several times their share of memory.
#[test]
fn tails_that_wait_for_the_bucket_hold_up_no_write() {
    for refused in [&[Verb::Get, Verb::Put, Verb::List][..], &[Verb::Put]] {
        play(1, calm(), async |world| {
            let node = world.any();
            node.memory.set(128 << 20);
            world.restart_all().await;
            world.bucket.hold(move |verb, _| refused.contains(&verb));
            for id in 1..=60 {
                assert!(world.write_noise(id, 12_000).await, "write {id}");
                wait(100).await;
            }
            world.bucket.release();
            world.flush().await;
            assert!(node.counter("tail_replays") > 0, "every tail fitted in memory");
            assert_eq!(world.team_statuses().await[0].spans, 60);
        });
    }
}

#[test]
fn an_outage_that_fills_the_journals_stops_only_writes_and_only_while_it_lasts() {
    play(3, Config::new(String::new(), Vec::new(), SECRET.into(), 2), async |world| {
        world.leave_free(&world.machines(), RESERVE + (200 << 10));
        let (saved, refused) = (Cell::new(0), Cell::new(0));
        let write = async {
            while refused.get() < 200 {
                let counter = if world.write_new().await { &saved } else { &refused };
                counter.set(counter.get() + 1);
                wait(200).await;
            }
        };
        let read = async {
            while refused.get() < 200 {
                for via in world.machines() {
                    assert!(world.spans_via(&via).await.is_some_and(|spans| spans.len() + 1 >= saved.get()));
                }
                assert_eq!(world.unready(), [0; 0]);
                wait(2_000).await;
            }
        };
        let mut sealed = 0;
        let load = async {
            tokio::join!(write, read);
            wait(5_000).await;
            sealed = world.total("seals");
        };
        world.without_the_bucket(seconds(200), load).await;
        assert!(saved.get() > 50, "{saved:?}");
        wait(20_000).await;
        let waited = world.total("seals") - sealed;
        assert!((1..=25).contains(&waited), "{waited} extents waited for the bucket");
        assert!(world.write_new().await);
        assert_eq!(world.spans().await.len(), saved.get() + 1);
    });
}

#[test]
fn a_full_disk_makes_a_node_unready_unless_most_of_its_peers_share_that() {
    for (nodes, full, unready) in [(3, 1, 1), (3, 2, 2), (3, 3, 0), (5, 2, 2), (5, 4, 0)] {
        play(nodes, calm(), async |world| {
            world.save(TEAM, &[span(1)]).await;
            let machines = world.machines();
            world.leave_free(&machines[..full], RESERVE / 2);
            wait(3_000).await;
            for _ in 0..10 {
                assert_eq!(world.unready(), Vec::from_iter(0..unready), "{full} of {nodes} are full");
                assert!(world.spans_via(&world.any()).await.is_some());
                wait(500).await;
            }
            assert!(machines[..unready].iter().all(|machine| machine.ready().unwrap_err().contains("too full")));
            // Those that are full seal like the others, or they might never get their room back.
            world.flush().await;
            world.leave_free(&machines, ROOMY);
            world.until_within(seconds(2), "all are ready", async || world.unready().is_empty().then_some(())).await;
        });
    }
}

#[test]
fn a_disk_that_hangs_or_fails_is_noticed_without_spans_unless_all_do() {
    for (hangs, broken) in [(true, 1), (false, 1), (true, 3)] {
        play(3, calm(), async |world| {
            for disk in world.machines()[..broken].iter().map(|machine| world.sim.disk(&machine.addr)) {
                if hangs { disk.set_sync_ms(4_000..4_001) } else { disk.fail_syncs(u32::MAX) }
            }
            wait(5_000).await;
            for _ in 0..30 {
                let sick = Vec::from_iter(world.machines().iter().map(|machine| machine.metric("sick")));
                assert_eq!(sick, [u64::from(broken == 1), 0, 0]);
                wait(500).await;
            }
            for disk in world.machines().iter().map(|machine| world.sim.disk(&machine.addr)) {
                disk.set_sync_ms(1..4);
                disk.fail_syncs(0);
            }
            world.start_all().await;
        });
    }
}

/// Fails if one of these is unready at any time until the work is done.
async fn stay_ready(machines: &[Rc<Machine>], work: impl Future<Output = ()>) {
    let watch = async {
        loop {
            machines.iter().for_each(|machine| assert_eq!(machine.ready(), Ok(()), "{}", machine.addr));
            wait(10).await;
        }
    };
    tokio::select! { biased; () = work => {}, () = watch => {} }
}

#[test]
fn nodes_stay_ready_while_they_cannot_take_over_the_votes_of_a_dead_one() {
    play(3, Config { replace_after: seconds(5), ..calm() }, async |world| {
        world.add_machine();
        world.start_all().await;
        wait(30_000).await;
        let machines = world.machines();
        let without_one = async {
            world.sim.crash(&machines[0].addr);
            // Its groups elect other leaders.
            wait(3_000).await;
            stay_ready(&machines[1..], wait(27_000)).await;
        };
        world.without_the_bucket(seconds(31), without_one).await;
    });
}

#[test]
fn a_stopping_node_hands_over_and_tells_the_roster_while_its_seals_wait_for_the_bucket() {
    play(3, calm(), async |world| {
        let leader = world.leader().await;
        let (stopping, others): (Vec<_>, Vec<_>) = world.machines().into_iter().partition(|it| it.addr == leader);
        let mut team = TEAM;
        while stopping[0].metric("tail_bytes") == 0 {
            world.save(team, &[span(1)]).await;
            world.add_team().await;
            team += 1;
        }
        world.bucket.hold(|_, _| true);
        let has_left = async || {
            let status = others[0].ask(async |node| node.status().await).await?.ok()?;
            (status.nodes.iter().any(|node| node.sick) && world.leader().await != leader).then_some(())
        };
        let stop = stopping[0].ask(async |node| node.shutdown().await);
        tokio::join!(stop, world.until_within(seconds(3), "the others have its duties", has_left));
        world.bucket.release();
    });
}

#[test]
fn four_nodes_stay_ready_while_a_fifth_joins() {
    play(3, calm(), async |world| {
        world.add_machine();
        world.start_all().await;
        let four = world.machines();
        world.add_machine();
        stay_ready(&four, world.start_all()).await;
    });
}

#[test]
fn a_node_with_an_empty_disk_waits_for_the_bucket() {
    play(3, calm(), async |world| {
        let new = world.add_machine();
        world.without_the_bucket(seconds(100), async { world.boot(&new) }).await;
        world.until("the new node is ready", async || new.ready().ok()).await;
    });
}

#[test]
fn a_flush_is_refused_in_time_by_a_bucket_that_takes_no_writes() {
    for access in [Access::ReadOnly, Access::WritesFail] {
        play(3, calm(), async |world| {
            world.save(TEAM, &[span(1)]).await;
            world.machines().iter().for_each(|machine| world.bucket.set_access(&machine.addr, access));
            let via = world.any();
            let flushed = tokio::time::timeout(seconds(5), via.ask(async |node| node.flush().await)).await;
            assert!(matches!(&flushed, Ok(Some(Err(error))) if error.to_string().contains("no writes")), "{flushed:?}");
        });
    }
}

/// Teams fill their allowances one after another. The first node's share of the ledger is 85,792 spans.
#[test]
fn a_backlog_is_bounded_by_the_smallest_voter_however_many_groups_there_are() {
    const SHARE: u64 = 85_792;
    let config = Config { ledger_groups: 24, ..Config::new(String::new(), Vec::new(), SECRET.into(), 2) };
    play(3, config, async |world| {
        world.machines().iter().zip([128 << 20, 1 << 30, 1 << 30]).for_each(|(it, bytes)| it.memory.set(bytes));
        world.restart_all().await;
        while world.clients.teams() < 41 {
            world.add_team().await;
        }
        world.bucket.hold(|verb, _| verb == Verb::Put);
        let (via, mut held) = (&world.machines()[1], 0);
        for team in 1..41 {
            loop {
                let spans = Vec::from_iter((held..held + 1_000).map(|id| span(id + 1).span(&Arc::default())));
                let save = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
                if world.request((team, via), Class::Ingest, save).await != Some(Ok(0)) {
                    break;
                }
                held += 1_000;
                assert!(held <= 3 * SHARE, "team {team} took the backlog to {held}");
                wait(200).await;
            }
            assert!(held >= SHARE, "a team that is alone has the whole share, but got {held}");
        }
        assert!(world.write_new().await, "a bystander has room");
        let charged = world.machines()[0].metric("budget_used{budget=\"ledger_bytes\"}");
        assert!((1..64 << 20).contains(&charged), "the ledger is charged {charged} bytes");
        world.bucket.release();
    });
}

#[test]
fn idle_teams_leave_a_quiet_team_its_room_beside_a_full_backlog() {
    quiet_teams_have_room_beside_a_full_backlog(24);
}

#[test]
fn idle_teams_leave_a_quiet_team_its_room_in_the_group_of_the_busy_ones() {
    quiet_teams_have_room_beside_a_full_backlog(1);
}

fn quiet_teams_have_room_beside_a_full_backlog(ledger_groups: u32) {
    let config = Config { ledger_groups, ..Config::new(String::new(), Vec::new(), SECRET.into(), 2) };
    play(3, config, async |world| {
        world.machines().iter().zip([128 << 20, 1 << 30, 1 << 30]).for_each(|(it, bytes)| it.memory.set(bytes));
        world.restart_all().await;
        while world.clients.teams() < 400 {
            world.add_team().await;
        }
        world.bucket.hold(|verb, _| verb == Verb::Put);
        let via = &world.machines()[1];
        let fill = async |team, batch: u64, most: u64| {
            let mut held = 0;
            while held < most {
                let spans = Vec::from_iter((held..held + batch).map(|id| span(id + 1).span(&Arc::default())));
                let save = async |node: Node, caller, work| node.ingest(&caller, &work, spans).await;
                if world.request((team, via), Class::Ingest, save).await != Some(Ok(0)) {
                    break;
                }
                held += batch;
                wait(200).await;
            }
            held
        };
        let (mut held, mut team) = (0, 1);
        // That is two shares of the smallest voter, and an equal part of one is 214.
        while held < 171_584 {
            held += fill(team, 1_000, 171_584 - held).await;
            team += 1;
        }
        wait(3_000).await;
        let mut served = 0;
        for quiet in team..team + 8 {
            served += usize::from(fill(quiet, 100, 600).await == 600);
        }
        assert!(served == 8, "{served} of 8 quiet teams had room");
        world.bucket.release();
    });
}
