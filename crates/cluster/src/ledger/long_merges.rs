//! Merges of directories or of volumes that are too long for one job.
//!
//! The job that claims the inputs only makes a plan, and the view keeps that and the claim. Each [part](MergePart) is then a job of its
//! own, and a last one joins them. So a failure costs one part, and several nodes can share the work.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidewrack_index::{
    Object,
    directory::{self, Directory},
    volume,
};

use super::{Swap, View};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LongMerge {
    /// The number of the job that planned it.
    pub id: u64,
    /// Each with which of its columns had a segment at that time.
    pub inputs: Vec<(u128, Vec<bool>)>,
    pub parts: Vec<MergePart>,
    /// If its inputs are volumes, the [shelf](super::Shelved::shelf) of its output. The ledger chooses it.
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub shelf: Option<u32>,
}

/// A range of the output's keys, and what has been written of it.
#[derive(Debug, Clone, PartialEq)]
pub enum MergePart {
    Directory(directory::Part),
    Volume(volume::Part),
}

impl MergePart {
    fn objects(&self) -> Vec<Object> {
        match self {
            Self::Directory(part) => part.objects().collect(),
            Self::Volume(part) => part.objects().collect(),
        }
    }

    fn is_written(&self) -> bool {
        match self {
            Self::Directory(part) => part.is_written(),
            Self::Volume(part) => part.is_written(),
        }
    }
}

/// Earlier formats have only directories' parts, and so no tag.
#[derive(Serialize, Deserialize)]
struct IsOfVolume(#[serde(with = "tidewrack_index::stored::since_7")] bool);

impl Serialize for MergePart {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Directory(part) => (IsOfVolume(false), part).serialize(out),
            Self::Volume(part) => (IsOfVolume(true), part).serialize(out),
        }
    }
}

impl<'de> Deserialize<'de> for MergePart {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Tagged;

        impl<'de> de::Visitor<'de> for Tagged {
            type Value = MergePart;

            fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
                out.write_str("a part of a long merge")
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<MergePart, A::Error> {
                let part = match fields.next_element()? {
                    Some(IsOfVolume(true)) => fields.next_element()?.map(MergePart::Volume),
                    _ => fields.next_element()?.map(MergePart::Directory),
                };
                part.ok_or_else(|| de::Error::invalid_length(1, &self))
            }
        }

        from.deserialize_tuple(2, Tagged)
    }
}

impl LongMerge {
    /// Those of the parts that are written.
    pub fn objects(&self) -> impl Iterator<Item = Object> + '_ {
        self.parts.iter().flat_map(MergePart::objects)
    }

    /// The numbers of the other parts.
    pub fn unwritten(&self) -> impl Iterator<Item = u32> + '_ {
        (0..).zip(&self.parts).filter(|(_, part)| !part.is_written()).map(|(number, _)| number)
    }

    /// It ends when an input leaves, whether for the output or for damage, and when a part is lost.
    fn ends_with(&self, swap: &Swap) -> bool {
        let mut needed = self.inputs.iter().map(|(id, _)| *id).chain(self.objects().map(|object| object.id));
        needed.any(|id| swap.objects.contains(&id))
    }
}

impl View {
    /// The directories or volumes with these ids, each with which of its columns have a segment now.
    pub fn live_inputs(&self, ids: &[u128]) -> Option<Vec<(u128, Vec<bool>)>> {
        let of_volume = |id| self.layout.volumes.get(id).map(|shelved| &shelved.segments);
        let segments = |id| self.layout.directories.get(id).map(|listing| &listing.segments).or_else(|| of_volume(id));
        ids.iter().map(|id| Some((*id, self.layout.live(segments(id)?)))).collect()
    }

    /// The directories with these ids, each with the columns that a merge keeps, and the segments of those columns.
    pub fn columns_of(&self, inputs: &[(u128, Vec<bool>)]) -> Option<Columns<Directory>> {
        Columns::of(inputs, |id| self.layout.directories.get(id).map(|it| (&it.directory, &it.segments[..])))
    }

    /// The object with this id, if a long merge has written it.
    pub fn written_part(&self, id: u128) -> Option<Object> {
        self.merges.values().flat_map(|merge| merge.objects()).find(|object| object.id == id)
    }

    /// What the long merges that end with a swap have written, and its outputs don't take over.
    pub(super) fn left_by_merges(&self, swap: &Swap) -> Vec<u128> {
        let mut taken = Vec::from_iter(swap.new_directories.iter().flat_map(|listing| listing.directory.objects()));
        taken.extend(swap.new_volumes.iter().flat_map(|shelved| shelved.volume.objects()));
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

/// The directories or volumes that a merge reads, and the segments that its output lists.
pub struct Columns<T> {
    pub inputs: Vec<(T, Vec<bool>)>,
    pub segments: Vec<u128>,
}

impl<T: Clone> Columns<T> {
    /// `find` gives an input and its segments.
    pub(super) fn of<'a>(
        inputs: &[(u128, Vec<bool>)],
        find: impl Fn(&u128) -> Option<(&'a T, &'a [u128])>,
    ) -> Option<Self>
    where
        T: 'a,
    {
        let mut columns = Self { inputs: Vec::new(), segments: Vec::new() };
        for (id, keep) in inputs {
            let (input, segments) = find(id)?;
            columns.inputs.push((input.clone(), keep.clone()));
            columns.segments.extend(segments.iter().zip(keep).filter(|(_, keep)| **keep).map(|(id, _)| id));
        }
        Some(columns)
    }
}
