//! A segment's rows and recipes.

use std::ops::Range;

use bytes::Bytes;
use tidewrack_spans::{SpanKey, TraceId};

use crate::budget::Claim;
use crate::codec::{Cursor, corrupt, decompress};
use crate::recipe::{Owner, Run, read_parts};
use crate::row::Row;
use crate::search::{Bits, Gate, Opened, Rows, Sifted, recipes_in_rows};
use crate::segment::grid::{Grid, partition_point};
use crate::segment::rows::{RowKeys, trace_hash};
use crate::segment::{SegmentReader, Table};
use crate::term::coalesce;
use crate::threshold::Threshold;
use crate::{Io, Result};

/// Looking a trace up costs about as much as checking so many rows.
const ROWS_PER_LOOK_UP: Threshold = Threshold::new(16, 1);

/// So many blocks of origins are read together with the recipes of spans.
const EARLY_ORIGINS: usize = 16;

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

impl<I: Io> Rows for SegmentReader<'_, I> {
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

    async fn thin(&self, gate: &Gate<'_>, rows: &mut Bits) -> Result<()> {
        self.thin_rows(gate, rows).await
    }

    async fn owners_of(&self, rows: &[Range<u32>]) -> Result<Option<Vec<Owner>>> {
        if self.footer.version == 1 {
            return Ok(None);
        }
        let mut owners = Vec::new();
        self.visit_row_origins(rows, |origin, recipe| owners.extend([Owner::Span(recipe), Owner::Origin(origin)]))
            .await?;
        owners.sort_unstable();
        owners.dedup();
        Ok(Some(owners))
    }

    fn lacking_recipes(&self, owners: &[Owner]) -> Result<u64> {
        let spans =
            owners.iter().filter_map(|owner| if let Owner::Span(recipe) = *owner { Some(recipe) } else { None });
        let (index, mut bytes) = (self.footer.index(Table::Recipes), 0);
        for block in self.recipe_blocks(Table::Recipes, spans) {
            if self.lacks(Table::Recipes, &[block])? {
                bytes += index.place(block).map(|place| place.end - place.start)?;
            }
        }
        Ok(bytes)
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
        spans.sort_unstable();
        origins.sort_unstable();
        // The two tables share a round.
        let mut early = self.recipe_blocks(Table::Origins, origins.iter().map(|&(number, _)| number));
        early.truncate(if spans.is_empty() { 0 } else { EARLY_ORIGINS });
        let fetch = async {
            if self.lacks(Table::Origins, &early)? {
                Box::pin(self.fetch(Table::Origins, &early)).await
            } else {
                Ok(())
            }
        };
        futures::try_join!(self.visit_recipe_table(Table::Recipes, &spans, &mut each), fetch)?;
        self.visit_recipe_table(Table::Origins, &origins, &mut each).await
    }

    async fn read_ahead(&self, rows: &[u32], text: &[Range<u32>]) -> Result<()> {
        self.read_ahead_for(rows, text).await
    }

    fn has_read_ahead(&self) -> bool {
        self.ahead.lock().has_hits
    }
}
