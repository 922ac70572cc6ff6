//! Counts the tasks that are at some point, however they leave it.

use std::sync::Arc;

#[derive(Default)]
pub struct Headcount(Arc<()>);

/// Is counted until it is dropped.
pub struct Counted {
    _count: Arc<()>,
}

impl Headcount {
    pub fn enter(&self) -> Counted {
        Counted { _count: self.0.clone() }
    }

    pub fn get(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}
