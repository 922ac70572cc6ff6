//! What only larger clusters do.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use tidewrack_index::Order;
use tidewrack_mesh::{Addr, Lane};

use super::{placement::play_placed, *};

const NODES: usize = 140;

async fn listed_as_down(world: &World) -> Vec<String> {
    let status = async || world.any().ask(async |node| node.status().await).await?.ok();
    let nodes = world.until("the status is read", status).await.nodes;
    nodes.into_iter().filter(|node| !node.up).map(|node| node.address).collect()
}

#[test]
fn no_node_takes_everyones_heartbeats_and_only_those_that_fail_are_listed_as_down() {
    play_placed(
        NODES,
        calm(),
        |_, _| (),
        async |world| {
            let taken = Arc::new(Mutex::new(BTreeMap::<Addr, usize>::new()));
            let count = taken.clone();
            world.sim.intercept(move |message| {
                *count.lock().entry(message.to.clone()).or_default() +=
                    usize::from(is(message, Service::Beat) && !message.is_reply);
                Verdict::Pass
            });
            wait(5_000).await;
            let mut busiest: Vec<_> = taken.lock().iter().map(|(node, beats)| (beats / 5, node.clone())).collect();
            busiest.sort();
            let (beats, deputy) = busiest.pop().unwrap();
            assert!((25..50).contains(&beats), "{beats} a second");

            let machines = world.machines();
            let mut failed = vec![deputy.to_string(), machines[NODES - 1].addr.to_string()];
            failed.sort();
            machines
                .iter()
                .filter(|machine| failed.contains(&machine.addr.to_string()))
                .for_each(|machine| world.switch_off(machine));
            for _ in 0..28 {
                wait(250).await;
                assert!(listed_as_down(world).await.iter().all(|node| failed.contains(node)));
            }
            assert_eq!(listed_as_down(world).await, failed);
        },
    );
}

#[test]
fn holders_learn_of_seals_through_their_deputies_and_a_status_report_calls_only_those() {
    play_placed(
        NODES,
        Config { writer_rate: Some(1), ..calm() },
        |_, _| (),
        async |world| {
            for round in 0..8 {
                world.save(TEAM, &Vec::from_iter((1..100).map(|trace| Version::new(trace, 1 + round, 1_000)))).await;
                wait(500).await;
            }
            let (pairs, reports) = (Arc::new(Mutex::new(BTreeSet::new())), world.any());
            let note = pairs.clone();
            wait(3_000).await;
            world.sim.intercept(move |message| {
                let is_poll = is(message, Service::TeamGroups) && message.is_raft_query();
                let (from, to) = (message.from.clone(), message.to.clone());
                note.lock().extend(is_poll.then(|| ("is polled", to.clone(), from.clone())));
                note.lock().extend((is(message, Service::Census) && !message.is_reply).then_some(("counts", from, to)));
                Verdict::Pass
            });
            wait(4_000).await;
            reports.ask(async |node| node.status().await).await.unwrap().unwrap();
            let mut peers = BTreeMap::<_, usize>::new();
            pairs.lock().iter().for_each(|(what, node, _)| *peers.entry((*what, node.clone())).or_default() += 1);
            assert!(peers.values().all(|&count| count < 50), "{peers:?}");
            assert_eq!(pairs.lock().iter().filter(|(what, ..)| *what == "counts").count(), NODES - 1);

            let with_tails = || world.machines().iter().filter(|machine| machine.metric("tail_bytes") > 0).count();
            assert!(with_tails() > 20);
            world.flush().await;
            wait(15_000).await;
            assert_eq!(with_tails(), 0);
        },
    );
}

#[test]
fn a_crowd_of_new_nodes_joins_without_swamping_the_seeds() {
    play_placed(
        5,
        Config { ledger_groups: 32, ..calm() },
        |_, _| (),
        async |world| {
            let (calls, began) = (Arc::new(Mutex::new(BTreeMap::<_, usize>::new())), tokio::time::Instant::now());
            let count = calls.clone();
            world.sim.intercept(move |message| {
                let second = (message.to.clone(), began.elapsed().as_secs());
                *count.lock().entry(second).or_default() += usize::from(!message.is_reply);
                Verdict::Pass
            });
            let crowd: Vec<_> = (0..NODES).map(|_| world.add_machine()).collect();
            crowd.iter().for_each(|machine| world.boot(machine));
            world.until("all are ready", async || crowd.iter().all(|one| one.ready().is_ok()).then_some(())).await;
            let most = calls.lock().values().copied().max().unwrap();
            assert!(most < 3_000, "a node got {most} calls in a second");
        },
    );
}

