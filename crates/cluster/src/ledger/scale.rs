//! The size of the ledger's records for a large corpus.

use bytes::Bytes;
use tidewrack_index::{Keep, Object, Output, Segment, Tail, directory::Directory};
use tidewrack_mesh::raft::Machine;

use super::{
    policy::{self, Caps},
    *,
};
use crate::{bucket, views::Catalog};

/// Counts the bytes of an object.
struct Discard(u64);

impl Output for Discard {
    async fn write(&mut self, bytes: Bytes) -> tidewrack_index::Result<()> {
        self.0 += bytes.len() as u64;
        Ok(())
    }

    async fn finish(&mut self) -> tidewrack_index::Result<Object> {
        Ok(Object { id: 0, len: std::mem::take(&mut self.0) })
    }
}

pub async fn some_directory() -> Directory {
    let mut tail = Tail::new();
    tail.replay(include_bytes!("../../../index/tests/samples/v1-record-0")).await.unwrap();
    tail.index().await;
    tidewrack_index::seal(&tail, &[1], &Keep::default(), &mut Discard(0)).await.unwrap().segments.remove(0).1
}

/// 400 TB in segments of 4 GB of input, over 900 teams by Zipf's law, all in one group. `--nocapture` shows the costs.
#[test]
fn the_records_of_400_tb_fit_in_one_group() {
    let directory = futures::executor::block_on(some_directory());
    let mut ledger = Ledger::new(0, 1);
    for rank in 1..=900_u32 {
        ledger.apply(Command::CreateTeam { name: rank.to_string(), nonce: 0 }).unwrap();
        let segments = (0..13_550 / rank).map(|at| {
            let id = |kind: u32| object_id(rank, 1 << 40, 2 * at + kind);
            let mut segment = Segment::placeholder(Object { id: id(0), len: 600 << 20 });
            (segment.spans, segment.standing, segment.text_bytes) = (80_000, 80_000, 2 << 30);
            (segment.first_start, segment.last_start) = (u64::MAX / 9 + u64::from(at), u64::MAX / 8 + u64::from(at));
            let mut directory = directory.clone();
            directory.object.id = id(1);
            (segment, directory)
        });
        let mut run = |command| ledger.apply(Command::Team(rank, command)).unwrap();
        let Done::Id(extent) = run(TeamCommand::Open { replicas: Vec::new(), roster: 0, nonce: 0 }) else { panic!() };
        let Done::Id(job) =
            run(TeamCommand::Begin(Job { inputs: Inputs::Extent(extent), worker: "a".into(), ticket: 0 }))
        else {
            panic!()
        };
        let outputs = Outputs::Segments {
            segments: segments.collect(),
            applied: Vec::new(),
            marked_through: 0,
            purged_through: 0,
        };
        run(TeamCommand::Finish { job, outputs, leftovers: Default::default(), keeper: None });
    }
    fn timed<T>(what: &str, step: impl FnOnce() -> T) -> T {
        let (began, result) = (std::time::Instant::now(), step());
        println!("{what}: {:?}", began.elapsed());
        result
    }
    let largest = ledger.views().next().unwrap().0.clone();
    let segments: usize = ledger.views().map(|(view, _)| view.layout.segments.len()).sum();
    let checkpoint = timed("checkpoint", || bucket::encode(&ledger.checkpoint())).len();
    timed("tick", || {
        ledger.apply(Command::Tick(Tick { from: 0, elapsed: 1_000, now: None, budget: 1, writer_rate: 1, trims: true }))
    })
    .unwrap();
    timed("largest team's catalog", || Catalog::after(None, &largest));
    timed("largest team's merge plan", || {
        policy::merges(&largest, &Caps { spans: 1_000_000, memory: 500 << 20, shelving: Default::default() })
    });
    println!("{segments} segments, each with a directory of its own: {checkpoint} bytes");
    assert!(segments > 99_000 && checkpoint < 50 << 20);
}
