//! How a node's memory limit is divided.

use crate::{Class, budget::Size};

const MIB: usize = 1 << 20;
const GIB: usize = 1 << 30;

/// A use of memory. A request may wait for one of these while it holds only earlier ones, on any node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Share {
    /// Ingest requests, at their gateways.
    Ingest,
    /// Their parts, once a writer has decompressed them.
    Parts,
    /// The most that a part can add to a tail, until the tail has been weighed.
    Indexing,
    /// Chunks of traces and long replies, which are held for as long as their clients take to read them.
    Downloads,
    /// Searches' results, and their replies while those are made.
    Search,
    /// Copies of marks on their way to searchers.
    Marks,
    /// Searchers' replies, until their coordinators have taken them.
    Replies,
    /// Single steps, such as the search of one segment, or taking in one reply.
    Steps,
    /// Sealing and compaction.
    Upkeep,
    /// Unsealed spans. This and the rest are only charged.
    Tails,
    /// The ledger and what is cached of it.
    Ledger,
    /// Long requests from other nodes, and log records on their way to them.
    Calls,
    /// The results of scans that outlast their requests.
    Kept,
    /// What the process has in use beyond all of these, once it is short of memory.
    Unreserved,
}

impl Share {
    pub(crate) const ALL: [Share; 14] = {
        use Share::*;
        [
            Ingest, Parts, Indexing, Downloads, Search, Marks, Replies, Steps, Upkeep, Tails, Ledger, Calls, Kept,
            Unreserved,
        ]
    };

    /// Its name in metrics.
    pub(crate) fn name(self) -> &'static str {
        match self {
            Share::Ingest => "ingest_bytes",
            Share::Parts => "part_bytes",
            Share::Indexing => "indexing_bytes",
            Share::Downloads => "download_bytes",
            Share::Search => "search_bytes",
            Share::Marks => "mark_bytes",
            Share::Replies => "reply_bytes",
            Share::Steps => "step_bytes",
            Share::Upkeep => "upkeep_bytes",
            Share::Tails => "tail_bytes",
            Share::Ledger => "ledger_bytes",
            Share::Calls => "call_bytes",
            Share::Kept => "kept_bytes",
            Share::Unreserved => "unreserved_bytes",
        }
    }
}

impl From<Class> for Share {
    fn from(class: Class) -> Self {
        match class {
            Class::Search => Share::Search,
            Class::Ingest => Share::Ingest,
            Class::Upkeep => Share::Upkeep,
        }
    }
}

/// The sizes of the main shares, in bytes. The others follow from them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shares {
    /// What all may hold together. That leaves a tenth of the limit for code, stacks, connections, reads on their way
    /// from the store, and the allocator's waste.
    pub all: usize,
    /// The most that one step, seal or merge can have, by borrowing what its share lacks.
    pub largest: usize,
    /// For single steps of searches and of ingest, such as the search of one segment.
    /// Headroom for quiet teams comes on top, here and in the next three.
    pub steps: usize,
    /// For searches' results and replies.
    pub search: usize,
    /// For what clients are reading. One team that is slow with the largest span leaves room for another's.
    pub downloads: usize,
    /// For ingest requests. The largest request fits with 30% to spare.
    pub ingest: usize,
    /// What sealing and compaction can always have. Only they free tails, so nothing else may take their memory.
    pub upkeep: usize,
    /// The part of that which is sealing's own.
    pub sealing: usize,
    /// The most that merges may take. It is above the rest of `upkeep` while the root has room, since it sets the size
    /// of the largest segments, and a node makes those for about a twentieth of its time.
    pub merging: usize,
    /// Unsealed spans.
    pub tails: usize,
    /// The ledger and what is cached of it.
    pub ledger: usize,
    /// What the cache of stored pages always has. It also borrows what the others are not using.
    pub cache: usize,
}

impl Shares {
    pub(crate) fn of(limit: usize) -> Self {
        // Each has so many MiB of the first GiB, and so many hundredths of the rest.
        let part = |mib: usize, percent: usize| limit.min(GIB) / 1024 * mib + limit.saturating_sub(GIB) / 100 * percent;
        Self {
            all: limit / 10 * 9,
            largest: limit / 5 * 2,
            steps: part(136, 9),
            search: part(59, 8),
            downloads: part(260, 8),
            ingest: part(333, 8),
            upkeep: part(144, 20),
            sealing: part(58, 8),
            merging: part(86, 24),
            tails: part(124, 20),
            ledger: part(72, 5),
            cache: part(8, 14),
        }
    }

    /// Those of a node that has so many bytes for [merging](Self::merging).
    pub fn with_merging(bytes: usize) -> Self {
        let raise =
            |below: usize, bit: u32| if Self::of(below | 1 << bit).merging < bytes { below | 1 << bit } else { below };
        Self::of((0..usize::BITS - 1).rev().fold(0, raise) + 1)
    }

    pub(crate) fn size(&self, share: Share) -> Size {
        let (main, headroom) = match share {
            Share::Ingest => (self.ingest, self.ingest / 21),
            Share::Parts => (self.ingest / 5, self.ingest / 21),
            Share::Indexing => (self.tails, self.tails / 2),
            Share::Search | Share::Replies => (self.search, self.search / 5),
            Share::Downloads => (self.downloads, self.search / 5),
            Share::Marks => (self.search / 5, 0),
            Share::Steps => (self.steps, self.steps / 8),
            Share::Upkeep => (self.sealing + self.merging, 0),
            Share::Tails => (self.tails, 0),
            Share::Ledger => (self.ledger, 0),
            Share::Calls | Share::Kept | Share::Unreserved => (0, 0),
        };
        // A slow client holds memory for seconds, so others can't count on a busy team's coming free.
        let heavy = match share {
            Share::Ingest | Share::Search => main / 4 * 3,
            Share::Downloads => (main / 4).max(self.search / 4 * 3),
            _ => usize::MAX,
        };
        let scans = match share {
            Share::Marks | Share::Replies | Share::Steps => for_scans(main),
            _ => usize::MAX,
        };
        Size { main, headroom, light: headroom / 2, heavy, scans }
    }

    /// How much of its main part a share may grant even if the root has nothing left. What finishes work that was let
    /// in, and so frees memory, has all of it.
    pub(crate) fn floor(&self, share: Share) -> usize {
        let main = self.size(share).main;
        match share {
            Share::Ingest => main / 16,
            Share::Search | Share::Replies | Share::Steps => main / 4,
            Share::Downloads => self.search / 4,
            Share::Upkeep => self.upkeep,
            _ => main,
        }
    }

    /// What the cache may borrow while nothing is reserved. Freed pages don't come back as whole buffers at once, so
    /// it is less than all. A large node has mostly the plan's pieces, which do.
    pub(crate) fn lendable(&self) -> usize {
        let spare = self.all - self.cache;
        spare / 3 * 2 + spare.saturating_sub(GIB) / 6
    }
}

/// The part of a budget that scans may hold, if pages need it too.
fn for_scans(main: usize) -> usize {
    main / 4 * 3
}

/// How many requests to the store may be in flight. Each has a socket and its buffers.
pub(crate) fn read_slots(limit: usize) -> Size {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    let slots = (limit / MIB).min(4096).min(usize::try_from(files / 2).unwrap_or(usize::MAX)).max(128);
    let main = slots - slots / 8;
    Size { headroom: slots / 8, light: slots / 16, scans: for_scans(main), ..Size::plain(main) }
}
