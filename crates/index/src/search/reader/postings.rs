//! Where a source's terms stand, and who holds those positions.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;

use super::Opened;
use crate::budget::Claim;
use crate::codec::corrupt;
use crate::search::{Bits, Findings, Gate, Judge, NumberTerms, Union};
use crate::term::{Term, TermRange};
use crate::{Io, Result};

/// The positions of one term, not yet read.
#[derive(Debug, Clone)]
pub(crate) struct List {
    pub term: Term,
    /// About how many there are, at least 1.
    pub count: u32,
    /// Where to find them; only the source knows what the numbers mean.
    pub at: (u32, u32),
    /// False if other terms may stand at some of them.
    pub is_exact: bool,
    /// Set if it stands for many terms. The source then knows nothing of it.
    pub union: Option<Arc<Union>>,
}

/// The blocks of postings that a search has read.
pub(crate) struct Blocks<'a, I: Io> {
    pub by_number: HashMap<u32, Bytes>,
    pub claim: Claim<'a, I>,
}

impl<'a, I: Io> Blocks<'a, I> {
    pub fn new(io: &'a I) -> Self {
        Blocks { by_number: HashMap::default(), claim: Claim::empty(io) }
    }

    /// The same blocks, to which more can be added for a while. They stay claimed by `self`.
    pub fn share(&'a self, io: &'a I) -> Self {
        Blocks { by_number: self.by_number.clone(), claim: Claim::empty(io) }
    }

    pub fn get(&self, number: u32) -> Result<&Bytes> {
        self.by_number.get(&number).ok_or_else(|| corrupt("the index of terms is out of order"))
    }
}

/// Lists of positions, sets of rows, and the owners of positions.
pub(crate) trait Postings: Opened {
    /// Whether numbers have terms that sort.
    fn lists_numbers(&self) -> bool {
        true
    }

    /// All its numbers, if reading them costs less than the text of so many values. They are added to `claim`.
    fn number_terms(
        &self,
        _values: usize,
        _claim: &mut Claim<'_, Self::Io>,
    ) -> impl Future<Output = Result<Option<NumberTerms>>> + Send {
        async { Ok(None) }
    }

    /// Positions among which are all that these rows and their origins hold, as far as that is known without a read.
    fn zones(&self, rows: &[Range<u32>]) -> Vec<Range<u32>>;

    /// `None` if the term is known to be absent.
    fn list(&self, term: Term) -> Option<List>;

    /// What it has of a range of terms in some zones, and perhaps elsewhere, in no order. That is added to `claim`.
    fn union(
        &self,
        range: &TermRange,
        zones: &[Range<u32>],
        claim: &mut Claim<'_, Self::Io>,
    ) -> impl Future<Output = Result<Union>> + Send;

    /// The positions at which the terms of some lists have just followed each other, if the source has a list of them.
    fn gram(&self, _words: &[List]) -> Option<List> {
        None
    }

    /// The number of the set of rows in which they do, if the source has one.
    fn set(&self, _words: &[List]) -> Option<u32> {
        None
    }

    /// How many rows of such a set pass the gate, if that is known without reading it.
    fn stored_count(&self, _set: u32, _gate: &Gate) -> impl Future<Output = Result<Option<u64>>> + Send {
        async { Ok(None) }
    }

    /// Reads such sets in one round, and adds them to `claim`. They are of slots if the source [has those](Opened::slotted).
    fn sets(&self, _sets: &[u32], _claim: &mut Claim<'_, Self::Io>) -> impl Future<Output = Result<Vec<Bits>>> + Send {
        async { Ok(Vec::new()) }
    }

    /// The part of `anchors` in which a phrase's window may end, as far as that is known without a read. `window` has
    /// the list of each of its tokens, and where that stands from the anchor.
    fn narrow<'l>(&self, _window: impl Iterator<Item = (i32, &'l List)>, anchors: &[Range<u32>]) -> Vec<Range<u32>> {
        anchors.to_vec()
    }

    /// Reads, in one round, what lists have in some ranges of positions.
    fn load(
        &self,
        wanted: &[(&List, &[Range<u32>])],
        blocks: &mut Blocks<'_, Self::Io>,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Appends the positions that a loaded list has in some ranges, in order. `claim` covers the capacity of `out`.
    fn decode(
        &self,
        blocks: &Blocks<Self::Io>,
        list: &List,
        ranges: &[Range<u32>],
        out: &mut Vec<u32>,
        claim: &mut Claim<Self::Io>,
    ) -> Result<()>;

    /// Sets `found[i]` to whether a loaded list has the position `shift` after `anchors[i]`, which are in order.
    fn probe(
        &self,
        blocks: &Blocks<Self::Io>,
        list: &List,
        anchors: &[u32],
        shift: i32,
        found: &mut [bool],
    ) -> Result<()>;

    /// Shows each judge the runs that may hold its candidates, and notes what it says for their owners.
    fn holders(&self, judges: &[Judge], findings: &mut Findings<Self::Io>) -> impl Future<Output = Result<()>> + Send;

    /// Whether that may place a plain match in the lead of an owner's run.
    fn may_match_in_leads(&self) -> bool {
        false
    }

    /// Whether looking up the holders of some of these positions would take a round, for [plain matches](Judge::plain_matches) or for others.
    fn lacks_holders(&self, _zones: &[Range<u32>], _are_plain: bool) -> bool {
        false
    }
}
