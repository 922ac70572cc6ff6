//! What a search needs of a source.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use tidewrack_spans::text::{Mode, Tokenizer, strings};
use tidewrack_spans::{SpanKey, TraceId};

use super::{Bits, Findings, Gate, Judge, NumberTerms, Sifted, Union};
use crate::budget::Claim;
use crate::codec::{corrupt, utf8};
use crate::column::{Buckets, Column, Intrinsic};
use crate::form::Form;
use crate::recipe::{Owner, Run};
use crate::row::Row;
use crate::term::{CONTEXT, Term, TermRange};
use crate::threshold::Threshold;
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

/// Asks whether these positions hold a phrase's tokens, from the one at `offset` on. No positions stand for a
/// blank piece, which has nothing to check but is worth reading along: a snippet will need it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Check {
    pub positions: Range<u32>,
    pub offset: u32,
}

impl Check {
    /// Where it looks for one of the phrase's tokens, if it does.
    pub fn position_of(&self, token: u32) -> Option<u32> {
        self.positions.clone().nth(token.checked_sub(self.offset)? as usize)
    }
}

pub(crate) struct PieceText<'a> {
    /// The positions that it takes, without its lead.
    pub extent: Range<u32>,
    pub form: Form,
    pub text: Cow<'a, [u8]>,
}

impl PieceText<'_> {
    /// The values of a [`Mode::STRINGS`] piece that overlap these positions, each with its mode.
    pub fn strings_in(&self, positions: &Range<u32>, tokenizer: &mut Tokenizer) -> Result<Vec<(&str, Mode)>> {
        let (mut position, mut found) = (self.extent.start, Vec::new());
        for (value, mode) in strings(utf8(&self.text)?) {
            let start = position;
            position += 1;
            tokenizer.tokens(value, mode, |_| position += 1);
            found.extend((start < positions.end && positions.start < position).then_some((value, mode)));
        }
        Ok(found)
    }
}

/// The text of some pieces, in order of position.
pub(crate) struct Pieces<'a, I: Io> {
    pub list: Vec<PieceText<'a>>,
    pub claim: Claim<'a, I>,
}

impl<'a, I: Io> Pieces<'a, I> {
    pub fn overlapping(&self, positions: Range<u32>) -> impl Iterator<Item = &PieceText<'a>> {
        let first = self.list.partition_point(|piece| piece.extent.end <= positions.start);
        self.list[first..].iter().take_while(move |piece| piece.extent.start < positions.end)
    }
}

/// A source, opened. Its *rows* are its copies of spans, numbered in order of key. Lists of ranges are sorted and
/// disjoint.
pub(crate) trait Reader: Sync {
    type Io: Io;

    /// About how many positions the first wave of a search should read.
    const WAVE: u64;

    /// Skipping fewer positions than this saves nothing.
    const HOLE: u32;

    fn wave(&self) -> u64 {
        Threshold::new(Self::WAVE, 1).get()
    }

    fn hole(&self) -> u32 {
        Threshold::new(Self::HOLE, 0).get()
    }

    fn io(&self) -> &Self::Io;

    fn rows(&self) -> u32;

    fn origins(&self) -> u32;

    /// The length of the position stream.
    fn positions(&self) -> u32;

    /// Calls `each` with the number and name of these fields, and perhaps of others, in order. It returns about how many
    /// nanoseconds it took.
    fn visit_fields(
        &self,
        numbers: &[Range<u32>],
        each: impl FnMut(u32, &str) -> Result<usize> + Send,
    ) -> impl Future<Output = Result<()>> + Send;
    /// How many tokens before a run the stream shows as they are in its value.
    fn context(&self) -> u32 {
        CONTEXT as u32
    }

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

    /// Rows among which are all of some sorted traces, if that is cheaper to find out than to look at every row.
    fn rows_near(&self, _traces: &[TraceId]) -> impl Future<Output = Result<Option<Vec<Range<u32>>>>> + Send {
        async { Ok(None) }
    }

    /// Rows among which are all that the search needs.
    fn scope(&self, gate: &Gate) -> impl Future<Output = Result<Vec<Range<u32>>>> + Send;

