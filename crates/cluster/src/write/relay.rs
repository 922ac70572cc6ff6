//! Has a holder pass records on to another of its zone, so that each crosses between two zones once.
//!
//! The writer only names records that the first has confirmed, and gets the second's own answer. If anything is amiss, it sends
//! them itself. So no copy rests on this. See `journal/traffic-of-writes.md`.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;

use super::{Writing, limits::LEISURE, replica::Append};
use crate::base::{
    fault::{Fault, Outcome},
    peer::{Call, Service},
};

/// A holder keeps records for this for so long, and so many bytes of them.
pub const KEPT: (Duration, usize) = (LEISURE.saturating_mul(4), 16 << 20);

/// Asks a holder to make this call to another, with its own copies of the records.
#[derive(Serialize, Deserialize)]
pub struct Relay(pub Addr, pub Append);

impl Call for Relay {
    const SERVICE: Service = Service::Relay;
    type Server = Writing;
    type Reply = <Append as Call>::Reply;

    async fn serve(self, writing: Arc<Writing>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let Self(to, append) = self;
        let take = |&(stream, batch, len, _): &(u128, u32, usize, bool)| {
            writing.relayable.take((stream, batch)).filter(|record| record.len() == len)
        };
        let records = append.records.iter().map(take).collect::<Option<Vec<_>>>();
        let records = records.ok_or_else(|| Fault::elsewhere("a record is no longer in memory"))?;
        let message = writing.cx.counted(append.with(&records));
        drop(records);
        Ok((writing.cx.send::<Append>(&to, message).await?.0, Vec::new()))
    }
}
