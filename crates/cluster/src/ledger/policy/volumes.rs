//! Which segments get a column, and which columns are merged into a volume.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tidewrack_index::{Segment, volume::Volume};

use super::Caps;
use crate::{
    Shelving,
    ledger::{Inputs, Shelved, View},
};

/// A volume is wider than the narrowest only once its team has so many. Its searcher holds all its segments' tables, so a few
/// wide ones would fill the nodes unevenly.
const VOLUMES_PER_TEAM: usize = 32;
/// More of one team's would keep its new data from being merged.
const COLUMNS_AT_ONCE: usize = 4;
/// A volume is not worth copying if all of it expires within this part of its team's retention.
const SOON: u32 = 4;

impl Shelving {
    /// How many columns go into a volume of a team with so many full segments.
    pub fn width(&self, full: usize) -> usize {
        (full / VOLUMES_PER_TEAM).min(self.widest).max(self.narrowest)
    }
}

impl Caps {
    /// Whether a segment will stay as it is, and could have a column.
    fn is_full(&self, segment: &Segment) -> bool {
        Volume::suits(segment) && self.is_final(segment)
    }
}

/// The jobs that are due. Segments that are `busy` or `resting` get no column for now.
pub fn volume_jobs(view: &View, caps: &Caps, [busy, resting]: [&BTreeSet<u128>; 2]) -> Vec<Inputs> {
    let mut full = Vec::from_iter(view.layout.segments.values().filter(|sealed| caps.is_full(&sealed.segment)));
    let (width, mut due) = (caps.shelving.width(full.len()), Vec::new());
    let running = view.jobs.values().filter(|job| matches!(job.inputs, Inputs::Column(_))).count();
    if full.len() >= caps.shelving.least_segments {
        let shelved = BTreeSet::from_iter(view.layout.shelved());
        full.retain(|sealed| {
            let id = sealed.id();
            let is_leaving = || busy.contains(&id) || sealed.segment.dead.has_deleted() || view.hides(id);
            let is_begun = || Inputs::Column(id).ids().iter().any(|id| busy.contains(id));
            let fits = Volume::column_memory(&sealed.segment) <= caps.memory;
            fits && !shelved.contains(&id) && !sealed.damaged && !resting.contains(&id) && !is_leaving() && !is_begun()
        });
        full.sort_by_key(|sealed| Reverse(sealed.segment.last_start));
        // Without a model, each job would choose other heavy words.
        let room = if view.layout.model().is_some() { COLUMNS_AT_ONCE } else { 1 }.saturating_sub(running);
        due.extend(full.iter().take(room).map(|sealed| Inputs::Column(sealed.id())));
    }
    let is_settled = running == 0 && due.is_empty();
    due.splice(..0, merges(view, (width, caps.shelving.widest), busy, is_settled));
    due
}

/// Merges the single columns and the volumes that have lost half of theirs, oldest first. Once no column is to come (`is_settled`),
/// those with former heavy words can't get any more company.
fn merges(view: &View, (width, widest): (usize, usize), busy: &BTreeSet<u128>, is_settled: bool) -> Vec<Inputs> {
    let (mut due, mut pools) = (Vec::new(), BTreeMap::<u64, Vec<_>>::new());
    let soon = view.settings.retention.map(|all| view.settings.retain_from + (all / SOON).as_nanos() as u64);
    for shelved in view.layout.volumes.values().filter(|shelved| !busy.contains(&shelved.id())) {
        let live = || shelved.segments.iter().filter_map(|id| Some(view.layout.segments.get(id)?.segment.last_start));
        match (live().count(), live().max()) {
            (_, None) => due.push(Inputs::Volumes(vec![shelved.id()])),
            (count, Some(last)) if is_loose(shelved, count) && soon.is_none_or(|soon| last >= soon) => {
                pools.entry(shelved.volume.vocabulary).or_default().push((last, shelved.id(), count));
            }
            _ => {}
        }
    }
    let current = view.layout.model().map(|model| model.vocabulary);
    for (vocabulary, mut pool) in pools {
        pool.sort_unstable();
        let (mut inputs, mut columns) = (Vec::new(), 0);
        for (_, id, count) in pool {
            if columns + count <= widest {
                inputs.push(id);
                columns += count;
            }
            if columns >= width && inputs.len() > 1 {
                due.push(Inputs::Volumes(std::mem::take(&mut inputs)));
                columns = 0;
            }
        }
        if inputs.len() > 1 && is_settled && current.is_some_and(|current| current != vocabulary) {
            due.push(Inputs::Volumes(inputs));
        }
    }
    due
}

fn is_loose(shelved: &Shelved, live: usize) -> bool {
    shelved.shelf.is_none() || 2 * live <= shelved.segments.len()
}
