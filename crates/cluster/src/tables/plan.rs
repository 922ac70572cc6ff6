//! A node's lists in order of worth, cut to its caches, with what it has fetched of them.
//!
//! A part is fetched once for each time that it enters the plan. If a cache loses it all the same, as when memory is short, the
//! searches that need it bring it back. So nothing but a change of the lists or of the caches' sizes makes a node read ahead.

#[cfg(test)]
mod tests;

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use tidewrack_engine::room_taken;
use tidewrack_index::Object;

use super::list::{Entry, Tenure, Wanted};

/// A part enters the plan only while that leaves one part in so many of the room free, and stays until the room is full. So the
/// parts at the cut don't leave and return with each seal and merge.
const SLACK: u64 = 16;

/// The number of a segment's part with the tables after its first, which is its map. A plan may be larger than memory, which then
/// keeps the worthiest. A count looks into the maps of thousands of segments, and a page into the other tables of a few, so
/// those come after all maps.
const OTHER_TABLES: usize = 2;

/// The kinds of parts, worthiest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// A segment's footer, or a volume's, without which every search of it takes a round more.
    Opening,
    /// Those of a kept directory. They are a small part of it, and rule out the most.
    Words,
    /// A segment's row map and origins, or what stands in for those. The rest of a volume's index.
    Tables,
    /// They spare a look into a directory bytes and requests, but no round.
    Guides,
    /// The rest of a kept directory.
    Runs,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum State {
    /// There is no room for it.
    Cut,
    Due,
    Fetching,
    /// The store did not answer.
    Failed,
    /// It was fetched, or can never be.
    Done,
}

#[derive(Debug)]
struct Part {
    kind: Kind,
    /// A segment's tables have none until its opening has been read.
    ranges: Option<Vec<Range<u64>>>,
    /// The room that it takes, or at most that much.
    bytes: u64,
    state: State,
}

impl Part {
    fn new(kind: Kind, ranges: Vec<Range<u64>>) -> Self {
        Self { kind, bytes: room_taken(&ranges), ranges: Some(ranges), state: State::Cut }
    }

    fn of(wanted: &Wanted) -> Vec<Self> {
        let one = |kind, range| Self::new(kind, Vec::from([range]));
        match wanted {
            Wanted::Segment(it) if it.is_all_in_opening() => vec![one(Kind::Opening, it.opening())],
            Wanted::Segment(it) => {
                let tables = Self { kind: Kind::Tables, ranges: None, bytes: it.most - it.opening, state: State::Cut };
                vec![one(Kind::Opening, it.opening()), tables]
            }
            Wanted::Volume(index, opening) => {
                vec![one(Kind::Opening, *opening..index.len), one(Kind::Tables, 0..*opening)]
            }
            Wanted::Kept(object, words) => vec![one(Kind::Words, 0..*words), one(Kind::Runs, *words..object.len)],
            Wanted::Guides(_, ranges) => vec![Self::new(Kind::Guides, ranges.clone())],
        }
    }
}

struct Item {
    entry: Entry,
    parts: Vec<Part>,
    /// The ranges that the caches were last told of.
    told: Vec<Range<u64>>,
}

impl Item {
    /// The change that the caches must hear of, if any.
    fn news(&mut self) -> Option<Change> {
        let planned = self.parts.iter().filter(|part| part.state != State::Cut);
        let ranges = planned.flat_map(|part| part.ranges.iter().flatten());
        (!ranges.clone().eq(&self.told)).then(|| {
            self.told = ranges.cloned().collect();
            (self.entry.wanted.object().id, self.told.clone())
        })
    }
}

/// An object, and all its ranges that are now planned.
pub type Change = (u128, Vec<Range<u64>>);
/// An object, and the number of one of its parts.
pub type Key = (u128, usize);

/// One part to be fetched.
pub struct Errand {
    pub key: Key,
    pub object: Object,
    pub kind: Kind,
    pub wanted: Wanted,
    pub ranges: Vec<Range<u64>>,
    /// Memory keeps the parts that have most.
    pub worth: u64,
}

#[derive(Default)]
pub struct Plan {
    items: BTreeMap<u128, Item>,
    /// The parts that were due at the last cut, worthiest last.
    due: Vec<Key>,
    /// The room that the planned parts take.
    taken: u64,
    /// The room that all would take.
    pub listed: u64,
}

