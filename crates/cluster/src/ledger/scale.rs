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

/// One team at 1.5 GB/s, in requests of 250 KB to 143 writers whose extents last 12 s.
#[test]
#[ignore = "it only measures; run it with --nocapture"]
fn the_commits_of_400_000_spans_a_second() {
    use std::{
        sync::Arc,
        time::{Duration, Instant},
    };

    use tidewrack_spans::{SpanId, SpanKey, TraceId};

    use crate::members::mix;
    const RATE: u64 = 6_000;
    const WRITERS: u64 = 143;
    const LIFE: u64 = 12;
    let (mut ledger, key) = (Ledger::new(0, 1), [7; 32]);
    ledger.apply(Command::Room(room::Records { catalog: 1 << 40, deleted: 1 << 40, extents: 1 << 40 })).unwrap();
    ledger.apply(Command::CreateTeam { name: "a".into(), nonce: 1 }).unwrap();
    let run = |ledger: &mut Ledger, command| ledger.apply(Command::Team(1, command)).unwrap();
    run(&mut ledger, TeamCommand::Keys { add: Some((key, crate::Scope::Full)), revoke: None, first: true });
    let number = |ledger: &mut Ledger, command| if let Done::Id(id) = run(ledger, command) { id } else { panic!() };
    let open = || TeamCommand::Open { replicas: vec!["a".into()], roster: 1, nonce: 0 };
    let mut extents = Vec::from_iter((0..WRITERS).map(|_| (number(&mut ledger, open()), 0)));
    let (mut spent, mut clone) = (Duration::ZERO, Ledger::default());
    for request in 1..=40 * RATE {
        let (extent, batch) = &mut extents[(request % WRITERS) as usize];
        let identity = |at| {
            // Spans are sent up to ten seconds after they start.
            let (start, id) = (request + 100_000 - mix(request, at) % (10 * RATE), mix(request, at + 100));
            let (trace, span) = (TraceId(u128::from(id).to_le_bytes()), SpanId(id.to_le_bytes()));
            (SpanKey { start: start * 1_000_000, trace, span }, Version { end: u64::MAX / 9, digest: [1; 16] })
        };
        let mut spans = Vec::from_iter((0..400_000_u64.div_ceil(RATE)).map(identity));
        spans.sort_by_key(|(key, _)| *key);
        let part = Part { extent: *extent, batch: *batch, spans, checked_through: u64::MAX, ..Part::default() };
        let (parts, seen, sender, began) = (vec![Arc::new(part)], Some(0), Sender::Client, Instant::now());
        *batch += 1;
        let commit =
            TeamCommand::Commit { request, key, staged: 0, parts, seen, counts_dropped: true, sender, print: None };
        assert!(matches!(run(&mut ledger, commit), Done::Saved { .. }));
        if request % (LIFE * RATE / WRITERS) == 0 {
            let oldest = (request / (LIFE * RATE / WRITERS) % WRITERS) as usize;
            let (extent, _) = std::mem::replace(&mut extents[oldest], (number(&mut ledger, open()), 0));
            let job = Job { inputs: Inputs::Extent(extent), worker: "a".into(), ticket: extent };
            let (job, (segments, applied)) = (number(&mut ledger, TeamCommand::Begin(job)), Default::default());
            let outputs = Outputs::Segments { segments, applied, marked_through: 0, purged_through: 0 };
            run(&mut ledger, TeamCommand::Finish { job, outputs, leftovers: Default::default(), keeper: None });
        }
        // A node's loops hold a clone about so often.
        if request % (RATE / 10) == 0 {
            clone = ledger.clone();
        }
        if request % RATE == 0 {
            let from = ledger.clock;
            let tick = Tick { from, elapsed: 1_000, now: None, budget: 1 << 40, writer_rate: 10 << 20, trims: true };
            ledger.apply(Command::Tick(tick)).unwrap();
        }
        spent += began.elapsed() * u32::from(request > 30 * RATE);
    }
    let began = Instant::now();
    let snapshot = postcard::to_stdvec(&clone).unwrap().len() >> 20;
    println!(
        "{:?} a second, {} identities, a snapshot of {snapshot} MiB in {:?}",
        spent / 10,
        clone.weight(),
        began.elapsed()
    );
}
