//! Decides which sources a page needs, and how many to search at once. It does no I/O and has no clock.
//!
//! Sources are taken in the order of results. Each one that is added to a wave makes another wave less likely, and is
//! wasted if those before it fill the page. A wave ends where the expected loss from both is least.
//!
//! In format 7 a wave first reads only its segments' lists. Those [`previews`] show where the page ends, so the wave can be wide, and
//! its second round reads no hit in vain. The first few go beside the directories, and often fill the page in two rounds.
//! If matches prove too scarce for one wave, volumes say which of the further segments have any.

mod odds;
mod previews;
mod prices;
#[cfg(test)]
mod tests;
mod unread;
mod volumes;

use std::collections::{BTreeMap, BTreeSet};

use tidewrack_index::{Preview, Search, directory::Lookup};

use self::{
    odds::{Ahead, Odds},
    previews::Previews,
    prices::Prices,
    unread::Unread,
};

/// What sparing a wave is worth. The unit of cost is one store request, or about 32 KB read.
const ROUND: f64 = 500.0;
/// The cost up to which segments are searched before their directories have answered, and up to which they are previewed. They may
/// fill the page, and are evidence if not.
const BLIND: (f64, f64) = (7.0, 16.0);
/// None is previewed like that whose chance of being needed is less.
const WORTH_BLIND: f64 = 0.2;
/// A wave that follows a failed one costs at least and at most so many times all before it.
const GROWTH: (f64, f64) = (2.0, 8.0);
/// The most cost that is under way at once.
const BUDGET: f64 = 16_000.0;
/// A few long traces stretch a source over hours. Most of its spans are taken to overlap with only so many others.
const OVERLAP: usize = 8;
/// Sources that all end at nearly the same moment do overlap. So none is taken to be stretched more than so many times.
const MOST_STRETCH: u64 = 25;
/// A passage of more tokens has more keys left for a second look than the first has taken.
const LONG_PASSAGE: usize = 24;
/// A segment that was passed need not wait for the directories of so many that come before it, or for any if matches are scarce.
const OVERTAKEN: usize = 256;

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
    /// Whether that has a keeper, who answers without a round.
    pub is_kept: bool,
    pub matches: Matches,
}

/// What a volume says of a segment's matches.
#[derive(Clone, Copy, PartialEq)]
pub enum Matches {
    /// It has no volume, or that could not tell.
    Unknown,
    /// It has the volume with this number.
    Unasked(u32),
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

    fn is_askable(&self) -> bool {
        matches!(self.matches, Matches::Unasked(_))
    }
}

/// What searching a segment costs: 3 with 4 MiB of text, and 30 with 3 GiB.
pub fn visit_cost(text: u64) -> f64 {
    2.0 + (text as f64).sqrt() / 2_048.0
}

/// Whether the query has a phrase that can be in every segment, and yet be rare in each.
pub fn may_be_rare(search: &Search) -> bool {
    longest_phrase(search) > 2
}

fn longest_phrase(search: &Search) -> usize {
    search.query.positive_phrases().iter().map(|phrase| phrase.tokens.len()).max().unwrap_or(0)
}

/// What to start now, beside all that is under way.
#[derive(Default)]
pub struct Step {
    pub tails: Vec<u32>,
    pub wave: Vec<u32>,
    /// About how many spans there are for each match.
    pub spacing: u32,
    /// The segments to preview. Call [`Waves::previewed`] for each.
    pub previews: Vec<u32>,
    /// Those that were previewed and are now to be read, by the spacings that they had, and the rank up to which they are.
    pub previewed: BTreeMap<u32, Vec<u32>>,
    pub cut: Option<u64>,
    pub directories: BTreeSet<u32>,
    /// The segments whose volumes are to be asked. Call [`Waves::bounded`] for each, whatever comes of it.
    pub volumes: Vec<u32>,
    /// Whether the tails have a head start. If they don't answer at once, call [`Waves::end_head_start`].
    pub is_head_start: bool,
}

/// Whether segments are previewed.
#[derive(Clone, Copy, PartialEq)]
pub enum Previewing {
    Never,
    /// Each is then read whole. On a view that is not confirmed, no answer may rest on where the page seems to end.
    Uncut,
    Cut,
}

