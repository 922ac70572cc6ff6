//! Cuts incoming spans into texts, and keeps those that the tail lacks.
//!
//! Two kinds of value are only searched, and have no place in the message. Numbers are packed together by field, and
//! so are the short strings of a span that has very many. A second reading is a further value of the same field: the same texts again, but for those
//! that read differently, each of which has a *twin* with the same bytes and another form.

mod roles;

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use hashbrown::HashTable;
use tidewrack_spans::otlp::{self, Origin, Span, Value};
use tidewrack_spans::query::{self, CallReader};
use tidewrack_spans::text::{Abridged, Mode, Number, Reading, Tag, Tokenizer, cut, push_string};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use self::roles::{Giving, KnownRoles};
use super::packs::{Kind, PACK, Pack, Packs, Shared, Slice};
use super::parts::{LONG, cut_json, long_strings, split_head};
use super::{Batch, Draft, Prepared, SpanEntry, Tail, Text, Texts, Values};
use crate::budget::{Pace, heap};
use crate::call::{CallEntry, KeptCall};
use crate::codec::{put_len, utf8};
use crate::form::{Form, Role, Style};
use crate::lift::lift;
use crate::names::Names;
use crate::pause;
use crate::recipe::{SKELETON, Skeleton};
use crate::threshold::Threshold;

/// A skeleton is stored in parts of this size, so that a large bytes attribute makes no large block.
const SKELETON_PART: usize = 64 << 10;
/// How many doubles of one array get a token each.
const LISTED_DOUBLES: usize = 16;
const UNREAD: u32 = u32::MAX;
/// Short strings are packed once their span or resource has had this many values.
const CROWD: usize = 4096;
/// A longer piece is stored and searched apart. See [`Role`].
const LONGEST_PIECE: usize = 256 << 10;
/// No more texts are remembered at once, which bounds the time that their table takes to grow.
const KNOWN_TEXTS: Threshold = Threshold::new(900_000, 10);
/// With more memory for names the tail is full, and what leads to their numbers is not worth keeping.
const KNOWN_NAMES: Threshold = Threshold::new(32 << 20, 100);

/// The numbers that a tail has given out, by what they stand for. Only its writer needs them.
#[derive(Debug, Default)]
pub(super) struct Known {
    /// A hash of each text, and its number.
    texts: HashTable<(u32, u32)>,
    /// The texts of each long string, by a seeded hash of it. A string that is sent again is not cut again.
    strings: HashMap<u128, KnownString>,
    string_texts: Vec<u32>,
    /// By text, what stands for it in a second reading: its twin, itself, or [`UNREAD`].
    twins: Vec<u32>,
    /// By digest.
    origins: HashMap<u128, u32>,
    fields: Names,
    /// By field, whether [`CallReader::reads`] it, once that has been asked.
    tells_calls: Vec<Option<bool>>,
    roles: KnownRoles,
    labels: Names,
    hasher: foldhash::fast::RandomState,
}

#[derive(Debug, Clone, Copy)]
struct KnownString {
    at: u32,
    len: u32,
    /// Set for a JSON string that is lifted.
    style: Option<Style>,
}

impl Known {
    fn tells_call(&mut self, field: u32, name: &str) -> bool {
        self.tells_calls.resize(self.fields.list.len() as usize, None);
        *self.tells_calls[field as usize].get_or_insert_with(|| CallReader::reads(name))
    }

    pub fn memory(&self) -> usize {
        self.texts.allocation_size()
            + self.strings.capacity() * size_of::<(u128, KnownString)>()
            + heap(&self.string_texts)
            + heap(&self.twins)
            + self.origins.capacity() * size_of::<(u128, u32)>()
            + self.fields.memory()
            + heap(&self.tells_calls)
            + self.roles.memory()
            + self.labels.memory()
    }
}

