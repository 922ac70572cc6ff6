//! The tables of `growth`, and the arithmetic that takes two sizes to the size of the job.

use super::cost::Cost;
use super::rows::Row;
use crate::figures::{Sample, latency};
use crate::queries::{COUNT_EVERY, Kind};
use crate::rng::zipf_shares;

const TB: f64 = 1e12;
/// The job's corpus, and the teams that share it by Zipf's law.
const CORPUS: (f64, usize) = (400.0 * TB, 900);
/// The job's burst: its searches, and the teams that make them, which are the largest.
const BURST: (f64, usize) = (600.0, 40);
/// The counts whose matches are everywhere.
const WIDE_COUNTS: [Kind; 3] = [Kind::RarePhrase, Kind::CommonPhrase, Kind::Boolean];

/// The mean cost of each row's searches at one size.
pub struct Point {
    pub bytes: u64,
    pub costs: Vec<(Row, Cost)>,
}

/// A row's cost at two sizes.
#[derive(Clone, Copy)]
struct Trend {
    row: Row,
    sizes: (f64, f64),
    costs: (Cost, Cost),
}

impl Trend {
    /// By what each figure is multiplied when the team grows tenfold.
    fn ratio(self) -> Cost {
        let decades = (self.sizes.1 / self.sizes.0).log10();
        self.costs.0.zip(self.costs.1, |small, large| (large / small).powf(1.0 / decades))
    }

    /// What each further byte adds.
    fn slope(self) -> Cost {
        self.costs.0.zip(self.costs.1, |small, large| (large - small).max(0.0) / (self.sizes.1 - self.sizes.0))
    }

    /// The cost if each further byte adds as much as the last ones did.
    fn by_line(self, bytes: f64) -> Cost {
        self.costs.1 + self.slope() * (bytes - self.sizes.1)
    }

    /// The cost if every tenfold growth has the same ratio. It neither falls, nor grows faster than the team.
    fn by_ratio(self, bytes: f64) -> Cost {
        let decades = (bytes / self.sizes.1).log10();
        let grown =
            |large: f64, ratio: f64| large * if ratio.is_nan() { 1.0 } else { ratio.clamp(1.0, 10.0) }.powf(decades);
        let cost = self.costs.1.zip(self.ratio(), grown);
        // What every search costs hides the growth of the whole, which can't be less than its reported part.
        Cost { cpu: cost.cpu.max(cost.reported_cpu), ..cost }
    }

    /// What the row's searches in the job's burst cost together, by one of those two.
    fn in_burst(self, at: fn(Trend, f64) -> Cost) -> Cost {
        let counts = 1.0 / COUNT_EVERY as f64;
        let share = match self.row {
            Row::Top(kind) if Kind::ALL.contains(&kind) => 1.0 - counts,
            Row::Count(kind) if Kind::ALL.contains(&kind) => counts,
            _ => 0.0,
        };
        let teams = zipf_shares(BURST.1).into_iter().zip(zipf_shares(CORPUS.1));
        let mean: Cost = teams.map(|(activity, size)| at(self, size * CORPUS.0) * activity).sum();
        mean * (BURST.0 * share / Kind::ALL.len() as f64)
    }
}

pub fn print_header() {
    println!(
        "{:<24}     n  requests  rounds segments       KB   CPU ms reported   matches  none | p50 ms  p99 ms",
        "means"
    );
}

/// One row at one size. `none` is the share of its searches that match nothing.
pub fn print_row(row: &Row, cost: Cost, samples: &[Sample]) {
    let mean = |of: fn(&Sample) -> u64| samples.iter().map(of).sum::<u64>() as f64 / samples.len() as f64;
    println!(
        "{:<24}{:>6}{:>10.1}{:>8.1}{:>9.1}{:>9.0}{:>9.1}{:>9.1}{:>10.0}{:>5.0}% |{:>7.0}{:>8.0}",
        row.name(),
        samples.len(),
        cost.requests,
        mean(|sample| sample.stats.read_rounds),
        mean(|sample| sample.stats.segments_read),
        cost.bytes / 1e3,
        cost.cpu * 1e3,
        cost.reported_cpu * 1e3,
        mean(|sample| sample.matches.unwrap_or(0)),
        mean(|sample| 100 * u64::from(sample.matches == Some(0))),
        latency(samples, 0.5),
        latency(samples, 0.99),
    );
}

