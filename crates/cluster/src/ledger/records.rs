//! What can be asked of a team group: commands, which Raft stores, and queries, which it does not.
//!
//! Commands and states are stored as postcard, under the format version of the cluster's charter. A new variant may go at
//! the end of its enum, and a new field as [`tidewrack_index::stored`] says. What a released command does must not change
//! (`released.rs`).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tidewrack_index::{Burial, Mark, Segment, directory::Directory};
use tidewrack_mesh::Addr;
use tidewrack_spans::{SpanKey, TraceId, note};

use super::{
    Checkpoint, Content, Job, Leftovers, Listing, TeamId, Update,
    common::{AcrossKey, CommonCommand, CommonQuery, Controls},
    epoch::Epoch,
    policy::Caps,
    retention::Now,
    revision::{Revision, Subject},
    v4,
};
use crate::{Scope, TeamStatus};

/// A command to a team group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    /// The team's number is part of its keys, so the first key follows in a command of its own. `nonce` tells a retry
    /// from a rival.
    CreateTeam {
        name: String,
        nonce: u64,
    },
    Team(TeamId, TeamCommand),
    Tick(Tick),
    /// An operator has accepted that the log may have lost its end. Numbers move into the new epoch, and the
    /// bucket's checkpoint takes the state's place if it is newer.
    Leap {
        epoch: Epoch,
        checkpoint: Option<Checkpoint>,
    },
    /// Has every team's present segments merged into as few as can be.
    Compact,
    /// Drops a team's keys, data and name. It goes by number, so a late one spares the name's next team.
    DeleteTeam(TeamId),
    /// Says how much memory the voters have for the group's lasting records.
    Room(super::room::Records),
    /// Says which holders are enough from now on, unless the group has a later rule.
    Rule(Arc<super::rule::Rule>),
    /// Carries out a command, unless its subject has changed since it was seen.
    At {
        subject: Subject,
        seen: Revision,
        command: Box<Command>,
    },
    /// Asks for a new checkpoint, which commits of spans alone do not.
    Count,
    /// A [`Self::Leap`] that also takes in what the remaining nodes hold.
    GoOn {
        epoch: Epoch,
        checkpoint: Option<Checkpoint>,
        holdings: Arc<super::Holdings>,
    },
    /// A job that the ledger had given up has stopped, and may have uploaded until now.
    Stopped,
    /// The bucket has a checkpoint with this number, and any restore will go on from it or a later one.
    Secured(u64),
    /// The group works though this epoch has been claimed, so no `accept-loss` up to that will list its copies here.
    Forgo(Epoch),
    /// Does what [`Self::Rule`] does, with only the changes.
    Amend(Box<super::rule::Amendment>),
    Common(CommonCommand),
    /// From format 6 on.
    Terms(super::allowance::Terms),
    /// A [`Self::Secured`] that leaves out the seals of these teams' extents, since the bucket may lack their segments. Format 6.
    SecuredBut(u64, Vec<(TeamId, u64)>),
    /// Says what time it is, in Unix nanoseconds. Format 6.
    Date(u64),
    /// These nodes hold the extent of a seal whose segment was not seen, as far as they can under this roster version. Format 6.
    Kept {
        team: TeamId,
        extent: u64,
        holders: Vec<Addr>,
        roster: u64,
    },
    /// Says what time the bucket's clock has reached. Format 6.
    BucketDate(u64),
}

