//! Collects one segment's keys and writes its filter.

use std::ops::RangeInclusive;

use tidewrack_spans::{SpanId, TraceId, text::Token};

use super::{
    Directory, HEADER, LONG, LONG_RUNS, SHORT_RUNS,
    common::Common,
    inherit::{Hashes, Inheritance},
    key::{self, Key},
    key_set::KeySet,
    section::{self, LEFT_OUT, WRITE_BYTES, Writer},
};
use crate::{Io, Output, Result, budget::Pace, term::is_stem, threshold::Threshold};

/// For each section of runs: a segment seems to hold about one absent key in two to this power. A run of four only has to
/// sift the segments that hold its triples, so a few bits are enough.
pub(super) const RARITY: [u32; LONG_RUNS + 1] = [12, 8, 8, 4, 10];
/// The same for the triples of a filter that has no other runs.
const COARSE_RARITY: u32 = 4;
/// For each section, times a scale: the memory past which a filter gets coarser instead of larger.
const BUDGET: [usize; LONG_RUNS + 1] = [384 << 10, 640 << 10, 1024 << 10, 1024 << 10, 1280 << 10];
/// The least scale leaves room for a section in which every bit is set.
const SCALES: RangeInclusive<usize> = 4..=160;

/// Tokens wait until they are this many, and then go to one set after another. The tables of one set fit the CPU's cache, and
/// those of all, beside whatever else a merge is doing, don't.
const BATCH: Threshold = Threshold::new(1 << 18, 40);
/// Up to so many all wait until the filter is written, if there is room. Each set is then made in the memory of the one before, and touching
/// new memory costs about as much as sorting what it holds.
const ALL_WAIT: Threshold<u64> = Threshold::new(256 << 20, 0);
/// Their runs are hashed this many at a time.
const STEP: usize = 1024;
/// Stands between values. It is like an id, so no run holds it.
const BREAK: u32 = 1;

/// What a filter knows of its segment's text.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// Single words.
    Words,
    /// Words, and roughly their triples.
    Triples,
    /// Words, their triples, and the long runs of common ones. It takes half the time of a full one, and tells nearly as much of a small segment.
    LongRuns,
    /// Words, and their runs of every length.
    Full,
}

/// The keys of a segment that is being written.
pub struct Keys {
    words: KeySet,
    /// For each length of short run above one, unless it is left out.
    runs: [Option<KeySet>; SHORT_RUNS - 1],
    long_runs: Option<KeySet>,
    /// The digests of the tokens whose runs the sets still lack, after those of the [`Keys::CONTEXT`] before them.
    waiting: Vec<u32>,
    /// If all tokens can wait: how many they may be, and the budget that each set then has.
    if_all_wait: Option<(usize, usize)>,
    common: Common,
    lists_spans: bool,
}

impl Keys {
    /// How many tokens before a piece its keys depend on.
    pub const CONTEXT: usize = *LONG.end() - 1;

    /// An empty set, for a segment of at most this many tokens, trace ids and field names.
    pub fn new(tokens_at_most: u64) -> Keys {
        Keys::within(tokens_at_most, usize::MAX)
    }

    /// Like [`Keys::new`], but it stays within `memory` if that is at least [`Keys::bare_memory`]. The less it has,
    /// the slower it is, and in the end the more false positives its filter gives.
    pub fn within(tokens_at_most: u64, memory: usize) -> Keys {
        let fits = |&scale: &usize| memory_at(scale, tokens_at_most) <= memory;
        let scale = SCALES.rev().find(fits).unwrap_or(*SCALES.start());
        let set = |section: usize| KeySet::new(tokens_at_most, RARITY[section], budget(section, scale, tokens_at_most));
        let sizes =
            (1..BUDGET.len()).map(|section| KeySet::memory(budget(section, scale, tokens_at_most), tokens_at_most));
        let left = sizes.sum::<usize>().saturating_sub(size_of::<u32>().saturating_mul(tokens_at_most as usize));
        // That leaves room for sorting.
        let alone = left - left / 4;
        let can_wait = tokens_at_most <= ALL_WAIT.get()
            && KeySet::memory(alone, tokens_at_most) <= left
            && alone >= budget(SHORT_RUNS - 1, scale, tokens_at_most).min(3 * tokens_at_most as usize);
        Keys {
            if_all_wait: can_wait.then_some((tokens_at_most as usize, alone)),
            words: set(0),
            runs: std::array::from_fn(|at| Some(set(at + 1))),
            long_runs: Some(set(LONG_RUNS)),
            waiting: vec![BREAK; Keys::CONTEXT],
            common: Common::new(std::iter::empty()),
            lists_spans: false,
        }
    }

