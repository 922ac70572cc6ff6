//! Reads the columns of a source's [sheet](crate::sheet).

use bytes::Bytes;
use tidewrack_spans::query::{Fields, Phrase, Query};

use super::selection::{Selection, Selections};
use super::{Bits, Columns, Reader};
use crate::budget::{Claim, Pace};
use crate::sheet::{Block, Dictionary, Entries, Extent, FIRST_ENTRY, Heading, LONG};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// About the most that one round reads of a column.
const ROUND_BYTES: Threshold<u64> = Threshold::new(4 << 20, 50);
/// Reading a row's recipe and text costs about as much as so many bytes of a column.
const ROW_BYTES: Threshold<u64> = Threshold::new(64 << 10, 20);

/// What some fields select, unless they take anything that is not all of a stored value.
pub(super) fn whole(fields: &Fields, selections: &Selections) -> Option<Selection> {
    (!fields.is_computed() && selections.mixed(fields).is_empty()).then(|| selections.of(fields))
}

/// The same for each of some fields, with the roles of aliases. For a path, those are the fields that it is followed in.
pub(super) async fn stored_in<R: Reader>(
    reader: &R,
    all: &[&Fields],
    claim: &mut Claim<'_, R::Io>,
) -> Result<Vec<Option<Selection>>> {
    let is_stored = |fields: &&&Fields| !fields.base().is_computed() && reader.lists_numbers();
    let named = all.iter().filter(is_stored).flat_map(|fields| {
        let base = Query::Phrase(Phrase::new(Some(fields.base().clone()), Vec::new()));
        fields.entries().map(Query::HasField).chain([base])
    });
    let named = Query::And(named.collect());
    let selections = Selections::new(reader, &named, claim).await?;
    let lacks_lists = |fields: &&&Fields| fields.entries().all(|entry| selections.named(&entry).is_none());
    let select = |fields| whole(Some(fields).filter(is_stored).filter(lacks_lists)?.base(), &selections);
    Ok(all.iter().map(select).collect())
}

/// The blocks that some fields have for some rows.
#[derive(Debug)]
pub(super) struct Sheet {
    pub columns: Vec<(Heading, Vec<Extent>)>,
}

impl Sheet {
    /// `None` unless each of the fields is among the headings, and their blocks cost less than the rows would one by one.
    pub fn of(reader: &impl Columns, headings: &[Heading], fields: &Selection, rows: &Bits) -> Result<Option<Sheet>> {
        let mut columns = Vec::new();
        for heading in headings.iter().filter(|heading| fields.has(heading.field)) {
            let mut extents = reader.extents(Some(heading))?;
            extents.retain(|extent| rows.has_any_in(extent.rows.clone()));
            columns.push((heading.clone(), extents));
        }
        let sheet = Sheet { columns };
        let is_whole = sheet.columns.len() == fields.len();
        Ok((is_whole && sheet.cost_in_rows() <= rows.count() as u64).then_some(sheet))
    }

    /// How many rows can be read one by one for the cost of its blocks.
    pub fn cost_in_rows(&self) -> u64 {
        self.sum(|extent| extent.bytes).div_ceil(ROW_BYTES.get())
    }

    pub fn sum(&self, of: impl Fn(&Extent) -> u64) -> u64 {
        self.columns.iter().flat_map(|(_, extents)| extents).map(of).sum()
    }

    /// The rows of its blocks that have a value, and no entry that `tells` it.
    pub async fn untold<R: Columns>(&self, reader: &R, tells: impl Fn(&[u8]) -> bool) -> Result<Bits> {
        let mut rows = Bits::with_size(reader.rows());
        let extents = self.columns.iter().flat_map(|(_, extents)| extents).filter(|extent| extent.untold > 0);
        let extents = Vec::from_iter(extents.cloned());
        let mut blocks = Blocks::new(reader, &extents);
        while let Some((_, mut block, stored)) = blocks.next().await? {
            block.unpack(&stored)?;
            let of_entries = block.entries.iter().map(|entry| !tells(entry));
            let is_untold = Vec::from_iter((0..FIRST_ENTRY).map(|cell| cell >= LONG).chain(of_entries));
            block.mark(&mut rows, |cell| is_untold[cell as usize]);
        }
        Ok(rows)
    }
}

/// Opens some blocks of one table in turn, and reads them in few rounds.
pub(super) struct Blocks<'a, R: Columns + ?Sized> {
    reader: &'a R,
    left: &'a [Extent],
    /// The first of those, last first.
    read: Vec<Bytes>,
    /// For those, and for the block that is open.
    claims: [Claim<'a, R::Io>; 2],
    pace: Pace,
}

impl<'a, R: Columns + ?Sized> Blocks<'a, R> {
    pub fn new(reader: &'a R, extents: &'a [Extent]) -> Self {
        let claims = [(); 2].map(|()| Claim::empty(reader.io()));
        Blocks { reader, left: extents, read: Vec::new(), claims, pace: Pace::default() }
    }

