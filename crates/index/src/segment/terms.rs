//! The terms table: every term with its positions, in one sorted sequence.
//!
//! There is no dictionary apart from the postings, which saves a round. A long list is split into chunks of a block
//! each, so the footer's index, keyed by term and first position, also estimates lists and skips within them.
//!
//! ```text
//! block = entry*
//! entry = (32 * bytes shared with the term before, up to 7, + length of the rest - 1):u8  rest  head:varint  list
//! head  = 2 * position + 1 for a single position, else 4 * length of the list + 2 if it has frames
//! list  = first position:varint  [count:varint  frame*count]  delta:varint*
//! ```

use std::cmp::Ordering;
use std::ops::Range;

use super::footer::Footer;
use super::frame::{self, FRAME, Frame};
use super::grid::partition_point;
use super::{Part, SegmentWriter, Table, Tables, grams};
use crate::codec::{Cursor, put_varint, put_varints};
use crate::search::List;
use crate::term::{MAX_SHARED, Term};
use crate::threshold::Threshold;
use crate::{Output, Result};

/// The length of the largest segments' blocks.
const LONGEST_BLOCK: usize = 16 << 10;
/// The footer of any other has the length of each block's first list, in units of this. Its lists are too short for their
/// blocks to rank its common words, and merges must agree on those to hand long runs down.
const LIST_UNIT: usize = 64;

pub(crate) struct TermWriter {
    /// A lookup scans one block, and the footer has a row for each, so large segments have larger blocks.
    block_len: usize,
    block: Vec<u8>,
    block_position: u32,
    first_list_len: usize,
    previous: Term,
    /// The open list: its term, and of its open chunk the frames and the positions after them.
    term: Term,
    goes_on: bool,
    first: Option<u32>,
    last: u32,
    frames: Vec<u8>,
    frame_count: u32,
    loose: Vec<u32>,
    list: Vec<u8>,
}

impl TermWriter {
    /// A writer for a stream of this length.
    pub fn new(positions: u32) -> TermWriter {
        let block_len = match positions {
            0..1_000_000 => 2 << 10,
            1_000_000..16_000_000 => 4 << 10,
            16_000_000..64_000_000 => 8 << 10,
            _ => LONGEST_BLOCK,
        };
        TermWriter {
            block_len: Threshold::new(block_len, 16).get(),
            block: Vec::new(),
            block_position: 0,
            first_list_len: 0,
            previous: Term::default(),
            term: Term::default(),
            goes_on: false,
            first: None,
            last: 0,
            frames: Vec::new(),
            frame_count: 0,
            loose: Vec::new(),
            list: Vec::new(),
        }
    }

    /// Adds positions of a term. Terms come in order, and so do one term's positions.
    #[inline]
    pub fn push(&mut self, writer: &mut SegmentWriter<impl Output>, term: &Term, mut positions: &[u32]) {
        let tables = &mut writer.tables;
        if *term != self.term {
            self.end_chunk(tables);
            (self.term, self.goes_on) = (*term, false);
            if !grams::is_gram(term.as_bytes()) {
                writer.keys.add_term(term.as_bytes());
                tables.words.iter_mut().for_each(|words| words.add_term(term));
            }
        }
        while let Some((&position, rest)) = positions.split_first() {
            if self.first.is_none() {
                (self.first, self.last, positions) = (Some(position), position, rest);
                continue;
            }
            let (now, later) = positions.split_at(positions.len().min(FRAME - self.loose.len()));
            if now.len() < FRAME {
                self.loose.extend_from_slice(now);
            }
            positions = later;
            if let Some(full) = now.as_array().or(self.loose.as_array()) {
                frame::pack(std::mem::replace(&mut self.last, full[FRAME - 1]), full, &mut self.frames);
                self.frame_count += 1;
                self.loose.clear();
                if self.frames.len() >= self.block_len {
                    self.end_chunk(tables);
                    self.goes_on = true;
                }
            }
        }
    }

    pub fn finish(mut self, tables: &mut Tables) {
        self.end_chunk(tables);
        self.end_block(tables);
    }

