//! A node's reads in flight, and whether they seem to queue, with no clock of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tokio::time::Instant;

/// A shorter delay is no sign of a queue. A kernel may put off an acknowledgment for 40 ms.
pub(super) const NOISE: Duration = Duration::from_millis(50);
/// A node with fewer reads in flight than this is not the cause of a queue.
const FEW: usize = 16;

/// A queue that builds up goes on giving answers. If they stop for this long, the store may only have turned slower by a step.
const SILENCE: Duration = Duration::from_millis(40);
/// It is a queue after all once reads take the first of these longer than that step. From the second on they are too late either way.
const GROWTH: (Duration, Duration) = (Duration::from_millis(150), Duration::from_secs(1));

/// When a read was sent, and a number that tells it from others.
pub(super) type Sent = (Instant, u64);

pub(super) struct Reads {
    flying: BTreeSet<Sent>,
    /// Those that are not in the background. The others yield to a queue by themselves.
    unpaced: BTreeSet<Sent>,
    count: u64,
    /// The last to be sent of the reads that have been answered, and when it was.
    newest: (Sent, Instant),
    /// How long reads still take once a later one has passed them.
    scatter: Duration,
    last_answer: Instant,
    /// How long the overdue read took that ended a silence, and when one last came that none had passed.
    step: Option<(Duration, Instant)>,
    /// The latest that were sent beside only a few others, and when each ended.
    lone: BTreeMap<Sent, Option<Instant>>,
}

impl Reads {
    pub fn new(now: Instant) -> Self {
        let (flying, unpaced, count, scatter, step, lone) = Default::default();
        Self { flying, unpaced, count, newest: ((now, 0), now), scatter, last_answer: now, step, lone }
    }

    pub fn flying(&self) -> &BTreeSet<Sent> {
        &self.flying
    }

    pub fn send(&mut self, is_background: bool, now: Instant) -> Sent {
        self.count += 1;
        let read = (now, self.count);
        self.lone.extend((self.flying.len() < FEW).then_some((read, None)));
        if self.lone.len() > FEW {
            self.lone.pop_first();
        }
        self.flying.insert(read);
        self.unpaced.extend((!is_background).then_some(read));
        read
    }

    pub fn answered(&mut self, read: Sent, overdue: Duration, now: Instant) {
        let (silence, took) = (now - std::mem::replace(&mut self.last_answer, now), now - read.0);
        if read > self.newest.0 && took > overdue {
            self.step = self.step(now).or((silence > SILENCE).then_some(took)).map(|step| (step, now));
        }
        self.newest = self.newest.max((read, now));
        self.scatter = (self.scatter * 15 + (now - self.newest.1)) / 16;
    }

    /// Notes that a read has ended, in whatever way.
    pub fn ended(&mut self, read: Sent, now: Instant) {
        self.flying.remove(&read);
        self.unpaced.remove(&read);
        self.lone.entry(read).and_modify(|ended| *ended = Some(now));
    }

    fn step(&self, now: Instant) -> Option<Duration> {
        self.step.filter(|&(_, last)| now - last < GROWTH.1).map(|(step, _)| step)
    }

    /// Whether they are enough to be the cause of a queue.
    pub fn are_many(&self) -> bool {
        self.unpaced.len() >= FEW
    }

    /// Whether they land about in the order in which they were sent.
    pub fn is_in_order(&self) -> bool {
        self.scatter < NOISE
    }

    /// How long they take without company, apart from a few stragglers.
    pub fn time_alone(&self, now: Instant) -> Duration {
        let mut times = Vec::from_iter(self.lone.iter().map(|(read, ended)| ended.unwrap_or(now) - read.0));
        times.sort_unstable();
        times.into_iter().nth_back(FEW / 8).unwrap_or_default()
    }

    /// Whether many have been out for longer than `overdue`. A small `window` has room only for fewer.
    pub fn seem_to_queue(&self, overdue: Duration, window: Option<f64>, now: Instant) -> bool {
        let few = window.map_or(FEW, |size| FEW.min(size as usize));
        if self.unpaced.first().is_none_or(|oldest| now - oldest.0 <= overdue) {
            return false;
        }
        let overdue = match self.step(now) {
            _ if window.is_some() => overdue,
            Some(step) => overdue.max(GROWTH.1.min(step + GROWTH.0)),
            None if self.is_in_order() && now - self.last_answer > SILENCE => overdue.max(GROWTH.1),
            None => overdue,
        };
        let is_overdue = |read: &&Sent| now - read.0 > overdue;
        if self.is_in_order() {
            // Those that a later one has passed are then only unlucky.
            return self.unpaced.range(self.newest.0..).take_while(is_overdue).nth(few - 1).is_some();
        }
        let late = self.unpaced.iter().take_while(is_overdue).nth(few.max(self.unpaced.len() / 8));
        late.is_some_and(|read| window.is_some() || now - read.0 > self.time_alone(now) * 3 / 2)
    }
}
