//! Lets the segments of a merge that has failed rest.
//!
//! A job claims all its inputs, so one that fails again and again would keep deletions and expiry away from the sound ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::Instant;

use crate::ledger::{Inputs, View};

/// The rest after a first failure, which doubles up to the longest.
const REST: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(120));

#[derive(Clone, Copy)]
struct Rest {
    failures: u32,
    until: Instant,
}

/// What a leader has seen of one team's merges of segments.
#[derive(Default)]
pub struct Failures {
    begun: BTreeSet<Inputs>,
    /// By segment: its failures with others or to get a column, and by itself.
    together: BTreeMap<u128, Rest>,
    alone: BTreeMap<u128, Rest>,
}

fn segments(inputs: &Inputs) -> &[u128] {
    match inputs {
        Inputs::Segments(ids) => ids,
        Inputs::Column(id) => std::slice::from_ref(id),
        _ => &[],
    }
}

impl Failures {
    pub fn note_begun(&mut self, inputs: Inputs) {
        if !segments(&inputs).is_empty() {
            self.begun.insert(inputs);
        }
    }

    /// A merge has failed if its job is gone and its inputs are not. A segment that has got its column loses nothing by a rest.
    pub fn update(&mut self, view: &View) {
        let is_running = |inputs: &Inputs| view.jobs.values().any(|job| job.inputs == *inputs);
        for inputs in self.begun.extract_if(.., |inputs| !is_running(inputs)) {
            let is_alone = matches!(&inputs, Inputs::Segments(ids) if ids.len() == 1);
            let (rests, now) = (if is_alone { &mut self.alone } else { &mut self.together }, Instant::now());
            for &id in segments(&inputs) {
                let before = rests.get(&id).map_or(0, |rest| rest.failures);
                rests.insert(id, Rest { failures: before + 1, until: now + REST.1.min(REST.0 * (1 << before.min(8))) });
            }
        }
        for rests in [&mut self.together, &mut self.alone] {
            rests.retain(|id, rest| {
                view.layout.segments.contains_key(id)
                    && (rest.until.elapsed() < REST.1 || self.begun.iter().any(|inputs| segments(inputs).contains(id)))
            });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.begun.is_empty() && self.together.is_empty() && self.alone.is_empty()
    }

    /// The segments that are not to be merged with others for now, or to get a column.
    pub fn apart(&self) -> BTreeSet<u128> {
        self.together.iter().filter(|(_, rest)| rest.until > Instant::now()).map(|(&id, _)| id).collect()
    }

    /// Whether a rewrite has to wait. A first failure is not held against it, since a job that made a filter looks the same.
    pub fn is_resting(&self, inputs: &Inputs) -> bool {
        let rests = |id| self.alone.get(id).is_some_and(|rest| rest.failures > 1 && rest.until > Instant::now());
        matches!(inputs, Inputs::Segments(ids) if ids.len() == 1 && rests(&ids[0]))
    }

    /// A segment whose rewrite keeps failing.
    pub fn culprit(&self) -> Option<u128> {
        self.alone.iter().find(|(_, rest)| rest.failures > 1).map(|(&id, _)| id)
    }
}
