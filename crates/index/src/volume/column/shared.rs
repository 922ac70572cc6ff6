//! The text that many traces share, such as system prompts.
//!
//! A passage of it is in every segment, so it gets [windows](crate::volume::window). No answer depends on which text it is, as long as no
//! stretch of it has a [knot](super::links::Links::knots).

use std::ops::Range;

use super::cells::Cells;
use super::owners::Owners;
use crate::budget::{Claim, Pace};
use crate::search::Bits;
use crate::term::{CONTEXT, coalesce};
use crate::threshold::Threshold;
use crate::volume::key::Key;
use crate::{Io, Result};

/// It takes what two traces hold, or four, and so on, until that is at most one position in so many, or so few positions.
const ONE_IN: Threshold<u32> = Threshold::new(128, 1);
const LITTLE: u32 = 1 << 10;
/// What so many hold is taken even so.
const MANY_TRACES: usize = 64;
/// But it never has more positions than this.
pub(super) const MOST_SHARED: u32 = 1 << 19;
/// Only so many of a cell's owners are looked at.
const MOST_OWNERS: usize = 4096;
/// A bitmap says which stretches of this length have any of it.
const GRAIN: u32 = 256;

pub(super) struct Shared<'a, I: Io> {
    /// Each with the place of its first word among all.
    stretches: Vec<(Range<u32>, u32)>,
    grains: Bits,
    words: Vec<Key>,
    /// Those of them that a link leads to.
    linked: Bits,
    _claim: Claim<'a, I>,
}

impl<'a, I: Io> Shared<'a, I> {
    pub async fn new(cells: &Cells<'a, I>, owners: &Owners<'_, I>, knots: &[u32], positions: u32) -> Result<Self> {
        let (mut claim, mut pace) = (Claim::empty(cells.io), Pace::default());
        let (mut held, mut traces, mut sums) = (Vec::new(), Vec::new(), [0; MANY_TRACES + 1]);
        for (cell, runs) in cells.iter() {
            traces.clear();
            let mut seen = 0;
            for owner in runs.iter().cloned().flatten().take(MOST_OWNERS) {
                match owners.traces.get(owner as usize) {
                    Some(trace) if traces.iter().rev().any(|other| other == trace) => {}
                    Some(&trace) => traces.push(trace),
                    None => traces.resize(MANY_TRACES, 0),
                }
                seen += 1;
                if traces.len() == MANY_TRACES {
                    break;
                }
            }
            if traces.len() > 1 {
                sums[traces.len()] += cell.end - cell.start;
                claim.reserve(&mut held, 1)?;
                held.push((cell, traces.len()));
            }
            pace.spent(20 + seen * (2 + traces.len() / 4)).await;
        }
        let fits =
            |&least: &usize| sums[least..].iter().sum::<u32>() <= (positions / ONE_IN.get()).clamp(LITTLE, MOST_SHARED);
        let least = (1..MANY_TRACES.ilog2()).map(|bits| 1 << bits).find(fits).unwrap_or(MANY_TRACES);
        claim.grow(3 * (held.len() + knots.len()) * size_of::<Range<u32>>())?;
        // A passage may start in the context before its first run.
        let with_context = |(cell, _): (Range<u32>, _)| cell.start.saturating_sub(CONTEXT as u32)..cell.end;
        let mut ranges = Vec::from_iter(held.into_iter().filter(|&(_, traces)| traces >= least).map(with_context));
        coalesce(&mut ranges, 0);

        let (mut stretches, mut grains, mut words) = (Vec::new(), Bits::with_size(positions / GRAIN + 1), 0);
        for Range { start, end } in cut_at(ranges, knots) {
            let end = end.min(start.saturating_add(MOST_SHARED - words));
            if end - start > CONTEXT as u32 {
                grains.fill(start / GRAIN..end.div_ceil(GRAIN));
                stretches.push((start..end, words));
                words += end - start;
            }
        }
        let linked = Bits::with_size(words);
        let bits = size_of_val(&grains.0[..]) + size_of_val(&linked.0[..]);
        let memory = size_of_val(&stretches[..]) + bits + words as usize * size_of::<Key>();
        let _claim = Claim::new(cells.io, memory)?;
        Ok(Shared { stretches, grains, words: vec![Key::default(); words as usize], linked, _claim })
    }

    /// The place of a position among its words.
    #[inline]
    fn place(&self, position: u32) -> Option<u32> {
        if !self.grains.has(position / GRAIN) {
            return None;
        }
        let (range, first) = self.stretches.get(self.stretches.partition_point(|(range, _)| range.end <= position))?;
        Some(first + position.checked_sub(range.start)?)
    }

    pub fn note_link(&mut self, to: u32) {
        self.place(to).map(|place| self.linked.insert(place));
    }

    pub fn is_linked(&self, position: u32) -> bool {
        self.place(position).is_some_and(|place| self.linked.has(place))
    }

    /// Notes where a word without an id of its own stands, and says whether any of that is shared.
    pub fn note(&mut self, word: Key, positions: &[u32]) -> bool {
        let mut is_any = false;
        for &position in positions {
            if let Some(place) = self.place(position) {
                self.words[place as usize] = word;
                is_any = true;
            }
        }
        is_any
    }

    /// Each one's first position, and its words as far as they were noted.
    pub fn stretches(&self) -> impl Iterator<Item = (u32, &[Key])> {
        self.stretches.iter().map(|(range, first)| (range.start, &self.words[*first as usize..][..range.len()]))
    }
}

fn cut_at(ranges: Vec<Range<u32>>, knots: &[u32]) -> Vec<Range<u32>> {
    let mut parts = Vec::new();
    for Range { mut start, end } in ranges {
        let inside = knots[knots.partition_point(|&knot| knot <= start)..].iter().take_while(|&&knot| knot < end);
        parts.extend(inside.chain([&end]).map(|&cut| std::mem::replace(&mut start, cut)..cut));
    }
    parts
}
