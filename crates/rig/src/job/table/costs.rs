//! What was spent by the stores' and the nodes' own counters, beside what the answers reported.

use std::ops::Range;

use tidewrack_harness::client::Stats;

use super::{Page, cell, cells, seconds, windows};
use crate::job::bursts::Fired;
use crate::job::conductor::Record;
use crate::job::members::View;
use crate::job::options::{Role, SECOND};
use crate::job::watch::NODE_CPU;

fn node_cpu(view: &View, window: &Range<u64>) -> f64 {
    view.of(Role::Node).map(|(_, member)| member.machine.growth(NODE_CPU, window)).sum()
}

fn row(view: &View, (name, window): (&str, &Range<u64>), answers: &[Stats]) -> String {
    let reads = |event: &str| view.growth(Role::Node, ("store_reads_total", &format!("event=\"{event}\"")), window);
    let (read, copies) = (view.bytes_read(window) / 1e9, reads("copied") + reads("hedged"));
    let reported = |of: fn(&Stats) -> f64| if answers.is_empty() { f64::NAN } else { answers.iter().map(of).sum() };
    let gigabytes = |role, series| view.growth(role, series, window) / 1e9;
    [
        format!("{name} | {}", window.start / SECOND),
        cells([seconds(window), view.growth(Role::Store, ("get", ""), window)], 0),
        cells([read, read / seconds(window), gigabytes(Role::Store, ("bytes_written", ""))], 2),
        cells([reads("sent") - copies, copies], 0),
        cell(gigabytes(Role::Node, ("store_bytes_total", "direction=\"read\"")), 2),
        cell(node_cpu(view, window), 1),
        cell(gigabytes(Role::Node, ("cause_store_bytes_total", "cause=\"copy\"")), 2),
        cell(gigabytes(Role::Node, ("vain_store_bytes_total", "")), 2),
        cell(view.growth(Role::Node, ("vain_cpu_seconds_total", ""), window), 1),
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
    let rows = windows(view, record, Fired::window).into_iter().map(|(name, window)| {
        let Some(burst) = record.bursts.iter().find(|burst| burst.name() == name) else {
            return row(view, (&name, &window), &[]);
        };
        let needles = view.all.iter().flat_map(|member| &member.account).flat_map(|account| &account.needles);
        let answers = burst.samples.iter().chain(needles.filter(|it| window.contains(&it.0)).map(|it| &it.1));
        row(view, (&name, &window), &Vec::from_iter(answers.map(|sample| sample.stats)))
    });
    let legend = "A burst counts until its last search had ended, with the ingest beside it. \
                  The answers include what they took over from earlier \
                  tries, and the load machines' counts of single requests. All gigabytes include second copies. Nodes of \
                  release 0.4.0 don't count the gigabytes of those, or what was in vain.";
    let head = "when | Unix time | s | stores: reads | GB | GB/s | GB taken | nodes: first reads | second copies | GB | \
                CPU-s | of that: GB of second copies | GB in vain | CPU-s in vain | \
                answers: first reads | second copies | GB | CPU-s";
    page.table(("What it cost", legend), head, rows);
}
