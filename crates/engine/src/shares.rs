//! How a node's memory limit is divided.

use crate::{Class, budget::Size};

const MIB: usize = 1 << 20;
const GIB: usize = 1 << 30;

/// The parts of a node's memory, in bytes. They leave a tenth of the limit for code, stacks, sockets, replies on
/// their way from the store, and the allocator's waste.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shares {
    /// For single steps of searches and of ingest, such as the search of one segment. The largest span can be read.
    /// Headroom for quiet teams comes on top, here and in the next two.
    pub steps: usize,
    /// For searches' results and replies.
    pub search: usize,
    /// For ingest requests. The largest request fits with 30% to spare.
    pub ingest: usize,
    /// For sealing and compaction. Only they free tails, so nothing else may take their memory.
    pub upkeep: usize,
    /// Unsealed spans. The engine leaves this alone.
    pub tails: usize,
    /// The ledger and what is cached of it. The engine leaves this alone.
    pub ledger: usize,
    /// What the cache of stored pages always has. It also borrows what the first four are not using.
    pub cache: usize,
}

impl Shares {
    pub(crate) fn of(limit: usize) -> Self {
        // Each has so many MiB of the first GiB, and so many hundredths of the rest.
        let part = |mib: usize, percent: usize| limit.min(GIB) / 1024 * mib + limit.saturating_sub(GIB) / 100 * percent;
        Self {
            steps: part(136, 9),
            search: part(59, 8),
            ingest: part(333, 8),
            upkeep: part(144, 12),
            tails: part(124, 24),
            ledger: part(72, 5),
            cache: part(8, 18),
        }
    }

    pub(crate) fn size(&self, class: Class) -> Size {
        let (main, headroom) = match class {
            Class::Search => (self.search, self.search / 5),
            Class::Ingest => (self.ingest, self.ingest / 21),
            Class::Upkeep => (self.upkeep, 0),
        };
        // A slow client holds memory for seconds, so others can't count on a busy team's coming free.
        let heavy = if class == Class::Upkeep { main } else { main / 4 * 3 };
        Size { main, headroom, light: headroom / 2, heavy }
    }

    pub(crate) fn steps_size(&self) -> Size {
        Size { main: self.steps, headroom: self.steps / 8, light: self.steps / 16, heavy: usize::MAX }
    }

    /// What the cache may borrow while nothing is reserved. Freed pages don't come back as whole buffers at once, so
    /// it is less than all.
    pub(crate) fn lendable(&self) -> usize {
        (self.steps + self.search + self.ingest + self.upkeep) / 3 * 2
    }
}

/// How many requests to the store may be in flight. Each has a socket and its buffers.
pub(crate) fn read_slots(limit: usize) -> Size {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    let slots = (limit / MIB).min(4096).min(usize::try_from(files / 2).unwrap_or(usize::MAX)).max(128);
    Size { main: slots - slots / 8, headroom: slots / 8, light: slots / 16, heavy: usize::MAX }
}
