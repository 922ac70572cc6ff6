//! The terms pass of a merge.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use bytes::Bytes;

use super::feed::{Feed, Inputs};
use super::grams::Collector;
use super::remap::Remap;
use super::sets::SetBuilder;
use super::stack::{Ranks, SharedGrams, SharedSets};
use super::tables::Rest;
use crate::budget::Pace;
use crate::codec::{Cursor, corrupt};
use crate::segment::grams::{is_gram, ranks};
use crate::segment::{Entries, SegmentWriter, Table, TermWriter, decode_positions};
use crate::term::Term;
use crate::{Io, Output, Result};

/// One input's entries, with the next one decoded.
struct Source<'a, I: Io> {
    feed: Feed<'a, I>,
    remap: &'a Remap,
    /// Without them, the output has grams of its own words, or none.
    ranks: Option<&'a Ranks>,
    block: Bytes,
    used: usize,
    /// The entry's term, as the input has it and as the output does.
    stored: Term,
    term: Term,
    positions: Vec<u32>,
}

impl<I: Io> Source<'_, I> {
    /// Moves to the next entry that has positions in the output. Returns false at the end.
    async fn advance(&mut self) -> Result<bool> {
        let mut pace = Pace::default();
        while !self.advance_in_block()? {
            // All of a deleted span's terms may be passed over here.
            pace.spent(10 * self.block.len()).await;
            let Some((_, block)) = self.feed.next().await? else { return Ok(false) };
            (self.block, self.used) = (block, 0);
        }
        Ok(true)
    }

    #[inline]
    fn advance_in_block(&mut self) -> Result<bool> {
        let mut entries = Entries(Cursor(&self.block[self.used..]));
        self.positions.clear();
        while self.positions.is_empty() && !entries.0.is_empty() {
            let (shared, rest, chunk) = entries.next_entry()?;
            self.stored = self.stored.with_suffix(shared, rest);
            self.term = match is_gram(self.stored.as_bytes()).then(|| self.ranks?.gram(&self.stored)) {
                Some(Some(gram)) => gram,
                Some(None) => continue,
                None => self.stored,
            };
            decode_positions(chunk, &mut self.positions)?;
            self.remap.move_positions(ranks(&self.term).skip(1).count() as u32, &mut self.positions);
        }
        self.used = self.block.len() - entries.0.0.len();
        Ok(!self.positions.is_empty())
    }
}

/// Where the output's lists go.
pub(super) struct Lists<'a> {
    terms: TermWriter,
    sets: Option<SetBuilder<'a>>,
    /// The sets that need not be built.
    shared: SharedSets,
}

impl Lists<'_> {
    /// Adds positions of a term. Terms come in order, and so do one term's positions.
    #[inline]
    pub async fn push(
        &mut self,
        writer: &mut SegmentWriter<'_, impl Output>,
        term: &Term,
        positions: &[u32],
    ) -> Result<()> {
        self.terms.push(writer, term, positions);
        if !self.shared.count(term, positions.len())
            && let Some(sets) = &mut self.sets
        {
            sets.push(term, positions).await?;
        }
        writer.spent(60 + 8 * positions.len()).await
    }

    /// Lets the sets take memory that has come free.
    pub fn allow(&mut self, bytes: usize) {
        self.sets.iter_mut().for_each(|sets| sets.allow(bytes));
    }
}

/// Where the output's grams come from.
pub(super) enum Grams<'a> {
    /// From the text.
    Collected(Box<Collector>),
    /// From the inputs' lists.
    Shared(&'a SharedGrams),
}

/// Merges the inputs' lists. The inputs follow each other in the output, so one term's lists are simply joined.
///
/// With the tables that `sets` are of, it also writes those that the inputs share, and those of a builder.
pub(super) async fn merge<I: Io>(
    opened: &Inputs<'_, I>,
    (remaps, positions): (&[Remap], u32),
    grams: Option<Grams<'_>>,
    sets: Option<(&Rest, Option<SetBuilder<'_>>)>,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<()> {
    let (rest, sets) = sets.unzip();
    let mut lists = Lists { terms: TermWriter::new(positions), sets: sets.flatten(), shared: SharedSets::default() };
    let (mut shared, mut is_used) = (None, [false; 1 << u8::BITS]);
    match grams {
        None => {}
        Some(Grams::Collected(grams)) => grams.write(&mut lists, writer).await?,
        Some(Grams::Shared(grams)) => shared = Some(grams),
    }
    if let Some(grams) = shared.filter(|_| rest.is_some()) {
        lists.shared = SharedSets::new(opened, grams).await;
    }
    let (mut sources, mut heap) = (Vec::new(), BinaryHeap::new());
    for (input, (feed, remap)) in opened.feeds(Table::Terms).await?.into_iter().zip(remaps).enumerate() {
        let mut source = Source {
            feed,
            remap,
            ranks: shared.map(|grams| grams.ranks(input)),
            block: Bytes::new(),
            used: 0,
            stored: Term::default(),
            term: Term::default(),
            positions: Vec::new(),
        };
        if source.advance().await? {
            heap.push(Reverse((source.term.sort_key(), sources.len())));
        }
        sources.push(source);
    }
    while let Some(mut least) = heap.peek_mut() {
        let source = &mut sources[least.0.1];
        if source.positions.iter().zip(&source.positions[1..]).fold(false, |any, (a, b)| any | (a >= b)) {
            return Err(corrupt("positions are out of order"));
        }
        ranks(&source.term).for_each(|rank| is_used[usize::from(rank)] = true);
        lists.push(writer, &source.term, &source.positions).await?;
        if source.advance_in_block()? || source.advance().await? {
            least.0.0 = source.term.sort_key();
            drop(least);
        } else {
            PeekMut::pop(least);
        }
    }
    lists.terms.finish(&mut writer.tables);
    writer.write_words().await?;
    if let Some(grams) = shared {
        writer.tables.grams = Some(grams.named(&is_used));
    }
    if let Some((grams, rest)) = shared.zip(rest) {
        lists.shared.write(opened, grams, (rest, positions), lists.sets.as_mut(), writer).await?;
    }
    match &mut lists.sets {
        Some(sets) => sets.write_until(None, writer).await,
        None => Ok(()),
    }
}
