//! A team's latest changes, which bring a node's older copy of its view up to date without sending the whole.
//!
//! Settings change as often as each tick, and only their newest value matters. So the history notes when they last
//! changed, and keeps no copy. Keys may be many, so they change one at a time, and are sent whole only if that can't be helped.
//!
//! A busy team's changes are kept for seconds, and a burst mostly finds older copies than that. So the ids of the segments,
//! directories and volumes that were swapped are kept for far longer, and such a copy is sent only those records, and not a megabyte of others.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{Change, Keys, Settings, View};

/// The most changes that are ever kept. Then what a tick leaves a quiet team: at least, and at most.
const CHANGES_KEPT: (usize, usize, usize) = (8_192, 16, 128);
/// A change with more marks than this is not kept once the team is idle, or not at all.
const MARKS_KEPT: (usize, usize) = (1_000, 100_000);

/// In segments, or what takes as long to encode.
const LONG_UPDATE: usize = 256;

/// What leads from an older view to the newest.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Update {
    /// The newest view, but for what the older one has already.
    Rest {
        view: View,
        /// If so, it comes without keys.
        has_same_keys: bool,
        /// If there are these, it comes without any other segments, directories and volumes, which are all the same.
        swapped: Option<BTreeSet<u128>>,
    },
    Changes {
        /// Each with the version that it was made to.
        changes: Vec<(u64, Arc<Change>)>,
        /// Without their keys, and only if the rest has changed.
        settings: Option<Arc<Settings>>,
        version: u64,
    },
}

impl Update {
    /// Whether it may take a millisecond to encode.
    pub fn is_long(&self) -> bool {
        match self {
            Self::Rest { view: View { layout, fresh, .. }, .. } => {
                layout.segments.len() + fresh.marks.len() / 4 + fresh.extents.batches() as usize / 64 > LONG_UPDATE
            }
            Self::Changes { changes, .. } => {
                changes.iter().map(|(_, it)| 1 + it.marks()).sum::<usize>() / 4 > LONG_UPDATE
            }
        }
    }

    pub fn apply_to(self, view: &mut Arc<View>) {
        match self {
            Self::Rest { view: mut newest, has_same_keys, swapped } => {
                if has_same_keys {
                    newest.settings = with_keys(&newest.settings, view.settings.keys.clone());
                }
                if let Some(swapped) = swapped {
                    newest.layout.segments = replacing(&view.layout.segments, &swapped, &newest.layout.segments);
                    newest.layout.directories =
                        replacing(&view.layout.directories, &swapped, &newest.layout.directories);
                    newest.layout.volumes = replacing(&view.layout.volumes, &swapped, &newest.layout.volumes);
                }
                *view = Arc::new(newest);
            }
            Self::Changes { version, .. } if version == view.version => {}
            Self::Changes { changes, settings, version } => {
                let view = Arc::make_mut(view);
                for (made_to, change) in changes {
                    view.version = made_to;
                    view.apply(&change);
                }
                if let Some(settings) = settings {
                    view.settings = with_keys(&settings, view.settings.keys.clone());
                }
                view.version = version;
            }
        }
    }
}

fn with_keys(settings: &Settings, keys: Keys) -> Arc<Settings> {
    Arc::new(Settings { keys, ..settings.clone() })
}

type Records<T> = Arc<BTreeMap<u128, Arc<T>>>;

fn only<T>(records: &Records<T>, ids: &BTreeSet<u128>) -> Records<T> {
    Arc::new(ids.iter().filter_map(|&id| Some((id, records.get(&id)?.clone()))).collect())
}

/// Old records, with new ones or none in place of some.
fn replacing<T>(old: &Records<T>, ids: &BTreeSet<u128>, new: &Records<T>) -> Records<T> {
    let mut records = old.clone();
    for id in ids {
        match new.get(id) {
            Some(record) => Arc::make_mut(&mut records).insert(*id, record.clone()),
            None => Arc::make_mut(&mut records).remove(id),
        };
    }
    records
}

