//! A team's view: everything that a search needs to know, at one position of the ledger.
//!
//! The ledger changes a view only through [`Change`]s and new settings, and other nodes keep theirs current by [the same](super::history).

mod extents;
mod fresh;
mod layout;
mod stored;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewrack_index::{Mark, Object, Segment, directory::Directory};
use tidewrack_mesh::Addr;
use tidewrack_spans::TraceId;

use self::stored::Stored;
pub use self::{extents::Extents, fresh::Fresh, layout::Layout};
use super::{
    LongMerge, MergePart, Shelved, TeamId,
    archive::Leaf,
    epoch::{self, Epoch},
    found::FoundObject,
    paged::Paged,
    policy::is_keepable,
};
use crate::Scope;

/// In place of a sequence number: the batch is committed, but none of its spans stood. So it needs no marks.
pub const VOID: u64 = u64::MAX;

/// A short log with one writer. Its bytes are with its replicas; only their order is here.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    /// The holders, writer first.
    pub replicas: Vec<Addr>,
    /// The roster version at which they were chosen.
    pub roster: u64,
    /// The group's clock at opening.
    pub opened: u64,
    /// The team's deletions at opening.
    pub deletions: u64,
    /// A closed extent takes no more commits.
    pub closed: bool,
    /// Each batch's sequence number, [`VOID`], or 0 while it is not committed. The last is never 0.
    pub saved: Vec<u64>,
    /// What its committed batches hold.
    pub content: Content,
    /// An earlier release wrote it, so its spans are indexed anew when it is sealed.
    pub outdated: bool,
}

/// A summary of some spans.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Content {
    pub spans: u64,
    pub bytes: u64,
    pub first_start: u64,
    pub last_start: u64,
    /// How many of the spans are [notes](tidewrack_spans::note).
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub notes: u64,
}

impl Content {
    pub const NONE: Self = Self { spans: 0, bytes: 0, first_start: u64::MAX, last_start: 0, notes: 0 };

    pub fn without_notes(&self) -> u64 {
        self.spans - self.notes
    }

    pub fn add(&mut self, other: Self) {
        self.spans += other.spans;
        self.notes += other.notes;
        self.bytes += other.bytes;
        self.first_start = self.first_start.min(other.first_start);
        self.last_start = self.last_start.max(other.last_start);
    }
}

impl Extent {
    /// Each batch's sequence number, or 0 if no search may see it.
    pub fn visible(&self) -> Vec<u64> {
        self.saved.iter().map(|&saved| if saved == VOID { 0 } else { saved }).collect()
    }

    /// The sequence numbers of its committed batches that are not void.
    pub fn sequences(&self) -> impl Iterator<Item = u64> + '_ {
        self.saved.iter().copied().filter(|&saved| saved != 0 && saved != VOID)
    }

    pub fn bounds(&self) -> Bounds {
        Bounds {
            starts: (self.content.first_start, self.content.last_start),
            saved: (self.sequences().min().unwrap_or(u64::MAX), self.sequences().max().unwrap_or(0)),
        }
    }
}

/// A segment, and what was true of the team when it was written.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Sealed {
    pub segment: Segment,
    /// It carries every mark of its copies up to this sequence number.
    pub marked_through: u64,
    /// It holds no trace of the team's deletions up to this number.
    pub purged_through: u64,
    /// Its object is missing or corrupt, so merges leave it alone.
    pub damaged: bool,
}

impl Sealed {
    pub fn id(&self) -> u128 {
        self.segment.object.id
    }

    pub fn bounds(&self) -> Bounds {
        let segment = &self.segment;
        Bounds { starts: (segment.first_start, segment.last_start), saved: (segment.first_saved, segment.last_saved) }
    }

    /// Its bounds with times that take in those that retention goes by, in place of the starts.
    pub fn expiring(&self) -> Bounds {
        Bounds { starts: (self.segment.first_time(), self.segment.last_time()), ..self.bounds() }
    }
}

/// The least and greatest start time and sequence number in an extent or segment.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Bounds {
    pub starts: (u64, u64),
    pub saved: (u64, u64),
}

impl Bounds {
    /// Whether it may hold a copy with this start and sequence number.
    pub fn covers(self, start: u64, saved: u64) -> bool {
        (self.starts.0..=self.starts.1).contains(&start) && (self.saved.0..=self.saved.1).contains(&saved)
    }

    /// For a source that has notes, if it does, none of which was saved before this time.
    pub fn noted_from(self, first: Option<u64>) -> Bounds {
        Bounds { starts: first.map_or(self.starts, |first| (first, u64::MAX)), ..self }
    }
}

