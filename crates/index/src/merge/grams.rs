//! Collects the lists of pairs and triples of frequent words, in the text pass of a large merge.
//!
//! They have a budget, which bounds both the merge's memory and what they add to the segment. Whenever it is full, the
//! least common word loses its rank. A gram spares a search the lists of its words, so those that go spare the least.

use tidewrack_spans::text::{Token, Tokens};
use xxhash_rust::xxh3::xxh3_64;

use super::positions_at_most;
use super::terms::Lists;
use crate::budget::Pace;
use crate::codec::{varint_in, varint_word, word_at};
use crate::prefetch::prefetch;
use crate::search::Bits;
use crate::segment::SegmentWriter;
use crate::segment::grams::{self, Grams, Word};
use crate::term::Term;
use crate::threshold::Threshold;
use crate::{Keep, Output, Result, Segment};

/// A shorter stream has no grams: a phrase of its commonest words reads little more than the snippets of a page do.
const LEAST_POSITIONS: Threshold<u64> = Threshold::new(8 << 20, 0);
/// The budget is a byte for each position, but no more than one for so many bytes of input. Only text that hardly
/// repeats comes to that, whose index would otherwise be larger than what was sent. See `journal/merge-cost.md`.
const INPUT_PER_BYTE: u64 = 16;
/// Grams are made of the `WORDS` commonest words.
pub(super) const WORDS: usize = u8::MAX as usize;
/// The rank of any other word, and of an empty position.
pub(super) const UNRANKED: u8 = u8::MAX;
const PAIRS: usize = 1 << u16::BITS;
/// A word picks one of two to this power of slots, in a way that is varied until no two words share one.
const SLOT_BITS: u32 = 14;
const SLOT_TRIES: u32 = 1000;
/// The ranks of up to this many positions wait, and their pairs are then sorted. So a list is fetched once for many of them.
const WINDOW: Threshold = Threshold::new(1 << 20, 500);
pub(super) const WINDOW_MEMORY: usize = 16;
/// The positions before a window that its triples reach.
const REACH: usize = grams::LONGEST - 1;
/// A list is written this many positions at a time.
const RUN: usize = 8192;
/// Beside the budget, one part in so many of it is for splitting a pair's list into those of triples.
const SPLITTING: usize = 48;
/// A list's memory grows by an eighth, and at least by this much.
const LEAST_GROWTH: usize = 64;

/// The most memory that the lists of a merge of these may fill, and after them its sets.
pub(super) fn budget(inputs: &[Segment]) -> usize {
    let (positions, input) = (positions_at_most(inputs), inputs.iter().map(|input| input.input_bytes).sum::<u64>());
    if positions < LEAST_POSITIONS.get() { 0 } else { positions.min(input / INPUT_PER_BYTE) as usize }
}

/// The pairs of an interim segment are short enough, but from format 7 on a stack will take over its grams.
pub(super) fn wants_triples(keep: &Keep) -> bool {
    keep.has_parts || !keep.is_interim
}

/// The memory that collecting them takes, beside the budget.
pub(super) fn memory(budget: usize, largest_block: usize) -> usize {
    2 * PAIRS * size_of::<Positions>() + 2 * largest_block + budget / SPLITTING
}

/// The positions of a window, in a merge of so much text. Each takes [`WINDOW_MEMORY`] during the text pass.
pub(super) fn window(text_bytes: u64) -> usize {
    (text_bytes as usize / 256).max(PAIRS / 4).min(WINDOW.get())
}

/// A list so far. In a pair's, each delta is followed by the rank of the word before the pair, if there are triples.
#[derive(Clone, Default)]
struct Positions {
    deltas: Vec<u8>,
    last: u32,
}

/// A run of a pair's list.
#[derive(Default)]
struct Decoded {
    positions: Vec<u32>,
    /// If there are triples, the stored rank of the word before each pair.
    ranks: Vec<u8>,
    /// How much of the list has been read, and the last position there.
    used: usize,
    last: u32,
}

impl Decoded {
    fn restart(&mut self) {
        (self.used, self.last) = (0, 0);
    }