    fn end_chunk(&mut self, tables: &mut Tables) {
        let Some(first) = self.first.take() else { return };
        let mut head = 2 * u64::from(first) + 1;
        self.list.clear();
        if self.frame_count > 0 || !self.loose.is_empty() {
            put_varint(&mut self.list, first);
            let framed = self.frame_count > 0;
            if framed {
                put_varint(&mut self.list, std::mem::take(&mut self.frame_count));
                self.list.append(&mut self.frames);
            }
            let deltas =
                self.loose.iter().map(|&position| position.wrapping_sub(std::mem::replace(&mut self.last, position)));
            put_varints(&mut self.list, deltas);
            self.loose.clear();
            head = 4 * self.list.len() as u64 + 2 * u64::from(framed);
        }

        // A list of some length opens a block under its own term, so the footer tells it from a rare one.
        let is_listed = self.goes_on || self.list.len() >= self.block_len / 4;
        if is_listed {
            self.end_block(tables);
        }
        let term = self.term.as_bytes();
        let mut shared = term.iter().zip(self.previous.as_bytes()).take_while(|(a, b)| a == b).count();
        if self.block.is_empty() {
            tables.term_keys.extend_from_slice(if is_listed { term } else { &term[..term.len().min(shared + 1)] });
            self.block_position = if self.goes_on { first } else { 0 };
            (shared, self.first_list_len) = (0, self.list.len());
        }
        shared = shared.min(MAX_SHARED).min(term.len() - 1);
        self.block.push((shared << 5 | (term.len() - shared - 1)) as u8);
        self.block.extend_from_slice(&term[shared..]);
        put_varint(&mut self.block, head);
        self.block.extend_from_slice(&self.list);
        self.previous = self.term;
        if self.block.len() >= self.block_len {
            self.end_block(tables);
        }
    }

    fn end_block(&mut self, tables: &mut Tables) {
        if !self.block.is_empty() {
            let units = if self.block_len < LONGEST_BLOCK { self.first_list_len / LIST_UNIT + 1 } else { 0 };
            let extras = [tables.term_keys.len() as u64, units as u64];
            tables.add(Table::Terms, self.block_position, extras, |out| out.append(&mut self.block));
        }
    }
}

/// One entry's positions, not yet decoded.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Chunk<'a> {
    head: u64,
    list: &'a [u8],
}

/// Reads a block's entries from the front.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Entries<'a>(pub Cursor<'a>);

impl<'a> Entries<'a> {
    /// How many bytes the next term shares with the one before it, its other bytes, and its positions.
    #[inline]
    pub fn next_entry(&mut self) -> Result<(usize, &'a [u8], Chunk<'a>)> {
        let flags = usize::from(self.0.byte()?);
        let rest = self.0.take(flags % 32 + 1)?;
        let head = self.0.u64()?;
        let list = self.0.take(if head & 1 == 1 { 0 } else { (head / 4) as usize })?;
        Ok((flags / 32, rest, Chunk { head, list }))
    }

    fn find(mut self, term: &[u8]) -> Result<Option<Chunk<'a>>> {
        // How many bytes the last term that was compared has in common with `term`.
        let mut matched = 0;
        while !self.0.is_empty() {
            let (shared, rest, chunk) = self.next_entry()?;
            if shared <= matched {
                let wanted = &term[shared..];
                let common = rest.iter().zip(wanted).take_while(|(a, b)| a == b).count();
                match rest.get(common).cmp(&wanted.get(common)) {
                    Ordering::Less => matched = shared + common,
                    Ordering::Equal => return Ok(Some(chunk)),
                    Ordering::Greater => break,
                }
            }
        }
        Ok(None)
    }
}

/// Appends a chunk's positions.
#[inline]
pub(crate) fn decode_positions(chunk: Chunk, out: &mut Vec<u32>) -> Result<()> {
    decode_near(chunk, None, out)
}

