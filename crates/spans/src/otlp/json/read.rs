//! Turns an OTLP/JSON request into protobuf in one pass, without a tree.
//!
//! It reads all that the protobuf JSON mapping allows: numbers as strings, enums by name, `null` for an absent field,
//! unknown members, and members under their proto names. The protobuf reader then applies the limits and repairs
//! UTF-8, so both encodings obey one set of rules.
//!
//! Only broken syntax, or a list of resources, scopes or spans that is no such list, fails the request. Any other value
//! that can't be read spoils the span, scope or resource around it, which is taken back out of the output when it ends.
//!
//! No span is ignored in silence. Those under an unknown member, such as the other signal's, are rejected, and so is any
//! [stray](Strays). A request that has no spans, but an unknown list where they might be, fails.

use super::{
    UNKNOWN_FIELDS,
    buffer::Buffer,
    scalar::{Number, base64_in_place, double, id_in_place},
    strays::{Place, Strays},
};
use crate::otlp::{
    Invalid, Losses, Rejection, Signal,
    schema::{Kind, Message, Spec},
    wire::{Fields, Varint},
};

/// Far more than the deepest legal attribute needs.
const MAX_FRAMES: usize = 192;
/// About a millisecond of work.
const STEP_BYTES: usize = 512 << 10;
/// The length prefix of ResourceSpans and ScopeSpans is padded to this, so that their content is never moved.
const PADDED_PREFIX: usize = 5;
const MISPLACED: &str =
    "it is under an unknown member, as when spans are sent to /v1/logs or log records to /v1/traces";
const ASTRAY: &str = "it is not in a scope's list of spans or log records";

/// Converts a request of traces, all of which must be readable.
pub fn json_to_protobuf(json: &[u8]) -> Result<Vec<u8>, Invalid> {
    let (protobuf, losses) = read_json(Signal::Traces, json.to_vec())?;
    losses.cause.map_or(Ok(protobuf), |cause| Err(Invalid::Span(cause.into())))
}

/// Converts a whole request at once. A server should use [`JsonReader`].
pub fn read_json(signal: Signal, json: Vec<u8>) -> Result<(Vec<u8>, Losses), Invalid> {
    JsonReader::new(signal, json)?.finish()
}

/// Converts a document in a file, where no nesting is too deep to find a span's end. Also says whether it has the other signal too.
pub fn read_json_document(signal: Signal, json: Vec<u8>) -> Result<(Vec<u8>, Losses, bool), Invalid> {
    let mut reader = JsonReader { is_file: true, ..JsonReader::new(signal, json)? };
    let (protobuf, losses) = reader.finish()?;
    Ok((protobuf, losses, reader.has_other_signal))
}

/// Converts a request in short steps, inside the buffer that it came in.
pub struct JsonReader {
    buffer: Buffer,
    /// The open objects and arrays.
    frames: Vec<Frame>,
    /// Whether the innermost of them has just been opened.
    fresh: bool,
    /// Those of them that are a resource's group, a scope's group, or a span.
    units: Vec<Unit>,
    losses: Losses,
    is_file: bool,
    has_other_signal: bool,
    has_items: bool,
    /// Whether the request or a group has an unknown list of objects.
    has_unknown_list: bool,
    /// The span or log record that is open.
    item: Option<Message>,
    strays: Strays,
}

/// Something that is left out as a whole if one of its values is unreadable.
struct Unit {
    /// Where its field starts in the output.
    from: usize,
    /// The spans that the output has for it so far.
    spans: u64,
    /// The first unreadable value: its field, what that expects, and its place in the document.
    flaw: Option<(&'static str, &'static str, usize)>,
}

#[derive(Clone, Copy)]
enum Frame {
    /// `start` is where its content starts in the output. `seen` has a bit for each field that holds one value so far.
    Object {
        message: Message,
        start: usize,
        seen: u32,
    },
    Array(&'static Spec),
    /// The array of a message's [`UNKNOWN_FIELDS`].
    Fields(Message),
    UnknownObject,
    UnknownArray,
    /// A list of spans or log records where this signal has none.
    Misplaced,
}

impl JsonReader {
    /// Starts on a document.
    pub fn new(signal: Signal, json: Vec<u8>) -> Result<JsonReader, Invalid> {
        let mut buffer = Buffer::new(json);
        buffer.expect(b'{')?;
        let message = if signal == Signal::Logs { Message::LogsRequest } else { Message::Request };
        let frames = vec![Frame::Object { message, start: 0, seen: 0 }];
        let (units, losses) = Default::default();
        Ok(JsonReader {
            buffer,
            frames,
            fresh: true,
            units,
            losses,
            is_file: false,
            has_other_signal: false,
            has_items: false,
            has_unknown_list: false,
            item: None,
            strays: Strays::default(),
        })
    }

