//! Where an input's positions go in the output.

use crate::Result;
use crate::codec::corrupt;
use crate::recipe::Run;
use crate::segment::grams::LONGEST;
use crate::term::CONTEXT;
use crate::threshold::Threshold;

/// The most memory that a piece costs: a stretch of its own, and a range in the census.
pub(super) const PIECE_MEMORY: usize = size_of::<Stretch>() + 4;

/// The index has about this many entries for each stretch, so that few hold an edge, but no more than one for two to this
/// power of positions. Most inputs have few stretches, and their index then stays in the CPU's cache.
const GRAINS: u32 = 16;
const FINEST_GRAIN: Threshold<u32> = Threshold::new(10, 3);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// Written to the output, with this many positions before it, of dropped pieces, as its context.
    Kept {
        context: u8,
    },
    /// The output has the same pieces from elsewhere.
    Duplicate,
    Unused,
}

/// Consecutive pieces with one fate, which move by the same distance. It ends where the next one starts.
#[derive(Debug, Clone, Copy)]
struct Stretch {
    start: u32,
    /// Added to a position, wrapping.
    shift: u32,
    fate: Fate,
}

/// What becomes of the positions from one entry of the index to the next.
#[derive(Debug, Clone, Copy)]
enum Grain {
    Shifted(u32),
    Dropped,
    Mixed,
}

#[derive(Debug)]
pub(super) struct Remap {
    stretches: Vec<Stretch>,
    /// The stretch at every `1 << grain`th position.
    index: Vec<u32>,
    grains: Vec<Grain>,
    grain: u32,
    end: u32,
}

impl Remap {
    pub fn new() -> Remap {
        Remap {
            stretches: vec![Stretch { start: 0, shift: 0, fate: Fate::Unused }],
            index: Vec::new(),
            grains: Vec::new(),
            grain: 0,
            end: 0,
        }
    }

    /// Notes the fate of the positions from `start` on, and that `from` becomes `to`.
    pub fn push(&mut self, start: u32, fate: Fate, from: u32, to: u32) {
        let shift = to.wrapping_sub(from);
        let goes_on = self.stretches.last().is_some_and(|last| {
            matches!((last.fate, fate), (Fate::Unused, Fate::Unused))
                || last.shift == shift
                    && matches!(
                        (last.fate, fate),
                        (Fate::Duplicate, Fate::Duplicate) | (Fate::Kept { .. }, Fate::Kept { .. })
                    )
        });
        if !goes_on {
            self.stretches.push(Stretch { start, shift, fate });
        }
    }

    /// Ends the last stretch.
    pub fn finish(&mut self, end: u32) {
        self.end = end;
        self.stretches.push(Stretch { start: end, shift: 0, fate: Fate::Unused });
        self.stretches.shrink_to_fit();
        self.grain = (end / GRAINS / self.stretches.len() as u32).max(1).ilog2().max(FINEST_GRAIN.get());
        let mut at = 0;
        for position in (0..end).step_by(1 << self.grain) {
            while self.stretches[at + 1].start <= position {
                at += 1;
            }
            self.index.push(at as u32);
            let Stretch { start, shift, fate } = self.stretches[at];
            let left = self.stretches[at + 1].start - position;
            self.grains.push(match fate {
                // A gram at the first positions of a stretch has words before it.
                Fate::Kept { .. } if left >= 1 << self.grain && position - start >= LONGEST as u32 - 1 => {
                    Grain::Shifted(shift)
                }
                // The last positions of a dropped stretch may stay, as the context of the next.
                Fate::Duplicate | Fate::Unused if left >= (1 << self.grain) + CONTEXT as u32 => Grain::Dropped,
                _ => Grain::Mixed,
            });
        }
    }

    /// The stretch that holds a position, which is below the end.
    #[inline]
    fn find(&self, position: u32) -> usize {
        let mut at = self.index[(position >> self.grain) as usize] as usize;
        while self.stretches[at + 1].start <= position {
            at += 1;
        }
        at
    }

    /// Moves the positions of a list, and drops those that the output does not get from this input. A gram has so many words `before`
    /// each, and is dropped where they don't stay beside it.
    #[inline]
    pub fn move_positions(&self, before: u32, positions: &mut Vec<u32>) {
        // So many neighbours in a long list are mostly of one stretch.
        const TOGETHER: usize = 16;
        let (list, mut kept) = (&mut positions[..], 0);
        for first in (0..list.len()).step_by(TOGETHER) {
            if let Some(&near) = list[first..].first_chunk::<TOGETHER>()
                && let Some(shift) = self.shift_of_all(near[0].wrapping_sub(before), near[TOGETHER - 1])
            {
                list[kept..kept + TOGETHER].copy_from_slice(&near.map(|position| position.wrapping_add(shift)));
                kept += TOGETHER;
                continue;
            }
            for index in first..list.len().min(first + TOGETHER) {
                let position = list[index];
                if let Some(shift) = self.shift_of(before, position) {
                    list[kept] = position.wrapping_add(shift);
                    kept += 1;
                }
            }
        }
        positions.truncate(kept);
    }

