//! A team's lost and found: objects in the bucket with the spans whose commits, if they had any, were lost.
//!
//! `accept-loss` writes the objects, and gives each a [`Claim`]. The group's leader then [replays](super::replay) their spans.
//! A span that is not saved stays listed for the operator. An object changes only once the copies that cleared its spans are
//! sealed, so a second loss can replay it again.

use std::{cmp::Ordering, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_index::Object;

use super::epoch::{self, Epoch};
use crate::Reason;

/// What the evidence allows for some spans. The strongest sorts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// A receipt shows that they were committed, after all that the ledger has kept.
    Proven,
    /// They may have been acknowledged. New spans and later ends are saved, and nothing else.
    Unproven,
    /// They are only listed.
    None(Reason),
    /// They stood at this sequence number, and their team went on taking writes. From format 6 on.
    Stood(u64),
}

impl Ord for Claim {
    fn cmp(&self, other: &Self) -> Ordering {
        let place = |claim: &Self| match *claim {
            Self::Proven => (0, 0, None),
            Self::Stood(at) => (1, !at, None),
            Self::Unproven => (2, 0, None),
            Self::None(reason) => (3, 0, Some(reason)),
        };
        place(self).cmp(&place(other))
    }
}

impl PartialOrd for Claim {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Claim {
    /// That of spans which lack what they shared with a lost log record, or come from a raw object. They are listed as
    /// [`Reason::Unreadable`], but a claim with that reason means that an object is raw.
    pub const DEFACED: Self = Self::None(Reason::Unchecked);

    /// The sequence numbers of the copies with the same end that it replaces, unless it saves nothing.
    pub fn replaces(self, loss: Epoch) -> Option<Range<u64>> {
        match self {
            Self::Proven => Some(0..epoch::start(loss)),
            Self::Stood(at) => Some(0..at + 1),
            Self::Unproven => Some(0..0),
            Self::None(_) => None,
        }
    }
}

/// What has become of one span.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    /// It is yet to be replayed.
    Due,
    Listed(Reason),
    /// It is saved, outdated, deleted, expired or discarded, and leaves the object when that is next written.
    Cleared,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    /// Some entries are due.
    Due,
    /// Its spans were cleared on the strength of copies up to this sequence number, of which some are unsealed.
    Replayed(u64),
    Final,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct FoundObject {
    pub object: Object,
    /// Its length once it is decompressed.
    pub bytes: u64,
    /// The first epoch after the one that its spans were written in.
    pub loss: Epoch,
    pub claim: Claim,
    /// One for each span, in the object's order. If it [is raw](Self::is_raw), one for each log record.
    pub entries: Vec<Entry>,
    /// The first and the last of their start times.
    pub starts: (u64, u64),
    pub stage: Stage,
    /// It holds no trace of the team's deletions up to this number.
    pub purged_through: u64,
    /// It is missing or corrupt, so only the searches that need it wait for it.
    pub damaged: bool,
    /// The cutoffs that were lifted before this sequence number have judged its spans already. A seal sets it, from format 6 on.
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub judged_at: u64,
}

impl FoundObject {
    /// A retention takes its spans for copies with this sequence number.
    pub fn expires_as(&self) -> u64 {
        epoch::start(self.loss).max(self.judged_at)
    }

    /// Whether it has log records that could not be turned into spans.
    pub fn is_raw(&self) -> bool {
        self.claim == Claim::None(Reason::Unreadable)
    }

    /// Whether an entry may have been acknowledged, and is replayed once a damaged object is back.
    pub fn awaits(&self, entry: Entry) -> bool {
        !matches!(self.claim, Claim::None(_)) && matches!(entry, Entry::Due | Entry::Listed(Reason::Unchecked))
    }

    pub fn is_awaited(&self) -> bool {
        self.entries.iter().any(|&entry| self.awaits(entry))
    }

    /// How many of its entries are not cleared.
    pub fn left(&self) -> usize {
        self.entries.iter().filter(|&&entry| entry != Entry::Cleared).count()
    }

    /// Sorts objects for replaying. A span yields to those that were replayed before it, so the strongest come first.
    pub fn precedence(self: &Arc<Self>) -> impl Ord + use<> {
        let strength = [matches!(self.claim, Claim::None(_)), self.claim >= Claim::Unproven];
        (strength, std::cmp::Reverse(self.loss), self.object.id)
    }
}
