//! Each guard of recovery, against the race that needs it.

use std::time::Duration;

use super::cluster::{Cluster, GROUP, List, OVERRIDDEN, Seen, addr, addrs, pass_ms};
use crate::raft::wire::Request;
use crate::sim::{Sim, Verdict};

fn lose_if(lose: bool) -> Verdict {
    if lose { Verdict::Lose } else { Verdict::Pass }
}

fn between(seen: &Seen, node: usize, others: &[usize]) -> bool {
    (seen.from == node && others.contains(&seen.to)) || (seen.to == node && others.contains(&seen.from))
}

#[test]
fn a_restart_disturbs_nobody_whatever_its_disk() {
    for (voters, disk) in [3, 5].into_iter().flat_map(|voters| ["intact", "old", "empty"].map(|disk| (voters, disk))) {
        Sim::run(1, async |sim| {
            let cluster = Cluster::found(sim.clone(), voters, voters).await;
            cluster.lead_from(0).await;
            let (image, term) = (sim.disk(&addr(1)).image(), cluster.term(0));
            cluster.add_all(0, 0..200).await;
            match disk {
                "old" => sim.disk(&addr(1)).roll_back(&image),
                "empty" => sim.disk(&addr(1)).wipe(),
                _ => {}
            }
            let began = sim.now();
            cluster.boot(1).await;
            cluster.settle([1]).await;
            println!("{voters} voters, {disk} disk: caught up after {:?}", sim.now() - began);
            assert_eq!(cluster.groups(1).local(GROUP).unwrap().numbers.len(), 200);
            pass_ms(2000).await;
            assert_eq!((cluster.leader().await, cluster.term(0)), (0, term));
        });
    }
}

/// The trap itself: only nodes 0 and 1 hold a number, and node 1 forgets it while node 0 is away.
#[test]
fn an_old_disk_waits_for_the_member_that_remembers() {
    Sim::run(2, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        cluster.lead_from(0).await;
        let image = sim.disk(&addr(1)).image();
        cluster.isolate(2);
        cluster.add(0, 1).await.unwrap();
        sim.power_loss(&addr(0));
        sim.disk(&addr(1)).roll_back(&image);
        cluster.intercept(|seen| lose_if(seen.from == 0));
        sim.heal();
        cluster.boot(1).await;
        pass_ms(20_000).await;
        assert!(cluster.list(2).await.is_err());
        assert_eq!(cluster.waiting_for(1), "ledger group 7: of its 3 voters, there is no answer from n0");
        cluster.intercept(|_| Verdict::Pass);
        cluster.boot(0).await;
        assert_eq!(cluster.list(2).await, Ok(vec![1]));
    });
}

#[test]
fn a_member_copies_the_best_log_before_it_votes() {
    Sim::run(3, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        cluster.lead_from(0).await;
        let image = sim.disk(&addr(1)).image();
        cluster.intercept(|seen| lose_if(seen.to == 2));
        cluster.add(0, 1).await.unwrap();
        sim.disk(&addr(1)).roll_back(&image);
        // The leader answers the survey, but never again replicates.
        cluster.intercept(|seen| lose_if(seen.from == 0));
        cluster.boot(1).await;
        cluster.until("recovery", || cluster.takes_part(1)).await;
        sim.crash(&addr(0));
        assert_eq!(cluster.list(2).await, Ok(vec![1]));
    });
}

#[test]
fn a_member_takes_on_a_vote_that_only_the_candidate_knows_of() {
    Sim::run(4, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        cluster.lead_from(0).await;
        let image = sim.disk(&addr(1)).image();
        // Node 1 votes for node 2, whose reply is delayed. The leader hears nothing of it.
        let campaign = |seen: &Seen| match seen.request {
            Request::Vote(_) if seen.is_reply => Verdict::Hold,
            _ => lose_if(between(seen, 0, &[2]) || (seen.from == 2 && !matches!(seen.request, Request::Vote(_)))),
        };
        cluster.intercept(move |seen| if seen.from == 0 { Verdict::Hold } else { campaign(&seen) });
        pass_ms(320).await;
        let (term, candidate) = (cluster.term(2), cluster.groups(2).running(GROUP).unwrap());
        candidate.raft.trigger().elect(false).await.unwrap();
        cluster.until("the vote", || cluster.term(1) > term).await;
        sim.disk(&addr(1)).roll_back(&image);
        cluster.intercept(move |seen| match seen.request {
            Request::Survey(_) | Request::Entries(_) => Verdict::Pass,
            _ => Verdict::Hold,
        });
        cluster.boot(1).await;
        cluster.until("recovery", || cluster.takes_part(1)).await;
        pass_ms(5).await;
        assert!(cluster.term(1) > term);
    });
}

