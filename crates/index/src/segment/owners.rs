//! Finds the owners of a search's candidates, in the holders or in the row map.

use bytes::Bytes;

use super::holders::Entry;
use super::{SegmentReader, Table};
use crate::budget::{Claim, together};
use crate::codec::{Cursor, decompress, first_frame};
use crate::search::{Bits, Findings, Judge, Reader, Slot};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// After so many nanoseconds in one block of holders, the other phrases wait for another turn.
const TURN: Threshold = Threshold::new(2 << 20, 100);

/// So few candidates are looked up in the holders, which takes no longer.
const FEW: Threshold = Threshold::new(8, 0);

/// The slot of an owner as the holders number them, in a segment of so many rows.
#[inline]
fn slot(owner: u32, rows: u32) -> Slot {
    owner.checked_sub(rows).map_or(Slot::Row(owner), Slot::Origin)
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
                findings.note(judge.leaf, entry.owners().map(|owner| slot(owner, rows)), evidence);
            }
        }
    }
    Ok(nanos)
}

impl<I: Io> SegmentReader<'_, I> {
    pub(super) async fn note_owners(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        if !self.has_row_map() || judges.iter().all(|judge| findings.is_shown(judge.leaf)) {
            return self.judge_holders(judges, findings).await;
        }
        Box::pin(self.map_or_judge(judges, findings)).await
    }

    async fn map_or_judge(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        let (mut mapped, mut others) = (Vec::new(), Vec::new());
        for judge in judges {
            match judge.plain_matches().filter(|matches| matches.len() > FEW.get() && !findings.is_shown(judge.leaf)) {
                // A search for a page reads none of the map from the store, since the holders are likelier to be cached.
                Some(matches) if !findings.are_shown() || !self.lacks(Table::RowMap, &self.map_blocks(matches))? => {
                    mapped.push((judge.leaf, matches))
                }
                _ => others.push(*judge),
            }
        }
        let _claim =
            Claim::new(self.io, (mapped.len() + 1) * (findings.slots() + (self.rows() + self.origins()) as usize) / 8)?;
        let (none, rows) = (findings.no_slots(), self.rows());
        let map = async |(leaf, matches)| {
            let (mut found, mut owners) = (none.clone(), Bits::with_size(rows + self.origins()));
            self.visit_owners(matches, |owner| _ = owners.insert(owner)).await?;
            found.add_owners(&owners, rows);
            Ok((leaf, found))
        };
        let mapping = together(self.io, mapped.into_iter().map(map));
        for (leaf, found) in futures::try_join!(mapping, self.judge_holders(&others, findings))?.0 {
            findings.note_all(leaf, &found);
        }
        Ok(())
    }

    async fn judge_holders(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        let index = self.footer.index(Table::Holders);
        let mut blocks = Vec::new();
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
        if findings.are_shown() {
            self.read_with_row_origins(&blocks, &findings.rows).await?;
        }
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
