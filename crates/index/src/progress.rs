//! Foresees the CPU time of an operation from how far its loops have come. See `journal/search-jobs.md`.
//!
//! A [`Sequence`] takes its items in batches, and each batch is a *window* of the work that the sequence is part of. A [`Stint`] is a loop
//! inside the present window. Only what is sure to be done counts, and nothing that follows it, so a forecast errs on the low side.

use std::ops::Range;

use parking_lot::Mutex;

use crate::Io;

/// A forecast rests on at least so many nanoseconds of CPU time, and reaches at most so many times as far.
const LEAST: f64 = 20e6;
const REACH: f64 = 100.0;

/// How far one operation has come.
#[derive(Debug, Default)]
pub struct Progress(Mutex<Option<Pass>>);

/// It lasts while a sequence or a stint is open.
#[derive(Debug)]
struct Pass {
    open: usize,
    window: Range<f64>,
    /// The share that each stint has done, unless it has ended. Several take turns.
    stints: Vec<Option<f64>>,
    /// The CPU time and the share that was done: when the pass was first seen, and when the present stints were.
    began: Option<(f64, f64)>,
    resumed: Option<(f64, f64)>,
    /// Where the window started when it was last seen.
    seen: f64,
    /// The longest CPU time that a forecast has rested on, and that forecast.
    best: (f64, f64),
}

impl Progress {
    /// The least nanoseconds of CPU time that the operation will have taken at its end, or 0. It is told what it has taken so far, after each step.
    pub fn foresee(&self, cpu: u64) -> u64 {
        let (cpu, mut pass) = (cpu as f64, self.0.lock());
        let Some(pass) = pass.as_mut() else { return 0 };
        let Range { start, end } = pass.window;
        let began = *pass.began.get_or_insert((cpu, start));
        if std::mem::replace(&mut pass.seen, start) != start {
            pass.consider(began, (cpu, start));
        }
        let (count, sum) = pass.stints.iter().flatten().fold((0.0, 0.0), |(count, sum), it| (count + 1.0, sum + it));
        // What a stint reads before its first item is for many.
        if count > 0.0 && pass.stints.iter().flatten().all(|&share| share > 0.0) {
            let now = (cpu, start + (end - start) * sum / count);
            let resumed = *pass.resumed.get_or_insert(now);
            pass.consider(resumed, now);
        }
        pass.best.1 as u64
    }

    fn enter<T>(&self, change: impl FnOnce(&mut Pass) -> T) -> T {
        let (stints, began, resumed, seen, best) = Default::default();
        let mut pass = self.0.lock();
        let pass = pass.get_or_insert(Pass { open: 0, window: 0.0..1.0, stints, began, resumed, seen, best });
        pass.open += 1;
        change(pass)
    }

    fn change(&self, change: impl FnMut(&mut Pass)) {
        self.0.lock().iter_mut().for_each(change);
    }

    fn leave(&self, change: impl FnOnce(&mut Pass)) {
        self.0.lock().take_if(|pass| {
            change(pass);
            pass.open -= 1;
            pass.open == 0
        });
    }
}

impl Pass {
    fn consider(&mut self, (then, before): (f64, f64), (cpu, share): (f64, f64)) {
        let sample = cpu - then;
        if share > before && sample >= self.best.0.max(LEAST) {
            self.best = (sample, cpu + sample * ((1.0 - share) / (share - before)).min(REACH));
        }
    }
}

/// Items that are taken in batches, one after another.
pub(crate) struct Sequence<'a> {
    progress: Option<&'a Progress>,
    outer: Range<f64>,
    done: usize,
    all: usize,
}

impl<'a> Sequence<'a> {
    pub fn new(io: &'a impl Io, all: usize) -> Self {
        let progress = io.progress();
        Sequence { progress, outer: progress.map_or(0.0..1.0, |it| it.enter(|pass| pass.window.clone())), done: 0, all }
    }