    /// Which rows pass the gate, if that is known of any without reading them.
    fn sift(&self, _gate: &Gate) -> impl Future<Output = Result<Option<Sifted>>> + Send {
        async { Ok(None) }
    }

    /// Whether [`Reader::column`] is so cheap that a condition is best decided for all rows at once.
    fn has_column(&self, field: Intrinsic) -> bool;

    /// What some rising rows have in a field. Its texts are added to `claim`.
    fn column(
        &self,
        rows: &[u32],
        field: Intrinsic,
        claim: &mut Claim<'_, Self::Io>,
    ) -> impl Future<Output = Result<Column>> + Send {
        Column::of_rows(self, rows, field, claim)
    }

    /// Those of some rows whose `@call` fields only their spans tell.
    fn unkept_calls(&self, rows: &Bits) -> impl Future<Output = Result<Bits>> + Send;

    /// The intervals in which some rising rows start.
    fn buckets(&self, rows: &[u32], interval: u64) -> impl Future<Output = Result<Buckets>> + Send {
        Buckets::of_rows(self, rows, interval)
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

    /// Reads such sets in one round, and adds them to `claim`.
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

    /// Whether looking up the holders of some of these positions would take a round, for [plain matches](Judge::plain_matches) or for others.
    fn lacks_holders(&self, _zones: &[Range<u32>], _are_plain: bool) -> bool {
        false
    }

    /// The origin of each row.
    fn origins_of(&self, rows: Range<u32>) -> impl Future<Output = Result<Vec<u32>>> + Send;

    /// The number of each of some rows' recipes. The rows are in order.
    fn recipes_of(&self, rows: &[u32]) -> impl Future<Output = Result<Vec<u32>>> + Send {
        recipes_in_rows(self, rows)
    }

    /// Calls `each` with these rows, which are in either order of key, in that order.
    fn visit_rows(&self, rows: &[u32], each: impl FnMut(u32, &Row) + Send) -> impl Future<Output = Result<()>> + Send;

    /// The same for rising rows, with only their keys, which may be several times quicker.
    fn visit_keys(
        &self,
        rows: &[u32],
        mut each: impl FnMut(u32, &SpanKey) + Send,
    ) -> impl Future<Output = Result<()>> + Send {
        self.visit_rows(rows, move |number, row| each(number, &row.key))
    }

    /// Calls `each` with each part of these owners' recipes: the owner's index, the number of the part's first run, and
    /// its runs. The owners come in any order, and the parts of each in theirs.
    fn visit_recipes(
        &self,
        owners: &[Owner],
        each: impl FnMut(usize, usize, &[Run]) -> Result<()> + Send,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Answers checks of one phrase. They may overlap and come in any order.
    fn spells(&self, phrase: &[Term], checks: &[Check]) -> impl Future<Output = Result<Vec<bool>>> + Send;

    /// The text of the pieces that overlap these positions.
    fn pieces(&self, ranges: &[Range<u32>]) -> impl Future<Output = Result<Pieces<'_, Self::Io>>> + Send;

    /// How many blocks its text is stored in, if it is stored.
    fn text_blocks(&self) -> u32 {
        0
    }

    /// Whether the text at these positions is much more than a snippet needs.
    fn is_bulky(&self, range: &Range<u32>) -> bool;

    /// Whether it is bulky, or would take a round more than what was read ahead.
    fn is_costly(&self, range: &Range<u32>) -> bool {
        self.is_bulky(range)
    }

    /// Readies rows that may become hits, and the text that their snippets will need, if that spares rounds.
    fn read_ahead(&self, _rows: &[u32], _text: &[Range<u32>]) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }

    /// Whether it holds text that another reader would have to read again.
    fn has_read_ahead(&self) -> bool {
        false
    }

    /// Starts the reads that [`Reader::pieces`] will need, so that on a cold node they share a round with others.
    fn warm(&self, ranges: &[Range<u32>]) -> impl Future<Output = Result<()>> + Send;
}

/// [`Reader::recipes_of`], from the rows themselves.
pub(crate) async fn recipes_in_rows(reader: &(impl Reader + ?Sized), rows: &[u32]) -> Result<Vec<u32>> {
    let mut recipes = Vec::with_capacity(rows.len());
    reader.visit_rows(rows, |_, row| recipes.push(row.recipe)).await?;
    Ok(recipes)
}
