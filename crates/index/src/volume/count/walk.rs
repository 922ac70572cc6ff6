//! Finds who takes the [paths](super::paths) that spell a passage: from the map and the links, and for the few that those leave in
//! doubt, from their recipes.
//!
//! In some fields, only owners that hold all of a path there take it. One of their walks in those fields is then that path, unless walks both part and join on it.

use std::ops::Range;

use foldhash::HashMap;

use super::column::{Column, Truth, slotted};
use super::passage::Spelling;
use super::paths::{Paths, Turn};
use super::runs::{Runs, difference, intersection, unite};
use crate::recipe::{Owner, Path, Run, values_of};
use crate::search::{Bits, Opened, Rows};
use crate::term::coalesce;
use crate::threshold::Threshold;
use crate::volume::link::{BREAKS, JOINS, PARTS};
use crate::{Io, Result};

/// The most owners whose recipes are read. A segment settles more of them better.
const MOST_DOUBTS: Threshold = Threshold::new(4096, 8);

/// The owners that have come some way along a line.
#[derive(Debug, Default)]
struct Flow {
    /// The first token whose position they are not yet known to hold.
    after: u32,
    /// Those whose path has passed no mark that matters; a parting, in some fields; a join; and one after the other.
    owners: [Runs; 4],
}

impl Flow {
    fn memory(&self) -> usize {
        2 * size_of::<(u32, Flow)>() + self.owners.iter().map(|runs| size_of_val(&runs[..])).sum::<usize>()
    }

    /// Those that take a turn, as they are after it.
    fn taking(&self, turn: &Turn, has_fields: bool) -> Flow {
        let [mut clean, mut parted, mut joined, mut doubted] =
            self.owners.each_ref().map(|runs| intersection(runs, &turn.owners));
        if turn.marks & PARTS != 0 {
            unite(&mut doubted, std::mem::take(&mut joined));
            has_fields.then(|| unite(&mut parted, std::mem::take(&mut clean)));
        }
        if turn.marks & JOINS != 0 {
            unite(&mut doubted, std::mem::take(&mut parted));
            unite(&mut joined, std::mem::take(&mut clean));
        }
        let owners = if turn.marks & BREAKS == 0 { [clean, parted, joined, doubted] } else { Default::default() };
        Flow { after: turn.after, owners }
    }

    /// Keeps those that hold the line's positions up to the token with so many after it. Returns about how many nanoseconds that took.
    fn advance(&mut self, line: u32, after: u32, cells: &[(Range<u32>, Runs)]) -> usize {
        let (mut position, end, mut nanos) = (line.saturating_sub(self.after), line.saturating_sub(after), 50);
        let mut cells = cells[cells.partition_point(|(cell, _)| cell.end <= position)..].iter();
        while after <= self.after && position <= end && self.owners.iter().any(|runs| !runs.is_empty()) {
            let Some((cell, held)) = cells.next().filter(|(cell, _)| cell.start <= position) else {
                self.owners = Default::default();
                break;
            };
            self.owners.iter_mut().filter(|runs| !runs.is_empty()).for_each(|runs| *runs = intersection(runs, held));
            (position, nanos) = (cell.end, nanos + self.memory());
        }
        self.after = after.saturating_sub(1).min(self.after);
        nanos
    }
}

