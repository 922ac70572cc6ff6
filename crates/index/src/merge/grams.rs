//! Collects the lists of pairs and triples of frequent words, in the text pass of a large merge.
//!
//! They have a budget, which bounds both the merge's memory and what they add to the segment. Whenever it is full, the
//! least common word loses its rank. A gram spares a search the lists of its words, so those that go spare the least.

use tidewrack_spans::text::Token;

use super::positions_at_most;
use super::terms::Lists;
use crate::codec::{Cursor, put_varint, put_varint_evenly};
use crate::directory::Keys;
use crate::prefetch::prefetch;
use crate::segment::SegmentWriter;
use crate::segment::grams::{self, Grams, Word};
use crate::term::{Lead, Term};
use crate::{Output, Result, Segment};

/// A shorter stream has no grams: a phrase of its commonest words reads little more than the snippets of a page do.
const LEAST_POSITIONS: u64 = 8 << 20;
/// The budget is a byte for each position, but no more than one for so many bytes of input. Only text that hardly
/// repeats comes to that, whose index would otherwise be larger than what was sent. See `journal/merge-cost.md`.
const INPUT_PER_BYTE: u64 = 16;
/// Grams are made of the `WORDS` commonest words.
const WORDS: usize = u8::MAX as usize;
/// The rank of any other word, and of an empty position.
const UNRANKED: u8 = u8::MAX;
const PAIRS: usize = 1 << u16::BITS;
/// A word's digest picks one of two to this power of slots, in a way that is varied until no two words share one.
const SLOT_BITS: u32 = 14;
const SLOT_TRIES: u32 = 1000;
/// Positions are handled this many at a time.
const RUN: usize = 256;
/// A list's memory grows by an eighth, and at least by this much.
const LEAST_GROWTH: usize = 64;

/// The most memory that the lists of a merge of these may fill, and after them its sets.
pub(super) fn budget(inputs: &[Segment]) -> usize {
    let (positions, input) = (positions_at_most(inputs), inputs.iter().map(|input| input.input_bytes).sum::<u64>());
    if positions < LEAST_POSITIONS { 0 } else { positions.min(input / INPUT_PER_BYTE) as usize }
}

/// The memory that collecting them takes, beside the budget.
pub(super) fn memory(largest_block: usize) -> usize {
    2 * PAIRS * size_of::<Positions>() + 2 * largest_block
}

/// A list so far. In a pair's, each delta is followed by the rank of the word before the pair, if there are triples.
#[derive(Clone, Default)]
struct Positions {
    deltas: Vec<u8>,
    last: u32,
}

pub(super) struct Collector {
    /// By rank. The last stands for all the unranked, and equals no token.
    words: Box<[Word; WORDS + 1]>,
    slots: Slots,
    /// How many words still have a rank.
    ranked: u8,
    /// By first rank, and then by second.
    lists: Vec<Positions>,
    /// The ranks at the last two positions so far.
    previous: [u8; 2],
    /// What the lists hold, and the most that they may. The longest counts twice, as it is split when it is written.
    memory: usize,
    longest: usize,
    budget: usize,
    has_triples: bool,
}

/// Finds the only rank that a token can have.
struct Slots {
    ranks: Box<[u8; 1 << SLOT_BITS]>,
    multiplier: u32,
}

impl Slots {
    /// `None` if two of the words share a slot.
    fn new(digests: &[u32], multiplier: u32) -> Option<Slots> {
        let mut slots = Slots { ranks: Box::new([UNRANKED; _]), multiplier };
        let mut is_new = |(&digest, rank)| std::mem::replace(&mut slots.ranks[slots.of(digest)], rank) == UNRANKED;
        digests.iter().zip(0..UNRANKED).all(&mut is_new).then_some(slots)
    }

    #[inline(always)]
    fn of(&self, digest: u32) -> usize {
        (digest.wrapping_mul(self.multiplier) >> (u32::BITS - SLOT_BITS)) as usize
    }
}

impl Collector {
    /// A collector for the first of some words. `None` if there is no budget.
    pub fn new(commonest: &[&[u8]], budget: usize, has_triples: bool) -> Option<Collector> {
        if budget == 0 {
            return None;
        }
        let (mut words, mut digests) = (Box::new([Word::default(); _]), Vec::new());
        for key in commonest {
            let digest = Keys::digest(Token::new(key));
            if let Some(word) = grams::word(key).filter(|_| digests.len() < WORDS && !digests.contains(&digest)) {
                words[digests.len()] = word;
                digests.push(digest);
            }
        }
        let multipliers = (0..SLOT_TRIES).map(|seed| (2 * seed + 1).wrapping_mul(0x9e37_79b1));
        let slots = multipliers.into_iter().find_map(|multiplier| Slots::new(&digests, multiplier))?;
        let (ranked, lists) = (digests.len() as u8, vec![Positions::default(); PAIRS]);
        let previous = [UNRANKED; 2];
        Some(Collector { words, slots, ranked, lists, previous, memory: 0, longest: 0, budget, has_triples })
    }

    /// What is left of the budget.
    pub fn room(&self) -> usize {
        self.budget - self.memory
    }