pub struct Waves {
    limit: usize,
    previewing: Previewing,
    /// The ranks of the best hits so far, in order.
    page: Vec<u64>,
    /// The tails and the segments that have not been asked, by edge.
    tails: Vec<Source>,
    /// How many more of those tails may be asked. Each may have to be rebuilt, so it doubles as they answer.
    tails_allowed: usize,
    tails_under_way: BTreeSet<u32>,
    unread: Unread,
    /// The places of those that their directories have passed, while they are few.
    scarce: Vec<u32>,
    asked: Vec<Source>,
    previews: Previews,
    /// Those whose hits or previews have come.
    searched: Vec<Source>,
    /// The cost of those that were asked before their directories had answered.
    blind: f64,
    /// Once a large one of them has answered, the directories are about to.
    is_past_blind: bool,
    /// What the directories and volumes have said.
    odds: Odds,
    may_be_rare: bool,
    is_telling: bool,
    /// The directories that have answered, until they are asked again.
    trusted: BTreeSet<u32>,
    /// Whether nothing else is asked while they are, since that is likely to rule out far more for its cost.
    awaits_second_looks: bool,
    second_looks: usize,
    is_head_start: bool,
    has_asked_directories: bool,
    have_keepers_answered: bool,
    /// Whether a volume is still to be asked beside the directories, unless the first sources have matches.
    wants_sample: bool,
    /// While it is, the rank past which it is too soon to plan.
    sampling: Option<u64>,
    /// The places of the segments whose volumes are being asked.
    bounding: BTreeMap<u32, u32>,
}

impl Waves {
    pub fn new(search: &Search, mut unread: Vec<Source>, previewing: Previewing) -> Self {
        unread.sort_by_key(|source| source.edge);
        for at in OVERLAP..unread.len() {
            let Source { edge, end, bulk, .. } = unread[at - OVERLAP];
            unread[at - OVERLAP].end = unread[at].edge.clamp(edge + bulk.min(end - edge) / MOST_STRETCH, end);
        }
        let tails = unread.extract_if(.., |source| source.text.is_none()).collect();
        let odds = Odds::new(search, &unread);
        Self {
            limit: search.limit,
            previewing,
            page: Vec::new(),
            tails,
            tails_allowed: 1,
            tails_under_way: BTreeSet::new(),
            odds,
            unread: Unread::new(unread),
            scarce: Vec::new(),
            asked: Vec::new(),
            previews: Previews::new(Prices::new(search)),
            searched: Vec::new(),
            blind: 0.0,
            is_past_blind: false,
            may_be_rare: may_be_rare(search),
            is_telling: Lookup::is_telling(&search.query),
            trusted: BTreeSet::new(),
            awaits_second_looks: !odds.is_narrowed && longest_phrase(search) > LONG_PASSAGE,
            second_looks: 0,
            is_head_start: true,
            has_asked_directories: false,
            have_keepers_answered: false,
            wants_sample: odds.is_narrowed,
            sampling: None,
            bounding: BTreeMap::new(),
        }
    }

    /// Some sources have been asked that no step has named.
    pub fn asked(&mut self, sources: &[u32]) {
        let (sources, before) = (BTreeSet::from_iter(sources), self.asked.len());
        self.asked.extend(self.tails.extract_if(.., |tail| sources.contains(&tail.id)));
        let segments = self.unread.iter().filter(|(_, source)| sources.contains(&source.id)).map(|(place, _)| place);
        let places = Vec::from_iter(segments.take(sources.len() - (self.asked.len() - before)));
        self.asked.extend(places.into_iter().map(|place| self.unread.take(place)));
        self.blind += self.asked[before..].iter().filter(|it| !it.is_passed()).map(|it| self.cost(it)).sum::<f64>();
    }

    /// The same for previews. Those that have been asked already are left as they are.
    pub fn asked_for_previews(&mut self, segments: &[u32], spacing: u32) {
        let before = self.asked.len();
        self.asked(segments);
        self.asked[before..].iter().for_each(|source| self.previews.ask(source, spacing));
    }

