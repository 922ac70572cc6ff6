//! Finds the owners of a search's candidates, in the holders or in the row map.

use bytes::Bytes;
use futures::future::try_join_all;

use super::holders::Entry;
use super::{SegmentReader, Table};
use crate::budget::Claim;
use crate::codec::{Cursor, decompress, first_frame};
use crate::search::{Bits, Findings, Judge, Reader};
use crate::{Io, Result};

/// The most bytes of holders that are gone through in one step, counted once for each phrase.
const JUDGED_BYTES: usize = 1 << 20;

/// So few candidates are looked up in the holders, which takes no longer.
const FEW: usize = 8;

/// What gives the slot of an owner, in a segment of so many rows.
fn slots<I: Io>(rows: u32, findings: &Findings<I>) -> impl Fn(u32) -> u32 + Copy + use<I> {
    let (first_row, wave_rows) = (findings.rows.start, findings.origin_slot(0));
    move |owner: u32| match owner.wrapping_sub(first_row) {
        slot if slot < wave_rows => slot,
        _ => owner.checked_sub(rows).map_or(u32::MAX, |origin| wave_rows.saturating_add(origin)),
    }
}

/// Notes the owners of a block's runs that hold one of a judge's candidates.
fn note_holders<I: Io>(
    (block, version): (&[u8], u8),
    mut judge: Judge,
    rows: u32,
    findings: &mut Findings<I>,
) -> Result<()> {
    let (mut entries, mut entry) = (Cursor(block), Entry::default());
    let slot = slots(rows, findings);
    let mut anchor = judge.skip_to(0).unwrap_or(u32::MAX);
    while !entries.is_empty() {
        entry = if version > 2 { entry.next(&mut entries)? } else { entry.next_before_3(&mut entries)? };
        if anchor < entry.start {
            let Some(next) = judge.skip_to(entry.start) else { break };
            anchor = next;
        }
        if anchor < entry.end()
            && let Some(evidence) = judge.evidence(&entry.run())
        {
            findings.note(judge.leaf, entry.owners().map(slot), evidence);
        }
    }
    Ok(())
}

impl<I: Io> SegmentReader<'_, I> {
    pub(super) async fn note_owners(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        // A search for a page keeps to the holders, which it needs anyway, and which are likelier to be cached.
        if !self.has_row_map() || findings.are_shown() {
            return self.judge_holders(judges, findings).await;
        }
        Box::pin(self.map_or_judge(judges, findings)).await
    }

    async fn map_or_judge(&self, judges: &[Judge<'_>], findings: &mut Findings<'_, I>) -> Result<()> {
        let (mut mapped, mut others) = (Vec::new(), Vec::new());
        for judge in judges {
            match judge.plain_matches().filter(|matches| matches.len() > FEW) {
                Some(matches) => mapped.push((judge.leaf, matches)),
                None => others.push(*judge),
            }
        }
        let (slot, size) = (slots(self.rows(), findings), findings.origin_slot(self.origins()));
        let _claim = Claim::new(self.io, mapped.len() * size as usize / 8)?;
        let map = async |(leaf, matches)| {
            let mut found = Bits::with_size(size);
            self.visit_owners(matches, |owner| _ = found.insert(slot(owner))).await?;
            Ok((leaf, found))
        };
        let mapping = try_join_all(Vec::from_iter(mapped.into_iter().map(map)));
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
                let (Some(judged), mut bytes) = (turns.next(), 0) else { return Ok(0) };
                while let Some(judge) = judges.get(*judged).filter(|_| bytes < JUDGED_BYTES) {
                    *judged += 1;
                    if let Some(judge) = judge.within(index.keys(block, u32::MAX)) {
                        note_holders((entries, self.footer.version), judge, self.rows(), findings)?;
                        bytes += entries.len();
                    }
                }
                Ok(2 * (entries.len() + bytes))
            };
            self.visit_paced(Table::Holders, &blocks, note).await?;
            (blocks, judged) = blocks.into_iter().zip(judged).filter(|&(_, judged)| judged < judges.len()).unzip();
        }
        Ok(())
    }
}
