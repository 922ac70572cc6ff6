//! Holds a history against the promises. It uses nothing but the record, and times nothing but refusals.
//!
//! Each batch is saved at one instant after it was first sent, and each snapshot is taken at one instant during its
//! request. A read proves that some batches were saved before its snapshot and others were not. The promises hold if
//! all of that fits one order of instants.

mod annotations;
mod evidence;
mod expiry;
mod inquiries;
mod jobs;
#[cfg(test)]
mod tests;
mod timely;

use std::collections::HashMap;

use rayon::prelude::*;

use evidence::{Evidence, Index, Trace};
use expiry::Cutoffs;
use inquiries::Finding;
pub use timely::small_attempts;

use super::record::{Attempt, History, NEVER, Time, acknowledged, first_sent};

/// What is checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An acknowledged span is never lost.
    Durable,
    /// A snapshot holds all that was acknowledged before it was asked for.
    Fresh,
    /// A snapshot holds all that an earlier one held.
    Monotonic,
    /// With a span, a snapshot holds all that was saved before that span was sent.
    Causal,
    /// Of any two snapshots, one holds the other.
    OneOrder,
    /// A request is saved whole or not at all, and a cursor or `at` keeps its snapshot.
    Whole,
    /// No span comes twice, and a follower gets one again only if it was sent again.
    Once,
    /// Of copies that end together, the one saved last stands.
    LastCopy,
    /// Replies hold only matching spans as they were sent, in order, with the right counts.
    Exact,
    /// Conditions on the trace, sums and counts by a field equal a scan of one snapshot.
    Scan,
    /// No team sees another's spans.
    OwnTeam,
    /// A deleted trace stays hidden.
    Deleted,
    /// A span that has expired stays hidden, with all older ones, and an ingest reply counts those that it dropped.
    Expired,
    /// Annotations are saved whole and in order, belong to the spans' snapshots, and go with their trace.
    Annotated,
    /// A job is known to every node until it is deleted, and to no other team. It ends, and does not fail.
    Job,
    /// A key works until it is revoked or expires, and never after. One across teams saves nothing.
    Revoked,
    /// A node without a majority answers nothing.
    Majority,
    /// A valid request succeeds or gets a retry hint. Cursors don't expire early.
    Status,
    /// A small request that can't be served is refused in time.
    Timely,
    /// No node dies by itself, and the cluster recovers without an operator.
    Recovers,
}

/// A broken promise.
#[derive(Debug, Clone)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// When the request that shows it was sent.
    pub time: Time,
    /// How, with numbers that lead into the record.
    pub detail: String,
}

/// What a history comes to.
pub struct Verdict {
    /// All violations, earliest first.
    pub violations: Vec<Violation>,
    /// How many inquiries had too many possible snapshots to be judged.
    pub unjudged: usize,
}

/// Judges a history.
pub fn check(history: &History) -> Verdict {
    let index = Index::new(history);
    let mut reads: Vec<_> = (0..history.reads.len()).into_par_iter().filter_map(|read| index.evidence(read)).collect();
    let mut found = Vec::from_iter(reads.iter_mut().flat_map(|read| std::mem::take(&mut read.violations)));
    let mut blame = |promise, time, detail| found.push(Violation { promise, time, detail });
    let bounds = Bounds::new(&index, &reads);
    reads.iter().for_each(|read| check_snapshot(&index, &bounds, read, &mut blame));
    check_order(&bounds, &reads, &mut blame);
    check_deletions(&index, &reads, &mut blame);
    let cutoffs = Cutoffs::new(history, &reads);
    expiry::check(history, &cutoffs, &reads, &mut blame);
    for running in [None, Some(true), Some(false)] {
        (0..history.teams).for_each(|team| check_counts(&index, &bounds, &cutoffs, (team, running), &mut blame));
    }
    let unjudged = check_inquiries(&index, &bounds, &cutoffs, &mut blame);
    annotations::check(&index, &bounds, &reads, &mut blame);
    jobs::check(history, &mut blame);
    check_keys(history, &mut blame);
    check_replies(history, &mut blame);
    timely::check(history, &mut blame);
    history.breakdowns.iter().for_each(|what| blame(Promise::Recovers, NEVER, what.clone()));
    found.sort_by_key(|violation| violation.time);
    Verdict { violations: found, unjudged }
}

trait Blame: FnMut(Promise, Time, String) {}
impl<F: FnMut(Promise, Time, String)> Blame for F {}

/// For each batch, what all acknowledgments and reads together say about when it was saved.
struct Bounds {
    /// It was saved before this.
    saved_by: Vec<Time>,
    /// It was not saved before this.
    unsaved_until: Vec<Time>,
    /// The start of the last read that saw it.
    last_seen: Vec<Time>,
}

