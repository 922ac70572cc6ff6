//! Judges a retention. Its cutoff may lag behind the clock, but is never ahead of it, and never goes back.

use super::evidence::Evidence;
use super::{Blame, Promise};
use crate::history::record::{History, NEVER, Time};

/// How far the record shows that the cutoff had come, and when.
pub struct Cutoffs {
    team: Option<usize>,
    /// By each of these times, spans that start before that cutoff had expired. Both rise.
    steps: Vec<(Time, u64)>,
}

impl Cutoffs {
    pub fn new(history: &History, reads: &[Evidence]) -> Cutoffs {
        let mut shown = Vec::from_iter(history.retention.map(|retention| (0, retention.least)));
        shown.extend(reads.iter().flat_map(|read| &read.reaches).map(|reach| (reach.end, reach.least)));
        shown.sort_unstable();
        let mut steps: Vec<(Time, u64)> = Vec::new();
        for (time, cutoff) in shown {
            if steps.last().is_none_or(|&(_, last)| last < cutoff) {
                steps.push((time, cutoff));
            }
        }
        Cutoffs { team: history.retention.map(|retention| retention.team), steps }
    }

    fn steps(&self, team: usize) -> &[(Time, u64)] {
        if self.team == Some(team) { &self.steps } else { &[] }
    }

    /// The least cutoff that a request sent at this time can meet.
    pub fn least(&self, team: usize, sent: Time) -> u64 {
        let steps = self.steps(team);
        steps[..steps.partition_point(|&(time, _)| time < sent)].last().map_or(0, |&(_, cutoff)| cutoff)
    }

    /// When spans with this start had certainly expired.
    pub fn passed(&self, team: usize, start: u64) -> Time {
        let steps = self.steps(team);
        steps.get(steps.partition_point(|&(_, cutoff)| cutoff <= start)).map_or(NEVER, |&(time, _)| time)
    }
}

pub fn check(history: &History, cutoffs: &Cutoffs, reads: &[Evidence], blame: &mut impl Blame) {
    for read in reads {
        for reach in &read.reaches {
            let least = reach.least.max(cutoffs.least(read.team, reach.start));
            if let Some(oldest) = reach.oldest.filter(|&oldest| oldest < least) {
                let detail = format!("read {} shows a span of {oldest}, but all before {least} had expired", read.read);
                blame(Promise::Expired, reach.start, detail);
            }
        }
    }
    for (number, batch) in history.batches.iter().enumerate() {
        let before =
            |cutoff| batch.drafts.iter().filter(|draft| cutoff > 0 && draft.id.key().0 < cutoff).count() as u64;
        for attempt in batch.attempts.iter().filter(|attempt| attempt.succeeded()) {
            let least = before(cutoffs.least(batch.team, attempt.start));
            let most = before(history.highest_cutoff(batch.team, attempt.end));
            if !(least..=most).contains(&attempt.rejected) {
                let detail = format!("batch {number} has {least} to {most} expired spans: {attempt:?}");
                blame(Promise::Expired, attempt.start, detail);
            }
        }
    }
}
