//! Decides which sources a page needs, and how many to search at once. It does no I/O and has no clock.
//!
//! Sources are taken in the order of results. Each one that is added to a wave makes another wave less likely, and is
//! wasted if those before it fill the page. A wave ends where the expected loss from both is least. Volumes tell the matches of
//! the next segments, where the directories say too little.

#[cfg(test)]
mod tests;
mod unread;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use tidewrack_index::{Search, directory::Lookup};
use tidewrack_spans::Status;

use self::unread::Unread;

/// What sparing a wave is worth. The unit of cost is one store request, or about 32 KB read.
const ROUND: f64 = 500.0;
/// The cost up to which segments are searched before any directory has answered. They may fill the page, and are evidence if not.
const BLIND: f64 = 7.0;
/// A wave that follows a failed one costs at least and at most so many times all before it.
const GROWTH: (f64, f64) = (2.0, 8.0);
/// The most cost that is under way at once.
const BUDGET: f64 = 16_000.0;
/// Text comes again in later turns of a conversation, so one occurrence is in about this many spans.
const REPEATS: f64 = 3.0;
/// A query that the directories find everywhere is taken to occur once in this many spans.
const DENSEST: f64 = 50.0;
/// The share of spans that are taken to be errors, or slow. Directories know nothing of that.
const UNUSUAL: f64 = 0.02;
/// The promise of the directories counts for so many hits, against those that are then found or not.
const TRUST: f64 = 1.0;
/// A few long traces stretch a source over hours. Most of its spans are taken to overlap with only so many others.
const OVERLAP: usize = 8;
/// Sources that all end at nearly the same moment do overlap. So none is taken to be stretched more than so many times.
const MOST_STRETCH: u64 = 25;
/// A segment that was passed need not wait for the directories of so many that come before it.
const OVERTAKEN: usize = 64;
/// Volumes are asked about so many segments beside the directories, if matches may be few in each. Once segments have passed in vain,
/// they are asked in place of a wave: about so many, or so many times all before.
const REACH: (usize, usize, usize) = (24, 256, 16);

/// A tail or a segment.
#[derive(Clone, Copy)]
pub struct Source {
    pub id: u32,
    /// The least and the greatest rank that a hit in it can have. A rank is a start time, counted in the order of results.
    pub edge: u64,
    pub end: u64,
    /// How far apart the start times of the bulk of its spans lie. One wild time can put `end` decades further off.
    pub bulk: u64,
    pub spans: u64,
    /// The length of a segment's distinct text. A tail has none.
    pub text: Option<u64>,
    /// A directory that has not answered yet, and the segment's column in it.
    pub column: Option<(u32, u32)>,
    pub matches: Matches,
}

/// What a volume says of a segment's matches.
#[derive(Clone, Copy, PartialEq)]
pub enum Matches {
    /// It has no volume, or that could not tell.
    Unknown,
    Unasked,
    /// Neither it nor any after it is searched until its volume has answered.
    Awaited,
    Exactly(u64),
}

impl Source {
    /// Whether it is a segment that no directory has ruled out, nor will at its first look.
    fn is_passed(&self) -> bool {
        self.text.is_some() && self.column.is_none()
    }

    /// The share of its spans that come before a rank, if they are spread evenly.
    fn share_before(&self, rank: u64) -> f64 {
        (rank.saturating_sub(self.edge) as f64 / (self.end - self.edge).max(1) as f64).min(1.0)
    }

    fn cost(&self) -> f64 {
        self.text.map_or(0.0, visit_cost)
    }
}

/// What searching a segment costs: 3 with 4 MiB of text, and 30 with 3 GiB.
pub fn visit_cost(text: u64) -> f64 {
    2.0 + (text as f64).sqrt() / 2_048.0
}

/// Whether the query has a phrase that can be in every segment, and yet be rare in each.
pub fn may_be_rare(search: &Search) -> bool {
    search.query.positive_phrases().iter().any(|phrase| phrase.tokens.len() > 2)
}

/// What to start now, beside all that is under way.
#[derive(Default)]
pub struct Step {
    pub tails: Vec<u32>,
    pub wave: Vec<u32>,
    pub directories: BTreeSet<u32>,
    /// The segments whose volumes are to be asked. Call [`Waves::bounded`] for each, whatever comes of it.
    pub volumes: Vec<u32>,
    /// Whether the tails have a head start. If they don't answer at once, call [`Waves::end_head_start`].
    pub is_head_start: bool,
}

