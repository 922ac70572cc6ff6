//! Keeps an object whose reads fail or hang from holding up its team's turns.
//!
//! The store tries a read for half a minute. A turn waits for less, and leaves the read running to learn whether its object is
//! only slow.

use std::{collections::BTreeMap, panic::resume_unwind, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::Mutex;
use tidewrack_engine::Work;
use tidewrack_index as index;
use tokio::{
    task::JoinSet,
    time::{Instant, timeout},
};

use crate::{
    base::{
        fault::{Fault, Outcome},
        objects::{Reader, USUAL_MEMORY, metered},
    },
    ledger::{View, object_maker},
};

const PATIENCE: Duration = Duration::from_secs(3);
/// How long an object is left alone after a failed read.
const REST: Duration = Duration::from_secs(10);
/// With more reads than this left running, the fault is the store's or the node's, and the turn may as well wait.
const MOST_LEFT_RUNNING: usize = 16;

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    /// A read was left running.
    Late {
        has_failed: bool,
    },
    /// That one succeeded, so the next is waited for.
    Slow,
    Failed(Instant),
}

/// The purge's reads of one team's objects.
#[derive(Default)]
pub struct Reads {
    troubles: Mutex<BTreeMap<u128, Trouble>>,
    running: Mutex<JoinSet<(u128, Outcome<()>)>>,
}

impl Reads {
    /// Takes in the reads that have ended since the last turn.
    pub fn update(&mut self, view: &View) {
        while let Some(ended) = self.running.get_mut().try_join_next() {
            match ended.map_err(|error| error.try_into_panic()) {
                Ok((id, Ok(()))) => drop(self.troubles.get_mut().insert(id, Trouble::Slow)),
                Ok((id, Err(fault))) => self.note_failure(id, &fault),
                Err(Ok(panic)) => resume_unwind(panic),
                Err(Err(_)) => {}
            }
        }
        self.troubles.get_mut().retain(|&id, _| view.object(id).is_some());
    }

    fn note_failure(&self, id: u128, fault: &Fault) {
        let (team, object) = (object_maker(id).0, format!("{id:032x}"));
        tracing::warn!(team, object, %fault, "purging can't read an object, and goes on without it for now");
        self.troubles.lock().insert(id, Trouble::Failed(Instant::now()));
    }

    /// Whether its last read that has ended has failed.
    pub fn has_failed(&self, id: u128) -> bool {
        matches!(self.troubles.lock().get(&id), Some(Trouble::Failed(_) | Trouble::Late { has_failed: true }))
    }

    /// Whether its last read has failed, or is overdue.
    pub fn is_stuck(&self, id: u128) -> bool {
        self.troubles.lock().get(&id).is_some_and(|trouble| *trouble != Trouble::Slow)
    }

    pub fn may_ask(&self, id: u128) -> bool {
        match self.troubles.lock().get(&id) {
            None | Some(Trouble::Slow) => true,
            Some(Trouble::Late { .. }) => false,
            Some(Trouble::Failed(at)) => at.elapsed() >= REST,
        }
    }

    /// Reads from one object. An error says that it is missing or corrupt, and `None` that there is no answer for now.
    pub async fn ask<T, F>(
        &self,
        id: u128,
        work: &Work,
        operation: impl Fn(Arc<Reader>) -> F + Send + Sync + 'static,
    ) -> Option<Outcome<T>>
    where
        T: Send + 'static,
        F: Future<Output = index::Result<T>> + Send + 'static,
    {
        if !self.may_ask(id) {
            return None;
        }
        let (work, began, has_failed) = (work.clone(), Instant::now(), self.has_failed(id));
        let is_slow = self.troubles.lock().get(&id) == Some(&Trouble::Slow);
        let mut read = async move { metered(&work, USUAL_MEMORY, operation).await }.boxed();
        let outcome = match timeout(PATIENCE, &mut read).await {
            Ok(outcome) => outcome,
            Err(_) if is_slow || self.running.lock().len() >= MOST_LEFT_RUNNING => read.await,
            Err(_) => {
                self.troubles.lock().insert(id, Trouble::Late { has_failed });
                self.running.lock().spawn(read.map(move |outcome| (id, outcome.map(drop))));
                return None;
            }
        };
        match &outcome {
            Ok(_) if began.elapsed() >= PATIENCE => drop(self.troubles.lock().insert(id, Trouble::Slow)),
            Ok(_) | Err(Fault::Moved(_) | Fault::Corrupt(_)) => drop(self.troubles.lock().remove(&id)),
            Err(fault) => {
                self.note_failure(id, fault);
                return None;
            }
        }
        Some(outcome)
    }
}