/// Node 1 acknowledges a number to leader 0, and forgets. Its survey misses the leader, and finds the number nowhere.
/// If node 2 then acknowledged it too, the leader would count three copies where there are two.
async fn late_acknowledgment(sim: Sim, restart_witness: bool) {
    let cluster = Cluster::found(sim.clone(), 5, 5).await;
    cluster.lead_from(0).await;
    let image = sim.disk(&addr(1)).image();
    // Heartbeats pass, so that nobody starts an election.
    let withhold_from = |nodes: &'static [usize], hidden: &'static [usize]| {
        move |seen: Seen| match &seen.request {
            Request::Append(append) if seen.from == 0 => match !append.entries.is_empty() && nodes.contains(&seen.to) {
                true => Verdict::Hold,
                false => Verdict::Pass,
            },
            _ => lose_if(seen.to == 0 && hidden.contains(&seen.from)),
        }
    };
    cluster.intercept(withhold_from(&[2, 3, 4], &[]));
    let added = cluster.add(0, 1);
    pass_ms(30).await;
    sim.disk(&addr(1)).roll_back(&image);
    // The leader never learns that node 1 has lost the entry, and nobody can ask it for its term.
    let rule = withhold_from(&[2, 3, 4], &[1, 2, 3, 4]);
    cluster.intercept(move |seen| if between(&seen, 0, &[1]) { Verdict::Lose } else { rule(seen) });
    cluster.boot(1).await;
    cluster.until("recovery", || cluster.takes_part(1)).await;
    let rule = withhold_from(&[3, 4], &[1, 3, 4]);
    cluster.intercept(move |seen| match seen.request {
        Request::PreVote(_) => Verdict::Lose,
        _ if between(&seen, 0, &[1]) => Verdict::Lose,
        _ if restart_witness && seen.from == 0 && seen.to == 2 => Verdict::Hold,
        _ => rule(seen),
    });
    if restart_witness {
        cluster.boot(2).await;
        cluster.until("recovery", || cluster.takes_part(2)).await;
        cluster.intercept(|seen| lose_if(between(&seen, 0, &[1, 3, 4]) || matches!(seen.request, Request::PreVote(_))));
    }
    let added = tokio::time::timeout(Duration::from_millis(500), added).await;
    sim.crash(&addr(0));
    sim.crash(&addr(2));
    cluster.intercept(|seen| lose_if(seen.from == 0));
    assert_eq!(cluster.list(3).await, Ok(vec![]));
    assert!(!matches!(added, Ok(Ok(_))), "a lost number was acknowledged");
}

#[test]
fn an_unheard_leader_cannot_use_a_forgotten_acknowledgment() {
    Sim::run(5, async |sim| late_acknowledgment(sim, false).await);
}

#[test]
fn a_fence_outlives_a_restart_of_the_member_that_holds_it() {
    Sim::run(6, async |sim| late_acknowledgment(sim, true).await);
}

