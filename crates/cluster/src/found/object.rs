//! Reads and writes the objects of the lost and found.
//!
//! One is a zstd frame of an OTLP `ExportTraceServiceRequest`, stored in checksummed pages like any other object. A raw one
//! has a postcard list of log records in place of the request.

use std::sync::Arc;

use bytes::Bytes;
use tidewrack_engine::{Permit, Reuse, Upload, Work};
use tidewrack_index::{Output, Tail};
use tidewrack_spans::{
    SpanKey,
    note::STARTS,
    otlp::{self, Span},
};

use crate::{
    Reason,
    base::{
        fault::{Fault, Outcome},
        objects::Uploader,
    },
    ledger::{
        epoch::Epoch,
        found::{Claim, Entry, FoundObject, Stage},
    },
};

/// An object has no more than this before it is compressed, unless one batch does.
pub const MOST_BYTES: usize = 4 << 20;
/// The spans of one trace repeat each other, so the window covers all of an object.
const WINDOW_LOG: u32 = MOST_BYTES.ilog2();

/// What will be one object.
#[derive(Default)]
pub struct Draft {
    content: Vec<u8>,
    /// The start times of its spans.
    starts: Vec<u64>,
    entries: Vec<Entry>,
}

impl Draft {
    pub fn of_spans(spans: &[Span], entries: Vec<Entry>) -> Self {
        Self { content: otlp::encode(spans), starts: spans.iter().map(Span::time).collect(), entries }
    }

    /// An annotation, and a record whose spans can't be told, count as being from the time `latest`.
    pub async fn of_records(records: &[Bytes], latest: u64) -> Outcome<Self> {
        let mut starts = Vec::new();
        for record in records {
            let time = |(key, ..): (SpanKey, _, _)| if STARTS.contains(&key.start) { latest } else { key.start };
            match Tail::identities_of(record).await {
                Ok(spans) => starts.extend(spans.into_iter().map(time)),
                Err(_) => starts.push(latest),
            }
        }
        let content = postcard::to_stdvec(&Vec::from_iter(records.iter().map(|record| &record[..])));
        let entries = vec![Entry::Listed(Reason::Unreadable); records.len()];
        Ok(Self { content: content.map_err(Fault::elsewhere)?, starts, entries })
    }

    /// Adds the spans of another, unless it would then be too long or have more than `most_spans`.
    pub fn absorb(&mut self, other: &Self, most_spans: usize) -> bool {
        let fits = self.content.len() + other.content.len() <= MOST_BYTES
            && self.entries.len() + other.entries.len() <= most_spans;
        if fits {
            self.content.extend(&other.content);
            self.starts.extend(&other.starts);
            self.entries.extend(&other.entries);
        }
        fits
    }

    /// The first and the last of its start times.
    pub fn starts(&self) -> (u64, u64) {
        (*self.starts.iter().min().unwrap_or(&0), *self.starts.iter().max().unwrap_or(&0))
    }

    pub async fn upload(self, work: &Work, out: &mut Uploader, (loss, claim): (Epoch, Claim)) -> Outcome<FoundObject> {
        let (starts, Self { content, entries, .. }) = (self.starts(), self);
        let (bytes, _memory) = (content.len() as u64, work.charge(2 * content.len() + Upload::MEMORY));
        let compress = async move {
            let mut compressor = zstd::bulk::Compressor::new(1)?;
            compressor.window_log(WINDOW_LOG)?;
            compressor.compress(&content)
        };
        out.write(work.run(compress).await.map_err(Fault::elsewhere)?.into()).await?;
        Ok(FoundObject {
            object: out.finish().await?,
            bytes,
            loss,
            claim,
            stage: if entries.contains(&Entry::Due) { Stage::Due } else { Stage::Final },
            entries,
            starts,
            purged_through: 0,
            damaged: false,
            judged_at: 0,
        })
    }
}

async fn content_of(found: &FoundObject, work: &Work) -> Outcome<(Bytes, Permit)> {
    let (object, bytes) = (found.object, found.bytes as usize);
    let memory = work.reserve_step(object.len as usize + bytes + found.entries.len() * size_of::<Span>()).await?;
    let stored = work.read(object.id, object.len, std::slice::from_ref(&(0..object.len)), Reuse::Never).await?;
    let content = work.run(async move { zstd::bulk::decompress(&stored[0], bytes) }).await;
    Ok((content.map_err(Fault::elsewhere)?.into(), memory))
}

/// An object's spans, one for each entry, and the memory that covers them.
pub async fn spans_of(found: &Arc<FoundObject>, work: &Work) -> Outcome<(Vec<Span>, Permit)> {
    let (content, memory) = content_of(found, work).await?;
    let spans = work.run(async move { otlp::parse_saved(content) }).await.map_err(Fault::elsewhere)?;
    if spans.len() == found.entries.len() { Ok((spans, memory)) } else { Err(Fault::garbled()) }
}

/// The same for a raw one.
pub async fn records_of(found: &Arc<FoundObject>, work: &Work) -> Outcome<(Vec<Bytes>, Permit)> {
    let (content, memory) = content_of(found, work).await?;
    let records: Vec<&[u8]> = postcard::from_bytes(&content).map_err(Fault::elsewhere)?;
    Ok((records.into_iter().map(|record| content.slice_ref(record)).collect(), memory))
}
