//! Partitions that leave the leader in touch with a majority, but some of its clients not in touch with it.

use std::time::Duration;

use super::cluster::{Cluster, addr, addrs, pass_ms};
use crate::sim::Sim;

/// Has each client add its own number and read it back, and returns how long the slowest took.
async fn serve(cluster: &Cluster, clients: &[usize]) -> Duration {
    let began = cluster.sim.now();
    let one = async |&client: &usize| {
        cluster.add(client, client as u64).await.unwrap();
        assert!(cluster.list(client).await.unwrap().contains(&(client as u64)));
    };
    futures::future::join_all(clients.iter().map(one)).await;
    cluster.sim.now() - began
}

/// Plays a fault on a group that node 0 leads, with a client that is no voter, and prints the times that it returns.
fn play(name: &str, scenario: impl AsyncFn(&Cluster, usize) -> Duration) {
    for voters in [3, 5] {
        let run = |seed| {
            Sim::run(seed, async |sim| {
                let cluster = Cluster::found(sim, voters, voters + 1).await;
                cluster.lead_from(0).await;
                cluster.add(voters, 100).await.unwrap();
                pass_ms(500 + seed % 100).await;
                scenario(&cluster, voters).await
            })
        };
        let mut times: Vec<_> = super::seeds(8).map(run).collect();
        times.sort();
        let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
        println!("{name}, {voters} voters: median {median:?}, worst {worst:?}");
        assert!(worst < Duration::from_millis(1_500));
    }
}

#[test]
fn a_leader_that_nobody_can_call_hands_over() {
    play("no calls in", async |cluster, voters| {
        (1..=voters).for_each(|node| cluster.sim.block_calls(&addr(node), &addr(0)));
        // No voter has calls of its own to make, so they must learn of the trouble from the client.
        let took = serve(cluster, &[voters]).await;
        serve(cluster, &[0, 1]).await;
        let leader = cluster.leader().await;
        let term = cluster.term(leader);
        pass_ms(10_000).await;
        assert_eq!((cluster.leaders(), cluster.term(leader)), (vec![leader], term));
        cluster.sim.heal();
        cluster.settle(0..voters).await;
        took
    });
}

#[test]
fn a_node_that_cannot_reach_the_leader_goes_through_another() {
    play("a dropped link", async |cluster, voters| {
        let term = cluster.term(0);
        cluster.sim.partition(&[addr(0)], &addrs([1, voters]));
        let took = serve(cluster, &[1, voters]).await;
        assert!(serve(cluster, &[1, voters]).await < Duration::from_millis(100));
        assert_eq!((cluster.leaders(), cluster.term(0)), (vec![0], term));
        took
    });
}

#[test]
fn a_leader_that_only_a_minority_cannot_call_stays() {
    play("no calls from a minority", async |cluster, voters| {
        let (term, minority) = (cluster.term(0), Vec::from_iter(1..=voters / 2));
        minority.iter().for_each(|&node| cluster.sim.block_calls(&addr(node), &addr(0)));
        let took = serve(cluster, &minority).await;
        pass_ms(5_000).await;
        assert_eq!((cluster.leaders(), cluster.term(0)), (vec![0], term));
        took
    });
}
