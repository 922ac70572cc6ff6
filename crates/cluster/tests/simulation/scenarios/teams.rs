//! A deleted team's keys stop at once, its data leaves, its number stays taken and its name is free.

use std::sync::atomic::Ordering::Relaxed;

use futures::{FutureExt, future::select_all};
use tidewrack_cluster::{Error, Node, Scope, SearchRequest};
use tidewrack_index::Order;
use tokio::time::timeout;

use super::*;
use crate::{
    faults::{self, Nemesis},
    history::History,
    random::{examine, flush_now},
    visitors::{Visitor, delete_team},
    workload,
};

fn number(key: &str) -> u32 {
    key.split('_').nth(1).unwrap().parse().unwrap()
}

/// Makes the team `doomed`, and returns its key.
async fn create(world: &World) -> String {
    world.admin("a team is created", async |node| node.create_team("doomed").await).await.api_key
}

async fn delete(world: &World) {
    delete_team(world, "doomed").await;
}

/// Sends one span with a key that the history check does not follow.
async fn send(via: &Machine, key: &str, id: u64) -> Option<tidewrack_cluster::Result<()>> {
    Visitor { name: String::new(), key: key.into() }.send(via, span(id)).await
}

#[test]
fn a_team_that_is_deleted_amid_writes_and_crashes_leaves_nothing() {
    crate::show_logs();
    for seed in 0..4 {
        Sim::run_with_tick(seed, 5, async |sim| {
            let world = World::serving(&sim, 3, busy_config()).await;
            let (key, nemesis) = (create(&world).await, Nemesis::new(&world));
            let write = async {
                for id in 1.. {
                    wait(100).await;
                    if let Some(Err(Error::Unauthorized(_))) = send(&world.any(), &key, id).await {
                        break;
                    }
                }
            };
            let deletion = async {
                wait(5_000 + 700 * seed).await;
                delete(&world).await;
                assert!(!matches!(send(&world.any(), &key, 1).await, Some(Ok(()))));
                world.machines().iter().for_each(|machine| sim.power_loss(&machine.addr));
            };
            let chaos = nemesis.run(&faults::CRASHES, 2_000, seconds(12)).then(|()| world.start_all());
            let clients = async { tokio::join!(write, deletion.then(|()| world.start_all())) };
            tokio::join!(chaos, clients, workload::run(&world, seconds(12)));
            world.start_all().await;
            for machine in world.machines() {
                assert!(world.is_shut_out(&key, &machine).await);
            }
            assert_eq!(world.team_statuses().await.len(), 1);
            // The bucket and the journals must hold the other team's data and nothing else.
            examine(&world, true).await;
        });
    }
}

#[test]
fn the_last_team_of_a_group_takes_its_objects_and_those_of_its_jobs_with_it() {
    play(3, calm(), async |world| {
        world.seal_each(1..=3).await;
        world.save(TEAM, &[span(4)]).await;
        world.hold_the_merge_after_one_seal().await;
        world.save(TEAM, &[span(5)]).await;
        let name = world.team_statuses().await.remove(0).name;
        world.any().ask(async move |node| node.delete_team(&name).await).await.unwrap().unwrap();
        for machine in world.machines() {
            assert!(matches!(send(&machine, &world.clients.key(TEAM), 6).await, Some(Err(Error::Unauthorized(_)))));
            assert!(world.is_shut_out(&world.clients.key(TEAM), &machine).await);
        }
        world.bucket.release();
        wait(45_000).await;
        assert_eq!(world.bucket.data().await, []);
        assert!(
            world.machines().iter().all(|machine| machine.metric("tail_bytes") + machine.metric("journal_bytes") == 0)
        );
        let failed = world.total("failed_jobs");
        wait(30_000).await;
        assert_eq!(world.total("failed_jobs"), failed, "nobody keeps trying");
    });
}

#[test]
fn a_deleted_teams_name_starts_afresh_under_a_new_number_even_after_a_restore() {
    play(3, calm(), async |world| {
        let first = create(world).await;
        world.until("a span is saved", async || send(&world.any(), &first, 1).await?.ok()).await;
        delete(world).await;
        let second = create(world).await;
        assert!(number(&second) > number(&first));
        world.clients.adopt(second.clone(), History::default());
        assert_eq!(world.audit(1).await, []);
        delete(world).await;

        let restored = world.restore("restored", flush_now(world).await.1, false).await;
        assert_eq!(restored.team_statuses().await.len(), 1);
        assert!(restored.is_shut_out(&second, &restored.any()).await);
        assert!(number(&create(&restored).await) > number(&second));
    });
}