    /// A preview has come, with ranks in place of its start times.
    pub fn previewed(&mut self, id: u32, preview @ Preview { first, likely, .. }: &Preview) {
        let at = self.asked.iter().position(|source| source.id == id).filter(|_| self.previews.is_awaited(id));
        if let Some(source) = at.map(|at| self.asked.remove(at)) {
            self.previews.prices.note(&source, preview);
            self.is_past_blind |= self.previews.answered(source, *first, likely) && self.odds.is_large(&source);
            self.searched
                .push(Source { matches: Matches::Exactly(likely.len().max(first.iter().len()) as u64), ..source });
            self.last_rank().into_iter().for_each(|last| self.end_at(last));
        }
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
        for source in self.asked.extract_if(.., |source| wave.contains(&source.id)) {
            self.searched.extend((!self.previews.is_foreseen(source.id)).then_some(source));
            self.previews.landed(&source);
        }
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
        self.retain(|source| !sources.contains(&source.id));
    }

    /// No hit past this rank can be on the page.
    pub fn end_at(&mut self, last: u64) {
        self.tails.truncate(self.tails.partition_point(|tail| tail.edge <= last));
        self.unread.end_at(last);
        self.retain(|source| source.edge <= last);
    }

    /// Keeps some of the sources that have been asked and are still needed.
    fn retain(&mut self, keep: impl Fn(&Source) -> bool) {
        self.asked.retain(&keep);
        self.previews.retain(&self.asked, |source| keep(source));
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
        let verdict = |source: &mut Source| {
            let (_, column) = source.column.take_if(|(own, _)| *own == directory)?;
            Some(passes.get(column as usize) != Some(&false))
        };
        let (odds, scarce, limit) = (&mut self.odds, &mut self.scarce, self.limit);
        let judge =
            |odds: &mut Odds, source: &mut Source| verdict(source).inspect(|&it| odds.judge(source, it)) != Some(false);
        self.unread.retain_of(directory, |(place, _), source| {
            let is_passed = judge(odds, source);
            scarce.extend((is_passed && odds.could_be_scarce(limit)).then_some(place));
            is_passed
        });
        // One that has been previewed is among the searched too, and counts there.
        let is_foreseen = |source: &Source| self.previews.is_foreseen(source.id);
        self.asked.retain_mut(|it| if is_foreseen(it) { verdict(it) != Some(false) } else { judge(odds, it) });
        self.previews.retain(&self.asked, |source| verdict(source) != Some(false));
        self.searched.retain_mut(|source| judge(odds, source));
        self.trusted.insert(directory);
    }

    /// The directories to ask again with more keys, each with the cost of the segments that it may spare. That is only
    /// done once those that were passed have proved to be mostly in vain.
    pub fn doubted(&mut self, is_worth: impl Fn(f64) -> bool) -> Vec<(u32, f64)> {
        // Keys know nothing of what narrows a search, and volumes do.
        let is_for_volumes = self.odds.is_narrowed && !self.bounding.is_empty();
        if is_for_volumes || !self.is_disappointed() || !is_worth(f64::INFINITY) {
            return Vec::new();
        }
        let stake = |directory| (directory, self.unread.of(directory).map(Source::cost).sum());
        let trusted = std::mem::take(&mut self.trusted).into_iter().map(stake);
        let doubted = Vec::from_iter(trusted.filter(|&(_, stake)| is_worth(stake)));
        self.second_looks += doubted.len();
        doubted
    }

    fn is_disappointed(&self) -> bool {
        self.searched.iter().filter(|source| source.is_passed()).count() > self.page.len() + self.previews.likely() + 1
    }

    /// A directory that was doubted has answered again.
    pub fn narrowed(&mut self, directory: u32, passes: &[bool]) {
        self.second_looks = self.second_looks.saturating_sub(1);
        let is_passed = |column: u32| passes.get(column as usize) != Some(&false);
        self.unread.retain_of(directory, |(_, column), _| is_passed(column));
        let ruled_out = self.unread.all_of(directory).filter(|&(column, _)| !is_passed(column));
        let ruled_out = BTreeSet::from_iter(ruled_out.map(|(_, source)| source.id));
        self.retain(|source| !ruled_out.contains(&source.id));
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
        let (tails, odds) = (tails.iter().map(|it| it.id).collect(), &self.odds());
        let mut step = Step { tails, spacing: odds.spacing(), is_head_start: self.is_head_start, ..Step::default() };
        if !self.is_head_start {
            if !std::mem::replace(&mut self.has_asked_directories, true) {
                step.directories.extend(self.unread.directories());
            }
            self.read_previewed(odds, &mut step);
            if odds.is_scarce(self.limit) {
                for place in std::mem::take(&mut self.scarce) {
                    if self.unread.is_ready(place) {
                        self.ask(place, false, &mut step);
                    }
                }
            }
            if !self.may_yet_be_ruled_out(odds) {
                step.volumes = self.ask_volumes(odds);
                for (place, is_previewed) in self.wave(odds) {
                    self.ask(place, is_previewed, &mut step);
                }
            }
        }
        let is_over =
            self.asked.is_empty() && self.tails.is_empty() && self.unread.is_empty() && self.previews.ready.is_empty();
        (!is_over).then_some(step)
    }

