//! How long the searches took, and why the slowest did.

use std::collections::BTreeMap;

use tidewrack_harness::commands::fleet::BURST_WINDOW;
use tidewrack_harness::figures::{Sample, latency};
use tidewrack_harness::slowest::{self, COLUMNS, SLOWEST};

use super::{Page, cells};
use crate::job::bursts::Fired;
use crate::job::conductor::Record;
use crate::job::members::View;
use crate::job::options::SECOND;

/// The top 20s of a burst that were first sent to a node which was there, and had no fault, while that was sent.
pub fn sent_to_live_nodes<'a>(view: &View, record: &Record, burst: &'a Fired) -> Vec<&'a Sample> {
    let (sending, spells) = (burst.at..burst.at + BURST_WINDOW.as_secs() * SECOND, record.spells.lock());
    let is_live = |node: usize| {
        view.all[node].machine.covers(&sending) && !spells.iter().any(|it| it.machine == node && it.overlaps(&sending))
    };
    let asked = burst.samples.iter().zip(&burst.first_nodes);
    asked.filter(|(sample, node)| !sample.count && is_live(**node)).map(|it| it.0).collect()
}

fn row(view: &View, record: &Record, name: &str, bursts: &[&Fired]) -> String {
    let all = || bursts.iter().flat_map(|burst| &burst.samples);
    let of = |count: bool, p| latency(all().filter(|sample| sample.count == count), p);
    let live = bursts.iter().flat_map(|burst| sent_to_live_nodes(view, record, burst));
    let number = |has: fn(&Sample) -> bool| all().filter(|sample| has(sample)).count() as f64;
    let whole = bursts.iter().flat_map(|burst| &burst.are_whole).filter(|&&is_whole| is_whole).count() as f64;
    let wrong = if number(|it| it.matches.is_some()) > 0.0 { number(|it| it.wrong.is_some()) } else { f64::NAN };
    let refusals = all().map(|sample| f64::from(sample.refusals)).sum();
    let times = [of(false, 0.5), of(false, 0.99), latency(live, 0.99), of(true, 0.5), of(true, 1.0)];
    let ended = [0.5, 0.9, 1.0].map(|share| bursts.iter().map(|burst| burst.ended(share)).fold(0.0, f64::max));
    let counted = [number(|it| it.failed.is_some()), wrong, whole, refusals];
    format!("{name} | {} | {} | {}", cells(times, 0), cells(counted, 0), cells(ended, 1))
}

/// The bursts, by their titles.
pub fn alike<'a>(view: &View, record: &'a Record) -> BTreeMap<String, Vec<&'a Fired>> {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    record.bursts.iter().for_each(|burst| alike.entry(burst.title(view.job)).or_default().push(burst));
    alike
}

pub fn times(page: &mut Page, view: &View, record: &Record) {
    let mut rows = Vec::new();
    for burst in &record.bursts {
        rows.push(row(view, record, &format!("{}: {}", burst.name(), burst.title(view.job)), &[burst]));
    }
    for (title, bursts) in alike(view, record).iter().filter(|(_, bursts)| bursts.len() > 1) {
        rows.push(row(view, record, &format!("**{} bursts of {title}**", bursts.len()), bursts));
    }
    let late = record.bursts.iter().flat_map(|burst| &burst.samples).map(|it| it.late_ms).fold(0.0, f64::max);
    let legend = format!(
        "Milliseconds from a search's scheduled send, which was kept to within {late:.0} ms. A failure counts as 30 s. *Live* is \
         the p99 of those that were first sent to a running node. A burst is sent over 3 s. With a store of 30-100 ms, the limit \
         of the p99 is 270-280 ms, which is three rounds of reads with two copies of each."
    );
    let head = "searches | top 20: median | p99 | live | counts: median | slowest | no answer | wrong | checked whole | refusals | \
                half had ended, s | 90% | all";
    page.table(("How long it took", &legend), head, rows);
}

/// The three commonest of some things, each with its number.
fn commonest<T: Ord + std::fmt::Display>(things: impl Iterator<Item = T>) -> String {
    let mut counts = BTreeMap::<T, usize>::new();
    things.for_each(|thing| *counts.entry(thing).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|it| std::cmp::Reverse(it.1));
    Vec::from_iter(counts.iter().take(3).map(|(thing, count)| format!("{thing} ×{count}"))).join(", ")
}

/// The message in the body of a refusal, without its numbers.
fn cause(refusal: &str) -> String {
    let message = refusal.split("\"message\":\"").nth(1).and_then(|rest| rest.split('"').next()).unwrap_or("");
    message.chars().filter(|it| !it.is_ascii_digit() && *it != '|').take(90).collect()
}

pub fn slowest(page: &mut Page, view: &View, record: &Record) {
    let row = |(burst, counts): (&Fired, bool)| {
        let slowest = slowest::among(burst.samples.iter(), counts);
        let mean = |of: fn(&Sample) -> f64| slowest.iter().map(|it| of(it.1)).sum::<f64>() / slowest.len() as f64;
        Some(format!(
            "{}, {} | {} | {} | {} | {} | {} | {}",
            burst.name(),
            if counts { "counts" } else { "top 20s" },
            cells(slowest::means(&slowest)?, 0),
            cells([mean(|it| it.attempts.into()), mean(|it| it.stats.read_rounds as f64)], 1),
            commonest(slowest.iter().map(|it| &it.1.label)),
            commonest(slowest.iter().map(|it| it.1.team)),
            commonest(slowest.iter().map(|it| &view.job.places[burst.first_nodes[it.0]].name)),
            commonest(slowest.iter().filter_map(|it| it.1.first_refusal.as_deref()).map(cause)),
        ))
    };
    let legend = format!(
        "The slowest {SLOWEST}% of the answered searches, as means in ms. *Client* is the time before the answering node began, \
         such as earlier tries. With it, the stages from *door* to *other* add up to *all*, and so do the waits from *store* to *cpu*."
    );
    let head = format!(
        "searches | {} | tries | rounds | kinds | teams | first sent to | first refused with",
        COLUMNS.join(" | ")
    );
    let rows = [false, true].into_iter().flat_map(|counts| record.bursts.iter().map(move |burst| (burst, counts)));
    page.table(("Why the last ones were last", &legend), &head, rows.filter_map(row));
}
