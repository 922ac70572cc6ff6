//! Reading ahead, for a search whose rows or recipes are not cached.
//!
//! A hit needs its row, which names its recipe, which names its text. Read in turn from the store they would take three
//! rounds. But a small table also has each row's recipe, and the postings have already said where the text is, so all
//! three are read at once. The reader keeps them, since a small cache would lose them before they are used.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;

use super::{SegmentReader, Table};
use crate::budget::Claim;
use crate::search::Rows;
use crate::term::coalesce;
use crate::threshold::Threshold;
use crate::{Io, Result};

/// Longer blocks are left until they are known to be needed.
pub(super) const BULKY_BLOCK: Threshold<u64> = Threshold::new(256 << 10, 500);

/// A wave has few segments with this much text. So theirs is read ahead even if the rows are cached: some of it will miss
/// the page, but the rest need not wait for the wave's slowest segment and then take a round of its own.
const LARGE_TEXT: Threshold<u64> = Threshold::new(64 << 20, 0);

/// More blocks of row origins than this are not read on a guess.
const MOST_ORIGIN_BLOCKS: usize = 64;

/// With so many blocks at hand, text that is checked is no longer kept.
const MOST_BLOCKS: Threshold = Threshold::new(1024, 3);

/// So many bytes cost as much as a request.
const REQUEST_BYTES: u64 = 32 << 10;

/// The blocks that were read ahead, and the memory that is claimed for them.
#[derive(Default)]
pub(super) struct Ahead {
    pub blocks: HashMap<(Table, u32), Bytes>,
    claimed: usize,
    /// Whether any of them are rows, recipes or text.
    pub has_hits: bool,
    /// Whether snippets are wanted, which will need the text that matches are checked on.
    keeps_text: bool,
    /// Whether the hits are likely to stay on their page, so that no second call should be needed for their snippets.
    are_hits_wanted: bool,
    /// The blocks of lists that it has asked for, if those are tallied.
    pub lists: Option<BTreeSet<u32>>,
}

impl<I: Io> Drop for SegmentReader<'_, I> {
    fn drop(&mut self) {
        self.io.release(self.ahead.get_mut().claimed);
    }
}

