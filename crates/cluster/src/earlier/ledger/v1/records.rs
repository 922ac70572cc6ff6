//! A team group's state and commands, as they were stored. Today's types of the same names describe the fields.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewrack_index::{
    Mark,
    v1::{Directory, Segment},
};
use tidewrack_mesh::Addr;
use tidewrack_spans::{SpanKey, TraceId};

use crate::{
    Scope,
    ledger::{Copy, Version, paged::Paged},
};

pub type Key = [u8; 32];

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub group: u32,
    pub groups: u32,
    pub clock: u64,
    pub durable: u64,
    pub abandoned: u64,
    pub retired: VecDeque<(u64, u128)>,
    pub allowance: u64,
    pub names: BTreeMap<String, (u32, u64)>,
    pub accounts: BTreeMap<u32, Account>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    pub durable: u64,
    pub teams: Vec<(View, Paged<TraceId, ()>)>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Account {
    pub view: View,
    pub floor: u64,
    pub few: BTreeMap<SpanKey, Copy>,
    pub runs: Vec<(u64, Arc<Part>)>,
    pub staged: BTreeMap<u64, Staged>,
    pub deleted: Paged<TraceId, ()>,
    pub revoked: BTreeSet<Key>,
    pub applied: [BTreeSet<u64>; 2],
    pub spread: Spread,
    pub floors: VecDeque<(u64, u64)>,
    pub horizons: VecDeque<(u64, u64)>,
    #[serde(skip)]
    pub retired: Vec<u128>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Staged {
    pub floor: u64,
    pub spans: u64,
    pub touched: u64,
    pub parts: BTreeMap<(u64, u32), Arc<Part>>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Spread {
    pub inflow: u64,
    pub latest: u64,
    pub rate: u64,
    pub width: u32,
    pub avoided: VecDeque<(u64, u64)>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct View {
    pub team: u32,
    pub version: u64,
    pub layout: u64,
    pub sequence: u64,
    pub next_id: u64,
    pub deletions: u64,
    pub settings: Settings,
    pub extents: BTreeMap<u64, Extent>,
    pub jobs: BTreeMap<u64, Job>,
    pub segments: BTreeMap<u128, Sealed>,
    pub directories: BTreeMap<u128, Arc<Listing>>,
    pub marks: Paged<(SpanKey, u64), u64>,
    pub purging: BTreeMap<TraceId, u64>,
    pub staging: BTreeSet<u64>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub name: String,
    pub keys: BTreeMap<Key, Scope>,
    pub retention: Option<Duration>,
    pub retain_from: u64,
    pub horizon: u64,
    pub compact_through: u64,
    pub lost: BTreeSet<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Extent {
    pub replicas: Vec<Addr>,
    pub roster: u64,
    pub opened: u64,
    pub deletions: u64,
    pub closed: bool,
    pub saved: Vec<u64>,
    pub spans: u64,
    pub bytes: u64,
    pub first_start: u64,
    pub last_start: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sealed {
    pub segment: Segment,
    pub marked_through: u64,
    pub purged_through: u64,
    pub damaged: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Listing {
    pub directory: Directory,
    pub segments: Vec<u128>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub inputs: Inputs,
    pub worker: Addr,
    pub ticket: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Inputs {
    Extent(u64),
    Segments(Vec<u128>),
    Directories(Vec<u128>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Outputs {
    Segments { segments: Vec<(Segment, Directory)>, applied: Vec<Mark>, marked_through: u64, purged_through: u64 },
    Directory(Option<Arc<Listing>>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Part {
    pub extent: u64,
    pub batch: u32,
    pub bytes: u64,
    #[serde(with = "crate::ledger::identities")]
    pub spans: Vec<(SpanKey, Version)>,
    pub checked_through: u64,
    pub sealed: Vec<(u32, Copy)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Tick {
    pub from: u64,
    pub elapsed: u64,
    pub wall: u64,
    pub budget: u64,
    pub writer_rate: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    CreateTeam { name: String, nonce: u64 },
    Team(u32, TeamCommand),
    Tick(Tick),
    Leap(Option<Checkpoint>),
    Compact,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum TeamCommand {
    Keys { add: Option<(Key, Scope)>, revoke: Option<Key>, first: bool },
    Retention { retention: Option<Duration>, now: u64, nonce: u64 },
    Open { replicas: Vec<Addr>, roster: u64, nonce: u64 },
    Close { extent: u64 },
    Avoid { writer: u64 },
    Offered { rate: u64, writer_rate: u64 },
    Stage { request: u64, spans: u64, parts: Vec<Arc<Part>> },
    Unstage { request: u64 },
    Commit { request: u64, key: Key, parts: Vec<Arc<Part>>, staged: usize },
    Delete { key: Key, trace: TraceId },
    Begin(Job),
    Abort { job: u64 },
    Finish { job: u64, outputs: Outputs },
    Damaged { objects: Vec<u128> },
    Purged { through: u64 },
    GiveUp { extent: u64, batches: u32 },
    Repaired { marks: Vec<Mark>, last: bool },
}
