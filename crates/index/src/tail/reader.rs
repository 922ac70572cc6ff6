//! A tail, as a search sees it.

use std::ops::Range;

use tidewrack_spans::text::Tokenizer;

use super::dictionary::is_spilled;
use super::grains::Grains;
use super::holders::Holding;
use super::links::STEP_POSITIONS;
use super::{GAP, Tail, scan};
use crate::budget::{Claim, Pace};
use crate::codec::corrupt;
use crate::recipe::{Owner, Run, parts_of};
use crate::row::Row;
use crate::search::{Blocks, Check, Evidence, Findings, Gate, Judge, List, PieceText, Pieces, Reader, Slot, Union};
use crate::term::{CONTEXT, Term, TermRange};
use crate::{Error, Io, Result};

const BULKY_TEXT: usize = 256 << 10;

pub(crate) struct TailReader<'a, I> {
    io: &'a I,
    tail: &'a Tail,
    saved: &'a [u64],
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
    pub fn open(io: &'a I, tail: &'a Tail, saved: &'a [u64]) -> Result<Self> {
        tail.check_holds(saved)?;
        Ok(TailReader { io, tail, saved })
    }

    /// The numbers of the spans in some rows.
    fn spans_in(&self, rows: &Range<u32>) -> &'a [u32] {
        &self.tail.stream.order[rows.start as usize..rows.end as usize]
    }

    fn pieces_in(&self, range: &Range<u32>) -> impl Iterator<Item = &'a super::Piece> + use<'a, I> {
        let (stream, end) = (&self.tail.stream, range.end);
        stream.pieces[stream.piece_at(range.start)..].iter().take_while(move |piece| piece.start < end)
    }

    /// Whether the text has the terms of a check whose numbers and hashes agree, and about how many nanoseconds that took.
    fn text_spells(
        &self,
        phrase: &[Term],
        Check { positions, offset }: &Check,
        tokenizer: &mut Tokenizer,
    ) -> (bool, usize) {
        let (mut agrees, mut nanos) = (true, 0);
        let mut compare = |position: u32, term: &dyn Fn() -> Term| {
            agrees &=
                !positions.contains(&position) || phrase[(offset + position - positions.start) as usize] == term();
        };
        // The lead of a piece after them may be among the positions.
        for piece in self.pieces_in(&(positions.start..positions.end + CONTEXT as u32)).filter(|piece| piece.len > 0) {
            for (&id, position) in piece.lead_terms(true).iter().rev().zip((0..piece.start).rev()) {
                compare(position, &|| Term::stored(self.tail.stream.dictionary.term(id).bytes));
            }
            if piece.start < positions.end {
                self.tail
                    .tokens_of(piece, tokenizer, |position, token| compare(position, &|| Term::of_token(token.bytes)));
                nanos += 100 + 4 * self.tail.text(piece.text).0.len();
            }
        }
        (agrees, nanos)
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
        self.tail.stream.order.len() as u32
    }

    fn origins(&self) -> u32 {
        self.tail.stream.origins.len()
    }

    fn positions(&self) -> u32 {
        self.tail.stream.terms.len() as u32
    }

    async fn visit_fields(
        &self,
        numbers: &[Range<u32>],
        mut each: impl FnMut(u32, &str) -> Result<usize> + Send,
    ) -> Result<()> {
        let (fields, mut pace) = (&self.tail.fields, Pace::default());
        for numbers in numbers {
            for number in numbers.start..numbers.end.min(fields.len()) {
                pace.spent(each(number, fields.get(number))?).await;
            }
        }
        Ok(())
    }

    fn lists_numbers(&self) -> bool {
        !self.tail.is_outdated
    }

    async fn scope(&self, gate: &Gate<'_>) -> Result<Vec<Range<u32>>> {
        let (order, spans) = (&self.tail.stream.order, &self.tail.spans);
        let Range { start: mut first, mut end } = self.tail.rows_within(&gate.times);
        if let Some(trace) = gate.filter.trace {
            let is_other = |&&span: &&u32| spans[span as usize].key.trace != trace;
            first += order[first..end].iter().take_while(is_other).count();
            end -= order[first..end].iter().rev().take_while(is_other).count();
        }
        Ok(Some(first as u32..end as u32).into_iter().filter(|rows| !rows.is_empty()).collect())
    }

    fn zones(&self, _: &[Range<u32>]) -> Vec<Range<u32>> {
        std::iter::once(0..self.positions()).collect()
    }

    fn list(&self, term: Term) -> Option<List> {
        let known = self.tail.stream.dictionary.find(&term)?;
        Some(List {
            term,
            count: known.count,
            at: (known.id, known.first_position),
            is_exact: !is_spilled(known.id),
            union: None,
        })
    }

    async fn union(&self, range: &TermRange, claim: &mut Claim<'_, I>) -> Result<Union> {
        self.tail.union(range, claim).await
    }

    fn narrow<'l>(&self, window: impl Iterator<Item = (i32, &'l List)>, anchors: &[Range<u32>]) -> Vec<Range<u32>> {
        let ids = window.map(|(shift, list)| list.union.is_none().then_some((shift, list.at.0)));
        let Some(mut window) = ids.collect::<Option<Vec<_>>>() else { return anchors.to_vec() };
        window.sort_unstable();
        self.tail.stream.sketch.narrow(&window.into_iter().map(|(_, id)| id).collect::<Vec<_>>(), anchors)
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
        let scanned: usize = ranges.iter().map(|range| range.len()).sum();
        if list.is_exact && list.count as usize * STEP_POSITIONS < scanned {
            claim.reserve(out, list.count as usize)?;
            let (known, mut ranges) = (out.len(), ranges.iter().rev().peekable());
            for position in self.tail.stream.links.of(list.at.0) {
                while ranges.next_if(|range| range.start > position).is_some() {}
                let Some(range) = ranges.peek() else { break };
                out.extend(Some(position).filter(|_| position < range.end));
            }
            out[known..].reverse();
            return Ok(());
        }
        for range in ranges {
            for (first, terms) in self.tail.stream.terms.parts(list.at.1.max(range.start)..range.end) {
                if out.len() < list.count as usize {
                    claim.reserve(out, terms.len().min(list.count as usize - out.len()))?;
                    scan::positions_of(list.at.0, terms, first, list.count as usize, out);
                }
            }
        }
        Ok(())
    }

    fn probe(&self, _: &Blocks<I>, list: &List, anchors: &[u32], shift: i32, found: &mut [bool]) -> Result<()> {
        for (anchor, found) in anchors.iter().zip(found) {
            *found = self.tail.stream.terms.get(anchor.wrapping_add_signed(shift)) == Some(list.at.0);
        }
        Ok(())
    }

    async fn holders(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        let _claim = Claim::new(self.io, self.positions() as usize / 64 + self.tail.spans() / 8)?;
        let mut pace = Pace::default();
        let rows = findings.scope.clone();
        for judge in judges {
            let grains = Grains::of(judge.anchors(), judge.anchors().count(), self.positions());
            let mut holding = Holding::new(self.tail.spans(), self.origins());
            for list in self.tail.stream.holders.of(judge.anchors()) {
                holding.add(list);
                pace.spent(2 * list.len()).await;
            }
            pace.spent(5 * judge.anchors().count() + 2 * findings.slots()).await;
            let first_anchor = { *judge }.skip_to(0).unwrap_or(u32::MAX);
            let spans = rows.iter().cloned().flatten().map(|row| (row, self.tail.stream.order[row as usize]));
            let spans =
                spans.filter_map(|(row, span)| holding.has(span).then_some((Slot::Row(row), Owner::Span(span))));
            let origins = holding.origins.from(0).map(|origin| (Slot::Origin(origin), Owner::Origin(origin)));
            for (slot, owner) in spans.chain(origins) {
                let runs = self.tail.recipe(owner);
                // An owner's skeleton was the last of the stream when it came, so it holds nothing after that.
                if runs.last().is_some_and(|skeleton| skeleton.start < first_anchor) {
                    continue;
                }
                // The newest text of a conversation is at its end, and so is what is rare.
                'owner: for runs in runs.rchunks(4096) {
                    pace.spent(40 + 2 * runs.len()).await;
                    for run in runs.iter().rev().filter(|run| grains.may_touch(run)) {
                        pace.spent(judge.nanos_of(run)).await;
                        let Some(evidence) = judge.evidence(run) else { continue };
                        findings.note(judge.leaf, [slot], evidence);
                        if matches!(evidence, Evidence::Sure { .. }) {
                            break 'owner;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    async fn origins_of(&self, rows: Range<u32>) -> Result<Vec<u32>> {
        Ok(self.spans_in(&rows).iter().map(|&span| self.tail.spans[span as usize].origin).collect())
    }

    async fn visit_rows(&self, rows: &[u32], mut each: impl FnMut(u32, &Row) + Send) -> Result<()> {
        rows.iter().for_each(|&row| each(row, &self.tail.row(self.tail.stream.order[row as usize], self.saved)));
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
            let mut first = 0;
            for (runs, _) in parts_of(self.tail.recipe(owner)) {
                each(index, first, runs)?;
                first += runs.len();
                pace.spent(200 + 40 * runs.len()).await;
            }
        }
        Ok(())
    }

    async fn spells(&self, phrase: &[Term], checks: &[Check]) -> Result<Vec<bool>> {
        let stream = &self.tail.stream;
        let ids: Vec<u32> =
            phrase.iter().map(|term| stream.dictionary.find(term).map_or(GAP, |known| known.id)).collect();
        let spells = |Check { positions, offset }: &Check| {
            let mut wanted = &ids[*offset as usize..];
            let mut parts = stream.terms.parts(positions.clone());
            positions.end <= self.positions() && parts.all(|(_, terms)| wanted.split_off(..terms.len()) == Some(terms))
        };
        let has_spilled = ids.iter().any(|&id| is_spilled(id));
        let (mut spelled, mut tokenizer, mut pace) =
            (Vec::with_capacity(checks.len()), Tokenizer::new(), Pace::default());
        for check in checks {
            let (agrees, nanos) = match spells(check) {
                true if has_spilled => self.text_spells(phrase, check, &mut tokenizer),
                agrees => (agrees, 0),
            };
            spelled.push(agrees);
            pace.spent(50 + nanos).await;
        }
        Ok(spelled)
    }

    async fn pieces(&self, ranges: &[Range<u32>]) -> Result<Pieces<'_, I>> {
        let (mut list, mut claim, mut pace) = (Vec::<PieceText>::new(), Claim::empty(self.io), Pace::default());
        for range in ranges {
            for piece in self.pieces_in(range) {
                pace.spent(50).await;
                if list.last().is_none_or(|last| last.extent.start < piece.start) {
                    let (text, form) = self.tail.text(piece.text);
                    claim.reserve(&mut list, 1)?;
                    list.push(PieceText {
                        extent: piece.start..piece.end(),
                        form: form.unwrap_or_default(),
                        text: text.into(),
                    });
                }
            }
        }
        Ok(Pieces { claim, list })
    }

    fn is_bulky(&self, range: &Range<u32>) -> bool {
        self.pieces_in(range).any(|piece| self.tail.text(piece.text).0.len() > BULKY_TEXT)
    }

    async fn warm(&self, _: &[Range<u32>]) -> Result<()> {
        Ok(())
    }
}
