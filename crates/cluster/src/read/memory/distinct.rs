//! Counts the distinct digests among more than may fit in memory.

use tidewrack_index::pause;

use super::{
    rank::IN_MEMORY,
    room::Room,
    spill::{Block, Scratch},
};
use crate::base::fault::Outcome;

/// They are parted by so many bits of a hash, and each part is then counted by itself.
const PART_BITS: u32 = 8;

/// The digests that one group has in one set.
pub struct Distinct<'a> {
    scratch: &'a Scratch,
    /// Each with its part.
    written: Vec<(usize, Block)>,
    rest: Vec<u128>,
}

impl Drop for Distinct<'_> {
    fn drop(&mut self) {
        self.written.iter().for_each(|&(_, block)| self.scratch.free(block));
    }
}

fn settle(digests: &mut Vec<u128>) {
    digests.sort_unstable();
    digests.dedup();
}

/// A trace's id is its own digest, and need not be random.
fn part_of(digest: u128) -> usize {
    ((digest as u64 ^ (digest >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - PART_BITS)) as usize
}

impl<'a> Distinct<'a> {
    pub fn new(scratch: &'a Scratch) -> Self {
        Self { scratch, written: Vec::new(), rest: Vec::new() }
    }

    pub fn add(&mut self, more: &[u128]) -> Outcome<()> {
        self.rest.extend_from_slice(more);
        if size_of_val(&self.rest[..]) > IN_MEMORY { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> Outcome<()> {
        let mut parts = vec![Vec::new(); 1 << PART_BITS];
        self.rest.drain(..).for_each(|digest| parts[part_of(digest)].extend_from_slice(&digest.to_le_bytes()));
        for (part, bytes) in parts.iter().enumerate().filter(|(_, bytes)| !bytes.is_empty()) {
            self.written.push((part, self.scratch.write(bytes)?));
        }
        Ok(())
    }

    /// `held` is what the room covers beside it.
    pub async fn count(mut self, room: &mut Room<'_>, held: usize) -> Outcome<u64> {
        self.write()?;
        self.written.sort_by_key(|&(part, _)| part);
        let mut count = 0;
        for blocks in self.written.chunk_by(|a, b| a.0 == b.0) {
            let bytes = blocks.iter().map(|(_, block)| block.len).sum::<usize>();
            room.cover(held + bytes)?;
            let mut digests = Vec::with_capacity(bytes / size_of::<u128>());
            for &(_, block) in blocks {
                digests.extend(self.scratch.read(block)?.as_chunks().0.iter().copied().map(u128::from_le_bytes));
            }
            settle(&mut digests);
            count += digests.len() as u64;
            pause().await;
        }
        Ok(count)
    }
}
