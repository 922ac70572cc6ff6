//! Parts of a request that other nodes work on, and how all of them keep to its one deadline.
//!
//! A part takes the deadline with it. Work moves that, on whichever node it is done, so while a deadline is near the
//! two ends of a call tell each other theirs and both take the later. A quick call sends no such message.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Class, Past, Work};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep, sleep_until};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Context,
    fault::{Fault, Outcome},
    peer::{Call, Service},
};
use crate::Error;

/// Deadlines are compared from so long before the last that both ends knew, and so often. That is time for news to
/// pass from a searcher through a coordinator, and from one writer to another that waits for its turn.
const NEAR: Duration = Duration::from_millis(2_200);
const COMPARE_EVERY: Duration = Duration::from_millis(250);

/// Goes with a call that is made on a request's behalf.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Delegation {
    /// Its upper half is the request's name.
    id: u64,
    pub past: Past,
    /// That of its past, which release 0.4.0 lacks.
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub is_job: bool,
}

impl Delegation {
    pub fn request(&self) -> u32 {
        (self.id >> 32) as u32
    }
}

/// The parts that this node is working on for others.
#[derive(Default)]
pub struct Delegated(Mutex<BTreeMap<u64, Work>>);

/// Gives a part's deadline and asks for it, as ages of the request, which no delay on the way can stretch.
#[derive(Serialize, Deserialize)]
pub struct Extend {
    id: u64,
    until: Duration,
}

impl Call for Extend {
    const SERVICE: Service = Service::Extend;
    type Server = Context;
    type Reply = Duration;

    async fn serve(self, cx: Arc<Context>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let until = cx.delegated.0.lock().get(&self.id).map_or(Duration::ZERO, |work| {
            work.extend_to(work.arrived() + self.until);
            work.shared_deadline() - work.arrived()
        });
        Ok((until, Vec::new()))
    }
}

impl Context {
    /// Makes a call that has `node` work for a request, whose `past` it is told.
    pub async fn delegate<T, F: Future<Output = Outcome<T>>>(
        &self,
        node: &Addr,
        (work, past): (&Work, Past),
        call: impl FnOnce(Delegation) -> F,
    ) -> Outcome<T> {
        let name = xxh3_64_with_seed(self.me.as_str().as_bytes(), work.request().into());
        let id = name << 32 | self.random.number() >> 32;
        let (began, arrived, mut known) = (Instant::now(), work.arrived(), work.shared_deadline());
        work.trail().calls(node);
        let compare = async {
            loop {
                sleep_until(known - NEAR).await;
                let until = work.shared_deadline().max(Instant::now()) - arrived;
                if let Ok(until) = self.call(node, &Extend { id, until }).await {
                    work.extend_to(arrived + until);
                    known = known.max(arrived + until);
                }
                sleep(COMPARE_EVERY).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = call(Delegation { id, past, is_job: past.is_job }) => outcome,
            never = compare => never,
        };
        // A write's gateway tells its door only what is usual among the writers, since it can try another.
        if let (Err(Fault::Final(Error::Overloaded(_))), Class::Search) = (&outcome, work.class()) {
            work.refused_elsewhere(past.waited + began.elapsed());
        }
        outcome
    }

    /// Works on a part for another node, until it is done or the request is late.
    pub async fn serve_delegated<T>(
        &self,
        Delegation { id, .. }: Delegation,
        work: &Work,
        part: impl Future<Output = Outcome<T>>,
    ) -> Outcome<T> {
        self.delegated.0.lock().insert(id, work.clone());
        let _listed = scopeguard::guard((), |()| drop(self.delegated.0.lock().remove(&id)));
        work.charging(Box::pin(work.within(part))).await?.inspect_err(|_| work.failed())
    }
}
