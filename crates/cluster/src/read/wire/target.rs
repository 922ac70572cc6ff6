//! What a coordinator tells a searcher of one source.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewrack_index::{Filter, Mark, Place, Segment, Visible, volume::Volume};
use tidewrack_spans::TraceId;

use crate::ledger::{Extent, VOID};

#[derive(Serialize, Deserialize)]
pub struct Target {
    /// The coordinator's number for it, which comes back with its results.
    pub tag: u32,
    pub stored: Stored,
    #[serde(with = "packed")]
    pub marks: Vec<Mark>,
    /// Its spans that start earlier have expired.
    pub retain_from: u64,
    /// The hits whose snippets or spans are wanted.
    pub places: Vec<Place>,
    /// The size of their spans.
    pub span_bytes: u64,
}

impl Target {
    /// All that decides which of a segment's spans a search sees, but for deleted traces. A cutoff before its first span, and a
    /// snapshot after its last change, make no difference.
    pub fn shown(&self, snapshot: u64, filter: &Filter) -> Option<(&Segment, &[Mark], u64, u64)> {
        let Stored::Segment(segment) = &self.stored else { return None };
        let start = filter.start.max(self.retain_from).max(segment.first_time());
        let changes = [segment.last_saved, segment.last_replaced, segment.dead.last_replaced()];
        let last_change = self.marks.iter().map(|mark| mark.replaced).chain(changes).max()?;
        Some((segment, &self.marks, start, snapshot.min(last_change)))
    }

    pub fn visible(&self, snapshot: u64, deleted: &Arc<[TraceId]>) -> Visible {
        Visible { snapshot, marks: self.marks.clone(), deleted: deleted.clone() }
    }

    /// Its segment, or those of its volume that are asked about.
    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        let all = [self].into_iter().chain(self.columns().iter().map(|(_, target)| &**target));
        all.filter_map(|target| if let Stored::Segment(segment) = &target.stored { Some(segment) } else { None })
    }

    /// Only a volume has any.
    pub fn columns(&self) -> &[(u32, Arc<Target>)] {
        if let Stored::Volume { columns, .. } = &self.stored { columns } else { &[] }
    }

    /// The size of those segments.
    pub fn stored_bytes(&self) -> u64 {
        self.segments().map(|segment| segment.object.len).sum()
    }
}

/// How many hits the targets name.
pub fn places(targets: &[Arc<Target>]) -> usize {
    targets.iter().map(|target| target.places.len()).sum()
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most are segments")]
pub enum Stored {
    Extent {
        id: u64,
        batches: Batches,
    },
    Segment(Segment),
    /// Some of a volume's segments, each after the number of its column. It has the first one's tag. Format 7.
    Volume {
        volume: Volume,
        columns: Vec<(u32, Arc<Target>)>,
    },
}

/// The batches of an extent that a snapshot has.
#[derive(Serialize, Deserialize)]
pub enum Batches {
    /// Each one's sequence number, or 0. Marks name copies by these.
    Numbered(Vec<u64>),
    /// So many, but for a few. That is far shorter, and enough for a target without marks.
    Counted { count: u32, hidden: Vec<u32> },
}

impl Batches {
    pub fn counted(extent: &Extent, snapshot: u64) -> Self {
        const _: () = assert!(VOID == u64::MAX, "a void batch is after every snapshot");
        let hidden = (0..).zip(&extent.saved).filter(|(_, saved)| !(1..=snapshot).contains(saved));
        Self::Counted { count: extent.saved.len() as u32, hidden: hidden.map(|(batch, _)| batch).collect() }
    }

    pub fn count(&self) -> u32 {
        match self {
            Self::Numbered(saved) => saved.len() as u32,
            Self::Counted { count, .. } => *count,
        }
    }

    /// For each batch, a sequence number that is in the snapshot exactly if the batch is.
    pub fn saved(&self) -> Vec<u64> {
        match self {
            Self::Numbered(saved) => saved.clone(),
            Self::Counted { count, hidden } => {
                let mut saved = vec![1; *count as usize];
                hidden.iter().for_each(|&batch| saved.get_mut(batch as usize).into_iter().for_each(|it| *it = 0));
                saved
            }
        }
    }
}

/// Marks as one string of bytes. Field by field, and an id byte by byte, they were a fifth of a live team's search.
mod packed {
    use bytes::{Buf, BufMut, Bytes};
    use serde::{Deserialize, Deserializer, Serializer};
    use tidewrack_index::Mark;
    use tidewrack_spans::{SpanId, SpanKey, TraceId};

    const LEN: usize = 48;

    pub fn serialize<S: Serializer>(marks: &[Mark], out: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::with_capacity(LEN * marks.len());
        for Mark { key, saved, replaced } in marks {
            bytes.put_slice(&key.trace.0);
            bytes.put_slice(&key.span.0);
            [key.start, *saved, *replaced].into_iter().for_each(|number| bytes.put_u64_le(number));
        }
        out.serialize_bytes(&bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Mark>, D::Error> {
        let mark = |mut bytes: &[u8]| {
            let (trace, span) = (TraceId(bytes.get_u128().to_be_bytes()), SpanId(bytes.get_u64().to_be_bytes()));
            let [start, saved, replaced] = [(); 3].map(|()| bytes.get_u64_le());
            Mark { key: SpanKey { start, trace, span }, saved, replaced }
        };
        Ok(Bytes::deserialize(from)?.chunks_exact(LEN).map(mark).collect())
    }
}
