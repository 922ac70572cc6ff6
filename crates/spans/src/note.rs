//! Annotations, and the *notes* that they are saved as.
//!
//! A note has the form of a span of the annotated trace. So it is logged, replaced, deleted and backed up as spans are.
//!
//! | Part of the span | In a note |
//! |---|---|
//! | start | A set bit, 23 bits of the name's hash, and the trace's [`position`]. Indexes are in order of start, so a name's notes lie together |
//! | end | [`END`], which with the start tells it from a span. Of copies with the same end, the one saved last stands |
//! | span id | That of the annotated span, or zero, mixed with 64 more bits of the name's hash |
//! | parent id | When it was saved, or [a later time](Annotation::to_note_kept_from) for retention to go by |
//! | service, name | The annotation's name, and its value as JSON. An index has both in its rows, so a join reads no text |
//! | status | [`OF_SPAN`], unless it is for a whole trace |
//! | attributes | [`VALUE`], by which an index finds it, the comment, the key's id, and when it was saved if the parent id is later |
//!
//! All of that is part of the stored format. See `journal/annotations.md`.

use std::{
    collections::HashMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use serde_json::Value as Json;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{
    SpanId, SpanKey, Status, TraceId,
    otlp::{Draft, Invalid, Origin, Span, Value},
};

/// The end time of every note.
pub const END: u64 = u64::from_be_bytes(*b"\x00notes\x9e\x37");
/// The start times that notes may have. They are after the year 2261.
pub const STARTS: RangeInclusive<u64> = 1 << 63..=u64::MAX;
/// The values of [`position`].
pub const POSITIONS: Range<u64> = 0..1 << 40;
/// The status of a note for the spans with one id.
pub const OF_SPAN: Status = Status::Ok;
/// The field that has a note's value.
pub const VALUE: &str = "value";
const COMMENT: &str = "comment";
const KEY_ID: &str = "key_id";
const SAVED: &str = "saved";

/// The longest name, in bytes,
pub const MAX_NAME: usize = 128;
/// and the longest value or comment.
pub const MAX_TEXT: usize = 4 << 10;

/// A value that somebody has given to a trace, or to its spans with one id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Annotation {
    /// The trace.
    pub trace: TraceId,
    /// `None` for all of its spans. It is not all zero.
    pub span: Option<SpanId>,
    /// What follows `@note.` in a query.
    pub name: String,
    /// A string, a number or a boolean. Null says that it was removed.
    pub value: Json,
    /// For people. No search sees it.
    pub comment: Option<String>,
    /// The key that saved it,
    pub key_id: String,
    /// and when, in Unix nanoseconds.
    pub time: u64,
}

/// Whether an annotation may have this name.
pub fn is_name(text: &str) -> bool {
    (1..=MAX_NAME).contains(&text.len()) && text.chars().all(|c| c.is_alphanumeric() || "_-.".contains(c))
}

/// Whether a note of its trace could have this key's start, as one in 2^40 of [`STARTS`] does. No client can send such a span, so none
/// has the identity of a note.
#[inline]
pub fn is_reserved(key: &SpanKey) -> bool {
    STARTS.contains(&key.start) && key.start % POSITIONS.end == position(&key.trace)
}

/// Whether what has this key and end is a note.
#[inline]
pub fn is_note(key: &SpanKey, end: u64) -> bool {
    end == END && is_reserved(key)
}

/// Whether it is a span that format 5 took although its key is reserved. It is no copy of the note with that key.
pub fn is_impostor(key: &SpanKey, end: u64) -> bool {
    end != END && is_reserved(key)
}

/// Whether a client may not send such a span. Nodes of format 5 would take any with those times for a note.
pub(crate) fn is_refused(key: &SpanKey, end: u64) -> bool {
    is_reserved(key) || (end == END && STARTS.contains(&key.start))
}

/// The time that retention goes by: a span's start, or a note's parent id.
#[inline]
pub fn time(key: &SpanKey, end: u64, parent: Option<SpanId>) -> u64 {
    if is_note(key, end) { u64::from_be_bytes(parent.unwrap_or_default().0) } else { key.start }
}

/// Where a trace's notes are among those of a name. It is even, however the ids were chosen.
#[inline]
pub fn position(trace: &TraceId) -> u64 {
    xxh3_64(&trace.0) % POSITIONS.end
}

/// What a name adds to the keys of its notes.
#[derive(Debug, Clone, Copy)]
pub struct Keys {
    first_start: u64,
    mask: u64,
}

impl Keys {
    /// Those of a name. Two names may have the same starts.
    pub fn of(name: &str) -> Keys {
        let hash = xxh3_128(name.as_bytes());
        Keys { first_start: STARTS.start() | ((hash >> 64) as u64 & !(POSITIONS.end - 1)), mask: hash as u64 }
    }

    /// The starts of the notes at some positions, of which there is one at least.
    pub fn starts(self, positions: &Range<u64>) -> RangeInclusive<u64> {
        self.first_start + positions.start..=self.first_start + (positions.end - 1)
    }

    /// Turns a note's id into that of its span, which is zero for a whole trace, and the reverse.
    pub fn mixed(self, id: SpanId) -> SpanId {
        SpanId((u64::from_be_bytes(id.0) ^ self.mask).to_be_bytes())
    }
}

