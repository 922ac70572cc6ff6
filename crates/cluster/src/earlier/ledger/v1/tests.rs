//! Opens the samples that release 0.1.0 wrote, and holds the replay to what that release did.

use std::{sync::Arc, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use tidewrack_index::Mark;
use tidewrack_mesh::raft::Former;
use tidewrack_spans::{SpanId, SpanKey, TraceId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{records::*, root};
use crate::{
    Scope,
    bucket::{self, Charter},
    ledger::{self, Copy, Version},
};

fn sample(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/samples/{name}-v1", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn stored(record: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(record, vec![1]).unwrap()
}

/// Opens a sample, and checks that nothing in it was skipped or misread by writing it again.
fn open<T: Serialize + DeserializeOwned>(name: &str) -> T {
    let record = postcard::from_bytes(&sample(name)[1..]).unwrap();
    assert_eq!(stored(&record), sample(name));
    record
}

fn empty() -> Ledger {
    Ledger { groups: 1, allowance: u64::MAX, ..Ledger::default() }
}

#[test]
fn the_first_release_opens() {
    let mut replayed = empty();
    open::<Vec<Command>>("commands").into_iter().for_each(|command| replayed.replay(command));
    assert_eq!(stored(&replayed), stored(&open::<Ledger>("ledger")));
    let checkpoint: ledger::Checkpoint = bucket::decode("checkpoint", &sample("checkpoint")).unwrap();
    // Its checkpoints have no revoked keys.
    assert_eq!(ledger::Checkpoint { revoked: Default::default(), ..replayed.convert().checkpoint() }, checkpoint);
    let view = &checkpoint.teams[0].0;
    assert_eq!((view.settings.name.as_str(), view.fresh.extents.len(), view.fresh.marks.len()), ("acme", 1, 1));
    assert_eq!(Vec::from_iter(view.layout.segments.values().map(|sealed| sealed.segment.format)), [1]);
    assert!(
        replayed.convert().is_garbage(*open::<Checkpoint>("checkpoint").teams[0].0.directories.keys().next().unwrap())
    );

    let (commands, roster): (Vec<root::Command>, root::Roster) = open("root");
    let members = [("a:1".into(), root::Member { changed: 1, ..Default::default() })].into();
    let mut replayed = root::Roster { version: 1, members, voters: vec![vec!["a:1".into()]; 2] };
    commands.into_iter().for_each(|command| replayed.replay(command));
    assert_eq!(stored(&replayed), stored(&roster));
    assert_eq!(roster.convert().members[&"a:1".into()].standing, ledger::root::Standing::Draining);
    assert_eq!(bucket::decode::<Charter>("charter", &sample("charter")).unwrap().groups, 8);
}

/// Draws commands that mostly name what the ledger has.
struct Dice {
    state: u64,
    sample: View,
    checkpoint: Option<Checkpoint>,
}

impl Dice {
    fn below(&mut self, end: u64) -> u64 {
        self.state = xxh3_64_with_seed(b"", self.state);
        self.state % end
    }

    fn pick<'a, T: Clone + Default + 'a>(&mut self, mut from: impl ExactSizeIterator<Item = &'a T>) -> T {
        from.nth(self.below(from.len().max(1) as u64) as usize).cloned().unwrap_or_default()
    }

    fn parts(&mut self, account: &Account, most: u64) -> Vec<Arc<Part>> {
        let open = Vec::from_iter(account.view.extents.iter().filter(|(_, it)| !it.closed).map(|(id, _)| *id));
        let part = |half: u64| {
            let extent = self.pick(open.iter());
            let batch = account.view.extents.get(&extent).map_or(0, |it| it.saved.len() as u64) + self.below(3);
            let (first, count) = (account.view.settings.retain_from.max(9) + self.below(900) - 9, [1, 5, 9, 600]);
            let version = Version { end: self.below(3), digest: [self.below(2) as u8; 16] };
            let key = |start| SpanKey { start, trace: TraceId([start as u8; 16]), span: SpanId([half as u8; 8]) };
            let spans = (first..first + self.pick(count.iter())).map(|start| (key(start), version)).collect();
            let sealed = Vec::from_iter((self.below(2) == 0).then_some((0, Copy { saved: self.below(9), version })));
            let checked_through = (account.floor + self.below(20)).saturating_sub(1);
            Arc::new(Part { extent, batch: batch as u32, bytes: self.below(9_000), spans, checked_through, sealed })
        };
        (0..most).map(part).collect()
    }

    fn outputs(&mut self, view: &View, job: u64, applied: Vec<Mark>) -> Outputs {
        let mut segment = self.sample.segments.values().next().unwrap().segment.clone();
        let mut directory = self.sample.directories.values().next().unwrap().directory.clone();
        (segment.object.id, directory.object.id) = (self.below(u64::MAX).into(), self.below(u64::MAX).into());
        segment.last_start = view.settings.retain_from + self.below(2_000);
        if view.jobs.get(&job).is_some_and(|job| matches!(job.inputs, Inputs::Directories(_))) {
            let segments = vec![self.pick(view.segments.keys())];
            return Outputs::Directory((self.below(4) > 0).then(|| Arc::new(Listing { directory, segments })));
        }
        Outputs::Segments { segments: vec![(segment, directory)], applied, marked_through: 3, purged_through: 4 }
    }

    fn command(&mut self, ledger: &Ledger) -> Command {
        let team = self.pick(ledger.accounts.keys());
        let (nonce, wall) = (self.below(u64::MAX), 1_000 + ledger.clock / 500);
        let account = match (self.below(400), ledger.accounts.get(&team)) {
            (0, _) | (_, None) => return Command::CreateTeam { name: self.below(3).to_string(), nonce },
            (1, _) => return Command::Leap(self.checkpoint.clone().filter(|_| nonce.is_multiple_of(2))),
            (2, _) => return Command::Compact,
            (3..40, _) => {
                let (from, elapsed) = (ledger.clock + self.below(10) / 9, self.below(9_000));
                let budget = [700, 9_000, 1 << 30][self.below(3) as usize];
                return Command::Tick(Tick { from, elapsed, wall, budget, writer_rate: 1_000 });
            }
            (_, Some(account)) => account,
        };
        let view = &account.view;
        let (extent, job) = (self.pick(view.extents.keys()), self.pick(view.jobs.keys()));
        let (request, key) = (self.below(60), [self.below(20) as u8 / 19; 32]);
        let marks = view.marks.iter().take(self.below(900) as usize);
        let marks = marks.map(|(&(key, saved), &replaced)| Mark { key, saved, replaced }).collect();
        let begin = |inputs| TeamCommand::Begin(Job { inputs, worker: "a:1".into(), ticket: nonce % 3 });
        let command = match self.below(100) {
            0..3 => TeamCommand::Keys { add: Some((key, Scope::Full)), revoke: None, first: nonce.is_multiple_of(2) },
            3 => TeamCommand::Keys { add: None, revoke: Some([1; 32]), first: false },
            4 => {
                let retention = (self.below(3) > 0).then(|| Duration::from_nanos(self.below(1_500)));
                TeamCommand::Retention { retention, now: wall, nonce: request }
            }
            5..12 => TeamCommand::Open { replicas: vec!["a:1".into()], roster: 1, nonce },
            12 => TeamCommand::Close { extent },
            13 => TeamCommand::Avoid { writer: self.below(40) },
            14 => TeamCommand::Offered { rate: self.below(9_000), writer_rate: 1_000 },
            15..20 => TeamCommand::Stage { request, spans: self.below(2_000), parts: Vec::new() },
            20..24 => TeamCommand::Stage {
                request: self.pick(account.staged.keys()),
                spans: 0,
                parts: self.parts(account, 1),
            },
            24 => TeamCommand::Unstage { request: self.pick(account.staged.keys()) },
            25..28 => {
                let request = self.pick(account.staged.keys());
                let staged = account.staged.get(&request).map_or(0, |staged| staged.parts.len());
                TeamCommand::Commit { request, key, parts: Vec::new(), staged }
            }
            28..55 => TeamCommand::Commit { request, key, parts: self.parts(account, 1 + nonce % 2), staged: 0 },
            55 => TeamCommand::Delete { key, trace: TraceId([nonce as u8; 16]) },
            56..70 => begin(Inputs::Extent(extent)),
            70..73 => begin(Inputs::Segments(vec![self.pick(view.segments.keys())])),
            73..76 => begin(Inputs::Directories(vec![self.pick(view.directories.keys())])),
            76 => TeamCommand::Abort { job },
            77..92 => TeamCommand::Finish { job, outputs: self.outputs(view, job, marks) },
            92 => TeamCommand::Damaged {
                objects: vec![self.pick(view.segments.keys()), self.pick(view.directories.keys())],
            },
            93 => TeamCommand::Purged { through: self.below(view.deletions + 1) },
            94 => TeamCommand::GiveUp { extent, batches: self.below(6) as u32 },
            _ => TeamCommand::Repaired { marks, last: nonce.is_multiple_of(2) },
        };
        Command::Team(team, command)
    }
}

/// The digest is that of the states which the state machine of release 0.1.0 went through with the same commands.
#[test]
fn commands_do_what_they_did_in_the_first_release() {
    let (sample, mut digest) = (open::<Checkpoint>("checkpoint").teams.remove(0).0, 0);
    for state in 0..12 {
        let (mut dice, mut ledger) = (Dice { state, sample: sample.clone(), checkpoint: None }, empty());
        for step in 0..3_000 {
            let command = dice.command(&ledger);
            ledger.replay(command);
            if step % 100 == 99 {
                digest = xxh3_64_with_seed(&stored(&ledger), digest);
                let teams = ledger.accounts.values().map(|it| (it.view.clone(), it.deleted.clone())).collect();
                dice.checkpoint = Some(Checkpoint { durable: ledger.durable + 20, teams });
            }
        }
    }
    assert_eq!(digest, 15_071_075_527_953_525_731);
}

#[test]
fn batches_beyond_a_checkpoint_of_the_first_release_may_have_been_committed() {
    let checkpoint: ledger::Checkpoint = bucket::decode("checkpoint", &sample("checkpoint")).unwrap();
    let view = &checkpoint.teams[0].0;
    let (&id, extent) = view.fresh.extents.iter().next().unwrap();
    let listed = extent.saved.len() as u32;
    assert_eq!(crate::found::doubtful(view, view, id, listed + 1)[&listed], crate::found::State::Unlisted);
}
