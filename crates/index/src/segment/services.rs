//! Long values of `service.name`, which a segment stores once.
//!
//! A block of rows has copies of its rows' services. But a resource is sent once for any number of spans, so copies of long ones
//! could be out of all proportion to it. Once a block has its fill of those, a row names the label of an earlier block instead.

use std::collections::BTreeSet;

use foldhash::HashMap;

use super::rows::RowBlock;
use super::{SegmentReader, Table};
use crate::budget::{Claim, Pace};
use crate::codec::corrupt;
use crate::names::{NameList, Names};
use crate::row::Row;
use crate::search::Opened;
use crate::threshold::Threshold;
use crate::{Io, Result};

/// A service that is no longer is always copied.
const LONG: Threshold = Threshold::new(256, 4);
/// How many bytes of longer ones a block copies.
const COPIES: Threshold = Threshold::new(16 << 10, 0);
/// No row points to a service in a block whose other labels take this much more than it does.
const NEIGHBOURS: usize = 64 << 10;
/// How much of the blocks that rows point to a reader keeps, and fetches in one round.
const KEPT: Threshold = Threshold::new(16 << 20, 2_000);

/// A label of a block of rows.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Place {
    block: u32,
    label: u32,
}

impl Place {
    fn column(self) -> u64 {
        (u64::from(self.block) + 1) << 32 | u64::from(self.label)
    }

    /// `None` for a label of the row's own block.
    pub(super) fn of_column(column: u64) -> Option<Place> {
        Some(Place { block: ((column >> 32) as u32).checked_sub(1)?, label: column as u32 })
    }
}

type Hash = [u8; 32];

#[derive(Debug, Default)]
pub(super) struct ServiceWriter {
    /// Spares hashing a service for each row, and a merge reading it.
    of_origins: HashMap<u32, Hash>,
    places: HashMap<Hash, Place>,
    /// Those that came first in the open block, with their lengths.
    new: Vec<(Hash, usize)>,
    copied: usize,
}

impl ServiceWriter {
    /// Whether a row of this origin can do without its service's text.
    pub fn knows(&self, origin: u32) -> bool {
        self.of_origins.get(&origin).is_some_and(|hash| self.places.contains_key(hash))
    }

    /// For a long service, its row's column and how many bytes it adds that the segment did not have.
    pub fn add(&mut self, row: &Row, block: u32, labels: &mut Names) -> Option<(u64, usize)> {
        let text = row.service;
        let hash = match text.len() > LONG.get() {
            true => *self.of_origins.entry(row.origin).or_insert_with(|| blake3::hash(text.as_bytes()).into()),
            false => *self.of_origins.get(&row.origin)?,
        };
        let Some(&place) = self.places.get(&hash) else {
            let label = labels.id(text);
            self.places.insert(hash, Place { block, label });
            self.new.push((hash, text.len()));
            return Some((label.into(), text.len()));
        };
        let copy = || {
            labels.find(text).or_else(|| {
                self.copied += text.len();
                (self.copied <= COPIES.get()).then(|| labels.push(text))
            })
        };
        let own = match place.block == block {
            true => Some(place.label),
            false => (1..=COPIES.get()).contains(&text.len()).then(copy).flatten(),
        };
        Some((own.map_or(place.column(), u64::from), 0))
    }

    /// Ends a block with so many bytes of labels.
    pub fn end_block(&mut self, labels: usize) {
        for (hash, _) in self.new.drain(..).filter(|&(_, len)| labels - len > len + NEIGHBOURS) {
            self.places.remove(&hash);
        }
        self.copied = 0;
    }
}

/// The labels of the blocks that rows have lately pointed to.
#[derive(Default)]
pub(crate) struct FarServices {
    blocks: HashMap<u32, NameList>,
    bytes: usize,
}

impl FarServices {
    /// The service at a place. If that takes a read, those at the `next` places come with it.
    pub async fn get<I: Io>(
        &mut self,
        reader: &SegmentReader<'_, I>,
        place: Place,
        next: impl Iterator<Item = Place>,
        claim: &mut Claim<'_, I>,
    ) -> Result<&str> {
        if !self.blocks.contains_key(&place.block) {
            let (index, mut wanted, mut bytes) = (reader.footer.index(Table::Rows), BTreeSet::new(), 0);
            for block in [place].into_iter().chain(next).map(|place| place.block) {
                if block >= index.blocks() {
                    return Err(corrupt("unknown service"));
                }
                if !self.blocks.contains_key(&block) && !wanted.contains(&block) {
                    let len = index.place(block).map(|stored| stored.end - stored.start)? as usize;
                    if bytes > 0 && bytes + len > KEPT.get() / 4 {
                        break;
                    }
                    wanted.insert(block);
                    bytes += len;
                }
            }
            if self.bytes + bytes > KEPT.get() {
                *self = Self::default();
            }
            self.bytes += bytes;
            claim.cover(self.bytes)?;
            let (wanted, mut read) = (Vec::from_iter(wanted), Claim::empty(reader.io));
            for (&block, stored) in wanted.iter().zip(reader.blocks(Table::Rows, &wanted, &mut read).await?) {
                self.blocks.insert(block, RowBlock::labels_of(stored)?);
            }
        }
        let service = self.blocks.get(&place.block).map(|labels| labels.get(place.label));
        service.filter(|service| !service.is_empty()).ok_or_else(|| corrupt("unknown service"))
    }
}

impl<I: Io> SegmentReader<'_, I> {
    /// Calls `each` with some rows, in order, whose services may be in other blocks.
    pub(super) async fn visit_far_rows(&self, mut rows: &[u32], mut each: impl FnMut(u32, &Row) + Send) -> Result<()> {
        let (index, mut pace) = (self.footer.index(Table::Rows), Pace::default());
        let (mut far, mut kept) = (FarServices::default(), Claim::empty(self.io));
        while let Some(&first) = rows.first() {
            let (number, mut claim) = (index.find(first), Claim::empty(self.io));
            let held = index.keys(number, self.rows());
            let bytes = self.blocks(Table::Rows, &[number], &mut claim).await?.pop().unwrap_or_default();
            claim.grow(bytes.len())?;
            let now;
            (now, rows) = rows.split_at(rows.iter().take_while(|row| held.contains(row)).count());
            if now.is_empty() {
                return Err(corrupt("a row is missing"));
            }
            let block = self.row_block(number, bytes)?;
            let places = Vec::from_iter(now.iter().map(|row| block.far_service(row - held.start)));
            for (at, &number) in now.iter().enumerate() {
                let mut row = block.row(number - held.start)?;
                if let Some(place) = places[at] {
                    row.service = far.get(self, place, places[at..].iter().copied().flatten(), &mut kept).await?;
                }
                each(number, &row);
                pace.spent(100 + row.service.len()).await;
            }
        }
        Ok(())
    }
}
