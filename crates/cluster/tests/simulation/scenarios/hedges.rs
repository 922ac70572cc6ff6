//! A node that stops answering costs a search a hedge, and hedges don't feed a slowness that all nodes share.

use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewrack_cluster::{Error, Node, Scope};
use tidewrack_engine::{Class, Work};
use tidewrack_index::Filter;
use tidewrack_mesh::Addr;
use tokio::time::Instant;

use super::*;
use crate::spans::Words;

const HEDGES: &str = "search_hedges";
/// The simulated network calls a peer quiet after 200 ms, and fails its calls after 400. The rest is for the messages.
const HEDGE: Duration = Duration::from_millis(200);
const MESSAGES: Duration = Duration::from_millis(150);

impl World {
    /// How long an answer takes.
    async fn time(&self, via: &Machine, count: bool) -> Duration {
        let began = Instant::now();
        self.search(TEAM, via, Question { limit: 20, count, ..Question::everything() }).await.unwrap();
        began.elapsed()
    }

    pub(super) async fn leader(&self) -> Addr {
        let leader = Arc::new(Mutex::new(None));
        let seen = leader.clone();
        self.sim.intercept(move |message| {
            if is(message, Service::TeamGroups) && message.is_raft_append() {
                *seen.lock() = Some(message.from.clone());
            }
            Verdict::Pass
        });
        self.until("a leader is heard", async || leader.lock().clone()).await
    }
}

/// Of eight nodes, two are only gateways for the team. Their searches may meet the victim twice: as their coordinator, and
/// then as the writer of the tail.
#[test]
fn a_frozen_coordinator_or_writer_costs_pages_and_counts_a_hedge_each() {
    let outcomes = (0..8).map(|victim| {
        play(5, calm(), async |world| {
            (0..3).for_each(|_| drop(world.add_machine()));
            world.start_all().await;
            wait(5_000).await;
            world.save(TEAM, &[span(1), span(2)]).await;
            wait(500).await;
            let mut others = world.machines();
            let victim = others.remove(victim);
            if world.leader().await == victim.addr {
                return (Duration::ZERO, 0);
            }
            world.sim.pause(&victim.addr);
            let searches = others.iter().flat_map(|via| (0..12).map(|number| world.time(via, number % 2 == 0)));
            let slowest = join_all(searches).await.into_iter().max().unwrap();
            world.sim.resume(&victim.addr);
            (slowest, world.total(HEDGES))
        })
    });
    let mut outcomes = Vec::from_iter(outcomes);
    outcomes.sort();
    let (writer, others) = outcomes.split_last().unwrap();
    assert!(writer.0 < 2 * HEDGE + MESSAGES && writer.1 > 0, "{outcomes:?}");
    assert!(
        others.iter().all(|other| other.0 < HEDGE + MESSAGES) && others.iter().any(|other| other.1 > 0),
        "{outcomes:?}"
    );
}

#[test]
fn a_burst_gives_a_large_tail_a_standby_in_another_zone_which_catches_up_when_its_writer_freezes() {
    let place = |at: usize, machine: &Machine| drop(machine.zone.replace(usize::from(at == 4).to_string()));
    placement::play_placed(5, calm(), place, async |world| {
        let with_tails = || Vec::from_iter(world.machines().into_iter().filter(|it| it.metric("tail_bytes") > 1 << 20));
        for id in 0..12 {
            assert!(world.write_noise(100 + id, 20_000).await);
        }
        let filter = Filter { start: span(1 << 20).key.start, ..Filter::default() };
        let newest = || Question { limit: 20, filter: filter.clone(), ..Question::everything() };
        let burst = async |searches| {
            let via = world.any();
            world.save(TEAM, &[span((1 << 20) + 2 * searches)]).await;
            join_all((0..searches).map(|_| world.search(TEAM, &via, newest()))).await;
            world.save(TEAM, &[span((1 << 20) + 2 * searches + 1)]).await;
            wait(500).await;
        };
        burst(1).await;
        let [writer] = &with_tails()[..] else { panic!("one search has earned a standby") };
        burst(2).await;
        let mut standbys = with_tails();
        standbys.retain(|machine| machine.addr != writer.addr);
        assert!(matches!(&standbys[..], [standby] if standby.zone != writer.zone));

        world.sim.pause(&writer.addr);
        let hits = world.until("a search is answered", async || world.search(TEAM, &standbys[0], newest()).await).await;
        assert_eq!((hits.iter().filter(|hit| !Version::is_marker(&hit.key)).count(), with_tails().len()), (4, 2));
    });
}