pub struct Waves {
    limit: usize,
    hits_per_occurrence: f64,
    /// The ranks of the best hits so far, in order.
    page: Vec<u64>,
    /// The tails and the segments that have not been asked, by edge.
    tails: Vec<Source>,
    /// How many more of those tails may be asked. Each may have to be rebuilt, so it doubles as they answer.
    tails_allowed: usize,
    tails_under_way: BTreeSet<u32>,
    unread: Unread,
    asked: Vec<Source>,
    searched: Vec<Source>,
    /// The cost of all that has been asked.
    spent: f64,
    /// How many segments the directories have passed, and how many spans they have ruled out.
    passed: u64,
    ruled_out: u64,
    segments_ruled_out: u64,
    may_be_rare: bool,
    /// The directories that have answered, until they are asked again.
    trusted: BTreeSet<u32>,
    is_head_start: bool,
    has_asked_directories: bool,
    have_keepers_answered: bool,
    /// Whether the first step that reads is to ask volumes too.
    counts_first: bool,
    /// The places of the segments whose volumes are being asked, and how many have been in all.
    bounding: BTreeMap<u32, u32>,
    bounded: usize,
    /// The matches that they have counted, and in how many segments.
    counted: (u64, u64),
}

impl Waves {
    pub fn new(search: &Search, mut unread: Vec<Source>) -> Self {
        unread.sort_by_key(|source| source.edge);
        for at in OVERLAP..unread.len() {
            let Source { edge, end, bulk, .. } = unread[at - OVERLAP];
            unread[at - OVERLAP].end = unread[at].edge.clamp(edge + bulk.min(end - edge) / MOST_STRETCH, end);
        }
        let is_unusual = search.filter.status == Some(Status::Error) || search.filter.min_duration_ns > 0;
        let repeats = if search.by_trace { 1.0 } else { REPEATS };
        Self {
            limit: search.limit,
            hits_per_occurrence: if is_unusual { REPEATS * UNUSUAL } else { repeats },
            page: Vec::new(),
            tails: unread.extract_if(.., |source| source.text.is_none()).collect(),
            tails_allowed: 1,
            tails_under_way: BTreeSet::new(),
            unread: Unread::new(unread),
            asked: Vec::new(),
            searched: Vec::new(),
            spent: 0.0,
            passed: 0,
            ruled_out: 0,
            segments_ruled_out: 0,
            may_be_rare: may_be_rare(search),
            trusted: BTreeSet::new(),
            is_head_start: true,
            has_asked_directories: false,
            have_keepers_answered: false,
            counts_first: (may_be_rare(search) || is_unusual) && !search.by_trace && !Lookup::is_telling(&search.query),
            bounding: BTreeMap::new(),
            bounded: 0,
            counted: (0, 0),
        }
    }

    /// Some sources have been asked that no step has named.
    pub fn asked(&mut self, sources: &[u32]) {
        let (sources, before) = (BTreeSet::from_iter(sources), self.asked.len());
        self.asked.extend(self.tails.extract_if(.., |tail| sources.contains(&tail.id)));
        let segments = self.unread.iter().filter(|(_, source)| sources.contains(&source.id)).map(|(place, _)| place);
        let places = Vec::from_iter(segments.take(sources.len() - (self.asked.len() - before)));
        self.asked.extend(places.into_iter().map(|place| self.unread.take(place)));
        self.spent += self.asked[before..].iter().map(Source::cost).sum::<f64>();
    }

    /// Some of those tails, in order of their numbers, are to be asked again if the page needs them.
    pub fn unanswered(&mut self, tails: &[u32]) {
        self.tails.extend(self.asked.extract_if(.., |source| tails.binary_search(&source.id).is_ok()));
        self.tails.sort_by_key(|source| source.edge);
    }

    /// Some sources have answered. `page` has the ranks of the best hits of all so far.
    pub fn landed(&mut self, wave: &[u32], page: Vec<u64>) {
        self.ended(wave);
        let wave = BTreeSet::from_iter(wave);
        self.searched.extend(self.asked.extract_if(.., |source| wave.contains(&source.id)));
        self.page = page;
        if let Some(last) = self.last_rank() {
            self.end_at(last);
        }
    }