/// A value, and where it stands.
#[derive(Clone, Copy)]
struct Added<'v> {
    value: Value<'v>,
    field: u32,
    tag: Tag,
    /// How many doubles its field has had, and whether its owner has had a [`CROWD`] of values. Both count it too.
    doubles: usize,
    is_crowded: bool,
}

struct Preparer<'a> {
    tail: &'a Tail,
    known: Known,
    batch: Batch,
    packs: Packs,
    shared: Shared,
    skeleton: Skeleton,
    /// The texts of the value in hand.
    texts: Vec<u32>,
    /// The bytes of those of its pieces that were too long, and whether any of them has a second reading.
    apart: Vec<u32>,
    is_ambiguous: bool,
    /// The reading that their stand-ins are made for.
    reading: Reading,
    pieces: Vec<(Range<usize>, Mode)>,
    scratch: String,
    tokenizer: Tokenizer,
    pace: Pace,
}

impl Tail {
    /// Prepares the next batch, whose keys are distinct, and drafts its log record, which holds only text that is new
    /// to this tail.
    pub async fn prepare(&self, spans: &[Span]) -> (Prepared, Draft) {
        let mut known = std::mem::take(&mut *self.known.lock());
        for (known, all) in [(&mut known.fields, &self.fields), (&mut known.labels, &self.labels)] {
            (known.list.len()..all.len()).for_each(|id| _ = known.push(all.get(id)));
        }
        // Capacity that is never written to costs nothing, and growing would copy.
        let chunk = Vec::with_capacity(spans.iter().map(|span| span.body.len()).sum());
        let mut preparer = Preparer {
            tail: self,
            known,
            batch: Batch {
                number: self.batches(),
                chunk,
                spans: Vec::with_capacity(spans.len()),
                has_roles: self.gives_roles || tidewrack_format::current() >= 7,
                ..Batch::default()
            },
            packs: Packs::default(),
            shared: Shared::default(),
            apart: Vec::new(),
            is_ambiguous: false,
            reading: Reading::First,
            skeleton: Skeleton::default(),
            texts: Vec::new(),
            pieces: Vec::new(),
            scratch: String::new(),
            tokenizer: Tokenizer::new(),
            pace: Pace::default(),
        };
        for spans in spans.chunk_by(|a, b| Arc::ptr_eq(&a.origin, &b.origin)) {
            let origin = preparer.add_origin(&spans[0].origin).await;
            for span in spans {
                preparer.add_span(span, origin).await;
            }
        }
        let Preparer { mut known, mut batch, .. } = preparer;
        batch.chunk.shrink_to_fit();
        batch.labels = known.labels.list.from(self.labels.len());
        batch.fields = match known.fields.memory() {
            memory if memory < KNOWN_NAMES.get() => known.fields.list.from(self.fields.len()),
            _ => std::mem::take(&mut known).fields.list.into_from(self.fields.len()),
        };
        batch.sort().await;
        let mut prepared = Prepared::new(batch, known);
        let draft = prepared.batch.draft(prepared.chunk.clone()).await;
        (prepared, draft)
    }
}

impl Batch {
    /// A text of its own, or of the tail that it is for.
    #[inline]
    fn text<'a>(&'a self, tail: &'a Tail, id: u32) -> (&'a [u8], Option<Form>) {
        match (id as usize).checked_sub(tail.texts.len()) {
            Some(new) => self.texts[new].of(&self.chunk),
            None => tail.text(id),
        }
    }
}

