//! A set of hashes that stays within a memory budget, however many it is given.
//!
//! Hashes are dealt into buckets by their top bits, so each bucket is sorted within the CPU's cache and no step is
//! long. Each bucket has an equal share of the budget. When that is full its hashes become a Rice-coded run, and when
//! the runs leave too little room they are joined. If that is not enough its hashes lose their lowest bits: the filter
//! gets more false positives, never a miss. Once they have so few bits left that a bitmap of all fits, that takes the place
//! of the runs, and nothing is sorted any more.

use super::{
    ROW_BITS,
    frame::{self, Encoder, FRAME},
    inherit::Hashes,
    section::{Section, Writer},
};
use crate::{
    Output, Result,
    budget::Pace,
    prefetch::prefetch,
    radix::{Sorter, dedup, mark, read_marks},
};

/// A set has a bucket for about this many insertions, up to two to the power of `MAX_BUCKET_BITS`.
const BUCKET_INSERTIONS: u64 = 16 << 10;
const MAX_BUCKET_BITS: u32 = 8;
/// The least and the most entries of the table of recent hashes. Larger ones cost more in cache misses
/// than they save in sorting.
const RECENT: (u64, u64) = (1 << (MAX_BUCKET_BITS + 1), 1 << 14);
/// Inherited hashes are joined about this many at a time, within the CPU's cache.
const JOINED: u64 = 32 << 10;

pub struct KeySet {
    /// Tags of the latest hashes, indexed by their top bits.
    recent: Vec<u32>,
    /// Of each bucket, the next 32 bits of the hashes that are not in a run.
    pending: Vec<Vec<u32>>,
    spilled: Vec<Spilled>,
    rarity: u32,
    /// The bytes that each bucket may take.
    share: usize,
    /// How many hashes a bucket is likely to get at most.
    likely: usize,
    sorter: Sorter,
    /// About how long it has spent on full buckets.
    nanos: usize,
}

#[derive(Clone, Default)]
struct Spilled {
    runs: Vec<Vec<u8>>,
    bitmap: Vec<u64>,
    /// How many low bits those have lost.
    dropped: u32,
}

impl KeySet {
    /// A set for about this many insertions, in whose filter about one absent key in `2^rarity` will seem present. Its
    /// hashes take at most `budget` bytes.
    pub fn new(insertions: u64, rarity: u32, budget: usize) -> KeySet {
        let buckets = buckets(insertions);
        let dropped = (buckets.ilog2() + u32::BITS).saturating_sub(precision_for(insertions, rarity));
        KeySet {
            recent: vec![0; recent(insertions)],
            pending: vec![Vec::new(); buckets],
            spilled: vec![Spilled { dropped, ..Spilled::default() }; buckets],
            rarity,
            share: budget / buckets,
            likely: likely(insertions),
            sorter: Sorter::default(),
            nanos: 0,
        }
    }

    /// The same set, with a lower rarity.
    pub fn coarsened(self, rarity: u32) -> KeySet {
        KeySet { rarity, ..self }
    }

    /// Keeps so many more bits of each hash. It must come before any insertion.
    pub fn sharpen(&mut self, bits: u32) {
        self.rarity += bits;
        self.spilled.iter_mut().for_each(|spilled| spilled.dropped = spilled.dropped.saturating_sub(bits));
    }

    /// The most memory that a set with this budget takes for this many insertions.
    pub fn memory(budget: usize, insertions: u64) -> usize {
        let (buckets, likely) = (buckets(insertions), likely(insertions));
        // One bucket at a time is decoded, sorted and coded again, with some 16 bytes a hash.
        let scratch = 16 * likely.min(2 * budget / buckets);
        budget.min(likely.saturating_mul(4 * buckets)) + scratch + 4 * recent(insertions) + (64 << 10)
    }

    fn bucket_bits(&self) -> u32 {
        self.pending.len().trailing_zeros()
    }

    /// Gives it another budget. It must come before any insertion.
    pub fn allow(&mut self, budget: usize) {
        self.share = budget / self.pending.len();
    }

    /// Adds the memory of another set for as many insertions to its budget.
    pub fn take_room_of(&mut self, other: KeySet) {
        self.share += other.share.min(size_of::<u32>() * other.likely);
    }

    /// Adds those of some hashes that are marked true. `fresh` is scratch space for them all.
    #[inline(never)]
    pub fn insert(&mut self, hashes: impl IntoIterator<Item = (u64, bool)>, fresh: &mut [u64]) {
        // Many are repeats, and which ones can't be predicted, so they are weeded out without a branch.
        let recent = &mut self.recent[..];
        let (index_bits, mut count) = (recent.len().trailing_zeros(), 0);
        for (hash, is_key) in hashes {
            // The index and the tag together cover every bit that is kept, and only a key's tag is odd.
            let (index, tag) = split(hash, index_bits);
            let tag = tag & !1 | u32::from(is_key);
            fresh[count] = hash;
            count += (tag & u32::from(std::mem::replace(&mut recent[index], tag) != tag)) as usize;
        }
        self.insert_distinct(&fresh[..count]);
    }

