//! A source's rows, and the recipes of their spans.

use std::ops::Range;

use tidewrack_spans::{SpanKey, TraceId};

use super::Opened;
use crate::Result;
use crate::recipe::{Owner, Run};
use crate::row::Row;
use crate::search::{Bits, Gate, Sifted};

/// Rows, which pass a gate or not, and their recipes.
pub(crate) trait Rows: Opened {
    /// Rows among which are all of some sorted traces, if that is cheaper to find out than to look at every row.
    fn rows_near(&self, _traces: &[TraceId]) -> impl Future<Output = Result<Option<Vec<Range<u32>>>>> + Send {
        async { Ok(None) }
    }

    /// Rows among which are all that the search needs.
    fn scope(&self, gate: &Gate) -> impl Future<Output = Result<Vec<Range<u32>>>> + Send;

    /// Which rows pass the gate, if that is known of any without reading them.
    fn sift(&self, _gate: &Gate) -> impl Future<Output = Result<Option<Sifted>>> + Send {
        async { Ok(None) }
    }

    /// Drops those of some rows that the gate shuts out for their labels or durations, if that is cheaper to learn than by reading them.
    fn thin(&self, _gate: &Gate, _rows: &mut Bits) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }

    /// The spans and origins of some rising rows, if it takes no read to tell.
    fn owners_of(&self, _rows: &[Range<u32>]) -> impl Future<Output = Result<Option<Vec<Owner>>>> + Send {
        async { Ok(None) }
    }

    /// How many bytes of some sorted owners' recipes would have to come from the store.
    fn lacking_recipes(&self, _owners: &[Owner]) -> Result<u64> {
        Ok(0)
    }

    /// The origin of each row.
    fn origins_of(&self, rows: Range<u32>) -> impl Future<Output = Result<Vec<u32>>> + Send;

    /// The number of each of some rows' recipes. The rows are in order.
    fn recipes_of(&self, rows: &[u32]) -> impl Future<Output = Result<Vec<u32>>> + Send {
        recipes_in_rows(self, rows)
    }

    /// Calls `each` with these rows, which are in either order of key, in that order.
    fn visit_rows(&self, rows: &[u32], each: impl FnMut(u32, &Row) + Send) -> impl Future<Output = Result<()>> + Send;

    /// The same for rising rows, with only their keys, which may be several times quicker.
    fn visit_keys(
        &self,
        rows: &[u32],
        mut each: impl FnMut(u32, &SpanKey) + Send,
    ) -> impl Future<Output = Result<()>> + Send {
        self.visit_rows(rows, move |number, row| each(number, &row.key))
    }

    /// Calls `each` with each part of these owners' recipes: the owner's index, the number of the part's first run, and
    /// its runs. The owners come in any order, and the parts of each in theirs.
    fn visit_recipes(
        &self,
        owners: &[Owner],
        each: impl FnMut(usize, usize, &[Run]) -> Result<()> + Send,
    ) -> impl Future<Output = Result<()>> + Send;

    /// Readies rows that may become hits, and the text that their snippets will need, if that spares rounds.
    fn read_ahead(&self, _rows: &[u32], _text: &[Range<u32>]) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }

    /// Whether it holds text that another reader would have to read again.
    fn has_read_ahead(&self) -> bool {
        false
    }
}

/// [`Rows::recipes_of`], from the rows themselves.
pub(crate) async fn recipes_in_rows(reader: &(impl Rows + ?Sized), rows: &[u32]) -> Result<Vec<u32>> {
    let mut recipes = Vec::with_capacity(rows.len());
    reader.visit_rows(rows, |_, row| recipes.push(row.recipe)).await?;
    Ok(recipes)
}
