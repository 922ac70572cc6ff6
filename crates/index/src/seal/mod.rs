//! Turns a tail into segments.
//!
//! Pieces are laid out afresh, a trace at a time. That keeps a trace's text in few blocks, compresses it better, and
//! makes its runs long. The postings are a counting sort of the tail's term numbers, and only pieces with terms that
//! have no number are tokenized again.

mod apart;
mod sheet;
mod spill;
mod text;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use foldhash::HashMap;
use tidewrack_spans::text::Tokenizer;

use self::spill::Spill;
use crate::budget::{self, Pace};
use crate::directory::{Directory, Keys};
use crate::keep::{Keeper, Renumbering};
use crate::merge::filter_detail;
use crate::prefetch::{prefetch, prefetch_all};
use crate::recipe::{Owner, Run, SKELETON, parts_of};
use crate::row::Row;
use crate::segment::{
    FieldWriter, Fingerprint, HolderWriter, RecipeWriter, RowWriter, SegmentWriter, SheetWriter, Table, Tables,
    TermWriter,
};
use crate::tail::TermIds;
use crate::term::{CONTEXT, Term};
use crate::{Keep, Output, Result, Segment, Tail, Written};

const UNPLACED: u32 = u32::MAX;
/// Positions that are handled between two chances to pause.
const STEP: usize = 1 << 14;

/// The most memory that [`seal`] takes, beyond the tail itself and what the output holds.
pub fn seal_memory(tail: &Tail) -> usize {
    let stream = &tail.stream;
    let positions = stream.terms.len() + (CONTEXT + 1) * stream.pieces.len();
    let tokens = keys_at_most(tail, tail.spans());
    // The lists of positions, the sheet, the holders and the filter's runs come one after another, and its terms are there all along.
    let spilled = stream.dictionary.spilled();
    let lists = 4 * positions.saturating_sub(spilled.terms) + spill::memory(spilled, positions);
    // Runs with one start are in memory together: those of one value in many fields.
    let holders = 12 * stream.runs() + 96 * stream.runs().saturating_sub(stream.slices).min(tail.fields.len() as usize);
    let sheet = 12 * stream.runs() + 4 * tail.fields.len() as usize + SheetWriter::memory(tail.spans());
    keys_memory(tokens).max(lists.max(holders).max(sheet) + 8 * stream.dictionary.len() + Keys::least_memory(0))
        + Tables::memory(2 * tail.text_bytes() as u64)
        + HolderWriter::MEMORY
        + 3 * tail.largest_text()
        + 36 * stream.dictionary.len()
        + 32 * stream.pieces.len()
        + (68 + RowWriter::ROW_MEMORY) * tail.spans()
        + 12 * tail.fields.len() as usize
}

/// Sealing has little memory, and its filter lasts only until the next merge.
fn keys_memory(tokens: u64) -> usize {
    Keys::memory(tokens).min(Keys::least_memory(tokens) + 8 * tokens as usize)
}

fn keys_at_most(tail: &Tail, spans: usize) -> u64 {
    (tail.stream.terms.len() + CONTEXT * tail.stream.pieces.len() + spans) as u64 + u64::from(tail.fields.len())
}

