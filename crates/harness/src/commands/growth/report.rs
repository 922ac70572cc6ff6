//! The tables of `growth`. The floors and goals beside the figures are those of `journal/live-team.md`.

use super::Measured;
use super::cost::Cost;
use super::model::{self, TB, Trend};
use super::rows::{Row, WIDE};
use crate::figures::{Sample, latency, mb, percentile};
use crate::queries::Kind;

/// For each of the burst's kinds, the fewest rounds and KB that could find its page. Those of common phrases and
/// booleans can be in the tails.
const FLOORS: [(u32, u32); 6] = [(2, 32), (1, 8), (2, 140), (2, 42), (0, 0), (0, 0)];

const COLUMNS: &str = "    n    p50    p99 | rounds p99 | requests +copies segments      KB |  CPU ms reported  queued";

fn mean(samples: &[&Sample], of: impl Fn(&Sample) -> f64) -> f64 {
    samples.iter().map(|sample| of(sample)).sum::<f64>() / samples.len() as f64
}

fn row(name: &str, samples: &[&Sample], cost: Cost) -> String {
    let [p50, p99] = [0.5, 0.99].map(|p| latency(samples.iter().copied(), p));
    format!(
        "{name:<22}{:>5}{p50:>7.0}{p99:>7.0} |{:>7.1}{:>4.0} |{:>9.1}{:>8.1}{:>9.1}{:>8.0} |{:>8.1}{:>9.1}{:>8.1}",
        samples.len(),
        mean(samples, |sample| sample.stats.read_rounds as f64),
        percentile(samples.iter().map(|sample| sample.stats.read_rounds as f64), 0.99),
        cost.requests,
        mean(samples, |sample| sample.stats.store_requests as f64),
        mean(samples, |sample| sample.stats.segments_read as f64),
        cost.bytes / 1e3,
        cost.cpu * 1e3,
        cost.reported_cpu * 1e3,
        mean(samples, |sample| sample.stats.queued_ms),
    )
}

impl Measured {
    /// The samples of the bursts, of the one with empty caches, and of the rows.
    fn parts(&self) -> [&[Sample]; 3] {
        let (bursts, rest) = self.samples.split_at(self.plan.bursts.len());
        let (cold, rows) = rest.split_at(self.plan.cold.len());
        [bursts, cold, rows]
    }

    fn cost_of(&self, row: Row) -> Cost {
        Row::all().into_iter().zip(&self.costs).filter(|pair| pair.0 == row).map(|pair| *pair.1).sum()
    }

    /// The mean cost of some searches of a burst. Beside ingest only the reported CPU can be told apart, so each
    /// search is also charged what its row used beyond that.
    fn cost_in_burst(&self, samples: &[&Sample]) -> Cost {
        let unreported = |sample: &Sample| {
            let kinds = Kind::ALL.into_iter().filter(|kind| kind.name() == sample.label);
            let cost: Cost =
                kinds.map(if sample.count { Row::Count } else { Row::Top }).map(|row| self.cost_of(row)).sum();
            cost.cpu - cost.reported_cpu
        };
        let cost = Cost::reported(samples.iter().map(|sample| sample.stats));
        Cost { cpu: cost.cpu + mean(samples, unreported), ..cost }
    }

    fn print_bursts(&self, name: &str, samples: &[Sample]) {
        println!("{name:<22}{COLUMNS} | floors: rounds, KB");
        let of = |name, keep: &dyn Fn(&Sample) -> bool| {
            let samples = Vec::from_iter(samples.iter().filter(|sample| keep(sample)));
            row(name, &samples, self.cost_in_burst(&samples))
        };
        for (kind, (rounds, kb)) in Kind::ALL.into_iter().zip(FLOORS) {
            println!("{} |{rounds:>9}{kb:>5}", of(kind.name(), &|sample| !sample.count && sample.label == kind.name()));
        }
        println!("{}\n{}", of("all top 20s", &|sample| !sample.count), of("all with a count", &|sample| sample.count));
    }

    fn print(&self) {
        let [bursts, cold, mut rows] = self.parts();
        println!("\n{:.1} GB: {}", mb(self.bytes) / 1e3, self.notes.join("; "));
        self.print_bursts("bursts", bursts);
        self.print_bursts("with empty caches", cold);
        println!("{:<22}{COLUMNS} |   matches  none", "a row at a time");
        for ((kind, &cost), asks) in Row::all().iter().zip(&self.costs).zip(&self.plan.rows) {
            let own = Vec::from_iter(rows.split_off(..asks.len()).into_iter().flatten());
            let matches = mean(&own, |sample| sample.matches.unwrap_or(0) as f64);
            let none = mean(&own, |sample| if sample.matches == Some(0) { 100.0 } else { 0.0 });
            println!("{} |{matches:>10.0}{none:>5.0}%", row(&kind.name(), &own, cost));
        }
    }

