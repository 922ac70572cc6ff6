//! Second copies of spans, which replace the first.
//!
//! A copy ends later than its original, so it stands, and a stream sends it at that later time. One of its values
//! differs, so a search that still sees the original gives a wrong answer.

use super::{Kind, Writer};
use crate::otlp::{Record, Value};
use crate::rng::Rng;

/// The share of copies that come when their original has long been sealed.
const LATE: f64 = 0.2;
/// How much later, in a stream's nanoseconds. An agent that sends 50 KB a second runs through those 14 times faster
/// than the clock, which makes these half a minute and four minutes.
const LATE_BY: (f64, f64) = (420e9, 3400e9);

/// A copy that a trace has yet to yield.
pub(super) struct Revision {
    /// The number of its span in the trace.
    pub step: usize,
    pub end: u64,
    rng: Rng,
    record: Option<Record>,
}

impl Revision {
    /// The copies of a share of the spans that end at these times, latest first.
    pub fn plan(ends: &[u64], share: f64, mut rng: Rng) -> Vec<Revision> {
        let mut revise = |(step, end): (usize, &u64)| {
            rng.chance(share).then(|| {
                let late = LATE_BY.0 + rng.unit() * (LATE_BY.1 - LATE_BY.0);
                let delay = if rng.chance(LATE) { late } else { rng.log_normal(30e9, 1.0) };
                Revision { step, end: end + 1 + delay as u64, rng: Rng::new(&[rng.bits()]), record: None }
            })
        };
        let mut revisions: Vec<Revision> = ends.iter().enumerate().filter_map(&mut revise).collect();
        revisions.sort_by_key(|revision| std::cmp::Reverse(revision.end));
        revisions
    }

    /// Writes the copy, with new prose in place of the original's last text.
    pub fn write(&mut self, original: &Record, program: u64) {
        let mut record = original.clone();
        record.span.end_time_unix_nano = self.end;
        let mut values = record.span.attributes.iter_mut().filter_map(|entry| entry.value.as_mut()?.value.as_mut());
        if let Some(value) = values.rfind(|value| matches!(value, Value::StringValue(_))) {
            let len = self.rng.log_normal(2000.0, 1.0) as usize + 16;
            *value = Value::StringValue(Writer::text(&mut self.rng, program, Kind::Prose, len));
        }
        self.record = Some(record);
    }

    /// The copy, if it has been written.
    pub fn into_record(self) -> Option<Record> {
        self.record
    }
}
