//! Merges of directories that are too long for one job.
//!
//! The job that claims the inputs only makes a plan, and the view keeps that and the claim. Each [`Part`] is then a job of its
//! own, and a last one joins them. So a failure costs one part, and several nodes can share the work.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewrack_index::{
    Object,
    directory::{Directory, Part},
};

use super::{Swap, View};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LongMerge {
    /// The number of the job that planned it.
    pub id: u64,
    /// The directories, each with which of its columns had a segment at that time.
    pub inputs: Vec<(u128, Vec<bool>)>,
    pub parts: Vec<Part>,
}

impl LongMerge {
    /// Those of the parts that are written.
    pub fn objects(&self) -> impl Iterator<Item = Object> + '_ {
        self.parts.iter().flat_map(Part::objects)
    }

    /// The numbers of the other parts.
    pub fn unwritten(&self) -> impl Iterator<Item = u32> + '_ {
        (0..).zip(&self.parts).filter(|(_, part)| !part.is_written()).map(|(number, _)| number)
    }

    /// It ends when an input leaves, whether for the joined directory or for damage, and when a part is lost.
    fn ends_with(&self, swap: &Swap) -> bool {
        let mut needed = self.inputs.iter().map(|(id, _)| *id).chain(self.objects().map(|object| object.id));
        needed.any(|id| swap.objects.contains(&id))
    }
}

impl View {
    /// The directories with these ids, each with the columns that a merge keeps, and the segments of those columns.
    pub fn columns_of(&self, inputs: &[(u128, Vec<bool>)]) -> Option<Columns> {
        let mut columns = Columns::default();
        for (id, keep) in inputs {
            let listing = self.layout.directories.get(id)?;
            columns.inputs.push((listing.directory.clone(), keep.clone()));
            columns.segments.extend(listing.segments.iter().zip(keep).filter(|(_, keep)| **keep).map(|(id, _)| id));
        }
        Some(columns)
    }

    /// The object with this id, if a long merge has written it.
    pub fn written_part(&self, id: u128) -> Option<Object> {
        self.merges.values().flat_map(|merge| merge.objects()).find(|object| object.id == id)
    }

    /// What the long merges that end with a swap have written, and its directories don't take over.
    pub(super) fn left_by_merges(&self, swap: &Swap) -> Vec<u128> {
        let taken = Vec::from_iter(swap.new_directories.iter().flat_map(|listing| listing.directory.objects()));
        let written = self.merges.values().filter(|merge| merge.ends_with(swap)).flat_map(|merge| merge.objects());
        written.filter(|object| !taken.contains(object)).map(|object| object.id).collect()
    }

    pub(super) fn swap_merges(&mut self, swap: &Swap) {
        if let Some((merge, number, written)) = &swap.new_part
            && let Some(merge) = Arc::make_mut(&mut self.merges).get_mut(merge)
        {
            Arc::make_mut(merge).parts[*number as usize] = written.clone();
        }
        if swap.new_merge.is_some() || self.merges.values().any(|merge| merge.ends_with(swap)) {
            let merges = Arc::make_mut(&mut self.merges);
            merges.extend(swap.new_merge.iter().map(|merge| (merge.id, merge.clone())));
            merges.retain(|_, merge| !merge.ends_with(swap));
        }
    }
}

/// What a merge of directories reads, and the segments that its output lists.
#[derive(Default)]
pub struct Columns {
    pub inputs: Vec<(Directory, Vec<bool>)>,
    pub segments: Vec<u128>,
}