fn print_total(name: &str, cost: Cost) {
    let Cost { requests, bytes, cpu, reported_cpu } = cost;
    println!("{name:<44}{requests:>10.0}{:>10.1}{cpu:>9.2}{reported_cpu:>9.2}", bytes / 1e6);
}

/// Prints each row's growth from one size to the other, and the extrapolations.
pub fn print_growth(small: &Point, large: &Point) {
    let sizes = (small.bytes as f64, large.bytes as f64);
    let trend =
        |(&(row, small), &(_, large)): (&(Row, Cost), &(Row, Cost))| Trend { row, sizes, costs: (small, large) };
    let trends: Vec<Trend> = small.costs.iter().zip(&large.costs).map(trend).collect();

    println!("\n{:<24}  times, for ten times the data      |  added by each TB", "");
    println!("{:<24}  requests    bytes      CPU reported |  requests        MB    CPU s reported", "");
    for trend in &trends {
        let (times, added) = (trend.ratio(), trend.slope() * TB);
        println!(
            "{:<24}{:>10.1}{:>9.1}{:>9.1}{:>9.1} |{:>10.0}{:>10.1}{:>9.3}{:>9.3}",
            trend.row.name(),
            times.requests,
            times.bytes,
            times.cpu,
            times.reported_cpu,
            added.requests,
            added.bytes / 1e6,
            added.cpu,
            added.reported_cpu,
        );
    }

    let burst = |counts: bool, at| -> Cost {
        trends.iter().filter(|trend| trend.row.counts() == counts).map(|trend| trend.in_burst(at)).sum()
    };
    let (tops, counts) = (burst(false, Trend::by_ratio), burst(true, Trend::by_line));
    println!("\n{:<44}  requests        MB    CPU s reported", "");
    print_total("top 20s of the burst at 400 TB, by ratio", tops);
    print_total("  or in a straight line", burst(false, Trend::by_line));
    print_total("its counts, in a straight line", counts);
    print_total("  or by ratio", burst(true, Trend::by_ratio));
    let wide = trends.iter().filter(|trend| WIDE_COUNTS.map(Row::Count).contains(&trend.row));
    print_total("a count, for each TB", wide.map(|trend| trend.slope() * (TB / WIDE_COUNTS.len() as f64)).sum());
    print_total("the whole burst at 400 TB", tops + counts);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trend(row: Row, small: f64, large: f64) -> Trend {
        let cost = |requests| Cost { requests, ..Cost::default() };
        Trend { row, sizes: (0.02 * TB, 0.2 * TB), costs: (cost(small), cost(large)) }
    }

    #[test]
    fn costs_grow_by_their_line_or_their_ratio_and_never_fall() {
        for (small, large, line, ratio) in [(10.0, 20.0, 1120.0, 80.0), (9.0, 5.0, 5.0, 5.0), (0.0, 9.0, 999.0, 900.0)]
        {
            let trend = trend(Row::Oldest, small, large);
            let (by_line, by_ratio) = (trend.by_line(20.0 * TB), trend.by_ratio(20.0 * TB));
            assert_eq!((by_line.requests.round(), by_ratio.requests.round()), (line, ratio));
            assert_eq!((by_line.bytes, by_ratio.bytes), (0.0, 0.0));
        }
    }

    #[test]
    fn the_burst_is_600_searches_of_20_terabytes_on_average() {
        let total = |small, large| {
            Row::all().into_iter().map(|row| trend(row, small, large).in_burst(Trend::by_line)).sum::<Cost>().requests
        };
        assert_eq!(total(1.0, 1.0).round(), 600.0);
        assert_eq!((total(0.02, 0.2) / 600.0).floor(), 20.0);
    }
}