impl<'a> Preparer<'a> {
    async fn add_span(&mut self, span: &'a Span, origin: u32) {
        let mut values = std::mem::take(&mut self.batch.span_values);
        let (mut call, giving) = (CallReader::default(), self.batch.has_roles.then(|| Giving::new(span)));
        self.add_values(span.value_reader(), (Some(&mut call), giving), &mut values).await;
        let start = self.batch.chunk.len();
        self.skeleton.finish(&span.body, &mut self.batch.chunk);
        self.add_skeleton(start, &mut values);
        self.batch.span_values = values;

        let Span { key, end, parent, status, .. } = *span;
        let (name, size, batch) = (self.known.labels.id(span.name()), span.body.len() as u32, self.batch.number);
        let digest = span.digest().to_le_bytes();
        let call = CallEntry::new(KeptCall::of(&call.finish(span)), |name| Some(self.known.labels.id(name)));
        self.batch.spans.push(SpanEntry { key, end, parent, status, name, origin, size, batch, digest, call });
        self.pace.spent(300 + span.body.len() / 8).await;
    }

    async fn add_origin(&mut self, origin: &'a Origin) -> u32 {
        let next = (self.tail.origins() + self.batch.services.len()) as u32;
        let number = *self.known.origins.entry(origin.digest()).or_insert(next);
        if number == next {
            let mut values = std::mem::take(&mut self.batch.origin_values);
            self.add_values(origin.value_reader(), (None, None), &mut values).await;
            let (start, chunk) = (self.batch.chunk.len(), &mut self.batch.chunk);
            put_len(chunk, origin.resource.len());
            self.skeleton.finish(&origin.resource, chunk);
            chunk.extend_from_slice(&origin.scope);
            self.add_skeleton(start, &mut values);
            self.batch.origin_values = values;
            self.batch.services.push(self.known.labels.id(origin.service()));
        }
        number
    }

    async fn add_values(
        &mut self,
        mut values: otlp::Values<'a>,
        (mut call, mut giving): (Option<&mut CallReader<'a>>, Option<Giving<'a>>),
        out: &mut Values,
    ) {
        let (mut count, mut field, mut tag, mut doubles) = (0, 0, Tag::of(""), 0);
        while let Some(value) = values.next_value() {
            let part = values.part();
            if let Some(name) = values.new_field() {
                let stored = if self.batch.has_roles { query::Role::escaped(name) } else { name.into() };
                (field, tag, doubles) = (self.known.fields.id(&stored), Tag::of(name), 0);
                if let Some(call) = call.as_mut().filter(|_| self.known.tells_call(field, name)) {
                    call.add(part, name, value);
                    while let Some(nanos) = call.step() {
                        self.pace.spent(nanos).await;
                    }
                }
                giving
                    .iter_mut()
                    .for_each(|giving| giving.begin(&mut self.known, (field, name), || values.event_name()));
                self.pace.spent(name.len() / 4).await;
            }
            count += 1;
            doubles += usize::from(matches!(value, Value::Double(_)));
            let (added, first) = (Added { value, field, tag, doubles, is_crowded: count > CROWD }, out.texts.len());
            let has_texts = self.add_value(added, out).await;
            if let Some(giving) = giving.as_mut().filter(|giving| giving.has_any()) {
                self.add_roles(giving, added, has_texts.then_some(first), out).await;
            }
            self.pace.spent(300).await;
        }
        giving.iter().for_each(|giving| self.end_roles(giving, count > CROWD, out));
        while let Some(pack) = self.packs.close_one() {
            self.add_pack(pack, count > CROWD, out);
            self.pace.spent(500).await;
        }
        self.add_shared(out);
    }

