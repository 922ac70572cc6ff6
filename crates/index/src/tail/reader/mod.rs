//! A tail, as a search sees it.
//!
//! The tail may grow at any pause. All in it keeps its number as it does, but for the rows, so a reader keeps their order, and looks
//! no further than the positions, origins and fields that there were when it was opened.

mod columns;
mod postings;
mod rows;
mod text;

use std::sync::Arc;

use bytes::Bytes;

use crate::search::Opened;
use crate::tail::{Lend, Loan, Tail};
use crate::{Error, Io, Result};

/// So many pieces are looked at between two chances to pause.
const STRETCH: usize = 4096;

pub(crate) struct TailReader<'a, I> {
    io: &'a I,
    lender: &'a dyn Lend,
    saved: &'a [u64],
    order: Arc<Vec<u32>>,
    chunks: Arc<Vec<Bytes>>,
    positions: u32,
    origins: u32,
    fields: u32,
}

impl Tail {
    /// Fails unless every committed batch is here and indexed: a holder never answers with what it happens to have.
    pub(crate) fn check_holds(&self, saved: &[u64]) -> Result<()> {
        let ready = self.indexed_batches();
        if saved.iter().skip(ready as usize).any(|&saved| saved != 0) {
            return Err(Error::Unavailable(format!("the tail has only {ready} of its committed batches ready")));
        }
        Ok(())
    }
}

impl<'a, I: Io> TailReader<'a, I> {
    pub fn open(io: &'a I, lender: &'a dyn Lend, saved: &'a [u64]) -> Result<Self> {
        let tail = lender.tail();
        tail.check_holds(saved)?;
        let (order, chunks) = (tail.stream.order.clone(), tail.chunks.clone());
        let (positions, origins) = (tail.stream.terms.len() as u32, tail.stream.origins.len());
        Ok(TailReader { io, lender, saved, order, chunks, positions, origins, fields: tail.fields.len() })
    }

    pub(super) fn tail(&self) -> Loan<'a> {
        self.lender.tail()
    }

    pub(super) fn with<T>(&self, look: impl FnOnce(&Tail) -> T) -> T {
        look(&self.tail())
    }
}

impl<I: Io> Opened for TailReader<'_, I> {
    type Io = I;

    const WAVE: u64 = 256;
    const HOLE: u32 = 256;

    fn io(&self) -> &I {
        self.io
    }

    fn has_roles(&self) -> bool {
        !self.tail().lacks_roles
    }

    fn rows(&self) -> u32 {
        self.order.len() as u32
    }

    fn origins(&self) -> u32 {
        self.origins
    }

    fn positions(&self) -> u32 {
        self.positions
    }
}
