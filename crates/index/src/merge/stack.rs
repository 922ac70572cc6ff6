//! Hands the grams and the sets of a merge's inputs down to its output, which then is a *stack*. Its text need not be tokenized.
//!
//! A piece keeps its context wherever it goes, so a merge makes no new gram, and a gram's list moves as a word's does. Which rows hold
//! a term does not change at all. So a stack has the lists and sets that its text would give, but only for the words that all inputs rank.
//! See `journal/index-once.md`.

use futures::future::try_join_all;

use super::feed::Inputs;
use super::grams::{UNRANKED, WORDS};
use super::sets::{Mover, SIDE, SetBuilder, least_positions};
use super::tables::{NONE, Rest};
use crate::budget::Pace;
use crate::codec::corrupt;
use crate::search::{Bits, Opened};
use crate::segment::grams::{self, Grams, Word, is_gram};
use crate::segment::{SegmentReader, SegmentWriter, Table, encode_set};
use crate::term::Term;
use crate::threshold::Threshold;
use crate::{Io, Output, Result};

/// Of every 256 words that an input ranks, a stack keeps so many at least. Otherwise the grams are collected again.
const LEAST_SHARED: Threshold = Threshold::new(240, 0);

/// The memory for each row: its [lineage](super::sheet::Lineage), its old slot and its new one, and its part in moving sets.
pub(super) const ROW_MEMORY: usize = 16 + Mover::MEMORY;

/// The output's rank for each of an input's.
pub(super) struct Ranks([u8; 1 << u8::BITS]);

impl Ranks {
    /// The output's term for a gram of the input, if all its words keep a rank.
    #[inline]
    pub fn gram(&self, stored: &Term) -> Option<Term> {
        grams::with_ranks(stored, |rank| Some(self.0[usize::from(rank)]).filter(|&rank| rank != UNRANKED))
    }

    /// The same for any term.
    fn term(&self, stored: Term) -> Option<Term> {
        if is_gram(stored.as_bytes()) { self.gram(&stored) } else { Some(stored) }
    }
}

/// The words that all inputs rank. They keep the ranks that they have in the first.
pub(super) struct SharedGrams {
    words: Vec<(u8, Word)>,
    ranks: Vec<Ranks>,
    pub has_triples: bool,
}

impl SharedGrams {
    /// `None` unless all inputs have grams, of much the same words and in the same order. Their terms then stay sorted.
    pub fn new<I: Io>(opened: &Inputs<'_, I>) -> Option<SharedGrams> {
        // Format 2 has only some of the pairs.
        let all = opened.readers.iter().map(|reader| reader.footer.grams().filter(|_| reader.segment.format > 2));
        let all: Vec<&Grams> = all.collect::<Option<_>>()?;
        let mut words = Vec::from_iter(all.first()?.ranked());
        words.retain(|(_, word)| all.iter().all(|own| own.rank_of(word).is_some()));
        let mut ranks = Vec::new();
        for own in &all {
            let theirs = Vec::from_iter(words.iter().filter_map(|(_, word)| own.rank_of(word)));
            if 256 * words.len() < LEAST_SHARED.get() * own.ranked().count() || !theirs.is_sorted_by(|a, b| a < b) {
                return None;
            }
            let mut moved = [UNRANKED; _];
            theirs.into_iter().zip(&words).for_each(|(old, &(new, _))| moved[usize::from(old)] = new);
            ranks.push(Ranks(moved));
        }
        let has_triples = all[0].has_triples;
        all.iter().all(|own| own.has_triples == has_triples).then_some(SharedGrams { words, ranks, has_triples })
    }

    pub fn ranks(&self, input: usize) -> &Ranks {
        &self.ranks[input]
    }

    /// What the footer says of them, given the ranks that still have a gram. It names no word that only dropped text had.
    pub fn named(&self, is_used: &[bool; 1 << u8::BITS]) -> Grams {
        let mut named = [Word::default(); WORDS + 1];
        for &(rank, word) in self.words.iter().filter(|(rank, _)| is_used[usize::from(*rank)]) {
            named[usize::from(rank)] = word;
        }
        Grams { heavy: WORDS, words: named.concat().into(), has_triples: self.has_triples }
    }
}

/// The terms that have a set in every input, in order, each with the number of its positions in the output so far.
#[derive(Default)]
pub(super) struct SharedSets {
    terms: Vec<(Term, usize)>,
    /// The first that the terms pass has not left behind.
    next: usize,
}

