//! Takes a job that a leader has assigned to this node. An extent that the node still writes is retired, which seals it.

use std::sync::Arc;

use bytes::Bytes;

use super::Upkeep;
use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    ledger::Inputs,
    worker::Assign,
};

impl Call for Assign {
    const SERVICE: Service = Service::Assign;
    type Server = Upkeep;
    type Reply = ();

    async fn serve(self, upkeep: Arc<Upkeep>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        if !matches!(self.inputs, Inputs::Extent(extent) if upkeep.writing.retire_if_own(self.team, extent)) {
            // A task of its own, so that a job which has begun is also done.
            tokio::spawn(async move { upkeep.worker.begin_job(self).await }).await.map_err(Fault::elsewhere)??;
        }
        Ok(((), Vec::new()))
    }
}