    /// Takes the next run, if there is one. `stored` has the stored rank for each.
    fn read(&mut self, deltas: &[u8], stored: Option<&[u8; WORDS + 1]>) -> bool {
        let (mut used, mut last, mut count) = (self.used, self.last, 0);
        let Some(most) = Some(RUN.min(deltas.len() - used)).filter(|&most| most > 0) else { return false };
        self.positions.resize(most, 0);
        self.ranks.resize(most, 0);
        for (position, rank) in self.positions.iter_mut().zip(&mut self.ranks) {
            if used == deltas.len() {
                break;
            }
            let word = word_at(deltas, used);
            let (delta, len) = varint_in(word);
            last += delta as u32;
            (*position, *rank) = (last, stored.map_or(0, |stored| stored[usize::from((word >> (8 * len)) as u8)]));
            (used, count) = (used + len + usize::from(stored.is_some()), count + 1);
        }
        self.positions.truncate(count);
        self.ranks.truncate(if stored.is_some() { count } else { 0 });
        (self.used, self.last) = (used, last);
        true
    }

    /// Puts each position at the next place of its triple.
    fn split(&self, places: &mut [u32; WORDS + 1], triples: &mut [u32]) {
        for (&position, &rank) in self.positions.iter().zip(&self.ranks) {
            let place = &mut places[usize::from(rank)];
            triples[*place as usize] = position;
            *place += 1;
        }
    }
}

pub(super) struct Collector {
    /// By rank. The last stands for all the unranked, and equals no token.
    words: Box<[Word; WORDS + 1]>,
    slots: Slots,
    /// How many words still have a rank.
    ranked: u8,
    /// By first rank, and then by second.
    lists: Vec<Positions>,
    /// The ranks at the positions whose grams are not listed yet, after those of the [`REACH`] before, and the first such position.
    waiting: Vec<u8>,
    position: u32,
    /// The pairs of a window, in order of position and in order of list. Each is its offset, and in the second also the rank before it.
    found: Vec<u32>,
    sorted: Vec<u32>,
    /// What the lists hold, and the most that they may, with room for splitting the longest.
    memory: usize,
    longest: usize,
    budget: usize,
    has_triples: bool,
    /// Whether the ranks that are stored follow the order of the words' bytes.
    is_sorted: bool,
}

/// Finds the only rank that a token can have.
struct Slots {
    ranks: Box<[u8; 1 << SLOT_BITS]>,
    multiplier: u64,
}

impl Slots {
    /// `None` if two of the words share a slot.
    fn new(words: &[u64], multiplier: u64) -> Option<Slots> {
        let mut slots = Slots { ranks: Box::new([UNRANKED; _]), multiplier };
        let mut is_new = |(&word, rank)| std::mem::replace(&mut slots.ranks[slots.of(word)], rank) == UNRANKED;
        words.iter().zip(0..UNRANKED).all(&mut is_new).then_some(slots)
    }

    #[inline(always)]
    fn of(&self, folded: u64) -> usize {
        (folded.wrapping_mul(self.multiplier) >> (u64::BITS - SLOT_BITS)) as usize
    }
}

/// Few words have the same.
#[inline(always)]
fn folded(token: Token) -> u64 {
    token.head as u64 ^ ((token.head >> 64) as u64).rotate_left(5)
}

impl Collector {
    /// A collector for the first of some words. `None` if there is no budget.
    pub fn new(commonest: &[&[u8]], budget: usize, keep: &Keep) -> Option<Collector> {
        if budget == 0 {
            return None;
        }
        let (mut words, mut known) = (Box::new([Word::default(); _]), Vec::new());
        for key in commonest {
            let folded = folded(Token::new(key));
            if let Some(word) = grams::word(key).filter(|_| known.len() < WORDS && !known.contains(&folded)) {
                words[known.len()] = word;
                known.push(folded);
            }
        }
        let mut multipliers = (0..SLOT_TRIES).map(|seed| xxh3_64(&seed.to_le_bytes()) | 1);
        let slots = multipliers.find_map(|multiplier| Slots::new(&known, multiplier))?;
        let (ranked, lists) = (known.len() as u8, vec![Positions::default(); PAIRS]);
        Some(Collector {
            words,
            slots,
            ranked,
            lists,
            waiting: vec![UNRANKED; REACH],
            position: 0,
            found: Vec::new(),
            sorted: Vec::new(),
            memory: 0,
            longest: 0,
            budget,
            has_triples: wants_triples(keep),
            is_sorted: keep.has_parts,
        })
    }