    /// Whether second looks are worth waiting for: they are under way, or the segments that are will call for them if they fail too.
    fn may_yet_be_ruled_out(&self, odds: &Odds) -> bool {
        let is_failing = odds.seen.hits == 0.0 && odds.seen.passed > 0.5 && !self.is_disappointed();
        let is_pending = self.second_looks > 0 || (is_failing && self.asked.iter().any(Source::is_passed));
        self.awaits_second_looks && is_pending && self.unread.iter().nth(volumes::SAMPLE).is_some()
    }

    fn ask(&mut self, place: u32, is_previewed: bool, step: &mut Step) {
        let source = self.unread.take(place);
        self.blind += if source.is_passed() { 0.0 } else { self.cost(&source) };
        if is_previewed {
            self.previews.ask(&source, step.spacing);
        }
        (if is_previewed { &mut step.previews } else { &mut step.wave }).push(source.id);
        self.asked.push(source);
    }

    /// What it costs to learn that the page does not need a source. Of a segment's cost, its lists are a small part.
    fn cost(&self, source: &Source) -> f64 {
        if self.previewing == Previewing::Never || source.text.is_none() {
            source.cost()
        } else {
            self.previews.prices.of(source)
        }
    }

    fn odds(&self) -> Odds {
        let mut odds = self.odds;
        self.searched.iter().for_each(|source| odds.add(source));
        odds.seen.hits += (self.page.len() + self.previews.likely()) as f64;
        odds
    }

    fn missing(&self, rank: u64) -> f64 {
        self.previews.missing((&self.page, self.limit), rank)
    }

    /// The sources that are under way, and of whose hits nothing is known.
    fn unforeseen(&self) -> impl Iterator<Item = &Source> {
        self.asked.iter().filter(|source| !self.previews.is_foreseen(source.id))
    }

    /// Asks for the hits of the previewed segments, unless others that come before them are about to say that those fill the page.
    fn read_previewed(&mut self, odds: &Odds, step: &mut Step) {
        let is_due = |source: &Source| {
            let awaited =
                self.asked.iter().filter(|other| self.previews.is_awaited(other.id) && other.edge < source.edge);
            let unread = self.unread.iter().map(|(_, it)| it).take_while(|it| it.edge < source.edge).take(OVERTAKEN);
            awaited.chain(unread).map(|other| odds.hits(other)).sum::<f64>() < self.missing(source.edge)
        };
        let due = self.previews.ready.iter().take_while(|source| is_due(source)).count();
        if due > 0 {
            step.cut = self.previews.cut((&self.page, self.limit)).filter(|_| self.previewing == Previewing::Cut);
        }
        for source in Vec::from_iter(self.previews.ready.drain(..due)) {
            step.previewed.entry(self.previews.read(source.id, step.cut)).or_default().push(source.id);
            self.asked.push(source);
        }
    }

    /// The cost that may be spent on segments whose directories have not answered.
    fn blind_budget(&self, odds: &Odds) -> f64 {
        let is_unjudged = odds.passed.0 + odds.ruled_out.0 == 0;
        match self.previewing {
            Previewing::Never if self.have_keepers_answered && is_unjudged => BLIND.0,
            Previewing::Never => 0.0,
            _ if self.is_telling || self.is_past_blind => 0.0,
            // A phrase that no small segment has may still be in every large one.
            _ if self.may_be_rare || (self.have_keepers_answered && (is_unjudged || odds.passed.0 > 0)) => BLIND.1,
            _ => 0.0,
        }
    }