/// Writes what `keep` keeps of a tail's committed batches: as one segment, or as several, split by start time, if it
/// is more than `keep.max_spans`. Notes get segments of their own, and so do spans with odd times.
/// `saved` has each batch's sequence number, as in [`Source::Tail`](crate::Source).
pub async fn seal(tail: &Tail, saved: &[u64], keep: &Keep, out: &mut impl Output) -> Result<Written> {
    tail.check_holds(saved)?;
    let keeper = Keeper::new(keep);
    let (mut written, mut kept, mut pace) = (Written::default(), Vec::new(), Pace::default());
    for &span in tail.stream.order.iter() {
        let row = tail.row(span, saved);
        written.applied.extend(keeper.marks_of(&row));
        kept.extend(keeper.kept(row).map(|_| span));
        pace.spent(50).await;
    }
    written.applied.sort_unstable();
    written.applied.dedup();

    let mut sealer = Sealer {
        tail,
        saved,
        keeper,
        starts: vec![UNPLACED; tail.stream.pieces.len()],
        digests: Vec::new(),
        counts: vec![0; tail.stream.dictionary.len()],
        origins: Renumbering::new(tail.origins()),
        fields: Renumbering::new(tail.fields.len() as usize),
        placed: Vec::new(),
        terms: Vec::new(),
    };
    let notes = Vec::from_iter(kept.extract_if(.., |span| tail.notes() > 0 && tail.row(*span, saved).is_note()));
    let times = |span| {
        let row = tail.row(span, saved);
        (row.key.start, row.end.max(row.key.start))
    };
    let (usual, mut odd, mut timely) = (apart::usual_times(&kept, |span| times(span).1), Vec::new(), 0);
    for at in 0..kept.len() {
        let (start, end) = times(kept[at]);
        if start > keep.ahead_after.min(*usual.end()) || end < *usual.start() {
            odd.push(kept[at]);
        } else {
            kept[timely] = kept[at];
            timely += 1;
        }
        pace.spent(50).await;
    }
    for (kept, is_ahead) in [(&kept[..timely], false), (&odd[..], true), (&notes[..], true)] {
        let segments = kept.len().div_ceil(keep.max_spans.max(1) as usize);
        for spans in kept.chunks(kept.len().div_ceil(segments.max(1)).max(1)) {
            let (segment, directory) = sealer.segment(spans, keep, out).await?;
            written.segments.push((Segment { is_ahead, ..segment }, directory));
        }
    }
    Ok(written)
}

/// Counts terms, and lists those that were not counted before. Which they are can't be predicted, so it doesn't branch.
fn count(terms: &[u32], counts: &mut [u32], distinct: &mut Vec<u32>) {
    let mut len = distinct.len();
    distinct.extend_from_slice(terms);
    let list = &mut distinct[..];
    for &term in terms {
        if let Some(count) = counts.get_mut(term as usize) {
            list[len] = term;
            len += usize::from(*count == 0);
            *count += 1;
        }
    }
    distinct.truncate(len);
}

/// Puts consecutive positions, from `first` on, at their terms' `next` places in `lists`. Returns the position after.
/// Those of spilled terms go to the last place, which is spare.
fn scatter(terms: &[u32], mut first: u32, next: &mut [u32], lists: &mut [u32]) -> u32 {
    // The places of many are found and fetched before any is written, since a store that misses holds up all others.
    let mut places = [0; 128];
    for terms in terms.chunks(places.len()) {
        for (place, &term) in places.iter_mut().zip(terms) {
            *place =
                next.get_mut(term as usize).map_or(lists.len() as u32 - 1, |next| std::mem::replace(next, *next + 1));
            prefetch(lists, *place as usize);
        }
        for &place in &places[..terms.len()] {
            lists[place as usize] = first;
            first += 1;
        }
    }
    first
}

async fn digests(tail: &Tail) -> Vec<u32> {
    let (dictionary, mut pace) = (&tail.stream.dictionary, Pace::default());
    let mut digests = Vec::with_capacity(dictionary.len());
    for first in (0..dictionary.len()).step_by(STEP) {
        let terms = first as u32..dictionary.len().min(first + STEP) as u32;
        digests.extend(terms.map(|term| Keys::digest(dictionary.term(term))));
        pace.spent(10 * STEP).await;
    }
    digests
}

/// A piece of the tail, and whether it has a lead in the segment.
type Placed = (u32, bool);

/// Its tables are as large as the tail's, and each segment clears just what it used of them.
struct Sealer<'a> {
    tail: &'a Tail,
    saved: &'a [u64],
    keeper: Keeper,
    /// Where each of the tail's pieces starts in the segment.
    starts: Vec<u32>,
    /// How often each term occurs in the segment.
    counts: Vec<u32>,
    /// What a filter with runs needs of each term, once there was such a filter.
    digests: Vec<u32>,
    origins: Renumbering,
    fields: Renumbering,
    /// The segment's pieces in order.
    placed: Vec<Placed>,
    /// The terms that occur in the segment.
    terms: Vec<u32>,
}