impl<I: Io> Column<'_, I> {
    /// The slots that have a passage. From shared text alone, only the sure ones mean anything.
    pub async fn follow(&mut self, spelling: Spelling<'_>) -> Result<Truth> {
        let (paths, tokens) = (self.paths(spelling).await?, spelling.links.len() as u32);
        if paths.ends.is_empty() {
            return Ok(Truth { sure: self.none(), possible: None });
        }
        let (mut sure, mut doubted) = self.flow(&paths, tokens).await?;
        if (1..=MOST_DOUBTS.get()).contains(&doubted.iter().map(Range::len).sum()) {
            let starts = Vec::from_iter(paths.starts.iter().map(|line| line.saturating_sub(tokens)));
            let owners = std::mem::take(&mut doubted);
            unite(&mut sure, Box::pin(self.settle(&owners, &starts, spelling)).await?);
        }
        let possible = if doubted.is_empty() { None } else { Some(self.slots(&[&sure[..], &doubted].concat()).await?) };
        Ok(Truth { sure: self.slots(&sure).await?, possible })
    }

    /// The slots that hold all of one of some lines, which have no knot.
    pub async fn go_straight(&mut self, lines: Vec<u32>, tokens: u32) -> Result<Bits> {
        if lines.is_empty() {
            return Ok(self.none());
        }
        let (sure, _) = self.flow(&Paths { starts: lines.clone(), ends: lines, turns: Vec::new() }, tokens).await?;
        self.slots(&sure).await
    }

    /// The cells that some paths pass, each with its owners.
    async fn cells(&mut self, paths: &Paths, tokens: u32) -> Result<Vec<(Range<u32>, Runs)>> {
        let lines =
            paths.starts.iter().map(|&line| (line, tokens)).chain(paths.turns.iter().map(|it| (it.to, it.after)));
        let mut ranges = Vec::from_iter(lines.map(|(line, after)| line.saturating_sub(after)..line.saturating_add(1)));
        coalesce(&mut ranges, 0);
        let reader = self.reader().await?;
        let (mut cells, claim) = (Vec::new(), &mut self.claim);
        let is_wanted = |own: [u32; 4]| self.fields.as_ref().is_none_or(|fields| own.iter().any(|&it| fields.has(it)));
        let keep = |cell, owners: &[(u32, Range<u32>)]| {
            claim.reserve(&mut cells, 1)?;
            claim.grow(size_of_val(owners))?;
            let mut owners = Vec::from_iter(owners.iter().map(|(_, run)| run.clone()));
            coalesce(&mut owners, 0);
            cells.push((cell, owners));
            Ok(())
        };
        slotted(&reader)?.visit_cells(&ranges, |own| is_wanted(own).into(), keep).await?;
        Ok(cells)
    }

    /// The owners that surely take one of the paths, and the others that may.
    async fn flow(&mut self, paths: &Paths, tokens: u32) -> Result<(Runs, Runs)> {
        let cells = self.cells(paths, tokens).await?;
        let everyone =
            || Flow { after: tokens, owners: [Runs::from([0..u32::MAX; 1]), Runs::new(), Runs::new(), Runs::new()] };
        let mut flows = HashMap::from_iter(paths.starts.iter().map(|&line| (line, everyone())));
        let claimed = self.claim.bytes();
        for turns in paths.turns.chunk_by(|a, b| a.after == b.after) {
            let (mut arriving, mut nanos) = (Vec::new(), 20 * flows.len());
            for turn in turns {
                let from = flows.entry(turn.from).or_default();
                nanos += from.advance(turn.from, turn.after + 1, &cells) + 20 * turn.owners.len();
                arriving.push(from.taking(turn, self.fields.is_some()));
            }
            for turn in turns {
                let to = flows.entry(turn.to).or_default();
                if turn.is_new {
                    *to = Flow::default();
                }
                nanos += to.advance(turn.to, turn.after + 1, &cells);
                if turn.from == turn.to {
                    to.owners.iter_mut().for_each(|runs| *runs = difference(runs, &turn.owners));
                }
            }
            for (turn, flow) in turns.iter().zip(arriving) {
                let to = flows.entry(turn.to).or_default();
                to.after = turn.after;
                to.owners.iter_mut().zip(flow.owners).for_each(|(runs, more)| unite(runs, more));
                self.pace.spent(to.memory() + std::mem::take(&mut nanos)).await;
            }
            self.claim.cover(claimed + 2 * flows.values().map(Flow::memory).sum::<usize>())?;
        }
        let (mut sure, mut doubted) = (Runs::new(), Runs::new());
        for &line in &paths.ends {
            let mut flow = flows.remove(&line).unwrap_or_default();
            self.pace.spent(flow.advance(line, 0, &cells)).await;
            self.claim.grow(2 * flow.memory())?;
            let [clean, parted, joined, others] = flow.owners;
            sure.extend(clean.into_iter().chain(parted).chain(joined));
            doubted.extend(others);
        }
        [&mut sure, &mut doubted].into_iter().for_each(|runs| coalesce(runs, 0));
        let doubted = difference(&doubted, &sure);
        Ok((sure, doubted))
    }

    /// Those of some owners whose recipes spell the passage from one of the positions where its first window ends.
    async fn settle(&mut self, owners: &Runs, starts: &[u32], spelling: Spelling<'_>) -> Result<Runs> {
        let (Spelling { probes, shared, .. }, tokens) = (spelling, spelling.links.len() as u32);
        let (reader, mut lists, mut rows) = (self.reader().await?, Vec::new(), Vec::new());
        for probe in probes.iter().filter(|probe| probe.after < tokens) {
            let list = self.positions(probe, shared, 0)?;
            self.pace.spent(2 * list.len()).await;
            lists.push((tokens - probe.after, list));
        }
        slotted(&reader)?
            .visit_rows(&Bits::of_ranges(owners, reader.rows()), |slot, row| rows.push((row, slot)))
            .await?;
        rows.sort_unstable();
        let (rows, mut numbers): (Vec<u32>, Vec<u32>) = rows.into_iter().unzip();
        let mut recipes = Vec::from_iter(reader.recipes_of(&rows).await?.into_iter().map(Owner::Span));
        for origin in owners.iter().cloned().flatten().filter(|&owner| owner >= reader.rows()) {
            numbers.push(origin);
            recipes.push(Owner::Origin(origin - reader.rows()));
        }
        let mut matching = Runs::new();
        let check = |at: usize, _, part: &[Run]| {
            let is_wanted = |value: &&[Run]| self.fields.as_ref().is_none_or(|fields| fields.has(value[0].field));
            let is_match = values_of(part).filter(is_wanted).any(|value| spells(value, starts, &lists, tokens));
            matching.extend(is_match.then(|| numbers[at]..numbers[at] + 1));
            Ok(())
        };
        reader.visit_recipes(&recipes, check).await?;
        coalesce(&mut matching, 0);
        Ok(matching)
    }

    /// The slots among some owners, and those of their origins.
    async fn slots(&mut self, owners: &[Range<u32>]) -> Result<Bits> {
        if owners.is_empty() {
            return Ok(self.none());
        }
        let reader = self.reader().await?;
        let (all, mut origins) = (reader.rows(), Bits::with_size(reader.origins()));
        for run in owners {
            origins.fill(run.start.saturating_sub(all)..run.end.saturating_sub(all).min(reader.origins()));
        }
        let mut slots = Bits::of_ranges(owners, all);
        slotted(&reader)?.hand_down(&origins, &mut slots).await?;
        Ok(slots)
    }
}

/// Whether a value has so many more tokens after one of the `starts`, and each list has the position of the token with its number.
fn spells(value: &[Run], starts: &[u32], lists: &[(u32, Vec<u32>)], tokens: u32) -> bool {
    value.iter().enumerate().any(|(at, run)| {
        let from = &starts[starts.partition_point(|&start| start < run.start)..];
        from.iter().take_while(|&&start| start < run.end()).any(|&start| {
            let path = Path::around(value, at, start, 0, tokens);
            let position = |token: u32| path.parts.iter().cloned().flatten().nth(token as usize);
            path.whole
                && lists.iter().all(|(token, list)| position(*token).is_some_and(|it| list.binary_search(&it).is_ok()))
        })
    })
}
