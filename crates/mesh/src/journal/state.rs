//! What the journal knows in memory: where each saved record is, and what waits to be written.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

use super::JournalError;
use super::format::{FILE_HEADER, Fragment, Place, parts};

/// One stream's share of a write, so that a huge record holds others up for a few milliseconds at a time.
const STREAM_TURN: usize = 2 << 20;
const BATCH: usize = 8 << 20;

pub(super) type Saved = oneshot::Receiver<Result<(), JournalError>>;

#[derive(Default)]
pub(super) struct State {
    streams: BTreeMap<u128, Stream>,
    /// Streams with something to write, in the order of their turns.
    ready: VecDeque<u128>,
    /// When the next write should begin: the earliest time that any queued record asks for.
    pub due: Option<Instant>,
    pub files: BTreeMap<u64, FileUse>,
    /// By stream and index, what was found of the records from a gap on. They may be all that is left of their spans.
    stranded: BTreeMap<u128, BTreeMap<u32, Stranded>>,
    /// The saved records whose last read failed.
    pub unreadable: BTreeSet<(u128, u32)>,
    pub mends: VecDeque<Mend>,
}

pub(super) struct Stranded {
    pub places: Vec<Place>,
    /// If not, it was torn, or its other parts are in a file that a later start may be able to read.
    pub is_whole: bool,
}

/// A saved record that waits to be written again.
pub(super) struct Mend {
    pub fragments: Vec<(Fragment, Bytes)>,
    pub done: oneshot::Sender<Result<(), JournalError>>,
}

#[derive(Default)]
pub(super) struct FileUse {
    pub len: u64,
    /// Fragments in it that belong to a stream.
    pub live: usize,
    /// Since when it may have bytes that belong to none, and are not erased.
    pub littered: Option<Instant>,
}

impl FileUse {
    pub fn litter(&mut self) {
        self.littered.get_or_insert_with(Instant::now);
    }
}

#[derive(Default)]
struct Stream {
    /// The fragments of the saved records, then those already written of the first queued one.
    places: Vec<Place>,
    /// For each saved record, where its fragments end in `places`.
    ends: Vec<usize>,
    queue: VecDeque<Queued>,
    /// Whether the write in progress has some of its fragments. It is false for a stream that was removed and started
    /// again meanwhile.
    writing: bool,
}

struct Queued {
    record: Bytes,
    waiters: Vec<oneshot::Sender<Result<(), JournalError>>>,
    _room: OwnedSemaphorePermit,
}

impl Queued {
    fn finish(self, result: &Result<(), JournalError>) {
        self.waiters.into_iter().for_each(|waiter| drop(waiter.send(result.clone())));
    }
}

/// How a record stands to its stream.
pub(super) enum Position {
    Saved,
    Queued(Saved),
    Next,
    Early,
}

impl Stream {
    fn start_of(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }

    /// The fragments still to write, in order.
    fn unwritten(&self, stream: u128) -> impl Iterator<Item = (Fragment, Bytes)> {
        let all = self.queue.iter().zip(self.ends.len() as u32..).flat_map(move |(queued, index)| {
            let record_len = queued.record.len() as u32;
            (0..parts(record_len)).map(move |part| (Fragment { stream, index, record_len, part }, queued))
        });
        let written = self.places.len() - self.start_of(self.ends.len());
        all.skip(written).map(|(fragment, queued)| (fragment, queued.record.slice(fragment.range())))
    }
}

impl State {
    pub fn len(&self, stream: u128) -> u32 {
        self.streams.get(&stream).map_or(0, |stream| stream.ends.len() as u32)
    }

    pub fn streams(&self) -> Vec<u128> {
        self.streams.keys().chain(self.stranded.keys().filter(|id| !self.streams.contains_key(id))).copied().collect()
    }

