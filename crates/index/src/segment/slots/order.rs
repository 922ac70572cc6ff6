//! Gives rows their slots, and writes the tables that lead from one to the other.

use super::map::Class;
use crate::segment::columns::UNLISTED;
use crate::segment::grid::{write_grid, write_packed_if};
use crate::segment::{Part, SegmentWriter, Table};
use crate::threshold::Threshold;
use crate::{Output, Result, budget};

const BLOCK_ROWS: Threshold = Threshold::new(2 << 10, 7);
/// The rows of so few slots are mostly near enough in time to take two bytes each.
const BLOCK_SLOTS: Threshold = Threshold::new(1 << 10, 5);
/// In an order that was not made for them, labels could have a range for each slot. The last of so many has all the rest.
const MOST_RANGES: Threshold = Threshold::new(16 << 10, 2);

#[derive(Debug)]
pub(crate) struct SlotOrder {
    /// Of each row.
    pub slots: Vec<u32>,
    /// Of each slot.
    pub rows: Vec<u32>,
    /// Where each range of slots ends, and its label.
    ranges: Vec<[u64; 2]>,
}

impl SlotOrder {
    /// The most memory that it takes for each row, while it is made.
    pub const ROW_MEMORY: usize = 12 + 4 + 4;

    /// Each row's slot in the order of label, trace and row. Traces come as they start, and are told apart by their `hashes`.
    pub async fn sort(labels: &[u16], hashes: &[u32]) -> Vec<u32> {
        let mut rows = Vec::from_iter(hashes.iter().zip(0..).map(|(&hash, row)| [0, hash, row]));
        budget::sort(&mut rows).await;
        for trace in rows.chunk_by_mut(|a, b| a[1] == b[1]) {
            let first = trace[0][2];
            trace.iter_mut().for_each(|row| *row = [labels[row[2] as usize].into(), first, row[2]]);
        }
        budget::sort(&mut rows).await;
        inverse(rows.iter().map(|row| row[2]))
    }

    /// Each row has a label and a slot of its own.
    pub fn new(labels: &[u16], slots: Vec<u32>) -> SlotOrder {
        let (rows, mut ranges) = (inverse(slots.iter().copied()), Vec::<[u64; 2]>::new());
        for (&row, end) in rows.iter().zip(1..) {
            let label = if ranges.len() < MOST_RANGES.get() { labels[row as usize] } else { UNLISTED }.into();
            match ranges.last_mut() {
                Some(last) if last[1] == label => last[0] = end,
                _ => ranges.push([end, label]),
            }
        }
        SlotOrder { slots, rows, ranges }
    }

    /// Writes both tables, and the part with the `classes` of the segment's map.
    pub async fn write(&self, classes: &[Class], writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        for (table, all, len) in
            [(Table::Slots, &self.slots, BLOCK_ROWS.get()), (Table::SlotRows, &self.rows, BLOCK_SLOTS.get())]
        {
            for (numbers, first) in all.chunks(len).zip((0..).step_by(len)) {
                let grid = Vec::from_iter(numbers.iter().map(|&number| [number.into()]));
                writer.tables.add(table, first, [0, 0], |out| write_packed_if(true, &grid, out));
                writer.spent(5 * numbers.len()).await?;
            }
        }
        let part = writer.tables.parts.entry(Part::Slots).or_default();
        write_grid(&self.ranges, part);
        write_grid(&Vec::from_iter(classes.iter().map(|fields| fields.map(u64::from))), part);
        Ok(())
    }
}

fn inverse(permutation: impl ExactSizeIterator<Item = u32>) -> Vec<u32> {
    let mut places = vec![0; permutation.len()];
    permutation.zip(0..).for_each(|(number, place)| places[number as usize] = place);
    places
}