#[test]
fn pages_of_a_team_with_many_writers_are_exact() {
    let config = Config { writer_rate: Some(1), ..calm() };
    play_placed(
        12,
        config,
        |_, _| (),
        async |world| {
            for id in 1..=60 {
                // Neighbours in time are in different traces, and so mostly with different writers.
                world.save(TEAM, &[Version::new(id % 37 + 1, id, 1_000 * (id * 7 % 61))]).await;
                wait(100).await;
            }
            let asked = Arc::new(Mutex::new(BTreeSet::new()));
            let note = asked.clone();
            world.sim.intercept(move |message| {
                note.lock().extend(is(message, Service::Ask).then(|| message.to.clone()));
                Verdict::Pass
            });
            for (order, by_trace) in
                [Order::Newest, Order::Oldest].into_iter().flat_map(|order| [(order, false), (order, true)])
            {
                for limit in [1, 3, 20] {
                    let question = Question { order, limit, by_trace, count: false, ..Question::everything() };
                    assert_eq!(world.search(TEAM, &world.any(), question).await.unwrap().len(), limit);
                }
            }
            assert!(asked.lock().len() > 8, "the team has too few tails for two steps");
            assert_eq!(world.clients.check(), 0, "every read was judged");
        },
    );
}

/// No merge reaches a worker, so each seal keeps its filter.
#[test]
fn a_page_calls_eight_keepers_however_many_nodes_have_sealed_for_its_team() {
    let config = Config { writer_rate: Some(1), seal_after: seconds(4), ..calm() };
    play_placed(
        24,
        config,
        |at, machine| {
            machine.caches.set(Some(true));
            machine.roles.set(tidewrack_cluster::Roles { ledger: at < 3, compact: at >= 3, ..machine.roles.get() });
        },
        async |world| {
            let asked = Arc::new(Mutex::new(BTreeSet::new()));
            let note = asked.clone();
            world.sim.intercept(move |message| {
                note.lock().extend((is(message, Service::Ask) && !message.is_reply).then(|| message.to.clone()));
                only_if(is(message, Service::Assign), Verdict::Lose)
            });
            for round in 0..12 {
                world.save(TEAM, &Vec::from_iter((1..100).map(|trace| Version::new(trace, 1 + round, 1_000)))).await;
                wait(500).await;
            }
            wait(15_000).await;
            let makers = world.machines().iter().filter(|machine| machine.counter("seals") > 0).count();
            let words = crate::spans::Words::Phrase("absent".into());
            let page = Question { words, limit: 20, count: false, ..Question::everything() };
            // A page begins on its coordinator's last view, which may still have the tails.
            for via in world.machines() {
                world.search(TEAM, &via, page.clone()).await.unwrap();
            }
            let via = world.any();
            let search = async move |node: tidewrack_cluster::Node, caller, work| {
                node.search(&caller, &work, page.request()).await
            };
            asked.lock().clear();
            let reply = world.request((TEAM, &via), tidewrack_engine::Class::Search, search).await.unwrap().unwrap();
            let (called, reads) = (asked.lock().len(), reply.stats.store_requests);
            assert!(makers >= 20 && (4..=8).contains(&called) && reads == 0, "{called} of {makers}; {reads} reads");
        },
    );
}

#[test]
fn nodes_whose_small_echoes_are_as_late_as_the_large_make_few_handshakes() {
    play(5, calm(), async |world| {
        let probes = Arc::new(Mutex::new(0));
        let count = probes.clone();
        world.sim.intercept(move |message| {
            *count.lock() += u64::from(message.lane == Lane::Probe && !message.is_reply);
            if is(message, Service::Echo) && message.is_reply { Verdict::Hold } else { Verdict::Pass }
        });
        wait(30_000).await;
        let each_second = *probes.lock() / (5 * 30);
        assert!(each_second < 2, "each node made {each_second} a second");
        world.sim.intercept(|_| Verdict::Pass);
    });
}
