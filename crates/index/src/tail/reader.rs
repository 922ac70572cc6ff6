//! A tail, as a search sees it.
//!
//! The tail may grow at any pause. All in it keeps its number as it does, but for the rows, so a reader keeps their order, and looks
//! no further than the positions, origins and fields that there were when it was opened.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewrack_spans::text::Tokenizer;

use super::dictionary::is_spilled;
use super::grains::Grains;
use super::holders::{Holders, Holding};
use super::links::STEP_POSITIONS;
use super::{GAP, Lend, Loan, Tail, scan};
use crate::budget::{Claim, Pace};
use crate::call::CallEntry;
use crate::codec::corrupt;
use crate::column::Intrinsic;
use crate::recipe::{Owner, Run, parts_of};
use crate::row::Row;
use crate::search::{
    Bits, Blocks, Check, Evidence, Findings, Gate, Judge, List, PieceText, Pieces, Reader, Slot, Union,
};
use crate::term::{CONTEXT, Term, TermRange};
use crate::{Error, Io, Result, pause};

const BULKY_TEXT: usize = 256 << 10;
/// So many pieces are looked at between two chances to pause.
const STRETCH: usize = 4096;

pub(crate) struct TailReader<'a, I> {
    io: &'a I,
    lender: &'a dyn Lend,
    saved: &'a [u64],
    order: Arc<Vec<u32>>,
    chunks: Arc<Vec<Bytes>>,
    positions: u32,
    origins: u32,
    fields: u32,
}

impl Tail {
    /// Fails unless every committed batch is here and indexed: a holder never answers with what it happens to have.
    pub(crate) fn check_holds(&self, saved: &[u64]) -> Result<()> {
        let ready = self.indexed_batches();
        if saved.iter().skip(ready as usize).any(|&saved| saved != 0) {
            return Err(Error::Unavailable(format!("the tail has only {ready} of its committed batches ready")));
        }
        Ok(())
    }
}

impl<'a, I: Io> TailReader<'a, I> {
    pub fn open(io: &'a I, lender: &'a dyn Lend, saved: &'a [u64]) -> Result<Self> {
        let tail = lender.tail();
        tail.check_holds(saved)?;
        let (order, chunks) = (tail.stream.order.clone(), tail.chunks.clone());
        let (positions, origins) = (tail.stream.terms.len() as u32, tail.stream.origins.len());
        Ok(TailReader { io, lender, saved, order, chunks, positions, origins, fields: tail.fields.len() })
    }

