//! Asks a directory which of its segments may match: how many keys are worth a request, and what they say.

use std::ops::Range;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, future::join_all, stream::FuturesUnordered};
use tidewrack_spans::TraceId;

use super::{
    COMMON_WORDS, Directory, KEYS_PER_ROUND, LONG_RUNS, SHORT_RUNS, corrupt,
    key::Key,
    plan::{FIRST_LOOK, Lookup, Plan, Purpose, Ranks, Wide},
    section::{LEFT_OUT, Section},
};
use crate::{Error, Io, Result, Reuse, budget::Claim, pause};

/// Searching a segment in vain costs about so many requests, and one more for so many bytes of its filter.
const VISIT: (usize, u64) = (3, 8 << 20);
/// A segment has about one block of terms for so many bytes of its filter.
const FILTER_PER_BLOCK: u64 = 8 << 10;
/// A second look may cost one part in so many of the searches that it could spare.
const SECOND_LOOK_SHARE: f64 = 3.0;
/// Below this cost, the segments that pass are too likely to be those that match.
const LEAST_STAKE: f64 = 120.0;

/// A guide that is not cached is read in pieces of this length, and at most so many beside one look.
const GUIDE_PIECES: (u64, usize) = (64 << 10, 2);

/// A row of a wide directory takes tens of microseconds, so more keys than this are decoded over several steps.
const KEYS_PER_STEP: usize = 32;

/// A round lasts until its slowest read. So in a directory of this many columns a look ends once half of its keys have come, if
/// the last two of those have left the same two columns or fewer.
const WIDE: usize = 16;
const SETTLED: usize = 2;

/// Every key of a first look, for when they cost no request.
const FREE: Ranks = [FIRST_LOOK as u16; _];

impl Lookup {
    /// Whether to call [`Directory::look_again`], if searching the segments that have passed would cost `stake` requests.
    pub fn is_worth_again(&self, stake: f64) -> bool {
        let is_left =
            |&(_, ranks): &(Key, Ranks)| (FIRST_LOOK as u16..u16::MAX).contains(&ranks[Purpose::Runs as usize]);
        stake >= LEAST_STAKE && self.keys.iter().any(is_left)
    }

    /// The numbers of the keys that have a rank below its depth.
    fn within(&self, depths: Ranks) -> impl Iterator<Item = usize> {
        (0..self.keys.len()).filter(move |&at| self.keys[at].1.iter().zip(depths).any(|(&rank, depth)| rank < depth))
    }
}

impl Directory {
    /// For each column, whether its segment may match. It takes at most one round, with more keys the more it lists.
    pub async fn candidates(&self, io: &impl Io, lookup: &Lookup) -> Result<Vec<bool>> {
        self.check()?;
        let lookup = lookup.wide.as_ref().filter(|wide| self.is_worth(wide)).map_or(lookup, |wide| &wide.lookup);
        let mut look = Look::new(self, lookup, vec![true; self.columns()]);
        let mut claim = Claim::empty(io);
        // Single words rule out less than runs do, but they are what a small cache keeps.
        let mut free = self.useful(FREE);
        free[Purpose::Words as usize] = FREE[Purpose::Words as usize];
        let mut cached: Vec<_> = lookup.within(free).collect();
        if look.narrow_from_memory(io, &cached, &mut claim)? {
            return Ok(look.passes);
        }
        cached.retain(|&key| look.frames[key].is_none());
        look.consult_guides(io, &cached).await?;
        cached.retain(|&key| !self.lacks(io, &look.locate(key)));
        look.read(io, cached, &mut claim).await?;
        let mut depths = self.useful(self.depths());
        depths[Purpose::Uncommon as usize] *= u16::from(!look.are_all_words_common()?);
        look.read(io, lookup.within(depths).collect(), &mut claim).await?;
        Ok(look.passes)
    }

    /// Narrows `passes` with further keys, in one round. See [`Lookup::is_worth_again`].
    pub async fn look_again(&self, io: &impl Io, lookup: &Lookup, passes: &[bool], stake: f64) -> Result<Vec<bool>> {
        self.check()?;
        let mut look = Look::new(self, lookup, (0..self.columns()).map(|at| passes.get(at) != Some(&false)).collect());
        let rank = |key: &usize| {
            let ranks = lookup.keys[*key].1;
            ranks[Purpose::Runs as usize].min(ranks[Purpose::Uncommon as usize])
        };
        let mut keys: Vec<_> = (0..lookup.keys.len()).filter(|key| rank(key) < u16::MAX).collect();
        keys.sort_by_key(rank);
        // Those of the first look count too, for an `OR` needs all its branches. They are likely to be cached.
        let known = lookup.within(self.useful(self.depths())).count();
        keys.truncate(known + ((stake / SECOND_LOOK_SHARE) as usize).min(KEYS_PER_ROUND));
        look.consult_guides(io, &keys).await?;
        look.read(io, keys, &mut Claim::empty(io)).await?;
        Ok(look.passes)
    }

