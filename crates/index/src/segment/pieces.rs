//! Reads a segment's text, to show it or to compare it with a phrase.

use std::ops::Range;

use bytes::Bytes;
use tidewrack_spans::text::Tokenizer;

use super::{SegmentReader, StoredPiece, Table, TextBlock};
use crate::budget::Claim;
use crate::codec::utf8;
use crate::search::{Check, MARGIN, PieceText, Pieces, Reader};
use crate::term::{CONTEXT, Term, coalesce};
use crate::{Io, Result};

/// The tokens of one piece and its lead, for comparing with a phrase.
#[derive(Default)]
struct Spelling {
    tokenizer: Tokenizer,
    /// `None` at an empty position.
    terms: Vec<Option<Term>>,
    first: u32,
}

impl Spelling {
    fn load(&mut self, piece: &StoredPiece, within: &Range<u32>) -> Result<()> {
        let lead = piece.lead()?;
        let mut position = piece.start - lead.positions();
        self.first = position.max(within.start);
        self.terms.clear();
        let mut push = |term: &dyn Fn() -> Option<Term>| {
            if within.contains(&position) {
                self.terms.push(term());
            }
            position = position.saturating_add(1);
        };
        if lead.gap {
            push(&|| None);
        }
        lead.words.as_slice().iter().for_each(|word| push(&|| Some(*word)));
        if piece.tokens > 0 {
            self.tokenizer.tokens(utf8(piece.text)?, piece.form.mode(), |token| push(&|| Some(Term::of_token(token))));
        }
        Ok(())
    }

    /// How many of a check's positions are here and hold the right term.
    fn agreeing(&self, check: &Check, phrase: &[Term]) -> u32 {
        let start = check.positions.start.max(self.first);
        let here = self.terms.iter().skip((start - self.first) as usize);
        let wanted = phrase.iter().skip((check.offset + start - check.positions.start) as usize);
        here.zip(wanted)
            .zip(start..check.positions.end)
            .take_while(|((here, wanted), _)| here.as_ref() == Some(wanted))
            .count() as u32
    }
}

impl<I: Io> SegmentReader<'_, I> {
    /// Calls `each` with the pieces of every text block that overlaps the ranges.
    async fn visit_text(
        &self,
        ranges: &[Range<u32>],
        mut each: impl FnMut(&[StoredPiece]) -> Result<()> + Send,
    ) -> Result<()> {
        let index = self.footer.index(Table::Text);
        let (mut block, mut claim) = (TextBlock::default(), Claim::empty(self.io));
        let open = |number, frame: &Bytes| {
            let raw_len = index.raw_len(number)?;
            claim.cover(2 * raw_len)?;
            block.load(frame, raw_len, index.key(number))?;
            each(&block.pieces()?).map(|()| 4 * raw_len)
        };
        self.visit_paced(Table::Text, &index.covering(ranges), open).await
    }

    /// See [`Reader::spells`].
    pub(super) async fn check_text(&self, phrase: &[Term], checks: &[Check]) -> Result<Vec<bool>> {
        let mut order: Vec<usize> = (0..checks.len()).collect();
        order.sort_unstable_by_key(|&at| checks[at].positions.start);
        // The margins are read along, so that a match's snippet needs no further round.
        let extent = |Check { positions, .. }: &Check| {
            let wide = positions.start.saturating_sub(MARGIN)..positions.end.saturating_add(MARGIN);
            if self.is_costly(&wide) {
                positions.start..positions.end.max(positions.start.saturating_add(1))
            } else {
                wide
            }
        };
        let mut ranges = checks.iter().map(extent).collect();
        coalesce(&mut ranges, 0);
        self.keep_for_snippets(&ranges).await?;
        let mut agreeing = vec![0; checks.len()];
        let mut spelling = Spelling::default();
        let mut claim = Claim::empty(self.io);
        let compare = |pieces: &[StoredPiece]| {
            for piece in pieces {
                // Generous at the start, since a piece's lead belongs to it.
                let position = piece.start.saturating_sub(CONTEXT as u32 + 1);
                let end = piece.extent().end;
                let first = order
                    .partition_point(|&at| checks[at].positions.start.saturating_add(phrase.len() as u32) <= position);
                let near = order[first..].iter().take_while(|&&at| checks[at].positions.start < end);
                let near = near.filter(|&&at| checks[at].positions.end > position);
                let around = near.clone().map(|&at| checks[at].positions.clone());
                if let Some(within) = around.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) {
                    claim.cover(2 * size_of::<Option<Term>>() * within.len().min(piece.tokens as usize + 4))?;
                    spelling.load(piece, &within)?;
                    near.for_each(|&at| agreeing[at] += spelling.agreeing(&checks[at], phrase));
                }
            }
            Ok(())
        };
        self.visit_text(&ranges, compare).await?;
        Ok(checks.iter().zip(agreeing).map(|(check, agreeing)| agreeing as usize == check.positions.len()).collect())
    }

    /// See [`Reader::pieces`].
    pub(super) async fn read_text(&self, ranges: &[Range<u32>]) -> Result<Pieces<'_, I>> {
        let mut kept = Pieces { list: Vec::new(), claim: Claim::empty(self.io) };
        let keep = |pieces: &[StoredPiece]| {
            let is_wanted = |piece: &&StoredPiece| {
                let next = ranges.get(ranges.partition_point(|range| range.end <= piece.start));
                next.is_some_and(|range| range.start < piece.extent().end)
            };
            let wanted = pieces.iter().filter(is_wanted);
            kept.claim.grow(wanted.clone().map(|piece| piece.text.len() + 16).sum())?;
            kept.claim.reserve(&mut kept.list, wanted.clone().count())?;
            kept.list.extend(wanted.map(|piece| PieceText {
                extent: piece.extent(),
                form: piece.form,
                text: piece.text.to_vec().into(),
            }));
            Ok(())
        };
        self.visit_text(ranges, keep).await?;
        Ok(kept)
    }
}
