//! Bounds the segments that a node's scans have under way together, so that those which begin can finish.
//!
//! A segment holds its memory through all its rounds of reads. If more begin than fit, they outgrow their reservations and read
//! again, and a scan that is called off loses all of them. See `journal/work-done-once.md`.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    Engine, Map, Permit, Work,
    budget::{Budget, Size},
};

/// A cheap segment takes half a millisecond of a core and two rounds of 65 ms, so this many keep a core busy.
const SEGMENTS_PER_CORE: usize = 256;

/// The room for all scans on a node, in bytes of their steps.
pub struct Gate {
    room: Arc<Budget>,
    size: usize,
    /// What a segment counts for, however little memory it takes.
    least: usize,
    /// What each request has, by its team and its name.
    held: Mutex<Map<(u32, u32), usize>>,
}

/// One scan's way through the gate. It can always have one segment under way, so a full gate only slows it.
pub struct Entrance {
    gate: Arc<Gate>,
    work: Work,
    own: Arc<Semaphore>,
}

/// The leave for one segment to be under way.
pub struct Pass {
    _own: Option<OwnedSemaphorePermit>,
    shared: Option<(Arc<Gate>, (u32, u32), Permit)>,
}

impl Gate {
    /// It takes half of the memory for steps. The rest is for pages, for each scan's own segment, and for segments that prove larger.
    pub fn new(engine: &Engine, cores: usize) -> Arc<Self> {
        let size = engine.shares().steps / 2;
        let room = Budget::new(Size::plain(size));
        Arc::new(Self { room, size, least: size / (SEGMENTS_PER_CORE * cores.max(1)), held: Mutex::default() })
    }

    /// The most segments that one scan can have under way.
    pub fn most(&self) -> usize {
        self.size / self.least + 1
    }

    /// The entrance for one part of a scan.
    pub fn entrance(self: &Arc<Self>, work: &Work) -> Entrance {
        Entrance { gate: self.clone(), work: work.without_place(), own: Arc::new(Semaphore::new(1)) }
    }
}

impl Entrance {
    fn request(&self) -> (u32, u32) {
        (self.work.account.team, self.work.request())
    }

    /// Waits until a segment that is likely to take so many bytes may begin.
    pub async fn pass(&self, bytes: usize) -> Pass {
        tokio::select! {
            biased;
            own = self.own.clone().acquire_owned() => Pass { _own: own.ok(), shared: None },
            permit = self.gate.room.acquire(&self.work.account, bytes.max(self.gate.least)) => {
                *self.gate.held.lock().entry(self.request()).or_default() += permit.bytes();
                Pass { _own: None, shared: Some((self.gate.clone(), self.request(), permit)) }
            }
        }
    }

    /// Whether other requests have most of the room.
    pub fn is_crowded(&self) -> bool {
        let own = self.gate.held.lock().get(&self.request()).copied().unwrap_or(0);
        self.gate.room.usage().used.saturating_sub(own) > self.gate.size / 2
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let Some((gate, request, permit)) = &self.shared else { return };
        let mut held = gate.held.lock();
        match held.get_mut(request) {
            Some(bytes) if *bytes > permit.bytes() => *bytes -= permit.bytes(),
            _ => _ = held.remove(request),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::{Class, Limits, Store};

    #[tokio::test]
    async fn scans_share_one_bound_by_memory_and_by_cores_and_each_has_a_segment_of_its_own() {
        let limits = Limits { memory: 1 << 30, cores: 2, disk_cache: None, memory_cache: None, inline: true, seed: 1 };
        let engine = Engine::new(limits, Store::new(vec![Arc::new(object_store::memory::InMemory::new())])).unwrap();
        for (bytes, fitting) in [(1, 2 * SEGMENTS_PER_CORE), (engine.shares().steps / 20, 10)] {
            let gate = Gate::new(&engine, 2);
            let [first, second] = [1, 2].map(|team| gate.entrance(&engine.work(team, Class::Search)));
            let begin = |it: &Entrance| Vec::from_iter(std::iter::from_fn(|| it.pass(bytes).now_or_never()));
            let (many, one) = (begin(&first), begin(&second));
            assert_eq!((many.len(), one.len()), (fitting + 1, 1));
            assert!(second.is_crowded() && !first.is_crowded());
            drop(many);
            assert_eq!(begin(&second).len(), fitting);
        }
    }
}
