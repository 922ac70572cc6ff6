//! Cuts incoming spans into texts, and keeps those that the tail lacks.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewrack_spans::otlp::{Origin, Span, Value};
use tidewrack_spans::text::{Mode, cut};

use super::record::Counts;
use super::{OriginEntry, SpanEntry, Tail, Text, Texts, Unindexed};
use crate::budget::Pace;
use crate::codec::put_len;
use crate::recipe::{SKELETON, Skeleton};

/// A skeleton is stored in parts of this size, so that a large bytes attribute makes no large block.
const SKELETON_PART: usize = 64 << 10;

/// One value of a message, or one piece of it.
struct Part<'a> {
    field: u32,
    opens: bool,
    text: PartText<'a>,
}

enum PartText<'a> {
    Piece(&'a str, Mode),
    Int(i64),
}

/// A message taken apart.
#[derive(Default)]
struct Parts<'a> {
    parts: Vec<Part<'a>>,
    skeleton: Skeleton,
}

impl<'a> Parts<'a> {
    #[inline]
    fn add(&mut self, field: u32, value: Value<'a>) {
        let mut opens = true;
        let mut push = |text| self.parts.push(Part { field, opens: std::mem::take(&mut opens), text });
        match value {
            Value::Text { text: "", .. } => push(PartText::Piece("", Mode::PLAIN)),
            Value::Text { text, .. } => cut(text, |piece, mode| push(PartText::Piece(&text[piece], mode))),
            Value::Bool(value) => push(PartText::Piece(if value { "true" } else { "false" }, Mode::PLAIN)),
            Value::Int(value) => push(PartText::Int(value)),
        }
        self.skeleton.value(match value {
            Value::Text { text, at } => Some(at..at + text.len()),
            _ => None,
        });
    }
}

impl Tail {
    /// Adds the next batch, whose keys are distinct, and returns its log record. The record is compressed, and holds
    /// only text that is new to this tail. The future must run to its end.
    pub async fn append(&mut self, spans: &[Span]) -> Bytes {
        let before = Counts::of(self);
        let batch = self.batches();
        self.chunks.push(Vec::new());
        let mut pace = Pace::default();
        let mut parts = Parts::default();
        let mut last_origin: Option<(&Arc<Origin>, u32)> = None;
        for span in spans {
            let origin = match last_origin {
                Some((last, number)) if Arc::ptr_eq(last, &span.origin) => number,
                _ => self.add_origin(&span.origin, &mut parts, &mut pace).await,
            };
            last_origin = Some((&span.origin, origin));

            span.values(|field, value| parts.add(self.fields.id(field), value));
            let mut values = std::mem::take(&mut self.unindexed_spans);
            self.add_texts(&mut parts, &mut values, &mut pace).await;
            let skeleton = self.grow_chunk(|chunk| parts.skeleton.finish(&span.body, chunk));
            self.add_skeleton(skeleton, &mut values);
            self.unindexed_spans = values;

            let Span { key, end, parent, status, .. } = *span;
            let (name, size, digest) = (self.labels.id(span.name()), span.body.len(), span.digest().to_le_bytes());
            self.spans.push(SpanEntry { key, end, parent, status, name, origin, size: size as u32, batch, digest });
            pace.spent(500 + size / 2).await;
        }
        let chunk = &mut self.chunks[batch as usize];
        chunk.shrink_to_fit();
        self.chunk_bytes += chunk.len();
        self.record_since(&before).await
    }

    async fn add_origin<'a>(&mut self, origin: &'a Origin, parts: &mut Parts<'a>, pace: &mut Pace) -> u32 {
        let next = self.origins.len() as u32;
        let number = *self.known_origins.entry(origin.digest()).or_insert(next);
        if number == next {
            origin.values(|field, value| parts.add(self.fields.id(field), value));
            let mut values = std::mem::take(&mut self.unindexed_origins);
            self.add_texts(parts, &mut values, pace).await;
            let skeleton = self.grow_chunk(|chunk| {
                put_len(chunk, origin.resource.len());
                parts.skeleton.finish(&origin.resource, chunk);
                chunk.extend_from_slice(&origin.scope);
            });
            self.add_skeleton(skeleton, &mut values);
            self.unindexed_origins = values;
            self.origins.push(OriginEntry { service: self.labels.id(origin.service()) });
        }
        number
    }

    async fn add_texts(&mut self, parts: &mut Parts<'_>, values: &mut Unindexed, pace: &mut Pace) {
        let mut digits = itoa::Buffer::new();
        let mut previous = u32::MAX;
        for Part { field, opens, text } in parts.parts.drain(..) {
            let (text, mode) = match text {
                PartText::Piece(text, mode) => (text, mode),
                PartText::Int(value) => (digits.format(value), Mode::PLAIN),
            };
            let id = self.text_id(text.as_bytes(), mode, previous.wrapping_add(1));
            match values.texts.last_mut() {
                Some(last) if !opens && last.first + last.count == id => last.count += 1,
                _ => values.texts.push(Texts { first: id, count: 1, field, opens }),
            }
            previous = id;
            pace.spent(40 + text.len() / 8).await;
        }
    }

    /// Finds or adds a text. Text that is sent again comes in its old order, so `guess` often saves the hash.
    #[inline]
    fn text_id(&mut self, bytes: &[u8], mode: Mode, guess: u32) -> u32 {
        let is_it = |id: u32| self.text(id) == (bytes, Some(mode));
        if (guess as usize) < self.texts.len() && is_it(guess) {
            return guess;
        }
        let mut hasher = self.hasher.build_hasher();
        hasher.write(bytes);
        let short = hasher.finish() as u32;
        // The table wants hash bits at both ends of the word, and asks again when it grows.
        let spread = |short: u32| u64::from(short) * 0x1_0000_0001;
        if let Some(&(_, id)) = self.known_texts.find(spread(short), |&(hash, id)| hash == short && is_it(id)) {
            return id;
        }
        let range = self.grow_chunk(|chunk| chunk.extend_from_slice(bytes));
        let id = self.push_text(range, Some(mode));
        self.known_texts.insert_unique(spread(short), (short, id), |&(hash, _)| spread(hash));
        id
    }

    /// Ends an owner's values with its skeleton.
    fn add_skeleton(&mut self, skeleton: Range<usize>, values: &mut Unindexed) {
        for at in skeleton.clone().step_by(SKELETON_PART) {
            let first = self.push_text(at..skeleton.end.min(at + SKELETON_PART), None);
            values.texts.push(Texts { first, count: 1, field: SKELETON, opens: true });
        }
        values.ends.push(values.texts.len());
    }

    /// Returns where in the batch's bytes `write` appended.
    fn grow_chunk(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Range<usize> {
        let chunk = self.chunks.last_mut().expect("a batch is open");
        let start = chunk.len();
        write(chunk);
        start..chunk.len()
    }

    fn push_text(&mut self, range: Range<usize>, mode: Option<Mode>) -> u32 {
        self.texts.push(Text { chunk: self.batches() - 1, at: range.start as u32, len: range.len() as u32, mode });
        self.texts.len() as u32 - 1
    }
}
