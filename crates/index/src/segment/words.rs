//! The list of words, which says where a part of a token stands without reading the text. Only a merge of much text writes one.
//!
//! ```text
//! block of words = zstd("\n" (token "\n")*)
//! block of noise = zstd(number of a text block:varint*)
//! ```
//!
//! A block's key is its kind. The list is made from the segment's own terms and text, so no merge has to carry or erase anything. Tokens that
//! their terms don't spell come first, and may repeat. A block of text with too many of those, as with base64, is *noise*, and is always read.

use std::ops::Range;

use bytes::Bytes;
use tidewrack_spans::query::Words;
use tidewrack_spans::text::{Abridged, Number, Tokenizer};

use super::{Part, SegmentReader, SegmentWriter, Table};
use crate::budget::{Claim, Pace, sort_by};
use crate::codec::{Cursor, compress, decompress, put_varint, utf8};
use crate::form::{Form, Role};
use crate::search::{Blocks, List, Opened, Postings};
use crate::term::{MAX_TERM, Term, coalesce};
use crate::threshold::Threshold;
use crate::{Io, Output, Result};

const WORDS: u32 = 0;
const NOISE: u32 = 1;

const BLOCK: Threshold = Threshold::new(256 << 10, 40);
/// A block of text may always have so many bytes of new long tokens. What blocks have beyond that may come to one part in so many of all text.
const USUAL_LONG: Threshold = Threshold::new(8 << 10, 0);
const MORE_LONG: u64 = 32;
/// So many long tokens are remembered, to list them once.
const REMEMBERED: Threshold = Threshold::new(1 << 16, 1);
/// Less text is swept about as soon as a list is read.
const LEAST_TEXT: Threshold<u64> = Threshold::new(2 << 20, 0);
/// A list is given up if it would take more than one part in so many of the text.
const SHARE: u64 = 24;
/// Words are no help if they have over so many positions for each block of text, or are more than half as many as those.
const MOST_POSITIONS: u32 = 64;
/// These are allowed in any segment.
const FEW_WORDS: u32 = 16;

#[derive(Debug, Default)]
pub(crate) struct WordWriter {
    /// The open block of each kind.
    open: [Vec<u8>; 2],
    /// The kind, the length and the stored bytes of the others.
    closed: Vec<(u32, usize, Vec<u8>)>,
    /// How many more bytes those may take, unless they have taken too many.
    room: Option<usize>,
    /// How many more may go to long tokens beyond the usual.
    long_room: usize,
    /// The hashes of some long tokens that are listed, each at the place that it names.
    listed: Vec<u128>,
    /// The block of text in hand, its new long tokens, and their places there.
    text_block: u32,
    long: Vec<u8>,
    places: Vec<usize>,
    is_noise: bool,
    tokenizer: Tokenizer,
}

impl WordWriter {
    /// One for at most so much text, if that is worth it.
    pub fn new(text_bytes: u64) -> Option<WordWriter> {
        (text_bytes >= LEAST_TEXT.get()).then(|| WordWriter {
            room: Some((text_bytes / SHARE) as usize + BLOCK.usual),
            long_room: (text_bytes / MORE_LONG) as usize,
            listed: vec![0; REMEMBERED.get()],
            ..WordWriter::default()
        })
    }

    pub fn memory(text_bytes: u64) -> usize {
        let fixed = 6 * BLOCK.usual + size_of::<u128>() * REMEMBERED.usual;
        if text_bytes < LEAST_TEXT.usual { 0 } else { (text_bytes / SHARE) as usize + fixed }
    }

    /// Notes a piece that has tokens, or stands in for text. Blocks come in order.
    pub(super) fn add_piece(&mut self, text_block: u32, form: Form, text: &[u8]) {
        if text_block != self.text_block {
            self.end_text_block();
            self.text_block = text_block;
        }
        self.is_noise |= form.role() == Role::StandIn && !Abridged::is_whole(text);
        if !self.is_noise && self.room.is_some() {
            let most = (USUAL_LONG.get() + self.long_room).min(BLOCK.usual);
            let WordWriter { listed, long, places, is_noise, tokenizer, .. } = self;
            let mut add = |token: &[u8]| {
                let hash = Term::of_token(token).sort_key().1;
                let place = hash as usize % listed.len();
                *is_noise |= listed[place] != hash && long.len() + token.len() > most;
                if !*is_noise && std::mem::replace(&mut listed[place], hash) != hash {
                    long.extend_from_slice(token);
                    long.push(b'\n');
                    places.push(place);
                }
            };
            match utf8(text) {
                Ok(text) => tokenizer.long_tokens(text, form.mode(), MAX_TERM, &mut add),
                Err(_) => *is_noise = true,
            }
        }
    }

    fn end_text_block(&mut self) {
        let (long, places) = (std::mem::take(&mut self.long), std::mem::take(&mut self.places));
        if std::mem::take(&mut self.is_noise) {
            places.into_iter().for_each(|place| self.listed[place] = 0);
            put_varint(&mut self.open[NOISE as usize], self.text_block);
        } else if let Some((_, lines)) = long.split_last() {
            self.long_room = self.long_room.saturating_sub(long.len().saturating_sub(USUAL_LONG.get()));
            self.add_line(lines);
        }
    }

