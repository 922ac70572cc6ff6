//! Columns of numbers that are read in place, with nothing to decode first.
//!
//! ```text
//! grid   = rows:varint  (base:varint  width:u8)*columns  column*
//! column = each number minus the base, in `width` little-endian bytes
//! ```

use crate::Result;
use crate::codec::{Cursor, corrupt, put_len, put_varint};

pub(super) fn write_grid<const N: usize>(rows: &[[u64; N]], out: &mut Vec<u8>) {
    put_len(out, rows.len());
    let columns: [(u64, usize); N] = std::array::from_fn(|column| {
        let base = rows.iter().map(|row| row[column]).min().unwrap_or(0);
        let spread = rows.iter().fold(0, |bits, row| bits | (row[column] - base));
        // The first column is never empty, so the bytes bound the number of rows.
        (base, (8 - spread.leading_zeros() as usize / 8).max(usize::from(column == 0)))
    });
    for (base, width) in columns {
        put_varint(out, base);
        out.push(width as u8);
    }
    for (column, (base, width)) in columns.into_iter().enumerate().filter(|(_, (_, width))| *width > 0) {
        for row in rows {
            out.extend_from_slice(&(row[column] - base).to_le_bytes());
            out.truncate(out.len() - 8 + width);
        }
    }
}

#[derive(Debug, Clone, Copy, Default)]
struct Column {
    base: u64,
    mask: u64,
    at: usize,
    width: usize,
}

/// The shape of a grid within some bytes, which its methods must be given again.
#[derive(Debug, Clone, Copy)]
pub(super) struct Grid<const N: usize> {
    rows: u32,
    columns: [Column; N],
}

impl<const N: usize> Grid<N> {
    pub const EMPTY: Self = Grid { rows: 0, columns: [Column { base: 0, mask: 0, at: 0, width: 0 }; N] };

    /// Reads the grid at `rest`, which is the end of `all`.
    pub fn read(all: &[u8], rest: &mut Cursor) -> Result<Self> {
        Self::read_some(all, rest, N)
    }

    /// The same for a grid that has only the first so many columns. The others are zero.
    pub fn read_some(all: &[u8], rest: &mut Cursor, stored: usize) -> Result<Self> {
        let rows = rest.count()?;
        let mut columns = [Column::default(); N];
        for column in &mut columns[..stored] {
            (column.base, column.width) = (rest.u64()?, rest.byte()?.into());
            if column.width > 8 {
                return Err(corrupt("a column is too wide"));
            }
            column.mask = u64::MAX.unbounded_shr(64 - 8 * column.width as u32);
        }
        for column in &mut columns {
            column.at = all.len() - rest.0.len();
            rest.take(rows * column.width)?;
        }
        Ok(Grid { rows: rows as u32, columns })
    }

    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// A column's base and bytes, if it has one for each row.
    pub fn as_bytes<'a>(&self, all: &'a [u8], column: usize) -> Option<(u64, &'a [u8])> {
        let Column { base, at, width, .. } = self.columns[column];
        Some((base, all.get(at..at + self.rows as usize).filter(|_| width == 1)?))
    }

    /// Appends what `item` makes of a column's numbers in some rising rows, which are counted from `first`.
    #[inline]
    pub fn gather<T>(
        &self,
        all: &[u8],
        column: usize,
        (first, rows): (u32, &[u32]),
        out: &mut Vec<T>,
        item: impl Fn(u64) -> T,
    ) -> Result<()> {
        if [rows.first(), rows.last()].into_iter().flatten().any(|&row| row < first || row - first >= self.rows) {
            return Err(corrupt("a row is missing"));
        }
        let Column { base, at, width, .. } = self.columns[column];
        let bytes = &all[at..at + self.rows as usize * width];
        match width {
            0 => out.extend(rows.iter().map(|_| item(base))),
            1 => gather::<1, T>((bytes, base), (first, rows), out, item),
            2 => gather::<2, T>((bytes, base), (first, rows), out, item),
            3 => gather::<3, T>((bytes, base), (first, rows), out, item),
            4 => gather::<4, T>((bytes, base), (first, rows), out, item),
            5 => gather::<5, T>((bytes, base), (first, rows), out, item),
            _ => out.extend(rows.iter().map(|row| item(self.get(all, row - first, column)))),
        }
        Ok(())
    }

    /// Calls `each` with every row and its number in a column.
    #[inline]
    pub fn each(&self, all: &[u8], column: usize, mut each: impl FnMut(u32, u64)) {
        let Column { base, mask, at, width } = self.columns[column];
        let (mut rest, mut row) = (&all[at..], 0);
        while let Some(word) = rest.first_chunk().filter(|_| row < self.rows) {
            each(row, base.wrapping_add(u64::from_le_bytes(*word) & mask));
            (rest, row) = (&rest[width.min(8)..], row + 1);
        }
        (row..self.rows).for_each(|row| each(row, self.get(all, row, column)));
    }

    /// A row past the end gives some number, not a panic.
    #[inline]
    pub fn get(&self, all: &[u8], row: u32, column: usize) -> u64 {
        let Column { base, mask, at, width } = self.columns[column];
        let bytes = all.get(at + row as usize * width..).unwrap_or_default();
        let word = match bytes.first_chunk() {
            Some(word) => u64::from_le_bytes(*word),
            None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        base.wrapping_add(word & mask)
    }
}

/// [`Grid::gather`] for a column of a common width. Rows without gaps, as a count of everything has, are not looked at.
fn gather<const WIDTH: usize, T>(
    (bytes, base): (&[u8], u64),
    (first, rows): (u32, &[u32]),
    out: &mut Vec<T>,
    item: impl Fn(u64) -> T,
) {
    let cells = bytes.as_chunks::<WIDTH>().0;
    let of_cell = move |cell: &[u8; WIDTH]| {
        item(base.wrapping_add(cell.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))))
    };
    match *rows {
        [low, .., high] if (high - low) as usize == rows.len() - 1 => {
            out.extend(cells[(low - first) as usize..][..rows.len()].iter().map(of_cell));
        }
        _ => out.extend(rows.iter().map(move |row| of_cell(&cells[(row - first) as usize]))),
    }
}

/// How many of the numbers below `count` satisfy `is_before`, if those that do come first.
#[inline]
pub(crate) fn partition_point(count: u32, is_before: impl Fn(u32) -> bool) -> u32 {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low + (high - low) / 2;
        if is_before(middle) { low = middle + 1 } else { high = middle }
    }
    low
}
