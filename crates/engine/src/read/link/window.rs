//! How many bytes background reads may have in flight, with no clock of its own.
//!
//! It starts small, and grows quickly while reads take their [usual](Usual) time. From the first sign of a queue it moves
//! gently, and settles where about half of all reads are late. That keeps the link busy with a queue of a fraction of a round trip.
//! Reads that are a little late may be so for another reason, which no window cures. So for the length of a burst, scans yield only in proportion
//! to the delay.
//! See `journal/pages-before-scans.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::usual::{Company, Usual};
use crate::read::transfer;

const MIB: f64 = (1 << 20) as f64;
/// What it starts with for each core, and in all.
const START: (f64, f64) = (MIB, 4.0 * MIB);
/// The scans' share of the link, whatever else happens.
pub(super) const LEAST: f64 = MIB / 2.0;
/// Scans keep so many bytes if reads take a usual round trip longer, and more if they are delayed less.
const QUEUED: f64 = MIB;
/// That is so many times the start at most, and only the start while the CPU is short.
const KEPT: f64 = 2.0;
/// That ends once they have filled it for this long beside late reads, until they next leave it alone.
const KEPT_FOR: Duration = Duration::from_millis(2_500);
/// Without a queue, the mean read takes about this share of the usual time.
const USUAL_STRETCH: f64 = 0.8;
/// No straggler counts for more.
const MOST_STRETCH: f64 = 3.0;
/// No store is quicker.
const TICK: Duration = Duration::from_millis(1);
/// The share of late reads is a moving mean over so many. Without a queue it is about the second figure.
const LATE_SHARE: (f64, f64) = (16.0, 0.2);
/// Where few reads fill the window, the mean is over no more than so many rounds.
const LATE_ROUNDS: f64 = 4.0;
/// Below the first share it grows, and the second proves a queue.
const BALANCE: f64 = 0.4;
const QUEUING: f64 = 0.55;
/// A round of reads changes it by this part of the share's distance from the balance. It also adds so many bytes, so
/// that nodes which share a link come to have equal windows.
const GAIN: (f64, f64) = (0.7, MIB / 16.0);
/// A round multiplies it by so much while it is under the size that last made a queue: beside pages, and alone.
/// A queue shows a round late, so the first is overshot by as much.
const RAMP: (f64, f64) = (2.0, 3.0);
/// That size is forgotten once the window has been so many times larger without a queue.
const OUTGROWN: f64 = 2.0;
/// It does not grow past so many times the bytes that land in the time which a read may take. More could only queue, and at the
/// store other nodes' pages would wait behind them.
const MOST_ROUNDS: f64 = 2.0;
/// While no page reads, a read is late only after so many times as long. A scan ends with its slowest node, so one whose
/// usual time is a little off must not stay at the least.
const PATIENCE_ALONE: f64 = 1.5;
/// A page's read is taken to have followers for this long. A window that has not been full for as long is out of date.
const RECENT: Duration = Duration::from_secs(1);
/// One that is out of date loses half in this time.
const HALF_LIFE: Duration = Duration::from_secs(2);

/// A request that has been answered.
pub(super) struct Landing {
    pub took: Duration,
    pub bytes: usize,
    /// The room that it had, if it is a background read, and what all those had when it was sent.
    pub cost: usize,
    pub beside: usize,
    /// Whether background reads wait for room.
    pub is_full: bool,
    /// Whether any are for searches.
    pub has_scans: bool,
    /// Whether pages wait for the CPU. Taking bytes in costs some that no team's turn covers, also outside the process.
    pub is_cpu_short: bool,
    /// Whether all reads are limited for a queue. What they take then is not usual.
    pub is_limiting: bool,
    /// How long the node itself has lately been held up.
    pub own_delay: Duration,
}

pub(super) struct Window {
    size: f64,
    start: f64,
    usual: Usual,
    late: f64,
    /// A moving mean of how long reads take, as a share of the usual time.
    stretch: f64,
    /// How long it has been full while reads were late.
    pressed: Duration,
    /// Its size when reads last queued.
    ceiling: f64,
    /// The background bytes that have landed in about that time, up to an instant.
    landed: (f64, Instant),
    last_page: Option<Instant>,
    last_full: Instant,
    aged: Instant,
}

