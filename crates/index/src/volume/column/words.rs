//! Streams a segment's words, each with all its positions.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewrack_spans::text::Number;

use crate::budget::{Claim, Pace};
use crate::codec::{Cursor, corrupt};
use crate::search::{Opened, Postings};
use crate::segment::{Entries, SegmentReader, Table, decode_positions, grams};
use crate::term::Term;
use crate::threshold::Threshold;
use crate::volume::vocabulary::may_be_left_out;
use crate::{Io, Result};

/// How much is read at a time.
pub(super) const ROUND: Threshold<u64> = Threshold::new(24 << 20, 100);

/// So many blocks tell how many words there are.
const SAMPLE: Threshold<u32> = Threshold::new(256, 1);
const LEAST_ID: Threshold = Threshold::new(16, 0);

pub(super) fn is_rare_id(term: &Term, positions: &[u32]) -> bool {
    positions.len() < LEAST_ID.get() && may_be_left_out(term)
}

pub(super) struct Words<'a, I: Io> {
    reader: &'a SegmentReader<'a, I>,
    unread: VecDeque<u32>,
    ready: VecDeque<Bytes>,
    /// What is left of the open block, and the term before that.
    rest: Bytes,
    term: Term,
    positions: Vec<u32>,
    read: Claim<'a, I>,
    claim: Claim<'a, I>,
    pace: Pace,
}

impl<'a, I: Io> Words<'a, I> {
    fn new(reader: &'a SegmentReader<'a, I>, unread: VecDeque<u32>) -> Self {
        let (ready, rest, term, positions, pace) = Default::default();
        let [read, claim] = [(); 2].map(|()| Claim::empty(reader.io));
        Words { reader, unread, ready, rest, term, positions, read, claim, pace }
    }

    pub fn all(reader: &'a SegmentReader<'a, I>) -> Self {
        // The segment's own grams come first.
        let first = reader.list(Term::stored(b" ")).map_or(0, |list| list.at.0);
        Self::new(reader, (first..reader.footer.index(Table::Terms).blocks()).collect())
    }

    /// About how many there are.
    pub async fn guess_rare_ids(reader: &'a SegmentReader<'a, I>) -> Result<u64> {
        let (mut words, mut count) = (Self::all(reader), 0);
        let step = (words.unread.len() as u32 / SAMPLE.get()).max(1);
        words.unread.retain(|block| block % step == 0);
        while let Some((term, positions)) = words.next().await? {
            count += u64::from(is_rare_id(&term, positions));
        }
        Ok(count * u64::from(step))
    }

    /// Reads just what it takes to [find](Self::find) some terms, which are in order.
    pub fn only<'t>(reader: &'a SegmentReader<'a, I>, terms: impl Iterator<Item = &'t Term>) -> Self {
        let mut blocks = Vec::from_iter(terms.filter_map(|&term| reader.list(term)).flat_map(|it| it.at.0..=it.at.1));
        blocks.dedup();
        Self::new(reader, blocks.into())
    }

    /// The next word that a phrase can have.
    pub async fn next(&mut self) -> Result<Option<(Term, &[u32])>> {
        let is_word = |term: &Term| !grams::is_gram(term.as_bytes()) && !Number::MARKS.contains(&term.as_bytes());
        Ok(self.take(is_word).await?.then_some((self.term, &self.positions)))
    }

    /// Goes on to a word, and gives its positions.
    pub async fn find(&mut self, term: &Term) -> Result<&[u32]> {
        if self.take(|other| other == term).await? { Ok(&self.positions) } else { Err(corrupt("a word is missing")) }
    }

    /// Takes all chunks of the next term that is wanted, and says whether there is one.
    async fn take(&mut self, is_wanted: impl Fn(&Term) -> bool) -> Result<bool> {
        self.positions.clear();
        while !self.rest.is_empty() || self.open_block().await? {
            let mut entries = Entries(Cursor(&self.rest));
            let (shared, suffix, chunk) = entries.next_entry()?;
            let (term, len) = (self.term.with_suffix(shared, suffix), self.rest.len() - entries.0.0.len());
            if term != self.term && !self.positions.is_empty() {
                break;
            }
            self.term = term;
            if is_wanted(&term) {
                // A frame has up to eight positions in a byte.
                self.claim.reserve(&mut self.positions, 8 * len)?;
                decode_positions(chunk, &mut self.positions)?;
            }
            bytes::Buf::advance(&mut self.rest, len);
            self.pace.spent(30 + 2 * len).await;
        }
        let is_inside = self.positions.last().is_none_or(|&last| last < self.reader.positions());
        if !is_inside || !self.positions.is_sorted() {
            return Err(corrupt("a list is out of order"));
        }
        Ok(!self.positions.is_empty())
    }

    async fn open_block(&mut self) -> Result<bool> {
        if self.ready.is_empty() {
            let (index, mut blocks, mut len) = (self.reader.footer.index(Table::Terms), Vec::new(), 0);
            while let Some(block) = self.unread.pop_front_if(|_| len < ROUND.get()) {
                len += index.place(block).map(|place| place.end - place.start)?;
                blocks.push(block);
            }
            self.rest = Bytes::new();
            self.read.clear();
            self.ready = Box::pin(self.reader.blocks(Table::Terms, &blocks, &mut self.read)).await?.into();
        }
        self.rest = self.ready.pop_front().unwrap_or_default();
        Ok(!self.rest.is_empty())
    }
}