    /// How far the positions from `first` to `last` move, if all are of one kept stretch.
    #[inline]
    fn shift_of_all(&self, first: u32, last: u32) -> Option<u32> {
        let at = (first < self.end).then(|| self.find(first))?;
        let Stretch { shift, fate, .. } = self.stretches[at];
        (matches!(fate, Fate::Kept { .. }) && last < self.stretches[at + 1].start).then_some(shift)
    }

    #[inline]
    fn shift_of(&self, before: u32, position: u32) -> Option<u32> {
        match *self.grains.get((position >> self.grain) as usize)? {
            Grain::Shifted(shift) => Some(shift),
            Grain::Dropped => None,
            Grain::Mixed => self.shift_near_edge(before, position),
        }
    }

    #[inline(never)]
    fn shift_near_edge(&self, before: u32, position: u32) -> Option<u32> {
        let at = (position < self.end).then(|| self.find(position))?;
        let mut near = self.stretches[at..].iter().take_while(|next| next.start <= position + CONTEXT as u32);
        let stretch = near.find(|stretch| match stretch.fate {
            Fate::Kept { context } => position + u32::from(context) >= stretch.start,
            _ => false,
        })?;
        let stays = |back| self.shift_near_edge(0, position.wrapping_sub(back)) == Some(stretch.shift);
        (position >= stretch.start + before || (1..=before).all(stays)).then_some(stretch.shift)
    }

    /// Adds a run to a recipe of the output, in as many parts as it has there.
    #[inline]
    pub fn move_run(&self, run: Run, runs: &mut Vec<Run>) -> Result<()> {
        let (mut position, end) = (run.start, run.extent().end);
        if end > self.end {
            return Err(corrupt("a run is outside the text"));
        }
        let mut at = self.find(position);
        while position < end {
            let (stretch, until) = (self.stretches[at], self.stretches[at + 1].start.min(end));
            let (start, len) = (position.wrapping_add(stretch.shift), run.len.min(until - position));
            if stretch.fate == Fate::Unused || start.saturating_add(len) >= crate::term::MAX_POSITIONS {
                return Err(corrupt("a run is not made of pieces"));
            }
            Run { start, len, opens: run.opens && position == run.start, ..run }.push_to(runs);
            (position, at) = (until, at + 1);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::with_shrunk_thresholds;

    #[test]
    fn lists_of_any_density_move_as_their_positions_do_one_by_one() {
        for seed in 0..200 {
            let (mut rng, mut remap) = (fastrand::Rng::with_seed(seed), Remap::new());
            // Where each position goes.
            let (mut moved, mut next) = (Vec::<Option<u32>>::new(), 1000);
            for _ in 0..rng.usize(1..30) {
                let longest = [3, 40, 3000][rng.usize(..3)];
                let (start, len) = (moved.len() as u32, rng.u32(1..longest));
                if rng.bool() {
                    remap.push(start, [Fate::Unused, Fate::Duplicate][rng.usize(..2)], start, 0);
                    moved.extend((0..len).map(|_| None));
                    continue;
                }
                let context = rng.usize(..=moved.iter().rev().take(CONTEXT).take_while(|it| it.is_none()).count());
                let to = next + 1 + context as u32;
                remap.push(start, Fate::Kept { context: context as u8 }, start, to);
                moved.truncate(moved.len() - context);
                moved.extend((next + 1..to + len).map(Some));
                next = to + len;
            }
            with_shrunk_thresholds(seed, || remap.finish(moved.len() as u32));
            for one_in in [1, 3, 50] {
                let mut list = Vec::from_iter((0..moved.len() as u32 + 40).filter(|_| rng.u32(..one_in) == 0));
                let expected = Vec::from_iter(list.iter().filter_map(|&position| *moved.get(position as usize)?));
                let mut triples = list.clone();
                remap.move_positions(2, &mut triples);
                let whole = |&end: &u32| match *moved.get((end as usize).checked_sub(2)?..=end as usize)? {
                    [Some(first), Some(_), Some(last)] if first + 2 == last => Some(last),
                    _ => None,
                };
                assert_eq!(triples, Vec::from_iter(list.iter().filter_map(whole)), "seed {seed}");
                remap.move_positions(0, &mut list);
                assert_eq!(list, expected, "seed {seed}");
            }
        }
    }
}
