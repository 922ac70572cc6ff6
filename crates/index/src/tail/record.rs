//! A batch as a log record. It says what the batch added to the tail, so it makes sense only after those before it.
//!
//! ```text
//! record  = version:u8  batch:varint  packed(entries)  packed(loose text)  count stretch*  note
//! note    = any bytes of the caller's, to the end     from format 4 on
//! packed  = len:varint  (frame length:varint, zstd frame of the next 256 KiB)*
//! stretch = bytes of loose text before it  length  frame:bytes      all in order are the new texts, end to end
//! entries = fields:names  labels:names  count text*  count origin*  count span*  rules  [roles]
//! rules   = u8, the version of those that gave the calls. Release 0.3.0 neither writes nor reads it
//! roles   = u8, the version of the rules that gave them. Clusters before format 7 give none
//! names   = count (length, UTF-8)*                    numbered on from the records before
//! text    = length  (0 for skeleton, else 1 + form)
//! origin  = service:label  values
//! span    = trace:16  span:8  parent:8  start:8  digest:16  end-start  status:u8  name:label  origin  size  call  values
//! call    = code  input tokens  output tokens         from format 5 on; see `call.rs`
//! values  = count (kind, first text as a step from the last, number of texts)*
//!           for a slice of one text, the number is 0 and its tokens follow
//! kind    = 0 for more of the same value, 1 for skeleton, else 2 + the step from the previous value's field
//! ```
//!
//! Numbers without a size are varints. The journal checksums records.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewrack_spans::query::{CallReader, Role};
use tidewrack_spans::{SpanId, SpanKey, TraceId};

use super::frames::{Frame, Frames, LONGEST_STRETCH, stretches};
use super::{Batch, SpanEntry, Tail, Text, Texts, Values};
use crate::Result;
use crate::budget::Pace;
use crate::call::CallEntry;
use crate::codec::{self, Cursor, after_step, corrupt, put_bytes, put_len, put_varint, step};
use crate::form::Form;
use crate::names::NameList;
use crate::recipe::{Kinds, SKELETON};
use crate::row::{parent_of, status_code, status_of};

const VERSION: u8 = crate::FORMAT;
/// What is compressed in one step.
const FRAME: usize = 256 << 10;
const LEVEL: i32 = 1;
/// About how many nanoseconds it takes to write or read a span or origin, and each entry of its values.
const OWNER: usize = 50;
const ENTRY: usize = 20;

/// A log record that is yet to be compressed. It borrows nothing, so that can be done while its batch is indexed.
#[derive(Debug)]
pub struct Draft {
    number: u32,
    entries: Vec<u8>,
    texts: Bytes,
    stretches: Vec<Range<usize>>,
    /// Where the tail looks for their frames.
    frames: Option<Arc<Frames>>,
}

impl Draft {
    /// The record.
    pub async fn finish(self) -> Bytes {
        self.finish_with(&[]).await
    }

    /// The record, with a note that [`Tail::note_of`] finds again.
    pub async fn finish_with(self, note: &[u8]) -> Bytes {
        let mut pace = Pace::default();
        let mut record = Vec::with_capacity((self.entries.len() + self.texts.len()) / 2 + 128);
        record.push(VERSION);
        put_varint(&mut record, self.number);
        pack(&self.entries, &mut record, &mut pace).await;
        let frames = pack_texts(&self.texts, &self.stretches, &mut record, &mut pace).await;
        if let Some(shared) = self.frames {
            shared.set(frames);
        }
        record.extend_from_slice(note);
        record.shrink_to_fit();
        record.into()
    }
}

impl Batch {
    /// `texts` is its chunk.
    pub(super) async fn draft(&mut self, texts: Bytes) -> Draft {
        let mut pace = Pace::default();
        // Room for the usual lengths of all numbers, since names can be too long to move again.
        let entries = self.texts.len() + self.origin_values.texts.len() + self.span_values.texts.len();
        let names = self.fields.stored_len() + self.labels.stored_len();
        let out = &mut Vec::with_capacity(names + 6 * entries + 80 * (self.spans.len() + self.services.len()));
        self.fields.write_paced(out, &mut pace).await;
        self.labels.write_paced(out, &mut pace).await;
        put_len(out, self.texts.len());
        for text in &self.texts {
            put_varint(out, text.len);
            put_varint(out, text.form.map_or(0, |form| 1 + u32::from(form.0)));
            pace.spent(10).await;
        }
        put_len(out, self.services.len());
        for (&service, values) in self.services.iter().zip(self.origin_values.owners()) {
            put_varint(out, service);
            write_values(values, out, &mut pace).await;
        }
        put_len(out, self.spans.len());
        for (span, values) in self.spans.iter().zip(self.span_values.owners()) {
            write_span(span, out);
            write_values(values, out, &mut pace).await;
        }
        out.push(CallReader::RULES);
        out.extend(self.has_roles.then_some(Role::RULES));
        let stretches = stretches(&self.texts);
        self.frames = (!stretches.is_empty()).then(Arc::default);
        Draft { stretches, frames: self.frames.clone(), number: self.number, entries: std::mem::take(out), texts }
    }
}

