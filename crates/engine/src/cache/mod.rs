//! Caches of stored pages. Objects never change, so nothing here is ever stale.

mod disk;
mod memory;
mod pieces;
mod plan;
mod ring;
mod saved;
mod whole;
mod writer;

use std::time::Duration;

pub(crate) use disk::DiskCache;
pub(crate) use memory::MemoryCache;
pub(crate) use pieces::Piece;
pub(crate) use plan::Plan;
pub use plan::room_taken;

/// A team with more than one part in this many of a cache makes room from its own pages or those of other such teams.
const HOG_SHARE: usize = 4;
/// Pages unused for this long are anyone's to evict, so that a team which is alone gets the whole cache.
const STALE_AFTER: Duration = Duration::from_secs(300);

#[cfg(test)]
mod tests;