    /// Adds hashes that are unlikely to be in the set.
    #[inline]
    pub fn insert_distinct(&mut self, hashes: &[u64]) {
        let bucket_bits = self.bucket_bits();
        let mut pending = &mut self.pending[..];
        for &hash in hashes {
            let (bucket, rest) = split(hash, bucket_bits);
            if pending[bucket].len() == pending[bucket].capacity() {
                self.make_room(bucket);
                pending = &mut self.pending;
            }
            let hashes = &mut pending[bucket];
            prefetch(hashes, hashes.len() + 16);
            hashes.push(rest);
        }
    }

    /// About how long it has spent on full buckets since the last call.
    pub fn take_nanos(&mut self) -> usize {
        std::mem::take(&mut self.nanos)
    }

    #[cold]
    fn make_room(&mut self, bucket: usize) {
        if !self.pending[bucket].is_empty() {
            self.spill(bucket);
        }
        let mut room = (self.share.saturating_sub(self.spilled[bucket].bytes()) / 4).min(self.likely);
        if room < self.likely {
            // Otherwise all buckets would fill at once, and hold up one unlucky caller.
            room -= room * bucket / self.pending.len() / 4;
        }
        self.pending[bucket] = Vec::with_capacity(room.max(64));
    }

    fn spill(&mut self, bucket: usize) {
        let (share, coarsest) = (self.share, self.bucket_bits() + u32::BITS - ROW_BITS);
        let (mut hashes, spilled) = (std::mem::take(&mut self.pending[bucket]), &mut self.spilled[bucket]);
        hashes.iter_mut().for_each(|hash| *hash >>= spilled.dropped);
        if !spilled.bitmap.is_empty() {
            return mark(&hashes, &mut spilled.bitmap);
        }
        self.sorter.sort_distinct(&mut hashes, u32::BITS - spilled.dropped);
        self.nanos += 10 * hashes.len();
        spilled.runs.push(encode(&hashes));
        if spilled.bytes() <= share - share / 8 {
            return;
        }
        // The runs are this process's own, so decoding can't fail; if it did, `write` would report it.
        let Ok(mut hashes) = self.sorted(bucket, self.spilled[bucket].dropped) else { return };
        self.nanos += 15 * hashes.len();
        // Hashes of b bits are coded in about b - log2(their number) + 1.5 bits each. This counts quarters of bits.
        let quarters_each = (4 * 8 * (share - share / 4) / hashes.len()) as u32;
        let affordable = (quarters_each + (hashes.len() as u128).pow(4).ilog2()).saturating_sub(5) / 4;
        let before = self.spilled[bucket].dropped;
        let bitmap_bits = (7 * share).max(1).ilog2();
        let dropped = u32::BITS.saturating_sub(affordable.max(bitmap_bits)).clamp(before, coarsest);
        hashes.iter_mut().for_each(|hash| *hash >>= dropped - before);
        let spilled = &mut self.spilled[bucket];
        *spilled = Spilled { dropped, ..Spilled::default() };
        if u32::BITS - dropped <= bitmap_bits {
            spilled.bitmap = vec![0; (1usize << (u32::BITS - dropped)).div_ceil(64)];
            return mark(&hashes, &mut spilled.bitmap);
        }
        dedup(&mut hashes);
        spilled.runs.push(encode(&hashes));
    }

    /// A bucket's distinct hashes in order, without so many low bits, which are no fewer than its runs have lost.
    fn sorted(&mut self, bucket: usize, dropped: u32) -> Result<Vec<u32>> {
        if let Spilled { bitmap, dropped: lost, .. } = &mut self.spilled[bucket]
            && !bitmap.is_empty()
        {
            let mut hashes = Vec::from_iter(self.pending[bucket].iter().map(|hash| hash >> *lost));
            mark(&hashes, bitmap);
            hashes.resize(bitmap.iter().map(|word| word.count_ones() as usize).sum(), 0);
            read_marks(bitmap, &mut hashes);
            hashes.iter_mut().for_each(|hash| *hash >>= dropped - *lost);
            dedup(&mut hashes);
            return Ok(hashes);
        }
        let mut hashes: Vec<u32> = self.pending[bucket].iter().map(|hash| hash >> dropped).collect();
        let (spilled, mut positions) = (&self.spilled[bucket], Vec::new());
        for frame in spilled.runs.iter().flat_map(|run| run.chunks(FRAME)) {
            positions.clear();
            frame::decode(frame, &mut positions)?;
            hashes.extend(positions.iter().map(|&position| (position >> (dropped - spilled.dropped)) as u32));
        }
        self.sorter.sort_distinct(&mut hashes, u32::BITS - dropped);
        Ok(hashes)
    }