    /// How many of the commonest words of a segment with so many tokens are worth giving to [`Keys::set_common`].
    pub fn common_words(tokens: u64) -> usize {
        Common::words(tokens)
    }

    /// Says which words' runs get longer keys. It must come before any run is added. Any choice gives a sound filter.
    pub fn set_common<'a>(&mut self, words: impl Iterator<Item = &'a [u8]>) {
        self.common = Common::new(words.map(|word| key::digest(Token::new(word))));
    }

    /// The most memory that collecting and writing the keys of such a segment takes.
    pub fn memory(tokens_at_most: u64) -> usize {
        SCALES.map(|scale| memory_at(scale, tokens_at_most)).max().unwrap_or(0)
    }

    /// The same if all of its runs are inherited.
    pub fn memory_without_runs(tokens_at_most: u64) -> usize {
        let words = KeySet::memory(budget(0, *SCALES.end(), tokens_at_most), tokens_at_most);
        (words + Keys::bare_memory(tokens_at_most)).min(Keys::memory(tokens_at_most))
    }

    /// The least memory in which typical text still gets a filter that is worth having.
    pub fn least_memory(tokens_at_most: u64) -> usize {
        let for_quality = usize::try_from(tokens_at_most).unwrap_or(usize::MAX);
        for_quality.clamp(Keys::bare_memory(tokens_at_most), Keys::memory(tokens_at_most))
    }

    /// The least memory for a filter at all. It may rule out next to nothing.
    pub fn bare_memory(tokens_at_most: u64) -> usize {
        memory_at(*SCALES.start(), tokens_at_most)
    }

    /// What [`Keys::add_run`] needs to know of a token, or of its term.
    #[inline(always)]
    pub fn digest(token: Token) -> u32 {
        key::digest(token)
    }

    /// Notes that the segment holds this token or term. Once is enough. No search asks for a stem.
    #[inline]
    pub fn add_term(&mut self, term: &[u8]) {
        if !is_stem(term) {
            self.words.insert_distinct(&[Key::word(term).hash]);
        }
    }

    /// Adds the runs among consecutive tokens of one value, whose terms are added apart. When a value takes several
    /// calls, each must start with the last [`Keys::CONTEXT`] tokens before it, or phrases that cross from one call into
    /// the next are pruned. They wait for [`Keys::catch_up`].
    pub fn add_run(&mut self, mut digests: &[u32]) {
        if !self.has_runs() {
            return;
        }
        if let Some((tokens, _)) = self.if_all_wait {
            self.waiting.reserve_exact((tokens + Keys::CONTEXT).saturating_sub(self.waiting.len()));
        }
        if self.waiting.capacity() <= self.waiting.len() + digests.len() {
            self.waiting.reserve_exact(digests.len().max(self.waiting.len().min(BATCH.usual / 2)) + 1);
        }
        match digests.strip_prefix(&self.waiting[self.waiting.len() - Keys::CONTEXT..]) {
            Some(further) => digests = further,
            None => self.waiting.push(BREAK),
        }
        self.waiting.extend_from_slice(digests);
    }

    /// Hashes the runs that wait, if they are enough. [`Keys::memory`] allows for a block of text between two calls.
    pub async fn catch_up(&mut self) {
        if self.waiting.len() >= self.if_all_wait.map_or(BATCH.get(), |(tokens, _)| tokens + 2 * Keys::CONTEXT) {
            self.if_all_wait = None;
            for (set, section) in self.runs.iter_mut().chain([&mut self.long_runs]).zip(1..) {
                if let Some(set) = set {
                    add_runs((&self.waiting, &self.common), section, set).await;
                }
            }
            self.waiting.drain(..self.waiting.len() - Keys::CONTEXT);
        }
    }

    /// Whether [`Keys::add_run`] does anything.
    pub fn has_runs(&self) -> bool {
        self.runs.iter().any(Option::is_some)
    }

    /// Notes that the segment holds a span of this trace.
    pub fn add_trace(&mut self, trace: TraceId) {
        self.words.insert([(Key::trace(trace).hash, true)], &mut [0]);
    }

    /// Notes that the segment holds a span with this id. It must be told of all its spans, or of none.
    pub fn add_span(&mut self, span: SpanId) {
        self.lists_spans = true;
        self.words.insert_distinct(&[Key::span(span).hash]);
    }

    /// Notes that the segment holds a value of this field.
    pub fn add_field(&mut self, stored: &str) {
        let name = tidewrack_spans::query::Role::key_of(stored, false).unwrap_or(stored);
        self.words.insert([(Key::field(name).hash, true)], &mut [0]);
    }

    /// Leaves out what the filter need not know. It saves most before any run is added.
    pub fn limit(&mut self, detail: Detail) {
        if detail != Detail::Full {
            // These sets take less than the tokens would.
            self.if_all_wait = None;
            let [pairs, triples, fours] = std::mem::take(&mut self.runs);
            self.long_runs.take_if(|_| detail != Detail::LongRuns);
            if let Some(long_runs) = &mut self.long_runs {
                pairs.into_iter().chain(fours).for_each(|unused| long_runs.take_room_of(unused));
            }
            self.runs[1] = match detail {
                Detail::Words => None,
                Detail::Triples => triples.map(|set| set.coarsened(COARSE_RARITY)),
                _ => triples,
            };
        }
    }

    /// Makes the filter sharp enough for a segment so many times as large to inherit its runs. It must come before any run is added.
    pub fn make_heritable(&mut self, growth: u64) {
        // The inputs of that one will share so many keys that it misses one bit little.
        let spare_bits = (growth / 2).max(1).ilog2();
        self.runs.iter_mut().flatten().chain(&mut self.long_runs).for_each(|set| set.sharpen(spare_bits));
    }

    /// Writes the filter as a new object: a directory of one column.
    pub async fn write(self, out: &mut impl Output) -> Result<Directory> {
        self.write_sections(|_| Vec::new(), out).await
    }

    /// The same, with the runs of other filters.
    pub async fn write_with(self, io: &impl Io, from: &Inheritance<'_>, out: &mut impl Output) -> Result<Directory> {
        self.write_sections(|section| from.hashes(io, section), out).await
    }

    async fn write_sections<'a>(
        self,
        inherited: impl Fn(usize) -> Vec<Hashes<'a>>,
        out: &mut impl Output,
    ) -> Result<Directory> {
        out.write(HEADER).await?;
        let mut sections = Vec::new();
        for set in std::iter::once(Some(self.words)).chain(self.runs).chain([self.long_runs]) {
            let offset = section::end(&sections);
            sections.push(match set {
                Some(mut set) => {
                    if !sections.is_empty() {
                        self.if_all_wait.iter().for_each(|&(_, budget)| set.allow(budget));
                        add_runs((&self.waiting, &self.common), sections.len(), &mut set).await;
                    }
                    set.write(inherited(sections.len()), offset, out).await?
                }
                None => Writer::new(offset, 0).finish(vec![LEFT_OUT], out).await?,
            });
        }
        sections.push(self.common.write(self.lists_spans, section::end(&sections), out).await?);
        Ok(Directory::new(out.finish().await?, sections))
    }
}

