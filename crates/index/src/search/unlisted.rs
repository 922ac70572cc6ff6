//! Finds a number that has no term: a later element of a long array of doubles. Its owner is read whole.

use std::ops::Range;

use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::Fields;

use super::Reader;
use super::whole::Whole;
use crate::Result;

#[derive(Debug, Clone)]
pub(super) struct NumberPlan {
    pub fields: Fields,
    pub keys: Range<Vec<u8>>,
    /// The leaf that finds the owners with such numbers in these fields.
    pub marker: usize,
}

impl NumberPlan {
    /// Whether each of some owners holds the number.
    pub async fn search(&self, reader: &impl Reader, owners: &Whole) -> Result<Vec<bool>> {
        let mut found = vec![false; owners.len()];
        let look = |owner: usize, _, value: Value| {
            found[owner] |= value.number().is_some_and(|number| number.is_within(&self.keys));
            Ok(())
        };
        owners.visit(reader, &[&self.fields], look).await?;
        Ok(found)
    }
}
