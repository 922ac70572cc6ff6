//! Finds the owners of a search's candidates, in the holders or in the row map.
//!
//! The map knows who holds a position, but not in which field or run. That is all that a plain match needs. For a page of
//! anything else, its owners are the rows that may match, and their recipes tell the rest. So a searcher need not hold the holders.
//! A map of slots knows the field too.

use std::ops::Range;

use bytes::Bytes;

use super::holders::Entry;
use super::{SegmentReader, Table};
use crate::budget::{Claim, together};
use crate::codec::{Cursor, decompress, first_frame};
use crate::search::{Bits, Evidence, Findings, Judge, Opened, Selection, Subject, Text, stretch_of};
use crate::term::coalesce;
use crate::threshold::Threshold;
use crate::{Io, Result};

/// After so many nanoseconds in one block of holders, the other phrases wait for another turn.
const TURN: Threshold = Threshold::new(2 << 20, 100);

/// The owners of more matches than this are gathered in a bitmap, and then noted together.
const FEW: Threshold = Threshold::new(8, 0);

/// A page settles so many candidates, of so many rows, by their recipes, in place of a round for the holders.
const MOST_DOUBTS: (Threshold, Threshold) = (Threshold::new(4096, 1), Threshold::new(128, 4));

/// The subject of an owner as the holders number them, in a segment of so many rows.
#[inline]
fn subject(owner: u32, rows: u32) -> Subject {
    owner.checked_sub(rows).map_or(Subject::Row(owner), Subject::Origin)
}

/// Notes the owners of a block's runs that hold one of a judge's candidates. Returns about how many nanoseconds that took.
fn note_holders<I: Io>(
    (block, version): (&[u8], u8),
    mut judge: Judge,
    rows: u32,
    findings: &mut Findings<I>,
) -> Result<usize> {
    let (mut entries, mut entry, mut nanos) = (Cursor(block), Entry::default(), 2 * block.len());
    let mut anchor = judge.skip_to(0).unwrap_or(u32::MAX);
    while !entries.is_empty() {
        entry = if version > 2 { entry.next(&mut entries)? } else { entry.next_before_3(&mut entries)? };
        if anchor < entry.start {
            let Some(next) = judge.skip_to(entry.start) else { break };
            anchor = next;
        }
        if anchor < entry.end() {
            nanos += judge.nanos_of(&entry.run());
            if let Some(evidence) = judge.evidence(&entry.run()) {
                findings.note(judge.leaf, entry.owners().map(|owner| subject(owner, rows)), evidence);
            }
        }
    }
    Ok(nanos)
}