    /// The rank of a token with this digest.
    #[inline(always)]
    pub fn rank(&self, token: Token, digest: u32) -> u8 {
        let rank = self.slots.ranks[self.slots.of(digest)];
        std::hint::select_unpredictable(
            u128::from_le_bytes(self.words[usize::from(rank)]) == token.head,
            rank,
            UNRANKED,
        )
    }

    /// Adds the next piece of the stream, whose tokens have these ranks and begin at `start`.
    pub fn add_piece(&mut self, lead: &Lead, start: u32, ranks: &[u8]) {
        if lead.gap {
            self.previous = [UNRANKED; 2];
        }
        let words = lead.words.as_slice();
        for (word, position) in words.iter().zip(start - words.len() as u32..) {
            self.add_run(position, &[self.rank(Token::new(word.as_bytes()), word.digest())]);
        }
        for (ranks, start) in ranks.chunks(RUN).zip((start..).step_by(RUN)) {
            self.add_run(start, ranks);
        }
        if ranks.is_empty() {
            self.previous = [UNRANKED; 2];
        }
    }

    fn add_run(&mut self, start: u32, ranks: &[u8]) {
        // Which positions end a pair can't be predicted, so they are first gathered without a branch.
        let (mut found, mut count) = ([[0; 4]; RUN], 0);
        for (&second, offset) in ranks.iter().zip(0..=u8::MAX) {
            let [before, first] = self.previous;
            self.previous = [first, second];
            found[count % RUN] = [first, second, before, offset];
            count += usize::from(first.max(second) < self.ranked);
        }
        let list_of = |first, second| usize::from(u16::from_be_bytes([first, second]));
        for &[first, second, ..] in &found[..count] {
            let deltas = &self.lists[list_of(first, second)].deltas;
            prefetch(deltas, deltas.len());
        }
        for &[first, second, before, offset] in &found[..count] {
            let (Positions { deltas, last }, position) =
                (&mut self.lists[list_of(first, second)], start + u32::from(offset));
            if deltas.capacity() < deltas.len() + size_of::<u64>() {
                self.memory -= deltas.capacity();
                deltas.reserve_exact((deltas.len() / 8).max(LEAST_GROWTH));
                self.memory += deltas.capacity();
                self.longest = self.longest.max(deltas.capacity());
            }
            put_varint_evenly(deltas, position - std::mem::replace(last, position));
            if self.has_triples {
                deltas.push(before);
            }
        }
        while self.memory + self.longest.min(self.memory) > self.budget {
            self.ranked -= 1;
            let word = self.ranked;
            for list in (0..=word).flat_map(|other| [list_of(word, other), list_of(other, word)]) {
                self.memory -= std::mem::take(&mut self.lists[list]).deltas.capacity();
            }
        }
    }

    /// Writes the lists, which come before all other terms.
    pub async fn write(self, lists: &mut Lists<'_>, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        // The words were chosen before deleted traces were dropped, so only those that still occur are named.
        let mut named = [Word::default(); WORDS + 1];
        let mut name = |rank: u8| named[usize::from(rank)] = self.words[usize::from(rank)];
        let (mut triples, mut positions) = (vec![Positions::default(); self.ranked.into()], Vec::new());
        for (pair, list) in (0..=u16::MAX).zip(self.lists).filter(|(_, list)| !list.deltas.is_empty()) {
            let [first, second] = pair.to_be_bytes();
            [first, second].into_iter().for_each(&mut name);
            let term = grams::pair(first, second);
            let (mut deltas, mut position) = (Cursor(&list.deltas), 0);
            while !deltas.is_empty() {
                positions.clear();
                while !deltas.is_empty() && positions.len() < RUN {
                    position += deltas.u32()?;
                    positions.push(position);
                    if self.has_triples
                        && let Some(Positions { deltas, last }) = triples.get_mut(usize::from(deltas.byte()?))
                    {
                        put_varint(deltas, position - std::mem::replace(last, position));
                    }
                }
                lists.push(writer, &term, &positions).await?;
                writer.spent(10 * positions.len()).await?;
            }
            lists.allow(list.deltas.capacity());
            drop(list);
            for (before, triple) in (0..=u8::MAX).zip(&mut triples).filter(|(_, triple)| !triple.deltas.is_empty()) {
                name(before);
                write_list(&grams::triple(before, first, second), triple, &mut positions, lists, writer).await?;
            }
        }
        writer.tables.grams = Some(Grams { heavy: WORDS, words: named.concat().into(), has_triples: self.has_triples });
        Ok(())
    }
}

/// Writes a triple's list, and leaves it empty.
async fn write_list(
    term: &Term,
    list: &mut Positions,
    positions: &mut Vec<u32>,
    lists: &mut Lists<'_>,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<()> {
    let (mut deltas, mut position) = (Cursor(&list.deltas), 0);
    while !deltas.is_empty() {
        positions.clear();
        while !deltas.is_empty() && positions.len() < RUN {
            position += deltas.u32()?;
            positions.push(position);
        }
        lists.push(writer, term, positions).await?;
    }
    list.last = 0;
    list.deltas.clear();
    list.deltas.shrink_to(RUN);
    Ok(())
}
