//! Where the time went, as Markdown.

mod added;
mod costs;
mod faults;
mod kinds;
mod machines;
mod searches;
mod series;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidewrack_harness::commands::fleet::{self, PERIOD};
use tidewrack_harness::figures::{Sample, mb, percentile};

use super::bursts::Fired;
use super::conductor::Record;
use super::members::{Members, View};
use super::options::{Role, SECOND};

/// A run counts only if the cluster took this share of the rate, once ingest has lasted for so many seconds.
const KEPT_RATE: (f64, f64) = (0.95, 30.0);

#[derive(Default)]
struct Page(String);

impl Page {
    fn text(&mut self, text: impl std::fmt::Display) {
        self.0 += &format!("{text}\n\n");
    }

    /// Adds a section, if it has rows. Cells are separated by ` | `.
    fn table(&mut self, (title, legend): (&str, &str), head: &str, rows: impl IntoIterator<Item = String>) {
        let rows = String::from_iter(rows.into_iter().map(|row| format!("| {row} |\n")));
        if !rows.is_empty() {
            self.0 +=
                &format!("## {title}\n\n{legend}\n\n| {head} |\n|{}\n{rows}\n", "---|".repeat(head.split('|').count()));
        }
    }
}

/// A number with so many decimals, or nothing if there is none.
fn cell(number: f64, decimals: usize) -> String {
    if number.is_finite() { format!("{:.decimals$}", number + 0.0) } else { String::new() }
}

fn cells(numbers: impl IntoIterator<Item = f64>, decimals: usize) -> String {
    Vec::from_iter(numbers.into_iter().map(|number| cell(number, decimals))).join(" | ")
}

fn seconds(window: &Range<u64>) -> f64 {
    window.end.saturating_sub(window.start) as f64 / 1e9
}

/// The stretches without searches: just before the timed phases, and the two halves of ingest's.
fn quiet_windows(view: &View, record: &Record) -> Vec<(String, Range<u64>)> {
    let mut windows = Vec::from_iter(record.warm.map(|warm| ("at rest".to_owned(), warm - 5 * SECOND..warm)));
    if let Some(Range { start, end }) = record.ingest {
        let quiet = view.job.options.quiet;
        for (from, until) in [(0, quiet / 2), (quiet / 2, quiet)].into_iter().filter(|(from, until)| from < until) {
            let window = start + from * SECOND..(start + until * SECOND).min(end).min(view.now);
            windows.extend((!window.is_empty()).then(|| (format!("ingest, {from}-{until} s"), window)));
        }
    }
    windows
}

/// Those and the bursts, in order of time. `of` gives a burst's.
fn windows(view: &View, record: &Record, of: impl Fn(&Fired) -> Range<u64>) -> Vec<(String, Range<u64>)> {
    let mut all = quiet_windows(view, record);
    all.extend(record.bursts.iter().map(|burst| (burst.name(), of(burst))));
    all.sort_by_key(|(_, window)| window.start);
    all
}

fn phases(page: &mut Page, view: &View, record: &Record) {
    let rows = record.phases.iter().map(|phase| {
        let after = |p| percentile(phase.finished.iter().map(|it| seconds(&(phase.time.start..it.0))), p);
        let last = view.job.names(phase.finished.last().map(|it| it.1));
        format!("{} | {} | {last}", phase.name, cells([seconds(&phase.time), after(0.5), after(0.9), after(1.0)], 1))
    });
    let legend = "In seconds. Where machines did a phase side by side, it says when they had finished.";
    page.table(("The phases", legend), "phase | took | half | 90% | all | the last", rows);
}

/// The causes for which one of the nodes' counters grew most in a window.
fn commonest_causes(view: &View, name: &str, window: &Range<u64>) -> String {
    let mut growths = std::collections::BTreeMap::<&str, f64>::new();
    for (_, node) in view.of(Role::Node) {
        for series in node.program.names().filter(|series| series.starts_with(name)) {
            *growths.entry(series.split('"').nth(1).unwrap_or(series)).or_default() +=
                node.program.growth(series, window);
        }
    }
    let mut growths = Vec::from_iter(growths.into_iter().filter(|(_, growth)| *growth >= 0.5));
    growths.sort_by(|a, b| b.1.total_cmp(&a.1));
    Vec::from_iter(growths.iter().take(4).map(|(cause, growth)| format!("{cause} {growth:.0}"))).join(", ")
}

