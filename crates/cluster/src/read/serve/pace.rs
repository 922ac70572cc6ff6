//! Tells early that a scan can't finish within its limit.
//!
//! What a source costs depends on the query and the text, so it is measured and not modelled. The refusal is final, so it must
//! not rest on a few dear sources that came first. They are taken in random order, which makes the first ones a sample. If the
//! scan fits its limit, only so many sources can cost a given amount. It is refused once the sample has far more of those than
//! chance allows.
//!
//! Large sources give no such sample in time, since none has finished. But their loops say [how far they have come](Progress), so what each will cost is foreseen.

use std::{
    future::poll_fn,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewrack_engine::{Class, Engine, LONGEST_READ, Late, Work};
use tidewrack_index::Progress;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, base::fault::Fault};

/// A store that is silent has failed the scan before this, with a better message.
const FIRST_LOOK: Duration = Duration::from_millis(3_500);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Cold caches and the first rounds of reads may take this long, in which no source finishes.
const WARM_UP: Duration = Duration::from_millis(1_500);
/// Most reads end before this, and so never pay for measuring their CPU time.
const UNMEASURED: Duration = Duration::from_millis(100);
/// How far past the limit a scan must be headed: by its CPU time, and by its speed, which varies more.
const MARGINS: (f64, f64) = (1.25, 1.5);
/// The greatest chance that a scan which fits gives a sample that is refused, for each amount that is tried.
const CHANCE: f64 = 1e-4;
/// The same for what is foreseen, of which there are only a few samples.
const FORESEEN_CHANCE: f64 = 1e-2;
/// Fewer sources than this give no sample that could be refused, so they keep their order.
const FEWEST: usize = 6;

/// How much of one node's part of a scan is done.
pub struct Pace {
    began: Instant,
    /// How many sources are worked on at once, at best.
    cores: usize,
    /// The sources that go first, and the rest. Each group is in random order.
    groups: [Range<usize>; 2],
    sources: Vec<Cost>,
    has_finished_one: AtomicBool,
    /// Whether a source has had to share the node's room with other scans.
    was_crowded: AtomicBool,
}

/// In nanoseconds.
#[derive(Default)]
struct Cost {
    cpu: AtomicU64,
    /// What it will have taken at its end, if it has said how far it is.
    foreseen: AtomicU64,
    is_started: AtomicBool,
    /// From the start of the scan to its own, if it had to wait for another source to finish.
    delay: AtomicU64,
}

impl Pace {
    /// Puts sources in the order in which they must be started. `describe` says whether one should go first, and numbers it.
    pub fn order<T>(sources: &mut [T], cores: usize, describe: impl Fn(&T) -> (bool, u64)) -> Arc<Self> {
        let mut first = 0;
        if sources.len() >= FEWEST {
            sources.sort_by_cached_key(|source| {
                let (is_first, number) = describe(source);
                (!is_first, xxh3_64(&number.to_le_bytes()))
            });
            first = sources.partition_point(|source| describe(source).0);
        }
        Arc::new(Self {
            began: Instant::now(),
            cores,
            groups: [0..first, first..sources.len()],
            sources: sources.iter().map(|_| Cost::default()).collect(),
            has_finished_one: false.into(),
            was_crowded: false.into(),
        })
    }

    /// Notes that the source at this place in the order has got what it needs to start.
    pub fn started(&self, at: usize) {
        if !self.sources[at].is_started.swap(true, Relaxed) && self.has_finished_one.load(Relaxed) {
            self.sources[at].delay.store(self.began.elapsed().as_nanos() as u64, Relaxed);
        }
    }

    pub fn has_started(&self, at: usize) -> bool {
        self.sources[at].is_started.load(Relaxed)
    }

    /// Does a source's work, and notes its CPU time.
    pub fn measure<F: Future>(
        self: Arc<Self>,
        work: Work,
        (at, progress): (usize, Arc<Progress>),
        operation: F,
    ) -> impl Future<Output = F::Output> {
        let mut operation = Box::pin(operation);
        poll_fn(move |context| {
            let before = (self.began.elapsed() > UNMEASURED).then(|| work.thread_cpu());
            let polled = operation.as_mut().poll(context);
            let spent = before.map_or(Duration::ZERO, |before| work.thread_cpu().saturating_sub(before));
            let cost = &self.sources[at];
            let cpu = cost.cpu.fetch_add(spent.as_nanos() as u64, Relaxed) + spent.as_nanos() as u64;
            cost.foreseen.store(if cpu > 0 { progress.foresee(cpu) } else { 0 }, Relaxed);
            polled
        })
    }