/// Node 1 votes for candidate 4 in a term that nobody else sees, and forgets. It then helps leader 0 to commit. If
/// node 3 now voted too, the candidate would win without that commit.
#[test]
fn an_unheard_candidate_cannot_use_a_forgotten_vote() {
    Sim::run(7, async |sim| {
        let cluster = Cluster::found(sim.clone(), 5, 5).await;
        cluster.lead_from(0).await;
        let (image, term) = (sim.disk(&addr(1)).image(), cluster.term(0));
        let stage = |away: &'static [usize], voters: &'static [usize]| {
            cluster.intercept(move |seen| match seen.request {
                Request::PreVote(_) => Verdict::Lose,
                Request::Vote(_) if !voters.contains(&seen.to) => Verdict::Hold,
                Request::Vote(_) => Verdict::Pass,
                _ if seen.from == 4 || seen.to == 4 => lose_if(!between(&seen, 4, voters)),
                _ => lose_if(seen.from == 0 && away.contains(&seen.to)),
            });
        };
        stage(&[1], &[1]);
        pass_ms(400).await;
        cluster.groups(4).running(GROUP).unwrap().raft.trigger().elect(false).await.unwrap();
        cluster.until("the vote", || cluster.term(1) > term).await;
        pass_ms(20).await;
        sim.disk(&addr(1)).roll_back(&image);
        stage(&[3], &[]);
        cluster.boot(1).await;
        cluster.settle([1]).await;
        cluster.add(0, 1).await.unwrap();
        pass_ms(400).await;
        stage(&[3], &[3]);
        pass_ms(300).await;
        assert!(!cluster.groups(4).running(GROUP).unwrap().raft.is_leader());
        cluster.intercept(|_| Verdict::Pass);
        assert_eq!(cluster.list(4).await, Ok(vec![1]));
    });
}

/// Only nodes 0, 1 and 2 of five hold a number. Then the power fails, and `damage` is done to the disks of 0 and 1.
async fn power_cut_with_two_bad_disks(sim: Sim, wipe: bool) -> Cluster {
    let cluster = Cluster::found(sim.clone(), 5, 5).await;
    cluster.lead_from(0).await;
    let images = [0, 1].map(|node| sim.disk(&addr(node)).image());
    cluster.intercept(|seen| lose_if(seen.to > 2));
    cluster.add(0, 1).await.unwrap();
    (0..5).for_each(|node| sim.power_loss(&addr(node)));
    cluster.intercept(|seen| lose_if(matches!(seen.request, Request::Append(_))));
    pass_ms(1000).await;
    cluster.intercept(|_| Verdict::Pass);
    for node in [0, 1] {
        if wipe { sim.disk(&addr(node)).wipe() } else { sim.disk(&addr(node)).roll_back(&images[node]) }
    }
    for node in [0, 1, 3, 4] {
        cluster.boot(node).await;
    }
    cluster
}

#[test]
fn two_old_disks_wait_for_the_last_node_however_long() {
    Sim::run(8, async |sim| {
        let cluster = power_cut_with_two_bad_disks(sim, false).await;
        pass_ms(60_000).await;
        cluster.boot(2).await;
        assert_eq!(cluster.list(3).await, Ok(vec![1]));
    });
}

#[test]
fn two_empty_disks_wait_for_the_last_node_however_long() {
    Sim::run(9, async |sim| {
        let cluster = power_cut_with_two_bad_disks(sim, true).await;
        pass_ms(30_000).await;
        let cause = "of its 5 voters, there is no answer from n2, and the copy on n0, n1 is missing or damaged";
        assert_eq!(cluster.waiting_for(3), format!("ledger group 7: {cause}"));
        cluster.boot(2).await;
        assert_eq!(cluster.list(3).await, Ok(vec![1]));
        cluster.settle(0..5).await;
    });
}

#[test]
fn service_returns_after_a_power_cut_once_every_voter_is_back() {
    for voters in [1, 3, 5] {
        Sim::run(10, async |sim| {
            let cluster = Cluster::found(sim.clone(), voters, voters).await;
            cluster.lead_from(voters - 1).await;
            cluster.add_all(0, 0..100).await;
            (0..voters).for_each(|node| sim.power_loss(&addr(node)));
            if voters > 1 {
                sim.disk(&addr(0)).wipe();
            }
            let began = sim.now();
            for node in 0..voters {
                cluster.boot(node).await;
            }
            cluster.settle(0..voters).await;
            println!("{voters} voters: all caught up after {:?}", sim.now() - began);
            assert_eq!(cluster.list(0).await, Ok((0..100).collect()));
        });
    }
}