    /// Returns whether it got texts of its own, and did not join a pack.
    #[inline]
    async fn add_value(&mut self, added: Added<'_>, out: &mut Values) -> bool {
        let Added { value, field, tag, doubles, is_crowded } = added;
        let (text, place) = match value {
            Value::Text { text, at } => (text, Some(at..at + text.len())),
            Value::Bool(value) => (["false", "true"][usize::from(value)], None),
            _ => ("", None),
        };
        let full = match value {
            Value::Int(int) => self.packs.add(field, Kind::Numbers, |pack| Number::Int(int).push_to(pack, tag)),
            Value::Double(_) if doubles > LISTED_DOUBLES + 1 => None,
            Value::Double(_) if doubles > LISTED_DOUBLES => self.packs.add(field, Kind::Numbers, Number::push_unlisted),
            Value::Double(double) => {
                self.packs.add(field, Kind::Numbers, |pack| Number::Double(double).push_to(pack, tag))
            }
            _ if is_crowded && text.len() <= LONG => self.packs.add(field, Kind::Strings, |pack| {
                let mode = Mode::of_whole(text);
                push_string(pack, text, mode);
                if text.contains('\\') && self.tokenizer.is_ambiguous(text, mode) {
                    push_string(pack, text, mode.read_as(Reading::Second));
                }
            }),
            _ => {
                self.add_string(field, text, place, out).await;
                return true;
            }
        };
        full.into_iter().for_each(|pack| self.add_pack(pack, is_crowded, out));
        false
    }

    fn add_pack(&mut self, pack: Pack, is_crowded: bool, out: &mut Values) {
        if let (((field, Kind::Numbers), numbers), false) = (&pack, is_crowded && pack.1.len() < PACK) {
            self.texts.clear();
            self.add_text(numbers, Form::new(Mode::NUMBERS, false, None));
            return self.end_value(*field, None, out);
        }
        self.shared.add(pack, &mut self.tokenizer);
        if self.shared.text.len() >= PACK {
            self.add_shared(out);
        }
    }

    fn add_shared(&mut self, out: &mut Values) {
        let Shared { text, slices } = std::mem::take(&mut self.shared);
        if slices.is_empty() {
            return;
        }
        self.texts.clear();
        self.add_text("", Form::new(Mode::PLAIN, false, None));
        self.add_text(&text, Form::new(Mode::STRINGS, false, None));
        for Slice { field, tokens, is_list } in slices {
            self.skeleton.value(None);
            // A blank piece before it lets the recipe show which values may be lists.
            let blank = Texts { first: self.texts[0], count: 1, field, opens: true, slice: 0 };
            out.texts.extend(is_list.then_some(blank));
            out.texts.push(Texts { first: self.texts[1], opens: !is_list, slice: tokens, ..blank });
        }
    }

    /// Adds a value, and its second reading if it has one.
    async fn add_string(&mut self, field: u32, text: &str, place: Option<Range<usize>>, out: &mut Values) {
        self.texts.clear();
        if text.len() <= LONG {
            self.add_text(text, Form::new(Mode::of_whole(text), false, None));
        } else {
            self.add_long(text).await;
        }
        let searched = self.texts.len();
        self.texts.append(&mut self.apart);
        self.end_value(field, place, out);
        self.texts.truncate(searched);
        if self.is_ambiguous {
            self.texts.clear();
            self.reading = Reading::Second;
            self.add_long(text).await;
            self.reading = Reading::First;
            self.apart.clear();
        }
        if self.read_again().await | std::mem::take(&mut self.is_ambiguous) {
            self.end_value(field, None, out);
        }
    }

    /// Makes a value of the texts in hand. `place` is where it stands in the message, if it does.
    fn end_value(&mut self, field: u32, place: Option<Range<usize>>, out: &mut Values) {
        self.skeleton.value(place);
        for (index, texts) in self.texts.chunk_by(|a, b| a + 1 == *b).enumerate() {
            out.texts.push(Texts { first: texts[0], count: texts.len() as u32, field, opens: index == 0, slice: 0 });
        }
    }

    /// Turns the texts in hand into those of their value's second reading. Returns whether that changed any.
    async fn read_again(&mut self) -> bool {
        self.known.twins.resize(self.tail.texts.len() + self.batch.texts.len(), UNREAD);
        let mut differs = false;
        for index in 0..self.texts.len() {
            let id = self.texts[index];
            if self.known.twins[id as usize] == UNREAD {
                self.known.twins[id as usize] = self.add_twin(id).unwrap_or(id);
                self.pace.spent(20 + self.batch.text(self.tail, id).0.len() / 2).await;
            }
            self.texts[index] = self.known.twins[id as usize];
            differs |= self.texts[index] != id;
        }
        differs
    }

