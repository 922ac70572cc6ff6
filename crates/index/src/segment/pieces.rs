//! Reads a segment's text, to show it or to compare it with a phrase.

use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use tidewrack_spans::text::Tokenizer;

use super::{SegmentReader, StoredPiece, Table, TextBlock};
use crate::budget::{Claim, Pace, sort_by};
use crate::codec::utf8;
use crate::search::{Check, MARGIN, PieceText, Pieces, Text};
use crate::term::{Term, coalesce};
use crate::{Io, Result};

/// Stands for an empty position, for a term that is not in the phrase, and for one that is not needed.
const OTHER: u32 = u32::MAX;

/// A phrase and a block of text, with a number for each term. Comparing even a thousand of those takes a few nanoseconds.
struct Spelling<'a> {
    numbers: HashMap<&'a [u8], u32>,
    phrase: Vec<u32>,
    tokenizer: Tokenizer,
    /// The block's positions, and the number at each.
    positions: Range<u32>,
    block: Vec<u32>,
}

impl<'a> Spelling<'a> {
    fn new(terms: &'a [Term]) -> Self {
        let mut numbers = HashMap::default();
        let phrase = terms.iter().zip(0..).map(|(term, at)| *numbers.entry(term.as_bytes()).or_insert(at)).collect();
        Spelling { numbers, phrase, tokenizer: Tokenizer::new(), positions: 0..0, block: Vec::new() }
    }

    /// Takes a block's terms at the `wanted` positions, at least. Returns about how many nanoseconds that took.
    fn load(&mut self, pieces: &[StoredPiece], wanted: &[Range<u32>], claim: &mut Claim<impl Io>) -> Result<usize> {
        self.block.clear();
        self.positions = match (pieces.first(), pieces.last()) {
            (Some(first), Some(last)) => first.start - first.lead()?.positions()..last.extent().end,
            _ => 0..0,
        };
        claim.reserve(&mut self.block, self.positions.len())?;
        self.block.resize(self.positions.len(), OTHER);
        let (mut start, mut nanos) = (self.positions.start, 0);
        for piece in pieces {
            // Its lead belongs to it.
            let own = std::mem::replace(&mut start, piece.extent().end)..piece.extent().end;
            let near = &wanted[wanted.partition_point(|range| range.end <= own.start)..];
            let near = &near[..near.partition_point(|range| range.start < own.end)];
            let Some((first, last)) = near.first().zip(near.last()) else { continue };
            let (lead, within) = (piece.lead()?, first.start.max(own.start)..last.end.min(own.end));
            let mut position = own.start + u32::from(lead.gap);
            let mut push = |term: &dyn Fn() -> Term| {
                if within.contains(&position) {
                    let number = self.numbers.get(term().as_bytes()).map_or(OTHER, |&number| number);
                    self.block[(position - self.positions.start) as usize] = number;
                }
                position = position.saturating_add(1);
            };
            lead.words.as_slice().iter().for_each(|word| push(&|| *word));
            if piece.tokens > 0 {
                self.tokenizer.tokens(utf8(piece.text)?, piece.form.mode(), |token| push(&|| Term::of_token(token)));
            }
            nanos += 4 * piece.text.len() + 30 * within.len();
        }
        Ok(nanos)
    }

    /// How many of a check's positions are in the block, if all of those hold the right term.
    fn agreeing(&self, Check { positions, offset }: &Check) -> usize {
        let here = positions.start.max(self.positions.start)..positions.end.min(self.positions.end);
        let found = self.block.get((here.start - self.positions.start) as usize..).and_then(|it| it.get(..here.len()));
        let wanted = self.phrase.get((offset + here.start - positions.start) as usize..);
        if found.zip(wanted).is_some_and(|(found, wanted)| wanted.starts_with(found)) { here.len() } else { 0 }
    }
}

