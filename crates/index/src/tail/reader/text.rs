//! A tail's text and field names.

use std::ops::Range;

use tidewrack_spans::text::Tokenizer;

use super::{STRETCH, TailReader};
use crate::budget::{Claim, Pace};
use crate::search::{Check, Opened, PieceText, Pieces, Text};
use crate::tail::dictionary::is_spilled;
use crate::tail::{GAP, Piece, Tail};
use crate::term::{CONTEXT, Term};
use crate::{Io, Result, pause};

/// A piece that is longer than this is much more than a snippet needs.
const BULKY_TEXT: usize = 256 << 10;

impl<I: Io> TailReader<'_, I> {
    fn pieces_in<'t>(&self, tail: &'t Tail, range: &Range<u32>) -> impl Iterator<Item = &'t Piece> + use<'t, I> {
        let (stream, end) = (&tail.stream, range.end.min(self.positions));
        stream.pieces[stream.piece_at(range.start)..].iter().take_while(move |piece| piece.start < end)
    }

    /// Whether the text has the terms of a check whose numbers and hashes agree, and about how many nanoseconds that took.
    fn text_spells(
        &self,
        phrase: &[Term],
        Check { positions, offset }: &Check,
        tokenizer: &mut Tokenizer,
        claim: &mut Claim<I>,
    ) -> Result<(bool, usize)> {
        let (tail, mut agrees, mut nanos) = (self.tail(), true, 0);
        let mut compare = |position: u32, term: &dyn Fn() -> Term| {
            agrees &=
                !positions.contains(&position) || phrase[(offset + position - positions.start) as usize] == term();
        };
        // The lead of a piece after them may be among the positions.
        for piece in
            self.pieces_in(&tail, &(positions.start..positions.end + CONTEXT as u32)).filter(|piece| piece.len > 0)
        {
            for (&id, position) in piece.lead_terms(true).iter().rev().zip((0..piece.start).rev()) {
                compare(position, &|| Term::stored(tail.stream.dictionary.term(id).bytes));
            }
            if piece.start < positions.end {
                claim.cover(2 * tail.text(piece.text).0.len())?;
                tail.tokens_of(piece, tokenizer, |position, token| compare(position, &|| Term::of_token(token.bytes)));
                nanos += 100 + 4 * tail.text(piece.text).0.len();
            }
        }
        Ok((agrees, nanos))
    }
}

impl<I: Io> Text for TailReader<'_, I> {
    async fn visit_fields(
        &self,
        numbers: &[Range<u32>],
        mut each: impl FnMut(u32, &str) -> Result<usize> + Send,
    ) -> Result<()> {
        let mut pace = Pace::default();
        for numbers in numbers {
            let mut left = numbers.start..numbers.end.min(self.fields);
            while !left.is_empty() {
                let mut is_due = false;
                self.with(|tail| {
                    while !is_due && let Some(number) = left.next() {
                        is_due = pace.is_due(each(number, tail.fields.get(number))?);
                    }
                    Ok(())
                })?;
                if is_due {
                    pause().await;
                }
            }
        }
        Ok(())
    }

    async fn spells(&self, phrase: &[Term], checks: &[Check]) -> Result<Vec<bool>> {
        let id = |term| self.tail().stream.dictionary.find(term).map_or(GAP, |known| known.id);
        let ids = Vec::from_iter(phrase.iter().map(id));
        let spells = |Check { positions, offset }: &Check| {
            let (tail, mut wanted) = (self.tail(), &ids[*offset as usize..]);
            let mut parts = tail.stream.terms.parts(positions.clone());
            positions.end <= self.positions() && parts.all(|(_, terms)| wanted.split_off(..terms.len()) == Some(terms))
        };
        let mut claim = Claim::empty(self.io);
        let has_spilled = ids.iter().any(|&id| is_spilled(id));
        let (mut spelled, mut tokenizer, mut pace) =
            (Vec::with_capacity(checks.len()), Tokenizer::new(), Pace::default());
        for check in checks {
            let (agrees, nanos) = match spells(check) {
                true if has_spilled => self.text_spells(phrase, check, &mut tokenizer, &mut claim)?,
                agrees => (agrees, 0),
            };
            spelled.push(agrees);
            pace.spent(50 + check.positions.len() / 8 + nanos).await;
        }
        Ok(spelled)
    }

    async fn pieces(&self, ranges: &[Range<u32>]) -> Result<Pieces<'_, I>> {
        let (mut list, mut claim, mut pace) = (Vec::<PieceText>::new(), Claim::empty(self.io), Pace::default());
        for mut left in ranges.iter().cloned() {
            let mut seen = STRETCH;
            while seen == STRETCH {
                seen = 0;
                self.with(|tail| {
                    for piece in self.pieces_in(tail, &left).take(STRETCH) {
                        (left.start, seen) = (piece.end(), seen + 1);
                        if list.last().is_none_or(|last| last.extent.start < piece.start) {
                            let text = &tail.texts[piece.text as usize];
                            let (text, form) = text.of(&self.chunks[text.chunk as usize]);
                            claim.reserve(&mut list, 1)?;
                            let extent = piece.start..piece.end();
                            list.push(PieceText { extent, form: form.unwrap_or_default(), text: text.into() });
                        }
                    }
                    Ok(())
                })?;
                pace.spent(50 * seen).await;
            }
        }
        Ok(Pieces { claim, list })
    }

    fn is_bulky(&self, range: &Range<u32>) -> bool {
        self.with(|tail| self.pieces_in(tail, range).any(|piece| tail.text(piece.text).0.len() > BULKY_TEXT))
    }

    async fn warm(&self, _: &[Range<u32>]) -> Result<()> {
        Ok(())
    }
}