/// A command about one team.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum TeamCommand {
    /// Adds one key and revokes another. A team's `first` key decides which of two rival creations has made it.
    Keys {
        add: Option<([u8; 32], Scope)>,
        revoke: Option<[u8; 32]>,
        first: bool,
    },
    Retention {
        retention: Option<Duration>,
        now: Now,
        nonce: u64,
    },
    Open {
        replicas: Vec<Addr>,
        roster: u64,
        nonce: u64,
    },
    Close {
        extent: u64,
    },
    /// Only in logs of formats before 5, where a busy writer asked to be passed over.
    Avoid {
        writer: u64,
    },
    /// A writer is being offered this many bytes a second times the team's width, whether or not they get committed.
    Offered {
        rate: u64,
        writer_rate: u64,
    },
    /// Holds parts of a large request for its commit. The first also limits the floor until then.
    Stage {
        request: u64,
        /// The spans of the whole request, which count against the team's allowance from the start.
        spans: u64,
        parts: Vec<Arc<Part>>,
        /// Whether the floor may still rise as far as it is due to by now, which the first one's advice names. In released formats
        /// it stays where it is, and so for as long as staged requests overlap.
        #[serde(with = "tidewrack_index::stored::since_4")]
        lets_floor_rise: bool,
    },
    /// Gives up a request's parts, and its place among those that were overtaken.
    Unstage {
        request: u64,
    },
    /// Saves a request: these parts and the `staged` ones.
    Commit {
        request: u64,
        key: [u8; 32],
        parts: Vec<Arc<Part>>,
        staged: usize,
        /// A sequence number that the team had reached when this was proposed. Released formats have none.
        #[serde(with = "tidewrack_index::stored::since_4")]
        seen: Option<u64>,
        /// Whether its outcome says how many notes were dropped.
        #[serde(with = "tidewrack_index::stored::since_6")]
        counts_dropped: bool,
        #[serde(with = "tidewrack_index::stored::since_6")]
        sender: super::Sender,
        /// For a single note whose client names a revision: a hash that all its tries have in common.
        #[serde(with = "tidewrack_index::stored::since_6")]
        print: Option<[u8; 16]>,
    },
    Delete {
        key: [u8; 32],
        trace: TraceId,
    },
    /// Claims a job's inputs. An extent among them is closed.
    Begin(Job),
    Abort {
        job: u64,
    },
    Finish {
        job: u64,
        outputs: Outputs,
        #[serde(with = "tidewrack_index::stored::since_4")]
        leftovers: Leftovers,
        /// The [keeper](super::Listing::keeper) of its new segments' filters, if that is not its worker.
        #[serde(with = "tidewrack_index::stored::since_7")]
        keeper: Option<Addr>,
    },
    /// These objects are missing or corrupt.
    Damaged {
        objects: Vec<u128>,
    },
    /// The traces of the deletions up to this one have left the bucket, but for some, which are sorted.
    Purged {
        through: u64,
        #[serde(with = "tidewrack_index::stored::since_4")]
        except: Vec<TraceId>,
    },
    /// Gives up an extent's batches from `batches` on, which no holder has any more.
    GiveUp {
        extent: u64,
        batches: u32,
    },
    /// Removes the marks that lost copies had caused, and lets the team go on.
    Repaired {
        marks: Vec<Mark>,
        last: bool,
    },
    /// Adds dead rows to a segment, and removes the marks that named them.
    Bury {
        epoch: Epoch,
        segment: u128,
        burial: Burial,
        clean_through: u64,
    },
    /// The traces of the deletions up to this one are left only in dead rows.
    Buried {
        epoch: Epoch,
        through: u64,
    },
    /// Moves the cutoff of retention on to where it is at this time, which has been shown to have passed.
    CatchUp {
        time: u64,
    },
    /// Only [format 4](super::v4) logs this. It saves a stray, which is named by its extent and batch.
    Salvage {
        stray: (u64, u32),
        part: Arc<Part>,
        left_out: Option<v4::LeftOut>,
    },
    /// A repair leaves the marks of these lost sequence numbers for later.
    Postpone {
        undecided: BTreeSet<u64>,
    },
    /// Removes some of those marks, and says which numbers are done.
    Resolve {
        epoch: Epoch,
        marks: Vec<Mark>,
        decided: BTreeSet<u64>,
    },
    /// Only format 4 logs this. It has all strays saved again.
    Relist,
    /// Keeps the spans that are visible now in storage, for as long as a cursor lasts.
    Hold,
    /// Only format 4 logs this. It gives an extent's strays other holders.
    MoveOriginals {
        extent: u64,
        seen: v4::Strays,
        holders: Vec<Addr>,
    },
    /// A download still reads this snapshot. It keeps only replaced copies in storage, not deleted or expired ones.
    Prolong {
        snapshot: u64,
    },
    /// Only format 4 logs this. It drops a stray, and the other parts of its request.
    Refute {
        stray: (u64, u32),
    },
    /// Only format 4 logs this. It puts an extent with only left-out spans in the place of an extent's strays.
    Extract {
        epoch: Epoch,
        extent: u64,
        seen: v4::Strays,
        extract: Option<(u64, v4::Strays)>,
    },
    /// Changes an object of the lost and found.
    Found {
        object: u128,
        command: super::replay::FoundCommand,
    },
    /// Log records of format 2 are being imported, of which none starts later than this. The team inherits them.
    Inherit {
        last_start: u64,
    },
    /// Carries out a command that expires spans as of `time`. What lies beyond `sure`, or beyond the time that the cutoff has
    /// reached, is [on probation](super::probation).
    OnProbation {
        time: u64,
        sure: u64,
        command: Box<TeamCommand>,
    },
    /// The date that is on probation was ahead by so many nanoseconds, or by more if a stop of unknown length has followed it.
    TakeBack {
        error: u64,
        has_stopped: bool,
    },
    /// The clocks have returned to the date that was taken back.
    Reinstate,
    /// Format 7.
    Search(super::searches::SearchCommand),
}