    /// The same as [`Directory::candidates`], given all the bytes of its only object.
    pub fn candidates_in(&self, object: &Bytes, lookup: &Lookup) -> Result<Vec<bool>> {
        self.check()?;
        if object.len() as u64 != self.stored() {
            return Err(corrupt("these are not its bytes"));
        }
        let mut look = Look::new(self, lookup, vec![true; self.columns()]);
        for key in lookup.within(self.useful(FREE)) {
            let range = look.locate(key);
            look.frames[key] = Some(object.slice(range.start as usize..range.end as usize));
        }
        look.narrow(&mut |_, _| ())?;
        Ok(look.passes)
    }

    /// For each column, whether its segment may hold a span of any of the traces.
    pub async fn with_traces(&self, io: &impl Io, traces: &[TraceId]) -> Result<Vec<bool>> {
        let mut found = vec![false; self.columns()];
        for traces in traces.chunks(KEYS_PER_ROUND) {
            let more = self.candidates(io, &Lookup::of_traces(traces)).await?;
            found.iter_mut().zip(more).for_each(|(found, more)| *found |= more);
        }
        Ok(found)
    }

    /// Whether a request for each key of a long list costs less than half of what searching all its segments would.
    fn is_worth(&self, wide: &Wide) -> bool {
        let for_terms = (wide.phrases * self.columns()).min((self.stored() / FILTER_PER_BLOCK) as usize);
        2 * wide.keys <= VISIT.0 * self.columns() + (self.stored() / VISIT.1) as usize + for_terms
    }

    /// How many keys are worth a request each.
    fn depths(&self) -> Ranks {
        let (columns, weight) = (self.columns(), (self.stored() / VISIT.1) as usize);
        // With `k` keys about one large segment in `k` squared passes a passage in vain. Small ones do so far less often.
        let runs = (3..FIRST_LOOK).find(|keys| (keys - 2).pow(3) > weight + columns / 100).unwrap_or(FIRST_LOOK);
        // Large segments hold the parts of nearly any run.
        let doubt = if weight > columns { 0 } else { ((VISIT.0 * columns + weight) / 256).min(2) };
        [runs as u16, 2, 2, doubt as u16, runs as u16]
    }

    /// Reads some ranges, of which the damaged or missing ones give `None`.
    async fn read_intact(&self, io: &impl Io, ranges: &[Range<u64>], reuse: Reuse) -> Result<Vec<Option<Bytes>>> {
        let intact = |read| match read {
            Err(Error::Corrupt(_) | Error::Gone(_)) => Ok(None),
            read => Result::map(read, Some),
        };
        if let Some(all) = intact(self.read(io, ranges, reuse).await)? {
            return Ok(all.into_iter().map(Some).collect());
        }
        let singly = ranges.chunks(1).filter(|_| ranges.len() > 1 && self.outlives_damage());
        let reads = join_all(Vec::from_iter(singly.map(|range| self.read(io, range, reuse)))).await;
        reads.into_iter().map(|read| Ok(intact(read)?.and_then(|mut one| one.pop()))).collect()
    }

    /// Leaves out the purposes that no column has.
    fn useful(&self, mut depths: Ranks) -> Ranks {
        let [triples, longest] = [SHORT_RUNS - 2, SHORT_RUNS - 1].map(|section| &self.sections[section].slot_bits);
        let mut lacking = triples.iter().zip(longest).filter(|(_, longest)| **longest == LEFT_OUT).peekable();
        depths[Purpose::Words as usize] *= u16::from(lacking.peek().is_some());
        depths[Purpose::Triples as usize] *= u16::from(lacking.any(|(triples, _)| *triples != LEFT_OUT));
        depths
    }
}

/// One lookup in one directory.
struct Look<'a> {
    directory: &'a Directory,
    lookup: &'a Lookup,
    /// The number of slots in a row of each section.
    widths: Vec<u64>,
    /// For each of the lookup's keys, the frames around its row once they are read. Till then it rules nothing out.
    frames: Vec<Option<Bytes>>,
    /// And its cells in the guide, if there is one and they were cached.
    cells: Vec<Bytes>,
    /// Which columns hold each key that has been decoded.
    holders: Vec<Option<Vec<bool>>>,
    passes: Vec<bool>,
}

