//! What a column needs to know of a segment's *owners*: its slots, and after them its origins.

use std::ops::Range;

use crate::budget::Claim;
use crate::codec::corrupt;
use crate::recipe::Owner;
use crate::row::Row;
use crate::search::{Bits, Opened, Rows};
use crate::segment::{SegmentReader, Slotted};
use crate::{Io, Result};

pub(super) struct Owners<'a, I: Io> {
    /// Of each owner.
    pub recipes: Vec<Owner>,
    /// Of each slot: enough of its trace's id to tell most apart.
    pub traces: Vec<u32>,
    /// Of each origin: the runs of slots that have it.
    pub slots: Vec<Vec<Range<u32>>>,
    /// The slots that were not replaced when the segment was written.
    pub standing: Bits,
    _claim: Claim<'a, I>,
}

impl<'a, I: Io> Owners<'a, I> {
    pub async fn read(reader: &SegmentReader<'a, I>, slotted: Slotted<'_, I>) -> Result<Self> {
        let (rows, origins) = (reader.rows(), reader.origins());
        let _claim = Claim::new(reader.io, 40 * rows as usize + 64 * origins as usize)?;
        let mut slots = Vec::with_capacity(rows as usize);
        slotted.visit_slots(&Bits::default().others(rows), |_, slot| slots.push(slot)).await?;

        let (mut recipes, mut traces) = (vec![Owner::Span(0); rows as usize], vec![0; rows as usize]);
        let (mut of_slots, mut standing) = (vec![0; rows as usize], Bits::with_size(rows));
        let note = |number: u32, row: &Row| {
            let slot = slots[number as usize] as usize;
            (recipes[slot], of_slots[slot]) = (Owner::Span(row.recipe), row.origin);
            traces[slot] = xxhash_rust::xxh3::xxh3_64(&row.key.trace.0) as u32;
            if row.replaced == 0 {
                standing.insert(slot as u32);
            }
        };
        reader.visit_rows(&Vec::from_iter(0..rows), note).await?;
        recipes.extend((0..origins).map(Owner::Origin));

        let (mut slots, mut end) = (vec![Vec::new(); origins as usize], 0);
        for same in of_slots.chunk_by(u32::eq) {
            let start = end;
            end += same.len() as u32;
            slots.get_mut(same[0] as usize).ok_or_else(|| corrupt("a row has no origin"))?.push(start..end);
        }
        Ok(Owners { recipes, traces, slots, standing, _claim })
    }
}