impl SharedSets {
    pub async fn new<I: Io>(opened: &Inputs<'_, I>, grams: &SharedGrams) -> SharedSets {
        let terms_of = |input: usize| {
            let (reader, ranks) = (&opened.readers[input], grams.ranks(input));
            (0..reader.footer.index(Table::Sets).blocks()).filter_map(|block| ranks.term(reader.set_term(block)))
        };
        let (mut terms, mut pace) = (Vec::from_iter(terms_of(0).map(|term| (term, 0))), Pace::default());
        for input in 1..opened.readers.len() {
            let mut own = terms_of(input).peekable();
            pace.spent(100 * terms.len()).await;
            terms.retain(|(term, _)| {
                while own.next_if(|own| own.sort_key() < term.sort_key()).is_some() {}
                own.peek() == Some(term)
            });
        }
        SharedSets { terms, next: 0 }
    }

    /// Counts some positions of a term, and says whether it is one of them. Terms come in order.
    #[inline]
    pub fn count(&mut self, term: &Term, positions: usize) -> bool {
        while self.terms.get(self.next).is_some_and(|(next, _)| next.sort_key() < term.sort_key()) {
            self.next += 1;
        }
        self.terms.get_mut(self.next).filter(|(next, _)| next == term).map(|(_, count)| *count += positions).is_some()
    }

    /// Writes those that have enough of the output's positions for a set, each after the `built` ones that come before it.
    pub async fn write<I: Io>(
        self,
        opened: &Inputs<'_, I>,
        grams: &SharedGrams,
        (rest, positions): (&Rest, u32),
        mut built: Option<&mut SetBuilder<'_>>,
        writer: &mut SegmentWriter<'_, impl Output>,
    ) -> Result<()> {
        let (mut feeds, moved) = (opened.feeds(Table::Sets).await?, moved_members(opened, rest).await?);
        let (least, mut block) = (least_positions(rest, positions), Vec::new());
        let (mut terms, mut mover) = (self.terms, Mover::new(rest.origins.len() as u32));
        terms.retain(|&(_, positions)| positions >= least);
        for terms in terms.chunks(SIDE) {
            for (input, (feed, moved)) in feeds.iter_mut().zip(&moved).enumerate() {
                let mut own = Vec::with_capacity(SIDE);
                while let Some(&(term, _)) = terms.get(own.len()) {
                    let (number, stored) = feed.next().await?.ok_or_else(|| corrupt("sets are out of order"))?;
                    if grams.ranks(input).term(feed.reader.set_term(number)) == Some(term) {
                        own.push(feed.reader.decode_set(&stored)?);
                        writer.spent(500 + moved.len() / 8).await?;
                    }
                }
                mover.add(own, moved).await;
            }
            for ((term, _), set) in terms.iter().zip(mover.take().await) {
                if let Some(built) = &mut built {
                    built.write_until(Some(term), writer).await?;
                }
                block.clear();
                encode_set(&set, rest.order.is_some(), &mut block);
                writer.tables.add_set(term, set.count_outside(&rest.replaced) as u32, &block);
                writer.spent(500 + rest.origins.len() / 4).await?;
            }
        }
        Ok(())
    }
}

/// For each input, what each member of its sets becomes in the output's, or [`NONE`].
async fn moved_members<I: Io>(opened: &Inputs<'_, I>, rest: &Rest) -> Result<Vec<Vec<u32>>> {
    let old = try_join_all(Vec::from_iter(opened.readers.iter().map(members))).await?;
    let (mut moved, mut pace) = (Vec::from_iter(old.iter().map(|old| vec![NONE; old.len()])), Pace::default());
    for (row, &(input, old_row)) in rest.lineage.rows.iter().enumerate() {
        let member = old[input as usize].get(old_row as usize);
        let member = *member.ok_or_else(|| corrupt("a segment has more rows than its record says"))?;
        moved[input as usize][member as usize] = rest.order.as_ref().map_or(row as u32, |order| order.slots[row]);
        pace.spent(5).await;
    }
    Ok(moved)
}

/// What stands for each of a segment's rows in its sets: the row's slot, if it has slots.
pub(super) async fn members<I: Io>(reader: &SegmentReader<'_, I>) -> Result<Vec<u32>> {
    let mut members = Vec::from_iter(0..reader.rows());
    if let Some(slotted) = reader.slotted() {
        let all = Bits::default().others(reader.rows());
        slotted.visit_slots(&all, |row, slot| members[row as usize] = slot).await?;
    }
    Ok(members)
}