/// The group's sense of time. Its clock never runs ahead of real time, whatever the machines' clocks do.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Tick {
    /// The group's clock before the tick, in milliseconds.
    pub from: u64,
    pub elapsed: u64,
    /// For retention, if any team has one and enough clocks could be read.
    pub now: Option<Now>,
    /// How many identities and marks the group should hold at most.
    pub budget: u64,
    /// The bytes a second that one writer should take from one team.
    pub writer_rate: u64,
    /// Whether a team loses each writer as soon as it can spare it. Formats before 5 waited until that was a third of them.
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub trims: bool,
}

/// One batch of a request, which a majority of its extent's replicas hold.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub extent: u64,
    pub batch: u32,
    pub bytes: u64,
    /// In key order.
    #[serde(with = "super::identities")]
    pub spans: Vec<(SpanKey, Version)>,
    /// The writer looked for the spans in segments that hold everything up to this sequence number.
    pub checked_through: u64,
    /// The epoch of those segments. An earlier one's may hold copies that were lost with its log.
    pub checked_in: Epoch,
    /// What it found there, by index into `spans`.
    pub sealed: Vec<(u32, Copy)>,
    /// Those of its traces that the same view's [leaves](super::archive) have, sorted.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub deleted: Vec<TraceId>,
    /// It did not look for the spans that start before this cutoff.
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub checked_from: u64,
}

impl Part {
    pub fn content(&self) -> Content {
        let start = |span: Option<&(SpanKey, Version)>| span.map_or(0, |(key, _)| key.start);
        Content {
            spans: self.spans.len() as u64,
            bytes: self.bytes,
            first_start: start(self.spans.first()),
            last_start: start(self.spans.last()),
            notes: self.spans.iter().filter(|(key, version)| note::is_note(key, version.end)).count() as u64,
        }
    }
}

/// What tells two copies of a span apart.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub end: u64,
    pub digest: [u8; 16],
}

/// A saved copy of a span.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Copy {
    pub saved: u64,
    pub version: Version,
}

/// What a job made.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Outputs {
    Segments {
        segments: Vec<(Segment, Directory)>,
        applied: Vec<Mark>,
        marked_through: u64,
        purged_through: u64,
    },
    /// It replaces directories. If the input is a segment, this is its new filter, and the segment stays.
    Directory(Option<Arc<Listing>>),
    /// They have these ids, and those of the leaves that they replace.
    Leaves {
        ids: Arc<[TraceId]>,
        replaced: Vec<u128>,
        leaves: Vec<super::archive::Leaf>,
    },
    Found {
        /// The objects that leave or are listed anew, each with how many of its entries were not cleared when it was read.
        read: Vec<(u128, u64)>,
        found: Vec<Arc<super::found::FoundObject>>,
        /// Whether they take the place of format 4's strays.
        has_strays: bool,
    },
    /// The directories or volumes stay, and further jobs merge them.
    Plan(Arc<super::LongMerge>),
    Part(super::MergePart),
    /// It replaces volumes, or is a segment's column. Format 7.
    Volume(Option<Arc<super::Shelved>>),
}

/// What a command did.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Done {
    Plain,
    /// The number of the new team, extent or job.
    Id(u64),
    Write(Advice),
    /// The request is committed.
    Saved {
        advice: Advice,
        applied: super::Applied,
    },
    /// The commit changed nothing, since it would undo a request that it had not seen, or it is another's turn. It may be proposed again.
    Overtaken(Advice),
    /// So many entries of an object of the lost and found are not cleared.
    Left(u64),
}

/// What a team's next write should know.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Advice {
    /// How many nodes should write for the team.
    pub width: u32,
    /// How many extents should be open on them together, if that is more.
    pub lanes: u32,
    /// What its writers must have checked through.
    pub floor: u64,
    /// Tells them when there are new segments to check against.
    pub layout: u64,
    /// Of its last commit.
    pub sequence: u64,
    /// Its retention, and the cutoff that this has reached.
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub expiry: (Option<Duration>, u64),
}