/// A directory, and the segment behind each column. Columns outlive their segments until the next merge.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub directory: Directory,
    pub segments: Vec<u128>,
    /// The node that caches it whole and answers for it, if it is small enough.
    #[serde(with = "tidewrack_index::stored::since_3")]
    pub keeper: Option<Addr>,
}

impl Listing {
    pub fn new(directory: Directory, segments: Vec<u128>, maker: Option<&Addr>) -> Self {
        Self { keeper: maker.filter(|_| is_keepable(&directory)).cloned(), directory, segments }
    }
}

/// What a job replaces. No two jobs have an input in common.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Inputs {
    Extent(u64),
    Segments(Vec<u128>),
    Directories(Vec<u128>),
    /// Those that the ledger has, and the [leaves](super::archive).
    DeletedIds,
    /// The objects of the [lost and found](super::found) that are untidy, or else format 4's strays.
    Found,
    /// One part of a [`LongMerge`], which has claimed its inputs.
    Part {
        merge: u64,
        part: u32,
    },
    /// All parts of one, and its inputs.
    Join(u64),
    /// The column that a segment lacks. The segment is not claimed, so its erasure never waits for this. Format 7.
    Column(u128),
    /// Format 7.
    Volumes(Vec<u128>),
}

/// A seal or merge in progress. Only a listed job can commit, and its objects are named after it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub inputs: Inputs,
    pub worker: Addr,
    /// Chosen by the worker, which answers for it.
    pub ticket: u64,
}

/// A team's API keys, by their hashes.
pub type Keys = Paged<[u8; 32], Scope>;

/// A team's settings, and its counters that change rarely.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub name: String,
    /// Only [`Change::Keys`] changes them.
    pub keys: Keys,
    /// It bounds what a team stores and what its counts cost. It is off because it deletes for good, and only the team knows how long
    /// it needs its traces. See `journal/switches.md`.
    pub retention: Option<Duration>,
    /// Spans that start before this have expired.
    pub retain_from: u64,
    /// Later cutoffs than that, each for the copies saved up to a sequence number, as (number, cutoff), oldest first.
    pub former_cutoffs: Vec<(u64, u64)>,
    /// Snapshots from this one on can be read.
    pub horizon: u64,
    /// Segments that hold nothing saved after this sequence number are merged as far as the caps allow.
    pub compact_through: u64,
    /// Sequence numbers of batches that an operator gave up. The team waits until its marks are repaired.
    pub lost: BTreeSet<u64>,
    /// The team was deleted. Its view stays, empty, so that its number is not given out again.
    pub deleted: bool,
    /// The traces of the deletions up to this number are left only in dead rows, so searches need not be told of them.
    #[serde(with = "tidewrack_index::stored::since_3")]
    pub buried_through: u64,
    /// See [`View::inherited`]. The first commit of a later format sets it.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub inherited: Option<(u64, u64)>,
    /// Sequence numbers that were given up, and whose marks can't be repaired while a segment is damaged. Those stay as they are.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub undecided: BTreeSet<u64>,
    /// These two are set only by an [unfinished recovery of format 4](super::v4).
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub strays: BTreeMap<u64, super::v4::Strays>,
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub originals: super::v4::Originals,
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub holds: super::holds::Holds,
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub probation: super::probation::Probation,
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub rescued: super::rescued::Rescued,
}

/// One team at one position of the ledger. Cloning it is cheap.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct View {
    pub team: TeamId,
    /// Counts changes.
    pub version: u64,
    /// The sequence number of the last commit, which is the newest snapshot.
    pub sequence: u64,
    /// Extents and jobs are numbered from this one counter.
    pub next_id: u64,
    /// Counts deletions.
    pub deletions: u64,
    /// The protobuf of all committed requests.
    pub ingested_bytes: u64,
    pub settings: Arc<Settings>,
    pub fresh: Fresh,
    pub layout: Layout,
    pub jobs: Arc<BTreeMap<u64, Job>>,
    /// Deleted traces that may still be stored, with the number of their deletion.
    pub purging: Arc<BTreeMap<TraceId, u64>>,
    /// Requests that are being staged, whose batches are worth waiting for.
    pub staging: BTreeSet<u64>,
    /// The ids of deleted traces that were archived, in order.
    pub leaves: Arc<Vec<Leaf>>,
    /// The lost and found, by object.
    pub found: Arc<BTreeMap<u128, Arc<FoundObject>>>,
    pub merges: Arc<BTreeMap<u64, Arc<LongMerge>>>,
}