/// Adds the table of ingest, and says whether it kept its rate.
fn ingest(page: &mut Page, view: &View, record: &Record, problems: &mut Vec<String>) {
    let Some(time) = record.ingest.as_ref().map(|time| time.start..time.end.min(view.now)) else { return };
    let (timeline, whole) = fleet::timeline(view.of(Role::Load).map(|(_, member)| &member.report));
    let backlog = record.backlog.lock();
    let rows = timeline.iter().map(|(second, period)| {
        let window = time.start + second * SECOND..time.start + (second + PERIOD) * SECOND;
        let sending = window.start..window.end.min(time.end);
        let is_within = |at: &Range<u64>| at.start < window.end && window.start < at.end;
        let bursts =
            record.bursts.iter().filter(|burst| is_within(&burst.window())).map(|it| (it.index + 1).to_string());
        let [p50, p99] = [0.5, 0.99].map(|p| period.percentile(p));
        let weights =
            view.of(Role::Node).filter_map(|(_, node)| node.program.values("weight", &sending).reduce(f64::min));
        let status = backlog.get(second).map_or([f64::NAN; 3], |it| [mb(it[0]), it[1] as f64, it[2] as f64]);
        format!(
            "{second} | {} | {p50} | {p99} | {} | {} | {} | {} | {} | {} | {}",
            if sending == window { cell(mb(period.bytes) / seconds(&window), 0) } else { String::new() },
            period.refusals,
            cell(view.bytes_read(&sending) / 1e9 / seconds(&sending), 2),
            cell(weights.reduce(|sum, weight| sum + weight).unwrap_or(f64::NAN), 0),
            cells(status, 0),
            Vec::from_iter(bursts).join(", "),
            commonest_causes(view, "slow_writes_total", &sending),
            commonest_causes(view, "refused_writes_total", &sending),
        )
    });
    let taken = view.of(Role::Load).map(|(_, member)| member.report.acknowledged.bytes).sum();
    let lost_to_ramp = (view.job.options.ramp as f64).min(seconds(&time)) / 2.0;
    let (rate, asked) = (mb(taken) / (seconds(&time) - lost_to_ramp), mb(view.job.options.traffic.whole_rate()));
    let lag = view.of(Role::Load).map(|(_, member)| member.report.lag_seconds).fold(0.0, f64::max);
    let [p50, p99, most] = [0.5, 0.99, 1.0].map(|p| whole.percentile(p));
    let legend = format!(
        "It took **{rate:.0} MB/s** of {asked:.0} for {:.0} s. Acknowledgments took {p50} ms at the median, {p99} at the p99 and \
         {most} at most, from when their requests were due. A generator lagged by {lag:.1} s at most.",
        seconds(&time)
    );
    let head = "from second | MB/s | p50 ms | p99 ms | refusals | the stores gave, GB/s | sum of least weights | unsealed MB | \
                merges due | segments | bursts | over 150 ms at a node, by cause | refused behind the door";
    page.table(("Ingest", &legend), head, rows);
    if seconds(&time) >= KEPT_RATE.1 && rate < KEPT_RATE.0 * asked {
        problems.push(format!("Ingest took only {rate:.0} MB/s of {asked:.0}."));
    }
}

/// Names the first few samples that are wrong or have failed.
fn blame<'a>(what: &str, samples: impl Iterator<Item = &'a Sample> + Clone, problems: &mut Vec<String>) {
    let (wrong, failed) =
        (samples.clone().filter_map(|it| it.wrong.as_ref()), samples.filter_map(|it| it.failed.as_ref()));
    for (state, most, cases) in [("were WRONG", 1500, Vec::from_iter(wrong)), ("got no answer", 300, failed.collect())]
    {
        let short = |case: &&String| format!("`{}`", case[..case.floor_char_boundary(most)].replace(['`', '\n'], " "));
        let examples = Vec::from_iter(cases.iter().take(3).map(short)).join(", ");
        problems.extend((!cases.is_empty()).then(|| format!("{} {what} {state}, such as {examples}.", cases.len())));
    }
}

