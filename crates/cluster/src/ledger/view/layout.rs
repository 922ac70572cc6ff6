//! Where a team's sealed spans lie. Commits leave this as it is, and only swaps change it.

use std::{collections::BTreeMap, sync::Arc};

use tidewrack_index::{Object, directory::Directory};

use super::{Listing, Sealed, Shelved, Swap};

/// A leader's loop looks at about so many segments of one team in a round, and at all of them within so many rounds.
const WALKED: (usize, usize) = (8_192, 10);

/// A team's segments, directories and volumes, by their objects' ids. Cloning it is cheap.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Layout {
    /// The view's version at the last swap.
    pub version: u64,
    pub segments: Arc<BTreeMap<u128, Arc<Sealed>>>,
    pub directories: Arc<BTreeMap<u128, Arc<Listing>>>,
    pub volumes: Arc<BTreeMap<u128, Arc<Shelved>>>,
}

impl Layout {
    pub(super) fn swap(&mut self, version: u64, swap: &Swap) {
        self.version = version;
        let (segments, directories) = (Arc::make_mut(&mut self.segments), Arc::make_mut(&mut self.directories));
        for id in &swap.objects {
            segments.remove(id);
            directories.remove(id);
        }
        segments.extend(swap.new_segments.iter().map(|sealed| (sealed.id(), sealed.clone())));
        directories.extend(swap.new_directories.iter().map(|listing| (listing.directory.object.id, listing.clone())));
        if !swap.new_volumes.is_empty() || swap.objects.iter().any(|id| self.volumes.contains_key(id)) {
            let volumes = Arc::make_mut(&mut self.volumes);
            swap.objects.iter().for_each(|id| drop(volumes.remove(id)));
            volumes.extend(swap.new_volumes.iter().map(|shelved| (shelved.id(), shelved.clone())));
        }
    }

    /// A loop that walks over all segments does so only once in so many rounds. So it costs no more for a month than for three days.
    pub fn rounds_per_walk(&self) -> u64 {
        (self.segments.len() / WALKED.0).clamp(1, WALKED.1) as u64
    }

    /// Which columns of a directory or a volume still have their segments.
    pub fn live(&self, segments: &[u128]) -> Vec<bool> {
        segments.iter().map(|id| self.segments.contains_key(id)).collect()
    }

    /// All objects of the directory or the volume that this one is a part of. The first one's id names that.
    pub fn objects_with(&self, id: u128) -> impl Iterator<Item = Object> + '_ {
        let directory = self.directory_with(id);
        let volume = directory.is_none().then(|| self.volume_with(id)).flatten();
        directory.into_iter().flat_map(Directory::objects).chain(volume.into_iter().flat_map(|it| it.volume.objects()))
    }

    /// The directory that this object is a part of.
    pub fn directory_with(&self, id: u128) -> Option<&Directory> {
        let long = || self.directories.values().find(|it| it.directory.further.iter().any(|part| part.id == id));
        self.directories.get(&id).or_else(long).map(|listing| &listing.directory)
    }
}
