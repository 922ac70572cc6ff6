//! Why work is done. That decides its class, and whose name its costs have in the metrics.

use crate::Class;

/// What an account's work is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// A search that stops at its first few hits, or another short read.
    Page,
    /// A count or any other long read. It gives way to pages, for every budget and for the link to the store.
    Scan,
    /// What a write reads before it is saved, such as earlier versions of its spans.
    Lookup,
    /// Saving spans.
    Ingest,
    /// Making a segment of unsealed spans. It goes before the rest of upkeep.
    Seal,
    /// Compaction.
    Merge,
    /// Filling the caches ahead of searches.
    Prefetch,
    /// All other upkeep.
    Upkeep,
}

impl Cause {
    pub(crate) const ALL: [Cause; 8] = {
        use Cause::*;
        [Page, Scan, Lookup, Ingest, Seal, Merge, Prefetch, Upkeep]
    };

    pub(crate) fn class(self) -> Class {
        match self {
            Cause::Page | Cause::Scan | Cause::Lookup => Class::Search,
            Cause::Ingest => Class::Ingest,
            Cause::Seal | Cause::Merge | Cause::Prefetch | Cause::Upkeep => Class::Upkeep,
        }
    }

    /// Whether its reads take only what others leave of the link to the store.
    pub(crate) fn is_background(self) -> bool {
        matches!(self, Cause::Scan | Cause::Prefetch)
    }

    /// Its name in metrics.
    pub(crate) fn name(self) -> &'static str {
        match self {
            Cause::Page => "page",
            Cause::Scan => "scan",
            Cause::Lookup => "lookup",
            Cause::Ingest => "ingest",
            Cause::Seal => "seal",
            Cause::Merge => "merge",
            Cause::Prefetch => "prefetch",
            Cause::Upkeep => "upkeep",
        }
    }
}

impl From<Class> for Cause {
    fn from(class: Class) -> Self {
        match class {
            Class::Search => Cause::Page,
            Class::Ingest => Cause::Ingest,
            Class::Upkeep => Cause::Upkeep,
        }
    }
}