impl<I: Io> SegmentReader<'_, I> {
    /// Calls `each` with the pieces of every text block that overlaps the ranges. It returns about how many nanoseconds it took.
    async fn visit_text(
        &self,
        ranges: &[Range<u32>],
        mut each: impl FnMut(&[StoredPiece]) -> Result<usize> + Send,
    ) -> Result<()> {
        let index = self.footer.index(Table::Text);
        let (mut block, mut claim) = (TextBlock::default(), Claim::empty(self.io));
        let open = |number, frame: &Bytes| {
            let raw_len = index.raw_len(number)?;
            claim.cover(2 * raw_len)?;
            block.load(frame, raw_len, index.key(number))?;
            each(&block.pieces()?).map(|nanos| 4 * raw_len + nanos)
        };
        self.visit_paced(Table::Text, &index.covering(ranges), open).await
    }

    /// See [`Text::spells`](crate::search::Text::spells).
    pub(super) async fn check_text(&self, phrase: &[Term], checks: &[Check]) -> Result<Vec<bool>> {
        let mut claim = Claim::new(self.io, 64 * (checks.len() + phrase.len()))?;
        let mut order: Vec<usize> = (0..checks.len()).collect();
        sort_by(&mut order, |&a, &b| checks[a].positions.start.cmp(&checks[b].positions.start)).await;
        let (mut wanted, mut read, mut pace) = (Vec::new(), Vec::new(), Pace::default());
        for Check { positions, .. } in order.iter().map(|&at| &checks[at]) {
            // The margins are read along, so that a match's snippet needs no further round.
            let wide = positions.start.saturating_sub(MARGIN)..positions.end.saturating_add(MARGIN);
            let narrow = positions.start..positions.end.max(positions.start.saturating_add(1));
            read.push(if self.is_costly(&wide) { narrow } else { wide });
            wanted.push(positions.clone());
            pace.spent(300).await;
        }
        coalesce(&mut wanted, 0);
        coalesce(&mut read, 0);
        self.keep_for_snippets(&read).await?;
        let (mut agreeing, mut spelling) = (vec![0; checks.len()], Spelling::new(phrase));
        let compare = |pieces: &[StoredPiece]| {
            let mut nanos = spelling.load(pieces, &wanted, &mut claim)?;
            let Range { start, end } = spelling.positions;
            let first =
                order.partition_point(|&at| checks[at].positions.start.saturating_add(phrase.len() as u32) <= start);
            for &at in order[first..].iter().take_while(|&&at| checks[at].positions.start < end) {
                agreeing[at] += spelling.agreeing(&checks[at]);
                nanos += 20 + phrase.len() / 8;
            }
            Ok(nanos)
        };
        self.visit_text(&read, compare).await?;
        Ok(checks.iter().zip(agreeing).map(|(check, agreeing)| agreeing == check.positions.len()).collect())
    }

    /// See [`Text::pieces`](crate::search::Text::pieces).
    pub(super) async fn read_text(&self, ranges: &[Range<u32>]) -> Result<Pieces<'_, I>> {
        let mut kept = Pieces { list: Vec::new(), claim: Claim::empty(self.io) };
        let keep = |pieces: &[StoredPiece]| {
            let Some(first) = pieces.first() else { return Ok(0) };
            let mut ranges = &ranges[ranges.partition_point(|range| range.end <= first.start)..];
            let wanted = Vec::from_iter(pieces.iter().filter(|piece| piece.overlaps_next(&mut ranges)));
            let wanted = wanted.iter();
            kept.claim.grow(wanted.clone().map(|piece| piece.text.len() + 16).sum())?;
            kept.claim.reserve(&mut kept.list, wanted.len())?;
            kept.list.extend(wanted.map(|piece| PieceText {
                extent: piece.extent(),
                form: piece.form,
                text: piece.text.to_vec().into(),
            }));
            Ok(0)
        };
        self.visit_text(ranges, keep).await?;
        Ok(kept)
    }
}
