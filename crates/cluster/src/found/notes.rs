//! What each log record says of its request. After a loss, that is all the evidence of what became of it.
//!
//! Order matters only between copies of one span with the same end. A request that meets such a copy, in the ledger or in its own
//! extent, is acknowledged only once a *receipt* in that extent has its sequence number. So a receipt is as safe as the spans are.
//! A request that names a revision always needs one, since a holder can have its spans and lack its refusal.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_index::Tail;
use tidewrack_mesh::Addr;
use tidewrack_spans::SpanKey;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::{Doubtful, State, Terms};
use crate::{
    base::{
        Context,
        fault::{Fault, Outcome},
        peer::{Call, Service, frame},
    },
    ledger::{TeamId, epoch::Epoch, found::Claim, v4},
    tails::{self, Replica},
};

/// Stored as postcard at the end of a log record, from format 4 on.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Note {
    /// Part `at` of a request that has `of`.
    Part { request: Request, at: u32, of: u32 },
    /// A record without spans: the request was committed with this sequence number. Its [`Terms`] may follow.
    Receipt { request: u64, saved: u64 },
    /// A stray that format 4 was saving again.
    Stray { sight: v4::Sight, turn: v4::Turn },
    /// A record without spans: the request was refused for its revision or its key.
    Refusal { request: u64 },
    /// Spans from the lost and found.
    Replay { loss: Epoch, claim: Claim },
}

/// One try at saving a request.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub id: u64,
    pub key: KeyTag,
    /// A sequence number that the team had reached when it began, or [`Self::GUARDED`].
    pub seen: u64,
    /// Its gateway's clock then, in milliseconds.
    pub began: u64,
}

impl Request {
    /// Says that its client names a revision. Release 0.3.0 stores `seen` and never reads it, so this needs no new format.
    pub const GUARDED: u64 = u64::MAX;
}

/// The start of an API key's hash.
pub type KeyTag = [u8; 8];

pub fn tag(key: &[u8; 32]) -> KeyTag {
    std::array::from_fn(|at| key[at])
}

impl Note {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a note is plain numbers")
    }
}

impl Terms {
    /// What follows a receipt's note, where 0.3.0 does not look. It starts with a zero, since format 4 has a time there.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![0]).expect("terms are plain numbers")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[0])?).ok()
    }
}

/// One version of a span, in brief.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Print {
    /// See [`hash_of`].
    pub key: u128,
    pub end: u64,
    /// A hash of its content.
    pub content: u64,
}

pub fn hash_of(key: &SpanKey) -> u128 {
    xxh3_128_with_seed(&[&key.trace.0[..], &key.span.0].concat(), key.start)
}

/// What a record says without the records before it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Noted {
    /// Formats before 4 have none.
    pub note: Option<Note>,
    /// `None` if they can't be decoded.
    pub spans: Option<Vec<Print>>,
    /// Those of a receipt. They are sent as the reply's payload, which 0.3.0 leaves empty and ignores.
    #[serde(skip)]
    pub terms: Option<Terms>,
}

/// Asks a node about those of an extent's batches that it can read.
#[derive(Serialize, Deserialize)]
pub struct Notes {
    stream: u128,
    batches: Vec<u32>,
}

impl Call for Notes {
    const SERVICE: Service = Service::Notes;
    type Server = Replica;
    type Reply = BTreeMap<u32, Noted>;

    async fn serve(self, replica: Arc<Replica>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let (mut noted, mut terms) = (BTreeMap::new(), Vec::new());
        for batch in self.batches {
            let Some(record) = replica.record(self.stream, batch).await else { continue };
            let print =
                |(key, end, digest): (_, _, [u8; 16])| Print { key: hash_of(&key), end, content: xxh3_64(&digest) };
            let spans = Tail::identities_of(&record).await.ok().map(|spans| spans.into_iter().map(print).collect());
            let (note, rest) = postcard::take_from_bytes(Tail::note_of(&record)).ok().unzip();
            terms.extend(rest.and_then(Terms::decode).map(|terms| (batch, terms)));
            noted.insert(batch, Noted { note, spans, terms: None });
        }
        Ok((noted, postcard::to_stdvec(&terms).map_err(Fault::elsewhere)?))
    }
}

impl Notes {
    async fn ask(&self, cx: &Context, holder: &Addr) -> Outcome<BTreeMap<u32, Noted>> {
        let (mut noted, payload) = cx.send::<Self>(holder, frame(self, Vec::new())).await?;
        if !payload.is_empty() {
            for (batch, terms) in postcard::from_bytes::<Vec<_>>(&payload).map_err(Fault::elsewhere)? {
                noted.entry(batch).and_modify(|noted| noted.terms = Some(terms));
            }
        }
        Ok(noted)
    }
}

/// Reads each of an extent's batches from the first holder that can. It fails if one that does not answer may have more.
pub async fn read_notes(
    cx: &Context,
    stream: u128,
    mut batches: Vec<u32>,
    holders: &[Addr],
) -> Outcome<BTreeMap<u32, Noted>> {
    let (mut noted, mut outcome) = (BTreeMap::new(), Ok(()));
    for holder in holders {
        match (Notes { stream, batches: batches.clone() }).ask(cx, holder).await {
            Ok(more) => noted.extend(more),
            Err(fault) => outcome = Err(fault),
        }
        batches.retain(|batch| !noted.contains_key(batch));
        if batches.is_empty() {
            return Ok(noted);
        }
    }
    outcome.map(|()| noted)
}

/// These batches of an extent, each with what its record says.
pub async fn with_notes(
    cx: &Context,
    (team, extent): (TeamId, u64),
    states: BTreeMap<u32, State>,
    holders: &[Addr],
) -> Outcome<Doubtful> {
    if states.is_empty() {
        return Ok(Doubtful::new());
    }
    let (stream, numbers) = (tails::stream(team, extent), states.keys().copied().collect());
    let mut noted = read_notes(cx, stream, numbers, holders).await?;
    let with_note = |(batch, state)| ((extent, batch), (state, noted.remove(&batch).unwrap_or_default()));
    Ok(states.into_iter().map(with_note).collect())
}
