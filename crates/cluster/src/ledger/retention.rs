//! Which spans have expired. A copy is judged by the retention in force when it is saved, and by every later one.
//!
//! The present cutoff covers every copy. When it moves back, the one that it leaves is kept for the copies saved until
//! then, and the team's extents are closed. A later seal or merge drops what that hides. So an extent or segment
//! either is wholly older than the change or has nothing to hide, and a search needs only one cutoff for each.
//! One whose expired copies are [held](super::holds) is merged with no other meanwhile.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{Bounds, Done, Sealed, Settings, Swap, Tick, account::Account};

/// Clocks that are further apart than these nanoseconds disagree.
pub const SKEW: u64 = 60_000_000_000;
/// No request relies on a cutoff that is behind by more. An election does not take as long.
pub const STALE: u64 = 10_000_000_000;

/// The time in Unix nanoseconds, as far as a majority of clocks vouches for it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Now {
    /// Most clocks have reached this. Only this expires spans.
    pub earliest: u64,
    /// Most clocks have not passed this. Only this moves a cutoff back.
    pub latest: u64,
}

impl Now {
    /// It says nothing.
    pub const ANY: Self = Self { earliest: 0, latest: u64::MAX };

    /// What these readings agree on, if there are at least `least`.
    pub fn agreed(mut readings: Vec<u64>, least: usize) -> Option<Self> {
        readings.sort_unstable();
        let majority = (readings.len() / 2 + 1).max(least);
        Some(Self { latest: *readings.get(majority - 1)?, earliest: readings[readings.len() - majority] })
    }
}

/// Spans that start before this have expired.
pub fn cutoff(retention: Option<Duration>, now: u64) -> u64 {
    retention.map_or(0, |retention| u128::from(now).saturating_sub(retention.as_nanos()) as u64)
}

/// How long a span may stay in storage once it has expired.
pub fn slack(retention: Duration) -> Duration {
    Duration::from_secs((retention.as_secs() / 4).clamp(60, 86_400))
}

/// See [`Settings::cutoff_for`].
pub fn cutoff_among(former: &[(u64, u64)], present: u64, saved: u64) -> u64 {
    former.iter().find(|&&(through, _)| saved <= through).map_or(present, |&(_, from)| from)
}

impl Settings {
    /// A copy that was saved at this sequence number has expired if it starts before the time returned.
    pub fn cutoff_for(&self, saved: u64) -> u64 {
        cutoff_among(&self.former_cutoffs, self.retain_from, saved)
    }

    /// The time that the cutoff stands for, if there is one.
    pub fn time_reached(&self) -> Option<u64> {
        let retention = self.retention.filter(|_| self.retain_from > 0)?;
        Some(self.retain_from.saturating_add(retention.as_nanos() as u64))
    }

    /// Whether there is a retention, and this one is no shorter. Setting it must then expire nothing.
    pub fn is_covered_by(&self, retention: Option<Duration>) -> bool {
        self.retention.is_some_and(|before| retention.is_none_or(|after| after >= before))
    }

    /// The time reached, unless this retention is shorter. That time may be a fast clock's, so it must not expire more.
    pub fn time_reached_for(&self, retention: Option<Duration>) -> Option<u64> {
        self.time_reached().filter(|_| self.is_covered_by(retention))
    }

    /// Whether a copy in an extent or segment with these bounds may have expired.
    pub fn hides_some(&self, bounds: Bounds) -> bool {
        bounds.starts.0 < self.cutoff_for(bounds.saved.1)
    }

    /// Takes on a retention and a cutoff that a loss has taken from the ledger, as far as they keep more. Returns whether they do.
    /// For the copies up to `sequence`, the cutoff had `reached` a later time by then.
    pub fn keep_as_long(&mut self, retention: Option<Duration>, from: u64, (sequence, reached): (u64, u64)) -> bool {
        let retention = self.retention.zip(retention).map(|(own, other)| own.max(other));
        let (before, is_longer) = (self.retain_from, retention != self.retention || from < self.retain_from);
        if is_longer {
            self.retention = retention;
            self.move_cutoff(reached.max(before), sequence);
            self.move_cutoff(from.min(before), sequence);
        }
        is_longer
    }

