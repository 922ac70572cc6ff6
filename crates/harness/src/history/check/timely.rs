//! Judges how soon requests are refused. Time that the machine may have taken from the nodes or the clients is not counted.

use super::{Blame, Promise, other_attempts};
use crate::history::faults::Kind;
use crate::history::record::{Attempt, Fault, History, SECOND, Time};

/// The longest that a node without a majority may keep a request.
const REFUSAL: Time = 5 * SECOND;
/// Any other node may have made progress, which no client can see, and then has so much longer.
const AFTER_PROGRESS: Time = 3 * SECOND;
/// Requests above this are promised more time.
const SMALL_SPANS: usize = 200;
const SMALL_BYTES: usize = 1 << 20;

/// Small requests, which a node must answer or refuse in time.
pub fn small_attempts(history: &History) -> impl Iterator<Item = &Attempt> {
    let small = history.batches.iter().filter(|batch| {
        batch.drafts.len() <= SMALL_SPANS && batch.drafts.iter().map(|draft| draft.size).sum::<usize>() <= SMALL_BYTES
    });
    // A follower may have asked to wait.
    let reads = history.reads.iter().filter(|read| read.after.is_none());
    let reads = reads.flat_map(|read| &read.pages).map(|page| &page.attempt);
    small.flat_map(|batch| &batch.attempts).chain(reads)
}

/// Whether a fault stops a node, or lets its work go on slowly, which moves its deadlines.
fn hampers(fault: &Fault, node: usize) -> bool {
    match fault.kind {
        Kind::Pause | Kind::PauseMajority => fault.victims.contains(&node),
        Kind::StarveCpu | Kind::SlowDisk | Kind::LagAndWipe | Kind::ThrottleStore => true,
        _ => false,
    }
}

pub fn check(history: &History, blame: &mut impl Blame) {
    // Of faults that were made from outside, the record does not say whom they paused.
    if history.faults.is_empty() {
        return;
    }
    for attempt in small_attempts(history).chain(other_attempts(history)).filter(|it| it.end - it.start > REFUSAL) {
        let Attempt { node, start, end, status, .. } = *attempt;
        let met = || history.faults.iter().filter(|fault| fault.began < end && start < fault.recovered);
        if met().any(|fault| hampers(fault, node)) {
            continue;
        }
        let kept = |end: Time| {
            let lags = history.lags.iter().filter(|lag| lag.start < end && start < lag.end);
            end.saturating_sub(start).saturating_sub(lags.map(|lag| lag.length).sum())
        };
        // Whatever the end of the fault brought it, it should have been refused before.
        let is_late_in = |fault: &Fault| {
            fault.cut_off.contains(&node) && fault.in_force < start && kept(end.min(fault.lifted)) > REFUSAL
        };
        if met().any(is_late_in) || (status == 503 && kept(end) > REFUSAL + AFTER_PROGRESS) {
            blame(
                Promise::Timely,
                start,
                format!("kept for {} µs, without the machine's lags: {attempt:?}", kept(end)),
            );
        }
    }
}
