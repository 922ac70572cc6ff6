//! What each MB of ingest costs: in CPU, in what real links and disks charge for, in stored bytes and in dollars.

use std::collections::BTreeMap;

use futures::future::join_all;

use super::report::{Period, Report, timeline};
use crate::client::Metrics;
use crate::cluster::{Cluster, StoreStats};
use crate::figures::mb;

/// Totals over a run, by the names in [`ROWS`]. One that can't be had, as from an older release, is left out.
pub type Spent = BTreeMap<String, f64>;

pub const REQUESTS: &str = "requests";
pub const CPU_FINISHING: &str = "cpu_finishing";
pub const STORED: &str = "stored";
const CPU: &str = "cpu";
const UPKEEP: &str = "upkeep";
const TO_STORE: &str = "to_store";
const FROM_STORE: &str = "from_store";
const STORE_READS: &str = "store_reads";
const STORE_WRITES: &str = "store_writes";
const BETWEEN_ZONES: &str = "between_zones";

/// The main job's MB in 30 days, and those that it keeps.
const MONTH_MB: f64 = 1_500.0 * 30.0 * 86_400.0;
const KEPT_MB: f64 = 400e6;
/// Each line of the bill: its label, its total, the dollars for one of that, and for how many MB. The prices are AWS's:
/// $0.02 a GiB between zones, $0.40 and $5 for a million reads and writes, and $23 a month for a TB.
const BILL: [(&str, &str, f64, f64); 4] = [
    ("  between zones", BETWEEN_ZONES, 0.02 / (1u64 << 30) as f64, MONTH_MB),
    ("  reads of the store", STORE_READS, 0.4e-6, MONTH_MB),
    ("  its other requests", STORE_WRITES, 5e-6, MONTH_MB),
    ("  storing 400 TB of input", STORED, 23e-12, KEPT_MB),
];

/// Each row's label, its total, and what turns that into the label's unit. Names that end in `_total` are nodes' counters.
const ROWS: [(&str, &str, f64); 15] = [
    ("CPU-ms", CPU, 1e3),
    ("  after sending had ended", CPU_FINISHING, 1e3),
    ("  in seals and merges", UPKEEP, 1e3),
    ("requests", REQUESTS, 1.0),
    ("messages between nodes", "peer_messages_total", 1.0),
    ("  in so many writes", "peer_writes_total", 1.0),
    ("  of KB", "peer_bytes_total", 1e-3),
    ("  of KB between zones", BETWEEN_ZONES, 1e-3),
    ("fsyncs", "fsyncs_total", 1.0),
    ("reads of the store", STORE_READS, 1.0),
    ("its other requests", STORE_WRITES, 1.0),
    ("KB to the store", TO_STORE, 1e-3),
    ("  from merges", "merged_bytes_total", 1e-3),
    ("KB from the store", FROM_STORE, 1e-3),
    ("KB stored in the end", STORED, 1e-3),
];

/// The counters of a cluster at one time.
pub struct Meter {
    cpu_seconds: f64,
    store: StoreStats,
    nodes: Option<Vec<Metrics>>,
}

impl Meter {
    /// Reads those of some nodes, and of the processes on this machine.
    pub async fn read(cluster: &Cluster, nodes: impl Iterator<Item = usize>) -> anyhow::Result<Meter> {
        let nodes = join_all(nodes.map(|node| cluster.client.metrics_at(node))).await.into_iter().collect();
        Ok(Meter { cpu_seconds: cluster.cpu_seconds(), store: cluster.store_stats().await?, nodes })
    }

    /// How much the chosen series of a counter have grown on all nodes. `None` if a node lacks it, or has restarted.
    fn growth(&self, earlier: &Meter, name: &str, label: &str) -> Option<f64> {
        let of_node = |(now, before): (&Metrics, &Metrics)| {
            let series = now.growth(name, before)?.into_iter().filter(|(labels, _)| labels.contains(label));
            series.map(|(_, growth)| (growth >= 0.0).then_some(growth)).sum::<Option<f64>>()
        };
        self.nodes.as_ref()?.iter().zip(earlier.nodes.as_ref()?).map(of_node).sum()
    }