/// One step from a view to the next.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Keys {
        add: Option<([u8; 32], Scope)>,
        revoke: Option<[u8; 32]>,
    },
    /// An extent is opened, closed or cut short.
    Extent(u64, Arc<Extent>),
    /// A request is committed. All its batches share the next sequence number, except that one without spans is void.
    Commit(Vec<(u64, u32, Content)>, Vec<Mark>),
    Staging(u64, bool),
    Job(u64, Option<Job>),
    Swap(Arc<Swap>),
    Delete(TraceId),
    /// The deletions up to this number have left storage, but for some traces, which are sorted.
    Purged(u64, Vec<TraceId>),
}

impl Change {
    /// How many marks it adds or removes.
    pub fn marks(&self) -> usize {
        match self {
            Self::Commit(_, marks) => marks.len(),
            Self::Swap(swap) => swap.marks.len(),
            _ => 0,
        }
    }
}

/// What leaves a view, and what enters in the same instant.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Swap {
    pub extent: Option<u64>,
    /// Objects of any kind.
    pub objects: Vec<u128>,
    pub marks: Vec<Mark>,
    pub new_segments: Vec<Arc<Sealed>>,
    pub new_directories: Vec<Arc<Listing>>,
    pub new_leaves: Vec<Leaf>,
    pub new_found: Vec<Arc<FoundObject>>,
    pub new_merge: Option<Arc<LongMerge>>,
    /// After its merge's number and its own.
    pub new_part: Option<(u64, u32, MergePart)>,
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub new_volumes: Vec<Arc<Shelved>>,
}

impl View {
    pub fn apply(&mut self, change: &Change) {
        self.version += 1;
        match change {
            Change::Keys { add, revoke } => {
                let keys = &mut Arc::make_mut(&mut self.settings).keys;
                add.iter().for_each(|&(key, scope)| keys.insert(key, scope));
                revoke.iter().for_each(|key| keys.remove(key));
            }
            Change::Extent(id, extent) => {
                self.next_id = self.next_id.max(id + 1);
                self.fresh.extents.insert(*id, extent.clone());
            }
            Change::Commit(batches, marks) => self.commit(batches, marks),
            Change::Staging(request, true) => drop(self.staging.insert(*request)),
            Change::Staging(request, false) => drop(self.staging.remove(request)),
            Change::Job(id, Some(job)) => {
                self.next_id = self.next_id.max(id + 1);
                Arc::make_mut(&mut self.jobs).insert(*id, job.clone());
            }
            Change::Job(id, None) => drop(Arc::make_mut(&mut self.jobs).remove(id)),
            Change::Swap(swap) => self.swap(swap),
            Change::Delete(trace) => {
                self.deletions += 1;
                Arc::make_mut(&mut self.purging).insert(*trace, self.deletions);
            }
            Change::Purged(through, except) => self.purged(*through, except),
        }
    }

    /// The copies of those traces that once stood are gone, and no job will apply the marks that named them.
    fn purged(&mut self, through: u64, except: &[TraceId]) {
        let is_done = |trace: &TraceId, number: u64| number <= through && except.binary_search(trace).is_err();
        let gone = |trace| self.purging.get(&trace).is_some_and(|&number| is_done(&trace, number));
        for (mark, replaced) in self.fresh.marks.clone().iter() {
            if mark.1 != *replaced && gone(mark.0.trace) {
                self.fresh.marks.remove(mark);
            }
        }
        Arc::make_mut(&mut self.purging).retain(|trace, number| !is_done(trace, *number));
    }

    fn commit(&mut self, batches: &[(u64, u32, Content)], marks: &[Mark]) {
        self.sequence += 1;
        self.ingested_bytes += batches.iter().map(|(_, _, content)| content.bytes).sum::<u64>();
        self.fresh.commit(self.sequence, batches, marks);
    }

    fn swap(&mut self, swap: &Swap) {
        self.layout.swap(self.version, swap);
        self.fresh.swap(swap);
        self.swap_leaves(&swap.objects, &swap.new_leaves);
        self.swap_merges(swap);
        if !self.found.is_empty() || !swap.new_found.is_empty() {
            let found = Arc::make_mut(&mut self.found);
            swap.objects.iter().for_each(|id| drop(found.remove(id)));
            found.extend(swap.new_found.iter().map(|new| (new.object.id, new.clone())));
        }
    }

    /// The last epoch that the team was carried into.
    pub fn epoch(&self) -> Epoch {
        epoch::of(self.version)
    }

    /// Every batch up to this sequence number is in a segment.
    pub fn sealed_through(&self) -> u64 {
        self.fresh.extents.first_saved().map_or(self.sequence, |first| first - 1)
    }

    /// Only what writers check spans against: the layout, how far that has every copy, and the archived deletions.
    pub fn sealed_part(&self) -> Self {
        let (layout, leaves) = (self.layout.clone(), self.leaves.clone());
        Self {
            team: self.team,
            version: self.version,
            sequence: self.sealed_through(),
            layout,
            leaves,
            ..Self::default()
        }
    }

