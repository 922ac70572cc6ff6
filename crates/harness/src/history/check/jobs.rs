//! Judges when a job is known. Its results are judged as reads and inquiries.

use super::{Blame, Promise};
use crate::history::record::{Attempt, History, acknowledged, first_sent};

pub fn check(history: &History, blame: &mut impl Blame) {
    for (number, job) in history.jobs.iter().enumerate() {
        let (sent, deleted) = (first_sent(&job.deletions), acknowledged(&job.deletions));
        // A start that was not answered can take effect after the deletion.
        let may_return = !job.starts.iter().all(Attempt::succeeded);
        for (look, is_known) in job.looks.iter().filter(|(look, _)| look.succeeded()) {
            if if *is_known { look.start > deleted && !may_return } else { look.end < sent } {
                let detail = format!("job {number}, deleted at {sent}-{deleted}, is known: {is_known}, {look:?}");
                blame(Promise::Job, look.start, detail);
            }
        }
        job.flaws.iter().for_each(|flaw| blame(Promise::Job, first_sent(&job.starts), format!("job {number} {flaw}")));
    }
}
