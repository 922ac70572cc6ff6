//! A tail's lists, and the owners of its positions.

use std::ops::Range;

use super::TailReader;
use crate::budget::{Claim, Pace};
use crate::recipe::{Owner, Run};
use crate::search::{Blocks, Evidence, Findings, Judge, List, Opened, Postings, Subject, Union};
use crate::tail::dictionary::is_spilled;
use crate::tail::grains::Grains;
use crate::tail::holders::{Holders, Holding};
use crate::tail::links::STEP_POSITIONS;
use crate::tail::scan;
use crate::term::{Term, TermRange};
use crate::{Io, Result, pause};

impl<I: Io> Postings for TailReader<'_, I> {
    fn lists_numbers(&self) -> bool {
        !self.tail().is_outdated
    }

    fn zones(&self, _: &[Range<u32>]) -> Vec<Range<u32>> {
        std::iter::once(0..self.positions()).collect()
    }

    fn list(&self, term: Term) -> Option<List> {
        let known = self.tail().stream.dictionary.find(&term)?;
        Some(List {
            term,
            count: known.count,
            at: (known.id, known.first_position),
            is_exact: !is_spilled(known.id),
            union: None,
        })
    }

    async fn union(&self, range: &TermRange, _: &[Range<u32>], claim: &mut Claim<'_, I>) -> Result<Union> {
        self.find_union(range, claim).await
    }

    fn narrow<'l>(&self, window: impl Iterator<Item = (i32, &'l List)>, anchors: &[Range<u32>]) -> Vec<Range<u32>> {
        let ids = window.map(|(shift, list)| list.union.is_none().then_some((shift, list.at.0)));
        let Some(mut window) = ids.collect::<Option<Vec<_>>>() else { return anchors.to_vec() };
        window.sort_unstable();
        debug_assert!(window.iter().rev().zip(0..).all(|(&(shift, _), back)| shift == -back), "a window has gaps");
        self.tail().stream.sketch.narrow(&window.into_iter().map(|(_, id)| id).collect::<Vec<_>>(), anchors)
    }

    async fn load(&self, _: &[(&List, &[Range<u32>])], _: &mut Blocks<'_, I>) -> Result<()> {
        Ok(())
    }

    fn decode(
        &self,
        _: &Blocks<I>,
        list: &List,
        ranges: &[Range<u32>],
        out: &mut Vec<u32>,
        claim: &mut Claim<I>,
    ) -> Result<()> {
        let (tail, scanned) = (self.tail(), ranges.iter().map(|range| range.len()).sum::<usize>());
        if list.is_exact && list.count as usize * STEP_POSITIONS < scanned {
            claim.reserve(out, list.count as usize)?;
            let (known, mut ranges) = (out.len(), ranges.iter().rev().peekable());
            for position in tail.stream.links.of(list.at.0).skip_while(|&position| position >= self.positions) {
                while ranges.next_if(|range| range.start > position).is_some() {}
                let Some(range) = ranges.peek() else { break };
                out.extend(Some(position).filter(|_| position < range.end));
            }
            out[known..].reverse();
            return Ok(());
        }
        for range in ranges {
            for (first, terms) in tail.stream.terms.parts(list.at.1.max(range.start)..range.end.min(self.positions)) {
                if out.len() < list.count as usize {
                    claim.reserve(out, terms.len().min(list.count as usize - out.len()))?;
                    scan::positions_of(list.at.0, terms, first, list.count as usize, out);
                }
            }
        }
        Ok(())
    }

    fn probe(&self, _: &Blocks<I>, list: &List, anchors: &[u32], shift: i32, found: &mut [bool]) -> Result<()> {
        let tail = self.tail();
        for (anchor, found) in anchors.iter().zip(found) {
            let position = anchor.wrapping_add_signed(shift);
            *found = position < self.positions && tail.stream.terms.get(position) == Some(list.at.0);
        }
        Ok(())
    }

    async fn holders(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        let _claim = Claim::new(self.io, self.positions() as usize / 64 + self.order.len() / 8)?;
        let mut pace = Pace::default();
        let rows = findings.scope.clone();
        for judge in judges {
            let grains = Grains::of(judge.anchors(), judge.anchors().count(), self.positions());
            let mut holding = Holding::new(self.order.len(), self.origins());
            for stretch in Holders::stretches(judge.anchors()) {
                let len = self.with(|tail| {
                    let list = tail.stream.holders.list(stretch);
                    holding.add(list);
                    list.len()
                });
                pace.spent(20 + 2 * len).await;
            }
            pace.spent(5 * judge.anchors().count() + 2 * findings.subjects()).await;
            let first_anchor = { *judge }.skip_to(0).unwrap_or(u32::MAX);
            let spans = rows.iter().cloned().flatten().map(|row| (row, self.order[row as usize]));
            let spans =
                spans.filter_map(|(row, span)| holding.has(span).then_some((Subject::Row(row), Owner::Span(span))));
            let origins = holding.origins.from(0).map(|origin| (Subject::Origin(origin), Owner::Origin(origin)));
            for (subject, owner) in spans.chain(origins) {
                // An owner's skeleton was the last of the stream when it came, so it holds nothing after that.
                let is_earlier = |runs: &[Run]| runs.last().is_some_and(|skeleton| skeleton.start < first_anchor);
                let mut left =
                    self.with(|tail| Some(tail.recipe(owner)).filter(|runs| !is_earlier(runs)).map_or(0, <[_]>::len));
                pace.spent(40).await;
                while left > 0 {
                    let is_due = self.with(|tail| {
                        // The newest text of a conversation is at its end, and so is what is rare.
                        for run in tail.recipe(owner)[..left].iter().rev() {
                            left -= 1;
                            let may_touch = grains.may_touch(run);
                            if may_touch && let Some(evidence) = judge.evidence(run) {
                                findings.note(judge.leaf, [subject], evidence);
                                left = if matches!(evidence, Evidence::Sure { .. }) { 0 } else { left };
                            }
                            let is_due = pace.is_due(if may_touch { judge.nanos_of(run) } else { 2 });
                            if is_due || left == 0 {
                                return is_due;
                            }
                        }
                        false
                    });
                    if is_due {
                        pause().await;
                    }
                }
            }
        }
        Ok(())
    }
}
