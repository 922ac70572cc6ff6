//! Collects one segment's keys and writes its filter.

use tidewrack_spans::TraceId;

use super::{
    Directory, HEADER, VERSION,
    key::{self, Key},
    key_set::KeySet,
    section::WRITE_BYTES,
};
use crate::{Output, Result};

/// For words, pairs and triples: a segment seems to hold about one absent key in two to this power.
const RARITY: [u32; 3] = [12, 8, 8];
/// For words, pairs and triples: the memory past which a huge segment's filter gets coarser instead of larger.
const BUDGET: [usize; 3] = [48 << 20, 56 << 20, 72 << 20];

/// The keys of a segment that is being written.
pub struct Keys {
    sets: [KeySet; 3],
}

impl Keys {
    /// An empty set, for a segment of at most this many tokens, trace ids and field names.
    pub fn new(tokens_at_most: u64) -> Keys {
        Keys { sets: BUDGET.map(|budget| KeySet::new(budget, tokens_at_most)) }
    }

    /// The most memory that collecting and writing the keys of such a segment takes.
    pub fn memory(tokens_at_most: u64) -> usize {
        let sets: usize = BUDGET.iter().map(|&budget| KeySet::memory(budget, tokens_at_most)).sum();
        sets + 3 * WRITE_BYTES
    }

    /// What [`Keys::add_run`] needs to know of a token.
    pub fn digest(token: &[u8]) -> u64 {
        key::digest(token)
    }

    /// Adds consecutive tokens of one value: each word, pair and triple among them.
    pub fn add_run(&mut self, digests: &[u64]) {
        let [words, pairs, triples] = &mut self.sets;
        let (mut first, mut second, mut plain) = (0, 0, 0usize);
        for &digest in digests {
            words.insert(Key::word(digest).hash);
            plain = if key::is_id(digest) { 0 } else { plain + 1 };
            if plain >= 2 {
                pairs.insert(Key::pair(second, digest).hash);
            }
            if plain >= 3 {
                triples.insert(Key::triple(first, second, digest).hash);
            }
            (first, second) = (second, digest);
        }
    }

    /// Notes that the segment holds a span of this trace.
    pub fn add_trace(&mut self, trace: TraceId) {
        self.sets[0].insert(Key::trace(trace).hash);
    }

    /// Notes that the segment holds a value of this field.
    pub fn add_field(&mut self, name: &str) {
        self.sets[0].insert(Key::field(name).hash);
    }

    /// Writes the filter as a new object: a directory of one column.
    pub async fn write(self, out: &mut impl Output) -> Result<Directory> {
        let [words, pairs, triples] = self.sets;
        out.write(HEADER).await?;
        let (words, offset) = words.write(RARITY[0], HEADER.len() as u64, out).await?;
        let (pairs, offset) = pairs.write(RARITY[1], offset, out).await?;
        let (triples, _) = triples.write(RARITY[2], offset, out).await?;
        Ok(Directory { object: out.finish().await?, version: VERSION, sections: [words, pairs, triples] })
    }
}
