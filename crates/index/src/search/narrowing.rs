//! Rules out a long phrase's unsure rows together, when settling them one by one keeps failing.
//!
//! Such a phrase's window lies in boilerplate, which many spans hold without the rest of it. Their recipes would take a
//! round or two for each batch. But the few that were tried show which of its words they lack, and the lists of the
//! words around those say in one round which other rows lack them too.

use std::ops::Range;

use super::candidates::{Candidates, Partial, Proof};
use super::plan::{PhrasePlan, Plan};
use super::probes::{PASSAGE_WINDOW, rarest_window};
use super::schedule::FEW_CANDIDATES;
use super::subjects::RowSet;
use super::{Check, Effort, Findings, Gate, Reader, Subject, union};
use crate::budget::{Claim, Pace};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// How many failed checks of a phrase are kept, and how many guards it gets at once.
const MOST_FAILURES: usize = 16;
const MOST_GUARDS: Threshold = Threshold::new(8, 1);
/// A disagreement is located to within so many tokens, or more if that would take over `MOST_CHECKS`.
const GRAIN: u32 = 2;
const MOST_CHECKS: Threshold = Threshold::new(4096, 4);
/// One request costs as much as reading so many positions, as finding the holders of so many, and as settling so many rows.
const READ_POSITIONS: u64 = 16 << 10;
const HELD_POSITIONS: u64 = 256;
const SETTLED_ROWS: u64 = 2;

/// What has been learnt of why rows don't match a phrase.
#[derive(Debug, Default)]
pub(super) struct Clues {
    failures: Vec<Check>,
    /// Places in the phrase that some text disagrees with.
    disputed: Vec<Range<u32>>,
    /// The parts of it that have been looked up by themselves.
    guarded: Vec<Range<usize>>,
}

impl Clues {
    pub fn note_failure(&mut self, check: &Check) {
        if self.failures.len() < MOST_FAILURES && !self.failures.contains(check) {
            self.failures.push(check.clone());
        }
    }

    /// Parts of a phrase that have not been tried, the most promising first. Any match holds each of them.
    fn guards(&mut self, phrase: &PhrasePlan) -> Vec<Range<usize>> {
        let (len, width) = (phrase.lists.len(), phrase.context as usize + 1);
        let around = |place: Range<u32>| {
            let first = (place.start.midpoint(place.end) as usize).saturating_sub(width / 2).min(len - width);
            first..first + width
        };
        let mut guards: Vec<_> = self.disputed.drain(..).map(around).collect();
        // Boilerplate may end anywhere, even just before the phrase does.
        guards.extend([len - PASSAGE_WINDOW..len, 0..PASSAGE_WINDOW]);
        for third in [len - len / 3..len, 0..len / 3, len / 3..len - len / 3] {
            let window = rarest_window(&phrase.lists[third.clone()], PASSAGE_WINDOW);
            guards.extend(window.map(|window| third.start + window.start..third.start + window.end));
        }
        guards
    }
}