    /// What is left of the budget.
    pub fn room(&self) -> usize {
        self.budget - self.memory
    }

    /// Appends the rank of each token.
    pub fn add_ranks(&self, tokens: Tokens, ranks: &mut Vec<u8>) {
        ranks.extend(tokens.iter().map(|token| self.rank(token)));
    }

    #[inline(always)]
    fn rank(&self, token: Token) -> u8 {
        let rank = self.slots.ranks[self.slots.of(folded(token))];
        std::hint::select_unpredictable(
            u128::from_le_bytes(self.words[usize::from(rank)]) == token.head,
            rank,
            UNRANKED,
        )
    }

    /// Adds the next piece of the stream after its lead. Its tokens have these ranks. It waits for [`Collector::catch_up`].
    pub fn add_piece(&mut self, (gap, lead): (bool, &[Term]), ranks: &[u8]) {
        self.waiting.extend(gap.then_some(UNRANKED));
        for word in lead {
            self.waiting.push(self.rank(word.token()));
        }
        self.waiting.extend_from_slice(if ranks.is_empty() { &[UNRANKED] } else { ranks });
    }

    /// Lists the grams that wait, in windows of so many positions.
    pub async fn catch_up(&mut self, window: usize) {
        while self.waiting.len() - REACH >= window {
            self.add_window(window).await;
            self.waiting.drain(..window);
            self.position += window as u32;
            self.keep_budget();
        }
    }

    /// Lists the rest.
    pub async fn end_stream(&mut self) {
        self.catch_up((self.waiting.len() - REACH).max(1)).await;
        (self.waiting, self.found, self.sorted) = Default::default();
    }

    /// Sorts the pairs that end at the next `len` positions. Returns the lists that they belong in, each with their number.
    fn sort_window(&mut self, len: usize) -> Vec<(usize, usize)> {
        let ranks = &self.waiting[..REACH + len];
        self.found.resize(self.found.len().max(len), 0);
        // Which positions end a pair can't be predicted, so they are gathered without a branch.
        let (found, mut count) = (&mut self.found[..], 0);
        for (&[_, first, second], offset) in ranks.array_windows().zip(0..) {
            found[count] = offset;
            count += usize::from(first.max(second) < self.ranked);
        }
        let gram_at = |offset: u32| ranks[offset as usize..].first_chunk().copied().unwrap_or([0; grams::LONGEST]);
        let mut places = vec![0; list_of(self.ranked, 0)];
        for [_, first, second] in found[..count].iter().copied().map(gram_at) {
            places[list_of(first, second)] += 1;
        }
        let (mut lists, mut total) = (Vec::new(), 0u32);
        for (list, place) in places.iter_mut().enumerate().filter(|(_, count)| **count > 0) {
            lists.push((list, *place as usize));
            total += std::mem::replace(place, total);
        }
        self.sorted.resize(self.sorted.len().max(len), 0);
        let sorted = &mut self.sorted[..];
        for &offset in &found[..count] {
            let [before, first, second] = gram_at(offset);
            let place = &mut places[list_of(first, second)];
            sorted[*place as usize] = offset << u8::BITS | u32::from(before);
            *place += 1;
        }
        lists
    }

    async fn add_window(&mut self, len: usize) {
        let (lists, mut pace) = (self.sort_window(len), Pace::default());
        pace.spent(3 * len).await;
        let (mut sorted, mut bytes) = (&self.sorted[..], vec![0; size_of::<u64>() * RUN]);
        for (at, &(list, count)) in lists.iter().enumerate() {
            if let Some([(soon, _), .., (later, _)]) = lists.get(at + 6..at + 12) {
                prefetch(&self.lists, *later);
                prefetch(&self.lists[*soon].deltas, self.lists[*soon].deltas.len());
            }
            let Positions { deltas, last } = &mut self.lists[list];
            for pairs in sorted.split_off(..count).unwrap_or_default().chunks(RUN) {
                let mut end = 0;
                for &pair in pairs {
                    let position = self.position + (pair >> u8::BITS);
                    let (delta, len) = varint_word(position - std::mem::replace(last, position));
                    bytes[end..][..8].copy_from_slice(&(delta | u64::from(pair as u8) << (8 * len)).to_le_bytes());
                    end += len + usize::from(self.has_triples);
                }
                if deltas.capacity() < deltas.len() + end {
                    self.memory -= deltas.capacity();
                    deltas.reserve_exact((deltas.len() / 8).max(LEAST_GROWTH).max(end));
                    self.memory += deltas.capacity();
                    self.longest = self.longest.max(deltas.capacity());
                }
                deltas.extend_from_slice(&bytes[..end]);
            }
            pace.spent(30 + 3 * count).await;
        }
    }