impl Tail {
    /// The log record of a batch without spans, which has only a note. A tail that goes on must [skip](Tail::skip_to) it.
    pub async fn blank_record(number: u32, note: &[u8]) -> Bytes {
        Batch { number, ..Batch::default() }.draft(Bytes::new()).await.finish_with(note).await
    }

    /// What a log record says that its entries take once they are unpacked. They are long only if its field names are.
    pub fn entry_bytes(record: &[u8]) -> usize {
        let mut record = Cursor(record);
        record.byte().and_then(|_| record.u32()).and_then(|_| record.u32()).unwrap_or(0) as usize
    }

    /// The same for the text that it adds.
    pub fn text_bytes_of(record: &[u8]) -> usize {
        skip_batch(&mut Cursor(record)).unwrap_or(0)
    }

    /// The note that a log record was [finished with](Draft::finish_with). Those of earlier formats have an empty one.
    pub fn note_of(record: &[u8]) -> &[u8] {
        let mut rest = Cursor(record);
        skip_batch(&mut rest).map_or(&[], |_| rest.0)
    }

    /// The key, end time and digest of each span of a log record. That needs none of the records before it.
    pub async fn identities_of(record: &[u8]) -> Result<Vec<(SpanKey, u64, [u8; 16])>> {
        let (mut record, pace) = (Cursor(record), &mut Pace::default());
        let version = read_version(&mut record)?;
        let (number, entries) = (record.u32()?, unpack(&mut record, pace).await?);
        let (bytes, mut spans) = (&mut Cursor(&entries), Vec::new());
        for _ in 0..2 {
            NameList::read_paced(bytes, pace).await?;
        }
        for _ in 0..2 * bytes.count()? {
            bytes.u32()?;
            pace.spent(10).await;
        }
        for _ in 0..bytes.count()? {
            bytes.u32()?;
            read_values(bytes, u32::MAX, u32::MAX, &mut Values::default(), pace).await?;
        }
        for _ in 0..bytes.count()? {
            let span = read_span(bytes, number, version)?;
            spans.push((span.key, span.end, span.digest));
            read_values(bytes, u32::MAX, u32::MAX, &mut Values::default(), pace).await?;
        }
        Ok(spans)
    }

    /// Reads the next batch, and checks every number that could make the tail panic later.
    pub(super) async fn read_record(&self, record: &[u8]) -> Result<Batch> {
        let known = [self.fields.len(), self.texts.len() as u32, self.origins() as u32];
        let batch = Batch::read(record, known).await?;
        if batch.number == self.batches() { Ok(batch) } else { Err(corrupt("a log record is out of order")) }
    }
}

impl Batch {
    /// Reads one that follows so many fields, texts and origins.
    pub(super) async fn read(record: &[u8], [old_fields, old_texts, old_origins]: [u32; 3]) -> Result<Batch> {
        let (mut record, pace) = (Cursor(record), &mut Pace::default());
        let (version, number) = (read_version(&mut record)?, record.u32()?);
        let entries = unpack(&mut record, pace).await?;
        let bytes = &mut Cursor(&entries);
        let (fields, labels) = (NameList::read_paced(bytes, pace).await?, NameList::read_paced(bytes, pace).await?);
        let (chunk, frames) = unpack_texts(&mut record, pace).await?;
        let mut batch = Batch { number, chunk, fields, labels, ..Batch::default() };
        if !frames.is_empty() {
            batch.frames.insert(Arc::default()).set(frames);
        }

        let mut rest = Cursor(&batch.chunk);
        for _ in 0..bytes.count()? {
            let (at, len) = ((batch.chunk.len() - rest.0.len()) as u32, bytes.u32()?);
            let form = bytes.u32()?.checked_sub(1).map(|form| Form(form as u16));
            rest.take(len as usize)?;
            batch.texts.push(Text { chunk: number, at, len, form });
            pace.spent(20).await;
        }
        let fields = old_fields + batch.fields.len();
        let texts = old_texts + batch.texts.len() as u32;
        for _ in 0..bytes.count()? {
            batch.services.push(bytes.u32()?);
            read_values(bytes, fields, texts, &mut batch.origin_values, pace).await?;
        }
        for _ in 0..bytes.count()? {
            let span = read_span(bytes, number, version)?;
            if span.origin as usize >= old_origins as usize + batch.services.len() {
                return Err(corrupt("a span has an unknown origin"));
            }
            batch.spans.push(span);
            read_values(bytes, fields, texts, &mut batch.span_values, pace).await?;
        }
        if bytes.0.first() != Some(&CallReader::RULES) {
            batch.spans.iter_mut().for_each(|span| span.call = CallEntry::default());
        }
        batch.has_roles = bytes.0.get(1) == Some(&Role::RULES);
        Ok(batch)
    }
}

