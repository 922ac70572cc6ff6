//! A set of hashes that stays within a memory budget, however many it is given.
//!
//! Hashes are dealt into buckets by their top byte, so each bucket is sorted within the CPU's cache and no step is
//! long. A full bucket becomes a Rice-coded run. When a bucket's runs outgrow its share of the budget they are joined,
//! and if that is not enough its hashes lose their lowest bits: the filter gets more false positives, never a miss.

use super::{
    ROW_BITS,
    frame::{self, Encoder, FRAME},
    section::{Section, Writer},
};
use crate::{Output, Result, pause};

const BUCKET_BITS: u32 = 8;
const BUCKETS: usize = 1 << BUCKET_BITS;
/// The most bits of a hash that are kept.
const PRECISION: u32 = BUCKET_BITS + u32::BITS;
/// The least and the most entries of the table of recent hashes. Larger ones cost more in cache misses
/// than they save in sorting.
const RECENT: (u64, u64) = (1 << (PRECISION - 31), 1 << 14);
/// About a millisecond of sorting or coding.
const HASHES_PER_STEP: usize = 64 << 10;

pub struct KeySet {
    /// Tags of the latest hashes, indexed by their top bits.
    recent: Vec<u32>,
    buckets: Box<[Bucket; BUCKETS]>,
    rarity: u32,
    /// The bytes that each bucket's runs may take.
    share: usize,
}

struct Bucket {
    pending: Vec<u32>,
    /// It differs from bucket to bucket, or all would fill at once and hold up one unlucky caller.
    pending_limit: usize,
    runs: Vec<Vec<u8>>,
    /// How many low bits its runs have lost.
    dropped: u32,
}

impl KeySet {
    /// A set for about this many insertions, in whose filter about one absent key in `2^rarity` will seem present. Its
    /// coded runs take at most `budget` bytes.
    pub fn new(insertions: u64, rarity: u32, budget: usize) -> KeySet {
        let dropped = PRECISION - precision_for(insertions, rarity);
        let bucket = |index| Bucket {
            pending: Vec::new(),
            pending_limit: pending_limit(budget) * (2 * BUCKETS - index) / (2 * BUCKETS),
            runs: Vec::new(),
            dropped,
        };
        KeySet {
            recent: vec![0; insertions.clamp(RECENT.0, RECENT.1).next_power_of_two() as usize],
            buckets: Box::new(std::array::from_fn(bucket)),
            rarity,
            share: budget / BUCKETS,
        }
    }

    /// The most memory that a set with this budget takes for this many insertions.
    pub fn memory(budget: usize, insertions: u64) -> usize {
        let insertions = usize::try_from(insertions).unwrap_or(usize::MAX);
        let most_pending = pending_limit(budget) * BUCKETS;
        let pending = 4 * insertions.saturating_mul(2).min(most_pending * 3 / 4);
        let runs = if insertions < most_pending / 4 { 0 } else { insertions.saturating_mul(3).min(budget) };
        // One bucket at a time is decoded, sorted and coded again, with some 24 bytes a hash.
        pending + runs + insertions.min(2 * budget) / BUCKETS * 24 + 4 * RECENT.1 as usize + (64 << 10)
    }

    /// Adds hashes, using their slice as scratch space.
    pub fn insert(&mut self, hashes: &mut [u64]) {
        // Most are repeats, and which ones can't be predicted, so they are weeded out without a branch.
        let recent = &mut self.recent[..];
        let (index_bits, mut fresh) = (recent.len().trailing_zeros(), 0);
        for at in 0..hashes.len() {
            let hash = hashes[at];
            // The index and the tag together cover every bit that is kept, and no tag is zero like an unused entry.
            let tag = (hash << index_bits >> u32::BITS) as u32 | 1;
            let seen = std::mem::replace(&mut recent[(hash >> (64 - index_bits)) as usize], tag) == tag;
            hashes[fresh] = hash;
            fresh += usize::from(!seen);
        }
        for hash in &hashes[..fresh] {
            let bucket = &mut self.buckets[(hash >> (64 - BUCKET_BITS)) as usize];
            if bucket.pending.len() == bucket.pending.capacity() {
                bucket.make_room(self.share);
            }
            bucket.pending.push((hash >> (64 - PRECISION)) as u32);
        }
    }

