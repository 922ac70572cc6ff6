//! Finds the paths through the stream that spell a passage, whoever may take them.
//!
//! A path that goes straight on keeps to one *line*, which is named by the position where the passage would then end. A link takes it
//! to another. A token is named by how many come after it, so on a line its position is the line less that number.

use foldhash::HashSet;

use super::column::Column;
use super::passage::Spelling;
use super::runs::Runs;
use crate::codec::Cursor;
use crate::volume::key::Key;
use crate::volume::link::Link;
use crate::{Io, Result};

/// A link on some path.
#[derive(Debug)]
pub(super) struct Turn {
    /// The token that it leads to.
    pub after: u32,
    /// Its lines.
    pub from: u32,
    pub to: u32,
    /// Whether no path comes straight along the line that it leads to.
    pub is_new: bool,
    pub marks: u8,
    pub owners: Runs,
}

/// All steps of the paths that go from the last token of a passage's first window to its end.
#[derive(Debug, Default)]
pub(super) struct Paths {
    /// The lines that they start on, and end on, in order.
    pub starts: Vec<u32>,
    pub ends: Vec<u32>,
    /// In the order of their tokens.
    pub turns: Vec<Turn>,
}

impl<I: Io> Column<'_, I> {
    pub async fn paths(&mut self, Spelling { probes, shared, links }: Spelling<'_>) -> Result<Paths> {
        let tokens = links.len() as u32;
        let (early, mut probes) = probes.split_at(probes.partition_point(|probe| probe.after >= tokens));
        let (mut lines, mut turns) = (self.ends(early, shared).await?, Vec::new());
        for after in (0..tokens).rev() {
            if lines.is_empty() {
                return Ok(Paths::default());
            }
            if let Some(key) = links[(tokens - 1 - after) as usize] {
                self.turn(key, after, &mut lines, &mut turns).await?;
            }
            while let Some(probe) = probes.first().filter(|probe| probe.after == after) {
                self.keep(probe, shared, &mut lines).await?;
                probes = &probes[1..];
            }
        }
        Ok(pruned(lines, turns))
    }

    /// Adds the turns that lead from some lines to a token, and the lines that they lead to.
    async fn turn(&mut self, key: Key, after: u32, lines: &mut Vec<u32>, turns: &mut Vec<Turn>) -> Result<()> {
        let (cell, known, mut before) = (self.open(key)?, turns.len(), 0);
        let mut rest = Cursor(&cell);
        while !rest.is_empty() {
            let link = Link::read(before, &mut rest)?;
            let [from, to] = [link.from, link.to].map(|position| position.saturating_add(after));
            if lines.binary_search(&from).is_ok() {
                self.claim.reserve(turns, 1)?;
                self.claim.grow(64 + 8 * link.owners.len())?;
                let is_new = lines.binary_search(&to).is_err();
                turns.push(Turn { after, from, to, is_new, marks: link.marks, owners: link.runs()? });
            }
            before = link.to;
        }
        if turns.len() > known {
            lines.extend(turns[known..].iter().filter(|turn| turn.is_new).map(|turn| turn.to));
            lines.sort();
            lines.dedup();
        }
        self.pace.spent(50 + 3 * cell.len() + 100 * (turns.len() - known)).await;
        Ok(())
    }
}

/// Leaves out what does not lead to one of the `ends`.
fn pruned(ends: Vec<u32>, mut turns: Vec<Turn>) -> Paths {
    let (mut lines, mut kept) = (HashSet::from_iter(ends.iter().copied()), Vec::new());
    while let Some(after) = turns.last().map(|turn| turn.after) {
        let (known, first) = (kept.len(), turns.partition_point(|turn| turn.after > after));
        kept.extend(turns.drain(first..).filter(|turn| lines.contains(&turn.to)));
        kept[known..].iter().filter(|turn| turn.is_new).for_each(|turn| _ = lines.remove(&turn.to));
        lines.extend(kept[known..].iter().map(|turn| turn.from));
    }
    kept.reverse();
    let mut starts = Vec::from_iter(lines);
    starts.sort_unstable();
    Paths { starts, ends, turns: kept }
}