    /// What is kept free of the budget to split the longest list. A position takes two bytes or more there, and four once split.
    fn to_split(&self) -> usize {
        let longest = usize::from(self.has_triples) * self.longest.min(self.memory);
        longest.max((2 * longest).saturating_sub(self.budget / SPLITTING))
    }

    fn keep_budget(&mut self) {
        while self.memory + self.to_split() > self.budget {
            self.ranked -= 1;
            let word = self.ranked;
            for list in (0..=word).flat_map(|other| [list_of(word, other), list_of(other, word)]) {
                self.memory -= std::mem::take(&mut self.lists[list]).deltas.capacity();
            }
        }
    }

    /// Writes the lists, which come before all other terms.
    pub async fn write(mut self, lists: &mut Lists<'_>, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        let (mut order, mut stored) = (Vec::from_iter(0..self.ranked), [UNRANKED; WORDS + 1]);
        order.sort_by_key(|&rank| self.is_sorted.then_some(self.words[usize::from(rank)]));
        (0..self.ranked).zip(&order).for_each(|(at, &rank)| stored[usize::from(rank)] = at);
        let own = |stored: u8| order[usize::from(stored)];
        // The words were chosen before deleted traces were dropped, so only those that still occur are named.
        let mut named = [Word::default(); WORDS + 1];
        let mut name = |rank: u8| named[usize::from(rank)] = self.words[usize::from(own(rank))];
        let (mut run, mut triples) = (Decoded::default(), Vec::new());
        for [first, second] in (0..=u16::MAX).map(u16::to_be_bytes).filter(|pair| pair[0].max(pair[1]) < self.ranked) {
            let deltas = std::mem::take(&mut self.lists[list_of(own(first), own(second))]).deltas;
            if deltas.is_empty() {
                continue;
            }
            [first, second].into_iter().for_each(&mut name);
            // How many positions each triple has, by stored rank, and then where its next one goes.
            let (mut places, mut present, mut runs) = ([0u32; WORDS + 1], [0u64; 4], 0);
            run.restart();
            while run.read(&deltas, self.has_triples.then_some(&stored)) {
                for &before in &run.ranks {
                    places[usize::from(before)] += 1;
                    present[usize::from(before / 64)] |= 1 << (before % 64);
                }
                lists.push(writer, &grams::pair(first, second), &run.positions).await?;
                runs += 1;
            }
            let (present, mut total) = (Bits(present.into()).some_from(0, usize::MAX), 0);
            for &before in &present {
                total += std::mem::replace(&mut places[before as usize], total);
            }
            triples.clear();
            triples.reserve_exact(total as usize);
            triples.resize(total as usize, 0);
            if runs == 1 {
                run.split(&mut places, &mut triples);
            } else if self.has_triples {
                run.restart();
                while run.read(&deltas, Some(&stored)) {
                    run.split(&mut places, &mut triples);
                    writer.spent(4 * RUN).await?;
                }
            }
            lists.allow(deltas.capacity());
            drop(deltas);
            let mut start = 0;
            for before in present.into_iter().map(|before| before as u8).filter(|&before| before < self.ranked) {
                name(before);
                let end = places[usize::from(before)] as usize;
                for positions in triples[std::mem::replace(&mut start, end)..end].chunks(RUN) {
                    lists.push(writer, &grams::triple(before, first, second), positions).await?;
                }
            }
            triples.clear();
            triples.shrink_to(RUN);
        }
        writer.tables.grams = Some(Grams { heavy: WORDS, words: named.concat().into(), has_triples: self.has_triples });
        Ok(())
    }
}

#[inline(always)]
fn list_of(first: u8, second: u8) -> usize {
    u16::from_be_bytes([first, second]).into()
}