/// The same, but if the positions that are `wanted` are given, in order, frames that can hold none may be left out.
#[inline(always)]
fn decode_near(chunk: Chunk, mut wanted: Option<&[u32]>, out: &mut Vec<u32>) -> Result<()> {
    if chunk.head & 1 == 1 {
        out.push((chunk.head / 2) as u32);
        return Ok(());
    }
    let mut list = Cursor(chunk.list);
    let mut last = list.u32()?;
    out.reserve(1 + list.0.len());
    out.push(last);
    if chunk.head & 2 != 0 {
        let (mut frame, frames) = (Frame::new(), list.count()?);
        // Words come in bursts, so even this many leave most frames without one.
        wanted = wanted.filter(|wanted| wanted.len() <= frames);
        for _ in 0..frames {
            frame.load(&mut list)?;
            if let Some(wanted) = &mut wanted {
                *wanted = &wanted[wanted.iter().take_while(|&&position| position <= last).count()..];
                let (Some(&next), end) = (wanted.first(), frame.last(last)) else { return Ok(()) };
                if end < next {
                    last = end;
                    continue;
                }
            }
            let positions = frame.positions(last);
            out.extend_from_slice(positions);
            last = positions[FRAME - 1];
        }
    }
    while !list.is_empty() {
        last = last.wrapping_add(list.u32()?);
        out.push(last);
    }
    Ok(())
}

/// Appends the positions that a block has for a term: all, or at least those among the `wanted`, which are in order.
pub(super) fn decode_term(block: &[u8], term: &Term, wanted: Option<&[u32]>, out: &mut Vec<u32>) -> Result<()> {
    Entries(Cursor(block)).find(term.as_bytes())?.map_or(Ok(()), |chunk| decode_near(chunk, wanted, out))
}

impl Footer {
    pub(super) fn has_stems(&self) -> bool {
        self.part(Part::Noise).is_some()
    }

    /// What a term is listed under, unless that is itself.
    #[inline]
    pub(super) fn stem(&self, term: &Term) -> Option<Term> {
        term.stem().filter(|_| self.has_stems())
    }

    /// The blocks that may hold a term, and a guess at the length of its list.
    pub(super) fn list(&self, term: Term) -> Option<List> {
        if let Some(stem) = self.stem(&term) {
            return self.list_or(stem, 1).map(|list| List { term, is_exact: false, ..list });
        }
        // Of a list that hides in a block we know only that longer words are rarer.
        self.list_or(term, 256 >> (term.as_bytes().len().min(12) / 2))
    }

    /// The same, with the caller's guess for a list that hides in a block.
    pub(super) fn list_or(&self, term: Term, hidden: u64) -> Option<List> {
        let (index, bytes) = (self.index(Table::Terms), term.as_bytes());
        let last = partition_point(index.blocks(), |block| self.term_key(block) <= bytes).checked_sub(1)?;
        let is_listed = self.term_key(last) == bytes;
        let first = if is_listed && index.key(last) > 0 {
            partition_point(last, |block| self.term_key(block) < bytes)
        } else {
            last
        };
        let len = index
            .place(last)
            .ok()
            .zip(index.place(first).ok())
            .map_or(0, |(last, first)| last.end.saturating_sub(first.start));
        // A position takes one or two bytes.
        let count = if is_listed { 2 * len / 3 } else { hidden };
        Some(List {
            term,
            count: count.clamp(1, u32::MAX.into()) as u32,
            at: (first, last),
            is_exact: true,
            union: None,
        })
    }

    /// The key of each block but the grams', and about how long its first list is. A long list's blocks all have its term as their key.
    pub fn listed_terms(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let index = self.index(Table::Terms);
        let len = move |block| match index.second_extra(block) {
            0 => index.place(block).map_or(0, |place| place.end - place.start),
            units => units.min(u32::MAX.into()) * LIST_UNIT as u64,
        };
        let blocks = (0..index.blocks()).map(move |block| (self.term_key(block), len(block)));
        blocks.filter(|(key, _)| !key.is_empty() && !grams::is_gram(key))
    }

    /// The blocks of a list that hold its positions in a range.
    pub(super) fn chunks(&self, list: &List, range: &Range<u32>) -> Range<u32> {
        let (index, (first, last)) = (self.index(Table::Terms), list.at);
        let holding = |position: u32| first + partition_point(last - first, |at| index.key(first + at + 1) <= position);
        if range.is_empty() { 0..0 } else { holding(range.start)..holding(range.end - 1) + 1 }
    }
}
