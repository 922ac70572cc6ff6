//! Collects one segment's keys and writes its filter.

use std::ops::RangeInclusive;

use tidewrack_spans::{TraceId, text::Token};

use super::{
    Directory, HEADER, LONG, LONG_RUNS, SHORT_RUNS,
    common::Common,
    inherit::{Hashes, Inheritance, SPARE_BITS},
    key::{self, Key},
    key_set::KeySet,
    section::{self, LEFT_OUT, WRITE_BYTES, Writer},
};
use crate::{Io, Output, Result};

/// For each section of runs: a segment seems to hold about one absent key in two to this power. A run of four only has to
/// sift the segments that hold its triples, so a few bits are enough.
pub(super) const RARITY: [u32; LONG_RUNS + 1] = [12, 8, 8, 4, 10];
/// The same for the triples of a filter that has no other runs.
const COARSE_RARITY: u32 = 4;
/// For each section, times a scale: the memory past which a filter gets coarser instead of larger.
const BUDGET: [usize; LONG_RUNS + 1] = [384 << 10, 640 << 10, 1024 << 10, 1024 << 10, 1280 << 10];
/// The least scale leaves room for a section in which every bit is set.
const SCALES: RangeInclusive<usize> = 4..=160;

/// Hashes go to the sets about this many at a time, so that their cache misses overlap.
const BATCH: usize = 1024;

/// What a filter knows of its segment's text.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// Single words.
    Words,
    /// Words, and roughly their triples.
    Triples,
    /// Words, and their runs of every length.
    Full,
}

/// The keys of a segment that is being written.
pub struct Keys {
    words: KeySet,
    /// For each length of short run above one, unless it is left out.
    runs: [Option<KeySet>; SHORT_RUNS - 1],
    /// The hashes of runs on their way to each of those, and how many there are.
    batches: Box<[[u64; 2 * BATCH]; SHORT_RUNS - 1]>,
    lens: [usize; SHORT_RUNS - 1],
    /// The long runs, unless they are left out, with those on their way there.
    long_runs: Option<(KeySet, Vec<u64>)>,
    common: Common,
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
        Keys {
            words: set(0),
            runs: std::array::from_fn(|at| Some(set(at + 1))),
            batches: Box::new([[0; _]; _]),
            lens: [0; _],
            long_runs: Some((set(LONG_RUNS), Vec::new())),
            common: Common::new(std::iter::empty()),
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

    /// Notes that the segment holds this token or term. Once is enough.
    #[inline]
    pub fn add_term(&mut self, term: &[u8]) {
        self.words.insert_distinct(&[Key::word(term).hash]);
    }

    /// Adds the runs among consecutive tokens of one value, whose terms are added apart. When a value takes several
    /// calls, each must start with the last [`Keys::CONTEXT`] tokens before it, or phrases that cross from one call into
    /// the next are pruned.
    pub fn add_run(&mut self, digests: &[u32]) {
        if !self.has_runs() {
            return;
        }
        if let Some((set, hashes)) = &mut self.long_runs {
            self.common.long_runs(digests, hashes);
            if hashes.len() >= BATCH {
                set.insert(hashes);
                hashes.clear();
            }
        }
        // The hashes of the runs that end at the current token, and how many of them have no id-like token.
        let (mut hashes, mut plain) = ([0; SHORT_RUNS], 0);
        for block in digests.chunks(BATCH) {
            let mut lens = self.lens;
            for &digest in block {
                let next = u64::from(digest);
                hashes = std::array::from_fn(|at| if at == 0 { next } else { key::chain(hashes[at - 1], next) });
                plain = (plain + 1) & (usize::from(key::is_id(digest)).wrapping_sub(1));
                for (batch, len) in lens.iter_mut().enumerate() {
                    self.batches[batch][*len % (2 * BATCH)] = hashes[batch + 1];
                    *len += usize::from(batch + 1 < plain);
                }
            }
            self.lens = lens;
            // There are no more of the longer runs than of pairs.
            if lens[0] >= BATCH {
                self.flush();
            }
        }
    }

    /// Whether [`Keys::add_run`] does anything.
    pub fn has_runs(&self) -> bool {
        self.runs.iter().any(Option::is_some)
    }

    fn flush(&mut self) {
        for ((set, batch), len) in self.runs.iter_mut().zip(&mut *self.batches).zip(std::mem::take(&mut self.lens)) {
            set.iter_mut().for_each(|set| set.insert(&mut batch[..len]));
        }
    }

    /// Notes that the segment holds a span of this trace.
    pub fn add_trace(&mut self, trace: TraceId) {
        self.words.insert(&mut [Key::trace(trace).hash]);
    }

    /// Notes that the segment holds a value of this field.
    pub fn add_field(&mut self, name: &str) {
        self.words.insert(&mut [Key::field(name).hash]);
    }

    /// Leaves out what the filter need not know. It saves most before any run is added.
    pub fn limit(&mut self, detail: Detail) {
        if detail != Detail::Full {
            self.long_runs = None;
            let [_, triples, _] = std::mem::take(&mut self.runs);
            self.runs[1] = triples.filter(|_| detail == Detail::Triples).map(|set| set.coarsened(COARSE_RARITY));
        }
    }

    /// Makes the filter sharp enough for a larger segment to inherit its runs. It must come before any run is added.
    pub fn make_heritable(&mut self) {
        let long_runs = self.long_runs.iter_mut().map(|(set, _)| set);
        self.runs.iter_mut().flatten().chain(long_runs).for_each(|set| set.sharpen(SPARE_BITS));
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
        mut self,
        inherited: impl Fn(usize) -> Vec<Hashes<'a>>,
        out: &mut impl Output,
    ) -> Result<Directory> {
        self.flush();
        out.write(HEADER).await?;
        let long_runs = self.long_runs.map(|(mut set, mut hashes)| {
            set.insert(&mut hashes);
            set
        });
        let mut sections = Vec::new();
        for set in std::iter::once(Some(self.words)).chain(self.runs).chain([long_runs]) {
            let offset = section::end(&sections);
            sections.push(match set {
                Some(set) => set.write(inherited(sections.len()), offset, out).await?,
                None => Writer::new(offset, 0).finish(vec![LEFT_OUT], out).await?,
            });
        }
        sections.push(self.common.write(section::end(&sections), out).await?);
        Ok(Directory::new(out.finish().await?, sections))
    }
}

fn memory_at(scale: usize, tokens: u64) -> usize {
    (0..BUDGET.len()).map(|section| KeySet::memory(budget(section, scale, tokens), tokens)).sum::<usize>()
        + 3 * WRITE_BYTES
}

fn budget(section: usize, scale: usize, tokens: u64) -> usize {
    // Typical text has a long run for every fourth token. Text of very few words has three at each, and gets coarse ones.
    let enough = if section == LONG_RUNS { tokens as usize + (256 << 10) } else { usize::MAX };
    (scale * BUDGET[section]).min(enough)
}