impl<'a> Look<'a> {
    fn new(directory: &'a Directory, lookup: &'a Lookup, passes: Vec<bool>) -> Look<'a> {
        let (mut widths, keys) = (Vec::from_iter(directory.sections.iter().map(Section::width)), lookup.keys.len());
        if widths[LONG_RUNS] == 0 && lookup.keys.iter().any(|(key, _)| key.section == LONG_RUNS) {
            // Their words are asked for only to tell whether those runs would be listed.
            widths[COMMON_WORDS] = 0;
        }
        let cells = vec![Bytes::new(); keys];
        Look { directory, lookup, widths, frames: vec![None; keys], cells, holders: vec![None; keys], passes }
    }

    /// A key's section, and the positions of its row.
    fn row(&self, key: usize) -> (&'a Section, Range<u64>) {
        let key = self.lookup.keys[key].0;
        let width = self.widths[key.section];
        (&self.directory.sections[key.section], key.row() * width..(key.row() + 1) * width)
    }

    fn locate(&self, key: usize) -> Range<u64> {
        let (section, row) = self.row(key);
        section.locate(row, &self.cells[key])
    }

    /// Takes the cells of some keys from the cache. Waiting for others would cost a round, and spare only bytes.
    async fn consult_guides(&mut self, io: &impl Io, keys: &[usize]) -> Result<()> {
        let place = |&key: &usize| {
            let (section, row) = self.row(key);
            Some((key, section.guide.as_ref()?.locate(&row))).filter(|(_, cells)| !self.directory.lacks(io, cells))
        };
        let (keys, places): (Vec<_>, Vec<_>) = keys.iter().filter_map(place).unzip();
        for (key, cells) in keys.into_iter().zip(self.directory.read_intact(io, &places, Reuse::Always).await?) {
            self.cells[key] = cells.unwrap_or_default();
        }
        Ok(())
    }

    /// Pieces of the guides that some keys had to do without. Reading them spares later searches.
    fn missed_guides(&self, keys: &[usize]) -> Vec<Range<u64>> {
        let piece = |&key: &usize| {
            let (section, row) = self.row(key);
            let guide = section.guide.as_ref().filter(|_| self.cells[key].is_empty())?;
            let (cells, len) = (guide.locate(&row), GUIDE_PIECES.0);
            Some((cells.start / len * len).max(guide.bytes.start)..cells.end.next_multiple_of(len).min(guide.bytes.end))
        };
        keys.iter().filter_map(piece).take(GUIDE_PIECES.1).collect()
    }

    /// Reads some keys in one round, unless no column is left, and applies them.
    async fn read<I: Io>(&mut self, io: &I, mut keys: Vec<usize>, claim: &mut Claim<'_, I>) -> Result<()> {
        let section = |key: &usize| self.lookup.keys[*key].0.section;
        keys.retain(|key| self.frames[*key].is_none() && self.widths[section(key)] > 0);
        if keys.is_empty() || !self.passes.contains(&true) {
            return Ok(());
        }
        // The classes of common words are few, and every short phrase asks for some.
        let (common, rest): (Vec<_>, Vec<_>) = keys.iter().partition(|key| section(key) == COMMON_WORDS);
        let [of_common, of_rest] =
            [&common, &rest].map(|keys| Vec::from_iter(keys.iter().map(|&key| self.locate(key))));
        let guides = self.missed_guides(&keys);
        let bytes: u64 = of_common.iter().chain(&of_rest).chain(&guides).map(|range| range.end - range.start).sum();
        claim.grow(bytes as usize + keys.len() * self.passes.len())?;
        let directory = self.directory;
        let is_raced =
            directory.columns() >= WIDE && guides.is_empty() && (2 * SETTLED..=KEYS_PER_STEP).contains(&rest.len());
        let together = if is_raced { 1 } else { rest.len().max(1) };
        let groups =
            rest.chunks(together).zip(of_rest.chunks(together)).map(|(keys, ranges)| (keys, ranges, Reuse::Maybe));
        let groups =
            groups.chain([(&common[..], &of_common[..], Reuse::Always), (&[][..], &guides[..], Reuse::Always)]);
        let mut reads = FuturesUnordered::new();
        for (keys, ranges, reuse) in groups.filter(|(_, ranges, _)| !ranges.is_empty()).collect::<Vec<_>>() {
            reads.push(directory.read_intact(io, ranges, reuse).map_ok(move |frames| (keys, frames)));
        }
        let (mut steady, mut left) = (0, usize::MAX);
        while let Some(first) = reads.next().await {
            let mut next = Some(first);
            while let Some((keys, frames)) = next.transpose()? {
                keys.iter().zip(frames).for_each(|(&key, frames)| self.frames[key] = frames);
                steady += 1;
                next = reads.next().now_or_never().flatten();
            }
            if is_raced {
                self.narrow(&mut |_, _| ())?;
                let before = std::mem::replace(&mut left, self.passes.iter().filter(|&&passes| passes).count());
                steady *= usize::from(left == before);
                if left == 0 || (left <= SETTLED && steady >= SETTLED && 2 * reads.len() <= rest.len()) {
                    return Ok(());
                }
            }
        }
        for keys in keys.chunks(KEYS_PER_STEP).skip(1) {
            keys.iter().try_for_each(|&key| self.holders(key).map(drop))?;
            pause().await;
        }
        self.narrow(&mut |_, _| ())
    }

    /// Applies those of some keys, in order of number, that are in memory. Each is fetched only if it can still change the
    /// answer, and mostly the first rules a small directory out. Returns whether the others could change nothing.
    fn narrow_from_memory<I: Io>(&mut self, io: &I, keys: &[usize], claim: &mut Claim<'_, I>) -> Result<bool> {
        let (mut has_missed, mut tries, mut bytes) = (false, 0..KEYS_PER_STEP, 0);
        self.narrow(&mut |look, key| {
            let (section, row) = look.row(key);
            if !row.is_empty() && keys.binary_search(&key).is_ok() {
                let frames = tries.next().and_then(|_| {
                    let cells = section.guide.as_ref().map(|guide| look.directory.in_memory(io, &guide.locate(&row)));
                    look.directory.in_memory(io, &section.locate(row, &cells.unwrap_or(Some(Bytes::new()))?))
                });
                has_missed |= frames.is_none();
                bytes += frames.as_ref().map_or(0, |frames| frames.len() + section.columns());
                look.frames[key] = frames;
            }
        })?;
        claim.grow(bytes)?;
        Ok(!has_missed || !self.passes.contains(&true))
    }

    /// Whether every column that is left is known to count all the words of the lookup's long runs as common.
    fn are_all_words_common(&mut self) -> Result<bool> {
        let (sections, passes) = (&self.directory.sections, self.passes.clone());
        let mut are_common =
            sections[LONG_RUNS].slot_bits.iter().zip(&passes).all(|(&bits, is_left)| !is_left || bits != LEFT_OUT);
        for (key, _) in self.lookup.keys.iter().enumerate().filter(|(_, (key, _))| key.section == COMMON_WORDS) {
            are_common = are_common
                && self
                    .holders(key)?
                    .is_some_and(|holders| holders.iter().zip(&passes).all(|(holds, is_left)| *holds || !is_left));
        }
        Ok(are_common)
    }

    fn holders(&mut self, key: usize) -> Result<Option<&[bool]>> {
        if let (None, Some(frames)) = (&self.holders[key], &self.frames[key]) {
            let (wanted, (section, _)) = (self.lookup.keys[key].0, self.row(key));
            if !section.lost.iter().any(|rows| rows.contains(&(wanted.row() as u32))) {
                self.holders[key] = Some(section.holders(wanted, frames)?);
            }
        }
        Ok(self.holders[key].as_deref())
    }

    /// `fetch` is called with each key that is needed and has no frames, and may give it some.
    fn narrow(&mut self, fetch: &mut dyn FnMut(&mut Self, usize)) -> Result<()> {
        let mut passes = std::mem::take(&mut self.passes);
        self.apply(&self.lookup.plan, &mut passes, fetch)?;
        self.passes = passes;
        Ok(())
    }

    /// Clears the columns that fail a condition. It decodes no key that can't change that.
    fn apply(&mut self, plan: &Plan, passes: &mut [bool], fetch: &mut dyn FnMut(&mut Self, usize)) -> Result<()> {
        match plan {
            Plan::Has(key) | Plan::Lacks(key) => {
                let key = self.lookup.keys.partition_point(|(other, _)| other < key);
                if self.frames[key].is_none() {
                    fetch(self, key);
                }
                let (wanted, holders) = (matches!(plan, Plan::Has(_)), self.holders(key)?.unwrap_or_default());
                passes.iter_mut().zip(holders).for_each(|(passes, &holds)| *passes &= holds == wanted);
            }
            Plan::Ranked(_, _, plan) => self.apply(plan, passes, fetch)?,
            Plan::All(plans) => {
                for plan in plans {
                    if passes.contains(&true) {
                        self.apply(plan, passes, fetch)?;
                    }
                }
            }
            Plan::Any(plans) => {
                let mut failing = passes.to_vec();
                for plan in plans {
                    if failing.contains(&true) {
                        let mut saved = failing.clone();
                        self.apply(plan, &mut saved, fetch)?;
                        failing.iter_mut().zip(saved).for_each(|(failing, saved)| *failing &= !saved);
                    }
                }
                passes.iter_mut().zip(failing).for_each(|(passes, failing)| *passes &= !failing);
            }
        }
        Ok(())
    }
}
