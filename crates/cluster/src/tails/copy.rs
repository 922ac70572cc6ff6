//! Completes this node's copy of an extent from another holder's.
//!
//! Only a majority is sure to have a record. Once one of those has lost its disk, the last that has it may be unable to
//! seal it, such as for want of the bucket. Then another node has to.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, Lane};

use super::Replica;
use crate::base::{
    Context,
    fault::{Fault, Outcome},
    peer::{Call, Service, frame},
};

/// One reply has this much, or else a single record.
const REPLY_BYTES: usize = 2 << 20;

#[derive(Serialize, Deserialize)]
pub enum Records {
    /// Asks a holder for some of an extent's records. The reply has their lengths, and their bytes as its payload.
    Read { stream: u128, from: u32 },
    /// Has a node [complete](Replica::complete) its own copy. The reply is empty.
    Complete { stream: u128, batches: u32, holders: Vec<Addr> },
}

impl Call for Records {
    const SERVICE: Service = Service::Records;
    const LANE: Lane = Lane::Bulk;
    type Server = Replica;
    type Reply = Vec<usize>;

    async fn serve(self, replica: Arc<Replica>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let records = match self {
            Self::Read { stream, from } => replica.journal.read(stream, from, REPLY_BYTES).await?,
            Self::Complete { stream, batches, holders } => {
                replica.complete(&replica.cx, stream, batches, &holders).await?;
                Vec::new()
            }
        };
        Ok((records.iter().map(Bytes::len).collect(), records.concat()))
    }
}

impl Replica {
    /// Returns once the journal has the first `batches` of an extent.
    pub async fn complete(&self, cx: &Context, stream: u128, batches: u32, holders: &[Addr]) -> Outcome<()> {
        let mut holders: Vec<_> = holders.iter().filter(|holder| **holder != cx.me).collect();
        holders.sort_by_key(|holder| !cx.network.suspect(holder));
        while self.journal.len(stream) < batches {
            let holder =
                holders.last().ok_or_else(|| Fault::elsewhere("no holder that answers has the whole extent"))?;
            let from = self.journal.len(stream);
            match cx.send::<Records>(holder, frame(&Records::Read { stream, from }, Vec::new())).await {
                Ok((lengths, payload)) if !lengths.is_empty() && lengths.iter().sum::<usize>() == payload.len() => {
                    let mut payload = cx.counted(payload);
                    let append = |(batch, len)| self.journal.append(stream, batch, payload.split_to(len));
                    try_join_all((from..).zip(lengths).map(append)).await?;
                }
                _ => _ = holders.pop(),
            }
        }
        Ok(())
    }
}

/// Asks how many batches of an extent a holder has.
#[derive(Serialize, Deserialize)]
pub struct Holds(pub u128);

impl Call for Holds {
    const SERVICE: Service = Service::Holds;
    type Server = Replica;
    type Reply = u32;

    async fn serve(self, replica: Arc<Replica>, _: Bytes) -> Outcome<(u32, Vec<u8>)> {
        Ok((replica.journal.len(self.0), Vec::new()))
    }
}