    pub(super) fn tail(&self) -> Loan<'a> {
        self.lender.tail()
    }

    pub(super) fn with<T>(&self, look: impl FnOnce(&Tail) -> T) -> T {
        look(&self.tail())
    }

    /// The numbers of the spans in some rows.
    fn spans_in(&self, rows: &Range<u32>) -> &[u32] {
        &self.order[rows.start as usize..rows.end as usize]
    }

    fn pieces_in<'t>(&self, tail: &'t Tail, range: &Range<u32>) -> impl Iterator<Item = &'t super::Piece> + use<'t, I> {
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

impl<I: Io> Reader for TailReader<'_, I> {
    type Io = I;

    const WAVE: u64 = 256;
    const HOLE: u32 = 256;

    fn io(&self) -> &I {
        self.io
    }

    fn rows(&self) -> u32 {
        self.order.len() as u32
    }

    fn origins(&self) -> u32 {
        self.origins
    }

    fn positions(&self) -> u32 {
        self.positions
    }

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

    fn lists_numbers(&self) -> bool {
        !self.tail().is_outdated
    }

    async fn scope(&self, gate: &Gate<'_>) -> Result<Vec<Range<u32>>> {
        let tail = self.tail();
        let (order, spans) = (&self.order, &tail.spans);
        let Range { start: mut first, mut end } = tail.within(order, &gate.times);
        if let Some(trace) = gate.filter.trace {
            let is_other = |&&span: &&u32| spans[span as usize].key.trace != trace;
            first += order[first..end].iter().take_while(is_other).count();
            end -= order[first..end].iter().rev().take_while(is_other).count();
        }
        Ok(Some(first as u32..end as u32).into_iter().filter(|rows| !rows.is_empty()).collect())
    }

    fn has_column(&self, field: Intrinsic) -> bool {
        matches!(field, Intrinsic::Call(_))
    }

    async fn unkept_calls(&self, rows: &Bits) -> Result<Bits> {
        let (mut unkept, mut pace) = (Bits::with_size(self.rows()), Pace::default());
        for first in (0..self.rows()).step_by(STRETCH) {
            self.with(|tail| {
                let is_unkept =
                    |row: u32| tail.spans[self.order[row as usize] as usize].call.code == CallEntry::NOT_KEPT;
                rows.each_in(first..self.rows().min(first + STRETCH as u32), |row| {
                    _ = is_unkept(row) && unkept.insert(row)
                });
            });
            pace.spent(10 * STRETCH).await;
        }
        Ok(unkept)
    }

    fn zones(&self, _: &[Range<u32>]) -> Vec<Range<u32>> {
        std::iter::once(0..self.positions()).collect()
    }

    fn list(&self, term: Term) -> Option<List> {
        let known = self.tail().stream.dictionary.find(&term)?;
        Some(List {
            term,
            count: known.count,
            at: (known.id, known.first_position),
            is_exact: !is_spilled(known.id),
            union: None,
        })
    }

    async fn union(&self, range: &TermRange, _: &[Range<u32>], claim: &mut Claim<'_, I>) -> Result<Union> {
        self.find_union(range, claim).await
    }

    fn narrow<'l>(&self, window: impl Iterator<Item = (i32, &'l List)>, anchors: &[Range<u32>]) -> Vec<Range<u32>> {
        let ids = window.map(|(shift, list)| list.union.is_none().then_some((shift, list.at.0)));
        let Some(mut window) = ids.collect::<Option<Vec<_>>>() else { return anchors.to_vec() };
        window.sort_unstable();
        debug_assert!(window.iter().rev().zip(0..).all(|(&(shift, _), back)| shift == -back), "a window has gaps");
        self.tail().stream.sketch.narrow(&window.into_iter().map(|(_, id)| id).collect::<Vec<_>>(), anchors)
    }

    async fn load(&self, _: &[(&List, &[Range<u32>])], _: &mut Blocks<'_, I>) -> Result<()> {
        Ok(())
    }

    fn decode(
        &self,
        _: &Blocks<I>,
        list: &List,
        ranges: &[Range<u32>],
        out: &mut Vec<u32>,
        claim: &mut Claim<I>,
    ) -> Result<()> {
        let (tail, scanned) = (self.tail(), ranges.iter().map(|range| range.len()).sum::<usize>());
        if list.is_exact && list.count as usize * STEP_POSITIONS < scanned {
            claim.reserve(out, list.count as usize)?;
            let (known, mut ranges) = (out.len(), ranges.iter().rev().peekable());
            for position in tail.stream.links.of(list.at.0).skip_while(|&position| position >= self.positions) {
                while ranges.next_if(|range| range.start > position).is_some() {}
                let Some(range) = ranges.peek() else { break };
                out.extend(Some(position).filter(|_| position < range.end));
            }
            out[known..].reverse();
            return Ok(());
        }
        for range in ranges {
            for (first, terms) in tail.stream.terms.parts(list.at.1.max(range.start)..range.end.min(self.positions)) {
                if out.len() < list.count as usize {
                    claim.reserve(out, terms.len().min(list.count as usize - out.len()))?;
                    scan::positions_of(list.at.0, terms, first, list.count as usize, out);
                }
            }
        }
        Ok(())
    }

    fn probe(&self, _: &Blocks<I>, list: &List, anchors: &[u32], shift: i32, found: &mut [bool]) -> Result<()> {
        let tail = self.tail();
        for (anchor, found) in anchors.iter().zip(found) {
            let position = anchor.wrapping_add_signed(shift);
            *found = position < self.positions && tail.stream.terms.get(position) == Some(list.at.0);
        }
        Ok(())
    }

    async fn holders(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        let _claim = Claim::new(self.io, self.positions() as usize / 64 + self.order.len() / 8)?;
        let mut pace = Pace::default();
        let rows = findings.scope.clone();
        for judge in judges {
            let grains = Grains::of(judge.anchors(), judge.anchors().count(), self.positions());
            let mut holding = Holding::new(self.order.len(), self.origins());
            for stretch in Holders::stretches(judge.anchors()) {
                let len = self.with(|tail| {
                    let list = tail.stream.holders.list(stretch);
                    holding.add(list);
                    list.len()
                });
                pace.spent(20 + 2 * len).await;
            }
            pace.spent(5 * judge.anchors().count() + 2 * findings.slots()).await;
            let first_anchor = { *judge }.skip_to(0).unwrap_or(u32::MAX);
            let spans = rows.iter().cloned().flatten().map(|row| (row, self.order[row as usize]));
            let spans =
                spans.filter_map(|(row, span)| holding.has(span).then_some((Slot::Row(row), Owner::Span(span))));
            let origins = holding.origins.from(0).map(|origin| (Slot::Origin(origin), Owner::Origin(origin)));
            for (slot, owner) in spans.chain(origins) {
                // An owner's skeleton was the last of the stream when it came, so it holds nothing after that.
                let is_earlier = |runs: &[Run]| runs.last().is_some_and(|skeleton| skeleton.start < first_anchor);
                let mut left =
                    self.with(|tail| Some(tail.recipe(owner)).filter(|runs| !is_earlier(runs)).map_or(0, <[_]>::len));
                pace.spent(40).await;
                while left > 0 {
                    let is_due = self.with(|tail| {
                        // The newest text of a conversation is at its end, and so is what is rare.
                        for run in tail.recipe(owner)[..left].iter().rev() {
                            left -= 1;
                            let may_touch = grains.may_touch(run);
                            if may_touch && let Some(evidence) = judge.evidence(run) {
                                findings.note(judge.leaf, [slot], evidence);
                                left = if matches!(evidence, Evidence::Sure { .. }) { 0 } else { left };
                            }
                            let is_due = pace.is_due(if may_touch { judge.nanos_of(run) } else { 2 });
                            if is_due || left == 0 {
                                return is_due;
                            }
                        }
                        false
                    });
                    if is_due {
                        pause().await;
                    }
                }
            }
        }
        Ok(())
    }

    async fn origins_of(&self, rows: Range<u32>) -> Result<Vec<u32>> {
        let tail = self.tail();
        Ok(self.spans_in(&rows).iter().map(|&span| tail.spans[span as usize].origin).collect())
    }

    async fn visit_rows(&self, rows: &[u32], mut each: impl FnMut(u32, &Row) + Send) -> Result<()> {
        let tail = self.tail();
        rows.iter().for_each(|&row| each(row, &tail.row(self.order[row as usize], self.saved)));
        Ok(())
    }

    async fn visit_recipes(
        &self,
        owners: &[Owner],
        mut each: impl FnMut(usize, usize, &[Run]) -> Result<()> + Send,
    ) -> Result<()> {
        let mut pace = Pace::default();
        for (index, &owner) in owners.iter().enumerate() {
            let (Owner::Span(number) | Owner::Origin(number)) = owner;
            if number >= if owner == Owner::Span(number) { self.rows() } else { self.origins() } {
                return Err(corrupt("a place is of another source"));
            }
            let (mut first, mut is_last) = (0, false);
            while !is_last {
                let len = self.with(|tail| {
                    let runs;
                    (runs, is_last) = parts_of(&tail.recipe(owner)[first..]).next().expect("a recipe has a part");
                    each(index, first, runs).map(|()| runs.len())
                })?;
                first += len;
                pace.spent(200 + 40 * len).await;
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