    /// Writes the set as a section of one column.
    pub async fn write(self, offset: u64, out: &mut impl Output) -> Result<Section> {
        // Hashes are uniform, so a sixteenth of the buckets tells the number of distinct ones well enough.
        let mut distinct = 0;
        for bucket in self.buckets.iter().step_by(16) {
            let hashes = bucket.sorted()?.len();
            distinct += 16 * hashes as u64;
            if hashes > HASHES_PER_STEP / 16 {
                pause().await;
            }
        }
        let kept = PRECISION - self.buckets.iter().map(|bucket| bucket.dropped).max().unwrap_or(0);
        let precision = precision_for(distinct, self.rarity).min(kept);

        let mut writer = Writer::new(offset, distinct);
        let mut since_pause = 0;
        for (index, bucket) in (0u64..).zip((self.buckets as Box<[Bucket]>).into_vec()) {
            let shift = PRECISION - precision;
            let mut hashes = bucket.sorted()?;
            hashes.iter_mut().for_each(|hash| *hash >>= shift);
            dedup(&mut hashes);
            writer.queue.extend(hashes.iter().map(|&hash| index << u32::BITS >> shift | u64::from(hash)));
            writer.drain(out).await?;
            since_pause += hashes.len();
            if since_pause >= HASHES_PER_STEP {
                since_pause = 0;
                pause().await;
            }
        }
        writer.finish(vec![(precision - ROW_BITS) as u8], out).await
    }
}

impl Bucket {
    #[cold]
    fn make_room(&mut self, share: usize) {
        match self.pending_limit.saturating_sub(self.pending.len()) {
            0 => self.spill(share),
            left => self.pending.reserve_exact(self.pending.len().max(8).min(left)),
        }
    }

    fn spill(&mut self, share: usize) {
        let mut hashes = std::mem::take(&mut self.pending);
        sort(&mut hashes);
        self.runs.push(encode(&hashes, self.dropped));
        hashes.clear();
        self.pending = hashes;
        if self.runs.iter().map(Vec::len).sum::<usize>() <= share {
            return;
        }
        // The runs are this process's own, so decoding can't fail; if it did, `write` would report it.
        let Ok(hashes) = self.sorted() else { return };
        // Hashes of b bits are coded in about b - log2(their number) + 1.5 bits each. This counts quarters of bits.
        let quarters_each = (4 * 8 * (share - share / 4) / hashes.len()) as u32;
        let affordable = (quarters_each + (hashes.len() as u128).pow(4).ilog2()).saturating_sub(5) / 4;
        self.dropped = u32::BITS.saturating_sub(affordable).clamp(self.dropped, PRECISION - ROW_BITS);
        self.runs = vec![encode(&hashes, self.dropped)];
    }

    /// All its distinct hashes, in order.
    fn sorted(&self) -> Result<Vec<u32>> {
        let mut later: Vec<u32> = self.pending.iter().map(|hash| hash >> self.dropped << self.dropped).collect();
        let mut first = Vec::new();
        for (index, run) in self.runs.iter().enumerate() {
            decode(run, self.dropped, if index == 0 { &mut first } else { &mut later })?;
        }
        // Once runs have been joined the first is far the longest, and it is in order already.
        sort(&mut later);
        Ok(if first.is_empty() { later } else { union(&first, &later) })
    }
}

/// The most hashes that a bucket holds uncoded. Together they take three eighths as much as the runs may.
fn pending_limit(budget: usize) -> usize {
    budget / BUCKETS / 8
}

/// How many bits of each hash a filter of this many keys needs.
fn precision_for(keys: u64, rarity: u32) -> u32 {
    // The factor is the root of two, which rounds to the nearest power.
    ((keys.saturating_mul(181) / 128).max(1).ilog2() + rarity).clamp(ROW_BITS, PRECISION)
}

fn sort(hashes: &mut Vec<u32>) {
    radsort::sort(hashes);
    dedup(hashes);
}

/// [`Vec::dedup`] without its branch, which repeats at random would keep mispredicting.
fn dedup<T: Copy + Eq>(sorted: &mut Vec<T>) {
    let Some(mut before) = sorted.first().copied() else { return };
    let mut last = 0;
    for at in 1..sorted.len() {
        let next = sorted[at];
        last += usize::from(next != before);
        (sorted[last], before) = (next, next);
    }
    sorted.truncate(last + 1);
}

/// Joins two sorted lists without a branch on their contents, which are random.
fn union(left: &[u32], right: &[u32]) -> Vec<u32> {
    let mut joined = Vec::with_capacity(left.len() + right.len());
    let (mut at_left, mut at_right) = (0, 0);
    while let (Some(&one), Some(&other)) = (left.get(at_left), right.get(at_right)) {
        joined.push(one.min(other));
        at_left += usize::from(one <= other);
        at_right += usize::from(other <= one);
    }
    joined.extend(left[at_left..].iter().chain(&right[at_right..]));
    joined
}

fn encode(sorted: &[u32], dropped: u32) -> Vec<u8> {
    let mut positions: Vec<u64> = sorted.iter().map(|&hash| u64::from(hash >> dropped)).collect();
    dedup(&mut positions);
    let mut run = Vec::new();
    Encoder::new().encode(&positions, true, &mut run);
    run.shrink_to_fit();
    run
}

fn decode(run: &[u8], dropped: u32, hashes: &mut Vec<u32>) -> Result<()> {
    let mut positions = Vec::new();
    for frame in run.chunks(FRAME) {
        positions.clear();
        frame::decode(frame, &mut positions)?;
        hashes.extend(positions.iter().map(|&position| (position << dropped) as u32));
    }
    Ok(())
}