impl Window {
    pub fn new(cores: usize, now: Instant) -> Self {
        let (start, usual) = ((START.0 * cores as f64).min(START.1), Usual::new(now));
        Self {
            size: start,
            start,
            usual,
            late: LATE_SHARE.1,
            stretch: 1.0,
            pressed: Duration::ZERO,
            ceiling: f64::INFINITY,
            landed: (0.0, now),
            last_page: None,
            last_full: now,
            aged: now,
        }
    }

    pub fn size(&self) -> usize {
        // Reads that queued from the first would make that seem usual.
        (if self.usual.in_time().is_some() { self.size } else { LEAST }) as usize
    }

    /// Goes back towards the start while nothing fills it.
    pub fn age(&mut self, now: Instant) {
        let idle = now.saturating_duration_since(std::mem::replace(&mut self.aged, now).max(self.last_full + RECENT));
        self.size = self.start + (self.size - self.start) * 0.5_f64.powf(idle.div_duration_f64(HALF_LIFE));
    }

    /// Notes a page's read. What an earlier scan had to itself is not safe beside that.
    pub fn make_way(&mut self, now: Instant) {
        self.last_page = Some(now);
        if now - self.last_full > RECENT {
            self.size = self.size.min(self.start);
        }
    }

    /// Whether no page has read lately.
    pub fn is_alone(&self, now: Instant) -> bool {
        self.last_page.is_none_or(|at| now - at > RECENT)
    }

    pub fn landed(&mut self, landing: Landing, now: Instant) {
        let Landing { took, bytes, cost, beside, is_full, has_scans, is_cpu_short, is_limiting, own_delay } = landing;
        let least = if has_scans && !is_limiting && self.pressed < KEPT_FOR { self.least(is_cpu_short) } else { LEAST };
        let calm = if self.usual.is_settled() && self.late > BALANCE { least } else { LEAST };
        let company = match beside {
            _ if is_limiting && self.usual.in_time().is_some() => Company::More,
            0 => Company::None,
            _ if beside <= cost.max((1.25 * calm) as usize) => Company::Least,
            _ => Company::More,
        };
        // One connection may be quick or slow with a long read. Neither may make short reads seem late, or long ones.
        self.usual.observe(took.saturating_sub(transfer(bytes) / 4), company, now);
        if is_full {
            let gap = now - std::mem::replace(&mut self.last_full, now);
            self.pressed = if gap > RECENT {
                Duration::ZERO
            } else {
                self.pressed + gap.min(took) * u32::from(self.late > BALANCE)
            };
        }
        let Some(in_time) = self.usual.in_time() else { return };
        self.landed = (self.landed.0 * (-(now - self.landed.1).div_duration_f64(in_time)).exp() + cost as f64, now);
        let in_time = in_time.mul_f64(if self.is_alone(now) { PATIENCE_ALONE } else { 1.0 });
        let is_late = took > in_time + transfer(bytes) || (is_cpu_short && self.size > self.start);
        let weight = ((cost as f64 / self.size).min(1.0) / LATE_ROUNDS).max(1.0 / LATE_SHARE.0);
        self.late += (f64::from(is_late) - self.late) * weight;
        let stretch = took.saturating_sub(transfer(bytes) + own_delay).div_duration_f64(self.usual.time() + TICK);
        self.stretch += (stretch.min(MOST_STRETCH) - self.stretch) * weight;
        if self.late > QUEUING {
            self.ceiling = self.size;
        } else if self.size > OUTGROWN * self.ceiling {
            self.ceiling = f64::INFINITY;
        }
        let growth = match self.size < least || (self.size < self.ceiling && self.late < BALANCE) {
            true if self.is_alone(now) => RAMP.1 - 1.0,
            true => RAMP.0 - 1.0,
            false => GAIN.0 * (BALANCE - self.late) + GAIN.1 / self.size,
        };
        if (is_full && self.size < MOST_ROUNDS * self.landed.0) || growth < 0.0 {
            self.size = least.min(self.size).max(self.size + growth * self.size.min(cost as f64));
        }
    }

    /// What scans keep. If the delay is their doing, they have less than [`QUEUED`] standing in a queue.
    fn least(&self, is_cpu_short: bool) -> f64 {
        let most = self.start * if is_cpu_short { 1.0 } else { KEPT };
        (QUEUED / (self.stretch - USUAL_STRETCH).max(0.0)).clamp(LEAST, most)
    }
}
