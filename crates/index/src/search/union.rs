//! The positions of all the terms in a range, as one list. That is how a prefix or a comparison is looked up.
//!
//! Short lists lie side by side, so they are read and merged before the search is planned. Long ones stay lists of their
//! own, and are read only where a wave needs them. A union is exact at the positions of a piece's own tokens, if a row in
//! the search's scope holds the piece. What it says of leads doesn't matter, since it only ever stands for the last token of a phrase.

use std::ops::Range;
use std::sync::Arc;

use tidewrack_spans::text::Tokenizer;

use super::groups::Stride;
use super::{Blocks, Check, List, Reader};
use crate::Result;
use crate::budget::{Claim, Pace, sort};
use crate::codec::utf8;
use crate::term::{Term, TermRange};

/// About how long a chunk of a long list takes to decode.
const CHUNK_NANOS: usize = 10_000;

#[derive(Debug, Default)]
pub(crate) struct Union {
    /// Those of the short lists.
    pub positions: Vec<u32>,
    pub long: Vec<List>,
    /// Positions whose terms don't tell enough of their tokens.
    pub unsure: Vec<u32>,
}

/// The list of a range, unless it is empty in some zones. `number` tells it from the search's other unions.
pub(super) async fn list<'a, R: Reader>(
    reader: &'a R,
    (range, zones): (&TermRange, &[Range<u32>]),
    number: u32,
) -> Result<(Option<List>, Claim<'a, R::Io>)> {
    let mut claim = Claim::empty(reader.io());
    let mut union = reader.union(range, zones, &mut claim).await?;
    let (mut unsure, mut tokenizer, mut pace) = (std::mem::take(&mut union.unsure), Tokenizer::new(), Pace::default());
    sort(&mut unsure).await;
    let (mut stride, mut rest) = (Stride::new(), &unsure[..]);
    while let Some(unsure) = stride.next(&mut rest) {
        claim.reserve(&mut union.positions, unsure.len())?;
        let pieces = reader.pieces(&Vec::from_iter(unsure.iter().map(|&position| position..position + 1))).await?;
        stride.had(&pieces);
        for piece in pieces.list.iter().filter(|piece| piece.form.is_searched()) {
            let (mut position, _copies) = (piece.extent.start, Claim::new(reader.io(), 2 * piece.text.len())?);
            tokenizer.tokens(utf8(&piece.text)?, piece.form.mode(), |token| {
                if range.has_token(token) && unsure.binary_search(&position).is_ok() {
                    union.positions.push(position);
                }
                position += 1;
            });
            pace.spent(100 + 20 * piece.text.len()).await;
        }
    }
    sort(&mut union.positions).await;
    let count = union.long.iter().fold(union.positions.len() as u32, |sum, list| sum.saturating_add(list.count));
    let (term, at, union) = (Term::stored(b"*"), (u32::MAX, number), Some(Arc::new(union)));
    Ok(((count > 0).then_some(List { term, count, at, is_exact: true, union }), claim))
}

/// [`Postings::load`](crate::search::Postings::load), also for unions.
pub(super) async fn load<R: Reader>(
    reader: &R,
    wanted: &[(&List, Vec<Range<u32>>)],
    blocks: &mut Blocks<'_, R::Io>,
) -> Result<()> {
    let mut plain = Vec::new();
    for (list, ranges) in wanted {
        let lists = list.union.as_ref().map_or(std::slice::from_ref(*list), |union| &union.long);
        blocks.claim.reserve(&mut plain, lists.len())?;
        plain.extend(lists.iter().map(|list| (list, &ranges[..])));
    }
    reader.load(&plain, blocks).await
}

impl List {
    /// [`Postings::decode`](crate::search::Postings::decode), also for a union.
    pub(super) async fn decode<R: Reader>(
        &self,
        reader: &R,
        blocks: &Blocks<'_, R::Io>,
        ranges: &[Range<u32>],
        (out, claim): (&mut Vec<u32>, &mut Claim<'_, R::Io>),
        pace: &mut Pace,
    ) -> Result<()> {
        let Some(union) = &self.union else { return reader.decode(blocks, self, ranges, out, claim) };
        let known = out.len();
        for range in ranges {
            let from = &union.positions[union.positions.partition_point(|&position| position < range.start)..];
            let within = &from[..from.partition_point(|&position| position < range.end)];
            claim.reserve(out, within.len())?;
            out.extend_from_slice(within);
        }
        for list in &union.long {
            reader.decode(blocks, list, ranges, out, claim)?;
            pace.spent(CHUNK_NANOS + 100 * ranges.len()).await;
        }
        sort(&mut out[known..]).await;
        Ok(())
    }

    /// [`Postings::probe`](crate::search::Postings::probe), also for a union.
    pub(super) async fn probe<R: Reader>(
        &self,
        reader: &R,
        blocks: &Blocks<'_, R::Io>,
        (anchors, shift): (&[u32], i32),
        found: &mut [bool],
        pace: &mut Pace,
    ) -> Result<()> {
        let Some(union) = &self.union else { return reader.probe(blocks, self, anchors, shift, found) };
        for (anchor, found) in anchors.iter().zip(&mut *found) {
            *found = union.positions.binary_search(&anchor.wrapping_add_signed(shift)).is_ok();
        }
        for list in &union.long {
            let mut here = vec![false; found.len()];
            reader.probe(blocks, list, anchors, shift, &mut here)?;
            found.iter_mut().zip(here).for_each(|(found, here)| *found |= here);
            pace.spent(5 * anchors.len() + (CHUNK_NANOS * anchors.len()).min(list.count as usize)).await;
        }
        Ok(())
    }
}

/// [`Text::spells`](crate::search::Text::spells), also for a phrase whose last token is any of a union.
pub(super) async fn spells<R: Reader>(
    reader: &R,
    terms: &[Term],
    last: Option<&List>,
    checks: &[Check],
) -> Result<Vec<bool>> {
    let Some(last) = last else { return reader.spells(terms, checks).await };
    let _claim = Claim::new(reader.io(), 2 * size_of_val(checks))?;
    let (mut before_last, offset) = (checks.to_vec(), terms.len() as u32 - 1);
    before_last
        .iter_mut()
        .filter(|check| check.position_of(offset).is_some())
        .for_each(|check| check.positions.end -= 1);
    let none = Blocks::new(reader.io());
    let (mut spelled, ends) = futures::try_join!(
        reader.spells(terms, &before_last),
        super::verify::probe(reader, &none, vec![(last, offset)], checks)
    )?;
    spelled.iter_mut().zip(ends).for_each(|(spelled, ends)| *spelled &= ends);
    Ok(spelled)
}
