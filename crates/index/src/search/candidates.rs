//! Finds where in the position stream a phrase may be anchored.
//!
//! The stream shows a run's own tokens and the context before them; what lies further off belongs to other values.
//! So a token that disagrees there rules a candidate out only for the runs that reach that far.

use std::ops::Range;

use super::plan::PhrasePlan;
use super::probes::Probe;
use super::schedule::{FEW_CANDIDATES, Schedule, candidate_bytes};
use super::snippets::surroundings;
use super::{Blocks, Effort, Evidence, Reader, Selection, union};
use crate::budget::{Claim, Pace};
use crate::codec::corrupt;
use crate::recipe::Run;
use crate::term::{coalesce, groups};
use crate::threshold::Threshold;
use crate::{Io, Result, pause};

/// Once candidates take this much memory, their holders are looked up before more are found.
const KEPT_BYTES: Threshold = Threshold::new(8 << 20, 100);
/// The text of so many takes few reads.
const CHEAP: Threshold = Threshold::new(128, 1);
/// Anchors that are less far apart have the lists that were put off read together.
const NEIGHBOURS: Threshold<u32> = Threshold::new(4096, 2);
/// Candidates handled in one step.
const STEP: Threshold = Threshold::new(1 << 16, 9);

/// A match of the window near which another token disagrees.
#[derive(Debug, Clone, Copy)]
pub(super) struct Partial {
    pub anchor: u32,
    /// How many tokens before the anchor do not disagree.
    pub before: u16,
    pub after: u16,
}

/// How much of a phrase was checked to find its candidates.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Proof {
    /// Some of its tokens.
    #[default]
    Partial,
    /// All, but some only near the candidates.
    Whole,
    /// All, from lists that were read wherever the wave's rows reach. They can settle a match across runs too.
    Postings,
}

#[derive(Debug, Default)]
pub(super) struct Candidates {
    /// Anchors around which no token that was looked up disagrees.
    pub whole: Vec<u32>,
    pub partial: Vec<Partial>,
    pub proof: Proof,
}

impl Candidates {
    pub fn is_empty(&self) -> bool {
        self.whole.is_empty() && self.partial.is_empty()
    }

    /// Whether checking them for any number of owners takes few reads.
    pub fn are_cheap_to_settle(&self) -> bool {
        self.proof == Proof::Postings || self.whole.len() + self.partial.len() / 16 <= CHEAP.get()
    }

    /// Whether the lists at hand can settle them.
    pub fn need_no_text(&self) -> bool {
        self.is_empty() || self.proof == Proof::Postings
    }

    /// Takes out those that are anchored in some ranges.
    pub fn take_within(&mut self, ranges: &[Range<u32>]) -> Candidates {
        let within = || {
            let mut ranges = ranges.iter().peekable();
            move |anchor: u32| {
                while ranges.next_if(|range| range.end <= anchor).is_some() {}
                ranges.peek().is_some_and(|range| range.start <= anchor)
            }
        };
        let (mut has_whole, mut has_partial) = (within(), within());
        let whole = self.whole.extract_if(.., |anchor| has_whole(*anchor)).collect();
        let partial = self.partial.extract_if(.., |partial| has_partial(partial.anchor)).collect();
        Candidates { whole, partial, proof: self.proof }
    }

    /// A copy of the whole ones that are anchored in some ranges.
    pub fn whole_within(&self, ranges: &[Range<u32>]) -> Candidates {
        let whole =
            ranges.iter().flat_map(|range| slice_within(&self.whole, range, |&anchor| anchor)).copied().collect();
        Candidates { whole, partial: Vec::new(), proof: self.proof }
    }

    /// Takes out the partial ones.
    pub fn take_partial(&mut self) -> Candidates {
        Candidates { whole: Vec::new(), partial: std::mem::take(&mut self.partial), proof: self.proof }
    }

    pub fn judge<'a>(&'a self, leaf: usize, phrase: &'a PhrasePlan) -> Judge<'a> {
        Judge { leaf, phrase, whole: &self.whole, partial: &self.partial, exact: self.proof != Proof::Partial }
    }
}

/// Says what a phrase's candidates mean for a run.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Judge<'a> {
    pub leaf: usize,
    phrase: &'a PhrasePlan,
    whole: &'a [u32],
    partial: &'a [Partial],
    exact: bool,
}

