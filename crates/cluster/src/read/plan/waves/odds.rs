//! How many hits a source is likely to have, by what the directories pass and by what other sources had.

use tidewrack_index::Search;
use tidewrack_spans::Status;

use super::{Matches, Source, may_be_rare};

/// Text comes again in later turns of a conversation, so one occurrence is in about this many spans.
const REPEATS: f64 = 3.0;
/// A query that the directories find everywhere is taken to occur once in this many spans.
const DENSEST: f64 = 50.0;
/// The share of spans that are taken to be errors, or slow. Directories know nothing of that.
const UNUSUAL: f64 = 0.02;
/// Matches are scarce if the directories rule out so many times what they pass.
const SCARCE: f64 = 16.0;
/// So many segments show how many hits a large one has.
const KNOWING: f64 = 16.0;

/// What some sources have, in all.
#[derive(Clone, Copy, Default)]
pub struct Seen {
    pub hits: f64,
    spans: f64,
    /// The [weight](Odds::weight) of those that their directories passed, and of the ones among them that are known to have no match.
    pub passed: f64,
    vain: f64,
}

#[derive(Clone, Copy)]
pub struct Odds {
    hits_per_occurrence: f64,
    may_be_rare: bool,
    /// Whether it has a filter or a field.
    pub is_narrowed: bool,
    /// The spans of the mean segment.
    usual: f64,
    /// How many segments the directories have passed and ruled out, and their weights.
    pub passed: (u64, f64),
    pub ruled_out: (u64, f64),
    ruled_out_spans: u64,
    pub seen: Seen,
}

impl Odds {
    pub fn new(search: &Search, segments: &[Source]) -> Self {
        let filter = &search.filter;
        let has_labels = filter.status.is_some() || filter.service.is_some() || filter.name.is_some();
        let is_unusual = filter.status == Some(Status::Error) || filter.min_duration_ns > 0;
        let repeats = if search.by_trace { 1.0 } else { REPEATS };
        Self {
            hits_per_occurrence: if is_unusual { REPEATS * UNUSUAL } else { repeats },
            may_be_rare: may_be_rare(search),
            is_narrowed: has_labels || search.query.phrases().iter().any(|phrase| phrase.fields.is_some()),
            usual: (segments.iter().map(|it| it.spans).sum::<u64>() as f64 / segments.len().max(1) as f64).max(1.0),
            passed: (0, 0.0),
            ruled_out: (0, 0.0),
            ruled_out_spans: 0,
            seen: Seen::default(),
        }
    }

    /// 1 for a segment of the usual size. A smaller one has a coarser filter, so it says less that it was passed.
    pub fn weight(&self, source: &Source) -> f64 {
        (source.spans as f64 / self.usual).min(1.0)
    }

    pub fn is_large(&self, source: &Source) -> bool {
        self.weight(source) > 0.5
    }

    /// Whether a source is known to have so few hits that a preview would only put them off.
    pub fn is_slight(&self, source: &Source, missing: f64) -> bool {
        let is_known = !self.is_large(source) || self.seen.passed >= KNOWING;
        match source.matches {
            Matches::Exactly(count) => (count as f64) < missing,
            _ => source.is_passed() && is_known && self.hits(source) < 1.0,
        }
    }

    /// A directory has answered for a segment.
    pub fn judge(&mut self, source: &Source, is_passed: bool) {
        let (weight, side) = (self.weight(source), if is_passed { &mut self.passed } else { &mut self.ruled_out });
        *side = (side.0 + 1, side.1 + weight);
        self.ruled_out_spans += if is_passed { 0 } else { source.spans };
    }

    /// Adds a source whose hits are known, without those.
    pub fn add(&mut self, source: &Source) {
        let passed = if source.is_passed() { self.weight(source) } else { 0.0 };
        self.seen.spans += source.spans as f64;
        self.seen.passed += passed;
        self.seen.vain += if source.matches == Matches::Exactly(0) { passed } else { 0.0 };
    }