impl<I: Io> SegmentReader<'_, I> {
    /// From now on it always reads its hits' text with their rows.
    pub(crate) fn want_hits(&self) {
        self.ahead.lock().are_hits_wanted = true;
    }

    /// From now on it notes which blocks of lists it needs.
    pub(crate) fn tally_lists(&self) {
        self.ahead.lock().lists = Some(BTreeSet::new());
    }

    /// What those cost, in requests.
    pub(crate) fn cost_of_lists(&self) -> Result<u32> {
        let (index, blocks) =
            (self.footer.index(Table::Terms), Vec::from_iter(self.ahead.lock().lists.take().into_iter().flatten()));
        let cost = |run: &[u32]| {
            Ok(1 + index.place(run[run.len() - 1])?.end.saturating_sub(index.place(run[0])?.start) / REQUEST_BYTES)
        };
        Ok(blocks.chunk_by(|a, b| a + 1 == *b).map(cost).sum::<Result<u64>>()?.try_into().unwrap_or(u32::MAX))
    }

    /// Reads some rows, their recipes and the text at some positions together, if that spares a round.
    pub(super) async fn read_ahead_for(&self, rows: &[u32], text: &[Range<u32>]) -> Result<()> {
        self.ahead.lock().keeps_text = true;
        let mut rows = rows.to_vec();
        rows.sort_unstable();
        let holding = |table, keys: &[u32]| {
            let mut blocks: Vec<_> = keys.iter().map(|&key| self.footer.index(table).find(key)).collect();
            blocks.sort_unstable();
            blocks.dedup();
            blocks
        };
        let recipes = async || {
            let mut recipes = self.recipes_of(&rows).await?;
            recipes.sort_unstable();
            Ok(self.recipe_blocks(Table::Recipes, recipes.into_iter()))
        };
        let row_blocks = holding(Table::Rows, &rows);
        let lacks_rows = self.lacks(Table::Rows, &row_blocks)?
            || self.lacks(Table::RowOrigins, &holding(Table::RowOrigins, &rows))?;
        let text = self.footer.index(Table::Text).covering(text);
        let lacks_text = self.segment.text_bytes >= LARGE_TEXT.get() && self.lacks(Table::Text, &text)?;
        let are_wanted = self.ahead.lock().are_hits_wanted;
        if are_wanted || lacks_rows || lacks_text || self.lacks(Table::Recipes, &recipes().await?)? {
            let recipes = async { self.keep(Table::Recipes, recipes().await?).await };
            futures::try_join!(self.keep(Table::Rows, row_blocks), recipes, self.keep(Table::Text, text))?;
        }
        Ok(())
    }

    /// Brings some blocks into the cache, unless they are many.
    pub(super) async fn fetch(&self, table: Table, blocks: &[u32]) -> Result<()> {
        if blocks.len() <= MOST_BLOCKS.get() {
            self.blocks(table, blocks, &mut Claim::empty(self.io)).await?;
        }
        Ok(())
    }

    /// Reads the row origins of those of `rows` that some blocks of holders reach, if they are few. A cache that has lost
    /// the owners of positions has lost those too, and the hits' recipes would wait a round more for them.
    pub(super) async fn keep_row_origins(&self, holders: &[u32], rows: &Range<u32>) -> Result<()> {
        let index = self.footer.index(Table::Holders);
        let reach = |&block: &u32| {
            rows.start.max(index.first_extra(block) as u32)
                ..rows.end.min((index.second_extra(block) as u32).saturating_add(1))
        };
        let mut reached: Vec<_> = holders.iter().map(reach).filter(|rows| !rows.is_empty()).collect();
        coalesce(&mut reached, 0);
        let origins = self.footer.index(Table::RowOrigins).covering(&reached);
        if origins.len() <= MOST_ORIGIN_BLOCKS && self.lacks(Table::RowOrigins, &origins)? {
            self.keep(Table::RowOrigins, origins).await?;
        }
        Ok(())
    }

    /// Keeps text that is about to be checked, if snippets will need it and it is little.
    pub(super) async fn keep_for_snippets(&self, text: &[Range<u32>]) -> Result<()> {
        let blocks = self.footer.index(Table::Text).covering(text);
        let is_kept = {
            let ahead = self.ahead.lock();
            ahead.keeps_text && ahead.blocks.len() + blocks.len() <= MOST_BLOCKS.get()
        };
        if is_kept { self.keep(Table::Text, blocks).await } else { Ok(()) }
    }

    pub(super) fn lacks(&self, table: Table, blocks: &[u32]) -> Result<bool> {
        // Neighbours share pages.
        let mut ranges = Vec::<Range<u64>>::new();
        for &block in blocks {
            let place = self.footer.index(table).place(block)?;
            match ranges.last_mut() {
                _ if self.at_hand(table, block, &place).is_some() => {}
                Some(last) if last.end == place.start => last.end = place.end,
                _ => ranges.push(place),
            }
        }
        Ok(ranges.iter().any(|range| self.io.lacks(self.segment.object, range)))
    }

    async fn keep(&self, table: Table, mut blocks: Vec<u32>) -> Result<()> {
        let index = self.footer.index(table);
        blocks.retain(|&block| {
            matches!(table, Table::Rows | Table::RowOrigins) || index.first_extra(block) <= BULKY_BLOCK.get()
        });
        let mut claim = Claim::empty(self.io);
        let read = self.blocks(table, &blocks, &mut claim).await?;
        let mut ahead = self.ahead.lock();
        ahead.has_hits |= table != Table::RowOrigins && !blocks.is_empty();
        ahead.blocks.extend(blocks.into_iter().map(|block| (table, block)).zip(read));
        ahead.claimed += claim.hand_over();
        Ok(())
    }
}