    fn finish(&mut self) -> Result<(Vec<u8>, Losses), Invalid> {
        loop {
            if let Some(converted) = self.step()? {
                return Ok(converted);
            }
        }
    }

    /// Reads about half a megabyte, or one longer string. Once the document is all read, returns the protobuf and what
    /// is not in it.
    pub fn step(&mut self) -> Result<Option<(Vec<u8>, Losses)>, Invalid> {
        let until = self.buffer.consumed() + STEP_BYTES;
        while let Some(&frame) = self.frames.last() {
            if self.buffer.consumed() >= until {
                return Ok(None);
            }
            let closer = if matches!(frame, Frame::Object { .. } | Frame::UnknownObject) { b'}' } else { b']' };
            let fresh = std::mem::take(&mut self.fresh);
            if self.buffer.eat(closer) {
                self.close(frame);
                continue;
            }
            if !fresh && !self.buffer.eat(b',') {
                return Err(self.buffer.error(format!("expected `,` or `{}`", char::from(closer))));
            }
            match frame {
                Frame::Object { message, .. } => self.member(Some(message))?,
                Frame::UnknownObject => self.member(None)?,
                Frame::Array(spec) => self.value(spec, true)?,
                Frame::Fields(message) => self.unknown_field(message)?,
                Frame::UnknownArray => self.skip()?,
                Frame::Misplaced => {
                    self.losses.reject((self.buffer.peek() == Some(b'{')).into(), Rejection::Unreadable, MISPLACED);
                    self.skip()?
                }
            }
        }
        match self.buffer.peek() {
            Some(_) => Err(self.buffer.error("text after the end of the document")),
            None if self.has_unknown_list && !self.has_items && self.losses.rejected == 0 => {
                Err(self.buffer.error(format!("it has no spans or log records, and {}", self.losses)))
            }
            None => {
                if self.strays.count() > 0 {
                    self.losses.reject(self.strays.count(), Rejection::Unreadable, ASTRAY);
                }
                Ok(Some((self.buffer.take_output(), std::mem::take(&mut self.losses))))
            }
        }
    }

    fn open(&mut self, frame: Frame) -> Result<(), Invalid> {
        if self.frames.len() == MAX_FRAMES && !self.is_file {
            let known = matches!(frame, Frame::Object { .. } | Frame::Array(_));
            return Err(if known { Invalid::TooDeep } else { self.buffer.error("nested too deeply") });
        }
        self.frames.push(frame);
        self.fresh = true;
        Ok(())
    }

    fn close(&mut self, frame: Frame) {
        self.strays.leave(self.frames.len());
        self.frames.pop();
        let Frame::Object { message, start, .. } = frame else { return };
        self.item.take_if(|item| *item == message);
        let from = self.units.last().map_or(0, |unit| unit.from);
        if (message.is_group() || message.is_item()) && !self.close_unit() {
            return;
        }
        let len = self.buffer.written() - start;
        match message {
            Message::Request | Message::LogsRequest => {}
            // An empty one says nothing, and would be longer than its JSON.
            _ if message.is_group() && len == 0 => self.buffer.truncate(from),
            _ if message.is_group() => {
                for (i, byte) in self.buffer.output_from(start - PADDED_PREFIX)[..PADDED_PREFIX].iter_mut().enumerate()
                {
                    *byte = (len >> (7 * i)) as u8 & 0x7f | if i + 1 < PADDED_PREFIX { 0x80 } else { 0 };
                }
            }
            _ => self.buffer.close(start),
        }
    }

    /// Returns whether it is kept.
    fn close_unit(&mut self) -> bool {
        let Some(Unit { from, spans, flaw }) = self.units.pop() else { return true };
        if let Some((field, expected, at)) = flaw {
            self.losses.reject(spans, Rejection::Unreadable, format_args!("{field} is not {expected} (at byte {at})"));
            self.buffer.truncate(from);
        } else if let Some(outer) = self.units.last_mut() {
            outer.spans += spans;
        }
        flaw.is_none()
    }

