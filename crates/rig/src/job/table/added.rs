//! What each burst added to what ingest takes anyway.

use std::ops::Range;

use super::{Page, cell, cells, seconds};
use crate::job::conductor::Record;
use crate::job::members::View;
use crate::job::options::{Role, SECOND};

/// So many seconds before a burst show what ingest takes.
const BEFORE: u64 = 5;
const SEARCHES: [&str; 2] = ["page", "scan"];
/// Seals and merges are left out. They come in lumps, and no search causes one.
const THE_REST: [&str; 5] = ["ingest", "lookup", "prefetch", "upkeep", "other"];
/// Each counter, and what turns it into its column's unit.
const COSTS: [(&str, f64); 3] =
    [("cause_cpu_seconds_total", 1.0), ("cause_store_requests_total", 1.0), ("cause_store_bytes_total", 1e-9)];

fn spent(view: &View, counter: &str, causes: &[&str], window: &Range<u64>) -> f64 {
    causes.iter().map(|cause| view.growth(Role::Node, (counter, &format!("cause=\"{cause}\"")), window)).sum()
}

fn columns([cpu, reads, gigabytes]: [f64; 3]) -> String {
    [cell(cpu, 1), cell(reads, 0), cell(gigabytes, 2)].join(" | ")
}

pub fn table(page: &mut Page, view: &View, record: &Record) {
    let mut last_end = 0;
    let rows = record.bursts.iter().map(|burst| {
        let window = burst.window();
        let before = (burst.at - BEFORE * SECOND).max(std::mem::replace(&mut last_end, window.end))..burst.at;
        let usual = |rate: f64| rate * seconds(&window) / seconds(&before);
        let added = |causes: &[&str]| {
            COSTS.map(|(it, unit)| unit * (spent(view, it, causes, &window) - usual(spent(view, it, causes, &before))))
        };
        let each_second = before.clone().step_by(SECOND as usize).map(|at| at..at + SECOND);
        let rates = each_second.map(|second| spent(view, COSTS[0].0, &THE_REST, &second));
        let noise = (rates.clone().fold(f64::NAN, f64::max) - rates.fold(f64::NAN, f64::min)) / 2.0 * seconds(&window);
        let ([_, copies, copied], replays) =
            (added(&["copy"]), |window| view.growth(Role::Node, ("tail_replays_total", ""), window));
        [
            format!("{}: {}", burst.name(), burst.title(view.job)),
            cell(seconds(&window), 0),
            columns(added(&[&SEARCHES[..], &THE_REST].concat())),
            cell(noise, 1),
            columns(added(&["page"])),
            columns(added(&["scan"])),
            cell(copies, 0),
            cell(copied, 2),
            cells([replays(&window), usual(replays(&before))], 0),
        ]
        .join(" | ")
    });
    let legend = format!(
        "By the nodes' counters of causes, less their rate in the {BEFORE} s before the burst. *In all* is every cause but seals, \
         merges and second copies, whose CPU it still has. Its *noise* is half the range of those seconds' CPU, over the \
         burst's length."
    );
    let head = "burst | s | in all: CPU-s | reads | GB | noise, CPU-s | pages: CPU-s | reads | GB | scans: CPU-s | reads | GB | \
                second copies | GB | tail replays | at the rate before";
    page.table(("What each burst added", &legend), head, rows);
}
