//! What the tests of volumes' parts share.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Io, Object, Output, Result, Reuse};

/// Objects by their ids, and the one that is being written.
#[derive(Default)]
pub(super) struct Objects(Mutex<(Vec<Bytes>, Vec<u8>)>);

impl Output for &Objects {
    async fn write(&mut self, bytes: Bytes) -> Result<()> {
        self.0.lock().1.extend(bytes);
        Ok(())
    }

    async fn finish(&mut self) -> Result<Object> {
        let (objects, open) = &mut *self.0.lock();
        let object = Object { id: objects.len() as u128, len: open.len() as u64 };
        objects.push(std::mem::take(open).into());
        Ok(object)
    }
}

impl Io for Objects {
    async fn read(&self, object: Object, ranges: &[Range<u64>], _: Reuse) -> Result<Vec<Bytes>> {
        let bytes = &self.0.lock().0[object.id as usize];
        Ok(ranges.iter().map(|range| bytes.slice(range.start as usize..range.end as usize)).collect())
    }

    fn lacks(&self, _: Object, _: &Range<u64>) -> bool {
        false
    }

    fn claim(&self, _: usize) -> Result<()> {
        Ok(())
    }

    fn release(&self, _: usize) {}
}