fn read_version(record: &mut Cursor) -> Result<u8> {
    let version = record.byte()?;
    codec::check_version("a log record", version, VERSION).map(|()| version)
}

fn write_span(span: &SpanEntry, out: &mut Vec<u8>) {
    out.extend_from_slice(&span.key.trace.0);
    out.extend_from_slice(&span.key.span.0);
    out.extend_from_slice(&span.parent.unwrap_or_default().0);
    out.extend_from_slice(&span.key.start.to_le_bytes());
    out.extend_from_slice(&span.digest);
    put_varint(out, span.end.wrapping_sub(span.key.start));
    out.push(status_code(span.status));
    let CallEntry { code, tokens: [input, output] } = span.call;
    [span.name, span.origin, span.size, code, input, output].into_iter().for_each(|number| put_varint(out, number));
}

fn read_span(bytes: &mut Cursor, batch: u32, version: u8) -> Result<SpanEntry> {
    let (trace, span, parent) = (TraceId(bytes.array()?), SpanId(bytes.array()?), parent_of(bytes.array()?));
    let key = SpanKey { start: u64::from_le_bytes(bytes.array()?), trace, span };
    Ok(SpanEntry {
        key,
        parent,
        batch,
        digest: bytes.array()?,
        end: key.start.wrapping_add(bytes.u64()?),
        status: status_of(bytes.byte()?.into())?,
        name: bytes.u32()?,
        origin: bytes.u32()?,
        size: bytes.u32()?,
        call: match version {
            ..5 => CallEntry::default(),
            _ => CallEntry { code: bytes.u32()?, tokens: [bytes.u32()?, bytes.u32()?] },
        },
    })
}

async fn write_values(values: &[Texts], out: &mut Vec<u8>, pace: &mut Pace) {
    put_len(out, values.len());
    let (mut kinds, mut next) = (Kinds::default(), 0);
    for texts in values {
        put_varint(out, kinds.encode(texts.field, texts.opens));
        put_varint(out, step(next, texts.first));
        if texts.slice > 0 {
            out.push(0);
        }
        put_varint(out, if texts.slice > 0 { texts.slice.into() } else { texts.count });
        next = texts.first + texts.count;
        pace.spent(ENTRY).await;
    }
    pace.spent(OWNER).await;
}

/// Adds one owner's values, which may use numbers below `fields` and `texts`.
async fn read_values(
    bytes: &mut Cursor<'_>,
    fields: u32,
    texts: u32,
    values: &mut Values,
    pace: &mut Pace,
) -> Result<()> {
    let (mut kinds, mut next) = (Kinds::default(), 0);
    let entries = bytes.count()?;
    values.texts.reserve(entries);
    for entry in 0..entries {
        let (field, opens) = kinds.decode(bytes.u64()?);
        let (first, count) = (after_step(next, bytes.u32()?), bytes.u32()?);
        let (count, slice) = if count == 0 { (1, bytes.u32()? as u16) } else { (count, 0) };
        next = first.saturating_add(count);
        if next > texts || (field >= fields && field != SKELETON) || (entry == 0 && !opens) {
            return Err(corrupt("a value has an unknown field or text"));
        }
        values.texts.push(Texts { first, count, field, opens, slice });
        pace.spent(ENTRY).await;
    }
    values.ends.push(values.texts.len());
    pace.spent(OWNER).await;
    Ok(())
}