    /// Those of some sources that the page still waits for, in order of their edges.
    pub fn awaited(&self, sources: &[u32]) -> Vec<Source> {
        let sources = BTreeSet::from_iter(sources);
        let mut awaited = Vec::from_iter(self.asked.iter().filter(|source| sources.contains(&source.id)).copied());
        awaited.sort_by_key(|source| source.edge);
        awaited
    }

    /// Some sources that were asked prove to have no match.
    pub fn rule_out(&mut self, sources: &[u32]) {
        self.asked.retain(|source| !sources.contains(&source.id));
    }

    /// No hit past this rank can be on the page.
    pub fn end_at(&mut self, last: u64) {
        self.tails.truncate(self.tails.partition_point(|tail| tail.edge <= last));
        self.unread.end_at(last);
        self.asked.retain(|source| source.edge <= last);
    }

    /// The rank of the page's last hit, if it is full.
    pub fn last_rank(&self) -> Option<u64> {
        self.page.last().copied().filter(|_| self.page.len() >= self.limit)
    }

    /// Some sources are no longer under way, so more tails may be.
    pub fn ended(&mut self, sources: &[u32]) {
        self.tails_allowed += 2 * sources.iter().filter(|id| self.tails_under_way.remove(id)).count();
    }

    /// A directory has answered, for each column, whether it may match. One that it leaves out may.
    pub fn listed(&mut self, directory: u32, passes: &[bool]) {
        let mut judge = |source: &mut Source| {
            let Some((_, column)) = source.column.take_if(|(own, _)| *own == directory) else { return true };
            let passed = passes.get(column as usize) != Some(&false);
            self.passed += u64::from(passed);
            if !passed {
                self.ruled_out += source.spans;
                self.segments_ruled_out += 1;
            }
            passed
        };
        self.unread.retain_of(directory, |_, source| judge(source));
        self.asked.retain_mut(&mut judge);
        self.searched.retain_mut(judge);
        self.trusted.insert(directory);
    }

    /// The directories to ask again with more keys, each with the cost of the segments that it may spare. That is only
    /// done once those that were passed have proved to be mostly in vain.
    pub fn doubted(&mut self, is_worth: impl Fn(f64) -> bool) -> Vec<(u32, f64)> {
        if !self.is_disappointed() || !is_worth(f64::INFINITY) {
            return Vec::new();
        }
        let stake = |directory| (directory, self.unread.of(directory).map(Source::cost).sum());
        std::mem::take(&mut self.trusted).into_iter().map(stake).filter(|&(_, stake)| is_worth(stake)).collect()
    }

    fn is_disappointed(&self) -> bool {
        self.searched.iter().filter(|source| source.is_passed()).count() > self.page.len() + 1
    }

    /// The volumes of some segments have answered, with the fewest and the most matches of those that they know.
    pub fn bounded(&mut self, segments: &[u32], bounds: &[(u32, RangeInclusive<u64>)]) {
        let bounds = BTreeMap::from_iter(bounds.iter().map(|(id, bounds)| (id, (*bounds.start(), *bounds.end()))));
        for &(count, _) in bounds.values().filter(|&&(fewest, most)| fewest == most && most > 0) {
            self.counted = (self.counted.0 + count, self.counted.1 + 1);
        }
        let judge = |source: &mut Source| {
            let (fewest, most) = bounds.get(&source.id).copied().unwrap_or((0, u64::MAX));
            source.matches = if fewest == most { Matches::Exactly(most) } else { Matches::Unknown };
            source.column = source.column.filter(|_| fewest == 0);
            most > 0
        };
        let places = segments.iter().filter_map(|id| self.bounding.remove(id));
        places.for_each(|place| self.unread.retain_at(place, judge));
        self.asked.retain_mut(|source| !bounds.contains_key(&source.id) || judge(source));
    }

    /// A directory that was doubted has answered again.
    pub fn narrowed(&mut self, directory: u32, passes: &[bool]) {
        let is_passed = |column: u32| passes.get(column as usize) != Some(&false);
        self.unread.retain_of(directory, |column, _| is_passed(column));
        let ruled_out = self.unread.all_of(directory).filter(|&(column, _)| !is_passed(column));
        let ruled_out = BTreeSet::from_iter(ruled_out.map(|(_, source)| source.id));
        self.asked.retain(|source| !ruled_out.contains(&source.id));
    }

