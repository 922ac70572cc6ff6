//! What postings say about the rows of one wave.

use std::ops::Range;

use super::bits::{Bits, WIDE};
use super::candidates::{self, Candidates, Proof};
use super::first_rows::Page;
use super::narrowing::Clues;
use super::plan::{Leaf, PhrasePlan, Plan, Truth};
use super::reach::reach;
use super::schedule::{FEW_CANDIDATES, Schedule};
use super::snippets::surroundings;
use super::{Blocks, Effort, Gate, Reader, verify};
use crate::budget::{Claim, Pace};
use crate::model::Witness;
use crate::recipe::Owner;
use crate::term::coalesce;
use crate::{Error, Io, Result};

/// What a run says about a phrase.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Evidence {
    /// It holds the phrase, which ends at this position.
    Sure { last: u32 },
    /// Its value may hold the phrase, with this anchor.
    Maybe { anchor: u32 },
}

/// One leaf's owners, by slot.
#[derive(Debug, Default)]
pub(super) struct Owners {
    pub sure: Bits,
    pub maybe: Bits,
    /// Kept for checking the maybes.
    pub candidates: Candidates,
    shown: Option<u32>,
    /// If snippets are wanted, slots with their likely anchors, whose text can be read before their recipes are known.
    anchors: Vec<(u32, u32)>,
    pub clues: Clues,
}

#[derive(Debug, Clone, Copy)]
struct Link {
    witness: Witness,
    /// One more than the index of the slot's link before it, or 0.
    before: u32,
    depth: u8,
}

/// Each row of the wave has a *slot*, and after them each origin has one.
pub(crate) struct Findings<'a, I: Io> {
    /// The rows that matter. Nothing is known of those between them, or of those that the gate shuts out.
    pub scope: Vec<Range<u32>>,
    /// From the first of them to the last.
    pub rows: Range<u32>,
    slots: u32,
    pub(super) leaves: Vec<Owners>,
    /// One more than the index of each slot's last link, or 0.
    heads: Vec<u32>,
    links: Vec<Link>,
    /// Set once there was no memory for a link.
    outgrown: Option<Error>,
    /// The lists that were read last, if they can settle a maybe. A small cache would have lost them by then.
    pub(super) postings: Blocks<'a, I>,
    claim: Claim<'a, I>,
}

impl<'a, I: Io> Findings<'a, I> {
    #[inline]
    pub fn origin_slot(&self, origin: u32) -> u32 {
        (self.rows.end - self.rows.start).saturating_add(origin)
    }

    /// Notes what a run says for the slots of its owners. It ignores slots that don't exist.
    #[inline]
    pub fn note(&mut self, leaf: usize, slots: impl IntoIterator<Item = u32>, evidence: Evidence) {
        let (slots, owners) = (slots.into_iter(), &mut self.leaves[leaf]);
        match evidence {
            Evidence::Sure { last } if owners.shown.is_some() => {
                slots.for_each(|slot| self.prove(leaf, slot, last, None))
            }
            Evidence::Sure { .. } => slots.for_each(|slot| _ = owners.sure.insert(slot)),
            Evidence::Maybe { anchor } => slots.for_each(|slot| {
                if self.leaves[leaf].maybe.insert(slot) {
                    self.expect_text(leaf, slot, anchor);
                }
            }),
        }
    }

    /// Notes where a leaf would be anchored in a slot's owner, if there is memory to spare for that.
    #[inline]
    pub(super) fn expect_text(&mut self, leaf: usize, slot: u32, anchor: u32) {
        let owners = &mut self.leaves[leaf];
        if owners.shown.is_some() && self.claim.reserve(&mut owners.anchors, 1).is_ok() {
            owners.anchors.push((slot, anchor));
        }
    }

    /// Notes that some slots' owners match a leaf that is not shown.
    pub fn note_all(&mut self, leaf: usize, slots: &Bits) {
        self.leaves[leaf].sure.unite(slots);
    }

    /// Notes that a slot's owner matches a leaf, and where.
    #[inline]
    pub(super) fn prove(&mut self, leaf: usize, slot: u32, last: u32, run: Option<u32>) {
        let owners = &mut self.leaves[leaf];
        if owners.sure.insert(slot)
            && let Some(phrase) = owners.shown
            && let Some(head) = self.heads.get_mut(slot as usize)
        {
            let depth = head.checked_sub(1).map_or(0, |link| self.links[link as usize].depth);
            if usize::from(depth) < Witness::MOST && self.outgrown.is_none() {
                if let Err(outgrown) = self.claim.reserve(&mut self.links, 1) {
                    return self.outgrown = Some(outgrown);
                }
                let witness = Witness { phrase, in_origin: slot >= self.rows.end - self.rows.start, last, run };
                self.links.push(Link { witness, before: *head, depth: depth + 1 });
                *head = self.links.len() as u32;
            }
        }
    }