#[test]
fn a_page_and_its_snippets_do_not_wait_for_a_writer_that_is_late_and_answers_pings() {
    play(3, calm(), async |world| {
        world.save(TEAM, &[span(1), span(2)]).await;
        let (writer, others): (Vec<_>, Vec<_>) =
            world.machines().into_iter().partition(|it| it.metric("tail_bytes") > 0);
        let late = writer[0].addr.clone();
        world.sim.intercept(move |message| only_if(message.to == late && is(message, Service::Ask), Verdict::Hold));
        let (began, words) = (Instant::now(), Words::Phrase("id2".into()));
        let page = Question { words, limit: 20, count: false, snippets: true, ..Question::everything() };
        assert_eq!(world.search(TEAM, &others[0], page).await, Some(vec![span(2)]));
        assert!(began.elapsed() < HEDGE + MESSAGES, "{:?}", began.elapsed());
    });
}

/// The simulated network takes no node for quiet whose messages are only held.
#[test]
fn a_coordinator_that_lags_is_hedged_long_before_it_is_late() {
    play(5, calm(), async |world| {
        (0..3).for_each(|_| drop(world.add_machine()));
        world.start_all().await;
        wait(5_000).await;
        world.save(TEAM, &[span(1), span(2)]).await;
        let mut hedges = 0;
        for via in world.machines() {
            world.time(&via, false).await;
            let (slow, before) = (Mutex::new(None), via.counter(HEDGES));
            world.sim.intercept(move |message| {
                let mut slow = slow.lock();
                if is(message, Service::Coordinate) {
                    slow.get_or_insert((message.from.clone(), message.to.clone()));
                }
                only_if(*slow == Some((message.from.clone(), message.to.clone())), Verdict::Hold)
            });
            let took = world.time(&via, false).await;
            world.let_everything_pass();
            assert!(took < HEDGE, "{took:?}");
            hedges += via.counter(HEDGES) - before;
        }
        assert_eq!(hedges, 2, "two of the nodes are only gateways");
    });
}

/// Its answers come 250 ms late. The first page earns no standby, and the next two do.
#[test]
fn a_late_writers_large_tail_is_asked_of_its_standby_and_never_rebuilt_for_a_page() {
    play(3, calm(), async |world| {
        for id in 0..12 {
            assert!(world.write_noise(100 + id, 20_000).await);
        }
        world.save(TEAM, &[span(1 << 20)]).await;
        let with_tails = || Vec::from_iter(world.machines().into_iter().filter(|it| it.metric("tail_bytes") > 0));
        let late = with_tails()[0].addr.clone();
        let via = world.machines().into_iter().find(|machine| machine.addr != late).unwrap();
        let filter = Filter { start: span(1 << 20).key.start, ..Filter::default() };
        let page = async || {
            let question = Question { limit: 20, count: false, filter: filter.clone(), ..Question::everything() };
            assert!(world.search(TEAM, &via, question).await.unwrap().contains(&span(1 << 20)));
        };
        let waits_for_writer = async || {
            let late = late.clone();
            world.sim.intercept(move |message| only_if(message.to == late && is(message, Service::Ask), Verdict::Hold));
            let mut page = std::pin::pin!(page());
            let waits = tokio::time::timeout(Duration::from_millis(250), &mut page).await.is_err();
            world.let_everything_pass();
            if waits {
                page.await;
            }
            waits
        };
        assert!(waits_for_writer().await);
        assert_eq!((with_tails().len(), world.total("tail_replays")), (1, 0));

        page().await;
        world.save(TEAM, &[span((1 << 20) + 1)]).await;
        world.save(TEAM, &[span((1 << 20) + 2)]).await;
        wait(500).await;
        assert_eq!((with_tails().len(), waits_for_writer().await), (2, false));
    });
}

/// A team's limit is charged what its searches are.
#[test]
#[should_panic(expected = "bug 390")]
fn a_search_is_charged_for_the_calls_that_it_has_abandoned() {
    play(3, Config { segment_max_spans: 1, ..calm() }, async |world| {
        world.save(TEAM, &Vec::from_iter((1..=30).map(span))).await;
        world.flush().await;
        let (via, late) = (world.machines()[0].clone(), world.machines()[1].addr.clone());
        let spent = async || -> Duration {
            let meters = async |node: Node| node.engine().meters().read();
            let each = join_all(world.machines().iter().map(|machine| machine.ask(meters))).await;
            each.into_iter().flatten().flatten().map(|(_, demand)| demand.cpu).sum()
        };
        let uncharged = async || {
            let search = async move |node: Node, caller, work: Work| {
                node.search(&caller, &work, Question::everything().request()).await?;
                Ok(work.total().cpu)
            };
            let before = spent().await;
            let charged = world.request((TEAM, &via), Class::Search, search).await.unwrap().unwrap();
            (spent().await - before).saturating_sub(charged)
        };
        assert_eq!(uncharged().await, Duration::ZERO);
        world.sim.intercept(move |message| {
            only_if(message.to == late && message.is_reply && is(message, Service::Ask), Verdict::Lose)
        });
        let uncharged = uncharged().await;
        world.let_everything_pass();
        assert!(uncharged.is_zero(), "bug 390: {uncharged:?} were charged to nobody");
    });
}

