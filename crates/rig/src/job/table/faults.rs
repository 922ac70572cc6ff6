//! What each fault did to searches, to ingest and to the caches.

use std::ops::Range;

use tidewrack_harness::commands::fleet::{self, PERIOD};
use tidewrack_harness::figures::{latency, percentile};

use super::searches::sent_to_live_nodes;
use super::{Page, cell, cells, seconds};
use crate::job::bursts::Fired;
use crate::job::conductor::Record;
use crate::job::members::View;
use crate::job::options::{Role, SECOND};
use crate::job::readings::Timeline;

/// The share of its rate that ingest took in a stretch, in percent, the same in its worst period, and its worst p99.
fn ingest(view: &View, record: &Record, stretch: &Range<u64>) -> [f64; 3] {
    let Some(time) = &record.ingest else { return [f64::NAN; 3] };
    let (timeline, _) = fleet::timeline(view.of(Role::Load).map(|(_, member)| &member.report));
    // Load machines report every two seconds, so the last period may not be whole yet.
    let whole = time.end.min(view.now - 2 * SECOND).saturating_sub(time.start) / SECOND / PERIOD;
    let [first, end] = [stretch.start, stretch.end].map(|at| at.saturating_sub(time.start) / SECOND);
    let periods = (first / PERIOD..end.div_ceil(PERIOD).min(whole)).map(|period| timeline.get(&(period * PERIOD)));
    let due = (view.job.options.traffic.whole_rate() * PERIOD) as f64;
    let shares = Vec::from_iter(periods.clone().map(|it| it.map_or(0.0, |period| 100.0 * period.bytes as f64 / due)));
    let slowest = percentile(periods.flatten().map(|period| period.percentile(0.99) as f64), 1.0);
    [shares.iter().sum::<f64>() / shares.len() as f64, percentile(shares, 0.0), slowest]
}

fn row(view: &View, record: &Record, burst: &Fired, stretch: Range<u64>) -> String {
    let spells = Vec::from_iter(record.spells.lock().iter().filter(|spell| spell.overlaps(&stretch)).cloned());
    let is_harmed = |node| spells.iter().any(|spell| spell.machine == node);
    let fetched = |harmed: bool| {
        let nodes = view.of(Role::Node).filter(|(node, _)| is_harmed(*node) == harmed);
        nodes.map(|(_, node)| node.program.growth("tables_fetched_bytes_total", &stretch)).sum::<f64>() / 1e6
    };
    // A node that has yet to be added has no readings, and so no weight.
    let has_begun = |node: &&Timeline| node.span().is_some_and(|span| span.start <= stretch.start);
    let others = || view.of(Role::Node).filter(|it| !is_harmed(it.0)).map(|it| &it.1.program).filter(has_begun);
    let ever = |name, is: fn(f64) -> bool| others().filter(|it| it.values(name, &stretch).any(is)).count() as f64;
    let lasted = spells.iter().map(|it| if it.time.end == u64::MAX { f64::INFINITY } else { seconds(&it.time) });
    let of = |count: bool, p| latency(burst.samples.iter().filter(|sample| sample.count == count), p);
    let failed = burst.samples.iter().filter(|sample| sample.failed.is_some()).count() as f64;
    let failed_jobs = view.growth(Role::Node, ("failed_jobs_total", ""), &stretch);
    [
        format!("{}: {}", burst.name(), burst.title(view.job)),
        cells([seconds(&stretch), spells.len() as f64, percentile(lasted, 1.0)], 0),
        cells([latency(sent_to_live_nodes(view, record, burst), 0.99), of(false, 0.99), of(true, 1.0), failed], 0),
        cells(ingest(view, record, &stretch), 0),
        cells([fetched(false), fetched(true)], 0),
        cell(fetched(false) / seconds(&stretch), 1),
        cells([ever("sick", |sick| sick > 0.0), ever("weight", |weight| weight < 16.0), failed_jobs], 0),
    ]
    .join(" | ")
}

pub fn table(page: &mut Page, view: &View, record: &Record) {
    let Some(last) = record.bursts.last().filter(|_| !view.job.options.faults.is_empty()) else { return };
    let begins = |burst: &Fired| burst.at - view.job.lead(burst.index) * SECOND;
    let end = record.watched_until.unwrap_or(view.now).max(last.window().end);
    let ends = record.bursts.iter().skip(1).map(begins).chain([end]);
    let rows = record.bursts.iter().zip(ends).map(|(burst, end)| row(view, record, burst, begins(burst)..end));
    let legend = format!(
        "Each row is of the time from a burst or its first fault until the next. A machine is *out* until it is ready again. \
         *Live* is the p99 of the top 20s that were first sent to a node without a fault, in ms. Ingest is by periods of {PERIOD} s. \
         Nodes also *fetch ahead* the tables of new segments, so compare that with a row without faults."
    );
    let head = "burst | s | machines out | longest, s | live | all | slowest count | no answer | ingest, % of its rate | \
                in its worst period | worst p99, ms | fetched ahead, MB: by the others | by those out | the others' MB/s | \
                others that were sick | that lost weight | failed jobs";
    page.table(("What each fault did", &legend), head, rows);
}