impl<I: Io> SegmentReader<'_, I> {
    pub(super) async fn note_owners(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        if !self.has_row_map() {
            self.ready_owners(judges, (&[], judges), findings).await?;
            return self.judge_holders(judges, findings).await;
        }
        Box::pin(self.map_or_judge(judges, findings)).await
    }

    /// Whether finding the owners of plain matches, or of others, in some zones would take a round.
    pub(super) fn lacks_owners_in(&self, zones: &[Range<u32>], are_plain: bool) -> bool {
        let table = if are_plain && self.footer.is_led_by_map { Table::RowMap } else { Table::Holders };
        self.lacks(table, &self.footer.index(table).covering(zones)).unwrap_or(false)
    }

    async fn map_or_judge(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        let (mut gathered, mut mapped, mut judged) = (Vec::new(), Vec::new(), Vec::new());
        for judge in judges {
            let lacks_holders = || self.lacks(Table::Holders, &self.holder_blocks(std::slice::from_ref(judge)));
            match judge.plain_matches() {
                Some(_) if !self.footer.is_led_by_map && !lacks_holders()? => judged.push(*judge),
                Some(matches) if matches.len() > FEW.get() && !findings.needs_places(judge.leaf) => {
                    gathered.push(*judge)
                }
                Some(_) => mapped.push(*judge),
                None if findings.is_rough => mapped.push(*judge),
                None if !findings.is_exhaustive
                    && lacks_holders()?
                    && (judge.is_guarded() || self.map_will_do(judge, findings).await?) =>
                {
                    mapped.push(*judge)
                }
                None => judged.push(*judge),
            }
        }
        let _claim = Claim::new(self.io, gathered.len() * (self.rows() + self.origins()) as usize / 8)?;
        let within = &findings.focus.clone();
        let gather =
            async |judge: Judge| Ok((judge.leaf, self.mapped_owners((judge.whole(), judge.fields()), within).await?));
        let rest = async {
            self.ready_owners(judges, (&mapped, &judged), findings).await?;
            for judge in &mapped {
                self.note_from_map(judge, findings).await?;
            }
            self.judge_holders(&judged, findings).await
        };
        for (leaf, (rows, origins)) in futures::try_join!(together(self.io, gathered.into_iter().map(gather)), rest)?.0
        {
            findings.note_all(leaf, &rows, &origins);
        }
        Ok(())
    }

    /// The rows and origins that hold one of some sorted positions, in some fields if the map knows those. Rows not `within` may be left out.
    async fn mapped_owners(
        &self,
        (positions, fields): (&[u32], Option<&Selection>),
        within: &Range<u32>,
    ) -> Result<(Bits, Bits)> {
        let mut found = Bits::with_size(self.rows());
        if let Some(slotted) = self.slotted() {
            let (origins, ()) = futures::try_join!(
                slotted.mark_own(positions, fields, &mut found),
                self.ready_slots(positions, within)
            )?;
            return Ok((slotted.rows_of(&found, within.clone()).await?, origins));
        }
        let (rows, mut origins) = (self.rows(), Bits::with_size(self.origins()));
        let mut add = |owner: u32| _ = if owner < rows { found.insert(owner) } else { origins.insert(owner - rows) };
        self.visit_shares(positions, |share, _| share.owners().for_each(&mut add)).await?;
        Ok((found, origins))
    }

    /// A cache that lacks the map of some positions will lack the way from slots to rows too.
    async fn ready_slots(&self, positions: &[u32], rows: &Range<u32>) -> Result<()> {
        match self.slotted() {
            Some(slotted) if self.lacks(Table::RowMap, &self.map_blocks(&positions[..positions.len().min(1)]))? => {
                slotted.ready(rows).await
            }
            _ => Ok(()),
        }
    }

    /// Whether the map is at hand, and the holders could settle or rule out only a few of the rows that it names.
    async fn map_will_do(&self, judge: &Judge<'_>, findings: &Findings<'_, I>) -> Result<bool> {
        let mut doubts = Vec::from_iter(judge.anchors_that_runs_decide().take(MOST_DOUBTS.0.get() + 1));
        doubts.sort_unstable();
        let lacks = |anchors| self.lacks(Table::RowMap, &self.map_blocks(anchors));
        if doubts.len() > MOST_DOUBTS.0.get() || lacks(&doubts)? || lacks(judge.whole())? {
            return Ok(false);
        }
        if doubts.is_empty() {
            return Ok(true);
        }
        let (stretch, _claim) = (stretch_of(&findings.scope), Claim::new(self.io, self.rows() as usize / 4)?);
        let (rows, origins) = self.mapped_owners((&doubts, judge.fields()), &stretch).await?;
        Ok(rows.count_in(stretch) <= MOST_DOUBTS.1.get() && origins.is_empty())
    }

    /// Notes each owner of a judge's candidates with the first of them that it holds.
    async fn note_from_map(&self, judge: &Judge<'_>, findings: &mut Findings<'_, I>) -> Result<()> {
        let (rows, is_plain) = (self.rows(), judge.plain_matches().is_some());
        let partial = Vec::from_iter(judge.partial_anchors().filter(|_| !is_plain));
        let (within, evidence) = (findings.focus.clone(), |anchor| {
            if is_plain { Evidence::Sure { last: judge.last_of(anchor) } } else { Evidence::Maybe { anchor } }
        });
        let wanted = findings.wanted.clone();
        for anchors in [judge.whole(), &partial] {
            if let Some(slotted) = self.slotted() {
                let note = |subject, anchor| findings.note(judge.leaf, [subject], evidence(anchor));
                slotted.visit_subjects((anchors, judge.fields()), (&within, wanted.as_deref()), note).await?;
                continue;
            }
            self.visit_shares(anchors, |share, held| {
                findings.note(judge.leaf, share.owners().map(|owner| subject(owner, rows)), evidence(held.first()));
            })
            .await?;
        }
        Ok(())
    }

    /// If the owners of some judges' candidates must come from the store, reads them together with what would take the next round.
    async fn ready_owners(
        &self,
        all: &[Judge<'_>],
        (mapped, judged): (&[Judge<'_>], &[Judge<'_>]),
        findings: &Findings<'_, I>,
    ) -> Result<()> {
        let mut map = Vec::from_iter(mapped.iter().flat_map(|judge| self.map_blocks(judge.whole())));
        map.sort_unstable();
        map.dedup();
        let holders = self.holder_blocks(judged);
        if !self.lacks(Table::RowMap, &map)? && !self.lacks(Table::Holders, &holders)? {
            return Ok(());
        }
        let mut text = Vec::from_iter(judged.iter().flat_map(|judge| findings.text_to_confirm(judge)));
        coalesce(&mut text, 0);
        let reaching = if findings.are_shown() { self.holder_blocks(all) } else { Vec::new() };
        futures::try_join!(
            self.fetch(Table::RowMap, &map),
            self.fetch(Table::Holders, &holders),
            self.ready_slots(
                mapped.iter().map(Judge::whole).find(|anchors| !anchors.is_empty()).unwrap_or_default(),
                &findings.rows
            ),
            self.keep_row_origins(&reaching, &findings.rows),
            self.warm(&text)
        )
        .map(drop)
    }

    /// The blocks of holders that have some judges' candidates.
    fn holder_blocks(&self, judges: &[Judge<'_>]) -> Vec<u32> {
        let (index, mut blocks) = (self.footer.index(Table::Holders), Vec::new());
        for judge in judges {
            let (mut judge, mut from) = (*judge, 0);
            while let Some(anchor) = judge.skip_to(from).filter(|&anchor| anchor < self.positions()) {
                let block = index.find(anchor);
                blocks.push(block);
                from = index.keys(block, u32::MAX).end.max(anchor + 1);
            }
        }
        blocks.sort_unstable();
        blocks.dedup();
        blocks
    }

    async fn judge_holders(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        let (index, mut blocks) = (self.footer.index(Table::Holders), self.holder_blocks(judges));
        let (mut raw, mut claim) = (Vec::new(), Claim::empty(self.io));
        // Runs with one start share a block, so a value in a million fields makes a long one, which takes several turns.
        let mut judged = vec![0; blocks.len()];
        while !blocks.is_empty() {
            let mut turns = judged.iter_mut();
            let note = |block, stored: &Bytes| {
                let mut entries = &stored[..];
                if self.footer.version > 1 {
                    let (_, len) = first_frame(stored)?;
                    claim.cover(len)?;
                    raw.clear();
                    decompress(stored, len, &mut raw)?;
                    entries = &raw;
                }
                let (Some(judged), mut nanos) = (turns.next(), 0) else { return Ok(0) };
                while let Some(judge) = judges.get(*judged).filter(|_| nanos < TURN.get()) {
                    *judged += 1;
                    if let Some(judge) = judge.within(index.keys(block, u32::MAX)) {
                        nanos += note_holders((entries, self.footer.version), judge, self.rows(), findings)?;
                    }
                }
                Ok(2 * entries.len() + nanos)
            };
            self.visit_paced(Table::Holders, &blocks, note).await?;
            (blocks, judged) = blocks.into_iter().zip(judged).filter(|&(_, judged)| judged < judges.len()).unzip();
        }
        Ok(())
    }
}
