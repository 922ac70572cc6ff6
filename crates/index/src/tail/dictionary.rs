//! Numbers for a tail's terms.
//!
//! Most tokens fit in eight bytes and are their own key, so looking one up touches a single cache line. Tokens are
//! looked up a piece at a time, in a loop with no other work, so that the misses of one-off ids overlap.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;

use crate::budget::heap;
use crate::directory::Keys;
use crate::term::{MAX_TERM, Term, Word};

/// The number of an empty position.
pub(crate) const GAP: u32 = 0;

/// The low byte of the key of a term that is longer than its key. No token starts with it.
const HASHED: u64 = 0xff;

#[derive(Debug, Clone, Copy, Default)]
struct Slot {
    key: u64,
    /// [`GAP`] while the slot is free.
    id: u32,
    count: u32,
}

#[derive(Debug, Clone, Copy, Default)]
struct Entry {
    digest: u64,
    /// Where its bytes end.
    end: u32,
    first_position: u32,
}

/// Where a term stands in the stream.
#[derive(Debug, Clone, Copy)]
pub(super) struct Known {
    pub id: u32,
    pub count: u32,
    pub first_position: u32,
}

#[derive(Debug)]
pub(crate) struct Dictionary {
    /// Open addressing, a power of two long.
    slots: Vec<Slot>,
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    hasher: RandomState,
    /// The keys of the tokens that wait to be looked up, and for those longer than a key, their terms.
    keys: Vec<u64>,
    long: Vec<Long>,
}

#[derive(Debug)]
struct Long {
    term: Term,
    /// Known only if the term is shortened; the others' can be made from the term.
    digest: Option<u64>,
}

impl Default for Dictionary {
    fn default() -> Dictionary {
        Dictionary {
            slots: vec![Slot::default(); 256],
            entries: vec![Entry::default()],
            bytes: Vec::new(),
            hasher: RandomState::default(),
            keys: Vec::new(),
            long: Vec::new(),
        }
    }
}

/// A token of one to eight bytes, as a little-endian number. Tokens hold no zero byte, so it is unique.
#[inline]
fn packed(token: &[u8]) -> u64 {
    let len = token.len();
    if let (Some(low), Some(high)) = (token.first_chunk(), token.last_chunk()) {
        u64::from(u32::from_le_bytes(*low)) | u64::from(u32::from_le_bytes(*high)) << (8 * (len - 4))
    } else {
        let byte = |at: usize| token.get(at).map_or(0, |&byte| u64::from(byte) << (8 * at));
        byte(0) | byte(len / 2) | byte(len.saturating_sub(1))
    }
}

impl Dictionary {
    /// How many numbers are in use, that of [`GAP`] included.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn memory(&self) -> usize {
        heap(&self.slots) + heap(&self.entries) + heap(&self.bytes) + heap(&self.keys) + heap(&self.long)
    }

    #[inline]
    pub fn term(&self, id: u32) -> &[u8] {
        let start = id.checked_sub(1).map_or(0, |before| self.entries[before as usize].end);
        &self.bytes[start as usize..self.entries[id as usize].end as usize]
    }

    #[inline]
    pub fn digest(&self, id: u32) -> u64 {
        self.entries[id as usize].digest
    }

    pub fn word(&self, id: u32) -> Word {
        Word { term: Term::stored(self.term(id)), digest: self.digest(id) }
    }

    pub(super) fn find(&self, term: &Term) -> Option<Known> {
        let bytes = term.as_bytes();
        let key = if bytes.len() <= 8 { packed(bytes) } else { self.long_key(bytes) };
        let Slot { id, count, .. } = self.slots[self.slot_of(key, |id| self.term(id) == bytes)];
        (id != GAP).then(|| Known { id, count, first_position: self.entries[id as usize].first_position })
    }

    /// Queues a token for [`Dictionary::flush`].
    #[inline]
    pub(super) fn queue(&mut self, token: &[u8]) {
        if token.len() <= 8 {
            self.keys.push(packed(token));
        } else {
            let term = Term::of_token(token);
            self.keys.push(self.long_key(term.as_bytes()));
            self.long.push(Long { term, digest: (token.len() > MAX_TERM).then(|| Keys::digest(token)) });
        }
    }

    pub(super) fn queued(&self) -> usize {
        self.keys.len()
    }

    /// Appends the numbers of the queued tokens to the stream.
    pub(super) fn flush(&mut self, stream: &mut Vec<u32>) {
        while (self.entries.len() + self.keys.len()) * 4 > self.slots.len() * 3 {
            self.grow();
        }
        let (mut keys, mut long) = (std::mem::take(&mut self.keys), std::mem::take(&mut self.long));
        let touched = keys.iter().fold(0, |sum, &key| sum ^ self.slots[self.home(key)].id);
        std::hint::black_box(touched);

        stream.reserve(keys.len());
        let mut next_long = 0;
        for &key in &keys {
            let long = long.get(next_long).filter(|_| key & HASHED == HASHED);
            next_long += usize::from(long.is_some());
            let at = self.slot_of(key, |id| long.is_some_and(|long| long.term.as_bytes() == self.term(id)));
            if self.slots[at].id == GAP {
                self.slots[at] = Slot { key, id: self.add(key, long, stream.len() as u32), count: 0 };
            }
            self.slots[at].count += 1;
            stream.push(self.slots[at].id);
        }
        keys.clear();
        long.clear();
        (self.keys, self.long) = (keys, long);
    }

    /// Notes that a known term stands in the stream once more.
    pub(super) fn count_again(&mut self, id: u32) {
        let bytes = self.term(id);
        let key = if bytes.len() <= 8 { packed(bytes) } else { self.long_key(bytes) };
        let at = self.slot_of(key, |other| other == id);
        self.slots[at].count += 1;
    }

    fn add(&mut self, key: u64, long: Option<&Long>, first_position: u32) -> u32 {
        let short = key.to_le_bytes();
        let term = long.map_or(&short[..8 - key.leading_zeros() as usize / 8], |long| long.term.as_bytes());
        let digest = long.and_then(|long| long.digest).unwrap_or_else(|| Keys::digest(term));
        self.bytes.extend_from_slice(term);
        self.entries.push(Entry { digest, end: self.bytes.len() as u32, first_position });
        self.entries.len() as u32 - 1
    }

    #[inline]
    fn long_key(&self, term: &[u8]) -> u64 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(term);
        hasher.finish() | HASHED
    }

    /// Where the search for a key starts. It takes the hash's top bits, so growing keeps the slots in order.
    #[inline]
    fn home(&self, key: u64) -> usize {
        (self.hasher.hash_one(key) >> (64 - self.slots.len().trailing_zeros())) as usize
    }

    /// The slot that holds a key, or the free one where it belongs. `is_it` tells apart long terms with one key.
    #[inline]
    fn slot_of(&self, key: u64, is_it: impl Fn(u32) -> bool) -> usize {
        let mut at = self.home(key);
        loop {
            let slot = &self.slots[at];
            if (slot.key == key && (key & HASHED != HASHED || is_it(slot.id))) || slot.id == GAP {
                return at;
            }
            at = (at + 1) & (self.slots.len() - 1);
        }
    }

    fn grow(&mut self) {
        let doubled = vec![Slot::default(); 2 * self.slots.len()];
        for slot in std::mem::replace(&mut self.slots, doubled).into_iter().filter(|slot| slot.id != GAP) {
            let at = self.slot_of(slot.key, |_| false);
            self.slots[at] = slot;
        }
    }
}