    /// The directories that have not answered by now need a round of reads.
    pub fn keepers_answered(&mut self) {
        self.have_keepers_answered = true;
    }

    pub fn end_head_start(&mut self) {
        self.is_head_start = false;
    }

    /// To be called first, and after each event. `None` once nothing can change the page, not even what is under way.
    pub fn step(&mut self) -> Option<Step> {
        if self.limit == 0 {
            return None;
        }
        let tails = Vec::from_iter(self.tails.drain(..self.tails_allowed.min(self.tails.len())));
        self.tails_allowed -= tails.len();
        self.tails_under_way.extend(tails.iter().map(|tail| tail.id));
        self.asked.extend(&tails);
        // Tails often hold the whole page, and answer in a small part of one store read.
        self.is_head_start &= !self.asked.is_empty();
        let (mut directories, mut volumes, mut wave) = (BTreeSet::new(), Vec::new(), Vec::new());
        if !self.is_head_start {
            if !std::mem::replace(&mut self.has_asked_directories, true) {
                directories.extend(self.unread.directories());
                volumes = self.ask_volumes(if self.counts_first { REACH.0 } else { 0 });
            }
            let (mut width, mut blind) = self.width();
            let is_askable = |(_, source): (u32, &Source)| source.matches == Matches::Unasked;
            if self.bounding.is_empty() && self.unread.iter().take(width).any(is_askable) && self.is_disappointed() {
                volumes = self.ask_volumes(REACH.1.max(REACH.2 * self.bounded));
                (width, blind) = self.width();
            }
            let chosen =
                self.unread.iter().take(width).enumerate().filter(|(at, (_, it))| *at < blind || it.is_passed());
            let places = Vec::from_iter(chosen.map(|(_, (place, _))| place));
            wave.extend(places.into_iter().map(|place| self.unread.take(place)));
            self.spent += wave.iter().map(Source::cost).sum::<f64>();
            self.asked.extend(&wave);
        }
        let [tails, wave] = [tails, wave].map(|sources| sources.iter().map(|it| it.id).collect());
        let step = Step { tails, wave, directories, volumes, is_head_start: self.is_head_start };
        (!self.asked.is_empty() || !self.tails.is_empty() || !self.unread.is_empty()).then_some(step)
    }

    /// Those of the next so many segments whose volumes have not been asked.
    fn ask_volumes(&mut self, reach: usize) -> Vec<u32> {
        let next = self.unread.iter().take(reach).filter(|(_, source)| source.matches == Matches::Unasked);
        self.bounding = next.map(|(place, source)| (source.id, place)).collect();
        self.bounded += self.bounding.len();
        for &place in self.bounding.values() {
            self.unread.retain_at(place, |source| {
                source.matches = Matches::Awaited;
                true
            });
        }
        self.bounding.keys().copied().collect()
    }

    /// How many of the unread segments to go through now. All that were passed are asked, and so many of the first others.
    fn width(&self) -> (usize, usize) {
        let fruitfulness = self.fruitfulness();
        // A segment that was not counted is likely to be no richer than those that were.
        let usual = if self.counted.1 > 0 { self.counted.0 as f64 / self.counted.1 as f64 } else { f64::INFINITY };
        let hits = |source: &Source| match source.matches {
            Matches::Exactly(count) => count as f64,
            _ => usual.min(fruitfulness * self.promise(source)),
        };
        let mut ahead = Ahead::default();
        ahead.open.extend(self.asked.iter().map(|source| (*source, hits(source))));
        let under_way: f64 = self.asked.iter().map(Source::cost).sum();
        // Matches come in clumps, so the last few can be far off, whatever the rate so far.
        let failed: f64 = self.searched.iter().map(Source::cost).sum();
        let first = self.unread.iter().next().filter(|_| self.asked.is_empty());
        let least = first.map_or(0.0, |(_, first)| first.cost().max(GROWTH.0 * failed));
        let most = (ROUND + GROWTH.1 * failed).min(BUDGET) - under_way;
        let is_blind = self.have_keepers_answered && self.passed + self.segments_ruled_out == 0;
        let blind = if is_blind { BLIND - self.spent } else { 0.0 };
        let (mut cost, mut waste, mut best) = (0.0, 0.0, (f64::INFINITY, 0));
        let (mut first_overtaken, mut overtaken) = (usize::MAX, 0);
        let ready =
            self.unread.iter().map(|(_, source)| source).take_while(|source| source.matches != Matches::Awaited);
        for (width, next) in ready.map(Some).chain([None]).enumerate() {
            let must_wait = next.filter(|next| !next.is_passed() && cost >= blind);
            if let Some(next) = must_wait.filter(|_| self.passed > 0 && overtaken < OVERTAKEN) {
                (first_overtaken, overtaken) = (first_overtaken.min(width), overtaken + 1);
                ahead.open.push((*next, hits(next)));
                continue;
            }
            // The chance that the next one is needed, if the true rate of hits is spread exponentially.
            let needed = next.map_or(0.0, |next| {
                let missing = (self.limit - self.page.partition_point(|&rank| rank < next.edge)) as f64;
                let likely = ahead.before(next.edge);
                let missing = missing - ahead.sure;
                if missing > 0.0 { missing / (missing + likely) } else { 0.0 }
            });
            let loss = waste + ROUND * needed;
            // Searchers answer one by one, so in a long search something is always under way.
            let must_grow = needed * failed > ROUND && under_way + cost <= GROWTH.0 * failed;
            if loss <= best.0 || ((cost <= least || must_grow) && overtaken == 0) {
                best = (loss, width);
            }
            let Some(next) = next.filter(|next| must_wait.is_none() && (cost < most || !next.is_passed())) else {
                break;
            };
            cost += next.cost();
            waste += next.cost() * (1.0 - needed);
            ahead.open.push((*next, hits(next)));
        }
        (best.1, first_overtaken)
    }