/// Says how much has been checked.
fn checks(view: &View, record: &Record, problems: &mut Vec<String>) -> Vec<String> {
    let samples = record.bursts.iter().flat_map(|burst| &burst.samples);
    blame("searches", samples.clone(), problems);
    let answered = samples.clone().filter(|sample| sample.failed.is_none()).count();
    let whole = record.bursts.iter().flat_map(|burst| &burst.are_whole).filter(|&&is_whole| is_whole).count();
    let judged = samples.filter(|sample| sample.matches.is_some()).count();
    let mut lines = Vec::from_iter((answered > 0).then(|| {
        if judged == 0 {
            return format!("The {answered} answers have not been checked yet. That is done when the run ends.");
        }
        format!(
            "Of {answered} answers, **{whole} were checked whole**, {} in part and {} not at all. Spans that were in flight left \
             a total open by {} at most.",
            judged - whole,
            answered - judged,
            record.widest_bounds
        )
    }));
    if record.ingest.as_ref().is_none_or(|time| time.end == u64::MAX) {
        return lines;
    }
    let accounts = || record.loads.iter().filter_map(|&at| view.all[at].account.as_ref());
    let (needles, totals) =
        (accounts().flat_map(|it| &it.needles).map(|it| &it.1), accounts().flat_map(|it| &it.totals));
    blame("counts of a request's spans", needles.clone(), problems);
    blame("counts of a lane's spans", totals.clone(), problems);
    let right = Vec::from_iter(totals.filter(|total| total.failed.is_none() && total.wrong.is_none()));
    let (lanes, spans) =
        (view.job.options.traffic.lanes(record.loads.len()).len(), right.iter().flat_map(|it| it.matches));
    lines.push(format!(
        "At the end **{} of {lanes} lanes** were counted and held their acknowledged spans, which are {} after replacements and \
         deletions. {} requests were never acknowledged. Beside the bursts, {} single requests were counted too.",
        right.len(),
        spans.sum::<u64>(),
        accounts().map(|account| account.unacknowledged).sum::<usize>(),
        needles.count(),
    ));
    let troubled = record.loads.iter().filter_map(|&at| Some((at, view.all[at].account.as_ref()?.problems.join("; "))));
    let troubled = Vec::from_iter(troubled.filter(|(_, why)| !why.is_empty()));
    let names = view.job.names(troubled.iter().map(|it| it.0));
    problems.extend(troubled.first().map(|(_, why)| format!("Sending failed on {names}. On the first, {why}.")));
    problems.extend((right.len() < lanes).then(|| format!("{} lanes are not accounted for.", lanes - right.len())));
    lines
}

/// What the checks have found. It needs no readings, so it can be logged before the page is made.
pub fn verdict(view: &View, record: &Record) -> Vec<String> {
    let mut problems = Vec::new();
    [checks(view, record, &mut problems), problems].concat()
}

/// The whole page, and what keeps the run from counting.
pub fn render(view: &View, record: &Record) -> (String, Vec<String>) {
    let (mut body, mut problems, mut remarks) = (Page::default(), record.problems.clone(), Vec::new());
    searches::times(&mut body, view, record);
    faults::table(&mut body, view, record);
    machines::time_spent(&mut body, view, record);
    searches::slowest(&mut body, view, record);
    added::table(&mut body, view, record);
    kinds::costs(&mut body, view, record);
    kinds::nodes_called(&mut body, record);
    costs::totals(&mut body, view, record);
    ingest(&mut body, view, record, &mut problems);
    machines::stores(&mut body, view, record, &mut remarks);
    phases(&mut body, view, record);
    series::counters(&mut body, view, record);
    series::gauges(&mut body, view, record);
    remarks.extend(checks(view, record, &mut problems));
    remarks.extend(machines::memory(view, &mut problems));
    remarks.push(machines::sockets(view));
    for (place, member) in view.job.places.iter().zip(view.all.iter()) {
        // A machine that was never there, or is cut off, tells nothing of the build. A node that dies does.
        let list = if member.gone.is_some() && place.role == Role::Node { &mut problems } else { &mut remarks };
        list.extend(
            member.absence(view.now).map(|why| format!("{} was lost: {}.", place.name, why.replace('\n', " "))),
        );
    }

    let (mut page, count) = (Page::default(), |role| view.job.all(role).count());
    page.text(format_args!(
        "# The main job\n\n{} nodes, {} stores and {} load machines, with {} teams. The history is {}.",
        count(Role::Node),
        count(Role::Store),
        count(Role::Load),
        view.job.options.traffic.teams,
        record.history.as_deref().unwrap_or("empty"),
    ));
    let marked = problems.iter().take(20).map(|problem| format!("**Problem:** {problem}"));
    let lines = marked.chain(remarks).chain(record.remarks.iter().cloned());
    page.text(Vec::from_iter(lines.map(|line| format!("- {line}"))).join("\n"));
    (page.0 + &body.0, problems)
}

/// Writes a line of the log every ten seconds.
pub async fn show_progress(members: Arc<Members>) {
    loop {
        tokio::time::sleep(Duration::from_secs(PERIOD)).await;
        let view = members.view();
        let window = view.now - (PERIOD + 1) * SECOND..view.now - SECOND;
        let (timeline, _) = fleet::timeline(view.of(Role::Load).map(|(_, member)| &member.report));
        // The last period is still being filled.
        let ingest = timeline.iter().nth_back(1).map_or(String::new(), |(second, period)| {
            let (rate, p99) = (mb(period.bytes) / PERIOD as f64, period.percentile(0.99));
            format!("; ingest from {second} s: {rate:.0} MB/s, p99 {p99} ms")
        });
        let read = view.bytes_read(&window) / 1e6 / seconds(&window);
        members.say(format_args!("  stores give {read:.0} MB/s{ingest}; {}", machines::at_a_glance(&view, &window)));
    }
}
