//! How index code meets the outside.
//!
//! This crate does no I/O and knows no runtime. Its operations are futures, which makes each a state machine of
//! synchronous steps: a step names the byte ranges it needs, or [`pause`]s, and whoever polls it decides when it goes on.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use tidewrack_spans::query::pause;

use crate::Progress;

/// An immutable stored object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Object {
    /// Its name, which is never used twice.
    pub id: u128,
    /// Its length in bytes.
    pub len: u64,
}

/// Why an operation stopped.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// Stored bytes do not follow their format.
    #[error("corrupt data: {0}")]
    Corrupt(String),
    /// The object no longer exists.
    #[error("object {0:032x} is gone")]
    Gone(u128),
    /// The store did not answer.
    #[error("{0}")]
    Unavailable(String),
    /// The operation needs this many bytes in all, which is more than was reserved for it.
    #[error("needs {0} bytes of memory")]
    Outgrown(usize),
    /// Sound data in a format of another release. It is not damage, so nothing may be dropped for it.
    #[error("{0}")]
    UnknownFormat(String),
}

/// The result of an index operation.
pub type Result<T> = std::result::Result<T, Error>;

/// How likely a range is to be read again, which decides how it is cached.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reuse {
    /// A footer, which every search of the segment reads as just this range.
    Whole,
    /// The tables that a search takes a round more without.
    Always,
    /// Postings, text and directory pages.
    Maybe,
    /// A merge's pass over its inputs.
    Never,
}

/// The reads and the memory of one operation.
pub trait Io: Send + Sync {
    /// Reads the ranges in one round trip, and returns them in the order asked, with checksums verified.
    fn read(
        &self,
        object: Object,
        ranges: &[Range<u64>],
        reuse: Reuse,
    ) -> impl Future<Output = Result<Vec<Bytes>>> + Send;

    /// Whether reading a range would take a round trip.
    fn lacks(&self, object: Object, range: &Range<u64>) -> bool;

    /// A short range, if it is in memory. That costs far less than a [read](Io::read). A [whole](Reuse::Whole) one may be
    /// long, and is given only if it is shared with the cache, so it needs no claim.
    fn in_memory(&self, _: Object, _: &Range<u64>, _: Reuse) -> Option<Bytes> {
        None
    }

    /// Where long loops note how far they are, if the caller wants to foresee what they will take.
    fn progress(&self) -> Option<&Progress> {
        None
    }

    /// Claims memory ahead of allocating or reading it. It never waits: past the reservation it is [`Error::Outgrown`].
    fn claim(&self, bytes: usize) -> Result<()>;

    /// Claims memory for what can't be done in less. That fails only if a larger reservation can be had.
    fn insist(&self, bytes: usize) -> Result<()> {
        self.claim(bytes)
    }

    /// Gives claimed memory back early. What is left goes back when the operation ends.
    fn release(&self, bytes: usize);
}

/// Where new objects go, one after another.
pub trait Output: Send {
    /// Appends to the current object, starting one if there is none.
    fn write(&mut self, bytes: Bytes) -> impl Future<Output = Result<()>> + Send;

    /// Ends the current object. It may still be uploading: the caller of the operation waits for that.
    fn finish(&mut self) -> impl Future<Output = Result<Object>> + Send;
}