    /// The next block, with its stored bytes. The one before must have been dropped.
    pub async fn next(&mut self) -> Result<Option<(&'a Extent, Block, Bytes)>> {
        let Some(extent) = self.left.first() else { return Ok(None) };
        let [of_read, of_open] = &mut self.claims;
        of_open.clear();
        if self.read.is_empty() {
            let mut bytes = 0;
            let fits = |extent: &&Extent| {
                let before = bytes;
                bytes += extent.bytes;
                before < ROUND_BYTES.get()
            };
            of_read.clear();
            self.read = self.reader.cells(&self.left[..self.left.iter().take_while(fits).count()], of_read).await?;
            self.read.reverse();
        }
        let stored = self.read.pop().unwrap_or_default();
        self.left = &self.left[1..];
        self.pace.spent(1000 + 3 * extent.rows.len() + 5 * stored.len()).await;
        Ok(Some((extent, Block::open(&stored, extent.rows.clone(), Some(of_open))?, stored)))
    }
}

/// What some rows have in a column.
#[derive(Debug)]
pub(super) struct Numbered {
    /// For each row, 0 if its cell has no entry, and else one more than the number of that.
    pub items: Vec<u32>,
    /// Only those that the rows use.
    pub entries: Entries,
}

impl Numbered {
    /// For some rising rows. Equal entries of different blocks get one number only if they are to be `distinct`.
    pub async fn read<R: Columns + ?Sized>(
        reader: &R,
        (extents, rows): (&[Extent], &[u32]),
        distinct: bool,
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<Numbered> {
        let place = |row: u32| rows.partition_point(|&other| other < row);
        let extents = Vec::from_iter(extents.iter().filter(|it| place(it.rows.start) < place(it.rows.end)).cloned());
        let (mut items, mut known, mut blocks) =
            (vec![0; rows.len()], Growing::default(), Blocks::new(reader, &extents));
        while let Some((extent, mut block, stored)) = blocks.next().await? {
            block.unpack(&stored)?;
            let _claim = Claim::new(reader.io(), 4 * block.kinds())?;
            let (within, mut of_cells) = (place(extent.rows.start)..place(extent.rows.end), vec![0; block.kinds()]);
            let items = &mut items[within.clone()];
            block.gather(&rows[within], items);
            items.iter().for_each(|&item| of_cells[item as usize] = 1);
            // One block has each of its entries once.
            let distinct = distinct && extents.len() > 1;
            if distinct {
                known.expect(items.len().min(block.kinds()) * (extents.len() - 1).min(4), claim)?;
            }
            let (untold, of_entries) = of_cells.split_at_mut(FIRST_ENTRY as usize);
            untold.fill(0);
            for (item, entry) in of_entries.iter_mut().zip(block.entries.iter()).filter(|(item, _)| **item != 0) {
                *item = 1 + known.number(entry, distinct, claim)?;
            }
            items.iter_mut().for_each(|item| *item = of_cells[*item as usize]);
            blocks.pace.spent(3 * items.len() + 30 * of_cells.len()).await;
        }
        Ok(Numbered { items, entries: known.dictionary.entries })
    }

    /// The same rows with the values of both.
    pub async fn join(mut self, other: Numbered, claim: &mut Claim<'_, impl Io>) -> Result<Numbered> {
        if other.entries.len() == 0 {
            return Ok(self);
        }
        if self.entries.len() == 0 {
            return Ok(other);
        }
        let (mut known, mut of_pairs, mut pace) = (Growing::default(), foldhash::HashMap::default(), Pace::default());
        of_pairs.insert([0, 0], 0);
        for (item, &more) in self.items.iter_mut().zip(&other.items) {
            let pair = [*item, more];
            *item = match of_pairs.get(&pair) {
                Some(&known) => known,
                None => {
                    claim.grow(48)?;
                    let entry = [entry_of(&self.entries, *item), entry_of(&other.entries, more)].concat();
                    pace.spent(100).await;
                    *of_pairs.entry(pair).or_insert(1 + known.number(&entry, true, claim)?)
                }
            };
            pace.spent(5).await;
        }
        Ok(Numbered { items: self.items, entries: known.dictionary.entries })
    }
}

fn entry_of(entries: &Entries, item: u32) -> &[u8] {
    item.checked_sub(1).map_or(&[], |number| entries.get(number))
}

/// Entries whose memory is claimed ahead of them.
#[derive(Default)]
struct Growing {
    dictionary: Dictionary,
    claimed: usize,
}

impl Growing {
    /// Makes room for so many, if it is still empty.
    fn expect(&mut self, entries: usize, claim: &mut Claim<'_, impl Io>) -> Result<()> {
        if self.claimed == 0 {
            self.claimed = 12 * entries;
            claim.grow(self.claimed)?;
            self.dictionary.expect(entries);
        }
        Ok(())
    }

    #[inline]
    fn number(&mut self, entry: &[u8], distinct: bool, claim: &mut Claim<'_, impl Io>) -> Result<u32> {
        // Each of its parts is copied as it doubles.
        let needed = 3 * (self.dictionary.memory() + entry.len());
        if needed > self.claimed {
            claim.grow(needed - std::mem::replace(&mut self.claimed, needed))?;
        }
        let known = distinct.then(|| self.dictionary.number_within(entry, usize::MAX)).flatten();
        Ok(known.unwrap_or_else(|| self.dictionary.entries.push(entry)))
    }
}
