//! Makes a [map of rows](crate::segment::row_map), for a cluster that has not reached format 7.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use super::Map;
use crate::Result;
use crate::budget::Pace;
use crate::codec::corrupt;
use crate::segment::row_map::{GROUP_CELLS, LONGEST_CELL, LONGEST_GAP, write_group};
use crate::segment::{Entry, HolderWriter};
use crate::term::CONTEXT;

/// A gap of this length between runs is a whole lead: an empty position, and words that every owner of the next piece has
/// just before it. Whatever ends there is theirs too, so the gap joins the next cell, which often joins the one before.
const LEAD: u32 = CONTEXT as u32 + 1;

pub(super) const OWNER_MEMORY: usize = size_of::<Owner>() + 20;

/// What the sweep knows of one owner.
#[derive(Clone, Copy, Default)]
struct Owner {
    /// How many of its runs cover the present position.
    runs: u32,
    /// The cells of the open group that it holds, as if nothing were to change any more.
    cells: u32,
    is_member: bool,
}

impl Owner {
    fn has_changed(&self) -> bool {
        (self.runs > 0) != self.holds_last_cell()
    }

    fn holds_last_cell(&self) -> bool {
        self.cells >> (GROUP_CELLS - 1) == 1
    }
}

#[derive(Default)]
struct Sweep<'a> {
    map: Map,
    owners: Vec<Owner>,
    /// The runs that cover the present position, by their ends.
    open: BinaryHeap<Reverse<(u32, Entry<'a>)>>,
    /// The owners that have got their first run or lost their last since a cell was added to.
    changed: Vec<u32>,
    /// Those that hold a cell of the open group.
    members: Vec<u32>,
    nanos: usize,
}

pub(super) async fn sweep(holders: &HolderWriter, owners: usize, positions: u32, room: usize) -> Result<Option<Map>> {
    let mut sweep = Sweep { owners: vec![Owner::default(); owners], ..Sweep::default() };
    let (mut entries, mut position, mut pace) = (holders.entries().peekable(), 0, Pace::default());
    loop {
        let next_end = sweep.open.peek().map(|open| open.0.0);
        let Some(next) = entries.peek().map(|entry| entry.start).into_iter().chain(next_end).min() else { break };
        if next > positions {
            return Err(corrupt("a run is outside the text"));
        }
        if next_end.is_some() {
            sweep.cover(position..next);
        }
        position = next;
        while let Some(&Reverse((_, entry))) = sweep.open.peek().filter(|open| open.0.0 == position) {
            sweep.open.pop();
            sweep.count(&entry, -1);
        }
        while let Some(entry) = entries.next_if(|entry| entry.start == position) {
            sweep.count(&entry, 1);
            sweep.open.push(Reverse((entry.end(), entry)));
        }
        if sweep.map.memory() + size_of::<(u32, Entry)>() * sweep.open.capacity() > room {
            return Ok(None);
        }
        pace.spent(std::mem::take(&mut sweep.nanos)).await;
    }
    sweep.end_group();
    Ok(Some(sweep.map))
}

impl Sweep<'_> {
    /// Notes that a run starts or ends.
    fn count(&mut self, entry: &Entry, change: i32) {
        for number in entry.owners() {
            let owner = &mut self.owners[number as usize];
            let before = owner.runs;
            owner.runs = before.wrapping_add_signed(change);
            self.changed.extend((before == 0 || owner.runs == 0).then_some(number));
            self.nanos += 10;
        }
        self.nanos += 50;
    }

    /// Adds positions that the open runs cover.
    fn cover(&mut self, mut positions: Range<u32>) {
        let Sweep { map, owners, changed, .. } = self;
        if map.ends.last().is_some_and(|end| end + LEAD == positions.start) {
            positions.start -= LEAD;
        }
        if !changed.iter().any(|&number| owners[number as usize].has_changed())
            && let Some((start, end)) = map.starts.last().zip(map.ends.last_mut())
            && *end == positions.start
        {
            *end = positions.end.min(start + LONGEST_CELL);
            positions.start = *end;
        }
        while let Some(&end) = self.map.ends.last().filter(|&end| end + LONGEST_GAP < positions.start)
            && !self.map.ends.len().is_multiple_of(GROUP_CELLS)
        {
            self.map.push(end + LONGEST_GAP..end + LONGEST_GAP);
        }
        for start in positions.clone().step_by(LONGEST_CELL as usize) {
            if self.map.ends.len().is_multiple_of(GROUP_CELLS) {
                self.end_group();
            }
            let from_here_on = u32::MAX << (self.map.ends.len() % GROUP_CELLS);
            for number in self.changed.drain(..) {
                let owner = &mut self.owners[number as usize];
                if owner.has_changed() {
                    self.members.extend((!std::mem::replace(&mut owner.is_member, true)).then_some(number));
                    owner.cells ^= from_here_on;
                }
            }
            self.map.push(start..positions.end.min(start + LONGEST_CELL));
        }
        self.changed.clear();
    }

    /// Writes the open group, if there is one.
    fn end_group(&mut self) {
        let Sweep { map, owners, members, .. } = self;
        let Some(&end) = map.ends.last() else { return };
        let first = GROUP_CELLS * map.groups.len();
        (map.ends.len()..first + GROUP_CELLS).for_each(|_| map.push(end..end));
        let mut held = Vec::from_iter(members.iter().map(|&number| (owners[number as usize].cells, number)));
        held.retain(|&(cells, _)| cells != 0);
        held.sort_unstable();
        map.groups.open(map.starts[first]);
        write_group(
            std::array::from_fn(|at| map.starts[first + at]..map.ends[first + at]),
            &held,
            &mut map.groups.bytes,
        );
        self.nanos += 50 * members.len();
        members.retain(|&number| {
            let owner = &mut owners[number as usize];
            owner.is_member = owner.holds_last_cell();
            owner.cells = if owner.is_member { u32::MAX } else { 0 };
            owner.is_member
        });
    }
}