    /// How many items are not done.
    pub fn left(&self) -> usize {
        self.all.saturating_sub(self.done)
    }

    /// Notes that so many of the next items are in hand.
    pub fn begin(&self, count: usize) {
        let Range { start, end } = self.outer;
        let at = |item: usize| start + (end - start) * (item as f64 / self.all.max(1) as f64).min(1.0);
        self.progress.iter().for_each(|it| it.change(|pass| pass.window = at(self.done)..at(self.done + count)));
    }

    /// Notes that so many are done.
    pub fn end(&mut self, count: usize) {
        self.done += count;
        self.begin(self.left());
    }
}

impl Drop for Sequence<'_> {
    fn drop(&mut self) {
        self.progress.iter().for_each(|it| it.leave(|pass| pass.window = self.outer.clone()));
    }
}

/// A loop over items whose weights are known.
pub(crate) struct Stint<'a> {
    place: Option<(&'a Progress, usize)>,
    done: usize,
    all: usize,
}

impl<'a> Stint<'a> {
    pub fn new(io: &'a impl Io, all: usize) -> Self {
        let add = |pass: &mut Pass| {
            pass.resumed = None;
            pass.stints.push(Some(0.0));
            pass.stints.len() - 1
        };
        Stint { place: io.progress().map(|progress| (progress, progress.enter(add))), done: 0, all }
    }

    /// Notes that an item of this weight is done.
    pub fn add(&mut self, weight: usize) {
        self.done += weight;
        if let Some((progress, at)) = self.place {
            progress.change(|pass| pass.stints[at] = Some(self.done as f64 / self.all.max(1) as f64));
        }
    }
}

impl Drop for Stint<'_> {
    fn drop(&mut self) {
        let Some((progress, at)) = self.place else { return };
        progress.leave(|pass| {
            (pass.stints[at], pass.resumed) = (None, None);
            while pass.stints.pop_if(|last| last.is_none()).is_some() {}
        });
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::{Object, Result, Reuse};

    impl Io for Progress {
        async fn read(&self, _: Object, _: &[Range<u64>], _: Reuse) -> Result<Vec<Bytes>> {
            Ok(Vec::new())
        }

        fn lacks(&self, _: Object, _: &Range<u64>) -> bool {
            false
        }

        fn progress(&self) -> Option<&Progress> {
            Some(self)
        }

        fn claim(&self, _: usize) -> Result<()> {
            Ok(())
        }

        fn release(&self, _: usize) {}
    }

    /// The greatest forecast for four batches, in each of which loops of 64 items take turns. Each has its cost for an item.
    fn most_foreseen(costs: &[u64], until: u64) -> u64 {
        let (io, mut cpu, mut most) = (Progress::default(), 1_000, 0);
        let mut batches = Sequence::new(&io, 4);
        for _ in 0..4 {
            batches.begin(1);
            let mut loops = Vec::from_iter(costs.iter().map(|&cost| (Stint::new(&io, 64), cost, 0)));
            while !loops.is_empty() && cpu < until {
                loops.retain_mut(|(stint, cost, spent)| {
                    (*spent, cpu) = (*spent + 1, cpu + 1);
                    stint.add(usize::from(*spent % *cost == 0));
                    most = most.max(io.foresee(cpu * 1_000_000) / 1_000_000);
                    *spent < 64 * *cost
                });
            }
            batches.end(1);
        }
        drop(batches);
        assert_eq!(io.foresee(cpu), 0);
        most
    }

    #[test]
    fn a_forecast_comes_early_and_is_not_far_too_high() {
        for costs in [&[100][..], &[100; 8], &[100, 2, 2, 2, 2, 2, 2, 2]] {
            let whole = 1_000 + 256 * costs.iter().sum::<u64>();
            assert!(most_foreseen(costs, whole / 5) > whole * 4 / 5, "{costs:?}");
            assert!(most_foreseen(costs, u64::MAX) < whole * 3 / 2, "{costs:?}");
        }
    }
}
