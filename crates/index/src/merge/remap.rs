//! Where an input's positions go in the output.

use std::hint::select_unpredictable;
use std::ops::Range;

use crate::Result;
use crate::budget::reserve_tightly;
use crate::codec::corrupt;
use crate::prefetch::prefetch;
use crate::recipe::Run;
use crate::segment::grams::LONGEST;
use crate::term::MAX_POSITIONS;
use crate::threshold::Threshold;

/// The most memory that a piece costs: a stretch of its own, and a range in the census.
pub(super) const PIECE_MEMORY: usize = size_of::<Stretch>() + 4;

/// The most memory that the indexes take, for so many positions.
pub(super) fn memory(positions: u64) -> usize {
    2 * size_of::<u32>() * (positions >> FINEST_GRAIN.usual) as usize
}

/// An index has about this many entries for each stretch, so that few hold an edge, but no more than one for two to this
/// power of positions. Most inputs have few stretches, and their index then stays in the CPU's cache.
const GRAINS: u32 = 4;
const FINEST_GRAIN: Threshold<u32> = Threshold::new(8, 3);
/// So many positions are moved at a time.
const TOGETHER: usize = 64;

/// Positions that move by the same distance.
#[derive(Debug, Clone, Copy)]
struct Stretch {
    start: u32,
    end: u32,
    /// Added to a position, wrapping.
    shift: u32,
}

/// It holds no position, and follows all.
const LAST: Stretch = Stretch { start: u32::MAX, end: u32::MAX, shift: 0 };

/// Stretches in order.
#[derive(Debug, Default)]
struct Stretches {
    all: Vec<Stretch>,
    /// The first that ends after every `1 << grain`th position, up to one past the end.
    index: Vec<u32>,
    grain: u32,
}

impl Stretches {
    fn push(&mut self, Range { start, end }: Range<u32>, shift: u32) {
        match self.all.last_mut() {
            Some(last) if (last.end, last.shift) == (start, shift) => last.end = end,
            _ => {
                reserve_tightly(&mut self.all, 1);
                self.all.push(Stretch { start, end, shift });
            }
        }
    }

    fn finish(&mut self, end: u32, grains: u32) {
        self.all.push(LAST);
        self.all.shrink_to_fit();
        self.grain = (end / grains / self.all.len() as u32).max(1).ilog2().max(FINEST_GRAIN.get());
        let mut at = 0;
        self.index.extend((0..=end >> self.grain).map(|grain| {
            at += self.all[at..].iter().take_while(|stretch| stretch.end <= grain << self.grain).count();
            at as u32
        }));
    }

    /// A stretch from which that of a position is soon reached.
    #[inline(always)]
    fn near(&self, position: u32) -> usize {
        self.index.get((position >> self.grain) as usize).map_or(self.all.len() - 1, |&at| at as usize)
    }

    /// The first that ends after a position.
    #[inline(always)]
    fn reach(&self, mut near: usize, position: u32) -> Stretch {
        let position = position.min(LAST.end - 1);
        // Whether it lies past an edge can't be predicted, and past two it seldom does.
        near += usize::from(self.all[near].end <= position);
        while self.all[near].end <= position {
            near += 1;
        }
        self.all[near]
    }

    #[inline]
    fn find(&self, position: u32) -> Stretch {
        self.reach(self.near(position), position)
    }
}

#[derive(Debug, Default)]
pub(super) struct Remap {
    /// What the output gets from this input.
    kept: Stretches,
    /// What it has from elsewhere.
    repeats: Stretches,
}

impl Remap {
    /// Notes that some positions are written, and that `from` becomes `to`. They may begin with the last of a dropped piece, as a context.
    pub fn keep(&mut self, positions: Range<u32>, from: u32, to: u32) {
        self.kept.push(positions, to.wrapping_sub(from));
    }

    /// The same for those that the output has already.
    pub fn repeat(&mut self, positions: Range<u32>, from: u32, to: u32) {
        self.repeats.push(positions, to.wrapping_sub(from));
    }

    /// Readies it for a stream that ends there.
    pub fn finish(&mut self, end: u32) {
        self.kept.finish(end, GRAINS);
        self.repeats.finish(end, 1);
    }

