//! Pauses a job between its writes, for as long as upkeep says that it should stand aside.

use bytes::Bytes;
use tidewrack_index::{self as index, Object, Output};
use tokio::sync::watch;

/// An output that holds up the job which writes to it.
pub struct Deferring<O>(pub O, pub watch::Receiver<bool>);

impl<O: Output> Output for Deferring<O> {
    async fn write(&mut self, bytes: Bytes) -> index::Result<()> {
        self.1.wait_for(|deferring| !deferring).await.ok();
        self.0.write(bytes).await
    }

    async fn finish(&mut self) -> index::Result<Object> {
        self.0.finish().await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    struct Bin(usize);

    impl Output for Bin {
        async fn write(&mut self, bytes: Bytes) -> index::Result<()> {
            self.0 += bytes.len();
            Ok(())
        }

        async fn finish(&mut self) -> index::Result<Object> {
            Ok(Object { id: 0, len: self.0 as u64 })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_merge_stops_at_its_next_write_until_it_may_go_on() {
        let deferring = watch::Sender::new(true);
        let mut out = Deferring(Bin(0), deferring.subscribe());
        assert!(tokio::time::timeout(Duration::from_secs(120), out.write("lost".into())).await.is_err());
        deferring.send_replace(false);
        assert!(out.write("ab".into()).await.is_ok() && out.0.0 == 2);
    }
}
