//! Reads the records of some keys in one round.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use foldhash::HashMap;

use super::REQUEST;
use crate::budget::{Claim, Pace};
use crate::volume::guide::Guide;
use crate::volume::key::{Key, Tier};
use crate::volume::table::{Block, Records};
use crate::{Io, Result, Reuse};

/// Keys that are still to be read.
pub(super) struct Located<'a, I: Io> {
    /// Each with its tier, in order.
    keys: Vec<Key>,
    /// In order.
    blocks: Vec<Block>,
    _claim: Claim<'a, I>,
}

impl<I: Io> Located<'_, I> {
    pub fn bytes(&self) -> u64 {
        self.blocks.iter().map(Block::len).fold(0, u64::saturating_add)
    }

    pub fn price(&self) -> u64 {
        let requests = self.blocks.chunk_by(|a, b| a.place.end == b.place.start).count();
        self.bytes().saturating_add(requests as u64 * REQUEST.get())
    }
}

/// A block, and where in it each column's cell of one record is.
#[derive(Default)]
struct Record {
    block: Bytes,
    cells: Vec<Range<usize>>,
}

pub(super) struct Fetched<'a, I: Io> {
    pub guide: &'a Guide<'a, I>,
    /// A key that no column has gets one without cells.
    records: HashMap<Key, Record>,
    claim: Claim<'a, I>,
}

impl<'a, I: Io> Fetched<'a, I> {
    pub fn new(guide: &'a Guide<'a, I>) -> Self {
        Fetched { guide, records: HashMap::default(), claim: Claim::empty(guide.io) }
    }

    /// Finds the blocks of those of some keys' tiers that it lacks.
    pub async fn locate(&self, wanted: Vec<(Key, RangeInclusive<Tier>)>) -> Result<Located<'a, I>> {
        let tiers = |(key, tiers): (Key, RangeInclusive<Tier>)| {
            (key.at(*tiers.start()).head..=key.at(*tiers.end()).head).map(move |head| Key { head, ..key })
        };
        let mut keys = Vec::from_iter(wanted.into_iter().flat_map(tiers).filter(|key| !self.records.contains_key(key)));
        keys.sort_unstable();
        keys.dedup();
        let neighbours = keys.chunk_by(|a, b| b.head - a.head <= 1);
        let heads = Vec::from_iter(neighbours.map(|keys| keys[0].head..keys[keys.len() - 1].head + 1));
        let mut claim = Claim::empty(self.guide.io);
        let mut blocks = self.guide.locate(&heads, &mut claim).await?.concat();
        blocks.dedup();
        Ok(Located { keys, blocks, _claim: claim })
    }

    pub async fn load(&mut self, located: Located<'a, I>) -> Result<()> {
        let (Guide { io, volume, .. }, mut pace) = (self.guide, Pace::default());
        let for_key = 2 * size_of::<(Key, Record)>() + volume.columns() * size_of::<Range<usize>>();
        self.claim.grow(located.bytes().min(volume.stored()) as usize + located.keys.len() * for_key)?;
        self.records.extend(located.keys.iter().map(|&key| (key, Record::default())));
        for (block, bytes) in located.blocks.iter().zip(volume.read(*io, &located.blocks, Reuse::Maybe).await?) {
            let (mut records, mut count) = (Records::new(block.first, bytes), 0);
            let mut wanted = &located.keys[located.keys.partition_point(|key| key.head < block.first)..];
            while !wanted.is_empty()
                && let Some((key, body)) = records.next()?
            {
                wanted = &wanted[wanted.iter().take_while(|&&other| other < key).count()..];
                if wanted.first() == Some(&key) {
                    let mut cells = vec![0..0; volume.columns()];
                    records.find_cells(body, &mut cells)?;
                    self.records.insert(key, Record { block: records.block.clone(), cells });
                }
                count += 1;
            }
            pace.spent(2000 + 10 * count).await;
        }
        Ok(())
    }

    pub fn has(&self, key: Key) -> bool {
        self.records.contains_key(&key)
    }

    /// What a column has of a key that was loaded, still encrypted. It is empty if it has nothing.
    #[inline]
    pub fn cell(&self, key: Key, column: usize) -> &[u8] {
        debug_assert!(self.has(key), "its stage reads every key that a column looks at");
        let cell = self.records.get(&key).and_then(|record| record.block.get(record.cells.get(column)?.clone()));
        cell.unwrap_or_default()
    }
}