/// Only the gateway's queries are held. A key that has been revoked since the coordinators' views still reads nothing.
#[test]
fn a_gateway_that_has_not_seen_a_key_does_not_wait_for_the_leader() {
    play(5, calm(), async |world| {
        (0..3).for_each(|_| drop(world.add_machine()));
        world.start_all().await;
        wait(5_000).await;
        let team = &world.team_statuses().await.remove(0).name;
        let create = |node: Node| {
            let team = team.clone();
            async move { node.create_key(&team, Scope::Read).await }
        };
        let keys = [world.admin("a key is made", create).await, world.admin("a key is made", create).await];
        join_all(world.machines().iter().map(|via| world.time(via, false))).await;
        let revoke = |node: Node| {
            let (team, id) = (team.clone(), keys[1].id.clone());
            async move { node.revoke_key(&team, &id).await }
        };
        world.admin("a key is revoked", revoke).await;
        for via in world.machines() {
            let (gateway, key) = (via.addr.clone(), keys[0].api_key.clone());
            world.sim.intercept(move |message| {
                let is_query = is(message, Service::TeamGroups) && message.is_raft_query();
                only_if(is_query && message.from == gateway && !message.is_reply, Verdict::Hold)
            });
            let known = via.ask(async move |node| node.authenticate(&key, Scope::Read).await.is_ok()).await;
            world.let_everything_pass();
            assert_eq!(known, Some(true));
        }
        for via in world.machines() {
            let key = keys[1].api_key.clone();
            let search = async move |node: Node| {
                let caller = node.authenticate(&key, Scope::Read).await?;
                let work = node.admit_read(&caller, false).await?;
                node.search(&caller, &work, Question::everything().request()).await.map(drop)
            };
            assert!(matches!(via.ask(search).await, Some(Err(Error::Unauthorized(_)))));
        }
    });
}

/// Every call takes longer than a keeper or a writer is waited for.
#[test]
fn a_network_that_is_slow_for_all_soon_causes_no_hedges() {
    play(3, calm(), async |world| {
        world.save(TEAM, &[span(1), span(2)]).await;
        world.machines().iter().for_each(|machine| world.sim.delay_links(&machine.addr, 20));
        let mut hedges = Vec::new();
        for _ in 0..20 {
            join_all(world.machines().iter().map(|via| world.time(via, false))).await;
            hedges.push(world.total(HEDGES));
        }
        world.sim.heal();
        assert_eq!(hedges[19], hedges[9], "{hedges:?}");
    });
}

#[test]
fn a_barrier_goes_round_a_link_that_is_cut() {
    play(3, calm(), async |world| {
        let leader = world.leader().await;
        let via = world.machines().into_iter().find(|machine| machine.addr != leader).unwrap();
        world.time(&via, false).await;
        world.sim.block_calls(&via.addr, &leader);
        let took = world.time(&via, false).await;
        assert!(took < HEDGE + MESSAGES, "{took:?}");
    });
}

#[test]
fn a_store_that_is_slow_for_all_soon_causes_no_hedges() {
    play(3, Config { segment_max_spans: 1, ..calm() }, async |world| {
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        world.save(TEAM, &[1, 2, 3, 4, 5, 6].map(span)).await;
        world.flush().await;
        world.bucket.set_weather(300..350, 0.0);
        let (via, mut hedges) = (world.any(), Vec::new());
        for _ in 0..20 {
            world.time(&via, false).await;
            hedges.push(world.total(HEDGES));
        }
        assert!(hedges[0] > 0 && hedges[19] == hedges[9], "{hedges:?}");
    });
}

#[test]
fn a_quiet_node_is_waited_for_while_all_calls_are_slow() {
    play(3, Config { segment_max_spans: 1, ..calm() }, async |world| {
        world.machines().iter().for_each(|machine| machine.caches.set(Some(false)));
        world.restart_all().await;
        world.save(TEAM, &Vec::from_iter((1..=20).map(span))).await;
        world.flush().await;
        let leader = world.leader().await;
        let (via, others): (Vec<_>, Vec<_>) = world.machines().into_iter().partition(|machine| machine.addr == leader);
        let hedges_beside = async |victim: &Machine| {
            let before = via[0].counter(HEDGES);
            world.sim.block_calls(&leader, &victim.addr);
            world.time(&via[0], false).await;
            world.sim.heal();
            wait(1_000).await;
            via[0].counter(HEDGES) - before
        };
        assert!(hedges_beside(&others[0]).await > 0);
        world.bucket.set_weather(600..620, 0.0);
        for _ in 0..10 {
            world.time(&via[0], false).await;
        }
        assert_eq!(hedges_beside(&others[0]).await, 0);

        // One that answers pings, and is far later than even these, is not.
        let (late, before) = (others[0].addr.clone(), via[0].counter(HEDGES));
        world.sim.intercept(move |message| only_if(message.to == late && is(message, Service::Ask), Verdict::Hold));
        world.time(&via[0], false).await;
        assert!(via[0].counter(HEDGES) > before);
    });
}
