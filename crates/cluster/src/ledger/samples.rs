//! The ledger's stored forms: samples that every later version must open, and their size for a large corpus.

use serde::{Serialize, de::DeserializeOwned};
use tidewrack_index::{Object, Segment, directory::Directory};
use tidewrack_mesh::raft::Machine;

use super::{
    root::{RootCommand, Roster, Standing},
    *,
};
use crate::{
    bucket::{self, Charter},
    read::Catalog,
    upkeep::policy::{self, Caps},
};

/// Opens a sample, and checks that nothing in it was skipped or misread by writing it again.
fn open<T: Serialize + DeserializeOwned>(name: &str) -> T {
    let bytes = std::fs::read(format!("{}/tests/samples/{name}-v1", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let record = bucket::decode(name, &bytes).unwrap();
    assert_eq!(bucket::encode(&record), bytes);
    record
}

#[test]
fn the_first_release_opens() {
    let commands: Vec<Command> = open("commands");
    let mut replayed = Ledger::new(0, 1);
    let refused = commands.into_iter().filter_map(|command| replayed.apply(command).err()).collect::<Vec<_>>();
    assert_eq!(refused, [Refusal::Gone, Refusal::Gone], "the sample's Abort and Repaired have nothing to act on");
    let (ledger, checkpoint): (Ledger, Checkpoint) = (open("ledger"), open("checkpoint"));
    assert_eq!(ledger.checkpoint(), checkpoint);
    assert_eq!(replayed.checkpoint(), checkpoint);
    let view = &checkpoint.teams[0].0;
    assert_eq!(
        (view.settings.name.as_str(), view.segments.len(), view.extents.len(), view.marks.len()),
        ("acme", 1, 1, 1)
    );

    let (commands, roster): (Vec<RootCommand>, Roster) = open("root");
    let mut replayed = Roster::founding(&["a:1".into()], 1);
    commands.into_iter().for_each(|command| replayed.apply(command));
    assert_eq!(replayed, roster);
    assert_eq!(roster.members[&"a:1".into()].standing, Standing::Draining);
    assert_eq!(open::<Charter>("charter").groups, 8);
}

/// 400 TB in segments of 4 GB of input, over 900 teams by Zipf's law, all in one group. `--nocapture` shows the costs.
#[test]
fn the_records_of_400_tb_fit_in_one_group() {
    let directory: Directory =
        open::<Checkpoint>("checkpoint").teams[0].0.directories.values().next().unwrap().directory.clone();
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
        run(TeamCommand::Finish { job, outputs });
    }
    fn timed<T>(what: &str, step: impl FnOnce() -> T) -> T {
        let (began, result) = (std::time::Instant::now(), step());
        println!("{what}: {:?}", began.elapsed());
        result
    }
    let largest = ledger.views().next().unwrap().0.clone();
    let segments: usize = ledger.views().map(|(view, _)| view.segments.len()).sum();
    let checkpoint = timed("checkpoint", || bucket::encode(&ledger.checkpoint())).len();
    timed("tick", || ledger.apply(Command::Tick(Tick { from: 0, elapsed: 1_000, wall: 0, budget: 1, writer_rate: 1 })))
        .unwrap();
    timed("largest team's catalog", || Catalog::new(&largest));
    timed("largest team's merge plan", || policy::merges(&largest, &Caps { spans: 1_000_000, memory: 500 << 20 }));
    println!("{segments} segments, each with a directory of its own: {checkpoint} bytes");
    assert!(segments > 99_000 && checkpoint < 50 << 20);
}