    pub fn finished(&self) {
        self.has_finished_one.store(true, Relaxed);
    }

    pub fn crowded(&self) {
        self.was_crowded.store(true, Relaxed);
    }

    /// Ends once the scan can't finish. If other requests have had most of the node meanwhile, or the store is limiting reads,
    /// its pace says nothing. It then works on to its limit, and is told to try again, which goes on from there.
    pub async fn too_slow(&self, engine: &Engine, work: &Work) -> Fault {
        if work.past().is_job {
            return std::future::pending().await;
        }
        sleep(WARM_UP).await;
        let warm = Instant::now();
        let spent = || (work.cpu_of_request(), engine.cpu_spent(Class::Search) + engine.cpu_spent(Class::Ingest));
        let (before, limit) = (spent(), work.arrived() + LONGEST_READ);
        sleep(FIRST_LOOK - WARM_UP).await;
        loop {
            // A request that has missed its deadline, as on a node that was paused, has no pace to go by.
            if work.deadline() <= Instant::now() && work.deadline() < limit {
                return Late::Stalled.into();
            }
            let (own, all) = spent();
            let (own, all) = (own - before.0, all.saturating_sub(before.1));
            let is_crowded = self.was_crowded.load(Relaxed)
                || all.saturating_sub(own) > own.max(self.began.elapsed() / 4)
                || engine.store().is_pushing_back()
                || work.shares_the_link();
            if self.computes_beyond(limit) || self.is_foreseen_beyond(limit, self.cores as f64) {
                return Late::TooLong(LONGEST_READ).into();
            }
            let cores_in_use = own.div_duration_f64(warm.elapsed());
            if !is_crowded && (self.starts_beyond(limit) || self.is_foreseen_beyond(limit, cores_in_use)) {
                return work.unless_store_is_slow(Late::TooLong(LONGEST_READ)).into();
            }
            if is_crowded && Instant::now() + 2 * LOOK_EVERY > limit {
                return Error::BUSY.into();
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Whether all cores can't do the work by then. A source that is unfinished costs at least what it has so far.
    fn computes_beyond(&self, limit: Instant) -> bool {
        let budget = (limit - self.began).mul_f64(MARGINS.0 * self.cores as f64);
        self.groups.iter().any(|group| {
            let costs = Vec::from_iter(self.sources[group.clone()].iter().map(|cost| cost.cpu.load(Relaxed)));
            exceeds(&costs, group.len(), budget, CHANCE)
        })
    }

    /// Whether so many cores won't do the work by then, going by what the sources foresee.
    fn is_foreseen_beyond(&self, limit: Instant, cores: f64) -> bool {
        let budget = (limit - self.began).mul_f64(cores.min(self.cores as f64));
        let far_over = budget.as_nanos() as f64 * MARGINS.1;
        self.groups.iter().any(|group| {
            let sources = &self.sources[group.clone()];
            let costs = sources.iter().map(|cost| cost.cpu.load(Relaxed).max(cost.foreseen.load(Relaxed)));
            let costs = Vec::from_iter(costs);
            let (sum, begun) = (costs.iter().sum::<u64>() as f64, costs.iter().filter(|&&cost| cost > 0).count());
            let is_likely = || sum * costs.len() as f64 > far_over * begun as f64;
            let dearest = sources.iter().map(|cost| cost.foreseen.load(Relaxed)).max().unwrap_or(0);
            // No source has more than one core.
            dearest as f64 > (limit - self.began).as_nanos() as f64 * MARGINS.1
                || dearest > 0
                    && (sum > far_over || is_likely() && exceeds(&costs, costs.len(), budget, FORESEEN_CHANCE))
        })
    }

    /// Whether the last source can't even start by then, whatever they wait for.
    fn starts_beyond(&self, limit: Instant) -> bool {
        self.groups.iter().any(|group| {
            let delays = self.sources[group.clone()].iter().map(|cost| cost.delay.load(Relaxed));
            let delays = Vec::from_iter(delays.skip_while(|&delay| delay == 0));
            let mut last = delays.first().copied().unwrap_or(0);
            let gaps = delays.iter().skip(1).map(|&delay| {
                let gap = delay.saturating_sub(last);
                last += gap;
                gap
            });
            exceeds(&Vec::from_iter(gaps), delays.len(), (limit - self.began).mul_f64(MARGINS.1), CHANCE)
        })
    }
}

/// Whether a random sample of `all` costs, in nanoseconds, shows that their sum is over the budget.
fn exceeds(sample: &[u64], all: usize, budget: Duration, chance: f64) -> bool {
    let sample = &sample[..sample.iter().rposition(|&cost| cost > 0).map_or(0, |last| last + 1)];
    (1..=48).map(|step| 0.5_f64.powf(f64::from(step) / 4.0)).any(|share| {
        // Within the budget, no more than this share can be so dear.
        let (dear, mut seen) = (budget.as_nanos() as f64 / (all as f64 * share), 0.0);
        (1..).zip(sample).filter(|&(_, &cost)| cost as f64 > dear).any(|(among, _)| {
            seen += 1.0;
            // Chernoff's bound, which also holds for drawing without replacement.
            let (expected, among) = (share * f64::from(among), f64::from(among));
            let term = |seen: f64, expected: f64| if seen > 0.0 { seen * (seen / expected).ln() } else { 0.0 };
            seen > expected && term(seen, expected) + term(among - seen, among - expected) > -chance.ln()
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of work after which sources of these milliseconds are refused, with a budget of a minute.
    fn refused_after(costs: &[u64], seed: u64) -> Option<u64> {
        let mut sources = Vec::from_iter((seed << 32..).zip(costs.iter().map(|cost| cost * 1_000_000)));
        Pace::order(&mut sources, 1, |&(number, _)| (false, number));
        let costs = Vec::from_iter(sources.into_iter().map(|(_, cost)| cost));
        let is_refused = |done: usize| exceeds(&costs[..done], costs.len(), LONGEST_READ, CHANCE);
        let done = Vec::from_iter(0..=costs.len()).partition_point(|&done| !is_refused(done));
        Some(costs.get(..done)?.iter().sum::<u64>() / 1_000_000_000)
    }

    #[test]
    fn only_a_scan_that_cannot_fit_is_refused_wherever_its_dear_sources_are() {
        let mixed = |dear: usize, cost: u64| [vec![cost; dear], vec![1; 300 - dear]].concat();
        for seed in 0..30 {
            for (dear, cost) in [(1, 55_000), (3, 18_000), (20, 2_800), (150, 380), (300, 195)] {
                assert_eq!(refused_after(&mixed(dear, cost), seed), None);
            }
            for (dear, cost) in [(300, 1_000), (150, 2_000)] {
                assert!(refused_after(&mixed(dear, cost), seed).is_some_and(|seconds| seconds < 60));
            }
        }
        assert_eq!(refused_after(&[200; 3_000], 0), Some(1));
    }

    #[tokio::test(start_paused = true)]
    async fn large_sources_are_judged_by_what_they_foresee() {
        // Ten of them have begun on two cores, and have had 0.8 s each.
        let is_refused = |sources: usize, seconds: u64| {
            let pace = Pace::order(&mut Vec::from_iter(0..sources as u64), 2, |&number| (false, number));
            for cost in pace.sources.iter().take(10) {
                cost.cpu.store(800_000_000, Relaxed);
                cost.foreseen.store(seconds * 1_000_000_000, Relaxed);
            }
            let limit = pace.began + LONGEST_READ;
            assert!(!pace.computes_beyond(limit));
            pace.is_foreseen_beyond(limit, 2.0)
        };
        assert_eq!(
            [(80, 3), (40, 3), (4, 60), (4, 30), (1, 120), (1, 60)].map(|(all, each)| is_refused(all, each)),
            [true, false, true, false, true, false]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_scan_on_a_node_that_was_frozen_is_not_refused_for_good() {
        let engine = crate::test_engine();
        let (work, pace) = (engine.work(1, Class::Search), Pace::order(&mut [0, 1], 1, |&number| (false, number)));
        let freeze = async {
            sleep(2 * WARM_UP).await;
            tokio::time::advance(LONGEST_READ).await;
        };
        assert_eq!(tokio::join!(pace.too_slow(&engine, &work), freeze).0, Late::Stalled.into());
    }
}
