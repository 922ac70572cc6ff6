//! A set that bounds itself by starting over.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// What was done lately, so that it need not be done again.
pub struct BoundedSet<T> {
    /// With the time that it was last emptied.
    done: Mutex<(BTreeSet<T>, Instant)>,
    most: usize,
    longest: Duration,
}

impl<T: Ord> BoundedSet<T> {
    /// An insertion first empties it if it has the `most` entries, or has held them for the `longest` time.
    pub fn new(most: usize, longest: Duration) -> Self {
        Self { done: Mutex::new((BTreeSet::new(), Instant::now())), most, longest }
    }

    /// Notes it, and returns whether it is new.
    pub fn insert(&self, work: T) -> bool {
        let (done, since) = &mut *self.done.lock();
        if done.len() == self.most || since.elapsed() > self.longest {
            (*done, *since) = (BTreeSet::new(), Instant::now());
        }
        done.insert(work)
    }
}
