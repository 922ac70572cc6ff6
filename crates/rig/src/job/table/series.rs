//! Every series of the nodes' metrics, so that new ones show without a change here.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewrack_harness::figures::percentile;

use super::{Page, cell, seconds, windows};
use crate::job::bursts::Fired;
use crate::job::conductor::Record;
use crate::job::members::View;
use crate::job::options::Role;
use crate::job::readings::{Timeline, is_counter};

/// Figures below this are left out.
const NEGLIGIBLE: f64 = 0.05;

fn short(number: f64) -> String {
    match number {
        1e9.. => format!("{:.2}G", number / 1e9),
        1e6.. => format!("{:.1}M", number / 1e6),
        _ => cell(number, if number.fract() == 0.0 || number >= 100.0 { 0 } else { 2 }),
    }
}

/// Adds a row for each counter, or else for each gauge. A cell is made of the `figure` of each node.
fn table(
    (page, view, record): (&mut Page, &View, &Record),
    (heading, counters): ((&str, &str), bool),
    figure: impl Fn(&Timeline, &str, &Range<u64>) -> f64,
    cell: impl Fn(&[f64]) -> String,
) {
    let (windows, mut rows) = (windows(view, record, Fired::window), BTreeMap::<String, Vec<Vec<f64>>>::new());
    for (_, member) in view.of(Role::Node) {
        for series in member.program.names().filter(|series| is_counter(series) == counters) {
            // Threads of one name count together.
            let name = series.split(",number=").next().unwrap_or(series).trim_end_matches('}');
            let name = name.replace("_total", "").replace('"', "").replace(['{', ','], " ");
            let row = rows.entry(name).or_insert_with(|| vec![Vec::new(); windows.len()]);
            row.iter_mut()
                .zip(&windows)
                .for_each(|(all, (_, window))| all.push(figure(&member.program, series, window)));
        }
    }
    rows.retain(|_, row| row.iter().any(|figures| figures.iter().sum::<f64>() >= NEGLIGIBLE));
    let line =
        |(name, row): (&String, &Vec<Vec<f64>>)| row.iter().fold(name.clone(), |line, all| line + " | " + &cell(all));
    let head = String::from_iter(windows.iter().map(|(name, window)| format!(" | {name} ({:.0} s)", seconds(window))));
    page.table(heading, &format!("series{head}"), rows.iter().map(line));
}

pub fn counters(page: &mut Page, view: &View, record: &Record) {
    let heading = ("The nodes' counters", "How much each grew, on all nodes together.");
    table((page, view, record), (heading, true), Timeline::growth, |nodes| short(nodes.iter().sum()));
}

pub fn gauges(page: &mut Page, view: &View, record: &Record) {
    let heading = ("The nodes' gauges", "The highest reading of each: on the median node, and on any.");
    let highest = |node: &Timeline, series: &str, window: &Range<u64>| node.values(series, window).fold(0.0, f64::max);
    let spread = |nodes: &[f64]| [0.5, 1.0].map(|p| short(percentile(nodes.iter().copied(), p))).join("; ");
    table((page, view, record), (heading, false), highest, spread);
}