impl<'a> Judge<'a> {
    /// Drops the candidates before `position`, and returns the next anchor. It is fastest when it drops few.
    #[inline]
    pub fn skip_to(&mut self, position: u32) -> Option<u32> {
        self.whole = from_position(self.whole, position, |&anchor| anchor);
        self.partial = from_position(self.partial, position, |partial| partial.anchor);
        match (self.whole.first(), self.partial.first()) {
            (Some(&whole), Some(partial)) => Some(whole.min(partial.anchor)),
            (whole, partial) => whole.copied().or(partial.map(|partial| partial.anchor)),
        }
    }

    /// The fields that it may match in.
    pub fn fields(&self) -> Option<&'a Selection> {
        self.phrase.fields.as_ref()
    }

    /// Whether other leaves rule out most of the rows that hold a candidate without the phrase.
    pub fn is_guarded(&self) -> bool {
        !self.phrase.windows.is_empty()
    }

    /// The anchors, if each is a match for whoever the map says holds it.
    pub fn plain_matches(&self) -> Option<&'a [u32]> {
        (self.exact && self.phrase.is_one_window() && !self.phrase.needs_runs_for_fields()).then_some(self.whole)
    }

    /// The anchors around which no token that was looked up disagrees.
    pub fn whole(&self) -> &'a [u32] {
        self.whole
    }

    /// The others, in order.
    pub fn partial_anchors(&self) -> impl Iterator<Item = u32> + use<'a> {
        self.partial.iter().map(|partial| partial.anchor)
    }

    /// Every anchor, in no order.
    pub fn anchors(&self) -> impl Iterator<Item = u32> {
        self.whole.iter().copied().chain(self.partial_anchors())
    }

    /// Whether an owner's run may say more of a whole candidate than the row map does.
    pub fn runs_decide_whole(&self) -> bool {
        self.plain_matches().is_none() && (self.exact || self.phrase.needs_runs_for_fields()) && !self.whole.is_empty()
    }

    /// The anchors of which it may, in no order.
    pub fn anchors_that_runs_decide(&self) -> impl Iterator<Item = u32> {
        self.anchors().skip(if self.runs_decide_whole() { 0 } else { self.whole.len() })
    }

    /// Where a match with this anchor ends.
    pub fn last_of(&self, anchor: u32) -> u32 {
        anchor.saturating_add(self.phrase.after)
    }

    /// The text around the whole candidates, if some of their tokens have not been looked up.
    pub(super) fn unproved_text(&self) -> impl ExactSizeIterator<Item = Range<u32>> {
        let anchors = if self.exact { &[] } else { self.whole };
        anchors.iter().map(|&anchor| surroundings(self.last_of(anchor), self.phrase.terms.len()))
    }

    /// The same judge with only the candidates in a range, if there are any.
    #[inline]
    pub fn within(&self, range: Range<u32>) -> Option<Judge<'a>> {
        let whole = slice_within(self.whole, &range, |&anchor| anchor);
        let partial = slice_within(self.partial, &range, |partial| partial.anchor);
        (!whole.is_empty() || !partial.is_empty()).then_some(Judge { whole, partial, ..*self })
    }

    #[inline]
    pub fn evidence(&self, run: &Run) -> Option<Evidence> {
        if !self.phrase.allows(run.field) {
            return None;
        }
        if self.exact {
            let inside = self.phrase.inside(run);
            let first = from_position(self.whole, inside.start, |&anchor| anchor).first();
            if let Some(&anchor) = first.filter(|&&anchor| anchor < inside.end) {
                return Some(Evidence::Sure { last: anchor + self.phrase.after });
            }
            if self.phrase.is_one_window() {
                return None;
            }
        }
        self.passing(run).next().map(|anchor| Evidence::Maybe { anchor })
    }

    /// About how many nanoseconds it takes to judge a run, whose edges may have many partial matches.
    #[inline]
    pub fn nanos_of(&self, run: &Run) -> usize {
        20 + self.partial.len().min(run.len as usize).min(2 * self.phrase.terms.len())
    }

    /// The anchors in a run that nothing known to be in its value rules out.
    pub(super) fn passing(&self, run: &Run) -> impl Iterator<Item = u32> + use<'a> {
        let (phrase, run) = (self.phrase, *run);
        let own = if phrase.allows(run.field) { run.start..run.end() } else { 0..0 };
        let inside = phrase.inside(&run);
        let near_start = own.start..inside.start.min(own.end);
        let near_end = inside.end.max(near_start.end)..own.end;
        let all = self.partial;
        let near_edges =
            [near_start, near_end].into_iter().flat_map(move |edge| slice_within(all, &edge, |p| p.anchor));
        let agreeing = near_edges.filter(move |partial| {
            u32::from(partial.before) >= phrase.before.min(partial.anchor - run.start + phrase.context)
                && u32::from(partial.after) >= phrase.after.min(run.end() - 1 - partial.anchor)
        });
        slice_within(self.whole, &own, |&anchor| anchor).iter().copied().chain(agreeing.map(|partial| partial.anchor))
    }
}