    /// Notes a term that is no gram.
    #[inline]
    pub(super) fn add_term(&mut self, term: &Term) {
        let bytes = term.as_bytes();
        if term.is_whole() && !Number::MARKS.contains(&bytes) && bytes.iter().any(u8::is_ascii) {
            self.add_line(bytes);
        }
    }

    #[inline]
    fn add_line(&mut self, line: &[u8]) {
        let open = &mut self.open[WORDS as usize];
        open.extend(open.is_empty().then_some(b'\n'));
        open.extend_from_slice(line);
        open.push(b'\n');
        if open.len() >= BLOCK.get() {
            self.close(WORDS);
        }
    }

    fn close(&mut self, kind: u32) {
        let (raw, mut stored) = (&mut self.open[kind as usize], Vec::new());
        if let Some(room) = self.room.filter(|_| !raw.is_empty()) {
            compress(raw, 1, &mut stored);
            stored.shrink_to_fit();
            self.room = room.checked_sub(stored.len());
            self.closed.push((kind, raw.len(), stored));
            self.closed.truncate(if self.room.is_some() { usize::MAX } else { 0 });
        }
        raw.clear();
    }
}

impl<O: Output> SegmentWriter<'_, O> {
    /// Writes the list of words, if it has one. Its text and its terms must be complete.
    pub async fn write_words(&mut self) -> Result<()> {
        let Some(mut words) = self.tables.words.take() else { return Ok(()) };
        words.end_text_block();
        [WORDS, NOISE].into_iter().for_each(|kind| words.close(kind));
        self.tables.parts.extend(words.room.map(|_| (Part::Words, Vec::new())));
        for (kind, len, stored) in words.closed {
            self.tables.add(Table::Words, kind, [len as u64, 0], |out| out.extend_from_slice(&stored));
            self.spent(stored.len()).await?;
        }
        Ok(())
    }
}

impl<I: Io> SegmentReader<'_, I> {
    /// See [`Text::words_len`](crate::search::Text::words_len).
    pub(super) fn stored_words(&self) -> Option<u64> {
        let Range { start, end } = self.footer.index(Table::Words).extent();
        self.footer.part(Part::Words).map(|_| end - start)
    }

    /// See [`Text::places_of`](crate::search::Text::places_of).
    pub(super) async fn find_words(&self, words: &Words, claim: &mut Claim<'_, I>) -> Result<Option<Vec<Range<u32>>>> {
        let text = self.footer.index(Table::Text);
        let Some((lists, blocks)) = self.read_words(words, claim).await? else { return Ok(None) };
        let most = (MOST_POSITIONS * (text.blocks() + FEW_WORDS)) as usize;
        if lists.iter().map(|list| list.count as usize).sum::<usize>() > most {
            return Ok(None);
        }
        let (all, mut postings, mut positions) = (0..self.positions(), Blocks::new(self.io), Vec::new());
        let all = std::slice::from_ref(&all);
        self.load(&Vec::from_iter(lists.iter().map(|list| (list, all))), &mut postings).await?;
        let (mut decoded, mut pace) = (Claim::empty(self.io), Pace::default());
        for list in &lists {
            let known = positions.len();
            self.decode(&postings, list, all, &mut positions, &mut decoded)?;
            if positions.len() > most {
                return Ok(None);
            }
            pace.spent(10_000 + 10 * (positions.len() - known)).await;
        }
        let mut places = Vec::new();
        claim.reserve(&mut places, positions.len() + blocks.len())?;
        places.extend(positions.into_iter().map(|position| position..position + 1));
        for block in blocks {
            text.place(block)?;
            places.push(text.keys(block, self.positions()));
        }
        sort_by(&mut places, |a, b| a.start.cmp(&b.start)).await;
        coalesce(&mut places, 0);
        Ok(Some(places))
    }

    /// Their lists, and the blocks of noise. `None` if they are too many.
    async fn read_words(&self, words: &Words, claim: &mut Claim<'_, I>) -> Result<Option<(Vec<List>, Vec<u32>)>> {
        let (index, most) = (self.footer.index(Table::Words), self.footer.index(Table::Text).blocks() / 2);
        let (mut lists, mut blocks, mut raw, mut own) = (Vec::new(), Vec::new(), Vec::new(), Claim::empty(self.io));
        let is_too_many = |lists: &Vec<List>| lists.len() > (most + FEW_WORDS) as usize;
        let look = |block, stored: &Bytes| {
            if is_too_many(&lists) {
                return Ok(0);
            }
            raw.clear();
            own.reserve(&mut raw, index.raw_len(block)?)?;
            decompress(stored, index.raw_len(block)?, &mut raw)?;
            let (kind, mut from, mut numbers) = (index.key(block), 0, Cursor(&raw));
            while kind == NOISE && !numbers.is_empty() {
                claim.reserve(&mut blocks, 1)?;
                blocks.push(numbers.u32()?);
            }
            while kind != NOISE
                && !is_too_many(&lists)
                && let Some(word) = words.find(&raw, from)
            {
                claim.reserve(&mut lists, 1)?;
                lists.extend(self.list(Term::of_token(&raw[word.clone()])));
                from = word.end;
            }
            Ok(3 * raw.len())
        };
        self.visit_paced(Table::Words, &Vec::from_iter(0..index.blocks()), look).await?;
        Ok((!is_too_many(&lists)).then_some((lists, blocks)))
    }
}
