//! Keeps a node from changing a bucket that is no longer its cluster's.

use std::time::Duration;

use tidewrack_engine::Store;
use tokio::{sync::Mutex, time::Instant};

use super::{Charter, OUT_OF_ORDER, endpoints_in_order};
use crate::base::fault::{Fault, Outcome};

const BUCKET_CHECK: Duration = Duration::from_secs(10);

pub struct Bucket {
    pub charter: Charter,
    store: Store,
    /// When it was last seen to be this cluster's.
    checked: Mutex<Option<Instant>>,
}

impl Bucket {
    pub fn new(charter: Charter, store: Store) -> Self {
        Self { charter, store, checked: Mutex::default() }
    }

    /// Keeps a node from changing a bucket that is not its cluster's, or no longer is after a restore.
    pub async fn check(&self) -> Outcome<()> {
        let mut checked = self.checked.lock().await;
        if checked.is_none_or(|at| at.elapsed() > BUCKET_CHECK) {
            if !self.charter.owns(&self.store).await? {
                return Err(Fault::unavailable("the bucket belongs to another cluster"));
            }
            if checked.is_none() && !endpoints_in_order(&self.store).await? {
                return Err(Fault::unavailable(OUT_OF_ORDER));
            }
            *checked = Some(Instant::now());
        }
        Ok(())
    }
}
