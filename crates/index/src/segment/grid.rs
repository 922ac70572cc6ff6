//! Columns of numbers that are read in place, with nothing to decode first.
//!
//! ```text
//! grid   = rows:varint  (base:varint  width:u8)*columns  column*
//! column = each number minus the base, in `width` little-endian bytes
//!        | words:varint  chunk:8*  word:8*, if the width is 9
//! chunk  = its least number minus the base:40 bits  bits for each number:6 bits  its first word:18 bits
//! ```
//!
//! The second kind is *packed*, in chunks of 64 numbers, and is new in format 7. It takes a second load for each number, and is for
//! the tables that nodes hold in memory. Offsets that rise take half the room that way, and other numbers no whole bytes.

use crate::Result;
use crate::codec::{Cursor, corrupt, put_len, put_varint};

const PACKED: usize = 9;
const CHUNK: usize = u64::BITS as usize;
/// The bits of a chunk's least number, and of its width.
const CHUNK_FIELDS: (u32, u32) = (40, 6);

pub(super) fn write_grid<const N: usize>(rows: &[[u64; N]], out: &mut Vec<u8>) {
    write_packed_if(false, rows, out);
}

/// The same, but if it `may_pack`, it does so with each column that then takes a tenth less.
pub(super) fn write_packed_if<const N: usize>(may_pack: bool, rows: &[[u64; N]], out: &mut Vec<u8>) {
    put_len(out, rows.len());
    let columns: [_; N] = std::array::from_fn(|column| {
        let base = rows.iter().map(|row| row[column]).min().unwrap_or(0);
        let spread = rows.iter().fold(0, |bits, row| bits | (row[column] - base));
        // The first column is never empty, so the bytes bound the number of rows.
        let least = usize::from(column == 0);
        let width = (8 - spread.leading_zeros() as usize / 8).max(least);
        let may_pack = may_pack && rows.len() > CHUNK && spread >> CHUNK_FIELDS.0 == 0;
        let packed = may_pack.then(|| pack(rows.iter().map(|row| row[column] - base).collect(), least * rows.len()));
        (base, width, packed.flatten().filter(|packed| packed.len() < rows.len() * width / 10 * 9))
    });
    for (base, width, packed) in &columns {
        put_varint(out, *base);
        out.push(if packed.is_some() { PACKED } else { *width } as u8);
    }
    for (column, (base, width, packed)) in columns.into_iter().enumerate().filter(|(_, (_, width, _))| *width > 0) {
        match packed {
            Some(packed) => out.extend_from_slice(&packed),
            None => rows.iter().for_each(|row| {
                out.extend_from_slice(&(row[column] - base).to_le_bytes());
                out.truncate(out.len() - 8 + width);
            }),
        }
    }
}

/// A packed column of at least so many bytes, unless it has more words than a chunk can name.
fn pack(numbers: Vec<u64>, least_bytes: usize) -> Option<Vec<u8>> {
    let (mut chunks, mut words) = (Vec::new(), Vec::<u64>::new());
    for chunk in numbers.chunks(CHUNK) {
        let least = chunk.iter().copied().min()?;
        let bits = (u64::BITS - chunk.iter().fold(0, |bits, number| bits | (number - least)).leading_zeros()) as usize;
        let first = words.len();
        let place = (first as u64).checked_mul(1 << (CHUNK_FIELDS.0 + CHUNK_FIELDS.1))?;
        chunks.push(least | (bits as u64) << CHUNK_FIELDS.0 | place);
        words.resize(first + bits + 2, 0);
        for (at, number) in (0..).map(|row| row * bits).zip(chunk) {
            let shifted = u128::from(number - least) << (at % 64);
            words[first + at / 64] |= shifted as u64;
            words[first + at / 64 + 1] |= (shifted >> 64) as u64;
        }
        words.truncate(first + (chunk.len() * bits).div_ceil(64));
    }
    words.resize(words.len().max(least_bytes.div_ceil(8).saturating_sub(chunks.len())), 0);
    let mut out = Vec::new();
    put_len(&mut out, words.len());
    out.extend(chunks.into_iter().chain(words).flat_map(u64::to_le_bytes));
    Some(out)
}

