//! What a group sends.

use super::cluster::{Cluster, GROUP, pass_ms};
use crate::raft::wire::Request;
use crate::sim::{Sim, Verdict};

#[test]
fn a_command_costs_each_follower_one_call() {
    Sim::run(1, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        let (leader, (calls, made)) = (cluster.leader().await, std::sync::mpsc::channel());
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
