//! The part of a request that is still to be read.
//!
//! Spans are slices of their request. A log record has to be rewritten as a span, and that goes where earlier records
//! were, so that the request is not held twice.

use std::ops::Deref;

use bytes::{Buf, Bytes, BytesMut};

use super::Signal;

/// A span is a little longer than its record. If the request's buffer has this much to spare, that makes up for it where
/// the span is too large to be put elsewhere.
pub const SPARE_BYTES: usize = 64 << 10;
const LARGE_SPAN: usize = 1 << 20;

pub enum Input {
    Sliced(Bytes),
    /// `free` has been read, and ends where `rest` begins.
    Reused {
        free: BytesMut,
        rest: BytesMut,
    },
}

impl Default for Input {
    fn default() -> Self {
        Input::Sliced(Bytes::new())
    }
}

impl Deref for Input {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Input::Sliced(rest) => rest,
            Input::Reused { rest, .. } => rest,
        }
    }
}

impl Input {
    /// Logs that somebody else refers to as well are copied.
    pub fn new(signal: Signal, protobuf: Bytes) -> Input {
        match signal {
            Signal::Traces => Input::Sliced(protobuf),
            Signal::Logs => Input::Reused { free: BytesMut::new(), rest: protobuf.into() },
        }
    }

    #[inline]
    pub fn advance(&mut self, len: usize) {
        match self {
            Input::Sliced(rest) => rest.advance(len),
            Input::Reused { free, rest } => free.unsplit(rest.split_to(len)),
        }
    }

    /// The next `len` bytes, to keep. A copy is added to `allocated`.
    #[inline]
    pub fn keep(&self, len: usize, allocated: &mut usize) -> Bytes {
        match self {
            Input::Sliced(rest) => rest.slice(..len),
            Input::Reused { rest, .. } => {
                *allocated += len;
                Bytes::copy_from_slice(&rest[..len])
            }
        }
    }

    /// Moves new bytes to where others were read, if there is room. If not, they are added to `allocated`.
    pub fn store(&mut self, new: Vec<u8>, allocated: &mut usize) -> Bytes {
        if let Input::Reused { free, rest } = self
            && new.len() > free.len().max(LARGE_SPAN)
            && new.len() <= free.len() + SPARE_BYTES
            && rest.capacity() - rest.len() >= SPARE_BYTES
        {
            let len = rest.len();
            rest.resize(len + SPARE_BYTES, 0);
            rest.copy_within(..len, SPARE_BYTES);
            free.unsplit(rest.split_to(SPARE_BYTES));
            *allocated += SPARE_BYTES;
        }
        match self {
            Input::Reused { free, .. } if free.len() >= new.len() => {
                let mut place = free.split_to(new.len());
                place.copy_from_slice(&new);
                place.freeze()
            }
            _ => {
                *allocated += new.capacity();
                new.into()
            }
        }
    }
}
