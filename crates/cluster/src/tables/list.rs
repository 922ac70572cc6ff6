//! What each node should hold for a team. That follows from the team's objects and the lasting members, and from nothing else.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tidewrack_index::{Essentials, Object, directory::Directory, volume::Volume};
use tidewrack_mesh::Addr;

use crate::{
    ledger::TeamId,
    members::Placement,
    views::{Catalog, Searchers},
};

/// A coordinator keeps the view of a team with so many segments, since fetching that would delay a burst's first searches.
const LARGE_VIEW: usize = 16;

/// The parts of one object that are worth holding.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    Segment(Essentials),
    /// A directory that the node keeps, and the end of its words.
    Kept(Object, u64),
    /// The [tables](Directory::tables) of a directory without a keeper, for a coordinator.
    Guides(Object, Vec<Range<u64>>),
    /// A volume's index, and where its opening starts. Format 7.
    Volume(Object, u64),
}

impl Wanted {
    pub fn kept(directory: &Directory) -> Self {
        Self::Kept(directory.object, directory.words_end())
    }

    pub fn volume(volume: &Volume) -> Self {
        Self::Volume(volume.index, volume.opening().start)
    }

    pub fn object(&self) -> Object {
        match self {
            Self::Segment(essentials) => essentials.object,
            Self::Kept(object, _) | Self::Guides(object, _) | Self::Volume(object, _) => *object,
        }
    }
}

/// How an entry stands while its team's searchers change.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Tenure {
    Staying,
    /// Searches don't come for it yet.
    Coming,
    /// Searches come for it until the next owner has it. It is kept, but no longer fetched.
    Going,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub wanted: Wanted,
    /// The last start of the spans that it is about.
    pub newest: u64,
    pub tenure: Tenure,
}

/// One node's entries for one team.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct List {
    pub entries: Vec<Entry>,
    /// Whether it keeps the team's view too.
    pub has_view: bool,
}

/// The nodes that share a team's tables.
#[derive(PartialEq)]
pub struct Holders {
    /// The present searchers and the next. They are the same unless the home has just changed.
    searchers: [Vec<Addr>; 2],
    /// Those of them that have been down for long.
    gone: Vec<Addr>,
}

impl Holders {
    pub fn of(placement: &Placement, team: TeamId, is_gone: impl Fn(&Addr) -> bool) -> Self {
        let present = placement.searchers(team);
        let searchers = [present.clone(), placement.next_searchers(team).unwrap_or(present)];
        Self { gone: searchers.iter().flatten().filter(|node| is_gone(node)).cloned().collect(), searchers }
    }

    /// This ranks the searchers for every segment, so it is work for the pool.
    pub fn lists(&self, placement: &Placement, catalog: &Catalog) -> BTreeMap<Addr, List> {
        let mut lists = BTreeMap::<Addr, List>::new();
        let mut add = |[present, next]: [&[&Addr]; 2], wanted: Wanted, newest| {
            let stays = |node| if next.contains(node) { Tenure::Staying } else { Tenure::Going };
            let coming = next.iter().filter(|node| !present.contains(node)).map(|node| (node, Tenure::Coming));
            for (&node, tenure) in present.iter().map(|node| (node, stays(node))).chain(coming) {
                lists.entry(node.clone()).or_default().entries.push(Entry { wanted: wanted.clone(), newest, tenure });
            }
        };
        let share = |nodes: &[Addr]| catalog.shared_by(placement, nodes).only(|node| !self.gone.contains(node));
        let [present, next] = &self.searchers;
        let (present, next): (Searchers, _) = (share(present), (present != next).then(|| share(next)));
        let mut add_owned = |placed, wanted, newest| {
            let (owners, heirs) = (present.owners(placed), next.as_ref().map(|next| next.owners(placed)));
            add([&owners, heirs.as_ref().unwrap_or(&owners)], wanted, newest);
        };
        let (mut newest, mut volumes) = (vec![0; catalog.listings.len()], BTreeSet::new());
        for (at, outline) in catalog.segments.outlines().iter().enumerate() {
            let sealed = &catalog.segments[at];
            let (segment, placed) = (&sealed.segment, catalog.placed(at as u32));
            if !sealed.damaged {
                add_owned(placed, Wanted::Segment(segment.essentials()), segment.last_start);
            }
            if let Some((volume, _)) = outline.volume.filter(|&(volume, _)| volumes.insert(volume)) {
                add_owned(
                    placed.volume(),
                    Wanted::volume(&catalog.volumes[volume as usize].volume),
                    segment.last_start,
                );
            }
            if let Some((directory, _)) = outline.column {
                newest[directory as usize] = segment.last_start.max(newest[directory as usize]);
            }
        }
        let coordinators = self.searchers.each_ref().map(|nodes| Vec::from_iter(Placement::coordinators_among(nodes)));
        for (listing, newest) in catalog.listings.iter().zip(newest) {
            match &listing.keeper {
                Some(keeper) => add([&[keeper]; 2], Wanted::kept(&listing.directory), newest),
                None => guides(&listing.directory).for_each(|it| add([&coordinators[0], &coordinators[1]], it, newest)),
            }
        }
        for &node in coordinators.iter().flatten().filter(|_| catalog.segments.len() >= LARGE_VIEW) {
            lists.entry(node.clone()).or_default().has_view = true;
        }
        lists
    }
}

fn guides(directory: &Directory) -> impl Iterator<Item = Wanted> {
    let mut objects = BTreeMap::new();
    for (object, range) in directory.tables().filter(|(_, range)| !range.is_empty()) {
        objects.entry(object.id).or_insert((object, Vec::new())).1.push(range);
    }
    objects.into_values().map(|(object, ranges)| Wanted::Guides(object, ranges))
}