impl Plan {
    /// Takes the entries that are listed now, and cuts them to `room`.
    pub fn follow<'a>(&mut self, entries: impl Iterator<Item = &'a Entry>, room: u64) -> Vec<Change> {
        let mut former = std::mem::take(&mut self.items);
        for entry in entries {
            let id = entry.wanted.object().id;
            match former.remove(&id) {
                Some(item) if item.entry == *entry => _ = self.items.insert(id, item),
                Some(item) => {
                    let parts = if item.entry.wanted == entry.wanted { item.parts } else { Part::of(&entry.wanted) };
                    self.items.insert(id, Item { entry: entry.clone(), parts, told: item.told });
                }
                None => self.add(entry),
            }
        }
        self.cut(room);
        let dropped = former.into_iter().filter(|(_, item)| !item.told.is_empty()).map(|(id, _)| (id, Vec::new()));
        dropped.chain(self.items.values_mut().filter_map(Item::news)).collect()
    }

    fn add(&mut self, entry: &Entry) {
        let item = || Item { entry: entry.clone(), parts: Part::of(&entry.wanted), told: Vec::new() };
        self.items.entry(entry.wanted.object().id).or_insert_with(item);
    }

    fn cut(&mut self, room: u64) {
        let mut parts = Vec::new();
        for (&id, Item { entry, parts: own, .. }) in &mut self.items {
            parts.extend(
                own.iter_mut().enumerate().map(|(at, part)| ((part.kind, Reverse(entry.newest), (id, at)), part)),
            );
        }
        parts.sort_unstable_by_key(|(worth, _)| *worth);
        (self.taken, self.listed) = (0, parts.iter().map(|(_, part)| part.bytes).sum());
        let mut due = Vec::new();
        // Nothing enters behind a part that waits for room, which would push it out again.
        let mut limit = room - room / SLACK;
        for ((.., key), part) in parts {
            if self.taken + part.bytes > if part.state == State::Cut { limit } else { room } {
                part.state = State::Cut;
                limit = if part.bytes > room / 2 { limit } else { 0 };
                continue;
            }
            self.taken += part.bytes;
            part.state = if part.state == State::Cut { State::Due } else { part.state };
            due.extend((part.state == State::Due).then_some((part.kind, key)));
        }
        due.sort_by_key(|&(kind, (_, at))| (kind, at == OTHER_TABLES));
        self.due = due.into_iter().rev().map(|(_, key)| key).collect();
    }

    /// Plans a new object's parts at once, as far as that pushes nothing out. Returns those that are due.
    pub fn admit(&mut self, entry: &Entry, room: u64) -> (Vec<Key>, Option<Change>) {
        self.add(entry);
        let (id, mut due) = (entry.wanted.object().id, Vec::new());
        let Some(item) = self.items.get_mut(&id) else { return (due, None) };
        for (at, part) in item.parts.iter_mut().enumerate().filter(|(_, part)| part.state == State::Cut) {
            // A part of less worth might not outlast the next cut.
            let limit = if part.kind <= Kind::Tables { room } else { room - room / SLACK };
            if self.taken + part.bytes > limit {
                break;
            }
            (self.taken, part.state) = (self.taken + part.bytes, State::Due);
            due.push((id, at));
            due.extend(part.ranges.is_none().then_some((id, OTHER_TABLES)));
        }
        (due, item.news())
    }

    /// Begins to fetch a part, if it is due and its ranges are known.
    pub fn begin(&mut self, key: Key) -> Option<Errand> {
        let Item { entry, parts, .. } = self.items.get_mut(&key.0).filter(|item| item.entry.tenure != Tenure::Going)?;
        let part = parts.get_mut(key.1).filter(|part| part.state == State::Due)?;
        let ranges = part.ranges.clone()?;
        part.state = State::Fetching;
        // Every search of a team looks into its directories, and into the other tables of only a few segments.
        let place = if key.1 == OTHER_TABLES { Kind::Runs as u64 + 1 } else { part.kind as u64 };
        let (worth, wanted) = ((15 - place) << 60 | entry.newest >> 4, entry.wanted.clone());
        Some(Errand { key, object: wanted.object(), kind: part.kind, wanted, ranges, worth })
    }

    /// Begins to fetch the worthiest part that is due.
    pub fn begin_next(&mut self) -> Option<Errand> {
        loop {
            let key = self.due.pop()?;
            if let Some(errand) = self.begin(key) {
                return Some(errand);
            }
        }
    }

    /// Notes how a fetch has ended, and the tables that an opening has named.
    pub fn end(&mut self, (id, at): Key, state: State, tables: Option<Vec<Range<u64>>>) -> Option<Change> {
        let item = self.items.get_mut(&id)?;
        item.parts.get_mut(at).filter(|part| part.state == State::Fetching)?.state = state;
        let (mut ranges, part) = tables.zip(item.parts.iter_mut().find(|part| part.ranges.is_none()))?;
        let (others, kind, state) = (ranges.split_off(ranges.len().min(1)), part.kind, part.state);
        *part = Part { state, ..Part::new(kind, ranges) };
        item.parts.extend((!others.is_empty()).then(|| Part { state, ..Part::new(kind, others) }));
        item.news()
    }

    /// Makes the parts that have failed due again, from the next cut on.
    pub fn retry(&mut self) {
        let parts = self.items.values_mut().flat_map(|item| &mut item.parts);
        parts.filter(|part| part.state == State::Failed).for_each(|part| part.state = State::Due);
    }

    /// Of some objects: the bytes that this node has yet to fetch of those that come to it, and that it lacks of those that go.
    pub fn shortfall(&self, entries: &[Entry]) -> [u64; 2] {
        let [mut coming, mut going] = [0, 0];
        for entry in entries.iter().filter(|entry| entry.tenure != Tenure::Staying) {
            let known = self.items.get(&entry.wanted.object().id).map(|item| &item.parts);
            let unknown = || Part::of(&entry.wanted).into_iter().map(|part| (State::Due, part.bytes)).collect();
            let parts: Vec<_> =
                known.map_or_else(unknown, |it| it.iter().map(|part| (part.state, part.bytes)).collect());
            let lacking = parts.into_iter().filter(|(state, _)| *state != State::Done);
            match entry.tenure {
                Tenure::Going => going += lacking.map(|(_, bytes)| bytes).sum::<u64>(),
                _ => {
                    let expected = lacking.take_while(|(state, _)| matches!(state, State::Due | State::Fetching));
                    coming += expected.map(|(_, bytes)| bytes).sum::<u64>();
                }
            }
        }
        [coming, going]
    }
}
