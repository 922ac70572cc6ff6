//! Writes what became of a request into the extent that has its spans, as a record with only a [note](crate::found::Note).
//!
//! A commit often lets its extent be sealed at once. So such a record needs no tail, and a retired extent takes it too.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_index::Tail;

use super::{Writing, tick::Due};
use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    found::Note,
};

/// Asks an extent's writer for that record, with the payload after the note. It answers once a majority of the holders has it.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub stream: u128,
    pub note: Note,
}

impl Call for Receipt {
    const SERVICE: Service = Service::Receipt;
    type Server = Writing;
    type Reply = ();

    async fn serve(self, writing: Arc<Writing>, payload: Bytes) -> Outcome<((), Vec<u8>)> {
        let own = writing.own.lock().get(&self.stream).cloned();
        let own = own.or_else(|| writing.sealing.lock().get(&self.stream).cloned());
        let own = own.ok_or_else(|| Fault::elsewhere("the extent's writer has let go of it"))?;
        let mut records = own.records.lock().await;
        let record = Tail::blank_record(*records, &[&self.note.encode()[..], &payload].concat()).await;
        let replicating = writing.replicate(own.clone(), *records, record, Due::now());
        *records += 1;
        drop(records);
        replicating.majority().await.inspect_err(|_| writing.retire(&own))?;
        Ok(((), Vec::new()))
    }
}
