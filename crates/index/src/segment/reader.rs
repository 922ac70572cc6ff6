//! A segment, as a search sees it.

use std::ops::Range;

use bytes::Bytes;
use tidewrack_spans::query::SpanField;
use tidewrack_spans::{SpanKey, TraceId};

use super::ahead::BULKY_BLOCK;
use super::grid::{Grid, partition_point};
use super::rows::{RowKeys, trace_hash};
use super::terms::decode_term;
use super::{SegmentReader, Table};
use crate::budget::{Claim, Pace};
use crate::codec::{Cursor, corrupt, decompress};
use crate::column::{Buckets, Column, Intrinsic};
use crate::recipe::{Owner, Run, read_parts};
use crate::row::Row;
use crate::search::{
    Bits, Blocks, Check, Findings, Gate, Judge, List, NumberTerms, Pieces, Reader, Sifted, Union, recipes_in_rows,
};
use crate::term::{CONTEXT, Term, TermRange, coalesce};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// Looking a trace up costs about as much as checking so many rows.
const ROWS_PER_LOOK_UP: Threshold = Threshold::new(16, 1);

impl<I: Io> SegmentReader<'_, I> {
    /// The rows of some blocks, as ranges.
    fn rows_of(&self, blocks: impl Iterator<Item = u32>) -> Vec<Range<u32>> {
        let (index, rows) = (self.footer.index(Table::Rows), self.rows());
        let mut ranges =
            blocks.map(|block| index.keys(block, rows)).map(|keys| keys.start..keys.end.min(rows)).collect();
        coalesce(&mut ranges, 0);
        ranges
    }

    /// The blocks of rows that may hold the traces, each trace's in order.
    pub async fn trace_blocks(&self, traces: &[TraceId]) -> Result<Vec<u32>> {
        let index = self.footer.index(Table::Traces);
        let mut hashes: Vec<u32> = traces.iter().map(trace_hash).collect();
        hashes.sort_unstable();
        let by_block = || hashes.chunk_by(|&a, &b| index.find(a) == index.find(b));
        let (mut wanted, mut blocks) = (by_block(), Vec::new());
        let look = |_, bytes: &Bytes| {
            let grid = Grid::<2>::read(bytes, &mut Cursor(bytes))?;
            for hash in wanted.next().into_iter().flatten().map(|&hash| u64::from(hash)) {
                let first = partition_point(grid.rows(), |row| grid.get(bytes, row, 0) < hash);
                let rows = (first..grid.rows()).take_while(|&row| grid.get(bytes, row, 0) == hash);
                blocks.extend(rows.map(|row| grid.get(bytes, row, 1) as u32));
            }
            Ok(())
        };
        self.visit(Table::Traces, &Vec::from_iter(by_block().map(|hashes| index.find(hashes[0]))), look).await?;
        Ok(blocks)
    }

    /// `wanted` has numbers in one table of recipes, sorted, each with the index that `each` gets for it.
    async fn visit_recipe_table(
        &self,
        table: Table,
        wanted: &[(u32, usize)],
        each: &mut (impl FnMut(usize, usize, &[Run]) -> Result<()> + Send),
    ) -> Result<()> {
        let index = self.footer.index(table);
        let blocks = self.recipe_blocks(table, wanted.iter().map(|&(number, _)| number));
        let (mut raw, mut runs, mut claim) = (Vec::new(), Vec::new(), Claim::empty(self.io));
        let (mut wanted, mut first) = (wanted, 0);
        let open = |block, frame: &Bytes| {
            let raw_len = index.raw_len(block)?;
            raw.clear();
            claim.reserve(&mut raw, raw_len)?;
            decompress(frame, raw_len, &mut raw)?;
            let (mut recipes, mut number, mut nanos) = (Cursor(&raw), index.key(block), 2 * raw_len);
            while !recipes.is_empty() && !wanted.is_empty() {
                let recipe = recipes.bytes()?;
                let (now, later) = wanted.split_at(wanted.iter().take_while(|wanted| wanted.0 == number).count());
                if !now.is_empty() {
                    read_parts(recipe, &mut runs, &mut claim, |runs| {
                        now.iter().try_for_each(|&(_, at)| each(at, first, runs))?;
                        (first, nanos) = (first + runs.len(), nanos + 40 * now.len() * runs.len());
                        Ok(())
                    })?;
                    if !self.recipe_goes_on(table, block) {
                        (wanted, first) = (later, 0);
                    }
                }
                number = number.wrapping_add(1);
            }
            Ok(nanos)
        };
        self.visit_paced(table, &blocks, open).await?;
        if wanted.is_empty() { Ok(()) } else { Err(corrupt("a recipe is missing")) }
    }
}