/// The items from a position on. It looks at the first few before it searches.
#[inline]
fn from_position<T>(items: &[T], first: u32, position: impl Fn(&T) -> u32) -> &[T] {
    const NEAR: usize = 8;
    let skipped = match items.first_chunk::<NEAR>() {
        Some(near) if position(&near[NEAR - 1]) >= first => near.iter().filter(|item| position(item) < first).count(),
        _ => items.partition_point(|item| position(item) < first),
    };
    &items[skipped..]
}

#[inline]
fn slice_within<'a, T>(items: &'a [T], range: &Range<u32>, position: impl Fn(&T) -> u32) -> &'a [T] {
    let items = from_position(items, range.start, &position);
    &items[..items.partition_point(|item| position(item) < range.end)]
}

impl PhrasePlan {
    #[inline]
    fn allows(&self, field: u32) -> bool {
        self.fields.as_ref().is_none_or(|fields| fields.has(field))
    }

    /// The anchors at which the whole phrase lies in a run and its context.
    #[inline]
    fn inside(&self, run: &Run) -> Range<u32> {
        run.start + self.before.saturating_sub(self.context)..run.end().saturating_sub(self.after)
    }
}

/// One phrase's candidates while its lists are being read.
struct Sieve<'a> {
    phrase: &'a PhrasePlan,
    anchors: Vec<u32>,
    /// For each anchor, how many tokens before and after it agree. Empty until a token outside the window is probed.
    agreeing: Vec<(u16, u16)>,
    unread: Vec<&'a Probe>,
    /// What it will have proved once nothing is unread.
    proof: Proof,
}

/// Reads what the phrases' early lists have in `ranges`, in one round.
pub(super) async fn load_early<'a, R: Reader>(
    reader: &'a R,
    phrases: &[&PhrasePlan],
    schedule: &Schedule,
    ranges: &[Range<u32>],
) -> Result<Blocks<'a, R::Io>> {
    let probes = phrases.iter().zip(&schedule.early).flat_map(|(phrase, early)| phrase.probes.iter().zip(early));
    let early = probes.filter(|(_, early)| **early);
    let wanted: Vec<_> = early.map(|(probe, _)| (&probe.list, shifted(ranges, probe.shift))).collect();
    let mut blocks = Blocks::new(reader.io());
    union::load(reader, &wanted, &mut blocks).await?;
    Ok(blocks)
}

