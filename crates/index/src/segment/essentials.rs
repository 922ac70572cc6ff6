//! What a searcher should hold of a segment: the parts without which a search takes a round more.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::footer::Footer;
use super::{Segment, Table};
use crate::{Object, Result};

/// What a segment's record says of the parts that are worth holding. The first of them says where the others are.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Essentials {
    /// Where the segment is stored.
    pub object: Object,
    /// The length of its [opening](Essentials::opening).
    pub opening: u64,
    /// The length of its footer, which ends the opening.
    pub footer: u32,
    /// The most that the opening and the [tables](Essentials::tables) take together. Without a row map they take just this,
    /// and with one about two thirds of it.
    pub most: u64,
}

impl Segment {
    /// The parts of it that are worth holding.
    pub fn essentials(&self) -> Essentials {
        let [opening, most] = [self.opening(), self.hottest()].map(|range| range.end - range.start);
        Essentials { object: self.object, opening, footer: self.layout.footer_len, most: most.max(opening) }
    }
}

impl Essentials {
    /// What every search reads first, [whole](crate::Reuse::Whole). It is worth the most.
    pub fn opening(&self) -> Range<u64> {
        self.object.len.saturating_sub(self.opening)..self.object.len
    }

    /// Whether the segment is so small that its opening has all its tables.
    pub fn is_all_in_opening(&self) -> bool {
        self.most <= self.opening
    }

    /// The other ranges that are worth holding, the worthiest first, given the bytes of the opening.
    pub fn tables(&self, opening: &Bytes) -> Result<Vec<Range<u64>>> {
        let footer = opening.slice(opening.len().saturating_sub(self.footer as usize)..);
        let (footer, before) = (Footer::read(footer, self.object.len)?, self.opening().start);
        let mut ranges = if footer.is_led_by_map {
            BESIDE_MAP.into_iter().map(|table| footer.index(table).extent()).collect()
        } else {
            Vec::from_iter(Some(self.object.len.saturating_sub(self.most)..before))
        };
        ranges.retain(|range| !range.is_empty() && range.start < before);
        Ok(ranges)
    }
}

/// What is held of a segment whose map stands in for its holders. A page needs all but the last, which a filter needs.
const BESIDE_MAP: [Table; 6] =
    [Table::RowMap, Table::RowOrigins, Table::Slots, Table::SlotRows, Table::Fields, Table::Labels];

impl Footer {
    /// Whether a table is among the [`Essentials`].
    pub(super) fn is_essential(&self, table: Table) -> bool {
        match table {
            Table::RowMap => self.is_led_by_map,
            Table::Holders | Table::Traces => !self.is_led_by_map,
            _ => BESIDE_MAP.contains(&table),
        }
    }
}
