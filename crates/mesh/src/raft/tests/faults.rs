//! Disks that fail, fill up or return damaged files.

use super::cluster::{Cluster, GROUP, OVERRIDDEN, addr, addrs, pass_ms};
use crate::raft::Unavailable;
use crate::sim::Sim;

#[test]
fn a_failed_fsync_is_never_acknowledged() {
    for seed in 0..10 {
        Sim::run(seed, async |sim| {
            let cluster = Cluster::found(sim.clone(), 1, 1).await;
            cluster.add(0, 0).await.unwrap();
            sim.disk(&addr(0)).fail_syncs(1 + seed as u32 % 3);
            // The retries outlast the restart.
            cluster.add_all(0, 1..3).await;
            sim.power_loss(&addr(0));
            cluster.boot(0).await;
            assert_eq!(cluster.list(0).await, Ok(vec![0, 1, 2]));
        });
    }
}

#[test]
fn a_member_with_a_full_disk_steps_aside_until_there_is_room() {
    Sim::run(1, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        cluster.lead_from(0).await;
        sim.disk(&addr(0)).set_free_bytes(0);
        cluster.add_all(1, 0..100).await;
        let term = cluster.term(cluster.leader().await);
        pass_ms(20_000).await;
        assert!(!cluster.takes_part(0));
        assert!(cluster.waiting_for(0).contains("it failed here"), "{}", cluster.waiting_for(0));
        sim.disk(&addr(0)).set_free_bytes(1 << 30);
        cluster.settle([0]).await;
        assert_eq!(cluster.groups(0).local(GROUP).unwrap().numbers.len(), 100);
        assert_eq!(cluster.term(0), term);
    });
}

#[test]
fn damaged_files_are_replaced_from_the_others() {
    for seed in 0..24 {
        Sim::run(seed, async |sim| {
            let cluster = Cluster::found(sim.clone(), 3, 3).await;
            cluster.add_all(0, 0..90).await;
            sim.crash(&addr(1));
            let (disk, mut rng) = (sim.disk(&addr(1)), sim.rng());
            let name = ["7.log", "7.snapshot"][seed as usize % 2];
            let mut file = disk.files()[name].clone();
            let at = rng.index(file.len());
            match seed % 3 {
                0 => file.truncate(at),
                1 => file[at] ^= 0x10,
                _ => file[at..].fill(0),
            }
            disk.overwrite(name, file);
            cluster.boot(1).await;
            cluster.settle([1]).await;
            assert_eq!(cluster.groups(1).local(GROUP).unwrap().numbers.len(), 90);
        });
    }
}

#[test]
fn a_lone_voter_with_a_damaged_log_waits_for_the_override() {
    Sim::run(2, async |sim| {
        let cluster = Cluster::found(sim.clone(), 1, 1).await;
        cluster.add_all(0, 0..10).await;
        sim.crash(&addr(0));
        let mut file = sim.disk(&addr(0)).files()["7.log"].clone();
        let at = file.len() * 2 / 3;
        file[at] ^= 1;
        sim.disk(&addr(0)).overwrite("7.log", file);
        cluster.boot(0).await;
        assert!(cluster.list(0).await.is_err());
        assert_eq!(cluster.waiting_for(0), "ledger group 7: of its 1 voters, the copy on n0 is missing or damaged");
        assert_eq!(cluster.force(0).await, Ok(addrs([0])));
        let mut list = cluster.list(0).await.unwrap();
        assert_eq!(list.pop(), Some(OVERRIDDEN));
        assert!((1..10).contains(&list.len()) && list.iter().copied().eq(0..list.len() as u64));
    });
}

#[test]
fn slow_disks_everywhere_still_elect_a_leader() {
    for (voters, sync_ms) in [(3, 50..150), (5, 50..150), (3, 400..500), (5, 400..500)] {
        let mut times: Vec<_> = super::seeds(8)
            .map(|seed| {
                Sim::run(seed, async |sim| {
                    let cluster = Cluster::found(sim.clone(), voters, voters + 1).await;
                    (0..voters).for_each(|node| sim.disk(&addr(node)).set_sync_ms(sync_ms.clone()));
                    let began = sim.now();
                    sim.power_loss(&addr(cluster.leader().await));
                    let leader = cluster.leader().await;
                    let took = sim.now() - began;
                    let term = cluster.term(leader);
                    cluster.add_all(voters, 0..10).await;
                    assert_eq!(cluster.term(leader), term);
                    took
                })
            })
            .collect();
        times.sort();
        println!(
            "{voters} voters, fsync {sync_ms:?} ms: median {:?}, worst {:?}",
            times[times.len() / 2],
            times[times.len() - 1]
        );
    }
}

fn add_large(cluster: &Cluster, node: usize, number: u64) -> impl Future<Output = Result<usize, Unavailable>> + use<> {
    cluster.on(node, move |groups| async move { groups.propose(GROUP, (number, vec![0; 250_000].into())).await })
}

#[test]
fn a_leader_whose_disk_hangs_steps_aside_before_its_memory_fills() {
    Sim::run(3, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        cluster.lead_from(0).await;
        sim.disk(&addr(0)).set_sync_ms(600_000..600_001);
        for number in 0..300 {
            assert_eq!(add_large(&cluster, 1, number).await, Ok(number as usize));
        }
        assert!(!cluster.takes_part(0));
    });
}

#[test]
fn commands_that_cannot_commit_do_not_pile_up() {
    Sim::run(4, async |sim| {
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        cluster.lead_from(0).await;
        [1, 2].into_iter().for_each(|node| sim.disk(&addr(node)).set_sync_ms(600_000..600_001));
        for _ in 0..4 {
            let outcomes = futures::future::join_all((0..80).map(|number| add_large(&cluster, 0, number))).await;
            assert!(outcomes.iter().all(Result::is_err));
        }
        let store = cluster.groups(0).node().member(GROUP).unwrap().store().unwrap();
        assert!((15 << 20..33 << 20).contains(&store.read(|held| held.log.weight())));
    });
}