impl<'a, I: Io> Findings<'a, I> {
    /// Rules out what it can of the rows that are `left`, of which so many `rows` would otherwise be settled. For phrases
    /// that takes at most about one round.
    pub(super) async fn narrow<R: Reader<Io = I>>(
        &mut self,
        reader: &'a R,
        (plan, gate): (&Plan, &Gate<'_>),
        left: &RowSet,
        rows: usize,
    ) -> Result<()> {
        Box::pin(self.sweep(reader, plan, left, rows)).await?;
        let (mut guards, mut guarded) = (Vec::new(), Vec::new());
        for (leaf, phrase) in plan.phrases().filter(|(_, phrase)| !phrase.is_one_window()) {
            let unsure = |findings: &Self| findings.leaves[leaf].unsure_among(left);
            if self.leaves[leaf].candidates.proof == Proof::Postings || unsure(self) == 0 {
                continue;
            }
            self.locate_failures(reader, leaf, phrase).await?;
            // The text of so few was read with the first batch.
            if self.leaves[leaf].candidates.whole.len() <= FEW_CANDIDATES.get() as usize {
                self.confirm(reader, leaf, phrase).await?;
            }
            let mut budget = unsure(self).min(rows) as u64 / SETTLED_ROWS;
            let (clues, most) = (&mut self.leaves[leaf].clues, guards.len() + MOST_GUARDS.get());
            let disputed = clues.disputed.len();
            for (tokens, is_disputed) in clues.guards(phrase).into_iter().zip((0..).map(|at| at < disputed)) {
                let Some(guard) = PhrasePlan::new(reader, &phrase.lists[tokens.clone()]) else { continue };
                let cost = guard.probes.len() as u64
                    + guard.positions() / READ_POSITIONS
                    + u64::from(guard.probes[0].list.count) / HELD_POSITIONS;
                if guards.len() < most && cost <= budget && !clues.guarded.contains(&tokens) {
                    budget -= cost;
                    let shown = phrase.shown.filter(|_| is_disputed).map(|_| guards.len() as u32);
                    guards.push(PhrasePlan { fields: phrase.fields.clone(), shown, ..guard });
                    guarded.push((leaf, phrase.before as i32 + 1 - tokens.end as i32));
                    clues.guarded.push(tokens);
                }
            }
        }
        if guards.is_empty() {
            return Ok(());
        }
        let found =
            Findings::unsettled(reader, &Plan::of_phrases(guards), gate, &self.scope, (Effort::Lazy, None)).await?;
        for (&(leaf, _), guard) in guarded.iter().zip(&found.leaves) {
            self.leaves[leaf].maybe.rows.keep(|word| guard.truth(word).possible);
        }
        // Where a row holds the disputed words, its text is likely to be needed, and may be far from its anchor's.
        let mut pace = Pace::default();
        for row in left.iter() {
            for witness in found.witnesses(row, None) {
                let (leaf, to_anchor) = guarded[witness.phrase as usize];
                if self.leaves[leaf].is_unsure(Subject::Row(row)) {
                    self.expect_text(leaf, Subject::Row(row), witness.last.saturating_add_signed(to_anchor));
                }
            }
            pace.spent(50).await;
        }
        Ok(())
    }

    /// Finds where in the phrase the failed checks went wrong. Their text has just been read.
    async fn locate_failures<R: Reader>(&mut self, reader: &R, leaf: usize, phrase: &PhrasePlan) -> Result<()> {
        let clues = &mut self.leaves[leaf].clues;
        let grain = grain(clues.failures.len(), phrase);
        let parts: Vec<Vec<Check>> = clues.failures.drain(..).map(|check| split(check, grain).collect()).collect();
        let mut spelled =
            union::spells(reader, &phrase.terms, phrase.last.as_ref(), &parts.concat()).await?.into_iter();
        for parts in parts {
            let wrong: Vec<_> = parts.iter().zip(&mut spelled).filter(|(_, spelled)| !spelled).collect();
            // The text agrees nearest the anchor, and may never agree again beyond the first word that differs.
            let nearest = wrong.into_iter().min_by_key(|(part, _)| part.offset.abs_diff(phrase.before));
            clues.disputed.extend(nearest.map(|(part, _)| tokens(part)));
        }
        Ok(())
    }

    /// Reads the text of a phrase's whole candidates, which leaves only runs that end before a disagreement unsure.
    pub(super) async fn confirm<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        leaf: usize,
        phrase: &PhrasePlan,
    ) -> Result<()> {
        let owners = &mut self.leaves[leaf];
        if owners.candidates.proof != Proof::Partial || owners.candidates.whole.is_empty() {
            return Ok(());
        }
        let Candidates { whole, partial, .. } = std::mem::take(&mut owners.candidates);
        let grain = grain(whole.len(), phrase);
        // A phrase that would start before the stream does can only go on from another run.
        let around = |&anchor: &u32| {
            let start = anchor.saturating_sub(phrase.before);
            let end = anchor.saturating_add(phrase.after + 1);
            let sides = [start..anchor, anchor..end].into_iter();
            sides.flat_map(move |positions| {
                split(Check { offset: positions.start + phrase.before - anchor, positions }, grain)
            })
        };
        let _claim = Claim::new(reader.io(), 32 * (2 * whole.len() + MOST_CHECKS.get()))?;
        let checks: Vec<_> = whole.iter().flat_map(around).collect();
        let mut spelled = union::spells(reader, &phrase.terms, phrase.last.as_ref(), &checks).await?.into_iter();

        let mut candidates = Candidates { whole: Vec::new(), partial, proof: Proof::Whole };
        let mut pace = Pace::default();
        for anchor in whole {
            pace.spent(50 + 10 * phrase.terms.len() / grain as usize).await;
            let (mut before, mut after) = (None, None);
            for (part, _) in around(&anchor).zip(&mut spelled).filter(|(_, spelled)| !spelled) {
                if part.offset < phrase.before {
                    before = Some(tokens(&part));
                } else {
                    after.get_or_insert(tokens(&part));
                }
            }
            if before.is_none() && after.is_none() && anchor >= phrase.before {
                candidates.whole.push(anchor);
                continue;
            }
            let agreeing = |furthest: u32| furthest.abs_diff(phrase.before).saturating_sub(1) as u16;
            candidates.partial.push(Partial {
                anchor,
                before: before.as_ref().map_or(u16::MAX, |tokens| agreeing(tokens.start)),
                after: after.as_ref().map_or(u16::MAX, |tokens| agreeing(tokens.end - 1)),
            });
            let disputed = &mut owners.clues.disputed;
            let room = MOST_FAILURES.saturating_sub(disputed.len());
            disputed.extend(before.into_iter().chain(after).take(room));
        }
        candidates.partial.sort_by_key(|partial| partial.anchor);
        // What was settled or ruled out stays so.
        let fresh = self.no_subjects();
        let open = std::mem::replace(&mut self.leaves[leaf].maybe, fresh);
        self.add(reader, vec![((leaf, phrase), candidates)]).await?;
        self.leaves[leaf].maybe.keep(&open);
        Ok(())
    }
}

/// How many tokens each part gets, if so many stretches as long as the phrase are checked in parts.
fn grain(stretches: usize, phrase: &PhrasePlan) -> u32 {
    ((stretches * phrase.terms.len()).div_ceil(MOST_CHECKS.get()) as u32).max(GRAIN)
}

fn split(Check { positions, offset }: Check, grain: u32) -> impl Iterator<Item = Check> {
    positions.clone().step_by(grain as usize).map(move |start| Check {
        positions: start..positions.end.min(start.saturating_add(grain)),
        offset: offset + start - positions.start,
    })
}

/// The tokens of the phrase that a check is of.
fn tokens(check: &Check) -> Range<u32> {
    check.offset..check.offset + check.positions.len() as u32
}
