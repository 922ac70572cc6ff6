//! The map of a segment with slots, which takes a position to those who hold it, and says in which fields.
//!
//! Its blocks are those of the [row map](crate::segment::row_map), with other groups. An *owner* is a slot, or the number of slots
//! plus an origin. The stream is cut into *cells* wherever the owners or their fields change.
//!
//! ```text
//! group = cell*
//! cell  = (4 * length + the kind of gap before it):varint  [gap:varint]  share*
//! share = head:u8  [class:varint]  [start:step]  [(2 * length + 1 if more follow):varint  [more:bytes]]
//! more  = ((2 * gap + 1 if a length follows):varint  [length:varint])*
//! class = twice a field, or one more than twice the number of a set of fields in the segment's part
//! ```
//!
//! A *share* is some runs of owners that hold a cell in one *class*. An owner may be in several. A conversation's cells have nearly the same
//! shares, so each is written as a change to one of the group's last 16, and most take one byte. The head says which, and how.

use std::ops::Range;

use bytes::Bytes;

use super::Slotted;
use crate::budget::{Claim, sort};
use crate::codec::{Cursor, after_step, corrupt, put_bytes, put_varint, step};
use crate::search::{Bits, Opened, Selection, Subject};
use crate::segment::Table;
use crate::segment::grid::Grid;
use crate::segment::row_map::{Block, Groups, before};
use crate::term::CONTEXT;
use crate::threshold::Threshold;
use crate::{Io, Result};

pub(crate) const CLASS_FIELDS: usize = 4;
/// Some fields, the last of them repeated to fill it.
pub(crate) type Class = [u32; CLASS_FIELDS];

/// A group closes with the cell that takes it to so many shares. A look-up reads half of one.
const GROUP_SHARES: Threshold = Threshold::new(32, 1);
/// No gap, the one before a value, and a whole lead. Any other is written out.
const GAPS: [u32; 3] = [0, 1, CONTEXT as u32 + 1];

/// The low bits of a head say how many shares before it its model is.
const MODELS: usize = 16;
const IS_LAST: u8 = 1 << 4;
const HAS_CLASS: u8 = 1 << 5;
/// The two highest say how its runs differ: not at all; by [one step](Share::next); it has one owner; or they are all written out.
const SAME: u8 = 0;
const NEXT: u8 = 1 << 6;
const ONE: u8 = 2 << 6;
const ANY: u8 = 3 << 6;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Share<'a> {
    pub class: u32,
    /// Its first run.
    start: u32,
    end: u32,
    more: &'a [u8],
}

impl Share<'_> {
    /// Without its first owner, or else the owner after its only one. That is who holds a conversation's next message.
    #[inline]
    fn next(&self) -> (u32, u32) {
        (self.start.wrapping_add(1), self.end.max(self.start.wrapping_add(2)))
    }

    /// Calls `each` with its runs, and fails unless they are among so many owners.
    #[inline]
    pub fn runs(&self, owners: u32, mut each: impl FnMut(Range<u32>)) -> Result<()> {
        let (mut run, mut more) = (self.start..self.end, Cursor(self.more));
        while !run.is_empty() && run.end <= owners {
            each(run.clone());
            if more.is_empty() {
                return Ok(());
            }
            let head = more.u32()?;
            let start = run.end.saturating_add(head / 2);
            run = start..start.saturating_add(if head % 2 == 1 { more.u32()? } else { 1 });
        }
        Err(corrupt("the map names an unknown owner"))
    }
}

/// Reads a group's cells in order.
#[derive(Clone)]
pub(crate) struct Cells<'a> {
    rest: Cursor<'a>,
    position: u32,
    models: [Share<'a>; MODELS],
    shares: usize,
}

impl<'a> Cells<'a> {
    #[inline]
    pub fn new(first: u32, group: &'a [u8]) -> Self {
        Cells { rest: Cursor(group), position: first, models: Default::default(), shares: 0 }
    }