/// The oldest version of the view for which each of these holds.
#[derive(Debug, Clone, Copy)]
struct Since {
    /// The history has every later change.
    changes: u64,
    /// It has the id of every segment, directory and volume that was swapped later.
    swapped: u64,
    /// It has the present settings, apart from their keys.
    settings: u64,
    /// It has the present keys.
    keys: u64,
}

impl Since {
    fn unknown_before(version: u64) -> Self {
        Self { changes: version, swapped: version, settings: version, keys: version }
    }
}

#[derive(Debug, Clone, Default)]
pub struct History {
    /// Each with the version that it was made to, oldest first.
    changes: VecDeque<(u64, Arc<Change>)>,
    /// The same for the ids that swaps have added, changed or removed.
    swapped: VecDeque<(u64, u128)>,
    /// `None` until the first change is noted.
    since: Option<Since>,
    changes_since_tick: usize,
    /// How many there are in `changes`.
    marks: usize,
}

impl History {
    fn since(&mut self, version: u64) -> &mut Since {
        self.since.get_or_insert(Since::unknown_before(version))
    }

    /// Notes a change that is made to the view of this version.
    pub fn note(&mut self, version: u64, change: Change) {
        let since = self.since(version);
        if let Change::Keys { .. } = change {
            since.keys = version + 1;
        }
        if let Change::Swap(swap) = &change {
            let segments = swap.new_segments.iter().map(|sealed| sealed.id());
            let directories = swap.new_directories.iter().map(|listing| listing.directory.object.id);
            let volumes = swap.new_volumes.iter().map(|shelved| shelved.id());
            let ids = swap.objects.iter().copied().chain(segments).chain(directories).chain(volumes);
            self.swapped.extend(ids.map(|id| (version, id)));
        }
        let kept = if change.marks() > MARKS_KEPT.1 { 0 } else { CHANGES_KEPT.0 };
        self.marks += change.marks();
        self.changes.push_back((version, Arc::new(change)));
        self.changes_since_tick += 1;
        self.keep(kept);
    }

    /// The same for a change of the settings that leaves their keys alone.
    pub fn note_settings(&mut self, version: u64) {
        self.since(version).settings = version + 1;
    }

    /// Keeps four seconds of changes, and more if the view is large. A small one is as cheap to send whole, and its
    /// history would outgrow what the team is [counted](super::room) for.
    pub fn tick(&mut self, view: &View) {
        let busy = std::mem::take(&mut self.changes_since_tick);
        let is_heavy = busy == 0 && self.changes.iter().any(|(_, change)| change.marks() > MARKS_KEPT.0);
        let entries =
            view.layout.segments.len() + view.fresh.marks.len() + view.purging.len() + view.settings.keys.len();
        self.keep(if is_heavy { 0 } else { 4 * busy + entries.clamp(CHANGES_KEPT.1, CHANGES_KEPT.2) });
        self.changes.shrink_to(2 * self.changes.len());
        let dropped =
            self.swapped.drain(..self.swapped.len().saturating_sub(view.layout.segments.len() / 2)).next_back();
        if let Some((version, _)) = dropped {
            self.since(version).swapped = version + 1;
        }
        self.swapped.shrink_to(2 * self.swapped.len());
    }

    fn keep(&mut self, newest: usize) {
        let dropped = self.changes.drain(..self.changes.len().saturating_sub(newest));
        let dropped = dropped.inspect(|(_, change)| self.marks -= change.marks()).max_by_key(|(version, _)| *version);
        if let Some((version, _)) = dropped {
            self.since(version).changes = version + 1;
        }
    }

    pub fn marks(&self) -> usize {
        self.marks
    }

    /// For a node that has the view at version `known`, if at all.
    pub fn update(&self, view: &View, known: Option<u64>) -> Update {
        let since = self.since.unwrap_or(Since::unknown_before(view.version));
        let settings = || with_keys(&view.settings, Keys::default());
        match known.filter(|&known| known <= view.version) {
            Some(known) if known >= since.changes => {
                let first = self.changes.partition_point(|&(made_to, _)| made_to < known);
                Update::Changes {
                    changes: self.changes.range(first..).cloned().collect(),
                    settings: (known < since.settings).then(settings),
                    version: view.version,
                }
            }
            _ => self.rest(view.clone(), known),
        }
    }