/// The eight bytes from some place on, with zeros for those past the end.
#[inline]
fn word_at(all: &[u8], at: usize) -> u64 {
    let bytes = all.get(at..).unwrap_or_default();
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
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
            if column.width > PACKED {
                return Err(corrupt("a column is too wide"));
            }
            column.mask = u64::MAX.unbounded_shr(64 - 8 * column.width.min(8) as u32);
        }
        for column in &mut columns {
            let len =
                if column.width == PACKED { 8 * (rows.div_ceil(CHUNK) + rest.count()?) } else { rows * column.width };
            column.at = all.len() - rest.0.len();
            rest.take(len)?;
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
        let bytes = all.get(at..at + self.rows as usize * width).unwrap_or_default();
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
        while let Some(word) = rest.first_chunk().filter(|_| row < self.rows && width != PACKED) {
            each(row, base.wrapping_add(u64::from_le_bytes(*word) & mask));
            (rest, row) = (&rest[width.min(8)..], row + 1);
        }
        (row..self.rows).for_each(|row| each(row, self.get(all, row, column)));
    }

    /// A row past the end gives some number, not a panic.
    #[inline]
    pub fn get(&self, all: &[u8], row: u32, column: usize) -> u64 {
        let Column { base, mask, at, width } = self.columns[column];
        if width != PACKED {
            return base.wrapping_add(word_at(all, at + row as usize * width) & mask);
        }
        let (chunk, low) =
            (word_at(all, at + row as usize / CHUNK * 8), |word: u64, bits: u32| word & !(u64::MAX << bits));
        let bits = low(chunk >> CHUNK_FIELDS.0, CHUNK_FIELDS.1) as u32;
        let first = (self.rows as usize).div_ceil(CHUNK) + (chunk >> (CHUNK_FIELDS.0 + CHUNK_FIELDS.1)) as usize;
        let bit = row as usize % CHUNK * bits as usize;
        let number = low(word_at(all, at + 8 * first + bit / 8) >> (bit % 8), bits);
        base.wrapping_add(low(chunk, CHUNK_FIELDS.0)).wrapping_add(number)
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_packed_grid_gives_its_numbers_back_and_damage_is_no_panic(
            numbers in prop::collection::vec(any::<u64>(), 0..400),
            bits in 0..64u32,
            damage in any::<(usize, u8)>(),
        ) {
            let mut sum = 0;
            let rows = Vec::from_iter(numbers.iter().map(|number| {
                sum += number % 9;
                [sum, number & !(u64::MAX << bits), u64::MAX - number % 3]
            }));
            let mut bytes = Vec::new();
            write_packed_if(true, &rows, &mut bytes);
            let grid = Grid::<3>::read(&bytes, &mut Cursor(&bytes))?;
            for column in 0..3 {
                let (mut each, mut gathered) = (Vec::new(), Vec::new());
                grid.each(&bytes, column, |_, number| each.push(number));
                grid.gather(&bytes, column, (0, &Vec::from_iter(0..grid.rows())), &mut gathered, |number| number)?;
                prop_assert_eq!(&each, &Vec::from_iter(rows.iter().map(|row| row[column])));
                prop_assert_eq!(each, gathered);
            }
            let at = damage.0 % bytes.len();
            bytes[at] = damage.1;
            if let Ok(grid) = Grid::<3>::read(&bytes, &mut Cursor(&bytes)) {
                (0..3).for_each(|column| grid.each(&bytes, column, |row, _| _ = grid.get(&bytes, row * 9, column)));
            }
        }
    }

    #[test]
    fn packing_halves_offsets_and_rounds_other_numbers_to_bits() {
        let rows = Vec::from_iter((0..64_000u64).map(|row| [row * 1_000, row * 7_919 % (1 << 19)]));
        let mut bytes = Vec::new();
        write_packed_if(true, &rows, &mut bytes);
        assert!(bytes.len() < rows.len() * (17 + 20) / 8 + 20, "{}", bytes.len());
    }
}