    /// The last sequence number and the latest start time of what formats before 4 have saved.
    pub fn inherited(&self) -> (u64, u64) {
        self.settings.inherited.unwrap_or_else(|| {
            let sealed = self.layout.segments.values().map(|sealed| sealed.segment.last_start);
            let unsealed = self.fresh.extents.values().map(|extent| extent.content.last_start);
            (self.sequence, sealed.chain(unsealed).max().unwrap_or(0))
        })
    }

    /// The bytes of the segments and extents that an earlier release wrote.
    pub fn outdated_bytes(&self) -> u64 {
        let segments =
            self.layout.segments.values().map(|sealed| &sealed.segment).filter(|segment| segment.is_outdated());
        let extents = self.fresh.extents.values().filter(|extent| extent.outdated).map(|extent| extent.content.bytes);
        segments.map(|segment| segment.object.len).chain(extents).sum()
    }

    /// The deleted traces that a source written after `purged_through` deletions may hold, in order.
    pub fn deleted_since(&self, purged_through: u64) -> Vec<TraceId> {
        self.purging.iter().filter(|&(_, &number)| number > purged_through).map(|(&trace, _)| trace).collect()
    }

    /// Whether a later extent or job may get this number.
    pub fn may_issue(&self, number: u64) -> bool {
        number >= self.next_id && !self.settings.deleted
    }

    /// Whether this view needs the object, or a job that is or may be listed can still commit it.
    pub fn may_need(&self, id: u128) -> bool {
        let (_, job) = super::object_maker(id);
        self.may_issue(job) || self.jobs.contains_key(&job) || self.object(id).is_some()
    }

    /// The objects that can't be made again: segments, leaves and the lost and found. Each comes with whether it is known to be
    /// missing or corrupt.
    pub fn irreplaceable(&self) -> impl Iterator<Item = (Object, bool)> + '_ {
        let segments = self.layout.segments.values().map(|sealed| (sealed.segment.object, sealed.damaged));
        let leaves = self.leaves.iter().map(|leaf| (leaf.object, leaf.damaged));
        segments.chain(leaves).chain(self.found.values().map(|found| (found.object, found.damaged)))
    }

    /// Whether this is a segment in which all has expired. It is kept only for cursors, or in case the date is wrong.
    pub fn hides(&self, id: u128) -> bool {
        let sealed = self.layout.segments.get(&id);
        sealed.is_some_and(|it| it.segment.last_time() < self.settings.cutoff_for(it.segment.last_saved))
    }

    /// Those, and the directories and volumes.
    pub fn objects(&self) -> impl Iterator<Item = Object> + '_ {
        let directories = self.layout.directories.values().flat_map(|listing| listing.directory.objects());
        let volumes = self.layout.volumes.values().flat_map(|shelved| shelved.volume.objects());
        self.irreplaceable().map(|(object, _)| object).chain(directories).chain(volumes)
    }

    /// Its object with this id.
    pub fn object(&self, id: u128) -> Option<Object> {
        let derived = || self.layout.objects_with(id).find(|object| object.id == id);
        let leaf = || self.leaves.iter().map(|leaf| leaf.object).find(|object| object.id == id);
        let found = || self.found.get(&id).map(|found| found.object);
        let segment = self.layout.segments.get(&id).map(|sealed| sealed.segment.object);
        segment.or_else(derived).or_else(leaf).or_else(found).or_else(|| self.written_part(id))
    }

    /// The objects that are known to be missing or corrupt.
    pub fn damaged(&self) -> impl Iterator<Item = u128> + '_ {
        self.irreplaceable().filter(|&(_, is_damaged)| is_damaged).map(|(object, _)| object.id)
    }

    /// The extents, segments, directories and volumes that jobs and long merges are replacing.
    pub fn busy(&self) -> BTreeSet<u128> {
        let merging = self.merges.values().flat_map(|merge| &merge.inputs).map(|(id, _)| *id);
        self.jobs.values().flat_map(|job| job.inputs.ids()).chain(merging).collect()
    }
}

impl Inputs {
    /// Object ids are far above extent numbers, so the two can share a set.
    pub fn ids(&self) -> Vec<u128> {
        match self {
            Self::Extent(extent) => vec![u128::from(*extent)],
            Self::Segments(ids) | Self::Directories(ids) | Self::Volumes(ids) => ids.clone(),
            // No extent or object has these numbers.
            Self::DeletedIds => vec![0],
            Self::Found => vec![u128::MAX],
            Self::Part { merge, part } => vec![!super::object_id(0, *merge, *part)],
            Self::Join(merge) => vec![!super::object_id(0, *merge, u32::MAX)],
            Self::Column(segment) => vec![!segment],
        }
    }
}
