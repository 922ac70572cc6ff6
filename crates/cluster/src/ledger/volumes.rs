//! The volumes that a view lists. Each is a copy of its segments' short lists, so it can be dropped at any time. See `journal/shelves.md`.

#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_index::volume::Volume;

use super::{Columns, Layout, View, object_id, object_maker};

/// A volume, and the segment behind each column. No segment is in two. A column outlives its segment, but can then no longer be read.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Shelved {
    /// Where it is stored.
    pub volume: Volume,
    /// The ids of its segments.
    pub segments: Vec<u128>,
    /// Chooses the searcher of all its segments. A team's are numbered from 0, and a number that is free is taken again. A single
    /// column has none, and goes with its segment.
    pub shelf: Option<u32>,
}

impl Shelved {
    /// The id of its index, which names it.
    pub fn id(&self) -> u128 {
        self.volume.index.id
    }
}

impl Layout {
    /// The volume that this object is a part of.
    pub fn volume_with(&self, id: u128) -> Option<&Shelved> {
        // An index is written after its parts, and mostly soon after.
        let (team, job) = object_maker(id);
        let mut later = self.volumes.range(object_id(team, job, 0)..).map(|(_, shelved)| &**shelved);
        later.find(|shelved| shelved.volume.objects().any(|object| object.id == id))
    }

    /// The segments that have a column.
    pub fn shelved(&self) -> impl Iterator<Item = u128> + '_ {
        let all = self.volumes.values().flat_map(|shelved| &shelved.segments);
        all.copied().filter(|id| self.segments.contains_key(id))
    }

    /// The one whose heavy words the next column takes. It has none if the newest column did not fit its own.
    pub fn model(&self) -> Option<&Volume> {
        let newest = || self.volumes.values().rev();
        let model = newest().find(|shelved| shelved.shelf.is_none()).or_else(|| newest().next())?;
        Some(&model.volume).filter(|volume| !volume.is_misfit)
    }
}

impl View {
    /// The volumes with these ids, each with the columns that a merge keeps, and the segments of those columns.
    pub fn volumes_of(&self, inputs: &[(u128, Vec<bool>)]) -> Option<Columns<Volume>> {
        Columns::of(inputs, |id| self.layout.volumes.get(id).map(|it| (&it.volume, &it.segments[..])))
    }

    /// The first shelf that is free once these volumes have left.
    pub(super) fn free_shelf(&self, leaving: &[u128]) -> u32 {
        let staying = self.layout.volumes.values().filter(|shelved| !leaving.contains(&shelved.id()));
        let promised = self.merges.values().filter_map(|merge| merge.shelf);
        let taken = BTreeSet::from_iter(staying.filter_map(|shelved| shelved.shelf).chain(promised));
        (0..).zip(&taken).find(|(shelf, taken)| shelf != *taken).map_or(taken.len() as u32, |(shelf, _)| shelf)
    }

    /// Readies a copy for a backup. Volumes are a third of a large team's bytes, and the nodes make them again.
    pub fn leave_out_volumes(&mut self) {
        self.layout.volumes = Arc::default();
        Arc::make_mut(&mut self.merges).retain(|_, merge| merge.shelf.is_none());
    }
}