/// Gives the set of a section the runs that end after the first [`Keys::CONTEXT`] tokens.
async fn add_runs((digests, common): (&[u32], &Common), section: usize, set: &mut KeySet) {
    let (mut pace, most) = (Pace::default(), LONG.count() * STEP.min(digests.len()));
    let (mut long, mut fresh) = (vec![0; most], vec![0; most]);
    for first in (Keys::CONTEXT..digests.len()).step_by(STEP) {
        let digests = &digests[first - Keys::CONTEXT..digests.len().min(first + STEP)];
        match section {
            1 => set.insert(short_runs::<2>(digests), &mut fresh),
            2 => set.insert(short_runs::<3>(digests), &mut fresh),
            3 => set.insert(short_runs::<4>(digests), &mut fresh),
            _ => {
                let count = common.long_runs(digests, &mut long);
                set.insert(long[..count].iter().map(|&hash| (hash, true)), &mut fresh);
            }
        }
        pace.spent(4 * STEP + set.take_nanos()).await;
    }
}

/// The hash of each run of `N` tokens that ends after the first [`Keys::CONTEXT`], and whether it is a key.
#[inline(always)]
fn short_runs<const N: usize>(digests: &[u32]) -> impl Iterator<Item = (u64, bool)> {
    let runs = digests[Keys::CONTEXT + 1 - N..].array_windows::<N>();
    runs.map(|run| (Key::run(run).hash, !key::is_id(run.iter().fold(0, |any, digest| any | digest))))
}

fn memory_at(scale: usize, tokens: u64) -> usize {
    (0..BUDGET.len()).map(|section| KeySet::memory(budget(section, scale, tokens), tokens)).sum::<usize>()
        + 3 * WRITE_BYTES
        + 3 * size_of::<u32>() * tokens.min(BATCH.usual as u64) as usize
}

fn budget(section: usize, scale: usize, tokens: u64) -> usize {
    // Typical text has a long run for every fourth token. Text of very few words has three at each, and gets coarse ones.
    let enough = if section == LONG_RUNS { tokens as usize + (256 << 10) } else { usize::MAX };
    (scale * BUDGET[section]).min(enough)
}