#[test]
fn ingested_bytes_count_each_request_once_and_outlast_the_data() {
    play(3, calm(), async |world| {
        world.save(TEAM, &[span(1), span(2)]).await;
        let saved = world.team_statuses().await.remove(0);
        assert!(saved.ingested_bytes > 0 && saved.ingested_bytes == saved.unsealed_bytes);
        assert!(world.delete(TEAM, &world.any(), span(1).key.trace).await);
        let restored = world.restore("restored", flush_now(world).await.1, false).await;
        assert_eq!(restored.team_statuses().await[0].ingested_bytes, saved.ingested_bytes);
    });
}

#[test]
fn the_gauges_count_the_nodes_that_are_up() {
    play(3, calm(), async |world| {
        let machines = world.machines();
        let counts = || (machines[0].metric("nodes_up"), machines[0].metric("nodes"));
        assert_eq!(counts(), (3, 3));
        world.sim.power_loss(&machines[1].addr);
        world.until("one is missed", async || (counts() == (2, 3)).then_some(())).await;
    });
}

#[test]
fn searches_that_wait_across_teams_share_their_queries_and_hear_of_a_new_team() {
    play(3, calm(), async |world| {
        let make = async |node: Node| node.create_across_key("all", None, seconds(3_600), None).await;
        let (key, machines) = (world.admin("a key is made", make).await.1, world.machines());
        let search = async move |node: Node| {
            let caller = node.authenticate(&key, Scope::Read).await?;
            let work = node.admit_read(&caller, false).await?;
            let teams = node.covered(&caller, &work, None).await?;
            let (reply, _) = node.search_across(&teams, &work, Question::everything().request()).await?;
            Ok::<_, Error>((caller, reply.snapshot))
        };
        let (caller, snapshot) = machines[0].ask(search).await.unwrap().unwrap();
        let follow = |number: usize| {
            let snapshot = snapshot.clone();
            machines[number % 3].ask(async move |node| node.changed_since(&caller, &snapshot).await)
        };
        let mut costs = Vec::new();
        for followers in [3, 300] {
            let messages = world.count_messages(Service::TeamGroups);
            assert!(timeout(seconds(5), select_all((0..followers).map(follow).map(Box::pin))).await.is_err());
            costs.push(messages.load(Relaxed));
        }
        assert!(costs[1] < 2 * costs[0], "{costs:?}");
        let key = create(world).await;
        world.until("a span is saved", async || send(&world.any(), &key, 1).await?.ok()).await;
        assert_eq!(timeout(seconds(2), follow(0)).await, Ok(Some(Ok(()))));
    });
}

#[test]
fn a_page_across_teams_reads_few_teams_that_cannot_enter_it_and_later_pages_reach_them() {
    play(3, calm(), async |world| {
        let mut starts = Vec::new();
        for team in 0..25 {
            let make = move |node: Node| async move { node.create_team(&format!("team{team}")).await };
            let key = world.admin("a team is created", make).await.api_key;
            // Each has its own times, and the first five are the largest.
            for id in (1..=20 + u64::from(team < 5)).map(|at| (team * 7 + 2) % 25 * 100 + at) {
                world.until("a span is saved", async || send(&world.any(), &key, id).await?.ok()).await;
                starts.push(span(id).key.start);
            }
        }
        world.flush().await;
        let make = async |node: Node| node.create_across_key("all", None, seconds(3_600), None).await;
        let key = world.admin("a key is made", make).await.1;
        starts.sort_unstable();
        for order in [Order::Oldest, Order::Newest] {
            let mut cursor = None;
            for (number, expected) in starts.chunks(20).take(12).enumerate() {
                let request =
                    SearchRequest { order, limit: 20, count: false, cursor, ..Question::everything().request() };
                let key = key.clone();
                let search = async move |node: Node| {
                    let caller = node.authenticate(&key, Scope::Read).await?;
                    let work = node.admit_read(&caller, false).await?;
                    node.search_across(&node.covered(&caller, &work, None).await?, &work, request).await
                };
                let (reply, _) = world.any().ask(search).await.unwrap().unwrap();
                assert_eq!(Vec::from_iter(reply.hits.iter().map(|(hit, _)| hit.key.start)), expected);
                assert!(number > 0 || reply.segments_read <= 8, "{} of 25 teams", reply.segments_read);
                cursor = reply.next_cursor;
            }
            starts.reverse();
        }
    });
}
