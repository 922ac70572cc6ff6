//! Cuts incoming spans into texts, and keeps those that the tail lacks.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewrack_spans::otlp::{Origin, Span, Value};
use tidewrack_spans::text::{Mode, cut};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::parts::{LONG, cut_json, long_strings, split_head};
use super::record::Counts;
use super::{OriginEntry, Remembered, SpanEntry, Tail, Text, Texts, Unindexed};
use crate::budget::Pace;
use crate::codec::put_len;
use crate::form::{Form, Style};
use crate::recipe::{SKELETON, Skeleton};

/// A skeleton is stored in parts of this size, so that a large bytes attribute makes no large block.
const SKELETON_PART: usize = 64 << 10;

/// The buffers of one append.
#[derive(Default)]
struct Work<'a> {
    /// The values of the message in hand, each after its field.
    values: Vec<(u32, Value<'a>)>,
    skeleton: Skeleton,
    /// The texts of the value in hand.
    texts: Vec<u32>,
    pieces: Vec<(Range<usize>, Mode)>,
    scratch: String,
    pace: Pace,
}

impl Tail {
    /// Adds the next batch, whose keys are distinct, and returns its log record. The record is compressed, and holds
    /// only text that is new to this tail. The future must run to its end.
    pub async fn append(&mut self, spans: &[Span]) -> Bytes {
        let before = Counts::of(self);
        let batch = self.batches();
        self.chunks.push(Vec::new());
        let mut work = Work::default();
        let mut last_origin: Option<(&Arc<Origin>, u32)> = None;
        for span in spans {
            let origin = match last_origin {
                Some((last, number)) if Arc::ptr_eq(last, &span.origin) => number,
                _ => self.add_origin(&span.origin, &mut work).await,
            };
            last_origin = Some((&span.origin, origin));

            span.values(|field, value| work.values.push((self.fields.id(field), value)));
            let mut values = std::mem::take(&mut self.unindexed_spans);
            self.add_values(&mut work, &mut values).await;
            let skeleton = self.grow_chunk(|chunk| work.skeleton.finish(&span.body, chunk));
            self.add_skeleton(skeleton, &mut values);
            self.unindexed_spans = values;

            let Span { key, end, parent, status, .. } = *span;
            let (name, size, digest) = (self.labels.id(span.name()), span.body.len(), span.digest().to_le_bytes());
            self.spans.push(SpanEntry { key, end, parent, status, name, origin, size: size as u32, batch, digest });
            work.pace.spent(300 + size / 4).await;
        }
        let chunk = &mut self.chunks[batch as usize];
        chunk.shrink_to_fit();
        self.chunk_bytes += chunk.len();
        self.record_since(&before).await
    }

