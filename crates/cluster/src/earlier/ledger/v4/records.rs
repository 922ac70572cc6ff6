//! The records of format 4's recovery, as they are stored.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use tidewrack_spans::TraceId;

use crate::ledger::{Settings, TeamId};

/// The stray batches of one extent.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Strays {
    pub holders: Vec<Addr>,
    /// In order of their turns, and none is empty.
    pub runs: Vec<Run>,
    /// Set if the extent was written only to keep spans that are [`LeftOut`].
    pub extract: Option<Extract>,
}

impl Strays {
    /// In order of their turns.
    pub fn each(&self, extent: u64) -> impl DoubleEndedIterator<Item = Stray> {
        self.runs.iter().flat_map(move |&Run { ref batches, sight, turn }| {
            let turn = move |batch| Turn { batch: turn.batch + (batch - batches.start), ..turn };
            batches.clone().map(move |batch| Stray { extent, batch, sight, turn: turn(batch) })
        })
    }
}

/// Batches of one extent whose turns follow each other.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub batches: Range<u32>,
    pub sight: Sight,
    /// The turn of the first.
    pub turn: Turn,
}

/// The copies of equal end that a stray replaces, by their sequence numbers.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Sight {
    pub through: u64,
    /// The start and the end of a further range.
    pub also: Option<(u64, u64)>,
    /// If another version was saved by this number, the stray is dropped whole.
    pub refuted_through: u64,
    /// Its request, if that has other parts, which are dropped with it.
    pub part_of: Option<u64>,
}

/// Orders a team's strays as they were written. They were saved from the last to the first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn {
    /// The sequence number in its receipt, or else one that the team had reached before.
    pub seen: u64,
    /// Milliseconds by its gateway's clock, or 0 if it has a receipt or no note.
    pub began: u64,
    /// Where it was first written.
    pub extent: u64,
    pub batch: u32,
}

/// One stray batch.
#[derive(Clone, Copy)]
pub struct Stray {
    pub extent: u64,
    pub batch: u32,
    pub sight: Sight,
    pub turn: Turn,
}

/// All of a team's strays, also those that have been saved again. Holders keep them until the new copies are sealed.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Originals {
    /// By extent.
    pub all: Arc<BTreeMap<u64, Strays>>,
    pub left_out: Option<LeftOut>,
    /// The sequence number of the last new copy.
    pub(super) copied_through: u64,
}

/// Spans of strays that were not saved again, because their check for resends needs a damaged object.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    /// The segments and leaves that they wait for.
    pub segments: BTreeSet<u128>,
    /// The first and the last of their start times.
    pub starts: (u64, u64),
    /// `None` if they are many.
    pub traces: Option<Arc<BTreeSet<TraceId>>>,
}

/// What an extent of left-out spans is rid of.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Extract {
    /// The traces of the deletions up to this one.
    pub deletions: u64,
    /// All spans that start before this.
    pub first_start: u64,
}

/// An extent's strays that only its holders have.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Unsaved {
    pub team: TeamId,
    pub extent: u64,
    pub holders: Vec<Addr>,
    pub batches: Vec<u32>,
}

impl Settings {
    /// Whether some strays are not saved again, or not in full.
    pub fn awaits_strays(&self) -> bool {
        !self.strays.is_empty() || self.originals.left_out.is_some()
    }

    /// The same, or another loss would list some again.
    pub(in crate::ledger) fn may_save_strays(&self) -> bool {
        self.awaits_strays() || !self.originals.all.is_empty()
    }

    /// All the strays, by extent, if they have been saved but for spans that are left out.
    pub(super) fn waiting_originals(&self) -> Option<&BTreeMap<u64, Strays>> {
        (self.strays.is_empty() && self.originals.left_out.is_some()).then_some(&*self.originals.all)
    }
}