    /// How many of the page's first hits are likely to stay on it. A full page loses as many as the sources under way have before
    /// its end, and they are taken to be half as rich as those that have answered.
    pub fn likely_to_stay(&self) -> usize {
        let Some(last) = self.last_rank() else { return self.page.len() };
        let spans = |sources: &[Source]| sources.iter().map(|it| it.spans as f64 * it.share_before(last)).sum::<f64>();
        let answered = 2.0 * spans(&self.searched) + 1.0;
        (self.page.len() as f64 * (answered / (answered + spans(&self.asked)))).ceil() as usize
    }

    /// About how many spans there are for each match.
    pub fn spacing(&self) -> u32 {
        (self.spans_per_occurrence() / self.hits_per_occurrence / self.fruitfulness()) as u32
    }

    fn spans_per_occurrence(&self) -> f64 {
        DENSEST + self.ruled_out as f64 / (self.passed + 1) as f64
    }

    /// The hits that a source should hold, going by the directories. A segment that they pass has an occurrence.
    fn promise(&self, source: &Source) -> f64 {
        let mut occurrences = source.spans.max(1) as f64 / self.spans_per_occurrence();
        if source.is_passed() {
            // At a rate of `r` for each segment, a share of `exp(-r)` lack it.
            let lacking = (self.segments_ruled_out as f64 + 0.5) / (self.passed + self.segments_ruled_out + 1) as f64;
            occurrences = occurrences.min(if self.may_be_rare { -lacking.ln() } else { f64::INFINITY }).max(1.0);
        }
        self.hits_per_occurrence * occurrences
    }

    /// The share of their promise that the sources have kept so far.
    fn fruitfulness(&self) -> f64 {
        let promised: f64 = self.searched.iter().map(|source| self.promise(source)).sum();
        ((self.page.len() as f64 + TRUST) / (promised + TRUST)).min(1.0)
    }
}

/// The hits that some sources are expected to have, each spread evenly over its ranks.
#[derive(Default)]
struct Ahead {
    open: Vec<(Source, f64)>,
    /// The rank that was last asked about, the hits before it, and those of them whose sources end before it.
    rank: u64,
    hits: f64,
    closed: f64,
    /// The matches of the sources that end before it and were counted. The others leave these out.
    sure: f64,
}

impl Ahead {
    /// Ranks must not fall from one call to the next.
    fn before(&mut self, rank: u64) -> f64 {
        if std::mem::replace(&mut self.rank, rank) != rank {
            for (source, hits) in self.open.extract_if(.., |(source, _)| source.end < rank) {
                *(if matches!(source.matches, Matches::Exactly(_)) { &mut self.sure } else { &mut self.closed }) +=
                    hits;
            }
            self.hits =
                self.closed + self.open.iter().map(|(source, hits)| source.share_before(rank) * hits).sum::<f64>();
        }
        self.hits
    }
}
