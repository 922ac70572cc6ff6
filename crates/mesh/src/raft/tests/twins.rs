//! A machine that is replaced under its name while it still runs.

use super::cluster::{Cluster, GROUP, addr, addrs, pass_ms};
use crate::sim::Sim;

/// The machines that both go by the name of the first.
const OLD: usize = 0;
const NEW: usize = 9;

fn point(cluster: &Cluster, callers: impl IntoIterator<Item = usize>, machine: usize) {
    callers.into_iter().for_each(|caller| cluster.sim.resolve(&addr(caller), &addr(OLD), &addr(machine)));
}

/// Starts the new machine, and returns as soon as it votes. The old one learns nothing of that.
async fn replace(cluster: &Cluster, voters: usize) {
    cluster.boot_as(NEW, OLD).await;
    cluster.groups(NEW).node().host(GROUP);
    cluster.sim.pause(&addr(OLD));
    cluster.until("the new machine's vote", || cluster.takes_part(NEW)).await;
    assert_eq!(cluster.groups(NEW).voters(GROUP), Some(addrs(0..voters)));
}

/// Parts the two sides and wakes the old machine. Whatever is acknowledged from then on, every later read must have.
async fn assert_no_split(cluster: &Cluster, old_side: &[usize], new_side: &[usize]) {
    point(cluster, old_side.iter().copied(), OLD);
    point(cluster, new_side.iter().copied(), NEW);
    cluster.sim.heal();
    cluster.sim.partition(&addrs(old_side.iter().copied()), &addrs(new_side.iter().copied()));
    cluster.sim.resume(&addr(OLD));
    let mut acknowledged = vec![1];
    for (number, &node) in (2..).zip([old_side, new_side, old_side].concat().iter()) {
        if let Ok(list) = cluster.list(node).await {
            assert!(acknowledged.iter().all(|it| list.contains(it)), "{node} has {list:?} of {acknowledged:?}");
        }
        acknowledged.extend(cluster.add(node, number).await.is_ok().then_some(number));
    }
    assert!(acknowledged.len() > 1, "the new machine's side is a majority");
    cluster.sim.crash(&addr(OLD));
    point(cluster, old_side.iter().copied(), NEW);
    cluster.sim.heal();
    cluster.settle(old_side.iter().chain(new_side).copied().filter(|&node| node != OLD)).await;
    let list = cluster.list(NEW).await.unwrap();
    assert!(acknowledged.iter().all(|it| list.contains(it)), "{list:?} is left of {acknowledged:?}");
}

async fn found(sim: Sim, voters: usize, leader: usize) -> Cluster {
    let cluster = Cluster::found(sim, voters, voters).await;
    cluster.lead_from(leader).await;
    cluster.add(0, 1).await.unwrap();
    cluster
}

#[test]
fn two_machines_of_one_name_are_not_both_part_of_a_majority() {
    for leader in 0..3 {
        Sim::run(leader as u64, async |sim| {
            let cluster = found(sim, 3, leader).await;
            point(&cluster, [2], NEW);
            replace(&cluster, 3).await;
            assert_no_split(&cluster, &[OLD, 1], &[NEW, 2]).await;
        });
    }
}

#[test]
fn a_voter_that_missed_the_replacement_is_told_before_it_counts() {
    for leader in 0..5 {
        Sim::run(leader as u64, async |sim| {
            let cluster = found(sim.clone(), 5, leader).await;
            sim.partition(&[addr(1)], &addrs([2, 3, 4, NEW]));
            point(&cluster, [3, 4], NEW);
            replace(&cluster, 5).await;
            assert_no_split(&cluster, &[OLD, 1, 2], &[NEW, 3, 4]).await;
        });
    }
}

#[test]
fn a_replacement_is_remembered_when_all_others_restart() {
    Sim::run(1, async |sim| {
        let cluster = found(sim.clone(), 3, 1).await;
        replace(&cluster, 3).await;
        sim.pause(&addr(NEW));
        for node in [1, 2] {
            sim.power_loss(&addr(node));
        }
        // They reach only the old machine, and one of them commits with it.
        sim.resume(&addr(OLD));
        for node in [1, 2] {
            cluster.boot(node).await;
        }
        cluster.settle([OLD, 1, 2]).await;
        sim.partition(&addrs([OLD, 1]), &addrs([NEW, 2]));
        pass_ms(2_000).await;
        cluster.add(1, 2).await.unwrap();
        point(&cluster, [2], NEW);
        sim.resume(&addr(NEW));
        pass_ms(2_000).await;
        assert_eq!(cluster.list(2).await.ok(), None);
    });
}
