//! A team's unsealed extents. While the bucket is down they pile up by the thousand, and nearly all are closed.
//!
//! Commits change only open ones, so the closed ones are shared between views, and what is asked of them all is kept at hand.
//! They are stored as one map.

use std::{
    collections::BTreeMap,
    ops::Index,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};

use super::{Bounds, Content, Extent, VOID};

/// Sorting an extent's batches takes about as long as so many looks through them.
const SOUGHT_IN_PLACE: usize = 32;

type Stored = BTreeMap<u64, Arc<Extent>>;
type Bounded = BTreeMap<u64, (Arc<Extent>, Bounds)>;

/// By number, which is the order of opening.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Extents {
    open: Bounded,
    closed: Arc<(Bounded, OnceLock<Totals>)>,
}

#[derive(Debug, Clone, Copy)]
struct Totals {
    batches: u64,
    first_saved: u64,
}

impl Totals {
    const NONE: Self = Self { batches: 0, first_saved: u64::MAX };

    fn with(self, (extent, bounds): &(Arc<Extent>, Bounds)) -> Self {
        Self { batches: self.batches + extent.saved.len() as u64, first_saved: self.first_saved.min(bounds.saved.0) }
    }
}

impl Extents {
    pub fn len(&self) -> usize {
        self.open.len() + self.closed.0.len()
    }

    pub fn get(&self, id: &u64) -> Option<&Arc<Extent>> {
        self.open.get(id).or_else(|| self.closed.0.get(id)).map(|(extent, _)| extent)
    }

    pub fn contains_key(&self, id: &u64) -> bool {
        self.get(id).is_some()
    }

    /// Each with its [bounds](Extent::bounds), which would otherwise take a look at every batch.
    pub fn bounded(&self) -> impl Iterator<Item = (&u64, &Arc<Extent>, Bounds)> {
        let (mut open, mut closed) = (self.open.iter().peekable(), self.closed.0.iter().peekable());
        let next = move || {
            let is_first = |(id, _): &(&u64, _)| open.peek().is_none_or(|(other, _)| id < other);
            closed.next_if(is_first).or_else(|| open.next())
        };
        std::iter::from_fn(next).map(|(id, (extent, bounds))| (id, extent, *bounds))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&u64, &Arc<Extent>)> {
        self.bounded().map(|(id, extent, _)| (id, extent))
    }

    pub fn keys(&self) -> impl Iterator<Item = &u64> {
        self.iter().map(|(id, _)| id)
    }

    pub fn values(&self) -> impl Iterator<Item = &Arc<Extent>> {
        self.iter().map(|(_, extent)| extent)
    }

    pub fn open(&self) -> impl Iterator<Item = (u64, &Arc<Extent>)> {
        self.open.iter().map(|(&id, (extent, _))| (id, extent))
    }

    pub fn closed(&self) -> impl Iterator<Item = (u64, &Arc<Extent>)> {
        self.closed.0.iter().map(|(&id, (extent, _))| (id, extent))
    }

    fn totals(&self) -> Totals {
        let (closed, totals) = &*self.closed;
        self.open.values().fold(*totals.get_or_init(|| closed.values().fold(Totals::NONE, Totals::with)), Totals::with)
    }

    pub fn batches(&self) -> u64 {
        self.totals().batches
    }

    /// The least sequence number of any batch.
    pub fn first_saved(&self) -> Option<u64> {
        Some(self.totals().first_saved).filter(|&first| first != Totals::NONE.first_saved)
    }

    /// Tells whether one of the extents that `count` has a batch with a sequence number. It reads only those that may.
    ///
    /// Every voter asks this for each commit that is sent again, and a fast team has a hundred thousand unsealed batches. So
    /// the first numbers are sought in place, and the batches are sorted only for one who asks about many.
    pub fn having(&self, count: impl Fn(u64) -> bool) -> impl FnMut(u64) -> bool {
        let (first, mut sorted, mut known) = (self.totals().first_saved, BTreeMap::new(), BTreeMap::new());
        move |saved| {
            let are_many = known.len() >= SOUGHT_IN_PLACE;
            let has = |(&id, extent, _): (&u64, &Arc<Extent>, _)| {
                if !are_many {
                    return extent.saved.contains(&saved);
                }
                let sort = || {
                    let mut sequences = Vec::from_iter(extent.sequences());
                    sequences.sort();
                    sequences
                };
                sorted.entry(id).or_insert_with(sort).binary_search(&saved).is_ok()
            };
            let may_have =
                |&(&id, _, Bounds { saved: (first, last), .. }): &_| (first..=last).contains(&saved) && count(id);
            saved >= first && *known.entry(saved).or_insert_with(|| self.bounded().filter(may_have).any(has))
        }
    }