impl<I: Io> Reader for SegmentReader<'_, I> {
    type Io = I;

    const WAVE: u64 = 32 << 10;
    const HOLE: u32 = 1 << 14;

    fn io(&self) -> &I {
        self.io
    }

    fn rows(&self) -> u32 {
        self.segment.spans
    }

    fn origins(&self) -> u32 {
        self.footer.origins
    }

    fn positions(&self) -> u32 {
        self.segment.layout.positions
    }

    fn context(&self) -> u32 {
        if self.footer.version == 1 { crate::v1::CONTEXT } else { CONTEXT as u32 }
    }

    async fn visit_fields(
        &self,
        numbers: &[Range<u32>],
        each: impl FnMut(u32, &str) -> Result<usize> + Send,
    ) -> Result<()> {
        self.visit_field_blocks(numbers, each).await
    }

    fn lists_numbers(&self) -> bool {
        self.footer.version > 1
    }

    async fn number_terms(&self, values: usize, claim: &mut Claim<'_, I>) -> Result<Option<NumberTerms>> {
        self.read_numbers(values, claim).await
    }

    async fn rows_near(&self, traces: &[TraceId]) -> Result<Option<Vec<Range<u32>>>> {
        if traces.len() > (self.rows() as usize / ROWS_PER_LOOK_UP.get()).max(1) {
            return Ok(None);
        }
        let _claim = Claim::new(self.io, 4 * size_of_val(traces))?;
        Ok(Some(self.rows_of(self.trace_blocks(traces).await?.into_iter())))
    }

    async fn scope(&self, gate: &Gate<'_>) -> Result<Vec<Range<u32>>> {
        let in_time = self.row_blocks(&gate.times);
        let Some(trace) = gate.filter.trace else {
            let rows = self.first_row(in_time.start)..self.first_row(in_time.end);
            return Ok(Vec::from_iter(Some(rows).filter(|rows| !rows.is_empty())));
        };
        Ok(self.rows_of(self.trace_blocks(&[trace]).await?.into_iter().filter(|block| in_time.contains(block))))
    }

    async fn sift(&self, gate: &Gate<'_>) -> Result<Option<Sifted>> {
        self.sift_rows(gate).await
    }

    fn has_column(&self, field: Intrinsic) -> bool {
        match field {
            Intrinsic::Name | Intrinsic::Service | Intrinsic::Span(SpanField::Status) => self.has_columns(),
            Intrinsic::Span(SpanField::TraceId) => false,
            Intrinsic::Span(_) => self.has_computed(),
            Intrinsic::Call(_) => self.keeps_calls(),
        }
    }

    async fn column(&self, rows: &[u32], field: Intrinsic, claim: &mut Claim<'_, I>) -> Result<Column> {
        match field {
            _ if !self.has_column(field) => Column::of_rows(self, rows, field, claim).await,
            Intrinsic::Name | Intrinsic::Service | Intrinsic::Span(SpanField::Status) => {
                self.read_labels(rows, field, claim).await
            }
            Intrinsic::Span(_) | Intrinsic::Call(_) => self.read_computed(rows, field, claim).await,
        }
    }

    async fn unkept_calls(&self, rows: &Bits) -> Result<Bits> {
        self.find_unkept_calls(rows).await
    }

    async fn buckets(&self, rows: &[u32], interval: u64) -> Result<Buckets> {
        if self.has_columns() {
            self.read_starts(rows, interval).await
        } else {
            Buckets::of_rows(self, rows, interval).await
        }
    }

    fn zones(&self, rows: &[Range<u32>]) -> Vec<Range<u32>> {
        if rows.first().is_some_and(|rows| rows.len() == self.rows() as usize) {
            return std::iter::once(0..self.positions()).collect();
        }
        let index = self.footer.index(Table::Holders);
        let Some(lowest) = rows.first().map(|rows| u64::from(rows.start)) else { return Vec::new() };
        let mut ranges = Vec::new();
        // There are thousands of blocks, and the newest rows are in few.
        index.each_second_extra(|block, last| {
            if last >= lowest {
                let next = rows.get(rows.partition_point(|rows| u64::from(rows.end) <= index.first_extra(block)));
                ranges.extend(
                    next.filter(|rows| u64::from(rows.start) <= last).map(|_| index.keys(block, self.positions())),
                );
            }
        });
        coalesce(&mut ranges, self.hole());
        ranges
    }

    fn list(&self, term: Term) -> Option<List> {
        self.footer.list(term)
    }

    async fn union(&self, range: &TermRange, zones: &[Range<u32>], claim: &mut Claim<'_, I>) -> Result<Union> {
        self.read_union(range, zones, claim).await
    }

    fn gram(&self, words: &[List]) -> Option<List> {
        self.footer.gram_list(words, self.positions())
    }

    fn set(&self, words: &[List]) -> Option<u32> {
        self.find_set(words)
    }

    async fn stored_count(&self, set: u32, gate: &Gate<'_>) -> Result<Option<u64>> {
        Ok(self.admits_counted(gate).await?.then(|| self.footer.index(Table::Sets).second_extra(set)))
    }

    async fn sets(&self, sets: &[u32], claim: &mut Claim<'_, I>) -> Result<Vec<Bits>> {
        self.read_sets(sets, claim).await
    }

    async fn load(&self, wanted: &[(&List, &[Range<u32>])], blocks: &mut Blocks<'_, I>) -> Result<()> {
        let (mut numbers, mut pace) = (Vec::new(), Pace::default());
        for (list, ranges) in wanted {
            let mut next = 0;
            for chunks in ranges.iter().map(|range| self.footer.chunks(list, range)) {
                numbers
                    .extend((chunks.start.max(next)..chunks.end).filter(|block| !blocks.by_number.contains_key(block)));
                next = next.max(chunks.end);
            }
            pace.spent(50 * ranges.len()).await;
        }
        numbers.sort_unstable();
        numbers.dedup();
        let read = self.blocks(Table::Terms, &numbers, &mut blocks.claim).await?;
        blocks.by_number.extend(numbers.into_iter().zip(read));
        Ok(())
    }

    fn decode(
        &self,
        blocks: &Blocks<I>,
        list: &List,
        ranges: &[Range<u32>],
        out: &mut Vec<u32>,
        claim: &mut Claim<I>,
    ) -> Result<()> {
        let (mut decoded, mut positions) = (None, Vec::new());
        for range in ranges {
            for number in self.footer.chunks(list, range) {
                if decoded.replace(number) != Some(number) {
                    positions.clear();
                    decode_term(blocks.get(number)?, &list.term, None, &mut positions)?;
                }
                let from = &positions[positions.partition_point(|&position| position < range.start)..];
                let within = &from[..from.partition_point(|&position| position < range.end)];
                claim.reserve(out, within.len())?;
                out.extend_from_slice(within);
            }
        }
        Ok(())
    }

    fn probe(&self, blocks: &Blocks<I>, list: &List, anchors: &[u32], shift: i32, found: &mut [bool]) -> Result<()> {
        let index = self.footer.index(Table::Terms);
        let wanted = |anchor: u32| anchor.saturating_add_signed(shift);
        let (mut positions, mut here) = (Vec::new(), Vec::new());
        // Position 0 is always empty, and nothing is before it.
        let mut done = anchors.partition_point(|&anchor| wanted(anchor) == 0);
        while let Some(first) = anchors.get(done).map(|&anchor| wanted(anchor)).filter(|&first| first < u32::MAX) {
            let number = self.footer.chunks(list, &(first..first + 1)).start;
            let end = if number < list.at.1 { index.key(number + 1) } else { u32::MAX };
            let count = anchors[done..].partition_point(|&anchor| wanted(anchor) < end).max(1);
            positions.clear();
            here.clear();
            here.extend(anchors[done..done + count].iter().map(|&anchor| wanted(anchor)));
            decode_term(blocks.get(number)?, &list.term, Some(&here), &mut positions)?;
            intersect(&here, &positions, &mut found[done..done + count]);
            done += count;
        }
        Ok(())
    }

    async fn holders(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        self.note_owners(judges, findings).await
    }

    fn lacks_holders(&self, zones: &[Range<u32>], are_plain: bool) -> bool {
        self.lacks_owners_in(zones, are_plain)
    }

    async fn origins_of(&self, rows: Range<u32>) -> Result<Vec<u32>> {
        if self.origins() == 1 {
            return Ok(vec![0; rows.len()]);
        }
        let mut origins = Vec::with_capacity(rows.len());
        self.visit_row_origins(std::slice::from_ref(&rows), |origin, _| origins.push(origin)).await?;
        Ok(origins)
    }

    async fn recipes_of(&self, rows: &[u32]) -> Result<Vec<u32>> {
        if self.footer.version == 1 {
            return recipes_in_rows(self, rows).await;
        }
        let mut recipes = Vec::with_capacity(rows.len());
        self.visit_row_origins(&Vec::from_iter(rows.iter().map(|&row| row..row + 1)), |_, recipe| recipes.push(recipe))
            .await?;
        Ok(recipes)
    }

    async fn visit_rows(&self, rows: &[u32], mut each: impl FnMut(u32, &Row) + Send) -> Result<()> {
        let index = self.footer.index(Table::Rows);
        let (mut blocks, mut held) = (Vec::new(), 0..0);
        for row in rows {
            if !held.contains(row) {
                blocks.push(index.find(*row));
                held = index.keys(blocks[blocks.len() - 1], self.rows());
            }
        }
        let (mut rows, mut claim, mut is_far) = (rows, Claim::empty(self.io), false);
        let open = |number, bytes: &Bytes| {
            if is_far {
                return Ok(());
            }
            // Its names are copied.
            claim.cover(bytes.len())?;
            let (block, held) = (self.row_block(number, bytes)?, index.keys(number, self.rows()));
            while let Some((&row, later)) = rows.split_first().filter(|(row, _)| held.contains(row)) {
                is_far = block.far_service(row - held.start).is_some();
                if is_far {
                    break;
                }
                each(row, &block.row(row - held.start)?);
                rows = later;
            }
            Ok(())
        };
        self.visit(Table::Rows, &blocks, open).await?;
        drop(claim);
        if rows.is_empty() { Ok(()) } else { Box::pin(self.visit_far_rows(rows, each)).await }
    }

    async fn visit_keys(&self, rows: &[u32], mut each: impl FnMut(u32, &SpanKey) + Send) -> Result<()> {
        let open = |bytes: &Bytes, first, rows: &[u32]| {
            let keys = RowKeys::read(bytes, &mut Cursor(bytes))?;
            rows.iter().try_for_each(|&row| keys.get(bytes, row - first).map(|key| each(row, &key)))
        };
        self.visit_column(Table::Rows, rows, open).await
    }

    async fn visit_recipes(
        &self,
        owners: &[Owner],
        mut each: impl FnMut(usize, usize, &[Run]) -> Result<()> + Send,
    ) -> Result<()> {
        let (mut spans, mut origins) = (Vec::new(), Vec::new());
        for (at, owner) in owners.iter().enumerate() {
            match *owner {
                Owner::Span(number) => spans.push((number, at)),
                Owner::Origin(number) => origins.push((number, at)),
            }
        }
        for (table, mut wanted) in [(Table::Recipes, spans), (Table::Origins, origins)] {
            wanted.sort_unstable();
            self.visit_recipe_table(table, &wanted, &mut each).await?;
        }
        Ok(())
    }

    async fn spells(&self, phrase: &[Term], checks: &[Check]) -> Result<Vec<bool>> {
        self.check_text(phrase, checks).await
    }

    async fn pieces(&self, ranges: &[Range<u32>]) -> Result<Pieces<'_, I>> {
        self.read_text(ranges).await
    }

    fn text_blocks(&self) -> u32 {
        self.footer.index(Table::Text).blocks()
    }

    fn is_bulky(&self, range: &Range<u32>) -> bool {
        let index = self.footer.index(Table::Text);
        index
            .covering(std::slice::from_ref(range))
            .into_iter()
            .any(|block| index.first_extra(block) > BULKY_BLOCK.get())
    }

    fn is_costly(&self, range: &Range<u32>) -> bool {
        let (index, ahead) = (self.footer.index(Table::Text), self.ahead.lock());
        let is_unread = |block| ahead.has_hits && !ahead.blocks.contains_key(&(Table::Text, block));
        self.is_bulky(range) || index.covering(std::slice::from_ref(range)).into_iter().any(is_unread)
    }

    async fn read_ahead(&self, rows: &[u32], text: &[Range<u32>]) -> Result<()> {
        self.read_ahead_for(rows, text).await
    }

    fn has_read_ahead(&self) -> bool {
        self.ahead.lock().has_hits
    }

    async fn warm(&self, ranges: &[Range<u32>]) -> Result<()> {
        if self.resident(&self.segment.hot()).is_some() {
            return Ok(());
        }
        let index = self.footer.index(Table::Text);
        let mut blocks = index.covering(ranges);
        blocks.retain(|&block| index.first_extra(block) <= BULKY_BLOCK.get());
        self.visit(Table::Text, &blocks, |_, _| Ok(())).await
    }
}

/// Sets `found[i]` if `positions` has `wanted[i]`. Both are in order, and the wanted may repeat.
fn intersect(wanted: &[u32], positions: &[u32], found: &mut [bool]) {
    // Each is compared with this many positions at once, which compiles to SIMD.
    const WIDTH: usize = 16;
    let mut rest = positions;
    for (&wanted, found) in wanted.iter().zip(found) {
        while rest.get(WIDTH - 1).is_some_and(|&last| last < wanted) {
            rest = &rest[WIDTH..];
        }
        *found = match rest.first_chunk::<WIDTH>() {
            Some(near) => near.iter().fold(false, |found, &position| found | (position == wanted)),
            None => rest.contains(&wanted),
        };
    }
}
