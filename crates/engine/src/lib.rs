//! Separate, team-fair budgets for store reads, memory and CPU.
//!
//! A request passes the door ([`Engine::admit`]) and gets a [`Work`], through which it computes, reserves memory and
//! reads. Each of those has its own limit and its own queue, and every queue is the same fair queue: by class, then by
//! team, then by request. One pool for everything was built and measured too: see `journal/admission.md`.
//!
//! This crate knows nothing of formats. Objects are bytes, which it stores as checksummed pages.

mod account;
mod budget;
mod cache;
mod cancel;
mod cause;
mod costs;
mod deadline;
mod demand;
mod departures;
mod door;
mod engine;
mod fair;
mod flood;
mod gate;
mod heap;
mod lines;
mod memory;
mod metrics;
mod pace;
mod page;
mod path;
mod pool;
mod priority;
mod read;
mod request;
mod shares;
mod shortage;
mod store;
mod thread_clock;
mod work;

pub use account::{Past, Reused, Stats};
pub use budget::Permit;
pub use cache::room_taken;
pub use cause::Cause;
pub use deadline::{LAST_TURN, LONGEST_READ, Late};
pub use demand::{Demand, Meter, Meters};
pub use door::Overloaded;
pub use engine::{Engine, Limits};
pub use fair::Class;
pub use gate::{Entrance, Gate, Pass};
pub use heap::Counting;
pub use lines::InLine;
pub use memory::Charge;
pub use pace::Pace;
pub use page::{PAGE, STORED_PAGE, checksum};
pub use path::{Path, Stage, Step, Trail, Wait};
pub use priority::hasten_thread;
pub use read::{Reuse, Suspect};
pub use request::{Requests, Served};
pub use shares::{Share, Shares};
pub use shortage::Resident;
pub use store::{
    ChecksumMatched, Copied, Credentials, Store, StoreConfig, StoreError, Unanswered, Unfinished, Upload,
    UploadListing, Uploaded,
};
pub use work::Work;

/// A hash map that behaves the same in every run, as the simulation requires. Users choose none of its keys.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// A spawned task that ends when its handle is dropped.
struct Spawned<T>(tokio::task::JoinHandle<T>);

impl<T: Send + 'static> Spawned<T> {
    fn new(task: impl Future<Output = T> + Send + 'static) -> Self {
        Self(tokio::spawn(task))
    }

    /// Waits for the task, passing on its panic. `None` means that the runtime is shutting down.
    async fn join(mut self) -> Option<T> {
        match (&mut self.0).await {
            Ok(value) => Some(value),
            Err(error) => error.try_into_panic().ok().map(|panic| std::panic::resume_unwind(panic)),
        }
    }
}

impl<T> Drop for Spawned<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}
