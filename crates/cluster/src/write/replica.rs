//! Copies log records to an extent's holders.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use serde::{Deserialize, Serialize};
use tidewrack_mesh::JournalError;
use tokio::time::timeout_at;

use super::{
    Writing,
    batcher::{self, Entry},
    extent::OwnExtent,
    limits::{HEDGE, LARGE_RECORD, LARGE_RELAYED, SYNC_DELAY},
    tally::Tally,
    tick::Due,
};
use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service, frame},
    },
    members::Run,
    tails::team_of,
};

/// Asks a holder to put records on disk.
#[derive(Serialize, Deserialize)]
pub struct Append {
    /// The extent, batch and length of each, and whether the holder should keep a standby tail. Their bytes are the payload.
    pub records: Vec<(u128, u32, usize, bool)>,
    /// Whether earlier records of their extents may still be on their way in other calls.
    pub may_overtake: bool,
    /// For how long they may wait for others to share their sync.
    pub delay: Duration,
    /// Whether the holder may be asked to [pass them on](super::relay).
    #[serde(with = "tidewrack_format::stored::since_7")]
    pub is_relayable: bool,
}

impl Append {
    /// The call with its records.
    pub fn with<'a>(&self, records: impl IntoIterator<Item = &'a Bytes>) -> Bytes {
        // With room for the header, so that framing copies nothing.
        let mut payload = Vec::with_capacity(self.records.iter().map(|(_, _, len, _)| len + 48).sum());
        records.into_iter().for_each(|record| payload.extend_from_slice(record));
        frame(self, payload)
    }
}

impl Call for Append {
    const SERVICE: Service = Service::Append;
    type Server = Writing;
    type Reply = (Run, Vec<Outcome<()>>);

    async fn serve(self, writing: Arc<Writing>, mut payload: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let (journal, mut appends, mut next) = (&writing.replica.journal, Vec::new(), BTreeMap::new());
        for (stream, batch, len, is_for_standby) in self.records {
            let record = (len <= payload.len()).then(|| payload.split_to(len)).ok_or_else(Fault::garbled)?;
            if is_for_standby {
                writing.tails.standbys.note_marked(stream, batch, &record);
            }
            // The journal would wait for the missing record, and keep the other extents of the call waiting too.
            let next = next.entry(stream).or_insert_with(|| journal.len(stream));
            let follows = self.may_overtake || batch <= *next;
            let taken = match batch {
                // An extent that was begun is kept whole.
                0 => writing.replica.admit(team_of(stream)),
                _ if follows => Ok(()),
                _ => Err(JournalError::Gap.into()),
            };
            *next += u32::from(batch == *next && taken.is_ok());
            if self.is_relayable && record.len() <= LARGE_RELAYED {
                writing.relayable.keep((stream, batch), record.clone());
            }
            let append = taken.map(|()| journal.append_within(self.delay, stream, batch, record));
            appends.push(async move { Ok(append?.await?) });
        }
        let outcomes = join_all(appends).await;
        Ok(((writing.members.run(), outcomes), Vec::new()))
    }
}

/// Hurries the holders that a record's majority should come from, and says how long they should take.
///
/// Unless they are slow, they are those that searches turn to first if the writer fails.
fn hurry_the_quickest(own: &OwnExtent, due: Due) -> Duration {
    let others = own.holders[1..].iter().filter(|holder| !holder.lost.load(Ordering::Relaxed));
    let mut others: Vec<_> = others.map(|holder| (holder.batcher.delay(), holder)).collect();
    others.sort_by_key(|&(delay, _)| delay);
    // The writer is one of the majority.
    let prompt = own.holders.len() / 2;
    let needed = others.iter().take(prompt).next_back().map_or(Duration::ZERO, |&(delay, _)| delay);
    others.sort_by_key(|(delay, holder)| (*delay > 2 * needed + SYNC_DELAY, holder.rank));
    others.iter().take(prompt).for_each(|(_, holder)| holder.batcher.hurry(due));
    needed
}

