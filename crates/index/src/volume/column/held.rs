//! Keeps records that are not made in order of key until they can be written.

use crate::budget::{Claim, Pace, sort};
use crate::volume::key::Key;
use crate::volume::table::{PartWriter, WRITE};
use crate::{Io, Output, Result};

pub(super) struct Held<'a, I: Io> {
    /// Each with its cell's chunk, and where in that it starts and ends.
    records: Vec<(Key, [u32; 3])>,
    /// One vector would be held twice as it grows.
    chunks: Vec<Vec<u8>>,
    claim: Claim<'a, I>,
}

impl<'a, I: Io> Held<'a, I> {
    pub fn new(io: &'a I) -> Self {
        Held { records: Vec::new(), chunks: Vec::new(), claim: Claim::empty(io) }
    }

    pub fn add(&mut self, (key, cell): (Key, &[u8])) -> Result<()> {
        if self.chunks.last().is_none_or(|last| last.capacity() - last.len() < cell.len()) {
            self.claim.grow(cell.len().max(WRITE))?;
            self.chunks.push(Vec::with_capacity(cell.len().max(WRITE)));
        }
        let number = self.chunks.len() - 1;
        let start = self.chunks[number].len();
        self.chunks[number].extend_from_slice(cell);
        self.claim.reserve(&mut self.records, 1)?;
        self.records.push((key, [number, start, start + cell.len()].map(|it| it as u32)));
        Ok(())
    }

    pub async fn write(mut self, (writer, out): (&mut PartWriter, &mut impl Output)) -> Result<()> {
        sort(&mut self.records).await;
        let mut pace = Pace::default();
        for &(key, [chunk, start, end]) in &self.records {
            let cell = &self.chunks[chunk as usize][start as usize..end as usize];
            writer.add(key, std::iter::once(cell));
            writer.flush(out).await?;
            pace.spent(150 + cell.len() / 4).await;
        }
        Ok(())
    }
}