#[test]
fn an_old_disk_follows_the_group_to_its_new_voters() {
    Sim::run(11, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 5).await;
        cluster.lead_from(0).await;
        let image = sim.disk(&addr(0)).image();
        // Node 2 never hears of the move, and would gladly form a majority with the old disk of node 0.
        sim.crash(&addr(2));
        cluster.reconfigure(0, addrs([0, 3, 4])).await.unwrap();
        cluster.add(0, 1).await.unwrap();
        cluster.until("the dropped copy", || !cluster.has_copy(1)).await;
        sim.partition(&addrs(0..3), &addrs(3..5));
        sim.disk(&addr(0)).roll_back(&image);
        for node in 0..3 {
            cluster.boot(node).await;
        }
        pass_ms(15_000).await;
        assert!(cluster.list(0).await.is_err());
        assert!(cluster.waiting_for(0).contains("it has moved to n0, n3, n4"), "{}", cluster.waiting_for(0));
        sim.heal();
        cluster.settle([0]).await;
        assert_eq!(cluster.list(0).await, Ok(vec![1]));
    });
}

#[test]
fn a_wiped_founder_that_founds_again_gets_the_real_state() {
    Sim::run(12, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        cluster.add(0, 1).await.unwrap();
        pass_ms(100).await;
        cluster.isolate(2);
        for node in [0, 1] {
            cluster.boot_wiped(node).await;
            cluster.groups(node).found(GROUP, &addrs(0..3), List::default());
        }
        pass_ms(15_000).await;
        assert_eq!(cluster.waiting_for(0), "ledger group 7: it is new, and needs its founders n2");
        // Two disks of three are more than it can vouch for, so it takes an operator's word.
        sim.heal();
        assert!(cluster.list(0).await.is_err());
        assert_eq!(cluster.force(0).await, Ok(addrs([2])));
        assert_eq!(cluster.list(0).await, Ok(vec![1, OVERRIDDEN]));
        // Until its removal has committed, any old voter may lead.
        cluster.until("the only voter to lead", || cluster.leaders() == [2]).await;
        cluster.reconfigure(2, addrs(0..3)).await.unwrap();
        cluster.settle(0..3).await;
        cluster.boot_wiped(1).await;
        cluster.groups(1).found(GROUP, &addrs(0..3), List::default());
        cluster.settle([1]).await;
        assert_eq!(cluster.groups(1).local(GROUP).unwrap().numbers, [1, OVERRIDDEN]);
    });
}

#[test]
fn the_override_starts_a_group_again_that_has_no_copy_left() {
    Sim::run(14, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 4).await;
        cluster.add(3, 1).await.unwrap();
        (0..3).for_each(|node| sim.power_loss(&addr(node)));
        assert_eq!(cluster.force(3).await, Ok(addrs([3])));
        assert_eq!(cluster.list(3).await, Ok(vec![7, OVERRIDDEN]));
    });
}

#[test]
fn founders_that_disagree_settle_on_one_first_state() {
    for seed in 0..5 {
        Sim::run(seed, async |sim| {
            let cluster = Cluster::empty(sim.clone(), addrs(0..3));
            for node in 0..3 {
                cluster.boot(node).await;
            }
            for node in 0..3 {
                let initial = List { numbers: vec![sim.rng().bits()], ..List::default() };
                cluster.groups(node).found(GROUP, &addrs(0..3), initial);
                pass_ms(sim.rng().range(0..500)).await;
            }
            cluster.settle(0..3).await;
            let list = cluster.list(0).await.unwrap();
            assert_eq!(list.len(), 1);
            assert!((0..3).all(|node| cluster.groups(node).local(GROUP).unwrap().numbers == list));
        });
    }
}

