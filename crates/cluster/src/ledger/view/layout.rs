//! Where a team's sealed spans lie. Commits leave this as it is, and only swaps change it.

use std::{collections::BTreeMap, sync::Arc};

use tidewrack_index::directory::Directory;

use super::{Listing, Sealed, Swap};

/// A team's segments and directories, by their objects' ids. Cloning it is cheap.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Layout {
    /// The view's version at the last swap.
    pub version: u64,
    pub segments: Arc<BTreeMap<u128, Arc<Sealed>>>,
    pub directories: Arc<BTreeMap<u128, Arc<Listing>>>,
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
    }

    /// The directory that this object is a part of.
    pub fn directory_with(&self, id: u128) -> Option<&Directory> {
        let long = || self.directories.values().find(|it| it.directory.further.iter().any(|part| part.id == id));
        self.directories.get(&id).or_else(long).map(|listing| &listing.directory)
    }
}
