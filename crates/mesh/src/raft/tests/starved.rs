//! Voters that are all short of CPU.

use super::cluster::{Cluster, addr, pass_ms};
use crate::sim::Sim;

async fn starved(sim: Sim) -> Cluster {
    let cluster = Cluster::found(sim, 3, 3).await;
    cluster.lead_from(0).await;
    (0..3).for_each(|node| cluster.sim.starve(&addr(node), 20));
    pass_ms(500).await;
    cluster
}

#[test]
fn starved_voters_keep_a_leader_that_is_late_and_replace_one_that_has_stopped() {
    for seed in super::seeds(4) {
        Sim::run(seed, async |sim| {
            let cluster = starved(sim).await;
            let term = cluster.term(0);
            for _ in 0..5 {
                cluster.sim.pause(&addr(0));
                pass_ms(1_500).await;
                assert!((1..3).all(|node| cluster.waiting_for(node).is_empty()));
                cluster.sim.resume(&addr(0));
                pass_ms(500).await;
            }
            assert_eq!([0, 1, 2].map(|node| cluster.term(node)), [term; 3]);
            cluster.sim.pause(&addr(0));
            pass_ms(3_200).await;
            assert!(cluster.leaders().iter().any(|&node| node != 0));
        });
    }
}

#[test]
fn a_starved_leader_answers_queries_though_its_followers_are_late() {
    Sim::run(0, async |sim| {
        let cluster = starved(sim).await;
        cluster.add(0, 1).await.unwrap();
        cluster.sim.delay_links(&addr(0), 200);
        pass_ms(2_000).await;
        assert_eq!(cluster.list(0).await, Ok(vec![1]));
    });
}