#[test]
fn the_override_keeps_the_best_surviving_log() {
    Sim::run(13, async |sim| {
        let cluster = Cluster::found(sim.clone(), 5, 6).await;
        cluster.lead_from(0).await;
        let term = cluster.term(0);
        assert_eq!((cluster.force(5).await, cluster.term(0)), (Ok(addrs(0..5)), term));
        cluster.intercept(|seen| lose_if(seen.from == 0 && seen.to == 4));
        cluster.add_all(0, 0..100).await;
        pass_ms(100).await;
        (0..3).for_each(|node| sim.power_loss(&addr(node)));
        cluster.boot(4).await;
        assert!(cluster.list(5).await.is_err());
        assert_eq!(cluster.force(5).await, Ok(addrs([3, 4])));
        assert_eq!(cluster.list(5).await, Ok((0..100).chain([OVERRIDDEN]).collect()));
        cluster.settle([3, 4]).await;
        // The lost voters turn up after all, and find that they have been removed.
        for node in 0..3 {
            cluster.boot(node).await;
        }
        cluster.until("dropped copies", || (0..3).all(|node| !cluster.has_copy(node))).await;
        assert_eq!(cluster.add(0, 100).await, Ok(101));
    });
}

#[test]
fn an_override_that_arrives_after_its_caller_has_given_up_does_nothing() {
    Sim::run(15, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 4).await;
        cluster.lead_from(1).await;
        cluster.add(0, 1).await.unwrap();
        pass_ms(300).await;
        sim.partition(&addrs([0, 3]), &addrs([1, 2]));
        pass_ms(2000).await;
        let order = std::sync::Arc::new(parking_lot::Mutex::new(None));
        let caught = order.clone();
        cluster.intercept(move |seen| match seen.request {
            request @ Request::Force(_) => {
                *caught.lock() = Some(request);
                Verdict::Lose
            }
            _ => Verdict::Pass,
        });
        assert!(cluster.force(3).await.is_err());
        cluster.add(1, 2).await.unwrap();
        cluster.intercept(|_| Verdict::Pass);
        let (link, order) = (cluster.groups(3).node().route(GROUP).link.clone(), order.lock().take().unwrap());
        _ = link.call::<()>(&addr(0), crate::Lane::Bulk, Duration::from_secs(5), order).await;
        pass_ms(2000).await;
        sim.heal();
        pass_ms(5000).await;
        assert_eq!(cluster.list(0).await, Ok(vec![1, 2]));
    });
}

#[test]
fn a_damaged_snapshot_on_a_running_member_keeps_nobody_from_recovering() {
    Sim::run(16, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        cluster.add_all(0, 0..200).await;
        pass_ms(1000).await;
        for node in [1, 2] {
            sim.disk(&addr(node)).overwrite("7.snapshot", b"damaged".to_vec());
        }
        cluster.boot_wiped(0).await;
        cluster.settle([0]).await;
        assert_eq!(cluster.groups(0).local(GROUP).unwrap().numbers.len(), 200);
    });
}

/// The override finds no leader, and picks the log of node 4. Before its order arrives, nodes 1 to 3 commit without that node.
#[test]
fn an_override_erases_nothing_that_a_majority_commits_between_two_leaders() {
    for restarting in [false, true] {
        Sim::run(17, async |sim| {
            let cluster = Cluster::found(sim.clone(), 5, 6).await;
            cluster.lead_from(0).await;
            let stage = |stalled: bool| {
                cluster.intercept(move |seen| match seen.request {
                    Request::Force(_) => Verdict::Hold,
                    Request::PreVote(_) => lose_if(stalled || seen.from == 0 || seen.from == 4),
                    Request::Survey(_) => lose_if(stalled && seen.from < 3 && seen.from != seen.to),
                    Request::Append(_) | Request::Vote(_) => lose_if(seen.to == 4),
                    _ => Verdict::Pass,
                });
            };
            stage(true);
            for node in 0..if restarting { 3 } else { 1 } {
                cluster.boot(node).await;
            }
            pass_ms(2000).await;
            let force = cluster.force(5);
            pass_ms(1000).await;
            stage(false);
            pass_ms(3000).await;
            cluster.add_all(1, 0..3).await;
            sim.partition(&[addr(4)], &addrs(0..4));
            cluster.intercept(|_| Verdict::Pass);
            _ = force.await;
            sim.heal();
            pass_ms(5000).await;
            assert_eq!(cluster.list(1).await, Ok(vec![0, 1, 2]), "restarting: {restarting}");
        });
    }
}