/// The candidates of each phrase that are anchored in the next parts of a window, whose early lists are in `blocks`.
/// It takes parts until the candidates are many, and a round if they need the other lists.
pub(super) async fn find<R: Reader>(
    reader: &R,
    phrases: &[&PhrasePlan],
    schedule: &Schedule,
    (parts, blocks): (&mut (impl Iterator<Item = Vec<Range<u32>>> + Send), &Blocks<'_, R::Io>),
    claim: &mut Claim<'_, R::Io>,
) -> Result<Vec<Candidates>> {
    let mut pace = Pace::default();
    let mut sieves = sift_early(reader, (phrases, schedule), (parts, blocks), claim, &mut pace).await?;
    let mut late: Vec<_> = sieves.iter_mut().filter(|sieve| !sieve.unread.is_empty() && !sieve.is_few()).collect();
    if !late.is_empty() {
        let mut wanted = Vec::new();
        for sieve in &late {
            let near = sieve.neighbourhoods();
            wanted.extend(sieve.unread.iter().map(|probe| (&probe.list, shifted(&near, probe.shift))));
        }
        let mut blocks = blocks.share(reader.io());
        union::load(reader, &wanted, &mut blocks).await?;
        for sieve in &mut late {
            for probe in std::mem::take(&mut sieve.unread) {
                sieve.probe(reader, &blocks, probe, &mut pace).await?;
            }
        }
    }
    finish(sieves, claim)
}

/// Each phrase's candidates in some ranges, as far as its early lists tell. It reads those in one round.
pub(super) async fn find_early<R: Reader>(
    reader: &R,
    phrases: &[&PhrasePlan],
    ranges: &[Range<u32>],
    claim: &mut Claim<'_, R::Io>,
) -> Result<Vec<Candidates>> {
    let schedule = Schedule::new(phrases, ranges, reader.positions(), Effort::Lazy);
    let (blocks, mut all) = (load_early(reader, phrases, &schedule, ranges).await?, [ranges.to_vec()].into_iter());
    let sieves = sift_early(reader, (phrases, &schedule), (&mut all, &blocks), claim, &mut Pace::default()).await?;
    finish(sieves, claim)
}

/// Takes parts until the candidates that their early lists leave are many.
async fn sift_early<'a, R: Reader>(
    reader: &R,
    (phrases, schedule): (&[&'a PhrasePlan], &Schedule),
    (parts, blocks): (&mut (impl Iterator<Item = Vec<Range<u32>>> + Send), &Blocks<'_, R::Io>),
    claim: &mut Claim<'_, R::Io>,
    pace: &mut Pace,
) -> Result<Vec<Sieve<'a>>> {
    let mut sieves: Vec<_> =
        phrases.iter().zip(&schedule.early).map(|(phrase, early)| Sieve::new(phrase, early)).collect();
    let mut kept = 0;
    while kept < KEPT_BYTES.get()
        && let Some(part) = parts.next()
    {
        for (sieve, early) in sieves.iter_mut().zip(&schedule.early) {
            let (mut more, mut sifting) = (Sieve::new(sieve.phrase, &[]), Claim::empty(reader.io()));
            more.start(reader, blocks, &part, &mut sifting, pace).await?;
            for (probe, _) in sieve.phrase.probes.iter().zip(early).skip(1).filter(|(_, is_early)| **is_early) {
                more.probe(reader, blocks, probe, pace).await?;
            }
            kept += candidate_bytes(sieve.phrase) * more.anchors.len();
            claim.reserve(&mut sieve.anchors, more.anchors.len())?;
            claim.reserve(&mut sieve.agreeing, more.agreeing.len())?;
            sieve.anchors.append(&mut more.anchors);
            sieve.agreeing.append(&mut more.agreeing);
        }
    }
    if sieves.iter().all(|sieve| sieve.anchors.is_sorted()) {
        Ok(sieves)
    } else {
        Err(corrupt("positions are out of order"))
    }
}

fn finish(sieves: Vec<Sieve>, claim: &mut Claim<impl Io>) -> Result<Vec<Candidates>> {
    claim.grow(sieves.iter().map(|sieve| size_of::<Partial>() * sieve.agreeing.len()).sum())?;
    Ok(sieves.into_iter().map(Sieve::finish).collect())
}

fn shifted(ranges: &[Range<u32>], shift: i32) -> Vec<Range<u32>> {
    ranges
        .iter()
        .map(|range| range.start.saturating_add_signed(shift)..range.end.saturating_add_signed(shift))
        .collect()
}

impl<'a> Sieve<'a> {
    fn new(phrase: &'a PhrasePlan, early: &[bool]) -> Sieve<'a> {
        let late = phrase.probes.iter().zip(early).filter(|(_, is_early)| !**is_early);
        let unread: Vec<_> = late.map(|(probe, _)| probe).collect();
        let proof = if unread.is_empty() { Proof::Postings } else { Proof::Whole };
        Sieve { phrase, anchors: Vec::new(), agreeing: Vec::new(), unread, proof }
    }

    /// Takes the positions of the rarest list as the first candidates.
    async fn start<R: Reader>(
        &mut self,
        reader: &R,
        blocks: &Blocks<'_, R::Io>,
        ranges: &[Range<u32>],
        claim: &mut Claim<'_, R::Io>,
        pace: &mut Pace,
    ) -> Result<()> {
        let Sieve { phrase, anchors, .. } = self;
        let lead = &phrase.probes[0];
        // Each step decodes about `STEP` positions.
        let stride = (STEP.get() as u64 * u64::from(reader.positions()) / u64::from(lead.list.count))
            .clamp(STEP.get() as u64, 1 << 31);
        let window = phrase.probes.iter().filter(|probe| probe.in_window).map(|probe| (probe.shift, &probe.list));
        for ranges in groups(shifted(&reader.narrow(window, ranges), lead.shift), stride as u32) {
            let known = anchors.len();
            lead.list.decode(reader, blocks, &ranges, (anchors, claim), pace).await?;
            claim.grow((candidate_bytes(phrase) - size_of::<u32>()) * (anchors.len() - known))?;
            pace.spent(2000 * ranges.len() + 4 * (anchors.len() - known)).await;
        }
        anchors.iter_mut().for_each(|position| *position = position.wrapping_add_signed(-lead.shift));
        if anchors.is_sorted() { Ok(()) } else { Err(corrupt("positions are out of order")) }
    }

    async fn probe<R: Reader>(
        &mut self,
        reader: &R,
        blocks: &Blocks<'_, R::Io>,
        probe: &Probe,
        pace: &mut Pace,
    ) -> Result<()> {
        let mut found = vec![false; self.anchors.len()];
        let mut done = 0;
        while done < found.len() {
            // A step is bounded both in candidates and in how much of the list lies between them.
            let rest = &self.anchors[done..found.len().min(done + STEP.get())];
            let reach = 4 * STEP.get() as u64 * u64::from(reader.positions()) / u64::from(probe.list.count);
            let step = &rest[..rest.partition_point(|&anchor| u64::from(anchor - rest[0]) <= reach)];
            probe.list.probe(reader, blocks, (step, probe.shift), &mut found[done..done + step.len()], pace).await?;
            done += step.len();
            pace.spent(2000 + 5 * step.len()).await;
            if done < found.len() {
                pause().await;
            }
        }

        if probe.in_window {
            keep_found(&mut self.anchors, &found);
            keep_found(&mut self.agreeing, &found);
        } else {
            self.agreeing.resize(found.len(), (u16::MAX, u16::MAX));
            let limit = probe.furthest.unsigned_abs() as u16 - 1;
            for ((before, after), _) in self.agreeing.iter_mut().zip(found).filter(|(_, found)| !found) {
                let side = if probe.furthest < 0 { before } else { after };
                *side = limit.min(*side);
            }
        }
        Ok(())
    }

    fn is_few(&self) -> bool {
        /// About how many tokens a run has.
        const RUN: usize = 256;
        // Without a snippet to show, lists take no more reads than text, and need no recipes.
        if self.phrase.shown.is_none() && self.phrase.is_probed_whole() {
            return self.anchors.is_empty();
        }
        // A partial match counts only if a run ends before the token that disagrees.
        let odds = |&(before, after): &(u16, u16)| RUN.min(usize::from(before.min(after)) + 1);
        let odds: usize =
            if self.agreeing.is_empty() { RUN * self.anchors.len() } else { self.agreeing.iter().map(odds).sum() };
        odds <= RUN * FEW_CANDIDATES.get() as usize
    }

    fn neighbourhoods(&self) -> Vec<Range<u32>> {
        let near = self.anchors.chunk_by(|a, b| b - a < NEIGHBOURS.get());
        let mut ranges = near.map(|anchors| anchors[0]..anchors[anchors.len() - 1].saturating_add(1)).collect();
        coalesce(&mut ranges, 0);
        ranges
    }

    fn finish(self) -> Candidates {
        let is_whole = self.unread.is_empty() && self.phrase.is_probed_whole();
        let proof = if is_whole { self.proof } else { Proof::Partial };
        if self.agreeing.is_empty() {
            return Candidates { whole: self.anchors, partial: Vec::new(), proof };
        }
        let whole = self.agreeing.iter().filter(|&&sides| sides == (u16::MAX, u16::MAX)).count();
        let (whole, partial) = (Vec::with_capacity(whole), Vec::with_capacity(self.anchors.len() - whole));
        let mut candidates = Candidates { whole, partial, proof };
        for (anchor, sides) in self.anchors.into_iter().zip(self.agreeing) {
            match sides {
                (u16::MAX, u16::MAX) => candidates.whole.push(anchor),
                (before, after) => candidates.partial.push(Partial { anchor, before, after }),
            }
        }
        candidates
    }
}

/// Keeps the items at which `found` is true, without a branch to mispredict.
fn keep_found<T: Copy>(items: &mut Vec<T>, found: &[bool]) {
    let mut kept = 0;
    for at in 0..items.len().min(found.len()) {
        items[kept] = items[at];
        kept += usize::from(found[at]);
    }
    items.truncate(kept);
}