    fn move_cutoff(&mut self, to: u64, sequence: u64) {
        if to < self.retain_from && self.former_cutoffs.last().is_none_or(|&(through, _)| through < sequence) {
            self.former_cutoffs.push((sequence, self.retain_from));
        }
        self.former_cutoffs.retain(|&(_, from)| from > to);
        self.retain_from = to;
    }
}

impl Account {
    pub fn set_retention(&mut self, retention: Option<Duration>, now: Now, nonce: u64) -> Done {
        if !self.was_applied(nonce) {
            self.remember(nonce);
            if self.view.settings.cutoff_for(0) > 0 && self.view.settings.retention != retention {
                self.retention_changed = Some(self.view.sequence);
            }
            self.change_settings(|settings| {
                settings.retention = retention;
                settings.probation.limit_by(retention);
            });
            let before = self.view.settings.retain_from;
            self.move_cutoff(before.max(cutoff(retention, now.earliest)).min(cutoff(retention, now.latest)));
            // It may be lifted before the next tick.
            self.change_settings(Settings::raise_floors);
        }
        Done::Plain
    }

    /// Even if every clock jumps ahead, spans don't expire at once: the cutoff moves at twice real time at most. It goes
    /// back once the clocks that had moved it are put right.
    pub fn follow_clocks(&mut self, tick: &Tick) {
        let (Some(now), &Settings { retention, retain_from: before, .. }) = (tick.now, &*self.view.settings) else {
            return;
        };
        let (least, most) = (cutoff(retention, now.earliest), cutoff(retention, now.latest));
        let fastest = before.saturating_add(2_000_000 * tick.elapsed);
        self.move_cutoff(if most.saturating_add(SKEW) < before { most } else { least.clamp(before, fastest) });
    }

    /// Format 5 did not record when a segment's last note was saved, and no rewrite can tell that of a lost one. It was by now.
    pub fn date_lost_notes(&mut self, tick: &Tick) {
        let settings = &self.view.settings;
        let Some(now) = tick.now.filter(|_| settings.retention.is_some()) else { return };
        let now = now.latest.max(settings.earliest_date());
        let lost = self.view.layout.segments.values().filter(|it| it.damaged && it.segment.last_noted.is_none());
        let dated = lost.filter_map(|sealed| {
            let (first, mut sealed) = (sealed.segment.first_noted?, Sealed::clone(sealed));
            sealed.segment.last_noted = Some(now.max(first));
            Some(Arc::new(sealed))
        });
        let new_segments = Vec::from_iter(dated);
        if !new_segments.is_empty() {
            self.swap(Swap { new_segments, ..Swap::default() });
        }
    }

    pub fn catch_up(&mut self, time: u64) -> Done {
        let Settings { retention, retain_from, .. } = *self.view.settings;
        self.move_cutoff(retain_from.max(cutoff(retention, time)));
        Done::Plain
    }

    pub(super) fn move_cutoff(&mut self, to: u64) {
        let (before, sequence) = (self.view.settings.retain_from, self.view.sequence);
        if to < before {
            self.view.fresh.extents.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| _ = self.close(id));
        }
        if to != before {
            self.change_settings(|settings| settings.move_cutoff(to, sequence));
            self.drop_expired();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_one_clock_moves_either_bound() {
        let agreed = |readings: &[u64]| Now::agreed(readings.to_vec(), 2).map(|now| (now.earliest, now.latest));
        assert_eq!([agreed(&[900, 50, 51]), agreed(&[50, 1, 51])], [Some((51, 51)), Some((50, 50))]);
        assert_eq!([agreed(&[900, 50, 51, 52]), agreed(&[50, 900])], [Some((51, 52)), Some((50, 900))]);
        assert_eq!([agreed(&[50]), agreed(&[])], [None; 2]);
    }
}
