//! Gets the spans out of an extent's log records though some records before them are lost.
//!
//! A record numbers its texts and origins on from those before it, and does not say from where. But its last text is its last span's
//! skeleton, and its last origin is the highest that its spans have. A span counts as whole only if it has its digest.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewrack_spans::otlp::{Origin, Span};

use super::{Batch, Text, Texts};
use crate::Result;
use crate::budget::{Pace, heap};
use crate::codec::{Cursor, corrupt, utf8};
use crate::form::{Form, Joiner, Role};
use crate::recipe::{SKELETON, SkeletonReader};

/// Stands for each byte of text that was in a lost record.
const FILLER: u8 = b'?';

/// What the records of one extent have added so far.
#[derive(Debug, Default)]
pub struct Salvage {
    /// Each record's texts and their bytes, by the number of the first.
    texts: BTreeMap<u32, (Vec<Text>, Vec<u8>)>,
    origins: BTreeMap<u32, Arc<Origin>>,
    memory: usize,
}

/// A span of a log record.
#[derive(Debug)]
pub struct Salvaged {
    /// Its ids and times are right in any case.
    pub span: Span,
    /// If not, it has question marks for the text that was in a lost record, or lacks its resource and scope.
    pub is_whole: bool,
}

impl Salvage {
    /// The spans of the next record that is left.
    pub async fn read(&mut self, record: &[u8]) -> Result<Vec<Salvaged>> {
        let Batch { chunk, texts, spans, origin_values, span_values, .. } =
            Batch::read(record, [u32::MAX / 2; 3]).await?;
        let (Some(last_text), Some(last_origin)) = (span_values.texts.last(), spans.iter().map(|it| it.origin).max())
        else {
            return Ok(Vec::new());
        };
        let first = |last: u32, count: usize| {
            (last + 1).checked_sub(count as u32).ok_or_else(|| corrupt("a log record has more than its spans use"))
        };
        let (mut pace, mut salvaged) = (Pace::default(), Vec::with_capacity(spans.len()));
        self.memory += heap(&texts) + heap(&chunk);
        self.texts.insert(first(last_text.first, texts.len())?, (texts, chunk));
        for (number, values) in (first(last_origin, origin_values.ends.len())?..).zip(origin_values.owners()) {
            let (mut resource, len) = self.message(values, true, &mut pace).await?;
            self.memory += resource.len();
            let scope = resource.split_off(len.min(resource.len()));
            self.origins.extend(Origin::new(resource, scope).map(|origin| (number, Arc::new(origin))));
        }
        for (entry, values) in spans.iter().zip(span_values.owners()) {
            let origin = self.origins.entry(entry.origin).or_default().clone();
            let (body, _) = self.message(values, false, &mut pace).await?;
            let span = Span::new(origin, body).map_err(|_| corrupt("a span is invalid"))?;
            salvaged.push(Salvaged { is_whole: span.digest().to_le_bytes() == entry.digest, span });
        }
        Ok(salvaged)
    }

    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        self.memory
    }

    /// The texts of a value, with `None` for those that are lost.
    fn pieces(&self, value: &[Texts]) -> Vec<Option<(&[u8], Form)>> {
        let piece = |id: u32| {
            let (first, (texts, chunk)) = self.texts.range(..=id).next_back()?;
            let (bytes, form) = texts.get((id - first) as usize)?.of(chunk);
            Some((bytes, form.unwrap_or_default()))
        };
        value.iter().flat_map(|texts| texts.first..texts.first + texts.count).map(piece).collect()
    }

    /// A span's or an origin's message, and the length of an origin's resource.
    async fn message(&self, all: &[Texts], is_origin: bool, pace: &mut Pace) -> Result<(Bytes, usize)> {
        let (values, skeleton) = all.split_at(all.partition_point(|texts| texts.field != SKELETON));
        let parts = Vec::from_iter(self.pieces(skeleton).into_iter().flatten().map(|(bytes, _)| bytes));
        let (mut skeleton, mut message) = (SkeletonReader::new(&parts, is_origin).await?, Vec::new());
        let values = Vec::from_iter(values.chunk_by(|_, next| !next.opens));
        for value in values {
            let before = message.len();
            if let Some(gap) = skeleton.next_gap()? {
                copy_literal(&mut skeleton, gap, &mut message)?;
                append_value(&self.pieces(value), &mut message)?;
            }
            pace.spent(100 + message.len() - before).await;
        }
        let rest = skeleton.literal_len();
        copy_literal(&mut skeleton, rest, &mut message)?;
        Ok((message.into(), skeleton.resource_len))
    }
}

fn copy_literal(skeleton: &mut SkeletonReader, len: usize, message: &mut Vec<u8>) -> Result<()> {
    let end = message.len() + len;
    while message.len() < end {
        message.extend_from_slice(skeleton.literal(end - message.len())?);
    }
    Ok(())
}

/// A value with lost pieces gets the length that the message gives it, so all around it stays in its place.
fn append_value(pieces: &[Option<(&[u8], Form)>], message: &mut Vec<u8>) -> Result<()> {
    let (start, mut hole, mut joiner) = (message.len(), None, Joiner::default());
    let mut apart = pieces.iter().flatten().filter(|(_, form)| form.role() == Role::Bytes);
    for piece in pieces {
        let Some(piece @ (text, form)) = piece else {
            // Nothing tells which lifted strings are still open.
            (hole, joiner) = (hole.or(Some(message.len())), Joiner::default());
            continue;
        };
        let (own, count) = match form.role() {
            Role::Text => (Some(piece), 0),
            Role::Place => (None, utf8(text)?.parse().map_err(|_| corrupt("a place has no count"))?),
            Role::StandIn | Role::Bytes => (None, 0),
        };
        for (text, form) in own.into_iter().chain(apart.by_ref().take(count)) {
            joiner.push(*form, text, message)?;
        }
    }
    if let Some(hole) = hole {
        let lacking = (start + length_before(&message[..start])?).checked_sub(message.len());
        let lacking = lacking.ok_or_else(|| corrupt("a value is longer than its message says"))?;
        message.splice(hole..hole, std::iter::repeat_n(FILLER, lacking));
    }
    Ok(())
}

/// The varint that these bytes end with. It follows a tag, whose last byte is below 128 too.
fn length_before(bytes: &[u8]) -> Result<usize> {
    let len = 1 + bytes.iter().rev().skip(1).take_while(|&&byte| byte >= 0x80).count();
    Ok(Cursor(&bytes[bytes.len().saturating_sub(len)..]).u32()? as usize)
}