    /// Whether the directories pass so little that all of it is likely to be on a page of `limit`.
    pub fn is_scarce(&self, limit: usize) -> bool {
        SCARCE * self.passed.1 < self.ruled_out.1 && self.could_be_scarce(limit)
    }

    pub fn could_be_scarce(&self, limit: usize) -> bool {
        self.passed.1 * REPEATS <= limit as f64
    }

    /// About how many spans there are for each match.
    pub fn spacing(&self) -> u32 {
        self.rate().recip() as u32
    }

    /// The hits that were seen, and one more. Most searches that find nothing in a large segment find next to nothing in any.
    fn hopeful(&self) -> f64 {
        if self.seen.hits == 0.0 && self.seen.passed > 0.5 { 1.0 / REPEATS } else { self.seen.hits + 1.0 }
    }

    fn rate(&self) -> f64 {
        let by_directories = DENSEST + self.ruled_out_spans as f64 / (self.passed.0 + 1) as f64;
        let by_others = self.hopeful() / (self.seen.spans + DENSEST / self.hits_per_occurrence);
        by_others.min(self.hits_per_occurrence / by_directories)
    }

    pub fn hits(&self, source: &Source) -> f64 {
        if let Matches::Exactly(count) = source.matches {
            return count as f64;
        }
        let (Seen { hits, spans, passed, .. }, own) = (self.seen, source.spans.max(1) as f64);
        let mut likely = own * self.rate();
        if self.may_be_rare || self.is_narrowed {
            // At a rate of `r` for each segment, a share of `exp(-r)` lack it.
            let lacking = (self.ruled_out.1 + 0.5) / (self.passed.1 + self.ruled_out.1 + 1.0);
            likely = likely.min((-lacking.ln() * self.hits_per_occurrence).max(own * hits / spans.max(1.0)));
        }
        // One that was passed has an occurrence, as far as the others had.
        let kept = (self.hopeful() / (self.hits_per_occurrence * passed + 1.0)).min(1.0);
        likely.max(if source.is_passed() { self.hits_per_occurrence * kept * self.weight(source) } else { 0.0 })
    }

    /// The hits that it is all but sure to have. Directories are seldom wrong about a short phrase, unless something narrows it.
    pub fn least(&self, source: &Source) -> f64 {
        let Seen { hits, passed, vain, .. } = self.seen;
        let is_borne_out =
            self.may_be_rare && (passed >= 1.0 || !self.is_narrowed) && vain < 0.5 && hits + 0.5 > passed;
        match source.matches {
            Matches::Exactly(count) => count as f64,
            _ if is_borne_out && source.is_passed() => 0.9 * self.weight(source),
            _ => 0.0,
        }
    }
}

/// The hits that some sources are expected to have, each spread evenly over its ranks.
#[derive(Default)]
pub struct Ahead {
    /// Each with its likely and its least hits.
    open: Vec<(Source, f64, f64)>,
    /// The rank that was last asked about, and the likely hits before it.
    rank: u64,
    hits: f64,
    /// Those of the sources that end before it, and their least.
    closed: f64,
    least: f64,
}

impl Ahead {
    pub fn add(&mut self, source: &Source, odds: &Odds) {
        self.open.push((*source, odds.hits(source), odds.least(source)));
    }

    /// The chance that they have under `missing` hits before a rank, if the true rate of hits is spread exponentially. Ranks must not fall from one call to the next.
    pub fn chance_of_fewer(&mut self, missing: f64, rank: u64) -> f64 {
        if std::mem::replace(&mut self.rank, rank) != rank {
            for (_, hits, least) in self.open.extract_if(.., |(source, ..)| source.end < rank) {
                (self.closed, self.least) = (self.closed + hits, self.least + least);
            }
            let open = self.open.iter().map(|(source, hits, _)| source.share_before(rank) * hits);
            self.hits = self.closed + open.sum::<f64>();
        }
        if missing > self.least { missing / (missing + self.hits) } else { 0.0 }
    }
}