/// The state of laying out text.
#[derive(Default)]
struct Layout {
    position: u32,
    /// The context that the last piece gives, unless it is blank.
    after: Option<TermIds>,
}

impl<'a> Sealer<'a> {
    /// `spans` are in order of key.
    async fn segment(&mut self, spans: &[u32], keep: &Keep, out: &mut impl Output) -> Result<(Segment, Directory)> {
        let tokens = keys_at_most(self.tail, spans.len());
        let mut writer = SegmentWriter::new(out, Keys::within(tokens, keys_memory(tokens)), keep);
        writer.tables.note_roles(!self.tail.lacks_roles);
        let by_trace = self.rows_by_trace(spans).await;
        spans.iter().for_each(|&span| _ = self.origins.number(self.tail.row(span, self.saved).origin));
        let origins: Vec<Owner> = self.origins.old.iter().map(|&origin| Owner::Origin(origin)).collect();

        let mut layout = Layout::default();
        self.lay_out(&origins, &mut layout, &mut writer).await?;
        let trace_of = |row: &u32| self.tail.row(spans[*row as usize], self.saved).key.trace;
        let traces: Vec<&[u32]> = by_trace.chunk_by(|a, b| trace_of(a) == trace_of(b)).collect();
        for rows in traces {
            let owners: Vec<Owner> = rows.iter().map(|&row| Owner::Span(spans[row as usize])).collect();
            self.lay_out(&owners, &mut layout, &mut writer).await?;
        }
        text::write(self.tail, &self.placed, &mut writer).await?;
        self.write_terms(layout.position, &mut writer).await?;
        let fingerprints = spans.iter().map(|&span| Fingerprint::of(&self.tail.row(span, self.saved).key)).collect();
        Fingerprint::write_all(fingerprints, &mut writer).await?;

        let mut holders = HolderWriter::default();
        let numbered = origins.iter().copied().zip(spans.len() as u32..);
        self.write_recipes(Table::Origins, numbered.collect(), &mut holders, &mut writer).await?;
        let rows = self.write_rows(spans, &by_trace, &mut writer).await?;
        let sealed = sheet::Sealed { spans, origin_of: rows.origins(), origins: &self.origins.old };
        let sheet = sheet::write(self.tail, sealed, &mut writer).await?;
        let numbered = by_trace.iter().map(|&row| (Owner::Span(spans[row as usize]), row));
        self.write_recipes(Table::Recipes, numbered.collect(), &mut holders, &mut writer).await?;
        sheet.into_iter().for_each(|sheet| sheet.finish(|field| self.fields.number(field), &mut writer.tables));
        let origin_rows = rows.finish(&mut writer, origins.len() as u32).await?;
        holders.finish(&mut writer, &origin_rows).await?;

        let mut fields = FieldWriter::default();
        for &field in &self.fields.old {
            fields.push(&mut writer, self.tail.fields.get(field));
            writer.spent(0).await?;
        }
        let mut finished = writer.finish(fields, origins.len() as u32).await?;
        finished.keys.limit(filter_detail(std::slice::from_ref(&finished.segment), keep));
        if finished.keys.has_runs() {
            self.add_runs(&mut finished.keys).await;
        }
        self.placed.drain(..).for_each(|(piece, _)| self.starts[piece as usize] = UNPLACED);
        self.terms.drain(..).for_each(|term| self.counts[term as usize] = 0);
        self.origins.clear();
        self.fields.clear();
        finished.write_filter().await
    }