    /// Whether snippets may show any of the phrases.
    pub fn are_shown(&self) -> bool {
        self.leaves.iter().any(|owners| owners.shown.is_some())
    }

    /// Fails if something that was proved could not be noted.
    pub(super) fn is_whole(&self) -> Result<()> {
        self.outgrown.clone().map_or(Ok(()), Err)
    }

    /// Where the phrases matched in the row of a slot, or else in its origin.
    pub(super) fn witnesses(&self, slot: u32, origin: u32) -> Vec<Witness> {
        let mut witnesses: Vec<Witness> = Vec::new();
        for slot in [slot, self.origin_slot(origin)] {
            let link = |head: u32| head.checked_sub(1).map(|link| &self.links[link as usize]);
            let last = self.heads.get(slot as usize).and_then(|&head| link(head));
            for link in std::iter::successors(last, |later| link(later.before)) {
                if witnesses.len() < Witness::MOST && witnesses.iter().all(|known| known.phrase != link.witness.phrase)
                {
                    witnesses.push(link.witness);
                }
            }
        }
        witnesses.sort_by_key(|witness| witness.phrase);
        witnesses
    }

    /// The text that settling some slots is likely to need, and the snippets of the first `hits` of them.
    pub(super) fn likely_text(&self, plan: &Plan, slots: &[u32], hits: usize) -> Vec<Range<u32>> {
        let witnesses: Vec<_> = slots.iter().take(hits).flat_map(|&slot| self.witnesses(slot, u32::MAX)).collect();
        let (mut ranges, mut batch) = (Vec::new(), Bits::with_size(self.slots));
        slots.iter().for_each(|&slot| _ = batch.insert(slot));
        for (leaf, phrase) in plan.phrases() {
            let (owners, around) = (&self.leaves[leaf], |last| surroundings(last, phrase.terms.len()));
            let shown = witnesses.iter().filter(|witness| Some(witness.phrase) == phrase.shown);
            ranges.extend(shown.map(|witness| around(witness.last)));
            let Candidates { whole, .. } = &owners.candidates;
            if whole.len() <= FEW_CANDIDATES as usize && slots.iter().any(|&slot| owners.is_unsure(slot)) {
                ranges.extend(whole.iter().map(|anchor| around(anchor.saturating_add(phrase.after))));
            }
            let anchors = if owners.candidates.need_no_text() { &[] } else { &owners.anchors[..] };
            let own = anchors.iter().filter(|(slot, _)| batch.has(*slot) && owners.is_unsure(*slot));
            ranges.extend(own.map(|(_, anchor)| around(anchor.saturating_add(phrase.after))));
        }
        coalesce(&mut ranges, 0);
        ranges
    }

    /// The truth of the query for the slots of one word.
    #[inline]
    pub(super) fn truth(&self, plan: &Plan, word: usize) -> Truth {
        plan.evaluate(&|leaf| self.leaves[leaf].truth(word))
    }

    /// The rows in scope that may match.
    pub(super) async fn possible(&self, plan: &Plan) -> Possible {
        let mut all = Bits::of_ranges(&self.scope, &self.rows);
        let mut sure = all.clone();
        let mut pace = Pace::default();
        for (at, (all, sure)) in all.0.chunks_mut(WIDE).zip(sure.0.chunks_mut(WIDE)).enumerate() {
            let truth = plan.evaluate(&|leaf| {
                let [sure, maybe] = [&self.leaves[leaf].sure, &self.leaves[leaf].maybe].map(|bits| bits.wide(at));
                Truth { sure, possible: sure | maybe }
            });
            all.iter_mut().zip(truth.possible.0).for_each(|(word, possible)| *word &= possible);
            sure.iter_mut().zip(truth.sure.0).for_each(|(word, is_sure)| *word &= is_sure);
            pace.spent(WIDE * self.leaves.len()).await;
        }
        Possible { first: self.rows.start, all, sure }
    }

    /// Whether any leaf is unsure of a slot.
    pub(super) fn is_unsure(&self, slot: u32) -> bool {
        self.leaves.iter().any(|owners| owners.is_unsure(slot))
    }