async fn pack_texts(texts: &[u8], stretches: &[Range<usize>], out: &mut Vec<u8>, pace: &mut Pace) -> Vec<Frame> {
    let starts = std::iter::once(0).chain(stretches.iter().map(|stretch| stretch.end));
    let ends = stretches.iter().map(|stretch| stretch.start).chain([texts.len()]);
    let loose: Vec<&[u8]> = starts.zip(ends).map(|(start, end)| &texts[start..end]).collect();
    match loose[..] {
        [all] => pack(all, out, pace).await,
        _ => pack(&loose.concat(), out, pace).await,
    }
    put_len(out, stretches.len());
    let (mut frames, mut zstd) = (Vec::new(), Vec::new());
    for (stretch, before) in stretches.iter().zip(loose) {
        zstd.clear();
        codec::compress(&texts[stretch.clone()], LEVEL, &mut zstd);
        put_len(out, before.len());
        put_len(out, stretch.len());
        put_bytes(out, &zstd);
        frames.push(Frame { bytes: stretch.clone(), zstd: zstd.clone() });
        pace.spent(2 * stretch.len()).await;
    }
    frames
}

async fn unpack_texts(record: &mut Cursor<'_>, pace: &mut Pace) -> Result<(Vec<u8>, Vec<Frame>)> {
    let loose = unpack(record, pace).await?;
    let stretches = record.count()?;
    if stretches == 0 {
        return Ok((loose, Vec::new()));
    }
    let (mut loose, mut texts, mut frames) = (Cursor(&loose), Vec::new(), Vec::new());
    for _ in 0..stretches {
        texts.extend_from_slice(loose.take(record.u32()? as usize)?);
        let (start, len, zstd) = (texts.len(), record.u32()? as usize, record.bytes()?);
        if len > LONGEST_STRETCH || u32::try_from(start + len).is_err() {
            return Err(corrupt("a log record is too long"));
        }
        codec::decompress(zstd, len, &mut texts)?;
        frames.push(Frame { bytes: start..start + len, zstd: zstd.to_vec() });
        pace.spent(len).await;
    }
    texts.extend_from_slice(loose.0);
    texts.shrink_to_fit();
    Ok((texts, frames))
}

async fn pack(raw: &[u8], out: &mut Vec<u8>, pace: &mut Pace) {
    put_len(out, raw.len());
    let mut frame = Vec::new();
    for part in raw.chunks(FRAME) {
        frame.clear();
        codec::compress(part, LEVEL, &mut frame);
        put_bytes(out, &frame);
        pace.spent(2 * part.len()).await;
    }
}

/// Returns the length of the text that it adds.
fn skip_batch(record: &mut Cursor) -> Result<usize> {
    record.byte().and_then(|_| record.u32()).and_then(|_| skip_packed(record))?;
    let mut text = skip_packed(record)?;
    for _ in 0..record.count()? {
        text += record.u32().and_then(|_| record.u32())? as usize;
        record.bytes()?;
    }
    Ok(text)
}

/// Returns the length that it would have unpacked.
fn skip_packed(record: &mut Cursor) -> Result<usize> {
    let len = record.u32()? as usize;
    (0..len.div_ceil(FRAME)).try_for_each(|_| record.bytes().map(drop)).map(|()| len)
}

async fn unpack(record: &mut Cursor<'_>, pace: &mut Pace) -> Result<Vec<u8>> {
    let len = record.u32()? as usize;
    // It grows with the frames that do decompress, so a false length allocates little.
    let mut raw = Vec::new();
    while raw.len() < len {
        let part = FRAME.min(len - raw.len());
        if raw.capacity() - raw.len() < part {
            raw.reserve_exact((len - raw.len()).min(8 * (raw.len() + part)));
        }
        codec::decompress(record.bytes()?, part, &mut raw)?;
        pace.spent(part).await;
    }
    Ok(raw)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Format 3 acknowledged records with up to 3 GiB of field names.
    #[test]
    fn entries_of_over_a_gib_are_unpacked() {
        let (frames, mut frame, mut packed) = ((1 << 30) / FRAME + 1, Vec::new(), Vec::new());
        codec::compress(&[7; FRAME], LEVEL, &mut frame);
        put_len(&mut packed, frames * FRAME);
        (0..frames).for_each(|_| put_bytes(&mut packed, &frame));
        let raw = futures::executor::block_on(unpack(&mut Cursor(&packed), &mut Pace::default()));
        assert_eq!(raw.map(|raw| raw.len()).ok(), Some(frames * FRAME));
    }
}
