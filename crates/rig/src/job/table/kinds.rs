//! What the answers report, by kind of search and by size of team.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewrack_harness::client::Stats;
use tidewrack_harness::figures::{Sample, latency, percentile};

use super::searches::alike;
use super::{Page, cell, cells};
use crate::job::conductor::Record;
use crate::job::members::View;

const RANKS: [(&str, Range<usize>); 3] = [("the largest", 0..1), ("2 to 5", 1..5), ("the others", 5..usize::MAX)];

fn answered<'a>(samples: &'a [&Sample], of: fn(&Stats) -> f64) -> impl Iterator<Item = f64> + 'a {
    samples.iter().filter(|sample| sample.failed.is_none()).map(move |sample| of(&sample.stats))
}

fn mean(samples: &[&Sample], of: fn(&Stats) -> f64) -> f64 {
    answered(samples, of).sum::<f64>() / answered(samples, of).count() as f64
}

fn first_reads(stats: &Stats) -> f64 {
    stats.store_requests.saturating_sub(stats.store_copies) as f64
}

pub fn costs(page: &mut Page, view: &View, record: &Record) {
    let mut rows = Vec::new();
    for (title, bursts) in alike(view, record) {
        let mut kinds = BTreeMap::<_, Vec<&Sample>>::new();
        for sample in bursts.iter().flat_map(|burst| &burst.samples) {
            kinds.entry((sample.count, &sample.label)).or_default().push(sample);
        }
        rows.extend(kinds.iter().map(|((count, label), samples)| {
            let megabytes = |stats: &Stats| stats.store_bytes as f64 / 1e6;
            [
                format!("{title} | {label}{} | {}", if *count { ", counted" } else { "" }, samples.len()),
                cells([0.5, 0.99].map(|p| latency(samples.iter().copied(), p)), 0),
                cell(mean(samples, first_reads), 0),
                cell(mean(samples, megabytes), 2),
                cell(mean(samples, |it| it.cpu_ms), 1),
                cell(mean(samples, |it| it.segments_read as f64), 0),
                cells([mean(samples, |it| it.read_rounds as f64), mean(samples, |it| it.nodes.into())], 1),
                cells(
                    [first_reads, megabytes, |it: &Stats| it.cpu_ms].map(|of| percentile(answered(samples, of), 1.0)),
                    0,
                ),
            ]
            .join(" | ")
        }));
    }
    let legend =
        "Bursts that are alike are pooled. Costs are what the answers report, as means. The MB include second copies.";
    let head = "bursts | kind | searches | median ms | p99 | first reads | MB | CPU ms | segments | rounds | nodes | \
                most: first reads | MB | CPU ms";
    page.table(("What each kind cost", legend), head, rows);
}

pub fn nodes_called(page: &mut Page, record: &Record) {
    let rows = record.bursts.iter().flat_map(|burst| {
        RANKS.iter().filter_map(|(name, ranks)| {
            let pages = Vec::from_iter(burst.samples.iter().filter(|it| !it.count && ranks.contains(&it.team)));
            let spread = |of| cells([0.5, 0.9, 1.0].map(|p| percentile(answered(&pages, of), p)), 0);
            let (nodes, calls) = (spread(|it| it.nodes.into()), spread(|it| it.calls.into()));
            let times = cells([0.5, 0.99].map(|p| latency(pages.iter().copied(), p)), 0);
            (!pages.is_empty())
                .then(|| format!("{} | {name} | {} | {nodes} | {calls} | {times}", burst.name(), pages.len()))
        })
    });
    let legend = "A page waits for the slowest of the nodes that it calls.";
    let head = "burst | teams | top 20s | nodes: median | 90% | most | calls: median | 90% | most | ms: median | p99";
    page.table(("How many nodes each page called", legend), head, rows);
}