impl Bounds {
    fn new(index: &Index, reads: &[Evidence]) -> Bounds {
        let mut bounds = Bounds {
            saved_by: index.batches.iter().map(|times| times.acknowledged).collect(),
            unsaved_until: index.batches.iter().map(|times| times.sent).collect(),
            last_seen: vec![0; index.batches.len()],
        };
        for read in reads {
            for &batch in read.seen.keys() {
                bounds.saved_by[batch] = bounds.saved_by[batch].min(read.end);
                bounds.last_seen[batch] = bounds.last_seen[batch].max(read.start);
            }
            for &batch in read.missing.keys() {
                bounds.unsaved_until[batch] = bounds.unsaved_until[batch].max(read.start);
            }
        }
        bounds
    }
}

fn check_snapshot(index: &Index, bounds: &Bounds, read: &Evidence, blame: &mut impl Blame) {
    let mut blame = |promise, detail: String| blame(promise, read.start, format!("read {}: {detail}", read.read));
    let latest = read.seen.keys().map(|&batch| (index.batches[batch].sent, batch)).max();
    if let Some((_, batch)) = latest.filter(|&(sent, _)| sent > read.end) {
        let promise = if index.history.batches[batch].forbidden { Promise::Revoked } else { Promise::Whole };
        return blame(promise, format!("has batch {batch}, which was not sent with a good key before the snapshot"));
    }
    for (&batch, copy) in &read.missing {
        let (acknowledged, saved_by) = (index.batches[batch].acknowledged, bounds.saved_by[batch]);
        if let Some(seen) = read.seen.get(&batch) {
            blame(Promise::Whole, format!("has {seen:?} but lacks {copy:?} of the same request"));
        } else if acknowledged < read.start {
            let promise = if bounds.last_seen[batch] < read.start { Promise::Durable } else { Promise::Fresh };
            blame(promise, format!("lacks {copy:?}, acknowledged {} µs before", read.start - acknowledged));
        } else if saved_by < read.start {
            blame(Promise::Monotonic, format!("lacks {copy:?}, which a read saw {} µs before", read.start - saved_by));
        } else if let Some((_, later)) = latest.filter(|&(sent, _)| sent > saved_by) {
            blame(Promise::Causal, format!("has batch {later} but lacks {copy:?}, saved before that was sent"));
        }
    }
}

/// Two reads must not disagree about which of two concurrent batches came first.
fn check_order(bounds: &Bounds, reads: &[Evidence], blame: &mut impl Blame) {
    let mut before = HashMap::new();
    for read in reads {
        let concurrent = |batch: &&usize| (read.start..NEVER).contains(&bounds.saved_by[**batch]);
        for &first in read.seen.keys().filter(concurrent) {
            for &second in read.missing.keys().filter(concurrent).filter(|&&second| second != first) {
                before.insert((read.team, first, second), read.read);
                if let Some(other) = before.get(&(read.team, second, first)) {
                    let detail =
                        format!("read {} has batch {first} without {second}, and read {other} the reverse", read.read);
                    blame(Promise::OneOrder, read.start, detail);
                }
            }
        }
    }
}

fn check_deletions(index: &Index, reads: &[Evidence], blame: &mut impl Blame) {
    let mut gone_by: HashMap<Trace, Time> =
        index.deletions.iter().map(|(&trace, times)| (trace, times.acknowledged)).collect();
    for &(trace, end) in reads.iter().flat_map(|read| &read.hidden) {
        gone_by.entry(trace).and_modify(|time| *time = end.min(*time));
    }
    for read in reads {
        for &(trace, start) in read.shown.iter().filter(|(trace, start)| gone_by[trace] < *start) {
            blame(
                Promise::Deleted,
                start,
                format!("read {} shows {trace:?}, gone {} µs before", read.read, start - gone_by[&trace]),
            );
        }
    }
}

/// Returns how many could not be judged.
fn check_inquiries(index: &Index, bounds: &Bounds, cutoffs: &Cutoffs, blame: &mut impl Blame) -> usize {
    let answered = index.history.inquiries.par_iter().enumerate().filter(|(_, it)| it.page.attempt.succeeded());
    let findings: Vec<_> =
        answered.map(|(number, it)| (number, it, inquiries::judge(index, bounds, cutoffs, it))).collect();
    for (number, inquiry, finding) in &findings {
        if let Finding::Wrong(detail) = finding {
            blame(Promise::Scan, inquiry.page.attempt.start, format!("inquiry {number}: {detail}"));
        }
    }
    findings.iter().filter(|(.., finding)| matches!(finding, Finding::Open)).count()
}