    async fn add_origin<'a>(&mut self, origin: &'a Origin, work: &mut Work<'a>) -> u32 {
        let next = self.origins.len() as u32;
        let number = *self.known_origins.entry(origin.digest()).or_insert(next);
        if number == next {
            origin.values(|field, value| work.values.push((self.fields.id(field), value)));
            let mut values = std::mem::take(&mut self.unindexed_origins);
            self.add_values(work, &mut values).await;
            let skeleton = self.grow_chunk(|chunk| {
                put_len(chunk, origin.resource.len());
                work.skeleton.finish(&origin.resource, chunk);
                chunk.extend_from_slice(&origin.scope);
            });
            self.add_skeleton(skeleton, &mut values);
            self.unindexed_origins = values;
            self.origins.push(OriginEntry { service: self.labels.id(origin.service()) });
        }
        number
    }

    async fn add_values(&mut self, work: &mut Work<'_>, out: &mut Unindexed) {
        let mut digits = itoa::Buffer::new();
        let mut values = std::mem::take(&mut work.values);
        for (field, value) in values.drain(..) {
            let (text, place) = match value {
                Value::Text { text, at } => (text, Some(at..at + text.len())),
                Value::Bool(value) => (if value { "true" } else { "false" }, None),
                Value::Int(value) => (digits.format(value), None),
            };
            work.skeleton.value(place);
            work.texts.clear();
            if text.len() <= LONG {
                self.add_text(text, Form::new(Mode::of_whole(text), false, None), &mut work.texts);
            } else {
                self.add_long(text, work).await;
            }
            for (index, texts) in work.texts.chunk_by(|a, b| a + 1 == *b).enumerate() {
                out.texts.push(Texts { first: texts[0], count: texts.len() as u32, field, opens: index == 0 });
            }
            work.pace.spent(80).await;
        }
        work.values = values;
    }

    /// Adds the texts of a value, or of a lifted string.
    async fn add_long(&mut self, value: &str, work: &mut Work<'_>) {
        if Mode::of_whole(value) == Mode::PLAIN {
            let hash = xxh3_128_with_seed(value.as_bytes(), self.hasher.hash_one(0));
            if self.recall(hash, &mut work.texts).is_none() {
                let first = work.texts.len();
                cut(value, |piece, mode| work.pieces.push((piece, mode)));
                split_head(value, false, &mut work.pieces);
                self.add_pieces(value, false, None, work).await;
                self.remember(hash, None, &work.texts[first..]);
            }
            return;
        }
        // Whether a string is lifted decides the form of the piece before it, so the string is looked at first.
        let (mut from, mut closes) = (0, false);
        for string in long_strings(value).into_iter().map(Some).chain([None]) {
            let quoted = string.clone().map(|string| &value[string]);
            let hash = quoted.map(|quoted| xxh3_128_with_seed(quoted.as_bytes(), self.hasher.hash_one(1)));
            let known = hash.and_then(|hash| self.remembered.get(&hash)).map(|known| known.style);
            let lifted = quoted.filter(|_| known.is_none()).and_then(Style::lift);
            let style = known.unwrap_or(lifted.as_ref().map(|(_, style)| *style));

            let between = &value[from..string.as_ref().map_or(value.len(), |string| string.start)];
            cut_json(between, &mut work.scratch, &mut work.pieces);
            if from == 0 {
                split_head(between, true, &mut work.pieces);
            }
            self.add_pieces(between, closes, style, work).await;
            let (Some(string), Some(quoted), Some(hash)) = (string, quoted, hash) else { break };
            (from, closes) = (string.end, style.is_some());
            work.pace.spent(50 + quoted.len() / if known.is_some() { 8 } else { 1 }).await;

            if self.recall(hash, &mut work.texts).is_none() {
                let first = work.texts.len();
                match lifted {
                    Some((text, _)) => Box::pin(self.add_long(&text, work)).await,
                    None => {
                        // One quoted string starts like JSON, so it has the tokens that it had in its value.
                        cut(quoted, |piece, mode| work.pieces.push((piece, mode)));
                        self.add_pieces(quoted, false, None, work).await;
                    }
                }
                self.remember(hash, style, &work.texts[first..]);
            }
        }
    }

    /// Appends the texts of a long string that was cut before.
    fn recall(&self, hash: u128, texts: &mut Vec<u32>) -> Option<()> {
        let Remembered { at, len, .. } = *self.remembered.get(&hash)?;
        texts.extend_from_slice(&self.remembered_texts[at as usize..][..len as usize]);
        Some(())
    }

    fn remember(&mut self, hash: u128, style: Option<Style>, texts: &[u32]) {
        self.remembered
            .insert(hash, Remembered { at: self.remembered_texts.len() as u32, len: texts.len() as u32, style });
        self.remembered_texts.extend_from_slice(texts);
    }

    /// Adds the pieces in `work`, which are of `text`. A lifted string may close before them and open after them.
    async fn add_pieces(&mut self, text: &str, closes: bool, opens: Option<Style>, work: &mut Work<'_>) {
        let last = work.pieces.len().saturating_sub(1);
        for (index, (piece, mode)) in work.pieces.drain(..).enumerate() {
            let form = Form::new(mode, closes && index == 0, opens.filter(|_| index == last));
            work.pace.spent(40 + piece.len() / 2).await;
            self.add_text(&text[piece], form, &mut work.texts);
        }
    }

    /// Finds or adds a text, and appends its number.
    #[inline]
    fn add_text(&mut self, text: &str, form: Form, texts: &mut Vec<u32>) {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(text.as_bytes());
        let short = hasher.finish() as u32;
        // The table wants hash bits at both ends of the word, and asks again when it grows.
        let spread = |short: u32| u64::from(short) * 0x1_0000_0001;
        let is_it = |&(hash, id): &(u32, u32)| hash == short && self.text(id) == (text.as_bytes(), Some(form));
        if let Some(&(_, id)) = self.known_texts.find(spread(short), is_it) {
            return texts.push(id);
        }
        let range = self.grow_chunk(|chunk| chunk.extend_from_slice(text.as_bytes()));
        let id = self.push_text(range, Some(form));
        self.known_texts.insert_unique(spread(short), (short, id), |&(hash, _)| spread(hash));
        texts.push(id);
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

    fn push_text(&mut self, range: Range<usize>, form: Option<Form>) -> u32 {
        self.texts.push(Text { chunk: self.batches() - 1, at: range.start as u32, len: range.len() as u32, form });
        self.texts.len() as u32 - 1
    }
}