    /// What was spent since an earlier reading.
    pub fn since(&self, earlier: &Meter) -> Spent {
        let local = [
            (CPU, self.cpu_seconds - earlier.cpu_seconds),
            (STORE_READS, (self.store.get - earlier.store.get) as f64),
            (STORE_WRITES, (self.store.put - earlier.store.put) as f64),
            (TO_STORE, (self.store.bytes_written - earlier.store.bytes_written) as f64),
            (FROM_STORE, (self.store.bytes_read - earlier.store.bytes_read) as f64),
        ];
        let counters = ROWS.iter().filter_map(|&(_, name, _)| Some((name, self.growth(earlier, name, "")?)));
        let upkeep = self.growth(earlier, "pool_cpu_seconds_total", UPKEEP).map(|seconds| (UPKEEP, seconds));
        let far = self.growth(earlier, "peer_call_bytes_total", "zone=\"other\"").map(|bytes| (BETWEEN_ZONES, bytes));
        let known = local.into_iter().filter(|(_, total)| *total > 0.0).chain(counters).chain(upkeep).chain(far);
        known.map(|(name, total)| (name.into(), total)).collect()
    }
}

/// One run's figures, each with its label.
pub struct Costs(Vec<(&'static str, Option<f64>)>);

impl Costs {
    /// From the reports of its load machines.
    pub fn of(reports: &[Report]) -> Costs {
        let sent = mb(reports.iter().map(|report| report.acknowledged.bytes).sum());
        let total = |name| reports.iter().map(|report| report.spent.get(name)).sum::<Option<f64>>();
        let each_mb = ROWS.map(|(label, name, unit)| (label, total(name).map(|total| unit * total / sent)));
        let (periods, whole) = timeline(reports);
        let p99 = |period: &Period| period.percentile(0.99) as f64;
        let others = [
            ("MB/s", Some(sent / reports[0].seconds as f64)),
            ("acknowledged at p99, ms", Some(p99(&whole))),
            ("  in the worst 10 s but the first", periods.values().skip(1).map(p99).reduce(f64::max)),
        ];
        let bill = BILL.map(|(label, name, price, mb)| (label, total(name).map(|total| price * total / sent * mb)));
        let sum = ("$ a month at 1.5 GB/s, for these:", bill.iter().filter_map(|line| line.1).reduce(|a, b| a + b));
        Costs(each_mb.into_iter().chain(others).chain([sum]).chain(bill).collect())
    }
}

/// Prints named runs side by side, without the rows that none of them has.
pub fn print(runs: &[(&str, Costs)]) {
    println!("{:<34}{}", "for each MB", String::from_iter(runs.iter().map(|(name, _)| format!("{name:>22}"))));
    for (row, (label, _)) in runs.iter().take(1).flat_map(|(_, costs)| costs.0.iter().enumerate()) {
        let figures = || runs.iter().map(|(_, costs)| costs.0[row].1);
        let cell = |figure: Option<f64>| figure.map_or(format!("{:>22}", "-"), |figure| format!("{figure:>22.1}"));
        if figures().any(|figure| figure.is_some()) {
            println!(
                "{}{label:<34}{}",
                if row == ROWS.len() { "\n" } else { "" },
                String::from_iter(figures().map(cell))
            );
        }
    }
}

#[test]
fn a_count_is_of_all_nodes_or_is_left_out() {
    let meter = |nodes: [&str; 2]| Meter {
        cpu_seconds: 0.0,
        store: StoreStats::default(),
        nodes: Some(nodes.map(|text| Metrics::parse(text, std::time::Instant::now())).into()),
    };
    let upkeep = |seconds| format!("tidewrack_pool_cpu_seconds_total{{class=\"upkeep\"}} {seconds}\n");
    let before = meter(["tidewrack_fsyncs_total 5\ntidewrack_peer_bytes_total 9", "tidewrack_fsyncs_total 1"]);
    let ingest = upkeep(9).replace("upkeep", "ingest");
    let first =
        format!("{}tidewrack_fsyncs_total 8\ntidewrack_peer_bytes_total 2\ntidewrack_peer_writes_total 1", upkeep(1));
    let second = format!("{}{ingest}tidewrack_fsyncs_total 5\ntidewrack_peer_bytes_total 50", upkeep(2));
    assert_eq!(meter([&first, &second]).since(&before), [("fsyncs_total".into(), 7.0), (UPKEEP.into(), 3.0)].into());
}