    /// The positions of the next cell, whose [shares](Self::shares) must be read before another.
    #[inline(always)]
    pub fn next_cell(&mut self) -> Result<Option<Range<u32>>> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        let head = self.rest.u64()?;
        let gap = GAPS.get(head as usize % 4).map_or_else(|| self.rest.u32(), |&gap| Ok(gap))?;
        let start = self.position.saturating_add(gap);
        self.position = start.saturating_add((head / 4) as u32);
        Ok(Some(start..self.position))
    }

    #[inline(always)]
    pub fn shares(&mut self, mut each: impl FnMut(&Share<'a>) -> Result<()>) -> Result<()> {
        loop {
            let head = self.rest.byte()?;
            let mut share = self.models[self.shares.wrapping_sub(1 + usize::from(head) % MODELS) % MODELS];
            if head & HAS_CLASS != 0 {
                share.class = self.rest.u32()?;
            }
            match head & ANY {
                SAME => {}
                NEXT => ((share.start, share.end), share.more) = (share.next(), &[]),
                form => {
                    share.start = after_step(share.start, self.rest.u32()?);
                    let len = if form == ANY { self.rest.u32()? } else { 2 };
                    share.end = share.start.wrapping_add(len / 2);
                    share.more = if len % 2 == 1 { self.rest.bytes()? } else { &[] };
                }
            }
            self.models[self.shares % MODELS] = share;
            self.shares += 1;
            each(&share)?;
            if head & IS_LAST != 0 {
                return Ok(());
            }
        }
    }
}

