//! A command's requests share its link, and on a slow one they crowd each other out. So one that fails goes alone.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

/// A request that has failed after this long, or has broken off so often, goes alone from then on.
const CROWDED_OUT: (Duration, usize) = (Duration::from_secs(30), 2);

#[derive(Default)]
pub struct Link {
    /// Held by every try, and exclusively by one that goes alone.
    lock: RwLock<()>,
    begun: AtomicUsize,
    ended: AtomicUsize,
}

/// How one request has fared.
#[derive(Default)]
pub struct Tries {
    slowest: Duration,
    breaks: usize,
    first_failure: Option<Instant>,
    /// The time since then that it has lost to the command's other requests.
    excused: Duration,
}

/// One try's use of the link.
pub struct Turn<'a> {
    tries: &'a mut Tries,
    link: &'a Link,
    began: Instant,
    /// How many tries on the link had ended by then.
    ended: usize,
    _held: (Option<RwLockReadGuard<'a, ()>>, Option<RwLockWriteGuard<'a, ()>>),
}

impl Tries {
    pub async fn turn<'a>(&'a mut self, link: &'a Link) -> Turn<'a> {
        let asked = Instant::now();
        let _held = match self.slowest >= CROWDED_OUT.0 || self.breaks >= CROWDED_OUT.1 {
            true => (None, Some(link.lock.write().await)),
            false => (Some(link.lock.read().await), None),
        };
        self.excuse(asked);
        link.begun.fetch_add(1, Relaxed);
        Turn { tries: self, link, began: Instant::now(), ended: link.ended.load(Relaxed), _held }
    }

    /// Notes a failure, and returns how much of the time for retries is gone.
    pub fn spent(&mut self) -> Duration {
        self.first_failure.get_or_insert_with(Instant::now).elapsed().saturating_sub(self.excused)
    }

    fn excuse(&mut self, since: Instant) {
        self.excused += self.first_failure.map_or(Duration::ZERO, |_| since.elapsed());
    }
}

impl Turn<'_> {
    /// Whether another try has used the link during this one.
    pub fn was_shared(&self) -> bool {
        self.link.begun.load(Relaxed) > self.ended + 1
    }

    /// Notes that the try failed in a way that a crowded link would explain.
    pub fn broke_off(&mut self) {
        self.tries.breaks += 1;
        if self.was_shared() {
            self.tries.excuse(self.began);
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.link.ended.fetch_add(1, Relaxed);
        self.tries.slowest = self.tries.slowest.max(self.began.elapsed());
    }
}