    /// Writes the set, with the hashes that it inherits, as a section of one column.
    pub async fn write(
        mut self,
        mut inherited: Vec<Hashes<'_>>,
        offset: u64,
        out: &mut impl Output,
    ) -> Result<Section> {
        for hashes in &mut inherited {
            hashes.nudge().await;
        }
        let (buckets, all_bits, mut pace) = (self.pending.len(), self.bucket_bits() + u32::BITS, Pace::default());
        let lost = self.spilled.iter().map(|spilled| spilled.dropped).max().unwrap_or(0);
        // Hashes are uniform, so a few buckets tell the number of distinct ones well enough.
        let (sampled, mut distinct) = (buckets.div_ceil(64), 0);
        for bucket in 0..sampled {
            let hashes = self.sorted(bucket, lost)?.len();
            distinct += (hashes * buckets / sampled) as u64;
            pace.spent(10 * hashes).await;
        }
        distinct += inherited.iter().map(|hashes| hashes.count).sum::<u64>();
        let known = inherited.iter().map(|hashes| hashes.precision).fold(all_bits - lost, u32::min);
        let precision = precision_for(distinct, self.rarity).min(known);

        let (mut writer, dropped) = (Writer::new(offset, distinct), all_bits - precision);
        // A step is a range of hashes within a bucket, so many bits wide.
        let steps = if inherited.is_empty() { 1 } else { (distinct / JOINED / buckets as u64).next_power_of_two() };
        let (step_bits, mut joined) = ((u32::BITS - dropped).saturating_sub(steps.ilog2()), Vec::new());
        for bucket in 0..buckets as u64 {
            let own = self.sorted(bucket as usize, dropped)?;
            (self.pending[bucket as usize], self.spilled[bucket as usize]) = Default::default();
            let (mut own, first) = (&own[..], bucket << (u32::BITS - dropped));
            for start in (first..(bucket + 1) << (u32::BITS - dropped)).step_by(1 << step_bits) {
                let (end, mut base) = (start + (1 << step_bits), first);
                let mut hashes;
                (hashes, own) = own.split_at(own.partition_point(|&hash| first + u64::from(hash) < end));
                if !inherited.is_empty() {
                    joined.clear();
                    joined.extend(hashes.iter().map(|hash| hash - (start - first) as u32));
                    for hashes in &mut inherited {
                        hashes.take(start..end, precision, &mut joined).await?;
                    }
                    self.sorter.sort_distinct(&mut joined, step_bits);
                    (hashes, base) = (&joined, start);
                }
                for hashes in hashes.chunks(2048) {
                    writer.queue.extend(hashes.iter().map(|&hash| base | u64::from(hash)));
                    writer.drain(out).await?;
                    pace.spent(15 * hashes.len()).await;
                }
            }
        }
        writer.finish(vec![(precision - ROW_BITS) as u8], out).await
    }
}

impl Spilled {
    fn bytes(&self) -> usize {
        self.runs.iter().map(Vec::len).sum::<usize>() + size_of_val(&self.bitmap[..])
    }
}

fn buckets(insertions: u64) -> usize {
    (insertions / BUCKET_INSERTIONS).min(1 << MAX_BUCKET_BITS).next_power_of_two() as usize
}

fn recent(insertions: u64) -> usize {
    (insertions / 8).clamp(RECENT.0, RECENT.1).next_power_of_two() as usize
}

fn likely(insertions: u64) -> usize {
    (insertions / buckets(insertions) as u64) as usize + 64
}

/// A hash's top bits, and the 32 after them.
#[inline(always)]
fn split(hash: u64, bits: u32) -> (usize, u32) {
    let top = hash >> (u32::BITS - bits);
    ((top >> u32::BITS) as usize, top as u32)
}

/// How many bits of each hash a filter of this many keys needs.
pub fn precision_for(keys: u64, rarity: u32) -> u32 {
    // The factor is the root of two, which rounds to the nearest power.
    ((keys.saturating_mul(181) / 128).max(1).ilog2() + rarity).max(ROW_BITS)
}

fn encode(sorted: &[u32]) -> Vec<u8> {
    let positions: Vec<u64> = sorted.iter().map(|&hash| hash.into()).collect();
    let mut run = Vec::new();
    Encoder::new().encode(&positions, true, &mut run);
    run.shrink_to_fit();
    run
}
