//! Finds a segment's [links](crate::volume::link) in its recipes.

use std::ops::Range;

use foldhash::HashMap;

use super::classes::Classes;
use super::held::Held;
use super::owners::Owners;
use super::shared::Shared;
use crate::budget::{Claim, Pace, sort};
use crate::codec::{Cursor, corrupt};
use crate::recipe::{Run, values_of};
use crate::search::Rows;
use crate::segment::SegmentReader;
use crate::volume::cipher::Cipher;
use crate::volume::key::Key;
use crate::volume::link::{BREAKS, JOINS, Link, PARTS};
use crate::{Io, Result};

/// In place of a position: the start or the end of a value.
const NOWHERE: u32 = u32::MAX;
/// With so many fields, those with few tokens are forgotten.
const MOST_FIELDS: usize = 1 << 13;

pub(super) struct Links<'a, I: Io> {
    /// Each is written as if it were the first.
    bytes: Vec<u8>,
    /// Where one of an owner's runs ends and another, which starts later, goes on; in order. An owner that holds all of some positions
    /// in some fields holds them in one run of those, unless there is a knot after the first.
    pub knots: Vec<u32>,
    /// Some fields, each with the number of its tokens. Those that have most are among them.
    pub tokens: Vec<(u32, u64)>,
    claim: Claim<'a, I>,
}

/// Works out one owner after another.
struct Finder<'a, I: Io> {
    owner: u32,
    /// Its runs so far: the start, the end, and the end of the run before and the start of the next in the same value.
    runs: Vec<[u32; 4]>,
    /// Each link's `to`, `from`, marks and owner, from the high bits down.
    steps: Vec<u128>,
    knots: Vec<u32>,
    tokens: HashMap<u32, u64>,
    /// For the open owner: where its runs start or end, each with where their walks come from or go.
    entries: Vec<(u32, u32)>,
    exits: Vec<(u32, u32)>,
    /// And the runs that no other has, in order.
    widest: Vec<Range<u32>>,
    /// The ends of the runs that have the last one, innermost last.
    around: Vec<u32>,
    claim: Claim<'a, I>,
}

impl<I: Io> Finder<'_, I> {
    fn add(&mut self, owner: u32, first: usize, part: &[Run]) -> Result<()> {
        if first == 0 {
            self.end_owner()?;
            self.owner = owner;
        } else if owner != self.owner {
            return Err(corrupt("two rows have one recipe"));
        }
        self.claim.reserve(&mut self.runs, part.len())?;
        for value in values_of(part) {
            if self.tokens.len() == MOST_FIELDS {
                let mean = self.tokens.values().sum::<u64>() / MOST_FIELDS as u64;
                self.tokens.retain(|_, tokens| *tokens > 2 * mean);
            }
            *self.tokens.entry(value[0].field).or_default() += value.iter().map(|run| u64::from(run.len)).sum::<u64>();
            let known = self.runs.len();
            for run in value.iter().filter(|run| run.len > 0) {
                match self.runs[known..].last_mut() {
                    Some([_, end, ..]) if *end == run.start => *end = run.end(),
                    before => {
                        let from = before.map_or(NOWHERE, |[_, end, _, to]| {
                            *to = run.start;
                            *end
                        });
                        self.runs.push([run.start, run.end(), from, NOWHERE]);
                    }
                }
            }
        }
        Ok(())
    }

    fn end_owner(&mut self) -> Result<()> {
        let Finder { owner, runs, steps, knots, entries, exits, widest, around, claim, .. } = self;
        entries.clear();
        exits.clear();
        widest.clear();
        around.clear();
        [&mut *entries, &mut *exits].into_iter().try_for_each(|all| claim.reserve(all, runs.len()))?;
        claim.reserve(widest, runs.len())?;
        [&mut *knots, &mut *around].into_iter().try_for_each(|all| claim.reserve(all, runs.len()))?;
        claim.reserve(steps, 3 * runs.len())?;
        runs.sort_unstable_by_key(|&[start, end, ..]| u64::from(start) << 32 | u64::from(!end));
        for [start, end, from, to] in runs.drain(..) {
            entries.push((start, from));
            exits.push((end, to));
            widest.extend(widest.last().is_none_or(|last| last.end < end).then_some(start..end));
            while let Some(knot) = around.pop_if(|other| *other < end) {
                knots.extend((start <= knot).then_some(knot));
            }
            around.push(end);
        }
        for all in [&mut *entries, &mut *exits] {
            all.sort_unstable();
            all.dedup();
        }

        let goes_through =
            |at: u32| widest.get(widest.partition_point(|run| run.end <= at)).is_some_and(|run| run.start < at);
        let ways = |all: &[(u32, u32)], at: u32| {
            all[all.partition_point(|way| way.0 < at)..].iter().take(2).filter(|way| way.0 == at).count()
        };
        let marks = |parts: bool, joins: bool| u8::from(parts) * PARTS + u8::from(joins) * JOINS;
        let mut add = |to, from, marks: u8| {
            steps.push(
                [to, from, marks.into(), *owner].into_iter().fold(0, |all, part: u32| all << 32 | u128::from(part)),
            )
        };
        for &(to, from) in entries.iter().filter(|&&(_, from)| from != NOWHERE) {
            let parts = goes_through(from) || ways(exits, from) > 1;
            add(to, from, marks(parts, goes_through(to) || ways(entries, to) > 1));
        }
        for at in entries.chunk_by(|a, b| a.0 == b.0).map(|same| same[0].0) {
            match (goes_through(at), ways(exits, at) > 0) {
                (true, parts) => add(at, at, marks(parts, true)),
                (false, true) => add(at, at, BREAKS),
                (false, false) => {}
            }
        }
        for at in exits.chunk_by(|a, b| a.0 == b.0).map(|same| same[0].0) {
            if goes_through(at) && ways(entries, at) == 0 {
                add(at, at, PARTS);
            }
        }
        Ok(())
    }
}

