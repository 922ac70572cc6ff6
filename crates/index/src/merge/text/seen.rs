//! Remembers where the pieces that a merge has written start.
//!
//! A conversation comes again in its writer's next seal, which is after those of all the team's other writers. So the table spans
//! a whole merge, and no cache holds it: a piece's place is one line, which is fetched while its block is read. Forgetting costs only size.

use std::hash::BuildHasher;

use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::pause;
use crate::prefetch::prefetch;
use crate::segment::StoredPiece;
use crate::term::{CONTEXT, Term};
use crate::threshold::Threshold;

/// It has room for at least so many pieces, and one for every so many bytes of the inputs' text. Pieces of conversations are a little longer.
const PIECES: (Threshold, u64) = (Threshold::new(900_000, 8), 512);
/// A piece is in one of so many entries from its place on. If all are taken, it replaces the first.
const REACH: usize = 32;

/// A seeded 128-bit hash of a piece's context, form and text. Its last part gives its place.
pub(super) type Identity = [u32; 4];
/// The other parts of an identity, and one more than the piece's start. A free one is all zeros.
type Entry = [u32; 4];

pub(super) struct Seen {
    entries: Vec<Entry>,
    seed: u64,
}

impl Seen {
    /// The memory for so many pieces, of this length together.
    pub fn memory(pieces: usize, text_bytes: u64) -> usize {
        size_of::<Entry>() * (pieces.min(PIECES.0.get().max((text_bytes / PIECES.1) as usize)) * 3 / 2 + REACH)
    }

    pub async fn new(pieces: usize, text_bytes: u64) -> Seen {
        let len = Seen::memory(pieces, text_bytes) / size_of::<Entry>();
        let mut entries = Vec::with_capacity(len);
        loop {
            entries.resize(len.min(entries.len() + (1 << 17)), Entry::default());
            if entries.len() == len {
                return Seen { entries, seed: foldhash::quality::RandomState::default().hash_one(0) };
            }
            pause().await;
        }
    }

    /// It will soon be looked for.
    pub fn identity(&self, context: &[Term], piece: &StoredPiece) -> Identity {
        // A skeleton may have the very bytes of a text that has tokens.
        let kind = u128::from(piece.form.0) << 32 | u128::from(piece.tokens);
        let mut key = [[[0; 16]; 2]; 1 + CONTEXT];
        key[0] = [xxh3_128_with_seed(piece.text, self.seed), kind].map(u128::to_le_bytes);
        for (part, word) in key[1..].iter_mut().zip(context) {
            *part = <[_; 2]>::from(word.sort_key()).map(u128::to_be_bytes);
        }
        let hash = xxh3_128_with_seed(key.as_flattened().as_flattened(), self.seed);
        let identity = [0, 32, 64, 96].map(|shift| (hash >> shift) as u32);
        [0, 3].into_iter().for_each(|next| prefetch(&self.entries, self.place(&identity) + next));
        identity
    }

    fn place(&self, identity: &Identity) -> usize {
        ((u64::from(identity[3]) * (self.entries.len() - REACH) as u64) >> u32::BITS) as usize
    }

    /// The entry that a piece has, or else would get.
    fn find(&self, identity: &Identity) -> Result<usize, usize> {
        let place = self.place(identity);
        for (entry, at) in self.entries[place..place + REACH].iter().zip(place..) {
            if entry[3] == 0 {
                return Err(at);
            } else if entry[..3] == identity[..3] {
                return Ok(at);
            }
        }
        Err(place)
    }

    pub fn has(&self, identity: &Identity) -> bool {
        self.find(identity).is_ok()
    }

    /// Where the piece is, if it was written. If not, notes that it will be at `start`.
    pub fn find_or_add(&mut self, identity: Identity, start: u32) -> Option<u32> {
        let found = self.find(&identity).map(|at| self.entries[at][3] - 1);
        found.map_err(|free| self.entries[free] = [identity[0], identity[1], identity[2], start + 1]).ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    fn identity(piece: u32) -> Identity {
        let hash = xxh3_128_with_seed(&piece.to_le_bytes(), 0);
        [0, 32, 64, 96].map(|shift| (hash >> shift) as u32)
    }

    #[test]
    fn a_full_merge_remembers_a_piece_past_the_seals_of_forty_writers() {
        // A seal has 40 MiB of text, in pieces of about 600 bytes.
        let (between, mut seen) = (40 * (40 << 20) / 600, block_on(Seen::new((3 << 30) / 600, 3 << 30)));
        (0..=between).for_each(|piece| _ = seen.find_or_add(identity(piece), piece));
        assert!((0..1000).all(|piece| seen.find_or_add(identity(piece), between + 1) == Some(piece)));
        assert!(size_of_val(&seen.entries[..]) <= Seen::memory((3 << 30) / 600, 3 << 30));
    }

    #[test]
    fn a_full_table_remembers_most_of_the_latest_pieces_and_no_wrong_start() {
        let mut seen = block_on(Seen::new(1000, 0));
        assert!((0..10_000).all(|piece| seen.find_or_add(identity(piece), piece).is_none()));
        let found = Vec::from_iter((0..10_000).filter(|&piece| seen.has(&identity(piece))));
        assert!(found.iter().filter(|&&piece| piece >= 9_900).count() > 90);
        assert!(found.into_iter().all(|piece| seen.find_or_add(identity(piece), 0) == Some(piece)));
    }
}