/// A record on its way to its extent's holders, each of which gives a receipt.
pub struct Replicating {
    own: Arc<OwnExtent>,
    receipts: Arc<Tally>,
    due: Due,
    /// How long it may take before more holders are hurried.
    patience: Duration,
}

impl Replicating {
    /// Returns once a majority of the holders has the record, and all before it, on disk.
    pub async fn majority(self) -> Outcome<()> {
        let (own, mut hedges) = (self.own, 0);
        loop {
            let is_late = match hedges {
                ..2 => timeout_at(self.due.send + (hedges + 1) * self.patience, self.receipts.changed()).await.is_err(),
                _ => self.receipts.changed().map(|()| false).await,
            };
            if let Some(outcome) = self.receipts.outcome() {
                return outcome;
            }
            if is_late {
                hedges += 1;
                let hurried = own.holders.iter().filter(|holder| holder.via.is_some() == (hedges == 2));
                hurried.for_each(|holder| holder.batcher.hurry(Due::now()));
            } else {
                hurry_the_quickest(&own, self.due);
            }
        }
    }
}

impl Writing {
    /// Puts a record on its way. An extent's records must come here in order.
    pub(super) fn replicate(self: &Arc<Self>, own: Arc<OwnExtent>, batch: u32, record: Bytes, due: Due) -> Replicating {
        let (receipts, record) = (Tally::of(own.holders.len()), self.cx.counted(record));
        let others = (1..own.holders.len()).filter(|&at| !own.holders[at].lost.load(Ordering::Relaxed));
        let standby =
            others.min_by_key(|&at| own.holders[at].rank).filter(|_| self.tails.standbys.are_wanted_by(own.team));
        let entry = |holder| Entry {
            own: own.clone(),
            holder,
            batch,
            record: record.clone(),
            due,
            is_for_standby: standby == Some(holder),
            receipt: receipts.expect(),
        };
        let mut message = None;
        for (at, holder) in own.holders.iter().enumerate() {
            // A record that overtook one would wait for it in the holder's journal, and its company with it.
            let most = if holder.via.is_some() { LARGE_RELAYED } else { LARGE_RECORD };
            if record.len() <= most && holder.alone.load(Ordering::Acquire) == 0 && holder.node != self.cx.me {
                holder.batcher.add(self, entry(at));
                continue;
            }
            holder.alone.fetch_add(1, Ordering::Relaxed);
            let (writing, own, entry) = (self.clone(), own.clone(), entry(at));
            let framed = || self.cx.counted(batcher::message(std::slice::from_ref(&entry), due, true));
            let message = (holder.node != self.cx.me).then(|| message.get_or_insert_with(framed).clone());
            tokio::spawn(async move {
                own.holders[at].batcher.send_alone(&writing, entry, message).await;
                own.holders[at].alone.fetch_sub(1, Ordering::Release);
            });
        }
        let patience = HEDGE.1.max(HEDGE.0 * hurry_the_quickest(&own, due));
        Replicating { own, receipts, due, patience }
    }

    /// Those that have records or a tail here.
    pub fn streams(&self) -> impl Iterator<Item = u128> + use<> {
        self.replica.journal.streams().into_iter().chain(self.tails.streams())
    }

    pub fn drop_tail(self: &Arc<Self>, stream: u128) {
        self.retire_if_own(team_of(stream), stream as u64);
        self.tails.remove(stream);
    }

    pub fn drop_records(&self, stream: u128) {
        self.replica.journal.remove(stream);
    }

    /// Lets go of what is no longer in use.
    pub fn tidy(&self) {
        self.batchers.lock().retain(|_, batcher| Arc::strong_count(batcher) > 1);
        self.relayable.trim();
        self.tails.standbys.records.trim();
        self.chunks.trim();
        self.tails.trim();
        self.views.forget_idle();
        self.cx.metrics.journal_bytes.set(self.replica.journal.bytes() as i64);
    }
}
