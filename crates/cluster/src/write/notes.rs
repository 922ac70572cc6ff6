//! Reads the [notes](crate::ledger::notes) of the batches that this node holds.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_index::Tail;

use super::Writing;
use crate::{
    base::{
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::{
        notes::{Note, Print},
        root::Roster,
    },
};

/// How much of the journal is read at a time.
const READ_BYTES: usize = 1 << 20;

/// Asks a node for the notes of these batches of these streams, as far as it can read them.
#[derive(Serialize, Deserialize)]
pub struct Notes {
    pub batches: Vec<(u128, Range<u32>)>,
    /// Asks for its last roster too, if that is newer than this version.
    pub roster_after: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Noted {
    pub notes: Vec<(u128, u32, Note, Vec<Print>)>,
    /// Whether its disk is neither new nor unreadable in part. A restart alone raises no doubt.
    pub trusts_its_disk: bool,
    pub roster: Option<Roster>,
}

impl Call for Notes {
    const SERVICE: Service = Service::Notes;
    type Server = Writing;
    type Reply = Noted;

    async fn serve(self, writing: Arc<Writing>, _: Bytes) -> Outcome<(Noted, Vec<u8>)> {
        let (journal, mut notes) = (&writing.replica.journal, Vec::new());
        let mut trusts_its_disk = writing.members.has_joined_with_its_disk().await;
        for (stream, mut batches) in self.batches {
            batches.end = batches.end.min(journal.len(stream));
            while !batches.is_empty() {
                let records = journal.read(stream, batches.start, READ_BYTES).await.unwrap_or_default();
                if records.is_empty() {
                    (batches.start, trusts_its_disk) = (batches.start + 1, false);
                }
                for (record, batch) in records.iter().zip(&mut batches) {
                    let Some(note) = Note::decode(Tail::note_of(record)) else { continue };
                    let spans = Tail::identities_of(record).await.unwrap_or_default();
                    notes.push((stream, batch, note, spans.into_iter().map(Print::of).collect()));
                }
            }
        }
        let roster = match self.roster_after {
            Some(version) => writing.members.last_roster().await.filter(|roster| roster.version > version),
            None => None,
        };
        Ok((Noted { notes, trusts_its_disk, roster }, Vec::new()))
    }
}