    /// Moves the positions of some lists, and drops those that the output does not get from this input. A gram has so many words
    /// before each as `marks` says, and is dropped where they don't stay beside it. Each mark becomes how many were kept up to its position.
    ///
    /// Most lists are short, and what becomes of their positions can't be predicted. So this takes many at once, and doesn't branch.
    pub fn move_lists(&self, positions: &mut Vec<u32>, marks: &mut [u32]) {
        let (list, mut kept, mut near) = (&mut positions[..], 0, [0; TOGETHER]);
        for (marks, first) in marks.chunks_mut(TOGETHER).zip((0..).step_by(TOGETHER)) {
            if let Some(some) = list[first..].first_chunk::<TOGETHER>()
                && let Some(shift) = self.shift_of_all(some)
            {
                let moved = some.map(|position| position.wrapping_add(shift));
                list[kept..kept + TOGETHER].copy_from_slice(&moved);
                marks.iter_mut().zip(kept as u32 + 1..).for_each(|(mark, kept)| *mark = kept);
                kept += TOGETHER;
                continue;
            }
            for (near, &position) in near.iter_mut().zip(&list[first..]) {
                *near = self.kept.near(position);
                prefetch(&self.kept.all, *near);
            }
            for ((mark, &near), at) in marks.iter_mut().zip(&near).zip(first..) {
                let position = list[at];
                let Stretch { start, shift, .. } = self.kept.reach(near, position);
                list[kept] = position.wrapping_add(shift);
                let is_kept = u64::from(position.min(LAST.end - 1)) >= u64::from(start) + u64::from(*mark);
                kept += select_unpredictable(is_kept, 1, 0);
                *mark = kept as u32;
            }
        }
        positions.truncate(kept);
    }

    /// How far some positions move, if all are well inside one kept stretch, as neighbours in a long list often are.
    #[inline]
    fn shift_of_all(&self, positions: &[u32; TOGETHER]) -> Option<u32> {
        let Stretch { start, end, shift } = self.kept.find(positions[0]);
        let start = start.saturating_add(LONGEST as u32 - 1).min(end);
        let is_inside = |position: u32| position.wrapping_sub(start) < end - start;
        (is_inside(positions[TOGETHER - 1]) && positions.iter().fold(true, |all, &position| all & is_inside(position)))
            .then_some(shift)
    }

    /// Adds a run to a recipe of the output, in as many parts as it has there.
    #[inline]
    pub fn move_run(&self, run: Run, runs: &mut Vec<Run>) -> Result<()> {
        let (mut position, end) = (run.start, run.extent().end);
        while position < end {
            // A kept stretch may begin in a repeat.
            let repeat = self.repeats.find(position);
            let (stretch, until) = if repeat.start <= position {
                (repeat, end)
            } else {
                (self.kept.find(position), end.min(repeat.start))
            };
            let until = until.min(stretch.end);
            let (start, len) = (position.wrapping_add(stretch.shift), run.len.min(until - position));
            if stretch.start > position || start.saturating_add(len) >= MAX_POSITIONS {
                return Err(corrupt("a run is not made of pieces"));
            }
            Run { start, len, opens: run.opens && position == run.start, ..run }.push_to(runs);
            position = until;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::term::CONTEXT;
    use crate::with_shrunk_thresholds;

    #[test]
    fn lists_of_any_density_move_as_their_positions_do_one_by_one() {
        for seed in 0..200 {
            let (mut rng, mut remap) = (fastrand::Rng::with_seed(seed), Remap::default());
            // Where each position goes.
            let (mut moved, mut next) = (Vec::<Option<u32>>::new(), 1000);
            for _ in 0..rng.usize(1..30) {
                let longest = [3, 40, 3000][rng.usize(..3)];
                let (start, len) = (moved.len() as u32, rng.u32(1..longest));
                if rng.bool() {
                    if rng.bool() {
                        remap.repeat(start..start + len, start, 0);
                    }
                    moved.extend((0..len).map(|_| None));
                    continue;
                }
                let context = rng.usize(..=moved.iter().rev().take(CONTEXT).take_while(|it| it.is_none()).count());
                let to = next + 1 + context as u32;
                remap.keep(start - context as u32..start + len, start, to);
                moved.truncate(moved.len() - context);
                moved.extend((next + 1..to + len).map(Some));
                next = to + len;
            }
            with_shrunk_thresholds(seed, || remap.finish(moved.len() as u32));
            for one_in in [1, 3, 50] {
                let all = (0..moved.len() as u32 + 40).chain([u32::MAX]);
                let list = Vec::from_iter(all.filter(|_| rng.u32(..one_in) == 0));
                let word = |&position: &u32| *moved.get(position as usize)?;
                let triple = |&end: &u32| match *moved.get((end as usize).checked_sub(2)?..=end as usize)? {
                    [Some(first), Some(_), Some(last)] if first + 2 == last => Some(last),
                    _ => None,
                };
                let expected = Vec::from_iter(list.iter().map(triple).chain(list.iter().map(word)));
                let (mut both, mut marks) = (list.repeat(2), [vec![2; list.len()], vec![0; list.len()]].concat());
                remap.move_lists(&mut both, &mut marks);
                assert_eq!(both, Vec::from_iter(expected.iter().flatten().copied()), "seed {seed}");
                let kept = expected.iter().scan(0, |kept, position| {
                    *kept += u32::from(position.is_some());
                    Some(*kept)
                });
                assert_eq!(marks, Vec::from_iter(kept), "seed {seed}");
            }
        }
    }
}
