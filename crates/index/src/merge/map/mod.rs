//! Makes the map of a large segment, in one sweep over its holders: of [`slots`], or before format 7 of [`rows`].

mod rows;
mod slots;

use crate::Result;
use crate::segment::row_map::Groups;
use crate::segment::slots::map::Class;
use crate::segment::{HolderWriter, SlotOrder};

#[derive(Default)]
pub(super) struct Map {
    /// Where each cell starts and ends.
    pub starts: Vec<u32>,
    pub ends: Vec<u32>,
    pub groups: Groups,
    pub classes: Vec<Class>,
}

impl Map {
    /// The memory that making it takes for each owner.
    pub const OWNER_MEMORY: usize = rows::OWNER_MEMORY;

    /// The map of so many rows and origins in a stream of this length. It is `None` if it would take more than `room` bytes, as
    /// it can if many owners of a long run are listed again for each group.
    pub async fn new(
        holders: &HolderWriter,
        order: Option<&SlotOrder>,
        (owners, positions): (usize, u32),
        room: usize,
    ) -> Result<Option<Map>> {
        match order {
            Some(order) => slots::sweep(holders, &order.slots, positions, room).await,
            None => rows::sweep(holders, owners, positions, room).await,
        }
    }

    fn push(&mut self, cell: std::ops::Range<u32>) {
        self.starts.push(cell.start);
        self.ends.push(cell.end);
    }

    pub fn memory(&self) -> usize {
        self.groups.memory() + size_of::<u32>() * (self.starts.len() + self.ends.len())
    }
}