/// Why a command changed nothing, or a query has no answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    NoTeam,
    NoKey,
    /// The name, or a job's input, belongs to another.
    Taken,
    /// The extent is closed, or the job, input or staged request is no longer current.
    Gone,
    /// A part was checked through less than the floor, or in an earlier epoch; or a command's subject has changed.
    Stale,
    /// Too much of the team's data waits to be sealed, or to be purged.
    Backlog,
    /// The team waits for its marks to be repaired.
    Repairing,
    /// The team's segments, or the ids of its deleted traces, have all the memory that they may.
    Full,
    /// The group has no number or no memory left for a team.
    TooManyTeams,
    /// The group's rule, which has this version, does not admit an extent's holders.
    Holders {
        rule: u64,
    },
    /// A span would replace a hidden copy that ends later, and the clocks have gone back from the date that hid it. Format 6.
    DateInDoubt,
}

/// A question to a team group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Query {
    /// The team's view, for one who has this version of it.
    View {
        team: TeamId,
        since: Option<u64>,
    },
    Key {
        team: TeamId,
        key: [u8; 32],
    },
    RoomForKey {
        team: TeamId,
        key: [u8; 32],
    },
    Advice {
        team: TeamId,
    },
    Find {
        name: String,
    },
    Teams(Caps),
    /// The extents that a node holds, with those of format 4's left-out spans, or else all that are listed.
    Extents {
        holder: Option<Addr>,
    },
    /// Counts the changes that a checkpoint must cover.
    Durable,
    /// Which of these extents, by team and number, no holder needs any more.
    Sealed(Vec<(TeamId, u64)>),
    /// Which of these objects no view will list again.
    Garbage(Vec<u128>),
    Rule,
    Revision(Subject),
    Common(CommonQuery),
    /// Those of format 4 that are not saved again.
    Strays,
    Unsecured {
        team: TeamId,
    },
    /// A batch of the team's deleted ids.
    ToArchive {
        team: TeamId,
        from: TraceId,
    },
    /// The latest start time of what the team has inherited.
    Inherited {
        team: TeamId,
    },
    /// Which of these traces were deleted, apart from those whose ids have moved to the leaves.
    Deleted {
        team: TeamId,
        traces: Vec<TraceId>,
    },
    /// From format 6 on.
    Load,
    /// Which of a part's spans stand in another extent than its own, and with what end. From format 6 on.
    EndsElsewhere {
        team: TeamId,
        part: Arc<Part>,
    },
    /// How far the group's dates have got. From format 6 on.
    Date,
    /// Like `View`, for only its [sealed part](super::View::sealed_part). From format 7 on.
    SealedPart {
        team: TeamId,
        since: Option<u64>,
    },
    /// One of a team's jobs, or else all without their requests. Format 7.
    Searches {
        team: TeamId,
        only: Option<u64>,
    },
}

impl Query {
    /// Whether all nodes ask it again and again, ahead of any need.
    pub fn is_routine(&self) -> bool {
        use super::common::CommonQuery::Controls;
        matches!(self, Self::Sealed(_) | Self::Garbage(_) | Self::SealedPart { .. } | Self::Common(Controls(Some(_))))
    }
}

/// The answer to the query of the same name.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Answer {
    View(Update),
    /// Without a scope if the key has been revoked or has expired.
    Key(Option<Scope>),
    RoomForKey(bool),
    Advice(Advice),
    Find(TeamId),
    /// Each with whether its `spans` is only an estimate.
    Teams(Vec<(TeamStatus, bool)>),
    Extents(Vec<ExtentSummary>),
    Durable(u64),
    /// With the number of a checkpoint that would say the same, and of the last that is known to be in the bucket.
    Sealed {
        extents: Vec<(TeamId, u64)>,
        durable: u64,
        secured: Option<u64>,
    },
    Garbage(Vec<u128>),
    /// With the holders of each unsealed extent that the rule does not admit.
    Rule {
        version: u64,
        outlawed: Vec<Vec<Addr>>,
    },
    Revision(Revision),
    /// These three answer a [`CommonQuery`].
    AcrossKeys(Vec<([u8; 32], Arc<AcrossKey>)>),
    Controls {
        revision: u64,
        clock: u64,
        news: Option<Arc<Controls>>,
    },
    Names(Vec<crate::NamedTeam>),
    Strays(Vec<v4::Unsaved>),
    Unsecured(Vec<Arc<super::unsecured::Unsecured>>),
    ToArchive(Vec<TraceId>),
    Inherited(u64),
    Deleted(Vec<TraceId>, Arc<Vec<super::archive::Leaf>>),
    Load(super::allowance::Load),
    EndsElsewhere(Vec<Option<u64>>),
    Date(super::calendar::Dates),
    Searches(Vec<Arc<super::searches::SearchJob>>),
}

/// An extent, in brief.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExtentSummary {
    pub team: TeamId,
    pub extent: u64,
    pub replicas: Vec<Addr>,
    pub closed: bool,
    /// A holder needs this many records to have every committed batch.
    pub batches: u32,
}
