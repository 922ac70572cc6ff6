//! Collects the lists of pairs of frequent words, in the text pass of a large merge.
//!
//! They have a budget, which bounds both the merge's memory and what they add to the segment. Whenever it is full, one
//! word fewer is heavy. A pair spares a search the list of its commoner word, so the pairs that go spare the least.

use std::cmp::Reverse;

use foldhash::HashMap;
use tidewrack_spans::text::Token;

use crate::budget::Pace;
use crate::codec::{Cursor, put_varint_evenly};
use crate::directory::Keys;
use crate::prefetch::prefetch;
use crate::segment::pairs::{self, Pairs, Word};
use crate::segment::{SegmentReader, SegmentWriter, TermWriter};
use crate::term::Lead;
use crate::{Io, Output, Result};

/// A shorter stream has no pairs: a phrase of its commonest words reads little more than the snippets of a page do.
const LEAST_POSITIONS: u64 = 32 << 20;
/// A pair is one of the `HEAVY` commonest words, before or after one of the `WORDS` commonest.
const HEAVY: usize = 32;
const WORDS: usize = 256;
/// The rank of any other word, and of an empty position.
const UNRANKED: u16 = WORDS as u16;
/// A word's digest picks one of so many slots. Of two words in one slot, the rarer has no pairs.
const SLOTS: usize = 1 << 14;
/// Positions are handled this many at a time.
const RUN: usize = 256;
/// A list's memory grows by a quarter, and at least by this much.
const LEAST_GROWTH: usize = 16;

/// The most memory that the lists of a stream of this length may fill. They are stored in about four fifths of that.
pub(super) fn budget(positions: u64) -> usize {
    if positions < LEAST_POSITIONS { 0 } else { positions as usize / 2 }
}

/// The memory that collecting them takes, from inputs with so many positions and bytes of footers.
pub(super) fn memory(positions: u64, footers: usize, largest_block: usize) -> usize {
    let (budget, lists, ranks) = (budget(positions), 2 * WORDS * WORDS * size_of::<Positions>(), 4 * largest_block);
    if budget == 0 { 0 } else { (budget + lists + ranks).max(8 * footers) }
}

/// One pair's list so far.
#[derive(Clone, Default)]
struct Positions {
    deltas: Vec<u8>,
    last: u32,
}

pub(super) struct Collector {
    /// By rank. The last stands for all the unranked, and equals no token.
    words: Box<[Word; WORDS + 1]>,
    slots: Box<[u16; SLOTS]>,
    heavy: usize,
    /// By first rank, and then by second.
    lists: Vec<Positions>,
    /// The rank at the last position so far.
    previous: u16,
    /// What the lists hold, and the most that they may.
    memory: usize,
    budget: usize,
}

#[inline(always)]
fn slot_of(digest: u32) -> usize {
    (digest >> 1) as usize % SLOTS
}

