//! The tables of recipes. A block is `zstd(recipe:bytes*)`; see [`crate::recipe`].
//!
//! Consecutive spans of a trace have nearly the same recipe, which is what keeps the table small. A recipe of
//! several parts has a block to itself for each, all with its number as their key.

use super::{SegmentReader, Table, Tables};
use crate::Io;
use crate::codec::put_bytes;
use crate::recipe::{Run, write_recipe};
use crate::threshold::Threshold;

const BLOCK: Threshold = Threshold::new(16 << 10, 60);

#[derive(Debug)]
pub(crate) struct RecipeWriter {
    table: Table,
    block: Vec<u8>,
    recipe: Vec<u8>,
    first: u32,
    count: u32,
    /// Whether the last part that came was not the last of its recipe.
    goes_on: bool,
}

impl RecipeWriter {
    /// A writer for [`Table::Origins`] or [`Table::Recipes`].
    pub fn new(table: Table) -> RecipeWriter {
        RecipeWriter { table, block: Vec::new(), recipe: Vec::new(), first: 0, count: 0, goes_on: false }
    }

    /// Adds the next part of a recipe. Recipes are numbered as they end.
    pub fn push(&mut self, tables: &mut Tables, runs: &[Run], is_last: bool) {
        if !is_last {
            self.flush(tables);
        }
        self.recipe.clear();
        write_recipe(runs, &mut self.recipe);
        put_bytes(&mut self.block, &self.recipe);
        self.count += u32::from(is_last);
        if std::mem::replace(&mut self.goes_on, !is_last) || !is_last || self.block.len() >= BLOCK.get() {
            self.flush(tables);
        }
    }

    pub fn flush(&mut self, tables: &mut Tables) {
        if !self.block.is_empty() {
            tables.add_compressed(self.table, self.first, &self.block, None);
            self.block.clear();
            self.first = self.count;
        }
    }
}

impl<I: Io> SegmentReader<'_, I> {
    /// The blocks with all parts of some recipes, whose numbers are in order.
    pub(super) fn recipe_blocks(&self, table: Table, numbers: impl Iterator<Item = u32>) -> Vec<u32> {
        let mut blocks: Vec<u32> = Vec::new();
        for last in numbers.map(|number| self.footer.index(table).find(number)) {
            if blocks.last() != Some(&last) {
                let first = (0..last).rev().take_while(|&block| self.recipe_goes_on(table, block)).last();
                blocks.extend(first.unwrap_or(last)..=last);
            }
        }
        blocks
    }

    /// Whether the next block has another part of this block's recipe.
    pub(super) fn recipe_goes_on(&self, table: Table, block: u32) -> bool {
        let index = self.footer.index(table);
        block + 1 < index.blocks() && index.key(block + 1) == index.key(block)
    }
}