/// A count lies between the spans that must have been there and those that can have been. A span that finishes leaves those that are running.
fn check_counts(
    index: &Index,
    bounds: &Bounds,
    cutoffs: &Cutoffs,
    (team, running): (usize, Option<bool>),
    blame: &mut impl Blame,
) {
    let [mut surely_saved, mut maybe_saved, mut maybe_gone, mut surely_gone] = [const { Vec::new() }; 4];
    for entry in index.spans[team].values().flat_map(|chapter| &chapter.entries) {
        let first = |least_stage: u8| {
            let copies = || entry.copies.iter().filter(|&&copy| index.history.draft(copy).stage >= least_stage);
            [&bounds.saved_by, &bounds.unsaved_until]
                .map(|times| copies().map(|copy| times[copy.0]).min().unwrap_or(NEVER))
        };
        let [surely, maybe] = first((running == Some(false)).into());
        let [surely_left, maybe_left] = if running == Some(true) { first(1) } else { [NEVER; 2] };
        surely_saved.push(surely);
        maybe_saved.push(maybe);
        let deletion = index.deletions.get(&(team, entry.id.chapter, entry.id.trace));
        let (sent, acknowledged) = deletion.map_or((NEVER, NEVER), |deletion| (deletion.sent, deletion.acknowledged));
        maybe_gone.push(surely.max(sent.min(maybe_left).min(index.history.earliest_expiry(team, entry.key.0))));
        surely_gone.push(maybe.max(acknowledged.min(surely_left).min(cutoffs.passed(team, entry.key.0))));
    }
    for times in [&mut surely_saved, &mut maybe_saved, &mut maybe_gone, &mut surely_gone] {
        times.sort_unstable();
    }
    let before = |times: &[Time], limit: Time| times.partition_point(|&time| time < limit) as u64;
    let counts = index.history.counts.iter().filter(|count| (count.team, count.running) == (team, running));
    for count in counts.filter(|count| count.attempt.succeeded()) {
        let Attempt { start, end, node, .. } = count.attempt;
        let least = before(&surely_saved, start).saturating_sub(before(&maybe_gone, end + 1));
        let most = before(&maybe_saved, end + 1) - before(&surely_gone, start);
        if !count.total.is_some_and(|total| (least..=most).contains(&total)) {
            let promise = if count.total > Some(most) { Promise::Once } else { Promise::Fresh };
            blame(
                promise,
                start,
                format!(
                    "node {node} counts {:?} spans of team {team} (running: {running:?}), not {least} to {most}",
                    count.total
                ),
            );
        }
    }
}

fn check_keys(history: &History, blame: &mut impl Blame) {
    let forbidden = history.batches.iter().filter(|batch| batch.forbidden).flat_map(|batch| &batch.attempts);
    for attempt in forbidden.filter(|attempt| attempt.succeeded()) {
        blame(Promise::Revoked, attempt.start, format!("a key that may not write has written: {attempt:?}"));
    }
    for (number, key) in history.keys.iter().enumerate() {
        let (sent, revoked) = (first_sent(&key.revocations), acknowledged(&key.revocations));
        for used in &key.uses {
            if (used.succeeded() && used.start > revoked) || (used.status == 401 && used.end < sent) {
                blame(Promise::Revoked, used.start, format!("key {number}, revoked at {sent}-{revoked}: {used:?}"));
            }
        }
    }
}

/// Every request about spans that was made with a good key.
pub fn attempts(history: &History) -> impl Iterator<Item = &Attempt> {
    let writes = history.batches.iter().filter(|batch| !batch.forbidden).flat_map(|batch| &batch.attempts);
    let reads = history.reads.iter().flat_map(|read| &read.pages).map(|page| &page.attempt);
    let looks = history.jobs.iter().flat_map(|job| &job.looks).map(|(attempt, _)| attempt);
    writes.chain(reads).chain(looks).chain(other_attempts(history))
}

/// Those that are neither in a batch nor in a read, nor wait for a job.
fn other_attempts(history: &History) -> impl Iterator<Item = &Attempt> {
    let jobs = history.jobs.iter().flat_map(|job| job.starts.iter().chain(&job.deletions));
    let deletions = history.deletions.iter().flat_map(|deletion| &deletion.attempts).chain(jobs);
    let inquiries = history.inquiries.iter().map(|inquiry| &inquiry.page.attempt);
    let annotations = history.annotated.iter().flat_map(|of| {
        let (requests, listings) = (of.requests.iter().map(|it| &it.attempt), of.listings.iter().map(|it| &it.attempt));
        requests.chain(listings).chain(of.searches.iter().map(|it| &it.matching.attempt))
    });
    annotations.chain(inquiries).chain(deletions).chain(history.counts.iter().map(|count| &count.attempt))
}

fn check_replies(history: &History, blame: &mut impl Blame) {
    for attempt in attempts(history) {
        if !attempt.succeeded() && !attempt.is_passing_failure() {
            blame(Promise::Status, attempt.start, format!("{attempt:?}"));
        }
        let faults = &history.faults[..history.faults.partition_point(|fault| fault.in_force < attempt.start)];
        let Some(fault) = faults.last() else { continue };
        if attempt.succeeded() && attempt.end < fault.lifted && fault.cut_off.contains(&attempt.node) {
            blame(Promise::Majority, attempt.start, format!("{attempt:?} during {:?}", fault.kind));
        }
    }
}
