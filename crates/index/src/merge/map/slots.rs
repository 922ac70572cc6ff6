//! Makes a [map of slots](crate::segment::slots::map).

use std::ops::Range;

use foldhash::HashMap;

use super::Map;
use crate::Result;
use crate::budget::{Pace, heap, sort};
use crate::codec::corrupt;
use crate::segment::slots::map::{CLASS_FIELDS, CellWriter, Class};
use crate::segment::{Entry, HolderWriter};
use crate::threshold::Threshold;

/// The footer has the classes. Once they are so many, owners are listed for each field of a new one.
const MOST_CLASSES: Threshold = Threshold::new(4 << 10, 0);

#[derive(Default)]
struct Sweep {
    map: Map,
    writer: CellWriter,
    classes: HashMap<Class, u32>,
    /// The runs of owners that hold the present position, each as its field, its start, its end, and the position that it holds until.
    open: Vec<[u32; 4]>,
    /// Those of the cell that is being made, and of the one before it, which may yet grow.
    runs: Vec<[u32; 3]>,
    last: (Range<u32>, Vec<[u32; 3]>),
    owners: Vec<u32>,
}

/// `slots` has that of each row.
pub(super) async fn sweep(holders: &HolderWriter, slots: &[u32], positions: u32, room: usize) -> Result<Option<Map>> {
    let (mut sweep, mut entries, mut pace) = (Sweep::default(), holders.entries().peekable(), Pace::default());
    let mut position = 0;
    loop {
        let next_end = sweep.open.iter().map(|run| run[3]).min();
        let Some(next) = entries.peek().map(|entry| entry.start).into_iter().chain(next_end).min() else { break };
        if next > positions {
            return Err(corrupt("a run is outside the text"));
        }
        if next_end.is_some() {
            pace.spent(100 + 40 * sweep.open.len()).await;
            sweep.cover(position..next).await;
        }
        position = next;
        sweep.open.retain(|run| run[3] > position);
        while sweep.memory() <= room
            && let Some(entry) = entries.next_if(|entry| entry.start == position)
        {
            sweep.add(&entry, slots).await;
            pace.spent(50 + 30 * sweep.owners.len()).await;
        }
        if sweep.memory() > room {
            return Ok(None);
        }
    }
    sweep.write_last();
    Ok(Some(sweep.map))
}

impl Sweep {
    fn memory(&self) -> usize {
        self.map.memory() + heap(&self.open) + 2 * size_of::<[u32; 3]>() * self.open.capacity()
    }

    async fn add(&mut self, entry: &Entry<'_>, slots: &[u32]) {
        self.owners.clear();
        self.owners.extend(entry.owners().map(|owner| slots.get(owner as usize).map_or(owner, |&slot| slot)));
        sort(&mut self.owners).await;
        let (field, until) = (entry.run().field, entry.end());
        let runs = self.owners.chunk_by(|&a, &b| a + 1 == b);
        self.open.extend(runs.map(|run| [field, run[0], run[run.len() - 1] + 1, until]));
    }

    /// Adds positions that the open runs hold.
    async fn cover(&mut self, positions: Range<u32>) {
        let Sweep { map, classes, open, runs, .. } = self;
        sort(open).await;
        runs.clear();
        for &[field, start, end, _] in open.iter() {
            match runs.last_mut() {
                Some([_, last_end, last_field]) if *last_field == field && *last_end >= start => {
                    *last_end = end.max(*last_end)
                }
                _ => runs.push([start, end, field]),
            }
        }

        // Fields that have just the same run make a class.
        sort(runs).await;
        let (mut read, mut written) = (0, 0);
        while let Some(&[start, end, field]) = runs.get(read) {
            let mut count = runs[read..].iter().take(CLASS_FIELDS).take_while(|run| run[..2] == [start, end]).count();
            let fields: Class = std::array::from_fn(|at| runs[read + at.min(count - 1)][2]);
            if count > 1 && classes.len() < MOST_CLASSES.get() {
                classes.entry(fields).or_insert_with(|| {
                    map.classes.push(fields);
                    2 * map.classes.len() as u32 - 1
                });
            }
            let class = (count > 1).then(|| classes.get(&fields)).flatten();
            count = if class.is_some() { count } else { 1 };
            runs[written] = [class.map_or(2 * field, |&class| class), start, end];
            (read, written) = (read + count, written + 1);
        }
        runs.truncate(written);
        sort(runs).await;

        if self.last.0.end == positions.start && self.last.1 == self.runs {
            self.last.0.end = positions.end;
        } else {
            self.write_last();
            self.last.0 = positions;
            std::mem::swap(&mut self.last.1, &mut self.runs);
        }
    }

    fn write_last(&mut self) {
        if let (cell, runs @ [_, ..]) = (&self.last.0, &self.last.1[..]) {
            self.writer.push(cell.clone(), runs, &mut self.map.groups);
            self.map.push(cell.clone());
        }
    }
}