    /// The places of the unread segments to ask now, each with whether it is for a preview.
    fn wave(&self, odds: &Odds) -> Vec<(u32, bool)> {
        let mut ahead = Ahead::default();
        self.unforeseen().for_each(|source| ahead.add(source, odds));
        let under_way: f64 = self.asked.iter().map(|it| self.cost(it)).sum();
        // Matches come in clumps, so the last few can be far off, whatever the rate so far.
        let failed: f64 = self.searched.iter().map(|it| self.cost(it)).sum();
        let first = self.unread.iter().next().filter(|_| self.asked.is_empty());
        let least = first.map_or(0.0, |(_, first)| self.cost(first).max(GROWTH.0 * failed));
        let most = (ROUND + GROWTH.1 * failed).min(BUDGET) - under_way;
        let (previews, mut blind) = (self.previewing != Previewing::Never, self.blind_budget(odds) - self.blind);
        // Until the first answers have come, the plan is a guess.
        let frontier = self
            .previews
            .frontier(&self.asked)
            .or(self.sampling.map(|edge| edge.saturating_sub(1)))
            .unwrap_or(u64::MAX);
        let is_ready = |(_, it): &(u32, &Source)| {
            it.matches != Matches::Awaited && (it.edge <= frontier || !it.is_passed() || !odds.is_large(it))
        };
        let (mut cost, mut waste, mut best) = (0.0, 0.0, (f64::INFINITY, 0));
        let (mut chosen, mut overtaken) = (Vec::new(), 0);
        for next in self.unread.iter().take_while(is_ready).map(Some).chain([None]) {
            let awaits_keeper = |next: &Source| next.is_kept && !self.have_keepers_answered;
            let must_wait = next.filter(|(_, next)| !next.is_passed() && (blind <= 0.0 || awaits_keeper(next)));
            if let Some((_, next)) = must_wait.filter(|_| (odds.passed.0 > 0 || blind > 0.0) && overtaken < OVERTAKEN) {
                overtaken += 1;
                ahead.add(next, odds);
                continue;
            }
            let needed = next.map_or(0.0, |(_, next)| ahead.chance_of_fewer(self.missing(next.edge), next.edge));
            let loss = waste + ROUND * needed;
            // Searchers answer one by one, so in a long search something is always under way.
            let must_grow = needed * failed > ROUND && under_way + cost <= GROWTH.0 * failed;
            if loss <= best.0 || ((cost <= least || must_grow) && overtaken == 0) {
                best = (loss, chosen.len());
            }
            let is_worth = |it: &Source| if it.is_passed() { cost < most } else { !previews || needed >= WORTH_BLIND };
            let Some((place, next)) = next.filter(|(_, next)| must_wait.is_none() && is_worth(next)) else { break };
            cost += self.cost(next);
            waste += self.cost(next) * (1.0 - needed);
            blind -= if next.is_passed() { 0.0 } else { self.cost(next) };
            ahead.add(next, odds);
            chosen.push((place, previews && !(needed > 0.5 && odds.is_slight(next, self.missing(next.edge)))));
        }
        chosen.truncate(best.1);
        // Previews would only add calls if this wave leaves nothing to plan, and little can be read in vain.
        let left = self.unread.iter().map(|(_, source)| source).chain(&self.asked);
        if self.unread.iter().nth(chosen.len()).is_none() && left.map(Source::cost).sum::<f64>() <= BLIND.0 {
            chosen.iter_mut().for_each(|(_, is_previewed)| *is_previewed = false);
        }
        chosen
    }

    /// How many of the page's first hits are likely to stay on it. A full page loses as many as the sources under way have before
    /// its end, and they are taken to be half as rich as those that have answered.
    pub fn likely_to_stay(&self) -> usize {
        let Some(last) = self.last_rank() else { return self.page.len() };
        let spans = |sources: &[Source]| sources.iter().map(|it| it.spans as f64 * it.share_before(last)).sum::<f64>();
        let answered = 2.0 * spans(&self.searched) + 1.0;
        (self.page.len() as f64 * (answered / (answered + spans(&self.asked)))).ceil() as usize
    }

    /// A search's spacing before any source has answered.
    pub fn first_spacing(search: &Search) -> u32 {
        Odds::new(search, &[]).spacing()
    }
}
