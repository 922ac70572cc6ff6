//! Lets a search read a tail that grows while it is paused.
//!
//! A search holds no reference to its tail from one step to the next, so whoever runs it needs the tail's lock only during a step.

use std::fmt;
use std::ops::Deref;

use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};

use super::Tail;

/// Gives each step of an operation the same tail, which may have gained batches since the last.
pub trait Lend: Sync + fmt::Debug {
    /// The tail as it is now.
    fn tail(&self) -> Loan<'_>;
}

/// A tail for the rest of a step. It is not `Send`, so no operation that keeps one over a pause compiles.
pub struct Loan<'a>(Inner<'a>);

enum Inner<'a> {
    Still(&'a Tail),
    Locked(MappedRwLockReadGuard<'a, Tail>),
}

impl Deref for Loan<'_> {
    type Target = Tail;

    #[inline]
    fn deref(&self) -> &Tail {
        match &self.0 {
            Inner::Still(tail) => tail,
            Inner::Locked(tail) => tail,
        }
    }
}

impl Lend for Tail {
    fn tail(&self) -> Loan<'_> {
        Loan(Inner::Still(self))
    }
}

/// Has a guard of a tail's lock during each step of an operation, and none in between.
pub struct Lender<G>(RwLock<Option<G>>);

impl<G> Lender<G> {
    /// Runs one step of the operation, and then drops the guard.
    pub fn during<T>(&self, guard: G, step: impl FnOnce() -> T) -> T {
        *self.0.write() = Some(guard);
        let outcome = step();
        *self.0.write() = None;
        outcome
    }
}

impl<G: Deref<Target = Tail> + Send + Sync> Lend for Lender<G> {
    fn tail(&self) -> Loan<'_> {
        let lent = RwLockReadGuard::try_map(self.0.read(), Option::as_deref).ok();
        Loan(Inner::Locked(lent.expect("each step is run by Lender::during")))
    }
}

impl<G> Default for Lender<G> {
    fn default() -> Self {
        Lender(RwLock::new(None))
    }
}

impl<G> fmt::Debug for Lender<G> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Lender")
    }
}
