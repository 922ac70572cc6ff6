//! For the rig: a segment under another name, with all its start times moved by the same amount.
//!
//! Searches take times only from the record and from [grids](super::grid), so only those columns' bases change. Spans' bodies
//! and fingerprints keep the old times.

use super::footer::WITH_PARTS;
use super::grid::Grid;
use super::{Segment, SegmentReader, Table};
use crate::codec::{Cursor, corrupt, put_varint};
use crate::{Io, Object, Result};

/// Where a column's base is in the grid that some bytes start with.
fn base_of(column: usize, bytes: &[u8]) -> Result<u64> {
    let mut rest = Cursor(bytes);
    // A width is under 128, so it reads as a varint too.
    (0..=2 * column).try_for_each(|_| rest.u64().map(drop))?;
    Ok((bytes.len() - rest.0.len()) as u64)
}

impl Segment {
    /// The length of a stored time from 1973 to 2261.
    pub const TIME_LEN: usize = 9;

    /// The offsets of the times in its object that [`Self::shift_time`] must move for an alias, in order.
    pub async fn time_offsets(&self, io: &impl Io) -> Result<Vec<u64>> {
        let (reader, mut offsets) = (SegmentReader::open(io, self).await?, Vec::new());
        for table in [Table::Rows, Table::Starts] {
            let index = reader.footer.index(table);
            let note = |block, bytes: &bytes::Bytes| {
                offsets.push(index.place(block)?.start + base_of(0, bytes)?);
                Ok(())
            };
            reader.visit(table, &Vec::from_iter(0..index.blocks()), note).await?;
        }
        let footer = self.object.len - u64::from(self.layout.footer_len)..self.object.len;
        let footer = reader.resident(&footer).unwrap_or_default();
        let mut rest = Cursor(&footer);
        let _version_and_origins = (rest.byte()?, rest.u32()?);
        let tables = if self.format >= WITH_PARTS { rest.u32()? as usize } else { Table::Durations as usize + 1 };
        for table in Table::ALL.into_iter().take(tables) {
            let _offset = rest.u64()?;
            let columns = match table {
                Table::Rows => 2..3,
                Table::Starts if reader.has_columns() => 2..4,
                _ => 0..0,
            };
            for column in columns {
                offsets.push(self.object.len - rest.0.len() as u64 + base_of(column, rest.0)?);
            }
            Grid::<4>::read(&footer, &mut rest)?;
        }
        offsets.sort_unstable();
        Ok(offsets)
    }

    /// Moves the time at such an offset by so many nanoseconds.
    pub fn shift_time(stored: &mut [u8; Self::TIME_LEN], shift: i64) -> Result<()> {
        let mut moved = Vec::new();
        put_varint(&mut moved, Cursor(stored).u64()?.saturating_add_signed(shift));
        *stored = moved.try_into().map_err(|_| corrupt("an alias starts before 1973"))?;
        Ok(())
    }

    /// The record of an alias.
    pub fn alias(&self, id: u128, shift: i64) -> Segment {
        let mut alias = Segment { object: Object { id, ..self.object }, ..self.clone() };
        let of_stretches = alias.stretches.iter_mut().flat_map(|stretch| [&mut stretch.first, &mut stretch.last]);
        for time in of_stretches.chain([&mut alias.first_start, &mut alias.last_start]) {
            *time = time.saturating_add_signed(shift);
        }
        alias
    }
}