    /// Adds a text's twin, if it needs one.
    fn add_twin(&mut self, id: u32) -> Option<u32> {
        let (text, form) = self.batch.text(self.tail, id);
        memchr::memchr(b'\\', text)?;
        let (text, form) = (utf8(text).ok()?, form?);
        if form.role() != Role::Text || !self.tokenizer.is_ambiguous(text, form.mode()) {
            return None;
        }
        let (twin, at) = (text.to_owned(), self.batch.chunk.len());
        self.batch.chunk.extend_from_slice(twin.as_bytes());
        Some(self.push_text(at..at + twin.len(), Some(form.read_as(Reading::Second))))
    }

    /// Adds the texts of a value, or of a lifted string.
    async fn add_long(&mut self, value: &str) {
        if Mode::of_whole(value) != Mode::PLAIN {
            return self.add_json(value).await;
        }
        let hash = xxh3_128_with_seed(value.as_bytes(), self.known.hasher.hash_one(0));
        if !self.recall(hash) {
            let first = self.texts.len();
            cut(value, |piece, mode| self.pieces.push((piece, mode)));
            split_head(value, false, &mut self.pieces);
            self.add_pieces(value, false, None).await;
            self.remember(hash, None, first);
        }
        self.pace.spent(value.len() / 8).await;
    }

    async fn add_json(&mut self, value: &str) {
        let (mut from, mut closes) = (0, false);
        for string in long_strings(value) {
            // Whether a string is lifted decides the form of the piece before it, so the string is looked at first.
            let quoted = &value[string.clone()];
            let hash = xxh3_128_with_seed(quoted.as_bytes(), self.known.hasher.hash_one(1));
            let known = self.known.strings.get(&hash).map(|known| known.style);
            let lifted = if known.is_none() { lift(quoted) } else { None };
            let style = known.unwrap_or(lifted.as_ref().map(|(_, style)| *style));
            self.pace.spent(50 + quoted.len() / if known.is_some() { 4 } else { 1 }).await;
            self.add_between(&value[from..string.start], from == 0, closes, style).await;
            (from, closes) = (string.end, style.is_some());

            if !self.recall(hash) {
                let first = self.texts.len();
                if let Some((text, _)) = lifted {
                    Box::pin(self.add_long(&text)).await;
                } else {
                    // One quoted string starts like JSON, so it has the tokens that it had in its value.
                    cut(quoted, |piece, mode| self.pieces.push((piece, mode)));
                    self.add_pieces(quoted, false, None).await;
                }
                self.remember(hash, style, first);
            }
        }
        self.add_between(&value[from..], from == 0, closes, None).await;
    }

    /// Adds the JSON that stands between long strings.
    async fn add_between(&mut self, json: &str, is_first: bool, closes: bool, opens: Option<Style>) {
        cut_json(json, &mut self.scratch, &mut self.pieces);
        if is_first {
            split_head(json, true, &mut self.pieces);
        }
        self.add_pieces(json, closes, opens).await;
    }

    /// Appends the texts of a long string, if it was cut before.
    fn recall(&mut self, hash: u128) -> bool {
        let Some(&KnownString { at, len, .. }) = self.known.strings.get(&hash) else { return false };
        self.texts.extend_from_slice(&self.known.string_texts[at as usize..][..len as usize]);
        true
    }

    /// Notes that a string became the texts from `first` on.
    fn remember(&mut self, hash: u128, style: Option<Style>, first: usize) {
        if !self.apart.is_empty() {
            return;
        }
        let (known, texts) = (&mut self.known, &self.texts[first..]);
        known.strings.insert(hash, KnownString { at: known.string_texts.len() as u32, len: texts.len() as u32, style });
        known.string_texts.extend_from_slice(texts);
    }