    /// The rows with each trace's together, oldest first. Traces that end last come first, as in a merge, so the
    /// newest rows use only the start of the stream.
    async fn rows_by_trace(&self, spans: &[u32]) -> Vec<u32> {
        let (mut traces, mut pace) = (HashMap::default(), Pace::default());
        let mut rows = Vec::with_capacity(spans.len());
        for (row, &span) in spans.iter().enumerate().rev() {
            let next = traces.len() as u64;
            rows.push(*traces.entry(self.tail.row(span, self.saved).key.trace).or_insert(next) << 32 | row as u64);
            pace.spent(50).await;
        }
        budget::sort(&mut rows).await;
        rows.into_iter().map(|row| row as u32).collect()
    }

    fn pieces_of(&self, run: &Run) -> Range<usize> {
        let stream = &self.tail.stream;
        let first = stream.piece_at(run.start);
        first..first + stream.pieces[first..].iter().take_while(|piece| piece.start < run.extent().end).count()
    }

    /// Places the pieces that some owners are the first to use: their text, and after it their skeletons.
    async fn lay_out(
        &mut self,
        owners: &[Owner],
        layout: &mut Layout,
        writer: &mut SegmentWriter<'_, impl Output>,
    ) -> Result<()> {
        let tail = self.tail;
        for skeletons in [false, true] {
            for &owner in owners {
                for run in tail.recipe(owner).iter().filter(|run| (run.field == SKELETON) == skeletons) {
                    for piece in self.pieces_of(run) {
                        let mut nanos = 30;
                        if self.starts[piece] == UNPLACED {
                            nanos += self.place(piece as u32, layout);
                        }
                        writer.spent(nanos).await?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns about how long that took.
    fn place(&mut self, number: u32, layout: &mut Layout) -> usize {
        let stream = &self.tail.stream;
        let piece = &stream.pieces[number as usize];
        let has_lead = piece.len > 0 && layout.after != Some(piece.before);
        layout.after = (piece.len > 0).then_some(piece.after);
        let (led, own) = self.terms_of(number, has_lead);
        std::iter::once(led).chain(own).for_each(|terms| count(terms, &mut self.counts, &mut self.terms));

        let start = layout.position + u32::from(has_lead) + led.len() as u32;
        (self.starts[number as usize], layout.position) = (start, start + piece.len.max(1));
        self.placed.push((number, has_lead));
        50 + 3 * piece.len as usize
    }

    /// Gives the filter the runs of tokens.
    async fn add_runs(&mut self, keys: &mut Keys) {
        if self.digests.is_empty() {
            self.digests = digests(self.tail).await;
        }
        let (mut digests, mut pace, mut tokenizer) = (Vec::new(), Pace::default(), Tokenizer::new());
        for (at, &(number, has_lead)) in self.placed.iter().enumerate() {
            keys.catch_up().await;
            self.expect_after(at);
            let (led, own) = self.terms_of(number, has_lead);
            if has_lead {
                keys.add_run(&digests);
                digests.clear();
            }
            let mut add = |digests: &mut Vec<u32>| {
                if digests.len() >= STEP / 4 {
                    keys.add_run(digests);
                    digests.drain(..digests.len() - CONTEXT);
                }
            };
            if self.has_spilled((number, has_lead)) {
                let piece = &self.tail.stream.pieces[number as usize];
                digests.extend(led.iter().map(|&term| Keys::digest(self.tail.stream.dictionary.term(term))));
                self.tail.tokens_of(piece, &mut tokenizer, |_, token| {
                    digests.push(Keys::digest(token));
                    add(&mut digests);
                });
                pace.spent(100 + 50 * piece.len as usize).await;
                continue;
            }
            for terms in std::iter::once(led).chain(own) {
                digests.extend(terms.iter().map(|&term| self.digests[term as usize]));
                add(&mut digests);
                pace.spent(10 + 3 * terms.len()).await;
            }
        }
        keys.add_run(&digests);
    }

    fn has_spilled(&self, (number, has_lead): Placed) -> bool {
        let (led, own) = self.terms_of(number, has_lead);
        self.tail.stream.dictionary.spilled().terms > 0
            && std::iter::once(led).chain(own).flatten().any(|&term| term as usize >= self.counts.len())
    }

    /// The segment's terms that have no number, with their positions.
    async fn spill(&self) -> Spill {
        let (stream, mut spill) = (&self.tail.stream, Spill::default());
        let (mut tokenizer, mut pace) = (Tokenizer::new(), Pace::default());
        let is_spilled = |term: u32| term as usize >= self.counts.len();
        for &(number, has_lead) in self.placed.iter().take_while(|_| stream.dictionary.spilled().terms > 0) {
            let (piece, start) = (&stream.pieces[number as usize], self.starts[number as usize]);
            if self.has_spilled((number, has_lead)) {
                let led = piece.lead_terms(has_lead);
                for (&term, position) in
                    led.iter().zip(start - led.len() as u32..).filter(|(term, _)| is_spilled(**term))
                {
                    spill.push(Term::stored(stream.dictionary.term(term).bytes), position);
                }
                self.tail.tokens_of(piece, &mut tokenizer, |position, token| {
                    if stream.terms.get(position).is_some_and(is_spilled) {
                        spill.push(Term::of_token(token.bytes), start + (position - piece.start));
                    }
                });
            }
            pace.spent(50 + 100 * piece.len as usize).await;
        }
        spill
    }

    async fn write_terms(&mut self, positions: u32, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        let stream = &self.tail.stream;
        // In order of number, the dictionary is read from front to back.
        radsort::sort(&mut self.terms);
        let sorted = self.sorted_terms().await;
        writer.keys.set_common(self.commonest(Keys::common_words(positions.into())).await.into_iter());
        // Each term's count becomes the place of its next position.
        let mut total = 0;
        for &(_, term) in &sorted {
            total += std::mem::replace(&mut self.counts[term as usize], total);
        }
        let mut lists = vec![0; total as usize + 1];
        let mut pace = Pace::default();
        for (at, &(number, has_lead)) in self.placed.iter().enumerate() {
            self.expect_after(at);
            let (led, own) = self.terms_of(number, has_lead);
            let mut position = self.starts[number as usize] - led.len() as u32;
            for terms in std::iter::once(led).chain(own) {
                position = scatter(terms, position, &mut self.counts, &mut lists);
                pace.spent(10 + 5 * terms.len()).await;
            }
        }

        let mut spill = self.spill().await;
        let mut spilled = spill.sorted()?;
        let (mut terms, mut start) = (TermWriter::new(positions), 0);
        for (at, &(_, term)) in sorted.iter().enumerate() {
            if let Some(ahead) = sorted.get(at + 8..=at + 16) {
                stream.dictionary.expect(ahead[0].1, ahead[8].1);
                prefetch(&self.counts, ahead[8].1 as usize);
            }
            let end = self.counts[term as usize] as usize;
            let term = Term::stored(stream.dictionary.term(term).bytes);
            if !spilled.is_empty() {
                spilled.write_until(Some(&term), &mut terms, writer).await?;
            }
            for positions in lists[std::mem::replace(&mut start, end)..end].chunks(16 * STEP) {
                terms.push(writer, &term, positions);
                writer.spent(60 + positions.len()).await?;
            }
        }
        spilled.write_until(None, &mut terms, writer).await?;
        terms.finish(&mut writer.tables);
        Ok(())
    }

    /// The segment's commonest terms.
    async fn commonest(&self, count: usize) -> Vec<&'a [u8]> {
        let (mut best, mut pace) = (BinaryHeap::with_capacity(count + 1), Pace::default());
        for terms in self.terms.chunks(STEP) {
            for counted in terms.iter().map(|&term| Reverse((self.counts[term as usize], Reverse(term)))) {
                if best.len() < count {
                    best.push(counted);
                } else if let Some(mut least) = best.peek_mut().filter(|least| counted < **least) {
                    *least = counted;
                }
            }
            pace.spent(3 * terms.len()).await;
        }
        best.into_iter().map(|Reverse((_, Reverse(term)))| self.tail.stream.dictionary.term(term).bytes).collect()
    }

    /// The segment's terms in order, each after its prefix.
    async fn sorted_terms(&self) -> Vec<(u64, u32)> {
        let dictionary = &self.tail.stream.dictionary;
        let (mut sorted, mut pace) = (Vec::with_capacity(self.terms.len()), Pace::default());
        for terms in self.terms.chunks(STEP) {
            sorted.extend(terms.iter().map(|&term| ((dictionary.term(term).head as u64).swap_bytes(), term)));
            pace.spent(20 * terms.len()).await;
        }
        budget::sort(&mut sorted).await;
        for alike in sorted.chunk_by_mut(|a, b| a.0 == b.0).filter(|alike| alike.len() > 1) {
            budget::sort_by(alike, |a, b| dictionary.term(a.1).bytes.cmp(dictionary.term(b.1).bytes)).await;
            pace.spent(100 * alike.len()).await;
        }
        sorted
    }

    /// `owners` have the numbers that the holders table knows them by.
    async fn write_recipes(
        &mut self,
        table: Table,
        owners: Vec<(Owner, u32)>,
        holders: &mut HolderWriter,
        writer: &mut SegmentWriter<'_, impl Output>,
    ) -> Result<()> {
        let tail = self.tail;
        let (mut recipes, mut runs) = (RecipeWriter::new(table), Vec::new());
        for (owner, number) in owners {
            for (part, is_last) in parts_of(tail.recipe(owner)) {
                runs.clear();
                for run in part {
                    let field = if run.field == SKELETON { SKELETON } else { self.fields.number(run.field) };
                    let pieces = self.pieces_of(run);
                    for piece in pieces.clone() {
                        // A run may be a slice of its piece.
                        let whole = &tail.stream.pieces[piece];
                        let first = run.start.max(whole.start);
                        let (start, len) = (
                            self.starts[piece] + (first - whole.start),
                            run.end().min(whole.start + whole.len) - first,
                        );
                        Run { start, len, field, opens: run.opens && piece == pieces.start }.push_to(&mut runs);
                    }
                }
                recipes.push(&mut writer.tables, &runs, is_last);
                holders.add(number, &runs).await;
                writer.spent(150 * part.len()).await?;
            }
        }
        recipes.flush(&mut writer.tables);
        Ok(())
    }

    async fn write_rows(
        &mut self,
        spans: &[u32],
        by_trace: &[u32],
        writer: &mut SegmentWriter<'_, impl Output>,
    ) -> Result<RowWriter> {
        let mut recipes = vec![0; spans.len()];
        by_trace.iter().zip(0..).for_each(|(&row, recipe)| recipes[row as usize] = recipe);
        let mut rows = RowWriter::default();
        for (&span, recipe) in spans.iter().zip(recipes) {
            if let Some(row) = self.keeper.kept(self.tail.row(span, self.saved)) {
                rows.push(writer, &Row { recipe, origin: self.origins.number(row.origin), ..row });
            }
            writer.spent(150).await?;
        }
        rows.end_block(&mut writer.tables);
        Ok(rows)
    }

    /// Hints that the pieces placed after this one, and their terms, will be wanted soon.
    #[inline]
    fn expect_after(&self, at: usize) {
        if let Some(&[(soon, _), .., (later, _)]) = self.placed.get(at + 2..at + 6) {
            let stream = &self.tail.stream;
            prefetch(&stream.pieces, later as usize);
            let piece = &stream.pieces[soon as usize];
            stream.terms.parts(piece.start..piece.start + piece.len.min(64)).for_each(|(_, terms)| prefetch_all(terms));
        }
    }

    /// The terms that a piece adds to the segment's stream, in parts: those of its lead, and its own.
    #[inline]
    fn terms_of(&self, number: u32, has_lead: bool) -> (&'a [u32], impl Iterator<Item = &'a [u32]> + use<'a>) {
        let stream = &self.tail.stream;
        let piece = &stream.pieces[number as usize];
        let own = stream.terms.parts(piece.start..piece.start + piece.len);
        (piece.lead_terms(has_lead), own.flat_map(|(_, terms)| terms.chunks(STEP)))
    }
}
