//! What is known about which of a team's segments hold its deleted traces.
//!
//! Segments never change, so each is asked about each deletion once. A new leader starts afresh.

use std::collections::BTreeMap;

/// The next thing to do about a segment that may hold a deleted trace.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Ask its directory, which answers for many segments at once, but with false positives.
    Filter,
    /// Ask the segment itself, and bury the rows that it names.
    Confirm,
    /// It could not be read.
    Rewrite,
}

/// A segment holds no trace of the deletions up to `clean_through` but in dead rows, and `step` is what to do about later ones.
#[derive(Clone, Copy)]
struct Known {
    clean_through: u64,
    step: Step,
}

/// What is known, by segment.
#[derive(Default)]
pub struct Suspects(BTreeMap<u128, Known>);

impl Suspects {
    /// Takes the team's present segments, each with the deletions of which the ledger knows it to be clean.
    pub fn update(&mut self, segments: impl Iterator<Item = (u128, u64)>) {
        let known = |(id, clean_through): (u128, u64)| {
            let known = self.0.get(&id).copied().filter(|known| known.clean_through >= clean_through);
            (id, known.unwrap_or(Known { clean_through, step: Step::Filter }))
        };
        self.0 = segments.map(known).collect();
    }

    /// The segments whose turn it is for a step, if the deletions up to `through` are to be done. Each comes with the
    /// deletions of which it is clean.
    pub fn due(&self, step: Step, through: u64) -> BTreeMap<u128, u64> {
        let due = self.0.iter().filter(|(_, known)| known.step == step && known.clean_through < through);
        due.map(|(&id, known)| (id, known.clean_through)).collect()
    }

    /// Notes what [`Step::Filter`] or [`Step::Confirm`] said of the deletions up to `through`.
    pub fn learn(&mut self, id: u128, through: u64, may_hold: bool) {
        let Some(known) = self.0.get_mut(&id) else { return };
        match (may_hold, known.step) {
            (false, _) => *known = Known { clean_through: through, step: Step::Filter },
            (true, Step::Filter) => known.step = Step::Confirm,
            (true, _) => known.step = Step::Rewrite,
        }
    }

    /// The deletions of which a segment is known to be clean.
    pub fn clean_through(&self, id: u128) -> u64 {
        self.0.get(&id).map_or(0, |known| known.clean_through)
    }

    /// Whether all segments are clean of the deletions up to this one.
    pub fn are_clean(&self, through: u64) -> bool {
        self.0.values().all(|known| known.clean_through >= through)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The segments that are due for each of the three steps, and of what they are clean.
    fn due(suspects: &Suspects, through: u64) -> [Vec<(u128, u64)>; 3] {
        [Step::Filter, Step::Confirm, Step::Rewrite].map(|step| suspects.due(step, through).into_iter().collect())
    }

    #[test]
    fn each_segment_is_asked_about_each_deletion_once() {
        let (mut suspects, segments) = (Suspects::default(), [(1, 0), (2, 0), (3, 2), (4, 5)]);
        suspects.update(segments.into_iter());
        assert_eq!(due(&suspects, 5), [vec![(1, 0), (2, 0), (3, 2)], vec![], vec![]]);
        (1..=3).for_each(|id| suspects.learn(id, 5, id > 1));
        assert_eq!(due(&suspects, 5), [vec![], vec![(2, 0), (3, 2)], vec![]]);
        (2..=3).for_each(|id| suspects.learn(id, 5, id > 2));

        suspects.update(segments.into_iter());
        assert_eq!(due(&suspects, 5), [vec![], vec![], vec![(3, 2)]]);
        assert_eq!(due(&suspects, 7), [vec![(1, 5), (2, 5), (4, 5)], vec![], vec![(3, 2)]]);
        assert!(!suspects.are_clean(5));

        // A merge that began before the last deletion has replaced the third.
        suspects.update([(1, 0), (2, 0), (4, 5), (5, 4)].into_iter());
        assert_eq!((due(&suspects, 5), suspects.are_clean(5)), ([vec![(5, 4)], vec![], vec![]], false));
        suspects.learn(5, 5, false);
        assert!(suspects.are_clean(5) && !suspects.are_clean(6));
    }
}
