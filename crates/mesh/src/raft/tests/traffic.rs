//! What a group sends.

use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use super::cluster::{Cluster, GROUP, addr, pass_ms};
use crate::raft::departures::{LONG_TICK_MS, TICK_MS};
use crate::raft::quorum::{OVERDUE, REST};
use crate::raft::wire::{self, Request};
use crate::sim::{Sim, Verdict};

#[test]
fn a_command_costs_each_follower_one_call() {
    Sim::run(1, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        let (leader, (calls, made)) = (cluster.leader().await, channel());
        cluster.intercept(move |seen| {
            if matches!(seen.request, Request::Append(_)) && !seen.is_reply {
                calls.send(()).unwrap();
            }
            Verdict::Pass
        });
        let began = sim.now();
        for number in 0..50 {
            cluster.add(leader, number).await.unwrap();
            pass_ms(20).await;
        }
        let heartbeats = (sim.now() - began).as_millis() as usize / 100 + 1;
        assert!(made.try_iter().count() <= 2 * (50 + heartbeats));
        pass_ms(150).await;
        assert!((0..3).all(|node| cluster.groups(node).local(GROUP).unwrap().numbers.len() == 50));
    });
}

/// Commits 200 commands, a few milliseconds apart. Returns the longest that one took.
async fn commit_steadily(cluster: &Cluster, leader: usize, first: u64) -> Duration {
    let mut longest = Duration::ZERO;
    for number in first..first + 200 {
        let began = cluster.sim.now();
        cluster.add(leader, number).await.unwrap();
        longest = longest.max(cluster.sim.now() - began);
        pass_ms(3).await;
    }
    longest
}

/// A group whose disks are quick, its leader, and the followers that are sent entries from now on, call by call.
async fn watched(sim: &Sim, voters: usize) -> (Cluster, usize, Receiver<usize>) {
    let cluster = Cluster::found(sim.clone(), voters, voters).await;
    (0..voters).for_each(|node| sim.disk(&addr(node)).set_sync_ms(1..2));
    let (leader, (calls, made)) = (cluster.leader().await, channel());
    pass_ms(200).await;
    cluster.intercept(move |seen| {
        if matches!(seen.request, Request::Append(append) if !append.entries.is_empty()) && !seen.is_reply {
            calls.send(seen.to).unwrap();
        }
        Verdict::Pass
    });
    (cluster, leader, made)
}

#[test]
fn only_a_majority_gets_each_command_at_once() {
    for voters in [3, 5] {
        Sim::run(1, async |sim| {
            let (cluster, leader, made) = watched(&sim, voters).await;
            commit_steadily(&cluster, leader, 0).await;
            let (calls, needed) = (made.try_iter().count(), 200 * (voters / 2));
            assert!(calls < needed + needed / 4, "{voters} voters took {calls} calls");
            pass_ms(250).await;
            assert!((0..voters).all(|node| cluster.groups(node).local(GROUP).unwrap().numbers.len() == 200));
        });
    }
}

#[test]
fn a_resting_follower_soon_stands_in_for_a_frozen_one() {
    for seed in 0..10 {
        Sim::run(seed, async |sim| {
            let (cluster, leader, made) = watched(&sim, 3).await;
            let usual = commit_steadily(&cluster, leader, 0).await;
            let called: Vec<_> = made.try_iter().collect();
            let busiest = (0..3).max_by_key(|node| called.iter().rev().take(9).filter(|to| *to == node).count());
            sim.pause(&addr(busiest.unwrap()));
            let longest = commit_steadily(&cluster, leader, 200).await;
            assert!(longest <= 2 * usual + OVERDUE && longest < REST / 3, "{longest:?} against {usual:?}");
        });
    }
}

#[test]
fn commands_that_overlap_leave_together_and_a_lone_caller_does_not_wait() {
    leave_together(false, TICK_MS);
}

#[test]
fn a_thrifty_leader_makes_half_as_many_calls() {
    leave_together(true, LONG_TICK_MS);
}

fn leave_together(is_thrifty: bool, tick: u64) {
    Sim::run(1, async |sim| {
        let (cluster, leader, made) = watched(&sim, 3).await;
        cluster.groups(leader).set_thrifty(is_thrifty);
        let alone = commit_steadily(&cluster, leader, 0).await;
        assert!(alone < Duration::from_millis(TICK_MS), "{alone:?}");
        let (began, _) = (sim.now(), made.try_iter().count());
        let add = async |number: u64| {
            pass_ms(2 * number).await;
            cluster.add(leader, 200 + number).await.unwrap();
        };
        futures::future::join_all((0..500).map(add)).await;
        let (calls, ticks) = (made.try_iter().count() as u64, (sim.now() - began).as_millis() as u64 / tick);
        assert!(calls < ticks + ticks / 2, "{calls} calls in {ticks} ticks");
    });
}

#[test]
fn commands_stand_in_for_heartbeats_and_for_the_rounds_of_patient_reads() {
    Sim::run(1, async |sim| {
        let (cluster, leader, _) = watched(&sim, 5).await;
        let (calls, made) = channel();
        cluster.intercept(move |seen| {
            if matches!(seen.request, Request::Append(append) if append.entries.is_empty()) && !seen.is_reply {
                calls.send(()).unwrap();
            }
            Verdict::Pass
        });
        let add_and_read = async |number: u64| {
            pass_ms(4 * number).await;
            cluster.add(leader, number).await.unwrap();
            let read = cluster.groups(leader).running(GROUP).unwrap().query(&wire::encode(&()).unwrap(), true).await;
            assert!(wire::decode::<Vec<u64>>(&read.unwrap()).unwrap().contains(&number));
        };
        futures::future::join_all((0..500).map(add_and_read)).await;
        let empty = made.try_iter().count();
        assert!(empty < 30, "{empty} calls without entries, where heartbeats alone would be 80");
    });
}

#[test]
fn a_read_asks_only_a_majority_and_soon_replaces_a_frozen_follower() {
    Sim::run(1, async |sim| {
        let (cluster, leader, _) = watched(&sim, 5).await;
        let (calls, made) = channel();
        cluster.intercept(move |seen| {
            if matches!(seen.request, Request::Append(_)) && !seen.is_reply {
                calls.send(seen.to).unwrap();
            }
            Verdict::Pass
        });
        let read_steadily = async || {
            let mut longest = Duration::ZERO;
            for _ in 0..200 {
                let began = sim.now();
                cluster.groups(leader).query(GROUP, ()).await.unwrap();
                longest = longest.max(sim.now() - began);
            }
            longest
        };
        let usual = read_steadily().await;
        let called: Vec<_> = made.try_iter().collect();
        assert!(called.len() < 200 * 5 / 2, "{} calls", called.len());
        sim.pause(&addr(*called.last().unwrap()));
        let longest = read_steadily().await;
        assert!(longest <= 2 * usual + OVERDUE, "{longest:?} against {usual:?}");
    });
}
