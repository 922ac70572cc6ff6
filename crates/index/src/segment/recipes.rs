//! The tables of recipes. A block is `zstd(recipe:bytes*)`; see [`crate::recipe`].
//!
//! Consecutive spans of a trace have nearly the same recipe, which is what keeps the table small. A recipe of
//! several parts has a block to itself for each, all with its number as their key.

use super::{Table, Tables};
use crate::codec::put_bytes;
use crate::recipe::{Run, write_recipe};

const BLOCK: usize = 16 << 10;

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
        if std::mem::replace(&mut self.goes_on, !is_last) || !is_last || self.block.len() >= BLOCK {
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