impl<'a, I: Io> Links<'a, I> {
    pub async fn find(reader: &SegmentReader<'a, I>, owners: &Owners<'_, I>) -> Result<Self> {
        let (runs, steps, knots, tokens, entries, exits, widest, around) = Default::default();
        let claim = Claim::new(reader.io, 16 * owners.recipes.len())?;
        let mut finder = Finder { owner: 0, runs, steps, knots, tokens, entries, exits, widest, around, claim };
        reader.visit_recipes(&owners.recipes, |owner, first, part| finder.add(owner as u32, first, part)).await?;
        finder.end_owner()?;
        sort(&mut finder.steps).await;
        sort(&mut finder.knots).await;
        finder.knots.dedup();

        let mut claim = Claim::new(reader.io, size_of_val(&finder.knots[..]))?;
        let (mut bytes, mut owners, mut pace) = (Vec::new(), Vec::new(), Pace::default());
        for same in finder.steps.chunk_by(|a, b| a >> 32 == b >> 32) {
            let [to, from, marks] = [96, 64, 32].map(|shift| (same[0] >> shift) as u32);
            owners.clear();
            let runs = same.chunk_by(|a, b| a + 1 == *b).map(|run| run[0] as u32..run[run.len() - 1] as u32 + 1);
            Link::put_owners(runs, &mut owners);
            claim.reserve(&mut bytes, 16 + owners.len())?;
            Link { from, to, marks: marks as u8, owners: &owners }.write(0, &mut bytes);
            pace.spent(30 + 5 * same.len()).await;
        }
        Ok(Links { bytes, knots: finder.knots.clone(), tokens: finder.tokens.into_iter().collect(), claim })
    }

    /// Adds those that a passage can take, each under the words that end where it leads. The shared text is told where that is.
    pub async fn add_to(
        mut self,
        (classes, shared): (&Classes<'_, I>, &mut Shared<'_, I>),
        cipher: &Cipher,
        held: &mut Held<'_, I>,
    ) -> Result<()> {
        let (mut rest, mut keyed, mut pace) = (Cursor(&self.bytes), Vec::new(), Pace::default());
        while !rest.is_empty() {
            let place = self.bytes.len() - rest.0.len();
            self.claim.reserve(&mut keyed, 1)?;
            let to = Link::read(0, &mut rest)?.to;
            shared.note_link(to);
            keyed.extend(classes.window(to).map(|window| (Key::links(&window).head, place)));
            pace.spent(60).await;
        }
        sort(&mut keyed).await;
        let (mut cell, claimed) = (Vec::new(), self.claim.bytes());
        for same in keyed.chunk_by(|a, b| a.0 == b.0) {
            let (key, mut before) = (Key { head: same[0].0, check: 0 }, 0);
            cell.clear();
            for &(_, place) in same {
                let link = Link::read(0, &mut Cursor(&self.bytes[place..]))?;
                link.write(std::mem::replace(&mut before, link.to), &mut cell);
            }
            cipher.apply(key, &mut cell);
            self.claim.cover(claimed + cell.capacity())?;
            held.add((key, &cell))?;
            pace.spent(100 + 100 * same.len()).await;
        }
        Ok(())
    }
}