    /// The same without any changes. Parts of the view may have been left out.
    pub fn rest(&self, mut view: View, known: Option<u64>) -> Update {
        let since = self.since.unwrap_or(Since::unknown_before(view.version));
        let known = known.filter(|&known| known <= view.version);
        let has_same_keys = known >= Some(since.keys);
        if has_same_keys {
            view.settings = with_keys(&view.settings, Keys::default());
        }
        let swapped = known.filter(|&known| known >= since.swapped).map(|known| {
            let first = self.swapped.partition_point(|&(made_to, _)| made_to < known);
            BTreeSet::from_iter(self.swapped.range(first..).map(|&(_, id)| id))
        });
        if let Some(swapped) = &swapped {
            (view.layout.segments, view.layout.directories) =
                (only(&view.layout.segments, swapped), only(&view.layout.directories, swapped));
            view.layout.volumes = only(&view.layout.volumes, swapped);
        }
        Update::Rest { view, has_same_keys, swapped }
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_index::{Mark, Object, Segment};
    use tidewrack_spans::{SpanId, SpanKey, TraceId};

    use super::*;
    use crate::{
        Scope,
        ledger::{Content, Done, Listing, Sealed, Swap, Tick, account::Account, scale::some_directory},
        members::mix,
    };

    fn key(number: u64) -> [u8; 32] {
        blake3::hash(&number.to_le_bytes()).into()
    }

    fn add_key(account: &mut Account, number: u64, revoke: Option<u64>) {
        account.change_keys(Some((key(number), Scope::Write)), revoke.map(key), false).unwrap();
    }

    fn tick(account: &mut Account) {
        account.tick(&Tick { from: 0, elapsed: 1_000, now: None, budget: u64::MAX, writer_rate: 1, trims: true });
    }

    /// Brings a copy up to date as another node would, and returns how many bytes were sent.
    fn catch_up(account: &Account, copy: &mut Arc<View>) -> usize {
        let sent = postcard::to_stdvec(&account.update_from(Some(copy.version))).unwrap();
        postcard::from_bytes::<Update>(&sent).unwrap().apply_to(copy);
        assert_eq!(**copy, account.view);
        sent.len()
    }

    #[test]
    fn what_is_sent_of_a_change_does_not_grow_with_the_keys() {
        let mut account = Account::new(1, "acme".into());
        (0..30_000).for_each(|number| add_key(&mut account, number, None));
        let mut copy = Arc::new(account.view.clone());
        add_key(&mut account, 30_000, Some(7));
        assert!(catch_up(&account, &mut copy) < 100);
        (1..10_000).for_each(|time| account.change_settings(|settings| settings.retain_from = time));
        assert!(catch_up(&account, &mut copy) < 100);
        (0..10_000).for_each(|request| account.change(Change::Staging(request / 2, request % 2 == 0)));
        assert!(catch_up(&account, &mut copy) < 100, "a copy that is too old for the changes keeps its keys");
    }

    #[test]
    fn a_copy_of_any_age_catches_up() {
        let (mut account, mut copies) = (Account::new(1, "acme".into()), Vec::new());
        for step in 0..400 {
            match mix(step, 1) % 16 {
                0 if step % 200 < 100 => add_key(&mut account, step, None),
                1 => _ = account.change_keys(None, Some(key(step / 2)), false),
                2 | 3 => account.change_settings(|settings| settings.retain_from = step),
                4..8 => tick(&mut account),
                8 => account.change(Change::Swap(Arc::default())),
                _ => account.change(Change::Staging(step % 5, step % 2 == 0)),
            }
            match step {
                150 => account = postcard::from_bytes(&postcard::to_stdvec(&account).unwrap()).unwrap(),
                250 => account.leap(1),
                390 => account.erase(),
                _ => {}
            }
            copies.push(Arc::new(account.view.clone()));
            copies.iter().for_each(|copy| _ = catch_up(&account, &mut copy.clone()));
        }
    }

    #[tokio::test]
    async fn a_copy_that_is_too_old_for_the_changes_is_sent_only_the_records_that_were_swapped() {
        let (mut account, mut copies, filter) = (Account::new(1, "acme".into()), Vec::new(), some_directory().await);
        for step in 0..3_000 {
            // Each segment's directory has the next id. Some are removed, and some get a new record.
            let [gone, id] = [1, 2].map(|draw| u128::from(2 * (mix(step, draw) % 3_000)));
            let (segment, mut directory) = (Segment::placeholder(Object { id, len: step }), filter.clone());
            directory.object = Object { id: id + 1, len: step };
            account.change(Change::Swap(Arc::new(Swap {
                objects: vec![gone, gone + 1],
                new_segments: vec![Arc::new(Sealed { segment, marked_through: 0, purged_through: 0, damaged: false })],
                new_directories: vec![Arc::new(Listing::new(directory, vec![id], None))],
                ..Swap::default()
            })));
            copies.extend((step % 1_000 == 0 || step > 2_750).then(|| Arc::new(account.view.clone())));
        }
        (0..1_000).for_each(|request| account.change(Change::Staging(request / 2, request % 2 == 0)));
        (0..2).for_each(|_| tick(&mut account));
        let sent = Vec::from_iter(copies.iter_mut().map(|copy| catch_up(&account, copy)));
        assert!(sent.iter().rev().take(10).all(|&recent| recent < sent[0] / 50), "{sent:?}");
    }

    #[test]
    fn a_writer_is_sent_the_swaps_and_none_of_the_commits() {
        let mut account = Account::new(1, "acme".into());
        let mut copy = Arc::new(account.view.sealed_part());
        for round in 0..40 {
            let Done::Id(extent) = account.open(vec!["a".into()], 1, 0, 0) else { panic!() };
            (0..500).for_each(|at| account.change(Change::Commit(vec![(extent, at, Content::NONE)], Vec::new())));
            let segment = Segment::placeholder(Object { id: round, len: 1 });
            let sealed = Sealed { segment, marked_through: 0, purged_through: 0, damaged: false };
            let (extent, new_segments) = ((round < 30).then_some(extent), vec![Arc::new(sealed)]);
            account.change(Change::Swap(Arc::new(Swap {
                extent,
                objects: vec![round / 3],
                new_segments,
                ..Swap::default()
            })));
            let updates = [account.sealed_from(Some(copy.version)), account.update_from(Some(copy.version))];
            let [sealed, all] = updates.map(|update| postcard::to_stdvec(&update).unwrap());
            assert!(20 * sealed.len() < all.len(), "{} of {}", sealed.len(), all.len());
            postcard::from_bytes::<Update>(&sealed).unwrap().apply_to(&mut copy);
            assert_eq!((&copy.layout, copy.sealed_through()), (&account.view.layout, account.view.sealed_through()));
        }
    }

    #[test]
    fn marks_are_counted_for_as_long_as_they_are_kept() {
        let key = SpanKey { start: 0, trace: TraceId([1; 16]), span: SpanId([1; 8]) };
        let marks = vec![Mark { key, saved: 1, replaced: 2 }; 2_000];
        let (swap, mut history) = (Arc::new(Swap { marks, ..Swap::default() }), History::default());
        (0..3).for_each(|version| history.note(version, Change::Swap(swap.clone())));
        for kept in [6_000, 0] {
            history.tick(&View::default());
            assert_eq!(history.marks(), kept);
        }
    }

    #[test]
    fn a_small_team_keeps_few_changes_and_no_copies_of_its_settings() {
        let (mut history, view) = (History::default(), View::default());
        (0..1_000).for_each(|version| history.note_settings(version));
        assert_eq!(history.changes.capacity(), 0);
        (1_000..2_000).for_each(|version| history.note(version, Change::Staging(0, false)));
        (0..2).for_each(|_| history.tick(&view));
        assert!(history.changes.len() == 16 && history.changes.capacity() <= 32);
    }
}
