//! The arithmetic that takes the measured sizes to the size of the job.

use super::cost::Cost;
use super::rows::Row;
use crate::queries::{COUNT_EVERY, Kind};
use crate::rng::zipf_shares;

pub const TB: f64 = 1e12;
/// The job's corpus, and the teams that share it by Zipf's law.
const CORPUS: (f64, usize) = (400.0 * TB, 900);
/// The job's burst: its searches, and the teams that make them, which are the largest.
const BURST: (f64, usize) = (600.0, 40);

/// A row's mean cost at two sizes or more.
pub struct Trend {
    pub row: Row,
    pub points: Vec<(f64, Cost)>,
}

/// The line of least squares among those whose slope is from 0 to `steepest`: its slope, and its value at `x`.
fn fit(points: &[(f64, f64)], steepest: f64, x: f64) -> (f64, f64) {
    let mean = |of: &dyn Fn(&(f64, f64)) -> f64| points.iter().map(of).sum::<f64>() / points.len() as f64;
    let (mid_x, mid_y) = (mean(&|point| point.0), mean(&|point| point.1));
    let slope = mean(&|(x, y)| (x - mid_x) * (y - mid_y)) / mean(&|(x, _)| (x - mid_x).powi(2));
    let slope = slope.clamp(0.0, steepest);
    (slope, mid_y + slope * (x - mid_x))
}

impl Trend {
    fn each_figure(&self, of: impl Fn(&[(f64, f64)]) -> f64) -> Cost {
        let points = |figure: usize| Vec::from_iter(self.points.iter().map(|(x, cost)| (*x, cost.figures()[figure])));
        Cost::from_figures(std::array::from_fn(|figure| of(&points(figure))))
    }

    fn line(points: &[(f64, f64)], bytes: f64) -> (f64, f64) {
        fit(points, f64::INFINITY, bytes)
    }

    /// The ratio for each tenfold, and the figure at a size. It neither falls, nor grows faster than the team.
    fn power(points: &[(f64, f64)], bytes: f64) -> (f64, f64) {
        // A figure of zero has no logarithm. As a tenth of the largest, it still shows as steep growth.
        let least = points.iter().map(|point| point.1 / 10.0).fold(f64::MIN_POSITIVE, f64::max);
        let logs = Vec::from_iter(points.iter().map(|&(x, y)| (x.log10(), if y > 0.0 { y } else { least }.log10())));
        let (slope, log) = fit(&logs, 1.0, bytes.log10());
        (10f64.powf(slope), 10f64.powf(log))
    }

    /// By what each figure is multiplied when the team grows tenfold.
    pub fn ratio(&self) -> Cost {
        self.each_figure(|points| Trend::power(points, TB).0)
    }

    /// What each further byte adds.
    pub fn slope(&self) -> Cost {
        self.each_figure(|points| Trend::line(points, TB).0)
    }

    /// The cost if each further byte adds as much as the measured ones did.
    pub fn by_line(&self, bytes: f64) -> Cost {
        self.each_figure(|points| Trend::line(points, bytes).1)
    }

    /// The cost if every tenfold growth has the same ratio.
    pub fn by_ratio(&self, bytes: f64) -> Cost {
        let cost = self.each_figure(|points| Trend::power(points, bytes).1);
        // What every search costs hides the growth of the whole, which can't be less than its reported part.
        Cost { cpu: cost.cpu.max(cost.reported_cpu), ..cost }
    }

    /// The cost by the law that suits the row: a count reads all its matches, and a top 20 stops early.
    pub fn at(&self, bytes: f64) -> Cost {
        if self.row.counts() { self.by_line(bytes) } else { self.by_ratio(bytes) }
    }

    /// How many of the job's burst are the row's searches.
    pub fn searches(&self) -> f64 {
        let counts = 1.0 / COUNT_EVERY as f64;
        let share = match self.row {
            Row::Top(kind) if Kind::ALL.contains(&kind) => 1.0 - counts,
            Row::Count(kind) if Kind::ALL.contains(&kind) => counts,
            _ => 0.0,
        };
        BURST.0 * share / Kind::ALL.len() as f64
    }

    /// What they cost together, by one of the laws.
    pub fn in_burst(&self, at: fn(&Trend, f64) -> Cost) -> Cost {
        let teams = zipf_shares(BURST.1).into_iter().zip(zipf_shares(CORPUS.1));
        teams.map(|(activity, size)| at(self, size * CORPUS.0) * activity).sum::<Cost>() * self.searches()
    }
}

/// For each figure, the largest share by which the model misses the burst's measured cost at any of the sizes.
pub fn misfit(trends: &[Trend]) -> Cost {
    let at = |point: usize| {
        let burst = |of: &dyn Fn(&Trend) -> Cost| trends.iter().map(|trend| of(trend) * trend.searches()).sum::<Cost>();
        let (measured, modelled) =
            (burst(&|trend| trend.points[point].1), burst(&|trend| trend.at(trend.points[point].0)));
        modelled.zip(measured, |modelled, measured| (modelled / measured - 1.0).abs())
    };
    (0..trends[0].points.len()).map(at).fold(Cost::default(), |worst, miss| worst.zip(miss, f64::max))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Requests at 20 GB and at each further tenfold.
    fn trend(row: Row, requests: &[f64]) -> Trend {
        let point = |(&requests, decades)| (0.02 * TB * 10f64.powi(decades), Cost { requests, ..Cost::default() });
        Trend { row, points: requests.iter().zip(0..).map(point).collect() }
    }

    #[test]
    fn costs_grow_by_their_line_or_their_ratio_and_never_fall() {
        for (small, large, line, ratio) in [(10.0, 20.0, 1120.0, 80.0), (9.0, 4.0, 7.0, 6.0), (0.0, 9.0, 999.0, 900.0)]
        {
            let trend = trend(Row::Oldest, &[small, large]);
            let (by_line, by_ratio) = (trend.by_line(20.0 * TB), trend.by_ratio(20.0 * TB));
            assert_eq!((by_line.requests.round(), by_ratio.requests.round()), (line, ratio));
            assert_eq!((by_line.bytes, by_ratio.bytes.round()), (0.0, 0.0));
        }
    }

    #[test]
    fn a_third_size_shows_whether_the_law_holds() {
        let miss = |requests| misfit(&[trend(Row::Top(Kind::Id), requests)]).requests;
        assert!(miss(&[10.0, 20.0, 40.0]) < 1e-9 && miss(&[10.0, 11.0, 40.0]) > 0.3);
    }

    #[test]
    fn the_burst_is_600_searches_of_20_terabytes_on_average() {
        let total = |requests| {
            Row::all().into_iter().map(|row| trend(row, requests).in_burst(Trend::by_line)).sum::<Cost>().requests
        };
        assert_eq!(total(&[1.0, 1.0]).round(), 600.0);
        assert_eq!((total(&[0.02, 0.2]) / 600.0).floor(), 20.0);
    }
}