    /// Adds the pieces in hand, which are of `text`. A lifted string may close before them and open after them.
    async fn add_pieces(&mut self, text: &str, closes: bool, opens: Option<Style>) {
        let count = self.pieces.len();
        for index in 0..count {
            let (piece, mode) = self.pieces[index].clone();
            self.pace.spent(40 + piece.len() / 2).await;
            let (closes, opens) = (closes && index == 0, opens.filter(|_| index + 1 == count));
            if piece.len() <= LONGEST_PIECE {
                self.add_text(&text[piece], Form::new(mode, closes, opens));
            } else {
                self.add_text("", Form::new(Mode::PLAIN, closes, None));
                self.add_apart(&text[piece], mode).await;
                self.add_text("", Form::new(Mode::PLAIN, false, opens));
            }
        }
        self.pieces.clear();
    }

    async fn add_apart(&mut self, piece: &str, mode: Mode) {
        // These buffers are as long as the piece, so they are not kept.
        self.is_ambiguous |= Tokenizer::new().is_ambiguous(piece, mode);
        pause().await;
        let mut decoded = String::with_capacity(piece.len());
        Tokenizer::new().decode(piece, mode.read_as(self.reading), &mut decoded);
        pause().await;
        for stand_in in Abridged::new(decoded).pieces() {
            self.add_text(&stand_in, Form::of_role(Role::StandIn));
            self.pace.spent(stand_in.len()).await;
        }
        let (first, mut rest) = (self.texts.len(), piece);
        while !rest.is_empty() {
            let bytes;
            (bytes, rest) = rest.split_at(rest.floor_char_boundary(SKELETON_PART));
            self.add_text(bytes, Form::of_role(Role::Bytes));
            self.pace.spent(bytes.len()).await;
        }
        let count = self.texts.len() - first;
        self.apart.extend(self.texts.drain(first..));
        self.add_text(&count.to_string(), Form::of_role(Role::Place));
    }

    /// Finds or adds a text, and appends its number.
    #[inline]
    fn add_text(&mut self, text: &str, form: Form) {
        let mut hasher = self.known.hasher.build_hasher();
        hasher.write(text.as_bytes());
        let short = hasher.finish() as u32;
        // The table wants hash bits at both ends of the word, and asks again when it grows.
        let spread = |short: u32| u64::from(short) * 0x1_0000_0001;
        let is_it =
            |&(hash, id): &(u32, u32)| hash == short && self.batch.text(self.tail, id) == (text.as_bytes(), Some(form));
        if let Some(&(_, id)) = self.known.texts.find(spread(short), is_it) {
            return self.texts.push(id);
        }
        let at = self.batch.chunk.len();
        self.batch.chunk.extend_from_slice(text.as_bytes());
        let id = self.push_text(at..at + text.len(), Some(form));
        if self.known.texts.len() >= KNOWN_TEXTS.get() {
            self.known.texts.clear();
        }
        self.known.texts.insert_unique(spread(short), (short, id), |&(hash, _)| spread(hash));
        self.texts.push(id);
    }

    /// Ends an owner's values with its skeleton, which is the batch's bytes from `start` on.
    fn add_skeleton(&mut self, start: usize, values: &mut Values) {
        let end = self.batch.chunk.len();
        for at in (start..end).step_by(SKELETON_PART) {
            let first = self.push_text(at..end.min(at + SKELETON_PART), None);
            values.texts.push(Texts { first, count: 1, field: SKELETON, opens: true, slice: 0 });
        }
        values.ends.push(values.texts.len());
    }

    fn push_text(&mut self, range: Range<usize>, form: Option<Form>) -> u32 {
        self.batch.texts.push(Text { chunk: self.batch.number, at: range.start as u32, len: range.len() as u32, form });
        (self.tail.texts.len() + self.batch.texts.len() - 1) as u32
    }
}
