//! An output that keeps nothing, so that it does not count as memory.

use tidewrack_index::{Object, Output};

pub struct Drain;

impl Output for Drain {
    async fn write(&mut self, _: bytes::Bytes) -> tidewrack_index::Result<()> {
        Ok(())
    }

    async fn finish(&mut self) -> tidewrack_index::Result<Object> {
        Ok(Object { id: 0, len: 0 })
    }
}