impl Collector {
    /// A collector for the words that have the longest lists in the inputs. `None` if there is no budget.
    pub async fn new<I: Io>(readers: &[SegmentReader<'_, I>], budget: usize) -> Option<Collector> {
        if budget == 0 {
            return None;
        }
        let (mut lengths, mut pace) = (HashMap::<&[u8], u64>::default(), Pace::default());
        for (key, len) in readers.iter().flat_map(|reader| reader.footer.term_blocks()) {
            *lengths.entry(key).or_default() += len;
            pace.spent(50).await;
        }
        let mut commonest: Vec<_> = lengths.into_iter().map(|(key, len)| (Reverse(len), key)).collect();
        commonest.sort_unstable();

        let (mut words, mut slots) = (Box::new([Word::default(); _]), Box::new([UNRANKED; _]));
        let mut ranks = 0..UNRANKED;
        for (_, key) in commonest.into_iter().filter(|(_, key)| !key.is_empty() && !pairs::is_pair(key)) {
            let slot = &mut slots[slot_of(Keys::digest(Token::new(key)))];
            if let Some(word) = pairs::word(key).filter(|_| *slot == UNRANKED) {
                let Some(rank) = ranks.next() else { break };
                (*slot, words[usize::from(rank)]) = (rank, word);
            }
        }
        let lists = vec![Positions::default(); WORDS * WORDS];
        Some(Collector { words, slots, heavy: HEAVY, lists, previous: UNRANKED, memory: 0, budget })
    }

    /// The rank of a token with this digest.
    #[inline(always)]
    pub fn rank(&self, token: Token, digest: u32) -> u16 {
        let rank = self.slots[slot_of(digest)].min(UNRANKED);
        std::hint::select_unpredictable(
            u128::from_le_bytes(self.words[usize::from(rank)]) == token.head,
            rank,
            UNRANKED,
        )
    }

    /// Adds the next piece of the stream, whose tokens have these ranks and begin at `start`.
    pub fn add_piece(&mut self, lead: &Lead, start: u32, ranks: &[u16]) {
        if lead.gap {
            self.previous = UNRANKED;
        }
        let words = lead.words.as_slice();
        for (word, position) in words.iter().zip(start - words.len() as u32..) {
            self.add_run(position, &[self.rank(Token::new(word.as_bytes()), word.digest())]);
        }
        for (ranks, start) in ranks.chunks(RUN).zip((start..).step_by(RUN)) {
            self.add_run(start, ranks);
        }
        if ranks.is_empty() {
            self.previous = UNRANKED;
        }
    }

    fn add_run(&mut self, start: u32, ranks: &[u16]) {
        // Which positions end a pair can't be predicted, so they are first gathered without a branch.
        let (mut found, mut count) = ([[0u16; 2]; RUN], 0);
        for (&second, offset) in ranks.iter().zip(0..) {
            let first = std::mem::replace(&mut self.previous, second);
            found[count % RUN] = [first << 8 | second, offset];
            count += usize::from((usize::from(first.min(second)) < self.heavy) & ((first | second) < UNRANKED));
        }
        for &[pair, _] in &found[..count] {
            let deltas = &self.lists[usize::from(pair)].deltas;
            prefetch(deltas, deltas.len());
        }
        for &[pair, offset] in &found[..count] {
            let (Positions { deltas, last }, position) =
                (&mut self.lists[usize::from(pair)], start + u32::from(offset));
            if deltas.capacity() < deltas.len() + size_of::<u64>() {
                self.memory -= deltas.capacity();
                deltas.reserve_exact((deltas.len() / 4).max(LEAST_GROWTH));
                self.memory += deltas.capacity();
            }
            put_varint_evenly(deltas, position - std::mem::replace(last, position));
        }
        while self.memory > self.budget {
            self.heavy -= 1;
            let word = self.heavy;
            for list in (word..WORDS).flat_map(|other| [word * WORDS + other, other * WORDS + word]) {
                self.memory -= std::mem::take(&mut self.lists[list]).deltas.capacity();
            }
        }
    }

    /// Writes the lists, which come before all other terms.
    pub async fn write(self, terms: &mut TermWriter, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        // The words were chosen before deleted traces were dropped, so only those that still occur are named.
        let (mut named, mut positions) = ([Word::default(); WORDS], Vec::new());
        for (pair, list) in (0..=u16::MAX).zip(self.lists).filter(|(_, list)| !list.deltas.is_empty()) {
            let ranks = pair.to_be_bytes();
            ranks.into_iter().map(usize::from).for_each(|rank| named[rank] = self.words[rank]);
            let (mut deltas, mut position) = (Cursor(&list.deltas), 0);
            while !deltas.is_empty() {
                positions.clear();
                while !deltas.is_empty() && positions.len() < RUN {
                    position += deltas.u32()?;
                    positions.push(position);
                }
                terms.push(writer, &pairs::term(ranks[0], ranks[1]), &positions);
                writer.spent(60 + 8 * positions.len()).await?;
            }
        }
        writer.tables.pairs = Some(Pairs { heavy: self.heavy, words: named.concat().into() });
        Ok(())
    }
}