    /// For a `page`, it may cut the scope down to first rows that are enough to fill it.
    pub(super) async fn gather<R: Reader<Io = I>>(
        reader: &'a R,
        plan: &Plan,
        gate: &Gate<'_>,
        scope: &[Range<u32>],
        (effort, page): (Effort, Option<Page>),
    ) -> Result<Self> {
        let rows = scope.first().zip(scope.last()).map_or(0..0, |(first, last)| first.start..last.end);
        let mut findings = Findings::unsettled(reader, plan, gate, (scope, rows), (effort, page)).await?;
        for (leaf, phrase) in plan.phrases().filter(|_| effort == Effort::Exhaustive) {
            // If the candidates are few, or many owners hang on them, their text spares a count the owners' recipes.
            let (owners, whole) = (&findings.leaves[leaf], findings.leaves[leaf].candidates.whole.len());
            if owners.unsure() >= if whole <= 64 { 1 } else { 64 + 2 * whole } {
                Box::pin(findings.confirm(reader, leaf, phrase)).await?;
            }
        }
        findings.hand_down(reader, plan).await?;
        Ok(findings)
    }

    /// What the postings and sets alone say. Rows have not got their origins' matches.
    pub(super) async fn unsettled<R: Reader<Io = I>>(
        reader: &'a R,
        plan: &Plan,
        gate: &Gate<'_>,
        (scope, rows): (&[Range<u32>], Range<u32>),
        (effort, page): (Effort, Option<Page>),
    ) -> Result<Self> {
        let slots = (rows.len() as u32).saturating_add(reader.origins());
        let claim = Claim::new(reader.io(), slots as usize / 2)?;
        let mut findings = Findings {
            scope: scope.to_vec(),
            rows,
            slots,
            leaves: Vec::new(),
            heads: Vec::new(),
            links: Vec::new(),
            outgrown: None,
            postings: Blocks::new(reader.io()),
            claim,
        };
        for (index, leaf) in plan.leaves.iter().enumerate() {
            findings.leaves.push(Owners::default());
            match leaf {
                Leaf::Phrase(phrase) => findings.leaves[index].shown = phrase.shown,
                Leaf::Set(_) => findings.make_room(index)?,
                Leaf::Rows(rows) => {
                    findings.make_room(index)?;
                    findings.leaves[index].sure.add(rows, &findings.rows);
                }
                Leaf::Text(_) | Leaf::Number(_) | Leaf::Inspect(..) | Leaf::Field(_) => {
                    findings.leaves[index].shown = if let Leaf::Inspect(plan, _) = leaf { plan.shown } else { None };
                    findings.make_room(index)?;
                    findings.leaves[index].maybe = Bits::of_ranges(std::slice::from_ref(&(0..slots)), &(0..slots));
                }
            }
        }
        findings.look_up(reader, plan, gate, (effort, page)).await?;
        Ok(findings)
    }

    /// Reads the sets, finds the phrases' candidates, and notes their owners.
    async fn look_up<R: Reader<Io = I>>(
        &mut self,
        reader: &'a R,
        plan: &Plan,
        gate: &Gate<'_>,
        (effort, page): (Effort, Option<Page>),
    ) -> Result<()> {
        let (leaves, phrases): (Vec<usize>, Vec<&PhrasePlan>) = plan.phrases().unzip();
        let ((of_sets, sets), mut claim): ((Vec<usize>, Vec<u32>), _) =
            (plan.sets().unzip(), Claim::empty(reader.io()));
        let first_window = async {
            let ranges = if phrases.is_empty() {
                Vec::new()
            } else {
                reach(reader, gate, &self.scope, plan.positions()).await?
            };
            let schedule = Schedule::new(&phrases, &ranges, reader.positions(), effort);
            let windows = schedule.windows(ranges);
            let first = windows.first().map_or(&[][..], Vec::as_slice);
            Ok((candidates::load_early(reader, &phrases, &schedule, first).await?, schedule, windows))
        };
        let (sets, (first, schedule, windows)) = futures::try_join!(reader.sets(&sets, &mut claim), first_window)?;
        of_sets.into_iter().zip(sets).for_each(|(leaf, set)| self.leaves[leaf].sure.add(&set, &self.rows));
        drop(claim);

        let (mut first, mut page) = (Some(first), page.filter(|_| windows.len() == 1));
        for window in windows {
            self.postings = Blocks::new(reader.io());
            let postings = match first.take() {
                Some(postings) => postings,
                None => candidates::load_early(reader, &phrases, &schedule, &window).await?,
            };
            let mut parts = schedule.parts(window).into_iter();
            while parts.len() > 0 {
                let mut claim = Claim::empty(reader.io());
                let found = candidates::find(reader, &phrases, &schedule, (&mut parts, &postings), &mut claim).await?;
                let found = leaves.iter().copied().zip(phrases.iter().copied()).zip(found).collect();
                match page.take().filter(|_| parts.len() == 0) {
                    Some(page) => Box::pin(self.add_for_page(reader, plan, found, page)).await?,
                    None => self.add(reader, found).await?,
                }
            }
            if self.leaves.iter().any(|owners| owners.candidates.proof == Proof::Postings) {
                self.postings = postings;
            }
        }
        Ok(())
    }

