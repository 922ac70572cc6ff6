//! What was spent by the stores' and the nodes' own counters, beside what the answers reported.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewrack_harness::client::Stats;

use super::{Page, cell, cells, quiet_windows, seconds};
use crate::job::conductor::Record;
use crate::job::members::View;
use crate::job::options::Role;
use crate::job::watch::NODE_CPU;

fn node_cpu(view: &View, window: &Range<u64>) -> f64 {
    view.of(Role::Node).map(|(_, member)| member.machine.growth(NODE_CPU, window)).sum()
}

fn row(view: &View, (name, window): (&str, &Range<u64>), usual: Option<&Range<u64>>, answers: &[Stats]) -> String {
    let requests = |window: &Range<u64>| view.growth(Role::Store, ("get", ""), window);
    let added = |of: &dyn Fn(&Range<u64>) -> f64| {
        usual.map_or(f64::NAN, |it| of(window) - of(it) * seconds(window) / seconds(it))
    };
    let reads = |event: &str| view.growth(Role::Node, ("store_reads_total", &format!("event=\"{event}\"")), window);
    let (read, copies) = (view.bytes_read(window) / 1e9, reads("copied") + reads("hedged"));
    let reported = |of: fn(&Stats) -> f64| if answers.is_empty() { f64::NAN } else { answers.iter().map(of).sum() };
    let gigabytes = |role, series| view.growth(role, series, window) / 1e9;
    [
        name.into(),
        cells([seconds(window), requests(window)], 0),
        cells([read, read / seconds(window), gigabytes(Role::Store, ("bytes_written", ""))], 2),
        cells([reads("sent") - copies, copies], 0),
        cell(gigabytes(Role::Node, ("store_bytes_total", "direction=\"read\"")), 2),
        cell(node_cpu(view, window), 1),
        cell(added(&requests), 0),
        cell(added(&|window| view.bytes_read(window)) / 1e9, 2),
        cell(added(&|window| node_cpu(view, window)), 1),
        cells(
            [
                reported(|it| it.store_requests.saturating_sub(it.store_copies) as f64),
                reported(|it| it.store_copies as f64),
            ],
            0,
        ),
        cell(reported(|it| it.store_bytes as f64 / 1e9), 2),
        cell(reported(|it| it.cpu_ms / 1e3), 1),
    ]
    .join(" | ")
}

pub fn totals(page: &mut Page, view: &View, record: &Record) {
    let quiet = quiet_windows(view, record);
    let bursts = record.bursts.iter().map(|burst| {
        let (window, usual) = (burst.window(), if burst.is_beside_ingest { quiet.last() } else { quiet.first() });
        let needles = view.all.iter().flat_map(|member| &member.account).flat_map(|account| &account.needles);
        let answers = burst.samples.iter().chain(needles.filter(|it| window.contains(&it.0)).map(|it| &it.1));
        row(view, (&burst.name(), &window), usual.map(|it| &it.1), &Vec::from_iter(answers.map(|sample| sample.stats)))
    });
    let rows = quiet.iter().map(|(name, window)| row(view, (name, window), None, &[])).chain(bursts);
    let legend = "A burst counts until its last search had ended. What it *added* is the stores' reads and the nodes' CPU, less the rate \
                  of the last stretch without searches. The answers include the load machines' counts of single requests. All \
                  gigabytes include second copies.";
    let head = "when | s | stores: reads | GB | GB/s | GB taken | nodes: first reads | second copies | GB | CPU-s | added: reads | GB | \
                CPU-s | answers: first reads | second copies | GB | CPU-s";
    page.table(("What it cost", legend), head, rows);
}

/// Every counter of the nodes that moved, so that new ones show without a change here.
pub fn counters(page: &mut Page, view: &View, record: &Record) {
    let bursts = record.bursts.iter().map(|burst| (burst.name(), burst.window()));
    let windows = Vec::from_iter(quiet_windows(view, record).into_iter().chain(bursts));
    let mut sums = BTreeMap::<String, Vec<f64>>::new();
    for (_, member) in view.of(Role::Node) {
        for series in member.program.names().filter(|it| it.split('{').next().is_some_and(|it| it.ends_with("_total")))
        {
            // Threads of one name count together.
            let name = series.split(",number=").next().unwrap_or(series).trim_end_matches('}');
            let name = name.replace("_total", "").replace('"', "").replace(['{', ','], " ");
            let sums = sums.entry(name).or_insert_with(|| vec![0.0; windows.len()]);
            sums.iter_mut().zip(&windows).for_each(|(sum, (_, window))| *sum += member.program.growth(series, window));
        }
    }
    sums.retain(|_, sums| sums.iter().any(|&sum| sum >= 0.05));
    let short = |&sum: &f64| match sum {
        1e9.. => format!("{:.2}G", sum / 1e9),
        1e6.. => format!("{:.1}M", sum / 1e6),
        _ => cell(sum, usize::from(sum > 0.0 && sum < 100.0)),
    };
    let rows =
        sums.iter().map(|(name, sums)| format!("{name} | {}", Vec::from_iter(sums.iter().map(short)).join(" | ")));
    let head = String::from_iter(windows.iter().map(|(name, window)| format!(" | {name} ({:.0} s)", seconds(window))));
    page.table(("The nodes' counters", "How much each grew, on all nodes together."), &format!("counter{head}"), rows);
}