/// Writes cells, in order.
#[derive(Default)]
pub(crate) struct CellWriter {
    position: u32,
    /// Each without its further runs, which are in this range of the output.
    models: [(Share<'static>, Range<usize>); MODELS],
    shares: usize,
    more: Vec<u8>,
}

impl CellWriter {
    /// Fewer runs of one class are each a share, which can have a model of its own.
    const LISTED: usize = 4;

    /// Adds a cell with its runs of owners, each as its class, its start and its end. They are sorted, and those of a class apart.
    pub fn push(&mut self, cell: Range<u32>, runs: &[[u32; 3]], groups: &mut Groups) {
        if groups.is_empty() || self.shares >= GROUP_SHARES.get() {
            *self = CellWriter { position: cell.start, more: std::mem::take(&mut self.more), ..CellWriter::default() };
            groups.open(cell.start);
        }
        let (gap, out) = (cell.start - std::mem::replace(&mut self.position, cell.end), &mut groups.bytes);
        let kind = GAPS.iter().position(|&usual| usual == gap).unwrap_or(GAPS.len());
        put_varint(out, 4 * cell.len() as u64 + kind as u64);
        if kind == GAPS.len() {
            put_varint(out, gap);
        }
        let mut head = 0;
        for runs in runs.chunk_by(|a, b| a[0] == b[0]) {
            for runs in runs.chunks(if runs.len() < Self::LISTED { 1 } else { runs.len() }) {
                head = out.len();
                self.push_share(runs, out);
            }
        }
        out[head] |= IS_LAST;
    }

    fn push_share(&mut self, runs: &[[u32; 3]], out: &mut Vec<u8>) {
        let [class, start, end] = runs[0];
        self.more.clear();
        for (&[.., before], &[_, start, end]) in runs.iter().zip(&runs[1..]) {
            put_varint(&mut self.more, 2 * (start - before) + u32::from(end - start > 1));
            if end - start > 1 {
                put_varint(&mut self.more, end - start);
            }
        }
        let len = |number: u32| 1 + (number | 1).ilog2() as usize / 7;
        let model = |back: usize| &self.models[self.shares.wrapping_sub(1 + back) % MODELS];
        let ways = (0..MODELS).map(|back| {
            let ((model, more), is_plain) = (model(back), self.more.is_empty());
            let (form, bytes) = match len(step(model.start, start)) {
                _ if (model.start, model.end) == (start, end) && out[more.clone()] == self.more => (SAME, 0),
                _ if is_plain && model.next() == (start, end) => (NEXT, 0),
                bytes if is_plain && end - start == 1 => (ONE, bytes),
                bytes => (ANY, bytes + 1 + self.more.len()),
            };
            if model.class == class {
                (bytes, back as u8 | form)
            } else {
                (bytes + len(class), back as u8 | form | HAS_CLASS)
            }
        });
        let (_, head) = ways.min().unwrap_or_default();
        let (model, mut more) = model(usize::from(head) % MODELS).clone();
        out.push(head);
        if head & HAS_CLASS != 0 {
            put_varint(out, class);
        }
        if head & ANY >= ONE {
            put_varint(out, step(model.start, start));
        }
        if head & ANY == ANY {
            put_varint(out, 2 * (end - start) + u32::from(!self.more.is_empty()));
            if !self.more.is_empty() {
                put_bytes(out, &self.more);
            }
        }
        if head & ANY != SAME {
            more = out.len() - self.more.len()..out.len();
        }
        self.models[self.shares % MODELS] = (Share { class, start, end, more: &[] }, more);
        self.shares += 1;
    }
}

impl<I: Io> Slotted<'_, I> {
    fn owners(self) -> u32 {
        self.reader.rows().saturating_add(self.reader.origins())
    }

    #[inline]
    fn fields_of(self, classes: &Grid<CLASS_FIELDS>, class: u32) -> Class {
        match class % 2 {
            0 => [class / 2; CLASS_FIELDS],
            _ => std::array::from_fn(|at| classes.get(self.part, class / 2, at) as u32),
        }
    }

    /// Calls `each` with the runs of owners that hold one of some sorted positions in some fields, and with the first in each cell.
    async fn visit_runs(
        self,
        positions: &[u32],
        fields: Option<&Selection>,
        mut each: impl FnMut(Range<u32>, u32) + Send,
    ) -> Result<()> {
        let ((_, classes), owners) = (self.grids()?, self.owners());
        let is_wanted =
            |class| fields.is_none_or(|fields| self.fields_of(&classes, class).into_iter().any(|it| fields.has(it)));
        let look = |first, group: &[u8], mut positions: &[u32]| {
            let (mut cells, mut runs) = (Cells::new(first, group), 0);
            while !positions.is_empty()
                && let Some(cell) = cells.next_cell()?
            {
                if positions[0] >= cell.end {
                    cells.shares(|_| Ok(()))?;
                    continue;
                }
                let near = positions.split_off(..before(positions, cell.end)).unwrap_or_default();
                let held = near.iter().find(|&&position| position >= cell.start);
                cells.shares(|share| match held {
                    Some(&position) if is_wanted(share.class) => share.runs(owners, |run| {
                        runs += 1 + run.len() / 512;
                        each(run, position)
                    }),
                    _ => Ok(()),
                })?;
            }
            Ok(8 * (cells.shares + runs))
        };
        self.reader.visit_groups(positions, look).await
    }

    /// About how many slots hold one of some sorted positions in some fields, or 0 if it would take a read to tell.
    pub async fn guess_holders(self, positions: &[u32], fields: Option<&Selection>) -> Result<u64> {
        let mut slots = 0;
        if self.has_map() && !self.reader.lacks(Table::RowMap, &self.reader.map_blocks(positions))? {
            self.visit_runs(positions, fields, |run, _| slots += run.len() as u64).await?;
        }
        Ok(slots.min(self.reader.rows().into()))
    }

    /// Brings what the map has of several lists of sorted positions into the cache, so that they share a round.
    pub async fn ready_map(self, lists: impl Iterator<Item = &[u32]>) -> Result<()> {
        let lists = Vec::from_iter(lists.filter(|list| !list.is_empty()));
        let mut blocks =
            Vec::from_iter(lists.iter().filter(|_| lists.len() > 1).flat_map(|list| self.reader.map_blocks(list)));
        blocks.sort_unstable();
        blocks.dedup();
        if self.reader.lacks(Table::RowMap, &blocks)? {
            self.reader.fetch(Table::RowMap, &blocks).await
        } else {
            Ok(())
        }
    }

    /// Adds the slots that hold one of some sorted positions in some fields, and returns the origins that do.
    pub(in crate::segment) async fn mark_own(
        self,
        positions: &[u32],
        fields: Option<&Selection>,
        slots: &mut Bits,
    ) -> Result<Bits> {
        let (all, mut origins) = (self.reader.rows(), Bits::default());
        let mark = |run: Range<u32>, _| {
            slots.fill(run.start..run.end.min(all));
            if run.end > all {
                origins.0.resize(self.reader.origins().div_ceil(64) as usize, 0);
                origins.fill(run.start.saturating_sub(all)..run.end - all);
            }
        };
        self.visit_runs(positions, fields, mark).await?;
        Ok(origins)
    }

    /// Adds the slots that hold one of some sorted positions in some fields, or whose origins do.
    pub async fn mark(self, positions: &[u32], fields: Option<&Selection>, slots: &mut Bits) -> Result<()> {
        let origins = self.mark_own(positions, fields, slots).await?;
        self.hand_down(&origins, slots).await
    }

    /// Adds the slots of some origins.
    pub async fn hand_down(self, origins: &Bits, slots: &mut Bits) -> Result<()> {
        let all = self.reader.rows();
        if !origins.is_empty() {
            let _claim = Claim::new(self.reader.io, all as usize / 4)?;
            let (index, mut rows) = (self.reader.footer.index(Table::RowOrigins), Bits::with_size(all));
            let open = |block, bytes: &Bytes| {
                let (grid, Range { start, end }) =
                    (Grid::<2>::read(bytes, &mut Cursor(bytes))?, index.keys(block, all));
                if end > all || end.checked_sub(start) != Some(grid.rows()) {
                    return Err(corrupt("a row has no origin"));
                }
                let mut word = rows.word(start as usize / 64);
                grid.each(bytes, 0, |at, origin| {
                    let (row, is_first) = ((start + at) as usize, (start + at) % 64 == 0);
                    word = if is_first { 0 } else { word } | u64::from(origins.has(origin as u32)) << (row % 64);
                    rows.0[row / 64] = word;
                });
                Ok(grid.rows() as usize)
            };
            Box::pin(self.reader.visit_paced(Table::RowOrigins, &Vec::from_iter(0..index.blocks()), open)).await?;
            slots.unite(&Box::pin(self.slots_of(&rows)).await?);
        }
        Ok(())
    }

    /// Calls `each` once with every origin, and every row `within`, that holds one of those positions, and with the first that it holds.
    /// Slots that are not `wanted` are left out.
    pub(in crate::segment) async fn visit_subjects(
        self,
        (positions, fields): (&[u32], Option<&Selection>),
        (within, wanted): (&Range<u32>, Option<&Bits>),
        mut each: impl FnMut(Subject, u32) + Send,
    ) -> Result<()> {
        if positions.is_empty() {
            return Ok(());
        }
        let (mut claim, all) = (Claim::new(self.reader.io, self.owners() as usize / 2)?, self.reader.rows());
        let (mut seen, mut firsts, mut covered) = (Bits::with_size(self.owners()), Vec::new(), Ok(()));
        let others = wanted.map(|wanted| wanted.others(all)).unwrap_or_default();
        seen.unite(&others);
        let note = |mut run: Range<u32>, position| {
            while let Some(new) = seen.first_run_in(run.clone(), false).filter(|_| covered.is_ok()) {
                covered = claim.reserve(&mut firsts, 1).map(|()| firsts.push((new.start, new.end, position)));
                run.start = new.end;
                seen.fill(new);
            }
        };
        self.visit_runs(positions, fields, note).await?;
        covered?;
        seen.subtract(&others);
        seen.cut(all);
        sort(&mut firsts).await;
        let mut at = 0;
        let note = |slot, row| {
            // A row's neighbours are mostly in its run.
            if !firsts.get(at).is_some_and(|&(start, end, _)| (start..end).contains(&slot)) {
                at = firsts.partition_point(|&(_, end, _)| end <= slot);
            }
            firsts.get(at).into_iter().for_each(|&(.., position)| each(Subject::Row(row), position));
        };
        self.visit_within(&seen, within, note).await?;
        for &(start, end, position) in &firsts[firsts.partition_point(|&(_, end, _)| end <= all)..] {
            (start.max(all)..end).for_each(|owner| each(Subject::Origin(owner - all), position));
        }
        Ok(())
    }

    /// Calls `each` with every cell that overlaps some ranges, in order, and with the runs of owners that hold it. Those may overlap.
    /// Each comes after what `tag` makes of its fields, unless that is 0.
    pub async fn visit_cells(
        self,
        ranges: &[Range<u32>],
        mut tag: impl FnMut(Class) -> u32 + Send,
        mut each: impl FnMut(Range<u32>, &[(u32, Range<u32>)]) -> Result<()> + Send,
    ) -> Result<()> {
        // It is asked in order.
        let mut rest = ranges;
        let mut overlaps = |Range { start, end }| {
            rest = &rest[rest.iter().take_while(|range| range.end <= start).count()..];
            rest.first().is_some_and(|range| range.start < end)
        };
        let (mut runs, mut claim, owners) = (Vec::new(), Claim::empty(self.reader.io), self.owners());
        let (_, classes) = self.grids()?;
        let open = |_, bytes: &Bytes| {
            let (block, mut count) = (Block::read(bytes)?, 0);
            let end_of = |at| if at + 1 < block.groups() { block.first_of(at + 1) } else { u32::MAX };
            for at in 0..block.groups() {
                if !overlaps(block.first_of(at)..end_of(at)) {
                    continue;
                }
                let mut cells = Cells::new(block.first_of(at), block.group(at)?);
                while let Some(cell) = cells.next_cell()? {
                    if !overlaps(cell.clone()) {
                        cells.shares(|_| Ok(()))?;
                        continue;
                    }
                    runs.clear();
                    cells.shares(|share| {
                        claim.reserve(&mut runs, 1 + share.more.len())?;
                        match tag(self.fields_of(&classes, share.class)) {
                            0 => Ok(()),
                            tag => share.runs(owners, |run| runs.push((tag, run))),
                        }
                    })?;
                    count += runs.len();
                    each(cell, &runs)?;
                }
            }
            Ok(bytes.len() + 30 * count)
        };
        self.reader.visit_paced(Table::RowMap, &self.reader.footer.index(Table::RowMap).covering(ranges), open).await
    }
}