    fn closed_mut(&mut self) -> &mut Bounded {
        let (closed, totals) = Arc::make_mut(&mut self.closed);
        totals.take();
        closed
    }

    pub fn insert(&mut self, id: u64, extent: Arc<Extent>) {
        self.remove(&id);
        let (bounds, kind) = (extent.bounds(), if extent.closed { self.closed_mut() } else { &mut self.open });
        kind.insert(id, (extent, bounds));
    }

    pub fn remove(&mut self, id: &u64) {
        if self.open.remove(id).is_none() && self.closed.0.contains_key(id) {
            self.closed_mut().remove(id);
        }
    }

    /// Commits a batch of an open extent.
    pub(super) fn commit(&mut self, id: u64, batch: usize, sequence: u64, content: Content) {
        let Some((extent, bounds)) = self.open.get_mut(&id) else { return };
        let extent = Arc::make_mut(extent);
        extent.saved.resize(extent.saved.len().max(batch + 1), 0);
        extent.saved[batch] = if content.spans == 0 { VOID } else { sequence };
        extent.content.add(content);
        bounds.starts = (extent.content.first_start, extent.content.last_start);
        if content.spans > 0 {
            bounds.saved = (bounds.saved.0.min(sequence), sequence);
        }
    }
}

impl PartialEq for Extents {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Index<&u64> for Extents {
    type Output = Arc<Extent>;

    fn index(&self, id: &u64) -> &Self::Output {
        self.get(id).expect("the extent is listed")
    }
}

impl FromIterator<(u64, Arc<Extent>)> for Extents {
    fn from_iter<I: IntoIterator<Item = (u64, Arc<Extent>)>>(all: I) -> Self {
        let mut extents = Self::default();
        all.into_iter().for_each(|(id, extent)| extents.insert(id, extent));
        extents
    }
}

impl<I: IntoIterator<Item = (u64, Arc<Extent>)>> From<I> for Extents {
    fn from(all: I) -> Self {
        Self::from_iter(all)
    }
}

impl From<Extents> for Stored {
    fn from(extents: Extents) -> Self {
        extents.iter().map(|(&id, extent)| (id, extent.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::members::mix;

    fn empty(closed: bool) -> Arc<Extent> {
        let (replicas, saved, content) = (Vec::new(), Vec::new(), Content::NONE);
        Arc::new(Extent { replicas, roster: 0, opened: 0, deletions: 0, closed, saved, content, outdated: false })
    }

    #[test]
    fn what_is_kept_at_hand_equals_a_look_at_every_batch() {
        let mut extents = Extents::default();
        for step in 1..1_500 {
            let id = mix(step, 1) % 12;
            match (mix(step, 2) % 16, extents.get(&id).cloned()) {
                (_, None) => extents.insert(id, empty(false)),
                (0, _) => extents.remove(&id),
                (1, Some(extent)) => extents.insert(id, Arc::new(Extent { closed: true, ..Extent::clone(&extent) })),
                (2, _) => extents = postcard::from_bytes(&postcard::to_stdvec(&extents).unwrap()).unwrap(),
                (kind, Some(extent)) => {
                    let start = mix(step, 3) % 100;
                    let content =
                        Content { spans: kind % 4, bytes: 1, first_start: start, last_start: start, notes: 0 };
                    extents.commit(id, extent.saved.len() + kind as usize % 2, step, content);
                }
            }
            assert!(extents.keys().is_sorted_by(|a, b| a < b) && extents.keys().count() == extents.len());
            assert!(extents.bounded().all(|(_, extent, bounds)| bounds == extent.bounds()));
            assert_eq!(extents.first_saved(), extents.values().flat_map(|extent| extent.sequences()).min());
            assert_eq!(extents.batches(), extents.values().map(|extent| extent.saved.len() as u64).sum::<u64>());
            let others = extents.iter().filter(|(other, _)| **other != id);
            let others = BTreeSet::from_iter(others.flat_map(|(_, extent)| extent.sequences()));
            let mut has = extents.having(|other| other != id);
            assert!((step.saturating_sub(100)..=step).all(|saved| has(saved) == others.contains(&saved)));
        }
    }

    #[test]
    fn a_commit_copies_no_closed_extent() {
        let mut extents = Extents::from_iter((0..100).map(|id| (id, empty(id < 99))));
        let earlier = extents.clone();
        extents.commit(99, 0, 1, Content { spans: 1, ..Content::NONE });
        extents.insert(100, empty(false));
        assert!(Arc::ptr_eq(&extents.closed, &earlier.closed));
        assert_eq!((earlier.first_saved(), extents.first_saved()), (None, Some(1)));
    }
}