    /// The fragments of each saved record from `from` on.
    pub fn records(&self, stream: u128, from: u32) -> impl Iterator<Item = &[Place]> {
        self.streams.get(&stream).into_iter().flat_map(move |stream| {
            (from as usize..stream.ends.len()).map(|index| &stream.places[stream.start_of(index)..stream.ends[index]])
        })
    }

    /// One more than the last index of a whole record.
    pub fn end(&self, stream: u128) -> u32 {
        let last = self.stranded.get(&stream).and_then(|all| all.iter().rfind(|(_, record)| record.is_whole));
        self.len(stream).max(last.map_or(0, |(index, _)| index.saturating_add(1)))
    }

    /// The same as [`Self::records`], but past the saved ones it gives the stranded ones up to the next gap.
    pub fn any_records(&self, stream: u128, from: u32) -> impl Iterator<Item = &[Place]> {
        let stranded = self.stranded.get(&stream).filter(|_| from >= self.len(stream));
        let whole = move |index| Some(&stranded?.get(&index).filter(|record| record.is_whole)?.places[..]);
        self.records(stream, from).chain((from..=u32::MAX).map_while(whole))
    }

    pub fn position(&mut self, stream: u128, index: u32) -> Position {
        let Some(stream) = self.streams.get_mut(&stream) else {
            return if index == 0 { Position::Next } else { Position::Early };
        };
        let Some(ahead) = (index as usize).checked_sub(stream.ends.len()) else { return Position::Saved };
        if ahead == stream.queue.len() {
            return Position::Next;
        }
        let Some(queued) = stream.queue.get_mut(ahead) else { return Position::Early };
        let (waiter, saved) = oneshot::channel();
        queued.waiters.retain(|waiter| !waiter.is_closed());
        queued.waiters.push(waiter);
        Position::Queued(saved)
    }

    /// Queues a stream's next record.
    pub fn enqueue(&mut self, id: u128, record: Bytes, room: OwnedSemaphorePermit, due: Instant) -> Saved {
        self.due = Some(self.due.map_or(due, |other| other.min(due)));
        let stream = self.streams.entry(id).or_default();
        if stream.queue.is_empty() {
            self.ready.push_back(id);
        }
        let (waiter, saved) = oneshot::channel();
        stream.queue.push_back(Queued { record, waiters: vec![waiter], _room: room });
        saved
    }