    fn member(&mut self, message: Option<Message>) -> Result<(), Invalid> {
        let (key, depth) = (self.buffer.scratch_string()?, self.frames.len());
        self.buffer.expect(b':')?;
        let is_null = self.buffer.peek() == Some(b'n');
        let among = |fields| find(fields, self.buffer.slice(key.clone()));
        let spec = message.and_then(|message| among(message.fields()).or_else(|| among(message.older_fields())));
        self.strays.next_member(depth);
        if self.item.is_none() && spec.is_some_and(is_list_of_units) {
            self.strays.meet_list(depth);
        } else if self.may_be_clue(message, spec, is_null) {
            self.strays.meet(depth, self.buffer.slice(key.clone()), || place(&self.frames, self.item));
        }
        if let (Some(message), None) = (message, spec) {
            if !self.units.is_empty() && self.buffer.slice(key.clone()) == UNKNOWN_FIELDS.as_bytes() {
                self.buffer.expect(b'[')?;
                return self.open(Frame::Fields(message));
            }
            let is_signal = || [Message::Request, Message::LogsRequest].iter().any(|it| among(it.fields()).is_some());
            if self.is_file && self.frames.len() == 1 && is_signal() {
                self.has_other_signal = true;
                self.strays.meet_list(depth);
                self.strays.excuse(depth);
            } else {
                self.losses.ignore(self.buffer.slice(key.clone()));
            }
        }
        let names_items = spec.is_none()
            && match self.buffer.slice(key) {
                b"spans" | b"logRecords" | b"log_records" => {
                    self.item.is_none() || message.is_some_and(Message::is_item)
                }
                b"annotations" => self.is_file && depth == 1,
                _ => false,
            };
        if names_items && !self.strays.is_excused() && self.buffer.eat(b'[') {
            self.strays.excuse(depth);
            return self.open(Frame::Misplaced);
        }
        let is_among_groups = depth == 1 || message.is_some_and(Message::is_group);
        if spec.is_none() && !self.is_file && is_among_groups && self.buffer.eat(b'[') {
            self.has_unknown_list |= self.buffer.peek() == Some(b'{');
            return self.open(Frame::UnknownArray);
        }
        match spec {
            Some(spec) if !is_null => match spec.repeated {
                true if self.buffer.eat(b'[') => self.open(Frame::Array(spec)),
                true if is_list_of_units(spec) => Err(self.misshapen(spec, "an array")),
                true => self.skip_unreadable(spec, "an array"),
                false => {
                    let replaces = self.replaces(spec);
                    self.value(spec, replaces || message == Some(Message::AnyValue))
                }
            },
            _ => self.skip(),
        }
    }

    /// Whether a member may show that its object is a stray.
    fn may_be_clue(&self, message: Option<Message>, spec: Option<&Spec>, is_null: bool) -> bool {
        match spec {
            // A scope has a name of its own.
            Some(spec) => self.item.is_none() && spec.name != "name" || message == Some(Message::Link),
            None => self.item.is_none() || !is_null,
        }
    }

    /// Reads the bytes of one field. A known one is refused, since it could be anything, such as spans that nothing counted.
    fn unknown_field(&mut self, message: Message) -> Result<(), Invalid> {
        let start = self.buffer.written();
        self.buffer.copy_string()?;
        let len = base64_in_place(self.buffer.output_from(start)).unwrap_or(0);
        self.buffer.truncate(start + len);
        if !Fields(self.buffer.output_from(start))
            .next()
            .is_some_and(|it| it.raw.len() == len && message.lacks(it.number))
        {
            self.buffer.truncate(start);
            self.spoil_member(UNKNOWN_FIELDS, "a list of unknown protobuf fields in base64");
        }
        Ok(())
    }

