//! The stored formats, and openraft's own tests of a store.

use std::sync::Arc;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};

use super::cluster::{Cluster, GROUP, List, addr, addrs};
use crate::Addr;
use crate::raft::format::{decode_log, decode_snapshot};
use crate::raft::log::Log;
use crate::raft::state::State;
use crate::raft::store::Store;
use crate::raft::types::{Runtime, Types};
use crate::sim::{Sim, SimDisk};

const LOG: &[u8] = include_bytes!("../../../tests/data/raft-v1/7.log");
const SNAPSHOT: &[u8] = include_bytes!("../../../tests/data/raft-v1/7.snapshot");
const REMOVED: &[u8] = include_bytes!("../../../tests/data/raft-v1/7.removed");

/// The suite numbers its nodes, and expects them to sort that way.
impl From<u64> for Addr {
    fn from(number: u64) -> Addr {
        format!("{number:020}").into()
    }
}

struct Fresh;

impl StoreBuilder<Types, Store, State<List>> for Fresh {
    async fn build(&self) -> Result<((), Store, State<List>), StorageError<Types>> {
        let store = Store::load(SimDisk::new(1).open(), GROUP).await.unwrap();
        store.adopt(Log::default()).await.unwrap();
        Ok(((), store.clone(), State::new(store, Arc::default())))
    }
}

#[tokio::test(start_paused = true)]
async fn the_store_passes_openrafts_suite() {
    Runtime::scope(1, Suite::test_all(Fresh)).await.unwrap();
}

/// The samples were written by a group that moved from n1 to n0, and was given the numbers up to 50.
#[test]
fn files_of_version_1_still_open() {
    Sim::run(1, async |sim| {
        sim.disk(&addr(0)).overwrite("7.log", LOG.to_vec());
        sim.disk(&addr(0)).overwrite("7.snapshot", SNAPSHOT.to_vec());
        sim.disk(&addr(1)).overwrite("7.removed", REMOVED.to_vec());
        let cluster = Cluster::empty(sim, addrs([1]));
        for node in 0..3 {
            cluster.boot(node).await;
        }
        assert_eq!(cluster.list(2).await, Ok((0..50).collect()));
    });
}

#[test]
fn a_torn_tail_is_told_from_damage() {
    let (all, whole) = decode_log(LOG).unwrap();
    assert!(whole);
    let is_prefix = |log: &Log| log.range(..).eq(all.range(..log.next_index()));
    let first_frame = 12 + u32::from_le_bytes(LOG[..4].try_into().unwrap()) as usize;
    let last_frame =
        (0..LOG.len()).rfind(|end| decode_log(&LOG[..*end]).unwrap().0.next_index() + 2 == all.next_index());
    for at in 0..LOG.len() {
        let (log, whole) = decode_log(&LOG[..at]).unwrap();
        assert!(is_prefix(&log) && whole == (at >= first_frame), "cut at {at}");
        let mut flipped = LOG.to_vec();
        flipped[at] ^= 4;
        let (log, whole) = decode_log(&flipped).unwrap();
        assert!(is_prefix(&log) && log != all && whole == (Some(at) > last_frame), "flipped at {at}");
    }
}

#[test]
fn any_damage_to_a_snapshot_is_noticed() {
    assert!(decode_snapshot::<List>(SNAPSHOT).unwrap().is_some());
    for at in 0..SNAPSHOT.len() {
        let mut flipped = SNAPSHOT.to_vec();
        flipped[at] ^= 1;
        assert!(decode_snapshot::<List>(&flipped).unwrap().is_none());
        assert!(decode_snapshot::<List>(&SNAPSHOT[..at]).unwrap().is_none());
    }
}

#[test]
fn a_file_of_a_later_version_is_left_alone() {
    Sim::run(2, async |sim| {
        let version = crate::raft::format::VERSION;
        let mut file = [1, crc32fast::hash(&[version + 1])].map(u32::to_le_bytes).concat();
        file.extend(crc32fast::hash(&file).to_le_bytes());
        file.push(version + 1);
        let cluster = Cluster::found(sim.clone(), 3, 3).await;
        sim.crash(&addr(0));
        sim.disk(&addr(0)).overwrite("7.log", file.clone());
        cluster.boot(0).await;
        cluster.add_all(1, 0..200).await;
        assert!(cluster.waiting_for(0).contains(&format!("its format is later than version {version}")));
        assert_eq!(sim.disk(&addr(0)).files()["7.log"], file);
    });
}
