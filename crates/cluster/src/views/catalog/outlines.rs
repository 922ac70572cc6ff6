//! What planning needs to know of each of a team's segments, side by side and in order of time.
//!
//! A large team has thousands, whose records lie all over the heap, and a new layout several times a second. So neither a search
//! nor a new layout touches a record that it has no other use for.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    ops::{Index, RangeInclusive},
    sync::Arc,
};

use tidewrack_index::Object;

use crate::ledger::{Bounds, Listing, Sealed, Shelved, View};

/// One segment.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Outline {
    pub object: Object,
    pub bounds: Bounds,
    pub has_notes: bool,
    pub bulk_length: u64,
    pub spans: u32,
    pub text_bytes: u64,
    /// The directory that lists it, counted in the view's order, and its column there.
    pub column: Column,
    /// The same for its volume.
    pub volume: Column,
}

impl Outline {
    fn of(sealed: &Sealed) -> Self {
        let (segment, bounds) = (&sealed.segment, sealed.bounds());
        Self {
            object: segment.object,
            bounds,
            has_notes: segment.has_notes(),
            bulk_length: segment.bulk_length(),
            spans: segment.spans,
            text_bytes: segment.text_bytes,
            column: None,
            volume: None,
        }
    }

    fn rank(&self) -> (Reverse<u64>, u128) {
        (Reverse(self.bounds.starts.1), self.object.id)
    }
}

/// A view's segments by last start, newest first. Indexing gives their records.
#[derive(Default)]
pub struct Outlines {
    outlines: Vec<Outline>,
    records: Arc<BTreeMap<u128, Arc<Sealed>>>,
    listings: Arc<BTreeMap<u128, Arc<Listing>>>,
    volumes: Arc<BTreeMap<u128, Arc<Shelved>>>,
}

impl Outlines {
    /// Those of any other view. It is the quicker, the more records the two share.
    pub fn updated(&self, view: &View) -> Self {
        let (gone, new) = difference(&self.records, &view.layout.segments);
        let (listings, volumes) = (view.layout.directories.clone(), view.layout.volumes.clone());
        let (in_directory, in_volume) = (renumbering(&self.listings, &listings), renumbering(&self.volumes, &volumes));
        let mut new = Vec::from_iter(new.into_iter().map(Outline::of));
        new.sort_unstable_by_key(Outline::rank);
        let (mut new, mut outlines) = (new.into_iter().peekable(), Vec::with_capacity(view.layout.segments.len()));
        for old in self.outlines.iter().filter(|old| gone.binary_search(&old.object.id).is_err()) {
            outlines.extend(std::iter::from_fn(|| new.next_if(|new| new.rank() < old.rank())));
            outlines.push(Outline { column: in_directory(old.column), volume: in_volume(old.volume), ..*old });
        }
        outlines.extend(new);
        find_columns(outlines.iter_mut().map(|it| (it.object.id, &mut it.column)), &listings, |it| &it.segments);
        find_columns(outlines.iter_mut().map(|it| (it.object.id, &mut it.volume)), &volumes, |it| &it.segments);
        Self { outlines, records: view.layout.segments.clone(), listings, volumes }
    }

    pub fn len(&self) -> usize {
        self.outlines.len()
    }

    pub fn outlines(&self) -> &[Outline] {
        &self.outlines
    }

    /// The number of the segment with this id.
    pub fn find(&self, id: u128) -> Option<u32> {
        let rank = (Reverse(self.records.get(&id)?.segment.last_start), id);
        Some(self.outlines.binary_search_by_key(&rank, Outline::rank).ok()? as u32)
    }

    /// Those that may have a span that starts within these times, with their numbers.
    pub fn within(&self, times: RangeInclusive<u64>) -> impl Iterator<Item = (u32, &Outline)> {
        let recent = &self.outlines[..self.outlines.partition_point(|it| it.bounds.starts.1 >= *times.start())];
        (0..).zip(recent).filter(move |&(at, outline)| {
            // Only its record knows of the gaps between its first and its last start.
            let (first, last) = outline.bounds.starts;
            first <= last.min(*times.end())
                && (times.contains(&first)
                    || times.contains(&last)
                    || self[at as usize].segment.may_start_within(&times))
        })
    }
}

impl Index<usize> for Outlines {
    type Output = Arc<Sealed>;

    fn index(&self, at: usize) -> &Arc<Sealed> {
        &self.records[&self.outlines[at].object.id]
    }
}

/// The number of a directory or a volume, and of a column there.
type Column = Option<(u32, u32)>;

/// Carries columns over to a later view, where that has the same record.
fn renumbering<T>(old: &BTreeMap<u128, Arc<T>>, new: &BTreeMap<u128, Arc<T>>) -> impl Fn(Column) -> Column + use<T> {
    let new = Vec::from_iter(new);
    let numbers = Vec::from_iter(old.iter().map(|(id, record)| {
        let at = new.binary_search_by_key(&id, |&(id, _)| id).ok()?;
        Arc::ptr_eq(new[at].1, record).then_some(at as u32)
    }));
    move |column| column.and_then(|(whole, column)| Some((numbers[whole as usize]?, column)))
}