/// A value as searches see it. Null is none.
pub(crate) fn value_of(json: &Json) -> Option<Value<'_>> {
    match json {
        Json::String(text) => Some(Value::Text { text, at: 0 }),
        Json::Number(number) => number.as_i64().map(Value::Int).or(number.as_f64().map(Value::Double)),
        json => json.as_bool().map(Value::Bool),
    }
}

impl Annotation {
    /// That of its note.
    pub fn key(&self) -> SpanKey {
        let (keys, trace) = (Keys::of(&self.name), self.trace);
        SpanKey { start: keys.first_start + position(&trace), trace, span: keys.mixed(self.span.unwrap_or_default()) }
    }

    /// Its note. Those of one name share their entry of `origins`.
    pub fn to_note(&self, origins: &mut HashMap<String, Arc<Origin>>) -> Result<Span, Invalid> {
        self.to_note_kept_from(0, origins)
    }

    /// The same, but retention counts from no earlier than `earliest`. Before format 6, nodes would show that as its time.
    pub fn to_note_kept_from(
        &self,
        earliest: u64,
        origins: &mut HashMap<String, Arc<Origin>>,
    ) -> Result<Span, Invalid> {
        let Annotation { span, name, value, comment, key_id, time, .. } = self;
        let (saved, text) = ((earliest > *time).then(|| time.to_string()), |text| Value::Text { text, at: 0 });
        let attributes = [
            (VALUE, value_of(value)),
            (COMMENT, comment.as_deref().map(text)),
            (KEY_ID, Some(text(key_id))),
            (SAVED, saved.as_deref().map(text)),
        ];
        let draft = Draft {
            key: self.key(),
            end: END,
            parent: SpanId(earliest.max(*time).to_be_bytes()),
            name: &value.to_string(),
            status: span.map_or(Status::Unset, |_| OF_SPAN),
            attributes: attributes.into_iter().filter_map(|(key, value)| Some((key, value?))).collect(),
        };
        draft.finish(origins.entry(name.clone()).or_insert_with(|| Origin::of_service(name).into()).clone())
    }

    /// The one that a note was made of.
    pub fn of_note(note: &Span) -> Annotation {
        let (name, text) = (note.origin.service(), |key| note.attributes_among(key).next().map(str::to_owned));
        Annotation {
            trace: note.key.trace,
            span: (note.status == OF_SPAN).then(|| Keys::of(name).mixed(note.key.span)),
            name: name.to_owned(),
            value: note.name().parse().unwrap_or_default(),
            comment: text(&[COMMENT]),
            key_id: text(&[KEY_ID]).unwrap_or_default(),
            time: text(&[SAVED]).and_then(|saved| saved.parse().ok()).unwrap_or(note.time()),
        }
    }
}

impl Span {
    /// See [`is_note`].
    pub fn is_note(&self) -> bool {
        is_note(&self.key, self.end)
    }

    /// See [`time`].
    pub fn time(&self) -> u64 {
        time(&self.key, self.end, self.parent)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::otlp;

    fn annotation(span: Option<SpanId>, value: Json) -> Annotation {
        let (name, key_id, comment) = ("incident".into(), "ab".into(), span.map(|_| String::new()));
        Annotation { trace: TraceId([1; 16]), span, name, value, comment, key_id, time: 7 }
    }

    #[test]
    fn a_note_tells_all_of_its_annotation_and_only_nodes_may_send_one() {
        let values = [json!("a\n\"b\""), json!(""), json!(0), json!(i64::MIN), json!(1.0), json!(false), json!(null)];
        for (value, span) in values.iter().flat_map(|value| [(value, None), (value, Some(SpanId([2; 8])))]) {
            let sent = annotation(span, value.clone());
            let request = otlp::encode(&[sent.to_note(&mut HashMap::new()).unwrap()]);
            assert_eq!(Annotation::of_note(&otlp::parse_saved(request.clone().into()).unwrap()[0]), sent);
            let from_client = otlp::parse(request.into()).unwrap();
            assert_eq!((from_client.spans.len(), from_client.losses.rejected), (0, 1));
        }
    }

    #[test]
    fn a_client_can_send_no_span_with_the_key_of_a_note_but_one_a_nanosecond_off() {
        let note = annotation(None, json!(1)).to_note(&mut HashMap::new()).unwrap();
        for (later, end, rejected) in [(0, 0, 1), (0, u64::MAX, 1), (1, 0, 0), (1, u64::MAX, 0)] {
            let (key, parent) = (SpanKey { start: note.key.start + later, ..note.key }, SpanId([3; 8]));
            let draft = Draft { key, end, parent, name: "", status: Status::Unset, attributes: Vec::new() };
            let request = otlp::encode(&[draft.finish(Arc::default()).unwrap()]);
            assert_eq!(otlp::parse(request.into()).unwrap().losses.rejected, rejected);
        }
    }

    #[test]
    fn the_key_of_a_note_never_changes() {
        let SpanKey { start, span, .. } = annotation(None, json!(1)).to_note(&mut HashMap::new()).unwrap().key;
        assert_eq!(format!("{start:x} {span} {END:x}"), "bfd44ce62938d20e f50e1372271faacf 6e6f7465739e37");
    }
}
