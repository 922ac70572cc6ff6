//! A node's `/metrics`.

use std::collections::BTreeMap;
use std::time::Instant;

use tokio::time::timeout;

use super::{Call, Client, LONG_SILENCE};

/// One scrape of one node.
#[derive(Debug, Clone)]
pub struct Metrics {
    /// When it was answered.
    pub at: Instant,
    /// By name, without `tidewrack_`, and then by the labels as they stand between the braces.
    values: BTreeMap<String, BTreeMap<String, f64>>,
}

impl Metrics {
    /// Reads Prometheus's text format.
    pub fn parse(text: &str, at: Instant) -> Metrics {
        let mut values = BTreeMap::<String, BTreeMap<String, f64>>::new();
        for (series, value) in text.lines().filter_map(|line| line.strip_prefix("tidewrack_")?.rsplit_once(' ')) {
            let (name, labels) = series.trim_end_matches('}').split_once('{').unwrap_or((series, ""));
            values.entry(name.into()).or_default().extend(value.parse().ok().map(|value| (labels.into(), value)));
        }
        Metrics { at, values }
    }

    /// Each series, as its name with its labels, and its value.
    pub fn series(&self) -> impl Iterator<Item = (String, f64)> {
        self.values.iter().flat_map(|(name, series)| {
            let full = move |labels: &str| if labels.is_empty() { name.clone() } else { format!("{name}{{{labels}}}") };
            series.iter().map(move |(labels, &value)| (full(labels), value))
        })
    }

    /// How much each series of a counter has grown since an earlier scrape, by its labels. `None` if the node has no such
    /// counter.
    pub fn growth(&self, name: &str, earlier: &Metrics) -> Option<BTreeMap<&str, f64>> {
        let before = |labels| earlier.values.get(name).and_then(|series| series.get(labels)).unwrap_or(&0.0);
        Some(self.values.get(name)?.iter().map(|(labels, value)| (labels.as_str(), value - before(labels))).collect())
    }
}

impl Client {
    /// Scrapes one node, unless it is down.
    pub async fn metrics_at(&self, node: usize) -> Option<Metrics> {
        let text = timeout(LONG_SILENCE, self.call_at(node, &Call::get("/metrics", ""))).await.ok()?.ok()?;
        Some(Metrics::parse(&String::from_utf8_lossy(&text), Instant::now()))
    }
}