/// Fills in the columns that are not known.
fn find_columns<'a, T>(
    columns: impl Iterator<Item = (u128, &'a mut Column)>,
    wholes: &BTreeMap<u128, Arc<T>>,
    segments: fn(&T) -> &Vec<u128>,
) {
    let mut unknown = BTreeMap::from_iter(columns.filter(|(_, column)| column.is_none() && !wholes.is_empty()));
    // New segments are in new ones, which come last.
    for (at, whole) in wholes.values().enumerate().rev() {
        let ids = if unknown.is_empty() { &[][..] } else { segments(whole) };
        for (id, column) in ids.iter().zip(0..) {
            unknown.remove(id).into_iter().for_each(|known| *known = Some((at as u32, column)));
        }
    }
}

/// The ids of the old records that are gone or replaced, in order, and the new records. Only their addresses are compared.
fn difference<'a>(
    old: &BTreeMap<u128, Arc<Sealed>>,
    new: &'a BTreeMap<u128, Arc<Sealed>>,
) -> (Vec<u128>, Vec<&'a Sealed>) {
    let (mut gone, mut added, mut old) = (Vec::new(), Vec::new(), old.iter().peekable());
    for (id, record) in new {
        let mut is_shared = false;
        while let Some((&old_id, old_record)) = old.next_if(|&(old_id, _)| old_id <= id) {
            is_shared = Arc::ptr_eq(old_record, record);
            gone.extend((!is_shared).then_some(old_id));
        }
        added.extend((!is_shared).then_some(&**record));
    }
    gone.extend(old.map(|(&id, _)| id));
    (gone, added)
}

#[cfg(test)]
mod tests {
    use tidewrack_index::{Segment, volume::Volume};

    use super::*;
    use crate::{
        ledger::{Change, Swap, scale::some_directory},
        members::mix,
    };

    #[tokio::test]
    async fn outlines_that_follow_a_view_through_swaps_say_what_its_records_do() {
        let (mut view, mut outlines, filter) = (View::default(), Outlines::default(), some_directory().await);
        for step in 1..1_500 {
            let draw = |at: u64, below: usize| mix(step, at) % below.max(1) as u64;
            let sealed = |id| {
                let mut segment = Segment::placeholder(Object { id, len: step });
                (segment.first_start, segment.last_start) = (draw(1, 30), draw(1, 30) + draw(2, 9));
                Arc::new(Sealed { segment, marked_through: 0, purged_through: 0, damaged: false })
            };
            let listing = |segments| {
                let mut directory = filter.clone();
                directory.object.id = mix(step, 3).into();
                Arc::new(Listing::new(directory, segments, None))
            };
            let (new, mut swap) = (u128::from(mix(step, 4)), Swap::default());
            let old = view.layout.segments.keys().copied().nth(draw(5, view.layout.segments.len()) as usize);
            let merged = view.layout.directories.iter().skip(draw(6, view.layout.directories.len()) as usize).take(2);
            match draw(7, 8) {
                0..3 => (swap.new_segments, swap.new_directories) = (vec![sealed(new)], vec![listing(vec![new])]),
                3 => swap.objects.extend(old),
                4 => swap.new_segments.extend(old.map(sealed)),
                kind => {
                    swap.objects.extend(merged.clone().map(|(&id, _)| id));
                    let all = merged.flat_map(|(_, listing)| listing.segments.clone()).collect();
                    swap.new_directories.extend((kind > 5).then(|| listing(all)));
                }
            }
            // Every other directory has a volume of its segments, in the opposite order.
            for listing in swap.new_directories.iter().filter(|_| step % 2 == 0) {
                let volume = Volume::placeholder(listing.directory.object, Vec::new(), listing.segments.len(), 0);
                let segments = listing.segments.iter().rev().copied().collect();
                swap.new_volumes.push(Arc::new(Shelved { volume, segments, shelf: None }));
            }
            view.apply(&Change::Swap(swap.into()));
            if draw(8, 3) > 0 {
                continue;
            }
            outlines = outlines.updated(&view);
            let mut expected = Vec::from_iter(view.layout.segments.values().map(|sealed| {
                let find =
                    |(ids, at): (&Vec<u128>, u32)| Some((at, ids.iter().position(|&id| id == sealed.id())? as u32));
                let column = view.layout.directories.values().map(|it| &it.segments).zip(0..).find_map(find);
                let volume = view.layout.volumes.values().map(|it| &it.segments).zip(0..).find_map(find);
                Outline { column, volume, ..Outline::of(sealed) }
            }));
            expected.sort_by_key(|outline| Reverse(outline.bounds.starts.1));
            assert_eq!(outlines.outlines(), expected);
            assert!(expected.iter().zip(0..).all(|(outline, at)| outlines.find(outline.object.id) == Some(at)));
            let times = draw(9, 40)..=draw(10, 40);
            let within = (0..outlines.len()).filter(|&at| outlines[at].segment.may_start_within(&times));
            assert!(outlines.within(times.clone()).map(|(at, _)| at as usize).eq(within));
        }
    }
}
