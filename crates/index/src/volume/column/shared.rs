//! The text that many traces share, such as system prompts.
//!
//! A passage of it is in every segment. So each list has its positions there once more, and a count of that passage reads only those.
//! No answer depends on which text it is, as long as it has no [knot](super::links::Links::knots).

use std::ops::Range;

use super::cells::Cells;
use super::owners::Owners;
use crate::budget::{Claim, Pace};
use crate::search::Bits;
use crate::term::{CONTEXT, coalesce};
use crate::threshold::Threshold;
use crate::volume::vocabulary::LONGEST;
use crate::{Io, Result};

/// It takes what two traces hold, or four, and so on, until that is at most one position in so many.
const ONE_IN: Threshold<u32> = Threshold::new(32, 1);
/// What so many hold is always taken.
const MANY_TRACES: usize = 64;
/// Only so many of a cell's owners are looked at.
const MOST_OWNERS: usize = 4096;
/// A bitmap says which stretches of this length have any of it.
const GRAIN: u32 = 256;

pub(super) struct Shared<'a, I: Io> {
    ranges: Vec<Range<u32>>,
    grains: Bits,
    _claim: Claim<'a, I>,
}

impl<'a, I: Io> Shared<'a, I> {
    pub async fn new(cells: &Cells<'a, I>, owners: &Owners<'_, I>, knots: &[u32], positions: u32) -> Result<Self> {
        let (mut claim, mut pace) = (Claim::new(cells.io, positions as usize / 1024)?, Pace::default());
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
        let fits = |&least: &usize| sums[least..].iter().sum::<u32>() <= positions / ONE_IN.get();
        let least = (1..MANY_TRACES.ilog2()).map(|bits| 1 << bits).find(fits).unwrap_or(MANY_TRACES);
        claim.grow(2 * (held.len() + knots.len()) * size_of::<Range<u32>>())?;
        // A passage may start in the context before its first run.
        let with_context = |(cell, _): (Range<u32>, _)| cell.start.saturating_sub(CONTEXT as u32)..cell.end;
        let mut ranges = Vec::from_iter(held.into_iter().filter(|&(_, traces)| traces >= least).map(with_context));
        coalesce(&mut ranges, 0);

        let (ranges, mut grains) = (without_knots(ranges, knots), Bits::with_size(positions / GRAIN + 1));
        ranges.iter().for_each(|range| grains.fill(range.start / GRAIN..range.end.div_ceil(GRAIN)));
        Ok(Shared { ranges, grains, _claim: claim })
    }

    #[inline]
    pub fn has(&self, position: u32) -> bool {
        let next = || self.ranges.get(self.ranges.partition_point(|range| range.end <= position));
        self.grains.has(position / GRAIN) && next().is_some_and(|range| range.start <= position)
    }
}

/// Leaves out so many positions at each knot that one of a passage's keys ends among them, if it crosses that.
fn without_knots(ranges: Vec<Range<u32>>, knots: &[u32]) -> Vec<Range<u32>> {
    let (mut kept, past) = (Vec::new(), |knot: u32| knot + LONGEST as u32);
    for Range { mut start, end } in ranges {
        let from = &knots[knots.partition_point(|&knot| past(knot) <= start)..];
        for &knot in from.iter().take_while(|&&knot| knot < end) {
            kept.extend((start < knot).then_some(start..knot));
            start = past(knot);
        }
        kept.extend((start < end).then_some(start..end));
    }
    kept
}