    /// Takes the fragments for one write, if it is due. [`State::written`] or [`State::failed`] must follow before the next.
    pub fn next_batch(&mut self) -> Vec<(Fragment, Bytes)> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        if self.due.is_some_and(|due| due > Instant::now()) {
            return batch;
        }
        while bytes < BATCH {
            let Some(id) = self.ready.pop_front() else { break };
            let Some(stream) = self.streams.get_mut(&id) else { continue };
            stream.writing = true;
            let turn_ends = bytes + STREAM_TURN;
            for (fragment, part) in stream.unwritten(id) {
                bytes += fragment.stored_len();
                batch.push((fragment, part));
                if bytes >= turn_ends {
                    break;
                }
            }
        }
        // So large a write may have left fragments behind, which are still due.
        self.due = self.due.filter(|_| bytes >= STREAM_TURN);
        batch
    }

    /// Notes that fragments are on disk for good. Those of one stream are together, and in order.
    pub fn written(&mut self, batch: &[(Fragment, Place)]) {
        for turn in batch.chunk_by(|a, b| a.0.stream == b.0.stream) {
            let id = turn[0].0.stream;
            let Some(stream) = self.streams.get_mut(&id).filter(|stream| stream.writing) else {
                self.files.entry(turn[0].1.file).or_default().litter();
                continue;
            };
            stream.writing = false;
            for (fragment, place) in turn {
                stream.places.push(*place);
                self.files.entry(place.file).or_default().live += 1;
                if fragment.part + 1 == parts(fragment.record_len) {
                    stream.ends.push(stream.places.len());
                    stream.queue.pop_front().into_iter().for_each(|queued| queued.finish(&Ok(())));
                }
            }
            if !stream.queue.is_empty() {
                self.ready.push_back(id);
            }
        }
    }

    /// Fails all that is queued in the streams of a write, since none of it can be saved without that write.
    pub fn failed(&mut self, batch: &[(Fragment, Bytes)], error: &JournalError) {
        for (fragment, _) in batch {
            let Some(stream) = self.streams.get_mut(&fragment.stream).filter(|stream| stream.writing) else { continue };
            stream.writing = false;
            stream.queue.drain(..).for_each(|queued| queued.finish(&Err(error.clone())));
            let half_written = stream.places.split_off(stream.start_of(stream.ends.len()));
            if stream.ends.is_empty() {
                self.streams.remove(&fragment.stream);
            }
            self.release(&half_written);
        }
    }

    /// Adds a stream's next record, found on disk.
    pub fn recovered(&mut self, id: u128, places: impl Iterator<Item = Place>) {
        let stream = self.streams.entry(id).or_default();
        for place in places {
            stream.places.push(place);
            self.files.entry(place.file).or_default().live += 1;
        }
        stream.ends.push(stream.places.len());
    }

    /// Keeps the fragments of a record that is not whole, or lies behind a gap, until its stream is removed.
    pub fn strand(&mut self, id: u128, index: u32, record: Stranded) {
        record.places.iter().for_each(|place| self.files.entry(place.file).or_default().live += 1);
        let other = self.stranded.entry(id).or_default().insert(index, record);
        other.iter().for_each(|other| self.release(&other.places));
    }

    /// Puts the fragments of one record in the place of those that it had, unless its stream has been removed.
    pub fn mended(&mut self, fragments: &[(Fragment, Place)]) {
        let Fragment { stream, index, .. } = fragments[0].0;
        let mut places = Vec::from_iter(fragments.iter().map(|&(_, place)| place));
        places.iter().for_each(|place| self.files.entry(place.file).or_default().live += 1);
        self.unreadable.remove(&(stream, index));
        if let Some(stream) = self.streams.get_mut(&stream)
            && let Some(&end) = stream.ends.get(index as usize)
            && let start = stream.start_of(index as usize)
            && end - start == places.len()
        {
            stream.places[start..end].swap_with_slice(&mut places);
        }
        self.release(&places);
    }

    pub fn remove(&mut self, id: u128) {
        self.stranded.remove(&id).unwrap_or_default().values().for_each(|record| self.release(&record.places));
        self.unreadable.retain(|&(stream, _)| stream != id);
        let Some(stream) = self.streams.remove(&id) else { return };
        if !stream.queue.is_empty() {
            self.ready.retain(|&other| other != id);
        }
        stream.queue.into_iter().for_each(|queued| queued.finish(&Err(JournalError::Gap)));
        self.release(&stream.places);
    }

    fn release(&mut self, places: &[Place]) {
        for place in places {
            self.files.entry(place.file).and_modify(|file| file.live -= 1).and_modify(FileUse::litter);
        }
    }

    /// By file, the ranges that belong to no stream, in those that have had litter since `latest` or before.
    pub fn take_litter(&mut self, latest: Instant) -> BTreeMap<u64, Vec<Range<u64>>> {
        let mut used = BTreeMap::new();
        for (&number, file) in &mut self.files {
            if file.littered.take_if(|since| *since <= latest).is_some() {
                used.insert(number, vec![0..FILE_HEADER as u64, file.len..file.len]);
            }
        }
        let stranded = self.stranded.values().flat_map(BTreeMap::values).map(|record| &record.places);
        for place in self.streams.values().map(|stream| &stream.places).chain(stranded).flatten() {
            used.entry(place.file).and_modify(|used| used.push(place.offset..place.end()));
        }
        for ranges in used.values_mut() {
            ranges.sort_unstable_by_key(|range| range.start);
            *ranges = ranges.windows(2).map(|pair| pair[0].end..pair[1].start).filter(|gap| !gap.is_empty()).collect();
        }
        used
    }
}