    /// Whether this member of the innermost object overrides an earlier one, which then counts as ignored.
    fn replaces(&mut self, spec: &Spec) -> bool {
        let Some(Frame::Object { message, seen, .. }) = self.frames.last_mut() else { return false };
        let bit = 1 << spec.number;
        let rivals = if *message == Message::AnyValue { u32::MAX } else { bit };
        // Two occurrences of a message are merged.
        let earlier = *seen & rivals & if matches!(spec.kind, Kind::Message(_)) { !bit } else { u32::MAX };
        *seen = *seen & !rivals | bit;
        let earlier = message.field(earlier.trailing_zeros());
        earlier.inspect(|earlier| self.losses.ignore(earlier.name.as_bytes())).is_some()
    }

    /// Reads a value that is unknown, or null.
    fn skip(&mut self) -> Result<(), Invalid> {
        if self.buffer.eat(b'{') {
            return self.open(Frame::UnknownObject);
        }
        if self.buffer.eat(b'[') {
            return self.open(Frame::UnknownArray);
        }
        if self.buffer.peek() == Some(b'"') {
            return self.buffer.scratch_string().map(drop);
        }
        let word = self.buffer.word();
        if is_literal(self.buffer.slice(word)) { Ok(()) } else { Err(self.buffer.error("expected a value")) }
    }

    /// Unless it is `explicit`, a default value is left out. Protobuf encoders do that, and a span should be the same
    /// bytes in whichever encoding it was sent.
    fn value(&mut self, spec: &'static Spec, explicit: bool) -> Result<(), Invalid> {
        let before = self.buffer.written();
        let is_default = match spec.kind {
            Kind::Message(message) => return self.object(spec, message),
            Kind::Text | Kind::Bytes | Kind::Id(_) => self.bytes(spec)? == 0,
            _ => self.number(spec)? == 0,
        };
        if is_default && !explicit {
            self.buffer.truncate(before);
        }
        Ok(())
    }

    fn object(&mut self, spec: &Spec, message: Message) -> Result<(), Invalid> {
        if self.is_file && self.frames.len() >= MAX_FRAMES {
            return self.skip_unreadable(spec, "within the limit on nesting");
        }
        if !self.buffer.eat(b'{') {
            if message.is_group() {
                return Err(self.misshapen(spec, "an object"));
            }
            if !message.is_item() {
                return self.skip_unreadable(spec, "an object");
            }
            let at = self.buffer.consumed();
            self.losses.reject(
                1,
                Rejection::Unreadable,
                format_args!("an element of {} is not an object (at byte {at})", spec.name),
            );
            return self.skip();
        }
        if message.is_group() || message.is_item() {
            self.has_items |= message.is_item();
            self.item = message.is_item().then_some(message);
            self.units.push(Unit { from: self.buffer.written(), spans: message.is_item().into(), flaw: None });
        }
        self.header(spec);
        if message.is_group() {
            self.buffer.put(&[0; PADDED_PREFIX - 1]);
        }
        self.open(Frame::Object { message, start: self.buffer.written(), seen: 0 })
    }

    /// The tag of a length-delimited field, and one byte for its length.
    fn header(&mut self, spec: &Spec) {
        match *Varint::tag(spec.number, spec.kind.wire()) {
            [tag] => self.buffer.put(&[tag, 0]),
            ref longer => self.buffer.put(&[longer, &[0]].concat()),
        }
    }

    /// Returns the decoded length.
    fn bytes(&mut self, spec: &Spec) -> Result<usize, Invalid> {
        if self.buffer.peek() != Some(b'"') {
            return self.skip_unreadable(spec, "a string").map(|()| 0);
        }
        self.header(spec);
        let start = self.buffer.written();
        self.buffer.copy_string()?;
        let text = self.buffer.output_from(start);
        let len = match spec.kind {
            Kind::Bytes => base64_in_place(text).ok_or("base64"),
            Kind::Id(usual) => id_in_place(text, usual).ok_or("hex"),
            _ => Ok(text.len()),
        };
        let len = len.inspect_err(|expected| self.spoil(spec, expected)).unwrap_or(0);
        self.buffer.truncate(start + len);
        self.buffer.close(start);
        Ok(len)
    }