    /// The figures that have goals.
    fn headline(&self) -> [f64; 10] {
        let [bursts, cold, _] = self.parts();
        let p99 = |samples: &[Sample], count| latency(samples.iter().filter(|sample| sample.count == count), 0.99);
        let tops = Vec::from_iter(bursts.iter().filter(|sample| !sample.count));
        let absent = Vec::from_iter(tops.iter().copied().filter(|sample| sample.label == Kind::Absent.name()));
        let cost = self.cost_in_burst(&tops);
        [
            latency(tops.iter().copied(), 0.5),
            p99(bursts, false),
            p99(cold, false),
            p99(bursts, true),
            cost.requests,
            mean(&tops, |sample| sample.stats.store_requests as f64),
            self.cost_in_burst(&absent).requests,
            cost.bytes / 1e3,
            cost.cpu * 1e3,
            cost.reported_cpu * 1e3,
        ]
    }
}

/// The names of the headline's figures, with their floors and goals.
const HEADLINE: [(&str, &str, &str); 10] = [
    ("top 20: p50 ms", "", ""),
    ("  p99", "269", "300"),
    ("  with empty caches", "", "450"),
    ("  with a count", "", "1000"),
    ("mean requests", "", "40"),
    ("  with copies", "", ""),
    ("  of an absent word", "1", "8"),
    ("mean KB", "37", ""),
    ("mean CPU ms", "1.5", "6"),
    ("  reported", "", ""),
];

fn print_total(name: &str, cost: Cost, goal: &str) {
    let Cost { requests, bytes, cpu, reported_cpu } = cost;
    println!("{name:<26}{requests:>9.0}{:>9.1}{cpu:>9.3}{reported_cpu:>9.3}  {goal}", bytes / 1e6);
}

fn print_trends(trends: &[Trend]) {
    println!("\n{:<24}  times, for ten times the data      |  added by each TB", "");
    println!("{:<24}  requests    bytes      CPU reported |  requests        MB    CPU s reported", "");
    for trend in trends {
        let times = trend.ratio().figures().map(|times| format!("{times:>9.1}")).concat();
        let Cost { requests, bytes, cpu, reported_cpu } = trend.slope() * TB;
        println!("{:<25}{times} |{requests:>10.0}{:>10.1}{cpu:>9.3}{reported_cpu:>9.3}", trend.row.name(), bytes / 1e6);
    }
    let burst = |counts: bool, at| -> Cost {
        trends.iter().filter(|trend| trend.row.counts() == counts).map(|trend| trend.in_burst(at)).sum()
    };
    println!("\n{:<26} requests       MB    CPU s reported", "the burst at 400 TB");
    print_total("top 20s, by ratio", burst(false, Trend::by_ratio), "");
    print_total("  or in a straight line", burst(false, Trend::by_line), "");
    print_total("counts, in a straight line", burst(true, Trend::by_line), "");
    print_total("  or by ratio", burst(true, Trend::by_ratio), "");
}

/// Prints each size, each row's growth, and last the figures that have goals.
pub fn print(sizes: &[Measured]) {
    sizes.iter().for_each(Measured::print);
    let trend = |row| Trend { row, points: sizes.iter().map(|size| (size.bytes as f64, size.cost_of(row))).collect() };
    let trends = Vec::from_iter(Row::all().into_iter().map(trend));
    if sizes.len() > 1 {
        print_trends(&trends);
    }
    println!();
    sizes.iter().for_each(|size| println!("{:.0} GB: {}", mb(size.bytes) / 1e3, size.notes.join("; ")));
    let names: String = sizes.iter().map(|size| format!("{:>6.0} GB", mb(size.bytes) / 1e3)).collect();
    println!("{:<20}{names}  floor  goal", "");
    for (line, (name, floor, goal)) in HEADLINE.into_iter().enumerate() {
        let figures: String = sizes.iter().map(|size| format!("{:>9.1}", size.headline()[line])).collect();
        println!("{name:<20}{figures}{floor:>7}{goal:>6}");
    }
    if sizes.len() > 1 {
        println!("{:<26} requests       MB    CPU s reported  goal", "");
        let wide: Cost = WIDE.map(|kind| trend(Row::Count(kind)).slope()).into_iter().sum();
        print_total("a count, for each TB", wide * (TB / WIDE.len() as f64), "100, 6, 0.025");
        print_total("  with a histogram", trend(Row::Histogram).slope() * TB, "300, 18, 0.075");
        print_total(
            "the burst at 400 TB",
            trends.iter().map(|trend| trend.in_burst(Trend::at)).sum(),
            "150000, 6000, 50",
        );
        let misses = model::misfit(&trends).figures().map(|share| format!("{:>8.0}%", 100.0 * share)).concat();
        println!("{:<26}{misses}", "  the model's worst miss");
    }
}