    fn make_room(&mut self, leaf: usize) -> Result<()> {
        let slots = self.slots as usize;
        let owners = &mut self.leaves[leaf];
        if owners.sure.0.is_empty() {
            self.claim.grow(slots / 4)?;
            (owners.sure, owners.maybe) = (Bits::with_size(self.slots), Bits::with_size(self.slots));
        }
        if owners.shown.is_some() && self.heads.is_empty() {
            self.claim.grow(4 * slots)?;
            self.heads = vec![0; slots];
        }
        Ok(())
    }

    /// Notes the owners of some leaves' candidates.
    pub(super) async fn add<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        mut found: Vec<((usize, &PhrasePlan), Candidates)>,
    ) -> Result<()> {
        found.retain(|(_, candidates)| !candidates.is_empty());
        if found.is_empty() {
            return Ok(());
        }
        found.iter().try_for_each(|&((leaf, _), _)| self.make_room(leaf))?;
        let judges: Vec<_> = found.iter().map(|((leaf, phrase), candidates)| candidates.judge(*leaf, phrase)).collect();
        reader.holders(&judges, self).await?;
        self.is_whole()?;

        for ((leaf, _), candidates) in found {
            let owners = &mut self.leaves[leaf];
            if owners.unsure() > 0 {
                self.claim.reserve(&mut owners.candidates.whole, candidates.whole.len())?;
                self.claim.reserve(&mut owners.candidates.partial, candidates.partial.len())?;
                let so_far = if owners.candidates.is_empty() { Proof::Postings } else { owners.candidates.proof };
                owners.candidates.proof = so_far.min(candidates.proof);
                owners.candidates.whole.extend(candidates.whole);
                owners.candidates.partial.extend(candidates.partial);
            }
        }
        Ok(())
    }

    /// Settles the origins, and gives their matches to their rows.
    async fn hand_down<R: Reader<Io = I>>(&mut self, reader: &R, plan: &Plan) -> Result<()> {
        let first = self.origin_slot(0);
        let mut unsure: Vec<u32> = self.leaves.iter().flat_map(|owners| owners.maybe.from(first)).collect();
        unsure.sort_unstable();
        unsure.dedup();
        let unsure: Vec<_> = unsure.into_iter().map(|slot| (slot, Owner::Origin(slot - first))).collect();
        if !unsure.is_empty() {
            Box::pin(verify::settle(reader, plan, self, &unsure)).await?;
        }

        let mut matched: Vec<_> =
            self.leaves.iter_mut().filter(|owners| owners.sure.from(first).next().is_some()).collect();
        if !matched.is_empty() {
            let _claim = Claim::new(reader.io(), 4 * self.rows.len())?;
            let origins = reader.origins_of(self.rows.clone()).await?;
            let mut pace = Pace::default();
            for Owners { sure, .. } in &mut matched {
                for (word, origins) in origins.chunks(64).enumerate() {
                    let bits = origins.iter().rev().map(|&origin| u64::from(sure.has(first.saturating_add(origin))));
                    sure.0[word] |= bits.fold(0, |word, bit| word << 1 | bit);
                }
                pace.spent(origins.len()).await;
            }
        }
        Ok(())
    }
}

/// The slots of the rows that may match, and of those that do.
pub(super) struct Possible {
    /// The row of slot 0.
    pub first: u32,
    pub all: Bits,
    pub sure: Bits,
}

impl Possible {
    pub fn count(&self) -> usize {
        self.all.count()
    }

    /// How many of them do match.
    pub fn sure_count(&self) -> usize {
        self.all.0.iter().zip(&self.sure.0).map(|(all, sure)| (all & sure).count_ones() as usize).sum()
    }

    pub fn ranges(&self) -> Vec<Range<u32>> {
        let mut ranges: Vec<Range<u32>> = Vec::new();
        for row in self.all.from(0).map(|slot| self.first + slot) {
            match ranges.last_mut() {
                Some(last) if last.end == row => last.end += 1,
                _ => ranges.push(row..row + 1),
            }
        }
        ranges
    }
}

impl Owners {
    #[inline]
    pub fn truth(&self, word: usize) -> Truth {
        Truth { sure: self.sure.word(word), possible: self.sure.word(word) | self.maybe.word(word) }
    }

    #[inline]
    pub fn is_unsure(&self, slot: u32) -> bool {
        self.maybe.has(slot) && !self.sure.has(slot)
    }

    fn unsure(&self) -> usize {
        self.maybe.0.iter().zip(&self.sure.0).map(|(maybe, sure)| (maybe & !sure).count_ones() as usize).sum()
    }
}