    /// Returns the bits that it wrote.
    fn number(&mut self, spec: &Spec) -> Result<u64, Invalid> {
        let quoted = match self.buffer.peek() {
            Some(b'{' | b'[') => return self.skip_unreadable(spec, "a single value").map(|()| 0),
            next => next == Some(b'"'),
        };
        let range = if quoted { self.buffer.scratch_string()? } else { self.buffer.word() };
        let text = self.buffer.slice(range);
        let integer = |min: i128, max: i128| {
            Number::parse(text)?.integer().filter(|value| (min..=max).contains(value)).map(|value| value as u64)
        };
        let bits = match spec.kind {
            Kind::Bool => {
                [&b"false"[..], b"true"].iter().position(|word| *word == text).map(|i| i as u64).ok_or("a boolean")
            }
            Kind::Double => double(text).map(f64::to_bits).ok_or("a number"),
            Kind::Int64 => integer(i64::MIN.into(), i64::MAX.into()).ok_or("a signed 64-bit integer"),
            Kind::Fixed64 => integer(0, u64::MAX.into()).ok_or("an unsigned 64-bit integer"),
            Kind::Enum(names) => integer(i32::MIN.into(), i32::MAX.into())
                .or_else(|| names.iter().position(|name| name.as_bytes() == text).map(|i| i as u64))
                .ok_or("an enum's number or name"),
            _ => integer(0, u32::MAX.into()).ok_or("an unsigned 32-bit integer"),
        };
        let bits = match bits {
            Ok(bits) => bits,
            Err(_) if !quoted && !is_literal(text) => return Err(self.buffer.error("expected a value")),
            Err(expected) => {
                self.spoil(spec, expected);
                return Ok(0);
            }
        };
        self.buffer.put(&Varint::tag(spec.number, spec.kind.wire()));
        match spec.kind {
            Kind::Double | Kind::Fixed64 => self.buffer.put(&bits.to_le_bytes()),
            Kind::Fixed32 => self.buffer.put(&(bits as u32).to_le_bytes()),
            _ => self.buffer.put(&Varint::new(bits)),
        }
        Ok(bits)
    }

    /// Notes that the value just read, or about to be, is not what its field expects.
    #[cold]
    fn spoil(&mut self, spec: &Spec, expected: &'static str) {
        self.spoil_member(spec.name, expected);
    }

    fn spoil_member(&mut self, name: &'static str, expected: &'static str) {
        if let Some(unit) = self.units.last_mut() {
            unit.flaw.get_or_insert((name, expected, self.buffer.consumed()));
        }
    }

    fn skip_unreadable(&mut self, spec: &Spec, expected: &'static str) -> Result<(), Invalid> {
        self.spoil(spec, expected);
        self.skip()
    }

    /// The error for a value in place of spans, which can't be counted.
    #[cold]
    fn misshapen(&self, spec: &Spec, expected: &str) -> Invalid {
        self.buffer.error(format!("expected {expected} for {}", spec.name))
    }
}

fn is_list_of_units(spec: &Spec) -> bool {
    matches!(spec.kind, Kind::Message(inner) if inner.is_group() || inner.is_item())
}

/// Where the innermost object stands.
fn place(frames: &[Frame], item: Option<Message>) -> Place {
    let mut around = frames.iter().rev().take(4).skip_while(|frame| matches!(frame, Frame::UnknownObject));
    match (frames.last(), item) {
        (Some(Frame::Object { message, .. }), _) if message.is_item() => Place::Item,
        (Some(Frame::Object { message: Message::Event, .. }), _) => Place::Event,
        (Some(Frame::Object { message: Message::Link, .. }), _) => Place::Link,
        (_, Some(_)) => Place::InItem,
        (Some(Frame::Object { message, .. }), None) if message.is_group() => Place::Listed,
        _ if matches!(around.next(), Some(Frame::UnknownArray)) => Place::Listed,
        _ => Place::Alone,
    }
}

fn is_literal(word: &[u8]) -> bool {
    matches!(word, b"null" | b"true" | b"false") || double(word).is_some()
}

/// The field with this JSON name (`traceId`) or proto name (`trace_id`).
fn find(fields: &'static [Spec], key: &[u8]) -> Option<&'static Spec> {
    let proto_name = |spec: &Spec| {
        let with_underscores = |byte: u8| byte.is_ascii_uppercase().then_some(b'_').into_iter().chain([byte | 0x20]);
        spec.name.bytes().flat_map(with_underscores)
    };
    let by_json_name = fields.iter().find(|spec| spec.name.as_bytes() == key);
    by_json_name.or_else(|| fields.iter().find(|spec| proto_name(spec).eq(key.iter().copied())))
}
