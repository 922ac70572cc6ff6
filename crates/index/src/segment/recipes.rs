//! The tables of recipes. A block is `zstd(recipe:bytes*)`; see [`crate::recipe`].
//!
//! Consecutive spans of a trace have nearly the same recipe, which is what keeps the table small.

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
}

impl RecipeWriter {
    /// A writer for [`Table::Origins`] or [`Table::Recipes`].
    pub fn new(table: Table) -> RecipeWriter {
        RecipeWriter { table, block: Vec::new(), recipe: Vec::new(), first: 0, count: 0 }
    }

    /// Adds the recipe with the next number.
    pub fn push(&mut self, tables: &mut Tables, runs: &[Run]) {
        self.recipe.clear();
        write_recipe(runs, &mut self.recipe);
        put_bytes(&mut self.block, &self.recipe);
        self.count += 1;
        if self.block.len() >= BLOCK {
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
